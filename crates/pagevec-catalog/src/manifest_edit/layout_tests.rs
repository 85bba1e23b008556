//! Edits of a manifest with two layouts.

use super::*;

const ROOT: &[u16] = &[];
const GLOBAL: &[u16] = &[0];
/// The rows of the runs in this region are not in the partitioned layout.
const UNCONVERTED: &[u16] = &[1];
const PARTITIONED: &[u16] = &[Layout::PARTITIONED_CHILD_INDEX, 0];

/// Each of `runs` is an id, a region and a row count. Each of `deletes` is a run id and a position.
fn create_edit(
    input: EditInput,
    runs: &[(ArtifactId, &[u16], u32)],
    deletes: &[(ArtifactId, u32)],
) -> ManifestEdit<()> {
    let create_run = |&(id, region, row_count): &(_, &[u16], _)| Run {
        id,
        info: (),
        row_count,
        logical_bytes: 0,
        region: region.to_vec(),
        deletes: Default::default(),
        overlay: Default::default(),
        has_partitioned_copy: region == GLOBAL,
        shards: Default::default(),
    };
    ManifestEdit {
        input,
        added_runs: runs.iter().map(create_run).collect(),
        removed_region: None,
        lost_splitter_ids: Vec::new(),
        added_regions: BTreeMap::new(),
        deleted_positions: deletes.iter().map(|&(run_id, position)| (run_id, [position].into())).collect(),
        overlays: BTreeMap::new(),
        delete_time_ms: 0,
        delete_version: 0,
    }
}

fn create_compaction(
    input_ids: &[ArtifactId],
    runs: &[(ArtifactId, &[u16], u32)],
    deletes: &[(ArtifactId, u32)],
) -> ManifestEdit<()> {
    create_edit(EditInput::Runs(input_ids.iter().copied().collect()), runs, deletes)
}

/// Returns 100 imported rows in each of the runs 1 and 2, and 10 flushed rows in run 3.
fn create_manifest() -> Manifest<()> {
    let import = create_edit(EditInput::NewRows(100), &[(1, GLOBAL, 100), (2, PARTITIONED, 100)], &[]);
    let flush = create_edit(EditInput::NewRows(10), &[(3, ROOT, 10)], &[]);
    apply_edit(&apply_edit(&Manifest::default(), import).unwrap(), flush).unwrap()
}

fn count_rows_after(base: &Manifest<()>, edit: ManifestEdit<()>) -> Result<u64, EditError> {
    apply_edit(base, edit).map(|manifest| manifest.count_live_rows(ROOT))
}

fn create_mismatch(global_count: u64, partitioned_count: u64) -> Result<u64, EditError> {
    Err(EditError::LayoutMismatch { global_count, partitioned_count })
}

#[test]
fn a_row_in_both_layouts_counts_once() {
    let manifest = create_manifest();
    assert_eq!([ROOT, GLOBAL, PARTITIONED].map(|region| manifest.count_live_rows(region)), [110, 100, 100]);
}

#[test]
fn a_delete_must_reach_both_layouts() {
    for (deletes, expected) in [
        (&[(1, 5), (2, 70)][..], Ok(109)),
        (&[(3, 5)], Ok(109)),
        (&[(1, 5)], create_mismatch(109, 110)),
        (&[(2, 70)], create_mismatch(110, 109)),
    ] {
        let edit = create_edit(EditInput::NewRows(0), &[], deletes);
        assert_eq!(count_rows_after(&create_manifest(), edit), expected);
    }
}

#[test]
fn an_import_must_build_both_layouts() {
    let edit = create_edit(EditInput::NewRows(5), &[(4, GLOBAL, 5)], &[]);
    assert_eq!(count_rows_after(&create_manifest(), edit), create_mismatch(115, 110));
}

#[test]
fn a_compaction_conserves_the_rows_of_each_layout() {
    for (input_id, runs, expected) in [
        (3, &[(4, GLOBAL, 10), (5, PARTITIONED, 10)][..], Ok(110)),
        (1, &[(4, GLOBAL, 100)], Ok(110)),
        (2, &[(4, PARTITIONED, 100)], Ok(110)),
        (3, &[(4, GLOBAL, 10)], create_mismatch(110, 100)),
        (2, &[(4, PARTITIONED, 99)], create_mismatch(110, 109)),
        (2, &[], create_mismatch(110, 10)),
        (1, &[(4, ROOT, 100)], create_mismatch(110, 210)),
        (
            3,
            &[(4, PARTITIONED, 10)],
            Err(EditError::RowCountMismatch { expected_count: 10, actual_count: 0 }),
        ),
    ] {
        assert_eq!(count_rows_after(&create_manifest(), create_compaction(&[input_id], runs, &[])), expected);
    }
}

#[test]
fn a_push_down_must_repeat_a_late_delete_in_both_layouts() {
    let base = apply_edit(&create_manifest(), create_edit(EditInput::NewRows(0), &[], &[(3, 0)])).unwrap();
    for (deletes, expected) in [(&[(4, 1), (5, 2)][..], Ok(109)), (&[(4, 1)], create_mismatch(109, 110))] {
        let edit = create_compaction(&[3], &[(4, GLOBAL, 10), (5, PARTITIONED, 10)], deletes);
        assert_eq!(count_rows_after(&base, edit), expected);
    }
}

#[test]
fn a_conversion_must_add_the_partitioned_rows() {
    let import = create_edit(EditInput::NewRows(5), &[(4, UNCONVERTED, 5)], &[(4, 0)]);
    let base = apply_edit(&create_manifest(), import).unwrap();
    assert_eq!(base.count_unconverted_rows(), 4);
    for (input_id, runs, expected) in [
        (4, &[(5, GLOBAL, 4), (6, PARTITIONED, 4)][..], Ok(114)),
        (4, &[(5, GLOBAL, 4)], create_mismatch(114, 110)),
        (1, &[(5, UNCONVERTED, 100)], create_mismatch(10, 110)),
    ] {
        assert_eq!(count_rows_after(&base, create_compaction(&[input_id], runs, &[])), expected);
    }
}

#[test]
fn a_delete_in_both_layouts_counts_once() {
    let mut base = create_manifest();
    base.regions.insert(ROOT.to_vec(), Region::new(Some(9), 64));
    let manifest = apply_edit(&base, create_edit(EditInput::NewRows(0), &[], &[(1, 5), (2, 70)])).unwrap();
    assert_eq!(manifest.total_delete_count, 1);
    assert_eq!(manifest.regions[ROOT].clean_child_bits, !1);
}
