//! Where the router runs, and what it sends, in an index of many runs.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::FutureExt;
use pagevec_index::build::LayoutOptions;
use pagevec_index::{
    Attributes, EffortBoost, Extent, FormatError, MemoryIndex, RowBatch, RunOptions, ScanQuery, ScanReply,
    SearchBackend, SearchParameters, SegmentTask, Value,
};

use super::model::draw_uniform;
use super::*;

const DIMENSION: usize = 12;

/// Returns `run_count` runs of `row_count` rows each. Neighboring runs overlap, so the nearest rows are in many of them.
fn create_index(run_count: u64, row_count: u64) -> MemoryIndex {
    let mut index = MemoryIndex::new(Metric::EuclideanSquared, DIMENSION);
    let layout = LayoutOptions { copy_count: 0, ..Default::default() };
    let options = RunOptions { layout, ..Default::default() };
    for run in 0..run_count {
        let (mut rows, center) = (RowBatch::new(DIMENSION), draw_uniform(run, 1, DIMENSION, 0.0, 0.3));
        for id in row_count * run..row_count * (run + 1) {
            let offsets = draw_uniform(1 << 32 | id, 1, DIMENSION, 0.0, 1.0);
            let vector = Vec::from_iter(center.iter().zip(offsets).map(|(center, offset)| center + offset));
            let mut attributes = Attributes::default();
            attributes.insert("residue", Value::from((id % 10) as i64));
            rows.push(id.into(), &vector, attributes);
        }
        index.stage_run(&rows, &[run as u16], &options).unwrap();
    }
    index.publish_runs();
    index
}

/// Records the calls of a traversal. Those after the first `max_scan_reply_count` scans get no reply.
struct RecordingBackend<'a> {
    index: &'a MemoryIndex,
    calls: Mutex<Vec<&'static str>>,
    last_tasks: Mutex<Vec<SegmentTask>>,
    max_scan_reply_count: usize,
}

impl<'a> RecordingBackend<'a> {
    fn new(index: &'a MemoryIndex, max_scan_reply_count: usize) -> Self {
        Self { index, calls: Mutex::default(), last_tasks: Mutex::default(), max_scan_reply_count }
    }
}

impl SearchBackend for RecordingBackend<'_> {
    type Error = FormatError;

    async fn scan(
        &self,
        query: Arc<ScanQuery>,
        tasks: Vec<SegmentTask>,
    ) -> Result<Vec<ScanReply>, FormatError> {
        self.calls.lock().unwrap().push("scan");
        self.last_tasks.lock().unwrap().clone_from(&tasks);
        if self.calls.lock().unwrap().iter().filter(|&&call| call == "scan").count()
            > self.max_scan_reply_count
        {
            std::future::pending().await
        }
        self.index.scan(query, tasks).await
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>, FormatError> {
        self.index.read(extents).await
    }

    async fn compute<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        self.calls.lock().unwrap().push("compute");
        work()
    }
}

fn list_calls(index: &MemoryIndex, filter: Option<Filter>, max_scan_reply_count: usize) -> String {
    let backend = RecordingBackend::new(index, max_scan_reply_count);
    let request = SearchRequest { filter, ..create_request(&[0.5; DIMENSION], 20) };
    let mut search = Search::new(index.get_view().clone(), request, DEFAULT_EFFORT);
    search.traverse_runs(index.get_log(), &backend).now_or_never().transpose().unwrap();
    backend.calls.into_inner().unwrap().join(" ")
}

#[test]
fn a_large_index_is_routed_on_compute_threads_also_during_the_entry_task() {
    let (small_index, large_index) = (create_index(300, 48), create_index(1_100, 48));
    assert_eq!(list_calls(&small_index, None, usize::MAX), "scan scan");
    assert_eq!(list_calls(&large_index, None, 0), "compute scan compute");
    assert_eq!(list_calls(&large_index, None, usize::MAX), "compute scan compute compute scan");
    let filter = Filter::compare("residue", Operator::Lt, 9);
    assert_eq!(list_calls(&large_index, Some(filter), usize::MAX), "compute scan compute scan compute");
}

/// The entry segment has few of the nearest rows, so its bound holds many matches, and as many excluded rows for each.
#[test]
fn an_independent_filter_adds_no_stage_if_the_bound_of_the_entry_is_loose() {
    let index = create_index(200, 400);
    // A first stage that visits few of the runs leaves neighbors for a further one.
    let count_stages = |query: &[f32]| {
        let filter = Some(Filter::compare("residue", Operator::Lt, 5));
        let request = SearchRequest { filter, ..create_request(query, 10) };
        let mut parameters = SearchParameters::new(&request, DEFAULT_EFFORT);
        parameters.min_group_density *= 64.0;
        let mut search = Search::with_parameters(index.get_view().clone(), request, parameters);
        block_on(search.traverse_runs(index.get_log(), &index)).unwrap().unwrap().work.scan_stages
    };
    let stage_counts =
        Vec::from_iter(draw_uniform(u64::MAX, 40, DIMENSION, 0.0, 1.0).chunks(DIMENSION).map(count_stages));
    assert!(stage_counts.iter().filter(|&&count| count > 2).count() <= 2, "{stage_counts:?}");
}

#[test]
fn followers_above_the_limit_get_the_tasks_of_a_quarter_of_the_extra_effort() {
    let index = create_index(30, 400);
    for query in draw_uniform(u64::MAX, 10, DIMENSION, 0.0, 1.0).chunks(DIMENSION) {
        let format_followers = |max_extra_effort, max_boosted_task_count| {
            let (request, backend) = (create_request(query, 10), RecordingBackend::new(&index, usize::MAX));
            let parameters = SearchParameters {
                boost: EffortBoost { alignment_threshold: 2.0, max_extra_effort },
                max_boosted_task_count,
                max_correction_effort: 0.0,
                ..SearchParameters::new(&request, 0)
            };
            let mut search = Search::with_parameters(index.get_view().clone(), request, parameters);
            block_on(search.traverse_runs(index.get_log(), &backend)).unwrap();
            format!("{:?}", backend.last_tasks.into_inner().unwrap())
        };
        assert_eq!(format_followers(12, 0), format_followers(3, usize::MAX));
        assert_ne!(format_followers(12, 0), format_followers(12, usize::MAX));
    }
}
