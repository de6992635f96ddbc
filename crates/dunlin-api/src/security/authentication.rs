//! Turns an `Authorization` header into a principal.
//!
//! Invariant: a cached key is used only if the catalog's key generation, read at most `GENERATION_VALIDITY` ago,
//! equals one that was read before the key was. A revocation replaces the generation in the transaction that changes
//! the key, so it reaches every node within that time, and a node that cannot reach the catalog accepts no key. The
//! one exception is in `stale_keys`.

use std::sync::Arc;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use bytes::Bytes;
use dunlin_catalog::CatalogClient;
use dunlin_core::{Environment, Error, MonotonicTime, Result, format_error};
use futures::future::{BoxFuture, FutureExt, OptionFuture, Shared};
use http::HeaderMap;
use http::header::AUTHORIZATION;
use parking_lot::Mutex;
use subtle::ConstantTimeEq;
use tokio::sync::Semaphore;

use super::key_record::*;
use super::principal::{ClusterPrivilege, Principal};
use super::stale_keys::StaleKeys;
use crate::transport::Request;
use crate::transport::server::create_coordinator_error;
use crate::transport::stale_results::StalePreference;

const GENERATION_VALIDITY: Duration = Duration::from_millis(4_500);
/// A revocation is acknowledged after this long, when no node trusts an older generation, even on a 10% slower clock.
pub(super) const REVOCATION_DELAY: Duration =
    Duration::from_millis(GENERATION_VALIDITY.as_millis() as u64 * 10 / 9);
/// An older generation is read again in the background, so that steady traffic never waits for the catalog.
const GENERATION_REFRESH_AGE: Duration = Duration::from_millis(1_500);
/// Ids that were never valid here cannot take more of the catalog than this.
pub(super) const MAX_UNKNOWN_KEY_LOOKUPS: usize = 256;

pub(crate) struct Authenticator {
    cluster_secret_hash: Option<[u8; 32]>,
    administrator: Arc<Principal>,
    anonymous: Arc<Principal>,
    keys: Option<Arc<KeyCache>>,
}

struct KeyCache {
    environment: Environment,
    catalog: CatalogClient,
    state: Mutex<CacheState>,
    unknown_key_lookups: Semaphore,
    /// `None` if the grace period is 0.
    stale_keys: Option<StaleKeys>,
}

#[derive(Default)]
struct CacheState {
    /// With the time at which its read started.
    generation: Option<(Bytes, MonotonicTime)>,
    pending_read: Option<Shared<BoxFuture<'static, Result<()>>>>,
    /// Only keys that exist in the catalog.
    keys: foldhash::HashMap<String, Arc<CachedKey>>,
}

pub(super) struct CachedKey {
    /// Empty for a stale key.
    generation: Bytes,
    record: KeyRecord,
    pub principal: Arc<Principal>,
}

impl Authenticator {
    /// The duration in `catalog` is `ApiConfig::stale_key_grace`.
    pub fn new(
        cluster_secret: Option<&str>,
        catalog: Option<(&Environment, &CatalogClient, Duration)>,
    ) -> Self {
        let create_cache =
            |(environment, catalog, grace): (&Environment, &CatalogClient, Duration)| KeyCache {
                stale_keys: (!grace.is_zero()).then(|| StaleKeys::new(environment, catalog, grace)),
                environment: environment.clone(),
                catalog: catalog.clone(),
                state: Mutex::default(),
                unknown_key_lookups: Semaphore::new(MAX_UNKNOWN_KEY_LOOKUPS),
            };
        Self {
            cluster_secret_hash: cluster_secret.map(|secret| hash_secret(secret.as_bytes())),
            administrator: Arc::new(Principal::create_without_key("admin", ClusterPrivilege::Admin)),
            anonymous: Arc::new(Principal::create_without_key("anonymous", ClusterPrivilege::None)),
            keys: catalog.map(create_cache).map(Arc::new),
        }
    }

    pub fn get_anonymous_principal(&self) -> Arc<Principal> {
        self.anonymous.clone()
    }

    /// The cluster secret, or a key's `id:secret` in base64, follows `Bearer` or `Splunk`, or is any user's password. The
    /// latter may also follow `ApiKey` or `Basic`. Without a cluster secret, every request is the administrator's.
    pub async fn authenticate_request(
        &self,
        headers: &HeaderMap,
        preference: StalePreference,
    ) -> Result<Arc<Principal>> {
        let Some(cluster_secret_hash) = &self.cluster_secret_hash else {
            return Ok(self.administrator.clone());
        };
        let (user, secret) = read_credentials(headers).ok_or_else(|| {
            format_error!(Unauthenticated, "the Authorization header is missing or malformed")
        })?;
        if hash_secret(secret.as_bytes()).ct_eq(cluster_secret_hash).into() {
            return Ok(self.administrator.clone());
        }
        let (user, secret) = select_key_credentials(user, secret).ok_or_else(create_credentials_error)?;
        let key = self.keys.as_ref().ok_or_else(create_coordinator_error)?.get_key(&user, preference).await?;
        key.verify_secret(&user, &secret)
    }

    /// The cached state of the request's API key, of any age. It permits nothing until it is revalidated.
    pub fn find_unconfirmed_principal(&self, headers: &HeaderMap) -> Option<Arc<Principal>> {
        let (user, secret) = read_credentials(headers)?;
        let (id, secret) = select_key_credentials(user, secret)?;
        let key = self.keys.as_ref()?.state.lock().keys.get(&id)?.clone();
        key.verify_secret(&id, &secret).ok()
    }

    /// The current state of `principal`, for a request that was authenticated earlier. Fails as a new request would.
    /// `None` if it is no API key.
    pub async fn revalidate_principal(
        &self,
        principal: &Principal,
        preference: StalePreference,
    ) -> Result<Option<Arc<Principal>>> {
        let (Some(id), Some(keys)) = (&principal.key_id, &self.keys) else { return Ok(None) };
        keys.get_key(id, preference).await?.get_valid_principal(id).map(Some)
    }
}

impl Request<'_> {
    /// Fails if the request's API key has expired or was invalidated since the request arrived.
    pub async fn check_key_validity(&self) -> Result<()> {
        self.api.authenticator.revalidate_principal(self.principal, self.stale_preference).await.map(drop)
    }
}

impl CachedKey {
    /// Continues the usage of `previous`, unless the limits have changed.
    pub(super) fn new(
        id: &str,
        record: KeyRecord,
        generation: Bytes,
        previous: Option<&Arc<Self>>,
    ) -> Arc<Self> {
        let principal = Arc::new(Principal {
            key_id: Some(id.to_owned()),
            name: record.name.clone(),
            permissions: record.permissions.clone(),
            limits: record.limits,
            allows_stale_results: record.allows_stale_results,
            quota: Some(Arc::new(record.create_quota())),
            usage: previous
                .filter(|key| key.record.limits == record.limits)
                .map(|key| key.principal.usage.clone())
                .unwrap_or_default(),
        });
        Arc::new(Self { generation, record, principal })
    }

    fn verify_secret(&self, id: &str, secret: &str) -> Result<Arc<Principal>> {
        match bool::from(hash_secret(secret.as_bytes()).ct_eq(&self.record.secret_hash)) {
            true => self.get_valid_principal(id),
            false => Err(create_credentials_error()),
        }
    }

    fn get_valid_principal(&self, id: &str) -> Result<Arc<Principal>> {
        let has_passed = |time| i128::from(time) <= jiff::Timestamp::now().as_nanosecond();
        if self.record.is_invalidated || self.record.expiration_time.is_some_and(has_passed) {
            return Err(format_error!(Unauthenticated, "API key [{id}] has expired or was invalidated"));
        }
        Ok(self.principal.clone())
    }
}

fn create_credentials_error() -> Error {
    format_error!(Unauthenticated, "the credentials are invalid")
}

/// The user name or key id, and the secret.
fn read_credentials(headers: &HeaderMap) -> Option<(String, String)> {
    let (scheme, value) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
    let has_scheme = |names: [&str; 2]| names.iter().any(|name| scheme.eq_ignore_ascii_case(name));
    if has_scheme(["bearer", "splunk"]) {
        return Some((String::new(), value.trim().to_owned()));
    }
    decode_credentials(value.trim()).filter(|_| has_scheme(["basic", "apikey"]))
}

/// The id and the secret of an API key, which may be encoded in `secret`.
fn select_key_credentials(user: String, secret: String) -> Option<(String, String)> {
    let candidates = [decode_credentials(&secret), Some((user, secret))];
    candidates.into_iter().flatten().find(|(id, _)| id.len() == KEY_ID_LENGTH)
}

/// `text` is `user:secret` in base64.
fn decode_credentials(text: &str) -> Option<(String, String)> {
    let decoded = String::from_utf8(STANDARD.decode(text).ok()?).ok()?;
    let (user, secret) = decoded.split_once(':')?;
    Some((user.to_owned(), secret.to_owned()))
}

impl KeyCache {
    async fn get_key(self: &Arc<Self>, id: &str, preference: StalePreference) -> Result<Arc<CachedKey>> {
        let Some(stale_keys) = self.stale_keys.as_ref().filter(|_| preference != StalePreference::Refused)
        else {
            return self.get_confirmed_key(id).await;
        };
        let get_stale_key = async || {
            let key = Box::pin(stale_keys.get_key(id, self.get_last_confirmed_key(id))).await;
            key.filter(|key| preference.allows_stale_results(&key.principal))
        };
        tokio::select! {
            biased;
            result = self.get_confirmed_key(id) => match result {
                // The read that has failed may have begun long before this request.
                Err(error) if error.kind.is_transient() => {
                    self.environment.run_with_timeout(GENERATION_REFRESH_AGE, get_stale_key()).await.flatten().ok_or(error)
                }
                result => result,
            },
            Some(key) = get_stale_key() => Ok(key),
        }
    }

    /// The key of the last generation that was read, if it is cached, and the time of that read.
    fn get_last_confirmed_key(&self, id: &str) -> (Option<Arc<CachedKey>>, MonotonicTime) {
        let state = self.state.lock();
        let (generation, time) = state.generation.clone().unwrap_or_default();
        (state.keys.get(id).filter(|key| key.generation == generation).cloned(), time)
    }

    async fn get_confirmed_key(self: &Arc<Self>, id: &str) -> Result<Arc<CachedKey>> {
        let generation = self.get_generation().await?;
        let cached_key = self.state.lock().keys.get(id).cloned();
        match cached_key {
            Some(key) if key.generation == generation => Ok(key),
            outdated_key => Box::pin(self.load_key(id, generation, outdated_key.is_some())).await,
        }
    }

    async fn load_key(&self, id: &str, generation: Bytes, is_known: bool) -> Result<Arc<CachedKey>> {
        // A refusal would let a client with invented ids lock out valid keys. The limit of connections bounds the queue.
        let _permit = OptionFuture::from((!is_known).then(|| self.unknown_key_lookups.acquire())).await;
        let record = fetch_key(&self.catalog, id).await?.ok_or_else(create_credentials_error)?;
        let keys = &mut self.state.lock().keys;
        let key = CachedKey::new(id, record, generation, keys.get(id));
        keys.insert(id.to_owned(), key.clone());
        Ok(key)
    }

    async fn get_generation(self: &Arc<Self>) -> Result<Bytes> {
        let arrival_time = self.environment.get_monotonic_time();
        loop {
            let pending_read = {
                let mut state = self.state.lock();
                let generation = state
                    .generation
                    .clone()
                    .filter(|(_, time)| *time >= self.environment.get_clock_stop_time());
                let age = generation.as_ref().map_or(Duration::MAX, |(_, time)| arrival_time - *time);
                if age > GENERATION_REFRESH_AGE && state.pending_read.is_none() {
                    let read = self.clone().read_generation().boxed().shared();
                    tokio::spawn(read.clone());
                    state.pending_read = Some(read);
                }
                match generation {
                    Some((generation, _)) if age <= GENERATION_VALIDITY => return Ok(generation),
                    _ => state.pending_read.clone(),
                }
            };
            if let Some(read) = pending_read {
                read.await?;
            }
        }
    }

    async fn read_generation(self: Arc<Self>) -> Result<()> {
        let start_time = self.environment.get_monotonic_time();
        let result = self.catalog.get_resource(GENERATION_RESOURCE.0, GENERATION_RESOURCE.1).await;
        let mut state = self.state.lock();
        state.pending_read = None;
        let generation = result.map_err(|error| error.add_context("cannot check API keys"))?;
        state.generation = Some((generation.unwrap_or_default(), start_time));
        Ok(())
    }
}
