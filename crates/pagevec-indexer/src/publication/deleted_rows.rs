//! The rows that a publication deletes, without a copy of their ids.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_catalog::{ArtifactId, RunPositions};
use pagevec_error::Result;
use pagevec_index::{IdUnion, RowId, SelectMatch};
use roaring::{MultiOps, RoaringBitmap};
use rustc_hash::FxHashSet;

use crate::publication::base::Base;
use crate::publication::delete_resolver::{DeleteResolver, insert_positions};

#[derive(Clone, Default)]
pub struct DeletedRows {
    /// A superset of the ids of the rows.
    ids: Arc<IdUnion>,
    /// Indexes in `ids`, by run.
    id_indexes: BTreeMap<ArtifactId, RoaringBitmap>,
    pub positions: RunPositions,
}

impl DeletedRows {
    fn new(ids: IdUnion) -> Self {
        Self { ids: ids.into(), ..Self::default() }
    }

    pub fn from_matches(matches: &[SelectMatch]) -> Self {
        let ids = matches.iter().map(|found| found.id.clone()).collect();
        let mut rows = Self::new(IdUnion::new(vec![Arc::new(ids)]));
        rows.insert_matches(matches);
        rows
    }

    fn insert_matches(&mut self, matches: &[SelectMatch]) {
        insert_positions(&mut self.positions, matches);
        for found in matches {
            let index = self.ids.find_index(&found.id).expect("a match has a requested id");
            self.id_indexes.entry(found.run_id).or_default().insert(index);
        }
    }

    /// Removes the rows of the runs for which `is_removed` is true, and returns the indexes of their ids.
    fn remove_runs(&mut self, is_removed: impl Fn(&ArtifactId) -> bool) -> RoaringBitmap {
        let run_ids: Vec<_> = self.positions.keys().copied().filter(&is_removed).collect();
        self.positions.retain(|run_id, _| !is_removed(run_id));
        run_ids.iter().filter_map(|run_id| self.id_indexes.remove(run_id)).union()
    }

    /// Returns the run and the id of each row.
    pub fn list_rows(&self) -> impl Iterator<Item = (ArtifactId, RowId)> {
        (self.id_indexes.iter()).flat_map(move |(&run_id, indexes)| {
            indexes.iter().map(move |index| (run_id, self.ids.get_id(index)))
        })
    }

    /// Returns the distinct values of [`RowId::compute_hash`], in ascending order. They suffice for the validation
    /// set, in which a collision only removes one more neighbor or query.
    pub fn list_id_hashes(&self) -> Vec<u64> {
        let mut hashes: Vec<_> =
            self.id_indexes.values().union().iter().map(|index| self.ids.compute_hash(index)).collect();
        hashes.sort_unstable();
        hashes.dedup();
        hashes
    }
}

/// The rows that a flush deletes. Until it is published, only an import can delete them or add others with their ids.
pub struct LocatedRows {
    rows: Arc<DeletedRows>,
    /// The runs and the import count of the version that `rows` belongs to.
    run_ids: FxHashSet<ArtifactId>,
    import_count: Option<u32>,
}

impl LocatedRows {
    pub fn new(ids: IdUnion) -> Self {
        Self { rows: DeletedRows::new(ids).into(), run_ids: FxHashSet::default(), import_count: None }
    }

    /// Returns the rows in `base`. After compactions, it looks only for those that they moved, in their outputs.
    pub async fn locate_rows(&mut self, resolver: &DeleteResolver, base: &Base) -> Result<Arc<DeletedRows>> {
        let (index, import_count) = (&base.snapshot.index, Some(base.cursor.import_count));
        let run_ids: FxHashSet<_> = index.manifest.runs.iter().map(|run| run.id).collect();
        // A failed request must leave `self` unchanged.
        let mut rows = DeletedRows::clone(&self.rows);
        let (first_run_index, id_indexes) = if self.import_count == import_count {
            let moved_indexes = rows.remove_runs(|run_id| !run_ids.contains(run_id));
            let environment = resolver.artifacts.store.get_environment();
            environment.count_event_if(!moved_indexes.is_empty(), "flush with moved rows");
            (index.manifest.runs.partition_point(|run| self.run_ids.contains(&run.id)), moved_indexes)
        } else {
            rows.remove_runs(|_| true);
            (0, self.rows.ids.list_indexes().collect())
        };
        let ids = id_indexes.into_iter().map(|index| self.rows.ids.get_id(index));
        let mut insert_matches = |matches: Vec<_>| rows.insert_matches(&matches);
        let runs = index.run_set.select_all_runs().skip_runs_before(first_run_index);
        resolver.visit_id_matches(&runs, ids, &mut insert_matches).await?;
        *self = Self { rows: rows.into(), run_ids, import_count };
        Ok(self.rows.clone())
    }
}
