//! Parameters of a layout.

use serde::{Deserialize, Serialize};

/// Upper bound on the number of records of one row, the primary record included.
pub const MAX_RECORDS_PER_ROW: usize = 16;

/// Parameters of [`super::build_layout`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LayoutOptions {
    /// Target number of rows in a segment.
    pub segment_row_count: usize,
    /// Target number of rows in a group.
    pub group_row_count: usize,
    /// Target number of rows in a scan block.
    pub block_row_count: usize,
    /// Most edges of a row. Reachability repair may append two more.
    pub degree: usize,
    /// Upper bound on the mean number of additional records per row.
    pub copy_count: usize,
    /// Seed of every random choice.
    pub seed: u64,
}

impl Default for LayoutOptions {
    fn default() -> Self {
        Self {
            segment_row_count: 65_536,
            group_row_count: 2_048,
            block_row_count: 64,
            degree: 24,
            copy_count: 3,
            seed: 0,
        }
    }
}
