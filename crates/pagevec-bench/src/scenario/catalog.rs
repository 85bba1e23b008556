//! The list of scenarios. Later arguments override earlier ones: common, the scenario's, small, the user's.

use anyhow::Result;
use futures::future::LocalBoxFuture;

use super::node_faults::{self, Fault};
use super::run::Run;
use super::{congestion, isolation, memory_growth, query_costs, row_memory, store_faults, workloads};

/// The conditions of every scenario.
pub const COMMON_ARGUMENTS: &str =
    "--query-nodes 10 --rate 2000 --write-rate 350 --seconds 20 --repeat-fraction 0.02";

/// The conditions of the small versions, which take seconds on two cores.
pub const SMALL_ARGUMENTS: &str = "--rows 12000 --dimension 256 --budget-rows 200000 --indexer-memory-mib 1024 \
    --query-nodes 3 --rate 60 --write-rate 100 --write-request-rate 5 --seconds 2 --warm-up-seconds 0.5 \
    --repeat-fraction 0.2 --serve-arg=--flush-interval=2s --serve-arg=--threads=2";

const FAST_ERASURE: &str = "--serve-arg=--erasure-deadline=4s --serve-arg=--gc-grace=1s";

/// A named script and the arguments that it needs.
pub struct Scenario {
    pub name: &'static str,
    pub description: &'static str,
    pub arguments: &'static str,
    pub small_arguments: &'static str,
    pub script: Script,
}

type Script = for<'a> fn(&'a mut Run) -> LocalBoxFuture<'a, Result<()>>;

impl Scenario {
    const fn new(name: &'static str, description: &'static str, script: Script) -> Self {
        Self { name, description, arguments: "", small_arguments: "", script }
    }

    const fn with_arguments(self, arguments: &'static str, small_arguments: &'static str) -> Self {
        Self { arguments, small_arguments, ..self }
    }
}

/// Every scenario.
pub const SCENARIOS: &[Scenario] = &[
    Scenario::new("steady", "queries and writes without a fault", |run| Box::pin(workloads::hold_steady_load(run))),
    Scenario::new("replace-run", "the largest run is replaced, and the old one collected", |run| Box::pin(workloads::replace_largest_run(run)))
        .with_arguments("--serve-arg=--erasure-deadline=40s --serve-arg=--gc-grace=10s", FAST_ERASURE),
    Scenario::new("kill-node", "one node is killed, then the committer", |run| Box::pin(node_faults::lose_one_node(run, Fault::Kill))),
    Scenario::new("pause-node", "one node is paused, then the committer", |run| Box::pin(node_faults::lose_one_node(run, Fault::Pause))),
    Scenario::new("cut-off-node", "one node is cut off, then the committer", |run| Box::pin(node_faults::lose_one_node(run, Fault::CutOff)))
        .with_arguments("--proxies", ""),
    Scenario::new("kill-only-replica", "kill-node with one replica", |run| Box::pin(node_faults::lose_one_node(run, Fault::Kill)))
        .with_arguments("--serve-arg=--replicas=1 --bytes-per-row 400", ""),
    Scenario::new("pause-only-replica", "pause-node with one replica", |run| Box::pin(node_faults::lose_only_replica(run, Fault::Pause)))
        .with_arguments("--serve-arg=--replicas=1 --bytes-per-row 400", ""),
    Scenario::new("cut-off-only-replica", "cut-off-node with one replica", |run| Box::pin(node_faults::lose_only_replica(run, Fault::CutOff)))
        .with_arguments("--proxies --serve-arg=--replicas=1 --bytes-per-row 400", ""),
    Scenario::new("stall-nodes", "every node is paused for 50 to 300 ms at random times", |run| Box::pin(node_faults::stall_nodes(run))),
    Scenario::new("lose-third", "a third of the nodes is killed", |run| Box::pin(node_faults::lose_third_of_nodes(run))),
    Scenario::new("rolling-restart", "nodes join, then all restart in turn", |run| Box::pin(node_faults::restart_nodes_in_turn(run))),
    Scenario::new("cold-restart", "all nodes restart empty under load", |run| Box::pin(node_faults::restart_all_nodes(run)))
        .with_arguments("", "--rate 150 --seconds 4 --warm-up-seconds 2"),
    Scenario::new("lose-indexers", "indexers are killed and paused", |run| Box::pin(node_faults::lose_indexers(run)))
        .with_arguments("--indexers 2", ""),
    Scenario::new("write-backlog", "the indexers are down until writes are refused", |run| Box::pin(node_faults::fill_log(run)))
        .with_arguments("--rate 200 --write-rate 7000", "--budget-rows 60000 --rate 20 --write-rate 4000"),
    Scenario::new("tail-latency", "the store has the tail profile", |run| Box::pin(store_faults::add_tail_latency(run)))
        .with_arguments("", "--seconds 10 --warm-up-seconds 3"),
    Scenario::new("throttle", "prefix limits fall to half of the demand", |run| Box::pin(store_faults::halve_prefix_limits(run))),
    Scenario::new("new-bucket", "the bucket is one partition that splits slowly", |run| Box::pin(store_faults::split_bucket_slowly(run))),
    Scenario::new("store-errors", "errors, cut and corrupt bodies, misreported PUTs and outages", |run| Box::pin(store_faults::inject_store_errors(run))),
    Scenario::new("overload", "three times the capacity is offered; pin the nodes with --query-cpus", |run| Box::pin(workloads::offer_triple_capacity(run))),
    Scenario::new("congestion", "stalls, a slow store and overload, with limited bandwidth", |run| Box::pin(congestion::congest_cluster(run)))
        .with_arguments(
            "--query-nodes 8 --rate 100 --write-rate 20 --write-request-rate 5 --serve-arg=--flush-interval=30m",
            "--rate 20 --write-rate 20",
        ),
    Scenario::new("client-isolation", "another client sends large filters, large results, exact searches and stalled uploads", |run| Box::pin(isolation::send_expensive_requests(run)))
        .with_arguments("--query-nodes 3 --rate 100 --seconds 10", ""),
    Scenario::new("hot-topic", "most queries have one topic, which changes", |run| Box::pin(workloads::move_hot_topic(run)))
        .with_arguments("--traffic hot-topic", ""),
    Scenario::new("growth", "7,000 rows/s for 10 minutes from 1,000 rows, with drift and a late topic", |run| Box::pin(workloads::grow_namespace(run)))
        .with_arguments(
            "--rows 1000 --load-by-writes --budget-rows 3000000 --query-nodes 4 --rate 200 --write-rate 7000 --seconds 600 \
             --drift-rows 600000 --late-topic-row 2500000 --recall-queries-per-publication 300",
            "--rows 1000 --write-rate 2000 --seconds 10 --drift-rows 5000 --late-topic-row 12000",
        ),
    Scenario::new("memory-growth", "the rows grow until each has 171 bytes of memory, and then nodes are added", |run| Box::pin(memory_growth::outgrow_memory(run)))
        .with_arguments("--rows 500000 --query-nodes 4 --rate 100 --write-rate 2000", ""),
    Scenario::new("duplicates", "half of the rows are copies of 1,000 rows", |run| Box::pin(workloads::hold_steady_load(run)))
        .with_arguments("--duplicate-fraction 0.5", ""),
    Scenario::new("near-duplicates", "queries among thousands of identical and nearly identical rows", |run| Box::pin(query_costs::query_near_duplicates(run)))
        .with_arguments("--duplicate-fraction 0.1 --near-duplicate-fraction 0.25 --rate 200", ""),
    Scenario::new("bulk-delete", "queries near a deleted tenth of the rows, before and after the flush", |run| Box::pin(query_costs::query_deleted_topics(run)))
        .with_arguments("--rate 200 --seconds 10", ""),
    Scenario::new("deleted-neighborhood", "the nearest 1,000 rows of queries are deleted", |run| Box::pin(workloads::delete_neighborhoods(run))),
    Scenario::new("row-memory", "rows have 42-byte ids, six attributes and 1.5 KB of text, which a filter names", |run| Box::pin(row_memory::measure_row_memory(run)))
        .with_arguments("--archive-rows --query-nodes 1 --rate 200", "--query-nodes 1"),
    Scenario::new("small-indexer", "an indexer builds and compacts ten times its memory", |run| Box::pin(workloads::compact_with_small_indexer(run)))
        .with_arguments(
            "--indexer-memory-mib 290 --rate 200 --serve-arg=--erasure-deadline=40s --serve-arg=--gc-grace=10s",
            FAST_ERASURE,
        ),
    Scenario::new("sequential-hops", "remedy off: beam search instead of the look-ahead", |run| Box::pin(workloads::hop_sequentially(run)))
        .with_arguments("--strategy beam --rate 200", ""),
    Scenario::new("no-gc-grace", "remedy off: replace-run that deletes objects under running queries", |run| Box::pin(workloads::delete_under_running_queries(run, 0.0)))
        .with_arguments("--profile tail --serve-arg=--erasure-deadline=40s --serve-arg=--gc-grace=0s", "--serve-arg=--erasure-deadline=4s"),
    Scenario::new("no-gc-grace-long-queries", "remedy off: no-gc-grace with beam searches that take seconds", |run| Box::pin(workloads::delete_under_running_queries(run, 1.0)))
        .with_arguments("--strategy beam --top-k 100 --rate 50 --profile tail --serve-arg=--erasure-deadline=40s --serve-arg=--gc-grace=0s", "--serve-arg=--erasure-deadline=4s"),
];
