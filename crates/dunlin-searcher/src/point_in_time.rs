//! Points in time: snapshots of committed segments that two long-lived searchers hold and renew.
//!
//! The id names the first holders, so any node can route to one. `point_in_time_copies` replaces a holder that
//! drains or is lost, and `holder_lookup` finds the replacement.

use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use dunlin_cluster::{Member, MemberStatus, Role};
use dunlin_core::limits::{MAX_SEARCH_DURATION, VIEW_TIMEOUT};
use dunlin_core::{Error, ErrorKind, HashMap, HashSet, Result, Timestamp, format_error};
use dunlin_protocol::ViewRequirement;
use dunlin_views::{Resolved, SegmentList, Snapshot, SnapshotRequest};

use crate::SearchOptions;
use crate::leaf::is_segment_failure;
use crate::messages::{
    ChangePointInTimeRequest, CopyStatus, OpenPointInTimeRequest, OpenPointInTimeResponse,
    StorePointInTimeRequest,
};
use crate::node::SearcherNode;
use crate::pinned::{EndCause, HeldPointInTime, PinnedSnapshot, PointInTimeId};
use crate::routing::{compute_routing_key, compute_tenant};
use crate::scroll_state::ScrollState;
use crate::topology::Topology;
use crate::units::mix_hashes;

pub const MAX_KEEP_ALIVE: Duration = Duration::from_secs(86_400);
/// Per holder.
const MAX_POINT_IN_TIME_COUNT: usize = 2_000;
/// Per holder, over all its points in time: about 200 MB if they share no entry.
const MAX_PINNED_SEGMENT_COUNT: usize = 1_000_000;
/// Past those limits, a holder accepts as much again from tenants that stay within these.
const MAX_RESERVED_COUNT_PER_TENANT: usize = 10;
const MAX_RESERVED_SEGMENTS_PER_TENANT: usize = MAX_PINNED_SEGMENT_COUNT / 10;
/// Searchers that joined within this time of one another count as equally old.
const GENERATION_GAP: Duration = Duration::from_secs(20);
/// The interval at which a running request extends the copies on the other holders.
const EXTENSION_INTERVAL: Duration = Duration::from_millis(500);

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

/// Fails if a holder of `held` has no capacity for `snapshot`. A tenant's request-scoped snapshots are counted apart
/// from its scrolls, so that those cannot block its streamed searches.
fn check_capacity(held: &HashMap<u64, HeldPointInTime>, snapshot: &PinnedSnapshot) -> Result<()> {
    let snapshots = held.values().map(|held| &*held.pinned).chain([snapshot]);
    let add_usage = |(count, segment_count), pinned: &PinnedSnapshot| {
        (count + 1, segment_count + pinned.count_segments())
    };
    let (count, segment_count) = snapshots.clone().fold((0, 0), add_usage);
    let (tenant_count, tenant_segment_count) = snapshots
        .filter(|other| {
            other.tenant == snapshot.tenant && other.is_request_scoped == snapshot.is_request_scoped
        })
        .fold((0, 0), add_usage);
    let may_use_reserve = tenant_count <= MAX_RESERVED_COUNT_PER_TENANT
        && tenant_segment_count <= MAX_RESERVED_SEGMENTS_PER_TENANT;
    let factor = if may_use_reserve { 2 } else { 1 };
    let (max_count, max_segment_count) =
        (MAX_POINT_IN_TIME_COUNT * factor, MAX_PINNED_SEGMENT_COUNT * factor);
    if count > max_count || segment_count > max_segment_count {
        return Err(format_error!(
            Overloaded,
            "the searcher would hold {count} points in time with {segment_count} segments (the limits are \
             {max_count} and {max_segment_count}); close some"
        ));
    }
    Ok(())
}

/// Renews the leases of `pinned`, and closes it once one of its indexes or objects is deleted.
async fn maintain_snapshot(node: Weak<SearcherNode>, number: u64, pinned: Arc<PinnedSnapshot>, is_new: bool) {
    let Some((environment, views)) =
        node.upgrade().map(|node| (node.environment.clone(), node.views.clone()))
    else {
        return;
    };
    // The last renewal of a copy from another holder may be of any age.
    let mut delay = if is_new { views.get_renewal_delay(&[]) } else { Duration::ZERO };
    loop {
        environment.sleep(delay).await;
        let errors = views.send_lease_renewals(&pinned.snapshot).await;
        delay = views.get_renewal_delay(&errors);
        let Some(node) = node.upgrade() else { return };
        if errors.iter().any(|error| error.kind == ErrorKind::SegmentUnavailable) {
            return node.close_all_copies(number);
        }
        // After a failure, the next round repeats the check.
        drop(node.check_pinned_indexes(number, &pinned, &SearchOptions::default()).await);
    }
}

/// A running request on a point in time. The keep-alive restarts when the request ends, fails or is cancelled.
pub(crate) struct PointInTimeGuard<'a> {
    node: &'a SearcherNode,
    number: u64,
    keep_alive: Option<Duration>,
}

impl PointInTimeGuard<'_> {
    /// Keeps the other holders' copies from expiring while it is polled, since they do not count this request.
    pub(crate) async fn extend_copies_periodically(&self) -> Infallible {
        let keep_alive = self.keep_alive.unwrap_or_default().max(EXTENSION_INTERVAL * 2);
        loop {
            self.node.environment.sleep(EXTENSION_INTERVAL).await;
            self.node.extend_all_copies(self.number, keep_alive);
        }
    }
}

impl Drop for PointInTimeGuard<'_> {
    fn drop(&mut self) {
        if let Some(keep_alive) = self.keep_alive {
            self.node.extend_all_copies(self.number, keep_alive);
        }
        if let Some(held) = self.node.points_in_time.lock().get_mut(&self.number) {
            held.request_count = held.request_count.saturating_sub(1);
        }
    }
}

impl SearcherNode {
    /// The inner error is that of `check_capacity`.
    pub(crate) async fn open_point_in_time(
        self: &Arc<Self>,
        request: &OpenPointInTimeRequest,
    ) -> Result<Result<Resolved<OpenPointInTimeResponse>>> {
        let OpenPointInTimeRequest {
            number,
            indexes,
            filter,
            session,
            keep_alive,
            tenant,
            is_request_scoped,
        } = request;
        let (number, keep_alive) = (*number, *keep_alive);
        let tenant_key = compute_tenant(tenant.as_deref(), compute_routing_key(indexes));
        let _ticket = self.scheduler.admit_search(tenant_key, dunlin_scheduler::SearchPriority::FirstHits)?;
        let mut pinned = PinnedSnapshot {
            indexes: indexes.clone(),
            snapshot: Default::default(),
            filter: filter.clone(),
            tenant: tenant.clone(),
            is_request_scoped: *is_request_scoped,
        };
        if let Err(error) = check_capacity(&self.points_in_time.lock(), &pinned) {
            return Ok(Err(error));
        }
        let snapshot_request = SnapshotRequest {
            indexes,
            start_time: Timestamp::MIN,
            session,
            requirement: ViewRequirement::Committed,
            timeout: VIEW_TIMEOUT,
            may_use_lease: false,
        };
        let snapshot = match self.views.acquire_snapshot(snapshot_request).await {
            Resolved::Current(snapshot) => snapshot,
            Resolved::Stale(indexes) => return Ok(Ok(Resolved::Stale(indexes))),
        };
        if let Some((shard, error)) =
            snapshot.parts.iter().find_map(|part| Some((part.shard, part.failure.as_ref()?)))
        {
            let kind = if error.kind.is_transient() { ErrorKind::Unavailable } else { error.kind };
            return Err(Error::new(kind, format!("cannot open a point in time on shard {shard}: {error}")));
        }
        // A hedged request opens another snapshot, which must not share this one's number.
        let number = mix_hashes(number, self.environment.generate_random_u64());
        let (shard_count, mut session) = (snapshot.parts.len() as u32, session.clone());
        session.merge_token(&snapshot.sequences);
        pinned.snapshot = snapshot;
        let request = StorePointInTimeRequest {
            number,
            snapshot: Arc::new(pinned),
            sender: self.local_member.id,
            other_holders: Vec::new(),
            keep_alive,
            scroll_state: ScrollState::default(),
            is_new: true,
            accepts_draining_receiver: true,
        };
        if let Err(error) = self.store_point_in_time(&request) {
            return Ok(Err(error));
        }
        let mut holders = self.send_copies(number, 1, true).await;
        holders.insert(0, self.local_member.id);
        let id = PointInTimeId { number, holders };
        Ok(Ok(Resolved::Current(OpenPointInTimeResponse { id, shard_count, session })))
    }

    pub(crate) fn get_pinned_snapshot(&self, number: u64) -> Result<Arc<PinnedSnapshot>> {
        let pinned = self.points_in_time.lock().get(&number).map(|held| held.pinned.clone());
        pinned.ok_or_else(|| create_missing_error(number))
    }

    /// Returns the snapshot, and extends its life on all holders until `keep_alive` after the guard is dropped.
    pub(crate) fn use_point_in_time(
        &self,
        number: u64,
        keep_alive: Option<Duration>,
    ) -> Result<(Arc<PinnedSnapshot>, PointInTimeGuard<'_>)> {
        let pinned = self.points_in_time.lock().get_mut(&number).map(|held| {
            held.request_count += 1;
            held.pinned.clone()
        });
        let pinned = pinned.ok_or_else(|| create_missing_error(number))?;
        if let Some(keep_alive) = keep_alive {
            self.extend_all_copies(number, keep_alive);
        }
        Ok((pinned, PointInTimeGuard { node: self, number, keep_alive }))
    }

    /// Closes the point in time and fails with `NotFound` if one of its indexes was deleted. With
    /// `allow_partial_results`, a failed check returns the snapshot to search instead of the pinned one. That has the
    /// failures, and no segment of an index of which no shard answered.
    pub(crate) async fn check_pinned_indexes(
        &self,
        number: u64,
        pinned: &PinnedSnapshot,
        options: &SearchOptions,
    ) -> Result<Option<Snapshot>> {
        if pinned.is_request_scoped {
            return Ok(None);
        }
        let allows_failures = options.allow_partial_results;
        // A partial search needs the rest of its timeout for the other shards and the segments.
        let time_share = if allows_failures { 0.6 } else { 1.0 };
        let timeout = options.timeout.unwrap_or(Duration::MAX).min(MAX_SEARCH_DURATION);
        let timeout = timeout.mul_f64(time_share).min(VIEW_TIMEOUT);
        let check_shards = async |indexes: &[_], shard_positions, timeout| {
            let (deleted_indexes, parts) =
                self.views.list_deleted_indexes(indexes, shard_positions, timeout).await;
            let Some(index) = deleted_indexes.first() else { return Ok(parts) };
            self.catalog.wait_for_deletions(&deleted_indexes).await?;
            self.close_all_copies(number);
            Err(format_error!(NotFound, "index [{}] of point in time {number:016x} was deleted", index.name))
        };
        let (mut failures, mut unanswered_indexes) = (HashMap::default(), Vec::new());
        for part in check_shards(&pinned.indexes, 0..1, timeout).await? {
            let Some(cause) = part.failure else { continue };
            let error = format_error!(
                Unavailable,
                "cannot confirm that the indexes of point in time {number:016x} exist: {cause}"
            );
            if !allows_failures || !is_segment_failure(&cause) {
                return Err(error);
            }
            failures.insert(part.index, (part.shard, error));
            unanswered_indexes.push(pinned.indexes[part.index as usize].clone());
        }
        if failures.is_empty() {
            return Ok(None);
        }
        let mut omitted_uuids: HashSet<_> = unanswered_indexes.iter().map(|index| index.uuid).collect();
        for part in check_shards(&unanswered_indexes, 1..usize::MAX, timeout / 4).await? {
            if part.failure.is_none() {
                omitted_uuids.remove(&unanswered_indexes[part.index as usize].uuid);
            }
        }
        let mut snapshot = pinned.snapshot.clone();
        for part in &mut snapshot.parts {
            let Some((shard, error)) = failures.get(&part.index) else { continue };
            let is_omitted = omitted_uuids.contains(&pinned.indexes[part.index as usize].uuid);
            if is_omitted {
                part.segments = SegmentList::default();
            }
            if is_omitted || part.shard == *shard {
                part.failure = Some(error.clone());
            }
        }
        Ok(Some(snapshot))
    }

    pub(crate) fn store_point_in_time(self: &Arc<Self>, request: &StorePointInTimeRequest) -> Result<()> {
        let StorePointInTimeRequest {
            number,
            snapshot,
            sender,
            other_holders,
            keep_alive,
            scroll_state,
            is_new,
            ..
        } = request;
        let (number, now) = (*number, self.environment.get_monotonic_time());
        let mut points_in_time = self.points_in_time.lock();
        if self.ended_points_in_time.get(&number) == Some(EndCause::Closed) {
            return Err(create_missing_error(number));
        }
        if !points_in_time.contains_key(&number) {
            check_capacity(&points_in_time, snapshot)?;
        }
        let held = points_in_time.entry(number).or_insert_with(|| {
            let maintenance = maintain_snapshot(Arc::downgrade(self), number, snapshot.clone(), *is_new);
            HeldPointInTime {
                pinned: snapshot.clone(),
                other_holders: Default::default(),
                expiry_time: now,
                request_count: 0,
                scroll_state: ScrollState::default(),
                write_count: 0,
                copied_write_count: 0,
                _renewal: self.environment.spawn_guarded_task(maintenance),
            }
        });
        held.expiry_time = held.expiry_time.max(now + *keep_alive);
        held.scroll_state.merge_state(scroll_state.clone());
        other_holders.iter().for_each(|holder| held.record_holder(*holder, now));
        held.record_holder(*sender, now + *keep_alive);
        held.other_holders.remove(&self.local_member.id);
        Ok(())
    }

    pub(crate) fn find_point_in_time(&self, number: u64) -> CopyStatus {
        match self.points_in_time.lock().contains_key(&number) {
            true => CopyStatus::Held,
            false => self.ended_points_in_time.get(&number).map_or(CopyStatus::Unknown, CopyStatus::Ended),
        }
    }

    pub(crate) fn change_points_in_time(&self, change: &ChangePointInTimeRequest) -> Vec<u64> {
        let now = self.environment.get_monotonic_time();
        let mut points_in_time = self.points_in_time.lock();
        let record_closing = |number: &u64| self.ended_points_in_time.insert(*number, EndCause::Closed);
        match change {
            ChangePointInTimeRequest::Extend { number, keep_alive, sender } => {
                let Some(held) = points_in_time.get_mut(number) else { return Vec::new() };
                held.expiry_time = held.expiry_time.max(now + *keep_alive);
                held.record_holder(*sender, now + *keep_alive);
                vec![*number]
            }
            ChangePointInTimeRequest::Close { number } => {
                // A copy may be on its way to this searcher.
                record_closing(number);
                points_in_time.remove(number).map(|_| *number).into_iter().collect()
            }
            ChangePointInTimeRequest::CloseAll => {
                points_in_time.drain().map(|(number, _)| number).inspect(record_closing).collect()
            }
        }
    }

    pub(crate) fn remove_expired_points_in_time(&self) {
        let now = self.environment.get_monotonic_time();
        let is_expired = |held: &HeldPointInTime| held.request_count == 0 && held.expiry_time <= now;
        for (number, _) in self.points_in_time.lock().extract_if(|_, held| is_expired(held)) {
            self.ended_points_in_time.insert(number, EndCause::Expired);
        }
    }
}
