//! The directory of a top layer or of a segment: which sections it has, and where their pages are.
//!
//! The names of fields and variants are the stored format: see `docs/internals/format.md`.

use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use pagevec_vector::PodVec;
use serde::{Deserialize, Serialize};

use super::frame::{FrameKind, HEADER_BYTES, decode_page, decode_pages};
use super::text_pages::TextPage;
use super::{Extent, FormatError, OverlayPage, SortedKeyPage};
use crate::AttributeColumn;
use crate::rows::KeyArray;

/// What a section holds. A kind that does not belong to a field has the field `""`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum SectionKind {
    /// Of a run: every record that a query can read, with one page per part.
    Records,
    /// Of a run with copies: exactly one record per row, with one page per part.
    SequentialCopy,
    /// Of a run: its [`Basis`](super::Basis).
    Basis,
    /// Of a run: the adjacent slices of one field's key index.
    KeyIndex,
    /// Of a segment: the [`AttributeColumn`] of one attribute.
    Column,
    /// Of a segment: the sorted values of a column that does not include them.
    Dictionary,
    /// Of a segment: its sorted ids, if they are long.
    Ids,
    /// Of a segment: the term dictionary and the row lengths of one attribute's inverted index.
    Terms,
    /// Of a segment: the postings and positions of that index, unless its terms include them.
    Postings,
    /// Of a segment: the strings of one attribute, for patterns.
    Strings,
}

/// A decoded page of a segment's section.
#[derive(Debug, Serialize, Deserialize)]
pub enum SectionPage {
    Column(Box<AttributeColumn>),
    SortedKeys(Vec<SortedKeyPage>),
    /// The manifest lists these pages, because they are written after the run.
    Overlay(Box<OverlayPage>),
    /// Never resident.
    #[serde(skip)]
    Text(Box<TextPage>),
}

impl SectionPage {
    /// Verifies and decodes an extent that [`PageLister::list_pages`](super::PageLister::list_pages) returns.
    pub fn decode(extent: &Extent, bytes: Bytes) -> Result<Self, FormatError> {
        let has_kind = |kind: FrameKind| bytes.get(HEADER_BYTES - 1) == Some(&(kind as u8));
        if has_kind(FrameKind::Overlay) {
            return OverlayPage::decode(extent, bytes).map(|page| Self::Overlay(page.into()));
        }
        if let Some(kind) = TextPage::FRAME_KINDS.into_iter().find(|&kind| has_kind(kind)) {
            return TextPage::decode(kind, extent, &bytes).map(|page| Self::Text(page.into()));
        }
        if !has_kind(FrameKind::SortedKeys) {
            return decode_page(FrameKind::Column, extent, &bytes).map(Self::Column);
        }
        let pages = decode_pages(FrameKind::SortedKeys, extent, &bytes)?;
        FormatError::ensure(
            pages.iter().all(SortedKeyPage::is_well_formed),
            extent,
            "the keys are malformed",
        )?;
        Ok(Self::SortedKeys(pages))
    }

    pub fn get_memory_bytes(&self) -> usize {
        match self {
            Self::Column(column) => column.get_memory_bytes(),
            Self::Overlay(page) => page.get_memory_bytes(),
            Self::Text(page) => page.get_memory_bytes(),
            Self::SortedKeys(pages) => pages.iter().map(SortedKeyPage::get_memory_bytes).sum(),
        }
    }

    pub(super) fn get_column(&self) -> Option<&AttributeColumn> {
        if let Self::Column(column) = self { Some(column) } else { None }
    }

    pub(super) fn get_overlay(&self) -> Option<&OverlayPage> {
        if let Self::Overlay(page) = self { Some(page) } else { None }
    }

    pub(super) fn get_text(&self) -> Option<&TextPage> {
        if let Self::Text(page) = self { Some(page) } else { None }
    }

    pub(super) fn get_key_pages(&self) -> &[SortedKeyPage] {
        if let Self::SortedKeys(pages) = self { pages } else { &[] }
    }
}

/// An [`Extent`] without its artifact.
#[derive(Clone, Copy, Debug, Pod, Zeroable)]
#[repr(C)]
struct PageLocation {
    offset: u64,
    part: u32,
    length: u32,
}

/// The pages of a section that is loaded on demand. There is at least one.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct PageList {
    #[serde(skip)]
    artifact_id: u128,
    locations: PodVec<PageLocation>,
    /// For each page of sorted keys but the first, a key that is above all earlier keys and at most the page's first.
    /// The keys of pages of strings are their row indexes.
    pub(super) separators: Option<Box<KeyArray>>,
}

impl PageList {
    /// `extents` are in one artifact.
    pub fn new(extents: &[Extent]) -> Self {
        let locations = extents.iter().map(|&Extent { part, offset, length, .. }| PageLocation {
            offset,
            part,
            // No frame or part is longer, so a read of such a page fails its checksum.
            length: length.try_into().unwrap_or(u32::MAX),
        });
        let artifact_id = extents.first().map_or(0, |extent| extent.artifact_id);
        Self { artifact_id, locations: locations.collect(), separators: None }
    }

    pub fn count_pages(&self) -> usize {
        self.locations.len()
    }

    pub fn get_extent(&self, page_index: usize) -> Extent {
        let PageLocation { offset, part, length } = self.locations[page_index];
        Extent { artifact_id: self.artifact_id, part, offset, length: length.into() }
    }

    pub fn list_extents(&self) -> impl Iterator<Item = Extent> {
        (0..self.count_pages()).map(|page_index| self.get_extent(page_index))
    }

    /// Returns one extent that covers `page_indexes`, which are adjacent in one part and not empty.
    pub fn join_extents(&self, page_indexes: std::ops::Range<usize>) -> Extent {
        let first = self.get_extent(page_indexes.start);
        Extent {
            length: self.get_extent(page_indexes.end - 1).get_end().saturating_sub(first.offset),
            ..first
        }
    }

    fn is_well_formed(&self, kind: SectionKind) -> bool {
        match (kind, &self.separators) {
            (_, Some(keys)) => keys.is_well_formed() && keys.len() + 1 == self.count_pages(),
            (SectionKind::Dictionary | SectionKind::Ids, None) => false,
            (SectionKind::Strings, None) => self.count_pages() == 1,
            (_, None) => self.count_pages() > 0,
        }
    }

    fn get_memory_bytes(&self) -> usize {
        let separator_bytes =
            self.separators.as_ref().map(|keys| size_of::<KeyArray>() + keys.get_memory_bytes());
        size_of::<Self>() + self.locations.get_memory_bytes() + separator_bytes.unwrap_or(0)
    }
}

/// When the content of a section is in memory.
#[derive(Debug, Serialize, Deserialize)]
pub(super) enum Residency {
    /// It is stored in the directory, and so is in memory whenever its segment is.
    Resident(SectionPage),
    /// Each operation loads the pages that it needs.
    OnDemand(Box<PageList>),
    /// It has no content. Its presence shows that the segment was written with a text index.
    Empty,
}

impl From<PageList> for Residency {
    fn from(pages: PageList) -> Self {
        Self::OnDemand(pages.into())
    }
}

#[derive(Debug, Serialize, Deserialize)]
struct Section {
    kind: SectionKind,
    field: Box<str>,
    residency: Residency,
}

impl Section {
    fn get_key(&self) -> (SectionKind, &str) {
        (self.kind, &self.field)
    }

    fn get_pages(&self) -> Option<&PageList> {
        if let Residency::OnDemand(pages) = &self.residency { Some(pages) } else { None }
    }
}

/// Sections by their kind and field.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(crate) struct SectionDirectory {
    /// Sorted by [`Section::get_key`].
    sections: Vec<Section>,
}

impl SectionDirectory {
    pub(super) fn insert_section(&mut self, kind: SectionKind, field: &str, residency: impl Into<Residency>) {
        let index = self.sections.partition_point(|section| section.get_key() < (kind, field));
        self.sections.insert(index, Section { kind, field: field.into(), residency: residency.into() });
    }

    pub(super) fn insert_resident_column(&mut self, column: AttributeColumn) {
        let name = column.get_name().to_owned();
        self.insert_section(
            SectionKind::Column,
            &name,
            Residency::Resident(SectionPage::Column(column.into())),
        );
    }

    /// Checks a directory that was read from `extent`, and whose offsets count from `base_offset`.
    pub(super) fn finish_decoding(&mut self, extent: &Extent, base_offset: u64) -> Result<(), FormatError> {
        self.sections.shrink_to_fit();
        self.sections.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
        for Section { kind, residency, .. } in &mut self.sections {
            let Residency::OnDemand(pages) = residency else { continue };
            FormatError::ensure(pages.is_well_formed(*kind), extent, "a page list is malformed")?;
            pages.artifact_id = extent.artifact_id;
            for location in &mut pages.locations.0 {
                location.offset = location.offset.saturating_add(base_offset);
            }
        }
        Ok(())
    }

    fn find_section(&self, kind: SectionKind, field: &str) -> Option<&Section> {
        let index = self.sections.binary_search_by(|section| section.get_key().cmp(&(kind, field))).ok()?;
        Some(&self.sections[index])
    }

    pub(super) fn has_section(&self, kind: SectionKind, field: &str) -> bool {
        self.find_section(kind, field).is_some()
    }

    /// Returns `None` if there is no such section, or if it is loaded on demand.
    pub fn find_resident_page(&self, kind: SectionKind, field: &str) -> Option<&SectionPage> {
        if let Residency::Resident(page) = &self.find_section(kind, field)?.residency {
            Some(page)
        } else {
            None
        }
    }

    /// Returns `None` if there is no such section, or if it is resident.
    pub fn find_pages(&self, kind: SectionKind, field: &str) -> Option<&PageList> {
        self.find_section(kind, field)?.get_pages()
    }

    /// Returns the field and the pages of each section of `kind` that is loaded on demand.
    pub fn list_on_demand(&self, kind: SectionKind) -> impl Iterator<Item = (&str, &PageList)> {
        let sections = self.sections.iter().filter(move |section| section.kind == kind);
        sections.filter_map(|section| Some((&*section.field, section.get_pages()?)))
    }

    /// Returns the pages of all sections that are loaded on demand.
    pub(super) fn list_extents(&self) -> impl Iterator<Item = Extent> {
        self.sections.iter().filter_map(Section::get_pages).flat_map(PageList::list_extents)
    }

    pub(super) fn list_resident_pages(&self) -> impl Iterator<Item = &SectionPage> {
        self.sections.iter().filter_map(|section| match &section.residency {
            Residency::Resident(page) => Some(page),
            Residency::OnDemand(_) | Residency::Empty => None,
        })
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        let measure_content = |section: &Section| match &section.residency {
            Residency::Resident(page) => page.get_memory_bytes(),
            Residency::OnDemand(pages) => pages.get_memory_bytes(),
            Residency::Empty => 0,
        };
        self.sections
            .iter()
            .map(|section| size_of::<Section>() + section.field.len() + measure_content(section))
            .sum()
    }
}
