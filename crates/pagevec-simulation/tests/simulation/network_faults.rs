//! Lasting partitions, and machines that are lost without closing their connections.

use std::time::Duration;

use pagevec_node::Role;
use pagevec_simulation::{Query, Topology, run_scenario};
use tokio::time::{Instant, sleep};

use super::*;

const RECOVERY_DELAY: Duration = Duration::from_secs(40);

async fn list_unready_nodes(simulation: &Simulation) -> Vec<usize> {
    let mut indexes = Vec::new();
    for index in simulation.list_nodes() {
        if !simulation.call_node(index, async |node| Ok(node.is_ready())).await.unwrap() {
            indexes.push(index);
        }
    }
    indexes
}

/// Sends writes and queries to node 0, and ignores their errors.
async fn send_requests_until_recovery(simulation: &Simulation) {
    let end = Instant::now() + RECOVERY_DELAY;
    while Instant::now() < end {
        let _ = simulation.write(0, NAME, SHAPE, simulation.generate_upserts(SHAPE, 0..1)).await;
        let _ = simulation.query(0, NAME, Query::exact(5)).await;
        sleep(Duration::from_secs(1)).await;
    }
}

#[test]
fn majority_serves_and_indexes_during_a_lasting_partition() {
    for (replica_count, isolated_nodes) in [(1, [3, 4, 5]), (1, [1, 2, 6]), (2, [2, 3, 5]), (2, [1, 4, 6])] {
        let roles = [vec![Role::Query; 5], vec![Role::Indexer; 2]].concat();
        run_scenario(Topology { roles, replica_count, ..Topology::default() }, async move |simulation| {
            index_rows(&simulation, 0, 0..400).await;
            isolated_nodes.iter().for_each(|&index| simulation.isolate_node(index));
            send_requests_until_recovery(&simulation).await;
            assert_eq!(list_unready_nodes(&simulation).await, isolated_nodes);
            let excluded_count = simulation.call_node(0, async |node| Ok(node.list_excluded_peers().len()));
            assert_eq!(excluded_count.await, Ok(isolated_nodes.len()));
            for index in (0..5).filter(|index| !isolated_nodes.contains(index)) {
                index_rows(&simulation, index, 380..420).await;
                assert_eq!(simulation.count_rows(index, NAME, None).await, Ok(420));
                simulation.query(index, NAME, Query::exact(5)).await.unwrap();
            }
            simulation.heal_network();
            sleep(Duration::from_secs(15)).await;
            assert_eq!(list_unready_nodes(&simulation).await, [0; 0]);
            simulation.assert_readable(NAME).await;
        });
    }
}

#[test]
fn only_indexer_resumes_after_its_exclusion_without_a_further_write() {
    let roles = vec![Role::Query, Role::Query, Role::Indexer];
    run_scenario(Topology { roles, ..Topology::default() }, async |simulation| {
        index_rows(&simulation, 0, 0..30).await;
        simulation.isolate_node(2);
        send_requests_until_recovery(&simulation).await;
        sleep(Duration::from_secs(900)).await;
        assert_eq!(list_unready_nodes(&simulation).await, [2]);
        simulation.heal_network();
        simulation.wait_until_settled(NAME).await;
    });
}

#[test]
fn expired_node_is_not_called_when_the_others_lack_the_memory_for_its_segments() {
    run_scenario(Topology { page_cache_bytes: 4096, ..Topology::default() }, async |simulation| {
        index_rows(&simulation, 0, 0..150).await;
        simulation.assert_readable(NAME).await;
        simulation.lose_node(2);
        sleep(Duration::from_secs(30)).await;
        for _ in 0..20 {
            let start = Instant::now();
            assert_eq!(simulation.count_rows(0, NAME, None).await, Ok(150));
            assert!(start.elapsed() < Duration::from_secs(1), "{:?}", start.elapsed());
            sleep(Duration::from_secs(3)).await;
        }
        index_rows(&simulation, 1, 100..200).await;
    });
}
