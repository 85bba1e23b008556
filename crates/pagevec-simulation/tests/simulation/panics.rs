//! A panic in a task that runs once per namespace must not stop that namespace.

use std::panic::resume_unwind;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::future::join_all;
use pagevec_catalog::parse_artifact_id;
use pagevec_node::{ErrorCode, Role};
use pagevec_simulation::{Topology, run_scenario};
use tokio::time::Instant;

use super::*;

/// Makes the next store request that `matcher` accepts panic in the task that sends it. Returns a flag that
/// is set once that has happened.
fn inject_panic(
    simulation: &Simulation,
    matcher: impl Fn(Access, &str) -> bool + Send + 'static,
) -> Arc<AtomicBool> {
    let has_panicked = Arc::new(AtomicBool::new(false));
    let flag = has_panicked.clone();
    drop(simulation.intercept(move |_, access, key| {
        if matcher(access, key) && !flag.swap(true, Ordering::Relaxed) {
            // Unlike `panic!`, this skips the hook through which any other panic fails the scenario.
            resume_unwind(Box::new("injected panic"));
        }
        false
    }));
    has_panicked
}

#[test]
fn committer_panic_fails_only_the_waiting_writes() {
    for (panicking_access, expected_ids) in
        [(Access::Put, vec![0, 4]), (Access::CopySwap, vec![0, 4]), (Access::Swap, vec![0, 1, 2, 3, 4])]
    {
        run_scenario(Topology::default(), async |simulation| {
            index_rows(&simulation, 0, 0..1).await;
            let committer = find_committer(&simulation).await;
            simulation.wait_until_settled(NAME).await;
            // The swap of the head follows the commit of that version.
            tokio::time::sleep(Duration::from_secs(1)).await;
            inject_panic(&simulation, move |access, key| access == panicking_access && key.contains(NAME));
            let writes = (1..4).map(|id| simulation.generate_upserts(SHAPE, [id]));
            for result in join_all(writes.map(|write| simulation.write(committer, NAME, SHAPE, write))).await
            {
                let error = result.unwrap_err();
                assert_eq!(error.code, ErrorCode::OutcomeUnknown);
                assert!(error.message.contains("the committer panicked"), "{error}");
            }
            index_rows(&simulation, committer, 4..5).await;
            assert_eq!(simulation.look_up(committer, NAME, None, 10).await.unwrap(), expected_ids);
        });
    }
}

#[test]
fn head_read_panic_releases_its_waiters() {
    run_scenario(Topology { roles: vec![Role::Query], ..Topology::default() }, async |simulation| {
        upsert_rows(&simulation, 0, 0..1).await;
        inject_panic(&simulation, |access, key| access == Access::Get && key.starts_with("heads/"));
        let start = Instant::now();
        let result = simulation.call_node(0, async |node| Ok(node.count(&SCOPE, None).await)).await.unwrap();
        assert_eq!(result.unwrap_err().code, ErrorCode::Internal);
        assert!(start.elapsed() < Duration::from_secs(1), "{:?} of virtual time", start.elapsed());
        assert_eq!(simulation.look_up(0, NAME, None, 10).await.unwrap(), [0]);
    });
}

#[test]
fn leader_panic_starts_another_term() {
    let topology = Topology { roles: vec![Role::Query, Role::Indexer], ..Topology::default() };
    run_scenario(topology, async |simulation| {
        upsert_rows(&simulation, 0, 0..20).await;
        let run_upload = simulation.intercept(|_, access, key| access == Access::Put && is_data_key(key));
        let run_id = parse_artifact_id(&run_upload.await.key).unwrap();
        // After the run and an unstored draft comes the manifest, which the leader stores from the supervisor's task.
        let has_panicked = inject_panic(&simulation, move |access, key| {
            access == Access::Put && parse_artifact_id(key) == Some(run_id + 2)
        });
        simulation.wait_until_settled(NAME).await;
        assert!(has_panicked.load(Ordering::Relaxed));
    });
}
