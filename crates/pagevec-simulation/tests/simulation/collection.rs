//! Compaction and garbage collection, racing with readers, jobs and deletes.

use std::time::Duration;

use futures::join;
use pagevec_node::ErrorCode;
use pagevec_simulation::{Query, Topology, run_scenario};
use tokio::time::{Instant, sleep, sleep_until};

use super::*;

/// Quickwit 628 and Milvus 30254: collection deleted the objects of a running query.
#[test]
fn query_paused_across_a_compaction_and_its_collection_is_right_or_fails() {
    let mut topology = Topology::default();
    topology.limits.query_timeout = Duration::from_secs(300);
    run_scenario(topology, async |simulation| {
        let reader = choose_other_query_node(find_committer(&simulation).await);
        index_rows(&simulation, 0, 0..40).await;
        simulation.assert_readable(NAME).await;
        let read = simulation
            .intercept(move |node, access, key| node == reader && access == Access::Get && is_data_key(key));
        let replace_objects = async {
            let read = read.await;
            simulation.pause_node(reader);
            index_rows(&simulation, choose_other_query_node(reader), 10..50).await;
            assert!(!simulation.list_objects(NAME).contains_key(&read.key), "the object was not collected");
            simulation.resume_node(reader);
            simulation.get_head(NAME).version
        };
        let (outcome, version) = join!(simulation.query(reader, NAME, Query::exact(10)), replace_objects);
        match outcome {
            Ok(outcome) => assert_eq!(outcome.version, version),
            // The pause has outlasted the deadline of the read.
            Err(error) => assert_eq!(error.code, ErrorCode::StoreUnavailable),
        }
    });
}

#[test]
fn query_that_meets_a_collected_object_restarts_on_the_current_version() {
    run_scenario(Topology::default(), async |simulation| {
        let upload = start_compaction(&simulation).await;
        simulation.assert_readable(NAME).await;
        let run_keys = simulation.list_objects(NAME);
        // Enough interceptions for every read of the query and its hedge.
        let reads = [(); 8].map(|()| {
            let run_keys = run_keys.clone();
            let observer = simulation.clone();
            simulation.intercept(move |node, access, key| {
                let is_uncompacted = count_publications(&observer, PublicationKind::Compaction) == 0;
                node == 0 && access == Access::Get && run_keys.contains_key(key) && is_uncompacted
            })
        });
        let collect_objects = async {
            let [first_read, _other_reads @ ..] = reads;
            let read = first_read.await;
            sleep(Duration::from_millis(200)).await;
            upload.resume();
            simulation
                .wait_until("the run is collected", || !simulation.list_objects(NAME).contains_key(&read.key))
                .await;
        };
        let first_version = simulation.get_head(NAME).version;
        let (outcome, ()) = join!(simulation.query(0, NAME, Query::exact(40)), collect_objects);
        assert!(outcome.unwrap().version > first_version);
    });
}

/// Milvus 40412: attributes were fetched from a later version than the ids.
#[test]
fn lookup_reads_ids_and_rows_from_one_version() {
    run_scenario(Topology::default(), async |simulation| {
        let reader = choose_other_query_node(find_committer(&simulation).await);
        index_rows(&simulation, 0, 0..40).await;
        simulation.assert_readable(NAME).await;
        // The second interception stops the hedge of the read.
        let reads = [(); 2].map(|()| {
            simulation.intercept(move |node, access, key| {
                node == reader && access == Access::Get && is_data_key(key)
            })
        });
        let overwrite_rows = async {
            let _reads = futures::future::join_all(reads).await;
            // The lookup confirms its version while it reads.
            sleep(Duration::from_millis(200)).await;
            let mut write = simulation.generate_upserts(SHAPE, 5..10);
            write.deletes.extend(0..5);
            simulation.write(choose_other_query_node(reader), NAME, SHAPE, write).await.unwrap();
        };
        let (ids, ()) = join!(simulation.look_up(reader, NAME, None, 10), overwrite_rows);
        assert_eq!(ids.unwrap(), Vec::from_iter(0..10));
    });
}

/// Milvus 17625, and Iceberg's position deletes: a compaction restored rows that were deleted while it ran.
#[test]
fn deletes_before_during_and_after_a_compaction_stay_deleted() {
    run_scenario(Topology::default(), async |simulation| {
        let upload = start_compaction(&simulation).await;
        delete_rows(&simulation, 0..3).await;
        upsert_rows(&simulation, 0, 3..5).await;
        simulation.wait_until("the deletes are indexed", || simulation.get_head(NAME).log.is_empty()).await;
        assert_eq!(count_publications(&simulation, PublicationKind::Compaction), 0);
        delete_rows(&simulation, 20..22).await;
        upload.resume();
        let is_compacted = || count_publications(&simulation, PublicationKind::Compaction) > 0;
        simulation.wait_until("the compaction is published", is_compacted).await;
        simulation.assert_readable(NAME).await;
        delete_rows(&simulation, 30..31).await;
        simulation.wait_until_settled(NAME).await;
        restart_all_nodes(&simulation).await;
        simulation.assert_readable(NAME).await;
        assert_eq!(simulation.count_rows(0, NAME, None).await, Ok(34));
    });
}

/// Iceberg and delta-rs: collection removed uploads that were not yet committed.
#[test]
fn collection_spares_the_uploads_of_a_build_and_of_an_import() {
    run_scenario(Topology::default(), async |simulation| {
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        let rows = simulation.generate_upserts(SHAPE, 100..130).upserts;
        simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
        let upload = start_compaction(&simulation).await;
        sleep(Duration::from_secs(10)).await;
        upload.resume();
        simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.count_rows(0, NAME, None).await, Ok(70));
        simulation.assert_no_garbage(NAME);
    });
}

#[test]
fn expired_import_is_revoked_before_its_parts_are_collected() {
    let mut topology = Topology::default();
    topology.limits.job_lifetime = Duration::from_secs(20);
    run_scenario(topology, async |simulation| {
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        let rows = simulation.generate_upserts(SHAPE, 0..30).upserts;
        simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
        let deletion =
            simulation.intercept(|_, access, key| access == Access::Delete && is_data_key(key)).await;
        assert_eq!(
            simulation.commit_import(2, NAME, job_id, 1).await.unwrap_err().code,
            ErrorCode::JobNotFound
        );
        deletion.resume();
        simulation.wait_until_settled(NAME).await;
        assert!(simulation.list_objects(NAME).is_empty());
    });
}

/// Chroma 4972 and 5153: a collector applied a plan that had become stale.
#[test]
fn delayed_deletion_removes_no_later_object() {
    run_scenario(Topology::default(), async |simulation| {
        let deletion = simulation.intercept(|_, access, key| access == Access::Delete && is_data_key(key));
        upsert_rows(&simulation, 0, 0..30).await;
        let deletion = deletion.await;
        simulation.delete_namespace(0, NAME).await.unwrap();
        index_rows(&simulation, 0, 0..30).await;
        deletion.resume();
        restart_all_nodes(&simulation).await;
        simulation.assert_readable(NAME).await;
    });
}

/// wal3's pin race, and Lance 8705: a released pin left files behind.
#[test]
fn export_pins_its_version_until_it_is_released() {
    run_scenario(Topology::default(), async |simulation| {
        let upload = start_compaction(&simulation).await;
        upload.resume();
        let export = simulation.begin_export(0, NAME).await.unwrap();
        index_rows(&simulation, 0, 0..40).await;
        restart_all_nodes(&simulation).await;
        simulation.read_export(NAME, &export).await.unwrap();
        simulation.cancel_job(1, NAME, export.job_id).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        simulation.assert_no_garbage(NAME);
    });
}

/// Milvus 48914: queries failed after every row was deleted and compacted.
#[test]
fn emptied_namespace_answers_and_can_be_refilled() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..100).await;
        delete_rows(&simulation, 0..100).await;
        simulation.wait_until_settled(NAME).await;
        simulation.assert_readable(NAME).await;
        index_rows(&simulation, 0, 50..80).await;
        simulation.assert_readable(NAME).await;
    });
}

/// Lance 9414: serial deletes never caught up.
#[test]
fn collection_deletes_in_bulk() {
    run_scenario(Topology::default(), async |simulation| {
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        for part_index in 0..600 {
            let rows = simulation.generate_upserts(SHAPE, [0]).upserts;
            simulation.put_import_part(0, NAME, (job_id, part_index), SHAPE, &rows).await.unwrap();
        }
        let (start, request_count) = (Instant::now(), simulation.count_data_requests());
        simulation.cancel_job(0, NAME, job_id).await.unwrap();
        simulation.wait_until("1,200 objects are deleted", || simulation.list_objects(NAME).is_empty()).await;
        assert!(
            simulation.count_data_requests() - request_count < 100
                && start.elapsed() < Duration::from_secs(5)
        );
    });
}

#[test]
fn deleted_row_leaves_an_idle_bucket_by_the_erasure_deadline() {
    let mut topology = Topology::default();
    topology.indexer.erasure_deadline = Duration::from_secs(120);
    topology.indexer.max_probe_count = 1024;
    run_scenario(topology.clone(), async |simulation| {
        let vector = [1234.5f32, -2345.25, 3456.75, 4567.125];
        let needle = vector.map(f32::to_le_bytes).concat();
        // The outlier is among the probes, and is a cluster by itself.
        let mut write = simulation.generate_upserts(SHAPE, 0..30);
        write.upserts.get_mut(&7).unwrap().vector = vector.into();
        simulation.write(0, NAME, SHAPE, write).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        index_rows(&simulation, 0, 30..200).await;
        assert!(simulation.contains_bytes(&needle));
        delete_rows(&simulation, 7..8).await;
        let deadline = Instant::now() + topology.indexer.erasure_deadline;
        simulation.wait_until_settled(NAME).await;
        restart_all_nodes(&simulation).await;
        sleep_until(deadline).await;
        assert!(!simulation.contains_bytes(&needle));
    });
}

/// The promise check found an export that could not be released, and so delayed erasure until it expired.
#[test]
fn export_is_registered_only_after_its_pinned_head_is_stored() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        index_rows(&simulation, 0, 0..20).await;
        let swap = simulation.intercept(|_, access, _| access == Access::CopySwap);
        let begin = simulation.call_node(committer, async |node| node.begin_export(&SCOPE).await);
        let (result, ()) = futures::join!(begin, async { simulation.kill_node(swap.await.node) });
        assert!(result.is_err());
        simulation.wait_until("the swap is applied", || !simulation.get_head(NAME).jobs.is_empty()).await;
        simulation.restart_node(committer);
        simulation.wait_until_ready().await;
        let job_id = simulation.get_head(NAME).jobs[0].id;
        let export = simulation.call_node(1, async move |node| node.get_export(&SCOPE, job_id).await);
        simulation.read_export(NAME, &export.await.unwrap()).await.unwrap();
        simulation.call_node(1, async move |node| node.finish_export(&SCOPE, job_id).await).await.unwrap();
        assert!(simulation.get_head(NAME).find_job(job_id).is_none());
    });
}
