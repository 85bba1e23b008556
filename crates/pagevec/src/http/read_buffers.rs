//! Bounds the read buffers of idle connections. A request grows hyper's buffer, which then stays as long as its
//! connection.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// This size covers a query vector.
const MAX_UNCOUNTED_BODY_BYTES: u64 = 16 << 10;
/// The initial size of the buffer.
const MAX_UNCOUNTED_HEADER_BYTES: u64 = 8 << 10;
/// Larger headers get no permit. Common proxies refuse them, so they need no persistent connection.
const MAX_COUNTED_HEADER_BYTES: u64 = 64 << 10;
/// Further connections with a grown buffer are closed after their response.
pub(super) const MAX_GROWN_BUFFER_COUNT: usize = 1024;

/// Counts the read buffer of one connection toward [`MAX_GROWN_BUFFER_COUNT`].
pub(super) struct BufferAccount {
    permits: Arc<Semaphore>,
    permit: OnceLock<Option<OwnedSemaphorePermit>>,
    /// Since the headers of the previous request were parsed. A parsed request lacks its whitespace.
    received_bytes: Arc<AtomicU64>,
    previous_body_bytes: AtomicU64,
}

impl BufferAccount {
    pub fn new(permits: Arc<Semaphore>) -> Self {
        Self {
            permits,
            permit: OnceLock::new(),
            received_bytes: Arc::default(),
            previous_body_bytes: 0.into(),
        }
    }

    /// Returns a stream that reports the bytes read from `stream` to this account.
    pub fn count_received_bytes<S>(&self, stream: S) -> CountingStream<S> {
        CountingStream { stream, received_bytes: self.received_bytes.clone() }
    }

    /// Returns whether the connection may stay open after the request whose headers have just been parsed.
    /// `body_bytes` is `None` for a chunked body.
    pub fn allows_keep_alive(&self, body_bytes: Option<u64>) -> bool {
        let body_bytes = body_bytes.unwrap_or(u64::MAX);
        // The received bytes can include the end of the previous body and the start of this one.
        let header_bytes = (self.received_bytes.swap(0, Ordering::Relaxed))
            .saturating_sub(self.previous_body_bytes.swap(body_bytes, Ordering::Relaxed))
            .saturating_sub(body_bytes);
        let acquire_permit = || {
            self.permits.clone().try_acquire_owned().ok().filter(|_| header_bytes <= MAX_COUNTED_HEADER_BYTES)
        };
        (header_bytes <= MAX_UNCOUNTED_HEADER_BYTES && body_bytes <= MAX_UNCOUNTED_BODY_BYTES)
            || self.permit.get_or_init(acquire_permit).is_some()
    }
}

pub(super) struct CountingStream<S> {
    stream: S,
    received_bytes: Arc<AtomicU64>,
}

impl<S: AsyncRead + Unpin> AsyncRead for CountingStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let initial_length = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        self.received_bytes.fetch_add((buffer.filled().len() - initial_length) as u64, Ordering::Relaxed);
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
