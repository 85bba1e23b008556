//! Spreads the idempotent requests of a job over the cluster, and repeats them when a node fails.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pagevec_cluster::{PROTOCOL_VERSION, Role};
use parking_lot::Mutex;
use reqwest::{Method, Url};
use serde::de::{DeserializeOwned, IgnoredAny};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;

use super::transfer_window::TransferWindow;
use crate::client::{Client, ClientArguments, NodeIdentity, READ_TIMEOUT, ResponseError};
use crate::http::escape_namespace;
use crate::output::eprint_line;
use crate::wire::{MemberStatus, NodeList, Status};

const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const MEMBERSHIP_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the attempts to end a job after its command has failed or finished.
pub const CLEANUP_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a node is avoided after it has failed.
const AVOIDANCE_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// The uploads to an indexer take at most this fraction of its memory. It holds each part up to three times.
const UPLOAD_MEMORY_DIVISOR: u64 = 4;

/// Flags that `import` and `export` share.
#[derive(Clone, Debug, clap::Args)]
pub struct TransferArguments {
    #[command(flatten)]
    pub pool: PoolArguments,
    /// Name of the namespace
    #[arg(long, value_name = "NAME")]
    pub namespace: String,
    /// Parts in transfer at a time
    #[arg(long, value_name = "COUNT", default_value = "8")]
    pub concurrency: NonZeroUsize,
}

/// Flags that select the nodes of a bulk command.
#[derive(Clone, Debug, clap::Args)]
pub struct PoolArguments {
    #[command(flatten)]
    pub client: ClientArguments,
    /// Send every request to --url, instead of to the cluster's indexers
    #[arg(long)]
    pub no_discovery: bool,
    /// Time for which a failing request is repeated
    #[arg(long, value_name = "DURATION", default_value = "5m")]
    pub retry_timeout: humantime::Duration,
}

impl TransferArguments {
    pub fn format_namespace_path(&self) -> String {
        format_namespace_path(&self.namespace)
    }
}

pub fn format_namespace_path(namespace: &str) -> String {
    format!("/v1/namespaces/{}", escape_namespace(namespace))
}

/// Limits the bytes of the concurrent uploads to one node. A larger upload runs alone.
struct UploadLimit {
    max_bytes: u32,
    semaphore: Semaphore,
}

impl UploadLimit {
    fn new(memory_bytes: u64) -> Self {
        let max_bytes = u32::try_from(memory_bytes / UPLOAD_MEMORY_DIVISOR).unwrap_or(u32::MAX);
        Self { max_bytes, semaphore: Semaphore::new(max_bytes as usize) }
    }
}

struct PoolNode {
    client: Client,
    /// `None` for `--url`, which is trusted without verification.
    id: Mutex<Option<String>>,
    /// That of the node which was first verified at this address.
    bucket_id: Option<String>,
    /// Indexers are preferred, which keeps bulk traffic away from the query nodes.
    is_indexer: bool,
    avoided_until: Mutex<Instant>,
    upload_limit: Option<UploadLimit>,
}

impl PoolNode {
    fn new(client: Client, id: Option<String>, is_indexer: bool) -> Self {
        Self {
            client,
            id: id.into(),
            bucket_id: None,
            is_indexer,
            avoided_until: Instant::now().into(),
            upload_limit: None,
        }
    }

    async fn acquire_upload_permit(&self, byte_count: usize) -> Option<SemaphorePermit<'_>> {
        let limit = self.upload_limit.as_ref().filter(|_| byte_count > 0)?;
        limit.semaphore.acquire_many(byte_count.min(limit.max_bytes as usize) as u32).await.ok()
    }

    /// An advertised address can lead to another cluster: behind a forwarded port, in an overlapping private
    /// network, or once the address is reused.
    async fn verify_identity(&self) -> bool {
        let expected = self.id.lock().clone();
        expected.is_none() || self.probe_identity().await.map(|identity| identity.node_id) == expected
    }

    async fn probe_identity(&self) -> Option<NodeIdentity> {
        tokio::time::timeout(PROBE_TIMEOUT, self.client.get_node_identity()).await.ok()?.ok()
    }

    fn record_failure(&self) {
        *self.avoided_until.lock() = Instant::now() + AVOIDANCE_INTERVAL;
    }
}

/// Returns those `members` that answer a call of the node of `client`, which proves that they use its bucket. The
/// heartbeat of a member does not, because a copy of the bucket has it too.
async fn select_connected_members(client: &Client, mut members: Vec<MemberStatus>) -> Vec<MemberStatus> {
    let ids = list_connected_ids(client).await;
    members.retain(|member| ids.contains(&member.id));
    members
}

async fn list_connected_ids(client: &Client) -> Vec<String> {
    let nodes = client.get_json::<NodeList>("/v1/nodes").await.map_or(Vec::new(), |list| list.nodes);
    nodes.into_iter().map(|node| node.id).collect()
}

/// The reachable nodes of one cluster.
#[derive(Clone)]
pub struct NodePool {
    /// The first is `--url`.
    nodes: Arc<[PoolNode]>,
    upload_window: Arc<TransferWindow>,
    request_count: Arc<AtomicUsize>,
    retry_timeout: Duration,
    /// Whether `--url` was known to be a standby when the command began.
    is_standby: bool,
    /// The release of `--url`, if that was known to have another protocol version.
    other_release: Option<String>,
}

impl NodePool {
    /// Checks the name of the namespace, and calls [`Self::connect_to_cluster`].
    pub async fn connect(arguments: &TransferArguments) -> anyhow::Result<Self> {
        pagevec_node::check_namespace_name(&arguments.namespace)?;
        Self::connect_to_cluster(&arguments.pool).await
    }

    /// Fails at once if `--url` is unreachable. Uses only `--url` if the key may not list the members, or if
    /// their addresses are unreachable from here, as behind a load balancer.
    pub async fn connect_to_cluster(arguments: &PoolArguments) -> anyhow::Result<Self> {
        let client = Client::new(&arguments.client)?.limit_retries(arguments.retry_timeout.into());
        let status = client.get_json::<Status>("/v1/status?page_size=1").await;
        let is_standby = status.as_ref().is_ok_and(|status| status.is_standby);
        let other_status = status.as_ref().ok().filter(|status| status.protocol_version != PROTOCOL_VERSION);
        let other_release = other_status.map(|status| status.version.clone());
        let members = match status {
            Ok(status) if !arguments.no_discovery => select_connected_members(&client, status.members).await,
            Err(error) if !error.is::<ResponseError>() => return Err(error),
            _ => Vec::new(),
        };
        let url = &arguments.client.url;
        let probes = members.iter().map(async |member| {
            let member_url = Url::parse(&format!("{}://{}", url.scheme(), member.http_address)).ok()?;
            // The loopback address of a remote machine would name a different server here.
            let client =
                (is_loopback(url) || !is_loopback(&member_url)).then(|| client.with_url(member_url))?;
            let node = PoolNode::new(client, Some(member.id.clone()), member.role.includes(Role::Indexer));
            let NodeIdentity { node_id, bucket_id } = node.probe_identity().await?;
            let upload_limit = node.is_indexer.then(|| UploadLimit::new(member.memory_bytes));
            (node_id == member.id).then_some(PoolNode { bucket_id, upload_limit, ..node })
        });
        let discovered = join_all(probes).await.into_iter().flatten();
        Ok(Self {
            nodes: std::iter::once(PoolNode::new(client.clone(), None, false)).chain(discovered).collect(),
            upload_window: Arc::new(TransferWindow::new(READ_TIMEOUT / 4)),
            request_count: Arc::default(),
            retry_timeout: arguments.retry_timeout.into(),
            is_standby,
            other_release,
        })
    }

    /// Like [`Self::connect_to_cluster`], for a backup or a restore. It would wait for a promotion once per namespace, or
    /// convert its destination to a format that the release of the cluster cannot restore.
    pub async fn connect_to_active_fleet(arguments: &PoolArguments) -> anyhow::Result<Self> {
        let pool = Self::connect_to_cluster(arguments).await?;
        let url = &arguments.client.url;
        anyhow::ensure!(
            !pool.is_standby,
            "--url {url} is a standby, which only reads: name a node of the active fleet"
        );
        if let Some(release) = &pool.other_release {
            anyhow::bail!(
                "--url {url} runs release {release}, with another protocol version: use the pagevec of that release"
            );
        }
        Ok(pool)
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

    /// Chooses a node and waits until it has room for `upload_bytes`. Chooses again if it fails meanwhile.
    async fn acquire_node(&self, upload_bytes: usize) -> (&PoolNode, Option<SemaphorePermit<'_>>) {
        loop {
            let node = self.choose_node();
            let avoided_until = *node.avoided_until.lock();
            let permit = node.acquire_upload_permit(upload_bytes).await;
            if *node.avoided_until.lock() == avoided_until {
                return (node, permit);
            }
        }
    }

    /// A restarted `node` has a new id, which is accepted if a verified node is connected to it. If none of those
    /// answers, it must have the bucket of its predecessor.
    async fn renew_identity(&self, node: &PoolNode) -> bool {
        let Some(NodeIdentity { node_id, bucket_id }) = node.probe_identity().await else { return false };
        let mut is_accepted = bucket_id.is_some() && bucket_id == node.bucket_id;
        for peer in self.nodes.iter() {
            let list_ids = async {
                if peer.verify_identity().await { list_connected_ids(&peer.client).await } else { Vec::new() }
            };
            let ids = tokio::time::timeout(MEMBERSHIP_TIMEOUT, list_ids).await.unwrap_or_default();
            if ids.contains(&node_id) {
                is_accepted = true;
                break;
            }
            is_accepted &= ids.is_empty();
        }
        if is_accepted {
            *node.id.lock() = Some(node_id);
        }
        is_accepted && node.verify_identity().await
    }

    /// Sends one request to each available node, and returns the successful responses.
    pub async fn get_json_from_each_node<T: DeserializeOwned>(&self, path: &str) -> Vec<T> {
        let requests = self.nodes.iter().map(async |node| {
            let request = node.verify_identity().await.then(|| node.client.get_json(path))?;
            tokio::time::timeout(MEMBERSHIP_TIMEOUT, request).await.ok()?.ok()
        });
        join_all(requests).await.into_iter().flatten().collect()
    }

    /// Calls `send` with a node whose identity has just been verified, or else with `--url`.
    async fn send_attempt<T>(
        &self,
        upload_bytes: usize,
        retry_timeout: Duration,
        send: &impl AsyncFn(Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let (mut node, mut permit) = self.acquire_node(upload_bytes).await;
        if !node.verify_identity().await && !self.renew_identity(node).await {
            node.record_failure();
            drop(permit.take());
            node = &self.nodes[0];
        }
        let outcome = send(node.client.clone().limit_retries(retry_timeout)).await;
        if outcome.as_ref().is_err_and(|error| !is_refusal(error) || has_status(error, 413)) {
            node.record_failure();
        }
        outcome
    }

    /// Passes to each attempt what remains of `--retry-timeout`, which counts from the first failure.
    async fn repeat_attempt<T>(
        &self,
        attempt: impl AsyncFn(Duration) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let mut remaining_time = self.retry_timeout;
        let mut last_failure_time = None::<Instant>;
        loop {
            let error = match attempt(remaining_time).await {
                Err(error) if !is_refusal(&error) => error,
                outcome => return outcome,
            };
            let retry_duration =
                error.downcast_ref().map_or(Duration::ZERO, |error: &ResponseError| error.retry_duration);
            let elapsed =
                last_failure_time.replace(Instant::now()).map_or(retry_duration, |time| time.elapsed());
            remaining_time = remaining_time.saturating_sub(elapsed);
            if remaining_time.is_zero() {
                return Err(error);
            }
            tokio::time::sleep(RETRY_DELAY.mul_f64(rand::random_range(1.0..2.0))).await;
        }
    }

    /// Calls `send` with one node after another until it succeeds, is refused as invalid, or times out.
    pub async fn send_request<T>(
        &self,
        send: impl AsyncFn(Client) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        self.repeat_attempt(async |timeout| self.send_attempt(0, timeout, &send).await).await
    }

    /// Uploads `body` beside as many other uploads as the link can complete in time.
    pub async fn put_bytes(&self, path: &str, body: Bytes) -> anyhow::Result<Bytes> {
        let send = async |client: Client| client.send_bytes(Method::PUT, path, body.clone()).await;
        let attempt = async |timeout| {
            self.upload_window
                .run_request(body.len() as u64, self.send_attempt(body.len(), timeout, &send))
                .await
        };
        // A restart can lower the body limit of a node, which is avoided after its 413.
        for _ in 1..self.nodes.len() {
            match self.repeat_attempt(&attempt).await {
                Err(error) if has_status(&error, 413) => {}
                outcome => return outcome,
            }
        }
        self.repeat_attempt(attempt).await
    }

    pub async fn get_json<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        self.send_request(async |client| client.get_json(path).await).await
    }

    pub async fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl serde::Serialize,
    ) -> anyhow::Result<T> {
        self.send_request(async |client| client.send_json(Method::POST, path, body).await).await
    }

    /// Like [`Self::post_json`], with one new idempotency key for all attempts.
    pub async fn post_keyed_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl serde::Serialize,
    ) -> anyhow::Result<T> {
        let key = rand::random::<u128>().to_string();
        self.send_request(async |client| {
            client.with_idempotency_key(&key).send_json(Method::POST, path, body).await
        })
        .await
    }

    /// Like [`Self::post_json`], for a response without content.
    pub async fn post_action(&self, path: &str, body: &impl serde::Serialize) -> anyhow::Result<()> {
        self.post_json(path, body).await.map(|IgnoredAny| ())
    }

    /// Ends a job. If that fails, the job expires later.
    pub async fn release_job(&self, path: &str) {
        let request =
            self.send_request(async |client| client.send_bytes(Method::DELETE, path, Bytes::new()).await);
        let outcome = tokio::time::timeout(CLEANUP_TIMEOUT, request).await;
        if let Err(error) = outcome.unwrap_or_else(|elapsed| Err(elapsed.into()))
            && !is_not_found(&error)
        {
            eprint_line!("warning: cannot release {path}, which will expire instead: {error:#}");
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

pub fn has_code(error: &anyhow::Error, code: pagevec_node::ErrorCode) -> bool {
    error
        .downcast_ref()
        .is_some_and(|error: &ResponseError| error.code == crate::http::Code::Node(code).get_name())
}

fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: std::net::IpAddr| address.is_loopback())
}
