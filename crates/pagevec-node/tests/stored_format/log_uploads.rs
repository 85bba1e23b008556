//! The bucket `feature_log_uploads`, with an open upload job and with log entries that share a version.

use futures::future::join_all;
use pagevec_catalog::get_epoch;

use super::*;

const DIRECTORY_NAME: &str = "feature_log_uploads";
const FIXTURE: &Fixture = &FIXTURES[1];
const ROWS_PER_WRITE: u64 = 10;

/// Returns the concurrent writes of `revision`, which overwrite those of the previous one.
fn list_writes(revision: u64) -> impl Iterator<Item = Write> {
    (0..4).map(move |index| {
        let first_number = rows::LARGE_ROW_NUMBER + index * ROWS_PER_WRITE;
        Write { revision, upserts: first_number..first_number + ROWS_PER_WRITE, step: 1, deletes: 0..0 }
    })
}

#[tokio::test(start_paused = true)]
#[ignore = "runs once, and fails if the directory exists"]
async fn write_fixture() {
    let mut deployment = Deployment::new(1);
    deployment.limits.min_upload_bytes = 0;
    let node = deployment.start_query_node().await;
    let scope = Scope::anonymous(FIXTURE.name);
    for revision in 0..2 {
        let writes = list_writes(revision).map(|write| node.write(&scope, FIXTURE.create_request(&write)));
        assert!(join_all(writes).await.iter().all(Result::is_ok));
    }
    deployment.save_directory(DIRECTORY_NAME).await;
}

#[tokio::test(start_paused = true)]
async fn stored_uploads_are_read_and_flushed() {
    let deployment = Deployment::load_directory(DIRECTORY_NAME, "").await;
    let head = StoredHead::read(&deployment.store, FIXTURE.name, Priority::Query).await.unwrap().head;
    assert!(head.features.reader.contains("log_uploads") && head.find_newest_upload_job().is_some());
    assert!(head.log.iter().any(|entry| get_epoch(entry.id) < entry.version));
    assert!(head.log.windows(2).any(|entries| entries[0].version == entries[1].version));

    let mut expected = Table::new();
    list_writes(1).for_each(|write| apply_write(&mut expected, FIXTURE, &write));
    let node = deployment.start_query_node().await;
    check_lookups(&node, FIXTURE, &expected).await;
    deployment.start_indexer(FIXTURE).await;
    wait_until_settled(&node, FIXTURE.name).await;
    let (head, _) = read_state(&deployment.store, FIXTURE.name).await;
    assert!(head.log.is_empty() && head.jobs.is_empty());
    check_lookups(&node, FIXTURE, &expected).await;
}
