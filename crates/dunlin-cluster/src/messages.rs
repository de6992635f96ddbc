//! What members and the leader exchange.
//!
//! A heartbeat is a long poll: the leader holds it until the state changes or the role's hold time ends, and
//! the member then sends the next one. Invariant: a [`StateStamp`] denotes one state, since a term has one leader.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{Epoch, NodeId, ShardId};
use dunlin_protocol::declare_rpc;
use serde::{Deserialize, Serialize};

use crate::assignment::AssignmentDelta;
use crate::delay_meter::NodeDelays;
use crate::leader_record::{LeaderRecord, RecordVersion};
use crate::{Address, Autoscaling, ClusterState, LoadReport, Member, ReplicaReport, Role, Zone};

/// For how long a heartbeat shows that its sender follows this leader. Only readiness depends on it.
pub(crate) const ASSIGNMENT_LIFETIME: Duration = Duration::from_secs(2);

impl Role {
    /// The longest time for which the leader holds a heartbeat.
    pub(crate) fn get_hold_time(self) -> Duration {
        Duration::from_millis(if self == Self::Searcher { 500 } else { 200 })
    }

    /// A longer time between two heartbeats, or two responses, shows a delay. One retransmission by TCP exceeds it.
    pub(crate) fn get_overdue_gap(self) -> Duration {
        self.get_hold_time() + Duration::from_millis(150)
    }

    /// A member whose last heartbeat is older is removed.
    pub(crate) fn get_silence_timeout(self) -> Duration {
        Duration::from_secs(if self == Self::Indexer { 1 } else { 2 })
    }
}

/// Orders states across leaders. The default denotes the empty state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct StateStamp {
    pub term: u64,
    pub number: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StateUpdate {
    pub stamp: StateStamp,
    /// Whether the update applies to the empty state, not to the previous one.
    pub is_snapshot: bool,
    pub leader: Option<NodeId>,
    pub upserted_members: Vec<Arc<Member>>,
    pub removed_members: Vec<NodeId>,
    pub failed_zone: Option<Zone>,
    pub load_percents: Vec<(NodeId, u8)>,
    pub shard_count: u16,
    pub shard_owners: Vec<(ShardId, Option<NodeId>)>,
    pub shard_standbys: Vec<(ShardId, NodeId)>,
    pub shard_epochs: Vec<(ShardId, Epoch)>,
    pub first_added_shard: Option<ShardId>,
    pub assignment: AssignmentDelta,
    pub desired_counts: Option<(u32, u32)>,
    pub is_search_tier_complete: bool,
}

impl StateUpdate {
    pub fn create_snapshot(state: &ClusterState, stamp: StateStamp) -> Self {
        Self { is_snapshot: true, ..Self::compute_delta(&ClusterState::default(), state, stamp) }
    }

    pub fn compute_delta(old: &ClusterState, new: &ClusterState, stamp: StateStamp) -> Self {
        let mut update =
            Self { stamp, leader: new.leader, shard_count: new.shard_owners.len() as u16, ..Self::default() };
        update.assignment = AssignmentDelta::compute_delta(&old.assignment, &new.assignment);
        update.failed_zone = new.failed_zone.clone();
        update.desired_counts = new.desired_counts;
        update.first_added_shard = new.first_added_shard;
        update.is_search_tier_complete = new.is_search_tier_complete;
        let mut old_members = old.members.iter().peekable();
        for (id, member) in &new.members {
            while let Some((old_id, _)) = old_members.next_if(|(old_id, _)| *old_id < id) {
                update.removed_members.push(*old_id);
            }
            match old_members.next_if(|(old_id, _)| *old_id == id) {
                Some((_, old)) if old == member => {}
                Some((_, old))
                    if Member { load_percent: member.load_percent, ..Member::clone(old) } == **member =>
                {
                    update.load_percents.push((*id, member.load_percent));
                }
                _ => update.upserted_members.push(member.clone()),
            }
        }
        update.removed_members.extend(old_members.map(|(id, _)| *id));
        for (index, &owner) in new.shard_owners.iter().enumerate() {
            if old.shard_owners.get(index).copied().flatten() != owner {
                update.shard_owners.push((ShardId(index as u16), owner));
            }
        }
        let new_standbys =
            new.shard_standbys.iter().filter(|(shard, id)| old.shard_standbys.get(shard) != Some(id));
        update.shard_standbys.extend(new_standbys.map(|(shard, id)| (*shard, *id)));
        let new_epochs =
            new.shard_epochs.iter().filter(|(shard, epoch)| old.shard_epochs.get(shard) != Some(epoch));
        update.shard_epochs.extend(new_epochs.map(|(shard, epoch)| (*shard, *epoch)));
        update
    }

    /// Takes time in proportion to the update, not to the state. Raises the state's versions.
    pub fn apply_to_state(self, state: &mut ClusterState) {
        state.version += 1;
        if self.is_snapshot
            || !(self.upserted_members.is_empty()
                && self.removed_members.is_empty()
                && self.shard_owners.is_empty())
            || (self.leader, usize::from(self.shard_count)) != (state.leader, state.get_shard_count())
        {
            state.topology_version = state.version;
        }
        if self.is_snapshot {
            *state = ClusterState {
                version: state.version,
                topology_version: state.version,
                ..ClusterState::default()
            };
        }
        (state.leader, state.desired_counts) = (self.leader, self.desired_counts);
        state.is_search_tier_complete = self.is_search_tier_complete;
        state.failed_zone = self.failed_zone;
        state.shard_standbys.extend(self.shard_standbys);
        state.shard_epochs.extend(self.shard_epochs);
        state.first_added_shard = self.first_added_shard;
        self.assignment.apply_to_table(&mut state.assignment);
        self.removed_members.into_iter().for_each(|id| drop(state.members.remove(&id)));
        self.upserted_members.into_iter().for_each(|member| drop(state.members.insert(member.id, member)));
        for (id, load_percent) in self.load_percents {
            state.members.entry(id).and_modify(|member| Arc::make_mut(member).load_percent = load_percent);
        }
        state.shard_owners.resize(usize::from(self.shard_count), None);
        for (shard, owner) in self.shard_owners {
            if let Some(entry) = state.shard_owners.get_mut(usize::from(shard.0)) {
                *entry = owner;
            }
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct HeartbeatRequest {
    /// The sender as it sees itself. The leader sets the derived fields.
    pub member: Member,
    pub cpu_utilization: f32,
    pub delays: NodeDelays,
    pub load: LoadReport,
    /// The indexers whose last probe by the sender could not connect.
    pub unreachable_indexers: Vec<NodeId>,
    /// The time since the start of an indexer's last answered probe of the store. `None` if that says nothing about its
    /// link to the store.
    pub store_silence: Option<Duration>,
    pub known_stamp: StateStamp,
    /// Sent after [`HeartbeatResponse::SendSnapshot`].
    pub snapshot: Option<StateUpdate>,
    /// Allows [`HeartbeatResponse::UseRelay`].
    pub accepts_relay: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum HeartbeatResponse {
    Updates {
        /// The shards that the member will be assigned if their suspected owners stay silent.
        expected_shards: Vec<ShardId>,
        /// The shards that the member should release if it can commit them.
        departing_shards: Vec<ShardId>,
        /// Encoded [`StateUpdate`]s that follow `known_stamp`, in order. The leader encodes each only once.
        updates: Vec<Bytes>,
        /// False if the leader has not renewed its record lately, and so may have been replaced unawares.
        is_record_fresh: bool,
        /// True if the record is fresh or, as in a store outage, if every indexer still follows this leader.
        is_assignment_current: bool,
        /// See [`crate::Membership::get_active_shard_count`]. `None` while a new leader collects load reports.
        active_shard_count: Option<usize>,
        /// The newest write of the leader record that the responder knows of.
        record_version: Option<RecordVersion>,
        /// The time between the arrival of the request and this response.
        hold_duration: Duration,
    },
    /// A new leader asks for the member's state, which is newer than its own.
    SendSnapshot,
    /// A searcher that has no state yet should get it from this relay.
    UseRelay(Address),
}

// These fail with `NotOwner` at a coordinator that does not lead.
declare_rpc!(1, HeartbeatRequest => HeartbeatResponse);

#[derive(Serialize, Deserialize)]
pub(crate) struct LeaveRequest(pub NodeId);

declare_rpc!(2, LeaveRequest => ());

#[derive(Serialize, Deserialize)]
pub(crate) struct AutoscalingRequest;

declare_rpc!(3, AutoscalingRequest => Autoscaling);

#[derive(Serialize, Deserialize)]
pub(crate) enum AssignmentReportRequest {
    Replicas(NodeId, ReplicaReport),
    /// From the owner of the catalog.
    RangeStarts(Vec<String>),
}

declare_rpc!(9, AssignmentReportRequest => ());

/// From a searcher to its relay. It fails with `Unavailable` if the relay has no direct contact with a leader.
#[derive(Serialize, Deserialize)]
pub(crate) struct RelayedHeartbeatRequest(pub HeartbeatRequest);

declare_rpc!(20, RelayedHeartbeatRequest => HeartbeatResponse);

#[derive(Serialize, Deserialize)]
pub(crate) struct RelayedReportRequest(pub NodeId, pub ReplicaReport);

declare_rpc!(21, RelayedReportRequest => ());

/// From a relay to the leader: the last heartbeat and report of each searcher since the previous batch.
#[derive(Serialize, Deserialize)]
pub(crate) struct RelayBatchRequest {
    pub relay: NodeId,
    pub heartbeats: Vec<HeartbeatRequest>,
    pub reports: Vec<(NodeId, ReplicaReport)>,
}

declare_rpc!(22, RelayBatchRequest => ());

/// From a new leader to every member that it knows, so that thousands of nodes need not poll the store.
#[derive(Serialize, Deserialize)]
pub(crate) struct AnnounceLeaderRequest(pub LeaderRecord);

declare_rpc!(4, AnnounceLeaderRequest => ());

/// From a starting node. The leader answers once it has written a record whose counter is above this one.
#[derive(Serialize, Deserialize)]
pub(crate) struct RenewRecordRequest(pub u64);

declare_rpc!(23, RenewRecordRequest => RecordVersion);

/// From a starting node: whether the receiver's store at `store_index` of `--store` has `key`.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindObjectRequest {
    pub store_index: usize,
    pub key: String,
}

declare_rpc!(24, FindObjectRequest => bool);

/// Allows for the round trips of a TLS connection between zones.
pub(crate) const PROBE_TIMEOUT: Duration = Duration::from_millis(300);
/// It is below the 200 ms after which TCP retransmits.
pub(crate) const LOSSLESS_PROBE_TIMEOUT: Duration = Duration::from_millis(180);

/// From a coordinator: for each address, whether the receiver can open a connection to it within `PROBE_TIMEOUT`.
#[derive(Serialize, Deserialize)]
pub(crate) struct ProbeRequest {
    pub addresses: Vec<Address>,
    /// Asks for two connections within `LOSSLESS_PROBE_TIMEOUT` instead.
    pub detects_loss: bool,
}

declare_rpc!(25, ProbeRequest => Vec<bool>);

/// From a node that the leader does not answer, to any member. The response has the encoded [`StateUpdate`]s that
/// follow `known_stamp`, or none unless the receiver's state is of `term`. It fails with `Unavailable` if the leader does
/// not answer the receiver either.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListUpdatesRequest {
    pub known_stamp: StateStamp,
    pub term: u64,
}

declare_rpc!(26, ListUpdatesRequest => Vec<Bytes>);
