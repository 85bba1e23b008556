//! The stored form of runs and log objects, and their decoded form in memory. See `docs/internals/format.md`.

mod basis;
mod column_reader;
mod duplicate_detector;
mod frame;
mod key_pages;
mod locations;
mod log;
mod log_blocks;
mod log_level;
mod log_patches;
mod log_view;
mod overlay;
mod overlay_writer;
mod page_batches;
mod page_lister;
mod paged_ids;
mod pattern_scan;
mod quantized_rows;
mod record;
mod run_writer;
mod section;
mod section_writer;
mod segment;
mod segment_data;
mod segment_writer;
#[cfg(test)]
mod tests;
mod text_pages;
mod text_reader;
mod top;
mod upgrade;

pub use basis::{BasisId, BasisInfo};
pub(crate) use column_reader::ColumnReader;
pub use duplicate_detector::DuplicateDetector;
#[cfg(feature = "test-support")]
pub use frame::seal_frame;
pub use frame::{Extent, FORMAT_VERSION, FormatError, measure_complete_frames};
pub(crate) use frame::{FrameKind, decode_pages};
pub use key_pages::{KeyPageOptions, SortedKeyPage};
pub(crate) use locations::{Addresses, RecordSpace};
pub use log::{LogEdits, LogIndex, write_log};
pub use log_patches::LogPatches;
pub use log_view::{LogEntry, LogView};
pub(crate) use overlay::decode_value;
pub use overlay::{AttributeChange, OverlayPage};
pub use overlay_writer::OverlayWriter;
pub use page_batches::{LoadedPages, PageBatches, PageHost, PageMemory};
pub use page_lister::{PageLister, PageStage};
pub(crate) use paged_ids::IdLimit;
pub use pagevec_vector::{Basis, CodeWidth};
pub use pattern_scan::{PatternMatches, PatternScan};
pub(crate) use quantized_rows::QuantizedRows;
pub(crate) use record::read_records;
pub use record::{decode_primary_rows, decode_rows, verify_checksums, verify_records};
pub use run_writer::{RunInfo, RunOptions, RunParts, stream_run, write_run};
pub use section::SectionPage;
pub(crate) use section::{PageList, SectionDirectory, SectionKind};
pub use segment::Segment;
pub use segment_data::SegmentData;
pub use top::{RunTop, SegmentInfo};

/// Returns whether `offsets` start at zero, never decrease and end at `end`.
pub(crate) fn are_valid_offsets(offsets: &[u32], end: usize) -> bool {
    offsets.first() == Some(&0)
        && offsets.is_sorted()
        && offsets.last().is_some_and(|&last| last as usize == end)
}

/// Returns entry `index` of a list of ranges that is stored as offsets.
#[inline]
pub(crate) fn get_offset_range(offsets: &[u32], index: usize) -> std::ops::Range<usize> {
    offsets[index] as usize..offsets[index + 1] as usize
}
