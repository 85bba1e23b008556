//! Encoding of responses that can be large.

use std::io::Write;

use axum::http::header::{ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_TYPE, VARY};
use axum::http::{HeaderMap, HeaderValue};
use axum::response::Response;
use flate2::Compression;
use flate2::write::GzEncoder;
use serde::Serialize;

use super::{ApiError, CodecPool};

/// Responses with at most this much data are encoded on the I/O thread.
const SMALL_RESPONSE_BYTES: usize = 32 << 10;
/// Smaller responses fit in a few packets, so compressing them only costs CPU time.
const MIN_GZIP_BYTES: usize = 4 << 10;

/// Encodes the JSON response of one request.
#[derive(Clone, Copy)]
pub struct ResponseEncoder {
    accepts_gzip: bool,
}

impl ResponseEncoder {
    /// Reads the encodings that the request's `headers` accept.
    pub fn new(headers: &HeaderMap) -> Self {
        let accepted = headers.get(ACCEPT_ENCODING).and_then(|value| value.to_str().ok()).unwrap_or_default();
        let accepts_gzip = accepted.split(',').any(|entry| {
            let (name, quality) = entry.split_once(';').unwrap_or((entry, ""));
            let quality = quality.trim().strip_prefix("q=").and_then(|quality| quality.parse().ok());
            name.trim().eq_ignore_ascii_case("gzip") && quality != Some(0.0)
        });
        Self { accepts_gzip }
    }

    /// Encodes `body`, which holds about `data_bytes` of data, and names `version` in a header.
    pub async fn encode_response(
        self,
        pool: &CodecPool,
        body: impl Serialize + Send + 'static,
        data_bytes: usize,
        version: Option<u64>,
    ) -> Result<Response, ApiError> {
        let encode = move || self.encode_json(&body, data_bytes).map_err(ApiError::internal);
        let mut response =
            if data_bytes <= SMALL_RESPONSE_BYTES { encode() } else { pool.run_function(encode).await }?;
        if let Some(version) = version {
            response.headers_mut().insert("x-pagevec-index-version", version.into());
        }
        Ok(response)
    }

    fn encode_json(self, body: &impl Serialize, data_bytes: usize) -> std::io::Result<Response> {
        let mut bytes = Vec::with_capacity(2 * data_bytes + 1024);
        serde_json::to_writer(&mut bytes, body)?;
        let mut headers = HeaderMap::new();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        if self.accepts_gzip && bytes.len() >= MIN_GZIP_BYTES {
            let mut encoder = GzEncoder::new(Vec::new(), Compression::fast());
            encoder.write_all(&bytes)?;
            bytes = encoder.finish()?;
            headers.insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
            headers.insert(VARY, HeaderValue::from_static("accept-encoding"));
        }
        let mut response = Response::new(bytes.into());
        *response.headers_mut() = headers;
        Ok(response)
    }
}
