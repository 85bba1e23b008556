//! Nodes of different releases in one cluster.

use super::*;

const CURRENT_VERSION: u16 = *PROTOCOL_VERSIONS.start();
const NEXT_VERSION: u16 = CURRENT_VERSION + 1;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct OldRow {
    id: u64,
}

/// `weight` comes first, so that a positional encoding would misread `id`.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct NewRow {
    #[serde(default)]
    weight: u64,
    id: u64,
}

#[derive(Serialize, Deserialize)]
struct OldRequest {
    rows: Vec<OldRow>,
}

#[derive(Serialize, Deserialize)]
struct NewRequest {
    /// A node that ignored this field would return a wrong result.
    #[serde(default)]
    excluded_id: Option<u64>,
    rows: Vec<NewRow>,
}

impl Rpc for OldRequest {
    const METHOD: &'static str = "test.filter_rows";
    type Reply = Vec<OldRow>;
}

impl Rpc for NewRequest {
    const METHOD: &'static str = OldRequest::METHOD;
    type Reply = Vec<NewRow>;

    fn get_min_protocol_version(&self) -> u16 {
        if self.excluded_id.is_some() { NEXT_VERSION } else { CURRENT_VERSION }
    }
}

async fn start_nodes_with_versions(ranges: &[RangeInclusive<u16>]) -> (Fixture, Vec<Arc<Cluster>>) {
    let (mut fixture, mut nodes) = (Fixture::new(), Vec::new());
    for (index, range) in ranges.iter().enumerate() {
        fixture.protocol_versions = range.clone();
        let node = fixture.start_node(&format!("peer{index}")).await;
        if *range.end() == CURRENT_VERSION {
            node.register(async |request: OldRequest| Ok(request.rows));
        } else {
            node.register(async |NewRequest { excluded_id, rows }| {
                Ok(rows.into_iter().filter(|row| Some(row.id) != excluded_id).collect())
            });
        }
        nodes.push(node);
    }
    (fixture, nodes)
}

fn create_new_request(excluded_id: Option<u64>) -> NewRequest {
    NewRequest { excluded_id, rows: vec![NewRow { weight: 9, id: 4 }] }
}

#[tokio::test(start_paused = true)]
async fn two_protocol_versions_share_a_cluster() {
    let ranges = [NEXT_VERSION, CURRENT_VERSION, NEXT_VERSION].map(|version| CURRENT_VERSION..=version);
    let (_fixture, nodes) = start_nodes_with_versions(&ranges).await;
    assert_one_cluster(&nodes).await;
    let (old_member, new_member) = (nodes[1].get_local_member(), nodes[2].get_local_member());
    let reply = nodes[1].call(&new_member, OldRequest { rows: vec![OldRow { id: 5 }] }, TIMEOUT).await;
    assert_eq!(reply.unwrap(), [OldRow { id: 5 }]);
    // On a new connection, the first call is queued before the version is known.
    for is_new_connection in [false, true] {
        if is_new_connection {
            nodes[0].peers.write().clear();
        }
        let call = |member, excluded_id| nodes[0].call(member, create_new_request(excluded_id), TIMEOUT);
        let error = call(&old_member, Some(4)).await.unwrap_err();
        let expected =
            format!("needs protocol version {NEXT_VERSION}, and the connection has {CURRENT_VERSION}");
        assert!(error.message.contains(&expected), "{error}");
        assert_eq!(call(&new_member, Some(4)).await.unwrap(), []);
        assert_eq!(call(&old_member, None).await.unwrap(), [NewRow { weight: 0, id: 4 }]);
        assert_eq!(call(&new_member, None).await.unwrap(), [NewRow { weight: 9, id: 4 }]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_node_without_a_common_protocol_version_is_not_a_member() {
    let (old_version, previous_version) = (CURRENT_VERSION - 2, CURRENT_VERSION - 1);
    let ranges =
        [old_version..=old_version, previous_version..=CURRENT_VERSION, CURRENT_VERSION..=NEXT_VERSION];
    let (_fixture, nodes) = start_nodes_with_versions(&ranges).await;
    assert_one_cluster(&nodes[1..]).await;
    sleep(Duration::from_secs(1)).await;
    let error = call_echo(&nodes[1], &nodes[0]).await.unwrap_err();
    let expected = format!("no protocol version from {previous_version} to {CURRENT_VERSION}");
    assert!(error.message.contains(&expected), "{error}");
    sleep(EXPIRY_DELAY).await;
    assert_one_cluster(&nodes[1..]).await;
}

#[tokio::test(start_paused = true)]
async fn heartbeats_can_gain_fields_and_those_of_format_1_are_ignored() {
    for (format_version, expected_member_count) in [(1_u8, 1), (2, 2)] {
        let (fixture, nodes) = start_nodes_with_versions(&[PROTOCOL_VERSIONS]).await;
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
