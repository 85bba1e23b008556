//! Store settings, and the only place that constructs a cloud client.

use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::azure::MicrosoftAzureBuilder;
use object_store::client::HttpConnector;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::{ClientOptions, ObjectStore, RetryConfig};

use crate::StoreError;

/// The source of the store's credentials.
#[derive(Clone)]
pub enum Credentials {
    /// Explicit keys. For `az://`, the account name and the account key.
    Static { access_key_id: String, secret_access_key: String, session_token: Option<String> },
    /// The provider's environment variables, workload identity, and finally its instance metadata service.
    Ambient,
}

impl Credentials {
    /// Returns static credentials without a session token.
    pub fn from_keys(access_key_id: impl Into<String>, secret_access_key: impl Into<String>) -> Self {
        Self::Static {
            access_key_id: access_key_id.into(),
            secret_access_key: secret_access_key.into(),
            session_token: None,
        }
    }
}

impl std::fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Static { access_key_id, .. } => write!(formatter, "Static({access_key_id})"),
            Self::Ambient => write!(formatter, "Ambient"),
        }
    }
}

/// The settings of [`crate::Store::connect`].
#[derive(Debug, Clone)]
pub struct StoreConfig {
    /// `s3://bucket/prefix`. `gs://` and `az://` are accepted but untested.
    pub url: String,
    /// The base URL of the service. `None` selects the provider's public endpoint.
    pub endpoint: Option<String>,
    /// The S3 region. `None` selects `us-east-1`, or the ambient region with [`Credentials::Ambient`].
    pub region: Option<String>,
    /// The source of the credentials.
    pub credentials: Credentials,
    /// Capacity of the cache of [`crate::Priority::Query`] range reads. A hit saves one store read.
    /// It is 0 by default, because only a repeated query requests identical ranges, and the same memory holds
    /// codes for every query. Enable it when queries repeat. See `journal/store-scheduler.md`.
    pub block_cache_bytes: u64,
}

impl StoreConfig {
    /// Returns a configuration with the default region and no block cache.
    pub fn new(url: impl Into<String>, endpoint: Option<String>, credentials: Credentials) -> Self {
        Self { url: url.into(), endpoint, region: None, credentials, block_cache_bytes: 0 }
    }

    /// Returns the client, and the key prefix, which is empty or ends with a slash. Sends no request.
    pub(crate) fn build_client(
        &self,
        connector: impl HttpConnector,
    ) -> Result<(Arc<dyn ObjectStore>, String), StoreError> {
        let (scheme, bucket, prefix) = self.parse_url()?;
        self.check_endpoint()?;
        let keys = match &self.credentials {
            Credentials::Static { access_key_id, secret_access_key, .. }
                if access_key_id.is_empty() || secret_access_key.is_empty() =>
            {
                return Err(self.describe_error("the access key id or the secret access key is empty"));
            }
            Credentials::Static { access_key_id, secret_access_key, session_token } => {
                Some((access_key_id, secret_access_key, session_token))
            }
            Credentials::Ambient => None,
        };
        // The crate would resend a conditional PUT after a 5xx, and report its own write as a conflict.
        let retry = RetryConfig { max_retries: 0, ..RetryConfig::default() };
        let options = ClientOptions::new()
            .with_allow_http(self.endpoint.is_some())
            .with_connect_timeout(Duration::from_secs(2))
            .with_timeout_disabled();
        let client: object_store::Result<Arc<dyn ObjectStore>> = match (scheme, keys) {
            ("s3", keys) => {
                let mut builder = match keys {
                    Some((id, secret, token)) => token.iter().fold(
                        AmazonS3Builder::new().with_access_key_id(id).with_secret_access_key(secret),
                        AmazonS3Builder::with_token,
                    ),
                    None => AmazonS3Builder::from_env(),
                };
                builder = self.endpoint.iter().fold(builder, AmazonS3Builder::with_endpoint);
                builder = self.region.iter().fold(builder, AmazonS3Builder::with_region);
                let builder = builder.with_bucket_name(bucket).with_retry(retry).with_client_options(options);
                builder.with_http_connector(connector).build().map(|client| Arc::new(client) as _)
            }
            ("gs", None) => {
                let builder = GoogleCloudStorageBuilder::from_env();
                let builder = self.endpoint.iter().fold(builder, |builder, url| builder.with_base_url(url));
                let builder = builder.with_bucket_name(bucket).with_retry(retry).with_client_options(options);
                builder.with_http_connector(connector).build().map(|client| Arc::new(client) as _)
            }
            ("gs", Some(_)) => return Err(self.describe_error("gs:// requires ambient credentials")),
            ("az", keys) => {
                let builder = keys.map_or_else(MicrosoftAzureBuilder::from_env, |(account, key, _)| {
                    MicrosoftAzureBuilder::new().with_account(account).with_access_key(key)
                });
                let builder =
                    self.endpoint.iter().cloned().fold(builder, MicrosoftAzureBuilder::with_endpoint);
                let builder =
                    builder.with_container_name(bucket).with_retry(retry).with_client_options(options);
                builder.with_http_connector(connector).build().map(|client| Arc::new(client) as _)
            }
            _ => return Err(self.describe_error(format!("the scheme is {scheme}, expected s3, gs or az"))),
        };
        if scheme != "s3" {
            tracing::warn!(scheme, "this object store is untested; only s3:// is tested");
        }
        Ok((client.map_err(|error| self.describe_error(error))?, prefix))
    }

    fn parse_url(&self) -> Result<(&str, &str, String), StoreError> {
        let (scheme, location) =
            self.url.split_once("://").ok_or_else(|| self.describe_error("expected s3://BUCKET/PREFIX"))?;
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        if bucket.is_empty()
            || !bucket.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._-".contains(&byte))
        {
            return Err(self.describe_error(format!("the bucket name {bucket:?} is invalid")));
        }
        let prefix = object_store::path::Path::parse(prefix).map_err(|error| self.describe_error(error))?;
        Ok((scheme, bucket, if prefix.is_root() { String::new() } else { format!("{prefix}/") }))
    }

    fn check_endpoint(&self) -> Result<(), StoreError> {
        match &self.endpoint {
            Some(endpoint) if !endpoint.starts_with("http://") && !endpoint.starts_with("https://") => {
                Err(self
                    .describe_error(format!("the endpoint {endpoint:?} must start with http:// or https://")))
            }
            _ => Ok(()),
        }
    }

    fn describe_error(&self, cause: impl std::fmt::Display) -> StoreError {
        StoreError::Configuration { message: format!("store URL {:?}: {cause}", self.url) }
    }
}
