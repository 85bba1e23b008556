//! Bounds the unindexed patches, which every query node holds, and which each filter on their attributes applies.

use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::{Patch, WriteRequest};

use crate::limits::Limits;
use crate::state::Head;

/// Beyond `max_log_patch_bytes`, small patches may add this fraction of it, so that they do not wait for bulk patches.
const RESERVE_DIVISOR: u64 = 8;
const MAX_SMALL_ROW_COUNT: usize = 256;
const MAX_SMALL_PATCH_BYTES: usize = 64 << 10;

/// Fails if the log of `head` has no room for the patches of `request`, whose filter patches at least `match_count` rows.
pub(super) fn check_patch_backlog(
    limits: &Limits,
    head: &Head,
    request: &WriteRequest,
    match_count: usize,
) -> Result<()> {
    let limit = limits.max_log_patch_bytes;
    let mut byte_count = 0;
    // The entry that reaches the limit can exceed it by far, so only later ones use the reserve.
    let mut reserve_bytes = 0;
    for entry in &head.log {
        reserve_bytes += if byte_count >= limit { entry.patch_bytes } else { 0 };
        byte_count += entry.patch_bytes;
    }
    let is_small = || {
        request.patches.len() + match_count <= MAX_SMALL_ROW_COUNT
            && request.filter_patch.as_ref().is_none_or(|patch| !patch.allows_partial)
            && request.list_patches().map(Patch::get_memory_bytes).sum::<usize>() <= MAX_SMALL_PATCH_BYTES
    };
    if request.list_patches().next().is_none()
        || byte_count < limit
        || reserve_bytes < limit / RESERVE_DIVISOR && is_small()
    {
        return Ok(());
    }
    let message = format!(
        "the unindexed log has {byte_count} of {limit} bytes of patches; patches resume when an indexer has caught up"
    );
    Err(Error::new(ErrorCode::WriteBacklog, message))
}
