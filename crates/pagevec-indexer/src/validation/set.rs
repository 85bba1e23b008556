//! The validation queries of one index, and the runs that each has yet to be compared with.
//!
//! Neighbors are kept by id, so compaction leaves them valid. The names of fields are the stored format: see
//! `docs/internals/format.md`.

use std::collections::BTreeMap;
use std::iter::repeat_n;
use std::sync::Arc;

use pagevec_catalog::{ArtifactId, Layout};
use pagevec_error::{ErrorCode, Result};
use pagevec_index::{ExactQuery, NeighborList, RowId};
use pagevec_serving::Artifacts;
use pagevec_serving::state::{Head, Manifest};
use pagevec_storage::Environment;
use roaring::RoaringBitmap;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::{Deserialize, Serialize};

use super::sampling::{QueryClass, ValidationQuery};
use crate::upgrade::{StoredPendingScan, decode_validation_set};

/// A validation job scans a run once one query in this many needs it. So at most about
/// this many rows are read per written row.
const SCAN_BATCH_DIVISOR: u64 = 10;

/// By query number.
pub type NeighborLists = BTreeMap<u32, NeighborList>;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct ValidationSet {
    /// In random order.
    pub queries: Vec<ValidationQuery>,
    next_query_number: u32,
    pending_scans: BTreeMap<ArtifactId, PendingScan>,
    /// Rows that were built or deleted since the derived classes were last measured.
    pub changed_row_count: u64,
    /// Publications since the last complete recall check.
    pub partial_check_count: u32,
    /// Whether the index combines edits that were measured separately.
    pub is_rebased: bool,
}

/// The queries, by number, that have not been compared with all rows of one run.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "StoredPendingScan")]
pub struct PendingScan {
    pub waiting: RoaringBitmap,
    /// Those for which a wide search has scanned all codes of the run.
    #[serde(skip_serializing_if = "RoaringBitmap::is_empty")]
    pub searched: RoaringBitmap,
}

/// The queries of one task, and their neighbors among the rows that it has built.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct TaskGroundTruth {
    /// The queries from the set, and then those that were derived from the task's rows.
    queries: Vec<ValidationQuery>,
    existing_count: usize,
    /// A compaction adds no rows.
    adds_rows: bool,
}

impl TaskGroundTruth {
    /// Returns what each build compares its rows with.
    pub fn list_exact_queries(&self) -> Arc<[ExactQuery]> {
        self.queries.iter().map(|query| query.exact.clone()).collect()
    }

    /// Adds the result of one build.
    pub fn merge_lists(&mut self, lists: &[NeighborList]) {
        self.queries.iter_mut().zip(lists).for_each(|(query, list)| query.exact.neighbors.merge_list(list));
    }

    /// Adds the results of `other`, a task with the same queries.
    pub fn merge_task(&mut self, other: &Self) {
        assert_eq!(self.queries.len(), other.queries.len(), "merged tasks must have the same queries");
        for (query, other_query) in self.queries.iter_mut().zip(&other.queries) {
            query.exact.neighbors.merge_list(&other_query.exact.neighbors);
        }
    }

    /// Returns the rows of the task that are neighbors or sources.
    pub fn list_row_ids(&self) -> Vec<RowId> {
        let neighbor_ids =
            self.queries.iter().flat_map(|query| query.exact.neighbors.get_rows()).map(|row| &row.0);
        let source_ids = self.queries[self.existing_count..].iter().flat_map(|query| &query.source_ids);
        neighbor_ids.chain(source_ids).cloned().collect()
    }
}

impl ValidationSet {
    pub async fn read(artifacts: &Artifacts, head: &Head) -> Result<Self> {
        let Some(index) = head.index else { return Ok(Self::default()) };
        match artifacts.read_object(index.validation_set_id, 0, decode_validation_set).await {
            Err(error) if error.is_corrupt() || error.code == ErrorCode::VersionRetired => {
                tracing::warn!(%error, namespace = %artifacts.namespace, "drawing new validation queries");
                Ok(Self::default())
            }
            result => result,
        }
    }

    /// Returns the rows that are neighbors or sources.
    pub fn list_row_ids(&self) -> Vec<RowId> {
        let neighbors = self.queries.iter().flat_map(|query| query.exact.neighbors.get_rows());
        neighbors
            .map(|row| &row.0)
            .chain(self.queries.iter().flat_map(|query| &query.source_ids))
            .cloned()
            .collect()
    }

    /// Removes deleted or overwritten rows, both as sources and as neighbors.
    pub fn remove_rows(&mut self, is_removed: impl Fn(&RowId) -> bool) {
        self.queries.retain(|query| !query.source_ids.iter().any(&is_removed));
        self.queries.iter_mut().for_each(|query| query.exact.neighbors.retain_rows(|id| !is_removed(id)));
    }

    fn count_queries(&self, class: QueryClass) -> usize {
        self.queries.iter().filter(|query| query.class == class).count()
    }

    /// Returns the class of each query to derive from new rows that are `added_fraction` of all rows, so that the
    /// queries stay a uniform sample.
    pub fn plan_new_queries(
        &self,
        added_fraction: f64,
        get_target_count: impl Fn(QueryClass) -> usize,
        environment: &Environment,
    ) -> Vec<QueryClass> {
        let plan_class = |class: QueryClass| {
            let target_count = get_target_count(class);
            let proportional_count = added_fraction * target_count as f64;
            // Overwrites remove a query with several sources that many times as often.
            let missing_count = target_count.saturating_sub(self.count_queries(class)) as f64;
            let replacement_count = missing_count.min(proportional_count * class.get_source_count() as f64);
            repeat_n(
                class,
                (proportional_count.max(replacement_count) + environment.draw_fraction()) as usize,
            )
        };
        QueryClass::ALL.into_iter().flat_map(plan_class).collect()
    }

    /// Returns the class of each query that it takes to refill the classes that have lost over half of theirs.
    pub fn plan_refill(&self, get_target_count: impl Fn(QueryClass) -> usize) -> Vec<QueryClass> {
        let plan_class = |class: QueryClass| {
            let (count, target_count) = (self.count_queries(class), get_target_count(class));
            repeat_n(class, if 2 * count < target_count { target_count - count } else { 0 })
        };
        QueryClass::ALL.into_iter().flat_map(plan_class).collect()
    }

    /// Returns the queries that have not been compared with every run.
    pub fn list_pending_numbers(&self) -> RoaringBitmap {
        self.pending_scans.values().fold(RoaringBitmap::new(), |numbers, scan| numbers | &scan.waiting)
    }

    /// Returns the queries whose neighbors are incomplete without a wide search.
    pub fn list_unsearched_numbers(&self) -> RoaringBitmap {
        self.pending_scans
            .values()
            .fold(RoaringBitmap::new(), |numbers, scan| numbers | (&scan.waiting - &scan.searched))
    }

    /// Returns the indexes, among the global runs of `manifest`, of those that a wide search must scan for each of those queries.
    pub fn list_unsearched_runs(&self, manifest: &Manifest) -> BTreeMap<u32, RoaringBitmap> {
        let (mut run_indexes, mut start) = (BTreeMap::<_, RoaringBitmap>::new(), 0);
        let scans = Vec::from_iter(
            Layout::Global.filter_runs(&manifest.runs).map(|run| self.pending_scans.get(&run.id)),
        );
        for equal_scans in scans.chunk_by(PartialEq::eq) {
            let end = start + equal_scans.len() as u32;
            for number in equal_scans[0].iter().flat_map(|scan| &scan.waiting - &scan.searched) {
                run_indexes.entry(number).or_default().insert_range(start..end);
            }
            start = end;
        }
        run_indexes
    }

    /// Adds the results of wide searches.
    pub fn merge_searched_lists(&mut self, lists: NeighborLists) {
        let numbers = RoaringBitmap::from_iter(lists.keys());
        self.pending_scans.values_mut().for_each(|scan| scan.searched |= &scan.waiting & &numbers);
        self.record_scan(&[], lists);
    }

    pub fn begin_task(&self, adds_rows: bool, new_queries: Vec<ValidationQuery>) -> TaskGroundTruth {
        let pending_numbers = self.list_pending_numbers();
        let mut queries: Vec<_> = self
            .queries
            .iter()
            .filter(|query| adds_rows || pending_numbers.contains(query.number))
            .cloned()
            .collect();
        queries.iter_mut().for_each(|query| query.exact.neighbors = query.exact.neighbors.clone_empty());
        let existing_count = queries.len();
        queries.extend(new_queries);
        TaskGroundTruth { queries, existing_count, adds_rows }
    }

    /// Adds the result of a task whose `new_run_ids` join `old_run_ids`. `live_ids` are those of
    /// [`TaskGroundTruth::list_row_ids`] that are live in the new runs. Returns the numbers of the new queries.
    pub fn finish_task(
        &mut self,
        mut task: TaskGroundTruth,
        (old_run_ids, new_run_ids): (&[ArtifactId], &[ArtifactId]),
        live_ids: &FxHashSet<RowId>,
    ) -> RoaringBitmap {
        task.queries
            .iter_mut()
            .for_each(|query| query.exact.neighbors.retain_rows(|id| live_ids.contains(id)));
        let mut new_queries = task.queries.split_off(task.existing_count);
        new_queries.retain(|query| query.source_ids.iter().all(|id| live_ids.contains(id)));

        let (old_ids, mut inherited_numbers) = (FxHashSet::from_iter(old_run_ids), RoaringBitmap::new());
        let mut inherited_unsearched_numbers = RoaringBitmap::new();
        for (_, scan) in self.pending_scans.extract_if(.., |run_id, _| !old_ids.contains(run_id)) {
            inherited_unsearched_numbers |= &scan.waiting - scan.searched;
            inherited_numbers |= scan.waiting;
        }
        // Other publications have added these queries since the task began.
        let mut unknown_numbers = RoaringBitmap::new();
        for query in &mut self.queries {
            // A set that replaces a lost one repeats its numbers, which the checkpoint of an import can still hold.
            let is_same =
                |known: &&ValidationQuery| known.number == query.number && known.has_same_origin(query);
            if let Some(known) = task.queries.iter().find(is_same) {
                query.exact.neighbors.merge_list(&known.exact.neighbors);
            } else if task.adds_rows || inherited_numbers.contains(query.number) {
                unknown_numbers.insert(query.number);
            }
        }
        let searched_numbers = if task.adds_rows {
            RoaringBitmap::new()
        } else {
            &unknown_numbers - inherited_unsearched_numbers
        };
        self.add_pending_scans(new_run_ids, &unknown_numbers, &searched_numbers);
        self.add_queries(new_queries, old_run_ids)
    }

    /// Adds the ground truth of `other`, and its queries with `drawn_numbers`, whose new numbers it returns. The index
    /// of this set has `run_ids`, that of `other` had `other_run_ids`, and every row that `other` names is still live.
    pub fn merge_set(
        &mut self,
        run_ids: &[ArtifactId],
        other: Self,
        other_run_ids: &FxHashSet<ArtifactId>,
        drawn_numbers: &RoaringBitmap,
    ) -> RoaringBitmap {
        let drawn_queries = other.queries.iter().filter(|query| drawn_numbers.contains(query.number));
        let mut new_numbers = self.add_queries(drawn_queries.cloned().collect(), run_ids);
        new_numbers |= self.reset_depleted_queries(run_ids);
        // From the numbers of `other` to those of this set.
        let mut numbers = FxHashMap::default();
        for known in other.queries.iter().filter(|known| !known.is_depleted()) {
            if let Some(query) = self.queries.iter_mut().find(|query| query.has_same_origin(known)) {
                query.exact.neighbors.merge_list(&known.exact.neighbors);
                numbers.insert(known.number, query.number);
            }
        }
        let list_other_numbers = |excluded: &RoaringBitmap| -> RoaringBitmap {
            numbers
                .iter()
                .filter(|(other_number, _)| !excluded.contains(**other_number))
                .map(|(_, number)| number)
                .collect()
        };
        // Most runs wait for the same queries as their predecessor.
        let no_scan = &PendingScan::default();
        let translate_scan =
            |scan: &PendingScan| [&scan.waiting, &(&scan.waiting - &scan.searched)].map(&list_other_numbers);
        let (mut last_scan, [mut compared_numbers, mut searched_numbers]) =
            (no_scan, translate_scan(no_scan));
        for (run_id, scan) in
            self.pending_scans.iter_mut().filter(|(run_id, _)| other_run_ids.contains(run_id))
        {
            let other_scan = other.pending_scans.get(run_id).unwrap_or(no_scan);
            if other_scan != last_scan {
                (last_scan, [compared_numbers, searched_numbers]) = (other_scan, translate_scan(other_scan));
            }
            scan.waiting -= &compared_numbers;
            scan.searched |= &scan.waiting & &searched_numbers;
        }
        new_numbers
    }

    /// Adds `queries`, which have not been compared with `run_ids`, and returns their numbers.
    pub fn add_queries(&mut self, queries: Vec<ValidationQuery>, run_ids: &[ArtifactId]) -> RoaringBitmap {
        let mut numbers = RoaringBitmap::new();
        for query in queries {
            numbers.insert(self.next_query_number);
            self.queries.push(ValidationQuery { number: self.next_query_number, ..query });
            self.next_query_number = self.next_query_number.wrapping_add(1);
        }
        self.add_pending_scans(run_ids, &numbers, &RoaringBitmap::new());
        numbers
    }

    fn add_pending_scans(
        &mut self,
        run_ids: &[ArtifactId],
        numbers: &RoaringBitmap,
        searched_numbers: &RoaringBitmap,
    ) {
        for &run_id in run_ids.iter().filter(|_| !numbers.is_empty()) {
            let scan = self.pending_scans.entry(run_id).or_default();
            scan.waiting |= numbers;
            scan.searched |= searched_numbers;
        }
    }

    /// Removes random queries, other than `new_numbers`, from the classes that exceed their targets.
    pub fn evict_queries(
        &mut self,
        new_numbers: &RoaringBitmap,
        get_target_count: impl Fn(QueryClass) -> usize,
        environment: &Environment,
    ) {
        self.queries
            .sort_by_cached_key(|query| (!new_numbers.contains(query.number), environment.draw_u64()));
        let mut counts = [0; QueryClass::ALL.len()];
        self.queries.retain(|query| {
            counts[query.class as usize] += 1;
            counts[query.class as usize] <= get_target_count(query.class)
        });
        self.queries.sort_by_cached_key(|_| environment.draw_u64());
        let live_numbers: RoaringBitmap = self.queries.iter().map(|query| query.number).collect();
        self.pending_scans.retain(|_, scan| {
            scan.waiting &= &live_numbers;
            // Consecutive numbers then take a few bytes.
            scan.waiting.optimize();
            scan.searched &= &scan.waiting;
            scan.searched.optimize();
            !scan.waiting.is_empty()
        });
    }

    /// Starts the ground truth anew for the queries that deletes have left too few neighbors. Returns their numbers.
    pub fn reset_depleted_queries(&mut self, run_ids: &[ArtifactId]) -> RoaringBitmap {
        let mut depleted: Vec<_> = self.queries.extract_if(.., |query| query.is_depleted()).collect();
        depleted
            .iter_mut()
            .for_each(|query| query.exact.neighbors = NeighborList::new(query.class.get_neighbor_count()));
        self.add_queries(depleted, run_ids)
    }

    /// Returns the indexes of the runs of `manifest` that at least `min_query_count` queries wait for.
    pub fn list_pending_runs(
        &self,
        manifest: &Manifest,
        min_query_count: u64,
    ) -> impl Iterator<Item = usize> {
        let get_scan = |run_index: usize| self.pending_scans.get(&manifest.runs[run_index].id);
        (0..manifest.runs.len()).filter(move |&run_index| {
            get_scan(run_index).is_some_and(|scan| scan.waiting.len() >= min_query_count)
        })
    }

    /// Returns the indexes of the runs of `manifest` that are worth a validation job.
    pub fn list_due_runs(&self, manifest: &Manifest) -> impl Iterator<Item = usize> {
        self.list_pending_runs(manifest, (self.queries.len() as u64).div_ceil(SCAN_BATCH_DIVISOR))
    }

    /// Returns the queries that wait for any of `run_ids`, and their numbers.
    pub fn list_pending_queries(&self, run_ids: &[ArtifactId]) -> (Vec<u32>, Vec<ExactQuery>) {
        let scans = run_ids.iter().filter_map(|run_id| self.pending_scans.get(run_id));
        let numbers = scans.fold(RoaringBitmap::new(), |numbers, scan| numbers | &scan.waiting);
        let queries = self.queries.iter().filter(|query| numbers.contains(query.number));
        queries.map(|query| (query.number, query.exact.clone())).unzip()
    }

    /// Adds `lists`, the result of comparing `run_ids` with all queries that wait for them.
    pub fn record_scan(&mut self, run_ids: &[ArtifactId], lists: NeighborLists) {
        for query in &mut self.queries {
            lists.get(&query.number).inspect(|list| query.exact.neighbors.merge_list(list));
        }
        for run_id in run_ids {
            self.pending_scans.remove(run_id);
        }
    }
}
