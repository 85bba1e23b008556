//! Flushes continue while nodes load segments and while large jobs publish, so no write is refused.

use std::cell::Cell;
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::future::join_all;
use pagevec_catalog::{ArtifactId, PublicationKind, get_nonce, parse_artifact_id};
use pagevec_simulation::{Access, Simulation, StoreFaults, Topology, run_scenario};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    INDEXERS, NAME, QUERY_NODES, SHAPE, count_publications, delete_rows, index_rows, start_compaction,
    upsert_rows,
};

const WRITE_INTERVAL: Duration = Duration::from_secs(1);
/// Without a flush, writes are refused after this many.
const MAX_LOG_ENTRY_COUNT: usize = 30;
const STALL_DURATION: Duration = Duration::from_secs(3600);
const LAST_QUERY_NODE: usize = QUERY_NODES.end - 1;

fn create_topology() -> Topology {
    let mut topology = Topology::default();
    topology.limits.max_log_entry_count = MAX_LOG_ENTRY_COUNT;
    topology.indexer.flush_interval = Some(Duration::from_secs(5));
    topology
}

/// Runs `operation` beside overwrites and deletes, each of which must succeed, through the node `entry_index`.
async fn write_during(
    simulation: &Simulation,
    entry_index: &Cell<usize>,
    operation: impl Future<Output = ()>,
) {
    let is_done = Cell::new(false);
    let write_rows = async {
        let mut write_count = 0;
        while !is_done.get() {
            let id = write_count * 7 % 150;
            upsert_rows(simulation, entry_index.get(), id..id + 1).await;
            if entry_index.get() == 0 && write_count % 8 == 0 {
                delete_rows(simulation, id + 200..id + 201).await;
            }
            write_count += 1;
            sleep(WRITE_INTERVAL).await;
        }
        assert!(write_count as usize > MAX_LOG_ENTRY_COUNT, "{write_count} writes cannot fill the log");
    };
    futures::join!(write_rows, async {
        operation.await;
        is_done.set(true);
    });
}

fn stall_requests(simulation: &Simulation, is_stalled: fn(usize, Access, &str) -> bool) {
    let failing_requests = Some((is_stalled, STALL_DURATION));
    simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
}

async fn commit_import(simulation: &Simulation, ids: Range<u64>) {
    let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
    let rows = simulation.generate_upserts(SHAPE, ids).upserts;
    simulation.put_import_part(0, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
    simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
}

/// Checks that the import stays unpublished for two minutes, and is published once the requests succeed.
async fn delay_publication(simulation: &Simulation) {
    let is_published = || !simulation.get_head(NAME).finished_imports.is_empty();
    sleep(Duration::from_secs(120)).await;
    assert!(!is_published());
    simulation.set_store_faults(StoreFaults::default());
    simulation.wait_until("the import is published", is_published).await;
}

#[test]
fn node_that_takes_ten_minutes_to_join_causes_no_refused_write() {
    run_scenario(create_topology(), async |simulation| {
        simulation.kill_node(LAST_QUERY_NODE);
        index_rows(&simulation, 0, 0..400).await;
        let join_slowly = async {
            simulation
                .restart_node_with(LAST_QUERY_NODE, |config| config.segments.warming_bytes_per_second = 1);
            sleep(Duration::from_secs(600)).await;
        };
        write_during(&simulation, &Cell::new(0), join_slowly).await;
        assert_eq!(simulation.call_node(LAST_QUERY_NODE, async |node| Ok(node.is_ready())).await, Ok(false));
        assert_eq!(simulation.get_event_count("missed prefetch deadline"), 0);
    });
}

#[test]
fn rolling_restart_causes_no_refused_write() {
    run_scenario(create_topology(), async |simulation| {
        index_rows(&simulation, 0, 0..400).await;
        let entry_index = Cell::new(1);
        let restart_nodes = async {
            for index in QUERY_NODES.chain(INDEXERS) {
                entry_index.set((index + 1) % QUERY_NODES.end);
                sleep(Duration::from_secs(10)).await;
                simulation
                    .call_node(index, async |node| {
                        node.drain().await;
                        Ok(())
                    })
                    .await
                    .unwrap();
                simulation.restart_node(index);
                simulation.wait_until_ready().await;
            }
        };
        write_during(&simulation, &entry_index, restart_nodes).await;
    });
}

#[test]
fn slow_prefetch_of_an_import_causes_no_refused_write() {
    run_scenario(create_topology(), async |simulation| {
        index_rows(&simulation, 0, 0..400).await;
        // Log objects have random nonces too, but the query nodes get those from the committer.
        stall_requests(&simulation, |node, access, key| {
            let is_import_output = parse_artifact_id(key).is_some_and(|id| get_nonce(id) >> 63 == 1);
            QUERY_NODES.contains(&node) && access == Access::Get && is_import_output
        });
        commit_import(&simulation, 100..500).await;
        write_during(&simulation, &Cell::new(0), delay_publication(&simulation)).await;
        simulation.wait_until_settled(NAME).await;
        simulation.assert_no_garbage(NAME);
    });
}

#[test]
fn slow_search_for_replaced_rows_causes_no_refused_write() {
    run_scenario(create_topology(), async |simulation| {
        index_rows(&simulation, 0, 0..400).await;
        commit_import(&simulation, 100..500).await;
        simulation
            .wait_until("the build has begun", || simulation.get_event_count("indexer.build_run") > 0)
            .await;
        // After the build has begun, only the publication reads the summary of the import's part.
        stall_requests(&simulation, |_, access, key| {
            access == Access::Get && key.ends_with("0000000000000000-1")
        });
        write_during(&simulation, &Cell::new(0), delay_publication(&simulation)).await;
        simulation.wait_until_settled(NAME).await;
        simulation.assert_no_garbage(NAME);
    });
}

#[test]
fn stalled_trial_of_a_compaction_causes_no_refused_write() {
    static OUTPUT_ID: OnceLock<ArtifactId> = OnceLock::new();
    run_scenario(create_topology(), async |simulation| {
        let upload = start_compaction(&simulation).await;
        let output_id = *OUTPUT_ID.get_or_init(|| parse_artifact_id(&upload.key).unwrap());
        stall_requests(&simulation, |_, access, key| {
            access == Access::Get && parse_artifact_id(key) == OUTPUT_ID.get().copied()
        });
        upload.resume();
        write_during(&simulation, &Cell::new(0), sleep(Duration::from_secs(50))).await;
        assert!(crate::read_manifest(&simulation).runs.iter().all(|run| run.id != output_id));
        simulation.set_store_faults(StoreFaults::default());
        simulation.wait_until_settled(NAME).await;
        simulation.assert_no_garbage(NAME);
    });
}

/// Publishes a flush of `ids` during the trial of a compaction, which then needs a rebase.
async fn overtake_compaction(simulation: &Arc<Simulation>, ids: Range<u64>) {
    let upload = start_compaction(simulation).await;
    let output_id = parse_artifact_id(&upload.key);
    let manifest_upload = simulation.intercept(move |node, access, key| {
        INDEXERS.contains(&node)
            && access == Access::Put
            && crate::is_data_key(key)
            && parse_artifact_id(key) != output_id
    });
    upload.resume();
    let manifest_upload = manifest_upload.await;
    let block_repetition = |_| {
        let manifest_key = manifest_upload.key.clone();
        simulation.intercept(move |_, _, key| key == manifest_key)
    };
    let repeated_uploads: Vec<_> = (0..8).map(block_repetition).collect();
    upsert_rows(simulation, 0, ids).await;
    simulation.wait_until("the row is indexed", || simulation.get_head(NAME).log.is_empty()).await;
    drop((manifest_upload, repeated_uploads));
}

#[test]
fn rebased_index_is_not_published_before_it_is_searched() {
    static FLUSHED_ID: Mutex<Option<ArtifactId>> = Mutex::new(None);
    run_scenario(create_topology(), async |simulation| {
        overtake_compaction(&simulation, 70..110).await;
        // The trial of the compaction does not have this run.
        *FLUSHED_ID.lock() = crate::read_manifest(&simulation).runs.last().map(|run| run.id);
        stall_requests(&simulation, |node, access, key| {
            INDEXERS.contains(&node) && access == Access::Get && parse_artifact_id(key) == *FLUSHED_ID.lock()
        });
        sleep(Duration::from_secs(20)).await;
        assert!(simulation.get_event_count("rebased background job") > 0);
        assert_eq!(count_publications(&simulation, PublicationKind::Compaction), 0);
        simulation.set_store_faults(StoreFaults::default());
        simulation.wait_until_settled(NAME).await;
        assert!(count_publications(&simulation, PublicationKind::Compaction) > 0);
    });
}

#[test]
fn publication_does_not_wait_for_queued_writes() {
    let mut topology = Topology::default();
    topology.limits.max_group_bytes = 1;
    run_scenario(topology, async |simulation| {
        let versions = join_all((0..150).map(|id| upsert_rows(&simulation, 0, id..id + 1))).await;
        let publication = simulation.get_head(NAME).publications.front().copied().expect("a flush has ended");
        assert!(
            versions.iter().filter(|&&version| version > publication.version).count() > 50,
            "{publication:?}"
        );
    });
}

#[test]
fn idle_namespace_gets_a_measurement_of_its_rebased_index() {
    run_scenario(create_topology(), async |simulation| {
        overtake_compaction(&simulation, 70..71).await;
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.get_event_count("rebased background job"), 1);
        let kinds =
            Vec::from_iter(simulation.get_head(NAME).publications.iter().map(|publication| publication.kind));
        assert!(kinds.ends_with(&[PublicationKind::Compaction, PublicationKind::Validation]), "{kinds:?}");
    });
}

#[test]
fn flush_leaves_the_rest_of_a_slow_recall_check_to_a_validation_job() {
    let mut topology = create_topology();
    (topology.indexer.max_probe_count, topology.indexer.max_run_row_count) = (512, 5_000);
    topology.indexer.min_segment_row_count = 1_000;
    topology.limits.max_exact_bytes = 0;
    run_scenario(topology, async |simulation| {
        upsert_rows(&simulation, 0, 0..4_096).await;
        simulation.set_store_faults(StoreFaults {
            response_delay: Duration::from_millis(600),
            ..StoreFaults::default()
        });
        let is_validated = || count_publications(&simulation, PublicationKind::Validation) > 0;
        simulation.wait_until("the check is complete", is_validated).await;
        let publications = simulation.get_head(NAME).publications;
        let (flush, validation) = (publications[0], publications[1]);
        assert!(flush.probe_count == 32 && flush.mean_query_recall.is_none(), "{flush:?}");
        assert!(validation.probe_count == 32 && validation.mean_query_recall.is_some(), "{validation:?}");
    });
}

/// The model checks the ground truth of each publication.
#[test]
fn import_with_a_slow_rebase_and_pending_ground_truth_is_published_between_continuous_flushes() {
    // The build and the trial take 45 s, and each of up to five preemptions another 10 s.
    check_import_beside_flushes(Duration::from_millis(300), Duration::from_secs(150));
}

#[test]
fn import_whose_rebase_exceeds_the_longest_preemption_delay_is_published() {
    check_import_beside_flushes(Duration::from_millis(1850), Duration::from_secs(600));
}

fn check_import_beside_flushes(response_delay: Duration, publication_timeout: Duration) {
    let mut topology = create_topology();
    (topology.indexer.max_probe_count, topology.indexer.max_run_row_count) = (512, 5_000);
    (topology.indexer.min_segment_row_count, topology.indexer.ground_truth_scan_bytes) = (1_000, 0);
    (topology.indexer.flush_interval, topology.limits.max_exact_bytes) = (Some(Duration::ZERO), 0);
    run_scenario(topology, async move |simulation| {
        index_rows(&simulation, 0, 0..400).await;
        simulation.set_store_faults(StoreFaults { response_delay, ..StoreFaults::default() });
        let import_rows = async {
            commit_import(&simulation, 400..4_096).await;
            sleep(publication_timeout).await;
            assert!(!simulation.get_head(NAME).finished_imports.is_empty());
        };
        write_during(&simulation, &Cell::new(0), import_rows).await;
        assert!(simulation.get_event_count("rebased import") > 0);
    });
}
