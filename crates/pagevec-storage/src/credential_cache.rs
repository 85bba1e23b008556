//! Renews temporary credentials in the background.
//!
//! The providers of `object_store` renew a credential inside the first request that finds less than four or five
//! minutes of its lifetime left. All requests wait for that renewal, and fail if it fails.

use std::fmt::Debug;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use object_store::CredentialProvider;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

/// The interval between calls to the provider, and the timeout of each. Most calls send no request.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// The interval while the store refuses the credential as expired.
const EXPIRED_REFRESH_INTERVAL: Duration = Duration::from_secs(1);
/// The providers do not expose an expiry, but keep a credential only while it is valid for this long.
const MAX_AGE: Duration = Duration::from_secs(240);

type Provider<T> = Arc<dyn CredentialProvider<Credential = T>>;
type ProviderFactory<T> = Box<dyn Fn() -> object_store::Result<Provider<T>> + Send + Sync>;

#[derive(Debug)]
struct Entry<T> {
    credential: Arc<T>,
    expiry_time: Instant,
    last_refresh_time: Instant,
}

struct CacheState<T> {
    create_provider: ProviderFactory<T>,
    provider: Mutex<Provider<T>>,
    is_expired: Arc<AtomicBool>,
    entry: Mutex<Option<Entry<T>>>,
}

struct CredentialCache<T>(Arc<CacheState<T>>);

impl<T> Debug for CredentialCache<T> {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("CredentialCache").finish_non_exhaustive()
    }
}

/// Returns a provider that waits for another only if it has no credential that is known to be valid. The caller
/// sets `is_expired` when the store refuses the credential.
pub(crate) fn cache_credentials<T: Debug + Send + Sync + 'static>(
    create_provider: ProviderFactory<T>,
    is_expired: Arc<AtomicBool>,
) -> object_store::Result<Provider<T>> {
    let provider = Mutex::new(create_provider()?);
    let state = CacheState { create_provider, provider, is_expired, entry: Mutex::default() };
    Ok(Arc::new(CredentialCache(Arc::new(state))))
}

impl<T> CacheState<T> {
    async fn refresh_credential(&self) -> object_store::Result<Arc<T>> {
        let start_time = Instant::now();
        // A provider keeps its credential until the local clock, which can be slow, is near the expiry.
        if self.is_expired.swap(false, Ordering::Relaxed) {
            *self.provider.lock() = (self.create_provider)()?;
        }
        let provider = self.provider.lock().clone();
        let credential = provider.get_credential().await?;
        *self.entry.lock() = Some(Entry {
            credential: credential.clone(),
            expiry_time: start_time + MAX_AGE,
            last_refresh_time: start_time,
        });
        Ok(credential)
    }
}

#[async_trait::async_trait]
impl<T: Debug + Send + Sync + 'static> CredentialProvider for CredentialCache<T> {
    type Credential = T;

    async fn get_credential(&self) -> object_store::Result<Arc<T>> {
        let now = Instant::now();
        if let Some(entry) = self.0.entry.lock().as_mut().filter(|entry| now < entry.expiry_time) {
            let is_expired = self.0.is_expired.load(Ordering::Relaxed);
            let interval = if is_expired { EXPIRED_REFRESH_INTERVAL } else { REFRESH_INTERVAL };
            if now >= entry.last_refresh_time + interval {
                entry.last_refresh_time = now;
                let state = self.0.clone();
                tokio::spawn(async move {
                    let error = match timeout(REFRESH_INTERVAL, state.refresh_credential()).await {
                        Ok(Ok(_)) => return,
                        Ok(Err(error)) => error.to_string(),
                        Err(_) => format!("no response within {REFRESH_INTERVAL:?}"),
                    };
                    tracing::warn!(error, "cannot renew the credentials of the store");
                });
            }
            return Ok(entry.credential.clone());
        }
        self.0.refresh_credential().await
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::sleep;

    use super::*;

    /// Takes `delay` for each call, and fails while it has no `credential`.
    #[derive(Debug, Default)]
    struct ScriptedProvider {
        credential: Mutex<Option<u32>>,
        delay: Mutex<Duration>,
    }

    #[async_trait::async_trait]
    impl CredentialProvider for ScriptedProvider {
        type Credential = u32;

        async fn get_credential(&self) -> object_store::Result<Arc<u32>> {
            let delay = *self.delay.lock();
            sleep(delay).await;
            let error = object_store::Error::Generic { store: "test", source: "the service is down".into() };
            self.credential.lock().map(Arc::new).ok_or(error)
        }
    }

    /// Requests the credential once a second, and returns the last one. Fails if a request has to wait.
    async fn poll_credential(cache: &Provider<u32>, second_count: u32) -> u32 {
        let mut credential = 0;
        for _ in 0..second_count {
            sleep(Duration::from_secs(1)).await;
            credential = *cache.get_credential().now_or_never().expect("the request waits").unwrap();
        }
        credential
    }

    #[tokio::test(start_paused = true)]
    async fn requests_neither_wait_nor_fail_while_the_old_credential_is_valid() {
        let provider = Arc::new(ScriptedProvider { credential: Some(1).into(), ..Default::default() });
        let shared: Provider<u32> = provider.clone();
        let cache = cache_credentials(Box::new(move || Ok(shared.clone())), Arc::default()).unwrap();
        assert_eq!(*cache.get_credential().await.unwrap(), 1);
        *provider.credential.lock() = None;
        assert_eq!(poll_credential(&cache, 100).await, 1);
        *provider.delay.lock() = Duration::from_secs(3600);
        assert_eq!(poll_credential(&cache, 100).await, 1);
        (*provider.credential.lock(), *provider.delay.lock()) = (Some(2), Duration::from_secs(3));
        assert_eq!(poll_credential(&cache, 20).await, 2);

        *provider.credential.lock() = None;
        sleep(MAX_AGE).await;
        assert!(cache.get_credential().await.unwrap_err().to_string().contains("the service is down"));
    }
}
