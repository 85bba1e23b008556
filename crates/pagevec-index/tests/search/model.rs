//! A namespace with a plain map beside it, which gives the exact answers.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_dataset::{Neighbor, compute_recall};
use pagevec_index::build::LayoutOptions;
use pagevec_index::{
    Attributes, Basis, DEFAULT_EFFORT, MemoryIndex, Metric, RowBatch, RowId, RunOptions, SearchOutput,
    SearchRequest, Value,
};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

pub struct Model {
    pub index: MemoryIndex,
    pub rows: BTreeMap<u64, (Vec<f32>, Attributes)>,
    pub code_bits: u8,
    pub layout: LayoutOptions,
    pub is_mirrored: bool,
    /// The basis option of the next run. If it is unset, that run trains a basis.
    pub basis: Option<Option<Arc<Basis>>>,
}

/// Returns `count` row-major vectors with coordinates uniform in `center ± spread`.
pub fn draw_uniform(seed: u64, count: usize, dimension: usize, center: f32, spread: f32) -> Vec<f32> {
    let mut random = StdRng::seed_from_u64(seed);
    (0..count * dimension).map(|_| center + spread * random.random_range(-1.0..1.0)).collect()
}

pub fn create_request(vector: &[f32], top_k: usize) -> SearchRequest {
    SearchRequest { vector: vector.to_vec(), top_k, ..Default::default() }
}

pub fn get_integer_id(id: &RowId) -> u64 {
    match id {
        RowId::Integer(id) => *id,
        other => panic!("unexpected id {other:?}"),
    }
}

impl Model {
    pub fn new(metric: Metric, dimension: usize) -> Self {
        let layout = LayoutOptions { segment_row_count: 4_096, group_row_count: 1_024, ..Default::default() };
        Self {
            index: MemoryIndex::new(metric, dimension),
            rows: BTreeMap::new(),
            code_bits: 2,
            layout,
            is_mirrored: false,
            basis: None,
        }
    }

    /// Each row has `residue` = id % 1000, and a `text` too large to be a column of the segment.
    fn record_rows(&mut self, first_id: u64, vectors: &[f32]) -> RowBatch {
        let mut batch = RowBatch::new(self.index.get_view().get_dimension());
        for (id, vector) in (first_id..).zip(vectors.chunks(batch.dimension)) {
            let mut attributes = Attributes::default();
            attributes.insert("residue", Value::from((id % 1_000) as i64));
            attributes.insert("text", Value::from(format!("{id:040}").as_str()));
            batch.push(id.into(), vector, attributes.clone());
            self.rows.insert(id, (vector.to_vec(), attributes));
        }
        batch
    }

    pub fn add_run(&mut self, first_id: u64, vectors: &[f32]) {
        let layout = self.layout.clone();
        let batch = self.record_rows(first_id, vectors);
        let (metric, dimension) = (self.index.get_view().get_metric(), batch.dimension);
        // Later runs inherit the basis of the first one, which need not fit them.
        let basis = self
            .basis
            .get_or_insert_with(|| Some(Arc::new(Basis::train(vectors, dimension, metric))))
            .clone();
        self.index
            .add_run(
                &batch,
                &[],
                &RunOptions {
                    code_bits: self.code_bits,
                    basis,
                    layout,
                    is_mirrored: self.is_mirrored,
                    ..RunOptions::default()
                },
            )
            .unwrap();
    }

    pub fn add_log(&mut self, first_id: u64, vectors: &[f32], deletes: &[u64]) {
        let batch = self.record_rows(first_id, vectors);
        deletes.iter().for_each(|id| _ = self.rows.remove(id));
        self.index.add_log(&batch, &deletes.iter().map(|&id| id.into()).collect::<Vec<_>>()).unwrap();
    }

    pub fn delete_from_runs(&mut self, is_deleted: impl Fn(u64) -> bool) {
        self.index.delete_from_runs(|id| is_deleted(get_integer_id(id)));
        self.rows.retain(|&id, _| !is_deleted(id));
    }

    pub fn search_exactly(&self, request: &SearchRequest) -> Vec<Neighbor> {
        let metric = self.index.get_view().get_metric();
        let mut neighbors: Vec<Neighbor> = (self.rows.iter())
            .filter(|&(&id, (_, attributes))| {
                request.excluded_id != Some(id.into())
                    && request.filter.as_ref().is_none_or(|filter| filter.matches(&id.into(), attributes))
            })
            .map(|(&id, (vector, _))| Neighbor {
                id,
                distance: metric.compute_distance(&request.vector, vector).into(),
            })
            .filter(|neighbor| request.distance_limit.is_none_or(|limit| neighbor.distance <= limit.into()))
            .collect();
        neighbors.sort_by(|left, right| left.distance.total_cmp(&right.distance));
        neighbors.truncate(request.top_k);
        neighbors
    }

    /// Searches, checks everything that holds for any answer, and returns it with its recall.
    pub fn check_search(&self, request: &SearchRequest) -> (SearchOutput, f64) {
        let output = self.index.search(request.clone(), DEFAULT_EFFORT).unwrap();
        let expected = self.search_exactly(request);
        assert_eq!(output.hits.len(), expected.len());
        assert!(
            output.hits.is_sorted_by(|left, right| (left.distance, &left.id) < (right.distance, &right.id))
        );
        for hit in &output.hits {
            let (vector, attributes) =
                self.rows.get(&get_integer_id(&hit.id)).expect("a deleted row was returned");
            assert_eq!(
                hit.distance,
                self.index.get_view().get_metric().compute_distance(&request.vector, vector)
            );
            assert!(request.filter.as_ref().is_none_or(|filter| filter.matches(&hit.id, attributes)));
            assert_eq!(hit.vector.as_ref(), request.include_vector.then_some(vector));
            assert_eq!(hit.attributes.as_ref(), request.include_attributes.then_some(attributes));
        }
        let recall = compute_recall(&expected, output.hits.iter().map(|hit| hit.distance.into()));
        (output, recall)
    }

    /// Returns the mean recall and the mean number of reads of `template` with each of the row-major `queries`.
    pub fn measure_queries(&self, queries: &[f32], template: &SearchRequest) -> (f64, f64) {
        let queries = queries.chunks(self.index.get_view().get_dimension());
        let (count, mut recall_sum, mut read_count) = (queries.len() as f64, 0.0, 0);
        for query in queries {
            let (output, recall) =
                self.check_search(&SearchRequest { vector: query.to_vec(), ..template.clone() });
            (recall_sum, read_count) = (recall_sum + recall, read_count + output.read_count);
        }
        // Without the rounding, the error of the sum puts 380 of 400 neighbors below 0.95.
        ((1e9 * recall_sum / count).round() / 1e9, f64::from(read_count) / count)
    }
}
