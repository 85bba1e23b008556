//! An indexer rewrites the runs of format 1 without any request from a client.

use std::time::Duration;

use pagevec_catalog::format_head_key;
use pagevec_catalog::upgrade::version_1;
use pagevec_index::FORMAT_VERSION;
use pagevec_node::Scope;
use pagevec_storage::{Priority, Store};

use crate::delete_counts::{HEADER_LENGTH, replace_body};
use crate::deployment::{Deployment, wait_until_settled};
use crate::rows::FIXTURES;
use crate::{check_export, check_lookups, check_searches, compute_stored_table, read_state};

/// Changes `maintenance_due_ms`, the last field before the receipts, from `Some(0)` to `None`.
async fn mark_head_settled(store: &Store, name: &str) {
    let key = format_head_key(name);
    let (original, _) = store.get(&key, Priority::Head).await.unwrap().unwrap();
    let body = &original[HEADER_LENGTH..];
    let (_, receipts) = postcard::take_from_bytes::<version_1::Head>(body).unwrap();
    let other_fields = body[..body.len() - receipts.len()].strip_suffix(&[1, 0]).unwrap();
    replace_body(store, &key, &original, &[other_fields, &[0], receipts].concat()).await;
}

#[tokio::test(start_paused = true)]
async fn a_settled_namespace_of_version_1_is_converted() {
    for fixture in &FIXTURES {
        let (deployment, name) = (Deployment::load(1).await, fixture.name);
        mark_head_settled(&deployment.store, name).await;
        let (_, manifest) = read_state(&deployment.store, name).await;
        assert!(manifest.runs.iter().all(|run| run.info.frame_version < FORMAT_VERSION));

        let node = deployment.start_query_node().await;
        let _indexer = deployment.start_indexer(fixture).await;
        // Virtual time. Polling the namespace through a node could wake the indexer.
        tokio::time::sleep(Duration::from_secs(120)).await;

        let (head, manifest) = read_state(&deployment.store, name).await;
        assert!(manifest.runs.iter().all(|run| run.info.frame_version == FORMAT_VERSION), "{name}");
        assert_ne!(head.maintenance_due_ms, Some(0), "{name}");
        assert_eq!(node.describe_namespace(&Scope::anonymous(name)).await.unwrap().unconverted_row_count, 0);
        let expected = compute_stored_table(fixture);
        check_lookups(&node, fixture, &expected).await;
        check_searches(&node, fixture, &expected).await;
        check_export(
            &node,
            name,
            node.begin_export(&Scope::anonymous(name)).await.unwrap().job_id,
            &expected,
        )
        .await;
    }
}

#[tokio::test(start_paused = true)]
async fn all_indexed_rows_of_version_1_are_reported_as_unconverted() {
    let deployment = Deployment::load(1).await;
    let node = deployment.start_query_node().await;
    for fixture in &FIXTURES {
        let description = node.describe_namespace(&Scope::anonymous(fixture.name)).await.unwrap();
        assert!(description.unconverted_row_count > 0);
        assert_eq!(
            description.unconverted_row_count + description.unindexed_row_count,
            description.approximate_row_count
        );
    }
}

#[tokio::test(start_paused = true)]
async fn every_indexer_takes_part_in_the_conversion_of_one_namespace() {
    let fixture = &FIXTURES[1];
    let deployment = Deployment::load_namespace(1, fixture.name).await;
    let _indexers = futures::future::join_all([0; 3].map(|_| deployment.start_indexer(fixture))).await;
    // No term can begin without a committer, so the indexers know each other first.
    tokio::time::sleep(Duration::from_secs(10)).await;
    let node = deployment.start_query_node().await;
    wait_until_settled(&node, fixture.name).await;
    assert_eq!(
        node.describe_namespace(&Scope::anonymous(fixture.name)).await.unwrap().unconverted_row_count,
        0
    );
    for environment in &deployment.node_environments.lock()[..3] {
        let event_counts = environment.take_event_counts();
        assert!(event_counts.contains_key("built run"), "{event_counts:?}");
    }
}
