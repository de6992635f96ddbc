//! The views that a search runs on, and the cache that lets owners answer with deltas.
//!
//! Invariants: all indexes of one shard are read at one sequence number. A cached view may hold deleted
//! documents, so it is searched only with the owner's answer, or with a read lease on its sequence number.

mod index_set;
mod key_filters;
mod stale;

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use dunlin_cache::{BoundedCache, create_cache};
use dunlin_cluster::{Membership, RpcServer};
use dunlin_core::limits::{OWNERSHIP_LEASE, VIEW_TIMEOUT};
use dunlin_core::{
    Environment, Epoch, Error, ErrorKind, HashSet, IndexUuid, MonotonicTime, Result, SegmentId,
    SequenceNumber, SessionToken, ShardId, Timestamp, format_error,
};
use dunlin_protocol::{
    IndexMetadata, IndexView, IndexViewRequest, InvalidateLeaseRequest, ReadLeaseRequest, RenewLeaseRequest,
    SegmentEntry, SegmentListUpdate, SegmentLocation, ShardViewRequest, ViewRequirement, ViewVersion,
};
use dunlin_schema::{FieldKinds, FirstValues};
use futures::future::join_all;
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use self::index_set::SetCache;
pub use self::index_set::{IndexSet, SetCheck, SetSelection, merge_set_kinds};
use crate::checks::CheckClass;
use crate::first_loads::FirstLoads;
use crate::leases::{LeaseTable, ReadLease, ViewKey};
use crate::parking::ShardChecker;

const MINUTE: Timestamp = 60_000_000_000;
/// The views of fewer indexes cost less than a second round trip.
const MIN_SHARED_LOAD_INDEX_COUNT: usize = 4;
/// A view reaches back by the first of these that covers its search, so ranges that move share one view.
const VIEW_SPANS: [Timestamp; 3] = [65 * MINUTE, 25 * 60 * MINUTE, 8 * 24 * 60 * MINUTE];
/// The time between a failed request for a read lease and the next.
const LEASE_RETRY_DELAY: Duration = Duration::from_millis(500);

/// A replaced segment stays cached for this long, for searches in progress here and on other nodes.
const REPLACED_RETENTION: Duration = Duration::from_secs(5);
/// Past this, replaced segments are left to eviction.
const MAX_REPLACED_COUNT: usize = 100_000;

/// Descending by the end of the time range.
pub type SegmentList = Arc<[Arc<SegmentEntry>]>;
pub type AnnouncementHandler = Box<dyn Fn(IndexUuid, &Arc<SegmentEntry>) + Send + Sync>;

/// Takes the small new segments that come with views.
pub trait SegmentReceiver: Send + Sync {
    /// Whether this node searches the new segments of `index` on `shard` itself.
    fn is_replica(&self, index: &IndexMetadata, shard: ShardId) -> bool;
    fn accept_segments(&self, segments: &dunlin_protocol::Compressed<Vec<(SegmentId, bytes::Bytes)>>);
}

/// An index whose catalog entry is older than a view says.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct StaleIndex {
    /// An index into the request's indexes.
    pub index: u32,
    /// `None` if the index was deleted.
    pub current_version: Option<u64>,
}

#[derive(Serialize, Deserialize)]
pub enum Resolved<T> {
    Current(T),
    Stale(Vec<StaleIndex>),
}

/// The shard, the index and the position of the view's span in `VIEW_SPANS`. A view stays cached when its start time is
/// outdated, until its owner gives the next one.
type CacheKey = (ShardId, IndexUuid, usize);

#[derive(Clone)]
struct CachedView {
    start_time: Timestamp,
    version: ViewVersion,
    /// A sequence number of the shard at which `segments` were current.
    sequence: SequenceNumber,
    check_time: MonotonicTime,
    metadata_version: u64,
    segments: SegmentList,
    first_values: FirstValues,
    announced: Vec<Arc<SegmentEntry>>,
    memory_size: usize,
    first_values_size: usize,
}

/// The segments of one index on one shard.
#[derive(Clone, Serialize, Deserialize)]
pub struct SnapshotPart {
    /// An index into the search's indexes.
    pub index: u32,
    pub shard: ShardId,
    pub segments: SegmentList,
    /// Of all the index's rows on the shard, also those outside the snapshot's time range.
    pub first_values: FirstValues,
    #[serde(skip)]
    pub announced: Vec<Arc<SegmentEntry>>,
    /// Why the shard gave no view. `segments` is then empty.
    pub failure: Option<Error>,
    /// Set if the view is not confirmed: the time since it was. Only for `ViewRequirement::Available`.
    pub stale_age: Option<Duration>,
    /// Set with `stale_age` if the view is of a cached set, and may lack buffered rows that match the search.
    #[serde(skip)]
    pub may_lack_rows: bool,
    /// The sequence number of a cached view with `stale_age`, which can differ from those of the shard's other parts.
    #[serde(skip)]
    cached_sequence: Option<SequenceNumber>,
    /// If set, the only ones of `segments` that can change the search's result, in the same order.
    #[serde(skip)]
    pub selected: Option<SegmentList>,
}

impl SnapshotPart {
    fn new(index: u32, shard: ShardId, segments: SegmentList, first_values: FirstValues) -> Self {
        Self {
            index,
            shard,
            segments,
            first_values,
            announced: Vec::new(),
            failure: None,
            stale_age: None,
            may_lack_rows: false,
            cached_sequence: None,
            selected: None,
        }
    }

    fn from_failure(index: u32, shard: ShardId, error: &Error) -> Self {
        Self {
            failure: Some(error.clone()),
            ..Self::new(index, shard, SegmentList::default(), FirstValues::default())
        }
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Snapshot {
    pub parts: Vec<SnapshotPart>,
    /// The sequence number of each shard's view.
    pub sequences: SessionToken,
}

impl Snapshot {
    /// The stored kinds of each of the search's `index_count` indexes, over all its shards.
    pub fn merge_field_kinds(&self, index_count: usize) -> Vec<Arc<FieldKinds>> {
        let mut parts = Vec::from_iter(&self.parts);
        parts.sort_by_key(|part| part.index);
        let mut kinds = vec![FieldKinds::get_empty(); index_count];
        for parts in parts.chunk_by(|left, right| left.index == right.index) {
            if let Some(kinds) = kinds.get_mut(parts[0].index as usize) {
                *kinds = FirstValues::merge_shards(parts.iter().map(|part| (part.shard, &part.first_values)));
            }
        }
        kinds
    }
}

pub struct SnapshotRequest<'a> {
    pub indexes: &'a [Arc<IndexMetadata>],
    pub start_time: Timestamp,
    pub session: &'a SessionToken,
    pub requirement: ViewRequirement,
    pub timeout: Duration,
    /// False after a segment of an earlier view was unavailable, since a leased view would list it again.
    pub may_use_lease: bool,
}

pub struct ViewCache {
    environment: Environment,
    membership: Membership,
    checker: Arc<ShardChecker>,
    views: BoundedCache<CacheKey, CachedView>,
    /// By the version of a table of kinds, the one view whose size includes it.
    charged_views: BoundedCache<u64, CacheKey>,
    leases: LeaseTable,
    sets: SetCache,
    first_loads: FirstLoads,
    leased_view_count: Counter,
    /// Receives the announced segments of each lease renewal.
    pub announcement_handler: OnceLock<AnnouncementHandler>,
    view_lease: Duration,
    /// Segments that deltas have removed, in order of the time at which their bytes are dropped.
    replaced_segments: Mutex<VecDeque<(MonotonicTime, SegmentId)>>,
}

/// A time at or before `start_time` that changes rarely as the clock and `start_time` advance together.
fn quantize_start_time(start_time: Timestamp, now: Timestamp, index: IndexUuid) -> Timestamp {
    let Some(span) = VIEW_SPANS.into_iter().find(|span| now.saturating_sub(*span) <= start_time) else {
        return Timestamp::MIN;
    };
    // The phase keeps all indexes from needing full views at the same moment.
    let (step, earliest) = (span / 4, now.saturating_sub(span));
    let phase = (index.0 >> 1) as Timestamp % step;
    earliest.saturating_sub(earliest.saturating_sub(phase).rem_euclid(step))
}

/// A start time is between one and two spans before `now`.
fn compute_cache_key((shard, index, start_time): ViewKey, now: Timestamp) -> CacheKey {
    (shard, index, VIEW_SPANS.partition_point(|span| now.saturating_sub(2 * span) > start_time))
}

/// UUIDs are random.
fn hash_indexes(uuids: impl Iterator<Item = IndexUuid>) -> u64 {
    uuids.fold(0, |hash, uuid| hash.rotate_left(5).wrapping_add(uuid.0))
}

fn sort_segments(mut segments: Vec<Arc<SegmentEntry>>) -> SegmentList {
    segments.sort_by_key(|entry| Reverse((entry.summary.time_range.end, entry.summary.id)));
    segments.into()
}

fn estimate_entry_bytes(entry: &SegmentEntry) -> usize {
    size_of::<SegmentEntry>() + 32 + entry.deletes.as_ref().map_or(0, |deletes| deletes.rows.len())
}

fn create_index_request(
    (&(_, index, start_time), base): (&ViewKey, &Option<CachedView>),
) -> IndexViewRequest {
    IndexViewRequest {
        index,
        start_time,
        known_version: base.as_ref().map(|base| base.version),
        known_segment_number: None,
    }
}

/// See [`IndexViewRequest::known_segment_number`].
fn find_last_segment_number(view: &CachedView) -> u64 {
    let ids = view.segments.iter().chain(&view.announced).map(|entry| entry.summary.id);
    ids.filter(|id| id.epoch == view.version.epoch).map(|id| id.number).max().unwrap_or(0)
}

/// Renews the read lease on `shard` while its views are in demand. `signal` reports invalidations.
async fn run_lease_renewals(cache: Weak<ViewCache>, shard: ShardId, signal: Arc<Notify>) {
    let mut event_number = None;
    while let Some(cache) = cache.upgrade() {
        let environment = cache.environment.clone();
        let keys = cache.leases.select_renewed_views(shard, environment.get_monotonic_time());
        if keys.is_empty() {
            return;
        }
        let delay;
        (event_number, delay) = cache.request_read_lease(shard, &keys, event_number).await.unzip();
        drop(cache);
        if delay != Some(Duration::ZERO) {
            environment.run_with_timeout(delay.unwrap_or(LEASE_RETRY_DELAY), signal.notified()).await;
        }
    }
}

impl ViewCache {
    pub fn new(
        environment: &Environment,
        membership: &Membership,
        cache_bytes: u64,
        set_cache_bytes: u64,
        min_leased_check_rate: f64,
        view_lease: Duration,
    ) -> Arc<Self> {
        Arc::new(Self {
            checker: ShardChecker::new(environment, membership),
            announcement_handler: OnceLock::new(),
            sets: SetCache::new(set_cache_bytes),
            first_loads: FirstLoads::default(),
            leases: LeaseTable::new(min_leased_check_rate),
            leased_view_count: environment.register_metric(
                "leased_views",
                "Shard views searched under a read lease",
                Counter::default(),
            ),
            environment: environment.clone(),
            membership: membership.clone(),
            views: create_cache(cache_bytes, |view| view.memory_size + view.first_values_size),
            charged_views: create_cache(cache_bytes / 8, |_| 0),
            view_lease,
            replaced_segments: Mutex::default(),
        })
    }

    fn find_view(&self, key: ViewKey, now: Timestamp) -> Option<CachedView> {
        self.views.get(&compute_cache_key(key, now)).filter(|view| view.start_time == key.2)
    }

    /// The view of a longer range or of a set may be old, and its new segments may have come with another view of the index.
    fn find_known_segment_number(&self, (shard, index): (ShardId, IndexUuid), epoch: Epoch) -> u64 {
        let hour_view = self.views.peek(&(shard, index, 0));
        let hour_number =
            hour_view.filter(|view| view.version.epoch == epoch).map(|view| find_last_segment_number(&view));
        hour_number.max(self.sets.segment_numbers.peek(&(shard, index, epoch))).unwrap_or(0)
    }

    pub fn set_segment_receiver(&self, receiver: Box<dyn SegmentReceiver>) {
        self.checker.batcher.segment_receiver.get_or_init(|| receiver);
    }

    pub fn register_handler(self: &Arc<Self>, server: &RpcServer) {
        let cache = Arc::downgrade(self);
        server.register_handler(move |InvalidateLeaseRequest { holder, shard, minimum_generation }| {
            let cache = cache.upgrade().filter(|cache| cache.membership.get_node_id() == holder);
            let cache =
                cache.ok_or_else(|| format_error!(Unavailable, "searcher {holder} is not at this address"));
            std::future::ready(cache.map(|cache| cache.leases.invalidate_leases(shard, minimum_generation)))
        });
    }

    /// Checks every shard without a read lease with its owner, waiting through a failover.
    pub async fn acquire_snapshot(self: &Arc<Self>, request: SnapshotRequest<'_>) -> Resolved<Snapshot> {
        let mut shards = BTreeMap::<ShardId, Vec<u32>>::new();
        for (index, metadata) in (0..).zip(request.indexes) {
            metadata.shards.iter().for_each(|shard| shards.entry(*shard).or_default().push(index));
        }
        // The checks of one owner's shards share a request.
        let cluster = self.membership.get_state();
        let get_owner = |shard: &ShardId| cluster.shard_owners.get(usize::from(shard.0));
        let owner_count = match shards.len() {
            1 => 1,
            _ => shards.keys().map(get_owner).collect::<HashSet<_>>().len(),
        };
        let request_share = owner_count as f64 / shards.len() as f64;
        let checks = shards
            .iter()
            .map(|(shard, indexes)| self.acquire_shard(*shard, indexes, &request, request_share));
        let (mut snapshot, mut stale_indexes) = (Snapshot::default(), Vec::new());
        for outcome in join_all(checks).await {
            match outcome {
                Resolved::Current((sequence, parts)) => {
                    stale::record_sequences(&mut snapshot.sequences, request.indexes, sequence, &parts);
                    snapshot.parts.extend(parts);
                }
                Resolved::Stale(indexes) => stale_indexes.extend(indexes),
            }
        }
        if stale_indexes.is_empty() { Resolved::Current(snapshot) } else { Resolved::Stale(stale_indexes) }
    }

    /// Any other check may wait long for its owner, and a second wait would double that.
    fn can_share_load(&self, shard: ShardId, requirement: ViewRequirement) -> bool {
        requirement == ViewRequirement::Recent && self.checker.get_outage_duration(shard).is_zero()
    }

    async fn acquire_shard(
        self: &Arc<Self>,
        shard: ShardId,
        indexes: &[u32],
        request: &SnapshotRequest<'_>,
        request_share: f64,
    ) -> Resolved<(SequenceNumber, Vec<SnapshotPart>)> {
        let environment = &self.environment;
        let (mut now, mut wall_time) = (environment.get_monotonic_time(), environment.get_wall_time());
        let create_key = |index: &u32| {
            let uuid = request.indexes[*index as usize].uuid;
            (shard, uuid, quantize_start_time(request.start_time, wall_time, uuid))
        };
        let keys: Vec<ViewKey> = indexes.iter().map(create_key).collect();
        let key_time = wall_time;
        let list_bases = || Vec::from_iter(keys.iter().map(|key| self.find_view(*key, key_time)));
        let (mut bases, mut timeout, mut _load) = (list_bases(), request.timeout, None);
        if bases.iter().filter(|base| base.is_none()).count() >= MIN_SHARED_LOAD_INDEX_COUNT
            && self.can_share_load(shard, request.requirement)
        {
            let key = (shard, hash_indexes(keys.iter().map(|key| key.1)));
            _load = Box::pin(self.first_loads.begin_load(environment, key, timeout)).await;
            if _load.is_none() {
                let arrival_time = std::mem::replace(&mut now, environment.get_monotonic_time());
                wall_time = environment.get_wall_time();
                (bases, timeout) =
                    (list_bases(), timeout.min(VIEW_TIMEOUT).saturating_sub(now - arrival_time));
            }
        }
        let cached_sequence = bases.iter().flatten().map(|base| base.sequence).max().unwrap_or_default();
        let session_sequence = request.session.get_sequence(shard);
        if request.requirement.accepts_recent_view() && request.may_use_lease {
            if let Some(signal) = self.leases.record_search(shard, &keys, request_share, now) {
                environment.spawn_task(run_lease_renewals(Arc::downgrade(self), shard, signal));
            }
            let generation = self.leases.get_valid_generation(shard, now, wall_time);
            let clock_stop_time = environment.get_clock_stop_time();
            let create_leased_part = |(&index, base): (&u32, &Option<CachedView>)| {
                let base = base.as_ref()?;
                // Merges change no sequence number, so an older view may list deleted objects.
                let is_current = Some((base.version.epoch, base.sequence)) == generation
                    && now - base.check_time < OWNERSHIP_LEASE
                    && base.check_time >= clock_stop_time
                    && base.metadata_version <= request.indexes[index as usize].version;
                is_current.then(|| SnapshotPart {
                    announced: base.announced.clone(),
                    ..SnapshotPart::new(index, shard, base.segments.clone(), base.first_values.clone())
                })
            };
            if cached_sequence >= session_sequence
                && let Some(parts) = indexes.iter().zip(&bases).map(create_leased_part).collect()
            {
                self.leased_view_count.inc();
                return Resolved::Current((cached_sequence, parts));
            }
        }
        let class = match request.requirement {
            ViewRequirement::Committed => CheckClass::MayCommit,
            ViewRequirement::Available => CheckClass::AllowsStale,
            _ => CheckClass::MayRefresh,
        };
        let mut check = ShardViewRequest {
            shard,
            // Raising it to a sequence number that was already visible makes the checks of sessions equal.
            minimum_sequence: session_sequence.max(cached_sequence),
            requirement: request.requirement,
            indexes: keys.iter().zip(&bases).map(create_index_request).collect(),
        };
        if let Some(receiver) = self.checker.batcher.segment_receiver.get() {
            for ((check, base), &index) in check.indexes.iter_mut().zip(&bases).zip(indexes) {
                let is_replica = |_: &_| receiver.is_replica(&request.indexes[index as usize], shard);
                let Some(base) = base.as_ref().filter(is_replica) else { continue };
                let known_number = self.find_known_segment_number((shard, check.index), base.version.epoch);
                check.known_segment_number = Some(known_number.max(find_last_segment_number(base)));
            }
        }
        let result = tokio::select! {
            biased;
            result = self.checker.check_shard(class, &check, timeout) => result,
            error = self.wait_for_cached_fallback(shard, indexes, request), if class == CheckClass::AllowsStale => Err(error),
        };
        let checked = result.and_then(|view| {
            if view.indexes.len() != indexes.len() || view.sequence < check.minimum_sequence {
                return Err(format_error!(Internal, "the view of shard {shard} does not match its request"));
            }
            let (mut parts, mut stale_indexes) = (Vec::with_capacity(indexes.len()), Vec::new());
            for (position, (&index, update)) in indexes.iter().zip(&view.indexes).enumerate() {
                match self.apply_update(
                    keys[position],
                    bases[position].as_ref(),
                    update,
                    view.sequence,
                    now - view.stale_age.unwrap_or_default(),
                )? {
                    None => stale_indexes.push(StaleIndex { index, current_version: None }),
                    Some(_) if update.metadata_version > request.indexes[index as usize].version => {
                        stale_indexes
                            .push(StaleIndex { index, current_version: Some(update.metadata_version) });
                    }
                    Some((segments, first_values)) => parts.push(SnapshotPart {
                        announced: update.announced.clone(),
                        stale_age: view.stale_age,
                        ..SnapshotPart::new(index, shard, segments, first_values)
                    }),
                }
            }
            Ok(match stale_indexes.is_empty() {
                true => Resolved::Current((view.sequence, parts)),
                false => Resolved::Stale(stale_indexes),
            })
        });
        checked.unwrap_or_else(|error| {
            Resolved::Current((
                SequenceNumber(0),
                self.create_fallback_parts(shard, indexes, request, &error),
            ))
        })
    }

    /// Returns the response's `event_number` and `renewal_delay`, or `None` after a failure, which searches
    /// then find with their own checks.
    async fn request_read_lease(
        &self,
        shard: ShardId,
        keys: &[ViewKey],
        known_event_number: Option<u64>,
    ) -> Option<(u64, Duration)> {
        let (environment, membership) = (&self.environment, &self.membership);
        let owner = membership.get_state().get_shard_owner(shard).cloned()?;
        let now = environment.get_wall_time();
        // Searches have moved on from a view whose start time is outdated.
        let is_current = |key: &ViewKey| {
            self.views.peek(&compute_cache_key(*key, now)).is_none_or(|view| view.start_time <= key.2)
        };
        let keys: Vec<_> = keys.iter().copied().filter(is_current).collect();
        let bases: Vec<_> = keys.iter().map(|key| self.find_view(*key, now)).collect();
        let view = ShardViewRequest {
            shard,
            minimum_sequence: bases.iter().flatten().map(|base| base.sequence).max().unwrap_or_default(),
            requirement: ViewRequirement::Recent,
            indexes: keys.iter().zip(&bases).map(create_index_request).collect(),
        };
        let request = ReadLeaseRequest { holder: membership.get_node_id(), view, known_event_number };
        self.checker.batcher.owner_request_count.inc();
        let (send_time, send_wall_time) = (environment.get_monotonic_time(), environment.get_wall_time());
        let response = tokio::select! {
            biased;
            response = membership.get_rpc_client().call(&owner.rpc_address, &request, VIEW_TIMEOUT) => response.ok()?,
            () = membership.wait_for_owner_change(shard, owner.id) => return None,
        };
        for ((key, base), update) in keys.iter().zip(&bases).zip(&response.view.indexes) {
            self.apply_update(*key, base.as_ref(), update, response.view.sequence, send_time).ok()?;
            if let Some(handle_announcement) = self.announcement_handler.get() {
                update.announced.iter().for_each(|entry| handle_announcement(key.1, entry));
            }
        }
        let lease = ReadLease {
            generation: (response.epoch, response.view.sequence),
            end_time: send_time + response.duration.min(VIEW_TIMEOUT),
            end_wall_time: send_wall_time.saturating_add(response.duration.as_nanos() as Timestamp),
        };
        self.leases.insert_lease(shard, lease);
        Some((response.event_number, response.renewal_delay.min(VIEW_TIMEOUT)))
    }

    /// Returns the segments and the first values after `update`, or `None` if the index was deleted.
    fn apply_update(
        &self,
        key: ViewKey,
        base: Option<&CachedView>,
        update: &IndexView,
        sequence: SequenceNumber,
        check_time: MonotonicTime,
    ) -> Result<Option<(SegmentList, FirstValues)>> {
        let first_values =
            update.first_values.as_ref().or(base.map(|base| &base.first_values)).cloned().unwrap_or_default();
        // Committed views all have the default version, and a merge changes no sequence number. Nothing identifies
        // such a list, so it is neither cached nor taken for a cached one.
        if let SegmentListUpdate::Full(segments) = &update.segments
            && update.version == ViewVersion::default()
        {
            return Ok(Some((sort_segments(segments.clone()), first_values)));
        }
        let now = self.environment.get_wall_time();
        let cache_key = compute_cache_key(key, now);
        let mut latest = self.views.peek(&cache_key);
        // After a backward step of the clock, a later start time is of no use.
        let is_outdated = latest.take_if(|view| view.start_time != key.2).is_some_and(|view| {
            view.start_time > key.2
                && VIEW_SPANS
                    .get(cache_key.2)
                    .is_some_and(|span| view.start_time <= now.saturating_sub(*span))
        });
        let get_base = || base.ok_or_else(|| format_error!(Internal, "a view refers to an unknown version"));
        let (segments, memory_size) = match (&update.segments, &latest) {
            (SegmentListUpdate::IndexDeleted, _) => return Ok(None),
            (SegmentListUpdate::Unchanged, _) => {
                (get_base()?.segments.clone(), Some(get_base()?.memory_size))
            }
            // Another search of the same batch has applied the update.
            (_, Some(latest)) if latest.version == update.version && latest.sequence == sequence => {
                (latest.segments.clone(), Some(latest.memory_size))
            }
            (SegmentListUpdate::Full(segments), _) => (sort_segments(segments.clone()), None),
            (SegmentListUpdate::Delta { upserted, removed }, _) => {
                (self.apply_delta(&get_base()?.segments, upserted, removed, check_time), None)
            }
        };
        let is_newer = latest.is_none_or(|latest| {
            (latest.sequence, latest.version, latest.check_time) < (sequence, update.version, check_time)
                // A held renewal was sent before later checks, but has newer announcements.
                || (latest.sequence, latest.version) == (sequence, update.version) && latest.announced.len() < update.announced.len()
        });
        if is_newer && !is_outdated {
            let memory_size =
                memory_size.unwrap_or_else(|| segments.iter().map(|entry| estimate_entry_bytes(entry)).sum());
            let segments = segments.clone();
            self.views.insert(
                cache_key,
                CachedView {
                    start_time: key.2,
                    version: update.version,
                    sequence,
                    check_time,
                    metadata_version: update.metadata_version,
                    segments,
                    first_values: first_values.clone(),
                    announced: update.announced.clone(),
                    memory_size,
                    first_values_size: self.charge_first_values(cache_key, &first_values),
                },
            );
        }
        Ok(Some((segments, first_values)))
    }

    fn apply_delta(
        &self,
        base: &SegmentList,
        upserted: &[Arc<SegmentEntry>],
        removed: &[SegmentId],
        check_time: MonotonicTime,
    ) -> SegmentList {
        let mut queue = self.replaced_segments.lock();
        let room = MAX_REPLACED_COUNT.saturating_sub(queue.len());
        queue.extend(removed.iter().take(room).map(|id| (check_time + REPLACED_RETENTION, *id)));
        drop(queue);
        let replaced: HashSet<_> = upserted.iter().map(|entry| &entry.summary.id).chain(removed).collect();
        let kept = base.iter().filter(|entry| !replaced.contains(&entry.summary.id));
        sort_segments(upserted.iter().chain(kept).cloned().collect())
    }

    /// The bytes of `values` that count for the view `key`. Thousands of indexes may share their kinds.
    fn charge_first_values(&self, key: CacheKey, values: &FirstValues) -> usize {
        let kinds = values.get_kinds();
        let other_key = self.charged_views.get(&kinds.get_version()).filter(|other_key| *other_key != key);
        let other_view = other_key.and_then(|other_key| self.views.peek(&other_key));
        if other_view.is_some_and(|view| Arc::ptr_eq(view.first_values.get_kinds(), kinds)) {
            return values.estimate_unshared_bytes();
        }
        self.charged_views.insert(kinds.get_version(), key);
        values.estimate_unshared_bytes() + kinds.estimate_memory_bytes()
    }

    /// Returns the segments that merges have replaced and that searches are unlikely to read again.
    pub fn take_replaced_segments(&self) -> Vec<SegmentId> {
        let (now, mut queue) = (self.environment.get_monotonic_time(), self.replaced_segments.lock());
        std::iter::from_fn(|| queue.pop_front_if(|(time, _)| *time <= now)).map(|(_, id)| id).collect()
    }

    /// Keeps the objects of `snapshot` in the store for as long as the future is polled. A failed renewal
    /// is not reported: if an object is then deleted, reading it fails.
    pub async fn renew_leases(&self, snapshot: &Snapshot) -> std::convert::Infallible {
        let mut errors = Vec::new();
        loop {
            self.environment.sleep(self.get_renewal_delay(&errors)).await;
            errors = self.send_lease_renewals(snapshot).await;
        }
    }

    /// The time from a renewal that ended with `errors` to the next.
    pub fn get_renewal_delay(&self, errors: &[Error]) -> Duration {
        let can_retry = errors.iter().any(|error| error.kind != ErrorKind::SegmentUnavailable);
        self.view_lease / if can_retry { 60 } else { 5 }
    }

    /// Returns the error of each shard that failed. `SegmentUnavailable` means that an object is being deleted.
    pub async fn send_lease_renewals(&self, snapshot: &Snapshot) -> Vec<Error> {
        let mut shards = BTreeMap::<ShardId, Vec<_>>::new();
        for entry in snapshot.parts.iter().flat_map(|part| part.segments.iter()) {
            if let SegmentLocation::Committed { object, .. } = entry.location {
                shards.entry(entry.summary.id.shard).or_default().push(object);
            }
        }
        let deadline = self.environment.get_monotonic_time() + VIEW_TIMEOUT;
        let renewals = shards.into_iter().map(|(shard, mut objects)| async move {
            objects.sort_unstable();
            objects.dedup();
            self.membership.call_shard_owner(shard, &RenewLeaseRequest { shard, objects }, deadline).await
        });
        join_all(renewals).await.into_iter().filter_map(Result::err).collect()
    }

    /// Returns those of `indexes` whose deletion has begun. Every shard of an index logs its deletion before that is
    /// acknowledged, so one answer is enough; those at `shard_positions` in the index's list are asked. If it finds
    /// none, the second value has a part for each of those shards.
    pub async fn list_deleted_indexes(
        self: &Arc<Self>,
        indexes: &[Arc<IndexMetadata>],
        shard_positions: Range<usize>,
        timeout: Duration,
    ) -> (Vec<Arc<IndexMetadata>>, Vec<SnapshotPart>) {
        let create_probe = |index: &Arc<IndexMetadata>| {
            let shards =
                index.shards.iter().copied().take(shard_positions.end).skip(shard_positions.start).collect();
            // With this version, only a deletion makes the entry stale.
            Arc::new(IndexMetadata { version: u64::MAX, shards, ..IndexMetadata::clone(index) })
        };
        let request = SnapshotRequest {
            indexes: &indexes.iter().map(create_probe).collect::<Vec<_>>(),
            start_time: Timestamp::MAX,
            session: &SessionToken::default(),
            requirement: ViewRequirement::Recent,
            timeout,
            may_use_lease: true,
        };
        match self.acquire_snapshot(request).await {
            Resolved::Current(snapshot) => (Vec::new(), snapshot.parts),
            Resolved::Stale(stale) => {
                (stale.iter().map(|entry| indexes[entry.index as usize].clone()).collect(), Vec::new())
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantized_start_time_is_stable_and_never_later() {
        let now = 1_798_761_600_000_000_000;
        let mut distinct = HashSet::default();
        for second in 0..3_600 {
            let now = now + second * MINUTE / 60;
            for minutes in [-5, 5, 15, 60] {
                let quantized = quantize_start_time(now - minutes * MINUTE, now, IndexUuid(7));
                assert!(quantized <= now - minutes * MINUTE);
                distinct.insert(quantized);
            }
        }
        assert!(distinct.len() <= 5, "{distinct:?}");
        for (start_time, now) in
            [(Timestamp::MIN, now), (Timestamp::MAX, now), (0, Timestamp::MIN), (0, Timestamp::MAX)]
        {
            assert!(quantize_start_time(start_time, now, IndexUuid(7)) <= start_time);
        }
    }
}
