//! Finds the deleted rows whose neighbors are deleted too, as those of a deleted matter are. They stay in their runs and
//! mislead the routing until a compaction.

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{DeleteSet, Overlay};
use pagevec_error::Result;
use pagevec_serving::{Artifacts, LoadedIndex};
use roaring::RoaringBitmap;

use crate::building::source::{Size, Source};

/// Consecutive positions are near each other, and this many are about one group of the top layer.
const WINDOW_ROW_COUNT: u32 = 2_048;
const MIN_DELETED_WINDOW_ROW_COUNT: u64 = WINDOW_ROW_COUNT as u64 / 2;
/// A sample reads whole parts of a run, so at least one of this many of its rows must be in a deleted cluster.
const MAX_ROWS_PER_CLUSTER_ROW: u64 = 32;
const BITMAP_READ_CONCURRENCY: usize = 8;

/// Returns sources that have the rows of the deleted clusters of `index`, and no live row.
pub async fn list_deleted_clusters(artifacts: &Artifacts, index: &LoadedIndex) -> Result<Vec<Source>> {
    let create_source = |run_index: usize| async move {
        let run = &index.manifest.runs[run_index];
        let row_count = u64::from(run.info.row_count);
        let min_count = MIN_DELETED_WINDOW_ROW_COUNT.max(row_count / MAX_ROWS_PER_CLUSTER_ROW);
        if run.deletes.get_count() < min_count {
            return Ok(None);
        }
        let positions = select_clustered_positions(&artifacts.read_deletes(&run.deletes).await?);
        let source = Source::from_compaction_input(index, run_index);
        let byte_count = source.count_stored_bytes() / row_count * positions.len();
        let mut other_positions = RoaringBitmap::new();
        other_positions.insert_range(0..run.info.row_count);
        Result::<_>::Ok((positions.len() >= min_count).then(|| Source {
            size: Size { row_count: positions.len(), byte_count },
            deletes: DeleteSet::from_positions(other_positions - positions),
            overlay: Overlay::default(),
            ..source
        }))
    };
    let sources = stream::iter(index.global_runs.get_run_indexes().to_vec()).map(create_source);
    let sources: Vec<_> = sources.buffered(BITMAP_READ_CONCURRENCY).try_collect().await?;
    Ok(sources.into_iter().flatten().collect())
}

/// Returns those of `deleted_positions` in whose window at least half of the rows are deleted.
fn select_clustered_positions(deleted_positions: &RoaringBitmap) -> RoaringBitmap {
    let mut windows = RoaringBitmap::new();
    for start in (0..=deleted_positions.max().unwrap_or(0)).step_by(WINDOW_ROW_COUNT as usize) {
        let window = start..start.saturating_add(WINDOW_ROW_COUNT);
        if deleted_positions.range_cardinality(window.clone()) >= MIN_DELETED_WINDOW_ROW_COUNT {
            windows.insert_range(window);
        }
    }
    windows & deleted_positions
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scattered_deletes_form_no_cluster() {
        let scattered_positions = RoaringBitmap::from_iter((0..100_000).step_by(3));
        assert!(select_clustered_positions(&scattered_positions).is_empty());
        let cluster = RoaringBitmap::from_iter(5 * WINDOW_ROW_COUNT..8 * WINDOW_ROW_COUNT);
        assert_eq!(select_clustered_positions(&(scattered_positions | &cluster)), cluster);
    }
}
