//! A stored namespace with the run, segment and delete counts of billions of rows.
//!
//! Each run is real but tiny: one tight cluster in three segments. The manifest claims the row count of a full run,
//! and its deleted positions lie beyond the real rows.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use futures::future::try_join_all;
use pagevec_catalog::{DeleteSet, IndexPointer, Receipts, Region, format_part_key, make_artifact_id};
use pagevec_index::build::LayoutOptions;
use pagevec_index::{
    Attributes, DEFAULT_EFFORT, IdType, Metric, RowBatch, RowId, RunOptions, Schema, write_run,
};
use pagevec_node::{IndexerConfig, Scope};
use pagevec_serving::state::{Head, Manifest, Run, StoredHead};
use pagevec_storage::{Environment, Priority, Store, seal};
use parking_lot::Mutex;
use roaring::RoaringBitmap;

pub const NAME: &str = "large";
pub static SCOPE: LazyLock<Scope> = LazyLock::new(|| Scope::anonymous(NAME));
pub const DIMENSION: usize = 16;
pub const ROWS_PER_RUN: u64 = 48;
const CLAIMED_ROWS_PER_RUN: u32 = 750_000;
const SEGMENT_ROW_COUNT: usize = 16;
const CHILD_COUNT: u16 = 256;
const CLUSTER_DISTANCE: f32 = 100.0;

/// Returns a vector of the cluster of run `run_index`.
pub fn generate_vector(run_index: u64, random: &Environment) -> Vec<f32> {
    let center = Environment::simulated(run_index);
    (0..DIMENSION)
        .map(|_| CLUSTER_DISTANCE * center.draw_fraction() as f32 + random.draw_fraction() as f32)
        .collect()
}

/// Returns deletes as they are after a long time of uniform overwrites.
fn draw_deletes(config: &IndexerConfig, random: &Environment) -> DeleteSet {
    let first_position = ROWS_PER_RUN as u32;
    let draw_position =
        |_| first_position + random.draw_u64() as u32 % (CLAIMED_ROWS_PER_RUN - first_position);
    let pending: RoaringBitmap =
        (0..=random.draw_u64() % config.max_pending_delete_count).map(draw_position).collect();
    let mut deletes = DeleteSet::default();
    deletes.insert_positions(&pending, random.get_unix_time_ms());
    deletes
}

/// Stores a settled namespace of `run_count` runs, and returns its head and manifest.
pub async fn store_namespace(store: &Store, run_count: u64, config: &IndexerConfig) -> (Arc<Head>, Manifest) {
    let random = &Environment::simulated(u64::MAX);
    let (mut manifest, objects) = (Manifest::default(), Mutex::new(Vec::new()));
    let layout = LayoutOptions {
        segment_row_count: SEGMENT_ROW_COUNT,
        group_row_count: SEGMENT_ROW_COUNT,
        copy_count: 0,
        ..LayoutOptions::default()
    };
    let options = RunOptions { layout, ..RunOptions::default() };
    for run_index in 0..run_count {
        let mut rows = RowBatch::new(DIMENSION);
        // Ids are interleaved, as they are when regions divide the rows, so no segment is ruled out by its range.
        for row_index in 0..ROWS_PER_RUN {
            let id = RowId::Integer(row_index * run_count + run_index);
            rows.push(id, &generate_vector(run_index, random), Attributes::default());
        }
        let id = make_artifact_id(1, run_index);
        let store_part =
            |part, bytes: Vec<u8>| objects.lock().push((format_part_key(NAME, id, part), Bytes::from(bytes)));
        let info = write_run(id, &rows, Metric::EuclideanSquared, &options, &store_part);
        let region = vec![(run_index / u64::from(CHILD_COUNT)) as u16, run_index as u16 % CHILD_COUNT];
        for depth in 0..region.len() {
            manifest.regions.insert(region[..depth].to_vec(), Region::new(None, CHILD_COUNT));
        }
        let logical_bytes = u64::from(CLAIMED_ROWS_PER_RUN) * 4 * DIMENSION as u64;
        let deletes = draw_deletes(config, random);
        manifest.runs.push(Run {
            overlay: Default::default(),
            has_partitioned_copy: false,
            id,
            info,
            row_count: CLAIMED_ROWS_PER_RUN,
            logical_bytes,
            region,
            deletes,
            shards: Default::default(),
        });
    }

    let [manifest_id, validation_set_id] = [0, 1].map(|offset| make_artifact_id(1, run_count + offset));
    let [manifest_key, probes_key] = [manifest_id, validation_set_id].map(|id| format_part_key(NAME, id, 0));
    let mut objects = objects.into_inner();
    objects.push((manifest_key.clone(), seal(&manifest_key, &manifest)));
    // An empty validation set, which the first publication fills.
    objects.push((probes_key.clone(), seal(&probes_key, &std::collections::BTreeMap::<String, ()>::new())));
    try_join_all(objects.iter().map(|(key, bytes)| store.put(key, bytes.clone(), Priority::Background)))
        .await
        .unwrap();

    let calibrated_row_count = manifest.count_live_rows(&[]);
    let head = Head {
        version: 1,
        schema: Some(Schema {
            dimension: DIMENSION,
            metric: Metric::EuclideanSquared,
            id_type: IdType::Integer,
            attributes: Default::default(),
        }),
        index: Some(IndexPointer {
            manifest_id,
            validation_set_id,
            effort: DEFAULT_EFFORT,
            max_extra_effort: 0,
            alignment_threshold: 0.0,
            calibrated_row_count,
            placement: None,
        }),
        ..Head::default()
    };
    let absent = StoredHead::read(store, NAME, Priority::Head).await.unwrap();
    let proposal = absent.propose_successor(store, head, Receipts::default());
    (absent.swap(store, NAME, &proposal).await.unwrap().unwrap().head, manifest)
}
