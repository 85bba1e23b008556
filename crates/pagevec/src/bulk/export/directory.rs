//! An output directory, local or in a bucket, in which files appear whole or not at all.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tempfile::NamedTempFile;

use crate::bulk::bucket::{Bucket, list_directory, split_bucket_url};
use crate::bulk::input::InputFile;
use crate::bulk::run_blocking;
use crate::cli::ConnectionArguments;

pub enum OutputDirectory {
    Local(PathBuf),
    /// The prefix is empty or ends with a slash.
    Remote {
        bucket: Bucket,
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
        Ok(Self::Remote { bucket: Bucket::open(bucket_url, connection)?, prefix })
    }

    /// Lists the files by name, except hidden ones and markers. The value is an error if the entry is not a readable file.
    pub async fn list_files(&self) -> anyhow::Result<BTreeMap<String, anyhow::Result<InputFile>>> {
        let mut files = BTreeMap::new();
        match self {
            Self::Local(path) => {
                for entry in std::fs::read_dir(path)? {
                    let entry = entry?;
                    let file = InputFile::from_path(&entry.path().to_string_lossy());
                    files.insert(entry.file_name().to_string_lossy().into_owned(), file);
                }
            }
            Self::Remote { bucket, prefix } => {
                for entry in list_directory(&bucket.store, prefix).await? {
                    let file = InputFile::from_object(bucket, &entry);
                    files.insert(entry.key[prefix.len()..].to_owned(), Ok(file));
                }
            }
        }
        files.retain(|name, file| {
            !name.starts_with('.') && !file.as_ref().is_ok_and(InputFile::may_be_marker)
        });
        Ok(files)
    }

    pub async fn write_file(&self, name: &str, content: Vec<u8>) -> anyhow::Result<()> {
        match self {
            Self::Remote { bucket, prefix } => {
                Ok(bucket.write_object(&format!("{prefix}{name}"), content.into()).await?)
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

/// Makes the file durable, and then its name.
pub fn publish_file(file: NamedTempFile, path: &Path) -> anyhow::Result<()> {
    file.as_file().sync_all()?;
    file.persist(path).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(std::fs::File::open(path.with_file_name("."))?.sync_all()?)
}
