//! The rule of RFC 4180 that the `csv` crate does not enforce: a closing quote ends its cell.
//!
//! Without it, a text that starts with a quote in an unquoted file would lose its quotes, or take in later rows.

use std::io::{self, Read};

#[derive(Clone, Copy, PartialEq, Eq)]
enum State {
    Unquoted,
    Quoted,
    /// The last byte was a quote that closes the cell, unless another follows.
    AfterQuote,
}

/// Passes text through unchanged.
pub struct QuoteChecker<R> {
    reader: R,
    separators: [u8; 3],
    state: State,
    last_byte: u8,
    line_number: usize,
    /// The first line with text after a closing quote.
    pub invalid_line_number: Option<usize>,
    /// Whether the writer may have escaped quotes and backslashes with a backslash.
    detects_escapes: bool,
    /// With `detects_escapes`, the first line with `\"` or `\\` in a quoted cell.
    pub escape_line_number: Option<usize>,
}

impl<R> QuoteChecker<R> {
    pub fn new(reader: R, delimiter: u8, detects_escapes: bool) -> Self {
        let separators = [delimiter, b'\r', b'\n'];
        Self {
            reader,
            separators,
            state: State::Unquoted,
            last_byte: b'\n',
            line_number: 1,
            invalid_line_number: None,
            detects_escapes,
            escape_line_number: None,
        }
    }
}

impl<R: Read> Read for QuoteChecker<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.reader.read(buffer)?;
        let (text, mut index) = (&buffer[..length], 0);
        let count_lines = |end: usize| memchr::memchr_iter(b'\n', &text[..end]).count();
        while index < length {
            if self.state == State::AfterQuote && text[index] != b'"' {
                if !self.separators.contains(&text[index]) {
                    self.invalid_line_number.get_or_insert_with(|| self.line_number + count_lines(index));
                }
                self.state = State::Unquoted;
            }
            let may_have_escape = self.detects_escapes && self.state == State::Quoted;
            let other_byte = if may_have_escape { b'\\' } else { b'"' };
            let Some(distance) = memchr::memchr2(b'"', other_byte, &text[index..]) else { break };
            let previous_byte = text[..index + distance].last().unwrap_or(&self.last_byte);
            if may_have_escape && *previous_byte == b'\\' {
                self.escape_line_number
                    .get_or_insert_with(|| self.line_number + count_lines(index + distance));
            }
            self.state = match self.state {
                state if text[index + distance] != b'"' => state,
                State::Unquoted if !self.separators.contains(previous_byte) => State::Unquoted,
                State::Unquoted | State::AfterQuote => State::Quoted,
                State::Quoted => State::AfterQuote,
            };
            index += distance + 1;
        }
        self.last_byte = *text.last().unwrap_or(&self.last_byte);
        self.line_number += count_lines(length);
        Ok(length)
    }
}
