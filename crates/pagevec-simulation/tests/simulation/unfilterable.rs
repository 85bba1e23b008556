//! Attributes with `filterable: false`.

use pagevec_index::{AttributeSchema, ScalarType, SchemaUpdate, Value, WriteRequest};
use pagevec_node::{ConflictPolicy, ErrorCode};
use pagevec_simulation::{Topology, run_scenario};

use super::*;

async fn make_unfilterable(simulation: &Simulation, name: &str) {
    let mut request = WriteRequest::default();
    request
        .schema
        .attributes
        .insert(name.to_owned(), AttributeSchema { filterable: false, ..ScalarType::Int.into() });
    simulation.call_node(0, async move |node| node.write(&SCOPE, request).await).await.unwrap();
}

#[test]
fn run_has_no_column_or_key_index_for_an_unfilterable_attribute() {
    run_scenario(Topology::default(), async |simulation| {
        let write = simulation.generate_upserts(SHAPE, 0..40);
        let build_run = async || {
            simulation.write(0, NAME, SHAPE, write.clone()).await.unwrap();
            simulation.wait_until_settled(NAME).await;
            let [run] = read_manifest(&simulation).runs.try_into().unwrap();
            simulation.delete_namespace(0, NAME).await.unwrap();
            run.info
        };
        let filterable = build_run().await;
        simulation.write(0, NAME, SHAPE, Write::default()).await.unwrap();
        make_unfilterable(&simulation, "serial").await;
        let unfilterable = build_run().await;
        // A distinct value takes at least 1 byte in the column, and 8 in the key index.
        assert!(unfilterable.memory_bytes + 40 <= filterable.memory_bytes, "{unfilterable:?} {filterable:?}");
        assert!(
            unfilterable.stored_bytes + 9 * 40 <= filterable.stored_bytes,
            "{unfilterable:?} {filterable:?}"
        );
    });
}

#[test]
fn delete_filter_applies_to_an_import_after_its_attribute_becomes_unfilterable() {
    run_scenario(Topology::default(), async |simulation| {
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        let mut rows = simulation.generate_upserts(SHAPE, 0..36).upserts;
        rows.iter_mut().for_each(|(id, row)| row.group = id % 3);
        simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
        simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
        simulation.write(0, NAME, SHAPE, Write { deleted_group: Some(1), ..Write::default() }).await.unwrap();
        make_unfilterable(&simulation, "group").await;
        restart_indexers(&simulation).await;
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.get_head(NAME).publications.back().unwrap().row_count, 24);
    });
}

/// Commits an import of `ids` that makes `group` unfilterable, and declares the float attributes `cost` and `weight`.
async fn commit_declaring_import(simulation: &Simulation, ids: Range<u64>) -> u64 {
    let group = AttributeSchema { filterable: false, ..ScalarType::Int.into() };
    let float = AttributeSchema { filterable: false, ..ScalarType::Float.into() };
    let attributes =
        [("group", group), ("cost", float), ("weight", float)].map(|(name, schema)| (name.into(), schema));
    let declaration = SchemaUpdate { attributes: attributes.into(), ..SchemaUpdate::default() };
    let begin = simulation.call_node(0, async move |node| node.begin_import(&SCOPE, declaration, None).await);
    let (job_id, rows) = (begin.await.unwrap(), simulation.generate_upserts(SHAPE, ids).upserts);
    simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
    let commit = simulation
        .call_node(2, async move |node| node.commit_import(&SCOPE, job_id, 1, ConflictPolicy::Fail).await);
    commit.await.unwrap();
    job_id
}

#[test]
fn refused_or_cancelled_import_keeps_the_schema() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..10).await;
        let schema = simulation.get_head(NAME).schema;
        commit_declaring_import(&simulation, 9..20).await;
        let cancelled_id = commit_declaring_import(&simulation, 30..40).await;
        simulation.cancel_job(0, NAME, cancelled_id).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        let head = simulation.get_head(NAME);
        assert_eq!((head.refused_imports.len(), head.schema), (1, schema));
    });
}

#[test]
fn committed_import_fixes_types_and_changes_the_schema_at_its_publication() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..10).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        commit_declaring_import(&simulation, 10..20).await;
        let send = |request| simulation.call_node(0, async move |node| node.write(&SCOPE, request).await);
        let mut conflicting = simulation.generate_upserts(SHAPE, 50..51).create_request(SHAPE);
        conflicting.upserts.attributes[0].insert("cost", Value::Bool(true));
        for request in
            [conflicting, Write { deleted_group: Some(1), ..Write::default() }.create_request(SHAPE)]
        {
            assert_eq!(send(request).await.unwrap_err().code, ErrorCode::InvalidInput);
        }
        let mut declaration = WriteRequest::default();
        declaration.schema.attributes.insert("cost".into(), ScalarType::Float.into());
        send(declaration).await.unwrap();
        let get_filterable_flags = || {
            let attributes = simulation.get_head(NAME).schema.unwrap().attributes;
            ["group", "cost", "weight"].map(|name| attributes.get(name).map(|attribute| attribute.filterable))
        };
        assert_eq!(get_filterable_flags(), [Some(true), Some(true), None]);
        restart_indexers(&simulation).await;
        simulation.wait_until_settled(NAME).await;
        assert_eq!(get_filterable_flags(), [Some(false); 3]);
    });
}
