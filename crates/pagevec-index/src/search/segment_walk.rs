//! The best-first walk over the blocks of one segment.

pub(super) mod nearest_centroids;

use pagevec_vector::prefetch;

use self::nearest_centroids::scan_nearest_centroids;
use super::math::{get_sort_key, keep_smallest, take_best};
use super::model::{EXIT_DECAY, Scorer, compute_routing_distance, compute_voter_weight};
use super::protocol::Vote;
use super::provenance::{CellShape, Provenance};
use super::segment_scan::SegmentScan;
use crate::format::get_offset_range;

/// The number of blocks in the first batch. Each batch doubles it.
const FIRST_BATCH_BLOCK_COUNT: usize = 4;
/// The same, when earlier stages have found a bound.
const GUIDED_BATCH_BLOCK_COUNT: usize = 16;
/// One group is expanded per this many blocks of a batch.
const BLOCKS_PER_EXPANDED_GROUP: usize = 4;
/// The yield of fewer measured blocks than this does not end the expansion of groups.
const MIN_YIELD_SAMPLE_BLOCK_COUNT: usize = 64;
/// A measured block is forgotten if it scores this much below the lowest score to visit, which moves with the bound.
const FRONTIER_SCORE_SLACK: f32 = 0.2;
/// Initial capacities that most walks do not exceed.
const POOL_CAPACITY: usize = 384;
const FRONTIER_CAPACITY: usize = 512;
/// The most votes that a reply carries for other segments.
const MAX_OUTWARD_VOTE_COUNT: usize = 96;

/// The state of a walk. A block is measured when its group is expanded or when it gets a vote.
pub(super) struct SegmentWalk<'a, 'b> {
    scan: &'a mut SegmentScan<'b>,
    /// The shape and the routing distance of each group.
    group_shapes: Vec<(CellShape, f32)>,
    /// The groups that are yet to be expanded, the nearest last.
    groups: Vec<u32>,
    /// The blocks that are measured and not scanned.
    frontier: Vec<(u32, CellShape)>,
    /// The blocks to measure next.
    requested: Vec<u32>,
    is_requested: Vec<bool>,
    is_scanned: Vec<bool>,
    incoming_votes: &'a [Vote],
    /// The votes of the current round, per block.
    votes: Vec<f32>,
}

impl<'a, 'b> SegmentWalk<'a, 'b> {
    /// Prepares a walk that expands at most the nearest `group_count` groups.
    pub fn new(scan: &'a mut SegmentScan<'b>, incoming_votes: &'a [Vote], group_count: u32) -> Self {
        let (table, block_count) = (&scan.segment.groups, scan.segment.codes.get_block_count());
        let mut group_shapes = Vec::with_capacity(table.len());
        table.measure_cells(
            scan.scanner.query(),
            0..table.len(),
            #[inline(always)]
            |cell| (CellShape::new(cell), compute_routing_distance(cell)),
            |_, shape| group_shapes.push(shape),
        );
        let ranks = group_shapes
            .iter()
            .zip(0..)
            .map(|(shape, group)| (i64::from(get_sort_key(shape.1)) << 32) | group);
        let mut ranks: Vec<i64> = ranks.collect();
        keep_smallest(
            &mut ranks,
            (group_count as usize).max(GUIDED_BATCH_BLOCK_COUNT / BLOCKS_PER_EXPANDED_GROUP),
            |&rank| rank,
        );
        let groups = ranks.iter().rev().map(|&rank| rank as u32).collect();
        let (is_requested, votes) = (vec![false; block_count], vec![0.0; block_count]);
        Self {
            scan,
            group_shapes,
            groups,
            frontier: Vec::with_capacity(FRONTIER_CAPACITY),
            requested: Vec::with_capacity(FRONTIER_CAPACITY),
            is_requested,
            is_scanned: vec![false; block_count],
            incoming_votes,
            votes,
        }
    }

    /// Scans blocks until none is likely enough to hold a neighbor. Returns the votes for other segments.
    ///
    /// `score_offset` is added to every score. With `is_forced`, the first batch is scanned whatever its scores.
    pub fn run(mut self, score_offset: f32, mut is_forced: bool) -> Vec<Vote> {
        self.scan.pool.reserve(POOL_CAPACITY);
        let mut batch_size =
            if self.scan.bound.is_full() { GUIDED_BATCH_BLOCK_COUNT } else { FIRST_BATCH_BLOCK_COUNT };
        loop {
            let mut scorer =
                Scorer::new(&self.scan.bound, &self.scan.query.parameters, self.scan.matching_row_count);
            scorer.min_score -= if std::mem::take(&mut is_forced) { f32::INFINITY } else { score_offset };
            let has_expanded = self.expand_groups(batch_size / BLOCKS_PER_EXPANDED_GROUP);
            self.count_votes();
            if !self.scan_best_blocks(batch_size, &scorer) && !has_expanded {
                scan_nearest_centroids(self.scan, &self.is_scanned);
                // Only a stage that starts without a bound has a successor.
                return if self.scan.query.bound.is_full() {
                    Vec::new()
                } else {
                    self.collect_outward_votes()
                };
            }
            batch_size = batch_size.saturating_mul(2);
        }
    }

    /// Scans only the nearest block.
    pub fn enter(mut self) {
        let scorer = Scorer::new(&self.scan.bound, &self.scan.query.parameters, self.scan.matching_row_count);
        self.expand_groups(FIRST_BATCH_BLOCK_COUNT);
        self.scan_best_blocks(1, &scorer);
    }

    /// Requests the blocks of up to `count` groups, and returns whether any group was left.
    fn expand_groups(&mut self, count: usize) -> bool {
        let groups = self.groups.split_off(self.groups.len().saturating_sub(count));
        for &group in &groups {
            get_offset_range(&self.scan.segment.group_offsets, group as usize)
                .for_each(|block| self.request_block(block));
        }
        !groups.is_empty()
    }

    fn request_block(&mut self, block: usize) {
        if !std::mem::replace(&mut self.is_requested[block], true) {
            self.requested.push(block as u32);
        }
    }

    /// Moves the requested blocks that have a matching row and a chance to be scanned to the frontier. Returns
    /// the number of those with a matching row.
    fn measure_blocks(&mut self, scorer: &Scorer) -> usize {
        let centroids = self.scan.segment.codes.get_centroids();
        self.requested.retain(|&block| self.scan.has_match(block));
        let blocks = self.requested.iter().map(|&block| block as usize);
        let min_score = scorer.min_score - FRONTIER_SCORE_SLACK;
        centroids.measure_cells(self.scan.scanner.query(), blocks, CellShape::new, |block, shape| {
            if scorer.score_block(&shape, 0.0) >= min_score || self.votes[block] > 0.0 {
                self.frontier.push((block as u32, shape));
            } else {
                // Only a vote can request it again.
                self.is_requested[block] = false;
            }
        });
        self.requested.drain(..).count()
    }

    /// Calls `visit` with every vote of the pool's rows. Their weights depend on the current bound.
    fn visit_votes(scan: &SegmentScan, mut visit: impl FnMut(Vote)) {
        let (nearest, exits) = (scan.bound.get_nearest_rows(), &scan.segment.exits);
        if scan.query.parameters.vote_weight > 0.0 && scan.bound.is_full() {
            let retention_limit = scan.bound.get_retention_limit();
            let voters =
                scan.pool.iter().map(|(row, _)| row).filter(|row| row.squared_distance <= retention_limit);
            voters.clone().for_each(|row| prefetch(exits.get_entries(row.row)));
            for row in voters {
                let rank = nearest.partition_point(|other| other.distance < row.squared_distance);
                let mut weight = compute_voter_weight(rank, scan.bound.get_width());
                for block in exits.get_blocks(row.row) {
                    visit(Vote { block, weight });
                    weight *= EXIT_DECAY;
                }
            }
        }
    }

    fn count_votes(&mut self) {
        let (limit, retention_limit) = (self.scan.get_limit(), self.scan.bound.get_retention_limit());
        self.scan.pool.retain(|(row, _)| {
            row.squared_distance <= retention_limit || limit.admits(row.squared_distance, row.error)
        });
        self.votes.fill(0.0);
        let first_block = self.scan.segment.first_block;
        let mut count_vote = |vote: Vote| {
            let block = vote.block.wrapping_sub(first_block) as usize;
            if let Some(total) = self.votes.get_mut(block) {
                *total += vote.weight;
                if !std::mem::replace(&mut self.is_requested[block], true) {
                    self.requested.push(block as u32);
                }
            }
        };
        self.incoming_votes.iter().copied().for_each(&mut count_vote);
        Self::visit_votes(self.scan, count_vote);
    }

    /// Scans up to `count` blocks, and returns whether any block scored high enough.
    fn scan_best_blocks(&mut self, count: usize, scorer: &Scorer) -> bool {
        let measured_count = self.measure_blocks(scorer);
        let score_block =
            |block: u32, shape: &CellShape| scorer.score_block(shape, self.votes[block as usize]);
        let group_ends = &self.scan.segment.group_offsets[1..];
        let add_group = |(block, shape): (u32, CellShape)| {
            let (group, group_distance) = self.group_shapes[group_ends.partition_point(|&end| end <= block)];
            (block, Provenance { block: shape, group, group_distance })
        };
        let best = take_best(&mut self.frontier, count, scorer.min_score, score_block);
        let (blocks, provenances): (Vec<_>, Vec<_>) = best.into_iter().map(add_group).unzip();
        // Groups are expanded best first, so the later ones would yield even less for their centroids.
        let min_count = self.scan.query.parameters.min_block_yield * measured_count as f32;
        if blocks.len() < count
            && (blocks.len() as f32) < min_count
            && measured_count >= MIN_YIELD_SAMPLE_BLOCK_COUNT
        {
            self.groups.clear();
        }
        blocks.iter().for_each(|&block| self.is_scanned[block as usize] = true);
        self.scan.scan_blocks(&blocks, &provenances);
        !blocks.is_empty()
    }

    fn collect_outward_votes(&self) -> Vec<Vote> {
        let (first_block, mut votes) = (self.scan.segment.first_block, Vec::with_capacity(POOL_CAPACITY));
        Self::visit_votes(self.scan, |vote| {
            if vote.block.wrapping_sub(first_block) as usize >= self.votes.len() {
                votes.push(vote);
            }
        });
        votes.sort_by_key(|vote| vote.block);
        votes.dedup_by(|vote, total| {
            let is_same_block = vote.block == total.block;
            total.weight += if is_same_block { vote.weight } else { 0.0 };
            is_same_block
        });
        keep_smallest(&mut votes, MAX_OUTWARD_VOTE_COUNT, |vote| (get_sort_key(-vote.weight), vote.block));
        votes
    }
}
