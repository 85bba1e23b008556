//! JSON files: one object per line, or one array of objects.

use std::io::{BufRead, Read};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, anyhow, bail, ensure};
use serde::de::IgnoredAny;

use super::json_rows::{append_row, describe_json_error};
use super::text::{BYTE_ORDER_MARK, MAX_ROW_TEXT_BYTES, TextFile, append_bytes};
use super::{Chunk, ChunkTask, ChunkTasks, FileHeader, ReadOptions, RowLocations};
use crate::bulk::input::InputFile;

/// Consecutive rows that are not parsed yet.
struct RowTexts {
    text: Vec<u8>,
    /// The first line of each row, and its range in `text`.
    rows: Vec<(u64, Range<usize>)>,
}

/// What the text of an array must continue with.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ArrayState {
    Start,
    FirstElement,
    Element,
    Separator,
    End,
}

struct RowSplitter {
    reader: Box<dyn BufRead + Send>,
    line_number: u64,
    /// `None` for JSON Lines.
    array_state: Option<ArrayState>,
    /// The start of an element that the last chunk has cut.
    remainder: Vec<u8>,
}

pub fn open_json(
    file: &InputFile,
    options: &ReadOptions,
    chunk_bytes: usize,
) -> anyhow::Result<(FileHeader, ChunkTasks)> {
    let TextFile { reader, prefix, counter, .. } = TextFile::open(file)?;
    // A number after the bracket means that each line is a vector.
    let first_element = prefix.trim_ascii_start().strip_prefix(b"[").map(<[u8]>::trim_ascii_start);
    let is_array = first_element.is_some_and(|text| !matches!(text, [b'-' | b'0'..=b'9', ..]));
    let array_state = is_array.then_some(ArrayState::Start);
    let mut splitter = RowSplitter { reader, line_number: 1, array_state, remainder: Vec::new() };
    let options = Arc::new(options.clone());
    let tasks = std::iter::from_fn(move || {
        let texts = splitter.read_rows(chunk_bytes).with_context(|| format!("line {}", splitter.line_number));
        let (options, input_bytes) = (options.clone(), counter.take_byte_count());
        Some(texts.transpose()?.map(|texts| {
            Box::new(move || Ok(Chunk { input_bytes, ..texts.parse_rows(&options)? })) as ChunkTask
        }))
    });
    Ok((FileHeader { has_unlisted_columns: true, ..FileHeader::default() }, Box::new(tasks)))
}

impl RowSplitter {
    /// Reads about `byte_count` bytes. Returns `None` at the end of the file.
    fn read_rows(&mut self, byte_count: usize) -> anyhow::Result<Option<RowTexts>> {
        let mut text = Vec::with_capacity(byte_count + byte_count / 16);
        text.append(&mut self.remainder);
        // An element is scanned from its start again, so the text at least doubles.
        let has_more = append_bytes(&mut self.reader, byte_count.max(text.len()) as u64, &mut text)? > 0;
        let rows = match self.array_state {
            None | Some(ArrayState::End) if !has_more => return Ok(None),
            Some(_) if !has_more => bail!("the file is truncated: the array does not end"),
            Some(state) => self.split_elements(&text, state)?,
            None => self.split_lines(&mut text)?,
        };
        Ok(Some(RowTexts { text, rows }))
    }

    /// Extends `text` to the end of its last line.
    fn split_lines(&mut self, text: &mut Vec<u8>) -> anyhow::Result<Vec<(u64, Range<usize>)>> {
        let mut reader = self.reader.by_ref().take(MAX_ROW_TEXT_BYTES as u64);
        reader.read_until(b'\n', text).context("the file is truncated or unreadable")?;
        let (mut rows, mut start) = (Vec::new(), 0);
        for end in memchr::memchr_iter(b'\n', text).chain([text.len()]) {
            ensure!(
                end - start < MAX_ROW_TEXT_BYTES,
                "the line is longer than {MAX_ROW_TEXT_BYTES} bytes; expected one object per line, or an array of objects"
            );
            // Concatenated files have a mark in the middle.
            if text[start..end].starts_with(BYTE_ORDER_MARK) {
                start += BYTE_ORDER_MARK.len();
            }
            if !text[start..end].trim_ascii().is_empty() {
                rows.push((self.line_number, start..end));
            }
            self.line_number += u64::from(end < text.len());
            start = end + 1;
        }
        Ok(rows)
    }

    fn split_elements(
        &mut self,
        text: &[u8],
        mut state: ArrayState,
    ) -> anyhow::Result<Vec<(u64, Range<usize>)>> {
        let (mut rows, mut start) = (Vec::new(), 0);
        while let Some(&byte) = text.get(start) {
            let mut end = start + 1;
            state = match (state, byte) {
                _ if byte.is_ascii_whitespace() => state,
                (ArrayState::Start, _) => ArrayState::FirstElement,
                (ArrayState::FirstElement | ArrayState::Separator, b']') => ArrayState::End,
                (ArrayState::Separator, b',') => ArrayState::Element,
                (ArrayState::Separator, _) => bail!("invalid JSON: expected a comma or the end of the array"),
                (ArrayState::Element, b']') => bail!("invalid JSON: trailing comma"),
                (ArrayState::End, _) => bail!("unexpected text after the array; a file holds one array"),
                (ArrayState::FirstElement | ArrayState::Element, _) => {
                    let Some(length) = measure_element(&text[start..])? else { break };
                    end = start + length;
                    rows.push((self.line_number, start..end));
                    ArrayState::Separator
                }
            };
            self.line_number += memchr::memchr_iter(b'\n', &text[start..end]).count() as u64;
            start = end;
        }
        (self.array_state, self.remainder) = (Some(state), text[start..].to_vec());
        Ok(rows)
    }
}

/// Returns the length of the value that starts `text`, or `None` if it is incomplete.
fn measure_element(text: &[u8]) -> anyhow::Result<Option<usize>> {
    // The parser reports a number that is cut after its sign, point or exponent as invalid.
    let complete_length = text.iter().rposition(|byte| !b"+-.eE".contains(byte)).map_or(0, |index| index + 1);
    let mut values = serde_json::Deserializer::from_slice(&text[..complete_length]).into_iter::<IgnoredAny>();
    match values.next() {
        Some(Ok(IgnoredAny)) => Ok(Some(values.byte_offset())),
        Some(Err(error)) if !error.is_eof() => Err(describe_json_error(text, &error)),
        _ if text.len() < MAX_ROW_TEXT_BYTES => Ok(None),
        _ => Err(anyhow!("the element is longer than {MAX_ROW_TEXT_BYTES} bytes; expected an array of rows")),
    }
}

impl RowTexts {
    fn parse_rows(self, options: &ReadOptions) -> anyhow::Result<Chunk> {
        let locations = RowLocations::Lines(self.rows.iter().map(|(line_number, _)| *line_number).collect());
        let mut chunk = Chunk { locations, ..Chunk::default() };
        for (index, (_, range)) in self.rows.into_iter().enumerate() {
            append_row(&mut chunk, &self.text[range], options)
                .with_context(|| chunk.locations.describe_row(index))?;
        }
        Ok(chunk)
    }
}
