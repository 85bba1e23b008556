//! Vectors on the wire: an array of numbers, or base64 of little-endian `f32` values.

use std::fmt;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::de::{self, Deserialize, Deserializer, SeqAccess, Visitor};
use serde::{Serialize, Serializer};

/// Covers the common embedding sizes without reallocation.
const INITIAL_CAPACITY: usize = 1024;

/// A decoded vector. Its dimension and values are validated later, against the schema.
#[derive(Debug, PartialEq)]
pub struct WireVector(pub Vec<f32>);

impl<'de> Deserialize<'de> for WireVector {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(VectorVisitor).map(Self)
    }
}

struct VectorVisitor;

impl<'de> Visitor<'de> for VectorVisitor {
    type Value = Vec<f32>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a vector: an array of numbers, or base64 of little-endian f32 values")
    }

    fn visit_unit<E: de::Error>(self) -> Result<Vec<f32>, E> {
        Err(E::custom("the vector is null; every row needs a vector"))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<Vec<f32>, E> {
        let bytes = STANDARD.decode(text).map_err(|error| E::custom(format!("invalid base64: {error}")))?;
        let (elements, remainder) = bytes.as_chunks();
        if !remainder.is_empty() {
            return Err(E::custom(format!(
                "the base64 vector has {} bytes, not a multiple of 4",
                bytes.len()
            )));
        }
        Ok(elements.iter().copied().map(f32::from_le_bytes).collect())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Vec<f32>, A::Error> {
        let mut vector = Vec::with_capacity(INITIAL_CAPACITY);
        while let Some(element) = sequence.next_element::<Option<f32>>()? {
            vector.push(element.ok_or_else(|| {
                de::Error::custom(
                    "a vector element is null, which is how JSON encoders write NaN and infinity",
                )
            })?);
        }
        Ok(vector)
    }
}

/// The `vector_encoding` of a response.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum VectorEncoding {
    #[default]
    Float,
    Base64,
}

/// A vector that serializes in the given encoding.
pub struct EncodedVector<'a>(pub &'a [f32], pub VectorEncoding);

impl Serialize for EncodedVector<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.1 {
            VectorEncoding::Float => self.0.serialize(serializer),
            VectorEncoding::Base64 => {
                let bytes: Vec<u8> = self.0.iter().flat_map(|element| element.to_le_bytes()).collect();
                serializer.serialize_str(&STANDARD.encode(bytes))
            }
        }
    }
}
