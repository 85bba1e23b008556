//! Request ids, request logs and HTTP metrics.

use std::time::{Duration, Instant};

use axum::extract::{MatchedPath, Request};
use axum::http::{HeaderName, HeaderValue, Method};
use axum::middleware::Next;
use axum::response::Response;
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use scopeguard::ScopeGuard;
use tracing::Instrument;

use super::log_limiter::LogLimiter;
use super::{ApiError, Code};

const REQUEST_ID: HeaderName = HeaderName::from_static("x-request-id");
/// The status in logs and metrics of a request whose client has left before the response, as in nginx.
pub const CLIENT_CLOSED_STATUS: u16 = 499;
const MAX_LOGGED_REQUEST_ID_BYTES: usize = 128;
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);
const DURATION_BUCKETS: [f64; 17] =
    [0.001, 0.005, 0.01, 0.025, 0.05, 0.075, 0.1, 0.125, 0.15, 0.2, 0.3, 0.5, 1.0, 2.5, 10.0, 60.0, 600.0];

static FAILURE_LOG_LIMITER: LogLimiter = LogLimiter::new();

/// The id that the client has sent, or a generated one.
#[derive(Clone)]
pub struct RequestId(pub HeaderValue);

/// Installs the process-wide metrics recorder. Call it before the node starts, which registers its metrics.
pub fn install_metrics_recorder() -> anyhow::Result<PrometheusHandle> {
    let handle = PrometheusBuilder::new()
        .set_buckets_for_metric(Matcher::Suffix("_seconds".to_owned()), &DURATION_BUCKETS)?
        .install_recorder()?;
    super::metric_descriptions::register_metrics();
    let upkeep_handle = handle.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            upkeep_handle.run_upkeep();
        }
    });
    Ok(handle)
}

/// Middleware that gives each request an id and a log span, and records its outcome.
pub async fn observe_request(mut request: Request, next: Next) -> Response {
    let start_time = Instant::now();
    let client_id = request.headers().get(REQUEST_ID).filter(|id| !id.is_empty()).cloned();
    let header_value = client_id.unwrap_or_else(|| {
        HeaderValue::try_from(format!("{:016x}", rand::random::<u64>()))
            .expect("hexadecimal digits are valid")
    });
    request.extensions_mut().insert(RequestId(header_value.clone()));
    let logged_bytes = &header_value.as_bytes()[..header_value.len().min(MAX_LOGGED_REQUEST_ID_BYTES)];
    let request_id = &*String::from_utf8_lossy(logged_bytes);
    // Labels come from fixed sets, never from the client's text.
    let method = get_method_label(request.method());
    let matched_path = request.extensions().get::<MatchedPath>();
    let route = matched_path.map_or("unknown", MatchedPath::as_str).to_owned();
    // A path without a route is arbitrary client input, such as a row id.
    let path = matched_path.map_or("unknown", |_| request.uri().path());
    let span = tracing::info_span!("request", request_id, method, path, key = tracing::field::Empty);
    // The server drops this future if the client closes its connection, as after a timeout.
    let route = scopeguard::guard(route, |route| {
        record_request(method, route, CLIENT_CLOSED_STATUS, "client_closed", start_time.elapsed());
    });
    let mut response = next.run(request).instrument(span.clone()).await;
    let route = ScopeGuard::into_inner(route);

    let duration = start_time.elapsed();
    let duration_ms = duration.as_millis() as u64;
    let status = response.status().as_u16();
    let error = response.extensions_mut().remove::<ApiError>();
    let code = error.as_ref().map_or("ok", |error| error.code.get_name());
    // A failing readiness probe is part of every start and stop.
    match error.filter(|error| error.code != Code::NotReady) {
        Some(ApiError { message, .. }) if status == 500 || FAILURE_LOG_LIMITER.acquire_slot() => {
            // Any other status reports an invalid request, whose message can quote ids, values and filter operands.
            let error = matches!(status, 401 | 403 | 408 | 413 | 429 | 500..).then_some(message);
            if status >= 500 {
                tracing::warn!(parent: &span, status, code, error, duration_ms, "request failed");
            } else {
                tracing::info!(parent: &span, status, code, error, duration_ms, "request refused");
            }
        }
        _ => {
            tracing::debug!(target: "pagevec::access", parent: &span, status, code, duration_ms, "request served")
        }
    }
    record_request(method, route, status, code, duration);
    response.headers_mut().insert(REQUEST_ID, header_value);
    response
}

fn record_request(method: &'static str, route: String, status: u16, code: &'static str, duration: Duration) {
    let outcome = if status < 400 { "success" } else { "error" };
    metrics::histogram!(
        "pagevec_http_request_duration_seconds",
        "method" => method, "route" => route.clone(), "outcome" => outcome
    )
    .record(duration);
    metrics::counter!(
        "pagevec_http_requests_total",
        "method" => method, "route" => route, "status" => status.to_string(), "code" => code
    )
    .increment(1);
}

fn get_method_label(method: &Method) -> &'static str {
    ["POST", "GET", "PUT", "DELETE", "HEAD", "PATCH"]
        .into_iter()
        .find(|name| method == name)
        .unwrap_or("OTHER")
}
