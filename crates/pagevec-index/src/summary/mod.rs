//! Data that tells which segments can match a filter, without the segments. See `journal/segment-pruning.md`.
//!
//! A *field* is the id or an attribute. A [`RunSummary`] is part of the top layer, and has bounds and Bloom filters
//! per segment. Ids and other fields with many distinct values do not fit there, so a run also has a *key index*
//! per field: sorted hashes, which are stored in slices and loaded by shard.

mod bloom;
mod builder;
mod key_hashes;
mod key_index;
mod key_table;
mod pruner;

use pagevec_vector::PodVec;
use serde::{Deserialize, Serialize};

pub(crate) use builder::build_summary;
pub(crate) use key_index::KEY_BLOCK_ROW_COUNT;
pub use key_index::{KeyPage, KeyShard, RequiredKeys};
pub use key_table::KeyTable;
pub use pruner::{PatchedAttributes, SegmentPruner};

use crate::format::are_valid_offsets;
use crate::rows::Key;

/// The summaries of every field that a row of the run has.
///
/// The names of the members of this type and of those in it are the stored format: see `docs/internals/format.md`.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct RunSummary {
    /// Sorted by name.
    pub fields: Vec<FieldSummary>,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct FieldSummary {
    pub name: String,
    pub run_bounds: ValueBounds,
    pub segment_bounds: Vec<ValueBounds>,
    /// The Bloom filter of each segment as a range of `bloom_words`. An empty one admits every value.
    pub bloom_offsets: PodVec<u32>,
    pub bloom_words: PodVec<u64>,
}

/// The range of the [`compute_prefix`] of a field's values. Without a value, `min` exceeds `max`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct ValueBounds {
    min: u64,
    max: u64,
    /// Whether any row lacks the field.
    has_missing: bool,
    /// Whether any row has the field, if only as an empty array.
    has_present: bool,
}

impl ValueBounds {
    const ALL_MISSING: Self = Self { min: u64::MAX, max: 0, has_missing: true, has_present: false };

    fn merge_bounds(self, other: Self) -> Self {
        Self {
            min: self.min.min(other.min),
            max: self.max.max(other.max),
            has_missing: self.has_missing || other.has_missing,
            has_present: self.has_present || other.has_present,
        }
    }
}

impl RunSummary {
    fn find_field(&self, name: &str) -> Option<&FieldSummary> {
        let index = self.fields.binary_search_by(|field| field.name.as_str().cmp(name)).ok()?;
        Some(&self.fields[index])
    }

    /// Returns the attributes that have a Bloom filter in every segment.
    pub fn list_categorical_attributes(&self) -> impl Iterator<Item = &str> {
        let fields =
            self.fields.iter().filter(|field| field.bloom_offsets.is_sorted_by(|left, right| left < right));
        fields.map(|field| field.name.as_str())
    }

    /// Whether lookups are safe on a decoded summary of `segment_count` segments.
    pub fn is_valid(&self, segment_count: usize) -> bool {
        self.fields.iter().all(|field| {
            field.segment_bounds.len() == segment_count
                && field.bloom_offsets.len() == segment_count + 1
                && are_valid_offsets(&field.bloom_offsets, field.bloom_words.len())
        })
    }

    pub fn get_memory_bytes(&self) -> usize {
        let measure_field = |field: &FieldSummary| {
            size_of::<FieldSummary>()
                + field.name.len()
                + size_of_val(field.segment_bounds.as_slice())
                + field.bloom_offsets.get_memory_bytes()
                + field.bloom_words.get_memory_bytes()
        };
        self.fields.iter().map(measure_field).sum()
    }
}

/// Returns a number itself, or the first 8 bytes of a string. A larger key never has a smaller prefix.
fn compute_prefix(key: Key<'_>) -> u64 {
    match key {
        Key::Number(number) => number,
        Key::Bytes(bytes) => u64::from_be_bytes(std::array::from_fn(|index| *bytes.get(index).unwrap_or(&0))),
    }
}
