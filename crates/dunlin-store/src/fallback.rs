//! Reads content that is stored under two keys.

use std::pin::pin;
use std::time::Duration;

use dunlin_core::Result;

use crate::Store;

/// It exceeds the store's ordinary latency, so a healthy store rarely gets both reads.
const FALLBACK_DELAY: Duration = Duration::from_secs(1);

impl Store {
    /// Starts `fallback` once `read` has failed or is slow. Returns the first success, or the error of `read`.
    pub async fn read_with_fallback<T>(
        &self,
        read: impl Future<Output = Result<T>>,
        fallback: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let (mut read, mut fallback) = (pin!(read), pin!(fallback));
        let result = match self.get_environment().run_with_timeout(FALLBACK_DELAY, &mut read).await {
            Some(result) => result,
            None => tokio::select! {
                biased;
                result = &mut read => result,
                result = &mut fallback => return if result.is_ok() { result } else { read.await },
            },
        };
        if result.is_ok() { result } else { fallback.await.or(result) }
    }
}
