//! Recall against exact search over the rows that are live at each answer's version.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use pagevec_dataset::{ExactSearch, Neighbor, compute_recall};
use rayon::prelude::*;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use super::Model;
use crate::dataset::{Dataset, DatasetOptions, METRIC, QueryVector};
use crate::filter::RowFilter;
use crate::history::{Answer, History, QueryClass, read_binary_file};

const ROW_CHUNK_LENGTH: u64 = 1024;
/// Answers are scored in batches of close versions, so that a batch skips the rows written after it.
const QUERY_BATCH_LENGTH: usize = 4096;

/// Selects the answers to score.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Recall")]
pub struct RecallOptions {
    /// Answers to score per query class; exact search takes about 10 CPU-ms per answer and million rows
    #[arg(long, default_value_t = 3000)]
    pub recall_queries: usize,
    /// Further held-out answers to score per index publication
    #[arg(long, default_value_t = 0)]
    pub recall_queries_per_publication: usize,
    /// Outputs of the ground-truth command that cover the initial rows. Only their queries are scored
    #[arg(long, num_args = 1..)]
    pub ground_truth: Vec<PathBuf>,
}

/// The exact neighbors of the first held-out queries among a range of the initial rows.
#[derive(Serialize, Deserialize)]
pub struct GroundTruth {
    pub dataset: DatasetOptions,
    pub rows: Range<u64>,
    pub filter: Option<String>,
    /// A shorter list has all matching rows.
    pub neighbor_count: usize,
    pub neighbors: Vec<Vec<Neighbor>>,
}

/// The recall of a set of answers.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct RecallFigures {
    pub mean: f64,
    pub answer_count: usize,
}

impl RecallFigures {
    fn add(&mut self, recall: f64) {
        self.answer_count += 1;
        self.mean += (recall - self.mean) / self.answer_count as f64;
    }
}

/// Recall by query class, and of held-out queries by the last publication before their version.
#[derive(Debug, Default, Serialize)]
pub struct RecallReport {
    pub by_class: BTreeMap<QueryClass, RecallFigures>,
    pub by_publication: BTreeMap<u64, RecallFigures>,
}

#[derive(Clone, Copy)]
struct ScoredAnswer<'a> {
    vector: QueryVector,
    class: QueryClass,
    version: u64,
    publication: u64,
    answer: &'a Answer,
}

/// Calls `visit_chunk` in parallel with chunks of `source_rows` and their vectors.
fn visit_rows(
    dataset: &Dataset,
    source_rows: Range<u64>,
    visit_chunk: impl Fn(&[u64], &[f32]) + Sync,
) -> Result<()> {
    let chunk_count = source_rows.end.saturating_sub(source_rows.start).div_ceil(ROW_CHUNK_LENGTH);
    // The chunks that match a filter can all be adjacent, so no task may take many.
    (0..chunk_count as usize).into_par_iter().with_max_len(16).try_for_each(|chunk_index| {
        let first_row = source_rows.start + chunk_index as u64 * ROW_CHUNK_LENGTH;
        let chunk: Vec<u64> = (first_row..source_rows.end.min(first_row + ROW_CHUNK_LENGTH)).collect();
        visit_chunk(&chunk, &dataset.read_rows(chunk.iter().copied())?);
        Ok(())
    })
}

/// The queries and the filter of one [`GroundTruth`].
pub struct TruthCase<'a> {
    pub query_dataset: &'a Dataset,
    pub filter: Option<&'a str>,
    pub query_count: u64,
}

/// Finds the `top_k` nearest matching `rows` for the first held-out queries of each case. Generates each row once.
pub fn compute_ground_truth(
    dataset: &Dataset,
    rows: Range<u64>,
    top_k: usize,
    cases: &[TruthCase],
) -> Result<Vec<GroundTruth>> {
    let dimension = dataset.get_dimension();
    let filters: Vec<_> =
        cases.iter().map(|case| case.filter.map(RowFilter::parse).transpose()).collect::<Result<_>>()?;
    let read_queries = |case: &TruthCase| {
        case.query_dataset
            .read_queries((0..case.query_count).map(|index| QueryVector::HeldOut { index, row_index: 0 }))
    };
    let queries: Vec<_> = cases.iter().map(read_queries).collect::<Result<_>>()?;
    let searches: Vec<_> =
        queries.iter().map(|queries| ExactSearch::new(queries, dimension, METRIC, top_k)).collect();
    visit_rows(dataset, rows.clone(), |ids, vectors| {
        let attributes: Vec<_> = ids.iter().map(|&id| dataset.get_attributes(id)).collect();
        for (search, filter) in searches.iter().zip(&filters) {
            let Some(filter) = filter else {
                search.add_chunk(ids, vectors, |_, _| true);
                continue;
            };
            let mut matching_ids = Vec::new();
            let mut matching_vectors = Vec::new();
            for ((&id, attributes), vector) in ids.iter().zip(&attributes).zip(vectors.chunks(dimension)) {
                if filter.matches(id, attributes) {
                    matching_ids.push(id);
                    matching_vectors.extend_from_slice(vector);
                }
            }
            if !matching_ids.is_empty() {
                search.add_chunk(&matching_ids, &matching_vectors, |_, _| true);
            }
        }
    })?;
    let create_truth = |(case, search): (&TruthCase, ExactSearch)| GroundTruth {
        dataset: case.query_dataset.get_options().clone(),
        rows: rows.clone(),
        filter: case.filter.map(Into::into),
        neighbor_count: top_k,
        neighbors: search.into_neighbors(),
    };
    Ok(cases.iter().zip(searches).map(create_truth).collect())
}

/// Reads the partial results for the queries of `dataset` and `filter`, and checks that they cover every initial row once.
fn read_ground_truth(paths: &[PathBuf], dataset: &Dataset, filter: Option<&str>) -> Result<Vec<GroundTruth>> {
    let options = dataset.get_options();
    let read_part = |path: &PathBuf| {
        let cases: Vec<GroundTruth> = read_binary_file(path)?;
        let part =
            cases.into_iter().find(|case| case.dataset == *options && case.filter.as_deref() == filter);
        part.with_context(|| {
            format!("{} has no ground truth for the filter {filter:?} and {options:?}", path.display())
        })
    };
    let mut parts: Vec<_> = paths.iter().map(read_part).collect::<Result<_>>()?;
    parts.sort_by_key(|part| part.rows.start);
    let mut next_row = 0;
    for part in &parts {
        ensure!(
            part.rows.start == next_row,
            "the ground truth has rows {:?} where {next_row} is next",
            part.rows
        );
        next_row = part.rows.end;
    }
    ensure!(
        parts.is_empty() || next_row == dataset.get_initial_row_count(),
        "the ground truth ends at row {next_row}"
    );
    Ok(parts)
}

/// Picks evenly spaced answers from each class and each publication, in version order.
fn select_answers<'a>(
    histories: &'a [History],
    options: &RecallOptions,
    is_scorable: impl Fn(QueryVector) -> bool,
) -> Vec<ScoredAnswer<'a>> {
    let mut groups: BTreeMap<(QueryClass, Option<u64>), Vec<ScoredAnswer>> = BTreeMap::new();
    // Only the first client records the publications.
    let publications: BTreeSet<u64> =
        histories.iter().flat_map(|history| &history.publications).copied().collect();
    for history in histories {
        for query in history.queries.iter().filter(|query| is_scorable(query.request.vector)) {
            let Ok((version, answer)) = &query.result else { continue };
            let (vector, class) = (query.request.vector, query.request.class);
            let publication = publications.range(..=version).next_back().copied().unwrap_or(0);
            let scored = ScoredAnswer { vector, class, version: *version, publication, answer };
            groups.entry((class, None)).or_default().push(scored);
            if class == QueryClass::HeldOut {
                groups.entry((class, Some(publication))).or_default().push(scored);
            }
        }
    }
    let mut selected = FxHashMap::default();
    for ((_, publication), answers) in groups {
        let limit = if publication.is_some() {
            options.recall_queries_per_publication
        } else {
            options.recall_queries
        };
        let count = limit.min(answers.len());
        let picks = (0..count).map(|index| answers[index * answers.len() / count]);
        selected.extend(picks.map(|scored| ((scored.vector, scored.version), scored)));
    }
    let mut selected: Vec<_> = selected.into_values().collect();
    selected.sort_by_key(|scored| scored.version);
    selected
}

/// Scores a sample of the answers in `histories`, which must have equal query options.
pub fn measure_recall(
    histories: &[History],
    dataset: &Dataset,
    model: &Model,
    options: &RecallOptions,
) -> Result<RecallReport> {
    let mut report = RecallReport::default();
    let Some(query_options) = histories.first().map(|history| &history.query_options) else {
        return Ok(report);
    };
    let filter = query_options.parse_filter()?;
    let ground_truth = read_ground_truth(&options.ground_truth, dataset, query_options.filter.as_deref())?;
    let first_unsearched_row = ground_truth.last().map_or(0, |part| part.rows.end);
    let answers = select_answers(histories, options, |vector| {
        ground_truth.iter().all(|part| get_precomputed_neighbors(part, vector).is_some())
    });
    for batch in answers.chunks(QUERY_BATCH_LENGTH) {
        let queries = dataset.read_queries(batch.iter().map(|scored| scored.vector))?;
        let search = ExactSearch::new(&queries, dataset.get_dimension(), METRIC, query_options.top_k);
        let accepts = |query_index: usize, source_row| {
            model.get_live_id(source_row, batch[query_index].version).is_some_and(|id| {
                filter.as_ref().is_none_or(|filter| filter.matches(id, &dataset.get_attributes(source_row)))
            })
        };
        for (query_index, scored) in batch.iter().enumerate() {
            for part in &ground_truth {
                let Some(neighbors) = get_precomputed_neighbors(part, scored.vector) else { continue };
                let live: Vec<_> =
                    neighbors.iter().filter(|row| accepts(query_index, row.id)).copied().collect();
                ensure!(
                    live.len() >= query_options.top_k || neighbors.len() < part.neighbor_count,
                    "the ground truth has only {} live neighbors",
                    live.len()
                );
                search.add_neighbors(query_index, live);
            }
        }
        let source_row_count = model.get_totals(batch[batch.len() - 1].version).1;
        visit_rows(dataset, first_unsearched_row..source_row_count, |ids, vectors| {
            search.add_chunk(ids, vectors, accepts)
        })?;
        for ((scored, query), expected) in
            batch.iter().zip(queries.chunks(dataset.get_dimension())).zip(search.into_neighbors())
        {
            let source_rows = scored
                .answer
                .rows
                .iter()
                .filter_map(|hit| model.get_state(hit.id, scored.version).source_row);
            let rows = dataset.read_rows(source_rows)?;
            let distances =
                rows.chunks(dataset.get_dimension()).map(|row| METRIC.compute_distance(query, row));
            let recall = compute_recall(&expected, distances);
            report.by_class.entry(scored.class).or_default().add(recall);
            if scored.class == QueryClass::HeldOut {
                report.by_publication.entry(scored.publication).or_default().add(recall);
            }
        }
    }
    Ok(report)
}

fn get_precomputed_neighbors(part: &GroundTruth, vector: QueryVector) -> Option<&Vec<Neighbor>> {
    match vector {
        QueryVector::HeldOut { index, row_index: 0 } => part.neighbors.get(index as usize),
        _ => None,
    }
}
