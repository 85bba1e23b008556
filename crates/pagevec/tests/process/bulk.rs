//! `pagevec import`, `pagevec export` and their routes against running nodes.

mod abandoned_jobs;
mod backups;
mod equal_commands;
mod faults;
mod input_identity;
mod listings;
mod multiple_nodes;
mod proxy;
mod repetitions;
mod selections;
mod upgrades;

use std::path::{Path, PathBuf};
use std::process::Stdio;

use pagevec_dataset::npy::encode_rows;
use pagevec_store::{Profile, TestStore};
use reqwest::Method;
use serde_json::{Value as Json, json};
use tokio::process::Command;

use crate::support::{Api, Node, Reply, TIMEOUT, create_command, expect_failure, start_store, wait_until};

const DIMENSION: usize = 8;
const ROW_COUNT: usize = 2000;

fn create_bulk_command(subcommand: &str, api: &Api, namespace: &str, location: impl AsRef<Path>) -> Command {
    let mut command = create_command();
    command.args([subcommand, "--url", &api.url, "--namespace", namespace]).arg(location.as_ref());
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

fn allow_bucket_access<'a>(command: &'a mut Command, store: &TestStore) -> &'a mut Command {
    command
        .args(["--endpoint", &store.get_endpoint()])
        .envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")])
}

/// Runs a command that must succeed, and returns its stderr.
async fn expect_success(command: &mut Command) -> String {
    let output = tokio::time::timeout(TIMEOUT, command.output()).await.unwrap().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success(), "{stderr}");
    stderr
}

/// Runs an import that must be refused as a repetition, and returns the flag that the error names.
async fn expect_repetition(command: &mut Command) -> String {
    let message = expect_failure(command).await;
    let (_, suffix) = message.split_once("--reimport-after ").unwrap_or_else(|| panic!("{message}"));
    format!("--reimport-after={}", String::from_iter(suffix.chars().take_while(char::is_ascii_digit)))
}

async fn list_rows(api: &Api, namespace: &str) -> Json {
    let body = json!({"rank_by": ["id", "asc"], "limit": 10_000, "include_attributes": true});
    api.post_body(&format!("{namespace}/query"), body).await.expect_success()["rows"].take()
}

fn create_vectors() -> Vec<f32> {
    (0..ROW_COUNT * DIMENSION).map(|index| (index * index % 1009 + 1) as f32).collect()
}

async fn assert_has_vectors(api: &Api, namespace: &str) {
    let vectors = create_vectors();
    let expected =
        vectors.chunks(DIMENSION).enumerate().map(|(id, vector)| json!({"id": id, "vector": vector}));
    assert!(list_rows(api, namespace).await == expected.collect::<Json>());
}

/// Starts an import of about 100 parts on a slow store, and returns it once some of them are stored.
async fn start_slow_import(store: &TestStore, command: &mut Command) -> tokio::process::Child {
    store.configure(|settings| settings.profile = Profile::Brief);
    let initial_bytes = store.get_stats().total.write_bytes;
    let child = command.args(["--part-size", "1600", "--concurrency", "1"]).spawn().unwrap();
    wait_until("some parts are stored", async || {
        store.get_stats().total.write_bytes > initial_bytes + 10_000
    })
    .await;
    child
}

#[tokio::test]
async fn export_then_import_keeps_rows_types_and_metric() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let api = &node.api;
    let format_id = |number: u32| format!("00000000-0000-4000-8000-{number:012}");
    let create_row = |number: u32| {
        json!({
            "id": format_id(number), "vector": [0.1, -0.0, 1e-40, number], "flag": number % 2 == 1, "delta": i64::MIN,
            "score": 0.1 + f64::from(number), "size": u64::MAX, "body": "é".repeat(3000), "links": [format_id(7)],
            "sent": (number > 1).then_some("1969-12-31T23:59:59.999Z"), "to": (number > 2).then(|| vec!["a"; number as usize % 3]),
        })
    };
    let schema = json!({
        "id": "uuid", "size": "uint", "sent": "datetime", "links": "[]uuid", "unused": "[]float",
        "body": {"type": "string", "filterable": false},
    });
    let rows: Vec<_> = (0..50).map(create_row).collect();
    api.post_body(
        "source",
        json!({"upsert_rows": rows, "schema": schema, "distance_metric": "euclidean_squared"}),
    )
    .await
    .expect_success();
    let get_metadata = async |namespace: &str| {
        api.get_path(&format!("/v2/namespaces/{namespace}/metadata")).await.expect_success()
    };
    wait_until("the rows are indexed", async || {
        get_metadata("source").await["index"]["status"] == "up-to-date"
    })
    .await;
    let overwrite = json!({"id": format_id(4), "vector": [0, 0, 0, 0]});
    api.post_body("source", json!({"upsert_rows": [overwrite, create_row(99)], "deletes": [format_id(5)]}))
        .await
        .expect_success();

    let file_path = directory.path().join("rows.parquet");
    for (namespace, location) in
        [("from-file", file_path.to_str().unwrap()), ("from-bucket", "s3://pagevec/out/")]
    {
        expect_success(allow_bucket_access(
            &mut create_bulk_command("export", api, "source", location),
            &store,
        ))
        .await;
        expect_success(allow_bucket_access(
            &mut create_bulk_command("import", api, namespace, location),
            &store,
        ))
        .await;
        assert_eq!(list_rows(api, namespace).await.to_string(), list_rows(api, "source").await.to_string());
        let (actual, expected) = (get_metadata(namespace).await, get_metadata("source").await);
        assert_eq!(
            (&actual["schema"], &actual["distance_metric"]),
            (&expected["schema"], &expected["distance_metric"])
        );
    }
    let mut repeated_export = create_bulk_command("export", api, "source", "s3://pagevec/out");
    assert!(expect_failure(allow_bucket_access(&mut repeated_export, &store)).await.contains("not empty"));

    api.post_body("source", json!({"delete_by_filter": ["id", "NotEq", null]})).await.expect_success();
    expect_success(&mut create_bulk_command("export", api, "source", &file_path)).await;
    expect_success(&mut create_bulk_command("import", api, "empty", &file_path)).await;
    assert_eq!(list_rows(api, "empty").await, json!([]));
    assert_eq!(get_metadata("empty").await["schema"], get_metadata("source").await["schema"]);
}

#[tokio::test]
async fn imports_an_object_only_with_explicit_credentials() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    for key in ["rows.npy", "in/rows.npx", "in/rows.npy", "in/rows.npy.bak", "all/rows.npy", "all/old/"] {
        let body = match key {
            _ if key.ends_with(".npy") => encode_rows(&create_vectors(), DIMENSION),
            _ if key.ends_with('/') => Vec::new(),
            _ => vec![0],
        };
        Reply::receive(node.api.http.put(format!("{}/pagevec/{key}", store.get_endpoint())).body(body))
            .await
            .expect_success();
    }
    for (namespace, url) in
        [("a", "s3://pagevec/rows.npy"), ("b", "s3://pagevec/in/rows.npy"), ("d", "s3://pagevec/all/")]
    {
        expect_success(allow_bucket_access(
            &mut create_bulk_command("import", &node.api, namespace, url),
            &store,
        ))
        .await;
        assert_has_vectors(&node.api, namespace).await;
    }
    let mut written_prefixes = store.get_stats().prefixes;
    written_prefixes.retain(|prefix, counters| counters.write_count > 0 && !prefix.starts_with("test/"));
    assert_eq!(
        Vec::from_iter(written_prefixes.keys()),
        ["", "all/", "all/old/", "in/"],
        "an import wrote objects"
    );
    let mut command = create_bulk_command("import", &node.api, "c", "s3://pagevec/in/absent.npy");
    assert!(expect_failure(allow_bucket_access(&mut command, &store)).await.contains("no such object"));
    assert!(expect_failure(command.env_clear()).await.contains("AWS_ACCESS_KEY_ID"));
}

#[tokio::test]
async fn a_bad_last_row_publishes_nothing() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let (path, mut vectors) = (directory.path().join("rows.npy"), create_vectors());
    vectors[ROW_COUNT * DIMENSION - 1] = f32::INFINITY;
    std::fs::write(&path, encode_rows(&vectors, DIMENSION)).unwrap();
    let message = expect_failure(
        create_bulk_command("import", &node.api, "docs", &path).args(["--part-size", "16000"]),
    )
    .await;
    assert!(
        message.contains("rows.npy") && message.contains("row 1999") && message.contains("infinite"),
        "{message}"
    );
    assert_eq!(node.api.count_rows("docs").await.status, 404);
    assert_eq!(node.api.get_path("/v1/namespaces").await.expect_success()["namespaces"], json!([]));
}

#[tokio::test]
async fn an_import_resumes_after_the_client_and_the_node_are_killed() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let mut node = Node::start(&store, &[]).await;
    let path = directory.path().join("rows.npy");
    std::fs::write(&path, encode_rows(&create_vectors(), DIMENSION)).unwrap();
    start_slow_import(&store, &mut create_bulk_command("import", &node.api, "docs", &path))
        .await
        .kill()
        .await
        .unwrap();
    node.child.kill().await.unwrap();
    store.configure(|settings| settings.profile = Profile::Instant);

    let node = Node::start(&store, &[]).await;
    assert_eq!(node.api.count_rows("docs").await.status, 404);
    let stderr =
        expect_success(create_bulk_command("import", &node.api, "docs", &path).args(["--part-size", "1600"]))
            .await;
    assert!(stderr.contains("parts are already uploaded"), "{stderr}");
    assert_has_vectors(&node.api, "docs").await;
}

#[tokio::test]
async fn an_import_continues_on_another_node_when_its_node_is_killed() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let (survivor, mut killed_node) = (Node::start(&store, &[]).await, Node::start(&store, &[]).await);
    let path = directory.path().join("rows.npy");
    std::fs::write(&path, encode_rows(&create_vectors(), DIMENSION)).unwrap();
    let import =
        start_slow_import(&store, &mut create_bulk_command("import", &killed_node.api, "docs", &path)).await;
    killed_node.child.kill().await.unwrap();
    store.configure(|settings| settings.profile = Profile::Instant);
    let output = tokio::time::timeout(TIMEOUT, import.wait_with_output()).await.unwrap().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    assert_has_vectors(&survivor.api, "docs").await;
}

/// Starts a node whose namespace `docs` is exported as three files, because each write is a part.
async fn start_node_with_three_export_files(store: &TestStore) -> Node {
    let node = Node::start(store, &["--flush-interval", "1h"]).await;
    for id in 0..18 {
        node.api.upsert_row("docs", id).await.expect_success();
    }
    node
}

fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> =
        std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

fn flip_data_bit(path: &Path) {
    let mut content = std::fs::read(path).unwrap();
    content[30] ^= 1;
    std::fs::write(path, content).unwrap();
}

#[tokio::test]
async fn a_resumed_export_rewrites_bad_files_at_its_original_version() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = start_node_with_three_export_files(&store).await;
    let expected = list_rows(&node.api, "docs").await;
    let create_export = |api: &Api| create_bulk_command("export", api, "docs", directory.path());
    abandoned_jobs::kill_releasing_export(&node.api, false, create_export).await;
    // The first file alone identifies the job, also in another directory.
    let written_paths = list_paths(directory.path());
    let written_paths = written_paths.last_chunk::<3>().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let paths = written_paths.each_ref().map(|path| directory.path().join(path.file_name().unwrap()));
    std::fs::copy(&written_paths[0], &paths[0]).unwrap();
    node.api.post_body("docs", json!({"deletes": Vec::from_iter(0..18)})).await.expect_success();
    let mut command = create_bulk_command("export", &node.api, "docs", directory.path());
    // A directory with the name of the last file interrupts the export.
    std::fs::create_dir(&paths[2]).unwrap();
    while !paths.iter().all(|path| path.exists()) {
        assert!(expect_failure(&mut command).await.contains("interrupted"));
    }
    std::fs::remove_dir(&paths[2]).unwrap();
    std::fs::write(&paths[2], "").unwrap();
    flip_data_bit(&paths[1]);

    let get_modification_time = || paths[0].metadata().unwrap().modified().unwrap();
    let modification_time = get_modification_time();
    let stderr = expect_success(&mut command).await;
    assert_eq!(get_modification_time(), modification_time, "the valid file was written again");
    let is_rewritten =
        paths.map(|path| stderr.contains(&format!("rewriting {}", path.file_name().unwrap().display())));
    assert_eq!(is_rewritten, [false, true, true], "{stderr}");
    expect_success(&mut create_bulk_command("import", &node.api, "copy", directory.path())).await;
    assert_eq!(list_rows(&node.api, "copy").await, expected);
}

#[tokio::test]
async fn an_incomplete_or_damaged_export_is_not_restored() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = start_node_with_three_export_files(&store).await;
    let output_directory = directory.path().join("week=12");
    expect_success(&mut create_bulk_command("export", &node.api, "docs", &output_directory)).await;
    let mut import = create_bulk_command("import", &node.api, "copy", directory.path());
    let paths = list_paths(&output_directory);
    let content = std::fs::read(&paths[2]).unwrap();
    let faults: [(&dyn Fn(), &str); 4] = [
        (&|| std::fs::remove_file(&paths[2]).unwrap(), "000003-of-000003.parquet is missing"),
        (&|| std::fs::copy(&paths[0], &paths[2]).map(drop).unwrap(), "000003-of-000003.parquet is missing"),
        (&|| std::fs::write(&paths[2], "").unwrap(), "truncated"),
        (&|| flip_data_bit(&paths[2]), "damaged"),
    ];
    for (apply_fault, expected) in faults {
        apply_fault();
        let message = expect_failure(&mut import).await;
        assert!(message.contains(expected), "{message}");
        assert_eq!(node.api.count_rows("copy").await.status, 404);
        std::fs::write(&paths[2], &content).unwrap();
    }
    let expected = list_rows(&node.api, "docs").await;
    expect_success(
        create_bulk_command("import", &node.api, "partial", &paths[2]).arg("--allow-partial-export"),
    )
    .await;
    assert_eq!(list_rows(&node.api, "partial").await, json!(expected.as_array().unwrap()[16..]));
    std::fs::rename(&paths[2], output_directory.join("renamed.parquet")).unwrap();
    expect_success(&mut import).await;
    assert_eq!(list_rows(&node.api, "copy").await, expected);

    expect_success(&mut create_bulk_command("export", &node.api, "docs", directory.path().join("week=13")))
        .await;
    assert!(expect_failure(&mut import).await.contains("different exports"));
}

#[tokio::test]
async fn several_exports_are_not_merged() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let paths = ["thursday.parquet", "friday.parquet", "saturday"].map(|name| directory.path().join(name));
    for (id, path) in (0..).zip(&paths) {
        node.api.upsert_row("docs", id).await.expect_success();
        expect_success(&mut create_bulk_command("export", &node.api, "docs", path)).await;
    }
    for other_path in &paths[1..] {
        let mut command = create_bulk_command("import", &node.api, "copy", &paths[0]);
        assert!(expect_failure(command.arg(other_path)).await.contains("different exports"));
        assert!(expect_failure(command.arg("--allow-partial-export")).await.contains("different exports"));
    }
}

#[tokio::test]
async fn a_bucket_directory_is_imported_recursively_in_numeric_order() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    for (key, body) in [
        ("", Vec::new()),
        ("team=a.b/", Vec::new()),
        ("team=a.b/part10.npy", encode_rows(&[2.0], 1)),
        ("team=a.b/part9.npy", encode_rows(&[1.0], 1)),
        ("team=c%252Fd/late/part0.npy", encode_rows(&[3.0], 1)),
        ("_temporary/0/part0.npy", encode_rows(&[4.0], 1)),
    ] {
        let request = node.api.http.put(format!("{}/pagevec/in/{key}", store.get_endpoint()));
        Reply::receive(request.body(body)).await.expect_success();
    }
    let mut command = create_bulk_command("import", &node.api, "docs", "s3://pagevec/in/");
    expect_success(allow_bucket_access(&mut command, &store)).await;
    let expected = json!([
        {"id": 0, "vector": [1.0], "team": "a.b"},
        {"id": 1, "vector": [2.0], "team": "a.b"},
        {"id": 2, "vector": [3.0], "team": "c/d"},
    ]);
    assert_eq!(list_rows(&node.api, "docs").await, expected);
}

#[tokio::test]
async fn row_numbers_replace_rows_only_with_an_explicit_first_id() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let create_import = |component: f32| {
        let path = directory.path().join(format!("{component}.npy"));
        std::fs::write(&path, encode_rows(&[component; 2], 1)).unwrap();
        create_bulk_command("import", &node.api, "docs", path)
    };
    let create_rows = |components: [f32; 4]| -> Json {
        components
            .iter()
            .enumerate()
            .map(|(id, component)| json!({"id": id, "vector": [component]}))
            .collect()
    };
    expect_success(create_import(1.0).args(["--first-id", "2"])).await;
    expect_success(&mut create_import(2.0)).await;
    let message = expect_failure(&mut create_import(3.0)).await;
    assert!(message.contains("would replace") && message.contains("--first-id 0"), "{message}");
    assert_eq!(list_rows(&node.api, "docs").await, create_rows([2.0, 2.0, 1.0, 1.0]));
    expect_success(create_import(3.0).args(["--first-id", "0"])).await;
    assert_eq!(list_rows(&node.api, "docs").await, create_rows([3.0, 3.0, 1.0, 1.0]));
}

#[tokio::test]
async fn a_schema_entry_without_a_type_takes_the_type_of_the_file() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let path = directory.path().join("rows.jsonl");
    std::fs::write(&path, json!({"id": 1, "vector": [1], "body": "x".repeat(5000), "rank": 0.5}).to_string())
        .unwrap();
    let flag = json!({"body": {"filterable": false}, "rank": {"filterable": false}}).to_string();
    expect_success(create_bulk_command("import", &node.api, "docs", &path).args(["--schema", &flag])).await;
    let schema = node.api.get_path("/v2/namespaces/docs/metadata").await.expect_success()["schema"].take();
    assert_eq!(schema["body"], json!({"type": "string", "filterable": false}));
    assert_eq!(schema["rank"], json!({"type": "float", "filterable": false}));
}

#[tokio::test]
async fn imported_rows_take_the_types_and_options_of_the_namespace() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let schema =
        json!({"body": {"type": "string", "filterable": false}, "pages": "[]int", "sent": "datetime"});
    let first_row = json!({"id": 0, "vector": [1.0]});
    node.api.post_body("docs", json!({"upsert_rows": [first_row], "schema": schema})).await.expect_success();
    let mut rows = [1, 2].map(|id| json!({"id": id, "vector": [1.0], "body": "x".repeat(5000), "pages": [], "sent": "2020-01-02T00:00:00.000Z"}));
    rows[1]["rank"] = 3.into();
    for row in &rows {
        std::fs::write(directory.path().join(format!("{}.jsonl", row["id"])), row.to_string()).unwrap();
    }
    expect_success(&mut create_bulk_command("import", &node.api, "docs", directory.path())).await;
    assert_eq!(list_rows(&node.api, "docs").await, json!([first_row, rows[0], rows[1]]));
}

#[tokio::test]
async fn a_write_refuses_an_integer_that_would_lose_digits() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    let body = r#"{"upsert_rows": [{"id": 1, "vector": [1], "hashes": [1, 36893488147419103233]}]}"#;
    let reply = Reply::receive(node.api.create_request(Method::POST, "/v2/namespaces/docs").body(body)).await;
    reply.expect_error(400, "invalid_input", "hashes: the integer 36893488147419103233");
}

#[tokio::test]
async fn parts_arrive_in_any_order_and_the_later_part_wins() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    let send = async |method, suffix: &str, body: Vec<u8>| {
        Reply::receive(
            node.api.create_request(method, &format!("/v1/namespaces/docs/imports{suffix}")).body(body),
        )
        .await
    };
    let import_id = send(Method::POST, "", "{}".into()).await.expect_success()["import_id"].take();
    let put_part =
        async |suffix: &str, body| send(Method::PUT, &format!("/{import_id}/parts/{suffix}"), body).await;
    let commit =
        async || send(Method::POST, &format!("/{import_id}/commit"), r#"{"part_count": 2}"#.into()).await;
    let (json_part, npy_part) =
        (r#"{"upsert_rows": [{"id": 8, "vector": [9, 9], "a": 1}]}"#, encode_rows(&[1.0, 2.0, 3.0, 4.0], 2));

    put_part("1", json_part.into()).await.expect_success();
    put_part("1", json_part.into()).await.expect_success();
    commit().await.expect_error(400, "invalid_input", "part 0 is missing");
    put_part("0", npy_part.clone()).await.expect_error(400, "invalid_input", "first_id");
    put_part("x", npy_part.clone()).await.expect_error(400, "invalid_input", "part_index");
    put_part(&format!("0?first_id={}", u64::MAX), npy_part.clone()).await.expect_error(
        400,
        "invalid_input",
        "overflow",
    );
    put_part("0?first_id=7", npy_part[..npy_part.len() - 1].to_vec()).await.expect_error(
        400,
        "invalid_input",
        "truncated",
    );
    put_part("0?first_id=7", encode_rows(&[1.0], 1)).await.expect_error(400, "invalid_input", "dimension");
    put_part("0?first_id=7", npy_part).await.expect_success();
    let end_export =
        node.api.create_request(Method::DELETE, &format!("/v1/namespaces/docs/exports/{import_id}"));
    assert_eq!(Reply::receive(end_export).await.status, 404);
    commit().await.expect_success();
    wait_until("the import is done", async || {
        send(Method::GET, &format!("/{import_id}"), Vec::new()).await.body["state"] == "done"
    })
    .await;
    assert_eq!(
        list_rows(&node.api, "docs").await,
        json!([{"id": 7, "vector": [1.0, 2.0]}, {"id": 8, "vector": [9.0, 9.0], "a": 1}])
    );
}

#[tokio::test]
async fn metadata_lists_open_jobs_so_that_they_can_be_released() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    let api = &node.api;
    api.upsert_row("docs", 1).await.expect_success();
    for kind in ["import", "export"] {
        let path = format!("/v1/namespaces/docs/{kind}s");
        let list_open_ids = async || {
            api.get_path("/v2/namespaces/docs/metadata").await.expect_success()[format!("open_{kind}_ids")]
                .take()
        };
        let begun =
            Reply::receive(api.create_request(Method::POST, &path).json(&json!({}))).await.expect_success();
        let job_id = &begun[format!("{kind}_id")];
        assert_eq!(list_open_ids().await, json!([job_id]));
        Reply::receive(api.create_request(Method::DELETE, &format!("{path}/{job_id}")))
            .await
            .expect_success();
        assert_eq!(list_open_ids().await, json!([]));
    }
}

#[tokio::test]
async fn options_that_an_import_or_an_export_would_ignore_are_refused() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    let create_schema = |filterable| json!({"note": {"type": "string", "filterable": filterable}});
    let row = json!({"id": 3, "vector": [1, 2], "note": "text"});
    node.api
        .post_body("docs", json!({"upsert_rows": [row], "schema": create_schema(false)}))
        .await
        .expect_success();
    for (route, body, code, cause) in [
        (
            "imports",
            json!({"schema": create_schema(true)}),
            "invalid_input",
            "cannot change to filterable: true",
        ),
        ("exports", json!({"filters": ["id", "Eq", 3]}), "unsupported", "filters"),
    ] {
        let request = node.api.create_request(Method::POST, &format!("/v1/namespaces/docs/{route}"));
        Reply::receive(request.body(body.to_string())).await.expect_error(400, code, cause);
    }
    let path = directory.path().join("rows.jsonl");
    std::fs::write(&path, row.to_string()).unwrap();
    let mut command = create_bulk_command("import", &node.api, "docs", path);
    let message = expect_failure(command.args(["--schema", &create_schema(true).to_string()])).await;
    assert!(message.contains("cannot change to filterable: true"), "{message}");
}
