//! Limits the bytes in flight of the reads that load an index, while queries are reading too.
//!
//! The limit is a window and not a rate: what delays a query is the bytes that are queued ahead of its own, on the
//! link and in the threads that receive them. See `journal/paced-loads.md`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use crate::Priority;
use crate::replication_pace::ReplicationPace;

/// A range at [`Priority::Replication`] takes at most this many requests, unless the window is smaller than those.
/// That bounds the time for which it holds its buffer, and for which another load that has joined it waits.
const MAX_REPLICATION_REQUEST_COUNT: u64 = 200;
/// The window applies for this long after a read of a query.
const QUERY_ACTIVITY_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct WarmingWindow {
    bytes_per_thread: u64,
    /// The free bytes of the window, per I/O thread.
    free_bytes: Semaphore,
    last_query_read: Mutex<Option<Instant>>,
    replication_pace: Mutex<ReplicationPace>,
    /// Each [`WindowSuspension`] holds a reference.
    suspensions: Arc<()>,
}

/// While it exists, warming reads are not limited.
pub struct WindowSuspension {
    _reference: Arc<()>,
}

impl WarmingWindow {
    pub fn new(bytes_per_thread: u64) -> Self {
        Self {
            bytes_per_thread,
            replication_pace: Mutex::new(ReplicationPace::new()),
            free_bytes: Semaphore::new(bytes_per_thread as usize),
            last_query_read: Mutex::default(),
            suspensions: Arc::default(),
        }
    }

    pub fn record_query_read(&self) {
        *self.last_query_read.lock() = Some(Instant::now());
    }

    /// Records the `latency` of a query's successful read of `byte_count` bytes.
    pub fn record_query_latency(&self, latency: Duration, byte_count: u64) {
        self.replication_pace.lock().record_query_read(latency, byte_count);
    }

    pub fn is_enforced(&self) -> bool {
        Arc::strong_count(&self.suspensions) == 1
            && self.last_query_read.lock().is_some_and(|time| time.elapsed() < QUERY_ACTIVITY_TIMEOUT)
    }

    pub fn create_suspension(&self) -> WindowSuspension {
        WindowSuspension { _reference: self.suspensions.clone() }
    }

    /// Waits for room for the next request of a range of `total_bytes`, of which `remaining_bytes` are unread. Returns the
    /// length of that request, which is at most the window, or for [`Priority::Replication`] its current share.
    pub async fn reserve_bytes(
        &self,
        priority: Priority,
        total_bytes: u64,
        remaining_bytes: u64,
    ) -> (u64, SemaphorePermit<'_>) {
        let window_bytes = self.bytes_per_thread * Handle::current().metrics().num_workers() as u64;
        let mut max_bytes = window_bytes;
        if priority == Priority::Replication {
            let share_bytes = window_bytes as f64 * self.replication_pace.lock().start_load_request();
            max_bytes =
                max_bytes.min(total_bytes.div_ceil(MAX_REPLICATION_REQUEST_COUNT).max(share_bytes as u64));
        }
        let byte_count = remaining_bytes.min(max_bytes);
        // A request of `max_bytes` takes the whole window, so that concurrent loads together keep to the share.
        let permit =
            self.free_bytes.acquire_many((byte_count * self.bytes_per_thread).div_ceil(max_bytes) as u32);
        (byte_count, permit.await.expect("the semaphore is never closed"))
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};

    use super::*;
    use crate::{Environment, RequestSizes, Store};

    #[tokio::test(start_paused = true)]
    async fn loads_share_the_window_only_while_queries_read_and_none_waits_for_them() {
        let latency = Duration::from_millis(20);
        let config = ThrottleConfig { wait_get_per_call: latency, ..ThrottleConfig::default() };
        let store =
            Store::new(Arc::new(ThrottledStore::new(InMemory::new(), config)), Environment::simulated(1));
        let length = 3 * RequestSizes::default().warming_bytes_per_thread - 5;
        let bytes = Bytes::from_iter((0..length).map(|index| (index % 251) as u8));
        store.put("run", bytes.clone(), Priority::Head).await.unwrap();
        let count_rounds = async || {
            let (start, load) =
                (Instant::now(), |offset| store.get_range("run", offset..length, Priority::Warming));
            assert!(futures::try_join!(load(7), load(9)) == Ok((bytes.slice(7..), bytes.slice(9..))));
            start.elapsed().as_millis() / latency.as_millis()
        };
        assert_eq!(count_rounds().await, 1);
        store.get_range("run", 0..1, Priority::Query).await.unwrap();
        assert_eq!(count_rounds().await, 6);
        let suspension = store.suspend_warming_window();
        assert_eq!(count_rounds().await, 1);
        drop(suspension);
        assert_eq!(count_rounds().await, 6);
        tokio::time::sleep(QUERY_ACTIVITY_TIMEOUT).await;
        assert_eq!(count_rounds().await, 1);
    }
}
