//! The validation set against a model of the runs, with tasks that overlap other publications.

use std::collections::BTreeMap;

use pagevec_catalog::ArtifactId;
use pagevec_index::{ExactQuery, Metric, NeighborList, RowBatch, RowId, find_exact_neighbors};
use pagevec_storage::Environment;

use super::*;

const METRIC: Metric = Metric::EuclideanSquared;

/// A row and whether it is live.
type ModelRow = (RowId, [f32; 3], bool);

struct Model {
    environment: Environment,
    runs: BTreeMap<ArtifactId, Vec<ModelRow>>,
    set: ValidationSet,
    /// A job's copy of the set, and the runs of that moment.
    copy: (ValidationSet, Vec<ArtifactId>),
}

struct ModelTask {
    rows: Vec<ModelRow>,
    input_ids: Vec<ArtifactId>,
    ground_truth: TaskGroundTruth,
}

fn collect_live_rows<'a>(rows: impl IntoIterator<Item = &'a ModelRow>) -> RowBatch {
    let mut batch = RowBatch::new(3);
    rows.into_iter()
        .filter(|row| row.2)
        .for_each(|row| batch.push(row.0.clone(), &row.1, Default::default()));
    batch
}

fn get_target_count(_: QueryClass) -> usize {
    8
}

impl Model {
    fn begin_task(&self, rows: Vec<ModelRow>, input_ids: Vec<ArtifactId>) -> ModelTask {
        let (batch, adds_rows) = (collect_live_rows(&rows), input_ids.is_empty());
        let classes =
            self.set.plan_new_queries(0.1 * f64::from(adds_rows), get_target_count, &self.environment);
        let mut ground_truth =
            self.set.begin_task(adds_rows, derive_queries(&classes, &batch, METRIC, &self.environment));
        ground_truth.merge_lists(&find_exact_neighbors(METRIC, &ground_truth.list_exact_queries(), &batch));
        ModelTask { rows, input_ids, ground_truth }
    }

    fn begin_upserts(&self) -> ModelTask {
        let first_id = self.environment.draw_u64() % 3_000;
        let create_row = |id: u64| (id.into(), [0; 3].map(|_| self.environment.draw_fraction() as f32), true);
        self.begin_task((first_id..first_id + 200).map(create_row).collect(), Vec::new())
    }

    fn delete_rows(&mut self, ids: &[RowId]) {
        let ids: rustc_hash::FxHashSet<_> = ids.iter().collect();
        self.set.remove_rows(|id| ids.contains(id));
        self.copy.0.remove_rows(|id| ids.contains(id));
        self.runs.values_mut().flatten().for_each(|row| row.2 &= !ids.contains(&row.0));
    }

    /// Returns the number of queries whose ground truth started anew.
    fn publish_task(&mut self, mut task: ModelTask) -> u64 {
        if task.input_ids.is_empty() {
            self.delete_rows(&collect_live_rows(&task.rows).ids);
        } else {
            task.rows = task.input_ids.iter().flat_map(|id| self.runs.remove(id).unwrap()).collect();
        }
        let (run_id, mut run_ids) = (self.environment.draw_u128(), Vec::from_iter(self.runs.keys().copied()));
        let live_ids = collect_live_rows(&task.rows).ids.into_iter().collect();
        let new_numbers = self.set.finish_task(task.ground_truth, (&run_ids, &[run_id]), &live_ids);
        self.runs.insert(run_id, task.rows);
        run_ids.push(run_id);
        let reset_count = self.set.reset_depleted_queries(&run_ids).len();
        self.set.evict_queries(&new_numbers, get_target_count, &self.environment);
        reset_count
    }

    /// Compares a copy of the set with most of the runs.
    fn scan_pending_runs(&mut self) {
        self.copy = (self.set.clone(), self.runs.keys().copied().collect());
        for (&run_id, rows) in self.runs.iter().filter(|_| self.environment.draw_fraction() < 0.8) {
            let (numbers, queries) = self.copy.0.list_pending_queries(&[run_id]);
            let lists = find_exact_neighbors(METRIC, &queries, &collect_live_rows(rows));
            self.copy.0.record_scan(&[run_id], numbers.into_iter().zip(lists).collect());
        }
    }

    fn merge_scanned_copy(&mut self) {
        let ((copy, scanned_ids), run_ids) = (self.copy.clone(), Vec::from_iter(self.runs.keys().copied()));
        self.set.merge_set(&run_ids, copy, &scanned_ids.into_iter().collect(), &Default::default());
    }

    /// Asserts that each query without a pending scan has its exact neighbors, and returns their number.
    fn check_complete_queries(&self) -> usize {
        let (rows, pending_numbers) =
            (collect_live_rows(self.runs.values().flatten()), self.set.list_pending_numbers());
        let complete: Vec<_> =
            self.set.queries.iter().filter(|query| !pending_numbers.contains(query.number)).collect();
        for query in &complete {
            assert!(query.source_ids.iter().all(|id| rows.ids.contains(id)));
            let fresh = ExactQuery { neighbors: NeighborList::new(RECALL_DEPTH), ..query.exact.clone() };
            let expected = find_exact_neighbors(METRIC, &[fresh], &rows);
            assert_eq!(&query.exact.neighbors.get_rows()[..RECALL_DEPTH], expected[0].get_rows());
        }
        complete.len()
    }
}

#[test]
fn ground_truth_stays_exact_through_overlapping_tasks_deletes_and_scans() {
    let (mut checked_count, mut reset_count) = (0, 0);
    for seed in 0..4 {
        let mut model = Model {
            environment: Environment::simulated(seed),
            runs: BTreeMap::new(),
            set: ValidationSet::default(),
            copy: Default::default(),
        };
        for step in 0..12 {
            let slow_task = if step % 3 == 2 {
                let input_ids: Vec<_> = model.runs.keys().copied().take(3).collect();
                model.begin_task(input_ids.iter().flat_map(|id| model.runs[id].clone()).collect(), input_ids)
            } else {
                model.begin_upserts()
            };
            if let Some(query) = model.set.queries.first() {
                model.delete_rows(&Vec::from_iter(
                    query.exact.neighbors.get_rows().iter().map(|row| row.0.clone()),
                ));
            }
            for task in [model.begin_upserts(), slow_task] {
                model.scan_pending_runs();
                reset_count += model.publish_task(task);
                model.merge_scanned_copy();
                model.check_complete_queries();
                model.scan_pending_runs();
                model.merge_scanned_copy();
                checked_count += model.check_complete_queries();
            }
        }
    }
    assert!(checked_count > 500 && reset_count > 5, "{checked_count} queries checked, {reset_count} reset");
}

#[test]
fn a_task_from_a_lost_set_adds_no_neighbors_to_other_queries() {
    let mut model = Model {
        environment: Environment::simulated(4),
        runs: BTreeMap::new(),
        set: ValidationSet::default(),
        copy: Default::default(),
    };
    model.publish_task(model.begin_upserts());
    let stale_task = model.begin_upserts();
    model.set = ValidationSet::default();
    model.publish_task(model.begin_upserts());
    model.publish_task(stale_task);
    let rows = collect_live_rows(model.runs.values().flatten());
    assert!(model.set.queries.iter().any(|query| query.number == 0));
    for query in &model.set.queries {
        for (id, distance) in query.exact.neighbors.get_rows() {
            let vector = rows.get_vector(rows.ids.iter().position(|other| other == id).unwrap());
            let expected: f32 =
                vector.iter().zip(&query.exact.vector).map(|(left, right)| (left - right).powi(2)).sum();
            assert!((distance - expected).abs() < 1e-5, "row {id:?} is at {expected}, not at {distance}");
        }
    }
}

#[test]
fn a_duplicated_vector_yields_one_query_and_is_in_no_mixture() {
    let (environment, mut rows) = (Environment::simulated(5), RowBatch::new(24));
    let draw_vector = || [(); 24].map(|()| environment.draw_fraction() as f32 - 0.5);
    let original = draw_vector();
    for id in 0..900u64 {
        let mut vector = draw_vector();
        if id % 3 == 0 {
            vector.iter_mut().zip(original).for_each(|(value, original)| *value = original + 1e-6 * *value);
        }
        rows.push(id.into(), &vector, Default::default());
    }
    for metric in [Metric::Cosine, Metric::EuclideanSquared] {
        let queries = derive_queries(&QueryClass::ALL.repeat(64), &rows, metric, &environment);
        let has_copy = |query: &&ValidationQuery| {
            query.source_ids.iter().any(|id| matches!(id, RowId::Integer(id) if id % 3 == 0))
        };
        assert_eq!((queries.len(), queries.iter().filter(has_copy).count()), (256, 1), "{metric:?}");
    }
}
