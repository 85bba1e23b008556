//! Nodes on other buckets and on copies of the bucket.

use super::*;

/// Copies the secret and the heartbeats, as a bucket synchronization tool does.
async fn copy_objects(source: &Store, destination: &Store) {
    for directory in ["cluster", "nodes"] {
        for object in source.list(directory, None, None, Priority::Head).await.unwrap() {
            let (bytes, _) = source.get(&object.key, Priority::Head).await.unwrap().unwrap();
            destination.put(&object.key, bytes, Priority::Head).await.unwrap();
        }
    }
}

async fn delete_heartbeats(store: &Store) {
    let objects = store.list("nodes", None, None, Priority::Head).await.unwrap();
    store.delete(objects.into_iter().map(|object| object.key).collect()).await.unwrap();
}

/// Returns before the message that names the key has crossed the network.
async fn wait_for_new_key(node: &Cluster) -> String {
    let get_key = || node.view.directory.lock().format_local_key();
    let initial_key = get_key();
    while get_key() == initial_key {
        sleep(Duration::from_micros(100)).await;
    }
    get_key()
}

fn create_throttled_fixture() -> (Fixture, Arc<ThrottledStore<InMemory>>) {
    let bucket = Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default()));
    (Fixture { store: Store::new(bucket.clone(), Environment::simulated(1)), ..Fixture::new() }, bucket)
}

/// Returns a fixture with an empty bucket on the network of `original`.
fn create_second_fixture(original: &Fixture) -> Fixture {
    let store = Store::new(Arc::new(InMemory::new()), Environment::simulated(2));
    Fixture { store, network: original.network.clone(), ..Fixture::new() }
}

#[tokio::test(start_paused = true)]
async fn nodes_on_a_copy_of_the_bucket_form_their_own_cluster() {
    let original = Fixture::new();
    let original_nodes = original.start_nodes(3).await;
    let copy = create_second_fixture(&original);
    copy_objects(&original.store, &copy.store).await;
    let copy_nodes = [copy.start_node("copy0").await, copy.start_node("copy1").await];
    // Repeated copies keep the heartbeats of the original nodes from expiring.
    for _ in 0..20 {
        assert_one_cluster(&original_nodes).await;
        assert_one_cluster(&copy_nodes).await;
        call_echo(&copy_nodes[0], &original_nodes[0]).await.unwrap_err();
        copy_objects(&original.store, &copy.store).await;
        sleep(Duration::from_secs(3)).await;
    }
    sleep(EXPIRY_DELAY).await;
    assert_eq!((original.count_heartbeats().await, copy.count_heartbeats().await), (3, 2));
    let error = call_echo(&copy_nodes[1], &original_nodes[1]).await.unwrap_err();
    assert!(error.message.contains("its bucket has no heartbeat of node"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_server_with_another_secret_is_rejected() {
    let fixture = Fixture::new();
    let server = fixture.start_node("server").await;
    let client = create_second_fixture(&fixture).start_node("client").await;
    let error = call_echo(&client, &server).await.unwrap_err();
    assert!(error.message.contains("does not know cluster/secret"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_client_with_another_secret_is_rejected() {
    let fixture = Fixture::new();
    let load_credentials =
        async |store: &Store| Credentials::load(store, store.get_environment(), None, false).await.unwrap();
    let server_credentials = load_credentials(&fixture.store).await;
    let client_credentials = Credentials {
        authority: server_credentials.authority.clone(),
        ..load_credentials(&create_second_fixture(&fixture).store).await
    };
    let [server, client] = [server_credentials, client_credentials]
        .map(|credentials| TlsEndpoint::new(credentials, PROTOCOL_VERSION).unwrap());
    let transport = fixture.network.bind("peer:1");
    let client_stream = transport.connect("peer:1").await.unwrap();
    let server_stream = transport.accept().await.unwrap();
    let (_, server_result) = tokio::join!(client.connect(client_stream), server.accept(server_stream));
    let error = server_result.err().unwrap();
    assert!(error.to_string().contains("invalid peer certificate"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn heartbeats_that_are_copied_in_both_directions_do_not_merge_clusters() {
    for has_heartbeats_at_start in [false, true] {
        let original = Fixture::new();
        let original_nodes = original.start_nodes(2).await;
        let copy = create_second_fixture(&original);
        copy_objects(&original.store, &copy.store).await;
        if !has_heartbeats_at_start {
            delete_heartbeats(&copy.store).await;
        }
        let copy_nodes = [copy.start_node("copy0").await, copy.start_node("copy1").await];
        for _ in 0..60 {
            copy_objects(&original.store, &copy.store).await;
            copy_objects(&copy.store, &original.store).await;
            sleep(Duration::from_secs(1)).await;
            call_echo(&copy_nodes[0], &original_nodes[0]).await.unwrap_err();
            call_echo(&original_nodes[1], &copy_nodes[1]).await.unwrap_err();
        }
        assert_one_cluster(&original_nodes).await;
        assert_one_cluster(&copy_nodes).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_replication_that_is_faster_than_one_handshake_does_not_merge_clusters() {
    let original = Fixture::new();
    let server = original.start_node("server").await;
    let copy = create_second_fixture(&original);
    copy_objects(&original.store, &copy.store).await;
    let client = copy.start_node("client").await;
    sleep(Duration::from_millis(100)).await;
    let replication = async {
        wait_for_new_key(&client).await;
        copy_objects(&copy.store, &original.store).await;
    };
    let (result, ()) = tokio::join!(call_echo(&client, &server), replication);
    let key_number = client.view.directory.lock().local_key_number;
    assert!(server.view.directory.lock().has_heartbeat(client.get_local_member().id, key_number));
    result.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_node_whose_heartbeat_expired_connects_to_a_newer_node() {
    let fixture = Fixture::new();
    let expired = fixture.start_node("expired").await;
    delete_heartbeats(&fixture.store).await;
    let newer = fixture.start_node("newer").await;
    expired.view.list_heartbeats(false).await.unwrap();
    call_echo(&expired, &newer).await.unwrap();
    assert_one_cluster(&[expired, newer]).await;
}

#[tokio::test(start_paused = true)]
async fn a_node_that_has_left_calls_nodes_that_join_later() {
    let fixture = Fixture::new();
    let mut nodes = fixture.start_nodes(3).await;
    let draining = nodes.remove(0);
    draining.leave().await;
    for name in ["second", "third"] {
        nodes.push(fixture.start_node(name).await);
        sleep(Duration::from_secs(6)).await;
        for callee in &nodes {
            call_echo(&draining, callee).await.unwrap();
        }
        assert_one_cluster(&nodes).await;
        sleep(EXPIRY_DELAY).await;
        assert_eq!(fixture.count_heartbeats().await, nodes.len());
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_was_rejected_after_its_heartbeat_expired_rejoins() {
    let fixture = Fixture::new();
    let expired = fixture.start_node("expired").await;
    delete_heartbeats(&fixture.store).await;
    let newer = fixture.start_node("newer").await;
    expired.view.list_heartbeats(false).await.unwrap();
    let deletion = async {
        let key = wait_for_new_key(&expired).await;
        fixture.store.delete(vec![key]).await.unwrap();
    };
    tokio::join!(call_echo(&expired, &newer), deletion).0.unwrap_err();
    assert_eq!(expired.get_members().len(), 1);
    sleep(Duration::from_secs(12)).await;
    assert_one_cluster(&[expired, newer]).await;
}

#[tokio::test(start_paused = true)]
async fn nodes_connect_on_a_slow_store() {
    let (fixture, bucket) = create_throttled_fixture();
    let first = fixture.start_node("first").await;
    let delay = Duration::from_millis(1900);
    bucket.config_mut(|config| {
        (config.wait_get_per_call, config.wait_put_per_call, config.wait_list_per_call) =
            (delay, delay, delay);
    });
    let mut nodes = fixture.start_nodes(4).await;
    nodes.push(first);
    sleep(Duration::from_secs(20)).await;
    assert_one_cluster(&nodes).await;
}

#[tokio::test(start_paused = true)]
async fn members_reconnect_during_a_store_outage() {
    let (fixture, bucket) = create_throttled_fixture();
    let nodes = fixture.start_nodes(3).await;
    let delay = Duration::from_secs(3600);
    bucket.config_mut(|config| {
        (config.wait_put_per_call, config.wait_list_per_call) = (delay, delay);
    });
    fixture.network.isolate("peer1:1");
    call_echo(&nodes[0], &nodes[1]).await.unwrap_err();
    sleep(EXPIRY_DELAY).await;
    fixture.network.heal();
    sleep(Duration::from_secs(6)).await;
    assert_one_cluster(&nodes).await;
}
