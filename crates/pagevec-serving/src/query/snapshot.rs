//! Loads a named snapshot for queries.

use std::future::ready;
use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::Schema;

use super::service::QueryService;
use super::stages::{Stage, enter_stage};
use crate::state::find_snapshot;
use crate::versions::{LoadedVersion, PinnedVersion};

/// The version of a named snapshot, which stays in memory until this is dropped.
pub struct OpenSnapshot {
    /// The id of the job that pins `version`.
    pub(super) job_id: u64,
    version: PinnedVersion,
}

impl QueryService {
    /// Loads the version that has the name `snapshot_name` at some time during this call.
    pub async fn open_snapshot(&self, name: &str, snapshot_name: &str) -> Result<OpenSnapshot> {
        let namespace = self.namespaces.open(name)?;
        let load_version = || async {
            let _stage = enter_stage(Stage::VersionCheck);
            let head = self.version_cache.head_reader.confirm_head(&namespace).await?;
            let _stage = enter_stage(Stage::VersionLoad);
            let (job_id, pin) = find_snapshot(name, &head, snapshot_name)?;
            Ok((job_id, self.version_cache.load_pinned_version(&namespace, pin.clone()).await?))
        };
        let (job_id, version) = self.run_retained_read(load_version, || ready(Ok(true))).await?;
        Ok(OpenSnapshot { job_id, version })
    }
}

impl OpenSnapshot {
    /// Returns the schema of the version.
    pub fn get_schema(&self) -> &Schema {
        self.get_version().get_schema()
    }

    pub(super) fn get_version(&self) -> &Arc<LoadedVersion> {
        &self.version.snapshot
    }
}
