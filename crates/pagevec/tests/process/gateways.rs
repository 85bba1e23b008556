//! Gateways in front of the store that repeat or change requests.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, SystemTime};

use axum::body::{Body, Bytes};
use axum::http::request::Parts;
use axum::http::{Method, Response, StatusCode};
use pagevec_store::TestStore;
use serde_json::json;
use tempfile::NamedTempFile;
use tokio::process::Command;

use crate::support::{Api, Node, Reply, create_command, expect_failure, start_store, wait_until};

/// A request that a gateway has received.
pub struct Request {
    store_api: Api,
    head: Parts,
    pub target: String,
    body: Bytes,
}

impl Request {
    pub async fn forward_to_store(&self) -> Response<Bytes> {
        let request = self.store_api.create_request(self.head.method.clone(), &self.target);
        let reply = request.headers(self.head.headers.clone()).body(self.body.clone()).send().await.unwrap();
        let (status, headers) = (reply.status(), reply.headers().clone());
        let mut response = Response::new(reply.bytes().await.unwrap());
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        response
    }
}

pub fn create_error(status: StatusCode, code: &str) -> Response<Bytes> {
    Response::builder().status(status).body(format!("<Error><Code>{code}</Code></Error>").into()).unwrap()
}

async fn start_server(router: axum::Router) -> String {
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());
    url
}

/// Returns the URL of a server whose requests to `store` go through `handle_request`.
pub async fn start_store_proxy<F: Future<Output = Response<Bytes>> + Send>(
    store: &TestStore,
    handle_request: impl FnOnce(Request) -> F + Clone + Send + Sync + 'static,
) -> String {
    let store_api = Api::new(&store.get_endpoint());
    let serve_request = move |head: Parts, body: Bytes| async move {
        handle_request(Request { store_api, target: head.uri.to_string(), head, body }).await.map(Body::from)
    };
    start_server(axum::Router::new().fallback(serve_request)).await
}

/// Returns the URL of a proxy that denies the listings of exactly `denied_prefix`.
pub async fn start_listing_policy(store: &TestStore, denied_prefix: &'static str) -> String {
    start_store_proxy(store, async move |request| {
        let url = reqwest::Url::parse(&format!("{}{}", request.store_api.url, request.target)).unwrap();
        if url.query_pairs().any(|(name, value)| name == "prefix" && value == denied_prefix) {
            return create_error(StatusCode::FORBIDDEN, "AccessDenied");
        }
        request.forward_to_store().await
    })
    .await
}

/// Returns the command of a node that uses [`start_store_proxy`].
async fn start_gateway<F: Future<Output = Response<Bytes>> + Send>(
    store: &TestStore,
    handle_request: impl FnOnce(Request) -> F + Clone + Send + Sync + 'static,
) -> Command {
    let url = start_store_proxy(store, handle_request).await;
    let mut command = create_command();
    command.args(["serve", "--store", "s3://pagevec/test", "--endpoint", &url, "--listen", "127.0.0.1:0"]);
    command.envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test"), ("PAGEVEC_LOG", "warn")]);
    command
}

#[tokio::test]
async fn a_swap_that_a_gateway_repeats_is_not_reported_as_failed() {
    check_repeated_swaps("/heads/", 0).await;
    check_repeated_swaps("/heads/", 1).await;
    check_repeated_swaps("/head-copies/", 1).await;
}

async fn check_repeated_swaps(prefix: &'static str, initial_row_count: u64) {
    for (status, code) in [
        (StatusCode::PRECONDITION_FAILED, "PreconditionFailed"),
        (StatusCode::CONFLICT, "ConditionalRequestConflict"),
        (StatusCode::TOO_MANY_REQUESTS, "SlowDown"),
        (StatusCode::FORBIDDEN, "AccessDenied"),
    ] {
        let (store, fails_next_read) = (start_store(), Arc::new(AtomicBool::new(false)));
        for id in 2..2 + initial_row_count {
            let node = Node::start(&store, &["--role", "query"]).await;
            node.api.upsert_row("docs", id).await.expect_success();
        }
        let refuse_repetition = move |request: Request| async move {
            let response = request.forward_to_store().await;
            let is_put = request.head.method == Method::PUT;
            match request.target.contains(prefix).then(|| fails_next_read.swap(is_put, Ordering::SeqCst)) {
                Some(_) if is_put => create_error(status, code),
                Some(true) => create_error(StatusCode::FORBIDDEN, "AccessDenied"),
                _ => response,
            }
        };
        let node =
            Node::spawn(start_gateway(&store, refuse_repetition).await.args(["--role", "query"])).await;
        let reply = node.api.upsert_row("docs", 1).await;
        assert!(reply.status == 200 || reply.body["code"] == "outcome_unknown", "{status}: {reply:?}");
        if initial_row_count > 0 {
            // The write need not read that object again, which leaves the denial to this query.
            node.api.count_rows("docs").await;
        }
        assert_eq!(
            node.api.count_rows("docs").await.expect_success()["aggregations"]["count"],
            initial_row_count + 1
        );
    }
}

#[tokio::test]
async fn a_store_that_throttles_in_place_of_a_condition_is_refused() {
    for header in ["if-none-match", "if-match"] {
        let (store, request_count) = (start_store(), Arc::new(AtomicU32::new(0)));
        let ignore_condition = move |mut request: Request| async move {
            let is_conditional = request.head.headers.remove(header).is_some();
            if is_conditional && (1..5).contains(&request_count.fetch_add(1, Ordering::SeqCst)) {
                return create_error(StatusCode::TOO_MANY_REQUESTS, "SlowDown");
            }
            request.forward_to_store().await
        };
        let message = expect_failure(&mut start_gateway(&store, ignore_condition).await).await;
        assert!(message.to_lowercase().contains(&format!("an outdated {header} succeeded")), "{message}");
    }
}

#[tokio::test]
async fn a_store_with_unordered_listings_is_refused() {
    let reorder_listing = |request: Request| async move {
        let response = request.forward_to_store().await;
        let body = String::from_utf8_lossy(response.body()).into_owned();
        let mut pieces: Vec<_> = body.split("<Contents>").collect();
        if pieces.len() < 4 {
            return response;
        }
        pieces.swap(1, 2);
        response.map(|_| pieces.join("<Contents>").into())
    };
    let message = expect_failure(&mut start_gateway(&start_store(), reorder_listing).await).await;
    assert!(message.contains("lacks complete listings in key order"), "{message}");
}

#[tokio::test]
async fn a_listing_starts_at_its_cursor_even_if_the_store_ignores_that() {
    let ignore_start = |mut request: Request| async move {
        request.target = request.target.replace("start-after=", "start-after=0");
        request.forward_to_store().await
    };
    let store = start_store();
    let node = Node::spawn(&mut start_gateway(&store, ignore_start).await).await;
    for name in ["a", "b"] {
        node.api.upsert_row(name, 1).await.expect_success();
    }
    let page = node.api.get_path("/v1/namespaces?cursor=a").await.expect_success();
    assert_eq!(page["namespaces"], json!([{"id": "b"}]));
}

#[tokio::test]
async fn a_store_that_removes_trailing_dots_loses_no_namespace() {
    let (store, is_test_exempt) = (start_store(), Arc::new(AtomicBool::new(true)));
    let exemption = is_test_exempt.clone();
    let remove_dots = move |mut request: Request| async move {
        if !(exemption.load(Ordering::SeqCst) && request.target.contains("self-test")) {
            request.target = request.target.replace("./", "/");
        }
        request.forward_to_store().await
    };
    let mut command = start_gateway(&store, remove_dots).await;
    // Like a node of format 3, this one does not detect the rule.
    let mut node = Node::spawn(command.args(["--gc-grace", "0s"])).await;
    node.api.upsert_row("acme.", 1).await.expect_success();
    crate::support::send_signal(&node.child, rustix::process::Signal::TERM);
    node.child.wait().await.unwrap();

    is_test_exempt.store(false, Ordering::SeqCst);
    let Node { child: _child, api } = Node::spawn(&mut command).await;
    api.upsert_row("other.", 1).await.expect_error(400, "invalid_input", "trailing dots");
    api.upsert_row("acme", 2).await.expect_success();
    Reply::receive(api.create_request(Method::POST, "/v1/namespaces/acme/purge")).await.expect_success();
    wait_until("a collection has ended", async || {
        let metrics = api.get_path("/metrics").await.body;
        let is_failure =
            |line: &str| line.starts_with("pagevec_maintenance_failures_total") && !line.ends_with(" 0");
        metrics.as_str().unwrap().lines().any(is_failure)
            || api.get_path("/v2/namespaces/acme/metadata").await.body["erased_through_version"] != 0
    })
    .await;
    let query = json!({"rank_by": ["id", "asc"], "top_k": 3, "include_attributes": ["vector"]});
    assert_eq!(api.post_body("acme./query", query).await.expect_success()["rows"][0]["id"], 1);
}

#[tokio::test]
async fn a_credential_that_the_store_calls_expired_is_renewed() {
    let credential_count = Arc::new(AtomicU32::new(0));
    let serve_credential = async move || {
        let expiration = humantime::format_rfc3339(SystemTime::now() + Duration::from_secs(3600)).to_string();
        let token = credential_count.fetch_add(1, Ordering::SeqCst).to_string();
        json!({"AccessKeyId": "test", "SecretAccessKey": "dummy", "Token": token, "Expiration": expiration})
            .to_string()
    };
    let url = start_server(axum::Router::new().fallback(serve_credential)).await;
    let (store, token_file) = (start_store(), NamedTempFile::new().unwrap());
    let is_expired = Arc::new(AtomicBool::new(false));
    let expiry = is_expired.clone();
    let refuse_first_token = move |request: Request| async move {
        if expiry.load(Ordering::SeqCst) && request.head.headers["x-amz-security-token"] == "0" {
            return create_error(StatusCode::BAD_REQUEST, "ExpiredToken");
        }
        request.forward_to_store().await
    };
    let mut command = start_gateway(&store, refuse_first_token).await;
    command.arg("--ambient-credentials").env_remove("AWS_ACCESS_KEY_ID").env_remove("AWS_SECRET_ACCESS_KEY");
    command.envs([("AWS_CONTAINER_CREDENTIALS_FULL_URI", &url), ("AWS_METADATA_ENDPOINT", &url)]);
    let node = Node::spawn(command.env("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE", token_file.path())).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    is_expired.store(true, Ordering::SeqCst);
    wait_until("a query succeeds", async || node.api.count_rows("docs").await.status == 200).await;
}

#[tokio::test]
async fn a_search_repeats_only_its_damaged_reads() {
    check_damaged_reads(json!({"rank_by": ["vector", "ANN", [1, 2]], "top_k": 30})).await;
}

#[tokio::test]
async fn a_lookup_repeats_only_its_damaged_reads() {
    check_damaged_reads(json!({"rank_by": ["id", "asc"], "top_k": 30, "include_attributes": true})).await;
}

async fn check_damaged_reads(query: serde_json::Value) {
    let (store, damaged_ranges) = (start_store(), Arc::new(parking_lot::Mutex::new(BTreeSet::new())));
    let damage_alternate_reads = move |request: Request| async move {
        let response = request.forward_to_store().await;
        let Some(range) = request.head.headers.get("range") else { return response };
        let (range, mut damaged_ranges) = ((request.target, range.clone()), damaged_ranges.lock());
        if damaged_ranges.remove(&range) {
            return response;
        }
        // The first reads of different objects are not all damaged or all intact.
        let is_first = damaged_ranges.insert((format!("first {}", range.0), range.1.clone()));
        if is_first && range.0.as_bytes()[range.0.len() - 3] % 2 == 0 {
            return response;
        }
        damaged_ranges.insert(range);
        response.map(|body| body.iter().map(|byte| !byte).collect())
    };
    let node =
        Node::spawn(start_gateway(&store, damage_alternate_reads).await.args(["--role", "query"])).await;
    for id in 0..30 {
        node.api.upsert_row("docs", id).await.expect_success();
    }
    assert_eq!(
        node.api.post_body("docs/query", query).await.expect_success()["rows"].as_array().unwrap().len(),
        30
    );
}

/// Returns the listing of `request` without the keys that contain `substring`, as MinIO omits the directories that it
/// cannot open for lack of file descriptors.
async fn omit_listed_keys(request: &Request, substring: &str) -> Response<Bytes> {
    let body = String::from_utf8(request.forward_to_store().await.into_body().into()).unwrap();
    let entries = body.split_inclusive("</Contents>").map(|text| match text.split_once("<Contents>") {
        Some((header, entry)) if entry.contains(substring) => header,
        _ => text,
    });
    Response::new(String::from_iter(entries).into())
}

async fn put_input_file(endpoint: &str, name: &str) {
    let request = Api::new(endpoint).create_request(Method::PUT, &format!("/pagevec/input/{name}"));
    Reply::receive(request.body("[1]")).await.expect_success();
}

fn create_import(node: &Node, endpoint: &str, name: &str) -> Command {
    let mut command = create_command();
    command.args(["import", "--url", &node.api.url, "--namespace", "docs", "--endpoint", endpoint]);
    command.envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")]);
    command.arg(format!("s3://pagevec/input/{name}"));
    command
}

#[tokio::test]
async fn no_single_listing_hides_the_log_of_an_input() {
    for (log_name, expected_message) in
        [("_delta_log", "deleted and overwritten"), ("_spark_metadata", "commit log")]
    {
        let store = start_store();
        let node = Node::start(&store, &[]).await;
        put_input_file(&store.get_endpoint(), "day=1/rows.jsonl").await;
        put_input_file(&store.get_endpoint(), &format!("{log_name}/0")).await;
        for input_name in ["", "day=1"] {
            for omitted_index in 0.. {
                let listing_count = Arc::new(AtomicU32::new(0));
                let counter = listing_count.clone();
                let endpoint = start_store_proxy(&store, move |request| async move {
                    let response = request.forward_to_store().await;
                    let lists_log =
                        String::from_utf8_lossy(response.body()).contains(&format!("{log_name}/0</Key>"));
                    match lists_log && counter.fetch_add(1, Ordering::SeqCst) == omitted_index {
                        true => omit_listed_keys(&request, log_name).await,
                        false => response,
                    }
                })
                .await;
                let message = expect_failure(&mut create_import(&node, &endpoint, input_name)).await;
                assert!(message.contains(expected_message), "{message}");
                if listing_count.load(Ordering::SeqCst) <= omitted_index {
                    assert!(omitted_index > 0, "no listing has included {log_name}");
                    break;
                }
            }
        }
    }
}

#[tokio::test]
async fn an_import_succeeds_while_hidden_files_are_added() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    put_input_file(&store.get_endpoint(), "rows.jsonl").await;
    let file_count = Arc::new(AtomicU32::new(0));
    let endpoint = start_store_proxy(&store, move |request| async move {
        let name = format!("_temporary/{}.jsonl", file_count.fetch_add(1, Ordering::SeqCst));
        put_input_file(&request.store_api.url, &name).await;
        request.forward_to_store().await
    })
    .await;
    let output = create_import(&node, &endpoint, "").output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(node.api.count_rows("docs").await.expect_success()["aggregations"]["count"], 1);
}

#[tokio::test]
async fn one_listing_that_omits_a_directory_does_not_truncate_an_import() {
    let (store, has_listed) = (start_store(), Arc::new(AtomicBool::new(false)));
    let node = Node::start(&store, &[]).await;
    for name in ["first", "second"] {
        put_input_file(&store.get_endpoint(), &format!("{name}/rows.jsonl")).await;
    }
    let endpoint = start_store_proxy(&store, move |request| async move {
        match request.target.contains("list-type") && !has_listed.swap(true, Ordering::SeqCst) {
            true => omit_listed_keys(&request, "second").await,
            false => request.forward_to_store().await,
        }
    })
    .await;
    let output = create_import(&node, &endpoint, "").output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(node.api.count_rows("docs").await.expect_success()["aggregations"]["count"], 2);
}

#[tokio::test]
#[should_panic(expected = "the import has omitted a file")]
async fn an_import_has_the_file_that_every_listing_omits_or_fails() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    for name in ["first", "second"] {
        put_input_file(&store.get_endpoint(), &format!("{name}/rows.jsonl")).await;
    }
    let endpoint = start_store_proxy(&store, |request| async move {
        match request.target.contains("list-type") {
            true => omit_listed_keys(&request, "second").await,
            false => request.forward_to_store().await,
        }
    })
    .await;
    if create_import(&node, &endpoint, "").output().await.unwrap().status.success() {
        let body = node.api.count_rows("docs").await.expect_success();
        assert_eq!(body["aggregations"]["count"], 2, "the import has omitted a file");
    }
}

#[tokio::test]
async fn a_purge_deletes_a_flushed_log_object_that_listings_omit() {
    purge_unlisted_object(false, None).await;
}

#[tokio::test]
#[should_panic(expected = "the purged row is still stored")]
async fn a_purge_deletes_an_uncommitted_upload_that_listings_omit() {
    purge_unlisted_object(true, None).await;
}

#[tokio::test]
async fn a_purge_waits_while_the_listings_of_a_directory_are_empty() {
    purge_unlisted_object(true, Some(6)).await;
}

/// Purges a row while listings omit its log object, or an uncommitted copy of that object if `is_orphan` is set. With
/// `empty_listing_count`, that many listings of its directory are empty instead, and later ones are complete.
async fn purge_unlisted_object(is_orphan: bool, empty_listing_count: Option<u32>) {
    let (store, log_path) = (start_store(), Arc::new(OnceLock::new()));
    let (hidden_path, listing_count) = (log_path.clone(), Arc::new(AtomicU32::new(0)));
    let hide_log_object = move |request: Request| async move {
        if request.head.method == Method::PUT
            && request.target.contains("/n-docs/")
            && hidden_path.get().is_none()
        {
            let path = hidden_path.get_or_init(|| match is_orphan {
                // A key ends with a nonce of 16 digits and the part.
                true => format!("{}{:016x}-0", &request.target[..request.target.len() - 18], 7),
                false => request.target.clone(),
            });
            Reply::receive(request.store_api.create_request(Method::PUT, path).body(request.body.clone()))
                .await
                .expect_success();
        }
        let Some(path) = hidden_path.get().filter(|_| request.target.contains("list-type")) else {
            return request.forward_to_store().await;
        };
        let (name, response) = (path.rsplit('/').next().unwrap(), request.forward_to_store().await);
        match empty_listing_count {
            _ if !String::from_utf8_lossy(response.body()).contains(name) => response,
            None => omit_listed_keys(&request, name).await,
            Some(count) if listing_count.fetch_add(1, Ordering::SeqCst) < count => {
                omit_listed_keys(&request, "").await
            }
            Some(_) => response,
        }
    };
    let node = Node::spawn(start_gateway(&store, hide_log_object).await.args(["--gc-grace", "3s"])).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    node.api.post_body("docs", json!({"deletes": [1]})).await.expect_success();
    let purge = node.api.create_request(Method::POST, "/v1/namespaces/docs/purge").json(&json!({}));
    let version = Reply::receive(purge).await.expect_success()["index_version"].as_u64().unwrap();
    wait_until("the purge is complete", async || {
        let metadata = node.api.get_path("/v2/namespaces/docs/metadata").await.expect_success();
        metadata["erased_through_version"].as_u64() >= Some(version)
    })
    .await;
    let request = Api::new(&store.get_endpoint()).create_request(Method::GET, log_path.get().unwrap());
    assert_eq!(request.send().await.unwrap().status(), 404, "the purged row is still stored");
}
