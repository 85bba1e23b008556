//! A leader's task: turns stored rows into new runs, dividing them among regions until they fit.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use pagevec_catalog::{ArtifactId, DeleteSet, Region, RegionPath, get_epoch, get_nonce, make_artifact_id};
use pagevec_cluster::Rpc;
use pagevec_error::Result;
use pagevec_index::build::{LayoutOptions, Splitter};
use pagevec_index::{ExactQuery, RowBatch, RunOptions, Schema};
use pagevec_serving::state::Run;
use pagevec_serving::{Artifacts, LoadedIndex, pack_by_bytes};
use parking_lot::Mutex;

use super::capacity::{Capacity, Size};
use super::retry_transient;
use super::source::Source;
use super::validation::{TaskGroundTruth, ValidationSet};
use super::worker::{BuildRun, PartitionRows, TaskInput};
use crate::Node;

/// Fewer children make the tree deep, and a large fraction of the rows then waits in inner regions.
const MIN_CHILD_COUNT: u16 = 4;
/// New children start at this share of the capacity, which leaves room for imbalance and growth.
pub const CHILD_LOAD: f64 = 0.6;
const SAMPLE_ROWS_PER_CHILD: u64 = 512;
const MIN_SAMPLE_ROW_COUNT: u64 = 32_768;
/// Share of the leader's memory that a sample may take.
const SAMPLE_MEMORY_SHARE: f64 = 0.2;
/// Import parts may be ordered by topic, so a sample is drawn from many of them.
const MIN_SAMPLE_EXTENT_COUNT: u64 = 64;
/// If one child gets this share of the sample, the rows are too similar to be divided by geometry.
const MAX_CHILD_SHARE: f64 = 0.75;
/// A failed or cut-off worker is detected long before this.
const WORKER_TIMEOUT: Duration = Duration::from_secs(12 * 3600);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The artifact ids of one task: the job is the epoch, and the nonce is the task number and a counter.
pub struct TaskIds {
    job_id: u64,
    task_number: u32,
    counter: AtomicU32,
}

impl TaskIds {
    /// A random `first_counter` keeps namespaces with the same history from sharing ids, which checksums cover.
    pub fn new(job_id: u64, task_number: u32, first_counter: u32) -> Self {
        Self { job_id, task_number, counter: AtomicU32::new(first_counter) }
    }

    pub fn allocate(&self) -> ArtifactId {
        let counter = self.counter.fetch_add(1, Ordering::Relaxed);
        make_artifact_id(self.job_id, (u64::from(self.task_number) << 32) | u64::from(counter))
    }

    /// Returns the number of the task that allocated `id`, if a task of `job_id` did.
    pub fn get_task_number(job_id: u64, id: ArtifactId) -> Option<u32> {
        (get_epoch(id) == job_id).then_some((get_nonce(id) >> 32) as u32)
    }
}

/// What a task adds to the manifest.
#[derive(Default)]
pub struct TaskOutput {
    pub runs: Vec<Run>,
    /// Rows of the sources that were not in the index.
    pub added_row_count: u64,
    pub regions: BTreeMap<RegionPath, Region>,
    pub ground_truth: TaskGroundTruth,
}

/// The fixed inputs of a task, and its output so far.
pub struct Task {
    pub node: Arc<Node>,
    pub artifacts: Artifacts,
    pub ids: Arc<TaskIds>,
    pub schema: Schema,
    /// The index when the task began.
    pub index: Arc<LoadedIndex>,
    /// The region of `index` whose children the task replaces.
    pub removed_region: Option<RegionPath>,
    pub validation_set: Arc<ValidationSet>,
    pub is_urgent: bool,
    pub max_copy_count: usize,
    pub output: Mutex<TaskOutput>,
}

/// The limits that apply to all runs of a task.
struct Bounds {
    capacity: Capacity,
    validation_queries: Arc<[ExactQuery]>,
}

impl Task {
    /// Builds the rows of `sources` into runs in or below `region`. `added_row_count` of them are not in
    /// the index yet.
    pub async fn run(
        self,
        sources: Vec<Source>,
        region: RegionPath,
        is_push_down: bool,
        added_row_count: u64,
    ) -> Result<TaskOutput> {
        let ground_truth = self
            .node
            .prepare_ground_truth(
                &self.artifacts,
                &self.index,
                &self.validation_set,
                &sources,
                added_row_count,
            )
            .await?;
        let bounds = Bounds {
            capacity: self.node.compute_capacity(
                self.schema.dimension,
                &self.index.manifest,
                added_row_count,
            ),
            validation_queries: ground_truth.list_exact_queries(),
        };
        self.output.lock().ground_truth = ground_truth;
        self.place_rows(&bounds, sources, region, is_push_down).await?;
        Ok(TaskOutput { added_row_count, ..self.output.into_inner() })
    }

    fn place_rows<'a>(
        &'a self,
        bounds: &'a Bounds,
        sources: Vec<Source>,
        region: RegionPath,
        is_push_down: bool,
    ) -> BoxFuture<'a, Result<()>> {
        async move {
            let size = Size::from_sources(&sources);
            if sources.iter().all(|source| source.extents.is_empty()) {
                return Ok(());
            }
            if !is_push_down && bounds.capacity.fits(size) {
                return self.build_run(bounds, sources, region).await;
            }
            let pieces: Vec<_> = sources.iter().flat_map(Source::split).collect();
            let is_removed = self.removed_region.as_ref().is_some_and(|path| region.starts_with(path));
            let division = match self.index.manifest.regions.get(&region).filter(|_| !is_removed) {
                Some(division) => *division,
                None => {
                    let division = self.divide_region(&pieces, bounds.capacity.measure_load(size)).await?;
                    self.output.lock().regions.insert(region.clone(), division);
                    division
                }
            };
            let chunk_bytes =
                self.node.indexer.config.max_partition_input_bytes.min(bounds.capacity.build_bytes / 3);
            let chunks = group_sources(pieces, chunk_bytes);
            self.node.environment.count_event_if(chunks.len() > 1, "several partitioning tasks");
            let partitions = chunks
                .into_iter()
                .map(|chunk| self.call_worker(chunk, move |input| PartitionRows { input, region: division }));
            let mut children = BTreeMap::<u16, Vec<Source>>::new();
            for (child, source) in try_join_all(partitions).await?.into_iter().flatten() {
                children.entry(child).or_default().push(source);
            }
            let placements = children.into_iter().map(|(child, sources)| {
                self.place_rows(bounds, sources, [&region[..], &[child]].concat(), false)
            });
            try_join_all(placements).await.map(drop)
        }
        .boxed()
    }

    async fn build_run(&self, bounds: &Bounds, sources: Vec<Source>, region: RegionPath) -> Result<()> {
        let config = &self.node.indexer.config;
        // Copies save reads only where a query finds several of its neighbors in the same run.
        let row_count = Size::from_sources(&sources).row_count.max(1);
        let copy_count = match self.index.manifest.count_live_rows(&region) / row_count {
            0..4 => self.max_copy_count,
            4..12 => self.max_copy_count.min(1),
            _ => 0,
        };
        let segment_row_count = bounds.capacity.segment_row_count;
        let layout = LayoutOptions {
            segment_row_count,
            group_row_count: config.group_row_count,
            block_row_count: config.block_row_count,
            copy_count,
            ..LayoutOptions::default()
        };
        let options = RunOptions {
            code_bits: config.code_bits,
            layout,
            max_part_bytes: config.max_run_part_bytes,
            max_inline_column_bytes: config.max_inline_column_bytes,
            ..RunOptions::default()
        };
        let create_request = |input| BuildRun {
            input,
            metric: self.schema.metric,
            options: options.clone(),
            validation_queries: bounds.validation_queries.clone(),
        };
        if let Some(built) = self.call_worker(sources, create_request).await? {
            let (info, logical_bytes) = (built.info, built.logical_bytes);
            let run = Run {
                id: info.id,
                row_count: info.row_count,
                info,
                logical_bytes,
                region,
                deletes: DeleteSet::default(),
            };
            let mut output = self.output.lock();
            output.runs.push(run);
            output.ground_truth.merge_lists(&built.neighbors);
        }
        Ok(())
    }

    /// Chooses the children of a region whose `pieces` amount to `load` runs of full capacity.
    async fn divide_region(&self, pieces: &[Source], load: f64) -> Result<Region> {
        let max_child_count = self.node.indexer.config.max_region_child_count.max(MIN_CHILD_COUNT);
        let child_count = ((load / CHILD_LOAD).ceil() as u16).clamp(MIN_CHILD_COUNT, max_child_count);
        let (dimension, metric) = (self.schema.dimension, self.schema.metric);
        let indexer = &self.node.indexer;
        // A sampled row is held as `f32` and, during training, as 8-bit codes.
        let row_bytes = 5 * dimension as u64;
        let memory_row_count = (indexer.memory_bytes as f64 * SAMPLE_MEMORY_SHARE) as u64 / row_bytes;
        let sample_count =
            (SAMPLE_ROWS_PER_CHILD * u64::from(child_count)).max(MIN_SAMPLE_ROW_COUNT).min(memory_row_count);
        let chunks = self.choose_sample_chunks(pieces, sample_count);
        let estimate_chunk_bytes =
            |chunk: &Vec<Source>| Size::from_sources(chunk).byte_count + indexer.estimate_read_bytes(chunk);
        let chunk_bytes = chunks.iter().map(estimate_chunk_bytes).max().unwrap_or(0);
        let memory = indexer.reserve_memory(sample_count * row_bytes + chunk_bytes, self.is_urgent).await;
        let sample = self.sample_vectors(chunks, sample_count).await?;
        let train = move || {
            let _memory = memory;
            let sample_count = sample.len() / dimension;
            if sample_count < child_count.into() {
                return None;
            }
            let splitter = Splitter::train(&sample, dimension, metric, child_count.into(), 0);
            let mut row_counts = vec![0; splitter.get_child_count()];
            splitter.assign(&sample).into_iter().for_each(|child| row_counts[child as usize] += 1);
            row_counts
                .iter()
                .all(|&count| f64::from(count) < sample_count as f64 * MAX_CHILD_SHARE)
                .then_some(splitter)
        };
        let Some(splitter) = self.node.environment.compute(train).await else {
            return Ok(Region { splitter_id: None, child_count });
        };
        let id = self.ids.allocate();
        self.artifacts.put_sealed(id, 0, &splitter).await?;
        Ok(Region { splitter_id: Some(id), child_count: splitter.get_child_count() as u16 })
    }

    /// Returns evenly spaced `pieces` with at least `sample_count` rows, in groups that are read at once.
    fn choose_sample_chunks(&self, pieces: &[Source], sample_count: u64) -> Vec<Vec<Source>> {
        let total = Size::from_sources(pieces).row_count;
        let piece_step =
            (pieces.len() as u64 / MIN_SAMPLE_EXTENT_COUNT).min(total / sample_count.max(1)).max(1);
        let chosen = pieces.iter().step_by(piece_step as usize).cloned().collect();
        group_sources(
            chosen,
            self.node.indexer.config.max_partition_input_bytes.min(self.node.indexer.memory_bytes / 16),
        )
    }

    /// Returns at most `sample_count` vectors, evenly spaced over `chunks`.
    async fn sample_vectors(&self, chunks: Vec<Vec<Source>>, sample_count: u64) -> Result<Vec<f32>> {
        let dimension = self.schema.dimension;
        let total = chunks.iter().map(|chunk| Size::from_sources(chunk).row_count).sum::<u64>().max(1);
        let mut sample = Vec::with_capacity(sample_count.min(total) as usize * dimension);
        let mut seen_count = 0;
        for chunk in chunks {
            let mut rows = RowBatch::new(dimension);
            rows.vectors.reserve_exact(Size::from_sources(&chunk).row_count as usize * dimension);
            self.node.read_sources(&self.artifacts, chunk, &mut rows).await?;
            for vector in rows.vectors.chunks(dimension) {
                seen_count += 1;
                if ((sample.len() / dimension) as u64)
                    < (seen_count * sample_count).div_ceil(total).min(sample_count)
                {
                    sample.extend_from_slice(vector);
                }
            }
        }
        Ok(sample)
    }

    /// Runs a request on the least busy indexer. Each attempt writes a new artifact.
    async fn call_worker<R: Rpc>(
        &self,
        sources: Vec<Source>,
        create_request: impl Fn(TaskInput) -> R,
    ) -> Result<R::Reply> {
        let node = &self.node;
        retry_transient(&node.environment, RETRY_DELAY, || async {
            let assignment = if self.is_urgent { None } else { Some(node.assign_worker().await) };
            let worker = assignment
                .as_ref()
                .map_or_else(|| node.cluster.get_local_member(), |assignment| assignment.worker.clone());
            let request = create_request(TaskInput {
                namespace: self.artifacts.namespace.clone(),
                output_id: self.ids.allocate(),
                dimension: self.schema.dimension,
                sources: sources.clone(),
                is_urgent: self.is_urgent,
            });
            node.cluster.call(&worker, request, WORKER_TIMEOUT).await
        })
        .await
    }
}

/// Packs consecutive sources into groups of at most `max_bytes`, or of one source.
pub(super) fn group_sources(sources: Vec<Source>, max_bytes: u64) -> Vec<Vec<Source>> {
    pack_by_bytes(sources, max_bytes, |source| source.size.byte_count)
}
