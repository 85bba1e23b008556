//! The local view of the membership, merged from heartbeat listings and direct announcements.
//!
//! No clock is read. A node expires when its heartbeat object is unchanged in several successive
//! listings, and listings count only while the store works. So clock skew, a local pause and a store
//! outage expire nobody.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD;
use pagevec_storage::{ObjectEntry, ObjectVersion};
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::xxh3_64;

use crate::member::{Member, MemberState, NodeId};
use crate::partitions::{Report, choose_excluded_nodes, shorten_id};

const FORMAT_VERSION: u8 = 2;
/// The number of successive listings without a new heartbeat after which a node expires.
pub const EXPIRY_LISTING_COUNT: u32 = 4;
const MAX_SILENT_PEER_COUNT: usize = 256;

pub fn format_record_key(directory: &str, record: &[u8]) -> String {
    format!("{directory}/{:08x}.{}", xxh3_64(record) as u32, BASE64_URL_SAFE_NO_PAD.encode(record))
}

/// The record in the key of a heartbeat. The key also has a format version and a checksum, and one LIST describes
/// every node.
pub struct Heartbeat {
    pub member: Member,
    pub key_number: u64,
    /// It is 0 for releases up to 0.3.0.
    pub protocol_version: u16,
    /// The promotion that the node knows to have made another fleet active, once all its writes have ended.
    pub read_only_promotion_number: Option<u64>,
}

impl Heartbeat {
    fn format_key(&self, directory: &str) -> String {
        let Self { member, key_number, protocol_version, read_only_promotion_number } = self;
        let record = (FORMAT_VERSION, member, key_number, protocol_version, read_only_promotion_number);
        format_record_key(directory, &postcard::to_allocvec(&record).expect("a member is serializable"))
    }

    /// Ignores the bytes after the known fields, so that a later release can append fields.
    pub fn parse_key(key: &str) -> Option<Self> {
        let (directory, _) = key.split_once('/')?;
        let record = BASE64_URL_SAFE_NO_PAD.decode(key.rsplit_once('.')?.1).ok()?;
        let ((format_version, member), suffix) = postcard::take_from_bytes::<(u8, Member)>(&record).ok()?;
        let (key_number, suffix) = postcard::take_from_bytes(suffix).unwrap_or_default();
        let (protocol_version, read_only_promotion_number) = postcard::from_bytes(suffix).unwrap_or_default();
        (format_version == FORMAT_VERSION && format_record_key(directory, &record) == key).then_some(Self {
            member,
            key_number,
            protocol_version,
            read_only_promotion_number,
        })
    }
}

struct Entry {
    member: Member,
    /// The node's objects in the last listing. There are several while it changes its key.
    heartbeats: Vec<(String, ObjectVersion)>,
    /// The highest [`Directory::local_key_number`] of the node in any listing.
    key_number: u64,
    unchanged_listing_count: u32,
    /// Whether its address has refused a connection since its last sign of life.
    is_stopped: bool,
    /// Whether it has stopped or disconnected after the last listing. The next one may then show an older heartbeat.
    has_just_stopped: bool,
    /// Whether it has reported since its last sign of life that it cannot reach the store.
    is_disconnected: bool,
    /// Whether it has rejected a connection since its last announcement or authorization. A heartbeat does not clear
    /// this, because it may be replicated from another bucket.
    has_rejected: bool,
}

impl Entry {
    fn record_sign_of_life(&mut self) {
        (self.unchanged_listing_count, self.is_stopped, self.has_just_stopped) = (0, false, false);
        self.is_disconnected = false;
    }

    fn may_be_running(&self) -> bool {
        !self.is_stopped && !self.has_rejected && self.member.state != MemberState::Left
    }

    fn is_expired(&self) -> bool {
        self.unchanged_listing_count >= EXPIRY_LISTING_COUNT
    }
}

pub struct Directory {
    heartbeat_directory: Arc<str>,
    pub local: Member,
    /// Part of the heartbeat's key. A node raises it to store a key that no copy of the bucket has yet.
    pub local_key_number: u64,
    protocol_version: u16,
    /// See [`Heartbeat::read_only_promotion_number`].
    pub read_only_promotion_number: Option<u64>,
    peers: BTreeMap<NodeId, Entry>,
    /// The last nodes that have expired although their processes were not known to have ended.
    silent_peers: VecDeque<Member>,
    is_local_disconnected: bool,
    /// The reports of unreachable peers in the last listing.
    reports: Vec<Report>,
    /// The nodes that the reports of the last periodic listing rule out.
    nominated_ids: BTreeSet<NodeId>,
    /// Those that the listing before ruled out too. The first reports of a partition can blame the wrong side.
    excluded_ids: BTreeSet<NodeId>,
}

impl Directory {
    pub fn new(heartbeat_directory: Arc<str>, local: Member, protocol_version: u16) -> Self {
        Self {
            heartbeat_directory,
            local,
            local_key_number: 0,
            protocol_version,
            read_only_promotion_number: None,
            peers: BTreeMap::new(),
            silent_peers: VecDeque::new(),
            is_local_disconnected: false,
            reports: Vec::new(),
            nominated_ids: BTreeSet::new(),
            excluded_ids: BTreeSet::new(),
        }
    }

    /// Records what a live peer has said about itself.
    pub fn record_announcement(&mut self, member: Member) {
        if member.id != self.local.id {
            let entry = self.merge_record(member);
            entry.record_sign_of_life();
            entry.has_rejected = false;
        }
    }

    /// Records the nodes whose processes a peer does not know to have ended, so that they outlast a rolling restart.
    pub fn record_absent_nodes(&mut self, nodes: Vec<Member>) {
        for node in nodes {
            if node.id != self.local.id
                && !self.peers.contains_key(&node.id)
                && self.silent_peers.len() < MAX_SILENT_PEER_COUNT
                && self.silent_peers.iter().all(|peer| peer.id != node.id)
            {
                self.silent_peers.push_back(node);
            }
        }
    }

    /// Removes a peer from the view until it shows a sign of life.
    pub fn mark_stopped(&mut self, id: NodeId) {
        self.peers.entry(id).and_modify(|entry| {
            entry.has_just_stopped |= !std::mem::replace(&mut entry.is_stopped, true);
        });
    }

    /// Removes a peer from the view until its next announcement. Returns false if it already was removed.
    pub fn record_rejection(&mut self, id: NodeId) -> bool {
        self.peers.get_mut(&id).is_some_and(|entry| !std::mem::replace(&mut entry.has_rejected, true))
    }

    /// Records that a peer's own connection has shown it to use this bucket.
    pub fn clear_rejection(&mut self, id: NodeId) {
        self.peers.entry(id).and_modify(|entry| entry.has_rejected = false);
    }

    /// The peers that have rejected a connection, and whose heartbeats changed in the last listing.
    pub fn list_rejecting_peers(&self) -> Vec<Member> {
        let entries =
            self.peers.values().filter(|entry| entry.has_rejected && entry.unchanged_listing_count == 0);
        entries.map(|entry| entry.member.clone()).collect()
    }

    pub fn format_local_key(&self) -> String {
        let heartbeat = Heartbeat {
            member: self.local.clone(),
            key_number: self.local_key_number,
            protocol_version: self.protocol_version,
            read_only_promotion_number: self.read_only_promotion_number,
        };
        heartbeat.format_key(&self.heartbeat_directory)
    }

    pub fn has_heartbeat(&self, id: NodeId, min_key_number: u64) -> bool {
        self.peers.get(&id).is_some_and(|entry| entry.key_number >= min_key_number)
    }

    /// Records whether a node, which may be the local one, is cut off from the store.
    pub fn set_disconnected(&mut self, id: NodeId, is_disconnected: bool) {
        if id == self.local.id {
            self.is_local_disconnected = is_disconnected;
        } else if let Some(entry) = self.peers.get_mut(&id) {
            entry.has_just_stopped |= is_disconnected && !entry.is_disconnected;
            entry.is_disconnected = is_disconnected;
        }
    }

    pub fn list_disconnected_ids(&self) -> Vec<NodeId> {
        let peer_ids = self.peers.iter().filter(|(_, entry)| entry.is_disconnected).map(|(id, _)| *id);
        peer_ids.chain(self.is_local_disconnected.then_some(self.local.id)).collect()
    }

    /// Records a listing of the heartbeats. It advances expiry only if `is_periodic`.
    pub fn record_listing(&mut self, objects: Vec<ObjectEntry>, is_periodic: bool) {
        let mut listed = FxHashMap::<NodeId, Vec<_>>::default();
        self.reports = objects.iter().filter_map(|object| Report::parse_key(&object.key)).collect();
        for object in objects {
            if let Some(Heartbeat { member, key_number, .. }) = Heartbeat::parse_key(&object.key)
                && member.id != self.local.id
            {
                listed.entry(member.id).or_default().push((object.key, object.version));
                let entry = self.merge_record(member);
                entry.key_number = entry.key_number.max(key_number);
            }
        }
        self.peers.retain(|id, entry| {
            let heartbeats = listed.remove(id).unwrap_or_default();
            let has_just_stopped = std::mem::take(&mut entry.has_just_stopped);
            if !has_just_stopped && heartbeats.iter().any(|heartbeat| !entry.heartbeats.contains(heartbeat)) {
                entry.record_sign_of_life();
            } else if is_periodic {
                entry.unchanged_listing_count += 1;
            }
            entry.heartbeats = heartbeats;
            let is_removed = entry.is_expired() && entry.heartbeats.is_empty();
            self.silent_peers.retain(|member| member.id != *id);
            if is_removed && entry.may_be_running() {
                self.silent_peers.push_front(entry.member.clone());
            }
            !is_removed
        });
        self.silent_peers.truncate(MAX_SILENT_PEER_COUNT);
        if is_periodic {
            self.update_exclusions();
        }
    }

    fn update_exclusions(&mut self) {
        let mut nodes = self.list_live_peers();
        // Several crashed nodes would otherwise outnumber the node that has reported them.
        nodes.retain(|node| self.has_recent_heartbeat(node.id) || self.excluded_ids.contains(&node.id));
        nodes.push(self.local.clone());
        let nominated_ids = choose_excluded_nodes(&nodes, &self.reports);
        let excluded_ids = &nominated_ids & &self.nominated_ids;
        for node in nodes
            .iter()
            .filter(|node| excluded_ids.contains(&node.id) && !self.excluded_ids.contains(&node.id))
        {
            tracing::warn!(node = %node.http_address, "a node is excluded because of a lasting network partition");
        }
        (self.nominated_ids, self.excluded_ids) = (nominated_ids, excluded_ids);
    }

    pub fn is_local_excluded(&self) -> bool {
        self.excluded_ids.contains(&self.local.id)
    }

    pub fn list_excluded_peers(&self) -> Vec<Member> {
        self.list_live_peers().into_iter().filter(|peer| self.excluded_ids.contains(&peer.id)).collect()
    }

    /// Returns `None` for an unknown node.
    pub fn is_peer_expired(&self, id: NodeId) -> Option<bool> {
        self.peers.get(&id).map(Entry::is_expired)
    }

    /// The nodes that report the local one as unreachable.
    pub fn list_reporter_ids(&self) -> impl Iterator<Item = NodeId> {
        let short_id = shorten_id(self.local.id);
        self.reports
            .iter()
            .filter(move |report| report.short_ids.contains(&short_id))
            .map(|report| report.reporter_id)
    }

    pub fn has_recent_heartbeat(&self, id: NodeId) -> bool {
        self.peers.get(&id).is_some_and(|entry| entry.unchanged_listing_count < EXPIRY_LISTING_COUNT / 2)
    }

    pub fn list_local_report_keys(&self) -> BTreeSet<String> {
        let reports = self.reports.iter().filter(|report| report.reporter_id == self.local.id);
        reports.map(|report| report.key.clone()).collect()
    }

    fn merge_record(&mut self, member: Member) -> &mut Entry {
        let state = member.state;
        let new_entry = Entry {
            member,
            heartbeats: Vec::new(),
            key_number: 0,
            unchanged_listing_count: 0,
            is_stopped: false,
            has_just_stopped: false,
            is_disconnected: false,
            has_rejected: false,
        };
        let entry = self.peers.entry(new_entry.member.id).or_insert(new_entry);
        entry.member.state = entry.member.state.max(state);
        entry
    }

    /// The members in slot order. An excluded node keeps its view, so that it moves no segments.
    pub fn list_members(&self) -> Vec<Member> {
        self.list_nodes(|entry| {
            !entry.is_stopped && (self.is_local_excluded() || !self.excluded_ids.contains(&entry.member.id))
        })
    }

    /// The peers with a live heartbeat, including those that are excluded or refuse connections.
    pub fn list_live_peers(&self) -> Vec<Member> {
        self.list_nodes(|_| true).into_iter().filter(|member| member.id != self.local.id).collect()
    }

    /// The peers whose processes are not known to have ended, including those that have expired.
    pub fn list_unstopped_peers(&self) -> Vec<Member> {
        let entries = self.peers.values().filter(|entry| entry.may_be_running());
        entries.map(|entry| &entry.member).chain(&self.silent_peers).cloned().collect()
    }

    /// Of several processes in one slot, only the newest counts.
    fn list_nodes(&self, is_included: impl Fn(&Entry) -> bool) -> Vec<Member> {
        let mut newest_by_slot = BTreeMap::<u64, &Member>::new();
        let live_entries = self
            .peers
            .values()
            .filter(|entry| is_included(entry) && !entry.has_rejected && !entry.is_expired());
        // A process that has left has deleted its heartbeat, so its successor can have a lower generation.
        for member in
            live_entries.map(|entry| &entry.member).filter(|member| member.state != MemberState::Left)
        {
            let newest = newest_by_slot.entry(member.slot).or_insert(member);
            if member.generation >= newest.generation {
                *newest = member;
            }
        }
        newest_by_slot.insert(self.local.slot, &self.local);
        newest_by_slot.into_values().filter(|member| member.state != MemberState::Left).cloned().collect()
    }

    /// The generation that makes the local node replace every known process in its slot.
    pub fn compute_next_generation(&self) -> u64 {
        let predecessors = self.peers.values().filter(|entry| entry.member.slot == self.local.slot);
        predecessors.map(|entry| entry.member.generation + 1).max().unwrap_or(0)
    }

    /// The heartbeat objects that the local node should delete: those of its predecessors, and, on one
    /// node of the cluster, those of expired nodes, with their reports. A node that was only paused writes them again.
    pub fn list_stale_keys(&self) -> Vec<String> {
        let local = &self.local;
        let is_cleaner = self.list_members().first().is_some_and(|member| member.id == local.id);
        let is_predecessor =
            |member: &Member| member.slot == local.slot && member.generation < local.generation;
        let orphaned_reports = self.reports.iter().filter(|report| {
            is_cleaner
                && report.reporter_id != local.id
                && self.peers.get(&report.reporter_id).is_none_or(Entry::is_expired)
        });
        (self.peers.values())
            .filter(|entry| is_predecessor(&entry.member) || (is_cleaner && entry.is_expired()))
            .flat_map(|entry| entry.heartbeats.iter().map(|(key, _)| key.clone()))
            .chain(orphaned_reports.map(|report| report.key.clone()))
            .collect()
    }
}
