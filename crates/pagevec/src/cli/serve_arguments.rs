//! The flags of `pagevec serve`, and their translation into configurations.

use std::net::SocketAddr;
use std::num::NonZeroUsize;

use anyhow::Context;
use bytesize::ByteSize;
use humantime::Duration;
use pagevec_cluster::Role;
use pagevec_node::{IndexerConfig, Limits, NodeConfig, ProcessUsage};
use pagevec_storage::{Credentials, S3Settings, StoreConfig};

use super::audit::AuditArguments;
use super::credentials::CredentialArguments;
use super::process::LogArguments;
use crate::http::ApiKeys;

/// Each thread keeps a few MB of allocator pages. See `journal/indexer-memory.md`.
const INDEXER_BYTES_PER_THREAD: u64 = 64 << 20;
/// With less, an import part of the default size would be refused.
const MIN_DEFAULT_REQUEST_BYTES: u64 = 128 << 20;
/// More I/O threads than this only add wake-ups; distance work has its own pool.
const MAX_IO_THREAD_COUNT: NonZeroUsize = NonZeroUsize::new(8).unwrap();
/// The zone is part of the key of a heartbeat, whose length the store limits.
const MAX_ZONE_BYTES: usize = 63;

#[derive(Debug, clap::Args)]
pub struct ServeArguments {
    /// Work that the node accepts
    #[arg(long, env = "PAGEVEC_ROLE", default_value = "all")]
    role: RoleName,
    /// Memory for the index and for requests, or for index builds [default: half of the machine's memory]
    #[arg(long, env = "PAGEVEC_MEMORY", value_name = "SIZE", value_parser = parse_memory)]
    memory: Option<ByteSize>,
    /// Threads for distance work and for index builds [default: the CPU count; on an indexer, at most one per 64 MiB of --memory]
    #[arg(long, env = "PAGEVEC_THREADS", value_name = "COUNT")]
    threads: Option<NonZeroUsize>,
    /// Failure domain of the node, such as its availability zone. The replicas of a segment avoid a common one
    #[arg(long, env = "PAGEVEC_ZONE", value_name = "NAME", value_parser = parse_zone)]
    zone: Option<String>,
    /// Join a second fleet on the bucket, which only reads until `pagevec promote`
    #[arg(long, env = "PAGEVEC_STANDBY")]
    standby: bool,
    /// With --standby, the nodes that have the same name form one fleet [default: the release]
    #[arg(long, env = "PAGEVEC_FLEET_NAME", value_name = "NAME", requires = "standby")]
    fleet_name: Option<String>,
    /// Exit at the end of stdin, so that the node does not outlive its parent
    #[arg(long, hide = true)]
    pub exit_with_stdin: bool,
    #[command(flatten)]
    pub store: StoreArguments,
    #[command(flatten)]
    pub network: NetworkArguments,
    #[command(flatten)]
    pub credentials: CredentialArguments,
    #[command(flatten)]
    pub requests: RequestArguments,
    #[command(flatten)]
    index: IndexArguments,
    #[command(flatten)]
    pub log: LogArguments,
    #[command(flatten)]
    pub audit: AuditArguments,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum RoleName {
    Query,
    Indexer,
    All,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Object store")]
pub struct StoreArguments {
    /// Bucket and key prefix, as s3://BUCKET/PREFIX. Keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
    #[arg(long, env = "PAGEVEC_STORE", value_name = "URL")]
    store: String,
    #[command(flatten)]
    connection: ConnectionArguments,
    /// Cache of row records, in addition to --memory. It helps only if queries repeat
    #[arg(long, env = "PAGEVEC_BLOCK_CACHE", value_name = "SIZE", default_value = "0")]
    block_cache: ByteSize,
    /// A second bucket with cheap requests, such as one of S3 Express One Zone, from which queries read single records. Give all nodes the same one
    // Off by default, because it needs a second bucket. At high query rates it divides the cost of reads by about four.
    // See `journal/record-mirror.md`.
    #[arg(long, env = "PAGEVEC_RECORD_MIRROR", value_name = "URL")]
    record_mirror: Option<String>,
    /// Base URL of the service of that bucket [default: that of --store]
    #[arg(long, env = "PAGEVEC_RECORD_MIRROR_ENDPOINT", value_name = "URL", requires = "record_mirror")]
    record_mirror_endpoint: Option<String>,
}

/// Flags that select the service and the credentials of a bucket.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ConnectionArguments {
    /// Base URL of an S3-compatible service [default: AWS_ENDPOINT_URL_S3, AWS_ENDPOINT_URL, or AWS]
    #[arg(long, env = "PAGEVEC_ENDPOINT", value_name = "URL")]
    endpoint: Option<String>,
    /// Region of the bucket [default: AWS_REGION, AWS_DEFAULT_REGION, or us-east-1]
    #[arg(long, env = "PAGEVEC_REGION")]
    region: Option<String>,
    /// Use the provider's credential chain, which includes the instance metadata service
    #[arg(long, env = "PAGEVEC_AMBIENT_CREDENTIALS")]
    ambient_credentials: bool,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Network and access")]
pub struct NetworkArguments {
    /// Address of the HTTP API. Any address but loopback needs API keys
    #[arg(long, env = "PAGEVEC_LISTEN", value_name = "ADDRESS", default_value = "127.0.0.1:7700")]
    pub listen: SocketAddr,
    /// Address for traffic between nodes [default: a free port on the IP address of --listen]
    #[arg(long, env = "PAGEVEC_RPC_LISTEN", value_name = "ADDRESS")]
    pub rpc_listen: Option<SocketAddr>,
    /// Host name or IP address at which other nodes reach this one; required with a wildcard address
    #[arg(long, env = "PAGEVEC_ADVERTISE_HOST", value_name = "HOST")]
    pub advertise_host: Option<String>,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Requests")]
pub struct RequestArguments {
    /// Limit on one request body, before and after gzip inflation
    #[arg(long, env = "PAGEVEC_MAX_BODY_SIZE", value_name = "SIZE", default_value = "256MiB")]
    pub max_body_size: ByteSize,
    /// Refuse writes, deletions, snapshot changes and purges without an Idempotency-Key. Set it behind a proxy that repeats requests
    // Off by default, because the stock SDKs send no key. See `journal/assumptions.md`.
    #[arg(long, env = "PAGEVEC_REQUIRE_IDEMPOTENCY_KEY")]
    pub require_idempotency_key: bool,
    /// Memory that requests get even if the index leaves less of --memory [default: 512MiB, or down to 128MiB if the machine has little beside --memory]
    #[arg(long, env = "PAGEVEC_REQUEST_MEMORY", value_name = "SIZE")]
    request_memory: Option<ByteSize>,
    /// Queries in progress at which further ones get 429
    #[arg(long, env = "PAGEVEC_MAX_QUERIES", value_name = "COUNT", default_value_t = Limits::default().max_query_count)]
    max_queries: usize,
    /// Time after which a query fails
    #[arg(long, env = "PAGEVEC_QUERY_TIMEOUT", value_name = "DURATION", default_value_t = Limits::default().query_timeout.into())]
    query_timeout: Duration,
    /// Duration from which a query is logged with the time of each stage
    #[arg(long, env = "PAGEVEC_SLOW_QUERY_THRESHOLD", value_name = "DURATION", default_value = "500ms")]
    pub slow_query_threshold: Duration,
    /// Time after which a write fails or has an unknown outcome
    #[arg(long, env = "PAGEVEC_WRITE_TIMEOUT", value_name = "DURATION", default_value_t = Limits::default().write_timeout.into())]
    pub write_timeout: Duration,
    /// Least time between SIGTERM and closing the listener, during which /readyz fails and requests succeed
    #[arg(long, env = "PAGEVEC_DRAIN_DELAY", value_name = "DURATION", default_value = "0s")]
    pub drain_delay: Duration,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Index")]
struct IndexArguments {
    /// Query nodes that hold each segment in memory, as far as the memory allows [default: 2]
    #[arg(long, env = "PAGEVEC_REPLICAS", value_name = "COUNT")]
    replicas: Option<NonZeroUsize>,
    /// Bits per dimension in new codes. 1 bit needs about half the memory and more store reads
    #[arg(long, env = "PAGEVEC_CODE_BITS", value_name = "BITS", default_value_t = IndexerConfig::default().code_bits,
        value_parser = clap::value_parser!(u8).range(1..=2))]
    code_bits: u8,
    /// Extra copies of each row, stored beside its neighbors. They cost storage and save store reads
    #[arg(long, env = "PAGEVEC_COPIES", value_name = "COUNT", default_value_t = IndexerConfig::default().copy_count as u8,
        value_parser = clap::value_parser!(u8).range(0..=3))]
    copies: u8,
    /// Upper bound on the rows of one graph
    #[arg(long, env = "PAGEVEC_MAX_RUN_ROWS", value_name = "COUNT", default_value_t = IndexerConfig::default().max_run_row_count,
        value_parser = clap::value_parser!(u64).range(1000..=u64::from(u32::MAX)))]
    max_run_rows: u64,
    /// New rows, in percent of a graph's rows, by which it is rebuilt. A higher value saves indexer work and costs store reads
    #[arg(long, env = "PAGEVEC_MERGE_PERCENT", value_name = "PERCENT",
        default_value_t = (IndexerConfig::default().merge_threshold * 100.0).round() as u8,
        value_parser = clap::value_parser!(u8).range(1..=100))]
    merge_percent: u8,
    /// Age of the oldest unindexed write at which indexing starts [default: 15s, but a small log waits]
    #[arg(long, env = "PAGEVEC_FLUSH_INTERVAL", value_name = "DURATION")]
    flush_interval: Option<Duration>,
    /// Time between the retirement of an object and its deletion
    #[arg(long, env = "PAGEVEC_GC_GRACE", value_name = "DURATION", default_value_t = IndexerConfig::default().gc_grace.into())]
    gc_grace: Duration,
    /// Time within which the bytes of a deleted row leave the bucket
    #[arg(long, env = "PAGEVEC_ERASURE_DEADLINE", value_name = "DURATION", default_value_t = IndexerConfig::default().erasure_deadline.into())]
    erasure_deadline: Duration,
}

fn parse_memory(text: &str) -> Result<ByteSize, String> {
    let size: ByteSize = text.parse()?;
    (size >= ByteSize::mib(1))
        .then_some(size)
        .ok_or_else(|| format!("{size} is less than 1 MiB; add a unit, as in 22GiB"))
}

fn parse_zone(name: &str) -> anyhow::Result<String> {
    let byte_count = name.len();
    anyhow::ensure!(
        (1..=MAX_ZONE_BYTES).contains(&byte_count),
        "the name has {byte_count} bytes, expected 1 to {MAX_ZONE_BYTES}"
    );
    Ok(name.to_owned())
}

impl ServeArguments {
    pub fn get_thread_count(&self) -> NonZeroUsize {
        let mut default_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
        if let (RoleName::Indexer, Some(memory)) = (self.role, self.memory) {
            default_count = default_count.min((memory.as_u64() / INDEXER_BYTES_PER_THREAD) as usize);
        }
        self.threads.or(NonZeroUsize::new(default_count)).unwrap_or(NonZeroUsize::MIN)
    }

    pub fn get_io_thread_count(&self) -> NonZeroUsize {
        self.get_thread_count().min(MAX_IO_THREAD_COUNT)
    }

    pub fn create_node_config(&self, http_address: String) -> NodeConfig {
        let role = match self.role {
            RoleName::Query => Role::Query,
            RoleName::Indexer => Role::Indexer,
            RoleName::All => Role::All,
        };
        let available_bytes = ProcessUsage::read_current().memory_limit_bytes;
        let memory_bytes = self.memory.map_or(available_bytes / 2, |size| size.as_u64());
        let mut config = NodeConfig::new(role, memory_bytes, http_address);
        config.cluster.zone.clone_from(&self.zone);
        let fleet_name = self.fleet_name.as_deref().unwrap_or(env!("CARGO_PKG_VERSION"));
        config.cluster.standby_name = self.standby.then(|| fleet_name.to_owned());
        let (pool, spare_bytes) =
            (&mut config.segments.memory_pool, available_bytes.saturating_sub(memory_bytes));
        let default_bytes = (spare_bytes / 2).clamp(MIN_DEFAULT_REQUEST_BYTES, pool.min_bytes);
        pool.min_bytes = self.requests.request_memory.map_or(default_bytes, |size| size.as_u64());
        config.segments.replica_count =
            self.index.replicas.map_or(config.segments.replica_count, NonZeroUsize::get);
        config.indexer.code_bits = self.index.code_bits;
        config.indexer.copy_count = self.index.copies.into();
        config.indexer.max_run_row_count = self.index.max_run_rows;
        config.indexer.merge_threshold = f64::from(self.index.merge_percent) / 100.0;
        config.indexer.flush_interval = self.index.flush_interval.map(Into::into);
        config.indexer.gc_grace = self.index.gc_grace.into();
        config.indexer.erasure_deadline = self.index.erasure_deadline.into();
        config.limits.max_query_count = self.requests.max_queries;
        config.limits.query_timeout = self.requests.query_timeout.into();
        config.limits.write_timeout = self.requests.write_timeout.into();
        config
    }
}

impl StoreArguments {
    pub fn create_store_config(&self) -> anyhow::Result<StoreConfig> {
        Ok(StoreConfig {
            block_cache_bytes: self.block_cache.as_u64(),
            ..self.connection.create_store_config(&self.store)?
        })
    }

    /// Returns `None` without `--record-mirror`.
    pub fn create_mirror_config(&self) -> anyhow::Result<Option<StoreConfig>> {
        let Some(url) = &self.record_mirror else { return Ok(None) };
        let mut connection = self.connection.clone();
        connection.endpoint = self.record_mirror_endpoint.clone().or(connection.endpoint);
        Ok(Some(connection.create_store_config(url)?))
    }
}

impl ConnectionArguments {
    /// Returns the configuration for `url`, with keys from the environment.
    pub fn create_store_config(&self, url: &str) -> anyhow::Result<StoreConfig> {
        let get_variable = |name: &str| std::env::var(name).ok().filter(|value| !value.is_empty());
        let credentials = match (get_variable("AWS_ACCESS_KEY_ID"), get_variable("AWS_SECRET_ACCESS_KEY")) {
            _ if self.ambient_credentials => Credentials::Ambient,
            (Some(access_key_id), Some(secret_access_key)) => Credentials::Static {
                access_key_id,
                secret_access_key,
                session_token: get_variable("AWS_SESSION_TOKEN"),
            },
            _ => anyhow::bail!(
                "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass --ambient-credentials"
            ),
        };
        let mut config = StoreConfig::new(url, self.endpoint.clone(), credentials);
        if url.starts_with("s3://") {
            let find_variable = |names: [&str; 2]| names.into_iter().find_map(get_variable);
            config.endpoint =
                config.endpoint.or_else(|| find_variable(["AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"]));
            config.region =
                self.region.clone().or_else(|| find_variable(["AWS_REGION", "AWS_DEFAULT_REGION"]));
            config.s3_settings = S3Settings::from_variables(get_variable);
            let read_bundle = |path| std::fs::read(&path).with_context(|| format!("AWS_CA_BUNDLE {path}"));
            config.ca_bundle = get_variable("AWS_CA_BUNDLE").map(read_bundle).transpose()?;
        }
        Ok(config)
    }
}

impl NetworkArguments {
    /// Refuses to expose a node that has no keys.
    pub fn check_exposure(&self, keys: &ApiKeys) -> anyhow::Result<()> {
        anyhow::ensure!(
            !keys.is_empty() || self.listen.ip().is_loopback(),
            "--listen {} is not a loopback address, so the node needs --api-key or --api-keys-file",
            self.listen
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_memory_size_without_its_unit_is_refused() {
        assert!(parse_memory("22").unwrap_err().contains("add a unit"));
        assert_eq!(parse_memory("1048576"), Ok(ByteSize::mib(1)));
    }
}
