//! Copies a namespace as an export whose parts are those of an import.
//!
//! The commit of that import decides the request: it records the identity, and requires an empty destination. The
//! import names its call and its export, so another attempt on any node continues the copy.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::WriteIdentity;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_serving::state::{
    CopyCall, CopyState, Head, create_discarded_write_error, find_import, find_import_commit, list_copies,
};
use pagevec_serving::{Artifacts, Control, CopyChange};
use pagevec_storage::{Priority, seal};
use xxhash_rust::xxh3::xxh3_64;

use crate::scheduling::term::CatalogClient;
use crate::transfer::export_service::ExportService;
use crate::transfer::import_service::{ImportService, ImportStatus};
use crate::transfer::staged::read_summary;

const PARALLEL_PART_COUNT: usize = 4;
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A published copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CopyOutcome {
    /// The version of the destination that published the rows.
    pub version: u64,
    /// Number of rows in the copied version of the source.
    pub row_count: u64,
}

/// One request to copy the namespace `source` to the empty namespace `name`.
pub struct NamespaceCopy<'a> {
    pub import_service: &'a ImportService,
    pub export_service: &'a ExportService,
    pub name: &'a str,
    pub source: &'a str,
    pub identity: WriteIdentity,
}

/// Returns the import id and the state of the unpublished copy of `call`.
fn find_copy(head: &Head, call: CopyCall) -> Option<(u64, &CopyState)> {
    list_copies(head).find(|(_, copy)| copy.call == call)
}

fn is_uploading(head: &Head, import_id: u64) -> bool {
    head.find_job(import_id).is_some() && find_import_commit(head, import_id).is_err()
}

fn is_committed(head: &Head, import_id: u64) -> bool {
    head.find_import_version(import_id).is_some() || find_import_commit(head, import_id).is_ok()
}

/// Releases the export of the committed `copy` into `destination`, and the earlier ones of interrupted attempts, which
/// no import may name. If this fails, they expire.
pub async fn release_copy_exports(catalog: &CatalogClient, destination: &str, copy: &CopyState) {
    let Ok(source) = catalog.namespaces.open(&copy.source) else { return };
    let Ok(head) = catalog.head_reader.confirm_head(&source).await else { return };
    for job in head.jobs.iter().filter(|job| job.id <= copy.export_id) {
        if job.get_pin().is_some_and(|pin| pin.copy_destination.as_deref() == Some(destination)) {
            catalog.commit_client.commit_control(&source, Control::EndJob { job_id: job.id }).await.ok();
        }
    }
}

impl NamespaceCopy<'_> {
    /// Copies the rows and the schema of one version, and waits until they are published.
    pub async fn copy_rows(&self) -> Result<CopyOutcome> {
        let call = self.identify_call().await?;
        if let Some(outcome) = self.wait_for_committed_attempt(call).await? {
            return Ok(outcome);
        }
        match self.upload_and_commit(call).await {
            Ok((import_id, row_count)) if call.key_hash.is_none() => {
                self.wait_for_publication(import_id, row_count).await
            }
            // A concurrent attempt with this key can have committed another import.
            Ok(_) => (self.wait_for_committed_attempt(call).await)
                .and_then(|outcome| outcome.ok_or_else(|| self.create_displacement_error()))
                .map_err(create_unpublished_copy_error),
            Err(error) if self.identity.may_be_repetition() && error.code == ErrorCode::Conflict => {
                self.wait_for_committed_attempt(call).await?.ok_or(error)
            }
            Err(error) => Err(error),
        }
    }

    /// Like [`Self::copy_rows`] if an earlier attempt has committed the copy. Otherwise returns `None`, without effect.
    pub async fn wait_for_earlier_outcome(&self) -> Result<Option<CopyOutcome>> {
        if !self.identity.may_be_repetition() {
            return Ok(None);
        }
        self.wait_for_committed_attempt(self.identify_call().await?).await
    }

    async fn confirm_head(&self, name: &str) -> Result<Arc<Head>> {
        let ImportService { catalog, namespaces, .. } = self.import_service;
        catalog.head_reader.confirm_head(&namespaces.open(name)?).await
    }

    async fn commit_control(&self, control: Control) -> Result<u64> {
        let ImportService { catalog, namespaces, .. } = self.import_service;
        Ok(catalog.commit_client.commit_control(&namespaces.open(self.name)?, control).await?.version)
    }

    async fn identify_call(&self) -> Result<CopyCall> {
        let WriteIdentity { key_hash, fingerprint, .. } = self.identity;
        let mut content_hash = 0;
        if key_hash.is_none() {
            let head = self.confirm_head(self.source).await?;
            let content = (head.deleted_at_ms, head.created_at_ms, &head.schema, head.updated_at_ms);
            content_hash = xxh3_64(&seal("", &content));
        }
        Ok(CopyCall { key_hash, fingerprint, content_hash })
    }

    fn create_displacement_error(&self) -> Error {
        let message =
            format!("another request has ended or committed the upload of this copy into {:?}", self.name);
        Error::new(ErrorCode::Conflict, message)
    }

    /// Returns the outcome of a committed attempt of `call`, or `None` if this attempt may be executed.
    async fn wait_for_committed_attempt(&self, call: CopyCall) -> Result<Option<CopyOutcome>> {
        let client = &self.import_service.catalog.commit_client;
        // The commit can fall between the two lookups of the first pass.
        for _ in 0..2 {
            let head = self.confirm_head(self.name).await?;
            if let Some((import_id, copy)) =
                find_copy(&head, call).filter(|_| self.identity.may_be_repetition())
                && !is_uploading(&head, import_id)
            {
                if call.key_hash.is_none() {
                    client.record_attempt(self.name, self.identity).await?;
                }
                return self.wait_for_publication(import_id, copy.row_count).await.map(Some);
            }
            let Some(committed) = client.find_earlier_result(self.name, self.identity).await? else {
                return Ok(None);
            };
            if head.is_version_discarded(committed.version) {
                return Err(create_discarded_write_error(committed.version));
            }
            if let Some(row_count) = committed.get_copied_row_count() {
                return Ok(Some(CopyOutcome { version: committed.version, row_count }));
            }
            // Before format 4, the record had the id of the import, and only the publication had the row count.
            let import_id = committed.version;
            let head = self.continue_copy_of_format_3(call, import_id).await?;
            if is_committed(&head, import_id) {
                let version = self.wait_for_publication(import_id, 0).await?.version;
                let head = self.confirm_head(self.name).await.map_err(create_unpublished_copy_error)?;
                if let Some(publication) = head.publications.iter().find(|found| found.version == version) {
                    return Ok(Some(CopyOutcome { version, row_count: publication.row_count }));
                }
            }
        }
        let message = "a copy with this Idempotency-Key was committed, but its publication is not recorded; if it \
                       was cancelled, repeat it with a new key";
        Err(Error::new(ErrorCode::OutcomeUnknown, message))
    }

    /// Format 3 recorded a key when the upload began. Commits the import `import_id` of such a copy if it is still
    /// uploading, releases its export, and returns the head after that.
    async fn continue_copy_of_format_3(&self, call: CopyCall, import_id: u64) -> Result<Arc<Head>> {
        let head = self.confirm_head(self.name).await?;
        let Some(resume_key) = find_import(&head, import_id).ok().and_then(|import| import.resume_key) else {
            return Ok(head);
        };
        // The lower 64 bits of the resume key are the id of the export.
        let copy =
            CopyState { call, source: self.source.to_owned(), export_id: resume_key as u64, row_count: 0 };
        if is_uploading(&head, import_id)
            && let Err(error) = self.complete_upload(import_id, &copy, None).await
        {
            // A concurrent attempt can have committed it.
            let head = self.confirm_head(self.name).await.map_err(|_| error.clone())?;
            if !is_committed(&head, import_id) {
                return Err(error);
            }
        }
        self.release_export(&copy).await;
        self.confirm_head(self.name).await.map_err(create_unpublished_copy_error)
    }

    /// Returns the import id and the row count of the committed copy.
    async fn upload_and_commit(&self, call: CopyCall) -> Result<(u64, u64)> {
        let (import_id, copy) = self.open_jobs(call).await?;
        self.complete_upload(import_id, &copy, Some(self.identity)).await
    }

    /// Stores the missing parts of `import_id` and commits it, which records `identity`.
    async fn complete_upload(
        &self,
        import_id: u64,
        copy: &CopyState,
        identity: Option<WriteIdentity>,
    ) -> Result<(u64, u64)> {
        let commit = async {
            let (part_count, row_count) = self.transfer_parts(import_id, copy.export_id).await?;
            let (change, head) = (
                CopyChange::Commit { job_id: import_id, part_count, row_count },
                self.confirm_head(self.name).await?,
            );
            let client = &self.import_service.catalog.commit_client;
            client.commit_keyed_control(self.name, change, identity).await?;
            self.release_unused_exports(&head).await;
            Ok::<_, Error>((import_id, row_count))
        };
        match commit.await {
            // After any other error, another attempt can continue the upload.
            Err(error) if !error.is_transient() && error.code != ErrorCode::OutcomeUnknown => {
                let is_displaced = !is_uploading(&*self.confirm_head(self.name).await?, import_id);
                if !is_displaced {
                    self.commit_control(Control::AbortImport { job_id: import_id }).await.ok();
                }
                self.release_export(copy).await;
                Err(if is_displaced { self.create_displacement_error() } else { error })
            }
            result => result,
        }
    }

    /// Returns the import id and the state of the upload that this attempt begins or continues.
    async fn open_jobs(&self, call: CopyCall) -> Result<(u64, CopyState)> {
        let (head, may_resume) = (self.confirm_head(self.name).await?, self.identity.may_be_repetition());
        if let Some((job_id, copy)) = find_copy(&head, call).filter(|_| may_resume) {
            if self.confirm_head(self.source).await?.find_job(copy.export_id).is_some() {
                return Ok((job_id, copy.clone()));
            }
            // The export has ended, for example with a deletion of the source.
            self.commit_control(Control::AbortImport { job_id }).await.ok();
        }
        let control = Control::BeginExport {
            snapshot_name: None,
            copy_destination: Some(self.name.to_owned()),
            output_key: None,
            shares_output: false,
        };
        let export = match self.export_service.open_export(self.source, control, None).await {
            Err(error) if error.code == ErrorCode::JobNotFound => {
                return Err(self.create_displacement_error());
            }
            result => result?,
        };
        let copy = CopyState { call, source: self.source.to_owned(), export_id: export.job_id, row_count: 0 };
        let begin = async {
            let change =
                CopyChange::Begin { declaration: export.schema.into(), copy: copy.clone(), may_resume };
            let version = self.commit_control(change.into()).await?;
            self.release_unused_exports(&head).await;
            if !may_resume {
                return Ok((version, copy.clone()));
            }
            let head = self.confirm_head(self.name).await?;
            let (job_id, copy) = find_copy(&head, call).ok_or_else(|| self.create_displacement_error())?;
            Ok((job_id, copy.clone()))
        };
        let result: Result<_> = begin.await;
        if !result.as_ref().is_ok_and(|(_, used_copy)| *used_copy == copy) {
            self.release_export(&copy).await;
        }
        result
    }

    /// If this fails, the export expires.
    async fn release_export(&self, copy: &CopyState) {
        self.export_service.finish_export(&copy.source, copy.export_id, None).await.ok();
    }

    /// Releases the exports of those copies in `earlier_head` that are no longer uploading.
    async fn release_unused_exports(&self, earlier_head: &Head) {
        let Ok(head) = self.confirm_head(self.name).await else { return };
        for (import_id, copy) in list_copies(earlier_head) {
            if !is_uploading(&head, import_id) {
                self.release_export(copy).await;
            }
        }
    }

    async fn wait_for_publication(&self, import_id: u64, row_count: u64) -> Result<CopyOutcome> {
        loop {
            let status = self.import_service.get_import(self.name, import_id).await;
            if let ImportStatus::Done { version } = status.map_err(create_unpublished_copy_error)? {
                return Ok(CopyOutcome { version, row_count });
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Stores the parts that the import lacks, and returns the numbers of all its parts and rows.
    async fn transfer_parts(&self, import_id: u64, export_id: u64) -> Result<(u32, u64)> {
        let Self { import_service, export_service, name, source, .. } = *self;
        let ImportStatus::Uploading { part_indexes } = &import_service.get_import(name, import_id).await?
        else {
            return Err(self.create_displacement_error());
        };
        let part_count = export_service.get_export(source, export_id).await?.part_count;
        let artifacts = &Artifacts::new(&import_service.catalog.store, &name.into(), Priority::Background);
        let transfer_part = |index| async move {
            if part_indexes.binary_search(&index).is_ok() {
                return Ok(read_summary(artifacts, import_id, index).await?.ids.len() as u64);
            }
            let (rows, _memory) = export_service.get_export_part(source, export_id, index).await?;
            let row_count = rows.len() as u64;
            import_service.put_import_part(name, import_id, index, rows).await.map(|()| row_count)
        };
        let transfers = stream::iter(0..part_count).map(transfer_part).buffer_unordered(PARALLEL_PART_COUNT);
        Ok((part_count, transfers.try_collect::<Vec<u64>>().await?.into_iter().sum()))
    }
}

/// After the commit of a copy, no error may deny its effect.
fn create_unpublished_copy_error(cause: Error) -> Error {
    let message =
        format!("the copy was committed, but it is unknown whether it is or will be published: {cause}");
    Error::new(ErrorCode::OutcomeUnknown, message)
}
