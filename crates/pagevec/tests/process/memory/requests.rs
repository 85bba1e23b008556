//! Requests that take many times their size once they are decoded, alone and together.

use std::collections::BTreeSet;

use futures::future::join_all;

use super::*;
use crate::support::start_store;

const POOL_MIB: u64 = 128;
/// Includes the executable, and the freed memory that the allocator has not returned yet.
const LIMIT_MIB: u64 = 3 * POOL_MIB;

async fn start_query_node(store: &TestStore) -> Node {
    start_node(store, "query", POOL_MIB, &["--request-memory", &format!("{POOL_MIB}MiB")]).await
}

/// Sends `body` on `client_count` connections. Some must succeed, and the others must get 429.
async fn send_concurrently(api: &Api, path: &str, body: &str, client_count: usize) {
    let send = async || {
        let request =
            api.create_request(Method::POST, &format!("/v2/namespaces/{path}")).body(body.to_owned());
        // A refused upload can be closed before it is complete.
        let Ok(mut response) = request.send().await else { return 429 };
        while response.chunk().await.unwrap().is_some() {}
        response.status().as_u16()
    };
    let mut statuses = BTreeSet::from_iter(join_all((0..client_count).map(|_| send())).await);
    statuses.remove(&429);
    assert_eq!(statuses, BTreeSet::from([200]));
}

#[tokio::test]
async fn a_body_that_decodes_beyond_the_pool_is_refused() {
    let store = start_store();
    let node = start_query_node(&store).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    let (write, query) = ("/v2/namespaces/docs", "/v2/namespaces/docs/query");
    let workload = async {
        for (path, template, element, element_count) in [
            (write, r#"{"deletes":[*0]}"#, "7,", 20_000_000),
            (write, r#"{"upsert_columns":{"id":[*0]}}"#, r#""","#, 20_000_000),
            (write, r#"{"upsert_columns":{"a":[*1]}}"#, "null,", 18_000_000),
            (write, r#"{"upsert_columns":{"vector":[*[1]]}}"#, "[1],", 10_000_000),
            (write, r#"{"upsert_rows":[{"a":[*0]}]}"#, r#"{"":0},"#, 800_000),
            (write, r#"{"schema":[*0]}"#, r#"{"":0},"#, 1_000_000),
            (query, r#"{"filters":[*0]}"#, "[[[[0]]]],", 1_000_000),
            (query, r#"{"aggregate_by":{"a":[*""]}}"#, r#""","#, 20_000_000),
            (query, r#"{"rank_by":["vector","ANN",[*1]]}"#, "1,", 45_000_000),
            ("/v1/namespaces/docs/imports", r#"{"schema":[*0]}"#, "0,", 20_000_000),
        ] {
            let body = template.replace('*', &element.repeat(element_count));
            let reply = Reply::receive(node.api.create_request(Method::POST, path).body(body)).await;
            reply.expect_error(400, "invalid_input", "--request-memory");
        }
    };
    enforce_memory_limit(&[&node], LIMIT_MIB, workload).await;
    assert_eq!(get_row_count(&node.api).await, 1);
}

#[tokio::test]
async fn concurrent_writes_and_filters_count_by_their_decoded_size() {
    let store = start_store();
    let nodes = join_all([0, 1].map(|_| start_query_node(&store))).await;
    let write = format!("{{{}}}", format_array_rows(0, 400));
    let query =
        format!(r#"{{"limit":1,"filters":["id","NotIn",[{}]]}}"#, join_items(400_000, |id| id.to_string()));
    let workload = async {
        // Each node is probably the committer of some namespace that the other one receives writes for.
        let names = ["docs", "second", "third", "fourth"];
        join_all(nodes.iter().map(|node| async {
            for name in names {
                send_concurrently(&node.api, name, &write, 24).await;
            }
        }))
        .await;
        send_concurrently(&nodes[0].api, "docs/query", &query, 48).await;
    };
    enforce_memory_limit(&[&nodes[0], &nodes[1]], LIMIT_MIB, workload).await;
}

#[tokio::test]
async fn results_count_by_their_decoded_size_and_starve_no_small_query() {
    let store = start_store();
    let node = start_query_node(&store).await;
    let api = &node.api;
    for index in 0..25 {
        api.post_body("docs", format!("{{{}}}", format_array_rows(400 * index, 400))).await.expect_success();
    }
    let format_queries = |row_count| {
        [r#"["id","asc"]"#.to_owned(), format!(r#"["vector","ANN",{}]"#, format_vector(0, 8))].map(
            |rank_by| format!(r#"{{"rank_by":{rank_by},"top_k":{row_count},"include_attributes":true}}"#),
        )
    };
    let send_large_queries = async {
        for query in format_queries(10_000) {
            api.post_body("docs/query", query).await.expect_error(400, "invalid_input", "--request-memory");
        }
        for query in format_queries(1000) {
            send_concurrently(api, "docs/query", &query, 24).await;
        }
    };
    let send_small_queries = async {
        loop {
            let search = format!(r#"{{"rank_by":["vector","ANN",{}]}}"#, format_vector(1, 8));
            api.post_body("docs/query", search).await.expect_success();
        }
    };
    let workload = async {
        tokio::select! {
            () = send_large_queries => {}
            () = send_small_queries => {}
        }
    };
    enforce_memory_limit(&[&node], LIMIT_MIB, workload).await;
}

#[tokio::test]
async fn an_idle_node_returns_the_memory_of_large_results() {
    let store = start_store();
    let writer = start_node(&store, "query", 256, &[]).await;
    let rows = join_items(4000, |id| format!(r#"{{"id":{id},"vector":{}}}"#, format_vector(id, 768)));
    writer.api.post_body("docs", format!(r#"{{"upsert_rows":[{rows}]}}"#)).await.expect_success();
    let node = start_node(&store, "query", 256, &["--threads", "16"]).await;
    let initial_mib = read_status_mib(&node, "RssAnon:");
    for index in 0..4 {
        let query = format!(r#"{{"rank_by":["vector","ANN",{}],"top_k":1000}}"#, format_vector(index, 768));
        send_concurrently(&node.api, "docs/query", &query, 16).await;
    }
    wait_until("the memory is returned", async || read_status_mib(&node, "RssAnon:") <= initial_mib + 32)
        .await;
}

#[tokio::test]
async fn a_large_id_set_is_validated_and_applied_like_a_small_one() {
    let store = start_store();
    let node = start_query_node(&store).await;
    for id in [1, 2, 3, 4] {
        node.api.upsert_row("docs", id).await.expect_success();
    }
    for id_count in [3, 70_000] {
        let send_lookup = |last_id| {
            let ids = join_items(id_count, |index| (2 * (id_count - index)).to_string());
            let filter = format!(r#"["And",[["id","Lt",9],["id","NotIn",[{ids},{last_id}]]]]"#);
            node.api.post_body("docs/query", format!(r#"{{"limit":9,"filters":{filter}}}"#))
        };
        assert_eq!(send_lookup(1).await.expect_success()["rows"], json!([{"id": 3}]));
        send_lookup(-1).await.expect_error(400, "invalid_input", "id must be an unsigned integer");
    }
}

/// No code separates rows that differ only by rounding, so each search has all of them as candidates.
#[tokio::test]
async fn searches_among_noisy_copies_reserve_memory_for_their_candidates() {
    const ROW_COUNT: u64 = 50_000;
    let format_copy = |id: u64| {
        let get_noise = |index: u64| xxhash_rust::xxh3::xxh3_64_with_seed(&index.to_le_bytes(), id) % 16;
        let get_component =
            |index: u64| f32::from_bits((1.0 + index as f32).to_bits() + get_noise(index) as u32);
        format!("[{}]", join_items(16, |index| get_component(index).to_string()))
    };
    let store = start_store();
    let flags = ["--request-memory", &format!("{POOL_MIB}MiB"), "--query-timeout", "120s", "--threads", "2"];
    let node = start_node(&store, "query", POOL_MIB, &flags).await;
    let _indexer = start_node(&store, "indexer", 1024, &["--threads", "2", "--flush-interval", "1s"]).await;
    let rows = join_items(ROW_COUNT, |id| format!(r#"{{"id":{id},"vector":{}}}"#, format_copy(id)));
    let write = format!(r#"{{"distance_metric":"euclidean_squared","upsert_rows":[{rows}]}}"#);
    let request = node.api.create_request(Method::POST, "/v2/namespaces/docs").body(write);
    wait_for_flush(&node.api, &Reply::receive(request).await.expect_success()["index_version"]).await;
    let query = format!(r#"{{"rank_by":["vector","ANN",{}],"top_k":10}}"#, format_copy(ROW_COUNT));
    let multi_query = format!(r#"{{"queries":[{}]}}"#, join_items(8, |_| query.clone()));
    let is_answered = async |body: &str| {
        let request =
            node.api.create_request(Method::POST, "/v2/namespaces/docs/query").body(body.to_owned());
        let status = request.send().await.unwrap().status().as_u16();
        assert!([200, 429].contains(&status), "status {status}");
        status == 200
    };
    let workload = async {
        let is_any_answered = async || join_all((0..48).map(|_| is_answered(&query))).await.contains(&true);
        wait_until("one of the concurrent searches is answered", is_any_answered).await;
        wait_until("the multi-query is answered", async || is_answered(&multi_query).await).await;
    };
    enforce_memory_limit(&[&node], LIMIT_MIB, workload).await;
}

/// Sends six searches that exclude `id_count` ids. The pool has room for the results of two.
async fn check_burst_of_filtered_searches(id_count: u64) {
    let store = start_store();
    let node = start_query_node(&store).await;
    let write = json!({"upsert_rows": [{"id": 1, "vector": [1, 2]}]});
    node.api.post_body("docs", write).await.expect_success();
    let ids = join_items(id_count, |index| (10_u64.pow(18) + index).to_string());
    let query =
        format!(r#"{{"rank_by":["vector","ANN",[1,2]],"top_k":1000,"filters":["id","NotIn",[{ids}]]}}"#);
    store.configure(|settings| settings.added_latency_ms = 400);
    for reply in join_all((0..6).map(|_| node.api.post_body("docs/query", &query))).await {
        assert_eq!(reply.expect_success()["rows"][0]["id"], 1);
    }
}

#[tokio::test]
async fn searches_with_a_reserved_body_wait_for_the_memory_of_their_results() {
    check_burst_of_filtered_searches(8000).await;
}

#[tokio::test]
async fn searches_with_a_filter_of_megabytes_wait_for_the_memory_of_their_results() {
    check_burst_of_filtered_searches(100_000).await;
}
