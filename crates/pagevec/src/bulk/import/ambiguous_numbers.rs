//! Finds the CSV columns that can be numbers in a spreadsheet's notation. As strings, range filters would compare them
//! by their characters. Converting them would guess, because `1,500` and `(12)` are also valid text.

use std::sync::LazyLock;

use pagevec_index::ScalarType;
use regex::Regex;

use super::text_types::{parse_literal, parse_scalar};

/// Digits with any sign, grouping, decimal separator, currency or percent sign. Codes such as `007` and `+49` do not match.
static NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"[-−－(]?(\p{Sc}\s?-?)?((0|[\d--0]\d*|[\d--0]\d{0,2}([,.'’\s]\d{3})+)([.,．]\d+|\.)?|[.,]\d+)(e[-+]?\d+)?(\s?[\p{Sc}%])?[-)]?",
    )
});
/// What spreadsheets, databases, R and Python write instead of a number.
static PLACEHOLDER: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(
        r"[<(]?(nan|#?n[/.]?a\.?|nat|null|none|nil)[>)]?|[-+]?inf(inity)?|\\n|#[a-z/0]+[!?]|[-–—?.#]+",
    )
});
static GROUPED_BY_POINT: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"-?[1-9]\d{0,2}\.\d{3}"));

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(&format!("(?i)^({pattern})$")).expect("the pattern is valid")
}

/// The least share of numbers or booleans beside which any single word, such as `unknown`, counts as a placeholder.
const MIN_TYPED_SHARE: f64 = 0.8;

/// Returns the index of a cell that makes the type of a column ambiguous, and the type that the others suggest. `texts`
/// are its trimmed cells.
pub fn find_ambiguous_cell(texts: &[&str]) -> Option<(usize, &'static str)> {
    let is_boolean = |text: &str| parse_scalar(text, ScalarType::Bool).is_some();
    let kind = if has_only_placeholders_beside(texts, |text| NUMBER.is_match(text)) {
        "numeric"
    } else {
        has_only_placeholders_beside(texts, is_boolean).then_some("boolean")?
    };
    // An integer of more than 64 bits is a code.
    let is_integer = |text: &str| {
        let digits = text.trim_start_matches('-');
        !digits.is_empty() && digits.bytes().all(|byte| byte.is_ascii_digit())
    };
    let index = texts.iter().position(|text| parse_literal(text).is_none() && !is_integer(text))?;
    Some((index, kind))
}

/// Returns whether some of `texts` have a type, and all others stand for missing values.
fn has_only_placeholders_beside(texts: &[&str], has_type: impl Fn(&str) -> bool) -> bool {
    let (mut typed_count, mut word) = (0, None);
    for &text in texts {
        if has_type(text) {
            typed_count += 1;
        } else if !is_placeholder(text)
            && (text.contains(char::is_numeric) || *word.get_or_insert(text) != text)
        {
            return false;
        }
    }
    typed_count > 0 && (word.is_none() || typed_count as f64 >= MIN_TYPED_SHARE * texts.len() as f64)
}

pub fn is_placeholder(text: &str) -> bool {
    PLACEHOLDER.is_match(text)
}

/// Returns whether the point of the number `text` can separate thousands.
pub fn may_group_by_point(text: &str) -> bool {
    GROUPED_BY_POINT.is_match(text)
}
