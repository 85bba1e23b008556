//! The uploaded parts of an import.
//!
//! Part `K` is the artifact with the import's epoch and nonce `K`. Its rows are written first and at most once. Its
//! summary follows and marks the part as present.

use std::ops::Range;

use futures::stream::{self, BoxStream, StreamExt};
use pagevec_catalog::make_artifact_id;
use pagevec_error::Result;
use pagevec_index::{Extent, RowId};
use pagevec_serving::Artifacts;
use serde::{Deserialize, Serialize};

pub const ROWS_PART: u32 = 0;
pub const SUMMARY_PART: u32 = 1;
const READ_CONCURRENCY: usize = 32;

/// What planning needs to know about a part without reading its vectors.
///
/// The order of fields is the stored format: see `docs/format.md`.
#[derive(Serialize, Deserialize)]
pub struct PartSummary {
    pub rows: Extent,
    pub ids: Vec<RowId>,
}

pub async fn read_summary(artifacts: &Artifacts, import_id: u64, part_index: u32) -> Result<PartSummary> {
    artifacts.read_sealed(make_artifact_id(import_id, part_index.into()), SUMMARY_PART).await
}

/// Streams the summaries of `part_indexes` in order.
pub fn read_summaries(
    artifacts: &Artifacts,
    import_id: u64,
    part_indexes: Range<u32>,
) -> BoxStream<'_, Result<PartSummary>> {
    let reads = stream::iter(part_indexes).map(move |index| read_summary(artifacts, import_id, index));
    reads.buffered(READ_CONCURRENCY).boxed()
}
