//! The client of a request, and the rows that it may read.

use std::hash::{BuildHasher, Hash};
use std::sync::Arc;

use pagevec_index::Filter;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

/// The unit of fair scheduling: one key in one namespace. The default stands for writes and maintenance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TenantId {
    pub principal_hash: u64,
    namespace_hash: u64,
}

impl TenantId {
    /// Returns the id of the part of this tenant's work that has `label`.
    pub(crate) fn derive_id(self, label: impl Hash) -> Self {
        Self { namespace_hash: FxBuildHasher.hash_one((self.namespace_hash, label)), ..self }
    }
}

/// The namespace that a request is authorized for, and the key that sent it.
#[derive(Clone, Debug)]
pub struct Scope {
    principal_name: String,
    namespace: String,
    row_filter: Option<Arc<Filter>>,
}

impl Scope {
    /// The principal of all requests to a node without API keys.
    pub const ANONYMOUS_PRINCIPAL_NAME: &str = "anonymous";

    /// The caller has checked that the principal may make its request in `namespace`.
    pub fn new(principal_name: &str, namespace: &str) -> Self {
        Self { principal_name: principal_name.to_owned(), namespace: namespace.to_owned(), row_filter: None }
    }

    /// Confines queries to the rows that match `row_filter`, and hides their work counts. No other operation applies
    /// it, so the caller must refuse those.
    pub fn with_row_filter(self, row_filter: Option<Arc<Filter>>) -> Self {
        Self { row_filter, ..self }
    }

    pub fn get_row_filter(&self) -> Option<&Arc<Filter>> {
        self.row_filter.as_ref()
    }

    /// Returns the scope of a client without a key.
    pub fn anonymous(namespace: &str) -> Self {
        Self::new(Self::ANONYMOUS_PRINCIPAL_NAME, namespace)
    }

    pub(crate) fn compute_tenant_id(&self) -> TenantId {
        TenantId {
            principal_hash: xxh3_64(self.principal_name.as_bytes()),
            namespace_hash: xxh3_64(self.namespace.as_bytes()),
        }
    }

    pub fn get_namespace(&self) -> &str {
        &self.namespace
    }
}
