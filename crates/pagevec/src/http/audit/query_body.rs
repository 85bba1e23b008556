//! The form in which a record holds the body of a query.

use sha2::{Digest, Sha256};

/// Holds the vectors of the largest multi-query as JSON numbers.
const MAX_VALUE_BYTES: usize = 2 << 20;

/// Returns the valid JSON `body` as one line of at most [`MAX_VALUE_BYTES`], without whitespace and without the text of
/// cursors, which holds attributes of returned rows.
///
/// The digest of a longer value replaces it. Inner values are replaced first, so a long list hides no term beside it.
pub(super) fn encode_query_body(body: &[u8]) -> Vec<u8> {
    let mut output = Vec::with_capacity(body.len().min(MAX_VALUE_BYTES));
    let mut container_offsets = Vec::new();
    let mut is_cursor = false;
    let mut rest = body;
    while let Some(&byte) = rest.first() {
        let length = match byte {
            b'"' => measure_string(rest),
            b'[' | b']' | b'{' | b'}' => 1,
            _ => rest.iter().position(|byte| b"\"[]{}".contains(byte)).unwrap_or(rest.len()),
        };
        let token;
        (token, rest) = rest.split_at(length);
        let offset = output.len();
        match byte {
            b'"' if is_cursor && output.ends_with(b":") => output.extend_from_slice(br#""omitted""#),
            b'"' => output.extend_from_slice(token),
            _ => output.extend(token.iter().filter(|byte| !byte.is_ascii_whitespace())),
        }
        match byte {
            b'"' if rest.trim_ascii_start().starts_with(b":") => {
                is_cursor = serde_json::from_slice(token).is_ok_and(|name: String| name == "cursor");
            }
            b'"' => abbreviate_value(&mut output, offset),
            b'[' | b'{' => container_offsets.push(offset),
            b']' | b'}' => abbreviate_value(&mut output, container_offsets.pop().unwrap_or_default()),
            _ => {}
        }
    }
    output.shrink_to_fit();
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

/// Replaces the value from `offset` to the end of `output`, if it is too long.
fn abbreviate_value(output: &mut Vec<u8>, offset: usize) {
    let value = &output[offset..];
    if value.len() > MAX_VALUE_BYTES {
        let digest = String::from_iter(Sha256::digest(value).iter().map(|byte| format!("{byte:02x}")));
        let summary = format!(r#"{{"omitted_bytes":{},"sha256":"{digest}"}}"#, value.len());
        output.truncate(offset);
        output.extend_from_slice(summary.as_bytes());
    }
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
}
