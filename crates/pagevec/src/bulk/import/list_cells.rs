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
/// The notations of DuckDB, of PostgreSQL and Python's sets, of tuples, and of R. A colon indicates an object if a quote
/// or a space is beside it.
static BRACKETED_LIST: LazyLock<Regex> = LazyLock::new(|| {
    let notations = [
        r#"\[([^\[\]]*|['"\[].*)\]"#,
        r#"\{("[^"]*"|'[^']*'|([^"'{},:]|:[^\s"'{},])*)(,.*)?\}"#,
        r"\('.*',?\)|\(\d+(, \d+)+\)",
        r#"c\((".*"|-?[\d.]+(, -?[\d.]+)+)\)"#,
    ];
    compile_pattern(&format!("(?s)^({})$", notations.join("|")))
});
static BRACED_GUID: LazyLock<Regex> = LazyLock::new(|| compile_pattern(r"^\{[[:xdigit:]-]{32,36}\}$"));

/// Parses a list of strings as pandas writes it: `['a', "it's"]`.
pub fn parse_python_list(text: &str) -> Option<Value> {
    let elements = PYTHON_ELEMENT.find_iter(text).map(|it| Value::from(&text[it.start() + 1..it.end() - 1]));
    PYTHON_LIST.is_match(text).then(|| Value::Array(elements.collect()))
}

/// Returns whether `text` is a placeholder or an empty list, and so does not show the type of its column.
pub fn is_empty_cell(text: &str) -> bool {
    ["", "{}", "[]", "()", "set()"].contains(&text) || is_placeholder(text)
}

pub fn is_list_cell(text: &str) -> bool {
    BRACKETED_LIST.is_match(text) && !BRACED_GUID.is_match(text)
}

/// Returns the index of a list, if all `texts` that are not empty are lists, or half are and one has several elements.
/// Such a column can be text too.
pub fn find_ambiguous_list(texts: &[&str]) -> Option<usize> {
    let cells = texts.iter().enumerate().filter(|(_, text)| !is_empty_cell(text));
    let (lists, others): (Vec<_>, Vec<_>) = cells.partition(|(_, text)| is_list_cell(text));
    let list = lists.iter().find(|(_, text)| others.is_empty() || text.contains(','))?;
    (lists.len() >= others.len()).then_some(list.0)
}
