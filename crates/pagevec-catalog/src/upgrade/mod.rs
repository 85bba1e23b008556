//! Decodes the catalog's objects of every stored format into the current types.
//!
//! A conversion happens in memory, on every read. The next swap stores a converted head in the current format, and
//! immutable objects, such as pinned heads, keep theirs.

mod commit_order;
mod imports;
mod jobs;
mod manifests;
pub mod version_1;

use pagevec_storage::{StoreError, read_format_version, unseal, unseal_upgrading};
use serde::Deserialize;
use serde::de::{DeserializeOwned, IgnoredAny};

pub(crate) use self::commit_order::{COPY_ARTIFACT_NONCE, upgrade_commit_order};
pub(crate) use self::jobs::StoredJob;
pub use self::manifests::decode_manifest;
pub(crate) use self::manifests::recount_deletes;
use crate::pins::PinnedHead;
use crate::{Features, Head, HeadContent, IdempotencyArchive, Receipts};

/// The import state of a head, whose type this crate does not know.
pub trait UpgradeImports: DeserializeOwned {
    /// Converts the imports of `head`, which has just been decoded from `format_version`.
    fn upgrade_imports<S>(head: &mut Head<S, Self>, format_version: u32);
}

#[cfg(test)]
impl UpgradeImports for () {
    fn upgrade_imports<S>(_: &mut Head<S, Self>, _: u32) {}
}

/// The part of a head that every later release keeps decodable.
#[derive(Deserialize)]
struct FeatureHeader {
    features: Features,
}

/// Decodes the head of `namespace` or its copy, which was read from `key` at the wall-clock time `now_ms`.
pub fn decode_head_content<S: DeserializeOwned, I: UpgradeImports>(
    namespace: &str,
    key: &str,
    bytes: &[u8],
    now_ms: u64,
) -> Result<HeadContent<S, I>, StoreError> {
    let decoded = unseal_upgrading::<version_1::HeadObject, (Head<S, I>, Receipts)>(key, bytes);
    // The data of an unknown feature can fail to decode. Such an object must not be replaced as a corrupt one is.
    if decoded.is_err()
        && let Ok((header, IgnoredAny)) = unseal::<(FeatureHeader, _)>(key, bytes)
    {
        header.features.check_writer_support(namespace)?;
    }
    let (mut head, mut receipts) = decoded?;
    head.features.check_reader_support(namespace)?;
    let format_version = get_format_version(bytes);
    upgrade_head(&mut head, format_version);
    I::upgrade_imports(&mut head, format_version);
    upgrade_receipts(&mut receipts, &head.idempotency_archives, format_version, now_ms);
    Ok((head.into(), receipts))
}

/// Decodes a pinned head. The head with the pin has all of its features.
pub(crate) fn decode_pinned_head<S: DeserializeOwned, I: DeserializeOwned>(
    key: &str,
    bytes: &[u8],
) -> Result<PinnedHead<S, I>, StoreError> {
    let mut head = unseal_upgrading::<version_1::Head, _>(key, bytes)?;
    let format_version = get_format_version(bytes);
    upgrade_head(&mut head, format_version);
    Ok(PinnedHead { head, omits_imports: format_version == 3 })
}

/// Returns the format version of `bytes`, which have been decoded.
pub fn get_format_version(bytes: &[u8]) -> u32 {
    read_format_version(bytes).expect("a decoded object has a header")
}

/// Sets the fields of `head` whose defaults do not describe a head of `format_version`.
fn upgrade_head<S, I>(head: &mut Head<S, I>, format_version: u32) {
    if format_version == 1 {
        // Even a settled namespace has work for an indexer: the conversion of its runs.
        head.maintenance_due_ms = Some(0);
    }
    if format_version <= 6 {
        imports::add_wildcard_receipt(head);
    }
}

/// Records which idempotency records a head of `format_version` can lack.
fn upgrade_receipts(
    receipts: &mut Receipts,
    archives: &[IdempotencyArchive],
    format_version: u32,
    now_ms: u64,
) {
    let records = &mut receipts.idempotency;
    match format_version {
        // Format 1 has no records, and formats 2 to 5 do not show when they replaced it.
        ..=5 => records.unrecorded_through_ms = Some(now_ms),
        // Early builds of format 6 did not store when they replaced format 4 or 5.
        6 => {
            // Formats 2 and 3 lack these records.
            records.unrecorded_controls_through_ms = Some(now_ms);
            // Format 1 cannot read a head with a record, so its last commit precedes every record.
            let inline_times_ms = records.records.iter().map(|record| record.time_ms);
            let record_times_ms = inline_times_ms.chain(archives.iter().map(|archive| archive.time_ms));
            records.unrecorded_through_ms.get_or_insert(record_times_ms.fold(now_ms, u64::min));
        }
        _ => {}
    }
}
