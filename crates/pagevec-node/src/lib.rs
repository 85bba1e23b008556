//! Query coordinator, segment owner, committer, indexer, membership and RPC.
