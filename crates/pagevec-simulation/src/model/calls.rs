//! Matches each effect in the history of a namespace with a distinct call of a client.
//!
//! The check uses only what clients have sent and received, and the differences between consecutive versions.

use std::collections::{BTreeMap, BTreeSet};

use pagevec_node::WriteOutcome;
use pagevec_serving::state::{Head, list_copies};

use super::{Model, NamespaceModel, WriteStatus, get_commit_version};
use crate::table::Shape;

/// The route and the body of a request. Equal values have equal fingerprints.
#[derive(Clone, Debug, PartialEq)]
pub enum Mutation {
    Write {
        marker_id: u64,
        shape: Shape,
    },
    CreateSnapshot(String),
    /// Only a call with a key may lack `pinned_version`.
    ReleaseSnapshot {
        snapshot_name: String,
        pinned_version: Option<u64>,
    },
    RestoreSnapshot(String),
    Purge,
    DeleteNamespace,
    Copy {
        source: &'static str,
    },
    CommitImport {
        job_id: u64,
        part_count: u32,
    },
}

/// The numbers of upserted, patched and deleted rows.
pub type RowCounts = [u64; 3];

pub fn get_row_counts(outcome: &WriteOutcome) -> RowCounts {
    [outcome.upserted_count, outcome.patched_count, outcome.deleted_count]
}

/// How a successful attempt relates to the version that it reports.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Attribution {
    /// That version has an execution that belongs to this call alone.
    Exclusive,
    /// That version has executed this call, possibly together with equal calls.
    Shared,
    /// That version has the effect of the call, which an earlier version may have executed.
    Cumulative,
}

/// The response to a successful attempt.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Success {
    pub version: u64,
    pub row_counts: Option<RowCounts>,
    pub attribution: Attribution,
}

/// One call of a client, which consists of one or more attempts.
#[derive(Clone, Debug)]
pub struct Call {
    pub mutation: Mutation,
    pub has_key: bool,
    /// The version of the namespace when the call began.
    pub first_version: u64,
    /// The same for the source of a copy.
    pub first_source_version: u64,
    /// Whether an attempt has succeeded or has an unknown outcome.
    pub may_have_effect: bool,
    /// Whether an attempt has got a refusal that consumes the key.
    pub is_finally_refused: bool,
    /// The first success of an attempt, whether or not the client has received it.
    pub first_success: Option<Success>,
    /// The success that has ended the call.
    pub received_success: Option<Success>,
}

/// A change that one of `mutations` must have made.
#[derive(Debug)]
struct Execution {
    version: u64,
    mutations: Vec<Mutation>,
    row_counts: Option<RowCounts>,
}

impl Call {
    fn can_explain(&self, execution: &Execution) -> bool {
        self.may_have_effect
            && self.first_version < execution.version
            && execution.mutations.contains(&self.mutation)
            && self.received_success.is_none_or(|success| {
                let is_earlier =
                    success.attribution == Attribution::Cumulative && execution.version < success.version;
                (is_earlier || execution.version == success.version)
                    && success.row_counts == execution.row_counts
            })
    }
}

/// Adds `execution` to `matching`, which is indexed by call, along an augmenting path. Returns whether there is one.
fn extend_matching<'a>(
    calls: &[Call],
    execution: &'a Execution,
    matching: &mut BTreeMap<usize, &'a Execution>,
    visited_indexes: &mut BTreeSet<usize>,
) -> bool {
    for (index, call) in calls.iter().enumerate() {
        if call.can_explain(execution)
            && visited_indexes.insert(index)
            && (matching.get(&index).copied())
                .is_none_or(|other| extend_matching(calls, other, matching, visited_indexes))
        {
            matching.insert(index, execution);
            return true;
        }
    }
    false
}

/// Returns the names and versions of the permanent snapshots that `head` has and `other` lacks.
fn subtract_snapshots(head: &Head, other: &Head) -> impl Iterator<Item = (String, u64)> {
    head.list_snapshots()
        .filter(|(_, job, _)| job.expires_at_ms.is_none() && other.find_job(job.id).is_none())
        .map(|(name, _, pin)| (name.to_owned(), pin.version))
}

/// Returns the mutations that can have `effect`.
fn list_possible_causes(effect: Mutation) -> Vec<Mutation> {
    let Mutation::ReleaseSnapshot { snapshot_name, .. } = effect.clone() else { return vec![effect] };
    vec![effect, Mutation::ReleaseSnapshot { snapshot_name, pinned_version: None }]
}

impl NamespaceModel {
    /// Returns whether `version` is a deletion that has ended at least one import, and has left none.
    pub fn deletes_uploads(&self, version: u64) -> bool {
        let (base, head) = (self.retention.get_head(version - 1), self.retention.get_head(version));
        let has_import =
            |head: &Head| head.jobs.iter().any(|job| matches!(job.kind, pagevec_catalog::JobKind::Import(_)));
        head.deleted_at_ms != base.deleted_at_ms && has_import(base) && !has_import(head)
    }

    /// Returns the mutations other than writes and restores whose effect distinguishes `version` from its base.
    pub fn list_control_effects(&self, version: u64) -> Vec<Mutation> {
        let (base, head) = (self.retention.get_head(version - 1), self.retention.get_head(version));
        if base.restore.or(head.restore).is_some() {
            let is_purged = head.purge.requested_version == version;
            let is_deleted = head.deleted_at_ms != base.deleted_at_ms;
            let effects =
                [is_purged.then_some(Mutation::Purge), is_deleted.then_some(Mutation::DeleteNamespace)];
            return effects.into_iter().flatten().collect();
        }
        let mut effects =
            Vec::from_iter(subtract_snapshots(head, base).map(|(name, _)| Mutation::CreateSnapshot(name)));
        effects.extend(subtract_snapshots(base, head).map(|(snapshot_name, version)| {
            Mutation::ReleaseSnapshot { snapshot_name, pinned_version: Some(version) }
        }));
        effects.extend(
            (head.purge.requested_version != base.purge.requested_version).then_some(Mutation::Purge),
        );
        // A provisional namespace also ends with the cancellation of its import.
        let is_deleted = base.schema.is_some()
            && head.schema.is_none()
            && (!base.is_provisional || head.deleted_at_ms != base.deleted_at_ms);
        effects.extend((is_deleted || self.deletes_uploads(version)).then_some(Mutation::DeleteNamespace));
        for (_, copy) in list_copies(head).filter(|(id, _)| get_commit_version(head, *id) == Some(version)) {
            let mut mutations = self.calls.iter().map(|call| &call.mutation);
            let mutation = mutations
                .find(|mutation| matches!(mutation, Mutation::Copy { source } if *source == copy.source));
            effects.push(mutation.expect("a client has requested the copy").clone());
        }
        effects
    }
}

impl Model {
    fn list_executions(&self, namespace: &NamespaceModel) -> Vec<Execution> {
        let mut executions = Vec::new();
        for (version, marker_id, effects) in &namespace.committed_writes {
            if let (write, WriteStatus::Repeatable { shape }) = self.get_write(*marker_id) {
                executions.push(Execution {
                    version: *version,
                    mutations: vec![Mutation::Write { marker_id: *marker_id, shape: *shape }],
                    row_counts: Some(write.count_rows(effects)),
                });
            }
        }
        for &Head { version, .. } in namespace.retention.list_heads(0).skip(1) {
            let effects = namespace.list_control_effects(version).into_iter().map(list_possible_causes);
            let restore = (namespace.retention.restore_sources.get(&version))
                .map(|names| names.iter().cloned().map(Mutation::RestoreSnapshot).collect());
            executions.extend(effects.chain(restore).map(|mutations| Execution {
                version,
                mutations,
                row_counts: None,
            }));
        }
        executions
    }

    /// Checks the history of `name` against its calls, all of whose attempts must have ended.
    pub fn check_calls(&self, name: &str) {
        let Some(namespace) = self.namespaces.get(name) else { return };
        let (calls, executions, mut matching) =
            (&namespace.calls, self.list_executions(namespace), BTreeMap::new());
        for execution in &executions {
            assert!(
                extend_matching(calls, execution, &mut matching, &mut BTreeSet::new()),
                "no distinct call to {name} explains {execution:?}; equal executions: {:?}; calls: {:?}",
                Vec::from_iter(executions.iter().filter(|other| other.mutations == execution.mutations)),
                Vec::from_iter(calls.iter().filter(|call| execution.mutations.contains(&call.mutation)))
            );
            if let [Mutation::Copy { .. }] = execution.mutations[..] {
                let base = namespace.get_version(execution.version - 1);
                assert!(
                    base.table.is_empty() && !base.has_committed_import,
                    "{name} was not empty at the commit of {execution:?}"
                );
            }
        }
        let mut exclusive_results = Vec::new();
        for call in calls {
            if let Some(Success { version, row_counts, attribution: Attribution::Exclusive }) =
                call.received_success
            {
                let result = (version, &call.mutation, row_counts);
                let is_equal = |execution: &&Execution| {
                    execution.version == version
                        && execution.row_counts == row_counts
                        && execution.mutations.contains(&call.mutation)
                };
                let earlier_count = exclusive_results.iter().filter(|other| **other == result).count();
                assert!(
                    earlier_count == 0 || earlier_count < executions.iter().filter(is_equal).count(),
                    "{name} gave {call:?} the result of another call"
                );
                exclusive_results.push(result);
            }
        }
        for writes in namespace.committed_writes.chunk_by(|left, right| left.0 == right.0) {
            let version = writes[0].0;
            assert!(
                namespace.get_version(version - 1).shape.is_some()
                    || writes.iter().any(|(_, id, _)| !self.get_write(*id).0.requires_existing_namespace),
                "a write that requires an existing namespace has created {name} at version {version}"
            );
        }
    }
}
