//! The record of recently committed requests, which makes a retried request take effect once.
//!
//! These types are stored: see `docs/internals/format.md`.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};

use crate::InlineRecords;

/// Proof that a request was committed. It is stored as a tuple, so the order of the fields is the stored format.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "ReceiptTuple")]
pub struct Receipt {
    /// The id that the requester chose at random.
    pub request_id: u64,
    /// The version that committed the request.
    pub version: u64,
    /// Number of rows that the request's delete filter matched.
    pub matched_count: u32,
    /// Set if the request has a patch or a condition.
    #[serde(default)]
    pub applied_counts: Option<AppliedCounts>,
}

type ReceiptTuple = (u64, u64, u32, Option<AppliedCounts>);

impl From<Receipt> for ReceiptTuple {
    fn from(receipt: Receipt) -> Self {
        (receipt.request_id, receipt.version, receipt.matched_count, receipt.applied_counts)
    }
}

/// The rows that a write changed, apart from the matches of its delete filter. The head has up to 1,536 of these,
/// so they are stored as one integer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "u64", from = "u64")]
pub struct AppliedCounts {
    /// Number of upserted rows.
    pub upserted_count: u32,
    /// Number of rows patched by id, plus those patched by filter.
    pub patched_count: u32,
    /// Number of ids deleted by name that the delete filter did not match.
    pub deleted_count: u32,
    /// Whether the filter of a partial patch matched further rows.
    pub has_remaining_rows: bool,
}

/// The width of each stored count, which the limits on a write with a patch or a condition guarantee.
const COUNT_BIT_COUNT: u32 = 21;

impl AppliedCounts {
    /// The largest value of each count.
    pub const MAX_COUNT: u32 = (1 << COUNT_BIT_COUNT) - 1;
}

impl From<AppliedCounts> for u64 {
    fn from(counts: AppliedCounts) -> Self {
        let fields = [counts.deleted_count, counts.patched_count, counts.upserted_count].into_iter();
        fields
            .fold(counts.has_remaining_rows.into(), |bits, count| bits << COUNT_BIT_COUNT | Self::from(count))
    }
}

impl From<u64> for AppliedCounts {
    fn from(bits: u64) -> Self {
        let [upserted_count, patched_count, deleted_count, flag] =
            [0, 1, 2, 3].map(|index| (bits >> (index * COUNT_BIT_COUNT)) as u32 % (1 << COUNT_BIT_COUNT));
        Self { upserted_count, patched_count, deleted_count, has_remaining_rows: flag == 1 }
    }
}

/// What a head proves about a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestStatus {
    /// The request took effect.
    Committed(Receipt),
    /// The request took no effect up to and including this head.
    Absent,
    /// Its receipt may have been dropped. Committing it now could apply it twice.
    Unknown,
}

/// The receipts of every request committed after version `floor`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipts {
    floor: u64,
    entries: VecDeque<Receipt>,
    /// The newest records of clients' writes.
    #[serde(default)]
    pub idempotency: InlineRecords,
}

impl Receipts {
    /// Returns the requests that `version` has committed, in the order of their execution.
    pub fn list_request_ids(&self, version: u64) -> impl Iterator<Item = u64> {
        self.entries
            .iter()
            .filter(move |receipt| receipt.version == version)
            .map(|receipt| receipt.request_id)
    }

    /// Looks up a request that is known not to have been committed at or before `base_version`.
    pub fn get_status(&self, request_id: u64, base_version: u64) -> RequestStatus {
        let mut candidates = self.entries.iter().rev().take_while(|receipt| receipt.version > base_version);
        match candidates.find(|receipt| receipt.request_id == request_id) {
            Some(receipt) => RequestStatus::Committed(*receipt),
            None if base_version >= self.floor => RequestStatus::Absent,
            None => RequestStatus::Unknown,
        }
    }

    /// Adds `receipt` and drops the oldest ones beyond `retained_count`.
    pub fn record(&mut self, receipt: Receipt, retained_count: usize) {
        self.entries.push_back(receipt);
        let excess_count = self.entries.len().saturating_sub(retained_count);
        if let Some(dropped) = self.entries.drain(..excess_count).next_back() {
            self.floor = dropped.version;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dropped_receipt_makes_older_requests_unknown() {
        let mut receipts = Receipts::default();
        let entries = [(10, 1), (20, 2), (21, 2), (30, 3)].map(|(request_id, version)| Receipt {
            request_id,
            version,
            matched_count: 0,
            applied_counts: None,
        });
        entries.iter().for_each(|receipt| receipts.record(*receipt, 2));
        assert_eq!(receipts.get_status(20, 1), RequestStatus::Unknown);
        assert_eq!(receipts.get_status(21, 1), RequestStatus::Committed(entries[2]));
        assert_eq!(receipts.get_status(30, 2), RequestStatus::Committed(entries[3]));
        assert_eq!(receipts.get_status(40, 2), RequestStatus::Absent);
    }
}
