//! Derives the next index from a manifest edit: stores it, and has the query nodes load it.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagevec_catalog::{ArtifactId, DeleteSet, EditInput, Layout, ManifestEdit, apply_edit, preview_edit};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::RunInfo;
use pagevec_serving::state::{Manifest, Run};
use pagevec_serving::{Artifacts, IndexChange, IndexVersion, LoadedIndex, SegmentLocator};
use pagevec_storage::{StoreError, retry_on_corruption};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use crate::building::artifact_ids::IdAllocator;
use crate::building::basis_selector::mark_stale_bases;
use crate::config::IndexerConfig;
use crate::placement::fleet_monitor::FleetMonitor;
use crate::placement::rebalancer::PlacementChange;
use crate::placement::shard_assigner::{assign_runs, copy_shards};
use crate::publication::deleted_rows::DeletedRows;
use crate::publication::graph_updater::update_graph;
use crate::publication::patch_resolver::PatchesByRun;
use crate::publication::prefetcher::{BACKGROUND_PREFETCH_TIMEOUT, Prefetcher};
use crate::scheduling::read_failures::ReadFailures;
use crate::validation::validator::Validator;
use crate::validation::{SearchLimits, SetUpdate, TaskGroundTruth, ValidationSet};

const BITMAP_UPLOAD_CONCURRENCY: usize = 256;
/// A trial stores its manifest whole after this many deltas. The rebases of older trials can double the number.
const MAX_DELTA_COUNT: usize = 8;
/// The query nodes have the segments of a rebased manifest, so they only have to apply its delta.
const REBASE_PREFETCH_TIMEOUT: Duration = Duration::from_millis(250);

/// The load of a new manifest on this node, and its upload and prefetch. They can run concurrently.
pub type ManifestSteps<'a> = (BoxFuture<'a, Result<Arc<LoadedIndex>>>, BoxFuture<'a, Result<()>>);

/// The result of a job, with its deletes resolved against one version.
pub struct ResolvedEdit<'a> {
    pub kind: EditKind,
    pub edit: ManifestEdit<RunInfo>,
    pub placement: PlacementChange,
    pub ground_truth: &'a TaskGroundTruth,
    /// The rows that `edit` deletes from the base: at least those in the validation set and in compaction inputs.
    pub deleted_rows: Arc<DeletedRows>,
    /// The patches that `edit` adds to rows of the base.
    pub patches: PatchesByRun,
    /// An index that has the top layers of the added runs.
    pub preview: Option<Arc<LoadedIndex>>,
    /// See [`IndexChange::refused_imports`].
    pub refused_imports: Vec<(u64, u64)>,
    /// Ground truth that the job has computed on an earlier index.
    pub set_update: Option<&'a SetUpdate>,
}

#[derive(Clone, Copy)]
pub enum EditKind {
    Flush { flushed_version: u64 },
    Compaction,
    Placement,
    Validation,
    Import { import_id: u64 },
}

impl<'a> ResolvedEdit<'a> {
    pub fn new(kind: EditKind, edit: ManifestEdit<RunInfo>, ground_truth: &'a TaskGroundTruth) -> Self {
        Self {
            kind,
            edit,
            placement: PlacementChange::None,
            ground_truth,
            deleted_rows: Arc::default(),
            patches: PatchesByRun::new(),
            preview: None,
            refused_imports: Vec::new(),
            set_update: None,
        }
    }

    /// Returns an edit that adds and deletes no row.
    pub fn without_rows(kind: EditKind) -> Self {
        static GROUND_TRUTH: LazyLock<TaskGroundTruth> = LazyLock::new(TaskGroundTruth::default);
        let edit = ManifestEdit {
            input: EditInput::NewRows(0),
            added_runs: Vec::new(),
            removed_region: None,
            added_regions: Default::default(),
            deleted_positions: Default::default(),
            overlays: Default::default(),
            delete_time_ms: 0,
            delete_version: 0,
            lost_splitter_ids: Default::default(),
        };
        Self::new(kind, edit, &GROUND_TRUTH)
    }

    /// Returns the manifest that follows `base`, and the number of rows in new runs or with another code width.
    pub fn derive_manifest(&self, base: &IndexVersion) -> Result<(Manifest, u64)> {
        let mut manifest = apply_edit(&base.index.manifest, self.edit.clone())
            .map_err(|error| Error::new(ErrorCode::Internal, format!("invalid manifest edit: {error}")))?;
        check_key_overlays(base, &manifest)?;
        mark_stale_bases(
            &base.index.manifest,
            &mut manifest,
            self.edit.delete_version,
            self.edit.delete_time_ms,
        );
        let resized_row_count = self.placement.apply_to_manifest(&mut manifest);
        let built_row_count: u64 = self.edit.added_runs.iter().map(|run| u64::from(run.row_count)).sum();
        Ok((manifest, built_row_count + resized_row_count))
    }
}

/// Fails if an overlay of `manifest` changes the key of a row whose region depends on it. Only a flush that began before
/// the declaration of the key makes such an overlay, so the next attempt of the job does not.
fn check_key_overlays(base: &IndexVersion, manifest: &Manifest) -> Result<()> {
    let Some(name) = base.get_schema().get_partition_key() else { return Ok(()) };
    let runs = manifest.runs.iter().filter(|run| !Layout::Global.contains_region(&run.region));
    if runs.flat_map(|run| &run.overlay.layers).any(|layer| layer.attributes.contains_key(name)) {
        let message = format!("attribute {name:?} was patched before it became the partition key");
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    Ok(())
}

/// An index that is ready for the compare-and-swap.
pub struct CandidateIndex {
    pub change: IndexChange,
    pub index: Arc<LoadedIndex>,
    pub validation_set: Arc<ValidationSet>,
    /// See [`ResolvedEdit::patches`].
    pub patches: PatchesByRun,
    /// See [`ResolvedEdit::deleted_rows`].
    pub deleted_rows: Arc<DeletedRows>,
}

/// Builds the candidates of one job.
pub struct CandidateBuilder {
    pub config: Arc<IndexerConfig>,
    pub prefetcher: Prefetcher,
    pub segment_locator: Arc<SegmentLocator>,
    pub fleet_monitor: Arc<FleetMonitor>,
    pub validator: Arc<Validator>,
    pub artifacts: Artifacts,
    pub ids: Arc<IdAllocator>,
    pub term_id: u64,
    /// Whether to calibrate a raised effort again, so that it falls once compaction has caught up.
    pub may_lower_effort: bool,
    pub search_limits: Arc<SearchLimits>,
    pub rebase_search_limits: Arc<SearchLimits>,
    /// By run id, the deletes before and after this job has stored their bitmap.
    pub stored_deletes: Mutex<FxHashMap<ArtifactId, (DeleteSet, DeleteSet)>>,
}

impl CandidateBuilder {
    /// Returns `base` with the runs of `edit`, in which the positions of rows can be found. It is never published.
    pub async fn prefetch_preview(
        &self,
        base: &IndexVersion,
        edit: &ManifestEdit<RunInfo>,
        timeout: Duration,
    ) -> Result<Arc<LoadedIndex>> {
        self.store_and_prefetch_manifest(base, preview_edit(&base.index.manifest, edit), None, timeout).await
    }

    /// Returns `base` with `change`, once the query nodes have loaded it. It is never published.
    pub async fn prefetch_placement(
        &self,
        base: &IndexVersion,
        change: &PlacementChange,
    ) -> Result<Arc<LoadedIndex>> {
        let mut manifest = base.index.manifest.clone();
        change.apply_to_manifest(&mut manifest);
        self.store_and_prefetch_manifest(base, manifest, None, BACKGROUND_PREFETCH_TIMEOUT).await
    }

    /// The new runs of `manifest` get the shards that they have in `preview`, if there is one.
    pub async fn store_and_prefetch_manifest(
        &self,
        base: &IndexVersion,
        manifest: Manifest,
        preview: Option<Arc<LoadedIndex>>,
        timeout: Duration,
    ) -> Result<Arc<LoadedIndex>> {
        let delta_base = Some(&*base.index).filter(|index| index.manifest.base_ids.len() < MAX_DELTA_COUNT);
        let (load, upload) =
            self.encode_manifest(base, manifest, preview, delta_base.as_slice(), timeout).await?;
        Ok(futures::try_join!(upload, load)?.1)
    }

    /// Like [`Self::encode_manifest`], for the edit of `trial` on a newer `base`. The object is as large as that edit,
    /// or as the edits since then if `trial` is stored whole.
    pub async fn encode_rebased_manifest<'a>(
        &'a self,
        base: &'a IndexVersion,
        manifest: Manifest,
        trial: &Arc<LoadedIndex>,
    ) -> Result<ManifestSteps<'a>> {
        let delta_bases = [(&**trial, 0), (&*base.index, 2 * MAX_DELTA_COUNT - 1)].into_iter();
        let delta_bases =
            Vec::from_iter(delta_bases.filter_map(|(index, max_count)| {
                (index.manifest.base_ids.len() <= max_count).then_some(index)
            }));
        self.encode_manifest(base, manifest, Some(trial.clone()), &delta_bases, REBASE_PREFETCH_TIMEOUT).await
    }

    /// Completes `manifest` with its shards, its graph and its stored bitmaps, and returns the remaining steps.
    async fn encode_manifest<'a>(
        &'a self,
        base: &'a IndexVersion,
        mut manifest: Manifest,
        preview: Option<Arc<LoadedIndex>>,
        delta_bases: &[&LoadedIndex],
        prefetch_timeout: Duration,
    ) -> Result<ManifestSteps<'a>> {
        let known = match preview {
            Some(preview) => {
                copy_shards(&preview.manifest, &mut manifest);
                update_graph(&self.prefetcher.environment, &mut manifest, &base.index, &preview).await;
                preview
            }
            None => self.assign_shards(base, &mut manifest).await?,
        };
        self.store_delete_bitmaps(&mut manifest).await?;
        let manifest_id = self.ids.allocate_id();
        let object = manifest.encode_object(
            &self.artifacts.format_key(manifest_id, 0),
            delta_bases.iter().filter_map(|index| Some((index.manifest_id?, &index.manifest))),
            self.config.min_shared_run_count,
        );
        self.prefetcher.environment.count_event_if(manifest.base_ids.is_empty(), "whole manifest");
        let request = self.prefetcher.create_request(base, manifest_id, &manifest);
        let upload = async move {
            self.artifacts.put(manifest_id, 0, object.clone()).await?;
            let prefetch = self.prefetcher.prefetch_segments(request, prefetch_timeout);
            futures::join!(self.verify_upload(manifest_id, &object), prefetch).0
        };
        Ok((self.prefetcher.load_manifest(base, manifest_id, manifest, Some(known)).boxed(), upload.boxed()))
    }

    /// Reads a manifest back, so that a damaged upload is never published.
    async fn verify_upload(&self, manifest_id: ArtifactId, expected_object: &[u8]) -> Result<()> {
        let key = self.artifacts.format_key(manifest_id, 0);
        let compare_object = || async {
            match self.artifacts.store.get(&key, self.artifacts.priority).await? {
                Some((object, _)) if object == expected_object => Ok(()),
                _ => Err(StoreError::Corrupt {
                    key: key.clone(),
                    message: "it differs from the upload".into(),
                }),
            }
        };
        Ok(retry_on_corruption(StoreError::is_corrupt, compare_object).await?)
    }

    /// Also updates the graph. Returns an index with the top layers of all runs of `manifest`, which the assignment has needed.
    async fn assign_shards(&self, base: &IndexVersion, manifest: &mut Manifest) -> Result<Arc<LoadedIndex>> {
        let Prefetcher { environment, namespace, .. } = &self.prefetcher;
        environment.count_event_if(true, "shard assignment");
        // The draft is never stored, and no artifact has the epoch 0.
        let draft = self.prefetcher.load_manifest(base, 0, manifest.clone(), None).await?;
        let budget = self.fleet_monitor.measure_budget(&namespace.name, draft.run_set.get_usage().size);
        update_graph(environment, manifest, &base.index, &draft).await;
        let (base_index, graph) = (base.index.clone(), manifest.graph.clone());
        let (index, locator, seed) = (draft.clone(), self.segment_locator.clone(), environment.draw_u64());
        let assign = move || assign_runs(&base_index, &index, graph, &locator, &budget, seed);
        *manifest = environment.compute(assign).await?;
        Ok(draft)
    }

    /// Spares a rebase the upload of a bitmap that the trial has stored.
    fn reuse_stored_bitmap(&self, run: &mut Run) {
        if let Some((before, after)) = self.stored_deletes.lock().get(&run.id) {
            run.deletes.reuse_stored_bitmap(before, after);
        }
    }

    /// Moves the pending deletes of each run with more than `max_pending_delete_count` to a new bitmap object.
    async fn store_delete_bitmaps(&self, manifest: &mut Manifest) -> Result<()> {
        let mut uploads = Vec::new();
        for run in &mut manifest.runs {
            self.reuse_stored_bitmap(run);
            if run.deletes.get_pending().len() > self.config.max_pending_delete_count {
                let id = self.ids.allocate_id();
                uploads.push(async move {
                    let deleted = match self.artifacts.read_deletes(&run.deletes).await {
                        // The positions stay pending, which only enlarges the manifest.
                        Err(error) if error.is_missing_or_corrupt() => {
                            self.prefetcher.namespace.get_state::<ReadFailures>().record_error(&error);
                            return Ok(());
                        }
                        result => result?,
                    };
                    self.artifacts.put_sealed(id, 0, &deleted).await?;
                    let previous = run.deletes.clone();
                    run.deletes.set_stored_bitmap(id, &deleted);
                    self.stored_deletes.lock().insert(run.id, (previous, run.deletes.clone()));
                    Ok::<_, Error>(())
                });
            }
        }
        stream::iter(uploads).buffer_unordered(BITMAP_UPLOAD_CONCURRENCY).try_collect().await
    }
}
