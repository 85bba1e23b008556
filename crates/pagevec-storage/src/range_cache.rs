//! Avoids duplicate range reads: merges identical reads in flight, and caches finished ones if that is configured, or
//! if their prefix is throttled.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;

use crate::block_cache::BlockCache;
use crate::corruption::is_rereading;
use crate::{Priority, SharedLoad, SingleFlight, StoreError};

/// The capacity for throttled prefixes if none is configured. A topic that overloads one prefix lies in few objects.
const THROTTLED_CACHE_BYTES: u64 = 128 << 20;

/// The priority is part of the key, so that a query never waits behind a background read.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct RangeRequest {
    pub key: Arc<str>,
    pub range: Range<u64>,
    pub priority: Priority,
}

pub(crate) struct RangeCache {
    in_flight: SingleFlight<RangeRequest, Result<Bytes, StoreError>>,
    /// The configured capacity. With 0, only the reads of throttled prefixes are cached.
    block_cache_bytes: u64,
    /// It is created by the first insertion.
    blocks: OnceLock<BlockCache>,
}

impl RangeCache {
    pub fn new(block_cache_bytes: u64) -> Self {
        Self { in_flight: SingleFlight::default(), block_cache_bytes, blocks: OnceLock::new() }
    }

    /// Returns whether a query would get `range` of `key` from the cache.
    pub fn contains_range(&self, key: &str, range: &Range<u64>) -> bool {
        self.blocks.get().is_some_and(|blocks| blocks.find_slices(&key.into(), range).is_some())
    }

    /// Returns the cached bytes, joins an identical read, or runs the future that `start_read` returns.
    /// `is_throttled` tells whether the prefix of the key has a rate limit.
    pub async fn get_or_read<F>(
        &self,
        request: RangeRequest,
        start_read: impl FnOnce(RangeRequest) -> F,
        is_throttled: impl FnOnce() -> bool,
    ) -> Result<Bytes, StoreError>
    where
        F: Future<Output = Result<Bytes, StoreError>> + Send + 'static,
    {
        if request.priority != Priority::Query {
            return self.merge_read(request, start_read).await;
        }
        let RangeRequest { key, range, .. } = &request;
        if let Some(blocks) = self.blocks.get() {
            if is_rereading() {
                blocks.remove_range(key, range);
            } else if let Some(slices) = blocks.find_slices(key, range) {
                metrics::counter!("pagevec_store_block_cache_hits_total").increment(1);
                return Ok(slices.concat().into());
            }
        }
        let bytes = self.merge_read(request.clone(), start_read).await?;
        if self.block_cache_bytes > 0 || is_throttled() {
            let capacity_bytes =
                if self.block_cache_bytes > 0 { self.block_cache_bytes } else { THROTTLED_CACHE_BYTES };
            self.blocks.get_or_init(|| BlockCache::new(capacity_bytes)).insert_range(key, range, &bytes);
        }
        Ok(bytes)
    }

    fn merge_read<F, S>(&self, request: RangeRequest, start_read: S) -> SharedLoad<Result<Bytes, StoreError>>
    where
        F: Future<Output = Result<Bytes, StoreError>> + Send + 'static,
        S: FnOnce(RangeRequest) -> F,
    {
        let mut is_merged = true;
        let read = self.in_flight.join_load(request, |request| {
            is_merged = false;
            start_read(request.clone())
        });
        if is_merged {
            metrics::counter!("pagevec_store_merged_reads_total").increment(1);
        }
        read
    }
}
