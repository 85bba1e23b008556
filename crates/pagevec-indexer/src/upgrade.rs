//! Decodes this crate's objects of every stored format into the current types. See [`pagevec_catalog::upgrade`].

use pagevec_index::{Extent, RowId};
use pagevec_storage::{StoreError, unseal_upgrading};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::transfer::staged::PartSummary;
use crate::validation::{PendingScan, ValidationSet};

pub fn decode_part_summary(key: &str, bytes: &[u8]) -> Result<PartSummary, StoreError> {
    #[derive(Serialize, Deserialize)]
    struct Version1 {
        rows: Extent,
        ids: Vec<RowId>,
    }
    unseal_upgrading::<Version1, _>(key, bytes)
}

pub fn decode_validation_set(key: &str, bytes: &[u8]) -> Result<ValidationSet, StoreError> {
    /// The ground truth of format 1 came from codes. It is ignored, and the next publication draws new queries.
    #[derive(Serialize, Deserialize)]
    struct Version1 {}
    unseal_upgrading::<Version1, _>(key, bytes)
}

#[derive(Deserialize)]
pub struct StoredPendingScan {
    waiting: RoaringBitmap,
    #[serde(default)]
    searched: RoaringBitmap,
    /// Format 2 had compared these queries with a part of the run.
    #[serde(default)]
    started: RoaringBitmap,
}

impl From<StoredPendingScan> for PendingScan {
    fn from(stored: StoredPendingScan) -> Self {
        Self { waiting: stored.waiting | stored.started, searched: stored.searched }
    }
}
