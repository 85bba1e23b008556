//! The frames of runs and log objects. Whatever decodes is also searched and filtered.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use futures::executor::block_on;
use pagevec_index::*;
use parking_lot::Mutex;

use crate::artifact::{ARTIFACTS, AlteredArtifact, Artifact};
use crate::{Input, Target};

pub const PAGES: Target = Target { name: "pages", list_seeds, check_input };
const MAX_SEED_BYTES: u64 = 100_000;

/// What a selector stands for: of each artifact, the first record and up to ten pages of each other kind.
static FRAMES: LazyLock<Vec<(&Artifact, Extent)>> = LazyLock::new(|| {
    let mut frames = Vec::new();
    for artifact in ARTIFACTS.iter() {
        let mut counts = BTreeMap::new();
        for (&extent, &kind) in artifact.frames.iter().filter(|(extent, _)| extent.length <= MAX_SEED_BYTES) {
            let count = counts.entry(kind).and_modify(|count| *count += 1).or_insert(1);
            if *count <= if kind <= 2 { 1 } else { 10 } {
                frames.push((artifact, extent));
            }
        }
    }
    frames
});

fn list_seeds() -> Vec<Input> {
    let create_seed = |(selector, (artifact, frame)): (_, &(&Artifact, _))| Input {
        selector,
        payload: artifact.get_payload(frame),
    };
    (0..).zip(FRAMES.iter()).map(create_seed).collect()
}

fn check_input(input: &Input) -> bool {
    let (original, frame) = FRAMES[usize::from(input.selector) % FRAMES.len()];
    query_artifact(AlteredArtifact { original, frame, payload: &input.payload }).is_ok()
}

/// One call to the owner of segments, and its reply.
pub type ScanCall = (Arc<ScanQuery>, Vec<SegmentTask>, ScanReply);

/// Does with an artifact what query nodes and indexers do. Returns the calls of its searches.
pub fn query_artifact(artifact: AlteredArtifact) -> Result<Vec<ScanCall>, FormatError> {
    let original = artifact.original;
    let mut backend = Backend { artifact, segments: Vec::new(), calls: Mutex::default() };
    let (mut log, mut runs) = (LogView::default(), Vec::new());
    match original.is_log {
        true => log.push(backend.open_log()?),
        false => runs.push((backend.open_run()?, &[][..])),
    }
    let view = Arc::new(IndexView::new(Metric::Cosine, original.dimension, runs).with_max_exact_bytes(0));
    let any_filter = Some(Filter::Or(original.filters.clone()));
    // An error of one request must not hide a panic in the next.
    let mut outcome = backend.select_rows();
    for (strategy, filter) in [
        (Strategy::LookAhead, None),
        (Strategy::LookAhead, any_filter),
        (Strategy::Beam, None),
        (Strategy::Exhaustive, None),
    ] {
        let vector = vec![1.0; original.dimension];
        let request = SearchRequest {
            vector,
            filter,
            strategy,
            top_k: 3,
            include_attributes: true,
            ..Default::default()
        };
        let output = block_on(Search::new(view.clone(), request, DEFAULT_EFFORT).run(&log, &backend));
        outcome = outcome.and(output.map(drop));
    }
    outcome.map(|()| backend.calls.into_inner())
}

struct Backend<'a> {
    artifact: AlteredArtifact<'a>,
    segments: Vec<Arc<Segment>>,
    calls: Mutex<Vec<ScanCall>>,
}

impl Backend<'_> {
    fn decode_records(&self, extent: &Extent) -> Result<(), FormatError> {
        decode_rows(extent, &self.artifact.read_range(extent), self.artifact.original.dimension).map(drop)
    }

    fn open_log(&mut self) -> Result<Arc<LogIndex>, FormatError> {
        let (extent, bytes) = self.artifact.read_page(&self.artifact.original.root);
        let log = LogIndex::decode(&extent, bytes)?;
        std::hint::black_box((log.get_memory_bytes(), log.get_encoded_length()));
        // An index section of another length has moved the records, so their error would end most checks here.
        for range in log.split_records(1_000).iter().filter(|range| range.contains(&self.artifact.frame)) {
            self.decode_records(range)?;
        }
        self.segments.push(log.get_segment().clone());
        Ok(log.into())
    }

    fn open_run(&mut self) -> Result<Arc<RunTop>, FormatError> {
        let artifact = &self.artifact;
        let (extent, bytes) = artifact.read_page(&artifact.original.root);
        let mut top = RunTop::decode(&extent, bytes)?;
        if let Some(info) = top.get_basis_info() {
            top.set_basis(info.decode_basis(artifact.read_range(&info.page))?.into())?;
        }
        for range in [top.list_record_parts(), top.list_row_extents()].concat() {
            if range.contains(&artifact.frame) {
                self.decode_records(&artifact.frame)?;
            }
        }
        let shard = KeyShard { bit_count: 0, index: 0 };
        for filter in &artifact.original.filters {
            SegmentPruner::new(Some(filter), &Default::default()).list_segments(&top).for_each(drop);
            let field = filter.list_attribute_names().first().copied().unwrap_or(ID_FIELD);
            if let Some(page) = top.get_key_page(field, shard) {
                page.decode_entries(&artifact.read_range(&page.extent), shard)?;
            }
        }
        for (info, width) in top.get_segments().iter().zip(CodeWidth::ALL.into_iter().rev().cycle()) {
            let (extent, bytes) = artifact.read_page(&info.page);
            self.segments.push(Segment::decode_with_width(&extent, bytes, width)?.into());
        }
        Ok(top.into())
    }

    fn load_segment(&self, index: usize, operation: &impl PageLister) -> Result<SegmentData, FormatError> {
        let mut data = SegmentData::new(self.segments[index].clone());
        data.load_pages(operation, |extent| Ok(self.artifact.read_range(extent))).map(|()| data)
    }

    fn select_rows(&self) -> Result<(), FormatError> {
        let modes =
            [SelectMode::Positions, SelectMode::Count, SelectMode::FirstById { limit: 5, descending: true }];
        let filters = self.artifact.original.filters.iter().cloned().map(Some);
        for (filter, mode) in [None].into_iter().chain(filters).zip(modes.into_iter().cycle()) {
            let query = SelectQuery { filter, mode };
            for index in 0..self.segments.len() {
                execute_select(&query, &[self.load_segment(index, &query)?])?;
            }
        }
        Ok(())
    }
}

impl SearchBackend for Backend<'_> {
    type Error = FormatError;

    async fn scan(
        &self,
        query: Arc<ScanQuery>,
        tasks: Vec<SegmentTask>,
    ) -> Result<Vec<ScanReply>, FormatError> {
        let mut inputs = Vec::new();
        for task in &tasks {
            let data = self.load_segment(task.segment_index as usize, &*query)?;
            inputs.push((task.clone(), data));
        }
        let reply = execute_scan(&query, &inputs)?;
        self.calls.lock().push((query, tasks, reply.clone()));
        Ok(vec![reply])
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>, FormatError> {
        Ok(extents.iter().map(|extent| self.artifact.read_range(extent)).collect())
    }
}
