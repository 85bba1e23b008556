//! A set of ids that is tested against every row of many segments.

use std::fmt;
use std::sync::OnceLock;

use serde::{Deserialize, Deserializer, Serialize};

use crate::rows::RowId;
use crate::rows::columns::{Key, KeySet};

/// Sorted distinct ids. The lookup table is built on first use and is not serialized.
#[derive(Serialize)]
#[serde(transparent)]
pub struct IdSet {
    ids: Vec<RowId>,
    #[serde(skip)]
    keys: OnceLock<KeySet>,
}

impl IdSet {
    pub fn new(mut ids: Vec<RowId>) -> Self {
        ids.sort_unstable();
        ids.dedup();
        Self { ids, keys: OnceLock::new() }
    }

    pub fn ids(&self) -> &[RowId] {
        &self.ids
    }

    pub fn contains(&self, id: &RowId) -> bool {
        self.ids.binary_search(id).is_ok()
    }

    /// The ids from `first` to `last`, inclusive.
    pub(super) fn get_ids_between(&self, first: &RowId, last: &RowId) -> &[RowId] {
        let tail = &self.ids[self.ids.partition_point(|id| id < first)..];
        &tail[..tail.partition_point(|id| id <= last)]
    }

    pub(super) fn get_key_set(&self) -> &KeySet {
        self.keys.get_or_init(|| KeySet::new(self.ids.iter().map(Key::from_id)))
    }
}

impl<'de> Deserialize<'de> for IdSet {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::new)
    }
}

impl PartialEq for IdSet {
    fn eq(&self, other: &Self) -> bool {
        self.ids == other.ids
    }
}

impl fmt::Debug for IdSet {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_tuple("IdSet").field(&self.ids).finish()
    }
}
