//! Checked writes of a client that sends several attempts. The model lets at most one of them take effect.

use futures::FutureExt;
use pagevec_index::RowId;
use pagevec_node::{ErrorCode, WriteIdentity, WriteOutcome};
use tokio::time::sleep;

use crate::Simulation;
use crate::model::WriteStatus;
use crate::table::{Shape, Table};
use crate::write::Write;
use crate::writes::check_outcome;

impl Simulation {
    /// Sends three attempts of `write` to random nodes. Their random delays let them overlap and arrive in any order.
    /// Without a key, the retries follow the response to the first attempt or the loss of its connection.
    pub(crate) async fn write_with_retries(
        &self,
        name: &'static str,
        shape: Shape,
        write: Write,
        has_key: bool,
    ) {
        let marker_id = self.with_model(|model| model.register_write(write.clone()));
        let send_attempt = async |is_retry| {
            sleep(self.random.draw_duration(0..=self.random.choose(&[20, 2000]))).await;
            let mut request = write.create_request(shape);
            request.deletes.push(RowId::Integer(marker_id));
            let key_hash = has_key.then_some(!marker_id);
            let identity =
                WriteIdentity { key_hash, fingerprint: marker_id, is_retry, ..WriteIdentity::default() };
            let result = self
                .call_node(self.choose_node(), async move |node| {
                    node.write_with_identity(name, request, Some(identity)).await
                })
                .await;
            result.map(|outcome| self.check_attempt(name, &write, marker_id, has_key, &outcome))
        };
        let first_attempt = send_attempt(false).shared();
        let send_retry = async || {
            if !has_key {
                first_attempt.clone().await.ok();
            }
            send_attempt(true).await
        };
        let (first, second, third) = futures::join!(first_attempt.clone(), send_retry(), send_retry());
        if [first, second, third]
            .iter()
            .all(|result| result.as_ref().is_err_and(|error| error.code != ErrorCode::OutcomeUnknown))
        {
            let status = self.with_model(|model| {
                std::mem::replace(model.get_write_status(marker_id), WriteStatus::Refused)
            });
            assert_eq!(status, WriteStatus::Undecided, "{name} refused every attempt of a committed write");
        }
    }

    /// With a key, every success repeats the result of the commit. Without, its version has the effect of `write`.
    fn check_attempt(
        &self,
        name: &str,
        write: &Write,
        marker_id: u64,
        has_key: bool,
        outcome: &WriteOutcome,
    ) {
        let WriteStatus::Committed { version, effects } =
            self.with_model(|model| model.get_write_status(marker_id).clone())
        else {
            panic!("{name} acknowledged an attempt of a write that is not in the bucket: {outcome:?}");
        };
        if has_key {
            assert_eq!(outcome.version, version);
            check_outcome(write, &effects, outcome);
            let head = self.get_head(name);
            if head.version > version {
                self.count_event("keyed attempt after a later version");
            }
            if head
                .idempotency_archives
                .iter()
                .any(|archive| pagevec_catalog::get_epoch(archive.id) >= version)
            {
                self.count_event("archived idempotency key");
            }
        } else if outcome.version != version {
            assert!(outcome.version > version, "{outcome:?} precedes the commit at version {version}");
            let table = self.with_namespace(name, |namespace| namespace.get_version(outcome.version).table);
            let mut rewritten = Table::clone(&table);
            let effects = write.apply(&mut rewritten);
            assert_eq!(
                [effects.count_patched_rows(), effects.upserted_ids.len() as u64],
                [outcome.patched_count, outcome.upserted_count]
            );
            assert_eq!(rewritten, *table, "{name} dropped an attempt and reported success: {outcome:?}");
            self.count_event("keyless attempt after a later version");
        }
    }
}
