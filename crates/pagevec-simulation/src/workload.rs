//! The random workload of one seed: clients under faults, then recovery, then idleness.

mod filter_bursts;
mod partition_key;
mod purges;
mod repetitions;
mod restores;
mod settings;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pagevec_index::Strategy;
use pagevec_node::{ErrorCode, ImportStatus, Result, Scope};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

use self::settings::draw_topology;
use crate::model::Mutation;
use crate::runner::run_in_virtual_time;
use crate::simulation::GROUP_COUNT;
use crate::{Condition, LabelMode, Query, Report, Shape, Simulation, StoreFaults, Write, set_label_mode};

const NAMES: [&str; 2] = ["first", "second"];
const CLIENT_COUNT: usize = 4;
const RETENTION_CLIENT_COUNT: usize = 2;
const COPYING_CLIENT_COUNT: usize = 2;
/// Covers requests in flight, the expiry of a lost node, and the indexers' delayed search for late swaps.
pub(crate) const DRAIN_DURATION: Duration = Duration::from_secs(70);
const MAX_IMPORT_WAIT: Duration = Duration::from_secs(8);
/// The share of the seeds that have clients with equal bodies, and of those that have copying clients.
const OPTIONAL_CLIENT_PROBABILITY: f64 = 0.45;
const REPEATED_PURGE_PROBABILITY: f64 = 0.2;
/// Short enough that the second listing of a purge meets the faults.
const PURGE_RELISTING_DELAY: Duration = Duration::from_secs(8);
const IDLE_DURATION: Duration = Duration::from_secs(30);
/// One seed in this many defers small logs and listings, for as long as [`SHORT_ERASURE_DEADLINE`] allows.
const DEFERRING_SEED_PERIOD: u64 = 10;
/// One seed in this many has further clients, which use snapshots and purges.
const RETENTION_SEED_PERIOD: u64 = 2;
const SHORT_ERASURE_DEADLINE: Duration = Duration::from_secs(100);
/// In one seed of this many, a node is cut off during all requests.
const PARTITIONED_SEED_PERIOD: u64 = 11;
/// In one seed of this many, an operator damages and recovers a head. In the others, `head_lost` is a violation.
const HEAD_DAMAGE_SEED_PERIOD: u64 = 3;
/// One seed in this many has a client that only patches, so that overlays get many layers.
const TAGGING_SEED_PERIOD: u64 = 7;
/// One seed in this many has a client with `eventual` consistency.
const EVENTUAL_SEED_PERIOD: u64 = 5;
/// Four seeds in this many declare a partition key. The period is coprime to the others.
const PARTITION_KEY_SEED_PERIOD: u64 = 13;
/// Four seeds in this many have a record mirror, with faults of its own. It is coprime to the other periods.
const MIRROR_SEED_PERIOD: u64 = 17;
/// Covers the time from a query that finds a fault of the mirror to the end of its repair.
const MIRROR_REPAIR_DURATION: Duration = Duration::from_secs(30);

/// Runs the workload of `seed`, and returns the first violation if there is one.
pub fn run_seed(seed: u64) -> Result<Report, String> {
    run_seed_with_labels(seed, LabelMode::Absent)
}

/// Like [`run_seed`]. With [`LabelMode::Indexed`], all filters are text filters.
pub fn run_seed_with_labels(seed: u64, label_mode: LabelMode) -> Result<Report, String> {
    run_workload(seed, label_mode, None)
}

/// Like [`run_seed`], with two fleets. The clients and the faults reach both, and either is promoted at random times.
pub fn run_seed_with_promotions(seed: u64) -> Result<Report, String> {
    run_workload(seed, LabelMode::Absent, Some(OperatorTask::Promotions))
}

/// Like [`run_seed`], with an operator who replaces a namespace by backups while the clients use it.
pub fn run_seed_with_restores(seed: u64) -> Result<Report, String> {
    run_workload(seed, LabelMode::Absent, Some(OperatorTask::Restores))
}

#[derive(Clone, Copy, PartialEq)]
enum OperatorTask {
    Promotions,
    Restores,
}

fn run_workload(
    seed: u64,
    label_mode: LabelMode,
    operator_task: Option<OperatorTask>,
) -> Result<Report, String> {
    let has_standby = operator_task == Some(OperatorTask::Promotions);
    let create_topology = |random: &_| {
        let mut topology = draw_topology(random);
        topology.indexer.purge_relisting_delay = PURGE_RELISTING_DELAY;
        topology.mirror_location = (seed % MIRROR_SEED_PERIOD < 4).then_some("mirror");
        if seed.is_multiple_of(DEFERRING_SEED_PERIOD) {
            topology.indexer.flush_interval = None;
            topology.indexer.erasure_deadline = SHORT_ERASURE_DEADLINE;
            topology.indexer.max_listing_delay = SHORT_ERASURE_DEADLINE;
        }
        if has_standby { topology.add_standby_fleet() } else { topology }
    };
    run_in_virtual_time(seed, create_topology, async |simulation| {
        set_label_mode(label_mode);
        if has_standby {
            simulation.start_standby_fleet().await;
        }
        let random = &simulation.random;
        let end = Instant::now() + random.draw_duration(4000..=40_000);
        let max_id = random.choose(&[8, 60, 150]);
        simulation.set_store_faults(simulation.draw_store_faults());
        let mut tasks = JoinSet::new();
        for _ in 0..random.draw_integer(0..=3) {
            tasks.spawn(simulation.clone().inject_faults(end));
        }
        if has_standby {
            tasks.spawn(simulation.clone().promote_fleets_until(NAMES[0], end));
        } else if random.draw_bool(0.3) {
            tasks.spawn(simulation.clone().lose_node_near(end));
        }
        if seed.is_multiple_of(PARTITIONED_SEED_PERIOD) {
            tasks.spawn(simulation.clone().isolate_node_until(end + random.draw_duration(100..=30_000)));
        }
        if seed % HEAD_DAMAGE_SEED_PERIOD == 2 {
            tasks.spawn(simulation.clone().damage_head_until(NAMES[0], end));
        }
        for _ in 0..CLIENT_COUNT {
            tasks.spawn(simulation.clone().run_client(end, max_id));
        }
        if seed % RETENTION_SEED_PERIOD == 1 {
            for _ in 0..RETENTION_CLIENT_COUNT {
                tasks.spawn(simulation.clone().run_retention_client(end));
            }
        }
        for _ in 0..random.choose(&[0, 1, 3]) {
            tasks.spawn(simulation.clone().run_patching_client(end, max_id));
        }
        tasks.spawn(simulation.clone().run_batch_client(end));
        if random.draw_bool(OPTIONAL_CLIENT_PROBABILITY) {
            tasks.spawn(simulation.clone().run_pooled_clients(end));
        }
        if random.draw_bool(OPTIONAL_CLIENT_PROBABILITY) {
            for _ in 0..COPYING_CLIENT_COUNT {
                tasks.spawn(simulation.clone().run_copying_client(end, max_id));
            }
        }
        // With one receipt, each swap has one request.
        if simulation.topology.limits.retained_receipt_count > 1 {
            tasks.spawn(simulation.clone().run_filter_burst_client(end, max_id));
        }
        if seed.is_multiple_of(TAGGING_SEED_PERIOD) {
            tasks.spawn(simulation.clone().run_tagging_client(end, max_id));
        }
        if seed % EVENTUAL_SEED_PERIOD == 3 {
            tasks.spawn(simulation.clone().run_eventual_client(end));
        }
        if seed % PARTITION_KEY_SEED_PERIOD < 4 {
            tasks.spawn(simulation.clone().run_partition_key_client(end, max_id));
        }
        if simulation.topology.mirror_location.is_some() {
            tasks.spawn(simulation.clone().inject_mirror_faults(end));
        }
        if operator_task == Some(OperatorTask::Restores) {
            tasks.spawn(simulation.clone().restore_backups_until(NAMES[0], end, max_id));
        }
        tasks.join_all().await;
        let delayed_attempts = std::mem::take(&mut *simulation.delayed_attempts.lock());
        delayed_attempts.join_all().await;
        simulation.set_store_faults(StoreFaults::default());
        if has_standby {
            simulation.complete_upgrade().await;
        }
        simulation.check_recovery().await;
    })
}

impl Simulation {
    async fn run_client(self: Arc<Self>, end: Instant, max_id: u64) {
        while Instant::now() < end {
            // Each operation checks its own result, so an error that it returns is a permitted one.
            let _ = self.run_operation(NAMES[usize::from(self.random.draw_bool(0.1))], max_id).await;
            sleep(self.random.draw_duration(10..=2000)).await;
        }
    }

    async fn run_retention_client(self: Arc<Self>, end: Instant) {
        while Instant::now() < end {
            let _ = match self.random.draw_bool(0.1) {
                true => self.purge_with_open_import(NAMES[0]).await,
                false => self.run_retention_operation(NAMES[0]).await,
            };
            sleep(self.random.draw_duration(10..=1500)).await;
        }
    }

    async fn run_batch_client(self: Arc<Self>, end: Instant) {
        while Instant::now() < end {
            let _ = self.run_batch_operation(NAMES[0]).await;
            let _ = self.run_page_operation(NAMES[0]).await;
            sleep(self.random.draw_duration(200..=4000)).await;
        }
    }

    async fn run_eventual_client(self: Arc<Self>, end: Instant) {
        while Instant::now() < end {
            let query = Query { strategy: Strategy::LookAhead, ..Query::exact(3) };
            let max_staleness = Duration::from_secs(self.random.choose(&[1, 1, 3, 10, 60]));
            let _ = self.query_recent_version(self.choose_node(), NAMES[0], query, max_staleness).await;
            sleep(self.random.draw_duration(10..=600)).await;
        }
    }

    /// Sends patches and conditional writes.
    async fn run_patching_client(self: Arc<Self>, end: Instant, max_id: u64) {
        let (random, name) = (&self.random, NAMES[0]);
        while Instant::now() < end {
            let shape = self.choose_shape(name);
            let write = self.draw_conditional_write(shape, max_id);
            let _ = match random.draw_bool(0.2) {
                true => self.call_with_retries(name, self.register_body(shape, write)).await,
                false => self.write(self.choose_node(), name, shape, write).await,
            };
            sleep(random.draw_duration(10..=2000)).await;
        }
    }

    /// Sends unconditional patches by id.
    async fn run_tagging_client(self: Arc<Self>, end: Instant, max_id: u64) {
        let random = &self.random;
        while Instant::now() < end {
            let ids = (0..random.choose(&[1, 4, 40])).map(|_| random.draw_integer(0..=max_id));
            let patches = ids.map(|id| (id, self.generate_patch())).collect();
            let write = Write { patches, ..Write::default() };
            let _ = self.write(self.choose_node(), NAMES[0], self.choose_shape(NAMES[0]), write).await;
            sleep(random.draw_duration(10..=500)).await;
        }
    }

    fn draw_conditional_write(&self, shape: Shape, max_id: u64) -> Write {
        let random = &self.random;
        let draw_group =
            |probability| random.draw_bool(probability).then(|| random.draw_integer(0..=GROUP_COUNT - 1));
        let draw_ids = || (0..random.choose(&[0, 1, 3, 12])).map(|_| random.draw_integer(0..=max_id));
        let draw_condition = || {
            random
                .draw_bool(0.5)
                .then(|| draw_group(0.5).map_or(Condition::BelowNewGroup, Condition::MinGroup))
        };
        let mut write = self.generate_upserts(shape, draw_ids());
        let patched_ids = draw_ids().filter(|id| !write.upserts.contains_key(id));
        write.patches = patched_ids.map(|id| (id, self.generate_patch())).collect();
        let deleted_ids =
            draw_ids().filter(|id| !write.upserts.contains_key(id) && !write.patches.contains_key(id));
        write.deletes = Vec::from_iter(BTreeSet::from_iter(deleted_ids));
        write.deleted_group = draw_group(0.1);
        write.patched_group = draw_group(0.25).map(|group| (group, self.generate_patch()));
        (write.upsert_condition, write.patch_condition) = (draw_condition(), draw_condition());
        write.delete_condition = draw_condition();
        write
    }

    async fn run_operation(self: &Arc<Self>, name: &'static str, max_id: u64) -> Result<()> {
        let (random, index, shape) = (&self.random, self.choose_node(), self.choose_shape(name));
        let draw_ids =
            |max_count| (0..random.draw_integer(1..=max_count)).map(|_| random.draw_integer(0..=max_id));
        let draw_group =
            |probability| random.draw_bool(probability).then(|| random.draw_integer(0..=GROUP_COUNT - 1));
        match random.draw_integer(0..=199) {
            0..=79 => {
                let mut write = self.generate_traced_upserts(shape, draw_ids(random.choose(&[1, 4, 20])));
                write.deletes = draw_ids(3).filter(|id| !write.upserts.contains_key(id)).collect();
                write.deletes.sort_unstable();
                write.deletes.dedup();
                write.deleted_group = draw_group(0.05);
                if random.draw_bool(0.2) {
                    return self.call_with_retries(name, self.register_body(shape, write)).await.map(drop);
                }
                self.write(index, name, shape, write).await.map(drop)
            }
            80..=83 => {
                self.repeat_import(name, shape, self.generate_upserts(shape, draw_ids(20)).upserts).await
            }
            84..=153 => {
                let query = Query {
                    vector_index: random.draw_index(2),
                    top_k: random.choose(&[3, 200]),
                    group: draw_group(0.2),
                    strategy: random.choose(&[Strategy::LookAhead, Strategy::Exhaustive, Strategy::Beam]),
                };
                // Two nodes answer at about the same time, and so often at the same version.
                let other = self.query(self.choose_node(), name, query.clone());
                let (result, _) = futures::join!(self.query(index, name, query), other);
                result.map(drop)
            }
            154..=168 => self.look_up(index, name, draw_group(0.5), random.choose(&[5, 200])).await.map(drop),
            169..=180 => self.count_rows(index, name, draw_group(0.5)).await.map(drop),
            181..=192 => {
                let job_id = self.begin_import(index, name, shape).await?;
                let part_count = random.draw_integer(1..=4) as u32;
                for part_index in 0..part_count {
                    let rows =
                        self.generate_traced_upserts(shape, draw_ids(random.choose(&[4, 30, 100]))).upserts;
                    let put = |index| self.put_import_part(index, name, (job_id, part_index), shape, &rows);
                    self.retry_on_random_nodes(put).await?;
                    self.with_namespace(name, |namespace| {
                        namespace.erasure.imported_rows.entry(job_id).or_default().extend(rows)
                    });
                }
                self.retry_on_random_nodes(|_| {
                    self.call_with_retries(name, Mutation::CommitImport { job_id, part_count })
                })
                .await?;
                if random.draw_bool(0.3) {
                    let write = Write { deleted_group: draw_group(1.0), ..Write::default() };
                    self.write(index, name, shape, write).await?;
                }
                if random.draw_bool(0.2) {
                    sleep(random.draw_duration(10..=2000)).await;
                    self.cancel_job(index, name, job_id).await?;
                } else if random.draw_bool(0.3) {
                    // The checkpoints make most imports outlast a flush, which would index an earlier write.
                    self.wait_for_import_build(index, name, job_id).await?;
                    self.write(index, name, shape, self.generate_upserts(shape, draw_ids(20))).await?;
                } else if random.draw_bool(0.6) {
                    self.wait_for_import_build(index, name, job_id).await?;
                    let write = Write { deleted_group: draw_group(1.0), ..Write::default() };
                    self.write(index, name, shape, write).await?;
                }
                Ok(())
            }
            193..=196 => {
                let export = self.begin_export(index, name).await?;
                sleep(random.draw_duration(100..=8000)).await;
                let result = self.read_export(name, &export).await;
                let result = result.and(self.read_random_selection(name, &export).await);
                self.cancel_job(self.choose_node(), name, export.job_id).await.and(result)
            }
            197 => self.write(index, name, shape, Write::from_deletes(0..=max_id)).await.map(drop),
            198 => self.delete_and_purge_namespace(name).await,
            _ => self.call_with_retries(name, Mutation::DeleteNamespace).await.map(drop),
        }
    }

    /// Returns when the runs of the import are built, or after `MAX_IMPORT_WAIT`.
    async fn wait_for_import_build(&self, index: usize, name: &'static str, job_id: u64) -> Result<()> {
        let deadline = Instant::now() + MAX_IMPORT_WAIT;
        while Instant::now() < deadline
            && let ImportStatus::Building { progress } = self
                .call_node(index, async move |node| node.get_import(&Scope::anonymous(name), job_id).await)
                .await?
            && progress.is_none_or(|progress| progress.built_row_count < progress.row_count)
        {
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    }

    /// Writes first, because an upload that arrives after the last collection stays until the next write.
    async fn check_collection(&self, index: usize, name: &'static str) {
        self.write(index, name, self.choose_shape(name), Write::default()).await.unwrap();
        sleep(self.topology.indexer.max_listing_delay).await;
        self.wait_until_settled(name).await;
        self.assert_no_garbage(name);
    }

    async fn check_recovery(&self) {
        sleep(DRAIN_DURATION).await;
        self.wait_until_ready().await;
        for name in NAMES {
            let index = self.random.choose(self.list_nodes().as_slice());
            self.with_model(|model| model.check_calls(name));
            // No request prompts this: the indexers must find the remaining work themselves.
            let start = Instant::now();
            self.wait_until_settled(name).await;
            tracing::info!(name, delay_ms = start.elapsed().as_millis(), "settled after the drain");
            self.assert_converted(name);
            if self.get_head(name).schema.is_some() {
                self.assert_readable(name).await;
            }
            for (snapshot_name, ..) in self.get_head(name).list_snapshots() {
                let query = self.query_snapshot(index, name, snapshot_name, Query::exact(200)).await;
                let release = self.release_snapshot(index, name, snapshot_name).await;
                for error in query.err().into_iter().chain(release.err()) {
                    assert_eq!(error.code, ErrorCode::SnapshotNotFound, "{error}");
                }
            }
            for job in self.get_head(name).jobs {
                let result = self.cancel_job(index, name, job.id).await;
                assert!(
                    result.as_ref().err().is_none_or(|error| error.code == ErrorCode::JobNotFound),
                    "{result:?}"
                );
            }
            if name == NAMES[0] && self.random.draw_bool(REPEATED_PURGE_PROBABILITY) {
                self.check_purge_progress(index, name).await;
            }
            self.check_purge_completion(name).await;
            self.check_collection(index, name).await;
            if self.topology.mirror_location.is_some() {
                sleep(MIRROR_REPAIR_DURATION).await;
                self.check_collection(index, name).await;
            }
            self.assert_mirror_is_filled(name);
        }
        self.sleep_past_rebalancing(Duration::from_secs(5)).await;
        let mut request_count = self.count_data_requests();
        // After the loss of a node, the rebalancing is due only minutes later.
        if self.sleep_past_rebalancing(IDLE_DURATION).await {
            request_count = self.count_data_requests();
            sleep(IDLE_DURATION).await;
        }
        assert_eq!(self.count_data_requests(), request_count, "idle namespaces caused store requests");
    }

    /// Sleeps for `duration`. If a rebalancing for a change of the fleet has begun meanwhile, waits for its end and returns true.
    async fn sleep_past_rebalancing(&self, duration: Duration) -> bool {
        let get_fleet_hash = |name| Some(self.get_head(name).index.as_ref()?.placement?.goal?.fleet_hash);
        let settled_states = NAMES.map(|name| (self.get_head(name).version, get_fleet_hash(name)));
        sleep(duration).await;
        let mut has_rebalanced = false;
        for (name, (version, fleet_hash)) in NAMES.into_iter().zip(settled_states) {
            let is_new_placement = |publication: &pagevec_catalog::Publication| {
                publication.version > version
                    && publication.kind == pagevec_catalog::PublicationKind::Placement
            };
            if self.get_head(name).publications.iter().any(is_new_placement)
                && get_fleet_hash(name) != fleet_hash
            {
                self.wait_until_settled(name).await;
                self.assert_no_garbage(name);
                sleep(Duration::from_secs(5)).await;
                has_rebalanced = true;
            }
        }
        has_rebalanced
    }
}
