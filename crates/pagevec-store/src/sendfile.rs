//! Sends file ranges as response bodies without copying them.
//!
//! hyper has no `sendfile` support, but with vectored writes it passes body buffers to the socket
//! unchanged. A body therefore yields slices of [`PLACEHOLDER`], and [`Connection`] replaces each one with
//! the next queued file range. Besides two copies, this saves the allocation of socket buffers, which
//! collapsed the store at 5 GB/s (journal/test-store.md).

use std::collections::VecDeque;
use std::fs::File;
use std::io::{self, IoSlice};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, Interest, ReadBuf};
use tokio::net::TcpStream;

/// The largest file range in one body frame.
pub(crate) const CHUNK_BYTES: usize = 512 << 10;

/// Only its addresses are used.
static PLACEHOLDER: [u8; CHUNK_BYTES] = [0; CHUNK_BYTES];

/// A file and a start offset.
type FilePosition = (Arc<File>, u64);

/// The position behind each placeholder that a connection has not finished sending.
#[derive(Clone, Default)]
pub(crate) struct FileQueue(Arc<Mutex<VecDeque<FilePosition>>>);

impl FileQueue {
    /// Returns the next body frame of this connection: `1..=CHUNK_BYTES` bytes of `file` at `offset`.
    ///
    /// The range must be in the page cache (see [`load_range`]), or `sendfile` blocks a network thread.
    pub(crate) async fn create_chunk(
        &self,
        file: &Arc<File>,
        offset: u64,
        length: usize,
    ) -> io::Result<Bytes> {
        if cfg!(target_os = "linux") {
            self.0.lock().push_back((file.clone(), offset));
            return Ok(Bytes::from_static(&PLACEHOLDER[..length]));
        }
        Ok(read_chunk(file.clone(), offset, length).await?.into())
    }
}

/// Reads `range` of `file` into the page cache on the blocking pool, without copying it.
pub(crate) async fn load_range(file: Arc<File>, range: Range<u64>) -> io::Result<()> {
    tokio::task::spawn_blocking(move || system::load_range(&file, range)).await?
}

/// Copies a file range into memory on the blocking pool.
pub(crate) async fn read_chunk(file: Arc<File>, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    tokio::task::spawn_blocking(move || {
        let mut buffer = vec![0; length];
        file.read_exact_at(&mut buffer, offset)?;
        Ok(buffer)
    })
    .await?
}

/// A socket that must be served with `writev(true)`, which stops hyper from copying body buffers.
pub(crate) struct Connection {
    pub stream: TcpStream,
    pub file_queue: FileQueue,
}

impl Connection {
    fn send_placeholder(&self, placeholder: &[u8]) -> io::Result<usize> {
        let mut queue = self.file_queue.0.lock();
        let (file, chunk_offset) = queue.front().expect("each placeholder has a queued range");
        let offset = chunk_offset + (placeholder.as_ptr().addr() - PLACEHOLDER.as_ptr().addr()) as u64;
        let sent_length = system::send_file(&self.stream, file, offset, placeholder.len())?;
        if sent_length == placeholder.len() {
            queue.pop_front();
        }
        Ok(sent_length)
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, buffer: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffers: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let is_placeholder =
            |buffer: &IoSlice| !buffer.is_empty() && PLACEHOLDER.as_ptr_range().contains(&buffer.as_ptr());
        let Some(placeholder_index) = buffers.iter().position(is_placeholder) else {
            return Pin::new(&mut self.stream).poll_write_vectored(context, buffers);
        };
        let send = || match buffers[..placeholder_index].iter().find(|buffer| !buffer.is_empty()) {
            Some(buffer) => system::send_corked(&self.stream, buffer),
            None => self.send_placeholder(&buffers[placeholder_index]),
        };
        loop {
            ready!(self.stream.poll_write_ready(context))?;
            match self.stream.try_io(Interest::WRITABLE, send) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
                result => return Poll::Ready(result),
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(target_os = "linux")]
mod system {
    use std::num::NonZeroU64;
    use std::sync::LazyLock;

    use rustix::fs::{Advice, fadvise};
    use rustix::net::SendFlags;

    use super::*;

    pub(super) fn load_range(file: &File, mut range: Range<u64>) -> io::Result<()> {
        static NULL_DEVICE: LazyLock<io::Result<File>> =
            LazyLock::new(|| File::options().write(true).open("/dev/null"));
        let null_device = NULL_DEVICE.as_ref().map_err(|error| io::Error::from(error.kind()))?;
        // Submits the whole range at once, and nothing beyond it, whatever the device's read-ahead is.
        fadvise(file, 0, None, Advice::Random)?;
        fadvise(file, range.start, NonZeroU64::new(range.end - range.start), Advice::WillNeed)?;
        while !range.is_empty() {
            let length = (range.end - range.start) as usize;
            if rustix::fs::sendfile(null_device, file, Some(&mut range.start), length)? == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
        }
        Ok(())
    }

    /// Holds `buffer` back so that it shares a packet with the file range that follows.
    pub(super) fn send_corked(stream: &TcpStream, buffer: &[u8]) -> io::Result<usize> {
        Ok(rustix::net::send(stream, buffer, SendFlags::MORE)?)
    }

    pub(super) fn send_file(
        stream: &TcpStream,
        file: &File,
        mut offset: u64,
        length: usize,
    ) -> io::Result<usize> {
        Ok(rustix::fs::sendfile(stream, file, Some(&mut offset), length)?)
    }
}

/// On other systems every chunk is copied, so no placeholder reaches the socket.
#[cfg(not(target_os = "linux"))]
mod system {
    use super::*;

    pub(super) fn load_range(_: &File, _: Range<u64>) -> io::Result<()> {
        Ok(())
    }

    pub(super) fn send_corked(_: &TcpStream, _: &[u8]) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }

    pub(super) fn send_file(_: &TcpStream, _: &File, _: u64, _: usize) -> io::Result<usize> {
        Err(io::ErrorKind::Unsupported.into())
    }
}
