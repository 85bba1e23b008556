//! An entry of the route table, and the order of its middleware.

use axum::extract::rejection::RawPathParamsRejection;
use axum::extract::{RawPathParams, Request, State};
use axum::handler::Handler;
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, MethodRouter, on};

use super::actions::Action;
use super::audit::{AuditPolicy, admit_audited_request, audit_request};
use super::authorization::{AccessPolicy, authorize_request, withhold_error_details};
use super::guards::{refuse_foreign_host, refuse_ignored_input};
use super::idempotency::{is_retried_mutation, report_failed_retry};
use super::{ApiError, ApiState};

/// One method of one path. A key needs one of the route's actions, and must cover the `{namespace}` of the path. If the
/// path has none, it must cover all namespaces. A key with `filters` is refused.
pub struct Route {
    pub path: &'static str,
    handler: MethodRouter<ApiState>,
    policy: Policy,
}

#[derive(Clone, Copy, Default)]
struct Policy {
    access: AccessPolicy,
    is_public: bool,
    /// Set if the node has started without API keys.
    requires_loopback_host: bool,
    audit: AuditPolicy,
}

macro_rules! define_constructors {
    ($($name:ident => $method:ident),*) => {$(
        pub fn $name<T: 'static>(
            path: &'static str,
            actions: &'static [Action],
            handler: impl Handler<T, ApiState>,
        ) -> Self {
            let access = AccessPolicy { actions, ..AccessPolicy::default() };
            Self { path, handler: on(MethodFilter::$method, handler), policy: Policy { access, ..Policy::default() } }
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
        self.policy.access.allows_prefixed_keys = true;
        self
    }

    /// Admits keys with `filters`. The response must not depend on a row outside the filter of the scope.
    pub fn allow_filtered_keys(mut self) -> Self {
        self.policy.access.allows_filtered_keys = true;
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

    /// Returns the handler within its middleware.
    pub(super) fn into_method_router(self, state: &ApiState) -> MethodRouter<ApiState> {
        let policy = Policy { requires_loopback_host: state.keys.borrow().is_empty(), ..self.policy };
        self.handler.route_layer(middleware::from_fn_with_state((state.clone(), policy), apply_policy))
    }
}

/// One middleware has all steps, because each layer adds allocations to every request, and calls to every poll.
async fn apply_policy(
    State((state, policy)): State<(ApiState, Policy)>,
    audited_parameters: Result<RawPathParams, RawPathParamsRejection>,
    parameters: Result<RawPathParams, RawPathParamsRejection>,
    request: Request,
    next: Next,
) -> Response {
    let state = &state;
    let serve_request = |mut request| async move {
        let is_retry =
            matches!(policy.audit, AuditPolicy::Change(_)) && is_retried_mutation(state, &mut request);
        let response =
            serve_authorized_request(state, policy, parameters, request, next).await.into_response();
        if is_retry { report_failed_retry(response) } else { response }
    };
    audit_request(state, policy.audit, audited_parameters.ok(), request, serve_request).await
}

async fn serve_authorized_request(
    state: &ApiState,
    policy: Policy,
    parameters: Result<RawPathParams, RawPathParamsRejection>,
    mut request: Request,
    next: Next,
) -> Result<Response, ApiError> {
    if policy.requires_loopback_host {
        refuse_foreign_host(&request)?;
    }
    let has_row_filter = !policy.is_public
        && authorize_request(state, policy.access, parameters, &mut request)?.row_filter.is_some();
    let admission = async {
        refuse_ignored_input(&mut request).await?;
        match policy.audit.get_operation() {
            Some(_) => admit_audited_request(state, &mut request).await,
            None => Ok(()),
        }
    };
    let response = match admission.await {
        Ok(()) => next.run(request).await,
        Err(error) => error.into_response(),
    };
    Ok(if has_row_filter { withhold_error_details(response) } else { response })
}
