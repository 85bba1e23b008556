//! The recall gate: real queries on a candidate index choose its search effort before it is published.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_index::{
    DEFAULT_EFFORT, Hit, LogView, MAX_EFFORT, Search, SearchRequest, SelectMode, SelectQuery, Strategy,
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
const GATE_RECALL: f64 = 0.962;
/// Calibration takes the lowest effort that reaches this recall on the tuning probes.
const TUNING_RECALL: f64 = 0.975;
const SEARCH_CONCURRENCY: usize = 48;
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
        let updates =
            probes.0.iter_mut().filter(|probe| has_new_rows || probe.get_distance_limit().is_none());
        let updates = updates.map(|probe| async move {
            let distance_limit = probe.get_distance_limit();
            let request = SearchRequest {
                strategy: Strategy::Exhaustive,
                distance_limit,
                ..create_request(probe, NEIGHBOR_COUNT)
            };
            let first_run_index = if distance_limit.is_some() { first_new_run_index as u32 } else { 0 };
            probe.add_neighbors(self.search(request, MAX_EFFORT, first_run_index).await?);
            Ok(())
        });
        stream::iter(updates.collect::<Vec<_>>()).buffer_unordered(SEARCH_CONCURRENCY).try_collect().await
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
            let recall = self.measure_recall(&gating, effort).await?;
            if recall >= GATE_RECALL || (effort == MAX_EFFORT && recall >= REQUIRED_RECALL) {
                return Ok(Measurement { effort, recall, probe_count: gating.len() as u32 });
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
            && self.measure_recall(probes, effort - 1).await? >= TUNING_RECALL
        {
            effort -= 1;
        }
        Ok(effort)
    }

    async fn raise_effort(&self, probes: &[&Probe], mut effort: u8) -> Result<u8> {
        while effort < MAX_EFFORT && self.measure_recall(probes, effort).await? < TUNING_RECALL {
            effort += 1;
        }
        Ok(effort)
    }

    async fn measure_recall(&self, probes: &[&Probe], effort: u8) -> Result<f64> {
        let mut searches = Vec::new();
        for probe in probes {
            searches.push(async move {
                let hits = self.search(create_request(probe, RECALL_DEPTH), effort, 0).await?;
                let distances: Vec<_> =
                    probe.neighbors.iter().take(RECALL_DEPTH).map(|(_, distance)| *distance).collect();
                Ok::<_, Error>(compute_recall(&hits, &distances))
            });
        }
        let recalls: Vec<f64> = stream::iter(searches).buffered(SEARCH_CONCURRENCY).try_collect().await?;
        let recall =
            if recalls.is_empty() { 1.0 } else { recalls.iter().sum::<f64>() / recalls.len() as f64 };
        tracing::debug!(namespace = %self.artifacts.namespace, effort, recall, "measured probe recall");
        Ok(recall)
    }

    async fn search(&self, request: SearchRequest, effort: u8, first_run_index: u32) -> Result<Vec<Hit>> {
        retry_transient(&self.node.environment, RETRY_DELAY, || async {
            let reads = &ReadSet::new(self.artifacts.clone());
            let backend = Backend {
                segments: &self.node.segments,
                run_set: &self.index.run_set,
                first_run_index,
                reads,
            };
            let mut search = Search::new(self.index.view.clone(), request.clone(), effort);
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
