//! The owner's side of a search: runs tasks on segments.

use super::protocol::{TaskReply, Work};
use super::segment_scan::{Scanners, SegmentScan};
use super::segment_walk::SegmentWalk;
use super::{ScanQuery, ScanReply, SegmentTask};
use crate::{FormatError, SegmentData};

/// Runs each task on its segment. The result of a task does not depend on the other tasks.
pub fn execute_scan(
    query: &ScanQuery,
    tasks: &[(SegmentTask, SegmentData)],
) -> Result<ScanReply, FormatError> {
    let mut scanners = Scanners::new(query);
    let execute = |(task, data): &(SegmentTask, SegmentData)| {
        let mut reply =
            TaskReply { run_index: task.run_index, segment_index: task.segment_index, ..Default::default() };
        let mut scan = SegmentScan::new(query, data, query.bound.clone(), &mut scanners)?;
        match &task.work {
            _ if scan.matches_nothing() => {}
            Work::ScanAll => scan.scan_all_blocks(),
            Work::Walk { votes, score_offset, group_count, is_forced } => {
                reply.votes = SegmentWalk::new(&mut scan, votes, *group_count).run(*score_offset, *is_forced)
            }
            Work::Enter => SegmentWalk::new(&mut scan, &[], 0).enter(),
            Work::Estimate(positions) => scan.scan_positions(positions)?,
            Work::Confirm(positions) => reply.confirmed_positions = scan.confirm_positions(positions)?,
        }
        reply.scanned_code_count = scan.scanned_code_count;
        reply.matching_row_count = scan.matching_row_count;
        reply.deleted_count = scan.count_deleted_rows();
        reply.candidates = scan.collect_candidates();
        reply.truncations = scan.truncations;
        Ok(reply)
    };
    Ok(ScanReply { tasks: tasks.iter().map(execute).collect::<Result<_, _>>()? })
}
