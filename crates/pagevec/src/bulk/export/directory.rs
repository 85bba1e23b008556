//! An output directory, local or in a bucket, in which files appear whole or not at all.

use std::collections::BTreeSet;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use pagevec_storage::{Priority, Store};
use tempfile::NamedTempFile;

use crate::bulk::bucket::{list_directory, open_bucket, split_bucket_url};
use crate::bulk::run_blocking;
use crate::cli::ConnectionArguments;

pub enum OutputDirectory {
    Local(PathBuf),
    /// The prefix is empty or ends with a slash.
    Remote {
        store: Store,
        prefix: String,
    },
}

impl OutputDirectory {
    pub fn open(location: &str, connection: &ConnectionArguments) -> anyhow::Result<Self> {
        let Some((bucket_url, key)) = split_bucket_url(location) else {
            std::fs::create_dir_all(location)?;
            return Ok(Self::Local(location.into()));
        };
        let prefix = if key.is_empty() || key.ends_with('/') { key.to_owned() } else { format!("{key}/") };
        Ok(Self::Remote { store: open_bucket(bucket_url, connection)?, prefix })
    }

    /// Lists the names of the files, except hidden ones.
    pub async fn list_names(&self) -> anyhow::Result<BTreeSet<String>> {
        let mut names: BTreeSet<String> = match self {
            Self::Local(path) => (std::fs::read_dir(path)?)
                .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
                .collect::<std::io::Result<_>>()?,
            Self::Remote { store, prefix } => list_directory(store, prefix)
                .await?
                .iter()
                .map(|entry| entry.key[prefix.len()..].to_owned())
                .collect(),
        };
        names.retain(|name| !name.starts_with('.'));
        Ok(names)
    }

    pub async fn write_file(&self, name: &str, content: Vec<u8>) -> anyhow::Result<()> {
        match self {
            Self::Remote { store, prefix } => {
                Ok(store.put(&format!("{prefix}{name}"), content.into(), Priority::Background).await?)
            }
            Self::Local(directory) => {
                let path = directory.join(name);
                run_blocking(move || {
                    let mut file = create_hidden_file(&path)?;
                    file.write_all(&content)?;
                    publish_file(file, &path)
                })
                .await
            }
        }
    }
}

/// Creates a temporary file beside `path`, with the permissions of an ordinary new file.
pub fn create_hidden_file(path: &Path) -> anyhow::Result<NamedTempFile> {
    let directory = path.parent().context("the path has no file name")?;
    let file = tempfile::Builder::new()
        .prefix(".pagevec-export-")
        .make_in(directory, |path| std::fs::File::create_new(path));
    file.with_context(|| format!("cannot create {}", path.display()))
}

/// Makes the file durable and then gives it its name.
pub fn publish_file(file: NamedTempFile, path: &Path) -> anyhow::Result<()> {
    file.as_file().sync_all()?;
    file.persist(path).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(())
}
