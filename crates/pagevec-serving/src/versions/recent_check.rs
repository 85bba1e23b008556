//! Reusing the confirmation of a version, for queries that accept a stale one.

use std::sync::Arc;
use std::time::Duration;

use pagevec_storage::Environment;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{LoadedVersion, VersionCache};
use crate::head::is_ambiguous_head;
use crate::namespace::Namespace;

/// From this fraction of its bound on, a query starts the next check in the background, so that steady traffic never
/// waits for one.
const REFRESH_AGE_FRACTION: f64 = 0.8;

/// The start of a version check. Every version that was published before it is included in the result of the check.
#[derive(Clone, Copy)]
pub(super) struct CheckStart {
    time: Instant,
    unix_time_ms: u64,
}

impl CheckStart {
    pub fn new(environment: &Environment) -> Self {
        Self { time: Instant::now(), unix_time_ms: environment.get_unix_time_ms() }
    }

    /// The wall clock can only increase the age. It covers a suspension of the machine, which stops the monotonic clock.
    fn compute_age(&self, environment: &Environment) -> Duration {
        let wall_clock_age_ms = environment.get_unix_time_ms().saturating_sub(self.unix_time_ms);
        self.time.elapsed().max(Duration::from_millis(wall_clock_age_ms))
    }
}

#[derive(Default)]
struct RecentCheck {
    /// The latest start of a check whose version has been loaded. The loaded version never decreases.
    start: Option<CheckStart>,
    /// Whether a refresh has been started since that check. If it fails, the first query after the bound checks again.
    has_refresh: bool,
}

/// Records that the loaded version of `namespace` includes the result of the check that began at `start`.
pub(super) fn record_version_check(namespace: &Namespace, start: CheckStart) {
    let mut check = namespace.get_state::<Mutex<RecentCheck>>().lock();
    if check.start.is_none_or(|recorded| recorded.time < start.time) {
        *check = RecentCheck { start: Some(start), has_refresh: false };
    }
}

impl VersionCache {
    /// Returns the loaded version, if it includes every version that was published `max_staleness` before this call,
    /// and the node knows of no deletion of the namespace.
    pub(crate) fn find_recent_version(
        self: &Arc<Self>,
        namespace: &Arc<Namespace>,
        max_staleness: Duration,
    ) -> Option<Arc<LoadedVersion>> {
        let mut check = namespace.get_state::<Mutex<RecentCheck>>().lock();
        let age = check.start?.compute_age(self.store.get_environment());
        if age >= max_staleness || namespace.get_newest_head().schema.is_none() {
            return None;
        }
        let version = self
            .get_loaded_version(namespace)
            .filter(|version| !is_ambiguous_head(namespace, &version.head))?;
        if age >= max_staleness.mul_f64(REFRESH_AGE_FRACTION)
            && !std::mem::replace(&mut check.has_refresh, true)
        {
            let cache = self.clone();
            let namespace = namespace.clone();
            self.cluster.spawn(async move { drop(cache.confirm_version(&namespace).await) });
        }
        Some(version)
    }
}
