//! Grants read leases: promises to searchers that the shard's visible sequence number will not change.
//!
//! A lease normally expires at the next scheduled advance, which therefore waits for no holder. An earlier
//! advance, or a release, invalidates it. `journal/read-leases.md` has the alternatives.
//!
//! Invariants: a sequence number becomes visible only when every lease on a lower one has expired or its holder
//! has confirmed the invalidation. No lease outlasts the ownership lease, or `MAX_VIEW_AGE` of its view.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::Address;
use dunlin_core::limits::{CLOCK_DRIFT_FACTOR, OWNERSHIP_LEASE};
use dunlin_core::{MonotonicTime, NodeId, Result, SequenceNumber};
use dunlin_protocol::{InvalidateLeaseRequest, ReadLeaseRequest, ReadLeaseResponse};
use futures::future::join_all;

use super::Shard;
use super::announce::REFRESH_NOTICE;

/// Below the 5 s within which a write must be searchable, at any permitted clock drift.
pub(super) const MAX_VIEW_AGE: Duration = Duration::from_secs(4);
/// The longest time that a renewal waits for an announcement or an advance.
const HOLD_TIMEOUT: Duration = Duration::from_secs(1);
/// A node is slow if it confirms an invalidation, or wakes from a timer, this late.
const SLOW_NODE_DELAY: Duration = Duration::from_millis(100);
/// How long a node counts as slow, and how long frequent forced advances suspend a shard's leases.
const PENALTY_DURATION: Duration = Duration::from_secs(10);
/// This many forced advances within `FORCED_ADVANCE_WINDOW` cost more in invalidations than leases save.
const MAX_FORCED_ADVANCE_COUNT: usize = 5;
const FORCED_ADVANCE_WINDOW: Duration = Duration::from_secs(2);
/// The `renewal_delay` of a searcher that gets no leases at present.
const REFUSAL_DELAY: Duration = Duration::from_secs(2);

struct Holder {
    address: Address,
    lease_end: MonotonicTime,
    /// It gets no lease before this time.
    penalty_end: MonotonicTime,
}

#[derive(Default)]
pub(super) struct ReadLeases {
    holders: BTreeMap<NodeId, Holder>,
    /// No lease is granted on a view below it.
    minimum_sequence: SequenceNumber,
    /// The number of announcements and advances so far.
    event_number: u64,
    /// When the next scheduled advance starts to build its segments.
    build_time: MonotonicTime,
    /// The earliest time at which it makes them visible.
    publish_time: MonotonicTime,
    /// Until this time leases outlast `publish_time`, because this node may not be running then.
    slow_owner_end: MonotonicTime,
    /// Oldest first.
    forced_advance_times: [Option<MonotonicTime>; MAX_FORCED_ADVANCE_COUNT],
    suspension_end: MonotonicTime,
}

impl ReadLeases {
    /// Includes searchers whose lease has just expired while their renewal waits.
    pub(super) fn has_holders(&self, now: MonotonicTime) -> bool {
        self.holders.values().any(|holder| holder.lease_end > now - HOLD_TIMEOUT)
    }

    pub(super) fn record_timer(&mut self, deadline: MonotonicTime, now: MonotonicTime) {
        if now - deadline > SLOW_NODE_DELAY {
            self.slow_owner_end = now + PENALTY_DURATION;
        }
    }

    /// Returns the time at which the announced view is to become visible.
    pub(super) fn record_announcement(&mut self, now: MonotonicTime) -> MonotonicTime {
        self.event_number += 1;
        self.publish_time = self.publish_time.max(now + REFRESH_NOTICE);
        self.publish_time
    }

    pub(super) fn record_forced_advance(&mut self, now: MonotonicTime) {
        self.forced_advance_times[0] = Some(now);
        self.forced_advance_times.rotate_left(1);
        if self.forced_advance_times[0].is_some_and(|time| now - time < FORCED_ADVANCE_WINDOW) {
            self.suspension_end = now + PENALTY_DURATION;
        }
    }

    pub(super) fn schedule_advance(
        &mut self,
        build_time: MonotonicTime,
        build_duration: Duration,
        now: MonotonicTime,
    ) {
        self.event_number += 1;
        self.build_time = build_time;
        self.publish_time = build_time + build_duration.min(REFRESH_NOTICE) + REFRESH_NOTICE;
        self.holders.retain(|_, holder| (holder.lease_end + HOLD_TIMEOUT).max(holder.penalty_end) > now);
    }

    /// Returns the end of the lease, which is at most `limit`, or `None` if `id` gets no leases at present.
    fn grant_lease(
        &mut self,
        (id, address): (NodeId, &Address),
        sequence: SequenceNumber,
        limit: MonotonicTime,
        now: MonotonicTime,
    ) -> Option<MonotonicTime> {
        let expired = MonotonicTime::default();
        let holder = (self.holders.entry(id)).or_insert_with(|| Holder {
            address: address.clone(),
            lease_end: expired,
            penalty_end: expired,
        });
        if now < holder.penalty_end.max(self.suspension_end) {
            return None;
        }
        let lease_end = if sequence < self.minimum_sequence {
            expired
        } else if now < self.slow_owner_end {
            limit
        } else {
            self.publish_time.min(limit)
        };
        holder.lease_end = holder.lease_end.max(lease_end);
        Some(lease_end)
    }
}

impl Shard {
    pub(crate) async fn grant_read_lease(
        self: &Arc<Self>,
        request: &ReadLeaseRequest,
    ) -> Result<ReadLeaseResponse> {
        let arrival_time = self.node.get_time();
        let has_new_event = self.wait_until(|| {
            let visible_sequence = self.views.lock().sequence;
            let leases = self.read_leases.lock();
            Some(leases.event_number) != request.known_event_number
                && leases.minimum_sequence <= visible_sequence
        });
        self.node.environment.run_with_timeout(HOLD_TIMEOUT, has_new_event).await;
        let complete_time = self.views.lock().complete_time;
        let view = self.get_view(&request.view).await?;
        let ownership_end = self.log.get_last_confirmation_time() + OWNERSHIP_LEASE;
        let limit = (complete_time + MAX_VIEW_AGE).min(ownership_end);
        let (now, cluster) = (self.node.get_time(), self.node.membership.get_state());
        self.views.lock().record_leases(&request.view.indexes, now);
        let mut leases = self.read_leases.lock();
        let lease_end = (cluster.get_member(request.holder)).and_then(|member| {
            leases.grant_lease((member.id, &member.rpc_address), view.sequence, limit, now)
        });
        Ok(ReadLeaseResponse {
            view,
            epoch: self.epoch,
            duration: (lease_end.unwrap_or_default() - arrival_time).div_f64(CLOCK_DRIFT_FACTOR),
            event_number: leases.event_number,
            renewal_delay: if lease_end.is_some() { leases.build_time - now } else { REFUSAL_DELAY },
        })
    }

    /// Returns when no searcher can use a lease on a view below `sequence`, and none will be granted.
    pub(super) async fn end_read_leases(&self, sequence: SequenceNumber) {
        let start_time = self.node.get_time();
        let holders: Vec<_> = {
            let mut leases = self.read_leases.lock();
            leases.minimum_sequence = leases.minimum_sequence.max(sequence);
            let holders = leases.holders.iter().filter(|(_, holder)| holder.lease_end > start_time);
            holders.map(|(&id, holder)| (id, holder.address.clone(), holder.lease_end)).collect()
        };
        let invalidate_lease = |(id, address, lease_end): (NodeId, Address, MonotonicTime)| async move {
            self.node.metrics.lease_invalidations.inc();
            let request = InvalidateLeaseRequest {
                holder: id,
                shard: self.id,
                minimum_generation: (self.epoch, sequence),
            };
            let client = self.node.membership.get_rpc_client();
            let confirmation = client.call(&address, &request, lease_end - start_time).await;
            if confirmation.is_err() {
                self.wait_for_time(lease_end).await;
            }
            let now = self.node.get_time();
            if let Some(holder) = self.read_leases.lock().holders.get_mut(&id) {
                holder.lease_end = holder.lease_end.min(now);
                if now - start_time > SLOW_NODE_DELAY {
                    holder.penalty_end = now + PENALTY_DURATION;
                }
            }
        };
        join_all(holders.into_iter().map(invalidate_lease)).await;
    }

    /// Returns when the holders, if any, have been sent the present announcements.
    pub(super) async fn wait_for_renewals(&self) {
        let event_number = self.read_leases.lock().event_number;
        let has_renewed = || {
            let leases = self.read_leases.lock();
            leases.event_number != event_number || !leases.has_holders(self.node.get_time())
        };
        let _ = self.wait_until(has_renewed).await;
    }

    /// [`Self::wait_until_visible`] for a commit, which invalidates no lease unless a request waits for it.
    pub(super) async fn wait_for_scheduled_advance(&self, sequence: SequenceNumber) -> Result<()> {
        let has_holders = self.read_leases.lock().has_holders(self.node.get_time());
        if has_holders && self.is_serving() && !self.commits.has_pinned_uploads() {
            self.wait_until(|| self.views.lock().sequence >= sequence).await?;
        }
        self.wait_until_visible(sequence).await
    }
}
