//! Finds the searchers that hold a point in time.
//!
//! Invariant: a point in time is reported as missing only if no searcher can serve it again. Clients abort on that
//! error, and retry on `Unavailable`.

use std::sync::Arc;

use dunlin_cluster::Member;
use dunlin_core::{NodeId, format_error};
use futures::future::join_all;

use crate::SearchClient;
use crate::messages::{CopyStatus, FindPointInTimeRequest};
use crate::peers::AttemptError;
use crate::pinned::{EndCause, PointInTimeId};
use crate::point_in_time::{create_missing_error, rank_holders};

/// The searchers that are offered a copy of a point in time, and that are asked for it first.
pub(crate) const MAX_SUCCESSOR_COUNT: usize = 64;

pub(crate) enum HolderLookup {
    Found(Vec<Arc<Member>>),
    /// It has expired or was closed.
    Ended,
    /// A member that may hold it does not answer.
    Unanswered,
    /// No member holds it, but a searcher that has left the membership may.
    Absent,
}

impl SearchClient {
    /// The holders that `id` names, and then the other searchers in the order in which they are offered a copy.
    pub(crate) fn list_possible_holders(&self, id: &PointInTimeId) -> Vec<Arc<Member>> {
        let topology = self.peers.topology.get_topology();
        let successors = rank_holders(&topology, id.number).into_iter();
        let successors = successors.filter(|member| !id.holders.contains(&member.id)).cloned();
        self.list_members(&id.holders).into_iter().chain(successors).collect()
    }

    pub(crate) fn list_members(&self, nodes: &[NodeId]) -> Vec<Arc<Member>> {
        let state = self.peers.membership.get_state();
        nodes.iter().filter_map(|node| state.get_member(*node).cloned()).collect()
    }

    pub(crate) async fn find_holders(&self, id: &PointInTimeId) -> HolderLookup {
        let (request, members) =
            (FindPointInTimeRequest { number: id.number }, self.list_possible_holders(id));
        let was_tier_complete = self.departures.is_tier_complete();
        let (mut has_ended, mut has_silent_member) = (false, false);
        // In a large tier, changes of the membership can move a holder out of the first batch.
        for batch in members.chunks(id.holders.len() + MAX_SUCCESSOR_COUNT) {
            let statuses =
                join_all(batch.iter().map(|member| self.peers.call_unless_unresponsive(member, &request)))
                    .await;
            let holders =
                batch.iter().zip(&statuses).filter(|(_, status)| **status == Some(CopyStatus::Held));
            let mut holders: Vec<_> = holders.map(|(member, _)| member.clone()).collect();
            holders.sort_by_key(|holder| self.peers.is_suspect(holder.id));
            if !holders.is_empty() {
                self.located_holders.insert(id.number, holders.iter().map(|member| member.id).collect());
                return HolderLookup::Found(holders);
            }
            if statuses.contains(&Some(CopyStatus::Ended(EndCause::Closed))) {
                return HolderLookup::Ended;
            }
            // A silent holder may have received an extension that the expired copy missed.
            has_silent_member |= statuses.contains(&None);
            has_ended |= statuses.contains(&Some(CopyStatus::Ended(EndCause::Expired)));
            if has_ended {
                break;
            }
        }
        let has_asked_first_holders =
            id.holders.iter().all(|holder| members.iter().any(|member| member.id == *holder));
        // A replacement may have outlived the copies of the members, and then left the membership.
        match (has_silent_member, was_tier_complete && (has_ended || has_asked_first_holders)) {
            (true, _) => HolderLookup::Unanswered,
            (false, true) => HolderLookup::Ended,
            (false, false) => HolderLookup::Absent,
        }
    }

    /// Returns at least one holder of `id`.
    pub(crate) async fn locate_holders(&self, id: &PointInTimeId) -> Result<Vec<Arc<Member>>, AttemptError> {
        let topology_version = self.peers.membership.get_state().topology_version;
        let lookup = self.find_holders(id).await;
        // A holder may have rejoined during the lookup.
        let is_current = topology_version == self.peers.membership.get_state().topology_version;
        match lookup {
            HolderLookup::Found(holders) => Ok(holders),
            HolderLookup::Ended => Err(create_missing_error(id.number).into()),
            HolderLookup::Absent if is_current && self.departures.declare_loss(id.number) => {
                Err(create_missing_error(id.number).into())
            }
            HolderLookup::Absent | HolderLookup::Unanswered => Err(AttemptError::Transport(format_error!(
                Unavailable,
                "a searcher that may hold the point in time does not answer"
            ))),
        }
    }
}
