//! Builds the summary and the key indexes of a run.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_vector::PodVec;
use rayon::prelude::*;

use super::key_index::{
    MAX_KEY_BLOCK_COUNT, compute_hash, count_key_blocks, create_entry, split_into_slices,
};
use super::{FieldSummary, KEY_BLOCK_ROW_COUNT, RunSummary, ValueBounds, bloom, compute_prefix};
use crate::rows::Key;
use crate::{ID_FIELD, RowBatch, SegmentInfo, Value};

/// The Bloom filters of a segment take at most one word per this many rows, plus a fixed allowance.
const ROWS_PER_BLOOM_WORD: usize = 128;
const FIXED_BLOOM_WORD_COUNT: usize = 32;
/// An attribute with a longer string is text, not an identifier.
const MAX_HASHED_STRING_BYTES: usize = 256;

/// The values of one field in one segment.
struct SegmentValues {
    bounds: ValueBounds,
    row_count: usize,
    /// The distinct hashes of an attribute, or the hash of each id. `None` unless all values are identifiers.
    hashes: Option<Vec<u64>>,
    bloom_words: Vec<u64>,
}

impl SegmentValues {
    fn new() -> Self {
        Self {
            bounds: ValueBounds::ALL_MISSING,
            row_count: 0,
            hashes: Some(Vec::new()),
            bloom_words: Vec::new(),
        }
    }

    fn add_key(&mut self, key: Key<'_>) {
        let prefix = compute_prefix(key);
        (self.bounds.min, self.bounds.max) = (self.bounds.min.min(prefix), self.bounds.max.max(prefix));
        if let Some(hashes) = &mut self.hashes {
            hashes.push(compute_hash(key));
        }
    }
}

/// Filters test the other types mostly by range, which hashes cannot serve.
fn is_identifier(value: &Value) -> bool {
    match value {
        Value::Text(text) => text.len() <= MAX_HASHED_STRING_BYTES,
        other => matches!(other, Value::Int(_) | Value::Uint(_) | Value::Uuid(_)),
    }
}

fn summarize_segment<'a>(
    rows: &'a RowBatch,
    order: &[u32],
    unfilterable_names: &BTreeSet<String>,
) -> BTreeMap<&'a str, SegmentValues> {
    let mut fields = BTreeMap::new();
    let attributes = order.iter().flat_map(|&row_index| rows.attributes[row_index as usize].iter());
    for (name, value) in attributes.filter(|(name, _)| !unfilterable_names.contains(*name)) {
        let values = fields.entry(name).or_insert_with(SegmentValues::new);
        values.row_count += 1;
        values.hashes.take_if(|_| !value.get_elements().iter().all(is_identifier));
        value.get_elements().iter().filter_map(Key::from_value).for_each(|key| values.add_key(key));
    }
    let mut hashed_fields = Vec::new();
    for SegmentValues { hashes, bloom_words, .. } in fields.values_mut() {
        if let Some(hashes) = hashes {
            hashes.sort_unstable();
            hashes.dedup();
            hashes.shrink_to_fit();
            hashed_fields.push((hashes, bloom_words));
        }
    }
    hashed_fields.sort_by_key(|(hashes, _)| hashes.len());
    let mut word_count = 0;
    for (hashes, bloom_words) in hashed_fields {
        word_count += bloom::count_words(hashes.len());
        if word_count <= order.len() / ROWS_PER_BLOOM_WORD + FIXED_BLOOM_WORD_COUNT {
            *bloom_words = bloom::build_filter(hashes);
        }
    }

    let mut ids = SegmentValues { row_count: order.len(), ..SegmentValues::new() };
    order.iter().for_each(|&row_index| ids.add_key(Key::from_id(&rows.ids[row_index as usize])));
    fields.insert(ID_FIELD, ids);
    for values in fields.values_mut() {
        (values.bounds.has_missing, values.bounds.has_present) = (values.row_count < order.len(), true);
    }
    fields
}

/// Summarizes `rows`. `order` maps a position to its index in `rows`. `write_slices` stores the slices of one
/// field's key index as adjacent frames.
pub fn build_summary(
    rows: &RowBatch,
    order: &[u32],
    segments: &[SegmentInfo],
    unfilterable_names: &BTreeSet<String>,
    mut write_slices: impl FnMut(&str, &[PodVec<u64>]),
) -> RunSummary {
    let mut segment_fields: Vec<_> = (segments.par_iter())
        .map(|info| {
            summarize_segment(
                rows,
                &order[info.first_position as usize..][..info.row_count as usize],
                unfilterable_names,
            )
        })
        .collect();
    let mut names: Vec<&str> = segment_fields.iter().flat_map(BTreeMap::keys).copied().collect();
    names.sort_unstable();
    names.dedup();
    let summarize_field = |name: &str| {
        let (mut segment_bounds, mut bloom_offsets, mut bloom_words) = (Vec::new(), vec![0], Vec::new());
        let (mut entries, mut is_indexed, mut first_block) = (Vec::new(), true, 0);
        for (fields, info) in segment_fields.iter_mut().zip(segments) {
            let values = fields.remove(name).unwrap_or_else(SegmentValues::new);
            segment_bounds.push(values.bounds);
            bloom_words.extend(values.bloom_words);
            bloom_offsets.push(bloom_words.len() as u32);
            is_indexed &= values.hashes.is_some();
            entries.extend((0..).zip(values.hashes.unwrap_or_default()).map(|(index, hash)| {
                create_entry(
                    hash,
                    first_block + if name == ID_FIELD { index / KEY_BLOCK_ROW_COUNT } else { 0 },
                )
            }));
            first_block += count_key_blocks(info);
        }
        if is_indexed && first_block <= MAX_KEY_BLOCK_COUNT {
            write_slices(name, &split_into_slices(entries));
        }
        FieldSummary {
            name: name.to_owned(),
            run_bounds: (segment_bounds.iter().copied().reduce(ValueBounds::merge_bounds))
                .expect("a run has a segment"),
            segment_bounds,
            bloom_offsets: PodVec(bloom_offsets),
            bloom_words: PodVec(bloom_words),
        }
    };
    RunSummary { fields: names.into_iter().map(summarize_field).collect() }
}
