//! The queue of audit records. One thread writes them in batches, so that a slow file blocks no I/O thread.

use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use super::destination::Destination;
use crate::http::{ApiError, Code};
use crate::log_output::wait_for_log_lines;

/// The time that a response waits for its record. The log is unavailable while it has an older unwritten one.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// New requests wait while more are queued. Requests in progress add theirs regardless.
const MAX_QUEUED_BYTES: usize = 32 << 20;
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The contents of a record. Each level includes the previous one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum AuditLevel {
    /// The key, the namespace, the status, the version and the number of rows
    Metadata,
    /// Also the body of each query
    Request,
    /// Also the returned ids and counts
    RequestResponse,
}

#[derive(Default)]
struct Batch {
    bytes: Vec<u8>,
    waiters: Vec<oneshot::Sender<()>>,
}

#[derive(Default)]
struct Queue {
    batch: Batch,
    /// The arrival time of the first record of `batch`.
    queued_time: Option<Instant>,
    /// The same for the batch that is being written.
    writing_time: Option<Instant>,
}

/// Appends JSON Lines to a file or to stderr.
pub struct AuditLog {
    pub(super) level: AuditLevel,
    has_file: bool,
    queue: Mutex<Queue>,
    has_records: Condvar,
    should_reopen: AtomicBool,
}

impl AuditLog {
    /// Opens `path`, or uses stderr without one, and starts the writer.
    pub fn open(level: AuditLevel, path: Option<PathBuf>) -> anyhow::Result<Arc<Self>> {
        let destination = Destination::open(path.clone())
            .with_context(|| format!("cannot open {}", path.clone().unwrap_or_default().display()))?;
        let log = Arc::new(Self {
            level,
            has_file: path.is_some(),
            queue: Mutex::default(),
            has_records: Condvar::new(),
            should_reopen: AtomicBool::new(false),
        });
        let writer = log.clone();
        std::thread::Builder::new()
            .name("pagevec-audit".into())
            .spawn(move || writer.write_batches(destination))?;
        Ok(log)
    }

    /// Has the file opened again before the next write, as after its rotation.
    pub fn request_reopening(&self) {
        self.should_reopen.store(true, Ordering::Relaxed);
    }

    /// Fails while records are not written, or not as fast as they arrive.
    pub fn check_availability(&self) -> Result<(), ApiError> {
        let queue = self.queue.lock();
        match queue.writing_time.or(queue.queued_time) {
            Some(time) if time.elapsed() >= WRITE_TIMEOUT => Err(create_unavailable_error()),
            _ => Ok(()),
        }
    }

    pub(super) fn is_queue_full(&self) -> bool {
        self.queue.lock().batch.bytes.len() > MAX_QUEUED_BYTES
    }

    /// Like [`Self::check_availability`], but first waits for the write of a full queue.
    pub(super) async fn wait_for_capacity(&self) -> Result<(), ApiError> {
        self.check_availability()?;
        if self.is_queue_full() { self.flush_records().await } else { Ok(()) }
    }

    /// Waits up to `WRITE_TIMEOUT` for the write of the queued records.
    pub async fn flush_records(&self) -> Result<(), ApiError> {
        self.append_line(b"").await
    }

    /// Succeeds once the file has `line`, or else stderr. It stays queued for the file either way.
    pub(super) async fn append_with_fallback(&self, line: Vec<u8>) -> Result<(), ApiError> {
        let result = self.append_line(&line).await;
        if result.is_ok() || !self.has_file {
            return result;
        }
        let write = tokio::task::spawn_blocking(move || std::io::stderr().write_all(&line));
        match tokio::time::timeout(WRITE_TIMEOUT, write).await {
            Ok(Ok(Ok(()))) => Ok(()),
            _ => result,
        }
    }

    /// Queues `line` at once. The result can be awaited for the write, and fails after `WRITE_TIMEOUT`.
    pub(super) fn append_line(&self, line: &[u8]) -> impl Future<Output = Result<(), ApiError>> + use<> {
        let (sender, receiver) = oneshot::channel();
        let mut queue = self.queue.lock();
        queue.batch.bytes.extend_from_slice(line);
        queue.batch.waiters.push(sender);
        queue.queued_time.get_or_insert_with(Instant::now);
        drop(queue);
        self.has_records.notify_one();
        async move {
            let result = tokio::time::timeout(WRITE_TIMEOUT, receiver).await;
            result.ok().and_then(Result::ok).ok_or_else(create_unavailable_error)
        }
    }

    fn take_batch(&self) -> Batch {
        let mut queue = self.queue.lock();
        queue.writing_time = None;
        self.has_records.wait_while(&mut queue, |queue| queue.queued_time.is_none());
        queue.writing_time = queue.queued_time.take();
        std::mem::take(&mut queue.batch)
    }

    /// Repeats a failed write until it succeeds, so no queued record is lost while the process runs.
    fn write_batches(&self, mut destination: Destination) {
        loop {
            let Batch { bytes, waiters } = self.take_batch();
            let mut remaining_lines = bytes.as_slice();
            let mut has_failed = false;
            while !remaining_lines.is_empty() {
                if self.should_reopen.swap(false, Ordering::Relaxed) {
                    destination.close_file();
                }
                if let Err(error) = destination.write_lines(&mut remaining_lines) {
                    if !std::mem::replace(&mut has_failed, true) {
                        tracing::error!(%error, "cannot write the audit log");
                    }
                    std::thread::sleep(RETRY_DELAY);
                }
            }
            waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
        }
    }
}

/// Like [`AuditLog::flush_records`], for the audit lines of a node without an audit level.
pub(super) async fn flush_audit_lines() -> Result<(), ApiError> {
    wait_for_log_lines().await.then_some(()).ok_or_else(create_unavailable_error)
}

fn create_unavailable_error() -> ApiError {
    ApiError::new(Code::AuditUnavailable, "this node cannot write its audit log, or not fast enough")
}
