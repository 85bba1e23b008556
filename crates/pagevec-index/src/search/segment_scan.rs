//! Scans the codes of one segment, and collects its candidates.

use std::borrow::Cow;

use pagevec_vector::{Cpu, Estimate, RotatedQuery, ScanLimit, Scanner, TILE_ROW_COUNT};

use super::ScanQuery;
use super::bound::DistanceBound;
use super::deleted_rows::DeletedRows;
use super::math::get_sort_key;
use super::protocol::{Candidate, CandidateId};
use super::provenance::Provenance;
use super::truncation::{DropReason, Truncations};
use crate::format::QuantizedRows;
use crate::{BasisId, FormatError, ResolvedFilter, Segment, SegmentData};

/// The most blocks that a flat scan covers with one value of the bound.
const MAX_BATCH_BLOCK_COUNT: usize = 64;

/// Quantizes a query once for consecutive segments with one basis and the zero origin, and anew for each other one.
pub(super) struct Scanners<'a> {
    query: &'a ScanQuery,
    /// The projection for the basis of the last segment.
    rotated: Option<(Option<BasisId>, Cow<'a, RotatedQuery>)>,
    shared: Option<Scanner>,
    centered: Option<Scanner>,
}

impl<'a> Scanners<'a> {
    pub fn new(query: &'a ScanQuery) -> Self {
        Self { query, rotated: None, shared: None, centered: None }
    }

    fn prepare_scanner(&mut self, segment: &Segment) -> Result<&mut Scanner, FormatError> {
        let (query, basis_id) = (self.query, segment.basis_id);
        let (_, rotated) = match &mut self.rotated {
            Some(entry) if entry.0 == basis_id => entry,
            entry => {
                self.shared = None;
                entry.insert((basis_id, query.rotated.get_query(basis_id, &segment.page)?))
            }
        };
        let has_dimension = segment.codes.get_dimension() == rotated.get_values().len();
        FormatError::ensure(has_dimension, &segment.page, "the segment and the query differ in dimension")?;
        let create_scanner = || {
            let scanner = Scanner::new(rotated, &segment.origin, Cpu::detect());
            match query.is_exhaustive() {
                true => scanner.with_worst_case_bias(query.parameters.candidate_error_multiple),
                false => scanner,
            }
        };
        Ok(match segment.origin.is_empty() {
            true => self.shared.get_or_insert_with(create_scanner),
            false => self.centered.insert(create_scanner()),
        })
    }
}

/// The rows that one task has found in one segment.
pub(super) struct SegmentScan<'a> {
    pub query: &'a ScanQuery,
    pub segment: &'a Segment,
    pub scanner: &'a mut Scanner,
    deleted: DeletedRows<'a>,
    filter: Option<ResolvedFilter<'a>>,
    /// The 8-bit rows of a log object, and the rotated query.
    pub refinement: Option<(&'a QuantizedRows, &'a [f32])>,
    pub bound: DistanceBound,
    /// Live rows that match the filter and were near the bound when they were scanned.
    pub pool: Vec<(Estimate, Provenance)>,
    ties: TieLimit,
    /// Their source is 0, since only the coordinator numbers sources.
    pub truncations: Truncations,
    /// The output of the scanner, kept for its allocation.
    estimates: Vec<Estimate>,
    pub scanned_code_count: u64,
    /// The number of scanned rows that match the filter, less surplus duplicates.
    pub matching_row_count: u64,
}

impl<'a> SegmentScan<'a> {
    pub fn new(
        query: &'a ScanQuery,
        data: &'a SegmentData,
        bound: DistanceBound,
        scanners: &'a mut Scanners,
    ) -> Result<Self, FormatError> {
        let filter = query.get_filter().map(|filter| data.resolve_filter(filter)).transpose()?;
        let filter = filter.filter(|filter| !filter.matches_everything());
        let (segment, scanner) = (&*data.segment, scanners.prepare_scanner(&data.segment)?);
        Ok(Self {
            query,
            segment,
            scanner,
            deleted: DeletedRows::new(data, query.get_log_mask())?,
            filter,
            refinement: None,
            ties: TieLimit::new(bound.get_width()),
            truncations: Truncations::default(),
            bound,
            pool: Vec::new(),
            estimates: Vec::new(),
            scanned_code_count: 0,
            matching_row_count: 0,
        })
    }

    pub fn matches_nothing(&self) -> bool {
        self.filter.as_ref().is_some_and(ResolvedFilter::matches_nothing)
    }

    /// Returns whether any row of `block` matches the filter.
    #[inline]
    pub fn has_match(&self, block: u32) -> bool {
        self.filter.as_ref().is_none_or(|filter| {
            let rows = self.segment.codes.get_block_rows(block as usize);
            let (mut tiles, end) = (rows.clone().step_by(TILE_ROW_COUNT), rows.end as usize);
            tiles.any(|first| {
                filter.evaluate_word(first as usize, TILE_ROW_COUNT.min(end - first as usize)) != 0
            })
        })
    }

    pub fn get_limit(&self) -> ScanLimit {
        self.query.get_candidate_limit(self.bound.get())
    }

    /// Adds the near rows of `blocks`, which have these `provenances`, to the pool and to the bound.
    pub fn scan_blocks(&mut self, blocks: &[u32], provenances: &[Provenance]) {
        self.scan_selected_rows(blocks, provenances, |_, _| u64::MAX);
    }

    /// A scan that no walk follows passes no `provenances`.
    fn scan_selected_rows(
        &mut self,
        blocks: &[u32],
        provenances: &[Provenance],
        select_rows: impl Fn(u32, u32) -> u64,
    ) {
        let (start, limit) = (self.pool.len(), self.get_limit());
        let (has_bound, skips_deleted) =
            (self.bound.is_full(), self.deleted.should_skip(self.bound.is_full()));
        let select_matching_rows = |first_row: u32, row_count: u32| {
            let evaluate =
                |filter: &ResolvedFilter| filter.evaluate_word(first_row as usize, row_count as usize);
            let mut mask = self.filter.as_ref().map_or(u64::MAX >> (64 - row_count), evaluate);
            if skips_deleted {
                mask = self.deleted.skip_rows(first_row, mask, has_bound);
            }
            self.matching_row_count += u64::from(mask.count_ones());
            mask & select_rows(first_row, row_count)
        };
        self.scanned_code_count += self.scanner.scan_blocks(
            &self.segment.codes,
            blocks,
            limit,
            select_matching_rows,
            &mut self.estimates,
        );
        if let Some((quantized_rows, rotated)) = self.refinement {
            self.estimates.iter_mut().for_each(|row| quantized_rows.refine_estimate(rotated, row));
        }
        let first_position = self.segment.get_first_position();
        for row in self.estimates.drain(..) {
            if !skips_deleted && self.deleted.contains(row.row) {
                self.deleted.record_estimate(row.squared_distance);
            } else if self.ties.admits((row.squared_distance, row.error)) || self.query.is_exhaustive() {
                self.pool.push((row, provenances.get(row.block_index as usize).copied().unwrap_or_default()));
                // The last retained tie is recorded, so that the result does not depend on the dropped ones.
                if self.ties.is_at_limit() && !self.query.is_exhaustive() {
                    let key = (0, first_position + row.row);
                    self.truncations.insert_row(
                        key,
                        (row.squared_distance, row.error),
                        limit,
                        DropReason::Tie,
                    );
                }
            } else {
                self.matching_row_count -= 1;
            }
        }
        self.bound.insert_rows(
            self.pool[start..].iter().map(|&(row, provenance)| (row.squared_distance, row.error, provenance)),
        );
    }

    /// Scans every block, in batches that start small so that the bound tightens early.
    pub fn scan_all_blocks(&mut self) {
        let blocks: Vec<u32> = (0..self.segment.codes.get_block_count() as u32).collect();
        let (mut remaining, mut batch_size) = (blocks.as_slice(), 1);
        while !remaining.is_empty() {
            let (batch, rest) = remaining.split_at(batch_size.min(remaining.len()));
            self.scan_blocks(batch, &[]);
            (remaining, batch_size) = (rest, MAX_BATCH_BLOCK_COUNT.min(2 * batch_size));
        }
    }

    fn find_rows(&self, positions: &[u32]) -> Result<Vec<u32>, FormatError> {
        let segment = self.segment;
        let rows: Vec<u32> =
            positions.iter().map(|position| position.wrapping_sub(segment.get_first_position())).collect();
        let are_inside = rows.iter().all(|&row| row < segment.get_row_count());
        FormatError::ensure(are_inside, &segment.page, "a task names a position outside of the segment")?;
        Ok(rows)
    }

    /// Adds the near rows among the ascending `positions` to the pool.
    pub fn scan_positions(&mut self, positions: &[u32]) -> Result<(), FormatError> {
        let rows = self.find_rows(positions)?;
        let mut blocks: Vec<u32> =
            rows.iter().map(|&row| self.segment.codes.find_block(row) as u32).collect();
        blocks.dedup();
        self.scan_selected_rows(&blocks, &[], |first_row, row_count| {
            let offsets = rows[rows.partition_point(|&row| row < first_row)..]
                .iter()
                .map(|row| row.wrapping_sub(first_row));
            offsets.take_while(|&offset| offset < row_count).fold(0, |mask, offset| mask | (1 << offset))
        });
        Ok(())
    }

    /// Returns the number of deleted rows that were found within the bound.
    pub fn count_deleted_rows(&self) -> u32 {
        self.deleted.count_within(self.bound.get())
    }

    pub fn confirm_positions(&self, positions: &[u32]) -> Result<Vec<u32>, FormatError> {
        let rows = self.find_rows(positions)?.into_iter().filter(|&row| !self.deleted.contains(row));
        Ok(rows.map(|row| self.segment.get_first_position() + row).collect())
    }

    /// Returns the rows of the pool that are within the limit, with their ids and locations.
    pub fn collect_candidates(&mut self) -> Vec<Candidate> {
        let (segment, limit, parameters) = (self.segment, self.get_limit(), &self.query.parameters);
        self.pool.retain(|(row, _)| limit.admits(row.squared_distance, row.error));
        let max_count = parameters.get_max_candidate_count(self.bound.get_width());
        if self.pool.len() > max_count {
            self.pool.select_nth_unstable_by_key(max_count, |(row, _)| {
                (get_sort_key(row.squared_distance - row.error), row.row)
            });
            for (row, _) in self.pool.drain(max_count..) {
                let key = (0, segment.get_first_position() + row.row);
                self.truncations.insert_row(
                    key,
                    (row.squared_distance, row.error),
                    limit,
                    DropReason::Capacity,
                );
            }
        }
        self.pool.iter().for_each(|(row, _)| segment.locations.prefetch_row(row.row as usize));
        let create_candidate = |&(row, provenance): &(Estimate, Provenance)| {
            let (mut unit_count, mut addresses) = segment.locations.get(row.row as usize);
            let storage_block =
                parameters.is_beam.then(|| segment.find_storage_block(addresses[0])).flatten();
            if let Some(block) = &storage_block {
                (unit_count, addresses) = (block[1], &block[..1]);
            }
            Candidate {
                source: 0,
                position: segment.get_first_position() + row.row,
                id: CandidateId::from_row(segment, row.row as usize),
                estimate: row.squared_distance,
                error: row.error,
                provenance,
                unit_count,
                addresses: addresses.into(),
            }
        };
        let mut candidates = self.pool.iter().map(create_candidate).collect();
        limit_candidates(&mut candidates, self.query, &self.bound, &mut self.truncations);
        candidates
    }
}

/// Limits the number of consecutive rows with the same estimate and error, which are duplicates.
struct TieLimit {
    max_count: usize,
    previous: (f32, f32),
    count: usize,
}

impl TieLimit {
    fn new(max_count: usize) -> Self {
        Self { max_count, previous: (f32::NAN, f32::NAN), count: 0 }
    }

    #[inline]
    fn admits(&mut self, row: (f32, f32)) -> bool {
        self.count = if std::mem::replace(&mut self.previous, row) == row { self.count + 1 } else { 1 };
        self.count <= self.max_count
    }

    #[inline]
    fn is_at_limit(&self) -> bool {
        self.count == self.max_count
    }
}

/// Sorts `candidates` by their optimistic distance.
pub(super) fn sort_candidates(candidates: &mut [Candidate]) {
    let get_key = |row: &Candidate| (get_sort_key(row.estimate - row.error), row.error.to_bits());
    candidates.sort_unstable_by(|left, right| {
        get_key(left)
            .cmp(&get_key(right))
            .then_with(|| (&left.id, left.get_key()).cmp(&(&right.id, right.get_key())))
    });
}

/// Sorts `candidates`, bounds their number, and records the dropped ones in `truncations`.
pub(super) fn limit_candidates(
    candidates: &mut Vec<Candidate>,
    query: &ScanQuery,
    bound: &DistanceBound,
    truncations: &mut Truncations,
) {
    sort_candidates(candidates);
    let limit = query.get_candidate_limit(bound.get());
    let mut remaining_count = query.parameters.get_max_candidate_count(bound.get_width());
    // Different vectors can have equal codes, so an exhaustive search reads all ties.
    let mut ties = TieLimit::new(if query.is_exhaustive() { usize::MAX } else { bound.get_width() });
    candidates.retain(|row| {
        let reason = match ties.admits((row.estimate, row.error)) {
            false => DropReason::Tie,
            true if remaining_count == 0 => DropReason::Capacity,
            true => {
                remaining_count -= 1;
                return true;
            }
        };
        truncations.insert_row(row.get_key(), (row.estimate, row.error), limit, reason);
        false
    });
}
