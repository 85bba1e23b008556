//! Key placement over shards, and requests between shards.

use std::time::Duration;

use anyhow::ensure;
use http_body_util::BodyExt;
use hyper::header::{CONTENT_LENGTH, HeaderValue, LOCATION};
use hyper::{StatusCode, Uri};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::TokioExecutor;
use serde::Serialize;
use serde::de::DeserializeOwned;
use xxhash_rust::xxh3::xxh3_64;

use crate::ShardOptions;
use crate::body::{Body, Request, Response, create_body, encode_json};
use crate::codec::{Codec, ENCODED_HEADER, encode_body};
use crate::error::{ErrorCode, Result, S3Error};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// Marks a proxied request, so that processes with different `--shards` cannot form a loop.
const PROXIED_HEADER: &str = "x-pagevec-proxied";

pub(crate) struct Shards {
    options: ShardOptions,
    client: Client<HttpConnector, Body>,
}

impl Shards {
    pub(crate) fn new(mut options: ShardOptions) -> anyhow::Result<Self> {
        let shard_count = options.shards.len();
        if shard_count == 0 {
            options.shard_index = Some(0);
        } else if let Some(index) = options.shard_index {
            ensure!(index < shard_count, "--shard-index is {index}, but --shards has {shard_count} entries");
        }
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        Ok(Self { options, client: Client::builder(TokioExecutor::new()).build(connector) })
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

    /// Hashes whole keys rather than prefixes, so that there can be more shards than prefixes.
    pub(crate) fn find_owner(&self, key: &str) -> usize {
        let hash = xxh3_64(self.find_colocated_prefix(key).unwrap_or(key).as_bytes());
        (hash % self.get_shard_count() as u64) as usize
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
        let separator = if request.uri().query().is_some() { '&' } else { '?' };
        let location = format!("{}{separator}{parameter}", self.rewrite_uri(shard_index, request.uri()));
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
            let previous_mark = request.headers_mut().insert(PROXIED_HEADER, HeaderValue::from_static("1"));
            ensure!(previous_mark.is_none(), "--shards or --colocate differs between processes");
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
        exchange.await.map_err(|error| self.create_error(shard_index, error))
    }

    /// Posts `message` as JSON to `path` on a remote shard.
    pub(crate) async fn call_shard<T: DeserializeOwned>(
        &self,
        shard_index: usize,
        path: &str,
        message: &impl Serialize,
    ) -> Result<T> {
        let uri = format!("http://{}{path}", self.get_address(shard_index));
        let request = hyper::Request::post(uri).body(encode_json(message)?)?;
        let exchange = async {
            let response = self.client.request(request).await?;
            let status = response.status();
            let body = response.into_body().collect().await?.to_bytes();
            ensure!(status.is_success(), "{path} returned {status}: {}", String::from_utf8_lossy(&body));
            Ok(serde_json::from_slice(&body)?)
        };
        let result =
            tokio::time::timeout(CALL_TIMEOUT, exchange).await.unwrap_or_else(|error| Err(error.into()));
        result.map_err(|error| self.create_error(shard_index, error))
    }
}
