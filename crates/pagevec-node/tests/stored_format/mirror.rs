//! The bucket `feature_record_mirror`, which has mirrored runs, the marker of their mirror, and that mirror's objects.

use super::*;

const DIRECTORY_NAME: &str = "feature_record_mirror";
const FIXTURE: &Fixture = &FIXTURES[1];
const INITIAL_WRITE: Write = Write { revision: 0, upserts: 0..240, step: 1, deletes: 0..0 };

async fn list_keys(store: &Store, directory: &str) -> Vec<String> {
    let entries = store.list(directory, None, None, Priority::Head).await.unwrap();
    entries.into_iter().map(|entry| entry.key).collect()
}

#[tokio::test(start_paused = true)]
#[ignore = "runs once, and fails if the directory exists"]
async fn write_fixture() {
    let mut deployment = Deployment::new(1);
    deployment.has_mirror = true;
    let node = deployment.start_query_node().await;
    let indexer = deployment.start_indexer(FIXTURE).await;
    node.write(&Scope::anonymous(FIXTURE.name), FIXTURE.create_request(&INITIAL_WRITE)).await.unwrap();
    wait_until_settled(&node, FIXTURE.name).await;
    indexer.drain().await;
    indexer.stop();
    deployment.save_directory(DIRECTORY_NAME).await;
}

#[tokio::test(start_paused = true)]
async fn mirrored_runs_are_read_with_and_without_their_mirror_and_deleted_from_it() {
    let mut deployment = Deployment::load_directory(DIRECTORY_NAME, "").await;
    let (head, manifest) = read_state(&deployment.store, FIXTURE.name).await;
    assert!(head.log.is_empty() && head.features.reader.contains("record_mirror"));
    assert!(manifest.runs.iter().all(|run| run.info.is_mirrored));
    assert!(!list_keys(&deployment.store, "records").await.is_empty());
    let mut expected = Table::new();
    apply_write(&mut expected, FIXTURE, &INITIAL_WRITE);
    for has_mirror in [false, true] {
        deployment.has_mirror = has_mirror;
        let node = deployment.start_query_node().await;
        check_lookups(&node, FIXTURE, &expected).await;
        check_searches(&node, FIXTURE, &expected).await;
    }

    let node = deployment.start_query_node().await;
    deployment.start_indexer(FIXTURE).await;
    let deletion = Write { revision: 1, upserts: 0..0, step: 1, deletes: 0..240 };
    node.write(&Scope::anonymous(FIXTURE.name), FIXTURE.create_request(&deletion)).await.unwrap();
    // The term ends only if the stored marker is that of this mirror.
    wait_until_settled(&node, FIXTURE.name).await;
    assert_eq!(list_keys(&deployment.store, "records").await, [""; 0]);
}
