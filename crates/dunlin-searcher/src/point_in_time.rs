//! Points in time: snapshots of committed segments that two long-lived searchers hold and renew.
//!
//! The id names both holders, so any node can route to one. A draining holder passes its copy to the
//! oldest other searchers, where clients then look for it. If both are lost, searches fail with `NotFound`.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{Member, MemberStatus, Role};
use dunlin_core::limits::VIEW_TIMEOUT;
use dunlin_core::{Error, Result, Timestamp, format_error};
use dunlin_protocol::ViewRequirement;
use dunlin_views::{Resolved, SnapshotRequest};

use crate::messages::{ChangePointInTimeRequest, OpenPointInTimeRequest, OpenPointInTimeResponse};
use crate::node::SearcherNode;
use crate::pinned::{HeldPointInTime, PinnedSnapshot, PointInTimeId};
use crate::scroll_state::ScrollState;
use crate::topology::Topology;
use crate::units::mix_hashes;

pub const MAX_KEEP_ALIVE: Duration = Duration::from_secs(86_400);
/// Per holder.
const MAX_POINT_IN_TIME_COUNT: usize = 2_000;
/// Per holder, over all its points in time: about 200 MB if they share no entry.
const MAX_PINNED_SEGMENT_COUNT: usize = 1_000_000;
/// Searchers that joined within this time of one another count as equally old.
const GENERATION_GAP: Duration = Duration::from_secs(20);

pub(crate) fn create_missing_error(number: u64) -> Error {
    format_error!(
        NotFound,
        "point in time {number:016x} has expired, was closed or was lost with its searchers"
    )
}

pub(crate) fn validate_keep_alive(keep_alive: Duration) -> Result<()> {
    if keep_alive > MAX_KEEP_ALIVE {
        return Err(format_error!(
            InvalidArgument,
            "keep_alive of {keep_alive:?} exceeds the limit of {MAX_KEEP_ALIVE:?}"
        ));
    }
    Ok(())
}

/// The searchers in the order in which they should hold point in time `number`. Scale-in stops the newest
/// searchers first, so the oldest come first, and draining ones last.
pub(crate) fn rank_holders(topology: &Topology, number: u64) -> Vec<&Arc<Member>> {
    let mut members: Vec<_> = topology
        .state
        .list_members(Role::Searcher)
        .filter(|member| member.status != MemberStatus::Joining)
        .collect();
    let oldest_time = members.iter().map(|member| member.join_time).min().unwrap_or(0);
    let get_generation =
        |member: &Member| member.join_time.abs_diff(oldest_time) / GENERATION_GAP.as_nanos() as u64;
    members.sort_by_cached_key(|member| {
        (!member.is_ready(), get_generation(member), mix_hashes(number, member.id.0))
    });
    members
}

impl SearcherNode {
    pub(crate) async fn open_point_in_time(
        &self,
        request: &OpenPointInTimeRequest,
    ) -> Result<Resolved<OpenPointInTimeResponse>> {
        let OpenPointInTimeRequest { number, indexes, filter, session, keep_alive } = request;
        let (number, keep_alive) = (*number, *keep_alive);
        let _ticket = self.scheduler.admit_search(number)?;
        let snapshot_request = SnapshotRequest {
            indexes,
            start_time: Timestamp::MIN,
            session,
            requirement: ViewRequirement::Committed,
            timeout: VIEW_TIMEOUT,
            may_use_lease: false,
            allows_unconfirmed_views: false,
        };
        let snapshot = match self.views.acquire_snapshot(snapshot_request).await {
            Resolved::Current(snapshot) => snapshot,
            Resolved::Stale(indexes) => return Ok(Resolved::Stale(indexes)),
        };
        if let Some((shard, error)) =
            snapshot.parts.iter().find_map(|part| Some((part.shard, part.failure.as_ref()?)))
        {
            return Err(format_error!(Unavailable, "cannot open a point in time on shard {shard}: {error}"));
        }
        // A hedged request opens another snapshot, which must not share this one's number.
        let number = mix_hashes(number, self.environment.generate_random_u64());
        let topology = self.peers.topology.get_topology();
        let is_usable =
            |member: &&Arc<Member>| !self.peers.is_local(member) && !self.peers.is_suspect(member.id);
        let replica = rank_holders(&topology, number).into_iter().find(is_usable);
        let holders: Vec<_> =
            [&self.local_member].into_iter().chain(replica).map(|member| member.id).collect();
        let (shard_count, mut session) = (snapshot.parts.len() as u32, session.clone());
        session.merge_token(&snapshot.sequences);
        let pinned = PinnedSnapshot { indexes: indexes.clone(), snapshot, filter: filter.clone() };
        let change = ChangePointInTimeRequest::Store {
            number,
            snapshot: Arc::new(pinned),
            holders: holders.clone(),
            keep_alive,
            scroll_state: ScrollState::default(),
        };
        self.change_points_in_time(&change)?;
        if let Some(replica) = replica {
            self.peers.call_unless_unresponsive(replica, &change).await;
        }
        Ok(Resolved::Current(OpenPointInTimeResponse {
            id: PointInTimeId { number, holders },
            shard_count,
            session,
        }))
    }

    /// Returns the snapshot, and extends its life on both holders.
    pub(crate) fn use_point_in_time(
        &self,
        number: u64,
        keep_alive: Option<Duration>,
    ) -> Result<Arc<PinnedSnapshot>> {
        let held =
            self.points_in_time.lock().get(&number).map(|held| (held.pinned.clone(), held.holders.clone()));
        let (pinned, holders) = held.ok_or_else(|| create_missing_error(number))?;
        if let Some(keep_alive) = keep_alive {
            self.change_points_in_time(&ChangePointInTimeRequest::Extend { number, keep_alive })?;
            let state = self.peers.membership.get_state();
            for holder in holders
                .iter()
                .filter_map(|node| state.get_member(*node))
                .filter(|member| !self.peers.is_local(member))
            {
                let (peers, holder) = (self.peers.clone(), holder.clone());
                self.environment.spawn_task(async move {
                    peers
                        .call_unless_unresponsive(
                            &holder,
                            &ChangePointInTimeRequest::Extend { number, keep_alive },
                        )
                        .await;
                });
            }
        }
        Ok(pinned)
    }

    pub(crate) fn change_points_in_time(&self, change: &ChangePointInTimeRequest) -> Result<Vec<u64>> {
        let now = self.environment.get_monotonic_time();
        let mut held = self.points_in_time.lock();
        Ok(match change {
            ChangePointInTimeRequest::Store { number, snapshot, holders, keep_alive, scroll_state } => {
                let mut scroll_state = scroll_state.clone();
                if let Some(previous) = held.remove(number) {
                    scroll_state.merge_state(previous.scroll_state);
                }
                let segment_count: usize = held.values().map(|held| held.pinned.count_segments()).sum();
                if held.len() >= MAX_POINT_IN_TIME_COUNT
                    || segment_count + snapshot.count_segments() > MAX_PINNED_SEGMENT_COUNT
                {
                    return Err(format_error!(
                        Overloaded,
                        "the searcher holds {} points in time with {segment_count} segments (the limits are \
                         {MAX_POINT_IN_TIME_COUNT} and {MAX_PINNED_SEGMENT_COUNT}); close some",
                        held.len()
                    ));
                }
                let (views, pinned) = (self.views.clone(), snapshot.clone());
                let renewal = async move { match views.renew_leases(&pinned.snapshot).await {} };
                let _renewal = self.environment.spawn_guarded_task(renewal);
                held.insert(
                    *number,
                    HeldPointInTime {
                        pinned: snapshot.clone(),
                        holders: holders.clone(),
                        expiry_time: now + *keep_alive,
                        scroll_state,
                        _renewal,
                    },
                );
                vec![*number]
            }
            ChangePointInTimeRequest::Extend { number, keep_alive } => {
                let extend =
                    |held: &mut HeldPointInTime| held.expiry_time = held.expiry_time.max(now + *keep_alive);
                held.get_mut(number).map(extend).map(|()| *number).into_iter().collect()
            }
            ChangePointInTimeRequest::Close { number } => {
                held.remove(number).map(|_| *number).into_iter().collect()
            }
            ChangePointInTimeRequest::CloseAll => held.drain().map(|(number, _)| number).collect(),
        })
    }

    /// Gives each point in time two holders other than this node, which keeps its own copy.
    pub(crate) async fn hand_over_points_in_time(&self) {
        let (now, topology) = (self.environment.get_monotonic_time(), self.peers.topology.get_topology());
        let create_change = |(&number, held): (&u64, &HeldPointInTime)| {
            let mut members = rank_holders(&topology, number);
            members.retain(|member| !self.peers.is_local(member) && !self.peers.is_suspect(member.id));
            members.sort_by_key(|member| (!member.is_ready(), !held.holders.contains(&member.id)));
            members.truncate(2);
            let (snapshot, holders) = (held.pinned.clone(), members.iter().map(|member| member.id).collect());
            (
                members,
                ChangePointInTimeRequest::Store {
                    number,
                    snapshot,
                    holders,
                    keep_alive: held.expiry_time - now,
                    scroll_state: held.scroll_state.clone(),
                },
            )
        };
        let changes: Vec<_> = self.points_in_time.lock().iter().map(create_change).collect();
        for (members, change) in &changes {
            for member in members {
                self.peers.call_unless_unresponsive(member, change).await;
            }
        }
    }

    pub(crate) fn remove_expired_points_in_time(&self) {
        let now = self.environment.get_monotonic_time();
        self.points_in_time.lock().retain(|_, held| held.expiry_time > now);
    }
}
