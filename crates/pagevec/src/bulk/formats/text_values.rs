//! Vectors and attribute values that a file stores as text.

use anyhow::{Context, ensure};
use pagevec_index::Value;
use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};

use super::text::get_excerpt;
use crate::wire::{ExactJson, WireVector};

/// Parses a JSON scalar or an array of them. `null` gives `None`.
pub fn parse_json_value(text: &str) -> anyhow::Result<Option<Value>> {
    Ok(Value::from_json(&serde_json::from_str::<ExactJson>(text)?.0)?)
}

/// Returns whether `number` has every digit of `text`, a decimal without an exponent. One that was converted from a float
/// has its shortest digits, or its rounded ones.
pub fn keeps_all_digits(number: f64, text: &str) -> bool {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let fraction = fraction.trim_end_matches('0');
    let text = if fraction.is_empty() { whole } else { &text[..whole.len() + 1 + fraction.len()] };
    text == number.to_string() || text == format!("{number:.*}", fraction.len())
}

/// Parses `[1, 2]`, NumPy's `[1. 2.]`, PostgreSQL's `{1,2}`, a bare `1,2`, or base64 as in a write.
pub fn parse_vector_text(text: &str) -> anyhow::Result<Vec<f32>> {
    let text = text.trim();
    ensure!(!text.is_empty(), "the vector is empty; every row needs a vector");
    if !text.contains(['[', '{', '(', ',', ' ', '.']) {
        return Ok(WireVector::deserialize(StrDeserializer::<Error>::new(text))?.0);
    }
    let mut components = text;
    while let [b'[', .., b']'] | [b'{', .., b'}'] | [b'(', .., b')'] = components.as_bytes() {
        components = components[1..components.len() - 1].trim();
    }
    ensure!(
        !has_decimal_commas(components),
        "the vector {:?} may have decimal commas; write its components like -0.5, with a space after each comma",
        get_excerpt(text)
    );
    // Through `f64`, as in a JSON array, so that both forms give the same bits.
    let parse_component = |component: &str| {
        let number = component.parse::<f64>().with_context(|| match component {
            "..." => "NumPy has replaced components of the vector with \"...\"; write the file again after \
                      converting each vector with tolist()"
                .to_owned(),
            _ => format!("expected a number in the vector, got {:?}", get_excerpt(component)),
        });
        number.map(|number| number as f32)
    };
    match components.contains(',') {
        true => components.split(',').map(str::trim_ascii).map(parse_component).collect(),
        false => components.split_ascii_whitespace().map(parse_component).collect(),
    }
}

/// Returns whether some commas of `components` probably precede a fraction. The parts would also be valid integers.
fn has_decimal_commas(components: &str) -> bool {
    if components.contains('.') {
        return false;
    }
    let parts = Vec::from_iter(components.split(','));
    let is_fraction = |part: &str| part.starts_with(|character: char| character.is_ascii_digit());
    // No writer of integers produces `0512`.
    let has_leading_zero =
        parts.iter().skip(1).any(|part| matches!(part.as_bytes(), [b'0', b'0'..=b'9', ..]));
    // `-0` is also a rounded float. Among many integers, some negative one precedes another.
    let has_negative_fractions = parts.array_windows().any(|[integer, _]| integer.trim() == "-0")
        && parts.array_windows().all(|[integer, next]| !integer.trim().starts_with('-') || is_fraction(next));
    let (pairs, remainder) = parts.as_chunks::<2>();
    let is_paired =
        pairs.len() > 1 && remainder.is_empty() && pairs.iter().all(|[_, fraction]| is_fraction(fraction));
    let has_spaced_pairs = || pairs[1..].iter().all(|[integer, _]| integer.starts_with(' '));
    // Quantized components are at most 255.
    let has_long_fractions = || {
        pairs.iter().all(|[integer, _]| integer.trim_start_matches('-').len() == 1)
            && pairs.iter().any(|[_, fraction]| fraction.parse::<u8>().is_err())
    };
    has_leading_zero || has_negative_fractions || (is_paired && (has_spaced_pairs() || has_long_fractions()))
}
