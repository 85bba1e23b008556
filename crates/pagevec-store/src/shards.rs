//! Key placement over shards, and requests between shards.

use std::time::Duration;

use anyhow::{anyhow, ensure};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::header::{CONTENT_LENGTH, HeaderValue, LOCATION};
use hyper::{Method, StatusCode, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::watch;
use xxhash_rust::xxh3::xxh3_64;

use crate::ShardOptions;
use crate::body::{Body, Request, Response, create_body, encode_json};
use crate::codec::{Codec, ENCODED_HEADER, encode_body};
use crate::error::{ErrorCode, Result, S3Error};
use crate::health::{STATES_PATH, ShardState};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
const UNREACHABLE_MESSAGE: &str = "it is unreachable";
/// The header of a proxied request and the query parameter of a redirected one, which is not forwarded again.
const FORWARDED_MARK: &str = "x-pagevec-forwarded";

pub(crate) struct Shards {
    options: ShardOptions,
    client: Client<HttpConnector, Body>,
    /// Without replication, all stay ready.
    states: Vec<watch::Sender<ShardState>>,
}

impl Shards {
    pub(crate) fn new(mut options: ShardOptions) -> anyhow::Result<Self> {
        let shard_count = options.shards.len();
        if shard_count == 0 {
            options.shard_index = Some(0);
        } else if let Some(index) = options.shard_index {
            ensure!(index < shard_count, "--shard-index is {index}, but --shards has {shard_count} entries");
        }
        let is_replicated = !options.failover_substrings.is_empty();
        ensure!(
            !is_replicated || shard_count >= 2,
            "--replicate needs 2 or more --shards, got {shard_count}"
        );
        let standby_count = options.standby_count;
        ensure!(
            standby_count < shard_count.max(1),
            "--standby-count is {standby_count}, but --shards has {shard_count} entries"
        );
        let create_state = |index| match is_replicated && options.shard_index == Some(index) {
            true => watch::Sender::new(ShardState::Restoring),
            false => watch::Sender::new(ShardState::Ready),
        };
        let states = (0..shard_count.max(1)).map(create_state).collect();
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        Ok(Self { options, states, client: Client::builder(TokioExecutor::new()).build(connector) })
    }

    pub(crate) fn get_shard_count(&self) -> usize {
        self.options.shards.len().max(1)
    }

    /// `None` on a gateway.
    pub(crate) fn get_local_index(&self) -> Option<usize> {
        self.options.shard_index
    }

    pub(crate) fn is_local(&self, shard_index: usize) -> bool {
        self.get_local_index() == Some(shard_index)
    }

    pub(crate) fn proxies_reads(&self) -> bool {
        self.options.proxy_reads
    }

    /// Returns `key` up to the end of the first `--colocate` substring in it. Every extension of `key`
    /// gives the same result.
    pub(crate) fn find_colocated_prefix<'a>(&self, key: &'a str) -> Option<&'a str> {
        let substrings = self.options.colocated_substrings.iter();
        let end = substrings.filter_map(|substring| Some(key.find(substring)? + substring.len())).min()?;
        Some(&key[..end])
    }

    pub(crate) fn is_replicated(&self) -> bool {
        !self.options.failover_substrings.is_empty()
    }

    /// Returns whether both shards of `key` may serve it.
    pub(crate) fn fails_over(&self, key: &str) -> bool {
        self.options.failover_substrings.iter().any(|substring| key.contains(substring))
    }

    /// Returns the first and the second shard of `key`, which are equal without replication.
    ///
    /// Hashes whole keys rather than prefixes, so that there can be more shards than prefixes.
    fn find_shards(&self, key: &str) -> [usize; 2] {
        let key_prefix = self.find_colocated_prefix(key).unwrap_or(key);
        let reserved_substrings = &self.options.reserved_substrings;
        if reserved_substrings.iter().any(|substring| key_prefix.contains(substring)) {
            return [0, 0];
        }
        let hash = xxh3_64(key_prefix.as_bytes());
        let (count, standby_count) = (self.count_primaries() as u64, self.options.standby_count as u64);
        let reserved_count = u64::from(!reserved_substrings.is_empty() && count > 1);
        let first = reserved_count + hash % (count - reserved_count);
        let second = match (self.is_replicated(), self.fails_over(key)) {
            (false, _) => first,
            (true, false) => return [0, 1],
            (true, true) if standby_count > 0 => count + hash / count % standby_count,
            (true, true) => (first + 1 + hash / count % (count - 1)) % count,
        };
        [first as usize, second as usize]
    }

    /// Returns the number of shards that are no standbys.
    fn count_primaries(&self) -> usize {
        self.get_shard_count() - self.options.standby_count
    }

    /// Returns whether a key can be on the shards `first` and `second`, of which `first` is the lower.
    fn shares_keys(&self, first: usize, second: usize) -> bool {
        let count = self.count_primaries();
        self.options.standby_count == 0 || second == 1 || first < count && count <= second
    }

    pub(crate) fn find_first_shard(&self, key: &str) -> usize {
        self.find_shards(key)[0]
    }

    /// Returns the other shard of a `key` that is on this one.
    pub(crate) fn find_peer(&self, key: &str) -> Option<usize> {
        self.find_shards(key).into_iter().find(|&index| !self.is_local(index))
    }

    /// Returns the shard that serves `key` now.
    pub(crate) fn find_owner(&self, key: &str) -> usize {
        let [first, second] = self.find_shards(key);
        let is_ready = |index| self.get_state(index) == ShardState::Ready;
        if !is_ready(first) && is_ready(second) && self.fails_over(key) { second } else { first }
    }

    /// Returns the shard that serves `request`. A `key` of `None` means that any shard can.
    pub(crate) fn route_request(&self, request: &Request, key: Option<&str>) -> Result<usize> {
        let is_forwarded = request.headers().contains_key(FORWARDED_MARK)
            || request.uri().query().is_some_and(|query| query.split('&').any(|name| name == FORWARDED_MARK));
        if is_forwarded {
            let holds_key = |index: &usize| key.is_none_or(|key| self.find_shards(key).contains(index));
            return self.get_local_index().filter(holds_key).ok_or_else(|| {
                ErrorCode::InternalError
                    .with_message("--shards, --colocate or --replicate differs between processes")
            });
        }
        Ok(match (key, rand::random_range(0..self.count_primaries())) {
            (Some(key), _) => self.find_owner(key),
            (None, index) if self.get_state(index) == ShardState::Ready => index,
            (None, _) => self.find_ready_shard(),
        })
    }

    /// Returns the first shard that is ready, or 0 if none is.
    pub(crate) fn find_ready_shard(&self) -> usize {
        (0..self.get_shard_count()).find(|&index| self.get_state(index) == ShardState::Ready).unwrap_or(0)
    }

    pub(crate) fn get_state(&self, shard_index: usize) -> ShardState {
        *self.states[shard_index].borrow()
    }

    pub(crate) fn list_states(&self) -> Vec<ShardState> {
        self.states.iter().map(|state| *state.borrow()).collect()
    }

    pub(crate) fn set_state(&self, shard_index: usize, state: ShardState) {
        if self.states[shard_index].send_if_modified(|current| std::mem::replace(current, state) != state) {
            eprintln!("{} shard {} is {state:?}", chrono::Utc::now(), self.get_address(shard_index));
        }
    }

    /// Returns the successful `replies` of a broadcast. Fails unless they cover every object.
    pub(crate) fn collect_replies<T>(&self, replies: Vec<Result<T>>) -> Result<Vec<T>> {
        let failed: Vec<_> = (0..replies.len()).filter(|&index| replies[index].is_err()).collect();
        let loses_keys =
            |&first: &usize| failed.iter().any(|&second| first < second && self.shares_keys(first, second));
        match self.is_replicated() && !failed.iter().any(loses_keys) {
            true => Ok(replies.into_iter().flatten().collect()),
            false => replies.into_iter().collect(),
        }
    }

    /// Empty without `--shards`.
    pub(crate) fn list_addresses(&self) -> impl Iterator<Item = String> {
        self.options.shards.iter().map(ToString::to_string)
    }

    fn get_address(&self, shard_index: usize) -> &str {
        self.options.shards[shard_index].as_str()
    }

    fn rewrite_uri(&self, shard_index: usize, uri: &Uri) -> String {
        let path = uri.path_and_query().map_or("/", |path| path.as_str());
        format!("http://{}{path}", self.get_address(shard_index))
    }

    fn create_error(&self, shard_index: usize, cause: anyhow::Error) -> S3Error {
        ErrorCode::InternalError.with_message(format!("shard {}: {cause:#}", self.get_address(shard_index)))
    }

    /// Redirects `request` to a shard, with `parameter` appended to its query.
    pub(crate) fn redirect_request(
        &self,
        shard_index: usize,
        request: &Request,
        parameter: &str,
    ) -> Result<Response> {
        if self.get_state(shard_index) == ShardState::Unreachable {
            return Err(self.create_error(shard_index, anyhow!(UNREACHABLE_MESSAGE)));
        }
        let separator = if request.uri().query().is_some() { '&' } else { '?' };
        let location = format!(
            "{}{separator}{parameter}&{FORWARDED_MARK}",
            self.rewrite_uri(shard_index, request.uri())
        );
        let response = hyper::Response::builder().status(StatusCode::TEMPORARY_REDIRECT);
        Ok(response.header(LOCATION, location).body(Body::default())?)
    }

    /// Streams `request` to a shard and its response back. With `codec`, a large body is encoded first.
    pub(crate) async fn proxy_request(
        &self,
        shard_index: usize,
        mut request: Request,
        codec: Option<&dyn Codec>,
    ) -> Result<Response> {
        let encoded_body = encode_body(codec, request.body_mut()).await?;
        let exchange = async {
            request.headers_mut().insert(FORWARDED_MARK, HeaderValue::from_static("1"));
            *request.uri_mut() = self.rewrite_uri(shard_index, request.uri()).parse()?;
            let convert_body =
                |body: hyper::body::Incoming| body.map_err(std::io::Error::other).boxed_unsync();
            let mut request = request.map(convert_body);
            if let Some((encoding, digest)) = encoded_body {
                request.headers_mut().insert(ENCODED_HEADER, serde_json::to_string(&digest)?.parse()?);
                request.headers_mut().insert(CONTENT_LENGTH, encoding.len().into());
                *request.body_mut() = create_body(encoding);
            }
            Ok(self.client.request(request).await?.map(convert_body))
        };
        self.run_while_reachable(shard_index, exchange).await
    }

    /// Runs `exchange`, and fails once the shard is unreachable: a lost machine closes no connection.
    async fn run_while_reachable<T>(
        &self,
        shard_index: usize,
        exchange: impl Future<Output = anyhow::Result<T>>,
    ) -> Result<T> {
        let mut state = self.states[shard_index].subscribe();
        let result = tokio::select! {
            biased;
            _ = state.wait_for(|state| *state == ShardState::Unreachable) => Err(anyhow!(UNREACHABLE_MESSAGE)),
            result = exchange => result,
        };
        result.map_err(|error| self.create_error(shard_index, error))
    }

    /// Posts `message` as JSON to `path` on a remote shard.
    pub(crate) async fn call_shard<T: DeserializeOwned>(
        &self,
        shard_index: usize,
        path: &str,
        message: &impl Serialize,
    ) -> Result<T> {
        let reply = self.send_request(shard_index, Method::POST, path, encode_json(message)?).await?;
        serde_json::from_slice(&reply).map_err(|error| self.create_error(shard_index, error.into()))
    }

    /// Returns the body of a remote shard's successful response.
    pub(crate) async fn send_request(
        &self,
        shard_index: usize,
        method: Method,
        path: &str,
        body: Body,
    ) -> Result<Bytes> {
        let exchange =
            tokio::time::timeout(CALL_TIMEOUT, self.exchange_bodies(shard_index, method, path, body));
        self.run_while_reachable(shard_index, async { exchange.await? }).await
    }

    /// Returns the states in the view of a remote shard, even if that counts as unreachable.
    pub(crate) async fn fetch_states(&self, shard_index: usize) -> anyhow::Result<Vec<ShardState>> {
        let reply = self.exchange_bodies(shard_index, Method::GET, STATES_PATH, Body::default()).await?;
        Ok(serde_json::from_slice(&reply)?)
    }

    async fn exchange_bodies(
        &self,
        shard_index: usize,
        method: Method,
        path: &str,
        body: Body,
    ) -> anyhow::Result<Bytes> {
        let uri = format!("http://{}{path}", self.get_address(shard_index));
        let request = hyper::Request::builder().method(method).uri(uri).body(body)?;
        let response = self.client.request(request).await?;
        let status = response.status();
        let body = response.into_body().collect().await?.to_bytes();
        ensure!(status.is_success(), "{path} returned {status}: {}", String::from_utf8_lossy(&body));
        Ok(body)
    }
}
