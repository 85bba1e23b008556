//! Evaluates token queries on an index, from the ranges of its body that the caller has loaded.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use tantivy::directory::OwnedBytes;
use tantivy::index::SegmentId;
use tantivy::postings::{Postings, SegmentPostings, TermInfo};
use tantivy::schema::IndexRecordOption;
use tantivy::{DocSet, InvertedIndexReader, SegmentReader, TERMINATED};

use crate::bm25::LengthSum;
use crate::directory::{BodySlice, HeaderDirectory, read_with_slices};
use crate::index_writer::{FIELD, POSITIONS_EXTENSION, create_index_builder};
use crate::{AnalyzerOptions, IndexError, IndexHeader, TokenOperator, TokenQuery};

/// The loaded ranges of the body of one index.
pub trait PostingsSource {
    /// Returns `None` if `range` is not loaded.
    fn find_bytes(&self, range: Range<usize>) -> Option<&[u8]>;
}

/// A whole body.
impl PostingsSource for Vec<u8> {
    fn find_bytes(&self, range: Range<usize>) -> Option<&[u8]> {
        self.get(range)
    }
}

/// The term dictionary of one attribute of one segment. Document numbers are row indexes.
pub struct TextIndex {
    options: AnalyzerOptions,
    row_count: u32,
    reader: Arc<InvertedIndexReader>,
    /// The offset of the positions in the body.
    positions_offset: usize,
    /// The code of each row's number of tokens.
    pub(crate) length_codes: Vec<u8>,
    pub(crate) length_sum: LengthSum,
    memory_bytes: usize,
}

impl fmt::Debug for TextIndex {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("TextIndex").field("row_count", &self.row_count).finish_non_exhaustive()
    }
}

/// The dictionary entries that a query needs. It has none if the dictionary proves that no row matches.
#[derive(Default)]
struct QueryTerms {
    terms: Vec<TermInfo>,
    /// The terms that start with the query's prefix. Their postings are adjacent.
    expansions: Vec<TermInfo>,
}

/// Omits the `ranges` that `source` lacks.
fn copy_slices(
    ranges: impl IntoIterator<Item = Range<usize>>,
    source: &dyn PostingsSource,
) -> Vec<BodySlice> {
    let copy_slice = |range: Range<usize>| {
        Some(BodySlice { bytes: OwnedBytes::new(source.find_bytes(range.clone())?.to_vec()), range })
    };
    ranges.into_iter().filter_map(copy_slice).collect()
}

impl TextIndex {
    pub fn open(header: IndexHeader) -> Result<Self, IndexError> {
        let memory_bytes = header.measure_bytes();
        let IndexHeader { options, row_count, files } = header;
        let positions_offset = files.get(POSITIONS_EXTENSION).map_or(0, |file| file.body_range.start);
        let index = create_index_builder().open_or_create(HeaderDirectory::new(files))?;
        let segment = index.segment(index.new_segment_meta(SegmentId::generate_random(), row_count));
        let segment_reader = SegmentReader::open(&segment)?;
        let reader = segment_reader.inverted_index(FIELD)?;
        let lengths = segment_reader.get_fieldnorms_reader(FIELD)?;
        let length_codes = Vec::from_iter((0..lengths.num_docs()).map(|row| lengths.fieldnorm_id(row)));
        let length_sum = length_codes.iter().copied().collect();
        let memory_bytes = memory_bytes + length_codes.len();
        Ok(Self { options, row_count, reader, positions_offset, length_codes, length_sum, memory_bytes })
    }

    pub fn get_options(&self) -> AnalyzerOptions {
        self.options
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    pub(crate) fn find_term(&self, term: &str) -> Result<Option<TermInfo>, IndexError> {
        Ok(self.reader.terms().get(term)?)
    }

    fn find_terms(&self, query: &TokenQuery) -> Result<QueryTerms, IndexError> {
        let mut found = QueryTerms::default();
        for term in &query.terms {
            found.terms.extend(self.find_term(term)?);
        }
        if let Some(prefix) = &query.prefix {
            let mut stream = self.reader.terms().range().ge(prefix).into_stream()?;
            while stream.advance() && stream.key().starts_with(prefix.as_bytes()) {
                found.expansions.push(stream.value().clone());
            }
        }
        let has_all_terms =
            found.terms.len() == query.terms.len() && found.expansions.is_empty() == query.prefix.is_none();
        let can_match = has_all_terms || matches!(query.operator, TokenOperator::Any { .. });
        Ok(if can_match { found } else { QueryTerms::default() })
    }

    fn get_positions_range(&self, term: &TermInfo) -> Range<usize> {
        self.positions_offset + term.positions_range.start..self.positions_offset + term.positions_range.end
    }

    /// Returns the ranges of the body that [`Self::match_rows`] reads.
    pub fn list_ranges(&self, query: &TokenQuery) -> Result<Vec<Range<usize>>, IndexError> {
        let QueryTerms { terms, expansions } = self.find_terms(query)?;
        let mut ranges = Vec::from_iter(terms.iter().map(|term| term.postings_range.clone()));
        if let Some((first, last)) = expansions.first().zip(expansions.last()) {
            ranges.push(first.postings_range.start..last.postings_range.end);
        }
        if let TokenOperator::Sequence { .. } = query.operator {
            ranges.extend(terms.iter().map(|term| self.get_positions_range(term)));
        }
        Ok(ranges)
    }

    fn open_postings(
        &self,
        term: &TermInfo,
        option: IndexRecordOption,
        source: &dyn PostingsSource,
    ) -> Result<SegmentPostings, IndexError> {
        let positions_range = option.has_positions().then(|| self.get_positions_range(term));
        let slices = copy_slices([term.postings_range.clone()].into_iter().chain(positions_range), source);
        Ok(read_with_slices(slices, || self.reader.read_postings_from_terminfo(term, option))?)
    }

    /// Passes the ascending rows that have `term` to `visit` in blocks, with the term's frequency in each.
    pub(crate) fn visit_postings(
        &self,
        term: &TermInfo,
        source: &dyn PostingsSource,
        mut visit: impl FnMut(&[u32], &[u32]),
    ) -> Result<(), IndexError> {
        let open_blocks =
            || self.reader.read_block_postings_from_terminfo(term, IndexRecordOption::WithFreqs);
        let mut blocks = read_with_slices(copy_slices([term.postings_range.clone()], source), open_blocks)?;
        while !blocks.docs().is_empty() {
            visit(blocks.docs(), blocks.freqs());
            blocks.advance();
        }
        Ok(())
    }

    /// Returns a bitmap of the rows with a token that starts with the prefix of `query`, if it has one.
    pub(crate) fn match_prefix(
        &self,
        query: &TokenQuery,
        source: &dyn PostingsSource,
    ) -> Result<Option<Vec<u64>>, IndexError> {
        query
            .prefix
            .as_ref()
            .map(|_| self.unite_postings(&self.find_terms(query)?.expansions, source))
            .transpose()
    }

    /// Returns the rows of `candidates` for which [`TokenQuery::matches`] is true. In both bitmaps, bit `i % 64` of
    /// word `i / 64` is row `i`.
    pub fn match_rows(
        &self,
        query: &TokenQuery,
        candidates: &[u64],
        source: &dyn PostingsSource,
    ) -> Result<Vec<u64>, IndexError> {
        let QueryTerms { mut terms, mut expansions } = self.find_terms(query)?;
        if let TokenOperator::Any { .. } = query.operator {
            expansions.append(&mut terms);
        }
        if terms.is_empty() && expansions.is_empty() {
            return Ok(Vec::new());
        }
        let mut conjuncts =
            Vec::from_iter(terms.chunks(1).chain((!expansions.is_empty()).then_some(&expansions[..])));
        conjuncts.sort_by_cached_key(|terms| terms.iter().map(|term| u64::from(term.doc_freq)).sum::<u64>());
        let mut words = candidates.to_vec();
        words.truncate(self.row_count.div_ceil(64) as usize);
        for alternatives in conjuncts {
            let other_words = self.unite_postings(alternatives, source)?;
            words.iter_mut().zip(other_words).for_each(|(word, other_word)| *word &= other_word);
            if words.iter().all(|&word| word == 0) {
                return Ok(words);
            }
        }
        if let TokenOperator::Sequence { slop } = query.operator {
            self.retain_rows(&mut words, &terms, source, |positions| query.has_sequence(positions, slop))?;
        }
        Ok(words)
    }

    /// Returns a bitmap of the rows that have any of `terms`.
    fn unite_postings(
        &self,
        terms: &[TermInfo],
        source: &dyn PostingsSource,
    ) -> Result<Vec<u64>, IndexError> {
        let mut words = vec![0u64; self.row_count.div_ceil(64) as usize];
        for term in terms {
            let mut postings = self.open_postings(term, IndexRecordOption::Basic, source)?;
            let mut row = postings.doc();
            while row < self.row_count.min(TERMINATED) {
                words[row as usize / 64] |= 1 << (row % 64);
                row = postings.advance();
            }
        }
        Ok(words)
    }

    /// Removes the rows from `words` whose positions of `terms` fail `accept_positions`. Each row has all `terms`.
    fn retain_rows(
        &self,
        words: &mut [u64],
        terms: &[TermInfo],
        source: &dyn PostingsSource,
        accept_positions: impl Fn(&[Vec<u32>]) -> bool,
    ) -> Result<(), IndexError> {
        let open_term = |term| self.open_postings(term, IndexRecordOption::WithFreqsAndPositions, source);
        let mut term_postings: Vec<_> = terms.iter().map(open_term).collect::<Result<_, _>>()?;
        let mut term_positions = vec![Vec::new(); terms.len()];
        for (word, first_row) in words.iter_mut().zip((0..).step_by(64)) {
            let mut remaining_bits = *word;
            while remaining_bits != 0 {
                let offset = remaining_bits.trailing_zeros();
                remaining_bits &= remaining_bits - 1;
                for (postings, positions) in term_postings.iter_mut().zip(&mut term_positions) {
                    postings.seek(first_row + offset);
                    postings.positions(positions);
                }
                *word &= !(u64::from(!accept_positions(&term_positions)) << offset);
            }
        }
        Ok(())
    }
}
