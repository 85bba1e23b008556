//! The layouts of a manifest. Each is a subset of its runs that has every live row once. See `journal/partition-key.md`.

use super::{Manifest, Run};

/// Selects the runs that one read uses. The runs of the root region belong to both layouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Layout {
    /// Divided by vectors alone. Every namespace has it.
    Global,
    /// Divided by the partition key first. It lacks the rows of each run that [`Run::is_unconverted`].
    Partitioned,
}

impl Layout {
    /// Both layouts.
    pub const ALL: [Self; 2] = [Self::Global, Self::Partitioned];
    /// The child of the root region that contains the partitioned layout. No `child_count` reaches this index.
    pub const PARTITIONED_CHILD_INDEX: u16 = u16::MAX;

    /// Returns the only layout that `region` belongs to, or `None` for the root.
    pub fn from_region(region: &[u16]) -> Option<Self> {
        match *region.first()? {
            Self::PARTITIONED_CHILD_INDEX => Some(Self::Partitioned),
            _ => Some(Self::Global),
        }
    }

    /// Returns whether the runs of `region` belong to this layout.
    pub fn contains_region(self, region: &[u16]) -> bool {
        Self::from_region(region).is_none_or(|layout| layout == self)
    }

    /// Returns those of `runs` that belong to this layout.
    pub fn filter_runs<'a, R: 'a>(
        self,
        runs: impl IntoIterator<Item = &'a Run<R>>,
    ) -> impl Iterator<Item = &'a Run<R>> {
        runs.into_iter().filter(move |run| self.contains_region(&run.region))
    }

    /// Returns the number of live rows in those of `runs` that belong to this layout.
    pub fn count_live_rows<'a, R: 'a>(self, runs: impl IntoIterator<Item = &'a Run<R>>) -> u64 {
        self.filter_runs(runs).map(Run::get_live_count).sum()
    }
}

impl<R> Run<R> {
    /// Returns whether [`Layout::Partitioned`] lacks the rows of this run. Without a partition key, that is true of
    /// every run below the root.
    pub fn is_unconverted(&self) -> bool {
        Layout::from_region(&self.region) == Some(Layout::Global) && !self.has_partitioned_copy
    }
}

impl<R> Manifest<R> {
    /// Returns the number of live rows that [`Layout::Partitioned`] lacks.
    pub fn count_unconverted_rows(&self) -> u64 {
        self.runs.iter().filter(|run| run.is_unconverted()).map(Run::get_live_count).sum()
    }

    /// Returns whether [`Layout::Partitioned`] has every live row.
    pub fn is_partitioned_layout_complete(&self) -> bool {
        self.count_unconverted_rows() == 0
    }
}
