//! Decodes this crate's objects of every stored format into the current types. See [`pagevec_catalog::upgrade`].

use pagevec_catalog::upgrade::{UpgradeImports, get_format_version};
use pagevec_catalog::{ArtifactId, get_epoch, make_artifact_id};
use pagevec_error::Result;
use pagevec_index::Filter;
use pagevec_storage::{StoreError, unseal, unseal_upgrading};
use serde::de::{DeserializeOwned, IgnoredAny};

use crate::artifacts::Artifacts;
use crate::later_writes::{LoggedFilter, StoredWriteSet};
use crate::state::{ImportCommit, ImportState, JobKind};

impl UpgradeImports for ImportState {
    /// Format 1 stored no filters and no write sets, so any write after the commit of an import can have deleted some of
    /// its rows without a trace. Only the commits of that format lack `time_ms`.
    fn upgrade_imports<S>(head: &mut pagevec_catalog::Head<S, Self>, format_version: u32) {
        if format_version > 6 {
            return;
        }
        let last_write_version = find_last_possible_write(head);
        for job in &mut head.jobs {
            if let JobKind::Import(Self { commit: Some(commit), .. }) = &mut job.kind {
                commit.has_unrecorded_writes = commit.time_ms == 0 && commit.version < last_write_version;
            }
        }
    }
}

/// Returns the newest version that `head` does not attribute to a job or to a publication, or 0.
fn find_last_possible_write<S>(head: &pagevec_catalog::Head<S, ImportState>) -> u64 {
    let mut control_versions =
        Vec::from_iter(head.publications.iter().map(|publication| publication.version));
    for job in &head.jobs {
        control_versions.push(job.id);
        if let JobKind::Import(import) = &job.kind {
            control_versions.extend(import.commit.map(|commit| commit.version));
        }
    }
    (1..=head.version).rfind(|version| !control_versions.contains(version)).unwrap_or(0)
}

/// Decodes the delete filter at the end of a log object. Format 2 stored its matches like deletes by id.
pub(crate) fn decode_logged_filter(context: &str, bytes: &[u8]) -> Result<LoggedFilter, StoreError> {
    let (filter, format_version) = decode_with_format::<Filter>(context, bytes)?;
    Ok(LoggedFilter { filter, has_unmarked_matches: format_version == 2 })
}

/// Reads the write set `id` of the import with `commit`.
///
/// Formats 2 to 6 flushed the unmarked matches of format 2 without a note. Such matches can follow the commit only if
/// format 2 or an earlier one has stored the parts of the import.
pub(crate) async fn read_write_set(
    artifacts: &Artifacts,
    id: ArtifactId,
    commit: ImportCommit,
) -> Result<StoredWriteSet> {
    let (mut stored, format_version) =
        artifacts.read_object(id, 0, decode_with_format::<StoredWriteSet>).await?;
    let writes = &mut stored.writes;
    let has_ids_and_filters = !writes.ids.is_empty() && !writes.delete_filters.is_empty();
    if format_version <= 6 && has_ids_and_filters && commit.part_count > 0 {
        let first_part_id = make_artifact_id(get_epoch(id), 0);
        writes.is_ambiguous = artifacts.read_object(first_part_id, 1, verify_format_version).await? <= 2;
    }
    Ok(stored)
}

fn decode_with_format<T: DeserializeOwned>(key: &str, bytes: &[u8]) -> Result<(T, u32), StoreError> {
    Ok((unseal(key, bytes)?, get_format_version(bytes)))
}

/// Returns the format version of an envelope with any body.
fn verify_format_version(key: &str, bytes: &[u8]) -> Result<u32, StoreError> {
    unseal_upgrading::<(), IgnoredAny>(key, bytes).map(|_| get_format_version(bytes))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use pagevec_catalog::Job;
    use pagevec_storage::{Environment, Priority, Store, seal, seal_body};

    use super::*;
    use crate::later_writes::{FIRST_WRITE_SET_NONCE, WriteSet};
    use crate::state::{Head, find_import_commit};

    #[test]
    fn only_a_commit_of_format_1_that_a_possible_write_follows_has_unrecorded_writes() {
        // The maintenance job accounts for version 6.
        for (time_ms, version, format_version, expected) in
            [(0, 6, 1, false), (0, 7, 1, true), (0, 7, 6, true), (0, 7, 7, false), (1000, 7, 6, false)]
        {
            let commit = Some(ImportCommit { version: 5, time_ms, ..ImportCommit::default() });
            let import = JobKind::Import(ImportState { commit, ..ImportState::default() });
            let jobs = [(2, import), (6, JobKind::Maintenance { leader_id: 1 })].map(|(id, kind)| Job {
                id,
                expires_at_ms: None,
                kind,
            });
            let mut head = Head { version, jobs: jobs.into(), ..Head::default() };
            ImportState::upgrade_imports(&mut head, format_version);
            let actual = find_import_commit(&head, 2).unwrap().has_unrecorded_writes;
            assert_eq!(actual, expected, "time_ms {time_ms}, version {version}, format {format_version}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_an_earlier_write_set_with_ids_and_filters_for_parts_of_format_2_is_ambiguous() {
        for (part_format_version, format_version, id_count, filter_count, expected) in [
            (2, 2, 1, 1, true),
            (1, 2, 1, 1, true),
            (2, 2, 0, 1, false),
            (2, 2, 1, 0, false),
            (2, 6, 1, 1, true),
            (2, 7, 1, 1, false),
            (3, 3, 1, 1, false),
        ] {
            let store = Store::new(Arc::new(InMemory::new()), Environment::simulated(1));
            let artifacts = Artifacts::new(&store, &"docs".into(), Priority::Query);
            let writes = WriteSet {
                ids: vec![1.into(); id_count],
                delete_filters: vec![Filter::And(Vec::new()); filter_count],
                ..WriteSet::default()
            };
            let sealed = seal("key", &StoredWriteSet { previous_version: None, writes });
            let id = make_artifact_id(2, FIRST_WRITE_SET_NONCE);
            for (id, part, version) in
                [(id, 0, format_version), (make_artifact_id(2, 0), 1, part_format_version)]
            {
                let bytes = seal_body(&artifacts.format_key(id, part), version, &sealed[16..]);
                artifacts.put(id, part, bytes.into()).await.unwrap();
            }
            let commit = ImportCommit { part_count: 1, ..ImportCommit::default() };
            let stored = read_write_set(&artifacts, id, commit).await.unwrap();
            assert_eq!(
                stored.writes.is_ambiguous, expected,
                "formats {part_format_version} and {format_version}"
            );
        }
    }
}
