//! Idempotency keys and confirmations of imports whose effect a restore or a cancellation has undone.

use pagevec_node::ErrorCode;
use pagevec_simulation::{Topology, run_scenario};

use super::import_receipts::{assert_refused, import_rows};
use super::*;

#[test]
fn a_used_confirmation_stays_invalid_after_a_restore() {
    run_scenario(Topology::default(), async |simulation| {
        let rows = simulation.generate_upserts(SHAPE, 0..5).upserts;
        let version = import_rows(&simulation, &rows, None).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        delete_rows(&simulation, 0..1).await;
        simulation.create_snapshot(0, NAME, "hold").await.unwrap();
        import_rows(&simulation, &rows, Some(version)).await.unwrap();
        // These merge the archive of the confirmed import.
        for id in 10..20 {
            import_rows(&simulation, &simulation.generate_upserts(SHAPE, [id]).upserts, None).await.unwrap();
            simulation.wait_until_settled(NAME).await;
        }
        let restore_version = simulation.restore_snapshot(0, NAME, "hold").await.unwrap();
        simulation.restore_snapshot(0, NAME, "hold").await.unwrap();
        delete_rows(&simulation, 1..2).await;
        let error = import_rows(&simulation, &rows, Some(version)).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::RepeatedImport);
        assert_refused(&simulation, &rows, restore_version).await;
        import_rows(&simulation, &rows, Some(restore_version)).await.unwrap();
    });
}

#[test]
fn an_unpublished_confirmed_import_confirms_no_other() {
    run_scenario(Topology::default(), async |simulation| {
        let rows = simulation.generate_upserts(SHAPE, 0..5).upserts;
        let first_version = import_rows(&simulation, &rows, None).await.unwrap();
        simulation.wait_until_settled(NAME).await;
        INDEXERS.for_each(|index| simulation.kill_node(index));
        delete_rows(&simulation, 0..1).await;
        let second_version = import_rows(&simulation, &rows, Some(first_version)).await.unwrap();
        assert_refused(&simulation, &rows, second_version).await;
        restart_indexers(&simulation).await;
        simulation.wait_until_settled(NAME).await;
        import_rows(&simulation, &rows, None).await.unwrap();
    });
}
