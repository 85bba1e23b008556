//! Repeated writes of clients, on real nodes in virtual time, with limits that a few writes exceed.

mod ambiguous_attempts;
mod copies;
mod imports;
mod key_capacity;
mod release_keys;

use std::ops::Range;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::future::join_all;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use pagevec_catalog::format_part_key;
use pagevec_cluster::MemoryNetwork;
use pagevec_index::{Attributes, Filter, Operator, RowBatch, RowId, WriteRequest};
use pagevec_node::{ErrorCode, IdempotencyLimits, Node, NodeConfig, Role, Scope, WriteIdentity};
use pagevec_serving::state::StoredHead;
use pagevec_storage::{Environment, Priority, Store};
use tokio::time::sleep;

const NAME: &str = "documents";
static SCOPE: LazyLock<Scope> = LazyLock::new(|| Scope::anonymous(NAME));
const LIMITS: IdempotencyLimits = IdempotencyLimits {
    retention: Duration::from_secs(600),
    max_inline_record_count: 4,
    max_archive_record_count: 8,
    max_archive_count: 4,
    max_keyed_archive_count: 6,
};
/// Enough virtual time for indexing and garbage collection.
const MAINTENANCE_DURATION: Duration = Duration::from_secs(60);

struct Deployment {
    node: Arc<Node>,
    bucket: Arc<ThrottledStore<InMemory>>,
    store: Store,
    environment: Environment,
    configure: fn(&mut NodeConfig),
}

async fn start_node(store: &Store, environment: &Environment, configure: fn(&mut NodeConfig)) -> Arc<Node> {
    let address = format!("node-{}:1", environment.draw_u64());
    let mut config = NodeConfig::new(Role::All, 64 << 20, address.clone());
    config.limits.idempotency = LIMITS;
    config.limits.retained_receipt_count = 8;
    config.limits.max_filter_delete_count = 1000;
    config.indexer.flush_interval = Some(Duration::from_secs(3));
    config.indexer.gc_grace = Duration::ZERO;
    configure(&mut config);
    let transport = MemoryNetwork::new(Duration::from_millis(1)).bind(&address);
    Node::start(config, store.clone(), environment.clone(), transport).await.unwrap()
}

fn create_upsert(ids: Range<u64>, component: f32) -> WriteRequest {
    let mut upserts = RowBatch::new(2);
    for id in ids.rev() {
        upserts.ids.push(id.into());
        upserts.vectors.extend([component, id as f32]);
        upserts.attributes.push(Attributes::default());
    }
    WriteRequest { upserts, ..WriteRequest::default() }
}

fn create_delete(id: u64) -> WriteRequest {
    WriteRequest { deletes: vec![RowId::Integer(id)], ..WriteRequest::default() }
}

impl Deployment {
    async fn start() -> Self {
        Self::start_with_config(|_| {}).await
    }

    async fn start_with_config(configure: fn(&mut NodeConfig)) -> Self {
        let environment = Environment::simulated(5);
        let bucket = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
        let store = Store::new(bucket.clone(), environment.clone());
        Self {
            node: start_node(&store, &environment, configure).await,
            bucket,
            store,
            environment,
            configure,
        }
    }

    fn create_identity(&self, key_hash: Option<u64>, fingerprint: u64, is_retry: bool) -> WriteIdentity {
        WriteIdentity {
            key_hash,
            fingerprint,
            unscoped_fingerprint: None,
            is_retry,
            arrival_time_ms: self.environment.get_unix_time_ms(),
        }
    }

    async fn send_write(&self, request: WriteRequest, identity: WriteIdentity) -> Result<u64, ErrorCode> {
        let result = self.node.write_with_identity(&SCOPE, request, Some(identity)).await;
        sleep(Duration::from_millis(2)).await;
        result.map(|outcome| outcome.version).map_err(|error| error.code)
    }

    /// Commits one delete of an absent row for each of `ids`, as a first attempt without a key.
    async fn send_unrelated_writes(&self, ids: Range<u64>) {
        for id in ids {
            self.send_write(create_delete(id), self.create_identity(None, id, false)).await.unwrap();
        }
    }

    async fn count_rows(&self) -> u64 {
        self.node.count(&SCOPE, None).await.unwrap().count
    }

    async fn list_archive_keys(&self) -> Vec<String> {
        let stored = StoredHead::read(&self.store, NAME, Priority::Head).await.unwrap();
        assert!(stored.receipts.idempotency.records.len() < LIMITS.max_inline_record_count);
        stored.head.idempotency_archives.iter().map(|archive| format_part_key(NAME, archive.id, 0)).collect()
    }

    /// Applies `edit` to the stored head and its copy while no node runs.
    async fn edit_head(&mut self, edit: impl FnOnce(&mut pagevec_serving::state::Head)) {
        self.node.drain().await;
        self.node.stop();
        let mut content = StoredHead::read(&self.store, NAME, Priority::Head).await.unwrap().get_content();
        edit(Arc::make_mut(&mut content.0));
        for key in [pagevec_catalog::format_head_key(NAME), pagevec_catalog::format_head_copy_key(NAME)] {
            self.store.put(&key, pagevec_storage::seal(&key, &content), Priority::Head).await.unwrap();
        }
        self.node = start_node(&self.store, &self.environment, self.configure).await;
    }

    async fn replace_node(&mut self) {
        self.node.drain().await;
        self.node.stop();
        self.node = start_node(&self.store, &self.environment, self.configure).await;
    }
}

#[tokio::test(start_paused = true)]
async fn keys_outlive_archiving_collection_the_committer_and_the_namespace() {
    let mut deployment = Deployment::start().await;
    let send_keyed = async |deployment: &Deployment, id: u64, fingerprint: u64| {
        let identity = deployment.create_identity(Some(!id.reverse_bits()), fingerprint, false);
        deployment.send_write(create_upsert(id..id + 1, 1.0), identity).await
    };
    let mut versions = Vec::new();
    for id in 0..22 {
        versions.push(send_keyed(&deployment, id, id).await.unwrap());
    }
    deployment.node.delete_namespace(&SCOPE).await.unwrap();
    sleep(MAINTENANCE_DURATION).await;
    deployment.replace_node().await;
    for (id, version) in (0..).zip(versions) {
        assert_eq!(send_keyed(&deployment, id, id).await, Ok(version));
        assert_eq!(send_keyed(&deployment, id, id + 1).await, Err(ErrorCode::InvalidInput));
    }
    assert_eq!(deployment.node.count(&SCOPE, None).await.unwrap_err().code, ErrorCode::NamespaceNotFound);

    let keys = deployment.list_archive_keys().await;
    assert_eq!(keys.len(), 3);
    sleep(LIMITS.retention + MAINTENANCE_DURATION).await;
    for key in keys {
        assert!(deployment.store.get(&key, Priority::Head).await.unwrap().is_none(), "{key} has not expired");
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_attempts_commit_once() {
    let deployment =
        Deployment::start_with_config(|config| config.limits.idempotency.max_inline_record_count = 8).await;
    for key_hash in [Some(3), None] {
        let attempts = [false, true, true].map(|is_retry| {
            deployment.send_write(create_upsert(0..1, 1.0), deployment.create_identity(key_hash, 1, is_retry))
        });
        assert!(join_all(attempts).await.iter().all(Result::is_ok));
    }
    let stored = StoredHead::read(&deployment.store, NAME, Priority::Head).await.unwrap();
    let executed_records = stored.receipts.idempotency.records.iter().filter(|record| !record.was_skipped);
    assert_eq!((executed_records.count(), stored.head.log.len()), (2, 2));
}

#[tokio::test(start_paused = true)]
async fn a_retry_without_a_key_succeeds_only_while_its_effect_holds() {
    let request = WriteRequest {
        deletes: vec![RowId::Integer(9000)],
        delete_filter: Some(Filter::compare("id", Operator::Lt, RowId::Integer(800))),
        ..create_upsert(0..700, 1.0)
    };
    for later_write in [
        create_delete(650),
        create_upsert(650..651, 2.0),
        create_upsert(750..751, 1.0),
        create_upsert(9000..9001, 1.0),
    ] {
        let deployment = Deployment::start().await;
        let send_attempt =
            |is_retry| deployment.send_write(request.clone(), deployment.create_identity(None, 1, is_retry));
        // The filter matches as many rows in the first attempt as in a repetition.
        deployment.node.write(&SCOPE, create_upsert(0..700, 3.0)).await.unwrap();
        send_attempt(false).await.unwrap();
        deployment.send_unrelated_writes(1000..1020).await;
        send_attempt(true).await.unwrap();
        sleep(MAINTENANCE_DURATION).await;
        send_attempt(true).await.unwrap();

        deployment.node.write(&SCOPE, later_write).await.unwrap();
        let head = deployment.node.get_cached_head(&SCOPE).unwrap();
        assert_eq!(send_attempt(true).await, Err(ErrorCode::OutcomeUnknown));
        assert!(deployment.node.get_cached_head(&SCOPE).unwrap().has_same_content(&head));
        // Each of the two successful retries can have a delayed first attempt. A further request is a new call.
        for _ in 0..2 {
            assert_eq!(send_attempt(false).await, Err(ErrorCode::OutcomeUnknown));
            assert!(deployment.node.get_cached_head(&SCOPE).unwrap().has_same_content(&head));
        }
        send_attempt(false).await.unwrap();
        assert_eq!(deployment.count_rows().await, 700);
    }
}

#[tokio::test(start_paused = true)]
async fn a_first_attempt_that_waits_behind_its_retry_is_not_applied() {
    let deployment = Deployment::start().await;
    deployment.node.write(&SCOPE, create_upsert(5..6, 1.0)).await.unwrap();
    let send_attempt = |is_retry| {
        deployment.send_write(create_upsert(0..2, 1.0), deployment.create_identity(None, 1, is_retry))
    };
    let (retry, delete, first) = futures::join!(
        send_attempt(true),
        deployment.node.write(&SCOPE, create_delete(1)),
        send_attempt(false)
    );
    assert!(retry.is_ok() && delete.is_ok());
    assert_eq!((first, deployment.count_rows().await), (Err(ErrorCode::OutcomeUnknown), 2));
}

#[tokio::test(start_paused = true)]
async fn only_a_deletion_without_a_key_soon_after_another_leaves_a_snapshot() {
    let deployment = Deployment::start().await;
    let service = deployment.node.get_retention_service();
    let delete_namespace = async |key_hash| {
        deployment.node.write(&SCOPE, create_upsert(0..3, 1.0)).await.unwrap();
        service
            .delete_namespace(NAME, Some(deployment.create_identity(key_hash, 1, false)))
            .await
            .unwrap()
            .snapshot
    };
    assert_eq!((delete_namespace(None).await, delete_namespace(Some(8)).await), (None, None));
    let mut snapshots = Vec::new();
    for _ in 0..20 {
        snapshots.push(delete_namespace(None).await.unwrap());
    }
    assert_eq!(service.list_snapshots(NAME).await.unwrap(), snapshots[4..]);
    deployment.environment.set_clock_offset_ms(23 * 3_600_000);
    sleep(MAINTENANCE_DURATION).await;
    service.restore_snapshot(NAME, &snapshots[19].name, None).await.unwrap();
    assert_eq!(deployment.count_rows().await, 3);
    deployment.environment.set_clock_offset_ms(25 * 3_600_000);
    assert_eq!(delete_namespace(None).await, None);
    sleep(MAINTENANCE_DURATION).await;
    assert_eq!(service.list_snapshots(NAME).await.unwrap_err().code, ErrorCode::NamespaceNotFound);
}

#[tokio::test(start_paused = true)]
async fn ambiguous_steps_of_a_partial_delete_report_no_count() {
    let deployment = Deployment::start().await;
    deployment.node.write(&SCOPE, create_upsert(0..2300, 1.0)).await.unwrap();
    let request = WriteRequest {
        delete_filter: Some(Filter::compare("id", Operator::Gte, RowId::Integer(40))),
        allows_partial_delete: true,
        ..WriteRequest::default()
    };
    for (is_retry, expected, expected_row_count) in [
        (true, Ok((1000, true)), 1300),
        (false, Err(ErrorCode::OutcomeUnknown), 1300),
        (false, Ok((1000, true)), 300),
        (true, Err(ErrorCode::OutcomeUnknown), 300),
        (false, Ok((260, false)), 40),
        (true, Err(ErrorCode::OutcomeUnknown), 40),
    ] {
        let identity = deployment.create_identity(None, 1, is_retry);
        let outcome = deployment.node.write_with_identity(&SCOPE, request.clone(), Some(identity)).await;
        let counts = outcome.map(|outcome| (outcome.deleted_count, outcome.has_remaining_rows));
        assert_eq!(
            (counts.map_err(|error| error.code), deployment.count_rows().await),
            (expected, expected_row_count)
        );
        sleep(MAINTENANCE_DURATION).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_short_erasure_deadline_does_not_shorten_the_window_of_a_repeated_deletion() {
    let deployment =
        Deployment::start_with_config(|config| config.indexer.erasure_deadline = Duration::from_secs(60))
            .await;
    for has_snapshot in [false, true] {
        deployment.node.write(&SCOPE, create_upsert(0..3, 1.0)).await.unwrap();
        sleep(Duration::from_secs(100)).await;
        let identity = Some(deployment.create_identity(None, 1, false));
        let outcome = deployment.node.get_retention_service().delete_namespace(NAME, identity).await.unwrap();
        assert_eq!(outcome.snapshot.is_some(), has_snapshot);
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_comparison_with_the_stored_rows_gives_an_unknown_outcome() {
    let deployment = Deployment::start().await;
    let send_attempt = |is_retry| {
        deployment.send_write(create_upsert(0..5, 1.0), deployment.create_identity(None, 1, is_retry))
    };
    send_attempt(false).await.unwrap();
    let log_id = deployment.node.get_cached_head(&SCOPE).unwrap().log[0].id;
    deployment.store.delete(vec![format_part_key(NAME, log_id, 0)]).await.unwrap();
    assert_eq!(send_attempt(true).await, Err(ErrorCode::OutcomeUnknown));
}

#[tokio::test(start_paused = true)]
async fn the_retry_of_a_refused_write_commits_unless_recent_records_were_evicted() {
    let deployment = Deployment::start().await;
    let send_retry = |id| {
        deployment.send_write(create_upsert(id..id + 1, 1.0), deployment.create_identity(None, id, true))
    };
    send_retry(1).await.unwrap();
    deployment.send_unrelated_writes(1000..1065).await;
    send_retry(2).await.unwrap();
    deployment.send_unrelated_writes(2000..2025).await;
    assert_eq!(
        deployment.list_archive_keys().await.len(),
        LIMITS.max_archive_count + LIMITS.max_keyed_archive_count
    );
    assert_eq!(send_retry(1).await, Err(ErrorCode::OutcomeUnknown));
    sleep(LIMITS.retention).await;
    send_retry(3).await.unwrap();
    assert_eq!(deployment.count_rows().await, 3);
}

#[tokio::test(start_paused = true)]
async fn a_late_retry_whose_record_was_evicted_keeps_a_delete() {
    let deployment = Deployment::start().await;
    let send_upsert = |is_retry| {
        deployment.send_write(create_upsert(1..2, 1.0), deployment.create_identity(None, 1, is_retry))
    };
    send_upsert(false).await.unwrap();
    deployment.node.write(&SCOPE, create_delete(1)).await.unwrap();
    deployment.send_unrelated_writes(1000..1100).await;
    sleep(LIMITS.retention - Duration::from_secs(30)).await;
    assert_eq!((send_upsert(true).await, deployment.count_rows().await), (Err(ErrorCode::OutcomeUnknown), 0));
}

#[tokio::test(start_paused = true)]
async fn a_lost_archive_fails_only_the_writes_that_need_it() {
    let mut deployment = Deployment::start().await;
    let identity = deployment.create_identity(Some(2), 1, false);
    deployment.send_write(create_upsert(0..2, 1.0), identity).await.unwrap();
    deployment.node.write(&SCOPE, create_delete(1)).await.unwrap();
    deployment.send_unrelated_writes(1000..1003).await;
    deployment.store.delete(deployment.list_archive_keys().await).await.unwrap();
    deployment.replace_node().await;
    deployment.send_unrelated_writes(2000..2010).await;
    assert!(deployment.send_write(create_upsert(0..2, 1.0), identity).await.is_err());
    assert_eq!(deployment.count_rows().await, 1);
}

/// Repeats an upsert of a deleted row, after a forward clock jump and enough writes to rewrite the archives.
async fn check_retry_after_clock_jump(key_hash: Option<u64>, earlier_write_count: u64) {
    let deployment = Deployment::start().await;
    let send_attempt = |is_retry| {
        deployment.send_write(create_upsert(0..2, 1.0), deployment.create_identity(key_hash, 1, is_retry))
    };
    let version = send_attempt(false).await.unwrap();
    deployment.node.write(&SCOPE, create_delete(1)).await.unwrap();
    deployment.send_unrelated_writes(1000..1000 + earlier_write_count).await;
    deployment.environment.set_clock_offset_ms(5 * LIMITS.retention.as_millis() as i64);
    sleep(MAINTENANCE_DURATION).await;
    deployment.send_unrelated_writes(2000..2006).await;
    let expected = key_hash.map(|_| version).ok_or(ErrorCode::OutcomeUnknown);
    assert_eq!((send_attempt(key_hash.is_none()).await, deployment.count_rows().await), (expected, 1));

    assert!(!deployment.list_archive_keys().await.is_empty());
    sleep(LIMITS.retention + MAINTENANCE_DURATION).await;
    assert_eq!(deployment.list_archive_keys().await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_clock_jump_expires_no_inline_key() {
    check_retry_after_clock_jump(Some(7), 0).await;
}

#[tokio::test(start_paused = true)]
async fn a_clock_jump_expires_no_archived_key() {
    check_retry_after_clock_jump(Some(7), 9).await;
}

#[tokio::test(start_paused = true)]
async fn a_clock_jump_hides_no_record_from_a_retry_without_a_key() {
    check_retry_after_clock_jump(None, 9).await;
}

#[tokio::test(start_paused = true)]
async fn a_write_that_requires_its_namespace_does_not_create_it_after_a_deletion() {
    let deployment = Deployment::start().await;
    let request = WriteRequest { requires_existing_namespace: true, ..create_upsert(0..1, 1.0) };
    let send_keyed = |key_hash| {
        deployment.send_write(request.clone(), deployment.create_identity(Some(key_hash), 1, false))
    };
    deployment.node.write(&SCOPE, create_upsert(0..1, 1.0)).await.unwrap();
    let version = send_keyed(2).await.unwrap();
    let (deletion, write) = futures::join!(deployment.node.delete_namespace(&SCOPE), send_keyed(3));
    assert_eq!(
        (deletion.is_ok(), write, send_keyed(2).await),
        (true, Err(ErrorCode::NamespaceNotFound), Ok(version))
    );
    assert_eq!(deployment.node.count(&SCOPE, None).await.unwrap_err().code, ErrorCode::NamespaceNotFound);
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_a_backlog_counts_toward_the_write_timeout() {
    let deployment = Deployment::start_with_config(|config| config.cluster.role = Role::Query).await;
    let node = &deployment.node;
    node.write(&SCOPE, create_upsert(0..1, 1.0)).await.unwrap();
    let job_id = node.begin_import(&SCOPE, Default::default(), None).await.unwrap();
    node.commit_import(&SCOPE, job_id, 0, Default::default()).await.unwrap();
    let end_backlog_and_stall_store = async {
        sleep(Duration::from_millis(20_100)).await;
        node.cancel_job(&SCOPE, job_id).await.unwrap();
        deployment.bucket.config_mut(|config| config.wait_put_per_call = Duration::from_secs(100));
    };
    let patch = WriteRequest { patches: vec![(0.into(), Default::default())], ..WriteRequest::default() };
    let start_time = tokio::time::Instant::now();
    let (result, ()) =
        futures::join!(node.write_after_backlog(&SCOPE, patch, None), end_backlog_and_stall_store);
    assert!(
        result.is_err() && (21..=30).contains(&start_time.elapsed().as_secs()),
        "{:?}",
        start_time.elapsed()
    );
}
