//! Presents an [`IndexHeader`](crate::IndexHeader) to tantivy as files.
//!
//! All queries share one open index, but each has loaded its own ranges of the body. tantivy passes no context to a
//! read, so a query lends those ranges to its thread while it opens the postings of a term.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use tantivy::directory::error::{DeleteError, OpenReadError, OpenWriteError};
use tantivy::directory::{FileHandle, OwnedBytes, RamDirectory, WatchCallback, WatchHandle, WritePtr};
use tantivy::{Directory, HasLen};

use crate::index_writer::StoredFile;

pub(crate) struct BodySlice {
    pub range: Range<usize>,
    pub bytes: OwnedBytes,
}

thread_local! {
    static BODY_SLICES: RefCell<Vec<BodySlice>> = const { RefCell::new(Vec::new()) };
}

/// Calls `read`, which may read exactly the ranges of `slices` from the body.
pub(crate) fn read_with_slices<T>(slices: Vec<BodySlice>, read: impl FnOnce() -> T) -> T {
    BODY_SLICES.set(slices);
    let result = read();
    BODY_SLICES.take();
    result
}

#[derive(Debug)]
struct HeaderFile {
    bytes: OwnedBytes,
    body_offset: usize,
    body_range: Range<usize>,
}

impl HasLen for HeaderFile {
    fn len(&self) -> usize {
        self.bytes.len() + self.body_range.len()
    }
}

impl FileHandle for HeaderFile {
    fn read_bytes(&self, range: Range<usize>) -> io::Result<OwnedBytes> {
        let body_length = self.body_range.len();
        if range.end <= self.body_offset {
            return Ok(self.bytes.slice(range));
        }
        if range.start >= self.body_offset + body_length {
            return Ok(self.bytes.slice(range.start - body_length..range.end - body_length));
        }
        let start = (self.body_range.start + range.start).checked_sub(self.body_offset);
        let is_requested =
            |slice: &&BodySlice| Some(slice.range.start) == start && slice.range.len() == range.len();
        BODY_SLICES
            .with_borrow(|slices| slices.iter().find(is_requested).map(|slice| slice.bytes.clone()))
            .ok_or_else(|| io::Error::other(format!("bytes {range:?} of an index file are not loaded")))
    }
}

#[derive(Clone, Debug)]
pub(crate) struct HeaderDirectory {
    /// By extension.
    segment_files: BTreeMap<String, Arc<HeaderFile>>,
    /// Holds the metadata that tantivy creates for an index.
    metadata: RamDirectory,
}

impl HeaderDirectory {
    pub fn new(files: BTreeMap<String, StoredFile>) -> Self {
        let files = files.into_iter().map(|(extension, StoredFile { bytes, body_offset, body_range })| {
            (extension, Arc::new(HeaderFile { bytes: OwnedBytes::new(bytes), body_offset, body_range }))
        });
        Self { segment_files: files.collect(), metadata: RamDirectory::create() }
    }
}

impl Directory for HeaderDirectory {
    fn get_file_handle(&self, path: &Path) -> Result<Arc<dyn FileHandle>, OpenReadError> {
        match path.extension().and_then(|extension| self.segment_files.get(extension.to_str()?)) {
            Some(file) => Ok(file.clone()),
            None => self.metadata.get_file_handle(path),
        }
    }

    fn delete(&self, path: &Path) -> Result<(), DeleteError> {
        self.metadata.delete(path)
    }

    fn exists(&self, path: &Path) -> Result<bool, OpenReadError> {
        self.metadata.exists(path)
    }

    fn open_write(&self, path: &Path) -> Result<WritePtr, OpenWriteError> {
        self.metadata.open_write(path)
    }

    fn atomic_read(&self, path: &Path) -> Result<Vec<u8>, OpenReadError> {
        self.metadata.atomic_read(path)
    }

    fn atomic_write(&self, path: &Path, data: &[u8]) -> io::Result<()> {
        self.metadata.atomic_write(path, data)
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.metadata.sync_directory()
    }

    fn watch(&self, callback: WatchCallback) -> tantivy::Result<WatchHandle> {
        self.metadata.watch(callback)
    }
}
