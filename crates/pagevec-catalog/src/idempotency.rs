//! Idempotency records, which recognize a write that a client sends again.
//!
//! A [`Receipt`](crate::Receipt) covers the attempts of one node, within seconds. A client repeats a request
//! minutes later, so the head object holds only the newest records, and references archives of the others.

use serde::{Deserialize, Serialize};

use crate::{AppliedCounts, ArtifactId, Receipt};

/// What identifies a client's write across its attempts.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct WriteIdentity {
    /// Hash of the client's idempotency key.
    pub key_hash: Option<u64>,
    /// Hash of the request's operation and body. With `key_hash`, it also covers the name of the client's API key.
    pub fingerprint: u64,
    /// The fingerprint without that name, as releases up to 0.3.0 and nodes without API keys record it.
    pub unscoped_fingerprint: Option<u64>,
    /// Whether the client declares an earlier attempt, which may have been refused or committed.
    pub is_retry: bool,
    /// Wall-clock time at which this attempt reached a node.
    pub arrival_time_ms: u64,
}

impl WriteIdentity {
    /// Returns the hash under which the write is recorded.
    pub fn get_lookup_hash(&self) -> u64 {
        self.key_hash.unwrap_or(self.fingerprint)
    }

    /// Whether an attempt that arrived before this one may have been committed.
    pub fn may_be_repetition(&self) -> bool {
        self.key_hash.is_some() || self.is_retry
    }

    /// Returns the record of this attempt, committed with `receipt` at `time_ms`.
    pub fn create_record(&self, receipt: Receipt, time_ms: u64) -> IdempotencyRecord {
        let Receipt { version, matched_count, applied_counts, .. } = receipt;
        let Self { fingerprint, is_retry, .. } = *self;
        let lookup_hash = self.get_lookup_hash();
        IdempotencyRecord {
            lookup_hash,
            version,
            fingerprint,
            time_ms,
            matched_count,
            is_retry,
            applied_counts,
            was_skipped: false,
        }
    }
}

/// A committed write of a client. It is stored as a tuple, so the order of the fields is the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "RecordTuple")]
pub struct IdempotencyRecord {
    /// See [`WriteIdentity::get_lookup_hash`].
    pub lookup_hash: u64,
    /// The version that committed the write.
    pub version: u64,
    /// See [`WriteIdentity::fingerprint`].
    pub fingerprint: u64,
    /// Wall-clock time of the commit.
    pub time_ms: u64,
    /// Number of rows that the write's delete filter matched.
    pub matched_count: u32,
    /// Whether the committed attempt was a retry.
    pub is_retry: bool,
    /// Set if the write has a patch or a condition.
    #[serde(default)]
    pub applied_counts: Option<AppliedCounts>,
    /// Whether the attempt was only recorded, and not executed.
    #[serde(default)]
    pub was_skipped: bool,
}

impl IdempotencyRecord {
    /// Returns whether the request had an idempotency key.
    pub fn has_key(&self) -> bool {
        self.lookup_hash != self.fingerprint
    }
}

type RecordTuple = (u64, u64, u64, u64, u32, bool, Option<AppliedCounts>, bool);

impl From<IdempotencyRecord> for RecordTuple {
    fn from(record: IdempotencyRecord) -> Self {
        let IdempotencyRecord {
            lookup_hash,
            version,
            fingerprint,
            time_ms,
            matched_count,
            is_retry,
            applied_counts,
            was_skipped,
        } = record;
        (lookup_hash, version, fingerprint, time_ms, matched_count, is_retry, applied_counts, was_skipped)
    }
}

/// The records that are in no archive yet.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InlineRecords {
    /// Oldest first.
    pub records: Vec<IdempotencyRecord>,
    /// `time_ms` of the newest keyless record that was dropped for lack of space, before its retention ended.
    pub evicted_through_ms: Option<u64>,
    /// Wall-clock time up to which any request may have been committed without a record.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unrecorded_through_ms: Option<u64>,
    /// Like `unrecorded_through_ms`, only for keyless requests other than writes.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unrecorded_controls_through_ms: Option<u64>,
    /// Wall-clock time up to which a recovery may have lost the records of keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unrecorded_keys_through_ms: Option<u64>,
}

impl InlineRecords {
    /// Records that a recovery has dropped `archive`, whose object is missing.
    pub(crate) fn record_missing_archive(&mut self, archive: &IdempotencyArchive) {
        let find_time = |has_key| archive.may_hold_records(has_key).then_some(archive.time_ms);
        self.evicted_through_ms = self.evicted_through_ms.max(find_time(false));
        self.unrecorded_keys_through_ms = self.unrecorded_keys_through_ms.max(find_time(true));
    }
}

/// An artifact of one part, which holds a sorted list of records.
///
/// It is stored as a tuple, so the order of the fields is the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "ArchiveTuple")]
pub struct IdempotencyArchive {
    /// Its epoch is the version that added the archive to the head.
    pub id: ArtifactId,
    /// The largest `time_ms` of its records.
    pub time_ms: u64,
    /// The largest version of its retries without a key, or 0. Most first attempts need not read the archive.
    #[serde(default)]
    pub retry_version: u64,
    /// [`IdempotencyRecord::has_key`] of all its records. `None` if it can have both kinds.
    #[serde(default)]
    pub has_keys: Option<bool>,
    /// A lower bound on its age: the sum of the times for which committers have known it, by their monotonic clocks.
    #[serde(default)]
    pub age_seconds: u64,
    /// A Bloom filter of the fingerprints of its retries without a key. `None` if it has none, or if they are unknown.
    #[serde(default)]
    pub retry_filter: Option<RetryFilter>,
}

type RetryFilter = [u64; 4];
type ArchiveTuple = (ArtifactId, u64, u64, Option<bool>, u64, Option<RetryFilter>);

/// Returns the word index and the mask of each bit that `fingerprint` sets in a [`RetryFilter`].
fn list_filter_bits(fingerprint: u64) -> [(usize, u64); 2] {
    [fingerprint as u8, (fingerprint >> 8) as u8].map(|bit| (usize::from(bit / 64), 1 << (bit % 64)))
}

impl From<IdempotencyArchive> for ArchiveTuple {
    fn from(archive: IdempotencyArchive) -> Self {
        (
            archive.id,
            archive.time_ms,
            archive.retry_version,
            archive.has_keys,
            archive.age_seconds,
            archive.retry_filter,
        )
    }
}

impl IdempotencyArchive {
    /// Describes the artifact `id`, which holds `records`. Either all of them have a key, or none has.
    pub fn new(id: ArtifactId, records: &[IdempotencyRecord]) -> Self {
        let retries = records.iter().filter(|record| record.is_retry && !record.has_key());
        let mut retry_filter = None::<RetryFilter>;
        for (index, mask) in retries.clone().flat_map(|record| list_filter_bits(record.fingerprint)) {
            retry_filter.get_or_insert_default()[index] |= mask;
        }
        Self {
            id,
            time_ms: records.iter().map(|record| record.time_ms).fold(0, u64::max),
            retry_version: retries.map(|record| record.version).fold(0, u64::max),
            has_keys: records.first().map(IdempotencyRecord::has_key),
            age_seconds: 0,
            retry_filter,
        }
    }

    /// Returns whether the archive can hold a retry without a key that has `fingerprint`.
    pub fn may_hold_retry(&self, fingerprint: u64) -> bool {
        let has_bits = |filter: RetryFilter| {
            list_filter_bits(fingerprint).iter().all(|&(index, mask)| filter[index] & mask != 0)
        };
        self.retry_version > 0 && self.retry_filter.is_none_or(has_bits)
    }

    /// Returns whether the archive can hold records whose [`IdempotencyRecord::has_key`] is `has_key`.
    pub fn may_hold_records(&self, has_key: bool) -> bool {
        self.has_keys != Some(!has_key)
    }
}
