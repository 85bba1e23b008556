//! One partitioning pass of a build: chooses a tree of regions, and distributes rows among its leaves.
//!
//! See `journal/import-time.md`.

use std::collections::BTreeMap;

use futures::FutureExt;
use futures::future::BoxFuture;
use pagevec_catalog::{KeySplit, Layout, Region, RegionPath};
use pagevec_error::{ErrorCode, Result};
use pagevec_index::build::Splitter;

use super::{Build, format_step_name};
use crate::building::capacity::{CHILD_LOAD, choose_child_count};
use crate::building::source::{Size, Source, group_sources};
use crate::building::step_runner::{StepMode, join_steps};
use crate::building::worker::{
    ChooseKeySplit, LeafSources, PartitionRows, RegionTree, SampleRequest, TrainPartitioner,
};

/// A chunk grows by the planned size for each this many leaves, which keeps the size of its sections.
const LEAVES_PER_PLANNED_CHUNK: u64 = 256;
/// Bounds the product of chunks and leaves of a pass that trains two levels. The leader holds about 250 bytes for each.
const MAX_SECTION_COUNT: f64 = 16e6;
/// A sample of more than one extent in this many saves too little over a second pass.
const MIN_SAMPLE_STRIDE: u64 = 4;
const SAMPLE_CHUNK_COUNT: u64 = 128;
/// The fraction of the sampled chunks over which the rows of a child must be spread to represent it.
const MIN_SAMPLE_SPREAD: f64 = 0.5;

/// Returns the sources of each leaf, whose path is `path` followed by the one in `replies`.
fn group_by_leaf(path: &[u16], replies: Vec<LeafSources>) -> BTreeMap<RegionPath, Vec<Source>> {
    let mut leaves = BTreeMap::<RegionPath, Vec<Source>>::new();
    for (suffix, source) in replies.into_iter().flatten() {
        leaves.entry(suffix).or_default().push(source);
    }
    leaves.into_iter().map(|(suffix, sources)| ([path, &suffix].concat(), sources)).collect()
}

/// Returns the number of equally large sources that are as concentrated as `sources`.
fn count_effective_sources(sources: &[Source]) -> f64 {
    let row_counts = sources.iter().map(|source| source.size.row_count as f64);
    row_counts.clone().sum::<f64>().powi(2) / row_counts.map(|count| count * count).sum::<f64>()
}

impl Build<'_> {
    /// Distributes `sources` among descendants of the region `path`, and returns the rows of each that has any.
    pub(super) async fn partition_rows(
        &self,
        sources: Vec<Source>,
        path: &RegionPath,
    ) -> Result<BTreeMap<RegionPath, Vec<Source>>> {
        let load = self.current_capacity.measure_load(Size::from_sources(&sources));
        let extents: Vec<_> = sources.iter().flat_map(Source::split).collect();
        let region = self.divide_region(&extents, path, load).await?;
        if let [child] = region.list_children()[..] {
            self.count_partitioned_rows(&sources, path);
            return Ok([([&path[..], &[child]].concat(), sources)].into());
        }
        drop(sources);
        let tree = &match self.input.is_push_down {
            true => self.load_published_tree(region, path.clone()).await?,
            false => self.train_tree(region, &extents, path).await?,
        };
        let partition_chunk = |(index, chunk): (usize, Vec<Source>)| async move {
            let step_name = format!("{}/{index}", format_step_name("route_rows", path));
            let reply = self.partition_chunk(&step_name, &chunk, tree, path).await?;
            self.count_partitioned_rows(&chunk, path);
            Ok(reply)
        };
        let chunks = group_sources(extents, self.choose_chunk_bytes(tree.count_leaves()));
        let environment = self.steps.artifacts.store.get_environment();
        environment.count_event_if(chunks.len() > 1, "several partitioning tasks");
        environment.count_event_if(*path != self.input.region, "repeated partitioning");
        let replies = join_steps(chunks.into_iter().enumerate().map(partition_chunk).collect()).await?;
        Ok(group_by_leaf(path, replies))
    }

    async fn partition_chunk(
        &self,
        step_name: &str,
        chunk: &[Source],
        tree: &RegionTree,
        path: &RegionPath,
    ) -> Result<LeafSources> {
        let pieces = group_sources(chunk.to_vec(), self.current_capacity.get_partition_bytes());
        let call = self.steps.call_workers(pieces, |header, sources| PartitionRows {
            header,
            sources,
            dimension: self.input.schema.dimension,
            tree: tree.clone(),
            path: path.clone(),
            partition_key: self.plan.partition_key.clone(),
        });
        self.steps.run_once(step_name, call).await
    }

    fn choose_chunk_bytes(&self, leaf_count: u64) -> u64 {
        let byte_count = self.plan.chunk_bytes * leaf_count.div_ceil(LEAVES_PER_PLANNED_CHUNK);
        byte_count.min(self.plan.capacity.get_partition_bytes())
    }

    /// Returns `region`, which is at `path`, with its published descendants whose splitters are intact.
    fn load_published_tree(&self, region: Region, path: RegionPath) -> BoxFuture<'_, Result<RegionTree>> {
        let load_child = |child| {
            let path = [&path[..], &[child]].concat();
            let published = self.find_published_region(&path)?;
            Some(async move {
                let Some(region) = self.reuse_region(published).await? else { return Ok(None) };
                Ok(Some((child, self.load_published_tree(region, path).await?)))
            })
        };
        let children = join_steps(region.list_children().into_iter().filter_map(load_child).collect());
        async move { Ok(RegionTree { region, children: children.await?.into_iter().flatten().collect() }) }
            .boxed()
    }

    /// Returns `region`, which is at `path`, with a division of each child that a sample of `extents` shows to be
    /// too large for one run. Any other child that is too large needs a pass of its own.
    async fn train_tree(&self, region: Region, extents: &[Source], path: &RegionPath) -> Result<RegionTree> {
        let (tree, size) = (RegionTree::new(region), Size::from_sources(extents));
        // The tree is the input of checkpointed steps, so only the planned capacity may shape it.
        let load = self.plan.capacity.measure_load(size);
        let leaf_count = load / CHILD_LOAD;
        let chunk_count = size.byte_count as f64 / self.choose_chunk_bytes(leaf_count as u64) as f64;
        let stride = (size.row_count as f64 / load).round() as u64 / self.plan.sample_row_count;
        if leaf_count <= region.child_count.into()
            || chunk_count * leaf_count > MAX_SECTION_COUNT
            || stride < MIN_SAMPLE_STRIDE
        {
            return Ok(tree);
        }
        let sample: Vec<_> = extents.iter().step_by(stride as usize).cloned().collect();
        let sample_size = Size::from_sources(&sample);
        let chunks =
            group_sources(sample, self.plan.chunk_bytes.min(sample_size.byte_count / SAMPLE_CHUNK_COUNT));
        let partition_chunk = |index| {
            let step_name = format!("{}/{index}", format_step_name("route_sample", path));
            let (chunk, tree): (&Vec<Source>, _) = (&chunks[index], &tree);
            async move { self.partition_chunk(&step_name, chunk, tree, path).await }
        };
        let replies = join_steps((0..chunks.len()).map(partition_chunk).collect()).await?;
        let divide_child = |(path, sources): (RegionPath, Vec<Source>)| {
            let sampled_load = self.plan.capacity.measure_load(Size::from_sources(&sources));
            let load = sampled_load * size.row_count as f64 / sample_size.row_count as f64;
            // If the input is ordered by topic, the sample has only a few of a child's topics.
            let is_representative =
                count_effective_sources(&sources) >= MIN_SAMPLE_SPREAD * chunks.len() as f64;
            (load > 1.0 && is_representative).then_some(async move {
                Ok((path[path.len() - 1], RegionTree::new(self.divide_region(&sources, &path, load).await?)))
            })
        };
        let children =
            join_steps(group_by_leaf(path, replies).into_iter().filter_map(divide_child).collect());
        Ok(RegionTree { region, children: children.await?.into_iter().collect() })
    }

    /// Like [`Self::choose_children`], but as a step of the job, whose result is part of the output.
    async fn divide_region(&self, sources: &[Source], path: &RegionPath, load: f64) -> Result<Region> {
        let choice = self.choose_children(sources, path, load);
        let region = self.steps.run_once(&format_step_name("choose_children", path), choice).await?;
        if self.find_published_region(path) != Some(region) || self.is_stored() {
            self.output.lock().regions.insert(path.clone(), region);
        }
        Ok(region)
    }

    pub(super) fn find_published_region(&self, path: &RegionPath) -> Option<Region> {
        let is_removed = self.input.removed_region.as_ref().is_some_and(|removed| path.starts_with(removed));
        self.input.index.manifest.regions.get(path).copied().filter(|_| !is_removed)
    }

    fn is_stored(&self) -> bool {
        matches!(self.steps.mode, StepMode::Stored(_))
    }

    /// Returns the published `region` for use by this job, or `None` if its splitter is lost.
    async fn reuse_region(&self, mut region: Region) -> Result<Option<Region>> {
        let Some(id) = &mut region.splitter_id else { return Ok(Some(region)) };
        let artifacts = &self.steps.artifacts;
        let splitter: Splitter = match artifacts.read_sealed(*id, 0).await {
            Err(error) if error.is_corrupt() || error.code == ErrorCode::VersionRetired => {
                tracing::warn!(%error, namespace = %artifacts.namespace, "training a new splitter");
                self.output.lock().lost_splitter_ids.push(*id);
                return Ok(None);
            }
            result => result?,
        };
        // A stored job can outlive a published splitter, so it uses a copy.
        if self.is_stored() {
            *id = self.steps.ids.allocate_id();
            artifacts.put_sealed(*id, 0, &splitter).await?;
            // The deletes until its publication are recorded only for the original.
            (region.oldest_delete_version, region.clean_child_bits) = (0, 0);
        }
        Ok(Some(region))
    }

    /// Returns the children of the region `path`, whose rows are like `sources` and amount to `load` full runs.
    async fn choose_children(&self, sources: &[Source], path: &RegionPath, load: f64) -> Result<Region> {
        let published = self.find_published_region(path);
        if let Some(published) = published
            && let Some(region) = self.reuse_region(published).await?
        {
            return Ok(region);
        }
        let needed_child_count = choose_child_count(load, self.max_child_count);
        let sample = SampleRequest {
            sources: sources.to_vec(),
            dimension: self.input.schema.dimension,
            max_chunk_bytes: self.plan.chunk_bytes,
        };
        if let Some(partition_key) = self.plan.partition_key.as_ref().filter(|_| published.is_none()) {
            if path.is_empty() && load <= 1.0 {
                // The rows leave the root only because its runs are in both layouts. They stay in one global run.
                return Ok(Region::new(None, 1));
            }
            let create_request = |header| ChooseKeySplit {
                header,
                sample: sample.clone(),
                partition_key: partition_key.clone(),
                path: path.clone(),
                buckets: KeySplit::from_bucket_range(needed_child_count, self.max_child_count),
            };
            if !Layout::Global.contains_region(path)
                && let Some(split) = self.steps.call_worker(create_request).await?
            {
                return Ok(Region::from_key_split(split));
            }
        }
        let create_request = |header| TrainPartitioner {
            header,
            sample: sample.clone(),
            metric: self.input.schema.metric,
            child_count: published.map_or(needed_child_count, |region| region.child_count),
        };
        self.steps.call_worker(create_request).await
    }
}
