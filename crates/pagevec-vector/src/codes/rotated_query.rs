//! A query in the space of the codes, and its compact form for calls between nodes.

use serde::{Deserialize, Serialize};

use super::Projection;
use super::query::round_to_integer;
use super::rotation::BAND_DIMENSION;
use crate::{Metric, PodVec, compute_dot_product};

/// Standard error of `f32` rounding in the projection, relative to the norms involved.
pub(super) const ROUNDING_ERROR: f32 = 4e-7;
const COMPACT_BITS: usize = 10;
const MAX_COMPACT_MAGNITUDE: i32 = (1 << (COMPACT_BITS - 1)) - 1;

/// How far distances from a [`RotatedQuery`] are from those between the original vectors.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct QueryErrors {
    /// The displacement by `f32` rounding.
    pub displacement: f32,
    /// The relative standard error of a squared distance.
    pub distortion: f32,
    /// The largest standard error of a coordinate from compaction.
    pub coordinate_error: f32,
    /// The expected squared displacement from compaction.
    pub squared_compaction_error: f32,
}

impl QueryErrors {
    /// Returns the displacement between the query and a row at `distance`. Rounding displaces a row in proportion to
    /// its own norm, which may be far above that of the query.
    #[inline(always)]
    pub fn compute_displacement(&self, distance: f32) -> f32 {
        self.displacement + (ROUNDING_ERROR + self.distortion) * distance
    }
}

/// The image of a query under a [`Projection`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RotatedQuery {
    values: PodVec<f32>,
    pub(super) errors: QueryErrors,
}

impl RotatedQuery {
    /// Projects `vector`, which has the dimension of `projection`.
    pub fn new(projection: Projection, vector: &[f32]) -> Self {
        let values = projection.project_rows([vector]);
        // Normalization rounds before the center is subtracted.
        let min_norm = if projection.metric == Metric::Cosine { 1.0 } else { 0.0 };
        let displacement = ROUNDING_ERROR * compute_dot_product(&values, &values).sqrt().max(min_norm);
        let errors =
            QueryErrors { displacement, distortion: projection.get_distortion(), ..Default::default() };
        Self { values: PodVec(values), errors }
    }

    pub fn get_values(&self) -> &[f32] {
        &self.values
    }
}

/// A [`RotatedQuery`] at 10 bits per dimension, with one step per band.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CompactQuery {
    steps: PodVec<f32>,
    /// Four coordinates each.
    groups: PodVec<[u8; 5]>,
    errors: QueryErrors,
}

impl CompactQuery {
    pub fn new(query: &RotatedQuery) -> Self {
        let mut compact = Self { steps: PodVec::default(), groups: PodVec::default(), errors: query.errors };
        for band in query.values.as_chunks::<BAND_DIMENSION>().0 {
            let maximum = f32::from_bits(band.iter().map(|value| value.abs().to_bits()).fold(0, u32::max));
            let step = (maximum / MAX_COMPACT_MAGNITUDE as f32).max(f32::MIN_POSITIVE);
            compact.steps.push(step);
            compact.groups.extend(band.as_chunks::<4>().0.iter().map(|values| {
                let codes = values
                    .iter()
                    .map(|value| (round_to_integer(value / step) + MAX_COMPACT_MAGNITUDE) as u64);
                let [bytes @ .., _, _, _] =
                    codes.rfold(0, |bits, code| (bits << COMPACT_BITS) | code).to_le_bytes();
                bytes
            }));
            let error = step / 12f32.sqrt();
            compact.errors.coordinate_error = compact.errors.coordinate_error.max(error);
            compact.errors.squared_compaction_error += error * error * BAND_DIMENSION as f32;
        }
        compact
    }

    /// Returns the expected squared distance between the decoded and the original query.
    pub fn get_squared_error(&self) -> f32 {
        self.errors.squared_compaction_error
    }

    pub fn decode(&self) -> RotatedQuery {
        let mut values = vec![0.0; 4 * self.groups.len().min(self.steps.len() * BAND_DIMENSION / 4)];
        let bands = values.chunks_mut(BAND_DIMENSION).zip(self.groups.chunks(BAND_DIMENSION / 4));
        for ((values, groups), step) in bands.zip(self.steps.iter()) {
            for (values, &[a, b, c, d, e]) in values.as_chunks_mut::<4>().0.iter_mut().zip(groups) {
                let bits = u64::from_le_bytes([a, b, c, d, e, 0, 0, 0]);
                for (index, value) in values.iter_mut().enumerate() {
                    let code = (bits >> (index * COMPACT_BITS)) as i32 & ((1 << COMPACT_BITS) - 1);
                    *value = (code - MAX_COMPACT_MAGNITUDE) as f32 * step;
                }
            }
        }
        RotatedQuery { values: PodVec(values), errors: self.errors }
    }
}
