//! Passes log lines to stderr through one thread, so that a reader that stops reading blocks no I/O thread.

use std::io::{self, ErrorKind, Write};
use std::time::{Duration, Instant};

use pagevec_node::AUDIT_LOG_TARGET;
use parking_lot::{Condvar, Mutex, MutexGuard};
use tracing::Metadata;
use tracing_subscriber::fmt::MakeWriter;

/// A thread waits for its line until the oldest unwritten one has this age. So a process that is killed loses no line
/// unless stderr is slow.
const INLINE_TIMEOUT: Duration = Duration::from_millis(50);
/// stderr counts as blocked once the oldest unwritten line has this age.
const BLOCKING_TIMEOUT: Duration = Duration::from_secs(2);
/// Further lines are dropped, except for audit lines, whose requests are refused instead.
const MAX_QUEUED_BYTES: usize = 8 << 20;
/// The wait before the next write to a full disk, or to a full stream that does not block.
const FULL_STREAM_DELAY: Duration = Duration::from_millis(10);

struct Queue {
    bytes: Vec<u8>,
    /// The arrival time of the first line of `bytes`.
    queued_time: Option<Instant>,
    /// The same for the batch that is being written.
    writing_time: Option<Instant>,
    written_batch_count: u64,
    dropped_line_count: u64,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    bytes: Vec::new(),
    queued_time: None,
    writing_time: None,
    written_batch_count: 0,
    dropped_line_count: 0,
});
static LINE_QUEUED: Condvar = Condvar::new();
static BATCH_WRITTEN: Condvar = Condvar::new();

/// The writer of the log subscriber, which passes each line in one call.
#[derive(Clone, Copy)]
pub struct LogOutput {
    may_drop_lines: bool,
}

impl LogOutput {
    pub fn start_writer() -> io::Result<Self> {
        std::thread::Builder::new().name("pagevec-log".into()).spawn(write_batches)?;
        Ok(Self { may_drop_lines: true })
    }
}

impl MakeWriter<'_> for LogOutput {
    type Writer = Self;

    fn make_writer(&self) -> Self {
        *self
    }

    fn make_writer_for(&self, metadata: &Metadata<'_>) -> Self {
        Self { may_drop_lines: !metadata.target().starts_with(AUDIT_LOG_TARGET) }
    }
}

impl Write for LogOutput {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = QUEUE.lock();
        if self.may_drop_lines && queue.bytes.len() > MAX_QUEUED_BYTES {
            queue.dropped_line_count += 1;
            return Ok(line.len());
        }
        queue.bytes.extend_from_slice(line);
        queue.queued_time.get_or_insert_with(Instant::now);
        LINE_QUEUED.notify_one();
        wait_for_batches(queue, INLINE_TIMEOUT);
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Returns whether the present lines of `queue` are written before an unwritten one has waited for `timeout`.
fn wait_for_batches(mut queue: MutexGuard<'_, Queue>, timeout: Duration) -> bool {
    let batch_count = [queue.writing_time, queue.queued_time].iter().flatten().count();
    let required_count = queue.written_batch_count + batch_count as u64;
    while queue.written_batch_count < required_count {
        let oldest_time = queue.writing_time.or(queue.queued_time).expect("a batch is unwritten");
        if oldest_time.elapsed() >= timeout {
            return false;
        }
        BATCH_WRITTEN.wait_until(&mut queue, oldest_time + timeout);
    }
    true
}

/// Writes and removes a prefix of `bytes`, which is all of them unless it fails.
pub fn drain_bytes(output: &mut impl Write, bytes: &mut &[u8]) -> io::Result<()> {
    while !bytes.is_empty() {
        match output.write(bytes) {
            Ok(0) => return Err(ErrorKind::WriteZero.into()),
            Ok(byte_count) => *bytes = &bytes[byte_count..],
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            Err(error) if error.kind() == ErrorKind::WouldBlock => std::thread::sleep(FULL_STREAM_DELAY),
            Err(error) => return Err(error),
        }
    }
    Ok(())
}

/// Blocks while stderr is full. Any other error means that it is closed, which discards the lines.
fn write_to_stderr(mut bytes: &[u8]) {
    let is_full = |error: io::Error| {
        matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge)
    };
    loop {
        let result = drain_bytes(&mut io::stderr().lock(), &mut bytes);
        if !result.is_err_and(is_full) {
            return;
        }
        std::thread::sleep(FULL_STREAM_DELAY);
    }
}

fn write_batches() {
    loop {
        let mut queue = QUEUE.lock();
        LINE_QUEUED.wait_while(&mut queue, |queue| queue.queued_time.is_none());
        queue.writing_time = queue.queued_time.take();
        let bytes = std::mem::take(&mut queue.bytes);
        MutexGuard::unlocked(&mut queue, || write_to_stderr(&bytes));
        queue.writing_time = None;
        queue.written_batch_count += 1;
        let dropped_line_count = std::mem::take(&mut queue.dropped_line_count);
        drop(queue);
        BATCH_WRITTEN.notify_all();
        if dropped_line_count > 0 {
            tracing::warn!(dropped_line_count, "stderr was blocked, so log lines were dropped");
        }
    }
}

/// Blocks until the lines so far are written. Returns false if stderr is blocked.
pub fn flush_log_lines() -> bool {
    wait_for_batches(QUEUE.lock(), BLOCKING_TIMEOUT)
}

/// Like [`flush_log_lines`], but blocks no I/O thread.
pub async fn wait_for_log_lines() -> bool {
    let is_written = wait_for_batches(QUEUE.lock(), Duration::ZERO);
    is_written || tokio::task::spawn_blocking(flush_log_lines).await.unwrap_or(false)
}
