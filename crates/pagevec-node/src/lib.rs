//! Configuration, wiring and public API of one pagevec process.
//!
//! [`Node`] is the entry point. The types of its parameters and results are exported with it.

mod config;
mod export;
mod import;
mod indexer;
mod node;
mod request;

pub use config::{IndexerConfig, NodeConfig};
pub use node::Node;
pub use pagevec_catalog::{Publication, PublicationKind, RecallAlarm, WriteIdentity};
pub use pagevec_cluster::{Member, Role};
pub use pagevec_error::{Error, ErrorCode, Result};
pub use pagevec_serving::state::ConflictPolicy;
pub use pagevec_serving::{
    CountOutcome, FoundRow, IdempotencyLimits, Limits, LookupOutcome, LookupRequest, NamespaceDescription,
    NamespacePage, QueryOutcome, QueryPermit, QueryStatistics, WriteOutcome, check_namespace_name,
    recover_head,
};
pub use request::*;
