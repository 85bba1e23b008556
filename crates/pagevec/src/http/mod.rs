//! The HTTP server: a subset of turbopuffer's v2 API, plus routes for operations.

mod auth;
mod body;
mod budget;
mod codec_pool;
mod error;
mod event_counters;
mod guards;
mod idempotency;
mod response;
mod routes;
mod server;
mod telemetry;

use std::sync::Arc;

use axum::extract::Request;
use metrics_exporter_prometheus::PrometheusHandle;
use pagevec_node::Node;
use tokio_util::sync::CancellationToken;

pub use auth::{ApiKeys, Authenticated, ReadAccess, WriteAccess};
pub use body::{BodyReader, RequestBody};
pub use budget::{MemoryBudget, Reservation};
pub use codec_pool::CodecPool;
pub use error::{ApiError, Code};
pub use routes::create_router;
pub use server::{bind_listener, load_tls_acceptor, serve_connections};
pub use telemetry::install_metrics_recorder;

/// The state that every route receives.
pub type ApiState = Arc<Api>;

/// The node and the HTTP layer's shared resources.
pub struct Api {
    pub node: Arc<Node>,
    pub keys: ApiKeys,
    pub body_reader: BodyReader,
    pub codec_pool: CodecPool,
    /// Bounds the store reads and rows of the queries that return many rows.
    pub result_budget: MemoryBudget,
    pub metrics: PrometheusHandle,
    /// Cancelled once the node has been told to stop.
    pub stopping: CancellationToken,
}

impl Api {
    /// Receives and inflates the body of `request`, within the node's limits.
    pub async fn read_body(&self, request: Request) -> Result<RequestBody, ApiError> {
        self.body_reader.read_body(request).await
    }
}
