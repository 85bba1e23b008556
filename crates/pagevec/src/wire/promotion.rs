//! The bodies of `POST /v1/promote`.

use serde::{Deserialize, Serialize};

use super::FailedNamespace;

/// Without `cursor`, it makes the fleet active.
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PromotionRequest {
    pub cursor: Option<String>,
}

/// One page of the namespaces. See [`pagevec_node::PromotionPage`].
#[derive(Debug, Serialize, Deserialize)]
pub struct PromotionResponse {
    pub fenced_count: usize,
    pub failed_namespaces: Vec<FailedNamespace>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub next_cursor: Option<String>,
}
