//! Uploads the log object of a large write on the node that has received it, so that the committer only orders references.
//!
//! Whenever that is impossible or fails, the committer gets the write itself. See `journal/log-uploads.md`.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use pagevec_catalog::{LogEntry, format_part_key, get_epoch, make_artifact_id};
use pagevec_cluster::Cluster;
use pagevec_error::Result;
use pagevec_index::{Schema, WriteRequest};
use pagevec_storage::{Priority, Store};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use super::log_encoder::LogEncoder;
use super::log_merge::AcceptedWrite;
use super::operation::Operation;
use super::queue::{WRITE_COPY_COUNT, reserve_commit_memory};
use crate::artifacts::Artifacts;
use crate::head::HeadReader;
use crate::limits::Limits;
use crate::memory_pool::MemoryPool;
use crate::namespace::Namespace;
use crate::state::Head;
use crate::versions::{LogFetcher, SectionBytes, make_upload_nonce};

/// An upload takes at most this fraction of the write timeout.
const UPLOAD_TIMEOUT_DIVISOR: u32 = 3;
/// Each upload takes a log entry, while the committer merges writes. So once half of the entries are in use, only writes of
/// this multiple of [`Limits::min_upload_bytes`] are uploaded.
const LONG_LOG_UPLOAD_FACTOR: usize = 4;

/// A stored log object with one write, which neither changes the schema nor depends on any row.
#[derive(Clone, Serialize, Deserialize)]
pub struct UploadedWrite {
    /// The committer sets its version and time.
    pub entry: LogEntry,
    /// The schema to which the rows are conformed, and whose text indexes the object has.
    schema: Schema,
}

impl UploadedWrite {
    /// Returns whether the successor of `head` may add the entry. Only an open job keeps the object from garbage collection.
    pub fn can_follow(&self, head: &Head) -> bool {
        head.find_job(get_epoch(self.entry.id)).is_some_and(|job| job.is_log_upload())
            && head.schema.as_ref() == Some(&self.schema)
    }
}

/// Returns the write of `operation` if it has at least `min_bytes`, and its log object does not depend on the stored rows.
pub fn find_bulk_write(operation: &Operation, min_bytes: usize) -> Option<&WriteRequest> {
    operation.get_write().filter(|write| {
        !write.upserts.is_empty()
            && !write.has_filter()
            && !write.depends_on_rows()
            && write.get_memory_bytes() >= min_bytes
    })
}

/// The object of one request. Dropping it deletes the object, unless that `may_be_committed`.
///
/// Garbage collection would find it too, but a node that was paused through a purge can store it after the last listing.
pub struct LogUpload {
    /// An [`Operation::Upload`].
    pub operation: Arc<Operation>,
    pub may_be_committed: bool,
    /// The query nodes fetch it before the swap.
    _index_section: Arc<SectionBytes>,
    key: String,
    cluster: Arc<Cluster>,
    store: Store,
}

impl Drop for LogUpload {
    fn drop(&mut self) {
        if self.may_be_committed {
            return;
        }
        let store = self.store.clone();
        let key = std::mem::take(&mut self.key);
        self.cluster.spawn(async move {
            store.get_environment().count_event_if(true, "discarded log upload");
            if let Err(error) = store.delete_own_upload(key).await {
                tracing::warn!(%error, "cannot delete an unreferenced log object");
            }
        });
    }
}

pub struct LogUploader {
    pub cluster: Arc<Cluster>,
    pub store: Store,
    pub head_reader: Arc<HeadReader>,
    pub log_fetcher: Arc<LogFetcher>,
    pub memory_pool: Arc<MemoryPool>,
    pub limits: Limits,
    pub upload_count: AtomicU64,
    /// Fewer than the compute threads, because swaps and queries must not queue behind a backlog of uploads.
    pub encoding_permits: Semaphore,
}

impl LogUploader {
    /// Returns `None` if the committer must get `operation` itself. It then also reports any error of the write.
    pub async fn upload_write(
        &self,
        namespace: &Arc<Namespace>,
        operation: &Arc<Operation>,
    ) -> Option<LogUpload> {
        let write_bytes = find_bulk_write(operation, self.limits.min_upload_bytes)?.get_memory_bytes();
        let timeout = self.limits.write_timeout / UPLOAD_TIMEOUT_DIVISOR;
        let upload = Box::pin(self.store_log_object(namespace, operation.clone(), write_bytes));
        let result = tokio::time::timeout(timeout, upload).await.ok()?;
        result.inspect_err(|error| tracing::debug!(%error, "cannot upload a log object")).ok()?
    }

    async fn store_log_object(
        &self,
        namespace: &Arc<Namespace>,
        operation: Arc<Operation>,
        write_bytes: usize,
    ) -> Result<Option<LogUpload>> {
        self.cluster.get_promotion_number()?;
        let _upload = namespace.track_upload();
        let head = self.head_reader.confirm_head(namespace).await?;
        head.features.check_writer_support(&namespace.name)?;
        let log_byte_limit = self.limits.get_log_byte_limit(&self.cluster);
        let has_spare_entry = head.log.len() * 2 < self.limits.max_log_entry_count
            || write_bytes / LONG_LOG_UPLOAD_FACTOR >= self.limits.min_upload_bytes;
        let Some(job) = head.find_newest_upload_job().filter(|_| has_spare_entry) else { return Ok(None) };
        // The caller has reserved the request.
        let byte_count = (WRITE_COPY_COUNT - 1) * write_bytes;
        let text_build_bytes =
            operation.get_write().map_or(0, |write| write.estimate_text_build_bytes(head.schema.as_ref()));
        let _memory = reserve_commit_memory(&self.memory_pool, byte_count, text_build_bytes).await?;
        let upload_number = self.upload_count.fetch_add(1, Ordering::Relaxed);
        let encoder = LogEncoder {
            name: namespace.name.clone(),
            id: make_artifact_id(
                job.id,
                make_upload_nonce(self.cluster.get_local_member().id, upload_number),
            ),
            duplicate_detector: Arc::clone(namespace.get_state()),
            log_byte_limit,
        };
        let encode_write = move || {
            let mut request = operation.get_write()?.clone();
            let schema = request
                .conform(head.schema.as_ref())
                .ok()
                .filter(|schema| head.schema.as_ref() == Some(schema))?;
            let write = AcceptedWrite { request, evaluation: Default::default() };
            let (entry, bytes) = encoder.encode_log(&head, &schema, &mut [write])?;
            Some((UploadedWrite { entry, schema }, bytes))
        };
        let permit = self.encoding_permits.acquire().await;
        let encoded = self.store.get_environment().compute(encode_write).await;
        drop(permit);
        let Some((write, bytes)) = encoded else { return Ok(None) };
        let LogEntry { id, index_length, .. } = write.entry;
        let upload = LogUpload {
            operation: Arc::new(Operation::Upload(write)),
            may_be_committed: false,
            _index_section: self.log_fetcher.recent_logs.insert_section(
                &namespace.name,
                id,
                &bytes,
                index_length,
            ),
            key: format_part_key(&namespace.name, id, 0),
            cluster: self.cluster.clone(),
            store: self.store.clone(),
        };
        Artifacts::new(&self.store, &namespace.name, Priority::Head).put(id, 0, bytes).await?;
        metrics::counter!("pagevec_log_uploads_total").increment(1);
        Ok(Some(upload))
    }
}
