//! The files in `deploy/` and `docs/operations.md` name only metrics, variables and codes that exist.

use std::collections::BTreeSet;
use std::path::Path;

use serde_json::json;

use crate::support::{Node, create_command, start_store, wait_until};

/// Concatenates the files at or under `path`, which is relative to the repository.
fn read_files(path: impl AsRef<Path>) -> String {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path);
    match std::fs::read_dir(&path) {
        Ok(entries) => entries.map(|entry| read_files(entry.unwrap().path()) + "\n").collect(),
        Err(_) => std::fs::read_to_string(path).unwrap(),
    }
}

fn read_operations_files() -> String {
    read_files("deploy") + &read_files("docs/operations.md")
}

/// Returns the identifiers in `text` that extend `prefix`.
fn find_names<'a>(text: &'a str, prefix: &str) -> BTreeSet<&'a str> {
    let words = text.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let names: BTreeSet<_> = words.filter(|word| word.starts_with(prefix) && *word != prefix).collect();
    assert!(!names.is_empty(), "no name starts with {prefix}");
    names
}

#[track_caller]
fn assert_names_exist(references: &str, definitions: &str, prefix: &str) {
    let missing_names = &find_names(references, prefix) - &find_names(definitions, prefix);
    assert!(missing_names.is_empty(), "missing: {missing_names:?}");
}

#[tokio::test]
async fn every_documented_metric_is_served() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    let fetch_metrics = async || node.api.get_path("/metrics").await.body.as_str().unwrap().to_owned();
    wait_until("a run is published", async || {
        !fetch_metrics().await.contains("pagevec_publications_total 0")
    })
    .await;
    let query = json!({"rank_by": ["vector", "ANN", [1.0, 1.0]], "top_k": 1});
    node.api.post_body("docs/query", query).await.expect_success();

    let metrics = fetch_metrics().await;
    assert_names_exist(&read_operations_files(), &metrics, "pagevec_");
    let dashboard = read_files("deploy/grafana-dashboard.json");
    serde_json::from_str::<serde_json::Value>(&dashboard).unwrap();
    for route in dashboard.split(r#"route=\""#).skip(1).map(|text| text.split('\\').next().unwrap()) {
        assert!(metrics.contains(&format!("route=\"{route}\"")), "no metric has the route {route}");
    }
}

#[test]
fn exactly_the_recorded_metrics_have_a_description() {
    let libraries = ["cluster", "indexer", "node", "serving", "storage"]
        .map(|name| read_files(format!("crates/pagevec-{name}/src")));
    let middleware = ["http/telemetry.rs", "http/query_observer.rs", "http/audit", "cli/credentials.rs"]
        .map(|path| read_files(format!("crates/pagevec/src/{path}")));
    let sources = libraries.concat() + &middleware.concat();
    let arguments =
        ["counter!(", "gauge!(", "histogram!("].into_iter().flat_map(|call| sources.split(call).skip(1));
    let recorded = Vec::from_iter(arguments.filter_map(|arguments| arguments.split('"').nth(1))).join(" ");
    let described = read_files("crates/pagevec/src/http/metric_descriptions.rs");
    assert_names_exist(&described, &recorded, "pagevec_");
    assert_names_exist(&recorded, &described, "pagevec_");
}

#[tokio::test]
async fn every_deployment_variable_is_a_flag() {
    let help = create_command().args(["serve", "--help"]).output().await.unwrap().stdout;
    assert_names_exist(&read_operations_files(), &String::from_utf8(help).unwrap(), "PAGEVEC_");
}

#[test]
fn every_error_code_is_documented() {
    let (source, page) = (read_files("crates/pagevec/src/http/error.rs"), read_files("docs/operations.md"));
    let codes: Vec<_> =
        source.split("\", StatusCode::").filter_map(|text| Some(text.rsplit_once("=> (\"")?.1)).collect();
    assert!(codes.contains(&"outcome_unknown"));
    for code in codes {
        assert!(page.contains(&format!("| `{code}` |")), "docs/operations.md lacks {code}");
    }
}
