//! The open scrolls and points in time of each API key.
//!
//! Searchers hold the snapshots. The catalog holds one small, immutable record for each, so that any node can count,
//! list and close a key's contexts. `context_sweep` deletes the records of expired snapshots.
//!
//! Invariant: a context without a record has ended, even if a searcher that missed its end still holds the snapshot. The
//! record is deleted before a client is told of the end.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use dunlin_catalog::ResourceCondition;
use dunlin_core::codec::RecordFormat;
use dunlin_core::{Environment, Error, ErrorKind, Result, Timestamp, format_error};
use dunlin_node::NodeClients;
use dunlin_query::{AliasedIndexes, SearchRequest, TrackTotalHits};
use dunlin_searcher::{PointInTime, PointInTimeStatus, SearchCall, SearchOptions, SearchTarget};
use futures::future::{BoxFuture, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::transport::Request;
use crate::transport::response::create_missing_context_error;

/// The snapshot must outlast the write of its record, which precedes its first use.
const MIN_INITIAL_KEEP_ALIVE: Duration = Duration::from_secs(5);
const RECORD_FORMAT: RecordFormat = RecordFormat { name: "search context", magic: *b"DLSC", version: 2 };
/// Records of version 1 have another prefix. See `dunlin_catalog::is_obsolete_entry`.
pub(super) const NAMESPACE_PREFIX: &str = "open_contexts/";
const CONCURRENT_CHECK_COUNT: usize = 64;
const EXTENSION_INTERVAL: Duration = Duration::from_millis(250);
/// A request waits this long for the closing of its own context, which then continues in the background.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(2);

/// Variants are stored by position.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ContextKind {
    Scroll,
    PointInTime,
    /// Held by a request in progress.
    Internal,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SearchContext {
    pub kind: ContextKind,
    /// The searchers' id, which is never given to a client unsigned.
    pub point_in_time_id: String,
    pub creation_time: Timestamp,
    pub keep_alive: Duration,
    pub shard_count: u32,
}

/// For each namespace, a token that is cloned by each of this node's openings until it is recorded or closed.
#[derive(Default)]
pub(crate) struct PendingOpenings(Mutex<HashMap<String, Weak<()>>>);

impl PendingOpenings {
    /// Returns `None` if `limit` openings are in progress.
    fn admit_opening(&self, namespace: &str, limit: usize) -> Option<Arc<()>> {
        let mut tokens = self.0.lock();
        tokens.retain(|_, token| token.strong_count() > 0);
        let token = tokens.get(namespace).and_then(Weak::upgrade).unwrap_or_default();
        tokens.insert(namespace.to_owned(), Arc::downgrade(&token));
        (Arc::strong_count(&token) <= limit).then_some(token)
    }
}

fn format_namespace(request: &Request) -> String {
    format!("{NAMESPACE_PREFIX}{}", request.principal.key_id.as_deref().unwrap_or_default())
}

fn create_limit_error(request: &Request) -> Error {
    format_error!(
        Overloaded,
        "[{}] has its [max_open_scrolls] of {} scrolls and points in time; close some",
        request.principal.name,
        request.principal.limits.max_open_scrolls
    )
}

/// Changes neither records nor snapshots.
pub(super) async fn list_records(
    clients: &NodeClients,
    namespace: &str,
) -> Result<Vec<(SearchContext, PointInTimeStatus)>> {
    let records = clients.catalog.list_resources(namespace).await?;
    let checks = records.into_iter().map(|(id, bytes)| async move {
        Ok((RECORD_FORMAT.decode_record(&bytes)?, clients.search.fetch_point_in_time_status(&id).await?))
    });
    stream::iter(checks).buffered(CONCURRENT_CHECK_COUNT).try_collect().await
}

pub(super) async fn delete_records(clients: &NodeClients, namespace: &str, ids: &[String]) -> Result<()> {
    let deletions = ids.iter().map(|id| async move {
        match clients.catalog.delete_resource(namespace, id).await {
            Err(error) if error.kind == ErrorKind::NotFound => Ok(()),
            result => result,
        }
    });
    try_join_all(deletions).await.map(drop)
}

async fn close_context(clients: &NodeClients, namespace: &str, point_in_time_id: &str) -> Result<bool> {
    let was_open = clients.search.close_point_in_time(point_in_time_id).await?;
    delete_records(clients, namespace, &[point_in_time_id.to_owned()]).await?;
    Ok(was_open)
}

/// Awaits `catalog_call`, and keeps the snapshot from expiring meanwhile.
async fn extend_snapshot_during<T>(
    clients: &NodeClients,
    point_in_time_id: &str,
    keep_alive: Option<Duration>,
    tenant: Option<String>,
    catalog_call: impl Future<Output = T>,
) -> T {
    let keep_alive = keep_alive.max(Some(4 * EXTENSION_INTERVAL));
    let extend_snapshot = async {
        loop {
            tokio::time::sleep(EXTENSION_INTERVAL).await;
            let call = SearchCall {
                target: SearchTarget::PointInTime { id: point_in_time_id.to_owned(), keep_alive },
                request: SearchRequest {
                    size: 0,
                    track_total_hits: TrackTotalHits::Disabled,
                    ..SearchRequest::default()
                },
                options: SearchOptions { tenant: tenant.clone(), ..SearchOptions::default() },
            };
            drop(Box::pin(clients.search.search(call)).await);
        }
    };
    tokio::select! {
        biased;
        output = catalog_call => output,
        never = extend_snapshot => never,
    }
}

/// Fails if the key is at its limit. Otherwise returns the condition under which the catalog accepts another record.
async fn check_limit(request: &Request<'_>, namespace: &str) -> Result<ResourceCondition> {
    let (clients, limit) = (request.api.get_clients()?, request.principal.limits.max_open_scrolls as usize);
    let (mut open_count, mut closed_ids, mut ignored_keys) = (0, Vec::new(), Vec::new());
    if clients.catalog.list_resources(namespace).await?.len() >= limit {
        for (context, status) in list_records(clients, namespace).await? {
            match status {
                PointInTimeStatus::Open => open_count += 1,
                PointInTimeStatus::Closed => closed_ids.push(context.point_in_time_id),
                PointInTimeStatus::Unreachable => ignored_keys.push(context.point_in_time_id),
            }
        }
    }
    if open_count >= limit {
        return Err(create_limit_error(request));
    }
    delete_records(clients, namespace, &closed_ids).await?;
    Ok(ResourceCondition::CountBelow { limit, ignored_keys })
}

/// Closes a context in the background when it is dropped, as it is when the client disconnects.
pub(crate) struct ContextGuard {
    environment: Environment,
    closing: Option<BoxFuture<'static, ()>>,
}

impl ContextGuard {
    fn new(environment: Environment, clients: NodeClients, namespace: String, id: String) -> Self {
        // After a failure, the context expires.
        let closing = async move { drop(close_context(&clients, &namespace, &id).await) };
        Self { environment, closing: Some(Box::pin(closing)) }
    }

    /// Lets the context outlive the request.
    pub fn keep_context_open(mut self) {
        self.closing = None;
    }

    /// Returns within `CLOSING_TIMEOUT`.
    pub async fn close_context(mut self) {
        if let Some(closing) = &mut self.closing
            && self.environment.run_with_timeout(CLOSING_TIMEOUT, closing).await.is_some()
        {
            self.closing = None;
        }
    }
}

impl Drop for ContextGuard {
    fn drop(&mut self) {
        if let Some(closing) = self.closing.take() {
            self.environment.spawn_task(closing);
        }
    }
}

impl SearchContext {
    /// Opens a snapshot of the request's indexes, which outlives the request.
    pub async fn open(request: &Request<'_>, kind: ContextKind, keep_alive: Duration) -> Result<Self> {
        let (context, guard) =
            Self::open_guarded(request, kind, keep_alive, &mut SearchRequest::default()).await?;
        guard.keep_context_open();
        Ok(context)
    }

    /// Opens a snapshot of the request's indexes, which is closed with the guard. Sets the `aliased_indexes` of `search`,
    /// so that an alias that changes between two pages does not change the query.
    pub async fn open_guarded(
        request: &Request<'_>,
        kind: ContextKind,
        keep_alive: Duration,
        search: &mut SearchRequest,
    ) -> Result<(Self, ContextGuard)> {
        request.admit_search()?;
        let target = request.create_search_target(request.get_expression(), request.parameters).await?;
        let target = target.with_index_clauses(search);
        let open = async || {
            let condition = check_limit(request, &format_namespace(request)).await?;
            Self::open_and_record(request, target.clone(), kind, keep_alive, condition).await
        };
        // After a conflict, concurrent openings have reached the limit, possibly with records of expired snapshots.
        let is_conflict = |error: &Error| error.kind == ErrorKind::VersionConflict;
        let result = match open().await {
            Err(error) if is_conflict(&error) || request.session.discard_foreign_cookie(&error) => {
                open().await
            }
            result => result,
        };
        let (context, guard, aliased_indexes) =
            result.map_err(|error| if is_conflict(&error) { create_limit_error(request) } else { error })?;
        search.aliased_indexes = Some(aliased_indexes);
        Ok((context, guard))
    }

    /// Runs in a task that a disconnect does not cancel, since a cancelled call could leave a snapshot that no record
    /// counts. The task's unread output drops the guard.
    async fn open_and_record(
        request: &Request<'_>,
        target: SearchTarget,
        kind: ContextKind,
        keep_alive: Duration,
        condition: ResourceCondition,
    ) -> Result<(Self, ContextGuard, AliasedIndexes)> {
        let namespace = format_namespace(request);
        let limit = request.principal.limits.max_open_scrolls as usize;
        let token = request.api.pending_openings.admit_opening(&namespace, limit);
        let token = token.ok_or_else(|| create_limit_error(request))?;
        let (environment, clients) = (request.api.environment.clone(), request.api.get_clients()?.clone());
        let options = SearchOptions {
            is_request_scoped: kind == ContextKind::Internal,
            ..request.create_search_options()
        };
        let task = tokio::spawn(async move {
            let _token = token;
            let (initial_keep_alive, tenant) =
                (keep_alive.max(MIN_INITIAL_KEEP_ALIVE), options.tenant.clone());
            let PointInTime { id, shard_count, aliased_indexes, .. } =
                clients.search.open_point_in_time(target, options, initial_keep_alive).await?;
            let creation_time = environment.get_wall_time();
            let guard = ContextGuard::new(environment, clients.clone(), namespace.clone(), id.clone());
            let context = Self { kind, point_in_time_id: id.clone(), creation_time, keep_alive, shard_count };
            let record = RECORD_FORMAT.encode_record(&context)?.into();
            let writing = clients.catalog.put_resource(&namespace, &id, record, condition);
            let result =
                extend_snapshot_during(&clients, &id, Some(initial_keep_alive), tenant, writing).await;
            let Err(error) = result else {
                return Ok((context, guard, aliased_indexes));
            };
            guard.close_context().await;
            Err(error)
        });
        task.await.map_err(|error| format_error!(Internal, "cannot open the search context: {error}"))?
    }

    /// Fails with a 404 if the context has no record. Its snapshot does not expire during a wait for the catalog.
    pub async fn check_record(
        request: &Request<'_>,
        point_in_time_id: &str,
        keep_alive: Option<Duration>,
    ) -> Result<()> {
        let (clients, namespace) = (request.api.get_clients()?, format_namespace(request));
        let reading = clients.catalog.get_resource(&namespace, point_in_time_id);
        let tenant = request.principal.key_id.clone();
        let record = extend_snapshot_during(clients, point_in_time_id, keep_alive, tenant, reading).await?;
        record.map(drop).ok_or_else(|| {
            create_missing_context_error(
                "the point in time has expired, was closed or was lost with its searchers",
            )
        })
    }

    /// Converts the holders' `NotFound` to a 404, after deleting the context's record.
    pub async fn convert_holder_result<T>(
        request: &Request<'_>,
        point_in_time_id: &str,
        result: Result<T>,
    ) -> Result<T> {
        match result {
            Err(error) if error.kind == ErrorKind::NotFound => {
                let (clients, ids) = (request.api.get_clients()?, [point_in_time_id.to_owned()]);
                Box::pin(delete_records(clients, &format_namespace(request), &ids)).await?;
                Err(create_missing_context_error(error))
            }
            result => result,
        }
    }

    /// Returns whether the snapshot was open.
    pub async fn close(request: &Request<'_>, point_in_time_id: &str) -> Result<bool> {
        close_context(request.api.get_clients()?, &format_namespace(request), point_in_time_id).await
    }

    pub async fn list_open_of_kind(request: &Request<'_>, kind: ContextKind) -> Result<Vec<Self>> {
        Self::list_of_kind(request, kind, !request.api.membership.get_state().is_search_tier_complete).await
    }

    /// Includes those whose holders count as lost, since they would work again if one rejoined.
    pub async fn list_unclosed_of_kind(request: &Request<'_>, kind: ContextKind) -> Result<Vec<Self>> {
        Self::list_of_kind(request, kind, true).await
    }

    async fn list_of_kind(
        request: &Request<'_>,
        kind: ContextKind,
        includes_unreachable: bool,
    ) -> Result<Vec<Self>> {
        let records = list_records(request.api.get_clients()?, &format_namespace(request)).await?;
        let open_records = records.into_iter().filter(|(_, status)| {
            *status == PointInTimeStatus::Open
                || *status == PointInTimeStatus::Unreachable && includes_unreachable
        });
        Ok(open_records.map(|(context, _)| context).filter(|context| context.kind == kind).collect())
    }

    /// Returns whether each distinct one was open.
    pub async fn close_all(request: &Request<'_>, point_in_time_ids: &[String]) -> Result<Vec<bool>> {
        let (mut seen_ids, mut results) = (HashSet::new(), Vec::new());
        let distinct_ids: Vec<_> = point_in_time_ids.iter().filter(|id| seen_ids.insert(*id)).collect();
        for ids in distinct_ids.chunks(CONCURRENT_CHECK_COUNT) {
            results.extend(try_join_all(ids.iter().map(|id| Self::close(request, id))).await?);
        }
        Ok(results)
    }
}
