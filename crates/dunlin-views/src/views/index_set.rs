//! The views of a set of many indexes: one cached entry and one check for each shard. See `journal/wide-searches.md`.
//!
//! Invariants: all indexes of one shard are read at one sequence number. A cached entry may lack buffered rows that an
//! earlier search did not need, so it is searched only after a check with the search's own condition, never under a lease.
//! The exception is in `stale_sets`, and is labelled.

mod stale_sets;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_cache::{BoundedCache, create_cache};
use dunlin_core::{
    Epoch, Error, ErrorKind, HashMap, IndexUuid, MonotonicTime, Result, SegmentId, SequenceNumber,
    SessionToken, ShardId, TimeRange, Timestamp, format_error,
};
use dunlin_protocol::{
    IndexMetadata, IndexView, KeyCondition, KeyTest, SegmentListUpdate, SetViewRequest, SetViewResponse,
    ShardSetRequest, ShardSetView, ShardViewRequest, ViewRequirement,
};
use dunlin_schema::{FieldKinds, FirstValues};
use dunlin_segment::{KeyFilter, Shortcut, prefetch_elements};
use futures::future::{join_all, select_all};
use parking_lot::Mutex;

use self::stale_sets::run_until_fallback;
use super::key_filters::{FilterSlot, KeyFilters};
use super::{
    MINUTE, Resolved, SegmentList, Snapshot, SnapshotPart, StaleIndex, VIEW_SPANS, ViewCache,
    estimate_entry_bytes, hash_indexes, quantize_start_time, sort_segments,
};
use crate::checks::CheckClass;

/// An entry that no search has used for this long is dropped.
const SET_RETENTION: Duration = Duration::from_secs(600);
/// Older segments get no key filter: id directories cover them.
const FILTERED_SPAN: Timestamp = 65 * MINUTE;
/// An owner that answers may need this long for the buffers of a first check.
const CHECK_TIMEOUT: Duration = Duration::from_secs(20);
/// A check that takes longer also probes its owner, at this interval.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// Replaces it for a shard that is known to give no confirmed view.
const OUTAGE_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const RETRY_DELAY: Duration = Duration::from_millis(50);

/// One index on one shard.
#[derive(Default)]
struct SetPart {
    metadata_version: u64,
    segments: SegmentList,
    /// For each of `segments` its time range, and `None` if it gets no key filter.
    slots: Box<[(TimeRange, Option<Arc<FilterSlot>>)]>,
    first_values: FirstValues,
    memory_size: u64,
}

/// The indexes of one set on one shard. All lists are parallel.
#[derive(Clone)]
struct ShardSet {
    start_time: Timestamp,
    epoch: Epoch,
    indexes: Arc<[IndexUuid]>,
    versions: Arc<[u64]>,
    parts: Vec<Arc<SetPart>>,
    memory_size: u64,
}

/// The shard, a hash of its indexes, and the position of the view's span in `VIEW_SPANS`.
type SetKey = (ShardId, u64, usize);

#[derive(Clone)]
struct CachedSet {
    view: Arc<ShardSet>,
    sequence: SequenceNumber,
    /// The view has every row that satisfies it. `None` if it has every row.
    condition: Option<Arc<KeyCondition>>,
    /// When the owner had last confirmed the view.
    check_time: MonotonicTime,
    use_time: MonotonicTime,
}

/// Views and key filters may each take half of the capacity.
pub(super) struct SetCache {
    capacity_bytes: u64,
    sets: Mutex<HashMap<SetKey, CachedSet>>,
    filters: Arc<KeyFilters>,
    /// The highest segment number that a set has listed, for the indexes whose new segments come with their views.
    pub segment_numbers: BoundedCache<(ShardId, IndexUuid, Epoch), u64>,
}

impl SetCache {
    pub(super) fn new(capacity_bytes: u64) -> Self {
        Self {
            capacity_bytes,
            sets: Mutex::default(),
            filters: Arc::default(),
            segment_numbers: create_cache(1 << 20, |_| 0),
        }
    }

    fn find_set(&self, key: SetKey, indexes: &[IndexUuid]) -> Option<(Arc<ShardSet>, SequenceNumber)> {
        let cached = self.sets.lock().get(&key).map(|set| (set.view.clone(), set.sequence));
        cached.filter(|(view, _)| *view.indexes == *indexes)
    }

    fn insert_set(&self, key: SetKey, set: CachedSet) {
        let mut sets = self.sets.lock();
        if let Some(known) = sets
            .get_mut(&key)
            .filter(|known| (known.view.epoch, known.sequence) > (set.view.epoch, set.sequence))
        {
            known.use_time = set.use_time;
            return;
        }
        let new_bytes = set.view.memory_size;
        let mut replaced = Vec::from_iter(sets.insert(key, set));
        if replaced.first().is_none_or(|old| old.view.memory_size < new_bytes) {
            let mut byte_count: u64 = sets.values().map(|set| set.view.memory_size).sum();
            while byte_count > self.capacity_bytes / 2
                && let Some(oldest) = sets.iter().map(|(key, set)| (set.use_time, *key)).min()
                && let Some(set) = sets.remove(&oldest.1)
            {
                byte_count -= set.view.memory_size;
                replaced.push(set);
            }
        }
        drop(sets);
    }
}

struct SetShard {
    key: SetKey,
    start_time: Timestamp,
    /// Of the shard's indexes in the search's.
    positions: Vec<u32>,
    indexes: Arc<[IndexUuid]>,
    /// Those positions in `indexes` whose new segments should come with the view.
    loaded_positions: Vec<u32>,
    /// The cached view until a check has replaced it.
    view: Option<Arc<ShardSet>>,
    sequence: SequenceNumber,
    failure: Option<Error>,
    stale_age: Option<Duration>,
    /// Whether `view` is a cached one, since the owner gave none.
    is_fallback: bool,
    /// See `SnapshotPart::may_lack_rows`.
    may_lack_rows: bool,
}

impl SetShard {
    fn find_base(&self) -> Option<&Arc<ShardSet>> {
        self.view.as_ref().filter(|view| view.start_time == self.start_time)
    }

    fn list_parts(&self) -> impl Iterator<Item = (u32, &Arc<SetPart>)> {
        self.positions.iter().copied().zip(self.view.iter().flat_map(|view| &view.parts))
    }
}

pub struct SetCheck<'a> {
    pub tenant: u64,
    pub session: &'a SessionToken,
    /// Not `Committed`.
    pub requirement: ViewRequirement,
    pub condition: &'a KeyCondition,
    pub timeout: Duration,
    /// For an owner that does not even answer an empty check. At most `VIEW_TIMEOUT`.
    pub outage_timeout: Duration,
}

/// The views of one search.
pub struct IndexSet<'a> {
    cache: &'a Arc<ViewCache>,
    indexes: &'a [Arc<IndexMetadata>],
    shards: Vec<SetShard>,
}

/// The segments that a search must read.
pub struct SetSelection {
    /// Has a part only for an index with such a segment, or on a shard that gave no confirmed view.
    pub snapshot: Snapshot,
    /// Those of them that should get a key filter.
    pub unfiltered: Snapshot,
    /// The pairs of an index and a shard in the set.
    pub pair_count: u32,
}

impl ViewCache {
    /// The result has the cached views of the shards for which `includes_shard`. They must be checked before they are searched.
    pub fn open_index_set<'a>(
        self: &'a Arc<Self>,
        indexes: &'a [Arc<IndexMetadata>],
        includes_shard: impl Fn(ShardId) -> bool,
        start_time: Timestamp,
    ) -> IndexSet<'a> {
        let mut lists = Vec::<(Vec<u32>, Vec<IndexUuid>)>::new();
        for (position, index) in (0..).zip(indexes) {
            for number in
                index.shards.iter().filter(|shard| includes_shard(**shard)).map(|shard| usize::from(shard.0))
            {
                if lists.len() <= number {
                    lists.resize_with(number + 1, Default::default);
                }
                lists[number].0.push(position);
                lists[number].1.push(index.uuid);
            }
        }
        let now = self.environment.get_wall_time();
        let span_number = VIEW_SPANS.partition_point(|span| now.saturating_sub(*span) > start_time);
        let create_shard = |(number, (positions, uuids)): (usize, (Vec<u32>, Vec<IndexUuid>))| {
            // A collision only replaces an entry.
            let hash = hash_indexes(uuids.iter().copied());
            let key = (ShardId(number as _), hash, span_number);
            let (view, sequence) = self.sets.find_set(key, &uuids).unzip();
            SetShard {
                key,
                start_time: quantize_start_time(start_time, now, IndexUuid(key.1)),
                positions,
                loaded_positions: Vec::new(),
                indexes: view.as_ref().map_or_else(|| uuids.into(), |view| view.indexes.clone()),
                view,
                sequence: sequence.unwrap_or_default(),
                failure: None,
                stale_age: None,
                is_fallback: false,
                may_lack_rows: false,
            }
        };
        let shards =
            lists.into_iter().enumerate().filter(|(_, list)| !list.0.is_empty()).map(create_shard).collect();
        IndexSet { cache: self, indexes, shards }
    }

    /// Whether more key filters fit.
    pub fn accepts_key_filters(&self) -> bool {
        self.sets.filters.count_bytes() < self.sets.capacity_bytes / 2
    }

    pub fn insert_key_filter(&self, segment: SegmentId, filter: KeyFilter) {
        if let Some(slot) = self.sets.filters.find_slot(segment).filter(|_| self.accepts_key_filters()) {
            slot.set_filter(filter);
        }
    }

    /// The small segments of the cached sets, in no order. Searches read their key filters instead of their chunks.
    pub fn list_filtered_segments(&self) -> Vec<SegmentId> {
        self.sets.filters.list_segments()
    }

    pub fn count_set_bytes(&self) -> u64 {
        self.sets.filters.count_bytes()
            + self.sets.sets.lock().values().map(|set| set.view.memory_size).sum::<u64>()
    }

    pub fn expire_index_sets(&self) {
        let now = self.environment.get_monotonic_time();
        let expired: Vec<_> =
            self.sets.sets.lock().extract_if(|_, set| now - set.use_time > SET_RETENTION).collect();
        drop(expired);
    }

    /// Returns `None` if the index was deleted.
    fn update_part(&self, base: &SetPart, update: IndexView) -> Option<SetPart> {
        let segments = match update.segments {
            SegmentListUpdate::IndexDeleted => return None,
            SegmentListUpdate::Unchanged => base.segments.clone(),
            SegmentListUpdate::Full(segments) => sort_segments(segments),
            SegmentListUpdate::Delta { upserted, removed } => {
                self.apply_delta(&base.segments, &upserted, &removed, self.environment.get_monotonic_time())
            }
        };
        let filtered_start = self.environment.get_wall_time().saturating_sub(FILTERED_SPAN);
        // Both lists have one order, so most slots are found without a look-up.
        let mut known = base.segments.iter().zip(&base.slots).peekable();
        let open_slot = |entry: &Arc<dunlin_protocol::SegmentEntry>| {
            let summary = &entry.summary;
            let key = (summary.time_range.end, summary.id);
            while known.next_if(|(other, _)| (other.summary.time_range.end, other.summary.id) > key).is_some()
            {
            }
            let known_slot = known
                .next_if(|(other, _)| other.summary.id == summary.id)
                .and_then(|(_, slot)| slot.1.clone());
            let slot = (summary.filter_chunk_count == 0 && summary.time_range.end >= filtered_start)
                .then(|| known_slot.unwrap_or_else(|| self.sets.filters.open_slot(summary.id)));
            (summary.time_range, slot)
        };
        let first_values = update.first_values.unwrap_or_else(|| base.first_values.clone());
        let entry_bytes: usize =
            segments.iter().map(|entry| estimate_entry_bytes(entry) + 2 * size_of::<FilterSlot>()).sum();
        // Equal tables of kinds are one allocation.
        let kinds = first_values.get_kinds();
        let kind_bytes = kinds.estimate_memory_bytes() / Arc::strong_count(kinds).saturating_sub(2).max(1);
        Some(SetPart {
            metadata_version: update.metadata_version,
            slots: segments.iter().map(open_slot).collect(),
            segments,
            memory_size: (2 * size_of::<SetPart>()
                + entry_bytes
                + kind_bytes
                + first_values.estimate_unshared_bytes()) as u64,
            first_values,
        })
    }

    /// Returns whether any first values changed, or the positions in the search of the indexes that were deleted.
    /// The check with `condition` was sent after `start_time`.
    fn apply_set_view(
        &self,
        shard: &mut SetShard,
        update: ShardSetView,
        condition: &Arc<KeyCondition>,
        start_time: MonotonicTime,
    ) -> Result<Result<bool, Vec<u32>>> {
        let (base, index_count) =
            (shard.find_base().filter(|base| base.epoch == update.epoch), shard.indexes.len());
        let has_valid_positions = update.changes.is_sorted_by(|left, right| left.0 < right.0)
            && update.changes.last().is_none_or(|(position, _)| (*position as usize) < index_count);
        if !has_valid_positions
            || update.sequence < shard.sequence
            || base.is_none() && update.changes.len() < index_count
        {
            return Err(format_error!(
                Internal,
                "the view of shard {} does not match its request",
                shard.key.0
            ));
        }
        let (mut has_new_values, mut deleted) = (false, Vec::new());
        let view = match base {
            Some(base) if update.changes.is_empty() => base.clone(),
            _ => {
                let mut view = base.map(|base| ShardSet::clone(base)).unwrap_or_else(|| ShardSet {
                    start_time: shard.start_time,
                    epoch: update.epoch,
                    indexes: shard.indexes.clone(),
                    versions: vec![0; index_count].into(),
                    parts: vec![Arc::default(); index_count],
                    memory_size: 0,
                });
                let versions = Arc::make_mut(&mut view.versions);
                for (position, change) in update.changes {
                    let (part, version) = (&mut view.parts[position as usize], change.version.number);
                    has_new_values |= change.first_values.is_some();
                    let Some(new_part) = self.update_part(part, change) else {
                        deleted.push(shard.positions[position as usize]);
                        continue;
                    };
                    if shard.loaded_positions.binary_search(&position).is_ok() {
                        let ids = new_part.segments.iter().map(|entry| entry.summary.id);
                        let number = ids.filter(|id| id.epoch == update.epoch).map(|id| id.number).max();
                        let key = (shard.key.0, shard.indexes[position as usize], update.epoch);
                        self.sets.segment_numbers.insert(key, number.unwrap_or(0));
                    }
                    view.memory_size = view.memory_size + new_part.memory_size - part.memory_size;
                    (*part, versions[position as usize]) = (Arc::new(new_part), version);
                }
                Arc::new(view)
            }
        };
        if !deleted.is_empty() {
            return Ok(Err(deleted));
        }
        let cached = CachedSet {
            view: view.clone(),
            sequence: update.sequence,
            condition: update.omits_rows.then(|| condition.clone()),
            check_time: start_time - update.stale_age.unwrap_or_default(),
            use_time: self.environment.get_monotonic_time(),
        };
        self.sets.insert_set(shard.key, cached);
        (shard.view, shard.sequence) = (Some(view), update.sequence);
        Ok(Ok(has_new_values))
    }

    /// Makes one attempt for `shards`, which have one owner. It ends when any of them is assigned to another node.
    async fn send_set_check(
        &self,
        shards: &[&SetShard],
        check: &SetCheck<'_>,
        deadline: MonotonicTime,
    ) -> Result<Vec<Result<ShardSetView>>> {
        let create_request = |shard: &&SetShard| ShardSetRequest {
            shard: shard.key.0,
            minimum_sequence: shard.sequence,
            start_time: shard.start_time,
            indexes: shard.indexes.clone(),
            known_versions: shard.find_base().map(|base| (base.epoch, base.versions.clone())),
            known_segment_numbers: shard.find_base().map_or_else(Vec::new, |base| {
                let find_number = |position: &u32| {
                    (
                        *position,
                        self.find_known_segment_number(
                            (shard.key.0, shard.indexes[*position as usize]),
                            base.epoch,
                        ),
                    )
                };
                shard.loaded_positions.iter().map(find_number).collect()
            }),
        };
        let request = SetViewRequest {
            tenant: check.tenant,
            requirement: check.requirement,
            condition: check.condition.clone(),
            shards: shards.iter().map(create_request).collect(),
        };
        let (membership, first_shard) = (&self.membership, shards[0].key.0);
        let owner = membership.get_state().get_shard_owner(first_shard).cloned();
        let owner = owner.ok_or_else(|| format_error!(Unavailable, "shard {first_shard} has no owner"))?;
        self.checker.batcher.owner_request_count.inc();
        let timeout = deadline - self.environment.get_monotonic_time();
        let changes =
            shards.iter().map(|shard| Box::pin(membership.wait_for_owner_change(shard.key.0, owner.id)));
        let probes = async {
            loop {
                let is_outage = !self.checker.get_outage_duration(first_shard).is_zero();
                let interval = if is_outage { OUTAGE_PROBE_INTERVAL } else { PROBE_INTERVAL };
                self.environment.sleep(interval).await;
                if let Err(error) =
                    self.probe_shard(first_shard, check, check.outage_timeout.saturating_sub(interval)).await
                {
                    return error;
                }
            }
        };
        let SetViewResponse { views, segments } = tokio::select! {
            biased;
            views = membership.read_from_indexer(&owner, &request, timeout) => views?,
            error = probes => return Err(error),
            _ = select_all(changes) => return Err(format_error!(NotOwner, "shard {first_shard} is changing owners")),
        };
        if let Some(receiver) = self.checker.batcher.segment_receiver.get() {
            receiver.accept_segments(&segments);
        }
        match views.len() == shards.len() {
            true => Ok(views),
            false => Err(format_error!(Internal, "{} views answer {} checks", views.len(), shards.len())),
        }
    }

    /// Succeeds once `shard` gives a view without indexes. It is parked during an outage, as any search is.
    async fn probe_shard(&self, shard: ShardId, check: &SetCheck<'_>, timeout: Duration) -> Result<()> {
        let (class, requirement) = match check.requirement {
            ViewRequirement::Available => (CheckClass::AllowsStale, ViewRequirement::Available),
            _ => (CheckClass::MayRefresh, ViewRequirement::Recent),
        };
        let probe =
            ShardViewRequest { shard, minimum_sequence: SequenceNumber(0), requirement, indexes: Vec::new() };
        self.checker.check_shard(class, &probe, timeout).await.map(drop)
    }

    /// Repeats the check of `shard` after `result`, waiting through a failover as any search does.
    async fn retry_set_check(
        &self,
        shard: &SetShard,
        check: &SetCheck<'_>,
        start_time: MonotonicTime,
        mut result: Result<ShardSetView>,
    ) -> Result<ShardSetView> {
        let mut delay = Duration::ZERO;
        while let Err(error) = &result
            && matches!(error.kind, ErrorKind::NotOwner | ErrorKind::Unavailable | ErrorKind::OutcomeUnknown)
        {
            self.environment.sleep(delay).await;
            let elapsed = self.environment.get_monotonic_time() - start_time;
            let Some(timeout) = check.timeout.min(check.outage_timeout).checked_sub(elapsed) else {
                return Err(format_error!(
                    Unavailable,
                    "no confirmed view for {} ms: {error}",
                    elapsed.as_millis()
                ));
            };
            self.probe_shard(shard.key.0, check, timeout).await?;
            let views =
                self.send_set_check(&[shard], check, start_time + check.timeout.min(CHECK_TIMEOUT)).await;
            (result, delay) = (views.and_then(|mut views| views.remove(0)), delay + RETRY_DELAY);
        }
        result
    }
}

/// The stored kinds of each of `indexes`, over all its shards. Each of `parts` has the position of its index.
pub fn merge_set_kinds<'a>(
    indexes: &[Arc<IndexMetadata>],
    parts: impl Iterator<Item = (u32, ShardId, &'a FirstValues)>,
) -> Vec<Arc<FieldKinds>> {
    let (mut kinds, mut divided_parts) = (vec![None; indexes.len()], BTreeMap::<u32, Vec<_>>::new());
    for (position, shard, first_values) in parts {
        match indexes[position as usize].shards.len() {
            1 => kinds[position as usize] = Some(first_values.get_kinds().clone()),
            _ => divided_parts.entry(position).or_default().push((shard, first_values)),
        }
    }
    for (position, parts) in divided_parts {
        kinds[position as usize] = Some(FirstValues::merge_shards(parts));
    }
    kinds.into_iter().map(|kinds| kinds.unwrap_or_else(FieldKinds::get_empty)).collect()
}

impl IndexSet<'_> {
    /// The stored kinds of each index, over all its shards. Before a check they are only a guess.
    pub fn merge_field_kinds(&self) -> Vec<Arc<FieldKinds>> {
        let parts = self.shards.iter().flat_map(|shard| {
            shard.list_parts().map(|(position, part)| (position, shard.key.0, &part.first_values))
        });
        merge_set_kinds(self.indexes, parts)
    }

    /// For each shard that has a view, the first values of its indexes in the order of the set.
    pub fn list_first_values(
        &self,
    ) -> impl Iterator<Item = (ShardId, impl Iterator<Item = (IndexUuid, &FirstValues)> + Clone)> {
        self.shards.iter().filter_map(|shard| {
            let values = shard.view.as_ref()?.parts.iter().map(|part| &part.first_values);
            Some((shard.key.0, shard.indexes.iter().copied().zip(values)))
        })
    }

    /// Makes checks also return the small new segments of the indexes that this node serves, which saves a round trip.
    pub fn request_new_segments(&mut self) {
        let Some(receiver) = self.cache.checker.batcher.segment_receiver.get() else { return };
        for shard in &mut self.shards {
            let positions = (0..).zip(&shard.positions);
            let served = positions
                .filter(|(_, index)| receiver.is_replica(&self.indexes[**index as usize], shard.key.0));
            shard.loaded_positions = served.map(|(position, _)| position).collect();
        }
    }

    /// Checks every shard with its owner. Returns whether [`Self::merge_field_kinds`] may have changed.
    pub async fn check_views(&mut self, check: &SetCheck<'_>) -> Resolved<bool> {
        let (cache, start_time) = (self.cache, self.cache.environment.get_monotonic_time());
        let (mut has_new_kinds, mut _load) = (false, None);
        if let Some((shard, hash, _)) =
            self.shards.iter().find(|shard| shard.find_base().is_none()).map(|shard| shard.key)
            && cache.can_share_load(shard, check.requirement)
        {
            _load = cache.first_loads.begin_load(&cache.environment, (shard, hash), check.timeout).await;
            for shard in self.shards.iter_mut().filter(|shard| shard.find_base().is_none()) {
                if let Some((view, sequence)) = cache.sets.find_set(shard.key, &shard.indexes) {
                    (shard.view, shard.sequence, has_new_kinds) =
                        (Some(view), shard.sequence.max(sequence), true);
                }
            }
        }
        let cluster = cache.membership.get_state();
        // Full lists are large, so a shard without a cached view has a request of its own.
        let mut batches = BTreeMap::<_, Vec<usize>>::new();
        for (number, shard) in self.shards.iter_mut().enumerate() {
            shard.sequence = shard.sequence.max(check.session.get_sequence(shard.key.0));
            let owner = cluster.get_shard_owner(shard.key.0).map(|owner| owner.id);
            batches.entry((owner, shard.find_base().is_none().then_some(number))).or_default().push(number);
        }
        let set = &*self;
        let check_batch = async |numbers: Vec<usize>| {
            let batch: Vec<_> = numbers.iter().map(|number| &set.shards[*number]).collect();
            let timers: Vec<_> = batch.iter().map(|shard| set.create_fallback_timer(shard, check)).collect();
            let attempt = cache.send_set_check(&batch, check, start_time + check.timeout.min(CHECK_TIMEOUT));
            let results = run_until_fallback(&timers, attempt).await;
            let results = results.unwrap_or_else(|error| vec![Err(error); batch.len()]);
            let retries = batch.iter().zip(results).zip(timers.chunks(1)).map(|((shard, result), timer)| {
                run_until_fallback(timer, cache.retry_set_check(shard, check, start_time, result))
            });
            numbers.into_iter().zip(join_all(retries).await)
        };
        let results = join_all(batches.into_values().map(check_batch)).await;
        let condition = Arc::new(check.condition.clone());
        let mut stale_indexes = Vec::new();
        for (number, result) in results.into_iter().flatten() {
            let shard = &mut self.shards[number];
            let is_large = result.as_ref().is_ok_and(|view| view.changes.len() > 256);
            (shard.failure, shard.stale_age) = (None, result.as_ref().ok().and_then(|view| view.stale_age));
            (shard.is_fallback, shard.may_lack_rows) = (false, false);
            match result.and_then(|view| cache.apply_set_view(shard, view, &condition, start_time)) {
                Ok(Ok(has_new_values)) => has_new_kinds |= has_new_values,
                Ok(Err(deleted)) => stale_indexes
                    .extend(deleted.into_iter().map(|index| StaleIndex { index, current_version: None })),
                Err(error)
                    if error.kind.is_transient() && cache.use_cached_set(shard, self.indexes, check) =>
                {
                    has_new_kinds = true
                }
                Err(error) => {
                    has_new_kinds |= shard.view.take().is_some();
                    (shard.sequence, shard.failure) = (SequenceNumber(0), Some(error));
                }
            }
            if is_large {
                tokio::task::yield_now().await;
            }
        }
        for (index, part) in self.shards.iter().flat_map(SetShard::list_parts) {
            if part.metadata_version > self.indexes[index as usize].version {
                stale_indexes.push(StaleIndex { index, current_version: Some(part.metadata_version) });
            }
        }
        if stale_indexes.is_empty() {
            Resolved::Current(has_new_kinds)
        } else {
            Resolved::Stale(stale_indexes)
        }
    }

    /// `get_condition` gives that of the index at a position. The condition of the last check must cover each.
    pub fn select_segments<'c>(
        &self,
        get_condition: impl Fn(u32) -> &'c KeyCondition,
        time_range: TimeRange,
    ) -> SetSelection {
        let (mut snapshot, mut unfiltered, mut pair_count) = (Snapshot::default(), Snapshot::default(), 0);
        let (mut selected, mut missing, mut candidates) = (Vec::new(), Vec::new(), Vec::new());
        for shard in &self.shards {
            pair_count += shard.positions.len() as u32;
            if shard.is_fallback {
                for index in shard.indexes.iter() {
                    snapshot.sequences.advance_index(shard.key.0, *index, shard.sequence);
                }
            } else {
                snapshot.sequences.advance_shard(shard.key.0, shard.sequence);
            }
            if let Some(error) = &shard.failure {
                snapshot.parts.extend(
                    shard
                        .positions
                        .iter()
                        .map(|index| SnapshotPart::from_failure(*index, shard.key.0, error)),
                );
            }
            // Each pass is a short loop, in which the cache misses overlap.
            shard.list_parts().for_each(|(_, part)| prefetch_elements(std::slice::from_ref(&**part)));
            shard.list_parts().for_each(|(_, part)| prefetch_elements(&part.slots));
            candidates.clear();
            for (index, part) in shard.list_parts() {
                let condition = get_condition(index);
                let uses_filters = !condition.accepts_all();
                for (position, (_, slot)) in
                    part.slots.iter().enumerate().filter(|slot| slot.1.0.overlaps(time_range))
                {
                    let slot = slot.as_deref().filter(|_| uses_filters);
                    slot.into_iter().for_each(|slot| prefetch_elements(std::slice::from_ref(slot)));
                    candidates.push((index, &part.segments[position], condition, slot));
                }
            }
            for (.., condition, slot) in &candidates {
                let Some(filter) = slot.and_then(FilterSlot::get_filter) else { continue };
                condition.list_first_tests().for_each(|test| match test {
                    KeyTest::Key(key) => filter.prefetch_key(key),
                    KeyTest::Bounds(..) => filter.prefetch_bounds(),
                });
            }
            candidates.retain(|(.., condition, slot)| {
                slot.and_then(FilterSlot::get_filter).is_none_or(|filter| {
                    let may_match =
                        condition.is_satisfied(|key| filter.may_have_key(key), |id| filter.find_bounds(id));
                    Shortcut::KeyFilter.record_use_if(!may_match);
                    may_match
                })
            });
            // An atomic increment would wait for each miss by itself.
            candidates.iter().for_each(|candidate| prefetch_elements(std::slice::from_ref(&**candidate.1)));
            let mut candidates = candidates.iter().peekable();
            for (index, part) in shard.list_parts() {
                while let Some(&(_, entry, _, slot)) = candidates.next_if(|candidate| candidate.0 == index) {
                    selected.push(entry.clone());
                    let lacks_filter = slot.is_some_and(|slot| slot.get_filter().is_none());
                    missing.extend(lacks_filter.then(|| entry.clone()));
                }
                let create_part = |entries: &mut Vec<_>| SnapshotPart {
                    selected: Some(entries.drain(..).collect()),
                    stale_age: shard.stale_age,
                    may_lack_rows: shard.may_lack_rows,
                    ..SnapshotPart::new(index, shard.key.0, part.segments.clone(), part.first_values.clone())
                };
                if !selected.is_empty() || shard.stale_age.is_some() {
                    snapshot.parts.push(create_part(&mut selected));
                }
                if !missing.is_empty() {
                    unfiltered.parts.push(create_part(&mut missing));
                }
            }
        }
        SetSelection { snapshot, unfiltered, pair_count }
    }
}
