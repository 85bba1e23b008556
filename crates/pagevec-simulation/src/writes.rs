//! Checked writes.

use pagevec_index::RowId;
use pagevec_node::{ErrorCode, Result, Scope, WriteIdentity, WriteOutcome};

use crate::Simulation;
use crate::model::{FIRST_MARKER_ID, Version, WriteStatus, get_row_counts};
use crate::table::{Shape, get_integer_id};
use crate::write::{Effects, Write};

/// Returns whether `outcome` reports the `effects` of `write`, whose request also deletes a marker.
pub(crate) fn reports_effects(outcome: &WriteOutcome, write: &Write, effects: &Effects) -> bool {
    let convert_ids =
        |ids: &[RowId]| Vec::from_iter(ids.iter().map(get_integer_id).filter(|id| *id < FIRST_MARKER_ID));
    let matched_ids = outcome.matched_ids.as_ref().map(|ids| convert_ids(&Vec::from_iter(ids.iter())));
    let target_ids = outcome.targets.as_ref().map(|targets| {
        [&targets.filter_patched_ids, &targets.upserted_ids, &targets.patched_ids, &targets.deleted_ids]
            .map(|set| convert_ids(set.get_ids()))
    });
    get_row_counts(outcome) == write.count_rows(effects)
        && matched_ids.is_none_or(|ids| ids == effects.matched_ids)
        && target_ids.is_none_or(|ids| ids == effects.get_targets())
}

pub(crate) fn check_outcome(write: &Write, effects: &Effects, outcome: &WriteOutcome) {
    assert!(reports_effects(outcome, write, effects), "{outcome:?} does not report {effects:?} of {write:?}");
}

impl Simulation {
    /// Sends `write` to node `index`, and returns the version that committed it.
    pub async fn write(&self, index: usize, name: &'static str, shape: Shape, write: Write) -> Result<u64> {
        let first_version = self.with_namespace(name, |namespace| namespace.head.version);
        let marker_id = self.with_model(|model| model.register_write(write.clone()));
        let mut request = write.create_request(shape);
        // No row has this id. Its delete identifies the request in a log object.
        request.deletes.push(RowId::Integer(marker_id));
        let identity = Some(WriteIdentity { fingerprint: marker_id, ..WriteIdentity::default() });
        let result = self
            .call_node(index, async move |node| {
                node.write_with_identity(&Scope::anonymous(name), request, identity).await
            })
            .await;
        let status = self.with_model(|model| model.get_write_status(marker_id).clone());
        match (&result, status) {
            (Ok(outcome), WriteStatus::Committed { version, effects }) => {
                assert_eq!(outcome.version, version, "a write to {name} reported the wrong version");
                check_outcome(&write, &effects, outcome);
                for (event, has_happened) in [
                    ("patch by id", !effects.patched_ids.is_empty()),
                    ("patch by filter", !effects.filter_patched_ids.is_empty()),
                    ("skipped upsert", effects.upserted_ids.len() < write.upserts.len()),
                    (
                        "conditional delete",
                        write.delete_condition.is_some() && !effects.deleted_ids.is_empty(),
                    ),
                ] {
                    if has_happened {
                        self.count_event(event);
                    }
                }
                self.count_event("acknowledged write");
            }
            (Ok(outcome), _) => panic!("{name} acknowledged a write that is not in the bucket: {outcome:?}"),
            (Err(error), _) if error.code == ErrorCode::OutcomeUnknown => {}
            (Err(error), status) => {
                assert_eq!(status, WriteStatus::Undecided, "{name} refused a committed write: {error}");
                self.with_model(|model| *model.get_write_status(marker_id) = WriteStatus::Refused);
                self.check_write_refusal(name, first_version, shape, &write, error);
            }
        }
        result.map(|outcome| outcome.version)
    }

    /// Like [`Self::check_refusal`], with the further reasons to refuse `write`.
    pub(crate) fn check_write_refusal(
        &self,
        name: &str,
        first_version: u64,
        shape: Shape,
        write: &Write,
        error: &pagevec_node::Error,
    ) {
        if error.code == ErrorCode::NamespaceNotFound && write.requires_existing_namespace {
            self.count_event("refused write to a missing namespace");
        }
        if error.code == ErrorCode::InvalidInput && self.exceeds_filter_limit(name, first_version, write) {
            self.count_event("refused delete filter");
        } else if error.code == ErrorCode::WriteBacklog
            && write.create_request(shape).depends_on_rows()
            && self.has_patch_backlog(name, first_version)
        {
            self.count_event("refused patch or conditional write");
        } else {
            self.check_refusal(name, first_version, Some(shape), error);
        }
    }

    /// Returns whether a filter of `write` matches too many rows at a version from `first_version` on.
    fn exceeds_filter_limit(&self, name: &str, first_version: u64, write: &Write) -> bool {
        let has_excess = |version: &Version| {
            let matches = version.table.values().filter(|row| Some(row.group) == write.deleted_group);
            let patched_rows = version
                .table
                .values()
                .filter(|row| Some(row.group) == write.patched_group.map(|(group, _)| group));
            matches.count() > self.topology.limits.max_filter_delete_count
                || patched_rows.count() > self.topology.limits.max_filter_patch_count
        };
        self.with_namespace(name, |namespace| namespace.has_version(first_version, has_excess))
    }

    /// Returns whether a version from `first_version` on has a committed import or too many unindexed patches.
    fn has_patch_backlog(&self, name: &str, first_version: u64) -> bool {
        let has_backlog = |version: &Version| {
            version.has_committed_import
                || version.log_patch_bytes >= self.topology.limits.max_log_patch_bytes
        };
        self.with_namespace(name, |namespace| namespace.has_version(first_version, has_backlog))
    }

    /// Deletes the namespace through node `index`, and returns the version that did it.
    pub async fn delete_namespace(&self, index: usize, name: &'static str) -> Result<u64> {
        self.send_deletion(index, name, None).await
    }

    pub(crate) async fn send_deletion(
        &self,
        index: usize,
        name: &'static str,
        identity: Option<WriteIdentity>,
    ) -> Result<u64> {
        let first_version = self.with_namespace(name, |namespace| {
            namespace.pending_deletion_count += 1;
            namespace.head.version
        });
        let result = self
            .call_node(index, async move |node| {
                Ok(node.get_retention_service().delete_namespace(name, identity).await?.version)
            })
            .await;
        match &result {
            Ok(version) => self.with_namespace(name, |namespace| {
                let exists = |version| namespace.get_version(version).shape.is_some();
                let had_content = exists(version - 1) || namespace.deletes_uploads(*version);
                assert!(*version > first_version && had_content && !exists(*version));
            }),
            Err(error) if error.code == ErrorCode::OutcomeUnknown => {}
            Err(error) => {
                self.check_refusal(name, first_version, None, error);
                self.with_namespace(name, |namespace| {
                    namespace.pending_deletion_count -= 1;
                    assert!(
                        namespace.pending_deletion_count >= 0,
                        "{name} refused an applied deletion: {error}"
                    );
                });
            }
        }
        result
    }

    /// Checks that an error which describes the namespace was true at some version during the request.
    pub(crate) fn check_refusal(
        &self,
        name: &str,
        first_version: u64,
        shape: Option<Shape>,
        error: &pagevec_node::Error,
    ) {
        let limits = &self.topology.limits;
        let is_justified = self.with_namespace(name, |namespace| match error.code {
            ErrorCode::NamespaceNotFound => {
                namespace.has_version(first_version, |version| version.shape.is_none())
            }
            ErrorCode::InvalidInput if error.message.contains("not found in the schema") => {
                namespace.has_version(first_version, |version| version.lacks_attributes)
            }
            ErrorCode::InvalidInput => namespace.has_version(first_version, |version| {
                version.shape.zip(shape).is_some_and(|(current, requested)| current != requested)
            }),
            ErrorCode::WriteBacklog => namespace.has_version(first_version, |version| {
                version.log_entry_count >= limits.max_log_entry_count
                    || version.log_index_bytes >= limits.max_log_index_bytes
            }),
            _ => true,
        });
        assert!(is_justified, "no version of {name} from {first_version} on justifies the error: {error}");
    }
}
