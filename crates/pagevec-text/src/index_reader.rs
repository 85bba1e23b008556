//! Evaluates token queries on an index, from the ranges of its body that the caller has loaded.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::fmt;
use std::ops::Range;
use std::sync::{Arc, Mutex};

use pagevec_error::unwind_if_cancelled;
use tantivy::directory::OwnedBytes;
use tantivy::index::SegmentId;
use tantivy::postings::{Postings, SegmentPostings, TermInfo};
use tantivy::schema::IndexRecordOption;
use tantivy::termdict::TermStreamer;
use tantivy::{DocSet, InvertedIndexReader, SegmentReader, TERMINATED};

use crate::bm25::LengthSum;
use crate::directory::{BodySlice, HeaderDirectory, read_with_slices};
use crate::index_writer::{FIELD, POSITIONS_EXTENSION, create_index_builder};
use crate::{AnalyzerOptions, IndexError, IndexHeader, TokenOperator, TokenQuery};

/// An index keeps the rows of this many recent prefixes, which together take one byte per row.
const CACHED_PREFIX_COUNT: usize = 8;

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
    /// The results of [`Self::match_prefix`], the newest first. A prefix can cover millions of terms, and the conditions
    /// of a filter and the rounds of a search repeat it.
    prefix_matches: Mutex<VecDeque<(String, Vec<u64>)>>,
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
    /// For each of [`TokenQuery::term_sets`].
    term_sets: Vec<Vec<TermInfo>>,
    /// The adjacent postings of the terms that start with the query's prefix, if there are any.
    prefix_range: Option<Range<usize>>,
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
        let IndexHeader { options, row_count, files, mut length_codes } = header;
        let positions_offset = files.get(POSITIONS_EXTENSION).map_or(0, |file| file.body_range.start);
        let index = create_index_builder().open_or_create(HeaderDirectory::new(files))?;
        let segment = index.segment(index.new_segment_meta(SegmentId::generate_random(), row_count));
        let segment_reader = SegmentReader::open(&segment)?;
        let reader = segment_reader.inverted_index(FIELD)?;
        if length_codes.is_empty() {
            let lengths = segment_reader.get_fieldnorms_reader(FIELD)?;
            length_codes.extend((0..lengths.num_docs()).map(|row| lengths.fieldnorm_id(row)));
        }
        let length_sum = length_codes.iter().copied().collect();
        let memory_bytes = memory_bytes + length_codes.len() * (1 + CACHED_PREFIX_COUNT / 8);
        let prefix_matches = Mutex::default();
        Ok(Self {
            options,
            row_count,
            reader,
            positions_offset,
            length_codes,
            length_sum,
            prefix_matches,
            memory_bytes,
        })
    }

    pub fn get_options(&self) -> AnalyzerOptions {
        self.options
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Returns the entries of those `terms` that the index has.
    pub(crate) fn find_term_set(&self, terms: &[String]) -> Result<Vec<TermInfo>, IndexError> {
        Ok(terms
            .iter()
            .filter_map(|term| self.reader.terms().get(term).transpose())
            .collect::<Result<_, _>>()?)
    }

    /// Returns the terms that start with `prefix`.
    fn stream_expansions(&self, prefix: &str, is_descending: bool) -> Result<TermStreamer<'_>, IndexError> {
        // No UTF-8 string has the byte 0xFF.
        let range = self.reader.terms().range().ge(prefix).lt([prefix.as_bytes(), &[0xFF]].concat());
        Ok(if is_descending { range.backward() } else { range }.into_stream()?)
    }

    /// Reads two entries for a prefix, however many terms start with it.
    fn find_terms(&self, query: &TokenQuery) -> Result<QueryTerms, IndexError> {
        let term_sets = query.term_sets.iter().map(|terms| self.find_term_set(terms));
        let mut found = QueryTerms { term_sets: term_sets.collect::<Result<_, _>>()?, prefix_range: None };
        if let Some(prefix) = &query.prefix {
            let mut ascending = self.stream_expansions(prefix, false)?;
            let mut descending = self.stream_expansions(prefix, true)?;
            found.prefix_range = (ascending.next().zip(descending.next()))
                .map(|((_, first), (_, last))| first.postings_range.start..last.postings_range.end);
        }
        let has_all_terms = !found.term_sets.iter().any(Vec::is_empty)
            && found.prefix_range.is_some() == query.prefix.is_some();
        let can_match = has_all_terms || matches!(query.operator, TokenOperator::Any { .. });
        Ok(if can_match { found } else { QueryTerms::default() })
    }

    fn get_positions_range(&self, term: &TermInfo) -> Range<usize> {
        self.positions_offset + term.positions_range.start..self.positions_offset + term.positions_range.end
    }

    /// Returns the ranges of the body that [`Self::match_rows`] reads.
    pub fn list_ranges(&self, query: &TokenQuery) -> Result<Vec<Range<usize>>, IndexError> {
        let QueryTerms { term_sets, prefix_range } = self.find_terms(query)?;
        let terms = term_sets.concat();
        let mut ranges =
            Vec::from_iter(terms.iter().map(|term| term.postings_range.clone()).chain(prefix_range));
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
    fn visit_postings(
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

    /// Like [`Self::visit_postings`], for the rows that have any of `terms`, with the highest of their frequencies.
    pub(crate) fn visit_set_postings(
        &self,
        terms: &[TermInfo],
        source: &dyn PostingsSource,
        mut visit: impl FnMut(&[u32], &[u32]),
    ) -> Result<(), IndexError> {
        if let [term] = terms {
            return self.visit_postings(term, source, visit);
        }
        let mut postings = Vec::new();
        for term in terms {
            self.visit_postings(term, source, |rows, frequencies| {
                postings.extend(rows.iter().copied().zip(frequencies.iter().copied()));
            })?;
        }
        postings.sort_by_key(|&(row, frequency)| (row, Reverse(frequency)));
        postings.dedup_by_key(|&mut (row, _)| row);
        let (rows, frequencies): (Vec<_>, Vec<_>) = postings.into_iter().unzip();
        visit(&rows, &frequencies);
        Ok(())
    }

    /// Returns a bitmap of the rows with a token that starts with the prefix of `query`, if it has one.
    pub(crate) fn match_prefix(
        &self,
        query: &TokenQuery,
        source: &dyn PostingsSource,
    ) -> Result<Option<Vec<u64>>, IndexError> {
        let Some(prefix) = &query.prefix else { return Ok(None) };
        let lock_matches = || self.prefix_matches.lock().expect("no holder panics");
        if let Some((_, words)) = lock_matches().iter().find(|(known, _)| known == prefix) {
            return Ok(Some(words.clone()));
        }
        let mut stream = self.stream_expansions(prefix, false)?;
        let terms = std::iter::from_fn(|| stream.next().map(|(_, term)| term.clone()));
        let words = self.unite_postings(terms, source)?;
        let mut matches = lock_matches();
        matches.truncate(CACHED_PREFIX_COUNT - 1);
        matches.push_front((prefix.clone(), words.clone()));
        Ok(Some(words))
    }

    /// Returns the rows of `candidates` for which [`TokenQuery::matches`] is true. In both bitmaps, bit `i % 64` of
    /// word `i / 64` is row `i`.
    pub fn match_rows(
        &self,
        query: &TokenQuery,
        candidates: &[u64],
        source: &dyn PostingsSource,
    ) -> Result<Vec<u64>, IndexError> {
        let QueryTerms { term_sets, prefix_range } = self.find_terms(query)?;
        if term_sets.iter().all(Vec::is_empty) && prefix_range.is_none() {
            return Ok(Vec::new());
        }
        let mut words = candidates.to_vec();
        words.truncate(self.row_count.div_ceil(64) as usize);
        let intersect_words = |words: &mut [u64], other_words: Vec<u64>| {
            words.iter_mut().zip(other_words).for_each(|(word, other_word)| *word &= other_word);
        };
        if let TokenOperator::Any { .. } = query.operator {
            let mut union = self.unite_postings(term_sets.concat(), source)?;
            let prefix_words = self.match_prefix(query, source)?.unwrap_or_default();
            union.iter_mut().zip(prefix_words).for_each(|(word, other_word)| *word |= other_word);
            intersect_words(&mut words, union);
            return Ok(words);
        }
        let mut conjuncts = term_sets.clone();
        conjuncts.sort_by_key(|terms| terms.iter().map(|term| u64::from(term.doc_freq)).sum::<u64>());
        for terms in conjuncts {
            intersect_words(&mut words, self.unite_postings(terms, source)?);
            if words.iter().all(|&word| word == 0) {
                return Ok(words);
            }
        }
        if let Some(prefix_words) = self.match_prefix(query, source)? {
            intersect_words(&mut words, prefix_words);
        }
        if let TokenOperator::Sequence { slop } = query.operator {
            self.retain_rows(&mut words, &term_sets, source, |positions| {
                query.has_sequence(positions, slop)
            })?;
        }
        Ok(words)
    }

    /// Returns a bitmap of the rows that have any of `terms`.
    fn unite_postings(
        &self,
        terms: impl IntoIterator<Item = TermInfo>,
        source: &dyn PostingsSource,
    ) -> Result<Vec<u64>, IndexError> {
        let mut words = vec![0u64; self.row_count.div_ceil(64) as usize];
        for term in terms {
            unwind_if_cancelled();
            let mut postings = self.open_postings(&term, IndexRecordOption::Basic, source)?;
            let mut row = postings.doc();
            while row < self.row_count.min(TERMINATED) {
                words[row as usize / 64] |= 1 << (row % 64);
                row = postings.advance();
            }
        }
        Ok(words)
    }

    /// Removes the rows from `words` whose ascending positions of `term_sets` fail `accept_positions`.
    fn retain_rows(
        &self,
        words: &mut [u64],
        term_sets: &[Vec<TermInfo>],
        source: &dyn PostingsSource,
        accept_positions: impl Fn(&[Vec<u32>]) -> bool,
    ) -> Result<(), IndexError> {
        let open_term = |term| self.open_postings(term, IndexRecordOption::WithFreqsAndPositions, source);
        let mut set_postings: Vec<Vec<_>> =
            term_sets.iter().map(|terms| terms.iter().map(open_term).collect()).collect::<Result<_, _>>()?;
        let mut set_positions = vec![Vec::new(); term_sets.len()];
        for (word, first_row) in words.iter_mut().zip((0..).step_by(64)) {
            unwind_if_cancelled();
            let mut remaining_bits = *word;
            while remaining_bits != 0 {
                let offset = remaining_bits.trailing_zeros();
                remaining_bits &= remaining_bits - 1;
                let row = first_row + offset;
                for (term_postings, positions) in set_postings.iter_mut().zip(&mut set_positions) {
                    positions.clear();
                    for postings in term_postings.iter_mut() {
                        if postings.doc() <= row && postings.seek(row) == row {
                            postings.append_positions_with_offset(0, positions);
                        }
                    }
                    if term_postings.len() > 1 {
                        positions.sort_unstable();
                    }
                }
                *word &= !(u64::from(!accept_positions(&set_positions)) << offset);
            }
        }
        Ok(())
    }
}
