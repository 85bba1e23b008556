//! Requests that are probably mistakes are refused, and their content stays out of the log.

use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::access::ADMIN_KEY;
use crate::support::{Api, Node, Reply, create_serve_command, start_store, wait_until};

/// Writes the ids 1 to 4. The ids 3 and 4 lack `pages`.
async fn write_documents(api: &Api) {
    let columns = json!({
        "id": [1, 2, 3, 4], "vector": [[1, 1], [1, 2], [1, 3], [1, 4]],
        "pages": [5, 50, null, null], "matter": ["a", "a", "b", "b"],
    });
    api.post_body("docs", json!({"upsert_columns": columns})).await.expect_success();
}

async fn get_row_count(api: &Api) -> Json {
    api.count_rows("docs").await.expect_success()["aggregations"]["count"].take()
}

async fn delete_by_filter(api: &Api, filter: Json) -> Reply {
    api.post_body("docs", json!({"delete_by_filter": filter})).await
}

async fn check_deleted_counts(api: &Api, cases: impl IntoIterator<Item = (Json, u64)>) {
    for (filter, expected_count) in cases {
        let response = delete_by_filter(api, filter.clone()).await.expect_success();
        assert_eq!(response["rows_deleted"], expected_count, "{filter}");
        assert_eq!(get_row_count(api).await, 4 - expected_count, "{filter}");
        write_documents(api).await;
    }
}

#[tokio::test]
async fn a_delete_filter_needs_a_condition() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    write_documents(&node.api).await;
    for filter in [
        json!(["And", []]),
        json!(["Or", []]),
        json!(["Not", ["Or", []]]),
        json!(["And", [["And", []], ["Not", ["Not", ["And", []]]]]]),
        json!(["Or", [["matter", "Eq", "a"], ["And", []]]]),
        json!(["matter", "NotIn", []]),
        json!(["Not", ["And", [["matter", "Eq", "a"], ["id", "In", []]]]]),
    ] {
        delete_by_filter(&node.api, filter).await.expect_error(400, "invalid_input", "no condition");
    }
    let accepted_cases = [
        (json!(["matter", "In", []]), 0),
        (json!(["matter", "Eq", "c"]), 0),
        (json!(["And", [["matter", "Eq", "a"], ["id", "NotIn", []]]]), 2),
        (json!(["id", "NotEq", null]), 4),
    ];
    check_deleted_counts(&node.api, accepted_cases).await;
}

#[tokio::test]
async fn a_range_delete_must_be_explicit_about_rows_without_the_attribute() {
    // The rows stay in the log on a query node, and are indexed on a node with both roles.
    for role in ["query", "all"] {
        let store = start_store();
        let node = Node::start(&store, &["--role", role]).await;
        write_documents(&node.api).await;
        wait_until("the rows are indexed", async || {
            role == "query" || node.api.get_path("/v2/namespaces/docs/metadata").await.body["run_count"] == 1
        })
        .await;
        for filter in [
            json!(["pages", "Lt", 10]),
            json!(["pages", "Lte", 5]),
            json!(["Not", ["pages", "Gte", 10]]),
            json!(["Not", ["Or", [["pages", "Gt", 10], ["matter", "Eq", "a"]]]]),
            json!(["Or", [["id", "Eq", 2], ["Not", ["Not", ["pages", "Lt", 10]]]]]),
        ] {
            delete_by_filter(&node.api, filter).await.expect_error(
                400,
                "invalid_input",
                "2 rows only because",
            );
        }
        let accepted_cases = [
            (json!(["And", [["pages", "Lt", 10], ["pages", "NotEq", null]]]), 1),
            (json!(["Or", [["pages", "Lt", 10], ["pages", "Eq", null]]]), 3),
            (json!(["And", [["pages", "Lt", 10], ["pages", "Gt", 0]]]), 1),
            (json!(["And", [["Or", vec![json!(["pages", "Lt", 10]); 1000]], ["matter", "Eq", "a"]]]), 1),
            (json!(["Not", ["pages", "Lt", 10]]), 1),
        ];
        check_deleted_counts(&node.api, accepted_cases).await;
    }
}

#[tokio::test]
async fn no_input_is_ignored() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    let api = &node.api;
    write_documents(api).await;
    let document: Json = serde_norway::from_str(include_str!("../../../../docs/openapi.yaml")).unwrap();
    for (template, operations) in document["paths"].as_object().unwrap() {
        let path = template.replace("{namespace}", "docs").replace(['{', '}'], "");
        for method in [Method::GET, Method::POST, Method::PUT, Method::DELETE] {
            if operations.get(method.as_str().to_lowercase()).is_none() {
                continue;
            }
            let path = path.replace("job_id", "1").replace("part_index", "0");
            let reply =
                Reply::receive(api.create_request(method.clone(), &format!("{path}?preview=1"))).await;
            assert!(reply.status == 400 && reply.body.to_string().contains("preview"), "{path}: {reply:?}");
            if [Method::GET, Method::DELETE].contains(&method) {
                let request = api.create_request(method, &path).json(&json!({"ids": [2]}));
                Reply::receive(request).await.expect_error(400, "unsupported", "no body");
            }
        }
    }
    assert_eq!(get_row_count(api).await, 4);

    for field in ["include_attributes", "exclude_attributes"] {
        for rank_by in [json!(["id", "asc"]), json!(["vector", "ANN", [1, 1]])] {
            let create_query = |name| json!({"rank_by": rank_by, "top_k": 1, field: ["id", "vector", name]});
            api.post_body("docs/query", create_query("mater")).await.expect_error(
                400,
                "invalid_input",
                "mater",
            );
            api.post_body("docs/query", create_query("matter")).await.expect_success();
        }
    }

    let update_schema = async |entry: Json| {
        let request = api.create_request(Method::POST, "/v1/namespaces/docs/schema");
        Reply::receive(request.json(&json!({"matter": entry}))).await
    };
    let filterable = json!({"type": "string", "filterable": true});
    update_schema(filterable.clone()).await.expect_success();
    update_schema(json!({"type": "string", "filterable": false})).await.expect_success();
    assert_eq!(update_schema(json!("string")).await.expect_success()["matter"]["filterable"], false);
    update_schema(filterable.clone()).await.expect_error(400, "invalid_input", "filterable: true");
    let write = json!({"deletes": [1], "schema": {"matter": filterable}});
    api.post_body("docs", write).await.expect_error(400, "invalid_input", "filterable: true");
}

#[tokio::test]
async fn only_a_node_with_keys_serves_a_foreign_host_header() {
    let store = start_store();
    let send_host = async |api: &Api, path: &str, host: &str| {
        Reply::receive(api.create_request(Method::GET, path).header("host", host)).await
    };
    let node = Node::start(&store, &[]).await;
    for path in ["/v1/namespaces", "/metrics", "/healthz"] {
        for host in ["other.test", "localhost.other.test:80", "127.0.0.1.other.test"] {
            send_host(&node.api, path, host).await.expect_error(403, "forbidden", host);
        }
        for host in ["LocalHost", "localhost:80", "127.0.0.2:7700", "[::1]:7700"] {
            send_host(&node.api, path, host).await.expect_success();
        }
    }
    let node = Node::start(&store, &["--api-key", ADMIN_KEY]).await;
    send_host(&node.api.with_key(ADMIN_KEY), "/v1/namespaces", "other.test").await.expect_success();
}

#[tokio::test]
async fn the_log_has_no_row_value_or_filter_operand() {
    let (store, log_file) = (start_store(), tempfile::NamedTempFile::new().unwrap());
    let mut command = create_serve_command(&store, &["--log", "trace"]);
    let node = Node::spawn(command.stderr(log_file.reopen().unwrap())).await;
    let row = json!({"id": "CONFIDENTIAL-1", "vector": [1, 2], "pages": 1, "title": "CONFIDENTIAL-2"});
    node.api.post_body("docs", json!({"upsert_rows": [row]})).await.expect_success();
    let invalid_requests = [
        ("docs", json!({"upsert_rows": [row, row]})),
        ("docs", json!({"upsert_rows": [{"id": "b", "vector": [1, 2], "pages": "CONFIDENTIAL-3"}]})),
        ("docs", json!({"deletes": "CONFIDENTIAL-4"})),
        ("docs", json!({"CONFIDENTIAL-5": 1})),
        ("docs", json!({"delete_by_filter": ["pages", "In", ["CONFIDENTIAL-6"]]})),
        ("docs/query", json!({"top_k": 1, "filters": ["title", "CONFIDENTIAL-7"]})),
        ("docs/query?CONFIDENTIAL-8", json!({"top_k": 1})),
        ("docs/rows/CONFIDENTIAL-9", json!({})),
    ];
    for (path, body) in &invalid_requests {
        let reply = node.api.post_body(path, body).await;
        assert!(reply.body["error"].as_str().unwrap().contains("CONFIDENTIAL"), "{reply:?}");
    }
    let log = std::fs::read_to_string(log_file.path()).unwrap();
    assert_eq!(log.matches("request refused").count(), invalid_requests.len());
    assert_eq!(log.lines().find(|line| line.contains("CONFIDENTIAL")), None);
}

#[tokio::test]
async fn a_delete_filter_accepts_an_attribute_that_its_write_adds() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    let api = &node.api;
    write_documents(api).await;
    for (id, name) in [(5, "source"), (6, "origin")] {
        let body = json!({
            "schema": {name: "string"}, "delete_by_filter": [name, "Eq", "a.txt"],
            "upsert_rows": [{"id": id, "vector": [1, 5], name: "a.txt"}],
        });
        assert_eq!(api.post_body("docs", body).await.expect_success()["rows_deleted"], 0);
        assert_eq!(get_row_count(api).await, id);
        // The next write follows a committed import.
        let post = |path: String, body: Json| {
            Reply::receive(api.create_request(Method::POST, &path).body(body.to_string()))
        };
        let imports = "/v1/namespaces/docs/imports";
        let job_id = post(imports.into(), json!({})).await.expect_success()["import_id"].take();
        post(format!("{imports}/{job_id}/commit"), json!({"part_count": 0})).await.expect_success();
    }
    let reply = delete_by_filter(api, json!(["misspelled", "NotEq", "a"])).await;
    reply.expect_error(400, "invalid_input", "not found in the schema");
}

#[tokio::test]
async fn an_upsert_condition_has_the_limits_of_a_filter() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    write_documents(&node.api).await;
    let leaf = json!(["matter", "Eq", "a"]);
    let create_deep = |depth| (1..depth).fold(leaf.clone(), |child, _| json!(["And", [child]]));
    let create_wide = |condition_count: usize| json!(["Or", vec![&leaf; condition_count]]);
    let send_upsert = |condition: Json| {
        let rows = [1, 3].map(|id| json!({"id": id, "vector": [1, 9], "matter": "a"}));
        node.api.post_body("docs", json!({"upsert_rows": rows, "upsert_condition": condition}))
    };
    for condition in [create_deep(32), create_wide(1024)] {
        assert_eq!(send_upsert(condition).await.expect_success()["rows_upserted"], 1);
    }
    for condition in [create_deep(33), create_wide(1025)] {
        send_upsert(condition).await.expect_error(400, "invalid_input", "");
    }
}

#[tokio::test]
async fn a_response_repeats_a_long_request_id() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    let request_id = "r".repeat(500);
    let request = node.api.create_request(Method::GET, "/v3").header("x-request-id", &request_id);
    assert_eq!(Reply::receive(request).await.headers["x-request-id"], request_id);
}

#[tokio::test]
async fn the_route_of_an_import_releases_no_export() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    write_documents(&node.api).await;
    let create_request =
        |method, path: &str| node.api.create_request(method, &format!("/v1/namespaces/docs/{path}"));
    let job_id = Reply::receive(create_request(Method::POST, "exports").body("{}")).await.expect_success()["export_id"].take();
    let delete_job = |kind| Reply::receive(create_request(Method::DELETE, &format!("{kind}/{job_id}")));
    delete_job("imports").await.expect_error(404, "job_not_found", "");
    delete_job("exports").await.expect_success();
}

#[tokio::test]
async fn a_row_that_both_a_filter_and_its_id_delete_counts_once() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    write_documents(&node.api).await;
    let body =
        json!({"delete_by_filter": ["matter", "Eq", "a"], "deletes": [1], "return_affected_ids": true});
    let response = node.api.post_body("docs", body).await.expect_success();
    assert_eq!(response["deleted_ids"], json!([1, 2]));
    assert_eq!(response["rows_deleted"], 2, "rows_deleted counts id 1 twice");
}

#[tokio::test]
async fn the_overlap_of_deletes_counts_once_with_long_ids_patches_and_repeated_keys() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    // Over 1,024 matches are returned as digests.
    let format_ids =
        |indexes: std::ops::Range<u32>| Vec::from_iter(indexes.map(|index| format!("{index:0100}")));
    let create_row = |id: &String| json!({"id": id, "vector": [1, 2], "matter": "a"});
    let extra_fields = [
        ("upsert_rows", json!([{"id": "new", "vector": [1, 2]}]), 1),
        ("patch_rows", json!([{"id": "absent", "matter": "b"}]), 0),
    ];
    for (field, rows, upserted_count) in extra_fields {
        let upsert_rows = Vec::from_iter(format_ids(0..1500).iter().map(create_row));
        node.api.post_body("docs", json!({"upsert_rows": upsert_rows})).await.expect_success();
        let body = json!({"delete_by_filter": ["matter", "Eq", "a"], "deletes": format_ids(1400..1510), field: rows});
        for _ in 0..2 {
            let request = node.api.create_request(reqwest::Method::POST, "/v2/namespaces/docs");
            let request = request.header("idempotency-key", field).body(body.to_string());
            let response = crate::support::Reply::receive(request).await.expect_success();
            assert_eq!(response["rows_deleted"], 1510, "{field}");
            assert_eq!(response["rows_affected"], 1510 + upserted_count, "{field}");
        }
    }
}

#[tokio::test]
async fn only_a_float_attribute_accepts_a_fraction_that_rounds_to_an_integer() {
    let store = start_store();
    // One of them forwards its writes.
    let nodes = futures::future::join_all([0, 1].map(|_| Node::start(&store, &[]))).await;
    let schema = json!({"size": "int", "sizes": "[]uint", "score": "float", "scores": "[]float"});
    for node in &nodes {
        let post_text = async |path, text: &str| {
            node.api.post_body(path, text.replace("NUMBER", "0.99999999999999999999")).await
        };
        let row = r#"{"id": 1, "vector": [1], "size": 1.0, "score": NUMBER, "scores": [2, NUMBER]}"#;
        post_text("docs", &format!(r#"{{"upsert_rows": [{row}], "schema": {schema}}}"#))
            .await
            .expect_success();
        let query =
            r#"{"limit": 1, "filters": ["score", "Eq", NUMBER], "include_attributes": ["score", "scores"]}"#;
        let rows = post_text("docs/query", query).await.expect_success()["rows"].take();
        assert_eq!(rows, json!([{"id": 1, "score": 1.0, "scores": [2.0, 1.0]}]));
        for (path, body) in [
            ("docs", r#"{"upsert_rows": [{"id": 2, "vector": [1], "size": NUMBER}]}"#),
            ("docs", r#"{"upsert_columns": {"id": [2], "vector": [[1]], "sizes": [[2, NUMBER]]}}"#),
            ("docs", r#"{"patch_rows": [{"id": 1, "size": NUMBER}]}"#),
            ("docs", r#"{"delete_by_filter": ["size", "Lte", NUMBER]}"#),
            ("docs", r#"{"delete_by_filter": ["id", "In", [5, NUMBER]]}"#),
            ("docs", r#"{"deletes": [NUMBER]}"#),
            ("docs", r#"{"deletes": [1], "delete_condition": ["size", "Eq", NUMBER]}"#),
            ("docs/query", r#"{"limit": 1, "filters": ["Not", ["size", "Gt", NUMBER]]}"#),
        ] {
            let reply = post_text(path, body).await;
            assert!(reply.status == 400 && reply.body.to_string().contains("a fraction near 1"), "{body}");
        }
        assert_eq!(post_text("docs", r#"{"patch_rows": [{"id": 1, "score": [{}, 1.0]}]}"#).await.status, 400);
    }
}
