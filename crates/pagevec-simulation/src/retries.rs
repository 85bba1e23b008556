//! The client that sends each mutation as several attempts, over a network that loses and delays them.

use std::sync::Arc;

use pagevec_node::{Error, ErrorCode, Result, WriteIdentity};
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::Simulation;
use crate::model::{Call, Mutation, Success, WriteStatus};
use crate::table::Shape;
use crate::write::Write;

const MAX_ATTEMPT_COUNT: usize = 3;

impl Simulation {
    /// Returns a body that any number of calls can send.
    pub(crate) fn register_body(&self, shape: Shape, write: Write) -> Mutation {
        self.with_model(|model| {
            let marker_id = model.register_write(write);
            *model.get_write_status(marker_id) = WriteStatus::Repeatable { shape };
            Mutation::Write { marker_id, shape }
        })
    }

    /// Sends `mutation` as an SDK does, with or without a key, and returns the reported version. Each attempt can be
    /// refused by a proxy, lose its response, or arrive after the call has ended.
    pub(crate) async fn call_with_retries(
        self: &Arc<Self>,
        name: &'static str,
        mutation: Mutation,
    ) -> Result<u64> {
        let source = if let Mutation::Copy { source } = mutation { source } else { name };
        // A proxy may repeat a release without the mark of a retry.
        let marks_retries =
            !matches!(mutation, Mutation::ReleaseSnapshot { .. }) || self.random.draw_bool(0.5);
        let call = Call {
            has_key: self.random.draw_bool(0.4)
                || matches!(mutation, Mutation::ReleaseSnapshot { pinned_version: None, .. }),
            mutation,
            first_version: self.get_head(name).version,
            first_source_version: self.get_head(source).version,
            may_have_effect: false,
            is_finally_refused: false,
            first_success: None,
            received_success: None,
        };
        let call_index = self.with_namespace(name, |namespace| {
            namespace.calls.push(call);
            namespace.calls.len() - 1
        });
        for attempt_index in 0..MAX_ATTEMPT_COUNT {
            let attempt = self.clone().send_attempt(name, call_index, marks_retries && attempt_index > 0);
            match self.random.draw_index(10) {
                0 => self.count_event("attempt refused by a proxy"),
                1 | 2 => drop(attempt.await),
                3 | 4 => {
                    let delay = self.random.draw_duration(self.random.choose(&[1..=200, 500..=8000]));
                    self.delayed_attempts.lock().spawn(async move {
                        sleep(delay).await;
                        attempt.await.ok();
                    });
                }
                _ => match attempt.await {
                    Ok(success) => {
                        self.with_namespace(name, |namespace| {
                            namespace.calls[call_index].received_success = Some(success)
                        });
                        return Ok(success.version);
                    }
                    Err(error) if error.is_transient() || error.code == ErrorCode::OutcomeUnknown => {}
                    Err(error) => return Err(error),
                },
            }
            sleep(self.random.draw_duration(1..=500)).await;
        }
        Err(Error::new(ErrorCode::OutcomeUnknown, "no attempt has received a final response"))
    }

    async fn send_attempt(
        self: Arc<Self>,
        name: &'static str,
        call_index: usize,
        is_retry: bool,
    ) -> Result<Success> {
        let call = self.with_namespace(name, |namespace| namespace.calls[call_index].clone());
        let fingerprint = match &call.mutation {
            Mutation::Write { marker_id, .. } => *marker_id,
            mutation => xxh3_64(format!("{mutation:?}").as_bytes()),
        };
        let key_hash = call.has_key.then_some(!(call_index as u64));
        let identity = WriteIdentity { key_hash, fingerprint, is_retry, ..WriteIdentity::default() };
        if call.received_success.is_some() && !identity.may_be_repetition() {
            self.count_event("keyless first attempt after its retry");
        }
        let result = self.execute_attempt(name, &call, identity).await;
        tracing::debug!(name, call_index, ?call.mutation, call.has_key, is_retry, ?result, "an attempt has ended");
        if let Err(error) = &result {
            use ErrorCode::{Conflict, InvalidInput, NamespaceNotFound, SnapshotNotFound};
            let is_final =
                matches!(error.code, Conflict | InvalidInput | NamespaceNotFound | SnapshotNotFound);
            assert!(
                !(is_final && call.has_key && call.first_success.is_some()),
                "{name} refused the repeated key of {call:?}: {error}"
            );
        }
        self.with_namespace(name, |namespace| {
            let call = &mut namespace.calls[call_index];
            call.may_have_effect |=
                result.as_ref().err().is_none_or(|error| error.code == ErrorCode::OutcomeUnknown);
            call.is_finally_refused |= call.first_version > 0
                && matches!(call.mutation, Mutation::ReleaseSnapshot { pinned_version: None, .. })
                && result.as_ref().is_err_and(|error| error.code == ErrorCode::SnapshotNotFound);
            if let Ok(success) = result {
                assert!(!call.is_finally_refused, "{name} executed {call:?} after its refusal");
                let first_success = *call.first_success.get_or_insert(success);
                assert!(!call.has_key || success == first_success, "{name} gave {call:?} also {success:?}");
            }
        });
        result
    }
}
