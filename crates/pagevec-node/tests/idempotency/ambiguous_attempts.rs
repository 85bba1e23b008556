//! Keyless attempts that can belong to a recorded call as well as to a new one.

use pagevec_index::{Condition, Patch, Value};
use tokio::time::Instant;

use super::*;

fn create_patch(id: u64, revision: i64) -> WriteRequest {
    let values = Attributes::from_iter([("revision", Value::Int(revision))]);
    WriteRequest {
        patches: vec![(id.into(), Patch { values, ..Patch::default() })],
        ..WriteRequest::default()
    }
}

fn create_increment(id: u64, revision: i64) -> WriteRequest {
    let mut request = create_patch(id, revision + 1);
    request.conditions.patch =
        Some(Condition::Filter(Filter::compare("revision", Operator::Eq, Value::Int(revision))));
    request
}

async fn send_patch(
    deployment: &Deployment,
    request: WriteRequest,
    is_retry: bool,
) -> Result<u64, ErrorCode> {
    let identity = Some(deployment.create_identity(None, 1, is_retry));
    let outcome = deployment.node.write_with_identity(&SCOPE, request, identity).await;
    outcome.map(|outcome| outcome.patched_count).map_err(|error| error.code)
}

#[tokio::test(start_paused = true)]
async fn a_first_attempt_that_arrives_after_its_retry_restores_no_row() {
    for (should_replace_node, unrelated_count) in [(false, 0), (true, 0), (true, 10)] {
        // After an earlier equal call, the retry succeeds without being executed.
        for earlier_marks in [&[true][..], &[false, true]] {
            let mut deployment = Deployment::start().await;
            let send_attempt = async |deployment: &Deployment, is_retry| {
                deployment
                    .send_write(create_upsert(0..2, 1.0), deployment.create_identity(None, 1, is_retry))
                    .await
            };
            for &is_retry in earlier_marks {
                send_attempt(&deployment, is_retry).await.unwrap();
            }
            // A redundant call must not be taken for the delayed attempt.
            send_attempt(&deployment, false).await.unwrap();
            deployment.node.write(&SCOPE, create_delete(1)).await.unwrap();
            for (expected, expected_count) in [(Err(ErrorCode::OutcomeUnknown), 1), (Ok(()), 2)] {
                deployment.send_unrelated_writes(1000..1000 + unrelated_count).await;
                if should_replace_node {
                    deployment.replace_node().await;
                }
                let result = send_attempt(&deployment, false).await.map(drop);
                assert_eq!((result, deployment.count_rows().await), (expected, expected_count));
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_patch_that_polls_a_backlog_is_not_applied_after_its_retry() {
    let deployment = Deployment::start_with_config(|config| config.limits.max_log_patch_bytes = 1).await;
    deployment.node.write(&SCOPE, create_upsert(0..2, 1.0)).await.unwrap();
    deployment.node.write(&SCOPE, create_patch(0, 0)).await.unwrap();
    assert_eq!(send_patch(&deployment, create_patch(1, 1), false).await, Err(ErrorCode::WriteBacklog));
    sleep(MAINTENANCE_DURATION).await;
    assert_eq!(send_patch(&deployment, create_patch(1, 1), true).await, Ok(1));
    sleep(MAINTENANCE_DURATION).await;
    deployment.node.write(&SCOPE, create_patch(1, 2)).await.unwrap();
    sleep(MAINTENANCE_DURATION).await;
    assert_eq!(send_patch(&deployment, create_patch(1, 1), false).await, Err(ErrorCode::OutcomeUnknown));
    assert_eq!(deployment.node.write(&SCOPE, create_increment(1, 2)).await.unwrap().patched_count, 1);
}

#[tokio::test(start_paused = true)]
async fn the_refusal_of_an_equal_request_does_not_let_a_retry_restore_a_row() {
    let deployment = Deployment::start_with_config(|config| {
        config.limits.max_log_entry_count = 2;
        // Each write gets a log entry of its own.
        config.limits.max_group_bytes = 1;
    })
    .await;
    let send_attempt = |is_retry| {
        deployment.send_write(create_upsert(0..2, 1.0), deployment.create_identity(None, 1, is_retry))
    };
    send_attempt(false).await.unwrap();
    sleep(MAINTENANCE_DURATION).await;
    let delete = WriteRequest { delete_filter: Some(Filter::id_in(vec![1.into()])), ..create_delete(9) };
    let deletes = join_all((0..3).map(|_| deployment.node.write(&SCOPE, delete.clone())));
    assert_eq!(futures::join!(deletes, send_attempt(false)).1, Err(ErrorCode::WriteBacklog));
    sleep(MAINTENANCE_DURATION).await;
    assert_eq!(
        (send_attempt(true).await, deployment.count_rows().await),
        (Err(ErrorCode::OutcomeUnknown), 1)
    );
}

#[tokio::test(start_paused = true)]
async fn a_retry_does_not_report_the_count_of_another_clients_conditional_patch() {
    let deployment = Deployment::start().await;
    deployment.node.write(&SCOPE, create_upsert(0..1, 1.0)).await.unwrap();
    deployment.node.write(&SCOPE, create_patch(0, 0)).await.unwrap();
    for (is_retry, expected) in [(false, Ok(1)), (false, Ok(0)), (true, Err(ErrorCode::OutcomeUnknown))] {
        assert_eq!(send_patch(&deployment, create_increment(0, 0), is_retry).await, expected);
        deployment.send_unrelated_writes(1000..1009).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_retry_does_not_deny_a_first_attempt_that_commits_after_its_lookup() {
    let deployment = Deployment::start().await;
    deployment.node.write(&SCOPE, create_upsert(0..1, 1.0)).await.unwrap();
    deployment.node.write(&SCOPE, create_patch(0, 5)).await.unwrap();
    let send_attempt = |is_retry| send_patch(&deployment, create_increment(0, 0), is_retry);
    assert_eq!(send_attempt(false).await, Ok(0));
    deployment.node.write(&SCOPE, create_patch(0, 0)).await.unwrap();
    assert_eq!(
        futures::join!(send_attempt(true), send_attempt(false)),
        (Err(ErrorCode::OutcomeUnknown), Ok(1))
    );
}

#[tokio::test(start_paused = true)]
async fn a_retried_delete_filter_succeeds_only_if_every_equal_request_had_its_count() {
    for (id, expected) in [(1, Err(ErrorCode::OutcomeUnknown)), (9, Ok(0))] {
        let deployment = Deployment::start().await;
        deployment.node.write(&SCOPE, create_upsert(0..2, 1.0)).await.unwrap();
        let send_attempt = async |is_retry| {
            let request = WriteRequest {
                delete_filter: Some(Filter::id_in(vec![id.into()])),
                ..WriteRequest::default()
            };
            let identity = Some(deployment.create_identity(None, 1, is_retry));
            let outcome = deployment.node.write_with_identity(&SCOPE, request, identity).await;
            outcome.map(|outcome| outcome.deleted_count).map_err(|error| error.code)
        };
        send_attempt(false).await.unwrap();
        assert_eq!(send_attempt(true).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn no_second_attempt_of_a_restore_a_release_or_a_deletion_is_executed() {
    for is_retry_first in [false, true] {
        let deployment = Deployment::start().await;
        let (node, service) = (&deployment.node, deployment.node.get_retention_service());
        let create_attempts = |fingerprint| {
            [is_retry_first, !is_retry_first]
                .map(|is_retry| Some(deployment.create_identity(None, fingerprint, is_retry)))
        };
        node.write(&SCOPE, create_upsert(0..2, 1.0)).await.unwrap();
        let [first, second] = create_attempts(1);
        service.create_snapshot(NAME, "hold", first).await.unwrap();
        let mut errors = vec![service.create_snapshot(NAME, "hold", second).await.err()];

        let [first, second] = create_attempts(2);
        service.restore_snapshot(NAME, "hold", first).await.unwrap();
        node.write(&SCOPE, create_upsert(2..5, 1.0)).await.unwrap();
        errors.push(service.restore_snapshot(NAME, "hold", second).await.err());
        assert_eq!(deployment.count_rows().await, 5);

        let [first, second] = create_attempts(3);
        service.release_snapshot(NAME, "hold", None, first).await.unwrap();
        service.create_snapshot(NAME, "hold", None).await.unwrap();
        errors.push(service.release_snapshot(NAME, "hold", None, second).await.err());
        service.release_snapshot(NAME, "hold", None, None).await.unwrap();

        let [first, second] = create_attempts(4);
        service.delete_namespace(NAME, first).await.unwrap();
        node.write(&SCOPE, create_upsert(0..3, 1.0)).await.unwrap();
        errors.push(service.delete_namespace(NAME, second).await.err());
        assert_eq!(deployment.count_rows().await, 3);
        let codes = Vec::from_iter(errors.into_iter().flatten().map(|error| error.code));
        assert_eq!(codes, [ErrorCode::OutcomeUnknown; 4]);
    }
}

#[tokio::test(start_paused = true)]
async fn the_retry_of_a_large_write_ends_within_the_write_timeout() {
    const WRITE_TIMEOUT: Duration = Duration::from_secs(2);
    for (read_latency_ms, expected) in [(50, Ok(())), (600, Err(ErrorCode::OutcomeUnknown))] {
        let deployment = Deployment::start_with_config(|config| {
            (config.cluster.role, config.limits.write_timeout) = (Role::Query, WRITE_TIMEOUT);
        })
        .await;
        let send_attempt = |is_retry| {
            deployment
                .send_write(create_upsert(0..100_000, 1.0), deployment.create_identity(None, 1, is_retry))
        };
        send_attempt(false).await.unwrap();
        deployment
            .bucket
            .config_mut(|config| config.wait_get_per_call = Duration::from_millis(read_latency_ms));
        let start_time = Instant::now();
        let result = send_attempt(true).await.map(drop);
        assert!(start_time.elapsed() <= WRITE_TIMEOUT, "{:?}", start_time.elapsed());
        assert_eq!(result, expected);
    }
}

/// No write separates the snapshots.
#[tokio::test(start_paused = true)]
async fn an_unmarked_repetition_of_a_release_keeps_a_new_snapshot() {
    let deployment = Deployment::start().await;
    let service = deployment.node.get_retention_service();
    deployment.node.write(&SCOPE, create_upsert(0..2, 1.0)).await.unwrap();
    let version = service.create_snapshot(NAME, "hold", None).await.unwrap();
    let send_release = || {
        service.release_snapshot(
            NAME,
            "hold",
            Some(version),
            Some(deployment.create_identity(None, 1, false)),
        )
    };
    send_release().await.unwrap();
    service.create_snapshot(NAME, "hold", None).await.unwrap();
    assert_eq!(send_release().await.map_err(|error| error.code), Err(ErrorCode::Conflict));
    let snapshots = service.list_snapshots(NAME).await.unwrap();
    assert!(!snapshots.is_empty(), "the repetition has released the new snapshot");
}

#[tokio::test(start_paused = true)]
async fn one_retry_fails_exactly_one_of_several_concurrent_equal_calls() {
    let deployment = Deployment::start().await;
    let send_attempt = |is_retry| {
        deployment.send_write(create_upsert(0..1, 1.0), deployment.create_identity(None, 1, is_retry))
    };
    send_attempt(true).await.unwrap();
    deployment.node.write(&SCOPE, create_delete(0)).await.unwrap();
    let results = join_all((0..8).map(|_| send_attempt(false))).await;
    assert_eq!(Vec::from_iter(results.into_iter().filter_map(Result::err)), [ErrorCode::OutcomeUnknown]);
    assert_eq!(deployment.count_rows().await, 1);
}

#[tokio::test(start_paused = true)]
async fn a_lost_archive_with_a_retry_does_not_fail_an_unrelated_write() {
    let mut deployment = Deployment::start().await;
    deployment.send_write(create_upsert(0..1, 1.0), deployment.create_identity(None, 1, true)).await.unwrap();
    deployment.send_unrelated_writes(10..14).await;
    deployment.store.delete(deployment.list_archive_keys().await).await.unwrap();
    deployment.replace_node().await;
    let send_write = |id, key_hash| {
        deployment.send_write(create_upsert(id..id + 1, 1.0), deployment.create_identity(key_hash, id, false))
    };
    let (result, keyed_result) = futures::join!(send_write(2, None), send_write(3, Some(6)));
    keyed_result.unwrap();
    assert!(result.is_ok(), "an unrelated write must not need the archive: {result:?}");

    // Only the archive tells whether this is the delayed first attempt of the retry.
    deployment.node.write(&SCOPE, create_delete(0)).await.unwrap();
    let row_count = deployment.count_rows().await;
    deployment
        .send_write(create_upsert(0..1, 1.0), deployment.create_identity(None, 1, false))
        .await
        .unwrap_err();
    assert_eq!(deployment.count_rows().await, row_count);
}

/// Loses the archive `archive_index`, and sends a new write that the retry filter of only the first archive matches.
async fn send_write_after_archive_loss(archive_index: usize) -> Result<u64, ErrorCode> {
    let mut deployment = Deployment::start().await;
    deployment.send_write(create_upsert(0..1, 1.0), deployment.create_identity(None, 1, true)).await.unwrap();
    deployment.send_unrelated_writes(10..40).await;
    let head = StoredHead::read(&deployment.store, NAME, Priority::Head).await.unwrap().head;
    let (archives, fingerprint) = (&head.idempotency_archives, 1 + (1 << 16));
    assert!(archives[0].may_hold_retry(fingerprint) && !archives[1].may_hold_retry(fingerprint));
    deployment.store.delete(vec![format_part_key(NAME, archives[archive_index].id, 0)]).await.unwrap();
    deployment.replace_node().await;
    deployment
        .send_write(create_upsert(1..2, 1.0), deployment.create_identity(None, fingerprint, false))
        .await
}

#[tokio::test(start_paused = true)]
async fn a_false_positive_of_an_earlier_archive_does_not_require_a_lost_one() {
    send_write_after_archive_loss(1).await.expect("no equal retry precedes the lost archive");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the lost archive has no equal retry")]
async fn a_false_positive_of_a_lost_archive_does_not_fail_a_write() {
    match send_write_after_archive_loss(0).await {
        Err(ErrorCode::VersionRetired) => panic!("the lost archive has no equal retry, but fails the write"),
        result => _ = result.unwrap(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_forwarded_copy_of_a_refused_first_attempt_is_never_executed() {
    const ADDRESSES: [&str; 2] = ["node-0:1", "node-1:1"];
    // One of the two nodes forwards to the other.
    for sender in 0..2 {
        let (environment, network) =
            (Environment::simulated(5), MemoryNetwork::new(Duration::from_millis(1)));
        let (bucket, mut nodes) = (Arc::new(InMemory::new()), Vec::new());
        for address in ADDRESSES {
            let config = NodeConfig::new(Role::Query, 64 << 20, address.into());
            let store = Store::new(bucket.clone(), environment.clone());
            nodes.push(Node::start(config, store, environment.clone(), network.bind(address)).await.unwrap());
        }
        sleep(Duration::from_secs(10)).await;
        let send_upsert = |is_retry| {
            let arrival_time_ms = environment.get_unix_time_ms();
            let identity = WriteIdentity {
                key_hash: None,
                fingerprint: 1,
                unscoped_fingerprint: None,
                is_retry,
                arrival_time_ms,
            };
            nodes[sender].write_with_identity(&SCOPE, create_upsert(7..8, 1.0), Some(identity))
        };
        send_upsert(true).await.unwrap();
        nodes[sender].write(&SCOPE, create_delete(7)).await.unwrap();
        network.block_link(ADDRESSES[sender], ADDRESSES[1 - sender]);
        assert_eq!(send_upsert(false).await.unwrap_err().code, ErrorCode::OutcomeUnknown);
        let store = Store::new(bucket, environment.clone());
        let read_log =
            async || StoredHead::read(&store, NAME, Priority::Query).await.unwrap().head.log.clone();
        // The former committer learns of the recording before the request reaches it.
        nodes[1 - sender].describe_namespace(&SCOPE).await.unwrap();
        network.heal();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(read_log().await.len(), 2, "the deleted row is back");
    }
}
