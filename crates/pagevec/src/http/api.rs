//! The state that all routes share.

use std::sync::Arc;

use axum::extract::Request;
use metrics_exporter_prometheus::PrometheusHandle;
use pagevec_node::Node;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;

use super::{ApiError, ApiKeys, AuditLog, BodyReader, CodecPool, QueryObserver, RequestBody};

/// The state that every route receives.
pub type ApiState = Arc<Api>;

/// The node and the HTTP layer's shared resources.
pub struct Api {
    pub node: Arc<Node>,
    /// Equal for the nodes that reach one bucket at one location, also after a restart.
    pub bucket_id: String,
    pub keys: watch::Receiver<ApiKeys>,
    /// Set with `--audit-level`.
    pub audit_log: Option<Arc<AuditLog>>,
    pub requires_idempotency_key: bool,
    pub body_reader: BodyReader,
    /// Separate, so that slow uploads of writes cannot delay queries.
    pub query_body_reader: BodyReader,
    pub codec_pool: CodecPool,
    pub metrics: PrometheusHandle,
    pub query_observer: QueryObserver,
    /// Cancelled once the node has been told to stop.
    pub stopping: CancellationToken,
}

impl Api {
    /// Receives and inflates the body of `request`, within the node's limits.
    pub async fn read_body(&self, request: Request) -> Result<RequestBody, ApiError> {
        self.body_reader.read_body(request).await
    }
}
