//! Encodes the parts of a segment that runs and log objects have in common.

use std::collections::BTreeSet;

use pagevec_vector::{
    BlockCodes, CellSummary, CentroidTable, CodeWidth, Metric, PodVec, Projection, get_rotated_dimension,
};
use rayon::prelude::*;

use super::locations::RecordLocations;
use super::segment::ExitBlocks;
use super::text_pages::{TextSection, encode_text_sections};
use super::{RecordSpace, SectionDirectory, Segment, get_offset_range};
use crate::{AttributeColumn, IdColumn, RowBatch, TextIndexes};

/// The attribute columns inside a segment may take this many bytes per row, plus a fixed allowance.
const INLINE_COLUMN_BYTES_PER_ROW: usize = 16;
const INLINE_COLUMN_FIXED_BYTES: usize = 16 << 10;
/// Under the cosine metric, fewer rows than this share the zero origin, so one quantized query serves them.
const MIN_COSINE_ORIGIN_ROW_COUNT: u32 = 1_024;
/// A shared query is worth more than centering, unless the centroid's squared norm is this many squared radii.
pub(super) const MIN_SHARED_ORIGIN_RATIO: f32 = 3.0;
/// Under a basis, each segment needs its own lookup tables anyway. This applies only to rows of equal norms.
const MIN_FITTED_ORIGIN_RATIO: f32 = 0.1;

/// The rows of one segment and their partition.
pub(super) struct SegmentContent<'a> {
    pub rows: &'a RowBatch,
    pub unfilterable_names: &'a BTreeSet<String>,
    pub text_indexes: &'a TextIndexes,
    /// A larger column is loaded on demand, even if the segment has room for it.
    pub max_inline_column_bytes: usize,
    pub projection: Projection<'a>,
    pub code_width: CodeWidth,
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
    pub text_sections: Vec<TextSection>,
    /// Relative to the zero origin.
    pub groups: Vec<CellSummary>,
}

impl SegmentContent<'_> {
    pub fn encode(self) -> EncodedSegment {
        let dimension = get_rotated_dimension(self.rows.dimension);
        let origin = self.choose_segment_origin();
        let list_vectors =
            |block: usize| self.list_vectors(self.order[get_offset_range(&self.block_offsets, block)].iter());
        let empty_codes = BlockCodes::fit(
            self.projection,
            self.code_width,
            &origin,
            self.block_offsets.len() - 1,
            |block| self.projection.center_rows(list_vectors(block)),
        );
        let encode_block = |block: usize| {
            let mut rotated = self.projection.project_rows(list_vectors(block));
            for row in rotated.chunks_exact_mut(dimension) {
                row.iter_mut().zip(&origin).for_each(|(value, origin)| *value -= origin);
            }
            let (summary, mut codes) = (CellSummary::from_rows(&rotated, dimension), empty_codes.clone());
            codes.push_block(&rotated, &summary);
            (summary, codes)
        };
        let (mut codes, mut groups) = (empty_codes.clone(), Vec::new());
        for group in 0..self.group_offsets.len() - 1 {
            let blocks = get_offset_range(&self.group_offsets, group);
            // A log object is encoded on the write path, which has no thread pool.
            let (summaries, block_codes): (Vec<_>, Vec<_>) = match self.space.is_log() {
                true => blocks.map(encode_block).unzip(),
                false => blocks.into_par_iter().map(encode_block).unzip(),
            };
            block_codes.iter().for_each(|block| codes.append_blocks(block));
            groups.push(CellSummary::from_cells(&summaries));
        }
        let group_table = CentroidTable::new(&groups, self.projection);
        for group in &mut groups {
            group.centroid.iter_mut().zip(&origin).for_each(|(value, origin)| *value += origin);
        }
        let (columns, large_columns) = self.build_columns();
        let mut sections = SectionDirectory::default();
        columns.into_iter().for_each(|column| sections.insert_resident_column(column));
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
            locations: self.locations.try_into().expect("every row has a record"),
            storage_blocks: PodVec::default(),
            ids: IdColumn::build(self.order.iter().map(|&row_index| &self.rows.ids[row_index as usize])),
            sections,
            basis_id: None,
            paged_ids: None,
        };
        let attributes = self.order.iter().map(|&row_index| &self.rows.attributes[row_index as usize]);
        let text_sections = encode_text_sections(self.text_indexes, attributes);
        EncodedSegment { segment, large_columns, text_sections, groups }
    }

    fn list_vectors<'a>(
        &'a self,
        row_indexes: impl Iterator<Item = &'a u32>,
    ) -> impl Iterator<Item = &'a [f32]> {
        row_indexes.map(|&row_index| self.rows.get_vector(row_index as usize))
    }

    fn choose_segment_origin(&self) -> Vec<f32> {
        const SAMPLE_ROW_COUNT: usize = 256;
        let row_count = self.order.len() as u32;
        if row_count == 0
            || (self.projection.metric == Metric::Cosine && row_count < MIN_COSINE_ORIGIN_ROW_COUNT)
        {
            return Vec::new();
        }
        let sample =
            self.list_vectors(self.order.iter().step_by(self.order.len().div_ceil(SAMPLE_ROW_COUNT)));
        let sample = CellSummary::from_rows(
            &self.projection.project_rows(sample),
            get_rotated_dimension(self.rows.dimension),
        );
        let is_fitted = self.projection.basis.is_some() && self.projection.metric == Metric::Cosine;
        choose_origin(&sample, if is_fitted { MIN_FITTED_ORIGIN_RATIO } else { MIN_SHARED_ORIGIN_RATIO })
    }

    /// Returns the columns that stay in the segment, which are the smallest ones, and the others.
    fn build_columns(&self) -> (Vec<AttributeColumn>, Vec<AttributeColumn>) {
        let attributes = self.order.iter().map(|&row_index| &self.rows.attributes[row_index as usize]);
        let mut columns = AttributeColumn::build_all_except(attributes, self.unfilterable_names);
        let count_bytes =
            |column: &AttributeColumn| column.get_memory_bytes() - column.get_index_memory_bytes();
        columns.sort_by_key(count_bytes);
        let budget = INLINE_COLUMN_BYTES_PER_ROW * self.order.len() + INLINE_COLUMN_FIXED_BYTES;
        let mut total_bytes = 0;
        columns.into_iter().partition(|column| {
            total_bytes += count_bytes(column);
            total_bytes <= budget && count_bytes(column) <= self.max_inline_column_bytes
        })
    }
}

/// Returns the centroid of `rows` if its squared norm exceeds `min_ratio` squared radii, and else an empty origin.
pub(super) fn choose_origin(rows: &CellSummary, min_ratio: f32) -> Vec<f32> {
    let squared_norm = pagevec_vector::compute_dot_product(&rows.centroid, &rows.centroid);
    if squared_norm > min_ratio * rows.squared_radius { rows.centroid.clone() } else { Vec::new() }
}
