//! The objects on which the rows of a version depend. A recovery and a check for lost objects share this definition.

use crate::keys::format_artifact_pattern;
use crate::{ArtifactId, Head, LogEntry, Manifest, format_part_key};

/// What a reference states about the objects of an artifact.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ArtifactSize {
    /// Their number.
    pub part_count: u32,
    /// A lower bound on the sum of their lengths.
    pub byte_count: u64,
}

impl ArtifactSize {
    /// One object of an unknown length.
    pub const SINGLE_OBJECT: Self = Self::from_length(1);

    const fn from_length(byte_count: u64) -> Self {
        Self { part_count: 1, byte_count }
    }

    /// Returns a lower bound on the length of each object. None is empty.
    pub fn get_min_part_length(&self) -> u64 {
        if self.part_count == 1 { self.byte_count.max(1) } else { 1 }
    }

    /// Returns the key of a missing or truncated object of the artifact `id`. If only their sum is too short, it returns a
    /// pattern for all of them.
    pub fn find_incomplete_key(
        &self,
        namespace: &str,
        id: ArtifactId,
        find_length: impl Fn(&str) -> Option<u64>,
    ) -> Option<String> {
        let mut stored_bytes = 0;
        for key in (0..self.part_count).map(|part| format_part_key(namespace, id, part)) {
            match find_length(&key).filter(|&length| length >= self.get_min_part_length()) {
                Some(length) => stored_bytes += length,
                None => return Some(key),
            }
        }
        (stored_bytes < self.byte_count).then(|| format_artifact_pattern(namespace, id))
    }
}

impl LogEntry {
    pub(crate) fn get_artifact_size(&self) -> ArtifactSize {
        ArtifactSize::from_length(self.length)
    }
}

/// Lists the artifacts that the rows of `head` need, some of them repeatedly. `manifest` is that of `head`. No row depends
/// on an archive, and indexers replace a lost validation set or splitter.
pub fn list_row_artifacts<S, I, R>(
    head: &Head<S, I>,
    manifest: &Manifest<R>,
    measure_run: fn(&R) -> ArtifactSize,
) -> Vec<(ArtifactId, ArtifactSize)> {
    let manifest_ids = head.get_manifest_id().into_iter().chain(manifest.base_ids.iter().copied());
    let mut artifacts = Vec::from_iter(manifest_ids.map(|id| (id, ArtifactSize::SINGLE_OBJECT)));
    artifacts.extend(head.log.iter().map(|entry| (entry.id, entry.get_artifact_size())));
    for run in &manifest.runs {
        artifacts.push((run.id, measure_run(&run.info)));
        artifacts.extend(run.deletes.get_stored_id().map(|id| (id, ArtifactSize::SINGLE_OBJECT)));
        artifacts.extend(run.overlay.layers.iter().map(|layer| {
            let end_offset = layer.pages.iter().map(|page| page.offset + page.length).fold(0, u64::max);
            (layer.artifact_id, ArtifactSize::from_length(end_offset))
        }));
    }
    artifacts
}
