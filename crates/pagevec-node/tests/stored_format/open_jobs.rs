//! Imports and exports that an earlier release began.

use pagevec_catalog::{format_part_key, make_artifact_id};
use pagevec_node::{ConflictPolicy, ErrorCode, Scope};
use pagevec_serving::state::{Head, JobKind};
use pagevec_storage::{Priority, seal};

use crate::deployment::{Deployment, list_stored_versions, wait_until_settled};
use crate::rows::{FIXTURES, STAGED_WRITE, Write};
use crate::{apply_write, check_lookups, compute_stored_table, find_job_id, is_export, read_state};

#[tokio::test(start_paused = true)]
async fn a_part_of_each_version_can_be_repeated_only_with_equal_rows() {
    for version in list_stored_versions("version") {
        let (deployment, fixture) = (Deployment::load(version).await, &FIXTURES[2]);
        let (node, name) = (deployment.start_query_node().await, fixture.name);
        let (head, _) = read_state(&deployment.store, name).await;
        let import_id = find_job_id(&head, |kind| matches!(kind, JobKind::Import(_)));
        let put_part = async |write: &Write| {
            node.put_import_part(&Scope::anonymous(name), import_id, 0, fixture.create_rows(write)).await
        };
        // The state after the old node has stopped between the rows and the summary.
        deployment
            .store
            .delete(vec![format_part_key(name, make_artifact_id(import_id, 0), 1)])
            .await
            .unwrap();
        let error = put_part(&Write { revision: 99, ..STAGED_WRITE }).await.unwrap_err();
        assert!(error.message.contains("other rows"), "{error}");
        put_part(&STAGED_WRITE).await.unwrap();

        node.cancel_job(&Scope::anonymous(name), find_job_id(&head, is_export)).await.unwrap();
        node.commit_import(&Scope::anonymous(name), import_id, 1, ConflictPolicy::Replace).await.unwrap();
        deployment.start_indexer(fixture).await;
        wait_until_settled(&node, name).await;
        let mut expected = compute_stored_table(fixture);
        apply_write(&mut expected, fixture, &STAGED_WRITE);
        check_lookups(&node, fixture, &expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_export_fails_if_its_part_indexes_would_shift() {
    for version in [1, 2] {
        let (deployment, name) = (Deployment::load(version).await, FIXTURES[2].name);
        let (store, (head, _)) = (&deployment.store, read_state(&deployment.store, name).await);
        let export_id = find_job_id(&head, is_export);
        let pin = head.find_job(export_id).unwrap().get_pin().unwrap();
        let mut pinned: Head = pin.read_head(store, name).await.unwrap();
        // This release divides an entry of that size.
        pinned.log.iter_mut().for_each(|entry| entry.row_bytes = 200 << 20);
        let key = format_part_key(name, pin.head_id, 0);
        store.put(&key, seal(&key, &pinned), Priority::Head).await.unwrap();

        let node = deployment.start_query_node().await;
        assert_eq!(
            node.get_export(&Scope::anonymous(name), export_id).await.unwrap_err().code,
            ErrorCode::Conflict
        );
        assert_eq!(
            node.get_export_part(&Scope::anonymous(name), export_id, 1).await.unwrap_err().code,
            ErrorCode::Conflict
        );
        node.finish_export(&Scope::anonymous(name), export_id).await.unwrap();
    }
}
