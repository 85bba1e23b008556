//! Searches the bytes of the bucket for the vectors of purged rows.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_catalog::get_epoch;
use pagevec_serving::state::find_import;

use super::{Model, NamespaceModel, Objects, get_commit_version, parse_part_key};
use crate::table::Table;

/// Shorter vectors also occur by chance, as parts of other data.
pub const TRACED_DIMENSION: usize = 5;
/// The first coordinate of every traced vector. No other coordinate of any row has this value.
pub const TRACED_COORDINATE: f32 = 7.0;

type VectorBytes = [u8; TRACED_DIMENSION * size_of::<f32>()];

#[derive(Default)]
pub struct ErasureModel {
    /// The rows of the uploaded parts of each import, by job id.
    pub imported_rows: BTreeMap<u64, Table>,
    /// The version of the namespace at which each data object was last created, by key.
    pub upload_versions: BTreeMap<String, u64>,
}

fn list_traced_vectors(table: &Table) -> impl Iterator<Item = VectorBytes> {
    let rows = table.values().filter(|row| row.vector[0] == TRACED_COORDINATE);
    rows.filter_map(|row| {
        Vec::from_iter(row.vector.iter().flat_map(|value| value.to_le_bytes())).try_into().ok()
    })
}

impl NamespaceModel {
    /// Returns the version that recorded the current proof.
    pub(super) fn find_proof_version(&self) -> u64 {
        let mut heads = self.retention.list_heads(0);
        let proof_head = heads.find(|head| head.purge.proven_at_ms == self.head.purge.proven_at_ms);
        proof_head.expect("the current head has the proof").version
    }

    /// Returns whether `key` was created after `listed_version`, and has belonged to no version and no open import
    /// since. Such an upload can take effect after the listing of a purge.
    fn is_late_upload(&self, key: &str, listed_version: u64) -> bool {
        parse_part_key(key).zip(self.erasure.upload_versions.get(key)).is_some_and(|((_, id), &version)| {
            version >= listed_version
                && !self.retention.is_referenced_since(id, version)
                && find_import(&self.head, get_epoch(id)).is_err()
        })
    }
}

impl Model {
    /// Returns the traced vectors that were deleted or overwritten up to `erased_version`, and not restored.
    fn list_purged_vectors(&self, namespace: &NamespaceModel, erased_version: u64) -> BTreeSet<VectorBytes> {
        let mut vectors = BTreeSet::new();
        // A write can delete an imported row before any version shows it.
        for (&job_id, rows) in &namespace.erasure.imported_rows {
            let mut heads = namespace.retention.list_heads(job_id);
            let Some(commit_version) = heads.find_map(|head| get_commit_version(head, job_id)) else {
                continue;
            };
            let mut remaining_rows = rows.clone();
            for (version, marker_id, _) in &namespace.committed_writes {
                if (commit_version..=erased_version).contains(version) {
                    self.get_write(*marker_id).0.apply(&mut remaining_rows);
                }
            }
            let remaining_vectors = BTreeSet::from_iter(list_traced_vectors(&remaining_rows));
            vectors.extend(list_traced_vectors(rows).filter(|vector| !remaining_vectors.contains(vector)));
        }
        for head in namespace.retention.list_heads(0).take_while(|head| head.version < erased_version) {
            vectors.extend(list_traced_vectors(&namespace.get_version(head.version).table));
        }
        for head in namespace.retention.list_heads(erased_version) {
            for vector in list_traced_vectors(&namespace.get_version(head.version).table) {
                vectors.remove(&vector);
            }
        }
        vectors
    }

    /// Panics if an object outside the other namespaces holds a vector that the proof of `namespace` covers.
    /// The last listing began after the publication of `listed_version`.
    pub(super) fn check_erased_bytes(
        &mut self,
        objects: &Objects,
        name: &str,
        namespace: &NamespaceModel,
        listed_version: u64,
    ) {
        let erased_version = namespace.head.purge.proof.erased_through_version;
        let vectors = self.list_purged_vectors(namespace, erased_version);
        if vectors.is_empty() {
            return;
        }
        self.count_event("search for purged vectors");
        if namespace.head.jobs.iter().any(|job| find_import(&namespace.head, job.id).is_ok()) {
            self.count_event("search for purged vectors with an open import");
        }
        for (key, bytes) in
            objects.iter().filter(|(key, _)| parse_part_key(key).is_none_or(|part| part.0 == name))
        {
            let has_purged_vector = bytes.windows(size_of::<VectorBytes>()).any(|window| {
                window.starts_with(&TRACED_COORDINATE.to_le_bytes()) && vectors.contains(window)
            });
            if has_purged_vector {
                assert!(
                    namespace.is_late_upload(key, listed_version),
                    "version {} of {name} is erased through {erased_version}, but {key}, created at version {:?}, \
                     has a purged vector",
                    namespace.head.version,
                    namespace.erasure.upload_versions.get(key)
                );
                self.count_event("purged vector in a late upload");
            }
        }
    }
}
