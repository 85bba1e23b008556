//! The state of one store process, and request admission.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::sync::watch;

use crate::admin::ShardCall;
use crate::disk::Disk;
use crate::error::{ErrorCode, Result};
use crate::limits::Limiter;
use crate::partitions::{DemandReport, Partitioner, REPORT_INTERVAL};
use crate::s3::MultipartUploads;
use crate::settings::Access;
use crate::shards::Shards;
use crate::stats::get_prefix;
use crate::{Counters, Outage, Settings, Stats, StoreOptions};

pub(crate) struct Service {
    pub bucket: String,
    pub disk: Disk,
    pub shards: Shards,
    pub uploads: MultipartUploads,
    /// Used on the first shard only.
    pub partitioner: Mutex<Partitioner>,
    settings: watch::Sender<Arc<Settings>>,
    limiter: Mutex<Limiter>,
    stats: Mutex<Stats>,
}

impl Service {
    pub(crate) fn open(options: StoreOptions) -> anyhow::Result<Self> {
        Ok(Self {
            bucket: options.bucket,
            shards: Shards::new(options.sharding)?,
            disk: Disk::open(options.data_directory.as_deref())?,
            uploads: MultipartUploads::default(),
            partitioner: Mutex::default(),
            settings: watch::Sender::new(Arc::new(Settings::new(options.profile))),
            limiter: Mutex::new(Limiter::new(Instant::now())),
            stats: Mutex::default(),
        })
    }

    pub(crate) fn get_settings(&self) -> Arc<Settings> {
        self.settings.borrow().clone()
    }

    pub(crate) fn update_settings<T>(&self, update: impl FnOnce(&mut Settings) -> T) -> T {
        let mut output = None;
        let mut is_partitioning_changed = false;
        self.settings.send_modify(|settings| {
            let previous_interval = settings.split_interval_ms;
            output = Some(update(Arc::make_mut(settings)));
            is_partitioning_changed = settings.split_interval_ms != previous_interval;
        });
        if is_partitioning_changed {
            *self.partitioner.lock() = Partitioner::default();
            *self.limiter.lock() = Limiter::new(Instant::now());
        }
        output.expect("send_modify calls its closure")
    }

    pub(crate) fn get_stats(&self) -> Stats {
        self.stats.lock().clone()
    }

    /// Adds to the counters of the prefix of `key`.
    pub(crate) fn record_event(&self, key: &str, update: impl FnOnce(&mut Counters)) {
        let mut counters = Counters::default();
        update(&mut counters);
        self.stats.lock().add(key, &counters);
    }

    /// Returns true, and counts a fault, with probability `rate` if faults apply to `key`.
    pub(crate) fn inject_fault(&self, settings: &Settings, rate: f64, key: &str) -> bool {
        let is_injected = settings.draw_fault(rate, key);
        if is_injected {
            self.record_event(key, |counters| counters.fault_count += 1);
        }
        is_injected
    }

    /// Counts a request and applies the outage, the rate limit and `error_rate` to it.
    pub(crate) async fn admit_request(&self, settings: &Settings, key: &str, access: Access) -> Result<()> {
        let outage = settings.get_outage(key);
        if outage == Outage::Off && !self.limiter.lock().admit_request(settings, key, access, Instant::now())
        {
            self.record_event(key, |counters| counters.throttled_count += 1);
            let message = format!("the request rate exceeds the limit of prefix {}", get_prefix(key));
            return Err(ErrorCode::SlowDown.with_message(message));
        }
        self.record_event(key, |counters| {
            counters.read_count += u64::from(access == Access::Read);
            counters.write_count += u64::from(access == Access::Write);
            counters.fault_count += u64::from(outage != Outage::Off);
        });
        if outage != Outage::Off {
            let mut receiver = self.settings.subscribe();
            let _ = receiver.wait_for(|current| current.get_outage(key) != Outage::Hang).await;
            return Err(ErrorCode::ServiceUnavailable.with_message("injected by outage"));
        }
        if self.inject_fault(settings, settings.error_rate, key) {
            return Err(ErrorCode::InternalError.with_message("injected by error_rate"));
        }
        Ok(())
    }

    /// Reports this shard's demand to the first shard forever, and applies the returned plans. While the
    /// first shard is unreachable, the last plan stays in force.
    pub(crate) async fn exchange_demand(self: Arc<Self>) {
        let Some(shard_index) = self.shards.local_index() else { return };
        loop {
            tokio::time::sleep(REPORT_INTERVAL).await;
            let prefix_demand = self.limiter.lock().take_demand(Instant::now());
            if let Ok(plan) = (DemandReport { shard_index, prefix_demand }).send(&self, 0).await {
                self.limiter.lock().plan = plan;
            }
        }
    }
}
