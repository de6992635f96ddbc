//! Usage accounting and quotas. See `journal/usage-accounting.md`.
//!
//! Each node counts in its own memory. One indexer, the collector, pulls the counts through a tree of nodes that sum
//! them, and adds them to the ledger, which is one object in the store. Its next pull acknowledges them, and carries the
//! usage of the API keys that are near a quota.
//!
//! Invariant: a count enters the ledger once, however many nodes act as the collector. A node keeps a numbered batch
//! unchanged until a ledger lists its number, and the ledger changes only by compare-and-swap from the version whose
//! numbers the pull carried.

mod collector;
mod ledger;
mod local;
mod messages;
mod provisional;
mod quota;
mod size_meter;
mod stored_bytes;
mod tree;

use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::CatalogClient;
use dunlin_cluster::{ClusterState, Membership, RpcServer};
use dunlin_core::{Day, Environment, Result, TaskGuard, UsageCounters, format_error};
use dunlin_protocol::Rpc;
use dunlin_store::{Store, layout};
use tokio::sync::OnceCell;

pub use self::collector::{COLLECTION_INTERVAL, read_ledger_object};
use self::collector::{Collector, find_collector};
use self::ledger::FINAL_BATCHES_FORMAT;
use self::messages::{FlushRequest, QuotaTableRequest};
pub use self::messages::{Usage, UsageRequest};
pub use self::quota::{KeyQuota, QuotaAmounts};
pub use self::stored_bytes::measure_stored_bytes;
use self::tree::{TreeNode, list_counting_members};

const QUERY_TIMEOUT: Duration = Duration::from_secs(8);
const RETRY_DELAY: Duration = Duration::from_millis(100);
const FIRST_TABLE_TIMEOUT: Duration = Duration::from_secs(1);
const FINAL_FLUSH_TIMEOUT: Duration = Duration::from_secs(6);
const FINAL_UPLOAD_TIMEOUT: Duration = Duration::from_millis(1_500);

#[derive(Clone)]
pub struct UsageService {
    node: Arc<TreeNode>,
    store: Store,
    first_table_request: Arc<OnceCell<()>>,
}

impl UsageService {
    /// Every indexer and searcher calls it once.
    pub fn start(
        environment: &Environment,
        store: Store,
        membership: Membership,
        server: &RpcServer,
    ) -> Self {
        Self {
            node: TreeNode::start(environment, membership, server),
            store,
            first_table_request: Arc::default(),
        }
    }

    /// Every indexer calls it once. The task collects whenever the shard assignment makes this node the collector.
    pub fn start_collector(&self, catalog: CatalogClient, server: &RpcServer) -> TaskGuard {
        Collector::start(self.node.clone(), self.store.clone(), catalog, server)
    }

    /// The stored usage of each index or key of `request`, in order.
    pub async fn fetch_usage(&self, request: &UsageRequest) -> Result<Vec<Usage>> {
        self.call_collector(request, QUERY_TIMEOUT).await
    }

    /// Collects now. Fails unless all counts of every member are then stored.
    pub async fn flush_usage(&self) -> Result<()> {
        let nodes =
            list_counting_members(&self.node.membership.get_state()).map(|member| member.id).collect();
        self.call_collector(&FlushRequest(nodes), QUERY_TIMEOUT).await
    }

    /// Fails with `QuotaExceeded` if the key has reached a limit of `quota`. Only a new node's first call sends a
    /// request. While the collector is unreachable, the last quota table and this node's own counts decide.
    pub async fn check_quota(&self, key_id: &str, quota: &Arc<KeyQuota>) -> Result<()> {
        let TreeNode { environment, local, .. } = &*self.node;
        local.lock().report_quota(key_id, quota);
        if !quota.has_limits() {
            return Ok(());
        }
        let fetch_first_table = async || {
            if !local.lock().has_quota_table()
                && let Ok(table) =
                    Box::pin(self.call_collector(&QuotaTableRequest, FIRST_TABLE_TIMEOUT)).await
            {
                local.lock().update_quota_table(table);
            }
        };
        self.first_table_request.get_or_init(fetch_first_table).await;
        let today = Day::from_timestamp(environment.get_wall_time());
        let used = local.lock().estimate_used_amounts(environment, key_id, today);
        quota.check_limits(used).inspect_err(|_| {
            let refusal = UsageCounters { refusal_count: 1, ..UsageCounters::default() };
            environment.record_usage(|usage| usage.add_to_key(Some(key_id), refusal));
        })
    }

    /// Stores the counts that the ledger may lack, since the collector may be stopping too. Call it after the node's
    /// last request and before it leaves the cluster, which makes the collector look for them.
    ///
    /// A node that `has_joined` with this store also uploads an empty list, which tells a flush that it did not crash.
    pub async fn upload_final_batches(&self, has_joined: bool) -> Result<()> {
        let TreeNode { environment, membership, local } = &*self.node;
        let batches = local.lock().seal_final_batches(environment);
        // The start-up checks may not have enabled the store of `usage/` yet.
        let flush = FlushRequest(vec![membership.get_node_id()]);
        if !has_joined
            && (batches.is_empty() || self.call_collector(&flush, FINAL_FLUSH_TIMEOUT).await.is_ok())
        {
            return Ok(());
        }
        let key = layout::format_final_usage_key(membership.get_node_id());
        let upload = self.store.put_object(&key, vec![FINAL_BATCHES_FORMAT.encode_record(&batches)?.into()]);
        let result = environment.run_with_timeout(FINAL_UPLOAD_TIMEOUT, upload).await;
        if batches.is_empty() {
            return Ok(());
        }
        result.ok_or_else(|| {
            format_error!(OutcomeUnknown, "cannot write [{key}] within {FINAL_UPLOAD_TIMEOUT:?}")
        })?
    }

    async fn call_collector<R: Rpc>(&self, request: &R, timeout: Duration) -> Result<R::Response> {
        let TreeNode { environment, membership, .. } = &*self.node;
        let mut cause = "no indexer answered".to_owned();
        let attempts = async {
            loop {
                if let Some(collector) = find_collector(&membership.get_state()) {
                    // A repeated flush would wait for a further round, so only a new collector ends an attempt.
                    let is_replaced = |state: &ClusterState| {
                        find_collector(state).is_none_or(|current| current.id != collector.id)
                    };
                    tokio::select! {
                        biased;
                        result = membership.get_rpc_client().call(&collector.rpc_address, request, timeout) => {
                            match result {
                                Ok(response) => return response,
                                Err(error) => cause = error.message,
                            }
                        }
                        _ = membership.wait_until(is_replaced) => {}
                    }
                }
                environment.sleep(RETRY_DELAY).await;
            }
        };
        let response = environment.run_with_timeout(timeout, attempts).await;
        response.ok_or_else(|| format_error!(Unavailable, "the usage ledger is unavailable: {cause}"))
    }
}
