//! Listings report the unfinished work of namespaces that clients cannot read.

use pagevec_simulation::{Backup, Topology, run_scenario};

use super::*;

#[test]
fn listing_reports_an_unfinished_restore() {
    for step_count in 0..3 {
        run_scenario(Topology::default(), async |simulation| {
            let contents = vec![(SHAPE, simulation.generate_upserts(SHAPE, 0..9).upserts); 4];
            let backup = Backup { checksum: 1, version: 9, contents };
            let list_work = async || {
                let page = simulation.call_node(0, async |node| node.list_namespaces("", None, 9).await);
                page.await.unwrap().pending_work
            };
            simulation.restore_backup(NAME, &backup, step_count).await.unwrap();
            // The first listing would store a tombstone.
            for _ in 0..2 {
                assert!(list_work().await[NAME].is_restoring, "after {step_count} steps");
                tokio::time::sleep(std::time::Duration::from_secs(1)).await;
            }
            simulation.restore_backup(NAME, &backup, u32::MAX).await.unwrap();
            assert!(list_work().await.is_empty());
        });
    }
}
