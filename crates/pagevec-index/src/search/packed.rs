//! A serde adapter that sends a list of small records as one postcard byte string.
//!
//! Messages between nodes repeat the field names in every record, which triples the CPU time of a scan reply.
//! Packed records cannot gain fields: add a parallel list to the enclosing message instead.

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error as _};
use serde::ser::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub fn serialize<T: Serialize, S: Serializer>(records: &[T], serializer: S) -> Result<S::Ok, S::Error> {
    let bytes = postcard::to_extend(records, Vec::with_capacity(size_of_val(records)));
    serializer.serialize_bytes(&bytes.map_err(S::Error::custom)?)
}

pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<T>, D::Error> {
    postcard::from_bytes(&Bytes::deserialize(deserializer)?).map_err(D::Error::custom)
}
