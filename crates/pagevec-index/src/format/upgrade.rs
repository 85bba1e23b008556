//! Decodes the pages of every frame version as the current types. No other module knows the earlier ones.
//!
//! Format 1 has frame version 1, and formats 2 to 6 have frame version 2. Both can store a struct as a sequence, so
//! the order of the fields below is the stored format.

use pagevec_vector::{BlockCodes, BlockCodesV1, CentroidTable, CentroidTableV1, PodVec};
use serde::Deserialize;
use serde::de::DeserializeOwned;

use super::frame::{Frame, FrameKind, FrameReader};
use super::locations::LocationIndex;
use super::log::LogPage;
use super::paged_ids::PagedIds;
use super::segment::ExitBlocks;
use super::{
    BasisId, BasisInfo, Extent, FormatError, PageList, QuantizedRows, RecordSpace, RunInfo, RunTop,
    SectionDirectory, SectionKind, Segment, SegmentInfo,
};
use crate::rows::{KeyArray, PackedIntegers};
use crate::summary::{FieldSummary, RunSummary, ValueBounds};
use crate::{AttributeColumn, IdColumn, IdList, IdType, PatchGroup};

impl RunInfo {
    /// Returns whether an indexer is to rewrite the run, because decoding cannot supply its summary and key indexes.
    pub fn has_older_format(&self) -> bool {
        self.frame_version < 2
    }
}

pub(super) fn deserialize_page<T: DeserializeOwned>(frame: &Frame<'_>) -> Result<T, FormatError> {
    match frame.version {
        1 => postcard::from_bytes(frame.payload).map_err(|error| error.to_string()),
        _ => rmp_serde::from_slice(frame.payload).map_err(|error| error.to_string()),
    }
    .map_err(|error| FormatError::new(&frame.extent, format!("page of kind {}: {error}", frame.kind)))
}

pub(super) fn deserialize_segment(frame: &Frame<'_>) -> Result<Segment, FormatError> {
    match frame.version {
        1 => deserialize_page::<SegmentV1>(frame).map(|stored| SegmentV2::from(stored).upgrade_segment(0)),
        2 => deserialize_page::<SegmentV2>(frame).map(|stored| stored.upgrade_segment(0)),
        _ => deserialize_page(frame),
    }
}

pub(super) fn deserialize_log(frame: &Frame<'_>) -> Result<LogPage, FormatError> {
    match frame.version {
        1 => deserialize_page::<LogPageV1>(frame).map(|stored| LogPageV2::from(stored).into()),
        2 => deserialize_page::<LogPageV2>(frame).map(LogPage::from),
        _ => deserialize_page(frame),
    }
}

pub(super) fn deserialize_top(frames: &mut FrameReader<'_>) -> Result<RunTop, FormatError> {
    let frame = frames.read_next(FrameKind::RunTop)?;
    match frame.version {
        1 => deserialize_page::<RunTopV1>(&frame).map(|stored| RunTopV2::from(stored).into()),
        2 => {
            let mut top = RunTop::from(deserialize_page::<RunTopV2>(&frame)?);
            let summary: RunSummaryV2 = deserialize_page(&frames.read_next(FrameKind::RunSummary)?)?;
            let fields = summary.fields.into_iter().map(|field| field.move_key_index(&mut top.sections));
            top.summary = Some(RunSummary { fields: fields.collect() });
            let ranges: Vec<Extent> = deserialize_page(&frames.read_next(FrameKind::SequentialCopy)?)?;
            if !ranges.is_empty() {
                top.sections.insert_section(SectionKind::SequentialCopy, "", PageList::new(&ranges));
            }
            Ok(top)
        }
        _ => deserialize_page(&frame),
    }
}

#[derive(Deserialize)]
struct RunTopV1 {
    space: RecordSpace,
    dimension: usize,
    origin: PodVec<f32>,
    cells: CentroidTableV1,
    groups: CentroidTableV1,
    segment_offsets: PodVec<u32>,
    segments: Vec<SegmentInfo>,
    record_part_lengths: PodVec<u64>,
}

#[derive(Deserialize)]
struct RunTopV2 {
    space: RecordSpace,
    dimension: usize,
    origin: PodVec<f32>,
    cells: CentroidTable,
    groups: CentroidTable,
    segment_offsets: PodVec<u32>,
    segments: Vec<SegmentInfo>,
    record_part_lengths: PodVec<u64>,
    basis_info: Option<BasisInfo>,
}

impl From<RunTopV1> for RunTopV2 {
    fn from(stored: RunTopV1) -> Self {
        Self {
            space: stored.space,
            dimension: stored.dimension,
            origin: stored.origin,
            cells: stored.cells.into(),
            groups: stored.groups.into(),
            segment_offsets: stored.segment_offsets,
            segments: stored.segments,
            record_part_lengths: stored.record_part_lengths,
            basis_info: None,
        }
    }
}

impl From<RunTopV2> for RunTop {
    fn from(stored: RunTopV2) -> Self {
        let mut sections = SectionDirectory::default();
        let parts = (0..).zip(stored.record_part_lengths.iter());
        let parts: Vec<_> =
            parts.map(|(part, &length)| Extent { part, length, ..Extent::default() }).collect();
        sections.insert_section(SectionKind::Records, "", PageList::new(&parts));
        if let Some(info) = stored.basis_info {
            sections.insert_section(SectionKind::Basis, "", PageList::new(&[info.page]));
        }
        Self {
            page: Extent::default(),
            space: stored.space,
            dimension: stored.dimension,
            origin: stored.origin,
            cells: stored.cells,
            groups: stored.groups,
            segment_offsets: stored.segment_offsets,
            segments: stored.segments,
            summary: None,
            sections,
            basis_id: stored.basis_info.map(|info| info.id),
            basis: None,
        }
    }
}

#[derive(Deserialize)]
struct RunSummaryV2 {
    fields: Vec<FieldSummaryV2>,
}

#[derive(Deserialize)]
struct FieldSummaryV2 {
    name: String,
    run_bounds: ValueBounds,
    segment_bounds: Vec<ValueBounds>,
    bloom_offsets: PodVec<u32>,
    bloom_words: PodVec<u64>,
    key_directory: Option<KeyDirectoryV2>,
}

#[derive(Deserialize)]
struct KeyDirectoryV2 {
    part: u32,
    /// The offset in `part` of each slice, and the end of the last.
    offsets: PodVec<u64>,
}

impl FieldSummaryV2 {
    fn move_key_index(self, sections: &mut SectionDirectory) -> FieldSummary {
        let Self { name, run_bounds, segment_bounds, bloom_offsets, bloom_words, key_directory } = self;
        if let Some(KeyDirectoryV2 { part, offsets }) = key_directory {
            let slices = offsets.windows(2).map(|range| Extent {
                part,
                offset: range[0],
                length: range[1].saturating_sub(range[0]),
                ..Extent::default()
            });
            sections.insert_section(SectionKind::KeyIndex, &name, PageList::new(&Vec::from_iter(slices)));
        }
        FieldSummary { name, run_bounds, segment_bounds, bloom_offsets, bloom_words }
    }
}

#[derive(Deserialize)]
struct SegmentV1 {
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

#[derive(Deserialize)]
struct SegmentV2 {
    space: RecordSpace,
    first_position: u32,
    first_block: u32,
    origin: PodVec<f32>,
    groups: CentroidTable,
    group_offsets: PodVec<u32>,
    codes: BlockCodes,
    exits: ExitBlocks,
    locations: LocationIndex,
    storage_blocks: PodVec<[u32; 2]>,
    ids: IdColumn,
    columns: Vec<AttributeColumn>,
    large_columns: Vec<(String, Extent)>,
    basis_id: Option<BasisId>,
    #[serde(default)]
    paged_ids: Option<PagedIdsV2>,
    #[serde(default)]
    paged_dictionaries: Vec<PageDirectoryV2>,
}

#[derive(Deserialize)]
struct PagedIdsV2 {
    id_type: IdType,
    hash_bit_count: u8,
    hashes: PackedIntegers,
    page_indexes: PackedIntegers,
    directory: PageDirectoryV2,
}

#[derive(Deserialize)]
struct PageDirectoryV2 {
    field: String,
    separators: KeyArray,
    extents: Vec<Extent>,
}

impl From<SegmentV1> for SegmentV2 {
    fn from(stored: SegmentV1) -> Self {
        Self {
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

impl SegmentV2 {
    /// The offsets of the result count from `base_offset`.
    fn upgrade_segment(self, base_offset: u64) -> Segment {
        let mut sections = SectionDirectory::default();
        let rebase = |extent: Extent| Extent { offset: extent.offset.saturating_sub(base_offset), ..extent };
        self.columns.into_iter().for_each(|column| sections.insert_resident_column(column));
        for (name, extent) in self.large_columns {
            sections.insert_section(SectionKind::Column, &name, PageList::new(&[rebase(extent)]));
        }
        let mut insert_keys = |kind, PageDirectoryV2 { field, separators, extents }| {
            let mut pages = PageList::new(&Vec::from_iter(extents.into_iter().map(rebase)));
            pages.separators = Some(separators.into());
            sections.insert_section(kind, &field, pages);
        };
        self.paged_dictionaries
            .into_iter()
            .for_each(|directory| insert_keys(SectionKind::Dictionary, directory));
        let paged_ids =
            self.paged_ids.map(|PagedIdsV2 { id_type, hash_bit_count, hashes, page_indexes, directory }| {
                insert_keys(SectionKind::Ids, directory);
                Box::new(PagedIds { id_type, hash_bit_count, hashes, page_indexes })
            });
        Segment {
            page: Extent::default(),
            space: self.space,
            first_position: self.first_position,
            first_block: self.first_block,
            origin: self.origin,
            groups: self.groups,
            group_offsets: self.group_offsets,
            codes: self.codes,
            exits: self.exits,
            locations: self.locations,
            storage_blocks: self.storage_blocks,
            ids: self.ids,
            paged_ids,
            sections,
            basis_id: self.basis_id,
        }
    }
}

#[derive(Deserialize)]
struct LogPageV1 {
    segment: SegmentV1,
    deletes: IdList,
    record_bytes: u64,
}

#[derive(Deserialize)]
struct LogPageV2 {
    /// The offsets of its pages count from the start of the records.
    segment: SegmentV2,
    deletes: IdList,
    record_bytes: u64,
    quantized_rows: QuantizedRows,
    #[serde(default)]
    matched_delete_count: usize,
    #[serde(default)]
    patches: Vec<PatchGroup>,
}

impl From<LogPageV1> for LogPageV2 {
    fn from(LogPageV1 { segment, deletes, record_bytes }: LogPageV1) -> Self {
        Self {
            segment: segment.into(),
            deletes,
            record_bytes,
            quantized_rows: QuantizedRows::default(),
            matched_delete_count: 0,
            patches: Vec::new(),
        }
    }
}

impl From<LogPageV2> for LogPage {
    fn from(stored: LogPageV2) -> Self {
        Self {
            segment: stored.segment.upgrade_segment(stored.record_bytes),
            deletes: stored.deletes,
            record_bytes: stored.record_bytes,
            quantized_rows: stored.quantized_rows,
            matched_delete_count: stored.matched_delete_count,
            patches: stored.patches,
        }
    }
}
