//! The shared [`Directory`] of a node, and the store requests that publish and update it.

use std::sync::Arc;

use pagevec_error::{Error, ErrorCode};
use pagevec_storage::{ObjectEntry, Priority, Store, seal};
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use crate::directory::Directory;
use crate::member::{Member, MemberState, NodeId};
use crate::rescan::RescanSignal;

/// What the local node has stored in the directory of the heartbeats.
#[derive(Default)]
struct HeartbeatWriter {
    /// Every key that a PUT was sent to and that is not known to be deleted.
    keys: Vec<String>,
    /// Makes each body unique, because an ETag may be a hash of the body.
    sequence_number: u64,
    /// The [`Directory::local_key_number`] of the last successful PUT.
    stored_key_number: Option<u64>,
}

pub struct MembershipView {
    store: Store,
    pub heartbeat_directory: Arc<str>,
    pub directory: Mutex<Directory>,
    members: RwLock<Arc<Vec<Member>>>,
    members_changed: Notify,
    pub rescan_signal: RescanSignal,
    /// A copy from `directory`, so that elections do not take its lock.
    disconnected_ids: RwLock<Vec<NodeId>>,
    heartbeat_writer: tokio::sync::Mutex<HeartbeatWriter>,
}

impl MembershipView {
    pub fn new(store: Store, heartbeat_directory: String, local: Member, protocol_version: u16) -> Self {
        let heartbeat_directory = Arc::<str>::from(heartbeat_directory);
        Self {
            store,
            directory: Mutex::new(Directory::new(heartbeat_directory.clone(), local, protocol_version)),
            heartbeat_directory,
            members: RwLock::default(),
            members_changed: Notify::new(),
            rescan_signal: RescanSignal::default(),
            disconnected_ids: RwLock::default(),
            heartbeat_writer: tokio::sync::Mutex::default(),
        }
    }

    pub fn get_local_member(&self) -> Member {
        self.directory.lock().local.clone()
    }

    pub fn get_members(&self) -> Arc<Vec<Member>> {
        self.members.read().clone()
    }

    pub fn contains_member(&self, member: &Member) -> bool {
        let members = self.members.read();
        members
            .binary_search_by_key(&member.slot, |other| other.slot)
            .is_ok_and(|index| members[index].id == member.id)
    }

    pub fn is_disconnected(&self, id: NodeId) -> bool {
        self.disconnected_ids.read().contains(&id)
    }

    pub async fn wait_for_change(&self, known: &Arc<Vec<Member>>) {
        let change = self.members_changed.notified();
        if Arc::ptr_eq(known, &self.get_members()) {
            change.await;
        }
    }

    /// Reads the heartbeat before it writes it, so that a node that cannot read expires like one that cannot write.
    pub async fn renew_heartbeat(&self) -> Result<(), Error> {
        self.read_heartbeat().await?;
        self.write_heartbeat().await
    }

    pub async fn read_heartbeat(&self) -> Result<(), Error> {
        let key = self.directory.lock().format_local_key();
        self.store.get(&key, Priority::Head).await?;
        Ok(())
    }

    /// Stores the current record of the local node, unless it has left.
    pub async fn write_heartbeat(&self) -> Result<(), Error> {
        let mut writer = self.heartbeat_writer.lock().await;
        if self.get_local_member().state == MemberState::Left {
            return Ok(());
        }
        self.put_heartbeat(&mut writer).await
    }

    /// Returns the number of a heartbeat key that was first stored during this call. Concurrent calls share a PUT.
    /// A node that has left still answers its clients, so it stores a key too. That key makes it no member, and expires.
    pub async fn write_new_heartbeat_key(&self) -> Result<u64, Error> {
        let min_key_number = Some(self.directory.lock().local_key_number + 1);
        let mut writer = self.heartbeat_writer.lock().await;
        if writer.stored_key_number.is_some() && writer.stored_key_number < min_key_number {
            self.directory.lock().local_key_number += 1;
            self.put_heartbeat(&mut writer).await?;
        }
        (writer.stored_key_number.filter(|&key_number| Some(key_number) >= min_key_number))
            .ok_or_else(|| Error::new(ErrorCode::NodeUnreachable, "the local node is not a member"))
    }

    async fn put_heartbeat(&self, writer: &mut HeartbeatWriter) -> Result<(), Error> {
        let (key, key_number) = {
            let directory = self.directory.lock();
            (directory.format_local_key(), directory.local_key_number)
        };
        if !writer.keys.contains(&key) {
            writer.keys.push(key.clone());
        }
        writer.sequence_number += 1;
        self.store.put(&key, seal(&key, &writer.sequence_number), Priority::Head).await?;
        writer.stored_key_number = Some(key_number);
        Ok(())
    }

    /// Deletes the earlier keys of the local node. A slow delete delays no heartbeat.
    pub async fn delete_earlier_heartbeats(&self) -> Result<(), Error> {
        let keys: Vec<_> = {
            let writer = self.heartbeat_writer.lock().await;
            let current_key = self.directory.lock().format_local_key();
            writer.keys.iter().filter(|key| **key != current_key).cloned().collect()
        };
        self.delete_keys(keys.clone()).await?;
        self.heartbeat_writer.lock().await.keys.retain(|key| !keys.contains(key));
        Ok(())
    }

    pub async fn list_heartbeats(&self, is_periodic: bool) -> Result<(), Error> {
        let objects = self.store.list(&self.heartbeat_directory, None, None, Priority::Head).await?;
        self.record_listing(objects, is_periodic);
        Ok(())
    }

    pub fn record_listing(&self, objects: Vec<ObjectEntry>, is_periodic: bool) {
        self.rescan_signal.record_listing(&objects);
        self.update_directory(|directory| directory.record_listing(objects, is_periodic));
    }

    pub async fn delete_keys(&self, keys: Vec<String>) -> Result<(), Error> {
        if !keys.is_empty() {
            self.store.delete(keys).await?;
        }
        Ok(())
    }

    /// Applies `update`, and notifies the watchers if the members have changed.
    pub fn update_directory(&self, update: impl FnOnce(&mut Directory)) {
        let mut directory = self.directory.lock();
        update(&mut directory);
        *self.disconnected_ids.write() = directory.list_disconnected_ids();
        let members = directory.list_members();
        if *self.get_members() != members {
            tracing::debug!(member_count = members.len(), "membership changed");
            metrics::gauge!("pagevec_cluster_members").set(members.len() as f64);
            *self.members.write() = Arc::new(members);
            self.members_changed.notify_waiters();
        }
    }
}
