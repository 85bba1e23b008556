//! The nearest rows with at most a given number per group. See `journal/group-limits.md`.
//!
//! `plan.rs` finds the candidates and their groups from the codes in memory, and one read plan usually ranks them. The
//! positions that it leaves open are filled by ordinary searches: one for each group that has many rows near the query,
//! and one for all other rows.

mod plan;
mod yield_timer;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use futures::future::{try_join, try_join_all};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagevec_error::Result;
use pagevec_index::{
    Filter, GroupAnswer, Hit, ScalarType, Search, SearchOutput, SearchRequest, Strategy, ValueKey,
};
use rustc_hash::{FxHashMap, FxHashSet};

use self::plan::Planner;
use self::yield_timer::YieldTimer;
use super::groups::Group;
use super::search::{apply_patches, conform_search, run_search};
use super::{Page, ReadOutput};
use crate::query::shared_round::RoundTicket;
use crate::query::version_reader::{BatchState, VersionReader};
use crate::query::{QueryService, ReadQuota};
use crate::request::{GroupLimit, ReadRequest, ReadResult};
use crate::{Artifacts, LoadedVersion, MemoryClass};

const MAX_CONCURRENT_GROUP_COUNT: usize = 128;

/// Several steps can return one hit, whose memory is charged once.
type GroupedHit = (Group, Arc<Hit>);

/// A search for the `top_k` nearest rows inside or outside `groups`.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct PartialSearch {
    groups: BTreeSet<Group>,
    is_outside: bool,
    top_k: usize,
}

/// The hits of a [`PartialSearch`], and its work as an output without hits.
type PartialOutput = (Vec<GroupedHit>, SearchOutput);

#[derive(Default)]
struct Answer {
    /// In the order of their positions.
    rows: Vec<GroupedHit>,
    /// The number of leading positions that are final, including those for which no row exists.
    final_width: usize,
    /// An output without hits.
    work: SearchOutput,
}

struct GroupSearch<'a> {
    reader: VersionReader<'a>,
    request_index: usize,
    /// Conforms to the schema.
    request: SearchRequest,
    page: Page<'a>,
    limit: &'a GroupLimit,
    group_types: Vec<ScalarType>,
    yield_timer: YieldTimer,
}

/// Returns the widths 10, 20, 50, 100 and so on, up to the first that reaches `top_k`.
fn list_step_widths(top_k: usize) -> Vec<usize> {
    let get_width = |step: usize| [10, 20, 50][step % 3] * 10usize.pow(step as u32 / 3);
    (0..).take_while(|&step| step == 0 || get_width(step - 1) < top_k).map(get_width).collect()
}

fn compare_hits(left: &Hit, right: &Hit) -> std::cmp::Ordering {
    left.distance.total_cmp(&right.distance).then_with(|| left.id.cmp(&right.id))
}

/// Appends the first `step_hits` that `answer` lacks and whose groups have capacity left in it, until it
/// has as many rows as the step. A wider step can find a nearer row of a full group, but then has one row less of that
/// group in common with `answer`, so enough hits remain.
fn extend_answer(answer: &mut Vec<GroupedHit>, mut step_hits: Vec<GroupedHit>, page: &Page) {
    let row_count = step_hits.len();
    if row_count > answer.len() {
        let ids = FxHashSet::from_iter(answer.iter().map(|(_, hit)| &hit.id));
        step_hits.retain(|(_, hit)| !ids.contains(&hit.id));
        answer.append(&mut step_hits);
        page.retain_admitted_rows(answer, |(group, _)| group);
        answer.truncate(row_count);
    }
}

impl QueryService {
    /// Finds the nearest rows that `limit` admits in exactly `version`, which need not be published. Returns `None` if
    /// the memory pool refuses what the search needs.
    pub async fn search_groups(
        &self,
        artifacts: &Artifacts,
        version: &Arc<LoadedVersion>,
        request: &SearchRequest,
        limit: &GroupLimit,
    ) -> Result<Option<Vec<Hit>>> {
        let requests =
            [ReadRequest::Search { request: request.clone(), offset: 0, group_limit: Some(limit.clone()) }];
        let quota = ReadQuota::new(self.memory_pool.create_reservation(MemoryClass::Result));
        let state = &BatchState::new(artifacts.clone(), &requests, &quota);
        let namespace = &self.namespaces.open(&artifacts.namespace)?;
        let reader = VersionReader { service: self, namespace, version, state };
        match reader.execute_batch(&requests, &[]).await.map(|mut outcome| outcome.results.pop()) {
            Ok(Some(ReadResult::Hits(hits))) => Ok(Some(hits)),
            Ok(_) => unreachable!("the result of a search has hits"),
            Err(_) if quota.is_exceeded() => Ok(None),
            Err(error) => Err(error),
        }
    }
}

impl VersionReader<'_> {
    pub(super) async fn execute_group_search(
        self,
        request_index: usize,
        request: &SearchRequest,
        page: Page<'_>,
        limit: &GroupLimit,
        ticket: Option<RoundTicket>,
    ) -> Result<ReadOutput> {
        let mut request = conform_search(self.version, request.clone())?;
        request.filter = page.restrict_filter(request.filter);
        self.charge_rewrite(&request)?;
        let group_types = limit.get_types(self.version.get_schema())?;
        let search = GroupSearch {
            reader: self,
            request_index,
            request,
            page,
            limit,
            group_types,
            yield_timer: YieldTimer::start(),
        };
        search.find_page(ticket).await
    }
}

impl GroupSearch<'_> {
    /// Returns the rows from position `page.offset` to `top_k`.
    ///
    /// As in an ordinary search, each step fills the positions up to its width and does not depend on later steps. So
    /// pages are disjoint.
    async fn find_page(self, mut ticket: Option<RoundTicket>) -> Result<ReadOutput> {
        let top_k = self.request.top_k;
        let mut planner = Planner::new(&self);
        let mut answer = Answer::default();
        if self.allows_one_plan() {
            planner.plan_steps(top_k).await?;
        }
        if planner.candidates.get_planned_width() > 0 {
            // The state of this planner depends on `top_k`.
            let finished_planner = std::mem::replace(&mut planner, Planner::new(&self));
            answer = self.read_candidates(finished_planner, ticket.take()).await?;
        }
        if answer.final_width < top_k {
            self.fill_open_positions(&mut answer, planner, ticket).await?;
        }
        let Answer { rows, work: mut output, .. } = answer;
        let rows = Vec::from_iter(rows.into_iter().take(top_k).skip(self.page.offset));
        let continuation = self.page.continue_search(rows.iter().map(|(group, hit)| (&hit.id, &group[..])));
        output.hits = rows.into_iter().map(|(_, hit)| Arc::unwrap_or_clone(hit)).collect();
        output.hits.sort_by(compare_hits);
        Ok(ReadOutput { continuation, ..output.into() })
    }

    /// Returns whether the default recall suffices, and the columns have the current groups.
    fn allows_one_plan(&self) -> bool {
        let SearchRequest { strategy, recall_target, distance_limit, .. } = self.request;
        let patches = self.reader.version.log.get_patches();
        strategy == Strategy::LookAhead
            && recall_target.is_none()
            && distance_limit.is_none()
            && patches.select_patched_rows(&self.limit.attributes).is_none()
    }

    /// Reads the likely rows among the candidates of `planner` in one round.
    async fn read_candidates(&self, planner: Planner<'_>, ticket: Option<RoundTicket>) -> Result<Answer> {
        let VersionReader { service, version, state, .. } = self.reader;
        service.environment.count_event_if(true, "one read plan for a group limit");
        let mut search = service.create_conformed_search(version, self.request.clone(), 0).await?;
        let reads = &state.open_search((self.request_index, None)).reads;
        let _membership = reads.join_round(ticket);
        let backend = service.create_backend(version, &search, reads);
        let GroupAnswer { mut output, group_indexes, final_width } =
            search.read_groups(planner.candidates.into(), &version.log, &backend).await?;
        apply_patches(&mut output, version, &backend).await?;
        output.scanned_code_count += planner.scanned_code_count;
        let groups = FxHashMap::from_iter(planner.group_indexes.iter().map(|(group, index)| (index, group)));
        let rows = group_indexes.iter().zip(output.hits.drain(..));
        let rows = rows.map(|(index, hit)| (groups[index].clone(), Arc::new(hit))).collect();
        Ok(Answer { rows, final_width, work: output })
    }

    /// Extends `answer` to `top_k` with separate searches. Exact answers agree without common steps.
    async fn fill_open_positions(
        &self,
        answer: &mut Answer,
        mut planner: Planner<'_>,
        ticket: Option<RoundTicket>,
    ) -> Result<()> {
        let SearchRequest { top_k, strategy, .. } = self.request;
        let mut widths = if strategy == Strategy::Exhaustive { vec![top_k] } else { list_step_widths(top_k) };
        widths.retain(|&width| width > answer.final_width);
        let mut remainders = Vec::new();
        for &width in &widths {
            remainders.push(planner.plan_remainder(width).await?);
        }
        let groups = BTreeSet::from_iter(remainders.iter().flat_map(|remainder| remainder.groups.clone()));
        self.reader.service.environment.count_event_if(!groups.is_empty(), "separate search of a group");
        let (mut group_searches, mut remainder_searches) = (Vec::new(), Vec::new());
        for group in &groups {
            let search = PartialSearch {
                groups: [group.clone()].into(),
                is_outside: false,
                top_k: self.page.get_group_capacity(group),
            };
            // The round would wait forever for a search that starts after it.
            let ticket = ticket.clone().filter(|_| group_searches.len() < MAX_CONCURRENT_GROUP_COUNT);
            group_searches.push(self.run_partial_search(search, ticket).boxed());
        }
        for remainder in &remainders {
            remainder_searches.push(self.run_partial_search(remainder.clone(), ticket.clone()).boxed());
        }
        drop(ticket);
        let group_searches =
            stream::iter(group_searches).buffered(MAX_CONCURRENT_GROUP_COUNT).try_collect::<Vec<_>>();
        let (group_outputs, remainder_outputs) =
            try_join(group_searches.boxed(), try_join_all(remainder_searches)).await?;

        let group_outputs = BTreeMap::from_iter(groups.into_iter().zip(group_outputs));
        let mut steps = Vec::new();
        for ((width, remainder), output) in widths.into_iter().zip(remainders).zip(remainder_outputs) {
            let group_hits =
                remainder.groups.iter().flat_map(|group| group_outputs[group].0.clone()).collect();
            steps.push(self.finish_step(width, group_hits, remainder, output).boxed());
        }
        let earlier_round_count = answer.work.read_rounds;
        let group_works = group_outputs.into_values().map(|(_, work)| (Vec::new(), work));
        for (hits, work) in try_join_all(steps).await?.into_iter().chain(group_works) {
            extend_answer(&mut answer.rows, hits, &self.page);
            answer.work.read_rounds = answer.work.read_rounds.max(earlier_round_count + work.read_rounds);
            answer.work.scanned_code_count += work.scanned_code_count;
        }
        answer.work.scanned_code_count += planner.scanned_code_count;
        Ok(())
    }

    /// Returns the `width` nearest rows that the limit admits. `group_hits` are those of the groups that `remainder`
    /// excludes. If its `output` has too few admitted rows, it is repeated without the groups that overflowed.
    async fn finish_step(
        &self,
        width: usize,
        mut group_hits: Vec<GroupedHit>,
        mut remainder: PartialSearch,
        (mut hits, mut work): PartialOutput,
    ) -> Result<PartialOutput> {
        loop {
            let mut nearest = Vec::from_iter(group_hits.iter().chain(&hits));
            nearest.sort_by(|left, right| compare_hits(&left.1, &right.1));
            self.page.retain_admitted_rows(&mut nearest, |(group, _)| group);
            nearest.truncate(width);
            // Every row that the remainder has not returned follows its last hit.
            let is_complete = hits.get(remainder.top_k - 1).is_none_or(|(_, last)| {
                nearest.get(width - 1).is_some_and(|(_, hit)| compare_hits(hit, last).is_le())
            });
            if is_complete {
                return Ok((nearest.into_iter().cloned().collect(), work));
            }
            self.reader.service.environment.count_event_if(true, "repeated search for a group limit");
            hits.sort_by(|left, right| left.0.cmp(&right.0));
            for rows in hits.chunk_by(|left, right| left.0 == right.0) {
                let (group, _) = &rows[0];
                let capacity = self.page.get_group_capacity(group);
                if rows.len() > capacity {
                    remainder.groups.insert(group.clone());
                    group_hits.extend_from_slice(&rows[..capacity]);
                }
            }
            // Among at least `width` hits, either enough are admitted or a group overflows. So this loop ends.
            remainder.top_k = (2 * remainder.top_k).min(plan::MAX_ROW_COUNT).max(width);
            let further_work;
            (hits, further_work) = self.run_partial_search(remainder.clone(), None).await?;
            work.read_rounds += further_work.read_rounds;
            work.scanned_code_count += further_work.scanned_code_count;
        }
    }

    async fn run_partial_search(
        &self,
        partial: PartialSearch,
        ticket: Option<RoundTicket>,
    ) -> Result<PartialOutput> {
        let request = SearchRequest { include_attributes: true, ..self.request.clone() };
        let mut search = self.create_search(request, &partial).await?;
        let VersionReader { service, version, state, .. } = self.reader;
        let reads = &state.open_search((self.request_index, Some(partial))).reads;
        let _membership = reads.join_round(ticket);
        let backend = service.create_backend(version, &search, reads);
        let mut output = run_search(&mut search, version, &backend).await?;
        drop(backend);
        let add_group = |mut hit: Hit| {
            let values = self.limit.attributes.iter().map(|name| hit.attributes.as_ref()?.get(name));
            let group = values.map(ValueKey::from_value).collect();
            hit.attributes.take_if(|_| !self.request.include_attributes);
            (group, Arc::new(hit))
        };
        Ok((output.hits.drain(..).map(add_group).collect(), output))
    }

    async fn create_search(&self, request: SearchRequest, partial: &PartialSearch) -> Result<Search> {
        self.yield_timer.yield_if_due().await;
        let condition = (!partial.groups.is_empty()).then(|| {
            let is_inside = self.limit.create_filter(&self.group_types, &partial.groups);
            if partial.is_outside { !is_inside } else { is_inside }
        });
        let filter =
            condition.into_iter().chain(request.filter).reduce(|left, right| Filter::And(vec![left, right]));
        let request = SearchRequest { filter, top_k: partial.top_k, ..request };
        self.reader.service.create_conformed_search(self.reader.version, request, 0).await
    }
}

#[cfg(test)]
mod tests {
    use pagevec_index::Value;

    use super::*;

    #[test]
    fn nearer_row_of_a_full_group_yields_to_the_next_admitted_row() {
        // The last digit of an id is its group, and the id is its distance.
        let create_hits = |ids: &[u64]| {
            Vec::from_iter(ids.iter().map(|&id| {
                let hit = Hit { id: id.into(), distance: id as f32, vector: None, attributes: None };
                (vec![ValueKey::from_value(Some(&Value::Uint(id % 10)))], Arc::new(hit))
            }))
        };
        for (max_row_count, first_step, second_step, expected) in [
            (1, [21, 32], [11, 32, 43, 54], [21, 32, 43, 54]),
            (2, [31, 42], [11, 21, 42, 53], [31, 42, 11, 53]),
        ] {
            let mut answer = create_hits(&first_step);
            extend_answer(&mut answer, create_hits(&second_step), &Page::with_group_limit(max_row_count));
            assert_eq!(answer, create_hits(&expected));
        }
    }
}
