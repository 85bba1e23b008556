//! Tests the patterns of a filter on one group of pages at a time, since the strings of a segment can exceed the memory
//! of its host.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use super::text_pages::TextPage;
use super::{Extent, FormatError, SectionPage, SegmentData};
use crate::Filter;
use crate::rows::{RowMask, TextCondition, TextMatcher};

/// The CPU time for which a slice tests rows.
const SLICE_DURATION: Duration = Duration::from_millis(50);
/// Each slice may have to compile its first pattern again, so it tests rows for at least this multiple of that time.
const COMPILE_TIME_FACTOR: u32 = 4;
/// A slice reads the clock after this many bytes of strings.
const CLOCK_INTERVAL_BYTES: usize = 4 << 10;

/// The result of one pattern in one segment.
#[derive(Clone, Debug)]
pub struct PatternMatches {
    pub(super) condition: Arc<TextCondition>,
    /// Has only matches, and all matches that can change the filter's result.
    pub(super) rows: RowMask,
}

struct PatternTask {
    segment_index: usize,
    candidates: RowMask,
    matches: PatternMatches,
}

/// The work of [`PageStage::Strings`](super::PageStage::Strings). Its host loads the pages of
/// [`Self::list_next_pages`] and passes them to [`Self::match_pages`], until none remain.
pub struct PatternScan {
    segments: Vec<SegmentData>,
    tasks: Vec<PatternTask>,
    /// Each page with the indexes of the `tasks` that need it.
    pending_pages: VecDeque<(Extent, Vec<usize>)>,
}

impl PatternScan {
    /// The size of a group of pages for a host without a limit of its own.
    pub const DEFAULT_GROUP_BYTES: u64 = 4 << 20;

    /// Evaluates the other conditions of `filter`. `segments` must have the pages of the earlier stages.
    pub fn new(filter: &Filter, segments: Vec<SegmentData>) -> Result<Self, FormatError> {
        let mut tasks = Vec::new();
        let mut task_indexes_by_page = BTreeMap::<Extent, Vec<usize>>::new();
        for (segment_index, data) in segments.iter().enumerate() {
            for (condition, candidates) in data.list_pattern_candidates(filter)? {
                data.check_backfill(condition)?;
                for extent in data.segment.list_string_pages(&condition.attribute, &candidates) {
                    task_indexes_by_page.entry(extent).or_default().push(tasks.len());
                }
                let rows = RowMask::from_words(data.segment.get_row_count() as usize, |_| 0);
                let matches = PatternMatches { condition: condition.clone(), rows };
                tasks.push(PatternTask { segment_index, candidates, matches });
            }
        }
        Ok(Self { segments, tasks, pending_pages: task_indexes_by_page.into_iter().collect() })
    }

    /// Returns the size of the pages that remain.
    pub fn count_pending_bytes(&self) -> u64 {
        self.pending_pages.iter().map(|(extent, _)| extent.length).sum()
    }

    /// Returns the next pages, which have at most `max_bytes` unless there is only one, or `None` at the end.
    pub fn list_next_pages(&self, max_bytes: u64) -> Option<Vec<Extent>> {
        let mut extents = self.pending_pages.iter().map(|&(extent, _)| extent);
        let first_extent = extents.next()?;
        let mut byte_count = first_extent.length;
        let further_extents = extents.take_while(|extent| {
            byte_count += extent.length;
            byte_count <= max_bytes
        });
        Some([first_extent].into_iter().chain(further_extents).collect())
    }

    /// Tests the patterns on `pages`, which are the first of [`Self::list_next_pages`], in the same order.
    pub fn match_pages(mut self, pages: &[Arc<SectionPage>]) -> Result<Self, FormatError> {
        self.match_slice(pages, || Duration::ZERO)?;
        Ok(self)
    }

    /// Does a part of [`Self::match_pages`] that is short by `get_cpu_time`. Returns whether it was the last. Until then,
    /// each call needs the same `pages`.
    pub fn match_slice(
        &mut self,
        pages: &[Arc<SectionPage>],
        get_cpu_time: impl Fn() -> Duration,
    ) -> Result<bool, FormatError> {
        let (start_time, mut end_time, mut untimed_bytes) = (get_cpu_time(), None, 0);
        let mut work_by_condition = Vec::<(Arc<TextCondition>, Vec<_>)>::new();
        for (page_index, page) in pages.iter().enumerate() {
            let (extent, ref task_indexes) = self.pending_pages[page_index];
            let Some(TextPage::Strings(strings)) = page.get_text() else {
                return Err(FormatError::new(&extent, "expected a page of strings"));
            };
            for &task_index in task_indexes {
                let (condition, work) =
                    (&self.tasks[task_index].matches.condition, (extent, strings, page_index, task_index));
                match work_by_condition.iter_mut().find(|(known, _)| known == condition) {
                    Some((_, known_work)) => known_work.push(work),
                    None => work_by_condition.push((condition.clone(), vec![work])),
                }
            }
        }
        // An owner holds one compiled pattern per thread, however many subqueries wait.
        for (condition, work) in work_by_condition {
            let matcher = condition.create_temporary_matcher();
            let matcher = matcher.map_err(|error| FormatError::new(&work[0].0, error.to_string()))?;
            let TextMatcher::Pattern(pattern) = &*matcher else { continue };
            let mut matcher = pattern.create_matcher();
            let end_time = *end_time.get_or_insert_with(|| compute_slice_end(start_time, get_cpu_time()));
            let mut should_pause = |row_bytes| {
                untimed_bytes += row_bytes;
                untimed_bytes >= CLOCK_INTERVAL_BYTES && {
                    untimed_bytes = 0;
                    get_cpu_time() >= end_time
                }
            };
            for (_, strings, page_index, task_index) in work {
                let PatternTask { candidates, matches, .. } = &mut self.tasks[task_index];
                if !strings.match_rows(&mut matcher, candidates, &mut matches.rows, &mut should_pause) {
                    return Ok(false);
                }
                self.pending_pages[page_index].1.retain(|&index| index != task_index);
            }
        }
        self.pending_pages.drain(..pages.len());
        Ok(true)
    }

    /// Returns the segments with their [`SegmentData::pattern_matches`].
    pub fn into_segments(mut self) -> Vec<SegmentData> {
        assert!(self.pending_pages.is_empty(), "{} pages are not scanned", self.pending_pages.len());
        for PatternTask { segment_index, matches, .. } in self.tasks {
            self.segments[segment_index].pattern_matches.push(matches);
        }
        self.segments
    }
}

/// Returns the end of a slice that began at `start_time` and had compiled its first pattern at `compiled_time`.
fn compute_slice_end(start_time: Duration, compiled_time: Duration) -> Duration {
    compiled_time + SLICE_DURATION.max(COMPILE_TIME_FACTOR * compiled_time.saturating_sub(start_time))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_slice_spends_most_of_its_time_on_rows_however_long_the_compilation_takes() {
        let start_time = Duration::from_secs(7);
        for compile_time in [0, 10, 60, 240].map(Duration::from_millis) {
            let compiled_time = start_time + compile_time;
            let scan_time = compute_slice_end(start_time, compiled_time).saturating_sub(compiled_time);
            assert!(scan_time >= SLICE_DURATION && scan_time >= 3 * compile_time, "{compile_time:?}");
        }
    }
}
