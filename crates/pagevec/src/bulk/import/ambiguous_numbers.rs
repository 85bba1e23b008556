//! Finds the CSV columns that can be numbers in a spreadsheet's notation. As strings, range filters would compare them
//! by their characters. Converting them would guess, because `1,500` and `(12)` are also valid text.

use std::sync::LazyLock;

use regex::Regex;

use super::text_types::parse_literal;

/// Digits with any sign, grouping and decimal separator. Codes such as `007` and `+49` do not match.
static NUMBER: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r"[-−－(]?(0|[\d--0]\d*|[\d--0]\d{0,2}([,.'’\s]\d{3})+)([.,．]\d+)?(e[-+]?\d+)?[-)]?")
});
/// What spreadsheets, databases, R and Python write instead of a number.
static PLACEHOLDER: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(r"nan|[-+]?inf(inity)?|#?n/?a|null|none|\\n|#[a-z/0]+[!?]"));
static GROUPED_BY_POINT: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"-?[1-9]\d{0,2}\.\d{3}"));

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(&format!("(?i)^({pattern})$")).expect("the pattern is valid")
}

/// Returns the index of a cell that makes the type or the values of a column ambiguous. `texts` are its trimmed cells.
pub fn find_ambiguous_number(texts: &[&str], may_have_decimal_comma: bool) -> Option<usize> {
    let is_numeric = texts.iter().all(|text| NUMBER.is_match(text) || PLACEHOLDER.is_match(text))
        && texts.iter().any(|text| NUMBER.is_match(text));
    if !is_numeric {
        return None;
    }
    let may_group_by_point = may_have_decimal_comma
        && texts.iter().all(|text| !text.contains('.') || GROUPED_BY_POINT.is_match(text));
    texts.iter().position(|text| match parse_literal(text) {
        Some(_) => may_group_by_point && text.contains('.'),
        // An integer of more than 64 bits is a code.
        None => !text.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit()),
    })
}
