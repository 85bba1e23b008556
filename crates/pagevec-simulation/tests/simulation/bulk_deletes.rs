//! Large changes of the log reach all query nodes before their swap, and their flush sends an id to few nodes.

use std::time::Duration;

use pagevec_node::{Result, Role};
use pagevec_simulation::{Topology, run_scenario};
use tokio::time::{Instant, sleep};

use super::*;

const FLEET_SIZE: usize = 12;
const ROW_COUNT: u64 = 20;
/// Half of the rows, and many ids that do not exist.
const DELETED_IDS: Range<u64> = ROW_COUNT / 2..200_000;

/// Runs `scenario` with the index of the committer, on a fleet whose nodes have all loaded the namespace.
fn run_on_warm_fleet(scenario: impl AsyncFn(Arc<Simulation>, usize) + Sync) {
    let topology = Topology { roles: vec![Role::Query; FLEET_SIZE], ..Topology::default() };
    run_scenario(topology, async |simulation| {
        let committer = find_committer(&simulation).await;
        upsert_rows(&simulation, 0, 0..ROW_COUNT).await;
        assert_row_count(&simulation, 0..FLEET_SIZE, ROW_COUNT).await;
        scenario(simulation, committer).await;
    });
}

async fn assert_row_count(simulation: &Simulation, nodes: impl Iterator<Item = usize>, expected_count: u64) {
    for node in nodes {
        assert_eq!(simulation.count_rows(node, NAME, None).await, Ok(expected_count));
    }
}

async fn delete_in_bulk(simulation: &Simulation, node: usize) -> Result<u64> {
    simulation.write(node, NAME, SHAPE, Write::from_deletes(DELETED_IDS)).await
}

fn list_exchanged_bytes(simulation: &Simulation) -> Vec<u64> {
    (0..FLEET_SIZE).map(|node| simulation.get_exchanged_bytes(node)).collect()
}

/// Returns the most bytes that a node has exchanged since `initial_bytes`, in percent of the last index section.
fn compute_max_transfer_percent(simulation: &Simulation, initial_bytes: &[u64]) -> u64 {
    let differences =
        list_exchanged_bytes(simulation).into_iter().zip(initial_bytes).map(|(new, old)| new - old);
    100 * differences.max().unwrap() / simulation.get_head(NAME).log.last().unwrap().index_length
}

fn is_data_read(access: Access, key: &str) -> bool {
    access == Access::Get && is_data_key(key)
}

#[test]
fn no_query_transfers_a_bulk_delete_and_no_node_sends_it_to_all_others() {
    run_on_warm_fleet(async |simulation, committer| {
        let take_read_count = create_request_counter(&simulation, is_data_read);
        let initial_bytes = list_exchanged_bytes(&simulation);
        delete_in_bulk(&simulation, committer).await.unwrap();
        let committed_bytes = list_exchanged_bytes(&simulation);
        assert_row_count(&simulation, 0..FLEET_SIZE, ROW_COUNT / 2).await;
        assert_eq!(compute_max_transfer_percent(&simulation, &committed_bytes), 0);
        // A relay receives the section, and sends about as much.
        let percent = compute_max_transfer_percent(&simulation, &initial_bytes);
        assert!((150..350).contains(&percent), "a node has exchanged {percent}% of the section");
        assert_eq!(take_read_count(), 0);
    });
}

#[test]
fn a_bulk_delete_stays_loaded_without_queries() {
    run_on_warm_fleet(async |simulation, committer| {
        delete_in_bulk(&simulation, committer).await.unwrap();
        sleep(Duration::from_secs(30)).await;
        let initial_bytes = list_exchanged_bytes(&simulation);
        assert_row_count(&simulation, 0..FLEET_SIZE, ROW_COUNT / 2).await;
        assert_eq!(compute_max_transfer_percent(&simulation, &initial_bytes), 0);
    });
}

#[test]
fn paused_and_lost_nodes_delay_a_bulk_delete_only_briefly() {
    run_on_warm_fleet(async |simulation, committer| {
        let [paused_node, lost_node] = [1, 2].map(|offset| (committer + offset) % FLEET_SIZE);
        let take_read_count = create_request_counter(&simulation, is_data_read);
        simulation.pause_node(paused_node);
        simulation.lose_node(lost_node);
        let start_time = Instant::now();
        delete_in_bulk(&simulation, committer).await.unwrap();
        assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
        let initial_bytes = list_exchanged_bytes(&simulation);
        let live_nodes = (0..FLEET_SIZE).filter(|node| ![paused_node, lost_node].contains(node));
        assert_row_count(&simulation, live_nodes, ROW_COUNT / 2).await;
        assert_eq!((compute_max_transfer_percent(&simulation, &initial_bytes), take_read_count()), (0, 0));
        simulation.resume_node(paused_node);
        assert_row_count(&simulation, [paused_node].into_iter(), ROW_COUNT / 2).await;
    });
}

#[test]
fn a_preloaded_delete_that_is_never_committed_hides_no_row() {
    run_on_warm_fleet(async |simulation, committer| {
        let swap = simulation.intercept(|_, access, _| access == Access::CopySwap);
        let kill_committer = async {
            let interception = swap.await;
            assert_eq!(simulation.get_event_count("preloaded log"), 1);
            simulation.kill_node(committer);
            interception
        };
        let (result, interception) = futures::join!(delete_in_bulk(&simulation, committer), kill_committer);
        result.unwrap_err();
        let other_nodes = (0..FLEET_SIZE).filter(|&node| node != committer);
        assert_row_count(&simulation, other_nodes.clone(), ROW_COUNT).await;
        // This write takes the version for which the delete was proposed.
        upsert_rows(&simulation, (committer + 1) % FLEET_SIZE, ROW_COUNT..ROW_COUNT + 1).await;
        assert_row_count(&simulation, other_nodes, ROW_COUNT + 1).await;
        drop(interception);
    });
}

#[test]
fn a_flush_preloads_the_large_log_that_it_leaves() {
    run_scenario(Topology::default(), async |simulation| {
        let upload = simulation.intercept(|node, access, key| {
            INDEXERS.contains(&node) && access == Access::Put && is_data_key(key)
        });
        upsert_rows(&simulation, 0, 0..ROW_COUNT).await;
        let upload = upload.await;
        assert_row_count(&simulation, QUERY_NODES, ROW_COUNT).await;
        delete_in_bulk(&simulation, 0).await.unwrap();
        assert_row_count(&simulation, QUERY_NODES, ROW_COUNT / 2).await;
        assert_eq!(simulation.get_event_count("preloaded log"), 1);
        upload.resume();
        simulation.wait_until("the first flush", || simulation.get_head(NAME).index.is_some()).await;
        assert_eq!(simulation.get_event_count("preloaded log"), 2);
        assert_row_count(&simulation, QUERY_NODES, ROW_COUNT / 2).await;
        simulation.wait_until_settled(NAME).await;
        assert_row_count(&simulation, QUERY_NODES, ROW_COUNT / 2).await;
    });
}

#[test]
fn a_flush_that_divides_its_ids_among_the_owners_deletes_all_rows() {
    let mut topology = Topology::default();
    (topology.segments.max_unindexed_task_count, topology.segments.min_select_part_id_count) = (0, 8);
    run_scenario(topology, async |simulation| {
        index_rows(&simulation, 0, 0..300).await;
        // The query nodes load the key index for this flush.
        delete_rows(&simulation, 0..1).await;
        simulation.wait_until_settled(NAME).await;
        let initial_count = simulation.get_event_count("divided select of ids");
        simulation.write(0, NAME, SHAPE, Write::from_deletes((0..400).step_by(2))).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert!(simulation.get_event_count("divided select of ids") > initial_count);
        assert_row_count(&simulation, QUERY_NODES, 150).await;
    });
}
