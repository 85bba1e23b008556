//! Searches that overlap the publication of an index.

use std::time::Duration;

use futures::future::join_all;
use pagevec_simulation::{Query, Topology, run_scenario};
use tokio::time::{Instant, sleep};

use crate::*;

const REPETITION_EVENT: &str = "search that began on another index";

/// Returns the version that each of `nodes` has read.
async fn query_nodes(simulation: &Simulation, nodes: impl Iterator<Item = usize>) -> Vec<u64> {
    let outcomes = join_all(nodes.map(|index| simulation.query(index, NAME, Query::exact(5)))).await;
    outcomes.into_iter().map(|outcome| outcome.unwrap().version).collect()
}

/// Stops the swap that publishes the first flush. Every query node has loaded a version before it.
async fn intercept_publication(simulation: &Simulation) -> Interception {
    upsert_rows(simulation, 0, 0..20).await;
    query_nodes(simulation, QUERY_NODES).await;
    loop {
        let swap = simulation.intercept(|_, access, _| access == Access::CopySwap);
        let swap = swap.await;
        if simulation.get_event_count("announced swap") > 0 {
            return swap;
        }
    }
}

#[test]
fn searches_that_begin_during_the_swap_of_an_index_are_not_repeated() {
    // With the delay, the searches confirm the previous version.
    for swap_delay in [Duration::ZERO, Duration::from_millis(60)] {
        run_scenario(Topology::default(), async |simulation| {
            let swap = intercept_publication(&simulation).await;
            let published_version = simulation.get_head(NAME).version + 1;
            let resume_swap = async {
                sleep(swap_delay).await;
                swap.resume();
            };
            let (versions, ()) = futures::join!(query_nodes(&simulation, QUERY_NODES), resume_swap);
            assert_eq!(versions, [published_version; QUERY_NODES.end]);
            assert_eq!(simulation.get_event_count(REPETITION_EVENT), 0);
        });
    }
}

#[test]
fn searches_read_the_previous_version_while_an_announced_swap_is_undecided() {
    let faults: [fn(&Simulation, &mut Interception); 3] =
        [|_, _| {}, |_, swap| swap.fail_response(), |simulation, swap| simulation.kill_node(swap.node)];
    for inject_fault in faults {
        run_scenario(Topology::default(), async |simulation| {
            let mut swap = intercept_publication(&simulation).await;
            let (base_version, committer, start) =
                (simulation.get_head(NAME).version, swap.node, Instant::now());
            let list_readers = || QUERY_NODES.filter(move |&index| index != committer);
            // A retry of the failed swap must not take effect either.
            let retry = simulation.intercept(|_, access, _| access == Access::CopySwap);
            inject_fault(&simulation, &mut swap);
            assert_eq!(query_nodes(&simulation, list_readers()).await, [base_version; 2]);
            assert!(start.elapsed() < Duration::from_millis(600), "{:?}", start.elapsed());
            assert!(simulation.get_event_count(REPETITION_EVENT) > 0);

            swap.resume();
            drop(retry);
            simulation.wait_until("the late swap", || simulation.get_head(NAME).version > base_version).await;
            assert!(
                query_nodes(&simulation, list_readers()).await.iter().all(|&version| version > base_version)
            );
        });
    }
}
