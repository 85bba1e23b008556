//! A standby fleet, and promotions.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use pagevec_node::{Error, Result};
use tokio::time::{Instant, sleep};

use crate::model::Mutation;
use crate::{Simulation, Topology, Write};

/// The `standby_name` of the nodes from [`Topology::first_standby_index`] on.
pub const STANDBY_NAME: &str = "next";
/// The share of the promotions that a purge follows.
const PURGE_PROBABILITY: f64 = 0.3;
/// How long after the end of the faults such a purge is awaited.
const MAX_PROOF_WAIT: Duration = Duration::from_secs(30);

impl Topology {
    /// Adds a standby fleet with the same roles, which [`Simulation::start_standby_fleet`] starts.
    pub fn add_standby_fleet(mut self) -> Self {
        self.first_standby_index = Some(self.roles.len());
        self.roles.extend_from_within(..);
        self
    }

    pub(crate) fn list_standby_nodes(&self) -> Range<usize> {
        self.first_standby_index.unwrap_or(self.roles.len())..self.roles.len()
    }
}

impl Simulation {
    /// Starts the standby nodes, and waits until each is ready and has exactly those as its members.
    pub async fn start_standby_fleet(self: &Arc<Self>) {
        let indexes = self.topology.list_standby_nodes();
        indexes.clone().for_each(|index| self.restart_node(index));
        let is_ready = |index| {
            self.get_node(index)
                .is_some_and(|node| node.is_ready() && node.list_members().len() == indexes.len())
        };
        self.wait_until("the standby fleet is ready", || indexes.clone().all(is_ready)).await;
    }

    /// Does what `pagevec promote` does with node `index`. Returns the number of fenced heads, or the first error.
    pub async fn promote_fleet(&self, index: usize) -> Result<usize> {
        let mut cursor = None::<String>;
        let mut fenced_count = 0;
        let mut first_error = None::<Error>;
        loop {
            let page =
                self.call_node(index, async move |node| node.promote_fleet(cursor.as_deref()).await).await?;
            fenced_count += page.fenced_count;
            first_error = first_error.or(page.errors.into_values().next());
            cursor = page.next_cursor;
            if cursor.is_none() {
                return first_error.map_or(Ok(fenced_count), Err);
            }
        }
    }

    /// Promotes the fleets of random nodes until `end`. After each, no other fleet may commit a new write to `name`.
    pub(crate) async fn promote_fleets_until(self: Arc<Self>, name: &'static str, end: Instant) {
        while Instant::now() < end {
            sleep(self.random.draw_duration(100..=6000)).await;
            let index = self.choose_node();
            let base = self.get_head(name);
            let Some(node) = self.get_node(index) else { continue };
            if self.promote_fleet(index).await.is_err() {
                self.count_event("interrupted promotion");
                continue;
            }
            if self.get_head(name).promotion_number > base.promotion_number {
                self.count_event("fenced head");
            }
            let other_index = self.choose_node();
            let Some(other_node) = self.get_node(other_index) else { continue };
            // A promotion cannot fence a head that is missing, or whose creation is in progress.
            if other_node.get_fleet_name() != node.get_fleet_name()
                && base.version > 0
                && !self.has_replaced_objects()
            {
                let result = self.write(other_index, name, self.choose_shape(name), Write::default()).await;
                // A promotion that has failed for its client can still store its record.
                let has_late_promotion =
                    !other_node.is_standby() && self.get_event_count("interrupted promotion") > 0;
                assert!(
                    result.is_err() || has_late_promotion,
                    "node {other_index} is fenced, but has committed {result:?}"
                );
                self.count_event("write to a fenced fleet");
            }
            if self.random.draw_bool(PURGE_PROBABILITY)
                && let Ok(version) = self.purge_traced_rows(index, name).await
            {
                // The model searches the bucket at each proof. Another promotion would delay that.
                let is_proven = || self.get_head(name).purge.proof.purged_version >= version;
                while !is_proven() && Instant::now() < end + MAX_PROOF_WAIT {
                    sleep(Duration::from_millis(500)).await;
                }
                is_proven().then(|| self.count_event("proof beside a superseded fleet"));
            }
        }
    }

    /// Writes, deletes and purges rows whose bytes the model searches for. Returns the version of the purge.
    async fn purge_traced_rows(self: &Arc<Self>, index: usize, name: &'static str) -> Result<u64> {
        let shape = self.choose_shape(name);
        self.write(index, name, shape, self.generate_traced_upserts(shape, 0..8)).await?;
        self.write(index, name, shape, Write::from_deletes(0..8)).await?;
        self.retry_on_random_nodes(|_| self.call_with_retries(name, Mutation::Purge)).await
    }

    /// Ends the first fleet while it has work that the other one has not heard of, and promotes the other one. No
    /// request follows, so each namespace must settle by itself.
    pub(crate) async fn complete_upgrade(self: &Arc<Self>) {
        let indexes = self.topology.list_standby_nodes();
        // The scans that the last faults have caused end in this time.
        sleep(crate::workload::DRAIN_DURATION).await;
        self.promote_fleet(0).await.unwrap();
        for key in self.list_keys("heads/") {
            let Some(name) = key.strip_prefix("heads/").and_then(|key| key.strip_suffix("!head")) else {
                continue;
            };
            let name = name.to_owned().leak();
            // `write` checks that a refusal is justified.
            let _ = self.purge_traced_rows(0, name).await;
        }
        (0..indexes.start).for_each(|index| self.kill_node(index));
        // Each promotion of the first fleet that is still in transit takes effect in this time.
        sleep(crate::workload::DRAIN_DURATION).await;
        self.promote_fleet(indexes.start).await.unwrap();
    }
}
