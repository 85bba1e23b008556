//! Reading request bodies within size, time and memory limits.

use std::io::Read;
use std::time::Duration;

use axum::extract::Request;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_ENCODING;
use bytes::Bytes;
use futures::StreamExt;
use hyper::body::Body as _;

use super::{ApiError, Code, CodecPool, MemoryBudget, Reservation};

/// Bodies up to this size are parsed on the I/O thread and are exempt from the memory budget, so that
/// large writes cannot delay queries. A query vector of 4,096 dimensions fits.
const SMALL_BODY_BYTES: usize = 128 << 10;
const INFLATE_STEP_BYTES: u64 = 1 << 20;
/// Timeout for receiving a body, which bounds how long a stalled client holds its share of the budget.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(120);

fn check_body_size(description: &str, byte_count: usize, max_body_bytes: usize) -> Result<(), ApiError> {
    if byte_count <= max_body_bytes {
        return Ok(());
    }
    let message = format!("the {description} exceeds the limit of {max_body_bytes} bytes");
    Err(ApiError::new(Code::BodyTooLarge, message))
}

/// Receives the request bodies of one node.
pub struct BodyReader {
    max_body_bytes: usize,
    budget: MemoryBudget,
    pool: CodecPool,
}

impl BodyReader {
    /// `max_body_bytes` limits one body, before and after inflation; `budget` limits their sum.
    pub fn new(max_body_bytes: usize, budget: MemoryBudget, pool: CodecPool) -> Self {
        Self { max_body_bytes, budget, pool }
    }

    /// Receives and inflates the body of `request`.
    pub async fn read_body(&self, request: Request) -> Result<RequestBody, ApiError> {
        let is_gzip = is_gzip_encoded(request.headers())?;
        let body = request.into_body();
        let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let max_body_bytes = self.max_body_bytes;
        check_body_size("request body", declared_bytes, max_body_bytes)?;
        let mut reservation =
            self.budget.reserve_bytes(declared_bytes.saturating_sub(SMALL_BODY_BYTES)).await?;

        let receive = async {
            let mut buffer = Vec::with_capacity(declared_bytes);
            let mut stream = body.into_data_stream();
            while let Some(chunk) = stream.next().await {
                let chunk = chunk
                    .map_err(|error| ApiError::invalid(format!("the request body is incomplete: {error}")))?;
                check_body_size("request body", buffer.len() + chunk.len(), max_body_bytes)?;
                reservation.grow_to((buffer.len() + chunk.len()).saturating_sub(SMALL_BODY_BYTES))?;
                buffer.extend_from_slice(&chunk);
            }
            Ok::<_, ApiError>(buffer)
        };
        let mut buffer = tokio::time::timeout(RECEIVE_TIMEOUT, receive).await.map_err(|_| {
            ApiError::new(
                Code::RequestTimeout,
                format!("the request body took over {RECEIVE_TIMEOUT:?} to arrive"),
            )
        })??;

        if is_gzip {
            (buffer, reservation) = match inflate_small_body(&buffer, max_body_bytes) {
                Some(inflated) => (inflated, reservation),
                None => {
                    self.pool.run_function(move || inflate_body(&buffer, max_body_bytes, reservation)).await?
                }
            };
        }
        Ok(RequestBody { bytes: buffer.into(), reservation, pool: self.pool.clone() })
    }
}

fn is_gzip_encoded(headers: &HeaderMap) -> Result<bool, ApiError> {
    match headers.get(CONTENT_ENCODING) {
        None => Ok(false),
        Some(value) if value.as_bytes().eq_ignore_ascii_case(b"identity") => Ok(false),
        Some(value) if value.as_bytes().eq_ignore_ascii_case(b"gzip") => Ok(true),
        Some(value) => {
            Err(ApiError::unsupported(format!("Content-Encoding {value:?} is not supported; use gzip")))
        }
    }
}

/// Returns `None` if the body is large or invalid, which `inflate_body` then handles.
fn inflate_small_body(compressed: &[u8], max_body_bytes: usize) -> Option<Vec<u8>> {
    let limit = SMALL_BODY_BYTES.min(max_body_bytes);
    if compressed.len() > limit {
        return None;
    }
    let mut inflated = Vec::with_capacity(compressed.len() * 4);
    flate2::bufread::MultiGzDecoder::new(compressed).take(limit as u64).read_to_end(&mut inflated).ok()?;
    (inflated.len() < limit).then_some(inflated)
}

fn inflate_body(
    compressed: &[u8],
    max_body_bytes: usize,
    mut reservation: Reservation,
) -> Result<(Vec<u8>, Reservation), ApiError> {
    let mut decoder = flate2::bufread::MultiGzDecoder::new(compressed);
    let mut inflated = Vec::new();
    loop {
        let read_count = (&mut decoder)
            .take(INFLATE_STEP_BYTES)
            .read_to_end(&mut inflated)
            .map_err(|error| ApiError::invalid(format!("the request body is not valid gzip: {error}")))?;
        if read_count == 0 {
            return Ok((inflated, reservation));
        }
        check_body_size("inflated request body", inflated.len(), max_body_bytes)?;
        reservation.grow_to(inflated.len().saturating_sub(SMALL_BODY_BYTES))?;
    }
}

/// A complete, inflated request body.
pub struct RequestBody {
    bytes: Bytes,
    reservation: Reservation,
    pool: CodecPool,
}

impl RequestBody {
    /// Applies `parser`, off the I/O threads if the body is large, and frees the bytes. Keep the returned
    /// reservation for as long as the parsed value occupies memory.
    pub async fn parse<T: Send + 'static>(
        self,
        parser: impl FnOnce(&[u8]) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<(T, Reservation), ApiError> {
        let Self { bytes, reservation, pool } = self;
        let is_small = bytes.len() <= SMALL_BODY_BYTES;
        let parse = move || Ok((parser(&bytes)?, reservation));
        if is_small { parse() } else { pool.run_function(parse).await }
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;
    use pagevec_node::ErrorCode;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_budget_refuses_large_bodies_only_until_it_is_released() {
        let reader = BodyReader::new(1 << 20, MemoryBudget::new(1 << 20, "--body-memory"), CodecPool::new(1));
        let create_request = |byte_count| Request::new(Body::from(vec![0_u8; byte_count]));
        let first = reader.read_body(create_request(1 << 20)).await.unwrap();
        let refused = reader.read_body(create_request(1 << 20)).await;
        assert_eq!(refused.err().map(|error| error.code), Some(Code::Node(ErrorCode::Overloaded)));
        assert!(reader.read_body(create_request(SMALL_BODY_BYTES)).await.is_ok());
        drop(first);
        assert!(reader.read_body(create_request(1 << 20)).await.is_ok());
    }
}
