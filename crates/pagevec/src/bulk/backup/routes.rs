//! The routes that `pagevec backup` and `pagevec restore` need besides those of exports and imports.

use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{FromRequestParts, Path, Query, Request, State};
use axum::http::request::Parts;
use axum::response::Response;
use pagevec_node::{BackupMark, BackupStatus, Error, ErrorCode, Scope, VersionMetadata};
use serde::{Deserialize, Serialize};

use crate::bulk::routes::{JobPath, parse_job_path};
use crate::http::{Action, ApiError, ApiState, AuditDetails, Authenticated, Authorized, Route};
use crate::wire::parse_json;

#[rustfmt::skip]
pub fn list_routes() -> Vec<Route> {
    use crate::http::Action::Admin;
    vec![
        Route::get("/v1/namespaces/{namespace}/backup", &[Admin], get_backup_status),
        Route::post("/v1/namespaces/{namespace}/backup", &[Admin], record_backup).audit_change("record_backup"),
        Route::get("/v1/namespaces/{namespace}/exports/{job_id}/backup", &[Admin], get_version_metadata),
        Route::post("/v1/namespaces/{namespace}/restore", &[Admin], change_restore).audit_change("restore_backup"),
    ]
}

/// Proves that the client may change the import of the path. That of a restore needs an admin key, because its rows
/// become those of a snapshot. It must precede [`Authorized`] among the parameters of a handler.
pub struct ImportAccess;

impl FromRequestParts<ApiState> for ImportAccess {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &ApiState) -> Result<Self, ApiError> {
        let Authenticated(principal) = Authenticated::from_request_parts(parts, state).await?;
        if principal.require_any_action(&[Action::Admin]).is_err() {
            let job_id = parse_job_path(Path::from_request_parts(parts, state).await)?.job_id;
            let scope: &Scope =
                parts.extensions.get().ok_or_else(|| ApiError::internal("the route has no scope"))?;
            state.node.get_retention_service().check_client_job(scope.get_namespace(), job_id).await?;
        }
        Ok(Self)
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct BackupStatusParameters {
    #[serde(default)]
    check_objects: bool,
}

async fn get_backup_status(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    parameters: Result<Query<BackupStatusParameters>, QueryRejection>,
) -> Result<Json<BackupStatus>, ApiError> {
    if parameters.map_err(|rejection| ApiError::invalid(rejection.body_text()))?.check_objects {
        // Clients repeat a request after `corrupt_data`.
        state.node.check_row_objects(&scope).await.map_err(|error| match error.is_corrupt() {
            true => Error::new(ErrorCode::Conflict, error.message),
            false => error,
        })?;
    }
    Ok(Json(state.node.get_retention_service().get_backup_status(scope.get_namespace()).await?))
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RecordBackupRequest {
    pub mark: BackupMark,
}

async fn record_backup(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    request: Request,
) -> Result<Response, ApiError> {
    let (RecordBackupRequest { mark }, _reservation) =
        state.read_body(request).await?.parse(parse_json).await?;
    let status = state.node.get_retention_service().record_backup(scope.get_namespace(), mark).await?;
    Ok(AuditDetails::from_version(status.version).attach_to(Json(status)))
}

async fn get_version_metadata(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    path: JobPath,
) -> Result<Json<VersionMetadata>, ApiError> {
    let job_id = parse_job_path(path)?.job_id;
    Ok(Json(state.node.get_retention_service().get_version_metadata(scope.get_namespace(), job_id).await?))
}

async fn change_restore(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
    request: Request,
) -> Result<Response, ApiError> {
    let (change, _reservation) = state.read_body(request).await?.parse(parse_json).await?;
    let status = state.node.get_retention_service().change_restore(scope.get_namespace(), change).await?;
    Ok(AuditDetails::from_version(status.version).attach_to(Json(status)))
}
