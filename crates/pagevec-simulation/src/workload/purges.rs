//! The rows whose bytes the model searches for, and the purges that meet open imports or further purges.

use std::sync::Arc;
use std::time::Duration;

use pagevec_node::Result;
use tokio::time::{Instant, sleep};

use crate::model::{Mutation, TRACED_COORDINATE, TRACED_DIMENSION};
use crate::{Shape, Simulation, Write};

const TRACED_ROW_PROBABILITY: f64 = 0.3;
/// The values of the other coordinates of a traced vector, which are the digits of the row's serial number.
const DIGIT_COORDINATES: [f32; 12] = [-6.0, -5.0, -4.0, -3.0, -2.0, -1.0, 1.0, 2.0, 3.0, 4.0, 5.0, 6.0];
const PURGE_TIMEOUT: Duration = Duration::from_secs(60);
/// The purge whose proof must be stored while further purges arrive.
const AWAITED_PURGE_INDEX: usize = 2;

impl Simulation {
    /// Like [`Self::generate_upserts`], but gives some rows a vector that no other row has.
    pub(crate) fn generate_traced_upserts(&self, shape: Shape, ids: impl IntoIterator<Item = u64>) -> Write {
        let (mut write, radix) = (self.generate_upserts(shape, ids), DIGIT_COORDINATES.len() as u64);
        let digit_count = TRACED_DIMENSION as u32 - 1;
        for row in write.upserts.values_mut().filter(|row| row.serial < radix.pow(digit_count)) {
            if shape.dimension == TRACED_DIMENSION && self.random.draw_bool(TRACED_ROW_PROBABILITY) {
                let digits = (0..digit_count)
                    .map(|index| DIGIT_COORDINATES[(row.serial / radix.pow(index) % radix) as usize]);
                row.vector = std::iter::once(TRACED_COORDINATE).chain(digits).collect();
            }
        }
        write
    }

    /// Writes, deletes and purges rows that an uncommitted import also holds.
    pub(super) async fn purge_with_open_import(self: &Arc<Self>, name: &'static str) -> Result<()> {
        let (index, shape) = (self.choose_node(), self.choose_shape(name));
        let write = self.generate_traced_upserts(shape, 0..8);
        let job_id = self.begin_import(index, name, shape).await?;
        let purge = async {
            self.put_import_part(index, name, (job_id, 0), shape, &write.upserts).await?;
            self.write(index, name, shape, write).await?;
            self.write(index, name, shape, Write::from_deletes(0..8)).await?;
            self.call_with_retries(name, Mutation::Purge).await?;
            sleep(self.random.draw_duration(1000..=5000)).await;
            Ok(())
        };
        purge.await.and(self.cancel_job(index, name, job_id).await)
    }

    pub(super) async fn delete_and_purge_namespace(self: &Arc<Self>, name: &'static str) -> Result<()> {
        self.call_with_retries(name, Mutation::DeleteNamespace).await?;
        self.call_with_retries(name, Mutation::Purge).await.map(drop)
    }

    /// Checks that the last purge gets its proof and its second listing without a request, also if the namespace is
    /// deleted. Requires that no fault is active and no job blocks a proof.
    pub(super) async fn check_purge_completion(&self, name: &'static str) {
        self.wait_until_settled(name).await;
        let purge = self.get_head(name).purge;
        assert_eq!(purge.proof.erased_through_version, purge.requested_version, "{name} is not purged");
        // A committer with clock skew can have recorded a time that is days ahead.
        if purge.needs_relisting && purge.proven_at_ms <= Some(self.random.get_unix_time_ms()) {
            sleep(self.topology.indexer.purge_relisting_delay).await;
            self.wait_until("the purge has its second listing", || {
                !self.get_head(name).purge.needs_relisting
            })
            .await;
            self.assert_no_garbage(name);
        }
    }

    /// Overwrites rows and purges without a pause. Requires that no fault is active and no job blocks a proof.
    pub(super) async fn check_purge_progress(&self, index: usize, name: &'static str) {
        let (deadline, mut versions) = (Instant::now() + PURGE_TIMEOUT, Vec::new());
        let get_erased_version = || self.get_head(name).purge.proof.erased_through_version;
        while versions.get(AWAITED_PURGE_INDEX).is_none_or(|&version| get_erased_version() < version) {
            assert!(
                Instant::now() < deadline,
                "{name} is erased only through version {} after {} purges in {PURGE_TIMEOUT:?}",
                get_erased_version(),
                versions.len()
            );
            let shape = self.choose_shape(name);
            let write = self.generate_traced_upserts(shape, [self.random.draw_integer(0..=8)]);
            // `write` checks that a refusal is justified.
            let _ = self.write(index, name, shape, write).await;
            versions.extend(self.purge_namespace(index, name).await);
        }
        tracing::info!(remaining_ms = (deadline - Instant::now()).as_millis(), "a repeated purge is proven");
        self.count_event("proof under repeated purges");
        self.wait_until_settled(name).await;
    }
}
