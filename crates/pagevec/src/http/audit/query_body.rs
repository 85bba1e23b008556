//! The form in which a record holds the body of a query.

use std::cmp::Reverse;
use std::ops::Range;

use sha2::{Digest, Sha256};

/// Holds the vectors of the largest multi-query as JSON numbers.
const MAX_VALUE_BYTES: usize = 2 << 20;
/// Exceeds the length of each result of [`summarize_value`].
const MIN_ABBREVIATED_BYTES: usize = 128;

/// Returns the valid JSON `body` as one line of at most [`MAX_VALUE_BYTES`], without whitespace and without the text of
/// cursors, which holds attributes of returned rows.
///
/// Digests replace the longest inner values until it fits, so long lists hide no term beside them.
pub(super) fn encode_query_body(body: &[u8]) -> Vec<u8> {
    let mut output = remove_whitespace_and_cursors(body);
    if output.len() > MAX_VALUE_BYTES {
        // Doubling limits the number of passes over a deeply nested body. One that does not suffice has replaced every term.
        let mut results =
            [1, 2, 4, 8].into_iter().map(|max_height| abbreviate_longest_values(&output, max_height));
        let result = results.find(|result| result.len() <= MAX_VALUE_BYTES);
        output = result.unwrap_or_else(|| summarize_value(&output).into_bytes());
    }
    output.shrink_to_fit();
    output
}

/// Splits `text` into string literals, brackets and the text between those.
fn split_tokens(text: &[u8]) -> impl Iterator<Item = Range<usize>> {
    let mut offset = 0;
    std::iter::from_fn(move || {
        let (start, rest) = (offset, &text[offset..]);
        offset += match rest.first()? {
            b'"' => measure_string(rest),
            b'[' | b']' | b'{' | b'}' => 1,
            _ => rest.iter().position(|byte| b"\"[]{}".contains(byte)).unwrap_or(rest.len()),
        };
        Some(start..offset)
    })
}

fn remove_whitespace_and_cursors(body: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(body.len());
    let mut is_cursor = false;
    for range in split_tokens(body) {
        let (rest, token) = (&body[range.end..], &body[range]);
        match token[0] {
            b'"' if is_cursor && output.ends_with(b":") => output.extend_from_slice(br#""omitted""#),
            b'"' => output.extend_from_slice(token),
            _ => output.extend(token.iter().filter(|byte| !byte.is_ascii_whitespace())),
        }
        if token[0] == b'"' && rest.trim_ascii_start().starts_with(b":") {
            is_cursor = serde_json::from_slice(token).is_ok_and(|name: String| name == "cursor");
        }
    }
    output
}

/// Returns the disjoint ranges of the long values in `text` that have at most `max_height` levels of containers. A
/// container stands for its inner values, unless one of them is most of it.
fn list_long_values(text: &[u8], max_height: usize) -> Vec<Range<usize>> {
    struct Container {
        offset: usize,
        height: usize,
        first_value_index: usize,
    }
    let (mut values, mut containers) = (Vec::<Range<usize>>::new(), Vec::new());
    for token in split_tokens(text) {
        match text[token.start] {
            b'"' if token.len() >= MIN_ABBREVIATED_BYTES && text.get(token.end) != Some(&b':') => {
                values.push(token);
            }
            b'[' | b'{' => {
                containers.push(Container {
                    offset: token.start,
                    height: 1,
                    first_value_index: values.len(),
                });
            }
            b']' | b'}' => {
                let Some(Container { offset, height, first_value_index }) = containers.pop() else {
                    continue;
                };
                if let Some(parent) = containers.last_mut() {
                    parent.height = parent.height.max(height + 1);
                }
                let length = token.end - offset;
                if height <= max_height
                    && length >= MIN_ABBREVIATED_BYTES
                    && values[first_value_index..].iter().all(|inner| inner.len() <= length / 2)
                {
                    values.truncate(first_value_index);
                    values.push(offset..token.end);
                }
            }
            _ => {}
        }
    }
    values
}

/// Replaces the longest of [`list_long_values`] until `text` has at most [`MAX_VALUE_BYTES`], or none is left.
fn abbreviate_longest_values(text: &[u8], max_height: usize) -> Vec<u8> {
    let mut values = list_long_values(text, max_height);
    values.sort_by_key(|range| Reverse(range.len()));
    let (mut length, mut summaries) = (text.len(), Vec::new());
    for range in values {
        if length <= MAX_VALUE_BYTES {
            break;
        }
        let summary = summarize_value(&text[range.clone()]);
        length -= range.len() - summary.len();
        summaries.push((range, summary));
    }
    summaries.sort_by_key(|(range, _)| range.start);
    let (mut output, mut offset) = (Vec::with_capacity(length), 0);
    for (range, summary) in summaries {
        output.extend_from_slice(&text[offset..range.start]);
        output.extend_from_slice(summary.as_bytes());
        offset = range.end;
    }
    output.extend_from_slice(&text[offset..]);
    output
}

/// Returns the length of the string literal at the start of `text`.
fn measure_string(text: &[u8]) -> usize {
    let mut offset = 1;
    while let Some(distance) = text.get(offset..).and_then(|rest| memchr::memchr2(b'"', b'\\', rest)) {
        offset += distance;
        if text[offset] == b'"' {
            return offset + 1;
        }
        offset += 2;
    }
    text.len()
}

/// Returns the JSON object that replaces `value`.
fn summarize_value(value: &[u8]) -> String {
    let digest = String::from_iter(Sha256::digest(value).iter().map(|byte| format!("{byte:02x}")));
    format!(r#"{{"omitted_bytes":{},"sha256":"{digest}"}}"#, value.len())
}

#[cfg(test)]
mod tests {
    use serde_json::{Value as Json, json};

    use super::*;

    #[test]
    fn only_whitespace_and_cursors_are_removed() {
        let body = r#" { "queries" : [ {"cursor" : "a\"b", "top_k": 1e0, "rank_by": ["cursor", "a \\", "] \" {"]},
            {"\u0063ursor": "c"}, {"cursor": null, "filters": ["cursor", "Eq", "d"], "aggregate_by": {"cursor": ["Count"]}} ] } "#;
        let expected = r#"{"queries":[{"cursor":"omitted","top_k":1e0,"rank_by":["cursor","a \\","] \" {"]},{"\u0063ursor":"omitted"},{"cursor":null,"filters":["cursor","Eq","d"],"aggregate_by":{"cursor":["Count"]}}]}"#;
        assert_eq!(String::from_utf8(encode_query_body(body.as_bytes())).unwrap(), expected);
    }

    #[test]
    fn a_long_value_is_replaced_without_its_neighbors() {
        let term = json!(["text", "ContainsAllTokens", "merger"]);
        for operand in [json!(Vec::from_iter(0..400_000)), json!("a".repeat(MAX_VALUE_BYTES))] {
            let body = json!({"filters": ["And", [["id", "In", operand], term]]});
            let record: Json =
                serde_json::from_slice(&encode_query_body(format!("{body:#}").as_bytes())).unwrap();
            let conditions = &record["filters"][1];
            assert_eq!(conditions[0][2]["omitted_bytes"], operand.to_string().len());
            assert_eq!(conditions[1], term);
        }
        let body = json!({"queries": vec!["a".repeat(MAX_VALUE_BYTES / 2); 3]});
        assert!(encode_query_body(body.to_string().as_bytes()).len() < 200);
    }

    #[test]
    fn values_that_exceed_the_limit_only_together_hide_no_term() {
        let long_strings = json!(vec!["a".repeat(200); 1000]);
        let short_conditions = json!(["Or", vec![json!(["matter", "Eq", "a".repeat(100)]); 1500]]);
        for filter in [
            json!(["id", "In", Vec::from_iter(1_000_000..1_020_000)]),
            json!(["matter", "In", long_strings]),
            json!(["matter", "Eq", "a".repeat(200_000)]),
            short_conditions,
        ] {
            let query = json!({"rank_by": ["text", "BM25", "merger ".repeat(30)], "filters": filter});
            let output = encode_query_body(json!({"queries": vec![&query; 16]}).to_string().as_bytes());
            assert!(output.len() <= MAX_VALUE_BYTES);
            let record: Json = serde_json::from_slice(&output).unwrap();
            for index in 0..16 {
                assert_eq!(record["queries"][index]["rank_by"], query["rank_by"]);
                assert_eq!(record["queries"][index]["filters"][0], filter[0]);
            }
            assert!(record["queries"][15] == query, "more values than necessary are replaced");
        }
    }
}
