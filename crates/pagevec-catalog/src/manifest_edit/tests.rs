use proptest::collection::{btree_set, vec};
use proptest::prelude::*;

use super::*;
use crate::{DeleteSet, ManifestDelta};

/// A row id, and the index of the step that wrote the row.
type Row = (u8, usize);
/// The description of each run is its rows, by position.
type RowManifest = Manifest<Vec<Row>>;
type RowEdit = ManifestEdit<Vec<Row>>;

const MAX_RUN_ROW_COUNT: usize = 7;

#[derive(Clone, Debug)]
enum Step {
    Flush {
        upserted_ids: BTreeSet<u8>,
        deleted_ids: BTreeSet<u8>,
    },
    /// Reads the runs whose index has a set bit.
    StartCompaction {
        run_mask: u64,
    },
    PublishCompaction,
    StoreBitmaps,
}

fn generate_step() -> impl Strategy<Value = Step> {
    let flush = (btree_set(0..40u8, 0..16), btree_set(0..40u8, 0..8))
        .prop_map(|(upserted_ids, deleted_ids)| Step::Flush { upserted_ids, deleted_ids });
    prop_oneof![
        3 => flush,
        1 => any::<u64>().prop_map(|run_mask| Step::StartCompaction { run_mask }),
        1 => Just(Step::PublishCompaction),
        1 => Just(Step::StoreBitmaps),
    ]
}

#[derive(Default)]
struct Bucket {
    manifest: RowManifest,
    bitmaps: BTreeMap<ArtifactId, RoaringBitmap>,
    last_id: ArtifactId,
}

impl Bucket {
    fn read_deletes(&self, deletes: &DeleteSet) -> RoaringBitmap {
        deletes.get_stored_id().map(|id| self.bitmaps[&id].clone()).unwrap_or_default()
            | &**deletes.get_pending()
    }

    fn list_live_rows(&self, runs: &[Run<Vec<Row>>]) -> Vec<(ArtifactId, u32, Row)> {
        let list_run = |run: &Run<Vec<Row>>| {
            let positions = RoaringBitmap::from_iter(0..run.row_count) - self.read_deletes(&run.deletes);
            Vec::from_iter(positions.iter().map(|position| (run.id, position, run.info[position as usize])))
        };
        runs.iter().flat_map(list_run).collect()
    }

    fn find_positions(&self, runs: &[Run<Vec<Row>>], is_match: impl Fn(Row) -> bool) -> RunPositions {
        let mut positions = RunPositions::new();
        for (run_id, position, _) in self.list_live_rows(runs).into_iter().filter(|(.., row)| is_match(*row))
        {
            positions.entry(run_id).or_default().insert(position);
        }
        positions
    }

    fn build_runs(&mut self, input: EditInput, rows: &[Row]) -> RowEdit {
        let build_run = |rows: &[Row]| {
            self.last_id += 1;
            let (row_count, deletes) = (rows.len() as u32, DeleteSet::default());
            Run {
                overlay: Default::default(),
                has_partitioned_copy: false,
                id: self.last_id,
                info: rows.to_vec(),
                row_count,
                logical_bytes: 0,
                region: Vec::new(),
                deletes,
                shards: Default::default(),
            }
        };
        ManifestEdit {
            input,
            added_runs: rows.chunks(MAX_RUN_ROW_COUNT).map(build_run).collect(),
            removed_region: None,
            lost_splitter_ids: Vec::new(),
            added_regions: BTreeMap::new(),
            deleted_positions: RunPositions::new(),
            overlays: Default::default(),
            delete_time_ms: 0,
            delete_version: 0,
        }
    }

    /// Checks that each defective variant of `edit` is refused, and applies `edit`.
    fn publish_edit(&mut self, edit: RowEdit) {
        for defective_edit in list_defective_edits(&self.manifest, &edit) {
            assert!(apply_edit(&self.manifest, defective_edit.clone()).is_err(), "{defective_edit:?}");
        }
        let manifest = apply_edit(&self.manifest, edit).unwrap();
        assert_eq!(ManifestDelta::compute(&self.manifest, &manifest).apply(&self.manifest), manifest);
        self.manifest = manifest;
    }

    fn store_bitmaps(&mut self) {
        for run_index in 0..self.manifest.runs.len() {
            let bitmap = self.read_deletes(&self.manifest.runs[run_index].deletes);
            if !bitmap.is_empty() {
                self.last_id += 1;
                self.manifest.runs[run_index].deletes.set_stored_bitmap(self.last_id, &bitmap);
                self.bitmaps.insert(self.last_id, bitmap);
            }
        }
    }
}

fn list_defective_edits(base: &RowManifest, edit: &RowEdit) -> Vec<RowEdit> {
    let mut edits = Vec::new();
    let mut add_variant = |modify: &dyn Fn(&mut RowEdit)| {
        edits.push(edit.clone());
        modify(edits.last_mut().unwrap());
    };
    let add_delete = |edit: &mut RowEdit, run_id, position| {
        edit.deleted_positions.entry(run_id).or_default().insert(position);
    };
    add_variant(&|edit| add_delete(edit, ArtifactId::MAX, 0));
    if let Some(run) = edit.added_runs.first() {
        add_variant(&|edit| drop(edit.added_runs.remove(0)));
        add_variant(&|edit| edit.added_runs.push(run.clone()));
        add_variant(&|edit| edit.added_runs[0].row_count -= 1);
        add_variant(&|edit| edit.added_runs[0].row_count += 1);
        add_variant(&|edit| add_delete(edit, run.id, run.row_count));
    }
    for run in &base.runs {
        if let Some(position) = run.deletes.get_pending().min() {
            add_variant(&|edit| add_delete(edit, run.id, position));
        }
    }
    if let EditInput::Runs(input_ids) = &edit.input {
        if !edit.deleted_positions.is_empty() {
            add_variant(&|edit| edit.deleted_positions.clear());
        }
        for run in base.runs.iter().filter(|run| run.get_live_count() > 0 && !input_ids.contains(&run.id)) {
            add_variant(&|edit| edit.input = EditInput::Runs(input_ids | &[run.id].into()));
            add_variant(&|edit| add_delete(edit, run.id, 0));
        }
    }
    edits
}

proptest! {
    #[test]
    fn no_sequence_of_edits_loses_or_duplicates_a_row(steps in vec(generate_step(), 1..40)) {
        let (mut bucket, mut expected_rows, mut compaction) = (Bucket::default(), BTreeMap::new(), None);
        for (step_index, step) in steps.into_iter().enumerate() {
            match step {
                Step::Flush { upserted_ids, deleted_ids } => {
                    let rows: Vec<_> = upserted_ids.iter().map(|&id| (id, step_index)).collect();
                    let written_ids = &upserted_ids | &deleted_ids;
                    let mut edit = bucket.build_runs(EditInput::NewRows(rows.len() as u64), &rows);
                    edit.deleted_positions =
                        bucket.find_positions(&bucket.manifest.runs, |(id, _)| written_ids.contains(&id));
                    bucket.publish_edit(edit);
                    expected_rows.retain(|id, _| !deleted_ids.contains(id));
                    expected_rows.extend(rows);
                }
                Step::StartCompaction { run_mask } => {
                    let runs = (0..64).zip(&bucket.manifest.runs).filter(|(bit, _)| run_mask >> bit & 1 == 1);
                    let runs: Vec<_> = runs.map(|(_, run)| run.clone()).collect();
                    let rows: Vec<_> = bucket.list_live_rows(&runs).iter().map(|(.., row)| *row).collect();
                    let input = EditInput::Runs(runs.iter().map(|run| run.id).collect());
                    compaction = Some(bucket.build_runs(input, &rows));
                }
                Step::PublishCompaction => {
                    let Some(mut edit) = compaction.take() else { continue };
                    let is_stale = |(id, written_at)| expected_rows.get(&id) != Some(&written_at);
                    edit.deleted_positions = bucket.find_positions(&edit.added_runs, is_stale);
                    bucket.publish_edit(edit);
                }
                Step::StoreBitmaps => bucket.store_bitmaps(),
            }
            let live_rows = bucket.list_live_rows(&bucket.manifest.runs);
            let mut rows: Vec<_> = live_rows.iter().map(|(.., row)| *row).collect();
            rows.sort_unstable();
            prop_assert_eq!(bucket.manifest.count_live_rows(&[]), rows.len() as u64);
            prop_assert_eq!(rows, Vec::from_iter(expected_rows.clone()));
        }
    }
}
