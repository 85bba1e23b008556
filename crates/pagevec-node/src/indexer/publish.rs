//! Publishing the output of a task: apply deletes, warm the owners, pass the recall gate, swap the head.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use futures::{TryStreamExt, pin_mut};
use pagevec_catalog::{ArtifactId, IndexPointer, ManifestDelta, Publication, PublicationKind};
use pagevec_index::{DEFAULT_EFFORT, Filter, RowId, SelectMatch, SelectMode, SelectQuery};
use roaring::RoaringBitmap;
use rustc_hash::FxHashSet;
use tokio::time::Instant;

use super::gate::Gate;
use super::probes::{ProbeSampling, Probes};
use super::staged::read_summaries;
use super::task::{TaskIds, TaskOutput};
use crate::Node;
use crate::artifacts::Artifacts;
use crate::cluster::Role;
use crate::error::{Error, Result};
use crate::namespace::{Derivation, LoadedIndex, Namespace, Prepare, Snapshot};
use crate::state::Manifest;
use crate::write::IndexChange;

const PREPARE_TIMEOUT: Duration = Duration::from_secs(3600);
/// The effort is calibrated again when the row count has changed by this factor.
const CALIBRATION_FACTOR: f64 = 1.25;

/// What a task's runs replace.
pub enum Change {
    /// The log up to `flushed_version`, which upserts or deletes `ids`.
    Flush { flushed_version: u64, ids: Vec<RowId>, oldest_ms: u64 },
    /// The runs `input_ids`. Flushes and imports have deleted `late_deletes` from them since the task began,
    /// and none of those deletes was committed before `oldest_ms`.
    Compaction { input_ids: Vec<ArtifactId>, late_deletes: Vec<RowId>, oldest_ms: u64 },
    /// Every row with an id of the import.
    Import { job_id: u64, part_count: u32 },
}

/// A change that is ready for the swap.
pub struct Candidate {
    pub change: IndexChange,
    /// Time spent on deletes and warming, on the probes' neighbors, and on the gate.
    pub phase_durations: [Duration; 3],
    pub probes: Probes,
    /// The rows that the change deletes from runs that are being compacted.
    pub deleted_inputs: Vec<SelectMatch>,
}

/// The next index, while it is derived from the current one.
pub struct Draft<'a> {
    pub node: &'a Arc<Node>,
    pub namespace: &'a Namespace,
    pub artifacts: &'a Artifacts,
    pub ids: &'a TaskIds,
    pub job_id: u64,
    pub base: &'a Snapshot,
    pub busy_ids: FxHashSet<ArtifactId>,
    /// Whether to calibrate a raised effort again, so that it falls once compaction has caught up.
    pub may_lower_effort: bool,
    pub manifest: Manifest,
    pub probes: Probes,
    pub deleted_inputs: Vec<SelectMatch>,
}

impl Draft<'_> {
    pub async fn finish(mut self, change: &Change, output: &TaskOutput) -> Result<Candidate> {
        let start = Instant::now();
        let (kind, flushed_version, import_id) = self.remove_replaced_rows(change).await?;
        if self.manifest.runs.is_empty() {
            self.manifest.regions.clear();
        }
        let first_added_index = self.manifest.runs.len();
        self.manifest.runs.extend(output.runs.iter().cloned());
        for (path, region) in &output.regions {
            self.manifest.regions.entry(path.clone()).or_insert(*region);
        }
        let mut index = self.warm(None).await?;
        let mut late_ids = FxHashSet::default();
        if let Change::Compaction { late_deletes, oldest_ms, .. } = change
            && !late_deletes.is_empty()
        {
            // An overwritten id is also live in a newer run, where it must stay.
            let matches = self.find_rows(&index, first_added_index, late_deletes.clone()).await?;
            self.delete_positions(&matches, *oldest_ms).await?;
            index = self.warm(Some(index)).await?;
            late_ids.extend(late_deletes);
        }

        let warm_end = Instant::now();
        let row_count = index.live_row_count;
        let probe_count = ProbeSampling::new(row_count, self.node.indexer.config.max_probe_count).probe_count;
        let candidates = output.probe_candidates.iter().filter(|probe| !late_ids.contains(&probe.id));
        self.probes.add_candidates(candidates.cloned(), probe_count);
        let gate = Gate { node: self.node, artifacts: self.artifacts, index: &index };
        gate.replenish(&mut self.probes, probe_count, self.base.get_schema().dimension).await?;
        let first_new_index =
            if kind == PublicationKind::Compaction { index.tops.len() } else { first_added_index };
        gate.update_neighbors(&mut self.probes, first_new_index).await?;
        let probes_end = Instant::now();
        let (effort, calibrated_row_count) =
            self.base.head.index.map_or((DEFAULT_EFFORT, 0), |base| (base.effort, base.calibrated_row_count));
        let growth = row_count as f64 / calibrated_row_count as f64;
        let should_calibrate = (self.may_lower_effort && effort > DEFAULT_EFFORT)
            || !(1.0 / CALIBRATION_FACTOR..CALIBRATION_FACTOR).contains(&growth);
        let measurement = gate.choose_effort(&self.probes, effort, should_calibrate).await?;

        let phase_durations = [warm_end - start, probes_end - warm_end, probes_end.elapsed()];
        let probes_id = self.ids.allocate();
        self.artifacts.put_sealed(probes_id, 0, &self.probes).await?;
        let change = IndexChange {
            job_id: self.job_id,
            base_manifest_id: self.base.index.manifest_id,
            index: IndexPointer {
                manifest_id: index.manifest_id.expect("the draft is stored"),
                probes_id,
                effort: measurement.effort,
                calibrated_row_count: if should_calibrate { row_count } else { calibrated_row_count },
            },
            flushed_version,
            import_id,
            publication: Publication {
                version: 0,
                time_ms: 0,
                kind,
                recall: measurement.recall as f32,
                probe_count: measurement.probe_count,
                effort: measurement.effort,
                run_count: index.tops.len() as u32,
                row_count,
            },
        };
        self.namespace.set_candidate(index);
        Ok(Candidate { change, phase_durations, probes: self.probes, deleted_inputs: self.deleted_inputs })
    }

    /// Returns the kind of the publication, the last log version that it includes, and the import that it ends.
    async fn remove_replaced_rows(&mut self, change: &Change) -> Result<(PublicationKind, u64, Option<u64>)> {
        match change {
            Change::Flush { flushed_version, ids, oldest_ms } => {
                self.delete_ids(ids.clone(), *oldest_ms).await?;
                Ok((PublicationKind::Flush, *flushed_version, None))
            }
            Change::Compaction { input_ids, .. } => {
                self.manifest.runs.retain(|run| !input_ids.contains(&run.id));
                Ok((PublicationKind::Compaction, 0, None))
            }
            &Change::Import { job_id, part_count } => {
                if self.base.index.live_row_count > 0 {
                    let now_ms = self.node.environment.get_unix_time_ms();
                    let summaries = read_summaries(self.artifacts, job_id, part_count);
                    pin_mut!(summaries);
                    let mut ids = Vec::new();
                    while let Some(summary) = summaries.try_next().await? {
                        ids.extend(summary.ids);
                        if ids.len() >= self.node.indexer.config.max_select_id_count {
                            self.delete_ids(std::mem::take(&mut ids), now_ms).await?;
                        }
                    }
                    self.delete_ids(ids, now_ms).await?;
                }
                Ok((PublicationKind::Import, 0, Some(job_id)))
            }
        }
    }

    /// Deletes `ids` from the runs of the base. The owners find them, since they hold the ids in memory.
    async fn delete_ids(&mut self, ids: Vec<RowId>, time_ms: u64) -> Result<()> {
        let mut matches = self.find_rows(&self.base.index, 0, ids).await?;
        self.probes.remove_rows(&matches.iter().map(|found| &found.id).collect());
        self.delete_positions(&matches, time_ms).await?;
        matches.retain(|found| self.busy_ids.contains(&found.run_id));
        self.deleted_inputs.extend(matches);
        Ok(())
    }

    async fn find_rows(
        &self,
        index: &LoadedIndex,
        first_run_index: usize,
        ids: Vec<RowId>,
    ) -> Result<Vec<SelectMatch>> {
        let query = SelectQuery { filter: Some(Filter::id_in(ids)), mode: SelectMode::Positions };
        Ok(self.node.segments.select_from_run(&index.run_set, first_run_index, query).await?.matches)
    }

    async fn delete_positions(&mut self, matches: &[SelectMatch], time_ms: u64) -> Result<()> {
        let mut positions_by_run = BTreeMap::<ArtifactId, RoaringBitmap>::new();
        for found in matches {
            positions_by_run.entry(found.run_id).or_default().insert(found.position);
        }
        let (artifacts, max_pending_count) =
            (self.artifacts, self.node.indexer.config.max_pending_delete_count);
        let mut updates = Vec::new();
        for run in &mut self.manifest.runs {
            let Some(positions) = positions_by_run.remove(&run.id) else { continue };
            let deletes = &mut run.deletes;
            deletes.insert_positions(&positions, time_ms);
            if deletes.get_pending().len() > max_pending_count {
                let id = self.ids.allocate();
                updates.push(async move {
                    let deleted = artifacts.read_deletes(deletes).await?;
                    artifacts.put_sealed(id, 0, &deleted).await?;
                    deletes.set_stored_bitmap(id, &deleted);
                    Ok::<_, Error>(())
                });
            }
        }
        try_join_all(updates).await.map(drop)
    }

    /// Stores the manifest, and has every query node load its share. A node that fails to does so on demand.
    async fn warm(&self, previous: Option<Arc<LoadedIndex>>) -> Result<Arc<LoadedIndex>> {
        let (manifest_id, schema) = (self.ids.allocate(), self.base.get_schema());
        self.artifacts.put_sealed(manifest_id, 0, &self.manifest).await?;
        let base = previous.as_ref().unwrap_or(&self.base.index);
        let delta = Arc::new(ManifestDelta::compute(&base.manifest, &self.manifest));
        let derivation = Derivation { base_manifest_id: base.manifest_id, delta };
        let request = Prepare {
            namespace: self.namespace.name.clone(),
            schema: schema.clone(),
            manifest_id,
            derivation,
        };
        let mut members = self.node.list_members_with_role(Role::Query);
        members.retain(|member| !self.node.cluster.is_disconnected(member));
        // This node reads the manifest back, so that a damaged upload is never published.
        let (index, _) = futures::join!(
            self.node.load_index(self.namespace, schema, Some(manifest_id), previous, None),
            self.node.cluster.broadcast(members, request, PREPARE_TIMEOUT)
        );
        index
    }
}
