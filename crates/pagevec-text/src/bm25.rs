//! BM25 of one query on one attribute, with statistics that the caller sums over all indexes.
//!
//! A row has the same score, bit for bit, whether it is computed from postings or from the text. See
//! `journal/keyword-ranking.md`.

use serde::{Deserialize, Serialize};
use tantivy::fieldnorm::FieldNormReader;

use crate::{AnalyzedText, IndexError, PostingsSource, TextIndex, TokenQuery};

/// The saturation of the term frequency.
pub const BM25_K1: f64 = 1.2;
/// The influence of the length of a text.
pub const BM25_B: f64 = 0.75;
/// The score of any number of tokens that start with the query's prefix.
const PREFIX_SCORE: f32 = 1.0;

/// What the score of one row depends on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TextProfile {
    /// tantivy's one-byte code of the number of tokens.
    length_code: u8,
    /// For each term set of the query, the frequency of its most frequent term.
    frequencies: Vec<u32>,
    has_prefix: bool,
}

/// Sums over a set of rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bm25Statistics {
    lengths: LengthSum,
    /// For each term set of the query, the number of rows that have it.
    term_row_counts: Vec<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LengthSum {
    /// The rows with at least one token.
    row_count: u64,
    /// The sum of their decoded lengths.
    token_count: u64,
}

/// The factors that follow from the [`Bm25Statistics`] of all rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bm25Weights {
    term_weights: Vec<f32>,
    /// `k1 * b` divided by the mean length.
    length_weight: f32,
}

impl FromIterator<u8> for LengthSum {
    fn from_iter<I: IntoIterator<Item = u8>>(length_codes: I) -> Self {
        length_codes.into_iter().fold(Self::default(), |sum, code| Self {
            row_count: sum.row_count + u64::from(code > 0),
            token_count: sum.token_count + u64::from(FieldNormReader::id_to_fieldnorm(code)),
        })
    }
}

impl TextProfile {
    /// Analyzes the `strings` of one value.
    pub fn from_strings<'a>(query: &TokenQuery, strings: impl IntoIterator<Item = &'a str>) -> Self {
        Self::from_text(query, &query.analyze_value(strings))
    }

    /// `text` must be the result of a [`ValueAnalyzer`](crate::ValueAnalyzer) that has `query`.
    pub fn from_text(query: &TokenQuery, text: &AnalyzedText) -> Self {
        assert_eq!(text.options, query.options, "the value and the operand have different analyzers");
        let get_frequency = |terms: &Vec<String>| {
            terms.iter().map(|term| text.list_positions(term).count() as u32).max().unwrap_or(0)
        };
        Self {
            length_code: FieldNormReader::fieldnorm_to_id(text.token_count),
            frequencies: query.term_sets.iter().map(get_frequency).collect(),
            has_prefix: query.prefix.as_ref().is_some_and(|prefix| text.has_prefix(prefix)),
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(self.frequencies.as_slice())
    }
}

impl From<&TextProfile> for Bm25Statistics {
    fn from(profile: &TextProfile) -> Self {
        Self {
            lengths: LengthSum::from_iter([profile.length_code]),
            term_row_counts: profile.frequencies.iter().map(|&frequency| u64::from(frequency > 0)).collect(),
        }
    }
}

impl Bm25Statistics {
    /// Adds the statistics of other rows.
    pub fn add_statistics(&mut self, other: &Self) {
        self.lengths.row_count += other.lengths.row_count;
        self.lengths.token_count += other.lengths.token_count;
        self.term_row_counts.resize(self.term_row_counts.len().max(other.term_row_counts.len()), 0);
        for (count, other_count) in self.term_row_counts.iter_mut().zip(&other.term_row_counts) {
            *count += other_count;
        }
    }

    pub fn compute_weights(&self) -> Bm25Weights {
        let LengthSum { row_count, token_count } = self.lengths;
        // In `f32`, a term that is in all of ten million rows would have the weight 0, and match nothing.
        let compute_weight = |&term_row_count: &u64| {
            let odds =
                (row_count.saturating_sub(term_row_count) as f64 + 0.5) / (term_row_count as f64 + 0.5);
            ((BM25_K1 + 1.0) * libm::log1p(odds)) as f32
        };
        Bm25Weights {
            term_weights: self.term_row_counts.iter().map(compute_weight).collect(),
            length_weight: (BM25_K1 * BM25_B * row_count as f64 / token_count.max(1) as f64) as f32,
        }
    }
}

#[inline]
fn score_term(term_weight: f32, frequency: u32, length_penalty: f32) -> f32 {
    term_weight * frequency as f32 / (frequency as f32 + length_penalty)
}

impl Bm25Weights {
    fn compute_length_penalty(&self, length_code: u8) -> f32 {
        let length = FieldNormReader::id_to_fieldnorm(length_code) as f32;
        (BM25_K1 * (1.0 - BM25_B)) as f32 + self.length_weight * length
    }

    pub fn score_profile(&self, profile: &TextProfile) -> f32 {
        let penalty = self.compute_length_penalty(profile.length_code);
        let terms = self.term_weights.iter().zip(&profile.frequencies);
        let score =
            terms.fold(0.0, |sum, (&weight, &frequency)| sum + score_term(weight, frequency, penalty));
        if profile.has_prefix { score + PREFIX_SCORE } else { score }
    }
}

fn contains_row(words: &[u64], row: u32) -> bool {
    words.get(row as usize / 64).is_some_and(|word| word >> (row % 64) & 1 == 1)
}

impl TextIndex {
    /// Returns the statistics of all rows but the distinct `excluded_rows`, whose bitmap is `excluded_words`.
    pub fn compute_statistics(
        &self,
        query: &TokenQuery,
        excluded_rows: impl Iterator<Item = usize>,
        excluded_words: &[u64],
        source: &dyn PostingsSource,
    ) -> Result<Bm25Statistics, IndexError> {
        let excluded =
            LengthSum::from_iter(excluded_rows.filter_map(|row| self.length_codes.get(row).copied()));
        let lengths = LengthSum {
            row_count: self.length_sum.row_count - excluded.row_count,
            token_count: self.length_sum.token_count - excluded.token_count,
        };
        let mut term_row_counts = vec![0; query.term_sets.len()];
        for (terms, row_count) in query.term_sets.iter().zip(&mut term_row_counts) {
            let terms = self.find_term_set(terms)?;
            if let ([term], 0) = (terms.as_slice(), excluded.row_count) {
                *row_count = term.doc_freq.into();
                continue;
            }
            self.visit_set_postings(&terms, source, |rows, _| {
                *row_count += rows.iter().filter(|&&row| !contains_row(excluded_words, row)).count() as u64;
            })?;
        }
        Ok(Bm25Statistics { lengths, term_row_counts })
    }

    /// Sets `scores`, which must be zero, to the score of each row.
    pub fn score_rows(
        &self,
        query: &TokenQuery,
        weights: &Bm25Weights,
        source: &dyn PostingsSource,
        scores: &mut [f32],
    ) -> Result<(), IndexError> {
        let penalties: [f32; 256] = std::array::from_fn(|code| weights.compute_length_penalty(code as u8));
        let length_codes = &self.length_codes[..];
        for (terms, &weight) in query.term_sets.iter().zip(&weights.term_weights) {
            let terms = self.find_term_set(terms)?;
            self.visit_set_postings(&terms, source, |rows, frequencies| {
                for (&row, &frequency) in rows.iter().zip(frequencies) {
                    if let Some((score, &code)) =
                        scores.get_mut(row as usize).zip(length_codes.get(row as usize))
                    {
                        *score += score_term(weight, frequency, penalties[usize::from(code)]);
                    }
                }
            })?;
        }
        if let Some(words) = self.match_prefix(query, source)? {
            let matching_scores = scores.iter_mut().zip(0..).filter(|&(_, row)| contains_row(&words, row));
            matching_scores.for_each(|(score, _)| *score += PREFIX_SCORE);
        }
        Ok(())
    }

    /// Returns the profile of each of the ascending `selected_rows`.
    pub fn read_profiles(
        &self,
        query: &TokenQuery,
        selected_rows: &[u32],
        source: &dyn PostingsSource,
    ) -> Result<Vec<TextProfile>, IndexError> {
        let prefix_words = self.match_prefix(query, source)?.unwrap_or_default();
        let mut profiles = Vec::from_iter(selected_rows.iter().map(|&row| TextProfile {
            length_code: self.length_codes.get(row as usize).copied().unwrap_or(0),
            frequencies: vec![0; query.term_sets.len()],
            has_prefix: contains_row(&prefix_words, row),
        }));
        for (term_index, terms) in query.term_sets.iter().enumerate() {
            let terms = self.find_term_set(terms)?;
            self.visit_set_postings(&terms, source, |rows, frequencies| {
                for (row, &frequency) in rows.iter().zip(frequencies) {
                    if let Ok(index) = selected_rows.binary_search(row) {
                        profiles[index].frequencies[term_index] = frequency;
                    }
                }
            })?;
        }
        Ok(profiles)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn term_in_all_of_four_billion_rows_has_a_positive_score() {
        let row_count = 4_000_000_000;
        let lengths = LengthSum { row_count, token_count: 200 * row_count };
        let weights = Bm25Statistics { lengths, term_row_counts: vec![row_count] }.compute_weights();
        let profile = TextProfile { length_code: 100, frequencies: vec![1], has_prefix: false };
        assert!(weights.score_profile(&profile) > 0.0);
    }
}
