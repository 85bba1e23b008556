//! Block beam search over the stored graph: the baseline that the look-ahead is measured against.

use pagevec_vector::convert_to_squared_distance;
use rustc_hash::FxHashSet;

use super::SearchBackend;
use super::candidates::{CandidateStream, StepRow};
use super::math::get_sort_key;
use super::pool::EXTRA_ROW_COUNT;
use super::rerank::Reranker;
use super::steps::{find_step, get_step_width};

/// Starts from the candidates of the traversal, and follows edges until the nearest rows have no promising unread
/// neighbor, once per step. A round reads at most one storage block per row of the first step. Returns `false` if the
/// remaining positions need [a full scan](Reranker::needs_full_scan).
pub(super) async fn search_beam<B: SearchBackend>(
    reranker: &mut Reranker<'_, B>,
    stream: &mut CandidateStream<'_, B>,
) -> Result<bool, B::Error> {
    let (context, mut frontier) = (reranker.context, Vec::new());
    let (mut candidate_keys, mut estimated_keys) = (FxHashSet::default(), FxHashSet::default());
    let mut taken_step_count = 0;
    for step in 0..=context.last_step {
        let (width, mut found, mut last_step) = (context.get_width(step), Vec::new(), step);
        while taken_step_count <= last_step {
            let (rows, boundary) = stream.take_step(taken_step_count).await?;
            // Behind excluded rows the codes rank poorly, and most edges lead to excluded rows.
            if boundary.is_truncated && taken_step_count == step {
                last_step = find_step(rows.len());
            }
            found.extend(rows);
            taken_step_count += 1;
        }
        let list_size = width.saturating_add(EXTRA_ROW_COUNT);
        loop {
            frontier.extend(found.into_iter().filter(|row| candidate_keys.insert(row.key)));
            frontier.sort_by_key(|row| (get_sort_key(row.estimate.distance), row.key));
            let [cutoff, bound] = [width, list_size].map(|rank| {
                convert_to_squared_distance(
                    context.index.get_metric(),
                    reranker.find_distance(rank, usize::MAX),
                )
            });
            let mut blocks = Vec::new();
            let is_selected = |row: &mut StepRow| {
                let is_read = reranker.records.contains_key(&row.key) || blocks.contains(&row.records[0]);
                let needs_read = !is_read
                    && blocks.len() < get_step_width(0)
                    && (row.estimate.distance <= bound || row.estimate.lower_bound <= cutoff);
                blocks.extend(needs_read.then_some(row.records[0]));
                is_read || needs_read
            };
            let rows: Vec<StepRow> = frontier.extract_if(.., is_selected).collect();
            if rows.is_empty() {
                break reranker.extend_answer(width, usize::MAX);
            }
            blocks.sort_unstable();
            reranker.add_rows(&Vec::from_iter(&rows), &blocks).await?;
            let mut keys: Vec<_> = reranker.incidental_rows.drain(..).map(|row| row.0).collect();
            for (key, _) in reranker.find_nearest_rows(list_size, usize::MAX) {
                keys.extend(reranker.records[&key].edges.iter().map(|&position| (key.0, position)));
            }
            keys.retain(|&key| estimated_keys.insert(key));
            let candidates = context.estimate_rows(keys, &mut stream.work).await?;
            found = candidates.into_iter().map(|row| StepRow::new(context, row)).collect();
        }
        if reranker.needs_full_scan(width) {
            return Ok(false);
        }
    }
    Ok(true)
}
