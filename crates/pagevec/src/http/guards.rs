//! Checks that refuse a request before its route sees it.

use std::net::IpAddr;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::extract::{MatchedPath, Query, Request};
use axum::http::header::HOST;
use axum::http::uri::Authority;
use axum::http::{HeaderValue, Method};

use super::{ApiError, Code};

/// The routes that have URL parameters. Each refuses unknown ones when it parses them.
const ROUTES_WITH_PARAMETERS: [&str; 5] = [
    "/v1/namespaces",
    "/v1/status",
    "/v1/namespaces/{namespace}/hint_cache_warm",
    "/v1/namespaces/{namespace}/imports/{job_id}/parts/{part_index}",
    "/v1/namespaces/{namespace}/snapshots/{snapshot}",
];
/// The SDKs add this parameter where several of their methods share a route. The body selects the operation.
const SDK_OVERLOAD_PARAMETER: &str = "stainless_overload";
/// Timeout for the end of a chunked body that must be empty.
const EMPTY_BODY_TIMEOUT: Duration = Duration::from_secs(10);

/// Refuses URL parameters and a body that the route would ignore, such as `?dry_run=true` on a delete.
pub async fn refuse_ignored_input(request: &mut Request) -> Result<(), ApiError> {
    let route = request.extensions().get::<MatchedPath>().map_or("", MatchedPath::as_str);
    let is_backup_status = route == "/v1/namespaces/{namespace}/backup" && request.method() == Method::GET;
    if !ROUTES_WITH_PARAMETERS.contains(&route) && !is_backup_status {
        let parameters = Query::<Vec<(String, String)>>::try_from_uri(request.uri())
            .map_err(|rejection| ApiError::invalid(rejection.body_text()))?;
        if let Some((name, _)) = parameters.iter().find(|(name, _)| name != SDK_OVERLOAD_PARAMETER) {
            let message =
                format!("the URL parameter {name:?} is not supported: {route} has no URL parameters");
            return Err(ApiError::unsupported(message));
        }
    }
    let hint = match *request.method() {
        Method::GET | Method::HEAD => "",
        Method::DELETE => "; to delete rows, POST deletes or delete_by_filter to /v2/namespaces/{namespace}",
        _ => return Ok(()),
    };
    let body = std::mem::replace(request.body_mut(), Body::empty());
    match tokio::time::timeout(EMPTY_BODY_TIMEOUT, to_bytes(body, 0)).await {
        Ok(Ok(_)) => Ok(()),
        _ => Err(ApiError::unsupported(format!("a {} request must have no body{hint}", request.method()))),
    }
}

/// Protects a node without API keys from DNS rebinding: a web page whose host name resolves to the loopback
/// address sends no `Origin` header with a GET, but cannot change its `Host` header.
pub fn refuse_foreign_host(request: &Request) -> Result<(), ApiError> {
    if let Some(host) = request.headers().get_all(HOST).iter().find(|host| !is_loopback_host(host)) {
        let message = format!(
            "the Host header is {host:?}, and a node without API keys serves only localhost and loopback \
             addresses; set --api-key to serve other names"
        );
        return Err(ApiError::new(Code::Forbidden, message));
    }
    Ok(())
}

fn is_loopback_host(header: &HeaderValue) -> bool {
    Authority::try_from(header.as_bytes()).is_ok_and(|authority| {
        let host = authority.host().trim_matches(['[', ']']);
        host.eq_ignore_ascii_case("localhost")
            || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
    })
}
