//! A second `object_store` S3 client, used only for range reads, whose CPU time is a large part of a query's.
//!
//! It reuses signatures and runs each HTTP exchange in the calling task. `journal/store-client-cpu.md` has the
//! gain of each step.

mod connection;
mod pool;
mod signing;
mod transport;

use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsCredentialProvider};
use object_store::client::HttpClient;

use self::signing::SigningService;
pub(crate) use self::transport::create_transport;

/// Returns a client like that of `builder` over `transport`, or `None` if it needs more than a plain signature.
pub(crate) fn build_range_client(
    builder: AmazonS3Builder,
    credentials: AwsCredentialProvider,
    transport: HttpClient,
) -> object_store::Result<Option<AmazonS3>> {
    use AmazonS3ConfigKey::{Region, RequestPayer, SkipSignature};
    let is_enabled = |key| builder.get_config_value(key).is_some_and(|value| value != "false");
    if [RequestPayer, SkipSignature].iter().any(is_enabled) {
        return Ok(None);
    }
    let region = builder.get_config_value(&Region).unwrap_or_else(|| "us-east-1".to_owned());
    let service = SigningService::new(credentials.clone(), region, transport);
    builder
        .with_credentials(credentials)
        .with_skip_signature(true)
        .with_http_connector(service)
        .build()
        .map(Some)
}
