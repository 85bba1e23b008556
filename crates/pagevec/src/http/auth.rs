//! The keys file, and the authentication of bearer keys.

use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use axum::http::header::{AUTHORIZATION, ORIGIN};
use axum::http::{HeaderMap, HeaderValue};
use pagevec_index::Filter;
use pagevec_node::Scope;
use serde::{Deserialize, Deserializer};
use sha2::{Digest, Sha256};
use subtle::ConstantTimeEq;

use super::actions::{Access, Action, Grant};
use super::principal::Principal;
use super::row_filter::RowFilter;
use super::{ApiError, Code};
use crate::wire::ExactJson;

const MIN_KEY_LENGTH: usize = 16;

/// One element of the keys file.
///
/// A `null` in a restriction is kept and refused: a template with a missing variable must not widen a key.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyEntry {
    name: String,
    key: String,
    access: Option<Access>,
    actions: Option<Vec<String>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    namespace_prefixes: Option<Option<Vec<String>>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    expires_at: Option<Option<String>>,
    #[serde(default, deserialize_with = "deserialize_present")]
    filters: Option<ExactJson>,
}

fn deserialize_present<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<Option<T>, D::Error> {
    T::deserialize(deserializer).map(Some)
}

/// No error quotes a value other than the name, because it could be a misplaced key.
impl KeyEntry {
    fn parse_grant(&self) -> anyhow::Result<Grant> {
        let parse_action = |(index, name): (usize, &String)| {
            serde_json::from_value::<Action>(name.as_str().into()).map_err(|error| {
                let message = error.to_string();
                let expected = message.rsplit_once(", expected ").unwrap_or_default().1;
                anyhow::anyhow!("actions[{index}] must be {expected}")
            })
        };
        match (self.access, &self.actions) {
            (Some(access), None) => Ok(Grant::Access(access)),
            (None, Some(names)) => {
                Ok(Grant::Actions(names.iter().enumerate().map(parse_action).collect::<Result<_, _>>()?))
            }
            _ => bail!("expected exactly one of access and actions"),
        }
    }

    fn parse_filter(&self, grant: &Grant) -> anyhow::Result<Option<RowFilter>> {
        let Some(ExactJson(json)) = &self.filters else { return Ok(None) };
        let is_read_only = match grant {
            Grant::Access(access) => *access == Access::ReadOnly,
            Grant::Actions(actions) => {
                actions.iter().all(|action| matches!(action, Action::Query | Action::Metadata))
            }
        };
        ensure!(
            is_read_only,
            "a key with filters needs the access read-only, or only the actions query and metadata"
        );
        let filter = Filter::from_json(json).ok().context(
            r#"filters must have the syntax of a query's filters, such as ["matter", "Eq", "m7"]; a query with them shows the cause"#,
        )?;
        ensure!(
            filter.check_has_condition().is_ok(),
            "filters has no condition, or an empty list that admits every row"
        );
        Ok(Some(RowFilter::new(filter)))
    }

    fn parse_key(self) -> anyhow::Result<ApiKey> {
        let parse_time =
            |text: &Option<String>| humantime::parse_rfc3339(text.as_deref().unwrap_or_default());
        let expiry_time = self.expires_at.as_ref().map(parse_time).transpose();
        let expiry_time = expiry_time
            .context("expires_at must be a UTC time such as 2030-01-31T00:00:00Z, or be omitted")?;
        let namespace_prefixes = match &self.namespace_prefixes {
            None => vec![String::new()],
            Some(Some(prefixes)) if !prefixes.iter().any(String::is_empty) => prefixes.clone(),
            Some(_) => bail!(
                "namespace_prefixes must be a list of non-empty prefixes; omit it to cover all namespaces"
            ),
        };
        let grant = self.parse_grant()?;
        let principal = Principal {
            row_filter: self.parse_filter(&grant)?,
            grant,
            expiry_time,
            name: self.name,
            namespace_prefixes,
        };
        ApiKey::new(&self.key, principal)
    }
}

struct ApiKey {
    /// SHA-256 digests have one length, so comparing them reveals neither a key's bytes nor its length.
    digest: [u8; 32],
    principal: Arc<Principal>,
}

impl ApiKey {
    fn new(key: &str, principal: Principal) -> anyhow::Result<Self> {
        ensure!(
            key.len() >= MIN_KEY_LENGTH && key.bytes().all(|byte| byte.is_ascii_graphic()),
            "an API key must have at least {MIN_KEY_LENGTH} printable ASCII characters and no spaces"
        );
        Ok(Self { digest: Sha256::digest(key).into(), principal: Arc::new(principal) })
    }
}

/// The keys that a node accepts. An empty set accepts every client.
#[derive(Default)]
pub struct ApiKeys {
    keys: Vec<ApiKey>,
}

impl ApiKeys {
    /// Adds an admin key for all namespaces.
    pub fn add_unrestricted_key(&mut self, key: &str) -> anyhow::Result<()> {
        self.add_key(ApiKey::new(key, Principal::new_unrestricted("api-key"))?)
    }

    /// Adds the keys of a keys file, which has at least one.
    pub fn add_keys_from_json(&mut self, json: &str) -> anyhow::Result<()> {
        // A syntax error has a fixed text. Any other message can quote a misplaced key, so only its position is reported.
        let entries: Vec<KeyEntry> = serde_json::from_str(json).map_err(|error| {
            if !error.is_data() {
                return anyhow::anyhow!("invalid JSON: {error}");
            }
            anyhow::anyhow!(
                "line {}, column {}: expected an array of objects with name, key, either access (\"read-only\", \
                 \"read-write\" or \"admin\") or an array of actions, and optional namespace_prefixes, filters and expires_at",
                error.line(),
                error.column()
            )
        })?;
        ensure!(!entries.is_empty(), "the file contains no keys");
        for entry in entries {
            let context = format!("entry {:?}", entry.name);
            entry.parse_key().and_then(|key| self.add_key(key)).context(context)?;
        }
        Ok(())
    }

    fn add_key(&mut self, key: ApiKey) -> anyhow::Result<()> {
        ensure!(self.keys.iter().all(|other| other.digest != key.digest), "the same API key is given twice");
        self.keys.push(key);
        Ok(())
    }

    /// Whether no key is configured.
    pub fn is_empty(&self) -> bool {
        self.keys.is_empty()
    }

    pub(super) fn authenticate_request(&self, headers: &HeaderMap) -> Result<Arc<Principal>, ApiError> {
        // Without this check, any web page open on the machine could send writes to a loopback port.
        if self.is_empty() && headers.contains_key(ORIGIN) {
            let message = "a node without API keys refuses requests that have an Origin header";
            return Err(ApiError::new(Code::Forbidden, message));
        }
        let principal = self.authenticate_key(headers.get(AUTHORIZATION))?;
        if !self.is_empty() {
            tracing::Span::current().record("key", principal.get_name());
        }
        Ok(principal)
    }

    /// Returns the client that has sent the `Authorization` header.
    pub(super) fn authenticate_key(&self, header: Option<&HeaderValue>) -> Result<Arc<Principal>, ApiError> {
        if self.is_empty() {
            return Ok(Arc::new(Principal::new_unrestricted(Scope::ANONYMOUS_PRINCIPAL_NAME)));
        }
        let (_, bearer_key) = header
            .and_then(|value| value.to_str().ok()?.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .ok_or_else(|| {
                ApiError::new(Code::Unauthorized, "the header `Authorization: Bearer KEY` is required")
            })?;
        let digest = Sha256::digest(bearer_key.trim());
        let mut matched = None;
        for key in &self.keys {
            if bool::from(key.digest.ct_eq(digest.as_slice())) {
                matched = Some(key);
            }
        }
        // An earlier attempt can have preceded a reload.
        let create_error =
            || ApiError::new(Code::Unauthorized, "the API key is not valid").restrict_to_attempt();
        Ok(matched.ok_or_else(create_error)?.principal.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn describe_error(json: &str) -> String {
        format!("{:#}", ApiKeys::default().add_keys_from_json(json).unwrap_err())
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
            let message = describe_error(json);
            assert!(!message.contains("secret"), "{message}");
        }
        let json = r#"[{"name": "a", "key": "secret-0123456789abcdef", "access": "admin",}]"#;
        assert_eq!(describe_error(json), "invalid JSON: trailing comma at line 1 column 68");
    }

    #[test]
    fn errors_name_the_entry_and_the_invalid_field() {
        for (fields, cause) in [
            (r#""access": "admin", "actions": ["query"]"#, "exactly one of access and actions"),
            (r#""actions": ["query", "secret"]"#, "actions[1] must be one of `query`, `metadata`"),
            (r#""actions": ["query"], "expires_at": "secret""#, "expires_at must be a UTC time"),
            (r#""actions": ["query"], "expires_at": "2030-01-31T00:00:00+02:00""#, "must be a UTC time"),
            (r#""access": "read-write", "filters": ["id", "Eq", 1]"#, "needs the access read-only"),
            (r#""actions": ["query", "patch"], "filters": ["id", "Eq", 1]"#, "only the actions query"),
            (r#""actions": ["query"], "expires_at": null"#, "expires_at must be a UTC time"),
            (r#""actions": ["query"], "namespace_prefixes": null"#, "list of non-empty prefixes"),
            (r#""actions": ["query"], "namespace_prefixes": ["a-", ""]"#, "list of non-empty prefixes"),
            (r#""actions": ["query"], "filters": null"#, "filters must have the syntax"),
            (r#""actions": ["query"], "filters": "secret""#, "filters must have the syntax"),
            (r#""actions": ["query"], "filters": ["And", []]"#, "filters has no condition"),
            (r#""actions": ["query"], "filters": ["matter", "NotIn", []]"#, "filters has no condition"),
        ] {
            let message =
                describe_error(&format!(r#"[{{"name": "a", "key": "secret-0123456789abcdef", {fields}}}]"#));
            assert!(message.starts_with(r#"entry "a": "#) && message.contains(cause), "{message}");
            assert!(!message.contains("secret"), "{message}");
        }
    }
}
