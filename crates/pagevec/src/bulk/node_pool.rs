//! Spreads the idempotent requests of a job over the cluster, and repeats them when a node fails.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use pagevec_cluster::Role;
use parking_lot::Mutex;
use reqwest::Url;
use tokio::time::Instant;

use crate::client::{Client, ClientArguments, ResponseError};
use crate::wire::Status;

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// Ends a request to a node that is paused or cut off.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(120);
/// How long a node is avoided after it has failed.
const AVOIDANCE_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// Flags that `import` and `export` share.
#[derive(Clone, Debug, clap::Args)]
pub struct TransferArguments {
    #[command(flatten)]
    pub client: ClientArguments,
    /// Name of the namespace
    #[arg(long, value_name = "NAME")]
    pub namespace: String,
    /// Parts in transfer at a time
    #[arg(long, value_name = "COUNT", default_value = "8")]
    pub concurrency: NonZeroUsize,
    /// Send every request to --url, instead of to the cluster's indexers
    #[arg(long)]
    pub no_discovery: bool,
    /// Time for which a failing request is repeated
    #[arg(long, value_name = "DURATION", default_value = "5m")]
    pub retry_timeout: humantime::Duration,
}

struct PoolNode {
    client: Client,
    /// Indexers are preferred, which keeps bulk traffic away from the query nodes.
    is_indexer: bool,
    avoided_until: Mutex<Instant>,
}

/// The reachable nodes of one cluster.
#[derive(Clone)]
pub struct NodePool {
    nodes: Arc<[PoolNode]>,
    request_count: Arc<AtomicUsize>,
    retry_timeout: Duration,
}

impl NodePool {
    /// Fails at once if `--url` is unreachable. Uses only `--url` if the key may not list the members, or if
    /// their addresses are unreachable from here, as behind a load balancer.
    pub async fn connect(arguments: &TransferArguments) -> anyhow::Result<Self> {
        pagevec_node::check_namespace_name(&arguments.namespace)?;
        let client = Client::new(&arguments.client)?;
        let members = match client.get_json::<Status>("/v1/status?page_size=1").await {
            Ok(status) if !arguments.no_discovery => status.members,
            Err(error) if !error.is::<ResponseError>() => return Err(error),
            _ => Vec::new(),
        };
        let url = &arguments.client.url;
        let probes = members.iter().map(async |member| {
            let member_url = Url::parse(&format!("{}://{}", url.scheme(), member.http_address)).ok()?;
            // The loopback address of a remote machine would name a different server here.
            let client =
                (is_loopback(url) || !is_loopback(&member_url)).then(|| client.with_url(member_url))?;
            let is_healthy =
                tokio::time::timeout(PROBE_TIMEOUT, client.probe_path("/healthz")).await.ok()?.ok()?;
            is_healthy.then_some((client, member.role.includes(Role::Indexer)))
        });
        let discovered = join_all(probes).await.into_iter().flatten().chain([(client.clone(), false)]);
        let nodes = discovered.map(|(client, is_indexer)| PoolNode {
            client,
            is_indexer,
            avoided_until: Instant::now().into(),
        });
        Ok(Self {
            nodes: nodes.collect(),
            request_count: Arc::default(),
            retry_timeout: arguments.retry_timeout.into(),
        })
    }

    /// Rotates over the best class of nodes: those not avoided, and among them the indexers.
    fn choose_node(&self) -> &PoolNode {
        let now = Instant::now();
        let ranks: Vec<_> =
            self.nodes.iter().map(|node| (*node.avoided_until.lock() <= now, node.is_indexer)).collect();
        let best_rank = ranks.iter().max().filter(|rank| rank.0);
        let ranked_nodes = self.nodes.iter().zip(&ranks);
        let candidates: Vec<_> =
            ranked_nodes.filter(|(_, rank)| best_rank.is_none_or(|best| best == *rank)).collect();
        candidates[self.request_count.fetch_add(1, Ordering::Relaxed) % candidates.len()].0
    }

    /// Calls `send` with one node after another until it succeeds, is refused as invalid, or times out.
    pub async fn send_request<T, F: Future<Output = anyhow::Result<T>>>(
        &self,
        send: impl Fn(Client) -> F,
    ) -> anyhow::Result<T> {
        let mut first_failure_time = None;
        loop {
            let node = self.choose_node();
            let outcome = tokio::time::timeout(ATTEMPT_TIMEOUT, send(node.client.clone())).await;
            match outcome.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Err(error)
                    if !is_refusal(&error)
                        && first_failure_time.get_or_insert_with(Instant::now).elapsed()
                            < self.retry_timeout =>
                {
                    *node.avoided_until.lock() = Instant::now() + AVOIDANCE_INTERVAL;
                    tokio::time::sleep(RETRY_DELAY.mul_f64(rand::random_range(1.0..2.0))).await;
                }
                outcome => return outcome,
            }
        }
    }

    pub async fn get_json<T: serde::de::DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        self.send_request(async |client| client.get_json(path).await).await
    }

    pub async fn post_json<T: serde::de::DeserializeOwned>(
        &self,
        path: &str,
        body: &impl serde::Serialize,
    ) -> anyhow::Result<T> {
        self.send_request(async |client| client.send_json(reqwest::Method::POST, path, body).await).await
    }

    /// Makes one attempt to end a job. If it fails, the job expires later.
    pub async fn release_job(&self, path: &str) {
        let request =
            self.choose_node().client.send_bytes(reqwest::Method::DELETE, path, bytes::Bytes::new());
        if let Ok(Err(error)) = tokio::time::timeout(ATTEMPT_TIMEOUT, request).await {
            eprintln!("warning: cannot release {path}, which will expire instead: {error:#}");
        }
    }
}

/// Whether a node has answered that the request cannot succeed.
pub fn is_refusal(error: &anyhow::Error) -> bool {
    error
        .downcast_ref()
        .is_some_and(|error: &ResponseError| error.status < 500 && ![408, 429].contains(&error.status))
}

pub fn is_not_found(error: &anyhow::Error) -> bool {
    has_status(error, 404)
}

pub fn has_status(error: &anyhow::Error, status: u16) -> bool {
    error.downcast_ref().is_some_and(|error: &ResponseError| error.status == status)
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: std::net::IpAddr| address.is_loopback())
}
