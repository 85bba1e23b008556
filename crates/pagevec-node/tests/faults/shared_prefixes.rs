//! How the objects of small runs share the key prefixes, and the node that reads them.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pagevec_cluster::MemoryNetwork;
use pagevec_index::{Filter, Operator, RowId, WriteRequest};
use pagevec_node::{IndexerConfig, LookupRequest, Node, NodeConfig, Role, Scope};
use pagevec_storage::{Environment, Store};
use tokio::time::{sleep, timeout};

use crate::store_link::{Bucket, StoreLink};
use crate::workload::generate_rows;

const ROW_COUNT: u64 = 2000;

/// Starts a query node whose page cache has `cache_bytes`, and flushes rows of `dimension` in each of `names`.
async fn flush_rows(names: &[&str], cache_bytes: u64, dimension: usize) -> (Arc<Bucket>, Arc<Node>) {
    let (bucket, network) =
        (Bucket::new(Environment::simulated(0)), MemoryNetwork::new(Duration::from_millis(1)));
    let start_node = async |role, index: usize| {
        let (environment, address) = (Environment::simulated(index as u64), format!("node:{index}"));
        let mut config = NodeConfig::new(role, 4 << 30, address.clone());
        if role == Role::Query {
            config.segments.memory_bytes = cache_bytes;
        }
        let flush_interval = Some(Duration::from_secs(1));
        config.indexer = IndexerConfig { copy_count: 0, flush_interval, ..IndexerConfig::default() };
        let link = StoreLink::new(bucket.clone(), (role == Role::Query).then_some(index));
        let store = Store::new(Arc::new(link), environment.clone());
        Node::start(config, store, environment, network.bind(&address)).await.unwrap()
    };
    let (node, indexer) = (start_node(Role::Query, 1).await, start_node(Role::Indexer, 2).await);
    for name in names {
        let (scope, upserts) = (Scope::anonymous(name), generate_rows(0..ROW_COUNT, dimension));
        node.write(&scope, WriteRequest { upserts, ..WriteRequest::default() }).await.unwrap();
        let wait_for_flush = async {
            while node.describe_namespace(&scope).await.unwrap().unindexed_bytes > 0 {
                sleep(Duration::from_secs(1)).await;
            }
        };
        timeout(Duration::from_secs(120), wait_for_flush).await.unwrap();
    }
    indexer.stop();
    (bucket, node)
}

#[tokio::test(start_paused = true)]
async fn stalled_batches_block_no_batch_of_another_namespace() {
    // No segment fits into the cache, so each count loads them in batches.
    let (bucket, node) = flush_rows(&["archive", "documents"], 128 << 10, 256).await;
    let count_rows = async |key_name: &str, name| {
        let filter = Filter::compare("id", Operator::Lt, RowId::Integer(100));
        node.count(&Scope::new(key_name, name), Some(filter)).await.map(|outcome| outcome.count)
    };
    for name in ["archive", "documents"] {
        assert_eq!(count_rows("first", name).await, Ok(100));
    }
    bucket.stalled_key_patterns.lock().push("/n-archive/".to_owned());
    let stalled_counts = join_all(["a", "b", "c", "d", "e"].map(|key_name| count_rows(key_name, "archive")));
    let count_other_rows = async {
        sleep(Duration::from_secs(1)).await;
        timeout(Duration::from_secs(1), count_rows("a", "documents")).await
    };
    let (stalled_results, result) = tokio::join!(biased; stalled_counts, count_other_rows);
    assert!(stalled_results.iter().all(Result::is_err), "{stalled_results:?}");
    assert_eq!(result.expect("the count waits for another namespace"), Ok(100));
    node.stop();
}

/// A known issue.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "one prefix has over a fifth of the reads")]
async fn lookups_of_one_flush_are_spread_over_prefixes() {
    let (bucket, node) = flush_rows(&["documents"], 1 << 30, 1024).await;
    bucket.read_counts.lock().clear();
    for id in (0..ROW_COUNT).step_by(7) {
        let filter = Some(Filter::id_in(vec![id.into()]));
        let request = LookupRequest { filter, limit: 1, include_vector: true, ..LookupRequest::default() };
        assert_eq!(node.lookup(&Scope::anonymous("documents"), request).await.unwrap().rows.len(), 1);
    }
    let read_counts = Vec::from_iter(bucket.read_counts.lock().values().copied());
    let (max_count, total_count) = (read_counts.iter().max().unwrap(), read_counts.iter().sum::<usize>());
    assert!(total_count >= ROW_COUNT as usize / 7, "{read_counts:?}");
    assert!(5 * max_count <= total_count, "one prefix has over a fifth of the reads: {read_counts:?}");
    node.stop();
}
