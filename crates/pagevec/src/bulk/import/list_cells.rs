//! The CSV cells that hold a list in another notation than JSON. As strings, they would pass `NotIn` for each element.

use std::sync::LazyLock;

use pagevec_index::Value;
use regex::Regex;

use super::ambiguous_numbers::is_placeholder;

/// A string without escapes, as Python prints it.
const PYTHON_STRING: &str = r#"'[^'\\]*'|"[^"\\]*""#;

fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(pattern).expect("the pattern is valid")
}

static PYTHON_ELEMENT: LazyLock<Regex> = LazyLock::new(|| compile_pattern(PYTHON_STRING));
/// NumPy writes no commas.
static PYTHON_LIST: LazyLock<Regex> =
    LazyLock::new(|| compile_pattern(&format!(r"^\[({PYTHON_STRING})(,?\s+({PYTHON_STRING}))*\]$")));
/// The notations of DuckDB, and of PostgreSQL and Python's sets. A colon after the first element indicates an object.
static BRACKETED_LIST: LazyLock<Regex> = LazyLock::new(|| {
    compile_pattern(r#"(?s)^(\[([^\[\]]*|['"\[].*)\]|\{(("[^"]*"|'[^']*'|[^"'{},:]*)(,.*)?)\})$"#)
});
static BRACED_GUID: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"^\{[[:xdigit:]-]{32,36}\}$"));

/// Parses a list of strings as pandas writes it: `['a', "it's"]`.
pub fn parse_python_list(text: &str) -> Option<Value> {
    let elements = PYTHON_ELEMENT.find_iter(text).map(|it| Value::from(&text[it.start() + 1..it.end() - 1]));
    PYTHON_LIST.is_match(text).then(|| Value::Array(elements.collect()))
}

/// Returns the index of a list that is not empty, if all `texts` are lists or placeholders. Such a column can be text too.
pub fn find_ambiguous_list(texts: &[&str]) -> Option<usize> {
    let is_list = |text: &str| BRACKETED_LIST.is_match(text) && !BRACED_GUID.is_match(text);
    let has_only_lists = texts.iter().all(|text| is_list(text) || is_placeholder(text));
    has_only_lists.then(|| texts.iter().position(|text| text.len() > "[]".len() && is_list(text))).flatten()
}
