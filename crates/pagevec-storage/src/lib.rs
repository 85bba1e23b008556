//! Object store client, request scheduler and page cache.
//!
//! [`Store`] is a node's only path to the bucket. It owns deadlines, retries, hedging, rate limits and
//! concurrency limits, and starts no background task. [`Environment`] supplies the wall clock, randomness
//! and compute threads, so that a simulation can replace them.

mod backend;
mod block_cache;
mod config;
mod corruption;
mod credential_cache;
mod envelope;
mod environment;
mod error;
mod failure;
mod hedge;
#[cfg(test)]
mod http_tests;
mod mirror;
mod page_cache;
mod range_cache;
mod replication_pace;
mod response_check;
mod s3_settings;
mod scheduler;
mod self_test;
mod session_endpoint;
mod shared_load;
mod single_flight;
mod stall_monitor;
mod store;
mod swap;
mod transport;
mod versioning;
mod wake_filter;
mod warming_window;
mod write_gate;

pub use backend::{ObjectEntry, ObjectVersion};
pub use config::{Credentials, StoreConfig};
pub use corruption::retry_on_corruption;
#[cfg(feature = "test-support")]
pub use envelope::seal_body;
pub use envelope::{
    FORMAT_VERSION, measure_sealed_length, read_format_version, seal, unseal, unseal_upgrading,
};
pub use environment::Environment;
#[cfg(feature = "test-support")]
pub use environment::{CpuCosts, ProcessState};
pub use error::StoreError;
pub use hedge::{Budget, HedgePolicy, LatencyTracker, send_hedged, send_with_fallback};
pub use mirror::{MirrorFault, RecordMirror};
pub use page_cache::{PageCache, PageCacheUsage, Reservation, Retention};
pub use s3_settings::S3Settings;
pub use scheduler::Priority;
pub use shared_load::SharedLoad;
pub use single_flight::SingleFlight;
pub use store::{FailedTransfer, RequestSizes, Store};
pub use swap::{SwapError, SwapOutcome};
pub use versioning::VERSIONING_MESSAGE;
pub use wake_filter::WakeFilter;
pub use warming_window::WindowSuspension;
pub use write_gate::WriteGate;
