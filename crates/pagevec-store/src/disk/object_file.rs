//! The format of an object file: content, JSON metadata, then a footer of three little-endian `u64`s
//! (metadata length, metadata checksum, magic number with the format version).

use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::Path;

use anyhow::{Context, ensure};
use bytes::{Buf, BufMut};
use serde::{Deserialize, Serialize};
use tempfile::{NamedTempFile, TempPath};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::codec::ContentDigest;
use crate::error::{ErrorCode, Result};

const MAGIC: u64 = u64::from_le_bytes(*b"pvstore1");
const FOOTER_BYTES: usize = 24;
const TEMPORARY_FILE_PREFIX: &str = ".pagevec-store-";

pub(super) fn create_temporary_file(directory: &Path) -> io::Result<NamedTempFile> {
    NamedTempFile::with_prefix_in(TEMPORARY_FILE_PREFIX, directory)
}

/// Removes what a killed store has left of [`create_temporary_file`]. Any other file belongs to the user.
pub(super) fn remove_temporary_files(directory: &Path) -> io::Result<()> {
    for entry in std::fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(|name| name.starts_with(TEMPORARY_FILE_PREFIX)) {
            std::fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Metadata {
    pub key: String,
    pub size: u64,
    /// A quoted hash of the content. As on S3, rewriting the same bytes gives the same ETag.
    pub etag: String,
    pub modified_unix_ms: i64,
    /// The file holds a codec's output. `size` and `etag` still describe the content.
    #[serde(default)]
    pub is_encoded: bool,
}

impl Metadata {
    pub(super) fn read(path: &Path) -> anyhow::Result<Self> {
        let file = File::open(path)?;
        let footer_offset =
            file.metadata()?.len().checked_sub(FOOTER_BYTES as u64).context("the footer is missing")?;
        let mut footer = [0; FOOTER_BYTES];
        file.read_exact_at(&mut footer, footer_offset)?;
        let mut fields = &footer[..];
        let (length, checksum, magic) = (fields.get_u64_le(), fields.get_u64_le(), fields.get_u64_le());
        ensure!(magic == MAGIC, "magic number is {magic:#x}, expected {MAGIC:#x}");
        let offset = footer_offset.checked_sub(length).context("the metadata length exceeds the file")?;
        let mut encoded = vec![0; length as usize];
        file.read_exact_at(&mut encoded, offset)?;
        ensure!(xxh3_64(&encoded) == checksum, "metadata checksum mismatch");
        Ok(serde_json::from_slice(&encoded)?)
    }

    /// Returns true if the `If-Match` or `If-None-Match` value `etags` names this version.
    pub(crate) fn matches_etags(&self, etags: &str) -> bool {
        let current = self.etag.trim_matches('"');
        etags == "*" || etags.split(',').any(|etag| etag.trim().trim_matches('"') == current)
    }

    pub(crate) fn check_if_match(&self, etags: &str) -> Result<()> {
        if self.matches_etags(etags) {
            return Ok(());
        }
        let message = format!("key {} has ETag {}, expected {etags}", self.key, self.etag);
        Err(ErrorCode::PreconditionFailed.with_message(message))
    }
}

/// Content that is being received. Dropping it removes the file.
pub(crate) struct StagingFile {
    file: NamedTempFile,
    hasher: Box<Xxh3Default>,
    size: u64,
    /// Set if the appended bytes are the encoding of the content.
    pub content_digest: Option<ContentDigest>,
}

/// A complete object file that is not yet visible. Dropping it removes the file.
pub(crate) struct StagedObject {
    pub(super) file: NamedTempFile,
    pub metadata: Metadata,
}

impl StagingFile {
    pub(super) fn create(directory: &Path) -> io::Result<Self> {
        Ok(Self {
            file: create_temporary_file(directory)?,
            hasher: Box::default(),
            size: 0,
            content_digest: None,
        })
    }

    pub(crate) fn get_size(&self) -> u64 {
        self.content_digest.map_or(self.size, |digest| digest.size)
    }

    pub(crate) fn compute_etag(&self) -> String {
        format!("\"{:016x}\"", self.content_digest.map_or_else(|| self.hasher.digest(), |digest| digest.hash))
    }

    pub(crate) fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hasher.update(bytes);
        self.size += bytes.len() as u64;
        self.file.write_all(bytes)
    }

    /// Appends a multipart part inside the kernel. The object's ETag covers `etag` instead of the content.
    pub(crate) fn append_part(&mut self, path: &Path, etag: &str) -> io::Result<()> {
        self.hasher.update(etag.as_bytes());
        self.size += io::copy(&mut File::open(path)?, self.file.as_file_mut())?;
        Ok(())
    }

    /// Closes the file and keeps it until the returned path is dropped.
    pub(crate) fn into_path(self) -> TempPath {
        self.file.into_temp_path()
    }

    pub(super) fn append_metadata(mut self, key: String) -> io::Result<StagedObject> {
        let modified_unix_ms = chrono::Utc::now().timestamp_millis();
        let metadata = Metadata {
            key,
            size: self.get_size(),
            etag: self.compute_etag(),
            modified_unix_ms,
            is_encoded: self.content_digest.is_some(),
        };
        let mut trailer = serde_json::to_vec(&metadata)?;
        for field in [trailer.len() as u64, xxh3_64(&trailer), MAGIC] {
            trailer.put_u64_le(field);
        }
        self.file.write_all(&trailer)?;
        Ok(StagedObject { file: self.file, metadata })
    }
}
