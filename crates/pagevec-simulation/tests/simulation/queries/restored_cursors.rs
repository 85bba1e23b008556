//! Cursors of a namespace whose restore has just ended.

use std::time::Duration;

use pagevec_index::SearchRequest;
use pagevec_node::{Continuation, ReadBatch, ReadQuota, ReadRequest, ReadVersion};
use pagevec_simulation::{Backup, Topology, run_scenario};

use super::*;

#[test]
fn first_cursor_after_a_restore_is_accepted() {
    run_scenario(Topology::default(), async |simulation| {
        let contents = vec![(SHAPE, simulation.generate_upserts(SHAPE, 0..40).upserts)];
        simulation
            .restore_backup(NAME, &Backup { checksum: 1, version: 90, contents }, u32::MAX)
            .await
            .unwrap();
        tokio::time::sleep(Duration::from_secs(5)).await;
        for node_index in 0..3 {
            let read_pages = simulation.call_node(node_index, async |node| {
                let search =
                    SearchRequest { vector: vec![1.0; SHAPE.dimension], top_k: 5, ..Default::default() };
                let (requests, mut cursor) = ([ReadRequest::from(search)], None);
                for _ in 0..2 {
                    let batch =
                        ReadBatch { requests: &requests, cursors: &[cursor], version: ReadVersion::Current };
                    let mut permit = node.admit_query(&SCOPE)?;
                    let mut outcome =
                        node.execute_batch(&SCOPE, batch, &mut permit, &ReadQuota::default()).await?;
                    let Some(Continuation::Cursor(next)) = outcome.continuations.remove(0) else {
                        panic!("no cursor")
                    };
                    cursor = Some(next);
                }
                Ok(())
            });
            read_pages.await.unwrap();
        }
    });
}
