//! The description of a request, and the limits that follow from it.

use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Each request counts as at least this many in-flight bytes, which bounds the number of connections.
const MIN_CHARGE_BYTES: u64 = 128 << 10;
/// Timeouts grow with the length of the transfer at this rate.
const MIN_BYTES_PER_SECOND: f64 = 2e6;
/// A longer transfer is not hedged, because its duration depends on bandwidth that the hedge would share.
const MAX_HEDGED_BYTES: u64 = 4 << 20;

/// The urgency of a request. It selects the deadline, the concurrency limit and the order under throttling.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Priority {
    /// Commits, head reads and heartbeats. They are hedged, and never wait for a rate limit.
    Head,
    /// Reads that a client waits for. They are hedged.
    Query,
    /// Loads of index pages ahead of their use.
    Warming,
    /// Like [`Self::Warming`], for pages that another node holds. Their requests shrink while they delay those of queries.
    Replication,
    /// Index builds, imports, exports and garbage collection.
    Background,
    /// Reads that test whether the object of a load responds. They do not queue behind the loads.
    Probe,
}

impl Priority {
    /// The priorities that have limits and metrics of their own.
    pub(super) const ALL: [Self; 5] = [Self::Head, Self::Query, Self::Warming, Self::Background, Self::Probe];

    /// Returns whether range reads load an index or a log.
    pub(crate) fn is_load(self) -> bool {
        matches!(self, Self::Warming | Self::Replication)
    }

    /// Returns the index in [`Self::ALL`].
    pub(super) fn get_index(self) -> usize {
        match self {
            Self::Head => 0,
            Self::Query => 1,
            Self::Warming | Self::Replication => 2,
            Self::Background => 3,
            Self::Probe => 4,
        }
    }

    pub(super) fn as_str(self) -> &'static str {
        ["head", "query", "warming", "background", "probe"][self.get_index()]
    }

    pub(super) fn get_max_in_flight_bytes(self) -> u32 {
        match self {
            Self::Head | Self::Warming | Self::Replication | Self::Probe => 128 << 20,
            Self::Query | Self::Background => 256 << 20,
        }
    }

    /// How far ahead of a prefix's rate limit a request may be sent. Queries are limited by refusing new ones
    /// at a lower debt, so the reads of an admitted query and their retries rarely wait.
    pub(super) fn get_allowed_debt(self) -> Duration {
        match self {
            Self::Head => Duration::MAX,
            Self::Query | Self::Probe => Duration::from_millis(1500),
            Self::Warming | Self::Replication | Self::Background => Duration::from_millis(50),
        }
    }

    /// How long a request yields to others on a throttled prefix before it joins their queue.
    pub(super) fn get_max_deferral(self) -> Duration {
        match self {
            Self::Head | Self::Query | Self::Probe => Duration::ZERO,
            Self::Warming | Self::Replication => Duration::from_secs(2),
            Self::Background => Duration::from_secs(5),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum RequestKind {
    Get,
    List,
    Put,
    /// A conditional PUT. It is never repeated, because a second attempt could conflict with the first.
    Swap,
    Delete,
}

impl RequestKind {
    pub(super) const ALL: [Self; 5] = [Self::Get, Self::List, Self::Put, Self::Swap, Self::Delete];

    pub(super) fn as_str(self) -> &'static str {
        ["get", "list", "put", "swap", "delete"][self as usize]
    }

    pub(crate) fn is_write(self) -> bool {
        !matches!(self, Self::Get | Self::List)
    }
}

pub(crate) struct Request<'a> {
    pub operation: RequestKind,
    pub key: &'a str,
    /// The length of the body, or 0 if it is unknown.
    pub byte_count: u64,
    pub priority: Priority,
}

impl<'a> Request<'a> {
    /// Describes any read of `key` by a query.
    pub(super) fn for_query_read(key: &'a str) -> Self {
        Self { operation: RequestKind::Get, key, byte_count: 0, priority: Priority::Query }
    }

    /// Hashes the direction and the first segment of the key. S3 partitions by leading characters, so namespaces share
    /// its limit.
    pub(super) fn hash_prefix(&self) -> u64 {
        let prefix = self.key.split_once('/').map_or(self.key, |(prefix, _)| prefix);
        xxh3_64_with_seed(prefix.as_bytes(), self.operation.is_write().into())
    }

    pub(super) fn is_hedged(&self) -> bool {
        matches!(self.operation, RequestKind::Get | RequestKind::Put)
            && self.priority <= Priority::Query
            && self.byte_count <= MAX_HEDGED_BYTES
    }

    /// Returns the number of in-flight bytes that the request holds.
    pub(super) fn compute_charge(&self) -> u32 {
        match self.priority {
            // Large commits must not delay head reads and heartbeats. The write queues bound their bytes.
            Priority::Head => MIN_CHARGE_BYTES as u32,
            priority => {
                self.byte_count.clamp(MIN_CHARGE_BYTES, priority.get_max_in_flight_bytes().into()) as u32
            }
        }
    }

    /// Returns the time after which no further attempt starts.
    pub(super) fn compute_timeout(&self) -> Duration {
        let base_seconds = match self.priority {
            Priority::Head => 6,
            Priority::Query => 3,
            Priority::Warming | Priority::Replication | Priority::Background | Priority::Probe => 60,
        };
        Duration::from_secs(base_seconds) + 2 * self.compute_transfer_time()
    }

    pub(super) fn compute_attempt_timeout(&self) -> Duration {
        let base_seconds = match self.priority {
            Priority::Head | Priority::Query if self.operation.is_write() => 4,
            Priority::Head | Priority::Query => 2,
            Priority::Warming | Priority::Replication | Priority::Background | Priority::Probe => 15,
        };
        Duration::from_secs(base_seconds) + self.compute_transfer_time()
    }

    fn compute_transfer_time(&self) -> Duration {
        Duration::from_secs_f64(self.byte_count as f64 / MIN_BYTES_PER_SECOND)
    }
}

impl std::fmt::Display for Request<'_> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} of {}", self.operation.as_str(), self.key)
    }
}
