//! The record of one client's run: what it sent and received, and what it sampled meanwhile.
//!
//! Every figure and every check is computed from histories, after the load has stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Instant, SystemTime};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::dataset::{DatasetOptions, QueryVector};
use crate::load::QueryOptions;

/// A time interval in Unix seconds.
pub type Window = Range<f64>;

/// Returns Unix seconds. The wall clock is read once, so the result never decreases.
pub fn get_time() -> f64 {
    static ORIGIN: LazyLock<(Instant, f64)> = LazyLock::new(|| {
        (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64())
    });
    ORIGIN.1 + ORIGIN.0.elapsed().as_secs_f64()
}

/// Why a request gave no result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Failure {
    /// The HTTP status, if an error response in the API's form arrived.
    pub status: Option<u16>,
    /// The server's error code, or the client's: `not_sent`, `timeout`, `transport`, ...
    pub code: String,
    pub message: String,
    pub has_retry_after: bool,
}

impl Failure {
    /// The code of a 2xx response whose body does not have the documented shape.
    pub const MALFORMED_RESPONSE: &str = "malformed_response";
    /// The code of a request that never left the client.
    pub const NOT_SENT: &str = "not_sent";

    /// Creates a failure without an HTTP status.
    pub fn new(code: &str, message: impl ToString) -> Self {
        Self { status: None, code: code.into(), message: message.to_string(), has_retry_after: false }
    }

    /// Returns whether the status invites a retry, so that the response must have `Retry-After`.
    pub fn is_retryable(&self) -> bool {
        matches!(self.status, Some(429 | 503))
    }

    /// Returns whether a lack of CPU time alone can cause this failure.
    pub fn is_overload_or_timeout(&self) -> bool {
        ["overloaded", "deadline_exceeded", "timeout"].contains(&self.code.as_str())
    }

    /// Returns whether a write that failed this way must have had no effect.
    pub fn is_definite(&self) -> bool {
        self.code == Self::NOT_SENT || self.status.is_some() && self.code != "outcome_unknown"
    }
}

impl std::fmt::Display for Failure {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let status = self.status.map_or(String::new(), |status| format!("HTTP {status} "));
        write!(formatter, "{status}{}: {}", self.code, self.message)
    }
}

impl std::error::Error for Failure {}

/// One request and its response. Times are Unix seconds on the client.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation<Request, Response> {
    pub request: Request,
    /// The node that received the request.
    pub node_index: usize,
    pub scheduled_time: f64,
    pub send_time: f64,
    pub finish_time: f64,
    /// The reported `index_version` and the response.
    pub result: Result<(u64, Response), Failure>,
}

impl<Request, Response> Operation<Request, Response> {
    /// Milliseconds from the scheduled time to the response; infinite for a failure.
    pub fn get_latency_ms(&self) -> f64 {
        if self.result.is_ok() { (self.finish_time - self.scheduled_time) * 1000.0 } else { f64::INFINITY }
    }

    /// The reported version of a successful operation.
    pub fn get_version(&self) -> Option<u64> {
        self.result.as_ref().ok().map(|(version, _)| *version)
    }
}

/// Recall is reported for each class of queries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QueryClass {
    HeldOut,
    /// A held-out query of the topic that arrives late.
    LateTopic,
    /// The vector of a row that was just written, overwritten or deleted.
    WrittenRow,
    /// A held-out query whose nearest rows were deleted.
    DeletedNeighborhood,
    /// The vector of a row that has many identical or nearly identical rows.
    Duplicate,
}

/// The variable part of a vector query; [`History::query_options`] has the rest.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct QueryRequest {
    pub vector: QueryVector,
    pub class: QueryClass,
}

/// A returned row.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hit {
    #[serde(deserialize_with = "crate::wire_id::deserialize_id")]
    pub id: u64,
    #[serde(rename = "$dist")]
    pub distance: f32,
}

/// The work that a node reports for a query.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Performance {
    pub store_reads: u64,
    pub store_read_bytes: u64,
    pub read_rounds: u64,
    pub scanned_code_count: u64,
    pub stage_ms: Option<StageMilliseconds>,
}

/// The time that a node reports for each stage of a query.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StageMilliseconds {
    pub queue: f32,
    pub version_check: f32,
    pub version_load: f32,
    pub search: f32,
    pub subquery: f32,
    pub read: f32,
}

/// The response to a vector query.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub rows: Vec<Hit>,
    pub performance: Performance,
}

/// An upsert of `source_row` under `id`, or a delete if `source_row` is `None`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Change {
    pub id: u64,
    pub source_row: Option<u64>,
}

/// A vector query.
pub type Query = Operation<QueryRequest, Answer>;
/// An atomic write.
pub type Write = Operation<Vec<Change>, ()>;
/// One step of a `delete_by_filter` that may be partial: the filter, and the number of deleted rows.
pub type FilterDelete = Operation<String, u64>;
/// A lookup of ids. The response maps the ids that exist to their source rows.
pub type Lookup = Operation<Vec<u64>, BTreeMap<u64, u64>>;
/// A count of all rows.
pub type Count = Operation<(), u64>;

/// Cumulative request counters of the test store.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct StoreCounters {
    pub read_count: u64,
    pub read_bytes: u64,
    pub write_count: u64,
    pub write_bytes: u64,
    pub throttled_count: u64,
    /// Reads that began more than 10, 50 and 200 ms after the time that the store's profile drew.
    pub late_read_counts: [u64; 3],
}

impl std::iter::Sum for StoreCounters {
    fn sum<I: Iterator<Item = Self>>(counters: I) -> Self {
        counters.fold(Self::default(), |left, right| Self {
            read_count: left.read_count + right.read_count,
            read_bytes: left.read_bytes + right.read_bytes,
            write_count: left.write_count + right.write_count,
            write_bytes: left.write_bytes + right.write_bytes,
            throttled_count: left.throttled_count + right.throttled_count,
            late_read_counts: std::array::from_fn(|index| {
                left.late_read_counts[index] + right.late_read_counts[index]
            }),
        })
    }
}

/// Resource use of a set of processes.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// Cumulative, including processes that have exited.
    pub cpu_seconds: f64,
    pub resident_bytes: u64,
    /// The highest peak RSS of one process.
    pub peak_process_bytes: u64,
}

/// Counters at one point in time. Process usage is zero for a remote cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub time: f64,
    /// All store traffic.
    pub store: StoreCounters,
    /// The part of `store` that came from indexers.
    pub indexer_store: StoreCounters,
    /// The part of `store` that concerns heads.
    pub head_store: StoreCounters,
    /// The part of `store` that concerns heartbeats.
    pub membership_store: StoreCounters,
    pub query_nodes: Usage,
    pub indexers: Usage,
    pub store_process: Usage,
    pub client: Usage,
}

/// One client's run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    pub dataset: DatasetOptions,
    pub query_options: QueryOptions,
    /// The measured interval, which excludes the warm-up and the final audit.
    pub window: Window,
    pub queries: Vec<Query>,
    pub writes: Vec<Write>,
    /// The acknowledged steps of one complete deletion.
    pub filter_deletes: Vec<FilterDelete>,
    pub lookups: Vec<Lookup>,
    pub counts: Vec<Count>,
    pub samples: Vec<Sample>,
    /// Times and numbers of unindexed rows.
    pub backlog: Vec<(f64, u64)>,
    /// The versions at which an index change was published.
    pub publications: BTreeSet<u64>,
    /// Times and descriptions of injected faults.
    pub events: Vec<(f64, String)>,
    /// Nodes that a fault took out. Requests to them are checked, but not counted in the figures.
    pub outages: Vec<(usize, Window)>,
}

impl History {
    /// Creates an empty history.
    pub fn new(dataset: DatasetOptions, query_options: QueryOptions) -> Self {
        Self {
            dataset,
            query_options,
            window: 0.0..0.0,
            queries: Vec::new(),
            writes: Vec::new(),
            filter_deletes: Vec::new(),
            lookups: Vec::new(),
            counts: Vec::new(),
            samples: Vec::new(),
            backlog: Vec::new(),
            publications: BTreeSet::new(),
            events: Vec::new(),
            outages: Vec::new(),
        }
    }

    /// Counts the failures that `predicate` accepts among the measured `operations` of the whole run.
    pub fn count_failures<Request, Response>(
        &self,
        operations: &[Operation<Request, Response>],
        predicate: impl Fn(&Failure) -> bool,
    ) -> usize {
        let measured =
            operations.iter().filter(|operation| self.is_measured(operation, &(0.0..f64::INFINITY)));
        measured.filter(|operation| operation.result.as_ref().is_err_and(&predicate)).count()
    }

    /// Returns whether `operation` was scheduled in `window` and did not go to a node that was out.
    pub fn is_measured<Request, Response>(
        &self,
        operation: &Operation<Request, Response>,
        window: &Window,
    ) -> bool {
        window.contains(&operation.scheduled_time)
            && !self.outages.iter().any(|(node_index, outage)| {
                *node_index == operation.node_index
                    && operation.finish_time >= outage.start
                    && operation.scheduled_time < outage.end
            })
    }
}

/// Writes a history or another intermediate result in a compact binary form.
pub fn write_binary_file(path: &Path, value: &impl Serialize) -> Result<()> {
    std::fs::write(path, postcard::to_stdvec(value)?)
        .with_context(|| format!("cannot write {}", path.display()))
}

/// Reads a file of [`write_binary_file`].
pub fn read_binary_file<T: serde::de::DeserializeOwned>(path: &Path) -> Result<T> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    postcard::from_bytes(&bytes).with_context(|| format!("{} is not a file of this version", path.display()))
}
