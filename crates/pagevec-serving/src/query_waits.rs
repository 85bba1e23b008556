//! Lets the subqueries and the reads of a query tell its admission what it waits for.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Clone, Copy)]
pub struct QueryWaits {
    /// Whether it has needed an overloaded replica or a segment of lost nodes, for which many others wait too.
    pub is_sheddable: bool,
    /// Whether its admission has decided, under overload, to let it finish.
    is_spared: bool,
    pub longest_read_round: Option<Duration>,
    /// Whether most prefixes of the store were timely during the longest read round.
    pub has_timely_store: bool,
    read_round_count: usize,
    long_scan_count: usize,
    /// The result of [`Self::compute_latency`] at `updated_at`.
    latency: Duration,
    updated_at: Instant,
}

impl QueryWaits {
    /// Returns the age of the query, less the time in which it waited only for long scans, which are slow at any load.
    pub fn compute_latency(&self) -> Duration {
        let is_scanning = self.long_scan_count > 0 && self.read_round_count == 0;
        self.latency + if is_scanning { Duration::ZERO } else { self.updated_at.elapsed() }
    }

    pub fn is_reading(&self) -> bool {
        self.read_round_count > 0
    }

    fn apply_change(&mut self, change: impl FnOnce(&mut Self)) {
        self.latency = self.compute_latency();
        self.updated_at = Instant::now();
        change(self);
    }
}

tokio::task_local! {
    static WAITS: Arc<Mutex<QueryWaits>>;
}

/// Makes the other functions refer to `query`.
pub fn track_query<F: Future>(query: F) -> impl Future<Output = F::Output> {
    let waits = QueryWaits {
        is_sheddable: false,
        is_spared: false,
        longest_read_round: None,
        has_timely_store: false,
        read_round_count: 0,
        long_scan_count: 0,
        latency: Duration::ZERO,
        updated_at: Instant::now(),
    };
    WAITS.scope(Arc::new(waits.into()), query)
}

/// Panics outside of [`track_query`].
pub fn get_query_waits() -> QueryWaits {
    WAITS.with(|waits| *waits.lock())
}

pub fn is_query_spared() -> bool {
    WAITS.try_with(|waits| waits.lock().is_spared).unwrap_or(false)
}

/// Has no effect outside of [`track_query`], like the following functions.
pub fn mark_query_sheddable() {
    _ = WAITS.try_with(|waits| waits.lock().is_sheddable = true);
}

pub fn mark_query_spared() {
    _ = WAITS.try_with(|waits| waits.lock().is_spared = true);
}

/// Applies `begin` now, and `end` when the result is dropped.
fn record_wait(begin: fn(&mut QueryWaits), end: impl FnOnce(&mut QueryWaits)) -> Option<impl Sized> {
    let waits = WAITS.try_with(Arc::clone).ok()?;
    waits.lock().apply_change(begin);
    Some(scopeguard::guard(waits, |waits| waits.lock().apply_change(end)))
}

/// Records a read round that lasts until the result is dropped. `is_store_timely` gets its start.
#[must_use]
pub fn time_read_round(is_store_timely: impl FnOnce(Instant) -> bool) -> impl Sized {
    let start = Instant::now();
    record_wait(
        |waits| waits.read_round_count += 1,
        move |waits| {
            waits.read_round_count -= 1;
            if Some(start.elapsed()) > waits.longest_read_round {
                waits.longest_read_round = Some(start.elapsed());
                waits.has_timely_store = is_store_timely(start);
            }
        },
    )
}

/// Records a long scan that lasts until the result is dropped.
#[must_use]
pub fn time_long_scan() -> impl Sized {
    record_wait(|waits| waits.long_scan_count += 1, |waits| waits.long_scan_count -= 1)
}
