//! Nodes that answer pings and write their heartbeats, but run for only a small part of the time.

use std::time::Duration;

use pagevec_simulation::{Topology, run_scenario};
use tokio::time::sleep;

use super::*;

/// Two heartbeats of a starved node, and its measurements.
const DETECTION_DELAY: Duration = Duration::from_secs(15);

/// Runs `scenario` while each of `indexes` is paused for `pause_ms` after every 10 ms.
async fn starve_nodes(simulation: &Simulation, indexes: &[usize], pause_ms: u64, scenario: impl Future) {
    let pause_periodically = async {
        loop {
            indexes.iter().for_each(|&index| simulation.pause_node(index));
            sleep(Duration::from_millis(pause_ms)).await;
            indexes.iter().for_each(|&index| simulation.resume_node(index));
            sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        biased;
        _ = scenario => indexes.iter().for_each(|&index| simulation.resume_node(index)),
        () = pause_periodically => {}
    }
}

async fn is_ready(simulation: &Simulation, index: usize) -> bool {
    simulation.call_node(index, async |node| Ok(node.is_ready())).await.unwrap()
}

fn get_leader_id(simulation: &Simulation) -> Option<u64> {
    simulation.get_head(NAME).find_maintenance_job().map(|(_, leader_id)| leader_id)
}

#[test]
fn starved_committer_hands_over_its_role_and_is_unready_until_it_recovers() {
    for pause_ms in [90, 400] {
        run_scenario(Topology::default(), async |simulation| {
            let committer = find_committer(&simulation).await;
            starve_nodes(&simulation, &[committer], pause_ms, async {
                sleep(2 * DETECTION_DELAY).await;
                for _ in 0..4 {
                    assert_ne!(find_committer(&simulation).await, committer);
                    for index in QUERY_NODES {
                        assert_eq!(is_ready(&simulation, index).await, index != committer);
                    }
                    sleep(Duration::from_secs(5)).await;
                }
            })
            .await;
            sleep(Duration::from_secs(25)).await;
            assert!(is_ready(&simulation, committer).await);
            assert_eq!(find_committer(&simulation).await, committer);
        });
    }
}

#[test]
fn starved_node_is_ready_once_its_peers_are_lost() {
    run_scenario(Topology::default(), async |simulation| {
        starve_nodes(&simulation, &[0], 90, async {
            sleep(2 * DETECTION_DELAY).await;
            assert!(!is_ready(&simulation, 0).await);
            (1..QUERY_NODES.end).for_each(|index| simulation.kill_node(index));
            sleep(Duration::from_secs(2)).await;
            assert!(is_ready(&simulation, 0).await);
        })
        .await;
    });
}

#[test]
fn starvation_of_all_nodes_changes_no_role_and_no_readiness() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        starve_nodes(&simulation, &Vec::from_iter(QUERY_NODES), 90, async {
            for _ in 0..4 {
                sleep(Duration::from_secs(5)).await;
                assert_eq!(find_committer(&simulation).await, committer);
                for index in QUERY_NODES {
                    assert!(is_ready(&simulation, index).await);
                }
            }
        })
        .await;
    });
}

#[test]
fn single_pauses_of_the_committer_keep_its_role() {
    run_scenario(Topology::default(), async |simulation| {
        let committer = find_committer(&simulation).await;
        for _ in 0..6 {
            simulation.pause_node(committer);
            sleep(Duration::from_secs(2)).await;
            simulation.resume_node(committer);
            sleep(Duration::from_secs(4)).await;
            assert_eq!(find_committer(&simulation).await, committer);
        }
    });
}

/// The uploads of its flush stay unfinished, so its term does not end by itself. No write wakes the other indexer.
#[test]
fn starved_leader_is_replaced_unless_the_other_indexer_was_starved_too() {
    for was_other_starved in [false, true] {
        run_scenario(Topology::default(), async |simulation| {
            let first_upload = simulation.intercept(|node, access, key| {
                INDEXERS.contains(&node) && access == Access::Put && is_data_key(key)
            });
            let (leader, _) =
                futures::join!(async { first_upload.await.node }, upsert_rows(&simulation, 0, 0..20));
            simulation.wait_until_settled(NAME).await;
            if was_other_starved {
                let other_indexes = Vec::from_iter(INDEXERS.filter(|&index| index != leader));
                starve_nodes(&simulation, &other_indexes, 200, sleep(DETECTION_DELAY)).await;
                sleep(Duration::from_secs(60)).await;
            }
            let _uploads = Vec::from_iter((0..1000).map(|_| {
                simulation.intercept(move |node, access, key| {
                    node == leader && access == Access::Put && is_data_key(key)
                })
            }));
            upsert_rows(&simulation, 0, 20..30).await;
            simulation.wait_until("a term has begun", || get_leader_id(&simulation).is_some()).await;
            let leader_id = get_leader_id(&simulation);
            starve_nodes(&simulation, &[leader], 200, async {
                sleep(DETECTION_DELAY).await;
                assert_eq!(get_leader_id(&simulation) == leader_id, was_other_starved);
                assert_eq!(simulation.get_head(NAME).log.is_empty(), !was_other_starved);
            })
            .await;
        });
    }
}
