//! JSON parsing with errors that name the field, and with exact floats where they matter.

use pagevec_index::Value;
use pagevec_index::limits::MAX_FILTER_ID_COUNT;
use serde::de::{self, Deserialize, DeserializeOwned, Deserializer};
use serde_json::value::RawValue;
use serde_json::{Value as Json, error::Category};

use crate::http::{ApiError, Code};

/// Bounds the memory of one [`ExactJson`], which takes 32 bytes per element.
const MAX_COMMA_COUNT: usize = 2 * MAX_FILTER_ID_COUNT;

/// Parses a request body, which must be a JSON object.
pub fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, ApiError> {
    // serde would also accept an array of the fields in declaration order.
    if !bytes.trim_ascii_start().starts_with(b"{") {
        return Err(ApiError::new(
            Code::MalformedJson,
            "malformed JSON: the request body must be a JSON object",
        ));
    }
    serde_json::from_slice(bytes).map_err(|error| describe_error::<T>(bytes, &error))
}

/// Parses again to find the path of the error, so that valid requests do not pay for tracking it.
fn describe_error<T: DeserializeOwned>(bytes: &[u8], error: &serde_json::Error) -> ApiError {
    let location =
        match serde_path_to_error::deserialize::<_, T>(&mut serde_json::Deserializer::from_slice(bytes)) {
            Err(error) if error.path().iter().len() > 0 => format!("{}: ", error.path()),
            _ => String::new(),
        };
    let cause = error.to_string();
    let message = format!("{location}{cause}");
    match error.classify() {
        Category::Data if cause.starts_with("unknown field") || cause.starts_with("unknown variant") => {
            ApiError::unsupported(format!("not supported: {message}"))
        }
        Category::Data if cause.starts_with("invalid type") => ApiError::new(Code::WrongJsonType, message),
        Category::Data => ApiError::invalid(message),
        Category::Syntax if cause.starts_with("number out of range") => {
            ApiError::invalid(format!("{message}; it would be infinite"))
        }
        _ => {
            let hint =
                if is_at_non_finite_literal(bytes, error) { "; JSON has no NaN or Infinity" } else { "" };
            ApiError::new(Code::MalformedJson, format!("malformed JSON: {message}{hint}"))
        }
    }
}

/// Detects the literals that Python's `json` module writes for non-finite floats.
fn is_at_non_finite_literal(bytes: &[u8], error: &serde_json::Error) -> bool {
    let line = bytes.split(|&byte| byte == b'\n').nth(error.line().saturating_sub(1));
    let remainder = line.and_then(|line| line.get(error.column().saturating_sub(1)..)).unwrap_or_default();
    remainder.starts_with(b"NaN") || remainder.starts_with(b"Infinity")
}

/// An attribute value or a filter whose floats are correctly rounded.
///
/// serde_json's default float parser can be off in the last bit of an `f64`. That is harmless for `f32`
/// vectors, and its exact parser would double the cost of a query body. See `journal/http-layer.md`.
#[derive(Debug)]
pub struct ExactJson(pub Json);

impl<'de> Deserialize<'de> for ExactJson {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = <&RawValue>::deserialize(deserializer)?.get();
        if text.len() > MAX_COMMA_COUNT && count_separators(text) > MAX_COMMA_COUNT {
            return Err(de::Error::custom(format!(
                "the value exceeds the limit of {MAX_COMMA_COUNT} elements"
            )));
        }
        let mut json = serde_json::from_str(text).map_err(de::Error::custom)?;
        correct_floats(&mut json, text).map_err(de::Error::custom)?;
        Ok(Self(json))
    }
}

fn correct_floats(json: &mut Json, text: &str) -> anyhow::Result<()> {
    if !contains_float(json) {
        return Ok(());
    }
    anyhow::ensure!(Value::decode_rounded_float(json).is_none(), "an array element must not be an object");
    if let Json::Array(elements) = json {
        for (element, raw) in elements.iter_mut().zip(serde_json::from_str::<Vec<&RawValue>>(text)?) {
            correct_floats(element, raw.get())?;
        }
    } else {
        *json = Value::parse_float_to_json(text)?;
    }
    Ok(())
}

fn contains_float(json: &Json) -> bool {
    json.is_f64() || json.as_array().is_some_and(|elements| elements.iter().any(contains_float))
}

/// Counts the commas of the valid JSON `text` that are outside its strings.
fn count_separators(text: &str) -> usize {
    let (mut bytes, mut is_in_string, mut count) = (text.bytes(), false, 0);
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_in_string = !is_in_string,
            b',' if !is_in_string => count += 1,
            _ => {}
        }
    }
    count
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_commas_outside_strings_count_as_elements() {
        let long_string = json!(["\\", "\"", ",".repeat(MAX_COMMA_COUNT + 1)]);
        assert!(serde_json::from_str::<ExactJson>(&long_string.to_string()).unwrap().0 == long_string);
        let long_array = format!(r#"["\\", "\""{}]"#, ",0".repeat(MAX_COMMA_COUNT));
        let error = serde_json::from_str::<ExactJson>(&long_array).err().unwrap();
        assert!(error.to_string().contains("elements"), "{error}");
    }
}
