//! Globs and regular expressions.

use std::str::Chars;
use std::sync::Mutex;

use pagevec_error::unwind_if_cancelled;
use regex_automata::Input;
use regex_automata::meta::{BuildError, Cache, Regex};
use regex_automata::nfa::thompson::WhichCaptures;
use regex_automata::util::syntax;
use serde::{Deserialize, Serialize};

use crate::InvalidText;
use crate::cancellable_search::CancellableSearch;
use crate::case_folding_cost::{CODE_POINT_COUNT, count_folded_code_points};

const MAX_PATTERN_BYTES: usize = 4096;
/// Bounds the memory of a pattern, and the time that it takes to compile and per byte of text.
const MAX_COMPILED_BYTES: usize = 2 << 20;
/// The classes of a case-insensitive pattern may be as wide as this many of `[\s\S]`. Each takes about 15 ms to compile.
const MAX_FOLDED_CLASS_COUNT: u64 = 16;
/// The lazily built states of one running search, in each direction.
const MAX_STATE_BYTES: usize = 2 << 20;
/// A pattern keeps the states of its last search if they exceed its own size by at most this much.
const MAX_RETAINED_CACHE_BYTES: usize = 128 << 10;
/// The bytes of a compiled pattern times those of a string, up to which a search cannot be cancelled.
const MAX_UNINTERRUPTED_WORK: usize = 1 << 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum PatternSyntax {
    /// Matches a whole string.
    Glob,
    CaseInsensitiveGlob,
    /// Matches any part of a string.
    Regex,
}

/// A compiled pattern.
#[derive(Debug)]
pub struct Pattern {
    regex: Regex,
    expression: String,
    syntax: syntax::Config,
    /// A longer string gets a [`CancellableSearch`].
    max_uninterrupted_bytes: usize,
    /// The pool of `regex` would keep one cache for each thread.
    cache: Mutex<Option<Box<Cache>>>,
}

/// Matches a [`Pattern`] against many strings, and reuses the states that it builds.
pub struct PatternMatcher<'a> {
    pattern: &'a Pattern,
    /// `None` until the first search.
    cache: Option<Box<Cache>>,
    /// `None` until the first long string.
    cancellable_search: Option<Box<CancellableSearch>>,
}

fn translate_pattern(
    syntax: PatternSyntax,
    pattern: &str,
    has_class_escapes: bool,
) -> Result<String, InvalidText> {
    if pattern.len() > MAX_PATTERN_BYTES {
        return Err(InvalidText(format!(
            "the pattern has {} bytes, the limit is {MAX_PATTERN_BYTES}",
            pattern.len()
        )));
    }
    if syntax == PatternSyntax::Regex {
        Ok(pattern.to_owned())
    } else {
        translate_glob(pattern, has_class_escapes)
    }
}

fn describe_build_error(error: BuildError) -> InvalidText {
    InvalidText(match (error.syntax_error(), error.size_limit()) {
        (Some(cause), _) => format!("invalid pattern: {cause}"),
        (_, Some(limit)) => {
            format!("invalid pattern: once compiled, it exceeds the size limit of {limit} bytes")
        }
        _ => format!("invalid pattern: {error}"),
    })
}

impl Pattern {
    /// Fails if [`Self::new`] would take long for the `pattern` of a request. A stored filter has no such limit.
    pub fn check_compile_time(syntax: PatternSyntax, pattern: &str) -> Result<(), InvalidText> {
        let expression = translate_pattern(syntax, pattern, true)?;
        let count = count_folded_code_points(&expression, syntax == PatternSyntax::CaseInsensitiveGlob);
        let max_count = MAX_FOLDED_CLASS_COUNT * CODE_POINT_COUNT;
        if count > max_count {
            return Err(InvalidText(format!(
                "the classes of the case-insensitive pattern have {count} characters, the limit is {max_count}; use \
                 `?` in a glob or `(?s).` in a regex for any character"
            )));
        }
        Ok(())
    }

    /// Without `has_class_escapes`, a backslash in a class of a glob is a member.
    pub fn new(syntax: PatternSyntax, pattern: &str, has_class_escapes: bool) -> Result<Self, InvalidText> {
        // A search allocates a slot for each pair of a state and a capture group, which no size limit counts.
        let config = Regex::config()
            .which_captures(WhichCaptures::Implicit)
            .nfa_size_limit(Some(MAX_COMPILED_BYTES))
            .hybrid_cache_capacity(MAX_STATE_BYTES);
        let expression = translate_pattern(syntax, pattern, has_class_escapes)?;
        let syntax = syntax::Config::new().case_insensitive(syntax == PatternSyntax::CaseInsensitiveGlob);
        let regex = Regex::builder()
            .configure(config)
            .syntax(syntax)
            .build(&expression)
            .map_err(describe_build_error)?;
        let max_uninterrupted_bytes = MAX_UNINTERRUPTED_WORK / regex.memory_usage().max(1);
        Ok(Self { regex, expression, syntax, max_uninterrupted_bytes, cache: Mutex::default() })
    }

    /// Returns an upper bound on the memory of the pattern between searches.
    pub fn get_memory_bytes(&self) -> usize {
        self.regex.memory_usage() + self.expression.len() + self.get_max_cache_bytes()
    }

    fn get_max_cache_bytes(&self) -> usize {
        self.regex.memory_usage() + MAX_RETAINED_CACHE_BYTES
    }

    pub fn create_matcher(&self) -> PatternMatcher<'_> {
        let cache = self.cache.lock().expect("no holder panics").take();
        PatternMatcher { pattern: self, cache, cancellable_search: None }
    }

    /// Returns whether any of `strings` matches.
    pub fn matches<'a>(&self, strings: impl IntoIterator<Item = &'a str>) -> bool {
        let mut matcher = self.create_matcher();
        strings.into_iter().any(|text| matcher.matches_string(text))
    }
}

impl PatternMatcher<'_> {
    pub fn matches_string(&mut self, text: &str) -> bool {
        unwind_if_cancelled();
        let Pattern { regex, expression, syntax, max_uninterrupted_bytes, .. } = self.pattern;
        if text.len() > *max_uninterrupted_bytes {
            let create_search = || CancellableSearch::new(expression, *syntax).into();
            return self.cancellable_search.get_or_insert_with(create_search).matches_string(text);
        }
        let cache = self.cache.get_or_insert_with(|| regex.create_cache().into());
        regex.search_half_with(cache, &Input::new(text).earliest(true)).is_some()
    }
}

impl Drop for PatternMatcher<'_> {
    fn drop(&mut self) {
        let cache =
            self.cache.take().filter(|cache| cache.memory_usage() <= self.pattern.get_max_cache_bytes());
        *self.pattern.cache.lock().expect("no holder panics") = cache;
    }
}

fn describe_invalid_glob(problem: &str) -> InvalidText {
    InvalidText(format!("invalid glob: {problem}"))
}

fn append_literal(character: char, expression: &mut String) {
    expression.push_str(&regex_syntax::escape(character.encode_utf8(&mut [0; 4])));
}

/// Accepts the syntax of the `globset` crate. That crate matches bytes, so its `?`, its classes and its case folding
/// are wrong outside ASCII.
fn translate_glob(glob: &str, has_class_escapes: bool) -> Result<String, InvalidText> {
    let mut expression = String::new();
    let mut characters = glob.chars();
    let mut brace_depth = 0;
    let mut is_component_start = true;
    while let Some(character) = characters.next() {
        match character {
            '*' if is_component_start && characters.as_str().starts_with("*/") => {
                characters.nth(1);
                expression.push_str("(?:.*/)?");
                continue;
            }
            '*' => expression.push_str(".*"),
            '?' => expression.push('.'),
            '[' => {
                characters = translate_class(characters.as_str(), has_class_escapes, &mut expression)?.chars()
            }
            '{' => {
                brace_depth += 1;
                expression.push_str("(?:");
            }
            ',' if brace_depth > 0 => expression.push('|'),
            '}' if brace_depth > 0 => {
                brace_depth -= 1;
                expression.push(')');
            }
            '}' => return Err(describe_invalid_glob("a '}' has no '{'")),
            '\\' => {
                let escaped = characters.next().ok_or_else(|| describe_invalid_glob("it ends with '\\'"))?;
                append_literal(escaped, &mut expression);
            }
            literal => append_literal(literal, &mut expression),
        }
        is_component_start = character == '/' || (brace_depth > 0 && matches!(character, '{' | ','));
    }
    if brace_depth > 0 {
        return Err(describe_invalid_glob("a '{' has no '}'"));
    }
    // An outer `*` is the absence of an anchor, which lets the engine search for literals instead of matching each byte.
    let start_anchor = if expression.starts_with(".*") { "" } else { r"\A" };
    let end_anchor = if expression.ends_with(".*") { "" } else { r"\z" };
    let inner_expression = expression.trim_start_matches(".*").trim_end_matches(".*");
    Ok(format!("(?s){start_anchor}{inner_expression}{end_anchor}"))
}

/// Translates the class whose `[` precedes `glob`, and returns the text after its `]`.
fn translate_class<'a>(
    glob: &'a str,
    has_escapes: bool,
    expression: &mut String,
) -> Result<&'a str, InvalidText> {
    let negated_members = glob.strip_prefix(['!', '^']);
    expression.push_str(if negated_members.is_some() { "[^" } else { "[" });
    let mut characters = negated_members.unwrap_or(glob).chars();
    let read_member = |characters: &mut Chars<'_>| {
        let member = characters.next();
        let member = if has_escapes && member == Some('\\') { characters.next() } else { member };
        member.ok_or_else(|| describe_invalid_glob("a '[' has no ']'"))
    };
    // A leading `]` is a member, and so is a trailing `-`.
    loop {
        append_literal(read_member(&mut characters)?, expression);
        if let Some(rest) = characters.as_str().strip_prefix('-').filter(|rest| !rest.starts_with(']')) {
            characters = rest.chars();
            expression.push('-');
            append_literal(read_member(&mut characters)?, expression);
        }
        if let Some(rest) = characters.as_str().strip_prefix(']') {
            expression.push(']');
            return Ok(rest);
        }
    }
}
