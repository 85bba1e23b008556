//! The HTTP server: a subset of turbopuffer's v2 API, plus routes for operations.

mod api;
mod audit;
mod auth;
mod body;
mod codec_pool;
mod error;
mod extractors;
mod guards;
mod idempotency;
mod log_limiter;
mod metric_descriptions;
mod query_observer;
mod read_buffers;
mod receive_limit;
mod response;
mod result_memory;
mod routes;
mod server;
mod state_metrics;
mod telemetry;

pub use api::{Api, ApiState};
pub use audit::{AuditDetails, AuditSubject};
pub use auth::ApiKeys;
pub use body::{BodyReader, RequestBody};
pub use codec_pool::CodecPool;
pub use error::{ApiError, Code};
pub use extractors::{AdminAccess, Authenticated, ReadAccess, WriteAccess, escape_namespace};
pub use idempotency::AttemptHeaders;
pub use query_observer::QueryObserver;
pub use routes::create_router;
pub use server::{bind_listener, load_tls_acceptor, serve_connections};
pub use telemetry::install_metrics_recorder;
