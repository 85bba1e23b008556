//! Random seeds, and scripted scenarios for known failures of similar systems.
//!
//! Every operation of a [`Simulation`] checks its result against the model, so a scenario only has to reach
//! the state in question.

mod bulk_deletes;
mod code_widths;
mod collection;
mod commits;
mod compaction;
mod discarded_writes;
mod eventual_queries;
mod flush_pipeline;
mod head_forks;
mod head_loss;
mod head_reads;
mod import_order;
mod import_receipts;
mod job_costs;
mod log_uploads;
mod lost_inputs;
mod many_namespaces;
mod mirror;
mod network_faults;
mod orphans;
mod overlays;
mod panics;
mod partition_key;
mod partitioning;
mod patches;
mod paused_nodes;
mod pending_work;
mod purge_delays;
mod purge_proofs;
mod purges;
mod queries;
mod recall_check;
mod recovered_replicas;
mod relays;
mod restores;
mod retention;
mod retries;
mod review_queries;
mod row_holders;
mod seeds;
mod selective_exports;
mod shared_commits;
mod snapshots;
mod sparse_namespaces;
mod standby;
mod standby_warming;
mod starved_nodes;
mod store_access;
mod stored_imports;
mod superseded_fleets;
mod text;
mod unfilterable;
mod write_availability;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use pagevec_catalog::format_part_key;
use pagevec_index::Metric;
use pagevec_node::{PublicationKind, Scope};
use pagevec_serving::state::Manifest;
use pagevec_simulation::{Access, Interception, Shape, Simulation, Write, is_membership_key};
use pagevec_storage::unseal;

const NAME: &str = "documents";
static SCOPE: LazyLock<Scope> = LazyLock::new(|| Scope::anonymous(NAME));
const SHAPE: Shape = Shape { dimension: 4, metric: Metric::EuclideanSquared };
/// The indexes of the nodes of the default topology, by role.
const QUERY_NODES: Range<usize> = 0..3;
const INDEXERS: Range<usize> = 3..5;

async fn upsert_rows(simulation: &Simulation, index: usize, ids: Range<u64>) -> u64 {
    simulation.write(index, NAME, SHAPE, simulation.generate_upserts(SHAPE, ids)).await.unwrap()
}

async fn delete_rows(simulation: &Simulation, ids: Range<u64>) -> u64 {
    simulation.write(0, NAME, SHAPE, Write::from_deletes(ids)).await.unwrap()
}

/// Upserts `ids`, and waits until they are indexed and every object that they replace is collected.
async fn index_rows(simulation: &Simulation, index: usize, ids: Range<u64>) {
    upsert_rows(simulation, index, ids).await;
    simulation.wait_until_settled(NAME).await;
}

/// Returns a function that counts the store requests that `is_counted` has accepted since its last call.
fn create_request_counter(
    simulation: &Simulation,
    is_counted: fn(Access, &str) -> bool,
) -> impl Fn() -> u64 + use<> {
    let count = Arc::new(AtomicU64::new(0));
    let shared_count = count.clone();
    drop(simulation.intercept(move |_, access, key| {
        shared_count.fetch_add((!is_membership_key(key) && is_counted(access, key)).into(), Ordering::SeqCst);
        false
    }));
    move || count.swap(0, Ordering::SeqCst)
}

fn is_data_key(key: &str) -> bool {
    key.contains(&format!("/n-{NAME}/"))
}

fn count_publications(simulation: &Simulation, kind: PublicationKind) -> usize {
    simulation.get_head(NAME).publications.iter().filter(|publication| publication.kind == kind).count()
}

async fn find_committer(simulation: &Simulation) -> usize {
    let swap = simulation.intercept(|_, access, _| access == Access::Swap);
    futures::join!(async { swap.await.node }, upsert_rows(simulation, 0, 0..1)).0
}

fn choose_other_query_node(index: usize) -> usize {
    (index + 1) % QUERY_NODES.end
}

/// Indexes the ids `0..40` as two runs, and stops the first upload of the compaction that merges them.
async fn start_compaction(simulation: &Arc<Simulation>) -> Interception {
    index_rows(simulation, 0, 0..20).await;
    let observer = simulation.clone();
    let upload = simulation.intercept(move |node, access, key| {
        INDEXERS.contains(&node)
            && access == Access::Put
            && is_data_key(key)
            && observer.get_head(NAME).log.is_empty()
    });
    upsert_rows(simulation, 0, 20..40).await;
    upload.await
}

async fn restart_all_nodes(simulation: &Arc<Simulation>) {
    simulation.list_nodes().for_each(|index| simulation.restart_node(index));
    simulation.wait_until_ready().await;
}

async fn restart_indexers(simulation: &Arc<Simulation>) {
    INDEXERS.for_each(|index| simulation.restart_node(index));
    simulation.wait_until_ready().await;
}

fn read_manifest(simulation: &Simulation) -> Manifest {
    let key = format_part_key(NAME, simulation.get_head(NAME).get_manifest_id().unwrap(), 0);
    unseal(&key, &simulation.get_object(&key).unwrap()).unwrap()
}
