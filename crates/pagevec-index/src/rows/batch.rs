//! Rows in bulk.
//!
//! The order of fields and variants is the stored format: see `docs/internals/format.md`.

use pagevec_vector::PodVec;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::limits::MAX_DIMENSION;
use super::{Attributes, InvalidInput, RowId, ensure_input};

/// Rows as parallel arrays: `ids` and `attributes` have one entry per row, `vectors` has `dimension`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RowBatch {
    pub dimension: usize,
    pub ids: Vec<RowId>,
    #[serde(serialize_with = "serialize_vectors", deserialize_with = "deserialize_vectors")]
    pub vectors: Vec<f32>,
    pub attributes: Vec<Attributes>,
}

impl RowBatch {
    /// Starts an encoded batch: a magic number and the format version.
    const HEADER: &[u8; 5] = b"PVRB\x01";

    pub fn new(dimension: usize) -> Self {
        Self { dimension, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.ids.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ids.is_empty()
    }

    pub fn get_vector(&self, index: usize) -> &[f32] {
        &self.vectors[index * self.dimension..][..self.dimension]
    }

    /// Appends a row. Panics unless `vector` has the batch's dimension; use [`Self::try_push`] for user input.
    pub fn push(&mut self, id: RowId, vector: &[f32], attributes: Attributes) {
        assert_eq!(vector.len(), self.dimension, "vector length differs from the batch's dimension");
        self.ids.push(id);
        self.vectors.extend_from_slice(vector);
        self.attributes.push(attributes);
    }

    /// Appends a row of user input. The first row sets the dimension of a batch that has none.
    pub fn try_push(
        &mut self,
        id: RowId,
        vector: &[f32],
        attributes: Attributes,
    ) -> Result<(), InvalidInput> {
        if self.is_empty() && self.dimension == 0 {
            self.dimension = vector.len();
        }
        let (actual, expected) = (vector.len(), self.dimension);
        ensure_input!(
            actual == expected,
            "vector has dimension {actual}, but earlier rows have dimension {expected}"
        );
        self.push(id, vector, attributes);
        Ok(())
    }

    /// Appends all rows of `other`. Panics if both batches have rows and their dimensions differ.
    pub fn append(&mut self, mut other: Self) {
        if other.is_empty() {
            return;
        }
        if self.is_empty() && self.vectors.capacity() < other.vectors.len() {
            *self = other;
            return;
        }
        assert!(self.is_empty() || self.dimension == other.dimension, "batches differ in dimension");
        self.dimension = other.dimension;
        self.ids.append(&mut other.ids);
        self.vectors.append(&mut other.vectors);
        self.attributes.append(&mut other.attributes);
    }

    /// Keeps the rows for whose index `keep` returns true. It is called once per row, in order.
    pub fn retain_rows(&mut self, mut keep: impl FnMut(usize) -> bool) {
        let dimension = self.dimension;
        let mut kept_count = 0;
        for index in (0..self.len()).filter(|&index| keep(index)) {
            if index != kept_count {
                self.ids.swap(kept_count, index);
                self.attributes.swap(kept_count, index);
                self.vectors.copy_within(index * dimension..(index + 1) * dimension, kept_count * dimension);
            }
            kept_count += 1;
        }
        self.ids.truncate(kept_count);
        self.attributes.truncate(kept_count);
        self.vectors.truncate(kept_count * dimension);
    }

    /// Halves the rows until each piece is one row or occupies at most `max_bytes`, which also bounds its encoded size.
    pub fn split_by_bytes(mut self, max_bytes: usize) -> Vec<Self> {
        if self.len() <= 1 || self.get_memory_bytes() <= max_bytes {
            return vec![self];
        }
        let (middle, dimension) = (self.len() / 2, self.dimension);
        let (ids, attributes) = (self.ids.split_off(middle), self.attributes.split_off(middle));
        let tail = Self { dimension, ids, vectors: self.vectors.split_off(middle * dimension), attributes };
        [self, tail].into_iter().flat_map(|half| half.split_by_bytes(max_bytes)).collect()
    }

    /// Estimated bytes of memory that the rows occupy.
    pub fn get_memory_bytes(&self) -> usize {
        size_of_val(self.vectors.as_slice())
            + self.ids.iter().map(RowId::get_memory_bytes).sum::<usize>()
            + self.attributes.iter().map(Attributes::get_memory_bytes).sum::<usize>()
    }

    /// Encodes the batch for transfer: header, postcard body, and an XXH3 checksum of both.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.get_memory_bytes() + 64);
        bytes.extend_from_slice(Self::HEADER);
        postcard::to_io(self, &mut bytes).expect("a row batch is serializable");
        let checksum = xxhash_rust::xxh3::xxh3_64(&bytes);
        bytes.extend_from_slice(&checksum.to_le_bytes());
        bytes
    }

    /// Decodes the output of [`Self::encode`].
    pub fn decode(bytes: &[u8]) -> Result<Self, InvalidInput> {
        let Some((content, checksum)) =
            bytes.split_last_chunk().filter(|split| split.0.starts_with(Self::HEADER))
        else {
            return Err(InvalidInput::new(
                "the data does not start with the header of a version 1 row batch",
            ));
        };
        ensure_input!(
            xxhash_rust::xxh3::xxh3_64(content) == u64::from_le_bytes(*checksum),
            "checksum mismatch in a row batch of {} bytes",
            bytes.len()
        );
        let batch: Self = postcard::from_bytes(&content[Self::HEADER.len()..])
            .map_err(|error| InvalidInput::new(format!("malformed row batch: {error}")))?;
        batch.check_shape()?;
        Ok(batch)
    }

    /// Checks that the parallel arrays agree in length.
    pub(super) fn check_shape(&self) -> Result<(), InvalidInput> {
        let (row_count, dimension) = (self.len(), self.dimension);
        if row_count > 0 {
            check_dimension(dimension)?;
        }
        ensure_input!(
            self.vectors.len() == row_count * dimension && self.attributes.len() == row_count,
            "row batch has {row_count} ids of dimension {dimension}, but {} vector components and {} attribute maps",
            self.vectors.len(),
            self.attributes.len()
        );
        Ok(())
    }
}

pub(super) fn check_dimension(dimension: usize) -> Result<(), InvalidInput> {
    ensure_input!(
        (1..=MAX_DIMENSION).contains(&dimension),
        "vector dimension must be between 1 and {MAX_DIMENSION}, got {dimension}"
    );
    Ok(())
}

fn serialize_vectors<S: Serializer>(vectors: &[f32], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytemuck::cast_slice(vectors))
}

fn deserialize_vectors<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<f32>, D::Error> {
    Ok(PodVec::deserialize(deserializer)?.0)
}
