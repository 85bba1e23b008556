//! Filtered search from 50% selectivity down to one row, correlated with the query and opposed to it.

mod cases;
mod documents;
mod lookups;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use pagevec_dataset::{ExactSearch, compute_recall};
use rand::prelude::*;
use rayon::prelude::*;
use serde::Serialize;
use serde_json::json;
use tokio::task::block_in_place;
use tokio::time::Instant;

use self::cases::{CASES, Case, Condition, Context};
use self::documents::{Document, TOPIC_COUNT, encode_part, generate_documents, list_chunks, rank_topics};
use self::lookups::{measure_deletes, measure_lookups};
use crate::cluster::Role;
use crate::dataset::{Dataset, METRIC, QueryVector};
use crate::history::Answer;
use crate::load::LoadOptions;
use crate::report::{compute_percentiles, write_json_report};
use crate::target::Target;
use crate::testbed::{Testbed, TestbedOptions};
use crate::upload::Import;

/// The number of queries of a case whose matching rows are counted to report its selectivity.
const SELECTIVITY_SAMPLE_COUNT: usize = 32;

/// Options of the `filters` command. `--rate`, `--seconds` and `--recall-queries` apply to each case.
#[derive(Clone, Debug, clap::Args)]
pub struct FilterSweepOptions {
    /// The cases to run [default: all, and then the requests without a vector]
    #[arg(long, value_delimiter = ',', value_parser = CASES.map(|case| case.0))]
    cases: Vec<String>,
    #[command(flatten)]
    testbed: TestbedOptions,
}

struct Request {
    vector: Vec<f32>,
    condition: Condition,
    /// `None` if the query failed.
    answer: Option<Answer>,
}

#[derive(Serialize)]
struct CaseFigures {
    name: &'static str,
    selectivity: f64,
    recall: f64,
    p50_ms: f64,
    p99_ms: f64,
    reads_per_query: f64,
    megabytes_per_query: f64,
    scanned_codes_per_query: f64,
    cpu_ms_per_query: f64,
    failed_count: usize,
    /// Answers with a row that does not match, a repeated row, or other than `min(top_k, matches)` rows.
    wrong_count: usize,
}

/// Runs the sweep and prints one line per case. Fails if an answer is wrong.
pub async fn run_filter_sweep(options: &FilterSweepOptions) -> Result<()> {
    let TestbedOptions { load, recall, output_directory, cluster, .. } = &options.testbed;
    let dataset = Arc::new(Dataset::open(&options.testbed.dataset)?);
    let documents = Arc::new(block_in_place(|| generate_documents(&dataset))?);
    let load_rows = async |target: &Target| import_documents(target, documents.clone()).await;
    let testbed =
        Testbed::start_with_rows(&options.testbed, dataset.clone(), documents.len() as u64, load_rows)
            .await?;

    let cases = CASES
        .iter()
        .filter(|case| options.cases.is_empty() || options.cases.iter().any(|name| name == case.0));
    let (mut figures, mut scored_requests) = (Vec::new(), Vec::new());
    for case in cases {
        let (case_figures, mut requests) = measure_case(&testbed, case, &documents, load).await?;
        eprintln!("{}: p99 {:.0} ms", case.0, case_figures.p99_ms);
        requests.truncate(recall.recall_queries);
        figures.push(case_figures);
        scored_requests.push(requests);
    }
    let mut lookups = Vec::new();
    if options.cases.is_empty() {
        lookups = measure_lookups(&testbed.target, &documents).await?;
        // A kept store must keep its rows for the next run.
        if cluster.store_directory.is_none() {
            lookups.extend(measure_deletes(&testbed.target, &documents).await?);
        }
    }
    drop(testbed);

    let recalls =
        block_in_place(|| measure_recalls(&dataset, &documents, &scored_requests, load.query.top_k))?;
    figures.iter_mut().zip(recalls).for_each(|(figures, recall)| figures.recall = recall);
    write_json_report(output_directory, &json!({"cases": figures, "lookups": lookups}))?;
    println!(
        "case                    selectivity  recall  p50 ms  p99 ms  reads     MB     codes  CPU ms  failed  wrong"
    );
    for case in &figures {
        let CaseFigures { name, recall, p50_ms, p99_ms, failed_count, wrong_count, .. } = case;
        let CaseFigures { reads_per_query: reads, megabytes_per_query: megabytes, .. } = case;
        let (percent, codes, cpu_ms) =
            (case.selectivity * 100.0, case.scanned_codes_per_query, case.cpu_ms_per_query);
        println!(
            "{name:<24} {percent:9.4}% {recall:7.4} {p50_ms:7.1} {p99_ms:7.1} {reads:6.1} {megabytes:6.2} {codes:9.0} \
             {cpu_ms:7.2} {failed_count:7} {wrong_count:6}"
        );
    }
    for lookup in &lookups {
        let lookups::LookupFigures { name, mean_row_count, median_ms, max_ms } = lookup;
        println!("{name:<24} {mean_row_count:9.0} rows, median {median_ms:.0} ms, maximum {max_ms:.0} ms");
    }
    let wrong_count: usize = figures.iter().map(|case| case.wrong_count).sum();
    ensure!(wrong_count == 0, "{wrong_count} answers are wrong");
    Ok(())
}

async fn import_documents(target: &Target, documents: Arc<Vec<Document>>) -> Result<()> {
    let import = Import::begin_with_schema(target, json!({"date": "datetime"})).await?;
    let (dataset, row_count) = (target.dataset.clone(), documents.len() as u64);
    let encode = move |ids| Ok((String::new(), encode_part(&dataset, &documents, ids)?));
    import.upload_encoded_parts(0..import.count_parts(row_count), row_count, encode).await?;
    import.commit(row_count).await
}

/// Sends the queries of one case at Poisson arrival times, and measures latency from those times.
async fn measure_case(
    Testbed { target, cluster, .. }: &Testbed,
    &(name, choose_condition): &Case,
    documents: &[Document],
    load: &LoadOptions,
) -> Result<(CaseFigures, Vec<Request>)> {
    let (dataset, query_count) = (&target.dataset, (load.rate * load.seconds).ceil().max(1.0));
    let vectors = dataset
        .read_queries((0..query_count as u64).map(|index| QueryVector::HeldOut { index, row_index: 0 }))?;
    let mut random = StdRng::seed_from_u64(0);
    let topic_rankings = rank_topics(dataset, &vectors, TOPIC_COUNT.into())?;
    let mut requests = Vec::new();
    for (vector, topics) in vectors.chunks(dataset.get_dimension()).zip(&topic_rankings) {
        let condition =
            choose_condition(&mut Context { topics, row_count: documents.len() as u64, random: &mut random });
        requests.push(Request { vector: vector.to_vec(), condition, answer: None });
    }

    let counters_before = cluster.store.get_statistics().await?.total;
    let cpu_seconds_before = cluster.monitor.read_usage(Role::Query).cpu_seconds;
    let (mut send_time, mut tasks) = (Instant::now(), Vec::new());
    for request in &requests {
        let (target, vector, mut fields) =
            (target.clone(), request.vector.clone(), load.query.encode_fields()?);
        fields["filters"] = request.condition.filter.clone();
        send_time += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / load.rate);
        tokio::time::sleep_until(send_time).await;
        tasks.push(tokio::spawn(async move {
            let answer = target.client.query(&target.pick_node().url, &vector, &fields).await.ok();
            let latency_ms =
                if answer.is_some() { send_time.elapsed().as_secs_f64() * 1e3 } else { f64::INFINITY };
            (answer.map(|(_, answer)| answer), latency_ms)
        }));
    }
    let mut latencies_ms = Vec::new();
    for (request, (answer, latency_ms)) in
        requests.iter_mut().zip(futures::future::try_join_all(tasks).await?)
    {
        request.answer = answer;
        latencies_ms.push(latency_ms);
    }
    let counters = cluster.store.get_statistics().await?.total;
    let cpu_seconds = cluster.monitor.read_usage(Role::Query).cpu_seconds - cpu_seconds_before;

    let [p50_ms, p99_ms] = compute_percentiles(latencies_ms.into_iter(), [0.5, 0.99]);
    let answers = requests.iter().filter_map(|request| request.answer.as_ref());
    let sample = &requests[..requests.len().min(SELECTIVITY_SAMPLE_COUNT)];
    let match_count: usize =
        sample.par_iter().map(|request| request.condition.iterate_ids(documents).count()).sum();
    let figures = CaseFigures {
        name,
        selectivity: match_count as f64 / (sample.len() * documents.len()) as f64,
        recall: f64::NAN,
        p50_ms,
        p99_ms,
        reads_per_query: (counters.read_count - counters_before.read_count) as f64 / query_count,
        megabytes_per_query: (counters.read_bytes - counters_before.read_bytes) as f64 / 1e6 / query_count,
        scanned_codes_per_query: answers
            .clone()
            .map(|answer| answer.performance.scanned_code_count as f64)
            .sum::<f64>()
            / query_count,
        cpu_ms_per_query: cpu_seconds * 1e3 / query_count,
        failed_count: requests.len() - answers.count(),
        wrong_count: requests
            .par_iter()
            .filter(|request| is_answer_wrong(request, documents, load.query.top_k))
            .count(),
    };
    Ok((figures, requests))
}

fn is_answer_wrong(
    Request { condition, answer, .. }: &Request,
    documents: &[Document],
    top_k: usize,
) -> bool {
    let Some(answer) = answer else { return false };
    let is_match =
        |id: &u64| documents.get(*id as usize).is_some_and(|document| (condition.matches)(*id, document));
    let matching_ids: std::collections::BTreeSet<u64> =
        answer.rows.iter().map(|row| row.id).filter(is_match).collect();
    let row_count = answer.rows.len();
    matching_ids.len() != row_count
        || (row_count != top_k && row_count != condition.iterate_ids(documents).take(top_k).count())
}

/// Returns the mean recall of each case, from one exact search over all of their queries. A failed query scores 0.
fn measure_recalls(
    dataset: &Dataset,
    documents: &[Document],
    cases: &[Vec<Request>],
    top_k: usize,
) -> Result<Vec<f64>> {
    let requests: Vec<&Request> = cases.iter().flatten().collect();
    let vectors: Vec<f32> = requests.iter().flat_map(|request| &request.vector).copied().collect();
    let search = ExactSearch::new(&vectors, dataset.get_dimension(), METRIC, top_k);
    let accepts = |index: usize, id: u64| (requests[index].condition.matches)(id, &documents[id as usize]);
    list_chunks(dataset).into_par_iter().try_for_each(|ids| {
        dataset.read_rows(ids.clone()).map(|rows| search.add_filtered_rows(ids.start, &rows, accepts))
    })?;
    let mut expected_neighbors = search.into_neighbors().into_iter();
    let mut score_request = |request: &Request| {
        let rows = request.answer.iter().flat_map(|answer| &answer.rows);
        let distances =
            rows.map(|row| Ok(METRIC.compute_distance(&request.vector, &dataset.read_row(row.id)?)));
        Ok(compute_recall(
            &expected_neighbors.next().unwrap_or_default(),
            distances.collect::<Result<Vec<_>>>()?,
        ))
    };
    cases
        .iter()
        .map(|case| Ok(case.iter().map(&mut score_request).sum::<Result<f64>>()? / case.len() as f64))
        .collect()
}
