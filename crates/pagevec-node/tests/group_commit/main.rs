//! Concurrent writes with ids and filters that the simulation's model does not have.

mod generator;
mod large_patches;
mod serial_order;

use std::sync::Arc;
use std::time::Duration;

use futures::future::{join, join_all, try_join_all};
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use pagevec_cluster::MemoryNetwork;
use pagevec_index::{Attributes, Condition, Filter, IdType, RowBatch, RowId, WriteRequest};
use pagevec_node::{Limits, Node, NodeConfig, Role, Scope, WriteIdentity};
use pagevec_storage::{Environment, Store};

fn create_upsert(number: u8) -> WriteRequest {
    let mut upserts = RowBatch::new(2);
    upserts.ids.push(RowId::Text(format!("5f0c1d2e-0000-4000-8000-{number:012x}").as_str().into()));
    upserts.vectors.extend([1.0, number.into()]);
    upserts.attributes.push(Attributes::default());
    WriteRequest { upserts, ..WriteRequest::default() }
}

async fn start_node(limits: Limits) -> Arc<Node> {
    let environment = Environment::simulated(3);
    // Without latency, no queue forms behind a swap.
    let latency = ThrottleConfig { wait_put_per_call: Duration::from_millis(20), ..Default::default() };
    let store = Store::new(Arc::new(ThrottledStore::new(InMemory::new(), latency)), environment.clone());
    let config = NodeConfig { limits, ..NodeConfig::new(Role::Query, 64 << 20, "node:1".into()) };
    let transport = MemoryNetwork::new(Duration::from_millis(1)).bind("node:1");
    Node::start(config, store, environment, transport).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn conditional_upserts_adopt_the_id_type_of_a_concurrent_creation() {
    let node = start_node(Limits::default()).await;
    let mut writes: Vec<_> = (0..4).map(create_upsert).collect();
    writes[0].schema.id_type = Some(IdType::Uuid);
    for write in &mut writes[1..] {
        write.conditions.upsert = Some(Condition::Filter(Filter::from_constant(false)));
    }
    let scope = Scope::anonymous("documents");
    let outcomes = try_join_all(writes.into_iter().map(|write| node.write(&scope, write))).await.unwrap();
    assert!(outcomes.iter().all(|outcome| outcome.upserted_count == 1));
    assert_eq!(node.count(&Scope::anonymous("documents"), None).await.unwrap().count, 4);
}

/// Each of the retries is recorded in a swap of its own.
#[tokio::test(start_paused = true)]
async fn retries_of_one_body_delay_no_other_write() {
    let node = start_node(Limits::default()).await;
    let scope = Scope::anonymous("documents");
    let send_attempt = |is_retry| {
        let identity = WriteIdentity { fingerprint: 1, is_retry, ..WriteIdentity::default() };
        node.write_with_identity(&scope, create_upsert(0), Some(identity))
    };
    let first_version = send_attempt(false).await.unwrap().version;
    let write_after_first_retry = async {
        send_attempt(true).await.unwrap();
        node.write(&scope, create_upsert(1)).await.unwrap().version
    };
    let (version, _) = join(write_after_first_retry, join_all((0..100).map(|_| send_attempt(true)))).await;
    let last_version = node.count(&scope, None).await.unwrap().version;
    assert!(last_version > first_version + 100, "the retries ended at version {last_version}");
    assert!(version <= first_version + 10, "the write has version {version} of {last_version}");
}
