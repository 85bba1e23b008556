//! Reported recall, its ground truth, and paging.

use std::collections::BTreeSet;

use pagevec_dataset::{Generator, GeneratorOptions};
use pagevec_index::Metric;
use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::support::{Node, Reply, create_command, start_store, wait_until};

const DIMENSION: usize = 48;
const INDEXED_ROW_COUNT: usize = 6_000;

fn list_ids(rows: &Json) -> Vec<usize> {
    rows.as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap() as usize).collect()
}

async fn index_vectors(node: &Node, vectors: &[f32]) {
    let rows = vectors.chunks(DIMENSION).enumerate();
    let rows: Vec<_> =
        rows.map(|(id, vector)| json!({"id": id, "vector": vector, "parity": id % 2})).collect();
    // The queries of the second flush need a scan of the first run.
    for rows in rows.chunks(INDEXED_ROW_COUNT / 2) {
        let body = json!({"upsert_rows": rows, "distance_metric": "euclidean_squared"});
        node.api.post_body("docs", body).await.expect_success();
        wait_until("the rows are indexed", async || {
            let metadata = node.api.get_path("/v2/namespaces/docs/metadata").await.expect_success();
            metadata["index"]["status"] == "up-to-date"
        })
        .await;
    }
}

/// Returns the publications up to the first complete recall check of `row_count` rows, which a slow flush leaves to a
/// later publication.
async fn wait_for_complete_check(node: &Node, row_count: usize) -> Vec<Json> {
    let mut publications = Vec::new();
    wait_until("the recall check is complete", async || {
        let versions = node.api.get_path("/v1/namespaces/docs/versions").await.expect_success();
        publications = versions["versions"].as_array().unwrap().clone();
        let index = publications.iter().position(|publication| {
            publication["row_count"] == row_count
                && (row_count == 0 || !publication["mean_query_recall"].is_null())
        });
        index.inspect(|index| publications.truncate(index + 1)).is_some()
    })
    .await;
    publications
}

fn generate_vectors() -> Vec<f32> {
    let generator = Generator::with_options(GeneratorOptions { dimension: DIMENSION, ..Default::default() });
    generator.generate_rows(0..INDEXED_ROW_COUNT as u64)
}

#[tokio::test]
async fn reported_recall_and_ground_truth_hold_for_rows_with_one_huge_component() {
    let store = start_store();
    let node = Node::start(&store, &["--flush-interval", "100ms"]).await;
    let mut vectors = generate_vectors();
    vectors.iter_mut().skip(5).step_by(DIMENSION).for_each(|value| *value = 3.1e9);
    index_vectors(&node, &vectors).await;
    let rank_rows = |query: &[f32]| {
        let distances =
            vectors.chunks(DIMENSION).map(|row| Metric::EuclideanSquared.compute_distance(query, row));
        let mut rows: Vec<_> = distances.enumerate().collect();
        rows.sort_by(|left, right| left.1.total_cmp(&right.1));
        // The query is a stored row, which comes first.
        rows.into_iter().skip(1).map(|row| row.0)
    };

    let mut found_count = 0;
    for query in vectors.chunks(DIMENSION).step_by(60) {
        let body = json!({"rank_by": ["vector", "ANN", query], "top_k": 11});
        let ids = list_ids(&node.api.post_body("docs/query", body).await.expect_success()["rows"]);
        found_count += rank_rows(query).take(10).filter(|id| ids.contains(id)).count();
    }
    let publications = wait_for_complete_check(&node, INDEXED_ROW_COUNT).await;
    let (publication, earlier_publications) = publications.split_last().unwrap();
    assert!(found_count >= 950, "{found_count} of 1,000 neighbors, {publication}");
    for field in ["recall", "mean_query_recall", "perturbed_query_recall", "exclusion_query_recall"] {
        assert!(publication[field].as_f64() >= Some(0.95), "{publication}");
        for earlier in earlier_publications {
            let is_deferred = field != "recall" && earlier[field].is_null();
            assert!(is_deferred || earlier[field].as_f64() >= Some(0.95), "{earlier}");
        }
    }

    node.api.post_body("docs", json!({"deletes": Vec::from_iter(0..900)})).await.expect_success();
    let body = json!({"num": 30, "top_k": 7, "filters": ["parity", "Eq", 1], "include_ground_truth": true});
    let result = Reply::receive(
        node.api.create_request(Method::POST, "/v1/namespaces/docs/_debug/recall").body(body.to_string()),
    )
    .await
    .expect_success();
    assert_eq!(result["ground_truth"].as_array().unwrap().len(), 30);
    for sample in result["ground_truth"].as_array().unwrap() {
        let query: Vec<f32> = serde_json::from_value(sample["query_vector"].clone()).unwrap();
        let expected: Vec<_> = rank_rows(&query).filter(|id| id % 2 == 1 && *id >= 900).take(7).collect();
        assert_eq!(list_ids(&sample["nearest_neighbors"]), expected);
    }
}

#[tokio::test]
async fn pages_add_up_to_the_wider_answer() {
    let store = start_store();
    let node = Node::start(&store, &["--flush-interval", "100ms"]).await;
    let vectors = generate_vectors();
    index_vectors(&node, &vectors).await;
    for query in vectors.chunks(DIMENSION).step_by(150) {
        let fetch_page = async |(offset, top_k): (usize, usize)| {
            let body = json!({"rank_by": ["vector", "ANN", query], "top_k": top_k, "offset": offset});
            node.api.post_body("docs/query", body).await.expect_success()
        };
        let mut pages = Vec::new();
        wait_until("all pages have one version", async || {
            pages =
                futures::future::join_all([(0, 36), (0, 4), (4, 8), (12, 8), (20, 16)].map(fetch_page)).await;
            pages.iter().all(|page| page["index_version"] == pages[0]["index_version"])
        })
        .await;
        let ids: BTreeSet<_> = pages[1..].iter().flat_map(|page| list_ids(&page["rows"])).collect();
        assert_eq!((ids.len(), ids), (36, list_ids(&pages[0]["rows"]).into_iter().collect()));
    }
}

#[tokio::test]
async fn rows_that_codes_cannot_separate_are_published_with_a_visible_alarm() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    let mut vectors = generate_vectors();
    for (id, vector) in vectors.chunks_mut(DIMENSION).enumerate() {
        // The few other values keep every centroid away from the common one.
        vector[7] = if id % 16 == 0 { 1e8 * id as f32 } else { 4e11 };
    }
    let (rows, text) = (vectors.chunks(DIMENSION).enumerate(), "t".repeat(4_000));
    let rows: Vec<_> = rows.map(|(id, vector)| json!({"id": id, "vector": vector, "text": text})).collect();
    let get_alarm_after = async |body: Json, row_count: usize| {
        node.api.post_body("docs", body).await.expect_success();
        let mut publications = wait_for_complete_check(&node, row_count).await;
        publications.retain(|publication| publication["row_count"] == row_count);
        let alarm = publications[0]["alarm"].clone();
        // Every stored row among the validation queries is measured, however many rows its search reads.
        let expected_count = (row_count / 64).max(32).div_ceil(2).min(row_count);
        assert_eq!(publications.last().unwrap()["probe_count"], expected_count, "{publications:?}");
        for publication in publications {
            let meets_target = publication["recall"].as_f64().map(|recall| recall >= 0.95);
            assert_eq!(meets_target, (row_count > 0).then_some(true), "{publication}");
            assert_eq!(publication["alarm"], alarm, "{publication}");
        }
        let output = create_command().args(["status", "--url", &node.api.url]).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
        (alarm, String::from_utf8(output.stdout).unwrap().contains("ALARM docs: "))
    };

    let body = json!({"upsert_rows": rows, "distance_metric": "euclidean_squared"});
    assert_eq!(get_alarm_after(body, INDEXED_ROW_COUNT).await, (json!("near_exhaustive_effort"), true));
    let metrics = node.api.get_path("/metrics").await.expect_success();
    let mut lines = metrics.as_str().unwrap().lines();
    let alarm_count =
        lines.find_map(|line| line.strip_prefix("pagevec_recall_alarms_total ")).unwrap().parse();
    assert_eq!(alarm_count, Ok(wait_for_complete_check(&node, INDEXED_ROW_COUNT).await.len()));

    // Each remaining row can take a read of its own.
    let body = json!({"deletes": Vec::from_iter(30..INDEXED_ROW_COUNT)});
    assert_eq!(get_alarm_after(body, 30).await, (Json::Null, false));
    assert_eq!(get_alarm_after(json!({"deletes": Vec::from_iter(0..30)}), 0).await, (Json::Null, false));
}
