//! Shows the progress of a committed import: as a bar on a terminal, and otherwise as one line per 10%.

use indicatif::ProgressBar;
use pagevec_node::BuildProgress;

use crate::bulk::progress::{SPINNER_TEMPLATE, start_progress_bar};
use crate::output::eprint_line;

const ROWS_TEMPLATE: &str = "{msg} {wide_bar} {human_pos}/{human_len} rows {elapsed}";

pub struct BuildDisplay {
    bar: ProgressBar,
    /// The phase that is shown, and its completed tenths.
    shown_state: Option<(&'static str, u64)>,
}

impl BuildDisplay {
    pub fn start_display() -> Self {
        Self { bar: start_progress_bar("checking ids", SPINNER_TEMPLATE, 0), shown_state: None }
    }

    pub fn show_progress(&mut self, progress: BuildProgress) {
        let BuildProgress { row_count, partitioned_row_count, built_row_count } = progress;
        let (phase, done_count) = if partitioned_row_count < row_count {
            ("partitioning", partitioned_row_count)
        } else if built_row_count < row_count {
            ("building", built_row_count)
        } else {
            ("publishing", row_count)
        };
        if self.shown_state.is_none_or(|(shown_phase, _)| shown_phase != phase) {
            self.bar.finish_and_clear();
            self.bar = start_progress_bar(phase, ROWS_TEMPLATE, row_count);
        }
        self.bar.set_position(done_count);
        let state = (phase, 10 * done_count / row_count.max(1));
        if self.shown_state.replace(state) != Some(state) && self.bar.is_hidden() {
            eprint_line!("{phase}: {done_count} of {row_count} rows");
        }
    }
}
