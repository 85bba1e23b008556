//! What the files of an export record about themselves, so that a missing or damaged one is detected.
//!
//! Each file has its own manifest in its Parquet footer: its name within the export, which states the number of
//! files, its row count, and a checksum. See `journal/input-validation.md`.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;

use anyhow::{Context, bail, ensure};
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FileMetaData, FooterTail, KeyValue};
use sha2::{Digest, Sha256};
use xxhash_rust::xxh3::Xxh3;

use super::input::InputFile;
use super::protocol::PARQUET_SCHEMA_KEY;

/// A tool that rewrites a file may copy its metadata, but it replaces the footer's `created_by`.
pub const CREATED_BY: &str = concat!("pagevec version ", env!("CARGO_PKG_VERSION"));
pub const INDEX_VERSION_KEY: &str = "pagevec.index_version";
pub const EXPORT_ID_KEY: &str = "pagevec.export_id";
pub const SNAPSHOT_DIGEST_KEY: &str = "pagevec.snapshot_digest";
/// Releases up to 0.3.0 recorded the name itself.
const SNAPSHOT_NAME_KEY: &str = "pagevec.snapshot";
pub const SINCE_VERSION_KEY: &str = "pagevec.since_version";
const FILE_NAME_KEY: &str = "pagevec.file_name";
const CHECKSUM_KEY: &str = "pagevec.checksum";
const CHECKSUM_PLACEHOLDER: &str = "????????????????????????????????";

/// The name of a file of a directory export, such as `docs-15-000002-of-000004.parquet`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ExportFileName {
    /// The namespace, the version and a hash of any selection. All exports of one name have the same rows in each file.
    pub export_name: String,
    /// Counts from 1.
    pub file_number: u32,
    pub file_count: u32,
}

impl ExportFileName {
    /// Parses the last component of `path`.
    pub fn parse_path(path: &str) -> Option<Self> {
        let (prefix, file_count) = path.rsplit('/').next()?.strip_suffix(".parquet")?.rsplit_once("-of-")?;
        let (export_name, file_number) = prefix.rsplit_once('-')?;
        let (file_number, file_count) = (file_number.parse().ok()?, file_count.parse().ok()?);
        let name = Self { export_name: export_name.to_owned(), file_number, file_count };
        path.ends_with(&name.to_string()).then_some(name)
    }
}

impl fmt::Display for ExportFileName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{:06}-of-{:06}.parquet", self.export_name, self.file_number, self.file_count)
    }
}

/// What a file records about the export that it comes from.
#[derive(Default)]
pub struct ExportOrigin {
    /// The original name of a file of a directory export.
    pub file_name: Option<ExportFileName>,
    /// Equal in the files of one export. `None` unless `pagevec export` is known to have written the file.
    pub identity: Option<String>,
    /// A file that another program has rewritten may still have this.
    index_version: Option<String>,
}

impl ExportOrigin {
    pub fn from_metadata(metadata: &FileMetaData, path: &str) -> Self {
        let (file_name, file_identity) = match FileManifest::from_metadata(metadata) {
            Some(manifest) => (manifest.file_name, Some(manifest.checksum)),
            None if find_metadata(metadata, PARQUET_SCHEMA_KEY).is_some() => {
                // Release 0.1.0 left the name of the Parquet library in the footer.
                let is_original =
                    metadata.created_by().is_some_and(|writer| writer.starts_with("parquet-rs "));
                (ExportFileName::parse_path(path), is_original.then(|| path.to_owned()))
            }
            None => (None, None),
        };
        Self {
            identity: file_name
                .as_ref()
                .map(|name| format!("{}/{}", name.export_name, name.file_count))
                .or(file_identity),
            file_name,
            index_version: find_metadata(metadata, INDEX_VERSION_KEY).map(str::to_owned),
        }
    }
}

/// Checks that the files, given by path and origin, are from at most one export. The union of two versions would
/// bring back the rows that were deleted between them.
pub fn check_single_export(files: &[(&str, &ExportOrigin)]) -> anyhow::Result<()> {
    let fields: [fn(&ExportOrigin) -> Option<&String>; 2] =
        [|origin| origin.identity.as_ref(), |origin| origin.index_version.as_ref()];
    for get_field in fields {
        let mut values = files.iter().filter_map(|(path, origin)| Some((path, get_field(origin)?)));
        if let Some((first, expected)) = values.next()
            && let Some((other, _)) = values.find(|(_, value)| *value != expected)
        {
            bail!("{first} and {other} belong to different exports; import one export at a time");
        }
    }
    Ok(())
}

/// Checks that `names`, which are from one export, are none or all of its files.
pub fn check_export_is_complete(names: &[&ExportFileName]) -> anyhow::Result<()> {
    let Some(&first) = names.first() else { return Ok(()) };
    let ExportFileName { file_count, .. } = first;
    let file_numbers: BTreeSet<u32> = names.iter().map(|name| name.file_number).collect();
    if let Some(file_number) = (1..=*file_count).find(|number| !file_numbers.contains(number)) {
        bail!(
            "the export is incomplete: it has {} of {file_count} files, and {} is missing; pass \
             --allow-partial-export to import only these files",
            file_numbers.len(),
            ExportFileName { file_number, ..first.clone() }
        );
    }
    Ok(())
}

pub fn find_metadata<'a>(metadata: &'a FileMetaData, key: &str) -> Option<&'a str> {
    metadata.key_value_metadata()?.iter().find(|entry| entry.key == key)?.value.as_deref()
}

/// Lets a resumed export recognize its snapshot. The name can describe a legal hold, which the recipient of the files
/// must not learn, so `key` is the export's `digest_key`. It is the export id for the files of earlier releases.
pub fn compute_snapshot_digest(key: impl std::fmt::Display, snapshot_name: &str) -> String {
    let digest = Sha256::digest(format!("{key} {snapshot_name}"));
    digest.iter().map(|byte| format!("{byte:02x}")).collect()
}

/// The manifest of one file.
pub struct FileManifest {
    /// `None` if the export is a single file.
    pub file_name: Option<ExportFileName>,
    pub row_count: i64,
    /// [`compute_snapshot_digest`] of the exported snapshot, if there is one and the file records it.
    pub snapshot_digest: Option<String>,
    /// The job that has written the file, if the file records it.
    pub export_id: Option<u64>,
    /// XXH3-128 in hexadecimal, of every byte of the file except these digits.
    checksum: String,
}

impl FileManifest {
    /// The footer entries of a new file. [`compute_checksum_patch`] completes them.
    pub fn create_entries(file_name: Option<&ExportFileName>) -> [KeyValue; 2] {
        [
            KeyValue::new(FILE_NAME_KEY.to_owned(), file_name.map(ToString::to_string).unwrap_or_default()),
            KeyValue::new(CHECKSUM_KEY.to_owned(), CHECKSUM_PLACEHOLDER.to_owned()),
        ]
    }

    /// Returns `None` for a file of release 0.1.0 or of another program.
    pub fn from_metadata(metadata: &FileMetaData) -> Option<Self> {
        metadata.created_by().filter(|writer| writer.starts_with("pagevec "))?;
        let export_id = find_metadata(metadata, EXPORT_ID_KEY).and_then(|digits| digits.parse().ok());
        let digest_name =
            || Some(compute_snapshot_digest(export_id?, find_metadata(metadata, SNAPSHOT_NAME_KEY)?));
        Some(Self {
            file_name: find_metadata(metadata, FILE_NAME_KEY).and_then(ExportFileName::parse_path),
            row_count: metadata.num_rows(),
            snapshot_digest: find_metadata(metadata, SNAPSHOT_DIGEST_KEY)
                .map(str::to_owned)
                .or_else(digest_name),
            export_id,
            checksum: find_metadata(metadata, CHECKSUM_KEY)?.to_owned(),
        })
    }

    /// Reads the whole file, and blocks.
    pub fn verify_checksum(&self, file: &InputFile) -> anyhow::Result<()> {
        let first_outcome = compute_checksum(&file.clone().skip_confirmation(), &self.checksum);
        if first_outcome.is_ok_and(|(_, actual)| actual == self.checksum) {
            return Ok(());
        }
        // The download may have been damaged, and not the file.
        let (_, actual) = compute_checksum(file, &self.checksum)?;
        ensure!(
            actual == self.checksum,
            "the file is damaged: its checksum is {actual}, but it was exported with {}",
            self.checksum
        );
        Ok(())
    }
}

/// Returns the offset of the placeholder in a newly written file, and the checksum to write there. It blocks.
pub fn compute_checksum_patch(file: &InputFile) -> anyhow::Result<(u64, String)> {
    compute_checksum(file, CHECKSUM_PLACEHOLDER)
}

/// Returns the offset of `stored_checksum` in the file, and the checksum of all other bytes.
fn compute_checksum(file: &InputFile, stored_checksum: &str) -> anyhow::Result<(u64, String)> {
    let footer_end = file.size.saturating_sub(FOOTER_SIZE as u64);
    let tail = FooterTail::try_from(&file.read_range(footer_end..file.size)?[..])?;
    let footer_start = footer_end.saturating_sub(tail.metadata_length() as u64);
    let index =
        memchr::memmem::rfind(&file.read_range(footer_start..footer_end)?, stored_checksum.as_bytes());
    let offset = footer_start + index.context("the footer has no checksum")? as u64;
    let (mut hasher, buffer_bytes) = (Xxh3::new(), file.get_buffer_bytes());
    for Range { start, end } in [0..offset, offset + stored_checksum.len() as u64..file.size] {
        for start in (start..end).step_by(buffer_bytes) {
            hasher.update(&file.read_range(start..end.min(start + buffer_bytes as u64))?);
        }
    }
    Ok((offset, format!("{:032x}", hasher.digest128())))
}
