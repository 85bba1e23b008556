//! Turns stored rows into new runs, partitioning them among regions until each partition fits into one.

mod partitioning;

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use pagevec_catalog::{
    ArtifactId, DeleteSet, EditInput, Layout, ManifestEdit, Region, RegionPath, RunPositions,
};
use pagevec_cluster::Cluster;
use pagevec_error::Result;
use pagevec_index::build::LayoutOptions;
use pagevec_index::{Basis, ExactQuery, RunInfo, RunOptions, Schema, estimate_text_build_factor};
use pagevec_serving::state::Run;
use pagevec_serving::{LoadedIndex, LoadedVersion};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::building::basis_selector::BasisSelector;
use crate::building::capacity::{Capacity, choose_copy_count, compute_capacity};
use crate::building::source::{Size, Source};
use crate::building::step_runner::{StepRunner, join_steps};
use crate::building::worker::{BuildRun, SampleRequest};
use crate::config::IndexerConfig;
use crate::placement::code_width::choose_initial_width;
use crate::placement::fleet_monitor::FleetMonitor;
use crate::transfer::progress::BuildProgress;
use crate::validation::validator::Validator;
use crate::validation::{TaskGroundTruth, ValidationSet};

/// What a job builds, apart from the rows.
pub struct BuildInput {
    pub schema: Schema,
    /// With it, rows that leave the root are built into both layouts. The caller of a build in a global region below
    /// the root must add the partitioned rows of each unconverted source to its edit.
    pub partition_key: Option<String>,
    /// The index when the job began.
    pub index: Arc<LoadedIndex>,
    pub validation_set: Arc<ValidationSet>,
    /// The runs are built in or below this region.
    pub region: RegionPath,
    /// Whether the rows move to the leaves below `region` even if they fit into one run. Not for a job with checkpoints.
    pub is_push_down: bool,
    /// Whether the rows leave the root if a namespace with a partition key would push them down at once.
    pub may_skip_root: bool,
    /// The region of `index` whose children the job replaces.
    pub removed_region: Option<RegionPath>,
    /// Rows that are not in `index`.
    pub added_row_count: u64,
    pub allows_copies: bool,
    pub progress: Arc<Mutex<BuildProgress>>,
}

impl BuildInput {
    /// Describes a build at the root of the index of `snapshot` that adds no rows.
    pub fn new<L>(snapshot: &LoadedVersion<L>, validation_set: Arc<ValidationSet>) -> Self {
        Self {
            schema: snapshot.get_schema().clone(),
            partition_key: snapshot.get_schema().get_partition_key().map(str::to_owned),
            index: snapshot.index.clone(),
            validation_set,
            region: Vec::new(),
            is_push_down: false,
            may_skip_root: false,
            removed_region: None,
            added_row_count: 0,
            allows_copies: true,
            progress: Arc::default(),
        }
    }
}

/// What a job adds to the manifest.
pub struct BuildOutput {
    pub runs: Vec<Run>,
    pub regions: BTreeMap<RegionPath, Region>,
    pub lost_splitter_ids: Vec<ArtifactId>,
    pub ground_truth: TaskGroundTruth,
}

impl BuildOutput {
    /// Returns the edit that adds the runs, without deletes.
    pub fn create_edit(
        &self,
        input: EditInput,
        delete_time_ms: u64,
        delete_version: u64,
    ) -> ManifestEdit<RunInfo> {
        ManifestEdit {
            input,
            added_runs: self.runs.clone(),
            removed_region: None,
            lost_splitter_ids: self.lost_splitter_ids.clone(),
            added_regions: self.regions.clone(),
            deleted_positions: RunPositions::new(),
            overlays: Default::default(),
            delete_time_ms,
            delete_version,
        }
    }
}

/// The choices that apply to all steps of a job. An import stores them, so the names of fields are the stored format.
#[derive(Serialize, Deserialize)]
struct BuildPlan {
    capacity: Capacity,
    /// Bytes of rows that one step partitions.
    chunk_bytes: u64,
    /// See [`IndexerConfig::region_sample_row_count`].
    #[serde(default = "get_default_sample_row_count")]
    sample_row_count: u64,
    options: RunOptions,
    /// See [`RunInfo::basis_row_count`].
    basis_row_count: u64,
    /// See [`RunInfo::basis_delete_count`].
    #[serde(default)]
    basis_delete_count: u64,
    /// See [`RunInfo::basis_duplicate_count`].
    #[serde(default)]
    basis_duplicate_count: u64,
    /// See [`RunInfo::basis_version`].
    #[serde(default)]
    basis_version: u8,
    /// See [`BuildInput::partition_key`]. The runs of an import that was planned before its declaration are unconverted.
    #[serde(default)]
    partition_key: Option<String>,
    /// Whether the rows leave the root even if they fit into one run.
    #[serde(default)]
    skips_root: bool,
    ground_truth: TaskGroundTruth,
}

fn get_default_sample_row_count() -> u64 {
    IndexerConfig::default().region_sample_row_count
}

#[derive(Clone)]
pub struct RunBuilder {
    pub config: Arc<IndexerConfig>,
    pub cluster: Arc<Cluster>,
    pub validator: Arc<Validator>,
    pub fleet_monitor: Arc<FleetMonitor>,
    /// Each term has its own.
    pub basis_selector: Arc<BasisSelector>,
}

impl RunBuilder {
    /// Builds the rows of `sources` into runs.
    pub async fn build_runs(
        &self,
        steps: &StepRunner,
        input: BuildInput,
        sources: Vec<Source>,
    ) -> Result<BuildOutput> {
        let plan = steps.run_once("plan_build", self.plan_build(steps, &input, &sources)).await?;
        let output = BuildOutput {
            runs: Vec::new(),
            regions: BTreeMap::new(),
            lost_splitter_ids: Vec::new(),
            ground_truth: plan.ground_truth.clone(),
        };
        let build_bytes =
            self.compute_capacity(&input.schema, &input.index, input.added_row_count).build_bytes;
        let build = Build {
            steps,
            current_capacity: Capacity {
                build_bytes: build_bytes.min(plan.capacity.build_bytes),
                text_factor: estimate_text_build_factor(&plan.options.text_indexes),
                ..plan.capacity
            },
            min_basis_run_row_count: self.config.min_basis_row_count / 16,
            max_child_count: self.config.max_region_child_count,
            validation_queries: plan.ground_truth.list_exact_queries(),
            output: Mutex::new(output),
            input,
            plan,
        };
        let is_push_down = build.input.is_push_down || build.plan.skips_root;
        build.build_region(sources, build.input.region.clone(), is_push_down).await?;
        let (mut output, input) = (build.output.into_inner(), build.input);
        // The output of a compaction replaces about as many bytes.
        let added_runs = if input.added_row_count > 0 { &output.runs[..] } else { &[] };
        let width =
            choose_initial_width(&self.fleet_monitor, &steps.artifacts.namespace, &input.index, added_runs);
        output.runs.iter_mut().for_each(|run| run.info.set_code_width(width.min(run.info.code_width)));
        Ok(output)
    }

    /// Returns the limits on new runs when `added_row_count` rows join those of `index`.
    pub fn compute_capacity(&self, schema: &Schema, index: &LoadedIndex, added_row_count: u64) -> Capacity {
        let (members, memory_bytes) =
            (self.cluster.get_members(), self.cluster.get_local_member().memory_bytes);
        compute_capacity(&self.config, &members, memory_bytes, schema, &index.manifest, added_row_count)
    }

    async fn plan_build(
        &self,
        steps: &StepRunner,
        input: &BuildInput,
        sources: &[Source],
    ) -> Result<BuildPlan> {
        let BuildInput { index, validation_set, added_row_count, .. } = input;
        let ground_truth = self
            .validator
            .prepare_ground_truth(&steps.artifacts, index, validation_set, sources, *added_row_count)
            .await?;
        let capacity = self.compute_capacity(&input.schema, index, *added_row_count);
        let chunk_bytes = self.config.max_partition_input_bytes.min(capacity.get_partition_bytes());
        let sample = SampleRequest {
            sources: sources.to_vec(),
            dimension: input.schema.dimension,
            max_chunk_bytes: chunk_bytes,
        };
        let trained = self
            .basis_selector
            .select_basis(steps, index, sample, *added_row_count, self.config.min_basis_row_count)
            .await?;
        let (basis_row_count, basis_delete_count, basis_duplicate_count) = trained
            .as_ref()
            .map_or((0, 0, 0), |trained| (trained.row_count, trained.delete_count, trained.duplicate_count));
        let options = RunOptions {
            basis: trained.map(|trained| trained.basis),
            ..self.choose_run_options(input, &capacity, steps.artifacts.store.get_mirror().is_some())
        };
        Ok(BuildPlan {
            capacity,
            chunk_bytes,
            sample_row_count: self.config.region_sample_row_count,
            options,
            basis_row_count,
            basis_delete_count,
            basis_duplicate_count,
            basis_version: Basis::VERSION,
            partition_key: input.partition_key.clone(),
            skips_root: input.may_skip_root
                && input.partition_key.is_some()
                && *added_row_count >= capacity.get_min_partitioned_row_count()
                && *added_row_count as f64 > index.live_row_count as f64 * self.config.merge_threshold,
            ground_truth,
        })
    }

    /// Returns the options of all runs of a job. A run that is small for its region gets fewer copies.
    fn choose_run_options(&self, input: &BuildInput, capacity: &Capacity, is_mirrored: bool) -> RunOptions {
        let layout = LayoutOptions {
            segment_row_count: capacity.segment_row_count,
            group_row_count: self.config.group_row_count,
            block_row_count: self.config.block_row_count,
            // Copies save requests, which are cheap in a mirror, and take storage, which is not.
            copy_count: if input.allows_copies && !is_mirrored { self.config.copy_count } else { 0 },
            ..LayoutOptions::default()
        };
        RunOptions {
            code_bits: self.config.code_bits,
            layout,
            max_part_bytes: self.config.max_run_part_bytes,
            max_inline_column_bytes: self.config.max_inline_column_bytes,
            unfilterable_names: input.schema.list_unfilterable_names(),
            text_indexes: input.schema.list_text_indexes(),
            key_pages: self.config.key_pages,
            is_mirrored,
            ..RunOptions::default()
        }
    }
}

/// One call of [`RunBuilder::build_runs`].
struct Build<'a> {
    steps: &'a StepRunner,
    input: BuildInput,
    plan: BuildPlan,
    /// Less than that of `plan` if an import resumes on smaller indexers. It changes no input of a checkpointed step.
    current_capacity: Capacity,
    min_basis_run_row_count: u64,
    max_child_count: u16,
    validation_queries: Arc<[ExactQuery]>,
    output: Mutex<BuildOutput>,
}

fn format_step_name(kind: &str, path: &[u16]) -> String {
    path.iter().fold(kind.to_owned(), |name, child| format!("{name}/{child}"))
}

impl Build<'_> {
    fn build_region(
        &self,
        sources: Vec<Source>,
        path: RegionPath,
        is_push_down: bool,
    ) -> BoxFuture<'_, Result<()>> {
        async move {
            if sources.iter().all(|source| source.extents.is_empty()) {
                return Ok(());
            }
            let descends = self.input.is_push_down && self.find_published_region(&path).is_some();
            if !is_push_down && !descends && self.is_single_run(Size::from_sources(&sources), &path).await? {
                self.count_partitioned_rows(&sources, &path);
                return self.build_run(sources, path).await;
            }
            let mut builds = Vec::new();
            if path.is_empty() && self.plan.partition_key.is_some() {
                builds.push(self.build_region(sources.clone(), vec![Layout::PARTITIONED_CHILD_INDEX], false));
            }
            builds.push(self.build_descendants(sources, path).boxed());
            join_steps(builds).await.map(drop)
        }
        .boxed()
    }

    /// Builds `sources` below the region `path`. Below the root, it builds the global layout.
    async fn build_descendants(&self, sources: Vec<Source>, path: RegionPath) -> Result<()> {
        let mut leaves = Vec::from_iter(self.partition_rows(sources, &path).await?);
        // The job ends with its last build, so the shortest ones start last.
        leaves.sort_by_cached_key(|(_, sources)| Reverse(Size::from_sources(sources).byte_count));
        let builds = leaves.into_iter().map(|(path, sources)| self.build_region(sources, path, false));
        join_steps(builds.collect()).await.map(drop)
    }

    /// Returns whether the region `path` needs no partitioning. A run that a larger indexer has built is kept.
    async fn is_single_run(&self, size: Size, path: &RegionPath) -> Result<bool> {
        Ok(self.current_capacity.fits(size)
            || (self.plan.capacity.fits(size)
                && self.steps.has_checkpoint(&format_step_name("build_leaf", path)).await?))
    }

    fn count_partitioned_rows(&self, sources: &[Source], path: &RegionPath) {
        if *path == self.input.region {
            self.input.progress.lock().partitioned_row_count += Size::from_sources(sources).row_count;
        }
    }

    async fn build_run(&self, sources: Vec<Source>, region: RegionPath) -> Result<()> {
        let mut options = self.plan.options.clone();
        let row_count = Size::from_sources(&sources).row_count;
        options.basis.take_if(|_| row_count < self.min_basis_run_row_count);
        let basis_row_count = options.basis.as_ref().map_or(0, |_| self.plan.basis_row_count);
        options.layout.copy_count = choose_copy_count(
            row_count,
            self.input.index.manifest.count_live_rows(&region),
            options.layout.copy_count,
        );
        // Ground truth and progress count each row once.
        let is_global = Layout::Global.contains_region(&region);
        options.partition_key = self.plan.partition_key.clone().filter(|_| !is_global);
        let validation_queries = if is_global { self.validation_queries.clone() } else { Arc::default() };
        let call = self.steps.call_worker(|header| BuildRun {
            header,
            sources: sources.clone(),
            dimension: self.input.schema.dimension,
            metric: self.input.schema.metric,
            options: options.clone(),
            validation_queries: validation_queries.clone(),
        });
        if let Some(built) = self.steps.run_once(&format_step_name("build_leaf", &region), call).await? {
            let (info, logical_bytes, deletes) = (built.info, built.logical_bytes, DeleteSet::default());
            if is_global {
                self.input.progress.lock().built_row_count += u64::from(info.row_count);
            }
            let mut output = self.output.lock();
            output.runs.push(Run {
                overlay: Default::default(),
                has_partitioned_copy: self.plan.partition_key.is_some()
                    && Layout::from_region(&region) == Some(Layout::Global),
                shards: Default::default(),
                id: info.id,
                row_count: info.row_count,
                info: RunInfo {
                    basis_row_count,
                    basis_delete_count: self.plan.basis_delete_count,
                    basis_duplicate_count: self.plan.basis_duplicate_count,
                    basis_version: self.plan.basis_version,
                    ..info
                },
                logical_bytes,
                region,
                deletes,
            });
            output.ground_truth.merge_lists(&built.neighbors);
        }
        Ok(())
    }
}
