//! What the collector and the other nodes exchange. Every request may be repeated.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_cluster::Address;
use dunlin_core::{Day, HashMap, IndexUuid, NodeId, UsageCounters, UsageDelta};
use dunlin_protocol::declare_rpc;
use serde::{Deserialize, Serialize};

use crate::quota::{KeyQuota, QuotaAmounts};

/// The counts of one node, or the sum of several nodes'. It is stored by position in a node's final batches.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Batch {
    pub delta: UsageDelta,
    /// Of the keys that sent writes. The collector learns of quotas only through these.
    pub quotas: HashMap<String, Arc<KeyQuota>>,
}

/// A node numbers its batches from 1.
pub(crate) type NumberedBatch = (u64, Arc<Batch>);

impl Batch {
    pub(crate) fn count_entries(&self) -> usize {
        self.delta.count_entries() + self.quotas.len()
    }

    pub(crate) fn merge_batch(&mut self, other: &Self) {
        self.delta.merge_delta(&other.delta);
        self.quotas.extend(other.quotas.clone());
    }
}

/// The usage of the keys that are near a limit, in one version of the ledger.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct QuotaTable {
    pub ledger_version: u64,
    pub keys: KeyAmounts,
}

/// By API key id, each with the day of its daily amounts.
pub(crate) type KeyAmounts = HashMap<String, (Day, QuotaAmounts)>;

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) enum PullKind {
    /// Returns sealed batches, for the ledger.
    Collection,
    /// Returns all unstored counts of the keys with limits, and leaves them where they are.
    Preview,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct PullTarget {
    pub node: NodeId,
    pub address: Address,
    /// The number of its last batch in the ledger.
    pub stored_number: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PullRequest {
    /// The receiver, and then the nodes that it pulls from.
    pub targets: Vec<PullTarget>,
    /// Selects the relay of each subtree.
    pub rotation: usize,
    /// For the receiver's own calls.
    pub timeout: Duration,
    pub quota_table: Arc<QuotaTable>,
    /// Empty unless the ledger is overdue. They include unstored counts.
    pub provisional_amounts: Arc<KeyAmounts>,
    pub kind: PullKind,
}

/// Which nodes a sum covers.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PullSummary {
    /// The last batch of each node that had one.
    pub batch_numbers: Vec<(NodeId, u64)>,
    pub response_count: usize,
    /// Those that had no later counts than the sum has.
    pub current_nodes: Vec<NodeId>,
    /// The newest that any of them has seen.
    pub ledger_version: u64,
}

// The bytes are an encoded `Batch`, so that a large one is not decoded on an I/O thread.
declare_rpc!(410, PullRequest => (PullSummary, Bytes));

#[derive(Serialize, Deserialize)]
pub(crate) struct QuotaTableRequest;

declare_rpc!(411, QuotaTableRequest => Arc<QuotaTable>);

/// Starts a round at once, and fails unless that stores all counts of these nodes.
#[derive(Serialize, Deserialize)]
pub(crate) struct FlushRequest(pub Vec<NodeId>);

declare_rpc!(413, FlushRequest => ());

#[derive(Serialize, Deserialize)]
pub enum UsageRequest {
    Indexes(Vec<IndexUuid>),
    /// API key ids.
    Keys(Vec<String>),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    pub total: UsageCounters,
    /// Since 00:00 UTC.
    pub today: UsageCounters,
}

declare_rpc!(412, UsageRequest => Vec<Usage>, policy = Retained);
