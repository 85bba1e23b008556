//! The progress of the import that a leader is building. It is kept in memory, and a successor derives it again
//! from the checkpoints.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::Rpc;
use pagevec_error::{Error, ErrorCode};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// An attempt that has not failed for this long is taken to have passed the cause of the last failure.
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);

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

/// The per-namespace state: the last failure of an import on this node that waiting may not resolve.
#[derive(Default)]
pub struct ImportFailure(Mutex<Option<FailedAttempt>>);

struct FailedAttempt {
    import_id: u64,
    error: Error,
    time: Instant,
    /// The sum of the intervals between the consecutive failures of this kind, each up to [`FAILURE_LIFETIME`].
    duration: Duration,
    /// One failure can come from an object that a publication has retired, or from corruption in transit.
    is_repeated: bool,
}

impl ImportFailure {
    /// Returns the time for which the attempts have failed on the same missing or damaged object.
    pub fn record_error(&self, import_id: u64, error: &Error) -> Duration {
        // `VersionRetired` is a missing object.
        if matches!(error.code, ErrorCode::VersionRetired | ErrorCode::CorruptData | ErrorCode::Internal) {
            let mut last = self.0.lock();
            // The message of an internal error can hold measurements, which vary.
            let is_repeated = last.as_ref().is_some_and(|last| {
                (last.import_id, last.error.code) == (import_id, error.code)
                    && (error.code == ErrorCode::Internal || last.error == *error)
            });
            let time = Instant::now();
            let duration = (last.as_ref().filter(|_| is_repeated))
                .map_or(Duration::ZERO, |last| last.duration + (time - last.time).min(FAILURE_LIFETIME));
            *last = Some(FailedAttempt { import_id, error: error.clone(), time, duration, is_repeated });
            if error.code != ErrorCode::Internal {
                return duration;
            }
        }
        Duration::ZERO
    }

    /// Returns the job id and the error of an import that keeps failing.
    pub fn get_repeated_error(&self) -> Option<(u64, Error)> {
        let last = self.0.lock();
        let last = last.as_ref().filter(|last| last.is_repeated && last.time.elapsed() < FAILURE_LIFETIME)?;
        Some((last.import_id, last.error.clone()))
    }
}

#[derive(Default, Serialize, Deserialize)]
pub struct ImportProgressReply {
    pub progress: Option<BuildProgress>,
    /// See [`ImportFailure::get_repeated_error`]. It can be that of an earlier import.
    pub failure: Option<(u64, Error)>,
}

#[derive(Serialize, Deserialize)]
pub struct GetImportProgress {
    pub namespace: Arc<str>,
    pub import_id: u64,
}

impl Rpc for GetImportProgress {
    const METHOD: &'static str = "indexer.get_import_progress";
    type Reply = ImportProgressReply;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_time_between_two_distant_failures_does_not_count() {
        let (failure, error) = (ImportFailure::default(), Error::new(ErrorCode::CorruptData, "damaged part"));
        for (interval_s, expected_s) in [(0, 0), (1, 1), (3 * 24 * 3600, 61)] {
            tokio::time::sleep(Duration::from_secs(interval_s)).await;
            assert_eq!(failure.record_error(1, &error).as_secs(), expected_s);
        }
    }
}
