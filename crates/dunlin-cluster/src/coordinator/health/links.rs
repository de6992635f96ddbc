//! Decides which members are quarantined for failed links, from the indexers that members report as unreachable.
//!
//! Every node calls every owner, so one end of a failed link must give up its work and its clients. It is the end with
//! more failed links, or else the observer, since other observers reach the other end.
//!
//! Invariant: a link counts only while both ends heartbeat, or its silent indexer has no successor.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use dunlin_core::NodeId;

use super::{Decision, MemberObservations, Observations, Outcome};
use crate::coordinator::placement::BUSY_UTILIZATION;
use crate::{QuarantineCause, Role};

/// A link has failed once it has been reported for this long. The other observers' probes take less.
const CONFIRMATION_DURATION: Duration = Duration::from_secs(4);
/// A link counts only while the last heartbeats of both ends are younger than this.
const REPORT_LIFETIME: Duration = Duration::from_millis(1_500);

/// The observer, and the indexer to which it cannot connect.
type ReportedLink = (NodeId, NodeId);

#[derive(Default)]
pub struct LinkFailures {
    /// The indexers that further observers should probe.
    pub reported_indexers: BTreeSet<NodeId>,
    /// The indexers with a failed link of which neither end can be quarantined.
    pub unreachable_owners: BTreeSet<NodeId>,
}

impl Observations {
    /// Whether the heartbeats of most indexers arrive, but late although they have spare CPU, as on saturated links.
    pub(super) fn is_network_congested(&self) -> bool {
        let indexers = self.list_role(Role::Indexer);
        let is_delayed = |row: &&MemberObservations| {
            self.is_late(row)
                && self.measure_heartbeat_age(row) < REPORT_LIFETIME
                && row.cpu_utilization <= BUSY_UTILIZATION
        };
        2 * indexers.clone().filter(is_delayed).count() > indexers.count()
    }

    /// Without a fresh record no shard can move, so a quarantined indexer would only lose its clients.
    fn can_count_links(&self, row: &MemberObservations) -> bool {
        self.is_record_fresh()
            && !row.has_quarantine(QuarantineCause::Zone)
            && self.measure_heartbeat_age(row) < REPORT_LIFETIME
    }

    /// Each failed link that counts, and whether it is confirmed.
    fn list_failed_links(&self) -> BTreeMap<ReportedLink, bool> {
        let is_counted = |id: &NodeId| {
            self.members
                .get(id)
                .is_some_and(|row| self.can_count_links(row) || self.retained_indexers.contains(id))
        };
        let mut links = BTreeMap::new();
        for observer in self
            .members
            .values()
            .filter(|row| row.member.role != Role::Coordinator && self.can_count_links(row))
        {
            for (target, link) in
                observer.links.iter().filter(|(id, link)| link.outcome == Outcome::Failed && is_counted(id))
            {
                links.insert(
                    (observer.member.id, *target),
                    self.get_tick_time() - link.time >= CONFIRMATION_DURATION,
                );
            }
        }
        links
    }

    /// Restarts the confirmation of the failed links that do not count or that congestion may explain, and forgets the
    /// results of old probes.
    pub(super) fn sample_links(&mut self) {
        let (now, failed_links) = (self.get_tick_time(), self.list_failed_links());
        let is_congested = self.is_network_congested();
        for (&observer, row) in &mut self.members {
            row.links.retain(|&target, link| {
                let is_reported = link.outcome == Outcome::Failed && row.member.role != Role::Coordinator;
                if is_reported
                    && failed_links
                        .get(&(observer, target))
                        .is_none_or(|is_confirmed| is_congested && !is_confirmed)
                {
                    link.time = now;
                }
                is_reported || now - link.time < super::MAX_TIMEOUT
            });
        }
    }
}

pub(super) fn decide_failed_links(observations: &Observations, decision: &mut Decision) {
    let (rows, now) = (&observations.members, observations.get_tick_time());
    let was_quarantined = |id: &NodeId| rows[id].has_quarantine(QuarantineCause::Links);
    let compute_budget = |role| (role, decision.compute_budget(observations, role, QuarantineCause::Links));
    let mut budgets = BTreeMap::from([Role::Indexer, Role::Searcher].map(compute_budget));
    let mut take_budget = |row: &MemberObservations| {
        !decision.is_available(row)
            || budgets
                .get_mut(&row.member.role)
                .filter(|budget| **budget > 0)
                .map(|budget| *budget -= 1)
                .is_some()
    };
    let failed_links = observations.list_failed_links();
    // An indexer that cannot have shards needs no callers.
    let mut open_links = failed_links.clone();
    open_links.retain(|link, _| decision.get_health(link.1).get_quarantine_cause().is_none());
    let all_links: Vec<_> = open_links.keys().copied().collect();
    let mut chosen_ids = Vec::new();
    // No indexer could take their shards.
    let mut rejected_ids: BTreeSet<_> = observations.retained_indexers.iter().copied().collect();
    while let Some(id) = find_faulty_end(&open_links, &rejected_ids, was_quarantined) {
        if take_budget(&rows[&id]) {
            chosen_ids.push(id);
            open_links.retain(|link, _| link.0 != id && link.1 != id);
        } else {
            let role_rows = observations.list_role(rows[&id].member.role);
            rejected_ids.extend(role_rows.filter(|row| decision.is_available(row)).map(|row| row.member.id));
        }
    }
    let quarantined_ids = remove_redundant_members(&chosen_ids, &all_links);
    let recovering_rows: Vec<_> = (rows.values())
        .filter(|row| row.has_quarantine(QuarantineCause::Links) && !quarantined_ids.contains(&row.member.id))
        .filter(|row| row.is_in_backoff(now) && take_budget(row))
        .collect();
    quarantined_ids.iter().for_each(|id| decision.quarantine_member(&rows[id], QuarantineCause::Links, now));
    recovering_rows.into_iter().for_each(|row| decision.set_health(row, row.health));
    let is_open = |link: &ReportedLink| {
        decision.get_health(link.0).get_quarantine_cause() != Some(QuarantineCause::Links)
    };
    let reported_indexers = failed_links.into_keys().filter(is_open).map(|link| link.1);
    decision.link_failures = Some(LinkFailures {
        reported_indexers: reported_indexers.chain(observations.retained_indexers.iter().copied()).collect(),
        unreachable_owners: open_links
            .iter()
            .filter(|(_, is_confirmed)| **is_confirmed)
            .map(|(link, _)| link.1)
            .collect(),
    });
}

/// The member with the most `links`, of those that have a confirmed one or were quarantined for their links before.
fn find_faulty_end(
    links: &BTreeMap<ReportedLink, bool>,
    rejected_ids: &BTreeSet<NodeId>,
    was_quarantined: impl Fn(&NodeId) -> bool,
) -> Option<NodeId> {
    // By member: the number of its links, whether one is confirmed, and whether it is an observer.
    let mut ends = BTreeMap::<NodeId, (usize, bool, bool)>::new();
    for (&(observer, indexer), &is_confirmed) in links {
        for id in [observer, indexer] {
            let end = ends.entry(id).or_default();
            *end = (end.0 + 1, end.1 || is_confirmed, end.2 || id == observer);
        }
    }
    let candidates =
        ends.into_iter().filter(|(id, end)| (end.1 || was_quarantined(id)) && !rejected_ids.contains(id));
    // An earlier decision wins a tie, so that the two ends do not alternate.
    let faulty_end = candidates.max_by_key(|&(id, (link_count, _, is_observer))| {
        (link_count, was_quarantined(&id), is_observer, Reverse(id))
    });
    faulty_end.map(|(id, _)| id)
}

/// Returns `chosen_ids` without each member whose `links` all end at members that are quarantined too.
fn remove_redundant_members(chosen_ids: &[NodeId], links: &[ReportedLink]) -> BTreeSet<NodeId> {
    let mut peer_ids = BTreeMap::<NodeId, Vec<NodeId>>::new();
    for &(reporter, indexer) in links {
        peer_ids.entry(reporter).or_default().push(indexer);
        peer_ids.entry(indexer).or_default().push(reporter);
    }
    let mut quarantined_ids: BTreeSet<_> = chosen_ids.iter().copied().collect();
    for id in chosen_ids {
        if peer_ids[id].iter().all(|peer_id| peer_id != id && quarantined_ids.contains(peer_id)) {
            quarantined_ids.remove(id);
        }
    }
    quarantined_ids
}
