//! Reads the rows that have unindexed patches, in batches that are bounded by their size with the patches applied.

use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Patch, RowBatch, SelectMatch};
use pagevec_serving::{Artifacts, LoadedVersion, ReadSet, SegmentClient, pack_by_bytes, read_current_rows};

/// The records and the patches of one batch.
pub const MAX_RECORD_BATCH_BYTES: u64 = 4 << 20;
/// A record of small numbers takes up to this many times its length once decoded.
pub const MAX_DECODED_SIZE_RATIO: u64 = 20;
/// The rows of one round of reads. A read also covers small gaps between records.
pub const ROUND_ROW_COUNT: usize = 256;

/// Some patched rows of one version, in the order of their records.
pub struct PatchedRows(Vec<SelectMatch>);

fn measure_patch(snapshot: &LoadedVersion, found: &SelectMatch) -> u64 {
    snapshot.log.get_patches().find_patch(&found.id).map_or(0, Patch::get_memory_bytes) as u64
}

impl PatchedRows {
    /// Divides `matches`, which must be all patched rows of `snapshot` but `omitted_count`.
    /// The result does not depend on their order.
    pub fn pack_matches(
        snapshot: &LoadedVersion,
        mut matches: Vec<SelectMatch>,
        omitted_count: usize,
    ) -> Result<Vec<Self>> {
        let found_count = matches.len() + omitted_count;
        let expected_count = snapshot.log.get_patches().get_row_count();
        if found_count != expected_count {
            let message =
                format!("the log patches {expected_count} rows, but {found_count} live rows have their ids");
            return Err(Error::new(ErrorCode::Internal, message));
        }
        matches.sort_unstable_by_key(|found| found.record);
        let measure_row = |found: &SelectMatch| found.record.length + measure_patch(snapshot, found);
        Ok(pack_by_bytes(matches, MAX_RECORD_BATCH_BYTES, measure_row).into_iter().map(Self).collect())
    }

    /// Bounds the memory of the rows and of an encoded copy.
    pub fn estimate_memory_bytes(&self, snapshot: &LoadedVersion) -> u64 {
        let measure_row = |found: &SelectMatch| {
            MAX_DECODED_SIZE_RATIO * found.record.length + measure_patch(snapshot, found)
        };
        self.0.iter().map(measure_row).sum()
    }

    /// Returns the rows as they are in `snapshot`.
    pub async fn read_rows(
        &self,
        artifacts: &Artifacts,
        segment_client: &SegmentClient,
        snapshot: &LoadedVersion,
    ) -> Result<RowBatch> {
        let mut rows = RowBatch::new(snapshot.get_schema().dimension);
        for round in self.0.chunks(ROUND_ROW_COUNT) {
            rows.append(
                read_current_rows(segment_client, snapshot, &ReadSet::new(artifacts.clone()), round).await?,
            );
        }

        Ok(rows)
    }
}
