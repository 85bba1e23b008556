//! Query coordinator, segment owner, committer, indexer, membership and RPC.

pub mod cluster;
pub mod error;
pub mod segments;
