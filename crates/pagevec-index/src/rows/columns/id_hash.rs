//! Short hashes of ids.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use serde::{Deserialize, Serialize};

use super::{Key, NumberSet};
use crate::rows::RowId;

/// The high `bit_count` bits of a 32-bit hash. Unequal hashes prove that ids differ; equal ones prove nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IdHash {
    pub value: u32,
    pub bit_count: u8,
}

impl IdHash {
    pub const MAX_BIT_COUNT: u8 = 32;

    pub fn from_key(key: Key<'_>, bit_count: u8) -> Self {
        let full_value = key.compute_hash() & u64::from(u32::MAX);
        Self { value: (full_value >> Self::MAX_BIT_COUNT.saturating_sub(bit_count)) as u32, bit_count }
    }

    pub fn from_id(id: &RowId, bit_count: u8) -> Self {
        Self::from_key(Key::from_id(id), bit_count)
    }

    pub fn may_match(self, id: &RowId) -> bool {
        Self::from_id(id, self.bit_count) == self
    }
}

/// The hashes of one fixed set of ids, computed on first use of each bit count.
#[derive(Default)]
pub struct IdHashTables(Mutex<BTreeMap<u8, Arc<NumberSet>>>);

impl IdHashTables {
    /// Every call must pass the same `ids`.
    pub fn get_or_build<'a>(&self, bit_count: u8, ids: impl Iterator<Item = &'a RowId>) -> Arc<NumberSet> {
        let mut tables = self.0.lock().expect("hashing does not panic");
        let hashes = ids.map(|id| u64::from(IdHash::from_id(id, bit_count).value));
        tables
            .entry(bit_count)
            .or_insert_with(|| Arc::new(NumberSet::new(&hashes.collect::<Vec<_>>())))
            .clone()
    }
}

impl std::fmt::Debug for IdHashTables {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("IdHashTables").finish_non_exhaustive()
    }
}
