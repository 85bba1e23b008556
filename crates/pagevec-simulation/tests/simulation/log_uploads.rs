//! Log objects that the receiving nodes upload during a bulk load.

use std::time::Duration;

use futures::future::join_all;
use futures::join;
use pagevec_catalog::{LOG_UPLOADS_FEATURE, RecoveryError, format_head_copy_key, format_head_key};
use pagevec_simulation::{LabelMode, Topology, run_scenario, set_label_mode};

use super::purges::{contains_marker, generate_marker_rows, wait_for_erasure};
use super::*;

/// Every upsert is a bulk write, and the log remains until a purge.
fn create_topology() -> Topology {
    let mut topology = Topology::default();
    topology.limits.min_upload_bytes = 0;
    topology.limits.min_bulk_write_count = 1;
    topology.indexer.flush_interval = Some(Duration::from_secs(30));
    topology
}

/// Begins a bulk load, and returns a query node that is not the committer.
async fn begin_bulk_load(simulation: &Simulation) -> usize {
    let uploader = choose_other_query_node(find_committer(simulation).await);
    assert!(simulation.get_head(NAME).features.reader.contains(LOG_UPLOADS_FEATURE));
    uploader
}

fn intercept_upload(simulation: &Simulation, uploader: usize) -> impl Future<Output = Interception> + use<> {
    simulation
        .intercept(move |node, access, key| node == uploader && access == Access::Put && is_data_key(key))
}

#[test]
fn concurrent_bulk_writes_begin_a_bulk_load_and_share_swaps() {
    let mut topology = create_topology();
    topology.limits.min_bulk_write_count = 2;
    run_scenario(topology, async |simulation| {
        for id in 0..3 {
            upsert_rows(&simulation, id as usize, id..id + 1).await;
        }
        assert!(simulation.get_head(NAME).features.reader.is_empty());
        for _ in 0..2 {
            let writes = (0..12).map(|index| upsert_rows(&simulation, index as usize % 3, index..index + 4));
            join!(join_all(writes), delete_rows(&simulation, 5..7));
        }
        let head = simulation.get_head(NAME);
        let uploads = head.log.iter().filter(|entry| pagevec_catalog::get_epoch(entry.id) < entry.version);
        assert_eq!(uploads.count(), 12);
        assert!(simulation.get_event_count("commit of several log objects") > 0);
        simulation.assert_readable(NAME).await;
        simulation.wait_until_settled(NAME).await;
        simulation.assert_readable(NAME).await;
        simulation.assert_no_garbage(NAME);
    });
}

#[test]
fn purge_erases_the_object_of_an_uploader_that_died_before_the_commit() {
    run_scenario(create_topology(), async |simulation| {
        let uploader = begin_bulk_load(&simulation).await;
        let write = generate_marker_rows(&simulation, 4..9, 7..8);
        let upload = intercept_upload(&simulation, uploader);
        let restart = async {
            let upload = upload.await;
            simulation.restart_node(uploader);
            upload.resume();
        };
        join!(restart, simulation.write(uploader, NAME, SHAPE, write.clone())).1.unwrap_err();
        simulation.wait_until_ready().await;
        assert!(contains_marker(&simulation));
        simulation.write(uploader, NAME, SHAPE, write).await.unwrap();
        delete_rows(&simulation, 7..8).await;
        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        // The bulk load continues beside the purge.
        let write_rows = async {
            while simulation.get_head(NAME).purge.proof.erased_through_version < version {
                upsert_rows(&simulation, uploader, 10..12).await;
            }
        };
        join!(write_rows, wait_for_erasure(&simulation, version));
        assert!(!contains_marker(&simulation));
        simulation.assert_readable(NAME).await;
    });
}

/// Sends a write of the ids `4..9` to `uploader`, which is paused between its upload and its commit while `interfere` runs.
/// Returns the key of the upload, and the result of the write.
async fn write_with_pause(
    simulation: &Simulation,
    uploader: usize,
    interfere: impl Future<Output = ()>,
) -> (String, pagevec_node::Result<u64>) {
    let upload = intercept_upload(simulation, uploader);
    let pause = async {
        let key = upload.await.key;
        simulation.pause_node(uploader);
        interfere.await;
        simulation.resume_node(uploader);
        key
    };
    join!(pause, simulation.write(uploader, NAME, SHAPE, simulation.generate_upserts(SHAPE, 4..9)))
}

#[test]
fn upload_that_a_purge_has_overtaken_is_deleted_and_its_write_is_committed() {
    run_scenario(create_topology(), async |simulation| {
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let uploader = begin_bulk_load(&simulation).await;
        let purge = async {
            simulation.purge_namespace(choose_other_query_node(uploader), NAME).await.unwrap();
        };
        let (key, result) = write_with_pause(&simulation, uploader, purge).await;
        result.unwrap();
        assert_eq!(simulation.get_event_count("stale log upload"), 1);
        assert_eq!(simulation.get_event_count("committed log upload"), 0);
        assert!(simulation.get_object(&key).is_none());
        assert_eq!(simulation.count_rows(0, NAME, None).await.unwrap(), 6);
    });
}

#[test]
fn upload_for_a_deleted_namespace_is_not_committed_to_its_recreation() {
    run_scenario(create_topology(), async |simulation| {
        let uploader = begin_bulk_load(&simulation).await;
        let recreate = async {
            let other_node = choose_other_query_node(uploader);
            let other_shape = Shape { dimension: 2, ..SHAPE };
            simulation.delete_namespace(other_node, NAME).await.unwrap();
            let write = simulation.generate_upserts(other_shape, 0..2);
            simulation.write(other_node, NAME, other_shape, write).await.unwrap();
        };
        let (_, result) = write_with_pause(&simulation, uploader, recreate).await;
        assert_eq!(result.unwrap_err().code, pagevec_node::ErrorCode::InvalidInput);
        assert_eq!(simulation.get_event_count("stale log upload"), 1);
        simulation.assert_readable(NAME).await;
    });
}

#[test]
fn upload_without_a_new_text_index_is_not_committed() {
    run_scenario(create_topology(), async |simulation| {
        set_label_mode(LabelMode::Unindexed);
        let uploader = begin_bulk_load(&simulation).await;
        let job_id = simulation.get_head(NAME).find_newest_upload_job().unwrap().id;
        let enable_text_indexes = async {
            set_label_mode(LabelMode::Indexed);
            let write = Write::default();
            simulation.write(choose_other_query_node(uploader), NAME, SHAPE, write).await.unwrap();
            assert!(simulation.get_head(NAME).find_job(job_id).is_some());
        };
        write_with_pause(&simulation, uploader, enable_text_indexes).await.1.unwrap();
        assert_eq!(simulation.get_event_count("stale log upload"), 1);
        assert_eq!(simulation.get_event_count("committed log upload"), 0);
        simulation.wait_until_settled(NAME).await;
        simulation.assert_readable(NAME).await;
    });
}

#[test]
fn rollback_of_the_head_its_copy_and_the_marker_across_an_upload_is_detected() {
    run_scenario(create_topology(), async |simulation| {
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let uploader = begin_bulk_load(&simulation).await;
        let keys = [format_head_key(NAME), format_head_copy_key(NAME), format!("created/{NAME}!marker")];
        let objects = keys.each_ref().map(|key| simulation.get_object(key));
        upsert_rows(&simulation, uploader, 4..9).await;
        assert_eq!(simulation.get_event_count("committed log upload"), 1);
        simulation.disable_model();
        for (key, object) in keys.iter().zip(objects) {
            simulation.replace_object(key, object);
        }
        assert!(matches!(simulation.recover_head(NAME, false).await, Err(RecoveryError::DataLoss { .. })));
    });
}
