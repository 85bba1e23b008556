//! The client and the namespace of a request.

/// The namespace that a request is authorized for, and the key that sent it.
#[derive(Clone, Debug)]
pub struct Scope {
    principal_name: String,
    namespace: String,
}

impl Scope {
    /// The principal of all requests to a node without API keys.
    pub const ANONYMOUS_PRINCIPAL_NAME: &str = "anonymous";

    /// The caller has checked that the principal may make its request in `namespace`.
    pub fn new(principal_name: &str, namespace: &str) -> Self {
        Self { principal_name: principal_name.to_owned(), namespace: namespace.to_owned() }
    }

    /// Returns the scope of a client without a key.
    pub fn anonymous(namespace: &str) -> Self {
        Self::new(Self::ANONYMOUS_PRINCIPAL_NAME, namespace)
    }

    pub fn get_principal_name(&self) -> &str {
        &self.principal_name
    }

    pub fn get_namespace(&self) -> &str {
        &self.namespace
    }
}
