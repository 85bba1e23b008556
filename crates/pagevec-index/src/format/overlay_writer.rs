//! Packs the changes of many runs into the [`OverlayPage`]s of one object.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_vector::PodVec;
use rustc_hash::FxHashMap;

use super::frame::FrameKind;
use super::overlay::{OverlayColumn, decode_value, encode_row};
use super::section_writer::SectionWriter;
use super::{AttributeChange, Extent, FormatError, OverlayPage};
use crate::rows::PackedIntegers;
use crate::{AttributeColumn, Attributes};

/// Returns the bytes that an entry adds to a page. It has `new_value` if it is the first one with its value.
pub(super) fn estimate_page_bytes(new_value: Option<&[u8]>) -> u64 {
    const ENTRY_BYTES: usize = 4;
    /// Its offset and its code.
    const VALUE_BYTES: usize = 6;
    // A value is stored once exactly, and once as a key.
    (ENTRY_BYTES + new_value.map_or(0, |bytes| VALUE_BYTES + 2 * bytes.len())) as u64
}

#[derive(Default)]
struct ColumnBuilder<'a> {
    rows: Vec<u64>,
    value_indexes: Vec<u64>,
    values: Vec<&'a [u8]>,
    indexes_by_value: FxHashMap<&'a [u8], u64>,
}

impl ColumnBuilder<'_> {
    fn build_column(self, name: &str, is_filterable: bool) -> Result<OverlayColumn, FormatError> {
        let mut value_offsets = vec![0];
        let mut value_bytes = Vec::new();
        let mut key_rows = Vec::new();
        for bytes in self.values {
            value_bytes.extend_from_slice(bytes);
            value_offsets.push(u32::try_from(value_bytes.len()).expect("a page is shorter than 4 GiB"));
            let value = decode_value(&Extent::default(), bytes)?.filter(|_| is_filterable);
            key_rows.push(Attributes::from_iter(value.map(|value| (name, value))));
        }
        Ok(OverlayColumn {
            name: name.to_owned(),
            rows: PackedIntegers::new(&self.rows),
            value_indexes: PackedIntegers::new(&self.value_indexes),
            value_offsets: PodVec(value_offsets),
            value_bytes: PodVec(value_bytes),
            keys: AttributeColumn::build_all(&key_rows).pop(),
        })
    }
}

/// Encodes part 0 of an overlay artifact.
pub struct OverlayWriter<'a> {
    unfilterable_names: &'a BTreeSet<String>,
    writer: SectionWriter,
    finished_pages: Vec<Extent>,
    /// The content of the current page.
    run_ids: Vec<u128>,
    columns: BTreeMap<&'a str, ColumnBuilder<'a>>,
    page_bytes: u64,
}

impl<'a> OverlayWriter<'a> {
    pub fn new(artifact_id: u128, unfilterable_names: &'a BTreeSet<String>) -> Self {
        Self {
            unfilterable_names,
            writer: SectionWriter::new(artifact_id, usize::MAX, 0, Vec::new()),
            finished_pages: Vec::new(),
            run_ids: Vec::new(),
            columns: BTreeMap::new(),
            page_bytes: 0,
        }
    }

    /// Returns the index of the page that takes the next change.
    pub fn get_page_index(&self) -> usize {
        self.finished_pages.len()
    }

    /// Returns the estimated bytes that `change` adds. The changes of each attribute must strictly ascend by `run_id`
    /// and then by position.
    pub fn append_change(&mut self, run_id: u128, change: AttributeChange<'a>) -> u64 {
        if self.run_ids.last() != Some(&run_id) {
            assert!(self.run_ids.last() < Some(&run_id), "run_id {run_id:032x} is out of order");
            self.run_ids.push(run_id);
        }
        let column = self.columns.entry(change.name).or_default();
        let row = encode_row(self.run_ids.len() - 1, change.position);
        assert!(column.rows.last() < Some(&row), "position {} is out of order", change.position);
        let new_index = column.values.len() as u64;
        let value_index = *column.indexes_by_value.entry(change.value_bytes).or_insert(new_index);
        let new_value = (value_index == new_index).then_some(change.value_bytes);
        column.rows.push(row);
        column.value_indexes.push(value_index);
        column.values.extend(new_value);
        let added_bytes = estimate_page_bytes(new_value);
        self.page_bytes += added_bytes;
        added_bytes
    }

    /// Ends the current page if it has more than `min_bytes`.
    pub fn finish_page_above(&mut self, min_bytes: u64) -> Result<(), FormatError> {
        if self.page_bytes <= min_bytes {
            return Ok(());
        }
        let columns = (std::mem::take(&mut self.columns).into_iter())
            .map(|(name, column)| column.build_column(name, !self.unfilterable_names.contains(name)))
            .collect::<Result<_, _>>()?;
        let page =
            OverlayPage { extent: Extent::default(), run_ids: std::mem::take(&mut self.run_ids), columns };
        self.finished_pages.push(self.writer.append_page(FrameKind::Overlay, &page, page.get_memory_bytes()));
        self.page_bytes = 0;
        Ok(())
    }

    /// Returns the object, and the extent of each page.
    pub fn finish_object(mut self) -> Result<(Vec<u8>, Vec<Extent>), FormatError> {
        self.finish_page_above(0)?;
        self.writer.finish_part();
        let (_, bytes) = self.writer.finished_parts.swap_remove(0);
        Ok((bytes, self.finished_pages))
    }
}
