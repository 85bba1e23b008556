//! Repeated, concurrent and refused copies.

use std::pin::Pin;

use pagevec_node::Scope;
use pagevec_serving::state::{ConflictPolicy, Head, list_committed_imports};

use super::*;

type CopyFuture<'a> = Pin<Box<dyn Future<Output = Result<(u64, u64), ErrorCode>> + 'a>>;

/// Starts a deployment with 30 rows in each of the namespaces `first` and `second`.
async fn start_with_sources() -> Deployment {
    let deployment = Deployment::start().await;
    for (source, first_id) in [("first", 0), ("second", 100)] {
        deployment
            .node
            .write(&Scope::anonymous(source), create_upsert(first_id..first_id + 30, 1.0))
            .await
            .unwrap();
    }
    sleep(MAINTENANCE_DURATION).await;
    deployment.bucket.config_mut(|config| config.wait_put_per_call = Duration::from_millis(10));
    deployment
}

/// Returns the version and the row count of a copy into `NAME`.
fn send_copy<'a>(
    deployment: &'a Deployment,
    source: &'a str,
    key_hash: Option<u64>,
    is_retry: bool,
) -> CopyFuture<'a> {
    Box::pin(async move {
        let identity = deployment.create_identity(key_hash, 1000 + source.len() as u64, is_retry);
        let source = Scope::anonymous(source);
        let outcome = tokio::time::timeout(
            MAINTENANCE_DURATION,
            deployment.node.copy_namespace(&SCOPE, &source, identity),
        );
        let outcome = outcome.await.expect("the copy has no response");
        outcome.map(|outcome| (outcome.version, outcome.row_count)).map_err(|error| error.code)
    })
}

/// Runs `copy` until the head of `NAME` satisfies `predicate`.
async fn poll_until(deployment: &Deployment, copy: &mut CopyFuture<'_>, predicate: fn(&Head) -> bool) {
    while !predicate(&deployment.node.get_cached_head(&SCOPE).unwrap()) {
        assert!(futures::poll!(&mut *copy).is_pending());
        sleep(Duration::from_millis(1)).await;
    }
}

fn has_job(head: &Head) -> bool {
    !head.jobs.is_empty()
}

fn has_committed_import(head: &Head) -> bool {
    list_committed_imports(head).next().is_some()
}

async fn assert_no_open_jobs(deployment: &Deployment) {
    for name in ["first", "second", NAME] {
        let description = deployment.node.describe_namespace(&Scope::anonymous(name)).await.unwrap();
        assert_eq!((description.open_import_ids, description.open_export_ids), (vec![], vec![]), "{name}");
    }
}

#[tokio::test(start_paused = true)]
async fn only_its_key_or_a_retry_with_an_unchanged_source_continues_an_interrupted_copy() {
    for (first_key, second_key, is_retry, should_delete_row, is_continued) in [
        (None, None, true, false, true),
        (None, None, true, true, false),
        (None, None, false, true, false),
        (Some(6), Some(6), false, true, true),
        (Some(6), Some(6 + (1 << 32)), false, true, false),
        (None, Some(7), false, true, false),
        (Some(6), None, true, true, false),
    ] {
        let deployment = start_with_sources().await;
        poll_until(&deployment, &mut send_copy(&deployment, "first", first_key, false), has_job).await;
        if should_delete_row {
            deployment.node.write(&Scope::anonymous("first"), create_delete(4)).await.unwrap();
        }
        let (_, row_count) = send_copy(&deployment, "first", second_key, is_retry).await.unwrap();
        let expected_count = if is_continued { 30 } else { 29 };
        assert_eq!((row_count, deployment.count_rows().await), (expected_count, expected_count));
        assert_eq!(deployment.node.get_import(&SCOPE, 1).await.is_ok(), is_continued);
        assert_no_open_jobs(&deployment).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_waits_for_a_committed_copy_only_if_the_source_is_unchanged() {
    for (should_delete_row, expected) in [(false, Ok(30)), (true, Err(ErrorCode::OutcomeUnknown))] {
        let deployment = start_with_sources().await;
        poll_until(&deployment, &mut send_copy(&deployment, "first", None, false), has_committed_import)
            .await;
        if should_delete_row {
            deployment.node.write(&Scope::anonymous("first"), create_delete(4)).await.unwrap();
        }
        assert_eq!(send_copy(&deployment, "first", None, true).await.map(|(_, count)| count), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn one_of_two_concurrent_copies_gets_a_conflict() {
    for (source, delay_ms) in
        ["first", "second"].into_iter().flat_map(|name| (0..8).map(move |step| (name, 15 * step)))
    {
        let deployment = start_with_sources().await;
        let delayed_copy = async {
            sleep(Duration::from_millis(delay_ms)).await;
            send_copy(&deployment, source, None, false).await
        };
        let results =
            <[_; 2]>::from(futures::join!(send_copy(&deployment, "first", None, false), delayed_copy));
        let counts = results.map(|result| result.map(|(_, count)| count));
        assert!(counts.contains(&Ok(30)) && counts.contains(&Err(ErrorCode::Conflict)), "{counts:?}");
        assert_eq!(deployment.count_rows().await, 30);
        assert_no_open_jobs(&deployment).await;
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_attempts_with_one_key_get_one_result() {
    for delay_ms in (0..12).map(|step| 15 * step) {
        let deployment = start_with_sources().await;
        let delayed_copy = async {
            sleep(Duration::from_millis(delay_ms)).await;
            send_copy(&deployment, "first", Some(6), false).await
        };
        let (first, second) = futures::join!(send_copy(&deployment, "first", Some(6), false), delayed_copy);
        assert_eq!((first.unwrap().1, second), (30, first));
        assert_no_open_jobs(&deployment).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_refused_copy_does_not_end_a_committed_one() {
    let deployment = start_with_sources().await;
    let mut copy = send_copy(&deployment, "first", None, false);
    poll_until(&deployment, &mut copy, has_committed_import).await;
    let (write, refused) = futures::join!(
        deployment.node.write(&SCOPE, create_upsert(500..501, 1.0)),
        send_copy(&deployment, "first", None, false)
    );
    assert_eq!((write.is_ok(), refused), (true, Err(ErrorCode::Conflict)));
    assert_eq!((copy.await.unwrap().1, deployment.count_rows().await), (30, 31));
    assert_no_open_jobs(&deployment).await;
}

#[tokio::test(start_paused = true)]
async fn the_live_rows_at_its_commit_decide_a_copy_and_a_refusal_keeps_its_key() {
    let deployment = start_with_sources().await;
    let mut copy = send_copy(&deployment, "first", Some(6), false);
    poll_until(&deployment, &mut copy, has_job).await;
    deployment.node.write(&SCOPE, create_upsert(500..501, 1.0)).await.unwrap();
    assert_eq!(copy.await, Err(ErrorCode::Conflict));
    assert_no_open_jobs(&deployment).await;
    deployment.node.write(&SCOPE, create_delete(500)).await.unwrap();
    assert_eq!(send_copy(&deployment, "first", Some(6), false).await.unwrap().1, 30);
}

#[tokio::test(start_paused = true)]
async fn a_copy_whose_source_is_deleted_keeps_its_key() {
    for is_interrupted in [false, true] {
        let deployment = start_with_sources().await;
        let mut copy = send_copy(&deployment, "first", Some(6), false);
        poll_until(&deployment, &mut copy, has_job).await;
        deployment.node.delete_namespace(&Scope::anonymous("first")).await.unwrap();
        if !is_interrupted {
            assert_eq!(copy.await, Err(ErrorCode::JobNotFound));
        }
        deployment.node.write(&Scope::anonymous("first"), create_upsert(0..5, 1.0)).await.unwrap();
        assert_eq!(send_copy(&deployment, "first", Some(6), false).await.unwrap().1, 5);
        assert_no_open_jobs(&deployment).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_repeats_the_result_of_a_copy_after_both_namespaces_are_deleted() {
    let deployment = start_with_sources().await;
    let expected = send_copy(&deployment, "first", Some(6), false).await.unwrap();
    deployment.node.delete_namespace(&SCOPE).await.unwrap();
    let mut other_copy = send_copy(&deployment, "first", Some(7), false);
    poll_until(&deployment, &mut other_copy, has_committed_import).await;
    assert_eq!(send_copy(&deployment, "first", Some(6), false).await, Ok(expected));
    other_copy.await.unwrap();
    for name in [NAME, "first"] {
        deployment.node.delete_namespace(&Scope::anonymous(name)).await.unwrap();
    }
    assert_eq!(send_copy(&deployment, "first", Some(6), false).await, Ok(expected));
    assert_eq!(send_copy(&deployment, "second", Some(6), false).await, Err(ErrorCode::InvalidInput));
    assert_eq!(deployment.node.count(&SCOPE, None).await.unwrap_err().code, ErrorCode::NamespaceNotFound);
}

#[tokio::test(start_paused = true)]
async fn a_copy_leaves_no_job_of_an_attempt_that_was_interrupted_at_any_step() {
    for delay_ms in (0..200).step_by(8) {
        let deployment = start_with_sources().await;
        let send_attempt = || send_copy(&deployment, "first", Some(6), false);
        tokio::time::timeout(Duration::from_millis(delay_ms), send_attempt()).await.ok();
        assert_eq!(send_attempt().await.unwrap().1, 30);
        assert_no_open_jobs(&deployment).await;
    }
}

#[tokio::test(start_paused = true)]
async fn no_second_attempt_of_a_copy_restores_its_deleted_destination() {
    for is_retry_first in [false, true] {
        let deployment = start_with_sources().await;
        send_copy(&deployment, "first", None, is_retry_first).await.unwrap();
        deployment.node.delete_namespace(&SCOPE).await.unwrap();
        assert_eq!(
            send_copy(&deployment, "first", None, !is_retry_first).await,
            Err(ErrorCode::OutcomeUnknown)
        );
        assert_eq!(deployment.node.count(&SCOPE, None).await.unwrap_err().code, ErrorCode::NamespaceNotFound);
    }
}

#[tokio::test(start_paused = true)]
async fn no_error_after_the_commit_of_a_copy_denies_its_effect() {
    let deployment = start_with_sources().await;
    let mut copy = send_copy(&deployment, "first", None, false);
    poll_until(&deployment, &mut copy, has_committed_import).await;
    let rows_key = format_part_key(NAME, pagevec_catalog::make_artifact_id(1, 0), 0);
    deployment.store.delete(vec![rows_key]).await.unwrap();
    assert_eq!(copy.await, Err(ErrorCode::OutcomeUnknown));
}

#[tokio::test(start_paused = true)]
async fn a_retry_continues_a_copy_after_a_flush_but_not_after_a_restore_of_its_source() {
    for (should_restore, expected_count) in [(false, 29), (true, 30)] {
        let deployment = start_with_sources().await;
        let (node, service) = (&deployment.node, deployment.node.get_retention_service());
        service.create_snapshot("first", "before", None).await.unwrap();
        node.write(&Scope::anonymous("first"), create_delete(4)).await.unwrap();
        poll_until(&deployment, &mut send_copy(&deployment, "first", None, false), has_job).await;
        assert!(!node.get_cached_head(&Scope::anonymous("first")).unwrap().log.is_empty());
        sleep(MAINTENANCE_DURATION).await;
        assert!(node.get_cached_head(&Scope::anonymous("first")).unwrap().log.is_empty());
        if should_restore {
            service.restore_snapshot("first", "before", None).await.unwrap();
        }
        assert_eq!(send_copy(&deployment, "first", None, true).await.unwrap().1, expected_count);
        assert_eq!(node.get_import(&SCOPE, 1).await.is_err(), should_restore);
    }
}

#[tokio::test(start_paused = true)]
async fn a_key_that_format_3_recorded_with_the_import_id_repeats_the_result_of_its_copy() {
    let deployment = start_with_sources().await;
    let (node, identity) = (&deployment.node, deployment.create_identity(Some(6), 1, false));
    let job_id =
        node.get_import_service().begin_import(NAME, Default::default(), Some(identity)).await.unwrap();
    node.put_import_part(&SCOPE, job_id, 0, create_upsert(0..30, 1.0).upserts).await.unwrap();
    node.commit_import(&SCOPE, job_id, 1, ConflictPolicy::Fail).await.unwrap();
    for _ in 0..2 {
        let outcome = node.copy_namespace(&SCOPE, &Scope::anonymous("first"), identity).await.unwrap();
        let expected_version = node.get_cached_head(&SCOPE).unwrap().find_import_version(job_id);
        assert_eq!((Some(outcome.version), outcome.row_count), (expected_version, 30));
    }
}

#[tokio::test(start_paused = true)]
async fn its_key_continues_the_upload_of_a_copy_of_format_3() {
    let deployment = start_with_sources().await;
    let (node, identity) = (&deployment.node, deployment.create_identity(Some(6), 1, false));
    let export = node.get_export_service().begin_export("first", None, None).await.unwrap();
    let request = pagevec_node::ImportRequest {
        declaration: export.schema.into(),
        resume_key: Some(6 << u64::BITS | u128::from(export.job_id)),
        ..Default::default()
    };
    node.get_import_service().begin_import(NAME, request, Some(identity)).await.unwrap();
    let send_attempt = async || node.copy_namespace(&SCOPE, &Scope::anonymous("first"), identity).await;
    let (outcome, concurrent_outcome) = futures::try_join!(send_attempt(), send_attempt()).unwrap();
    assert_eq!((outcome.row_count, deployment.count_rows().await), (30, 30));
    assert_eq!((concurrent_outcome, send_attempt().await.unwrap()), (outcome, outcome));
    assert_no_open_jobs(&deployment).await;
}

#[tokio::test(start_paused = true)]
async fn the_update_time_rises_with_each_write_within_one_millisecond() {
    let (deployment, mut previous_time_ms) = (Deployment::start().await, 0);
    for id in 0..5 {
        deployment.node.write(&SCOPE, create_upsert(id..id + 1, 1.0)).await.unwrap();
        let time_ms = deployment.node.get_cached_head(&SCOPE).unwrap().updated_at_ms;
        assert!(time_ms > previous_time_ms);
        previous_time_ms = time_ms;
    }
}
