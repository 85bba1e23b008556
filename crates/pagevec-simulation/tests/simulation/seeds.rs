//! The random workload.

use std::collections::BTreeSet;

use pagevec_simulation::{
    LabelMode, run_seed, run_seed_with_labels, run_seed_with_promotions, run_seed_with_restores,
};

const SEED_COUNT: u64 = 450;
const TEXT_SEED_COUNT: u64 = 24;
const PROMOTION_SEED_COUNT: u64 = 12;
const RESTORE_SEED_COUNT: u64 = 72;

/// Runs the seeds `0..seed_count` on all cores.
fn map_seeds<T: Send>(seed_count: u64, run: impl Fn(u64) -> T + Sync) -> Vec<T> {
    let (thread_count, run) = (std::thread::available_parallelism().unwrap().get(), &run);
    let run_share =
        move |first| (first as u64..seed_count).step_by(thread_count).map(run).collect::<Vec<_>>();
    std::thread::scope(|scope| {
        let threads: Vec<_> = (0..thread_count).map(|first| scope.spawn(move || run_share(first))).collect();
        threads.into_iter().flat_map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn random_seeds_keep_every_invariant_and_cover_every_feature() {
    let reports = map_seeds(SEED_COUNT, |seed| {
        run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    });
    for event in [
        "acknowledged copy",
        "approximate search",
        "divided select of ids",
        "archived idempotency key",
        "background ground truth scan",
        "column outside its segment",
        "ids outside their segment",
        "compaction publication",
        "committed log upload",
        "complete export",
        "discarded log upload",
        "erasure proof",
        "export of changes",
        "export of located rows",
        "selective export",
        "stale eventual query",
        "conditional delete",
        "confirmed reimport",
        "error OutcomeUnknown",
        "error WriteBacklog",
        "fault: crash",
        "fault: head rollback",
        "fault: pause",
        "filled mirror",
        "filtered search with unindexed patches",
        "flush of a concurrent build",
        "flush with moved rows",
        "head recovery",
        "import publication",
        "import superseded by a delete filter",
        "import superseded by a logged write",
        "import superseded by an indexed write",
        "import with repeated ids",
        "imported row replaces a match of an indexed delete filter",
        "keyed attempt after a later version",
        "keyless attempt after a later version",
        "keyless first attempt after its retry",
        "later page",
        "namespace deletion",
        "one read plan for a group limit",
        "partial recall check",
        "patch by filter",
        "patch by id",
        "patched sort or group key",
        "proof under repeated purges",
        "rebased background job",
        "rebased flush",
        "refused reimport",
        "rebased import",
        "refused patch or conditional write",
        "refused write to a missing namespace",
        "relay election",
        "repeated answer",
        "restored snapshot",
        "run with several record parts",
        "run with several segments",
        "search for purged vectors",
        "second listing of a purge",
        "select through the key index",
        "separate search of a group",
        "several bulk deletes",
        "several deduplication passes",
        "several listing pages",
        "several partitioning tasks",
        "several range chunks",
        "several select batches",
        "several subquery batches",
        "shared filter commit",
        "shared filter commit during an import",
        "write deferred after its evaluation",
        "filter with corrected matches",
        "shared read",
        "snapshot query",
        "skipped upsert",
        "subquery on a compute thread",
        "version with a delete bitmap",
        "version with a partitioned layout",
        "version with regions",
        "version with several manifest deltas",
    ] {
        let seed_count = reports.iter().filter(|report| report.event_counts.contains_key(event)).count();
        println!("{seed_count} seeds reach {event:?}");
        assert!(seed_count * 10 >= reports.len(), "only {seed_count} seeds reach {event:?}");
    }
}

#[test]
fn random_seeds_keep_every_invariant_with_text_filters() {
    let reports = map_seeds(TEXT_SEED_COUNT, |seed| {
        run_seed_with_labels(seed, LabelMode::Indexed)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    });
    for event in [
        "conditional delete",
        "filtered search with unindexed patches",
        "import superseded by a delete filter",
        "patch by filter",
        "patched text in a ranking",
        "rewritten patched row",
        "shared filter commit",
        "snapshot query",
    ] {
        assert!(
            reports.iter().any(|report| report.event_counts.contains_key(event)),
            "no seed reaches {event:?}"
        );
    }
}

#[test]
fn random_seeds_keep_every_invariant_with_promotions() {
    let reports = map_seeds(PROMOTION_SEED_COUNT, |seed| {
        run_seed_with_promotions(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    });
    for event in [
        "error Standby",
        "fenced head",
        "write to a fenced fleet",
        "proof beside a superseded fleet",
        "search for purged vectors",
    ] {
        assert!(
            reports.iter().any(|report| report.event_counts.contains_key(event)),
            "no seed reaches {event:?}"
        );
    }
}

#[test]
fn seed_replays_exactly() {
    let trace_hashes = map_seeds(20, |seed| {
        let report = run_seed(seed).unwrap();
        assert_eq!(run_seed(seed).unwrap(), report, "seed {seed}");
        report.trace_hash
    });
    assert_eq!(BTreeSet::from_iter(trace_hashes).len(), 20);
}

#[test]
fn random_seeds_keep_every_invariant_with_restores() {
    let reports = map_seeds(RESTORE_SEED_COUNT, |seed| {
        run_seed_with_restores(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
    });
    for event in ["finished restore", "interrupted restore", "search for purged vectors"] {
        assert!(
            reports.iter().any(|report| report.event_counts.contains_key(event)),
            "no seed reaches {event:?}"
        );
    }
}
