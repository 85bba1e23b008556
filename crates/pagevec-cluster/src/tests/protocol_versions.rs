//! Nodes of different releases on one bucket.

use super::*;

async fn start_without_joining(
    fixture: &Fixture,
    name: &str,
    protocol_version: u16,
) -> Result<Arc<Cluster>, Error> {
    let config =
        ClusterConfig { protocol_version, ..ClusterConfig::new(Role::All, 1 << 30, format!("{name}:80")) };
    let environment = fixture.store.get_environment().clone();
    Cluster::start(config, fixture.store.clone(), environment, fixture.network.bind(&format!("{name}:1")))
        .await
}

#[tokio::test(start_paused = true)]
async fn a_node_does_not_start_beside_a_running_fleet_of_another_protocol_version() {
    for is_address_closed in [false, true] {
        let fixture = Fixture::new();
        let old_node = fixture.start_node("old").await;
        let error = start_without_joining(&fixture, "new", PROTOCOL_VERSION + 1).await.err().unwrap();
        assert!(error.message.contains("old:80") && error.message.contains("--standby"), "{error}");

        old_node.stop();
        if is_address_closed {
            fixture.network.unbind("old:1");
        }
        let start = Instant::now();
        start_without_joining(&fixture, "new", PROTOCOL_VERSION + 1).await.unwrap();
        assert!(!is_address_closed || start.elapsed() < Duration::from_secs(1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_with_another_protocol_version_is_not_a_member() {
    let fixture = Fixture::new();
    // All start before any has a heartbeat, which would stop those of the other version.
    let mut nodes = Vec::new();
    for version in [PROTOCOL_VERSION - 1, PROTOCOL_VERSION, PROTOCOL_VERSION] {
        nodes.push(start_without_joining(&fixture, &format!("peer{}", nodes.len()), version).await.unwrap());
    }
    for node in &nodes {
        node.register(|request: Echo| std::future::ready(Ok(request.payload)));
        node.join().await.unwrap();
        node.set_state(MemberState::Active).await;
    }
    assert_one_cluster(&nodes[1..]).await;
    sleep(Duration::from_secs(1)).await;
    let error = call_echo(&nodes[1], &nodes[0]).await.unwrap_err();
    let expected = format!("does not support protocol version {PROTOCOL_VERSION}");
    assert!(error.message.contains(&expected), "{error}");
    sleep(EXPIRY_DELAY).await;
    assert_one_cluster(&nodes[1..]).await;
}

#[tokio::test(start_paused = true)]
async fn promotion_of_a_later_protocol_version_excludes_the_earlier_one() {
    let mut fixture = Fixture::new();
    let old_nodes = fixture.start_nodes(2).await;
    fixture.protocol_version = PROTOCOL_VERSION + 1;
    fixture.standby_name = Some("next".into());
    let new_nodes = [fixture.start_node("new0").await, fixture.start_node("new1").await];
    sleep(EXPIRY_DELAY).await;
    assert_one_cluster(&old_nodes).await;
    assert_one_cluster(&new_nodes).await;
    assert!(new_nodes.iter().all(|node| node.is_standby()));

    new_nodes[0].activate_fleet().await.unwrap();
    assert_eq!(new_nodes[1].get_promotion_number(), Ok(1));
    assert_eq!(old_nodes[0].confirm_promotion_number().await.unwrap_err().code, ErrorCode::Standby);
    assert_eq!(old_nodes[0].activate_fleet().await.unwrap_err().code, ErrorCode::UnsupportedFormat);
    // A later release must not become active because it has reused the name.
    for (protocol_version, standby_name, expected_code) in [
        (PROTOCOL_VERSION, None, ErrorCode::UnsupportedFormat),
        (PROTOCOL_VERSION + 2, fixture.standby_name.clone(), ErrorCode::InvalidInput),
    ] {
        let config = ClusterConfig {
            protocol_version,
            standby_name,
            ..ClusterConfig::new(Role::All, 1 << 30, "other:80".into())
        };
        let environment = fixture.store.get_environment().clone();
        let start =
            Cluster::start(config, fixture.store.clone(), environment, fixture.network.bind("other:1"));
        assert_eq!(start.await.err().map(|error| error.code), Some(expected_code));
    }

    let rescans = new_nodes[1].subscribe_to_rescans();
    request_rescan(&fixture.store).await.unwrap();
    sleep(EXPIRY_DELAY).await;
    assert!(rescans.has_changed().unwrap());
}

#[tokio::test(start_paused = true)]
async fn heartbeats_can_gain_fields_and_those_of_format_1_are_ignored() {
    for (format_version, expected_member_count) in [(1_u8, 1), (2, 2)] {
        let fixture = Fixture::new();
        let nodes = fixture.start_nodes(1).await;
        let member = Member { id: NodeId(7), slot: 7, ..nodes[0].get_local_member() };
        let record = postcard::to_allocvec(&(format_version, member, "new field")).unwrap();
        fixture
            .store
            .put(&directory::format_record_key("nodes", &record), Bytes::new(), Priority::Head)
            .await
            .unwrap();
        nodes[0].view.list_heartbeats(false).await.unwrap();
        assert_eq!(nodes[0].get_members().len(), expected_member_count);
    }
}

/// Release 0.1.0 does not start if the secret has another format version than 1.
#[tokio::test(start_paused = true)]
async fn a_secret_of_format_1_is_rewritten_in_the_current_format() {
    let (fixture, key, secret) = (Fixture::new(), credentials::SECRET_KEY, [9_u8; 32]);
    let checksum = xxhash_rust::xxh3::xxh3_64_with_seed(&secret, xxh3_64(key.as_bytes()));
    let old_bytes = [&b"PVEC\x01\0\0\0"[..], &checksum.to_le_bytes(), &secret].concat();
    fixture.store.put(key, old_bytes.into(), Priority::Head).await.unwrap();
    assert_one_cluster(&fixture.start_nodes(3).await).await;
    let (bytes, _) = fixture.store.get(key, Priority::Head).await.unwrap().unwrap();
    assert_eq!(bytes, pagevec_storage::seal(key, &secret));
}

#[tokio::test(start_paused = true)]
async fn an_idle_fleet_notices_a_promotion_at_its_next_heartbeat() {
    let mut fixture = Fixture::new();
    let old_nodes = fixture.start_nodes(2).await;
    fixture.standby_name = Some("next".into());
    fixture.start_node("new").await.activate_fleet().await.unwrap();
    sleep(Duration::from_secs(6)).await;
    assert!(old_nodes.iter().all(|node| node.is_standby()));
}
