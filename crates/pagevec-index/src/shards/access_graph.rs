//! Which segments queries visit, and which of them together. It needs only the top layers.

use pagevec_vector::{Projection, get_rotated_dimension};
use rand::RngExt;
use rayon::prelude::*;
use rustc_hash::FxHashMap;

use crate::format::get_offset_range;
use crate::search::{RotatedQueries, Router, SegmentKey};
use crate::{DEFAULT_EFFORT, FormatError, IndexView, SearchParameters, SearchRequest};

const QUERIES_PER_ADDED_SEGMENT: usize = 16;
/// Bounds on the queries that estimate the visit rates.
const MIN_QUERY_COUNT: usize = 256;
const MAX_QUERY_COUNT: usize = 32_768;
/// The segments of one query that count.
const SEGMENTS_PER_QUERY: usize = 24;
/// A segment with this fraction of a query's neighbors is visited with a probability of one half.
const MARGINAL_FRACTION: f32 = 0.005;
const MAX_DEGREE: usize = 96;

/// A weighted graph whose vertices are the segments of [`IndexView::list_segments`].
pub(super) struct AccessGraph {
    /// The fraction of the queries that visit each segment.
    pub visit_rates: Vec<f32>,
    /// The relative CPU time that queries spend in each segment.
    pub loads: Vec<f32>,
    /// For each added segment, how often each other one is visited with it. The weights of a list sum to at most 1.
    pub edges: Vec<Vec<(u32, f32)>>,
}

impl AccessGraph {
    /// Routes synthetic queries: some near the ascending segments `added`, and some distributed like all rows.
    pub fn sample(index: &IndexView, added: &[usize], random: &mut impl RngExt) -> Result<Self, FormatError> {
        let keys: Vec<SegmentKey> = index.list_segments().collect();
        let count = keys.len();
        let mut graph =
            Self { visit_rates: vec![0.0; count], loads: vec![0.0; count], edges: vec![Vec::new(); count] };
        if added.is_empty() || count == 1 {
            return Ok(graph);
        }
        let row_counts = index
            .get_runs()
            .iter()
            .flat_map(|run| run.get_segments())
            .map(|segment| u64::from(segment.row_count));
        let distribution = rand::distr::weighted::WeightedIndex::new(row_counts).expect("segments have rows");
        let global_count = (QUERIES_PER_ADDED_SEGMENT * added.len())
            .clamp(MIN_QUERY_COUNT, MAX_QUERY_COUNT)
            .min(QUERIES_PER_ADDED_SEGMENT * count);
        let mut sources: Vec<usize> = (0..global_count).map(|_| random.sample(&distribution)).collect();
        sources.extend(added.repeat(QUERIES_PER_ADDED_SEGMENT));
        let sources: Vec<[(SegmentKey, u32); 3]> = (sources.into_iter())
            .map(|source| {
                [source, random.sample(&distribution), random.sample(&distribution)]
                    .map(|segment| (keys[segment], random.random()))
            })
            .collect();

        let parameters = SearchParameters::new(&SearchRequest::default(), DEFAULT_EFFORT);
        let route_query = |groups: &[(SegmentKey, u32); 3]| {
            let query = RotatedQueries::new(index, &synthesize_query(index, groups));
            let best = Router::new(index, &query, &parameters)?.list_best_segments(SEGMENTS_PER_QUERY);
            Ok(best
                .into_iter()
                .map(|(key, fraction)| (keys.partition_point(|other| *other < key), fraction))
                .collect())
        };
        let queries: Vec<Vec<(usize, f32)>> =
            sources.par_iter().map(route_query).collect::<Result<_, FormatError>>()?;

        let get_probability = |fraction: f32| fraction / (fraction + MARGINAL_FRACTION);
        for &(segment, fraction) in queries[..global_count].iter().flatten() {
            graph.visit_rates[segment] += get_probability(fraction) / global_count as f32;
            graph.loads[segment] += fraction.sqrt();
        }
        let mut weights = vec![FxHashMap::<u32, f32>::default(); added.len()];
        for visits in &queries {
            for &(segment, fraction) in visits {
                let Ok(added_index) = added.binary_search(&segment) else { continue };
                for &(other, other_fraction) in visits.iter().filter(|visit| visit.0 != segment) {
                    *weights[added_index].entry(other as u32).or_default() +=
                        get_probability(fraction) * get_probability(other_fraction);
                }
            }
        }
        for (&segment, weights) in added.iter().zip(weights) {
            let mut edges: Vec<(u32, f32)> = weights.into_iter().collect();
            edges.sort_unstable_by(|left, right| right.1.total_cmp(&left.1).then(left.0.cmp(&right.0)));
            let total = edges.iter().map(|edge| edge.1).sum::<f32>().max(f32::MIN_POSITIVE);
            graph.edges[segment] =
                edges.iter().take(MAX_DEGREE).map(|&(other, weight)| (other, weight / total)).collect();
        }
        Ok(graph)
    }
}

/// Returns a vector like a row of the first of three groups, each given as a segment and a random number.
/// The difference of the other two centroids stands for the row's residual.
fn synthesize_query(index: &IndexView, groups: &[(SegmentKey, u32); 3]) -> Vec<f32> {
    let [mut cell, plus, minus] = groups.map(|((run_index, segment_index), draw)| {
        let run = &index.get_runs()[run_index as usize];
        let groups = get_offset_range(&run.segment_offsets, segment_index as usize);
        let mut cell = run
            .groups
            .decode_cell(groups.start + draw as usize % groups.len(), get_rotated_dimension(run.dimension));
        cell.centroid.iter_mut().zip(run.origin.iter()).for_each(|(value, origin)| *value += origin);
        let basis = run.get_basis().map(|basis| &**basis);
        let projection = Projection { metric: index.get_metric(), dimension: run.dimension, basis };
        cell.centroid = projection.restore_vector(&cell.centroid);
        cell
    });
    let squared_norm = pagevec_vector::compute_squared_distance(&plus.centroid, &minus.centroid);
    let scale = (cell.squared_radius / squared_norm).sqrt();
    if scale.is_finite() {
        let residual = plus.centroid.iter().zip(&minus.centroid).map(|(plus, minus)| scale * (plus - minus));
        cell.centroid.iter_mut().zip(residual).for_each(|(value, residual)| *value += residual);
    }
    cell.centroid
}
