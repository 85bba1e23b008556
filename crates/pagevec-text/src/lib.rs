//! Tokens, text predicates, and the inverted index of one attribute of one segment. It does no I/O.
//!
//! See `journal/text-indexes.md`.

mod analyzed_text;
mod analyzer;
mod analyzer_encoding;
mod bm25;
mod cancellable_search;
mod case_folding_cost;
mod directory;
mod index_reader;
mod index_writer;
mod legacy_analyzer;
mod pattern;
mod token_query;
mod word_analyzer;

pub use analyzed_text::{AnalyzedText, ValueAnalyzer};
pub use analyzer::{AnalyzerOptions, LATEST_ANALYZER_REVISION, Language};
pub use bm25::{BM25_B, BM25_K1, Bm25Statistics, Bm25Weights, TextProfile};
pub use index_reader::{PostingsSource, TextIndex};
pub use index_writer::{IndexHeader, build_index};
pub use pattern::{Pattern, PatternMatcher, PatternSyntax};
pub use token_query::{MAX_OPERAND_BYTES, MAX_QUERY_TOKEN_COUNT, MAX_SLOP, TokenOperator, TokenQuery};

/// A query or an option is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct InvalidText(String);

/// A stored index is malformed, or its postings are not loaded.
pub type IndexError = tantivy::TantivyError;
