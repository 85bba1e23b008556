//! Compaction of a namespace with many regions.

use pagevec_node::PublicationKind;
use pagevec_simulation::{Simulation, Topology, Write, run_scenario};

use crate::{NAME, SHAPE, count_publications, index_rows};

fn get_run_count(simulation: &Simulation) -> usize {
    simulation.get_head(NAME).publications.back().unwrap().run_count as usize
}

#[test]
fn regions_that_are_due_together_share_publications() {
    let mut topology = Topology::default();
    topology.indexer.max_run_row_count = 100;
    run_scenario(topology, async |simulation| {
        index_rows(&simulation, 0, 0..900).await;
        let leaf_count = get_run_count(&simulation);
        assert!(leaf_count >= 12);

        simulation.write(0, NAME, SHAPE, Write::from_deletes((0..900).step_by(2))).await.unwrap();
        index_rows(&simulation, 0, 800..1100).await;
        assert_eq!(get_run_count(&simulation), leaf_count);
        let publication_count = count_publications(&simulation, PublicationKind::Compaction);
        assert!((1..=leaf_count / 3).contains(&publication_count), "{publication_count} publications");
        simulation.assert_no_garbage(NAME);
    });
}
