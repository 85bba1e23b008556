//! Attempts of one call that overlap.

use futures::FutureExt;
use pagevec_node::{ErrorCode, WriteIdentity};
use pagevec_simulation::{Topology, run_scenario};

use super::*;

#[test]
fn retry_reports_no_version_before_the_commit_of_its_first_attempt() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        let other = choose_other_query_node(committer);
        let write = simulation.generate_upserts(SHAPE, 0..1);
        simulation.write(committer, NAME, SHAPE, write.clone()).await.unwrap();
        // The attempts change no row, so the model needs no marker in them.
        let send_attempt = async |index, is_retry| {
            let identity = WriteIdentity { fingerprint: 1, is_retry, ..WriteIdentity::default() };
            let request = write.create_request(SHAPE);
            let send = simulation.call_node(index, async move |node| {
                node.write_with_identity(&SCOPE, request, Some(identity)).await
            });
            send.await.unwrap().version
        };
        send_attempt(committer, false).await;

        // The retry of a second call compares the stored row while its first attempt is committed.
        let row_read = simulation
            .intercept(move |node, access, key| node == other && access == Access::Get && is_data_key(key));
        let first_attempt = async {
            row_read.inspect(|_| simulation.pause_node(other)).await;
            send_attempt(committer, false).inspect(|_| simulation.resume_node(other)).await
        };
        let (commit_version, reported_version) = futures::join!(first_attempt, send_attempt(other, true));
        assert!(
            reported_version >= commit_version,
            "the call reported version {reported_version} and took effect at version {commit_version}"
        );
    });
}

#[test]
fn ambiguous_write_does_not_succeed_with_a_filter_above_the_limit() {
    let mut topology = Topology::default();
    topology.limits.max_filter_delete_count = 2;
    // Without an indexer, the model never compares the rows, so the attempts need no marker.
    topology.roles.truncate(1);
    run_scenario(topology, async |simulation| {
        let mut write = Write { deleted_group: Some(1), ..simulation.generate_upserts(SHAPE, 0..3) };
        write.upserts.values_mut().for_each(|row| row.group = 1);
        let send_attempt = |is_retry| {
            let identity = WriteIdentity { fingerprint: 1, is_retry, ..WriteIdentity::default() };
            let request = write.create_request(SHAPE);
            simulation.call_node(0, async move |node| {
                node.write_with_identity(&SCOPE, request, Some(identity)).await
            })
        };
        assert_eq!(send_attempt(true).await.unwrap().deleted_count, 0);
        assert_eq!(send_attempt(false).await.unwrap_err().code, ErrorCode::OutcomeUnknown);
    });
}

#[test]
fn maintenance_ends_after_an_attempt_is_recorded_in_a_deleted_namespace() {
    run_scenario(Topology::default(), async |simulation| {
        let send_attempt = |is_retry| {
            let identity = Some(WriteIdentity { fingerprint: 1, is_retry, ..WriteIdentity::default() });
            simulation.call_node(0, async move |node| {
                node.get_retention_service().purge_namespace(NAME, identity).await
            })
        };
        upsert_rows(&simulation, 0, 0..1).await;
        send_attempt(true).await.unwrap();
        simulation.delete_namespace(0, NAME).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        assert_eq!(send_attempt(false).await.unwrap_err().code, ErrorCode::OutcomeUnknown);
        simulation.wait_until_settled(NAME).await;
    });
}
