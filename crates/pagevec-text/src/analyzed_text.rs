//! The terms of one value, which conditions are evaluated on where the value has no index.

use std::ops::Range;

use pagevec_error::unwind_if_cancelled;

use crate::analyzer::{Analyzer, STRING_POSITION_GAP};
use crate::{AnalyzerOptions, TokenQuery};

/// One occurrence of a term.
#[derive(Debug)]
struct Occurrence {
    /// A range of [`AnalyzedText::characters`].
    term_range: Range<usize>,
    position: u32,
}

/// A value that is tokenized once for any number of conditions. It has their terms, at the positions that an
/// index would.
#[derive(Debug)]
pub struct AnalyzedText {
    pub(crate) options: AnalyzerOptions,
    pub(crate) token_count: u32,
    characters: String,
    /// Sorted by term and position.
    occurrences: Vec<Occurrence>,
}

/// Analyzes values for some queries.
pub struct ValueAnalyzer<'a> {
    options: AnalyzerOptions,
    analyzer: Analyzer,
    /// Sorted.
    terms: Vec<&'a str>,
    /// Sorted. None starts with another.
    prefixes: Vec<&'a str>,
}

impl<'a> ValueAnalyzer<'a> {
    pub fn new(options: AnalyzerOptions, queries: impl IntoIterator<Item = &'a TokenQuery>) -> Self {
        let (mut terms, mut prefixes) = (Vec::new(), Vec::new());
        for query in queries {
            terms.extend(query.term_sets.iter().flatten().map(String::as_str));
            prefixes.extend(query.prefix.as_deref());
        }
        terms.sort_unstable();
        prefixes.sort_unstable();
        prefixes.dedup_by(|prefix, previous| prefix.starts_with(*previous));
        Self { options, analyzer: Analyzer::new(options), terms, prefixes }
    }

    /// Analyzes the `strings` of one value.
    pub fn analyze_value<'b>(&mut self, strings: impl IntoIterator<Item = &'b str>) -> AnalyzedText {
        let Self { options, analyzer, terms, prefixes } = self;
        let is_selected = |term: &str| {
            let earlier_prefixes = &prefixes[..prefixes.partition_point(|&prefix| prefix <= term)];
            earlier_prefixes.last().is_some_and(|prefix| term.starts_with(prefix))
                || terms.binary_search(&term).is_ok()
        };
        let (mut characters, mut occurrences) = (String::new(), Vec::new());
        let (mut token_count, mut end_position) = (0, 0);
        for text in strings {
            unwind_if_cancelled();
            let start_position = end_position;
            token_count += analyzer.visit_terms(text, |term, offset| {
                let position = start_position + offset;
                end_position = end_position.max(position + STRING_POSITION_GAP);
                if is_selected(term) {
                    let term_range = characters.len()..characters.len() + term.len();
                    occurrences.push(Occurrence { term_range, position });
                    characters.push_str(term);
                }
            });
        }
        occurrences.sort_unstable_by_key(|occurrence| {
            (&characters.as_bytes()[occurrence.term_range.clone()], occurrence.position)
        });
        AnalyzedText { options: *options, token_count, characters, occurrences }
    }
}

impl AnalyzedText {
    /// Returns the occurrences whose term is at least `min_term`, in order.
    fn list_occurrences(&self, min_term: &str) -> impl Iterator<Item = (&str, u32)> {
        let get_term = |occurrence: &Occurrence| &self.characters[occurrence.term_range.clone()];
        let start = self.occurrences.partition_point(|occurrence| get_term(occurrence) < min_term);
        self.occurrences[start..].iter().map(move |occurrence| (get_term(occurrence), occurrence.position))
    }

    /// Returns the ascending positions of `term`.
    pub(crate) fn list_positions(&self, term: &str) -> impl Iterator<Item = u32> {
        self.list_occurrences(term).map_while(move |(other, position)| (other == term).then_some(position))
    }

    pub(crate) fn has_prefix(&self, prefix: &str) -> bool {
        self.list_occurrences(prefix).next().is_some_and(|(term, _)| term.starts_with(prefix))
    }
}
