//! CSV, TSV and Concordance load files, with a header and the vector as the text of one cell.

use std::io::{Read, Take};
use std::sync::Arc;

use anyhow::{Context, bail, ensure};
use csv::{ByteRecord, ReaderBuilder};
use pagevec_index::{Attributes, ID_FIELD, RowId, Value};

use super::line_ending::{END_RECORD, LastCell, RecordedText, TerminatedText};
use super::quote_scanner::{Dialect, QuoteScanner, strip_quote_marker};
use super::separators::Separators;
use super::spark::is_spark_file;
use super::text::{MAX_ROW_TEXT_BYTES, TextFile, get_excerpt};
use super::text_values::parse_vector_text;
use super::{
    CellSpaces, Chunk, ChunkTask, ChunkTasks, ColumnNames, ColumnRole, EmptyRecord, FileHeader,
    PANDAS_INDEX_COLUMN, ReadOptions, RowLocations,
};
use crate::bulk::input::InputFile;

/// The tab comes last, because it can be the padding of another delimiter.
const DELIMITERS: &[char] = &[',', ';', '|', '\t'];
const CONCORDANCE_DELIMITER: char = '\u{14}';
const CONCORDANCE_QUOTE: char = 'þ';
const QUOTING_HINT: &str =
    "if the file does not quote its cells, pass --no-quoting, or --quote for another character";
const ESCAPE_ERROR: &str = "a quoted cell has a backslash escape as Spark writes it by default, which RFC 4180 reads \
    as text; write Parquet instead. If the file was written with the option escape set to a double quote, rename it so \
    that its name does not start with part-";

pub fn open_csv(
    file: &InputFile,
    options: &ReadOptions,
    chunk_bytes: usize,
) -> anyhow::Result<(FileHeader, ChunkTasks)> {
    let TextFile { reader, prefix, counter, is_compressed } = TextFile::open(file)?;
    let dialect = Dialect { detects_escapes: is_spark_file(&file.name), ..choose_dialect(&prefix, options)? };
    let separators = dialect.separators;
    let text = TerminatedText::new(separators.substitute_bytes(reader));
    let reader =
        create_builder(dialect).from_reader(RecordedText::new(QuoteScanner::new(text, dialect).take(0)));
    let mut reader = RecordReader {
        reader,
        separators,
        last_cell: (!is_compressed).then(LastCell::default),
        is_done: false,
    };
    let (mut next_line_number, header) = loop {
        match reader.read_record()? {
            None => return Ok((FileHeader::default(), Box::new(std::iter::empty()))),
            Some((_, record)) if is_empty_record(&record) => {}
            Some((line_number, record)) => break (line_number + count_line_feeds(&record) + 1, record),
        }
    };
    let layout = Arc::new(CsvLayout::new(&header, separators, options).context("the header line")?);
    if let Some(cell) = &mut reader.last_cell {
        cell.is_vector = matches!(layout.columns.last(), Some((ColumnRole::Vector, _)));
    }
    let header = FileHeader { column_names: layout.column_names.clone(), ..FileHeader::default() };
    let mut read_chunk = move || {
        let (mut records, mut byte_count, mut first_empty_record) = (Vec::new(), 0, None);
        let column_count = layout.columns.len();
        while byte_count < chunk_bytes
            && let Some((line_number, record)) = reader.read_record()?
        {
            let is_empty = is_empty_record(&record);
            // The parser skips blank lines. In a file of one column, those are missing values.
            let follows_blank_line = column_count == 1 && line_number > next_line_number;
            if follows_blank_line || (is_empty && record.len() == column_count) {
                let line_number = if follows_blank_line { next_line_number } else { line_number };
                first_empty_record
                    .get_or_insert(EmptyRecord { line_number, preceding_row_count: records.len() });
            }
            next_line_number = line_number + count_line_feeds(&record) + 1;
            if !is_empty {
                byte_count += record.as_slice().len() + (record.len() + 1) * size_of::<(String, Value)>();
                records.push((line_number, record));
            }
        }
        let (layout, input_bytes) = (layout.clone(), counter.take_byte_count());
        Ok((!records.is_empty() || first_empty_record.is_some()).then(|| {
            Box::new(move || {
                Ok(Chunk { input_bytes, first_empty_record, ..layout.convert_records(records)? })
            }) as ChunkTask
        }))
    };
    Ok((header, Box::new(std::iter::from_fn(move || read_chunk().transpose()))))
}

fn create_builder(dialect: Dialect) -> ReaderBuilder {
    let mut builder = ReaderBuilder::new();
    builder.delimiter(dialect.separators.get_delimiter_byte()).has_headers(false).flexible(true);
    match dialect.separators.get_quote_byte() {
        Some(quote) => builder.quote(quote),
        None => builder.quoting(false),
    };
    builder
}

/// Returns the dialect of the flags. Without `--delimiter`, it is one with which the header has the vector column, or a
/// name that differs from it in case.
fn choose_dialect(prefix: &[u8], options: &ReadOptions) -> anyhow::Result<Dialect> {
    let text = String::from_utf8_lossy(prefix);
    let header_line = text.lines().map(str::trim).find(|line| !line.is_empty()).unwrap_or_default();
    let is_concordance = header_line.contains(CONCORDANCE_DELIMITER);
    let default_quote = if is_concordance && !header_line.starts_with('"') { CONCORDANCE_QUOTE } else { '"' };
    let quote = (!options.no_quoting).then(|| options.quote.unwrap_or(default_quote));
    ensure!(!quote.is_some_and(char::is_whitespace), "--quote must not be a space or a tab");
    let known_delimiter = options.delimiter.or(is_concordance.then_some(CONCORDANCE_DELIMITER));
    let delimiters = known_delimiter.as_ref().map_or(DELIMITERS, std::slice::from_ref);
    let mut dialects =
        delimiters.iter().filter(|&&delimiter| Some(delimiter) != quote).map(|&delimiter| Dialect {
            separators: Separators { delimiter, quote },
            allows_padding: options.cell_spaces != Some(CellSpaces::Keep),
            detects_escapes: false,
        });
    let default_dialect =
        dialects.clone().next().context("--delimiter and --quote must be different characters")?;
    let has_vector_column = |&dialect: &Dialect| {
        let text = dialect.separators.substitute_bytes(Box::new(prefix));
        let reader = create_builder(dialect).from_reader(QuoteScanner::new(text, dialect));
        let header = reader.into_byte_records().flatten().next().unwrap_or_default();
        let mut names = header.iter().map(|name| get_content(name).trim_ascii());
        // The tab leaves a file with a single, unquoted column intact.
        (header.len() > 1 || dialect.separators.delimiter == '\t')
            && names.any(|name| name.eq_ignore_ascii_case(options.get_vector_column().as_bytes()))
    };
    Ok(dialects.find(has_vector_column).unwrap_or(default_dialect))
}

struct RecordReader {
    reader: csv::Reader<RecordedText<Take<QuoteScanner<TerminatedText>>>>,
    separators: Separators,
    /// `None` if the file has a checksum.
    last_cell: Option<LastCell>,
    is_done: bool,
}

impl RecordReader {
    /// Returns the next record, and the number of its first line.
    fn read_record(&mut self) -> anyhow::Result<Option<(u64, ByteRecord)>> {
        if self.is_done {
            return Ok(None);
        }
        let mut record = ByteRecord::new();
        self.reader.get_mut().text.set_limit(MAX_ROW_TEXT_BYTES as u64);
        self.reader.read_byte_record(&mut record).context("the file is truncated or unreadable")?;
        let scanner = self.reader.get_ref().text.get_ref();
        if let Some(line_number) = scanner.escape_line_number {
            bail!("line {line_number}: {ESCAPE_ERROR}");
        }
        if let Some(line_number) = scanner.invalid_line_number {
            bail!(
                "line {line_number}: text follows a closing quote; write a quote within a cell twice, or, {QUOTING_HINT}"
            );
        }
        let is_complete = self.reader.get_ref().text.limit() > 0 && !record.as_slice().ends_with(END_RECORD);
        // With CRLF, the parser ends a record before the line feed. A file can mix both line endings.
        let ends_with_line_feed = self.reader.get_ref().follows_line_feed(self.reader.position().byte());
        // The record's own position precedes the blank lines before it.
        let line_feed_count = count_line_feeds(&record) + u64::from(is_complete && ends_with_line_feed);
        let line_number = self.reader.position().line() - line_feed_count;
        ensure!(
            is_complete,
            "line {line_number}: a quote is not closed, or the row is longer than {MAX_ROW_TEXT_BYTES} bytes; \
             {QUOTING_HINT}"
        );
        self.is_done = record.iter().eq([&END_RECORD[1..]]);
        match &mut self.last_cell {
            Some(cell) if !self.is_done => cell.record_cell(line_number, &record, self.separators),
            Some(cell) if scanner.reader.lacks_line_break() => cell.check_closed()?,
            _ => {}
        }
        Ok((!self.is_done).then(|| (line_number, self.separators.restore_cells(record))))
    }
}

fn is_empty_record(record: &ByteRecord) -> bool {
    record.iter().all(|cell| get_content(cell).trim_ascii().is_empty())
}

fn count_line_feeds(record: &ByteRecord) -> u64 {
    memchr::memchr_iter(b'\n', record.as_slice()).count() as u64
}

struct CsvLayout {
    delimiter: char,
    /// `None` if neither the flag nor the header decides.
    cell_spaces: Option<CellSpaces>,
    /// Whether the quote is `þ` only because of the delimiter, so that the writer may have used `"`.
    is_quote_assumed: bool,
    column_names: ColumnNames,
    /// The role and the attribute name of each column.
    columns: Vec<(ColumnRole, String)>,
}

impl CsvLayout {
    fn new(header: &ByteRecord, separators: Separators, options: &ReadOptions) -> anyhow::Result<Self> {
        let (mut column_names, mut columns) = (ColumnNames::new(), Vec::new());
        for (index, name) in header.iter().enumerate() {
            let text = decode_cell(name)?.trim();
            ensure!(
                strip_quote_marker(name).is_some()
                    || !separators.quote.is_some_and(|quote| text.starts_with(quote)),
                "the space before the column name {text} makes its quotes part of the name; remove that space"
            );
            let name = match (index, text) {
                (0, "") => PANDAS_INDEX_COLUMN.to_owned(),
                (_, "") => format!("Unnamed: {index}"),
                (_, name) => name.to_owned(),
            };
            columns.push((options.classify_column(&name), options.get_attribute_name(&name).to_owned()));
            ensure!(column_names.insert(name.clone()), "duplicate column {name:?}");
        }
        options.check_columns(&column_names)?;
        let mut unquoted_names =
            header.iter().skip(1).filter(|name| strip_quote_marker(name).is_none()).peekable();
        let is_padded = unquoted_names.peek().is_some()
            && unquoted_names.all(|name| name.first().is_some_and(u8::is_ascii_whitespace));
        let cell_spaces = options.cell_spaces.or(is_padded.then_some(CellSpaces::Trim));
        let is_quote_assumed = options.quote.is_none()
            && separators.quote == Some(CONCORDANCE_QUOTE)
            && header.iter().all(|name| strip_quote_marker(name).is_none());
        if is_quote_assumed {
            header.iter().try_for_each(check_not_enclosed)?;
        }
        Ok(Self { delimiter: separators.delimiter, cell_spaces, is_quote_assumed, column_names, columns })
    }

    fn convert_records(&self, records: Vec<(u64, ByteRecord)>) -> anyhow::Result<Chunk> {
        let mut chunk = Chunk {
            has_ids: self.columns.iter().any(|(role, _)| *role == ColumnRole::Id),
            is_untyped: true,
            may_have_decimal_comma: self.delimiter == ';',
            locations: RowLocations::Lines(records.iter().map(|(line_number, _)| *line_number).collect()),
            column_names: self.column_names.clone(),
            ..Chunk::default()
        };
        for (index, (_, record)) in records.into_iter().enumerate() {
            self.append_record(&mut chunk, &record).with_context(|| chunk.locations.describe_row(index))?;
        }
        Ok(chunk)
    }

    fn append_record(&self, chunk: &mut Chunk, record: &ByteRecord) -> anyhow::Result<()> {
        ensure!(
            record.len() == self.columns.len(),
            "the row has {} cells, but the header has {}; a cell that contains the delimiter needs quotes",
            record.len(),
            self.columns.len()
        );
        let (mut id, mut vector, mut attributes) = (RowId::Integer(0), Vec::new(), Attributes::default());
        for ((role, name), cell) in self.columns.iter().zip(record) {
            let describe_column = || format!("column {name:?}");
            match role {
                ColumnRole::Vector => {
                    vector = decode_cell(cell).and_then(parse_vector_text).with_context(describe_column)?
                }
                ColumnRole::Id => {
                    id = self
                        .read_text(chunk, ID_FIELD, cell)
                        .context("the id")?
                        .context("the id is empty")?
                        .into();
                }
                ColumnRole::Attribute => {
                    if let Some(text) = self.read_text(chunk, name, cell).with_context(describe_column)? {
                        super::add_attribute(&mut attributes, name, text.into())?;
                    }
                }
                ColumnRole::Excluded => {}
            }
        }
        let mut cells = self.columns.iter().zip(record).filter(|((role, _), _)| *role != ColumnRole::Vector);
        ensure!(
            !cells.any(|(_, cell)| self.contains_row(cell, vector.len())),
            "a quoted cell spans lines and contains the vector of another row; {QUOTING_HINT}"
        );
        Ok(chunk.rows.try_push(id, &vector, attributes)?)
    }

    /// Returns the text of the `cell` of column `name` in the next row of `chunk`, or `None` for a missing value.
    fn read_text<'a>(
        &self,
        chunk: &mut Chunk,
        name: &str,
        cell: &'a [u8],
    ) -> anyhow::Result<Option<&'a str>> {
        let mut text = decode_cell(cell)?;
        if self.is_quote_assumed {
            check_not_enclosed(cell)?;
        }
        if text != text.trim() && strip_quote_marker(cell).is_none() {
            match self.cell_spaces {
                Some(CellSpaces::Keep) => {}
                None => {
                    if chunk.padded_cells.iter().all(|(_, padded_name)| padded_name != name) {
                        chunk.padded_cells.push((chunk.rows.len(), name.to_owned()));
                    }
                }
                Some(CellSpaces::Trim) => text = text.trim(),
            }
        }
        Ok((!text.is_empty()).then_some(text))
    }

    /// In an unquoted file, a text that starts with a quote and a later one that ends with a quote form a valid cell.
    fn contains_row(&self, cell: &[u8], dimension: usize) -> bool {
        let is_vector = |text: &str| parse_vector_text(text).is_ok_and(|vector| vector.len() == dimension);
        memchr::memchr(b'\n', cell).is_some()
            && String::from_utf8_lossy(get_content(cell))
                .split([self.delimiter, '\n'])
                .filter(|text| text.len() > dimension)
                .any(is_vector)
    }
}

/// Fails if double quotes enclose `cell`. Its content does not show whether they are text, because writers differ in the
/// cells that they quote.
fn check_not_enclosed(cell: &[u8]) -> anyhow::Result<()> {
    ensure!(
        !matches!(cell, [b'"', .., b'"']),
        "the double quotes of {} can be text or quoting; pass --quote þ if they are text, or --quote '\"'",
        get_excerpt(decode_cell(cell)?)
    );
    Ok(())
}

fn get_content(cell: &[u8]) -> &[u8] {
    strip_quote_marker(cell).unwrap_or(cell)
}

fn decode_cell(cell: &[u8]) -> anyhow::Result<&str> {
    str::from_utf8(get_content(cell))
        .context("the text is not UTF-8; save the file as \"CSV UTF-8\", or convert it with iconv")
}
