//! Imports whose result depends on the listings of a bucket.

use super::faults::put_object;
use super::*;
use crate::gateways::start_listing_policy;

async fn put_objects(store: &TestStore, prefix: &str, count: usize) {
    let api = Api::new(&store.get_endpoint());
    for index in 0..count {
        let request = api.create_request(Method::PUT, &format!("/pagevec/{prefix}{index}"));
        Reply::receive(request.body("[1]")).await.expect_success();
    }
}

fn create_import(store: &TestStore, node: &Node) -> Command {
    let mut command = create_bulk_command("import", &node.api, "docs", "s3://pagevec/table/data/");
    allow_bucket_access(command.args(["--format", "jsonl"]), store);
    command
}

#[tokio::test]
async fn an_empty_object_without_an_extension_is_not_a_directory_marker() {
    let store = start_store();
    let (node, endpoint) = (Node::start(&store, &[]).await, store.get_endpoint());
    put_object(&endpoint, "input/000000_0", encode_rows(&create_vectors(), DIMENSION)).await;
    put_object(&endpoint, "input/empty/", Vec::new()).await;
    put_object(&endpoint, "input/score=0.5/", Vec::new()).await;
    let mut command = create_bulk_command("import", &node.api, "docs", "s3://pagevec/input/");
    expect_success(allow_bucket_access(command.args(["--format", "npy", "--first-id", "0"]), &store)).await;
    put_object(&endpoint, "input/000001_0", Vec::new()).await;
    assert!(expect_failure(&mut command).await.contains("000001_0"));
}

#[tokio::test]
async fn an_iceberg_log_is_found_after_any_number_of_manifests() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    put_objects(&store, "table/data/", 1).await;
    put_objects(&store, "table/metadata/snap-", 1000).await;
    put_object(&store.get_endpoint(), "table/metadata/v1.metadata.json", "{}".into()).await;
    assert!(expect_failure(&mut create_import(&store, &node)).await.contains("deleted and overwritten rows"));
}

#[tokio::test]
async fn an_object_is_found_after_any_number_of_similar_keys() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    put_objects(&store, "table/data/shard1/", 100).await;
    put_objects(&store, "table/data/shard1", 1).await;
    expect_success(&mut create_import(&store, &node)).await;
    assert_eq!(node.api.count_rows("docs").await.body["aggregations"]["count"], 101);
}

#[tokio::test]
async fn a_denied_listing_above_the_input_fails_the_import_unless_the_table_check_is_skipped() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    put_object(&store.get_endpoint(), "table/data/day=1/0.csv", "id,vector\n1,[1]".into()).await;
    let create_denied_import = async |namespace: &str, denied_prefix: &'static str| {
        let gateway = start_listing_policy(&store, denied_prefix).await;
        let mut command =
            create_bulk_command("import", &node.api, namespace, "s3://pagevec/table/data/day=1/");
        command
            .args(["--endpoint", &gateway])
            .envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")]);
        command
    };
    for (namespace, denied_prefix) in [
        ("delta", "table/_delta_log/"),
        ("hudi", ".hoodie/"),
        ("iceberg", "table/metadata/"),
        ("spark", "table/data/"),
    ] {
        let mut command = create_denied_import(namespace, denied_prefix).await;
        let message = expect_failure(&mut command).await;
        let url = format!("cannot list s3://pagevec/{}", denied_prefix.trim_end_matches('/'));
        assert!(message.contains(&url) && message.contains("--skip-table-check"), "{message}");
        assert_eq!(node.api.count_rows(namespace).await.status, 404);
        expect_success(command.arg("--skip-table-check")).await;
    }
    put_object(&store.get_endpoint(), "table/_delta_log/0.json", "{}".into()).await;
    let mut command = create_denied_import("visible", "table/data/.hoodie/").await;
    let message = expect_failure(command.arg("--skip-table-check")).await;
    assert!(message.contains("belong to a table"), "{message}");
}

/// The listings fail on symbolic links, because permissions do not restrict root.
#[tokio::test]
async fn a_failed_local_listing_above_the_input_fails_the_import_unless_the_table_check_is_skipped() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    for (namespace, log_name, target) in [
        ("delta", "_delta_log", "_delta_log"),
        ("iceberg", "metadata", "unmounted"),
        ("spark", "data/_spark_metadata", "_spark_metadata"),
    ] {
        let directory = tempfile::tempdir().unwrap();
        let partition = directory.path().join("data/day=1");
        std::fs::create_dir_all(&partition).unwrap();
        std::fs::write(partition.join("0.csv"), "id,vector\n1,[1]").unwrap();
        std::os::unix::fs::symlink(target, directory.path().join(log_name)).unwrap();
        let mut command = create_bulk_command("import", &node.api, namespace, partition);
        let message = expect_failure(&mut command).await;
        assert!(message.contains(log_name) && message.contains("--skip-table-check"), "{message}");
        expect_success(command.arg("--skip-table-check")).await;
    }
}

/// Imports `files` from a local directory and from a bucket, and checks that `expected_ids` are the rows of both.
async fn check_imported_ids(files: &[(&str, &str)], expected_ids: &[u64]) {
    check_import(files, Ok(expected_ids)).await;
}

/// Checks that `files` are refused for exactly `refused_names`, and that the other files have `expected_ids`.
async fn check_refused_files(files: &[(&str, &str)], refused_names: &[&str], expected_ids: &[u64]) {
    check_import(files, Err(refused_names)).await;
    let other_files = Vec::from_iter(files.iter().copied().filter(|(name, _)| !refused_names.contains(name)));
    check_imported_ids(&other_files, expected_ids).await;
}

async fn check_import(files: &[(&str, &str)], expected: Result<&[u64], &[&str]>) {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    for (name, content) in files {
        let path = directory.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, content).unwrap();
        put_object(&store.get_endpoint(), &format!("input/{name}"), content.as_bytes().into()).await;
    }
    for (namespace, location) in [("local", directory.path()), ("remote", Path::new("s3://pagevec/input/"))] {
        let mut command = create_bulk_command("import", &node.api, namespace, location);
        let output = allow_bucket_access(&mut command, &store).output().await.unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.success(), expected.is_ok(), "{message}");
        let Ok(expected_ids) = expected else {
            let names =
                Vec::from_iter(files.iter().map(|(name, _)| *name).filter(|name| message.contains(name)));
            assert_eq!(Err(&names[..]), expected, "{message}");
            continue;
        };
        let rows = list_rows(&node.api, namespace).await;
        let ids = Vec::from_iter(rows.as_array().unwrap().iter().map(|row| row["id"].as_u64().unwrap()));
        assert_eq!(ids, expected_ids, "{namespace}");
    }
}

#[tokio::test]
async fn an_empty_marker_beside_files_with_extensions_is_ignored() {
    check_imported_ids(&[("DONE", ""), ("rows.csv", "id,vector\n1,[1]")], &[1]).await;
}

#[tokio::test]
async fn files_outside_the_log_of_a_streaming_query_are_refused() {
    let format_batch =
        |name| format!("v1\n{}", json!({"path": format!("s3a://moved/day=1/{name}"), "action": "add"}));
    let files = [
        ("day=1/part-1.csv", "id,vector\n1,[1]"),
        ("day=1/part 2.csv", "id,vector\n2,[1]"),
        ("day=1/part-3.csv", "id,vector\n3,[1]"),
        ("_spark_metadata/9.compact", &format_batch("part-1.csv")),
        ("_spark_metadata/10", &format_batch("part%202.csv")),
        ("_spark_metadata/.11.tmp", &format_batch("part-3.csv")),
    ];
    check_refused_files(&files, &["day=1/part-3.csv"], &[1, 2]).await;
}

/// Returns a batch of a streaming log that lists `path` with `size` bytes.
fn format_stream_batch(path: &str, size: usize) -> String {
    format!("v1\n{}", json!({"path": format!("file:///moved/{path}"), "size": size, "action": "add"}))
}

#[tokio::test]
async fn files_of_an_uncommitted_first_batch_are_refused() {
    let files = [("part-1.csv", "id,vector\n1,[1]"), ("_spark_metadata/.0.tmp", "")];
    check_import(&files, Err(&["part-1.csv"])).await;

    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let node = Node::start(&store, &[]).await;
    std::fs::create_dir(directory.path().join("_spark_metadata")).unwrap();
    std::fs::write(directory.path().join(files[0].0), files[0].1).unwrap();
    put_object(&store.get_endpoint(), "input/_spark_metadata/", Vec::new()).await;
    put_object(&store.get_endpoint(), "input/part-1.csv", files[0].1.into()).await;
    for location in [directory.path(), Path::new("s3://pagevec/input")] {
        let mut command = create_bulk_command("import", &node.api, "docs", location);
        let message = expect_failure(allow_bucket_access(&mut command, &store)).await;
        assert!(message.contains("commit log") && message.contains("part-1.csv"), "{message}");
    }
}

#[tokio::test]
async fn a_streamed_file_with_another_size_than_in_the_log_is_refused() {
    let files =
        [("part-1.csv", "id,vector\n1,[1]"), ("_spark_metadata/0", &format_stream_batch("part-1.csv", 21))];
    check_import(&files, Err(&["part-1.csv"])).await;
}

#[tokio::test]
async fn a_missing_streamed_file_fails_the_import_of_each_directory_that_includes_it() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let (node, content) = (Node::start(&store, &[]).await, "id,vector\n1,[1]");
    let logged_paths = ["day=1/a.csv", "day=1%202/b.csv", "day=1%202/lost.csv"];
    let batches = (logged_paths.iter().enumerate())
        .map(|(index, path)| (format!("_spark_metadata/{index}"), format_stream_batch(path, content.len())));
    for (name, text) in
        batches.chain(["day=1/a.csv", "day=1 2/b.csv"].map(|name| (name.into(), content.into())))
    {
        let path = directory.path().join(&name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, &text).unwrap();
        put_object(&store.get_endpoint(), &format!("input/{name}"), text.into()).await;
    }
    for root in [directory.path(), Path::new("s3://pagevec/input")] {
        for (names, is_complete) in [
            (&[""][..], false),
            (&["day=1 2"], false),
            (&["_spark_metadata", "day=1", "day=1 2/b.csv"], false),
            (&["day=1"], true),
            (&["day=1", "day=1 2/b.csv"], true),
        ] {
            let namespace = format!("docs-{}", names.len());
            let mut command = create_bulk_command("import", &node.api, &namespace, root.join(names[0]));
            allow_bucket_access(command.args(names[1..].iter().map(|name| root.join(name))), &store);
            if is_complete {
                expect_success(command.args(["--exclude-column", "day"])).await;
            } else {
                let message = expect_failure(&mut command).await;
                assert!(message.contains("day=1 2/lost.csv") && !message.contains("a.csv"), "{message}");
            }
        }
    }
}

#[tokio::test]
async fn a_logged_file_is_missing_even_if_its_directory_has_no_other() {
    let batch = format_stream_batch("part-0-tid-1-lost.csv", 15);
    for log in [
        ("second/_spark_metadata/0", batch.as_str()),
        ("second/_committed_1", r#"{"added":["part-0-tid-1-lost.csv"]}"#),
    ] {
        check_import(&[("first/a.csv", "id,vector\n1,[1]"), log], Err(&[])).await;
        check_imported_ids(&[("second/part-0-tid-1-lost.csv", "id,vector\n1,[1]"), log], &[1]).await;
    }
}

#[tokio::test]
async fn the_log_applies_to_a_partition_behind_a_symbolic_link() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let (node, get_path) = (Node::start(&store, &[]).await, |name| directory.path().join(name));
    std::fs::create_dir_all(get_path("output/_spark_metadata")).unwrap();
    std::fs::create_dir(get_path("moved")).unwrap();
    std::fs::write(get_path("moved/part-1.csv"), "id,vector\n1,[1]").unwrap();
    std::os::unix::fs::symlink(get_path("moved"), get_path("output/day=1")).unwrap();
    let message =
        expect_failure(&mut create_bulk_command("import", &node.api, "docs", get_path("output"))).await;
    assert!(message.contains("commit log") && message.contains("part-1.csv"), "{message}");
}

#[tokio::test]
async fn overwritten_and_uncommitted_files_of_databricks_jobs_are_refused() {
    let files = [
        ("part-0-tid-1-a.csv", "id,vector\n1,[1]"),
        ("part-0-tid-2-b.csv", "id,vector\n2,[1]"),
        ("part-0-tid-3-c.csv", "id,vector\n3,[1]"),
        ("_committed_1", r#"{"added":["part-0-tid-1-a.csv"],"removed":[]}"#),
        ("_started_2", ""),
        ("_committed_2", r#"{"added":["part-0-tid-2-b.csv"],"removed":["part-0-tid-1-a.csv"]}"#),
        ("_started_3", ""),
    ];
    check_refused_files(&files, &["part-0-tid-1-a.csv", "part-0-tid-3-c.csv"], &[2]).await;
}

#[tokio::test]
async fn the_file_of_a_failed_task_of_a_committed_databricks_job_is_refused() {
    let files = [
        ("day=1/part-0-tid-1-a.csv", "id,vector\n1,[1]"),
        ("day=1/part-0-tid-1-b.csv", "id,vector\n2,[1]"),
        ("day=1/part-0-tid-11-c.csv", "id,vector\n3,[1]"),
        ("day=1/_committed_1", r#"{"added":["part-0-tid-1-b.csv"],"removed":[]}"#),
        // A commit lists only the files of its own directory.
        ("_committed_1", r#"{"added":[],"removed":[]}"#),
    ];
    check_refused_files(&files, &["day=1/part-0-tid-1-a.csv"], &[2, 3]).await;
}

#[tokio::test]
async fn an_export_accepts_a_prefix_with_an_empty_marker() {
    let store = start_store();
    let node = Node::start(&store, &["--role", "query"]).await;
    node.api.upsert_row("docs", 1).await.expect_success();
    put_object(&store.get_endpoint(), "backup/placeholder", Vec::new()).await;
    let mut command = create_bulk_command("export", &node.api, "docs", "s3://pagevec/backup");
    expect_success(allow_bucket_access(&mut command, &store)).await;
}

#[tokio::test]
async fn commit_logs_in_skipped_directories_are_ignored() {
    let content = "id,vector\n2,[1]";
    let files = [
        ("rows.csv", "id,vector\n1,[1]"),
        ("_previous/part-1.csv", content),
        ("_previous/_spark_metadata/0", &format_stream_batch("part-1.csv", content.len())),
        (".snapshot/daily/part-2.csv", content),
        (".snapshot/daily/_committed_7", r#"{"added": ["part-2.csv"]}"#),
    ];
    check_imported_ids(&files, &[1]).await;
}

#[tokio::test]
async fn data_under_a_name_with_an_underscore_is_refused() {
    for (path, name) in [("_misc/old/b.csv", "_misc"), ("vol/_2.csv", "vol/_2.csv")] {
        let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
        let node = Node::start(&store, &[]).await;
        let write_file = async |path: &str, id: u64| {
            let (local_path, content) = (directory.path().join(path), format!("id,vector\n{id},[1]\n"));
            std::fs::create_dir_all(local_path.parent().unwrap()).unwrap();
            std::fs::write(local_path, &content).unwrap();
            put_object(&store.get_endpoint(), &format!("input/{path}"), content.into()).await;
        };
        for (path, id) in [("vol/1.csv", 1), (".old/3.csv", 3), ("_notes/4.txt", 4), ("_SUCCESS", 5)] {
            write_file(path, id).await;
        }
        let mut commands = [("local", directory.path()), ("remote", Path::new("s3://pagevec/input"))]
            .map(|(namespace, location)| create_bulk_command("import", &node.api, namespace, location));
        for command in &mut commands {
            let output = allow_bucket_access(command, &store).output().await.unwrap();
            let message = String::from_utf8_lossy(&output.stderr);
            assert!(output.status.success() && message.matches("skipping").count() == 2, "{message}");
            assert!(message.contains("/.old, ") && message.contains("/_notes, "), "{message}");
        }
        write_file(path, 2).await;
        for command in &mut commands {
            assert!(expect_failure(command).await.contains(&format!("/{name} can hold rows")));
        }
    }
}

#[tokio::test]
async fn doubled_slashes_around_a_prefix_select_the_same_files() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    for (key, id) in [("0.csv", 1), ("_temporary/10.csv", 2)] {
        put_object(&store.get_endpoint(), &format!("input/{key}"), format!("id,vector\n{id},[1]\n").into())
            .await;
    }
    for (name, url) in [("trailing", "s3://pagevec/input//"), ("leading", "s3://pagevec//input/")] {
        expect_success(allow_bucket_access(&mut create_bulk_command("import", &node.api, name, url), &store))
            .await;
        let rows = list_rows(&node.api, name).await;
        assert_eq!((rows.as_array().unwrap().len(), &rows[0]["id"]), (1, &json!(1)));
        let mut command = create_bulk_command("export", &node.api, name, url.replace("input", name));
        expect_success(allow_bucket_access(&mut command, &store)).await;
    }
}

#[tokio::test]
async fn the_content_of_skipped_local_names_does_not_fail_an_import() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let (node, root) = (Node::start(&store, &[]).await, directory.path());
    std::fs::write(root.join("rows.csv"), "id,vector\n1,[1]\n").unwrap();
    std::fs::create_dir_all(root.join("_old/_delta_log")).unwrap();
    std::fs::write(root.join("_old/_delta_log/0.json"), "{}").unwrap();
    for name in [".#notes.txt", "_old/link"] {
        std::os::unix::fs::symlink("missing", root.join(name)).unwrap();
    }
    let mut command = create_bulk_command("import", &node.api, "docs", root);
    expect_success(&mut command).await;
    std::os::unix::fs::symlink("missing", root.join("link.csv")).unwrap();
    assert!(expect_failure(&mut command).await.contains("link.csv"));
}

#[tokio::test]
async fn a_directory_that_the_path_leaves_gives_no_attribute() {
    let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
    let (node, root) = (Node::start(&store, &[]).await, directory.path().join("matter=7"));
    std::fs::create_dir_all(root.join("privileged=no")).unwrap();
    std::fs::write(root.join("rows.csv"), "id,vector\n1,[1]\n").unwrap();
    expect_success(&mut create_bulk_command(
        "import",
        &node.api,
        "docs",
        root.join("privileged=no/./../rows.csv"),
    ))
    .await;
    let rows = list_rows(&node.api, "docs").await;
    assert_eq!((&rows[0]["matter"], &rows[0]["privileged"]), (&json!(7), &Json::Null));
}

#[tokio::test]
#[should_panic(expected = "empty path segment")]
async fn a_skipped_key_with_a_doubled_slash_does_not_fail_an_import() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    for key in ["input/rows.csv", "input/_logs//1.txt"] {
        put_object(&store.get_endpoint(), key, "id,vector\n1,[1]\n".into()).await;
    }
    let mut command = create_bulk_command("import", &node.api, "docs", "s3://pagevec/input/");
    expect_success(allow_bucket_access(&mut command, &store)).await;
}
