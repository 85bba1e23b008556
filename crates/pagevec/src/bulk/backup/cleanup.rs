//! The deletion of the files that a backup does not need.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;

use super::catalog::{CATALOG_NAME, Catalog, format_index_names, parse_generation};
use super::files::is_disk_full;
use super::index::BackupIndex;
use super::packs::{DIGESTS_SUFFIX, ROWS_SUFFIX};
use crate::bulk::export::OutputDirectory;

/// Returns the size of each file. Fails if the listing lacks the catalog, because it could then hide purged rows too.
pub async fn list_confirmed_files(directory: &OutputDirectory) -> anyhow::Result<BTreeMap<String, u64>> {
    let sizes = directory.list_sizes().await?;
    ensure!(
        sizes.contains_key(CATALOG_NAME),
        "its listing lacks the file {CATALOG_NAME:?}, which exists. On MinIO, delete the object that has the name of the \
         destination or of a parent directory"
    );
    Ok(sizes)
}

/// Returns the files of backups among `names`, except for `packs` and the index of `index_generation`.
fn select_other_files<'a>(
    names: impl IntoIterator<Item = String>,
    index_generation: Option<u64>,
    packs: impl Iterator<Item = &'a String>,
) -> BTreeSet<String> {
    let pack_names = BTreeSet::from_iter(packs.map(String::as_str));
    let index_names = index_generation.map(format_index_names);
    let is_other_file = |name: &String| {
        parse_generation(name).is_some()
            && index_names.as_ref().is_none_or(|names| !names.contains(name))
            && name.rsplit_once('.').is_some_and(|(stem, _)| !pack_names.contains(stem))
    };
    names.into_iter().filter(is_other_file).collect()
}

/// Deletes the files up to `generation` that its committed `index` does not list. No later generation can need them.
pub async fn delete_unused_files(
    directory: &OutputDirectory,
    generation: u64,
    previous_index: &BackupIndex,
    index: &BackupIndex,
) -> anyhow::Result<()> {
    let mut names = list_confirmed_files(directory).await?;
    let previous_packs = previous_index.list_committed_packs().chain(previous_index.list_pending_packs());
    names.extend(
        previous_packs
            .flat_map(|pack| [ROWS_SUFFIX, DIGESTS_SUFFIX].map(|suffix| (format!("{pack}{suffix}"), 0))),
    );
    let packs = index.list_committed_packs().chain(index.list_pending_packs());
    let mut unused_names = select_other_files(names.into_keys(), Some(generation), packs);
    unused_names.retain(|name| parse_generation(name) <= Some(generation));
    directory.delete_files(unused_names.into_iter().collect()).await
}

/// Returns the files that neither the last backup nor `packs` include. Only the command with the lock of a local
/// directory may delete them, because a later command reuses them.
pub async fn list_uncommitted_files<'a>(
    directory: &OutputDirectory,
    packs: impl Iterator<Item = &'a String>,
) -> anyhow::Result<BTreeSet<String>> {
    let (OutputDirectory::Local(_), Some((catalog, _))) =
        (directory, Catalog::read_catalog(directory).await?)
    else {
        return Ok(BTreeSet::new());
    };
    let index = catalog.read_index(directory).await?;
    let index_generation = catalog.last_backup.map(|backup| backup.generation);
    let names = select_other_files(directory.list_sizes().await?.into_keys(), None, packs);
    Ok(select_other_files(names, index_generation, index.list_committed_packs()))
}

/// Calls `write` until it fits on the disk, and deletes uncommitted packs outside `index` for that, the newest first.
pub async fn write_with_eviction<T>(
    directory: &OutputDirectory,
    index: &BackupIndex,
    write: impl AsyncFn() -> anyhow::Result<T>,
) -> anyhow::Result<T> {
    let mut result = write().await;
    if result.as_ref().is_err_and(is_disk_full) {
        let mut names = list_uncommitted_files(directory, index.list_committed_packs()).await?;
        while result.as_ref().is_err_and(is_disk_full)
            && let Some(name) = names.pop_last()
        {
            directory.delete_files(vec![name]).await?;
            result = write().await;
        }
    }
    result
}
