//! The layouts of a manifest. Each is a subset of its runs that has every live row once. See `journal/partition-key.md`.

use super::{Manifest, Run};

/// Selects the runs that one read uses. The runs of the root region belong to both layouts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Layout {
    /// Divided by vectors alone. Every namespace has it.
    Global,
    /// Divided by the partition key first.
    Partitioned,
}

impl Layout {
    /// The child of the root region that contains the partitioned layout. No `child_count` reaches this index.
    pub const PARTITIONED_CHILD_INDEX: u16 = u16::MAX;

    /// Returns the only layout that `region` belongs to, or `None` for the root.
    pub fn from_region(region: &[u16]) -> Option<Self> {
        match *region.first()? {
            Self::PARTITIONED_CHILD_INDEX => Some(Self::Partitioned),
            _ => Some(Self::Global),
        }
    }

    /// Returns those of `runs` that belong to this layout.
    pub fn filter_runs<'a, R: 'a>(
        self,
        runs: impl IntoIterator<Item = &'a Run<R>>,
    ) -> impl Iterator<Item = &'a Run<R>> {
        runs.into_iter().filter(move |run| Self::from_region(&run.region).is_none_or(|layout| layout == self))
    }

    /// Returns the number of live rows in those of `runs` that belong to this layout.
    pub fn count_live_rows<'a, R: 'a>(self, runs: impl IntoIterator<Item = &'a Run<R>>) -> u64 {
        self.filter_runs(runs).map(Run::get_live_count).sum()
    }
}

impl<R> Manifest<R> {
    /// Returns whether any run belongs to [`Layout::Partitioned`] alone.
    pub(crate) fn has_partitioned_runs(&self) -> bool {
        self.runs.iter().any(|run| Layout::from_region(&run.region) == Some(Layout::Partitioned))
    }
}
