//! A fleet that is large enough to rotate the head reader and to fetch the log through relays.

use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, join_all, select};
use pagevec_catalog::{format_head_copy_key, format_head_key};
use pagevec_node::Role;
use pagevec_simulation::{StoreFaults, Topology, run_scenario};
use tokio::time::sleep;

use super::*;

const FLEET_SIZE: usize = 64;
/// The reads that one node shares among its callers in a second, with a margin for the requests that end later.
const MAX_SHARED_READ_COUNT: usize = 150;
const MAX_FALLBACK_READ_COUNT: usize = 24;

fn create_fleet_topology() -> Topology {
    Topology { roles: vec![Role::Query; FLEET_SIZE], ..Topology::default() }
}

/// The work of one second of load.
struct Work {
    /// The reads of the head or of its copy, whichever has more. A store limits the rate of each key.
    key_read_count: usize,
    /// `key_read_count` plus the reads of the heartbeats.
    head_read_count: usize,
    /// All reads outside the data prefixes: those of the head, of its copy and of the heartbeats.
    metadata_read_count: usize,
    data_read_count: usize,
    /// The bytes that each node exchanged with the others.
    exchanged_bytes: Vec<u64>,
}

/// Sends 50 counts to each node but `paused_nodes`, and `write_count` writes, in one second. The simulation
/// checks that each count includes every earlier write, and is no older than any earlier count.
async fn run_load(simulation: &Simulation, paused_nodes: &[usize], write_count: u64) -> Work {
    let read_counts = Arc::new([0; 4].map(AtomicUsize::new));
    let recorded_counts = read_counts.clone();
    drop(simulation.intercept(move |_, access, key| {
        if access == Access::Get {
            let index = match key {
                _ if key == format_head_copy_key(NAME) => 2,
                _ if is_membership_key(key) => 3,
                _ => usize::from(is_data_key(key)),
            };
            recorded_counts[index].fetch_add(1, Ordering::Relaxed);
        }
        false
    }));
    let initial_bytes: Vec<_> = (0..FLEET_SIZE).map(|node| simulation.get_exchanged_bytes(node)).collect();
    let nodes: Vec<_> = (0..FLEET_SIZE).filter(|node| !paused_nodes.contains(node)).collect();
    let counts = (0..50 * nodes.len()).map(async |index| {
        sleep(Duration::from_millis(20) * index as u32 / nodes.len() as u32).await;
        simulation.count_rows(nodes[index % nodes.len()], NAME, None).await.unwrap();
    });
    let writes = (0..write_count).map(async |index| {
        sleep(Duration::from_secs(1) * index as u32 / write_count as u32).await;
        upsert_rows(simulation, nodes[index as usize], 20 * index..20 * (index + 1)).await;
    });
    futures::join!(join_all(counts), join_all(writes));
    let [head_read_count, data_read_count, copy_read_count, heartbeat_read_count] =
        [0, 1, 2, 3].map(|index| read_counts[index].load(Ordering::Relaxed));
    let metadata_read_count = head_read_count + copy_read_count + heartbeat_read_count;
    let key_read_count = head_read_count.max(copy_read_count);
    let head_read_count = key_read_count + heartbeat_read_count;
    let exchanged_bytes =
        (0..FLEET_SIZE).map(|node| simulation.get_exchanged_bytes(node) - initial_bytes[node]);
    Work {
        key_read_count,
        head_read_count,
        metadata_read_count,
        data_read_count,
        exchanged_bytes: exchanged_bytes.collect(),
    }
}

/// Returns the committer, after a load that has shown every node its usual latency.
async fn warm_up(simulation: &Simulation) -> usize {
    let committer = find_committer(simulation).await;
    for _ in 0..2 {
        run_load(simulation, &[], 0).await;
    }
    committer
}

#[test]
fn no_node_takes_part_in_most_of_the_traffic() {
    run_scenario(create_fleet_topology(), async |simulation| {
        warm_up(&simulation).await;
        for (write_count, max_percent) in [(0, 20), (8, 15)] {
            let work = run_load(&simulation, &[], write_count).await;
            // Each byte is counted at both ends. Without relays, the committer is one end of all.
            let total_bytes = work.exchanged_bytes.iter().sum::<u64>() / 2;
            let percent = 100 * work.exchanged_bytes.iter().max().unwrap() / total_bytes;
            assert!(percent <= max_percent, "{percent}% of the bytes with {write_count} writes");
            assert!(work.key_read_count < MAX_SHARED_READ_COUNT, "{} head reads", work.key_read_count);
            assert_eq!(work.data_read_count, 0);
        }
    });
}

/// A known issue: each read of the head also reads its copy, and each node reads its heartbeat before it writes it.
#[test]
#[should_panic(expected = "reads of the head, its copy and the heartbeats")]
fn all_metadata_reads_together_stay_within_the_shared_reads() {
    run_scenario(create_fleet_topology(), async |simulation| {
        warm_up(&simulation).await;
        for write_count in [0, 8] {
            let count = run_load(&simulation, &[], write_count).await.metadata_read_count;
            assert!(count < MAX_SHARED_READ_COUNT, "{count} reads of the head, its copy and the heartbeats");
        }
    });
}

#[test]
fn skewed_clocks_add_no_head_reads() {
    run_scenario(create_fleet_topology(), async |simulation| {
        (0..FLEET_SIZE).for_each(|node| simulation.set_clock_skew(node, 37 * node as i64 - 1000));
        warm_up(&simulation).await;
        let read_count = run_load(&simulation, &[], 0).await.head_read_count;
        assert!(read_count < MAX_SHARED_READ_COUNT, "{read_count} head reads");
    });
}

/// Pauses the node that reads the head for a count on `coordinator`, and returns it once a backup has answered.
async fn pause_head_reader(simulation: &Simulation, coordinator: usize) -> usize {
    let head_read = simulation.intercept(move |node, access, key| {
        node != coordinator && access == Access::Get && key == format_head_key(NAME)
    });
    let mut pause = pin!(head_read.map(|read| read.node).inspect(|&node| simulation.pause_node(node)));
    // The coordinator is itself the reader in some periods.
    loop {
        let count = pin!(simulation.count_rows(coordinator, NAME, None).map(Result::unwrap));
        if let Either::Left((reader, count)) = select(&mut pause, count).await {
            count.await;
            return reader;
        }
    }
}

#[test]
fn paused_head_readers_and_a_paused_committer_add_few_head_reads() {
    run_scenario(create_fleet_topology(), async |simulation| {
        let committer = warm_up(&simulation).await;
        let mut readers = Vec::new();
        for _ in 0..3 {
            readers.push(pause_head_reader(&simulation, committer).await);
        }
        let read_count = run_load(&simulation, &readers, 8).await.head_read_count;
        assert!(
            read_count < MAX_SHARED_READ_COUNT + FLEET_SIZE,
            "{read_count} head reads without {readers:?}"
        );

        // The resumed readers have read an old version, which they must not pass on.
        readers.iter().for_each(|&reader| simulation.resume_node(reader));
        run_load(&simulation, &[], 8).await;
        sleep(Duration::from_secs(15)).await;

        simulation.pause_node(committer);
        let read_count = run_load(&simulation, &[committer], 0).await.head_read_count;
        assert!(
            read_count < MAX_SHARED_READ_COUNT + FLEET_SIZE,
            "{read_count} head reads without a committer"
        );
    });
}

#[test]
fn slow_store_does_not_multiply_the_head_reads_of_a_large_fleet() {
    run_scenario(create_fleet_topology(), async |simulation| {
        warm_up(&simulation).await;
        let response_delay = Duration::from_millis(600);
        simulation.set_store_faults(StoreFaults { response_delay, ..StoreFaults::default() });
        let read_count = run_load(&simulation, &[], 0).await.head_read_count;
        let max_count = 2 * MAX_SHARED_READ_COUNT + FLEET_SIZE * MAX_FALLBACK_READ_COUNT;
        assert!(read_count < max_count, "{read_count} head reads in the first second");

        warm_up(&simulation).await;
        warm_up(&simulation).await;
        let read_count = run_load(&simulation, &[], 0).await.head_read_count;
        assert!(read_count < 2 * MAX_SHARED_READ_COUNT, "{read_count} head reads in a later second");
    });
}
