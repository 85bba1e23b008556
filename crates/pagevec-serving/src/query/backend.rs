//! Connects the I/O-free search steps to segment owners and to the store.

use std::hash::Hash;
use std::sync::Arc;
use std::task::{Context, Poll};

use bytes::Bytes;
use futures::future::{BoxFuture, join, join_all, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use pagevec_error::{Error, Result};
use pagevec_index::{
    Extent, IndexView, LoadedPages, PageStage, RangeRead, RangeScorer, ScanQuery, ScanReply, ScoredRange,
    Search, SearchBackend, SegmentTask,
};
use pagevec_storage::{Priority, retry_on_corruption};
use parking_lot::Mutex;
use scopeguard::ScopeGuard;

use super::quota::{CandidateCharge, ReadQuota};
use super::read_memo::ReadMemo;
use super::shared_round::RoundTicket;
use super::stages::{Stage, enter_stage};
use crate::artifacts::Artifacts;
use crate::query_waits::time_read_round;
use crate::segments::{RunSet, SegmentClient};

/// A larger round would take all of the store client's in-flight bytes, and other queries would queue behind it.
pub(super) const MAX_CONCURRENT_READ_COUNT: usize = 640;

type ScoredReads = Arc<ReadMemo<RangeRead, ScoredRange>>;

/// The range reads of one request. A search that is repeated on a newer version reuses them, whether or
/// not they have ended.
pub struct ReadSet {
    artifacts: Artifacts,
    pub(super) quota: ReadQuota,
    plain_reads: ReadMemo<Extent, Bytes>,
    /// They are valid only for an equal scorer, whose filter depends on the patches of a version.
    scored_reads: Mutex<Option<(Arc<RangeScorer>, ScoredReads)>>,
    /// The rounds whose callers have been dropped. The next round joins the reads that it needs, and cancels the others.
    abandoned_rounds: Mutex<FuturesUnordered<BoxFuture<'static, ()>>>,
    /// The number of started reads and their bytes.
    read_totals: Mutex<(u64, u64)>,
    /// The number of queries that share `quota`.
    pub(super) query_count: usize,
    ticket: Mutex<Option<RoundTicket>>,
    /// Shared by the reads of a request whose stages must not overlap.
    pub(super) stage_lock: Option<Arc<tokio::sync::Mutex<()>>>,
}

impl ReadSet {
    pub fn new(artifacts: Artifacts) -> Self {
        Self {
            artifacts,
            quota: ReadQuota::default(),
            plain_reads: ReadMemo::default(),
            scored_reads: Mutex::default(),
            abandoned_rounds: Mutex::default(),
            read_totals: Mutex::default(),
            query_count: 1,
            ticket: Mutex::default(),
            stage_lock: None,
        }
    }

    pub(super) fn with_quota(self, quota: &ReadQuota) -> Self {
        Self { quota: quota.clone(), ..self }
    }

    /// Returns an empty set for another search of the same request.
    pub(super) fn create_sibling(&self) -> Self {
        Self {
            stage_lock: self.stage_lock.clone(),
            ..Self::new(self.artifacts.clone()).with_quota(&self.quota)
        }
    }

    /// Must be held while the owners of segments are called.
    pub(super) async fn lock_stage(&self) -> Option<tokio::sync::MutexGuard<'_, ()>> {
        Some(self.stage_lock.as_ref()?.lock().await)
    }

    /// Makes the next reads part of the round of `ticket`, unless the result is dropped before them.
    pub(super) fn join_round(&self, ticket: Option<RoundTicket>) -> impl Sized {
        *self.ticket.lock() = ticket;
        scopeguard::guard((), |()| *self.ticket.lock() = None)
    }

    /// Returns the number of reads and their bytes.
    pub fn count_reads(&self) -> (u64, u64) {
        *self.read_totals.lock()
    }

    /// A task that drops a round and keeps this set must call this whenever it is polled. Otherwise the reads of that
    /// round keep their permits of the store client.
    pub(super) fn poll_abandoned_rounds(&self, context: &mut Context<'_>) {
        while self.abandoned_rounds.lock().poll_next_unpin(context) == Poll::Ready(Some(())) {}
    }

    /// Returns the reads of `scorer`, and drops those of any other.
    fn open_scored_reads(&self, scorer: &Arc<RangeScorer>) -> ScoredReads {
        let mut scored_reads = self.scored_reads.lock();
        scored_reads.take_if(|(known, _)| !known.has_same_inputs(scorer));
        scored_reads.get_or_insert_with(|| (scorer.clone(), Arc::default())).1.clone()
    }

    /// Reads `extents` in parallel.
    pub async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>> {
        self.read_verified(extents, None, |_, _| Ok(())).await
    }

    /// Like [`Self::read`], but repeats the read of each extent whose bytes `verify` finds corrupt. Extents of the runs of
    /// `record_runs` must be whole records.
    pub(super) async fn read_verified(
        &self,
        extents: Vec<Extent>,
        record_runs: Option<&RunSet>,
        verify: impl Fn(&Extent, &[u8]) -> Result<()> + Clone + Send + Sync + 'static,
    ) -> Result<Vec<Bytes>> {
        let quota = self.quota.clone();
        let retain = move |extent: &Extent, bytes: Bytes| {
            verify(extent, &bytes)?;
            quota.charge_bytes(bytes.len()).map(|()| bytes)
        };
        self.read_round(&self.plain_reads, extents, |&extent| extent, record_runs, false, retain).await
    }

    /// Reads the extents of `keys` in parallel, and passes each range to `decode` when it arrives: on a compute thread if
    /// that `is_costly`. Extents of the mirrored runs of `record_runs` are read from the record mirror.
    async fn read_round<K: Clone + Eq + Hash + Send + 'static, T: Clone + Send + Sync + 'static>(
        &self,
        reads: &ReadMemo<K, T>,
        keys: Vec<K>,
        get_extent: fn(&K) -> Extent,
        record_runs: Option<&RunSet>,
        is_costly: bool,
        decode: impl FnOnce(&K, Bytes) -> Result<T> + Clone + Send + Sync + 'static,
    ) -> Result<Vec<T>> {
        if self.artifacts.priority == Priority::Query && self.count_reads().0 == 0 {
            let ranges = keys.iter().map(get_extent).map(|extent| {
                (self.artifacts.format_key(extent.artifact_id, extent.part), extent.offset..extent.get_end())
            });
            self.artifacts.store.check_read_admission(ranges)?;
        }
        let _stage = enter_stage(Stage::Read);
        // The reads hold the timer, because they outlast a query that is repeated on a newer version.
        let round_timer = (!keys.is_empty()).then(|| {
            let store = self.artifacts.store.clone();
            Arc::new(time_read_round(move |start| store.are_most_prefixes_timely(start)))
        });
        let decode = move |key: &K, bytes| {
            drop(round_timer);
            decode(key, bytes)
        };
        let ticket = self.ticket.lock().take().filter(|_| keys.len() <= MAX_CONCURRENT_READ_COUNT);
        let create_read = |key: &K| {
            let (extent, key) = (get_extent(key), key.clone());
            let (artifacts, decode) = (self.artifacts.clone(), decode.clone());
            let is_mirrored = record_runs.is_some_and(|runs| runs.is_mirrored(extent.artifact_id));
            // A shared round saves requests at the cost of bytes, which does not pay at the prices of a mirror.
            let mut shared_read =
                ticket.as_ref().filter(|_| !is_mirrored).map(|ticket| ticket.request_extent(extent));
            let (read_count, read_bytes) = &mut *self.read_totals.lock();
            *read_count += 1;
            *read_bytes += extent.length;
            retry_on_corruption(Error::is_corrupt, move || {
                let (shared_read, artifacts) = (shared_read.take(), artifacts.clone());
                let (key, decode) = (key.clone(), decode.clone());
                async move {
                    let bytes = match shared_read {
                        Some(read) => read.await,
                        None if is_mirrored => Box::pin(artifacts.read_mirrored(extent)).await,
                        None => artifacts.read(extent).await,
                    };
                    let decode = move || decode(&key, bytes?);
                    if is_costly {
                        artifacts.store.get_environment().compute_heavy(decode).await
                    } else {
                        decode()
                    }
                }
            })
        };
        let round: Vec<_> = keys.into_iter().map(|key| reads.join_read(key, create_read)).collect();
        drop(ticket);
        if round.len() > MAX_CONCURRENT_READ_COUNT {
            self.abandoned_rounds.lock().clear();
            let reads = stream::iter(round.clone()).buffer_unordered(MAX_CONCURRENT_READ_COUNT);
            reads.try_for_each(|_| std::future::ready(Ok(()))).await?;
        }
        let abandonment = scopeguard::guard(round.clone(), |round| {
            self.abandoned_rounds.lock().push(join_all(round).map(drop).boxed());
        });
        // The round is polled first, so that it joins the store requests of abandoned reads with equal extents.
        let (results, ()) = join(try_join_all(round), async { self.abandoned_rounds.lock().clear() }).await;
        ScopeGuard::into_inner(abandonment);
        results
    }
}

/// Runs the scans and reads of a search on one manifest.
pub struct Backend<'a> {
    pub(super) segments: &'a SegmentClient,
    run_set: &'a RunSet,
    view: Arc<IndexView>,
    pub(super) reads: &'a ReadSet,
    candidate_charge: tokio::sync::Mutex<CandidateCharge>,
}

impl<'a> Backend<'a> {
    /// `run_set` must have the runs of `search`. The memory of its candidates stays charged to the quota of `reads` until
    /// the backend is dropped.
    pub fn new(
        segments: &'a SegmentClient,
        run_set: &'a RunSet,
        search: &Search,
        reads: &'a ReadSet,
    ) -> Self {
        let candidate_charge = CandidateCharge::new(reads.quota.clone()).into();
        Self { segments, run_set, view: search.get_view().clone(), reads, candidate_charge }
    }

    pub(super) fn has_large_candidate_set(&mut self) -> bool {
        self.candidate_charge.get_mut().is_large()
    }
}

impl SearchBackend for Backend<'_> {
    type Error = Error;

    async fn scan(&self, mut query: Arc<ScanQuery>, tasks: Vec<SegmentTask>) -> Result<Vec<ScanReply>> {
        let Artifacts { store, priority, .. } = &self.reads.artifacts;
        store.get_environment().count_event_if(
            *priority == Priority::Query && !query.parameters.is_exhaustive && !tasks.is_empty(),
            "approximate search",
        );
        if *priority != Priority::Query {
            Arc::make_mut(&mut query).parameters.is_background = true;
        }
        let _stage = enter_stage(Stage::Subquery);
        let _guard = self.reads.lock_stage().await;
        self.segments.scan(self.run_set, &self.view, query, tasks).await
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>> {
        self.reads.read(extents).await
    }

    async fn read_scored(&self, reads: Vec<RangeRead>, scorer: Arc<RangeScorer>) -> Result<Vec<ScoredRange>> {
        let (scored_reads, quota) = match scorer.is_transient {
            true => Default::default(),
            false => (self.reads.open_scored_reads(&scorer), self.reads.quota.clone()),
        };
        let is_costly = scorer.is_costly();
        let score = move |read: &RangeRead, bytes: Bytes| {
            let range = scorer.score_range(read, &bytes)?;
            quota.charge_bytes(
                range.iter().map(|record| size_of_val(&**record) + record.hit.get_memory_bytes()).sum(),
            )?;
            Ok(range)
        };
        self.reads
            .read_round(&scored_reads, reads, |read| read.extent, Some(self.run_set), is_costly, score)
            .await
    }

    async fn load_pages(&self, stage: PageStage, extents: Vec<Extent>) -> Result<LoadedPages> {
        let _stage = enter_stage(Stage::Read);
        self.segments.load_pages(&self.reads.artifacts.namespace, stage, extents).await
    }

    fn get_max_page_batch_bytes(&self) -> u64 {
        self.segments.get_max_page_batch_bytes()
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let _stage = enter_stage(Stage::Search);
        self.reads.artifacts.store.get_environment().compute_sequential(work).await
    }

    async fn compute_heavy<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let _stage = enter_stage(Stage::Search);
        self.reads.artifacts.store.get_environment().compute_heavy(work).await
    }

    fn charge_memory(&self, byte_count: usize) -> Result<()> {
        self.reads.quota.charge_bytes(byte_count)
    }

    async fn reserve_candidate_memory(&self, byte_count: usize) -> Result<()> {
        // A search that excludes others must not wait for their reads.
        let leave_shared_round = || *self.reads.ticket.lock() = None;
        self.candidate_charge.lock().await.grow_to(byte_count, leave_shared_round).await
    }

    fn may_have_deletes(&self, run_index: u32) -> bool {
        let run = &self.run_set.get_runs()[self.run_set.locate_view_run(&self.view, run_index)];
        run.deletes.get_count() > 0 || !run.overlay.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;
    use std::time::Duration;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use pagevec_storage::{Environment, Store};

    use super::super::speculation::drive_abandoned_rounds;
    use super::*;

    const ROUND_LENGTH: u64 = MAX_CONCURRENT_READ_COUNT as u64;

    fn list_extents(round_index: u64) -> Vec<Extent> {
        let offsets = round_index * ROUND_LENGTH..(round_index + 1) * ROUND_LENGTH;
        offsets.map(|offset| Extent { artifact_id: 1, part: 0, offset, length: 1 }).collect()
    }

    /// Returns four sets whose abandoned rounds together hold all permits of the store client.
    async fn abandon_rounds() -> [ReadSet; 4] {
        let config = ThrottleConfig { wait_get_per_call: Duration::from_millis(20), ..Default::default() };
        let store =
            Store::new(Arc::new(ThrottledStore::new(InMemory::new(), config)), Environment::simulated(1));
        let artifacts = Artifacts::new(&store, &"documents".into(), Priority::Query);
        artifacts.put(1, 0, vec![7; 8 * MAX_CONCURRENT_READ_COUNT].into()).await.unwrap();
        let sets = [(); 4].map(|()| ReadSet::new(artifacts.clone()));
        let rounds = join_all(sets.iter().zip(0..).map(|(reads, index)| reads.read(list_extents(index))));
        tokio::time::timeout(Duration::from_millis(1), rounds).await.unwrap_err();
        sets
    }

    #[tokio::test(start_paused = true)]
    async fn next_round_cancels_the_abandoned_reads_that_it_does_not_need() {
        let sets = abandon_rounds().await;
        try_join_all(sets.iter().zip(4..).map(|(reads, index)| reads.read(list_extents(index))))
            .await
            .unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn abandoned_reads_block_no_other_request_and_are_reused() {
        let sets = abandon_rounds().await;
        let other_reads = sets[0].create_sibling();
        let other_round = pin!(other_reads.read(list_extents(4)));
        let poll_sets =
            |context: &mut Context<'_>| sets.iter().for_each(|set| set.poll_abandoned_rounds(context));
        drive_abandoned_rounds(other_round, poll_sets).await.unwrap();
        for (reads, index) in sets.iter().zip(0..) {
            reads.read(list_extents(index)).await.unwrap();
            assert_eq!(reads.count_reads(), (ROUND_LENGTH, ROUND_LENGTH));
        }
    }
}
