//! Avoids duplicate range reads: merges identical reads in flight, and optionally caches finished ones.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use quick_cache::sync::Cache;
use rustc_hash::FxBuildHasher;

use crate::corruption::is_rereading;
use crate::{Priority, SharedLoad, SingleFlight, StoreError};

/// The expected length of a cached range, which sizes the cache's tables.
const TYPICAL_BLOCK_BYTES: u64 = 64 << 10;
/// The memory of a cache entry beyond its key and its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// The priority is part of the key, so that a query never waits behind a background read.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct RangeRequest {
    pub key: Arc<str>,
    pub range: Range<u64>,
    pub priority: Priority,
}

#[derive(Clone)]
struct BlockWeighter;

impl quick_cache::Weighter<RangeRequest, Bytes> for BlockWeighter {
    fn weight(&self, request: &RangeRequest, bytes: &Bytes) -> u64 {
        (request.key.len() + bytes.len() + ENTRY_OVERHEAD_BYTES) as u64
    }
}

pub(crate) struct RangeCache {
    in_flight: SingleFlight<RangeRequest, Result<Bytes, StoreError>>,
    blocks: Option<Cache<RangeRequest, Bytes, BlockWeighter, FxBuildHasher>>,
}

impl RangeCache {
    pub fn new(block_cache_bytes: u64) -> Self {
        let blocks = (block_cache_bytes > 0).then(|| {
            let entry_count = block_cache_bytes.div_ceil(TYPICAL_BLOCK_BYTES) as usize;
            Cache::with(entry_count, block_cache_bytes, BlockWeighter, FxBuildHasher, Default::default())
        });
        Self { in_flight: SingleFlight::default(), blocks }
    }

    /// Returns the cached bytes, joins an identical read, or runs the future that `start_read` returns.
    pub async fn get_or_read<F>(
        &self,
        request: RangeRequest,
        start_read: impl FnOnce(RangeRequest) -> F,
    ) -> Result<Bytes, StoreError>
    where
        F: Future<Output = Result<Bytes, StoreError>> + Send + 'static,
    {
        let Some(blocks) = self.blocks.as_ref().filter(|_| request.priority == Priority::Query) else {
            return self.merge_read(request, start_read).await;
        };
        if is_rereading() {
            blocks.remove(&request);
        } else if let Some(bytes) = blocks.get(&request) {
            metrics::counter!("pagevec_store_block_cache_hits_total").increment(1);
            return Ok(bytes);
        }
        let bytes = self.merge_read(request.clone(), start_read).await?;
        // The response can be a slice of a larger receive buffer, which the cache must not retain.
        blocks.insert(request, Bytes::copy_from_slice(&bytes));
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
