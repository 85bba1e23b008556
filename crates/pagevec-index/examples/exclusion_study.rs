//! Measures searches whose filter or deletes exclude the topic of the query, for `journal/excluded-neighborhoods.md`.
//!
//! ```text
//! cargo run --release --example exclusion_study -- --row-count 400000 --topic-row-count 160000
//! ```

#[path = "support/clock.rs"]
mod clock;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use clap::Parser;
use pagevec_dataset::npy::NpyFile;
use pagevec_dataset::{ExactSearch, compute_recall};
use pagevec_index::build::{LayoutOptions, Splitter};
use pagevec_index::{
    Attributes, Basis, DEFAULT_EFFORT, Filter, MemoryIndex, Metric, Operator, RowBatch, RowId, RunOptions,
    SearchOutput, SearchRequest, Value,
};
use pagevec_vector::compute_dot_product;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;

const RANDOM_VALUE_COUNT: i64 = 100_000;

#[derive(Parser)]
struct Arguments {
    /// Rows as `.npy`. Topic 0 is then the `topic_row_count` rows nearest to the mean of the queries.
    #[arg(long, requires = "queries")]
    base: Option<PathBuf>,
    #[arg(long, requires = "base")]
    queries: Option<PathBuf>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, default_value_t = 400_000)]
    row_count: usize,
    /// The rows of topic 0, which the queries are in.
    #[arg(long, default_value_t = 160_000)]
    topic_row_count: usize,
    #[arg(long, default_value_t = 100)]
    topic_count: usize,
    #[arg(long, default_value_t = 64)]
    dimension: usize,
    #[arg(long, default_value_t = 24)]
    intrinsic_dimension: usize,
    /// The standard deviation within a topic, relative to that of the topics' centers.
    #[arg(long, default_value_t = 0.6)]
    spread: f32,
    #[arg(long, default_value_t = 200)]
    query_count: usize,
    #[arg(long, default_value_t = 1)]
    run_count: usize,
    #[arg(long, default_value_t = LayoutOptions::default().segment_row_count)]
    segment_row_count: usize,
    #[arg(long, default_value_t = LayoutOptions::default().group_row_count)]
    group_row_count: usize,
}

/// Row-major vectors. The id of a row is its index.
struct Dataset {
    dimension: usize,
    rows: Vec<f32>,
    topics: Vec<usize>,
    queries: Vec<f32>,
    /// Queries of any topic.
    ordinary_queries: Vec<f32>,
}

fn draw_gaussians(random: &mut StdRng, count: usize) -> Vec<f32> {
    let draw_value = |_| {
        let radius = (-2.0 * random.random_range(f32::EPSILON..1.0).ln()).sqrt();
        radius * random.random_range(0.0..std::f32::consts::TAU).cos()
    };
    (0..count).map(draw_value).collect()
}

fn generate_dataset(arguments: &Arguments) -> Dataset {
    let Arguments { seed, row_count, topic_count, dimension, intrinsic_dimension, spread, .. } = *arguments;
    let mut random = StdRng::seed_from_u64(seed);
    let centers = draw_gaussians(&mut random, topic_count * intrinsic_dimension);
    let projection = draw_gaussians(&mut random, dimension * intrinsic_dimension);
    let generate_vectors = |stream: u64, topics: &[usize]| -> Vec<f32> {
        let generate_vector = |(index, topic): (usize, &usize)| {
            let mut random = StdRng::seed_from_u64(seed << 40 | stream << 32 | index as u64);
            let offsets = draw_gaussians(&mut random, intrinsic_dimension);
            let center = &centers[topic * intrinsic_dimension..];
            let latent =
                Vec::from_iter(center.iter().zip(offsets).map(|(value, offset)| value + spread * offset));
            let axes = projection.chunks(intrinsic_dimension).zip(draw_gaussians(&mut random, dimension));
            Vec::from_iter(axes.map(|(axis, noise)| compute_dot_product(axis, &latent) + 0.7 * noise))
        };
        topics.par_iter().enumerate().flat_map_iter(generate_vector).collect()
    };
    let mut draw_topic = |_| match random.random_range(0..row_count) < arguments.topic_row_count {
        true => 0,
        false => random.random_range(1..topic_count),
    };
    let topics = Vec::from_iter((0..row_count).map(&mut draw_topic));
    Dataset {
        dimension,
        rows: generate_vectors(1, &topics),
        queries: generate_vectors(2, &vec![0; arguments.query_count]),
        ordinary_queries: generate_vectors(3, &topics[..arguments.query_count]),
        topics,
    }
}

/// The queries of topic 0 are those nearest to the first one. Further topics are ranges of the distance from their mean.
fn load_dataset(arguments: &Arguments, base: &NpyFile, query_file: &NpyFile) -> Result<Dataset> {
    let (dimension, rows) = (base.get_dimension(), base.read_rows(0..arguments.row_count as u64)?);
    let all_queries = query_file.read_rows(0..query_file.get_row_count())?;
    let sort_by_similarity = |vectors: &[f32], center: &[f32]| {
        let similarities =
            Vec::from_iter(vectors.chunks(dimension).map(|row| compute_dot_product(row, center)));
        let mut indexes = Vec::from_iter(0..similarities.len());
        indexes.sort_by(|&left, &right| similarities[right].total_cmp(&similarities[left]));
        indexes
    };
    let first_query = &all_queries[arguments.seed as usize * dimension..][..dimension];
    let indexes = &sort_by_similarity(&all_queries, first_query)[..arguments.query_count];
    let queries = Vec::from_iter(
        indexes.iter().flat_map(|index| &all_queries[index * dimension..][..dimension]).copied(),
    );
    let center =
        Vec::from_iter((0..dimension).map(|axis| queries[axis..].iter().step_by(dimension).sum::<f32>()));
    let mut topics = vec![0; arguments.row_count];
    let other_indexes = &sort_by_similarity(&rows, &center)[arguments.topic_row_count..];
    for (rank, &index) in other_indexes.iter().enumerate() {
        topics[index] = 1 + rank * (arguments.topic_count - 1) / other_indexes.len();
    }
    let ordinary_queries = all_queries[..arguments.query_count * dimension].to_vec();
    Ok(Dataset { dimension, rows, topics, queries, ordinary_queries })
}

fn create_attributes(dataset: &Dataset, id: usize) -> Attributes {
    let mut attributes = Attributes::default();
    attributes.insert("topic", Value::from(dataset.topics[id] as i64));
    attributes.insert("random", Value::from(id as i64 * 7_919 % RANDOM_VALUE_COUNT));
    attributes
}

fn build_index(arguments: &Arguments, dataset: &Dataset) -> Result<MemoryIndex> {
    let Arguments { run_count, segment_row_count, group_row_count, .. } = *arguments;
    let Dataset { dimension, ref rows, .. } = *dataset;
    let sample = &rows[..rows.len().min(200_000 * dimension)];
    let options = RunOptions {
        basis: Some(Arc::new(Basis::train(sample, dimension, Metric::Cosine))),
        layout: LayoutOptions { segment_row_count, group_row_count, copy_count: 0, ..Default::default() },
        ..RunOptions::default()
    };
    let mut batches = vec![RowBatch::new(dimension); run_count];
    let regions = Splitter::train(sample, dimension, Metric::Cosine, run_count, 0).assign(rows);
    for (id, (vector, region)) in rows.chunks(dimension).zip(regions).enumerate() {
        batches[region as usize].push((id as u64).into(), vector, create_attributes(dataset, id));
    }
    let mut index = MemoryIndex::new(Metric::Cosine, dimension);
    for (region, batch) in (0..).zip(&batches).filter(|(_, batch)| !batch.is_empty()) {
        index.stage_run(batch, (run_count > 1).then_some(region).as_slice(), &options)?;
    }
    index.publish_runs();
    Ok(index)
}

/// Prints one table row. The rows that match `eligible_rows` are the ground truth.
fn measure_case(
    (index, dataset): (&MemoryIndex, &Dataset),
    name: &str,
    queries: &[f32],
    template: SearchRequest,
    eligible_rows: Option<&Filter>,
) -> Result<()> {
    let is_eligible = |id| {
        eligible_rows
            .is_none_or(|filter| filter.matches(&(id as u64).into(), &create_attributes(dataset, id)))
    };
    let mask: Vec<bool> = (0..dataset.topics.len()).into_par_iter().map(is_eligible).collect();
    let exact = ExactSearch::new(queries, dataset.dimension, pagevec_dataset::Metric::Cosine, template.top_k);
    exact.add_filtered_rows(0, &dataset.rows, |_, id| mask[id as usize]);
    let run_query = |(query, neighbors): (&[f32], Vec<_>)| {
        let start_ns = clock::read_cpu_ns();
        let output =
            index.search(SearchRequest { vector: query.to_vec(), ..template.clone() }, DEFAULT_EFFORT)?;
        let cpu_ns = clock::read_cpu_ns() - start_ns;
        Ok((compute_recall(&neighbors, output.hits.iter().map(|hit| hit.distance.into())), output, cpu_ns))
    };
    let samples: Vec<(f64, SearchOutput, u64)> = queries
        .par_chunks(dataset.dimension)
        .zip(exact.into_neighbors())
        .map(run_query)
        .collect::<Result<_>>()?;
    let compute_mean = |get_value: fn(&(f64, SearchOutput, u64)) -> f64| {
        samples.iter().map(get_value).sum::<f64>() / samples.len() as f64
    };
    println!(
        "| {name} | {:.3} | {:.1} | {:.0} | {:.1} | {:.2} | {:.2} |",
        compute_mean(|sample| sample.0),
        compute_mean(|sample| sample.1.read_count.into()),
        compute_mean(|sample| sample.1.scanned_code_count as f64),
        compute_mean(|sample| sample.1.segment_task_count.into()),
        compute_mean(|sample| sample.1.scan_stages.into()),
        compute_mean(|sample| sample.2 as f64 / 1e6),
    );
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let dataset = match arguments.base.as_ref().zip(arguments.queries.as_ref()) {
        Some((base, queries)) => load_dataset(&arguments, &NpyFile::open(base)?, &NpyFile::open(queries)?)?,
        None => generate_dataset(&arguments),
    };
    let mut index = build_index(&arguments, &dataset)?;
    let select_fraction = |fraction: f64| {
        Filter::compare("random", Operator::Lt, (fraction * RANDOM_VALUE_COUNT as f64) as i64)
    };
    let other_topics = Filter::compare("topic", Operator::Gt, 0);
    let last_topics =
        |count: usize| Filter::compare("topic", Operator::Gte, (arguments.topic_count - count) as i64);
    let (ordinary, in_topic) = (&dataset.ordinary_queries, &dataset.queries);
    println!("| Case | Recall | Reads | Codes | Tasks | Stages | CPU ms |\n|---|---|---|---|---|---|---|");
    for (name, queries, top_k, filter) in [
        ("No filter", ordinary, 10, None),
        ("Independent, 50%", ordinary, 10, Some(select_fraction(0.5))),
        ("Independent, 1%", ordinary, 10, Some(select_fraction(0.01))),
        ("Independent, 0.03%", ordinary, 10, Some(select_fraction(0.000_3))),
        ("Other topics", in_topic, 10, Some(other_topics.clone())),
        ("Other topics, top 100", in_topic, 100, Some(other_topics.clone())),
        (
            "Other topics and 2%",
            in_topic,
            10,
            Some(Filter::And(vec![other_topics.clone(), select_fraction(0.02)])),
        ),
        (
            "Other topics or 0.01%",
            in_topic,
            10,
            Some(Filter::Or(vec![other_topics.clone(), select_fraction(0.000_1)])),
        ),
        ("A fifth of the topics", in_topic, 10, Some(last_topics(arguments.topic_count / 5))),
        ("One topic", ordinary, 10, Some(last_topics(1))),
    ] {
        let template = SearchRequest { top_k, filter: filter.clone(), ..Default::default() };
        measure_case((&index, &dataset), name, queries, template, filter.as_ref())?;
    }
    index.delete_from_runs(|id| matches!(id, RowId::Integer(id) if dataset.topics[*id as usize] == 0));
    for (name, top_k) in [("Deleted topic", 10), ("Deleted topic, top 100", 100)] {
        let template = SearchRequest { top_k, ..Default::default() };
        measure_case((&index, &dataset), name, in_topic, template, Some(&other_topics))?;
    }
    Ok(())
}
