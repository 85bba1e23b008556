//! The runs of a manifest that one operation reads. A namespace with a partition key has each row in two layouts, so an
//! operation must choose between one of them and both. See `journal/partition-key.md`.

use std::ops::Range;
use std::sync::Arc;

use pagevec_catalog::Layout;
use pagevec_index::{IndexView, Metric};

use super::run_set::{RunSet, RunState};

/// Some runs of a [`RunSet`], oldest first.
#[derive(Clone)]
pub struct RunSelection {
    run_set: Arc<RunSet>,
    run_indexes: Arc<[usize]>,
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

    fn select_runs(self: &Arc<Self>, is_selected: impl Fn(&RunState) -> bool) -> RunSelection {
        let runs = self.get_runs().iter().enumerate().filter(|(_, run)| is_selected(run));
        RunSelection { run_set: self.clone(), run_indexes: runs.map(|(run_index, _)| run_index).collect() }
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
        Self { run_set: self.run_set.clone(), run_indexes: self.run_indexes[range].into() }
    }

    /// Returns the view for a search of these runs. It has no graph over them.
    pub(crate) fn create_view(&self, metric: Metric, dimension: usize) -> IndexView {
        let tops = self.list_runs().map(|run| (run.top.clone(), &run.region[..]));
        IndexView::new(metric, dimension, tops.collect())
            .with_shards(self.list_runs().map(|run| run.shards.segments.clone()).collect())
            .with_patched_attributes(self.run_set.patched_attributes.clone())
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
