//! Attribute values, their types, and coercion from the loose types of JSON.
//!
//! The order of fields and variants is the stored format: see `docs/internals/format.md`.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize};
use uuid::Uuid;

use super::datetime::{format_datetime, has_datetime_digits, parse_datetime};
use super::{InvalidInput, abbreviate_text, ensure_input};

/// Years 0000 to 9999, which ISO 8601 represents without an extension.
const DATETIME_RANGE_MS: RangeInclusive<i64> = -62_167_219_200_000..=253_402_300_799_999;
/// Integers that are more probably seconds, days, years or `YYYYMMDD` than Unix milliseconds. As milliseconds, the
/// first two ranges span 1969-09-07 to 1970-04-26. The third is 9999-12-31 in seconds, a common value for "never".
const AMBIGUOUS_DATETIME_RANGES: [RangeInclusive<i64>; 3] =
    [-9_999_999_999..=-1, 1..=9_999_999_999, 253_402_214_400..=253_402_300_799];
/// A larger `f64` may be the result of rounding another integer.
const MAX_EXACT_FLOAT_INTEGER: u64 = (1 << f64::MANTISSA_DIGITS) - 1;

/// The value of one attribute of one row. There is no null: a row either has an attribute or lacks it.
#[derive(Clone, Debug, PartialEq, PartialOrd, Serialize, Deserialize)]
pub enum Value {
    Bool(bool),
    Int(i64),
    Uint(u64),
    Float(f64),
    Text(String),
    Uuid(Uuid),
    /// Milliseconds since the Unix epoch, in UTC.
    Datetime(i64),
    /// Scalars of one type.
    Array(#[serde(deserialize_with = "deserialize_elements")] Vec<Value>),
    /// A whole float that was parsed from a number with a fraction, and so converts to no integer type. Validation
    /// replaces it with [`Self::Float`], so it is never stored.
    RoundedFloat(f64),
}

/// Decodes array elements without recursion, so that deeply nested input cannot overflow the stack.
fn deserialize_elements<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Value>, D::Error> {
    #[derive(Deserialize)]
    #[serde(remote = "Value")]
    enum Scalar {
        Bool(bool),
        Int(i64),
        Uint(u64),
        Float(f64),
        Text(String),
        Uuid(Uuid),
        Datetime(i64),
        Array(#[serde(deserialize_with = "refuse_nested_array")] Vec<Value>),
        RoundedFloat(f64),
    }
    #[derive(Deserialize)]
    struct Element(#[serde(with = "Scalar")] Value);

    Ok(Vec::<Element>::deserialize(deserializer)?.into_iter().map(|element| element.0).collect())
}

fn refuse_nested_array<'de, D: Deserializer<'de>>(_: D) -> Result<Vec<Value>, D::Error> {
    Err(serde::de::Error::custom("an array element must be a scalar"))
}

/// Returns whether the decimal number `text`, which can have an exponent, is not an integer.
fn has_fraction(text: &str) -> bool {
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let Some(last_digit_index) = mantissa.rfind(|character| matches!(character, '1'..='9')) else {
        return false;
    };
    let point_index = mantissa.find('.').unwrap_or(mantissa.len());
    let decimal_place_count =
        last_digit_index as f64 - point_index as f64 + f64::from(last_digit_index < point_index);
    // A float holds an exponent of any length.
    exponent.parse().is_ok_and(|exponent: f64| decimal_place_count > exponent)
}

/// The type of a scalar value or of an array's elements.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ScalarType {
    Bool,
    Int,
    Uint,
    Float,
    Text,
    Uuid,
    Datetime,
}

/// The type of an attribute, written as `int` or `[]int`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AttributeType {
    pub scalar: ScalarType,
    pub is_array: bool,
}

impl Value {
    /// Returns the value if it is a string, or the strings of an array.
    pub fn list_strings(&self) -> impl Iterator<Item = &str> {
        (self.get_elements().iter())
            .filter_map(|element| if let Self::Text(text) = element { Some(text.as_str()) } else { None })
    }

    /// Parses a decimal number to the nearest float. An integer that would lose digits is an error, because
    /// distinct keys or digests would become equal.
    pub fn parse_float(text: &str) -> Result<Self, InvalidInput> {
        let number = text.parse().unwrap_or(f64::NAN);
        ensure_input!(number.is_finite(), "expected a finite float, got {}", abbreviate_text(text));
        // JavaScript and Go write a large float as its shortest digits, padded with zeros.
        ensure_input!(
            text.contains(['.', 'e', 'E']) || text == number.to_string() || text == format!("{number:.0}"),
            "the integer {} has more digits than a float can hold; write it as a string",
            abbreviate_text(text)
        );
        let is_rounded = number.fract() == 0.0 && has_fraction(text);
        Ok(if is_rounded { Self::RoundedFloat(number) } else { Self::Float(number) })
    }

    /// The elements of an array, or the scalar itself as the only element.
    pub fn get_elements(&self) -> &[Value] {
        match self {
            Self::Array(elements) => elements,
            scalar => std::slice::from_ref(scalar),
        }
    }

    pub(super) fn get_elements_mut(&mut self) -> &mut [Value] {
        match self {
            Self::Array(elements) => elements,
            scalar => std::slice::from_mut(scalar),
        }
    }

    pub fn is_array(&self) -> bool {
        matches!(self, Self::Array(_))
    }

    /// The type of a scalar, or `None` for an array.
    pub fn get_scalar_type(&self) -> Option<ScalarType> {
        Some(match self {
            Self::Bool(_) => ScalarType::Bool,
            Self::Int(_) => ScalarType::Int,
            Self::Uint(_) => ScalarType::Uint,
            Self::Float(_) | Self::RoundedFloat(_) => ScalarType::Float,
            Self::Text(_) => ScalarType::Text,
            Self::Uuid(_) => ScalarType::Uuid,
            Self::Datetime(_) => ScalarType::Datetime,
            Self::Array(_) => return None,
        })
    }

    /// The size of the value's content, which limits and billing count.
    pub fn get_logical_bytes(&self) -> usize {
        match self {
            Self::Bool(_) => 1,
            Self::Int(_) | Self::Uint(_) | Self::Float(_) | Self::RoundedFloat(_) | Self::Datetime(_) => 8,
            Self::Uuid(_) => 16,
            Self::Text(text) => text.len(),
            Self::Array(elements) => elements.iter().map(|element| element.get_logical_bytes().max(1)).sum(),
        }
    }

    /// Converts the value to `expected` if that loses no information.
    pub(super) fn conform(&mut self, expected: AttributeType) -> Result<(), InvalidInput> {
        ensure_input!(
            self.is_array() == expected.is_array,
            "expected {expected}, got {}",
            abbreviate_text(&self)
        );
        self.get_elements_mut().iter_mut().try_for_each(|element| element.conform_scalar(expected.scalar))
    }

    pub(super) fn conform_scalar(&mut self, expected: ScalarType) -> Result<(), InvalidInput> {
        if let Self::RoundedFloat(number) = *self {
            ensure_input!(expected == ScalarType::Float, "expected {expected}, got {self}");
            *self = Self::Float(number);
        }
        if self.get_scalar_type() != Some(expected) {
            *self = self.convert_scalar(expected)?;
        }
        match *self {
            Self::Float(number) => {
                ensure_input!(number.is_finite(), "expected a finite float, got {number}");
            }
            Self::Datetime(ms) => {
                ensure_input!(
                    DATETIME_RANGE_MS.contains(&ms),
                    "datetime {ms} ms is outside the years 0 to 9999"
                );
            }
            _ => {}
        }
        Ok(())
    }

    fn convert_scalar(&self, expected: ScalarType) -> Result<Self, InvalidInput> {
        let converted = match (self, expected) {
            (Self::Text(text), ScalarType::Uuid) => Some(Self::Uuid(parse_uuid(text)?)),
            (Self::Text(text), ScalarType::Datetime) => Some(Self::Datetime(parse_datetime(text)?)),
            (_, ScalarType::Datetime) if let Some(Ok(ms)) = self.to_exact_integer().map(i64::try_from) => {
                ensure_input!(
                    !AMBIGUOUS_DATETIME_RANGES.iter().any(|range| range.contains(&ms)),
                    "the unit of datetime {ms} is ambiguous: as Unix milliseconds it is {}; convert seconds to \
                     milliseconds, or write the datetime in ISO 8601",
                    format_datetime(ms)
                );
                ensure_input!(
                    !has_datetime_digits(ms),
                    "datetime {ms} is ambiguous: it has the form YYYYMMDDhhmmss, but as Unix milliseconds it is {}; \
                     write the datetime in ISO 8601",
                    format_datetime(ms)
                );
                Some(Self::Datetime(ms))
            }
            _ => self.to_exact_integer().and_then(|integer| match expected {
                ScalarType::Int => integer.try_into().ok().map(Self::Int),
                ScalarType::Uint => integer.try_into().ok().map(Self::Uint),
                ScalarType::Float if integer as f64 as i128 == integer => Some(Self::Float(integer as f64)),
                ScalarType::Float => Self::parse_float(&integer.to_string()).ok(),
                _ => None,
            }),
        };
        converted
            .ok_or_else(|| InvalidInput::new(format!("expected {expected}, got {}", abbreviate_text(self))))
    }

    pub(super) fn to_exact_integer(&self) -> Option<i128> {
        match *self {
            Self::Int(number) => Some(number.into()),
            Self::Uint(number) => Some(number.into()),
            Self::Float(number)
                if number.fract() == 0.0 && number.abs() <= MAX_EXACT_FLOAT_INTEGER as f64 =>
            {
                Some(number as i128)
            }
            _ => None,
        }
    }
}

impl ScalarType {
    const NAMES: [(Self, &str); 7] = [
        (Self::Bool, "bool"),
        (Self::Int, "int"),
        (Self::Uint, "uint"),
        (Self::Float, "float"),
        (Self::Text, "string"),
        (Self::Uuid, "uuid"),
        (Self::Datetime, "datetime"),
    ];

    /// The type to infer from values of types `self` and `other`: numbers widen, otherwise the first wins.
    pub(super) fn widen_with(self, other: Self) -> Self {
        match (self, other) {
            (Self::Int | Self::Uint, Self::Float) | (Self::Int, Self::Uint) => other,
            _ => self,
        }
    }
}

pub(super) fn parse_uuid(text: &str) -> Result<Uuid, InvalidInput> {
    Uuid::try_parse(text)
        .map_err(|_| InvalidInput::new(format!("expected a UUID, got {:?}", abbreviate_text(text))))
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.to_owned())
    }
}

impl From<i64> for Value {
    fn from(number: i64) -> Self {
        Self::Int(number)
    }
}

impl From<ScalarType> for AttributeType {
    fn from(scalar: ScalarType) -> Self {
        Self { scalar, is_array: false }
    }
}

impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::RoundedFloat(number) => write!(formatter, "a fraction near {number}"),
            _ => write!(formatter, "{}", self.to_json()),
        }
    }
}

impl fmt::Display for ScalarType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(Self::NAMES[*self as usize].1)
    }
}

impl fmt::Display for AttributeType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}{}", if self.is_array { "[]" } else { "" }, self.scalar)
    }
}

impl FromStr for AttributeType {
    type Err = InvalidInput;

    fn from_str(name: &str) -> Result<Self, InvalidInput> {
        let element_name = name.strip_prefix("[]");
        match ScalarType::NAMES.iter().find(|entry| entry.1 == element_name.unwrap_or(name)) {
            Some(&(scalar, _)) => Ok(Self { scalar, is_array: element_name.is_some() }),
            None => Err(InvalidInput::new(format!(
                "type must be one of {}, optionally prefixed with [], got {:?}",
                ScalarType::NAMES.map(|entry| entry.1).join(", "),
                abbreviate_text(name)
            ))),
        }
    }
}
