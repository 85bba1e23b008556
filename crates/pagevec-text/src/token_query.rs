//! Conditions on the tokens of a text. [`TokenQuery::matches`] defines their semantics.

use pagevec_error::unwind_if_cancelled;
use serde::{Deserialize, Serialize};

use crate::analyzer::{BOUNDARY_TERM, Word};
use crate::{
    AnalyzedText, AnalyzerOptions, InvalidText, LATEST_ANALYZER_REVISION, ValueAnalyzer, legacy_analyzer,
};

/// Words of one operand, stop words included.
pub const MAX_QUERY_TOKEN_COUNT: usize = 1024;
/// Bytes of one operand.
pub const MAX_OPERAND_BYTES: usize = 1 << 20;
pub const MAX_SLOP: u32 = 1000;

/// How the tokens of an operand must occur in a text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TokenOperator {
    All {
        last_as_prefix: bool,
    },
    Any {
        last_as_prefix: bool,
    },
    /// In order and in one string, with at most `slop` additional words between the first and the last.
    Sequence {
        slop: u32,
    },
}

#[derive(Debug)]
pub(crate) struct QueryToken {
    /// An index into [`TokenQuery::term_sets`].
    set_index: usize,
    position: u32,
}

/// An analyzed operand with its operator.
#[derive(Debug)]
pub struct TokenQuery {
    pub(crate) options: AnalyzerOptions,
    pub(crate) operator: TokenOperator,
    /// The sorted and distinct [`Word::terms`] of `tokens`, and those of `boundary_set_index`.
    pub(crate) term_sets: Vec<Vec<String>>,
    /// The start of the terms that the last word matches under `last_as_prefix`. `tokens` then omit that word.
    pub(crate) prefix: Option<String>,
    tokens: Vec<QueryToken>,
    word_count: u32,
    /// The index of [`BOUNDARY_TERM`] in `term_sets`, if a sequence starts or ends with a removed stop word.
    boundary_set_index: Option<usize>,
    /// See [`Self::check_exactness`].
    inexactness: Option<InvalidText>,
}

/// Returns whether a word of `text` ends with `*`, which is punctuation, but is probably meant as a wildcard.
fn has_wildcard(text: &str, last_as_prefix: bool) -> bool {
    let words = text.split_whitespace().rev().skip(last_as_prefix.into());
    (words.filter_map(|word| word.strip_suffix('*')))
        .any(|start| start.ends_with(char::is_alphanumeric) && !start.contains('*'))
}

impl TokenQuery {
    /// Fails if the index cannot decide the condition: ignoring a word of `text` would match other rows.
    pub fn new(options: AnalyzerOptions, operator: TokenOperator, text: &str) -> Result<Self, InvalidText> {
        let (mut query, max_word_length) = Self::analyze_operand(options, operator, text)?;
        if max_word_length > options.max_token_length.into() {
            return Err(InvalidText(format!(
                "the operand has a word of {max_word_length} characters, but words above the max_token_length of {} \
                 are not indexed; use Regex or Glob",
                options.max_token_length
            )));
        }
        if query.count_tokens() == 0 {
            return Err(InvalidText(
                "the operand has no token; punctuation and removed stop words are not indexed".into(),
            ));
        }
        if has_wildcard(text, query.prefix.is_some()) {
            query.inexactness = Some(InvalidText(
                "a word of the operand ends with '*', which is no wildcard; use last_as_prefix, or remove it"
                    .into(),
            ));
        }
        Ok(query)
    }

    /// Returns the query of a BM25 clause, in which a word that is never indexed just adds to no score.
    pub fn for_ranking(
        options: AnalyzerOptions,
        last_as_prefix: bool,
        text: &str,
    ) -> Result<Self, InvalidText> {
        Self::analyze_operand(options, TokenOperator::Any { last_as_prefix }, text).map(|(query, _)| query)
    }

    /// Fails if the query would miss or add rows. A request is then refused, but a stored filter keeps its meaning.
    pub fn check_exactness(&self) -> Result<(), InvalidText> {
        self.inexactness.clone().map_or(Ok(()), Err)
    }

    /// Also returns the number of characters of the longest word.
    fn analyze_operand(
        options: AnalyzerOptions,
        operator: TokenOperator,
        text: &str,
    ) -> Result<(Self, usize), InvalidText> {
        let words = options.list_words(text, MAX_QUERY_TOKEN_COUNT + 1);
        let word_count = words.len();
        if word_count > MAX_QUERY_TOKEN_COUNT {
            return Err(InvalidText(format!(
                "the operand has at least {word_count} words, the limit is {MAX_QUERY_TOKEN_COUNT}"
            )));
        }
        let (prefix, has_outer_stopword) = match operator {
            TokenOperator::All { last_as_prefix } | TokenOperator::Any { last_as_prefix } => {
                (words.last().filter(|_| last_as_prefix).map(|word| options.format_prefix(word)), false)
            }
            TokenOperator::Sequence { slop } if slop > MAX_SLOP => {
                return Err(InvalidText(format!("slop must be 0 to {MAX_SLOP}, got {slop}")));
            }
            TokenOperator::Sequence { .. } => {
                (None, words.first().into_iter().chain(words.last()).any(|word| word.terms.is_empty()))
            }
        };
        let whole_words = &words[..word_count - usize::from(prefix.is_some())];
        let token_words = whole_words.iter().zip(0..).filter(|(word, _)| !word.terms.is_empty());
        let boundary_set =
            (has_outer_stopword && options.has_boundary_terms()).then(|| vec![BOUNDARY_TERM.to_owned()]);
        let mut term_sets = Vec::from_iter(token_words.clone().map(|(word, _)| word.terms.clone()));
        term_sets.extend(boundary_set.clone());
        term_sets.sort_unstable();
        term_sets.dedup();
        let find_set_index = |terms: &Vec<String>| term_sets.partition_point(|set| set < terms);
        let create_token =
            |(word, position): (&Word, u32)| QueryToken { set_index: find_set_index(&word.terms), position };
        let legacy_cause = match options.revision {
            0 if has_outer_stopword => {
                Some("the sequence starts or ends with a removed stop word".to_owned())
            }
            0 => legacy_analyzer::find_inexact_word(options, text, &words, prefix.is_some()),
            _ => None,
        };
        let query = Self {
            options,
            operator,
            prefix,
            tokens: token_words.map(create_token).collect(),
            word_count: word_count as u32,
            boundary_set_index: boundary_set.as_ref().map(find_set_index),
            term_sets,
            inexactness: legacy_cause.map(|cause| {
                InvalidText(format!(
                    "{cause}, so revision 0 of the analyzer would match the wrong rows; to index the attribute again, \
                     declare its full_text_search options with \"revision\": {LATEST_ANALYZER_REVISION}"
                ))
            }),
        };
        Ok((query, words.iter().map(|word| word.length).max().unwrap_or(0)))
    }

    pub fn get_options(&self) -> AnalyzerOptions {
        self.options
    }

    pub fn count_tokens(&self) -> usize {
        self.tokens.len() + usize::from(self.prefix.is_some())
    }

    /// Analyzes the `strings` of one value for this query alone.
    pub(crate) fn analyze_value<'a>(&self, strings: impl IntoIterator<Item = &'a str>) -> AnalyzedText {
        ValueAnalyzer::new(self.options, [self]).analyze_value(strings)
    }

    /// Evaluates the condition on the `strings` of one value, without an index.
    pub fn matches<'a>(&self, strings: impl IntoIterator<Item = &'a str>) -> bool {
        self.matches_text(&self.analyze_value(strings))
    }

    /// Like [`Self::matches`], for the result of a [`ValueAnalyzer`] that has this query.
    pub fn matches_text(&self, text: &AnalyzedText) -> bool {
        assert_eq!(text.options, self.options, "the value and the operand have different analyzers");
        let has_term = |term: &String| text.list_positions(term).next().is_some();
        let set_results = self.term_sets.iter().map(|terms| terms.iter().any(has_term));
        let mut results = set_results.chain(self.prefix.as_ref().map(|prefix| text.has_prefix(prefix)));
        match self.operator {
            TokenOperator::All { .. } => results.all(|is_present| is_present),
            TokenOperator::Any { .. } => results.any(|is_present| is_present),
            TokenOperator::Sequence { slop } => {
                let list_positions = |terms: &Vec<String>| {
                    let mut positions =
                        Vec::from_iter(terms.iter().flat_map(|term| text.list_positions(term)));
                    positions.sort_unstable();
                    positions
                };
                results.all(|is_present| is_present)
                    && self.has_sequence(&Vec::from_iter(self.term_sets.iter().map(list_positions)), slop)
            }
        }
    }

    /// `set_positions` has the ascending positions of each of `term_sets` in one value.
    pub(crate) fn has_sequence(&self, set_positions: &[Vec<u32>], slop: u32) -> bool {
        let find_position = |set_index: usize, min_position: u32, max_position: u32| {
            let positions = &set_positions[set_index];
            let index = positions.partition_point(|&position| position < min_position);
            positions.get(index).copied().filter(|&position| position <= max_position)
        };
        let (first_token, last_token) = (&self.tokens[0], &self.tokens[self.tokens.len() - 1]);
        set_positions[first_token.set_index].iter().any(|&start| {
            unwind_if_cancelled();
            // The earliest occurrence of each token leaves the most slop for the following ones.
            let find_next = |previous: u32, [previous_token, token]: &[QueryToken; 2]| {
                let min_position = previous + token.position - previous_token.position;
                find_position(
                    token.set_index,
                    min_position,
                    start + token.position - first_token.position + slop,
                )
            };
            let Some(end) = self.tokens.array_windows().try_fold(start, find_next) else { return false };
            // Each outer stop word needs a word of the same string.
            let min_position = start.saturating_sub(first_token.position);
            let max_position = end + self.word_count - 1 - last_token.position;
            self.boundary_set_index
                .is_none_or(|index| find_position(index, min_position, max_position).is_none())
        })
    }
}

#[cfg(test)]
mod tests {
    use pagevec_error::CancellationFlag;

    use super::*;

    #[test]
    fn cancelled_phrase_stops_within_one_value() {
        let operator = TokenOperator::Sequence { slop: 0 };
        let query = TokenQuery::new(AnalyzerOptions::default(), operator, "0 0 total").unwrap();
        let text = query.analyze_value(["total 0 0 0"]);
        assert!(!query.matches_text(&text));
        let flag = CancellationFlag::default();
        flag.cancel_computation();
        let match_text = std::panic::AssertUnwindSafe(|| flag.run_cancellable(|| query.matches_text(&text)));
        assert!(std::panic::catch_unwind(match_text).is_err());
    }
}
