//! The route of `pagevec promote`.

use axum::Json;
use axum::extract::{Request, State};
use pagevec_node::check_namespace_name;

use crate::http::{ApiError, ApiState};
use crate::wire::{FailedNamespace, PromotionRequest, PromotionResponse, parse_json};

pub async fn promote_fleet(
    State(state): State<ApiState>,
    request: Request,
) -> Result<Json<PromotionResponse>, ApiError> {
    let parse_body = |bytes: &[u8]| parse_json(if bytes.is_empty() { b"{}" } else { bytes });
    let (PromotionRequest { cursor }, _) = state.read_body(request).await?.parse(parse_body).await?;
    cursor.as_deref().map(check_namespace_name).transpose()?;
    let page = state.node.promote_fleet(cursor.as_deref()).await?;
    let failures = page.errors.into_iter().map(|(name, error)| FailedNamespace::new(name, error));
    Ok(Json(PromotionResponse {
        fenced_count: page.fenced_count,
        failed_namespaces: failures.collect(),
        next_cursor: page.next_cursor,
    }))
}
