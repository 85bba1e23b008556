//! Row ids.
//!
//! The order of fields and variants is the stored format: see `docs/internals/format.md`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use super::limits::MAX_ID_BYTES;
use super::value::parse_uuid;
use super::{IdDigest, InvalidInput, Value, abbreviate_text, ensure_input};

/// The primary key of a row. All ids of a namespace have the same [`IdType`]. Strings sort by their bytes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum RowId {
    Integer(u64),
    Uuid(Uuid),
    Text(String),
    /// Stands for a long string among the deletes of a log. [`super::IdSet`] and [`crate::LogView`] match it with that
    /// string, and `==` does not. No row and no request has one.
    Digest(Box<IdDigest>),
}

/// The kind of id that a namespace uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum IdType {
    Integer,
    Uuid,
    Text,
}

impl RowId {
    pub fn get_id_type(&self) -> IdType {
        match self {
            Self::Integer(_) => IdType::Integer,
            Self::Uuid(_) => IdType::Uuid,
            Self::Text(_) | Self::Digest(_) => IdType::Text,
        }
    }

    /// Bytes of memory that the id occupies, heap included.
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Integer(_) | Self::Uuid(_) => 0,
                Self::Text(text) => text.len(),
                Self::Digest(_) => size_of::<IdDigest>(),
            }
    }

    /// Checks the id against `id_type`. JSON has no UUID type, so a string is parsed where one is expected.
    pub fn conform(&mut self, id_type: IdType) -> Result<(), InvalidInput> {
        match (&*self, id_type) {
            (Self::Text(text), IdType::Uuid) => *self = Self::Uuid(parse_uuid(text)?),
            (Self::Text(text), IdType::Text) => {
                let length = text.len();
                ensure_input!(length <= MAX_ID_BYTES, "id has {length} bytes, the limit is {MAX_ID_BYTES}");
            }
            (Self::Digest(_), _) => return Err(InvalidInput::new("a digest is not a valid id")),
            _ => {
                let actual = self.get_id_type();
                ensure_input!(actual == id_type, "id has type {actual}, but the namespace has {id_type} ids");
            }
        }
        Ok(())
    }
}

impl From<u64> for RowId {
    fn from(id: u64) -> Self {
        Self::Integer(id)
    }
}

impl From<&str> for RowId {
    fn from(id: &str) -> Self {
        Self::Text(id.to_owned())
    }
}

impl From<RowId> for Value {
    fn from(id: RowId) -> Self {
        match id {
            RowId::Integer(id) => Self::Uint(id),
            RowId::Uuid(id) => Self::Uuid(id),
            RowId::Text(id) => Self::Text(id),
            RowId::Digest(_) => Self::Text(id.to_string()),
        }
    }
}

impl TryFrom<Value> for RowId {
    type Error = InvalidInput;

    fn try_from(value: Value) -> Result<Self, InvalidInput> {
        match value {
            // pandas turns integers into floats in many operations.
            _ if let Some(Ok(id)) = value.to_exact_integer().map(u64::try_from) => Ok(Self::Integer(id)),
            Value::Uuid(id) => Ok(Self::Uuid(id)),
            Value::Text(id) => Ok(Self::Text(id)),
            other => Err(InvalidInput::new(format!(
                "id must be an unsigned integer, a UUID or a string, got {}",
                abbreviate_text(other)
            ))),
        }
    }
}

impl fmt::Display for RowId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Integer(id) => write!(formatter, "{id}"),
            Self::Uuid(id) => write!(formatter, "{id}"),
            Self::Text(id) => write!(formatter, "{id:?}"),
            Self::Digest(digest) => write!(formatter, "{digest:x?}"),
        }
    }
}

impl fmt::Display for IdType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Integer => "uint",
            Self::Uuid => "uuid",
            Self::Text => "string",
        })
    }
}

impl FromStr for IdType {
    type Err = InvalidInput;

    fn from_str(name: &str) -> Result<Self, InvalidInput> {
        [Self::Integer, Self::Uuid, Self::Text].into_iter().find(|kind| kind.to_string() == name).ok_or_else(
            || {
                InvalidInput::new(format!(
                    "id type must be uint, uuid or string, got {:?}",
                    abbreviate_text(name)
                ))
            },
        )
    }
}
