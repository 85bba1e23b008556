//! The file operations of a backup, in a local directory or in a bucket.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{ErrorKind, Write};

use anyhow::{Context, ensure};
use bytes::Bytes;
use futures::future::try_join_all;
use pagevec_storage::{ObjectVersion, Priority};

use crate::bulk::bucket::{MAX_RANGE_BYTES, list_directory};
use crate::bulk::export::OutputDirectory;
use crate::bulk::run_blocking;

/// A download can be damaged in transit.
const MAX_READ_COUNT: usize = 3;

fn ignore_missing_file<T>(result: std::io::Result<T>) -> std::io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

/// Returns whether the deletion of other files can remove the cause of `error`.
pub fn is_disk_full(error: &anyhow::Error) -> bool {
    let mut kinds = error.chain().filter_map(|cause| cause.downcast_ref().map(std::io::Error::kind));
    kinds.any(|kind| matches!(kind, ErrorKind::StorageFull | ErrorKind::QuotaExceeded))
}

impl OutputDirectory {
    /// Returns the size of each file by its name, without opening one. Omits the hidden ones.
    pub(super) async fn list_sizes(&self) -> anyhow::Result<BTreeMap<String, u64>> {
        let mut sizes = BTreeMap::new();
        match self {
            Self::Local(path) => {
                for entry in std::fs::read_dir(path)? {
                    let entry = entry?;
                    let name = entry.file_name().to_string_lossy().into_owned();
                    if !name.starts_with('.') && name != "lost+found" {
                        // A write that a failed namespace has left can still fail, and remove its file.
                        sizes.extend(ignore_missing_file(entry.metadata())?.map(|file| (name, file.len())));
                    }
                }
            }
            Self::Remote { bucket, prefix, .. } => {
                let entries = list_directory(&bucket.store, prefix, |_| false).await?;
                sizes.extend(
                    entries.into_iter().map(|entry| (entry.key[prefix.len()..].to_owned(), entry.size)),
                );
            }
        }
        Ok(sizes)
    }

    /// Reads the `size` bytes of the file `name`, and passes them to `decode`, which must verify them.
    pub(super) async fn read_verified<T: Send + 'static>(
        &self,
        name: &str,
        size: u64,
        decode: impl FnOnce(&[u8]) -> anyhow::Result<T> + Clone + Send + 'static,
    ) -> anyhow::Result<T> {
        let mut read_count = 0;
        loop {
            let content = self.read_file(name, size).await.with_context(|| format!("cannot read {name}"))?;
            let decode = decode.clone();
            read_count += 1;
            match run_blocking(move || decode(&content)).await {
                Err(_) if read_count < MAX_READ_COUNT => {}
                result => return result.with_context(|| format!("the file {name} is damaged")),
            }
        }
    }

    async fn read_file(&self, name: &str, size: u64) -> anyhow::Result<Vec<u8>> {
        match self {
            Self::Local(directory) => {
                let path = directory.join(name);
                run_blocking(move || Ok(std::fs::read(path)?)).await
            }
            Self::Remote { bucket, prefix, .. } => {
                let key = format!("{prefix}{name}");
                let starts = (0..size).step_by(MAX_RANGE_BYTES as usize);
                let reads =
                    starts.map(|start| bucket.download_range(&key, start..size.min(start + MAX_RANGE_BYTES)));
                Ok(try_join_all(reads).await?.concat())
            }
        }
    }

    /// Stores a new file. After a crash, a local one can be incomplete, and its name is durable only after the next
    /// [`Self::write_file`].
    pub(super) async fn create_file(&self, name: &str, content: Vec<u8>) -> anyhow::Result<()> {
        let Self::Local(directory) = self else { return self.write_file(name, content).await };
        let path = directory.join(name);
        run_blocking(move || {
            let write = || {
                let mut file = File::create_new(&path)?;
                let result = file.write_all(&content).and_then(|()| file.sync_all());
                result.inspect_err(|_| _ = std::fs::remove_file(&path))
            };
            write().with_context(|| format!("cannot write {}", path.display()))
        })
        .await
    }

    pub(super) async fn delete_files(&self, names: Vec<String>) -> anyhow::Result<()> {
        match self {
            Self::Local(directory) => {
                for name in names {
                    ignore_missing_file(std::fs::remove_file(directory.join(&name)))
                        .with_context(|| format!("cannot delete {name}"))?;
                }
                Ok(File::open(directory)?.sync_all()?)
            }
            Self::Remote { bucket, prefix, .. } => {
                Ok(bucket.store.delete(names.iter().map(|name| format!("{prefix}{name}")).collect()).await?)
            }
        }
    }

    /// Reads a small file that [`Self::swap_file`] replaces. A local one has no version.
    pub(super) async fn read_mutable_file(
        &self,
        name: &str,
    ) -> anyhow::Result<Option<(Bytes, Option<ObjectVersion>)>> {
        match self {
            Self::Local(directory) => Ok(ignore_missing_file(std::fs::read(directory.join(name)))?
                .map(|content| (content.into(), None))),
            Self::Remote { bucket, prefix, .. } => {
                let object = bucket.store.get(&format!("{prefix}{name}"), Priority::Head).await?;
                Ok(object.map(|(content, version)| (content, Some(version))))
            }
        }
    }

    /// Replaces the file `name` unless it has changed since it had the version `expected`. In a local directory, the
    /// caller excludes other commands with [`Self::lock_output`].
    pub(super) async fn swap_file(
        &self,
        name: &str,
        content: Bytes,
        expected: Option<&ObjectVersion>,
    ) -> anyhow::Result<()> {
        let Self::Remote { bucket, prefix, .. } = self else {
            return self.write_file(name, content.into()).await;
        };
        let version =
            bucket.store.swap_with_retries(&format!("{prefix}{name}"), content.clone(), expected).await?;
        // A retry conflicts with its own first attempt.
        ensure!(
            version.is_some()
                || self.read_mutable_file(name).await?.is_some_and(|(stored, _)| stored == content),
            "another backup to this destination has begun"
        );
        Ok(())
    }
}
