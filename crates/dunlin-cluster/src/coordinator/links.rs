//! Decides which members are cut off, from the indexers that members report as unreachable.
//!
//! Every node calls every owner, so one end of a failed link must give up its work and its clients. It is the end with
//! more failed links, or else the reporter, since the witnesses reach the other end.
//!
//! Invariants: a link counts only while both ends heartbeat, or its silent indexer has no successor. At most half of a
//! tier is cut off. The verdict is part of the published state, so it outlives an election.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{MonotonicTime, NodeId};

use crate::{Member, Role};

/// A link has failed once it has been reported for this long. The witnesses' probes take less.
const CONFIRMATION_DURATION: Duration = Duration::from_secs(4);
/// A member returns once its links have worked for this long. Each relapse doubles it.
const FIRST_RETURN_DELAY: Duration = Duration::from_secs(10);
const MAX_DOUBLING_COUNT: u32 = 5;
/// Relapses are forgotten after this long without a failed link.
const RELAPSE_RETENTION: Duration = Duration::from_secs(600);

/// The reporter, and the indexer to which it cannot connect.
pub(super) type ReportedLink = (NodeId, NodeId);

struct FailureRecord {
    /// When the member last had a failed link to a member that was not cut off.
    failure_time: MonotonicTime,
    relapse_count: u32,
}

#[derive(Default)]
pub(super) struct LinkJudge {
    /// Since when each link has been reported in every sample.
    report_times: BTreeMap<ReportedLink, MonotonicTime>,
    /// Of the members that are or were cut off.
    records: BTreeMap<NodeId, FailureRecord>,
    /// The indexers with a failed link of which neither end can be cut off.
    unreachable_owners: BTreeSet<NodeId>,
}

impl LinkJudge {
    pub fn is_owner_unreachable(&self, id: NodeId) -> bool {
        self.unreachable_owners.contains(&id)
    }

    /// Called once a second. Returns whether it changed any of `members`. The witnesses also probe `silent_indexers`.
    pub fn update_members(
        &mut self,
        members: &mut BTreeMap<NodeId, Arc<Member>>,
        reported_links: impl Iterator<Item = ReportedLink>,
        silent_indexers: &[NodeId],
        now: MonotonicTime,
    ) -> bool {
        let links =
            reported_links.filter(|link| members.contains_key(&link.0) && members.contains_key(&link.1));
        self.report_times =
            links.map(|link| (link, self.report_times.get(&link).copied().unwrap_or(now))).collect();
        let cut_off_ids = self.choose_cut_off_members(members, silent_indexers, now);
        let is_open = |(reporter, _): &&ReportedLink| !cut_off_ids.contains(reporter);
        let mut reported_ids: BTreeSet<_> =
            self.report_times.keys().filter(is_open).map(|link| link.1).collect();
        reported_ids.extend(silent_indexers);
        let mut has_changes = false;
        for member in members.values_mut() {
            let flags = (cut_off_ids.contains(&member.id), reported_ids.contains(&member.id));
            if flags.0 != member.is_cut_off {
                let (id, address) = (member.id, &member.rpc_address);
                tracing::warn!(%id, %address, is_cut_off = flags.0, "a member's links to its peers changed");
            }
            if flags != (member.is_cut_off, member.is_reported_unreachable) {
                let member = Arc::make_mut(member);
                (member.is_cut_off, member.is_reported_unreachable, has_changes) = (flags.0, flags.1, true);
            }
        }
        has_changes
    }

    fn choose_cut_off_members(
        &mut self,
        members: &BTreeMap<NodeId, Arc<Member>>,
        silent_indexers: &[NodeId],
        now: MonotonicTime,
    ) -> BTreeSet<NodeId> {
        self.records
            .retain(|id, record| members.contains_key(id) && now - record.failure_time < RELAPSE_RETENTION);
        let can_work = |member: &Member| member.is_ready() && !member.is_isolated_from_store;
        let mut quotas = BTreeMap::<Role, usize>::new();
        members
            .values()
            .filter(|member| can_work(member))
            .for_each(|member| *quotas.entry(member.role).or_default() += 1);
        quotas.values_mut().for_each(|count| *count /= 2);
        let mut take_quota = |member: &Member| {
            !can_work(member)
                || quotas.get_mut(&member.role).filter(|quota| **quota > 0).map(|quota| *quota -= 1).is_some()
        };

        // An indexer that cannot have shards needs no callers.
        let mut open_links = self.report_times.clone();
        open_links.retain(|link, _| !members[&link.1].is_isolated_from_store);
        let all_links: Vec<_> = open_links.keys().copied().collect();
        let mut chosen_ids = Vec::new();
        // No indexer could take their shards.
        let mut rejected_ids: BTreeSet<_> = silent_indexers.iter().copied().collect();
        loop {
            // By member: the number of its open links, and whether one of them is confirmed.
            let mut ends = BTreeMap::<NodeId, (usize, bool)>::new();
            for (&(reporter, indexer), &time) in &open_links {
                for id in [reporter, indexer] {
                    let end = ends.entry(id).or_default();
                    *end =
                        (end.0 + 1, end.1 || members[&id].is_cut_off || now - time >= CONFIRMATION_DURATION);
                }
            }
            let candidates = ends.iter().filter(|(id, end)| end.1 && !rejected_ids.contains(*id));
            let reporter_ids: BTreeSet<_> = open_links.keys().map(|link| link.0).collect();
            // An earlier verdict wins a tie, so that the blame does not alternate.
            let Some((&id, _)) = candidates.max_by_key(|(id, (link_count, _))| {
                (*link_count, members[*id].is_cut_off, reporter_ids.contains(*id), Reverse(**id))
            }) else {
                break;
            };
            if !take_quota(&members[&id]) {
                rejected_ids.insert(id);
                continue;
            }
            chosen_ids.push(id);
            open_links.retain(|link, _| link.0 != id && link.1 != id);
        }
        let mut cut_off_ids = remove_redundant_verdicts(&chosen_ids, &all_links);
        for &id in &cut_off_ids {
            let record = (self.records.entry(id))
                .and_modify(|record| record.relapse_count += u32::from(!members[&id].is_cut_off))
                .or_insert(FailureRecord { failure_time: now, relapse_count: 0 });
            record.failure_time = now;
        }
        let failed_links = open_links.iter().filter(|(_, time)| now - **time >= CONFIRMATION_DURATION);
        self.unreachable_owners = failed_links.map(|(link, _)| link.1).collect();

        for member in members.values().filter(|member| member.is_cut_off) {
            let record = self
                .records
                .entry(member.id)
                .or_insert(FailureRecord { failure_time: now, relapse_count: 0 });
            let return_delay = FIRST_RETURN_DELAY * (1 << record.relapse_count.min(MAX_DOUBLING_COUNT));
            if now - record.failure_time < return_delay
                && !cut_off_ids.contains(&member.id)
                && take_quota(member)
            {
                cut_off_ids.insert(member.id);
            }
        }
        cut_off_ids
    }
}

/// Returns `chosen_ids` without each member whose `links` all end at members that are cut off too.
fn remove_redundant_verdicts(chosen_ids: &[NodeId], links: &[ReportedLink]) -> BTreeSet<NodeId> {
    let mut peer_ids = BTreeMap::<NodeId, Vec<NodeId>>::new();
    for &(reporter, indexer) in links {
        peer_ids.entry(reporter).or_default().push(indexer);
        peer_ids.entry(indexer).or_default().push(reporter);
    }
    let mut cut_off_ids: BTreeSet<_> = chosen_ids.iter().copied().collect();
    for id in chosen_ids {
        if peer_ids[id].iter().all(|peer_id| peer_id != id && cut_off_ids.contains(peer_id)) {
            cut_off_ids.remove(id);
        }
    }
    cut_off_ids
}
