//! The bucket `feature_restores`, with an unfinished restore that has added a snapshot.

use pagevec_node::{BackupSnapshot, ErrorCode, NamespaceHistory, RestoreChange};

use super::*;

const DIRECTORY_NAME: &str = "feature_restores";
const FIXTURE: &Fixture = &FIXTURES[1];
const WRITE: Write = Write { revision: 0, upserts: 0..40, step: 1, deletes: 0..0 };
const BEGIN: RestoreChange = RestoreChange::Begin {
    backup_checksum: 7,
    backup_version: 90,
    origin_time_ms: 5,
    undoes_deletion: false,
};

#[tokio::test(start_paused = true)]
#[ignore = "runs once, and fails if the directory exists"]
async fn write_fixture() {
    let deployment = Deployment::new(1);
    let node = deployment.start_query_node().await;
    let indexer = deployment.start_indexer(FIXTURE).await;
    let send_change = async |change| {
        node.get_retention_service().change_restore(FIXTURE.name, change).await.unwrap().restore.unwrap()
    };
    let restore_id = send_change(BEGIN).await.id;
    let declaration = FIXTURE.create_schema().into();
    let begin =
        RestoreChange::BeginStep { restore_id, step_index: 0, declaration, receipts: Default::default() };
    let import_id = send_change(begin).await.step.unwrap().import_id;
    let scope = Scope::anonymous(FIXTURE.name);
    node.put_import_part(&scope, import_id, 0, FIXTURE.create_rows(&WRITE)).await.unwrap();
    node.commit_import(&scope, import_id, 1, ConflictPolicy::Replace).await.unwrap();
    wait_until_settled(&node, FIXTURE.name).await;
    let snapshot = BackupSnapshot { name: "hold".into(), version: 80, original_version: 8, created_at_ms: 6 };
    send_change(RestoreChange::AddSnapshot { restore_id, step_index: 0, snapshot, erased_version: None })
        .await;
    wait_until_settled(&node, FIXTURE.name).await;
    indexer.drain().await;
    indexer.stop();
    deployment.save_directory(DIRECTORY_NAME).await;
}

#[tokio::test(start_paused = true)]
async fn stored_restore_hides_its_rows_until_it_is_finished() {
    let deployment = Deployment::load_directory(DIRECTORY_NAME, "").await;
    assert!(read_state(&deployment.store, FIXTURE.name).await.0.features.reader.contains("restores"));
    let node = deployment.start_query_node().await;
    let scope = Scope::anonymous(FIXTURE.name);
    assert_eq!(node.count(&scope, None).await.unwrap_err().code, ErrorCode::Conflict);
    let service = node.get_retention_service();
    let restore_id = service.change_restore(FIXTURE.name, BEGIN).await.unwrap().restore.unwrap().id;
    let finish = RestoreChange::Finish {
        restore_id,
        step_index: 0,
        created_at_ms: 5,
        history: NamespaceHistory { origin_time_ms: 5, ..Default::default() },
    };
    let status = service.change_restore(FIXTURE.name, finish).await.unwrap();
    assert_eq!(status.snapshots[0].original_version, 8);
    let mut expected = Table::new();
    apply_write(&mut expected, FIXTURE, &WRITE);
    for snapshot_name in [None, Some("hold".to_owned())] {
        let export = node.get_export_service().begin_export(FIXTURE.name, snapshot_name, None).await.unwrap();
        check_export(&node, FIXTURE.name, export.job_id, &expected).await;
    }
}
