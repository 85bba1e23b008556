//! Connects the I/O-free search steps to segment owners and to the store.

use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, try_join_all};
use pagevec_index::{AttributeColumn, Extent, ScanQuery, ScanReply, SearchBackend, SegmentTask};
use pagevec_storage::Priority;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::artifacts::Artifacts;
use crate::error::{Error, Result};
use crate::segments::{RunSet, Segments};

/// The range reads of one query. A search that is repeated on a newer version reuses them, whether or
/// not they have ended.
pub struct ReadSet {
    artifacts: Artifacts,
    reads: Mutex<FxHashMap<Extent, Shared<BoxFuture<'static, Result<Bytes>>>>>,
}

impl ReadSet {
    pub fn new(artifacts: Artifacts) -> Self {
        Self { artifacts, reads: Mutex::default() }
    }

    /// Returns the number of reads and their bytes.
    pub fn count_reads(&self) -> (u64, u64) {
        let reads = self.reads.lock();
        (reads.len() as u64, reads.keys().map(|extent| extent.length).sum())
    }

    /// Reads `extents` in parallel.
    pub async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>> {
        let round: Vec<_> = {
            let mut reads = self.reads.lock();
            if reads.is_empty() && self.artifacts.priority == Priority::Query {
                let keys =
                    extents.iter().map(|extent| self.artifacts.format_key(extent.artifact_id, extent.part));
                self.artifacts.store.check_read_admission(keys)?;
            }
            let create_read = |&extent: &Extent| {
                let artifacts = self.artifacts.clone();
                async move { artifacts.read(extent).await }.boxed().shared()
            };
            extents
                .into_iter()
                .map(|extent| reads.entry(extent).or_insert_with_key(create_read).clone())
                .collect()
        };
        try_join_all(round).await
    }
}

/// Runs the scans and reads of a search on one manifest.
pub struct Backend<'a> {
    pub segments: &'a Segments,
    pub run_set: &'a RunSet,
    /// Runs before this index count as empty, which lets probes search only the runs being added.
    pub first_run_index: u32,
    pub reads: &'a ReadSet,
}

impl SearchBackend for Backend<'_> {
    type Error = Error;

    async fn scan(&self, query: Arc<ScanQuery>, mut tasks: Vec<SegmentTask>) -> Result<Vec<ScanReply>> {
        let skipped =
            ScanReply::without_rows(tasks.extract_if(.., |task| task.run_index < self.first_run_index));
        let mut replies = self.segments.scan(self.run_set, query, tasks).await?;
        replies.push(skipped);
        Ok(replies)
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>> {
        self.reads.read(extents).await
    }

    async fn load_columns(&self, extents: Vec<Extent>) -> Result<Vec<Arc<AttributeColumn>>> {
        self.segments.load_columns(&self.reads.artifacts.namespace, extents).await
    }

    fn may_have_deletes(&self, run_index: u32) -> bool {
        self.run_set.get_runs()[run_index as usize].deletes.count > 0
    }
}
