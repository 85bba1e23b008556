//! Every version of pagevec must open the buckets in `version_*/`. The commits `8e299ad` and `905d9da`
//! wrote the first two, and each later one is from the commit that added it.
//!
//! If a test here fails after a change to a stored type, the change has broken the format:
//! see `docs/internals/format.md`.
//! Never regenerate the files. `add_fixtures.sh` adds the directories of a new format version.

mod conversion;
mod delete_counts;
mod deployment;
mod features;
mod format_3;
mod generator;
mod head_copies;
mod history;
mod interrupted_work;
mod log_uploads;
mod mirror;
mod open_jobs;
mod overlays;
mod partition_key;
mod promotions;
mod restores;
mod rows;
mod text_indexes;
mod upgrades;

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_catalog::{ArtifactId, format_part_key};
use pagevec_index::{Attributes, Filter, Operator, RowBatch, RowId, SearchRequest, Strategy, Value};
use pagevec_node::{ConflictPolicy, ImportStatus, LookupRequest, Node, Scope};
use pagevec_serving::state::{Head, JobKind, Manifest, StoredHead};
use pagevec_storage::{Priority, Store};

use crate::deployment::{Deployment, list_stored_versions, wait_until_settled};
use crate::rows::{FIXTURES, Fixture, LOGGED_WRITES, STAGED_WRITE, Write};

type Table = BTreeMap<RowId, (Vec<f32>, Attributes)>;

/// Applies `write` to `table` without any code of the write path.
fn apply_write(table: &mut Table, fixture: &Fixture, write: &Write) {
    for number in write.deletes.clone() {
        table.remove(&fixture.create_id(number));
    }
    add_rows(table, &fixture.create_rows(write));
}

fn add_rows(table: &mut Table, rows: &RowBatch) {
    for (index, id) in rows.ids.iter().enumerate() {
        table.insert(id.clone(), (rows.get_vector(index).to_vec(), rows.attributes[index].clone()));
    }
}

fn compute_stored_table(fixture: &Fixture) -> Table {
    let mut table = Table::new();
    for write in fixture.list_indexed_writes().iter().chain(&LOGGED_WRITES) {
        apply_write(&mut table, fixture, write);
    }
    table
}

async fn read_state(store: &Store, name: &str) -> (Arc<Head>, Manifest) {
    let head = StoredHead::read(store, name, Priority::Query).await.unwrap().head;
    let key = format_part_key(name, head.get_manifest_id().unwrap(), 0);
    let (bytes, _) = store.get(&key, Priority::Query).await.unwrap().unwrap();
    (head, pagevec_catalog::upgrade::decode_manifest(&key, &bytes).unwrap())
}

fn is_export(kind: &JobKind) -> bool {
    matches!(kind, JobKind::Pin(pagevec_catalog::Pin { name: None, .. }))
}

fn find_job_id(head: &Head, is_expected: impl Fn(&JobKind) -> bool) -> u64 {
    head.jobs.iter().find(|job| is_expected(&job.kind)).unwrap().id
}

async fn check_export(node: &Arc<Node>, name: &str, job_id: u64, expected: &Table) {
    let (mut actual, mut row_count) = (Table::new(), 0);
    for part_index in 0..node.get_export(&Scope::anonymous(name), job_id).await.unwrap().part_count {
        let rows = node.get_export_part(&Scope::anonymous(name), job_id, part_index).await.unwrap();
        row_count += rows.len();
        add_rows(&mut actual, &rows);
    }
    assert_eq!(row_count, expected.len(), "{name}");
    assert!(actual == *expected, "{name} exports other rows");
}

/// Returns one filter per attribute, each with an operand from the row `attributes`.
fn list_filters(attributes: &Attributes) -> impl Iterator<Item = Filter> {
    attributes.iter().filter(|(name, _)| *name != rows::UNFILTERABLE_NAME).map(|(name, value)| match value {
        Value::Array(elements) => Filter::compare(name, Operator::Contains, elements[0].clone()),
        scalar => Filter::compare(name, Operator::Gte, scalar.clone()),
    })
}

/// Lookups read the ids and the record locations. Filters read the columns.
async fn check_lookups(node: &Arc<Node>, fixture: &Fixture, expected: &Table) {
    let sample = &expected[&fixture.create_id(rows::LARGE_ROW_NUMBER)].1;
    for filter in list_filters(sample).map(Some).chain([None]) {
        let request = LookupRequest {
            filter: filter.clone(),
            limit: 10_000,
            include_vector: true,
            include_attributes: true,
            ..LookupRequest::default()
        };
        let found = node.lookup(&Scope::anonymous(fixture.name), request).await.unwrap().rows;
        let actual = found.into_iter().map(|row| (row.id, (row.vector.unwrap(), row.attributes.unwrap())));
        let matching = (expected.clone().into_iter())
            .filter(|(id, row)| filter.as_ref().is_none_or(|filter| filter.matches(id, &row.1)));
        assert!(actual.eq(matching), "{} returns other rows for {filter:?}", fixture.name);
    }
}

/// Searches read the centroids, the codes and the edges, and depend on the rotation.
async fn check_searches(node: &Arc<Node>, fixture: &Fixture, expected: &Table) {
    const QUERY_COUNT: usize = 20;
    const TOP_K: usize = 5;
    for (strategy, min_recall) in
        [(Strategy::Exhaustive, 1.0), (Strategy::LookAhead, 0.9), (Strategy::Beam, 0.9)]
    {
        let mut found_count = 0;
        for number in (0..800).step_by(800 / QUERY_COUNT) {
            let vector = fixture.create_vector(number, u64::MAX);
            let compute_distance = |id: &RowId| fixture.metric.compute_distance(&vector, &expected[id].0);
            let mut distances: Vec<f32> = expected.keys().map(compute_distance).collect();
            distances.sort_by(f32::total_cmp);
            let request =
                SearchRequest { vector: vector.clone(), top_k: TOP_K, strategy, ..SearchRequest::default() };
            for hit in node.query(&Scope::anonymous(fixture.name), request).await.unwrap().hits {
                assert_eq!(hit.distance, compute_distance(&hit.id));
                found_count += usize::from(hit.distance <= distances[TOP_K - 1]);
            }
        }
        let recall = found_count as f64 / (QUERY_COUNT * TOP_K) as f64;
        assert!(recall >= min_recall, "{} has recall {recall} with {strategy:?}", fixture.name);
    }
}

/// Commits an import of one part to a namespace with imports of an earlier format, which needs a confirmation.
async fn commit_confirmed_import(node: &Node, name: &str, job_id: u64) {
    let error =
        node.commit_import(&Scope::anonymous(name), job_id, 1, ConflictPolicy::Replace).await.unwrap_err();
    assert_eq!(error.code, pagevec_node::ErrorCode::RepeatedImport);
    let service = node.get_import_service();
    let reimport_after = service.find_receipts(name, &[]).await.unwrap().wildcard_version;
    let request = pagevec_node::CommitImportRequest { part_count: 1, reimport_after, ..Default::default() };
    service.commit_import(name, job_id, request, None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn each_version_has_every_kind_of_state() {
    for version in list_stored_versions("version") {
        check_kinds_of_state(version).await;
    }
}

async fn check_kinds_of_state(version: u8) {
    let deployment = Deployment::load(version).await;
    for fixture in &FIXTURES {
        let (head, manifest) = read_state(&deployment.store, fixture.name).await;
        assert_eq!(head.schema, Some(fixture.create_schema()));
        assert_eq!(head.log.len(), LOGGED_WRITES.len());
        assert!(manifest.runs.len() > 1);
        assert!(manifest.runs.iter().any(|run| run.deletes.get_stored_id().is_some()));
        assert!(manifest.runs.iter().any(|run| !run.deletes.get_pending().is_empty()));
        let is_divided = manifest.regions.values().any(|region| region.splitter_id.is_some());
        assert_eq!(is_divided, fixture.name != "integers");
    }
}

#[tokio::test(start_paused = true)]
async fn each_version_returns_the_stored_rows() {
    for version in list_stored_versions("version") {
        check_stored_rows(version).await;
    }
}

async fn check_stored_rows(version: u8) {
    let deployment = Deployment::load(version).await;
    let node = deployment.start_query_node().await;
    for fixture in &FIXTURES {
        let expected = compute_stored_table(fixture);
        let (head, _) = read_state(&deployment.store, fixture.name).await;
        let export_id = find_job_id(&head, is_export);
        check_export(&node, fixture.name, export_id, &expected).await;
        check_lookups(&node, fixture, &expected).await;
        check_searches(&node, fixture, &expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn each_version_accepts_writes_and_is_compacted() {
    for version in list_stored_versions("version") {
        check_writes_and_compaction(version).await;
    }
}

async fn check_writes_and_compaction(version: u8) {
    // Overwrites over 20% of each run's rows, so that every stored run is rewritten.
    const LATER_WRITE: Write = Write { revision: 100, upserts: 0..400, step: 2, deletes: 401..405 };
    let deployment = Deployment::load(version).await;
    let node = deployment.start_query_node().await;
    let mut stored_states = Vec::new();
    for fixture in &FIXTURES {
        stored_states.push(read_state(&deployment.store, fixture.name).await);
    }
    deployment.start_indexer(&FIXTURES[2]).await;
    for (fixture, (head, stored_manifest)) in FIXTURES.iter().zip(stored_states) {
        let name = fixture.name;
        node.cancel_job(&Scope::anonymous(name), find_job_id(&head, is_export)).await.unwrap();
        let import_id = find_job_id(&head, |kind| matches!(kind, JobKind::Import(_)));
        node.commit_import(&Scope::anonymous(name), import_id, 1, ConflictPolicy::Replace).await.unwrap();
        wait_until_settled(&node, name).await;
        assert!(matches!(
            node.get_import(&Scope::anonymous(name), import_id).await,
            Ok(ImportStatus::Done { .. })
        ));
        node.write(&Scope::anonymous(name), fixture.create_request(&LATER_WRITE)).await.unwrap();
        wait_until_settled(&node, name).await;

        let (head, manifest) = read_state(&deployment.store, name).await;
        let stored_ids: Vec<ArtifactId> = stored_manifest.runs.iter().map(|run| run.id).collect();
        assert!(head.log.is_empty() && manifest.runs.iter().all(|run| !stored_ids.contains(&run.id)));
        let mut expected = compute_stored_table(fixture);
        apply_write(&mut expected, fixture, &STAGED_WRITE);
        apply_write(&mut expected, fixture, &LATER_WRITE);
        check_lookups(&node, fixture, &expected).await;
        check_searches(&node, fixture, &expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn export_of_version_1_retains_only_its_references() {
    const LATER_WRITE: Write = Write { revision: 101, upserts: 1..500, step: 2, deletes: 0..1 };
    let (deployment, fixture) = (Deployment::load(1).await, &FIXTURES[2]);
    let (store, name) = (&deployment.store, fixture.name);
    let export_id = find_job_id(&read_state(store, name).await.0, is_export);
    let garbage_key = format_part_key(name, pagevec_catalog::make_artifact_id(1, 5), 0);
    store.put(&garbage_key, "older than the export".into(), Priority::Head).await.unwrap();
    let node = deployment.start_query_node().await;
    deployment.start_indexer(fixture).await;
    node.write(&Scope::anonymous(name), fixture.create_request(&LATER_WRITE)).await.unwrap();
    wait_until_settled(&node, name).await;
    assert_eq!(store.get(&garbage_key, Priority::Head).await, Ok(None));
    check_export(&deployment.start_query_node().await, name, export_id, &compute_stored_table(fixture)).await;
}
