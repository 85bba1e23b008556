//! The catalog, which is the only mutable file of a backup, and names its index.
//!
//! The names of fields and files are the stored format: see `docs/internals/format.md`.

use anyhow::{Context, bail, ensure};
use pagevec_node::BackupMark;
use pagevec_storage::{ObjectVersion, seal, unseal};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::get_unix_time_ms;
use super::index::BackupIndex;
use crate::bulk::export::OutputDirectory;
use crate::output::eprint_line;

pub const CATALOG_NAME: &str = "catalog";
const BACKUP_FORMAT: u32 = 2;

/// Each backup command increments `generation` when it begins, and starts the names of its files with it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// That of `last_backup`.
    backup_format: u32,
    /// Random. Format 1 has none.
    #[serde(default)]
    destination_id: Option<u64>,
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

/// Returns the names of the index and of its copy. No pack can be used without one of them.
pub fn format_index_names(generation: u64) -> [String; 2] {
    ["index", "index-copy"].map(|suffix| format!("{generation:08}-namespaces.{suffix}"))
}

/// Returns the generation that has written the file `name`, if it is an index or a file of a pack.
pub fn parse_generation(name: &str) -> Option<u64> {
    let is_backup_file = matches!(name.rsplit_once('.')?.1, "index" | "index-copy" | "rows" | "digests")
        && !name.contains('/');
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
            catalog.backup_format <= BACKUP_FORMAT,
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
                let destination_id = catalog.destination_id.or(Some(command_id));
                (Self { generation: catalog.generation + 1, command_id, destination_id, ..catalog }, version)
            }
            None => {
                ensure!(
                    directory.list_sizes().await?.is_empty(),
                    "it is not empty, and has no file {CATALOG_NAME:?}"
                );
                (
                    Self {
                        backup_format: BACKUP_FORMAT,
                        destination_id: Some(command_id),
                        generation: 1,
                        command_id,
                        last_backup: None,
                    },
                    None,
                )
            }
        };
        directory.swap_file(CATALOG_NAME, seal(CATALOG_NAME, &catalog), version.as_ref()).await?;
        Ok(catalog)
    }

    /// Returns what this generation stores in each head. A copy of the destination continues under another id.
    pub fn compute_mark(&self, directory: &OutputDirectory) -> anyhow::Result<BackupMark> {
        let location = match directory {
            OutputDirectory::Local(path) => format!("{:?}", path.canonicalize()?),
            OutputDirectory::Remote { .. } => directory.identify_output()?,
        };
        Ok((xxh3_64_with_seed(location.as_bytes(), self.destination_id.unwrap_or(0)), self.generation))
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
        let [name, copy_name] = format_index_names(self.generation);
        let content = seal(&name, index);
        let index_bytes = content.len() as u64;
        for name in [name, copy_name] {
            directory.write_file(&name, content.to_vec()).await?;
        }
        let last_backup =
            Some(CompleteBackup { generation: self.generation, index_bytes, time_ms: get_unix_time_ms() });
        let catalog = Self { backup_format: BACKUP_FORMAT, last_backup, ..*self };
        let version = self.check_generation(directory).await?;
        directory.swap_file(CATALOG_NAME, seal(CATALOG_NAME, &catalog), version.as_ref()).await
    }

    /// Reads the index of the last backup, which is empty before the first.
    pub async fn read_index(&self, directory: &OutputDirectory) -> anyhow::Result<BackupIndex> {
        let Some(CompleteBackup { generation, index_bytes, .. }) = self.last_backup else {
            return Ok(BackupIndex::default());
        };
        let [name, copy_name] = format_index_names(generation);
        let (context, backup_format) = (name.clone(), self.backup_format);
        let decode = move |content: &[u8]| match backup_format {
            1 => Ok(BackupIndex { namespaces: unseal(&context, content)?, ..Default::default() }),
            _ => Ok(unseal(&context, content)?),
        };
        match directory.read_verified(&name, index_bytes, decode.clone()).await {
            Err(error) if backup_format > 1 => {
                match directory.read_verified(&copy_name, index_bytes, decode).await {
                    Ok(index) => {
                        eprint_line!("warning: using {copy_name}: {error:#}");
                        Ok(index)
                    }
                    Err(copy_error) => bail!("{error:#}; {copy_error:#}"),
                }
            }
            result => result,
        }
    }
}
