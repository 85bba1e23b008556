//! The steps that train on a sample of rows: the children of a region, and the basis of the codes.

use std::collections::BTreeMap;
use std::sync::Arc;

use pagevec_catalog::{ArtifactId, Region};
use pagevec_cluster::Rpc;
use pagevec_error::Result;
use pagevec_index::build::Splitter;
use pagevec_index::{Basis, Metric};
use pagevec_serving::Artifacts;
use serde::{Deserialize, Serialize};

use super::context::{StepHeader, Worker};
use super::distinct_vectors::select_distinct_vectors;
use crate::building::source::{Encoding, Size, Source, SourceReader, group_sources};

const SAMPLE_ROWS_PER_CHILD: u64 = 512;
pub const MIN_SAMPLE_ROW_COUNT: u64 = 32_768;
/// Fraction of the worker's memory that a sample may take.
const SAMPLE_MEMORY_FRACTION: f64 = 0.2;
/// Import parts may be ordered by topic, so a sample is drawn from many of them.
const MIN_SAMPLE_EXTENT_COUNT: u64 = 64;
/// If one child gets this fraction of the sample, the rows are too similar to be partitioned by geometry.
const MAX_CHILD_FRACTION: f64 = 0.75;

#[derive(Serialize, Deserialize)]
pub struct TrainPartitioner {
    pub header: StepHeader,
    pub sample: SampleRequest,
    pub metric: Metric,
    pub child_count: u16,
}

/// The rows that a sample is drawn from.
#[derive(Clone, Serialize, Deserialize)]
pub struct SampleRequest {
    pub sources: Vec<Source>,
    pub dimension: usize,
    /// Bytes of rows that are read at once.
    pub max_chunk_bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub struct TrainBasis {
    pub header: StepHeader,
    pub sample: SampleRequest,
    pub metric: Metric,
}

impl Rpc for TrainBasis {
    const METHOD: &'static str = "indexer.train_basis";
    /// The basis, and the fraction of the sample that it omits as duplicates. `None` if the sample has no live row.
    type Reply = Option<(Basis, f64)>;
}

pub async fn train_basis(worker: Arc<Worker>, request: TrainBasis) -> Result<Option<(Basis, f64)>> {
    let TrainBasis { header, sample: request @ SampleRequest { dimension, .. }, metric } = request;
    // Training copies the rows, and holds three matrices that are smaller than a full sample together.
    let row_bytes = 10 * dimension as u64;
    let (mut sample, memory) =
        draw_sample(&worker, &header, request, Basis::MAX_SAMPLE_ROW_COUNT as u64, row_bytes).await?;
    let train = move || {
        let _memory = memory;
        let sample_length = sample.len();
        let distinct_vectors = select_distinct_vectors(&mut sample, dimension, 1);
        // The basis of the zero vector reveals nothing, and keeps each job from drawing another sample.
        (sample_length > 0).then(|| {
            let basis = Basis::train(distinct_vectors.unwrap_or(&vec![0.0; dimension]), dimension, metric);
            (basis, distinct_vectors.map_or(0.0, |vectors| 1.0 - vectors.len() as f64 / sample_length as f64))
        })
    };
    Ok(worker.run_computation(&header, train).await)
}

impl Rpc for TrainPartitioner {
    const METHOD: &'static str = "indexer.train_partitioner";
    type Reply = Region;
}

pub async fn train_partitioner(worker: Arc<Worker>, request: TrainPartitioner) -> Result<Region> {
    let TrainPartitioner { header, sample: request @ SampleRequest { dimension, .. }, metric, child_count } =
        request;
    let sample_count = (SAMPLE_ROWS_PER_CHILD * u64::from(child_count)).max(MIN_SAMPLE_ROW_COUNT);
    // A sampled row is held as `f32` and, during training, as 8-bit codes.
    let (mut sample, memory) =
        draw_sample(&worker, &header, request, sample_count, 5 * dimension as u64).await?;
    let train = move || {
        let _memory = memory;
        let sample_count = sample.len() / dimension;
        if sample_count < child_count.into() {
            return None;
        }
        let distinct_vectors = select_distinct_vectors(&mut sample, dimension, child_count.into())?;
        let partitioner = Splitter::train(distinct_vectors, dimension, metric, child_count.into(), 0)
            .remove_isolated_centers(distinct_vectors);
        let mut row_counts = vec![0; partitioner.get_child_count()];
        partitioner.assign(&sample).into_iter().for_each(|child| row_counts[child as usize] += 1);
        let is_balanced =
            row_counts.iter().all(|&count| f64::from(count) < sample_count as f64 * MAX_CHILD_FRACTION);
        is_balanced.then_some(partitioner)
    };
    let Some(partitioner) = worker.run_computation(&header, train).await else {
        return Ok(Region::new(None, child_count));
    };
    worker.open_artifacts(&header).put_sealed(header.output_id, 0, &partitioner).await?;
    Ok(Region::new(Some(header.output_id), partitioner.get_child_count() as u16))
}

#[derive(Serialize, Deserialize)]
pub struct RefitSplitter {
    pub header: StepHeader,
    pub splitter_id: ArtifactId,
    /// The rows of the children whose centers are replaced.
    pub samples: Vec<(u16, SampleRequest)>,
}

impl Rpc for RefitSplitter {
    const METHOD: &'static str = "indexer.refit_splitter";
    /// The new splitter, or `None` if the old one is lost or no child has enough distinct rows.
    type Reply = Option<ArtifactId>;
}

pub async fn refit_splitter(worker: Arc<Worker>, request: RefitSplitter) -> Result<Option<ArtifactId>> {
    let RefitSplitter { header, splitter_id, samples } = request;
    let (artifacts, mut centers) = (worker.open_artifacts(&header), BTreeMap::new());
    let splitter: Arc<Splitter> = match artifacts.read_sealed(splitter_id, 0).await {
        Err(error) if error.is_missing_or_corrupt() => return Ok(None),
        result => Arc::new(result?),
    };
    for (child, request @ SampleRequest { dimension, .. }) in samples {
        let (mut sample, memory) =
            draw_sample(&worker, &header, request, MIN_SAMPLE_ROW_COUNT, 4 * dimension as u64).await?;
        let splitter = splitter.clone();
        let compute_center = move || {
            let _memory = memory;
            splitter.compute_center(select_distinct_vectors(&mut sample, dimension, 1)?)
        };
        centers.insert(child.into(), worker.run_computation(&header, compute_center).await);
    }
    let Some(splitter) = splitter.replace_centers(&centers) else { return Ok(None) };
    artifacts.put_sealed(header.output_id, 0, &splitter).await?;
    Ok(Some(header.output_id))
}

/// Returns at most `max_row_count` vectors, and the reservation of `row_bytes` for each.
async fn draw_sample(
    worker: &Worker,
    header: &StepHeader,
    request: SampleRequest,
    max_row_count: u64,
    row_bytes: u64,
) -> Result<(Vec<f32>, impl Send + use<>)> {
    let dimension = request.dimension;
    let sample_count =
        max_row_count.min((worker.budget.memory_bytes as f64 * SAMPLE_MEMORY_FRACTION) as u64 / row_bytes);
    let (chunks, memory) = reserve_sample(worker, header, request, sample_count, row_bytes).await;
    let artifacts = worker.open_artifacts(header);
    Ok((sample_vectors(&worker.reader, &artifacts, chunks, dimension, sample_count).await?, memory))
}

/// Returns the chunks to read for `sample_count` rows, and the reservation of one chunk and of `row_bytes` for each row.
pub(super) async fn reserve_sample(
    worker: &Worker,
    header: &StepHeader,
    SampleRequest { sources, max_chunk_bytes, .. }: SampleRequest,
    sample_count: u64,
    row_bytes: u64,
) -> (Vec<Vec<Source>>, impl Send + use<>) {
    let budget = &worker.budget;
    let chunks = group_sources(
        choose_sampled_sources(&sources, sample_count),
        max_chunk_bytes.min(budget.memory_bytes / 16),
    );
    let estimate_chunk_bytes =
        |chunk: &Vec<Source>| Size::from_sources(chunk).byte_count + worker.reader.estimate_read_bytes(chunk);
    let chunk_bytes = chunks.iter().map(estimate_chunk_bytes).max().unwrap_or(0);
    (chunks, budget.reserve_memory(sample_count * row_bytes + chunk_bytes, header.is_urgent).await)
}

/// Returns extents of `sources` that are evenly spaced over their rows. They have at least `sample_count` rows, and
/// [`MIN_SAMPLE_EXTENT_COUNT`] times those of the largest extent, or else all rows.
pub fn choose_sampled_sources(sources: &[Source], sample_count: u64) -> Vec<Source> {
    let list_parts = || sources.iter().flat_map(Source::split);
    let max_part_row_count = list_parts().map(|part| part.size.row_count).max().unwrap_or(0);
    let min_row_count = sample_count.max(MIN_SAMPLE_EXTENT_COUNT * max_part_row_count).max(1);
    let stride = (Size::from_sources(sources).row_count / min_row_count).max(1);
    let (mut chosen_parts, mut chosen_row_count, mut seen_row_count) = (Vec::new(), 0, 0);
    for part @ Source { size, .. } in list_parts() {
        if chosen_row_count * stride <= seen_row_count {
            chosen_row_count += size.row_count;
            chosen_parts.push(part);
        }
        seen_row_count += size.row_count;
    }
    chosen_parts
}

/// Returns the vectors of `chunk`, without those of lost or damaged runs. A job samples runs that it does not rewrite.
async fn read_intact_vectors(
    reader: &SourceReader,
    artifacts: &Artifacts,
    chunk: Vec<Source>,
    dimension: usize,
) -> Result<Vec<f32>> {
    match reader.read_rows(artifacts, chunk.clone(), dimension).await {
        Err(error) if error.is_missing_or_corrupt() => {}
        result => return Ok(result?.vectors),
    }
    let mut vectors = Vec::with_capacity(Size::from_sources(&chunk).row_count as usize * dimension);
    for source @ Source { encoding, .. } in chunk {
        match reader.read_rows(artifacts, vec![source], dimension).await {
            Err(error) if encoding == Encoding::Records && error.is_missing_or_corrupt() => {
                tracing::warn!(%error, namespace = %artifacts.namespace, "a sample omits an unreadable object");
            }
            result => vectors.extend(result?.vectors),
        }
    }
    Ok(vectors)
}

/// Returns at most `sample_count` vectors, evenly spaced over `chunks`.
async fn sample_vectors(
    reader: &SourceReader,
    artifacts: &Artifacts,
    chunks: Vec<Vec<Source>>,
    dimension: usize,
    sample_count: u64,
) -> Result<Vec<f32>> {
    let row_count = chunks.iter().map(|chunk| Size::from_sources(chunk).row_count).sum::<u64>().max(1);
    let mut sample = Vec::with_capacity(sample_count.min(row_count) as usize * dimension);
    let mut seen_count = 0;
    for chunk in chunks {
        for vector in read_intact_vectors(reader, artifacts, chunk, dimension).await?.chunks(dimension) {
            seen_count += 1;
            let target_count = (seen_count * sample_count).div_ceil(row_count).min(sample_count);
            if ((sample.len() / dimension) as u64) < target_count {
                sample.extend_from_slice(vector);
            }
        }
    }
    Ok(sample)
}
