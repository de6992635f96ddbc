//! The leader's side of a change of leader by reach: the workers that it has lost, and the delay of their removal.
//!
//! Invariant: a leader that hears from a minority of its indexers removes nobody for silence until each standby has
//! failed to connect to the silent ones, or has had `HANDOVER_TIMEOUT` to claim the record.

use std::collections::VecDeque;
use std::time::Duration;

use dunlin_core::MonotonicTime;

use crate::leader_record::{MAX_LOST_WORKER_COUNT, Worker};
use crate::{Address, Member, Role};

/// Allows for a renewal, a standby's poll, its probes and two attempts at the swap.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(4);
/// Allows for the probes and the swap of a standby that has lost the leader too, and so needs no renewal.
pub(super) const CLAIM_TIMEOUT: Duration = Duration::from_millis(1_200);
/// Standbys probe a removed worker for this long.
const REMOVAL_RETENTION: Duration = Duration::from_secs(600);

#[derive(Default)]
pub(super) struct ReachMonitor {
    /// The workers that were removed for silence and have not returned, newest first.
    removals: VecDeque<(MonotonicTime, Worker)>,
    /// Set while most indexers are silent, but not all, or half of them and most searchers.
    handover_deadline: Option<MonotonicTime>,
    /// The standbys that may reach those indexers.
    candidates: Vec<Address>,
}

impl ReachMonitor {
    pub fn record_removal(&mut self, member: &Member, now: MonotonicTime) {
        self.removals.push_front((now, (member.role, member.rpc_address.clone())));
        if self.removals.len() > MAX_LOST_WORKER_COUNT {
            let searcher_index = self.removals.iter().rposition(|(_, (role, _))| *role == Role::Searcher);
            self.removals.remove(searcher_index.unwrap_or(MAX_LOST_WORKER_COUNT));
        }
    }

    /// `address` is that of a node that has joined, which may be another process than the removed one.
    pub fn record_arrival(&mut self, address: &Address) {
        self.removals.retain(|(_, worker)| worker.1.as_str() != address.as_str());
    }

    pub fn list_removed_workers(&self, now: MonotonicTime) -> impl Iterator<Item = Worker> {
        let removals = self.removals.iter().filter(move |(time, _)| now - *time < REMOVAL_RETENTION);
        removals.map(|(_, worker)| worker.clone())
    }

    /// Returns `standbys` if the minority is new, and otherwise none. They should probe the silent indexers.
    pub fn start_minority(&mut self, standbys: Vec<Address>, now: MonotonicTime) -> Vec<Address> {
        if self.handover_deadline.is_some() {
            return Vec::new();
        }
        (self.handover_deadline, self.candidates) = (Some(now + HANDOVER_TIMEOUT), standbys.clone());
        standbys
    }

    pub fn end_minority(&mut self) {
        self.handover_deadline = None;
    }

    pub fn remove_candidate(&mut self, standby: &Address) {
        self.candidates.retain(|address| address != standby);
    }

    pub fn is_claim_expected(&self, now: MonotonicTime) -> bool {
        self.is_handover_expected(now + (HANDOVER_TIMEOUT - CLAIM_TIMEOUT))
    }

    pub fn is_handover_expected(&self, now: MonotonicTime) -> bool {
        !self.candidates.is_empty() && self.handover_deadline.is_some_and(|deadline| now < deadline)
    }
}
