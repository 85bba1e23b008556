//! The routes that `pagevec backup` and `pagevec restore` need besides those of exports and imports.

use axum::Json;
use axum::extract::{Request, State};
use axum::response::Response;
use pagevec_node::{BackupStatus, VersionMetadata};

use crate::bulk::routes::{JobPath, parse_job_path};
use crate::http::{ApiError, ApiState, AuditDetails, Authorized, Route};
use crate::wire::parse_json;

#[rustfmt::skip]
pub fn list_routes() -> Vec<Route> {
    use crate::http::Action::Admin;
    vec![
        Route::get("/v1/namespaces/{namespace}/backup", &[Admin], get_backup_status),
        Route::get("/v1/namespaces/{namespace}/exports/{job_id}/backup", &[Admin], get_version_metadata),
        Route::post("/v1/namespaces/{namespace}/restore", &[Admin], change_restore).audit_change("restore_backup"),
    ]
}

async fn get_backup_status(
    State(state): State<ApiState>,
    Authorized(scope): Authorized,
) -> Result<Json<BackupStatus>, ApiError> {
    Ok(Json(state.node.get_retention_service().get_backup_status(scope.get_namespace()).await?))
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
