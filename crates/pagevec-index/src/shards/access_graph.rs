//! Which segments queries visit, and which of them together. It needs only the top layers.

use std::sync::Arc;

use rand::RngExt;
use rand::distr::weighted::WeightedIndex;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::centroids::restore_cell;
use super::replica_counts::Visits;
use crate::format::get_offset_range;
use crate::search::{LikelyVisit, SegmentKey, list_likely_visits};
use crate::{FormatError, IndexView};

const QUERIES_PER_SEGMENT: usize = 24;
const MAX_QUERY_COUNT: usize = 262_144;
/// A segment with this fraction of a query's neighbors is visited with a probability of one half.
const MARGINAL_FRACTION: f32 = 0.005;
/// The work of any task, relative to that of finding all neighbors in one segment.
const TASK_LOAD: f32 = 0.1;
const MAX_DEGREE: usize = 96;

/// The visits of synthetic queries. A segment is named by its index in [`IndexView::list_segments`].
pub(super) struct AccessGraph {
    pub visits: Visits,
    /// The segments of each query, with the probability of each visit.
    queries: Vec<Vec<(u32, f32)>>,
    /// The same by segment: its queries, with the probability of each visit.
    visitors: Vec<Vec<(u32, f32)>>,
}

impl AccessGraph {
    /// Routes queries that are distributed like the rows of `index`, which must have some.
    pub fn sample(index: &IndexView, random: &mut impl RngExt) -> Result<Self, FormatError> {
        let keys: Vec<SegmentKey> = index.list_segments().collect();
        let segments = index.get_runs().iter().flat_map(|run| run.get_segments());
        let distribution = WeightedIndex::new(segments.map(|segment| u64::from(segment.row_count)))
            .expect("segments have rows");
        let sources: Vec<[(SegmentKey, u32); 3]> = (0..MAX_QUERY_COUNT.min(QUERIES_PER_SEGMENT * keys.len()))
            .map(|_| std::array::from_fn(|_| (keys[random.sample(&distribution)], random.random())))
            .collect();
        let index = &Arc::new(index.clone());
        let samples: Vec<Vec<LikelyVisit>> = (sources.par_iter())
            .map(|groups| list_likely_visits(index, &synthesize_query(index, groups)))
            .collect::<Result<_, _>>()?;

        let visits =
            Visits { run_rates: vec![0.0; index.get_runs().len()], segment_loads: vec![0.0; keys.len()] };
        let mut graph = Self { visits, queries: Vec::new(), visitors: vec![Vec::new(); keys.len()] };
        for (query, sample) in (0..).zip(samples) {
            let (mut visited, mut run_probabilities) = (Vec::new(), FxHashMap::<u32, f32>::default());
            for LikelyVisit { key, fraction, is_forced } in sample {
                let segment = keys.partition_point(|other| *other < key);
                let probability = if is_forced { 1.0 } else { fraction / (fraction + MARGINAL_FRACTION) };
                graph.visits.segment_loads[segment] += probability * (TASK_LOAD + fraction.sqrt());
                graph.visitors[segment].push((query, probability));
                visited.push((segment as u32, probability));
                let run_probability = run_probabilities.entry(key.0).or_default();
                *run_probability = run_probability.max(probability);
            }
            for (run_index, probability) in run_probabilities {
                graph.visits.run_rates[run_index as usize] += probability / sources.len() as f32;
            }
            graph.queries.push(visited);
        }
        Ok(graph)
    }

    /// Returns how often each segment that `is_sharded` accepts is visited with `segment`. The weights sum to at most 1.
    pub fn list_edges(&self, segment: usize, is_sharded: impl Fn(usize) -> bool) -> Vec<(u32, f32)> {
        let mut weights = FxHashMap::<u32, f32>::default();
        for &(query, probability) in &self.visitors[segment] {
            for &(other, other_probability) in &self.queries[query as usize] {
                if other as usize != segment && is_sharded(other as usize) {
                    *weights.entry(other).or_default() += probability * other_probability;
                }
            }
        }
        let mut edges: Vec<(u32, f32)> = weights.into_iter().collect();
        edges.sort_unstable_by(|left, right| right.1.total_cmp(&left.1).then(left.0.cmp(&right.0)));
        let total = edges.iter().map(|edge| edge.1).sum::<f32>().max(f32::MIN_POSITIVE);
        edges.iter().take(MAX_DEGREE).map(|&(other, weight)| (other, weight / total)).collect()
    }
}

/// Returns a vector like a row of the first of three groups, each given as a segment and a random number.
/// The difference of the other two centroids stands for the row's residual.
fn synthesize_query(index: &IndexView, groups: &[(SegmentKey, u32); 3]) -> Vec<f32> {
    let [mut cell, plus, minus] = groups.map(|((run_index, segment_index), draw)| {
        let run = &index.get_runs()[run_index as usize];
        let groups = get_offset_range(&run.segment_offsets, segment_index as usize);
        restore_cell(index.get_metric(), run, &run.groups, groups.start + draw as usize % groups.len())
    });
    let squared_norm = pagevec_vector::compute_squared_distance(&plus.centroid, &minus.centroid);
    let scale = (cell.squared_radius / squared_norm).sqrt();
    if scale.is_finite() {
        let residual = plus.centroid.iter().zip(&minus.centroid).map(|(plus, minus)| scale * (plus - minus));
        cell.centroid.iter_mut().zip(residual).for_each(|(value, residual)| *value += residual);
    }
    cell.centroid
}
