//! Sends the segments of an operation to their owners, with failover and hedging.
//!
//! The outputs cover every segment exactly once, or the operation fails. A hedge repeats all segments
//! of one call, and only one of the two results is used.

use std::cell::LazyCell;
use std::collections::BTreeMap;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{BoxFuture, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagevec_cluster::{Cluster, Health, Member};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{
    Extent, Filter, IndexView, LoadedPages, LogMask, PageStage, Patch, RowLocation, ScanFilter, ScanQuery,
    ScanReply, SegmentTask, SelectQuery, SelectReply,
};
use pagevec_storage::{WakeFilter, send_hedged};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::cache::SegmentCache;
use super::config::SegmentsConfig;
use super::filter_leases::{MAX_UNRESERVED_FILTER_BYTES, call_under_lease};
use super::fleet::Owner;
use super::hedging::{CallClass, HedgeControl, wait_for_replies};
use super::key_client::KeyClient;
use super::locator::SegmentLocator;
use super::overlays::PatchLookup;
use super::pages::{NamespaceKey, PageLoader, SegmentPage};
use super::routing::{Exclusions, Group, ReplicaRouter, RoutingGoal, get_replica_health};
use super::run_selection::RunSelection;
use super::run_set::{Routes, RunSet, SegmentAddress};
use super::subquery::{
    MaskedSelect, MissPolicy, RunDeletes, SegmentOperation, Subquery, SubqueryItem, SubqueryReply,
};
use super::traffic::{CODES_PER_TASK, TrafficSampler};
use crate::memory_pool::MemoryClass;
use crate::query_costs::{SchedulingTag, begin_fan_out, record_subquery};
use crate::query_waits::{is_query_spared, mark_query_sheddable, time_long_scan};

const SELECT_PART_CONCURRENCY: usize = 32;
const SHORT_CALL_TIMEOUT: Duration = Duration::from_secs(10);
const LONG_CALL_TIMEOUT: Duration = Duration::from_secs(600);
/// How long a further replica may stay silent after one has failed. A single silent node is probably lost, but several
/// at once more often share a short stall. A long operation also waits this long for its first replica.
const FAILOVER_RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
/// The nodes that may fail for one segment before the operation fails.
const MAX_FAILED_NODE_COUNT: usize = 6;
/// A node whose process has ended leaves the membership within this time after it has closed its connection, also
/// if a successor already listens at its address.
const NODE_REMOVAL_TIMEOUT: Duration = Duration::from_secs(1);
/// For this long after a loss of nodes, the segments that had no other replica are being loaded again.
const RELOAD_DURATION: Duration = Duration::from_secs(15);
const HEALTH_POLL_INTERVAL: Duration = Duration::from_millis(15);

/// One operation in progress. An *item* is an index into `tasks`.
struct Scatter<'a, O: SegmentOperation> {
    client: &'a SegmentClient,
    run_set: &'a RunSet,
    routes: Arc<Routes>,
    tag: SchedulingTag,
    operation: Arc<O>,
    /// The memory of the filter that each subquery includes.
    filter_bytes: usize,
    /// See [`SegmentOperation::estimate_task_cost`].
    task_cost: usize,
    tasks: &'a [(SegmentAddress, O::Task)],
}

/// Executes scans and selects on the replicas of their segments.
pub struct SegmentClient {
    cluster: Arc<Cluster>,
    locator: Arc<SegmentLocator>,
    loader: Arc<PageLoader>,
    cache: Arc<SegmentCache>,
    key_client: KeyClient,
    hedging: Mutex<HedgeControl>,
    pub(crate) traffic_sampler: Arc<TrafficSampler>,
    call_counter: metrics::Counter,
    task_counter: metrics::Counter,
}

impl SegmentClient {
    pub(crate) fn new(
        cluster: Arc<Cluster>,
        locator: Arc<SegmentLocator>,
        loader: Arc<PageLoader>,
        cache: Arc<SegmentCache>,
        config: SegmentsConfig,
    ) -> Self {
        Self {
            key_client: KeyClient { cluster: cluster.clone(), locator: locator.clone(), config },
            cluster,
            locator,
            loader,
            cache,
            hedging: Mutex::default(),
            traffic_sampler: Arc::default(),
            call_counter: metrics::counter!("pagevec_subqueries_total"),
            task_counter: metrics::counter!("pagevec_segment_tasks_total"),
        }
    }

    /// Executes `tasks` on the owners of their segments. The replies cover each task exactly once.
    /// Tasks and replies name a run by its index in `view`, whose runs are among those of `run_set`.
    pub async fn scan(
        &self,
        run_set: &RunSet,
        view: &IndexView,
        query: Arc<ScanQuery>,
        mut tasks: Vec<SegmentTask>,
    ) -> Result<Vec<ScanReply>> {
        let find_address = |view_index: u32, segment_index: u32| SegmentAddress {
            run_index: run_set.locate_view_run(view, view_index),
            segment_index: segment_index as usize,
        };
        let get_address = |task: &SegmentTask| find_address(task.run_index, task.segment_index);
        if let Some(key_hashes) = view.get_key_hashes().filter(|_| !query.is_background()) {
            self.cache.record_key_traffic(&run_set.namespace.name, key_hashes);
        }
        let mut empty_reply = None;
        if tasks.len() > self.key_client.config.max_unindexed_task_count
            && (query.get_bound().is_none() || query.parameters.is_exhaustive)
            && let Some(filter) = query.get_filter()
            && let Some(candidates) = self.key_client.find_candidates(run_set, filter).boxed().await
        {
            let skipped_tasks = tasks.extract_if(.., |task| !candidates.may_match_segment(get_address(task)));
            empty_reply = Some(ScanReply::without_matches(skipped_tasks));
        }
        let is_sampled = !query.is_long() && !query.is_background();
        let tasks = tasks.into_iter().map(|task| (get_address(&task), task)).collect();
        let mut replies = self.scatter(run_set, query, tasks).await?;
        if is_sampled {
            let visits = replies
                .iter()
                .flat_map(ScanReply::list_visits)
                .map(|(run, segment, code_count)| (find_address(run, segment), code_count));
            self.traffic_sampler.record_stage(run_set, &self.locator, visits);
        }
        replies.extend(empty_reply);
        Ok(replies)
    }

    /// Executes `query` on the segments of `runs` that can match its filter.
    pub async fn select(&self, runs: &RunSelection, query: SelectQuery) -> Result<SelectReply> {
        self.select_with_mask(runs, query, None).await
    }

    /// Like [`Self::select`], without the rows whose ids are in `log_mask`.
    pub async fn select_with_mask(
        &self,
        runs: &RunSelection,
        query: SelectQuery,
        log_mask: Option<LogMask>,
    ) -> Result<SelectReply> {
        if let Some(key_hashes) = &runs.key_hashes {
            self.cache.record_key_traffic(&runs.get_run_set().namespace.name, key_hashes);
        }
        let (mode, environment) = (query.mode.clone(), self.loader.store.get_environment());
        let parts = self.key_client.plan_select(runs, query).boxed().await;
        environment.count_event_if(parts.len() > 1, "divided select of ids");
        let select_part = |(query, tasks): (_, Vec<(_, Vec<_>)>)| {
            metrics::counter!("pagevec_select_tasks_total").increment(tasks.len() as u64);
            let has_probes = tasks.last().is_some_and(|(_, probes)| !probes.is_empty());
            environment.count_event_if(has_probes, "select through the key index");
            self.scatter(
                runs.get_run_set(),
                Arc::new(MaskedSelect { query, log_mask: log_mask.clone() }),
                tasks,
            )
        };
        let replies = stream::iter(parts)
            .map(select_part)
            .buffer_unordered(SELECT_PART_CONCURRENCY)
            .try_concat()
            .boxed()
            .await?;
        Ok(SelectReply::merge(replies, &mode))
    }

    /// Returns the indexed patch of each of `rows` that may have one, with the index of the row. Rows of segments
    /// without an overlay, and of the log, need no call.
    pub async fn find_overlay_patches(
        &self,
        run_set: &RunSet,
        rows: &[RowLocation],
    ) -> Result<Vec<(usize, Patch)>> {
        let find_address = |row: &RowLocation| {
            let run_index = run_set.find_run_index(row.run_id)?;
            let run = Some(&run_set.get_runs()[run_index]).filter(|run| !run.overlay.is_empty())?;
            Some(SegmentAddress { run_index, segment_index: run.top.find_segment(row.position)? })
        };
        let mut tasks = BTreeMap::<_, Vec<_>>::new();
        for (row_index, row) in rows.iter().enumerate() {
            if let Some(address) = find_address(row) {
                tasks.entry(address).or_default().push((row_index, row.position));
            }
        }
        tasks.retain(|&address, _| !run_set.list_overlay_pages(address, |_| true).is_empty());
        if tasks.is_empty() {
            return Ok(Vec::new());
        }
        let replies = self.scatter(run_set, Arc::new(PatchLookup), Vec::from_iter(tasks)).boxed().await?;
        Ok(replies.into_iter().flatten().collect())
    }

    /// Loads pages of log objects through the cache.
    pub async fn load_pages(
        &self,
        namespace: &str,
        stage: PageStage,
        extents: Vec<Extent>,
    ) -> Result<LoadedPages> {
        self.loader.load_stage_pages(&NamespaceKey::new(namespace), stage, extents).await
    }

    /// Returns the `max_bytes` of the [`pagevec_index::PageBatches`] of log objects.
    pub fn get_max_page_batch_bytes(&self) -> u64 {
        self.loader.max_page_batch_bytes
    }

    /// Repeats the operation if a segment has no live replica, and the membership has changed meanwhile.
    async fn scatter<O: SegmentOperation>(
        &self,
        run_set: &RunSet,
        operation: Arc<O>,
        tasks: Vec<(SegmentAddress, O::Task)>,
    ) -> Result<Vec<O::Output>> {
        let fan_out = begin_fan_out(tasks.len());
        let tag = fan_out.tag;
        let _timer = (operation.is_long() || tag.is_backlogged).then(time_long_scan);
        for _ in 1..MAX_FAILED_NODE_COUNT {
            let members = self.cluster.get_members();
            match self.scatter_once(run_set, tag, operation.clone(), &tasks).await {
                Err(error) if error.code == ErrorCode::NodeUnreachable => {
                    let has_lost_node = self.cluster.has_just_lost_connection(NODE_REMOVAL_TIMEOUT);
                    let change = self.cluster.wait_for_membership_change(&members);
                    tokio::time::timeout(NODE_REMOVAL_TIMEOUT * has_lost_node.into(), change)
                        .await
                        .or(Err(error))?;
                }
                result => return result,
            }
        }
        self.scatter_once(run_set, tag, operation, &tasks).await
    }

    async fn scatter_once<O: SegmentOperation>(
        &self,
        run_set: &RunSet,
        tag: SchedulingTag,
        operation: Arc<O>,
        tasks: &[(SegmentAddress, O::Task)],
    ) -> Result<Vec<O::Output>> {
        let items = (0..tasks.len()).collect();
        let sent_filter = operation.get_scan_filter().map(ScanFilter::get_source_filter);
        let filter_bytes = sent_filter.or_else(|| operation.get_filter()).map_or(0, Filter::get_memory_bytes);
        let routes = self.locator.get_routes(run_set);
        let task_cost = operation.estimate_task_cost();
        let scatter =
            Scatter { client: self, run_set, routes, tag, operation, filter_bytes, task_cost, tasks };
        scatter.dispatch(items, Exclusions::default()).await
    }
}

impl<O: SegmentOperation> Scatter<'_, O> {
    fn dispatch(&self, items: Vec<usize>, exclusions: Exclusions) -> BoxFuture<'_, Result<Vec<O::Output>>> {
        async move {
            let groups = (exclusions.failed.len() < MAX_FAILED_NODE_COUNT)
                .then(|| self.route_items(&items, &exclusions))
                .flatten()
                .ok_or_else(|| {
                    let (segment_count, node_count) = (items.len(), exclusions.failed.len());
                    let message = format!(
                        "one of {segment_count} segments has no live replica; {node_count} calls failed"
                    );
                    Error::new(ErrorCode::NodeUnreachable, message)
                })?;
            let calls = groups.into_iter().map(|mut group| {
                group.items.iter_mut().for_each(|(index, _)| *index = items[*index]);
                // Each reply would otherwise poll all pending calls, with their timers.
                WakeFilter::new(self.call_with_hedge(group.owner, group.items, &exclusions))
            });
            Ok(try_join_all(calls).await?.into_iter().flatten().collect())
        }
        .boxed()
    }

    fn route_items(&self, items: &[usize], exclusions: &Exclusions) -> Option<Vec<Group<'_>>> {
        let addresses = items.iter().map(|&item| self.tasks[item].0);
        let goal = match self.operation.count_ranked_tokens() {
            // Under overload, the node with the most segments of a stable division would limit the throughput.
            Some(_) if !self.tag.is_backlogged => RoutingGoal::Stable,
            _ if self.operation.is_long() => RoutingGoal::EvenLoad,
            _ => RoutingGoal::FewCalls,
        };
        self.create_router(exclusions).route(addresses, goal)
    }

    fn create_router<'b>(&self, exclusions: &'b Exclusions) -> ReplicaRouter<'_, 'b> {
        ReplicaRouter::new(
            &self.client.cluster,
            self.run_set,
            &self.routes,
            exclusions,
            self.get_avoided_health(),
            self.client.hedging.lock().get_median_latency(),
        )
    }

    /// A short stall is not worth repeating a long operation elsewhere.
    fn get_avoided_health(&self) -> Health {
        if self.operation.is_long() { Health::Suspected } else { Health::Unresponsive }
    }

    async fn call_with_hedge(
        &self,
        owner: &Owner,
        group: Vec<(usize, MissPolicy)>,
        exclusions: &Exclusions,
    ) -> Result<Vec<O::Output>> {
        let exclude_owner = |is_hedge: bool| {
            let mut exclusions = exclusions.clone();
            exclusions.failed.push(owner.member.id);
            exclusions.is_hedge |= is_hedge;
            exclusions
        };
        let repeat_elsewhere =
            |is_hedge| self.dispatch(group.iter().map(|&(item, _)| item).collect(), exclude_owner(is_hedge));
        let (mut incomplete_result, was_spared) = (None, is_query_spared());
        let call = self.call(owner, &group, !exclusions.failed.is_empty()).map(|result| match result {
            Ok((outputs, missed)) if missed.is_empty() => Some(outputs),
            result => {
                incomplete_result = Some(result);
                None
            }
        });
        let trigger = self.wait_until_hedge(owner, &group, exclusions.is_hedge, || exclude_owner(true));
        let start_hedge = || {
            metrics::counter!("pagevec_subquery_hedges_total").increment(1);
            repeat_elsewhere(true).map(Result::ok)
        };
        if let Some(outputs) = send_hedged(pin!(call), trigger, start_hedge, Option::is_some).await {
            return Ok(outputs);
        }
        match incomplete_result.expect("send_hedged awaits the call unless the hedge succeeds") {
            Ok((mut outputs, missed)) => {
                metrics::counter!("pagevec_subquery_misses_total").increment(1);
                let mut exclusions = exclusions.clone();
                exclusions.missed.push(owner.member.id);
                outputs.extend(self.dispatch(missed, exclusions).await?);
                Ok(outputs)
            }
            Err(error) if error.code == ErrorCode::NodeUnreachable => {
                metrics::counter!("pagevec_subquery_failovers_total").increment(1);
                repeat_elsewhere(false).await
            }
            // The owner did not know that the query has been spared.
            Err(error) if error.code == ErrorCode::Overloaded && !was_spared && is_query_spared() => {
                self.dispatch(group.iter().map(|&(item, _)| item).collect(), exclusions.clone()).await
            }
            Err(error) if error.code == ErrorCode::Overloaded => {
                mark_query_sheddable();
                repeat_elsewhere(true).await.or(Err(error))
            }
            // The other replicas may reach the store, or need no page.
            Err(error) if error.code == ErrorCode::StoreUnavailable => {
                metrics::counter!("pagevec_subquery_failovers_total").increment(1);
                repeat_elsewhere(false).await.or(Err(error))
            }
            Err(error)
                if error.code == ErrorCode::VersionRetired
                    && group.iter().any(|&(_, policy)| policy != MissPolicy::Report) =>
            {
                let items = group.iter().map(|&(item, _)| item).collect();
                self.call_former_owners(owner, items).boxed().await.ok_or(error)
            }
            Err(error) => Err(error),
        }
    }

    /// Executes `items` on the nodes that hold their segments, after `owner` has failed to load a missing object.
    /// Former owners keep the segments of a lost object, but no table lists them, so all nodes are called in turn.
    async fn call_former_owners(&self, owner: &Owner, mut items: Vec<usize>) -> Option<Vec<O::Output>> {
        let mut nodes = vec![owner];
        let owners = self.routes.serving.fleet.owners.iter().map(Arc::as_ref);
        nodes.extend(owners.filter(|node| node.member.id != owner.member.id));
        let mut outputs = Vec::new();
        for node in nodes {
            let group: Vec<_> = items.iter().map(|&item| (item, MissPolicy::Report)).collect();
            match self.call(node, &group, false).await {
                Ok((node_outputs, missed_items)) => {
                    outputs.extend(node_outputs);
                    items = missed_items;
                }
                Err(error) if error.code == ErrorCode::NodeUnreachable => {}
                Err(_) => return None,
            }
            if items.is_empty() {
                return Some(outputs);
            }
        }
        None
    }

    /// A slow call is hedged once, within a budget, and only to responsive replicas. If the budget is exhausted or the
    /// call `is_hedge` itself, it is repeated only after the failure detector has reported `owner`.
    async fn wait_until_hedge(
        &self,
        owner: &Owner,
        group: &[(usize, MissPolicy)],
        is_hedge: bool,
        exclude_owner: impl Fn() -> Exclusions,
    ) {
        let SegmentClient { hedging, cluster, .. } = self.client;
        let start = Instant::now();
        let delays = hedging.lock().compute_delays(self.classify_call(group));
        let has_replicas = || {
            let exclusions = exclude_owner();
            let mut router = self.create_router(&exclusions);
            group.iter().all(|&(item, _)| router.has_replica(self.tasks[item].0))
        };
        let is_slow_everywhere = self.operation.is_long() || self.tag.is_backlogged;
        let may_use_budget = !is_hedge && !is_slow_everywhere;
        if let Some(early_delay) = delays.early_delay.filter(|_| may_use_budget) {
            wait_for_replies(start + early_delay).await;
            if has_replicas() && hedging.lock().early_budget.try_spend() {
                return;
            }
        }
        wait_for_replies(start + delays.common_delay).await;
        let mut budget_time = may_use_budget.then_some(start + delays.class_delay);
        loop {
            let is_due = budget_time.take_if(|time| *time <= Instant::now()).is_some();
            let is_avoided = get_replica_health(cluster, &owner.member) >= self.get_avoided_health();
            if (is_avoided || is_due) && has_replicas() && (is_avoided || hedging.lock().budget.try_spend()) {
                return;
            }
            sleep(HEALTH_POLL_INTERVAL).await;
        }
    }

    fn classify_call(&self, group: &[(usize, MissPolicy)]) -> CallClass {
        let task_cost = group.len().saturating_mul(self.task_cost);
        CallClass::new(self.operation.get_filter().is_some(), task_cost, self.tasks.len())
    }

    /// Returns the outputs, and the items whose segments are not resident on `owner`.
    async fn call(
        &self,
        owner: &Owner,
        group: &[(usize, MissPolicy)],
        is_failover: bool,
    ) -> Result<(Vec<O::Output>, Vec<usize>)> {
        let is_long = self.operation.is_long();
        let start = Instant::now();
        owner.observations.lock().outstanding_call_count += 1;
        // A call that loses to its hedge is a latency sample too.
        let mut is_sample = scopeguard::guard(!is_long, |is_sample| {
            let mut observations = owner.observations.lock();
            observations.outstanding_call_count -= 1;
            if is_sample {
                let now = Instant::now();
                observations.latency.record(now - start, now);
            }
        });
        self.client.call_counter.increment(1);
        self.client.task_counter.increment(group.len() as u64);
        let reply = self.send_subquery(&owner.member, self.build_subquery(group), is_failover).await?;

        let now = Instant::now();
        record_subquery(group.len() - reply.missed_indexes.len(), reply.cost);
        *is_sample &= !reply.has_loaded;
        if *is_sample {
            let code_count: u64 = reply.outputs.iter().map(O::count_scanned_codes).sum();
            self.routes.serving.fleet.record_tasks(owner, (code_count / CODES_PER_TASK) as u32);
        }
        if *is_sample && !self.tag.is_backlogged {
            self.client.hedging.lock().record_call(self.classify_call(group), now - start);
        }
        let missed: Vec<usize> = reply.missed_indexes.iter().map(|&index| group[index].0).collect();
        let get_key = |item: usize| self.run_set.get_page_key(self.tasks[item].0);
        let mut observations = owner.observations.lock();
        missed.iter().for_each(|&item| observations.record_miss(get_key(item), now));
        for &(item, _) in group.iter().filter(|(_, policy)| *policy != MissPolicy::Report) {
            observations.record_hit(&get_key(item));
        }
        Ok((reply.outputs, missed))
    }

    async fn send_subquery(
        &self,
        member: &Member,
        subquery: Subquery<O>,
        is_failover: bool,
    ) -> Result<SubqueryReply<O::Output>> {
        let SegmentClient { cluster, locator, loader, .. } = self.client;
        let may_load = subquery.items.iter().any(|item| item.miss_policy != MissPolicy::Report);
        if may_load
            && !self.operation.is_long()
            && !self.operation.is_heavy()
            && (locator.has_lost_replicas_within(RELOAD_DURATION)
                || self.routes.serving.fleet.count_silent_owners(Instant::now())
                    >= locator.get_replica_count())
        {
            mark_query_sheddable();
        }
        let timeout = if self.operation.is_long() { LONG_CALL_TIMEOUT } else { SHORT_CALL_TIMEOUT };
        let response_timeout =
            if is_failover || self.operation.is_long() { FAILOVER_RESPONSE_TIMEOUT } else { Duration::ZERO };
        if self.filter_bytes > MAX_UNRESERVED_FILTER_BYTES && !cluster.is_local(member) {
            let (lease_id, filter_bytes) = (loader.store.get_environment().draw_u64(), self.filter_bytes);
            // The message to each owner has its own copy of the filter.
            let _memory =
                loader.memory_pool.wait_for_bytes(MemoryClass::SentFilter, filter_bytes).boxed().await;
            return Box::pin(call_under_lease(
                cluster,
                member,
                subquery,
                lease_id,
                filter_bytes,
                timeout,
                response_timeout,
            ))
            .await;
        }
        cluster.call_with_response_timeout(member, subquery, timeout, response_timeout).await
    }

    fn build_subquery(&self, group: &[(usize, MissPolicy)]) -> Subquery<O> {
        let mut run_indexes: Vec<usize> =
            group.iter().map(|&(item, _)| self.tasks[item].0.run_index).collect();
        run_indexes.sort_unstable();
        run_indexes.dedup();
        let runs = run_indexes.iter().map(|&run_index| RunDeletes {
            stored: self.run_set.get_runs()[run_index].deletes.get_stored_id(),
            pending: self.run_set.get_pending_deletes(run_index),
        });
        let used_names = LazyCell::new(|| self.operation.list_used_attributes());
        let is_used = |name: &str| used_names.as_ref().is_none_or(|names| names.contains(name));
        let items = group.iter().map(|&(item, miss_policy)| {
            let (address, task) = self.tasks[item].clone();
            let run_index = run_indexes.partition_point(|&run_index| run_index < address.run_index);
            SubqueryItem {
                task,
                page: SegmentPage::from(self.run_set.get_segment(address)),
                overlay_pages: self.run_set.list_overlay_pages(address, is_used),
                run_index,
                miss_policy,
            }
        });
        let (namespace, operation) = (self.run_set.namespace.clone(), self.operation.clone());
        let is_spared = is_query_spared();
        Subquery {
            namespace,
            tag: self.tag,
            is_spared,
            operation,
            runs: runs.collect(),
            items: items.collect(),
        }
    }
}
