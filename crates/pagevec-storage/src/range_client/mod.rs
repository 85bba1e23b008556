//! The S3 client for range reads, whose CPU time is a large part of a query's.
//!
//! It reuses signatures and runs each HTTP exchange in the calling task. `journal/store-client-cpu.md` has the
//! gain of each step.

mod connection;
mod pool;
mod signing;
mod transport;

use std::ops::Range;

use bytes::Bytes;
use http::header::{CONTENT_RANGE, RANGE};
use http::{HeaderValue, StatusCode};
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey};
use object_store::client::HttpClient;
use object_store::path::Path;

use self::signing::SignedRequests;
pub(crate) use self::transport::create_transport;
use crate::StoreError;
use crate::failure::{classify_error, classify_response};

/// With any of these settings, a read needs more than a plain signature.
const UNSUPPORTED_SETTINGS: [&str; 3] =
    ["aws_request_payer", "aws_skip_signature", "aws_sse_customer_key_base64"];

pub(crate) struct RangeClient {
    requests: SignedRequests,
    transport: HttpClient,
}

impl RangeClient {
    /// Returns a client that reads like `client`, which `builder` has built, or `None` if it cannot.
    pub fn new(builder: &AmazonS3Builder, client: AmazonS3, transport: HttpClient) -> Option<Self> {
        let is_enabled = |name: &str| {
            let key = name.parse().expect("the crate has this setting");
            builder.get_config_value(&key).is_some_and(|value| value != "false")
        };
        let region = builder.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or("us-east-1".to_owned());
        (!UNSUPPORTED_SETTINGS.into_iter().any(is_enabled))
            .then(|| Self { requests: SignedRequests::new(client, region), transport })
    }

    /// Reads the nonempty `range` of the object `key`. The result is shorter if the object ends earlier.
    pub async fn get_range(
        &self,
        key: &str,
        resolve_key: impl FnOnce() -> Result<Path, StoreError>,
        range: &Range<u64>,
    ) -> Result<Bytes, StoreError> {
        let mut request = match self.requests.get_request(key) {
            Some(request) => request,
            None => (Box::pin(self.requests.sign_request(key, &resolve_key()?)).await)
                .map_err(|error| classify_error(key, &error))?,
        };
        let range_text = format!("bytes={}-{}", range.start, range.end - 1);
        request.headers_mut().insert(RANGE, HeaderValue::try_from(range_text).expect("the text is ASCII"));
        let report_failure = |error| classify_response(key, None, &error);
        let (head, body) = self.transport.execute(request).await.map_err(report_failure)?.into_parts();
        let body = body.bytes().await.map_err(report_failure)?;
        let content_range = head.headers.get(CONTENT_RANGE);
        if head.status == StatusCode::PARTIAL_CONTENT
            && content_range.and_then(parse_start) == Some(range.start)
        {
            return Ok(body);
        }
        // A successful response has a part of the object, which does not belong in a message.
        let detail = match head.status.is_success() {
            true => format!("Content-Range {content_range:?} for the range {range:?}").into(),
            false => String::from_utf8_lossy(&body),
        };
        let cause = format!("status {}: {detail}", head.status);
        Err(classify_response(key, Some(head.status.as_u16()), &cause))
    }
}

fn parse_start(content_range: &HeaderValue) -> Option<u64> {
    content_range.to_str().ok()?.trim().strip_prefix("bytes ")?.split_once('-')?.0.parse().ok()
}
