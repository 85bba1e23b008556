//! Serves the Parquet reader's many small reads from a few large ones.
//!
//! The reader advances through every column of a row group at once. Each sequential stream of reads gets its
//! own window, which grows as the stream continues. See `journal/bulk-transfer.md`.

use std::collections::VecDeque;
use std::io::Read;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use parquet::errors::Result;
use parquet::file::reader::{ChunkReader, Length};

use crate::bulk::input::InputFile;

const INITIAL_WINDOW_BYTES: usize = 1 << 20;
const WINDOW_GROWTH_FACTOR: usize = 4;
/// All windows together take at most this many times the largest window size.
const TOTAL_SIZE_FACTOR: usize = 4;

struct Window {
    start: u64,
    bytes: Bytes,
}

impl Window {
    /// Whether `offset` is within the window or at its end.
    fn reaches(&self, offset: u64) -> bool {
        (self.start..=self.start + self.bytes.len() as u64).contains(&offset)
    }
}

#[derive(Clone)]
pub struct ReadAheadSource {
    file: InputFile,
    /// Least recently used first.
    windows: Arc<Mutex<VecDeque<Window>>>,
}

impl ReadAheadSource {
    pub fn new(file: InputFile) -> Self {
        Self { file, windows: Arc::default() }
    }
}

impl Length for ReadAheadSource {
    fn len(&self) -> u64 {
        self.file.size
    }
}

impl ChunkReader for ReadAheadSource {
    type T = SourceReader;

    fn get_read(&self, offset: u64) -> Result<SourceReader> {
        Ok(SourceReader { source: self.clone(), offset })
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        let (end, max_window_bytes) = (start.saturating_add(length as u64), self.file.get_buffer_bytes());
        let mut windows = self.windows.lock();
        let covering_index = windows.iter().rposition(|window| window.reaches(start) && window.reaches(end));
        let index = covering_index.or_else(|| windows.iter().rposition(|window| window.reaches(start)));
        let window = match index.and_then(|index| windows.remove(index)) {
            Some(window) if covering_index.is_some() => window,
            previous => {
                let size =
                    previous.map_or(INITIAL_WINDOW_BYTES, |window| window.bytes.len() * WINDOW_GROWTH_FACTOR);
                let window_end = start.saturating_add(size.min(max_window_bytes) as u64).min(self.file.size);
                while windows.iter().map(|window| window.bytes.len()).sum::<usize>()
                    > (TOTAL_SIZE_FACTOR - 1) * max_window_bytes
                {
                    windows.pop_front();
                }
                Window { start, bytes: self.file.read_range(start..end.max(window_end))? }
            }
        };
        let bytes = window.bytes.slice((start - window.start) as usize..(end - window.start) as usize);
        windows.push_back(window);
        Ok(bytes)
    }
}

/// A position in a [`ReadAheadSource`].
pub struct SourceReader {
    source: ReadAheadSource,
    offset: u64,
}

impl Read for SourceReader {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        let length = (buffer.len() as u64).min(self.source.len().saturating_sub(self.offset)) as usize;
        buffer[..length].copy_from_slice(&self.source.get_bytes(self.offset, length)?);
        self.offset += length as u64;
        Ok(length)
    }
}
