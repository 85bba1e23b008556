//! What a purge must wait for. Each scenario searches the bytes of all objects when the proof advances.

use std::time::Duration;

use futures::FutureExt;
use pagevec_simulation::{StoreFaults, Topology, run_scenario};
use tokio::time::{Instant, sleep, sleep_until};

use super::import_order::{ROWS_PART, block_reads, fail_flushes, stop_import_publication, upload_import};
use super::retention::index_marker_row;
use super::*;

pub(super) const MARKER_VECTOR: [f32; 4] = [0.375, -811.5, 92.25, 7013.125];

pub(super) fn contains_marker(simulation: &Simulation) -> bool {
    let message_pack = MARKER_VECTOR.map(|value| [&[0xca], &value.to_be_bytes()[..]].concat()).concat();
    simulation.contains_bytes(&MARKER_VECTOR.map(f32::to_le_bytes).concat())
        || simulation.contains_bytes(&message_pack)
}

fn get_erased_version(simulation: &Simulation) -> u64 {
    simulation.get_head(NAME).purge.proof.erased_through_version
}

pub(super) async fn wait_for_erasure(simulation: &Simulation, version: u64) {
    simulation.wait_until("the purge is complete", || get_erased_version(simulation) >= version).await;
}

/// Returns an upsert of `ids`. The rows `marker_ids` have [`MARKER_VECTOR`], and only they are in group 1.
pub(super) fn generate_marker_rows(
    simulation: &Simulation,
    ids: Range<u64>,
    marker_ids: Range<u64>,
) -> Write {
    let mut write = simulation.generate_upserts(SHAPE, ids);
    for (id, row) in &mut write.upserts {
        row.group = marker_ids.contains(id).into();
        if row.group == 1 {
            row.vector = MARKER_VECTOR.into();
        }
    }
    write
}

#[test]
fn purge_erases_imported_rows_that_a_filter_deleted_during_their_publication() {
    run_scenario(Topology::default(), async |simulation| {
        upsert_rows(&simulation, 0, 0..5).await;
        let rows = generate_marker_rows(&simulation, 0..40, 7..8).upserts;
        let job_id = upload_import(&simulation, &[&rows]).await;
        let publication = stop_import_publication(&simulation, job_id).await;
        let write = Write { deleted_group: Some(1), ..Write::default() };
        simulation.write(0, NAME, SHAPE, write).await.unwrap();
        // The flush of the filter begins before the publication, and ends after it.
        let flush = simulation.intercept(|node, access, key| {
            INDEXERS.contains(&node) && access == Access::Put && is_data_key(key)
        });
        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        let flush = flush.await;
        drop(publication);
        let is_published = || !simulation.get_head(NAME).finished_imports.is_empty();
        simulation.wait_until("the import is published", is_published).await;
        assert_eq!(simulation.get_head(NAME).log.len(), 2);
        flush.resume();
        wait_for_erasure(&simulation, version).await;
        assert!(!contains_marker(&simulation));
    });
}

#[test]
fn purge_names_an_uncommitted_import_and_completes_after_its_cancellation() {
    run_scenario(Topology::default(), async |simulation| {
        let write = generate_marker_rows(&simulation, 0..40, 7..8);
        let job_id = upload_import(&simulation, &[&write.upserts]).await;
        simulation.write(0, NAME, SHAPE, write).await.unwrap();
        let delete_version = delete_rows(&simulation, 7..8).await;
        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert!(contains_marker(&simulation) && get_erased_version(&simulation) < delete_version);
        let description = simulation.call_node(2, async |node| node.describe_namespace(&SCOPE).await);
        assert_eq!(description.await.unwrap().purge.blocking_import_ids, [job_id]);
        simulation.cancel_job(1, NAME, job_id).await.unwrap();
        wait_for_erasure(&simulation, version).await;
        assert!(!contains_marker(&simulation));
    });
}

#[test]
fn purge_names_a_later_snapshot_with_rows_that_an_earlier_import_overwrites() {
    run_scenario(Topology::default(), async |simulation| {
        let marker = index_marker_row(&simulation, 7).await;
        let job_id = upload_import(&simulation, &[&simulation.generate_upserts(SHAPE, 0..20).upserts]).await;
        let blocked_reads = block_reads(&simulation, job_id, ROWS_PART);
        simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
        let version = simulation.purge_namespace(0, NAME).await.unwrap();
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        drop(blocked_reads);
        simulation.wait_until_settled(NAME).await;
        assert!(simulation.contains_bytes(&marker) && get_erased_version(&simulation) < version);
        simulation.release_snapshot(0, NAME, "hold").await.unwrap();
        wait_for_erasure(&simulation, version).await;
        assert!(!simulation.contains_bytes(&marker));
    });
}

#[test]
fn proofs_advance_while_purges_keep_arriving() {
    let mut topology = Topology::default();
    topology.indexer.max_run_row_count = 1000;
    run_scenario(topology, async |simulation| {
        simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 0..900, 40..41)).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        let mut versions = Vec::new();
        while versions.get(40).is_none_or(|&version| get_erased_version(&simulation) < version) {
            let id = versions.len() as u64;
            assert!(id < 150, "the proof has stayed at version {}", get_erased_version(&simulation));
            delete_rows(&simulation, id..id + 1).await;
            versions.push(simulation.purge_namespace(1, NAME).await.unwrap());
            sleep(Duration::from_millis(20)).await;
        }
        assert!(!contains_marker(&simulation));
    });
}

#[test]
fn no_basis_or_splitter_keeps_the_vector_of_purged_duplicates() {
    for (min_basis_row_count, max_run_row_count) in [(16, 1000), (1000, 100)] {
        let mut topology = Topology::default();
        topology.indexer =
            pagevec_node::IndexerConfig { min_basis_row_count, max_run_row_count, ..topology.indexer };
        run_scenario(topology, async |simulation| {
            let mut rows = generate_marker_rows(&simulation, 0..400, 0..220).upserts;
            // A median that is far from the other rows would not become the center of a basis.
            for (_, row) in rows.range_mut(220..) {
                row.vector =
                    row.vector.iter().zip(MARKER_VECTOR).map(|(value, offset)| value + offset).collect();
            }
            let job_id = upload_import(&simulation, &[&rows]).await;
            simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
            simulation.wait_until_settled(NAME).await;
            delete_rows(&simulation, 0..220).await;
            wait_for_erasure(&simulation, simulation.purge_namespace(0, NAME).await.unwrap()).await;
            assert!(!contains_marker(&simulation));
        });
    }
}

/// Returns the least distance from [`MARKER_VECTOR`] to a center in any stored splitter.
pub(super) fn measure_center_distance(simulation: &Simulation) -> f32 {
    #[derive(serde::Deserialize)]
    struct Frame {
        center: Vec<f32>,
        gain: f32,
    }
    #[derive(serde::Deserialize)]
    struct Model {
        centroids: Vec<f32>,
    }
    #[derive(serde::Deserialize)]
    struct Splitter {
        frame: Frame,
        model: Model,
    }
    let mut distances = Vec::new();
    for key in simulation.list_objects(NAME).keys() {
        let Ok(Splitter { frame, model }) = unseal(key, &simulation.get_object(key).unwrap()) else {
            continue;
        };
        for centroid in model.centroids.chunks(4).chain([&[0.0; 4][..]]) {
            let compute_offset =
                |axis: usize| frame.center[axis] + centroid[axis] / frame.gain - MARKER_VECTOR[axis];
            distances.push((0..4).map(|axis| compute_offset(axis).powi(2)).sum::<f32>().sqrt());
        }
    }
    distances.into_iter().reduce(f32::min).expect("the namespace has a splitter")
}

#[test]
fn no_splitter_keeps_the_vector_of_purged_copies_with_additive_noise() {
    let mut topology = Topology::default();
    topology.indexer.max_run_row_count = 100;
    run_scenario(topology, async |simulation| {
        let mut rows = simulation.generate_upserts(SHAPE, 0..400).upserts;
        for (_, row) in rows.range_mut(..220) {
            row.vector =
                row.vector.iter().zip(MARKER_VECTOR).map(|(noise, value)| value + 0.01 * noise).collect();
        }
        let job_id = upload_import(&simulation, &[&rows]).await;
        simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert!(measure_center_distance(&simulation) < 1.0);
        delete_rows(&simulation, 0..220).await;
        // The runs with the copies are gone before the purge.
        simulation.wait_until_settled(NAME).await;
        wait_for_erasure(&simulation, simulation.purge_namespace(0, NAME).await.unwrap()).await;
        let distance = measure_center_distance(&simulation);
        assert!(distance > 1000.0, "a center is {distance} from the purged vector");

        // A purge without further deletes changes no splitter, and later rows are still partitioned.
        let manifest_id = simulation.get_head(NAME).get_manifest_id();
        wait_for_erasure(&simulation, simulation.purge_namespace(0, NAME).await.unwrap()).await;
        assert_eq!(simulation.get_head(NAME).get_manifest_id(), manifest_id);
        upsert_rows(&simulation, 0, 400..700).await;
        simulation.wait_until_settled(NAME).await;
    });
}

const ERASURE_DEADLINE: Duration = Duration::from_secs(400);

/// Waits for a purge, or else for the erasure deadline of a delete at `delete_time`, across a restart.
async fn wait_for_purge_or_deadline(simulation: &Arc<Simulation>, has_purge: bool, delete_time: Instant) {
    if has_purge {
        return wait_for_erasure(simulation, simulation.purge_namespace(0, NAME).await.unwrap()).await;
    }
    simulation.wait_until_settled(NAME).await;
    restart_all_nodes(simulation).await;
    sleep_until(delete_time + ERASURE_DEADLINE).await;
}

#[test]
fn splitter_loses_the_mean_of_deleted_copies_by_the_erasure_deadline() {
    for has_later_deletes in [false, true] {
        let mut topology = Topology::default();
        (topology.indexer.max_run_row_count, topology.indexer.erasure_deadline) = (100, ERASURE_DEADLINE);
        run_scenario(topology, async move |simulation| {
            let mut rows = simulation.generate_upserts(SHAPE, 0..400).upserts;
            for (_, row) in rows.range_mut(..220) {
                row.vector =
                    row.vector.iter().zip(MARKER_VECTOR).map(|(noise, value)| value + 0.01 * noise).collect();
            }
            let job_id = upload_import(&simulation, &[&rows]).await;
            simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
            simulation.wait_until_settled(NAME).await;
            let delete_time = Instant::now();
            delete_rows(&simulation, 0..220).await;
            simulation.wait_until_settled(NAME).await;
            assert!(measure_center_distance(&simulation) < 1.0);
            for id in (220..229).filter(|_| has_later_deletes) {
                sleep(ERASURE_DEADLINE / 14).await;
                delete_rows(&simulation, id..id + 1).await;
            }
            wait_for_purge_or_deadline(&simulation, false, delete_time).await;
            let distance = measure_center_distance(&simulation);
            assert!(distance > 1000.0, "a center is {distance} from the deleted vector");
        });
    }
}

/// Returns the least distance from `vector` to the center of a basis in any object.
fn measure_basis_distance(simulation: &Simulation, vector: &[f32]) -> f32 {
    list_basis_distances(simulation, vector).into_iter().reduce(f32::min).expect("the namespace has a basis")
}

fn list_basis_distances(simulation: &Simulation, vector: &[f32]) -> Vec<f32> {
    const CENTER_FIELD: &[u8] = b"\x83\xa6center\xc5";
    let mut distances = Vec::new();
    for key in simulation.list_objects(NAME).keys() {
        let bytes = simulation.get_object(key).unwrap();
        for start in (0..bytes.len()).filter(|&start| bytes[start..].starts_with(CENTER_FIELD)) {
            let center = bytes[start + CENTER_FIELD.len() + 2..].as_chunks().0.iter();
            let offsets = center.zip(vector).map(|(bytes, value)| f32::from_le_bytes(*bytes) - value);
            distances.push(offsets.map(|offset| offset * offset).sum::<f32>().sqrt());
        }
    }
    distances
}

/// The copies differ by too much to count as one vector. The namespace grows before their deletion, so that other runs
/// inherit the basis, and none of those has a delete.
#[test]
fn basis_loses_the_mean_of_deleted_copies_with_additive_noise() {
    let shape = BASIS_SHAPE;
    for (has_purge, is_overwrite) in [(true, false), (false, false), (true, true), (false, true)] {
        let mut topology = Topology::default();
        (topology.indexer.max_run_row_count, topology.indexer.erasure_deadline) = (400, ERASURE_DEADLINE);
        topology.indexer.min_basis_row_count = 16;
        run_scenario(topology, async move |simulation| {
            let (write, vector, norm) = generate_noisy_copies(&simulation, 200, 110);
            for write in [write, simulation.generate_upserts(shape, 200..900)] {
                simulation.write(0, NAME, shape, write).await.unwrap();
                simulation.wait_until_settled(NAME).await;
            }
            assert!(measure_basis_distance(&simulation, &vector) < 0.15 * norm);
            let delete_time = Instant::now();
            for ids in [0..40, 40..80, 80..110] {
                let write = if is_overwrite {
                    simulation.generate_upserts(shape, ids)
                } else {
                    Write::from_deletes(ids)
                };
                simulation.write(0, NAME, shape, write).await.unwrap();
                simulation.wait_until_settled(NAME).await;
            }
            wait_for_purge_or_deadline(&simulation, has_purge, delete_time).await;
            let distance = measure_basis_distance(&simulation, &vector) / norm;
            assert!(distance > 0.8, "a basis is {distance} of its norm from the deleted vector");
            simulation.assert_readable(NAME).await;
        });
    }
}

const BASIS_SHAPE: Shape = Shape { dimension: 64, ..SHAPE };

/// Returns the rows `0..row_count`, of which `0..copy_count` are noisy copies of one vector, with that vector and its norm.
fn generate_noisy_copies(simulation: &Simulation, row_count: u64, copy_count: u64) -> (Write, Vec<f32>, f32) {
    let vector = simulation.generate_upserts(BASIS_SHAPE, [0]).upserts[&0].vector.to_vec();
    let norm = vector.iter().map(|value| value * value).sum::<f32>().sqrt();
    let mut write = simulation.generate_upserts(BASIS_SHAPE, 0..row_count);
    for (_, row) in write.upserts.range_mut(..copy_count) {
        row.vector = row.vector.iter().zip(&vector).map(|(noise, value)| value + 0.1 * noise).collect();
    }
    (write, vector, norm)
}

#[test]
fn basis_loses_the_mean_of_purged_copies_that_are_a_minority_beside_equal_rows() {
    let mut topology = Topology::default();
    (topology.indexer.max_run_row_count, topology.indexer.min_basis_row_count) = (1000, 16);
    run_scenario(topology, async |simulation| {
        let (mut write, vector, norm) = generate_noisy_copies(&simulation, 800, 110);
        let common_vector = write.upserts[&200].vector.clone();
        write.upserts.range_mut(200..).for_each(|(_, row)| row.vector = common_vector.clone());
        for write in [write, Write::from_deletes(0..110)] {
            simulation.write(0, NAME, BASIS_SHAPE, write).await.unwrap();
            simulation.wait_until_settled(NAME).await;
        }
        wait_for_erasure(&simulation, simulation.purge_namespace(0, NAME).await.unwrap()).await;
        let distance = measure_basis_distance(&simulation, &vector) / norm;
        assert!(distance > 0.8, "a basis is {distance} of its norm from the deleted vector");
    });
}

/// The copies are under a third of all rows, so their purge keeps the basis that their import has trained.
#[test]
fn basis_of_hundreds_of_runs_is_not_centered_on_a_minority_of_imported_copies() {
    let mut topology = Topology::default();
    (topology.indexer.max_run_row_count, topology.indexer.min_basis_row_count) = (20, 16);
    run_scenario(topology, async |simulation| {
        let (write, vector, norm) = generate_noisy_copies(&simulation, 4900, 1200);
        for ids in [1200..1350, 1350..4900, 0..1200] {
            let rows = write.upserts.range(ids).map(|(id, row)| (*id, row.clone())).collect();
            let job_id = simulation.begin_import(0, NAME, BASIS_SHAPE).await.unwrap();
            simulation.put_import_part(1, NAME, (job_id, 0), BASIS_SHAPE, &rows).await.unwrap();
            simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
            simulation.wait_until_settled(NAME).await;
        }
        simulation.write(0, NAME, BASIS_SHAPE, Write::from_deletes(0..1200)).await.unwrap();
        wait_for_erasure(&simulation, simulation.purge_namespace(0, NAME).await.unwrap()).await;
        assert_eq!(simulation.get_event_count("trained basis"), 2);
        let distance = measure_basis_distance(&simulation, &vector) / norm;
        // A quarter of a sample moves its median to about 0.5, and half of it to under 0.1.
        assert!(distance > 0.35, "a basis is {distance} of its norm from the deleted vector");
    });
}

#[test]
fn purge_refits_a_splitter_although_a_run_without_deletes_is_lost() {
    for bytes in [None, Some("not a run".into())] {
        let mut topology = Topology::default();
        (topology.indexer.max_region_child_count, topology.indexer.max_probe_count) = (4, 1);
        run_scenario(topology, async |simulation| {
            simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 0..2000, 7..8)).await.unwrap();
            simulation.wait_until_settled(NAME).await;
            delete_rows(&simulation, 10..25).await;
            simulation.wait_until_settled(NAME).await;
            // The recall check of the next flush shows which runs the only validation query reads.
            let read_keys = Arc::new(parking_lot::Mutex::new(Vec::new()));
            let shared_keys = read_keys.clone();
            drop(simulation.intercept(move |node, access, key| {
                shared_keys
                    .lock()
                    .extend((INDEXERS.contains(&node) && access == Access::Get).then(|| key.to_owned()));
                false
            }));
            delete_rows(&simulation, 7..8).await;
            simulation.wait_until_settled(NAME).await;
            let runs = read_manifest(&simulation).runs;
            let purged_runs = runs.iter().filter(|run| run.deletes.get_oldest_version().is_some());
            let regions = Vec::from_iter(purged_runs.map(|run| &run.region));
            let siblings = runs.iter().filter(|run| {
                !regions.contains(&&run.region) && regions.iter().any(|region| region[0] == run.region[0])
            });
            let mut keys = siblings.map(|run| format_part_key(NAME, run.id, 0));
            let key = keys.find(|key| !read_keys.lock().contains(key)).unwrap();
            // The model rejects a version with a lost object.
            simulation.disable_model();
            simulation.replace_object(&key, bytes.clone());
            let version = simulation.purge_namespace(0, NAME).await.unwrap();
            sleep(Duration::from_secs(60)).await;
            let description = simulation.call_node(2, async |node| node.describe_namespace(&SCOPE).await);
            assert_eq!(description.await.unwrap().purge.erased_through_version, version);
            assert!(read_keys.lock().contains(&key) && !contains_marker(&simulation));
        });
    }
}

#[test]
fn no_run_inherits_the_basis_of_a_cancelled_import() {
    let mut topology = Topology::default();
    (topology.indexer.max_run_row_count, topology.indexer.min_basis_row_count) = (1000, 16);
    topology.indexer.gc_grace = Duration::from_secs(8);
    run_scenario(topology, async |simulation| {
        let write_rows = async |ids| {
            simulation
                .write(0, NAME, BASIS_SHAPE, simulation.generate_upserts(BASIS_SHAPE, ids))
                .await
                .unwrap()
        };
        write_rows(1000..1002).await;
        simulation.wait_until_settled(NAME).await;
        let (write, vector, norm) = generate_noisy_copies(&simulation, 200, 130);
        let job_id = simulation.begin_import(0, NAME, BASIS_SHAPE).await.unwrap();
        simulation.put_import_part(1, NAME, (job_id, 0), BASIS_SHAPE, &write.upserts).await.unwrap();
        simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
        let upload_after_build = loop {
            let upload =
                simulation.intercept(|_, access, key| access == Access::Put && is_data_key(key)).await;
            if list_basis_distances(&simulation, &vector).iter().any(|&distance| distance < 0.15 * norm) {
                break upload;
            }
        };
        simulation.cancel_job(0, NAME, job_id).await.unwrap();
        drop(upload_after_build);
        write_rows(1002..1100).await;
        wait_for_erasure(&simulation, simulation.purge_namespace(0, NAME).await.unwrap()).await;
        let distance = measure_basis_distance(&simulation, &vector) / norm;
        assert!(distance > 0.8, "a basis is {distance} of its norm from the cancelled rows");
    });
}

/// Pauses the machine of node `index`, which then accepts no connection either.
pub(super) fn freeze_machine(simulation: &Simulation, index: usize) {
    simulation.pause_node(index);
    simulation.isolate_node(index);
}

/// Freezes a committer during the upload of a row, purges that row through another, and lets the upload take effect.
pub(super) async fn upload_after_purge(simulation: &Simulation) -> usize {
    let committer = find_committer(simulation).await;
    simulation.wait_until_settled(NAME).await;
    let upload = simulation
        .intercept(move |node, access, key| node == committer && access == Access::Put && is_data_key(key));
    let other = choose_other_query_node(committer);
    let write = simulation.write(other, NAME, SHAPE, generate_marker_rows(simulation, 7..8, 7..8));
    let (upload, result) = futures::join!(upload.inspect(|_| freeze_machine(simulation, committer)), write);
    result.unwrap();
    simulation.write(other, NAME, SHAPE, Write::from_deletes([7])).await.unwrap();
    wait_for_erasure(simulation, simulation.purge_namespace(other, NAME).await.unwrap()).await;
    simulation.wait_until_settled(NAME).await;
    upload.resume();
    simulation.heal_network();
    sleep(Duration::from_secs(1)).await;
    committer
}

#[test]
#[should_panic(expected = "the late upload has stored a purged row")]
fn upload_that_takes_effect_after_a_purge_stores_no_row() {
    run_scenario(Topology::default(), async |simulation| {
        upload_after_purge(&simulation).await;
        assert!(!contains_marker(&simulation), "the late upload has stored a purged row");
    });
}

#[test]
fn committer_that_was_paused_through_a_purge_deletes_its_upload() {
    run_scenario(Topology::default(), async |simulation| {
        simulation.resume_node(upload_after_purge(&simulation).await);
        simulation.wait_until("the upload is deleted", || !contains_marker(&simulation)).await;
    });
}

#[test]
fn leader_that_was_paused_through_a_purge_has_its_uploads_collected() {
    run_scenario(Topology::default(), async |simulation| {
        let upload = simulation.intercept(|node, access, key| {
            INDEXERS.contains(&node) && access == Access::Put && is_data_key(key)
        });
        simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 0..40, 7..8)).await.unwrap();
        let upload = upload.await;
        let leader = upload.node;
        freeze_machine(&simulation, leader);
        delete_rows(&simulation, 7..8).await;
        wait_for_erasure(&simulation, simulation.purge_namespace(0, NAME).await.unwrap()).await;
        simulation.wait_until_settled(NAME).await;
        upload.resume();
        sleep(Duration::from_secs(1)).await;
        assert!(contains_marker(&simulation));
        simulation.heal_network();
        simulation.resume_node(leader);
        sleep(Duration::from_secs(60)).await;
        assert!(!contains_marker(&simulation), "the late upload is still stored");
    });
}

#[test]
fn part_that_is_stored_after_the_cancellation_of_its_import_is_deleted() {
    run_scenario(Topology::default(), async |simulation| {
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        let rows = generate_marker_rows(&simulation, 0..9, 7..8).upserts;
        let upload = simulation.intercept(|_, access, key| access == Access::Swap && is_data_key(key));
        let cancel_import = async {
            let _upload = upload.await;
            simulation.cancel_job(0, NAME, job_id).await.unwrap();
            simulation.wait_until_settled(NAME).await;
        };
        let (result, ()) =
            futures::join!(simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows), cancel_import);
        assert_eq!(result.unwrap_err().code, pagevec_node::ErrorCode::JobNotFound);
        assert!(!contains_marker(&simulation));
    });
}

#[test]
fn log_object_of_a_first_write_whose_committer_dies_is_collected() {
    let mut topology = Topology::default();
    topology.roles.drain(..2);
    topology.indexer.erasure_deadline = Duration::from_secs(200);
    run_scenario(topology, async |simulation| {
        let upload = simulation.intercept(|_, access, key| access == Access::Put && is_data_key(key));
        let write = simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 7..8, 7..8));
        futures::join!(upload.map(|upload| simulation.restart_node(upload.node)), write).1.unwrap_err();
        sleep(Duration::from_secs(200)).await;
        assert!(!contains_marker(&simulation), "the log object of the first write was not collected");
    });
}

/// Commits a replacing import, purges, and writes a replaced id again before the publication.
fn check_purge_of_rewritten_row(is_flushed_first: bool) {
    for is_delete in [false, true] {
        let mut topology = Topology::default();
        topology.indexer.max_run_row_count = 1000;
        run_scenario(topology, async move |simulation| {
            simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 0..600, 7..8)).await.unwrap();
            simulation.wait_until_settled(NAME).await;
            let rows = simulation.generate_upserts(SHAPE, 7..8).upserts;
            let job_id = upload_import(&simulation, &[&rows]).await;
            let blocked_reads = block_reads(&simulation, job_id, ROWS_PART);
            simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
            let version = simulation.purge_namespace(0, NAME).await.unwrap();
            if !is_flushed_first {
                // The import finds its replaced rows while the write is in the log.
                fail_flushes(&simulation);
            }
            match is_delete {
                true => delete_rows(&simulation, 7..8).await,
                false => upsert_rows(&simulation, 0, 7..8).await,
            };
            if is_flushed_first {
                simulation
                    .wait_until("the log is flushed", || simulation.get_head(NAME).log.is_empty())
                    .await;
            }
            drop(blocked_reads);
            wait_for_erasure(&simulation, version).await;
            assert!(!contains_marker(&simulation), "the replaced row is stored, is_delete={is_delete}");
        });
    }
}

#[test]
fn purge_erases_a_replaced_row_whose_id_has_a_logged_write() {
    check_purge_of_rewritten_row(false);
}

#[test]
fn purge_erases_a_replaced_row_whose_id_has_a_flushed_write() {
    check_purge_of_rewritten_row(true);
}

#[test]
fn deleted_namespace_is_reported_while_the_store_refuses_deletes() {
    let mut topology = Topology::default();
    (topology.indexer.erasure_deadline, topology.indexer.gc_grace) =
        (ERASURE_DEADLINE, Duration::from_secs(30));
    run_scenario(topology, async |simulation| {
        let list_ages_seconds = async || {
            let mut ages_seconds = Vec::new();
            for index in QUERY_NODES {
                let request = simulation.call_node(index, async |node| Ok(node.list_namespace_health()));
                let reports = request.await.unwrap();
                ages_seconds.extend(reports.iter().map(|(_, health)| health.pending_erasure_age_seconds));
            }
            ages_seconds
        };
        let list_uncollected_names = async || {
            let request = simulation.call_node(0, async |node| node.list_namespaces("", None, 10).await);
            let page = request.await.unwrap();
            assert!(page.names.is_empty());
            page.uncollected_names
        };
        simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 0..20, 7..8)).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        let is_deletion = |_, access, key: &str| access == Access::Delete && is_data_key(key);
        let failing_requests = Some((is_deletion as _, Duration::from_millis(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        simulation.delete_namespace(0, NAME).await.unwrap();
        sleep(ERASURE_DEADLINE).await;
        assert!(contains_marker(&simulation));
        let ages_seconds = list_ages_seconds().await;
        assert!(
            matches!(ages_seconds[..], [age] if age > ERASURE_DEADLINE.as_secs() * 3 / 4),
            "{ages_seconds:?}"
        );
        // The first listing must not store a tombstone.
        for _ in 0..2 {
            assert_eq!(list_uncollected_names().await, [NAME]);
            sleep(Duration::from_secs(5)).await;
        }
        simulation.set_store_faults(StoreFaults::default());
        sleep(ERASURE_DEADLINE).await;
        assert!(!contains_marker(&simulation));
        assert_eq!((list_ages_seconds().await, list_uncollected_names().await), (vec![], vec![]));
    });
}

#[test]
fn health_reports_a_late_erasure_while_the_store_refuses_deletes() {
    let mut topology = Topology::default();
    (topology.indexer.erasure_deadline, topology.indexer.gc_grace) =
        (ERASURE_DEADLINE, Duration::from_secs(30));
    run_scenario(topology, async |simulation| {
        let read_age_seconds = async || {
            let request = simulation.call_node(0, async |node| {
                node.describe_namespace(&SCOPE).await?;
                node.get_namespace_health(&SCOPE).await
            });
            request.await.unwrap().pending_erasure_age_seconds
        };
        simulation.write(0, NAME, SHAPE, generate_marker_rows(&simulation, 0..20, 7..8)).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        let is_deletion = |_, access, key: &str| access == Access::Delete && is_data_key(key);
        let failing_requests = Some((is_deletion as _, Duration::from_millis(30)));
        simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
        delete_rows(&simulation, 0..9).await;
        sleep(ERASURE_DEADLINE).await;
        // The next term begins with a grace period.
        restart_all_nodes(&simulation).await;
        for _ in 0..20 {
            assert!(contains_marker(&simulation));
            let age_seconds = read_age_seconds().await;
            assert!(
                age_seconds > ERASURE_DEADLINE.as_secs() * 3 / 4,
                "the pending erasure is {age_seconds} s old"
            );
            sleep(Duration::from_secs(5)).await;
        }
        simulation.set_store_faults(StoreFaults::default());
        simulation.wait_until_settled(NAME).await;
        assert_eq!((contains_marker(&simulation), read_age_seconds().await), (false, 0));
    });
}
