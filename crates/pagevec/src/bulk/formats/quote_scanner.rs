//! What the `csv` crate lacks for quoted cells: it permits text after a closing quote, takes a quote after padding for
//! text, and does not report which cells were quoted.
//!
//! Without the first check, a text that starts with a quote in an unquoted file would lose its quotes, or take in later
//! rows.

use std::collections::VecDeque;
use std::io::{self, BufRead, Read};

use super::separators::Separators;
use super::text::MAX_ROW_TEXT_BYTES;

/// Starts each quoted cell in the output. It is not UTF-8.
const QUOTE_MARKER: &[u8] = b"\xfe\0";

/// Returns the content of `cell` if it was quoted.
pub fn strip_quote_marker(cell: &[u8]) -> Option<&[u8]> {
    cell.strip_prefix(QUOTE_MARKER)
}

#[derive(Clone, Copy)]
pub struct Dialect {
    pub separators: Separators,
    /// Whether spaces and tabs may surround a quoted cell.
    pub allows_padding: bool,
    /// Whether the writer may have escaped quotes and backslashes with a backslash.
    pub detects_escapes: bool,
}

#[derive(Clone, Copy)]
enum State {
    CellStart,
    Unquoted,
    Quoted,
    AfterBackslash,
    /// The last byte was a quote that closes the cell, unless another follows.
    AfterQuote,
    Closed,
}

/// Removes the padding around each quoted cell, and inserts [`QUOTE_MARKER`] after its opening quote.
pub struct QuoteScanner<R> {
    pub reader: R,
    dialect: Dialect,
    state: State,
    /// The start of a cell that may still be quoted.
    padding: Vec<u8>,
    output: VecDeque<u8>,
    line_number: usize,
    /// The first line with text after a closing quote.
    pub invalid_line_number: Option<usize>,
    /// With `detects_escapes`, the first line with `\"` or `\\` in a quoted cell.
    pub escape_line_number: Option<usize>,
}

impl<R: BufRead> QuoteScanner<R> {
    pub fn new(reader: R, dialect: Dialect) -> Self {
        Self {
            reader,
            dialect,
            state: State::CellStart,
            padding: Vec::new(),
            output: VecDeque::new(),
            line_number: 1,
            invalid_line_number: None,
            escape_line_number: None,
        }
    }

    /// Makes one state transition. Returns false at the end of the input.
    fn scan_token(&mut self, quote: u8) -> io::Result<bool> {
        let Dialect { separators, allows_padding, detects_escapes } = self.dialect;
        let delimiter = separators.get_delimiter_byte();
        let text = self.reader.fill_buf()?;
        let Some(&byte) = text.first() else { return Ok(false) };
        let is_padding = allows_padding && byte != delimiter && b" \t".contains(&byte);
        let mut length = 0;
        self.state = match self.state {
            State::CellStart | State::Closed if is_padding && self.padding.len() < MAX_ROW_TEXT_BYTES => {
                self.padding.push(byte);
                self.reader.consume(1);
                return Ok(true);
            }
            State::CellStart if byte == quote => {
                self.padding.clear();
                self.output.extend([quote].iter().chain(QUOTE_MARKER));
                self.reader.consume(1);
                self.state = State::Quoted;
                return Ok(true);
            }
            State::CellStart => {
                self.output.extend(self.padding.drain(..));
                State::Unquoted
            }
            State::Unquoted => {
                let index = memchr::memchr3(delimiter, b'\r', b'\n', text);
                length = index.map_or(text.len(), |index| index + 1);
                index.map_or(State::Unquoted, |_| State::CellStart)
            }
            State::Quoted => {
                let index = memchr::memchr2(quote, if detects_escapes { b'\\' } else { quote }, text);
                length = index.map_or(text.len(), |index| index + 1);
                match index.map(|index| text[index]) {
                    Some(byte) if byte == quote => State::AfterQuote,
                    Some(_) => State::AfterBackslash,
                    None => State::Quoted,
                }
            }
            State::AfterBackslash => {
                if [quote, b'\\'].contains(&byte) {
                    self.escape_line_number.get_or_insert(self.line_number);
                }
                State::Quoted
            }
            State::AfterQuote if byte == quote => {
                length = 1;
                State::Quoted
            }
            State::AfterQuote => State::Closed,
            State::Closed => {
                if ![delimiter, b'\r', b'\n'].contains(&byte) {
                    self.invalid_line_number.get_or_insert(self.line_number);
                }
                self.padding.clear();
                State::Unquoted
            }
        };
        self.output.extend(&text[..length]);
        self.line_number += memchr::memchr_iter(b'\n', &text[..length]).count();
        self.reader.consume(length);
        Ok(true)
    }
}

impl<R: BufRead> Read for QuoteScanner<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let Some(quote) = self.dialect.separators.get_quote_byte() else { return self.reader.read(buffer) };
        while self.output.len() < buffer.len() && self.scan_token(quote)? {}
        self.output.read(buffer)
    }
}
