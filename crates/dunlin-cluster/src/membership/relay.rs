//! Relays, which keep the leader's work constant as the search tier grows. See `journal/heartbeat-relays.md`.
//!
//! In a large tier the leader marks up to 32 searchers as relays. Every other searcher sends its heartbeats and reports
//! to one of them. The relay answers from its own copy of the state, and forwards what it has received in batches.
//!
//! Invariants: a relay answers only while it has direct contact with the leader, and never with a state older than the
//! caller's. A searcher whose relay fails calls the leader before the leader can consider it silent.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId, Result, format_error};
use foldhash::quality::FixedState;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{Link, RESPONSE_TIMEOUT};
use crate::messages::*;
use crate::{Address, ClusterState, ReplicaReport, Role, RpcServer, Zone};

/// The timeout of a heartbeat to a relay. It includes the hold time.
pub(super) const RELAY_TIMEOUT: Duration = Duration::from_millis(900);
/// A relay refuses heartbeats once the leader has been silent for this long. It exceeds the delay of a leader that all
/// searchers call at once, so that they can return to their relays.
const LEADER_TIMEOUT: Duration = Duration::from_millis(1_800);
/// After its relay has failed, a searcher calls the leader for this long.
pub(super) const RELAY_RETRY_DELAY: Duration = Duration::from_secs(2);
const FORWARD_INTERVAL: Duration = Duration::from_millis(250);
/// The interval while there are changes that the leader should act on at once.
const URGENT_FORWARD_INTERVAL: Duration = Duration::from_millis(50);
/// An older heartbeat is not forwarded, so that a relay that was paused does not readmit removed members.
const HEARTBEAT_LIFETIME: Duration = Duration::from_secs(1);

impl ClusterState {
    /// The relay of searcher `id`, by rendezvous hashing among those of its `zone`, or else among all. `None` if there is
    /// no relay or `id` is one.
    pub(crate) fn select_relay(&self, id: NodeId, zone: &Zone) -> Option<&Address> {
        let relays = self.members.values().filter(|member| member.is_relay);
        let relay = relays.max_by_key(|relay| {
            (relay.id == id, relay.zone == *zone, FixedState::default().hash_one((id, relay.id)))
        })?;
        (relay.id != id).then_some(&relay.rpc_address)
    }
}

/// What a relay has received from one searcher.
#[derive(Default)]
struct Sender {
    heartbeat_time: MonotonicTime,
    round_trip_time: Duration,
    /// These two are `None` once they have been forwarded.
    heartbeat: Option<HeartbeatRequest>,
    report: Option<ReplicaReport>,
}

#[derive(Default)]
pub(super) struct RelayState {
    senders: Mutex<BTreeMap<NodeId, Sender>>,
    message_received: Notify,
    urgent_message_received: Notify,
}

impl RelayState {
    fn update_sender(&self, id: NodeId, is_urgent: bool, update: impl FnOnce(&mut Sender)) {
        update(self.senders.lock().entry(id).or_default());
        self.message_received.notify_one();
        if is_urgent {
            self.urgent_message_received.notify_one();
        }
    }

    fn take_batch(&self, relay: NodeId, now: MonotonicTime) -> RelayBatchRequest {
        let (mut senders, mut batch) =
            (self.senders.lock(), RelayBatchRequest { relay, heartbeats: Vec::new(), reports: Vec::new() });
        senders.retain(|_, sender| now - sender.heartbeat_time < HEARTBEAT_LIFETIME);
        // The median is this relay's own delay, which must not get its senders ejected.
        let mut round_trip_times: Vec<_> = senders.values().map(|sender| sender.round_trip_time).collect();
        round_trip_times.sort_unstable();
        for (id, sender) in senders.iter_mut() {
            batch.reports.extend(sender.report.take().map(|report| (*id, report)));
            if let Some(mut heartbeat) = sender.heartbeat.take() {
                let median = round_trip_times[(round_trip_times.len() - 1) / 2];
                heartbeat.delays.round_trip_time = sender.round_trip_time.saturating_sub(median);
                batch.heartbeats.push(heartbeat);
            }
        }
        batch
    }
}

impl Link {
    pub(super) fn register_relay_handlers(self: &Arc<Self>, server: &RpcServer) {
        let link = self.clone();
        server
            .register_handler(move |RelayedHeartbeatRequest(request)| link.clone().relay_heartbeat(request));
        let link = self.clone();
        server.register_handler(move |RelayedReportRequest(id, mut report)| {
            link.relay.update_sender(id, report.needs_plan(), |sender| {
                report.is_urgent |= sender.report.as_ref().is_some_and(|report| report.is_urgent);
                sender.report = Some(report);
            });
            std::future::ready(Ok(()))
        });
    }

    /// `None` if this node should call the leader. A new leader is called directly, since it may need this node's state.
    pub(super) fn select_relay(&self) -> Option<Address> {
        let local = self.local.lock();
        let may_use_relay = self.role == Role::Searcher
            && self.environment.get_monotonic_time() >= local.relay_retry_time
            && local.leader.as_ref()?.term <= local.log.get_stamp().term;
        may_use_relay.then(|| self.state.read().select_relay(self.node_id, &local.member.zone).cloned())?
    }

    async fn relay_heartbeat(self: Arc<Self>, request: HeartbeatRequest) -> Result<HeartbeatResponse> {
        let (id, known_stamp, now) =
            (request.member.id, request.known_stamp, self.environment.get_monotonic_time());
        let state_changed = self.state_changed.notified();
        let is_urgent =
            self.state.read().get_member(id).is_none_or(|listed| listed.status != request.member.status);
        self.relay.update_sender(id, is_urgent, |sender| {
            (sender.heartbeat_time, sender.round_trip_time) = (now, request.delays.round_trip_time);
            sender.heartbeat = Some(request);
        });
        if self.can_relay() && known_stamp >= self.local.lock().log.get_stamp() {
            self.environment.run_with_timeout(Role::Searcher.get_hold_time(), state_changed).await;
        }
        if !self.can_relay() || known_stamp.term > self.local.lock().log.get_stamp().term {
            return Err(format_error!(
                Unavailable,
                "relay {} has no direct contact with a leader",
                self.node_id
            ));
        }
        let local = &mut *self.local.lock();
        let known_stamp = known_stamp.min(local.log.get_stamp());
        Ok(HeartbeatResponse::Updates {
            updates: local.log.list_updates(known_stamp, &self.state.read())?,
            expected_shards: Vec::new(),
            departing_shards: Vec::new(),
            is_record_fresh: local.contact_time.is_some(),
            is_assignment_current: local.is_assignment_current && local.assignment_deadline > Some(now),
            active_shard_count: Some(local.active_shard_count),
            record_version: self.lineage.get_known_version(),
            hold_duration: self.environment.get_monotonic_time() - now,
        })
    }

    /// It holds during a store outage too, when the leader answers but its record is not fresh.
    fn can_relay(&self) -> bool {
        let now = self.environment.get_monotonic_time();
        self.local.lock().leader_response_time.is_some_and(|time| now - time < LEADER_TIMEOUT)
    }

    /// A failure is ignored: the senders call the leader themselves once this node has lost contact with it.
    pub(super) async fn forward_batches(self: Arc<Self>) {
        loop {
            self.relay.message_received.notified().await;
            let delay = FORWARD_INTERVAL - URGENT_FORWARD_INTERVAL;
            self.environment.run_with_timeout(delay, self.relay.urgent_message_received.notified()).await;
            let now = self.environment.get_monotonic_time();
            let batch = self.relay.take_batch(self.node_id, now);
            if let Some(leader) = self.get_leader() {
                let _ = self.client.call(&leader.address, &batch, RESPONSE_TIMEOUT).await;
            }
            self.environment.sleep_until(now + URGENT_FORWARD_INTERVAL).await;
        }
    }
}
