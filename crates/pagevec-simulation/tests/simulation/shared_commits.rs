//! Filter writes that share a swap, and queues that cannot drain. The model executes the writes serially.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::{join, join_all};
use pagevec_node::ErrorCode;
use pagevec_simulation::{Condition, Patch, Topology, run_scenario};
use tokio::time::{Instant, sleep};

use super::import_order::{ROWS_PART, block_reads, stop_import_publication, upload_import};
use super::*;

/// Returns upserts of `ids` with the groups that `get_group` gives them.
fn create_upserts(simulation: &Simulation, ids: Range<u64>, get_group: impl Fn(u64) -> u64) -> Write {
    let mut write = simulation.generate_upserts(SHAPE, ids);
    write.upserts.iter_mut().for_each(|(&id, row)| row.group = get_group(id));
    write
}

fn create_delete(group: u64) -> Write {
    Write { deleted_group: Some(group), ..Write::default() }
}

fn create_tag(group: u64, serial: u64) -> Write {
    Write { patched_group: Some((group, Patch { group: None, serial: Some(serial) })), ..Write::default() }
}

fn create_move(group: u64, new_group: u64) -> Write {
    Write { patched_group: Some((group, Patch { group: Some(new_group), serial: None })), ..Write::default() }
}

/// Queues `writes` in their order behind a stopped swap, and returns their versions.
async fn commit_together(simulation: &Simulation, writes: impl IntoIterator<Item = Write>) -> Vec<u64> {
    let swap = simulation.intercept(|_, access, _| access == Access::Swap);
    let send_writes = async {
        let stopped_swap = swap.await;
        let sends = Vec::from_iter((0..).zip(writes).map(async |(index, write)| {
            sleep(Duration::from_millis(2 * index)).await;
            simulation.write(0, NAME, SHAPE, write).await.unwrap()
        }));
        let delay = Duration::from_millis(2 * sends.len() as u64 + 20);
        let resume_swap = async {
            sleep(delay).await;
            drop(stopped_swap);
        };
        join(join_all(sends), resume_swap).await.0
    };
    join(send_writes, delete_rows(simulation, 0..0)).await.0
}

fn count_versions(versions: &[u64]) -> usize {
    BTreeSet::from_iter(versions).len()
}

/// Indexes 200 rows, of which each group has 4 consecutive ones, and stops the indexers.
async fn index_groups(simulation: &Simulation) {
    simulation.write(0, NAME, SHAPE, create_upserts(simulation, 0..200, |id| id / 4)).await.unwrap();
    simulation.wait_until_settled(NAME).await;
    INDEXERS.for_each(|index| simulation.kill_node(index));
}

async fn assert_readable_across_flush(simulation: &Arc<Simulation>) {
    simulation.assert_readable(NAME).await;
    restart_indexers(simulation).await;
    simulation.wait_until_settled(NAME).await;
    simulation.assert_readable(NAME).await;
}

#[test]
fn two_hundred_filter_writes_take_one_swap() {
    run_scenario(Topology::default(), async |simulation| {
        index_groups(&simulation).await;
        let create_write = |index: u64| {
            // Every second write changes the hot group 0.
            let group = if index.is_multiple_of(2) { 0 } else { index % 50 };
            let upserts = create_upserts(&simulation, 4 * group..4 * group + 3, |_| group);
            match index % 7 {
                0 => create_delete(group),
                1 => Write { deleted_group: Some(group), ..upserts },
                2 => upserts,
                _ => create_tag(group, 1_000_000 + index),
            }
        };
        let versions = commit_together(&simulation, (0..200).map(create_write)).await;
        assert_eq!(count_versions(&versions), 1);
        assert_readable_across_flush(&simulation).await;
    });
}

#[test]
fn filter_matches_the_rows_as_the_earlier_writes_of_its_swap_leave_them() {
    run_scenario(Topology::default(), async |simulation| {
        index_groups(&simulation).await;
        let writes = [
            create_upserts(&simulation, 200..202, |_| 1),
            create_upserts(&simulation, 4..5, |_| 90),
            create_move(1, 2),
            create_delete(1),
            create_move(2, 70),
            create_move(3, 4),
            create_delete(4),
        ];
        assert_eq!(count_versions(&commit_together(&simulation, writes).await), 1);
        let moved_ids = simulation.look_up(0, NAME, Some(70), 500).await.unwrap();
        assert_eq!(moved_ids, [5, 6, 7, 8, 9, 10, 11, 200, 201]);
        assert_eq!(simulation.look_up(0, NAME, None, 500).await.unwrap().len(), 194);
        assert_readable_across_flush(&simulation).await;
    });
}

#[test]
fn filter_with_many_matches_leads_the_next_swap_and_delays_no_small_one() {
    let mut topology = Topology::default();
    topology.limits.max_shared_match_count = 4;
    run_scenario(topology, async |simulation| {
        index_groups(&simulation).await;
        simulation.write(0, NAME, SHAPE, create_upserts(&simulation, 200..202, |id| id - 200)).await.unwrap();
        let writes = [create_delete(5), create_delete(0), create_tag(1, 1_000_000), create_delete(6)];
        let versions = commit_together(&simulation, writes).await;
        assert_eq!(Vec::from_iter(versions.iter().map(|version| version - versions[0])), [0, 1, 2, 0]);
        assert_readable_across_flush(&simulation).await;
    });
}

#[test]
fn every_delete_filter_of_a_swap_applies_to_a_pending_import() {
    for is_flushed in [false, true] {
        let mut topology = Topology::default();
        topology.indexer.flush_interval = Some(Duration::from_secs(10));
        run_scenario(topology, async move |simulation| {
            simulation.write(0, NAME, SHAPE, create_upserts(&simulation, 16..18, |_| 1)).await.unwrap();
            simulation.wait_until_settled(NAME).await;
            let imported_rows = create_upserts(&simulation, 0..24, |id| id / 4).upserts;
            let job_id = upload_import(&simulation, &[&imported_rows]).await;
            // The imported row 20 matches no filter, but the upsert that replaces it does. The imported rows 16 and 17
            // replace matches, and the row 0 is upserted after its filter.
            let writes = [
                create_delete(0),
                create_upserts(&simulation, 20..21, |_| 2),
                create_delete(1),
                create_delete(2),
                create_upserts(&simulation, 0..1, |_| 0),
            ];
            if is_flushed {
                let _blocked_reads = block_reads(&simulation, job_id, ROWS_PART);
                simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
                sleep(Duration::from_secs(2)).await;
                assert_eq!(count_versions(&commit_together(&simulation, writes).await), 1);
                sleep(Duration::from_secs(20)).await;
                assert!(simulation.get_head(NAME).log.is_empty());
            } else {
                let _stopped_publication = stop_import_publication(&simulation, job_id).await;
                assert_eq!(count_versions(&commit_together(&simulation, writes).await), 1);
            }
            simulation.wait_until_settled(NAME).await;
            let expected_ids = Vec::from_iter([0].into_iter().chain(12..20).chain(21..24));
            assert_eq!(simulation.look_up(0, NAME, None, 500).await.unwrap(), expected_ids);
        });
    }
}

/// Each conditional write to one row takes a swap, so 1,000 of them exceed the write timeout.
#[test]
fn queue_that_cannot_drain_refuses_its_excess_early_and_delays_no_other_write() {
    run_scenario(Topology::default(), async |simulation| {
        index_rows(&simulation, 0, 0..10).await;
        let first_version = simulation.get_head(NAME).version;
        let start_time = Instant::now();
        let send_patch = async |serial| {
            let patch = Write::from_patch([0], Patch { group: None, serial: Some(serial) });
            let write = Write { patch_condition: Some(Condition::MinGroup(0)), ..patch };
            let result = simulation.write(0, NAME, SHAPE, write).await;
            result.map_err(|error| (error.code, simulation.get_head(NAME).version - first_version))
        };
        let send_upsert = async {
            sleep(Duration::from_secs(2)).await;
            let version = simulation.get_head(NAME).version;
            upsert_rows(&simulation, 0, 5..6).await - version
        };
        let (results, upsert_swap_count) =
            join(join_all((1_000_000..1_001_000).map(send_patch)), send_upsert).await;
        let refusals = Vec::from_iter(results.iter().filter_map(|result| result.err()));
        assert!(refusals.iter().all(|(code, _)| *code == ErrorCode::Overloaded), "{refusals:?}");
        let early_count = refusals.iter().filter(|(_, swap_count)| *swap_count <= 6).count();
        assert!(early_count > 0 && early_count * 10 >= refusals.len() * 9, "{refusals:?}");
        assert!(
            start_time.elapsed() >= Duration::from_secs(15),
            "the committer refused writes that had time"
        );
        assert!(upsert_swap_count <= 4, "the upsert waited for {upsert_swap_count} swaps");
    });
}
