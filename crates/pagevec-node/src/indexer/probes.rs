//! Probe queries: a uniform sample of the live rows, each with its exact nearest neighbors.
//!
//! The sample is the rows with the smallest id hashes, so the builders of different runs contribute to it
//! independently. Neighbors are kept by id, so compaction leaves them valid. With a bounded sample, the
//! upkeep per written row does not depend on the size of the namespace.
//!
//! The order of fields and variants is the stored format: see `docs/format.md`.

use std::hash::BuildHasher;

use pagevec_index::{Hit, RowBatch, RowId};
use rustc_hash::{FxBuildHasher, FxHashSet};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::artifacts::Artifacts;
use crate::error::Result;
use crate::state::Head;

/// The `k` of the recall that is measured.
pub const RECALL_DEPTH: usize = 10;
/// Neighbors kept per probe. The surplus absorbs deletes without a new exhaustive search.
pub const NEIGHBOR_COUNT: usize = 16;
const ROWS_PER_PROBE: u64 = 64;
const MIN_PROBE_COUNT: usize = 32;

pub fn hash_id(id: &RowId, seed: u64) -> u64 {
    xxh3_64_with_seed(&FxBuildHasher.hash_one(id).to_le_bytes(), seed)
}

/// A stored row that serves as a query, and is excluded from its own answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Probe {
    pub id: RowId,
    pub vector: Vec<f32>,
    /// The nearest live rows without a gap, nearest first.
    pub neighbors: Vec<(RowId, f32)>,
}

impl Probe {
    pub fn from_row(rows: &RowBatch, index: usize) -> Self {
        Self { id: rows.ids[index].clone(), vector: rows.get_vector(index).to_vec(), neighbors: Vec::new() }
    }

    /// Returns the distance up to which `neighbors` is complete, or `None` if it must be searched anew.
    pub fn get_distance_limit(&self) -> Option<f32> {
        self.neighbors.last().filter(|_| self.neighbors.len() >= RECALL_DEPTH).map(|(_, distance)| *distance)
    }

    /// Adds the result of an exhaustive search: among the new rows if there is a distance limit, and
    /// otherwise among all rows.
    pub fn add_neighbors(&mut self, hits: Vec<Hit>) {
        let limit = self.get_distance_limit().unwrap_or_else(|| {
            self.neighbors.clear();
            f32::INFINITY
        });
        self.neighbors
            .extend(hits.into_iter().filter(|hit| hit.distance <= limit).map(|hit| (hit.id, hit.distance)));
        self.neighbors.sort_by(|left, right| left.1.total_cmp(&right.1));
        self.neighbors.truncate(NEIGHBOR_COUNT);
    }

    /// Whether the probe tunes the search effort. The others measure the result.
    pub fn is_for_tuning(&self) -> bool {
        hash_id(&self.id, 1).is_multiple_of(2)
    }
}

/// The sample size for a namespace, and the id hashes that can belong to the sample.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ProbeSampling {
    pub probe_count: usize,
    max_hash: u64,
}

impl ProbeSampling {
    pub fn new(row_count: u64, max_probe_count: usize) -> Self {
        let probe_count = MIN_PROBE_COUNT.max((row_count / ROWS_PER_PROBE) as usize).min(max_probe_count);
        Self { probe_count, max_hash: (u64::MAX / row_count.max(1)).saturating_mul(2 * probe_count as u64) }
    }

    /// Returns the rows that can belong to the sample.
    pub fn draw(&self, rows: &RowBatch) -> Vec<Probe> {
        let indexes = (0..rows.len()).filter(|&index| hash_id(&rows.ids[index], 0) <= self.max_hash);
        indexes.map(|index| Probe::from_row(rows, index)).collect()
    }
}

/// The probes of one index, in the order of their id hashes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Probes(pub Vec<Probe>);

impl Probes {
    pub async fn read(artifacts: &Artifacts, head: &Head) -> Result<Self> {
        match head.index {
            Some(index) => {
                artifacts.read_upgrading::<pagevec_catalog::version_1::Probes, _>(index.probes_id, 0).await
            }
            None => Ok(Self::default()),
        }
    }

    /// Removes the deleted or overwritten `ids`, both as probes and as neighbors.
    pub fn remove_rows(&mut self, ids: &FxHashSet<&RowId>) {
        self.0.retain(|probe| !ids.contains(&probe.id));
        self.0.iter_mut().for_each(|probe| probe.neighbors.retain(|(id, _)| !ids.contains(id)));
    }

    /// Keeps the `probe_count` smallest id hashes among the probes and `candidates`.
    pub fn add_candidates(&mut self, candidates: impl IntoIterator<Item = Probe>, probe_count: usize) {
        self.0.extend(candidates);
        // The sort is stable, so a probe that has neighbors survives its duplicate.
        self.0.sort_by_cached_key(|probe| hash_id(&probe.id, 0));
        self.0.dedup_by(|later, earlier| later.id == earlier.id);
        self.0.truncate(probe_count);
    }
}
