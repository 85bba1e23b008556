//! One node's link to a bucket in memory, with the latency and the bandwidth of a real one.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use futures::stream::BoxStream;
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, GetOptions, GetRange, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};
use pagevec_storage::{Environment, StoreError};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

pub const NORMAL_LATENCY_MS: Range<u64> = 20..80;
/// The segments here have a few kilobytes. Each loads in the time that 60 MB take at 1 Gbit/s.
const SEGMENT_TRANSFER_TIME: Duration = Duration::from_millis(500);
/// On the shared link, the records of a query take about 100 KB, as with 128 dimensions.
const RECORD_SIZE_FACTOR: u64 = 12;

/// Node indexes by the key and the offset of a range.
type RangeReaders = BTreeMap<(Path, u64), Vec<usize>>;

/// The link that all query nodes share, as in the test store: a cancelled transfer keeps its slot in the queue.
#[derive(Default)]
pub struct SharedLink {
    /// `None` is unlimited.
    pub bytes_per_second: Option<f64>,
    pub transferred_bytes: u64,
    /// If set, a byte of a segment counts as this many, and segments do not take [`SEGMENT_TRANSFER_TIME`].
    pub segment_size_factor: Option<u64>,
    /// The bytes of segments that nodes have read, without that factor.
    pub segment_bytes: u64,
    idle_time: Option<Instant>,
}

impl SharedLink {
    /// Returns the end of the transfer, unless the bandwidth is unlimited.
    fn enqueue_bytes(&mut self, byte_count: u64) -> Option<Instant> {
        self.transferred_bytes += byte_count;
        let duration = Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second?);
        self.idle_time = Some(self.idle_time.max(Some(Instant::now()))? + duration);
        self.idle_time
    }
}

/// The rate above which the range reads of one key prefix get 503.
pub struct PrefixLimit {
    prefix: String,
    reads_per_second: f64,
    next_slot: Instant,
}

impl PrefixLimit {
    pub fn new(prefix: &str, reads_per_second: f64) -> Self {
        Self { prefix: prefix.to_owned(), reads_per_second, next_slot: Instant::now() }
    }

    fn check_read(&mut self, location: &Path) -> Result<()> {
        const BURST_DURATION: Duration = Duration::from_millis(100);
        if !location.as_ref().starts_with(&self.prefix) {
            return Ok(());
        }
        if self.next_slot > Instant::now() + BURST_DURATION {
            let source = Box::new(StoreError::Throttled { message: "SlowDown".to_owned() });
            return Err(object_store::Error::Generic { store: "simulated", source });
        }
        self.next_slot =
            self.next_slot.max(Instant::now()) + Duration::from_secs_f64(self.reads_per_second.recip());
        Ok(())
    }
}

pub struct Bucket {
    objects: InMemory,
    random: Environment,
    pub latency_ms: Mutex<Range<u64>>,
    /// The time for which a byte of records occupies the link of its node.
    pub transfer_time_per_byte: Mutex<Duration>,
    /// The same for a byte of a PUT. Concurrent PUTs do not slow each other.
    pub upload_time_per_byte: Mutex<Duration>,
    pub shared_link: Mutex<SharedLink>,
    /// Range reads of keys that contain one of these strings never complete.
    pub stalled_key_patterns: Mutex<Vec<String>>,
    /// A string, and the further latency of the range reads of keys that contain it.
    pub slow_keys: Mutex<Option<(&'static str, Duration)>>,
    pub prefix_limit: Mutex<Option<PrefixLimit>>,
    /// The range reads of the query nodes, by the directory of the key.
    pub read_counts: Mutex<BTreeMap<String, usize>>,
    pub segment_load_count: AtomicUsize,
    /// The query nodes that have read each range, until [`Self::identify_segments`].
    range_readers: Mutex<Option<RangeReaders>>,
    segment_replicas: Mutex<RangeReaders>,
    /// The length of each range in `range_readers`.
    range_lengths: Mutex<BTreeMap<(Path, u64), u64>>,
}

impl Bucket {
    pub fn new(random: Environment) -> Arc<Self> {
        Arc::new(Self {
            objects: InMemory::new(),
            random,
            latency_ms: Mutex::new(NORMAL_LATENCY_MS),
            transfer_time_per_byte: Mutex::default(),
            upload_time_per_byte: Mutex::default(),
            shared_link: Mutex::default(),
            stalled_key_patterns: Mutex::default(),
            slow_keys: Mutex::default(),
            prefix_limit: Mutex::default(),
            read_counts: Mutex::default(),
            segment_load_count: AtomicUsize::new(0),
            range_readers: Mutex::new(Some(BTreeMap::new())),
            segment_replicas: Mutex::default(),
            range_lengths: Mutex::default(),
        })
    }

    /// Before the first query, the ranges that several but not all `node_count` query nodes have read are segments.
    pub fn identify_segments(&self, node_count: usize) {
        let mut replicas = self.range_readers.lock().take().unwrap();
        replicas.retain(|_, node_indexes| (2..node_count).contains(&node_indexes.len()));
        assert!(replicas.len() >= node_count, "{} segments", replicas.len());
        *self.segment_replicas.lock() = replicas;
    }

    /// Returns `count` nodes that have all replicas of some segments.
    pub fn find_only_replicas(&self, count: usize) -> BTreeSet<usize> {
        let mut replicas: Vec<_> = self.segment_replicas.lock().values().cloned().collect();
        replicas.sort_by_key(Vec::len);
        let (mut candidates, mut node_indexes) = (replicas.into_iter().flatten(), BTreeSet::new());
        while node_indexes.len() < count {
            node_indexes.insert(candidates.next().unwrap());
        }
        node_indexes
    }

    /// Returns the length of each segment, and the nodes that have loaded it before the first query.
    pub fn list_segments(&self) -> Vec<(u64, Vec<usize>)> {
        let lengths = self.range_lengths.lock();
        self.segment_replicas.lock().iter().map(|(start, nodes)| (lengths[start], nodes.clone())).collect()
    }

    fn is_within_segment(&self, location: &Path, offset: u64) -> bool {
        let replicas = self.segment_replicas.lock();
        let segment = replicas.range(..=(location.clone(), offset)).next_back();
        segment.is_some_and(|(start @ (key, start_offset), _)| {
            key == location && offset < start_offset + self.range_lengths.lock()[start]
        })
    }

    async fn wait_for_response(&self) {
        let Range { start, end } = *self.latency_ms.lock();
        sleep(Duration::from_millis(start + self.random.draw_u64() % (end - start))).await;
    }
}

pub struct StoreLink {
    bucket: Arc<Bucket>,
    /// `None` for the indexer, whose bandwidth is unlimited.
    node_index: Option<usize>,
    /// The queues of other reads and of segments. A cancelled transfer leaves its queue.
    transfer_queues: [tokio::sync::Mutex<()>; 2],
}

impl StoreLink {
    pub fn new(bucket: Arc<Bucket>, node_index: Option<usize>) -> Self {
        Self { bucket, node_index, transfer_queues: Default::default() }
    }

    async fn transfer_range(&self, start: (Path, u64), byte_count: u64) {
        let is_segment = self.bucket.segment_replicas.lock().contains_key(&start);
        self.bucket.segment_load_count.fetch_add(is_segment.into(), Ordering::Relaxed);
        if let Some(range_readers) = &mut *self.bucket.range_readers.lock() {
            self.bucket.range_lengths.lock().insert(start.clone(), byte_count);
            range_readers.entry(start).or_default().extend(self.node_index);
        }
        let duration = if is_segment && self.bucket.shared_link.lock().segment_size_factor.is_none() {
            SEGMENT_TRANSFER_TIME
        } else {
            *self.bucket.transfer_time_per_byte.lock() * byte_count as u32
        };
        if !duration.is_zero() {
            let _queue_head = self.transfer_queues[usize::from(is_segment)].lock().await;
            sleep(duration).await;
        }
    }
}

#[async_trait]
impl ObjectStore for StoreLink {
    async fn put_opts(&self, location: &Path, payload: PutPayload, options: PutOptions) -> Result<PutResult> {
        let upload_time = *self.bucket.upload_time_per_byte.lock() * payload.content_length() as u32;
        if !upload_time.is_zero() {
            sleep(upload_time).await;
        }
        self.bucket.wait_for_response().await;
        self.bucket.objects.put_opts(location, payload, options).await
    }

    async fn get_opts(&self, location: &Path, options: GetOptions) -> Result<GetResult> {
        self.bucket.wait_for_response().await;
        if self.node_index.is_some()
            && let Some(GetRange::Bounded(range)) = &options.range
        {
            let directory = location.as_ref().rsplit_once('/').map_or("", |(directory, _)| directory);
            *self.bucket.read_counts.lock().entry(directory.to_owned()).or_default() += 1;
            self.bucket.prefix_limit.lock().as_mut().map_or(Ok(()), |limit| limit.check_read(location))?;
            if self
                .bucket
                .stalled_key_patterns
                .lock()
                .iter()
                .any(|pattern| location.as_ref().contains(pattern))
            {
                std::future::pending::<()>().await;
            }
            let slow_keys = *self.bucket.slow_keys.lock();
            if let Some((_, latency)) = slow_keys.filter(|(pattern, _)| location.as_ref().contains(pattern)) {
                sleep(latency).await;
            }
            self.transfer_range((location.clone(), range.start), range.end - range.start).await;
        }
        let mut scale = if location.as_ref().contains("/n-") { RECORD_SIZE_FACTOR } else { 1 };
        let result = self.bucket.objects.get_opts(location, options).await?;
        if self.node_index.is_some() && self.bucket.is_within_segment(location, result.range.start) {
            let mut link = self.bucket.shared_link.lock();
            link.segment_bytes += result.range.end - result.range.start;
            scale = link.segment_size_factor.unwrap_or(scale);
        }
        let byte_count = scale * (result.range.end - result.range.start);
        let end = self.node_index.and_then(|_| self.bucket.shared_link.lock().enqueue_bytes(byte_count));
        if let Some(end) = end {
            sleep_until(end).await;
        }
        Ok(result)
    }

    fn delete_stream(&self, locations: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        self.bucket.objects.delete_stream(locations)
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        self.bucket.objects.list(prefix)
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unimplemented!("nodes make no multipart uploads")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unimplemented!("nodes list without a delimiter")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unimplemented!("nodes copy no objects")
    }
}

impl std::fmt::Display for StoreLink {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("simulated link")
    }
}

impl std::fmt::Debug for StoreLink {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        std::fmt::Display::fmt(self, formatter)
    }
}
