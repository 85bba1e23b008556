//! Limits the bytes in transfer to what the link has shown that it can carry.
//!
//! Parallel requests share the bandwidth, but each has its own timeout. Without a limit, all of them can time out on
//! a link that would complete each one alone.

use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

#[derive(Default)]
struct State {
    request_count: u64,
    byte_count: u64,
    /// Starts at 0, which admits one request at a time.
    max_byte_count: u64,
}

pub struct TransferWindow {
    target_duration: Duration,
    state: watch::Sender<State>,
    /// Admits requests in their order of arrival.
    admission_lock: Mutex<()>,
}

/// Releases the bytes of a request when it ends or is cancelled.
struct Admission<'a> {
    state: &'a watch::Sender<State>,
    byte_count: u64,
}

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        self.state.send_modify(|state| {
            state.request_count -= 1;
            state.byte_count -= self.byte_count;
        });
    }
}

impl TransferWindow {
    /// `target_duration` is the longest time that a request should take. It must be well below the timeout.
    pub fn new(target_duration: Duration) -> Self {
        Self { target_duration, state: watch::Sender::default(), admission_lock: Mutex::default() }
    }

    /// Runs `request`, which transfers `byte_count` bytes, once it fits into the window.
    pub async fn run_request<T, E>(
        &self,
        byte_count: u64,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let _admission = self.admit_request(byte_count).await;
        let (start_time, initial_count) = (Instant::now(), self.state.borrow().request_count);
        let result = request.await;
        let ratio = self.target_duration.div_duration_f64(start_time.elapsed());
        self.state.send_modify(|state| {
            // Each concurrent request has had about the bandwidth of this one.
            let estimate = ((byte_count * state.request_count.min(initial_count)) as f64 * ratio) as u64;
            if ratio < 1.0 {
                state.max_byte_count = state.max_byte_count.min(estimate);
            } else if result.is_ok() {
                state.max_byte_count = state.max_byte_count.max(estimate);
            }
        });
        result
    }

    async fn admit_request(&self, byte_count: u64) -> Admission<'_> {
        let _guard = self.admission_lock.lock().await;
        let has_room =
            |state: &State| state.request_count == 0 || state.byte_count + byte_count <= state.max_byte_count;
        self.state.subscribe().wait_for(has_room).await.expect("the window owns the sender");
        self.state.send_modify(|state| {
            state.request_count += 1;
            state.byte_count += byte_count;
        });
        Admission { state: &self.state, byte_count }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::StreamExt;

    use super::*;

    /// Sends 24 parts of 32 MB over a fairly shared link. Returns the longest duration and the peak concurrency.
    async fn simulate_link(bytes_per_second: u64) -> (Duration, u64) {
        const PART_BYTES: u64 = 32_000_000;
        let window = TransferWindow::new(Duration::from_secs(30));
        let (active_count, peak_count) = (Cell::new(0), Cell::new(0));
        let send_part = async || {
            let (start_time, mut sent_bytes) = (Instant::now(), 0);
            active_count.update(|count| count + 1);
            peak_count.update(|count| active_count.get().max(count));
            while sent_bytes < PART_BYTES {
                tokio::time::sleep(Duration::from_millis(100)).await;
                sent_bytes += bytes_per_second / 10 / active_count.get();
            }
            active_count.update(|count| count - 1);
            Ok::<_, ()>(start_time.elapsed())
        };
        let requests = futures::stream::iter(0..24).map(|_| window.run_request(PART_BYTES, send_part()));
        let durations: Vec<_> = requests.buffer_unordered(8).collect().await;
        (durations.into_iter().flatten().max().unwrap(), peak_count.get())
    }

    #[tokio::test(start_paused = true)]
    async fn the_concurrency_follows_the_bandwidth() {
        for (bytes_per_second, expected_count) in [(1_500_000, 1), (5_000_000, 4), (100_000_000, 8)] {
            let (duration, peak_count) = simulate_link(bytes_per_second).await;
            assert!(duration <= Duration::from_secs(30), "{duration:?} at {bytes_per_second} B/s");
            assert_eq!(peak_count, expected_count, "{bytes_per_second} B/s");
        }
    }
}
