//! The pages of the text indexes of a segment, and their writer. See `journal/text-indexes.md`.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use std::borrow::Cow;
use std::ops::Range;

use pagevec_text::{AnalyzerOptions, IndexHeader, PatternMatcher, TextIndex, build_index};
use pagevec_vector::PodVec;
use serde::{Deserialize, Serialize};

use super::frame::{FrameKind, FrameReader, HEADER_BYTES, begin_frame, decode_page, encode_page};
use super::section::Residency;
use super::section_writer::SectionWriter;
use super::{
    Extent, FormatError, PageList, SectionDirectory, SectionKind, are_valid_offsets, get_offset_range,
};
use crate::rows::{Key, KeyArray, RowMask};
use crate::{Attributes, TextIndexes, Value};

/// The bytes of an index's body in each frame but the last.
const POSTINGS_FRAME_BYTES: usize = 16 << 10;
/// A body up to this size is in the page of its terms, which saves a read round.
const MAX_INLINE_BODY_BYTES: usize = 64 << 10;
/// A page of strings ends with the row that brings it to this size.
const STRING_PAGE_BYTES: usize = 512 << 10;

#[derive(Serialize, Deserialize)]
struct StoredTerms {
    header: IndexHeader,
    /// Empty if the segment has a section of postings.
    #[serde(with = "serde_bytes")]
    body: Vec<u8>,
}

/// The term dictionary and the row lengths of an inverted index.
#[derive(Debug)]
pub struct TermsPage {
    pub(super) extent: Extent,
    pub(super) index: TextIndex,
    pub(super) inline_body: Vec<u8>,
}

/// Consecutive frames of the body of an inverted index.
#[derive(Debug)]
pub struct PostingsPage {
    pub(super) extent: Extent,
    bytes: Vec<u8>,
}

/// The strings of consecutive rows.
#[derive(Debug, Serialize, Deserialize)]
pub struct StringsPage {
    /// The row of each string.
    rows: PodVec<u32>,
    /// The strings as ranges of `text`.
    offsets: PodVec<u32>,
    text: String,
}

#[derive(Debug)]
pub enum TextPage {
    Terms(TermsPage),
    Postings(PostingsPage),
    Strings(StringsPage),
}

impl TextPage {
    pub(super) const FRAME_KINDS: [FrameKind; 3] =
        [FrameKind::Terms, FrameKind::Postings, FrameKind::Strings];

    /// `kind` is the one of [`Self::FRAME_KINDS`] that the first frame has.
    pub(super) fn decode(kind: FrameKind, extent: &Extent, bytes: &[u8]) -> Result<Self, FormatError> {
        match kind {
            FrameKind::Terms => {
                let StoredTerms { header, body } = decode_page(kind, extent, bytes)?;
                let index =
                    TextIndex::open(header).map_err(|error| FormatError::new(extent, error.to_string()))?;
                Ok(Self::Terms(TermsPage { extent: *extent, index, inline_body: body }))
            }
            FrameKind::Postings => {
                let mut frames = FrameReader::new(extent, bytes);
                let mut body = Vec::with_capacity(bytes.len());
                for _ in 0..bytes.len().div_ceil(HEADER_BYTES + POSTINGS_FRAME_BYTES) {
                    body.extend_from_slice(frames.read_next(kind)?.payload);
                }
                Ok(Self::Postings(PostingsPage { extent: *extent, bytes: body }))
            }
            _ => {
                let page: StringsPage = decode_page(kind, extent, bytes)?;
                FormatError::ensure(page.is_well_formed(), extent, "the strings are malformed")?;
                Ok(Self::Strings(page))
            }
        }
    }

    pub(super) fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Terms(page) => page.index.get_memory_bytes() + page.inline_body.len(),
                Self::Postings(page) => page.bytes.capacity(),
                Self::Strings(page) => page.measure_bytes(),
            }
    }
}

impl PostingsPage {
    /// Returns the frames of `section` that hold `range` of the body.
    pub(super) fn locate_range(section: &Extent, range: Range<usize>) -> Extent {
        let get_frame_offset = |index: usize| (index * (HEADER_BYTES + POSTINGS_FRAME_BYTES)) as u64;
        let start = get_frame_offset(range.start / POSTINGS_FRAME_BYTES);
        let end = get_frame_offset(range.end.div_ceil(POSTINGS_FRAME_BYTES)).min(section.length);
        Extent { offset: section.offset + start, length: end.saturating_sub(start), ..*section }
    }

    /// Returns `range` of the body that `section` holds, if this page has it.
    pub(super) fn find_range(&self, section: &Extent, range: Range<usize>) -> Option<&[u8]> {
        let offset = section.contains(&self.extent).then(|| self.extent.offset - section.offset)?;
        let start = offset as usize / (HEADER_BYTES + POSTINGS_FRAME_BYTES) * POSTINGS_FRAME_BYTES;
        self.bytes.get(range.start.checked_sub(start)?..range.end - start)
    }
}

impl StringsPage {
    fn new() -> Self {
        Self { rows: PodVec::default(), offsets: PodVec(vec![0]), text: String::new() }
    }

    fn measure_bytes(&self) -> usize {
        self.text.len() + size_of_val(&self.rows[..]) + size_of_val(&self.offsets[..])
    }

    fn is_well_formed(&self) -> bool {
        are_valid_offsets(&self.offsets, self.text.len())
            && self.offsets.len() == self.rows.len() + 1
            && self.offsets.iter().all(|&offset| self.text.is_char_boundary(offset as usize))
    }

    /// Adds the rows of `candidates` with a string that matches `pattern` to `matches`, and removes each tested row from
    /// `candidates`. Returns false if `should_pause`, which gets the size of each tested row, has ended it early.
    pub(super) fn match_rows(
        &self,
        pattern: &mut PatternMatcher<'_>,
        candidates: &mut RowMask,
        matches: &mut RowMask,
        should_pause: &mut impl FnMut(usize) -> bool,
    ) -> bool {
        let mut row_bytes = 0;
        for (index, &row) in self.rows.iter().enumerate() {
            if !candidates.contains_row(row as usize) {
                continue;
            }
            let text = &self.text[get_offset_range(&self.offsets, index)];
            if pattern.matches_string(text) {
                matches.insert_row(row as usize);
            }
            row_bytes += text.len() + 1;
            if self.rows.get(index + 1) != Some(&row) {
                candidates.set_row(row as usize, false);
                if should_pause(std::mem::take(&mut row_bytes)) {
                    return false;
                }
            }
        }
        true
    }
}

/// A section as unsealed frames. It has none if no row has a string.
pub(super) struct TextSection {
    kind: SectionKind,
    field: String,
    frames: Vec<Vec<u8>>,
    /// The first row of each frame of strings but the first.
    separators: Vec<Key<'static>>,
}

/// Returns the field of the sections with the inverted index of the attribute `name`. It differs for each revision, so
/// that the directory shows which one a segment has. No attribute's name starts with `$`.
pub(super) fn format_index_field(name: &str, options: AnalyzerOptions) -> Cow<'_, str> {
    if options.revision == 0 { name.into() } else { format!("${}:{name}", options.revision).into() }
}

/// Builds `indexes` for the `rows` of one segment.
pub(super) fn encode_text_sections<'a>(
    indexes: &TextIndexes,
    rows: impl Iterator<Item = &'a Attributes> + Clone,
) -> Vec<TextSection> {
    let mut sections = Vec::new();
    for (name, index_set) in indexes {
        let row_strings = rows.clone().map(|row| row.get(name).into_iter().flat_map(Value::list_strings));
        if index_set.has_strings {
            sections.push(encode_strings(name, row_strings.clone()));
        }
        let Some(options) = index_set.tokens else { continue };
        let mut push_section = |kind, frames| {
            let field = format_index_field(name, options).into_owned();
            sections.push(TextSection { kind, field, frames, separators: Vec::new() });
        };
        if row_strings.clone().flatten().next().is_none() {
            push_section(SectionKind::Terms, Vec::new());
            continue;
        }
        let (header, mut body) = build_index(options, row_strings);
        if body.len() > MAX_INLINE_BODY_BYTES {
            push_section(SectionKind::Postings, encode_postings(&std::mem::take(&mut body)));
        }
        let capacity = header.measure_bytes() + body.len();
        push_section(
            SectionKind::Terms,
            vec![encode_page(FrameKind::Terms, &StoredTerms { header, body }, capacity)],
        );
    }
    sections
}

fn encode_postings(body: &[u8]) -> Vec<Vec<u8>> {
    let encode_frame = |payload: &[u8]| {
        let mut frame = Vec::with_capacity(HEADER_BYTES + payload.len());
        begin_frame(FrameKind::Postings, &mut frame);
        frame.extend_from_slice(payload);
        frame
    };
    body.chunks(POSTINGS_FRAME_BYTES).map(encode_frame).collect()
}

fn encode_strings<'a>(
    name: &str,
    row_strings: impl Iterator<Item = impl Iterator<Item = &'a str>>,
) -> TextSection {
    let mut strings =
        row_strings.zip(0..).flat_map(|(strings, row)| strings.map(move |text| (row, text))).peekable();
    let mut frames = Vec::new();
    let mut separators = Vec::new();
    let mut page = StringsPage::new();
    while let Some((row, text)) = strings.next() {
        page.text.push_str(text);
        page.rows.push(row);
        page.offsets.push(page.text.len() as u32);
        let next_row = strings.peek().map(|&(next_row, _)| next_row);
        if next_row.is_none_or(|next_row| next_row > row && page.measure_bytes() >= STRING_PAGE_BYTES) {
            frames.push(encode_page(FrameKind::Strings, &page, page.measure_bytes()));
            separators.extend(next_row.map(|next_row| Key::Number(next_row.into())));
            page = StringsPage::new();
        }
    }
    TextSection { kind: SectionKind::Strings, field: name.to_owned(), frames, separators }
}

impl SectionWriter {
    pub(super) fn write_text_sections(
        &mut self,
        directory: &mut SectionDirectory,
        sections: Vec<TextSection>,
    ) {
        for TextSection { kind, field, frames, separators } in sections {
            let residency = if frames.is_empty() {
                Residency::Empty
            } else if kind == SectionKind::Postings {
                // Its frames have equal lengths, so the directory needs only their union.
                let pages = PageList::new(&self.append_frames(frames));
                PageList::new(&[pages.join_extents(0..pages.count_pages())]).into()
            } else {
                let extents = frames.into_iter().flat_map(|frame| self.append_frames(vec![frame]));
                let mut pages = PageList::new(&Vec::from_iter(extents));
                pages.separators = (!separators.is_empty()).then(|| KeyArray::new(&separators).into());
                pages.into()
            };
            directory.insert_section(kind, &field, residency);
        }
    }
}
