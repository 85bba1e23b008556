//! The simulated bucket: its objects, its latency and its faults.

use std::hash::Hash;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use pagevec_storage::StoreError;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::Xxh3Default;

use crate::mirror::is_mirror_key;
use crate::model::{Model, Objects};
use crate::random::Random;

/// The kind of a store request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Access {
    /// A whole or partial read.
    Get,
    /// One page of a listing.
    List,
    /// An unconditional write, or any write of a marker.
    Put,
    /// A conditional write.
    Swap,
    /// The conditional write of a head's copy, which commits every version but the first.
    CopySwap,
    /// A bulk delete. Its key is the first one.
    Delete,
}

/// Selects requests by node index, kind and key.
type RequestFilter = fn(usize, Access, &str) -> bool;

/// The probability of each fault, per request.
#[derive(Clone, Debug, Default)]
pub struct StoreFaults {
    /// The request fails with 500 and has no effect.
    pub error_rate: f64,
    /// The request fails with 503 and has no effect.
    pub throttle_rate: f64,
    /// The request takes effect and fails with 500.
    pub applied_error_rate: f64,
    /// The request fails with 500, and takes effect up to 20 s later.
    pub late_effect_rate: f64,
    /// The request, or its response, is delayed by up to 8 s.
    pub delay_rate: f64,
    /// Every response is delayed by this much.
    pub response_delay: Duration,
    /// A node, and the further delay of its responses.
    pub slow_node: Option<(usize, Duration)>,
    /// One bit of a response body is inverted.
    pub corruption_rate: f64,
    /// The node whose requests all fail.
    pub disconnected_node: Option<usize>,
    /// The requests that fail without an effect, and the time after which they do.
    pub failing_requests: Option<(RequestFilter, Duration)>,
    /// The nodes whose writes and deletes fail.
    pub read_only_nodes: Vec<usize>,
    /// The node whose reads of objects fail. Its listings succeed.
    pub write_only_node: Option<usize>,
    /// A node, and those of its requests that fail with 403.
    pub denied_requests: Option<(usize, RequestFilter)>,
    /// A node, and the size in bytes above which its downloads are always damaged.
    pub intact_download_limit: Option<(usize, usize)>,
    /// A node, and the size in bytes above which its uploads fail.
    pub upload_limit: Option<(usize, usize)>,
}

/// A request that a scenario has stopped before it takes effect. Dropping it lets the request continue.
pub struct Interception {
    /// The index of the node that sent the request.
    pub node: usize,
    /// The key of the request.
    pub key: String,
    resumption: oneshot::Sender<()>,
    failure: Option<Box<dyn FnOnce() + Send + Sync>>,
}

impl Interception {
    /// Responds with 500 now. The request still takes effect when it is resumed.
    pub fn fail_response(&mut self) {
        self.failure.take().into_iter().for_each(|fail| fail());
    }

    /// Lets the request take effect.
    pub fn resume(self) {
        let _ = self.resumption.send(());
    }
}

type Matcher = Box<dyn FnMut(usize, Access, &str) -> bool + Send>;

/// The objects and the model, which change together.
#[derive(Default)]
pub struct Content {
    pub objects: Objects,
    pub model: Model,
    /// Set by [`crate::Simulation::disable_model`].
    pub is_model_disabled: bool,
}

impl Content {
    pub fn put(&mut self, key: &str, bytes: Bytes) {
        if !self.is_model_disabled {
            self.model.observe_put(&self.objects, key, &bytes);
        }
        self.objects.insert(key.to_owned(), bytes);
    }

    pub fn delete(&mut self, key: &str) {
        if self.objects.remove(key).is_some() && !self.is_model_disabled {
            self.model.observe_delete(key);
        }
    }
}

#[derive(Default)]
pub struct Traffic {
    /// A hash of the time, sender and key of every request.
    pub trace: Xxh3Default,
    /// Requests other than those for membership.
    pub data_request_count: u64,
    /// Those of them that repeat a GET for which their node has been waiting since an earlier time.
    pub hedged_read_count: u64,
    /// The node, the key and the start of each unanswered GET.
    pending_reads: Vec<(usize, String, Instant)>,
}

pub struct Bucket {
    pub content: Mutex<Content>,
    pub faults: Mutex<StoreFaults>,
    /// Replace `faults` for the keys of the record mirror.
    pub mirror_faults: Mutex<StoreFaults>,
    pub traffic: Mutex<Traffic>,
    pub random: Random,
    interceptors: Mutex<Vec<(Matcher, oneshot::Sender<Interception>)>>,
    start: Instant,
}

/// Returns whether `key` is among those that each heartbeat round accesses, whatever the namespaces do.
pub fn is_membership_key(key: &str) -> bool {
    key.starts_with("nodes") || key == "cluster/promotion"
}

pub fn create_server_error() -> StoreError {
    StoreError::Unavailable { message: "injected 500".to_owned() }
}

impl Bucket {
    pub fn new(random: Random) -> Arc<Self> {
        Arc::new(Self {
            content: Mutex::default(),
            faults: Mutex::default(),
            mirror_faults: Mutex::default(),
            traffic: Mutex::default(),
            random,
            interceptors: Mutex::default(),
            start: Instant::now(),
        })
    }

    pub fn intercept(&self, matcher: Matcher) -> oneshot::Receiver<Interception> {
        let (sender, receiver) = oneshot::channel();
        self.interceptors.lock().push((matcher, sender));
        receiver
    }

    /// Runs `effect` after the request's latency, in a task that outlives a cancelled or killed sender.
    pub async fn execute<T: Send + 'static>(
        self: &Arc<Self>,
        node: usize,
        access: Access,
        key: &str,
        effect: impl FnOnce(&mut Content) -> T + Send + 'static,
    ) -> Result<T, StoreError> {
        self.record_request(node, access, key);
        let _pending = (access == Access::Get && !is_membership_key(key)).then(|| self.track_read(node, key));
        let faults = self.select_faults(key).lock().clone();
        if let Some((_, delay)) = faults.failing_requests.filter(|(is_match, _)| is_match(node, access, key))
        {
            sleep(delay).await;
            return Err(create_server_error());
        }
        if faults
            .denied_requests
            .is_some_and(|(index, is_match)| index == node && is_match(node, access, key))
        {
            sleep(Duration::from_millis(5)).await;
            return Err(StoreError::Configuration { message: "injected 403".to_owned() });
        }
        let draw = |probability| probability > 0.0 && self.random.draw_bool(probability);
        let draw_latency =
            || self.random.draw_duration(if draw(faults.delay_rate) { 100..=8000 } else { 5..=40 });
        let (mut request_latency, response_latency) = (draw_latency(), draw_latency());
        let is_throttled = draw(faults.throttle_rate);
        let is_denied = faults.read_only_nodes.contains(&node)
            && !matches!(access, Access::Get | Access::List)
            || faults.write_only_node == Some(node) && access == Access::Get;
        if is_throttled || is_denied || faults.disconnected_node == Some(node) || draw(faults.error_rate) {
            sleep(request_latency).await;
            let throttled = StoreError::Throttled { message: "injected 503".to_owned() };
            return Err(if is_throttled { throttled } else { create_server_error() });
        }
        let (sender, receiver) = oneshot::channel();
        let sender = Arc::new(Mutex::new(Some(sender)));
        let is_late = draw(faults.late_effect_rate);
        if is_late {
            request_latency = self.random.draw_duration(50..=20_000);
            sender.lock().take();
        }
        let is_response_lost = draw(faults.applied_error_rate);
        let resumption = self.offer_to_interceptors(node, access, key, &sender);
        let (bucket, key) = (self.clone(), key.to_owned());
        tokio::spawn(async move {
            if let Some(resumption) = resumption {
                let _ = resumption.await;
            }
            sleep(request_latency).await;
            tracing::trace!(node, ?access, key, is_late, is_response_lost, "store request takes effect");
            let output = effect(&mut bucket.content.lock());
            if let Some(sender) = sender.lock().take().filter(|_| !is_response_lost) {
                let _ = sender.send(output);
            }
        });
        let result = receiver.await.map_err(|_| create_server_error());
        let node_delay =
            faults.slow_node.filter(|&(index, _)| index == node).map_or(Duration::ZERO, |(_, delay)| delay);
        sleep(response_latency + faults.response_delay + node_delay).await;
        result
    }

    fn select_faults(&self, key: &str) -> &Mutex<StoreFaults> {
        if is_mirror_key(key) { &self.mirror_faults } else { &self.faults }
    }

    fn record_request(&self, node: usize, access: Access, key: &str) {
        let mut traffic = self.traffic.lock();
        (self.start.elapsed(), node, access, key).hash(&mut traffic.trace);
        traffic.data_request_count += u64::from(!is_membership_key(key));
    }

    /// Counts a GET as pending until the result is dropped.
    fn track_read(&self, node: usize, key: &str) -> impl Drop + use<'_> {
        let (mut traffic, read) = (self.traffic.lock(), (node, key.to_owned(), Instant::now()));
        let is_hedge = (traffic.pending_reads.iter())
            .any(|(other_node, other_key, start)| *other_node == node && other_key == key && *start < read.2);
        traffic.hedged_read_count += u64::from(is_hedge);
        traffic.pending_reads.push(read.clone());
        scopeguard::guard(read, |read| {
            self.traffic.lock().pending_reads.extract_if(.., |other| *other == read).next();
        })
    }

    fn offer_to_interceptors<T: Send + 'static>(
        &self,
        node: usize,
        access: Access,
        key: &str,
        response: &Arc<Mutex<Option<oneshot::Sender<T>>>>,
    ) -> Option<oneshot::Receiver<()>> {
        let mut interceptors = self.interceptors.lock();
        let index = interceptors.iter_mut().position(|(matcher, _)| matcher(node, access, key))?;
        let ((resumption, receiver), response) = (oneshot::channel(), response.clone());
        let failure = Some(Box::new(move || drop(response.lock().take())) as _);
        let _ = interceptors.remove(index).1.send(Interception {
            node,
            key: key.to_owned(),
            resumption,
            failure,
        });
        Some(receiver)
    }

    /// Returns `bytes`, with one bit inverted at the corruption rate, or above the `intact_download_limit` of `node`.
    pub fn transmit(&self, node: usize, key: &str, bytes: Bytes) -> Bytes {
        let faults = self.select_faults(key);
        let limit = faults.lock().intact_download_limit;
        let exceeds_limit = limit.is_some_and(|(index, max_bytes)| index == node && bytes.len() > max_bytes);
        if bytes.is_empty() || !exceeds_limit && !self.random.draw_bool(faults.lock().corruption_rate) {
            return bytes;
        }
        let mut corrupted = bytes.to_vec();
        corrupted[self.random.draw_index(bytes.len())] ^= 1 << self.random.draw_index(8);
        corrupted.into()
    }

    pub fn get_elapsed_time(&self) -> Duration {
        self.start.elapsed()
    }
}
