//! The health model: [`Observations`] holds what is known of every member, and [`decide_health`] derives each member's
//! [`Health`] from it. `journal/health-model.md` has the measurements.
//!
//! Invariants: a fault that most of a role shares is no member's fault. At most one zone has failed, and it has at most
//! half of each role. Each other cause quarantines at most its budget of the members that the earlier causes have left.
//! Quarantines and failure counts are part of the published state, so they outlive an election.

mod clock;
mod heartbeats;
mod links;
mod observations;
mod outliers;
mod probes;
mod silence;
mod store_access;
#[cfg(test)]
mod tests;
mod zones;

use std::collections::BTreeMap;
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId};

pub(super) use self::clock::TICK_INTERVAL;
pub(super) use self::heartbeats::MAX_TIMEOUT;
use self::links::LinkFailures;
pub(super) use self::observations::{MemberObservations, Observations, Outcome};
pub(super) use self::outliers::EjectionCause;
pub(super) use self::probes::Probe;
use crate::{ClusterState, QuarantineCause, Role, Zone};

/// Links and outliers are evaluated at this interval, and everything else in every tick.
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_DOUBLING_COUNT: u8 = 6;
/// A member's failures are forgotten after this long without a quarantine, and a removed member after this long.
const FAILURE_RETENTION: Duration = Duration::from_secs(600);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Health {
    #[default]
    Healthy,
    /// It may have failed, but keeps its work.
    Suspect,
    /// It is a member without work. `until` advances for as long as the cause is observed.
    Quarantined { cause: QuarantineCause, until: MonotonicTime },
    /// It is to be removed.
    Failed,
}

impl Health {
    pub fn get_quarantine_cause(self) -> Option<QuarantineCause> {
        match self {
            Self::Quarantined { cause, .. } => Some(cause),
            _ => None,
        }
    }
}

#[derive(Default)]
pub(super) struct Decision {
    /// Of the members that are not `Healthy`.
    health: BTreeMap<NodeId, Health>,
    pub failed_zone: Option<Zone>,
    /// The suspected indexers whose successors should prepare a takeover.
    pub expected_failures: Vec<NodeId>,
    /// The indexers that have timed out, and are members only because they have no successor.
    retained_indexers: Vec<NodeId>,
    /// `None` between samples.
    link_failures: Option<LinkFailures>,
}

/// `state` gives the relays and the zone that had failed before.
pub(super) fn decide_health(observations: &Observations, state: &ClusterState) -> Decision {
    let mut decision = Decision::default();
    let suspect_zone = zones::decide_zone_failure(observations, state, &mut decision);
    silence::decide_silent_members(observations, state, suspect_zone, &mut decision);
    store_access::decide_indexers(observations, &mut decision);
    store_access::decide_searchers(observations, &mut decision);
    if observations.has_new_sample {
        links::decide_failed_links(observations, &mut decision);
        outliers::decide_ejections(observations, Role::Indexer, &mut decision);
        outliers::decide_ejections(observations, Role::Searcher, &mut decision);
    } else {
        for row in observations.members.values() {
            if row.has_quarantine(QuarantineCause::Links) || row.is_ejected() {
                decision.set_health(row, row.health);
            }
        }
    }
    decision
}

/// The time without its cause after which a quarantine ends. `failure_count` includes that quarantine.
fn compute_backoff(cause: QuarantineCause, failure_count: u8) -> Duration {
    let first_delay = Duration::from_secs(match cause {
        // Probes test the store as well without work as with it.
        QuarantineCause::Store => 0,
        // Test uploads are empty, so only a second failure shows that large ones may still fail.
        QuarantineCause::Uploads if failure_count <= 1 => 0,
        QuarantineCause::Zone | QuarantineCause::Links => 10,
        QuarantineCause::Uploads | QuarantineCause::Slow | QuarantineCause::Recovering => 30,
    });
    first_delay * (1 << failure_count.saturating_sub(1).min(MAX_DOUBLING_COUNT))
}

impl Decision {
    pub fn get_health(&self, id: NodeId) -> Health {
        self.health.get(&id).copied().unwrap_or_default()
    }

    /// Keeps an earlier rule's result if that is more severe.
    fn set_health(&mut self, row: &MemberObservations, health: Health) {
        let get_severity = |health: Health| (health == Health::Failed, health.get_quarantine_cause());
        let entry = self.health.entry(row.member.id).or_insert(health);
        if get_severity(health) >= get_severity(*entry) {
            *entry = health;
        }
    }

    /// Starts or extends a quarantine whose `cause` is observed at `now`.
    fn quarantine_member(&mut self, row: &MemberObservations, cause: QuarantineCause, now: MonotonicTime) {
        let until = now + compute_backoff(cause, row.count_failures_with(cause));
        self.set_health(row, Health::Quarantined { cause, until });
    }

    /// Whether the member is ready, and the rules so far leave it its shards or replicas.
    fn is_available(&self, row: &MemberObservations) -> bool {
        let health = self.get_health(row.member.id);
        row.member.is_ready()
            && health != Health::Failed
            && health.get_quarantine_cause().is_none_or(QuarantineCause::is_ejection)
    }

    /// The disruption budget: how many of the available members of `role` may be quarantined for `cause`.
    fn compute_budget(&self, observations: &Observations, role: Role, cause: QuarantineCause) -> usize {
        let member_count = observations.list_role(role).filter(|row| self.is_available(row)).count();
        // A slow member still does its work.
        let max_count = if cause.is_ejection() { compute_outlier_limit(member_count) } else { usize::MAX };
        max_count.min(member_count / 2)
    }
}

/// If more of `member_count` members than this are affected, they probably share a cause, such as load.
fn compute_outlier_limit(member_count: usize) -> usize {
    (member_count / 10).max(1)
}
