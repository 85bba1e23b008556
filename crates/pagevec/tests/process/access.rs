//! API keys and TLS.

use std::path::PathBuf;

use pagevec_store::TestStore;
use reqwest::Method;
use rustix::process::Signal;
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::support::{
    Api, Node, Reply, create_command, create_serve_command, expect_failure, send_signal, start_store,
    wait_until,
};

pub const ADMIN_KEY: &str = "dummy-admin-key-0000";
const READER_KEY: &str = "dummy-reader-key-0000";
const WRITER_KEY: &str = "dummy-writer-key-0000";

pub fn create_key(name: &str) -> &'static str {
    format!("dummy-{name}-key-00000000").leak()
}

/// Returns the entry of a keys file with the further `fields`.
pub fn create_entry(name: &str, mut fields: Json) -> Json {
    fields["name"] = name.into();
    fields["key"] = create_key(name).into();
    fields
}

/// A node with a keys file and `ADMIN_KEY`, whose log is a file of JSON lines.
pub struct KeyedNode {
    pub node: Node,
    pub admin: Api,
    pub directory: TempDir,
    pub store: TestStore,
}

impl KeyedNode {
    pub async fn start(entries: Json, flags: &[&str]) -> Self {
        let store = start_store();
        let directory = tempfile::tempdir().unwrap();
        let keys_path = directory.path().join("keys.json");
        std::fs::write(&keys_path, entries.to_string()).unwrap();
        let mut command = create_serve_command(&store, flags);
        command.args(["--api-key", ADMIN_KEY, "--log-format", "json", "--api-keys-file"]).arg(keys_path);
        command.stderr(std::fs::File::create(directory.path().join("log")).unwrap());
        let node = Node::spawn(&mut command).await;
        Self { admin: node.api.with_key(ADMIN_KEY), node, directory, store }
    }

    pub fn create_client(&self, key_name: &str) -> Api {
        self.node.api.with_key(create_key(key_name))
    }

    pub fn read_log(&self) -> String {
        std::fs::read_to_string(self.directory.path().join("log")).unwrap()
    }

    pub fn reload_keys(&self, text: impl ToString) {
        std::fs::write(self.directory.path().join("keys.json"), text.to_string()).unwrap();
        send_signal(&self.node.child, Signal::HUP);
    }
}

#[tokio::test]
async fn keys_are_limited_by_access_and_prefix() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let path = directory.path().join("keys.json");
    let keys = json!([
        {"name": "reader", "key": READER_KEY, "access": "read-only"},
        {"name": "writer", "key": WRITER_KEY, "access": "read-write", "namespace_prefixes": ["c-", "a-"]},
    ]);
    std::fs::write(&path, keys.to_string()).unwrap();
    let node =
        Node::start(&store, &["--api-key", ADMIN_KEY, "--api-keys-file", path.to_str().unwrap()]).await;
    let [admin, reader, writer] = [ADMIN_KEY, READER_KEY, WRITER_KEY].map(|key| node.api.with_key(key));

    node.api.upsert_row("a-1", 1).await.expect_error(401, "unauthorized", "Authorization");
    node.api.with_key("dummy-admin-key-000").upsert_row("a-1", 1).await.expect_error(
        401,
        "unauthorized",
        "not valid",
    );
    for namespace in ["a-1", "a-2", "b-1", "c-1"] {
        admin.upsert_row(namespace, 1).await.expect_success();
    }
    reader.count_rows("b-1").await.expect_success();
    reader.upsert_row("b-1", 2).await.expect_error(403, "forbidden", "read-only");
    let begin_export = reader.create_request(Method::POST, "/v1/namespaces/b-1/exports");
    Reply::receive(begin_export).await.expect_error(403, "forbidden", "read-only");
    writer.upsert_row("a-1", 2).await.expect_success();
    // An existing and a missing namespace look the same to a key that covers neither.
    for namespace in ["b-1", "b-2", "a"] {
        writer.upsert_row(namespace, 2).await.expect_error(403, "forbidden", namespace);
        writer.count_rows(namespace).await.expect_error(403, "forbidden", namespace);
    }
    for path in ["/metrics", "/v1/status", "/v1/nodes"] {
        writer.get_path(path).await.expect_error(403, "forbidden", "namespace_prefixes");
        reader.get_path(path).await.expect_success();
    }

    for page_size in 1..=4 {
        let (mut names, mut cursor) = (Vec::new(), Some(String::new()));
        while let Some(current) = cursor {
            let page = writer
                .get_path(&format!("/v1/namespaces?page_size={page_size}&cursor={current}"))
                .await
                .expect_success();
            names.extend(page["namespaces"].as_array().unwrap().iter().map(|entry| entry["id"].clone()));
            cursor = page["next_cursor"].as_str().map(str::to_owned);
        }
        assert_eq!(names, ["a-1", "a-2", "c-1"]);
    }
    assert_eq!(writer.get_path("/v1/namespaces?prefix=b").await.expect_success(), json!({"namespaces": []}));
}

#[tokio::test]
async fn a_node_without_keys_serves_only_local_programs() {
    let store = start_store();
    let error = expect_failure(&mut create_serve_command(&store, &["--listen", "0.0.0.0:0"])).await;
    assert!(error.contains("--api-key"), "{error}");
    let node = Node::start(&store, &[]).await;
    let request = node.api.create_request(Method::GET, "/v1/namespaces").header("origin", "http://localhost");
    Reply::receive(request).await.expect_error(403, "forbidden", "Origin");
}

#[tokio::test]
async fn tls_serves_clients_that_trust_the_certificate() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let [certificate, key] =
        ["certificate.pem", "key.pem"].map(|name| directory.path().join(name).display().to_string());
    std::fs::write(&certificate, generated.cert.pem()).unwrap();
    std::fs::write(&key, generated.signing_key.serialize_pem()).unwrap();

    let error =
        expect_failure(&mut create_serve_command(&store, &["--tls-certificate", &key, "--tls-key", &key]))
            .await;
    assert!(error.contains("key.pem"), "{error}");
    let flags = ["--tls-certificate", &certificate, "--tls-key", &key, "--api-key", ADMIN_KEY];
    let node = Node::spawn(&mut create_serve_command(&store, &flags)).await;
    assert!(!node.api.is_listening().await, "a client without the certificate connected");
    assert!(!Api::new(&node.api.url.replace("https", "http")).is_listening().await, "plain HTTP was served");

    let mut command = create_command();
    command.args(["status", "--url", &node.api.url, "--ca-certificate", &certificate]);
    assert!(expect_failure(&mut command).await.contains("unauthorized"));
    let output = command.env("PAGEVEC_API_KEY", ADMIN_KEY).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn a_write_needs_the_action_of_each_of_its_fields() {
    let actions = ["upsert", "patch", "delete", "schema", "import"];
    let mut entries = actions.map(|action| create_entry(action, json!({"actions": [action]}))).to_vec();
    entries.push(create_entry("copier", json!({"actions": ["import", "export"]})));
    let node = KeyedNode::start(entries.into(), &[]).await;
    node.admin.upsert_row("docs", 1).await.expect_success();
    let filter = json!(["id", "Eq", 9]);
    for (required_action, body) in [
        ("upsert", json!({"upsert_rows": [{"id": 2, "vector": [1, 2]}]})),
        ("upsert", json!({"upsert_columns": {"id": [3], "vector": [[1, 3]]}})),
        ("patch", json!({"patch_rows": [{"id": 1, "tag": "a"}]})),
        ("patch", json!({"patch_columns": {"id": [1], "tag": ["b"]}})),
        ("patch", json!({"patch_by_filter": {"filters": filter, "patch": {"tag": "c"}}})),
        ("delete", json!({"deletes": [2]})),
        ("delete", json!({"delete_by_filter": filter})),
        ("schema", json!({"schema": {"title": "string"}})),
    ] {
        for action in actions {
            let reply = node.create_client(action).post_body("docs", &body).await;
            if action == required_action {
                reply.expect_success();
            } else {
                reply.expect_error(403, "forbidden", &format!("lacks the action {required_action}"));
            }
        }
    }
    let body = json!({"patch_rows": [{"id": 3, "tag": "d"}], "deletes": [1]});
    node.create_client("patch").post_body("docs", body).await.expect_error(403, "forbidden", "delete");
    assert_eq!(node.admin.count_rows("docs").await.expect_success()["aggregations"]["count"], 2);

    let body = json!({"copy_from_namespace": "docs"});
    node.create_client("upsert").post_body("copy", &body).await.expect_error(403, "forbidden", "import");
    node.create_client("import").post_body("copy", &body).await.expect_error(403, "forbidden", "export");
    node.create_client("copier").post_body("copy", &body).await.expect_success();
}

#[tokio::test]
async fn the_import_and_export_commands_need_only_their_action() {
    let entries = ["import", "export"].map(|action| create_entry(action, json!({"actions": [action]})));
    let node = KeyedNode::start(entries.to_vec().into(), &[]).await;
    let input_path = node.directory.path().join("rows.jsonl");
    std::fs::write(&input_path, json!({"id": 1, "vector": [1, 2]}).to_string()).unwrap();
    for (action, path) in [("import", input_path), ("export", node.directory.path().join("output"))] {
        let mut command = create_command();
        command.args([action, "--url", &node.admin.url, "--namespace", "docs"]).arg(path);
        let output = command.env("PAGEVEC_API_KEY", create_key(action)).output().await.unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}

#[tokio::test]
async fn sighup_reloads_the_keys_unless_the_file_is_invalid() {
    let create_reader =
        |name, expires_at| create_entry(name, json!({"access": "read-only", "expires_at": expires_at}));
    let entries = json!([
        create_entry("old", json!({"access": "read-only"})),
        create_reader("expired", "2020-01-01T00:00:00Z")
    ]);
    let node = KeyedNode::start(entries, &[]).await;
    let list_namespaces = async |name| node.create_client(name).get_path("/v1/namespaces").await;
    list_namespaces("old").await.expect_success();
    list_namespaces("expired").await.expect_error(401, "unauthorized", "expired at 2020-01-01T00:00:00Z");

    for (text, cause) in [("[]", "contains no keys"), (r#"[{"name": "new", "key": "dummy-"#, "invalid JSON")]
    {
        node.reload_keys(text);
        wait_until("the node logs the cause", async || node.read_log().contains(cause)).await;
        list_namespaces("old").await.expect_success();
        list_namespaces("new").await.expect_error(401, "unauthorized", "not valid");
    }
    // An earlier attempt of a retried write can have preceded the expiry.
    let retry = node.create_client("expired").create_request(Method::DELETE, "/v2/namespaces/docs");
    Reply::receive(retry.header("x-stainless-retry-count", "1")).await.expect_error(
        401,
        "outcome_unknown",
        "expired",
    );
    node.reload_keys(json!([create_reader("new", "2999-01-01T00:00:00Z")]));
    wait_until("the new key is valid", async || list_namespaces("new").await.status == 200).await;
    list_namespaces("old").await.expect_error(401, "unauthorized", "not valid");
    let metrics = node.admin.get_path("/metrics").await.expect_success();
    let series = "pagevec_credential_reload_failures_total 2";
    assert!(metrics.as_str().unwrap().contains(series), "{metrics}");
    assert!(!node.read_log().contains("dummy-"));
}

#[tokio::test]
async fn sighup_reloads_the_certificate_unless_it_is_invalid() {
    let directory = tempfile::tempdir().unwrap();
    let [certificate_path, key_path]: [PathBuf; 2] =
        ["certificate.pem", "key.pem"].map(|name| directory.path().join(name));
    let [old, new] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap());
    std::fs::write(&certificate_path, old.cert.pem()).unwrap();
    std::fs::write(&key_path, old.signing_key.serialize_pem()).unwrap();
    let flags =
        ["--tls-certificate", certificate_path.to_str().unwrap(), "--tls-key", key_path.to_str().unwrap()];
    let node = KeyedNode::start(json!([create_entry("old", json!({"access": "admin"}))]), &flags).await;
    let connect_client = |certificate: &rcgen::Certificate| {
        let certificate = reqwest::Certificate::from_der(certificate.der()).unwrap();
        let http = reqwest::Client::builder().no_proxy().tls_certs_only([certificate]).build().unwrap();
        Api { http, ..node.create_client("new") }
    };

    // The certificate does not match the key, which must not delay the reload of the API keys.
    std::fs::write(&certificate_path, new.cert.pem()).unwrap();
    node.reload_keys(json!([create_entry("new", json!({"access": "admin"}))]));
    wait_until("the node logs the cause", async || node.read_log().contains("not a valid pair")).await;
    connect_client(&old.cert).get_path("/v1/namespaces").await.expect_success();

    std::fs::write(&key_path, new.signing_key.serialize_pem()).unwrap();
    send_signal(&node.node.child, Signal::HUP);
    wait_until("the new certificate is served", async || connect_client(&new.cert).is_listening().await)
        .await;
    assert!(!connect_client(&old.cert).is_listening().await);
}
