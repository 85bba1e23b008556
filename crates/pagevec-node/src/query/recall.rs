//! Recall measurement on demand.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_index::{Filter, Hit, RowId, SearchRequest, Strategy};
use pagevec_storage::Priority;

use super::ReadSet;
use super::search::create_search;
use crate::error::{Error, Result};
use crate::indexer::Probes;
use crate::namespace::{Namespace, Snapshot};
use crate::{LookupRequest, Node, RecallSample};

const SAMPLE_CONCURRENCY: usize = 8;

/// Returns the share of the exact neighbors, given by their ascending `exact_distances`, that `hits`
/// matches. Rows tied with the last distance are interchangeable, but do not replace a closer row.
pub fn compute_recall(hits: &[Hit], exact_distances: &[f32]) -> f64 {
    let Some(&last) = exact_distances.last() else { return 1.0 };
    let tied_slot_count = exact_distances.iter().filter(|&&distance| distance == last).count();
    let closer_count = hits.iter().filter(|hit| hit.distance < last).count();
    let tied_count = hits.iter().filter(|hit| hit.distance == last).count();
    (closer_count + tied_count.min(tied_slot_count)) as f64 / exact_distances.len() as f64
}

impl Node {
    /// Compares the default search with the exhaustive one on one version. The queries are `vector`, or
    /// else up to `sample_count` stored rows.
    pub async fn measure_recall(
        self: &Arc<Self>,
        name: &str,
        vector: Option<Vec<f32>>,
        sample_count: usize,
        top_k: usize,
        filter: Option<Filter>,
    ) -> Result<Vec<RecallSample>> {
        let namespace = &self.namespaces.open(name)?;
        let snapshot = &self.confirm_snapshot(namespace).await?;
        let queries = match vector {
            Some(vector) => vec![(None, vector)],
            None => self.sample_queries(namespace, snapshot, sample_count).await?,
        };
        let search = |request: SearchRequest| {
            self.run_read(move || {
                let search = create_search(snapshot, request.clone());
                async {
                    let reads = ReadSet::new(self.open_artifacts(namespace, Priority::Warming));
                    Ok(self.run_search(&mut search?, snapshot, &reads).await?.hits)
                }
            })
        };
        let samples = stream::iter(queries).map(|(excluded_id, vector)| {
            let request = SearchRequest {
                excluded_id,
                filter: filter.clone(),
                vector: vector.clone(),
                top_k,
                ..SearchRequest::default()
            };
            async {
                let exact_request = SearchRequest { strategy: Strategy::Exhaustive, ..request.clone() };
                let (approximate_hits, exact_hits) =
                    futures::try_join!(search(request), search(exact_request))?;
                let exact_distances: Vec<_> = exact_hits.iter().map(|hit| hit.distance).collect();
                let recall = compute_recall(&approximate_hits, &exact_distances);
                Ok::<_, Error>(RecallSample { vector, approximate_hits, exact_hits, recall })
            }
        });
        samples.buffered(SAMPLE_CONCURRENCY).try_collect().await
    }

    /// Takes the index's probes, which are a uniform sample, and then the first rows in id order.
    async fn sample_queries(
        &self,
        namespace: &Namespace,
        snapshot: &Snapshot,
        sample_count: usize,
    ) -> Result<Vec<(Option<RowId>, Vec<f32>)>> {
        let probes = Probes::read(&self.open_artifacts(namespace, Priority::Warming), &snapshot.head).await?;
        let live_probes = probes.0.into_iter().filter(|probe| !snapshot.log.masks(&probe.id));
        let mut rows: Vec<_> = live_probes.take(sample_count).map(|probe| (probe.id, probe.vector)).collect();
        if rows.len() < sample_count {
            let filter = Some(!Filter::id_in(rows.iter().map(|(id, _)| id.clone()).collect()));
            let limit = sample_count - rows.len();
            let request = LookupRequest { filter, limit, include_vector: true, ..LookupRequest::default() };
            let reads = ReadSet::new(self.open_artifacts(namespace, Priority::Query));
            let found = self.lookup_rows(namespace, snapshot, &request, &reads).await?.rows;
            rows.extend(found.into_iter().filter_map(|row| Some((row.id, row.vector?))));
        }
        Ok(rows.into_iter().map(|(id, vector)| (Some(id), vector)).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tied_row_does_not_replace_a_closer_one() {
        let create_hit = |distance| Hit { id: RowId::Integer(0), distance, vector: None, attributes: None };
        let exact_distances = [0.1, 0.2, 0.5, 0.5];
        assert_eq!(compute_recall(&[0.1, 0.2, 0.5, 0.5].map(create_hit), &exact_distances), 1.0);
        assert_eq!(compute_recall(&[0.1, 0.5, 0.5, 0.5].map(create_hit), &exact_distances), 0.75);
        assert_eq!(compute_recall(&[0.2, 0.5, 0.6, 0.7].map(create_hit), &exact_distances), 0.5);
    }
}
