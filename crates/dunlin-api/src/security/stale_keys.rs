//! API keys for searches that allow stale results, while the catalog cannot confirm its state.
//!
//! Invariants: a key is returned only within the grace period after the catalog was last known to have it. Of two
//! records of a key, the later confirmed one is kept. No record from here authenticates another kind of request.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_catalog::{CachedAnswer, CatalogClient, STALE_READ_INTERVAL};
use dunlin_core::{Environment, MonotonicTime};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::authentication::{CachedKey, MAX_UNKNOWN_KEY_LOOKUPS};
use super::key_record::{KEY_NAMESPACE, decode_key};

#[derive(Clone)]
struct StaleKey {
    key: Arc<CachedKey>,
    confirmation_time: MonotonicTime,
    /// When the catalog was last asked for a newer record.
    read_time: MonotonicTime,
}

pub(super) struct StaleKeys {
    environment: Environment,
    catalog: CatalogClient,
    grace: Duration,
    /// Only keys that have existed in the catalog.
    keys: Mutex<foldhash::HashMap<String, StaleKey>>,
    unknown_key_lookups: Semaphore,
}

impl StaleKeys {
    pub fn new(environment: &Environment, catalog: &CatalogClient, grace: Duration) -> Self {
        Self {
            environment: environment.clone(),
            catalog: catalog.clone(),
            grace,
            keys: Mutex::default(),
            unknown_key_lookups: Semaphore::new(MAX_UNKNOWN_KEY_LOOKUPS),
        }
    }

    /// `confirmed_key` is the cached record of `id` as of the last confirmed read, at `confirmation_time`. The call may not return while the catalog
    /// confirms its state.
    pub async fn get_key(
        &self,
        id: &str,
        (confirmed_key, confirmation_time): (Option<Arc<CachedKey>>, MonotonicTime),
    ) -> Option<Arc<CachedKey>> {
        let known = self.keys.lock().get(id).cloned();
        // A later confirmation has ended the outage in which it was read.
        let known = known.filter(|known| confirmation_time <= known.read_time);
        let now = self.environment.get_monotonic_time();
        let stale_key = match known {
            Some(known) if now - known.read_time < STALE_READ_INTERVAL => known,
            _ => self.load_key(id, known, confirmed_key.map(|key| (key, confirmation_time))).await?,
        };
        let is_within_grace = stale_key.confirmation_time >= self.environment.get_clock_stop_time()
            && self.environment.get_monotonic_time() - stale_key.confirmation_time <= self.grace;
        is_within_grace.then_some(stale_key.key)
    }

    async fn load_key(
        &self,
        id: &str,
        known: Option<StaleKey>,
        confirmed: Option<(Arc<CachedKey>, MonotonicTime)>,
    ) -> Option<StaleKey> {
        let fallback = known
            .as_ref()
            .map(|known| CachedAnswer::Stale { read_time: known.read_time })
            .or(confirmed.as_ref().map(|_| CachedAnswer::Confirmed));
        let previous = known.map(|known| (known.key, known.confirmation_time)).into_iter().chain(confirmed);
        let previous = previous.max_by_key(|(_, time)| *time);
        let _permit = if previous.is_none() { self.unknown_key_lookups.acquire().await.ok() } else { None };
        let (key, confirmation_time) =
            match self.catalog.get_stale_resource(KEY_NAMESPACE, id, fallback).await {
                Ok((value, time)) => {
                    let record = decode_key(&value?).ok()?;
                    let key = CachedKey::new(id, record, Bytes::new(), previous.as_ref().map(|(key, _)| key));
                    previous.into_iter().chain([(key, time)]).max_by_key(|(_, time)| *time)?
                }
                Err(_) => previous?,
            };
        let stale_key = StaleKey { key, confirmation_time, read_time: self.environment.get_monotonic_time() };
        self.keys.lock().insert(id.to_owned(), stale_key.clone());
        Some(stale_key)
    }
}
