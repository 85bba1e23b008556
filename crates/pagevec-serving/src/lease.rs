//! Memory that a node reserves for a message of another node, before that message is sent.

use std::sync::Arc;
use std::time::Duration;

use pagevec_cluster::Cluster;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::{Instant, sleep, sleep_until};

/// The time for which a sender that does not respond keeps its reservation.
pub const SENDER_RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);

/// Holds each value until it is taken, or for [`SENDER_RESPONSE_TIMEOUT`] after its last renewal.
pub struct LeaseTable<T> {
    /// The values and their expirations, by lease id.
    leases: Arc<Mutex<FxHashMap<u64, (T, Instant)>>>,
}

impl<T> Default for LeaseTable<T> {
    fn default() -> Self {
        Self { leases: Arc::default() }
    }
}

impl<T: Send + 'static> LeaseTable<T> {
    pub fn insert_lease(&self, cluster: &Cluster, lease_id: u64, value: T) {
        self.leases.lock().insert(lease_id, (value, Instant::now() + SENDER_RESPONSE_TIMEOUT));
        let leases = self.leases.clone();
        cluster.spawn(async move {
            let get_expiration = || Some(leases.lock().get(&lease_id)?.1);
            while let Some(expiration) = get_expiration().filter(|expiration| *expiration > Instant::now()) {
                sleep_until(expiration).await;
            }
            leases.lock().remove(&lease_id);
        });
    }

    pub fn renew_lease(&self, lease_id: u64) {
        if let Some((_, expiration)) = self.leases.lock().get_mut(&lease_id) {
            *expiration = Instant::now() + SENDER_RESPONSE_TIMEOUT;
        }
    }

    /// Ends a lease, and returns its value unless it has expired.
    pub fn take_lease(&self, lease_id: u64) -> Option<T> {
        self.leases.lock().remove(&lease_id).map(|(value, _)| value)
    }
}

/// Awaits `call`, and meanwhile repeats `send_renewal`. The call does not depend on its lease, so failed renewals are ignored.
pub async fn call_with_renewals<T, F: Future>(
    call: impl Future<Output = T>,
    send_renewal: impl Fn() -> F,
) -> T {
    let send_renewals = async {
        loop {
            sleep(RENEWAL_INTERVAL).await;
            send_renewal().await;
        }
    };
    tokio::select! {
        biased;
        output = call => output,
        output = send_renewals => output,
    }
}
