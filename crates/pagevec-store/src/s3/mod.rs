//! The S3 API: routing, and the simulated latency that every operation shares.

mod delete;
mod directory_bucket;
mod get;
mod list;
mod multipart;
mod put;

use std::collections::BTreeMap;
use std::sync::Arc;

use hyper::Method;
use hyper::header::{AUTHORIZATION, AsHeaderName, HeaderValue};
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, utf8_percent_encode};
use tokio::time::Instant;

pub(crate) use self::delete::DeleteKeys;
use crate::admission::Admission;
use crate::body::{Request, Response, drain_body};
use crate::codec::{SLICE_HEADER, decode_response};
use crate::error::{ErrorCode, Result};
use crate::health::recheck_shard;
use crate::sendfile::FileQueue;
use crate::service::Service;
use crate::settings::{Access, Profile};

const MAX_KEY_BYTES: usize = 1_024;
const CREDENTIAL_PARAMETER: &str = "X-Amz-Credential";

/// One S3 request in progress.
struct Exchange<'a> {
    service: &'a Arc<Service>,
    admission: Admission<'a>,
    file_queue: &'a FileQueue,
    request: Request,
    /// Empty for an operation on the bucket.
    key: String,
    parameters: BTreeMap<String, String>,
    arrival_time: Instant,
    /// The response is held until then. Disk time counts toward the delay instead of adding to it.
    response_time: Instant,
}

pub(crate) async fn handle_request(
    service: &Arc<Service>,
    file_queue: &FileQueue,
    request: Request,
) -> Result<Response> {
    let path = percent_decode_str(request.uri().path()).decode_utf8().map_err(|error| {
        ErrorCode::InvalidArgument.with_message(format!("the path is not UTF-8: {error}"))
    })?;
    let path = path.strip_prefix('/').unwrap_or(&path);
    let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
    let (bucket, key) = (bucket.to_owned(), key.to_owned());
    let query = request.uri().query().unwrap_or_default();
    let mut parameters: BTreeMap<_, _> = form_urlencoded::parse(query.as_bytes()).into_owned().collect();
    let client = parse_access_key_id(&request, &parameters).to_owned();
    // Presigned URLs and the AWS SDKs add parameters that do not select an operation.
    parameters.retain(|name, _| !name.starts_with(['x', 'X']));

    let shards = &service.shards;
    let colocated_prefix =
        parameters.get("prefix").filter(|prefix| shards.find_colocated_prefix(prefix).is_some());
    let routing_key = if key.is_empty() { colocated_prefix } else { Some(&key) };
    let owner = shards.route_request(&request, routing_key.map(String::as_str))?;
    if !shards.is_local(owner) {
        recheck_shard(service, owner).await;
        return forward_request(service, owner, request, !key.is_empty() && parameters.is_empty(), &client)
            .await;
    }

    let admission = Admission::new(service, client);
    let arrival_time = Instant::now();
    let added_latency = std::time::Duration::from_millis(admission.settings.added_latency_ms.into());
    let access = if request.method().is_safe() { Access::Read } else { Access::Write };
    let response_time = arrival_time + admission.settings.profile.draw_latency(access) + added_latency;
    let mut exchange =
        Exchange { service, admission, file_queue, request, key, parameters, arrival_time, response_time };
    let result = exchange.execute(&bucket).await;
    if result.is_err() {
        drain_body(exchange.request.body_mut()).await;
    }
    wait_until(exchange.response_time).await;
    if result.is_ok() && exchange.request.method() == Method::GET && !exchange.key.is_empty() {
        exchange.admission.record_read_lateness(&exchange.key, exchange.response_time.elapsed());
    }
    result
}

/// Redirects or proxies `request` to the shard `owner`. `is_plain` tells that it has a key and no parameters.
async fn forward_request(
    service: &Service,
    owner: usize,
    mut request: Request,
    is_plain: bool,
    client: &str,
) -> Result<Response> {
    let shards = &service.shards;
    // Under the other profiles, which are for measurements, the whole content crosses the network.
    let codec =
        service.codec.clone().filter(|_| is_plain && service.get_settings().profile == Profile::Instant);
    match (request.method(), codec) {
        (&Method::GET, Some(codec)) => {
            request.headers_mut().insert(SLICE_HEADER, HeaderValue::from_static("1"));
            decode_response(codec, shards.proxy_request(owner, request, None).await?).await
        }
        (&Method::GET | &Method::HEAD, _) if is_plain && !shards.proxies_reads() => {
            // Clients drop `Authorization` when they follow a redirect, so the URL carries the key id.
            let parameter =
                format!("{CREDENTIAL_PARAMETER}={}", utf8_percent_encode(client, NON_ALPHANUMERIC));
            shards.redirect_request(owner, &request, &parameter)
        }
        // object_store does not follow a redirect of a PUT, because it cannot replay the body.
        (&Method::PUT, codec) => shards.proxy_request(owner, request, codec.as_deref()).await,
        _ => shards.proxy_request(owner, request, None).await,
    }
}

/// Returns the empty string for an unsigned request.
fn parse_access_key_id<'a>(request: &'a Request, parameters: &'a BTreeMap<String, String>) -> &'a str {
    let authorization = request.headers().get(AUTHORIZATION).and_then(|value| value.to_str().ok());
    let presigned_id = || parameters.get(CREDENTIAL_PARAMETER)?.split('/').next();
    authorization.and_then(find_access_key_id).or_else(presigned_id).unwrap_or_default()
}

/// Returns the access key id of the first `Authorization` value in `text`.
pub(crate) fn find_access_key_id(text: &str) -> Option<&str> {
    text.split_once("Credential=")?.1.split('/').next()
}

/// Unlike `sleep_until`, does not wait for the next timer tick if `time` has passed.
async fn wait_until(time: Instant) {
    if time > Instant::now() {
        tokio::time::sleep_until(time).await;
    }
}

impl Exchange<'_> {
    async fn execute(&mut self, bucket: &str) -> Result<Response> {
        if bucket != self.service.bucket {
            let message =
                format!("bucket {bucket:?} does not exist; the bucket is {:?}", self.service.bucket);
            return Err(ErrorCode::NoSuchBucket.with_message(message));
        }
        if self.key.len() > MAX_KEY_BYTES {
            let message = format!("the key has {} bytes, the limit is {MAX_KEY_BYTES}", self.key.len());
            return Err(ErrorCode::InvalidArgument.with_message(message));
        }
        self.check_session()?;
        let is_bucket = self.key.is_empty();
        let parameter_names: Vec<&str> = self.parameters.keys().map(String::as_str).collect();
        match (self.request.method(), is_bucket, parameter_names.as_slice()) {
            (&Method::GET | &Method::HEAD, false, []) => self.get_object().await,
            (&Method::PUT, false, []) => self.put_object().await,
            (&Method::DELETE, false, []) => self.delete_object().await,
            (&Method::POST, false, ["uploads"]) => self.create_upload().await,
            (&Method::PUT, false, ["partNumber", "uploadId"]) => self.upload_part().await,
            (&Method::POST, false, ["uploadId"]) => self.complete_upload().await,
            (&Method::DELETE, false, ["uploadId"]) => self.abort_upload().await,
            (&Method::GET, true, _) if self.get_parameter("list-type") == "2" => self.list_objects().await,
            (&Method::GET, true, ["session"]) => self.create_session().await,
            (&Method::POST, true, ["delete"]) => self.delete_objects().await,
            // HeadBucket, and CreateBucket of the existing bucket.
            (&Method::HEAD | &Method::PUT, true, []) => Ok(Response::default()),
            (method, ..) => {
                let message = format!("{method} {} is not supported", self.request.uri());
                Err(ErrorCode::NotImplemented.with_message(message))
            }
        }
    }

    async fn admit_request(&mut self, access: Access) -> Result<()> {
        self.admission.admit_request(&self.key, access).await
    }

    fn inject_fault(&self, rate: f64) -> bool {
        self.admission.inject_fault(rate, &self.key)
    }

    /// Returns the empty string for an absent parameter.
    fn get_parameter(&self, name: &str) -> &str {
        self.parameters.get(name).map_or("", |value| value)
    }

    fn get_header(&self, name: impl AsHeaderName) -> Option<&str> {
        self.request.headers().get(name).map(|value| value.to_str().unwrap_or_default())
    }

    /// The midpoint of the delay, at which a write takes effect. Reads take effect on arrival.
    fn compute_effect_time(&self) -> Instant {
        self.arrival_time + (self.response_time - self.arrival_time) / 2
    }
}
