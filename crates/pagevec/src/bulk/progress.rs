//! Progress bars on standard error. They are hidden unless it is a terminal.

use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

pub const BYTES_TEMPLATE: &str = "{msg} {wide_bar} {bytes}/{total_bytes} {bytes_per_sec} ETA {eta}";
pub const PARTS_TEMPLATE: &str = "{msg} {wide_bar} {pos}/{len} parts ETA {eta}";
pub const SPINNER_TEMPLATE: &str = "{msg} {spinner} {elapsed}";

pub fn start_progress_bar(message: &'static str, template: &str, length: u64) -> ProgressBar {
    let style = ProgressStyle::with_template(template).expect("the template is valid");
    let bar = ProgressBar::new(length)
        .with_style(style)
        .with_message(message)
        .with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(200));
    bar
}
