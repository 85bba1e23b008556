//! The rate of the flushes that nobody waits for, which all namespaces of an indexer share.
//!
//! Each flush has a recall check of hundreds of store reads, whatever its size. Without this budget, the same written
//! rows would cost a check per namespace and interval. See `journal/many-namespaces.md`.

use std::sync::Arc;
use std::time::Duration;

use pagevec_serving::Wake;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

/// Grants one flush per `interval`, in the order of the requests.
pub struct FlushBudget {
    interval: Duration,
    state: Mutex<BudgetState>,
    queue_changed: Notify,
}

#[derive(Default)]
struct BudgetState {
    /// The namespace of the last grant, and the time of its flush.
    last_grant: Option<(Arc<str>, Instant)>,
    queue: FxHashMap<Arc<str>, QueuedFlush>,
    next_sequence_number: u64,
}

struct QueuedFlush {
    sequence_number: u64,
    /// The version of the first log entry.
    version: u64,
}

impl FlushBudget {
    pub fn new(interval: Duration) -> Self {
        Self { interval, state: Mutex::default(), queue_changed: Notify::new() }
    }

    /// Returns whether the log of `name`, which begins at `version`, may be flushed at `start_time`. Otherwise it is
    /// queued. A namespace never waits for its own earlier grant, so one namespace alone is not limited.
    pub fn try_acquire_flush(&self, name: &Arc<str>, version: u64, start_time: Instant) -> bool {
        let mut state = self.state.lock();
        let is_available = state.queue.is_empty()
            && (state.last_grant.as_ref())
                .is_none_or(|(holder, time)| holder == name || *time + self.interval <= start_time);
        if is_available {
            state.last_grant = Some((name.clone(), start_time));
        } else {
            drop(state);
            self.enqueue_flush(name, version);
        }
        is_available
    }

    /// Queues the log of `name`, which begins at `version`. A namespace that is queued keeps its position.
    pub fn enqueue_flush(&self, name: &Arc<str>, version: u64) {
        let mut state = self.state.lock();
        state.next_sequence_number += 1;
        let sequence_number = state.next_sequence_number;
        state.queue.entry(name.clone()).or_insert(QueuedFlush { sequence_number, version }).version = version;
        self.queue_changed.notify_one();
    }

    /// Removes `name` from the queue, because its log needs no grant.
    pub fn cancel_flush(&self, name: &str) {
        self.state.lock().queue.remove(name);
    }

    /// Waits for the next grant to a queued log, and returns the request that has it flushed.
    pub async fn wait_for_grant(&self) -> Wake {
        loop {
            let next_time = self.state.lock().last_grant.as_ref().map(|(_, time)| *time + self.interval);
            if let Some(time) = next_time.filter(|&time| time > Instant::now()) {
                sleep_until(time).await;
            } else if let Some(request) = self.grant_first_flush() {
                return request;
            } else {
                self.queue_changed.notified().await;
            }
        }
    }

    fn grant_first_flush(&self) -> Option<Wake> {
        let mut state = self.state.lock();
        let name = state.queue.iter().min_by_key(|(_, flush)| flush.sequence_number)?.0.clone();
        let flush_version = state.queue.remove(&name)?.version;
        state.last_grant = Some((name.clone(), Instant::now()));
        Some(Wake { namespace: name, flush_version })
    }
}
