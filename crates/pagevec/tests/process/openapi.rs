//! `docs/openapi.yaml` against the route table, and against the access that each route requires.

use std::collections::BTreeSet;

use reqwest::Method;
use serde_json::{Value as Json, json};

use crate::access::{ADMIN_KEY, KeyedNode, create_entry};
use crate::support::{Node, Reply, start_store};

const READER_KEY: &str = "dummy-reader-key-0000";
const WRITER_KEY: &str = "dummy-writer-key-0000";
/// axum cannot list a router's paths, so they are read from the source.
const ROUTE_SOURCES: [&str; 3] = [
    include_str!("../../src/http/routes/mod.rs"),
    include_str!("../../src/bulk/routes.rs"),
    include_str!("../../src/bulk/backup/routes.rs"),
];

fn load_paths() -> serde_json::Map<String, Json> {
    let document: Json = serde_norway::from_str(include_str!("../../../../docs/openapi.yaml")).unwrap();
    document["paths"].as_object().unwrap().clone()
}

#[test]
fn the_document_lists_exactly_the_routed_paths() {
    let routed: BTreeSet<_> = ROUTE_SOURCES
        .iter()
        .flat_map(|source| source.split(" Route::").skip(1))
        .map(|call| call.split('"').nth(1).unwrap().to_owned())
        .collect();
    assert_eq!(routed, load_paths().keys().cloned().collect());
}

fn create_path(template: &str) -> String {
    Vec::from_iter(template.split('/').map(|part| if part.starts_with('{') { "1" } else { part })).join("/")
}

#[tokio::test]
async fn each_route_has_the_documented_methods_and_access() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let keys_path = directory.path().join("keys.json");
    std::fs::write(
        &keys_path,
        json!([{"name": "reader", "key": READER_KEY, "access": "read-only"}, {"name": "writer", "key": WRITER_KEY, "access": "read-write"}]).to_string(),
    )
    .unwrap();
    let node =
        Node::start(&store, &["--api-key", ADMIN_KEY, "--api-keys-file", keys_path.to_str().unwrap()]).await;
    for (template, operations) in load_paths() {
        let path = create_path(&template);
        for method in [Method::GET, Method::POST, Method::PUT, Method::PATCH, Method::DELETE] {
            let mut statuses = Vec::new();
            for api in [
                node.api.clone(),
                node.api.with_key(READER_KEY),
                node.api.with_key(WRITER_KEY),
                node.api.with_key(ADMIN_KEY),
            ] {
                statuses.push(Reply::receive(api.create_request(method.clone(), &path)).await.status);
            }
            let actual = match statuses[..] {
                [405, 405, 405, 405] => None,
                [401, 403, 403, _] => Some("admin"),
                [401, 403, _, _] => Some("read-write"),
                [401, _, _, _] => Some("read-only"),
                _ => Some("public"),
            };
            assert_eq!(
                actual,
                operations[method.as_str().to_lowercase()]["x-access"].as_str(),
                "{method} {template}"
            );
        }
    }
}

#[tokio::test]
async fn each_route_admits_exactly_the_documented_actions_and_filtered_keys() {
    let actions = "query metadata metrics upsert patch delete schema import export create_snapshot delete_namespace \
                   release_snapshot restore_snapshot purge admin";
    let entries = actions.split(' ').map(|action| create_entry(action, json!({"actions": [action]})));
    let filtered_entry = create_entry("filtered", json!({"access": "read-only", "filters": ["id", "Eq", 1]}));
    let node = KeyedNode::start(entries.chain([filtered_entry]).collect(), &[]).await;
    for (template, operations) in load_paths() {
        let operations = operations.as_object().unwrap().iter();
        for (method, operation) in operations.filter(|(_, operation)| operation["x-access"].is_string()) {
            let method: Method = method.to_uppercase().parse().unwrap();
            let request =
                node.create_client("filtered").create_request(method.clone(), &create_path(&template));
            let admits_filters = operation["x-access"] == "public" || operation["x-filtered-keys"] == true;
            assert_eq!(Reply::receive(request).await.status != 403, admits_filters, "{method} {template}");
            for action in actions.split(' ') {
                let request =
                    node.create_client(action).create_request(method.clone(), &create_path(&template));
                let is_documented = operation["x-access"] == "public"
                    || operation["x-actions"].as_array().unwrap().contains(&action.into());
                let status = Reply::receive(request).await.status;
                assert_eq!(status != 403, is_documented, "{method} {template} with {action}: {status}");
            }
        }
    }
}
