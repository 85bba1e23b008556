//! The number of store reads that confirm versions while the committer or the store is slow.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use pagevec_node::Role;
use pagevec_simulation::{StoreFaults, Topology, run_scenario};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::*;

const FLEET_SIZE: usize = 40;
/// The reads that one node shares among its callers, with a margin for the requests that end after the second.
const MAX_SHARED_READ_COUNT: usize = 150;
/// The ten paced reads of one node with the same margin, each of which the store scheduler may hedge.
const MAX_FALLBACK_READ_COUNT: usize = 24;

fn create_fleet_topology() -> Topology {
    Topology { roles: vec![Role::Query; FLEET_SIZE], ..Topology::default() }
}

/// Sends 50 counts in one second to each node but `committer`, and returns the head reads by node.
async fn count_head_reads(simulation: &Simulation, committer: usize) -> BTreeMap<usize, usize> {
    let read_counts = Arc::new(Mutex::new(BTreeMap::new()));
    let recorded_counts = read_counts.clone();
    drop(simulation.intercept(move |node, access, key| {
        if access == Access::Get && key.starts_with("heads/") {
            *recorded_counts.lock().entry(node).or_default() += 1;
        }
        false
    }));
    let requests = (0..50 * FLEET_SIZE).filter(|index| index % FLEET_SIZE != committer).map(async |index| {
        sleep(Duration::from_micros(500) * index as u32).await;
        simulation.count_rows(index % FLEET_SIZE, NAME, None).await.unwrap();
    });
    join_all(requests).await;
    read_counts.lock().clone()
}

/// Returns the committer, after a load that has shown every node its usual latency.
async fn warm_up(simulation: &Simulation) -> usize {
    let committer = find_committer(simulation).await;
    for _ in 0..3 {
        count_head_reads(simulation, committer).await;
    }
    committer
}

/// At 40 nodes, unpaced reads by every node once kept a slow store slow. See `journal/scale.md`.
#[test]
fn slow_store_does_not_multiply_head_reads() {
    for delay_ms in [150, 600] {
        run_scenario(create_fleet_topology(), async |simulation| {
            let committer = warm_up(&simulation).await;
            let response_delay = Duration::from_millis(delay_ms);
            simulation.set_store_faults(StoreFaults { response_delay, ..StoreFaults::default() });
            let read_count: usize = count_head_reads(&simulation, committer).await.values().sum();
            let max_count = 2 * MAX_SHARED_READ_COUNT + FLEET_SIZE * MAX_FALLBACK_READ_COUNT;
            assert!(read_count < max_count, "{read_count} head reads in the first second");

            // Once the nodes know the new latency, they no longer fall back.
            warm_up(&simulation).await;
            let read_count: usize = count_head_reads(&simulation, committer).await.values().sum();
            assert!(read_count < 2 * MAX_SHARED_READ_COUNT, "{read_count} head reads in a later second");
        });
    }
}

#[test]
fn one_backup_reads_the_head_for_a_paused_committer() {
    run_scenario(create_fleet_topology(), async |simulation| {
        let committer = warm_up(&simulation).await;
        simulation.pause_node(committer);
        let read_counts = count_head_reads(&simulation, committer).await;
        let read_count: usize = read_counts.values().sum();
        assert!(read_count < MAX_SHARED_READ_COUNT + FLEET_SIZE, "head reads by node: {read_counts:?}");
    });
}
