//! Chooses the layout that a request reads. The choice depends only on the request and the version. See
//! `journal/partitioned-reads.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagevec_index::{Filter, IndexView, hash_partition_key};

use super::loaded::{LoadedIndex, LoadedVersion};
use crate::segments::RunSelection;

/// A filter with more keys reads the global layout. Each key is a search of its own in the partitioned one.
const MAX_PARTITIONED_KEY_COUNT: usize = 32;

impl LoadedVersion {
    /// Returns runs that have each indexed match of the conformed `filter` once.
    pub fn select_runs(&self, filter: Option<&Filter>) -> RunSelection {
        // The key index finds an id in the resident layout, without the load of a cold partition.
        let filter = filter.filter(|filter| filter.find_required_ids().is_none());
        match self.find_key_hashes(filter) {
            Some(hashes) if hashes.len() <= MAX_PARTITIONED_KEY_COUNT => {
                self.index.run_set.select_key_runs(hashes)
            }
            _ => self.index.global_runs.clone(),
        }
    }

    /// Returns the hashes of the keys under which the partitioned layout stores all matches of `filter`, if it is
    /// known to do so.
    fn find_key_hashes(&self, filter: Option<&Filter>) -> Option<BTreeSet<u64>> {
        let name =
            self.get_schema().get_partition_key().filter(|_| self.index.is_partitioned_layout_complete)?;
        let hashes =
            BTreeSet::from_iter(filter?.find_required_values(name)?.into_iter().map(hash_partition_key));
        // Until its flush, a patch that assigns one of the keys leaves the row stored under its former key.
        let mut assigned_values = self.log.get_patches().list_assigned_values(name);
        (!assigned_values.any(|value| hashes.contains(&hash_partition_key(value)))).then_some(hashes)
    }
}

impl LoadedIndex {
    /// Returns whether a request can read runs that the global layout lacks.
    pub fn has_partitioned_layout(&self) -> bool {
        self.is_partitioned_layout_complete && self.global_runs.count_runs() < self.manifest.runs.len()
    }

    /// Returns the view for a search of `runs`, which are of one layout of this index.
    pub fn open_view(&self, runs: &RunSelection) -> Arc<IndexView> {
        if runs.is_same(&self.global_runs) {
            return self.view.clone();
        }
        let view = runs.create_view(self.view.get_metric(), self.view.get_dimension());
        Arc::new(view.with_max_exact_bytes(self.view.max_exact_bytes))
    }
}
