//! The extractors of the client and the scope that the route's middleware has authorized.

use std::sync::Arc;

use axum::extract::{FromRequestParts, RawPathParams};
use axum::http::request::Parts;
use pagevec_node::Scope;

use super::ApiError;
use super::principal::Principal;

/// Extracts the client.
pub struct Authenticated(pub Arc<Principal>);

/// Extracts the scope of the route's `{namespace}`.
pub struct Authorized(pub Scope);

impl<S: Sync> FromRequestParts<S> for Authenticated {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        parts.extensions.get().cloned().map(Self).ok_or_else(|| ApiError::internal("the route checks no key"))
    }
}

impl<S: Sync> FromRequestParts<S> for Authorized {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, ApiError> {
        parts.extensions.remove().map(Self).ok_or_else(|| ApiError::internal("the route has no scope"))
    }
}

/// URL libraries remove the path segments `.` and `..`, also if they are percent-encoded. No name contains `~`.
const ESCAPED_NAMESPACES: [&str; 2] = ["~.", "~.."];

/// Returns the path segment for the namespace `name`.
pub fn escape_namespace(name: &str) -> &str {
    ESCAPED_NAMESPACES.into_iter().find(|segment| &segment[1..] == name).unwrap_or(name)
}

/// Returns the path parameter called `name`.
pub(super) fn find_parameter<'a>(parameters: &'a RawPathParams, name: &str) -> Option<&'a str> {
    parameters.iter().find(|(other, _)| *other == name).map(|(_, value)| value)
}

/// Returns the namespace that the path names.
pub(super) fn find_namespace(parameters: &RawPathParams) -> Option<&str> {
    let segment = find_parameter(parameters, "namespace")?;
    Some(if ESCAPED_NAMESPACES.contains(&segment) { &segment[1..] } else { segment })
}
