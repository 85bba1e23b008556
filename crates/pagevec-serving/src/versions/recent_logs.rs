//! The index sections of new log objects, which query nodes fetch from the node that has stored them instead of the store.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagevec_catalog::{ArtifactId, get_nonce};
use pagevec_cluster::{Cluster, Member, NodeId, Rpc};
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::SingleFlight;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::election::Election;
use crate::namespace::{Namespace, NamespaceRegistry};

const MAX_SECTION_COUNT: usize = 256;
const MAX_SECTION_BYTES: usize = 8 << 20;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);
/// The other bits of an upload's nonce are those of the uploader's node id.
const UPLOAD_NUMBER_MASK: u64 = (1 << 40) - 1;

/// Returns the nonce of the log object that `node_id` uploads as its `upload_number`. Node ids are random, and so is the
/// first nonce of each process.
pub fn make_upload_nonce(node_id: NodeId, upload_number: u64) -> u64 {
    node_id.0 & !UPLOAD_NUMBER_MASK | node_id.0.wrapping_add(upload_number) & UPLOAD_NUMBER_MASK
}

/// The sections of all namespaces that this node wrote or relayed last.
#[derive(Default)]
pub struct RecentLogs(Mutex<VecDeque<(Arc<str>, ArtifactId, Bytes)>>);

/// The sections of one namespace that this node is fetching as a relay.
#[derive(Default)]
struct RelayFetches(SingleFlight<ArtifactId, Result<Bytes>>);

impl RecentLogs {
    /// Keeps the section `id` of the namespace `name`, and drops the oldest ones that exceed the limits.
    pub fn insert(&self, name: &Arc<str>, id: ArtifactId, bytes: Bytes) {
        // Each reply is a copy, so all nodes read a larger section from the store.
        if bytes.len() > MAX_SECTION_BYTES {
            return;
        }
        let mut sections = self.0.lock();
        let mut byte_count: usize = sections.iter().map(|(.., bytes)| bytes.len()).sum();
        while sections.len() >= MAX_SECTION_COUNT || byte_count > MAX_SECTION_BYTES {
            byte_count -= sections.pop_front().map_or(0, |(.., bytes)| bytes.len());
        }
        sections.push_back((name.clone(), id, bytes));
    }

    fn get(&self, name: &str, id: ArtifactId) -> Option<Bytes> {
        Some(self.0.lock().iter().rfind(|entry| entry.1 == id && *entry.0 == *name)?.2.clone())
    }
}

/// Asks for the index section of a log object.
#[derive(Serialize, Deserialize)]
struct FetchLog {
    namespace: Arc<str>,
    id: ArtifactId,
    /// Whether the receiver is to fetch a section that it lacks from its origin.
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

    async fn handle_fetch_log(
        self: Arc<Self>,
        FetchLog { namespace, id, should_relay }: FetchLog,
    ) -> Result<Bytes> {
        let namespace = self.namespaces.open(&namespace)?;
        if let Some(bytes) = self.recent_logs.get(&namespace.name, id) {
            return Ok(bytes);
        }
        if !should_relay {
            let message =
                format!("the node does not hold log object {id:032x} of namespace {:?}", namespace.name);
            return Err(Error::new(ErrorCode::VersionRetired, message));
        }
        namespace.get_state::<RelayFetches>().0.join_load(id, |_| self.relay_log(namespace.clone(), id)).await
    }

    async fn relay_log(self: Arc<Self>, namespace: Arc<Namespace>, id: ArtifactId) -> Result<Bytes> {
        let bytes = self.request_log(&self.find_origin(&namespace, id), &namespace, id, false).await?;
        self.recent_logs.insert(&namespace.name, id, bytes.clone());
        Ok(bytes)
    }

    /// Returns the node that has probably stored the log object `id`.
    fn find_origin(&self, namespace: &Namespace, id: ArtifactId) -> Member {
        let members = self.cluster.get_members();
        let uploader = members.iter().find(|member| member.id.0 ^ get_nonce(id) <= UPLOAD_NUMBER_MASK);
        uploader.cloned().unwrap_or_else(|| self.election.elect_committer(namespace))
    }

    /// Fetches the index section of the log object `id` from its origin, through a relay if there is one.
    pub async fn fetch_log(&self, namespace: &Namespace, id: ArtifactId) -> Result<Bytes> {
        let origin = self.find_origin(namespace, id);
        match self.election.elect_log_relay(id).filter(|_| !self.cluster.is_local(&origin)) {
            Some(relay) => self.request_log(&relay, namespace, id, true).await,
            None => self.request_log(&origin, namespace, id, false).await,
        }
    }

    async fn request_log(
        &self,
        member: &Member,
        namespace: &Namespace,
        id: ArtifactId,
        should_relay: bool,
    ) -> Result<Bytes> {
        let request = FetchLog { namespace: namespace.name.clone(), id, should_relay };
        self.cluster.call_if_responsive(member, request, FETCH_TIMEOUT).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_namespaces_share_one_limit() {
        let (logs, names) = (RecentLogs::default(), ["a", "b", "c", "d"].map(Arc::from));
        names.iter().for_each(|name| logs.insert(name, 7, vec![0; MAX_SECTION_BYTES].into()));
        assert_eq!(names.map(|name| logs.get(&name, 7).is_some()), [false, false, true, true]);
    }
}
