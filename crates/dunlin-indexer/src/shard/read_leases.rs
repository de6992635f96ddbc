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
use dunlin_core::{IndexUuid, MonotonicTime, NodeId, Result, SequenceNumber};
use dunlin_protocol::{InvalidateLeaseRequest, ReadLeaseRequest, ReadLeaseResponse};
use futures::future::join_all;

use super::Shard;
use super::announce::REFRESH_NOTICE;

/// Below the 5 s within which a write must be searchable, at any permitted clock drift.
pub(super) const MAX_VIEW_AGE: Duration = Duration::from_secs(4);
/// The longest time that a renewal waits for an announcement or an advance.
const HOLD_TIMEOUT: Duration = Duration::from_secs(1);
/// Leases allow for builds of up to this long, so they outlast the announcement that renews them.
const MAX_BUILD_DURATION: Duration = Duration::from_millis(300);
/// Multiplies the expected duration of the builds at each advance.
const BUILD_DURATION_DECAY: f64 = 0.9;
/// A node is slow if it wakes from a timer this late, or confirms an invalidation this much later than most holders.
const SLOW_NODE_DELAY: Duration = Duration::from_millis(100);
/// How long a node counts as slow, and how long frequent forced advances suspend a shard's leases.
const PENALTY_DURATION: Duration = Duration::from_secs(10);
/// This many forced advances within `FORCED_ADVANCE_WINDOW` cost more in invalidations than leases save.
const MAX_FORCED_ADVANCE_COUNT: usize = 5;
const FORCED_ADVANCE_WINDOW: Duration = Duration::from_secs(2);
/// What one tenant may force within that window while another's index is leased.
const MAX_TENANT_ADVANCE_COUNT: usize = 3;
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
    /// The decaying maximum of the times from `build_time` to the end of the builds.
    build_duration: Duration,
    /// Until this time leases outlast `publish_time`, because this node may not be running then.
    slow_owner_end: MonotonicTime,
    /// Oldest first.
    forced_advance_times: [Option<MonotonicTime>; MAX_FORCED_ADVANCE_COUNT],
    suspension_end: MonotonicTime,
    /// The tenant and the time of each admitted request for an advance within `FORCED_ADVANCE_WINDOW`.
    advance_requests: Vec<(u64, MonotonicTime)>,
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
        self.build_duration = self.build_duration.max(now - self.build_time).min(MAX_BUILD_DURATION);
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

    fn admit_advance_request(&mut self, tenant: u64, now: MonotonicTime) -> bool {
        self.advance_requests.retain(|(_, time)| now - *time < FORCED_ADVANCE_WINDOW);
        let request_count = self.advance_requests.iter().filter(|request| request.0 == tenant).count();
        let is_admitted = request_count < MAX_TENANT_ADVANCE_COUNT;
        self.advance_requests.extend(is_admitted.then_some((tenant, now)));
        is_admitted
    }

    pub(super) fn schedule_advance(&mut self, build_time: MonotonicTime, now: MonotonicTime) {
        self.event_number += 1;
        self.build_time = build_time;
        self.build_duration = self.build_duration.mul_f64(BUILD_DURATION_DECAY);
        self.publish_time = build_time + self.build_duration + REFRESH_NOTICE;
        self.holders.retain(|_, holder| (holder.lease_end + HOLD_TIMEOUT).max(holder.penalty_end) > now);
    }

    /// A delay that most holders share is this node's own, and without leases their searches would add to its load.
    fn penalize_slow_holders(&mut self, mut delays: Vec<(Duration, NodeId)>, now: MonotonicTime) {
        delays.sort_unstable();
        let usual_delay = (delays.len() / 2).checked_sub(1).map_or(Duration::ZERO, |index| delays[index].0);
        for (_, id) in delays.iter().filter(|(delay, _)| *delay > usual_delay + SLOW_NODE_DELAY) {
            self.holders.entry(*id).and_modify(|holder| holder.penalty_end = now + PENALTY_DURATION);
        }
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
            }
            (now - start_time, id)
        };
        let delays = join_all(holders.into_iter().map(invalidate_lease)).await;
        self.read_leases.lock().penalize_slow_holders(delays, self.node.get_time());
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

    /// [`Self::wait_until_visible`] for a request of `tenant`. One that could suspend the leases on another tenant's
    /// index waits for the next advance instead of forcing it.
    pub(super) async fn wait_for_tenant_advance(&self, tenant: u64, sequence: SequenceNumber) -> Result<()> {
        let (now, is_visible) = (self.node.get_time(), || self.views.lock().sequence >= sequence);
        let is_limited = !is_visible() && !self.read_leases.lock().admit_advance_request(tenant, now);
        if is_limited && self.is_other_tenant_leased(tenant, now) {
            self.wait_until(|| is_visible() || !self.is_serving()).await?;
        }
        self.wait_until_visible(sequence).await
    }

    fn is_other_tenant_leased(&self, tenant: u64, now: MonotonicTime) -> bool {
        let (state, views) = (self.state.lock(), self.views.lock());
        views.searched_indexes.iter().any(|uuid| {
            views.lists.get(uuid).is_some_and(|list| list.is_leased(now))
                && state.indexes.get(uuid).is_some_and(|index| index.tenant != tenant)
        })
    }

    /// The tenant that has last written `index`.
    pub(super) fn find_index_tenant(&self, index: Option<IndexUuid>) -> u64 {
        index.and_then(|uuid| Some(self.state.lock().indexes.get(&uuid)?.tenant)).unwrap_or_default()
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

#[cfg(test)]
mod tests {
    use super::*;

    fn create_time(milliseconds: u64) -> MonotonicTime {
        MonotonicTime(Duration::from_millis(milliseconds))
    }

    fn request_lease(leases: &mut ReadLeases, id: u64, now: MonotonicTime) -> Option<MonotonicTime> {
        let limit = now + OWNERSHIP_LEASE;
        leases.grant_lease((NodeId(id), &Address::new("searcher")), SequenceNumber(1), limit, now)
    }

    #[test]
    fn penalizes_only_holders_that_are_slower_than_most() {
        for (delays, expected_count) in [(&[300][..], 1), (&[300, 320, 350, 310], 0), (&[5, 8, 10, 300], 1)] {
            let (mut leases, now) = (ReadLeases::default(), create_time(10_000));
            let ids = 0..delays.len() as u64;
            ids.clone().for_each(|id| _ = request_lease(&mut leases, id, now));
            let delays =
                delays.iter().zip(0..).map(|(&delay, id)| (Duration::from_millis(delay), NodeId(id)));
            leases.penalize_slow_holders(delays.collect(), now);
            assert_eq!(
                ids.filter(|&id| request_lease(&mut leases, id, now).is_none()).count(),
                expected_count
            );
        }
    }

    #[test]
    fn leases_outlast_builds_of_varying_duration() {
        let mut leases = ReadLeases::default();
        for (second, build_milliseconds) in (10..).zip([200, 10, 10, 160, 20, 150, 10, 10, 120]) {
            let (now, build_time) = (create_time(second * 1_000 - 700), create_time(second * 1_000));
            leases.schedule_advance(build_time, now);
            let lease_end = request_lease(&mut leases, 1, now).unwrap();
            let announcement_time = build_time + Duration::from_millis(build_milliseconds);
            // The holder subtracts about this much for clock drift.
            assert!(second == 10 || lease_end - Duration::from_millis(120) > announcement_time, "{second}");
            leases.record_announcement(announcement_time);
        }
    }
}
