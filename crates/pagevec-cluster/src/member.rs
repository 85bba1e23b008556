//! The description of one node, and rendezvous hashing over nodes.
//!
//! The order of fields and variants is the stored format: see `docs/internals/format.md`.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// Identifies one process. It is a hash of the certificate of a random key, so a restarted node has a new id.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// The work that a node accepts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Owns segments, coordinates queries and commits writes.
    Query,
    /// Builds and compacts runs.
    Indexer,
    /// Both.
    All,
}

impl Role {
    /// Whether a node with this role does the work of `role`.
    pub fn includes(self, role: Role) -> bool {
        self == role || self == Role::All
    }
}

/// The life cycle of a node. It only moves forward, so the greater of two reports is the newer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum MemberState {
    /// Loads its share of the segments and takes no traffic for them yet.
    Joining,
    /// Takes traffic while it loads its share, because no active node could serve it meanwhile.
    Warming,
    Active,
    /// Still serves its segments while the other nodes load them.
    Leaving,
    /// Never listed as a member.
    Left,
}

/// One node of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub role: Role,
    pub state: MemberState,
    /// The memory budget that placement may fill.
    pub memory_bytes: u64,
    pub rpc_address: Arc<str>,
    pub http_address: Arc<str>,
    /// A hash of the host and the HTTP address. It survives a restart, so a restarted node owns the
    /// segments and namespaces that its predecessor owned.
    pub slot: u64,
    /// Greater than that of every earlier process in the same slot.
    pub generation: u64,
    /// The failure domain, which the replicas of a segment avoid sharing.
    pub zone: Option<Arc<str>>,
}

impl Member {
    /// The slot of the node that advertises these addresses. The RPC port is left out because it is
    /// usually ephemeral.
    pub fn compute_slot(rpc_address: &str, http_address: &str) -> u64 {
        let host = rpc_address.rsplit_once(':').map_or(rpc_address, |(host, _)| host);
        xxh3_64(format!("{host} {http_address}").as_bytes())
    }
}

/// The rendezvous score of a node for a key: uniform, and independent between nodes and keys, given
/// that both arguments are hashes. The lowest score wins.
pub fn compute_rendezvous_score(slot: u64, key_hash: u64) -> u32 {
    let product = u128::from(slot ^ key_hash) * u128::from(slot.rotate_left(32) | 1);
    let folded = (product >> 64) as u64 ^ product as u64;
    (folded.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32) as u32
}
