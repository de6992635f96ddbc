//! Requests that address shards rather than documents: refresh and status.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{Member, Role};
use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{IndexUuid, Result, ShardId};
use dunlin_protocol::{
    ChangeIndexesRequest, ExpungeDeletesRequest, IndexChange, IndexMetadata, RefreshRequest, ShardStatus,
    ShardStatusRequest,
};
use futures::future::{join_all, try_join_all};

use crate::Router;

const EXPUNGE_TIMEOUT: Duration = Duration::from_secs(3_600);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const STATUS_RETRY_DELAY: Duration = Duration::from_millis(400);

#[derive(Clone, Debug)]
pub struct ShardReport {
    pub shard: ShardId,
    /// The assigned owner.
    pub owner: Option<Arc<Member>>,
    /// `None` unless the assigned owner answered that it serves the shard.
    pub status: Option<ShardStatus>,
}

impl ShardReport {
    /// Whether the assigned owner serves the shard and reaches the store.
    pub fn is_active(&self) -> bool {
        self.status.as_ref().is_some_and(|status| !status.is_store_unreachable)
    }
}

impl Router {
    /// Returns once every later search includes every write to `shards` that was acknowledged before the call.
    /// Take the shards from `CatalogClient::describe_indexes`, since a cached placement may lack one.
    pub async fn refresh_shards(&self, shards: impl IntoIterator<Item = ShardId>) -> Result<()> {
        let deadline = self.environment.get_monotonic_time() + WRITE_TIMEOUT;
        let requests: BTreeMap<ShardId, RefreshRequest> =
            shards.into_iter().map(|shard| (shard, RefreshRequest { shard })).collect();
        let calls = requests
            .values()
            .map(|request| self.membership.call_shard_owner(request.shard, request, deadline));
        try_join_all(calls).await.map(drop)
    }

    /// Logs the deletion of `uuid` on every shard, since the catalog does not know its placement.
    pub async fn delete_dangling_index(&self, uuid: IndexUuid) -> Result<()> {
        let deadline = self.environment.get_monotonic_time() + WRITE_TIMEOUT;
        let calls =
            (0..self.membership.get_state().get_shard_count() as u16).map(ShardId).map(|shard| async move {
                let request = ChangeIndexesRequest {
                    shard,
                    changes: vec![IndexChange::Delete(uuid)],
                    max_replaced_retentions: Default::default(),
                };
                self.membership.call_shard_owner(shard, &request, deadline).await
            });
        try_join_all(calls).await.map(drop)
    }

    /// Returns once the segments of `indexes` have no row that was deleted before the call. Take `indexes` from
    /// `CatalogClient::describe_indexes`.
    pub async fn expunge_deletes(&self, indexes: &[&IndexMetadata]) -> Result<()> {
        let deadline = self.environment.get_monotonic_time() + EXPUNGE_TIMEOUT;
        let mut indexes_by_shard = BTreeMap::<ShardId, Vec<IndexUuid>>::new();
        for index in indexes {
            index
                .shards
                .iter()
                .for_each(|&shard| indexes_by_shard.entry(shard).or_default().push(index.uuid));
        }
        let calls = indexes_by_shard.into_iter().map(|(shard, indexes)| async move {
            self.membership.call_shard_owner(shard, &ExpungeDeletesRequest { shard, indexes }, deadline).await
        });
        try_join_all(calls).await.map(drop)
    }

    /// One report for every shard of the cluster, in order. With `indexes`, only their shards' owners are asked, for
    /// their statistics. It waits for a planned move to end.
    pub async fn fetch_shard_reports(&self, indexes: &[&IndexMetadata]) -> Vec<ShardReport> {
        let deadline = self.environment.get_monotonic_time() + STATUS_TIMEOUT;
        let request = ShardStatusRequest { indexes: indexes.iter().map(|index| index.uuid).collect() };
        let shards: BTreeSet<_> = indexes.iter().flat_map(|index| index.shards.iter().copied()).collect();
        loop {
            let reports = self.call_owners_for_status(&shards, &request).await;
            let is_missing = |report: &ShardReport| {
                report.status.is_none() && (shards.is_empty() || shards.contains(&report.shard))
            };
            // The leader counts a moving shard as active.
            if !reports.iter().any(is_missing)
                || self.membership.get_active_shard_count() < reports.len()
                || self.environment.get_monotonic_time() >= deadline
            {
                return reports;
            }
            self.environment.sleep(STATUS_RETRY_DELAY).await;
        }
    }

    /// Empty `shards` selects all.
    async fn call_owners_for_status(
        &self,
        shards: &BTreeSet<ShardId>,
        request: &ShardStatusRequest,
    ) -> Vec<ShardReport> {
        let state = self.membership.get_state();
        let owners: BTreeSet<_> =
            shards.iter().filter_map(|&shard| Some(state.get_shard_owner(shard)?.id)).collect();
        let members = state
            .list_members(Role::Indexer)
            .filter(|member| shards.is_empty() || owners.contains(&member.id));
        let calls = members.map(|member| async move {
            let statuses =
                self.membership.get_rpc_client().call(&member.rpc_address, request, STATUS_TIMEOUT).await;
            statuses.into_iter().flatten().map(move |status| ((status.shard, member.id), status))
        });
        let mut statuses: BTreeMap<_, _> = join_all(calls).await.into_iter().flatten().collect();
        let create_report = |shard| {
            let owner = state.get_shard_owner(shard).cloned();
            let status = owner.as_ref().and_then(|owner| statuses.remove(&(shard, owner.id)));
            ShardReport { shard, owner, status }
        };
        (0..state.get_shard_count() as u16).map(ShardId).map(create_report).collect()
    }
}
