use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock, Mutex};

use bytes::Bytes;
use futures::executor::block_on;
use proptest::prelude::*;

use super::frame::{FrameKind, HEADER_BYTES, decode_page, encode_page, seal_frame};
use super::*;
use crate::build::LayoutOptions;
use crate::{Strategy, *};

const DIMENSION: usize = 6;
const RUN_ID: u128 = 7 << 100;

fn create_rows(ids: std::ops::Range<u64>, text_bytes: usize) -> RowBatch {
    let mut rows = RowBatch::new(DIMENSION);
    for id in ids {
        let mut attributes = Attributes::default();
        attributes.insert("parity", Value::from(id as i64 % 2));
        attributes.insert("text", Value::from(format!("{id:0text_bytes$}").as_str()));
        let vector: [f32; DIMENSION] =
            std::array::from_fn(|index| ((id + 1) as f32 * (index as f32 + 1.3)).sin());
        rows.push(format!("row-{id}").as_str().into(), &vector, attributes);
    }
    rows
}

struct StoredRun {
    info: RunInfo,
    parts: BTreeMap<u32, Bytes>,
}

impl StoredRun {
    fn write(rows: &RowBatch, segment_row_count: usize) -> Self {
        let layout = LayoutOptions { segment_row_count, group_row_count: 128, ..Default::default() };
        let parts = Mutex::new(BTreeMap::new());
        let emit =
            |part, bytes: Vec<u8>| assert!(parts.lock().unwrap().insert(part, Bytes::from(bytes)).is_none());
        let info = write_run(
            RUN_ID,
            rows,
            Metric::Cosine,
            &RunOptions { code_bits: 2, layout, ..RunOptions::default() },
            &emit,
        );
        Self { info, parts: parts.into_inner().unwrap() }
    }

    fn get_bytes(&self, extent: &Extent) -> Bytes {
        self.parts[&extent.part].slice(extent.offset as usize..extent.get_end() as usize)
    }

    fn decode_top(&self) -> RunTop {
        RunTop::decode(&self.info.top, self.get_bytes(&self.info.top)).unwrap()
    }
}

fn sort_rows(rows: &RowBatch) -> BTreeMap<&RowId, (&[f32], &Attributes)> {
    (0..rows.len())
        .map(|index| (&rows.ids[index], (rows.get_vector(index), &rows.attributes[index])))
        .collect()
}

#[test]
fn a_run_of_several_parts_round_trips() {
    let rows = create_rows(0..9_000, 4_000);
    let run = StoredRun::write(&rows, 512);
    let top = run.decode_top();
    assert!(top.list_record_parts().len() > 1 && top.get_segments().len() > 1);
    assert!(run.parts.keys().copied().eq(0..=run.info.top.part));
    assert_eq!(run.info.stored_bytes, run.parts.values().map(|part| part.len() as u64).sum::<u64>());
    let mut decoded = RowBatch::new(DIMENSION);
    for part in top.list_record_parts() {
        decoded.append(
            decode_primary_rows(&part, &run.get_bytes(&part), DIMENSION, &Default::default()).unwrap().1,
        );
    }
    assert!(decoded.len() == rows.len() && sort_rows(&decoded) == sort_rows(&rows));
    for info in top.get_segments() {
        let segment = Arc::new(Segment::decode(&info.page, run.get_bytes(&info.page)).unwrap());
        assert!(segment.get_memory_bytes().abs_diff(info.memory_bytes as usize) < 200);
        for row in 0..info.row_count {
            let record = segment.get_record(row as usize);
            let (positions, rows) = decode_rows(&record, &run.get_bytes(&record), DIMENSION).unwrap();
            assert_eq!(
                (positions, &rows.ids[0]),
                (vec![info.first_position + row], &segment.get_resident_ids().unwrap().get(row as usize))
            );
        }
        let filter = Filter::compare("text", Operator::Eq, "absent");
        assert!(SegmentData::new(segment.clone()).resolve_filter(&filter).is_err());
        let page = segment.list_filter_pages(&filter)[0];
        assert_eq!(
            SectionPage::decode(&page, run.get_bytes(&page)).unwrap().get_column().unwrap().get_name(),
            "text"
        );
    }
}

#[test]
fn the_row_extents_of_a_run_with_copies_hold_each_row_once() {
    let rows = create_rows(0..3_000, 12_000);
    let run = StoredRun::write(&rows, 512);
    let top = run.decode_top();
    let decode_extent = |extent: &Extent| decode_rows(extent, &run.get_bytes(extent), DIMENSION).unwrap();
    let (mut positions, mut decoded) = (Vec::new(), RowBatch::new(DIMENSION));
    for (extent_positions, batch) in top.list_row_extents().iter().map(decode_extent) {
        positions.extend(extent_positions);
        decoded.append(batch);
    }
    assert!(top.list_row_extents().len() > 1);
    assert!(positions.into_iter().eq(0..3_000) && sort_rows(&decoded) == sort_rows(&rows));

    let mut query_record_count = 0;
    for (positions, batch) in top.list_record_parts().iter().map(decode_extent) {
        assert!(positions.iter().map(|&position| &decoded.ids[position as usize]).eq(&batch.ids));
        query_record_count += batch.len();
    }
    assert!(query_record_count > rows.len() * 3 / 2);
}

#[test]
fn a_small_run_is_one_part_and_does_not_depend_on_the_thread_count() {
    let rows = create_rows(0..2_000, 4);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let (parallel, serial) = (StoredRun::write(&rows, 512), pool.install(|| StoredRun::write(&rows, 512)));
    assert!(parallel.parts.len() == 1 && parallel.parts == serial.parts);
}

fn create_log(id: u128, rows: &RowBatch, deletes: &[RowId]) -> (Arc<LogIndex>, Bytes) {
    let edits = LogEdits { deletes: deletes.iter().cloned().collect(), ..LogEdits::default() };
    let (bytes, length) = write_log(id, rows, edits, Metric::EuclideanSquared, &[1, 4], &Default::default());
    let (extent, bytes) = (Extent { artifact_id: id, part: 0, offset: 0, length }, Bytes::from(bytes));
    (Arc::new(LogIndex::decode(&extent, bytes.slice(..length as usize)).unwrap()), bytes)
}

#[test]
fn log_objects_round_trip() {
    for row_count in [0, 1, 700] {
        let (rows, deletes) = (create_rows(0..row_count, 100), [RowId::from("gone")]);
        let (index, bytes) = create_log(1, &rows, &deletes);
        let records = index.get_records();
        let decoded =
            decode_rows(&records, &bytes[records.offset as usize..records.get_end() as usize], DIMENSION)
                .unwrap();
        assert!(decoded.0.into_iter().eq(0..row_count as u32) && sort_rows(&decoded.1) == sort_rows(&rows));
        assert_eq!(Vec::from_iter(index.get_deletes().iter()), deletes);
    }
}

#[test]
fn a_logged_digest_supersedes_only_earlier_rows_of_its_id() {
    let create_id = |number: u64| RowId::Text(format!("{number:0100}"));
    let mut view = LogView::default();
    for (entry, (upserted, deleted)) in (0..).zip([(0..50, 0..0), (2..3, 1..4), (3..4, 60..61)]) {
        let rows = RowBatch { ids: upserted.clone().map(create_id).collect(), ..create_rows(upserted, 1) };
        let digests: Vec<_> = deleted.map(|number| create_id(number).to_digest().unwrap()).collect();
        view.push(create_log(entry, &rows, &digests).0);
    }
    let superseded_counts: Vec<_> = view.get_entries().iter().map(|entry| entry.superseded.len()).collect();
    assert_eq!((superseded_counts, view.get_live_row_count()), (vec![3, 0, 0], 49));
    assert_eq!([1, 59, 60].map(|number| view.find_first_entry(&create_id(number))), [Some(0), None, Some(2)]);
}

proptest! {
    #[test]
    fn every_log_view_matches_a_replay(changes in prop::collection::vec((0..40u64, 0..12u64, 0..6u64), 1..30)) {
        let (mut view, mut newest, mut snapshots) = (LogView::default(), BTreeMap::new(), Vec::new());
        let mut first_entries = BTreeMap::new();
        for (entry, (first, upsert_count, delete_count)) in changes.into_iter().enumerate() {
            let rows = create_rows(first..first + upsert_count, 1);
            let deletes = create_rows(first + upsert_count..first + upsert_count + delete_count, 1).ids;
            rows.ids.iter().chain(&deletes).for_each(|id| _ = first_entries.entry(id.clone()).or_insert(entry));
            newest.extend((0..).zip(&rows.ids).map(|(position, id)| (id.clone(), Some((entry, position)))));
            newest.extend(deletes.iter().map(|id| (id.clone(), None)));
            view.push(create_log(entry as u128, &rows, &deletes).0);
            snapshots.push((view.clone(), newest.clone()));
        }
        for (view, newest) in snapshots {
            let changed_ids = view.list_changed_ids([]);
            prop_assert!(changed_ids.list_indexes().map(|index| changed_ids.get_id(index)).eq(newest.keys().cloned()));
            prop_assert!(newest.keys().all(|id| view.masks(id) && view.find_first_entry(id) == Some(first_entries[id])));
            prop_assert!((0..).zip(newest.keys()).all(|(index, id)| changed_ids.find_index(id) == Some(index)));
            prop_assert_eq!(view.get_live_row_count() as usize, newest.values().flatten().count());
            for (entry_index, entry) in view.get_entries().iter().enumerate() {
                for position in 0..entry.index.get_segment().get_row_count() {
                    let is_newest = newest[&entry.index.get_upserted_ids().get(position as usize)] == Some((entry_index, position));
                    prop_assert_eq!(entry.superseded.contains(position), !is_newest);
                }
            }
        }
    }
}

/// A run of one part and one segment.
static SMALL_RUN: LazyLock<StoredRun> = LazyLock::new(|| StoredRun::write(&create_rows(0..150, 200), 4_096));

/// Serves a run whose only part has been replaced.
struct AlteredRun(Bytes);

impl AlteredRun {
    fn get_bytes(&self, extent: &Extent) -> Bytes {
        let length = self.0.len() as u64;
        self.0.slice(extent.offset.min(length) as usize..extent.get_end().min(length) as usize)
    }

    /// Decodes every page and record, by a filtered search for all rows.
    fn search(&self, strategy: Strategy) -> Result<SearchOutput, FormatError> {
        let top = RunTop::decode(&SMALL_RUN.info.top, self.get_bytes(&SMALL_RUN.info.top))?;
        for part in [top.list_record_parts(), top.list_row_extents()].concat() {
            decode_rows(&part, &self.get_bytes(&part), DIMENSION)?;
        }
        let shard = crate::KeyShard { bit_count: 0, index: 0 };
        for page in ["id", "parity", "text"].iter().filter_map(|field| top.get_key_page(field, shard)) {
            page.decode_entries(&self.get_bytes(&page.extent), shard)?;
        }
        let index = Arc::new(
            IndexView::new(Metric::Cosine, DIMENSION, vec![(Arc::new(top), &[])]).with_max_exact_bytes(0),
        );
        let filter = Some(Filter::compare("text", Operator::NotEq, "absent"));
        let request = SearchRequest {
            vector: vec![1.0; DIMENSION],
            filter,
            strategy,
            include_attributes: true,
            ..Default::default()
        };
        block_on(Search::new(index, request, DEFAULT_EFFORT).run(&LogView::default(), self))
    }
}

impl SearchBackend for AlteredRun {
    type Error = FormatError;

    async fn scan(
        &self,
        query: Arc<ScanQuery>,
        tasks: Vec<SegmentTask>,
    ) -> Result<Vec<ScanReply>, FormatError> {
        let page = SMALL_RUN.decode_top().get_segments()[0].page;
        let mut data = SegmentData::new(Arc::new(Segment::decode(&page, self.get_bytes(&page))?));
        data.load_pages(&*query, |extent| Ok(self.get_bytes(extent)))?;
        Ok(vec![execute_scan(
            &query,
            &tasks.into_iter().map(|task| (task, data.clone())).collect::<Vec<_>>(),
        )?])
    }

    async fn read(&self, extents: Vec<Extent>) -> Result<Vec<Bytes>, FormatError> {
        Ok(extents.iter().map(|extent| self.get_bytes(extent)).collect())
    }
}

#[test]
fn a_reader_skips_new_fields_of_a_page_and_of_its_elements() {
    #[derive(Debug, PartialEq, serde::Deserialize)]
    struct Original<T> {
        value: T,
    }
    #[derive(serde::Serialize)]
    struct Extended<T> {
        value: T,
        row_count: u32,
    }
    let page = Extended { value: [Extended { value: 5_u8, row_count: 1 }], row_count: 2 };
    let mut frame = encode_page(FrameKind::Column, &page, 0);
    let extent = Extent { length: frame.len() as u64, ..Extent::default() };
    seal_frame(&extent, &mut frame);
    let expected = Original { value: [Original { value: 5_u8 }] };
    assert_eq!(decode_page(FrameKind::Column, &extent, &frame), Ok(expected));
}

#[test]
fn valid_bytes_from_another_location_are_refused() {
    assert_eq!(AlteredRun(SMALL_RUN.parts[&0].clone()).search(Strategy::LookAhead).unwrap().hits.len(), 10);
    let top = SMALL_RUN.info.top;
    for moved in
        [Extent { artifact_id: RUN_ID + 1, ..top }, Extent { part: 1, ..top }, Extent { offset: 0, ..top }]
    {
        assert!(RunTop::decode(&moved, SMALL_RUN.get_bytes(&top)).unwrap_err().message.contains("checksum"));
    }
    assert!(Segment::decode(&top, SMALL_RUN.get_bytes(&top)).unwrap_err().message.contains("kind"));
    let mut future = SMALL_RUN.get_bytes(&top).to_vec();
    future[HEADER_BYTES - 2] = FORMAT_VERSION + 1;
    seal_frame(&top, &mut future);
    assert!(
        RunTop::decode(&top, future.into())
            .unwrap_err()
            .message
            .contains(&format!("format version {}", FORMAT_VERSION + 1))
    );
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(2_000))]

    #[test]
    fn a_changed_or_cut_part_gives_an_error(index in any::<prop::sample::Index>(), change in 0..=255u8) {
        let mut bytes = SMALL_RUN.parts[&0].to_vec();
        let offset = index.index(bytes.len());
        if change == 0 { bytes.truncate(offset) } else { bytes[offset] ^= change }
        prop_assert!(AlteredRun(bytes.into()).search(Strategy::LookAhead).is_err());
    }

    #[test]
    fn a_changed_page_with_a_valid_checksum_never_panics(
        page_index in 0..3usize,
        changes in prop::collection::vec((any::<prop::sample::Index>(), any::<u8>(), any::<bool>()), 1..4),
        strategy in prop::sample::select(vec![crate::Strategy::LookAhead, crate::Strategy::Beam, crate::Strategy::Exhaustive]),
    ) {
        let segment_page = SMALL_RUN.decode_top().get_segments()[0].page;
        let record = Segment::decode(&segment_page, SMALL_RUN.get_bytes(&segment_page)).unwrap().get_record(0);
        let page = [SMALL_RUN.info.top, segment_page, record][page_index];
        let mut bytes = SMALL_RUN.parts[&0].to_vec();
        let frame = &mut bytes[page.offset as usize..page.get_end() as usize];
        for (index, value, is_near_start) in changes {
            frame[index.index(if is_near_start { frame.len().min(500) } else { frame.len() })] = value;
        }
        seal_frame(&page, frame);
        _ = AlteredRun(bytes.into()).search(strategy);
    }
}

#[test]
fn each_prefix_of_a_log_has_its_own_patches() {
    let (mut log, id) = (LogView::default(), RowId::Integer(4));
    let values = [Some(1), Some(2), None, Some(3), Some(4), Some(5), None];
    for (artifact_id, value) in (1..).zip(values) {
        let mut edits = LogEdits::default();
        match value {
            Some(value) => {
                let mut patch = crate::Patch::default();
                patch.set_attribute("size", Some(Value::Int(value)));
                edits.patches = crate::PatchGroup::from_rows([(id.clone(), patch)]);
            }
            None => edits.deletes.push(&id),
        }
        let (bytes, length) =
            write_log(artifact_id, &RowBatch::default(), edits, Metric::Cosine, &[], &Default::default());
        let extent = Extent { artifact_id, part: 0, offset: 0, length };
        log.push(LogIndex::decode(&extent, bytes.into()).unwrap().into());
    }
    for (entry_count, value) in (1..).zip(values) {
        let patches = log.get_prefix_patches(entry_count);
        assert_eq!(
            patches.find_patch(&id).and_then(|patch| patch.values.get("size")),
            value.map(Value::Int).as_ref()
        );
    }
}
