//! One version of a namespace in memory.

use std::sync::Arc;

use pagevec_catalog::ArtifactId;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{
    Basis, DEFAULT_EFFORT, EffortBoost, Filter, IndexView, LogIndex, LogView, RunTop, Schema, TextIndexes,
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
    pub(super) is_partitioned_layout_complete: bool,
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
pub struct LoadedVersion<L = LogView> {
    pub head: Arc<Head>,
    pub index: Arc<LoadedIndex>,
    pub log: L,
    /// One per entry of `head.log`, unless the memory pool accounts for the log.
    pub(super) log_indexes: Vec<Arc<ReservedLog>>,
}

/// A version without the content of its log, which can take a third of a node's memory. `head.log` is complete.
pub type IndexVersion = LoadedVersion<()>;

impl IndexVersion {
    pub(super) fn new(head: Arc<Head>, index: Arc<LoadedIndex>) -> Self {
        Self { head, index, log: (), log_indexes: Vec::new() }
    }

    /// Returns the state without any log entry. It is no published version.
    pub fn clear_log(&self) -> LoadedVersion {
        let mut head = Head::clone(&self.head);
        head.log.clear();
        LoadedVersion {
            head: head.into(),
            index: self.index.clone(),
            log: LogView::default(),
            log_indexes: Vec::new(),
        }
    }
}

impl<L> LoadedVersion<L> {
    pub fn get_schema(&self) -> &Schema {
        self.head.schema.as_ref().expect("a snapshot is loaded only for a head with a schema")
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
}

impl LoadedVersion {
    pub fn to_index_version(&self) -> IndexVersion {
        IndexVersion::new(self.head.clone(), self.index.clone())
    }

    /// Returns the state after the first `entry_count` log entries, for their flush. It is no published version.
    pub fn truncate_log(&self, entry_count: usize) -> Self {
        let mut head = Head::clone(&self.head);
        head.log.truncate(entry_count);
        let mut log = LogView::default();
        self.log.get_entries()[..entry_count].iter().for_each(|entry| log.push(entry.index.clone()));
        let log_indexes = self.log_indexes.iter().take(entry_count).cloned().collect();
        Self { head: head.into(), index: self.index.clone(), log, log_indexes }
    }

    pub(super) fn get_log_memory_bytes(&self) -> u64 {
        self.log.get_entries().iter().map(|entry| entry.index.get_memory_bytes() as u64).sum()
    }

    /// Returns whether every log object has all of `indexes`.
    pub fn has_log_text_indexes(&self, indexes: &TextIndexes) -> bool {
        self.log.get_entries().iter().all(|entry| entry.index.get_segment().has_text_indexes(indexes))
    }

    /// Fails if some rows lack a text index that the conformed `filter` reads.
    pub fn check_filter_indexes(&self, filter: Option<&Filter>) -> Result<()> {
        filter.map_or(Ok(()), |filter| self.check_backfills(filter.list_backfilled_indexes()))
    }

    /// Fails unless all runs and log objects have `indexes`.
    pub(crate) fn check_backfills(&self, indexes: TextIndexes) -> Result<()> {
        for (name, required) in indexes {
            let declared =
                self.get_schema().attributes.get(&name).map(|attribute| attribute.text.get_indexes());
            if !required.subtract(declared.unwrap_or_default()).is_empty() {
                let message = format!(
                    "a write cannot both enable a text index of the existing attribute {name:?} and filter by it; \
                     update the schema first"
                );
                return Err(Error::new(ErrorCode::InvalidInput, message));
            }
            let indexes = TextIndexes::from([(name.clone(), required)]);
            let runs = &self.index.manifest.runs;
            let indexed_count = runs.iter().filter(|run| run.info.has_text_indexes(&indexes)).count();
            if indexed_count < runs.len() || !self.has_log_text_indexes(&indexes) {
                let message = format!(
                    "the text index of attribute {name:?} is incomplete in version {}: {indexed_count} of {} runs have \
                     it. Retry once the indexers have rewritten the earlier rows. A snapshot stays incomplete",
                    self.head.version,
                    runs.len()
                );
                return Err(Error::new(ErrorCode::Conflict, message));
            }
        }
        Ok(())
    }

    /// An unindexed overwrite or delete still counts the row that it masks.
    pub fn get_approximate_row_count(&self) -> u64 {
        self.index.live_row_count + self.log.get_live_row_count()
    }
}
