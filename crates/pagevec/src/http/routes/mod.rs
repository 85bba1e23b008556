//! The route table. `docs/openapi.yaml` must list the same routes, which a test checks.

mod namespaces;
mod operations;
mod query;
mod retention;
mod write;

use axum::http::{Method, Uri};
use axum::routing::{delete, get, post};
use axum::{Router, middleware};

pub(super) use self::namespaces::widen_recall;
use super::audit::audit_request;
use super::guards::{refuse_foreign_host, refuse_ignored_input};
use super::idempotency::report_failed_retry;
use super::query_observer::observe_query;
use super::telemetry::observe_request;
use super::{ApiError, ApiState, Code, WriteAccess};

/// Returns the router of a node.
pub fn create_router(state: ApiState) -> Router {
    let mut router = Router::new()
        .route("/v2/namespaces/{namespace}", post(write::write_rows).delete(retention::delete_namespace))
        .route("/v1/namespaces/{namespace}/schema", post(write::update_schema))
        .route(
            "/v2/namespaces/{namespace}/query",
            post(query::query_namespace)
                .route_layer(middleware::from_fn_with_state(state.clone(), observe_query)),
        )
        .route("/v2/namespaces/{namespace}/metadata", get(namespaces::get_metadata))
        .route("/v1/namespaces", get(namespaces::list_namespaces))
        .route(
            "/v1/namespaces/{namespace}/metadata",
            get(namespaces::get_metadata).patch(refuse_metadata_update),
        )
        .route("/v1/namespaces/{namespace}/schema", get(namespaces::get_schema))
        .route("/v1/namespaces/{namespace}/versions", get(namespaces::list_versions))
        .route("/v1/namespaces/{namespace}/hint_cache_warm", get(namespaces::warm_namespace))
        .route("/v1/namespaces/{namespace}/_debug/recall", post(query::measure_recall))
        .route(
            "/v1/namespaces/{namespace}/snapshots",
            get(retention::list_snapshots).post(retention::create_snapshot),
        )
        .route("/v1/namespaces/{namespace}/snapshots/{snapshot}", delete(retention::release_snapshot))
        .route("/v1/namespaces/{namespace}/snapshots/{snapshot}/restore", post(retention::restore_snapshot))
        .route(
            "/v1/namespaces/{namespace}/purge",
            post(retention::purge_namespace).get(retention::get_purge_status),
        )
        .route("/v1/status", get(operations::get_status))
        .route("/v1/nodes", get(operations::list_nodes))
        .route("/healthz", get(operations::check_health))
        .route("/readyz", get(operations::check_readiness))
        .route("/metrics", get(operations::render_metrics))
        .merge(crate::bulk::create_routes())
        .route_layer(middleware::from_fn_with_state(state.clone(), report_failed_retry))
        .route_layer(middleware::from_fn_with_state(state.clone(), audit_request))
        .route_layer(middleware::map_request(refuse_ignored_input))
        .fallback(refuse_route)
        .method_not_allowed_fallback(refuse_method);
    if state.keys.is_empty() {
        router = router.layer(middleware::map_request(refuse_foreign_host));
    }
    router.layer(middleware::from_fn(observe_request)).with_state(state)
}

async fn refuse_metadata_update(_: WriteAccess) -> ApiError {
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
