//! Export: a job pins one version, and any node serves its rows part by part.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use pagevec_catalog::{Job, Pin, WriteIdentity};
use pagevec_cluster::Cluster;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Filter, RowBatch, Schema, SelectMode};
use pagevec_serving::state::{Head, create_missing_job_error};
use pagevec_serving::{
    Artifacts, Control, LoadedVersion, MemoryClass, MemoryPool, MemoryReservation, Namespace,
    NamespaceRegistry, QueryService,
};
use pagevec_storage::Priority;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::selection::CachedPlan;
use crate::building::patched_rows::PatchedRows;
use crate::building::source::{Source, SourceReader};
use crate::scheduling::term::CatalogClient;

/// An export that is unused for this time yields its memory to other requests, before those time out. So does one that
/// has been loaded for this time, if a request cannot fit beside the exports.
const MIN_RETENTION_TIME: Duration = Duration::from_secs(2);

/// A pinned version, divided into parts. Clients resume by part index, so the division of a job must not change with
/// the release.
pub(super) struct Export {
    job_id: u64,
    pub snapshot: LoadedVersion,
    pub selection_plan: CachedPlan,
    /// The runs of the global layout, and then the log entries. Each extent is a part, without its patched rows.
    sources: Vec<Source>,
    /// The remaining parts. Patches can make the rows of one extent thousands of times larger. Without
    /// [`Pin::has_patch_parts`] there are none, and patched rows stay in the parts of `sources`.
    patched_rows: Vec<PatchedRows>,
    last_use: Mutex<Instant>,
    /// Overlapping part requests must not keep an evicted export loaded.
    is_evicted: AtomicBool,
    memory: MemoryReservation,
}

/// The export of a namespace that this node served last, and the last snapshot that it compared one with, while their
/// jobs are live.
type CachedExports = Mutex<[Option<Arc<Export>>; 2]>;

/// The exports of a namespace that are cached or in use, by job id. A load holds the lock.
type LoadedExports = tokio::sync::Mutex<BTreeMap<u64, Weak<Export>>>;

/// Drops `export` from the cache of `namespace` once this node has seen its job end, or if it must yield its memory.
/// `retained_bytes` is the sum of the reservations of the exports that have not been evicted.
async fn evict_ended_export(
    namespace: Weak<Namespace>,
    export: Weak<Export>,
    memory_pool: Arc<MemoryPool>,
    retained_bytes: Arc<AtomicUsize>,
) {
    let Some(byte_count) = export.upgrade().map(|export| export.memory.get_byte_count()) else { return };
    let load_time = Instant::now();
    retained_bytes.fetch_add(byte_count, Ordering::Relaxed);
    loop {
        let is_contended = timeout(Duration::from_secs(1), memory_pool.wait_for_contention()).await.is_ok();
        let (Some(namespace), Some(export)) = (namespace.upgrade(), export.upgrade()) else { break };
        let is_idle = export.last_use.lock().elapsed() >= MIN_RETENTION_TIME;
        let blocks_request = || {
            load_time.elapsed() >= MIN_RETENTION_TIME
                && export.memory.blocks_queued_request(retained_bytes.load(Ordering::Relaxed))
        };
        if export.has_ended(&namespace.get_newest_head()) || is_contended && (is_idle || blocks_request()) {
            export.is_evicted.store(true, Ordering::Relaxed);
            for slot in namespace.get_state::<CachedExports>().lock().iter_mut() {
                slot.take_if(|cached| Arc::ptr_eq(cached, &export));
            }
            break;
        }
    }
    retained_bytes.fetch_sub(byte_count, Ordering::Relaxed);
}

impl Export {
    fn count_stored_parts(&self) -> usize {
        self.sources.iter().map(|source| source.extents.len()).sum()
    }

    fn has_ended(&self, head: &Head) -> bool {
        head.version > self.job_id && head.find_job(self.job_id).is_none()
    }
}

/// A pinned version that can be read part by part.
#[derive(Clone, Debug)]
pub struct ExportDescription {
    /// The job that pins the version.
    pub job_id: u64,
    /// The exported version.
    pub version: u64,
    /// Number of parts. A part can be empty.
    pub part_count: u32,
    /// The schema at that version.
    pub schema: Schema,
}

/// Pins versions and serves their rows.
pub struct ExportService {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) namespaces: Arc<NamespaceRegistry>,
    pub(crate) catalog: CatalogClient,
    pub(crate) query_service: Arc<QueryService>,
    pub(crate) reader: SourceReader,
    pub(crate) memory_pool: Arc<MemoryPool>,
    pub(crate) retained_bytes: Arc<AtomicUsize>,
    /// See [`IndexerConfig::export_scan_ratio`](crate::IndexerConfig::export_scan_ratio).
    pub(crate) scan_ratio: u64,
}

impl ExportService {
    /// Pins the version of `snapshot_name`, or else the current one, until [`Self::finish_export`] or the expiry.
    pub async fn begin_export(
        &self,
        name: &str,
        snapshot_name: Option<String>,
        identity: Option<WriteIdentity>,
    ) -> Result<ExportDescription> {
        let control = Control::BeginExport {
            snapshot_name,
            copy_destination: None,
            output_key: None,
            shares_output: false,
        };
        self.open_export(name, control, identity).await
    }

    /// Commits `control`, which is a [`Control::BeginExport`]. Returns the job id, and the pinned version if the job is
    /// known to be live.
    pub async fn pin_version(
        &self,
        name: &str,
        control: Control,
        identity: Option<WriteIdentity>,
    ) -> Result<(u64, Option<u64>)> {
        let namespace = self.namespaces.open(name)?;
        let job_id = self.catalog.commit_client.commit_keyed_control(name, control, identity).await?.version;
        Ok((job_id, self.find_pin(&namespace, job_id).await.ok().map(|pin| pin.version)))
    }

    /// Like [`Self::pin_version`], and loads the version to describe its export.
    pub async fn open_export(
        &self,
        name: &str,
        control: Control,
        identity: Option<WriteIdentity>,
    ) -> Result<ExportDescription> {
        let job_id = self.catalog.commit_client.commit_keyed_control(name, control, identity).await?.version;
        match self.get_export(name, job_id).await {
            // The key is recorded, so a repetition can only get this job.
            Err(error) if identity.is_some_and(|identity| identity.key_hash.is_some()) => {
                let message = format!("export {job_id} was opened, but describing it failed: {error}");
                Err(Error::new(ErrorCode::OutcomeUnknown, message))
            }
            Err(error) => {
                // If this fails too, the job expires.
                self.catalog
                    .commit_client
                    .commit_job_control(name, Ok(Control::EndJob { job_id }), None)
                    .await
                    .ok();
                Err(error)
            }
            description => description,
        }
    }

    /// Returns the job ids of the open exports with `output_key`.
    pub async fn find_exports(&self, name: &str, output_key: u128) -> Result<Vec<u64>> {
        let head = self.catalog.head_reader.confirm_head(&self.namespaces.open(name)?).await?;
        let jobs = head
            .jobs
            .iter()
            .filter(|job| job.get_pin().is_some_and(|pin| pin.output_key == Some(output_key)));
        Ok(jobs.map(|job| job.id).collect())
    }

    /// Describes a live export.
    pub async fn get_export(&self, name: &str, job_id: u64) -> Result<ExportDescription> {
        let export = self.load_export(&self.namespaces.open(name)?, job_id).await?;
        let part_count = (export.count_stored_parts() + export.patched_rows.len()) as u32;
        Ok(ExportDescription {
            job_id,
            version: export.snapshot.head.version,
            part_count,
            schema: export.snapshot.get_schema().clone(),
        })
    }

    /// Returns one part of an export. Each live row of the version is in exactly one part. The reservation also
    /// covers an encoded copy of the rows.
    pub async fn get_export_part(
        &self,
        name: &str,
        job_id: u64,
        part_index: u32,
    ) -> Result<(RowBatch, MemoryReservation)> {
        let namespace = self.namespaces.open(name)?;
        let export = self.load_export(&namespace, job_id).await?;
        let part = (export.sources.iter().enumerate())
            .flat_map(|(source_index, source)| source.split().map(move |part| (source_index, part)))
            .nth(part_index as usize);
        let artifacts = Artifacts::new(&self.catalog.store, &namespace.name, Priority::Background);
        let Some((source_index, source)) = part else {
            let rows = export
                .patched_rows
                .get(part_index as usize - export.count_stored_parts())
                .ok_or_else(|| {
                    Error::new(ErrorCode::InvalidInput, format!("export {job_id} has no part {part_index}"))
                })?;
            return self.read_patched_rows(&artifacts, &export.snapshot, rows).await;
        };
        let is_run = source_index < export.snapshot.index.global_runs.count_runs();
        self.read_extent(&artifacts, &export.snapshot, source, is_run, !export.patched_rows.is_empty()).await
    }

    /// Reads rows that have unindexed patches.
    pub(super) async fn read_patched_rows(
        &self,
        artifacts: &Artifacts,
        snapshot: &LoadedVersion,
        rows: &PatchedRows,
    ) -> Result<(RowBatch, MemoryReservation)> {
        let byte_count = rows.estimate_memory_bytes(snapshot);
        let memory = self.memory_pool.reserve_bytes(MemoryClass::ExportPart, byte_count as usize).await?;
        Ok((rows.read_rows(artifacts, &self.query_service.segment_client, snapshot).await?, memory))
    }

    /// Reads the live rows of `source`, which is one extent of a run or of a log entry. If the export `has_patch_parts`,
    /// it omits the rows with unindexed patches.
    pub(super) async fn read_extent(
        &self,
        artifacts: &Artifacts,
        snapshot: &LoadedVersion,
        source: Source,
        is_run: bool,
        has_patch_parts: bool,
    ) -> Result<(RowBatch, MemoryReservation)> {
        let byte_count = source.size.byte_count + source.extents[0].length;
        let memory = self.memory_pool.reserve_bytes(MemoryClass::ExportPart, byte_count as usize).await?;
        let mut rows =
            self.reader.read_rows(artifacts, vec![source], snapshot.get_schema().dimension).await?;
        let log = &snapshot.log;
        let is_in_patch_part = |id| has_patch_parts && log.get_patches().find_patch(id).is_some();
        let is_changed = |id| is_run && log.masks(id) || is_in_patch_part(id);
        let is_excluded: Vec<_> = rows.ids.iter().map(is_changed).collect();
        rows.retain_rows(|index| !is_excluded[index]);
        log.get_patches().patch_rows(&mut rows);
        Ok((rows, memory))
    }

    /// Releases an export. Fails for any other job.
    pub async fn finish_export(
        &self,
        name: &str,
        job_id: u64,
        identity: Option<WriteIdentity>,
    ) -> Result<()> {
        let control =
            self.find_pin(&self.namespaces.open(name)?, job_id).await.map(|_| Control::EndJob { job_id });
        self.catalog.commit_client.commit_job_control(name, control, identity).await
    }

    pub(super) async fn find_pin(&self, namespace: &Arc<Namespace>, job_id: u64) -> Result<Pin> {
        let head = self.catalog.head_reader.confirm_head(namespace).await?;
        let pin = head.find_job(job_id).and_then(Job::get_pin).filter(|pin| pin.name.is_none());
        pin.cloned().ok_or_else(|| create_missing_job_error(job_id))
    }

    async fn find_patched_rows(
        &self,
        namespace: &Namespace,
        snapshot: &LoadedVersion,
    ) -> Result<Vec<PatchedRows>> {
        let patches = snapshot.log.get_patches();
        if patches.is_empty() {
            return Ok(Vec::new());
        }
        let filter = Some(Filter::id_in(patches.list_ids().cloned().collect()));
        let reply =
            self.query_service.select_rows(namespace, snapshot, filter, SelectMode::Positions).await?;
        PatchedRows::pack_matches(snapshot, reply.matches, 0)
    }

    async fn load_export(&self, namespace: &Arc<Namespace>, job_id: u64) -> Result<Arc<Export>> {
        self.load_pin(namespace, job_id, &self.find_pin(namespace, job_id).await?).await
    }

    /// Loads the version of the job `job_id`, which is an export or a snapshot.
    pub(super) async fn load_pin(
        &self,
        namespace: &Arc<Namespace>,
        job_id: u64,
        pin: &Pin,
    ) -> Result<Arc<Export>> {
        let slot_index = usize::from(pin.name.is_some());
        let cached_export = namespace.get_state::<CachedExports>().lock()[slot_index].clone();
        if let Some(export) = cached_export.filter(|export| export.job_id == job_id) {
            *export.last_use.lock() = Instant::now();
            return Ok(export);
        }
        let mut loaded_exports = namespace.get_state::<LoadedExports>().lock().await;
        loaded_exports.retain(|_, export| {
            export.upgrade().is_some_and(|export| !export.is_evicted.load(Ordering::Relaxed))
        });
        if let Some(export) = loaded_exports.get(&job_id).and_then(Weak::upgrade) {
            return Ok(export);
        }
        let head = Arc::new(pin.read_head(&self.catalog.store, &namespace.name).await?);
        let (snapshot, memory) = self.catalog.version_cache.load_retained_version(namespace, head).await?;
        if pin.has_undivided_log_parts && Source::list_log(&snapshot).any(|source| source.extents.len() > 1) {
            let message = format!(
                "export {job_id} was begun by an earlier release, which numbered its parts differently: discard its \
                 output, send DELETE /v1/namespaces/{}/exports/{job_id}, and export again",
                namespace.name
            );
            return Err(Error::new(ErrorCode::Conflict, message));
        }
        let sources = Source::list_global_runs(&snapshot.index).chain(Source::list_log(&snapshot)).collect();
        let patched_rows = if pin.has_patch_parts {
            self.find_patched_rows(namespace, &snapshot).await?
        } else {
            Vec::new()
        };
        let last_use = Mutex::new(Instant::now());
        let export = Arc::new(Export {
            job_id,
            snapshot,
            selection_plan: CachedPlan::default(),
            sources,
            patched_rows,
            last_use,
            is_evicted: false.into(),
            memory,
        });
        loaded_exports.insert(job_id, Arc::downgrade(&export));
        namespace.get_state::<CachedExports>().lock()[slot_index] = Some(export.clone());
        self.cluster.spawn(evict_ended_export(
            Arc::downgrade(namespace),
            Arc::downgrade(&export),
            self.memory_pool.clone(),
            self.retained_bytes.clone(),
        ));
        Ok(export)
    }
}
