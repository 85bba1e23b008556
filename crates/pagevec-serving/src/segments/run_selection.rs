//! The runs of a manifest that one operation reads. A namespace with a partition key has each row in two layouts, so an
//! operation must choose between one of them and both. See `journal/partitioned-reads.md`.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use pagevec_catalog::Layout;
use pagevec_index::{IndexView, Metric, SegmentPruner};

use super::run_set::{RunSet, RunState};

/// Some runs of a [`RunSet`], oldest first.
#[derive(Clone)]
pub struct RunSelection {
    run_set: Arc<RunSet>,
    run_indexes: Arc<[usize]>,
    /// The sorted hashes of the partition keys to which the filter of the operation is confined.
    pub(super) key_hashes: Option<Arc<[u64]>>,
}

impl RunSet {
    /// Selects every copy of each row, as a delete or a patch must.
    pub fn select_all_runs(self: &Arc<Self>) -> RunSelection {
        self.select_runs(|_| true)
    }

    /// Selects the runs of [`Layout::Global`], which have each live row once.
    pub fn select_global_runs(self: &Arc<Self>) -> RunSelection {
        self.select_runs(|run| Layout::Global.contains_region(&run.region))
    }

    /// Selects the runs of [`Layout::Partitioned`] that can hold a key with one of `key_hashes`.
    pub fn select_key_runs(self: &Arc<Self>, key_hashes: BTreeSet<u64>) -> RunSelection {
        let key_hashes: Arc<[u64]> = key_hashes.into_iter().collect();
        let run_indexes = self.find_key_runs(&key_hashes).into();
        RunSelection { run_set: self.clone(), run_indexes, key_hashes: Some(key_hashes) }
    }

    fn select_runs(self: &Arc<Self>, is_selected: impl Fn(&RunState) -> bool) -> RunSelection {
        let runs = self.get_runs().iter().enumerate().filter(|(_, run)| is_selected(run));
        RunSelection {
            run_set: self.clone(),
            run_indexes: runs.map(|(run_index, _)| run_index).collect(),
            key_hashes: None,
        }
    }
}

impl RunSelection {
    /// Omits the runs that precede `first_run_index` in the manifest.
    pub fn skip_runs_before(&self, first_run_index: usize) -> Self {
        let start = self.run_indexes.partition_point(|&run_index| run_index < first_run_index);
        self.slice_runs(start..self.count_runs())
    }

    /// Returns the runs at the offsets `range` of this selection.
    pub fn slice_runs(&self, range: Range<usize>) -> Self {
        Self { run_indexes: self.run_indexes[range].into(), ..self.clone() }
    }

    /// Returns whether `other` is a clone of this selection.
    pub(crate) fn is_same(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.run_indexes, &other.run_indexes)
    }

    /// Returns the view for a search of these runs. It has no graph over them.
    pub(crate) fn create_view(&self, metric: Metric, dimension: usize) -> IndexView {
        let tops = self.list_runs().map(|run| (run.top.clone(), &run.region[..]));
        IndexView::new(metric, dimension, tops.collect())
            .with_shards(self.list_runs().map(|run| run.shards.segments.clone()).collect())
            .with_patched_attributes(self.run_set.patched_attributes.clone())
            .with_key_hashes(self.key_hashes.clone())
    }

    /// Returns the number of rows in the segments that can hold the selected keys, deleted ones included.
    pub fn count_candidate_rows(&self) -> u64 {
        let pruner = SegmentPruner::new(None, &self.run_set.patched_attributes)
            .with_key_hashes(self.key_hashes.as_ref());
        let segments = self
            .list_runs()
            .flat_map(|run| pruner.list_segments(&run.top).map(|index| &run.top.get_segments()[index]));
        segments.map(|segment| u64::from(segment.row_count)).sum()
    }

    /// Returns whether the runs are of [`Layout::Partitioned`], for some keys.
    pub fn is_partitioned(&self) -> bool {
        self.key_hashes.is_some()
    }

    pub fn count_runs(&self) -> usize {
        self.run_indexes.len()
    }

    pub fn get_run_set(&self) -> &RunSet {
        &self.run_set
    }

    /// Returns the index of each run in the manifest, in ascending order.
    pub fn get_run_indexes(&self) -> &[usize] {
        &self.run_indexes
    }

    pub fn list_runs(&self) -> impl Iterator<Item = &RunState> + Clone {
        self.run_indexes.iter().map(|&run_index| &self.run_set.get_runs()[run_index])
    }
}
