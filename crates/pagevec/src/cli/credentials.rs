//! The API keys and the TLS certificate of a node, and their reload on SIGHUP.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;
use tokio_rustls::TlsAcceptor;

use crate::http::{ApiKeys, load_tls_acceptor};

const RELOAD_RETRY_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Credentials")]
pub struct CredentialArguments {
    /// An admin bearer key for all namespaces
    #[arg(long, env = "PAGEVEC_API_KEY", value_name = "KEY", hide_env_values = true)]
    api_key: Option<String>,
    /// JSON array of keys with their permissions; SIGHUP reloads it
    #[arg(long, env = "PAGEVEC_API_KEYS_FILE", value_name = "FILE")]
    api_keys_file: Option<PathBuf>,
    /// PEM certificate chain; the node then serves HTTPS only. SIGHUP reloads it
    #[arg(long, env = "PAGEVEC_TLS_CERTIFICATE", value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// PEM private key of the certificate
    #[arg(long, env = "PAGEVEC_TLS_KEY", value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
}

/// The last valid credentials. A reload neither empties the keys nor turns TLS off.
pub struct Credentials {
    pub keys: watch::Receiver<ApiKeys>,
    pub tls: watch::Receiver<Option<TlsAcceptor>>,
}

impl CredentialArguments {
    /// Loads the credentials, and again after each SIGHUP.
    pub fn watch_credentials(&self) -> anyhow::Result<Credentials> {
        // Installed first, so that no change of a file falls between the load and the handler.
        let [key_hangup, tls_hangup] = [signal(SignalKind::hangup())?, signal(SignalKind::hangup())?];
        let (key_sender, keys) = watch::channel(self.load_api_keys()?);
        let (tls_sender, tls) = watch::channel(self.load_tls_acceptor()?);
        // Independently, so that an invalid certificate does not delay the revocation of a key.
        if self.api_keys_file.is_some() {
            let arguments = self.clone();
            tokio::spawn(reload_credential("api_keys", key_hangup, key_sender, move || {
                arguments.load_api_keys()
            }));
        }
        if self.tls_certificate.is_some() {
            let arguments = self.clone();
            tokio::spawn(reload_credential("tls_certificate", tls_hangup, tls_sender, move || {
                arguments.load_tls_acceptor()
            }));
        }
        Ok(Credentials { keys, tls })
    }

    fn load_api_keys(&self) -> anyhow::Result<ApiKeys> {
        let mut keys = ApiKeys::default();
        if let Some(key) = &self.api_key {
            keys.add_unrestricted_key(key).context("--api-key")?;
        }
        if let Some(path) = &self.api_keys_file {
            let describe_file = || format!("--api-keys-file {}", path.display());
            let json = std::fs::read_to_string(path).with_context(describe_file)?;
            keys.add_keys_from_json(&json).with_context(describe_file)?;
        }
        Ok(keys)
    }

    fn load_tls_acceptor(&self) -> anyhow::Result<Option<TlsAcceptor>> {
        let paths = self.tls_certificate.as_deref().zip(self.tls_key.as_deref());
        paths.map(|(certificate, key)| load_tls_acceptor(certificate, key)).transpose()
    }
}

/// Loads a credential after each SIGHUP. After an I/O error, such as a lack of file descriptors, it repeats that until
/// the files can be read.
async fn reload_credential<T>(
    credential: &'static str,
    mut hangup: Signal,
    sender: watch::Sender<T>,
    load_value: impl Fn() -> anyhow::Result<T>,
) {
    let mut is_retry_pending = false;
    loop {
        let is_retry = tokio::select! {
            _ = hangup.recv() => false,
            () = tokio::time::sleep(RELOAD_RETRY_DELAY), if is_retry_pending => true,
        };
        let result = tokio::task::block_in_place(&load_value);
        is_retry_pending = result.as_ref().is_err_and(|error| error.is::<std::io::Error>());
        match result {
            Ok(value) => {
                sender.send_replace(value);
                tracing::info!(credential, "reloaded");
            }
            Err(_) if is_retry && is_retry_pending => {}
            Err(error) => {
                metrics::counter!("pagevec_credential_reload_failures_total").increment(1);
                tracing::error!(
                    credential,
                    error = format!("{error:#}"),
                    "cannot reload; keeping the previous value"
                );
            }
        }
    }
}
