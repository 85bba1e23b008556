//! The connections to one host.
//!
//! Without a limit, every request that finds no idle connection starts a handshake. A slow host would then get
//! more handshakes the slower it is. See `journal/store-client-cpu.md`.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

/// A connection that was idle for longer is closed at the next request.
const IDLE_TIMEOUT: Duration = Duration::from_secs(15);
/// At 10 ms per handshake, a pool can still grow by 6,400 connections per second.
const MAX_HANDSHAKE_COUNT: usize = 64;

#[derive(Debug)]
pub(super) struct Pool<C> {
    state: Mutex<State<C>>,
    handshake_permits: Semaphore,
}

#[derive(Debug)]
struct State<C> {
    /// Each with its expiry, oldest first.
    idle_connections: VecDeque<(Instant, C)>,
    /// The requests without a connection, oldest first.
    waiters: VecDeque<oneshot::Sender<C>>,
}

impl<C> Default for Pool<C> {
    fn default() -> Self {
        Self {
            state: Mutex::new(State { idle_connections: VecDeque::new(), waiters: VecDeque::new() }),
            handshake_permits: Semaphore::new(MAX_HANDSHAKE_COUNT),
        }
    }
}

impl<C> Pool<C> {
    /// Returns a connection that is idle or is released first, or else the result of `connect`, and whether the
    /// connection has been used before.
    pub async fn acquire_connection<E>(
        &self,
        connect: impl Future<Output = Result<C, E>>,
    ) -> Result<(C, bool), E> {
        let mut receiver = {
            let (mut state, now) = (self.state.lock(), Instant::now());
            while state.idle_connections.pop_front_if(|(expiry, _)| *expiry <= now).is_some() {}
            if let Some((_, connection)) = state.idle_connections.pop_back() {
                return Ok((connection, true));
            }
            while state.waiters.pop_front_if(|waiter| waiter.is_closed()).is_some() {}
            let (sender, receiver) = oneshot::channel();
            state.waiters.push_back(sender);
            receiver
        };
        let _permit = tokio::select! {
            biased;
            Ok(connection) = &mut receiver => return Ok((connection, true)),
            permit = self.handshake_permits.acquire() => permit,
        };
        // A started handshake is completed, because abandoning it would waste the work of both sides.
        drop(receiver);
        Ok((connect.await?, false))
    }

    /// Returns the result of `connect`, which runs within the limit of handshakes.
    pub async fn open_connection<E>(&self, connect: impl Future<Output = Result<C, E>>) -> Result<C, E> {
        let _permit = self.handshake_permits.acquire().await;
        connect.await
    }

    /// Passes `connection` to the oldest waiting request, or keeps it for a later one.
    pub fn release_connection(&self, mut connection: C) {
        let mut state = self.state.lock();
        while let Some(waiter) = state.waiters.pop_front() {
            let Err(refused_connection) = waiter.send(connection) else { return };
            connection = refused_connection;
        }
        state.idle_connections.push_back((Instant::now() + IDLE_TIMEOUT, connection));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    const RESPONSE_TIME: Duration = Duration::from_millis(50);

    /// Sends `request_count` requests at once, and returns the number of handshakes that they started.
    async fn count_handshakes(pool: &Pool<()>, request_count: usize, handshake_time: Duration) -> usize {
        let handshake_count = Cell::new(0);
        let send_request = |_| async {
            let connect = async {
                handshake_count.set(handshake_count.get() + 1);
                sleep(handshake_time).await;
                Ok::<_, ()>(())
            };
            pool.acquire_connection(connect).await.unwrap();
            sleep(RESPONSE_TIME).await;
            pool.release_connection(());
        };
        join_all((0..request_count).map(send_request)).await;
        handshake_count.get()
    }

    #[tokio::test(start_paused = true)]
    async fn slow_handshakes_are_limited_and_released_connections_serve_the_rest() {
        // The second set of handshakes is still in progress when the first connections have served all requests.
        assert_eq!(
            count_handshakes(&Pool::default(), 1000, 20 * RESPONSE_TIME).await,
            2 * MAX_HANDSHAKE_COUNT
        );
    }

    #[tokio::test(start_paused = true)]
    async fn fast_handshakes_give_each_request_a_connection_that_is_reused_until_it_expires() {
        let (pool, handshake_time) = (Pool::default(), Duration::from_millis(2));
        assert_eq!(count_handshakes(&pool, 640, handshake_time).await, 640);
        assert_eq!(count_handshakes(&pool, 640, handshake_time).await, 0);
        sleep(IDLE_TIMEOUT).await;
        assert_eq!(count_handshakes(&pool, 1, handshake_time).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn cancelled_and_failed_requests_leave_nothing_behind() {
        let pool = Pool::default();
        let send_request =
            |_| timeout(RESPONSE_TIME, pool.acquire_connection(std::future::pending::<Result<(), ()>>()));
        assert!(join_all((0..1000).map(send_request)).await.iter().all(Result::is_err));
        assert!(pool.acquire_connection(async { Err(()) }).await.is_err());
        assert_eq!(pool.state.lock().waiters.len(), 1);
        assert_eq!(pool.handshake_permits.available_permits(), MAX_HANDSHAKE_COUNT);
        pool.release_connection(());
        assert_eq!(count_handshakes(&pool, 1, Duration::ZERO).await, 0);
    }
}
