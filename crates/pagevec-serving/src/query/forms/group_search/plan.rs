//! Finds, without reading a record, the candidates and their groups. Each traversal excludes the groups that have crowded
//! out the others. It uses estimated distances, and ignores the log's patches of groups.

use std::collections::BTreeMap;

use pagevec_error::Result;
use pagevec_index::{GroupCandidates, SearchRequest, Strategy};
use rustc_hash::FxHashMap;

use super::{Group, GroupSearch, PartialSearch};
use crate::query::version_reader::VersionReader;

/// The largest width of one search or estimate.
pub(super) const MAX_ROW_COUNT: usize = 20_000;
/// Estimates and exact distances differ in order, so a plan covers one further row per this many.
const ROWS_PER_SPARE_ROW: usize = 5;

pub(super) struct Planner<'a> {
    search: &'a GroupSearch<'a>,
    min_excess_row_count: usize,
    /// The estimates of the admitted rows of each group that deserves a separate search.
    large_groups: BTreeMap<Group, Vec<f32>>,
    /// The rows of all other groups, up to the estimate `horizon`.
    rows: Vec<(f32, Group)>,
    horizon: f32,
    /// All candidates so far.
    pub candidates: GroupCandidates,
    /// The index of each of their groups.
    pub group_indexes: FxHashMap<Group, usize>,
    pub scanned_code_count: u64,
}

impl<'a> Planner<'a> {
    pub fn new(search: &'a GroupSearch<'a>) -> Self {
        Self {
            search,
            min_excess_row_count: search.reader.service.min_excess_group_row_count,
            large_groups: BTreeMap::new(),
            rows: Vec::new(),
            horizon: f32::MIN,
            candidates: GroupCandidates::default(),
            group_indexes: FxHashMap::default(),
            scanned_code_count: 0,
        }
    }

    /// Adds steps to `candidates` up to `top_k`, or to the first whose rows the traversals may lack.
    pub async fn plan_steps(&mut self, top_k: usize) -> Result<()> {
        while self.candidates.get_planned_width() < top_k {
            let cutoff = self.extend_to_width(self.candidates.get_next_width()).await?;
            if !self.candidates.add_step(cutoff) {
                break;
            }
        }
        Ok(())
    }

    /// Returns a search that, with one of each group that it excludes, is expected to find the `width` nearest rows
    /// that the limit admits.
    pub async fn plan_remainder(&mut self, width: usize) -> Result<PartialSearch> {
        let cutoff = self.extend_to_width(width).await?;
        let row_count = self.rows.iter().filter(|row| row.0 <= cutoff).count();
        let groups = self.large_groups.iter().filter(|(_, distances)| distances[0] <= cutoff);
        Ok(PartialSearch {
            groups: groups.map(|(group, _)| group.clone()).collect(),
            is_outside: true,
            // The least of a group's estimates is too small, so more rows precede the exact cutoff. One row beyond it
            // shows that none is missing.
            top_k: row_count + row_count / 2 + 1,
        })
    }

    /// Extends the horizon beyond the `width` nearest rows that the limit admits, and returns the estimate it has passed.
    async fn extend_to_width(&mut self, width: usize) -> Result<f32> {
        let planned_count = width + width.div_ceil(ROWS_PER_SPARE_ROW);
        let min_large_count = self.search.limit.max_row_count.min(width) + self.min_excess_row_count;
        let mut cutoff = self.find_cutoff(planned_count);
        while cutoff > self.horizon {
            // Narrow while groups are being excluded, and otherwise twice as wide each time.
            self.extend_horizon(MAX_ROW_COUNT.min(2 * (self.rows.len() + min_large_count))).await?;
            cutoff = self.find_cutoff(planned_count);
        }
        Ok(cutoff)
    }

    /// Returns the estimate of row number `row_count` among the known rows that the limit admits.
    fn find_cutoff(&self, row_count: usize) -> f32 {
        let mut rows = Vec::from_iter(&self.rows);
        self.search.page.retain_admitted_rows(&mut rows, |(_, group)| group);
        let large_distances = self.large_groups.values().flatten().copied();
        let mut distances = Vec::from_iter(rows.iter().map(|row| row.0).chain(large_distances));
        distances.sort_by(f32::total_cmp);
        distances.get(row_count - 1).copied().unwrap_or(f32::INFINITY)
    }

    /// Replaces `rows` with the `row_count` nearest ones outside the large groups, and finds further such groups.
    async fn extend_horizon(&mut self, row_count: usize) -> Result<()> {
        let (previous_group_count, previous_row_count) = (self.large_groups.len(), self.rows.len());
        self.rows = self.estimate_rows(row_count).await?;
        self.horizon = self.rows.get(row_count - 1).map_or(f32::INFINITY, |row| row.0);
        let mut distances_by_group = FxHashMap::<_, Vec<f32>>::default();
        self.rows
            .iter()
            .for_each(|(distance, group)| distances_by_group.entry(group).or_default().push(*distance));
        for (group, distances) in distances_by_group {
            let max_row_count = self.search.page.get_group_capacity(group);
            // A patch can have moved rows out of a group without capacity.
            if max_row_count > 0 && distances.len() >= max_row_count + self.min_excess_row_count {
                self.candidates.exclude_group(self.group_indexes[group]);
                self.large_groups.entry(group.clone()).or_insert_with(|| distances[..max_row_count].to_vec());
            }
        }
        self.rows.retain(|(_, group)| !self.large_groups.contains_key(group));
        // That happens at the largest width, and if a patch has moved rows out of an excluded group.
        if self.large_groups.len() == previous_group_count && self.rows.len() <= previous_row_count {
            self.horizon = f32::INFINITY;
        }
        Ok(())
    }

    async fn estimate_rows(&mut self, top_k: usize) -> Result<Vec<(f32, Group)>> {
        let GroupSearch { reader, request, page, limit, .. } = self.search;
        let VersionReader { service, version, state, .. } = reader;
        let request = SearchRequest { strategy: Strategy::LookAhead, recall_target: None, ..request.clone() };
        let partial =
            PartialSearch { groups: self.large_groups.keys().cloned().collect(), is_outside: true, top_k };
        let mut search = self.search.create_search(request, &partial).await?;
        let backend = service.create_backend(version, &search, &state.lookups);
        let mut estimates = search.estimate_nearest_rows(&version.log, &backend).await?;
        self.scanned_code_count += estimates.scanned_code_count;
        let locations = Vec::from_iter(estimates.rows.iter().map(|row| row.location));
        let _guard = state.lookups.lock_stage().await;
        let mut groups = reader.fetch_indexed_groups(limit, locations).await?;
        let mut rows = Vec::new();
        let mut group_indexes = Vec::new();
        estimates.rows.retain(|row| {
            let Some(group) = groups.remove(&(row.location.run_id, row.location.position)) else {
                return false;
            };
            let add_group = |group: &Group| self.candidates.add_group(page.get_group_capacity(group));
            group_indexes.push(*self.group_indexes.entry(group.clone()).or_insert_with_key(add_group));
            if row.is_live() && rows.len() < top_k {
                rows.push((row.squared_distance, group));
            }
            true
        });
        let previous_bytes = self.candidates.get_memory_bytes();
        self.candidates.add_estimates(estimates, group_indexes);
        state.lookups.quota.charge_bytes(self.candidates.get_memory_bytes() - previous_bytes)?;
        Ok(rows)
    }
}
