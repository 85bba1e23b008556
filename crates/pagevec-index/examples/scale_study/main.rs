//! Measures the search on more rows than a disk has room for, for `docs/scale.md`.
//!
//! `build` stores only the top layers and the segments, 240 bytes per row. `measure` loads them and prints one
//! table row per line of standard input. A line holds `effort` and fields of `SearchParameters` and of `Variant` as
//! `name=value`. The ground truth of a filter is computed at its first use, and stored in the directory.
//! `route` measures the top layers of far more runs, by giving those that `build` stored the centroids of smaller regions.
//! `coordinator` measures the whole work of the coordinator on a model of billions of rows.
//!
//! ```text
//! cargo run --release --example scale_study -- build /tmp/study --row-count 10000000
//! printf 'effort=14\nfilter=Matter selectivity=0.001\n' | cargo run --release --example scale_study -- measure /tmp/study
//! ```

mod attributes;
mod build;
mod coordinator;
mod dataset;
mod filters;
mod fleet;
mod measure;
mod regions;
mod route;
#[path = "../support/mod.rs"]
mod support;

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use clap::Parser;
use pagevec_index::{Basis, Extent, GraphNode, RunTop, update_run_graph};
use serde::{Deserialize, Serialize};

const TOP_K: usize = 10;
const BASIS_FILE_NAME: &str = "basis";
const RUN_FILE_PREFIX: &str = "run-";
const QUERY_FILE_PREFIX: &str = "queries-";

#[derive(Parser)]
enum Command {
    Build(build::Arguments),
    Measure(measure::Arguments),
    Route(route::Arguments),
    Coordinator(coordinator::Arguments),
}

/// The file of one run.
#[derive(Serialize, Deserialize)]
struct Pages {
    top: (Extent, Bytes),
    segments: Vec<SegmentPages>,
}

#[derive(Serialize, Deserialize)]
struct SegmentPages {
    segment: (Extent, Bytes),
    large_columns: Vec<(Extent, Bytes)>,
}

/// Returns the files of `directory` that are named by `prefix` and consecutive indexes from 0.
fn list_files(directory: &Path, prefix: &str) -> Vec<PathBuf> {
    (0..).map(|index| directory.join(format!("{prefix}{index}"))).take_while(|path| path.exists()).collect()
}

/// Returns the basis that the runs of `directory` share, if they have one.
fn read_basis(directory: &Path) -> Result<Option<Arc<Basis>>> {
    let path = directory.join(BASIS_FILE_NAME);
    path.exists().then(|| Ok(postcard::from_bytes(&std::fs::read(path)?)?)).transpose()
}

fn decode_top((page, bytes): &(Extent, Bytes), basis: &Option<Arc<Basis>>) -> Result<Arc<RunTop>> {
    let mut top = RunTop::decode(page, bytes.clone())?;
    basis.iter().try_for_each(|basis| top.set_basis(basis.clone()))?;
    Ok(Arc::new(top))
}

fn update_graph(graph: &[GraphNode], tops: &[Arc<RunTop>]) -> Arc<Vec<GraphNode>> {
    update_run_graph(graph, &tops.iter().map(Arc::as_ref).collect::<Vec<_>>()).into()
}

fn main() -> Result<()> {
    match Command::parse() {
        Command::Build(arguments) => build::build_directory(&arguments),
        Command::Measure(arguments) => measure::measure_variants(&arguments),
        Command::Coordinator(arguments) => coordinator::measure_coordinator(&arguments),
        Command::Route(arguments) => route::measure_routing(&arguments),
    }
}
