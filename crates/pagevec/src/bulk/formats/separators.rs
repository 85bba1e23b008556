//! The delimiter and the quote of a CSV file, which can be any characters.
//!
//! The parser takes single bytes, so each longer character is replaced by a byte that UTF-8 does not use.

use std::io::{self, BufRead, Read};

use anyhow::{Context, ensure};
use csv::ByteRecord;

const DELIMITER_SUBSTITUTE: u8 = 0xfd;
const QUOTE_SUBSTITUTE: u8 = 0xfc;
/// Replaces a substitute in the input, which must remain an error and not become a separator.
const INVALID_BYTE: u8 = 0xfb;

/// Parses the value of `--delimiter` or `--quote`.
pub fn parse_separator(text: &str) -> anyhow::Result<char> {
    let digits = [r"\x", r"\u", "0x", "U+"].iter().find_map(|prefix| text.strip_prefix(prefix));
    let character = match digits {
        Some(digits) => u32::from_str_radix(digits, 16).ok().and_then(char::from_u32),
        None if [r"\t", "tab"].contains(&text) => Some('\t'),
        None => text.parse().ok(),
    };
    let character =
        character.context(r"expected one character, \t, or a hexadecimal code point such as U+0014")?;
    ensure!(!['\0', '\r', '\n'].contains(&character), "it must not be a line break or NUL");
    Ok(character)
}

#[derive(Clone, Copy)]
pub struct Separators {
    pub delimiter: char,
    /// `None` if cells are not quoted.
    pub quote: Option<char>,
}

impl Separators {
    pub fn get_delimiter_byte(self) -> u8 {
        if self.delimiter.is_ascii() { self.delimiter as u8 } else { DELIMITER_SUBSTITUTE }
    }

    pub fn get_quote_byte(self) -> Option<u8> {
        self.quote.map(|quote| if quote.is_ascii() { quote as u8 } else { QUOTE_SUBSTITUTE })
    }

    /// Returns the text and the substitute of each separator that has one.
    fn list_substitutions(self) -> Vec<(String, u8)> {
        let separators =
            [Some((self.delimiter, DELIMITER_SUBSTITUTE)), self.quote.zip(Some(QUOTE_SUBSTITUTE))];
        let long_separators = separators.into_iter().flatten().filter(|(character, _)| !character.is_ascii());
        long_separators.map(|(character, byte)| (character.into(), byte)).collect()
    }

    /// Returns the text of `reader` with separators of one byte.
    pub fn substitute_bytes<'a>(self, reader: Box<dyn BufRead + Send + 'a>) -> Box<dyn BufRead + Send + 'a> {
        let substitutions = self.list_substitutions();
        if substitutions.is_empty() {
            return reader;
        }
        Box::new(SubstitutingReader { reader, substitutions, buffer: Vec::new(), offset: 0 })
    }

    /// Reverses [`Self::substitute_bytes`] for the separators within cells.
    pub fn restore_cells(self, record: ByteRecord) -> ByteRecord {
        if memchr::memchr2(DELIMITER_SUBSTITUTE, QUOTE_SUBSTITUTE, record.as_slice()).is_none() {
            return record;
        }
        let substitutions = self.list_substitutions();
        let restore_cell = |cell: &[u8]| {
            let replace_byte =
                |cell: Vec<u8>, (text, byte): &(String, u8)| replace_bytes(&cell, &[*byte], text.as_bytes());
            substitutions.iter().fold(cell.to_vec(), replace_byte)
        };
        record.iter().map(restore_cell).collect()
    }
}

fn replace_bytes(text: &[u8], pattern: &[u8], replacement: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(text.len());
    let mut start = 0;
    for index in memchr::memmem::find_iter(text, pattern) {
        output.extend_from_slice(&text[start..index]);
        output.extend_from_slice(replacement);
        start = index + pattern.len();
    }
    output.extend_from_slice(&text[start..]);
    output
}

struct SubstitutingReader<R> {
    reader: R,
    substitutions: Vec<(String, u8)>,
    buffer: Vec<u8>,
    /// The consumed bytes of `buffer`.
    offset: usize,
}

impl<R: BufRead> SubstitutingReader<R> {
    /// Returns the next bytes, which do not end within a character.
    fn read_characters(&mut self) -> io::Result<Vec<u8>> {
        let mut text = self.reader.fill_buf()?.to_vec();
        self.reader.consume(text.len());
        for _ in 1..char::MAX.len_utf8() {
            let Some(&byte @ 0x80..0xc0) = self.reader.fill_buf()?.first() else { break };
            text.push(byte);
            self.reader.consume(1);
        }
        Ok(text)
    }
}

impl<R: BufRead> BufRead for SubstitutingReader<R> {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.offset == self.buffer.len() {
            let mut text = self.read_characters()?;
            for index in Vec::from_iter(memchr::memchr2_iter(DELIMITER_SUBSTITUTE, QUOTE_SUBSTITUTE, &text)) {
                text[index] = INVALID_BYTE;
            }
            self.buffer = (self.substitutions.iter())
                .fold(text, |text, (separator, byte)| replace_bytes(&text, separator.as_bytes(), &[*byte]));
            self.offset = 0;
        }
        Ok(&self.buffer[self.offset..])
    }

    fn consume(&mut self, byte_count: usize) {
        self.offset += byte_count;
    }
}

impl<R: BufRead> Read for SubstitutingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.fill_buf()?.read(buffer)?;
        self.consume(byte_count);
        Ok(byte_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_separator_is_found_across_any_buffer_boundary() {
        let separators = Separators { delimiter: '🙂', quote: Some('þ') };
        for capacity in 1..8 {
            let reader = io::BufReader::with_capacity(capacity, "þé🙃þ🙂þ€þ".as_bytes().chain(&b"\xfd"[..]));
            let mut actual = Vec::new();
            separators.substitute_bytes(Box::new(reader)).read_to_end(&mut actual).unwrap();
            assert_eq!(
                actual,
                [b"\xfc", "é🙃".as_bytes(), b"\xfc\xfd\xfc", "€".as_bytes(), b"\xfc\xfb"].concat()
            );
        }
    }
}
