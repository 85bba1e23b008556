//! The memory-resident layers of one spatial slice of a run.
//!
//! The order of fields and variants is the stored format: see `docs/internals/format.md`.

use std::cell::LazyCell;
use std::cmp::Ordering;
use std::collections::BTreeSet;

use bytes::Bytes;
use pagevec_vector::{BlockCodes, CentroidTable, CodeWidth, PodVec};
use serde::{Deserialize, Serialize};

use super::frame::{FrameKind, FrameReader};
use super::locations::LocationIndex;
use super::paged_ids::PagedIds;
use super::upgrade::deserialize_segment;
use super::{
    BasisId, Extent, FormatError, PageList, RecordSpace, SectionDirectory, SectionKind, SectionPage,
    are_valid_offsets,
};
use crate::rows::IdHash;
use crate::{Filter, ID_FIELD, IdColumn, IdType, RowId};

/// The bottom layer's edges condensed to scan blocks: for each row, the first other blocks that they reach.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ExitBlocks {
    pub(super) count_per_row: u8,
    /// The index in the run of the block that an entry of 0 stands for.
    pub(super) base_block: u32,
    pub(super) entries: PodVec<u16>,
}

impl ExitBlocks {
    /// Fills the entries that a row does not use.
    pub(super) const NO_BLOCK: u16 = u16::MAX;

    #[inline]
    pub fn get_entries(&self, row: u32) -> &[u16] {
        let count = usize::from(self.count_per_row);
        &self.entries[row as usize * count..][..count]
    }

    /// Returns the indexes in the run of the exit blocks of `row`, nearest first.
    #[inline]
    pub fn get_blocks(&self, row: u32) -> impl Iterator<Item = u32> {
        let entries = self.get_entries(row).iter().take_while(|&&entry| entry != Self::NO_BLOCK);
        entries.map(|&entry| self.base_block.wrapping_add(entry.into()))
    }
}

/// Centroids, codes, ids, record locations and small attribute columns of consecutive positions of a run.
#[derive(Debug, Serialize, Deserialize)]
pub struct Segment {
    /// Where the segment was read from.
    #[serde(skip)]
    pub(crate) page: Extent,
    pub(crate) space: RecordSpace,
    pub(super) first_position: u32,
    /// The index in the run of the first block.
    pub(crate) first_block: u32,
    /// What was subtracted from the rotated vectors; empty for zero.
    pub(crate) origin: PodVec<f32>,
    pub(crate) groups: CentroidTable,
    /// Groups as ranges of this segment's blocks.
    pub(crate) group_offsets: PodVec<u32>,
    pub(crate) codes: BlockCodes,
    pub(crate) exits: ExitBlocks,
    pub(crate) locations: LocationIndex,
    /// The address and unit count of each storage block that holds a primary record of this segment.
    pub(super) storage_blocks: PodVec<[u32; 2]>,
    /// Empty if there are `paged_ids`.
    pub(super) ids: IdColumn,
    pub(super) paged_ids: Option<Box<PagedIds>>,
    pub(crate) sections: SectionDirectory,
    /// The basis of the rotated vectors; `None` for the fixed rotation.
    pub(crate) basis_id: Option<BasisId>,
}

impl Segment {
    /// Verifies and decodes the page at [`SegmentInfo::page`](super::SegmentInfo::page).
    pub fn decode(extent: &Extent, bytes: Bytes) -> Result<Self, FormatError> {
        Self::decode_with_width(extent, bytes, CodeWidth::Full)
    }

    /// Like [`Self::decode`], but keeps only the prefix of each code that is within `code_width`.
    pub fn decode_with_width(
        extent: &Extent,
        bytes: Bytes,
        code_width: CodeWidth,
    ) -> Result<Self, FormatError> {
        let mut segment =
            deserialize_segment(&FrameReader::new(extent, &bytes).read_last(FrameKind::Segment)?)?;
        drop(bytes);
        segment.finish_decoding(extent, 0)?;
        segment.codes.narrow_to(code_width);
        Ok(segment)
    }

    /// Checks every condition that lookups rely on, and builds what is not stored. The offsets of the sections
    /// count from `base_offset`.
    pub(super) fn finish_decoding(&mut self, extent: &Extent, base_offset: u64) -> Result<(), FormatError> {
        let ensure = |is_valid: bool, message: &str| FormatError::ensure(is_valid, extent, message);
        self.page = *extent;
        ensure(self.codes.is_valid(), "the codes are malformed")?;
        let (row_count, dimension) = (self.get_row_count() as usize, self.codes.get_dimension());
        ensure(self.space.is_valid(extent.artifact_id), "the record address space is malformed")?;
        ensure(self.first_position.checked_add(self.get_row_count()).is_some(), "the positions overflow")?;
        ensure(self.origin.is_empty() || self.origin.len() == dimension, "the origin has a wrong dimension")?;
        let has_valid_offsets = are_valid_offsets(&self.group_offsets, self.codes.get_block_count());
        let has_valid_centroids =
            self.groups.is_valid(dimension) && self.groups.len() + 1 == self.group_offsets.len();
        ensure(has_valid_offsets && has_valid_centroids, "the groups are malformed")?;
        let exit_count = row_count * usize::from(self.exits.count_per_row);
        ensure(self.exits.entries.len() == exit_count, "the exit blocks do not match the rows")?;
        ensure(self.locations.get_row_count() == row_count, "the record locations do not match the rows")?;
        self.sections.finish_decoding(extent, base_offset)?;
        let mut columns = self.sections.list_resident_pages().filter_map(SectionPage::get_column);
        let has_valid_columns = columns.all(|column| column.len() == row_count);
        let has_valid_ids = match self.get_paged_ids() {
            Some((ids, pages)) => ids.is_well_formed(row_count, pages),
            None => self.paged_ids.is_none() && self.ids.len() == row_count,
        };
        ensure(has_valid_ids && has_valid_columns, "a column does not match the rows")
    }

    /// Returns the id of the run or log object.
    pub fn get_run_id(&self) -> u128 {
        self.space.artifact_id
    }

    /// Returns the position in the run of row 0.
    pub fn get_first_position(&self) -> u32 {
        self.first_position
    }

    /// Returns the number of rows, deleted ones included.
    pub fn get_row_count(&self) -> u32 {
        self.codes.get_row_count()
    }

    /// Returns the id of each row, or `None` if the ids are stored in pages.
    pub fn get_resident_ids(&self) -> Option<&IdColumn> {
        self.paged_ids.is_none().then_some(&self.ids)
    }

    /// Returns the resident part of the ids and their pages, if they are stored in pages.
    pub(super) fn get_paged_ids(&self) -> Option<(&PagedIds, &PageList)> {
        Some((self.paged_ids.as_ref()?, self.sections.find_pages(SectionKind::Ids, ID_FIELD)?))
    }

    /// Returns the id of `row`, or as the error its hash if the ids are stored in pages.
    pub(crate) fn get_id_or_hash(&self, row: usize) -> Result<RowId, IdHash> {
        self.paged_ids.as_ref().map_or_else(|| Ok(self.ids.get(row)), |ids| Err(ids.get_hash(row)))
    }

    /// Compares the ids of two rows. Ids that are stored in the same page compare as equal.
    pub(crate) fn compare_ids_or_pages(&self, left: usize, right: usize) -> Ordering {
        match &self.paged_ids {
            Some(ids) => ids.get_page_index(left).cmp(&ids.get_page_index(right)),
            None => self.ids.get_key(left).cmp(&self.ids.get_key(right)),
        }
    }

    pub(crate) fn get_id_type(&self) -> IdType {
        self.paged_ids.as_ref().map_or(self.ids.get_id_type(), |ids| ids.id_type)
    }

    /// Returns the primary record of row `row_index` of this segment.
    pub fn get_record(&self, row_index: usize) -> Extent {
        self.list_records(row_index).next().expect("every row has a record")
    }

    /// Returns all records of row `row_index` of this segment, the primary one first.
    pub fn list_records(&self, row_index: usize) -> impl Iterator<Item = Extent> {
        let (unit_count, addresses) = self.locations.get(row_index);
        addresses.iter().map(move |&address| self.space.get_extent(address, unit_count))
    }

    /// Returns the address and unit count of the storage block that holds the primary record at `address`.
    pub(crate) fn find_storage_block(&self, address: u32) -> Option<[u32; 2]> {
        let end = self.storage_blocks.partition_point(|block| block[0] <= address);
        self.storage_blocks[..end].last().copied()
    }

    /// Returns the pages of [`PageStage::Filter`](super::PageStage::Filter) for `filter`.
    pub(crate) fn list_filter_pages(&self, filter: &Filter) -> Vec<Extent> {
        let key_pages =
            self.list_key_pages(filter).flat_map(|(_, pages, indexes)| pages.plan_reads(&indexes));
        self.list_large_columns(filter)
            .map(|(_, extent)| extent)
            .chain(key_pages)
            .chain(self.list_terms_pages(filter))
            .collect()
    }

    /// Returns each field that has pages of sorted keys, with the indexes of those that `filter` needs.
    pub(super) fn list_key_pages<'a>(
        &'a self,
        filter: &'a Filter,
    ) -> impl Iterator<Item = (&'a str, &'a PageList, BTreeSet<usize>)> {
        let id_pages = self.get_paged_ids().map(|(ids, pages)| {
            let conditions = filter.list_conditions().into_iter().filter_map(Filter::to_id_condition);
            (
                ID_FIELD,
                pages,
                conditions.flat_map(|condition| ids.list_condition_pages(pages, &condition)).collect(),
            )
        });
        id_pages.into_iter().chain(self.sections.list_on_demand(SectionKind::Dictionary).map(
            |(field, pages)| {
                let keys =
                    filter.list_conditions().into_iter().flat_map(|node| node.list_operand_keys(field));
                (field, pages, keys.map(|key| pages.find_page(key)).collect())
            },
        ))
    }

    /// Returns the name and the page of each column that `filter` tests and that is loaded on demand.
    pub(super) fn list_large_columns<'a>(
        &'a self,
        filter: &'a Filter,
    ) -> impl Iterator<Item = (&'a str, Extent)> {
        let names = LazyCell::new(|| filter.list_column_names());
        let columns = self.sections.list_on_demand(SectionKind::Column);
        columns.filter(move |(name, _)| names.contains(name)).map(|(name, pages)| (name, pages.get_extent(0)))
    }

    /// Returns the bytes that the decoded segment occupies.
    pub fn get_memory_bytes(&self) -> usize {
        let group_bytes = self.origin.get_memory_bytes()
            + self.groups.get_memory_bytes()
            + self.group_offsets.get_memory_bytes();
        let row_bytes = self.codes.get_memory_bytes()
            + self.exits.entries.get_memory_bytes()
            + self.ids.get_memory_bytes()
            + self.paged_ids.as_ref().map_or(0, |ids| ids.get_memory_bytes());
        let location_bytes = self.locations.get_memory_bytes() + self.storage_blocks.get_memory_bytes();
        size_of::<Self>() + group_bytes + row_bytes + location_bytes + self.sections.get_memory_bytes()
    }
}
