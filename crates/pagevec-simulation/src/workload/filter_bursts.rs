//! The client whose filter writes arrive together, and so share swaps.

use std::sync::Arc;

use futures::future::join_all;
use pagevec_serving::state::list_committed_imports;
use tokio::time::{Instant, sleep};

use super::NAMES;
use crate::simulation::GROUP_COUNT;
use crate::{Simulation, Write};

impl Simulation {
    pub(super) async fn run_filter_burst_client(self: Arc<Self>, end: Instant, max_id: u64) {
        while Instant::now() < end {
            sleep(self.random.draw_duration(200..=1000)).await;
            let has_import = list_committed_imports(&self.get_head(NAMES[0])).next().is_some();
            if !self.random.draw_bool(if has_import { 0.5 } else { 0.3 }) {
                continue;
            }
            let shape = self.choose_shape(NAMES[0]);
            let draw_group = || self.random.draw_integer(0..=GROUP_COUNT - 1);
            let draw_upserts =
                || self.generate_upserts(shape, (0..8).map(|_| self.random.draw_integer(0..=max_id)));
            let writes = (0..self.random.draw_integer(3..=8)).map(|_| match self.random.draw_index(6) {
                0 | 1 => Write { deleted_group: Some(draw_group()), ..draw_upserts() },
                // An import refuses most patches.
                2 | 3 if has_import => Write { deleted_group: Some(draw_group()), ..Write::default() },
                2 | 3 => {
                    Write { patched_group: Some((draw_group(), self.generate_patch())), ..Write::default() }
                }
                4 => self.draw_conditional_write(shape, max_id),
                _ => draw_upserts(),
            });
            join_all(writes.map(|write| self.write(self.choose_node(), NAMES[0], shape, write))).await;
        }
    }
}
