//! The artifacts on which the jobs of a namespace keep failing, because an object is lost or damaged.
//!
//! Compactions and recall checks omit the runs that need them, so that one lost object does not stop the others.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{ArtifactId, get_epoch};
use pagevec_cluster::Rpc;
use pagevec_error::{Error, ErrorCode};
use pagevec_serving::LoadedVersion;
use pagevec_serving::state::{Manifest, list_committed_imports};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The runs are omitted for this long after the last failure. The next job then finds out whether they were restored.
const OMISSION_DURATION: Duration = Duration::from_secs(60);
/// A failure is forgotten after this time, which covers the omission and the retries of that job.
const FAILURE_LIFETIME: Duration = Duration::from_secs(120);

/// The per-namespace state.
#[derive(Default)]
pub struct ReadFailures(Mutex<BTreeMap<ArtifactId, ReadFailure>>);

struct ReadFailure {
    error: Error,
    time: Instant,
    /// One failure can come from corruption in transit.
    is_repeated: bool,
}

impl ReadFailure {
    fn is_omitted(&self) -> bool {
        self.is_repeated && self.time.elapsed() < OMISSION_DURATION
    }
}

/// Returns the artifact of the object or the extent that `error` names. Only its message crosses the workers and owners.
pub fn find_artifact_id(error: &Error) -> Option<ArtifactId> {
    let mut words = error.message.rsplit(|character: char| !character.is_ascii_hexdigit());
    let word = words.find(|word| word.len() == 2 * size_of::<ArtifactId>())?;
    ArtifactId::from_str_radix(word, 16).ok()
}

impl ReadFailures {
    /// Records `error` if it is that of a missing or damaged object.
    pub fn record_error(&self, error: &Error) {
        let Some(id) = find_artifact_id(error).filter(|_| error.is_missing_or_corrupt()) else { return };
        let (mut failures, time) = (self.0.lock(), Instant::now());
        failures.retain(|_, failure| failure.time.elapsed() < FAILURE_LIFETIME);
        // A job finds one artifact per attempt, so no omission may end before it has found all.
        failures.values_mut().filter(|failure| failure.is_omitted()).for_each(|failure| failure.time = time);
        let is_repeated = failures.contains_key(&id);
        failures.insert(id, ReadFailure { error: error.clone(), time, is_repeated });
    }

    /// Returns the runs of `manifest` that jobs omit now.
    pub fn list_omitted_runs(&self, manifest: &Manifest) -> FxHashSet<ArtifactId> {
        let failures = self.0.lock();
        if failures.is_empty() {
            return FxHashSet::default();
        }
        let runs = manifest.runs.iter().filter(|run| {
            let mut ids = run.overlay.list_artifact_ids().chain(run.deletes.get_stored_id()).chain([run.id]);
            ids.any(|id| failures.get(&id).is_some_and(ReadFailure::is_omitted))
        });
        runs.map(|run| run.id).collect()
    }

    /// Returns a repeated failure on an artifact that `version` or one of its committed imports needs.
    pub fn find_repeated_error(&self, version: &LoadedVersion) -> Option<Error> {
        let LoadedVersion { head, index, .. } = version;
        let is_needed = |id: ArtifactId| {
            head.list_artifact_ids().chain(index.manifest.list_artifact_ids()).any(|other| other == id)
                || list_committed_imports(head).any(|(job_id, _)| job_id == get_epoch(id))
        };
        let failures = self.0.lock();
        let (_, failure) = failures.iter().find(|(id, failure)| {
            failure.is_repeated && failure.time.elapsed() < FAILURE_LIFETIME && is_needed(**id)
        })?;
        Some(Error::new(ErrorCode::CorruptData, format!("maintenance keeps failing: {}", failure.error)))
    }
}

/// Asks a leader for [`ReadFailures::find_repeated_error`].
#[derive(Serialize, Deserialize)]
pub struct GetReadFailure {
    pub namespace: Arc<str>,
}

impl Rpc for GetReadFailure {
    const METHOD: &'static str = "indexer.get_read_failure";
    type Reply = Option<Error>;
}
