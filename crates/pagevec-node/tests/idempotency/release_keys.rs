//! The keys of releases without a version outlive their idempotency records.

use super::*;

async fn send_release(deployment: &Deployment, key: u64, version: Option<u64>) -> Result<u64, ErrorCode> {
    let identity = Some(deployment.create_identity(Some(key), 0, false));
    let release = deployment.node.get_retention_service().release_snapshot(NAME, "hold", version, identity);
    release.await.map_err(|error| error.code)
}

async fn create_hold(deployment: &Deployment) -> u64 {
    deployment.node.write(&SCOPE, create_upsert(0..1, 1.0)).await.unwrap();
    deployment.node.get_retention_service().create_snapshot(NAME, "hold", None).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn a_release_that_is_repeated_after_its_record_has_expired_keeps_a_new_snapshot() {
    let deployment = Deployment::start().await;
    create_hold(&deployment).await;
    let version = send_release(&deployment, 1, None).await.unwrap();
    deployment.node.get_retention_service().delete_namespace(NAME, None).await.unwrap();
    create_hold(&deployment).await;
    assert_eq!(send_release(&deployment, 1, None).await, Ok(version));

    // The record moves to an archive, which expires.
    deployment.send_unrelated_writes(10..20).await;
    sleep(LIMITS.retention + MAINTENANCE_DURATION).await;
    deployment.send_unrelated_writes(20..21).await;
    assert_eq!(send_release(&deployment, 1, None).await, Err(ErrorCode::Conflict));
    send_release(&deployment, 2, None).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_oldest_key_of_a_release_is_dropped_at_the_limit() {
    let mut deployment = Deployment::start().await;
    create_hold(&deployment).await;
    deployment.edit_head(|head| head.unversioned_release_keys = Vec::from_iter(1000..1128)).await;
    send_release(&deployment, 1, None).await.unwrap();
    create_hold(&deployment).await;
    assert_eq!(send_release(&deployment, 1001, None).await, Err(ErrorCode::Conflict));
    send_release(&deployment, 1000, None).await.unwrap();
}
