//! An owned form of an attribute value that can be sorted and hashed without its type.

use serde::{Deserialize, Serialize};

use super::Key;
use crate::rows::{ScalarType, Value};

/// Sorts as the value does among those of its type. A missing value sorts first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum ValueKey {
    Missing,
    Number(u64),
    Bytes(Box<[u8]>),
    /// The distinct elements of an array. An array of one element may instead have the key of that element.
    Elements(Box<[ValueKey]>),
}

impl From<Key<'_>> for ValueKey {
    fn from(key: Key<'_>) -> Self {
        match key {
            Key::Number(number) => Self::Number(number),
            Key::Bytes(bytes) => Self::Bytes(bytes.into()),
        }
    }
}

impl ValueKey {
    pub fn from_value(value: Option<&Value>) -> Self {
        let Some(value) = value else { return Self::Missing };
        Self::from_elements(value.get_elements().iter().filter_map(Key::from_value).map(Self::from).collect())
    }

    pub(crate) fn from_elements(mut elements: Vec<Self>) -> Self {
        elements.sort_unstable();
        elements.dedup();
        if elements.len() == 1 { elements.swap_remove(0) } else { Self::Elements(elements.into()) }
    }

    /// The elements of an array, or the key itself as the only element.
    pub fn get_elements(&self) -> &[Self] {
        if let Self::Elements(elements) = self { elements } else { std::slice::from_ref(self) }
    }

    /// Returns `None` unless this is the key of a scalar.
    pub fn to_scalar(&self, scalar_type: ScalarType) -> Option<Value> {
        match self {
            Self::Number(number) => Some(Key::Number(*number).to_value(scalar_type)),
            Self::Bytes(bytes) => Some(Key::Bytes(bytes).to_value(scalar_type)),
            Self::Missing | Self::Elements(_) => None,
        }
    }

    /// Returns a value that every filter treats like the one with this key. An array loses the order and the repetitions
    /// of its elements.
    pub fn to_filtered_value(&self, scalar_type: ScalarType) -> Option<Value> {
        let Self::Elements(elements) = self else { return self.to_scalar(scalar_type) };
        Some(Value::Array(elements.iter().filter_map(|element| element.to_scalar(scalar_type)).collect()))
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Missing | Self::Number(_) => 0,
                Self::Bytes(bytes) => bytes.len(),
                Self::Elements(elements) => elements.iter().map(Self::get_memory_bytes).sum(),
            }
    }
}
