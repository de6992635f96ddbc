//! The start of a term.
//!
//! Invariant: a new leader continues from the newest state that it can find, so an election moves nothing.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::MonotonicTime;

use super::Leader;
use crate::coordinator::history::StateHistory;
use crate::messages::{StateStamp, StateUpdate};
use crate::{Address, Member, Role};

/// How long a new leader with no state waits for a member to offer one.
const RECOVERY_TIMEOUT: Duration = Duration::from_millis(1_500);
/// How long a new leader with a state waits for a newer one.
const ADOPTION_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Adoption {
    /// Until then, the leader only collects heartbeats and states.
    deadline: Option<MonotonicTime>,
    /// The newest state that was asked for, and when.
    snapshot_request: (StateStamp, MonotonicTime),
    /// The members of adopted states that the next tick announces this leader to.
    new_members: Vec<Arc<Member>>,
}

impl Adoption {
    pub fn new(term: u64, now: MonotonicTime) -> Self {
        Self { deadline: Some(if term == 1 { now } else { now + RECOVERY_TIMEOUT }), ..Self::default() }
    }

    pub fn is_finished(&self) -> bool {
        self.deadline.is_none()
    }

    /// Returns whether a member whose state has the newer `stamp` should send it.
    pub fn request_snapshot(&mut self, stamp: StateStamp, now: MonotonicTime) -> bool {
        let is_needed = stamp > self.snapshot_request.0 || now > self.snapshot_request.1 + ADOPTION_TIMEOUT;
        let Some(deadline) = self.deadline.as_mut().filter(|_| is_needed) else { return false };
        *deadline = (*deadline).max(now + ADOPTION_TIMEOUT);
        self.snapshot_request = (stamp, now);
        true
    }

    pub fn take_announcement_targets(&mut self) -> Vec<Address> {
        self.new_members.sort_by_key(|member| member.role);
        self.new_members.drain(..).map(|member| member.rpc_address.clone()).collect()
    }
}

impl Leader {
    pub(super) fn adopt_snapshot(&mut self, snapshot: StateUpdate, now: MonotonicTime) {
        if self.adoption.is_finished() || snapshot.stamp <= self.history.get_stamp() {
            return;
        }
        self.history = StateHistory::new(snapshot);
        let old_state = std::mem::replace(&mut self.state, self.history.get_state().clone());
        for member in self.state.members.values() {
            // A member whose relay has forwarded its heartbeat has observations, but may not know this leader.
            self.adoption
                .new_members
                .extend(old_state.get_member(member.id).is_none().then(|| member.clone()));
            self.observations.adopt_member(member, self.state.members.len(), now);
        }
        self.shards.adopt_state(&mut self.state, self.history.get_stamp().term + 1 == self.term);
        if let Some((searcher_count, indexer_count)) = self.state.desired_counts {
            self.searcher_scaler.inherit_count(searcher_count, now);
            self.indexer_scaler.inherit_count(indexer_count, now);
        }
        self.member_changes.set_tier_known(self.state.is_search_tier_complete, now);
        self.adoption.deadline = Some(now + ADOPTION_TIMEOUT);
    }

    /// Returns whether the adoption has ended. It ends early if requests wait for the replacement of an indexer, and no
    /// other indexer has a newer state.
    pub(super) fn finish_adoption(&mut self, now: MonotonicTime) -> bool {
        let (observations, indexers) = (&self.observations, self.observations.list_role(Role::Indexer));
        self.adoption.deadline.take_if(|deadline| {
            *deadline <= now
                || self.adoption.snapshot_request.0 <= self.history.get_stamp()
                    && indexers.clone().any(|row| observations.is_late(row))
                    && indexers.clone().any(|row| row.heartbeats.has_heartbeat)
                    && indexers.clone().all(|row| row.heartbeats.has_heartbeat || observations.is_late(row))
        });
        self.adoption.is_finished()
    }
}
