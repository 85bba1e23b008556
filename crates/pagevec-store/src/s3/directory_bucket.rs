//! How a directory bucket of S3 Express One Zone differs: sessions, and listings without an order.

use std::time::Duration;

use chrono::{SecondsFormat, Utc};
use hyper::Method;
use serde::Serialize;
use xxhash_rust::xxh3::xxh3_64;

use super::Exchange;
use crate::body::{Response, create_xml_response};
use crate::error::{ErrorCode, Result};
use crate::listing::ListingQuery;
use crate::settings::{Access, Profile};

const NAME_SUFFIX: &str = "--x-s3";
const SESSION_TOKEN_HEADER: &str = "x-amz-s3session-token";
const SESSION_LIFETIME: Duration = Duration::from_secs(300);

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct CreateSessionResult {
    credentials: SessionCredentials,
}

#[derive(Serialize)]
#[serde(rename_all = "PascalCase")]
struct SessionCredentials {
    /// The Unix time in seconds at which the session expires, so that shards need no shared state.
    session_token: String,
    secret_access_key: &'static str,
    /// That of the caller, so that its counters continue.
    access_key_id: String,
    expiration: String,
}

/// Returns the position of `name` in the listings of a directory bucket.
pub(super) fn get_listing_position(name: &str) -> (u64, &str) {
    (xxh3_64(name.as_bytes()), name)
}

impl Exchange<'_> {
    fn has_sessions(&self) -> bool {
        self.service.bucket.ends_with(NAME_SUFFIX)
    }

    pub(super) fn has_unordered_listings(&self) -> bool {
        self.has_sessions() || self.admission.settings.profile == Profile::Express
    }

    pub(super) async fn create_session(&mut self) -> Result<Response> {
        if !self.has_sessions() {
            let message = format!("CreateSession requires a bucket name that ends with {NAME_SUFFIX}");
            return Err(ErrorCode::InvalidRequest.with_message(message));
        }
        self.admit_request(Access::Read).await?;
        let expiry_time = Utc::now() + SESSION_LIFETIME;
        let credentials = SessionCredentials {
            session_token: expiry_time.timestamp().to_string(),
            secret_access_key: "session",
            access_key_id: self.admission.client.clone(),
            expiration: expiry_time.to_rfc3339_opts(SecondsFormat::Secs, true),
        };
        create_xml_response(&CreateSessionResult { credentials })
    }

    /// Fails if the request is signed, needs a session, and has no valid one.
    pub(super) fn check_session(&self) -> Result<()> {
        let is_exempt = self.key.is_empty()
            && (self.parameters.contains_key("session")
                || matches!(*self.request.method(), Method::HEAD | Method::PUT));
        if !self.has_sessions() || is_exempt || self.admission.client.is_empty() {
            return Ok(());
        }
        match self.get_header(SESSION_TOKEN_HEADER).and_then(|token| token.parse::<i64>().ok()) {
            Some(expiry_seconds) if expiry_seconds > Utc::now().timestamp() => Ok(()),
            Some(_) => Err(ErrorCode::ExpiredToken.with_message("the session has expired")),
            None => Err(ErrorCode::AccessDenied
                .with_message(format!("the request lacks the {SESSION_TOKEN_HEADER} of CreateSession"))),
        }
    }

    pub(super) fn check_unordered_listing(&self, query: &ListingQuery) -> Result<()> {
        let message = if self.parameters.contains_key("start-after") {
            "a directory bucket does not support start-after"
        } else if !(query.prefix.is_empty() || query.prefix.ends_with('/')) {
            "a directory bucket supports only a prefix that ends with /"
        } else if !matches!(query.delimiter.as_str(), "" | "/") {
            "a directory bucket supports only the delimiter /"
        } else {
            return Ok(());
        };
        Err(ErrorCode::InvalidRequest.with_message(message))
    }
}
