//! The copy of a head is deleted or rolled back, so that two swaps can succeed from one version.

use std::time::Duration;

use bytes::Bytes;
use pagevec_catalog::{Recovery, RecoveryError, format_head_copy_key, format_head_key, make_artifact_id};
use pagevec_node::{ErrorCode, ImportStatus};
use pagevec_serving::state::find_import_commit;
use pagevec_simulation::{StoreFaults, Topology, run_scenario};
use tokio::time::{sleep, timeout};

use super::head_loss::create_query_topology;
use super::import_order::upload_import;
use super::*;

/// Counts the rows without a check against the model.
pub(super) async fn request_count(simulation: &Simulation, index: usize) -> Result<u64, ErrorCode> {
    let result = simulation.call_node(index, async |node| node.count(&SCOPE, None).await).await;
    result.map(|outcome| outcome.count).map_err(|error| error.code)
}

/// Deletes the row `id` without a check against the model, and returns the version.
async fn request_delete(simulation: &Simulation, index: usize, id: u64) -> Result<u64, ErrorCode> {
    let request = Write::from_deletes([id]).create_request(SHAPE);
    let result = simulation.call_node(index, async |node| node.write(&SCOPE, request).await).await;
    result.map(|outcome| outcome.version).map_err(|error| error.code)
}

fn is_head_swap(_: usize, access: Access, key: &str) -> bool {
    access == Access::Swap && key == format_head_key(NAME)
}

fn follows_copy_swap(node: usize, access: Access, key: &str) -> bool {
    is_head_swap(node, access, key) || (access == Access::Put && key.starts_with("created/"))
}

/// Leaves version 1 with 4 rows in the head. Node `reader` has served version 2 with 5 rows, which only the lost copy
/// held. The other nodes are restarted.
async fn lose_served_version(
    simulation: &Arc<Simulation>,
    reader: usize,
    is_deleted: bool,
    is_failing: fn(usize, Access, &str) -> bool,
) {
    let copy_key = format_head_copy_key(NAME);
    upsert_rows(simulation, 0, 0..4).await;
    let old_copy = simulation.get_object(&copy_key).filter(|_| !is_deleted);
    let failing_requests = Some((is_failing, Duration::from_millis(30)));
    simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
    simulation.write(0, NAME, SHAPE, simulation.generate_upserts(SHAPE, [50])).await.unwrap_err();
    assert_eq!(simulation.count_rows(reader, NAME, None).await, Ok(5));
    let other_nodes = || QUERY_NODES.filter(|&index| index != reader);
    other_nodes().for_each(|index| simulation.kill_node(index));
    // A retry of `reader` that outlasts the fault would store version 2.
    let mut request_count = 0;
    while request_count < simulation.count_data_requests() {
        request_count = simulation.count_data_requests();
        sleep(Duration::from_secs(2)).await;
    }
    simulation.disable_model();
    simulation.replace_object(&copy_key, old_copy);
    simulation.set_store_faults(StoreFaults::default());
    other_nodes().for_each(|index| simulation.restart_node(index));
    sleep(Duration::from_secs(10)).await;
}

#[test]
fn query_includes_a_delete_that_reuses_the_version_of_a_lost_copy() {
    for (reader, is_deleted) in QUERY_NODES.flat_map(|index| [(index, false), (index, true)]) {
        run_scenario(create_query_topology(), async |simulation| {
            lose_served_version(&simulation, reader, is_deleted, follows_copy_swap).await;
            let key = format!("created/{NAME}!marker");
            let marker_version = unseal::<u64>(&key, &simulation.get_object(&key).unwrap());
            assert_eq!(marker_version, Ok(1), "the lost version has reached the marker");
            simulation.pause_node(reader);
            assert_eq!(request_delete(&simulation, choose_other_query_node(reader), 0).await, Ok(2));
            simulation.resume_node(reader);
            assert_eq!(request_count(&simulation, reader).await, Ok(3));
        });
    }
}

#[test]
fn marker_keeps_a_commit_from_replacing_a_served_version_of_a_lost_copy() {
    for is_deleted in [false, true] {
        run_scenario(create_query_topology(), async |simulation| {
            lose_served_version(&simulation, 0, is_deleted, is_head_swap).await;
            simulation.pause_node(0);
            assert_eq!(request_delete(&simulation, 1, 0).await, Err(ErrorCode::HeadLost));
        });
    }
}

/// The node cannot exclude that version 2 was acknowledged, and that the head was rolled back too.
#[test]
#[should_panic(expected = "the loss of the copy fails a query: HeadLost")]
fn queries_continue_after_the_loss_of_a_version_that_only_the_copy_held() {
    run_scenario(create_query_topology(), async |simulation| {
        lose_served_version(&simulation, 0, true, is_head_swap).await;
        request_count(&simulation, 0).await.expect("the loss of the copy fails a query");
    });
}

const LEADER: usize = QUERY_NODES.end;

/// The term of the only indexer lasts for a grace period after each flush.
fn create_leader_topology() -> Topology {
    let mut topology = Topology::default();
    topology.roles.truncate(LEADER + 1);
    topology.indexer.gc_grace = Duration::from_secs(8);
    topology
}

/// Flushes the row 20, and has every later request fail that follows the swap of the copy.
async fn stop_commits_during_term(simulation: &Simulation) {
    upsert_rows(simulation, 0, 20..21).await;
    simulation.wait_until("the log is flushed", || simulation.get_head(NAME).log.is_empty()).await;
    sleep(Duration::from_millis(200)).await;
    fail_requests_after_copy_swap(simulation);
}

fn fail_requests_after_copy_swap(simulation: &Simulation) {
    let failing_requests = Some((follows_copy_swap as _, Duration::from_secs(30)));
    simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
}

/// Deletes the copy, and then the rows `0..delete_count` in one version each, while the leader is paused.
async fn replace_uncompleted_version(simulation: &Arc<Simulation>, delete_count: u64) {
    simulation.pause_node(LEADER);
    QUERY_NODES.for_each(|index| simulation.kill_node(index));
    sleep(Duration::from_millis(100)).await;
    simulation.disable_model();
    simulation.replace_object(&format_head_copy_key(NAME), None);
    simulation.set_store_faults(StoreFaults::default());
    QUERY_NODES.for_each(|index| simulation.restart_node(index));
    while request_count(simulation, 0).await.is_err() {
        sleep(Duration::from_millis(100)).await;
    }
    for id in 0..delete_count {
        request_delete(simulation, 0, id).await.unwrap();
    }
    simulation.resume_node(LEADER);
    sleep(Duration::from_secs(120)).await;
}

#[test]
fn flush_keeps_a_delete_that_reuses_the_version_of_a_lost_copy() {
    for delete_count in 1..=3 {
        run_scenario(create_leader_topology(), async move |simulation| {
            index_rows(&simulation, 0, 0..20).await;
            stop_commits_during_term(&simulation).await;
            let write = simulation.write(0, NAME, SHAPE, simulation.generate_upserts(SHAPE, 50..60));
            timeout(Duration::from_secs(12), write).await.unwrap_err();
            replace_uncompleted_version(&simulation, delete_count).await;
            assert_eq!(request_count(&simulation, 0).await, Ok(21 - delete_count));
        });
    }
}

#[test]
fn collection_keeps_the_log_whose_flush_was_lost_with_the_copy() {
    for (fault_seconds, delete_count) in [(34, 1), (38, 2), (42, 2)] {
        run_scenario(create_leader_topology(), async move |simulation| {
            index_rows(&simulation, 0, 0..20).await;
            let observer = simulation.clone();
            let publication = simulation.intercept(move |_, access, _| {
                let head = observer.get_head(NAME);
                access == Access::CopySwap && head.find_maintenance_job().is_some() && !head.log.is_empty()
            });
            upsert_rows(&simulation, 0, 20..30).await;
            publication.await.resume();
            fail_requests_after_copy_swap(&simulation);
            sleep(Duration::from_secs(fault_seconds)).await;
            replace_uncompleted_version(&simulation, delete_count).await;
            restart_all_nodes(&simulation).await;
            assert_eq!(request_count(&simulation, 0).await, Ok(30 - delete_count));
        });
    }
}

#[test]
fn snapshot_whose_release_was_lost_with_the_copy_keeps_its_objects_and_blocks_a_purge() {
    for fault_seconds in [12, 18] {
        run_scenario(create_leader_topology(), async move |simulation| {
            index_rows(&simulation, 0, 0..20).await;
            simulation.create_snapshot(0, NAME, "hold").await.unwrap();
            let pinned_keys = simulation.list_objects(NAME).into_keys();
            upsert_rows(&simulation, 0, 0..20).await;
            let purge_version = simulation.purge_namespace(0, NAME).await.unwrap();
            simulation.wait_until_settled(NAME).await;
            stop_commits_during_term(&simulation).await;
            let release = simulation.release_snapshot(0, NAME, "hold");
            timeout(Duration::from_secs(fault_seconds), release).await.unwrap_err();
            replace_uncompleted_version(&simulation, 2).await;

            let objects = simulation.list_objects(NAME);
            let deleted_keys = Vec::from_iter(pinned_keys.filter(|key| !objects.contains_key(key)));
            assert!(deleted_keys.is_empty(), "objects of the snapshot are deleted: {deleted_keys:?}");
            let description = simulation.call_node(0, async |node| node.describe_namespace(&SCOPE).await);
            let purge = description.await.unwrap().purge;
            assert!(purge.erased_through_version < purge_version, "{purge:?}");
            assert_eq!(purge.blocking_snapshot_names, ["hold"]);
        });
    }
}

#[test]
fn repeated_upload_keeps_the_part_of_an_import_whose_cancellation_was_lost_with_the_copy() {
    run_scenario(create_leader_topology(), async |simulation| {
        index_rows(&simulation, 0, 0..20).await;
        simulation.pause_node(LEADER);
        let rows = simulation.generate_upserts(SHAPE, 20..30).upserts;
        let job_id = upload_import(&simulation, &[&rows]).await;
        let upload = simulation.intercept(|_, access, key| access == Access::Swap && is_data_key(key));
        let commit_and_cancel = async {
            let _upload = upload.await;
            simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
            fail_requests_after_copy_swap(&simulation);
            timeout(Duration::from_secs(1), simulation.cancel_job(0, NAME, job_id)).await.unwrap_err();
        };
        _ = futures::join!(simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows), commit_and_cancel);
        replace_uncompleted_version(&simulation, 1).await;
        assert_eq!(request_count(&simulation, 0).await, Ok(29));
    });
}

#[test]
fn resumed_import_returns_no_job_that_only_the_copy_holds() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..4).await;
        fail_requests_after_copy_swap(&simulation);
        for _ in 0..2 {
            let request = simulation
                .call_node(0, async |node| node.begin_import(&SCOPE, Default::default(), Some(1)).await);
            let code = request.await.unwrap_err().code;
            assert!(matches!(code, ErrorCode::OutcomeUnknown | ErrorCode::StoreUnavailable), "{code:?}");
        }
    });
}

#[test]
fn first_writes_succeed_while_listings_take_seconds() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..4).await;
        restart_all_nodes(&simulation).await;
        // More than all attempts of both writes send.
        for _ in 0..5000 {
            let listing =
                simulation.intercept(|_, access, key| access == Access::List && key.contains("/n-"));
            tokio::spawn(async {
                let _request = listing.await;
                sleep(Duration::from_secs(4)).await;
            });
        }
        for name in [NAME, "other"] {
            simulation.write(0, name, SHAPE, simulation.generate_upserts(SHAPE, [9])).await.unwrap();
        }
    });
}

#[test]
fn delayed_recovery_replaces_no_newer_head() {
    for is_interrupted in [false, true] {
        run_scenario(create_query_topology(), async |simulation| {
            let (key, copy_key) = (format_head_key(NAME), format_head_copy_key(NAME));
            upsert_rows(&simulation, 0, 0..4).await;
            delete_rows(&simulation, 0..1).await;
            let (old_copy, head) = (simulation.get_object(&copy_key), simulation.replace_object(&key, None));
            let [copy_swap, head_swap] = [Access::CopySwap, Access::Swap].map(|expected| {
                simulation.intercept(move |node, access, _| node == QUERY_NODES.end && access == expected)
            });
            let commit_and_roll_back = async {
                let request = copy_swap.await;
                simulation.replace_object(&key, head);
                delete_rows(&simulation, 1..2).await;
                simulation.disable_model();
                simulation.replace_object(&copy_key, old_copy);
                request.resume();
                let request = head_swap.await;
                if !is_interrupted {
                    request.resume();
                    std::future::pending::<()>().await;
                }
            };
            tokio::select! {
                biased;
                result = simulation.recover_head(NAME, false) => assert_eq!(result, Err(RecoveryError::Conflict)),
                () = commit_and_roll_back => {
                    let expected = RecoveryError::UnconfirmedVersion { source_version: 3 };
                    assert_eq!(simulation.recover_head(NAME, false).await, Err(expected));
                    simulation.recover_head(NAME, true).await.unwrap();
                }
            }
            for index in QUERY_NODES {
                assert_eq!(request_count(&simulation, index).await, Ok(2));
            }
            request_delete(&simulation, 0, 2).await.unwrap();
        });
    }
}

#[test]
fn marker_reveals_the_rollback_of_a_namespace_deletion_also_after_a_backfill() {
    for has_backfill in [false, true] {
        run_scenario(create_query_topology(), async |simulation| {
            let key = format_head_key(NAME);
            upsert_rows(&simulation, 0, 0..4).await;
            let old_head = simulation.get_object(&key);
            delete_rows(&simulation, 0..1).await;
            simulation.delete_namespace(0, NAME).await.unwrap();
            if has_backfill {
                simulation.replace_object("created/!complete", None).unwrap();
                simulation.write(0, "other", SHAPE, simulation.generate_upserts(SHAPE, [0])).await.unwrap();
            }
            simulation.replace_object(&key, old_head);
            simulation.replace_object(&format_head_copy_key(NAME), None);
            restart_all_nodes(&simulation).await;
            assert_eq!(request_count(&simulation, 0).await, Err(ErrorCode::HeadLost));
        });
    }
}

#[test]
fn first_write_after_a_restart_notices_a_rollback_of_both_objects() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..4).await;
        let old_objects =
            [format_head_key(NAME), format_head_copy_key(NAME), format!("created/{NAME}!marker")]
                .map(|key| (simulation.get_object(&key), key));
        delete_rows(&simulation, 0..1).await;
        delete_rows(&simulation, 1..2).await;
        for (bytes, key) in old_objects {
            simulation.replace_object(&key, bytes);
        }
        restart_all_nodes(&simulation).await;
        assert_eq!(request_delete(&simulation, 0, 2).await, Err(ErrorCode::HeadLost));
    });
}

/// Without a listing, the node cannot tell the two cases apart.
#[test]
fn denied_listings_refuse_only_a_first_write_and_hide_no_rollback() {
    for is_rolled_back in [false, true] {
        let topology = Topology { roles: vec![pagevec_node::Role::Query], ..Topology::default() };
        run_scenario(topology, async move |simulation| {
            let set_denial = |is_denied: bool| {
                let is_listing = |_, access, key: &str| access == Access::List && key.contains("/n-");
                let denied_requests = is_denied.then_some((0, is_listing as _));
                simulation.set_store_faults(StoreFaults { denied_requests, ..StoreFaults::default() });
            };
            upsert_rows(&simulation, 0, 0..4).await;
            let old_objects =
                [format_head_key(NAME), format_head_copy_key(NAME), format!("created/{NAME}!marker")]
                    .map(|key| (simulation.get_object(&key), key));
            set_denial(true);
            delete_rows(&simulation, 0..1).await;
            delete_rows(&simulation, 1..2).await;
            for (bytes, key) in old_objects.into_iter().filter(|_| is_rolled_back) {
                simulation.replace_object(&key, bytes);
            }
            restart_all_nodes(&simulation).await;
            let error = simulation.write(0, NAME, SHAPE, Write::from_deletes([2])).await.unwrap_err();
            assert!(error.code == ErrorCode::StoreUnavailable && error.message.contains("403"), "{error:?}");
            if !is_rolled_back {
                assert_eq!(request_count(&simulation, 0).await, Ok(2));
            }
            set_denial(false);
            let code = request_delete(&simulation, 0, 2).await.err();
            assert_eq!(code, is_rolled_back.then_some(ErrorCode::HeadLost));
        });
    }
}

#[test]
fn listing_reports_a_head_that_is_rolled_back_to_its_tombstone() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..1).await;
        simulation.delete_namespace(0, NAME).await.unwrap();
        sleep(Duration::from_secs(1)).await;
        let old_head = simulation.get_object(&format_head_key(NAME));
        let is_deletion = |_, access, _: &str| access == Access::Delete;
        let failing_requests = Some((is_deletion as _, Duration::from_millis(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        upsert_rows(&simulation, 0, 0..1).await;
        upsert_rows(&simulation, 0, 1..2).await;
        simulation.replace_object(&format_head_key(NAME), old_head);
        let page = simulation.call_node(0, async |node| node.list_namespaces("", None, 10).await).await;
        assert_eq!(page.unwrap().errors[NAME].code, ErrorCode::HeadLost);
    });
}

#[test]
fn recovery_refuses_a_committed_import_with_a_missing_object() {
    run_scenario(Topology::default(), async |simulation| {
        let job_id = upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, 0..4).upserts]).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        for key in [0, 1].map(|part| format_part_key(NAME, make_artifact_id(job_id, 0), part)) {
            let (bytes, source_version) =
                (simulation.replace_object(&key, None), simulation.get_head(NAME).version);
            let expected = RecoveryError::MissingObject { source_version, key: key.clone() };
            assert_eq!(simulation.recover_head(NAME, true).await, Err(expected));
            simulation.replace_object(&key, bytes);
        }
        simulation.recover_head(NAME, false).await.unwrap();
    });
}

/// Recovers from `old_head` without a copy, and discards the later versions.
async fn recover_old_head(simulation: &Simulation, old_head: Option<Bytes>) -> Recovery {
    simulation.disable_model();
    simulation.replace_object(&format_head_key(NAME), old_head);
    simulation.replace_object(&format_head_copy_key(NAME), None);
    simulation.recover_head(NAME, true).await.unwrap()
}

/// Restarts the indexers, which must then publish the import.
async fn assert_import_is_published(simulation: &Arc<Simulation>, job_id: u64) {
    INDEXERS.for_each(|index| simulation.restart_node(index));
    sleep(Duration::from_secs(300)).await;
    let status = simulation.call_node(0, async move |node| node.get_import(&SCOPE, job_id).await).await;
    assert!(matches!(status, Ok(ImportStatus::Done { .. })), "{status:?}");
}

#[test]
fn recovered_import_replaces_a_row_that_a_discarded_version_has_deleted() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..100).await;
        let job_id =
            upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, 99..101).upserts]).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        // The build waits for the flush of this write, which then includes the delete.
        upsert_rows(&simulation, 0, 99..100).await;
        simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        let old_head = simulation.get_object(&format_head_key(NAME));
        delete_rows(&simulation, 99..100).await;
        let is_deletion = |_, access, _: &str| access == Access::Delete;
        let failing_requests = Some((is_deletion as _, Duration::from_millis(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        INDEXERS.for_each(|index| simulation.restart_node(index));
        let is_published = || simulation.get_head(NAME).find_import_version(job_id).is_some();
        simulation.wait_until("the import is published", is_published).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        sleep(Duration::from_secs(10)).await;

        assert!(recover_old_head(&simulation, old_head).await.cancelled_import_ids.is_empty());
        assert_import_is_published(&simulation, job_id).await;
        assert_eq!(request_count(&simulation, 0).await, Ok(101));
    });
}

#[test]
fn recovered_additive_import_does_not_conflict_with_a_later_write() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..100).await;
        let job_id =
            upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, 99..101).upserts]).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        upsert_rows(&simulation, 0, 99..100).await;
        simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        delete_rows(&simulation, 99..100).await;
        INDEXERS.for_each(|index| simulation.restart_node(index));
        while !find_import_commit(&simulation.get_head(NAME), job_id).unwrap().is_additive {
            sleep(Duration::from_millis(10)).await;
        }
        INDEXERS.for_each(|index| simulation.kill_node(index));
        sleep(Duration::from_secs(10)).await;

        recover_old_head(&simulation, simulation.get_object(&format_head_key(NAME))).await;
        assert_import_is_published(&simulation, job_id).await;
        assert_eq!(request_count(&simulation, 0).await, Ok(100));
    });
}

#[test]
fn recovery_cancels_an_upload_only_if_it_may_discard_a_version() {
    run_scenario(create_query_topology(), async |simulation| {
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        assert!(simulation.recover_head(NAME, true).await.unwrap().cancelled_import_ids.is_empty());
        let old_head = simulation.get_object(&format_head_key(NAME));
        let rows = simulation.generate_upserts(SHAPE, 0..4).upserts;
        simulation.put_import_part(0, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
        assert_eq!(recover_old_head(&simulation, old_head).await.cancelled_import_ids, [job_id]);
        let status = simulation.call_node(0, async move |node| node.get_import(&SCOPE, job_id).await).await;
        assert_eq!(status.unwrap_err().code, ErrorCode::JobNotFound);
    });
}

#[test]
fn consecutive_recoveries_have_increasing_versions() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..4).await;
        let mut version = simulation.recover_head(NAME, false).await.unwrap().version;
        let mut old_heads = Vec::new();
        for id in 0..3 {
            delete_rows(&simulation, id..id + 1).await;
            old_heads.push((simulation.get_object(&format_head_key(NAME)), 3 - id));
        }
        for (old_head, row_count) in old_heads {
            let recovery = recover_old_head(&simulation, old_head).await;
            assert!(recovery.version > version, "{recovery:?} follows version {version}");
            assert_eq!(request_count(&simulation, 0).await, Ok(row_count));
            version = recovery.version;
        }
    });
}

#[test]
fn consecutive_recoveries_have_increasing_versions_although_the_marker_cannot_be_written() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..4).await;
        let mut version = simulation.recover_head(NAME, false).await.unwrap().version;
        delete_rows(&simulation, 0..1).await;
        let old_head = simulation.get_object(&format_head_key(NAME));
        let is_marker_write = |_, access, key: &str| access != Access::Get && key.starts_with("created/");
        let failing_requests = Some((is_marker_write as _, Duration::from_millis(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        for _ in 0..3 {
            let recovery = recover_old_head(&simulation, old_head.clone()).await;
            assert!(recovery.version > version, "{recovery:?} follows version {version}");
            assert_eq!(request_count(&simulation, 0).await, Ok(3));
            version = recovery.version;
        }
    });
}

#[test]
fn recovery_reports_its_result_although_the_marker_cannot_be_written() {
    run_scenario(create_query_topology(), async |simulation| {
        upsert_rows(&simulation, 0, 0..4).await;
        let is_marker_write = |_, access, key: &str| access != Access::Get && key.starts_with("created/");
        let failing_requests = Some((is_marker_write as _, Duration::from_millis(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        let recovery = simulation.recover_head(NAME, false).await.unwrap();
        assert_eq!(recovery.version, simulation.get_head(NAME).version);
    });
}
