//! Direct access to the bucket, as an operator or a faulty tool has it. The model observes only recoveries.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use object_store::memory::InMemory;
use pagevec_catalog::{Recovery, RecoveryError};
use pagevec_cluster::MemoryNetwork;
use pagevec_node::{Node, NodeConfig, Role, Scope, recover_head};
use pagevec_storage::{Environment, Priority, Store};

use crate::Simulation;
use crate::object_store::BucketClient;
use crate::topology::MEMORY_BYTES;

const REPLACEMENT_EVENT: &str = "object replaced by the operator";

impl Simulation {
    /// Returns the content of the object `key`.
    pub fn get_object(&self, key: &str) -> Option<Bytes> {
        self.bucket.content.lock().objects.get(key).cloned()
    }

    /// Replaces the object `key`, or deletes it if `bytes` is `None`. Returns its previous content.
    pub fn replace_object(&self, key: &str, bytes: Option<Bytes>) -> Option<Bytes> {
        self.count_event(REPLACEMENT_EVENT);
        let objects = &mut self.bucket.content.lock().objects;
        match bytes {
            Some(bytes) => objects.insert(key.to_owned(), bytes),
            None => objects.remove(key),
        }
    }

    /// Stops the model, which cannot represent a fork of the versions. The scenario must then send its requests with
    /// [`Self::call_node`], and check their results itself.
    pub fn disable_model(&self) {
        self.bucket.content.lock().is_model_disabled = true;
    }

    /// Recovers the head in a copy of the bucket, without accepting a loss, and returns the row count there.
    pub async fn count_rows_after_recovery(&self, name: &str) -> u64 {
        let environment = Environment::simulated(self.random.draw_seed());
        let store = Store::new(Arc::new(InMemory::new()), environment.clone());
        let objects = self.bucket.content.lock().objects.clone();
        for (key, bytes) in objects.into_iter().filter(|(key, _)| !key.starts_with("nodes")) {
            store.put(&key, bytes, Priority::Head).await.unwrap();
        }
        recover_head(&store, name, false).await.unwrap();
        let (address, network) = ("recovered:1", MemoryNetwork::new(Duration::from_millis(1)));
        let config = NodeConfig::new(Role::Query, MEMORY_BYTES, address.into());
        let node = Node::start(config, store, environment, network.bind(address)).await.unwrap();
        let outcome = node.count(&Scope::anonymous(name), None).await;
        node.stop();
        outcome.unwrap().count
    }

    /// Recovers the head in the bucket itself, with the latency and the faults of a node's requests.
    pub async fn recover_head(&self, name: &str, accepts_data_loss: bool) -> Result<Recovery, RecoveryError> {
        self.with_namespace(name, |namespace| namespace.has_recovery_request = true);
        let client = BucketClient { bucket: self.bucket.clone(), node: self.topology.roles.len() };
        let store = Store::new(Arc::new(client), Environment::simulated(self.random.draw_seed()));
        recover_head(&store, name, accepts_data_loss).await
    }

    pub(crate) fn has_replaced_objects(&self) -> bool {
        self.with_model(|model| model.event_counts.contains_key(REPLACEMENT_EVENT))
    }
}
