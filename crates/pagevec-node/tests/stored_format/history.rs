//! The bucket `feature_history`, with a backup mark, a discarded write, a lost snapshot and a proof of erasure.

use pagevec_index::WriteRequest;
use pagevec_node::{ErrorCode, WriteIdentity, recover_head};

use super::*;

const DIRECTORY_NAME: &str = "feature_history";
const FIXTURE: &Fixture = &FIXTURES[1];
const WRITE: Write = Write { revision: 0, upserts: 0..40, step: 1, deletes: 0..0 };
const BACKUP_MARK: (u64, u64) = (7, 3);

fn create_identity(key_hash: u64) -> Option<WriteIdentity> {
    Some(WriteIdentity { key_hash: Some(key_hash), fingerprint: 1, ..WriteIdentity::default() })
}

async fn delete_first_row(node: &Arc<Node>) -> Result<(), ErrorCode> {
    let request = WriteRequest { deletes: vec![FIXTURE.create_id(0)], ..WriteRequest::default() };
    let result = node.write_with_identity(&Scope::anonymous(FIXTURE.name), request, create_identity(2)).await;
    result.map(drop).map_err(|error| error.code)
}

#[tokio::test(start_paused = true)]
#[ignore = "runs once, and fails if the directory exists"]
async fn write_fixture() {
    let (deployment, name) = (Deployment::new(1), FIXTURE.name);
    let node = deployment.start_query_node().await;
    let (upserts, schema) = (FIXTURE.create_rows(&WRITE), FIXTURE.create_schema().into());
    node.write(&Scope::anonymous(name), WriteRequest { upserts, schema, ..Default::default() })
        .await
        .unwrap();
    let service = node.get_retention_service();
    service.create_snapshot(name, "released", None).await.unwrap();
    delete_first_row(&node).await.unwrap();
    service.restore_snapshot(name, "released", None).await.unwrap();
    service.release_snapshot(name, "released", None, create_identity(3)).await.unwrap();
    service.record_backup(name, BACKUP_MARK).await.unwrap();
    service.create_snapshot(name, "lost", None).await.unwrap();
    let stored = StoredHead::read(&deployment.store, name, Priority::Head).await.unwrap();
    let head_id = stored.head.list_snapshots().next().unwrap().2.head_id;
    deployment.store.delete(vec![format_part_key(name, head_id, 0)]).await.unwrap();
    recover_head(&deployment.store, name, true).await.unwrap();
    let indexer = deployment.start_indexer(FIXTURE).await;
    service.purge_namespace(name, None).await.unwrap();
    wait_until_settled(&node, name).await;
    indexer.drain().await;
    indexer.stop();
    deployment.save_directory(DIRECTORY_NAME).await;
}

#[tokio::test(start_paused = true)]
async fn stored_history_keeps_its_marks_keys_lost_snapshots_and_proof() {
    let deployment = Deployment::load_directory(DIRECTORY_NAME, "").await;
    let (head, _) = read_state(&deployment.store, FIXTURE.name).await;
    assert!(head.features.writer.contains("history") && head.backup_marks == [BACKUP_MARK]);
    assert!(head.unversioned_release_keys.len() == 1 && head.lost_snapshots[0].name == "lost");
    assert!(head.purge.requested_version > 0 && !head.purge.is_pending());
    let node = deployment.start_query_node().await;
    assert_eq!(delete_first_row(&node).await, Err(ErrorCode::WriteDiscarded));
    let mut expected = Table::new();
    apply_write(&mut expected, FIXTURE, &WRITE);
    let export = node.get_export_service().begin_export(FIXTURE.name, None, None).await.unwrap();
    check_export(&node, FIXTURE.name, export.job_id, &expected).await;
}
