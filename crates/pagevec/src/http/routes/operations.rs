//! Routes for probes, monitoring and operators.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use futures::StreamExt;
use pagevec_node::{Error, ErrorCode, NamespaceDescription, NamespaceHealth, Scope};
use serde::Deserialize;
use serde_json::{Value as JsonValue, json};

use super::namespaces::{PageParameters, list_covered_namespaces, widen_recall};
use crate::http::state_metrics::render_state_metrics;
use crate::http::{ApiError, ApiState, AuditLog, Authenticated, Code};
use crate::wire::{BLOCKED_PURGE_MESSAGE, FailedNamespace, MemberStatus, NamespaceStatus, NodeList, Status};

const DESCRIBE_CONCURRENCY: usize = 32;

/// The ids let a client verify an advertised address before it sends its key there.
pub async fn check_health(State(state): State<ApiState>) -> Json<JsonValue> {
    let node_id = state.node.get_local_member().id.to_string();
    Json(json!({"status": "OK", "node_id": node_id, "bucket_id": state.bucket_id}))
}

pub async fn check_readiness(State(state): State<ApiState>) -> Result<Json<JsonValue>, ApiError> {
    if state.stopping.is_cancelled() {
        return Err(ApiError::new(Code::NotReady, "the node is shutting down"));
    }
    if let Some(cause) = state.node.find_unready_cause() {
        return Err(ApiError::new(Code::NotReady, cause));
    }
    if let Some(Err(error)) = state.audit_log.as_deref().map(AuditLog::check_availability) {
        return Err(ApiError::new(Code::NotReady, error));
    }
    Ok(Json(json!({"status": "OK"})))
}

pub async fn render_metrics(State(state): State<ApiState>) -> impl IntoResponse {
    let text = state.metrics.render() + &render_state_metrics(&state.node);
    ([(CONTENT_TYPE, "text/plain; version=0.0.4; charset=utf-8")], text)
}

pub async fn list_nodes(State(state): State<ApiState>) -> Json<NodeList> {
    Json(NodeList { nodes: state.node.collect_node_health().await })
}

/// The fields of [`PageParameters`], which `deny_unknown_fields` prevents from being flattened, and one more.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StatusParameters {
    #[serde(default)]
    prefix: String,
    cursor: Option<String>,
    page_size: Option<i64>,
    #[serde(default)]
    check_objects: bool,
}

pub async fn get_status(
    State(state): State<ApiState>,
    Authenticated(principal): Authenticated,
    parameters: Result<Query<StatusParameters>, QueryRejection>,
) -> Result<Json<Status>, ApiError> {
    let node = &state.node;
    let check_objects = parameters.as_ref().is_ok_and(|parameters| parameters.check_objects);
    let parameters = parameters.map(|Query(StatusParameters { prefix, cursor, page_size, .. })| {
        Query(PageParameters { prefix, cursor, page_size })
    });
    let page = list_covered_namespaces(node, &principal, parameters).await?;
    let principal_name = principal.get_name();
    let mut descriptions = futures::stream::iter(page.names)
        .map(|name| async move {
            let scope = Scope::new(principal_name, &name);
            let describe = async {
                let description = node.describe_namespace(&scope).await?;
                let health = node.get_namespace_health(&scope).await?;
                if check_objects {
                    node.check_objects(&scope).await?;
                }
                Ok::<_, Error>((description, health))
            };
            (describe.await, name)
        })
        .buffered(DESCRIBE_CONCURRENCY);
    let (mut namespaces, mut failed_namespaces) = (Vec::new(), Vec::new());
    while let Some((result, name)) = descriptions.next().await {
        match result {
            Ok((description, health)) => namespaces.push(create_namespace_status(name, description, health)),
            // The namespace has been deleted since it was listed.
            Err(error) if error.code == ErrorCode::NamespaceNotFound => {}
            Err(error) => failed_namespaces.push(FailedNamespace::new(name, error)),
        }
    }
    for name in page.uncollected_names {
        let message =
            "the namespace is deleted, but its garbage collection fails, so its rows may not be erased";
        failed_namespaces.push(FailedNamespace::new(name, Error::new(ErrorCode::StoreUnavailable, message)));
    }
    let has_pending_purge = page.pending_work.values().any(|work| work.is_purge_pending);
    let foreign_writers = if has_pending_purge { node.list_foreign_writers().await } else { Vec::new() };
    for (name, work) in page.pending_work {
        let message = if failed_namespaces.iter().any(|failed| failed.id == name) {
            continue;
        } else if work.is_restoring {
            "a restore is unfinished: wait for `pagevec restore`, or repeat it if it was interrupted"
                .to_owned()
        } else if work.is_purge_pending && !foreign_writers.is_empty() {
            format!(
                "a purge waits until these nodes, which are paused or superseded, have stopped writing: {}",
                foreign_writers.join(", ")
            )
        } else if work.is_purge_pending && work.has_collection_failure {
            "a purge waits, because the deletion of objects in the bucket or in a record mirror fails. The indexer logs \
             the cause"
                .to_owned()
        } else if work.is_purge_blocked && !namespaces.iter().any(|namespace| namespace.id == name) {
            format!("the namespace does not exist, but {BLOCKED_PURGE_MESSAGE}")
        } else {
            continue;
        };
        failed_namespaces.push(FailedNamespace::new(name, Error::new(ErrorCode::Conflict, message)));
    }
    Ok(Json(Status {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        protocol_version: pagevec_cluster::PROTOCOL_VERSION,
        fleet: node.get_fleet_name().map(str::to_owned),
        is_standby: node.confirm_standby_state().await?,
        index_memory_bytes: node.get_index_memory_bytes(),
        capacity_used_ratio: node.get_capacity_used_ratio(),
        members: node.list_members().iter().map(MemberStatus::from).collect(),
        excluded_addresses: node
            .list_excluded_peers()
            .iter()
            .map(|peer| peer.http_address.to_string())
            .collect(),
        bucket_retention: node.find_bucket_retention().await?,
        namespaces,
        failed_namespaces,
        next_cursor: page.next_cursor,
    }))
}

fn create_namespace_status(
    name: String,
    description: NamespaceDescription,
    health: NamespaceHealth,
) -> NamespaceStatus {
    NamespaceStatus {
        committer: description.committer_address,
        id: name,
        health,
        index_version: description.version,
        dimension: description.schema.dimension,
        approx_row_count: description.approximate_row_count,
        unindexed_rows: description.unindexed_row_count,
        unindexed_bytes: description.unindexed_bytes,
        run_count: description.run_count,
        unconverted_rows: description.unconverted_row_count,
        code_bits: description.code_bits,
        is_settled: description.is_settled,
        recall_alarm: description.publications.last().and_then(|publication| publication.alarm),
        recall: description.publications.last().and_then(|publication| publication.recall.map(widen_recall)),
    }
}
