//! Durable objects: one file per object version, and an in-memory index that is rebuilt at startup.
//!
//! A write goes to `staging/`, is synced, and is renamed to `objects/<sequence>`. The index shows a change
//! only after `objects/` has been synced, so no reader observes a state that power loss can revert. If a
//! crash leaves two files for one key, the higher sequence wins.

mod key_locks;
mod object_file;

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Context;
use parking_lot::{Mutex, RwLock};
use tempfile::TempDir;

use self::key_locks::KeyLocks;
pub(crate) use self::object_file::{Metadata, StagedObject, StagingFile};
use self::object_file::{create_temporary_file, remove_temporary_files};
use crate::error::{ErrorCode, Result, S3Error};
use crate::listing::{Listing, ListingQuery};

const OPEN_RETRY_INTERVAL: Duration = Duration::from_millis(1);
const OPEN_ATTEMPT_COUNT: usize = 10_000;

/// The precondition of a write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Condition {
    None,
    Absent,
    /// The value of an `If-Match` header.
    Match(String),
}

pub(crate) struct StoredObject {
    sequence: u64,
    pub metadata: Metadata,
    /// Concurrent reads share one descriptor, which closes after the last of them.
    file: Mutex<Weak<File>>,
}

pub(crate) struct Disk {
    objects_directory: PathBuf,
    staging_directory: PathBuf,
    /// Holds the lock that excludes other processes.
    objects_handle: File,
    is_in_memory: bool,
    index: RwLock<BTreeMap<String, Arc<StoredObject>>>,
    key_locks: KeyLocks,
    next_sequence: AtomicU64,
    /// If set, the data is removed on drop and is never synced.
    temporary_directory: Option<TempDir>,
}

fn is_on_tmpfs(file: &File) -> io::Result<bool> {
    /// `TMPFS_MAGIC` of Linux.
    const TMPFS_TYPE: i128 = 0x0102_1994;
    Ok(i128::from(rustix::fs::fstatfs(file)?.f_type) == TMPFS_TYPE)
}

impl Disk {
    /// Opens `data_directory`, or a new temporary directory if it is `None`.
    pub(crate) fn open(data_directory: Option<&Path>) -> anyhow::Result<Self> {
        let (root, temporary_directory) = match data_directory {
            Some(path) => (std::path::absolute(path)?, None),
            None => {
                let directory = TempDir::with_prefix("pagevec-store-")?;
                (directory.path().to_owned(), Some(directory))
            }
        };
        let objects_directory = root.join("objects");
        let staging_directory = root.join("staging");
        let existing_ancestor = objects_directory.ancestors().position(Path::exists).unwrap_or(0);
        fs::create_dir_all(&objects_directory)
            .with_context(|| format!("cannot create {}", root.display()))?;
        let objects_handle = File::open(&objects_directory)?;
        objects_handle.try_lock().with_context(|| format!("another store is using {}", root.display()))?;
        fs::create_dir_all(&staging_directory)
            .and_then(|()| remove_temporary_files(&staging_directory))
            .with_context(|| format!("cannot use {}", staging_directory.display()))?;
        let disk = Self {
            objects_directory,
            staging_directory,
            is_in_memory: is_on_tmpfs(&objects_handle)?,
            objects_handle,
            index: RwLock::default(),
            key_locks: KeyLocks::default(),
            next_sequence: AtomicU64::new(0),
            temporary_directory,
        };
        disk.load_index()?;
        // Makes new directories durable, and any rename that a killed process left unsynced.
        for directory in disk.objects_directory.ancestors().take(existing_ancestor + 1) {
            disk.sync_file(&File::open(directory)?)?;
        }
        Ok(disk)
    }

    fn load_index(&self) -> anyhow::Result<()> {
        let mut sequences = Vec::new();
        for entry in fs::read_dir(&self.objects_directory)? {
            let entry = entry?;
            let sequence = entry.file_name().to_str().and_then(|name| name.parse::<u64>().ok());
            sequences.push(sequence.with_context(|| format!("unexpected file {}", entry.path().display()))?);
        }
        sequences.sort_unstable();
        for sequence in sequences {
            let path = self.get_path(sequence);
            let metadata =
                Metadata::read(&path).with_context(|| format!("cannot load {}", path.display()))?;
            self.replace_object(sequence, metadata)?;
            self.next_sequence.store(sequence + 1, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Returns true if no read of an object waits for a device.
    pub(crate) fn is_in_memory(&self) -> bool {
        self.is_in_memory
    }

    fn get_path(&self, sequence: u64) -> PathBuf {
        self.objects_directory.join(sequence.to_string())
    }

    fn sync_file(&self, file: &File) -> io::Result<()> {
        if self.temporary_directory.is_some() { Ok(()) } else { file.sync_all() }
    }

    fn get_object(&self, key: &str) -> Option<Arc<StoredObject>> {
        self.index.read().get(key).cloned()
    }

    fn replace_object(&self, sequence: u64, metadata: Metadata) -> io::Result<()> {
        let key = metadata.key.clone();
        let previous = self
            .index
            .write()
            .insert(key, Arc::new(StoredObject { sequence, metadata, file: Mutex::default() }));
        previous.map_or(Ok(()), |previous| fs::remove_file(self.get_path(previous.sequence)))
    }

    pub(crate) fn create_staging_file(&self) -> io::Result<StagingFile> {
        StagingFile::create(&self.staging_directory)
    }

    /// Completes `file` as the content of `key` and syncs it. Blocks.
    pub(crate) fn stage_object(&self, file: StagingFile, key: String) -> io::Result<StagedObject> {
        let staged = file.append_metadata(key)?;
        self.sync_file(staged.file.as_file())?;
        Ok(staged)
    }

    /// Checks `condition` and publishes `staged`, atomically and durably. Blocks.
    pub(crate) fn commit_object(&self, staged: StagedObject, condition: &Condition) -> Result<()> {
        let StagedObject { file, metadata } = staged;
        let keys = [metadata.key.clone()];
        let key = &keys[0];
        let _guard = self.key_locks.lock_keys(&keys);
        match (condition, self.get_object(key)) {
            (Condition::Absent, Some(_)) => {
                return Err(ErrorCode::PreconditionFailed.with_message(format!("key {key} already exists")));
            }
            (Condition::Match(_), None) => return Err(S3Error::no_such_key(key)),
            (Condition::Match(etags), Some(current)) => current.metadata.check_if_match(etags)?,
            (Condition::None, _) | (Condition::Absent, None) => {}
        }
        let sequence = self.next_sequence.fetch_add(1, Ordering::Relaxed);
        file.persist(self.get_path(sequence)).map_err(io::Error::from)?;
        let sync_result = self.sync_file(&self.objects_handle);
        // Even after a failed sync the file would be loaded at the next startup, so the index must have it.
        self.replace_object(sequence, metadata)?;
        Ok(sync_result?)
    }

    /// Durably deletes those of `keys` that exist. Blocks.
    pub(crate) fn delete_objects(&self, keys: &[String]) -> io::Result<()> {
        let _guard = self.key_locks.lock_keys(keys);
        for object in keys.iter().filter_map(|key| self.get_object(key)) {
            match fs::remove_file(self.get_path(object.sequence)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        self.sync_file(&self.objects_handle)?;
        let mut index = self.index.write();
        for key in keys {
            index.remove(key);
        }
        Ok(())
    }

    /// Opens the current version of `key`. The file stays readable after an overwrite or a delete.
    pub(crate) async fn open_object(&self, key: &str) -> Result<(Arc<File>, Arc<StoredObject>)> {
        for _ in 0..OPEN_ATTEMPT_COUNT {
            let object = self.get_object(key).ok_or_else(|| S3Error::no_such_key(key))?;
            match self.open_file(&object) {
                // An overwrite has just finished, or a delete is waiting for its sync.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {
                    tokio::time::sleep(OPEN_RETRY_INTERVAL).await;
                }
                result => return Ok((result?, object)),
            }
        }
        Err(ErrorCode::InternalError.with_message(format!("the file of key {key} is missing")))
    }

    fn open_file(&self, object: &StoredObject) -> io::Result<Arc<File>> {
        let mut shared_file = object.file.lock();
        if let Some(file) = shared_file.upgrade() {
            return Ok(file);
        }
        let file = Arc::new(File::open(self.get_path(object.sequence))?);
        *shared_file = Arc::downgrade(&file);
        Ok(file)
    }

    /// Returns the object file of `key`, or no bytes if there is none.
    pub(crate) async fn export_object(&self, key: &str) -> Result<Vec<u8>> {
        let file = match self.open_object(key).await {
            Err(error) if error.code == ErrorCode::NoSuchKey => return Ok(Vec::new()),
            result => result?.0,
        };
        let read_file = move || {
            let mut bytes = vec![0; file.metadata()?.len() as usize];
            file.read_exact_at(&mut bytes, 0)?;
            Ok(bytes)
        };
        tokio::task::spawn_blocking(read_file).await?
    }

    /// Commits the object file `bytes` of another disk, with its ETag and its time. Blocks.
    pub(crate) fn import_object(&self, bytes: &[u8], condition: &Condition) -> Result<()> {
        let mut file = create_temporary_file(&self.staging_directory)?;
        file.write_all(bytes)?;
        self.sync_file(file.as_file())?;
        let metadata = Metadata::read(file.path()).map_err(|error| {
            ErrorCode::InvalidArgument.with_message(format!("invalid object file: {error}"))
        })?;
        self.commit_object(StagedObject { file, metadata }, condition)
    }

    pub(crate) fn get_etag(&self, key: &str) -> Option<String> {
        Some(self.get_object(key)?.metadata.etag.clone())
    }

    /// Returns the keys that `is_selected` accepts, with their ETags.
    pub(crate) fn list_etags(&self, is_selected: impl Fn(&str) -> bool) -> Vec<(String, String)> {
        let index = self.index.read();
        let objects = index.iter().filter(|(key, _)| is_selected(key));
        objects.map(|(key, object)| (key.clone(), object.metadata.etag.clone())).collect()
    }

    pub(crate) fn list_objects(&self, query: &ListingQuery) -> Listing {
        query.scan_index(&self.index.read(), |object| object.metadata.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put_object(disk: &Disk, key: &str, content: &[u8]) {
        let mut file = disk.create_staging_file().unwrap();
        file.append(content).unwrap();
        disk.commit_object(disk.stage_object(file, key.to_owned()).unwrap(), &Condition::None).unwrap();
    }

    #[test]
    fn startup_discards_a_superseded_file_and_staging_files() {
        let directory = TempDir::new().unwrap();
        let disk = Disk::open(Some(directory.path())).unwrap();
        put_object(&disk, "key", b"old");
        let (old_path, old_bytes) = (disk.get_path(0), fs::read(disk.get_path(0)).unwrap());
        put_object(&disk, "key", b"newer");
        // The state after a crash between the rename and the unlink, with another upload in progress.
        fs::write(&old_path, old_bytes).unwrap();
        create_temporary_file(&disk.staging_directory).unwrap().keep().unwrap();
        drop(disk);

        let disk = Disk::open(Some(directory.path())).unwrap();
        assert_eq!(disk.get_object("key").unwrap().metadata.size, 5);
        assert!(!old_path.exists());
        assert_eq!(fs::read_dir(&disk.staging_directory).unwrap().count(), 0);
    }

    #[test]
    fn startup_names_a_truncated_file() {
        let directory = TempDir::new().unwrap();
        let disk = Disk::open(Some(directory.path())).unwrap();
        put_object(&disk, "key", b"content");
        let (path, bytes) = (disk.get_path(0), fs::read(disk.get_path(0)).unwrap());
        drop(disk);
        for length in 0..bytes.len() {
            fs::write(&path, &bytes[..length]).unwrap();
            let error = Disk::open(Some(directory.path())).err().unwrap();
            assert!(error.to_string().contains(path.to_str().unwrap()), "{error}");
        }
    }
}
