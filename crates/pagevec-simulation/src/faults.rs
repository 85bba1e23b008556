//! Random faults.

use std::sync::Arc;
use std::time::Duration;

use pagevec_catalog::{RecoveryError, format_head_copy_key, format_head_key};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use crate::fleet::format_address;
use crate::{Access, Simulation, StoreFaults};

const DAY_MS: i64 = 24 * 3600 * 1000;
/// Long enough for a node to be suspected, expire from the membership, and miss several publications.
const MAX_FAULT_MS: u64 = 30_000;

impl Simulation {
    /// Injects one fault after another until `end`, and ends each one. Several of these loops overlap faults.
    pub(crate) async fn inject_faults(self: Arc<Self>, end: Instant) {
        while timeout_at(end, sleep(self.random.draw_duration(100..=5000))).await.is_ok() {
            // A fault at a random time rarely falls between two particular requests, so half of them follow one.
            let Ok(index) = timeout_at(end, self.choose_victim()).await else { return };
            let duration = self.random.draw_duration(50..=MAX_FAULT_MS);
            self.inject_fault(index, duration.min(end.duration_since(Instant::now()))).await;
        }
    }

    /// Loses a node for good during the last requests, if another node has its role. A restart would hide a lost
    /// notification, because an indexer looks for work when it starts.
    pub(crate) async fn lose_node_near(self: Arc<Self>, end: Instant) {
        sleep_until(end - self.random.draw_duration(100..=3000)).await;
        let Ok(index) = timeout_at(end, self.choose_victim()).await else { return };
        let roles = &self.topology.roles;
        if roles.iter().filter(|role| **role == roles[index]).count() > 1 {
            self.count_event("fault: permanent loss");
            self.lose_node(index);
        }
    }

    /// Cuts one node off for long enough that its peers exclude it, even if another fault heals the network.
    pub(crate) async fn isolate_node_until(self: Arc<Self>, end: Instant) {
        self.count_event("fault: lasting partition");
        let index = self.choose_node();
        while Instant::now() < end {
            self.network.isolate(&format_address(index));
            sleep(Duration::from_millis(10)).await;
        }
        self.heal_network();
    }

    /// Rolls back or deletes the head of `name` until `end`, and recovers it each time. A node is paused from the
    /// moment at which the older head is saved, so that it resumes with exactly that version in its cache.
    pub(crate) async fn damage_head_until(self: Arc<Self>, name: &'static str, end: Instant) {
        let (random, key) = (&self.random, format_head_key(name));
        while timeout_at(end, sleep(random.draw_duration(500..=8000))).await.is_ok() {
            let Ok(index) = timeout_at(end, self.choose_victim()).await else { return };
            if self.get_object(&format_head_copy_key(name)).is_none() {
                continue;
            }
            let old_head = self.get_object(&key).filter(|_| random.draw_bool(0.7));
            self.pause_node(index);
            sleep(random.draw_duration(10..=random.choose(&[300, 3000, 8000]))).await;
            self.count_event(if old_head.is_some() {
                "fault: head rollback"
            } else {
                "fault: head deletion"
            });
            self.replace_object(&key, old_head);
            self.resume_node(index);
            sleep(random.draw_duration(0..=random.choose(&[300, 4000]))).await;
            // An uncommitted upload also requires the flag. The model checks that no version is lost with it either.
            let mut accepts_data_loss = false;
            while let Err(error) = self.recover_head(name, accepts_data_loss).await {
                tracing::debug!(%error, "the recovery failed");
                accepts_data_loss |= match &error {
                    RecoveryError::SeveralLosses(losses) => {
                        matches!(
                            losses[..],
                            [RecoveryError::DataLoss { .. }, RecoveryError::LaterPins { .. }]
                        )
                    }
                    error => matches!(error, RecoveryError::DataLoss { .. }),
                };
            }
            self.count_event(if accepts_data_loss { "head recovery with the flag" } else { "head recovery" });
        }
    }

    async fn choose_victim(&self) -> usize {
        if self.random.draw_bool(0.5) {
            return self.choose_node();
        }
        let target = self.random.choose(&[
            Access::CopySwap,
            Access::CopySwap,
            Access::Swap,
            Access::Put,
            Access::List,
            Access::Delete,
        ]);
        // A greater index is that of the operator.
        let node_count = self.topology.roles.len();
        self.intercept(move |node, access, key| {
            node < node_count && access == target && !crate::is_membership_key(key)
        })
        .await
        .node
    }

    async fn inject_fault(self: &Arc<Self>, index: usize, duration: Duration) {
        match self.random.draw_integer(0..=10) {
            0 | 1 => {
                self.count_event("fault: crash");
                self.kill_node(index);
                sleep(duration).await;
                self.restart_node(index);
            }
            2..=4 => {
                self.count_event("fault: pause");
                self.pause_node(index);
                sleep(duration).await;
                match self.random.draw_bool(0.8) {
                    true => self.resume_node(index),
                    // To its peers this is a power loss: silence first, and a new process later.
                    false => self.restart_node(index),
                }
            }
            5 | 6 => {
                self.count_event("fault: partition");
                match self.random.draw_bool(0.5) {
                    true => self.isolate_node(index),
                    false => {
                        self.network.block_link(&format_address(index), &format_address(self.choose_node()))
                    }
                }
                sleep(duration).await;
                self.heal_network();
            }
            7 => {
                self.count_event("fault: clock jump");
                let jump_ms = self.random.choose(&[60_000, 100 * DAY_MS]) * self.random.choose(&[-1, 1]);
                self.set_clock_skew(index, jump_ms);
                sleep(duration).await;
                self.set_clock_skew(index, 0);
            }
            8 => {
                self.count_event("fault: store unreachable");
                self.bucket.faults.lock().disconnected_node = Some(index);
                sleep(duration).await;
                self.bucket.faults.lock().disconnected_node = None;
            }
            9 => {
                self.count_event("fault: graceful restart");
                let drain = self.call_node(index, async |node| {
                    node.drain().await;
                    Ok(())
                });
                let _ = tokio::time::timeout(duration, drain).await;
                self.restart_node(index);
            }
            _ => {
                self.count_event("fault: late swap");
                let target = self.random.choose(&[Access::CopySwap, Access::Swap]);
                let swap = self.intercept(move |_, access, _| access == target);
                if let Ok(mut swap) = tokio::time::timeout(duration, swap).await {
                    swap.fail_response();
                    sleep(duration / 4).await;
                    swap.resume();
                }
            }
        }
    }

    /// Enables a random subset of the store's faults, since all of them at once would leave little progress.
    pub(crate) fn draw_store_faults(&self) -> StoreFaults {
        let draw_rate = || self.random.choose(&[0.0, 0.0, 0.01, 0.1]);
        StoreFaults {
            write_only_node: None,
            denied_requests: None,
            intact_download_limit: None,
            upload_limit: None,
            response_delay: Duration::ZERO,
            slow_node: None,
            error_rate: draw_rate(),
            throttle_rate: draw_rate(),
            applied_error_rate: draw_rate(),
            late_effect_rate: draw_rate(),
            delay_rate: draw_rate() / 4.0,
            corruption_rate: draw_rate() / 2.0,
            failing_requests: None,
            disconnected_node: None,
            read_only_nodes: Vec::new(),
        }
    }
}
