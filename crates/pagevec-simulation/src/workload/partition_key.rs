//! The client that declares a partition key, and again after a restore or a deletion has removed it.

use std::sync::Arc;

use pagevec_node::Result;
use tokio::time::{Instant, sleep};

use super::NAMES;
use crate::model::Mutation;
use crate::{Simulation, Write};

impl Simulation {
    pub(super) async fn run_partition_key_client(self: Arc<Self>, end: Instant, max_id: u64) {
        if self.random.draw_bool(0.6) {
            sleep((end - Instant::now()) * self.random.draw_integer(1..=9) as u32 / 10).await;
        }
        while Instant::now() < end {
            if self.get_head(NAMES[0]).schema.is_none_or(|schema| schema.get_partition_key().is_none()) {
                let _ = self.declare_partition_key(NAMES[0], max_id).await;
            }
            sleep(self.random.draw_duration(10..=2000)).await;
        }
    }

    async fn declare_partition_key(self: &Arc<Self>, name: &'static str, max_id: u64) -> Result<()> {
        let index = self.choose_node();
        let shape = self.choose_shape(name);
        if self.random.draw_bool(0.8) {
            let write = Write { declares_partition_key: true, ..Write::default() };
            return self.write(index, name, shape, write).await.map(drop);
        }
        let job_id = self.begin_keyed_import(index, name, shape, true).await?;
        let rows =
            self.generate_upserts(shape, (0..40).map(|_| self.random.draw_integer(0..=max_id))).upserts;
        self.retry_on_random_nodes(|index| self.put_import_part(index, name, (job_id, 0), shape, &rows))
            .await?;
        let commit = |_| self.call_with_retries(name, Mutation::CommitImport { job_id, part_count: 1 });
        self.retry_on_random_nodes(commit).await.map(drop)
    }

    /// Panics if the namespace has a partition key, but not all of its rows in that layout.
    pub fn assert_converted(&self, name: &str) {
        let has_key = self.get_head(name).schema.is_some_and(|schema| schema.get_partition_key().is_some());
        let unconverted_count = self.with_namespace(name, |namespace| namespace.unconverted_row_count);
        assert!(!has_key || unconverted_count == 0, "{name} has {unconverted_count} unconverted rows");
    }
}
