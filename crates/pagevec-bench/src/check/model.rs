//! The contents of the namespace at every version, reconstructed from the writes.
//!
//! An acknowledged write takes effect at the version that it reports. A write with an unknown outcome
//! may take effect at any version, or never. The writer never touches its ids again, so each
//! observation of those ids shows whether the write had been applied.
//!
//! The steps of a deletion by filter report only counts. Its rows may be returned until the version of its last step.

use anyhow::Result;
use rustc_hash::FxHashMap;

use crate::dataset::Dataset;
use crate::filter::RowFilter;
use crate::history::{History, Write};

/// The rows that an id may have at one version.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RowState {
    /// The source row after all acknowledged writes; `None` if the id is absent.
    pub source_row: Option<u64>,
    /// The index of a write with an unknown outcome, and the id's source row if it was applied.
    pub alternative: Option<(usize, Option<u64>)>,
}

/// The state of every id at every version.
pub struct Model<'a> {
    dataset: &'a Dataset,
    initial_row_count: u64,
    /// The version of the last step of each deletion, and its filter.
    filter_deletions: Vec<(u64, RowFilter)>,
    /// The version and the row count of each step of those deletions.
    deleted_row_counts: Vec<(u64, u64)>,
    /// (version, source row) in version order.
    changes_by_id: FxHashMap<u64, Vec<(u64, Option<u64>)>>,
    alternatives_by_id: FxHashMap<u64, (usize, Option<u64>)>,
    /// The id of each source row from `initial_row_count` on.
    written_ids: Vec<Option<u64>>,
    /// (version, row count from that version on without `deleted_row_counts`, highest source row so far plus one) in version order.
    totals: Vec<(u64, u64, u64)>,
    /// The writes with an unknown outcome.
    pub unknown_writes: Vec<&'a Write>,
}

impl<'a> Model<'a> {
    /// Builds the model. `resolve(i)` may give a commit version to the i-th write with an unknown
    /// outcome, which then counts as acknowledged.
    pub fn new(
        histories: &'a [History],
        dataset: &'a Dataset,
        resolve: impl Fn(usize) -> Option<u64>,
    ) -> Result<Self> {
        let initial_row_count = dataset.get_initial_row_count();
        let last_steps = histories.iter().filter_map(|history| history.filter_deletes.last());
        let mut model = Self {
            dataset,
            initial_row_count,
            filter_deletions: last_steps
                .map(|step| Ok((step.result.clone()?.0, RowFilter::parse(&step.request)?)))
                .collect::<Result<_>>()?,
            deleted_row_counts: histories
                .iter()
                .flat_map(|history| &history.filter_deletes)
                .flat_map(|step| step.result.clone())
                .collect(),
            changes_by_id: FxHashMap::default(),
            alternatives_by_id: FxHashMap::default(),
            written_ids: Vec::new(),
            totals: vec![(0, initial_row_count, initial_row_count)],
            unknown_writes: Vec::new(),
        };
        let mut committed_writes = Vec::new();
        for write in histories.iter().flat_map(|history| &history.writes) {
            match &write.result {
                Ok((version, ())) => committed_writes.push((*version, write)),
                Err(failure) if failure.is_definite() => {}
                Err(_) => {
                    let index = model.unknown_writes.len();
                    model.unknown_writes.push(write);
                    match resolve(index) {
                        Some(version) => committed_writes.push((version, write)),
                        None => model.alternatives_by_id.extend(
                            write.request.iter().map(|change| (change.id, (index, change.source_row))),
                        ),
                    }
                }
            }
        }
        committed_writes.sort_by_key(|(version, _)| *version);
        for (version, write) in committed_writes {
            model.apply_write(version, write);
        }
        Ok(model)
    }

    fn apply_write(&mut self, version: u64, write: &Write) {
        let (_, mut row_count, mut source_row_count) = self.totals[self.totals.len() - 1];
        for change in &write.request {
            row_count -= u64::from(self.get_state(change.id, version).source_row.is_some());
            self.changes_by_id.entry(change.id).or_default().push((version, change.source_row));
            if let Some(source_row) = change.source_row {
                row_count += 1;
                source_row_count = source_row_count.max(source_row + 1);
                self.written_ids.resize((source_row_count - self.initial_row_count) as usize, None);
                self.written_ids[(source_row - self.initial_row_count) as usize] = Some(change.id);
            }
        }
        self.totals.push((version, row_count, source_row_count));
    }

    /// Returns the state of `id` at `version`.
    pub fn get_state(&self, id: u64, version: u64) -> RowState {
        let changes = self.changes_by_id.get(&id).map_or(&[][..], Vec::as_slice);
        let last_change = changes.iter().rev().find(|(change_version, _)| *change_version <= version);
        let initial_change = (0, (id < self.initial_row_count).then_some(id));
        let (change_version, source_row) = last_change.copied().unwrap_or(initial_change);
        let is_deleted = |source_row| {
            self.filter_deletions.iter().any(|(deletion_version, filter)| {
                (change_version + 1..=version).contains(deletion_version)
                    && filter.matches(id, &self.dataset.get_attributes(source_row))
            })
        };
        RowState {
            source_row: source_row.filter(|&source_row| !is_deleted(source_row)),
            alternative: self.alternatives_by_id.get(&id).copied(),
        }
    }

    /// Returns whether any write names `id`.
    pub fn is_written(&self, id: u64) -> bool {
        self.changes_by_id.contains_key(&id) || self.alternatives_by_id.contains_key(&id)
    }

    /// Returns the id and the source row of each row that an acknowledged write has added, replaced or deleted.
    pub fn list_changed_rows(&self) -> impl Iterator<Item = (u64, u64)> {
        self.changes_by_id.iter().flat_map(|(&id, changes)| {
            let source_rows = changes.iter().filter_map(|&(_, source_row)| source_row);
            source_rows.chain((id < self.initial_row_count).then_some(id)).map(move |row| (id, row))
        })
    }

    /// Returns the id under which `source_row` is live at `version`.
    pub fn get_live_id(&self, source_row: u64, version: u64) -> Option<u64> {
        let id = match source_row.checked_sub(self.initial_row_count) {
            None => source_row,
            Some(offset) => (*self.written_ids.get(offset as usize)?)?,
        };
        (self.get_state(id, version).source_row == Some(source_row)).then_some(id)
    }

    /// Returns the row count at `version`, and a bound above all source rows that are live then.
    pub fn get_totals(&self, version: u64) -> (u64, u64) {
        let (_, row_count, source_row_count) =
            self.totals[self.totals.partition_point(|total| total.0 <= version) - 1];
        let steps = self.deleted_row_counts.iter().filter(|(step_version, _)| *step_version <= version);
        (
            steps.fold(row_count, |count, (_, deleted_count)| count.saturating_sub(*deleted_count)),
            source_row_count,
        )
    }
}
