//! No failure makes an import repeat a step that has finished.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{get_nonce, parse_artifact_id};
use pagevec_node::{BuildProgress, ImportStatus, Role};
use pagevec_simulation::{Access, Simulation, StoreFaults, Topology, run_scenario};
use tokio::time::sleep;

use crate::{INDEXERS, NAME, QUERY_NODES, SCOPE, SHAPE, upsert_rows};

const PART_COUNT: u64 = 12;
/// Each part also repeats the first ten ids of the next one.
const ROW_COUNT: u64 = PART_COUNT * 100 + 10;
/// Two indexers with two slots each.
const MAX_RUNNING_STEP_COUNT: u64 = 4;
const BUILD_METHOD: &str = "indexer.build_run";
const EARLIER_METHODS: [&str; 5] = [
    "indexer.describe_parts",
    "indexer.partition_ids",
    "indexer.find_duplicates",
    "indexer.train_partitioner",
    "indexer.partition_rows",
];

fn create_topology() -> Topology {
    let mut topology = Topology::default();
    topology.indexer.max_described_part_count = 5;
    topology.indexer.max_deduplication_id_count = 250;
    topology.indexer.max_partition_input_bytes = 20_000;
    topology
}

async fn commit_import(simulation: &Simulation) -> u64 {
    let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
    for index in 0..PART_COUNT {
        let rows = simulation.generate_upserts(SHAPE, index * 100..index * 100 + 110).upserts;
        simulation.put_import_part(1, NAME, (job_id, index as u32), SHAPE, &rows).await.unwrap();
    }
    simulation.commit_import(2, NAME, job_id, PART_COUNT as u32).await.unwrap();
    job_id
}

async fn wait_until_built(simulation: &Simulation, job_id: u64, min_row_count: u64) {
    loop {
        let status = simulation.call_node(0, async move |node| node.get_import(&SCOPE, job_id).await).await;
        let Ok(ImportStatus::Building { progress }) = status else { panic!("unexpected status {status:?}") };
        if let Some(BuildProgress { row_count, partitioned_row_count, built_row_count }) = progress
            && built_row_count >= min_row_count
        {
            return assert_eq!((row_count, partitioned_row_count), (ROW_COUNT, ROW_COUNT));
        }
    }
}

/// Makes the uploads of import steps fail. Their artifacts have the highest bit of the nonce set.
fn fail_step_uploads(simulation: &Simulation, delay: Duration) {
    let is_step_upload = |node, access, key: &str| {
        !QUERY_NODES.contains(&node)
            && access == Access::Put
            && parse_artifact_id(key).is_some_and(|id| get_nonce(id) >> 63 == 1)
    };
    simulation.set_store_faults(StoreFaults {
        failing_requests: Some((is_step_upload, delay)),
        ..StoreFaults::default()
    });
}

/// Waits for the import, and returns the number of its builds whose run was not published.
async fn count_repeated_builds(simulation: &Arc<Simulation>, other_run_count: u64) -> u64 {
    simulation
        .wait_until("the import is published", || !simulation.get_head(NAME).finished_imports.is_empty())
        .await;
    let head = simulation.get_head(NAME);
    let publication = head.publications.iter().find(|entry| entry.version == head.finished_imports[0].1);
    let run_count = u64::from(publication.unwrap().run_count) - other_run_count;
    assert!(run_count >= 30, "the import has {run_count} runs");
    simulation.wait_until_settled(NAME).await;
    simulation.assert_no_garbage(NAME);
    simulation.get_event_count(BUILD_METHOD) - run_count
}

#[test]
fn leader_killed_at_90_percent_repeats_only_running_builds() {
    run_scenario(create_topology(), async |simulation| {
        let job_id = commit_import(&simulation).await;
        wait_until_built(&simulation, job_id, ROW_COUNT * 9 / 10).await;
        let step_counts = EARLIER_METHODS.map(|method| simulation.get_event_count(method));
        assert!(!step_counts.contains(&0), "{step_counts:?}");
        INDEXERS.for_each(|index| simulation.restart_node(index));
        assert!(count_repeated_builds(&simulation, 0).await <= MAX_RUNNING_STEP_COUNT);
        assert_eq!(EARLIER_METHODS.map(|method| simulation.get_event_count(method)), step_counts);
    });
}

#[test]
fn builds_run_on_all_indexers_at_once() {
    let mut topology = create_topology();
    topology.roles.extend([Role::Indexer; 14]);
    run_scenario(topology, async |simulation| {
        commit_import(&simulation).await;
        while simulation.get_event_count(BUILD_METHOD) == 0 {
            sleep(Duration::from_millis(1)).await;
        }
        fail_step_uploads(&simulation, Duration::from_secs(3600));
        sleep(Duration::from_secs(1)).await;
        // A child that is too large for one run takes a slot to train its partitioner, as the root did.
        let training_count = simulation.get_event_count("indexer.train_partitioner") - 1;
        assert_eq!(simulation.get_event_count(BUILD_METHOD) + training_count, 2 * 16);
    });
}

#[test]
fn exhausted_retries_discard_no_finished_step() {
    run_scenario(create_topology(), async |simulation| {
        let job_id = commit_import(&simulation).await;
        wait_until_built(&simulation, job_id, ROW_COUNT * 3 / 4).await;
        fail_step_uploads(&simulation, Duration::ZERO);
        while simulation.get_event_count("failed job") == 0 {
            sleep(Duration::from_millis(100)).await;
        }
        let build_count = simulation.get_event_count(BUILD_METHOD);
        simulation.set_store_faults(StoreFaults::default());
        let repeated_count = count_repeated_builds(&simulation, 0).await;
        let total_count = simulation.get_event_count(BUILD_METHOD);
        let (later_count, run_count) = (total_count - build_count, total_count - repeated_count);
        assert!(
            later_count < run_count / 2,
            "{later_count} of {run_count} runs were built after the failure"
        );
    });
}

#[test]
fn unknown_outcome_of_a_flush_cancels_no_build() {
    let mut topology = create_topology();
    topology.limits.write_timeout = Duration::from_secs(1);
    run_scenario(topology, async |simulation| {
        commit_import(&simulation).await;
        upsert_rows(&simulation, 0, 5000..5004).await;
        let get_term = || simulation.get_head(NAME).find_maintenance_job();
        simulation.wait_until("a term has begun", || get_term().is_some()).await;
        let term = get_term();
        // The swap that has begun the term can still be in progress.
        let observer = simulation.clone();
        let is_flush_swap = move |_, access, key: &str| {
            access == Access::Swap && key.starts_with("heads/") && observer.get_head(NAME).log.is_empty()
        };
        let swap = simulation.intercept(is_flush_swap).await;
        simulation
            .wait_until("the outcome is unknown", || simulation.get_event_count("undecided publication") > 0)
            .await;
        swap.resume();
        simulation
            .wait_until("the import is published", || !simulation.get_head(NAME).finished_imports.is_empty())
            .await;
        assert_eq!(get_term(), term);
        assert_eq!(count_repeated_builds(&simulation, 1).await, 0);
    });
}

#[test]
fn cancelled_import_stops_building_and_leaves_no_object() {
    run_scenario(create_topology(), async |simulation| {
        let job_id = commit_import(&simulation).await;
        wait_until_built(&simulation, job_id, 1).await;
        fail_step_uploads(&simulation, Duration::from_secs(3600));
        sleep(Duration::from_secs(1)).await;
        let build_count = simulation.get_event_count(BUILD_METHOD);
        simulation.cancel_job(0, NAME, job_id).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.get_event_count(BUILD_METHOD), build_count);
        assert_eq!(simulation.list_objects(NAME).len(), 0);
    });
}
