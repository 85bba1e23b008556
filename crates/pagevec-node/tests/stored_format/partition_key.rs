//! The bucket `feature_partition_key`, with a string key and an integer key that half of the rows lack.
//!
//! A lookup of one key reads only the runs that its hash selects, so another hash fails the test.

use pagevec_catalog::{Split, is_isolated_region};

use super::*;

const DIRECTORY_NAME: &str = "feature_partition_key";
const KEYED_FIXTURES: [(&Fixture, &str); 2] = [(&FIXTURES[1], "s"), (&FIXTURES[2], "i")];
const INITIAL_WRITE: Write = Write { revision: 0, upserts: 0..300, step: 1, deletes: 0..0 };
const DELETION: Write = Write { revision: 1, upserts: 0..0, step: 1, deletes: 50..54 };

#[tokio::test(start_paused = true)]
#[ignore = "runs once, and fails if the directory exists"]
async fn write_fixture() {
    let deployment = Deployment::new(1);
    let node = deployment.start_query_node().await;
    let indexer = deployment.start_indexer(&Fixture { max_run_row_count: 64, ..FIXTURES[1] }).await;
    for (fixture, key_name) in KEYED_FIXTURES {
        for write in [INITIAL_WRITE, DELETION] {
            let mut request = fixture.create_request(&write);
            request.schema.attributes.get_mut(key_name).unwrap().is_partition_key = true;
            node.write(&Scope::anonymous(fixture.name), request).await.unwrap();
            wait_until_settled(&node, fixture.name).await;
        }
    }
    indexer.drain().await;
    indexer.stop();
    deployment.save_directory(DIRECTORY_NAME).await;
}

async fn check_key_lookups(node: &Arc<Node>, fixture: &Fixture, key_name: &str, expected: &Table) {
    let mut ids_by_key = BTreeMap::<_, Vec<_>>::new();
    for (id, (_, attributes)) in expected {
        let key = attributes.get(key_name).map_or_else(Default::default, Value::to_json);
        ids_by_key.entry(serde_json::json!([key_name, "Eq", key]).to_string()).or_default().push(id.clone());
    }
    for (filter_text, expected_ids) in ids_by_key {
        let filter = Some(Filter::from_json(&filter_text.parse().unwrap()).unwrap());
        let request = LookupRequest { filter, limit: 10_000, ..LookupRequest::default() };
        let rows = node.lookup(&Scope::anonymous(fixture.name), request).await.unwrap().rows;
        assert_eq!(Vec::from_iter(rows.into_iter().map(|row| row.id)), expected_ids, "{filter_text}");
    }
}

#[tokio::test(start_paused = true)]
async fn stored_layouts_are_read_and_compacted() {
    const LATER_WRITE: Write = Write { revision: 100, upserts: 1..240, step: 2, deletes: 0..0 };
    for (fixture, key_name) in KEYED_FIXTURES {
        let deployment = Deployment::load_directory(DIRECTORY_NAME, "").await;
        let (head, manifest) = read_state(&deployment.store, fixture.name).await;
        assert!(head.log.is_empty() && head.features.reader.contains("partition_key"));
        assert!(manifest.is_partitioned_layout_complete());
        assert!(manifest.runs.iter().any(|run| is_isolated_region(&run.region)));
        let key_regions =
            manifest.regions.values().filter(|region| matches!(region.get_split(), Split::KeyHash(_)));
        assert!(key_regions.count() > 1);

        let mut expected = Table::new();
        [INITIAL_WRITE, DELETION].iter().for_each(|write| apply_write(&mut expected, fixture, write));
        let node = deployment.start_query_node().await;
        check_lookups(&node, fixture, &expected).await;
        check_key_lookups(&node, fixture, key_name, &expected).await;

        deployment.start_indexer(fixture).await;
        node.write(&Scope::anonymous(fixture.name), fixture.create_request(&LATER_WRITE)).await.unwrap();
        wait_until_settled(&node, fixture.name).await;
        apply_write(&mut expected, fixture, &LATER_WRITE);
        check_lookups(&node, fixture, &expected).await;
        check_key_lookups(&node, fixture, key_name, &expected).await;
    }
}
