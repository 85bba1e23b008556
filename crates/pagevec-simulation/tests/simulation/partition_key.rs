//! The write path of a namespace with a partition key. At every version, the model compares the two stored layouts.

use std::collections::BTreeSet;

use pagevec_catalog::{Layout, Split, can_region_hold_key};
use pagevec_index::{AttributeSchema, AttributeType, ScalarType, Value, WriteRequest, hash_partition_key};
use pagevec_node::ErrorCode;
use pagevec_serving::state::Run;
use pagevec_simulation::{Patch, Query, Topology, run_scenario};

use super::*;

const NEW_GROUP: Patch = Patch { group: Some(70), serial: None };
const NEW_SERIAL: Patch = Patch { group: None, serial: Some(9000) };

async fn send_write(simulation: &Simulation, write: Write) {
    simulation.write(0, NAME, SHAPE, write).await.unwrap();
}

async fn flush_write(simulation: &Simulation, write: Write) {
    send_write(simulation, write).await;
    simulation.wait_until("the flush", || simulation.get_head(NAME).log.is_empty()).await;
}

async fn declare_key(simulation: &Simulation) {
    send_write(simulation, Write { declares_partition_key: true, ..Write::default() }).await;
}

/// Commits an import that declares the key if `declares_key`.
async fn commit_import(simulation: &Simulation, write: Write, declares_key: bool) {
    let job_id = simulation.begin_keyed_import(0, NAME, SHAPE, declares_key).await.unwrap();
    simulation.put_import_part(0, NAME, (job_id, 0), SHAPE, &write.upserts).await.unwrap();
    simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
}

fn list_partitioned_runs(simulation: &Simulation) -> Vec<Run> {
    let mut runs = read_manifest(simulation).runs;
    runs.retain(|run| !Layout::Global.contains_region(&run.region));
    runs
}

/// Stops the next upload of an indexer at a time when the log is empty or not, as `has_log` says.
fn intercept_upload(
    simulation: &Arc<Simulation>,
    has_log: bool,
) -> impl Future<Output = Interception> + use<> {
    let observer = simulation.clone();
    simulation.intercept(move |node, access, key| {
        INDEXERS.contains(&node)
            && access == Access::Put
            && is_data_key(key)
            && observer.get_head(NAME).log.is_empty() != has_log
    })
}

async fn count_unconverted_rows(simulation: &Simulation) -> u64 {
    let description = simulation.call_node(0, async |node| node.describe_namespace(&SCOPE).await).await;
    description.unwrap().unconverted_row_count
}

/// Waits for maintenance, and checks that the partitioned layout is complete and that `group` has `row_count` rows.
async fn assert_settled_group(simulation: &Simulation, group: u64, row_count: usize) {
    simulation.wait_until_settled(NAME).await;
    simulation.assert_no_garbage(NAME);
    simulation.assert_converted(NAME);
    assert!(!list_partitioned_runs(simulation).is_empty());
    let query = Query { group: Some(group), ..Query::exact(1000) };
    assert_eq!(simulation.query(1, NAME, query).await.unwrap().hits.len(), row_count);
    assert_eq!(simulation.count_rows(2, NAME, Some(group)).await.unwrap(), row_count as u64);
    simulation.assert_readable(NAME).await;
}

#[test]
fn namespace_of_one_run_gets_one_run_in_each_layout_and_only_with_a_key() {
    run_scenario(Topology::default(), async |simulation| {
        let list_regions =
            || BTreeSet::from_iter(read_manifest(&simulation).runs.into_iter().map(|run| run.region));
        index_rows(&simulation, 0, 0..40).await;
        assert_eq!(list_regions(), [vec![]].into());
        assert!(simulation.get_head(NAME).features.is_empty());
        declare_key(&simulation).await;
        assert_settled_group(&simulation, 70, 0).await;
        assert_eq!(list_regions(), [vec![0], vec![Layout::PARTITIONED_CHILD_INDEX]].into());
    });
}

#[test]
fn import_builds_each_layout_once_and_confines_a_small_key_to_one_run() {
    run_scenario(Topology::default(), async |simulation| {
        let mut write = simulation.generate_upserts(SHAPE, 0..600);
        write.upserts.iter_mut().for_each(|(id, row)| row.group = if id % 3 > 0 { 100 } else { id / 30 });
        commit_import(&simulation, write, true).await;
        assert_settled_group(&simulation, 100, 400).await;
        assert_eq!(count_publications(&simulation, PublicationKind::Compaction), 0);
        let publications = &simulation.get_head(NAME).publications;
        let import = publications.iter().find(|publication| publication.kind == PublicationKind::Import);
        assert!(import.unwrap().partition_query_recall >= Some(0.95));
        let runs = list_partitioned_runs(&simulation);
        let count_runs = |group| {
            let key_hash = hash_partition_key(Some(&Value::Int(group)));
            runs.iter().filter(|run| can_region_hold_key(&run.region, key_hash)).count()
        };
        assert_eq!(Vec::from_iter((0..20).map(count_runs)), [1; 20]);
        assert!(count_runs(100) > 8);
    });
}

#[test]
fn conversion_reports_its_progress_and_keeps_concurrent_changes() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..400).await;
        flush_write(&simulation, Write::from_patch(0..30, NEW_GROUP)).await;
        simulation.wait_until_settled(NAME).await;
        assert_eq!(count_unconverted_rows(&simulation).await, 0);
        let upload = intercept_upload(&simulation, false);
        declare_key(&simulation).await;
        let upload = upload.await;
        assert!(count_unconverted_rows(&simulation).await > 0);
        flush_write(&simulation, Write::from_patch((0..400).step_by(2), NEW_SERIAL)).await;
        flush_write(&simulation, Write::from_patch(30..60, NEW_GROUP)).await;
        flush_write(&simulation, Write::from_deletes((0..400).step_by(10))).await;
        drop(upload);
        assert_settled_group(&simulation, 70, 54).await;
        assert_eq!(count_unconverted_rows(&simulation).await, 0);
        assert!(simulation.get_event_count("compaction with late patches") > 0);
        assert!(simulation.get_event_count("partly converted version") > 0);
    });
}

#[test]
fn only_a_patch_of_the_key_rewrites_the_row() {
    run_scenario(Topology::default(), async |simulation| {
        commit_import(&simulation, simulation.generate_upserts(SHAPE, 0..300), true).await;
        simulation.wait_until_settled(NAME).await;
        flush_write(&simulation, Write::from_patch([7], NEW_SERIAL)).await;
        assert_eq!(simulation.get_event_count("rewritten patched row"), 0);
        assert_eq!(read_manifest(&simulation).runs.iter().filter(|run| !run.overlay.is_empty()).count(), 2);
        flush_write(&simulation, Write::from_patch(5..25, NEW_GROUP)).await;
        assert_eq!(simulation.get_event_count("rewritten patched row"), 1);
        assert_settled_group(&simulation, 70, 20).await;
    });
}

#[test]
fn flush_that_predates_the_key_does_not_patch_it_in_a_partitioned_run() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..200).await;
        let upload = intercept_upload(&simulation, true);
        send_write(&simulation, Write::from_patch(0..20, NEW_GROUP)).await;
        let upload = upload.await;
        declare_key(&simulation).await;
        simulation
            .wait_until("the conversion", || read_manifest(&simulation).is_partitioned_layout_complete())
            .await;
        drop(upload);
        assert_settled_group(&simulation, 70, 20).await;
        assert_eq!(simulation.get_event_count("failed job"), 1);
    });
}

#[test]
fn flush_follows_a_patched_row_that_moves_in_one_layout_only() {
    run_scenario(Topology::default(), async |simulation| {
        let mut write = simulation.generate_upserts(SHAPE, 0..200);
        write.upserts.iter_mut().for_each(|(id, row)| row.group = id / 10);
        commit_import(&simulation, write, true).await;
        simulation.wait_until_settled(NAME).await;
        // The deletes make the partitioned run of the first key due, and few global ones.
        let compaction = intercept_upload(&simulation, false);
        flush_write(&simulation, Write::from_deletes(0..9)).await;
        let compaction = compaction.await;
        let flush = intercept_upload(&simulation, true);
        // With an upsert, the flush stops in its build, before it has stored any overlay.
        let mut upserts = simulation.generate_upserts(SHAPE, [200]).upserts;
        upserts.values_mut().for_each(|row| row.group = 1);
        send_write(&simulation, Write { upserts, ..Write::from_patch(0..200, NEW_SERIAL) }).await;
        let flush = flush.await;
        drop(compaction);
        simulation
            .wait_until("the compaction", || count_publications(&simulation, PublicationKind::Compaction) > 0)
            .await;
        drop(flush);
        assert_settled_group(&simulation, 0, 1).await;
        assert_eq!(simulation.get_event_count("flush with moved patched rows"), 1);
    });
}

#[test]
fn import_that_was_planned_before_the_key_is_converted_after_its_publication() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..20).await;
        let observer = simulation.clone();
        let upload = simulation.intercept(move |node, access, _| {
            INDEXERS.contains(&node) && access == Access::Put && observer.get_event_count("built run") > 3
        });
        commit_import(&simulation, simulation.generate_upserts(SHAPE, 10..400), false).await;
        let upload = upload.await;
        declare_key(&simulation).await;
        restart_indexers(&simulation).await;
        drop(upload);
        assert_settled_group(&simulation, 70, 0).await;
        assert!(simulation.get_event_count("partly converted version") > 0);
    });
}

#[test]
fn purge_erases_both_copies_and_a_restore_removes_the_key() {
    run_scenario(Topology::default(), async |simulation| {
        let serial = 0x1357_9bdf_0246_8ace;
        let serial_bytes = pagevec_index::AttributeChange::encode_value(Some(&Value::Int(serial as i64)));
        index_rows(&simulation, 0, 0..100).await;
        simulation.create_snapshot(0, NAME, "unkeyed").await.unwrap();
        let mut write = simulation.generate_upserts(SHAPE, 100..300);
        write.upserts.get_mut(&107).unwrap().serial = serial;
        commit_import(&simulation, write, true).await;
        simulation.wait_until_settled(NAME).await;
        assert!(simulation.contains_bytes(&serial_bytes[1..]));
        send_write(&simulation, Write::from_deletes([107])).await;
        simulation.purge_namespace(0, NAME).await.unwrap();
        assert_settled_group(&simulation, 70, 0).await;
        assert!(!simulation.contains_bytes(&serial_bytes[1..]));

        simulation.restore_snapshot(0, NAME, "unkeyed").await.unwrap();
        index_rows(&simulation, 0, 100..200).await;
        assert!(list_partitioned_runs(&simulation).is_empty());
        simulation.assert_readable(NAME).await;
    });
}

#[test]
fn merge_of_a_root_that_is_divided_by_id_hash_replaces_both_layouts() {
    run_scenario(Topology::default(), async |simulation| {
        let mut write = simulation.generate_upserts(SHAPE, 0..600);
        write.upserts.values_mut().for_each(|row| row.vector = [1.0; 4].into());
        commit_import(&simulation, write, true).await;
        simulation.wait_until_settled(NAME).await;
        let root = read_manifest(&simulation).regions[&vec![]];
        assert!(root.get_split() == Split::IdHash && root.child_count > 8);
        send_write(&simulation, Write::from_deletes(20..600)).await;
        assert_settled_group(&simulation, 70, 0).await;
        assert_eq!(read_manifest(&simulation).runs.len(), 2);
    });
}

#[test]
fn key_is_one_filterable_scalar_even_while_an_import_holds_it() {
    run_scenario(Topology::default(), async |simulation| {
        let assert_refusal = async |name: &str, attribute: AttributeSchema, expected_text: &str| {
            let mut request = WriteRequest::default();
            request.schema.attributes.insert(name.to_owned(), attribute);
            let error =
                simulation.call_node(0, async |node| node.write(&SCOPE, request).await).await.unwrap_err();
            assert!(
                error.code == ErrorCode::InvalidInput && error.message.contains(expected_text),
                "{error}"
            );
        };
        let key = AttributeSchema { is_partition_key: true, ..ScalarType::Int.into() };
        let unfilterable = AttributeSchema { filterable: false, ..ScalarType::Int.into() };
        index_rows(&simulation, 0, 0..20).await;
        let attribute_type = AttributeType { scalar: ScalarType::Int, is_array: true };
        assert_refusal("tags", AttributeSchema { attribute_type, ..key }, "needs a scalar").await;
        let upload = intercept_upload(&simulation, false);
        commit_import(&simulation, simulation.generate_upserts(SHAPE, 20..100), true).await;
        let mut upload = Some(upload.await);
        for _ in 0..2 {
            assert_refusal("serial", key, "one partition key").await;
            assert_refusal("group", unfilterable, "filterable: false").await;
            drop(upload.take());
            simulation.wait_until_settled(NAME).await;
        }
    });
}
