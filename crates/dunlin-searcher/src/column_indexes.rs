//! Holds the in-memory indexes of segments and runs within a memory limit. See `journal/column-indexes.md`.
//!
//! Invariant: a full cache refuses builds. It evicts what is idle, what belongs to a tenant that holds more than the builder
//! would, and kinds of index that are built only in a much emptier cache. So a working set that does not fit is never
//! rebuilt in a cycle.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use dunlin_core::{HashMap, MonotonicTime, SegmentId, SegmentSummary, Timestamp};
use dunlin_segment::{IndexAccess, IndexBudget, IndexPurpose, SegmentIndexes};
use parking_lot::RwLock;

use crate::SearcherConfig;
use crate::config::RECENT_SPAN;
use crate::runs::Run;

/// The table entries and the scan counters of one segment.
const SEGMENT_OVERHEAD_BYTES: usize = 1_024;
/// The working set forgets a chunk that no search reads for 5 minutes, and a new replica would then not load it. So
/// the chunks of an indexed segment are renewed at this interval.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(10);
/// A fuller cache halves all counts of scans in each interval. An index is then built only at about 0.4 scans a second,
/// below which it saves less than the chunks that it displaces.
const DECAY_PERCENT: u64 = 10;
/// A fuller cache also removes the indexes whose count has fallen below one scan.
const RARE_EVICTION_PERCENT: u64 = 15;
/// A fuller cache builds no index of a secondary entry. See [`State::is_secondary`].
const MAX_SECONDARY_PERCENT: u64 = 50;
/// A fuller cache removes the secondary entries.
const SECONDARY_EVICTION_PERCENT: u64 = 65;
/// A fuller cache without those removes entries that no search has read for over `MAX_IDLE_INTERVAL_COUNT`.
const IDLE_EVICTION_PERCENT: u64 = 84;
/// A fuller cache without those removes the indexes of the largest tenant's oldest rows, which the fewest searches cover.
const PRIMARY_EVICTION_PERCENT: u64 = 95;
const MAX_IDLE_INTERVAL_COUNT: u64 = 2;
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);

/// The id of a segment or of a run's first member, and whether it is the latter.
type EntryKey = (SegmentId, bool);

/// The indexes of a segment, or with `run` those of a run.
struct IndexedSegment {
    id: EntryKey,
    run: Option<Run>,
    /// The newest timestamp of its rows.
    end_time: Timestamp,
    row_count: u64,
    /// The first one to search the segment. It is charged for all of its indexes.
    tenant: u64,
    /// `State::interval_number` at the last search.
    last_interval_number: AtomicU64,
    indexes: SegmentIndexes,
}

#[derive(Clone)]
pub(crate) struct IndexedRun(Arc<IndexedSegment>);

impl IndexedRun {
    pub(crate) fn get_run(&self) -> &Run {
        self.0.run.as_ref().expect("insert_run sets the run")
    }
}

impl PartialEq for IndexedRun {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum BuildMode {
    Immediate,
    /// An index that is due is not built. [`IndexHandle::has_deferred_build`] reports it.
    Deferred,
    OnlyForAggregations,
}

#[derive(Default)]
struct TenantUsage {
    byte_count: usize,
    /// The lowest id of a shard is its oldest segment.
    segment_bytes: BTreeMap<EntryKey, usize>,
    /// The latest `end_time` of an entry that was evicted for newer ones.
    evicted_end_time: Option<Timestamp>,
}

#[derive(Default)]
struct State {
    segments: HashMap<EntryKey, Arc<IndexedSegment>>,
    /// For each member of a run in `segments`, the run and the member's position.
    memberships: HashMap<SegmentId, (IndexedRun, usize)>,
    tenants: BTreeMap<u64, TenantUsage>,
    byte_count: usize,
    capacity_bytes: usize,
    interval_number: u64,
    interval_start_time: MonotonicTime,
    /// Rows before this are old.
    recent_start: Timestamp,
}

impl State {
    fn exceeds_percent(&self, percent: u64) -> bool {
        self.byte_count as u64 > self.capacity_bytes as u64 / 100 * percent
    }

    /// Whether `segment` is older than the last hour or than evicted rows, or is the member of a run, whose indexes repeat
    /// its own.
    fn is_secondary(&self, segment: &IndexedSegment) -> bool {
        segment.end_time < self.recent_start
            || self
                .tenants
                .get(&segment.tenant)
                .is_some_and(|usage| Some(segment.end_time) <= usage.evicted_end_time)
            || segment.run.is_none() && self.memberships.contains_key(&segment.id.0)
    }

    fn remove_secondary_entries(&mut self) {
        // A recent run without a layout holds no index, and its cells need it.
        let has_only_cells = |segment: &IndexedSegment| {
            segment.end_time >= self.recent_start
                && segment.run.as_ref().is_some_and(|run| run.layout.get().is_none())
        };
        let entries =
            self.segments.values().filter(|segment| self.is_secondary(segment) && !has_only_cells(segment));
        for id in Vec::from_iter(entries.map(|segment| segment.id)) {
            self.remove_segment(id);
        }
    }

    /// Removes only as many as end below `IDLE_EVICTION_PERCENT`, since their searches may have merely paused.
    fn remove_idle_entries(&mut self) {
        let entries = self
            .segments
            .values()
            .map(|segment| (segment.last_interval_number.load(Ordering::Relaxed), segment.id));
        let mut entries = Vec::from_iter(
            entries.filter(|(number, _)| self.interval_number - number > MAX_IDLE_INTERVAL_COUNT),
        );
        entries.sort_unstable();
        for (_, id) in entries {
            if self.exceeds_percent(IDLE_EVICTION_PERCENT) {
                self.remove_segment(id);
            }
        }
    }

    /// Makes the largest tenant's oldest entries secondary, enough of them to end below `PRIMARY_EVICTION_PERCENT`.
    fn demote_oldest_entries(&mut self) -> Option<()> {
        let mut excess_bytes =
            self.byte_count.checked_sub(self.capacity_bytes / 100 * PRIMARY_EVICTION_PERCENT as usize)?;
        let usage = self.tenants.values_mut().max_by_key(|usage| usage.byte_count)?;
        let entries = usage.segment_bytes.iter();
        let mut entries =
            Vec::from_iter(entries.filter_map(|(id, bytes)| Some((self.segments.get(id)?.end_time, *bytes))));
        entries.sort_unstable();
        for (end_time, byte_count) in entries {
            usage.evicted_end_time = usage.evicted_end_time.max(Some(end_time));
            excess_bytes = excess_bytes.checked_sub(byte_count)?;
        }
        None
    }

    fn release_bytes(&mut self, segment: &Arc<IndexedSegment>, byte_count: usize) {
        if self.contains_segment(segment)
            && let Some(usage) = self.tenants.get_mut(&segment.tenant)
            && let Some(segment_bytes) = usage.segment_bytes.get_mut(&segment.id)
        {
            *segment_bytes -= byte_count;
            usage.byte_count -= byte_count;
            self.byte_count -= byte_count;
        }
    }

    fn remove_segment(&mut self, id: EntryKey) -> Option<()> {
        let segment = self.segments.remove(&id)?;
        for member in segment.run.iter().flat_map(|run| &run.members) {
            self.memberships.remove(&member.id);
        }
        let tenant = segment.tenant;
        let usage = self.tenants.get_mut(&tenant)?;
        let byte_count = usage.segment_bytes.remove(&id)?;
        usage.byte_count -= byte_count;
        self.byte_count -= byte_count;
        if usage.segment_bytes.is_empty() {
            self.tenants.remove(&tenant);
        }
        Some(())
    }

    fn reserve_bytes(&mut self, segment: &IndexedSegment, byte_count: usize) -> bool {
        let new_tenant_bytes =
            self.tenants.get(&segment.tenant).map_or(0, |usage| usage.byte_count) + byte_count;
        while self.byte_count + byte_count > self.capacity_bytes {
            let largest = self.tenants.values().max_by_key(|usage| usage.byte_count);
            let victim = largest.and_then(|usage| {
                let (&id, victim_bytes) = usage.segment_bytes.first_key_value()?;
                (usage.byte_count - victim_bytes >= new_tenant_bytes).then_some(id)
            });
            if victim.and_then(|id| self.remove_segment(id)).is_none() {
                return false;
            }
        }
        let usage = self.tenants.entry(segment.tenant).or_default();
        *usage.segment_bytes.entry(segment.id).or_default() += byte_count;
        usage.byte_count += byte_count;
        self.byte_count += byte_count;
        true
    }

    fn contains_segment(&self, segment: &Arc<IndexedSegment>) -> bool {
        self.segments.get(&segment.id).is_some_and(|current| Arc::ptr_eq(current, segment))
    }
}

pub(crate) struct ColumnIndexCache {
    state: RwLock<State>,
    builds_eagerly: bool,
    min_row_count: u32,
}

/// One search's reference to the indexes of a segment.
pub(crate) struct IndexHandle<'a> {
    cache: &'a ColumnIndexCache,
    segment: Arc<IndexedSegment>,
    build_mode: BuildMode,
    has_deferred_build: Cell<bool>,
}

impl ColumnIndexCache {
    pub(crate) fn new(config: &SearcherConfig) -> Self {
        let (capacity_bytes, builds_eagerly) =
            (config.run_cache_bytes as usize, config.builds_indexes_eagerly);
        let state = RwLock::new(State { capacity_bytes, ..State::default() });
        Self { state, builds_eagerly, min_row_count: config.min_indexed_segment_rows }
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.state.read().byte_count as u64
    }

    /// `None` if the segment is too small, or the cache is full.
    pub(crate) fn open_segment(
        &self,
        summary: &SegmentSummary,
        tenant: u64,
        build_mode: BuildMode,
    ) -> Option<IndexHandle<'_>> {
        let (id, row_count, end_time) = (summary.id, summary.row_count, summary.time_range.end);
        if row_count < self.min_row_count && !self.builds_eagerly {
            return None;
        }
        let id = (id, false);
        let find_segment = |state: &State| {
            let segment = state.segments.get(&id)?.clone();
            segment.last_interval_number.store(state.interval_number, Ordering::Relaxed);
            Some(IndexHandle { cache: self, segment, build_mode, has_deferred_build: Cell::new(false) })
        };
        let state = self.state.read();
        if let Some(handle) = find_segment(&state) {
            return Some(handle);
        }
        let (last_interval_number, indexes) = Default::default();
        let segment = IndexedSegment {
            id,
            run: None,
            end_time,
            row_count: row_count.into(),
            tenant,
            last_interval_number,
            indexes,
        };
        if state.exceeds_percent(MAX_SECONDARY_PERCENT) && state.is_secondary(&segment) {
            return None;
        }
        drop(state);
        let state = &mut *self.state.write();
        if !state.segments.contains_key(&id) && state.reserve_bytes(&segment, SEGMENT_OVERHEAD_BYTES) {
            state.segments.insert(id, Arc::new(segment));
        }
        find_segment(state)
    }

    pub(crate) fn open_run(&self, run: &IndexedRun, build_mode: BuildMode) -> IndexHandle<'_> {
        IndexHandle { cache: self, segment: run.0.clone(), build_mode, has_deferred_build: Cell::new(false) }
    }

    /// Calls `visit` with each item of `segments`, its segment's run and its position there. Marks those runs as searched.
    pub(crate) fn visit_runs<Item>(
        &self,
        segments: impl Iterator<Item = (SegmentId, Item)>,
        mut visit: impl FnMut(Item, Option<(&IndexedRun, usize)>),
    ) {
        let state = self.state.read();
        for (id, item) in segments {
            let membership = state.memberships.get(&id).map(|(run, position)| (run, *position));
            if let Some((run, _)) = membership {
                run.0.last_interval_number.store(state.interval_number, Ordering::Relaxed);
            }
            visit(item, membership);
        }
    }

    /// Does nothing if a member is in a run already, or if the cache is full.
    pub(crate) fn insert_run(&self, run: Run, tenant: u64) {
        let state = &mut *self.state.write();
        let byte_count = SEGMENT_OVERHEAD_BYTES + 2 * size_of_val(&run.members[..]);
        if run.members.iter().any(|member| state.memberships.contains_key(&member.id)) {
            return;
        }
        let (id, last_interval_number) = ((run.members[0].id, true), state.interval_number.into());
        let segment = IndexedSegment {
            id,
            end_time: run.time_range.end,
            row_count: run.members.iter().map(|member| u64::from(member.row_count)).sum(),
            run: Some(run),
            tenant,
            last_interval_number,
            indexes: Default::default(),
        };
        if state.reserve_bytes(&segment, byte_count) {
            let indexed = IndexedRun(Arc::new(segment));
            for (position, member) in indexed.get_run().members.iter().enumerate() {
                state.memberships.insert(member.id, (indexed.clone(), position));
            }
            state.segments.insert(id, indexed.0);
        }
    }

    /// Removes the segment's own indexes, and keeps its run.
    pub(crate) fn remove_indexes(&self, id: SegmentId) {
        self.state.write().remove_segment((id, false));
    }

    /// Removes the segment's indexes and its run.
    pub(crate) fn remove_segment(&self, id: SegmentId) {
        let state = &mut *self.state.write();
        state.remove_segment((id, false));
        if let Some(run_id) = state.memberships.get(&id).map(|(run, _)| run.0.id) {
            state.remove_segment(run_id);
        }
    }

    /// Frees memory for the indexes that save the most.
    fn evict_lower_ranks(&self) {
        let mut state = self.state.write();
        if state.exceeds_percent(SECONDARY_EVICTION_PERCENT) {
            state.remove_secondary_entries();
            state.remove_idle_entries();
        }
        if state.exceeds_percent(PRIMARY_EVICTION_PERCENT) {
            state.demote_oldest_entries();
            state.remove_secondary_entries();
        }
    }

    fn halve_scan_counts(&self) {
        let (segments, evicts) = match &*self.state.read() {
            state if !state.exceeds_percent(DECAY_PERCENT) => return,
            state => (
                Vec::from_iter(state.segments.values().cloned()),
                state.exceeds_percent(RARE_EVICTION_PERCENT),
            ),
        };
        // A search locks `state` while it holds the lock of a segment's indexes.
        for segment in segments {
            if let byte_count @ 1.. =
                segment.indexes.halve_scan_counts(if evicts { segment.row_count } else { 0 })
            {
                self.state.write().release_bytes(&segment, byte_count);
            }
            if let Some(run) = &segment.run {
                let scan_count = run.scan_count.load(Ordering::Relaxed) / 2;
                run.scan_count.store(scan_count, Ordering::Relaxed);
                if evicts && scan_count == 0 && matches!(run.layout.get(), Some(Some(_))) {
                    self.state.write().remove_segment(segment.id);
                }
            }
        }
    }

    /// Evicts if memory is short. Once per `RENEWAL_INTERVAL`, removes the idle segments and returns those that were
    /// searched in the interval.
    pub(crate) fn expire_segments(&self, now: MonotonicTime, wall_time: Timestamp) -> Vec<SegmentId> {
        self.state.write().recent_start = wall_time.saturating_sub(RECENT_SPAN);
        self.evict_lower_ranks();
        if now - self.state.read().interval_start_time < RENEWAL_INTERVAL {
            return Vec::new();
        }
        self.halve_scan_counts();
        let state = &mut *self.state.write();
        let (mut searched_ids, mut idle_ids) = (Vec::new(), Vec::new());
        for segment in state.segments.values() {
            match (state.interval_number - segment.last_interval_number.load(Ordering::Relaxed)) as u32 {
                0 => match &segment.run {
                    Some(run) => searched_ids.extend(run.members.iter().map(|member| member.id)),
                    None => searched_ids.push(segment.id.0),
                },
                interval_count if RENEWAL_INTERVAL * interval_count >= IDLE_TIMEOUT => {
                    idle_ids.push(segment.id)
                }
                _ => {}
            }
        }
        idle_ids.into_iter().for_each(|id| _ = state.remove_segment(id));
        (state.interval_number, state.interval_start_time) = (state.interval_number + 1, now);
        searched_ids
    }
}

impl IndexHandle<'_> {
    /// Whether the cache has the memory for another index. `reserve_bytes` may evict those of another tenant.
    pub(crate) fn may_build(&self) -> bool {
        let state = self.cache.state.read();
        !(state.exceeds_percent(MAX_SECONDARY_PERCENT) && state.is_secondary(&self.segment))
    }

    pub(crate) fn has_deferred_build(&self) -> bool {
        self.has_deferred_build.get()
    }

    pub(crate) fn get_access(&self) -> IndexAccess<'_> {
        IndexAccess {
            indexes: &self.segment.indexes,
            budget: self,
            builds_eagerly: self.cache.builds_eagerly,
        }
    }
}

impl IndexBudget for IndexHandle<'_> {
    fn request_build(&self, purpose: IndexPurpose) -> bool {
        match self.build_mode {
            BuildMode::OnlyForAggregations => purpose == IndexPurpose::Aggregation && self.may_build(),
            BuildMode::Immediate => self.may_build(),
            BuildMode::Deferred => {
                self.has_deferred_build.set(self.may_build());
                false
            }
        }
    }

    fn reserve_bytes(&self, byte_count: usize) -> bool {
        let mut state = self.cache.state.write();
        state.contains_segment(&self.segment) && state.reserve_bytes(&self.segment, byte_count)
    }

    fn release_bytes(&self, byte_count: usize) {
        self.cache.state.write().release_bytes(&self.segment, byte_count);
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::{ChunkRange, TimeRange};

    use super::*;

    const CAPACITY_BYTES: u64 = 1 << 20;

    fn create_cache() -> ColumnIndexCache {
        ColumnIndexCache::new(&SearcherConfig {
            run_cache_bytes: CAPACITY_BYTES,
            ..SearcherConfig::default()
        })
    }

    fn create_summary(number: u64) -> SegmentSummary {
        SegmentSummary {
            id: SegmentId { number, ..SegmentId::default() },
            row_count: SearcherConfig::default().min_indexed_segment_rows,
            time_range: TimeRange { start: 0, end: number as Timestamp },
            byte_count: 0,
            min_sequence: Default::default(),
            max_sequence: Default::default(),
            footer: ChunkRange { offset: 0, length: 0 },
            client_id_count: 0,
            filter_chunk_length: 0,
            filter_chunk_count: 0,
        }
    }

    fn open_segment(cache: &ColumnIndexCache, tenant: u64, number: u64) -> Option<IndexHandle<'_>> {
        cache.open_segment(&create_summary(number), tenant, BuildMode::Immediate)
    }

    /// Tries to fill a 64th of the cache for each of `numbers`, and returns the number of successes.
    fn reserve_segments(cache: &ColumnIndexCache, tenant: u64, numbers: std::ops::Range<u64>) -> usize {
        let reserve_segment = |&number: &u64| {
            let handle = open_segment(cache, tenant, number);
            let is_reserved = handle.is_some_and(|handle| handle.reserve_bytes(15 << 10));
            assert!(cache.count_bytes() <= CAPACITY_BYTES);
            is_reserved
        };
        numbers.filter(reserve_segment).count()
    }

    fn may_build(cache: &ColumnIndexCache, number: u64) -> bool {
        open_segment(cache, 1, number).is_some_and(|handle| handle.request_build(IndexPurpose::Filter))
    }

    #[test]
    fn members_of_a_run_leave_room_for_its_indexes() {
        let cache = create_cache();
        assert_eq!(reserve_segments(&cache, 1, 0..64), 64);
        cache.remove_segment(create_summary(63).id);
        cache.insert_run(Run::new((0..24).map(create_summary).collect()), 1);
        cache.expire_segments(MonotonicTime::default(), 0);
        assert_eq!(cache.count_bytes() / (16 << 10), 39);
        assert!(may_build(&cache, 24) && !may_build(&cache, 23));
    }

    #[test]
    fn pause_of_searches_frees_only_room_for_new_indexes() {
        let cache = create_cache();
        assert_eq!(reserve_segments(&cache, 1, 0..60), 60);
        for interval_count in 1..10 {
            open_segment(&cache, 1, 0);
            cache.expire_segments(MonotonicTime::default() + RENEWAL_INTERVAL * interval_count, 0);
        }
        assert_eq!(cache.count_bytes(), 53 * (16 << 10));
        assert!(cache.state.read().segments.contains_key(&(create_summary(0).id, false)));
    }

    #[test]
    fn oldest_indexes_yield_to_newer_ones_and_are_not_rebuilt() {
        let cache = create_cache();
        for number in 0..100 {
            assert_eq!(reserve_segments(&cache, 1, number..number + 1), 1);
            cache.expire_segments(MonotonicTime::default(), 0);
        }
        assert_eq!(cache.count_bytes(), 60 * (16 << 10));
        assert!(may_build(&cache, 40) && !may_build(&cache, 39));
    }

    #[test]
    fn full_cache_refuses_builds_and_gives_each_tenant_its_share() {
        let cache = create_cache();
        assert_eq!(reserve_segments(&cache, 1, 0..200), 64);
        assert_eq!(reserve_segments(&cache, 2, 200..220), 20);
        assert_eq!(reserve_segments(&cache, 1, 300..900), 0);
        assert_eq!(reserve_segments(&cache, 2, 900..999), 12);
        assert_eq!(cache.state.read().tenants[&1].byte_count as u64, CAPACITY_BYTES / 2);
    }

    #[test]
    fn old_segments_leave_room_for_recent_ones() {
        let cache = create_cache();
        assert_eq!(reserve_segments(&cache, 1, 0..64), 64);
        cache.expire_segments(MonotonicTime::default() + RENEWAL_INTERVAL, RECENT_SPAN + 24);
        assert_eq!(cache.count_bytes(), 40 * (16 << 10));
        let may_build = |number| may_build(&cache, number);
        assert!(may_build(24) && !may_build(23));
    }

    #[test]
    fn idle_and_removed_segments_release_their_bytes() {
        let (cache, id) = (create_cache(), SegmentId::default());
        reserve_segments(&cache, 1, 0..10);
        for interval_count in 1..=31 {
            open_segment(&cache, 1, 0);
            let searched_ids =
                cache.expire_segments(MonotonicTime::default() + RENEWAL_INTERVAL * interval_count, 0);
            assert_eq!(searched_ids.len(), if interval_count == 1 { 10 } else { 1 });
        }
        assert_eq!(cache.count_bytes(), 16 << 10);
        let handle = open_segment(&cache, 1, 0).unwrap();
        cache.remove_segment(id);
        handle.release_bytes(100);
        assert!(!handle.reserve_bytes(1));
        assert_eq!(cache.count_bytes(), 0);
    }
}
