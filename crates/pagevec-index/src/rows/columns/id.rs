//! The ids of a segment.

use std::ops::Range;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use uuid::Uuid;

use super::key::KeyArray;
use super::packed::PackedIntegers;
use super::{Key, RangeIndex, ScalarColumn, collect_mask, retain_set_bits};
use crate::rows::{IdType, RowId};

const UUID_BYTES: usize = size_of::<Uuid>();

/// Ids in row order. Integer ids take about 5 bytes each while they span less than 2^32, UUIDs take 20, and strings
/// take their length plus 4, plus an offset if their lengths differ.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct IdColumn {
    id_type: IdType,
    keys: KeyArray,
    /// The indexes of the smallest and the largest id.
    bounds: (usize, usize),
    /// For UUIDs and strings, so that a search by id compares integers. See `journal/filter-columns.md`.
    #[serde(skip)]
    fingerprints: Option<PackedIntegers>,
    /// For integers.
    #[serde(skip)]
    index: Option<Box<RangeIndex>>,
}

impl IdColumn {
    /// Panics if the ids differ in type, which validation against a schema rules out.
    pub fn build<'a>(ids: impl IntoIterator<Item = &'a RowId>) -> Self {
        let mut ids = ids.into_iter().peekable();
        let id_type = ids.peek().map_or(IdType::Integer, |id| id.get_id_type());
        let keys: Vec<Key> = ids
            .inspect(|id| assert_eq!(id.get_id_type(), id_type, "a column has ids of one type"))
            .map(Key::from_id)
            .collect();
        let first = (0..keys.len()).min_by_key(|&index| keys[index]).unwrap_or(0);
        let last = (0..keys.len()).max_by_key(|&index| keys[index]).unwrap_or(0);
        Self { id_type, keys: KeyArray::new(&keys), bounds: (first, last), fingerprints: None, index: None }
            .compute_derived_fields()
    }

    fn compute_derived_fields(mut self) -> Self {
        if let KeyArray::Numbers(numbers) = &self.keys {
            self.index = RangeIndex::build(numbers).map(Box::new);
        } else {
            let fingerprints: Vec<u64> =
                (0..self.len()).map(|index| self.keys.get(index).compute_fingerprint()).collect();
            self.fingerprints = Some(PackedIntegers::new(&fingerprints));
        }
        self
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn get(&self, index: usize) -> RowId {
        self.keys.get(index).to_id(self.id_type)
    }

    pub fn get_id_type(&self) -> IdType {
        self.id_type
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.keys.get_memory_bytes()
            + self.fingerprints.as_ref().map_or(0, PackedIntegers::get_memory_bytes)
            + self.get_index_memory_bytes()
    }

    /// Returns the part of [`Self::get_memory_bytes`] that the range index takes.
    pub fn get_index_memory_bytes(&self) -> usize {
        self.index.as_deref().map_or(0, RangeIndex::get_memory_bytes)
    }

    /// Returns the ids with their index, if they are integers.
    pub(in crate::rows) fn get_scalar_column(&self) -> Option<ScalarColumn<'_>> {
        let KeyArray::Numbers(values) = &self.keys else { return None };
        Some(ScalarColumn { values, index: self.index.as_deref() })
    }

    /// An id in a form that sorts as ids do and needs no allocation.
    #[inline]
    pub(crate) fn get_key(&self, index: usize) -> Key<'_> {
        self.keys.get(index)
    }

    /// The indexes of the smallest and the largest id of a column that is not empty.
    pub(in crate::rows) fn get_bounds(&self) -> (usize, usize) {
        self.bounds
    }

    /// Tests 1 to 64 rows for `low <= id <= high`.
    pub(in crate::rows) fn match_range(&self, rows: Range<usize>, low: Key<'_>, high: Key<'_>) -> u64 {
        match (&self.keys, low, high) {
            (KeyArray::Numbers(numbers), Key::Number(low), Key::Number(high)) => {
                numbers.match_range(rows, low, high)
            }
            (KeyArray::FixedBytes { width: UUID_BYTES, bytes }, Key::Bytes(low), Key::Bytes(high))
                if let (Ok(low), Ok(high)) = (low.try_into(), high.try_into()) =>
            {
                let range = u128::from_be_bytes(low)..=u128::from_be_bytes(high);
                collect_mask(
                    bytes.as_chunks().0[rows].iter().map(|&id| range.contains(&u128::from_be_bytes(id))),
                )
            }
            (keys, ..) => collect_mask(rows.map(|index| (low..=high).contains(&keys.get(index)))),
        }
    }

    /// Tests 1 to 64 rows for `id <= cutoff`, or for `id >= cutoff` if `descending`.
    pub(crate) fn match_up_to(&self, rows: Range<usize>, cutoff: Key<'_>, descending: bool) -> u64 {
        let (min, max) = (self.get_key(self.bounds.0), self.get_key(self.bounds.1));
        let (low, high) = if descending { (cutoff, max) } else { (min, cutoff) };
        if low <= high { self.match_range(rows, low, high) } else { 0 }
    }

    /// Tests 1 to 64 rows for membership in a set of ids. `match_fingerprints` tests the rows' fingerprints against
    /// those of the set, and `is_member` rules out hash collisions.
    pub(crate) fn match_members(
        &self,
        rows: Range<usize>,
        match_fingerprints: impl Fn(&PackedIntegers, Range<usize>) -> u64,
        is_member: impl Fn(Key<'_>) -> bool,
    ) -> u64 {
        match (&self.keys, &self.fingerprints) {
            (KeyArray::Numbers(numbers), _) => match_fingerprints(numbers, rows),
            (keys, fingerprints) => {
                let fingerprints = fingerprints.as_ref().expect("a column of byte strings has fingerprints");
                retain_set_bits(match_fingerprints(fingerprints, rows.clone()), |offset| {
                    is_member(keys.get(rows.start + offset))
                })
            }
        }
    }

    /// Tests 1 to 64 rows for an id with `fingerprint`.
    pub(crate) fn match_fingerprint(&self, rows: Range<usize>, fingerprint: u64) -> u64 {
        self.match_members(
            rows,
            |numbers, rows| numbers.match_range(rows, fingerprint, fingerprint),
            |_| true,
        )
    }

    /// Tests 1 to 64 rows for `id == key`, where `fingerprint` is that of `key`.
    pub(in crate::rows) fn match_key(&self, rows: Range<usize>, key: Key<'_>, fingerprint: u64) -> u64 {
        let candidates = self.match_fingerprint(rows.clone(), fingerprint);
        retain_set_bits(candidates, |offset| self.keys.get(rows.start + offset) == key)
    }
}

impl Serialize for IdColumn {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for IdColumn {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let column = Self::deserialize(deserializer)?;
        let is_valid =
            column.keys.is_well_formed() && column.bounds.0.max(column.bounds.1) < column.len().max(1);
        is_valid
            .then(|| column.compute_derived_fields())
            .ok_or_else(|| D::Error::custom("inconsistent id column"))
    }
}
