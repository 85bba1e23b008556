//! No key is forgotten within its retention.

use super::*;

async fn send_keyed_upsert(deployment: &Deployment, id: u64) -> Result<u64, ErrorCode> {
    deployment
        .send_write(create_upsert(id..id + 1, 1.0), deployment.create_identity(Some(!id), id, false))
        .await
}

#[tokio::test(start_paused = true)]
async fn keyless_writes_evict_no_key() {
    let deployment = Deployment::start().await;
    let version = send_keyed_upsert(&deployment, 1).await.unwrap();
    deployment.node.write(&SCOPE, create_delete(1)).await.unwrap();
    deployment.send_unrelated_writes(1000..1200).await;
    assert_eq!((send_keyed_upsert(&deployment, 1).await, deployment.count_rows().await), (Ok(version), 0));
}

#[tokio::test(start_paused = true)]
async fn full_archives_refuse_only_new_keys_and_expire_across_committers() {
    let mut deployment = Deployment::start().await;
    let mut results = Vec::new();
    for id in 0..60 {
        results.push(send_keyed_upsert(&deployment, id).await);
    }
    let accepted_count = results.iter().take_while(|result| result.is_ok()).count();
    assert!(accepted_count >= LIMITS.max_keyed_archive_count * LIMITS.max_archive_record_count);
    assert_eq!(
        (results[59], deployment.count_rows().await),
        (Err(ErrorCode::Overloaded), accepted_count as u64)
    );
    // No committer runs for the whole retention.
    for index in 0..3 {
        for (id, expected) in (0..).zip(&results) {
            assert_eq!(send_keyed_upsert(&deployment, id).await, *expected);
        }
        sleep(LIMITS.retention / 3 + Duration::from_secs(2)).await;
        deployment.send_unrelated_writes(1000 + index..1001 + index).await;
        deployment.replace_node().await;
    }
    send_keyed_upsert(&deployment, 59).await.unwrap();
}

#[test]
fn the_default_capacity_covers_1000_keys_per_second() {
    let limits = IdempotencyLimits::default();
    let capacity = (limits.max_keyed_archive_count - 1) * limits.max_archive_record_count;
    assert!(capacity as u64 >= 1000 * limits.retention.as_secs());
}

#[tokio::test(start_paused = true)]
async fn control_operations_have_a_bounded_reserve_of_keys() {
    let deployment = Deployment::start().await;
    let mut id = 0;
    while send_keyed_upsert(&deployment, id).await.is_ok() {
        id += 1;
    }
    let (service, mut results) = (deployment.node.get_export_service(), Vec::new());
    for key_hash in 0..2 * LIMITS.max_archive_record_count as u64 {
        let identity = Some(deployment.create_identity(Some(key_hash), 1000, false));
        let result = service.begin_export(NAME, None, identity).await;
        if let Ok(export) = &result {
            service.finish_export(NAME, export.job_id, None).await.unwrap();
        }
        results.push(result.map(drop).map_err(|error| error.code));
    }
    assert_eq!((results[0], results.pop()), (Ok(()), Some(Err(ErrorCode::Overloaded))));
}

#[tokio::test(start_paused = true)]
async fn archives_of_format_3_leave_a_small_committer_its_capacity() {
    // Format 3 kept only `max_archive_count` archives.
    let mut deployment =
        Deployment::start_with_config(|config| config.limits.idempotency.max_keyed_archive_count = 0).await;
    deployment.node.write(&SCOPE, create_upsert(0..1, 1.0)).await.unwrap();
    deployment.send_unrelated_writes(1000..1100).await;
    // With archives of this size, the memory limits the capacity to `max_archive_count`.
    deployment.configure = |config| config.limits.idempotency.max_archive_record_count = 1 << 20;
    deployment
        .edit_head(|head| {
            assert_eq!(head.idempotency_archives.len(), LIMITS.max_archive_count);
            head.idempotency_archives.iter_mut().for_each(|archive| archive.has_keys = None);
        })
        .await;
    for id in 0..3 * LIMITS.max_inline_record_count as u64 {
        send_keyed_upsert(&deployment, id).await.expect("no archive has a key");
    }
}

#[tokio::test(start_paused = true)]
async fn keys_in_archives_of_format_3_count_toward_the_capacity() {
    let mut deployment = Deployment::start().await;
    let mut id = 0;
    while send_keyed_upsert(&deployment, id).await.is_ok() {
        id += 1;
    }
    deployment
        .edit_head(|head| head.idempotency_archives.iter_mut().for_each(|archive| archive.has_keys = None))
        .await;
    assert_eq!(send_keyed_upsert(&deployment, id).await, Err(ErrorCode::Overloaded));
}
