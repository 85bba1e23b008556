use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use pagevec_catalog::make_artifact_id;
use pagevec_cluster::{Cluster, ClusterConfig, MemoryNetwork, Role};
use pagevec_index::RowId;
use pagevec_serving::Artifacts;
use pagevec_storage::{Environment, Priority, Store};
use roaring::RoaringBitmap;
use uuid::Uuid;

use super::*;
use crate::building::artifact_ids::IdAllocator;
use crate::building::checkpoints::Checkpoints;
use crate::building::memory_budget::MemoryBudget;
use crate::building::source::SourceReader;
use crate::building::step_runner::StepMode;
use crate::building::worker::{Worker, register_worker};
use crate::building::worker_pool::WorkerPool;
use crate::transfer::staged::{PartSummary, SUMMARY_PART};

const IMPORT_ID: u64 = 3;
const MEMORY_BYTES: u64 = 64 << 20;
const PART_ROW_COUNT: u64 = 100;
const PLAN: DeduplicationPlan =
    DeduplicationPlan { parts_per_step: 7, ids_per_step: 500, max_partition_count: 16 };

/// Deduplicates parts of UUIDs, of which one is in every part and a tenth repeat another part's. Returns how often
/// a step has read an id, and the number of steps that held a partition.
async fn deduplicate_parts(part_count: u32, worker_memory_bytes: u64) -> (u64, u64) {
    let environment = Environment::simulated(part_count.into());
    let store = Store::new(Arc::new(InMemory::new()), environment.clone());
    let config = ClusterConfig::new(Role::Indexer, MEMORY_BYTES, "indexer:1".to_owned());
    let transport = MemoryNetwork::new(Duration::ZERO).bind("indexer:1");
    let cluster = Cluster::start(config, store.clone(), environment.clone(), transport).await.unwrap();
    let budget = Arc::new(MemoryBudget::new(worker_memory_bytes));
    let reader = SourceReader { environment: environment.clone(), budget: budget.clone() };
    register_worker(
        &cluster,
        &Arc::default(),
        Worker { store: store.clone(), budget, reader, partition_object_bytes: 4000 },
    );
    cluster.join().await.unwrap();

    let artifacts = Artifacts::new(&store, &"name".into(), Priority::Background);
    let mut parts = Vec::<Vec<RowId>>::new();
    for index in 0..part_count {
        let draw_id = |position| match environment.draw_u64() as usize % (10 * parts.len() + 1) {
            _ if position == 0 => RowId::Uuid(Uuid::nil()),
            other if other < parts.len() => RowId::clone(&parts[other][position]),
            _ => RowId::Uuid(Uuid::from_u128(environment.draw_u128())),
        };
        let summary = PartSummary {
            ids: (0..PART_ROW_COUNT as usize).map(draw_id).collect(),
            ..PartSummary::default()
        };
        artifacts
            .put_sealed(make_artifact_id(IMPORT_ID, index.into()), SUMMARY_PART, &summary)
            .await
            .unwrap();
        parts.push(summary.ids);
    }
    let ids = Arc::new(IdAllocator::for_import(IMPORT_ID, &environment));
    let mode = StepMode::Stored(Checkpoints::new(artifacts.clone(), IMPORT_ID));
    let steps = StepRunner::new(Arc::new(WorkerPool::new(cluster.clone())), artifacts, ids, mode);
    let sources = list_import_sources(&steps, PLAN, IMPORT_ID, part_count).await.unwrap();
    cluster.stop();

    assert_eq!(sources.len(), parts.len());
    let mut later_ids = BTreeSet::new();
    for (source, ids) in sources.iter().zip(&parts).rev() {
        let expected: RoaringBitmap =
            (0..ids.len() as u32).filter(|&position| !later_ids.insert(&ids[position as usize])).collect();
        assert_eq!(**source.deletes.get_pending(), expected);
    }
    let event_counts = environment.take_event_counts();
    (event_counts["deduplicated id"], event_counts["indexer.find_duplicates"])
}

#[tokio::test(start_paused = true)]
async fn each_id_is_read_once_per_level_and_the_last_part_wins() {
    for (part_count, level_count) in [(5, 1), (10, 2), (80, 2), (160, 3), (1280, 3)] {
        let row_count = u64::from(part_count) * PART_ROW_COUNT;
        assert_eq!(
            deduplicate_parts(part_count, MEMORY_BYTES).await,
            (level_count * row_count, row_count / PLAN.ids_per_step)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_worker_with_less_memory_than_planned_makes_several_passes() {
    // A step may take half of the memory.
    assert_eq!(deduplicate_parts(5, 400 * ID_BYTES).await, (3 * 5 * PART_ROW_COUNT, 1));
}
