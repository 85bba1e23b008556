//! The step that distributes rows among the leaves of a tree of regions.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{ArtifactId, Region, RegionPath, Split};
use pagevec_cluster::Rpc;
use pagevec_error::{Error, Result};
use pagevec_index::build::Splitter;
use pagevec_index::{Extent, RowBatch, hash_partition_key};
use pagevec_serving::{Artifacts, pack_by_bytes};
use serde::{Deserialize, Serialize};

use super::context::{StepHeader, Worker, hash_id};
use crate::building::source::{Encoding, Size, Source, encode_section};

const SPLITTER_READ_CONCURRENCY: usize = 32;

/// A divided region, and those of its children that are divided further.
#[derive(Clone, Serialize, Deserialize)]
pub struct RegionTree {
    pub region: Region,
    pub children: BTreeMap<u16, RegionTree>,
}

impl RegionTree {
    pub fn new(region: Region) -> Self {
        Self { region, children: BTreeMap::new() }
    }

    pub fn count_leaves(&self) -> u64 {
        let added_count: u64 = self.children.values().map(|child| child.count_leaves() - 1).sum();
        u64::from(self.region.child_count) + added_count
    }

    fn list_splitter_ids(&self) -> Vec<ArtifactId> {
        self.children.values().flat_map(Self::list_splitter_ids).chain(self.region.splitter_id).collect()
    }
}

#[derive(Serialize, Deserialize)]
pub struct PartitionRows {
    pub header: StepHeader,
    pub sources: Vec<Source>,
    pub dimension: usize,
    pub tree: RegionTree,
    /// The region that `tree` divides.
    pub path: RegionPath,
    /// The attribute of each [`Split::KeyHash`].
    pub partition_key: Option<String>,
}

/// Rows with the path of their leaf, relative to the root of a [`RegionTree`]. A path can repeat.
pub type LeafSources = Vec<(RegionPath, Source)>;

impl Rpc for PartitionRows {
    const METHOD: &'static str = "indexer.partition_rows";
    type Reply = LeafSources;
}

pub async fn partition_rows(worker: Arc<Worker>, request: PartitionRows) -> Result<LeafSources> {
    let PartitionRows { header, sources, dimension, tree, path, partition_key } = request;
    let (artifacts, row_bytes) = (worker.open_artifacts(&header), Size::from_sources(&sources).byte_count);
    // A part exists twice while it is encoded.
    let write_bytes = 2 * row_bytes.min(worker.budget.get_transfer_bytes());
    let byte_count = row_bytes + worker.reader.estimate_read_bytes(&sources).max(write_bytes);
    let _memory = worker.budget.reserve_memory(byte_count, header.is_urgent).await;
    let (rows, splitters) = futures::try_join!(
        worker.reader.read_rows(&artifacts, sources, dimension),
        read_splitters(&artifacts, &tree)
    )?;
    let rows = Arc::new(rows);
    let router = RowPartitioner {
        rows: rows.clone(),
        splitters,
        seed: header.output_id as u64,
        root_path: path,
        partition_key,
    };
    let part_bytes = worker.partition_object_bytes.min(worker.budget.get_transfer_bytes());
    let parts = worker.run_computation(&header, move || router.plan_parts(&tree, part_bytes)).await;

    let (worker, header, artifacts) = (&worker, &header, &artifacts);
    let write_part = |(part, sections): (u32, Vec<Section>)| {
        let (rows, id) = (rows.clone(), header.output_id);
        async move {
            let key = artifacts.format_key(id, part);
            let encode = move || encode_part(&rows, sections, &key, id, part);
            let (bytes, sources) = worker.run_computation(header, encode).await;
            artifacts.put(id, part, bytes.into()).await?;
            Ok::<_, Error>(sources)
        }
    };
    let concurrency = worker.budget.get_transfer_concurrency(part_bytes);
    stream::iter((0..).zip(parts)).map(write_part).buffered(concurrency).try_concat().await
}

async fn read_splitters(artifacts: &Artifacts, tree: &RegionTree) -> Result<BTreeMap<ArtifactId, Splitter>> {
    let read_splitter = |id| async move { Ok((id, artifacts.read_sealed(id, 0).await?)) };
    stream::iter(tree.list_splitter_ids())
        .map(read_splitter)
        .buffered(SPLITTER_READ_CONCURRENCY)
        .try_collect()
        .await
}

/// Rows of one leaf that are stored as one extent.
struct Section {
    path: RegionPath,
    row_indexes: Vec<u32>,
}

/// Assigns `rows` to leaves.
struct RowPartitioner {
    rows: Arc<RowBatch>,
    splitters: BTreeMap<ArtifactId, Splitter>,
    /// For the regions that are divided by id hash.
    seed: u64,
    /// The paths of the sections are relative to this.
    root_path: RegionPath,
    partition_key: Option<String>,
}

impl RowPartitioner {
    /// Returns the sections of each part of the output. A part has at most `part_bytes` of rows, or one row.
    fn plan_parts(&self, tree: &RegionTree, part_bytes: u64) -> Vec<Vec<Section>> {
        let (rows, mut leaves) = (&*self.rows, Vec::new());
        self.route_rows(tree, &[], (0..rows.len() as u32).collect(), &mut leaves);
        let sections = leaves.into_iter().flat_map(|Section { path, row_indexes }| {
            let groups = pack_by_bytes(row_indexes, part_bytes, |&index| measure_rows(rows, &[index]));
            groups.into_iter().map(move |row_indexes| Section { path: path.clone(), row_indexes })
        });
        pack_by_bytes(sections, part_bytes, |section| measure_rows(rows, &section.row_indexes))
    }

    /// Appends to `leaves` one section for each leaf of `tree`, which is at `path`, that gets any of `row_indexes`.
    fn route_rows(&self, tree: &RegionTree, path: &[u16], row_indexes: Vec<u32>, leaves: &mut Vec<Section>) {
        let mut children = BTreeMap::<u16, Vec<u32>>::new();
        for (child, index) in self.assign_rows(tree.region, path, &row_indexes).into_iter().zip(row_indexes) {
            children.entry(child).or_default().push(index);
        }
        for (child, row_indexes) in children {
            let path = [path, &[child]].concat();
            match tree.children.get(&child) {
                Some(subtree) => self.route_rows(subtree, &path, row_indexes, leaves),
                None => leaves.push(Section { path, row_indexes }),
            }
        }
    }

    /// Returns the child of `region`, which is at `path`, for each of `row_indexes`.
    fn assign_rows(&self, region: Region, path: &[u16], row_indexes: &[u32]) -> Vec<u16> {
        let indexes = row_indexes.iter().map(|&index| index as usize);
        match region.get_split() {
            Split::Centroids(id) => {
                let labels = self.splitters[&id].assign_selected(&self.rows.vectors, row_indexes);
                labels.into_iter().map(|label| label as u16).collect()
            }
            Split::IdHash => {
                let seed = self.seed.wrapping_add(path.len() as u64);
                let hashes = indexes.map(|index| hash_id(&self.rows.ids[index], seed));
                hashes.map(|hash| (hash % u64::from(region.child_count)) as u16).collect()
            }
            Split::KeyHash(split) => {
                let name =
                    self.partition_key.as_deref().expect("only a build with a partition key divides by it");
                let full_path = [&self.root_path[..], path].concat();
                let hashes = indexes.map(|index| hash_partition_key(self.rows.attributes[index].get(name)));
                hashes.map(|hash| split.assign_key(&full_path, hash)).collect()
            }
        }
    }
}

fn measure_rows(rows: &RowBatch, row_indexes: &[u32]) -> u64 {
    let measure_row = |index: usize| {
        4 * rows.dimension + rows.ids[index].get_memory_bytes() + rows.attributes[index].get_memory_bytes()
    };
    row_indexes.iter().map(|&index| measure_row(index as usize) as u64).sum()
}

/// Returns the content of the object `key`, which is `part` of `artifact_id`, and the source of each section.
fn encode_part(
    rows: &RowBatch,
    sections: Vec<Section>,
    key: &str,
    artifact_id: ArtifactId,
    part: u32,
) -> (Vec<u8>, LeafSources) {
    let byte_count: u64 = sections.iter().map(|section| measure_rows(rows, &section.row_indexes)).sum();
    let (mut bytes, mut sources) = (Vec::with_capacity(byte_count as usize), Vec::new());
    for Section { path, row_indexes } in sections {
        let (mut batch, offset) = (RowBatch::new(rows.dimension), bytes.len() as u64);
        batch.vectors.reserve_exact(row_indexes.len() * rows.dimension);
        for index in row_indexes.iter().map(|&index| index as usize) {
            batch.push(rows.ids[index].clone(), rows.get_vector(index), rows.attributes[index].clone());
        }
        let encoded = encode_section(key, offset, &batch);
        let extent = Extent { artifact_id, part, offset, length: encoded.len() as u64 };
        let source = Source::from_extent(Encoding::Batch, extent, batch.len() as u64, Default::default());
        sources.push((path, source.with_memory_bytes(batch.get_memory_bytes() as u64)));
        drop(batch);
        bytes.extend_from_slice(&encoded);
    }
    (bytes, sources)
}
