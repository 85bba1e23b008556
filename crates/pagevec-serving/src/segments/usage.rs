//! The memory that the runs of one manifest take on the query nodes.

use pagevec_catalog::IndexSize;
use pagevec_index::CodeWidth;
use rustc_hash::FxHashSet;

use super::run_set::RunState;

/// Totals over a placement table. They include the top layers of all runs, but only resident segments.
#[derive(Default)]
pub struct MemoryUsage {
    pub size: IndexSize,
    /// The segments that are on every node.
    pub broadcast_bytes: u64,
    /// One replica of the segments that the table lacks.
    pub unassigned_bytes: u64,
    /// By shard, up to the last one that has a segment.
    pub shard_bytes: Vec<u64>,
}

impl MemoryUsage {
    pub(super) fn measure(runs: &[RunState]) -> Self {
        let (mut usage, mut basis_ids) = (Self::default(), FxHashSet::default());
        for run @ RunState { top, info, shards, overlay, .. } in runs {
            let overlay_bytes = overlay.count_stored_bytes();
            let is_new_basis = top.get_basis_info().is_some_and(|info| basis_ids.insert(info.id));
            let basis_bytes =
                top.get_basis().filter(|_| is_new_basis).map_or(0, |basis| basis.get_memory_bytes());
            usage.size.top_bytes += (top.get_memory_bytes() + basis_bytes) as u64;
            if !run.is_resident() {
                continue;
            }
            for (bytes, width) in usage.size.segment_bytes.iter_mut().zip(CodeWidth::ALL) {
                *bytes += info.compute_memory_bytes(width) + overlay_bytes;
            }
            for (index, segment) in top.get_segments().iter().enumerate() {
                // The manifest has no overlay size per segment, so each row gets an equal share.
                let overlay_share =
                    overlay_bytes * u64::from(segment.row_count) / u64::from(info.row_count.max(1));
                usage.add_segment(
                    segment.memory_bytes + overlay_share,
                    shards.segments.get(index).map(Vec::as_slice),
                );
            }
        }
        usage
    }

    fn add_segment(&mut self, bytes: u64, shards: Option<&[u16]>) {
        match shards {
            None => self.unassigned_bytes += bytes,
            Some([]) => self.broadcast_bytes += bytes,
            Some(shards) => {
                for shard in shards.iter().map(|&shard| usize::from(shard)) {
                    self.shard_bytes.resize(self.shard_bytes.len().max(shard + 1), 0);
                    self.shard_bytes[shard] += bytes;
                }
            }
        }
    }
}
