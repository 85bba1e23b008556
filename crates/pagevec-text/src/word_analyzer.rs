//! Revision 1 of the analyzer. Its terms are the stored format: see `journal/analyzer-revisions.md`.

use std::collections::HashMap;

use alyze::analyze::{AnalysisOptions, ReusableBuffer, TokenizerOptions};
use alyze::uax29::word::tokenize;
use icu_casemap::CaseMapper;
use icu_normalizer::{ComposingNormalizer, DecomposingNormalizer};
use icu_properties::props::{DefaultIgnorableCodePoint, GeneralCategory, Script};
use icu_properties::{CodePointMapData, CodePointSetData};
use rust_stemmers::Stemmer;

use crate::analyzer::Word;
use crate::{AnalyzerOptions, Language};

/// Unicode classifies these signs as emoji, which are words. In prose they are punctuation, like `§`.
const LEGAL_SIGNS: [char; 3] = ['©', '®', '™'];
const APOSTROPHES: [char; 3] = ['\u{2018}', '\u{2019}', '\u{02BC}'];
const MAX_CACHED_WORD_COUNT: usize = 1 << 14;
const MAX_CACHED_SEGMENT_BYTES: usize = 32;

#[derive(Clone)]
pub(crate) struct WordAnalyzer {
    options: AnalyzerOptions,
    /// By the unchanged segment of the text.
    cache: HashMap<String, Word>,
    /// The result for an ASCII segment that needs no more than lowercasing. Its allocations are reused.
    ascii_word: Word,
    buffer: ReusableBuffer,
}

impl WordAnalyzer {
    pub fn new(options: AnalyzerOptions) -> Self {
        Self { options, cache: HashMap::new(), ascii_word: Word::default(), buffer: ReusableBuffer::new() }
    }

    /// Passes each word of `text` to `visit`, until that returns false.
    pub fn visit_words(&mut self, text: &str, mut visit: impl FnMut(&Word) -> bool) {
        let mut should_continue = true;
        // Unicode joins the words around a narrow no-break space, which French puts before punctuation.
        for part in text.split('\u{202F}') {
            if should_continue {
                self.visit_segments(part, |word| {
                    should_continue = visit(word);
                    should_continue
                });
            }
        }
    }

    fn visit_segments(&mut self, text: &str, mut visit: impl FnMut(&Word) -> bool) {
        let AnalyzerOptions { language, stemming, remove_stopwords, .. } = self.options;
        let has_simple_ascii = !stemming && !remove_stopwords && language != Language::Turkish;
        let mut start = 0;
        tokenize(text, Default::default(), |end, properties| {
            let segment = &text[std::mem::replace(&mut start, end)..end];
            if !properties.is_word_like() {
                return true;
            }
            if has_simple_ascii && properties.is_ascii() {
                return visit(self.analyze_ascii_segment(segment));
            }
            let mut visit_word = |word: &Word| word.text.is_empty() || visit(word);
            if let Some(word) = self.cache.get(segment) {
                return visit_word(word);
            }
            let word = self.analyze_segment(segment);
            let should_continue = visit_word(&word);
            if self.cache.len() < MAX_CACHED_WORD_COUNT && segment.len() <= MAX_CACHED_SEGMENT_BYTES {
                self.cache.insert(segment.to_owned(), word);
            }
            should_continue
        });
    }

    fn analyze_ascii_segment(&mut self, segment: &str) -> &Word {
        let word = &mut self.ascii_word;
        word.length = segment.len();
        segment.clone_into(&mut word.text);
        if !self.options.case_sensitive {
            word.text.make_ascii_lowercase();
        }
        word.terms.resize(usize::from(word.length <= self.options.max_token_length.into()), String::new());
        word.terms.iter_mut().for_each(|term| term.clone_from(&word.text));
        word
    }

    /// The text of the result is empty if `segment` is no word.
    fn analyze_segment(&mut self, segment: &str) -> Word {
        if segment.starts_with(LEGAL_SIGNS) {
            return Word::default();
        }
        let normalized = self.normalize_segment(segment);
        let text = self.fold_to_ascii(&normalized);
        let length = text.chars().count();
        if length > self.options.max_token_length.into() || self.is_stopword(&normalized) {
            return Word { text, length, terms: Vec::new() };
        }
        let mut terms = vec![self.stem_word(&text)];
        // A stemmer recognizes some suffixes only with their accents, so neither order of the two steps suffices.
        if self.options.stemming && text != normalized {
            terms.push(self.fold_to_ascii(&self.stem_word(&normalized)));
            terms.sort_unstable();
            terms.dedup();
        }
        Word { text, length, terms }
    }

    /// Applies NFKC and case folding, removes invisible characters, and unifies the apostrophes.
    fn normalize_segment(&self, segment: &str) -> String {
        let AnalyzerOptions { case_sensitive, language, .. } = self.options;
        if segment.is_ascii() && !case_sensitive && language != Language::Turkish {
            return segment.to_ascii_lowercase();
        }
        let ignorable_set = CodePointSetData::new::<DefaultIgnorableCodePoint>();
        let characters = (segment.chars())
            .filter(|&character| !character.is_control() && !ignorable_set.contains(character))
            .map(|character| if APOSTROPHES.contains(&character) { '\'' } else { character });
        let normalizer = ComposingNormalizer::new_nfkc();
        let mut word = String::from_iter(normalizer.normalize_iter(characters));
        if !case_sensitive {
            word = normalizer.normalize(&fold_case(&word, language)).into_owned();
        }
        word.trim_matches('\'').to_owned()
    }

    /// Returns `word` unchanged without `ascii_folding`.
    fn fold_to_ascii(&mut self, word: &str) -> String {
        if !self.options.ascii_folding || word.is_ascii() {
            return word.to_owned();
        }
        let options = AnalysisOptions {
            tokenizer: TokenizerOptions::Whitespace,
            maximum_token_length: None,
            stopword_removal: None,
            stemming: None,
            ..self.options.to_analysis_options()
        };
        let mut folded = String::new();
        alyze::analyze::Analyzer::new(options).analyze(word, &mut self.buffer, |token| {
            folded.push_str(token.text);
            true
        });
        folded
    }

    /// `word` must have its accents, which distinguish `uña` from the stop word `una`.
    fn is_stopword(&mut self, word: &str) -> bool {
        let options = AnalysisOptions { stemming: None, ..self.options.to_analysis_options() };
        // `alyze` exposes its lists only through its analyzer.
        let mut is_listed = |word: &str| {
            let mut is_removed = true;
            alyze::analyze::Analyzer::new(options).analyze(word, &mut self.buffer, |_| {
                is_removed = false;
                false
            });
            is_removed
        };
        // The lists are lowercase, but not case-folded.
        self.options.remove_stopwords
            && (is_listed(word) || (word.contains("ss") && is_listed(&word.replace("ss", "ß"))))
    }

    /// Returns `word` unchanged without `stemming`, and if the stemmer takes all of it for a suffix.
    fn stem_word(&self, word: &str) -> String {
        let create_stemmer = || Stemmer::create(self.options.language.get_stemmer().into());
        let stem = self.options.stemming.then(|| create_stemmer().stem(word).into_owned());
        stem.filter(|stem| !stem.is_empty()).unwrap_or_else(|| word.to_owned())
    }
}

fn fold_case(word: &str, language: Language) -> String {
    let mapper = CaseMapper::new();
    let folded = if language == Language::Turkish {
        mapper.fold_turkic_string(word)
    } else {
        mapper.fold_string(word)
    };
    // The default folding keeps the dot of `İ` as a combining character.
    let folded = folded.replace("i\u{307}", "i");
    if language == Language::Greek { remove_greek_accents(&folded) } else { folded }
}

/// Greek capitals are written without accents, so `ΝΟΜΟΣ` is the uppercase form of `νόμος`.
fn remove_greek_accents(word: &str) -> String {
    let mut is_greek = false;
    let mut decomposed = DecomposingNormalizer::new_nfd().normalize(word).into_owned();
    decomposed.retain(|character| {
        let is_mark =
            CodePointMapData::<GeneralCategory>::new().get(character) == GeneralCategory::NonspacingMark;
        if !is_mark {
            is_greek = CodePointMapData::<Script>::new().get(character) == Script::Greek;
        }
        !(is_mark && is_greek)
    });
    decomposed
}
