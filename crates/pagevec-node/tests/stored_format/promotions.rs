//! A standby on the buckets of earlier formats, and the bucket `feature_promotions`, whose active fleet has a name.

use std::time::Duration;

use pagevec_catalog::{format_head_copy_key, format_head_key};
use pagevec_node::ErrorCode;
use pagevec_storage::{FORMAT_VERSION, ObjectVersion, read_format_version};

use super::*;

const DIRECTORY_NAME: &str = "feature_promotions";
const FLEET_NAME: &str = "next";
const FIXTURE: &Fixture = &FIXTURES[1];
const INITIAL_WRITE: Write = Write { revision: 0, upserts: 0..240, step: 1, deletes: 0..0 };
const LATER_WRITE: Write = Write { revision: 100, upserts: 300..310, step: 1, deletes: 1..5 };

async fn list_shared_objects(store: &Store) -> Vec<(String, ObjectVersion)> {
    let entries = store.list("", None, None, Priority::Head).await.unwrap().into_iter();
    entries.filter(|entry| !entry.key.starts_with("nodes-")).map(|entry| (entry.key, entry.version)).collect()
}

#[tokio::test(start_paused = true)]
#[ignore = "runs once, and fails if the directory exists"]
async fn write_fixture() {
    let mut deployment = Deployment::new(1);
    let old_node = deployment.start_query_node().await;
    old_node.write(&Scope::anonymous(FIXTURE.name), FIXTURE.create_request(&INITIAL_WRITE)).await.unwrap();
    deployment.standby_name = Some(FLEET_NAME);
    let node = deployment.start_query_node().await;
    node.promote_fleet(None).await.unwrap();
    node.drain().await;
    deployment.save_directory(DIRECTORY_NAME).await;
}

#[tokio::test(start_paused = true)]
async fn stored_promotion_selects_the_active_fleet() {
    let mut deployment = Deployment::load_directory(DIRECTORY_NAME, "").await;
    let head = StoredHead::read(&deployment.store, FIXTURE.name, Priority::Query).await.unwrap().head;
    assert!(head.promotion_number == 1 && head.features.writer.contains("promotions"));
    let mut expected = Table::new();
    apply_write(&mut expected, FIXTURE, &INITIAL_WRITE);
    // The stored fleet has an earlier protocol version, so only a fleet that this release promotes can be joined by name.
    for (standby_name, is_promoted, expected_code) in [
        (Some("other"), false, Some(ErrorCode::Standby)),
        (None, false, None),
        (Some("other"), true, None),
        (Some("other"), false, None),
    ] {
        deployment.standby_name = standby_name;
        let node = deployment.start_query_node().await;
        assert_eq!(node.get_fleet_name(), standby_name.or(Some(FLEET_NAME)));
        if is_promoted {
            node.promote_fleet(None).await.unwrap();
        }
        let result = node.write(&Scope::anonymous(FIXTURE.name), FIXTURE.create_request(&LATER_WRITE)).await;
        assert_eq!(result.err().map(|error| error.code), expected_code);
        if expected_code.is_none() {
            apply_write(&mut expected, FIXTURE, &LATER_WRITE);
        }
        check_lookups(&node, FIXTURE, &expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn standby_changes_no_object_of_format_6_until_its_promotion() {
    let mut deployment = Deployment::load(6).await;
    let store = deployment.store.clone();
    let stored_objects = list_shared_objects(&store).await;
    deployment.standby_name = Some(FLEET_NAME);
    let node = deployment.start_query_node().await;
    deployment.start_indexer(FIXTURE).await;
    let mut expected = compute_stored_table(FIXTURE);
    check_lookups(&node, FIXTURE, &expected).await;
    let names = node.list_namespaces("", None, 100).await.unwrap().names;
    tokio::time::sleep(Duration::from_secs(400)).await;
    assert_eq!(list_shared_objects(&store).await, stored_objects);

    let page = node.promote_fleet(None).await.unwrap();
    assert!(page.errors.is_empty() && page.fenced_count >= names.len(), "{page:?}");
    let head_keys = names.iter().flat_map(|name| [format_head_key(name), format_head_copy_key(name)]);
    for key in head_keys.chain(["cluster/secret".to_owned()]) {
        let (bytes, _) = store.get(&key, Priority::Head).await.unwrap().unwrap();
        assert_eq!(read_format_version(&bytes), Some(FORMAT_VERSION), "{key}");
    }
    node.write(&Scope::anonymous(FIXTURE.name), FIXTURE.create_request(&LATER_WRITE)).await.unwrap();
    apply_write(&mut expected, FIXTURE, &LATER_WRITE);
    wait_until_settled(&node, FIXTURE.name).await;
    check_lookups(&node, FIXTURE, &expected).await;
}

#[tokio::test(start_paused = true)]
async fn head_of_format_6_lacks_records_only_until_its_modification() {
    let store = Deployment::load(6).await.store.clone();
    let name = &pagevec_catalog::list_namespace_names(&store).await.unwrap()[0];
    let key = pagevec_catalog::format_head_key(name);
    let (.., modified_ms) = store.get_with_modification_time(&key, Priority::Head).await.unwrap().unwrap();
    let environment = store.get_environment();
    environment.set_clock_offset_ms(0);
    environment.set_clock_offset_ms(modified_ms as i64 + 7_200_000 - environment.get_unix_time_ms() as i64);
    let stored = pagevec_serving::state::StoredHead::read(&store, name, Priority::Head).await.unwrap();
    assert_eq!(stored.receipts.idempotency.unrecorded_controls_through_ms, Some(modified_ms + 1000));
}
