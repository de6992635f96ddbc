//! The catalog client of every indexer and searcher: the calls of the write and search paths.
//!
//! Invariants: a cached index name needs no request, so it keeps working while shard 0 fails over. Wildcards,
//! aliases and unknown names are checked with shard 0 on every call. A cached entry may be of any age, so it decides
//! an outcome only if one of the index's shards then checks it. Any other decision must bypass the cache,
//! and a write's must use [`CatalogClient::with_confirmed_reads`], since a deposed owner's clock may have stopped.

mod administration;
mod cache;
mod expressions;
mod lookups;
mod peers;
mod relays;
mod stale_reads;
mod write_targets;

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::Membership;
use dunlin_core::{
    Environment, Error, ErrorKind, HashMap, IndexUuid, MonotonicTime, Result, ShardId, format_error,
};
use dunlin_protocol::{IndexMetadata, Rpc};
use parking_lot::Mutex;

use self::cache::{CatalogCache, Resolution};
use self::expressions::TenantSemaphores;
use self::lookups::LookupQueue;
use self::peers::PeerList;
use self::stale_reads::StaleReads;
pub use self::stale_reads::{CachedAnswer, STALE_READ_INTERVAL};
use crate::limits::create_expression_queue_error;
use crate::messages::{ConfirmedRead, Lookup, Mutation};
use crate::names::validate_index_name;
use crate::types::*;

const READ_TIMEOUT: Duration = dunlin_core::limits::VIEW_TIMEOUT;
/// Replaces it for searches while the catalog is known to be down, so that they do not each repeat the wait.
const OUTAGE_READ_TIMEOUT: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// On a slow store, this many rounds cover the writes of a deletion and a creation.
const MAX_PROGRESS_ROUND_COUNT: u32 = 12;
const GROWTH_REQUEST_INTERVAL: Duration = Duration::from_secs(2);

/// A call that needs shard 0 waits through a failover: a read for at most 8 s, a change for at most 30 s.
#[derive(Clone)]
pub struct CatalogClient(Arc<ClientState>, CallOptions);

#[derive(Clone, Default)]
struct CallOptions {
    quota: Option<Arc<IndexQuota>>,
    scope: Option<Arc<NameScope>>,
    confirms_reads: bool,
    tenant: u64,
    stale_reads: Option<Arc<StaleReads>>,
}

struct ClientState {
    environment: Environment,
    membership: Membership,
    cache: Mutex<CatalogCache>,
    /// By lane.
    queues: [Mutex<LookupQueue>; 4],
    tenant_semaphores: Mutex<TenantSemaphores>,
    peers: Mutex<Arc<PeerList>>,
    /// Set by a batch of reads that timed out, and cleared by one that succeeds.
    outage_deadline: Mutex<Option<MonotonicTime>>,
    /// When the last batch of look-ups that succeeded was sent.
    confirmation_time: Mutex<MonotonicTime>,
    /// By index, and whether the hot shard is its newest.
    growth_request_times: Mutex<HashMap<(IndexUuid, bool), MonotonicTime>>,
}

/// Limits a wait that asks shard 0 repeatedly. Each of its first answers restarts `READ_TIMEOUT`, so the limit grows with
/// the store's latency, as the awaited change's duration does.
struct RoundDeadline<'a> {
    client: &'a CatalogClient,
    deadline: MonotonicTime,
    round_count: u32,
}

impl<'a> RoundDeadline<'a> {
    /// The first answer is due by `deadline`.
    fn new(client: &'a CatalogClient, deadline: MonotonicTime) -> Self {
        let deadline = deadline.min(client.0.environment.get_monotonic_time() + READ_TIMEOUT);
        Self { client, deadline, round_count: 0 }
    }

    /// `send_request` takes the round's deadline.
    async fn run_round<T, F: Future<Output = Result<T>>>(
        &self,
        send_request: impl FnOnce(MonotonicTime) -> F,
    ) -> Result<T> {
        let timeout = self.deadline - self.client.0.environment.get_monotonic_time();
        self.client.run_with_timeout(timeout, send_request(self.deadline)).await
    }

    fn record_answer(&mut self) {
        self.round_count += 1;
        if self.round_count <= MAX_PROGRESS_ROUND_COUNT {
            self.deadline = self.client.0.environment.get_monotonic_time() + READ_TIMEOUT;
        }
    }
}

/// For the look-up of one name.
fn create_write_target(resolution: Resolution) -> Result<WriteTarget> {
    let index = resolution
        .indexes
        .first()
        .ok_or_else(|| format_error!(Internal, "the catalog resolved a name to no index"))?;
    Ok(WriteTarget {
        metadata: index.metadata.clone(),
        is_alias: false,
        is_data_stream: resolution.data_stream_flags[0],
    })
}

impl CatalogClient {
    pub fn new(environment: &Environment, membership: Membership) -> Self {
        Self(
            Arc::new(ClientState {
                environment: environment.clone(),
                membership,
                cache: Mutex::new(CatalogCache::new(environment.get_memory_budget().get_capacity())),
                queues: Default::default(),
                tenant_semaphores: Mutex::default(),
                peers: Mutex::default(),
                outage_deadline: Mutex::default(),
                confirmation_time: Mutex::default(),
                growth_request_times: Mutex::default(),
            }),
            CallOptions::default(),
        )
    }

    /// A handle to the same client that creates indexes only within `quota`.
    pub fn with_quota(&self, quota: Option<Arc<IndexQuota>>) -> Self {
        Self(self.0.clone(), CallOptions { quota, ..self.1.clone() })
    }

    /// A handle whose expressions and alias actions reach only the names in `scope`. `None` allows every name.
    pub fn with_scope(&self, scope: Option<Arc<NameScope>>) -> Self {
        Self(self.0.clone(), CallOptions { scope, ..self.1.clone() })
    }

    /// A handle whose expensive expressions queue only behind those of the same `tenant`, and whose changes count against its share.
    pub fn with_tenant(&self, tenant: u64) -> Self {
        Self(self.0.clone(), CallOptions { tenant, ..self.1.clone() })
    }

    /// With `confirms_reads`, each of the handle's reads at shard 0 waits for one store request, which confirms the
    /// ownership without the lease. Reads that decide the outcome of a write need that.
    pub fn with_confirmed_reads(&self, confirms_reads: bool) -> Self {
        Self(self.0.clone(), CallOptions { confirms_reads, ..self.1.clone() })
    }

    /// The index of this exact name, from the cache if possible. Fails with `IndexNotFound`, for an alias too.
    pub async fn get_index(&self, name: &str) -> Result<Arc<IndexMetadata>> {
        match self.get_cached_index(name) {
            Some(target) => Ok(target.metadata),
            None => self.run_with_timeout(READ_TIMEOUT, self.fetch_index(name)).await,
        }
    }

    /// The indexes of an expression such as `a,b*,-c` (`_all` for all), in name order. Without a scope, a list of cached
    /// index names needs no request, and a single uncached name may come from a peer's cache. Anything else is
    /// checked with shard 0 after this call began.
    pub async fn resolve_expression(
        &self,
        expression: &str,
        options: ResolveOptions,
    ) -> Result<Arc<[ResolvedIndex]>> {
        if self.1.scope.is_some() {
            return Box::pin(self.fetch_expression(expression, options)).await;
        }
        if let Some(indexes) = self.resolve_cached_names(expression) {
            return Ok(indexes);
        }
        let lookup = Lookup::Expression(expression.to_owned(), options, None);
        // An alias is among the cached expressions after its first use.
        if validate_index_name(expression).is_ok()
            && self.0.cache.lock().get_expression(&lookup).is_none()
            && Box::pin(self.fetch_from_peer(expression)).await.is_some()
            && let Some(indexes) = self.resolve_cached_names(expression)
        {
            return Ok(indexes);
        }
        Box::pin(self.fetch_expression(expression, options)).await
    }

    /// As [`Self::resolve_expression`], but always checked with shard 0 after this call began.
    pub async fn fetch_expression(
        &self,
        expression: &str,
        options: ResolveOptions,
    ) -> Result<Arc<[ResolvedIndex]>> {
        let is_outage = self.is_in_outage();
        let mut was_queued = false;
        let lookup = self.look_up_expression(expression, options, &mut was_queued);
        let create_lookup = || Lookup::Expression(expression.to_owned(), options, self.1.scope.clone());
        let lookup =
            self.run_with_timeout(if is_outage { OUTAGE_READ_TIMEOUT } else { READ_TIMEOUT }, lookup);
        match self.run_with_stale_fallback(lookup, create_lookup).await {
            Err(error) if error.kind == ErrorKind::Unavailable && was_queued && !is_outage => {
                Err(create_expression_queue_error())
            }
            result => Ok(result?.indexes),
        }
    }

    /// The entry of `index` at `minimum_version` or later, for when a shard reports that version. Fails with
    /// `StaleCatalog` if the index was deleted.
    pub async fn refresh_index(
        &self,
        index: &IndexMetadata,
        minimum_version: u64,
    ) -> Result<Arc<IndexMetadata>> {
        let is_sufficient =
            |metadata: &IndexMetadata| metadata.uuid == index.uuid && metadata.version >= minimum_version;
        if let Some(target) =
            self.get_cached_index(&index.name).filter(|target| is_sufficient(&target.metadata))
        {
            return Ok(target.metadata);
        }
        let mut rounds = RoundDeadline::new(self, self.0.environment.get_monotonic_time() + READ_TIMEOUT);
        loop {
            match Box::pin(rounds.run_round(|_| self.fetch_index(&index.name))).await {
                Ok(metadata) if is_sufficient(&metadata) => return Ok(metadata),
                // The version is pending: some of its shards, or the catalog, have yet to log it.
                Ok(metadata) if metadata.uuid == index.uuid => self.0.environment.sleep(POLL_INTERVAL).await,
                Err(error) if error.kind != ErrorKind::IndexNotFound => return Err(error),
                _ => return Err(format_error!(StaleCatalog, "index [{}] was deleted", index.name)),
            }
            rounds.record_answer();
        }
    }

    /// Whether `index` was still the current version at some time during this call, although a shard has logged
    /// `logged_version`. No node can have resolved a later version before that time.
    pub async fn is_version_pending(&self, index: &IndexMetadata, logged_version: u64) -> Result<bool> {
        let is_same =
            |metadata: &IndexMetadata| (metadata.uuid, metadata.version) == (index.uuid, index.version);
        Ok(logged_version > index.version
            && self.get_cached_index(&index.name).is_none_or(|target| is_same(&target.metadata))
            && match self.run_with_timeout(READ_TIMEOUT, self.fetch_index(&index.name)).await {
                Err(error) if error.kind == ErrorKind::IndexNotFound => false,
                result => is_same(&*result?),
            })
    }

    /// Drops `index` from the cache, after a shard reported it deleted or outdated.
    pub fn invalidate_index(&self, index: &IndexMetadata) {
        self.0.cache.lock().remove_index(index);
    }

    /// Asks in the background for a hot index to be placed on more shards, and caches the result. Rate-limited.
    pub fn request_growth(&self, index: &IndexMetadata, hot_shard: ShardId) {
        let is_newest_shard_hot = index.shards.last() == Some(&hot_shard);
        let now = self.0.environment.get_monotonic_time();
        let mut request_times = self.0.growth_request_times.lock();
        request_times.retain(|_, time| now - *time < GROWTH_REQUEST_INTERVAL);
        if request_times.contains_key(&(index.uuid, is_newest_shard_hot)) {
            return;
        }
        request_times.insert((index.uuid, is_newest_shard_hot), now);
        let (client, name) = (self.clone(), index.name.clone());
        let mutation = Mutation::GrowIndex {
            index: index.uuid,
            known_shard_count: index.shards.len(),
            is_newest_shard_hot,
        };
        self.0.environment.spawn_task(async move {
            let growth = async { client.send_mutation(mutation).await.and(client.fetch_index(&name).await) };
            if let Err(error) = client.run_with_timeout(READ_TIMEOUT, growth).await {
                tracing::warn!(%error, index = name, "cannot place an index on more shards");
            }
        });
    }

    /// The index of each exact name that is cached and meets the requirement of its `AutoCreate`.
    pub fn get_cached_indexes(&self, targets: &[(&str, AutoCreate)]) -> Vec<Option<Arc<IndexMetadata>>> {
        self.0.cache.lock().get_indexes(targets)
    }

    fn is_in_outage(&self) -> bool {
        self.0
            .outage_deadline
            .lock()
            .is_some_and(|deadline| self.0.environment.get_monotonic_time() < deadline)
    }

    fn get_cached_index(&self, name: &str) -> Option<WriteTarget> {
        self.0.cache.lock().get_index(name).cloned()
    }

    fn resolve_cached_names(&self, expression: &str) -> Option<Arc<[ResolvedIndex]>> {
        let cache = self.0.cache.lock();
        let find_index = |name| {
            Some(ResolvedIndex {
                metadata: cache.get_index(name)?.metadata.clone(),
                alias_filters: Vec::new(),
            })
        };
        let mut indexes = expression.split(',').map(find_index).collect::<Option<Vec<_>>>()?;
        indexes.sort_by(|left, right| left.metadata.name.cmp(&right.metadata.name));
        indexes.dedup_by_key(|index| index.metadata.uuid);
        Some(indexes.into())
    }

    /// Bypasses the cache, and corrects it.
    async fn fetch_index(&self, name: &str) -> Result<Arc<IndexMetadata>> {
        let create_lookup = || Lookup::Index(name.to_owned());
        let result = self.run_with_stale_fallback(self.run_lookup(create_lookup()), create_lookup).await;
        let result = result.and_then(create_write_target);
        if result.as_ref().is_err_and(|error| error.kind == ErrorKind::IndexNotFound) {
            self.0.cache.lock().remove_name(name);
        }
        Ok(result?.metadata)
    }

    /// The future is boxed so that callers, which mostly hit the cache, stay small.
    async fn run_with_timeout<T>(
        &self,
        timeout: Duration,
        call: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let result = self.0.environment.run_with_timeout(timeout, Box::pin(call)).await;
        result.unwrap_or_else(|| {
            Err(format_error!(Unavailable, "the catalog on shard 0 did not answer within {timeout:?}"))
        })
    }

    async fn read_catalog<R: Rpc>(&self, request: R) -> Result<R::Response> {
        match self.1.confirms_reads {
            true => self.call_catalog(&ConfirmedRead(request)).await,
            false => self.call_catalog(&request).await,
        }
    }

    async fn call_catalog<R: Rpc>(&self, request: &R) -> Result<R::Response> {
        self.call_catalog_until(request, self.0.environment.get_monotonic_time() + READ_TIMEOUT).await
    }

    /// For a request whose effect, if any, the caller need not know of after an error.
    async fn call_catalog_until<R: Rpc>(&self, request: &R, deadline: MonotonicTime) -> Result<R::Response> {
        self.0.membership.read_from_shard_owner(ShardId::CATALOG, request, deadline).await.map_err(|error| {
            match error.kind {
                ErrorKind::Unavailable | ErrorKind::OutcomeUnknown => {
                    Error::new(ErrorKind::Unavailable, error.message).add_context("cannot read the catalog")
                }
                _ => error,
            }
        })
    }
}
