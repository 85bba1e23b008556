//! A *pin* keeps one version readable. It is a job in the head that names an artifact with that version's head.
//! The artifact is stored before the swap that adds the pin, as a log object is.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use pagevec_storage::{Priority, Store, StoreError, retry_on_corruption, seal};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::upgrade::decode_pinned_head;
use crate::{ArtifactId, Head, Job, JobKind, format_part_key, get_epoch, make_artifact_id};

/// Retains the artifact `head_id` and everything that the head in it references.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// The pinned version.
    pub version: u64,
    /// The artifact with the head of `version`.
    pub head_id: ArtifactId,
    /// The name of a snapshot. An export has none.
    pub name: Option<String>,
    /// Wall-clock time at which the pin was added.
    pub created_at_ms: u64,
    /// For a snapshot that was restored from a backup, the version that it pinned at first.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub original_version: Option<u64>,
    /// For such a snapshot, a version such that it has no row that was deleted or overwritten up to it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub erased_version: Option<u64>,
    /// For the export of a copy, the name of its destination.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copy_destination: Option<String>,
    /// For an export, identifies the output of its client. A later export with the same key releases this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub output_key: Option<u128>,
    /// Whether an export serves its patched rows as parts of their own.
    #[serde(default)]
    pub has_patch_parts: bool,
    /// Whether an export serves each log entry as one part, whatever its size.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_undivided_log_parts: bool,
    /// Whether `head_id` may never have been stored. Nobody can read such a pin, so it then retains nothing.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_lack_head: bool,
}

/// A snapshot that a recovery has released, because the bucket lacked one of its objects. A backup can have it whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostSnapshot {
    /// See [`Pin::name`].
    pub name: String,
    /// [`Pin::original_version`], or else [`Pin::version`].
    pub original_version: u64,
}

/// The content of the artifact [`Pin::head_id`].
pub(crate) struct PinnedHead<S, I> {
    pub head: Head<S, I>,
    /// Whether `head` lacks the jobs of its committed imports, which may have replaced any row at any time.
    pub omits_imports: bool,
}

/// Competing swaps store equal bytes under this id.
fn get_pinned_head_id(version: u64) -> ArtifactId {
    make_artifact_id(version + 1, u64::MAX - 1)
}

/// Returns the version whose head the artifact `id` holds, if it is a [`Pin::head_id`].
pub(crate) fn parse_pinned_version(id: ArtifactId) -> Option<u64> {
    get_epoch(id).checked_sub(1).filter(|&version| get_pinned_head_id(version) == id)
}

impl Pin {
    /// Pins `version` in the swap that follows it.
    pub fn new(version: u64, name: Option<String>, created_at_ms: u64) -> Self {
        Self {
            version,
            head_id: get_pinned_head_id(version),
            name,
            created_at_ms,
            original_version: None,
            erased_version: None,
            copy_destination: None,
            output_key: None,
            has_patch_parts: true,
            has_undivided_log_parts: false,
            may_lack_head: false,
        }
    }

    /// Reads the head of the pinned version.
    pub async fn read_head<S: DeserializeOwned, I: DeserializeOwned>(
        &self,
        store: &Store,
        namespace: &str,
    ) -> Result<Head<S, I>, StoreError> {
        Ok(self.read_artifact(store, namespace).await?.head)
    }

    pub(crate) async fn read_artifact<S: DeserializeOwned, I: DeserializeOwned>(
        &self,
        store: &Store,
        namespace: &str,
    ) -> Result<PinnedHead<S, I>, StoreError> {
        let key = format_part_key(namespace, self.head_id, 0);
        retry_on_corruption(StoreError::is_corrupt, || async {
            let object = store.get(&key, Priority::Warming).await?;
            let (bytes, _) = object.ok_or_else(|| StoreError::NotFound { key: key.clone() })?;
            decode_pinned_head(&key, &bytes)
        })
        .await
    }
}

impl<I> Job<I> {
    /// Returns the pin, if the job is one.
    pub fn get_pin(&self) -> Option<&Pin> {
        match &self.kind {
            JobKind::Pin(pin) => Some(pin),
            _ => None,
        }
    }
}

impl<S, I> Head<S, I> {
    /// Returns the name, the job and the pin of each snapshot, oldest first.
    pub fn list_snapshots(&self) -> impl Iterator<Item = (&str, &Job<I>, &Pin)> {
        self.jobs.iter().filter_map(|job| match &job.kind {
            JobKind::Pin(pin) => Some((pin.name.as_deref()?, job, pin)),
            _ => None,
        })
    }
}

/// Stores `base` if its successor `proposed` pins it.
pub async fn write_pinned_head<S: Clone + Serialize, I: Clone + Serialize>(
    store: &Store,
    namespace: &str,
    base: &Head<S, I>,
    proposed: &Head<S, I>,
) -> Result<(), StoreError> {
    let id = get_pinned_head_id(base.version);
    if proposed.find_job(proposed.version).and_then(Job::get_pin).is_none_or(|pin| pin.head_id != id) {
        return Ok(());
    }
    let mut head = Head { idempotency_archives: Vec::new(), restore: None, ..base.clone() };
    // A purge must know that a committed import has already overwritten rows of this version.
    head.jobs.retain(|job| matches!(job.kind, JobKind::Import(_)));
    let key = format_part_key(namespace, id, 0);
    store.put(&key, seal(&key, &head), Priority::Head).await
}
