//! One order of results per query and version, of which every `offset` and `top_k` returns a slice.
//!
//! Approximate searches of different widths disagree, so slices of their answers would repeat and skip rows.
//! Instead, each range of positions belongs to a tier: a search of a fixed width, less the rows of earlier tiers.

mod shared_reads;

use futures::future::try_join_all;
use rustc_hash::FxHashSet;

use self::shared_reads::{MergedExtents, create_tier_backends};
use super::{Hit, Search, SearchBackend, SearchOutput, SearchRequest};
use crate::LogView;

/// A search whose pages are disjoint. Like a [`Search`], it can be run again on a newer log.
#[derive(Debug)]
pub struct PagedSearch {
    /// Each search with its `top_k`, which is also the end of its range of positions.
    tiers: Vec<(Search, usize)>,
    merged_extents: MergedExtents,
    offset: usize,
    end: usize,
}

/// Returns the widths 10, 30, 100, 300 and so on, up to the first that is at least `end`.
pub fn list_tier_widths(end: usize) -> impl Iterator<Item = usize> {
    std::iter::successors(Some(10usize), move |&width| {
        (width < end)
            .then(|| if width % 3 == 0 { (width / 3).saturating_mul(10) } else { width.saturating_mul(3) })
    })
}

impl PagedSearch {
    /// Prepares the positions from `offset` to `request.top_k`.
    pub fn new(
        request: SearchRequest,
        offset: usize,
        create_search: impl Fn(SearchRequest) -> Search,
    ) -> Self {
        let end = request.top_k;
        let create_tier = |top_k| (create_search(SearchRequest { top_k, ..request.clone() }), top_k);
        let mut tiers: Vec<_> = list_tier_widths(end).map(create_tier).collect();
        if tiers[0].0.is_always_exhaustive() {
            tiers = vec![create_tier(end)];
        }
        Self { tiers, merged_extents: MergedExtents::default(), offset, end }
    }

    /// See [`Search::walk_runs`].
    pub async fn walk_runs<B: SearchBackend>(&mut self, log: &LogView, backend: &B) -> Result<(), B::Error> {
        try_join_all(self.tiers.iter_mut().map(|(search, _)| search.walk_runs(log, backend))).await.map(drop)
    }

    /// Returns the rows of the page, nearest first. The tiers run concurrently, so they add no read round.
    pub async fn run<B: SearchBackend>(
        &mut self,
        log: &LogView,
        backend: &B,
    ) -> Result<SearchOutput, B::Error> {
        let backends = create_tier_backends(backend, &mut self.merged_extents, self.tiers.len());
        let mut searches = Vec::new();
        for ((search, _), backend) in self.tiers.iter_mut().zip(backends) {
            searches.push(async move { search.run(log, &backend).await });
        }
        let outputs = try_join_all(searches).await?;
        let (mut page, mut found_ids, mut assigned_count) =
            (SearchOutput::default(), FxHashSet::default(), 0);
        for (output, (_, width)) in outputs.into_iter().zip(&self.tiers) {
            page.read_rounds = page.read_rounds.max(output.read_rounds);
            page.scan_stages = page.scan_stages.max(output.scan_stages);
            page.read_count += output.read_count;
            page.read_bytes += output.read_bytes;
            page.segment_task_count += output.segment_task_count;
            page.scanned_code_count += output.scanned_code_count;
            page.hits.extend(output.hits.into_iter().filter(|hit| found_ids.insert(hit.id.clone())));
            // Rows beyond the tier's width stay, and compete for the positions of the next tier.
            sort_hits(&mut page.hits[assigned_count..]);
            assigned_count = page.hits.len().min(*width);
        }
        page.hits.truncate(self.end);
        page.hits.drain(..self.offset.min(page.hits.len()));
        sort_hits(&mut page.hits);
        Ok(page)
    }
}

fn sort_hits(hits: &mut [Hit]) {
    hits.sort_by(|left, right| left.distance.total_cmp(&right.distance).then_with(|| left.id.cmp(&right.id)));
}
