//! An entry of the route table, and the order of its middleware.

use axum::handler::Handler;
use axum::middleware;
use axum::routing::{MethodFilter, MethodRouter, on};

use super::ApiState;
use super::actions::Action;
use super::audit::{AuditPolicy, admit_audited_request, audit_request};
use super::authorization::{AccessPolicy, authorize_request};
use super::guards::{refuse_foreign_host, refuse_ignored_input};
use super::idempotency::report_failed_retry;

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

    /// Returns the handler within its middleware. The last layer sees a request first.
    pub(super) fn into_method_router(self, state: &ApiState) -> MethodRouter<ApiState> {
        let Self { mut handler, policy, .. } = self;
        if policy.audit.get_operation().is_some() {
            handler =
                handler.route_layer(middleware::map_request_with_state(state.clone(), admit_audited_request));
        }
        handler = handler.route_layer(middleware::map_request(refuse_ignored_input));
        if !policy.is_public {
            handler = handler.route_layer(middleware::from_fn_with_state(
                (state.clone(), policy.access),
                authorize_request,
            ));
        }
        if state.keys.borrow().is_empty() {
            handler = handler.route_layer(middleware::map_request(refuse_foreign_host));
        }
        if matches!(policy.audit, AuditPolicy::Change(_)) {
            handler = handler.route_layer(middleware::from_fn_with_state(state.clone(), report_failed_retry));
        }
        handler.route_layer(middleware::from_fn_with_state((state.clone(), policy.audit), audit_request))
    }
}
