//! The catalog, which is the only mutable file of a backup, and the index that it names.
//!
//! The names of fields and files are the stored format: see `docs/internals/format.md`.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, ensure};
use pagevec_node::{BackupSnapshot, BackupStatus, VersionMetadata};
use pagevec_storage::{ObjectVersion, seal, unseal};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use super::packs::Pack;
use crate::bulk::export::OutputDirectory;
use crate::bulk::protocol::WireSchema;

const CATALOG_NAME: &str = "catalog";
const BACKUP_FORMAT: u32 = 1;

/// The positions of rows, by the name of their pack.
pub type RowSet = BTreeMap<String, RoaringBitmap>;
/// The namespaces of one backup, by name.
pub type BackupIndex = BTreeMap<String, NamespaceRecord>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamespaceRecord {
    /// See [`pagevec_node::BackupStatus::origin_time_ms`].
    pub origin_time_ms: u64,
    /// See [`BackupStatus::skipped_versions`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped_versions: Vec<Range<u64>>,
    /// The version of `current`.
    pub version: u64,
    /// No pack has a row that was deleted up to this version, unless a snapshot has it.
    pub purged_version: u64,
    pub current: VersionRecord,
    /// Oldest first.
    pub snapshots: Vec<(BackupSnapshot, VersionRecord)>,
    pub packs: BTreeMap<String, Pack>,
}

/// All content of one version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct VersionRecord {
    pub schema: WireSchema,
    pub metadata: VersionMetadata,
    pub rows: RowSet,
}

impl NamespaceRecord {
    /// Returns the versions of the snapshots, and then the current one.
    pub fn list_versions(&self) -> impl Iterator<Item = &VersionRecord> {
        self.snapshots.iter().map(|(_, version)| version).chain([&self.current])
    }

    /// Returns whether `status` describes the version of this record or a successor of it.
    pub fn is_ancestor_of(&self, status: &BackupStatus) -> bool {
        status.origin_time_ms == self.origin_time_ms
            && status.version >= self.version
            && !status.skipped_versions.iter().any(|versions| versions.contains(&self.version))
    }

    pub fn describe_content(&self) -> String {
        let row_count: u64 = self.current.rows.values().map(RoaringBitmap::len).sum();
        format!("{row_count} rows of version {} and {} snapshots", self.version, self.snapshots.len())
    }
}

/// Each backup command increments `generation` when it begins, and starts the names of its files with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    backup_format: u32,
    pub generation: u64,
    /// Random. Tells apart the commands that propose one generation.
    command_id: u64,
    /// `None` until the first backup is complete.
    pub last_backup: Option<CompleteBackup>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompleteBackup {
    pub generation: u64,
    index_bytes: u64,
    /// Wall-clock time of the completion.
    pub time_ms: u64,
}

pub fn format_index_name(generation: u64) -> String {
    format!("{generation:08}-namespaces.index")
}

/// Returns the generation that has written the file `name`, if it is an index or a file of a pack.
pub fn parse_generation(name: &str) -> Option<u64> {
    let is_backup_file =
        matches!(name.rsplit_once('.')?.1, "index" | "rows" | "digests") && !name.contains('/');
    name.split_once('-')?.0.parse().ok().filter(|_| is_backup_file)
}

impl Catalog {
    /// Returns `None` if the directory has no catalog.
    pub async fn read_catalog(
        directory: &OutputDirectory,
    ) -> anyhow::Result<Option<(Self, Option<ObjectVersion>)>> {
        let Some((content, version)) = directory.read_mutable_file(CATALOG_NAME).await? else {
            return Ok(None);
        };
        let catalog: Self = unseal(CATALOG_NAME, &content)?;
        ensure!(
            catalog.backup_format == BACKUP_FORMAT,
            "the backup has format {}, and this release has format {BACKUP_FORMAT}: upgrade pagevec",
            catalog.backup_format
        );
        Ok(Some((catalog, version)))
    }

    /// Begins a generation. No earlier command can complete its own from then on.
    pub async fn begin_generation(directory: &OutputDirectory) -> anyhow::Result<Self> {
        let command_id = rand::random();
        let (catalog, version) = match Self::read_catalog(directory).await? {
            Some((catalog, version)) => {
                (Self { generation: catalog.generation + 1, command_id, ..catalog }, version)
            }
            None => {
                ensure!(
                    directory.list_sizes().await?.is_empty(),
                    "it is not empty, and has no file {CATALOG_NAME:?}"
                );
                (Self { backup_format: BACKUP_FORMAT, generation: 1, command_id, last_backup: None }, None)
            }
        };
        directory.swap_file(CATALOG_NAME, seal(CATALOG_NAME, &catalog), version.as_ref()).await?;
        Ok(catalog)
    }

    /// Fails if a later generation has begun. Returns the version of the file.
    pub async fn check_generation(
        &self,
        directory: &OutputDirectory,
    ) -> anyhow::Result<Option<ObjectVersion>> {
        let stored = Self::read_catalog(directory).await?.filter(|(catalog, _)| catalog == self);
        Ok(stored.context("another backup to this destination has begun")?.1)
    }

    /// Makes `index` the last backup.
    pub async fn commit_index(&self, directory: &OutputDirectory, index: &BackupIndex) -> anyhow::Result<()> {
        let name = format_index_name(self.generation);
        let content = seal(&name, index);
        let last_backup = Some(CompleteBackup {
            generation: self.generation,
            index_bytes: content.len() as u64,
            time_ms: SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64,
        });
        directory.write_file(&name, content.into()).await?;
        let version = self.check_generation(directory).await?;
        directory
            .swap_file(CATALOG_NAME, seal(CATALOG_NAME, &Self { last_backup, ..*self }), version.as_ref())
            .await
    }
}

impl CompleteBackup {
    pub async fn read_index(&self, directory: &OutputDirectory) -> anyhow::Result<BackupIndex> {
        let name = format_index_name(self.generation);
        let context = name.clone();
        directory.read_verified(&name, self.index_bytes, move |content| Ok(unseal(&context, content)?)).await
    }
}
