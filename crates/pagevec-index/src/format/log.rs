//! Log objects: the rows and deletes of one commit, as a flat run of one segment.
//!
//! The order of fields and variants is the stored format: see `docs/internals/format.md`.

use std::sync::Arc;

use bytes::Bytes;
use pagevec_vector::{CodeWidth, Metric, Projection};
use serde::{Deserialize, Serialize};

use super::frame::{FrameKind, FrameReader, encode_page, seal_frame};
use super::key_pages::KeyPageOptions;
use super::locations::RecordLocations;
use super::log_blocks::cluster_log_rows;
use super::record::RecordContent;
use super::section_writer::SectionWriter;
use super::segment_writer::{EncodedSegment, SegmentContent};
use super::upgrade::deserialize_log;
use super::{Extent, FormatError, QuantizedRows, RecordSpace, Segment};
use crate::rows::IdReference;
use crate::{IdColumn, IdList, PatchGroup, RowBatch, RowId, TextIndexes};

/// Each log row that a query cannot rule out costs a read of its own, so its code has all planes.
const CODE_WIDTH: CodeWidth = CodeWidth::Full;
const UNIT_SHIFT: u8 = 2;
/// Smaller than in a run, because a filter loads a page of each object of the log.
const KEY_PAGE_BYTES: usize = 8 << 10;

#[derive(Serialize, Deserialize)]
pub(super) struct LogPage {
    /// The offsets of its sections count from the end of the records.
    pub segment: Segment,
    pub deletes: IdList,
    pub record_bytes: u64,
    pub quantized_rows: QuantizedRows,
    #[serde(default)]
    pub matched_delete_count: usize,
    #[serde(default)]
    pub patches: Vec<PatchGroup>,
}

/// The changes of a log object to existing rows.
#[derive(Default)]
pub struct LogEdits {
    pub deletes: IdList,
    /// The number of trailing `deletes` that a filter matched, and that no client named.
    pub matched_delete_count: usize,
    /// In the order of their application. Their rows are live, and the object neither upserts nor deletes them.
    pub patches: Vec<PatchGroup>,
}

/// Encodes part 0 of a log object, and returns it with the length of the index section that starts it.
///
/// The ids of `rows` are unique and disjoint from those of `edits`. Either may be empty. The rows at the ascending
/// indexes `near_duplicates` can each add one byte per dimension to the index section.
pub fn write_log(
    id: u128,
    rows: &RowBatch,
    edits: LogEdits,
    metric: Metric,
    near_duplicates: &[u32],
    text_indexes: &TextIndexes,
) -> (Vec<u8>, u64) {
    let placeholder = RowBatch::new(1);
    let rows = if rows.is_empty() { &placeholder } else { rows };
    let blocks = cluster_log_rows(rows, metric);
    let order = blocks.concat();
    let get_content = |position: u32| RecordContent {
        rows,
        row_index: order[position as usize] as usize,
        position,
        edges: &[],
    };
    let (mut locations, mut addresses) = (RecordLocations::default(), vec![0u32]);
    for position in 0..rows.len() as u32 {
        let address = addresses[position as usize];
        let unit_count = get_content(position).measure_bytes().div_ceil(1 << UNIT_SHIFT) as u32;
        locations.push(unit_count, &[address]);
        addresses.push(address.checked_add(unit_count).expect("a log object is shorter than 16 GiB"));
    }
    let record_bytes = u64::from(addresses[rows.len()]) << UNIT_SHIFT;

    let mut space =
        RecordSpace { artifact_id: id, unit_shift: UNIT_SHIFT, offset_bits: 32, ..RecordSpace::default() };
    let mut block_offsets = vec![0];
    for block in &blocks {
        block_offsets.push(block_offsets[block_offsets.len() - 1] + block.len() as u32);
    }
    let mut group_offsets = vec![0, block_offsets.len() as u32 - 1];
    group_offsets.dedup();
    let projection = Projection { metric, dimension: rows.dimension, basis: None };
    let quantized_rows = QuantizedRows::encode(rows, projection, &blocks, near_duplicates);
    let content = SegmentContent {
        rows,
        unfilterable_names: &Default::default(),
        text_indexes,
        max_inline_column_bytes: usize::MAX,
        projection,
        code_width: CODE_WIDTH,
        space,
        order: &order,
        block_offsets,
        group_offsets,
        locations,
    };
    let EncodedSegment { mut segment, large_columns, text_sections, .. } = content.encode();
    let mut writer = SectionWriter::new(id, usize::MAX, 0, Vec::new());
    let options = KeyPageOptions { page_bytes: KEY_PAGE_BYTES, ..KeyPageOptions::default() };
    writer.write_columns(&mut segment.sections, large_columns, &options);
    writer.write_text_sections(&mut segment.sections, text_sections);

    let body_bytes = record_bytes + segment.sections.list_extents().map(|page| page.length).sum::<u64>();
    let capacity = segment.get_memory_bytes() + quantized_rows.get_memory_bytes() + body_bytes as usize;
    let LogEdits { deletes, matched_delete_count, patches } = edits;
    let page = LogPage { segment, deletes, record_bytes, quantized_rows, matched_delete_count, patches };
    let mut bytes = encode_page(FrameKind::LogIndex, &page, capacity);
    space.base_offset = bytes.len() as u64;
    let index_section = Extent { artifact_id: id, part: 0, offset: 0, length: space.base_offset };
    seal_frame(&index_section, &mut bytes);
    for (position, range) in (0..).zip(addresses.windows(2)) {
        get_content(position).append(true, &space.get_extent(range[0], range[1] - range[0]), &mut bytes);
    }
    writer.move_frames(&mut bytes);
    (bytes, index_section.length)
}

/// The decoded index section of a log object.
#[derive(Debug)]
pub struct LogIndex {
    segment: Arc<Segment>,
    pub(super) deletes: Arc<IdList>,
    matched_delete_count: usize,
    patches: Vec<PatchGroup>,
    records: Extent,
    pub(crate) quantized_rows: QuantizedRows,
}

impl LogIndex {
    /// The mean memory of an id in the tables of a [`super::LogView`].
    const TABLE_BYTES_PER_ID: usize = 32;

    /// Verifies and decodes the index section, which `extent` covers exactly.
    pub fn decode(extent: &Extent, bytes: Bytes) -> Result<Self, FormatError> {
        let LogPage { mut segment, deletes, record_bytes, quantized_rows, matched_delete_count, patches } =
            deserialize_log(&FrameReader::new(extent, &bytes).read_last(FrameKind::LogIndex)?)?;
        let records = Extent { offset: extent.get_end(), length: record_bytes, ..*extent };
        segment.finish_decoding(extent, records.get_end())?;
        FormatError::ensure(segment.first_position == 0, extent, "the first position is not 0")?;
        FormatError::ensure(
            quantized_rows.is_valid(segment.codes.get_dimension()),
            extent,
            "quantized_rows does not match the dimension",
        )?;
        FormatError::ensure(segment.paged_ids.is_none(), extent, "the ids are not resident")?;
        FormatError::ensure(
            matched_delete_count <= deletes.len(),
            extent,
            "matched_delete_count exceeds the deletes",
        )?;
        segment.space.base_offset = extent.get_end();
        Ok(Self {
            segment: Arc::new(segment),
            deletes: deletes.into(),
            matched_delete_count,
            patches,
            records,
            quantized_rows,
        })
    }

    /// Returns the location of the index section.
    pub fn get_extent(&self) -> Extent {
        self.segment.page
    }

    /// Returns the upserted rows. There may be none.
    pub fn get_segment(&self) -> &Arc<Segment> {
        &self.segment
    }

    /// Returns the id of each upserted row.
    pub fn get_upserted_ids(&self) -> &IdColumn {
        &self.segment.ids
    }

    /// Returns the same ids as values.
    pub fn list_upserted_ids(&self) -> impl Iterator<Item = RowId> {
        (0..self.segment.ids.len()).map(|position| self.segment.ids.get(position))
    }

    /// Returns the deleted ids.
    pub fn get_deletes(&self) -> &IdList {
        &self.deletes
    }

    pub(super) fn count_written_ids(&self) -> u32 {
        (self.get_upserted_ids().len() + self.deletes.len()) as u32
    }

    /// The positions of the deletes follow those of the upserts.
    #[inline]
    pub(super) fn get_written_id(&self, position: u32) -> IdReference<'_> {
        match (position as usize).checked_sub(self.get_upserted_ids().len()) {
            None => IdReference::Key(self.get_upserted_ids().get_key(position as usize)),
            Some(delete_index) => self.deletes.get_reference(delete_index),
        }
    }

    /// Returns the deleted ids that clients named, and those that only a delete filter matched.
    pub fn split_deletes(&self) -> [impl Iterator<Item = RowId>; 2] {
        let named_count = self.deletes.len() - self.matched_delete_count;
        [0..named_count, named_count..self.deletes.len()]
            .map(|range| range.map(|index| self.deletes.get_id(index)))
    }

    /// Returns the patches in the order of their application.
    pub fn get_patches(&self) -> &[PatchGroup] {
        &self.patches
    }

    /// Returns the range of all records, one per row in the order of positions. It may be empty.
    pub fn get_records(&self) -> Extent {
        self.records
    }

    /// Divides [`Self::get_records`] into ranges of whole records. All but the last have at least `min_length` bytes.
    pub fn split_records(&self, min_length: u64) -> Vec<Extent> {
        let mut ranges = Vec::<Extent>::new();
        for record in (0..self.segment.get_row_count()).map(|row| self.segment.get_record(row as usize)) {
            match ranges.last_mut() {
                Some(range) if range.length < min_length => range.length += record.length,
                _ => ranges.push(record),
            }
        }
        ranges
    }

    /// Returns the length of the output of [`write_log`]. The object can continue after it.
    pub fn get_encoded_length(&self) -> u64 {
        self.segment.sections.list_extents().map(|page| page.get_end()).fold(self.records.get_end(), u64::max)
    }

    /// Returns the bytes that the decoded index section occupies, with its share of a [`super::LogView`].
    pub fn get_memory_bytes(&self) -> usize {
        self.segment.get_memory_bytes()
            + self.quantized_rows.get_memory_bytes()
            + self.patches.iter().map(PatchGroup::get_memory_bytes).sum::<usize>()
            + self.deletes.get_memory_bytes()
            + self.count_written_ids() as usize * Self::TABLE_BYTES_PER_ID
    }
}
