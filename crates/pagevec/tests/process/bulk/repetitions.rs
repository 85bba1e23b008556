//! Imports of content that the namespace has had before.

use super::faults::{count_rows, get_metadata};
use super::proxy::start_proxy;
use super::*;

struct Setup {
    node: Node,
    directory: tempfile::TempDir,
    _store: TestStore,
}

impl Setup {
    /// Starts a node, and writes `a.csv` with the ids 1 and 2, `b.csv` with 3, and `c.csv` with 4.
    async fn start_node() -> Self {
        let store = start_store();
        let node = Node::start(&store, &[]).await;
        let setup = Self { node, directory: tempfile::tempdir().unwrap(), _store: store };
        setup.write_file("a.csv", "id,vector\n1,[1]\n2,[2]\n");
        setup.write_file("b.csv", "id,vector\n3,[3]\n");
        setup.write_file("c.csv", "id,vector\n4,[4]\n");
        setup
    }

    fn write_file(&self, name: &str, content: &str) {
        std::fs::write(self.directory.path().join(name), content).unwrap();
    }

    fn create_import(&self, arguments: &[&str]) -> Command {
        let mut command = create_bulk_command("import", &self.node.api, "docs", arguments[0]);
        command.args(&arguments[1..]).current_dir(&self.directory);
        command
    }

    async fn import_files(&self, arguments: &[&str]) {
        expect_success(&mut self.create_import(arguments)).await;
    }

    async fn delete_row(&self, id: u64) {
        self.node.api.post_body("docs", json!({"deletes": [id]})).await.expect_success();
    }

    /// Checks that the import changes no row and leaves no upload, and returns the flag that confirms it.
    async fn expect_refusal(&self, arguments: &[&str]) -> String {
        let rows = list_rows(&self.node.api, "docs").await;
        let confirmation = expect_repetition(&mut self.create_import(arguments)).await;
        assert_eq!(list_rows(&self.node.api, "docs").await, rows, "{arguments:?}");
        assert_eq!(get_metadata(&self.node.api).await["open_import_ids"], json!([]));
        confirmation
    }
}

/// Uploads `rows` as the only part of an import, and returns the path of the import.
pub async fn upload_rows(api: &Api, rows: Json) -> String {
    let begin = api.create_request(Method::POST, "/v1/namespaces/docs/imports").json(&json!({}));
    let path =
        format!("/v1/namespaces/docs/imports/{}", Reply::receive(begin).await.expect_success()["import_id"]);
    let upload = api.create_request(Method::PUT, &format!("{path}/parts/0"));
    Reply::receive(upload.json(&json!({"upsert_rows": rows}))).await.expect_success();
    path
}

#[tokio::test]
async fn a_repetition_keeps_a_delete_whatever_its_path_time_format_or_row_order() {
    let setup = Setup::start_node().await;
    std::os::unix::fs::symlink(&setup.directory, setup.directory.path().join("batch=7")).unwrap();
    setup.import_files(&["batch=7/a.csv"]).await;
    setup.delete_row(1).await;
    let confirmation = setup.expect_refusal(&["batch=7/a.csv"]).await;
    setup.write_file("download.csv", "id,vector\n1,[1]\n2,[2]\n");
    setup.write_file("a.json", r#"[{"id": 2, "vector": [2], "label": "x"}, {"id": 1, "vector": [1]}]"#);
    setup.write_file("1.csv", "id,vector\n1,[1]\n");
    setup.write_file("2.csv", "id,vector\n2,[2]\n");
    for arguments in
        [&["a.csv"][..], &["download.csv"], &["a.json"], &["a.csv", "--part-size=1"], &["2.csv", "1.csv"]]
    {
        assert_eq!(setup.expect_refusal(arguments).await, confirmation);
    }
    setup.import_files(&["a.csv", &confirmation]).await;
    assert_eq!(count_rows(&setup.node.api).await, 2);
}

#[tokio::test]
async fn a_subset_or_superset_of_the_files_is_refused_and_new_files_are_named() {
    let setup = Setup::start_node().await;
    setup.write_file("empty.csv", "id,vector\n");
    setup.import_files(&["a.csv", "b.csv", "empty.csv"]).await;
    setup.delete_row(3).await;
    for arguments in [&["b.csv"][..], &["b.csv", "a.csv"], &["b.csv", "b.csv"], &["a.csv", "b.csv", "c.csv"]]
    {
        setup.expect_refusal(arguments).await;
    }
    let message = expect_failure(&mut setup.create_import(&["b.csv"])).await;
    assert!(message.contains("Every file is already imported"), "{message}");
    let message = expect_failure(&mut setup.create_import(&["a.csv", "c.csv"])).await;
    assert!(message.contains("1 of 2 files") && message.trim_end().ends_with(": c.csv"), "{message}");
    setup.import_files(&["c.csv", "empty.csv"]).await;
    assert_eq!(count_rows(&setup.node.api).await, 3);
}

#[tokio::test]
async fn a_confirmation_applies_once() {
    let setup = Setup::start_node().await;
    setup.import_files(&["a.csv"]).await;
    setup.delete_row(1).await;
    let confirmation = setup.expect_refusal(&["a.csv", "--reimport-after=1000000"]).await;
    // Without a further write, a repetition needs no confirmation.
    for arguments in [&["a.csv", &confirmation][..], &["a.csv", &confirmation], &["a.csv"]] {
        setup.import_files(arguments).await;
    }
    setup.delete_row(2).await;
    assert_ne!(setup.expect_refusal(&["a.csv", &confirmation]).await, confirmation);
}

#[tokio::test]
async fn a_repetition_does_not_undo_a_later_import() {
    for correction in ["id,vector\n1,[9]\n", "id,vector,privileged\n1,[1],true\n2,[2],true\n"] {
        let setup = Setup::start_node().await;
        setup.write_file("correction.csv", correction);
        setup.import_files(&["a.csv"]).await;
        setup.import_files(&["correction.csv"]).await;
        setup.expect_refusal(&["a.csv"]).await;
        setup.expect_refusal(&["correction.csv", "a.csv"]).await;
    }
}

#[tokio::test]
async fn a_repetition_does_not_undo_a_later_file_of_the_same_import() {
    let setup = Setup::start_node().await;
    setup.write_file("correction.csv", "id,vector,privileged\n1,[1],true\n");
    setup.import_files(&["a.csv", "correction.csv"]).await;
    setup.expect_refusal(&["a.csv"]).await;
    setup.expect_refusal(&["a.csv", "c.csv"]).await;
    setup.import_files(&["a.csv", "correction.csv"]).await;
    let confirmation = setup.expect_refusal(&["a.csv"]).await;
    setup.import_files(&["a.csv", &confirmation]).await;
}

#[tokio::test]
async fn a_file_without_ids_is_recognized_under_other_row_numbers() {
    let setup = Setup::start_node().await;
    setup.write_file("a.jsonl", "[1]\n[2]\n");
    setup.write_file("b.jsonl", "[3]\n");
    setup.import_files(&["a.jsonl", "b.jsonl", "--first-id=1"]).await;
    setup.delete_row(3).await;
    for arguments in [&["b.jsonl", "a.jsonl", "--first-id=1"][..], &["b.jsonl", "--first-id=9"], &["b.csv"]] {
        setup.expect_refusal(arguments).await;
    }
}

#[tokio::test]
async fn a_file_with_a_repeated_id_is_recognized_with_another_part_size() {
    let setup = Setup::start_node().await;
    setup.write_file("a.csv", "id,vector\n1,[1]\n1,[2]\n2,[3]\n");
    setup.import_files(&["a.csv"]).await;
    setup.delete_row(1).await;
    setup.expect_refusal(&["a.csv", "--part-size=1"]).await;
}

#[tokio::test]
async fn a_delete_that_directly_precedes_the_commit_of_a_repetition_is_kept() {
    let setup = Setup::start_node().await;
    setup.import_files(&["a.csv"]).await;
    let api = setup.node.api.clone();
    let proxy = start_proxy(&setup.node.api, move |request| {
        let api = api.clone();
        async move {
            if request.path.ends_with("/commit") {
                api.post_body("docs", json!({"deletes": [2]})).await.expect_success();
            }
            request.forward().await
        }
    })
    .await;
    let mut command = create_bulk_command("import", &proxy, "docs", setup.directory.path().join("a.csv"));
    expect_repetition(command.arg("--no-discovery")).await;
    assert_eq!(count_rows(&setup.node.api).await, 1, "the deleted row is back");
}

#[tokio::test]
async fn a_part_with_the_rows_of_an_imported_file_needs_a_confirmation() {
    let setup = Setup::start_node().await;
    let api = &setup.node.api;
    setup.import_files(&["a.csv", "b.csv"]).await;
    setup.delete_row(3).await;
    let confirmation = setup.expect_refusal(&["b.csv"]).await;
    let version: u64 = confirmation.trim_start_matches("--reimport-after=").parse().unwrap();
    let path = upload_rows(api, json!([{"id": 3, "vector": [3]}])).await;
    let send_commit =
        |body: Json| Reply::receive(api.create_request(Method::POST, &format!("{path}/commit")).json(&body));
    for body in [json!({"part_count": 1}), json!({"part_count": 1, "content_digests": []})] {
        send_commit(body).await.expect_error(409, "repeated_import", &format!("reimport_after {version}"));
    }
    send_commit(json!({"part_count": 1, "reimport_after": version})).await.expect_success();
    wait_until("the import is published", async || count_rows(api).await == 3).await;
}

#[tokio::test]
async fn another_delimiter_or_datetime_format_does_not_hide_a_repetition() {
    let setup = Setup::start_node().await;
    setup.write_file(
        "d.dat",
        "\u{feff}þidþ\u{14}þvectorþ\u{14}þsentþ\r\nþ1þ\u{14}þ[1]þ\u{14}þ01/02/2019þ\r\n",
    );
    setup.write_file("d.csv", "id¶vector¶sent\n1¶[1]¶02.01.2019\n");
    let schema = r#"--schema={"sent": "datetime"}"#;
    let month_first = ["d.dat", schema, "--datetime-format=%m/%d/%Y"];
    let day_first = ["d.dat", schema, "--datetime-format=%d/%m/%Y"];
    // No write has followed the import, so a corrected format needs no confirmation.
    for (arguments, expected) in
        [(day_first, "2019-02-01T00:00:00.000Z"), (month_first, "2019-01-02T00:00:00.000Z")]
    {
        setup.import_files(&arguments).await;
        assert_eq!(list_rows(&setup.node.api, "docs").await[0]["sent"], expected);
    }
    setup.delete_row(1).await;
    setup.expect_refusal(&month_first).await;
    setup.expect_refusal(&day_first).await;
    setup.expect_refusal(&["d.csv", "--delimiter=¶", "--datetime-format=%d.%m.%Y"]).await;
}

/// Returns a CSV file with the rows `ids`.
fn format_rows(ids: std::ops::Range<u64>) -> String {
    String::from_iter(["id,vector\n".to_owned()].into_iter().chain(ids.map(|id| format!("{id},[{id}]\n"))))
}

#[tokio::test]
async fn a_file_that_overlaps_an_earlier_import_needs_a_confirmation_only_after_a_write() {
    let setup = Setup::start_node().await;
    for (name, ids) in
        [("a.csv", 1..500), ("longer.csv", 1..501), ("shifted.csv", 250..750), ("new.csv", 1000..1500)]
    {
        setup.write_file(name, &format_rows(ids));
    }
    setup.write_file("corrected.csv", &format_rows(1..501).replace("[7]", "[8]"));
    for name in ["a.csv", "longer.csv", "longer.csv"] {
        setup.import_files(&[name]).await;
    }
    let confirmation = setup.expect_refusal(&["corrected.csv"]).await;
    setup.import_files(&["corrected.csv", &confirmation]).await;
    setup.delete_row(300).await;
    setup.write_file("longer.csv", &format_rows(1..502));
    setup.expect_refusal(&["longer.csv"]).await;
    setup.expect_refusal(&["longer.csv", "--part-size=1000"]).await;
    let confirmation = setup.expect_refusal(&["shifted.csv"]).await;
    setup.import_files(&["new.csv"]).await;
    setup.import_files(&["shifted.csv", &confirmation]).await;
    // The confirmation covers only the rows of that file.
    setup.expect_refusal(&["longer.csv"]).await;
    assert_eq!(count_rows(&setup.node.api).await, 1249);
}

/// Returns the rows of [`format_rows`] with an attribute.
fn format_tagged_rows(ids: std::ops::Range<u64>) -> String {
    format_rows(ids).replace("vector\n", "vector,privileged\n").replace("]\n", "],true\n")
}

#[tokio::test]
async fn an_overlapping_file_does_not_undo_a_later_file_of_the_same_import() {
    for corrected_ids in [1..20, 1..300] {
        let setup = Setup::start_node().await;
        setup.write_file("a.csv", &format_rows(1..300));
        setup.write_file("correction.csv", &format_tagged_rows(corrected_ids));
        setup.import_files(&["a.csv", "correction.csv"]).await;
        setup.write_file("a.csv", &format_rows(1..301));
        setup.expect_refusal(&["a.csv", "c.csv"]).await;
        let confirmation = setup.expect_refusal(&["a.csv"]).await;
        setup.import_files(&["a.csv", &confirmation]).await;
    }
}

#[tokio::test]
async fn an_overlapping_file_does_not_undo_a_later_overlapping_import() {
    let setup = Setup::start_node().await;
    setup.write_file("a.csv", &format_rows(1..300));
    setup.write_file("tagged.csv", &format_tagged_rows(1..302));
    setup.import_files(&["a.csv"]).await;
    setup.import_files(&["tagged.csv"]).await;
    setup.write_file("a.csv", &format_rows(1..301));
    setup.expect_refusal(&["a.csv"]).await;
}

#[tokio::test]
async fn a_file_with_other_vectors_keeps_a_delete() {
    let setup = Setup::start_node().await;
    setup.import_files(&["a.csv"]).await;
    setup.delete_row(1).await;
    setup.write_file("a.csv", "id,vector\n1,[5]\n2,[6]\n");
    setup.create_import(&["a.csv"]).output().await.unwrap();
    assert_eq!(count_rows(&setup.node.api).await, 1, "the deleted row is back");
}

#[tokio::test]
async fn the_same_ids_keep_a_delete_as_row_numbers_or_beside_a_file_of_one_row() {
    for first_import in [&["a.csv", "b.csv"][..], &["first.fvecs", "--first-id=1"]] {
        let setup = Setup::start_node().await;
        for (name, components) in [("first.fvecs", [1f32, 2.0, 3.0]), ("second.fvecs", [5.0, 6.0, 7.0])] {
            let rows = components.map(|component| [1u32.to_le_bytes(), component.to_le_bytes()].concat());
            std::fs::write(setup.directory.path().join(name), rows.concat()).unwrap();
        }
        setup.write_file("second.csv", "id,vector\n1,[5]\n2,[6]\n3,[7]\n");
        setup.import_files(first_import).await;
        setup.delete_row(1).await;
        setup.expect_refusal(&["second.csv"]).await;
        setup.expect_refusal(&["second.fvecs", "--first-id=1"]).await;
    }
}

#[tokio::test]
#[should_panic(expected = "the deleted row is back")]
async fn a_file_with_other_vectors_and_a_further_id_keeps_a_delete() {
    let setup = Setup::start_node().await;
    setup.import_files(&["a.csv"]).await;
    setup.delete_row(1).await;
    setup.write_file("a.csv", "id,vector\n1,[5]\n2,[6]\n9,[7]\n");
    setup.create_import(&["a.csv"]).output().await.unwrap();
    assert_eq!(count_rows(&setup.node.api).await, 1, "the deleted row is back");
}

#[tokio::test]
#[should_panic(expected = "the deleted row is back")]
async fn a_file_with_the_ids_of_implicit_row_numbers_keeps_a_delete() {
    let setup = Setup::start_node().await;
    setup.write_file("first.jsonl", "{\"vector\": [1]}\n{\"vector\": [2]}\n");
    setup.import_files(&["first.jsonl"]).await;
    setup.delete_row(1).await;
    setup.write_file("second.csv", "id,vector\n0,[5]\n1,[6]\n");
    setup.create_import(&["second.csv"]).output().await.unwrap();
    assert_eq!(count_rows(&setup.node.api).await, 1, "the deleted row is back");
}
