//! The erasure proof of a purge beside a node of the same fleet that holds a purged row.

use std::time::Duration;

use futures::{FutureExt, join};
use pagevec_simulation::{Topology, run_scenario};
use tokio::time::{Instant, sleep};

use super::purges::{contains_marker, generate_marker_rows, wait_for_erasure};
use super::*;

/// Deletes and purges the marker row through node `index`, and asserts that no proof follows. Returns the purge's version.
async fn start_blocked_purge(simulation: &Simulation, index: usize) -> u64 {
    simulation.write(index, NAME, SHAPE, Write::from_deletes([7])).await.unwrap();
    let version = simulation.purge_namespace(index, NAME).await.unwrap();
    sleep(Duration::from_secs(600)).await;
    assert!(simulation.get_head(NAME).purge.proof.erased_through_version < version);
    let writers = simulation.call_node(index, async |node| Ok(node.list_foreign_writers().await));
    assert_eq!(writers.await.unwrap().len(), 1);
    version
}

#[test]
fn purge_waits_for_a_paused_committer() {
    // The node resumes, or is replaced. Indexers that start during the pause have never seen its heartbeat.
    for (does_resume, has_new_indexers) in [(true, false), (false, false), (true, true)] {
        run_scenario(Topology::default(), async |simulation| {
            let committer = find_committer(&simulation).await;
            simulation.wait_until_settled(NAME).await;
            let upload = simulation.intercept(move |node, access, key| {
                node == committer && access == Access::Put && is_data_key(key)
            });
            let other = choose_other_query_node(committer);
            let write = simulation.write(other, NAME, SHAPE, generate_marker_rows(&simulation, 7..8, 7..8));
            let (upload, result) = join!(upload.inspect(|_| simulation.pause_node(committer)), write);
            result.unwrap();
            if has_new_indexers {
                sleep(Duration::from_secs(60)).await;
                INDEXERS.for_each(|index| simulation.restart_node(index));
            }
            let version = start_blocked_purge(&simulation, other).await;
            upload.resume();
            sleep(Duration::from_secs(1)).await;
            assert!(contains_marker(&simulation));
            match does_resume {
                true => simulation.resume_node(committer),
                false => simulation.restart_node(committer),
            }
            wait_for_erasure(&simulation, version).await;
            assert!(!contains_marker(&simulation));
        });
    }
}

#[test]
fn purge_waits_for_a_paused_leader() {
    run_scenario(Topology::default(), async |simulation| {
        let upload = simulation.intercept(|node, access, key| {
            INDEXERS.contains(&node) && access == Access::Put && is_data_key(key)
        });
        simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 0..40, 7..8)).await.unwrap();
        let upload = upload.await;
        simulation.pause_node(upload.node);
        let version = start_blocked_purge(&simulation, 0).await;
        simulation.resume_node(upload.node);
        upload.resume();
        wait_for_erasure(&simulation, version).await;
        assert!(!contains_marker(&simulation));
    });
}

#[test]
fn purge_waits_for_the_slow_upload_of_a_cancelled_import() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 20..30).await;
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        let rows = generate_marker_rows(&simulation, 0..9, 7..8).upserts;
        let intercept_upload = || {
            simulation.intercept(|node, access, key| node == 1 && access == Access::Swap && is_data_key(key))
        };
        // The retries are delayed too.
        let (upload, _retries) = (intercept_upload(), Vec::from_iter((0..16).map(|_| intercept_upload())));
        let purge = async {
            let _upload = upload.await;
            simulation.cancel_job(0, NAME, job_id).await.unwrap();
            wait_for_erasure(&simulation, simulation.purge_namespace(0, NAME).await.unwrap()).await;
            Instant::now()
        };
        let put_part = simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows).map(|_| Instant::now());
        let (proof_time, upload_end_time) = join!(purge, put_part);
        assert!(proof_time > upload_end_time, "the proof has preceded the end of the upload");
    });
}

#[test]
fn purge_waits_for_a_paused_node_after_a_rolling_restart() {
    check_purge_after_restarts(|_| Duration::from_secs(60));
}

#[test]
#[should_panic(expected = "the proof has preceded the end of the pause")]
fn purge_waits_for_a_paused_node_after_a_restart_of_all_others_at_once() {
    check_purge_after_restarts(|index| Duration::from_secs(if index == 0 { 60 } else { 0 }));
}

/// Pauses the leader, and restarts each other node after the delay that `get_delay` returns for its index.
fn check_purge_after_restarts(get_delay: fn(usize) -> Duration) {
    run_scenario(Topology::default(), async move |simulation| {
        let upload = simulation.intercept(|node, access, key| {
            INDEXERS.contains(&node) && access == Access::Put && is_data_key(key)
        });
        simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 0..40, 7..8)).await.unwrap();
        let upload = upload.await;
        simulation.pause_node(upload.node);
        for index in QUERY_NODES.chain(INDEXERS).filter(|&index| index != upload.node) {
            sleep(get_delay(index)).await;
            simulation.restart_node(index);
        }
        sleep(Duration::from_secs(60)).await;
        simulation.write(0, NAME, SHAPE, Write::from_deletes([7])).await.unwrap();
        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        sleep(Duration::from_secs(600)).await;
        let erased_version = simulation.get_head(NAME).purge.proof.erased_through_version;
        assert!(erased_version < version, "the proof has preceded the end of the pause");
    });
}

#[test]
#[should_panic(expected = "the silent listener blocks the proof")]
fn purge_ignores_a_silent_listener_at_the_address_of_an_expired_node() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        simulation.pause_node(INDEXERS.start);
        sleep(Duration::from_secs(60)).await;
        let _listener = simulation.replace_with_silent_listener(INDEXERS.start);
        simulation.write(0, NAME, SHAPE, Write::from_deletes([7])).await.unwrap();
        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        sleep(Duration::from_secs(600)).await;
        let erased_version = simulation.get_head(NAME).purge.proof.erased_through_version;
        assert!(erased_version >= version, "the silent listener blocks the proof");
    });
}
