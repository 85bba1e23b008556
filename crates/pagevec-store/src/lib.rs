//! S3-compatible test store with latency, rate limits and fault injection.
