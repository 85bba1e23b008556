//! What the earlier pages of a query have returned. See `journal/cursors.md`.

use std::collections::BTreeMap;

use pagevec_index::{RowId, ValueKey};

/// A cursor has fewer ids than this, and fewer groups.
pub const MAX_CURSOR_ENTRY_COUNT: usize = 10_000;
/// The strings of a cursor's groups have at most this many bytes in total.
pub const MAX_CURSOR_GROUP_BYTES: usize = 1 << 20;

/// Describes the rows that the next page omits. It depends only on the returned rows, so it holds on any node and
/// version. A client can forge one, but it only adds conditions to the filter of its request.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Cursor {
    /// Distinguishes a namespace from a deleted one with the same name.
    pub namespace_created_at_ms: u64,
    /// Distinguishes a snapshot from a released one with the same name. `None` for the current version.
    pub snapshot_version: Option<u64>,
    /// The returned rows that neither `group_counts` nor `position` excludes. Long ids are digests.
    pub excluded_ids: Vec<RowId>,
    /// The number of returned rows for each group of a [`GroupLimit`](crate::GroupLimit).
    pub group_counts: BTreeMap<Vec<ValueKey>, usize>,
    /// `None` for a search.
    pub position: Option<OrderPosition>,
}

/// The last returned row of a lookup.
#[derive(Clone, Debug, PartialEq)]
pub struct OrderPosition {
    /// Its value of each sort key.
    pub keys: Vec<ValueKey>,
    /// Its id, unless [`Cursor::excluded_ids`] has all returned rows with those values.
    pub id: Option<RowId>,
}

/// How the query of a full page continues.
#[derive(Clone, Debug, PartialEq)]
pub enum Continuation {
    Cursor(Cursor),
    /// It cannot, because the rows that `offset` has skipped are unknown.
    AfterOffset,
    /// It cannot, because the cursor would exceed its limits.
    TooLarge,
}

impl Cursor {
    pub fn get_memory_bytes(&self) -> usize {
        let position_keys = self.position.iter().flat_map(|position| &position.keys);
        let keys = self.group_counts.keys().flatten().chain(position_keys);
        keys.map(ValueKey::get_memory_bytes).sum::<usize>()
            + self.excluded_ids.iter().map(RowId::get_memory_bytes).sum::<usize>()
    }

    pub(crate) fn is_within_limits(&self) -> bool {
        let measure_key = |key: &ValueKey| if let ValueKey::Bytes(bytes) = key { bytes.len() } else { 0 };
        self.excluded_ids.len().max(self.group_counts.len()) < MAX_CURSOR_ENTRY_COUNT
            && self.group_counts.keys().flatten().map(measure_key).sum::<usize>() <= MAX_CURSOR_GROUP_BYTES
    }
}
