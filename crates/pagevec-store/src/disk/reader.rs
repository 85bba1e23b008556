//! Reads object content into recycled buffers without blocking the network threads.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use parking_lot::Mutex;

/// The most that one `read_chunk` call returns.
pub(crate) const CHUNK_BYTES: usize = 256 << 10;
const MAX_FREE_BUFFER_COUNT: usize = 256;

/// Reuse avoids zeroing and page faults, and the most recently freed buffer is still in the CPU cache.
static FREE_BUFFERS: Mutex<Vec<Vec<u8>>> = Mutex::new(Vec::new());

/// Object bytes in a buffer that returns to the pool on drop.
pub(crate) struct Chunk {
    buffer: Vec<u8>,
    length: usize,
}

impl AsRef<[u8]> for Chunk {
    fn as_ref(&self) -> &[u8] {
        &self.buffer[..self.length]
    }
}

impl AsMut<[u8]> for Chunk {
    fn as_mut(&mut self) -> &mut [u8] {
        &mut self.buffer[..self.length]
    }
}

impl Drop for Chunk {
    fn drop(&mut self) {
        let mut free_buffers = FREE_BUFFERS.lock();
        if free_buffers.len() < MAX_FREE_BUFFER_COUNT {
            free_buffers.push(std::mem::take(&mut self.buffer));
        }
    }
}

/// Reads `length <= CHUNK_BYTES` bytes at `offset`. Only a page cache miss moves to the blocking pool.
pub(crate) async fn read_chunk(file: &Arc<File>, offset: u64, length: usize) -> io::Result<Chunk> {
    let free_buffer = FREE_BUFFERS.lock().pop();
    let mut chunk = Chunk { buffer: free_buffer.unwrap_or_else(|| vec![0; CHUNK_BYTES]), length };
    let cached_length = read_cached_bytes(file, chunk.as_mut(), offset);
    if cached_length == length {
        return Ok(chunk);
    }
    let file = file.clone();
    tokio::task::spawn_blocking(move || {
        file.read_exact_at(&mut chunk.as_mut()[cached_length..], offset + cached_length as u64)?;
        Ok(chunk)
    })
    .await?
}

/// Fills a prefix of `buffer` from the page cache and returns its length.
#[cfg(target_os = "linux")]
fn read_cached_bytes(file: &File, buffer: &mut [u8], offset: u64) -> usize {
    use rustix::io::{Errno, ReadWriteFlags, preadv2};

    match preadv2(file, &mut [io::IoSliceMut::new(buffer)], offset, ReadWriteFlags::NOWAIT) {
        // tmpfs rejects the flag, and its reads do not wait for a device.
        Err(Errno::OPNOTSUPP) => file.read_at(buffer, offset).unwrap_or(0),
        result => result.unwrap_or(0),
    }
}

#[cfg(not(target_os = "linux"))]
fn read_cached_bytes(_file: &File, _buffer: &mut [u8], _offset: u64) -> usize {
    0
}
