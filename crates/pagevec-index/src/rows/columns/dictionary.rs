//! The sorted values of an attribute column.

use serde::{Deserialize, Serialize};

use super::Key;
use super::key::KeyArray;
use super::packed::PackedIntegers;

/// A sorted sequence that includes every key of a column. Rows store indexes into it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Dictionary {
    /// The distinct keys.
    Listed(KeyArray),
    /// The numbers `first + i * step` for `i < length`. This takes no memory, which suits columns of mostly
    /// distinct numbers: timestamps in whole seconds have a step of 1,000 and fit 4-byte codes.
    Linear { first: u64, step: u64, length: u64 },
    /// The distinct keys are in pages, which the segment lists.
    Paged { length: u64 },
}

impl Dictionary {
    /// Chooses the representation that minimizes the size of the dictionary plus `code_count` codes.
    pub fn new(sorted_keys: &[Key<'_>], code_count: usize) -> Self {
        let listed = Self::Listed(KeyArray::new(sorted_keys));
        let estimate_bytes = |dictionary: &Self| {
            dictionary.get_memory_bytes() + code_count * PackedIntegers::choose_width_bytes(dictionary.len())
        };
        Self::create_linear(sorted_keys)
            .filter(|linear| estimate_bytes(linear) < estimate_bytes(&listed))
            .unwrap_or(listed)
    }

    fn create_linear(sorted_keys: &[Key<'_>]) -> Option<Self> {
        let (first, last) = (sorted_keys.first()?.as_number()?, sorted_keys.last()?.as_number()?);
        let differences = sorted_keys.iter().filter_map(|key| key.as_number()).map(|number| number - first);
        let step = differences.fold(0, num_integer::gcd).max(1);
        Some(Self::Linear { first, step, length: ((last - first) / step).checked_add(1)? })
            .filter(Self::is_well_formed)
    }

    pub fn len(&self) -> u64 {
        match self {
            Self::Listed(keys) => keys.len() as u64,
            Self::Linear { length, .. } | Self::Paged { length } => *length,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Listed(keys) => keys.get_memory_bytes(),
            Self::Linear { .. } | Self::Paged { .. } => 0,
        }
    }

    /// Returns the key at `index`, unless it is stored in a page.
    pub fn find_key(&self, index: u64) -> Option<Key<'_>> {
        match *self {
            _ if index >= self.len() => None,
            Self::Listed(ref keys) => Some(keys.get(index as usize)),
            Self::Linear { first, step, .. } => {
                Some(Key::Number(first.checked_add(index.checked_mul(step)?)?))
            }
            Self::Paged { .. } => None,
        }
    }

    /// Returns the index of `key`, or as the error the number of smaller keys. It does not search pages.
    pub fn search_key(&self, key: Key<'_>) -> Result<u64, u64> {
        match *self {
            Self::Paged { .. } => Err(0),
            Self::Listed(ref keys) => {
                classify_index(keys, keys.find_partition_point(|other| other < key), key)
            }
            Self::Linear { first, step, length } => {
                let difference = key.as_number().ok_or(length)?.checked_sub(first).ok_or(0u64)?;
                let index = difference.div_ceil(step).min(length);
                if index < length && difference % step == 0 { Ok(index) } else { Err(index) }
            }
        }
    }

    /// Returns [`Self::search_key`] for each of `keys`.
    pub fn search_keys(&self, keys: &[Key<'_>]) -> Vec<Result<u64, u64>> {
        let Self::Listed(listed_keys) = self else {
            return keys.iter().map(|&key| self.search_key(key)).collect();
        };
        let indexes = listed_keys.count_smaller_keys(keys).into_iter();
        indexes.zip(keys).map(|(index, &key)| classify_index(listed_keys, index, key)).collect()
    }

    /// Whether the other methods are safe to call on a decoded dictionary, and its length plus one fits a code.
    pub fn is_well_formed(&self) -> bool {
        match self {
            Self::Listed(keys) => keys.is_well_formed(),
            Self::Linear { step, length, .. } => *step > 0 && *length < u64::MAX,
            Self::Paged { length } => *length < u64::MAX,
        }
    }
}

/// Takes the `index` at which `key` belongs among `keys`, and returns it as an error unless the key is there.
fn classify_index(keys: &KeyArray, index: usize, key: Key<'_>) -> Result<u64, u64> {
    if index < keys.len() && keys.get(index) == key { Ok(index as u64) } else { Err(index as u64) }
}
