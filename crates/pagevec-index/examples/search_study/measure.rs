//! Runs the queries of one variant and summarizes them.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::Result;
use bytes::Bytes;
use futures::executor::block_on;
use pagevec_dataset::{ExactSearch, Neighbor, compute_recall};
use pagevec_index::{
    Extent, Filter, FormatError, MemoryIndex, Operator, RowId, ScanQuery, ScanReply, Search, SearchBackend,
    SearchOutput, SearchParameters, SearchRequest, SegmentTask, Strategy,
};
use rayon::prelude::*;
use serde::Deserialize;

use crate::support::{Settings, read_cpu_ns};
use crate::{Dataset, RESIDUE_ATTRIBUTE, RESIDUE_COUNT};

pub const TABLE_HEADER: &str = "| Variant | Recall | Share <= 0.7 | Reads | p99 | KB | Rounds | Share > 1 | Codes | p99 \
    | Sign rows | Segments | Stages | Reply KB | Owner µs | Coordinator µs |\n|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|";

/// The settings of a line that are particular to this study.
#[derive(Deserialize)]
#[serde(default, deny_unknown_fields)]
struct Variant {
    top_k: usize,
    strategy: Strategy,
    recall_target: Option<f32>,
    /// Filters on an attribute that is independent of the vectors.
    selectivity: Option<f64>,
    /// Repeats the search this many times first, and filters out the rows that were returned.
    seen_page_count: usize,
    /// The same, but deletes the returned rows. They stay deleted for later variants.
    deleted_page_count: usize,
    /// Filters out this many nearest rows.
    excluded_count: usize,
    /// Filters out all but this many farthest rows. It requires the cosine metric.
    farthest_count: usize,
    query_set: usize,
    /// Uses only the first queries.
    query_count: usize,
}

impl Default for Variant {
    fn default() -> Self {
        Self {
            top_k: 10,
            strategy: Strategy::default(),
            recall_target: None,
            selectivity: None,
            seen_page_count: 0,
            deleted_page_count: 0,
            excluded_count: 0,
            farthest_count: 0,
            query_set: 0,
            query_count: usize::MAX,
        }
    }
}

/// The query set, the query count, the numbers of nearest and of farthest rows, and the exclusive limit of the residue.
type TruthKey = (usize, usize, usize, usize, u64);

pub struct Study {
    index: MemoryIndex,
    dataset: Dataset,
    truths: HashMap<TruthKey, Vec<Vec<Neighbor>>>,
}

/// What one query cost.
struct Sample {
    output: SearchOutput,
    recall: f64,
    reply_bytes: u64,
    owner_ns: u64,
    coordinator_ns: u64,
}

impl Study {
    pub fn new(index: MemoryIndex, dataset: Dataset) -> Self {
        Self { index, dataset, truths: HashMap::new() }
    }

    /// Returns the table row for a line of settings.
    pub fn measure_variant(&mut self, line: &str) -> Result<String> {
        let (settings, variant) = Settings::parse::<Variant>(line)?;
        let residue_limit = (variant.selectivity.unwrap_or(1.0) * RESIDUE_COUNT as f64).round() as u64;
        let Variant { top_k, strategy, recall_target, .. } = variant;
        let filter = variant
            .selectivity
            .map(|_| Filter::compare(RESIDUE_ATTRIBUTE, Operator::Lt, residue_limit as i64));
        let template = SearchRequest { top_k, strategy, recall_target, filter, ..Default::default() };
        let Self { index, dataset, truths } = self;
        let Dataset { dimension, metric, ref rows, ref query_sets, ref mut deleted_ids } = *dataset;
        let queries = &query_sets[variant.query_set];
        let queries = &queries[..queries.len().min(variant.query_count.saturating_mul(dimension))];
        let run_query =
            |index: &MemoryIndex, query: &[f32], id_filter: Option<Filter>, truth: &[Neighbor]| {
                let filter = id_filter.or(template.filter.clone());
                let request = SearchRequest { vector: query.to_vec(), filter, ..template.clone() };
                let parameters = settings.create_parameters(&request)?;
                measure_query(index, request, parameters, truth)
            };

        for _ in 0..variant.deleted_page_count {
            let samples = queries.par_chunks(dimension).map(|query| run_query(index, query, None, &[]));
            deleted_ids.extend(samples.collect::<Result<Vec<_>>>()?.iter().flat_map(Sample::list_ids));
            index.delete_from_runs(|id| matches!(id, RowId::Integer(id) if deleted_ids.contains(*id)));
            truths.clear();
        }
        let row_count = top_k * (1 + variant.seen_page_count) + variant.excluded_count;
        let key = (variant.query_set, queries.len(), row_count, variant.farthest_count, residue_limit);
        let truths = truths.entry(key).or_insert_with(|| {
            let (sign, row_count) =
                if variant.farthest_count > 0 { (-1.0, variant.farthest_count) } else { (1.0, row_count) };
            let queries: Vec<f32> = queries.iter().map(|value| sign * value).collect();
            let search = ExactSearch::new(&queries, dimension, metric, row_count);
            search.add_filtered_rows(0, rows, |_, id| {
                id % RESIDUE_COUNT < residue_limit && !deleted_ids.contains(id)
            });
            search.into_neighbors()
        });
        let create_id_filter = |ids: &[u64]| Filter::id_in(ids.iter().map(|&id| id.into()).collect());
        let measure_last_page = |(query, neighbors): (&[f32], &Vec<Neighbor>)| {
            let mut ids: Vec<u64> = neighbors.iter().map(|neighbor| neighbor.id).collect();
            if variant.farthest_count > 0 {
                let reflect = |row: &Neighbor| Neighbor { id: row.id, distance: 2.0 - row.distance };
                let truth: Vec<_> = neighbors.iter().rev().take(top_k).map(reflect).collect();
                return run_query(index, query, Some(create_id_filter(&ids)), &truth);
            }
            ids.truncate(variant.excluded_count);
            let exclude_ids =
                |ids: &[u64]| (!ids.is_empty()).then(|| Filter::Not(create_id_filter(ids).into()));
            for _ in 0..variant.seen_page_count {
                ids.extend(run_query(index, query, exclude_ids(&ids), &[])?.list_ids());
            }
            let truth = neighbors.iter().filter(|row| !ids.contains(&row.id)).take(top_k);
            run_query(index, query, exclude_ids(&ids), &truth.copied().collect::<Vec<_>>())
        };
        let samples: Vec<Sample> =
            queries.par_chunks(dimension).zip(&*truths).map(measure_last_page).collect::<Result<_>>()?;
        Ok(format_table_row(line, &samples))
    }
}

impl Sample {
    fn list_ids(&self) -> impl Iterator<Item = u64> {
        self.output
            .hits
            .iter()
            .filter_map(|hit| if let RowId::Integer(id) = hit.id { Some(id) } else { None })
    }
}

fn measure_query(
    index: &MemoryIndex,
    request: SearchRequest,
    parameters: SearchParameters,
    truth: &[Neighbor],
) -> Result<Sample> {
    let backend = MeteredBackend { index, counters: Default::default() };
    let start_ns = read_cpu_ns();
    let output = block_on(
        Search::with_parameters(index.get_view().clone(), request, parameters).run(index.get_log(), &backend),
    )?;
    let total_ns = read_cpu_ns() - start_ns;
    let Counters { owner_ns, transfer_ns, reply_bytes } = backend.counters;
    let owner_ns = owner_ns.into_inner();
    Ok(Sample {
        recall: compute_recall(truth, output.hits.iter().map(|hit| hit.distance.into())),
        output,
        reply_bytes: reply_bytes.into_inner(),
        owner_ns,
        coordinator_ns: total_ns - owner_ns - transfer_ns.into_inner(),
    })
}

fn format_table_row(line: &str, samples: &[Sample]) -> String {
    let mean = |get: fn(&Sample) -> f64| samples.iter().map(get).sum::<f64>() / samples.len() as f64;
    let p99 = |get: fn(&Sample) -> u64| {
        let mut values: Vec<u64> = samples.iter().map(get).collect();
        *values.select_nth_unstable(samples.len() * 99 / 100).1
    };
    let cells = [
        line.to_owned(),
        format!("{:.4}", mean(|sample| sample.recall)),
        format!("{:.1}%", mean(|sample| 100.0 * f64::from(sample.recall < 0.71))),
        format!("{:.2}", mean(|sample| sample.output.read_count.into())),
        p99(|sample| sample.output.read_count.into()).to_string(),
        format!("{:.0}", mean(|sample| sample.output.read_bytes as f64 / 1e3)),
        format!("{:.2}", mean(|sample| sample.output.read_rounds.into())),
        format!("{:.2}%", mean(|sample| 100.0 * f64::from(sample.output.read_rounds > 1))),
        format!("{:.0}", mean(|sample| sample.output.scanned_code_count as f64)),
        p99(|sample| sample.output.scanned_code_count).to_string(),
        format!("{:.0}", mean(|sample| sample.output.sign_scan_row_count as f64)),
        format!("{:.1}", mean(|sample| sample.output.segment_task_count.into())),
        format!("{:.2}", mean(|sample| sample.output.scan_stages.into())),
        format!("{:.1}", mean(|sample| sample.reply_bytes as f64 / 1e3)),
        format!("{:.0}", mean(|sample| sample.owner_ns as f64 / 1e3)),
        format!("{:.0}", mean(|sample| sample.coordinator_ns as f64 / 1e3)),
    ];
    format!("| {} |", cells.join(" | "))
}

#[derive(Default)]
struct Counters {
    owner_ns: AtomicU64,
    /// Time that belongs to the network and the store client, and not to the search.
    transfer_ns: AtomicU64,
    reply_bytes: AtomicU64,
}

struct MeteredBackend<'a> {
    index: &'a MemoryIndex,
    counters: Counters,
}

impl SearchBackend for MeteredBackend<'_> {
    type Error = FormatError;

    async fn scan(
        &self,
        query: Arc<ScanQuery>,
        tasks: Vec<SegmentTask>,
    ) -> Result<Vec<ScanReply>, FormatError> {
        let start_ns = read_cpu_ns();
        let replies = self.index.scan(query, tasks).await?;
        self.counters.owner_ns.fetch_add(read_cpu_ns() - start_ns, Ordering::Relaxed);
        let reply_bytes = postcard::experimental::serialized_size(&replies).unwrap_or_default();
        self.counters.reply_bytes.fetch_add(reply_bytes as u64, Ordering::Relaxed);
        Ok(replies)
    }

    /// Copies the bytes, so that they are as warm in the CPU's caches as bytes from a socket.
    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>, FormatError> {
        let start_ns = read_cpu_ns();
        let ranges =
            self.index.read(extents).await?.iter().map(|bytes| Bytes::copy_from_slice(bytes)).collect();
        self.counters.transfer_ns.fetch_add(read_cpu_ns() - start_ns, Ordering::Relaxed);
        Ok(ranges)
    }

    fn may_have_deletes(&self, run_index: u32) -> bool {
        self.index.may_have_deletes(run_index)
    }
}
