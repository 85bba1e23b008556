//! Attributes with `filterable: false`.

use pagevec_index::{AttributeSchema, ScalarType, WriteRequest};
use pagevec_simulation::{Topology, run_scenario};

use super::*;

async fn make_unfilterable(simulation: &Simulation, name: &str) {
    let (mut request, attribute_type) = (WriteRequest::default(), ScalarType::Int.into());
    request.schema.attributes.insert(name.to_owned(), AttributeSchema { attribute_type, filterable: false });
    simulation.call_node(0, async move |node| node.write(NAME, request).await).await.unwrap();
}

#[test]
fn run_has_no_column_or_key_index_for_an_unfilterable_attribute() {
    run_scenario(Topology::default(), async |simulation| {
        let write = simulation.generate_upserts(SHAPE, 0..40);
        let build_run = async || {
            simulation.write(0, NAME, SHAPE, write.clone()).await.unwrap();
            simulation.wait_until_settled(NAME).await;
            let [run] = read_manifest(&simulation).runs.try_into().unwrap();
            simulation.delete_namespace(0, NAME).await.unwrap();
            run.info
        };
        let filterable = build_run().await;
        simulation.write(0, NAME, SHAPE, Write::default()).await.unwrap();
        make_unfilterable(&simulation, "serial").await;
        let unfilterable = build_run().await;
        // A distinct value takes at least 1 byte in the column, and 8 in the key index.
        assert!(unfilterable.memory_bytes + 40 <= filterable.memory_bytes, "{unfilterable:?} {filterable:?}");
        assert!(
            unfilterable.stored_bytes + 9 * 40 <= filterable.stored_bytes,
            "{unfilterable:?} {filterable:?}"
        );
    });
}

#[test]
fn delete_filter_applies_to_an_import_after_its_attribute_becomes_unfilterable() {
    run_scenario(Topology::default(), async |simulation| {
        INDEXERS.for_each(|index| simulation.kill_node(index));
        let job_id = simulation.begin_import(0, NAME, SHAPE).await.unwrap();
        let mut rows = simulation.generate_upserts(SHAPE, 0..36).upserts;
        rows.iter_mut().for_each(|(id, row)| row.group = id % 3);
        simulation.put_import_part(1, NAME, (job_id, 0), SHAPE, &rows).await.unwrap();
        simulation.commit_import(2, NAME, job_id, 1).await.unwrap();
        simulation.write(0, NAME, SHAPE, Write { deleted_group: Some(1), ..Write::default() }).await.unwrap();
        make_unfilterable(&simulation, "group").await;
        restart_indexers(&simulation).await;
        simulation.wait_until_settled(NAME).await;
        assert_eq!(simulation.get_head(NAME).publications.back().unwrap().row_count, 24);
    });
}
