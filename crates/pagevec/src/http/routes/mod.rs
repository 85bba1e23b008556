//! The route table. `docs/openapi.yaml` must list the same routes, which a test checks.

mod namespaces;
mod operations;
mod promotion;
mod query;
mod retention;
mod write;

use axum::http::{Method, Uri};
use axum::{Router, middleware};

pub(super) use self::namespaces::widen_recall;
use super::Action::*;
use super::telemetry::observe_request;
use super::{ApiError, ApiState, Code, Route};

#[rustfmt::skip]
fn list_routes() -> Vec<Route> {
    vec![
        // The handler checks the actions that the body needs.
        Route::post("/v2/namespaces/{namespace}", &[Upsert, Patch, Delete, Schema, Import], write::write_rows)
            .audit_change("write"),
        Route::delete("/v2/namespaces/{namespace}", &[DeleteNamespace], retention::delete_namespace)
            .audit_change("delete_namespace"),
        Route::post("/v2/namespaces/{namespace}/query", &[Query], query::query_namespace)
            .allow_filtered_keys().audit_read("query"),
        Route::get("/v2/namespaces/{namespace}/metadata", &[Metadata, Import], namespaces::get_metadata),
        Route::get("/v1/namespaces", &[Metadata], namespaces::list_namespaces).allow_prefixed_keys().allow_filtered_keys(),
        Route::get("/v1/namespaces/{namespace}/metadata", &[Metadata, Import], namespaces::get_metadata),
        Route::patch("/v1/namespaces/{namespace}/metadata", &[Schema], refuse_metadata_update),
        Route::get("/v1/namespaces/{namespace}/schema", &[Metadata, Schema], namespaces::get_schema),
        Route::post("/v1/namespaces/{namespace}/schema", &[Schema], write::update_schema)
            .audit_change("update_schema"),
        Route::get("/v1/namespaces/{namespace}/versions", &[Metadata], namespaces::list_versions),
        Route::get("/v1/namespaces/{namespace}/hint_cache_warm", &[Query], namespaces::warm_namespace)
            .allow_filtered_keys(),
        Route::post("/v1/namespaces/{namespace}/_debug/recall", &[Query], query::measure_recall)
            .audit_read("measure_recall"),
        Route::get("/v1/namespaces/{namespace}/snapshots", &[Metadata, Export], retention::list_snapshots),
        Route::post("/v1/namespaces/{namespace}/snapshots", &[CreateSnapshot], retention::create_snapshot)
            .audit_change("create_snapshot"),
        Route::delete("/v1/namespaces/{namespace}/snapshots/{snapshot}", &[ReleaseSnapshot], retention::release_snapshot)
            .audit_change("release_snapshot"),
        Route::post("/v1/namespaces/{namespace}/snapshots/{snapshot}/restore", &[RestoreSnapshot], retention::restore_snapshot)
            .audit_change("restore_snapshot"),
        Route::get("/v1/namespaces/{namespace}/purge", &[Metadata, Purge], retention::get_purge_status),
        Route::post("/v1/namespaces/{namespace}/purge", &[Purge], retention::purge_namespace).audit_change("purge"),
        Route::get("/v1/status", &[Metrics], operations::get_status),
        Route::get("/v1/nodes", &[Metrics], operations::list_nodes),
        Route::post("/v1/promote", &[Admin], promotion::promote_fleet).audit_change("promote"),
        Route::get("/metrics", &[Metrics], operations::render_metrics),
        Route::get("/healthz", &[], operations::check_health).allow_any_client(),
        Route::get("/readyz", &[], operations::check_readiness).allow_any_client(),
    ]
}

/// Returns the router of a node.
pub fn create_router(state: ApiState) -> Router {
    let routes = list_routes().into_iter().chain(crate::bulk::list_routes());
    routes
        .fold(Router::new(), |router, route| router.route(route.path, route.into_method_router(&state)))
        .fallback(refuse_route)
        .method_not_allowed_fallback(refuse_method)
        .layer(middleware::from_fn(observe_request))
        .with_state(state)
}

async fn refuse_metadata_update() -> ApiError {
    ApiError::unsupported("updating metadata (read_only, pinning) is not supported")
}

async fn refuse_route(uri: Uri) -> ApiError {
    // An SDK would report a 404 from one of its other routes as a missing namespace.
    if uri.path().starts_with("/v2/namespaces/") {
        return ApiError::unsupported(format!("the route {} is not supported", uri.path()));
    }
    ApiError::new(Code::RouteNotFound, format!("there is no route {}", uri.path()))
}

async fn refuse_method(method: Method, uri: Uri) -> ApiError {
    ApiError::new(Code::MethodNotAllowed, format!("the route {} does not accept {method}", uri.path()))
}
