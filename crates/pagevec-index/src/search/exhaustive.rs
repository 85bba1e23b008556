//! Reads every row that its error bound does not rule out, including those dropped from candidate lists.

use super::SearchBackend;
use super::finder::Finder;
use super::protocol::{Candidate, RowKey};
use super::rerank::Reranker;
use super::segment_scan::sort_candidates;
use super::truncation::RANGE_ROW_COUNT;

/// A round that reads every probable candidate reads up to twice `top_k` plus this many.
const ROUND_ROW_COUNT: usize = 512;
/// Each further round reads twice as many candidates, up to this number.
const MAX_ROUND_ROW_COUNT: usize = 4_096;

pub(super) fn get_round_row_count(top_k: usize) -> usize {
    top_k.saturating_mul(2).saturating_add(ROUND_ROW_COUNT)
}

/// Finds the nearest rows, or fails if that needs more than `SearchParameters::max_rescan_bytes`.
pub(super) async fn search_exhaustively<B: SearchBackend>(
    finder: &mut Finder,
    reranker: &mut Reranker<'_, B>,
) -> Result<(), B::Error> {
    let candidates = reranker.find_candidates(finder, reranker.context.request.top_k).await?.rows;
    read_candidates(reranker, candidates, u64::MAX).await?;
    read_truncated_rows(reranker).await
}

/// Scans again the ranges whose dropped rows the exact k-th distance does not rule out, and reads those rows.
pub(super) async fn read_truncated_rows<B: SearchBackend>(
    reranker: &mut Reranker<'_, B>,
) -> Result<(), B::Error> {
    let parameters = reranker.query.parameters;
    let max_retained_bytes = reranker.retained_bytes.saturating_add(parameters.max_rescan_bytes);
    let includes_ties = parameters.is_exhaustive || reranker.has_code_collision;
    let mut ranges = reranker.truncations.list_ranges(includes_ties).into_iter();
    loop {
        let (bound, mut keys) = (reranker.get_improvement_bound(), Vec::<RowKey>::new());
        while keys.len() < RANGE_ROW_COUNT as usize
            && let Some(range) = ranges.next().filter(|range| range.lower_bound.max(0.0) <= bound)
        {
            let end = range.positions.end.min(reranker.get_source_row_count(range.source));
            let range_keys = (range.positions.start..end).map(|position| (range.source, position));
            keys.extend(range_keys.filter(|key| !reranker.read_keys.contains(key)));
        }
        if keys.is_empty() {
            return Ok(());
        }
        let mut candidates = reranker.rescan_rows(keys, bound).await?;
        sort_candidates(&mut candidates);
        read_candidates(reranker, candidates, max_retained_bytes).await?;
    }
}

/// Reads `candidates` in their order, until the exact k-th distance rules out the rest.
async fn read_candidates<B: SearchBackend>(
    reranker: &mut Reranker<'_, B>,
    mut candidates: Vec<Candidate>,
    max_retained_bytes: u64,
) -> Result<(), B::Error> {
    let top_k = reranker.context.request.top_k;
    let mut round_row_count = get_round_row_count(top_k);
    while !candidates.is_empty() {
        if reranker.retained_bytes > max_retained_bytes {
            return Err(reranker.context.backend.create_limit_error(format!(
                "the {top_k} nearest rows are undetermined after reading {} rows, which reached the limit of {} \
                 bytes of memory: too many rows are almost equally far from the query vector; add a filter, use ANN \
                 instead of kNN, or rescale vector components that are far larger than the others",
                reranker.read_keys.len(),
                reranker.query.parameters.max_rescan_bytes
            )));
        }
        reranker.read_all(candidates.drain(..round_row_count.min(candidates.len())).collect()).await?;
        let limit = reranker.query.get_candidate_limit(reranker.get_improvement_bound());
        candidates.retain(|row| {
            limit.admits(row.estimate, row.error) && !reranker.read_keys.contains(&row.get_key())
        });
        round_row_count = round_row_count.max(MAX_ROUND_ROW_COUNT.min(round_row_count.saturating_mul(2)));
    }
    Ok(())
}
