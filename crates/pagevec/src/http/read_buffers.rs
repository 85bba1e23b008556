//! Bounds the read buffers of connections. A request grows hyper's buffer, which then stays as long as its connection.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::receive_limit::{ReceiveLimit, STALL_TIMEOUT};

/// This size covers a query vector.
pub(super) const MAX_UNCOUNTED_BODY_BYTES: u64 = 16 << 10;
/// The initial size of the buffer.
const MAX_UNCOUNTED_HEADER_BYTES: u64 = 8 << 10;
/// hyper doubles its buffer after a read that fills it.
const MAX_UNCOUNTED_READ_BYTES: u64 = MAX_UNCOUNTED_HEADER_BYTES - 1;
/// Common proxies refuse larger headers, so those need no persistent connection.
const MAX_KEEP_ALIVE_HEADER_BYTES: u64 = 64 << 10;

/// The limits that all connections of a listener share.
#[derive(Clone)]
pub(super) struct BufferLimits {
    /// Connections that may grow their buffer and keep it. Further ones are closed after a large request.
    persistent_buffers: Arc<Semaphore>,
    /// Those further connections that receive large headers, which must fit in the buffer.
    header_buffers: ReceiveLimit,
}

impl Default for BufferLimits {
    fn default() -> Self {
        Self { persistent_buffers: Arc::new(Semaphore::new(1024)), header_buffers: ReceiveLimit::new(512) }
    }
}

/// Counts the read buffer of one connection toward the [`BufferLimits`].
pub(super) struct BufferAccount {
    limits: BufferLimits,
    persistent_permit: OnceLock<Option<OwnedSemaphorePermit>>,
    /// Since the headers of the previous request were parsed. A parsed request lacks its whitespace.
    received_bytes: AtomicU64,
    previous_body_bytes: AtomicU64,
    body_token: Arc<()>,
}

impl BufferAccount {
    pub fn new(limits: BufferLimits) -> Arc<Self> {
        Arc::new(Self {
            limits,
            persistent_permit: OnceLock::new(),
            received_bytes: 0.into(),
            previous_body_bytes: 0.into(),
            body_token: Arc::default(),
        })
    }

    /// Returns a token that marks the connection's request as incomplete until it is dropped.
    pub fn get_body_token(&self) -> Arc<()> {
        self.body_token.clone()
    }

    /// Returns a stream that reports the bytes read from `stream` to this account, and reads only what it permits.
    pub fn count_received_bytes<S>(self: &Arc<Self>, stream: S) -> CountingStream<S> {
        CountingStream { stream, account: self.clone(), header_permit: None }
    }

    /// Returns whether the connection may stay open after the request whose headers have just been parsed.
    /// `body_bytes` is `None` for a chunked body.
    pub fn allows_keep_alive(&self, body_bytes: Option<u64>) -> bool {
        let body_bytes = body_bytes.unwrap_or(u64::MAX);
        let header_bytes = self.count_unparsed_bytes().saturating_sub(body_bytes);
        self.received_bytes.store(0, Ordering::Relaxed);
        self.previous_body_bytes.store(body_bytes, Ordering::Relaxed);
        let needs_permit = header_bytes > MAX_UNCOUNTED_HEADER_BYTES
            || body_bytes > MAX_UNCOUNTED_BODY_BYTES
            || self.persistent_permit.get().is_some();
        !needs_permit || (header_bytes <= MAX_KEEP_ALIVE_HEADER_BYTES && self.try_acquire_persistent_permit())
    }

    /// Returns the bytes received after the previous body: headers, and possibly the start of their body.
    fn count_unparsed_bytes(&self) -> u64 {
        (self.received_bytes.load(Ordering::Relaxed))
            .saturating_sub(self.previous_body_bytes.load(Ordering::Relaxed))
    }

    /// The first result applies until the connection ends.
    fn try_acquire_persistent_permit(&self) -> bool {
        let acquire_permit = || self.limits.persistent_buffers.clone().try_acquire_owned().ok();
        self.persistent_permit.get_or_init(acquire_permit).is_some()
    }
}

/// A connection's permit of [`BufferLimits::header_buffers`].
enum HeaderPermit {
    Pending(BoxFuture<'static, OwnedSemaphorePermit>),
    Acquired { _permit: OwnedSemaphorePermit, eviction: BoxFuture<'static, ()> },
    Evicted,
}

pub(super) struct CountingStream<S> {
    stream: S,
    account: Arc<BufferAccount>,
    header_permit: Option<HeaderPermit>,
}

impl<S> CountingStream<S> {
    /// Waits for the permit. Fails if it was acquired over [`STALL_TIMEOUT`] ago and another connection waits.
    fn poll_header_permit(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        loop {
            let limit = self.account.limits.header_buffers.clone();
            self.header_permit = Some(match &mut self.header_permit {
                None => HeaderPermit::Pending(async move { limit.acquire_permit().await }.boxed()),
                Some(HeaderPermit::Pending(acquisition)) => {
                    let _permit = ready!(acquisition.poll_unpin(context));
                    let eviction = async move {
                        tokio::time::sleep(STALL_TIMEOUT).await;
                        limit.wait_for_contention().await;
                    };
                    HeaderPermit::Acquired { _permit, eviction: eviction.boxed() }
                }
                Some(HeaderPermit::Acquired { eviction, .. }) => match eviction.poll_unpin(context) {
                    Poll::Pending => return Poll::Ready(Ok(())),
                    Poll::Ready(()) => HeaderPermit::Evicted,
                },
                Some(HeaderPermit::Evicted) => {
                    let message =
                        format!("a request with large headers took over {STALL_TIMEOUT:?} to arrive");
                    return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, message)));
                }
            });
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for CountingStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let has_incomplete_body = Arc::strong_count(&self.account.body_token) > 1;
        if (has_incomplete_body && self.header_permit.is_some())
            || (self.account.count_unparsed_bytes() >= MAX_UNCOUNTED_READ_BYTES
                && !self.account.try_acquire_persistent_permit())
        {
            ready!(self.poll_header_permit(context))?;
        }
        let may_grow = matches!(self.account.persistent_permit.get(), Some(Some(_)));
        let max_bytes = if may_grow { u64::MAX } else { MAX_UNCOUNTED_READ_BYTES };
        let initial_length = buffer.filled().len();
        let result = Pin::new(&mut (&mut self.stream).take(max_bytes)).poll_read(context, buffer);
        let read_bytes = buffer.filled().len() - initial_length;
        self.account.received_bytes.fetch_add(read_bytes as u64, Ordering::Relaxed);
        result
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for CountingStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    /// Without it, hyper would copy each response into a buffer of the connection.
    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncWriteExt, DuplexStream};
    use tokio::time::{Instant, timeout};

    use super::*;

    const SENT_BYTES: usize = 100_000;

    fn create_limits() -> BufferLimits {
        BufferLimits { persistent_buffers: Arc::new(Semaphore::new(1)), header_buffers: ReceiveLimit::new(1) }
    }

    /// Returns both ends of a connection whose client has sent `SENT_BYTES`.
    async fn open_connection(limits: &BufferLimits) -> (CountingStream<DuplexStream>, DuplexStream) {
        let (mut client, server) = tokio::io::duplex(SENT_BYTES);
        client.write_all(&vec![0; SENT_BYTES]).await.unwrap();
        (BufferAccount::new(limits.clone()).count_received_bytes(server), client)
    }

    #[tokio::test(start_paused = true)]
    async fn large_headers_wait_for_a_permit_and_evict_stalled_headers() {
        let (limits, mut buffer) = (create_limits(), vec![0; SENT_BYTES]);
        let (mut persistent, _client) = open_connection(&limits).await;
        persistent.read_exact(&mut buffer).await.unwrap();
        let (mut stalled, _client) = open_connection(&limits).await;
        stalled.read_exact(&mut buffer).await.unwrap();
        let start_time = Instant::now();
        let stalled_read = tokio::spawn(async move { stalled.read_u8().await });

        let (mut waiting, _client) = open_connection(&limits).await;
        waiting.read_exact(&mut buffer).await.unwrap();
        assert!((STALL_TIMEOUT..2 * STALL_TIMEOUT).contains(&start_time.elapsed()));
        assert_eq!(stalled_read.await.unwrap().unwrap_err().kind(), io::ErrorKind::TimedOut);
        assert!(timeout(10 * STALL_TIMEOUT, waiting.read_u8()).await.is_err(), "evicted without contention");
    }

    #[tokio::test(start_paused = true)]
    async fn a_request_with_large_headers_is_evicted_only_until_its_body_is_complete() {
        for is_complete in [false, true] {
            let (limits, mut buffer) = (create_limits(), vec![0; SENT_BYTES]);
            let _permit = limits.persistent_buffers.try_acquire().unwrap();
            let (mut holder, _client) = open_connection(&limits).await;
            holder.read_exact(&mut buffer).await.unwrap();
            holder.account.allows_keep_alive(Some(100));
            let _token = (!is_complete).then(|| holder.account.get_body_token());
            tokio::spawn(async move { holder.read_u8().await });
            let (mut waiting, _client) = open_connection(&limits).await;
            let result = timeout(2 * STALL_TIMEOUT, waiting.read_exact(&mut buffer)).await;
            assert_eq!(result.is_err(), is_complete);
        }
    }

    #[tokio::test]
    async fn a_body_grows_only_a_counted_buffer() {
        let (limits, mut buffer) = (create_limits(), vec![0; SENT_BYTES]);
        let mut connections = [open_connection(&limits).await, open_connection(&limits).await];
        for ((stream, _), expected_bytes) in connections.iter_mut().zip([SENT_BYTES, 8191]) {
            stream.account.allows_keep_alive(Some(SENT_BYTES as u64));
            assert_eq!(stream.read(&mut buffer).await.unwrap(), expected_bytes);
        }
    }
}
