//! The client's side of a bulk import: parts are staged under a job, and become visible all at once.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use pagevec_catalog::{
    ImportReceipt, ImportRefusal, WriteIdentity, get_epoch, get_nonce, list_artifacts, make_artifact_id,
};
use pagevec_cluster::Cluster;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{ContentDigest, RowBatch, Schema, WriteRequest};
use pagevec_serving::state::{ConflictPolicy, Head, find_import};
use pagevec_serving::{
    Artifacts, Control, ImportContent, ImportRequest, NamespaceRegistry, StoredReceipts, conform_import_part,
    find_common_attributes, find_job_holder,
};
use pagevec_storage::{Priority, SwapOutcome};
use xxhash_rust::xxh3::Xxh3;

use crate::scheduling::term::CatalogClient;
use crate::transfer::progress::{BuildProgress, GetImportProgress, ImportProgressReply};
use crate::transfer::staged::{
    PartSummary, ROWS_PART, SUMMARY_PART, decode_part, encode_part, has_type_conflict, match_stored_part,
    read_summaries, read_summary,
};

const PROGRESS_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_ATTEMPT_COUNT: usize = 4;
/// Bounds the summaries that one commit request reads.
const MAX_IDENTIFIED_PART_COUNT: u32 = 256;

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

/// A client's statement that an import is complete.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitImportRequest {
    /// The import consists of the parts `0..part_count`.
    pub part_count: u32,
    /// What happens if the namespace already has a row with an imported id.
    #[serde(default)]
    pub on_conflict: ConflictPolicy,
    /// The digests that get receipts, such as one per file. By default, they are those of the first parts.
    pub content_digests: Option<BTreeSet<ContentDigest>>,
    /// Confirms a repetition, if it is the version of the latest matching receipt.
    pub reimport_after: Option<u64>,
    /// The commit fails if one of these attributes of the import is new, and the namespace or a committed import has one
    /// that differs from it only in case or punctuation.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub distinct_names: BTreeSet<String>,
}

/// The result of [`ImportService::find_receipts`].
#[derive(Clone, Debug, serde::Serialize, serde::Deserialize)]
pub struct MatchingReceipts {
    /// One entry for each requested digest.
    pub receipts: Vec<Option<ImportReceipt>>,
    /// The version of the receipt that matches any content.
    pub wildcard_version: Option<u64>,
}

/// Accepts the parts of imports, and commits them.
pub struct ImportService {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) namespaces: Arc<NamespaceRegistry>,
    pub(crate) catalog: CatalogClient,
}

impl ImportService {
    /// Opens or resumes an import, and returns its job id. Nothing changes in the namespace until the commit.
    pub async fn begin_import(
        &self,
        name: &str,
        request: ImportRequest,
        identity: Option<WriteIdentity>,
    ) -> Result<u64> {
        let namespace = self.namespaces.open(name)?;
        // The result of a repeated idempotency key has precedence.
        let mut may_resume =
            request.resume_key.is_some() && identity.is_none_or(|identity| identity.key_hash.is_none());
        let mut conflict_count = 0;
        loop {
            if may_resume
                && let Some(job_id) = request
                    .find_resumed_import(&*self.catalog.head_reader.confirm_durable_head(&namespace).await?)
            {
                return self.record_resumed_import(name, job_id, identity).await;
            }
            let control = Control::BeginImport(request.clone());
            match self.catalog.commit_client.commit_keyed_control(name, control, identity).await {
                Err(error) if error.code == ErrorCode::Conflict && conflict_count < MAX_ATTEMPT_COUNT => {
                    may_resume = true;
                    conflict_count += 1;
                }
                result => return result.map(|committed| committed.get_job_id()),
            }
        }
    }

    /// Returns whether an earlier attempt of the request `identity` has taken effect in the namespace `name`.
    pub async fn has_earlier_result(&self, name: &str, identity: Option<WriteIdentity>) -> Result<bool> {
        let Some(identity) = identity.filter(|identity| identity.may_be_repetition()) else {
            return Ok(false);
        };
        Ok(self.catalog.commit_client.find_earlier_result(name, identity).await?.is_some())
    }

    /// Makes `job_id` the result of the key in `identity`, if there is one. Returns the first result of that key.
    async fn record_resumed_import(
        &self,
        name: &str,
        job_id: u64,
        identity: Option<WriteIdentity>,
    ) -> Result<u64> {
        if identity.is_none_or(|identity| identity.key_hash.is_none()) {
            return Ok(job_id);
        }
        let control = Control::ResumeImport { job_id };
        Ok(self.catalog.commit_client.commit_keyed_control(name, control, identity).await?.get_job_id())
    }

    /// Returns the receipts that a commit with `digests` would match now.
    pub async fn find_receipts(&self, name: &str, digests: &[ContentDigest]) -> Result<MatchingReceipts> {
        let namespace = self.namespaces.open(name)?;
        let head = self.catalog.head_reader.confirm_head(&namespace).await?;
        let mut receipts = Vec::new();
        if !digests.is_empty() {
            let artifacts = Artifacts::new(&self.catalog.store, &namespace.name, Priority::Background);
            let stored = StoredReceipts::read_archives(&artifacts, &head).await?;
            if let Some(id) = stored.get_lost_archive_id() {
                let key = artifacts.format_key(id, 0);
                let message = format!("the object {key}, which has receipts of imports, is missing");
                return Err(Error::new(ErrorCode::Conflict, message));
            }
            receipts.extend(digests.iter().map(|digest| stored.find_receipt(digest)));
        }
        Ok(MatchingReceipts { receipts, wildcard_version: head.import_receipts.wildcard_version })
    }

    /// Adds the attributes of `schema` to an uploading import, so that later parts do not have to imply their types.
    pub async fn extend_import_schema(
        &self,
        name: &str,
        job_id: u64,
        schema: Schema,
        identity: Option<WriteIdentity>,
    ) -> Result<()> {
        let control = Control::ExtendImportSchema { job_id, schema, common_attribute_hashes: None };
        self.catalog.commit_client.commit_job_control(name, Ok(control), identity).await
    }

    /// Validates and stores one part. Repeating the call with the same rows has no further effect.
    pub async fn put_import_part(
        &self,
        name: &str,
        job_id: u64,
        part_index: u32,
        rows: RowBatch,
    ) -> Result<()> {
        let mut unstored_rows = Some(rows);
        while let Some(rows) = unstored_rows {
            unstored_rows = self.try_store_part(name, job_id, part_index, rows).await?;
        }
        Ok(())
    }

    /// Returns the rows if they must be conformed again, because a concurrent part has fixed other types.
    async fn try_store_part(
        &self,
        name: &str,
        job_id: u64,
        part_index: u32,
        rows: RowBatch,
    ) -> Result<Option<RowBatch>> {
        let namespace = self.namespaces.open(name)?;
        let _upload = namespace.track_upload();
        let head = self.catalog.head_reader.confirm_head(&namespace).await?;
        if find_import(&head, job_id)?.commit.is_some() {
            return Err(Error::new(ErrorCode::InvalidInput, format!("import {job_id} is already committed")));
        }
        let id = make_artifact_id(job_id, part_index.into());
        let artifacts = Artifacts::new(&self.catalog.store, &namespace.name, Priority::Background);
        let key = artifacts.format_key(id, ROWS_PART);
        let (sealed_key, base) = (key.clone(), head.clone());
        let encode = move || {
            let import = find_import(&head, job_id)?;
            let mut request =
                WriteRequest { upserts: rows, schema: import.declaration.clone(), ..WriteRequest::default() };
            let schema = conform_import_part(&head, import, &mut request)?;
            let common_attribute_hashes = find_common_attributes(import, &request.upserts);
            let is_covered = import.schema.as_ref() == Some(&schema)
                && import.common_attribute_hashes == common_attribute_hashes;
            let extension = (!is_covered).then_some(Control::ExtendImportSchema {
                job_id,
                schema,
                common_attribute_hashes,
            });
            Ok::<_, Error>((extension, encode_part(id, &sealed_key, request.upserts)))
        };
        let (extension, (bytes, summary)) = self.catalog.store.get_environment().compute(encode).await?;
        let base_schema = find_import(&base, job_id)?.schema.as_ref();
        let Some(summary) = create_part(&artifacts, &key, &bytes, Arc::new(summary), base_schema).await?
        else {
            let message = format!("part {part_index} of import {job_id} is already stored with other rows");
            return Err(Error::new(ErrorCode::PartMismatch, message));
        };
        // Only the summary makes the part present, so the schema covers every part and no refused one.
        let store_summary = async {
            if let Some(control) = extension {
                self.catalog.commit_client.commit_control(&namespace, control).await?;
            }
            artifacts.put_sealed(id, SUMMARY_PART, &*summary).await
        };
        let result = store_summary.await;
        // If the import has ended during the upload, its objects may have been collected, and a purge completed.
        let head = self.catalog.head_reader.confirm_head(&namespace).await;
        let has_ended =
            |head: &Result<Arc<Head>>| head.as_ref().is_ok_and(|head| head.find_job(job_id).is_none());
        if has_ended(&head) && has_ended(&self.catalog.head_reader.confirm_durable_head(&namespace).await) {
            artifacts.store.delete(vec![key.clone(), artifacts.format_key(id, SUMMARY_PART)]).await?;
        }
        let has_new_schema = |head: Arc<Head>| {
            find_import(&head, job_id).is_ok_and(|import| import.schema.as_ref() != base_schema)
        };
        match result {
            Err(error) if error.code == ErrorCode::InvalidInput && has_new_schema(head.clone()?) => {
                let decode = move || decode_part(&key, &bytes, summary.rows);
                artifacts
                    .store
                    .get_environment()
                    .compute(decode)
                    .await
                    .map(|(rows, _)| Some(rows))
                    .ok_or(error)
            }
            result => result.map(|()| None),
        }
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

    /// Returns the progress of an import or of the one that has superseded it, or the error that ended it.
    pub async fn get_import(&self, name: &str, job_id: u64) -> Result<ImportStatus> {
        let head = self.catalog.head_reader.confirm_head(&self.namespaces.open(name)?).await?;
        let job_id = head.resolve_import_id(job_id);
        if let Some(version) = head.find_import_version(job_id) {
            if head.is_version_discarded(version) && head.restore.is_none() {
                let message = format!(
                    "import {job_id} was published at version {version}, but a restore has replaced the rows since: \
                     begin a new import"
                );
                return Err(Error::new(ErrorCode::WriteDiscarded, message));
            }
            return Ok(ImportStatus::Done { version });
        }
        if let Some(&(_, refusal)) = head.refused_imports.iter().find(|(id, _)| *id == job_id) {
            return Err(create_refusal_error(name, job_id, refusal));
        }
        if find_import(&head, job_id)?.commit.is_some() {
            let mut reply = ImportProgressReply::default();
            if let Some(leader) = find_job_holder(&self.cluster, name, &head) {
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

    /// Hands the import to the indexers, unless it repeats earlier content after a write. Where parts share an id, the
    /// later part wins. A second commit of `job_id` has no further effect, and fails if its parameters differ.
    pub async fn commit_import(
        &self,
        name: &str,
        job_id: u64,
        request: CommitImportRequest,
        identity: Option<WriteIdentity>,
    ) -> Result<()> {
        let CommitImportRequest { part_count, on_conflict, content_digests, reimport_after, distinct_names } =
            request;
        let control = async {
            let mut content = ImportContent::default();
            if let ImportStatus::Uploading { part_indexes } = self.get_import(name, job_id).await? {
                check_parts(job_id, part_count, &part_indexes)?;
                match self.identify_parts(name, job_id, part_count).await {
                    // Another client has committed the import meanwhile, and its parts may be collected.
                    Err(_)
                        if !matches!(
                            self.get_import(name, job_id).await?,
                            ImportStatus::Uploading { .. }
                        ) => {}
                    result => content = result?,
                }
            }
            content.digests = content_digests.filter(|digests| !digests.is_empty()).or(content.digests);
            Ok(Control::CommitImport {
                job_id,
                part_count,
                conflict_policy: on_conflict,
                content,
                reimport_after,
                distinct_names,
            })
        };
        let (control, client) = (control.await, &self.catalog.commit_client);
        if control.as_ref().is_err_and(|error: &Error| error.code == ErrorCode::JobNotFound)
            && let Some(identity) = identity.filter(|identity| identity.key_hash.is_some())
            && let Some(committed) = client.find_earlier_result(name, identity).await?
        {
            // Nothing shows whether the import was published before the backup that has been restored since.
            let head = self.catalog.head_reader.confirm_head(&self.namespaces.open(name)?).await?;
            let restore_id = head.restore.map(|progress| progress.id).or(head.finished_restore_id);
            return match restore_id > Some(committed.version) {
                true => Err(pagevec_serving::state::create_discarded_write_error(committed.version)),
                false => Ok(()),
            };
        }
        client.commit_job_control(name, control, identity).await
    }

    /// Derives the content of an import from the summaries of its first parts: the digest of each, and that of all.
    async fn identify_parts(&self, name: &str, job_id: u64, part_count: u32) -> Result<ImportContent> {
        let artifacts = Artifacts::new(&self.catalog.store, &name.into(), Priority::Background);
        let mut summaries = read_summaries(&artifacts, job_id, 0..part_count.min(MAX_IDENTIFIED_PART_COUNT));
        let mut digests = BTreeSet::new();
        let mut total_digest = ContentDigest::EMPTY;
        let mut hasher = Box::new(Xxh3::new());
        while let Some(summary) = summaries.try_next().await? {
            let PartSummary { digest: Some(digest), content_digest: Some(content_digest), .. } = summary
            else {
                return Ok(ImportContent::default());
            };
            hasher.update(&digest.to_le_bytes());
            digests.insert(content_digest);
            total_digest += content_digest;
        }
        digests.insert(total_digest);
        digests.remove(&ContentDigest::EMPTY);
        let fingerprint = (part_count <= MAX_IDENTIFIED_PART_COUNT).then(|| hasher.digest128());
        Ok(ImportContent { digests: Some(digests), fingerprint })
    }

    /// Cancels an import that has not been published, or releases an export.
    pub async fn cancel_job(&self, name: &str, job_id: u64, identity: Option<WriteIdentity>) -> Result<()> {
        self.catalog.commit_client.commit_job_control(name, Ok(Control::EndJob { job_id }), identity).await
    }

    /// Like [`Self::cancel_job`], but fails if the job is an export. For a superseded import, it cancels the successor.
    pub async fn cancel_import(
        &self,
        name: &str,
        job_id: u64,
        identity: Option<WriteIdentity>,
    ) -> Result<()> {
        let commit_cancellation = |job_id| {
            self.catalog.commit_client.commit_job_control(
                name,
                Ok(Control::CancelImport { job_id }),
                identity,
            )
        };
        match commit_cancellation(job_id).await {
            Err(error) if error.code == ErrorCode::JobNotFound => {
                let head = self.catalog.head_reader.confirm_head(&self.namespaces.open(name)?).await?;
                let successor_id = head.resolve_import_id(job_id);
                if successor_id == job_id { Err(error) } else { commit_cancellation(successor_id).await }
            }
            result => result,
        }
    }

    /// Cancels an import, and fails if it is committed.
    pub async fn abort_import(&self, name: &str, job_id: u64, identity: Option<WriteIdentity>) -> Result<()> {
        self.catalog
            .commit_client
            .commit_job_control(name, Ok(Control::AbortImport { job_id }), identity)
            .await
    }
}

/// Fails unless the stored `part_indexes` are `0..part_count`.
fn check_parts(job_id: u64, part_count: u32, part_indexes: &[u32]) -> Result<()> {
    let create_error = |code, problem| {
        Error::new(code, format!("cannot commit import {job_id} with part_count {part_count}: {problem}"))
    };
    if let Some(index) = (0..part_count).find(|&index| part_indexes.get(index as usize) != Some(&index)) {
        return Err(create_error(ErrorCode::InvalidInput, format!("part {index} is missing")));
    }
    if part_indexes.len() > part_count as usize {
        return Err(create_error(
            ErrorCode::PartMismatch,
            format!("{} parts are stored", part_indexes.len()),
        ));
    }
    Ok(())
}

/// Stores `bytes`, which `summary` describes, unless `key` exists. Returns the summary of the stored object, or `None`
/// if that has other rows. It replaces rows that conflict with the import's `schema`, since no summary can follow those.
async fn create_part(
    artifacts: &Artifacts,
    key: &str,
    bytes: &Bytes,
    summary: Arc<PartSummary>,
    schema: Option<&Schema>,
) -> Result<Option<Arc<PartSummary>>> {
    let (mut result, mut replaced_version) = (Ok(None), None);
    for _ in 0..MAX_ATTEMPT_COUNT {
        result = match artifacts.store.swap(key, bytes.clone(), replaced_version.take().as_ref()).await {
            SwapOutcome::Applied(_) => Ok(Some(summary.clone())),
            // A difference can also come from corruption in transit, so it has to repeat.
            SwapOutcome::Conflict => Ok(match artifacts.store.get(key, artifacts.priority).await? {
                Some((stored, _)) if stored == *bytes => Some(summary.clone()),
                Some((stored, version)) => {
                    let (key, summary, schema) = (key.to_owned(), summary.clone(), schema.cloned());
                    let match_part = move || {
                        let matched = match_stored_part(&key, &stored, &summary).map(Arc::new);
                        let is_refused = matched.is_none()
                            && schema.is_some_and(|schema| {
                                decode_part(&key, &stored, summary.rows)
                                    .is_some_and(|(rows, _)| has_type_conflict(&rows, &schema))
                            });
                        (matched, is_refused)
                    };
                    let (matched, is_refused) = artifacts.store.get_environment().compute(match_part).await;
                    replaced_version = is_refused.then_some(version);
                    matched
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

fn create_refusal_error(name: &str, job_id: u64, refusal: ImportRefusal) -> Error {
    let create_error =
        |code, cause: &str| Error::new(code, format!("import {job_id} was not applied: {cause}"));
    match refusal {
        ImportRefusal::MissingObject => create_error(
            ErrorCode::CorruptData,
            "an object that it needs stayed missing or damaged, as the indexer's log shows; import the rows again",
        ),
        ImportRefusal::Conflicts(conflict_count) => create_error(
            ErrorCode::InvalidInput,
            &format!(
                "it would replace at least {conflict_count} existing rows of namespace {name:?}; import under unused \
                 ids, or allow it to replace rows"
            ),
        ),
        ImportRefusal::AmbiguousWrites => create_error(
            ErrorCode::Conflict,
            "an earlier release accepted writes after its commit, without recording which of its rows they delete; \
             import the rows again, and then repeat those writes",
        ),
    }
}
