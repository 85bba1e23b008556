//! The queries that the recall check sends beside those of its validation set.

use pagevec_simulation::{Topology, run_scenario};

use super::*;

const ROW_COUNT: u64 = 6_000;
const WIDE_SHAPE: Shape = Shape { dimension: 32, metric: Metric::Cosine };

#[test]
fn the_check_measures_group_limits_and_queries_at_deleted_clusters() {
    let mut topology = Topology::default();
    topology.indexer.max_run_row_count = ROW_COUNT as _;
    topology.indexer.min_segment_row_count = 1_000;
    topology.indexer.max_probe_count = 64;
    topology.limits.max_exact_bytes = 0;
    run_scenario(topology, async |simulation| {
        let publish_write = async |write: Write| {
            let version = simulation.write(0, NAME, WIDE_SHAPE, write).await.unwrap();
            simulation.wait_until_settled(NAME).await;
            let head = simulation.get_head(NAME);
            let publications = head.publications.iter().filter(|publication| publication.version > version);
            let recalls = Vec::from_iter(publications.filter_map(|check| check.exclusion_query_recall));
            assert!(!recalls.is_empty() && recalls.iter().all(|&recall| recall >= 0.95), "{recalls:?}");
        };
        let count_deleted_row_queries = || simulation.get_event_count("validation query of a deleted row");
        publish_write(simulation.generate_upserts(WIDE_SHAPE, 0..ROW_COUNT)).await;
        assert!(simulation.get_event_count("validation search with a group limit") >= 16);
        assert!(simulation.get_event_count("one read plan for a group limit") >= 16);
        publish_write(Write::from_deletes(0..ROW_COUNT / 10)).await;
        assert_eq!(count_deleted_row_queries(), 0);
        publish_write(Write::from_deletes(0..ROW_COUNT * 3 / 4)).await;
        let query_count = count_deleted_row_queries();
        assert!(query_count > 0);
        // The compaction has removed the deleted rows.
        publish_write(simulation.generate_upserts(WIDE_SHAPE, 0..ROW_COUNT / 10)).await;
        assert_eq!(count_deleted_row_queries(), query_count);
        simulation.assert_no_garbage(NAME);
    });
}
