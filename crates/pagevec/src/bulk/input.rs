//! Random access to an input file, wherever it is stored.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use pagevec_storage::{ObjectEntry, Priority, Store};
use tokio::runtime::Handle;

const PARALLEL_READ_COUNT: usize = 64;
/// The size of sequential reads from a bucket, which the store splits into parallel requests.
const REMOTE_BUFFER_BYTES: usize = 64 << 20;
const LOCAL_BUFFER_BYTES: usize = 64 << 10;

/// A file to import. It holds no descriptor, so an import may name any number of files.
#[derive(Clone)]
pub struct InputFile {
    /// The path or URL, as the user gave it.
    pub name: Arc<str>,
    pub size: u64,
    /// Changes when the content changes.
    pub revision: String,
    content: Content,
}

#[derive(Clone)]
enum Content {
    Local,
    Remote { store: Store, key: Arc<str>, runtime: Handle },
    Memory(Bytes),
}

impl InputFile {
    pub fn from_path(path: &str) -> anyhow::Result<Self> {
        let metadata = std::fs::metadata(path).with_context(|| format!("cannot open {path}"))?;
        ensure!(metadata.is_file(), "{path} is not a regular file");
        let modified_ns = metadata.modified()?.duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
        let revision = format!("{}@{modified_ns}", std::fs::canonicalize(path)?.display());
        Ok(Self { name: path.into(), size: metadata.len(), revision, content: Content::Local })
    }

    /// `store` is the root of the bucket at `bucket_url`.
    pub fn from_object(store: Store, bucket_url: &str, entry: &ObjectEntry) -> Self {
        let name = format!("{bucket_url}/{}", entry.key);
        let revision = format!("{name}@{:?}", entry.version);
        let content = Content::Remote { store, key: entry.key.as_str().into(), runtime: Handle::current() };
        Self { name: name.into(), size: entry.size, revision, content }
    }

    pub fn from_bytes(name: &str, bytes: Bytes) -> Self {
        Self {
            name: name.into(),
            size: bytes.len() as u64,
            revision: name.to_owned(),
            content: Content::Memory(bytes),
        }
    }

    /// Reads `ranges` and concatenates them. It blocks, so it must not run on an I/O thread.
    pub fn read_ranges(&self, ranges: &[Range<u64>]) -> io::Result<Bytes> {
        if let Some(range) = ranges.iter().find(|range| range.start > range.end || range.end > self.size) {
            let message = format!("bytes {range:?} are beyond the file's size of {} bytes", self.size);
            return Err(io::Error::new(io::ErrorKind::UnexpectedEof, message));
        }
        let pieces: Vec<Bytes> = match &self.content {
            Content::Memory(bytes) => {
                ranges.iter().map(|range| bytes.slice(range.start as usize..range.end as usize)).collect()
            }
            Content::Local => {
                let file = File::open(&*self.name)?;
                let read_range = |range: &Range<u64>| {
                    let mut buffer = vec![0; (range.end - range.start) as usize];
                    file.read_exact_at(&mut buffer, range.start).map(|()| buffer.into())
                };
                ranges.iter().map(read_range).collect::<io::Result<_>>()?
            }
            Content::Remote { store, key, runtime } => {
                let reads =
                    ranges.iter().map(|range| store.get_range(key, range.clone(), Priority::Background));
                let pieces = futures::stream::iter(reads).buffered(PARALLEL_READ_COUNT).try_collect();
                runtime.block_on(pieces).map_err(io::Error::other)?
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
