//! A test store, query nodes and an indexer, each a child process that runs this executable.

use std::path::Path;
use std::process::{ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::{join_all, select_all, try_join_all};
use reqwest::Url;
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncBufReadExt, BufReader};
use tokio::process::{Child, ChildStdin, Command};

use super::process::LISTENING_PREFIX;
use crate::client::{Client, ClientArguments};
use crate::output::eprint_line;

const READY_TIMEOUT: Duration = Duration::from_secs(600);
const READY_POLL_INTERVAL: Duration = Duration::from_millis(25);
const STOP_TIMEOUT: Duration = Duration::from_secs(10);
/// Variables that describe another deployment. Every other `PAGEVEC_*` variable reaches the nodes.
const IGNORED_VARIABLES: [&str; 9] = [
    "AWS_SESSION_TOKEN",
    "PAGEVEC_AMBIENT_CREDENTIALS",
    "PAGEVEC_API_KEY",
    "PAGEVEC_API_KEYS_FILE",
    "PAGEVEC_TLS_CERTIFICATE",
    "PAGEVEC_TLS_KEY",
    "PAGEVEC_RPC_LISTEN",
    "PAGEVEC_ADVERTISE_HOST",
    "PAGEVEC_DRAIN_DELAY",
];

/// Flags that `dev` and `demo` share.
#[derive(Debug, clap::Args)]
pub struct LocalClusterArguments {
    /// Number of query nodes
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    pub query_nodes: u16,
    /// Latency and rate limits of the test store
    #[arg(long, default_value = "brief", value_parser = ["brief", "tail", "s3", "instant"])]
    pub profile: String,
}

/// A child process that listens on `url`.
pub struct Process {
    pub name: String,
    pub url: Url,
    pub id: u32,
    child: Child,
    /// The child exits when this pipe closes, which also happens when this process is killed.
    _stdin: Option<ChildStdin>,
}

impl Process {
    async fn start(name: String, mut command: Command) -> anyhow::Result<Self> {
        command.arg("--exit-with-stdin").stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        // Ctrl-C then reaches only the parent, which stops the nodes before their store.
        command.process_group(0);
        let mut child = command.spawn().with_context(|| format!("cannot start the {name}"))?;
        let (id, stdin) = (child.id().context("the child has no process id")?, child.stdin.take());
        let mut lines = BufReader::new(child.stdout.take().context("the child has no stdout")?).lines();
        while let Some(line) = lines.next_line().await? {
            if let Some(url) = line.strip_prefix(LISTENING_PREFIX) {
                return Ok(Self { name, url: url.parse()?, id, child, _stdin: stdin });
            }
        }
        bail!("the {name} failed to start ({})", child.wait().await?)
    }

    /// Returns a client of this process.
    pub fn create_client(&self) -> anyhow::Result<Client> {
        Client::new(&ClientArguments { url: self.url.clone(), api_key: None, ca_certificate: None })
    }

    async fn wait_until_ready(&self) -> anyhow::Result<()> {
        let client = self.create_client()?;
        while !client.probe_path("/readyz").await.with_context(|| format!("the {} exited", self.name))? {
            tokio::time::sleep(READY_POLL_INTERVAL).await;
        }
        Ok(())
    }

    async fn stop(mut self) {
        if let Some(id) = self.child.id().and_then(|id| Pid::from_raw(id.cast_signed())) {
            // If the signal fails, the timeout below ends the child.
            let _ = kill_process(id, Signal::TERM);
        }
        if tokio::time::timeout(STOP_TIMEOUT, self.child.wait()).await.is_err() {
            eprint_line!("killing the {}, which did not stop within {STOP_TIMEOUT:?}", self.name);
        }
    }
}

/// The processes of a local cluster. Dropping it kills them.
pub struct LocalCluster {
    /// The query nodes, then the indexer.
    pub nodes: Vec<Process>,
    pub store: Process,
}

impl LocalCluster {
    /// Starts the processes and waits until every node is ready. The query nodes listen on consecutive
    /// ports from `first_port`, or on free ports if it is 0. Without `data_directory`, the store is temporary.
    pub async fn start(
        arguments: &LocalClusterArguments,
        first_port: u16,
        data_directory: Option<&Path>,
    ) -> anyhow::Result<Self> {
        let query_node_count = arguments.query_nodes;
        anyhow::ensure!(
            first_port.checked_add(query_node_count - 1).is_some(),
            "--port {first_port} leaves no room for {query_node_count} query nodes"
        );
        let executable = std::env::current_exe().context("cannot find the path of this executable")?;
        let mut command = Command::new(&executable);
        command.args(["test-store", "--listen", "127.0.0.1:0", "--profile", &arguments.profile]);
        if let Some(path) = data_directory {
            command.arg("--data-dir").arg(path);
        }
        let store = Process::start("store".to_owned(), command).await?;

        // The indexer gets a quarter of the machine's memory, and the query nodes share another.
        let memory_share_bytes = pagevec_node::ProcessUsage::read_current().memory_limit_bytes / 4;
        let start_node = |name: String, role: &str, port: u16, memory_bytes: u64| {
            let mut command = Command::new(&executable);
            command.args([
                "serve",
                "--store",
                "s3://pagevec/dev",
                "--endpoint",
                store.url.as_str().trim_end_matches('/'),
            ]);
            command.args(["--role", role, "--listen", &format!("127.0.0.1:{port}")]);
            command.envs([("AWS_ACCESS_KEY_ID", "test"), ("AWS_SECRET_ACCESS_KEY", "test")]);
            for name in IGNORED_VARIABLES {
                command.env_remove(name);
            }
            for (name, value) in
                [("PAGEVEC_MEMORY", memory_bytes.to_string()), ("PAGEVEC_LOG", "warn".to_owned())]
            {
                if std::env::var_os(name).is_none() {
                    command.env(name, value);
                }
            }
            Process::start(name, command)
        };
        let query_nodes = (0..query_node_count).map(|index| {
            let port = if first_port == 0 { 0 } else { first_port + index };
            start_node(
                format!("query node {index}"),
                "query",
                port,
                memory_share_bytes / u64::from(query_node_count),
            )
        });
        let indexer = start_node("indexer".to_owned(), "indexer", 0, memory_share_bytes);
        let nodes = try_join_all(query_nodes.chain([indexer])).await?;
        tokio::time::timeout(READY_TIMEOUT, try_join_all(nodes.iter().map(Process::wait_until_ready)))
            .await
            .with_context(|| format!("the nodes were not ready after {READY_TIMEOUT:?}"))??;
        Ok(Self { nodes, store })
    }

    /// Reports each node that exits, and returns once the store has exited.
    pub async fn supervise_processes(&mut self) -> std::io::Result<ExitStatus> {
        loop {
            let processes = self.nodes.iter_mut().chain([&mut self.store]);
            let (status, index, _) =
                select_all(processes.map(|process| Box::pin(process.child.wait()))).await;
            if index == self.nodes.len() {
                return status;
            }
            eprint_line!(
                "the {} exited ({}); the other processes continue",
                self.nodes.remove(index).name,
                status?
            );
        }
    }

    /// Stops the nodes, then the store.
    pub async fn stop(self) {
        join_all(self.nodes.into_iter().map(Process::stop)).await;
        self.store.stop().await;
    }
}
