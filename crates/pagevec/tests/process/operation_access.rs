//! The checks of a key against the parsed operation, at the time when it begins.

use reqwest::Method;
use serde_json::{Value as Json, json};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::access::{ADMIN_KEY, KeyedNode, create_entry, create_key};
use crate::support::{Api, Node, Reply, create_command, create_serve_command, start_store, wait_until};

async fn post_json(api: &Api, path: &str, body: Json) -> Reply {
    Reply::receive(api.create_request(Method::POST, &format!("/v1/namespaces/docs/{path}")).json(&body)).await
}

async fn write_row(api: &Api) {
    let row = json!({"id": 1, "vector": [1, 2], "matter": "m7", "text": "lien"});
    api.post_body("docs", json!({"upsert_rows": [row]})).await.expect_success();
}

fn create_filtered_entry() -> Json {
    create_entry("counsel", json!({"access": "read-only", "filters": ["matter", "Eq", "m7"]}))
}

#[tokio::test]
async fn a_filtered_key_never_reads_a_row_that_has_left_its_filter() {
    let node = KeyedNode::start(json!([create_filtered_entry()]), &["--role", "query"]).await;
    let keys_path = node.directory.path().join("keys.json");
    let flags = ["--role", "query", "--api-keys-file", keys_path.to_str().unwrap()];
    let other_node = Node::start(&node.store, &flags).await;
    let clients = [&node.node, &other_node].map(|node| node.api.with_key(create_key("counsel")));
    write_row(&node.admin).await;
    post_json(&node.admin, "snapshots", json!({"name": "hold"})).await.expect_success();
    for (matter, row_count) in [("m7", 1), ("m8", 0), ("m7", 1), ("m8", 0)] {
        node.admin
            .post_body("docs", json!({"patch_rows": [{"id": 1, "matter": matter}]}))
            .await
            .expect_success();
        for client in &clients {
            let query = json!({"top_k": 1, "consistency": {"level": "eventual"}});
            let response = client.post_body("docs/query", query).await.expect_success();
            assert_eq!(response["rows"].as_array().unwrap().len(), row_count);
        }
    }
    for name in ["hold", "missing"] {
        let reply = clients[0].post_body("docs/query", json!({"top_k": 1, "snapshot": name})).await;
        reply.expect_error(403, "forbidden", "no snapshot");
    }
}

#[tokio::test]
async fn a_filtered_key_warms_only_its_partitions_and_gets_no_error_from_the_listing() {
    let node = KeyedNode::start(json!([create_filtered_entry()]), &["--role", "query"]).await;
    let schema = json!({"matter": {"type": "string", "partition_key": true}});
    let write = json!({"upsert_rows": [{"id": 1, "vector": [1, 2], "matter": "m7"}], "schema": schema});
    node.admin.post_body("docs", write).await.expect_success();
    let client = node.create_client("counsel");
    client.get_path("/v1/namespaces/docs/hint_cache_warm?partition_key=m7").await.expect_success();
    let reply = client.get_path("/v1/namespaces/docs/hint_cache_warm?partition_key=m8").await;
    reply.expect_error(403, "forbidden", "partition_key");

    let head =
        Api::new(&node.store.get_endpoint()).create_request(Method::PUT, "/pagevec/test/heads/damaged!head");
    Reply::receive(head.body("damaged")).await.expect_success();
    assert!(node.admin.get_path("/v1/namespaces").await.expect_success().to_string().contains("heads/"));
    let listing = client.get_path("/v1/namespaces").await.expect_success();
    assert_eq!(listing["namespaces"], json!([{"id": "damaged"}, {"id": "docs"}]));
}

#[tokio::test]
async fn the_files_of_an_export_do_not_name_its_snapshot() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &["--role", "query"]).await;
    write_row(&node.api).await;
    post_json(&node.api, "snapshots", json!({"name": "investigation"})).await.expect_success();
    let path = directory.path().join("rows.parquet");
    let mut command = create_command();
    command.args(["export", "--url", &node.api.url, "--namespace", "docs"]).arg(&path);
    command.args(["--snapshot", "investigation", "--filters", r#"["matter", "Eq", "m7"]"#]);
    assert!(command.output().await.unwrap().status.success());
    let text = String::from_utf8_lossy(&std::fs::read(path).unwrap()).into_owned();
    assert!(!text.contains("investigation"));
    assert!(!text.contains("pagevec.snapshot"), "a digest in the footer confirms a guessed name");
}

#[tokio::test]
async fn an_idempotency_key_returns_its_result_only_to_keys_of_one_name() {
    let create_writer = |name| create_entry(name, json!({"access": "read-write"}));
    let mut rotated_entry = create_writer("rotated");
    rotated_entry["name"] = "review".into();
    let entries = json!([create_writer("review"), create_writer("compliance"), rotated_entry]);
    let node = KeyedNode::start(entries, &["--role", "query"]).await;
    let send_delete = |api: Api, key| {
        let request = api.create_request(Method::POST, "/v2/namespaces/docs").header("idempotency-key", key);
        Reply::receive(request.json(&json!({"deletes": [1]})))
    };
    write_row(&node.admin).await;
    let version =
        send_delete(node.create_client("review"), "delete-1").await.expect_success()["index_version"].take();
    write_row(&node.admin).await;
    send_delete(node.create_client("compliance"), "delete-1").await.expect_error(
        400,
        "invalid_input",
        "API key",
    );
    assert_eq!(
        send_delete(node.create_client("rotated"), "delete-1").await.expect_success()["index_version"],
        version
    );

    // A node without keys records no name, like earlier releases.
    let keyless_node = Node::start(&node.store, &["--role", "query"]).await;
    let version =
        send_delete(keyless_node.api.clone(), "delete-2").await.expect_success()["index_version"].take();
    assert_eq!(
        send_delete(node.create_client("review"), "delete-2").await.expect_success()["index_version"],
        version
    );
}

#[tokio::test]
async fn a_reload_applies_to_requests_whose_body_is_still_arriving() {
    let create_writer = |name| create_entry(name, json!({"access": "read-write"}));
    let names = ["revoked", "expired", "narrowed", "filtered", "kept"];
    let node = KeyedNode::start(Json::from_iter(names.map(create_writer)), &["--role", "query"]).await;
    write_row(&node.admin).await;
    let (query, delete) = (("/query", json!({"top_k": 1})), ("", json!({"deletes": [1]})));
    let mut requests = Vec::new();
    for (name, (path, body), expected_status) in [
        ("revoked", &query, 401),
        ("revoked", &delete, 401),
        ("expired", &query, 401),
        ("narrowed", &delete, 403),
        ("narrowed", &query, 200),
        ("filtered", &query, 403),
        ("kept", &query, 200),
    ] {
        let address = node.admin.url.strip_prefix("http://").unwrap();
        let mut stream = BufReader::new(TcpStream::connect(address).await.unwrap());
        let headers = format!(
            "POST /v2/namespaces/docs{path} HTTP/1.1\r\nhost: {address}\r\nauthorization: Bearer {}\r\n\
             expect: 100-continue\r\ncontent-length: 100\r\n\r\n",
            create_key(name)
        );
        stream.write_all(headers.as_bytes()).await.unwrap();
        // The node asks for the body once it has authorized the headers.
        let mut text = String::new();
        while !text.ends_with("\r\n\r\n") {
            assert!(stream.read_line(&mut text).await.unwrap() > 0);
        }
        assert!(text.starts_with("HTTP/1.1 100"), "{text}");
        requests.push((name, stream, body, expected_status));
    }
    node.reload_keys(json!([
        create_entry("expired", json!({"access": "read-write", "expires_at": "2020-01-01T00:00:00Z"})),
        create_entry("narrowed", json!({"actions": ["query", "upsert"]})),
        create_entry("filtered", json!({"actions": ["query"], "filters": ["matter", "Eq", "m8"]})),
        create_writer("kept"),
    ]));
    let revoked = node.create_client("revoked");
    wait_until("the key is revoked", async || revoked.count_rows("docs").await.status == 401).await;
    for (name, mut stream, body, expected_status) in requests {
        stream.write_all(format!("{:100}", body.to_string()).as_bytes()).await.unwrap();
        let mut line = String::new();
        stream.read_line(&mut line).await.unwrap();
        assert!(line.starts_with(&format!("HTTP/1.1 {expected_status}")), "{name}, {body}: {line}");
    }
    assert_eq!(node.admin.count_rows("docs").await.expect_success()["aggregations"]["count"], 1);
}

#[tokio::test]
async fn a_reload_that_cannot_read_the_file_is_repeated() {
    let create_reader = |name| create_entry(name, json!({"access": "read-only"}));
    let node = KeyedNode::start(json!([create_reader("revoked")]), &["--role", "query"]).await;
    let path = node.directory.path().join("keys.json");
    std::fs::remove_file(&path).unwrap();
    crate::support::send_signal(&node.node.child, rustix::process::Signal::HUP);
    wait_until("the reload has failed", async || node.read_log().contains("cannot reload")).await;
    std::fs::write(path.with_extension("new"), json!([create_reader("other")]).to_string()).unwrap();
    std::fs::rename(path.with_extension("new"), path).unwrap();
    let revoked = node.create_client("revoked");
    wait_until("the key is revoked", async || revoked.get_path("/v1/namespaces").await.status == 401).await;
}

#[tokio::test]
async fn idle_connections_leave_file_descriptors_for_a_reload() {
    const DESCRIPTOR_COUNT: usize = 200;
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let path = directory.path().join("keys.json");
    let write_keys =
        |name| std::fs::write(&path, json!([create_entry(name, json!({"access": "admin"}))]).to_string());
    write_keys("revoked").unwrap();
    let command =
        create_serve_command(&store, &["--role", "query", "--api-keys-file", path.to_str().unwrap()]);
    let node = Node::spawn(&mut crate::audit_faults::wrap_command(
        &command,
        &format!("ulimit -n {DESCRIPTOR_COUNT}"),
    ))
    .await;
    // The client keeps its connection.
    let revoked = node.api.with_key(create_key("revoked"));
    revoked.get_path("/metrics").await.expect_success();
    let mut streams = Vec::new();
    for _ in 0..DESCRIPTOR_COUNT {
        streams.push(TcpStream::connect(node.api.url.strip_prefix("http://").unwrap()).await.unwrap());
    }
    revoked.get_path("/metrics").await.expect_success();
    write_keys("other").unwrap();
    crate::support::send_signal(&node.child, rustix::process::Signal::HUP);
    wait_until("the key is revoked", async || revoked.get_path("/metrics").await.status == 401).await;
}

#[tokio::test]
async fn a_write_that_tests_an_attribute_needs_the_action_query() {
    let entries = json!([
        create_entry("writer", json!({"actions": ["upsert", "patch", "delete"]})),
        create_entry("reviewer", json!({"actions": ["upsert", "patch", "delete", "query"]})),
    ]);
    let node = KeyedNode::start(entries, &["--role", "query"]).await;
    write_row(&node.admin).await;
    let rows = json!([{"id": 2, "vector": [1, 2], "matter": "m9"}]);
    let create_writes = |filter: Json| {
        [
            json!({"delete_by_filter": filter}),
            json!({"patch_by_filter": {"filters": filter, "patch": {"matter": "m9"}}}),
            json!({"deletes": [1], "delete_condition": filter}),
            json!({"patch_rows": [{"id": 1, "matter": "m9"}], "patch_condition": filter}),
            json!({"upsert_rows": rows, "upsert_condition": filter}),
        ]
    };
    let comparison =
        json!({"upsert_rows": rows, "upsert_condition": ["matter", "Lt", {"$ref_new": "matter"}]});
    for body in create_writes(json!(["Not", ["matter", "Gt", "a"]])).into_iter().chain([comparison]) {
        let reply = node.create_client("writer").post_body("docs", &body).await;
        reply.expect_error(403, "forbidden", "lacks the action query");
        node.create_client("reviewer").post_body("docs", &body).await.expect_success();
    }
    for body in create_writes(json!(["id", "Eq", 9])) {
        node.create_client("writer").post_body("docs", &body).await.expect_success();
    }
}

#[tokio::test]
async fn an_import_needs_the_action_schema_to_change_an_option() {
    let entries = json!([create_entry("loader", json!({"actions": ["import"]}))]);
    let node = KeyedNode::start(entries, &["--role", "query"]).await;
    let loader = node.create_client("loader");
    let create_schema =
        |name: &str, option: &str, value| json!({"schema": {name: {"type": "string", option: value}}});
    let begin_import =
        async |body| post_json(&loader, "imports", body).await.expect_success()["import_id"].take();
    let early_id = begin_import(create_schema("matter", "filterable", false)).await;
    write_row(&node.admin).await;
    let reply = post_json(&loader, &format!("imports/{early_id}/commit"), json!({"part_count": 0})).await;
    reply.expect_error(403, "forbidden", "lacks the action schema");

    let import_id = begin_import(create_schema("body", "full_text_search", true)).await;
    for mut body in [
        create_schema("matter", "filterable", false),
        create_schema("matter", "partition_key", true),
        create_schema("tenant", "partition_key", true),
        create_schema("text", "full_text_search", true),
        create_schema("text", "regex", true),
    ] {
        post_json(&loader, "imports", body.clone()).await.expect_error(
            403,
            "forbidden",
            "lacks the action schema",
        );
        body["schema"]["id"] = "uint".into();
        body["schema"]["vector"] = json!({"type": "[2]f32"});
        body["distance_metric"] = "cosine_distance".into();
        let reply = post_json(&loader, &format!("imports/{import_id}/schema"), body).await;
        reply.expect_error(403, "forbidden", "lacks the action schema");
    }
    begin_import(create_schema("matter", "filterable", true)).await;
    post_json(&loader, &format!("imports/{import_id}/commit"), json!({"part_count": 0}))
        .await
        .expect_success();
    post_json(&loader.with_key(ADMIN_KEY), "imports", create_schema("matter", "filterable", false))
        .await
        .expect_success();
}

#[tokio::test]
async fn an_import_needs_the_action_schema_to_repeat_the_option_of_an_unpublished_one() {
    let declare = |filterable| json!({"schema": {"matter": {"type": "string", "filterable": filterable}}});
    // The filterable attribute is in the namespace, or only in another import.
    for is_stored in [true, false] {
        let node = KeyedNode::start(create_loader_entries(), &["--role", "query"]).await;
        if is_stored {
            write_row(&node.admin).await;
        }
        for filterable in [true, false] {
            let commit_path = upload_import(&node.admin, declare(filterable)).await;
            post_json(&node.admin, &commit_path, json!({"part_count": 1})).await.expect_success();
        }
        let loader = node.create_client("loader");
        let commit_path = upload_import(&loader, declare(false)).await;
        let reply = post_json(&loader, &commit_path, json!({"part_count": 1})).await;
        reply.expect_error(403, "forbidden", "lacks the action schema");
    }
}

#[tokio::test]
async fn a_copy_needs_the_action_schema_to_change_an_option() {
    let node =
        KeyedNode::start(json!([create_entry("copier", json!({"actions": ["import", "export"]}))]), &[])
            .await;
    write_row(&node.admin).await;
    node.admin.post_body("docs", json!({"deletes": [1]})).await.expect_success();
    let schema = json!({"matter": {"type": "string", "filterable": false}});
    let write = json!({"upsert_rows": [{"id": 1, "vector": [1, 2]}], "schema": schema});
    node.admin.post_body("source", write).await.expect_success();
    let (copier, body) = (node.create_client("copier"), json!({"copy_from_namespace": "source"}));
    copier.post_body("docs", &body).await.expect_error(403, "forbidden", "lacks the action schema");
    copier.post_body("new", &body).await.expect_success();
}

fn create_loader_entries() -> Json {
    json!([create_entry("loader", json!({"actions": ["import", "export"]}))])
}

/// Opens an import of `docs` with `body`, uploads one row, and returns the path of its commit.
async fn upload_import(api: &Api, body: Json) -> String {
    let import_id = post_json(api, "imports", body).await.expect_success()["import_id"].take();
    let part =
        json!({"upsert_rows": [{"id": import_id, "vector": [1, 2], "matter": "m8", "text": "merger"}]});
    let request =
        api.create_request(Method::PUT, &format!("/v1/namespaces/docs/imports/{import_id}/parts/0"));
    Reply::receive(request.json(&part)).await.expect_success();
    format!("imports/{import_id}/commit")
}

async fn post_keyed_json(api: &Api, path: &str, key: &str, body: &Json) -> Reply {
    Reply::receive(api.create_request(Method::POST, path).header("idempotency-key", key).json(body)).await
}

#[tokio::test]
async fn a_first_import_with_a_partition_key_is_resumed_without_the_action_schema() {
    let node = KeyedNode::start(create_loader_entries(), &["--role", "query"]).await;
    let loader = node.create_client("loader");
    let body = json!({"resume_key": "rows", "schema": {"matter": {"type": "string", "partition_key": true}}});
    let commit_path = upload_import(&loader, body.clone()).await;
    post_json(&loader, &commit_path, json!({"part_count": 1})).await.expect_success();
    for has_later_write in [false, true] {
        if has_later_write {
            write_row(&node.admin).await;
        }
        let response = post_json(&loader, "imports", body.clone()).await.expect_success();
        assert_eq!(format!("imports/{}/commit", response["import_id"]), commit_path);
    }
    let body = json!({"schema": {"text": {"type": "string", "regex": true}}});
    post_json(&loader, "imports", body).await.expect_error(403, "forbidden", "lacks the action schema");
}

#[tokio::test]
async fn a_repeated_copy_or_import_gets_its_first_result_after_a_schema_change() {
    let node = KeyedNode::start(create_loader_entries(), &[]).await;
    let loader = node.create_client("loader");
    write_row(&node.admin).await;
    let requests = [
        ("/v2/namespaces/copy", json!({"copy_from_namespace": "docs"})),
        ("/v1/namespaces/docs/imports", json!({"schema": {"title": {"type": "string", "glob": true}}})),
    ];
    let mut responses = Vec::new();
    for (path, body) in &requests {
        responses.push(post_keyed_json(&loader, path, "first", body).await.expect_success());
    }
    let update = json!({"text": {"type": "string", "full_text_search": true}, "title": "string"});
    post_json(&node.admin, "schema", update).await.expect_success();
    for ((path, body), expected) in requests.iter().zip(responses) {
        assert_eq!(post_keyed_json(&loader, path, "first", body).await.expect_success(), expected);
        let reply = post_keyed_json(&loader, path, "second", body).await;
        reply.expect_error(403, "forbidden", "lacks the action schema");
    }
}

#[tokio::test]
async fn an_import_needs_the_action_schema_exactly_if_a_text_option_changes() {
    let node = KeyedNode::start(create_loader_entries(), &["--role", "query"]).await;
    let loader = node.create_client("loader");
    let declare_text = |option: &str, value: Json| json!({"text": {"type": "string", option: value}});
    let declare_revision = |revision: u32| declare_text("full_text_search", json!({"revision": revision}));
    write_row(&node.admin).await;
    for update in [declare_revision(0), declare_text("glob", true.into())] {
        post_json(&node.admin, "schema", update).await.expect_success();
    }
    for schema in [declare_text("regex", true.into()), declare_revision(1)] {
        let reply = post_json(&loader, "imports", json!({"schema": schema})).await;
        reply.expect_error(403, "forbidden", "lacks the action schema");
    }
    let commit_path = upload_import(&loader, json!({})).await;
    let body = json!({"schema": declare_text("full_text_search", true.into())});
    let declared_commit_path = upload_import(&loader, body).await;
    post_json(&loader, &declared_commit_path, json!({"part_count": 1})).await.expect_success();
    post_json(&node.admin, "schema", declare_revision(1)).await.expect_success();
    post_json(&loader, &commit_path, json!({"part_count": 1})).await.expect_success();
}

#[tokio::test]
async fn a_write_cannot_declare_a_filter_that_a_committed_import_disables() {
    let node = KeyedNode::start(create_loader_entries(), &["--role", "query"]).await;
    let loader = node.create_client("loader");
    node.admin.upsert_row("docs", 1).await.expect_success();
    let declare = |name: &str, is_filterable| json!({name: {"type": "string", "filterable": is_filterable}});
    let commit_path = upload_import(&loader, json!({"schema": declare("matter", false)})).await;
    post_json(&loader, &commit_path, json!({"part_count": 1})).await.expect_success();
    let reply = post_json(&node.admin, "schema", declare("matter", true)).await;
    reply.expect_error(400, "invalid_input", "in a committed import");
    post_json(&node.admin, "schema", declare("text", true)).await.expect_success();

    let job_path = format!("/v1/namespaces/docs/{}", commit_path.strip_suffix("/commit").unwrap());
    Reply::receive(node.admin.create_request(Method::DELETE, &job_path)).await.expect_success();
    post_json(&node.admin, "schema", declare("matter", true)).await.expect_success();
}

#[tokio::test]
async fn a_filtered_key_warms_no_partition_that_a_negation_or_a_range_excludes() {
    let (is_m7, has_text) = (json!(["matter", "Eq", "m7"]), json!(["text", "Eq", "lien"]));
    let cases = [
        (json!(["matter", "NotEq", "m7"]), 403),
        (json!(["matter", "NotIn", ["m6", "m7"]]), 403),
        (json!(["And", [has_text, ["matter", "Gt", "m7"]]]), 403),
        (json!(["Not", ["Or", [has_text, is_m7]]]), 403),
        (json!(["Not", ["And", [has_text, is_m7]]]), 202),
        (json!(["Or", [["id", "Eq", 1], ["matter", "NotEq", "m7"]]]), 202),
    ];
    let entries = cases.iter().enumerate().map(|(index, (filter, _))| {
        create_entry(&format!("counsel-{index}"), json!({"access": "read-only", "filters": filter}))
    });
    let node = KeyedNode::start(Json::from_iter(entries), &["--role", "query"]).await;
    write_row(&node.admin).await;
    let update = json!({"matter": {"type": "string", "partition_key": true}});
    post_json(&node.admin, "schema", update).await.expect_success();
    for (index, (filter, m7_status)) in cases.iter().enumerate() {
        let client = node.create_client(&format!("counsel-{index}"));
        for (value, expected_status) in [("m7", *m7_status), ("m8", 202)] {
            let reply =
                client.get_path(&format!("/v1/namespaces/docs/hint_cache_warm?partition_key={value}")).await;
            assert_eq!(reply.status, expected_status, "{filter}, {value}");
        }
    }
}
