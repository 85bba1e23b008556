//! Inputs that look like another one: a complete directory, or a file that an import has already read.

use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};

use super::faults::put_object;
use super::proxy::start_proxy;
use super::*;

#[tokio::test]
async fn an_empty_object_that_can_hide_a_directory_is_refused() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    // This is what MinIO lists beside `input/VOL002/rows.csv`.
    for (key, content) in [("input/VOL001/rows.csv", "id,vector\n1,[1]\n"), ("input/VOL002", "")] {
        put_object(&store.get_endpoint(), key, content.into()).await;
    }
    let mut command = create_bulk_command("import", &node.api, "docs", "s3://pagevec/input");
    let message = expect_failure(allow_bucket_access(&mut command, &store)).await;
    assert!(message.contains("input/VOL002 is an empty object"), "{message}");
}

#[tokio::test]
async fn output_of_spark_without_a_commit_record_is_refused_unless_a_batch_job_wrote_it() {
    let store = start_store();
    let node = Node::start(&store, &[]).await;
    let format_name =
        |index: u32, writer: u32| format!("part-{index:05}-0b5c7a52-6d0e-4c0f-9d55-{writer:012}-c000.json");
    for (directory, writers) in [("stream", [1, 2]), ("batch", [1, 1]), ("marked", [1, 2])] {
        for (index, writer) in (0..).zip(writers) {
            let key = format!("{directory}/day=1/{}", format_name(index, writer));
            put_object(&store.get_endpoint(), &key, format!("[{}]\n", index + 1).into()).await;
        }
    }
    put_object(&store.get_endpoint(), "marked/_SUCCESS", Vec::new()).await;
    let create_import = |namespace: &str, key: &str| {
        let mut command = create_bulk_command("import", &node.api, namespace, format!("s3://pagevec/{key}"));
        allow_bucket_access(&mut command, &store);
        command
    };
    assert!(expect_failure(&mut create_import("stream", "stream")).await.contains("uncommitted output"));
    expect_success(create_import("stream", "stream").arg("--skip-table-check")).await;
    let named_file = format!("stream/day=1/{}", format_name(0, 1));
    for (namespace, key) in [("batch", "batch"), ("marked", "marked/day=1"), ("named", &named_file)] {
        expect_success(&mut create_import(namespace, key)).await;
    }
}

#[tokio::test]
async fn a_committed_import_is_resumed_only_if_a_file_with_a_preserved_time_has_its_rows() {
    let run_commands = async |second_tag: &str| {
        let (store, directory) = (start_store(), tempfile::tempdir().unwrap());
        // Without an indexer, the first import stays unpublished.
        let node = Node::start(&store, &["--role", "query"]).await;
        let path = directory.path().join("rows.csv");
        let create_import = |api: &Api, tag: &str| {
            std::fs::write(&path, format!("id,vector,tag\n1,[1],N\n2,[2],{tag}\n")).unwrap();
            std::fs::File::open(&path).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
            let mut command = create_bulk_command("import", api, "docs", &path);
            command.args(["--no-discovery", "--part-size=1", "--concurrency=1"]).spawn().unwrap()
        };
        let mut first = create_import(&node.api, "N");
        let line = BufReader::new(first.stdout.take().unwrap()).lines().next_line().await.unwrap();
        assert!(line.unwrap().starts_with("uploaded 2 rows"));
        first.kill().await.unwrap();

        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let proxy = start_proxy(&node.api, move |request| {
            let sender = sender.clone();
            async move {
                let path = request.path.clone();
                let response = request.forward().await;
                drop(sender.send(path));
                response
            }
        })
        .await;
        let mut second = create_import(&proxy, second_tag);
        // The command has finished its comparison once it polls the state.
        let mut poll_count = 0;
        while poll_count < 5 {
            let path = tokio::time::timeout(TIMEOUT, receiver.recv()).await.unwrap().unwrap();
            poll_count += usize::from(path.ends_with("/imports/1"));
        }
        let _indexer = Node::start(&store, &["--role", "indexer"]).await;
        assert!(tokio::time::timeout(TIMEOUT, second.wait()).await.unwrap().unwrap().success());
        assert_eq!(list_rows(&node.api, "docs").await[1]["tag"], second_tag);
        let mut message = String::new();
        second.stderr.unwrap().read_to_string(&mut message).await.unwrap();
        assert_eq!(message.contains("starting again"), second_tag != "N", "{message}");
    };
    tokio::join!(run_commands("N"), run_commands("Y"));
}
