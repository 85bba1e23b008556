//! The checks of a client's key: before the request body is read, and again when the parsed operation begins.

use std::sync::Arc;

use axum::extract::rejection::RawPathParamsRejection;
use axum::extract::{RawPathParams, Request};
use axum::http::HeaderValue;
use axum::http::header::AUTHORIZATION;
use axum::response::{IntoResponse, Response};
use pagevec_node::{ErrorCode, Scope};
use tokio::sync::watch;

use super::actions::Action;
use super::audit::AuditSubject;
use super::extractors::find_namespace;
use super::principal::Principal;
use super::{ApiError, ApiKeys, ApiState, Code};

/// The keys that a route admits.
#[derive(Clone, Copy, Default)]
pub(super) struct AccessPolicy {
    /// If it is empty, every key is refused.
    pub actions: &'static [Action],
    pub allows_prefixed_keys: bool,
    pub allows_filtered_keys: bool,
}

impl AccessPolicy {
    /// Returns the scope of `namespace`, if the path has one.
    fn authorize_route(
        self,
        principal: &Principal,
        namespace: Option<&str>,
    ) -> Result<Option<Scope>, ApiError> {
        let scope =
            namespace.map(|namespace| principal.authorize_scope(namespace, self.actions)).transpose()?;
        if scope.is_none() {
            if !self.allows_prefixed_keys {
                principal.require_all_namespaces()?;
            }
            principal.require_any_action(self.actions)?;
        }
        if !self.allows_filtered_keys {
            principal.require_all_rows()?;
        }
        Ok(scope)
    }
}

/// A request whose headers are authorized. Its body can take minutes, in which its key can expire or be revoked.
pub struct Authorization {
    policy: AccessPolicy,
    namespace: Option<String>,
    header: Option<HeaderValue>,
    /// Has seen the keys that gave `principal`.
    keys: watch::Receiver<ApiKeys>,
    principal: Arc<Principal>,
    audit_subject: Arc<AuditSubject>,
}

impl Authorization {
    /// Fails for a route that checks no key.
    pub fn from_request(request: &Request) -> Result<Arc<Self>, ApiError> {
        request.extensions().get().cloned().ok_or_else(|| ApiError::internal("the route checks no key"))
    }

    /// Returns the permissions that the key has now, if they still admit it to the route.
    pub fn get_current_principal(&self) -> Result<Arc<Principal>, ApiError> {
        let keys = self.keys.borrow();
        if !keys.has_changed() {
            return self.principal.check_expiry().map(|()| self.principal.clone());
        }
        let principal = keys.authenticate_key(self.header.as_ref())?;
        drop(keys);
        principal.check_expiry()?;
        self.policy.authorize_route(&principal, self.namespace.as_deref())?;
        // The handler already has the scope with the earlier filter.
        if principal.row_filter != self.principal.row_filter {
            return Err(principal.create_denial("has got other filters during the request; send it again"));
        }
        Ok(principal)
    }

    /// Checks the key again, and records the start of a change. [`RequestBody::parse`](super::RequestBody::parse)
    /// calls it for every request with a body.
    pub(super) async fn begin_operation(&self) -> Result<(), ApiError> {
        self.get_current_principal()?;
        self.audit_subject.record_start().await
    }
}

/// Adds the client's [`Principal`] and the [`Authorization`] to the extensions of the request, and the scope of its
/// `{namespace}`. Returns that principal.
pub(super) fn authorize_request(
    state: &ApiState,
    policy: AccessPolicy,
    parameters: Result<RawPathParams, RawPathParamsRejection>,
    request: &mut Request,
) -> Result<Arc<Principal>, ApiError> {
    let mut keys = state.keys.clone();
    let principal = keys.borrow_and_update().authenticate_request(request.headers())?;
    let audit_subject = AuditSubject::from_request(request);
    audit_subject.principal.get_or_init(|| principal.clone());
    principal.check_expiry()?;
    let parameters = parameters.map_err(|rejection| ApiError::invalid(rejection.body_text()))?;
    let namespace = find_namespace(&parameters);
    namespace
        .map(pagevec_node::check_namespace_name)
        .transpose()
        .map_err(|error| ApiError::invalid(error.message))?;
    if let Some(scope) = policy.authorize_route(&principal, namespace)? {
        request.extensions_mut().insert(scope);
    }
    request.extensions_mut().insert(principal.clone());
    let (namespace, header) = (namespace.map(str::to_owned), request.headers().get(AUTHORIZATION).cloned());
    let authorization =
        Authorization { policy, namespace, header, keys, principal: principal.clone(), audit_subject };
    request.extensions_mut().insert(Arc::new(authorization));
    Ok(principal)
}

/// Replaces a message that can describe stored data, such as the sizes and the number of runs. The log keeps it.
pub(super) fn withhold_error_details(response: Response) -> Response {
    use ErrorCode::{InvalidInput, NamespaceNotFound, SnapshotNotFound};
    let (parts, body) = response.into_parts();
    let Some(ApiError { code: code @ Code::Node(node_code), .. }) = parts.extensions.get() else {
        return Response::from_parts(parts, body);
    };
    let message = match node_code {
        InvalidInput | NamespaceNotFound | SnapshotNotFound => return Response::from_parts(parts, body),
        ErrorCode::Conflict => "a text index that the query needs is incomplete in this version",
        _ => "the request has failed; a key with filters gets no details, which the node logs",
    };
    let body = ApiError::new(*code, message).into_response().into_body();
    Response::from_parts(parts, body)
}
