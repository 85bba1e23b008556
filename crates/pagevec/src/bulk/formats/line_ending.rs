//! The end of a CSV file, which has no checksum. Only a missing line break or an open quote reveals a truncation.

use std::io::{self, BufRead, Read};

use anyhow::ensure;
use csv::ByteRecord;

use super::quote_scanner::strip_quote_marker;
use super::separators::Separators;

/// A record that is appended to the text, and is not UTF-8. The parser ends an open quote silently at the end of its
/// input, which would turn all later rows into one cell. Such a cell also takes in this record.
pub const END_RECORD: &[u8] = b"\n\xff";

/// A text that is followed by [`END_RECORD`].
pub struct TerminatedText {
    text: Box<dyn BufRead + Send>,
    /// The unread bytes of the appended record.
    suffix: &'static [u8],
    last_byte: Option<u8>,
    has_ended: bool,
}

impl TerminatedText {
    pub fn new(text: Box<dyn BufRead + Send>) -> Self {
        Self { text, suffix: END_RECORD, last_byte: None, has_ended: false }
    }

    /// Returns whether the text that has been read ends within a line.
    pub fn lacks_line_break(&self) -> bool {
        self.last_byte.is_some_and(|byte| !b"\r\n".contains(&byte))
    }
}

impl BufRead for TerminatedText {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        let bytes = if self.has_ended { &[] } else { self.text.fill_buf()? };
        self.last_byte = bytes.last().copied().or(self.last_byte);
        self.has_ended = bytes.is_empty();
        Ok(if self.has_ended { self.suffix } else { bytes })
    }

    fn consume(&mut self, byte_count: usize) {
        if self.has_ended { self.suffix.consume(byte_count) } else { self.text.consume(byte_count) }
    }
}

impl Read for TerminatedText {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.fill_buf()?.read(buffer)?;
        self.consume(byte_count);
        Ok(byte_count)
    }
}

/// A text that keeps the bytes of its latest read. The parser reads only when its buffer is empty, so they include the
/// line ending of its latest record, which it does not report.
pub struct RecordedText<R> {
    pub text: R,
    latest_bytes: Vec<u8>,
    /// The offset of `latest_bytes` in the text.
    start_offset: u64,
}

impl<R> RecordedText<R> {
    pub fn new(text: R) -> Self {
        Self { text, latest_bytes: Vec::new(), start_offset: 0 }
    }

    /// Returns whether the latest read has a line feed directly before `offset`.
    pub fn follows_line_feed(&self, offset: u64) -> bool {
        let index = offset.checked_sub(self.start_offset + 1);
        index.and_then(|index| self.latest_bytes.get(index as usize)) == Some(&b'\n')
    }
}

impl<R: Read> Read for RecordedText<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.text.read(buffer)?;
        self.start_offset += self.latest_bytes.len() as u64;
        buffer[..byte_count].clone_into(&mut self.latest_bytes);
        Ok(byte_count)
    }
}

/// The last cell of the latest record.
#[derive(Default)]
pub struct LastCell {
    /// Whether the last column is that of the vectors.
    pub is_vector: bool,
    line_number: u64,
    /// Whether the cell cannot be the start of a longer one.
    is_closed: bool,
    /// Whether its column has had a quote as text. A quote at the end can then be the first of a doubled one.
    has_doubled_quotes: bool,
}

impl LastCell {
    /// Replaces the cell with the last one of `record`, whose separators are single bytes.
    pub fn record_cell(&mut self, line_number: u64, record: &ByteRecord, separators: Separators) {
        let cell = record.iter().next_back().unwrap_or_default();
        self.line_number = line_number;
        self.is_closed = match (strip_quote_marker(cell).zip(separators.get_quote_byte()), cell.trim_ascii())
        {
            (Some((content, quote)), _) => {
                self.has_doubled_quotes |= memchr::memchr(quote, content).is_some();
                !self.has_doubled_quotes
            }
            (None, [.., b']' | b'}' | b')']) => self.is_vector,
            (None, content) => content.is_empty() && record.len() == 1,
        };
    }

    /// Checks the cell at the end of a file that lacks its last line break.
    pub fn check_closed(&self) -> anyhow::Result<()> {
        ensure!(
            self.is_closed,
            "line {}: the file ends without a line break, so its last cell may be truncated; copy the file again, or \
             append a line break if it is complete",
            self.line_number
        );
        Ok(())
    }
}
