//! Checks histories against the promises, and measures recall against exact search.

mod model;
mod recall;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use anyhow::{Context, Result, ensure};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use serde::Serialize;

use crate::dataset::{Dataset, METRIC};
use crate::filter::RowFilter;
use crate::history::{Answer, Failure, History, Operation, Query};
pub use model::Model;
pub use recall::{
    RecallFigures, RecallOptions, RecallReport, TruthCase, compute_ground_truth, measure_recall,
};

/// The largest difference between a returned f32 distance and the true distance.
const DISTANCE_TOLERANCE: f64 = 1e-5;

/// A broken promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// A read reports a version older than one that a response had reported before the read was sent.
    StaleVersion,
    /// A write reports a version that a response had reported before the write was sent.
    ReusedVersion,
    /// A lookup omits a row that is live at its version.
    LostRow,
    /// A response has a row that is deleted, refused or not yet written at its version.
    AbsentRowReturned,
    /// A response has a row's vector or attributes from another version.
    WrongRowContent,
    /// A write with an unknown outcome is visible in part, or visible and later invisible.
    NonAtomicWrite,
    /// An answer has fewer or more rows than `min(top_k, matching rows)`.
    WrongAnswerLength,
    /// An answer has a repeated id, unordered distances, a row outside the filter or a wrong shape.
    MalformedAnswer,
    /// Equal queries have different answers at one version.
    UnequalAnswers,
    /// A count differs from the number of live rows.
    WrongCount,
}

/// The number of occurrences of each violation, and a description of the first.
#[derive(Debug, Default, Serialize)]
pub struct Violations(pub BTreeMap<Violation, (u64, String)>);

impl Violations {
    fn add(&mut self, violation: Violation, description: String) {
        self.0.entry(violation).or_insert((0, description)).0 += 1;
    }
}

/// What [`check_histories`] found, and how much evidence it had.
#[derive(Debug, Default, Serialize)]
pub struct CheckReport {
    pub violations: Violations,
    pub answer_count: usize,
    pub looked_up_id_count: usize,
    /// Answers that repeat an earlier query at an equal version.
    pub compared_answer_count: usize,
    pub acknowledged_write_count: usize,
    pub unknown_write_count: usize,
}

/// Something that one response shows.
enum Finding {
    Violation(Violation, String),
    /// Whether a write with an unknown outcome was applied at a version.
    Outcome {
        write_index: usize,
        version: u64,
        is_applied: bool,
    },
}

/// Checks the histories of all clients of one namespace, which must include all of its writes.
///
/// Returns the model in which each write with an unknown outcome commits when it was first observed.
pub fn check_histories<'a>(
    histories: &'a [History],
    dataset: &'a Dataset,
) -> Result<(CheckReport, Model<'a>)> {
    let model = Model::new(histories, dataset, |_| None)?;
    let mut report =
        CheckReport { unknown_write_count: model.unknown_writes.len(), ..CheckReport::default() };
    let mut findings = Vec::new();
    for history in histories {
        ensure!(history.dataset == *dataset.get_options(), "the histories have different dataset options");
        check_version_order(history, &mut report.violations);
        check_lookups(history, &model, &mut findings, &mut report);
        let checker = AnswerChecker::new(history, dataset, &model)?;
        let results: Result<Vec<_>> =
            history.queries.par_iter().map(|query| checker.check_query(query)).collect();
        findings.extend(results?.into_iter().flatten());
        report.answer_count += history.queries.iter().filter_map(Operation::get_version).count();
        report.acknowledged_write_count += history.writes.iter().filter_map(Operation::get_version).count();
    }
    check_equal_answers(histories, &mut report);
    let commit_versions =
        resolve_unknown_writes(model.unknown_writes.len(), findings, &mut report.violations);
    let model = Model::new(histories, dataset, |index| commit_versions[index])?;
    check_counts(histories, &model, &mut report.violations);
    Ok((report, model))
}

/// Checks real-time order within one client, because the clocks of different machines may disagree.
fn check_version_order(history: &History, violations: &mut Violations) {
    fn list_versions<Request, Response>(
        operations: &[Operation<Request, Response>],
        is_write: bool,
    ) -> impl Iterator<Item = (f64, f64, u64, bool)> {
        operations
            .iter()
            .filter_map(move |it| Some((it.send_time, it.finish_time, it.get_version()?, is_write)))
    }
    let mut operations: Vec<_> = list_versions(&history.writes, true)
        .chain(list_versions(&history.filter_deletes, false))
        .chain(list_versions(&history.queries, false))
        .chain(list_versions(&history.lookups, false))
        .chain(list_versions(&history.counts, false))
        .collect();
    operations.sort_by(|left, right| left.1.total_cmp(&right.1));
    let mut highest_versions = vec![None];
    for (index, &(_, _, version, _)) in operations.iter().enumerate() {
        highest_versions.push(highest_versions[index].max(Some(version)));
    }
    for &(send_time, _, version, is_write) in &operations {
        let finished_count = operations.partition_point(|operation| operation.1 < send_time);
        if let Some(earlier) = highest_versions[finished_count]
            && (version < earlier || is_write && version == earlier)
        {
            violations.add(
                if is_write { Violation::ReusedVersion } else { Violation::StaleVersion },
                format!("a request sent at {send_time:.3} reports version {version} after version {earlier}"),
            );
        }
    }
}

/// Compares an observation of `id` with the model. `matches` tells whether the observation agrees
/// with a source row, or with absence.
fn check_observation(
    model: &Model,
    (id, version, is_returned): (u64, u64, bool),
    matches: impl Fn(Option<u64>) -> bool,
) -> Option<Finding> {
    let state = model.get_state(id, version);
    let matches_acknowledged = matches(state.source_row);
    if let Some((write_index, source_row)) = state.alternative
        && matches(source_row) != matches_acknowledged
    {
        return Some(Finding::Outcome { write_index, version, is_applied: !matches_acknowledged });
    }
    let violation = match state.source_row {
        _ if matches_acknowledged => return None,
        None => Violation::AbsentRowReturned,
        Some(_) if is_returned => Violation::WrongRowContent,
        Some(_) => Violation::LostRow,
    };
    Some(Finding::Violation(violation, format!("id {id} at version {version}, expected {state:?}")))
}

fn check_lookups(history: &History, model: &Model, findings: &mut Vec<Finding>, report: &mut CheckReport) {
    for lookup in &history.lookups {
        let Ok((version, rows)) = &lookup.result else { continue };
        report.looked_up_id_count += lookup.request.len();
        findings.extend(lookup.request.iter().filter_map(|&id| {
            let observed = rows.get(&id).copied();
            check_observation(model, (id, *version, observed.is_some()), |source_row| source_row == observed)
        }));
    }
}

struct AnswerChecker<'a> {
    dataset: &'a Dataset,
    model: &'a Model<'a>,
    filter: Option<RowFilter>,
    top_k: usize,
    /// The ids and source rows that show whether a short answer is truncated. Empty if no answer is short.
    matching_rows: Vec<(u64, u64)>,
}

impl<'a> AnswerChecker<'a> {
    fn new(history: &History, dataset: &'a Dataset, model: &'a Model<'a>) -> Result<Self> {
        let mut checker = Self {
            dataset,
            model,
            filter: history.query_options.parse_filter()?,
            top_k: history.query_options.top_k,
            matching_rows: Vec::new(),
        };
        let mut answers = history.queries.iter().flat_map(|query| &query.result);
        if answers.any(|(_, answer)| answer.rows.len() < checker.top_k) {
            checker.matching_rows = checker.list_matching_rows();
        }
        Ok(checker)
    }

    /// Returns up to `top_k` matching rows that no write names, and all others that match at some version.
    fn list_matching_rows(&self) -> Vec<(u64, u64)> {
        let ids = (0..self.dataset.get_initial_row_count()).into_par_iter();
        let ids = ids.filter(|&id| self.matches_filter(id, id) && !self.model.is_written(id));
        let mut rows: Vec<_> = ids.take_any(self.top_k).map(|id| (id, id)).collect();
        rows.extend(self.model.list_changed_rows().filter(|&(id, row)| self.matches_filter(id, row)));
        rows
    }

    fn check_query(&self, query: &Query) -> Result<Vec<Finding>> {
        let (version, answer) = match &query.result {
            Ok((version, answer)) => (*version, answer),
            Err(failure) if failure.code == Failure::MALFORMED_RESPONSE => {
                return Ok(vec![Finding::Violation(Violation::MalformedAnswer, failure.to_string())]);
            }
            Err(_) => return Ok(Vec::new()),
        };
        let mut findings = Vec::new();
        if let Some(violation) = self.check_shape(version, answer) {
            let description =
                format!("{:?} at version {version} gave {:?}", query.request.vector, answer.rows);
            findings.push(Finding::Violation(violation, description));
        }
        // The distance identifies the vector, and so the write, that a returned row came from.
        let vector = self.dataset.read_query(query.request.vector)?;
        for hit in &answer.rows {
            let state = self.model.get_state(hit.id, version);
            let mut matching_rows = Vec::new();
            for source_row in state.source_row.into_iter().chain(state.alternative.and_then(|(_, row)| row)) {
                let row = self.dataset.read_row(source_row).context("cannot check a returned distance")?;
                if (METRIC.compute_distance(&vector, &row) - f64::from(hit.distance)).abs()
                    <= DISTANCE_TOLERANCE
                {
                    matching_rows.push(Some(source_row));
                }
            }
            findings.extend(check_observation(self.model, (hit.id, version, true), |row| {
                matching_rows.contains(&row)
            }));
        }
        Ok(findings)
    }

    fn check_shape(&self, version: u64, answer: &Answer) -> Option<Violation> {
        let rows = &answer.rows;
        let is_outside_filter = |id| {
            let state = self.model.get_state(id, version);
            state.alternative.is_none() && state.source_row.is_some_and(|row| !self.matches_filter(id, row))
        };
        if !rows.is_sorted_by_key(|hit| (hit.distance, hit.id))
            || rows.iter().map(|hit| hit.id).collect::<FxHashSet<_>>().len() < rows.len()
            || rows.iter().any(|hit| is_outside_filter(hit.id))
        {
            return Some(Violation::MalformedAnswer);
        }
        let is_truncated = || {
            let mut certain_matches = self.matching_rows.iter().filter(|&&(id, source_row)| {
                let state = self.model.get_state(id, version);
                state.source_row == Some(source_row) && state.alternative.is_none()
            });
            certain_matches.nth(rows.len()).is_some()
        };
        (rows.len() > self.top_k || rows.len() < self.top_k && is_truncated())
            .then_some(Violation::WrongAnswerLength)
    }

    fn matches_filter(&self, id: u64, source_row: u64) -> bool {
        self.filter.as_ref().is_none_or(|filter| filter.matches(id, &self.dataset.get_attributes(source_row)))
    }
}

fn check_equal_answers(histories: &[History], report: &mut CheckReport) {
    let mut first_answers = FxHashMap::default();
    for history in histories {
        for query in &history.queries {
            let Ok((version, answer)) = &query.result else { continue };
            match first_answers.entry((&history.query_options, query.request.vector, version)) {
                Entry::Vacant(entry) => drop(entry.insert(&answer.rows)),
                Entry::Occupied(entry) => {
                    report.compared_answer_count += 1;
                    let (vector, first, second) = (query.request.vector, *entry.get(), &answer.rows);
                    if first != second {
                        let description =
                            format!("{vector:?} at version {version} gave {first:?} and {second:?}");
                        report.violations.add(Violation::UnequalAnswers, description);
                    }
                }
            }
        }
    }
}

/// Returns the first version at which each write with an unknown outcome was observed.
fn resolve_unknown_writes(
    write_count: usize,
    findings: Vec<Finding>,
    violations: &mut Violations,
) -> Vec<Option<u64>> {
    let mut first_visible: Vec<Option<u64>> = vec![None; write_count];
    let mut last_invisible = vec![None; write_count];
    for finding in findings {
        match finding {
            Finding::Violation(violation, description) => violations.add(violation, description),
            Finding::Outcome { write_index, version, is_applied: true } => {
                first_visible[write_index] =
                    Some(first_visible[write_index].map_or(version, |it| it.min(version)));
            }
            Finding::Outcome { write_index, version, is_applied: false } => {
                last_invisible[write_index] = last_invisible[write_index].max(Some(version));
            }
        }
    }
    for (visible, invisible) in first_visible.iter().zip(&last_invisible) {
        if let (Some(visible), Some(invisible)) = (visible, invisible)
            && visible <= invisible
        {
            let description =
                format!("a write is visible at version {visible} and invisible at version {invisible}");
            violations.add(Violation::NonAtomicWrite, description);
        }
    }
    first_visible
}

/// The audit counts after it has looked up all written ids, which resolves every unknown outcome.
fn check_counts(histories: &[History], model: &Model, violations: &mut Violations) {
    for (version, count) in
        histories.iter().flat_map(|history| &history.counts).flat_map(|count| &count.result)
    {
        let expected = model.get_totals(*version).0;
        if *count != expected {
            violations.add(
                Violation::WrongCount,
                format!("{count} rows at version {version}, expected {expected}"),
            );
        }
    }
}
