//! Keeps one copy of the last hour's searched segments in the tier's caches. See `journal/cache-warming.md`.
//!
//! A segment's home is the unit that serves its fetches. It loads the small chunks of all its searched segments first,
//! since nearly every search reads only those, and the large ones more slowly. The oldest segments go first: a full owner
//! has evicted them.
//!
//! Invariants: no search waits for a warming read of the store. Demand counts searches, never their delay. A home loads only
//! what its caches would keep, and each side tracks at most `MAX_SEGMENT_COUNT` segments.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_cache::MAX_SMALL_CHUNK_BYTES;
use dunlin_cluster::{Member, ReplicaState, UnitKey};
use dunlin_core::{ChunkRange, HashMap, MonotonicTime, SegmentSummary, Timestamp};
use dunlin_protocol::{SegmentLocation, declare_rpc};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};

use crate::config::RECENT_SPAN;
use crate::demand::{DEMAND_RETENTION, HomeSegment, SearchedSegment, SegmentDemand};
use crate::fill::{ChunkRead, FillCause, SegmentSource, StoreAccess};
use crate::messages::SegmentTask;
use crate::node::SearcherNode;
use crate::peers::Reply;
use crate::units::{SegmentPlacement, mix_hashes};

const MINUTE: Timestamp = 60_000_000_000;
const MAX_SEGMENT_COUNT: usize = 30_000;
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// A searcher repeats all its reports at this interval, with one call for each home.
const REPORT_INTERVAL: Duration = Duration::from_secs(60);
/// A home counts its chunks as used at this interval, and loads the missing ones if they would be kept for two intervals.
const CHECK_INTERVAL: Duration = Duration::from_secs(20);
/// The unread chunks of a segment that is not aged count as idle for this much longer, since its owner has them.
const OWNED_CHUNK_IDLE_TIME: Duration = Duration::from_secs(60);
/// One search is no evidence of another. It suffices for an aged segment, since the next would wait for the store.
const MIN_SEARCH_COUNT: u32 = 2;
/// An owner's cache holds about an hour, small segments first. So it may lack a large one that is older than this.
const MIN_AGED_SEGMENT_AGE: Timestamp = 25 * MINUTE;
/// The older a segment is, the likelier a miss waits for the store. Its searches count double for each such age.
const DEMAND_DOUBLING_AGE: Timestamp = 8 * MINUTE;
const WARM_DISK_PERCENT: u64 = 80;
/// A smaller segment is one chunk, which its first search loads.
const MIN_WARMED_SEGMENT_BYTES: u64 = 256 << 10;
/// A segment that may be merged again is not loaded before this age.
const MIN_SMALL_SEGMENT_AGE: Timestamp = MINUTE;
/// By `ChunkClass`: just enough reads to cover the store's latency at the rate of `load_paced`, so that a slower store gets fewer.
const PENDING_SEGMENTS_PER_CORE: [usize; 2] = [16, 8];

#[derive(Clone, Copy, PartialEq, Eq)]
enum ChunkClass {
    Small,
    Large,
}

impl ChunkClass {
    fn from_chunk(chunk: ChunkRange, summary: &SegmentSummary) -> Self {
        if chunk.length <= MAX_SMALL_CHUNK_BYTES || chunk == summary.footer {
            Self::Small
        } else {
            Self::Large
        }
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct WarmRequest {
    segments: Vec<SegmentDemand>,
}

declare_rpc!(341, WarmRequest => Reply<()>);

/// From a new replica of `unit`: asks for the segments whose home it is.
#[derive(Serialize, Deserialize)]
pub(crate) struct HomeSegmentsRequest {
    pub unit: UnitKey,
}

// Each segment with its small chunks that are in memory.
declare_rpc!(347, HomeSegmentsRequest => Reply<Vec<(SegmentDemand, Vec<ChunkRange>)>>);

struct DueSegment {
    demand: SegmentDemand,
    chunks: Arc<[ChunkRange]>,
    /// What the memory tier evicts for it, or of it, fits in the disk tier.
    fits_on_disk: bool,
    /// What a check limits the idle time of its chunks to.
    idle_time: Duration,
}

impl DueSegment {
    fn new(
        demand: SegmentDemand,
        chunks: Arc<[ChunkRange]>,
        fits_on_disk: bool,
        wall_time: Timestamp,
    ) -> Self {
        let is_aged = compute_age(&demand.summary, wall_time) >= MIN_AGED_SEGMENT_AGE;
        let idle_time = if is_aged { Duration::ZERO } else { OWNED_CHUNK_IDLE_TIME };
        Self { demand, chunks, fits_on_disk, idle_time }
    }
}

fn compute_age(summary: &SegmentSummary, wall_time: Timestamp) -> Timestamp {
    wall_time.saturating_sub(summary.time_range.end).max(0)
}

fn create_background_read(source: SegmentSource, chunk: ChunkRange) -> ChunkRead {
    ChunkRead { store_access: StoreAccess::Preferred, ..ChunkRead::new(source, chunk) }
}

impl SearcherNode {
    /// Counts a search of `tasks` on this node.
    pub(crate) fn record_demand<'a>(&self, tasks: impl Iterator<Item = &'a SegmentTask>) {
        if !self.config.warms_homes {
            return;
        }
        let (now, wall_time) = (self.environment.get_monotonic_time(), self.environment.get_wall_time());
        let mut tasks = tasks
            .filter(|SegmentTask { entry, .. }| {
                let (summary, age) = (&entry.summary, compute_age(&entry.summary, wall_time));
                summary.byte_count >= MIN_WARMED_SEGMENT_BYTES
                    && entry.location != SegmentLocation::Fresh
                    && age <= RECENT_SPAN
                    && (summary.byte_count >= self.config.min_run_segment_bytes
                        || summary.row_count >= self.config.min_run_segment_rows
                        || age >= MIN_SMALL_SEGMENT_AGE)
            })
            .peekable();
        if tasks.peek().is_none() {
            return;
        }
        let mut searched = self.demands.searched.lock();
        for SegmentTask { entry, placement, .. } in tasks {
            if searched.len() >= MAX_SEGMENT_COUNT && !searched.contains_key(&entry.summary.id) {
                continue;
            }
            let home =
                SegmentPlacement { unit: placement.fetch_unit.unwrap_or(placement.unit), fetch_unit: None };
            let source =
                SegmentSource { is_in_large_scan: true, ..SegmentSource::new(entry, home, wall_time) };
            let segment = searched.entry(source.segment).or_insert_with(|| {
                let is_aged = compute_age(&entry.summary, wall_time) >= MIN_AGED_SEGMENT_AGE;
                let search_count = if is_aged { MIN_SEARCH_COUNT - 1 } else { 0 };
                let demand = SegmentDemand { source, summary: entry.summary.clone(), search_count };
                SearchedSegment { demand, search_time: now, last_report: None }
            });
            (segment.demand.source, segment.search_time) = (source, now);
            segment.demand.search_count = segment.demand.search_count.saturating_add(1);
        }
        self.demands.search_recorded.notify_one();
    }

    pub(crate) fn serve_warm_request(&self, request: WarmRequest) {
        let (report_time, mut home) = (self.environment.get_monotonic_time(), self.demands.home.lock());
        for demand in request.segments {
            let previous = home.remove(&demand.source.segment);
            let (chunks, check_times) = previous.map(|old| (old.chunks, old.check_times)).unwrap_or_default();
            if home.len() < MAX_SEGMENT_COUNT {
                home.insert(demand.source.segment, HomeSegment { demand, report_time, chunks, check_times });
            }
        }
        self.demands.home_changed[ChunkClass::Small as usize].notify_one();
    }

    pub(crate) fn list_home_segments(&self, unit: UnitKey) -> Vec<(SegmentDemand, Vec<ChunkRange>)> {
        let list_chunks = |HomeSegment { demand, chunks, .. }: &HomeSegment| {
            let chunks = chunks.iter().copied().filter(|chunk| {
                ChunkClass::from_chunk(*chunk, &demand.summary) == ChunkClass::Small
                    && self.reads.loader.cache.is_in_memory(demand.source.segment, *chunk)
            });
            (demand.clone(), chunks.collect())
        };
        let home = self.demands.home.lock();
        home.values()
            .filter(|segment| segment.demand.source.placement.unit == unit)
            .map(list_chunks)
            .collect()
    }

    /// On a new replica of `unit`: copies the small chunks of the segments that `sibling` is the home of, as far as they
    /// have room, and starts to warm the rest.
    pub(crate) async fn take_over_home_segments(&self, unit: UnitKey, sibling: &Arc<Member>) {
        let segments = self.peers.call_peer(sibling, &HomeSegmentsRequest { unit }).await.unwrap_or_default();
        let (loader, wall_time) = (&self.reads.loader, self.environment.get_wall_time());
        for (demand, chunks) in &segments {
            let due = DueSegment::new(demand.clone(), chunks[..].into(), false, wall_time);
            let mut reads = self.list_warming_reads(&due, ChunkClass::Small);
            reads.iter_mut().for_each(|read| read.store_access = StoreAccess::Allowed);
            loader.load_paced(&reads, FillCause::MovedReplica).await;
        }
        self.serve_warm_request(WarmRequest {
            segments: segments.into_iter().map(|(demand, _)| demand).collect(),
        });
    }

    /// Runs until it is dropped.
    pub(crate) async fn run_warming(self: Arc<Self>) {
        futures::join!(
            self.send_demand_reports(),
            self.load_home_segments(ChunkClass::Small),
            self.load_home_segments(ChunkClass::Large)
        );
    }

    async fn send_demand_reports(&self) {
        let start_time = self.environment.get_monotonic_time();
        loop {
            self.demands.search_recorded.notified().await;
            let (now, topology) = (self.environment.get_monotonic_time(), self.peers.topology.get_topology());
            let interval_number = (now - start_time).as_secs() / REPORT_INTERVAL.as_secs();
            let (mut requests, mut homes) = (BTreeMap::new(), HashMap::default());
            self.demands.searched.lock().retain(|_, SearchedSegment { demand, search_time, last_report }| {
                let unit = demand.source.placement.unit;
                let members = homes.entry(unit).or_insert_with(|| topology.list_serving_replicas(unit));
                let member_hash = members.iter().fold(0, |hash, member| mix_hashes(hash, member.id.0));
                let report = (interval_number, member_hash);
                if last_report.map_or(demand.search_count >= MIN_SEARCH_COUNT, |last| last != report) {
                    for &member in &*members {
                        let (_, request) = requests
                            .entry(member.id)
                            .or_insert((member, WarmRequest { segments: Vec::new() }));
                        request.segments.push(demand.clone());
                    }
                    if last_report.replace(report).is_some_and(|(number, _)| number != interval_number) {
                        demand.search_count /= 2;
                    }
                }
                now - *search_time < DEMAND_RETENTION
            });
            let calls: Vec<_> = (requests.into_values())
                .map(|(member, request)| async move {
                    match self.peers.is_local(member) {
                        true => self.serve_warm_request(request),
                        false => _ = self.peers.call_unless_unresponsive(member, &request).await,
                    }
                })
                .collect();
            futures::join!(join_all(calls), self.environment.sleep(ROUND_INTERVAL));
        }
    }

    /// The segments whose chunks of `class` are due for a check, with the highest demand last.
    fn list_due_segments(&self, class: ChunkClass) -> Vec<DueSegment> {
        let (now, topology) = (self.environment.get_monotonic_time(), self.peers.topology.get_topology());
        let wall_time = self.environment.get_wall_time();
        let (mut home, mut served_units) = (self.demands.home.lock(), HashMap::default());
        home.retain(|_, HomeSegment { demand, report_time, .. }| {
            let (unit, idle_duration) = (demand.source.placement.unit, now - *report_time);
            // The sender may have learned of a change before this node.
            idle_duration < 4 * ROUND_INTERVAL
                || idle_duration < DEMAND_RETENTION
                    && compute_age(&demand.summary, wall_time) <= RECENT_SPAN
                    && *served_units.entry(unit).or_insert_with(|| {
                        let mut loading =
                            topology.list_replicas(unit, |state| state == ReplicaState::Loading);
                        topology.is_serving(unit, self.local_member.id)
                            || loading.any(|member| self.peers.is_local(member))
                    })
        });
        let mut segments = Vec::from_iter(home.values());
        segments.sort_by_cached_key(|HomeSegment { demand, .. }| {
            let age = compute_age(&demand.summary, wall_time).min(RECENT_SPAN);
            Reverse((u64::from(demand.search_count) + 1) << (age / DEMAND_DOUBLING_AGE))
        });
        let mut disk_bytes = self.reads.loader.cache.get_disk_capacity() / 100 * WARM_DISK_PERCENT;
        let mut due_segments = Vec::new();
        for HomeSegment { demand, chunks, check_times, .. } in segments {
            disk_bytes = disk_bytes.saturating_sub(demand.source.byte_count);
            if check_times[class as usize] <= now && (class == ChunkClass::Small || !chunks.is_empty()) {
                due_segments.push(DueSegment::new(demand.clone(), chunks.clone(), disk_bytes > 0, wall_time));
            }
        }
        due_segments.reverse();
        due_segments
    }

    async fn load_home_segments(&self, class: ChunkClass) {
        let max_load_count = PENDING_SEGMENTS_PER_CORE[class as usize] * self.environment.get_core_count();
        let (mut loads, mut due_segments, mut plan_time) =
            (FuturesUnordered::new(), Vec::new(), MonotonicTime::default());
        loop {
            let wait_for_change = async move {
                self.environment.sleep_until(plan_time + ROUND_INTERVAL).await;
                let change = self.demands.home_changed[class as usize].notified();
                self.environment.run_with_timeout(CHECK_INTERVAL / 4, change).await;
            };
            tokio::select! {
                biased;
                () = wait_for_change => {
                    (due_segments, plan_time) = (self.list_due_segments(class), self.environment.get_monotonic_time());
                    // A check that waits for its turn to load must not let the cached chunks look idle.
                    due_segments.retain(|due| self.renew_chunks(due, class));
                }
                Some(()) = loads.next() => {}
            }
            while loads.len() < max_load_count
                && let Some(due) = due_segments.pop()
            {
                self.postpone_check(&due, class);
                loads.push(self.warm_segment(due, class));
            }
        }
    }

    fn postpone_check(&self, due: &DueSegment, class: ChunkClass) {
        if let Some(segment) = self.demands.home.lock().get_mut(&due.demand.source.segment) {
            segment.check_times[class as usize] = self.environment.get_monotonic_time() + CHECK_INTERVAL;
        }
    }

    /// Counts the chunks of `class` as used. Returns whether some are missing and have room.
    fn renew_chunks(&self, due: &DueSegment, class: ChunkClass) -> bool {
        let (cache, summary) = (&self.reads.loader.cache, &due.demand.summary);
        let chunks = due.chunks.iter().copied();
        match due.fits_on_disk {
            true => cache.renew_on_disk(summary.id),
            false => cache.renew_in_memory(
                summary.id,
                chunks.filter(|chunk| ChunkClass::from_chunk(*chunk, summary) == class),
                due.idle_time,
            ),
        }
        let needs_load = due.chunks.is_empty() || !self.list_warming_reads(due, class).is_empty();
        if !needs_load {
            self.postpone_check(due, class);
        }
        needs_load
    }

    /// The missing chunks of `class`, if the caches have room for them.
    fn list_warming_reads(&self, due: &DueSegment, class: ChunkClass) -> Vec<ChunkRead> {
        let (cache, SegmentDemand { source, summary, .. }) = (&self.reads.loader.cache, &due.demand);
        let chunks = due.chunks.iter().copied().filter(|chunk| {
            ChunkClass::from_chunk(*chunk, summary) == class
                && !cache.is_in_memory(summary.id, *chunk)
                && !cache.is_on_disk(summary.id, *chunk)
        });
        let mut reads = Vec::from_iter(chunks.map(|chunk| create_background_read(*source, chunk)));
        let idle_time = due.idle_time + 2 * CHECK_INTERVAL;
        if !due.fits_on_disk && !cache.has_room(reads.iter().map(|read| read.chunk), idle_time) {
            reads.clear();
        }
        reads
    }

    /// A chunk that fails is loaded by the next check, or by a search that needs it.
    async fn warm_segment(&self, mut due: DueSegment, class: ChunkClass) {
        let (loader, SegmentDemand { source, summary, .. }) = (&self.reads.loader, &due.demand);
        let is_new = due.chunks.is_empty();
        if is_new {
            let reads = [create_background_read(*source, summary.footer)];
            loader.load_paced(&reads, FillCause::Warming).await;
            let Some(footer) = loader.cache.get(summary.id, summary.footer).await else { return };
            let Ok(reader) = dunlin_segment::SegmentReader::open(summary, footer) else { return };
            due.chunks = reader.list_chunks().into();
        }
        let cause = [FillCause::Warming, FillCause::RowWarming][class as usize];
        loader.load_paced(&self.list_warming_reads(&due, class), cause).await;
        if is_new && let Some(segment) = self.demands.home.lock().get_mut(&source.segment) {
            segment.chunks = due.chunks;
            self.demands.home_changed[ChunkClass::Large as usize].notify_one();
        }
    }
}
