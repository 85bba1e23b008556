//! Packs the pages of a run or of a log object into parts, and enters them in a directory.

use serde::Serialize;

use super::frame::{FrameKind, encode_page, get_frame_length, seal_frame};
use super::key_pages::KeyPageOptions;
use super::paged_ids::PagedIds;
use super::record::RecordContent;
use super::{Extent, PageList, RunParts, SectionDirectory, SectionKind, Segment};
use crate::{AttributeColumn, ID_FIELD, IdColumn};

pub(crate) struct SectionWriter {
    artifact_id: u128,
    /// A part ends before the frames that would make it longer than this.
    max_part_bytes: usize,
    part: u32,
    bytes: Vec<u8>,
    /// The caller may take them at any time.
    pub(super) finished_parts: RunParts,
    /// The size of all parts that were ever finished.
    pub(super) finished_bytes: u64,
}

impl SectionWriter {
    /// Continues the part with the index `part`, which starts with `bytes`.
    pub(super) fn new(artifact_id: u128, max_part_bytes: usize, part: u32, bytes: Vec<u8>) -> Self {
        Self { artifact_id, max_part_bytes, part, bytes, finished_parts: Vec::new(), finished_bytes: 0 }
    }

    /// Stores `columns` as sections that are loaded on demand. A large dictionary becomes a section of its own.
    pub(super) fn write_columns(
        &mut self,
        directory: &mut SectionDirectory,
        columns: Vec<AttributeColumn>,
        options: &KeyPageOptions,
    ) {
        for mut column in columns {
            let max_bytes = options.max_dictionary_bytes_per_row.saturating_mul(column.len());
            if let Some(keys) = column.take_large_dictionary(max_bytes.saturating_add(options.page_bytes)) {
                let keys: Vec<_> = (0..keys.len()).map(|index| keys.get(index)).collect();
                let pages = self.write_key_pages(column.get_name(), &keys, &[], options.page_bytes);
                directory.insert_section(SectionKind::Dictionary, column.get_name(), pages);
            }
            let extent = self.append_page(FrameKind::Column, &column, column.get_memory_bytes());
            directory.insert_section(SectionKind::Column, column.get_name(), PageList::new(&[extent]));
        }
    }

    /// Moves the ids of `segment` into a section, unless `options` keep them resident.
    pub(super) fn write_long_ids(&mut self, segment: &mut Segment, options: &KeyPageOptions) {
        if let Some((ids, pages)) = PagedIds::write_pages(&segment.ids, options, self) {
            segment.ids = IdColumn::build([]);
            segment.paged_ids = Some(Box::new(ids));
            segment.sections.insert_section(SectionKind::Ids, ID_FIELD, pages);
        }
    }

    pub(super) fn append_page(&mut self, kind: FrameKind, page: &impl Serialize, capacity: usize) -> Extent {
        self.append_frames(vec![encode_page(kind, page, capacity)])[0]
    }

    /// Appends `frames` to one part, so that a single range covers them. Returns the extent of each.
    pub(super) fn append_frames(&mut self, frames: Vec<Vec<u8>>) -> Vec<Extent> {
        self.finish_part_before(frames.iter().map(Vec::len).sum());
        let append_frame = |mut frame: Vec<u8>| {
            let extent = self.get_next_extent(frame.len());
            seal_frame(&extent, &mut frame);
            self.bytes.extend_from_slice(&frame);
            extent
        };
        frames.into_iter().map(append_frame).collect()
    }

    /// Appends a primary record without padding.
    pub(super) fn append_record(&mut self, content: &RecordContent<'_>) -> Extent {
        let length = content.measure_bytes();
        if self.finish_part_before(length) {
            self.bytes.reserve_exact(self.max_part_bytes);
        }
        let extent = self.get_next_extent(length);
        content.append(true, &extent, &mut self.bytes);
        extent
    }

    fn get_next_extent(&self, length: usize) -> Extent {
        let offset = self.bytes.len() as u64;
        Extent { artifact_id: self.artifact_id, part: self.part, offset, length: length as u64 }
    }

    /// Starts a new part if `length` more bytes do not fit, and returns whether it did.
    fn finish_part_before(&mut self, length: usize) -> bool {
        let is_full = !self.bytes.is_empty() && self.bytes.len() + length > self.max_part_bytes;
        if is_full {
            self.finish_part();
        }
        is_full
    }

    pub(super) fn finish_part(&mut self) {
        self.finished_bytes += self.bytes.len() as u64;
        self.finished_parts.push((self.part, std::mem::take(&mut self.bytes)));
        self.part += 1;
    }

    /// Moves the frames of the current part to the end of `output`, which replaces that part. This lets a directory
    /// precede its pages.
    pub(super) fn move_frames(self, output: &mut Vec<u8>) {
        let mut offset = output.len();
        output.extend_from_slice(&self.bytes);
        while let Some(length) = get_frame_length(&output[offset..]) {
            let extent = Extent { offset: offset as u64, ..self.get_next_extent(length) };
            seal_frame(&extent, &mut output[offset..][..length]);
            offset += length;
        }
    }
}
