//! What the proof of a purge must not wait for.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use pagevec_catalog::{get_epoch, get_nonce, parse_artifact_id};
use pagevec_simulation::{Topology, run_scenario};
use tokio::time::{Instant, sleep, timeout};

use super::purges::{contains_marker, generate_marker_rows, wait_for_erasure};
use super::*;

async fn delete_and_purge(simulation: &Simulation, id: u64) -> u64 {
    delete_rows(simulation, id..id + 1).await;
    simulation.purge_namespace(0, NAME).await.unwrap()
}

#[test]
fn lost_machines_are_probed_concurrently_and_three_times_only_for_the_first_proof() {
    /// Three probes of one lost machine.
    const PROBE_DURATION: Duration = Duration::from_secs(8);
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        simulation.lose_node(1);
        sleep(Duration::from_secs(60)).await;
        // The new indexers get no reply to their announcements, so only node 0 will name the first machine.
        for index in INDEXERS {
            simulation.restart_node(index);
        }
        sleep(Duration::from_millis(1)).await;
        [0, 2].into_iter().for_each(|index| simulation.isolate_node(index));
        sleep(Duration::from_secs(8)).await;
        simulation.heal_network();
        sleep(Duration::from_secs(20)).await;
        simulation.lose_node(2);
        sleep(Duration::from_secs(300)).await;
        for expected_range in [PROBE_DURATION..2 * PROBE_DURATION, Duration::ZERO..PROBE_DURATION] {
            let start = Instant::now();
            wait_for_erasure(&simulation, simulation.purge_namespace(0, NAME).await.unwrap()).await;
            assert!(expected_range.contains(&start.elapsed()), "the proof has taken {:?}", start.elapsed());
        }
    });
}

#[test]
fn purges_during_a_collection_share_the_next_one() {
    let mut topology = Topology::default();
    (topology.indexer.max_run_row_count, topology.indexer.gc_grace) = (1000, Duration::from_secs(30));
    run_scenario(topology, async |simulation| {
        simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 0..200, 3..4)).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        let mut versions = Vec::new();
        for id in 0..4 {
            versions.push(delete_and_purge(&simulation, id).await);
            sleep(Duration::from_secs(6)).await;
        }
        let mut proven_versions = BTreeSet::new();
        while proven_versions.last() != versions.last() {
            sleep(Duration::from_secs(1)).await;
            proven_versions.insert(simulation.get_head(NAME).purge.proof.erased_through_version);
        }
        assert_eq!(Vec::from_iter(proven_versions), [0, versions[0], versions[3]]);
        assert!(!contains_marker(&simulation));
    });
}

#[test]
fn purges_during_a_rewrite_cause_no_flush() {
    let mut topology = Topology::default();
    (topology.indexer.max_run_row_count, topology.indexer.flush_interval) =
        (1000, Some(Duration::from_secs(15)));
    run_scenario(topology, async |simulation| {
        simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 0..200, 5..6)).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        delete_rows(&simulation, 0..1).await;
        simulation.wait_until_settled(NAME).await;
        let rewrite = simulation.intercept(|node, access, key| {
            INDEXERS.contains(&node) && access == Access::Put && is_data_key(key)
        });
        let mut version = simulation.purge_namespace(0, NAME).await.unwrap();
        let rewrite = rewrite.await;
        for id in 1..6 {
            version = delete_and_purge(&simulation, id).await;
        }
        sleep(Duration::from_secs(2)).await;
        assert_eq!(simulation.get_head(NAME).log.len(), 5);
        rewrite.resume();
        let start = Instant::now();
        wait_for_erasure(&simulation, version).await;
        assert!(start.elapsed() < Duration::from_secs(10), "the purge has waited for the flush interval");
        assert!(!contains_marker(&simulation));
    });
}

#[test]
fn bulk_deletes_of_a_collection_are_concurrent() {
    let mut topology = Topology::default();
    topology.request_sizes.key_count = 2;
    run_scenario(topology, async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        let [first_deletion, second_deletion] = [(); 2]
            .map(|()| simulation.intercept(|_, access, key| access == Access::Delete && is_data_key(key)));
        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        let first_deletion = first_deletion.await;
        let second_deletion = timeout(Duration::from_millis(100), second_deletion).await;
        assert!(second_deletion.is_ok(), "the second bulk delete waits for the first");
        drop((first_deletion, second_deletion));
        wait_for_erasure(&simulation, version).await;
    });
}

/// A proof waits for every running job, and the publisher commits one at a time.
#[test]
fn compactions_do_not_accumulate_at_the_publisher_during_a_purge() {
    let mut topology = Topology::default();
    // The new rows stay in the root region.
    topology.indexer.merge_threshold = 4.0;
    run_scenario(topology, async |simulation| {
        index_rows(&simulation, 0, 0..100).await;
        // The first key of each job, unless it is a flush. A compaction uploads its run, and then stops in its trial.
        let first_keys = Arc::new(parking_lot::Mutex::new(BTreeMap::new()));
        let block_trial = |_| {
            let (first_keys, observer) = (first_keys.clone(), simulation.clone());
            simulation.intercept(move |node, access, key| {
                let is_upload = INDEXERS.contains(&node) && access == Access::Put;
                let Some(id) = parse_artifact_id(key).filter(|_| is_upload) else { return false };
                let mut first_keys = first_keys.lock();
                let first_key = (first_keys.entry((get_epoch(id), get_nonce(id) >> 32)))
                    .or_insert_with(|| observer.get_head(NAME).log.is_empty().then(|| key.to_owned()));
                first_key.as_ref().is_some_and(|first_key| first_key != key)
            })
        };
        let trials = Vec::from_iter((0..200).map(block_trial));
        let wait_for_flush = async || {
            simulation.wait_until("the log is flushed", || simulation.get_head(NAME).log.is_empty()).await;
            sleep(Duration::from_secs(1)).await;
        };
        let mut version = 0;
        for id in (100..128).step_by(4) {
            upsert_rows(&simulation, 0, id..id + 4).await;
            wait_for_flush().await;
            version = delete_and_purge(&simulation, id).await;
            wait_for_flush().await;
        }
        // Four have a trial permit, and one can have started with the last of them.
        let job_count = first_keys.lock().values().flatten().count();
        assert!((4..=5).contains(&job_count), "{job_count} background jobs have begun");
        drop(trials);
        wait_for_erasure(&simulation, version).await;
    });
}
