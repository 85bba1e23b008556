//! Runs and log objects in memory, of which one frame can be replaced with a valid checksum.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use pagevec_catalog::parse_artifact_id;
use pagevec_index::build::LayoutOptions;
use pagevec_index::*;
use parking_lot::Mutex;

use crate::samples::{DIMENSION, TABLES, list_filters, read_bucket};

/// The length, the checksum, the version and the kind: see `docs/internals/format.md`.
const HEADER_BYTES: usize = 10;
pub const PRIMARY_RECORD_KIND: u8 = 1;
const RUN_TOP_KIND: u8 = 5;
const LOG_INDEX_KIND: u8 = 6;
const FIXTURE_DIMENSIONS: [(&str, usize); 3] = [("integers", 16), ("strings", 12), ("uuids", 5)];

/// Artifacts of this build with every kind of page, and those of format 1 that have one part.
pub static ARTIFACTS: LazyLock<Vec<Artifact>> = LazyLock::new(|| {
    let mut artifacts = Vec::new();
    for (index, (_, rows)) in TABLES.iter().enumerate() {
        artifacts.extend([write_sample_run(rows, index > 0), write_sample_log(rows)]);
    }
    for (path, bytes) in read_bucket(1) {
        let namespace = FIXTURE_DIMENSIONS.iter().find(|(name, _)| path.contains(&format!("/n-{name}/")));
        if let (Some(id), Some(&(_, dimension)), true) =
            (parse_artifact_id(&path), namespace, path.ends_with("-0"))
        {
            artifacts.extend(Artifact::from_part(id, bytes, dimension));
        }
    }
    artifacts
});

/// Moves every column, dictionary and long id out of the segments.
pub fn create_paged_options() -> RunOptions {
    let key_pages = KeyPageOptions {
        max_id_bytes_per_row: 0,
        max_dictionary_bytes_per_row: 0,
        page_bytes: 256,
        id_hash_bit_count: 8,
    };
    RunOptions { max_inline_column_bytes: 0, key_pages, ..Default::default() }
}

fn write_sample_run(rows: &RowBatch, has_separate_pages: bool) -> Artifact {
    let mut options = if has_separate_pages { create_paged_options() } else { RunOptions::default() };
    options.layout = LayoutOptions { segment_row_count: 48, group_row_count: 16, ..Default::default() };
    options.basis =
        has_separate_pages.then(|| Arc::new(Basis::train(&rows.vectors, DIMENSION, Metric::Cosine)));
    let part = Mutex::new(Vec::new());
    write_run(1, rows, Metric::Cosine, &options, &|_, bytes| *part.lock() = bytes);
    Artifact::from_part(1, part.into_inner(), DIMENSION).expect("the run has one part")
}

fn write_sample_log(rows: &RowBatch) -> Artifact {
    let (mut upserts, mut patch) = (rows.clone(), Patch::default());
    upserts.retain_rows(|index| index < 20);
    patch.set_attribute("level", Some(Value::Int(3)));
    patch.set_attribute("tags", None);
    let edits = LogEdits {
        deletes: rows.ids[20..32].iter().map(|id| id.to_digest().unwrap_or(id.clone())).collect(),
        matched_delete_count: 2,
        patches: PatchGroup::from_rows(rows.ids[32..36].iter().map(|id| (id.clone(), patch.clone()))),
    };
    Artifact::from_part(
        2,
        write_log(2, &upserts, edits, Metric::Cosine, &[1, 4], &Default::default()).0,
        DIMENSION,
    )
    .expect("the log is valid")
}

/// An artifact of one part.
pub struct Artifact {
    bytes: Bytes,
    /// The kind of each frame.
    pub frames: BTreeMap<Extent, u8>,
    /// The top of a run, or the index section of a log object.
    pub root: Extent,
    pub is_log: bool,
    pub dimension: usize,
    pub filters: Vec<Filter>,
}

impl Artifact {
    /// Returns `None` if `bytes` are neither a whole run nor a log object.
    fn from_part(artifact_id: u128, bytes: Vec<u8>, dimension: usize) -> Option<Self> {
        let (bytes, mut frames, mut offset) = (Bytes::from(bytes), BTreeMap::new(), 0);
        let end = measure_complete_frames(&bytes);
        while offset < end {
            let length = u32::from_le_bytes(*bytes[offset..].first_chunk()?);
            let extent = Extent { artifact_id, part: 0, offset: offset as u64, length: length.into() };
            frames.insert(extent, bytes[offset + HEADER_BYTES - 1]);
            offset += length as usize;
        }
        let find_frame =
            |expected| frames.iter().find(|(_, kind)| **kind == expected).map(|(extent, _)| *extent);
        let top = find_frame(RUN_TOP_KIND).map(|top| Extent { length: end as u64 - top.offset, ..top });
        let root = top.or(find_frame(LOG_INDEX_KIND))?;
        let mut rows = RowBatch::new(dimension);
        for (record, _) in frames.iter().filter(|(_, kind)| **kind == PRIMARY_RECORD_KIND) {
            rows.append(
                decode_rows(record, &slice_part(&bytes, record), dimension).expect("a record is valid").1,
            );
        }
        let filters = list_filters(&rows);
        Some(Self { bytes, frames, root, is_log: top.is_none(), dimension, filters })
    }

    pub fn get_payload(&self, frame: &Extent) -> Vec<u8> {
        slice_part(&self.bytes, frame)[HEADER_BYTES..].to_vec()
    }
}

/// As a store does, returns only the bytes that exist.
fn slice_part(part: &Bytes, extent: &Extent) -> Bytes {
    let length = part.len() as u64;
    part.slice(extent.offset.min(length) as usize..extent.get_end().min(length) as usize)
}

/// An artifact whose `frame` holds `payload`.
pub struct AlteredArtifact<'a> {
    pub original: &'a Artifact,
    pub frame: Extent,
    pub payload: &'a [u8],
}

impl AlteredArtifact<'_> {
    /// Reads a range, in which the payload is cut or padded to the length of the original.
    pub fn read_range(&self, extent: &Extent) -> Bytes {
        self.replace_frame(extent, self.frame.length as usize)
    }

    /// Reads a page, whose length follows that of the payload.
    pub fn read_page(&self, extent: &Extent) -> (Extent, Bytes) {
        let bytes = self.replace_frame(extent, HEADER_BYTES + self.payload.len());
        (Extent { length: bytes.len() as u64, ..*extent }, bytes)
    }

    fn replace_frame(&self, extent: &Extent, frame_bytes: usize) -> Bytes {
        let part = &self.original.bytes;
        if !extent.contains(&self.frame) {
            return slice_part(part, extent);
        }
        let mut output = part[extent.offset as usize..self.frame.offset as usize].to_vec();
        for (frame, _) in
            self.original.frames.range(self.frame..).take_while(|(frame, _)| extent.contains(frame))
        {
            let mut bytes = slice_part(part, frame).to_vec();
            if *frame == self.frame {
                bytes.splice(HEADER_BYTES.., self.payload.iter().copied());
                bytes.resize(frame_bytes, 0);
            }
            let offset = extent.offset + output.len() as u64;
            seal_frame(&Extent { offset, length: bytes.len() as u64, ..*frame }, &mut bytes);
            output.append(&mut bytes);
        }
        output.into()
    }
}
