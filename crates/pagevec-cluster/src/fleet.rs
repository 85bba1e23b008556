//! Fleets: sets of nodes with separate memberships on one bucket. The promotion record names the *active* one, which
//! may change the bucket. Every other fleet is a *standby*, and only reads. See `journal/standby-fleets.md`.
//!
//! The names of the fields of [`PromotionRecord`] are the stored format: see `docs/internals/format.md`.

use std::sync::Arc;
use std::time::Duration;

use pagevec_error::{Error, ErrorCode, Result};
use pagevec_storage::{
    ObjectVersion, Priority, Store, StoreError, WriteGate, retry_on_corruption, seal, unseal,
};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

use crate::credentials::{read_secret, store_secret};
use crate::{Cluster, ClusterConfig, Rpc};

const RECORD_KEY: &str = "cluster/promotion";
/// A cancelled request whose last byte has been sent still takes effect. This is the time allowed for that.
pub(crate) const WRITE_COMPLETION_DELAY: Duration = Duration::from_secs(2);
const MAX_SWAP_COUNT: u32 = 4;
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);

/// The last promotion. The default stands for a missing object.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct PromotionRecord {
    /// Increases with each promotion.
    number: u64,
    /// `None` is the first fleet of a bucket.
    pub fleet_name: Option<String>,
    /// That of the node that has stored the record.
    protocol_version: u16,
}

impl PromotionRecord {
    pub async fn read(store: &Store) -> Result<(Self, Option<ObjectVersion>), StoreError> {
        retry_on_corruption(StoreError::is_corrupt, || async {
            let (bytes, object_version) = store.get(RECORD_KEY, Priority::Head).await?.unzip();
            let record = bytes.map(|bytes| unseal(RECORD_KEY, &bytes)).transpose()?;
            Ok((record.unwrap_or_default(), object_version))
        })
        .await
    }

    /// Fails if a later release has been promoted, whose data this one may be unable to read.
    fn check_protocol_version(&self, local_version: u16) -> Result<()> {
        if self.protocol_version <= local_version {
            return Ok(());
        }
        let message = format!(
            "{RECORD_KEY} shows that a fleet with protocol version {} has been promoted, and this release has version \
             {local_version}: upgrade pagevec",
            self.protocol_version
        );
        Err(Error::new(ErrorCode::UnsupportedFormat, message))
    }
}

/// Returns the directory of the heartbeats of a fleet.
pub(crate) fn format_heartbeat_directory(fleet_name: Option<&str>) -> String {
    fleet_name.map_or("nodes".to_owned(), |name| format!("nodes-{:016x}", xxh3_64(name.as_bytes())))
}

/// The fleet of the local node, and the newest record that the node has read.
pub(crate) struct Fleet {
    pub name: Option<String>,
    protocol_version: u16,
    record: watch::Sender<PromotionRecord>,
    write_gate: WriteGate,
}

impl Fleet {
    /// Returns the fleet `config.standby_name`, which is active if it has been promoted, or else the active fleet.
    pub async fn select_fleet(store: &Store, config: &ClusterConfig) -> Result<Self> {
        let (record, _) = PromotionRecord::read(store).await?;
        record.check_protocol_version(config.protocol_version)?;
        if let Some(name) = &config.standby_name
            && record.fleet_name.as_ref() == Some(name)
            && record.protocol_version != config.protocol_version
        {
            let message = format!(
                "the fleet {name:?} is active and has protocol version {}, so a standby with version {} needs another \
                 --fleet-name",
                record.protocol_version, config.protocol_version
            );
            return Err(Error::new(ErrorCode::InvalidInput, message));
        }
        let name = config.standby_name.clone().or(record.fleet_name.clone());
        let fleet = Self {
            name,
            protocol_version: config.protocol_version,
            record: watch::Sender::default(),
            write_gate: WriteGate::default(),
        };
        fleet.observe_record(record);
        Ok(fleet)
    }

    pub fn is_standby(&self) -> bool {
        self.record.borrow().fleet_name != self.name
    }

    /// Returns the number of the promotion that has made another fleet active, if [`Self::is_standby`].
    pub fn get_standby_promotion_number(&self) -> Option<u64> {
        let record = self.record.borrow();
        (record.fleet_name != self.name).then_some(record.number)
    }

    pub fn subscribe(&self) -> watch::Receiver<PromotionRecord> {
        self.record.subscribe()
    }

    /// Reads can end in any order, so an older record is ignored.
    fn observe_record(&self, record: PromotionRecord) {
        self.record.send_if_modified(|known| {
            if record.number < known.number {
                return false;
            }
            self.write_gate.set_open(record.fleet_name == self.name);
            std::mem::replace(known, record) != *known
        });
    }
}

/// Makes a node read the promotion record.
#[derive(Clone, Serialize, Deserialize)]
struct RefreshPromotion;

impl Rpc for RefreshPromotion {
    const METHOD: &'static str = "cluster.refresh_promotion";
    type Reply = ();
}

impl Cluster {
    /// Returns `store` with writes that fail while [`Self::is_standby`].
    pub fn restrict_writes(&self, store: &Store) -> Store {
        store.with_write_gate(self.fleet.write_gate.clone())
    }

    /// Returns the name of the fleet of this node. The first fleet of a bucket has none.
    pub fn get_fleet_name(&self) -> Option<&str> {
        self.fleet.name.as_deref()
    }

    /// Returns whether the fleet of this node has not been promoted, or is known to have been superseded.
    pub fn is_standby(&self) -> bool {
        self.fleet.is_standby()
    }

    /// Returns the number of the promotion that has made this fleet active. Fails if [`Self::is_standby`].
    pub fn get_promotion_number(&self) -> Result<u64> {
        let record = self.fleet.record.borrow();
        if record.fleet_name == self.fleet.name { Ok(record.number) } else { Err(StoreError::Standby.into()) }
    }

    /// Like [`Self::get_promotion_number`], and accounts for every promotion before this call.
    pub async fn confirm_promotion_number(&self) -> Result<u64> {
        self.refresh_promotion().await?;
        self.get_promotion_number()
    }

    /// Waits until [`Self::is_standby`] equals `is_standby`.
    pub async fn wait_for_standby_state(&self, is_standby: bool) {
        let is_reached = |record: &PromotionRecord| (record.fleet_name != self.fleet.name) == is_standby;
        self.fleet.record.subscribe().wait_for(is_reached).await.expect("the cluster owns the sender");
    }

    /// Makes [`Self::is_standby`] account for every promotion before this call.
    pub async fn refresh_promotion(&self) -> Result<()> {
        self.fleet.observe_record(PromotionRecord::read(&self.store).await?.0);
        Ok(())
    }

    /// Like [`Self::refresh_promotion`], but fails only if the store does. An invalid record must not stop the heartbeats.
    pub(crate) async fn poll_promotion(&self) -> Result<()> {
        match PromotionRecord::read(&self.store).await {
            Ok((record, _)) => self.fleet.observe_record(record),
            Err(error @ (StoreError::Corrupt { .. } | StoreError::UnsupportedFormat { .. })) => {
                tracing::warn!(%error, "cannot read the promotion record");
            }
            Err(error) => return Err(error.into()),
        }
        Ok(())
    }

    /// Makes the fleet of this node the active one, unless it is, and tells its nodes. Another fleet can still change
    /// each head until that has the new promotion number.
    pub async fn activate_fleet(self: &Arc<Self>) -> Result<()> {
        self.fleet.observe_record(self.store_promotion_record().await?);
        self.broadcast(self.get_members().to_vec(), RefreshPromotion, REFRESH_TIMEOUT).await;
        store_secret(&self.store, &self.environment, read_secret(&self.store).await?).await.map(drop)
    }

    async fn store_promotion_record(&self) -> Result<PromotionRecord> {
        for _ in 0..MAX_SWAP_COUNT {
            let (stored, object_version) = PromotionRecord::read(&self.store).await?;
            stored.check_protocol_version(self.fleet.protocol_version)?;
            let known_number = self.fleet.record.borrow().number;
            if stored.fleet_name == self.fleet.name && stored.number >= known_number {
                return Ok(stored);
            }
            let record = PromotionRecord {
                number: stored.number.max(known_number) + 1,
                fleet_name: self.fleet.name.clone(),
                protocol_version: self.fleet.protocol_version,
            };
            let bytes = seal(RECORD_KEY, &record);
            if self.store.swap_with_retries(RECORD_KEY, bytes, object_version.as_ref()).await?.is_some() {
                return Ok(record);
            }
        }
        Err(Error::new(ErrorCode::Conflict, format!("other promotions keep replacing {RECORD_KEY}")))
    }

    /// Registers the handler of [`RefreshPromotion`], and reacts to each promotion. Heartbeat rounds read the record too.
    pub(crate) fn watch_promotions(self: &Arc<Self>) {
        self.register_method(self, async |cluster, RefreshPromotion| cluster.refresh_promotion().await);
        let (cluster, mut records) = (self.clone(), self.fleet.subscribe());
        self.spawn(async move {
            loop {
                tokio::select! {
                    biased;
                    _ = records.changed() => {}
                    () = cluster.announce_read_only_state() => drop(records.changed().await),
                }
                if !cluster.is_standby() {
                    tracing::info!("the fleet of this node has been promoted");
                    // The other fleet has told only its own indexers of its changes.
                    cluster.view.rescan_signal.notify_subscribers();
                }
            }
        });
    }

    /// On a standby, tells the active fleet once this node has stopped writing.
    async fn announce_read_only_state(self: &Arc<Self>) {
        let Some(number) = self.fleet.get_standby_promotion_number() else { return };
        tracing::info!("this node is a standby: it refuses writes until its fleet is promoted");
        if self.view.directory.lock().read_only_promotion_number == Some(number) {
            return;
        }
        self.fleet.write_gate.wait_for_writes().await;
        sleep(WRITE_COMPLETION_DELAY).await;
        self.view.directory.lock().read_only_promotion_number = Some(number);
        self.store_local_record().await;
    }
}
