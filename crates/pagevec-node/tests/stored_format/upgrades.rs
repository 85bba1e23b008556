//! Buckets that an earlier release has upgraded. The release of format A created `upgrade_A_B/`, and that of B continued it.
//!
//! In `upgraded`, the first release imported the rows 1 to 4, and the second deleted row 1 and flushed that delete.

use pagevec_node::{ErrorCode, ImportRequest, Scope};

use super::*;
use crate::interrupted_work::{check_revisions, create_keyless_retry, load_recording};

async fn retry_row_delete(deployment: &Deployment, node: &Arc<Node>) -> Option<ErrorCode> {
    let write = pagevec_index::WriteRequest { deletes: vec![2.into()], ..Default::default() };
    let result = node
        .write_with_identity(&Scope::anonymous("upgraded"), write, create_keyless_retry(deployment, "write"))
        .await;
    result.err().map(|error| error.code)
}

async fn read_head(deployment: &Deployment, name: &str) -> Arc<Head> {
    StoredHead::read(&deployment.store, name, Priority::Query).await.unwrap().head
}

#[tokio::test(start_paused = true)]
async fn a_retried_namespace_deletion_is_not_executed_after_two_upgrades() {
    for directory_name in ["upgrade_3_5", "upgrade_1_5", "upgrade_1_6"] {
        let deployment = load_recording(directory_name).await;
        let node = deployment.start_query_node().await;
        let identity = create_keyless_retry(&deployment, "deletion");
        let result = node.get_retention_service().delete_namespace("upgraded", identity).await;
        assert_eq!(result.err().map(|error| error.code), Some(ErrorCode::OutcomeUnknown), "{directory_name}");
        assert_eq!(node.count(&Scope::anonymous("upgraded"), None).await.unwrap().count, 3);
    }
}

#[tokio::test(start_paused = true)]
async fn a_retried_write_of_format_1_is_not_executed_after_two_upgrades() {
    let deployment = load_recording("upgrade_1_5").await;
    let code = retry_row_delete(&deployment, &deployment.start_query_node().await).await;
    assert_eq!(code.expect("the retry was executed"), ErrorCode::OutcomeUnknown);
}

/// Loads `upgrade_1_5` as the first builds of format 6 leave it: they note nothing when they replace format 5.
async fn load_three_formats() -> Deployment {
    let deployment = load_recording("upgrade_1_5").await;
    for key in ["heads/upgraded!head", "head-copies/upgraded!copy"] {
        let (bytes, _) = deployment.store.get(key, Priority::Head).await.unwrap().unwrap();
        let resealed = pagevec_storage::seal_body(key, 6, &bytes[16..]);
        deployment.store.put(key, resealed.into(), Priority::Head).await.unwrap();
    }
    deployment
}

#[tokio::test(start_paused = true)]
async fn a_retried_write_of_format_1_is_not_executed_after_three_upgrades() {
    let deployment = load_three_formats().await;
    let code = retry_row_delete(&deployment, &deployment.start_query_node().await).await;
    assert_eq!(code.expect("the retry was executed"), ErrorCode::OutcomeUnknown);
}

#[tokio::test(start_paused = true)]
async fn a_retried_write_is_executed_if_format_6_has_a_record_from_before_the_last_hour() {
    let mut deployment = load_three_formats().await;
    deployment.clock_offset_ms += 3_600_000;
    assert_eq!(retry_row_delete(&deployment, &deployment.start_query_node().await).await, None);
}

#[tokio::test(start_paused = true)]
async fn format_6_retains_which_records_and_resume_keys_format_1_lacks() {
    let deployment = load_recording("upgrade_1_6").await;
    let node = deployment.start_query_node().await;
    assert_eq!(retry_row_delete(&deployment, &node).await, Some(ErrorCode::OutcomeUnknown));
    let head = read_head(&deployment, "upgraded").await;
    assert!(head.import_receipts.wildcard_version.is_some());
}

/// The store denied the writes of the marker of `uncollected`, which has row 1.
#[tokio::test(start_paused = true)]
async fn a_failing_garbage_collection_of_format_6_is_completed() {
    let deployment = load_recording("upgrade_1_6").await;
    assert!(read_head(&deployment, "uncollected").await.collection_failure_ms.is_some());
    let node = deployment.start_query_node().await;
    deployment.start_indexer(&FIXTURES[0]).await;
    wait_until_settled(&node, "uncollected").await;
    assert_eq!(read_head(&deployment, "uncollected").await.collection_failure_ms, None);
    check_revisions(&node, "uncollected", 6, &[(1, 1)]).await;
}

/// In `superseded`, the commit of an import of the rows 1 and 2 has ended the upload 1, which had the same resume key.
/// An upload of row 3 has another key and the part layout 3.
#[tokio::test(start_paused = true)]
async fn uploads_of_format_6_keep_their_successor_and_their_part_layout() {
    const NAME: &str = "superseded";
    let deployment = load_recording("upgrade_1_6").await;
    let node = deployment.start_query_node().await;
    let job = read_head(&deployment, NAME).await.jobs.last().unwrap().clone();
    let JobKind::Import(import) = job.kind else { panic!("the last job is not an import") };
    for part_layout in [3, 4] {
        let request = ImportRequest {
            resume_key: import.resume_key,
            part_layout: Some(part_layout),
            ..Default::default()
        };
        let job_id = node.get_import_service().begin_import(NAME, request, None).await.unwrap();
        assert_eq!(job_id == job.id, part_layout == 3);
    }
    commit_confirmed_import(&node, NAME, job.id).await;
    deployment.start_indexer(&FIXTURES[0]).await;
    wait_until_settled(&node, NAME).await;
    assert!(matches!(node.get_import(&Scope::anonymous(NAME), 1).await, Ok(ImportStatus::Done { .. })));
    check_revisions(&node, NAME, 6, &[(1, 2), (2, 2), (3, 2)]).await;
}
