//! An output directory, local or in a bucket, in which files appear whole or not at all.

use std::collections::BTreeMap;
use std::fs::{DirEntry, File, TryLockError};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64;

use crate::bulk::bucket::{Bucket, list_directory, split_bucket_url};
use crate::bulk::input::InputFile;
use crate::bulk::run_blocking;
use crate::cli::ConnectionArguments;

const HIDDEN_PREFIX: &str = ".pagevec-export-";
const LOCK_ATTEMPT_COUNT: usize = 4;
const MAX_LOCK_DELAY: Duration = Duration::from_millis(100);

pub enum OutputDirectory {
    Local(PathBuf),
    /// The prefix is empty or ends with a slash.
    Remote {
        bucket: Bucket,
        endpoint: Option<String>,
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
        Ok(Self::Remote {
            bucket: Bucket::open(bucket_url, connection)?,
            endpoint: connection.create_store_config(bucket_url)?.endpoint,
            prefix,
        })
    }

    /// Returns a text that is equal for the commands that write to this directory.
    pub fn identify_output(&self) -> anyhow::Result<String> {
        match self {
            Self::Local(path) => identify_local_output(&path.canonicalize()?),
            Self::Remote { bucket, endpoint, prefix } => Ok(format!("{endpoint:?} {}/{prefix}", bucket.url)),
        }
    }

    /// Fails if another command is exporting to this local directory, and makes later ones fail until the result is
    /// dropped. A bucket does not show whether a command is running.
    pub async fn lock_output(&self) -> anyhow::Result<Option<NamedTempFile>> {
        let Self::Local(directory) = self else { return Ok(None) };
        let path = directory.join("lock");
        // Two commands that start together can find each other.
        for _ in 0..LOCK_ATTEMPT_COUNT {
            let file = create_hidden_file(&path, directory)?;
            if !has_other_export(file.path(), &path, directory) {
                // The next command removes the file of a killed one only if it is not empty. A hole fits on a full disk.
                file.as_file().set_len(1)?;
                return Ok(Some(file));
            }
            drop(file);
            tokio::time::sleep(MAX_LOCK_DELAY.mul_f64(rand::random())).await;
        }
        anyhow::bail!(
            "another export to this directory is running; wait for it, or stop it and repeat the command"
        )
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
            Self::Remote { bucket, prefix, .. } => {
                for entry in list_directory(&bucket.store, prefix, |_| false).await? {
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
            Self::Remote { bucket, prefix, .. } => {
                Ok(bucket.write_object(&format!("{prefix}{name}"), content.into()).await?)
            }
            Self::Local(directory) => {
                let path = directory.join(name);
                run_blocking(move || {
                    let mut file = create_hidden_file(&path, &path.with_file_name(""))?;
                    file.write_all(&content)?;
                    publish_file(file, &path)
                })
                .await
            }
        }
    }
}

/// Includes the host name, because several machines can export to equal paths at the same time.
pub fn identify_local_output(path: &Path) -> anyhow::Result<String> {
    let directory = path.with_file_name(".").canonicalize()?;
    Ok(format!("{:?}", (rustix::system::uname().nodename(), directory, path.file_name())))
}

/// Returns the start of the names of the hidden files of `output_path`, which is `path` or its directory. All those in
/// an output directory belong to it, however a command has named that directory.
fn format_hidden_prefix(path: &Path, output_path: &Path) -> String {
    match output_path.file_name().filter(|_| output_path == path) {
        Some(name) => format!("{HIDDEN_PREFIX}{:016x}-", xxh3_64(name.as_encoded_bytes())),
        None => HIDDEN_PREFIX.to_owned(),
    }
}

/// Lists the files beside `path` whose names start with `prefix`.
fn list_hidden_files(path: &Path, prefix: &str) -> impl Iterator<Item = DirEntry> {
    let entries = path.with_file_name(".").read_dir().into_iter().flatten().flatten();
    entries.filter(move |entry| entry.file_name().to_string_lossy().starts_with(prefix))
}

/// Returns whether a running command has a hidden file other than `own_path`, which [`create_hidden_file`] has returned
/// for `path` and `output_path`. Of two commands that have both created theirs, at least one finds the other.
pub fn has_other_export(own_path: &Path, path: &Path, output_path: &Path) -> bool {
    let is_locked = |file: File| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
    list_hidden_files(path, &format_hidden_prefix(path, output_path)).any(|entry| {
        own_path.file_name() != Some(&entry.file_name()) && File::open(entry.path()).is_ok_and(is_locked)
    })
}

/// Creates a temporary file beside `path`, with the permissions of an ordinary new file. Removes those that killed
/// commands have left for `output_path`, which hold rows. That is `path`, or the output directory.
pub fn create_hidden_file(path: &Path, output_path: &Path) -> anyhow::Result<NamedTempFile> {
    let directory = path.parent().context("the path has no file name")?;
    let prefix = format_hidden_prefix(path, output_path);
    for entry in list_hidden_files(path, &prefix) {
        // A running command holds the lock from before its first write.
        if entry.metadata().is_ok_and(|metadata| metadata.len() > 0)
            && File::open(entry.path()).is_ok_and(|file| file.try_lock_shared().is_ok())
        {
            std::fs::remove_file(entry.path()).ok();
        }
    }
    let file = tempfile::Builder::new().prefix(&prefix).make_in(directory, |path| File::create_new(path));
    let file = file.with_context(|| format!("cannot create {}", path.display()))?;
    // On a file system without locks, no command removes the file.
    file.as_file().lock().ok();
    Ok(file)
}

/// Makes the file durable, and then its name.
pub fn publish_file(file: NamedTempFile, path: &Path) -> anyhow::Result<()> {
    file.as_file().sync_all()?;
    file.persist(path).with_context(|| format!("cannot write {}", path.display()))?;
    Ok(File::open(path.with_file_name("."))?.sync_all()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_hidden_file_of_an_ended_command_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("rows.parquet");
        let [running, killed] = [(); 2].map(|()| {
            let mut file = create_hidden_file(&path, &path).unwrap();
            file.write_all(b"rows").unwrap();
            file
        });
        killed.as_file().unlock().unwrap();
        create_hidden_file(&path, &path).unwrap();
        assert_eq!([running.path().exists(), killed.path().exists()], [true, false]);
    }

    #[tokio::test]
    async fn a_directory_export_removes_the_hidden_file_of_an_earlier_job() {
        let directory = tempfile::tempdir().unwrap();
        let mut killed =
            create_hidden_file(&directory.path().join("docs-1-0.parquet"), directory.path()).unwrap();
        killed.write_all(b"rows").unwrap();
        killed.as_file().unlock().unwrap();
        OutputDirectory::Local(directory.path().into())
            .write_file("docs-2-0.parquet", vec![0])
            .await
            .unwrap();
        assert!(!killed.path().exists());
    }
}
