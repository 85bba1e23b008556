//! The loop of a search: plan reads, rerank, and resume while too many neighbors are expected to be missing.
//!
//! The positions up to each step's width are filled from the reads of the first step that suffices for them. That
//! defines one order of results per query and version. `top_k` decides only how many steps are fetched in advance, so
//! pages are disjoint although each takes one round.

use pagevec_vector::convert_to_squared_distance;

use super::SearchBackend;
use super::candidates::{CandidateStream, StepRow};
use super::error_model::ErrorModel;
use super::read_plan::ReadPlan;
use super::rerank::Reranker;

/// The effort levels that the read plan of a filtered query gains. Its rows can be so scattered that no range yields a
/// further neighbor, and then the plan misses all that it is allowed to.
pub(super) const FILTER_READ_EFFORT: f32 = 9.0;

pub(super) struct LookAhead<'a, 'b, B> {
    pub reranker: &'a mut Reranker<'b, B>,
    pub stream: &'a mut CandidateStream<'b, B>,
    pub plan: ReadPlan,
}

impl<B: SearchBackend> LookAhead<'_, '_, B> {
    /// Fills the answer of the reranker. Returns `false` if its remaining positions need more than `max_rescan_bytes`,
    /// or [a full scan](Reranker::needs_full_scan).
    pub async fn search(mut self) -> Result<bool, B::Error> {
        let context = self.reranker.context;
        let (last_step, parameters) = (context.last_step, &context.query.parameters);
        let mut first_steps = Vec::new();
        for answer_step in 0..=last_step {
            self.extend_plan(answer_step).await?;
            first_steps.push(self.plan.find_first_useful_step(answer_step, context.get_width(answer_step)));
            self.extend_plan(first_steps[answer_step]).await?;
        }
        self.read_round().await?;
        self.reranker.add_incidental_rows().await?;
        let mut step = 0;
        for (answer_step, first_step) in first_steps.into_iter().enumerate() {
            step = step.max(first_step);
            loop {
                let model = self.fit_model(answer_step, step);
                if !model.needs_resumption(&self.plan, step, parameters) {
                    self.stream.work.tie_tolerance =
                        model.tie_tolerance / convert_to_squared_distance(context.index.get_metric(), 1.0);
                    break self.reranker.extend_answer(context.get_width(answer_step), step);
                }
                if parameters.is_exhaustive {
                    self.stream.limit = model.cutoff;
                }
                // The limit does not depend on `top_k`, so that all pages reach it at the same position.
                let max_row_count = self.count_rows(first_step) + parameters.get_max_rescan_row_count();
                step = self.find_sufficient_step(&model, step + 1, max_row_count).await?;
                if self.count_rows(step) > max_row_count {
                    return Ok(false);
                }
                if step >= self.plan.read_step_count {
                    // The same round serves the later positions.
                    let last_model = self.fit_model(last_step, self.plan.read_step_count - 1);
                    self.find_sufficient_step(&last_model, step, max_row_count).await?;
                    self.read_round().await?;
                }
            }
            if self.reranker.needs_full_scan(context.get_width(answer_step)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Returns the number of candidates that the planned `step` holds.
    fn count_rows(&self, step: usize) -> usize {
        self.plan.steps[step].row_count.max(self.stream.reply_row_counts[step])
    }

    /// Appends steps to the plan until it has `last_step`.
    async fn extend_plan(&mut self, last_step: usize) -> Result<(), B::Error> {
        let (context, parameters) = (self.reranker.context, self.reranker.context.query.parameters);
        for step in self.plan.steps.len()..=last_step {
            let (rows, boundary) = self.stream.take_step(step).await?;
            let (mut plan, width) = (std::mem::take(&mut self.plan), context.get_width(step));
            plan.rows.extend(rows);
            // A plan for more candidates than one step usually may add takes over a millisecond.
            let is_long = plan.rows.len() > parameters.base_candidate_count;
            let filter_effort = if context.query.filter.is_some() { FILTER_READ_EFFORT } else { 0.0 };
            let parameters = parameters.widen_reads(boundary.extra_effort.max(filter_effort));
            let add_step = move || plan.add_step(width, boundary, &parameters);
            self.plan = if is_long { context.backend.compute(add_step).await } else { add_step() };
        }
        Ok(())
    }

    /// Reads what the unread steps of the plan add.
    async fn read_round(&mut self) -> Result<(), B::Error> {
        let steps =
            std::mem::replace(&mut self.plan.read_step_count, self.plan.steps.len())..self.plan.steps.len();
        let rows: Vec<&StepRow> =
            self.plan.rows.iter().filter(|row| steps.contains(&row.read_step)).collect();
        self.reranker.add_rows(&rows, &self.plan.ranges).await
    }

    /// Returns the model for the width of `answer_step`, from the rows that `step` reads.
    fn fit_model(&self, answer_step: usize, step: usize) -> ErrorModel {
        let Reranker { context, records, .. } = &*self.reranker;
        let (width, metric) = (context.get_width(answer_step), context.index.get_metric());
        let square = |distance| convert_to_squared_distance(metric, distance);
        let rows = self.plan.rows.iter().filter(|row| row.read_step <= step);
        let samples = rows.map(|row| (&row.estimate, square(records[&row.key].hit.distance)));
        let max_distance = square(self.reranker.find_distance(width, step));
        ErrorModel::fit(samples, width, max_distance, self.stream.limit, metric, &context.query.parameters)
    }

    /// Returns the first step from `step` on that `model` expects to suffice or that has over `max_row_count`
    /// candidates, and plans it.
    async fn find_sufficient_step(
        &mut self,
        model: &ErrorModel,
        mut step: usize,
        max_row_count: usize,
    ) -> Result<usize, B::Error> {
        let context = self.reranker.context;
        let parameters = &context.query.parameters;
        loop {
            self.extend_plan(step).await?;
            // Once the plan replaces the whole answer, the model's cutoff is far too large to plan with.
            let is_outdated =
                model.cutoff.is_finite() && self.plan.count_certain_rows(step, model.cutoff) >= model.width;
            if is_outdated
                || self.count_rows(step) > max_row_count
                || model.is_sufficient(&self.plan, step, parameters.max_miss_share / 2.0, parameters)
            {
                return Ok(step);
            }
            // The width has saturated, so no later step adds a row. Valid estimates are sufficient by then.
            if super::steps::get_step_width(step) == usize::MAX {
                let message = "the distance estimates of a run or log object are invalid";
                return Err(crate::FormatError::new(&crate::Extent::default(), message).into());
            }
            step += 1;
        }
    }
}
