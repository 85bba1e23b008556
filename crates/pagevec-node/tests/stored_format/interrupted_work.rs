//! Committed imports, copies and idempotency keys, in the buckets `jobs_*/`.
//!
//! The release binaries of `8e299ad`, `905d9da`, `fb4cb34`, `d333b7b`, `63bad54` and `21941a4` wrote the first six through
//! HTTP, and those of `3e8d3a9` wrote `jobs_6_release/`. Each later one is from the commit that added it.
//! Their indexer was stopped before the imports and copies began, and their query node was killed. A row is
//! `{id, vector: [id, revision], revision, number: id}`. Each test describes its namespaces.

use std::time::Duration;

use pagevec_index::WriteRequest;
use pagevec_node::{ErrorCode, Scope, WriteIdentity};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::*;

/// Loads the fixture `directory_name`, and sets the clocks of its nodes to 30 s after its last write.
pub async fn load_recording(directory_name: &str) -> Deployment {
    let mut deployment = Deployment::load_directory(directory_name, "").await;
    let (store, mut last_write_ms) = (&deployment.store, 0);
    for name in pagevec_catalog::list_namespace_names(store).await.unwrap() {
        let head = StoredHead::read(store, &name, Priority::Query).await.unwrap().head;
        last_write_ms = last_write_ms.max(head.updated_at_ms);
    }
    deployment.clock_offset_ms =
        (last_write_ms + 30_000) as i64 - store.get_environment().get_unix_time_ms() as i64;
    deployment
}

/// Returns the format version and the directory name of each fixture from `min_version` on.
fn list_recordings(min_version: u8) -> impl Iterator<Item = (u8, String)> {
    let recordings = list_stored_versions("jobs").map(|version| (version, format!("jobs_{version}")));
    recordings.chain([(6, "jobs_6_release".into())]).filter(move |(version, _)| *version >= min_version)
}

/// Returns the identity that the releases computed for a write to `name`.
fn create_identity(deployment: &Deployment, name: &str, key: &str, body: &str) -> WriteIdentity {
    let route_hash = xxh3_64(format!("POST /v2/namespaces/{name}").as_bytes());
    WriteIdentity {
        key_hash: Some(xxh3_64(key.as_bytes())),
        fingerprint: xxh3_64_with_seed(body.as_bytes(), route_hash),
        unscoped_fingerprint: None,
        is_retry: false,
        arrival_time_ms: deployment.node_environments.lock()[0].get_unix_time_ms(),
    }
}

/// Returns the identity of a marked retry that has no record in any fixture.
pub fn create_keyless_retry(deployment: &Deployment, body: &str) -> Option<WriteIdentity> {
    Some(WriteIdentity { key_hash: None, is_retry: true, ..create_identity(deployment, "", "", body) })
}

/// Checks that `name` has exactly the rows `expected`, given by id and revision.
pub async fn check_revisions(node: &Arc<Node>, name: &str, version: u8, expected: &[(u64, i64)]) {
    let request =
        LookupRequest { limit: 100, include_vector: true, include_attributes: true, ..Default::default() };
    let rows = node.lookup(&Scope::anonymous(name), request).await.unwrap().rows.into_iter();
    let actual =
        rows.map(|row| (row.id, row.vector.unwrap(), row.attributes.unwrap().get("revision").cloned()));
    let expected = expected.iter().map(|&(id, revision)| {
        (RowId::Integer(id), vec![id as f32, revision as f32], Some(Value::Int(revision)))
    });
    assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected), "{name} in format {version}");
}

/// `imported` had the rows 1 to 4, and `created` did not exist. After the commit of an import of the rows 3 to 8, row 5 was
/// deleted by id, row 6 upserted, and row 7 deleted by a filter.
#[tokio::test(start_paused = true)]
async fn a_committed_import_of_each_version_is_published_and_later_writes_win() {
    for (version, directory_name) in list_recordings(2) {
        let deployment = load_recording(&directory_name).await;
        let node = deployment.start_query_node().await;
        check_revisions(&node, "imported", version, &[(1, 1), (2, 1), (3, 1), (4, 1), (6, 3)]).await;
        deployment.start_indexer(&FIXTURES[0]).await;
        let imported_rows = [(1, 1), (2, 1), (3, 2), (4, 2), (6, 3), (8, 2)];
        for (name, expected) in [("imported", &imported_rows[..]), ("created", &imported_rows[2..])] {
            wait_until_settled(&node, name).await;
            check_revisions(&node, name, version, expected).await;
        }
    }
}

/// Checks that the committed import of `name` in the fixture `directory_name` fails, and leaves the rows `expected`.
async fn check_refused_import(directory_name: &str, version: u8, name: &str, expected: &[(u64, i64)]) {
    let deployment = load_recording(directory_name).await;
    let node = deployment.start_query_node().await;
    let import_id = node.describe_namespace(&Scope::anonymous(name)).await.unwrap().open_import_ids[0];
    check_revisions(&node, name, version, expected).await;
    deployment.start_indexer(&FIXTURES[0]).await;
    wait_until_settled(&node, name).await;
    let error =
        node.get_import(&Scope::anonymous(name), import_id).await.expect_err("the import was published");
    assert_eq!(error.code, ErrorCode::Conflict);
    assert!(error.message.contains("an earlier release accepted writes after its commit"), "{error}");
    check_revisions(&node, name, version, expected).await;
}

/// Format 1 stores only the visible ids that a filter matched, and not the filter.
#[tokio::test(start_paused = true)]
async fn an_import_of_format_1_fails_if_writes_have_followed_its_commit() {
    check_refused_import("jobs_1", 1, "imported", &[(1, 1), (2, 1), (3, 1), (4, 1), (6, 3)]).await;
    check_refused_import("jobs_1", 1, "created", &[(6, 3)]).await;
}

/// In `reimport_2/`, row 1 had revision 1. After the commit of an import of the rows 1 and 2 with revision 2, a filter
/// deleted revision 1. In `named`, that request also deleted row 1 by id. Format 2 stores the same for both.
#[tokio::test(start_paused = true)]
async fn an_import_of_format_2_fails_if_a_later_filter_has_deleted_rows() {
    for name in ["named", "matched"] {
        check_refused_import("reimport_2", 2, name, &[]).await;
    }
}

/// In `reimport_2_6/`, format 6 has flushed the logs of `reimport_2/` into write sets.
#[tokio::test(start_paused = true)]
async fn an_import_of_format_2_fails_if_a_later_format_has_flushed_its_filter() {
    for name in ["named", "matched"] {
        check_refused_import("reimport_2_6", 6, name, &[]).await;
    }
}

/// `open` had the rows 1 to 4. Then came the snapshot `hold`, a delete of row 1, an export, an uncommitted upload of the
/// rows 4 and 5, and a delete of row 2.
#[tokio::test(start_paused = true)]
async fn an_upload_an_export_and_a_snapshot_of_each_version_keep_their_rows() {
    for (version, directory_name) in list_recordings(5) {
        let deployment = load_recording(&directory_name).await;
        let node = deployment.start_query_node().await;
        deployment.start_indexer(&FIXTURES[0]).await;
        let description = node.describe_namespace(&Scope::anonymous("open")).await.unwrap();
        let (import_id, export_id) = (description.open_import_ids[0], description.open_export_ids[0]);
        node.commit_import(&Scope::anonymous("open"), import_id, 1, ConflictPolicy::Replace).await.unwrap();
        wait_until_settled(&node, "open").await;
        check_revisions(&node, "open", version, &[(3, 1), (4, 2), (5, 2)]).await;
        let mut exported_ids = Vec::new();
        for part_index in 0..node.get_export(&Scope::anonymous("open"), export_id).await.unwrap().part_count {
            exported_ids.extend(
                node.get_export_part(&Scope::anonymous("open"), export_id, part_index).await.unwrap().ids,
            );
        }
        exported_ids.sort();
        assert_eq!(exported_ids, [2, 3, 4].map(RowId::Integer));
        node.get_retention_service().restore_snapshot("open", "hold", None).await.unwrap();
        check_revisions(&node, "open", version, &[(1, 1), (2, 1), (3, 1), (4, 1)]).await;
    }
}

/// `patched` has the indexed rows 1 to 4. A patch set the `number` of row 1 to 10. After the snapshot `hold`, a patch by
/// filter removed that of the rows 3 and 4. Both are in the log.
#[tokio::test(start_paused = true)]
async fn patches_of_each_version_are_read_flushed_and_restored() {
    let scope = &Scope::anonymous("patched");
    // `jobs_6` lacks this namespace.
    for (version, directory_name) in list_recordings(6).filter(|(_, name)| name != "jobs_6") {
        let deployment = load_recording(&directory_name).await;
        let node = deployment.start_query_node().await;
        let check_numbers = async |expected: [Option<i64>; 4]| {
            let request = LookupRequest { limit: 100, include_attributes: true, ..Default::default() };
            let rows = node.lookup(scope, request).await.unwrap().rows.into_iter();
            let numbers = Vec::from_iter(rows.map(|row| row.attributes.unwrap().get("number").cloned()));
            assert_eq!(numbers, expected.map(|number| number.map(Value::Int)), "{directory_name}");
            check_revisions(&node, "patched", version, &[(1, 1), (2, 1), (3, 1), (4, 1)]).await;
        };
        check_numbers([Some(10), Some(2), None, None]).await;
        deployment.start_indexer(&FIXTURES[0]).await;
        wait_until_settled(&node, "patched").await;
        check_numbers([Some(10), Some(2), None, None]).await;
        node.get_retention_service().restore_snapshot("patched", "hold", None).await.unwrap();
        check_numbers([Some(10), Some(2), Some(3), Some(4)]).await;
    }
}

/// In `keyed`, the rows 1 and 2 were upserted with a key and then deleted. 300 keyed writes have followed the first.
#[tokio::test(start_paused = true)]
async fn archived_and_inline_keys_of_each_version_are_recognized() {
    for (version, directory_name) in list_recordings(2) {
        let deployment = load_recording(&directory_name).await;
        let node = deployment.start_query_node().await;
        let stored_version = node.describe_namespace(&Scope::anonymous("keyed")).await.unwrap().version;
        for (key, id) in [("archived", 1), ("inline", 2)] {
            let mut upserts = RowBatch::new(2);
            upserts.push(RowId::Integer(id), &[1.0, 1.0], Attributes::default());
            let body = format!(r#"{{"upsert_rows":[{{"id":{id},"vector":[1,1]}}]}}"#);
            let identity = create_identity(&deployment, "keyed", key, &body);
            let request = WriteRequest { upserts, ..WriteRequest::default() };
            let outcome =
                node.write_with_identity(&Scope::anonymous("keyed"), request, Some(identity)).await.unwrap();
            assert!(outcome.version < stored_version, "the key {key} of format {version} is not recognized");
        }
        check_revisions(&node, "keyed", version, &[]).await;
    }
}

/// Repeats the copy of the rows 1 to 4 from `source` to `name`, whose first attempt had the key `copy`.
async fn check_repeated_copy(directory_name: &str, version: u8, name: &str, source: &str) {
    let deployment = load_recording(directory_name).await;
    let node = deployment.start_query_node().await;
    deployment.start_indexer(&FIXTURES[0]).await;
    let identity =
        create_identity(&deployment, name, "copy", &format!(r#"{{"copy_from_namespace":"{source}"}}"#));
    let outcome = node
        .copy_namespace(&Scope::anonymous(name), &Scope::anonymous(source), identity)
        .await
        .expect("the repeated copy failed");
    assert_eq!(outcome.row_count, 4);
    check_revisions(&node, name, version, &[(1, 1), (2, 1), (3, 1), (4, 1)]).await;
    for name in [name, source] {
        let description = node.describe_namespace(&Scope::anonymous(name)).await.unwrap();
        let job_ids = (description.open_import_ids, description.open_export_ids);
        assert_eq!(job_ids, (vec![], vec![]), "{name} in format {version}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_building_copy_of_each_version_is_continued_by_its_key() {
    for (version, directory_name) in list_recordings(3) {
        check_repeated_copy(&directory_name, version, "building", "source-a").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_transferring_copy_of_each_version_is_continued_by_its_key() {
    for (version, directory_name) in list_recordings(3) {
        check_repeated_copy(&directory_name, version, "transferring", "source-b").await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_transferring_copy_of_format_3_is_repeated_with_a_new_key() {
    let deployment = load_recording("jobs_3").await;
    let node = deployment.start_query_node().await;
    deployment.start_indexer(&FIXTURES[0]).await;
    let identity =
        create_identity(&deployment, "transferring", "new", r#"{"copy_from_namespace":"source-b"}"#);
    node.copy_namespace(&Scope::anonymous("transferring"), &Scope::anonymous("source-b"), identity)
        .await
        .unwrap();
    check_revisions(&node, "transferring", 3, &[(1, 1), (2, 1), (3, 1), (4, 1)]).await;
}

/// Format 3 stored no record of a restore, a release, a copy or a deletion without a key. Formats 4 to 6 may not show
/// whether format 3 preceded them, and format 2 recorded some deletions under another fingerprint.
#[tokio::test(start_paused = true)]
async fn a_keyless_retry_is_not_executed_if_format_3_may_have_committed_it_without_a_record() {
    for (version, directory_name) in list_recordings(2) {
        let deployment = load_recording(&directory_name).await;
        let node = deployment.start_query_node().await;
        let create_retry = |body| create_keyless_retry(&deployment, body);
        let delete_namespace = async |body| {
            let result = node.get_retention_service().delete_namespace("keyed", create_retry(body)).await;
            result.map(drop).map_err(|error| error.code)
        };
        // This replaces the head of the earlier format.
        let write = WriteRequest { deletes: vec![1.into()], ..WriteRequest::default() };
        node.write(&Scope::anonymous("keyed"), write.clone()).await.unwrap();
        let retried_write =
            node.write_with_identity(&Scope::anonymous("keyed"), write, create_retry("write")).await;
        // No record is old enough to show that format 1 has not just been replaced.
        let expected_code = (version < 7).then_some(ErrorCode::OutcomeUnknown);
        assert_eq!(retried_write.err().map(|error| error.code), expected_code, "format {version}");
        // From format 7 on, a head shows that its records are complete.
        if version < 7 {
            assert_eq!(
                delete_namespace("deletion").await,
                Err(ErrorCode::OutcomeUnknown),
                "format {version}"
            );
            tokio::time::sleep(Duration::from_secs(3601)).await;
        }
        assert_eq!(delete_namespace("deletion").await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn no_retry_is_executed_if_format_1_may_have_committed_it() {
    let (mut deployment, fixture) = (Deployment::load(1).await, &FIXTURES[0]);
    // Format 1 has just replaced the head. The simulated clock is unrelated to that of the store.
    let (store, key) = (&deployment.store, pagevec_catalog::format_head_key(fixture.name));
    let (.., modified_ms) = store.get_with_modification_time(&key, Priority::Head).await.unwrap().unwrap();
    deployment.clock_offset_ms = modified_ms as i64 - store.get_environment().get_unix_time_ms() as i64;
    let (node, name) = (deployment.start_query_node().await, fixture.name);
    let create_attempt = |body, has_key, is_retry| {
        let identity = create_identity(&deployment, name, body, body);
        Some(WriteIdentity { key_hash: identity.key_hash.filter(|_| has_key), is_retry, ..identity })
    };
    let delete_row = async |identity| {
        let write = WriteRequest { deletes: vec![fixture.create_id(1)], ..WriteRequest::default() };
        node.write_with_identity(&Scope::anonymous(name), write, identity).await.err().map(|error| error.code)
    };
    // A new call replaces the head of format 1, and has a record for its retry.
    for is_retry in [false, true] {
        assert_eq!(delete_row(create_attempt("new", true, is_retry)).await, None);
    }
    for has_key in [false, true] {
        assert_eq!(delete_row(create_attempt("old", has_key, true)).await, Some(ErrorCode::OutcomeUnknown));
        let identity = create_attempt("deletion", has_key, true);
        let result = node.get_retention_service().delete_namespace(name, identity).await;
        assert_eq!(result.err().map(|error| error.code), Some(ErrorCode::OutcomeUnknown));
    }
    tokio::time::sleep(Duration::from_secs(3601)).await;
    assert_eq!(delete_row(create_attempt("old", false, true)).await, None);
}

#[tokio::test(start_paused = true)]
async fn a_keyless_retry_is_not_executed_after_a_recovery_from_a_copy_of_format_3() {
    let deployment = load_recording("jobs_3").await;
    deployment.store.delete(vec![pagevec_catalog::format_head_key("keyed")]).await.unwrap();
    let node = deployment.start_query_node().await;
    pagevec_node::recover_head(&deployment.store, "keyed", true).await.unwrap();
    let identity = WriteIdentity {
        key_hash: None,
        fingerprint: 1,
        unscoped_fingerprint: None,
        is_retry: true,
        arrival_time_ms: deployment.store.get_environment().get_unix_time_ms(),
    };
    let result = node.get_retention_service().delete_namespace("keyed", Some(identity)).await;
    assert_eq!(result.err().map(|error| error.code), Some(ErrorCode::OutcomeUnknown));
}
