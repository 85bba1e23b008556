//! An import takes effect at the position of its commit among the writes, however late it is published.
//!
//! These scenarios state the expected rows themselves, independently of the model.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use pagevec_catalog::{format_part_key, get_nonce, make_artifact_id, parse_artifact_id};
use pagevec_index::{Filter, RowId, Value};
use pagevec_node::{ConflictPolicy, ErrorCode, ImportStatus, LookupRequest, Node, PublicationKind, Result};
use pagevec_simulation::{Access, Interception, Row, Simulation, StoreFaults, Topology, Write, run_scenario};
use tokio::time::sleep;

use crate::{INDEXERS, NAME, SCOPE, SHAPE, count_publications, delete_rows};

type Table = BTreeMap<u64, Row>;

pub const ROWS_PART: u32 = 0;
const SUMMARY_PART: u32 = 1;
/// Those of the first 1,000 versions.
const WRITE_SET_NONCES: Range<u64> = 1 << 32..(1 << 32) + 1000;
/// Exceeds the retries and hedged reads of one object during a scenario.
const MAX_BLOCKED_READ_COUNT: usize = 1000;

fn create_topology() -> Topology {
    let mut topology = Topology::default();
    topology.indexer.max_select_id_count = 7;
    topology.indexer.max_select_filter_count = 1;
    topology.indexer.max_deduplication_id_count = 16;
    topology
}

/// Returns rows whose group is their id modulo `group_count`.
fn generate_rows(simulation: &Simulation, ids: Range<u64>, group_count: u64) -> Table {
    let mut rows = simulation.generate_upserts(SHAPE, ids).upserts;
    rows.iter_mut().for_each(|(id, row)| row.group = id % group_count);
    rows
}

async fn write_rows(simulation: &Simulation, ids: Range<u64>, group_count: u64) -> Table {
    let upserts = generate_rows(simulation, ids, group_count);
    simulation.write(0, NAME, SHAPE, Write { upserts: upserts.clone(), ..Write::default() }).await.unwrap();
    upserts
}

async fn delete_group(simulation: &Simulation, group: u64) {
    simulation.write(0, NAME, SHAPE, Write { deleted_group: Some(group), ..Write::default() }).await.unwrap();
}

pub async fn upload_import(simulation: &Simulation, parts: &[&Table]) -> u64 {
    let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
    for (part_index, rows) in (0..).zip(parts) {
        simulation.put_import_part(1, NAME, (job_id, part_index), SHAPE, rows).await.unwrap();
    }
    job_id
}

/// Blocks every read of an object of the first part of an import, until the result is dropped.
pub fn block_reads(simulation: &Simulation, job_id: u64, part: u32) -> Vec<BoxFuture<'static, Interception>> {
    let block_read = |_| {
        let blocked_key = format_part_key(NAME, make_artifact_id(job_id, 0), part);
        simulation.intercept(move |_, access, key| access == Access::Get && key == blocked_key).boxed()
    };
    (0..MAX_BLOCKED_READ_COUNT).map(block_read).collect()
}

/// Commits an import, and blocks the upload of its manifest until the result is dropped.
pub async fn stop_import_publication(simulation: &Simulation, job_id: u64) -> impl Sized + use<> {
    let mut build_reads = block_reads(simulation, job_id, ROWS_PART);
    simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
    let build_read = build_reads.remove(0).await;
    // After the build has begun, only the publication reads the summary.
    let mut publication_reads = block_reads(simulation, job_id, SUMMARY_PART);
    drop((build_read, build_reads));
    drop((publication_reads.remove(0).await, publication_reads));
    // The publication uploads a preview, and then the manifest that has the writes up to that moment.
    let is_upload = |node, access, key: &str| {
        INDEXERS.contains(&node) && access == Access::Put && crate::is_data_key(key)
    };
    simulation.intercept(is_upload).await.resume();
    let manifest_upload = simulation.intercept(is_upload).await;
    let block_repetition = |_| {
        let manifest_key = manifest_upload.key.clone();
        simulation.intercept(move |_, _, key| key == manifest_key)
    };
    let repeated_uploads: Vec<_> = (0..8).map(block_repetition).collect();
    (manifest_upload, repeated_uploads)
}

/// Makes each flush fail while an import is committed. Its first upload is a write set.
pub fn fail_flushes(simulation: &Simulation) {
    let is_write_set_upload = |_, access, key: &str| {
        access == Access::Put
            && parse_artifact_id(key).is_some_and(|id| WRITE_SET_NONCES.contains(&get_nonce(id)))
    };
    let failing_requests = Some((is_write_set_upload as _, Duration::ZERO));
    simulation.set_store_faults(StoreFaults { failing_requests, ..StoreFaults::default() });
}

async fn commit_without_replacing(simulation: &Simulation, job_id: u64) {
    let commit = simulation
        .call_node(0, async move |node| node.commit_import(&SCOPE, job_id, 1, ConflictPolicy::Fail).await);
    commit.await.unwrap();
}

async fn get_status(simulation: &Simulation, job_id: u64) -> Result<ImportStatus> {
    simulation.call_node(2, async move |node| node.get_import(&SCOPE, job_id).await).await
}

async fn wait_until_flushed(simulation: &Simulation) {
    simulation.wait_until("the log is flushed", || simulation.get_head(NAME).log.is_empty()).await;
}

async fn assert_rows(simulation: &Simulation, expected: &Table) {
    let request = LookupRequest {
        filter: None,
        limit: 1000,
        include_vector: false,
        include_attributes: true,
        ..LookupRequest::default()
    };
    let outcome =
        simulation.call_node(1, async move |node| node.lookup(&SCOPE, request).await).await.unwrap();
    let actual = outcome.rows.into_iter().map(|row| (row.id, row.attributes.unwrap().get("serial").cloned()));
    let expected =
        expected.iter().map(|(id, row)| (RowId::Integer(*id), Some(Value::Int(row.serial as i64))));
    assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected));
}

async fn assert_final_rows(simulation: &Arc<Simulation>, expected: &Table) {
    simulation.wait_until_settled(NAME).await;
    assert_rows(simulation, expected).await;
    assert_eq!(simulation.get_head(NAME).publications.back().unwrap().row_count, expected.len() as u64);
    simulation.assert_no_garbage(NAME);
}

#[test]
fn import_with_repeated_ids_keeps_unrelated_rows() {
    for kept_count in 0..3 {
        run_scenario(create_topology(), async move |simulation| {
            let mut expected = write_rows(&simulation, 0..30, 4).await;
            simulation.wait_until_settled(NAME).await;
            let (repeated, rows) =
                (generate_rows(&simulation, 11..13, 4), generate_rows(&simulation, kept_count..45, 4));
            let job_id = upload_import(&simulation, &[&repeated, &rows]).await;
            simulation.commit_import(2, NAME, job_id, 2).await.unwrap();
            expected.extend(rows);
            assert_final_rows(&simulation, &expected).await;
        });
    }
}

#[test]
fn later_writes_win_after_flushes_compactions_and_a_leader_change() {
    run_scenario(create_topology(), async |simulation| {
        let mut expected = write_rows(&simulation, 0..40, 4).await;
        wait_until_flushed(&simulation).await;
        let rows = generate_rows(&simulation, 10..150, 4);
        let job_id = upload_import(&simulation, &[&rows]).await;
        let blocked_reads = block_reads(&simulation, job_id, ROWS_PART);
        simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
        expected.extend(rows);

        delete_rows(&simulation, 30..50).await;
        expected.retain(|id, _| !(30..50).contains(id));
        expected.extend(write_rows(&simulation, 5..20, 4).await);
        let is_compacted = || count_publications(&simulation, PublicationKind::Compaction) > 0;
        simulation.wait_until("the writes are compacted", is_compacted).await;
        INDEXERS.for_each(|index| simulation.restart_node(index));
        delete_group(&simulation, 3).await;
        expected.retain(|_, row| row.group != 3);
        expected.extend(write_rows(&simulation, 60..68, 4).await);
        wait_until_flushed(&simulation).await;
        INDEXERS.for_each(|index| simulation.restart_node(index));

        assert!(matches!(get_status(&simulation, job_id).await, Ok(ImportStatus::Building { .. })));
        drop(blocked_reads);
        assert_final_rows(&simulation, &expected).await;
    });
}

#[test]
fn delete_filter_without_visible_matches_applies_to_the_import() {
    run_scenario(create_topology(), async |simulation| {
        let mut expected = generate_rows(&simulation, 0..30, 3);
        let job_id = upload_import(&simulation, &[&expected]).await;
        let blocked_reads = block_reads(&simulation, job_id, ROWS_PART);
        simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
        delete_group(&simulation, 1).await;
        expected.retain(|_, row| row.group != 1);
        drop(blocked_reads);
        assert_final_rows(&simulation, &expected).await;
    });
}

/// The state of a delete filter when the import that precedes it is built.
#[derive(Clone, Copy, PartialEq)]
enum FilterState {
    Indexed,
    Logged,
    /// Its matches hide more imported rows than one version may write.
    LoggedAboveLimit,
}

#[test]
fn delete_filter_keeps_imported_rows_that_replace_its_matches() {
    for state in [FilterState::Indexed, FilterState::Logged, FilterState::LoggedAboveLimit] {
        let mut topology = create_topology();
        if state == FilterState::LoggedAboveLimit {
            topology.limits.max_group_bytes = 100;
        }
        run_scenario(topology, async move |simulation| {
            let mut expected = write_rows(&simulation, 0..50, 2).await;
            wait_until_flushed(&simulation).await;
            let rows = generate_rows(&simulation, 8..70, 3);
            let job_id = upload_import(&simulation, &[&rows]).await;
            let blocked_reads = block_reads(&simulation, job_id, ROWS_PART);
            simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
            expected.extend(rows);
            if state != FilterState::Indexed {
                fail_flushes(&simulation);
            }

            expected.extend(write_rows(&simulation, 14..18, 2).await);
            let write = Write { deletes: vec![21, 22], deleted_group: Some(1), ..Write::default() };
            simulation.write(0, NAME, SHAPE, write).await.unwrap();
            delete_rows(&simulation, 26..30).await;
            expected.retain(|id, row| row.group != 1 && !matches!(id, 21..23 | 26..30));
            if state == FilterState::Indexed {
                wait_until_flushed(&simulation).await;
            }
            drop(blocked_reads);
            let is_published = || !simulation.get_head(NAME).finished_imports.is_empty();
            if state == FilterState::LoggedAboveLimit {
                tokio::time::sleep(Duration::from_secs(90)).await;
                assert!(matches!(get_status(&simulation, job_id).await, Ok(ImportStatus::Building { .. })));
            } else {
                simulation.wait_until("the import is published", is_published).await;
                assert_rows(&simulation, &expected).await;
            }
            simulation.set_store_faults(StoreFaults::default());
            assert_final_rows(&simulation, &expected).await;
            let event_count =
                simulation.get_event_count("imported row replaces a match of a logged delete filter");
            assert_eq!(event_count, u64::from(state == FilterState::Logged));
        });
    }
}

#[test]
fn writes_between_two_commits_win_only_over_the_first_import() {
    run_scenario(create_topology(), async |simulation| {
        let (mut expected, second_rows) =
            (generate_rows(&simulation, 0..40, 4), generate_rows(&simulation, 20..60, 4));
        let second_id = upload_import(&simulation, &[&second_rows]).await;
        let first_id = upload_import(&simulation, &[&expected]).await;
        // Without indexers, one flush covers the writes before and after the second commit.
        INDEXERS.for_each(|index| simulation.kill_node(index));
        simulation.commit_import(2, NAME, first_id, 1).await.unwrap();
        delete_rows(&simulation, 15..25).await;
        delete_group(&simulation, 2).await;
        expected.retain(|id, row| !(15..25).contains(id) && row.group != 2);
        simulation.commit_import(2, NAME, second_id, 1).await.unwrap();
        expected.extend(second_rows);
        expected.extend(write_rows(&simulation, 35..45, 4).await);

        let blocked_reads = block_reads(&simulation, first_id, ROWS_PART);
        INDEXERS.for_each(|index| simulation.restart_node(index));
        wait_until_flushed(&simulation).await;
        drop(blocked_reads);
        assert_final_rows(&simulation, &expected).await;
    });
}

#[test]
fn delete_filter_without_any_match_is_logged_during_an_import() {
    run_scenario(create_topology(), async |simulation| {
        let expected = generate_rows(&simulation, 0..30, 3);
        let job_id = upload_import(&simulation, &[&expected]).await;
        let blocked_reads = block_reads(&simulation, job_id, ROWS_PART);
        simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
        // `Simulation::write` would add the delete of a marker id.
        let request = Write { deleted_group: Some(3), ..Write::default() }.create_request(SHAPE);
        simulation.call_node(0, async move |node| node.write(&SCOPE, request).await).await.unwrap();
        assert_eq!(simulation.get_head(NAME).log.len(), 1);
        drop(blocked_reads);
        assert_final_rows(&simulation, &expected).await;
    });
}

#[test]
fn delete_filter_during_the_publication_applies_only_to_earlier_imports() {
    check_delete_filter_during_publication(100, 3);
}

#[test]
fn large_delete_filter_during_the_publication_repeats_the_manifest_edit() {
    check_delete_filter_during_publication(3, 2);
}

#[test]
fn delete_filters_of_any_size_during_the_publication_do_not_repeat_it() {
    run_scenario(create_topology(), async |simulation| {
        write_rows(&simulation, 0..10, 5).await;
        let mut expected = generate_rows(&simulation, 0..40, 4);
        let job_id = upload_import(&simulation, &[&expected]).await;
        let publication = stop_import_publication(&simulation, job_id).await;
        fail_flushes(&simulation);
        simulation.disable_model();
        // Each filter has over 4 MiB, and the first and the last one match the same rows.
        for group in [1, 2, 1] {
            let mut request = Write { deleted_group: Some(group), ..Write::default() }.create_request(SHAPE);
            let padding = Filter::id_in(
                (1..600_000).map(|index: u64| index.wrapping_mul(0x9e37_79b9_7f4a_7c15).into()).collect(),
            );
            request.delete_filter = request.delete_filter.map(|filter| Filter::Or(vec![filter, padding]));
            simulation.call_node(0, async move |node| node.write(&SCOPE, request).await).await.unwrap();
            expected.retain(|_, row| row.group != group);
        }
        assert!(simulation.list_objects(NAME).values().sum::<usize>() > 12 << 20);
        drop(publication);
        while !matches!(get_status(&simulation, job_id).await.unwrap(), ImportStatus::Done { .. }) {
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(simulation.get_event_count("rebased import"), 0);
        assert_rows(&simulation, &expected).await;
        simulation.set_store_faults(StoreFaults::default());
        let describe = async |node: Arc<Node>| node.describe_namespace(&SCOPE).await;
        while !simulation.call_node(0, describe).await.unwrap().is_settled {
            sleep(Duration::from_secs(1)).await;
        }
        assert_rows(&simulation, &expected).await;
    });
}

/// Continues the `publication` of an import, and kills `committer` before it can send its refusal.
async fn lose_publication_reply(simulation: &Arc<Simulation>, committer: usize, publication: impl Sized) {
    let observer = simulation.clone();
    let head_read = simulation.intercept(move |node, _, key| {
        node == committer
            && key.starts_with("heads/")
            && observer.get_event_count("import publication beside a log") > 0
    });
    drop(publication);
    let _head_read = head_read.await;
    let get_term = || simulation.get_head(NAME).find_maintenance_job();
    let term = get_term();
    simulation.kill_node(committer);
    let is_undecided = || simulation.get_event_count("undecided publication") > 0;
    simulation.wait_until("the outcome is unknown", is_undecided).await;
    simulation.restart_node(committer);
    simulation.wait_until("a refusal has ended the term", || get_term() != term).await;
    assert!(simulation.get_head(NAME).finished_imports.is_empty());
    simulation.set_store_faults(StoreFaults::default());
    simulation.wait_until_ready().await;
}

#[test]
fn undecided_publication_that_needs_a_flush_does_not_block_it() {
    let mut topology = create_topology();
    topology.limits.max_filter_delete_count = 3;
    run_scenario(topology, async |simulation| {
        let committer = crate::find_committer(&simulation).await;
        write_rows(&simulation, 0..9, 3).await;
        let expected = generate_rows(&simulation, 0..20, 1);
        let job_id = upload_import(&simulation, &[&expected]).await;
        let publication = stop_import_publication(&simulation, job_id).await;
        fail_flushes(&simulation);
        // The log then hides six imported rows that no filter matches.
        delete_group(&simulation, 1).await;
        delete_group(&simulation, 2).await;
        lose_publication_reply(&simulation, committer, publication).await;
        assert_final_rows(&simulation, &expected).await;
    });
}

#[test]
fn undecided_publication_that_needs_a_newer_base_gets_one() {
    run_scenario(create_topology(), async |simulation| {
        let committer = crate::find_committer(&simulation).await;
        let (mut expected, second_rows) =
            (generate_rows(&simulation, 0..20, 4), generate_rows(&simulation, 30..40, 4));
        let first_id = upload_import(&simulation, &[&expected]).await;
        let second_id = upload_import(&simulation, &[&second_rows]).await;
        let publication = stop_import_publication(&simulation, first_id).await;
        fail_flushes(&simulation);
        // The leader has not compared the ids of the two imports, and this write could hide a conflict.
        commit_without_replacing(&simulation, second_id).await;
        expected.extend(second_rows);
        expected.extend(write_rows(&simulation, 50..52, 4).await);
        lose_publication_reply(&simulation, committer, publication).await;
        assert_final_rows(&simulation, &expected).await;
    });
}

/// The publication adds a third log entry unless its deletes exceed `max_filter_delete_count`.
fn check_delete_filter_during_publication(max_filter_delete_count: usize, expected_entry_count: usize) {
    let mut topology = create_topology();
    topology.limits.max_filter_delete_count = max_filter_delete_count;
    run_scenario(topology, async move |simulation| {
        let mut expected = write_rows(&simulation, 0..10, 4).await;
        let (first_rows, second_rows) =
            (generate_rows(&simulation, 5..40, 4), generate_rows(&simulation, 30..50, 4));
        let first_id = upload_import(&simulation, &[&first_rows]).await;
        let second_id = upload_import(&simulation, &[&second_rows]).await;
        let second_build_reads = block_reads(&simulation, second_id, ROWS_PART);
        let publication = stop_import_publication(&simulation, first_id).await;
        // A flush would make the import derive its manifest again.
        fail_flushes(&simulation);

        delete_group(&simulation, 1).await;
        expected.extend(first_rows);
        expected.retain(|_, row| row.group != 1);
        expected.extend(write_rows(&simulation, 20..24, 4).await);
        simulation.commit_import(2, NAME, second_id, 1).await.unwrap();
        drop(publication);
        let is_published = || !simulation.get_head(NAME).finished_imports.is_empty();
        simulation.wait_until("the first import is published", is_published).await;
        assert_eq!(simulation.get_head(NAME).log.len(), expected_entry_count);
        assert_rows(&simulation, &expected).await;

        simulation.set_store_faults(StoreFaults::default());
        drop(second_build_reads);
        expected.extend(second_rows);
        assert_final_rows(&simulation, &expected).await;
    });
}

#[test]
fn import_that_must_not_replace_rows_fails_for_a_logged_or_imported_id() {
    run_scenario(create_topology(), async |simulation| {
        let mut expected = generate_rows(&simulation, 0..30, 4);
        let mut job_ids = vec![upload_import(&simulation, &[&expected]).await];
        for ids in [28..50, 50..72] {
            job_ids.push(upload_import(&simulation, &[&generate_rows(&simulation, ids, 4)]).await);
        }
        expected.extend(write_rows(&simulation, 70..80, 4).await);
        for &job_id in &job_ids {
            commit_without_replacing(&simulation, job_id).await;
        }
        assert_final_rows(&simulation, &expected).await;
        assert!(matches!(get_status(&simulation, job_ids[0]).await, Ok(ImportStatus::Done { .. })));
        for &job_id in &job_ids[1..] {
            let error = get_status(&simulation, job_id).await.unwrap_err();
            assert_eq!(error.code, ErrorCode::InvalidInput);
            assert!(error.message.contains("would replace at least 2 existing rows"), "{error}");
        }
    });
}

#[test]
fn later_writes_and_deleted_rows_are_no_conflicts() {
    run_scenario(create_topology(), async |simulation| {
        write_rows(&simulation, 0..5, 4).await;
        wait_until_flushed(&simulation).await;
        let mut expected = generate_rows(&simulation, 0..30, 4);
        let job_id = upload_import(&simulation, &[&expected]).await;
        delete_rows(&simulation, 0..5).await;
        // The commit reads the summary too, so no indexer may run until the reads are blocked.
        INDEXERS.for_each(|index| simulation.kill_node(index));
        commit_without_replacing(&simulation, job_id).await;
        let blocked_reads = block_reads(&simulation, job_id, SUMMARY_PART);
        crate::restart_indexers(&simulation).await;
        expected.extend(write_rows(&simulation, 10..25, 4).await);
        wait_until_flushed(&simulation).await;
        drop(blocked_reads);
        assert_final_rows(&simulation, &expected).await;
    });
}

#[test]
fn a_queue_of_replacing_imports_does_not_suspend_compaction() {
    run_scenario(Topology::default(), async |simulation| {
        crate::index_rows(&simulation, 0, 0..10).await;
        let mut max_run_count = 0;
        for round in 0..60 {
            // Each import replaces one row and adds one, so none of the runs becomes empty.
            let job_id = super::lost_inputs::upload_import(&simulation, 9 + round..11 + round).await;
            simulation.commit_import(0, NAME, job_id, 1).await.unwrap();
            crate::upsert_rows(&simulation, 0, 1000 + round..1001 + round).await;
            while pagevec_serving::state::list_committed_imports(&simulation.get_head(NAME)).count() > 8 {
                tokio::time::sleep(std::time::Duration::from_millis(10)).await;
            }
            max_run_count = max_run_count.max(crate::read_manifest(&simulation).runs.len());
        }
        simulation.wait_until_settled(NAME).await;
        // Without compaction, each import would add a run.
        assert!(max_run_count <= 20, "the index has grown to {max_run_count} runs");
    });
}
