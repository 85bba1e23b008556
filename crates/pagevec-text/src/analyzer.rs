//! Splits text into tokens at Unicode word boundaries, and normalizes them.
//!
//! The names of fields and variants are the stored format: see `docs/internals/format.md`.

use alyze::analyze::{
    AnalysisOptions, LanguageWithStopwords, ReusableBuffer, StemmingLanguage, StopwordRemoval,
    TokenizerOptions,
};
use serde::{Deserialize, Serialize};

use crate::InvalidText;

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
            fn get_stemmer(self) -> StemmingLanguage {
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
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct AnalyzerOptions {
    pub language: Language,
    pub stemming: bool,
    pub remove_stopwords: bool,
    pub case_sensitive: bool,
    pub ascii_folding: bool,
    /// A word with more characters is not indexed.
    pub max_token_length: u8,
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
        Ok(())
    }

    fn to_analysis_options(self) -> AnalysisOptions {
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

/// A tokenizer with its buffers.
#[derive(Clone)]
pub(crate) struct Analyzer {
    analyzer: alyze::analyze::Analyzer<'static>,
    buffer: ReusableBuffer,
}

impl Analyzer {
    /// `options` must be consistent.
    pub fn new(options: AnalyzerOptions) -> Self {
        Self::from_analysis_options(options.to_analysis_options())
    }

    /// Returns an analyzer that also yields the stop words and the long words that `options` omit.
    pub fn with_all_words(options: AnalyzerOptions) -> Self {
        Self::from_analysis_options(AnalysisOptions {
            maximum_token_length: None,
            stopword_removal: None,
            ..options.to_analysis_options()
        })
    }

    fn from_analysis_options(options: AnalysisOptions) -> Self {
        Self { analyzer: alyze::analyze::Analyzer::new(options), buffer: ReusableBuffer::new() }
    }

    /// Passes each token of `text` to `visit`. An omitted word also takes a position.
    pub fn visit_tokens(&mut self, text: &str, mut visit: impl FnMut(alyze::analyze::Token<'_>)) {
        self.analyzer.analyze(text, &mut self.buffer, |token| {
            visit(token);
            true
        });
    }
}
