//! Measures the search on more rows than a disk has room for, for `docs/scale.md`.
//!
//! `build` stores only the top layers and the segments, 240 bytes per row. `measure` loads them and prints one
//! table row per line of standard input. A line holds `effort` and fields of `SearchParameters` as `name=value`.
//! `route` measures the top layers of far more runs, by repeating those that `build` stored.
//!
//! ```text
//! cargo run --release --example scale_study -- build /tmp/study --row-count 10000000
//! printf 'effort=12\neffort=14\n' | cargo run --release --example scale_study -- measure /tmp/study
//! ```

mod build;
mod dataset;
mod fleet;
mod measure;
mod route;
#[path = "../support/mod.rs"]
mod support;

use std::path::{Path, PathBuf};

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use pagevec_index::Extent;
use serde::{Deserialize, Serialize};

const TOP_K: usize = 10;
const RUN_FILE_PREFIX: &str = "run-";
const QUERY_FILE_PREFIX: &str = "queries-";

#[derive(Parser)]
enum Command {
    Build(build::Arguments),
    Measure(measure::Arguments),
    Route(route::Arguments),
}

/// The file of one run.
#[derive(Serialize, Deserialize)]
struct Pages {
    top: (Extent, Bytes),
    segments: Vec<(Extent, Bytes)>,
}

/// Returns the files of `directory` that are named by `prefix` and consecutive indexes from 0.
fn list_files(directory: &Path, prefix: &str) -> Vec<PathBuf> {
    (0..).map(|index| directory.join(format!("{prefix}{index}"))).take_while(|path| path.exists()).collect()
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Build(arguments) => build::build_directory(&arguments),
        Command::Measure(arguments) => measure::measure_variants(&arguments),
        Command::Route(arguments) => route::measure_routing(&arguments),
    }
}
