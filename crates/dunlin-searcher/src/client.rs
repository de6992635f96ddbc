//! The entry point of searches on every indexer and searcher: resolves indexes and calls a root.

mod stale_replicas;
mod wide_admission;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

use dunlin_cache::{BoundedCache, create_cache};
use dunlin_catalog::{CatalogClient, ResolvedIndex};
use dunlin_cluster::{Member, Membership, Role};
use dunlin_core::limits::{MAX_SEARCH_DURATION, SEARCH_GRACE_PERIOD, VIEW_TIMEOUT};
use dunlin_core::{
    Environment, ErrorKind, HashMap, HashSet, IndexUuid, MemoryReservation, MonotonicTime, NodeId, Result,
    ShardId, format_error,
};
use dunlin_protocol::{IndexMetadata, Rpc, ViewRequirement};
use dunlin_query::{AliasedIndexes, SearchRequest};
use dunlin_views::{Resolved, StaleIndex};
use futures::FutureExt;
use futures::future::join_all;

use self::wide_admission::{MIN_WIDE_INDEX_COUNT, WideAdmission};
use crate::config::RECENT_SPAN;
use crate::departures::DepartureTracker;
use crate::fetch::FETCH_GRACE_PERIOD;
use crate::filters::{add_filter, combine_filters, create_charged_filter, match_any, replace_index_clauses};
use crate::holder_lookup::MAX_SUCCESSOR_COUNT;
use crate::messages::{
    ChangePointInTimeRequest, OpenPointInTimeRequest, OpenPointInTimeResponse, RootRequest, RootResponse,
    RootTarget,
};
use crate::node::SearcherNode;
use crate::peers::{AttemptError, Hedging, Peers};
use crate::pinned::PointInTimeId;
use crate::point_in_time::{rank_holders, validate_keep_alive};
use crate::routing::compute_time_range;
use crate::routing::{can_search_by_shard, compute_set_unit, hash_search_shape, select_root_unit};
use crate::task_listing::{JobDescription, TaskDescription, TasksRequest};
use crate::tasks::send_tasks_request;
use crate::topology::{Ranking, ReplicaPreference};
use crate::{
    IndexExpression, PointInTime, SearchCall, SearchIndex, SearchOptions, SearchResponse, SearchTarget,
    SearcherConfig, ShardFailure,
};

/// Each resolution after the first follows a concurrent change of an index.
const MAX_RESOLUTION_COUNT: usize = 16;
/// A search that calls this many shards is wide. Its root caches nothing, and a second root would repeat every call. So
/// the searcher that receives it is its root, unless that is much busier than a replica.
const MIN_WIDE_SHARD_COUNT: usize = 4;
const MAX_EXTRA_LOAD_PERCENT: u8 = 40;
/// The `index_name` of the failure that labels a stale resolution of names. No index can have it.
pub const CATALOG_NAME: &str = "_catalog";
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Sends searches to searchers. Clones share their state.
#[derive(Clone)]
pub struct SearchClient {
    pub(crate) peers: Arc<Peers>,
    pub(crate) catalog: CatalogClient,
    /// The highest version that shards have reported for each recently changed index.
    logged_versions: Arc<BoundedCache<IndexUuid, u64>>,
    /// The holders of points in time that were handed over.
    pub(crate) located_holders: Arc<BoundedCache<u64, Vec<NodeId>>>,
    pub(crate) departures: Arc<DepartureTracker>,
    wide_admission: Arc<WideAdmission>,
    min_set_index_count: usize,
    scans_rows: bool,
    /// Dangling on an indexer.
    local_node: Weak<SearcherNode>,
}

struct ResolvedTarget {
    _filter_memory: Option<MemoryReservation>,
    indexes: Vec<SearchIndex>,
    /// For the `index_clauses` of an expression.
    aliased_indexes: AliasedIndexes,
}

fn list_metadata(indexes: &[SearchIndex]) -> Vec<Arc<IndexMetadata>> {
    indexes.iter().map(|index| index.metadata.clone()).collect()
}

impl SearchClient {
    /// For an indexer. A searcher uses [`Searcher::get_client`](crate::Searcher::get_client).
    pub fn new(
        environment: &Environment,
        membership: Membership,
        catalog: CatalogClient,
        config: SearcherConfig,
    ) -> Self {
        Self::create_for_node(Peers::new(environment, membership, &config), catalog, &config, Weak::new())
    }

    pub(crate) fn create_for_node(
        peers: Arc<Peers>,
        catalog: CatalogClient,
        config: &SearcherConfig,
        local_node: Weak<SearcherNode>,
    ) -> Self {
        Self {
            departures: Arc::new(DepartureTracker::start(peers.clone())),
            peers,
            catalog,
            logged_versions: Arc::new(create_cache(1 << 18, |_| 0)),
            located_holders: Arc::new(create_cache(1 << 20, |_| 0)),
            wide_admission: Arc::default(),
            min_set_index_count: config.min_set_index_count,
            scans_rows: config.scans_rows,
            local_node,
        }
    }

    /// Dropping the future cancels the search. `Overloaded` is a 429; an incomplete search is `Unavailable`.
    pub async fn search(&self, call: SearchCall) -> Result<SearchResponse> {
        let SearchOptions { timeout, allow_partial_results, .. } = call.options;
        let extra_time = if allow_partial_results { FETCH_GRACE_PERIOD } else { Duration::ZERO };
        let deadline = self.compute_deadline(timeout.map(|timeout| timeout.saturating_add(extra_time)));
        let stale_client = (call.options.get_view_requirement() == ViewRequirement::Available).then(|| {
            Self { catalog: self.catalog.with_stale_reads(call.options.max_catalog_age), ..self.clone() }
        });
        let client = stale_client.as_ref().unwrap_or(self);
        let mut response = self.run_before_deadline(deadline, client.run_search(call)).await?;
        if let Some(age) = client.catalog.get_stale_age() {
            response.failures.push(ShardFailure::create_stale_view(CATALOG_NAME, ShardId::CATALOG, age));
            response.shard_count += 1;
        }
        Ok(response)
    }

    /// The end of the waits of a search that has `timeout` left.
    pub fn compute_deadline(&self, timeout: Option<Duration>) -> Option<MonotonicTime> {
        let duration = timeout?.min(MAX_SEARCH_DURATION) + SEARCH_GRACE_PERIOD;
        Some(self.peers.environment.get_monotonic_time() + duration)
    }

    /// It is no `async fn`, which would store `wait` twice.
    pub fn run_before_deadline<T>(
        &self,
        deadline: Option<MonotonicTime>,
        wait: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        let Some(deadline) = deadline else { return wait.left_future() };
        let create_error =
            || Err(format_error!(Unavailable, "the search is incomplete: it exceeded its timeout"));
        self.peers
            .environment
            .run_until(deadline, wait)
            .map(move |result| result.unwrap_or_else(create_error))
            .right_future()
    }

    async fn run_search(&self, call: SearchCall) -> Result<SearchResponse> {
        let SearchCall { target, request, mut options } = call;
        request.validate()?;
        let mut request =
            Arc::new(SearchRequest { scans_rows: request.scans_rows || self.scans_rows, ..request });
        if let SearchTarget::PointInTime { id, keep_alive } = &target {
            // Rare branches are boxed, since every search moves the whole future several times.
            return Box::pin(self.search_point_in_time(id, *keep_alive, request, options)).await;
        }
        let start_time = self.peers.environment.get_monotonic_time();
        let deadline = self.compute_deadline(options.timeout);
        let mut resolved = self.run_before_deadline(deadline, self.resolve_target(&target)).await?;
        let _permit = match resolved.indexes.len() {
            ..MIN_WIDE_INDEX_COUNT => None,
            index_count => {
                let admission = self.wide_admission.admit_search(
                    &self.peers.environment,
                    options.tenant.clone(),
                    index_count,
                );
                Some(self.run_before_deadline(deadline, Box::pin(admission)).await?)
            }
        };
        let mut session = std::mem::take(&mut options.session);
        let (mut stale, mut pending_versions) =
            (self.list_known_stale_indexes(&resolved.indexes), HashMap::default());
        let mut omitted_indexes = Vec::new();
        for _ in 0..MAX_RESOLUTION_COUNT {
            if !stale.is_empty() {
                let refresh = Box::pin(async {
                    let outdated =
                        self.take_pending_versions(&resolved.indexes, stale, &mut pending_versions).await?;
                    self.refresh_indexes(&target, &mut resolved, &outdated, &mut omitted_indexes).await
                });
                self.run_before_deadline(deadline, refresh).await?;
            }
            let ResolvedTarget { indexes, aliased_indexes, .. } = &resolved;
            if !aliased_indexes.is_empty() {
                Arc::make_mut(&mut request).aliased_indexes = Some(aliased_indexes.clone());
            }
            // A connection's token may name every shard of the cluster.
            for shard in indexes.iter().flat_map(|index| &index.metadata.shards) {
                options.session.merge_shard(&session, *shard);
            }
            match self.search_indexes(indexes, &pending_versions, &request, &options, start_time).await? {
                Resolved::Current(mut response) => {
                    if !omitted_indexes.is_empty() {
                        Box::pin(self.confirm_omissions(
                            &omitted_indexes,
                            &options,
                            start_time,
                            &mut response,
                        ))
                        .await?;
                    }
                    session.merge_token(&response.session);
                    return Ok(SearchResponse { session, ..response });
                }
                Resolved::Stale(stale_indexes) => stale = stale_indexes,
            }
        }
        Err(format_error!(Unavailable, "the indexes changed {MAX_RESOLUTION_COUNT} times during the search"))
    }

    /// Waits, within the search's timeout, until `omitted_indexes` are deleted. Otherwise `response` is incomplete.
    async fn confirm_omissions(
        &self,
        omitted_indexes: &[Arc<IndexMetadata>],
        options: &SearchOptions,
        start_time: MonotonicTime,
        response: &mut SearchResponse,
    ) -> Result<()> {
        let deadline = start_time + options.timeout.unwrap_or(MAX_SEARCH_DURATION).min(MAX_SEARCH_DURATION);
        let error = match self
            .peers
            .environment
            .run_until(deadline, self.catalog.wait_for_deletions(omitted_indexes))
            .await
        {
            Some(Ok(())) => return Ok(()),
            Some(Err(error)) => error,
            None => format_error!(
                Unavailable,
                "the deletion of a searched index did not finish within the [timeout]"
            ),
        };
        if !options.allow_partial_results {
            return Err(error);
        }
        for index in omitted_indexes {
            let create_failure = |&shard| ShardFailure {
                index_name: index.name.clone(),
                shard,
                error: error.clone(),
                stale_age: None,
            };
            response.failures.extend(index.shards.iter().map(create_failure));
            response.shard_count += index.shards.len() as u32;
        }
        Ok(())
    }

    /// The expression is read between two equal resolutions of the aliases in clauses on `_index`, those of its
    /// alias filters included.
    async fn resolve_target(&self, target: &SearchTarget) -> Result<ResolvedTarget> {
        let expression = match target {
            SearchTarget::Expression(expression) => expression,
            SearchTarget::Indexes(indexes) => {
                return Ok(ResolvedTarget {
                    indexes: indexes.clone(),
                    aliased_indexes: Vec::new(),
                    _filter_memory: None,
                });
            }
            SearchTarget::PointInTime { .. } => {
                return Err(format_error!(
                    InvalidArgument,
                    "a point in time cannot be opened on another one"
                ));
            }
        };
        let IndexExpression { index_clauses, scope, tenant, .. } = expression;
        let mut previous_resolutions = Default::default();
        for _ in 0..MAX_RESOLUTION_COUNT {
            let (mut indexes, memory) = self.resolve_expression(expression).await?;
            let mut addresses = HashSet::default();
            let filters = indexes.iter().flat_map(|index| &index.filter);
            let filters = filters.filter(|filter| addresses.insert(Arc::as_ptr(filter).addr()));
            let filter_clauses = filters.flat_map(|filter| filter.list_index_clauses()).collect();
            let resolutions = (
                self.resolve_index_clauses(index_clauses, scope.as_deref(), *tenant).await?,
                // A filter has one meaning for every caller.
                self.resolve_index_clauses(&filter_clauses, None, *tenant).await?,
            );
            if resolutions == previous_resolutions {
                let (aliased_indexes, filter_indexes) = resolutions;
                if !filter_indexes.is_empty() {
                    replace_index_clauses(&mut indexes, &filter_indexes, &memory)?;
                }
                return Ok(ResolvedTarget { indexes, aliased_indexes, _filter_memory: Some(memory) });
            }
            previous_resolutions = resolutions;
        }
        Err(format_error!(
            Unavailable,
            "the aliases of [_index] changed {MAX_RESOLUTION_COUNT} times during the request"
        ))
    }

    async fn resolve_expression(
        &self,
        expression: &IndexExpression,
    ) -> Result<(Vec<SearchIndex>, MemoryReservation)> {
        let IndexExpression { text, options, scope, tenant, parse_alias_filter, .. } = expression;
        let catalog = self.catalog.with_scope(scope.clone()).with_tenant(*tenant);
        let resolved_indexes = catalog.resolve_expression(text, *options).await?;
        let environment = &self.peers.environment;
        let (memory, mut filters) =
            (environment.get_memory_budget().create_reservation(*tenant), HashMap::default());
        let mut indexes = Vec::with_capacity(resolved_indexes.len());
        for ResolvedIndex { metadata, alias_filters } in resolved_indexes.iter() {
            let parse_filters = || {
                let parse_filter =
                    |text: &bytes::Bytes| parse_alias_filter(text, environment.get_wall_time());
                alias_filters.iter().map(parse_filter).collect::<Result<_>>().map(match_any)
            };
            if !alias_filters.is_empty() && !filters.contains_key(alias_filters) {
                filters.insert(alias_filters, create_charged_filter(&memory, parse_filters)?);
            }
            indexes.push(SearchIndex {
                metadata: metadata.clone(),
                filter: filters.get(alias_filters).cloned(),
            });
        }
        Ok((indexes, memory))
    }

    /// Spares a search of one index the attempt that would reveal a change which another search has already seen.
    fn list_known_stale_indexes(&self, indexes: &[SearchIndex]) -> Vec<StaleIndex> {
        let [SearchIndex { metadata, .. }] = indexes else { return Vec::new() };
        let version = self.logged_versions.get(&metadata.uuid).filter(|version| *version > metadata.version);
        version.map(|version| StaleIndex { index: 0, current_version: Some(version) }).into_iter().collect()
    }

    /// Moves to `pending_versions` those of `stale` whose new version is not current yet, and returns the others.
    ///
    /// No write that ended before this search began can have used a pending version, so the search need not wait
    /// the two log writes that make it current. The catalog must confirm this for each search.
    async fn take_pending_versions(
        &self,
        indexes: &[SearchIndex],
        stale: Vec<StaleIndex>,
        pending_versions: &mut HashMap<IndexUuid, u64>,
    ) -> Result<Vec<StaleIndex>> {
        let mut outdated = Vec::new();
        for entry in stale {
            if let (Some(SearchIndex { metadata, .. }), Some(version)) =
                (indexes.get(entry.index as usize), entry.current_version)
            {
                self.logged_versions.insert(metadata.uuid, version);
                if self.catalog.is_version_pending(metadata, version).await? {
                    pending_versions.insert(metadata.uuid, version);
                    continue;
                }
            }
            outdated.push(entry);
        }
        Ok(outdated)
    }

    /// Brings the `stale` ones of `indexes` up to date, or resolves `target` again if one was deleted.
    ///
    /// An index whose deletion is incomplete is moved to `omitted_indexes`, and the caller must wait for their deletion
    /// before it returns a result. Waiting here instead would let a series of deletions starve a wildcard.
    async fn refresh_indexes(
        &self,
        target: &SearchTarget,
        resolved: &mut ResolvedTarget,
        stale: &[StaleIndex],
        omitted_indexes: &mut Vec<Arc<IndexMetadata>>,
    ) -> Result<()> {
        let mut deleted_indexes = Vec::new();
        for StaleIndex { index, current_version } in stale {
            let Some(SearchIndex { metadata, .. }) = resolved.indexes.get_mut(*index as usize) else {
                continue;
            };
            let refreshed = match current_version {
                Some(version) if *version <= metadata.version => continue,
                Some(version) => self.catalog.refresh_index(metadata, *version).await.map(Some),
                None => Ok(None),
            };
            match refreshed {
                Ok(Some(refreshed)) => *metadata = refreshed,
                Err(error) if error.kind != ErrorKind::StaleCatalog => return Err(error),
                _ => {
                    self.catalog.invalidate_index(metadata);
                    deleted_indexes.push(metadata.clone());
                }
            }
        }
        let Some(deleted_index) = deleted_indexes.first() else { return Ok(()) };
        let SearchTarget::Expression(IndexExpression { text, options, .. }) = target else {
            return Err(format_error!(IndexNotFound, "no such index [{}]", deleted_index.name));
        };
        *resolved = self.resolve_target(target).await?;
        // The shards log a deletion before the catalog does.
        let uuids: HashSet<_> =
            deleted_indexes.iter().chain(&*omitted_indexes).map(|index| index.uuid).collect();
        let deleting_indexes = resolved.indexes.extract_if(.., |index| uuids.contains(&index.metadata.uuid));
        *omitted_indexes = deleting_indexes.map(|index| index.metadata).collect();
        // In these cases the completed deletion may turn the result into an error.
        let terms: HashSet<_> = text.split(',').collect();
        let is_named = omitted_indexes.iter().any(|index| terms.contains(index.name.as_str()));
        if !omitted_indexes.is_empty()
            && (is_named || resolved.indexes.is_empty() || !options.allow_no_indices)
        {
            self.catalog.wait_for_deletions(&std::mem::take(omitted_indexes)).await?;
            *resolved = self.resolve_target(target).await?;
        }
        Ok(())
    }

    /// The timeout of `options` runs from `start_time`.
    async fn search_indexes(
        &self,
        indexes: &[SearchIndex],
        pending_versions: &HashMap<IndexUuid, u64>,
        request: &Arc<SearchRequest>,
        options: &SearchOptions,
        start_time: MonotonicTime,
    ) -> Result<Resolved<SearchResponse>> {
        let environment = &self.peers.environment;
        // The root accepts views of up to the version that it is sent.
        let mut metadata = list_metadata(indexes);
        for index in &mut metadata {
            if let Some(version) =
                pending_versions.get(&index.uuid).filter(|version| **version > index.version)
            {
                Arc::make_mut(index).version = *version;
            }
        }
        let request = match combine_filters(indexes) {
            None => request.clone(),
            filter => Arc::new(add_filter(SearchRequest::clone(request), filter)),
        };
        let is_recent = compute_time_range(&request, &metadata, &[]).start
            >= environment.get_wall_time().saturating_sub(RECENT_SPAN);
        let random = environment.generate_random_u64();
        let is_wide = can_search_by_shard(&metadata, &request, options, is_recent)
            && metadata[0].shards.len() >= MIN_WIDE_SHARD_COUNT;
        let set_unit = (metadata.len() >= self.min_set_index_count).then(|| compute_set_unit(&metadata));
        let preference = match request.size {
            _ if set_unit.is_some() => {
                ReplicaPreference { local_node: None, prefers_local_zone: false, search_hash: 0, random }
            }
            // An aggregation's response is small, so the hop to the replica that has its results cached is cheap.
            0 if !is_wide => ReplicaPreference {
                local_node: None,
                prefers_local_zone: false,
                search_hash: hash_search_shape(&request),
                random,
            },
            _ => ReplicaPreference {
                local_node: Some(self.peers.membership.get_node_id()),
                prefers_local_zone: true,
                search_hash: random,
                random,
            },
        };
        let has_called_root = AtomicBool::new(false);
        let attempt = async || {
            let topology = self.peers.topology.get_topology();
            // The root of a longer range caches a long view of every shard, so one unit's replicas take all of those.
            let fixed_preference =
                ReplicaPreference { local_node: None, prefers_local_zone: false, search_hash: 0, random };
            let unit = set_unit.unwrap_or_else(|| {
                select_root_unit(
                    &topology,
                    &metadata,
                    if is_recent { &preference } else { &fixed_preference },
                )
            });
            let Ranking { members, warm_count } = topology.rank_searchers(unit, &preference);
            let mut roots = self.order_candidates(members, warm_count);
            let mut root_unit = Some(unit);
            if is_wide
                && let Some(local) = topology.state.get_member(self.peers.membership.get_node_id())
                && local.role == Role::Searcher
                && roots.first().is_some_and(|root| {
                    local.load_percent <= root.load_percent.saturating_add(MAX_EXTRA_LOAD_PERCENT)
                })
            {
                (roots, root_unit) =
                    (vec![local.clone()], root_unit.filter(|_| topology.is_serving(unit, local.id)));
            }
            let call_root = |root| {
                let timeout = options
                    .timeout
                    .map(|timeout| timeout.saturating_sub(environment.get_monotonic_time() - start_time));
                let call = RootRequest {
                    target: RootTarget::Indexes(metadata.clone()),
                    request: request.clone(),
                    options: SearchOptions { timeout, ..options.clone() },
                    unit: root_unit,
                    is_repeated_attempt: has_called_root.swap(true, Ordering::Relaxed),
                };
                async move { self.call_root(root, &call).await }
            };
            if options.session.has_index_sequences() && warm_count.min(roots.len()) > 1 {
                let calls = roots.iter().take(warm_count).map(call_root).collect();
                return Box::pin(stale_replicas::select_complete_response(environment, calls)).await;
            }
            // A searcher that is no replica would have to load all that it searches.
            let has_warm_hedge = warm_count > 1
                && !is_wide
                && set_unit.is_none()
                && roots.first().is_some_and(|root| !self.peers.is_local(root));
            let hedging = Hedging::IfLate.enable_if(has_warm_hedge && is_recent && !options.wait_for_writes);
            self.peers.run_hedged(&roots, (RootRequest::METHOD, hedging), call_root).await
        };
        let timeout = options
            .timeout
            .map(|timeout| timeout.saturating_sub(environment.get_monotonic_time() - start_time));
        Ok(match self.retry_within_timeout(timeout, attempt).await? {
            Resolved::Current(RootResponse { response }) if response.indexes.is_empty() => {
                Resolved::Current(SearchResponse { indexes: list_metadata(indexes), ..response })
            }
            // The root has extended the mappings.
            Resolved::Current(RootResponse { response }) => Resolved::Current(response),
            Resolved::Stale(stale) => Resolved::Stale(stale),
        })
    }

    fn order_candidates(&self, ranked: Vec<&Arc<Member>>, warm_count: usize) -> Vec<Arc<Member>> {
        let local_queue_delay = self.local_node.upgrade().map(|node| node.scheduler.get_queue_delay());
        self.peers.order_candidates(ranked, warm_count, local_queue_delay.unwrap_or_default())
    }

    async fn call_root(
        &self,
        root: &Arc<Member>,
        call: &RootRequest,
    ) -> Result<Resolved<RootResponse>, AttemptError> {
        match self.local_node.upgrade().filter(|_| self.peers.is_local(root)) {
            Some(node) => Ok(node.serve_root_request(call).await?),
            None => self.peers.call_peer(root, call).await,
        }
    }

    /// Repeats `attempt` while no searcher answers, as when all are restarting, for up to `VIEW_TIMEOUT`.
    pub(crate) async fn retry_until_answered<T, F: Future<Output = Result<T, AttemptError>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        self.retry_within_timeout(None, attempt).await
    }

    async fn retry_within_timeout<T, F: Future<Output = Result<T, AttemptError>>>(
        &self,
        timeout: Option<Duration>,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let environment = &self.peers.environment;
        let deadline = environment.get_monotonic_time() + timeout.unwrap_or(VIEW_TIMEOUT).min(VIEW_TIMEOUT);
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            match attempt().await {
                // The second attempt is made even past the deadline, since this node may have been paused.
                Err(AttemptError::Transport(_)) if attempt_count == 1 => {}
                Err(AttemptError::Transport(_)) if environment.get_monotonic_time() < deadline => {
                    environment.sleep(environment.apply_jitter(RETRY_DELAY)).await;
                }
                outcome => return outcome.map_err(AttemptError::into_error),
            }
        }
    }

    async fn search_point_in_time(
        &self,
        id: &str,
        keep_alive: Option<Duration>,
        request: Arc<SearchRequest>,
        options: SearchOptions,
    ) -> Result<SearchResponse> {
        keep_alive.map(validate_keep_alive).transpose()?;
        let id = PointInTimeId::decode(id)?;
        let target = RootTarget::PointInTime { number: id.number, keep_alive };
        let (call, environment) = (
            RootRequest { target, request, options, unit: None, is_repeated_attempt: false },
            &self.peers.environment,
        );
        let start_time = environment.get_monotonic_time();
        let call_holder = |holder: &Arc<Member>| {
            let (holder, mut call, elapsed_time) =
                (holder.clone(), call.clone(), environment.get_monotonic_time() - start_time);
            call.options.timeout = call.options.timeout.map(|timeout| timeout.saturating_sub(elapsed_time));
            async move { self.call_root(&holder, &call).await }
        };
        let attempt = async || {
            let mut holders =
                self.list_members(self.located_holders.get(&id.number).as_ref().unwrap_or(&id.holders));
            // One that the leader has cut off is called only if the lookup below finds no other.
            holders.retain(|holder| holder.is_live());
            holders.sort_by_key(|holder| self.peers.is_suspect(holder.id));
            match self.peers.run_hedged(&holders, (RootRequest::METHOD, Hedging::Never), call_holder).await {
                Err(AttemptError::Refused(error)) if error.kind == ErrorKind::NotFound => {}
                Err(AttemptError::Transport(_)) => {}
                outcome => return outcome,
            }
            let holders = self.locate_holders(&id).await?;
            self.peers.run_hedged(&holders, (RootRequest::METHOD, Hedging::Never), call_holder).await
        };
        match self.retry_within_timeout(call.options.timeout, attempt).await? {
            Resolved::Current(RootResponse { response }) => Ok(response),
            _ => Err(format_error!(Internal, "a point in time reported stale indexes")),
        }
    }

    /// Pins a view that includes every acknowledged write, for `keep_alive`. It is never partial.
    pub async fn open_point_in_time(
        &self,
        target: SearchTarget,
        options: SearchOptions,
        keep_alive: Duration,
    ) -> Result<PointInTime> {
        validate_keep_alive(keep_alive)?;
        let number = self.peers.environment.generate_random_u64();
        let mut resolved = self.resolve_target(&target).await?;
        let mut omitted_indexes = Vec::new();
        for _ in 0..MAX_RESOLUTION_COUNT {
            let (filter, session) = (combine_filters(&resolved.indexes), options.session.clone());
            let request = OpenPointInTimeRequest {
                number,
                indexes: list_metadata(&resolved.indexes),
                filter,
                session,
                keep_alive,
                tenant: options.tenant.clone(),
                is_request_scoped: options.is_request_scoped,
            };
            match self.retry_until_answered(|| self.offer_point_in_time(&request)).await? {
                Resolved::Current(opened) => {
                    Box::pin(self.catalog.wait_for_deletions(&omitted_indexes)).await?;
                    return Ok(PointInTime {
                        id: opened.id.encode()?,
                        indexes: request.indexes,
                        aliased_indexes: resolved.aliased_indexes,
                        shard_count: opened.shard_count,
                        session: opened.session,
                    });
                }
                Resolved::Stale(stale) => {
                    Box::pin(self.refresh_indexes(&target, &mut resolved, &stale, &mut omitted_indexes))
                        .await?
                }
            }
        }
        Err(format_error!(Unavailable, "the indexes changed {MAX_RESOLUTION_COUNT} times during the request"))
    }

    /// Sends `request` to the first searcher that answers and has capacity.
    async fn offer_point_in_time(
        &self,
        request: &OpenPointInTimeRequest,
    ) -> Result<Resolved<OpenPointInTimeResponse>, AttemptError> {
        let topology = self.peers.topology.get_topology();
        let mut candidates: Vec<_> = rank_holders(&topology, request.number).into_iter().cloned().collect();
        candidates.sort_by_cached_key(|member| self.peers.is_suspect(member.id));
        let capacity_error = std::sync::OnceLock::new();
        let call_candidate = async |member| {
            // `run_hedged` continues after any number of transport errors, but stops at the second refusal.
            self.peers
                .call_peer(member, request)
                .await?
                .map_err(|error| AttemptError::Transport(capacity_error.get_or_init(|| error).clone()))
        };
        let result = self
            .peers
            .run_hedged(&candidates, (OpenPointInTimeRequest::METHOD, Hedging::Never), call_candidate)
            .await;
        match (result, capacity_error.get()) {
            (Err(AttemptError::Transport(_)), Some(error)) => Err(error.clone().into()),
            (result, _) => result,
        }
    }

    /// Lists or cancels the tasks of `node`, or of every searcher and indexer.
    pub async fn send_tasks_request(
        &self,
        node: Option<NodeId>,
        request: &TasksRequest,
    ) -> Vec<(NodeId, Result<Vec<TaskDescription>>)> {
        send_tasks_request(&self.peers, node, request).await
    }

    /// Runs `job` as a task of this node.
    pub fn run_job_task<T>(
        &self,
        describe_job: impl FnOnce() -> JobDescription,
        job: impl Future<Output = Result<T>>,
    ) -> impl Future<Output = Result<T>> {
        self.peers.job_tasks.run_job(&self.peers.environment, describe_job, job)
    }

    /// For an indexer. A searcher lists its jobs with its searches.
    pub fn register_tasks_handler(&self, server: &dunlin_cluster::RpcServer) {
        let peers = Arc::downgrade(&self.peers);
        server.register_handler(move |request: TasksRequest| {
            let tasks = peers.upgrade().map(|peers| {
                peers.job_tasks.serve_tasks_request(&request, peers.environment.get_monotonic_time())
            });
            let body = Ok(tasks.unwrap_or_default());
            std::future::ready(Ok(crate::peers::Reply {
                queue_delay_micros: 0,
                service_micros: 0,
                store_saturation: Default::default(),
                body,
            }))
        });
    }

    /// Returns whether the point in time was open.
    pub async fn close_point_in_time(&self, id: &str) -> Result<bool> {
        let id = PointInTimeId::decode(id)?;
        let mut members = self.list_possible_holders(&id);
        members.truncate(id.holders.len() + MAX_SUCCESSOR_COUNT);
        let request = || ChangePointInTimeRequest::Close { number: id.number };
        if self.change_points_in_time(&members, request()).await > 0 {
            return Ok(true);
        }
        self.departures.close_on_rejoin(id.number);
        // Fails if no searcher has recorded the closing while a holder may still exist.
        match self.retry_until_answered(|| self.locate_holders(&id)).await {
            Ok(holders) => Ok(self.change_points_in_time(&holders, request()).await > 0),
            Err(error) if error.kind == ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// Returns the number of points in time that were open.
    pub async fn close_all_points_in_time(&self) -> Result<u64> {
        let state = self.peers.membership.get_state();
        let searchers: Vec<_> = state.list_members(Role::Searcher).cloned().collect();
        Ok(self.change_points_in_time(&searchers, ChangePointInTimeRequest::CloseAll).await)
    }

    /// Returns the number of distinct points in time that were changed. One on a silent holder expires by itself.
    async fn change_points_in_time(&self, holders: &[Arc<Member>], change: ChangePointInTimeRequest) -> u64 {
        let calls = holders.iter().map(|holder| self.peers.call_unless_unresponsive(holder, &change));
        join_all(calls).await.into_iter().flatten().flatten().collect::<HashSet<_>>().len() as u64
    }
}
