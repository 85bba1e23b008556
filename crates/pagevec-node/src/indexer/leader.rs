//! One term of a namespace's maintenance leader: from registering the job until the namespace is settled.
//!
//! Tasks run in parallel on any indexers, and the leader publishes their results one at a time. It keeps
//! its plans in memory only. A successor revokes the job, which makes all unpublished output garbage.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use pagevec_catalog::{ArtifactId, get_epoch};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_serving::later_writes::store_write_sets;
use pagevec_serving::state::{
    ConflictPolicy, Head, Manifest, create_missing_job_error, list_committed_imports,
};
use pagevec_serving::{Artifacts, Control, Namespace, Snapshot};
use pagevec_storage::Priority;
use rustc_hash::FxHashSet;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::capacity::Size;
use super::delete_resolver::DeleteResolver;
use super::garbage_collection::{GcPass, GcSchedule, get_erasure_delay_ms};
use super::import_conflicts::count_conflicts;
use super::planner::plan_compactions;
use super::publish::{Candidate, CandidateBuilder, Change};
use super::retry_transient;
use super::source::Source;
use super::staged::list_import_sources;
use super::task::{Task, TaskIds, TaskOutput};
use super::validation::ValidationSet;
use crate::Node;
use crate::indexer::election::MaintenanceSignal;

/// The log is indexed when it reaches this fraction of the size at which writes are refused.
const FLUSH_FRACTION: u64 = 6;
/// Compactions that may be in progress per indexer. Their inputs and outputs exist side by side.
const COMPACTIONS_PER_INDEXER: usize = 4;
/// Calibration costs several times as much as the recall check, so only one task in this many may start it to save effort.
const LOWER_EFFORT_PERIOD: u32 = 32;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The head is read at least this often during a term, in case a notification was lost.
const MAX_SLEEP: Duration = Duration::from_secs(10);

enum Event {
    TaskEnded(u32, Result<TaskOutput>),
    Collected(GcPass),
}

struct RunningTask {
    start: Instant,
    ids: Arc<TaskIds>,
    change: Change,
}

pub struct Leader {
    node: Arc<Node>,
    namespace: Arc<Namespace>,
    job_id: u64,
    /// The validation queries of the current index.
    validation_set: Arc<ValidationSet>,
    tasks: BTreeMap<u32, RunningTask>,
    /// Shared with the collection pass.
    next_task_number: Arc<AtomicU32>,
    events: JoinSet<Event>,
    gc_schedule: GcSchedule,
    /// The first log entry, and when this leader first saw it. Its age does not depend on another node's clock.
    oldest_log: Option<(ArtifactId, Instant)>,
    /// After a failure, no task starts before this time.
    backoff_end: Instant,
}

impl Leader {
    /// Maintains `namespace` until it is settled. An error ends the term and abandons its tasks.
    pub async fn run_term(node: &Arc<Node>, namespace: &Arc<Namespace>) -> Result<()> {
        let control = Control::BeginMaintenance { leader_id: node.cluster.get_local_member().id.0 };
        let job_id = node.serving.commit_client.commit_control(namespace, control).await?.version;
        let head = node.serving.head_reader.confirm_head(namespace).await?;
        if head.schema.is_none() {
            node.serving.snapshot_cache.spawn_refresh(namespace);
        }
        let mut leader = Self {
            node: node.clone(),
            namespace: namespace.clone(),
            job_id,
            validation_set: ValidationSet::read(
                &Artifacts::new(&node.store, &namespace.name, Priority::Warming),
                &head,
            )
            .await?
            .into(),
            tasks: BTreeMap::new(),
            next_task_number: Arc::default(),
            events: JoinSet::new(),
            gc_schedule: GcSchedule::new(&node.indexer.config, namespace),
            oldest_log: None,
            backoff_end: Instant::now(),
        };
        loop {
            let wake_time = match leader.start_due_work().await {
                Ok(Some(wake_time)) => wake_time,
                Ok(None) => return Ok(()),
                // A store outage or a lost node must not cost the builds in progress.
                Err(error) if error.is_transient() || error.code == ErrorCode::OutcomeUnknown => {
                    tracing::debug!(%error, namespace = %namespace.name, "cannot plan maintenance");
                    Instant::now() + RETRY_DELAY
                }
                Err(error) => return Err(error),
            };
            tokio::select! {
                biased;
                Some(event) = leader.events.join_next() => {
                    let event = event.map_err(|error| Error::new(ErrorCode::Internal, error.to_string()))?;
                    leader.handle_event(event).await?;
                }
                () = namespace.get_state::<MaintenanceSignal>().wait() => {}
                () = sleep_until(wake_time) => {}
            }
        }
    }

    /// Returns the current head, and its snapshot if the namespace exists. Fails if the job has been revoked.
    async fn confirm(&self) -> Result<(Arc<Head>, Option<Arc<Snapshot>>)> {
        let (head, snapshot) = match self.node.serving.snapshot_cache.confirm_snapshot(&self.namespace).await
        {
            Ok(snapshot) => (snapshot.head.clone(), Some(snapshot)),
            Err(error) if error.code == ErrorCode::NamespaceNotFound => {
                let head = self.namespace.get_newest_head();
                if head.schema.is_some() {
                    return Err(Error::new(ErrorCode::VersionRetired, "the namespace has just been created"));
                }
                (head, None)
            }
            Err(error) => return Err(error),
        };
        head.find_job(self.job_id).ok_or_else(|| create_missing_job_error(self.job_id))?;
        Ok((head, snapshot))
    }

    /// Returns when to look again, or `None` once the namespace is settled.
    async fn start_due_work(&mut self) -> Result<Option<Instant>> {
        let (head, snapshot) = self.confirm().await?;
        let (now, now_ms) = (Instant::now(), self.node.environment.get_unix_time_ms());
        if let Some(job) =
            head.jobs.iter().find(|job| job.expires_at_ms.is_some_and(|time_ms| time_ms <= now_ms))
        {
            self.node
                .serving
                .commit_client
                .commit_control(&self.namespace, Control::EndJob { job_id: job.id })
                .await?;
            return Ok(Some(now));
        }
        if now < self.backoff_end {
            return Ok(Some(self.backoff_end));
        }
        let mut wake_time = now + MAX_SLEEP;
        if let Some(snapshot) = &snapshot {
            wake_time = self.start_flush(snapshot).map_or(wake_time, |flush_time| flush_time.min(wake_time));
            self.start_import(snapshot);
            self.start_compactions(snapshot, now_ms);
        }
        let empty_manifest = Manifest::default();
        let manifest = snapshot.as_ref().map_or(&empty_manifest, |snapshot| &snapshot.index.manifest);
        let is_idle = self.tasks.is_empty() && head.log.is_empty();
        if is_idle && self.gc_schedule.is_clean_at(head.version) {
            let control = match self.gc_schedule.has_undecided_log() {
                true => Control::Advance,
                false => self.create_settle_control(&head, manifest, now_ms),
            };
            let is_settling = matches!(control, Control::Settle { .. });
            self.node.serving.commit_client.commit_control(&self.namespace, control).await?;
            return Ok((!is_settling).then_some(now));
        }
        // A task's artifacts are protected until it has ended, and by then a published one is in `head`,
        // because no task ends between the confirmation and here.
        let (job_id, next_number) = (self.job_id, self.next_task_number.clone());
        let first_future_number = next_number.load(Ordering::SeqCst);
        let running_numbers: Vec<_> = self.tasks.keys().copied().collect();
        let is_in_progress = move |id| {
            // A larger number is the nonce of a log object whose swap lost to the registration of this job.
            let new_numbers = first_future_number..next_number.load(Ordering::SeqCst);
            TaskIds::get_task_number(job_id, id)
                .is_some_and(|number| new_numbers.contains(&number) || running_numbers.contains(&number))
        };
        if let Some(pass) =
            self.gc_schedule.start_pass(&self.node, &self.namespace, &head, manifest, job_id, is_in_progress)
        {
            self.events.spawn(self.node.environment.bind_task(async { Event::Collected(pass.await) }));
        }
        Ok(Some(self.gc_schedule.get_start_time(head.version).map_or(wake_time, |time| time.min(wake_time))))
    }

    fn create_settle_control(&self, head: &Head, manifest: &Manifest, now_ms: u64) -> Control {
        let delay_ms = get_erasure_delay_ms(&self.node.indexer.config);
        let discarded_at_ms = head.discarded_at_ms.filter(|time_ms| now_ms < time_ms + delay_ms);
        let delete_times = manifest.runs.iter().filter_map(|run| run.deletes.get_oldest_ms());
        let erasure_times = delete_times.chain(discarded_at_ms).map(|time_ms| time_ms + delay_ms);
        let due_ms = erasure_times.chain(head.jobs.iter().filter_map(|job| job.expires_at_ms)).min();
        Control::Settle { expected_version: head.version, due_ms, discarded_at_ms }
    }

    /// Starts a flush if one is due. Otherwise returns when it will be.
    fn start_flush(&mut self, snapshot: &Arc<Snapshot>) -> Option<Instant> {
        let (first, last) = snapshot.head.log.first().zip(snapshot.head.log.last())?;
        if self.tasks.values().any(|task| matches!(task.change, Change::Flush { .. })) {
            return None;
        }
        self.oldest_log.take_if(|(id, _)| *id != first.id);
        let flush_time = self.oldest_log.get_or_insert((first.id, Instant::now())).1
            + self.node.indexer.config.flush_interval;
        let is_large = snapshot.head.get_log_index_bytes() * FLUSH_FRACTION
            >= self.node.limits.get_log_byte_limit(&self.node.cluster)
            || snapshot.head.log.len() * 3 >= self.node.limits.max_log_entry_count;
        let blocks_import = list_committed_imports(&snapshot.head)
            .any(|(_, commit)| commit.is_blocked_by_log(&snapshot.head));
        if !is_large && !blocks_import && Instant::now() < flush_time {
            return Some(flush_time);
        }
        let (flushed_version, oldest_ms) = (get_epoch(last.id), first.time_ms);
        let change = Change::Flush { flushed_version, ids: snapshot.log.list_masked_ids(), oldest_ms };
        let (sources, row_count) = (Source::list_log(snapshot).collect(), snapshot.log.get_live_row_count());
        let flushed = snapshot.clone();
        self.spawn_task(snapshot, change, |mut task| async move {
            // Under heavy writes the run is soon merged, and copies would quadruple the upload that writers wait for.
            if is_large {
                task.max_copy_count = 0;
            }
            let artifacts = Artifacts { priority: Priority::Warming, ..task.artifacts.clone() };
            store_write_sets(&artifacts, &flushed, flushed_version).await?;
            drop(flushed);
            task.run(sources, Vec::new(), false, row_count).await
        });
        None
    }

    fn start_import(&mut self, snapshot: &Arc<Snapshot>) {
        let head = &snapshot.head;
        let Some((job_id, commit)) = list_committed_imports(head).min_by_key(|(_, commit)| commit.version)
        else {
            return;
        };
        let is_running = self.tasks.values().any(|task| matches!(task.change, Change::Import { .. }));
        if is_running || commit.is_blocked_by_log(head) {
            return;
        }
        let (part_count, namespace) = (commit.part_count, self.namespace.clone());
        self.spawn_task(snapshot, Change::Import { job_id, commit }, |task| async move {
            if commit.conflict_policy == ConflictPolicy::Fail {
                refuse_conflicting_import(&task, &namespace, job_id, part_count).await?;
            }
            let sources =
                list_import_sources(&task.artifacts, job_id, part_count, &task.node.indexer).await?;
            let row_count = Size::from_sources(&sources).row_count;
            task.run(sources, Vec::new(), false, row_count).await
        });
    }

    fn start_compactions(&mut self, snapshot: &Arc<Snapshot>, now_ms: u64) {
        let (index, node) = (&snapshot.index, &self.node);
        let capacity = node.compute_capacity(snapshot.get_schema().dimension, &index.manifest, 0);
        let erasure_cutoff_ms = now_ms.saturating_sub(get_erasure_delay_ms(&self.node.indexer.config));
        let compactions =
            plan_compactions(&index.manifest, &self.list_busy_ids(), &capacity, erasure_cutoff_ms);
        let max_task_count =
            COMPACTIONS_PER_INDEXER * node.cluster.list_members_with_role(crate::Role::Indexer).len().max(1);
        for compaction in compactions.into_iter().take(max_task_count.saturating_sub(self.tasks.len())) {
            let input_ids =
                compaction.run_indexes.iter().map(|&run_index| index.manifest.runs[run_index].id).collect();
            let sources = compaction
                .run_indexes
                .iter()
                .map(|&run_index| Source::from_compaction_input(index, run_index))
                .collect();
            let oldest_ms = snapshot.head.log.first().map_or(now_ms, |entry| entry.time_ms);
            let removed_region = compaction.removes_children.then(|| compaction.region.clone());
            let change =
                Change::Compaction { input_ids, late_deletes: Vec::new(), oldest_ms, removed_region };
            self.spawn_task(snapshot, change, |task| {
                task.run(sources, compaction.region, compaction.is_push_down, 0)
            });
        }
    }

    fn list_busy_ids(&self) -> FxHashSet<ArtifactId> {
        let input_lists = self.tasks.values().filter_map(|task| match &task.change {
            Change::Compaction { input_ids, .. } => Some(input_ids),
            _ => None,
        });
        input_lists.flatten().copied().collect()
    }

    fn spawn_task<F>(&mut self, snapshot: &Snapshot, change: Change, run: impl FnOnce(Task) -> F)
    where
        F: Future<Output = Result<TaskOutput>> + Send + 'static,
    {
        let number = self.next_task_number.fetch_add(1, Ordering::SeqCst);
        let ids = Arc::new(TaskIds::new(self.job_id, number, self.node.environment.draw_u64() as u32));
        let running = run(Task {
            node: self.node.clone(),
            artifacts: Artifacts::new(&self.node.store, &self.namespace.name, Priority::Background),
            ids: ids.clone(),
            schema: snapshot.get_schema().clone(),
            index: snapshot.index.clone(),
            removed_region: match &change {
                Change::Compaction { removed_region, .. } => removed_region.clone(),
                _ => None,
            },
            validation_set: self.validation_set.clone(),
            is_urgent: matches!(change, Change::Flush { .. }),
            max_copy_count: self.node.indexer.config.copy_count,
            output: Default::default(),
        });
        self.events
            .spawn(self.node.environment.bind_task(async move { Event::TaskEnded(number, running.await) }));
        self.tasks.insert(number, RunningTask { start: Instant::now(), ids, change });
    }

    /// Applies the `output` of the task `number` to the current index.
    async fn build_candidate(
        &self,
        number: u32,
        task: &RunningTask,
        output: &TaskOutput,
    ) -> Result<Candidate> {
        retry_transient(&self.node.environment, RETRY_DELAY, || async {
            let base = self.confirm().await?.1.ok_or_else(|| create_missing_job_error(self.job_id))?;
            if let Change::Import { job_id, .. } = task.change {
                base.head.find_job(job_id).ok_or_else(|| create_missing_job_error(job_id))?;
            }
            let builder = CandidateBuilder {
                node: &self.node,
                namespace: &self.namespace,
                artifacts: &Artifacts::new(&self.node.store, &self.namespace.name, Priority::Warming),
                ids: &task.ids,
                job_id: self.job_id,
                base: &base,
                busy_ids: self.list_busy_ids(),
                may_lower_effort: number.is_multiple_of(LOWER_EFFORT_PERIOD),
                validation_set: ValidationSet::clone(&self.validation_set),
                deleted_inputs: Vec::new(),
            };
            builder.build_candidate(&task.change, output).await
        })
        .await
    }

    async fn handle_event(&mut self, event: Event) -> Result<()> {
        let (number, output) = match event {
            Event::TaskEnded(number, output) => (number, output),
            Event::Collected(pass) => {
                self.gc_schedule.end_pass(pass);
                return Ok(());
            }
        };
        let task = self.tasks.remove(&number).expect("each task ends once");
        self.gc_schedule.invalidate();
        let (candidate, version) = loop {
            let candidate = match &output {
                Ok(output) => self.build_candidate(number, &task, output).await,
                Err(error) => Err(error.clone()),
            };
            let candidate = match candidate {
                Ok(candidate) => candidate,
                // The import was cancelled or refused, or the term is over.
                Err(error) if error.code == ErrorCode::JobNotFound => return Ok(()),
                Err(error) => {
                    tracing::warn!(%error, namespace = %self.namespace.name, "a maintenance task failed and is planned again");
                    metrics::counter!("pagevec_maintenance_failures_total").increment(1);
                    self.backoff_end = Instant::now() + RETRY_DELAY;
                    return Ok(());
                }
            };
            let commit = || {
                self.node
                    .serving
                    .commit_client
                    .commit_control(&self.namespace, Control::Publish(candidate.change.clone()))
            };
            match retry_transient(&self.node.environment, RETRY_DELAY, commit).await {
                // New delete filters match more imported rows than one swap may delete. The next base has them.
                Err(error)
                    if error.code == ErrorCode::InvalidInput && candidate.change.import_id.is_some() => {}
                // An unknown outcome ends the term: only revoking the job keeps the swap from landing later.
                result => break (candidate, result?.version),
            }
        };
        let publication = candidate.change.publication;
        let [warm_ms, ground_truth_ms, recall_check_ms] =
            candidate.phase_durations.map(|duration| duration.as_millis());
        tracing::info!(
            namespace = %self.namespace.name, version, kind = ?publication.kind, recall = publication.recall,
            effort = publication.effort, run_count = publication.run_count, row_count = publication.row_count,
            total_ms = task.start.elapsed().as_millis(), warm_ms, ground_truth_ms, recall_check_ms, "published an index"
        );
        metrics::counter!("pagevec_publications_total").increment(1);
        self.node.serving.snapshot_cache.spawn_refresh(&self.namespace);
        self.validation_set = candidate.validation_set.into();
        for task in self.tasks.values_mut() {
            if let Change::Compaction { input_ids, late_deletes, .. } = &mut task.change {
                let deleted =
                    candidate.deleted_inputs.iter().filter(|found| input_ids.contains(&found.run_id));
                late_deletes.extend(deleted.map(|found| found.id.clone()));
            }
        }
        Ok(())
    }
}

/// Ends the import `job_id` and fails with `JobNotFound` if the import would replace a row.
async fn refuse_conflicting_import(
    task: &Task,
    namespace: &Arc<Namespace>,
    job_id: u64,
    part_count: u32,
) -> Result<()> {
    let node = &task.node;
    let resolver = DeleteResolver {
        segments: &node.serving.segment_client,
        artifacts: &task.artifacts,
        config: &node.indexer.config,
    };
    let confirm_snapshot = || node.serving.snapshot_cache.confirm_snapshot(namespace);
    let conflict_count =
        count_conflicts(resolver, &node.environment, confirm_snapshot, job_id, part_count).await?;
    if conflict_count > 0 {
        node.serving
            .commit_client
            .commit_control(namespace, Control::RefuseImport { job_id, conflict_count })
            .await?;
        tracing::info!(namespace = %namespace.name, job_id, conflict_count, "refused an import that replaces rows");
        return Err(create_missing_job_error(job_id));
    }
    Ok(())
}
