//! Block beam search over the stored graph: the baseline that the look-ahead is measured against.

use pagevec_vector::convert_to_squared_distance;
use rustc_hash::FxHashSet;

use super::SearchBackend;
use super::candidates::{CandidateStream, StepRow};
use super::error_model::ErrorModel;
use super::math::get_sort_key;
use super::pool::{Boundary, EXTRA_ROW_COUNT};
use super::rerank::Reranker;
use super::steps::{find_step, get_step_width};

/// Starts from the candidates of the traversal, and follows edges until the nearest rows have no promising unread
/// neighbor, once per step. A round reads at most one storage block per row of the first step. Returns `false` if the
/// remaining positions need [a full scan](Reranker::needs_full_scan), as they also do if codes cannot separate the nearest rows.
pub(super) async fn search_beam<B: SearchBackend>(
    reranker: &mut Reranker<'_, B>,
    stream: &mut CandidateStream<'_, B>,
) -> Result<bool, B::Error> {
    let (context, mut frontier) = (reranker.context, Vec::new());
    let (mut candidate_keys, mut estimated_keys) = (FxHashSet::default(), FxHashSet::default());
    let (mut taken_step_count, mut last_boundary, mut samples) = (0, Boundary::default(), Vec::new());
    let (metric, parameters) = (context.index.get_metric(), &context.query.parameters);
    let square_distance = |distance| convert_to_squared_distance(metric, distance);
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
            last_boundary = boundary;
        }
        let list_size = width.saturating_add(EXTRA_ROW_COUNT);
        loop {
            frontier.extend(found.into_iter().filter(|row| candidate_keys.insert(row.key)));
            frontier.sort_by_key(|row| (get_sort_key(row.estimate.distance), row.key));
            let [cutoff, bound] =
                [width, list_size].map(|rank| square_distance(reranker.find_distance(rank, usize::MAX)));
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
                let samples = samples.iter().map(|(estimate, distance)| (estimate, *distance));
                if ErrorModel::fit(samples, width, cutoff, stream.limit, metric, parameters)
                    .has_overflow(last_boundary)
                {
                    return Ok(false);
                }
                break reranker.extend_answer(width, usize::MAX);
            }
            blocks.sort_unstable();
            reranker.add_rows(&Vec::from_iter(&rows), &blocks).await?;
            let get_distance = |row: &StepRow| square_distance(reranker.records[&row.key].hit.distance);
            samples.extend(rows.iter().map(|row| (row.estimate, get_distance(row))));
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
