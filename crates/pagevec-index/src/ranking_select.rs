//! The passes of a keyword search over the matching rows of a segment. See `journal/keyword-ranking.md`.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;

use pagevec_text::{Bm25Statistics, Bm25Weights, TextProfile};
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use crate::format::{IdLimit, decode_value};
use crate::rows::{Clause, RowMask, iterate_set_bits};
use crate::{Extent, FormatError, LogPatches, PageStage, Ranking, RowId, SegmentData};

/// The fewest new candidates that pay for a selection.
const MIN_UNPRUNED_ROW_COUNT: usize = 32;

/// What a select computes from the text of the matching rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankingSelect {
    /// Conformed.
    pub ranking: Arc<Ranking>,
    pub output: RankingOutput,
}

/// The result of a [`RankingSelect`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RankingOutput {
    Statistics,
    BestRows(BestRows),
    /// Every row with its id and its profiles, but without a score. The filter must bound their number.
    Profiles,
}

/// Selects the `limit` rows with the highest positive scores of at least `min_score`. Ties are in the order of the id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BestRows {
    /// For each clause.
    pub weights: Vec<Bm25Weights>,
    pub limit: usize,
    pub min_score: f32,
    /// If false, rows whose ids are stored in pages have no id, and precede the others of equal score.
    pub loads_ids: bool,
}

/// A row of a [`RankingReply`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RankedRow {
    pub score: f32,
    pub id: Option<RowId>,
    pub position: u32,
    /// The row's primary record, which is part of its run or log object.
    pub record: Extent,
    /// For each clause in [`RankingOutput::Profiles`], and otherwise empty.
    pub profiles: Vec<TextProfile>,
}

/// A score is never NaN.
impl Eq for RankedRow {}

impl RankedRow {
    /// Orders by descending score, and then by id.
    pub fn compare_rank(&self, other: &Self) -> Ordering {
        other
            .score
            .total_cmp(&self.score)
            .then_with(|| (&self.id, self.record).cmp(&(&other.id, other.record)))
    }
}

/// The answer of one or more segments to a [`RankingSelect`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RankingReply {
    /// For each clause. It is empty until a row is counted.
    #[serde(with = "crate::search::packed")]
    pub statistics: Vec<Bm25Statistics>,
    #[serde(with = "crate::search::packed")]
    pub rows: Vec<RankedRow>,
}

impl RankingReply {
    /// Adds the reply of other rows. [`RankingSelect::reduce_reply`] restores the order and the limit.
    pub fn append(&mut self, mut other: Self) {
        self.rows.append(&mut other.rows);
        for (clause_index, statistics) in other.statistics.iter().enumerate() {
            self.add_statistics(clause_index, statistics);
        }
    }

    /// Adds the `statistics` of further rows to those of one clause.
    fn add_statistics(&mut self, clause_index: usize, statistics: &Bm25Statistics) {
        self.statistics.resize(self.statistics.len().max(clause_index + 1), Bm25Statistics::default());
        self.statistics[clause_index].add_statistics(statistics);
    }

    /// Sorts the rows, and keeps the first `limit`.
    pub fn retain_best_rows(&mut self, limit: usize) {
        self.rows.sort_by(RankedRow::compare_rank);
        self.rows.truncate(limit);
    }

    /// Turns the stored profiles of the rows into their current ones, and adds those to the statistics. Each row must
    /// have one of `patches`.
    pub fn apply_patches(&mut self, ranking: &Ranking, patches: &LogPatches) {
        let mut evaluator = ranking.create_evaluator();
        let mut changes_by_patch = FxHashMap::default();
        let mut rows = std::mem::take(&mut self.rows);
        for row in &mut rows {
            let patch = row.id.as_ref().and_then(|id| patches.find_patch(id)).expect("the row has a patch");
            let changes = changes_by_patch
                .entry(std::ptr::from_ref(patch))
                .or_insert_with(|| ranking.analyze_patch(patch, &mut evaluator));
            for (clause_index, (profile, change)) in row.profiles.iter_mut().zip(changes).enumerate() {
                if let Some(change) = change {
                    profile.clone_from(change);
                }
                self.add_statistics(clause_index, &(&*profile).into());
            }
        }
        self.rows = rows;
    }

    /// Replaces the profiles of the rows with their scores, removes the rows that score 0, and sorts the others.
    pub fn score_profiles(&mut self, ranking: &Ranking, weights: &[Bm25Weights]) {
        let Ok(scores) = ranking.compute_scores::<Infallible>(|index| {
            Ok(self.rows.iter().map(|row| weights[index].score_profile(&row.profiles[index])).collect())
        });
        for (row, score) in self.rows.iter_mut().zip(scores) {
            row.score = score;
            row.profiles = Vec::new();
        }
        self.rows.retain(|row| row.score > 0.0);
        self.rows.sort_by(RankedRow::compare_rank);
    }

    pub fn get_memory_bytes(&self) -> usize {
        let measure_row = |row: &RankedRow| {
            row.id.as_ref().map_or(0, RowId::get_memory_bytes)
                + row.profiles.iter().map(TextProfile::get_memory_bytes).sum::<usize>()
        };
        size_of_val(self.rows.as_slice()) + self.rows.iter().map(measure_row).sum::<usize>()
    }
}

/// A row of a segment.
#[derive(Clone, Copy)]
struct Candidate {
    score: f32,
    row: usize,
}

impl BestRows {
    /// Returns the lowest score that a further row needs to enter the reduced `reply`.
    pub fn compute_min_score(&self, reply: &RankingReply) -> f32 {
        let last_row = self.limit.checked_sub(1).and_then(|index| reply.rows.get(index));
        last_row.map_or(f32::MIN_POSITIVE, |row| row.score).max(self.min_score)
    }

    /// Returns the best of `matches`. Ids that are stored in pages are compared by their page alone, so the result then
    /// also has the rows that tie with the last one.
    fn select_candidates(
        &self,
        data: &SegmentData,
        matches: &RowMask,
        scores: &[f32],
        mut min_score: f32,
    ) -> Vec<Candidate> {
        let compare_candidates = |left: &Candidate, right: &Candidate| -> Ordering {
            (right.score.total_cmp(&left.score))
                .then_with(|| data.segment.compare_ids_or_pages(left.row, right.row))
        };
        let prune_candidates = |candidates: &mut Vec<Candidate>| {
            let last_index = self.limit.checked_sub(1).filter(|&index| index < candidates.len())?;
            let (_, &mut last, _) = candidates.select_nth_unstable_by(last_index, compare_candidates);
            if !self.loads_ids {
                candidates.truncate(self.limit);
            }
            candidates.retain(|candidate| compare_candidates(candidate, &last).is_le());
            Some(last.score)
        };
        let mut candidates = Vec::new();
        let mut pruned_count = self.limit;
        for (word_index, (&word, word_scores)) in matches.words.iter().zip(scores.chunks(64)).enumerate() {
            // Without a short circuit, the comparisons are vectorized.
            if word == 0
                || !word_scores.iter().fold(false, |has_match, &score| has_match | (score >= min_score))
            {
                continue;
            }
            let rows = iterate_set_bits(word).map(|offset| 64 * word_index + offset);
            let word_candidates = rows.map(|row| Candidate { score: scores[row], row });
            candidates.extend(word_candidates.filter(|candidate| candidate.score >= min_score));
            if candidates.len() >= 2 * pruned_count + MIN_UNPRUNED_ROW_COUNT {
                min_score = prune_candidates(&mut candidates).unwrap_or(min_score);
                pruned_count = candidates.len();
            }
        }
        prune_candidates(&mut candidates);
        candidates
    }
}

/// Returns the profiles of the rows whose overlay changes the attribute of `clause`. A flush writes such an overlay
/// only before the attribute has a text index.
fn analyze_overlay(
    clause: &Clause<'_>,
    data: &SegmentData,
) -> Result<BTreeMap<usize, TextProfile>, FormatError> {
    let mut profiles_by_value = BTreeMap::new();
    let mut profiles = BTreeMap::new();
    for change in data.list_changes(&clause.condition.attribute) {
        if !profiles_by_value.contains_key(change.value_bytes) {
            let value = decode_value(&data.segment.page, change.value_bytes)?;
            profiles_by_value.insert(change.value_bytes, clause.analyze_value(value.as_ref()));
        }
        let row = (change.position - data.segment.get_first_position()) as usize;
        profiles.insert(row, profiles_by_value[change.value_bytes].clone());
    }
    Ok(profiles)
}

fn compute_statistics(
    clause: &Clause<'_>,
    data: &SegmentData,
    matches: &RowMask,
) -> Result<Bm25Statistics, FormatError> {
    let mut statistics = Bm25Statistics::default();
    let mut excluded = RowMask { words: matches.words.iter().map(|word| !word).collect() };
    excluded.truncate_rows(data.segment.get_row_count() as usize);
    for (row, profile) in analyze_overlay(clause, data)? {
        excluded.insert_row(row);
        if matches.contains_row(row) {
            statistics.add_statistics(&(&profile).into());
        }
    }
    if let Some(loaded) = data.open_condition_index(clause.condition)? {
        statistics.add_statistics(&loaded.read_index(|index| {
            index.compute_statistics(clause.query, excluded.iterate_rows(), &excluded.words, &loaded)
        })?);
    }
    Ok(statistics)
}

fn score_rows(
    clause: &Clause<'_>,
    weights: &Bm25Weights,
    data: &SegmentData,
) -> Result<Vec<f32>, FormatError> {
    let mut scores = vec![0.0; data.segment.get_row_count() as usize];
    if let Some(loaded) = data.open_condition_index(clause.condition)? {
        loaded.read_index(|index| index.score_rows(clause.query, weights, &loaded, &mut scores))?;
    }
    for (row, profile) in analyze_overlay(clause, data)? {
        scores[row] = weights.score_profile(&profile);
    }
    Ok(scores)
}

fn read_profiles(
    clause: &Clause<'_>,
    data: &SegmentData,
    rows: &[u32],
) -> Result<Vec<TextProfile>, FormatError> {
    let mut profiles = match data.open_condition_index(clause.condition)? {
        Some(loaded) => loaded.read_index(|index| index.read_profiles(clause.query, rows, &loaded))?,
        None => vec![TextProfile::default(); rows.len()],
    };
    for (row, profile) in analyze_overlay(clause, data)? {
        if let Ok(index) = rows.binary_search(&(row as u32)) {
            profiles[index] = profile;
        }
    }
    Ok(profiles)
}

impl RankingSelect {
    /// Sorts `reply` and applies the limit. Replies can be reduced in any grouping.
    pub fn reduce_reply(&self, reply: &mut RankingReply) {
        match &self.output {
            RankingOutput::BestRows(best) => reply.retain_best_rows(best.limit),
            RankingOutput::Profiles => reply.rows.sort_by_key(|row| row.record),
            RankingOutput::Statistics => {}
        }
    }

    /// Returns whether [`Self::list_id_pages`] can be non-empty in `stage`.
    pub(crate) fn needs_id_pages(&self, stage: PageStage, data: &SegmentData) -> bool {
        let loads_ids = match &self.output {
            RankingOutput::Statistics => false,
            RankingOutput::BestRows(best) => best.loads_ids,
            RankingOutput::Profiles => true,
        };
        stage == PageStage::Keys && loads_ids && data.segment.get_resident_ids().is_none()
    }

    /// Returns the pages of the ids that the reply for `matches` can have.
    pub(crate) fn list_id_pages(
        &self,
        data: &SegmentData,
        matches: &RowMask,
    ) -> Result<Vec<Extent>, FormatError> {
        let candidates = self.find_candidates(&RankingReply::default(), data, matches)?;
        Ok(data.list_id_pages(&create_mask(data, &candidates), IdLimit::UNLIMITED))
    }

    /// Returns the rows of one segment that can enter `reply`, in ascending order.
    fn find_candidates(
        &self,
        reply: &RankingReply,
        data: &SegmentData,
        matches: &RowMask,
    ) -> Result<Vec<Candidate>, FormatError> {
        let RankingOutput::BestRows(best) = &self.output else {
            return Ok(matches.iterate_rows().map(|row| Candidate { score: 0.0, row }).collect());
        };
        let score_clause = |index| score_rows(&self.ranking.get_clause(index), &best.weights[index], data);
        let scores = self.ranking.compute_scores(score_clause)?;
        let mut candidates = best.select_candidates(data, matches, &scores, best.compute_min_score(reply));
        candidates.sort_unstable_by_key(|candidate| candidate.row);
        Ok(candidates)
    }

    /// Adds the result for the `matches` of one segment to `reply`.
    pub(crate) fn add_segment(
        &self,
        reply: &mut RankingReply,
        data: &SegmentData,
        matches: &RowMask,
    ) -> Result<(), FormatError> {
        let segment = &data.segment;
        if self.output == RankingOutput::Statistics {
            for (clause_index, clause) in self.ranking.list_clauses().enumerate() {
                reply.add_statistics(clause_index, &compute_statistics(&clause, data, matches)?);
            }
            return Ok(());
        }
        let candidates = self.find_candidates(reply, data, matches)?;
        let mut rows = Vec::from_iter(candidates.iter().map(|&Candidate { score, row }| RankedRow {
            score,
            id: segment.get_resident_ids().map(|ids| ids.get(row)),
            position: segment.get_first_position() + row as u32,
            record: segment.get_record(row),
            profiles: Vec::new(),
        }));
        if self.needs_id_pages(PageStage::Keys, data) {
            for (key, row) in data.list_paged_ids(&create_mask(data, &candidates), IdLimit::UNLIMITED)? {
                let index = candidates.partition_point(|candidate| candidate.row < row);
                rows[index].id = Some(key.to_id(segment.get_id_type()));
            }
        }
        if self.output == RankingOutput::Profiles {
            let row_indexes = Vec::from_iter(candidates.iter().map(|candidate| candidate.row as u32));
            for clause in self.ranking.list_clauses() {
                for (row, profile) in rows.iter_mut().zip(read_profiles(&clause, data, &row_indexes)?) {
                    row.profiles.push(profile);
                }
            }
        }
        reply.rows.append(&mut rows);
        if let RankingOutput::BestRows(best) = &self.output
            && !candidates.is_empty()
        {
            reply.retain_best_rows(best.limit);
        }
        Ok(())
    }
}

fn create_mask(data: &SegmentData, candidates: &[Candidate]) -> RowMask {
    let mut mask = RowMask::from_words(data.segment.get_row_count() as usize, |_| 0);
    candidates.iter().for_each(|candidate| mask.insert_row(candidate.row));
    mask
}
