//! Options that are fixed at startup.

use std::net::{Ipv4Addr, SocketAddr};
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::sync::Arc;

use hyper::http::uri::Authority;

use crate::{Codec, Profile};

const DEFAULT_BUCKET: &str = "pagevec";

/// Startup options. `Default` suits a functional test: any free port, no delay, a temporary directory.
#[derive(Clone, Debug, clap::Args)]
pub struct StoreOptions {
    /// Address to listen on; port 0 selects a free port
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:9000")]
    pub listen: SocketAddr,

    /// Directory for the objects [default: a temporary directory, not synced and removed on exit]
    #[arg(long = "data-dir", value_name = "DIR")]
    pub data_directory: Option<PathBuf>,

    /// Latency and rate limits
    #[arg(long, value_enum, default_value_t = Profile::Brief)]
    pub profile: Profile,

    /// Name of the only bucket
    #[arg(long, default_value = DEFAULT_BUCKET)]
    pub bucket: String,

    /// Network threads [default: the CPU count, at most 8]
    #[arg(long = "threads", value_name = "COUNT")]
    pub thread_count: Option<NonZeroUsize>,

    /// Distribution over several processes.
    #[command(flatten)]
    pub sharding: ShardOptions,

    /// Compresses the bodies of large PutObject requests.
    #[arg(skip)]
    pub codec: Option<Arc<dyn Codec>>,
}

impl Default for StoreOptions {
    fn default() -> Self {
        Self {
            listen: (Ipv4Addr::LOCALHOST, 0).into(),
            data_directory: None,
            profile: Profile::Instant,
            bucket: DEFAULT_BUCKET.to_owned(),
            thread_count: None,
            sharding: ShardOptions::default(),
            codec: None,
        }
    }
}

/// How one bucket is spread over several processes. The default is a single process.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct ShardOptions {
    /// Addresses of all shards, in the same order on every process
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    pub shards: Vec<Authority>,

    /// Index of this process in --shards [default: a gateway, which stores nothing]
    #[arg(long, value_name = "INDEX", requires = "shards")]
    pub shard_index: Option<usize>,

    /// Keys that are equal up to the end of this substring share a shard, so one shard can list them
    #[arg(long = "colocate", value_name = "SUBSTRING", value_delimiter = ',', requires = "shards")]
    pub colocated_substrings: Vec<String>,

    /// Keys with this substring are on the first of --shards, which then holds no others
    #[arg(long = "reserve", value_name = "SUBSTRING", value_delimiter = ',', requires = "shards")]
    #[arg(conflicts_with = "failover_substrings")]
    pub reserved_substrings: Vec<String>,

    // Off because it doubles the disk use. Enable it for long tests on machines that can be lost. See
    // journal/test-store.md.
    /// Keep each object on two shards. Either serves a key with this substring, which must not depend on
    /// compare-and-swap. Only the first of --shards serves the other keys
    #[arg(long = "replicate", value_name = "SUBSTRING", value_delimiter = ',', requires = "shards")]
    pub failover_substrings: Vec<String>,

    /// The last COUNT of --shards hold all second copies of those keys, and no first ones
    #[arg(long, value_name = "COUNT", default_value_t = 0, requires = "failover_substrings")]
    pub standby_count: usize,

    // Off because a proxied body crosses two connections. Enable it for clients that do not follow a 307,
    // such as boto3. See journal/test-store.md.
    /// Proxy reads of other shards' objects instead of redirecting them
    #[arg(long, requires = "shards")]
    pub proxy_reads: bool,
}
