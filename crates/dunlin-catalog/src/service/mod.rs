//! The catalog service of an indexer: it follows the ownership of shard 0 and dispatches requests.

mod alias_changes;
mod deduplication;
mod definition_changes;
mod definitions;
mod delivery;
mod index_changes;
mod migration;
mod name_ranges;
mod ownership;
mod placement;
mod quota;
mod resolve;
pub(crate) mod retention;
pub(crate) mod staging;
mod state;
mod transaction;
mod work_budget;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use dunlin_cluster::{Membership, RpcServer};
use dunlin_core::{CpuPriority, Environment, ErrorKind, MonotonicTime, Result, TaskGuard, format_error};
use dunlin_protocol::Rpc;
use parking_lot::Mutex;

use self::ownership::{Ownership, RETRY_DELAY};
use self::staging::{StagedNames, remove_uncommitted_entries, write_until_durable};
use self::state::CatalogState;
use self::work_budget::WorkBudget;
use crate::messages::*;
use crate::names::matches_pattern_list;
use crate::{LifecyclePolicy, Template, is_obsolete_entry};

/// Descriptions are not batched, so this many of them share the I/O thread's budget for one batch of look-ups.
const DESCRIPTION_SHARE_COUNT: usize = 64;

/// Of obsolete or uncommitted entries, in one write.
const MAX_DELETION_COUNT: usize = 50_000;

/// One ownership of shard 0, as a durable map. Once the ownership ends, every call fails.
#[async_trait]
pub trait CatalogShard: Send + Sync + 'static {
    /// 1 for the first ownership, and higher for each later one.
    fn get_epoch(&self) -> u64;

    /// Every entry that any owner has made durable. Only one call succeeds.
    async fn load_entries(&self) -> Result<Vec<(String, Bytes)>>;

    /// Applies all of `entries` or none, and returns once they are durable. `None` deletes a key. Keys are
    /// distinct and at most 512 bytes; values are binary. A failed call is repeated. Overlapping calls must take
    /// effect in the order of their first polls.
    async fn write_entries(&self, entries: Vec<(String, Option<Bytes>)>) -> Result<()>;

    /// Succeeds only if the ownership lease held at this call, as for a view: at once, unless the store is slow.
    async fn confirm_lease(&self) -> Result<()>;

    /// The time since the ownership was last confirmed. `None` while reads should wait for a confirmation.
    fn get_unconfirmed_age(&self) -> Option<Duration>;

    /// Succeeds only if a store request that started after this call found the ownership intact.
    async fn confirm_ownership(&self) -> Result<()>;
}

/// Answers catalog requests while shard 0 is attached, and `NotOwner` otherwise.
#[derive(Clone)]
pub struct CatalogService {
    environment: Environment,
    membership: Membership,
    attachment: Arc<Mutex<Option<Attachment>>>,
}

struct Attachment {
    /// Set once the entries are loaded.
    ownership: Arc<OnceLock<Arc<Ownership>>>,
    _task: TaskGuard,
}

/// Ends an ownership when its task is aborted.
struct OwnershipGuard(Arc<Ownership>);

impl Drop for OwnershipGuard {
    fn drop(&mut self) {
        self.0.end_ownership();
    }
}

impl CatalogService {
    /// Registers the catalog's handlers with `server`. Every indexer calls it once.
    pub fn start(environment: &Environment, server: &RpcServer, membership: Membership) -> Self {
        let service = Self { environment: environment.clone(), membership, attachment: Arc::default() };
        service.register_read_handler(server, |ownership, request| async move {
            ownership.confirm_lease().await?;
            Ok(ownership.run_lookups(&request, Default::default()))
        });
        service.register_handler(server, |ownership, request, deadline| async move {
            ownership.handle_creations(request, deadline).await
        });
        service.register_handler(server, |ownership, request, deadline| async move {
            ownership.handle_mutation(request, deadline).await
        });
        service.register_read_handler(server, |ownership, request| async move {
            ownership.confirm_lease().await?;
            ownership.handle_exclusive_lookup(request).await
        });
        service.register_stale_handler(server, Ownership::handle_exclusive_lookup);
        service.register_read_handler(server, |ownership, request: DescribeRequest| async move {
            let budget = || WorkBudget::create_shared(DESCRIPTION_SHARE_COUNT);
            match ownership.read_state(|state| describe_indexes(state, &request, &budget())).await {
                Err(error) if error.kind == ErrorKind::LimitExceeded => {
                    let tenant = request.tenant;
                    let describe = move |state: &CatalogState| {
                        describe_indexes(state, &request, &WorkBudget::create_exclusive())
                    };
                    ownership.read_state_on_cpu_pool(tenant, describe).await
                }
                result => result,
            }
        });
        service.register_handler(server, |ownership, request, _| async move {
            ownership.redeliver_changes(request).await
        });
        service.register_handler(server, |ownership, ListDeletionsRequest(mut uuids), _| async move {
            ownership.confirm_ownership().await?;
            ownership.read_unconfirmed_state(|state| {
                uuids.retain(|uuid| state.find_record(*uuid).is_some_and(|record| record.is_deleting));
                Ok(uuids)
            })
        });
        service.register_reader(server, |state, ListShardsRequest(uuids)| {
            let versions = uuids.into_iter().map(|uuid| Some(state.find_record(uuid)?.get_latest_version()));
            Ok(versions
                .map(|version| version.map(|version| (version.number, version.shards.to_vec())))
                .collect())
        });
        service.register_reader(server, |state, ListTemplatesRequest(kind, pattern)| {
            let templates = state.templates.values().filter(|template| template.kind == kind);
            Ok(templates
                .filter(|template| matches_pattern_list(&pattern, &template.name))
                .map(|template| Template::clone(template))
                .collect())
        });
        service.register_reader(server, |state, ListPoliciesRequest(pattern)| {
            let policies =
                state.policies.values().filter(|policy| matches_pattern_list(&pattern, &policy.name));
            Ok(policies.map(|policy| LifecyclePolicy::clone(policy)).collect())
        });
        service.register_reader(server, read_resources);
        service.register_stale_handler(server, |ownership, request| async move {
            ownership.read_unconfirmed_state(|state| read_resources(state, request))
        });
        service.register_reader(server, |state, ListNamespacesRequest(prefix)| {
            Ok(state.list_namespaces(&prefix))
        });
        service
    }

    /// Called when this node starts to serve shard 0. Returns at once and loads in the background.
    pub fn attach_shard(&self, shard: Arc<dyn CatalogShard>) {
        let ownership = Arc::<OnceLock<_>>::default();
        let (environment, membership, slot) =
            (self.environment.clone(), self.membership.clone(), ownership.clone());
        let task = self.environment.spawn_guarded_task(async move {
            let (state, staged_names) = load_state(&environment, &*shard).await;
            let OwnershipGuard(ownership) = &OwnershipGuard(Arc::new(Ownership::new(environment, membership, shard, state)));
            slot.get_or_init(|| ownership.clone());
            tokio::select! {
                biased;
                Err(error) = ownership.write_batches(staged_names) => tracing::error!(%error, "the catalog accepts no more changes"),
                () = ownership.deliver_changes() => {}
                () = ownership.report_name_ranges() => {}
            }
        });
        *self.attachment.lock() = Some(Attachment { ownership, _task: task });
    }

    /// Called when this node stops serving shard 0.
    pub fn detach_shard(&self) {
        *self.attachment.lock() = None;
    }

    fn get_ownership(&self) -> Result<Arc<Ownership>> {
        let attachment = self.attachment.lock();
        let attachment = attachment
            .as_ref()
            .ok_or_else(|| format_error!(NotOwner, "its owner does not serve the catalog yet"))?;
        attachment
            .ownership
            .get()
            .cloned()
            .ok_or_else(|| format_error!(Unavailable, "the catalog is loading"))
    }

    fn register_handler<R: Rpc, F>(
        &self,
        server: &RpcServer,
        handle: impl Fn(Arc<Ownership>, R, MonotonicTime) -> F + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        let service = self.clone();
        server.register_handler_with_deadline(move |request, deadline| {
            let response = service.get_ownership().map(|ownership| handle(ownership, request, deadline));
            async move { response?.await }
        });
    }

    /// Serves both `R` and [`ConfirmedRead<R>`].
    fn register_read_handler<R: Rpc, F>(
        &self,
        server: &RpcServer,
        handle: impl Fn(Arc<Ownership>, R) -> F + Copy + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        self.register_handler(server, move |ownership, request, _| handle(ownership, request));
        self.register_handler(server, move |ownership, ConfirmedRead(request), _| async move {
            ownership.confirm_ownership().await?;
            handle(ownership, request).await
        });
    }

    /// Serves [`StaleRead<R>`]. `handle` must not wait for the ownership lease.
    fn register_stale_handler<R: Rpc, F>(
        &self,
        server: &RpcServer,
        handle: impl Fn(Arc<Ownership>, R) -> F + Copy + Send + Sync + 'static,
    ) where
        F: Future<Output = Result<R::Response>> + Send + 'static,
    {
        self.register_handler(server, move |ownership, StaleRead(request), _| async move {
            let Some(age) = ownership.get_unconfirmed_age() else { return Ok(None) };
            Ok(Some((handle(ownership, request).await?, age)))
        });
    }

    fn register_reader<R: Rpc>(&self, server: &RpcServer, read: fn(&CatalogState, R) -> Result<R::Response>) {
        self.register_read_handler(server, move |ownership, request| async move {
            ownership.read_state(|state| read(state, request)).await
        });
    }
}

/// Repeats until it succeeds: serving without an entry could hide an index or create it twice.
async fn load_state(environment: &Environment, shard: &dyn CatalogShard) -> (CatalogState, StagedNames) {
    loop {
        let load = async {
            let mut entries = shard.load_entries().await?;
            let mut names = remove_uncommitted_entries(&mut entries);
            names.extend(entries.extract_if(.., |(key, _)| is_obsolete_entry(key)).map(|(key, _)| key));
            for batch in Vec::from_iter(names.into_iter().map(|name| (name, None))).chunks(MAX_DELETION_COUNT)
            {
                write_until_durable(environment, shard, batch).await;
            }
            let decode = move || -> Result<_> {
                Ok((CatalogState::decode_entries(&entries)?, StagedNames::from_entries(&entries)))
            };
            environment.run_on_cpu_pool(CpuPriority::Foreground, decode).await?
        };
        match load.await {
            Ok(state) => return state,
            Err(error) => tracing::error!(%error, "cannot load the catalog"),
        }
        environment.sleep(RETRY_DELAY).await;
    }
}

fn read_resources(
    state: &CatalogState,
    ReadResourcesRequest { namespace, key }: ReadResourcesRequest,
) -> Result<Vec<(String, Bytes)>> {
    let resources = state.resources.range((namespace.clone(), key.clone().unwrap_or_default())..);
    let resources = resources
        .take_while(|(stored, _)| stored.0 == namespace && key.as_ref().is_none_or(|key| stored.1 == *key));
    Ok(resources.map(|((_, key), value)| (key.clone(), value.clone())).collect())
}

fn describe_indexes(
    state: &CatalogState,
    DescribeRequest { expression, options, scope, .. }: &DescribeRequest,
    budget: &WorkBudget,
) -> Result<DescribeResponse> {
    let mut response = DescribeResponse::default();
    for (record, _) in state.resolve_expression(expression, *options, scope.as_deref(), budget)? {
        response.schemas.insert(record.current.schema, state.get_schema(record.current.schema)?.clone());
        response.records.push(record.clone());
    }
    Ok(response)
}
