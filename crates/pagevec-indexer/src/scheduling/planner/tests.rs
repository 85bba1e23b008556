use pagevec_catalog::{DeleteSet, Region};
use pagevec_index::{Extent, FORMAT_VERSION, RunInfo};

use super::*;
use crate::scheduling::key_conversion::plan_key_conversion;

const CAPACITY: Capacity =
    Capacity { dimension: 1, text_factor: 0, row_count: 1500, build_bytes: u64::MAX, segment_row_count: 1 };

const POLICY: CompactionPolicy = CompactionPolicy {
    purged_version: None,
    max_conversion_count: 1,
    has_partition_key: false,
    max_segment_bytes: u64::MAX,
    merge_threshold: 0.2,
    push_down_threshold: 0.15,
    max_root_bytes: 4000,
    has_mirror: false,
    erasure_delay_ms: 8_000,
    jitter_seed: None,
};
const JITTERED_POLICY: CompactionPolicy = CompactionPolicy { jitter_seed: Some(11), ..POLICY };

fn create_manifest(runs: &[(&[u16], u32)]) -> Manifest {
    let runs = (0..).zip(runs).map(|(id, &(region, row_count))| {
        let top = Extent { artifact_id: id, part: 0, offset: 0, length: 0 };
        let info = RunInfo { id, row_count, top, frame_version: FORMAT_VERSION, ..RunInfo::default() };
        Run {
            overlay: Default::default(),
            has_partitioned_copy: false,
            id,
            info,
            row_count,
            logical_bytes: 0,
            region: region.to_vec(),
            deletes: DeleteSet::default(),
            shards: Default::default(),
        }
    });
    Manifest { runs: runs.collect(), ..Manifest::default() }
}

fn plan(manifest: &Manifest, busy_ids: &[ArtifactId]) -> Vec<(Vec<usize>, bool)> {
    let compactions = POLICY.plan_compactions(
        manifest,
        &busy_ids.iter().copied().collect(),
        &CAPACITY,
        POLICY.erasure_delay_ms + 100,
        &Default::default(),
    );
    compactions.into_iter().map(|compaction| (compaction.run_indexes, compaction.is_push_down)).collect()
}

fn plan_leaf(row_counts: &[u32], busy_ids: &[ArtifactId]) -> Vec<(Vec<usize>, bool)> {
    plan(&create_manifest(&row_counts.iter().map(|&count| (&[][..], count)).collect::<Vec<_>>()), busy_ids)
}

#[test]
fn merges_small_runs_before_the_base() {
    assert_eq!(plan_leaf(&[1000, 10, 10], &[]), []);
    assert_eq!(plan_leaf(&[1000, 100, 10, 10, 10], &[]), [(vec![2, 3, 4], false)]);
    assert_eq!(plan_leaf(&[1000, 190, 10], &[]), [(vec![0, 1, 2], false)]);
    assert_eq!(plan_leaf(&[1000, 190, 10], &[0]), []);
}

#[test]
fn pushes_down_what_is_too_large() {
    assert_eq!(plan_leaf(&[1400, 300], &[]), [(vec![0, 1], true)]);
    assert_eq!(plan(&create_manifest(&[(&[0], 500), (&[1], 500), (&[], 150)]), &[]), []);
    assert_eq!(plan(&create_manifest(&[(&[0], 500), (&[1], 500), (&[], 151)]), &[]), [(vec![2], true)]);
}

#[test]
fn pushes_down_the_root_at_its_memory_limit_even_while_compaction_lags() {
    let mut manifest = create_manifest(&[[(&[][..], 1)].as_slice(), &[(&[0][..], 100); 9]].concat());
    for (memory_bytes, is_expected) in [(4000, false), (4001, true)] {
        manifest.runs[0].info.memory_bytes = memory_bytes;
        assert_eq!(plan(&manifest, &[]).contains(&(vec![0], true)), is_expected);
    }
}

#[test]
fn keeps_no_run_between_the_root_and_the_leaves() {
    let manifest = create_manifest(&[(&[0, 0], 900), (&[0, 1], 900), (&[0], 1), (&[], 1)]);
    assert_eq!(plan(&manifest, &[]), [(vec![2], true)]);
    assert_eq!(plan(&manifest, &[2]), []);
}

#[test]
fn orders_the_root_first_and_then_the_oldest_run() {
    let mut manifest = create_manifest(&[(&[1], 500), (&[0], 500), (&[], 10)]);
    manifest.runs.iter_mut().for_each(|run| run.deletes.insert_positions(&[0].into(), 0));
    assert_eq!(plan(&manifest, &[]), [(vec![2], false), (vec![0], false), (vec![1], false)]);
}

#[test]
fn merges_the_children_of_a_hash_region_with_few_rows() {
    let mut manifest = create_manifest(&[(&[0], 500), (&[200], 500), (&[], 10)]);
    for (splitter_id, child_count, is_due) in [(Some(9), 256, false), (None, 4, false), (None, 256, true)] {
        manifest.regions.insert(Vec::new(), Region::new(splitter_id, child_count));
        assert_eq!(plan(&manifest, &[]), Vec::from_iter(is_due.then(|| (vec![0, 1], false))));
    }
    assert_eq!(plan(&manifest, &[1]), []);
}

#[test]
fn rewrites_runs_for_their_deletes() {
    for (count, oldest_ms, expected_count) in [(1, 101, 0), (1, 100, 1), (200, 101, 1), (1000, 101, 1)] {
        let mut manifest = create_manifest(&[(&[], 1000)]);
        manifest.runs[0].deletes.insert_positions(&(0..count).collect(), oldest_ms);
        assert_eq!(plan(&manifest, &[]).len(), expected_count);
    }
}

/// Returns 400 leaves, each with one run per element of `row_counts`.
fn create_equal_leaves(row_counts: &[u32]) -> Manifest {
    let paths: Vec<_> = (0..400).map(|child| [child]).collect();
    let runs = paths.iter().flat_map(|path| row_counts.iter().map(|&count| (&path[..], count)));
    create_manifest(&runs.collect::<Vec<_>>())
}

fn count_jittered_compactions(manifest: &Manifest, now_ms: u64) -> usize {
    JITTERED_POLICY
        .plan_compactions(manifest, &FxHashSet::default(), &CAPACITY, now_ms, &Default::default())
        .len()
}

/// Asserts that `due_counts` rises from none to all of the leaves in four similar steps.
fn assert_even_increase(due_counts: [usize; 5]) {
    assert_eq!((due_counts[0], due_counts[4]), (0, 400));
    assert!(due_counts.windows(2).all(|pair| (70..130).contains(&(pair[1] - pair[0]))), "{due_counts:?}");
}

#[test]
fn spreads_the_merges_of_leaves_that_grow_equally() {
    assert_even_increase(
        [99, 125, 150, 175, 200]
            .map(|count| count_jittered_compactions(&create_equal_leaves(&[1000, count]), 0)),
    );
}

#[test]
fn spreads_the_erasure_of_simultaneous_deletes_within_the_delay() {
    let mut manifest = create_equal_leaves(&[1000]);
    manifest.runs.iter_mut().for_each(|run| run.deletes.insert_positions(&[3].into(), 50_000));
    assert_even_increase(
        [1_000, 2_750, 4_500, 6_250, 8_000]
            .map(|age_ms| count_jittered_compactions(&manifest, 50_000 + age_ms)),
    );
    let first_ms = JITTERED_POLICY.find_erasure_time(&manifest.runs).unwrap();
    assert_eq!(count_jittered_compactions(&manifest, first_ms - 1), 0);
    assert_ne!(count_jittered_compactions(&manifest, first_ms), 0);
}

#[test]
fn orders_erasure_before_the_region_with_the_most_runs() {
    let mut manifest =
        create_manifest(&[(&[0], 500), (&[0], 200), (&[1], 500), (&[1], 60), (&[1], 60), (&[2], 500)]);
    manifest.runs[5].deletes.insert_positions(&[0].into(), 0);
    assert_eq!(plan(&manifest, &[]), [(vec![5], false), (vec![2, 3, 4], false), (vec![0, 1], false)]);
}

#[test]
fn defers_a_push_down_while_the_children_have_many_runs() {
    for (child_run_count, is_expected) in [(4, true), (5, false)] {
        let mut runs = vec![(&[0][..], 100); child_run_count];
        runs.push((&[], 300));
        assert_eq!(plan(&create_manifest(&runs), &[]).contains(&(vec![child_run_count], true)), is_expected);
    }
}

#[test]
fn converts_a_limited_number_of_outdated_runs_at_once() {
    let mut manifest = create_manifest(&[(&[0], 500), (&[1], 500), (&[2], 500), (&[3], 500)]);
    manifest.runs[1..].iter_mut().for_each(|run| run.info.frame_version = 1);
    assert_eq!(plan(&manifest, &[0]), [(vec![1], false)]);
    assert_eq!(plan(&manifest, &[2]), []);
    manifest.runs[3].deletes.insert_positions(&[0].into(), 0);
    assert_eq!(plan(&manifest, &[]), [(vec![3], false)]);

    let mut manifest =
        create_manifest(&[(&[0], 70), (&[1], 70), (&[2], 70), (&[3], 70), (&[4], 70), (&[5], 70)]);
    manifest.runs.iter_mut().for_each(|run| run.info.frame_version = 0);
    let policy = CompactionPolicy { max_conversion_count: 4, ..POLICY };
    let compactions =
        policy.plan_compactions(&manifest, &[1].into_iter().collect(), &CAPACITY, 0, &Default::default());
    assert_eq!(Vec::from_iter(list_input_runs(&compactions, &manifest).map(|run| run.id)), [0, 2, 3]);
}

#[test]
fn batches_compactions_outside_the_root_up_to_a_row_count() {
    let mut manifest =
        create_manifest(&[(&[], 1), (&[0], 300), (&[1], 400), (&[2], 900), (&[3], 50), (&[4], 50)]);
    manifest.runs.iter_mut().for_each(|run| run.deletes.insert_positions(&[0].into(), 0));
    let compactions =
        POLICY.plan_compactions(&manifest, &FxHashSet::default(), &CAPACITY, u64::MAX, &Default::default());
    let list_batches = |max_row_count| -> Vec<Vec<ArtifactId>> {
        let batches = batch_compactions(compactions.clone(), &manifest, max_row_count);
        batches.iter().map(|batch| list_input_runs(batch, &manifest).map(|run| run.id).collect()).collect()
    };
    assert_eq!(list_batches(700), [vec![0], vec![1, 2], vec![3], vec![4, 5]]);
    assert_eq!(list_batches(0).len(), 6);
}

#[test]
fn compactions_of_the_root_leave_a_slot_to_its_descendants() {
    let manifest = create_manifest(&[(&[], 900), (&[0], 500), (&[0], 500), (&[1], 500)]);
    for (busy_ids, expected_regions) in [(vec![], [vec![0], vec![]]), (vec![3], [vec![], vec![0]])] {
        let busy_ids = busy_ids.into_iter().collect();
        let mut batches = batch_compactions(
            POLICY.plan_compactions(&manifest, &busy_ids, &CAPACITY, 0, &Default::default()),
            &manifest,
            0,
        );
        prioritize_descendants(&mut batches, &manifest, &busy_ids);
        assert_eq!(Vec::from_iter(batches.iter().map(|batch| batch[0].region.clone())), expected_regions);
    }
}

#[test]
fn base_run_of_an_incomplete_layout_is_merged_like_a_tier() {
    let partitioned = &[Layout::PARTITIONED_CHILD_INDEX][..];
    let mut manifest = create_manifest(&[(partitioned, 1000), (partitioned, 300), (&[0], 1300)]);
    assert_eq!(plan(&manifest, &[]), []);
    manifest.runs[2].has_partitioned_copy = true;
    assert_eq!(plan(&manifest, &[]), [(vec![0, 1], false)]);
}

#[test]
fn key_conversion_takes_a_sixteenth_of_the_rows_from_the_smallest_runs() {
    let regions = Vec::from_iter((0..80).map(|child| [child]));
    let base_runs = regions.iter().map(|region| (&region[..], 1000));
    let manifest =
        create_manifest(&Vec::from_iter(base_runs.chain([(&[][..], 5), (&[1], 600), (&[70], 10)])));
    let plan_conversion = |max_row_count| {
        let compactions =
            plan_key_conversion(&manifest, &[0].into_iter().collect(), &CAPACITY, max_row_count);
        Vec::from_iter(
            compactions.into_iter().map(|compaction| (compaction.run_indexes, compaction.is_push_down)),
        )
    };
    let expected =
        [(vec![81, 1], true), (vec![2], false), (vec![3], false), (vec![4], false), (vec![82], false)];
    assert_eq!(plan_conversion(u64::MAX), expected);
    assert_eq!(plan_conversion(0), [(vec![82], false)]);
}
