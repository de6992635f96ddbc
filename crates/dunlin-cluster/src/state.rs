//! What every node knows of the cluster: its members, the shard assignment and the assignment of replicas.
//!
//! Invariant: the state is advice. It may be stale, and two nodes may hold states of different leaders;
//! no promise depends on it.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Epoch, NodeId, ShardId, Timestamp};
use foldhash::fast::FixedState;
use serde::{Deserialize, Serialize};

use crate::{Address, AssignmentTable};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Role {
    Coordinator,
    Indexer,
    Searcher,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MemberStatus {
    /// Gets no shards and no replicas yet.
    Joining,
    Ready,
    /// Still answers, but should get no new work. An indexer's shards are assigned to others.
    Draining,
}

/// Why a member gets no work, in ascending order of severity.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum QuarantineCause {
    /// It was `Slow`, has been normal for 20 s, and waits for the end of its backoff.
    Recovering,
    /// It is much slower than its tier. It should get no client requests.
    Slow,
    /// Its uploads fail while another indexer's succeed.
    Uploads,
    /// It cannot reach the store while most of its tier can. A searcher should then get no client requests.
    Store,
    /// It is the faulty end of failed links. It should get no client requests.
    Links,
    /// It is in [`ClusterState::failed_zone`].
    Zone,
}

impl QuarantineCause {
    pub fn is_ejection(self) -> bool {
        self <= Self::Slow
    }
}

/// A failure domain, named by `--zone`. The nodes without that flag share the default one, whose name is empty.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Zone(Arc<str>);

impl Zone {
    pub fn new(name: &str) -> Self {
        Self(name.into())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// `None` for the default zone.
    pub fn compute_id(&self) -> Option<ZoneId> {
        (!self.0.is_empty()).then(|| ZoneId(FixedState::default().hash_one(self) as u16))
    }
}

/// A hash of a zone's name. Placement treats two zones with equal ids as one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ZoneId(pub(crate) u16);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub role: Role,
    pub zone: Zone,
    /// `host:port`.
    pub http_address: String,
    pub rpc_address: Address,
    pub status: MemberStatus,
    pub core_count: u16,
    /// Ascending in the order in which members joined.
    pub join_number: u64,
    /// The leader's wall time when the member joined.
    pub join_time: Timestamp,
    /// CPU utilization, a few seconds old and accurate to about 15 points.
    pub load_percent: u8,
    /// Set for an indexer or searcher that should get no work.
    pub quarantine: Option<QuarantineCause>,
    /// The number of its recent quarantines. Each doubles the time until it returns.
    pub failure_count: u8,
    /// [`LoadReport::has_failing_uploads`]. The other indexers then test their own.
    pub has_failing_uploads: bool,
    /// [`LoadReport::are_deletes_rejected`]. It only makes the health yellow.
    pub are_deletes_rejected: bool,
    /// Set for an indexer to which some member cannot connect. A few others then probe it too.
    pub is_reported_unreachable: bool,
    /// Set for a searcher that passes the heartbeats of other searchers to the leader, and its updates to them.
    pub is_relay: bool,
}

impl Member {
    /// A ready member with one core.
    pub fn new(id: NodeId, role: Role, rpc_address: Address) -> Self {
        Self {
            id,
            role,
            zone: Zone::default(),
            http_address: String::new(),
            rpc_address,
            status: MemberStatus::Ready,
            core_count: 1,
            join_number: 0,
            join_time: 0,
            load_percent: 0,
            quarantine: None,
            failure_count: 0,
            has_failing_uploads: false,
            are_deletes_rejected: false,
            is_reported_unreachable: false,
            is_relay: false,
        }
    }

    /// Whether it reaches the store and its peers. Only then can an indexer be expected to release a shard that is no
    /// longer assigned to it.
    pub fn is_live(&self) -> bool {
        self.quarantine.is_none_or(QuarantineCause::is_ejection)
    }

    /// Whether it is or recently was much slower than its tier. It still answers.
    pub fn is_ejected(&self) -> bool {
        self.quarantine.is_some_and(QuarantineCause::is_ejection)
    }

    pub fn is_slow(&self) -> bool {
        self.quarantine == Some(QuarantineCause::Slow)
    }

    /// Whether it should be given shards, replicas or the duties of a relay.
    pub fn can_take_work(&self) -> bool {
        self.is_ready() && self.quarantine.is_none()
    }

    pub fn is_ready(&self) -> bool {
        self.status == MemberStatus::Ready
    }
}

#[derive(Clone, Debug, Default)]
pub struct ClusterState {
    /// Raised by every change that this node sees. It is 0 until the first, and means nothing on another node.
    pub version: u64,
    /// The last `version` at which anything but `assignment`, `shard_standbys`, `shard_epochs`, `desired_counts`,
    /// `is_search_tier_complete` or a `load_percent` changed.
    pub topology_version: u64,
    pub leader: Option<NodeId>,
    /// A node that is silent or has left is absent.
    pub members: BTreeMap<NodeId, Arc<Member>>,
    /// The zone whose links to the others fail or lose packets. Its nodes, members or not, should get no client requests.
    pub failed_zone: Option<Zone>,
    /// By shard number. The assigned owner may not be serving the shard yet.
    pub shard_owners: Vec<Option<NodeId>>,
    /// The indexer that keeps a copy of each shard's id hashes, and gets the shard if its owner fails. An entry stays
    /// until it is replaced, so it may name the owner or a former member.
    pub shard_standbys: BTreeMap<ShardId, NodeId>,
    /// The highest epoch that each shard has been served in. A head with a lower one was restored from an older version.
    pub shard_epochs: BTreeMap<ShardId, Epoch>,
    /// This shard and all higher ones did not exist at the start of the leader's term, or of an earlier term after which
    /// every indexer has outlived each election.
    pub first_added_shard: Option<ShardId>,
    pub assignment: Arc<AssignmentTable>,
    /// The autoscaling signal for searchers and for indexers, from which the next leader continues. `None` while the
    /// first members join.
    pub desired_counts: Option<(u32, u32)>,
    /// The leaders know that no searcher has left without draining for [`Self::SEARCHER_ABSENCE_TIMEOUT`], and have
    /// been reachable throughout.
    pub is_search_tier_complete: bool,
}

impl ClusterState {
    /// A searcher that has been absent for this long counts as lost.
    pub const SEARCHER_ABSENCE_TIMEOUT: Duration = Duration::from_secs(30);

    pub fn get_member(&self, id: NodeId) -> Option<&Arc<Member>> {
        self.members.get(&id)
    }

    /// In the order of their ids.
    pub fn list_members(&self, role: Role) -> impl Iterator<Item = &Arc<Member>> {
        self.members.values().filter(move |member| member.role == role)
    }

    /// Up to `max_count` of `members`, among which each zone has its share. Every node selects the same ones.
    pub(crate) fn sample_zones<'a>(
        members: impl Iterator<Item = &'a Arc<Member>>,
        max_count: usize,
    ) -> Vec<&'a Arc<Member>> {
        let mut members: Vec<_> = members.collect();
        members.sort_unstable_by_key(|member| (&member.zone, member.id));
        let count = max_count.min(members.len());
        (0..count).map(|index| members[(2 * index + 1) * members.len() / (2 * count)]).collect()
    }

    /// False for a node that is no member. See [`Member::is_live`].
    pub fn is_live(&self, id: NodeId) -> bool {
        self.get_member(id).is_some_and(|member| member.is_live())
    }

    /// Whether a successor should wait for `owner` to release a shard, instead of fencing it. A slow member without
    /// assigned shards loses nothing to a fence, and its final commits may take longer than a failover.
    pub fn is_release_expected(&self, owner: NodeId) -> bool {
        self.get_member(owner).is_some_and(|member| {
            member.is_live() && (!member.is_slow() || self.shard_owners.contains(&Some(owner)))
        })
    }

    pub fn get_shard_count(&self) -> usize {
        self.shard_owners.len()
    }

    /// Whether `shard` is at least `first_added_shard`, and no node has reported serving it.
    pub fn is_new_shard(&self, shard: ShardId) -> bool {
        self.first_added_shard.is_some_and(|first| shard >= first) && !self.shard_epochs.contains_key(&shard)
    }

    pub fn get_shard_owner(&self, shard: ShardId) -> Option<&Arc<Member>> {
        self.get_member((*self.shard_owners.get(usize::from(shard.0))?)?)
    }

    pub fn list_assigned_shards(&self, id: NodeId) -> impl Iterator<Item = ShardId> {
        (0..)
            .zip(&self.shard_owners)
            .filter(move |(_, owner)| **owner == Some(id))
            .map(|(shard, _)| ShardId(shard))
    }
}

/// What a node tells the coordinator of its load. Its CPU utilization is measured and added for it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LoadReport {
    /// Indexers: the shards that are being served.
    pub shards: Vec<ShardLoad>,
    /// Indexers: the epochs of `shards`.
    pub shard_epochs: Vec<(ShardId, Epoch)>,
    /// Indexers: those of `shards` whose committed history is not loaded, so that they cannot be searched.
    pub loading_shards: Vec<ShardId>,
    /// Indexers: no store request has succeeded for about 2 s, although some were sent, or `has_failing_uploads` holds.
    /// A searcher's membership sets it after a failed probe.
    pub is_store_unreachable: bool,
    /// Indexers: `is_store_unreachable` holds only because probes take over 2 s. Requests still succeed.
    pub is_store_slow: bool,
    /// Indexers: the store has throttled a probe in the last 2 s.
    pub is_store_throttling: bool,
    /// Indexers: reads succeed, but every upload of log slots, of data objects or of heads has failed for some seconds.
    pub has_failing_uploads: bool,
    /// Indexers: no recent probe has tested its uploads of data objects and heads.
    pub has_untested_uploads: bool,
    /// Indexers: a store has rejected a delete, and accepted none since.
    pub are_deletes_rejected: bool,
    /// Work waiting for a core, as a multiple of the tolerable amount. At 1.0 and above the node is overloaded.
    /// Searchers: queueing delay over about 50 ms. Indexers: uncommitted bytes over the backpressure threshold.
    pub queue_pressure: f32,
    /// The fraction of recent requests that were refused as `Overloaded`.
    pub refused_fraction: f32,
    /// Of the searches with this node as their root, and of the writes that it receives. Its membership sets both.
    pub search_demand: crate::Demand,
    pub write_demand: crate::Demand,
    /// Indexers: the mean duration of recent log uploads, if there were any.
    pub log_upload_duration: Option<Duration>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardLoad {
    pub shard: ShardId,
    /// The recent write rate. The coordinator smooths it.
    pub bytes_per_second: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Autoscaling {
    pub searchers: TierScaling,
    pub indexers: TierScaling,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct TierScaling {
    /// Members that are not draining.
    pub current_count: u32,
    pub desired_count: u32,
    /// The mean over ready members, from 0 to 1.
    pub cpu_utilization: f32,
    pub reasons: Vec<String>,
}
