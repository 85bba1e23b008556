//! The clients that send equal requests, copies, and writes that require an existing namespace.

use std::sync::Arc;

use tokio::time::{Instant, sleep};

use super::NAMES;
use crate::model::Mutation;
use crate::{Simulation, Write};

const MAX_POOLED_ID: u64 = 2;

impl Simulation {
    /// Runs two clients that draw their bodies from a pool of three, which change the same few rows.
    pub(super) async fn run_pooled_clients(self: Arc<Self>, end: Instant) {
        // The other clients choose the shape meanwhile.
        sleep(self.random.draw_duration(500..=2000)).await;
        let (name, shape) = (NAMES[0], self.choose_shape(NAMES[0]));
        let upsert = self.generate_upserts(shape, 0..=MAX_POOLED_ID);
        let deleted_group = self.random.draw_bool(0.5).then_some(upsert.upserts[&1].group);
        let delete = Write { deleted_group, ..Write::from_deletes([0]) };
        let pool = [upsert, delete, self.draw_conditional_write(shape, MAX_POOLED_ID)]
            .map(|write| self.register_body(shape, write));
        let run_client = || async {
            while Instant::now() < end {
                let _ = self.call_with_retries(name, self.random.choose(&pool)).await;
                sleep(self.random.draw_duration(100..=3000)).await;
            }
        };
        futures::join!(run_client(), run_client());
    }

    /// Copies the first namespace to the second, and fills, empties and deletes the second.
    pub(super) async fn run_copying_client(self: Arc<Self>, end: Instant, max_id: u64) {
        let [source, name] = NAMES;
        while Instant::now() < end {
            let shape = self.choose_shape(name);
            let register_write =
                |write| self.register_body(shape, Write { requires_existing_namespace: true, ..write });
            let is_empty = self.with_namespace(name, |namespace| {
                namespace.get_version(namespace.head.version).table.is_empty()
            });
            let mutation = match self.random.draw_index(10) {
                0 => Mutation::Copy { source },
                1..=4 if is_empty => Mutation::Copy { source },
                1..=6 => Mutation::DeleteNamespace,
                7 => register_write(Write::from_deletes(0..=max_id)),
                _ => register_write(self.generate_upserts(shape, [self.random.draw_integer(0..=max_id)])),
            };
            let _ = self.call_with_retries(name, mutation).await;
            sleep(self.random.draw_duration(10..=2000)).await;
        }
    }
}
