//! Objects that no head has ever referenced, and maintenance that meets an unexpected bucket state.

use std::time::Duration;

use futures::join;
use pagevec_catalog::{Receipts, format_head_key, format_part_key, get_epoch, parse_artifact_id};
use pagevec_simulation::{StoreFaults, Topology, run_scenario};
use pagevec_storage::seal;
use tokio::time::sleep;

use super::*;

const ERASURE_DEADLINE: Duration = Duration::from_secs(200);

/// Kills the committer while it uploads the log object of a write of `ids`, and returns the stopped upload.
async fn abandon_log_upload(simulation: &Arc<Simulation>, committer: usize, ids: Range<u64>) -> Interception {
    let upload = simulation
        .intercept(move |node, access, key| node == committer && access == Access::Put && is_data_key(key));
    let write = simulation.write(committer, NAME, SHAPE, simulation.generate_upserts(SHAPE, ids));
    restart_sender(simulation, upload, write).await
}

/// Restarts the node that sends `upload` for `request`, and returns the stopped upload.
async fn restart_sender<T>(
    simulation: &Arc<Simulation>,
    upload: impl Future<Output = Interception>,
    request: impl Future<Output = pagevec_node::Result<T>>,
) -> Interception {
    let restart = async {
        let upload = upload.await;
        simulation.restart_node(upload.node);
        upload
    };
    let (upload, result) = join!(restart, request);
    assert!(result.is_err());
    simulation.wait_until_ready().await;
    upload
}

#[test]
fn uncommitted_log_object_with_the_epoch_of_the_maintenance_job_is_collected() {
    run_scenario(Topology::default(), async |simulation| {
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let committer = find_committer(&simulation).await;
        let key = abandon_log_upload(&simulation, committer, 3..6).await.key;
        simulation.wait_until("the log object is stored", || simulation.get_object(&key).is_some()).await;
        simulation.restart_node(INDEXERS.start);
        let epoch = get_epoch(parse_artifact_id(&key).unwrap());
        simulation
            .wait_until("the term begins", || simulation.get_head(NAME).find_job(epoch).is_some())
            .await;
        simulation.wait_until_settled(NAME).await;
        simulation.assert_no_garbage(NAME);
    });
}

#[test]
fn log_objects_of_a_failed_first_write_are_collected() {
    run_scenario(Topology::default(), async |simulation| {
        let is_swap = |_, access, _: &str| access == Access::Swap;
        let failing_requests = Some((is_swap as _, Duration::ZERO));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        simulation.write(0, NAME, SHAPE, simulation.generate_upserts(SHAPE, 0..3)).await.unwrap_err();
        sleep(Duration::from_secs(5)).await;
        assert!(!simulation.list_objects(NAME).is_empty());
        simulation.set_store_faults(StoreFaults::default());
        simulation.wait_until("no object remains", || simulation.list_objects(NAME).is_empty()).await;
        assert!(simulation.get_head(NAME).schema.is_none());
    });
}

/// Lets the upload that `abandon_upload` returns take effect after the namespace has settled.
fn check_late_upload_is_erased(abandon_upload: impl AsyncFn(&Arc<Simulation>) -> Interception + Sync) {
    let mut topology = Topology::default();
    topology.indexer.erasure_deadline = ERASURE_DEADLINE;
    run_scenario(topology, async |simulation| {
        let upload = abandon_upload(&simulation).await;
        let (key, deadline) = (upload.key.clone(), sleep(ERASURE_DEADLINE));
        simulation.wait_until_settled(NAME).await;
        upload.resume();
        simulation.wait_until("the upload is stored", || simulation.get_object(&key).is_some()).await;
        restart_all_nodes(&simulation).await;
        deadline.await;
        simulation.assert_no_garbage(NAME);
        assert_eq!(simulation.get_head(NAME).maintenance_due_ms, None);
    });
}

#[test]
fn late_upload_to_a_deleted_namespace_is_erased() {
    check_late_upload_is_erased(async |simulation| {
        let upload = abandon_log_upload(simulation, find_committer(simulation).await, 4..9).await;
        simulation.delete_namespace(1, NAME).await.unwrap();
        upload
    });
}

#[test]
fn late_upload_of_a_deleted_row_is_erased() {
    check_late_upload_is_erased(async |simulation| {
        let upload = abandon_log_upload(simulation, find_committer(simulation).await, 4..9).await;
        upsert_rows(simulation, 1, 4..9).await;
        delete_rows(simulation, 4..9).await;
        upload
    });
}

#[test]
fn late_part_of_a_cancelled_import_is_erased() {
    check_late_upload_is_erased(async |simulation| {
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        let rows = simulation.generate_upserts(SHAPE, 0..7).upserts;
        let upload = simulation.intercept(|_, access, key| access == Access::Swap && is_data_key(key));
        let request = simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows);
        let upload = restart_sender(simulation, upload, request).await;
        simulation.cancel_job(0, NAME, job_id).await.unwrap();
        upload
    });
}

#[test]
fn collection_pass_from_before_a_head_recovery_deletes_nothing() {
    let mut topology = Topology::default();
    topology.indexer.gc_grace = Duration::from_secs(8);
    run_scenario(topology, async |simulation| {
        index_rows(&simulation, 0, 0..21).await;
        let (mut head, objects) = (simulation.get_head(NAME), simulation.list_objects(NAME));
        upsert_rows(&simulation, 0, 21..22).await;
        let listing =
            simulation.intercept(|_, access, key| access == Access::List && key.ends_with(NAME)).await;
        // The model does not follow a recovery, so no later swap may take effect.
        let _swaps = [(); 200]
            .map(|()| simulation.intercept(|_, access, _| matches!(access, Access::Swap | Access::CopySwap)));
        (head.version, head.maintenance_due_ms) = (head.version + 1_000_000, Some(0));
        let key = format_head_key(NAME);
        simulation.replace_object(&key, Some(seal(&key, &(head, Receipts::default()))));
        let list_missing_keys =
            || Vec::from_iter(objects.keys().filter(|key| simulation.get_object(key).is_none()));
        assert!(list_missing_keys().is_empty(), "the recovered version is incomplete");
        listing.resume();
        sleep(Duration::from_secs(5)).await;
        assert!(list_missing_keys().is_empty(), "{:?} were deleted", list_missing_keys());
    });
}

#[test]
fn missing_or_corrupt_validation_set_is_drawn_again() {
    for bytes in [None, Some("not an envelope".into())] {
        run_scenario(Topology::default(), async |simulation| {
            index_rows(&simulation, 0, 0..26).await;
            let validation_set_id = simulation.get_head(NAME).index.unwrap().validation_set_id;
            simulation.replace_object(&format_part_key(NAME, validation_set_id, 0), bytes.clone()).unwrap();
            index_rows(&simulation, 0, 26..28).await;
            assert!(simulation.get_head(NAME).publications.back().unwrap().probe_count > 0);
            simulation.assert_no_garbage(NAME);
        });
    }
}
