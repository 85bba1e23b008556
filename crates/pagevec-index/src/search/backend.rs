//! The I/O that a search needs from its host.

use std::sync::Arc;

use bytes::Bytes;

use super::{RangeRead, RangeScorer, ScanQuery, ScanReply, ScoredRange, SegmentTask};
use crate::{Extent, FormatError, LoadedPages, PageStage, SectionPage};

/// The owners of the segments and the object store, as a search sees them.
pub trait SearchBackend: Sync {
    type Error: From<FormatError> + Send;

    /// Runs [`execute_scan`](super::execute_scan) on `tasks`, split and ordered in any way.
    fn scan(
        &self,
        query: Arc<ScanQuery>,
        tasks: Vec<SegmentTask>,
    ) -> impl Future<Output = Result<Vec<ScanReply>, Self::Error>> + Send;

    /// Reads `extents` in parallel, and returns their bytes in the same order.
    fn read(&self, extents: Vec<Extent>) -> impl Future<Output = Result<Vec<Bytes>, Self::Error>> + Send;

    /// Runs `reads` in parallel, and returns their scored records in the same order. Override it to
    /// score each range when it arrives, so that the bytes of a round are never held at once.
    fn read_scored(
        &self,
        reads: Vec<RangeRead>,
        scorer: Arc<RangeScorer>,
    ) -> impl Future<Output = Result<Vec<ScoredRange>, Self::Error>> + Send {
        async move {
            let ranges = self.read(reads.iter().map(|read| read.extent).collect()).await?;
            reads.iter().zip(ranges).map(|(read, bytes)| Ok(scorer.score_range(read, &bytes)?)).collect()
        }
    }

    /// See [`PageHost::load_pages`](crate::PageHost::load_pages), for log objects. Override it to cache the pages, and
    /// to reserve their memory.
    fn load_pages(
        &self,
        _stage: PageStage,
        extents: Vec<Extent>,
    ) -> impl Future<Output = Result<LoadedPages, Self::Error>> + Send {
        async move {
            let pages = extents.iter().zip(self.read(extents.clone()).await?);
            let pages = pages.map(|(extent, bytes)| SectionPage::decode(extent, bytes).map(Arc::new));
            Ok(LoadedPages { pages: pages.collect::<Result<_, _>>()?, memory: None })
        }
    }

    /// Returns the `max_bytes` of the [`PageBatches`](crate::PageBatches) of log objects.
    fn get_max_page_batch_bytes(&self) -> u64 {
        u64::MAX
    }

    /// Runs `work`, which takes milliseconds. Override it to keep such work off threads that serve other queries.
    fn compute<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send {
        async { work() }
    }

    /// Like [`Self::compute`], for the `work` of a costly filter, which must not share a queue with other kinds of query.
    fn compute_heavy<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = T> + Send {
        self.compute(work)
    }

    /// Records that the search has decoded `byte_count` more bytes of its answer. The error ends the search.
    fn charge_memory(&self, _byte_count: usize) -> Result<(), Self::Error> {
        Ok(())
    }

    /// Records that the candidates of the running search can take `byte_count` bytes in all, until it ends. The error
    /// ends the search.
    fn reserve_candidate_memory(
        &self,
        _byte_count: usize,
    ) -> impl Future<Output = Result<(), Self::Error>> + Send {
        async { Ok(()) }
    }

    /// Returns whether run `run_index` may have deleted or patched rows. If it has none, a row that was read
    /// without being a candidate needs no confirmation from its owner, which saves a stage.
    fn may_have_deletes(&self, _run_index: u32) -> bool {
        true
    }
}
