//! Reading request bodies within size, time and memory limits, and moving large JSON work off the I/O threads.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::Request;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_ENCODING;
use bytes::Bytes;
use futures::StreamExt;
use hyper::body::Body as _;
use pagevec_node::ErrorCode;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{ApiError, Code};

/// Bodies up to this size are parsed on the I/O thread and are exempt from the memory budget, so that
/// large writes cannot delay queries. A query vector of 4,096 dimensions fits.
const SMALL_BODY_BYTES: usize = 128 << 10;
const BUDGET_UNIT_BYTES: usize = 1 << 10;
const INFLATE_STEP_BYTES: u64 = 1 << 20;
/// How long a body of known size waits for the memory budget before it is refused.
const BUDGET_TIMEOUT: Duration = Duration::from_secs(5);
/// Timeout for receiving a body, which bounds how long a stalled client holds its share of the budget.
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(120);

/// Runs CPU-heavy encoding and decoding on a bounded number of blocking threads.
#[derive(Clone)]
pub struct CodecPool(Arc<Semaphore>);

impl CodecPool {
    /// Creates a pool that runs at most `thread_count` functions at a time.
    pub fn new(thread_count: usize) -> Self {
        Self(Arc::new(Semaphore::new(thread_count.max(1))))
    }

    /// Runs `function` on a pool thread.
    pub async fn run_function<T: Send + 'static>(
        &self,
        function: impl FnOnce() -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let permit = self.0.clone().acquire_owned().await.map_err(ApiError::internal)?;
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            function()
        });
        task.await.map_err(ApiError::internal)?
    }
}

/// A share of the memory budget for bodies, released on drop.
pub struct BodyReservation {
    budget: Arc<Semaphore>,
    permit: Option<OwnedSemaphorePermit>,
}

impl BodyReservation {
    fn count_missing_units(&self, byte_count: usize) -> u32 {
        let held_count = self.permit.as_ref().map_or(0, OwnedSemaphorePermit::num_permits);
        let needed_count = byte_count.saturating_sub(SMALL_BODY_BYTES).div_ceil(BUDGET_UNIT_BYTES);
        u32::try_from(needed_count.saturating_sub(held_count)).unwrap_or(u32::MAX)
    }

    /// Waits for the initial share. Waiting is safe only while nothing is held.
    async fn acquire_bytes(&mut self, byte_count: usize) -> Result<(), ApiError> {
        let unit_count = self.count_missing_units(byte_count);
        if unit_count > 0 {
            let permit =
                tokio::time::timeout(BUDGET_TIMEOUT, self.budget.clone().acquire_many_owned(unit_count));
            self.permit = Some(permit.await.ok().and_then(Result::ok).ok_or_else(create_budget_error)?);
        }
        Ok(())
    }

    fn grow_to(&mut self, byte_count: usize) -> Result<(), ApiError> {
        let unit_count = self.count_missing_units(byte_count);
        if unit_count > 0 {
            let added =
                self.budget.clone().try_acquire_many_owned(unit_count).map_err(|_| create_budget_error())?;
            match &mut self.permit {
                Some(permit) => permit.merge(added),
                None => self.permit = Some(added),
            }
        }
        Ok(())
    }
}

fn create_budget_error() -> ApiError {
    ApiError::new(
        Code::Node(ErrorCode::Overloaded),
        "the request bodies in progress exceed this node's --body-memory",
    )
}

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
    budget: Arc<Semaphore>,
    pool: CodecPool,
}

impl BodyReader {
    /// `max_body_bytes` limits one body, before and after inflation; `budget_bytes` limits their sum.
    pub fn new(max_body_bytes: usize, budget_bytes: usize, pool: CodecPool) -> Self {
        // A body within the limit must be able to succeed on an idle node.
        let unit_count = budget_bytes.max(max_body_bytes).div_ceil(BUDGET_UNIT_BYTES);
        Self { max_body_bytes, budget: Arc::new(Semaphore::new(unit_count)), pool }
    }

    /// Receives and inflates the body of `request`.
    pub async fn read_body(&self, request: Request) -> Result<RequestBody, ApiError> {
        let is_gzip = is_gzip_encoded(request.headers())?;
        let body = request.into_body();
        let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let max_body_bytes = self.max_body_bytes;
        check_body_size("request body", declared_bytes, max_body_bytes)?;
        let mut reservation = BodyReservation { budget: self.budget.clone(), permit: None };
        reservation.acquire_bytes(declared_bytes).await?;

        let receive = async {
            let mut buffer = Vec::with_capacity(declared_bytes);
            let mut stream = body.into_data_stream();
            while let Some(chunk) = stream.next().await {
                let chunk = chunk
                    .map_err(|error| ApiError::invalid(format!("the request body is incomplete: {error}")))?;
                check_body_size("request body", buffer.len() + chunk.len(), max_body_bytes)?;
                reservation.grow_to(buffer.len() + chunk.len())?;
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
    mut reservation: BodyReservation,
) -> Result<(Vec<u8>, BodyReservation), ApiError> {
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
        reservation.grow_to(inflated.len())?;
    }
}

/// A complete, inflated request body.
pub struct RequestBody {
    bytes: Bytes,
    reservation: BodyReservation,
    pool: CodecPool,
}

impl RequestBody {
    /// Applies `parser`, off the I/O threads if the body is large, and frees the bytes. Keep the returned
    /// reservation for as long as the parsed value occupies memory.
    pub async fn parse<T: Send + 'static>(
        self,
        parser: impl FnOnce(&[u8]) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<(T, BodyReservation), ApiError> {
        let Self { bytes, reservation, pool } = self;
        let is_small = bytes.len() <= SMALL_BODY_BYTES;
        let parse = move || Ok((parser(&bytes)?, reservation));
        if is_small { parse() } else { pool.run_function(parse).await }
    }
}

#[cfg(test)]
mod tests {
    use axum::body::Body;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_full_budget_refuses_large_bodies_only_until_it_is_released() {
        let reader = BodyReader::new(1 << 20, 1 << 20, CodecPool::new(1));
        let create_request = |byte_count| Request::new(Body::from(vec![0_u8; byte_count]));
        let first = reader.read_body(create_request(1 << 20)).await.unwrap();
        let refused = reader.read_body(create_request(1 << 20)).await;
        assert_eq!(refused.err().map(|error| error.code), Some(Code::Node(ErrorCode::Overloaded)));
        assert!(reader.read_body(create_request(SMALL_BODY_BYTES)).await.is_ok());
        drop(first);
        assert!(reader.read_body(create_request(1 << 20)).await.is_ok());
    }
}
