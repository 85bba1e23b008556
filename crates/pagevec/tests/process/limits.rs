//! Size limits, compression and overload.

use std::io::{Read, Write};

use pagevec_store::{Outage, TestStore};
use reqwest::Method;
use serde_json::{Value as Json, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::support::{Api, Node, Reply, start_store, wait_until};

fn compress_bytes(bytes: &[u8]) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
    encoder.write_all(bytes).unwrap();
    encoder.finish().unwrap()
}

async fn post_encoded_body(api: &Api, encoding: &str, body: Vec<u8>) -> Reply {
    let request = api.create_request(Method::POST, "/v2/namespaces/docs");
    Reply::receive(request.header("content-encoding", encoding).body(body)).await
}

#[tokio::test]
async fn an_oversized_retry_does_not_deny_the_effect_of_an_attempt_on_another_node() {
    let store = start_store();
    let node = Node::start(&store, &["--max-body-size", "2MiB"]).await;
    let padded = format!(r#"{{"deletes": [1]}}{}"#, " ".repeat(2 << 20));
    let request = node.api.create_request(Method::POST, "/v2/namespaces/docs");
    let reply = Reply::receive(request.header("x-stainless-retry-count", "1").body(padded)).await;
    reply.expect_error(413, "outcome_unknown", "body_too_large");
}

#[tokio::test]
async fn oversized_requests_are_refused() {
    let store = start_store();
    let node = Node::start(&store, &["--max-body-size", "2MiB"]).await;
    let api = &node.api;
    api.upsert_row("docs", 1).await.expect_success();

    let padded = format!(r#"{{"deletes": [1]}}{}"#, " ".repeat(32 << 20));
    api.post_body("docs", &padded).await.expect_error(413, "body_too_large", "2097152");
    let compressed = compress_bytes(padded.as_bytes());
    post_encoded_body(api, "gzip", compressed).await.expect_error(413, "body_too_large", "inflated");

    // The refusal must not wait for a body that is declared but never sent.
    let mut stream = tokio::net::TcpStream::connect(api.url.strip_prefix("http://").unwrap()).await.unwrap();
    let head =
        "POST /v2/namespaces/docs HTTP/1.1\r\nhost: localhost\r\ncontent-length: 1000000000000\r\n\r\n";
    stream.write_all(head.as_bytes()).await.unwrap();
    let mut status_line = [0; 12];
    stream.read_exact(&mut status_line).await.unwrap();
    assert_eq!(&status_line, b"HTTP/1.1 413");

    let deep_filter = (0..40).fold(json!(["id", "Eq", 1]), |filter, _| json!(["Not", filter]));
    for (body, cause) in [
        (json!({"rank_by": ["vector", "ANN", [1, 1]], "top_k": 10_001}), "top_k must be between 1 and 10000"),
        (json!({"rank_by": ["vector", "ANN", [1, 1]], "top_k": 0}), "top_k"),
        (json!({"limit": 10_000, "offset": 1}), "offset"),
        (json!({"limit": 1, "filters": deep_filter}), "depth"),
    ] {
        api.post_body("docs/query", body).await.expect_error(400, "invalid_input", cause);
    }
    let body = json!({"upsert_rows": [{"id": 2, "vector": [1, 1], "text": "x".repeat(5000)}]});
    api.post_body("docs", body).await.expect_error(400, "invalid_input", "4096");
    assert_eq!(api.count_rows("docs").await.expect_success()["aggregations"]["count"], 1);
}

#[tokio::test]
async fn gzip_works_in_both_directions() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    let api = &node.api;
    let rows: Vec<_> = (0..8000)
        .map(|id| json!({"id": id, "vector": [0.7, f64::from(id)], "text": format!("{id:0100}")}))
        .collect();
    let compressed = compress_bytes(json!({"upsert_rows": rows}).to_string().as_bytes());
    let cut = compressed[..compressed.len() - 4].to_vec();
    post_encoded_body(api, "gzip", cut).await.expect_error(400, "invalid_input", "gzip");
    post_encoded_body(api, "br", compressed.clone()).await.expect_error(400, "unsupported", "br");
    assert_eq!(post_encoded_body(api, "gzip", compressed).await.expect_success()["rows_upserted"], 8000);

    for (limit, accepted, is_compressed) in
        [(8000, "br, gzip", true), (100, "gzip", true), (1, "gzip", false), (8000, "gzip;q=0", false)]
    {
        let request =
            api.create_request(Method::POST, "/v2/namespaces/docs/query").header("accept-encoding", accepted);
        let response =
            request.json(&json!({"limit": limit, "include_attributes": true})).send().await.unwrap();
        assert_eq!(response.headers().contains_key("content-encoding"), is_compressed);
        let mut bytes = response.bytes().await.unwrap().to_vec();
        if is_compressed {
            flate2::read::GzDecoder::new(std::mem::take(&mut bytes).as_slice())
                .read_to_end(&mut bytes)
                .unwrap();
        }
        assert!(
            serde_json::from_slice::<Json>(&bytes).unwrap()["rows"].as_array().unwrap() == &rows[..limit]
        );
    }
}

#[tokio::test]
async fn an_unread_large_result_delays_only_other_large_queries() {
    check_unread_result_fills_pool(1, 5000).await;
}

/// At 768 dimensions, the remainder of the pool would hold 4,000 rows.
#[tokio::test]
async fn result_memory_grows_with_the_dimension() {
    check_unread_result_fills_pool(4096, 1000).await;
}

async fn start_node_with_pool(store: &TestStore, pool_size: &str) -> Node {
    Node::start(store, &["--role", "query", "--memory", "8MiB", "--request-memory", pool_size]).await
}

/// Checks that a result of 200 rows of `dimension` leaves no room in the pool for one of `large_limit` rows.
async fn check_unread_result_fills_pool(dimension: usize, large_limit: usize) {
    let store = start_store();
    let node = start_node_with_pool(&store, "256MiB").await;
    let api = &node.api;
    // The response is larger than the socket buffers of both ends.
    let vector = vec![1; dimension];
    let rows: Vec<_> =
        (0..200).map(|id| json!({"id": id, "vector": vector, "text": "x".repeat(300_000)})).collect();
    let schema = json!({"text": {"type": "string", "filterable": false}});
    api.post_body("docs", json!({"upsert_rows": rows, "schema": schema})).await.expect_success();

    let request = api.create_request(Method::POST, "/v2/namespaces/docs/query");
    let unread = request.json(&json!({"limit": 200, "include_attributes": true})).send().await.unwrap();
    api.post_body("docs/query", json!({"limit": 100})).await.expect_success();
    api.post_body("docs/query", json!({"limit": large_limit})).await.expect_error(
        429,
        "overloaded",
        "memory pool",
    );
    drop(unread);
    api.post_body("docs/query", json!({"limit": large_limit})).await.expect_success();
}

#[tokio::test]
async fn result_memory_counts_attribute_bytes_and_admits_medium_queries() {
    let store = start_store();
    let node = start_node_with_pool(&store, "256MiB").await;
    let api = &node.api;
    let rows: Vec<_> =
        (0..70).map(|id| json!({"id": id, "vector": [1, id], "text": "x".repeat(800_000)})).collect();
    let schema = json!({"text": {"type": "string", "filterable": false}});
    api.post_body("docs", json!({"upsert_rows": rows, "schema": schema})).await.expect_success();

    let lookup = json!({"limit": 70, "include_attributes": true});
    let search = json!({"rank_by": ["vector", "ANN", [1, 1]], "top_k": 70, "include_attributes": true});
    let send_query = |body| api.create_request(Method::POST, "/v2/namespaces/docs/query").json(body).send();
    let count_read_bytes = || store.get_stats().total.read_bytes;
    let fill_pool = async || [send_query(&lookup).await.unwrap(), send_query(&lookup).await.unwrap()];
    let mut unread = Some(fill_pool().await);
    let replies = futures::future::join_all([&lookup, &search].map(|body| api.post_body("docs/query", body)));
    for reply in replies.await {
        reply.expect_error(429, "overloaded", "memory pool");
    }
    api.post_body("docs/query", json!({"limit": 101})).await.expect_success();

    // The search restarts when the memory is released, and then reads its records again. On a busy machine, the
    // release can precede its refusal.
    wait_until("a search succeeds after a restart", async || {
        let unread = match unread.take() {
            Some(unread) => unread,
            None => fill_pool().await,
        };
        let initial_bytes = count_read_bytes();
        let release = async {
            wait_until("the search reads", async || count_read_bytes() > initial_bytes + 800_000).await;
            tokio::time::sleep(std::time::Duration::from_millis(500)).await;
            drop(unread);
        };
        let (reply, ()) = tokio::join!(api.post_body("docs/query", &search), release);
        assert_eq!(reply.expect_success()["rows"].as_array().unwrap().len(), 70);
        count_read_bytes() - initial_bytes > 71 * 800_000
    })
    .await;
}

#[tokio::test]
async fn stalled_uploads_block_no_write() {
    let store = start_store();
    let node = start_node_with_pool(&store, "16MiB").await;
    let api = &node.api;
    let mut streams = Vec::new();
    for sent_bytes in [0, 1, 1000, 100_000, 2_000_000] {
        let mut stream =
            tokio::net::TcpStream::connect(api.url.strip_prefix("http://").unwrap()).await.unwrap();
        let head = "POST /v2/namespaces/other HTTP/1.1\r\nhost: localhost\r\ncontent-type: application/json\r\n\
                    content-length: 9000000\r\n\r\n";
        stream.write_all(format!("{head}{}", " ".repeat(sent_bytes)).as_bytes()).await.unwrap();
        streams.push(stream);
    }
    for id in 0..3 {
        let body = json!({"upsert_rows": [{"id": id, "vector": [1, 1]}]});
        api.post_body("docs", format!("{body}{}", " ".repeat(2 << 20))).await.expect_success();
    }
    assert_eq!(api.count_rows("docs").await.expect_success()["aggregations"]["count"], 3);
}

#[tokio::test]
async fn overload_and_store_outages_are_explicit() {
    let store = start_store();
    let node =
        Node::start(&store, &["--max-queries", "1", "--query-timeout", "3s", "--write-timeout", "3s"]).await;
    let api = &node.api;
    // A busy machine can exceed the short write timeout.
    wait_until("a row is written", async || {
        let reply = api.upsert_row("docs", 1).await;
        let is_timeout =
            ["deadline_exceeded", "outcome_unknown"].map(Json::from).contains(&reply.body["code"]);
        assert!(reply.status == 200 || is_timeout, "{}", reply.body);
        !is_timeout
    })
    .await;

    store.configure(|settings| settings.outage = Outage::Hang);
    let mut replies = futures::future::join_all((0..4).map(|_| api.count_rows("docs"))).await;
    replies.sort_by_key(|reply| reply.status);
    replies[0].expect_error(429, "overloaded", "");
    assert_eq!(replies[3].status, 503, "{:?}", replies[3]);
    assert!(replies.iter().all(|reply| reply.headers.contains_key("retry-after")));

    // A failed write either invites a retry, or is of unknown outcome and forbids one.
    let reply = api.upsert_row("docs", 2).await;
    assert!(reply.status >= 500, "{reply:?}");
    assert_eq!(
        reply.headers.contains_key("retry-after"),
        reply.body["code"] != "outcome_unknown",
        "{reply:?}"
    );
}

#[tokio::test]
async fn only_some_connections_stay_open_after_a_large_request() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile).maximum;
    let limit = rustix::process::Rlimit { current: limit, maximum: limit };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
    let is_closed = async |api: &crate::support::Api, byte_count| {
        api.post_body("docs/query", " ".repeat(byte_count)).await.headers.contains_key("connection")
    };
    let clients = Vec::from_iter((0..1026).map(|_| crate::support::Api::new(&node.api.url)));
    for (index, api) in clients.iter().enumerate() {
        assert_eq!(is_closed(api, 20_000).await, index >= 1024, "connection {index}");
    }
    assert!(!is_closed(&clients[0], 20_000).await && !is_closed(&clients[1025], 100).await);

    let padding = "x".repeat(20_000);
    let create_request = |path: &str| clients[1025].create_request(reqwest::Method::GET, path);
    for request in [
        create_request("/healthz").header("cookie", &padding),
        create_request(&format!("/healthz?{padding}")),
        create_request("/healthz").header("cookie", format!("x{}", " ".repeat(20_000))),
    ] {
        assert!(request.send().await.unwrap().headers().contains_key("connection"));
    }
}

#[tokio::test]
async fn no_connection_stays_open_after_very_large_headers() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    for padding in ["x", " "] {
        for (byte_count, expects_close) in [(200_000, true), (20_000, false)] {
            let api = crate::support::Api::new(&node.api.url);
            let request = api.create_request(reqwest::Method::GET, "/healthz");
            let response =
                request.header("cookie", format!("x{}", padding.repeat(byte_count))).send().await.unwrap();
            assert_eq!(response.status(), 200);
            assert_eq!(
                response.headers().contains_key("connection"),
                expects_close,
                "{byte_count} of {padding:?}"
            );
        }
    }
}
