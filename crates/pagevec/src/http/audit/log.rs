//! The destination of audit records. One thread writes them in batches, so that a slow file blocks no I/O thread.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::Context;
use parking_lot::{Condvar, Mutex};
use tokio::sync::oneshot;

use crate::http::{ApiError, Code};

/// The time that a response waits for its record. The log is unavailable while it has an older unwritten one.
const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
/// The log is unavailable while more wait. Requests in progress add theirs regardless.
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
    path: Option<PathBuf>,
    queue: Mutex<Queue>,
    has_records: Condvar,
    should_reopen: AtomicBool,
}

fn open_file(path: &Path) -> io::Result<File> {
    OpenOptions::new().append(true).create(true).mode(0o600).open(path)
}

/// Writes and removes a prefix of `bytes`, which is all of them unless it fails.
fn drain_bytes(output: &mut impl Write, bytes: &mut &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match output.write(bytes)? {
            0 => return Err(io::ErrorKind::WriteZero.into()),
            byte_count => *bytes = &bytes[byte_count..],
        }
    }
    Ok(())
}

impl AuditLog {
    /// Opens `path`, or uses stderr without one, and starts the writer.
    pub fn open(level: AuditLevel, path: Option<PathBuf>) -> anyhow::Result<Arc<Self>> {
        let open_path = |path| open_file(path).with_context(|| format!("cannot open {}", path.display()));
        let file = path.as_deref().map(open_path).transpose()?;
        let log = Arc::new(Self {
            level,
            path,
            queue: Mutex::default(),
            has_records: Condvar::new(),
            should_reopen: AtomicBool::new(false),
        });
        let writer = log.clone();
        std::thread::Builder::new().name("pagevec-audit".into()).spawn(move || writer.write_batches(file))?;
        Ok(log)
    }

    /// Has the file opened again before the next write, as after its rotation.
    pub fn request_reopening(&self) {
        self.should_reopen.store(true, Ordering::Relaxed);
    }

    /// Fails while records are not written, or not as fast as they arrive.
    pub fn check_availability(&self) -> Result<(), ApiError> {
        let queue = self.queue.lock();
        let is_late =
            queue.writing_time.or(queue.queued_time).is_some_and(|time| time.elapsed() >= WRITE_TIMEOUT);
        if is_late || queue.batch.bytes.len() > MAX_QUEUED_BYTES {
            return Err(create_unavailable_error());
        }
        Ok(())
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
    fn write_batches(&self, mut file: Option<File>) {
        loop {
            let Batch { bytes, waiters } = self.take_batch();
            let mut remaining_bytes = bytes.as_slice();
            let mut has_failed = false;
            while let Err(error) = self.write_bytes(&mut file, &mut remaining_bytes) {
                if !std::mem::replace(&mut has_failed, true) {
                    tracing::error!(%error, "cannot write the audit log");
                }
                std::thread::sleep(RETRY_DELAY);
            }
            waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
        }
    }

    fn write_bytes(&self, file: &mut Option<File>, bytes: &mut &[u8]) -> io::Result<()> {
        let Some(path) = &self.path else { return drain_bytes(&mut io::stderr().lock(), bytes) };
        if self.should_reopen.swap(false, Ordering::Relaxed) {
            *file = None;
        }
        let file = match file {
            Some(file) => file,
            None => file.insert(open_file(path)?),
        };
        drain_bytes(file, bytes)
    }
}

fn create_unavailable_error() -> ApiError {
    ApiError::new(Code::AuditUnavailable, "this node cannot write its audit log, or not fast enough")
}
