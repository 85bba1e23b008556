//! Searches, lookups and counts in a named snapshot.

use std::future::ready;
use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::Schema;

use super::batch::{BatchReads, VersionReader};
use super::quota::ReadQuota;
use super::service::QueryService;
use super::stages::{Stage, enter_stage};
use crate::namespace::Namespace;
use crate::request::{BatchOutcome, ReadRequest};
use crate::state::find_snapshot;
use crate::versions::PinnedVersion;

/// Reads one pinned version.
pub struct SnapshotReader<'a> {
    service: &'a QueryService,
    namespace: Arc<Namespace>,
    /// The id of the job that pins `version`.
    job_id: u64,
    version: PinnedVersion,
}

impl QueryService {
    /// Loads the version that has the name `snapshot_name` at some time during this call.
    pub async fn open_snapshot(&self, name: &str, snapshot_name: &str) -> Result<SnapshotReader<'_>> {
        let namespace = self.namespaces.open(name)?;
        let load_version = || async {
            let _stage = enter_stage(Stage::VersionCheck);
            let head = self.version_cache.head_reader.confirm_head(&namespace).await?;
            let _stage = enter_stage(Stage::VersionLoad);
            let (job_id, pin) = find_snapshot(name, &head, snapshot_name)?;
            Ok((job_id, self.version_cache.load_pinned_version(&namespace, pin.clone()).await?))
        };
        let (job_id, version) = self.run_retained_read(load_version, || ready(Ok(true))).await?;
        Ok(SnapshotReader { service: self, namespace, job_id, version })
    }
}

impl SnapshotReader<'_> {
    /// Returns the schema of the version.
    pub fn get_schema(&self) -> &Schema {
        self.version.snapshot.get_schema()
    }

    /// Like [`QueryService::read_batch`].
    pub async fn read_batch(&self, requests: &[ReadRequest], quota: &ReadQuota) -> Result<BatchOutcome> {
        let Self { service, namespace, job_id, version: PinnedVersion { snapshot, .. } } = self;
        let attempt = || async {
            quota.release_charges();
            let mut reads = BatchReads::new(service, namespace, requests, quota);
            // The segments may never fit in memory. Concurrent stages would then exceed the limit on cold bytes each time.
            reads.lookups.stage_lock = Some(Arc::default());
            VersionReader { service, namespace, snapshot, reads: &reads }.execute_batch(requests).await
        };
        let is_pinned = || async {
            Ok(service.version_cache.head_reader.confirm_head(namespace).await?.find_job(*job_id).is_some())
        };
        service.run_retained_read(attempt, is_pinned).await
    }
}
