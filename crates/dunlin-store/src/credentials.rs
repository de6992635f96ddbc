//! Refreshes temporary AWS credentials in the background. See `journal/store-credentials.md`.
//!
//! `object_store`'s providers refresh inside a request, under a lock, from 5 minutes before the expiry, and do not
//! reveal that time. Invariant: a request waits for them only if they have returned nothing for `MAX_CREDENTIAL_AGE`.

#![allow(clippy::disallowed_methods, reason = "the S3 backend never runs under simulation")]

use std::sync::{Arc, Once, Weak};
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::{AwsCredential, AwsCredentialProvider};
use parking_lot::Mutex;
use tokio::time::Instant;

const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const REFRESH_TIMEOUT: Duration = Duration::from_secs(20);
/// The validity that a credential from a provider's cache has left at least.
const MAX_CREDENTIAL_AGE: Duration = Duration::from_secs(300);

#[derive(Debug)]
pub(crate) struct BackgroundCredentials {
    cache: Arc<CredentialCache>,
    task_start: Once,
}

#[derive(Debug)]
struct CredentialCache {
    provider: AwsCredentialProvider,
    /// With the time at which `provider` last returned it.
    credential: Mutex<Option<(Arc<AwsCredential>, Instant)>>,
}

impl CredentialCache {
    async fn refresh_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let credential = self.provider.get_credential().await?;
        *self.credential.lock() = Some((credential.clone(), Instant::now()));
        Ok(credential)
    }
}

async fn run_refreshes(cache: Weak<CredentialCache>) {
    loop {
        tokio::time::sleep(REFRESH_INTERVAL).await;
        let Some(cache) = cache.upgrade() else { return };
        match tokio::time::timeout(REFRESH_TIMEOUT, cache.refresh_credential()).await {
            Ok(Ok(_)) => {}
            Ok(Err(error)) => tracing::warn!(%error, "cannot refresh the store's credentials"),
            Err(_) => tracing::warn!("cannot refresh the store's credentials within {REFRESH_TIMEOUT:?}"),
        }
    }
}

impl BackgroundCredentials {
    /// Calls `provider` from the first request on.
    pub(crate) fn new(provider: AwsCredentialProvider) -> Self {
        Self {
            cache: Arc::new(CredentialCache { provider, credential: Mutex::default() }),
            task_start: Once::new(),
        }
    }
}

#[async_trait]
impl CredentialProvider for BackgroundCredentials {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        self.task_start.call_once(|| drop(tokio::spawn(run_refreshes(Arc::downgrade(&self.cache)))));
        let cached = self.cache.credential.lock().clone();
        match cached {
            Some((credential, time)) if time.elapsed() < MAX_CREDENTIAL_AGE => Ok(credential),
            _ => self.cache.refresh_credential().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[derive(Clone, Copy, Debug)]
    enum Response {
        KeyId(&'static str),
        Error,
        Hang,
    }

    #[derive(Debug)]
    struct MockProvider(Mutex<Response>);

    #[async_trait]
    impl CredentialProvider for MockProvider {
        type Credential = AwsCredential;

        async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
            let response = *self.0.lock();
            match response {
                Response::KeyId(key_id) => Ok(Arc::new(AwsCredential {
                    key_id: key_id.into(),
                    secret_key: String::new(),
                    token: None,
                })),
                Response::Error => {
                    Err(object_store::Error::Generic { store: "mock", source: "HTTP 500".into() })
                }
                Response::Hang => std::future::pending().await,
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn failed_refresh_affects_no_request_until_the_credential_expires() {
        let provider = Arc::new(MockProvider(Mutex::new(Response::KeyId("first"))));
        let credentials = BackgroundCredentials::new(provider.clone());
        for (response, seconds, expected_key_id) in [
            (Response::KeyId("first"), 0, Some("first")),
            (Response::KeyId("first"), 3_300, Some("first")),
            (Response::Error, 100, Some("first")),
            (Response::Hang, 100, Some("first")),
            (Response::KeyId("second"), 30, Some("second")),
            (Response::Error, 301, None),
        ] {
            *provider.0.lock() = response;
            tokio::time::sleep(Duration::from_secs(seconds)).await;
            let result = credentials.get_credential().now_or_never().expect("the request must not wait");
            assert_eq!(result.as_ref().ok().map(|credential| &*credential.key_id), expected_key_id);
        }
    }
}
