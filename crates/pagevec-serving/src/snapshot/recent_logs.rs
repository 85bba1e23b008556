//! The index sections of new log objects, which query nodes fetch from the committer instead of the store.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagevec_catalog::ArtifactId;
use pagevec_cluster::{Cluster, Member, Rpc};
use pagevec_error::{Error, ErrorCode, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;

use crate::election::Election;
use crate::namespace::{Namespace, NamespaceRegistry};
use crate::state::Head;

const MAX_SECTION_COUNT: usize = 64;
const MAX_SECTION_BYTES: usize = 8 << 20;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

/// Empty while a relay fetches the section.
type Section = Arc<OnceCell<Bytes>>;

/// The sections that this node wrote or relayed last.
#[derive(Default)]
pub struct RecentLogs(Mutex<VecDeque<(ArtifactId, Section)>>);

impl RecentLogs {
    /// Keeps the section of a log object that this node has written for `head`.
    pub fn insert(&self, head: &Head, id: ArtifactId, bytes: Bytes) {
        self.open_section(head, id).set(bytes).ok();
    }

    fn get(&self, id: ArtifactId) -> Option<Bytes> {
        self.0.lock().iter().find(|entry| entry.0 == id)?.1.get().cloned()
    }

    /// Returns the section `id`. To add it, drops those that precede the log of `head` or exceed the limits.
    fn open_section(&self, head: &Head, id: ArtifactId) -> Section {
        let mut sections = self.0.lock();
        if let Some((_, section)) = sections.iter().find(|entry| entry.0 == id) {
            return section.clone();
        }
        sections.retain(|(id, _)| head.log.first().is_none_or(|first| *id >= first.id));
        while sections.len() >= MAX_SECTION_COUNT
            || sections.iter().filter_map(|entry| entry.1.get()).map(Bytes::len).sum::<usize>()
                > MAX_SECTION_BYTES
        {
            sections.pop_front();
        }
        let section = Section::default();
        sections.push_back((id, section.clone()));
        section
    }
}

/// Asks for the index section of a log object.
#[derive(Serialize, Deserialize)]
struct FetchLog {
    namespace: Arc<str>,
    id: ArtifactId,
    /// Whether the receiver is to fetch a section that it lacks from the committer.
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
        if should_relay {
            let section = namespace.get_state::<RecentLogs>().open_section(&namespace.get_newest_head(), id);
            let fetch = async || {
                self.request_log(&self.election.elect_committer(&namespace), &namespace, id, false).await
            };
            return section.get_or_try_init(fetch).await.cloned();
        }
        namespace.get_state::<RecentLogs>().get(id).ok_or_else(|| {
            Error::new(
                ErrorCode::VersionRetired,
                format!("the committer does not hold log object {id:032x} of namespace {:?}", namespace.name),
            )
        })
    }

    /// Fetches the index section of the log object `id` from the committer, through a relay if there is one.
    pub async fn fetch_log(&self, namespace: &Namespace, id: ArtifactId) -> Result<Bytes> {
        match self.election.elect_relay(namespace) {
            Some(relay) => self.request_log(&relay, namespace, id, true).await,
            None => self.request_log(&self.election.elect_committer(namespace), namespace, id, false).await,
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
