//! One version of a namespace in memory.

use std::sync::Arc;

use pagevec_catalog::ArtifactId;
use pagevec_index::{
    Basis, DEFAULT_EFFORT, EffortBoost, Filter, IndexView, LogIndex, LogView, RunTop, Schema,
};
use pagevec_storage::Reservation;

use crate::segments::{RunSelection, RunSet};
use crate::state::{Head, Manifest};

/// A manifest with the top layers of its runs.
pub struct LoadedIndex {
    pub manifest_id: Option<ArtifactId>,
    pub manifest: Manifest,
    pub tops: Vec<Arc<ReservedTop>>,
    pub run_set: Arc<RunSet>,
    /// The runs of the global layout, and their view.
    pub global_runs: RunSelection,
    pub view: Arc<IndexView>,
    pub live_row_count: u64,
}

/// A top layer that counts toward the memory budget for as long as any version uses it.
pub struct ReservedTop {
    pub top: Arc<RunTop>,
    pub(super) basis: Option<Arc<ReservedBasis>>,
    pub(super) _reservation: Reservation,
}

pub(super) struct ReservedBasis {
    pub basis: Arc<Basis>,
    pub(super) _reservation: Reservation,
}

pub(super) struct ReservedLog {
    pub index: Arc<LogIndex>,
    pub(super) _reservation: Reservation,
}

/// Everything that a query needs to read one version of an existing namespace.
pub struct LoadedVersion {
    pub head: Arc<Head>,
    pub index: Arc<LoadedIndex>,
    pub log: LogView,
    /// One per entry of `head.log`, unless the memory pool accounts for the log.
    pub(super) log_indexes: Vec<Arc<ReservedLog>>,
}

impl LoadedVersion {
    pub fn get_schema(&self) -> &Schema {
        self.head.schema.as_ref().expect("a snapshot is loaded only for a head with a schema")
    }

    /// Returns runs that have each indexed match of the conformed `filter` once.
    pub fn select_runs(&self, _filter: Option<&Filter>) -> RunSelection {
        self.index.global_runs.clone()
    }

    pub(super) fn get_log_memory_bytes(&self) -> u64 {
        self.log.get_entries().iter().map(|entry| entry.index.get_memory_bytes() as u64).sum()
    }

    pub fn get_effort(&self) -> u8 {
        self.head.index.map_or(DEFAULT_EFFORT, |index| index.effort)
    }

    pub fn get_boost(&self) -> EffortBoost {
        self.head.index.map_or_else(EffortBoost::default, |index| EffortBoost {
            alignment_threshold: index.alignment_threshold,
            max_extra_effort: index.max_extra_effort,
        })
    }

    /// An unindexed overwrite or delete still counts the row that it masks.
    pub fn get_approximate_row_count(&self) -> u64 {
        self.index.live_row_count + self.log.get_live_row_count()
    }
}
