//! The client's side of a bulk import: parts are staged under a job, and become visible all at once.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagevec_catalog::{get_epoch, get_nonce, list_artifacts, make_artifact_id};
use pagevec_cluster::Cluster;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{RowBatch, Schema, SchemaUpdate, WriteRequest};
use pagevec_serving::state::{ConflictPolicy, find_import};
use pagevec_serving::{Artifacts, Control, NamespaceRegistry, find_job_holder};
use pagevec_storage::{Priority, SwapOutcome};

use crate::progress::{BuildProgress, GetImportProgress, ImportProgressReply};
use crate::staged::{PartSummary, ROWS_PART, SUMMARY_PART, encode_part, match_stored_part, read_summary};
use crate::term::CatalogClient;

const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_COUNT: usize = 4;

/// The progress of an import.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ImportStatus {
    /// Parts are accepted.
    Uploading {
        /// Indexes of the stored parts, ascending.
        part_indexes: Vec<u32>,
    },
    /// The import is committed and the indexers are building it.
    Building {
        /// `None` until the rows have been counted, and while no leader answers.
        progress: Option<BuildProgress>,
    },
    /// Every row is indexed and published.
    Done {
        /// The version that published the rows.
        version: u64,
    },
}

/// Accepts the parts of imports, and commits them.
pub struct ImportService {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) namespaces: Arc<NamespaceRegistry>,
    pub(crate) catalog: CatalogClient,
}

impl ImportService {
    /// Opens an import, and returns its job id. Nothing changes in the namespace until the commit. If an
    /// unfinished import has the same `resume_key`, returns that one instead.
    pub async fn begin_import(
        &self,
        name: &str,
        declaration: SchemaUpdate,
        resume_key: Option<u128>,
    ) -> Result<u64> {
        let namespace = self.namespaces.open(name)?;
        if resume_key.is_some() {
            let head = self.catalog.head_reader.confirm_head(&namespace).await?;
            let has_key = |job_id: &u64| {
                find_import(&head, *job_id).is_ok_and(|import| import.resume_key == resume_key)
            };
            if let Some(job_id) = head.jobs.iter().map(|job| job.id).find(has_key) {
                return Ok(job_id);
            }
        }
        Ok(self
            .catalog
            .commit_client
            .commit_control(&namespace, Control::BeginImport { declaration, resume_key })
            .await?
            .version)
    }

    /// Returns the id of the import with `resume_key` that is unfinished, or published but not acknowledged.
    pub async fn find_resumable_import(&self, name: &str, resume_key: u128) -> Result<Option<u64>> {
        let head = self.catalog.head_reader.confirm_head(&self.namespaces.open(name)?).await?;
        let published = head.unacknowledged_imports.iter().find(|import| import.resume_key == resume_key);
        let has_key =
            |id: &u64| find_import(&head, *id).is_ok_and(|import| import.resume_key == Some(resume_key));
        Ok(head.jobs.iter().map(|job| job.id).find(has_key).or(published.map(|import| import.id)))
    }

    /// Adds the attributes of `schema` to an uploading import, so that later parts do not have to imply their types.
    pub async fn extend_import_schema(&self, name: &str, job_id: u64, schema: Schema) -> Result<()> {
        self.apply_control(name, Control::ExtendImportSchema { job_id, schema }).await
    }

    /// Validates and stores one part. Repeating the call with the same rows has no further effect.
    pub async fn put_import_part(
        &self,
        name: &str,
        job_id: u64,
        part_index: u32,
        rows: RowBatch,
    ) -> Result<()> {
        let namespace = self.namespaces.open(name)?;
        let import = find_import(&*self.catalog.head_reader.confirm_head(&namespace).await?, job_id)?.clone();
        if import.commit.is_some() {
            return Err(Error::new(ErrorCode::InvalidInput, format!("import {job_id} is already committed")));
        }
        let id = make_artifact_id(job_id, part_index.into());
        let artifacts = Artifacts::new(&self.catalog.store, &namespace.name, Priority::Background);
        let key = artifacts.format_key(id, ROWS_PART);
        let mut request =
            WriteRequest { upserts: rows, schema: import.declaration, ..WriteRequest::default() };
        let (known_schema, sealed_key) = (import.schema.clone(), key.clone());
        let encode = move || {
            let schema = request.conform(known_schema.as_ref())?;
            Ok::<_, Error>((schema, encode_part(id, &sealed_key, request.upserts)))
        };
        let (schema, (bytes, summary)) = self.catalog.store.get_environment().compute(encode).await?;
        if import.schema.as_ref() != Some(&schema) {
            self.catalog
                .commit_client
                .commit_control(&namespace, Control::ExtendImportSchema { job_id, schema })
                .await?;
        }
        let Some(summary) = create_part(&artifacts, &key, bytes, Arc::new(summary)).await? else {
            let message = format!("part {part_index} of import {job_id} is already stored with other rows");
            return Err(Error::new(ErrorCode::InvalidInput, message));
        };
        artifacts.put_sealed(id, SUMMARY_PART, &*summary).await
    }

    /// Returns the row count of a stored part, and the XXH3-128 of its encoded rows unless it predates format 4.
    pub async fn describe_import_part(
        &self,
        name: &str,
        job_id: u64,
        part_index: u32,
    ) -> Result<(usize, Option<u128>)> {
        let namespace = self.namespaces.open(name)?;
        find_import(&*self.catalog.head_reader.confirm_head(&namespace).await?, job_id)?;
        let artifacts = Artifacts::new(&self.catalog.store, &namespace.name, Priority::Background);
        match read_summary(&artifacts, job_id, part_index).await {
            Err(error) if error.code == ErrorCode::VersionRetired => {
                Err(Error::new(ErrorCode::InvalidInput, format!("import {job_id} has no part {part_index}")))
            }
            result => result.map(|summary| (summary.ids.len(), summary.digest)),
        }
    }

    /// Returns the progress of an import, or the error that ended it.
    pub async fn get_import(&self, name: &str, job_id: u64) -> Result<ImportStatus> {
        let head = self.catalog.head_reader.confirm_head(&self.namespaces.open(name)?).await?;
        if let Some(version) = head.find_import_version(job_id) {
            return Ok(ImportStatus::Done { version });
        }
        if let Some((_, conflict_count)) = head.refused_imports.iter().find(|(id, _)| *id == job_id) {
            let message = format!(
                "import {job_id} was not applied: it would replace at least {conflict_count} existing rows of \
                 namespace {name:?}; import under unused ids, or allow it to replace rows"
            );
            return Err(Error::new(ErrorCode::InvalidInput, message));
        }
        if find_import(&head, job_id)?.commit.is_some() {
            let mut reply = ImportProgressReply::default();
            if let Some(leader) = find_job_holder(&self.cluster, &head) {
                let request = GetImportProgress { namespace: name.into(), import_id: job_id };
                reply = self.cluster.call(&leader, request, PROGRESS_TIMEOUT).await.unwrap_or_default();
            }
            if let Some((failed_id, error)) = reply.failure.filter(|(id, _)| head.find_job(*id).is_some()) {
                let message = format!(
                    "import {failed_id} keeps failing, and later imports wait for it: {error}. It continues once \
                     the cause is removed; to cancel it, send DELETE /v1/namespaces/{name}/imports/{failed_id}"
                );
                let code =
                    if error.code == ErrorCode::Internal { error.code } else { ErrorCode::CorruptData };
                return Err(Error::new(code, message));
            }
            return Ok(ImportStatus::Building { progress: reply.progress });
        }
        let is_part = |id| get_epoch(id) == job_id && u32::try_from(get_nonce(id)).is_ok();
        let (artifacts, _) =
            list_artifacts(&self.catalog.store, name, make_artifact_id(job_id, 0), is_part).await?;
        let parts = artifacts.into_iter().filter(|(_, keys)| keys.len() == 2);
        Ok(ImportStatus::Uploading { part_indexes: parts.map(|(id, _)| get_nonce(id) as u32).collect() })
    }

    /// Declares that the import consists of the parts `0..part_count`, and hands it to the indexers. Where
    /// parts share an id, the later part wins. Repeating the call has no further effect.
    pub async fn commit_import(
        &self,
        name: &str,
        job_id: u64,
        part_count: u32,
        conflict_policy: ConflictPolicy,
    ) -> Result<()> {
        let ImportStatus::Uploading { part_indexes } = self.get_import(name, job_id).await? else {
            return Ok(());
        };
        let missing_index = (0..part_count).find(|&index| part_indexes.get(index as usize) != Some(&index));
        let problem = match missing_index {
            Some(index) => format!("part {index} is missing"),
            None if part_indexes.len() > part_count as usize => {
                format!("{} parts are stored", part_indexes.len())
            }
            None => {
                let control = Control::CommitImport { job_id, part_count, conflict_policy };
                return self
                    .catalog
                    .commit_client
                    .commit_control(&self.namespaces.open(name)?, control)
                    .await
                    .map(drop);
            }
        };
        let message = format!("cannot commit import {job_id} with part_count {part_count}: {problem}");
        Err(Error::new(ErrorCode::InvalidInput, message))
    }

    /// Cancels an import that has not been published, or releases an export.
    pub async fn cancel_job(&self, name: &str, job_id: u64) -> Result<()> {
        self.apply_control(name, Control::EndJob { job_id }).await
    }

    /// Cancels an import, and fails if it is committed.
    pub async fn abort_import(&self, name: &str, job_id: u64) -> Result<()> {
        self.apply_control(name, Control::AbortImport { job_id }).await
    }

    /// Records that a client has seen the publication of an import, so that its resume key begins a new one.
    pub async fn acknowledge_import(&self, name: &str, job_id: u64) -> Result<()> {
        let ImportStatus::Done { .. } = self.get_import(name, job_id).await? else {
            return Err(Error::new(ErrorCode::Conflict, format!("import {job_id} is not published yet")));
        };
        self.apply_control(name, Control::AcknowledgeImport { job_id }).await
    }

    async fn apply_control(&self, name: &str, control: Control) -> Result<()> {
        self.catalog.commit_client.commit_control(&self.namespaces.open(name)?, control).await.map(drop)
    }
}

/// Stores `bytes`, which `summary` describes, unless `key` exists. Returns the summary of the stored object, or `None`
/// if that has other rows.
async fn create_part(
    artifacts: &Artifacts,
    key: &str,
    bytes: Bytes,
    summary: Arc<PartSummary>,
) -> Result<Option<Arc<PartSummary>>> {
    let mut result = Ok(None);
    for _ in 0..MAX_ATTEMPT_COUNT {
        result = match artifacts.store.swap(key, bytes.clone(), None).await {
            SwapOutcome::Applied(_) => Ok(Some(summary.clone())),
            // A difference can also come from corruption in transit, so it has to repeat.
            SwapOutcome::Conflict => Ok(match artifacts.store.get(key, artifacts.priority).await? {
                Some((stored, _)) if stored == bytes => Some(summary.clone()),
                Some((stored, _)) => {
                    let (key, summary) = (key.to_owned(), summary.clone());
                    let match_part = move || match_stored_part(&key, &stored, &summary).map(Arc::new);
                    artifacts.store.get_environment().compute(match_part).await
                }
                None => None,
            }),
            SwapOutcome::Refused(error) | SwapOutcome::Unknown(error) => Err(error.into()),
        };
        if let Ok(Some(_)) = result {
            break;
        }
    }
    result
}
