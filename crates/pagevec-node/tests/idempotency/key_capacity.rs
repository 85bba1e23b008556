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
    deployment.node.write(NAME, create_delete(1)).await.unwrap();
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
