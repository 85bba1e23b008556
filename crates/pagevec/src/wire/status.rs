//! The bodies of `GET /v1/status` and `GET /v1/nodes`, which the server writes and `pagevec status` reads.

use pagevec_cluster::{Member, MemberState, Role};
use pagevec_node::{Error, ErrorCode, NamespaceHealth, NodeHealth, RecallAlarm};
use serde::{Deserialize, Serialize};

/// Describes [`NamespaceHealth::is_purge_blocked`].
pub const BLOCKED_PURGE_MESSAGE: &str = "a purge waits for the release of a snapshot or an export, for an import, or for a \
    bucket that retains deleted objects. `GET /v1/namespaces/NAME/purge` names the cause";

/// The cluster as one node sees it.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Status {
    /// The release of the answering node.
    pub version: String,
    /// Its protocol version, which also covers the routes of backups. Releases up to 0.3.0 omit it.
    #[serde(default)]
    pub protocol_version: u16,
    /// The name of its fleet. The first fleet of a bucket has none.
    pub fleet: Option<String>,
    /// Whether its fleet only reads.
    #[serde(default)]
    pub is_standby: bool,
    /// Index pages that the answering node holds in memory.
    pub index_memory_bytes: u64,
    /// The fraction of the query nodes' usable memory that one replica takes at the smallest code width.
    #[serde(default)]
    pub capacity_used_ratio: f64,
    pub members: Vec<MemberStatus>,
    /// The HTTP addresses of the other running nodes that are excluded because of a network partition.
    #[serde(default)]
    pub excluded_addresses: Vec<String>,
    /// Why no purge gets an erasure proof, if the bucket is known to retain deleted objects.
    pub bucket_retention: Option<String>,
    /// One page of the namespaces.
    pub namespaces: Vec<NamespaceStatus>,
    /// The namespaces of that page that cannot be described.
    #[serde(default)]
    pub failed_namespaces: Vec<FailedNamespace>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
}

/// The reports of the members that have answered.
#[derive(Debug, Serialize, Deserialize)]
pub struct NodeList {
    pub nodes: Vec<NodeHealth>,
}

/// One node.
#[derive(Debug, Serialize, Deserialize)]
pub struct MemberStatus {
    pub id: String,
    pub role: Role,
    pub state: MemberState,
    pub http_address: String,
    pub rpc_address: String,
    pub memory_bytes: u64,
}

impl From<&Member> for MemberStatus {
    fn from(member: &Member) -> Self {
        Self {
            id: member.id.to_string(),
            role: member.role,
            state: member.state,
            http_address: member.http_address.to_string(),
            rpc_address: member.rpc_address.to_string(),
            memory_bytes: member.memory_bytes,
        }
    }
}

/// A namespace that cannot be read, with the fields of its error response.
#[derive(Debug, Serialize, Deserialize)]
pub struct FailedNamespace {
    pub id: String,
    pub code: ErrorCode,
    pub error: String,
}

impl FailedNamespace {
    /// Describes the namespace `id`, whose read has failed with `error`.
    pub fn new(id: String, error: Error) -> Self {
        Self { id, code: error.code, error: error.message }
    }
}

/// One namespace.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct NamespaceStatus {
    pub id: String,
    pub index_version: u64,
    pub dimension: usize,
    pub approx_row_count: u64,
    pub unindexed_rows: u64,
    pub unindexed_bytes: u64,
    pub run_count: usize,
    /// Rows that are yet to be converted from an older format.
    #[serde(default)]
    pub unconverted_rows: u64,
    /// Mean bits per dimension of the codes in memory.
    pub code_bits: Option<f64>,
    /// Whether indexing, compaction and garbage collection have nothing to do now.
    pub is_settled: bool,
    /// Recall@10 of the latest index publication.
    pub recall: Option<f64>,
    /// The alarm of that publication.
    pub recall_alarm: Option<RecallAlarm>,
    /// The HTTP address of the node that commits the namespace's writes.
    pub committer: String,
    #[serde(default)]
    pub health: NamespaceHealth,
}
