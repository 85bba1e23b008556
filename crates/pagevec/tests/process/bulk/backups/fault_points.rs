//! Fails each request and each file operation of a backup in turn, and fills its disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use axum::http::StatusCode;
use futures::StreamExt;

use super::*;
use crate::bulk::proxy::start_proxy;
use crate::gateways::{create_error, start_store_proxy};

const PARALLEL_FAULT_COUNT: usize = 8;

/// A backup, and a cluster that has changed since: it has new rows, a new snapshot and a purge, and lacks a namespace.
struct Scenario {
    source: Deployment,
    directory: TempDir,
    old_content: BTreeMap<String, Json>,
    new_content: BTreeMap<String, Json>,
}

impl Scenario {
    async fn start_scenario() -> Self {
        let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
        for namespace in ["docs", "deleted"] {
            source.write_rows(namespace, json!({"upsert_rows": create_secret_rows(0..4)})).await;
        }
        run_backup(&source, &directory).await;
        let old_content = source.read_content().await;
        source.delete_namespace("deleted").await;
        source.write_rows("docs", json!({"deletes": [0], "upsert_rows": create_rows(4..6)})).await;
        source.create_snapshot("hold").await;
        source.write_rows("docs", json!({"deletes": [4], "upsert_rows": create_rows(6..8)})).await;
        source.send_request(Method::POST, "/v1/namespaces/docs/purge", json!({})).await;
        Self { new_content: source.read_content().await, source, directory, old_content }
    }

    /// Checks the files that a command with a fault has left.
    async fn check_interrupted_backup(&self, directory: &TempDir, has_succeeded: bool) {
        let files = read_files(directory.path());
        if has_succeeded {
            self.check_complete_backup(directory).await;
        } else if files.keys().any(|name| name == "00000002-namespaces.index-copy") {
            let content = restore_content(directory).await;
            for name in self.old_content.keys() {
                let versions = [self.old_content.get(name), self.new_content.get(name)];
                assert!(versions.contains(&content.get(name)), "{name} has the content of no backup");
            }
        } else {
            let mut old_files =
                read_files(self.directory.path()).into_iter().filter(|(name, _)| name != "catalog");
            assert!(old_files.all(|(name, content)| files.get(&name) == Some(&content)));
        }
    }

    async fn check_complete_backup(&self, directory: &TempDir) {
        assert!(!has_secret(directory.path()));
        assert!(restore_content(directory).await == self.new_content);
    }

    async fn check_local_outcome(&self, directory: &TempDir, has_succeeded: bool) {
        self.check_interrupted_backup(directory, has_succeeded).await;
        if !has_succeeded {
            run_backup(&self.source, directory).await;
            self.check_complete_backup(directory).await;
        }
    }
}

/// Calls `inject_fault` with each index until it returns that the command has no such operation. Returns their number.
async fn enumerate_faults(inject_fault: impl AsyncFn(usize) -> bool) -> usize {
    let outcomes = futures::stream::iter(0..).map(|index| inject_fault(index)).buffered(PARALLEL_FAULT_COUNT);
    outcomes.take_while(|&has_fault| std::future::ready(has_fault)).count().await
}

#[tokio::test]
async fn a_backup_survives_an_outage_of_the_cluster_after_each_request() {
    let scenario = Scenario::start_scenario().await;
    let fault_count = enumerate_faults(async |fault_index| {
        let (directory, request_count) = (copy_directory(&scenario.directory), Arc::new(AtomicUsize::new(0)));
        let counter = request_count.clone();
        let proxy = start_proxy(&scenario.source.node.api, move |request| {
            let request_index = counter.fetch_add(1, Ordering::SeqCst);
            async move {
                // The first failing request takes effect.
                let response =
                    if request_index <= fault_index { Some(request.forward().await) } else { None };
                response
                    .filter(|_| request_index < fault_index)
                    .unwrap_or((StatusCode::BAD_GATEWAY, Default::default()))
            }
        })
        .await;
        let mut command = create_direct_command(&proxy, "backup", &directory);
        let status = command.args(["--retry-timeout", "0s"]).output().await.unwrap().status;
        scenario.check_local_outcome(&directory, status.success()).await;
        request_count.load(Ordering::SeqCst) > fault_index
    })
    .await;
    assert!(fault_count >= 15, "{fault_count}");
}

#[tokio::test]
async fn a_backup_survives_the_failure_of_each_request_to_its_bucket() {
    let scenario = Scenario::start_scenario().await;
    let download_files = async |store: &TestStore| {
        let directory = create_directory();
        for (name, content) in read_objects(store).await {
            std::fs::write(directory.path().join(name), content).unwrap();
        }
        directory
    };
    let fault_count = enumerate_faults(async |fault_index| {
        let (store, request_count) = (start_store(), Arc::new(AtomicUsize::new(0)));
        let files = read_files(scenario.directory.path()).into_iter();
        write_objects(&store, files.map(|(name, content)| (name, content.into())).collect()).await;
        let counter = request_count.clone();
        let endpoint = start_store_proxy(&store, async move |request| {
            // The client repeats no denied request.
            match counter.fetch_add(1, Ordering::SeqCst) == fault_index {
                true => create_error(StatusCode::FORBIDDEN, "AccessDenied"),
                false => request.forward_to_store().await,
            }
        })
        .await;
        let mut command = scenario.source.create_command("backup", BUCKET_URL);
        let status = command.envs(BUCKET_KEYS).args(["--endpoint", &endpoint]).output().await.unwrap().status;
        let has_fault = request_count.load(Ordering::SeqCst) > fault_index;
        scenario.check_interrupted_backup(&download_files(&store).await, status.success()).await;
        if !status.success() {
            expect_success(&mut command).await;
            scenario.check_complete_backup(&download_files(&store).await).await;
        }
        has_fault
    })
    .await;
    assert!(fault_count >= 15, "{fault_count}");
}

/// The compiled `file_faults.c`.
struct FaultLibrary(TempDir);

impl FaultLibrary {
    async fn compile_library() -> Self {
        let directory = create_directory();
        let source_path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/process/bulk/backups/file_faults.c");
        let mut command = Command::new("cc");
        command.args(["-shared", "-fPIC", source_path, "-ldl", "-o"]).arg(directory.path().join("faults.so"));
        expect_success(&mut command).await;
        Self(directory)
    }

    fn create_backup(
        &self,
        source: &Deployment,
        directory: &TempDir,
        variable: &str,
        value: usize,
    ) -> Command {
        let path = directory.path().canonicalize().unwrap();
        let mut command = source.create_command("backup", &path);
        command.env("LD_PRELOAD", self.0.path().join("faults.so")).env("FAULT_DIRECTORY", path);
        command.env(variable, value.to_string());
        command
    }
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn a_backup_survives_the_failure_of_each_file_operation() {
    let (scenario, library) = tokio::join!(Scenario::start_scenario(), FaultLibrary::compile_library());
    let fault_count = enumerate_faults(async |fault_index| {
        let directory = copy_directory(&scenario.directory);
        let mut command = library.create_backup(&scenario.source, &directory, "FAULT_INDEX", fault_index);
        let output = command.output().await.unwrap();
        scenario.check_local_outcome(&directory, output.status.success()).await;
        String::from_utf8_lossy(&output.stderr).contains("injected a fault")
    })
    .await;
    assert!(fault_count >= 40, "{fault_count}");
}

#[tokio::test]
#[cfg(target_os = "linux")]
async fn the_packs_of_a_failed_backup_yield_their_space_only_when_it_is_needed() {
    let (source, directory) = (Deployment::start_query_node(start_store()).await, create_directory());
    let library = FaultLibrary::compile_library().await;
    let create_backup = |free_bytes: usize| {
        let used_bytes: usize = read_files(directory.path()).values().map(Vec::len).sum();
        library.create_backup(&source, &directory, "FAULT_CAPACITY", used_bytes + free_bytes)
    };
    let store_pending_pack = async |ids| {
        source.write_rows("large", json!({"upsert_rows": create_rows(ids)})).await;
        expect_failure(&mut create_failing_backup(&source, &directory).await).await;
    };
    // Only the second pack of `large` does not fit.
    store_pending_pack(0..500).await;
    let packs = list_packs(&directory);
    source.write_rows("large", json!({"upsert_rows": create_rows(500..1500)})).await;
    let message = expect_failure(&mut create_backup(20_000)).await;
    assert!(message.contains("large: cannot write") && list_packs(&directory) == packs, "{message}");
    assert_eq!(read_files(directory.path()).len(), 5);

    // A smaller namespace takes precedence.
    source.write_rows("docs", json!({"upsert_rows": create_rows(0..100)})).await;
    let output = create_backup(20_000).output().await.unwrap();
    assert!(!output.status.success() && String::from_utf8_lossy(&output.stdout).contains("docs: 100 rows"));

    // The pending pack has no row of the namespace that replaces `large`.
    store_pending_pack(0..1).await;
    source.delete_namespace("large").await;
    source.write_rows("large", json!({"upsert_rows": create_rows(2000..2100)})).await;
    expect_success(&mut create_backup(20_000)).await;

    // Not even the catalog fits.
    store_pending_pack(0..500).await;
    source.delete_namespace("large").await;
    expect_success(&mut create_backup(0)).await;
    assert!(restore_content(&directory).await == source.read_content().await);
}
