//! `pagevec export` with `--filters`, `--exclude-attributes` and `--since`.

use std::collections::BTreeMap;
use std::fs::File;

use arrow_array::cast::AsArray;
use arrow_array::types::UInt64Type;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use super::faults::get_metadata;
use super::*;

const MATTER_FILTER: &str = r#"["matter", "Eq", "m1"]"#;

async fn send_write(api: &Api, body: Json) {
    api.post_body("docs", body).await.expect_success();
}

async fn create_snapshot(api: &Api, name: &str) {
    let request = api.create_request(Method::POST, "/v1/namespaces/docs/snapshots");
    Reply::receive(request.json(&json!({"name": name}))).await.expect_success();
}

/// Writes the ids `0..6`, of which the odd ones are in matter `m1`, and creates the snapshot `hold`.
async fn start_node_with_snapshot(store: &TestStore) -> Node {
    let node = Node::start(store, &["--flush-interval", "1h"]).await;
    let create_row =
        |id: u64| json!({"id": id, "vector": [1, id], "matter": format!("m{}", id % 2), "note": "secret"});
    send_write(&node.api, json!({"upsert_rows": Vec::from_iter((0..6).map(create_row))})).await;
    create_snapshot(&node.api, "hold").await;
    node
}

/// Returns the `_change_type` of each id, and the names of its other columns that are not null.
fn read_changes(path: &Path) -> BTreeMap<u64, String> {
    let mut changes = BTreeMap::new();
    for batch in ParquetRecordBatchReaderBuilder::try_new(File::open(path).unwrap()).unwrap().build().unwrap()
    {
        let batch = batch.unwrap();
        for (index, &id) in batch["id"].as_primitive::<UInt64Type>().values().iter().enumerate() {
            let columns = batch.schema_ref().fields().iter().zip(batch.columns());
            let words = columns.filter(|(_, column)| column.is_valid(index)).map(|(field, column)| {
                if field.name() == "_change_type" {
                    column.as_string::<i32>().value(index)
                } else {
                    field.name()
                }
            });
            assert_eq!(changes.insert(id, Vec::from_iter(words).join(" ")), None);
        }
    }
    changes
}

#[tokio::test]
async fn a_selective_export_has_only_the_selected_rows_and_attributes() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = start_node_with_snapshot(&store).await;
    let mut export = create_bulk_command("export", &node.api, "docs", directory.path());
    expect_success(export.args(["--filters", MATTER_FILTER, "--exclude-attributes", "note,matter"])).await;
    for path in list_paths(directory.path()) {
        let content = String::from_utf8_lossy(&std::fs::read(path).unwrap()).into_owned();
        assert!(["secret", "note", "matter"].iter().all(|text| !content.contains(text)));
    }
    expect_success(&mut create_bulk_command("import", &node.api, "copy", directory.path())).await;
    let expected = [1, 3, 5].map(|id| json!({"id": id, "vector": [1.0, f64::from(id)]}));
    assert_eq!(list_rows(&node.api, "copy").await, json!(expected));
}

#[tokio::test]
async fn an_export_since_a_snapshot_reports_the_rows_that_enter_and_leave_the_filter() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = start_node_with_snapshot(&store).await;
    let path = directory.path().join("changes.parquet");
    let export_changes = async |arguments: &[&str]| {
        let mut command = create_bulk_command("export", &node.api, "docs", &path);
        expect_success(command.args(["--since", "hold"]).args(arguments)).await;
        read_changes(&path)
    };
    assert_eq!(export_changes(&[]).await, [].into());
    let patches = json!([{"id": 0, "matter": "m1"}, {"id": 1, "matter": "m0"}, {"id": 3, "note": null}]);
    let upsert = json!({"id": 5, "vector": [5, 5], "matter": "m1", "note": "secret"});
    send_write(&node.api, json!({"patch_rows": patches, "upsert_rows": [upsert], "deletes": [2]})).await;
    let assert_changes = async |arguments: &[&str], expected: &[(u64, &str)]| {
        let expected = BTreeMap::from_iter(expected.iter().map(|&(id, text)| (id, text.to_owned())));
        assert_eq!(export_changes(arguments).await, expected, "{arguments:?}");
    };
    let update = "id vector matter note update_postimage";
    let note_removal = (3, "id vector matter update_postimage");
    assert_changes(&[], &[(0, update), (1, update), (2, "id delete"), note_removal, (5, update)]).await;
    let insert = (0, "id vector matter note insert");
    assert_changes(&["--filters", MATTER_FILTER], &[insert, (1, "id delete"), note_removal, (5, update)])
        .await;
    let arguments =
        ["--filters", MATTER_FILTER, "--exclude-attributes", "note", "--exclude-attributes", "vector"];
    assert_changes(&arguments, &[(0, "id matter insert"), (1, "id delete")]).await;
    let message = expect_failure(&mut create_bulk_command("import", &node.api, "copy", &path)).await;
    assert!(message.contains("cannot apply its deletes"), "{message}");
}

#[tokio::test]
async fn an_invalid_selection_leaves_no_file_and_no_job() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = start_node_with_snapshot(&store).await;
    send_write(&node.api, json!({"patch_rows": [{"id": 1, "_change_type": "mine"}]})).await;
    for (arguments, expected) in [
        (["--filters", r#"["mater", "NotEq", "m1"]"#], "mater"),
        (["--filters", r#"["matter", "Like", "m1"]"#], "operator \"Like\""),
        (["--filters", "null"], "--filters"),
        (["--exclude-attributes", "notes"], "attribute \"notes\" not found"),
        (["--exclude-attributes", "id"], "must not contain \"id\""),
        (["--since", "other"], "no snapshot \"other\""),
        (["--since", "hold"], "--exclude-attributes _change_type"),
    ] {
        for output in [directory.path().join("rows.parquet"), directory.path().to_owned()] {
            let message =
                expect_failure(create_bulk_command("export", &node.api, "docs", output).args(arguments))
                    .await;
            assert!(message.contains(expected), "{message}");
        }
    }
    assert_eq!(list_paths(directory.path()), [] as [PathBuf; 0]);
    assert_eq!(get_metadata(&node.api).await["open_export_ids"], json!([]));
}

#[tokio::test]
async fn an_export_resumes_only_with_its_options_and_its_snapshot() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = start_node_with_snapshot(&store).await;
    send_write(&node.api, json!({"deletes": [1]})).await;
    let create_export = |api: &Api, arguments: &[&str]| {
        let mut command = create_bulk_command("export", api, "docs", directory.path());
        command.args(arguments);
        command
    };
    let arguments = ["--since", "hold", "--filters", MATTER_FILTER];
    abandoned_jobs::kill_releasing_export(&node.api, false, |api| create_export(api, &arguments)).await;
    send_write(&node.api, json!({"deletes": [3]})).await;
    let other_filter = ["--since", "hold", "--filters", r#"["matter", "Eq", "m0"]"#];
    let exclusion = [&arguments[..], &["--exclude-attributes", "note"]].concat();
    for other in [&[][..], &arguments[..2], &arguments[2..], &other_filter, &exclusion] {
        let message = expect_failure(&mut create_export(&node.api, other)).await;
        assert!(message.contains("other values of --filters"), "{message}");
    }
    let path = list_paths(directory.path()).pop().unwrap();
    std::fs::write(&path, "").unwrap();
    assert!(expect_success(&mut create_export(&node.api, &arguments)).await.contains("rewriting"));
    assert_eq!(read_changes(&path), [(1, "id delete".to_owned())].into());
}
