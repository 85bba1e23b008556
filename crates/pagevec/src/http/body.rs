//! Reading request bodies within size, time and memory limits.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_ENCODING;
use bytes::Bytes;
use futures::StreamExt;
use hyper::body::Body as _;
use pagevec_node::{ErrorCode, MemoryClass, MemoryPool, MemoryReservation};
use tokio::time::{Instant, sleep_until};

use super::read_buffers::MAX_UNCOUNTED_BODY_BYTES;
use super::receive_limit::{ReceiveLimit, STALL_TIMEOUT};
use super::{ApiError, Authorization, Code, CodecPool};
use crate::wire::estimate_parsed_bytes;

/// Bodies up to this size are parsed on the I/O thread and wait for no memory, so that
/// large writes cannot delay queries. A query vector of 4,096 dimensions fits.
const SMALL_BODY_BYTES: usize = 128 << 10;
const INFLATE_STEP_BYTES: u64 = 1 << 20;
const RECEIVE_TIMEOUT: Duration = Duration::from_secs(120);
/// Each incomplete body without a reservation has up to `SMALL_BODY_BYTES`.
const MAX_UNRESERVED_BODY_COUNT: usize = 1024;
/// An upload is stalled after `STALL_TIMEOUT` below the rate that `RECEIVE_TIMEOUT` requires.
const PROGRESS_STEP_COUNT: usize = (RECEIVE_TIMEOUT.as_secs() / STALL_TIMEOUT.as_secs()) as usize;

fn check_body_size(description: &str, byte_count: usize, max_body_bytes: usize) -> Result<(), ApiError> {
    if byte_count <= max_body_bytes {
        return Ok(());
    }
    let message = format!("the {description} exceeds the limit of {max_body_bytes} bytes");
    // Another node can have a greater limit.
    Err(ApiError::new(Code::BodyTooLarge, message).restrict_to_attempt())
}

/// Receives the request bodies of one node.
#[derive(Clone)]
pub struct BodyReader {
    max_body_bytes: usize,
    memory_pool: Arc<MemoryPool>,
    memory_class: MemoryClass,
    pool: CodecPool,
    small_body_limit: ReceiveLimit,
    /// Separate, because its holders can wait for `memory_pool`.
    large_body_limit: ReceiveLimit,
}

impl BodyReader {
    /// `max_body_bytes` limits one body, before and after inflation; `memory_pool` limits their sum.
    pub fn new(max_body_bytes: usize, memory_pool: Arc<MemoryPool>, pool: CodecPool) -> Self {
        let [small_body_limit, large_body_limit] = [MAX_UNRESERVED_BODY_COUNT; 2].map(ReceiveLimit::new);
        Self {
            max_body_bytes,
            memory_pool,
            memory_class: MemoryClass::Body,
            pool,
            small_body_limit,
            large_body_limit,
        }
    }

    /// Returns a reader with the same limits, whose small bodies never wait for those of this one.
    pub fn with_separate_permits(&self) -> Self {
        Self { small_body_limit: ReceiveLimit::new(MAX_UNRESERVED_BODY_COUNT), ..self.clone() }
    }

    /// Returns a reader with the same limits, whose bodies reserve their memory in `memory_class`.
    pub fn with_memory_class(&self, memory_class: MemoryClass) -> Self {
        Self { memory_class, ..self.clone() }
    }

    /// Returns the size up to which a binary body, and its decoded form, are never refused as too large.
    pub fn get_guaranteed_body_bytes(&self) -> usize {
        self.max_body_bytes.min(self.memory_pool.get_guaranteed_reservation_bytes() * 2 / 5)
    }

    /// Receives and inflates the body of `request`.
    pub async fn read_body(&self, request: Request) -> Result<RequestBody, ApiError> {
        let is_gzip = is_gzip_encoded(request.headers())?;
        let authorization = Authorization::from_request(&request).ok();
        let body = request.into_body();
        let declared_bytes = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
        let max_body_bytes = self.max_body_bytes;
        check_body_size("request body", declared_bytes, max_body_bytes)?;
        let receive = self.receive_bytes(body, declared_bytes);
        let (mut buffer, mut reservation) =
            tokio::time::timeout(RECEIVE_TIMEOUT, receive).await.map_err(|_| {
                ApiError::new(
                    Code::RequestTimeout,
                    format!("the request body took over {RECEIVE_TIMEOUT:?} to arrive"),
                )
            })??;

        if is_gzip {
            (buffer, reservation) = match inflate_small_body(&buffer, max_body_bytes) {
                Some(inflated) => (inflated, reservation),
                None => {
                    if reservation.get_byte_count() == 0 {
                        // RFC 1952: a member ends with its inflated size.
                        let inflated_bytes =
                            buffer.last_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes));
                        reservation = self.reserve_body(max_body_bytes.min(inflated_bytes as usize)).await?;
                    }
                    self.pool.run_function(move || inflate_body(&buffer, max_body_bytes, reservation)).await?
                }
            };
        }
        Ok(RequestBody { bytes: buffer.into(), reservation, pool: self.pool.clone(), authorization })
    }

    /// Reserves `declared_bytes` only once more than `SMALL_BODY_BYTES` have arrived. Until then, a permit
    /// accounts for the body.
    async fn receive_bytes(
        &self,
        body: Body,
        declared_bytes: usize,
    ) -> Result<(Vec<u8>, MemoryReservation), ApiError> {
        let mut buffer = Vec::with_capacity(declared_bytes.min(MAX_UNCOUNTED_BODY_BYTES as usize));
        let mut reservation = self.memory_pool.create_reservation(self.memory_class);
        let mut stream = body.into_data_stream();
        let (mut progress_time, mut next_progress_bytes) = (Instant::now(), 0);
        let limit =
            if declared_bytes > SMALL_BODY_BYTES { &self.large_body_limit } else { &self.small_body_limit };
        let mut permit = None;
        loop {
            let permit_limit = permit.as_ref().map(|_| limit);
            let is_evictable = permit.is_some() || buffer.len() > SMALL_BODY_BYTES;
            let chunk = tokio::select! {
                biased;
                chunk = stream.next() => chunk,
                error = self.wait_for_eviction(progress_time, permit_limit), if is_evictable => return Err(error),
            };
            let Some(chunk) = chunk else { return Ok((buffer, reservation)) };
            let chunk = chunk.map_err(|error| {
                ApiError::invalid(format!("the request body is incomplete: {error}")).restrict_to_attempt()
            })?;
            let received_bytes = buffer.len() + chunk.len();
            check_body_size("request body", received_bytes, self.max_body_bytes)?;
            let total_bytes = declared_bytes.max(received_bytes);
            if buffer.len() > SMALL_BODY_BYTES {
                reservation.grow_to(total_bytes)?;
            } else if received_bytes > SMALL_BODY_BYTES {
                reservation = self.reserve_body(total_bytes).await?;
                reservation.grow_to(total_bytes)?;
                buffer.reserve_exact(total_bytes - buffer.len());
                permit = None;
                progress_time = Instant::now();
            } else if received_bytes > MAX_UNCOUNTED_BODY_BYTES as usize && permit.is_none() {
                permit = Some(limit.acquire_permit().await);
                progress_time = Instant::now();
                buffer.reserve_exact(total_bytes.min(SMALL_BODY_BYTES) - buffer.len());
            }
            buffer.extend_from_slice(&chunk);
            if received_bytes > next_progress_bytes {
                progress_time = Instant::now();
                next_progress_bytes = received_bytes + total_bytes / PROGRESS_STEP_COUNT;
            }
        }
    }

    /// Includes what a typical body takes once it is parsed, because a reservation cannot wait in order to grow.
    async fn reserve_body(&self, byte_count: usize) -> Result<MemoryReservation, ApiError> {
        Ok(self.memory_pool.reserve_bytes(self.memory_class, byte_count * 5 / 2).await?)
    }

    /// `permit_limit` is set if the body has a permit of that limit instead of a reservation.
    async fn wait_for_eviction(
        &self,
        progress_time: Instant,
        permit_limit: Option<&ReceiveLimit>,
    ) -> ApiError {
        sleep_until(progress_time + STALL_TIMEOUT).await;
        let cause = match permit_limit {
            Some(limit) => {
                limit.wait_for_contention().await;
                format!("this node is receiving its limit of {MAX_UNRESERVED_BODY_COUNT} bodies")
            }
            None => self.memory_pool.wait_for_contention().await.to_string(),
        };
        ApiError::new(
            Code::Node(ErrorCode::Overloaded),
            format!("the request body stalled for over {STALL_TIMEOUT:?}, and {cause}"),
        )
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
    mut reservation: MemoryReservation,
) -> Result<(Vec<u8>, MemoryReservation), ApiError> {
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
        reservation.grow_to(compressed.len() + inflated.len())?;
    }
}

/// A complete, inflated request body.
pub struct RequestBody {
    bytes: Bytes,
    reservation: MemoryReservation,
    pool: CodecPool,
    authorization: Option<Arc<Authorization>>,
}

impl RequestBody {
    /// Applies `parser`, off the I/O threads if the body is large, and frees the bytes. Resize the returned
    /// reservation to the copies of the parsed value, and keep it as long as they exist.
    ///
    /// The operation begins with the return: its key is still valid, and the start of a change is recorded.
    pub async fn parse<T: Send + 'static>(
        self,
        parser: impl FnOnce(&[u8]) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<(T, MemoryReservation), ApiError> {
        let Self { bytes, reservation, pool, authorization } = self;
        let parsed = if bytes.len() <= SMALL_BODY_BYTES {
            (parser(&bytes)?, reservation)
        } else {
            let estimate_bytes =
                move || Ok((bytes.len() + estimate_parsed_bytes(&bytes), bytes, reservation));
            let (byte_count, bytes, mut reservation) = pool.run_function(estimate_bytes).await?;
            reservation.suspend_for_growth(bytes.len(), byte_count).await?;
            pool.run_function(move || Ok((parser(&bytes)?, reservation))).await?
        };
        if let Some(authorization) = authorization {
            authorization.begin_operation().await?;
        }
        Ok(parsed)
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, stream};
    use pagevec_node::MemoryPoolConfig;
    use pagevec_storage::PageCache;

    use super::*;

    fn create_reader(max_body_bytes: usize, pool_bytes: u64) -> BodyReader {
        let config = MemoryPoolConfig { min_bytes: pool_bytes, max_bytes: pool_bytes };
        BodyReader::new(max_body_bytes, MemoryPool::new(config, PageCache::new(0)), CodecPool::new(1))
    }

    /// Starts an upload that sends `initial_bytes`, and then `bytes_per_second` for 10 s.
    fn start_upload(
        reader: &Arc<BodyReader>,
        initial_bytes: usize,
        bytes_per_second: usize,
    ) -> tokio::task::JoinHandle<Result<usize, ApiError>> {
        let later_sizes = stream::iter(0..10)
            .then(move |_| tokio::time::sleep(Duration::from_secs(1)).map(move |()| bytes_per_second));
        let chunks = stream::iter([initial_bytes])
            .chain(later_sizes)
            .map(|size| std::io::Result::Ok(vec![0_u8; size]));
        let (reader, request) = (reader.clone(), Request::new(Body::from_stream(chunks)));
        tokio::spawn(async move { Ok(reader.read_body(request).await?.bytes.len()) })
    }

    #[tokio::test(start_paused = true)]
    async fn upload_is_evicted_only_if_stalled_under_contention() {
        let reader = Arc::new(create_reader(8 << 20, 8 << 20));
        for (bytes_per_second, has_contention, is_evicted) in
            [(1, true, true), (1, false, false), (200_000, true, false)]
        {
            // The first chunk takes the maximum reservation, as a declared length would.
            let upload = start_upload(&reader, 4 << 20, bytes_per_second);
            tokio::task::yield_now().await;
            if has_contention {
                let other = reader.read_body(Request::new(Body::from(vec![0_u8; 2 << 20]))).await;
                assert_eq!(other.is_ok(), is_evicted);
            }
            let expected = if is_evicted {
                Err(Code::Node(ErrorCode::Overloaded))
            } else {
                Ok((4 << 20) + 10 * bytes_per_second)
            };
            assert_eq!(upload.await.unwrap().map_err(|error| error.code), expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_bodies_without_a_reservation_are_evicted_only_beyond_their_limit() {
        let reader = Arc::new(create_reader(8 << 20, 8 << 20));
        for excess_count in [0, 1] {
            let uploads =
                (0..MAX_UNRESERVED_BODY_COUNT + excess_count).map(|_| start_upload(&reader, 20_000, 1));
            let results = futures::future::try_join_all(uploads).await.unwrap();
            assert_eq!(results.last().unwrap().as_ref().ok(), Some(&20_010));
            let error_code = results.into_iter().find_map(Result::err).map(|error| error.code);
            assert_eq!(error_code, (excess_count > 0).then_some(Code::Node(ErrorCode::Overloaded)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn steady_bodies_beyond_their_limit_are_not_evicted() {
        let reader = Arc::new(create_reader(8 << 20, 8 << 20));
        let uploads = (0..=MAX_UNRESERVED_BODY_COUNT).map(|_| start_upload(&reader, 20_000, 8_000));
        for result in futures::future::try_join_all(uploads).await.unwrap() {
            assert_eq!(result.ok(), Some(100_000));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_pool_refuses_large_bodies_only_until_it_is_released() {
        let reader = create_reader(1 << 20, 2 << 20);
        let create_request = |byte_count| Request::new(Body::from(vec![0_u8; byte_count]));
        let first = reader.read_body(create_request(1 << 20)).await.unwrap();
        let refused = reader.read_body(create_request(1 << 20)).await;
        assert_eq!(refused.err().map(|error| error.code), Some(Code::Node(ErrorCode::Overloaded)));
        assert!(reader.read_body(create_request(SMALL_BODY_BYTES)).await.is_ok());
        drop(first);
        assert!(reader.read_body(create_request(1 << 20)).await.is_ok());
    }
}
