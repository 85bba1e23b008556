//! Routes for snapshots, purges and the deletion of a namespace.

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, Request, State};
use axum::response::Response;
use pagevec_node::{PurgeStatus, SnapshotDescription};
use serde::Deserialize;
use serde_json::{Value as JsonValue, json};

use super::namespaces::format_time;
use crate::http::idempotency::AttemptHeaders;
use crate::http::{ApiError, ApiState, AuditDetails, Authorized};

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyBody {}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CreateSnapshotBody {
    name: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReleaseParameters {
    version: Option<u64>,
}

type SnapshotPath = Result<Path<(String, String)>, PathRejection>;

fn parse_snapshot_name(path: SnapshotPath) -> Result<String, ApiError> {
    path.map(|Path((_, name))| name).map_err(|rejection| ApiError::invalid(rejection.body_text()))
}

fn describe_snapshot(snapshot: SnapshotDescription) -> JsonValue {
    json!({
        "name": snapshot.name,
        "index_version": snapshot.version,
        "original_index_version": snapshot.original_version,
        "created_at": format_time(snapshot.created_at_ms),
        "expires_at": snapshot.expires_at_ms.map(format_time),
    })
}

pub async fn delete_namespace(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    attempt: AttemptHeaders,
) -> Result<Response, ApiError> {
    let identity = Some(attempt.identify_write(&[]));
    let outcome =
        state.node.get_retention_service().delete_namespace(scope.get_namespace(), identity).await?;
    let snapshot_name = outcome.snapshot.as_ref().map(|snapshot| snapshot.name.clone());
    let details = AuditDetails { snapshot: snapshot_name, ..AuditDetails::from_version(outcome.version) };
    let Some(snapshot) = outcome.snapshot else {
        return Ok(details.attach_to(Json(json!({"status": "OK"}))));
    };
    let namespace = scope.get_namespace();
    let message = format!(
        "the namespace is deleted. This request has no Idempotency-Key and soon follows another deletion, so it may \
         be a repetition: until snapshot.expires_at, POST /v1/namespaces/{namespace}/snapshots/{}/restore restores \
         the rows",
        snapshot.name
    );
    let body = json!({"status": "OK", "message": message, "snapshot": describe_snapshot(snapshot)});
    Ok(details.attach_to(Json(body)))
}

pub async fn create_snapshot(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    attempt: AttemptHeaders,
    request: Request,
) -> Result<Response, ApiError> {
    let (CreateSnapshotBody { name }, identity) = attempt
        .parse_snapshot_request(&state, request, |body: &CreateSnapshotBody| Some(body.name.clone()))
        .await?;
    let version =
        state.node.get_retention_service().create_snapshot(scope.get_namespace(), &name, identity).await?;
    let details = AuditDetails::from_version(version);
    Ok(details.attach_to(Json(json!({"status": "OK", "name": name, "index_version": version}))))
}

pub async fn list_snapshots(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
) -> Result<Json<JsonValue>, ApiError> {
    let snapshots = state.node.get_retention_service().list_snapshots(scope.get_namespace()).await?;
    Ok(Json(json!({"snapshots": snapshots.into_iter().map(describe_snapshot).collect::<Vec<_>>()})))
}

fn create_version_response(version: u64) -> Response {
    AuditDetails::from_version(version).attach_to(Json(json!({"status": "OK", "index_version": version})))
}

pub async fn release_snapshot(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    path: SnapshotPath,
    parameters: Result<Query<ReleaseParameters>, QueryRejection>,
    attempt: AttemptHeaders,
) -> Result<Response, ApiError> {
    let name = parse_snapshot_name(path)?;
    let pinned_version = parameters.map_err(|rejection| ApiError::invalid(rejection.body_text()))?.version;
    // Releases of different versions are different requests.
    let identity = attempt.identify_write(pinned_version.map(u64::to_le_bytes).as_slice().as_flattened());
    if pinned_version.is_none() && identity.key_hash.is_none() {
        return Err(ApiError::invalid(format!(
            "a release needs ?version= or an Idempotency-Key, so that its repetition cannot release a new snapshot \
             {name:?}; the version is the index_version in GET /v1/namespaces/{}/snapshots",
            scope.get_namespace()
        )));
    }
    let service = state.node.get_retention_service();
    let version =
        service.release_snapshot(scope.get_namespace(), &name, pinned_version, Some(identity)).await?;
    Ok(create_version_response(version))
}

pub async fn restore_snapshot(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    path: SnapshotPath,
    attempt: AttemptHeaders,
    request: Request,
) -> Result<Response, ApiError> {
    let name = parse_snapshot_name(path)?;
    let (EmptyBody {}, identity) = attempt.parse_request(&state, request).await?;
    let version =
        state.node.get_retention_service().restore_snapshot(scope.get_namespace(), &name, identity).await?;
    Ok(create_version_response(version))
}

pub async fn purge_namespace(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    attempt: AttemptHeaders,
    request: Request,
) -> Result<Response, ApiError> {
    let (EmptyBody {}, identity) = attempt.parse_request(&state, request).await?;
    let namespace = scope.get_namespace();
    let version = state.node.get_retention_service().purge_namespace(namespace, identity).await?;
    let message = format!(
        "the purge is complete when erased_through_version in GET /v1/namespaces/{namespace}/purge reaches {version}"
    );
    Ok(AuditDetails::from_version(version)
        .attach_to(Json(json!({"status": "OK", "message": message, "index_version": version}))))
}

pub(super) fn describe_purge(status: PurgeStatus) -> JsonValue {
    json!({
        "requested_version": status.requested_version,
        "erased_through_version": status.erased_through_version,
        "finish_time": status.finish_time_ms.map(format_time),
        "blocking_snapshots": status.blocking_snapshot_names,
        "blocking_export_ids": status.blocking_export_ids,
        "blocking_import_ids": status.blocking_import_ids,
        "bucket_retention": status.bucket_retention,
    })
}

pub async fn get_purge_status(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
) -> Result<Json<JsonValue>, ApiError> {
    let (status, progress) =
        state.node.get_retention_service().get_purge_progress(scope.get_namespace()).await?;
    let is_pending = status.erased_through_version < status.requested_version;
    let blocking_nodes = if is_pending { state.node.list_foreign_writers().await } else { Vec::new() };
    let mut description = describe_purge(status);
    description["blocking_nodes"] = json!(blocking_nodes);
    description["phase"] = json!(progress.map(|progress| progress.phase));
    description["remaining_rows"] = json!(progress.and_then(|progress| progress.remaining_row_count));
    let has_collection_failure = state.node.get_cached_head(&scope)?.collection_failure_ms.is_some();
    description["is_collection_failing"] = json!(is_pending && has_collection_failure);
    Ok(Json(description))
}
