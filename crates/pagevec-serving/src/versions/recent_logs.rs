//! The index sections of new log objects, which query nodes fetch from the node that has stored them instead of the store.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use pagevec_catalog::{ArtifactId, get_nonce};
use pagevec_cluster::{Cluster, Member, NodeId, Role, Rpc};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_index::Extent;
use pagevec_storage::SingleFlight;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::log_sections::MAX_URGENT_BYTES;
use crate::election::Election;
use crate::fallback::race_with_fallback;
use crate::namespace::{Namespace, NamespaceRegistry};

const MAX_SECTION_COUNT: usize = 256;
const MAX_SECTION_BYTES: usize = 8 << 20;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// A section above [`MAX_URGENT_BYTES`] is transferred in chunks of this size.
const CHUNK_BYTES: u64 = 256 << 10;
const CHUNK_CONCURRENCY: usize = 8;
/// Time without a chunk from its relay after which a node also asks the origin.
pub(super) const RELAY_HEDGE_DELAY: Duration = Duration::from_millis(250);
/// The other bits of an upload's nonce are those of the uploader's node id.
const UPLOAD_NUMBER_MASK: u64 = (1 << 40) - 1;

/// Returns the nonce of the log object that `node_id` uploads as its `upload_number`. Node ids are random, and so is the
/// first nonce of each process.
pub fn make_upload_nonce(node_id: NodeId, upload_number: u64) -> u64 {
    node_id.0 & !UPLOAD_NUMBER_MASK | node_id.0.wrapping_add(upload_number) & UPLOAD_NUMBER_MASK
}

/// A range of the index section of a log object.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct SectionRange {
    namespace: Arc<str>,
    id: ArtifactId,
    offsets: Range<u64>,
}

/// The content of a [`SectionRange`].
pub struct SectionBytes {
    range: SectionRange,
    bytes: Bytes,
}

impl SectionBytes {
    fn find_range(&self, SectionRange { namespace, id, offsets }: &SectionRange) -> Option<Bytes> {
        if *id != self.range.id || *namespace != self.range.namespace {
            return None;
        }
        let [start, end] =
            [offsets.start, offsets.end].map(|offset| offset.checked_sub(self.range.offsets.start));
        Some(self.bytes.slice_ref(self.bytes.get(start? as usize..end? as usize)?))
    }
}

/// The sections and chunks of all namespaces that this node wrote or relayed last.
#[derive(Default)]
pub struct RecentLogs {
    entries: Mutex<VecDeque<Arc<SectionBytes>>>,
    /// The sections whose commits are in progress.
    pending_sections: Mutex<Vec<Weak<SectionBytes>>>,
}

/// The ranges of one namespace that this node is fetching as a relay.
#[derive(Default)]
struct RelayFetches(SingleFlight<SectionRange, Result<Bytes>>);

impl RecentLogs {
    /// Offers the first `index_length` bytes of the log object `id`, at least until the result is dropped.
    pub fn insert_section(
        &self,
        name: &Arc<str>,
        id: ArtifactId,
        object: &Bytes,
        index_length: u64,
    ) -> Arc<SectionBytes> {
        let range = SectionRange { namespace: name.clone(), id, offsets: 0..index_length };
        let bytes = object.slice(..index_length as usize);
        // A slice keeps the whole object in memory, but the copy of a bulk delete would block the thread.
        let is_shared = index_length > MAX_URGENT_BYTES && bytes.len() > object.len() / 2;
        let section =
            self.insert_range(range, if is_shared { bytes } else { Bytes::copy_from_slice(&bytes) });
        let mut pending_sections = self.pending_sections.lock();
        pending_sections.retain(|section| section.strong_count() > 0);
        pending_sections.push(Arc::downgrade(&section));
        section
    }

    /// Keeps `bytes` unless they are too many, and drops the oldest entries that exceed the limits.
    fn insert_range(&self, range: SectionRange, bytes: Bytes) -> Arc<SectionBytes> {
        let entry = Arc::new(SectionBytes { range, bytes });
        if entry.bytes.len() <= MAX_SECTION_BYTES {
            let mut entries = self.entries.lock();
            let mut byte_count: usize = entries.iter().map(|entry| entry.bytes.len()).sum();
            while entries.len() >= MAX_SECTION_COUNT || byte_count > MAX_SECTION_BYTES {
                byte_count -= entries.pop_front().map_or(0, |entry| entry.bytes.len());
            }
            entries.push_back(entry.clone());
        }
        entry
    }

    fn find_range(&self, range: &SectionRange) -> Option<Bytes> {
        let recent_bytes = self.entries.lock().iter().rev().find_map(|entry| entry.find_range(range));
        recent_bytes.or_else(|| {
            self.pending_sections.lock().iter().find_map(|section| section.upgrade()?.find_range(range))
        })
    }
}

#[derive(Serialize, Deserialize)]
struct FetchLog {
    range: SectionRange,
    /// Whether the receiver is to fetch a range that it lacks from its origin.
    should_relay: bool,
}

impl Rpc for FetchLog {
    const METHOD: &'static str = "namespace.fetch_log";
    type Reply = Bytes;
}

/// Transfers the index sections of log objects between nodes.
pub struct LogFetcher {
    pub cluster: Arc<Cluster>,
    pub namespaces: Arc<NamespaceRegistry>,
    pub election: Arc<Election>,
    pub recent_logs: RecentLogs,
}

impl LogFetcher {
    pub fn register_handler(self: &Arc<Self>) {
        self.cluster.register_method(self, Self::handle_fetch_log);
    }

    async fn handle_fetch_log(self: Arc<Self>, FetchLog { range, should_relay }: FetchLog) -> Result<Bytes> {
        let namespace = self.namespaces.open(&range.namespace)?;
        if let Some(bytes) = self.recent_logs.find_range(&range) {
            return Ok(bytes);
        }
        if !should_relay {
            let message = format!(
                "the node does not hold log object {:032x} of namespace {:?}",
                range.id, namespace.name
            );
            return Err(Error::new(ErrorCode::VersionRetired, message));
        }
        let start_fetch = |range: &SectionRange| self.relay_range(namespace.clone(), range.clone());
        namespace.get_state::<RelayFetches>().0.join_load(range, start_fetch).await
    }

    async fn relay_range(self: Arc<Self>, namespace: Arc<Namespace>, range: SectionRange) -> Result<Bytes> {
        let bytes = self.request_range(&self.find_origin(&namespace, range.id), &range, false).await?;
        self.recent_logs.insert_range(range, bytes.clone());
        Ok(bytes)
    }

    /// Returns the node that has probably stored the log object `id`.
    fn find_origin(&self, namespace: &Namespace, id: ArtifactId) -> Member {
        let members = self.cluster.get_members();
        let uploader = members.iter().find(|member| member.id.0 ^ get_nonce(id) <= UPLOAD_NUMBER_MASK);
        uploader.cloned().unwrap_or_else(|| self.election.elect_committer(namespace))
    }

    /// Fetches the index section at `extent` from its origin, through relays if there are any. The caller verifies it.
    pub async fn fetch_log(&self, namespace: &Namespace, extent: Extent) -> Result<Bytes> {
        let origin = self.find_origin(namespace, extent.artifact_id);
        let range = SectionRange {
            namespace: namespace.name.clone(),
            id: extent.artifact_id,
            offsets: 0..extent.length,
        };
        if extent.length > MAX_URGENT_BYTES && !self.cluster.is_local(&origin) {
            return self.fetch_chunks(&origin, range).await;
        }
        match self.election.elect_log_relay(range.id).filter(|_| !self.cluster.is_local(&origin)) {
            Some(relay) => self.request_range(&relay, &range, true).await,
            None => self.request_range(&origin, &range, false).await,
        }
    }

    /// The query nodes relay the chunks of `section` in turn, so each of them and `origin` send about its size.
    async fn fetch_chunks(&self, origin: &Member, section: SectionRange) -> Result<Bytes> {
        let mut relays = self.cluster.list_members_with_role(Role::Query);
        relays.retain(|member| member.id != origin.id);
        if relays.is_empty() {
            relays.push(origin.clone());
        }
        let first_relay_index = get_nonce(section.id) as usize % relays.len();
        relays.rotate_left(first_relay_index);
        let (length, relays, section) = (section.offsets.end, &relays, &section);
        let chunk_count = length.div_ceil(CHUNK_BYTES) as usize;
        let fetch_chunk = |index: usize| async move {
            let offset = index as u64 * CHUNK_BYTES;
            let range = SectionRange { offsets: offset..length.min(offset + CHUNK_BYTES), ..section.clone() };
            let relay_request = self.request_range(&relays[index % relays.len()], &range, true);
            let origin_request = self.request_range(origin, &range, false);
            Result::<_>::Ok((
                index,
                race_with_fallback(relay_request, RELAY_HEDGE_DELAY, origin_request).await?,
            ))
        };
        // Each node starts with its own chunk, so that all relays send at once.
        let first_index = relays.iter().position(|relay| self.cluster.is_local(relay)).unwrap_or(0);
        let indexes = (0..chunk_count).map(|index| (first_index + index) % chunk_count);
        let mut chunks = stream::iter(indexes).map(fetch_chunk).buffer_unordered(CHUNK_CONCURRENCY).boxed();
        let mut bytes = Vec::new();
        while let Some((index, chunk)) = chunks.try_next().await? {
            if bytes.is_empty() {
                bytes = vec![0; length as usize];
            }
            bytes[index * CHUNK_BYTES as usize..][..chunk.len()].copy_from_slice(&chunk);
        }
        Ok(bytes.into())
    }

    async fn request_range(
        &self,
        member: &Member,
        range: &SectionRange,
        should_relay: bool,
    ) -> Result<Bytes> {
        let request = FetchLog { range: range.clone(), should_relay };
        self.cluster.call_if_responsive(member, request, FETCH_TIMEOUT).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_range(name: &Arc<str>, offsets: Range<u64>) -> SectionRange {
        SectionRange { namespace: name.clone(), id: 7, offsets }
    }

    #[test]
    fn all_namespaces_share_one_limit() {
        let (logs, names) = (RecentLogs::default(), ["a", "b", "c", "d"].map(Arc::from));
        let length = MAX_SECTION_BYTES as u64;
        names
            .iter()
            .for_each(|name| drop(logs.insert_section(name, 7, &vec![0; MAX_SECTION_BYTES].into(), length)));
        let is_kept = |name| logs.find_range(&create_range(&name, 0..length)).is_some();
        assert_eq!(names.map(is_kept), [false, false, true, true]);
    }

    #[test]
    fn a_section_above_the_limit_is_offered_only_during_its_commit() {
        let (logs, name) = (RecentLogs::default(), Arc::from("a"));
        let object = Bytes::from(vec![1; MAX_SECTION_BYTES + 2]);
        let section = logs.insert_section(&name, 7, &object, MAX_SECTION_BYTES as u64 + 1);
        assert_eq!(logs.find_range(&create_range(&name, 5..7)).as_deref(), Some(&[1, 1][..]));
        drop(section);
        assert_eq!(logs.find_range(&create_range(&name, 5..7)), None);
    }

    #[test]
    fn a_chunk_serves_only_the_ranges_within_it() {
        let (logs, name) = (RecentLogs::default(), Arc::from("a"));
        logs.insert_range(create_range(&name, 4..8), vec![4, 5, 6, 7].into());
        for (start, end) in (0..10).flat_map(|start| (start + 1..10).map(move |end| (start, end))) {
            let expected = (start >= 4 && end <= 8).then(|| Bytes::from_iter(start as u8..end as u8));
            assert_eq!(logs.find_range(&create_range(&name, start..end)), expected);
        }
    }
}
