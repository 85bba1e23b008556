//! An entry of the route table, and the middleware that checks a client's key before the request body is read.

use std::sync::Arc;

use axum::extract::rejection::RawPathParamsRejection;
use axum::extract::{RawPathParams, Request, State};
use axum::handler::Handler;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, MethodRouter, on};
use pagevec_node::ErrorCode;

use super::actions::Action;
use super::audit::{AuditPolicy, AuditSubject, admit_audited_request, audit_request};
use super::extractors::find_namespace;
use super::guards::refuse_ignored_input;
use super::idempotency::report_failed_retry;
use super::principal::Principal;
use super::{ApiError, ApiState, Code};

/// One method of one path. A key needs one of the route's actions, and must cover the `{namespace}` of the path. If the
/// path has none, it must cover all namespaces. A key with `filters` is refused.
pub struct Route {
    pub path: &'static str,
    handler: MethodRouter<ApiState>,
    policy: Policy,
}

#[derive(Clone, Copy, Default)]
struct Policy {
    /// If it is empty, every key is refused.
    actions: &'static [Action],
    is_public: bool,
    allows_prefixed_keys: bool,
    allows_filtered_keys: bool,
    audit: AuditPolicy,
}

macro_rules! define_constructors {
    ($($name:ident => $method:ident),*) => {$(
        pub fn $name<T: 'static>(
            path: &'static str,
            actions: &'static [Action],
            handler: impl Handler<T, ApiState>,
        ) -> Self {
            Self { path, handler: on(MethodFilter::$method, handler), policy: Policy { actions, ..Policy::default() } }
        }
    )*};
}

impl Route {
    define_constructors!(get => GET, post => POST, put => PUT, patch => PATCH, delete => DELETE);

    /// Serves the route without a key.
    pub fn allow_any_client(mut self) -> Self {
        self.policy.is_public = true;
        self
    }

    /// Admits keys with `namespace_prefixes` to a path without `{namespace}`. The handler must apply them.
    pub fn allow_prefixed_keys(mut self) -> Self {
        self.policy.allows_prefixed_keys = true;
        self
    }

    /// Admits keys with `filters`. The response must not depend on a row outside the filter of the scope.
    pub fn allow_filtered_keys(mut self) -> Self {
        self.policy.allows_filtered_keys = true;
        self
    }

    /// Marks a route that changes or pins rows. It is audited as `operation`, also without an audit level.
    pub fn audit_change(mut self, operation: &'static str) -> Self {
        self.policy.audit = AuditPolicy::Change(operation);
        self
    }

    /// Like [`Self::audit_change`], for a route that only returns rows in bulk.
    pub fn audit_export(mut self, operation: &'static str) -> Self {
        self.policy.audit = AuditPolicy::Export(operation);
        self
    }

    /// Marks a route that searches rows. It is audited as `operation` only with an audit level.
    pub fn audit_read(mut self, operation: &'static str) -> Self {
        self.policy.audit = AuditPolicy::Read(operation);
        self
    }

    /// Returns the handler within its middleware. The last layer sees a request first.
    pub(super) fn into_method_router(self, state: &ApiState) -> MethodRouter<ApiState> {
        let Self { mut handler, policy, .. } = self;
        if policy.audit.get_operation().is_some() {
            handler =
                handler.route_layer(middleware::map_request_with_state(state.clone(), admit_audited_request));
        }
        handler = handler.route_layer(middleware::map_request(refuse_ignored_input));
        if policy.is_public {
            return handler;
        }
        handler =
            handler.route_layer(middleware::from_fn_with_state((state.clone(), policy), authorize_request));
        if matches!(policy.audit, AuditPolicy::Change(_)) {
            handler = handler.route_layer(middleware::from_fn_with_state(state.clone(), report_failed_retry));
        }
        handler.route_layer(middleware::from_fn_with_state((state.clone(), policy.audit), audit_request))
    }
}

/// Adds the client's [`Principal`] to the extensions of the request, and the scope of its `{namespace}`.
async fn authorize_request(
    State((state, policy)): State<(ApiState, Policy)>,
    parameters: Result<RawPathParams, RawPathParamsRejection>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    let principal: Arc<Principal> = state.keys.borrow().authenticate_request(request.headers())?;
    AuditSubject::from_request(&request).principal.get_or_init(|| principal.clone());
    principal.check_expiry()?;
    let parameters = parameters.map_err(|rejection| ApiError::invalid(rejection.body_text()))?;
    if let Some(namespace) = find_namespace(&parameters) {
        pagevec_node::check_namespace_name(namespace).map_err(|error| ApiError::invalid(error.message))?;
        request.extensions_mut().insert(principal.authorize_scope(namespace, policy.actions)?);
    } else {
        if !policy.allows_prefixed_keys {
            principal.require_all_namespaces()?;
        }
        principal.require_any_action(policy.actions)?;
    }
    if !policy.allows_filtered_keys {
        principal.require_all_rows()?;
    }
    let has_filter = principal.row_filter.is_some();
    request.extensions_mut().insert(principal);
    let response = next.run(request).await;
    Ok(if has_filter { withhold_error_details(response) } else { response })
}

/// Replaces a message that can describe stored data, such as the sizes and the number of runs. The log keeps it.
fn withhold_error_details(response: Response) -> Response {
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
