//! Revision 0 of the analyzer, which is that of `alyze`, and the operands for which its terms give wrong matches.

use std::ops::Range;

use alyze::analyze::{AnalysisOptions, ReusableBuffer, Token};

use crate::analyzer::Word;
use crate::{AnalyzerOptions, Language};

/// Passes the tokens of the first `max_word_count` words of `text` to `visit`. An omitted word also takes a position.
fn visit_tokens(
    options: AnalysisOptions,
    text: &str,
    max_word_count: usize,
    mut visit: impl FnMut(Token<'_>),
) {
    alyze::analyze::Analyzer::new(options).analyze(text, &mut ReusableBuffer::new(), |token| {
        let is_requested = token.position < max_word_count;
        if is_requested {
            visit(token);
        }
        is_requested
    });
}

/// Returns the unstemmed token and the byte range of each word, also of those that `options` omit.
fn list_segments(options: AnalyzerOptions, text: &str, max_word_count: usize) -> Vec<(String, Range<usize>)> {
    let options = AnalysisOptions {
        maximum_token_length: None,
        stopword_removal: None,
        stemming: None,
        ..options.to_analysis_options()
    };
    let mut segments = Vec::new();
    visit_tokens(options, text, max_word_count, |token| {
        segments.push((token.text.to_owned(), token.byte_range))
    });
    segments
}

/// Returns the first `max_word_count` words. Their [`Word::text`] is stemmed, because the index has no other form.
pub(crate) fn list_words(options: AnalyzerOptions, text: &str, max_word_count: usize) -> Vec<Word> {
    let segments = list_segments(options, text, max_word_count);
    let text = &text[..segments.last().map_or(0, |(_, range)| range.end)];
    let mut words = Vec::from_iter(segments.into_iter().map(|(token, range)| Word {
        text: token,
        length: text[range].chars().count(),
        terms: Vec::new(),
    }));
    let analysis_options = options.to_analysis_options();
    visit_tokens(
        AnalysisOptions { stopword_removal: None, ..analysis_options },
        text,
        words.len(),
        |token| {
            token.text.clone_into(&mut words[token.position].text);
        },
    );
    visit_tokens(analysis_options, text, words.len(), |token| {
        words[token.position].terms.push(token.text.to_owned());
    });
    words
}

/// Returns why the `words` of the operand `text` can have wrong matches. `has_prefix` means that the last is a prefix.
pub(crate) fn find_inexact_word(
    options: AnalyzerOptions,
    text: &str,
    words: &[Word],
    has_prefix: bool,
) -> Option<String> {
    let AnalyzerOptions { language, stemming, case_sensitive, .. } = options;
    let segments = list_segments(options, text, words.len());
    words.iter().zip(segments).enumerate().find_map(|(index, (word, (token, range)))| {
        let is_prefix = has_prefix && index + 1 == words.len();
        let is_suffix_character = |character: char| match language {
            Language::English => character.is_ascii_alphabetic() || character == '\'',
            _ => !character.is_ascii_digit(),
        };
        // The Greek stemmer unifies the two forms of sigma.
        let has_final_sigma = token.chars().count() > 1 && token.ends_with(['σ', 'ς']);
        let is_case_dependent = (has_final_sigma && !(stemming && language == Language::Greek))
            || token.contains("i\u{307}")
            || (language == Language::Turkish && token.contains(['i', 'ı']));
        let cause = if word.text.is_empty() {
            "has an empty stem"
        } else if is_prefix && stemming && (word.text != token || token.ends_with(is_suffix_character)) {
            "is a prefix, but the index has only stems"
        } else if is_case_dependent && !case_sensitive {
            "has a final sigma or a Turkish i, whose uppercase and lowercase forms differ in the index"
        } else {
            return None;
        };
        Some(format!("the word {:?} {cause}", String::from_iter(text[range].chars().take(64))))
    })
}
