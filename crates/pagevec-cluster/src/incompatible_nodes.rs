//! Keeps a node from joining a running fleet of another protocol version, whose data it would make unreadable to that fleet.

use std::io::ErrorKind;

use futures::future::join_all;
use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::{ObjectEntry, Priority, Store};
use tokio::time::{sleep, timeout};

use crate::directory::{EXPIRY_LISTING_COUNT, Heartbeat};
use crate::{ClusterConfig, Transport};

/// Lists the heartbeats in `directory`, and fails if they are those of a running fleet of another protocol version. If
/// it has been killed and its addresses do not answer, that takes as long as the expiry of a node.
pub async fn list_compatible_fleet(
    store: &Store,
    directory: &str,
    config: &ClusterConfig,
    transport: &dyn Transport,
) -> Result<Vec<ObjectEntry>> {
    let list_objects = || store.list(directory, None, None, Priority::Head);
    let first_objects = list_objects().await?;
    let heartbeats =
        Vec::from_iter(first_objects.iter().filter_map(|object| Heartbeat::parse_key(&object.key)));
    let is_compatible = |heartbeat: &Heartbeat| heartbeat.protocol_version == config.protocol_version;
    let has_stopped = async |heartbeat: &Heartbeat| {
        let address = &*heartbeat.member.rpc_address;
        address == transport.get_address()
            || timeout(config.heartbeat_interval, transport.connect(address))
                .await
                .is_ok_and(|result| result.is_err_and(|error| error.kind() == ErrorKind::ConnectionRefused))
    };
    // A compatible node has passed this check, so the others have started after it.
    if heartbeats.iter().any(is_compatible)
        || !join_all(heartbeats.iter().map(has_stopped)).await.contains(&false)
    {
        return Ok(first_objects);
    }
    tracing::info!("waiting for the expiry of the heartbeats of another release");
    let is_new = |object: &&ObjectEntry| {
        !first_objects.iter().any(|first| first.key == object.key && first.version == object.version)
    };
    for _ in 0..EXPIRY_LISTING_COUNT {
        sleep(config.heartbeat_interval).await;
        let objects = list_objects().await?;
        let mut renewed =
            objects.iter().filter(is_new).filter_map(|object| Heartbeat::parse_key(&object.key));
        if let Some(heartbeat) = renewed.find(|heartbeat| !is_compatible(heartbeat)) {
            let message = format!(
                "the node {} runs a release with another protocol version than {}, so this node cannot join its fleet: \
                 stop all nodes of that release first, or start with --standby and a new --fleet-name",
                heartbeat.member.http_address, config.protocol_version
            );
            return Err(Error::new(ErrorCode::UnsupportedFormat, message));
        }
    }
    Ok(list_objects().await?)
}
