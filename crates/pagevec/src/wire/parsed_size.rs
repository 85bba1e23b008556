//! Predicts the memory of parsing a body, which can be a hundred times its length.

/// A `serde_json::Value`, an attribute value or an id.
const ELEMENT_BYTES: usize = 32;

/// The memory that each token of a JSON value causes.
#[derive(Clone, Copy)]
struct TokenCosts {
    comma: usize,
    colon: usize,
    array: usize,
    object: usize,
    /// Per byte of a string.
    text: usize,
}

/// A JSON tree, beside the value that is converted from it. An object is at least one B-tree node.
const TREE_COSTS: TokenCosts =
    TokenCosts { comma: 2 * ELEMENT_BYTES, colon: 96, array: 8 * ELEMENT_BYTES, object: 640, text: 2 };
/// Rows, columns and ids are converted one element at a time. A comma and a colon together cost one attribute.
const ROW_COSTS: TokenCosts =
    TokenCosts { comma: ELEMENT_BYTES, colon: 48, array: 4 * ELEMENT_BYTES, object: 0, text: 1 };
const VECTOR_COSTS: TokenCosts =
    TokenCosts { comma: size_of::<f32>(), colon: 0, array: 2 * ELEMENT_BYTES, ..ROW_COSTS };
/// The nesting of an array attribute's elements in a write. Deeper values are invalid, but are parsed as trees first.
const MAX_ROW_DEPTH: usize = 4;

/// Returns about the peak memory of parsing `bytes`, without those bytes. For a body that is not a JSON object, it
/// is their length.
pub fn estimate_parsed_bytes(bytes: &[u8]) -> usize {
    if !bytes.trim_ascii_start().starts_with(b"{") {
        return bytes.len();
    }
    // The costs of the value that is open at each depth.
    let (mut costs_by_depth, mut depth) = ([TREE_COSTS; MAX_ROW_DEPTH + 1], 0);
    let (mut costs, mut byte_count, mut last_string, mut remainder) = (TREE_COSTS, 0, &bytes[..0], bytes);
    while let Some(offset) =
        remainder.iter().position(|byte| matches!(byte, b'"' | b':' | b'[' | b']' | b'{' | b'}'))
    {
        byte_count += costs.comma * memchr::memchr_iter(b',', &remainder[..offset]).count();
        let token = remainder[offset];
        remainder = &remainder[offset + 1..];
        match token {
            b'"' => {
                (last_string, remainder) = split_string(remainder);
                byte_count += costs.text * last_string.len();
            }
            b':' => {
                costs = match (depth, last_string) {
                    (
                        1,
                        b"upsert_rows" | b"upsert_columns" | b"patch_rows" | b"patch_columns" | b"deletes",
                    ) => ROW_COSTS,
                    (2 | 3, b"vector") => VECTOR_COSTS,
                    _ => costs_by_depth.get(depth).copied().unwrap_or(TREE_COSTS),
                };
                byte_count += costs.colon;
            }
            b'[' | b'{' => {
                depth += 1;
                match costs_by_depth.get_mut(depth) {
                    Some(slot) => *slot = costs,
                    None => costs = TREE_COSTS,
                }
                byte_count += if token == b'[' { costs.array } else { costs.object };
            }
            _ => {
                depth = depth.saturating_sub(1);
                costs = costs_by_depth.get(depth).copied().unwrap_or(TREE_COSTS);
            }
        }
    }
    byte_count + costs.comma * memchr::memchr_iter(b',', remainder).count()
}

/// Returns the bytes before and after the quote that ends the string at the start of `bytes`.
fn split_string(bytes: &[u8]) -> (&[u8], &[u8]) {
    let mut start = 0;
    while let Some(offset) = bytes.get(start..).and_then(|tail| memchr::memchr2(b'"', b'\\', tail)) {
        let end = start + offset;
        if bytes[end] == b'"' {
            return (&bytes[..end], &bytes[end + 1..]);
        }
        start = end + 2;
    }
    (bytes, &[])
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::wire::parse_write;

    #[test]
    fn the_estimate_of_a_write_is_within_twice_its_size() {
        let repeat_row = |row| json!({"upsert_rows": vec![row; 100]});
        for body in [
            repeat_row(json!({"id": 1, "vector": vec![0.5; 768]})),
            repeat_row(json!({"id": "a", "vector": "AAAA".repeat(1024), "text": r#"\",[{"#.repeat(200)})),
            repeat_row(json!({"id": 1, "vector": [1], "a": vec![0; 1000], "z": vec![""; 1000]})),
            repeat_row(json!({"id": 1, "vector": [1], "a": 1})),
            json!({"upsert_columns": {"id": vec![1; 100], "vector": vec![[1; 32]; 100], "w": vec![[1; 20]; 100]}}),
            json!({"deletes": vec![0; 10_000]}),
        ] {
            let bytes = body.to_string().into_bytes();
            let (estimate, actual) =
                (estimate_parsed_bytes(&bytes), parse_write(&bytes).unwrap().request.get_memory_bytes());
            assert!(
                (actual * 3 / 4..2 * actual).contains(&estimate),
                "estimated {estimate} for {actual} bytes"
            );
        }
    }

    #[test]
    fn a_truncated_body_counts_its_elements() {
        assert!(estimate_parsed_bytes(format!(r#"{{"deletes":[{}"#, "0,".repeat(1000)).as_bytes()) > 32_000);
        for body in [r#"{"a\"#, r#"{"a"#, "{}}]:"] {
            assert!(estimate_parsed_bytes(body.as_bytes()) < 1000);
        }
    }
}
