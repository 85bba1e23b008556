//! Store settings, and the only place that constructs a cloud client.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering;
use std::time::Duration;

use object_store::aws::{AmazonS3Builder, AmazonS3ConfigKey};
use object_store::azure::MicrosoftAzureBuilder;
use object_store::client::HttpConnector;
use object_store::gcp::GoogleCloudStorageBuilder;
use object_store::list::PaginatedListStore;
use object_store::{Certificate, ClientOptions, ObjectStore, RetryConfig};
use tower::BoxError;

use crate::backend::Backend;
use crate::credential_cache::cache_credentials;
use crate::response_check::ResponseCheck;
use crate::session_endpoint::{SessionEndpoint, SessionRouter};
use crate::versioning::{RetentionSigns, VersioningObserver};
use crate::{S3Settings, StoreError};

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// S3 reserves this suffix of bucket names.
const DIRECTORY_BUCKET_SUFFIX: &str = "--x-s3";

type Client = (Arc<dyn ObjectStore>, Arc<dyn PaginatedListStore>);

/// Completes the builder of any provider. The builders have the same methods, but no common trait.
macro_rules! build_client {
    ($config:ident, $builder:ident, $connector:ident) => {{
        let is_expired = Arc::new(AtomicBool::new(false));
        let mut builder = $builder
            .with_retry(create_retry_config())
            .with_client_options($config.create_client_options()?)
            .with_http_connector(ResponseCheck {
                inner: $connector,
                is_credential_expired: is_expired.clone(),
            });
        if let Credentials::Ambient = $config.credentials {
            // Only a built client exposes the provider that the environment selects.
            let template = builder.clone();
            let create_provider = move || Ok(template.clone().build()?.credentials().clone());
            builder = builder.with_credentials(cache_credentials(Box::new(create_provider), is_expired)?);
        }
        let client = Arc::new(builder.build()?);
        Ok((client.clone(), client))
    }};
}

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
    /// Encryption, checksums and addressing of an `s3://` store.
    pub s3_settings: S3Settings,
    /// PEM certificates that replace the roots of the system.
    pub ca_bundle: Option<Vec<u8>>,
    /// Capacity of the cache of [`crate::Priority::Query`] range reads. A hit saves one store read.
    /// It is 0 by default, because only a repeated query requests identical ranges, and the same memory holds
    /// codes for every query. Enable it when queries repeat. See `journal/store-scheduler.md`.
    pub block_cache_bytes: u64,
}

impl StoreConfig {
    /// Returns a configuration with the default region and no block cache.
    pub fn new(url: impl Into<String>, endpoint: Option<String>, credentials: Credentials) -> Self {
        Self {
            url: url.into(),
            endpoint,
            region: None,
            credentials,
            s3_settings: S3Settings::default(),
            ca_bundle: None,
            block_cache_bytes: 0,
        }
    }

    /// Creates the provider's client without sending a request.
    pub(crate) fn build_backend(&self, connector: impl HttpConnector) -> Result<Backend, StoreError> {
        let (scheme, bucket, prefix) = self.parse_url()?;
        self.check_settings(scheme)?;
        let retention_signs = Arc::<RetentionSigns>::default();
        retention_signs.may_hide_retention.store(scheme != "s3", Ordering::Relaxed);
        let connector = VersioningObserver { inner: connector, signs: retention_signs.clone() };
        let client = match scheme {
            "s3" => self.build_s3_client(bucket, connector),
            "gs" => self.build_gcs_client(bucket, connector),
            "az" => self.build_azure_client(bucket, connector),
            _ => return Err(self.describe_error(format!("the scheme is {scheme}, expected s3, gs or az"))),
        };
        if scheme != "s3" {
            tracing::warn!(scheme, "this object store is untested; only s3:// is tested");
        }
        let (client, paginated_client) = client.map_err(|error| self.describe_error(error))?;
        Ok(Backend { client, paginated_client: Some(paginated_client), prefix, retention_signs })
    }

    #[expect(clippy::disallowed_methods, reason = "reached only with Credentials::Ambient")]
    fn build_s3_client(&self, bucket: &str, connector: impl HttpConnector) -> Result<Client, BoxError> {
        let builder = match &self.credentials {
            Credentials::Static { access_key_id, secret_access_key, session_token } => {
                session_token.iter().fold(
                    AmazonS3Builder::new()
                        .with_access_key_id(access_key_id)
                        .with_secret_access_key(secret_access_key),
                    AmazonS3Builder::with_token,
                )
            }
            Credentials::Ambient => AmazonS3Builder::from_env(),
        };
        let builder = self.s3_settings.configure_builder(builder, bucket, self.endpoint.as_deref())?;
        let builder = (self.region.iter().fold(builder, AmazonS3Builder::with_region))
            // A SHA-256 of each body would triple the CPU time of an upload.
            .with_unsigned_payload(true);
        let is_directory_bucket = bucket.ends_with(DIRECTORY_BUCKET_SUFFIX);
        let endpoint = if is_directory_bucket { self.find_session_endpoint(&builder, bucket)? } else { None };
        let connector = SessionRouter { inner: connector, endpoint };
        let builder = builder.with_s3_express(is_directory_bucket);
        build_client!(self, builder, connector)
    }

    /// Returns `None` if `builder` has no endpoint, so that the zonal one of AWS applies.
    fn find_session_endpoint(
        &self,
        builder: &AmazonS3Builder,
        bucket: &str,
    ) -> Result<Option<SessionEndpoint>, BoxError> {
        let get_value = |key| builder.get_config_value(&key);
        let endpoint =
            get_value(AmazonS3ConfigKey::S3Endpoint).or_else(|| get_value(AmazonS3ConfigKey::Endpoint));
        let Some(endpoint) = endpoint else { return Ok(None) };
        let is_virtual_hosted =
            get_value(AmazonS3ConfigKey::VirtualHostedStyleRequest).is_some_and(|value| value == "true");
        let client = builder.clone().with_client_options(self.create_client_options()?).build()?;
        Ok(Some(SessionEndpoint {
            bucket_url: if is_virtual_hosted { endpoint } else { format!("{endpoint}/{bucket}") },
            region: get_value(AmazonS3ConfigKey::Region).unwrap_or_else(|| "us-east-1".to_owned()),
            credentials: client.credentials().clone(),
        }))
    }

    #[expect(clippy::disallowed_methods, reason = "reached only with Credentials::Ambient")]
    fn build_gcs_client(&self, bucket: &str, connector: impl HttpConnector) -> Result<Client, BoxError> {
        let builder = GoogleCloudStorageBuilder::from_env();
        let builder = (self.endpoint.iter().fold(builder, |builder, url| builder.with_base_url(url)))
            .with_bucket_name(bucket);
        build_client!(self, builder, connector)
    }

    #[expect(clippy::disallowed_methods, reason = "reached only with Credentials::Ambient")]
    fn build_azure_client(&self, container: &str, connector: impl HttpConnector) -> Result<Client, BoxError> {
        let builder = match &self.credentials {
            Credentials::Static { access_key_id, secret_access_key, .. } => {
                MicrosoftAzureBuilder::new().with_account(access_key_id).with_access_key(secret_access_key)
            }
            Credentials::Ambient => MicrosoftAzureBuilder::from_env(),
        };
        let builder = (self.endpoint.iter().cloned().fold(builder, MicrosoftAzureBuilder::with_endpoint))
            .with_container_name(container);
        build_client!(self, builder, connector)
    }

    pub(crate) fn is_plaintext(&self) -> bool {
        self.endpoint.as_ref().is_some_and(|endpoint| endpoint.starts_with("http://"))
    }

    fn create_client_options(&self) -> Result<ClientOptions, BoxError> {
        let roots = Certificate::from_pem_bundle(self.ca_bundle.as_deref().unwrap_or_default())?;
        if self.ca_bundle.is_some() && roots.is_empty() {
            return Err("the CA bundle has no PEM certificate".into());
        }
        let uses_tls = !self.is_plaintext() || matches!(self.credentials, Credentials::Ambient);
        let options = ClientOptions::new()
            .with_allow_http(self.is_plaintext())
            .with_no_system_certificates(!uses_tls || self.ca_bundle.is_some())
            .with_connect_timeout(CONNECT_TIMEOUT)
            // The scheduler owns the request timeouts.
            .with_timeout_disabled();
        Ok(roots.into_iter().fold(options, ClientOptions::with_root_certificate))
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

    /// Refuses a directory bucket, which can only be a [`RecordMirror`](crate::RecordMirror).
    pub(crate) fn check_listing_order(&self) -> Result<(), StoreError> {
        let (_, bucket, _) = self.parse_url()?;
        if bucket.ends_with(DIRECTORY_BUCKET_SUFFIX) {
            return Err(self.describe_error("a directory bucket (S3 Express) does not list keys in order"));
        }
        Ok(())
    }

    fn check_settings(&self, scheme: &str) -> Result<(), StoreError> {
        if let Credentials::Static { access_key_id, secret_access_key, .. } = &self.credentials {
            if access_key_id.is_empty() || secret_access_key.is_empty() {
                return Err(self.describe_error("the access key id or the secret access key is empty"));
            }
            if scheme == "gs" {
                return Err(self.describe_error("gs:// requires ambient credentials"));
            }
        }
        match &self.endpoint {
            Some(url) if !url.starts_with("http://") && !url.starts_with("https://") => {
                Err(self.describe_error(format!("the endpoint {url:?} must start with http:// or https://")))
            }
            _ => Ok(()),
        }
    }

    fn describe_error(&self, cause: impl std::fmt::Display) -> StoreError {
        StoreError::Configuration { message: format!("store URL {:?}: {cause}", self.url) }
    }
}

/// Disables the crate's retries. It would resend a conditional PUT after a 5xx, and then report its own write as
/// a conflict.
fn create_retry_config() -> RetryConfig {
    RetryConfig { max_retries: 0, ..RetryConfig::default() }
}
