//! The bandwidth that all downloads of one client share.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Settings;

/// For each access key id, the time at which its link becomes idle.
#[derive(Default)]
pub(crate) struct Links(Mutex<HashMap<String, Arc<Mutex<Instant>>>>);

/// A first-in, first-out queue of chunks.
pub(crate) struct Link {
    idle_time: Arc<Mutex<Instant>>,
    bytes_per_second: f64,
}

impl Links {
    /// Returns `None` if the bandwidth is unlimited.
    pub(crate) fn open_link(&self, settings: &Settings, client: &str) -> Option<Link> {
        let bytes_per_second = settings.client_bytes_per_second?.get() as f64;
        let create_link = || Arc::new(Mutex::new(Instant::now()));
        let idle_time = self.0.lock().entry(client.to_owned()).or_insert_with(create_link).clone();
        Some(Link { idle_time, bytes_per_second })
    }
}

impl Link {
    /// Queues `byte_count` bytes, and returns the time at which they have been transmitted.
    pub(crate) fn enqueue_bytes(&self, byte_count: u64, now: Instant) -> Instant {
        let mut idle_time = self.idle_time.lock();
        *idle_time = now.max(*idle_time) + Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second);
        *idle_time
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Profile;

    #[test]
    fn only_downloads_of_one_client_queue_behind_each_other() {
        let settings =
            Settings { client_bytes_per_second: 500.try_into().ok(), ..Settings::new(Profile::Instant) };
        let (links, start) = (Links::default(), Instant::now() + Duration::from_secs(3600));
        let transmit = |client, start_seconds| {
            let link = links.open_link(&settings, client).unwrap();
            (link.enqueue_bytes(1000, start + Duration::from_secs(start_seconds)) - start).as_secs()
        };
        assert_eq!([transmit("a", 0), transmit("a", 1), transmit("b", 1), transmit("a", 9)], [2, 4, 3, 11]);
    }
}
