//! `dev`, `demo`, `status`, and startup errors.

use std::path::Path;
use std::process::Stdio;

use clap::CommandFactory;
use rustix::process::Signal;
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::Child;

use crate::support::{
    Api, TIMEOUT, create_command, create_serve_command, expect_failure, send_signal, start_store, wait_until,
};

/// Returns the process, and clients of its two query nodes, its indexer and its store.
async fn start_dev(data_directory: &Path) -> (Child, Vec<Api>) {
    let mut command = create_command();
    command
        .args(["dev", "--port", "0", "--query-nodes", "2", "--profile", "instant", "--data-dir"])
        .arg(data_directory);
    let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let mut apis = Vec::new();
    loop {
        let line =
            tokio::time::timeout(TIMEOUT, lines.next_line()).await.unwrap().unwrap().expect("dev exited");
        if line.starts_with("ready") {
            return (child, apis);
        }
        apis.extend(line.split_whitespace().filter(|word| word.starts_with("http://")).map(Api::new));
    }
}

#[tokio::test]
async fn dev_keeps_its_data_and_leaves_no_process() {
    let directory = tempfile::tempdir().unwrap();
    for (signal, row_count) in [(Signal::KILL, 1), (Signal::INT, 2)] {
        let (mut child, apis) = start_dev(directory.path()).await;
        assert_eq!(apis.len(), 4);
        apis[0].upsert_row("docs", row_count).await.expect_success();
        assert_eq!(apis[1].count_rows("docs").await.expect_success()["aggregations"]["count"], row_count);

        let output = create_command().args(["status", "--url", &apis[1].url]).output().await.unwrap();
        let tables = String::from_utf8(output.stdout).unwrap();
        assert!(["indexer", "query", "docs", "BACKLOG"].iter().all(|word| tables.contains(word)), "{tables}");

        send_signal(&child, signal);
        assert_eq!(child.wait().await.unwrap().success(), signal == Signal::INT);
        for api in &apis {
            wait_until("the children of dev have exited", async || !api.is_listening().await).await;
        }
    }
}

#[tokio::test]
async fn demo_reports_recall() {
    let mut command = create_command();
    let output = command
        .args(["demo", "--rows", "5000", "--queries", "100", "--profile", "instant"])
        .output()
        .await
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    let report = String::from_utf8(output.stdout).unwrap();
    let recall = report.split_whitespace().skip_while(|word| *word != "recall@10").nth(1).unwrap();
    assert!(recall.parse::<f64>().unwrap() >= 0.95 && report.contains("p99"), "{report}");
}

#[tokio::test]
async fn startup_errors_name_their_cause() {
    let store = start_store();
    let occupied = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = occupied.local_addr().unwrap();
    let error = expect_failure(&mut create_serve_command(&store, &["--listen", &address.to_string()])).await;
    assert!(error.contains(&format!("cannot listen on {address}")), "{error}");
    let error = expect_failure(create_command().args([
        "dev",
        "--query-nodes",
        "1",
        "--port",
        &address.port().to_string(),
    ]))
    .await;
    assert!(error.contains(&format!("cannot listen on {address}")), "{error}");
    let error = expect_failure(&mut create_serve_command(&store, &["--api-key", "short"])).await;
    assert!(error.contains("at least 16"), "{error}");
}

#[test]
fn every_serve_flag_has_a_variable_and_is_documented() {
    let manual = include_str!("../../../../docs/cli.md");
    let command = pagevec::cli::Command::command();
    for argument in
        command.find_subcommand("serve").unwrap().get_arguments().filter(|argument| !argument.is_hide_set())
    {
        let name = argument.get_long().unwrap();
        let variable = format!("PAGEVEC_{}", name.to_uppercase().replace('-', "_"));
        assert_eq!(argument.get_env().and_then(|name| name.to_str()), Some(variable.as_str()));
        assert!(manual.contains(&format!("`--{name}`")), "docs/cli.md lacks --{name}");
    }
}
