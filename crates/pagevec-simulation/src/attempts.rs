//! Sends one attempt of a call to a node, and checks the response against the version that it reports.

use pagevec_index::RowId;
use pagevec_node::{Error, ErrorCode, Result, Scope, WriteIdentity};
use tokio::time::timeout;

use crate::Simulation;
use crate::model::{Attribution, Call, Mutation, Success, get_row_counts};
use crate::table::{Shape, Table};
use crate::writes::{check_outcome, reports_effects};

impl Simulation {
    pub(crate) async fn execute_attempt(
        &self,
        name: &'static str,
        call: &Call,
        identity: WriteIdentity,
    ) -> Result<Success> {
        match call.mutation {
            Mutation::Write { marker_id, shape } => {
                self.attempt_write(name, call, identity, marker_id, shape).await
            }
            Mutation::Copy { source } => self.attempt_copy(name, call, identity, source).await,
            Mutation::CommitImport { job_id, part_count } => {
                // The job id identifies the call, and the response has no version.
                self.commit_import(self.choose_node(), name, job_id, part_count).await?;
                Ok(Success { version: job_id, row_counts: None, attribution: Attribution::Cumulative })
            }
            _ => self.attempt_retention_change(name, call, identity).await,
        }
    }

    async fn attempt_write(
        &self,
        name: &'static str,
        call: &Call,
        identity: WriteIdentity,
        marker_id: u64,
        shape: Shape,
    ) -> Result<Success> {
        let (write, first_version) =
            (self.with_model(|model| model.get_write(marker_id).0.clone()), self.get_head(name).version);
        let mut request = write.create_request(shape);
        request.deletes.push(RowId::Integer(marker_id));
        let send = self.call_node(self.choose_node(), async move |node| {
            node.write_with_identity(&Scope::anonymous(name), request, Some(identity)).await
        });
        let outcome = send
            .await
            .inspect_err(|error| self.check_write_refusal(name, first_version, shape, &write, error))?;
        let (version, row_counts) = (outcome.version, get_row_counts(&outcome));
        let content = self.with_namespace(name, |namespace| namespace.get_version(version));
        let mut rewritten = Table::clone(&content.table);
        let is_redundant = write.count_rows(&write.apply(&mut rewritten)) == row_counts
            && rewritten == *content.table
            && content.shape == Some(shape);
        let effects = self.with_namespace(name, |namespace| {
            // Equal writes of one swap can have different effects.
            let writes =
                namespace.committed_writes.iter().filter(|write| (write.0, write.1) == (version, marker_id));
            writes
                .map(|write| &write.2)
                .max_by_key(|effects| reports_effects(&outcome, &write, effects))
                .cloned()
        });
        if !call.has_key && is_redundant && version >= call.first_version {
            if effects.is_none() {
                self.count_event("keyless attempt after a later version");
            }
            return Ok(Success {
                version,
                row_counts: Some(row_counts),
                attribution: Attribution::Cumulative,
            });
        }
        let effects = (effects.filter(|_| version > call.first_version))
            .unwrap_or_else(|| panic!("{name} dropped an attempt of {call:?} and reported {outcome:?}"));
        check_outcome(&write, &effects, &outcome);
        let head = self.get_head(name);
        if call.has_key && head.version > version {
            self.count_event("keyed attempt after a later version");
        }
        let mut archives = head.idempotency_archives.iter();
        if call.has_key && archives.any(|archive| pagevec_catalog::get_epoch(archive.id) >= version) {
            self.count_event("archived idempotency key");
        }
        let request = write.create_request(shape);
        let is_idempotent = !request.has_filter() && !request.depends_on_rows();
        let attribution = if is_idempotent { Attribution::Shared } else { Attribution::Exclusive };
        Ok(Success { version, row_counts: Some(row_counts), attribution })
    }

    async fn attempt_retention_change(
        &self,
        name: &'static str,
        call: &Call,
        identity: WriteIdentity,
    ) -> Result<Success> {
        let (mutation, first_version) = (call.mutation.clone(), self.get_head(name).version);
        // These permit one effect for each attempt. `Model::check_calls` permits one for each call.
        self.with_namespace(name, |namespace| match mutation.clone() {
            Mutation::ReleaseSnapshot { snapshot_name, .. } => {
                namespace.retention.released_names.insert(snapshot_name);
            }
            Mutation::RestoreSnapshot(snapshot) => namespace.retention.restored_names.push(snapshot),
            Mutation::DeleteNamespace => namespace.pending_deletion_count += 1,
            _ => {}
        });
        let send = self.call_node(self.choose_node(), async move |node| {
            let (service, identity) = (node.get_retention_service(), Some(identity));
            match mutation {
                Mutation::CreateSnapshot(snapshot) => {
                    Ok(service.create_snapshot(name, &snapshot, identity).await? + 1)
                }
                Mutation::ReleaseSnapshot { snapshot_name, pinned_version } => {
                    service.release_snapshot(name, &snapshot_name, pinned_version, identity).await
                }
                Mutation::RestoreSnapshot(snapshot) => {
                    service.restore_snapshot(name, &snapshot, identity).await
                }
                Mutation::Purge => service.purge_namespace(name, identity).await,
                Mutation::DeleteNamespace => Ok(service.delete_namespace(name, identity).await?.version),
                other => unreachable!("{other:?} is no retention change"),
            }
        });
        let version = send.await.inspect_err(|error| self.check_refusal(name, first_version, None, error))?;
        let has_effect = self.with_namespace(name, |namespace| match &call.mutation {
            Mutation::RestoreSnapshot(snapshot) => {
                let pinned_version = namespace.retention.list_pinned_versions(snapshot, version)[0];
                pinned_version.map(|pinned| namespace.get_version(pinned).table)
                    == Some(namespace.get_version(version).table)
            }
            Mutation::ReleaseSnapshot { snapshot_name, pinned_version } => {
                matches!(
                    namespace.retention.list_pinned_versions(snapshot_name, version - 1)[..],
                    [Some(released), None, ..] if pinned_version.is_none_or(|expected| released == expected)
                )
            }
            mutation => namespace.list_control_effects(version).contains(mutation),
        });
        assert!(
            has_effect && version > call.first_version,
            "version {version} of {name} is not that of {call:?}"
        );
        Ok(Success { version, row_counts: None, attribution: Attribution::Exclusive })
    }

    /// The client disconnects after a random time, which abandons the copy at any of its steps.
    async fn attempt_copy(
        &self,
        name: &'static str,
        call: &Call,
        identity: WriteIdentity,
        source: &'static str,
    ) -> Result<Success> {
        let client_timeout =
            self.random.draw_duration(if self.random.draw_bool(0.3) { 100..=2000 } else { 8000..=20_000 });
        let send = self.call_node(self.choose_node(), async move |node| {
            (timeout(
                client_timeout,
                node.copy_namespace(&Scope::anonymous(name), &Scope::anonymous(source), identity),
            )
            .await)
                .unwrap_or_else(|_| Err(Error::new(ErrorCode::OutcomeUnknown, "the client has disconnected")))
        });
        let outcome = send.await?;
        let rows = self.with_model(|model| {
            let retention = &model.namespaces[name].retention;
            let &(job_id, version) = retention.get_head(outcome.version).finished_imports.back()?;
            model
                .find_copied_rows(retention.get_head(version - 1), job_id)
                .filter(|_| version == outcome.version)
        });
        let rows = (rows.filter(|_| outcome.version > call.first_version))
            .unwrap_or_else(|| panic!("{outcome:?} of {name} is not the publication of {call:?}"));
        assert_eq!(outcome.row_count, rows.len() as u64, "{call:?}");
        assert!(
            self.with_namespace(source, |namespace| {
                namespace.has_version(call.first_source_version, |version| version.table == rows)
            }),
            "{outcome:?} of {name} has rows that {source} did not have during {call:?}"
        );
        self.count_event("acknowledged copy");
        Ok(Success { version: outcome.version, row_counts: None, attribution: Attribution::Cumulative })
    }
}
