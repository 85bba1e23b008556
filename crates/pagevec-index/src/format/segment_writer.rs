//! Encodes the parts of a segment that runs and log objects have in common.

use pagevec_vector::{
    BlockCodes, CellSummary, CentroidTable, Metric, PodVec, Rotation, get_rotated_dimension,
};

use super::locations::RecordLocations;
use super::segment::ExitBlocks;
use super::{RecordSpace, Segment, get_offset_range};
use crate::{AttributeColumn, IdColumn, RowBatch};

/// The attribute columns inside a segment may take this many bytes per row, plus a fixed allowance.
const INLINE_COLUMN_BYTES_PER_ROW: usize = 16;
const INLINE_COLUMN_FIXED_BYTES: usize = 16 << 10;
/// Under the cosine metric, fewer rows than this share the zero origin, so one quantized query serves them.
const MIN_COSINE_ORIGIN_ROW_COUNT: u32 = 1_024;

/// The rows of one segment and their partition.
pub(super) struct SegmentContent<'a> {
    pub rows: &'a RowBatch,
    pub metric: Metric,
    pub code_bits: u8,
    pub space: RecordSpace,
    /// Maps a row of the segment to its index in `rows`.
    pub order: &'a [u32],
    /// Blocks as ranges of `order`.
    pub block_offsets: Vec<u32>,
    /// Groups as ranges of blocks.
    pub group_offsets: Vec<u32>,
    pub locations: RecordLocations,
}

/// A segment that starts at position 0 and has no exit blocks, with what is stored outside of it.
pub(super) struct EncodedSegment {
    pub segment: Segment,
    pub large_columns: Vec<AttributeColumn>,
    /// Relative to the zero origin.
    pub groups: Vec<CellSummary>,
}

impl SegmentContent<'_> {
    pub fn encode(self) -> EncodedSegment {
        let dimension = get_rotated_dimension(self.rows.dimension);
        let mut rotation = Rotation::new(self.metric, self.rows.dimension);
        let origin = self.choose_segment_origin(&mut rotation);
        let mut codes = BlockCodes::new(dimension, self.code_bits);
        let (mut group_table, mut groups, mut rotated) = (CentroidTable::default(), Vec::new(), Vec::new());
        for group in 0..self.group_offsets.len() - 1 {
            let encode_block = |block: usize| {
                rotated.clear();
                for &row_index in &self.order[get_offset_range(&self.block_offsets, block)] {
                    let start = rotated.len();
                    rotation.append_rotated(self.rows.get_vector(row_index as usize), &mut rotated);
                    rotated[start..].iter_mut().zip(&origin).for_each(|(value, origin)| *value -= origin);
                }
                let summary = CellSummary::from_rows(&rotated, dimension);
                codes.push_block(&rotated, &summary);
                summary
            };
            let blocks: Vec<_> = get_offset_range(&self.group_offsets, group).map(encode_block).collect();
            let mut summary = CellSummary::from_cells(&blocks);
            group_table.push(&summary);
            summary.centroid.iter_mut().zip(&origin).for_each(|(value, origin)| *value += origin);
            groups.push(summary);
        }
        let (columns, large_columns) = self.build_columns();
        let segment = Segment {
            page: Default::default(),
            space: self.space,
            first_position: 0,
            first_block: 0,
            origin: PodVec(origin),
            groups: group_table,
            group_offsets: PodVec(self.group_offsets),
            codes,
            exits: ExitBlocks::default(),
            locations: self.locations,
            storage_blocks: PodVec::default(),
            ids: IdColumn::build(self.order.iter().map(|&row_index| &self.rows.ids[row_index as usize])),
            columns,
            large_columns: Vec::new(),
        };
        EncodedSegment { segment, large_columns, groups }
    }

    fn choose_segment_origin(&self, rotation: &mut Rotation) -> Vec<f32> {
        const SAMPLE_ROW_COUNT: usize = 256;
        let row_count = self.order.len() as u32;
        if row_count == 0 || (self.metric == Metric::Cosine && row_count < MIN_COSINE_ORIGIN_ROW_COUNT) {
            return Vec::new();
        }
        let mut sample = Vec::new();
        for &row_index in self.order.iter().step_by(self.order.len().div_ceil(SAMPLE_ROW_COUNT)) {
            rotation.append_rotated(self.rows.get_vector(row_index as usize), &mut sample);
        }
        choose_origin(&CellSummary::from_rows(&sample, get_rotated_dimension(self.rows.dimension)))
    }

    /// Returns the columns that stay in the segment, which are the smallest ones, and the others.
    fn build_columns(&self) -> (Vec<AttributeColumn>, Vec<AttributeColumn>) {
        let attributes = self.order.iter().map(|&row_index| &self.rows.attributes[row_index as usize]);
        let mut columns = AttributeColumn::build_all(attributes);
        columns.sort_by_key(AttributeColumn::get_memory_bytes);
        let budget = INLINE_COLUMN_BYTES_PER_ROW * self.order.len() + INLINE_COLUMN_FIXED_BYTES;
        let mut total_bytes = 0;
        columns.into_iter().partition(|column| {
            total_bytes += column.get_memory_bytes();
            total_bytes <= budget
        })
    }
}

/// Returns the centroid of `rows` if centering on it at least halves their norms, and else an empty origin.
pub(super) fn choose_origin(rows: &CellSummary) -> Vec<f32> {
    let squared_norm = pagevec_vector::compute_dot_product(&rows.centroid, &rows.centroid);
    if squared_norm > 3.0 * rows.squared_radius { rows.centroid.clone() } else { Vec::new() }
}
