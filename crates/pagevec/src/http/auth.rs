//! Bearer keys, and their permissions.

use std::sync::Arc;

use anyhow::{Context, ensure};
use axum::http::HeaderMap;
use axum::http::header::{AUTHORIZATION, ORIGIN};
use pagevec_node::Scope;
use serde::Deserialize;
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use super::{ApiError, Code};

const MIN_KEY_LENGTH: usize = 16;

/// What a key may do in the namespaces that it covers.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(rename_all = "kebab-case")]
pub enum Access {
    ReadOnly,
    ReadWrite,
    /// Can also release and restore snapshots, and purge.
    Admin,
}

/// The identity and permissions of an authenticated client.
#[derive(Debug)]
pub struct Principal {
    name: String,
    access: Access,
    namespace_prefixes: Vec<String>,
}

impl Principal {
    fn new_unrestricted(name: String) -> Self {
        Self { name, access: Access::Admin, namespace_prefixes: vec![String::new()] }
    }

    pub fn get_name(&self) -> &str {
        &self.name
    }

    /// Whether `namespace` starts with one of the key's prefixes. The empty name stands for all namespaces.
    pub fn covers_namespace(&self, namespace: &str) -> bool {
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

    /// Fails unless the key covers every namespace.
    pub fn require_all_namespaces(&self) -> Result<(), ApiError> {
        if self.covers_namespace("") {
            return Ok(());
        }
        let message = format!("key {:?} has namespace_prefixes; this route needs a key without", self.name);
        Err(ApiError::new(Code::Forbidden, message))
    }

    /// Fails unless the key has `access` to `namespace`.
    pub fn authorize_scope(&self, namespace: &str, access: Access) -> Result<Scope, ApiError> {
        let message = if !self.covers_namespace(namespace) {
            format!("key {:?} does not cover namespace {namespace:?}", self.name)
        } else if self.access < access && access == Access::Admin {
            format!("key {:?} has no admin access", self.name)
        } else if self.access < access {
            format!("key {:?} is read-only", self.name)
        } else {
            return Ok(Scope::new(&self.name, namespace));
        };
        Err(ApiError::new(Code::Forbidden, message))
    }
}

/// One element of the key file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyEntry {
    name: String,
    key: String,
    access: Access,
    namespace_prefixes: Option<Vec<String>>,
}

/// The keys that a node accepts. An empty set accepts every client.
#[derive(Default)]
pub struct ApiKeys {
    /// SHA-256 digests have one length, so comparing them reveals neither a key's bytes nor its length.
    entries: Vec<([u8; 32], Arc<Principal>)>,
}

impl ApiKeys {
    /// Adds an admin key for all namespaces.
    pub fn add_unrestricted_key(&mut self, key: &str) -> anyhow::Result<()> {
        self.add_key(key, Principal::new_unrestricted("api-key".to_owned()))
    }

    /// Adds the keys of a key file, a JSON array of `{name, key, access, namespace_prefixes}`.
    pub fn add_keys_from_json(&mut self, json: &str) -> anyhow::Result<()> {
        // A syntax error has a fixed text. Any other message can quote a misplaced key, so only its position is reported.
        let entries: Vec<KeyEntry> = serde_json::from_str(json).map_err(|error| {
            if !error.is_data() {
                return anyhow::anyhow!("invalid JSON: {error}");
            }
            anyhow::anyhow!(
                "line {}, column {}: expected an array of objects with name, key, \
                 access (\"read-only\", \"read-write\" or \"admin\") and optional namespace_prefixes",
                error.line(),
                error.column()
            )
        })?;
        ensure!(!entries.is_empty(), "the file contains no keys");
        for KeyEntry { name, key, access, namespace_prefixes } in entries {
            let namespace_prefixes = namespace_prefixes.unwrap_or_else(|| vec![String::new()]);
            self.add_key(&key, Principal { name: name.clone(), access, namespace_prefixes })
                .with_context(|| format!("entry {name:?}"))?;
        }
        Ok(())
    }

    fn add_key(&mut self, key: &str, principal: Principal) -> anyhow::Result<()> {
        ensure!(
            key.len() >= MIN_KEY_LENGTH && key.bytes().all(|byte| byte.is_ascii_graphic()),
            "an API key must have at least {MIN_KEY_LENGTH} printable ASCII characters and no spaces"
        );
        let digest = Sha256::digest(key).into();
        ensure!(self.entries.iter().all(|(other, _)| *other != digest), "the same API key is given twice");
        self.entries.push((digest, Arc::new(principal)));
        Ok(())
    }

    /// Whether no key is configured.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn authenticate_request(&self, headers: &HeaderMap) -> Result<Arc<Principal>, ApiError> {
        if self.is_empty() {
            // Without this check, any web page open on the machine could send writes to a loopback port.
            if headers.contains_key(ORIGIN) {
                let message = "a node without API keys refuses requests that have an Origin header";
                return Err(ApiError::new(Code::Forbidden, message));
            }
            return Ok(Arc::new(Principal::new_unrestricted(Scope::ANONYMOUS_PRINCIPAL_NAME.to_owned())));
        }
        let key = headers
            .get(AUTHORIZATION)
            .and_then(|value| value.to_str().ok()?.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .ok_or_else(|| {
                ApiError::new(Code::Unauthorized, "the header `Authorization: Bearer KEY` is required")
            })?
            .1;
        let digest = Sha256::digest(key.trim());
        let mut matched = None;
        for (expected, principal) in &self.entries {
            if bool::from(expected.ct_eq(digest.as_slice())) {
                matched = Some(principal);
            }
        }
        let principal =
            matched.ok_or_else(|| ApiError::new(Code::Unauthorized, "the API key is not valid"))?;
        tracing::Span::current().record("key", principal.name.as_str());
        Ok(principal.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intersected_prefixes_are_sorted_and_disjoint() {
        let namespace_prefixes = ["b-", "a-1", "a-12", "a-2"].map(String::from).to_vec();
        let principal = Principal { name: "test".into(), access: Access::ReadOnly, namespace_prefixes };
        assert_eq!(principal.intersect_prefix(""), ["a-1", "a-2", "b-"]);
        assert_eq!(principal.intersect_prefix("a"), ["a-1", "a-2"]);
        assert_eq!(principal.intersect_prefix("b-x"), ["b-x"]);
        assert!(principal.intersect_prefix("c").is_empty());
    }

    #[test]
    fn invalid_key_files_are_refused_without_quoting_a_key() {
        for json in [
            "[]",
            r#"["secret-0123456789abcdef"]"#,
            r#"[{"name": "a", "key": "secret", "access": "read-only"}]"#,
            r#"[{"name": "a", "key": "secret-0123456789abcdef"}]"#,
            r#"[{"name": "a", "key": "secret-0123456789abcdef", "access": "read-only", "prefixes": ["a"]}]"#,
        ] {
            let error = ApiKeys::default().add_keys_from_json(json).unwrap_err();
            assert!(!format!("{error:#}").contains("secret"), "{error:#}");
        }
        let json = r#"[{"name": "a", "key": "secret-0123456789abcdef", "access": "admin",}]"#;
        let error = ApiKeys::default().add_keys_from_json(json).unwrap_err();
        assert_eq!(error.to_string(), "invalid JSON: trailing comma at line 1 column 68");
    }
}
