//! The store client that all other crates use.

use std::fmt::Display;
use std::future::ready;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures::future::Either;
use futures::{Stream, StreamExt, TryFutureExt, TryStreamExt, stream};
use object_store::{ObjectStore, PutPayload};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::backend::{Backend, ListCursor};
use crate::corruption::record_reread;
use crate::range_cache::{RangeCache, RangeRequest};
use crate::scheduler::{Request, RequestKind, Scheduler, Telemetry};
use crate::stall_monitor::StallMonitor;
use crate::transport::TransportFactory;
use crate::versioning::VERSIONING_MESSAGE;
use crate::warming_window::{WarmingWindow, WindowSuspension};
use crate::{
    Environment, ObjectEntry, ObjectVersion, Priority, RecordMirror, StoreConfig, StoreError, SwapOutcome,
    WriteGate,
};

const PARALLEL_CHUNK_COUNT: usize = 8;
const PARALLEL_DELETE_COUNT: usize = 8;
const STARTUP_RETRY_DELAY: Duration = Duration::from_secs(2);
/// The [`FailedTransfer::byte_count`] of a [`Store::get`], whose size is unknown.
const ASSUMED_OBJECT_BYTES: u64 = 64 << 10;

/// A read or a write that was denied, or was still unavailable or corrupt after its retries. Below
/// [`Priority::Query`] the retries take a minute, so there the first timeout counts too.
pub struct FailedTransfer {
    pub key: String,
    /// The size of the largest request of the transfer.
    pub byte_count: u64,
    /// The directory of the key, if the transfer is a write.
    pub upload_directory: Option<String>,
}

impl FailedTransfer {
    pub(crate) fn new(operation: RequestKind, key: &str, byte_count: u64) -> Self {
        let path = key.rsplit_once('/').filter(|_| operation.is_write());
        Self {
            key: key.to_owned(),
            byte_count,
            upload_directory: path.map(|(directory, _)| directory.to_owned()),
        }
    }
}

/// The sizes at which a [`Store`] divides an operation among requests.
#[derive(Clone, Copy, Debug)]
pub struct RequestSizes {
    /// Longer ranges are read in parallel chunks, because one connection carries only about 90 MB/s.
    pub range_chunk_bytes: u64,
    /// The keys in one listing page and in one bulk delete. S3 allows at most 1,000.
    pub key_count: usize,
    /// The bytes of index loads that are in flight while queries read, per I/O thread.
    pub warming_bytes_per_thread: u64,
}

impl Default for RequestSizes {
    fn default() -> Self {
        Self { range_chunk_bytes: 8 << 20, key_count: 1000, warming_bytes_per_thread: 1 << 20 }
    }
}

/// A bucket prefix behind a request scheduler. Clones share the scheduler. Keys are relative to the prefix.
#[derive(Clone)]
pub struct Store {
    state: Arc<StoreState>,
    write_gate: WriteGate,
}

struct StoreState {
    backend: Backend,
    scheduler: Scheduler,
    range_cache: RangeCache,
    sizes: RequestSizes,
    environment: Environment,
    failed_transfer: Mutex<Option<FailedTransfer>>,
    warming_window: WarmingWindow,
    stall_monitor: StallMonitor,
    removes_trailing_dots: AtomicBool,
    mirror: OnceLock<Arc<RecordMirror>>,
}

impl Store {
    /// Opens the store of `config`, and refuses it unless its conditional writes and its listings pass a test.
    pub async fn connect(config: &StoreConfig, environment: Environment) -> Result<Self, StoreError> {
        let store = Self::open(config, environment)?;
        store.retry_while_congested(StoreError::is_transient, || store.verify_conditional_writes()).await?;
        let removes_trailing_dots =
            store.retry_while_congested(StoreError::is_transient, || store.verify_listings()).await?;
        store.state.removes_trailing_dots.store(removes_trailing_dots, Ordering::Relaxed);
        if store.retry_while_congested(StoreError::is_transient, || store.probe_retention()).await? {
            tracing::warn!(store = config.url, "{VERSIONING_MESSAGE}");
        }
        Ok(store)
    }

    /// Repeats a step of a node's startup for as long as its error `is_transient` and requests time out or are throttled.
    /// Any other failure, such as a refused connection, is returned.
    pub async fn retry_while_congested<T, E: Display, F: Future<Output = Result<T, E>>>(
        &self,
        is_transient: fn(&E) -> bool,
        run_step: impl Fn() -> F,
    ) -> Result<T, E> {
        loop {
            let initial_count = self.state.scheduler.count_congested_attempts();
            match run_step().await {
                Err(error)
                    if is_transient(&error)
                        && self.state.scheduler.count_congested_attempts() > initial_count =>
                {
                    tracing::warn!(%error, "store requests time out or are throttled; retrying the startup");
                }
                result => return result,
            }
            tokio::time::sleep(self.state.environment.add_jitter(STARTUP_RETRY_DELAY)).await;
        }
    }

    /// Opens the store of `config` without sending a request, for callers that never [`Store::swap`].
    pub fn open(config: &StoreConfig, environment: Environment) -> Result<Self, StoreError> {
        config.check_listing_order()?;
        let backend = config.build_backend(TransportFactory::new(config)?)?;
        Ok(Self::from_backend(backend, config.block_cache_bytes, RequestSizes::default(), environment))
    }

    /// Wraps an in-process `client`. It can report throttling as a `Generic` error around a [`StoreError`].
    pub fn new(client: Arc<dyn ObjectStore>, environment: Environment) -> Self {
        Self::with_settings(client, 0, RequestSizes::default(), environment)
    }

    /// Like [`Store::new`], with `sizes` and the cache of [`StoreConfig::block_cache_bytes`].
    pub fn with_settings(
        client: Arc<dyn ObjectStore>,
        block_cache_bytes: u64,
        sizes: RequestSizes,
        environment: Environment,
    ) -> Self {
        Self::from_backend(Backend::in_process(client), block_cache_bytes, sizes, environment)
    }

    pub(crate) fn from_backend(
        backend: Backend,
        block_cache_bytes: u64,
        sizes: RequestSizes,
        environment: Environment,
    ) -> Self {
        Self::with_telemetry(backend, block_cache_bytes, sizes, environment, Telemetry::new())
    }

    pub(crate) fn with_telemetry(
        backend: Backend,
        block_cache_bytes: u64,
        sizes: RequestSizes,
        environment: Environment,
        telemetry: Telemetry,
    ) -> Self {
        let scheduler = Scheduler::new(environment.clone(), telemetry);
        let range_cache = RangeCache::new(block_cache_bytes);
        let state = Arc::new(StoreState {
            backend,
            scheduler,
            range_cache,
            sizes,
            environment,
            failed_transfer: Mutex::default(),
            warming_window: WarmingWindow::new(sizes.warming_bytes_per_thread),
            stall_monitor: StallMonitor::default(),
            removes_trailing_dots: AtomicBool::new(false),
            mirror: OnceLock::new(),
        });
        Self { state, write_gate: WriteGate::default() }
    }

    /// Returns a clone whose writes and deletes fail with [`StoreError::Standby`] while `write_gate` is closed.
    pub fn with_write_gate(&self, write_gate: WriteGate) -> Self {
        Self { state: self.state.clone(), write_gate }
    }

    /// Gives this store and its clones the record mirror, unless they have one. Call it before a node starts.
    pub fn attach_mirror(&self, mirror: RecordMirror) {
        self.state.mirror.get_or_init(|| Arc::new(mirror));
    }

    /// Returns the mirror of [`Store::attach_mirror`].
    pub fn get_mirror(&self) -> Option<&Arc<RecordMirror>> {
        self.state.mirror.get()
    }

    /// Returns the environment that the store was created with.
    pub fn get_environment(&self) -> &Environment {
        &self.state.environment
    }

    pub(crate) fn get_backend(&self) -> &Backend {
        &self.state.backend
    }

    /// Returns whether [`Store::connect`] has seen the key `a./b` stored as `a/b`, as Azure stores it.
    pub fn removes_trailing_dots(&self) -> bool {
        self.state.removes_trailing_dots.load(Ordering::Relaxed)
    }

    /// Reads exactly `range` of an immutable object. A range that ends beyond the object is an error.
    pub async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes, StoreError> {
        if !priority.is_load() {
            return self.read_range(key, range, priority).await;
        }
        // Boxed, so that the reads of queries stay small.
        Ok(Box::pin(self.get_range_with_permit(key, range, priority, || ready(()))).await?.0)
    }

    /// Like [`Self::get_range`], after `acquire_permit`. A load releases its permit while its object is stalled, and then
    /// acquires another one.
    pub async fn get_range_with_permit<P, F: Future<Output = P>>(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
        mut acquire_permit: impl FnMut() -> F,
    ) -> Result<(Bytes, P), StoreError> {
        let mut start_read = || {
            let (permit, range) = (acquire_permit(), range.clone());
            async move {
                let permit = permit.await;
                Ok((self.read_range(key, range, priority).await?, permit))
            }
        };
        if !priority.is_load() {
            return start_read().await;
        }
        let start_probe = || self.read_range(key, 0..1, Priority::Probe).map_ok(drop);
        self.state.stall_monitor.run_load(&self.state.scheduler, start_read, start_probe).await
    }

    async fn read_range(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes, StoreError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        let byte_count = (range.end - range.start).min(self.state.sizes.range_chunk_bytes);
        record_reread(self, key, byte_count);
        let request = RangeRequest { key: key.into(), range, priority };
        let start_read = |request| self.clone().read_chunks(request);
        let is_throttled = || self.state.scheduler.is_prefix_throttled(key);
        let result = self.state.range_cache.get_or_read(request, start_read, is_throttled).await;
        result.inspect_err(|error| self.record_failure(RequestKind::Get, key, byte_count, error))
    }

    /// Executes `request`, whose body has `byte_count` bytes, and records its timeouts as a [`FailedTransfer`].
    fn execute_transfer<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        request: Request<'_>,
        byte_count: u64,
        attempt: impl Fn() -> F,
    ) -> impl Future<Output = Result<T, StoreError>> {
        let Request { operation, key, priority, .. } = request;
        self.state.scheduler.execute_with_timeout_handler(request, attempt, move || {
            if priority > Priority::Query {
                self.record_failed_transfer(FailedTransfer::new(operation, key, byte_count));
            }
        })
    }

    fn record_failure(&self, operation: RequestKind, key: &str, byte_count: u64, error: &StoreError) {
        if error.is_access_failure() {
            self.record_failed_transfer(FailedTransfer::new(operation, key, byte_count));
        }
    }

    pub(crate) fn record_failed_transfer(&self, mut transfer: FailedTransfer) {
        let mut last = self.state.failed_transfer.lock();
        if let Some(last) = last.take() {
            transfer.byte_count = transfer.byte_count.max(last.byte_count);
            transfer.upload_directory = transfer.upload_directory.or(last.upload_directory);
        }
        *last = Some(transfer);
    }

    /// Returns the last key, the last upload directory and the largest size of the transfers that have failed since
    /// the previous call.
    pub fn take_failed_transfer(&self) -> Option<FailedTransfer> {
        self.state.failed_transfer.lock().take()
    }

    /// Returns whether `byte_count` bytes can be written to `key`, and one range chunk of them be read back unchanged.
    /// Throttling is no failure, nor is a concurrent probe that has replaced or deleted `key`.
    pub async fn probe_transfer(&self, key: &str, byte_count: u64) -> bool {
        let StoreState { backend, scheduler, sizes, .. } = &*self.state;
        let byte_count = byte_count.max(1);
        let read_byte_count = byte_count.min(sizes.range_chunk_bytes);
        // The chunks of the payload share one buffer, so a probe of any size needs no further memory.
        let chunk = Bytes::from(vec![0; read_byte_count as usize]);
        let offsets = (0..byte_count).step_by(chunk.len());
        let payload: PutPayload = offsets
            .map(|offset| chunk.slice(..(byte_count - offset).min(read_byte_count) as usize))
            .collect();
        let create_request =
            |operation, byte_count| Request { operation, key, byte_count, priority: Priority::Head };
        let transfer = async {
            let upload = || backend.put(key, payload.clone());
            scheduler.execute(create_request(RequestKind::Put, byte_count), upload).await?;
            let download = || backend.get_range(key, 0..read_byte_count);
            scheduler.execute(create_request(RequestKind::Get, read_byte_count), download).await
        };
        match transfer.await {
            Ok(bytes) => bytes.iter().all(|&byte| byte == 0),
            Err(error) => !error.is_access_failure(),
        }
    }

    /// Returns whether an empty object can be written to `key`. Throttling is no failure.
    pub async fn probe_upload(&self, key: &str) -> bool {
        let request = Request { operation: RequestKind::Put, key, byte_count: 0, priority: Priority::Head };
        let result =
            self.state.scheduler.execute(request, || self.state.backend.put(key, Bytes::new().into())).await;
        !result.is_err_and(|error| error.is_access_failure())
    }

    /// Returns whether an uncached range read of `key` is permitted and gets a definite response, which can be that it is absent.
    pub async fn probe_object(&self, key: &str) -> bool {
        let request = RangeRequest { key: key.into(), range: 0..1, priority: Priority::Head };
        let result = self.clone().read_chunks(request).await;
        !result.is_err_and(|error| error.is_transient() || error.is_access_failure())
    }

    async fn read_chunks(
        self,
        RangeRequest { key, range, priority }: RangeRequest,
    ) -> Result<Bytes, StoreError> {
        let StoreState { backend, scheduler, sizes, warming_window, stall_monitor, .. } = &*self.state;
        let key = &*key;
        let read_chunk = |start: u64, max_length: u64| {
            let chunk = start..range.end.min(start.saturating_add(max_length));
            let request =
                Request { operation: RequestKind::Get, key, byte_count: chunk.end - start, priority };
            self.execute_transfer(request, chunk.end - start, move || {
                let attempt = backend.get_range(key, chunk.clone());
                if priority.is_load() || priority == Priority::Probe {
                    Either::Left(Box::pin(stall_monitor.watch_request(scheduler, attempt)))
                } else {
                    Either::Right(attempt)
                }
            })
        };
        if priority == Priority::Query {
            warming_window.record_query_read();
        }
        let is_paced = || priority.is_load() && warming_window.is_enforced();
        let length = range.end - range.start;
        self.state.environment.count_event_if(length > sizes.range_chunk_bytes, "several range chunks");
        if length <= sizes.range_chunk_bytes && !is_paced() {
            let start = Instant::now();
            let bytes = read_chunk(range.start, length).await?;
            if priority == Priority::Query {
                warming_window.record_query_latency(start.elapsed(), length);
            }
            return Ok(bytes);
        }
        let (mut output, mut start) = (BytesMut::with_capacity(length as usize), range.start);
        while start < range.end && is_paced() {
            let (chunk_length, _permit) =
                warming_window.reserve_bytes(priority, length, range.end - start).await;
            output.extend_from_slice(&read_chunk(start, chunk_length).await?);
            start += chunk_length;
        }
        let starts = stream::iter((start..range.end).step_by(sizes.range_chunk_bytes as usize));
        let mut chunks =
            starts.map(|start| read_chunk(start, sizes.range_chunk_bytes)).buffered(PARALLEL_CHUNK_COUNT);
        while let Some(chunk) = chunks.try_next().await? {
            output.extend_from_slice(&chunk);
        }
        Ok(output.freeze())
    }

    /// Returns whether index loads are limited to a window, because queries are reading and none waits for a load.
    pub fn is_warming_window_enforced(&self) -> bool {
        self.state.warming_window.is_enforced()
    }

    /// Lets the index loads run at full speed beside queries, because a query waits for one.
    pub fn suspend_warming_window(&self) -> WindowSuspension {
        self.state.warming_window.create_suspension()
    }

    /// Reads a whole small object, or returns `None` if it does not exist. The read starts after this call.
    pub async fn get(
        &self,
        key: &str,
        priority: Priority,
    ) -> Result<Option<(Bytes, ObjectVersion)>, StoreError> {
        // Boxed, because the futures of a node's startup would otherwise exceed the compiler's depth limit.
        let object = Box::pin(self.get_with_modification_time(key, priority)).await?;
        Ok(object.map(|(bytes, version, _)| (bytes, version)))
    }

    /// Like [`Store::get`], with [`ObjectEntry::last_modified_ms`]. That is 0 if the store sends none.
    pub async fn get_with_modification_time(
        &self,
        key: &str,
        priority: Priority,
    ) -> Result<Option<(Bytes, ObjectVersion, u64)>, StoreError> {
        let request = Request { operation: RequestKind::Get, key, byte_count: 0, priority };
        let result = self.state.scheduler.execute(request, || self.state.backend.get(key)).await;
        if let Ok(Some((bytes, ..))) = &result {
            record_reread(self, key, bytes.len() as u64);
        }
        result.inspect_err(|error| self.record_failure(RequestKind::Get, key, ASSUMED_OBJECT_BYTES, error))
    }

    /// Writes an object unconditionally. A retried or hedged attempt can be applied after this call returns.
    pub async fn put(&self, key: &str, bytes: Bytes, priority: Priority) -> Result<(), StoreError> {
        let request = Request { operation: RequestKind::Put, key, byte_count: bytes.len() as u64, priority };
        self.execute_put(request, bytes).await
    }

    async fn execute_put(&self, request: Request<'_>, bytes: Bytes) -> Result<(), StoreError> {
        let _write = self.write_gate.begin_write()?;
        let (key, byte_count) = (request.key, bytes.len() as u64);
        let result = self
            .execute_transfer(request, byte_count, || self.state.backend.put(key, bytes.clone().into()))
            .await;
        result.inspect_err(|error| self.record_failure(RequestKind::Put, key, byte_count, error))
    }

    /// Like [`Store::put`] in the background, with the timeouts and the in-flight bytes of an object that is
    /// `slowdown_factor` times as large.
    pub async fn put_over_slow_link(
        &self,
        key: &str,
        bytes: Bytes,
        slowdown_factor: u64,
    ) -> Result<(), StoreError> {
        let byte_count = bytes.len() as u64 * slowdown_factor;
        let request =
            Request { operation: RequestKind::Put, key, byte_count, priority: Priority::Background };
        self.execute_put(request, bytes).await
    }

    /// Writes an empty object under each of `keys`.
    pub async fn put_empty_objects(&self, keys: Vec<String>, priority: Priority) -> Result<(), StoreError> {
        const CONCURRENCY: usize = 32;
        let put_object = |key: String| async move { self.put(&key, Bytes::new(), priority).await };
        stream::iter(keys.into_iter().map(Ok)).try_for_each_concurrent(CONCURRENCY, put_object).await
    }

    /// Like [`Store::swap`], with the retries and hedges of [`Store::put`]. `None` is a conflict, possibly with one of those.
    pub async fn swap_with_retries(
        &self,
        key: &str,
        bytes: Bytes,
        expected: Option<&ObjectVersion>,
    ) -> Result<Option<ObjectVersion>, StoreError> {
        let _write = self.write_gate.begin_write()?;
        let request = Request {
            operation: RequestKind::Put,
            key,
            byte_count: bytes.len() as u64,
            priority: Priority::Head,
        };
        let attempt = || async { Ok(self.state.backend.swap(key, bytes.clone(), expected).await?) };
        let result = self.state.scheduler.execute(request, attempt).await;
        result.inspect_err(|error| self.record_failure(RequestKind::Put, key, bytes.len() as u64, error))
    }

    /// Sends one conditional write. `expected` of `None` requires that the object does not exist.
    pub async fn swap(&self, key: &str, bytes: Bytes, expected: Option<&ObjectVersion>) -> SwapOutcome {
        let _write = match self.write_gate.begin_write() {
            Ok(write) => write,
            Err(error) => return SwapOutcome::Refused(error),
        };
        let byte_count = bytes.len() as u64;
        let request = Request { operation: RequestKind::Swap, key, byte_count, priority: Priority::Head };
        // The scheduler must see a refusal as an error, because it may lower the rate limit.
        let is_refused = AtomicBool::new(false);
        let attempt = || async {
            let result = self.state.backend.swap(key, bytes.clone(), expected).await;
            Ok(result.inspect_err(|error| is_refused.store(!error.may_take_effect, Ordering::Relaxed))?)
        };
        let result = self.state.scheduler.execute(request, attempt).await;
        match result.inspect_err(|error| self.record_failure(RequestKind::Swap, key, byte_count, error)) {
            Ok(Some(version)) => SwapOutcome::Applied(version),
            Ok(None) => SwapOutcome::Conflict,
            Err(error) if is_refused.load(Ordering::Relaxed) => SwapOutcome::Refused(error),
            Err(error) => SwapOutcome::Unknown(error),
        }
    }

    /// Lists the objects at any depth under `directory` whose keys exceed `start_after`, in key order.
    /// A listing is not a snapshot.
    pub async fn list(
        &self,
        directory: &str,
        start_after: Option<&str>,
        limit: Option<usize>,
        priority: Priority,
    ) -> Result<Vec<ObjectEntry>, StoreError> {
        self.list_pages(directory.into(), start_after.map(Into::into), limit, priority).try_concat().await
    }

    /// Like [`Store::list`], but yields the objects of each request, so that the caller need not hold all.
    pub fn list_pages(
        &self,
        directory: Arc<str>,
        start_after: Option<String>,
        limit: Option<usize>,
        priority: Priority,
    ) -> impl Stream<Item = Result<Vec<ObjectEntry>, StoreError>> {
        let StoreState { backend, scheduler, sizes, .. } = &*self.state;
        let cursor = Some(ListCursor { start_after, page_token: None });
        stream::try_unfold((cursor, limit.unwrap_or(usize::MAX)), move |(cursor, remaining_count)| {
            let directory = directory.clone();
            async move {
                let Some(cursor) = cursor.filter(|_| remaining_count > 0) else { return Ok(None) };
                let request =
                    Request { operation: RequestKind::List, key: &directory, byte_count: 0, priority };
                let list_page =
                    || backend.list_page(&directory, &cursor, sizes.key_count.min(remaining_count));
                let (mut page, cursor) = scheduler.execute(request, list_page).await?;
                page.truncate(remaining_count);
                let remaining_count = remaining_count - page.len();
                let has_next_page = cursor.is_some() && remaining_count > 0;
                self.state.environment.count_event_if(has_next_page, "several listing pages");
                Ok(Some((page, (cursor, remaining_count))))
            }
        })
    }

    /// Deletes an object that this node has stored and that no version can reference, also while the gate is closed.
    pub async fn delete_own_upload(&self, key: String) -> Result<(), StoreError> {
        self.with_write_gate(WriteGate::default()).delete(vec![key]).await
    }

    /// Deletes `keys` in concurrent bulk requests. A missing object is not an error.
    pub async fn delete(&self, keys: Vec<String>) -> Result<(), StoreError> {
        let _write = self.write_gate.begin_write()?;
        self.state
            .environment
            .count_event_if(keys.len() > self.state.sizes.key_count, "several bulk deletes");
        let delete_batch = |batch_index: usize| {
            let batch = keys.chunks(self.state.sizes.key_count).nth(batch_index).expect("the batch exists");
            async move {
                let priority = Priority::Background;
                let request =
                    Request { operation: RequestKind::Delete, key: &batch[0], byte_count: 0, priority };
                let remaining_keys = Mutex::new(batch.iter().cloned().collect());
                self.state.scheduler.execute(request, || self.state.backend.delete(&remaining_keys)).await
            }
        };
        let batch_indexes = stream::iter(0..keys.len().div_ceil(self.state.sizes.key_count));
        batch_indexes.map(delete_batch).buffer_unordered(PARALLEL_DELETE_COUNT).try_collect().await
    }

    /// Call once per query, before any work. Refuses it during an outage, or if
    /// [`Store::check_read_admission`] has recently refused most queries, and most prefixes are impaired.
    pub fn check_admission(&self) -> Result<(), StoreError> {
        self.state.scheduler.check_admission()
    }

    /// Returns whether a read of a query has timed out, and no read that began after it has succeeded.
    pub fn has_timed_out_reads(&self) -> bool {
        self.state.scheduler.has_timed_out_reads()
    }

    /// Call immediately before a query's first read round. Refuses the whole round if any of its uncached `ranges`
    /// has a throttled prefix with a full queue, so that no read is spent on a query that cannot finish.
    pub fn check_read_admission(
        &self,
        ranges: impl IntoIterator<Item = (String, Range<u64>)>,
    ) -> Result<(), StoreError> {
        let uncached_ranges =
            ranges.into_iter().filter(|(key, range)| !self.state.range_cache.contains_range(key, range));
        self.state.scheduler.check_read_admission(uncached_ranges.map(|(key, _)| key))
    }

    /// Returns whether most prefixes have answered the reads of queries in time since `start`. A read that was slow
    /// meanwhile has then waited for its own prefix, and not in a queue that all reads share.
    pub fn are_most_prefixes_timely(&self, start: Instant) -> bool {
        self.state.scheduler.are_most_prefixes_timely(start)
    }
}
