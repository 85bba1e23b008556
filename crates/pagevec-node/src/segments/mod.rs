//! Spreads the in-memory part of the index over the query nodes, and runs scans and selects on it.

mod fleet;
mod handover;
mod owner;
mod pages;
mod placement;
mod residency;
mod routing;
mod run_set;
mod scatter;
mod subquery;
#[cfg(test)]
mod tests;

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pagevec_index::{
    AttributeColumn, Extent, Filter, ScanQuery, ScanReply, Segment, SegmentData, SegmentTask, SelectQuery,
    SelectReply,
};
use pagevec_storage::{Environment, PageCache, Store};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use self::fleet::Fleets;
use self::handover::NamespaceOpener;
pub use self::pages::PageKey;
use self::pages::{Namespace, PageLoader, list_large_columns};
use self::residency::Residency;
use self::run_set::{Routes, SegmentAddress};
pub use self::run_set::{RunSet, RunState};
use self::scatter::HedgeControl;
use self::subquery::{Operation, Subquery};
use crate::cluster::Cluster;
use crate::error::Result;

/// Settings of segment placement and warming.
#[derive(Clone, Debug)]
pub struct SegmentsConfig {
    /// The capacity of the page cache.
    pub memory_bytes: u64,
    /// Replicas per segment, as far as memory allows. All nodes should use the same value.
    pub replica_count: usize,
    /// The rate at which a node loads segments that no query waits for.
    pub warming_bytes_per_second: u64,
    /// The time after which a joining node takes traffic even though it is not warm.
    pub join_timeout: Duration,
    /// The time after which a leaving node stops waiting for the others to load its share.
    pub drain_timeout: Duration,
    /// Tasks that a subquery executes on its I/O thread. A wider stage, as under a selective filter, would keep
    /// that thread from other queries and pings.
    pub max_inline_task_count: usize,
    /// A long operation on resident segments of at most this size in all is as short as a walk.
    pub max_inline_bytes: u64,
    /// Segment bytes in one batch of a long operation, which bound how long it occupies a compute thread.
    pub max_batch_bytes: u64,
}

impl SegmentsConfig {
    pub fn new(memory_bytes: u64) -> Self {
        Self {
            memory_bytes,
            replica_count: 2,
            warming_bytes_per_second: 256 << 20,
            join_timeout: Duration::from_secs(1800),
            drain_timeout: Duration::from_secs(60),
            max_inline_task_count: 32,
            max_inline_bytes: 1 << 20,
            max_batch_bytes: 16 << 20,
        }
    }
}

/// The local node's roles as an owner of segments and as a caller of other owners.
pub struct Segments {
    cluster: Arc<Cluster>,
    environment: Environment,
    config: SegmentsConfig,
    loader: Arc<PageLoader>,
    fleets: Mutex<Arc<Fleets>>,
    residency: RwLock<Residency>,
    namespace_opener: Mutex<Option<NamespaceOpener>>,
    next_warming_start: tokio::sync::Mutex<Instant>,
    next_extra_replica_start: Mutex<Instant>,
    batch_permits: Semaphore,
    hedging: Mutex<HedgeControl>,
    call_counter: metrics::Counter,
    task_counter: metrics::Counter,
    served_task_counter: metrics::Counter,
}

impl Segments {
    /// Registers the handlers of subqueries. Call [`Self::join`] once the node is able to serve.
    pub fn new(
        cluster: Arc<Cluster>,
        store: Store,
        environment: Environment,
        config: SegmentsConfig,
    ) -> Arc<Self> {
        let fleets =
            Fleets::new(cluster.get_members(), cluster.get_local_member(), config.replica_count, None);
        let segments = Arc::new(Self {
            loader: Arc::new(PageLoader::new(cluster.clone(), store, config.memory_bytes)),
            cluster,
            environment,
            config,
            fleets: Mutex::new(Arc::new(fleets)),
            residency: RwLock::default(),
            namespace_opener: Mutex::default(),
            next_warming_start: tokio::sync::Mutex::new(Instant::now()),
            next_extra_replica_start: Mutex::new(Instant::now()),
            batch_permits: Semaphore::new(owner::CONCURRENT_BATCH_COUNT),
            hedging: Mutex::default(),
            call_counter: metrics::counter!("pagevec_subqueries_total"),
            task_counter: metrics::counter!("pagevec_segment_tasks_total"),
            served_task_counter: metrics::counter!("pagevec_segment_tasks_served_total"),
        });
        segments.register_operation::<ScanQuery>();
        segments.register_operation::<SelectQuery>();
        segments
    }

    fn register_operation<O: Operation>(self: &Arc<Self>) {
        let segments = self.clone();
        self.cluster.register(move |subquery: Subquery<O>| segments.clone().handle_subquery(subquery));
    }

    /// The cache that accounts for the node's index memory.
    pub fn get_cache(&self) -> &PageCache<PageKey> {
        &self.loader.cache
    }

    /// Executes `tasks` on the owners of their segments. The replies cover each task exactly once.
    /// The run indexes of both count from `first_run_index`.
    pub async fn scan(
        &self,
        run_set: &RunSet,
        first_run_index: usize,
        query: Arc<ScanQuery>,
        tasks: Vec<SegmentTask>,
    ) -> Result<Vec<ScanReply>> {
        let tasks = tasks.into_iter().map(|task| {
            let run_index = first_run_index + task.run_index as usize;
            (SegmentAddress { run_index, segment_index: task.segment_index as usize }, task)
        });
        self.scatter(run_set, query, tasks.collect()).await
    }

    /// Executes `query` on every segment of `run_set`.
    pub async fn select(&self, run_set: &RunSet, query: SelectQuery) -> Result<SelectReply> {
        self.select_from_run(run_set, 0, query).await
    }

    /// Executes `query` on the segments of the runs from `first_run_index` on.
    pub async fn select_from_run(
        &self,
        run_set: &RunSet,
        first_run_index: usize,
        query: SelectQuery,
    ) -> Result<SelectReply> {
        self.select_in_runs(run_set, first_run_index..run_set.get_runs().len(), query).await
    }

    /// Executes `query` on the segments of the runs with `run_indexes`.
    pub async fn select_in_runs(
        &self,
        run_set: &RunSet,
        run_indexes: Range<usize>,
        query: SelectQuery,
    ) -> Result<SelectReply> {
        let query = Arc::new(query);
        let addresses = run_set.list_segments().filter(|address| run_indexes.contains(&address.run_index));
        let tasks = addresses.map(|address| (address, ())).collect();
        let replies = self.scatter(run_set, query.clone(), tasks).await?;
        Ok(SelectReply::merge(replies, &query.mode))
    }

    /// Adds to the segment of a log object the large columns that `filter` needs.
    pub async fn load_segment_data(
        &self,
        namespace: &str,
        segment: Arc<Segment>,
        filter: Option<&Filter>,
    ) -> Result<SegmentData> {
        let columns = self.load_columns(namespace, list_large_columns(&segment, filter)).await?;
        Ok(SegmentData { segment, deleted: Vec::new(), columns })
    }

    /// Loads large attribute columns through the cache.
    pub async fn load_columns(
        &self,
        namespace: &str,
        extents: Vec<Extent>,
    ) -> Result<Vec<Arc<AttributeColumn>>> {
        self.loader.load_columns(&Namespace::new(namespace), extents).await
    }

    fn get_routes(&self, run_set: &RunSet) -> Arc<Routes> {
        let fleets = {
            let mut fleets = self.fleets.lock();
            let members = self.cluster.get_members();
            if !Arc::ptr_eq(&fleets.members, &members) {
                let replica_count = self.config.replica_count;
                *fleets = Arc::new(Fleets::new(
                    members,
                    self.cluster.get_local_member(),
                    replica_count,
                    Some(&fleets),
                ));
            }
            fleets.clone()
        };
        run_set.get_routes(fleets)
    }
}
