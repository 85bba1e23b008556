//! Metric handles, resolved once. Install the metrics recorder before creating a [`crate::Store`].

use std::time::Duration;

use metrics::{Counter, Histogram, counter, histogram};

use super::{Priority, Request, RequestKind};

pub(crate) struct Telemetry {
    /// Indexed by operation, then by priority.
    attempts: [[AttemptCounters; Priority::ALL.len()]; 5],
    /// Indexed by operation. Includes queueing and retries.
    durations: [Histogram; 5],
    pub retries: Counter,
    pub hedges: Counter,
    pub throttled_attempts: Counter,
    pub failed_attempts: Counter,
    pub refused_queries: Counter,
}

struct AttemptCounters {
    requests: Counter,
    bytes: Counter,
}

impl Telemetry {
    pub fn new() -> Self {
        let create_counters = |operation: RequestKind, priority: Priority| {
            let labels = [("operation", operation.as_str()), ("priority", priority.as_str())];
            AttemptCounters {
                requests: counter!("pagevec_store_requests_total", &labels),
                bytes: counter!("pagevec_store_requested_bytes_total", &labels),
            }
        };
        Self {
            attempts: RequestKind::ALL
                .map(|operation| Priority::ALL.map(|priority| create_counters(operation, priority))),
            durations: RequestKind::ALL.map(
                |operation| histogram!("pagevec_store_duration_seconds", "operation" => operation.as_str()),
            ),
            retries: counter!("pagevec_store_retries_total"),
            hedges: counter!("pagevec_store_hedges_total"),
            throttled_attempts: counter!("pagevec_store_throttled_requests_total"),
            failed_attempts: counter!("pagevec_store_failed_requests_total"),
            refused_queries: counter!("pagevec_store_refused_queries_total"),
        }
    }

    /// Counts only the requests and their bytes, under names of their own.
    pub fn for_mirror() -> Self {
        let create_counters = |operation: RequestKind| AttemptCounters {
            requests: counter!("pagevec_mirror_requests_total", "operation" => operation.as_str()),
            bytes: counter!("pagevec_mirror_requested_bytes_total", "operation" => operation.as_str()),
        };
        Self {
            attempts: RequestKind::ALL.map(|operation| Priority::ALL.map(|_| create_counters(operation))),
            durations: RequestKind::ALL.map(|_| Histogram::noop()),
            retries: Counter::noop(),
            hedges: Counter::noop(),
            throttled_attempts: Counter::noop(),
            failed_attempts: Counter::noop(),
            refused_queries: Counter::noop(),
        }
    }

    pub fn record_attempt(&self, request: &Request) {
        let counters = &self.attempts[request.operation as usize][request.priority.get_index()];
        counters.requests.increment(1);
        counters.bytes.increment(request.byte_count);
    }

    pub fn record_operation(&self, request: &Request, duration: Duration) {
        self.durations[request.operation as usize].record(duration);
    }
}
