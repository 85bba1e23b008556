//! The attribute by which a namespace has a second layout. See `journal/partition-key.md`.

use xxhash_rust::xxh3::xxh3_64;

use super::{InvalidInput, Key, ScalarType, Schema, Value, ensure_input};

/// Returns the hash of a row's partition key. `value` has the attribute's type, and is `None` if the row lacks it.
/// The hash is the stored format: see `docs/internals/format.md`.
pub fn hash_partition_key(value: Option<&Value>) -> u64 {
    match value.and_then(Key::from_value) {
        None => 0,
        Some(Key::Number(number)) => xxh3_64(&number.to_le_bytes()),
        Some(Key::Bytes(bytes)) => xxh3_64(bytes),
    }
}

impl Schema {
    /// Returns the name of the partition key.
    pub fn get_partition_key(&self) -> Option<&str> {
        self.attributes
            .iter()
            .find(|(_, attribute)| attribute.is_partition_key)
            .map(|(name, _)| name.as_str())
    }

    /// Returns the hash of the partition key whose value is written as `text`.
    pub fn hash_partition_key_text(&self, text: &str) -> Result<u64, InvalidInput> {
        Ok(hash_partition_key(Some(&self.parse_partition_key(text)?)))
    }

    /// Returns the value of the partition key that is written as `text`.
    pub fn parse_partition_key(&self, text: &str) -> Result<Value, InvalidInput> {
        let name =
            self.get_partition_key().ok_or_else(|| InvalidInput::new("the schema has no partition key"))?;
        let scalar_type = self.attributes[name].attribute_type.scalar;
        let parsed_value = match scalar_type {
            ScalarType::Bool => text.parse().ok().map(Value::Bool),
            ScalarType::Int | ScalarType::Datetime => text.parse().ok().map(Value::Int),
            ScalarType::Uint => text.parse().ok().map(Value::Uint),
            ScalarType::Float => text.parse().ok().map(Value::Float),
            ScalarType::Text | ScalarType::Uuid => None,
        };
        let mut value = parsed_value.unwrap_or_else(|| text.into());
        value.conform_scalar(scalar_type)?;
        Ok(value)
    }

    /// Fails unless there is at most one partition key, and that is a filterable scalar.
    pub(super) fn check_partition_key(&self) -> Result<(), InvalidInput> {
        let mut keys = self.attributes.iter().filter(|(_, attribute)| attribute.is_partition_key);
        let Some((name, attribute)) = keys.next() else { return Ok(()) };
        if let Some((other_name, _)) = keys.next() {
            return Err(InvalidInput::new(format!(
                "attributes {name:?} and {other_name:?} both have partition_key: true; a namespace has one partition \
                 key, which cannot change"
            )));
        }
        ensure_input!(
            !attribute.attribute_type.is_array,
            "attribute {name:?} has type {}, but partition_key needs a scalar",
            attribute.attribute_type
        );
        ensure_input!(
            attribute.filterable,
            "attribute {name:?} cannot have both partition_key: true and filterable: false"
        );
        Ok(())
    }
}
