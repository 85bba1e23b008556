//! Query coordinator, segment owner, committer and indexer.
//!
//! [`Node`] is the entry point. ARCHITECTURE.md follows one query and one write through the modules.

mod artifacts;
mod config;
mod export;
mod import;
mod indexer;
mod later_writes;
mod namespace;
mod node;
mod query;
mod request;
pub mod segments;
pub mod state;
mod write;

pub use cluster::{Member, Role};
pub use config::{IndexerConfig, Limits, NodeConfig};
pub use error::{Error, ErrorCode, Result};
pub use namespace::{check_namespace_name, recover_head};
pub use node::Node;
pub use pagevec_catalog::{Publication, PublicationKind, RecallAlarm, WriteIdentity};
pub use pagevec_cluster as cluster;
pub use pagevec_error as error;
pub use query::QueryPermit;
pub use request::*;
pub use state::ConflictPolicy;
pub use write::IdempotencyLimits;
