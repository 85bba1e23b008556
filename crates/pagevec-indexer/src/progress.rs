//! The progress of the import that a leader is building. It is kept in memory, and a successor derives it again
//! from the checkpoints.

use std::sync::Arc;

use pagevec_cluster::Rpc;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

/// How far the indexers are with the rows of an import.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildProgress {
    /// Rows to build, without those whose id recurs in a later part.
    pub row_count: u64,
    /// Rows that have passed the first level of partitioning, which precedes all builds.
    pub partitioned_row_count: u64,
    /// Rows in finished runs. The publication begins when this reaches `row_count`.
    pub built_row_count: u64,
}

/// The per-namespace state: the job id and the progress of the import that this node built last.
#[derive(Default)]
pub struct ImportProgress(Mutex<(u64, Arc<Mutex<BuildProgress>>)>);

impl ImportProgress {
    /// Returns the counters that the build of `import_id` updates.
    pub fn begin_build(&self, import_id: u64, row_count: u64) -> Arc<Mutex<BuildProgress>> {
        let progress = Arc::new(Mutex::new(BuildProgress { row_count, ..BuildProgress::default() }));
        *self.0.lock() = (import_id, progress.clone());
        progress
    }

    pub fn get_progress(&self, import_id: u64) -> Option<BuildProgress> {
        let current = self.0.lock();
        (current.0 == import_id).then(|| *current.1.lock())
    }
}

#[derive(Serialize, Deserialize)]
pub struct GetImportProgress {
    pub namespace: Arc<str>,
    pub import_id: u64,
}

impl Rpc for GetImportProgress {
    const METHOD: &'static str = "indexer.get_import_progress";
    type Reply = Option<BuildProgress>;
}
