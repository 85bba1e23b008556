//! Namespaces that a later release has changed, with a feature that this build does not implement.

use std::sync::LazyLock;
use std::time::Duration;

use pagevec_catalog::{format_head_copy_key, format_head_key, make_artifact_id};
use pagevec_index::WriteRequest;
use pagevec_node::{ErrorCode, Scope, recover_head};
use pagevec_serving::state::HeadPair;
use pagevec_storage::{ObjectVersion, seal};
use tokio::time::sleep;

use super::*;

const FEATURE: &str = "later_feature";
const FIXTURE: &Fixture = &FIXTURES[2];
const NAME: &str = FIXTURE.name;
static SCOPE: LazyLock<Scope> = LazyLock::new(|| Scope::anonymous(NAME));
const MAINTENANCE_DURATION: Duration = Duration::from_secs(120);

/// Stores a successor of the newest head in the objects `keys`, and an artifact that only the feature would reference.
async fn commit_feature(store: &Store, keys: &[String], is_reader_feature: bool) {
    let pair = HeadPair::read(store, NAME, Priority::Head).await.unwrap();
    assert!(pair.is_synchronized());
    let base = pair.stored;
    let mut head = Head { version: base.head.version + 1, ..Head::clone(&base.head) };
    let names = if is_reader_feature { &mut head.features.reader } else { &mut head.features.writer };
    names.insert(FEATURE.into());
    let artifact_key = format_part_key(NAME, make_artifact_id(head.version, 1), 0);
    store.put(&artifact_key, "data of the feature".into(), Priority::Head).await.unwrap();
    let content = base.propose_successor(store, head, base.receipts.clone());
    for key in keys {
        store.put(key, seal(key, &content), Priority::Head).await.unwrap();
    }
}

/// Returns the key of the copy, and then that of the head.
fn list_head_keys() -> [String; 2] {
    [format_head_copy_key(NAME), format_head_key(NAME)]
}

async fn list_objects(store: &Store) -> Vec<(String, ObjectVersion)> {
    let entries = store.list("", None, None, Priority::Head).await.unwrap().into_iter();
    entries.filter(|entry| entry.key.contains(NAME)).map(|entry| (entry.key, entry.version)).collect()
}

#[track_caller]
fn assert_refused<T>(result: pagevec_node::Result<T>) {
    let error = result.err().expect("the operation succeeded");
    assert_eq!(error.code, ErrorCode::UnsupportedFormat, "{error}");
    assert!(error.message.contains(FEATURE) && error.message.contains(NAME), "{error}");
}

fn create_delete(fixture: &Fixture) -> WriteRequest {
    WriteRequest { deletes: vec![fixture.create_id(1_000_000)], ..WriteRequest::default() }
}

/// Checks that no request, indexer or recovery changes an object of the namespace, and that another namespace works.
async fn check_namespace_is_unchanged(deployment: &Deployment, node: &Arc<Node>) {
    let store = &deployment.store;
    let objects = list_objects(store).await;
    deployment.start_indexer(FIXTURE).await;
    assert_refused(node.write(&SCOPE, create_delete(FIXTURE)).await);
    assert_refused(node.begin_export(&SCOPE).await);
    assert_refused(node.get_retention_service().delete_namespace(NAME, None).await);
    let error = recover_head(store, NAME, true).await.unwrap_err();
    assert!(error.to_string().contains(FEATURE), "{error}");
    sleep(MAINTENANCE_DURATION).await;
    assert_eq!(list_objects(store).await, objects);

    // No request has named this namespace, so only the indexer's scan of all heads can have found its log.
    let other = &FIXTURES[1];
    assert!(read_state(store, other.name).await.0.log.is_empty());
    node.write(&Scope::anonymous(other.name), create_delete(other)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn an_unknown_writer_feature_permits_only_reads() {
    // With one key, the later release has stopped between the swaps of the copy and the head.
    for key_count in [1, 2] {
        let deployment = Deployment::load(6).await;
        let nodes = [deployment.start_query_node().await, deployment.start_query_node().await];
        // The committer caches the version before the feature.
        nodes[0].write(&SCOPE, create_delete(FIXTURE)).await.unwrap();
        commit_feature(&deployment.store, &list_head_keys()[..key_count], false).await;
        check_namespace_is_unchanged(&deployment, &nodes[0]).await;
        for node in &nodes {
            check_lookups(node, FIXTURE, &compute_stored_table(FIXTURE)).await;
        }
        check_namespace_is_unchanged(&deployment, &nodes[1]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_unknown_reader_feature_refuses_the_namespace() {
    for key_count in [1, 2] {
        let deployment = Deployment::load(6).await;
        let node = deployment.start_query_node().await;
        node.count(&SCOPE, None).await.unwrap();
        commit_feature(&deployment.store, &list_head_keys()[..key_count], true).await;
        assert_refused(node.count(&SCOPE, None).await);
        assert_refused(deployment.start_query_node().await.describe_namespace(&SCOPE).await);
        check_namespace_is_unchanged(&deployment, &node).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_an_unknown_feature_makes_undecodable_is_not_repaired() {
    let deployment = Deployment::load(6).await;
    let features = BTreeMap::from([("reader", vec![FEATURE]), ("writer", vec![])]);
    let head = BTreeMap::from([("features", features), ("log", BTreeMap::new())]);
    let key = format_head_copy_key(NAME);
    deployment.store.put(&key, seal(&key, &(head, "receipts")), Priority::Head).await.unwrap();
    let node = deployment.start_query_node().await;
    assert_refused(node.count(&SCOPE, None).await);
    check_namespace_is_unchanged(&deployment, &node).await;
}

#[tokio::test(start_paused = true)]
async fn a_running_maintenance_job_collects_no_artifact_of_an_unknown_feature() {
    let deployment = Deployment::load(6).await;
    let store = &deployment.store;
    deployment.start_query_node().await;
    deployment.start_indexer(FIXTURE).await;
    while read_state(store, NAME).await.0.find_maintenance_job().is_none() {
        sleep(Duration::from_millis(1)).await;
    }
    commit_feature(store, &list_head_keys(), false).await;
    let objects = list_objects(store).await;
    sleep(MAINTENANCE_DURATION).await;
    let remaining_objects = list_objects(store).await;
    assert_eq!(objects.iter().find(|object| !remaining_objects.contains(object)), None);
}

#[tokio::test(start_paused = true)]
async fn a_successor_that_resets_the_head_keeps_its_features() {
    let store = &Deployment::load(6).await.store;
    commit_feature(store, &list_head_keys(), false).await;
    let base = StoredHead::read(store, NAME, Priority::Head).await.unwrap();
    let deleted = Head { version: base.head.version + 1, ..Head::default() };
    let (successor, _) = base.propose_successor(store, deleted, base.receipts.clone());
    assert_eq!(successor.features.writer, [FEATURE.to_owned()].into());
}
