//! Globs and regular expressions.

use std::str::Chars;

use regex::{Regex, RegexBuilder};
use serde::{Deserialize, Serialize};

use crate::InvalidText;

const MAX_PATTERN_BYTES: usize = 4096;
/// Bounds the memory of a pattern, and the time that it takes to compile and per byte of text.
const MAX_COMPILED_BYTES: usize = 2 << 20;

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
}

impl Pattern {
    /// Without `has_class_escapes`, a backslash in a class of a glob is a member.
    pub fn new(syntax: PatternSyntax, pattern: &str, has_class_escapes: bool) -> Result<Self, InvalidText> {
        if pattern.len() > MAX_PATTERN_BYTES {
            return Err(InvalidText(format!(
                "the pattern has {} bytes, the limit is {MAX_PATTERN_BYTES}",
                pattern.len()
            )));
        }
        let expression = if syntax == PatternSyntax::Regex {
            pattern.to_owned()
        } else {
            translate_glob(pattern, has_class_escapes)?
        };
        let regex = RegexBuilder::new(&expression)
            .case_insensitive(syntax == PatternSyntax::CaseInsensitiveGlob)
            .size_limit(MAX_COMPILED_BYTES)
            .build()
            .map_err(|error| InvalidText(format!("invalid pattern: {error}")))?;
        Ok(Self { regex })
    }

    /// Returns whether any of `strings` matches.
    pub fn matches<'a>(&self, strings: impl IntoIterator<Item = &'a str>) -> bool {
        strings.into_iter().any(|text| self.regex.is_match(text))
    }
}

fn describe_invalid_glob(problem: &str) -> InvalidText {
    InvalidText(format!("invalid glob: {problem}"))
}

fn append_literal(character: char, expression: &mut String) {
    expression.push_str(&regex::escape(character.encode_utf8(&mut [0; 4])));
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
