//! Writes that share a swap have the results of their serial execution.

use std::collections::BTreeSet;

use futures::future::join_all;
use pagevec_index::limits::MAX_ROW_ATTRIBUTE_BYTES;
use pagevec_index::{
    AttributeSchema, Filter, FilterPatch, Operator, Patch, RowBatch, ScalarType, Value, WriteRequest,
};
use pagevec_node::{ErrorCode, FoundRow, Limits, LookupRequest, Node, Result, Scope, WriteOutcome};
use pagevec_storage::Environment;

use crate::generator::{Generator, ID_COUNT};
use crate::{create_upsert, start_node};

const SEED_COUNT: u64 = 60;
const BURST_COUNT: usize = 6;

async fn read_rows(node: &Node, scope: &Scope) -> Vec<FoundRow> {
    let request =
        LookupRequest { limit: 1000, include_vector: true, include_attributes: true, ..Default::default() };
    node.lookup(scope, request).await.unwrap().rows
}

async fn write_concurrently(
    node: &Node,
    scope: &Scope,
    writes: &[WriteRequest],
) -> Vec<Result<WriteOutcome>> {
    // Without tokio's task budget, the writes reach the queue in their order.
    tokio::task::unconstrained(join_all(writes.iter().map(|write| node.write(scope, write.clone())))).await
}

/// Recreates the namespace with the same rows. Unindexed deletes refuse a partial delete, and a serial execution logs
/// more of them, because a shared swap omits the delete of a row that it then upserts.
async fn clear_logged_deletes(node: &Node, scope: &Scope) {
    let schema = node.describe_namespace(scope).await.unwrap().schema;
    let mut creation = WriteRequest { upserts: RowBatch::new(schema.dimension), ..WriteRequest::default() };
    creation.schema.dimension = Some(schema.dimension);
    creation.schema.id_type = Some(schema.id_type);
    creation.schema.attributes = schema.attributes;
    for row in read_rows(node, scope).await {
        creation.upserts.push(row.id, &row.vector.unwrap(), row.attributes.unwrap());
    }
    node.delete_namespace(scope).await.unwrap();
    node.write(scope, creation).await.unwrap();
}

/// Sends bursts to one namespace, and repeats each accepted write alone in another one.
#[tokio::test(start_paused = true)]
async fn random_groups_have_the_results_of_serial_execution() {
    let mut filter_write_count = 0;
    let mut filter_versions = BTreeSet::new();
    for seed in 0..SEED_COUNT {
        let generator = Generator { environment: Environment::simulated(seed), has_long_ids: seed % 2 == 0 };
        let mut limits = Limits::default();
        if seed % 3 == 0 {
            limits.max_filter_delete_count = 8;
            limits.max_filter_patch_count = 8;
        }
        if seed % 5 == 0 {
            limits.max_shared_match_count = 6;
        }
        let node = start_node(limits).await;
        let [grouped, serial] = ["grouped", "serial"].map(Scope::anonymous);
        let creation = WriteRequest { upserts: generator.draw_rows(0..ID_COUNT), ..WriteRequest::default() };
        node.write(&grouped, creation.clone()).await.unwrap();
        node.write(&serial, creation).await.unwrap();
        for _ in 0..BURST_COUNT {
            let writes = Vec::from_iter((0..2 + generator.draw_below(24)).map(|_| generator.draw_write()));
            let mut accepted = Vec::new();
            for (result, write) in write_concurrently(&node, &grouped, &writes).await.into_iter().zip(writes)
            {
                match result {
                    Ok(outcome) => accepted.push((outcome, write)),
                    Err(error) => assert!(error.message.contains("_by_filter"), "seed {seed}: {error}"),
                }
            }
            accepted.sort_by_key(|(outcome, _)| outcome.version);
            for (outcome, write) in accepted {
                if write.has_filter() {
                    filter_write_count += 1;
                    filter_versions.insert((seed, outcome.version));
                }
                if write.allows_partial_delete {
                    clear_logged_deletes(&node, &serial).await;
                }
                let expected = node.write(&serial, write.clone()).await;
                let expected = expected.map(|expected| WriteOutcome { version: outcome.version, ..expected });
                assert_eq!(Ok(outcome), expected, "seed {seed}: {write:?}");
            }
            assert_eq!(read_rows(&node, &grouped).await, read_rows(&node, &serial).await, "seed {seed}");
        }
        node.stop();
    }
    let swap_count = filter_versions.len();
    println!("{filter_write_count} filter writes in {swap_count} swaps");
    assert!(filter_write_count >= 2 * swap_count, "{filter_write_count} filter writes in {swap_count} swaps");
}

#[tokio::test(start_paused = true)]
async fn patches_of_one_swap_cannot_exceed_the_row_size_together() {
    let node = start_node(Limits::default()).await;
    let scope = Scope::anonymous("documents");
    let names = ["first", "second", "third"];
    let mut creation = create_upsert(0);
    let attribute = AttributeSchema { filterable: false, ..ScalarType::Text.into() };
    creation.schema.attributes.extend(names.map(|name| (name.to_owned(), attribute)));
    node.write(&scope, creation).await.unwrap();
    let writes = names.map(|name| {
        let mut patch = Patch::default();
        patch.set_attribute(name, Some(Value::Text("a".repeat(MAX_ROW_ATTRIBUTE_BYTES * 2 / 5))));
        let filter_patch = FilterPatch { filter: Filter::from_constant(true), patch, allows_partial: false };
        WriteRequest { filter_patch: Some(filter_patch), ..WriteRequest::default() }
    });
    let results = write_concurrently(&node, &scope, &writes).await;
    let versions =
        results.into_iter().map(|result| result.map(|outcome| outcome.version).map_err(|error| error.code));
    assert_eq!(Vec::from_iter(versions), [Ok(2), Ok(2), Err(ErrorCode::InvalidInput)]);
}

#[tokio::test(start_paused = true)]
async fn range_delete_is_refused_for_a_row_that_its_swap_upserts_without_the_attribute() {
    let node = start_node(Limits::default()).await;
    let scope = Scope::anonymous("documents");
    let mut creation = create_upsert(0);
    creation.upserts.attributes[0].insert("year", Value::Int(2020));
    node.write(&scope, creation).await.unwrap();
    let delete_filter = Some(Filter::compare("year", Operator::Lt, Value::Int(2000)));
    let writes = [create_upsert(1), WriteRequest { delete_filter, ..WriteRequest::default() }];
    let results = write_concurrently(&node, &scope, &writes).await;
    assert_eq!(results[1].as_ref().unwrap_err().code, ErrorCode::InvalidInput);
    assert_eq!(read_rows(&node, &scope).await.len(), 2);
}
