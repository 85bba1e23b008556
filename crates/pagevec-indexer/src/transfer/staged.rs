//! The uploaded parts of an import.
//!
//! Part `K` is the artifact with the import's epoch and nonce `K`. Its rows are written first. Its summary follows once
//! the import's schema covers them, and marks the part as present. Only rows that it can never cover are replaced.

use std::ops::Range;

use bytes::{Bytes, BytesMut};
use futures::future::try_join_all;
use futures::stream::{self, BoxStream, StreamExt, TryStreamExt};
use pagevec_catalog::{ArtifactId, make_artifact_id};
use pagevec_error::Result;
use pagevec_index::{ContentDigest, Extent, RowBatch, RowId, Schema};
use pagevec_serving::Artifacts;
pub use pagevec_serving::state::{ROWS_PART, SUMMARY_PART};
use pagevec_storage::measure_sealed_length;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::building::source::{MAX_EXTENT_MEMORY_BYTES, decode_section, encode_section};

const MAX_READ_CONCURRENCY: u64 = 32;
/// The decoded ids of one group of reads or one request to the query nodes, unless a single part has more.
pub const MAX_ID_BATCH_BYTES: u64 = 32 << 20;

/// Consecutive rows of a part, which are decoded together. The names of fields are the stored format.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PartSection {
    pub rows: Extent,
    pub row_count: u32,
    pub memory_bytes: u64,
}

impl PartSection {
    fn new(rows: Extent, batch: &RowBatch) -> Self {
        Self { rows, row_count: batch.len() as u32, memory_bytes: batch.get_memory_bytes() as u64 }
    }
}

/// What planning needs to know about a part without reading its vectors.
///
/// The names of fields are the stored format: see `docs/internals/format.md`.
#[derive(Default, Serialize, Deserialize)]
pub struct PartSummary {
    pub rows: Extent,
    pub ids: Vec<RowId>,
    /// If it is empty, `rows` is one section.
    #[serde(default)]
    pub sections: Vec<PartSection>,
    /// The XXH3-128 of [`RowBatch::encode`] of all rows. `None` if it is unknown.
    #[serde(default)]
    pub digest: Option<u128>,
    /// Absent before format 7.
    #[serde(default)]
    pub content_digest: Option<ContentDigest>,
}

/// Encodes `rows` for storage at `key`, which is [`ROWS_PART`] of `artifact_id`.
pub fn encode_part(artifact_id: ArtifactId, key: &str, rows: RowBatch) -> (Bytes, PartSummary) {
    let locate = |offset: usize, length: usize| Extent {
        artifact_id,
        part: ROWS_PART,
        offset: offset as u64,
        length: length as u64,
    };
    let digest = Some(xxh3_128(&rows.encode()));
    let content_digest = Some(ContentDigest::from_rows(&rows));
    let (mut bytes, mut ids, mut sections) = (BytesMut::new(), Vec::new(), Vec::new());
    for batch in rows.split_by_bytes(MAX_EXTENT_MEMORY_BYTES as usize) {
        let section = encode_section(key, bytes.len() as u64, &batch);
        sections.push(PartSection::new(locate(bytes.len(), section.len()), &batch));
        // The first section is moved, not copied.
        bytes.unsplit(section.into());
        ids.extend(batch.ids);
    }
    let rows = locate(0, bytes.len());
    (bytes.freeze(), PartSummary { rows, ids, sections, digest, content_digest })
}

/// Returns the rows and the sections of the `stored` content of `key`, whose artifact `location` names.
pub fn decode_part(key: &str, stored: &[u8], location: Extent) -> Option<(RowBatch, Vec<PartSection>)> {
    let (mut rows, mut sections, mut offset) = (None::<RowBatch>, Vec::new(), 0);
    while offset < stored.len() {
        let length = measure_sealed_length(&stored[offset..])?;
        let extent = Extent { offset: offset as u64, length: length as u64, ..location };
        let batch: RowBatch = decode_section(key, extent.offset, &stored[offset..][..length]).ok()?;
        sections.push(PartSection::new(extent, &batch));
        match &mut rows {
            Some(rows) => rows.append(batch),
            None => rows = Some(batch),
        }
        offset += length;
    }
    Some((rows?, sections))
}

/// Returns whether `schema` has another type than the conformed `rows`. No extension of `schema` changes that.
pub fn has_type_conflict(rows: &RowBatch, schema: &Schema) -> bool {
    rows.dimension != schema.dimension
        || rows.ids.iter().any(|id| id.get_id_type() != schema.id_type)
        || rows.attributes.iter().flat_map(|attributes| attributes.iter()).any(|(name, value)| {
            schema.attributes.get(name).map(|attribute| attribute.attribute_type).is_some_and(|expected| {
                value.is_array() != expected.is_array
                    || value
                        .get_elements()
                        .iter()
                        .any(|element| element.get_scalar_type() != Some(expected.scalar))
            })
        })
}

/// Returns the summary of the `stored` content of `key`, if it has the rows of `expected`. An earlier format has
/// other bytes and other sections for equal rows.
pub fn match_stored_part(key: &str, stored: &[u8], expected: &PartSummary) -> Option<PartSummary> {
    let ((rows, sections), digest) = (decode_part(key, stored, expected.rows)?, expected.digest);
    let whole = Extent { length: stored.len() as u64, ..expected.rows };
    (digest == Some(xxh3_128(&rows.encode()))).then_some(PartSummary {
        rows: whole,
        ids: rows.ids,
        sections,
        digest,
        content_digest: expected.content_digest,
    })
}

pub async fn read_summary(artifacts: &Artifacts, import_id: u64, part_index: u32) -> Result<PartSummary> {
    let id = make_artifact_id(import_id, part_index.into());
    artifacts.read_object(id, SUMMARY_PART, crate::upgrade::decode_part_summary).await
}

pub fn measure_id_bytes(ids: &[RowId]) -> u64 {
    ids.iter().map(RowId::get_memory_bytes).sum::<usize>() as u64
}

/// Returns how many objects with `id_bytes` of decoded ids are read at once.
pub fn choose_read_concurrency(id_bytes: u64) -> usize {
    (MAX_ID_BATCH_BYTES / id_bytes.max(1)).clamp(1, MAX_READ_CONCURRENCY) as usize
}

/// Streams the summaries of `part_indexes` in order. Their sizes are unknown, so each group of reads sizes the next.
pub fn read_summaries(
    artifacts: &Artifacts,
    import_id: u64,
    part_indexes: Range<u32>,
) -> BoxStream<'_, Result<PartSummary>> {
    let read_group = move |(mut indexes, read_count): (Range<u32>, usize)| async move {
        let reads = indexes.by_ref().take(read_count).map(|index| read_summary(artifacts, import_id, index));
        let summaries = try_join_all(reads).await?;
        let max_bytes = summaries.iter().map(|summary| measure_id_bytes(&summary.ids)).max();
        let next_count = max_bytes.map(|max_bytes| choose_read_concurrency(max_bytes).min(4 * read_count));
        Result::<_>::Ok(next_count.map(|next_count| (stream::iter(summaries).map(Ok), (indexes, next_count))))
    };
    stream::try_unfold((part_indexes, 2), read_group).try_flatten().boxed()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_rows(ids: Range<u64>) -> RowBatch {
        RowBatch {
            dimension: 1,
            vectors: ids.clone().map(|id| id as f32).collect(),
            attributes: ids.clone().map(|_| Default::default()).collect(),
            ids: ids.map(RowId::Integer).collect(),
        }
    }

    #[test]
    fn a_stored_part_matches_equal_rows_in_any_sections() {
        let mut stored = Vec::new();
        for ids in [0..2, 2..3, 3..7] {
            stored.extend(encode_section("key", stored.len() as u64, &create_rows(ids)));
        }
        let match_rows =
            |stored, ids| match_stored_part("key", stored, &encode_part(1, "key", create_rows(ids)).1);
        let summary = match_rows(&stored[..], 0..7).unwrap();
        assert_eq!(Vec::from_iter(summary.sections.iter().map(|section| section.row_count)), [2, 1, 4]);
        assert!(match_rows(&stored[..], 1..8).is_none());
        assert!(match_rows(&stored[..stored.len() - 1], 0..7).is_none());
    }
}
