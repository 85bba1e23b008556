//! Sequential reading of a text file, which may be compressed.

use std::io::{self, BufRead, BufReader, Cursor, Read};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, bail, ensure};
use flate2::bufread::MultiGzDecoder;

use super::format::strip_compression_suffix;
use crate::bulk::input::InputFile;

/// Well above the longest valid row. It stops a file without row separators from filling the memory.
pub const MAX_ROW_TEXT_BYTES: usize = 16 << 20;
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// How much text an error message quotes.
const EXCERPT_BYTES: usize = 20;
/// Covers the header of a CSV file.
const PREFIX_BYTES: u64 = 64 << 10;
const MAGIC_BYTES: u64 = 4;
const BUFFER_BYTES: usize = 256 << 10;

/// The UTF-8 text of a file, without a byte order mark.
pub struct TextFile {
    pub reader: Box<dyn BufRead + Send>,
    /// A copy of the start of the text.
    pub prefix: Vec<u8>,
    pub counter: InputCounter,
    /// The decoder of a compressed file detects its truncation.
    pub is_compressed: bool,
}

impl TextFile {
    pub fn open(file: &InputFile) -> anyhow::Result<Self> {
        // The content decides the compression, because a download may decompress a file and keep its name.
        ensure!(
            file.size >= MAGIC_BYTES || strip_compression_suffix(&file.name.to_ascii_lowercase()).is_none(),
            "the file is truncated: it has {} bytes, which is less than the header of a compressed file",
            file.size
        );
        let counter = InputCounter::default();
        let input =
            BufReader::with_capacity(BUFFER_BYTES, CountingReader(file.create_reader(), counter.clone()));
        let mut is_compressed = true;
        let mut reader: Box<dyn BufRead + Send> = match &*file.read_range(0..file.size.min(MAGIC_BYTES))? {
            [0x1f, 0x8b, ..] => Box::new(BufReader::with_capacity(BUFFER_BYTES, MultiGzDecoder::new(input))),
            // `pzstd` starts with a skippable frame.
            b"\x28\xb5\x2f\xfd" | [0x50..=0x5f, 0x2a, 0x4d, 0x18] => {
                Box::new(BufReader::with_capacity(BUFFER_BYTES, zstd::Decoder::with_buffer(input)?))
            }
            _ => {
                is_compressed = false;
                Box::new(input)
            }
        };
        let mut prefix = Vec::new();
        append_bytes(&mut reader, PREFIX_BYTES, &mut prefix)?;
        match &prefix[..] {
            [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [_, 0, _, 0, ..] => {
                bail!("the text is UTF-16; convert it with `iconv -f UTF-16 -t UTF-8`")
            }
            text if text.starts_with(BYTE_ORDER_MARK) => drop(prefix.drain(..BYTE_ORDER_MARK.len())),
            _ => {}
        }
        Ok(Self {
            reader: Box::new(Cursor::new(prefix.clone()).chain(reader)),
            prefix,
            counter,
            is_compressed,
        })
    }
}

/// Appends `byte_count` bytes to `text`, or fewer at the end of the file. Returns their number.
pub fn append_bytes(reader: &mut dyn BufRead, byte_count: u64, text: &mut Vec<u8>) -> anyhow::Result<usize> {
    reader.take(byte_count).read_to_end(text).context("the file is truncated or unreadable")
}

pub fn get_excerpt(text: &str) -> &str {
    &text[..text.floor_char_boundary(EXCERPT_BYTES)]
}

/// Counts the stored bytes that have been read, for the progress bar.
#[derive(Clone, Default)]
pub struct InputCounter(Arc<AtomicU64>);

impl InputCounter {
    /// Returns the count since the last call.
    pub fn take_byte_count(&self) -> u64 {
        self.0.swap(0, Ordering::Relaxed)
    }
}

struct CountingReader<R>(R, InputCounter);

impl<R: Read> Read for CountingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).inspect(|&length| _ = self.1.0.fetch_add(length as u64, Ordering::Relaxed))
    }
}
