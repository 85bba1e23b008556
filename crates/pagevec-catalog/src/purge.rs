//! The progress of purges in the head. See `journal/erasure-proofs.md`.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use serde::{Deserialize, Serialize};

/// A request to erase all rows that were deleted or overwritten up to a version. It outlives the deletion of the namespace.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    /// The version that committed the last request, or 0.
    pub requested_version: u64,
    /// What a listing of the bucket has last shown. The fields `proof` and `erasure_proof` of earlier releases can be
    /// false, so they are ignored, and an indexer repeats the listing.
    #[serde(default, rename = "verified_proof")]
    pub proof: ErasureProof,
    /// Wall-clock time at which `proof` was recorded.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proven_at_ms: Option<u64>,
    /// Whether the versioning of the bucket has kept `proof` from raising its `erased_through_version`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_blocked_by_versioning: bool,
    /// Whether the objects must be listed once more, for uploads that took effect after the listing of `proof`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_relisting: bool,
}

/// The result of deleting all garbage that one listing has found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ErasureProof {
    /// Only pins, imports and noncurrent object versions can still hold a row that was deleted up to this version.
    pub purged_version: u64,
    /// No object holds a row that was deleted up to this version.
    pub erased_through_version: u64,
    /// The pins and imports that keep `erased_through_version` below `purged_version`.
    pub blocking_job_ids: Vec<u64>,
}

impl Purge {
    /// Records the request that `version` commits.
    pub fn record_request(&mut self, version: u64) {
        self.requested_version = version;
        self.is_blocked_by_versioning = false;
    }

    /// Records `proof`, which covers only current objects. With `is_bucket_versioned`, it proves no further erasure.
    pub fn record_proof(&mut self, proof: ErasureProof, is_bucket_versioned: bool, now_ms: u64) {
        let proven_version = self.proof.erased_through_version;
        let erased_through_version = match is_bucket_versioned {
            false => proven_version.max(proof.erased_through_version),
            true => proven_version,
        };
        self.proof = ErasureProof { erased_through_version, ..proof };
        self.proven_at_ms = Some(now_ms);
        self.is_blocked_by_versioning = is_bucket_versioned;
        self.needs_relisting = true;
    }

    /// Returns whether the last request is incomplete.
    pub fn is_pending(&self) -> bool {
        self.proof.erased_through_version < self.requested_version
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[derive(Serialize)]
    struct StoredPurge {
        requested_version: u64,
        #[serde(flatten)]
        proofs: BTreeMap<&'static str, ErasureProof>,
    }

    #[test]
    fn proofs_of_earlier_releases_are_discarded() {
        for (field_name, expected_version) in [("proof", 0), ("erasure_proof", 0), ("verified_proof", 5)] {
            let proof = ErasureProof { purged_version: 5, erased_through_version: 5, ..Default::default() };
            let stored = StoredPurge { requested_version: 5, proofs: [(field_name, proof)].into() };
            let purge: Purge =
                pagevec_storage::unseal("key", &pagevec_storage::seal("key", &stored)).unwrap();
            assert_eq!((purge.requested_version, purge.proof.erased_through_version), (5, expected_version));
        }
    }
}
