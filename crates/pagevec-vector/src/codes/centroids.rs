//! Centroids of sets of rows, at 4 bits per dimension.

use bytemuck::{Pod, Zeroable};
use serde::{Deserialize, Serialize};

use super::kernels::{compute_nibble_dot, prefetch};
use super::query::{QuantizedQuery, round_to_integer};
use super::rotation::DIMENSION_ALIGNMENT;
use crate::{Cpu, PodVec, compute_dot_product, compute_squared_distance};

/// The code that stands for zero.
const ZERO_CODE: f32 = 7.5;

/// The centroid, spread and size of a set of rotated rows.
#[derive(Clone, Debug, PartialEq)]
pub struct CellSummary {
    /// The mean of the rows.
    pub centroid: Vec<f32>,
    /// The mean squared distance of the rows from `centroid`.
    pub squared_radius: f32,
    /// The number of rows.
    pub row_count: u32,
}

impl CellSummary {
    /// Summarizes the row-major `rows`, of which there is at least one.
    pub fn from_rows(rows: &[f32], dimension: usize) -> Self {
        Self::combine(rows.chunks_exact(dimension).map(|row| (row, 0.0, 1)), dimension)
    }

    /// Summarizes the union of `cells`, of which there is at least one.
    pub fn from_cells(cells: &[CellSummary]) -> Self {
        let parts = cells.iter().map(|cell| (cell.centroid.as_slice(), cell.squared_radius, cell.row_count));
        Self::combine(parts, cells[0].centroid.len())
    }

    fn combine<'a>(parts: impl Iterator<Item = (&'a [f32], f32, u32)> + Clone, dimension: usize) -> Self {
        let row_count: u32 = parts.clone().map(|(_, _, count)| count).sum();
        let get_share = |count: u32| count as f32 / row_count as f32;
        // Summing differences makes the mean of duplicates exact, so that their blocks get equal codes.
        let first = parts.clone().next().map_or(&[][..], |(part, _, _)| part);
        let mut centroid = vec![0.0; dimension];
        for (part, _, count) in parts.clone() {
            let (share, differences) =
                (get_share(count), part.iter().zip(first).map(|(value, first)| value - first));
            centroid.iter_mut().zip(differences).for_each(|(sum, difference)| *sum += share * difference);
        }
        centroid.iter_mut().zip(first).for_each(|(sum, first)| *sum += first);
        let squared_radius = parts
            .map(|(part, radius, count)| {
                get_share(count) * (radius + compute_squared_distance(part, &centroid))
            })
            .sum();
        Self { centroid, squared_radius, row_count }
    }

    /// Moves the origin to `origin`. An empty `origin` stands for zero.
    pub fn subtract_origin(&mut self, origin: &[f32]) {
        self.centroid.iter_mut().zip(origin).for_each(|(value, origin)| *value -= origin);
    }
}

#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct CentroidHeader {
    scale: f32,
    /// The norm of the decoded centroid.
    norm: f32,
    /// The distance between the decoded and the true centroid.
    error: f32,
    radius: f32,
    row_count: u32,
}

/// How a set of rows lies relative to a query.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CellDistance {
    /// An unbiased estimate of the squared distance from the query to the true centroid.
    pub squared_distance: f32,
    /// The standard error of `squared_distance`.
    pub error: f32,
    /// The root mean square distance of the rows from their centroid.
    pub radius: f32,
}

/// Quantized [`CellSummary`] values. Byte `j` of each 64 holds dimensions `j` and `j + 64` of each 128.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CentroidTable {
    headers: PodVec<CentroidHeader>,
    codes: PodVec<u8>,
}

impl CentroidTable {
    /// Quantizes `cells`.
    pub fn new<'a>(cells: impl IntoIterator<Item = &'a CellSummary>) -> Self {
        let mut table = Self::default();
        for cell in cells {
            table.push(cell);
        }
        table
    }

    /// Appends `cell` and returns its decoded centroid.
    pub fn push(&mut self, cell: &CellSummary) -> Vec<f32> {
        let centroid = cell.centroid.as_slice();
        // No coordinate is clipped: that would leave a heavy-tailed error in every residual of the block.
        let scale = centroid.iter().fold(0.0, |maximum: f32, value| maximum.max(value.abs())) / 8.0;
        let inverse_scale = 1.0 / scale.max(f32::MIN_POSITIVE);
        let quantize = |value: f32| round_to_integer(value * inverse_scale + ZERO_CODE).clamp(0, 15) as u8;
        for chunk in centroid.as_chunks::<DIMENSION_ALIGNMENT>().0 {
            self.codes
                .extend((0..64).map(|index| quantize(chunk[index]) | (quantize(chunk[index + 64]) << 4)));
        }
        let decoded: Vec<f32> =
            centroid.iter().map(|&value| (f32::from(quantize(value)) - ZERO_CODE) * scale).collect();
        self.headers.push(CentroidHeader {
            scale,
            norm: compute_dot_product(&decoded, &decoded).sqrt(),
            error: compute_squared_distance(&decoded, centroid).sqrt(),
            radius: cell.squared_radius.sqrt(),
            row_count: cell.row_count,
        });
        decoded
    }

    /// Returns the number of centroids.
    pub fn len(&self) -> usize {
        self.headers.len()
    }

    /// Returns whether the table has no centroid.
    pub fn is_empty(&self) -> bool {
        self.headers.is_empty()
    }

    /// Returns whether the table is well formed for rotated vectors of `dimension`.
    pub fn is_valid(&self, dimension: usize) -> bool {
        self.codes.len() == self.len() * dimension / 2
    }

    /// Returns the heap bytes in use.
    pub fn get_memory_bytes(&self) -> usize {
        self.headers.get_memory_bytes() + self.codes.get_memory_bytes()
    }

    /// Calls `visit` with the index of each cell in `indexes` and with what `convert` makes of its distance from
    /// `query`. `convert` is vectorized over several cells, if it is marked `#[inline(always)]`.
    #[inline]
    pub fn measure_cells<T: Copy + Default>(
        &self,
        query: &QuantizedQuery,
        mut indexes: impl Iterator<Item = usize> + Clone,
        convert: impl Fn(CellDistance) -> T,
        mut visit: impl FnMut(usize, T),
    ) {
        const LANE_COUNT: usize = 16;
        const PREFETCH_DISTANCE: usize = 20;
        let dimension = query.values.len();
        let (error_scale, query_error_scale) = (2.0 / (dimension as f32).sqrt(), query.step / 3f32.sqrt());
        let prefetch_cell = |index: usize| self.prefetch_cell(index, dimension);
        let mut upcoming = indexes.clone();
        upcoming.by_ref().take(PREFETCH_DISTANCE).for_each(prefetch_cell);
        query.cpu.vectorize(
            #[inline(always)]
            || {
                let (mut lane_indexes, mut sums) = ([0; LANE_COUNT], [0; LANE_COUNT]);
                let [mut scales, mut norms, mut errors, mut radii] = [[0.0; LANE_COUNT]; 4];
                let mut outputs = [T::default(); LANE_COUNT];
                loop {
                    let mut count = 0;
                    for index in indexes.by_ref().take(LANE_COUNT) {
                        upcoming.next().into_iter().for_each(prefetch_cell);
                        let header = &self.headers[index];
                        (scales[count], norms[count]) = (header.scale, header.norm);
                        (errors[count], radii[count]) = (header.error, header.radius);
                        sums[count] =
                            compute_nibble_dot(query.cpu, self.get_codes(index, dimension), &query.values);
                        lane_indexes[count] = index;
                        count += 1;
                    }
                    if count == 0 {
                        return;
                    }
                    for lane in 0..LANE_COUNT {
                        let distance = convert_to_distance(query, sums[lane], scales[lane], norms[lane]);
                        outputs[lane] = convert(CellDistance {
                            squared_distance: (distance - errors[lane] * errors[lane]).max(0.0),
                            error: error_scale * errors[lane] * distance.sqrt()
                                + query_error_scale * norms[lane],
                            radius: radii[lane],
                        });
                    }
                    for lane in 0..count {
                        visit(lane_indexes[lane], outputs[lane]);
                    }
                }
            },
        );
    }

    /// Returns cell `index` with its decoded centroid.
    pub fn decode_cell(&self, index: usize) -> CellSummary {
        let mut centroid = vec![0.0; 2 * self.codes.len() / self.len()];
        self.subtract_centroid(index, &mut centroid);
        centroid.iter_mut().for_each(|value| *value = -*value);
        let CentroidHeader { radius, row_count, .. } = self.headers[index];
        CellSummary { centroid, squared_radius: radius * radius, row_count }
    }

    /// Returns the number of rows of cell `index`.
    #[inline]
    pub fn get_row_count(&self, index: usize) -> u32 {
        self.headers[index].row_count
    }

    /// Returns the squared distance from `query` to the decoded centroid `index`.
    #[inline]
    pub(super) fn compute_decoded_distance(&self, query: &QuantizedQuery, index: usize) -> f32 {
        let header = &self.headers[index];
        let sum = compute_nibble_dot(query.cpu, self.get_codes(index, query.values.len()), &query.values);
        convert_to_distance(query, sum, header.scale, header.norm)
    }

    /// Returns the norm of the decoded centroid `index`.
    #[inline]
    pub(super) fn get_norm(&self, index: usize) -> f32 {
        self.headers[index].norm
    }

    /// Subtracts the decoded centroid `index` from `vector`.
    pub(super) fn subtract_centroid(&self, index: usize, vector: &mut [f32]) {
        let scale = self.headers[index].scale;
        let (code_chunks, _) = self.get_codes(index, vector.len()).as_chunks::<64>();
        Cpu::detect().vectorize(
            #[inline(always)]
            || {
                for (chunk, codes) in
                    vector.as_chunks_mut::<DIMENSION_ALIGNMENT>().0.iter_mut().zip(code_chunks)
                {
                    for (index, code) in codes.iter().enumerate() {
                        chunk[index] -= (f32::from(code & 15) - ZERO_CODE) * scale;
                        chunk[index + 64] -= (f32::from(code >> 4) - ZERO_CODE) * scale;
                    }
                }
            },
        );
    }

    #[inline]
    pub(super) fn prefetch_cell(&self, index: usize, dimension: usize) {
        prefetch(&self.headers[index..=index]);
        prefetch(self.get_codes(index, dimension));
    }

    #[inline]
    fn get_codes(&self, index: usize, dimension: usize) -> &[u8] {
        &self.codes[index * dimension / 2..][..dimension / 2]
    }
}

/// Returns the squared distance from `query` to a decoded centroid, whose codes have the dot product `sum` with it.
#[inline(always)]
fn convert_to_distance(query: &QuantizedQuery, sum: i32, scale: f32, norm: f32) -> f32 {
    let dot = (sum as f32 - ZERO_CODE * query.value_sum as f32) * scale * query.step;
    (query.squared_norm + norm * norm - 2.0 * dot).max(0.0)
}
