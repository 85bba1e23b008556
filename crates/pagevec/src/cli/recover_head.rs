//! `pagevec recover-head`: replaces a lost head directly in the bucket.

use std::time::Duration;

use anyhow::Context;
use pagevec_node::{check_namespace_name, recover_head};
use pagevec_storage::{Environment, Store};

use super::ConnectionArguments;
use crate::output::print_line;

/// A node retries a congested store without a limit, but an operator waits for this command.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, clap::Args)]
pub struct RecoverHeadArguments {
    /// The namespace whose head is lost
    #[arg(long, value_name = "NAME")]
    namespace: String,
    /// Continue from the newest readable version, or from no rows, even if later writes are thereby discarded
    #[arg(long)]
    accept_data_loss: bool,
    /// Bucket and key prefix, as s3://BUCKET/PREFIX. Keys come from AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
    #[arg(long, env = "PAGEVEC_STORE", value_name = "URL")]
    store: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_recover_head(arguments: RecoverHeadArguments) -> anyhow::Result<()> {
    let RecoverHeadArguments { namespace, accept_data_loss, store, connection } = arguments;
    check_namespace_name(&namespace)?;
    let store_config = connection.create_store_config(&store)?;
    let store = tokio::time::timeout(
        CONNECTION_TIMEOUT,
        Store::connect(&store_config, Environment::system(1)),
    )
    .await
    .with_context(|| {
        format!("requests to the store {store} have timed out or been throttled for {CONNECTION_TIMEOUT:?}")
    })??;
    let recovery = (recover_head(&store, &namespace, accept_data_loss).await)
        .with_context(|| format!("cannot recover the head of namespace {namespace:?}"))?;
    for pin in &recovery.released_pins {
        let description =
            pin.name.as_ref().map_or("an export".to_owned(), |name| format!("snapshot {name:?}"));
        print_line!(
            "{namespace}: released {description} of version {}, whose objects are missing or truncated",
            pin.version
        );
    }
    for version in &recovery.discarded_pin_versions {
        print_line!(
            "{namespace}: discarded the snapshot or export of version {version}, whose name only the lost head had"
        );
    }
    for snapshot in &recovery.lost_snapshots {
        print_line!(
            "{namespace}: backups keep their copy of the lost snapshot, and the namespace cannot be deleted, until \
             DELETE /v1/namespaces/{namespace}/snapshots/{}?version={}",
            snapshot.name,
            snapshot.original_version
        );
    }
    for import_id in &recovery.cancelled_import_ids {
        print_line!(
            "{namespace}: cancelled import {import_id}, which is uncommitted in version {} or lacks an object",
            recovery.source_version
        );
    }
    if let Some(version) = recovery.discarded_purge_version {
        print_line!(
            "{namespace}: discarded the purge request of version {version}; repeat the deletes after version {}, and \
             purge again",
            recovery.source_version
        );
    }
    for key in &recovery.missing_archive_keys {
        print_line!(
            "{namespace}: dropped the idempotency records of the missing object {key}; until they expire, writes that \
             may repeat one of them get outcome_unknown"
        );
    }
    match recovery.source_version {
        0 => print_line!("{namespace}: deleted at version {}", recovery.version),
        source_version => {
            print_line!("{namespace}: version {} has the rows of version {source_version}", recovery.version)
        }
    }
    Ok(())
}
