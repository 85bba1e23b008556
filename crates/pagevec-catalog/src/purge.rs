//! The progress of purges in the head. See `journal/erasure-proofs.md`.
//!
//! The names of fields are the stored format: see `docs/internals/format.md`.

use serde::{Deserialize, Serialize};

/// A request to erase all rows that were deleted or overwritten up to a version. It outlives the deletion of the namespace.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Purge {
    /// The version that committed the last request, or 0.
    pub requested_version: u64,
    /// What a listing of the bucket has last shown.
    #[serde(default, rename = "erasure_proof")]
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
    use pagevec_storage::{seal, seal_body};

    use crate::upgrade::decode_head_content;
    use crate::{Head, Receipts};

    #[test]
    fn proof_of_a_format_without_the_versioning_probe_is_discarded() {
        for (format_version, expected_version) in [(6, 0), (7, 5)] {
            let mut head = Head::<(), ()>::default();
            head.purge.proof.erased_through_version = 5;
            let bytes = seal_body("key", format_version, &seal("key", &(head, Receipts::default()))[16..]);
            let (head, _) = decode_head_content::<(), ()>("name", "key", &bytes, 0).unwrap();
            assert_eq!(head.purge.proof.erased_through_version, expected_version);
        }
    }
}
