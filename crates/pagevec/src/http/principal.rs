//! The permissions of an authenticated client.

use std::time::SystemTime;

use pagevec_node::Scope;

use super::actions::{Access, Action, Grant};
use super::row_filter::RowFilter;
use super::{ApiError, Code};

/// The identity and permissions of an authenticated client.
#[derive(Debug)]
pub struct Principal {
    pub(super) name: String,
    pub(super) grant: Grant,
    pub(super) namespace_prefixes: Vec<String>,
    pub(super) row_filter: Option<RowFilter>,
    pub(super) expiry_time: Option<SystemTime>,
}

impl Principal {
    pub(super) fn new_unrestricted(name: &str) -> Self {
        Self {
            name: name.to_owned(),
            grant: Grant::Access(Access::Admin),
            namespace_prefixes: vec![String::new()],
            row_filter: None,
            expiry_time: None,
        }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Whether `namespace` starts with one of the key's prefixes. The empty name stands for all namespaces.
    fn covers_namespace(&self, namespace: &str) -> bool {
        self.namespace_prefixes.iter().any(|prefix| namespace.starts_with(prefix))
    }

    /// Returns sorted, disjoint prefixes that select the covered namespaces among those starting with `prefix`.
    pub fn intersect_prefix(&self, prefix: &str) -> Vec<String> {
        if self.covers_namespace(prefix) {
            return vec![prefix.to_owned()];
        }
        let mut prefixes: Vec<_> =
            self.namespace_prefixes.iter().filter(|scope| scope.starts_with(prefix)).cloned().collect();
        prefixes.sort();
        prefixes.dedup_by(|later, earlier| later.starts_with(earlier.as_str()));
        prefixes
    }

    /// An earlier attempt of the request can have preceded the expiry or a reload.
    fn create_error(&self, code: Code, cause: &str) -> ApiError {
        ApiError::new(code, format!("key {:?} {cause}", self.name)).restrict_to_attempt()
    }

    pub(super) fn create_denial(&self, cause: &str) -> ApiError {
        self.create_error(Code::Forbidden, cause)
    }

    pub(super) fn check_expiry(&self) -> Result<(), ApiError> {
        let Some(time) = self.expiry_time.filter(|&time| time <= SystemTime::now()) else { return Ok(()) };
        Err(self.create_error(Code::Unauthorized, &format!("expired at {}", humantime::format_rfc3339(time))))
    }

    /// Fails unless the key covers every namespace.
    pub(super) fn require_all_namespaces(&self) -> Result<(), ApiError> {
        if self.covers_namespace("") {
            return Ok(());
        }
        Err(self.create_denial("has namespace_prefixes; this route needs a key without"))
    }

    /// Fails if the key may read only some rows.
    pub(super) fn require_all_rows(&self) -> Result<(), ApiError> {
        if self.row_filter.is_none() {
            return Ok(());
        }
        Err(self
            .create_denial("has filters, so it is read-only, and may only query, warm and list namespaces"))
    }

    /// Fails unless the key has at least one of `actions`.
    pub fn require_any_action(&self, actions: &[Action]) -> Result<(), ApiError> {
        if actions.iter().any(|&action| self.grant.includes_action(action)) {
            return Ok(());
        }
        let names = Vec::from_iter(actions.iter().map(Action::to_string)).join(" or ");
        Err(self.create_denial(&match self.grant {
            Grant::Access(access) => format!("is {access}, and lacks the action {names}"),
            Grant::Actions(_) => format!("lacks the action {names}"),
        }))
    }

    /// Fails unless the key covers `namespace`, and has at least one of `actions`.
    pub fn authorize_scope(&self, namespace: &str, actions: &[Action]) -> Result<Scope, ApiError> {
        if !self.covers_namespace(namespace) {
            return Err(self.create_denial(&format!("does not cover namespace {namespace:?}")));
        }
        self.require_any_action(actions)?;
        Ok(Scope::new(&self.name, namespace)
            .with_row_filter(self.row_filter.as_ref().map(|filter| filter.parsed.filter.clone())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intersected_prefixes_are_sorted_and_disjoint() {
        let namespace_prefixes = ["b-", "a-1", "a-12", "a-2"].map(String::from).to_vec();
        let principal = Principal { namespace_prefixes, ..Principal::new_unrestricted("test") };
        assert_eq!(principal.intersect_prefix(""), ["a-1", "a-2", "b-"]);
        assert_eq!(principal.intersect_prefix("a"), ["a-1", "a-2"]);
        assert_eq!(principal.intersect_prefix("b-x"), ["b-x"]);
        assert!(principal.intersect_prefix("c").is_empty());
    }

    #[test]
    fn a_route_without_actions_refuses_an_admin_key() {
        let error = Principal::new_unrestricted("test").authorize_scope("docs", &[]).unwrap_err();
        assert_eq!(error.code, Code::Forbidden);
    }
}
