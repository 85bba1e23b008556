//! Small writes whose values apply to many rows or operands.

use pagevec_index::RowBatch;

use super::*;
use crate::support::start_store;

const ROW_COUNT: u64 = 2000;
/// All rows together have 400 MB.
const NOTE_BYTES: usize = 200_000;
const LIMIT_MIB: u64 = 256;

/// Gives each row a patch with the score `compute_score(id)`, and then all of them one large note.
async fn write_patched_rows(api: &Api, compute_score: fn(u64) -> u64) {
    let rows = Vec::from_iter((0..ROW_COUNT).map(|id| json!({"id": id, "vector": [1, id], "matter": "m7"})));
    let schema = json!({"note": {"type": "string", "filterable": false}});
    api.post_body("docs", json!({"upsert_rows": rows, "schema": schema})).await.expect_success();
    let patches = Vec::from_iter((0..ROW_COUNT).map(|id| json!({"id": id, "score": compute_score(id)})));
    api.post_body("docs", json!({"patch_rows": patches})).await.expect_success();
    let patch = json!({"filters": ["matter", "Eq", "m7"], "patch": {"note": "x".repeat(NOTE_BYTES)}});
    api.post_body("docs", json!({"patch_by_filter": patch})).await.expect_success();
}

#[tokio::test]
async fn rows_with_distinct_patches_share_the_values_of_a_later_one() {
    let store = start_store();
    let node = start_node(&store, "query", 128, &[]).await;
    let count_rows = async |node: &Node| assert_eq!(get_row_count(&node.api).await, ROW_COUNT);
    enforce_memory_limit(&[&node], LIMIT_MIB, write_patched_rows(&node.api, |id| id)).await;
    enforce_memory_limit(&[&node], LIMIT_MIB, count_rows(&node)).await;
    let new_node = start_node(&store, "query", 128, &[]).await;
    enforce_memory_limit(&[&new_node], LIMIT_MIB, count_rows(&new_node)).await;
}

#[tokio::test]
async fn results_share_the_values_of_a_patch() {
    let store = start_store();
    let node = start_node(&store, "query", 128, &[]).await;
    write_patched_rows(&node.api, |_| 1).await;
    for rank_by in [json!(["id", "asc"]), json!(["vector", "ANN", [1, 1]])] {
        let query = json!({"rank_by": rank_by, "top_k": ROW_COUNT, "include_attributes": ["score"]});
        let workload = async {
            let rows = node.api.post_body("docs/query", query).await.expect_success()["rows"].take();
            let patched_rows = rows.as_array().unwrap().iter().filter(|row| row["score"] == 1);
            assert_eq!(patched_rows.count() as u64, ROW_COUNT);
        };
        enforce_memory_limit(&[&node], LIMIT_MIB, workload).await;
    }
}

#[tokio::test]
async fn export_parts_are_bounded_by_their_patched_size() {
    let store = start_store();
    let node = start_node(&store, "query", 128, &[]).await;
    let (api, path) = (&node.api, "/v1/namespaces/docs/exports");
    write_patched_rows(api, |_| 1).await;
    api.upsert_row("docs", ROW_COUNT).await.expect_success();
    let workload = async {
        let export = Reply::receive(api.create_request(Method::POST, path)).await.expect_success();
        let mut note_sizes = Vec::new();
        for index in 0..export["part_count"].as_u64().unwrap() {
            let request =
                api.create_request(Method::GET, &format!("{path}/{}/parts/{index}", export["export_id"]));
            let bytes = request.send().await.unwrap().error_for_status().unwrap().bytes().await.unwrap();
            assert!(bytes.len() <= 8 << 20, "part {index} has {} bytes", bytes.len());
            let rows = RowBatch::decode(&bytes).unwrap();
            let sizes =
                rows.attributes.iter().map(|row| row.get("note").map(|note| note.get_logical_bytes()));
            note_sizes.extend(rows.ids.into_iter().zip(sizes));
        }
        note_sizes.sort();
        let expected = (0..=ROW_COUNT).map(|id| (id.into(), (id < ROW_COUNT).then_some(NOTE_BYTES)));
        assert_eq!(note_sizes, Vec::from_iter(expected));
    };
    enforce_memory_limit(&[&node], LIMIT_MIB, workload).await;
}

#[tokio::test]
async fn a_condition_is_measured_before_its_references_are_copied() {
    let store = start_store();
    let node = start_node(&store, "query", 128, &[]).await;
    let row = json!({"id": 1, "vector": [1, 2], "readers": vec![0; 100_000], "matter": "m7", "note": "x".repeat(NOTE_BYTES)});
    let schema = json!({"note": {"type": "string", "filterable": false}});
    node.api.post_body("docs", json!({"upsert_rows": [row], "schema": schema})).await.expect_success();
    for condition in [
        json!(["readers", "ContainsAny", {"$ref_new": "readers"}]),
        json!(["matter", "Eq", {"$ref_new": "note"}]),
    ] {
        let write = json!({"upsert_rows": [row], "upsert_condition": ["Or", vec![condition; 1000]]});
        let workload =
            async { node.api.post_body("docs", write).await.expect_error(400, "invalid_input", "$ref_new") };
        enforce_memory_limit(&[&node], LIMIT_MIB, workload).await;
    }
}
