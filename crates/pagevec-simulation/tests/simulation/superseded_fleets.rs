//! The uploads and the pending work of a fleet after the promotion of another one.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use futures::join;
use pagevec_node::ErrorCode;
use pagevec_simulation::StoreFaults;
use tokio::time::{Instant, sleep, timeout};

use super::import_order::upload_import;
use super::purges::{contains_marker, freeze_machine, generate_marker_rows, wait_for_erasure};
use super::standby::{NEW_NODES, NEW_QUERY_NODE, OLD_NODES, assert_write_is_refused, run_with_standby};
use super::*;

/// Stands for a node of a release that never confirms that it has stopped writing.
struct EarlierReleaseNode {
    heartbeat_key: String,
    /// The objects with the marker row, as they were before the purge.
    uploads: Vec<(String, Option<Bytes>)>,
}

impl EarlierReleaseNode {
    /// Indexes the marker row on the old fleet, kills that and promotes the new one.
    async fn supersede_fleet(simulation: &Arc<Simulation>) -> Self {
        simulation.write(0, NAME, SHAPE, generate_marker_rows(simulation, 0..40, 7..8)).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        simulation.start_standby_fleet().await;
        OLD_NODES.for_each(|index| simulation.kill_node(index));
        let heartbeat_key = simulation.list_keys("nodes/").pop().unwrap();
        let read_object = |key: String| (key.clone(), simulation.get_object(&key));
        let uploads = simulation.list_objects(NAME).into_keys().map(read_object).collect();
        simulation.promote_fleet(NEW_QUERY_NODE).await.unwrap();
        Self { heartbeat_key, uploads }
    }

    async fn run_and_upload(&self, simulation: &Simulation) {
        for round in 0..30_u8 {
            simulation.replace_object(&self.heartbeat_key, Some(vec![round].into()));
            sleep(Duration::from_secs(5)).await;
        }
        for (key, bytes) in &self.uploads {
            simulation.replace_object(key, bytes.clone());
        }
        assert!(contains_marker(simulation));
        simulation.replace_object(&self.heartbeat_key, None);
    }
}

async fn delete_and_purge(simulation: &Simulation, index: usize) -> u64 {
    simulation.delete_namespace(index, NAME).await.unwrap();
    simulation.purge_namespace(index, NAME).await.unwrap()
}

#[test]
fn purge_waits_for_a_superseded_node_that_can_still_upload() {
    run_with_standby(async |simulation| {
        let old_node = EarlierReleaseNode::supersede_fleet(&simulation).await;
        let version = delete_and_purge(&simulation, NEW_QUERY_NODE).await;
        old_node.run_and_upload(&simulation).await;
        assert_eq!(simulation.get_head(NAME).purge.proof.erased_through_version, 0);
        let writers =
            simulation.call_node(NEW_QUERY_NODE, async |node| Ok(node.list_foreign_writers().await));
        assert_eq!(writers.await.unwrap().len(), 1);
        wait_for_erasure(&simulation, version).await;
        assert!(!contains_marker(&simulation));
    });
}

#[test]
fn uploads_of_a_superseded_node_that_resumes_after_the_proof_are_deleted() {
    run_with_standby(async |simulation| {
        let old_node = EarlierReleaseNode::supersede_fleet(&simulation).await;
        wait_for_erasure(&simulation, delete_and_purge(&simulation, NEW_QUERY_NODE).await).await;
        old_node.run_and_upload(&simulation).await;
        sleep(Duration::from_secs(90)).await;
        assert!(!contains_marker(&simulation));
        assert_eq!(simulation.list_keys("nodes/").iter().filter(|key| !key.contains('!')).count(), 0);
    });
}

/// Stops an old indexer with `stop_node` in the upload of the marker row, and then purges that row through a new fleet.
/// Returns the indexer, its upload and the version of the purge.
async fn purge_during_old_upload(
    simulation: &Arc<Simulation>,
    stop_node: fn(&Simulation, usize),
    promotion_delay: Duration,
) -> (usize, impl FnOnce() + use<>, u64) {
    simulation.start_standby_fleet().await;
    let upload = simulation
        .intercept(|node, access, key| INDEXERS.contains(&node) && access == Access::Put && is_data_key(key));
    simulation.write(0, NAME, SHAPE, generate_marker_rows(simulation, 0..40, 7..8)).await.unwrap();
    let upload = upload.await;
    stop_node(simulation, upload.node);
    sleep(promotion_delay).await;
    simulation.promote_fleet(NEW_QUERY_NODE).await.unwrap();
    (upload.node, || upload.resume(), delete_and_purge(simulation, NEW_QUERY_NODE).await)
}

#[test]
fn purge_waits_for_a_paused_node_of_a_superseded_fleet() {
    // After 60 s, the old fleet has deleted the heartbeat of the node.
    for promotion_delay in [0, 60].map(Duration::from_secs) {
        run_with_standby(async |simulation| {
            let (indexer, resume_upload, version) =
                purge_during_old_upload(&simulation, Simulation::pause_node, promotion_delay).await;
            sleep(Duration::from_secs(600)).await;
            assert_eq!(simulation.get_head(NAME).purge.proof.erased_through_version, 0);
            resume_upload();
            sleep(Duration::from_secs(1)).await;
            assert!(contains_marker(&simulation));
            simulation.restart_node(indexer);
            wait_for_erasure(&simulation, version).await;
            assert!(!contains_marker(&simulation));
        });
    }
}

#[test]
fn uploads_of_a_frozen_superseded_node_that_stops_without_a_heartbeat_are_deleted() {
    run_with_standby(async |simulation| {
        let (indexer, resume_upload, version) =
            purge_during_old_upload(&simulation, freeze_machine, Duration::ZERO).await;
        wait_for_erasure(&simulation, version).await;
        sleep(Duration::from_secs(120)).await;
        resume_upload();
        sleep(Duration::from_secs(1)).await;
        assert!(contains_marker(&simulation));
        simulation.kill_node(indexer);
        simulation.heal_network();
        sleep(Duration::from_secs(90)).await;
        assert!(!contains_marker(&simulation));
    });
}

#[test]
fn running_fleet_that_only_reads_blocks_no_proof() {
    run_with_standby(async |simulation| {
        simulation.start_standby_fleet().await;
        for index in [0, NEW_QUERY_NODE, 0] {
            simulation.promote_fleet(index).await.unwrap();
            simulation
                .write(index, NAME, SHAPE, generate_marker_rows(&simulation, 0..9, 7..8))
                .await
                .unwrap();
            wait_for_erasure(&simulation, delete_and_purge(&simulation, index).await).await;
            assert!(!contains_marker(&simulation));
        }
    });
}

#[test]
fn superseded_fleet_deletes_the_log_object_of_a_refused_write() {
    for is_first_write in [true, false] {
        run_with_standby(async |simulation| {
            if !is_first_write {
                index_rows(&simulation, 0, 20..30).await;
            }
            simulation.start_standby_fleet().await;
            // Only the old fleet can delete the object.
            NEW_NODES.skip(QUERY_NODES.end).for_each(|index| simulation.kill_node(index));
            let upload = simulation.intercept(|_, access, key| access == Access::Put && is_data_key(key));
            let promote = async {
                if is_first_write {
                    simulation.promote_fleet(NEW_QUERY_NODE).await.unwrap();
                }
                let _upload = upload.await;
                OLD_NODES.for_each(|index| simulation.pause_node(index));
                simulation.promote_fleet(NEW_QUERY_NODE).await.unwrap();
                OLD_NODES.for_each(|index| simulation.resume_node(index));
            };
            let write = async {
                sleep(Duration::from_millis(500)).await;
                simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 0..9, 7..8)).await
            };
            let (result, promotion) = join!(write, timeout(Duration::from_secs(60), promote));
            assert!(promotion.is_ok(), "the old fleet has stored no log object");
            assert_eq!(result.unwrap_err().code, ErrorCode::Standby);
            sleep(Duration::from_secs(5)).await;
            assert!(!contains_marker(&simulation), "is_first_write is {is_first_write}");
        });
    }
}

#[test]
fn fleet_that_is_promoted_again_continues_the_work_of_the_other_one() {
    run_with_standby(async |simulation| {
        simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 0..40, 7..8)).await.unwrap();
        simulation.start_standby_fleet().await;
        let job_id = upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, 40..60).upserts]).await;
        simulation.promote_fleet(NEW_QUERY_NODE).await.unwrap();
        sleep(Duration::from_secs(100)).await;
        let upload = simulation.intercept(|_, access, key| access == Access::Put && is_data_key(key));
        simulation.commit_import(NEW_QUERY_NODE, NAME, job_id, 1).await.unwrap();
        let upload = upload.await;
        simulation.pause_node(upload.node);
        drop(upload);
        simulation.write(NEW_QUERY_NODE, NAME, SHAPE, Write::from_deletes(7..8)).await.unwrap();
        let version = simulation.purge_namespace(NEW_QUERY_NODE, NAME).await.unwrap();
        NEW_NODES.for_each(|index| simulation.kill_node(index));
        simulation.promote_fleet(0).await.unwrap();
        wait_for_erasure(&simulation, version).await;
        assert_eq!(simulation.count_rows(0, NAME, None).await.unwrap(), 59);
    });
}

#[test]
fn node_that_creates_a_namespace_after_a_promotion_commits_nothing_further() {
    run_with_standby(async |simulation| {
        simulation.start_standby_fleet().await;
        let creation = simulation.intercept(|_, access, _| access == Access::Swap);
        let promote = async {
            let _creation = creation.await;
            assert_eq!(simulation.promote_fleet(NEW_QUERY_NODE).await.unwrap(), 0);
        };
        let _ = join!(simulation.write(0, NAME, SHAPE, simulation.generate_upserts(SHAPE, 0..9)), promote);
        join_all(OLD_NODES.map(|index| assert_write_is_refused(&simulation, index, NAME))).await;
        simulation
            .wait_until("the new fleet has indexed the rows", || simulation.get_head(NAME).index.is_some())
            .await;
    });
}

#[test]
fn busy_fleet_with_a_lower_store_latency_cannot_starve_the_fence() {
    run_with_standby(async |simulation| {
        index_rows(&simulation, 0, 0..40).await;
        simulation.start_standby_fleet().await;
        let slow_node = Some((NEW_QUERY_NODE, Duration::from_millis(300)));
        simulation.set_store_faults(StoreFaults { slow_node, ..StoreFaults::default() });
        let write_until_refused = async |index| {
            while simulation.write(index, NAME, SHAPE, simulation.generate_upserts(SHAPE, 0..1)).await.is_ok()
            {
            }
        };
        let promote = async {
            sleep(Duration::from_secs(1)).await;
            let start = Instant::now();
            simulation.promote_fleet(NEW_QUERY_NODE).await.unwrap();
            assert!(start.elapsed() < Duration::from_secs(15), "the promotion took {:?}", start.elapsed());
        };
        join!(join_all(QUERY_NODES.map(write_until_refused)), promote);
    });
}
