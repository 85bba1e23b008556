//! What a purge reports for deleted namespaces and versioned buckets, and the listing that follows its proof.

use std::time::Duration;

use pagevec_node::{ErrorCode, PurgeStatus, Result};
use pagevec_simulation::{StoreFaults, Topology, run_scenario};
use tokio::time::{Instant, sleep, sleep_until};

use super::purges::{contains_marker, generate_marker_rows, upload_after_purge, wait_for_erasure};
use super::*;

const MINUTE: Duration = Duration::from_secs(60);
/// The default of an hour exceeds the timeout of a scenario.
const RELISTING_DELAY: Duration = Duration::from_secs(900);

fn create_relisting_topology() -> Topology {
    let mut topology = Topology::default();
    assert_eq!(topology.indexer.purge_relisting_delay, 60 * MINUTE);
    topology.indexer.purge_relisting_delay = RELISTING_DELAY;
    topology
}

async fn get_purge_status(simulation: &Simulation) -> Result<PurgeStatus> {
    simulation.call_node(2, async |node| node.get_retention_service().get_purge_status(NAME).await).await
}

async fn index_marker_rows(simulation: &Simulation) {
    simulation.write(0, NAME, SHAPE, generate_marker_rows(simulation, 0..40, 7..8)).await.unwrap();
    simulation.wait_until_settled(NAME).await;
}

/// Purges, and returns the status once the indexers have no further work.
async fn run_purge(simulation: &Simulation) -> PurgeStatus {
    let version = simulation.purge_namespace(1, NAME).await.unwrap();
    simulation.wait_until_settled(NAME).await;
    let status = get_purge_status(simulation).await.unwrap();
    assert_eq!(status.requested_version, version);
    assert_eq!(status.finish_time_ms.is_some(), status.erased_through_version == version, "{status:?}");
    status
}

#[test]
fn deleted_namespace_gets_a_proof_that_outlasts_restarts_and_its_recreation() {
    let mut topology = Topology::default();
    topology.indexer.gc_grace = Duration::from_secs(10);
    run_scenario(topology, async |simulation| {
        index_marker_rows(&simulation).await;
        assert!(run_purge(&simulation).await.finish_time_ms.is_some());
        simulation.delete_namespace(0, NAME).await.unwrap();
        let version = simulation.purge_namespace(1, NAME).await.unwrap();
        assert_eq!(get_purge_status(&simulation).await.unwrap().finish_time_ms, None);
        assert!(contains_marker(&simulation));
        restart_all_nodes(&simulation).await;
        wait_for_erasure(&simulation, version).await;
        assert!(simulation.list_objects(NAME).is_empty() && !contains_marker(&simulation));
        assert!(simulation.get_head(NAME).schema.is_none());
        let status = get_purge_status(&simulation).await.unwrap();
        assert!(status.finish_time_ms.is_some());
        upsert_rows(&simulation, 0, 0..5).await;
        restart_all_nodes(&simulation).await;
        assert_eq!(get_purge_status(&simulation).await.unwrap(), status);
    });
}

#[test]
fn purge_of_a_deleted_namespace_keeps_the_rows_of_its_recreation() {
    run_scenario(Topology::default(), async |simulation| {
        index_marker_rows(&simulation).await;
        simulation.delete_namespace(0, NAME).await.unwrap();
        let version = simulation.purge_namespace(1, NAME).await.unwrap();
        upsert_rows(&simulation, 0, 6..9).await;
        wait_for_erasure(&simulation, version).await;
        assert!(!contains_marker(&simulation));
        assert_eq!(simulation.look_up(1, NAME, None, 10).await.unwrap(), [6, 7, 8]);
    });
}

#[test]
fn snapshot_of_a_repeated_deletion_blocks_the_proof_until_it_expires() {
    run_scenario(Topology::default(), async |simulation| {
        upsert_rows(&simulation, 0, 0..5).await;
        simulation.delete_namespace_without_key(0, NAME).await.unwrap();
        index_marker_rows(&simulation).await;
        let deletion_version = simulation.delete_namespace_without_key(0, NAME).await.unwrap();
        let status = run_purge(&simulation).await;
        assert!(contains_marker(&simulation) && status.erased_through_version < deletion_version);
        assert_eq!(status.blocking_snapshot_names, [format!("deleted-{deletion_version}")]);
        for index in INDEXERS {
            simulation.restart_node_with(index, |config| config.indexer.erasure_deadline = MINUTE);
        }
        wait_for_erasure(&simulation, status.requested_version).await;
        assert!(simulation.list_objects(NAME).is_empty());
    });
}

#[test]
fn name_with_only_an_uncommitted_import_gets_a_proof_and_an_unused_name_does_not() {
    run_scenario(Topology::default(), async |simulation| {
        assert_eq!(simulation.purge_namespace(0, NAME).await.unwrap_err().code, ErrorCode::NamespaceNotFound);
        assert_eq!(get_purge_status(&simulation).await.unwrap_err().code, ErrorCode::NamespaceNotFound);
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        let rows = generate_marker_rows(&simulation, 0..9, 7..8).upserts;
        simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
        let status = run_purge(&simulation).await;
        assert!(contains_marker(&simulation) && status.finish_time_ms.is_none());
        assert_eq!(status.blocking_import_ids, [job_id]);
        simulation.cancel_job(0, NAME, job_id).await.unwrap();
        wait_for_erasure(&simulation, status.requested_version).await;
        assert!(simulation.list_objects(NAME).is_empty());
    });
}

#[test]
fn bucket_that_becomes_versioned_during_a_purge_gets_no_proof() {
    const MARKER_KEY: &str = "cluster/versioned";
    let mut topology = Topology::default();
    topology.indexer.gc_grace = Duration::from_secs(10);
    run_scenario(topology, async |simulation| {
        index_marker_rows(&simulation).await;
        let proven_version = run_purge(&simulation).await.requested_version;
        delete_rows(&simulation, 7..8).await;
        let declare_versioning = async {
            sleep(Duration::from_secs(8)).await;
            simulation.replace_object(MARKER_KEY, Some("".into()));
        };
        let (status, ()) = futures::join!(run_purge(&simulation), declare_versioning);
        assert_eq!(status.erased_through_version, proven_version);
        assert!(status.bucket_retention.is_some() && !contains_marker(&simulation));
        assert_no_store_request(&simulation, MINUTE).await;

        simulation.replace_object(MARKER_KEY, None);
        let status = run_purge(&simulation).await;
        assert!(status.bucket_retention.is_none() && status.finish_time_ms.is_some());
    });
}

/// Waits for the scans of the heads that follow a change of the membership, and then observes the store for `duration`.
async fn assert_no_store_request(simulation: &Simulation, duration: Duration) {
    sleep(5 * MINUTE).await;
    let request_count = simulation.count_data_requests();
    sleep(duration).await;
    assert_eq!(simulation.count_data_requests(), request_count, "an idle namespace caused store requests");
}

#[test]
fn late_upload_is_deleted_by_the_second_listing_without_other_requests() {
    for (has_restart, is_deleted) in [(false, false), (true, false), (true, true)] {
        run_scenario(create_relisting_topology(), async move |simulation| {
            upsert_rows(&simulation, 0, 0..5).await;
            simulation.wait_until_settled(NAME).await;
            let upload = simulation.intercept(|_, access, key| access == Access::Put && is_data_key(key));
            let fail_upload = async {
                let mut upload = upload.await;
                upload.fail_response();
                upload
            };
            let (upload, ()) = futures::join!(fail_upload, index_marker_rows(&simulation));
            match is_deleted {
                true => simulation.delete_namespace(0, NAME).await.unwrap(),
                false => delete_rows(&simulation, 7..8).await,
            };
            run_purge(&simulation).await;
            let relisting_time = Instant::now() + RELISTING_DELAY;
            assert!(!contains_marker(&simulation));
            if has_restart {
                restart_all_nodes(&simulation).await;
            }
            assert_no_store_request(&simulation, 7 * MINUTE).await;
            upload.resume();
            sleep_until(relisting_time - MINUTE).await;
            assert!(contains_marker(&simulation));
            sleep_until(relisting_time + MINUTE).await;
            assert!(!contains_marker(&simulation), "the late upload has outlasted the second listing");
            assert_no_store_request(&simulation, RELISTING_DELAY).await;
        });
    }
}

#[test]
fn second_listing_is_repeated_if_its_leader_dies_before_the_deletion() {
    run_scenario(create_relisting_topology(), async |simulation| {
        simulation.restart_node(upload_after_purge(&simulation).await);
        let is_deletion = |_, access, key: &str| access == Access::Delete && is_data_key(key);
        let failing_requests = Some((is_deletion as _, Duration::from_millis(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        sleep(RELISTING_DELAY + 3 * MINUTE).await;
        assert!(contains_marker(&simulation) && simulation.get_head(NAME).find_maintenance_job().is_some());
        INDEXERS.for_each(|index| simulation.kill_node(index));
        simulation.set_store_faults(StoreFaults::default());
        restart_indexers(&simulation).await;
        simulation.wait_until_settled(NAME).await;
        assert!(!contains_marker(&simulation) && !simulation.get_head(NAME).purge.needs_relisting);
    });
}
