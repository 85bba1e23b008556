//! The roles and settings of one seed.

use std::time::Duration;

use pagevec_node::{MemoryPoolConfig, Role};

use crate::Topology;
use crate::random::Random;

pub fn draw_topology(random: &Random) -> Topology {
    use Role::{All, Indexer, Query};
    let mut topology = Topology {
        roles: random
            .choose::<&[Role]>(&[
                &[All],
                &[All, All, All],
                &[Query, Query, Indexer],
                &[Query, Query, Query, Indexer, Indexer],
            ])
            .to_vec(),
        page_cache_bytes: random.choose(&[20 << 10, 64 << 20, 64 << 20]),
        block_cache_bytes: random.choose(&[0, 1 << 20]),
        replica_count: random.choose(&[1, 2]),
        ..Topology::default()
    };
    topology.indexer.code_bits = random.choose(&[1, 2]);
    topology.indexer.max_run_row_count = random.choose(&[32, 64, 1000]);
    topology.indexer.max_pending_delete_count = random.choose(&[0, 2, 2, 16]);
    topology.indexer.flush_interval = Some(random.draw_duration(200..=4000));
    topology.indexer.gc_grace = Duration::from_secs(random.choose(&[0, 0, 0, 3]));
    topology.limits.retained_receipt_count = random.choose(&[1, 3, 1024]);
    topology.limits.max_log_entry_count = random.choose(&[9, 768]);
    lower_thresholds(random, &mut topology);
    topology
}

/// Lowers each size threshold and batch limit independently, to a value that a few rows exceed.
fn lower_thresholds(random: &Random, topology: &mut Topology) {
    let Topology { indexer, limits, segments, request_sizes, .. } = topology;
    lower_setting(random, 0.8, &mut limits.max_exact_bytes, &[0, 0, 4000]);
    lower_setting(random, 0.8, &mut limits.min_excess_group_row_count, &[1, 3]);
    lower_setting(random, 0.3, &mut limits.max_group_bytes, &[1, 30_000]);
    lower_setting(random, 0.3, &mut limits.max_filter_delete_count, &[2, 10]);
    lower_setting(random, 0.4, &mut limits.max_shared_match_count, &[1, 6]);
    lower_setting(random, 0.2, &mut limits.max_filter_patch_count, &[3, 12]);
    lower_setting(random, 0.3, &mut limits.max_log_patch_bytes, &[2000, 20_000]);
    lower_setting(random, 0.4, &mut limits.max_direct_node_count, &[1]);
    lower_setting(random, 0.15, &mut limits.max_log_index_bytes, &[4000]);
    let small_pool = MemoryPoolConfig { min_bytes: 96 << 10, max_bytes: 96 << 10 };
    lower_setting(random, 0.15, &mut segments.memory_pool, &[small_pool]);
    lower_setting(random, 0.8, &mut indexer.block_row_count, &[2, 4, 8]);
    lower_setting(random, 0.6, &mut indexer.group_row_count, &[8]);
    lower_setting(random, 0.5, &mut indexer.max_run_part_bytes, &[1024, 4096]);
    lower_setting(random, 0.4, &mut indexer.max_inline_column_bytes, &[0]);
    lower_setting(random, 0.5, &mut indexer.max_select_filter_count, &[1]);
    lower_setting(random, 0.7, &mut indexer.max_select_id_count, &[2, 7, 20]);
    lower_setting(random, 0.7, &mut indexer.max_deduplication_id_count, &[5, 20]);
    lower_setting(random, 0.5, &mut indexer.max_described_part_count, &[1, 2]);
    lower_setting(random, 0.5, &mut indexer.max_serial_prefetch_bytes, &[0]);
    lower_setting(random, 0.9, &mut indexer.max_partition_input_bytes, &[1, 4000]);
    lower_setting(random, 0.6, &mut indexer.partition_object_bytes, &[1, 500]);
    lower_setting(random, 0.5, &mut indexer.max_region_child_count, &[4]);
    lower_setting(random, 0.6, &mut indexer.min_basis_row_count, &[2, 40]);
    lower_setting(random, 0.4, &mut segments.max_inline_task_count, &[0, 2]);
    lower_setting(random, 0.4, &mut segments.max_inline_bytes, &[0]);
    lower_setting(random, 0.4, &mut segments.max_batch_bytes, &[1, 8000]);
    lower_setting(random, 0.4, &mut request_sizes.range_chunk_bytes, &[2000, 5000]);
    lower_setting(random, 0.4, &mut request_sizes.key_count, &[2, 5]);
    lower_setting(random, 0.7, &mut segments.max_unindexed_task_count, &[0, 1]);
    lower_setting(random, 0.5, &mut segments.min_key_shard_row_count, &[4, 16]);
    segments.min_select_part_id_count =
        segments.min_select_part_id_count.min(segments.min_key_shard_row_count as usize / 4);
    lower_setting(random, 0.7, &mut limits.idempotency.max_inline_record_count, &[1, 3]);
    lower_setting(random, 0.5, &mut limits.idempotency.max_archive_record_count, &[2, 6]);
    lower_setting(random, 0.5, &mut indexer.key_pages.max_id_bytes_per_row, &[0]);
    lower_setting(random, 0.5, &mut indexer.key_pages.max_dictionary_bytes_per_row, &[0]);
    lower_setting(random, 0.9, &mut indexer.key_pages.page_bytes, &[1, 40]);
    lower_setting(random, 0.8, &mut indexer.key_pages.id_hash_bit_count, &[0, 2, 5]);
    lower_setting(random, 0.8, &mut indexer.max_broadcast_bytes, &[0, 0, 5000]);
    lower_setting(random, 0.7, &mut indexer.fleet_resize_delay, &[1, 8].map(Duration::from_secs));
    lower_setting(random, 0.4, &mut indexer.ground_truth_scan_bytes, &[0, 500]);
    lower_setting(random, 0.3, &mut indexer.flush_check_timeout, &[Duration::ZERO]);
    lower_setting(random, 0.8, &mut indexer.min_shared_run_count, &[0, 2]);
    lower_setting(random, 0.6, &mut limits.min_upload_bytes, &[0, 0, 1000]);
    lower_setting(random, 0.8, &mut limits.min_bulk_write_count, &[1]);
    lower_setting(random, 0.3, &mut indexer.max_overlay_patch_bytes, &[0, 12, 12]);
    lower_setting(random, 0.6, &mut indexer.overlay_page_bytes, &[0, 100]);
    lower_setting(random, 0.4, &mut indexer.max_merged_layer_bytes, &[0, 100]);
    indexer.max_preloaded_log_bytes = 20 * indexer.max_merged_layer_bytes;
}

fn lower_setting<T: Clone>(random: &Random, probability: f64, setting: &mut T, values: &[T]) {
    if random.draw_bool(probability) {
        *setting = random.choose(values);
    }
}
