//! Random access to an input file, wherever it is stored.

use std::fs::{File, Metadata};
use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use pagevec_storage::ObjectEntry;
use tokio::runtime::Handle;

use super::bucket::{Bucket, MAX_RANGE_BYTES, find_object};

const PARALLEL_READ_COUNT: usize = 64;
/// The size of sequential reads from a bucket, which the store splits into parallel requests.
const REMOTE_BUFFER_BYTES: usize = 64 << 20;
const LOCAL_BUFFER_BYTES: usize = 64 << 10;
pub const CHANGED_FILE_MESSAGE: &str = "the file was changed or replaced while it was being read";

/// A file to import. It holds no descriptor, so an import may name any number of files.
#[derive(Clone)]
pub struct InputFile {
    /// The path or URL, as the user gave it.
    pub name: Arc<str>,
    pub size: u64,
    /// Changes when the content changes.
    pub revision: String,
    content: Content,
    /// The decoders of some formats keep only the text of a read error, so its kind is recorded here.
    has_failed_read: Arc<AtomicBool>,
}

#[derive(Clone)]
enum Content {
    Local(ChangeStamp),
    Remote { bucket: Bucket, entry: Arc<ObjectEntry>, confirms_reads: bool, runtime: Handle },
    Memory(Bytes),
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct ChangeStamp {
    /// The size and the modification time, which are part of the resume key.
    revision: (u64, i64, i64),
    /// No program can preserve it, but a change of the permissions also sets it.
    status_time: (i64, i64),
}

fn get_change_stamp(metadata: &Metadata) -> ChangeStamp {
    ChangeStamp {
        revision: (metadata.len(), metadata.mtime(), metadata.mtime_nsec()),
        status_time: (metadata.ctime(), metadata.ctime_nsec()),
    }
}

impl InputFile {
    pub fn from_path(path: &str) -> anyhow::Result<Self> {
        let metadata = std::fs::metadata(path).with_context(|| format!("cannot open {path}"))?;
        ensure!(metadata.is_file(), "{path} is not a regular file");
        let modified_ns = metadata.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        let revision = format!("{}@{modified_ns}", std::fs::canonicalize(path)?.display());
        let content = Content::Local(get_change_stamp(&metadata));
        Ok(Self {
            name: path.into(),
            size: metadata.len(),
            revision,
            content,
            has_failed_read: Arc::default(),
        })
    }

    pub fn from_object(bucket: &Bucket, entry: &ObjectEntry) -> Self {
        let name = format!("{}/{}", bucket.url, entry.key);
        let revision = format!("{name}@{:?}", entry.version);
        let content = Content::Remote {
            bucket: bucket.clone(),
            entry: Arc::new(entry.clone()),
            confirms_reads: true,
            runtime: Handle::current(),
        };
        Self { name: name.into(), size: entry.size, revision, content, has_failed_read: Arc::default() }
    }

    pub fn from_bytes(name: &str, bytes: Bytes) -> Self {
        Self {
            name: name.into(),
            size: bytes.len() as u64,
            revision: name.to_owned(),
            content: Content::Memory(bytes),
            has_failed_read: Arc::default(),
        }
    }

    /// Returns whether another content can have had the same size and `revision`, as after `cp -p` or `tar`.
    pub fn may_have_preserved_time(&self) -> bool {
        matches!(self.content, Content::Local(ChangeStamp { revision: (_, seconds, nanoseconds), status_time })
            if status_time != (seconds, nanoseconds))
    }

    pub fn has_extension(&self) -> bool {
        std::path::Path::new(&*self.name).extension().is_some()
    }

    /// Returns whether the file is empty and has no extension, like `DONE` or `placeholder`.
    pub fn may_be_marker(&self) -> bool {
        self.size == 0 && !self.has_extension()
    }

    /// Returns the file with reads that can be damaged in transit, for a caller that verifies a checksum.
    pub fn skip_confirmation(mut self) -> Self {
        if let Content::Remote { confirms_reads, .. } = &mut self.content {
            *confirms_reads = false;
        }
        self
    }

    /// Returns whether all reads so far were of the version that was opened.
    pub async fn has_consistent_reads(&self) -> anyhow::Result<bool> {
        match &self.content {
            Content::Remote { bucket, entry, .. } => {
                Ok(find_object(&bucket.store, &entry.key).await?.as_ref() == Some(entry))
            }
            // Each read of a local file makes the check.
            Content::Local(_) | Content::Memory(_) => Ok(true),
        }
    }

    /// Whether the disk or the store has failed a read, so that an error need not be due to the content.
    pub fn has_failed_read(&self) -> bool {
        self.has_failed_read.load(Ordering::Relaxed)
    }

    /// Reads `ranges` and concatenates them. It blocks, so it must not run on an I/O thread.
    pub fn read_ranges(&self, ranges: &[Range<u64>]) -> io::Result<Bytes> {
        if let Some(range) = ranges.iter().find(|range| range.start > range.end || range.end > self.size) {
            let message = format!("bytes {range:?} are beyond the file's size of {} bytes", self.size);
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        let record_failure = |_: &io::Error| self.has_failed_read.store(true, Ordering::Relaxed);
        let pieces: Vec<Bytes> = match &self.content {
            Content::Memory(bytes) => {
                ranges.iter().map(|range| bytes.slice(range.start as usize..range.end as usize)).collect()
            }
            Content::Local(stamp) => {
                let file = File::open(&*self.name).inspect_err(record_failure)?;
                let read_range = |range: &Range<u64>| {
                    let mut buffer = vec![0; (range.end - range.start) as usize];
                    file.read_exact_at(&mut buffer, range.start).map(|()| buffer.into())
                };
                let pieces = ranges.iter().map(read_range).collect::<io::Result<_>>();
                let current = get_change_stamp(&file.metadata().inspect_err(record_failure)?);
                if current != *stamp {
                    // With an equal resume key, a repeated command can compare the stored parts and keep them.
                    self.has_failed_read.fetch_or(current.revision == stamp.revision, Ordering::Relaxed);
                    return Err(io::Error::other(CHANGED_FILE_MESSAGE));
                }
                pieces.inspect_err(record_failure)?
            }
            Content::Remote { bucket, entry, confirms_reads, runtime } => {
                let ranges = ranges.iter().flat_map(|range| {
                    let starts = range.clone().step_by(MAX_RANGE_BYTES as usize);
                    starts.map(|start| start..range.end.min(start + MAX_RANGE_BYTES))
                });
                let reads = ranges.map(async |range| match confirms_reads {
                    true => bucket.read_confirmed_range(&entry.key, range).await,
                    false => bucket.download_range(&entry.key, range).await,
                });
                let pieces = futures::stream::iter(reads).buffered(PARALLEL_READ_COUNT).try_collect();
                runtime.block_on(pieces).map_err(io::Error::other).inspect_err(record_failure)?
            }
        };
        Ok(<[Bytes; 1]>::try_from(pieces).map_or_else(|pieces| pieces.concat().into(), |[piece]| piece))
    }

    pub fn read_range(&self, range: Range<u64>) -> io::Result<Bytes> {
        self.read_ranges(&[range])
    }

    /// The size of reads that makes a sequential scan efficient.
    pub fn get_buffer_bytes(&self) -> usize {
        if matches!(self.content, Content::Remote { .. }) { REMOTE_BUFFER_BYTES } else { LOCAL_BUFFER_BYTES }
    }

    /// Returns a blocking reader of the whole file.
    pub fn create_reader(&self) -> BufReader<InputReader> {
        let buffer_bytes = self.size.clamp(1, self.get_buffer_bytes() as u64) as usize;
        BufReader::with_capacity(buffer_bytes, InputReader { file: self.clone(), offset: 0 })
    }
}

/// A position in an [`InputFile`].
pub struct InputReader {
    file: InputFile,
    pub offset: u64,
}

impl Read for InputReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let start = self.offset.min(self.file.size);
        let bytes = self.file.read_range(start..self.file.size.min(start + buffer.len() as u64))?;
        buffer[..bytes.len()].copy_from_slice(&bytes);
        self.offset += bytes.len() as u64;
        Ok(bytes.len())
    }
}
