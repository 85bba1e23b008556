//! Conditions on the tokens of a text. [`TokenQuery::matches`] defines their semantics.

use serde::{Deserialize, Serialize};

use crate::analyzer::Analyzer;
use crate::{AnalyzerOptions, InvalidText};

/// Words of one operand, stop words included.
pub const MAX_QUERY_TOKEN_COUNT: usize = 1024;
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
    /// An index into [`TokenQuery::terms`].
    term_index: usize,
    position: u32,
}

/// An analyzed operand with its operator.
#[derive(Debug)]
pub struct TokenQuery {
    pub(crate) options: AnalyzerOptions,
    pub(crate) operator: TokenOperator,
    /// Sorted and distinct.
    pub(crate) terms: Vec<String>,
    /// The last word under `last_as_prefix`, which `tokens` then omit.
    pub(crate) prefix: Option<String>,
    tokens: Vec<QueryToken>,
}

impl TokenQuery {
    /// Fails if the index cannot decide the condition: ignoring a word of `text` would match other rows.
    pub fn new(options: AnalyzerOptions, operator: TokenOperator, text: &str) -> Result<Self, InvalidText> {
        let (query, max_word_length) = Self::analyze_operand(options, operator, text)?;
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

    /// Also returns the number of characters of the longest word.
    fn analyze_operand(
        options: AnalyzerOptions,
        operator: TokenOperator,
        text: &str,
    ) -> Result<(Self, usize), InvalidText> {
        let mut word_count = 0;
        let mut max_word_length = 0;
        let mut last_word = String::new();
        Analyzer::with_all_words(options).visit_tokens(text, |token| {
            word_count += 1;
            token.text.clone_into(&mut last_word);
            max_word_length = max_word_length.max(text[token.byte_range].chars().count());
        });
        if word_count > MAX_QUERY_TOKEN_COUNT {
            return Err(InvalidText(format!(
                "the operand has {word_count} words, the limit is {MAX_QUERY_TOKEN_COUNT}"
            )));
        }
        let prefix = match operator {
            TokenOperator::All { last_as_prefix } | TokenOperator::Any { last_as_prefix } => {
                (last_as_prefix && word_count > 0).then_some(last_word)
            }
            TokenOperator::Sequence { slop } if slop > MAX_SLOP => {
                return Err(InvalidText(format!("slop must be 0 to {MAX_SLOP}, got {slop}")));
            }
            TokenOperator::Sequence { .. } => None,
        };
        let mut words = Vec::new();
        Analyzer::new(options).visit_tokens(text, |token| {
            if prefix.is_none() || token.position + 1 < word_count {
                words.push((token.text.to_owned(), token.position as u32));
            }
        });
        let mut terms = Vec::from_iter(words.iter().map(|(word, _)| word.clone()));
        terms.sort_unstable();
        terms.dedup();
        let tokens = Vec::from_iter(words.into_iter().map(|(word, position)| QueryToken {
            term_index: terms.partition_point(|term| *term < word),
            position,
        }));
        Ok((Self { options, operator, terms, prefix, tokens }, max_word_length))
    }

    pub(crate) fn has_prefix(&self, token: &str) -> bool {
        self.prefix.as_ref().is_some_and(|prefix| token.starts_with(prefix))
    }

    pub(crate) fn find_term_index(&self, token: &str) -> Option<usize> {
        self.terms.binary_search_by(|term| term.as_str().cmp(token)).ok()
    }

    pub fn count_tokens(&self) -> usize {
        self.tokens.len() + usize::from(self.prefix.is_some())
    }

    /// Evaluates the condition on the `strings` of one value, without an index.
    pub fn matches<'a>(&self, strings: impl IntoIterator<Item = &'a str>) -> bool {
        let mut analyzer = Analyzer::new(self.options);
        let mut term_positions = vec![Vec::new(); self.terms.len()];
        let mut has_prefix = false;
        for text in strings {
            analyzer.visit_tokens(text, |token| {
                has_prefix |= self.has_prefix(token.text);
                if let Some(term_index) = self.find_term_index(token.text) {
                    term_positions[term_index].push(token.position as u32);
                }
            });
            if let TokenOperator::Sequence { slop } = self.operator {
                if self.has_sequence(&term_positions, slop) {
                    return true;
                }
                term_positions.iter_mut().for_each(Vec::clear);
            }
        }
        let term_results = term_positions.iter().map(|positions| !positions.is_empty());
        let mut results = term_results.chain(self.prefix.as_ref().map(|_| has_prefix));
        match self.operator {
            TokenOperator::All { .. } => results.all(|is_present| is_present),
            TokenOperator::Any { .. } => results.any(|is_present| is_present),
            TokenOperator::Sequence { .. } => false,
        }
    }

    /// `term_positions` has the ascending positions of each of `terms` in one text.
    pub(crate) fn has_sequence(&self, term_positions: &[Vec<u32>], slop: u32) -> bool {
        let first_token = &self.tokens[0];
        term_positions[first_token.term_index].iter().any(|&start| {
            // The earliest occurrence of each token leaves the most slop for the following ones.
            let find_next = |previous: u32, [previous_token, token]: &[QueryToken; 2]| {
                let positions = &term_positions[token.term_index];
                let min_position = previous + token.position - previous_token.position;
                let max_position = start + token.position - first_token.position + slop;
                let index = positions.partition_point(|&position| position < min_position);
                positions.get(index).copied().filter(|&position| position <= max_position)
            };
            self.tokens.array_windows().try_fold(start, find_next).is_some()
        })
    }
}
