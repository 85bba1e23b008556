//! The pages of frame version 1 whose fields differ from today's. They have no basis.

use pagevec_vector::{BlockCodesV1, CentroidTableV1, PodVec};
use serde::Deserialize;

use super::locations::LocationIndex;
use super::log::LogPage;
use super::segment::ExitBlocks;
use super::{Extent, RecordSpace, RunTop, Segment, SegmentInfo};
use crate::{AttributeColumn, IdColumn, RowId};

#[derive(Deserialize)]
pub(super) struct SegmentV1 {
    space: RecordSpace,
    first_position: u32,
    first_block: u32,
    origin: PodVec<f32>,
    groups: CentroidTableV1,
    group_offsets: PodVec<u32>,
    codes: BlockCodesV1,
    exits: ExitBlocks,
    locations: LocationIndex,
    storage_blocks: PodVec<[u32; 2]>,
    ids: IdColumn,
    columns: Vec<AttributeColumn>,
    large_columns: Vec<(String, Extent)>,
}

impl From<SegmentV1> for Segment {
    fn from(stored: SegmentV1) -> Self {
        Self {
            page: Extent::default(),
            space: stored.space,
            first_position: stored.first_position,
            first_block: stored.first_block,
            origin: stored.origin,
            groups: stored.groups.into(),
            group_offsets: stored.group_offsets,
            codes: stored.codes.into(),
            exits: stored.exits,
            locations: stored.locations,
            storage_blocks: stored.storage_blocks,
            ids: stored.ids,
            columns: stored.columns,
            large_columns: stored.large_columns,
            basis_id: None,
            paged_ids: None,
            paged_dictionaries: Vec::new(),
        }
    }
}

#[derive(Deserialize)]
pub(super) struct RunTopV1 {
    space: RecordSpace,
    dimension: usize,
    origin: PodVec<f32>,
    cells: CentroidTableV1,
    groups: CentroidTableV1,
    segment_offsets: PodVec<u32>,
    segments: Vec<SegmentInfo>,
    record_part_lengths: PodVec<u64>,
}

impl From<RunTopV1> for RunTop {
    fn from(stored: RunTopV1) -> Self {
        Self {
            page: Extent::default(),
            space: stored.space,
            dimension: stored.dimension,
            origin: stored.origin,
            cells: stored.cells.into(),
            groups: stored.groups.into(),
            segment_offsets: stored.segment_offsets,
            segments: stored.segments,
            record_part_lengths: stored.record_part_lengths,
            summary: None,
            sequential_copy: Vec::new(),
            basis_info: None,
            basis: None,
        }
    }
}

#[derive(Deserialize)]
pub(super) struct LogPageV1 {
    segment: SegmentV1,
    deletes: Vec<RowId>,
    record_bytes: u64,
}

impl From<LogPageV1> for LogPage {
    fn from(LogPageV1 { segment, deletes, record_bytes }: LogPageV1) -> Self {
        Self { segment: segment.into(), deletes, record_bytes, quantized_rows: Default::default() }
    }
}
