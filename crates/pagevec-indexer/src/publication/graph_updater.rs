//! Keeps the graph of a manifest consistent with its runs. See `journal/run-graph.md`.

use std::sync::Arc;

use pagevec_catalog::Layout;
use pagevec_index::update_run_graph;
use pagevec_serving::LoadedIndex;
use pagevec_serving::state::Manifest;
use pagevec_storage::Environment;
use rustc_hash::{FxHashMap, FxHashSet};

/// Gives `manifest` a graph of its global runs below the root. Every query searches the runs of the root, so they need no
/// edges, and a flush does not change the graph.
///
/// `base` and `known` have the top layers of those runs between them. The update starts from the graph of `known` if that
/// needs fewer changes, so a rebase repeats only the smaller of its own edit and the concurrent ones.
pub async fn update_graph(
    environment: &Environment,
    manifest: &mut Manifest,
    base: &LoadedIndex,
    known: &LoadedIndex,
) {
    let linked_runs =
        manifest.runs.iter().filter(|run| Layout::from_region(&run.region) == Some(Layout::Global));
    let run_ids = linked_runs.map(|run| run.id);
    let expected_ids: FxHashSet<_> = run_ids.clone().collect();
    let [first, second] = [&manifest.graph, &known.manifest.graph].map(|graph| {
        let nodes = graph.iter().filter(|(_, layers)| !layers.is_empty());
        let kept_count = nodes.clone().filter(|(run_id, _)| expected_ids.contains(run_id)).count();
        (nodes.count() + expected_ids.len() - 2 * kept_count, graph.clone())
    });
    let (change_count, graph) = std::cmp::min_by_key(first, second, |(change_count, _)| *change_count);
    if change_count == 0 {
        manifest.graph = graph;
        return;
    }
    environment.count_event_if(true, "graph update");
    let known_tops = base.tops.iter().chain(&known.tops).map(|reserved| &reserved.top);
    let known_tops: FxHashMap<_, _> = known_tops.map(|top| (top.get_run_id(), top)).collect();
    let tops: Vec<_> = run_ids.filter_map(|id| known_tops.get(&id).copied().cloned()).collect();
    let update = move || update_run_graph(&graph, &tops.iter().map(Arc::as_ref).collect::<Vec<_>>());
    manifest.graph = environment.compute(update).await.into();
}
