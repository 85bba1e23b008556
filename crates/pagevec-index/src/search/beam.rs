//! Block beam search over the stored graph: the baseline that the look-ahead is measured against.

use rustc_hash::FxHashSet;

use super::SearchBackend;
use super::context::Context;
use super::log_scan::LogScan;
use super::math::{get_sort_key, keep_smallest};
use super::protocol::Work;
use super::rerank::Reranker;
use super::router::Router;
use super::walk::Candidates;

/// The size of the search list, as a multiple of `top_k`.
pub(super) const BEAM_LIST_FACTOR: usize = 3;
/// The most storage blocks that one round reads.
const BEAM_WIDTH: usize = 8;
/// The most segments that the search enters. Edges do not cross runs, so one entry is not enough.
const ENTRY_SEGMENT_COUNT: usize = 8;

/// Follows edges from the nearest blocks until the nearest rows have no promising unread neighbor.
///
/// The search list is the reranker's nearest rows, so its request's `top_k` is the list size.
pub(super) async fn search_beam<B: SearchBackend>(reranker: &mut Reranker<'_, B>) -> Result<(), B::Error> {
    let Context { index, log, request, backend } = reranker.context;
    let (query, list_size) = (reranker.query.clone(), request.top_k);
    let mut log_scan = LogScan::new(Candidates::new(query.bound.clone()));
    log_scan.extend(log, index.get_runs().len(), &query, backend).await?;
    reranker.output.add_scan_work(&log_scan.found.work);
    let mut frontier = reranker.register_candidates(log_scan.found.rows);
    let entry_count = ENTRY_SEGMENT_COUNT.min(index.get_runs().len());
    let mut tasks = Router::new(index, &query.rotated, &query.parameters)?.choose_entry_segments(entry_count);
    tasks.iter_mut().for_each(|task| task.work = Work::Enter);
    frontier.extend(reranker.collect_candidates(query, tasks).await?);
    let mut seen = FxHashSet::default();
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
        let mut keys = reranker.list_neighbors(|key| expanded.insert(key));
        keys.retain(|key| seen.insert(*key));
        let bound = reranker.get_exact_bound();
        frontier.extend(reranker.estimate_rows(keys, bound).await?);
    }
}
