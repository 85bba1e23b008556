//! The rows with the highest BM25 scores: one pass over the segments sums the statistics, and a second one scores.
//!
//! The statistics are those of the live rows, so no score depends on how rows are divided among runs and the log. See
//! `journal/keyword-ranking.md`.

use std::collections::BTreeSet;
use std::sync::Arc;

use pagevec_error::Result;
use pagevec_index::{
    BestRows, Bm25Weights, Filter, Hit, Operator, RankedRow, Ranking, RankingOutput, RankingReply,
    RankingSelect, RowLocation, Schema, SelectMatch, SelectMode, SelectQuery, SelectReply, Value, ValueKey,
};

use super::groups::Group;
use super::{Page, ReadOutput};
use crate::query::read_current_rows;
use crate::query::scan_stages::{ScanStage, ScanStages};
use crate::query::version_reader::VersionReader;
use crate::request::{GroupLimit, ReadResult, TextSearchRequest};
use crate::segments::RunSelection;

/// Each pass for a group limit returns this many times the rows of the previous one, up to `MAX_PASS_ROW_COUNT`.
const PASS_GROWTH: usize = 4;
const MAX_PASS_ROW_COUNT: usize = 20_000;

impl VersionReader<'_> {
    pub(super) async fn execute_text_search(
        self,
        request: &TextSearchRequest,
        page: Page<'_>,
    ) -> Result<ReadOutput> {
        let Self { service, version, state, .. } = self;
        let schema = version.get_schema();
        let mut ranking = request.ranking.clone();
        ranking.conform_to(schema)?;
        version.check_filter_indexes(Some(&ranking.to_filter()))?;
        let mut filter = request.filter.clone();
        filter.iter_mut().try_for_each(|filter| schema.conform_filter(filter))?;
        request.group_limit.iter().try_for_each(|limit| limit.get_types(schema).map(drop))?;

        let _guard = state.lookups.lock_stage().await;
        let own_filter = match &filter {
            // `ReadRequest::restrict_rows` has appended the filter of the scope.
            Some(Filter::And(operands)) if state.row_filter.is_some() => operands.first(),
            filter => filter.as_ref(),
        };
        let partition_filter = own_filter.and_then(|filter| select_partition_keys(schema, filter));
        let mut row_filter = state.row_filter.as_deref().cloned();
        row_filter.iter_mut().try_for_each(|filter| schema.conform_filter(filter))?;
        let statistics_filter = combine_filters([partition_filter, row_filter]);
        let mut search = TextSearch::new(self, ranking, version.select_runs(statistics_filter.as_ref()));
        search.compute_weights(statistics_filter).await?;
        let filter = page.restrict_filter(filter);
        let rows = match &request.group_limit {
            Some(group_limit) => search.find_admitted_rows(filter, request.top_k, group_limit, &page).await?,
            None => {
                let rows = search.find_best_rows(filter, request.top_k).await?;
                rows.into_iter().map(|row| (Group::new(), row)).collect()
            }
        };
        let (groups, rows): (Vec<_>, Vec<_>) = rows.into_iter().skip(request.offset).unzip();
        let mut hits = Vec::new();
        let mut matches = Vec::new();
        for RankedRow { score, id, position, record, .. } in rows {
            let id = id.expect("the last pass loads the ids");
            hits.push(Hit { id: id.clone(), distance: score, vector: None, attributes: None });
            matches.push(SelectMatch { id, run_id: record.artifact_id, position, record });
        }
        let needs_records = (request.include_vector || request.include_attributes) && !hits.is_empty();
        if needs_records {
            let mut batch =
                read_current_rows(&service.segment_client, version, &state.lookups, &matches).await?;
            let attributes = std::mem::take(&mut batch.attributes);
            for (index, (hit, attributes)) in hits.iter_mut().zip(attributes).enumerate() {
                hit.vector = request.include_vector.then(|| batch.get_vector(index).to_vec());
                hit.attributes = request.include_attributes.then_some(attributes);
            }
        }
        let continuation =
            page.continue_search(hits.iter().zip(&groups).map(|(hit, group)| (&hit.id, &group[..])));
        Ok(ReadOutput { continuation, read_rounds: needs_records.into(), ..ReadResult::Hits(hits).into() })
    }
}

struct TextSearch<'a> {
    reader: VersionReader<'a>,
    /// All passes read the same layout, since they name rows by their positions.
    runs: RunSelection,
    stages: ScanStages<'a>,
    ranking: Arc<Ranking>,
    weights: Vec<Bm25Weights>,
    /// The rows whose patch in the log changes a ranked attribute. Their postings are outdated, so the coordinator
    /// scores them.
    patched_filter: Option<Filter>,
    /// Those of them with a positive score, best first.
    patched_rows: Vec<RankedRow>,
}

/// Returns the conjunction of `filters`.
fn combine_filters(filters: [Option<Filter>; 2]) -> Option<Filter> {
    filters.into_iter().flatten().reduce(|left, right| Filter::And(vec![left, right]))
}

/// Returns the filter for all rows of the partition keys to which `filter` is confined, if it is. Statistics of other
/// keys would cost a visit of their segments, and reveal their words.
fn select_partition_keys(schema: &Schema, filter: &Filter) -> Option<Filter> {
    let name = schema.get_partition_key()?;
    let values = filter.find_required_values(name)?;
    let is_listed = Filter::compare(
        name,
        Operator::In,
        Value::Array(values.iter().flatten().copied().cloned().collect()),
    );
    let is_missing = Filter::Compare { attribute: name.to_owned(), operator: Operator::Eq, value: None };
    Some(if values.contains(&None) { Filter::Or(vec![is_listed, is_missing]) } else { is_listed })
}

impl<'a> TextSearch<'a> {
    fn new(reader: VersionReader<'a>, ranking: Ranking, runs: RunSelection) -> Self {
        let names = Vec::from_iter(ranking.list_attribute_names().map(str::to_owned));
        Self {
            reader,
            runs,
            stages: ScanStages::new(reader.service, &reader.state.lookups),
            ranking: ranking.into(),
            weights: Vec::new(),
            patched_filter: reader.version.log.get_patches().select_patched_rows(&names),
            patched_rows: Vec::new(),
        }
    }

    /// Returns the query for the rows of `filter` whose text has a patch, or for the others.
    fn create_query(&self, filter: &Option<Filter>, is_patched: bool, output: RankingOutput) -> SelectQuery {
        let condition = self.patched_filter.clone().map(|filter| if is_patched { filter } else { !filter });
        SelectQuery {
            filter: combine_filters([filter.clone(), condition]),
            mode: SelectMode::Ranking(RankingSelect { ranking: self.ranking.clone(), output }.into()),
        }
    }

    async fn select_rows(&self, query: SelectQuery) -> Result<SelectReply> {
        let VersionReader { service, namespace, version, .. } = self.reader;
        service.select_in_log_and_runs(namespace, version, self.runs.clone(), true, query).await
    }

    /// Sets `weights` from the statistics of the rows of `filter`, and `patched_rows` to those among them.
    async fn compute_weights(&mut self, filter: Option<Filter>) -> Result<()> {
        let VersionReader { service, version, .. } = self.reader;
        let query = self.create_query(&filter, false, RankingOutput::Statistics);
        let (SelectReply { ranking: mut reply, .. }, patched) =
            futures::try_join!(self.select_rows(query), self.fetch_patched_profiles(&filter))?;
        reply.append(patched);
        let has_patched_rows = !reply.rows.is_empty();
        service.environment.count_event_if(has_patched_rows, "patched text in a ranking");
        let ranking = self.ranking.clone();
        let patches = version.log.get_patches().clone();
        let score_rows = move || {
            reply.apply_patches(&ranking, &patches);
            let weights = ranking.compute_weights(&reply.statistics);
            reply.score_profiles(&ranking, &weights);
            (weights, reply.rows)
        };
        (self.weights, self.patched_rows) =
            if has_patched_rows { service.environment.compute_heavy(score_rows).await } else { score_rows() };
        Ok(())
    }

    /// Returns the stored profiles of the rows of `filter` whose text has a patch.
    async fn fetch_patched_profiles(&self, filter: &Option<Filter>) -> Result<RankingReply> {
        let quota = &self.reader.state.lookups.quota;
        if self.patched_filter.is_none() {
            return Ok(RankingReply::default());
        }
        let SelectQuery { filter, mode } = self.create_query(filter, true, RankingOutput::Profiles);
        let select_rows = |mode| self.select_rows(SelectQuery { filter: filter.clone(), mode });
        // A patch by filter can change millions of rows, so their memory is charged before they are sent.
        let row_count = select_rows(SelectMode::Count).await?.count as usize;
        let estimated_bytes = row_count * (size_of::<RankedRow>() + self.ranking.measure_profile_bytes());
        quota.charge_bytes(estimated_bytes)?;
        let reply = select_rows(mode).await?.ranking;
        quota.charge_bytes(reply.get_memory_bytes().saturating_sub(estimated_bytes))?;
        Ok(reply)
    }

    /// Returns the `limit` best rows of `filter`, which must be among those of the statistics.
    async fn find_best_rows(&mut self, filter: Option<Filter>, limit: usize) -> Result<Vec<RankedRow>> {
        let patched_rows = self.select_patched_rows(&filter, limit).await?;
        let mut best = BestRows { weights: self.weights.clone(), limit, min_score: 0.0, loads_ids: false };
        let mut reply = self.score_indexed_rows(&filter, &best, patched_rows.clone()).await?;
        // Loading ids in the first place would read pages for the best rows of every segment.
        if reply.rows.iter().any(|row| row.id.is_none()) {
            best = BestRows { min_score: best.compute_min_score(&reply), loads_ids: true, ..best };
            reply = self.score_indexed_rows(&filter, &best, patched_rows).await?;
        }
        Ok(reply.rows)
    }

    /// Returns the first `limit` of `patched_rows` that match `filter`.
    async fn select_patched_rows(&self, filter: &Option<Filter>, limit: usize) -> Result<Vec<RankedRow>> {
        if filter.is_none() || self.patched_rows.is_empty() {
            return Ok(self.patched_rows.iter().take(limit).cloned().collect());
        }
        let filter = combine_filters([filter.clone(), self.patched_filter.clone()]);
        let matches = self.select_rows(SelectQuery { filter, mode: SelectMode::Bitmaps }).await?;
        let is_match = |row: &&RankedRow| {
            matches.positions.get(&row.record.artifact_id).is_some_and(|run| run.contains(row.position))
        };
        Ok(self.patched_rows.iter().filter(is_match).take(limit).cloned().collect())
    }

    /// Returns the best of the sorted `patched_rows` and of the other rows of `filter`.
    async fn score_indexed_rows(
        &mut self,
        filter: &Option<Filter>,
        best: &BestRows,
        patched_rows: Vec<RankedRow>,
    ) -> Result<RankingReply> {
        let VersionReader { service, namespace, version, .. } = self.reader;
        let mut reply = RankingReply { rows: patched_rows, ..RankingReply::default() };
        self.stages.begin_scan();
        while let Some(ScanStage { runs, includes_log }) = self.stages.plan_stage(&self.runs, best.limit)? {
            let min_score = best.compute_min_score(&reply);
            let query = self.create_query(
                filter,
                false,
                RankingOutput::BestRows(BestRows { min_score, ..best.clone() }),
            );
            reply.append(
                service.select_in_log_and_runs(namespace, version, runs, includes_log, query).await?.ranking,
            );
            self.stages.record_reply(reply.get_memory_bytes(), reply.rows.len())?;
            reply.retain_best_rows(best.limit);
        }
        Ok(reply)
    }

    /// Returns the `limit` best rows that `group_limit` admits. Each pass excludes the groups that the earlier ones filled.
    async fn find_admitted_rows(
        &mut self,
        filter: Option<Filter>,
        limit: usize,
        group_limit: &GroupLimit,
        page: &Page<'_>,
    ) -> Result<Vec<(Group, RankedRow)>> {
        let types = group_limit.get_types(self.reader.version.get_schema())?;
        let mut full_groups = BTreeSet::new();
        let mut admitted = Vec::new();
        let mut pass_row_count = limit;
        loop {
            // With fewer than `limit` admitted rows, the last pass has filled a group. So this one reaches further.
            pass_row_count = (PASS_GROWTH * pass_row_count).min(MAX_PASS_ROW_COUNT).max(limit);
            let condition =
                (!full_groups.is_empty()).then(|| !group_limit.create_filter(&types, &full_groups));
            let rows =
                self.find_best_rows(combine_filters([filter.clone(), condition]), pass_row_count).await?;
            let has_further_rows = rows.len() == pass_row_count;
            let groups = self.fetch_groups(group_limit, &rows).await?;
            admitted.extend(groups.into_iter().zip(rows));
            admitted.sort_by(|(_, left), (_, right)| left.compare_rank(right));
            page.retain_admitted_rows(&mut admitted, |(group, _)| group);
            if admitted.len() >= limit || !has_further_rows {
                admitted.truncate(limit);
                return Ok(admitted);
            }
            admitted.sort_by(|(left, _), (right, _)| left.cmp(right));
            let groups = admitted.chunk_by(|(left, _), (right, _)| left == right);
            full_groups.extend(groups.filter_map(|rows| {
                let (group, _) = &rows[0];
                (rows.len() == page.get_group_capacity(group)).then(|| group.clone())
            }));
            admitted.retain(|(group, _)| full_groups.contains(group));
        }
    }

    /// Returns the current group of each of `rows`.
    async fn fetch_groups(&mut self, limit: &GroupLimit, rows: &[RankedRow]) -> Result<Vec<Group>> {
        let get_location =
            |row: &RankedRow| RowLocation { run_id: row.record.artifact_id, position: row.position };
        let mut groups =
            self.reader.fetch_indexed_groups(limit, rows.iter().map(get_location).collect()).await?;
        self.stages
            .record_reply(groups.values().flatten().map(ValueKey::get_memory_bytes).sum(), rows.len())?;
        let patches = self.reader.version.log.get_patches();
        let find_group = |row: &RankedRow| {
            let mut group = groups.remove(&(row.record.artifact_id, row.position)).expect("the row is live");
            if let Some(patch) = row.id.as_ref().and_then(|id| patches.find_patch(id)) {
                patch.apply_to_keys(&limit.attributes, &mut group);
            }
            group
        };
        Ok(rows.iter().map(find_group).collect())
    }
}
