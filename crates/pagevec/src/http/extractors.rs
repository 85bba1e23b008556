//! The extractors that check a client's key before the request body is read.

use std::sync::Arc;

use axum::extract::{FromRequestParts, RawPathParams};
use axum::http::request::Parts;
use pagevec_node::Scope;

use super::auth::{Access, Principal};
use super::{ApiError, ApiState};

/// Extracts the client of a route that names no namespace.
pub struct Authenticated(pub Arc<Principal>);

/// Extracts the scope of the route's `{namespace}`, if the client may read it.
pub struct ReadAccess(pub Scope);

/// Extracts the scope of the route's `{namespace}`, if the client may change it.
pub struct WriteAccess(pub Scope);

/// Extracts the scope of the route's `{namespace}`, if the client has admin access to it.
pub struct AdminAccess(pub Scope);

impl FromRequestParts<ApiState> for Authenticated {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &ApiState) -> Result<Self, ApiError> {
        state.keys.authenticate_request(&parts.headers).map(Self)
    }
}

impl FromRequestParts<ApiState> for ReadAccess {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &ApiState) -> Result<Self, ApiError> {
        authorize_namespace(parts, state, Access::ReadOnly).await.map(Self)
    }
}

impl FromRequestParts<ApiState> for WriteAccess {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &ApiState) -> Result<Self, ApiError> {
        authorize_namespace(parts, state, Access::ReadWrite).await.map(Self)
    }
}

impl FromRequestParts<ApiState> for AdminAccess {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &ApiState) -> Result<Self, ApiError> {
        authorize_namespace(parts, state, Access::Admin).await.map(Self)
    }
}

/// URL libraries remove the path segments `.` and `..`, also if they are percent-encoded. No name contains `~`.
const ESCAPED_NAMESPACES: [&str; 2] = ["~.", "~.."];

/// Returns the path segment for the namespace `name`.
pub fn escape_namespace(name: &str) -> &str {
    ESCAPED_NAMESPACES.into_iter().find(|segment| &segment[1..] == name).unwrap_or(name)
}

/// Returns the namespace that the path `segment` names.
pub fn unescape_namespace(segment: &str) -> &str {
    if ESCAPED_NAMESPACES.contains(&segment) { &segment[1..] } else { segment }
}

async fn authorize_namespace(parts: &mut Parts, state: &ApiState, access: Access) -> Result<Scope, ApiError> {
    let principal = state.keys.authenticate_request(&parts.headers)?;
    let parameters = RawPathParams::from_request_parts(parts, state)
        .await
        .map_err(|rejection| ApiError::invalid(rejection.body_text()))?;
    let namespace = parameters.iter().find(|(name, _)| *name == "namespace").map_or("", |(_, value)| value);
    let namespace = unescape_namespace(namespace);
    pagevec_node::check_namespace_name(namespace).map_err(|error| ApiError::invalid(error.message))?;
    principal.authorize_scope(namespace, access)
}
