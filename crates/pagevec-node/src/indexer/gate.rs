//! The recall gate: real queries on a candidate index choose its search effort before it is published.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_index::{
    DEFAULT_EFFORT, Hit, IndexView, LogView, MAX_EFFORT, Search, SearchParameters, SearchRequest, SelectMode,
    SelectQuery, Strategy,
};

use super::probes::{NEIGHBOR_COUNT, Probe, Probes, RECALL_DEPTH};
use super::retry_transient;
use crate::Node;
use crate::artifacts::Artifacts;
use crate::error::{Error, ErrorCode, Result};
use crate::namespace::LoadedIndex;
use crate::query::{Backend, ReadSet, compute_recall, read_matches};

/// The promise. No index is published below it.
const REQUIRED_RECALL: f64 = 0.95;
/// The effort is raised below this recall. The margin covers the sampling error of the probes.
const GATE_RECALL: f64 = 0.96;
/// Calibration takes the lowest effort that reaches this recall on the tuning probes.
const TUNING_RECALL: f64 = 0.97;
/// Probes run in batches of this size, until the mean is this many standard errors from its threshold.
const BATCH_PROBE_COUNT: usize = 128;
const DECISIVE_ERROR_MULTIPLE: f64 = 3.0;
/// A batch can lack the rare bad queries, so the standard deviation of a query's recall counts as at least this.
const MIN_STANDARD_DEVIATION: f64 = 0.05;
/// The search for a probe's neighbors reads every row whose estimate is within this many standard errors, so it
/// misses at most 0.02% of them. It merges few ranges, because the leader's network link bounds a publication.
const NEIGHBOR_ERROR_MULTIPLE: f32 = 3.5;
const NEIGHBOR_BYTES_PER_READ: f32 = 60_000.0;
/// Indexer memory per concurrent probe search. Its reads take about a twentieth of that.
const MEMORY_PER_SEARCH: u64 = 32 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The outcome of the gate.
pub struct Measurement {
    pub effort: u8,
    pub recall: f64,
    pub probe_count: u32,
}

/// Runs probes against a candidate index.
pub struct Gate<'a> {
    pub node: &'a Node,
    pub artifacts: &'a Artifacts,
    pub index: &'a Arc<LoadedIndex>,
}

impl Gate<'_> {
    /// Brings the neighbors of every probe up to date. The runs from `first_new_run_index` on hold the
    /// rows that the probes have not seen.
    pub async fn update_neighbors(&self, probes: &mut Probes, first_new_run_index: usize) -> Result<()> {
        let has_new_rows = first_new_run_index < self.index.tops.len();
        let new_runs = &self.index.create_partial_view(first_new_run_index);
        let updates =
            probes.0.iter_mut().filter(|probe| has_new_rows || probe.get_distance_limit().is_none());
        let updates = updates.map(|probe| async move {
            let distance_limit = probe.get_distance_limit();
            let request = SearchRequest {
                strategy: Strategy::Exhaustive,
                distance_limit,
                ..create_request(probe, NEIGHBOR_COUNT)
            };
            let view = if distance_limit.is_some() { new_runs } else { &self.index.view };
            let parameters = SearchParameters {
                candidate_error_multiple: NEIGHBOR_ERROR_MULTIPLE,
                read_cost: 1.0,
                bytes_per_read: NEIGHBOR_BYTES_PER_READ,
                ..SearchParameters::new(&request, MAX_EFFORT)
            };
            probe.add_neighbors(self.search(request, parameters, view).await?);
            Ok(())
        });
        stream::iter(updates.collect::<Vec<_>>()).buffer_unordered(self.get_concurrency()).try_collect().await
    }

    /// Replaces the probes that a mass deletion removed with the first rows in id order.
    pub async fn replenish(&self, probes: &mut Probes, probe_count: usize, dimension: usize) -> Result<()> {
        if 2 * probes.0.len() >= probe_count.min(self.index.live_row_count as usize) {
            return Ok(());
        }
        let query = SelectQuery {
            filter: None,
            mode: SelectMode::FirstById { limit: probe_count, descending: false },
        };
        let matches = self.node.segments.select(&self.index.run_set, query).await?.matches;
        let rows = read_matches(&ReadSet::new(self.artifacts.clone()), &matches, dimension).await?;
        probes.add_candidates((0..rows.len()).map(|index| Probe::from_row(&rows, index)), probe_count);
        Ok(())
    }

    /// Returns an effort near `effort` at which the index passes. With `should_calibrate`, it can also be lower.
    pub async fn choose_effort(
        &self,
        probes: &Probes,
        mut effort: u8,
        should_calibrate: bool,
    ) -> Result<Measurement> {
        let (tuning, gating): (Vec<_>, Vec<_>) = probes.0.iter().partition(|probe| probe.is_for_tuning());
        if should_calibrate {
            effort = self.calibrate(&tuning, effort).await?;
        }
        loop {
            let (recall, probe_count) = self.measure_recall(&gating, effort, REQUIRED_RECALL).await?;
            if recall >= GATE_RECALL || (effort == MAX_EFFORT && recall >= REQUIRED_RECALL) {
                return Ok(Measurement { effort, recall, probe_count });
            }
            if effort == MAX_EFFORT {
                return Err(Error::new(
                    ErrorCode::Internal,
                    format!("exhaustive search has a recall of only {recall}"),
                ));
            }
            effort = self.raise_effort(&tuning, effort + 1).await?;
        }
    }

    /// Probes are stored rows, which are easier than foreign queries, so they never lower the effort below
    /// the default.
    async fn calibrate(&self, probes: &[&Probe], start: u8) -> Result<u8> {
        let mut effort = self.raise_effort(probes, start).await?;
        while effort <= start
            && effort > DEFAULT_EFFORT
            && self.reaches_tuning_recall(probes, effort - 1).await?
        {
            effort -= 1;
        }
        Ok(effort)
    }

    async fn raise_effort(&self, probes: &[&Probe], mut effort: u8) -> Result<u8> {
        while effort < MAX_EFFORT && !self.reaches_tuning_recall(probes, effort).await? {
            effort += 1;
        }
        Ok(effort)
    }

    async fn reaches_tuning_recall(&self, probes: &[&Probe], effort: u8) -> Result<bool> {
        Ok(self.measure_recall(probes, effort, TUNING_RECALL).await?.0 >= TUNING_RECALL)
    }

    /// Returns the mean recall of as many probes as it takes to tell it from `threshold`, and their number.
    async fn measure_recall(&self, probes: &[&Probe], effort: u8, threshold: f64) -> Result<(f64, u32)> {
        let (mut recalls, mut mean) = (Vec::new(), 1.0);
        for batch in probes.chunks(BATCH_PROBE_COUNT) {
            let searches: Vec<_> = batch.iter().map(|probe| self.measure_probe(probe, effort)).collect();
            recalls.extend(
                stream::iter(searches).buffered(self.get_concurrency()).try_collect::<Vec<_>>().await?,
            );
            let count = recalls.len() as f64;
            mean = recalls.iter().sum::<f64>() / count;
            let variance = recalls.iter().map(|recall| (recall - mean).powi(2)).sum::<f64>() / count;
            let standard_error = variance.sqrt().max(MIN_STANDARD_DEVIATION) / count.sqrt();
            if (mean - threshold).abs() >= DECISIVE_ERROR_MULTIPLE * standard_error {
                break;
            }
        }
        tracing::debug!(namespace = %self.artifacts.namespace, effort, recall = mean, "measured probe recall");
        Ok((mean, recalls.len() as u32))
    }

    async fn measure_probe(&self, probe: &Probe, effort: u8) -> Result<f64> {
        let request = create_request(probe, RECALL_DEPTH);
        let parameters = SearchParameters::new(&request, effort);
        let hits = self.search(request, parameters, &self.index.view).await?;
        let distances: Vec<_> =
            probe.neighbors.iter().take(RECALL_DEPTH).map(|(_, distance)| *distance).collect();
        Ok(compute_recall(&hits, &distances))
    }

    fn get_concurrency(&self) -> usize {
        (self.node.indexer.memory_bytes / MEMORY_PER_SEARCH).clamp(4, BATCH_PROBE_COUNT as u64 / 2) as usize
    }

    /// Searches `view`, which has all runs of the index or its last ones.
    async fn search(
        &self,
        request: SearchRequest,
        parameters: SearchParameters,
        view: &Arc<IndexView>,
    ) -> Result<Vec<Hit>> {
        retry_transient(&self.node.environment, RETRY_DELAY, || async {
            let reads = &ReadSet::new(self.artifacts.clone());
            let backend = Backend {
                segments: &self.node.segments,
                run_set: &self.index.run_set,
                first_run_index: self.index.tops.len() - view.get_runs().len(),
                reads,
            };
            let mut search = Search::with_parameters(view.clone(), request.clone(), parameters);
            Ok(search.run(&LogView::default(), &backend).await?.hits)
        })
        .await
    }
}

fn create_request(probe: &Probe, top_k: usize) -> SearchRequest {
    SearchRequest {
        excluded_id: Some(probe.id.clone()),
        vector: probe.vector.clone(),
        top_k,
        ..SearchRequest::default()
    }
}
