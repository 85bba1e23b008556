//! The stage histograms of queries, and the slow-query log.

use std::time::Duration;

use axum::response::{IntoResponse, Response};
use futures::FutureExt;
use metrics::Histogram;
use pagevec_node::{Stage, StageDurations, get_stage_durations, measure_stages};
use scopeguard::ScopeGuard;

use super::ApiError;
use super::log_limiter::LogLimiter;
use super::telemetry::CLIENT_CLOSED_STATUS;
use crate::wire::convert_to_milliseconds;

/// The state of [`Self::observe_query`].
pub struct QueryObserver {
    slow_query_threshold: Duration,
    log_limiter: LogLimiter,
    stage_histograms: [Histogram; Stage::ALL.len()],
}

impl QueryObserver {
    /// Registers the histograms with the installed recorder.
    pub fn new(slow_query_threshold: Duration) -> Self {
        let stage_histograms = Stage::ALL.map(
            |stage| metrics::histogram!("pagevec_query_stage_duration_seconds", "stage" => stage.get_name()),
        );
        Self { slow_query_threshold, log_limiter: LogLimiter::new(), stage_histograms }
    }

    fn log_if_slow(&self, status: u16, durations: StageDurations) {
        let total_duration: Duration = durations.iter().sum();
        if total_duration >= self.slow_query_threshold && self.log_limiter.acquire_slot() {
            let [queue_ms, version_check_ms, version_load_ms, search_ms, subquery_ms, read_ms] =
                durations.map(convert_to_milliseconds);
            tracing::info!(
                target: "pagevec::slow_query",
                status,
                duration_ms = convert_to_milliseconds(total_duration),
                queue_ms, version_check_ms, version_load_ms, search_ms, subquery_ms, read_ms,
                "slow query"
            );
        }
    }

    /// Runs `query`, and measures its stages.
    pub async fn observe_query(
        &self,
        query: impl Future<Output = Result<Response, ApiError>> + Unpin,
    ) -> Response {
        let (response, durations) = measure_stages(async {
            let query = query.map(IntoResponse::into_response);
            // It is dropped before `query`, whose stage therefore gets the time since the last poll.
            let cancellation =
                scopeguard::guard((), |()| self.log_if_slow(CLIENT_CLOSED_STATUS, get_stage_durations()));
            let response = query.await;
            ScopeGuard::into_inner(cancellation);
            response
        })
        .await;
        if response.status().is_success() {
            for (histogram, duration) in self.stage_histograms.iter().zip(durations) {
                histogram.record(duration);
            }
        }
        self.log_if_slow(response.status().as_u16(), durations);
        response
    }
}
