//! Order-preserving keys of ids and values, and arrays of them.

use pagevec_vector::{PodVec, prefetch};
use serde::{Deserialize, Serialize};
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use super::packed::PackedIntegers;
use crate::rows::{IdType, RowId, ScalarType, Value};

const SIGN_BIT: u64 = 1 << 63;

/// A scalar reduced to a form that sorts as the scalar does among values of its type.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Key<'a> {
    Number(u64),
    Bytes(&'a [u8]),
}

impl<'a> Key<'a> {
    /// A digest has no position among the keys. It gives one that no id has, since it is not UTF-8.
    pub fn from_id(id: &'a RowId) -> Self {
        match id {
            RowId::Integer(id) => Self::Number(*id),
            RowId::Uuid(id) => Self::Bytes(id.as_bytes()),
            RowId::Text(id) => Self::Bytes(id.as_bytes()),
            RowId::Digest(_) => Self::Bytes(&[u8::MAX]),
        }
    }

    /// Returns `None` for an array.
    pub fn from_value(value: &'a Value) -> Option<Self> {
        Some(match value {
            Value::Bool(value) => Self::Number(u64::from(*value)),
            Value::Int(value) | Value::Datetime(value) => Self::Number(value.cast_unsigned() ^ SIGN_BIT),
            Value::Uint(value) => Self::Number(*value),
            Value::Float(value) | Value::RoundedFloat(value) => {
                // Adding zero turns -0.0 into 0.0, which compares equal to it.
                let bits = (value + 0.0).to_bits();
                Self::Number(if bits & SIGN_BIT == 0 { bits | SIGN_BIT } else { !bits })
            }
            Value::Text(value) => Self::Bytes(value.as_bytes()),
            Value::Uuid(value) => Self::Bytes(value.as_bytes()),
            Value::Array(_) => return None,
        })
    }

    /// The inverse of [`Self::from_id`].
    pub fn to_id(self, id_type: IdType) -> RowId {
        match self {
            Self::Number(id) => RowId::Integer(id),
            Self::Bytes(bytes) => match (id_type, bytes.try_into()) {
                (IdType::Uuid, Ok(bytes)) => RowId::Uuid(Uuid::from_bytes(bytes)),
                _ => RowId::Text(String::from_utf8_lossy(bytes).into_owned()),
            },
        }
    }

    /// The inverse of [`Self::from_value`].
    pub fn to_value(self, scalar_type: ScalarType) -> Value {
        let Self::Number(number) = self else {
            return self
                .to_id(if scalar_type == ScalarType::Uuid { IdType::Uuid } else { IdType::Text })
                .into();
        };
        match scalar_type {
            ScalarType::Bool => Value::Bool(number != 0),
            ScalarType::Int => Value::Int((number ^ SIGN_BIT).cast_signed()),
            ScalarType::Datetime => Value::Datetime((number ^ SIGN_BIT).cast_signed()),
            ScalarType::Float => {
                Value::Float(f64::from_bits(if number & SIGN_BIT == 0 { !number } else { number ^ SIGN_BIT }))
            }
            ScalarType::Uint | ScalarType::Text | ScalarType::Uuid => Value::Uint(number),
        }
    }

    pub fn get_byte_count(self) -> usize {
        self.as_bytes().map_or(size_of::<u64>(), <[u8]>::len)
    }

    /// The hash of the stored format.
    pub fn compute_hash(self) -> u64 {
        match self {
            Self::Number(number) => xxh3_64(&number.to_le_bytes()),
            Self::Bytes(bytes) => xxh3_64(bytes),
        }
    }

    /// A number itself, or a 32-bit hash of a byte string.
    pub fn compute_fingerprint(self) -> u64 {
        match self {
            Self::Number(number) => number,
            Self::Bytes(_) => self.compute_hash() >> 32,
        }
    }

    pub fn as_number(self) -> Option<u64> {
        if let Self::Number(number) = self { Some(number) } else { None }
    }

    fn as_bytes(self) -> Option<&'a [u8]> {
        if let Self::Bytes(bytes) = self { Some(bytes) } else { None }
    }
}

/// An array of keys of one kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum KeyArray {
    Numbers(PackedIntegers),
    /// Byte strings of equal, nonzero length, concatenated.
    FixedBytes {
        width: usize,
        bytes: PodVec<u8>,
    },
    /// Byte strings, concatenated, with one offset more than strings.
    VariableBytes {
        offsets: PackedIntegers,
        bytes: PodVec<u8>,
    },
}

impl KeyArray {
    /// Panics if numbers and byte strings are mixed, which validation against a schema rules out.
    pub fn new(keys: &[Key<'_>]) -> Self {
        if let Some(numbers) = keys.iter().map(|key| key.as_number()).collect::<Option<Vec<_>>>() {
            return Self::Numbers(PackedIntegers::new(&numbers));
        }
        let strings: Vec<&[u8]> =
            keys.iter().map(|key| key.as_bytes().expect("a column has values of one type")).collect();
        let (width, bytes) = (strings[0].len(), PodVec(strings.concat()));
        if width > 0 && strings.iter().all(|string| string.len() == width) {
            return Self::FixedBytes { width, bytes };
        }
        let mut offsets = vec![0];
        for string in strings {
            offsets.push(offsets[offsets.len() - 1] + string.len() as u64);
        }
        Self::VariableBytes { offsets: PackedIntegers::new(&offsets), bytes }
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Numbers(numbers) => numbers.len(),
            Self::FixedBytes { width, bytes } => bytes.len() / width,
            Self::VariableBytes { offsets, .. } => offsets.len() - 1,
        }
    }

    #[inline]
    pub fn get(&self, index: usize) -> Key<'_> {
        match self {
            Self::Numbers(numbers) => Key::Number(numbers.get(index)),
            Self::FixedBytes { width, bytes } => Key::Bytes(&bytes[index * width..][..*width]),
            Self::VariableBytes { offsets, bytes } => {
                Key::Bytes(&bytes[offsets.get(index) as usize..offsets.get(index + 1) as usize])
            }
        }
    }

    /// Returns the number of keys that satisfy `is_before`, all of which must precede the others.
    pub fn find_partition_point(&self, is_before: impl Fn(Key<'_>) -> bool) -> usize {
        let (mut low, mut high) = (0, self.len());
        while low < high {
            let middle = low.midpoint(high);
            if is_before(self.get(middle)) { low = middle + 1 } else { high = middle }
        }
        low
    }

    /// Returns for each of `keys` the number of smaller keys in this sorted array. The binary searches advance together,
    /// so that their cache misses overlap.
    pub fn count_smaller_keys(&self, keys: &[Key<'_>]) -> Vec<usize> {
        let mut counts = vec![0; keys.len()];
        // Each search has this many possible results, of which its count is the smallest.
        let mut result_count = self.len() + 1;
        while result_count > 1 {
            let step = result_count / 2;
            let indexes = counts.iter().map(|count| count + step - 1);
            if let Self::Numbers(integers) | Self::VariableBytes { offsets: integers, .. } = self {
                // A few searches leave the memory idle, so they also load the possible pivots of the next two steps.
                let part_count = if keys.len() < 8 { 8 } else { 2 };
                for part in 1..part_count {
                    let offset = (part * result_count / part_count).saturating_sub(1);
                    counts
                        .iter()
                        .for_each(|count| integers.prefetch_range(count + offset..count + offset + 1));
                }
            }
            if !matches!(self, Self::Numbers(_)) {
                let strings = indexes.filter_map(|index| self.get(index).as_bytes());
                strings.for_each(|string| prefetch(&string[..string.len().min(1)]));
            }
            for (count, &key) in counts.iter_mut().zip(keys) {
                *count += step * usize::from(self.get(*count + step - 1) < key);
            }
            result_count -= step;
        }
        counts
    }

    pub fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Numbers(numbers) => numbers.get_memory_bytes(),
            Self::FixedBytes { bytes, .. } => bytes.len(),
            Self::VariableBytes { offsets, bytes } => offsets.get_memory_bytes() + bytes.len(),
        }
    }

    /// Whether `len` and `get` are safe to call on a decoded array.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Numbers(_) => true,
            Self::FixedBytes { width, bytes } => bytes.len().checked_rem(*width) == Some(0),
            Self::VariableBytes { offsets, bytes } => {
                offsets.len().checked_sub(1).is_some_and(|last| offsets.get(last) == bytes.len() as u64)
                    && (offsets.get_constant().is_some()
                        || (0..offsets.len()).map(|index| offsets.get(index)).is_sorted())
            }
        }
    }
}
