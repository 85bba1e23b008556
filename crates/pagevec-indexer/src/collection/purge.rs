//! Proves that a purge is complete. See `journal/pinned-versions.md`.
//!
//! The flush policy and the planner rewrite what holds a purged row. Once the current version references no such
//! object and the jobs that could have copied one have ended, all of them are garbage or belong to a pin or an import.

use std::collections::VecDeque;

use pagevec_catalog::ErasureProof;
use pagevec_serving::state::{ConflictPolicy, Head, Manifest, list_committed_imports};

use crate::collection::garbage_collector::GcSchedule;
use crate::collection::mirror::MirrorSchedule;

/// The progress of one term toward an [`ErasureProof`].
#[derive(Default)]
pub struct PurgeVerifier {
    /// The version through which runs are being rewritten. Later requests do not raise it, because they could keep
    /// every rewrite from ending.
    rewrite_version: Option<u64>,
    /// The rewrites that have ended, oldest first. They wait for their jobs, and then for the end of `attempt`.
    ended_rewrites: VecDeque<EndedRewrite>,
    /// The collection for the newest of them that was ready. The rewrites for later requests overlap it.
    attempt: Option<Attempt>,
}

struct EndedRewrite {
    /// The version for which it began.
    rewrite_version: u64,
    /// The version that it covers, which can include later requests.
    purged_version: u64,
    /// The jobs with lower numbers began on a version that may hold purged rows.
    first_clean_job_number: u32,
    /// So may have the imports that were committed up to this version, whose checkpoints outlast their jobs and terms.
    clean_head_version: u64,
}

struct Attempt {
    purged_version: u64,
    phase: Phase,
}

enum Phase {
    Collecting,
    /// The main bucket has no purged row left that a copy could read.
    ListingMirror {
        listing_count: u64,
        job_versions: Vec<(u64, u64)>,
    },
}

/// Returns whether the last purge has no proof, or a job that has limited its proof has ended.
pub fn is_proof_due(head: &Head) -> bool {
    let proof = &head.purge.proof;
    proof.purged_version < head.purge.requested_version
        || proof.blocking_job_ids.iter().any(|&job_id| head.find_job(job_id).is_none())
}

/// Returns a version such that no artifact that `head` or its `manifest` references holds a row that was deleted
/// or overwritten up to it.
pub fn find_erased_version(head: &Head, manifest: &Manifest) -> u64 {
    // The rows of an unfinished restore can be those of an old snapshot.
    if head.restore.is_some() || manifest.runs.iter().any(|run| run.info.has_older_basis()) {
        return 0;
    }
    let run_versions = manifest.runs.iter().filter_map(|run| run.deletes.get_oldest_version());
    let splitters = manifest.regions.values().filter(|region| region.splitter_id.is_some());
    let index_versions = run_versions.chain(splitters.map(|region| region.oldest_delete_version));
    let delete_versions =
        index_versions.chain(list_replacing_versions(head)).chain(head.find_oldest_logged_version());
    delete_versions.map(|version| version.saturating_sub(1)).fold(head.version, u64::min)
}

/// Returns whether a run of `manifest` must be rewritten for a delete up to `purged_version`.
pub fn has_purged_runs(manifest: &Manifest, purged_version: u64) -> bool {
    manifest
        .runs
        .iter()
        .filter_map(|run| run.deletes.get_oldest_version())
        .any(|oldest| oldest <= purged_version)
}

/// Returns the commit versions of the unpublished imports that have overwritten rows without marking them.
fn list_replacing_versions(head: &Head) -> impl Iterator<Item = u64> {
    list_committed_imports(head)
        .filter(|(_, commit)| commit.conflict_policy == ConflictPolicy::Replace)
        .map(|(_, commit)| commit.version)
}

/// Returns the version to record for rows that writes from `write_version` on delete. An unpublished import of
/// `head` may have overwritten them earlier.
pub fn find_delete_version(head: &Head, write_version: u64) -> u64 {
    list_replacing_versions(head).fold(write_version, u64::min)
}

/// Returns a version at or before each delete that a publication after `head` applies to its runs.
pub fn find_next_delete_version(head: &Head) -> u64 {
    find_delete_version(head, head.find_oldest_logged_version().unwrap_or(head.version + 1))
}

impl PurgeVerifier {
    /// Begins a rewrite if one is due, and returns the version through which deleted rows must be rewritten.
    pub fn select_purged_version(&mut self, head: &Head) -> Option<u64> {
        let requested_version = head.purge.requested_version;
        let rewritten_version = (self.ended_rewrites.back().map(|rewrite| rewrite.purged_version))
            .or(self.attempt.as_ref().map(|attempt| attempt.purged_version));
        if rewritten_version.map_or_else(|| is_proof_due(head), |version| version < requested_version) {
            self.rewrite_version.get_or_insert(requested_version);
        }
        self.rewrite_version.or(rewritten_version)
    }

    /// Discards the current attempt, whose listing does not cover the uploads that may follow.
    pub fn cancel_attempt(&mut self) {
        self.ended_rewrites.clear();
        self.attempt = None;
    }

    /// Records the end of the current rewrite, or repeats those whose rows `head` may hold again.
    fn track_rewrites(&mut self, head: &Head, manifest: &Manifest, next_job_number: u32) {
        if self.rewrite_version.is_none() && self.ended_rewrites.is_empty() {
            return;
        }
        let erased_version = find_erased_version(head, manifest);
        // An older job has added a run with a stale basis, or its copy of a splitter. Any newer job can now read that.
        while let Some(rewrite) =
            self.ended_rewrites.pop_back_if(|rewrite| erased_version < rewrite.rewrite_version)
        {
            self.rewrite_version = Some(rewrite.rewrite_version);
        }
        // Overlapping flushes keep recording deletes with earlier versions. A repetition for those would never end.
        for rewrite in &mut self.ended_rewrites {
            rewrite.purged_version = rewrite.purged_version.min(erased_version);
        }
        // The publication of a committed import adds runs with the rows that later writes have deleted.
        let clean_version =
            list_committed_imports(head).map(|(_, commit)| commit.version - 1).fold(erased_version, u64::min);
        if let Some(rewrite_version) = self.rewrite_version.take_if(|version| *version <= clean_version) {
            // The rewrites can have erased the rows of later requests too.
            let purged_version = clean_version.min(head.purge.requested_version);
            tracing::debug!(purged_version, "no artifact of the current version holds a purged row");
            self.ended_rewrites.push_back(EndedRewrite {
                rewrite_version,
                purged_version,
                first_clean_job_number: next_job_number,
                clean_head_version: head.version,
            });
        }
    }

    /// Takes the next step of the current attempt, and returns the proof to commit after the last one.
    pub fn advance_proof(
        &mut self,
        head: &Head,
        manifest: &Manifest,
        oldest_running_job_number: Option<u32>,
        next_job_number: u32,
        gc_schedule: &mut GcSchedule,
        mirror_schedule: &mut MirrorSchedule,
    ) -> Option<ErasureProof> {
        self.track_rewrites(head, manifest, next_job_number);
        let have_jobs_ended = |rewrite: &EndedRewrite| {
            list_committed_imports(head).all(|(_, commit)| commit.version > rewrite.clean_head_version)
                && oldest_running_job_number.is_none_or(|number| number >= rewrite.first_clean_job_number)
        };
        if self.attempt.is_none()
            && let Some(index) = self.ended_rewrites.iter().rposition(have_jobs_ended)
        {
            let purged_version = self.ended_rewrites[index].purged_version;
            self.ended_rewrites.drain(..=index);
            tracing::debug!(purged_version, "no running job holds a purged row");
            self.attempt = Some(Attempt { purged_version, phase: Phase::Collecting });
            gc_schedule.request_full_collection();
        }
        let &mut Attempt { purged_version, ref mut phase } = self.attempt.as_mut()?;
        if let Phase::Collecting = phase {
            gc_schedule.repeat_invalid_collection();
            let job_versions = gc_schedule.get_collected_job_versions()?.to_vec();
            tracing::debug!(purged_version, "the artifacts with purged rows are collected");
            *phase = Phase::ListingMirror { listing_count: mirror_schedule.request_listing(), job_versions };
        }
        let Phase::ListingMirror { listing_count, job_versions } = phase else { return None };
        if !mirror_schedule.is_listing_complete(*listing_count) {
            return None;
        }
        let (blocking_job_ids, versions): (_, Vec<_>) =
            job_versions.iter().copied().filter(|&(_, version)| version < purged_version).unzip();
        self.attempt = None;
        let erased_through_version = versions.into_iter().fold(purged_version, u64::min);
        Some(ErasureProof { purged_version, erased_through_version, blocking_job_ids })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use pagevec_catalog::{Job, LogEntry, Pin, PinCache, Retained, format_part_key, make_artifact_id};
    use pagevec_serving::state::JobKind;
    use pagevec_storage::{Environment, Priority, Store, seal, seal_body};

    use super::*;

    #[test]
    fn rewrites_for_later_purges_overlap_the_collection_for_an_earlier_one() {
        let attempt = Some(Attempt { purged_version: 5, phase: Phase::Collecting });
        let (mut verifier, mut head) = (PurgeVerifier { attempt, ..Default::default() }, Head::default());
        for (requested_version, expected_version) in [(5, 5), (8, 8), (9, 8)] {
            head.purge.requested_version = requested_version;
            assert_eq!(verifier.select_purged_version(&head), Some(expected_version));
        }
    }

    #[test]
    fn a_rewrite_is_repeated_only_for_the_version_for_which_it_began() {
        let mut verifier = PurgeVerifier { rewrite_version: Some(5), ..Default::default() };
        let mut head = Head { version: 20, ..Head::default() };
        head.purge.requested_version = 15;
        // The oldest delete, the pending rewrite, and the version that the ended one covers.
        for (delete_version, expected_state) in
            [(20, (None, Some(15))), (9, (None, Some(8))), (20, (None, Some(8))), (5, (Some(5), None))]
        {
            let id = make_artifact_id(delete_version, 0);
            head.log = vec![LogEntry { id, version: delete_version, ..LogEntry::default() }];
            verifier.track_rewrites(&head, &Manifest::default(), 0);
            let purged_version = verifier.ended_rewrites.back().map(|rewrite| rewrite.purged_version);
            assert_eq!((verifier.rewrite_version, purged_version), expected_state);
        }
    }

    #[tokio::test]
    async fn pinned_head_of_format_3_proves_no_purge_during_an_import() {
        for (format_version, expected_version) in [(3, 0), (4, 7)] {
            let (store, pin) =
                (Store::new(Arc::new(InMemory::new()), Environment::simulated(1)), Pin::new(8, None, 0));
            // Format 3 has omitted the job of a replacing import that version 7 committed.
            let log = vec![LogEntry { id: make_artifact_id(8, 0), version: 8, ..LogEntry::default() }];
            let key = format_part_key("name", pin.head_id, 0);
            let bytes = seal(&key, &Head { version: 8, log, ..Head::default() });
            store
                .put(&key, seal_body(&key, format_version, &bytes[16..]).into(), Priority::Head)
                .await
                .unwrap();
            let jobs = vec![Job { id: 9, expires_at_ms: None, kind: JobKind::Pin(pin) }];
            let head = Head { version: 20, jobs, ..Head::default() };
            let mut retained = Retained::new(&head, &Manifest::default(), None);
            let versions =
                PinCache::default().resolve_pins(&store, "name", &mut retained, find_erased_version).await;
            assert_eq!(versions, Ok(vec![(9, expected_version)]));
        }
    }
}
