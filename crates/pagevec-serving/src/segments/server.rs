//! Executes subqueries. Any node can do so for any segment: ownership is only a cache policy.

use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt};
use pagevec_cluster::Cluster;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{
    Extent, Filter, LoadedPages, PageBatches, PageHost, PageStage, PatternScan, ScanQuery, Segment,
    SegmentData,
};
use pagevec_storage::{Environment, Priority, Retention};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use super::batch_permits::{BatchPermit, BatchPermits};
use super::cache::SegmentCache;
use super::config::SegmentsConfig;
use super::cpu_scheduler::{Computation, CpuScheduler, Input};
use super::filter_leases::FilterLeases;
use super::key_server::KeyServer;
use super::overlays::PatchLookup;
use super::pages::{NamespaceKey, PageLoader};
use super::subquery::{
    MaskedSelect, MissPolicy, RunDeletes, SegmentOperation, Subquery, SubqueryItem, SubqueryReply,
};
use crate::memory_pool::MemoryClass;
use crate::packing::pack_by_bytes;
use crate::query_costs::{SchedulingTag, SubqueryCost};
use crate::run_queue::RunQueueMonitor;

/// The batches of long operations that a node loads or executes at once.
const CONCURRENT_BATCH_COUNT: usize = 4;
/// A batch takes at most this fraction of the cache's capacity, unless it is a single segment.
const BATCH_CAPACITY_DIVISOR: u64 = 8 * CONCURRENT_BATCH_COUNT as u64;
/// The strings of a batch are cached up to this fraction of the cache's capacity. More would evict all other transient
/// pages, and then each other before their next use.
const CACHED_SCAN_DIVISOR: u64 = CONCURRENT_BATCH_COUNT as u64;
/// A keyword search needs no batches while its tokens times its rows are at most this many. That bounds its postings.
const MAX_UNBATCHED_POSTING_COUNT: u64 = 16 << 20;
/// Subqueries beyond the limit on cold bytes that run in batches instead of being refused. One query can send a node
/// several, when other replicas report misses.
const MAX_OVERFLOW_SUBQUERY_COUNT: usize = 4;
/// A standing queue is kept at this delay by refusing subqueries, which their coordinators then send to other replicas.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(250);

/// What the items of one subquery share.
struct Context<O> {
    namespace: NamespaceKey,
    tag: SchedulingTag,
    arrival_time: Instant,
    operation: Arc<O>,
    runs: Vec<RunDeletes>,
}

/// Loads the pages of the items that are executed together.
struct SubqueryPageHost<'a, O> {
    server: &'a SegmentServer,
    context: &'a Context<O>,
    /// That of the pattern scans.
    cost: SubqueryCost,
}

impl<O: SegmentOperation> PageHost for SubqueryPageHost<'_, O> {
    type Error = Error;

    async fn list_pages(&mut self, stage: PageStage, data: &SegmentData) -> Result<Vec<Extent>> {
        let operation = &self.context.operation;
        if !operation.has_costly_page_list(stage, data) {
            return Ok(operation.list_pages(stage, data)?);
        }
        let (operation, data) = (operation.clone(), data.clone());
        Ok(self.server.environment.compute_sequential(move || operation.list_pages(stage, &data)).await?)
    }

    async fn load_pages(&mut self, stage: PageStage, extents: Vec<Extent>) -> Result<LoadedPages> {
        self.server.loader.load_stage_pages(&self.context.namespace, stage, extents).await
    }

    async fn scan_patterns(&mut self, segments: Vec<SegmentData>) -> Result<Vec<SegmentData>> {
        if self.context.operation.get_pattern_filter(PageStage::Strings).is_none() {
            return Ok(segments);
        }
        self.server.scan_patterns(self.context, segments, &mut self.cost).await
    }
}

/// The tasks of a subquery, which get their pages in batches.
struct InputBatches<'a, O: SegmentOperation> {
    tasks: std::vec::IntoIter<O::Task>,
    batches: PageBatches,
    host: SubqueryPageHost<'a, O>,
}

impl<O: SegmentOperation> InputBatches<'_, O> {
    /// See [`PageBatches::load_next_batch`].
    async fn load_next_batch(&mut self) -> Result<Option<Vec<Input<O>>>> {
        let segments = self.batches.load_next_batch(&mut self.host).await?;
        let inputs = Vec::from_iter(self.tasks.by_ref().take(segments.len()).zip(segments));
        Ok((!inputs.is_empty()).then_some(inputs))
    }
}

/// An item, with its segment if that is resident.
type AcceptedItem<O> = (SubqueryItem<<O as SegmentOperation>::Task>, Option<Arc<Segment>>);

/// Handles the subqueries of all coordinators, the local one included.
pub struct SegmentServer {
    cluster: Arc<Cluster>,
    environment: Environment,
    config: SegmentsConfig,
    loader: Arc<PageLoader>,
    segment_cache: Arc<SegmentCache>,
    batch_permits: BatchPermits,
    overflow_permits: Semaphore,
    io_queue: RunQueueMonitor,
    scheduler: Arc<CpuScheduler>,
    served_call_counter: metrics::Counter,
    served_task_counter: metrics::Counter,
    scanned_code_counter: metrics::Counter,
}

impl SegmentServer {
    /// Registers a server with `cluster`, which owns it from then on.
    pub fn register_handlers(
        cluster: &Arc<Cluster>,
        environment: Environment,
        config: SegmentsConfig,
        loader: Arc<PageLoader>,
        segment_cache: Arc<SegmentCache>,
    ) {
        KeyServer::register_handler(cluster, loader.clone(), segment_cache.clone(), config.memory_bytes);
        FilterLeases::register_handlers(cluster, loader.memory_pool.clone());
        let server = Arc::new(Self {
            cluster: cluster.clone(),
            scheduler: CpuScheduler::new(environment.clone()).into(),
            batch_permits: BatchPermits::new(CONCURRENT_BATCH_COUNT, loader.memory_pool.clone()),
            environment,
            config,
            loader,
            segment_cache,
            overflow_permits: Semaphore::new(MAX_OVERFLOW_SUBQUERY_COUNT),
            io_queue: RunQueueMonitor::default(),
            served_call_counter: metrics::counter!("pagevec_subqueries_served_total"),
            scanned_code_counter: metrics::counter!("pagevec_segment_codes_scanned_total"),
            served_task_counter: metrics::counter!("pagevec_segment_tasks_served_total"),
        });
        cluster.register_method(&server, Self::handle_subquery::<ScanQuery>);
        cluster.register_method(&server, Self::handle_subquery::<MaskedSelect>);
        cluster.register_method(&server, Self::handle_subquery::<PatchLookup>);
    }

    async fn handle_subquery<O: SegmentOperation>(
        self: Arc<Self>,
        Subquery { namespace, tag, is_spared, operation, runs, items }: Subquery<O>,
    ) -> Result<SubqueryReply<O::Output>> {
        self.segment_cache.observe_runs(&namespace, items.iter().map(|item| item.page.extent.artifact_id));
        self.served_call_counter.increment(1);
        self.served_task_counter.increment(items.len() as u64);
        let mut reply = SubqueryReply {
            outputs: Vec::new(),
            missed_indexes: Vec::new(),
            has_loaded: false,
            cost: SubqueryCost::default(),
        };
        let mut accepted = Vec::with_capacity(items.len());
        for (index, item) in items.into_iter().enumerate() {
            let segment = self.loader.cache.get::<Segment>(&namespace.get_segment_key(item.page));
            match (&segment, item.miss_policy) {
                (None, MissPolicy::Report) => {
                    reply.missed_indexes.push(index);
                    continue;
                }
                (None, MissPolicy::LoadWithoutEviction) => {
                    self.segment_cache.check_free_memory(&namespace, item.page)?
                }
                _ => {}
            }
            reply.has_loaded |= segment.is_none();
            accepted.push((item, segment));
        }
        self.environment.count_event_if(operation.get_log_mask().is_some(), "scan with a log mask");
        if let Some(mask) = operation.get_log_mask().filter(|mask| !mask.has_log()) {
            let source = self.segment_cache.source.clone();
            mask.set_log(source.load_log_prefix(namespace.name.clone(), mask.get_extents()).await?)?;
        }
        let mut _rewrite_memory = None;
        if let Some(filter) = operation.get_scan_filter()
            && let Some(extents) = filter.get_missing_log()
        {
            let log =
                self.segment_cache.source.clone().load_log_prefix(namespace.name.clone(), extents).await?;
            let (patches, source_filter) = (log.get_patches(), filter.get_source_filter());
            let byte_count = patches.estimate_rewrite_bytes(source_filter);
            _rewrite_memory =
                self.loader.memory_pool.reserve_unless_small(MemoryClass::Rewrite, byte_count).await?;
            let is_costly = patches.is_rewrite_costly(source_filter);
            let operation = operation.clone();
            let rewrite = move || operation.get_scan_filter().map_or(Ok(()), |filter| filter.set_log(&log));
            if is_costly { self.environment.compute_heavy(rewrite).await? } else { rewrite()? }
        }
        let context = Context { namespace, tag, arrival_time: Instant::now(), operation, runs };
        let segment_bytes: u64 = accepted.iter().map(|(item, _)| item.page.memory_bytes).sum();
        let has_many_rows = context.operation.is_long() && segment_bytes > self.config.max_inline_bytes;
        let has_few_postings = context.operation.count_ranked_tokens().is_some_and(|token_count| {
            let segments = accepted.iter().flat_map(|(_, segment)| segment);
            let row_count: u64 = segments.map(|segment| u64::from(segment.get_row_count())).sum();
            token_count * row_count <= MAX_UNBATCHED_POSTING_COUNT
        });
        let is_long =
            (has_many_rows && !has_few_postings) || (context.operation.is_long() && reply.has_loaded);
        let cold_items = accepted.iter().filter(|(_, segment)| segment.is_none());
        let cold_bytes: u64 = cold_items.map(|(item, _)| item.page.memory_bytes).sum();
        let overflow_permit =
            (!self.loader.has_room_for_cold_bytes(cold_bytes)).then(|| self.overflow_permits.try_acquire());
        // Without batches, a subquery whose own loads exceed `max_cold_bytes` would be refused on every attempt.
        let is_large = cold_bytes > self.loader.max_cold_bytes || matches!(overflow_permit, Some(Ok(_)));
        // The strings of a segment can be much larger than the segment, and only batches limit their concurrency.
        let has_pattern = context.operation.get_filter().is_some_and(Filter::has_pattern);
        if is_long || is_large || has_pattern || (context.operation.is_background() && reply.has_loaded) {
            for (outputs, cost) in self.execute_in_batches(&context, accepted).await? {
                reply.outputs.extend(outputs);
                reply.cost.cpu_time += cost.cpu_time;
                reply.cost.queue_delay = reply.cost.queue_delay.max(cost.queue_delay);
            }
        } else if !accepted.is_empty() {
            let task_count = accepted.len();
            let mut batches = self.load_inputs(&context, accepted, Priority::Query).await?;
            let is_heavy = context.operation.is_heavy();
            let is_short = !is_heavy
                && !has_many_rows
                && task_count.saturating_mul(context.operation.estimate_task_cost())
                    <= self.config.max_inline_task_count;
            let operation = &context.operation;
            let is_measured = !operation.has_bounded_tasks();
            while let Some(inputs) = batches.load_next_batch().await? {
                // A short scan takes less time than a handoff to another thread and back.
                // The size of a segment does not bound the time of a phrase, and only compute threads can be cancelled.
                let is_inline = is_short
                    && !operation.get_filter().is_some_and(Filter::is_costly)
                    && !inputs.iter().any(|(_, data)| operation.has_costly_page_list(PageStage::Mask, data))
                    && (!is_measured || self.scheduler.has_inline_time());
                if is_inline
                    && reply.outputs.is_empty()
                    && !(reply.has_loaded
                        || operation.is_long()
                        || operation.is_background()
                        || tag.is_backlogged
                        || is_spared)
                {
                    self.check_queue_delay()?;
                }
                self.environment.count_event_if(reply.outputs.is_empty(), "subquery execution");
                if is_inline && !is_measured {
                    reply.outputs.push(operation.execute(inputs)?);
                    continue;
                }
                let mut computation = Computation::new(operation.clone(), inputs, true);
                if is_inline {
                    self.scheduler.run_inline_slice(&mut computation)?;
                }
                if !computation.is_finished() {
                    self.environment.count_event_if(true, "subquery on a compute thread");
                    computation = self
                        .scheduler
                        .finish_computation(computation, tag, context.arrival_time, is_heavy)
                        .await?;
                }
                self.add_outputs(operation, &mut reply.outputs, computation.outputs).await;
                reply.cost.cpu_time += computation.cost.cpu_time;
                reply.cost.queue_delay += computation.cost.queue_delay;
            }
        }
        self.scanned_code_counter.increment(reply.outputs.iter().map(O::count_scanned_codes).sum());
        Ok(reply)
    }

    /// Fails if the I/O threads are overloaded.
    fn check_queue_delay(&self) -> Result<()> {
        let delay = self.io_queue.measure_standing_queue(&self.cluster, tokio::task::yield_now);
        let Some(delay) = delay.filter(|&delay| delay > MAX_QUEUE_DELAY) else { return Ok(()) };
        metrics::counter!("pagevec_subqueries_refused_total").increment(1);
        Err(Error::new(
            ErrorCode::Overloaded,
            format!("a replica is overloaded: its tasks queue for over {delay:?}"),
        ))
    }

    async fn acquire_batch_permit<O: SegmentOperation>(
        &self,
        Context { namespace, operation, tag, arrival_time, .. }: &Context<O>,
        batch: &[SubqueryItem<O::Task>],
    ) -> Arc<BatchPermit> {
        let get_key = |item: &SubqueryItem<O::Task>| namespace.get_segment_key(item.page);
        let count_cold_bytes = || {
            let cold_items = batch.iter().filter(|item| !self.loader.cache.contains(&get_key(item)));
            cold_items.map(|item| item.page.memory_bytes).sum()
        };
        // The writes and flushes of all namespaces have one tenant id, and the cost of a pattern has no bound.
        let has_pattern = operation.get_filter().is_some_and(Filter::has_pattern);
        let tag =
            SchedulingTag { tenant_id: tag.tenant_id.derive_id((&namespace.name, has_pattern)), ..*tag };
        let pages = batch.iter().map(get_key).collect();
        self.batch_permits.acquire_permit(pages, count_cold_bytes, tag, *arrival_time).await
    }

    fn get_max_batch_bytes(&self) -> u64 {
        self.config.max_batch_bytes.min(self.config.memory_bytes / BATCH_CAPACITY_DIVISOR)
    }

    async fn execute_in_batches<O: SegmentOperation>(
        self: &Arc<Self>,
        context: &Context<O>,
        items: Vec<AcceptedItem<O>>,
    ) -> Result<Vec<(Vec<O::Output>, SubqueryCost)>> {
        let max_bytes = self.get_max_batch_bytes();
        // The segments are looked up again per batch, so a waiting batch keeps no evicted page alive.
        let batches =
            pack_by_bytes(items.into_iter().map(|(item, _)| item), max_bytes, |item| item.page.memory_bytes);
        self.environment.count_event_if(batches.len() > 1, "several subquery batches");
        let execute_batch = |batch: Vec<SubqueryItem<O::Task>>| async move {
            let start_time = Instant::now();
            let permit = self.acquire_batch_permit(context, &batch).await;
            let mut cost = SubqueryCost { queue_delay: start_time.elapsed(), ..SubqueryCost::default() };
            let look_up = |item: SubqueryItem<O::Task>| {
                let segment = self.loader.cache.get(&context.namespace.get_segment_key(item.page));
                (item, segment)
            };
            let items = batch.into_iter().map(look_up).collect();
            let (mut batches, mut outputs) =
                (self.load_inputs(context, items, Priority::Warming).await?, Vec::new());
            while let Some(inputs) = batches.load_next_batch().await? {
                let load_end_time = Instant::now();
                let _execution = permit.execution_lock.lock().await;
                cost.queue_delay += load_end_time.elapsed();
                // Each output can have as many rows as the whole result.
                let computation = Computation::new(context.operation.clone(), inputs, false);
                let computation = self
                    .scheduler
                    .finish_computation(computation, context.tag, context.arrival_time, false)
                    .await?;
                self.add_outputs(&context.operation, &mut outputs, computation.outputs).await;
                cost.cpu_time += computation.cost.cpu_time;
                cost.queue_delay += computation.cost.queue_delay;
            }
            cost.cpu_time += batches.host.cost.cpu_time;
            cost.queue_delay += batches.host.cost.queue_delay;
            Ok((outputs, cost))
        };
        futures::stream::iter(batches).map(execute_batch).buffered(CONCURRENT_BATCH_COUNT).try_collect().await
    }

    /// Adds the `new_outputs` of a batch of pages to the `outputs` of the earlier batches.
    async fn add_outputs<O: SegmentOperation>(
        &self,
        operation: &Arc<O>,
        outputs: &mut Vec<O::Output>,
        mut new_outputs: Vec<O::Output>,
    ) {
        if !outputs.is_empty() {
            let operation = operation.clone();
            new_outputs.append(outputs);
            new_outputs =
                self.environment.compute_sequential(move || operation.merge_outputs(new_outputs)).await;
        }
        *outputs = new_outputs;
    }

    /// Loads the segments of `items` at `priority`, with their deletes and overlays.
    async fn load_inputs<'a, O: SegmentOperation>(
        self: &'a Arc<Self>,
        context: &'a Context<O>,
        items: Vec<AcceptedItem<O>>,
        priority: Priority,
    ) -> Result<InputBatches<'a, O>> {
        let mut inputs = Vec::with_capacity(items.len());
        let mut incomplete_items = Vec::new();
        for (item, segment) in items {
            match segment.as_ref().and_then(|segment| self.find_resident_data(context, &item, segment)) {
                Some(data) => inputs.push((item.task, data)),
                None => incomplete_items.push((item, segment)),
            }
        }
        if !incomplete_items.is_empty() {
            let loads = incomplete_items.into_iter().map(|item| self.load_input(context, item, priority));
            inputs.extend(try_join_all(loads).await?);
        }
        let (tasks, segments): (Vec<_>, Vec<_>) = inputs.into_iter().unzip();
        Ok(InputBatches {
            tasks: tasks.into_iter(),
            batches: PageBatches::new(segments, self.loader.max_page_batch_bytes),
            host: SubqueryPageHost { server: self, context, cost: SubqueryCost::default() },
        })
    }

    /// Adds the matches of the filter's patterns to `segments`. It holds one batch's worth of strings at a time.
    async fn scan_patterns<O: SegmentOperation>(
        &self,
        &Context { ref namespace, ref operation, tag, arrival_time, .. }: &Context<O>,
        segments: Vec<SegmentData>,
        cost: &mut SubqueryCost,
    ) -> Result<Vec<SegmentData>> {
        let operation = operation.clone();
        let begin_scan =
            move || PatternScan::new(operation.get_filter().expect("it has a pattern"), segments);
        let mut scan = self.scheduler.run_step(tag, arrival_time, cost, begin_scan).await?;
        let is_cacheable = scan.count_pending_bytes() <= self.config.memory_bytes / CACHED_SCAN_DIVISOR;
        while let Some(extents) = scan.list_next_pages(self.get_max_batch_bytes()) {
            let byte_count = extents.iter().map(|extent| extent.length as usize).sum();
            let memory = self.loader.memory_pool.wait_for_bytes(PageStage::Strings.into(), byte_count).await;
            let pages = if is_cacheable {
                self.loader.load_pages(namespace, extents).await?
            } else {
                self.loader.read_pages(namespace, extents).await?
            };
            // A running computation outlives a cancelled subquery, and so does its memory.
            let (batch, mut is_finished) = (Arc::new((pages, memory)), false);
            while !is_finished {
                let (batch, environment) = (batch.clone(), self.environment.clone());
                let match_slice = move || {
                    scan.match_slice(&batch.0, || environment.get_thread_cpu_time())
                        .map(|is_last| (scan, is_last))
                };
                (scan, is_finished) = self.scheduler.run_step(tag, arrival_time, cost, match_slice).await?;
            }
        }
        Ok(scan.into_segments())
    }

    /// The common case, without the cost of one future per segment.
    fn find_resident_data<O: SegmentOperation>(
        &self,
        Context { namespace, runs, .. }: &Context<O>,
        item: &SubqueryItem<O::Task>,
        segment: &Arc<Segment>,
    ) -> Option<SegmentData> {
        let (cache, deletes) = (&self.loader.cache, &runs[item.run_index]);
        let stored = deletes.stored.map(|artifact_id| cache.get(&namespace.get_deletes_key(artifact_id)));
        let deleted = stored.into_iter().chain(deletes.pending.clone().map(Some)).collect::<Option<_>>()?;
        let pages = item.overlay_pages.iter().map(|&extent| cache.get(&namespace.get_page_key(extent)));
        Some(SegmentData {
            deleted,
            pages: pages.collect::<Option<_>>()?,
            ..SegmentData::new(segment.clone())
        })
    }

    async fn load_input<O: SegmentOperation>(
        self: &Arc<Self>,
        Context { namespace, operation, runs, .. }: &Context<O>,
        (item, segment): AcceptedItem<O>,
        priority: Priority,
    ) -> Result<Input<O>> {
        let deletes = &runs[item.run_index];
        let load_segment = async {
            match segment {
                Some(segment) => Ok(segment),
                None if item.miss_policy == MissPolicy::LoadTransient => {
                    self.segment_cache.load_transient(namespace, item.page, priority)?.await
                }
                None if operation.is_background() => {
                    self.segment_cache.load_for_recall_check(namespace, item.page)?.await
                }
                None => self.segment_cache.load_on_demand(namespace, item.page, priority)?.await,
            }
        };
        let load_deletes = try_join_all(deletes.stored.map(|artifact_id| {
            self.loader.load_deletes(namespace, artifact_id, Retention::Transient, Priority::Query)
        }));
        let load_overlay = self.loader.load_pages(namespace, item.overlay_pages);
        let (segment, mut deleted, pages) =
            futures::future::try_join3(load_segment, load_deletes, load_overlay).await?;
        deleted.extend(deletes.pending.clone());
        Ok((item.task, SegmentData { deleted, pages, ..SegmentData::new(segment) }))
    }
}
