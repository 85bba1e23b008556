//! Splits text into tokens at Unicode word boundaries, and normalizes them.
//!
//! The names of fields and variants are the stored format: see `docs/internals/format.md`.

use alyze::analyze::{
    AnalysisOptions, LanguageWithStopwords, ReusableBuffer, StemmingLanguage, StopwordRemoval,
    TokenizerOptions,
};
use serde::{Deserialize, Serialize};

use crate::word_analyzer::WordAnalyzer;
use crate::{InvalidText, MAX_QUERY_TOKEN_COUNT, MAX_SLOP, legacy_analyzer};

/// The revision of a new attribute. Any change to the terms of a text needs a new one.
pub const LATEST_ANALYZER_REVISION: u8 = 1;
/// The positions between two strings of an array. No sequence spans that many.
pub(crate) const STRING_POSITION_GAP: u32 = MAX_QUERY_TOKEN_COUNT as u32 + MAX_SLOP;
/// Starts the term of an unstemmed word. No word has a control character.
const UNSTEMMED_MARKER: char = '\u{1}';
/// The term before the first word of a string and after the last.
pub(crate) const BOUNDARY_TERM: &str = "\u{2}";

macro_rules! define_languages {
    (with_stopwords: $($complete:ident),*; without_stopwords: $($partial:ident),*) => {
        /// The language of the stemmer and of the stop words.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(rename_all = "lowercase")]
        pub enum Language {
            $($complete,)*
            $($partial,)*
        }

        impl Language {
            pub(crate) fn get_stemmer(self) -> StemmingLanguage {
                match self {
                    $(Self::$complete => StemmingLanguage::$complete,)*
                    $(Self::$partial => StemmingLanguage::$partial,)*
                }
            }

            fn find_stopwords(self) -> Option<LanguageWithStopwords> {
                match self {
                    $(Self::$complete => Some(LanguageWithStopwords::$complete),)*
                    $(Self::$partial => None,)*
                }
            }
        }
    };
}

define_languages! {
    with_stopwords: Danish, Dutch, English, Finnish, French, German, Hungarian, Italian, Norwegian, Portuguese,
        Russian, Spanish, Swedish;
    without_stopwords: Arabic, Greek, Romanian, Tamil, Turkish
}

/// The fields of the schema option `full_text_search` that determine the tokens.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AnalyzerOptions {
    pub language: Language,
    pub stemming: bool,
    pub remove_stopwords: bool,
    pub case_sensitive: bool,
    pub ascii_folding: bool,
    /// A word with more characters is not indexed.
    pub max_token_length: u8,
    /// The algorithm that the other fields configure. Stored options without this field have revision 0.
    pub revision: u8,
}

impl Default for AnalyzerOptions {
    fn default() -> Self {
        Self {
            language: Language::English,
            stemming: false,
            remove_stopwords: false,
            case_sensitive: false,
            ascii_folding: false,
            max_token_length: 39,
            revision: LATEST_ANALYZER_REVISION,
        }
    }
}

impl AnalyzerOptions {
    /// Fails if the options contradict each other.
    pub fn check_consistency(&self) -> Result<(), InvalidText> {
        if self.case_sensitive && (self.stemming || self.remove_stopwords) {
            return Err(InvalidText("stemming and remove_stopwords need case_sensitive: false".into()));
        }
        if self.remove_stopwords && self.language.find_stopwords().is_none() {
            return Err(InvalidText(format!("remove_stopwords is not supported for {:?}", self.language)));
        }
        if self.max_token_length == 0 {
            return Err(InvalidText("max_token_length must be 1 to 255, got 0".into()));
        }
        if self.revision > LATEST_ANALYZER_REVISION {
            let revision = self.revision;
            return Err(InvalidText(format!(
                "revision must be 0 to {LATEST_ANALYZER_REVISION}, got {revision}"
            )));
        }
        Ok(())
    }

    /// Returns whether an index also has the unstemmed words, which prefixes are matched against.
    pub fn has_unstemmed_terms(&self) -> bool {
        self.revision > 0 && self.stemming
    }

    /// Returns whether an index has [`BOUNDARY_TERM`], which shows where a removed stop word can be.
    pub(crate) fn has_boundary_terms(&self) -> bool {
        self.revision > 0 && self.remove_stopwords
    }

    /// Returns the start of the terms that the prefix `word` matches.
    pub(crate) fn format_prefix(&self, word: &Word) -> String {
        self.has_unstemmed_terms().then_some(UNSTEMMED_MARKER).into_iter().chain(word.text.chars()).collect()
    }

    /// Returns the first `max_word_count` words of `text`.
    pub(crate) fn list_words(self, text: &str, max_word_count: usize) -> Vec<Word> {
        if self.revision == 0 {
            return legacy_analyzer::list_words(self, text, max_word_count);
        }
        let mut words = Vec::new();
        WordAnalyzer::new(self).visit_words(text, |word| {
            words.push(word.clone());
            words.len() < max_word_count
        });
        words
    }

    pub(crate) fn to_analysis_options(self) -> AnalysisOptions {
        let stopwords = self.language.find_stopwords().filter(|_| self.remove_stopwords);
        AnalysisOptions {
            tokenizer: TokenizerOptions::UAX29Word(Default::default()),
            maximum_token_length: Some(self.max_token_length.into()),
            case_sensitive: self.case_sensitive,
            stopword_removal: stopwords.map(StopwordRemoval::ForLanguage),
            stemming: self.stemming.then(|| self.language.get_stemmer()),
            ascii_folding: self.ascii_folding,
        }
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Word {
    /// The normalized form, which serves as a prefix.
    pub text: String,
    /// The number of characters that `max_token_length` limits.
    pub length: usize,
    /// Sorted. Two words match if they share a term. A stop word or a long word has none, and any other is a *token*.
    pub terms: Vec<String>,
}

/// A tokenizer with its buffers.
#[derive(Clone)]
pub(crate) struct Analyzer {
    options: AnalyzerOptions,
    word_analyzer: WordAnalyzer,
    legacy_buffer: ReusableBuffer,
    unstemmed_term: String,
}

impl Analyzer {
    /// `options` must be consistent.
    pub fn new(options: AnalyzerOptions) -> Self {
        Self {
            options,
            word_analyzer: WordAnalyzer::new(options),
            legacy_buffer: ReusableBuffer::new(),
            unstemmed_term: UNSTEMMED_MARKER.into(),
        }
    }

    /// Passes each term that an index has for `text` to `visit` with its position, and returns the number of tokens.
    /// Every word takes a position, and the positions of one term never descend.
    pub fn visit_terms(&mut self, text: &str, mut visit: impl FnMut(&str, u32)) -> u32 {
        let mut token_count = 0;
        if self.options.revision == 0 {
            let analyzer = alyze::analyze::Analyzer::new(self.options.to_analysis_options());
            analyzer.analyze(text, &mut self.legacy_buffer, |token| {
                token_count += 1;
                visit(token.text, token.position as u32);
                true
            });
            return token_count;
        }
        let mut position = 0;
        self.word_analyzer.visit_words(text, |word| {
            position += 1;
            token_count += u32::from(!word.terms.is_empty());
            word.terms.iter().for_each(|term| visit(term, position));
            if self.options.has_unstemmed_terms() && !word.terms.is_empty() {
                self.unstemmed_term.replace_range(UNSTEMMED_MARKER.len_utf8().., &word.text);
                // A prefix needs no position, and equal positions take almost no bytes.
                visit(&self.unstemmed_term, 0);
            }
            true
        });
        if self.options.has_boundary_terms() && token_count > 0 {
            visit(BOUNDARY_TERM, 0);
            visit(BOUNDARY_TERM, position + 1);
        }
        token_count
    }
}
