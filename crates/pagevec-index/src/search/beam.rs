//! Block beam search over the stored graph: the baseline that the look-ahead is measured against.

use rustc_hash::FxHashSet;

use super::bound::DistanceBound;
use super::math::{get_sort_key, keep_smallest};
use super::protocol::{Candidate, Work};
use super::rerank::Reranker;
use super::router::Router;
use super::{ScanQuery, SearchBackend};

/// The most storage blocks that one round reads.
const BEAM_WIDTH: usize = 8;
/// The most segments that the search enters. Edges do not cross runs, so one entry is not enough.
const ENTRY_SEGMENT_COUNT: usize = 8;

/// Follows edges from the nearest blocks until the nearest rows have no promising unread neighbor.
///
/// The search list is the reranker's nearest rows, so its request's `top_k` is the list size.
pub(super) async fn search_beam<B: SearchBackend>(
    reranker: &mut Reranker<'_, B>,
    log_candidates: &[Candidate],
) -> Result<(), B::Error> {
    let (query, list_size) = (reranker.query, reranker.request.top_k);
    let mut router = Router::new(reranker.index, &query.rotated)?;
    let entry_count = ENTRY_SEGMENT_COUNT.min(reranker.index.runs().len());
    let entry_query = ScanQuery { bound: DistanceBound::new(list_size, f32::INFINITY, 0.0), ..query.clone() };
    let mut tasks = router.choose_segments(entry_count, &entry_query.bound, &query.parameters);
    tasks.iter_mut().for_each(|task| task.work = Work::Enter);
    let mut frontier = reranker.collect_candidates(entry_query, tasks).await?;
    frontier.extend_from_slice(log_candidates);
    let mut seen: FxHashSet<_> = frontier.iter().map(Candidate::get_key).collect();
    let mut expanded = FxHashSet::default();
    loop {
        let bound = reranker.get_exact_bound();
        frontier.retain(|row| row.estimate <= bound && !reranker.read_keys.contains(&row.get_key()));
        keep_smallest(&mut frontier, list_size, |row| (get_sort_key(row.estimate), row.get_key()));
        if frontier.is_empty() {
            return Ok(());
        }
        let (mut extents, mut taken_count) = (Vec::new(), 0);
        for row in &frontier {
            let extent = reranker.get_space(row.source).get_extent(row.addresses[0], row.unit_count);
            if !extents.contains(&extent) {
                if extents.len() == BEAM_WIDTH {
                    break;
                }
                extents.push(extent);
            }
            taken_count += 1;
        }
        reranker.read_ranges(extents, &frontier).await?;
        frontier.drain(..taken_count);
        let mut keys = reranker.list_neighbors(|key| expanded.insert(key))?;
        keys.retain(|key| seen.insert(*key));
        let bound = reranker.get_exact_bound();
        frontier.extend(reranker.estimate_rows(keys, bound).await?);
    }
}
