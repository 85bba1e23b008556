//! Counts the work per node through writes, uneven traffic and resizes, for `journal/placement-table.md`.
//!
//! ```text
//! cargo run --release --example placement_study -- traffic|hot|loss|grow|shrink FLEET_SIZE NODE_BYTES ROW_COUNT RUN_ROW_COUNT
//! ```
//!
//! `grow` and `shrink` replace the fleet by one with five times or a fifth as many nodes. Compare their last line
//! with the first line of a run that starts on that fleet.

#[path = "../tests/placement/fleet.rs"]
mod fleet;
#[path = "../tests/placement/workload.rs"]
mod workload;

use pagevec_node::Role;

use self::fleet::{Fleet, INDEXER_INDEX, NAME, SCOPE};
use self::workload::{DIMENSION, Traffic};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

async fn print_load(fleet: &Fleet, label: &str, traffic: Traffic, round_count: u32) {
    let load = fleet.measure_load(traffic, round_count).await;
    println!(
        "{label}, {traffic:?}: {:.1} calls, {:.1} tasks; busiest node {:.2} in messages, {:.2} in scans; so far {} loads, \
         {} on demand, {} misses, {} placement publications; {} runs, capacity ratio {:.2}",
        load.calls_per_query,
        load.tasks_per_query,
        load.message_imbalance,
        load.scan_imbalance,
        fleet.sum_counter("pagevec_segment_loads_total"),
        fleet.sum_counter("pagevec_segment_loads_total{cause=\"demand\"}"),
        fleet.sum_counter("pagevec_subquery_misses_total"),
        fleet.list_placement_versions().await.len(),
        fleet.list_query_nodes()[0].describe_namespace(&SCOPE).await.unwrap().run_count,
        fleet.list_query_nodes()[0].get_capacity_used_ratio(),
    );
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let scenario = std::env::args().nth(1).expect("expected a scenario and four numbers");
    let numbers: Vec<u64> =
        std::env::args().skip(2).map(|text| text.parse().expect("expected a number")).collect();
    let [node_count, node_bytes, row_count, run_row_count] =
        numbers.try_into().expect("expected four numbers");
    let (mut fleet, node_count) = (Fleet::new(run_row_count), node_count as usize);
    fleet.start_nodes(Role::Query, 0..node_count, node_bytes).await;
    fleet.start_indexer().await;
    fleet.import_rows(NAME, row_count, DIMENSION).await;
    print_load(&fleet, "fresh import", Traffic::Uniform, 30).await;
    if scenario == "traffic" {
        fleet.flush_rows(row_count..row_count + 1).await;
        print_load(&fleet, "one flush", Traffic::Zipf, 30).await;
        for period in 0..5 {
            print_load(&fleet, &format!("from second {}", 5 * period), Traffic::Zipf, 50).await;
        }
        let mut next_id = row_count + 1;
        // 350 rows per second add these fractions to 4 billion rows.
        for (age, growth) in [("an hour", 0.0003), ("a day", 0.0076), ("a week", 0.053), ("33 days", 0.25)] {
            let end_id = (row_count as f64 * (1.0 + growth)) as u64;
            for first_id in (next_id..end_id).step_by(row_count as usize / 1000) {
                next_id = end_id.min(first_id + row_count / 1000);
                fleet.flush_rows(first_id..next_id).await;
            }
            fleet.wait_for_rebalancing().await;
            print_load(&fleet, age, Traffic::Uniform, 10).await;
            for period in 0..4 {
                print_load(&fleet, &format!("{age}, from second {}", 10 * period), Traffic::Zipf, 100).await;
            }
        }
        return;
    }
    if scenario == "hot" {
        for period in 0..8 {
            print_load(&fleet, &format!("from second {}", 7 * period), Traffic::HotTopics, 70).await;
        }
        return;
    }
    if scenario == "loss" {
        for (label, indexes) in [("one node lost", 0..1), ("a tenth lost", 1..node_count / 10)] {
            for index in indexes {
                fleet.stop_nodes([index]);
                tokio::time::sleep(std::time::Duration::from_millis(50)).await;
            }
            print_load(&fleet, label, Traffic::Uniform, 40).await;
        }
        return;
    }
    let (new_count, new_bytes) =
        if scenario == "grow" { (5 * node_count, node_bytes) } else { (node_count / 5, 5 * node_bytes) };
    fleet.stop_nodes((0..node_count).chain([INDEXER_INDEX]));
    fleet.start_nodes(Role::Query, node_count..node_count + new_count, new_bytes).await;
    print_load(&fleet, "resized without an indexer", Traffic::Uniform, 30).await;
    fleet.start_indexer().await;
    fleet.wait_for_rebalancing().await;
    print_load(&fleet, "rebalanced", Traffic::Uniform, 30).await;
    fleet.start_nodes(Role::Query, 0..1, new_bytes).await;
    fleet.wait_for_rebalancing().await;
    print_load(&fleet, "one more node", Traffic::Uniform, 30).await;
}
