//! The record mirror: a second bucket that caches immutable objects. See `journal/record-mirror.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStore;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::backend::Backend;
use crate::scheduler::Telemetry;
use crate::transport::TransportFactory;
use crate::{Environment, Priority, RequestSizes, Store, StoreConfig, StoreError, send_with_fallback};

/// A read that the mirror has not answered after this time, plus the transfer time, also goes to the main bucket.
const FALLBACK_DELAY: Duration = Duration::from_millis(100);
const FALLBACK_BYTES_PER_SECOND: f64 = 30e6;
/// The weight of one read in [`Health::failure_fraction`].
const FAILURE_WEIGHT: f64 = 1.0 / 16.0;
/// Above this [`Health::failure_fraction`], only one read per [`PROBE_INTERVAL`] tries the mirror.
const MAX_FAILURE_FRACTION: f64 = 0.5;
const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const MAX_SUSPECT_RANGE_COUNT: usize = 256;

/// Why the mirror has not served a read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MirrorFault {
    Missing,
    Damaged,
    /// The read has failed, was slower than that of the main bucket, or was skipped after such reads.
    Unavailable,
}

impl MirrorFault {
    fn as_str(self) -> &'static str {
        ["missing", "damaged", "unavailable"][self as usize]
    }
}

struct Health {
    /// The moving average of the reads that were [`MirrorFault::Unavailable`] or [`MirrorFault::Damaged`].
    failure_fraction: f64,
    next_probe_time: Instant,
}

/// A bucket with cheap requests. No answer depends on its content or its availability.
pub struct RecordMirror {
    /// Has its own scheduler, so that its failures neither refuse queries nor affect the health of the node.
    pub store: Store,
    /// Distinguishes this mirror from others that the same main bucket has had.
    pub location: String,
    health: Mutex<Health>,
    /// By key, a range that a query has found missing or damaged.
    suspect_ranges: Mutex<BTreeMap<String, Range<u64>>>,
    hit_counter: metrics::Counter,
}

impl RecordMirror {
    /// Opens the bucket of `config` without sending a request, so that a node starts while it is unreachable.
    pub fn open(config: &StoreConfig, environment: Environment) -> Result<Self, StoreError> {
        let backend = config.build_backend(TransportFactory::new(config)?)?;
        let url = config.url.trim_end_matches('/');
        let location = match &config.endpoint {
            Some(endpoint) => format!("{url} at {}", endpoint.trim_end_matches('/')),
            None => url.to_owned(),
        };
        Ok(Self::from_backend(backend, location, config.block_cache_bytes, environment))
    }

    /// Wraps an in-process `client`, as [`Store::new`] does.
    pub fn new(client: Arc<dyn ObjectStore>, location: String, environment: Environment) -> Self {
        Self::from_backend(Backend::in_process(client), location, 0, environment)
    }

    fn from_backend(backend: Backend, location: String, cache_bytes: u64, environment: Environment) -> Self {
        let sizes = RequestSizes::default();
        Self {
            store: Store::with_telemetry(backend, cache_bytes, sizes, environment, Telemetry::for_mirror()),
            location,
            health: Mutex::new(Health { failure_fraction: 0.0, next_probe_time: Instant::now() }),
            suspect_ranges: Mutex::default(),
            hit_counter: metrics::counter!("pagevec_mirror_reads_total", "result" => "hit"),
        }
    }

    /// Reads `range` of `key` from the mirror alone.
    pub async fn read_verified(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
        is_intact: impl FnOnce(&[u8]) -> bool,
    ) -> Result<Bytes, MirrorFault> {
        match self.store.get_range(key, range, priority).await {
            Ok(bytes) if is_intact(&bytes) => Ok(bytes),
            Ok(_) | Err(StoreError::Corrupt { .. }) => Err(MirrorFault::Damaged),
            Err(StoreError::NotFound { .. }) => Err(MirrorFault::Missing),
            Err(_) => Err(MirrorFault::Unavailable),
        }
    }

    /// Returns `range` of `key` if the mirror delivers it intact and first, and otherwise the result of `main_read`,
    /// which is polled only if the mirror fails or is slow.
    pub async fn read_with_fallback<E>(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
        is_intact: impl FnOnce(&[u8]) -> bool,
        main_read: impl Future<Output = Result<Bytes, E>>,
    ) -> Result<Bytes, E> {
        if !self.try_start_read() {
            metrics::counter!("pagevec_mirror_reads_total", "result" => "skipped").increment(1);
            return main_read.await;
        }
        let transfer_seconds = (range.end - range.start) as f64 / FALLBACK_BYTES_PER_SECOND;
        let delay = FALLBACK_DELAY + Duration::from_secs_f64(transfer_seconds);
        let mut fault = Some(MirrorFault::Unavailable);
        let mirror_read = async {
            let result = self.read_verified(key, range.clone(), priority, is_intact).await;
            fault = result.as_ref().err().copied();
            result.ok()
        };
        let mut main_error = None;
        let main_read = async { main_read.await.map_err(|error| main_error = Some(error)).ok() };
        let bytes = send_with_fallback(pin!(mirror_read), delay, main_read, Option::is_some).await;
        self.record_read(key, range, priority, fault);
        bytes.ok_or_else(|| main_error.expect("the result is empty only after both reads have failed"))
    }

    fn try_start_read(&self) -> bool {
        let mut health = self.health.lock();
        if health.failure_fraction <= MAX_FAILURE_FRACTION {
            return true;
        }
        let now = Instant::now();
        let is_probe = now >= health.next_probe_time;
        if is_probe {
            health.next_probe_time = now + PROBE_INTERVAL;
        }
        is_probe
    }

    fn record_read(&self, key: &str, range: Range<u64>, priority: Priority, fault: Option<MirrorFault>) {
        let is_failure = matches!(fault, Some(MirrorFault::Unavailable | MirrorFault::Damaged));
        {
            let failure_fraction = &mut self.health.lock().failure_fraction;
            *failure_fraction += FAILURE_WEIGHT * (f64::from(is_failure) - *failure_fraction);
        }
        let Some(fault) = fault else { return self.hit_counter.increment(1) };
        metrics::counter!("pagevec_mirror_reads_total", "result" => fault.as_str()).increment(1);
        // A recall check reads runs that are not published yet, and so not in the mirror.
        if fault != MirrorFault::Unavailable && priority == Priority::Query {
            let mut suspect_ranges = self.suspect_ranges.lock();
            if suspect_ranges.len() < MAX_SUSPECT_RANGE_COUNT {
                suspect_ranges.insert(key.to_owned(), range);
            }
        }
    }

    /// Returns some of the keys that queries have found missing or damaged since the last call, each with such a range.
    pub fn take_suspect_ranges(&self) -> BTreeMap<String, Range<u64>> {
        std::mem::take(&mut self.suspect_ranges.lock())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU32, Ordering};

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::sleep;

    use super::*;

    const CONTENT: &[u8] = b"record";
    const MAIN_LATENCY: Duration = Duration::from_millis(50);

    struct Fixture {
        bucket: Arc<ThrottledStore<InMemory>>,
        mirror: RecordMirror,
        main_read_count: AtomicU32,
    }

    impl Fixture {
        async fn new() -> Self {
            let bucket = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
            let mirror = RecordMirror::new(bucket.clone(), "mirror".into(), Environment::simulated(1));
            for (key, content) in [("intact", CONTENT), ("damaged", b"RECORD"), ("short", b"rec")] {
                mirror.store.put(key, content.into(), Priority::Head).await.unwrap();
            }
            Self { bucket, mirror, main_read_count: AtomicU32::new(0) }
        }

        /// Returns the latency of a read of `key`.
        async fn time_read(&self, key: &str) -> Duration {
            let start = Instant::now();
            let main_read = async {
                self.main_read_count.fetch_add(1, Ordering::Relaxed);
                sleep(MAIN_LATENCY).await;
                Ok::<_, ()>(Bytes::from(CONTENT))
            };
            let read = self.mirror.read_with_fallback(
                key,
                0..6,
                Priority::Query,
                |bytes| bytes == CONTENT,
                main_read,
            );
            assert_eq!(read.await, Ok(CONTENT.into()));
            start.elapsed()
        }
    }

    #[tokio::test(start_paused = true)]
    async fn missing_and_damaged_objects_are_read_from_the_main_bucket_and_recorded() {
        let fixture = Fixture::new().await;
        for (key, expected_count) in [("intact", 0), ("absent", 1), ("damaged", 2), ("short", 3)] {
            fixture.time_read(key).await;
            assert_eq!(fixture.main_read_count.load(Ordering::Relaxed), expected_count, "{key}");
        }
        let keys = Vec::from_iter(fixture.mirror.take_suspect_ranges().into_keys());
        assert_eq!(keys, ["absent", "damaged", "short"]);
    }

    #[tokio::test(start_paused = true)]
    async fn slow_mirror_is_skipped_until_it_recovers() {
        let fixture = Fixture::new().await;
        fixture.bucket.config_mut(|config| config.wait_get_per_call = Duration::from_secs(60));
        let mut delayed_count = 0;
        for _ in 0..200 {
            let latency = fixture.time_read("intact").await;
            assert!(latency < 2 * FALLBACK_DELAY, "latency is {latency:?}");
            delayed_count += u32::from(latency > FALLBACK_DELAY);
        }
        assert!(delayed_count < 80, "delayed_count is {delayed_count}");
        fixture.bucket.config_mut(|config| config.wait_get_per_call = Duration::ZERO);
        for _ in 0..100 {
            fixture.time_read("intact").await;
        }
        assert_eq!(fixture.time_read("intact").await, Duration::ZERO);
    }

    #[tokio::test(start_paused = true)]
    async fn error_of_the_main_bucket_is_returned_if_both_reads_fail() {
        let mirror = Fixture::new().await.mirror;
        let read =
            mirror.read_with_fallback("absent", 0..6, Priority::Query, |_| true, async { Err("main") });
        assert_eq!(read.await, Err("main"));
    }
}
