//! Builds a tantivy index of one field, and separates its postings from the bytes that every query needs.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use serde::{Deserialize, Serialize};
use tantivy::directory::RamDirectory;
use tantivy::fieldnorm::FieldNormReader;
use tantivy::indexer::merge_indices;
use tantivy::schema::{Field, IndexRecordOption, Schema, TextFieldIndexing, TextOptions};
use tantivy::tokenizer::{Token, TokenStream, Tokenizer, TokenizerManager};
use tantivy::{Directory, Index, IndexBuilder, IndexSettings, SegmentReader, TantivyDocument};

use crate::analyzer::{Analyzer, STRING_POSITION_GAP};
use crate::{AnalyzerOptions, IndexError};

pub(crate) const FIELD: Field = Field::from_field_id(0);
pub(crate) const POSTINGS_EXTENSION: &str = "idx";
pub(crate) const POSITIONS_EXTENSION: &str = "pos";
const EXTENSIONS: [&str; 6] = [POSTINGS_EXTENSION, POSITIONS_EXTENSION, "term", "fieldnorm", "fast", "store"];
const TOKENIZER_NAME: &str = "words";
/// The total number of tokens precedes the postings in their file.
const TOKEN_COUNT_BYTES: usize = 8;
/// Sets only the initial size of tantivy's table of terms.
const INITIAL_MEMORY_BYTES: usize = 1 << 20;
/// The memory of an open index beside the bytes of its files.
const READER_BYTES: usize = 2048;
/// A writer may grow by this much, however short the text is.
const MIN_WRITER_BYTES: usize = 8 << 20;

/// An index without its *body*, which is the postings of all terms and then their positions.
#[derive(Debug, Serialize, Deserialize)]
pub struct IndexHeader {
    pub(crate) options: AnalyzerOptions,
    pub(crate) row_count: u32,
    /// By extension.
    pub(crate) files: BTreeMap<String, StoredFile>,
    /// The code of each row's number of tokens. Empty if that is its number of terms, which `files` have.
    #[serde(default, with = "serde_bytes", skip_serializing_if = "Vec::is_empty")]
    pub(crate) length_codes: Vec<u8>,
}

impl IndexHeader {
    /// Returns an upper bound on the memory of the open index, and on the encoded size.
    pub fn measure_bytes(&self) -> usize {
        READER_BYTES
            + self.length_codes.len()
            + self.files.values().map(|file| file.bytes.len()).sum::<usize>()
    }
}

/// A file of tantivy, which is `bytes` with `body_range` of the body inserted at `body_offset`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct StoredFile {
    #[serde(with = "serde_bytes")]
    pub bytes: Vec<u8>,
    pub body_offset: usize,
    pub body_range: Range<usize>,
}

pub(crate) fn create_index_builder() -> IndexBuilder {
    let indexing = TextFieldIndexing::default()
        .set_tokenizer(TOKENIZER_NAME)
        .set_index_option(IndexRecordOption::WithFreqsAndPositions);
    let mut schema = Schema::builder();
    schema.add_text_field("text", TextOptions::default().set_indexing_options(indexing));
    let settings = IndexSettings { docstore_compress_dedicated_thread: false, ..IndexSettings::default() };
    Index::builder().schema(schema.build()).settings(settings)
}

/// Indexes the strings of each of `rows`, of which there is at least one, and returns the header and the body. Equal
/// input gives equal bytes.
pub fn build_index<'a>(
    options: AnalyzerOptions,
    rows: impl Iterator<Item = impl Iterator<Item = &'a str>> + Clone,
) -> (IndexHeader, Vec<u8>) {
    let text_bytes: usize = rows.clone().flatten().map(str::len).sum();
    let mut documents = rows.map(|strings| {
        let mut document = TantivyDocument::new();
        strings.for_each(|text| document.add_text(FIELD, text));
        document
    });
    write_partial_indexes(options, &mut documents, text_bytes.max(MIN_WRITER_BYTES))
        .and_then(|(indexes, length_codes)| {
            split_files(options, &merge_partial_indexes(indexes)?, length_codes)
        })
        .expect("an index in memory is built without I/O")
}

/// Indexes consecutive ranges of `documents`. A writer takes several times the memory of its finished index, so each ends
/// once it has grown by `max_writer_bytes`. Also returns [`IndexHeader::length_codes`].
fn write_partial_indexes(
    options: AnalyzerOptions,
    documents: &mut dyn Iterator<Item = TantivyDocument>,
    max_writer_bytes: usize,
) -> Result<(Vec<Index>, Vec<u8>), IndexError> {
    let tokenizers = TokenizerManager::new();
    let tokenizer =
        WordTokenizer { analyzer: Analyzer::new(options), tokens: Vec::new(), token_count: Arc::default() };
    let token_count = tokenizer.token_count.clone();
    tokenizers.register(TOKENIZER_NAME, tokenizer);
    let mut length_codes = Vec::new();
    let mut documents = documents.peekable();
    let mut indexes = Vec::new();
    while documents.peek().is_some() {
        let mut writer = create_index_builder()
            .tokenizers(tokenizers.clone())
            .single_segment_index_writer(RamDirectory::create(), INITIAL_MEMORY_BYTES)?;
        // An empty writer reports over 8 MB, which it has not touched.
        let initial_bytes = writer.mem_usage();
        for document in documents.by_ref() {
            writer.add_document(document)?;
            if options.has_unstemmed_terms() || options.has_boundary_terms() {
                length_codes.push(FieldNormReader::fieldnorm_to_id(token_count.swap(0, Ordering::Relaxed)));
            }
            if writer.mem_usage() >= initial_bytes + max_writer_bytes {
                break;
            }
        }
        indexes.push(writer.finalize()?);
    }
    Ok((indexes, length_codes))
}

fn merge_partial_indexes(mut indexes: Vec<Index>) -> Result<Index, IndexError> {
    if indexes.len() == 1 { Ok(indexes.remove(0)) } else { merge_indices(&indexes, RamDirectory::create()) }
}

fn split_files(
    options: AnalyzerOptions,
    index: &Index,
    length_codes: Vec<u8>,
) -> Result<(IndexHeader, Vec<u8>), IndexError> {
    let segment = index.searchable_segments()?.remove(0);
    let inverted_index = SegmentReader::open(&segment)?.inverted_index(FIELD)?;
    let terms = inverted_index.terms();
    let mut last_term = Vec::new();
    terms.ord_to_term(terms.num_terms().saturating_sub(1) as u64, &mut last_term)?;
    let last_term_info = terms.get(&last_term)?.unwrap_or_default();
    let mut header =
        IndexHeader { options, row_count: segment.meta().max_doc(), files: BTreeMap::new(), length_codes };
    let mut body = Vec::with_capacity(last_term_info.postings_range.end + last_term_info.positions_range.end);
    for extension in EXTENSIONS {
        let path = format!("{}.{extension}", segment.id().uuid_string());
        let mut bytes = index.directory().atomic_read(path.as_ref())?;
        let file_range = match extension {
            // Without a term, tantivy omits the field with its token count.
            _ if terms.num_terms() == 0 => 0..0,
            POSTINGS_EXTENSION => TOKEN_COUNT_BYTES..TOKEN_COUNT_BYTES + last_term_info.postings_range.end,
            POSITIONS_EXTENSION => 0..last_term_info.positions_range.end,
            _ => 0..0,
        };
        let body_range = body.len()..body.len() + file_range.len();
        let body_offset = file_range.start;
        body.extend(bytes.drain(file_range));
        bytes.shrink_to_fit();
        header.files.insert(extension.to_owned(), StoredFile { bytes, body_offset, body_range });
    }
    Ok((header, body))
}

/// Adapts an [`Analyzer`] to tantivy.
#[derive(Clone)]
struct WordTokenizer {
    analyzer: Analyzer,
    /// Their allocations are reused for each string.
    tokens: Vec<Token>,
    /// The sum of the results of [`Analyzer::visit_terms`].
    token_count: Arc<AtomicU32>,
}

struct WordStream<'a> {
    tokens: &'a mut [Token],
    consumed_count: usize,
}

impl Tokenizer for WordTokenizer {
    type TokenStream<'a> = WordStream<'a>;

    fn token_stream<'a>(&'a mut self, text: &'a str) -> WordStream<'a> {
        let mut term_count = 0;
        let token_count = self.analyzer.visit_terms(text, |term, position| {
            if term_count == self.tokens.len() {
                // tantivy starts the next string after the end of the last token.
                self.tokens.push(Token { position_length: STRING_POSITION_GAP as usize, ..Token::default() });
            }
            let token = &mut self.tokens[term_count];
            token.position = position as usize;
            term.clone_into(&mut token.text);
            term_count += 1;
        });
        self.token_count.fetch_add(token_count, Ordering::Relaxed);
        WordStream { tokens: &mut self.tokens[..term_count], consumed_count: 0 }
    }
}

impl TokenStream for WordStream<'_> {
    fn advance(&mut self) -> bool {
        self.consumed_count += 1;
        self.consumed_count <= self.tokens.len()
    }

    fn token(&self) -> &Token {
        &self.tokens[self.consumed_count - 1]
    }

    fn token_mut(&mut self) -> &mut Token {
        &mut self.tokens[self.consumed_count - 1]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_index_has_the_bytes_of_one_that_was_written_at_once() {
        let options = AnalyzerOptions::default();
        let encode_index = |max_writer_bytes, expected_index_count| {
            let mut documents = (0..200).map(|row: u32| {
                let mut document = TantivyDocument::new();
                (0..row % 3).for_each(|_| document.add_text(FIELD, format!("a w{} a x{row}", row % 7)));
                document
            });
            let (indexes, length_codes) =
                write_partial_indexes(options, &mut documents, max_writer_bytes).unwrap();
            assert_eq!(indexes.len(), expected_index_count);
            let index = merge_partial_indexes(indexes).unwrap();
            format!("{:?}", split_files(options, &index, length_codes).unwrap())
        };
        assert_eq!(encode_index(0, 200), encode_index(MIN_WRITER_BYTES, 1));
    }
}
