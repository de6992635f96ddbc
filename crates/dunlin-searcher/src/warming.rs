//! Keeps one whole copy of the last hour's searched segments in the tier's caches. See `journal/cache-warming.md`.
//!
//! A segment's home is the unit that serves its fetches. Roots tell homes which segments their searches for hits cover,
//! and each home loads those with the most demand per byte. Fetches then find every row group, and other searchers
//! get columns from the home instead of the owner or the store. Aged segments go first: a full owner has evicted those.
//!
//! Invariants: no search waits for a warming read of the store. Demand counts searches, never their delay. A home loads
//! a bounded share of each cache tier, and each side tracks at most `MAX_SEGMENT_COUNT` segments.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{Member, ReplicaState, UnitKey};
use dunlin_core::{ChunkRange, HashMap, MonotonicTime, SegmentId, Timestamp};
use dunlin_protocol::{SegmentLocation, declare_rpc};
use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::config::RECENT_SPAN;
use crate::demand::{DEMAND_WINDOW, Demand, HomeSegment, SearchedSegment};
use crate::fill::{ChunkRead, FillCause, SegmentSource, StoreAccess, split_reads};
use crate::messages::SegmentTask;
use crate::node::SearcherNode;
use crate::peers::Reply;
use crate::placement::Placement;
use crate::reading::SegmentJob;
use crate::units::mix_hashes;

const MINUTE: Timestamp = 60_000_000_000;
const MAX_SEGMENT_COUNT: usize = 30_000;
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// A root reports a segment to the same searchers at most this often.
const REPORT_INTERVAL: Duration = Duration::from_secs(20);
/// A home forgets a segment that no root has reported for this long.
const HOME_RETENTION: Duration = Duration::from_secs(180);
/// One search is no evidence of another. It suffices for an aged segment, since the next would wait for the store.
const MIN_SEARCH_COUNT: u32 = 2;
/// An owner's cache holds about an hour, small segments first. So it may lack a large one that is older than this.
const MIN_AGED_SEGMENT_AGE: Timestamp = 25 * MINUTE;
/// The older a segment is, the likelier a miss waits for the store. Its demand counts double for each such age.
const DEMAND_DOUBLING_AGE: Timestamp = 8 * MINUTE;
/// The chunks of an aged segment count as used at this interval, since searches read most of them rarely.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(4);
/// A loaded segment keeps its share of the cache unless another has this many times its demand.
const LOADED_DEMAND_FACTOR: f32 = 4.0;
const WARM_DISK_PERCENT: u64 = 80;
/// A smaller segment is not warmed. Its owner keeps it longest, and sends it in one response.
const MIN_LARGE_SEGMENT_BYTES: u64 = 1 << 20;
/// A segment that may be merged again is not loaded before this age.
const MIN_SMALL_SEGMENT_AGE: Timestamp = MINUTE;
/// One read of the store.
const BATCH_BYTES: u64 = 3 << 20;
/// About 120 MB/s at the store's latency.
const PENDING_KIB_PER_CORE: usize = 24 << 10;
const PENDING_SEGMENTS_PER_CORE: usize = 8;
/// A batch holds its permits at least this long, which limits the rate when its source is fast.
const MIN_BATCH_DURATION: Duration = Duration::from_millis(150);
/// No batch starts while searches wait longer than this for a core.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(20);

#[derive(Serialize, Deserialize)]
pub(crate) struct WarmRequest {
    segments: Vec<(SegmentTask, f32)>,
}

declare_rpc!(341, WarmRequest => Reply<()>);

/// From a new replica of `unit`: asks for the segments whose home it is.
#[derive(Serialize, Deserialize)]
pub(crate) struct HomeSegmentsRequest {
    pub unit: UnitKey,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HomeSegments {
    request: WarmRequest,
    loaded_aged_ids: Vec<SegmentId>,
}

declare_rpc!(347, HomeSegmentsRequest => Reply<HomeSegments>);

struct DueSegment {
    task: SegmentTask,
    /// It does not fit in the share of the memory tier.
    is_for_disk: bool,
    priority: f32,
}

/// A full owner evicts large segments in descending order of this.
fn compute_eviction_age(task: &SegmentTask, wall_time: Timestamp) -> Timestamp {
    wall_time.saturating_sub(task.entry.summary.time_range.end).clamp(0, RECENT_SPAN)
}

fn is_aged(task: &SegmentTask, wall_time: Timestamp) -> bool {
    compute_eviction_age(task, wall_time) >= MIN_AGED_SEGMENT_AGE
}

impl SearcherNode {
    /// Counts a search of the tasks of `placement`. One without hits reads few columns, so it counts only for aged segments.
    pub(crate) fn record_demand(&self, placement: &Placement<'_>, has_hits: bool) {
        if self.config.warm_cache_percent == 0 {
            return;
        }
        let (now, wall_time) = (self.environment.get_monotonic_time(), self.environment.get_wall_time());
        let tasks = placement.tasks.iter().filter(|task| {
            let summary = &task.entry.summary;
            let age = wall_time.saturating_sub(summary.time_range.end);
            task.entry.location != SegmentLocation::Fresh
                && summary.byte_count >= MIN_LARGE_SEGMENT_BYTES
                && age <= RECENT_SPAN
                && (has_hits || is_aged(task, wall_time))
                && (summary.byte_count >= self.config.min_run_segment_bytes
                    || summary.row_count >= self.config.min_run_segment_rows
                    || age >= MIN_SMALL_SEGMENT_AGE)
        });
        let byte_count: u64 = tasks.clone().map(|task| task.entry.summary.byte_count).sum();
        if byte_count == 0 {
            return;
        }
        let mut searched = self.demands.searched.lock();
        for task in tasks {
            if searched.len() >= MAX_SEGMENT_COUNT && !searched.contains_key(&task.entry.summary.id) {
                continue;
            }
            let segment = searched.entry(task.entry.summary.id).or_insert_with(|| SearchedSegment {
                task: task.clone(),
                demand: Demand::default(),
                search_count: 0,
                last_report: None,
            });
            segment.task = placement.place_fetch(task);
            let value = segment.demand.get_value(now) + 1.0 / byte_count as f32;
            segment.demand = Demand { value, update_time: now };
            let search_count = if is_aged(task, wall_time) { MIN_SEARCH_COUNT } else { 1 };
            segment.search_count = segment.search_count.saturating_add(search_count);
        }
        self.demands.search_recorded.notify_one();
    }

    pub(crate) fn serve_warm_request(&self, request: WarmRequest) {
        let (now, mut home) = (self.environment.get_monotonic_time(), self.demands.home.lock());
        for (task, value) in request.segments {
            let previous = home.remove(&task.entry.summary.id);
            let (demand, load) = previous.map(|old| (old.demand, old.load)).unwrap_or_default();
            let demand = Demand { value: demand.get_value(now).max(value), update_time: now };
            if home.len() < MAX_SEGMENT_COUNT {
                home.insert(task.entry.summary.id, HomeSegment { task, demand, load });
            }
        }
        self.demands.report_received.notify_one();
    }

    pub(crate) fn list_home_segments(&self, unit: UnitKey) -> HomeSegments {
        let (now, wall_time) = (self.environment.get_monotonic_time(), self.environment.get_wall_time());
        let home = self.demands.home.lock();
        let segments = home.values().filter(|segment| segment.task.placement.unit == unit);
        let loaded = segments
            .clone()
            .filter(|segment| !segment.load.chunks.is_empty() && is_aged(&segment.task, wall_time));
        HomeSegments {
            loaded_aged_ids: loaded.map(|segment| segment.task.entry.summary.id).collect(),
            request: WarmRequest {
                segments: segments
                    .map(|segment| (segment.task.clone(), segment.demand.get_value(now)))
                    .collect(),
            },
        }
    }

    /// On a new replica of `unit`: starts to load the segments that `sibling` is the home of, and waits for the aged ones
    /// that it has.
    pub(crate) async fn take_over_home_segments(&self, unit: UnitKey, sibling: &Arc<Member>) {
        let Ok(HomeSegments { request, loaded_aged_ids: mut pending }) =
            self.peers.call_peer(sibling, &HomeSegmentsRequest { unit }).await
        else {
            return;
        };
        self.serve_warm_request(request);
        while !pending.is_empty() {
            self.environment.sleep(MIN_BATCH_DURATION).await;
            let home = self.demands.home.lock();
            pending.retain(|id| home.get(id).is_some_and(|segment| !segment.load.is_settled));
        }
    }

    /// Runs until it is dropped.
    pub(crate) async fn run_warming(self: Arc<Self>) {
        futures::join!(self.send_demand_reports(), self.load_home_segments());
    }

    async fn send_demand_reports(&self) {
        loop {
            self.demands.search_recorded.notified().await;
            let (now, topology) = (self.environment.get_monotonic_time(), self.peers.topology.get_topology());
            let (mut requests, mut homes) = (BTreeMap::new(), HashMap::default());
            self.demands.searched.lock().retain(|_, segment| {
                let unit = segment.task.placement.unit;
                let members = homes.entry(unit).or_insert_with(|| topology.list_serving_replicas(unit));
                let member_hash = members.iter().fold(0, |hash, member| mix_hashes(hash, member.id.0));
                let is_due = segment.last_report.is_none_or(|(time, hash)| {
                    hash != member_hash || segment.demand.update_time - time >= REPORT_INTERVAL
                });
                if is_due && segment.search_count >= MIN_SEARCH_COUNT {
                    segment.last_report = Some((now, member_hash));
                    for &member in &*members {
                        let (_, request) = requests
                            .entry(member.id)
                            .or_insert((member, WarmRequest { segments: Vec::new() }));
                        request.segments.push((segment.task.clone(), segment.demand.get_value(now)));
                    }
                }
                now - segment.demand.update_time < DEMAND_WINDOW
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

    /// The segments that fit in this node's share and are not loaded, with the highest demand last. A segment that is
    /// still reported is checked for evicted chunks after `DEMAND_WINDOW`.
    fn list_due_segments(&self) -> Vec<DueSegment> {
        let (now, topology) = (self.environment.get_monotonic_time(), self.peers.topology.get_topology());
        let (mut home, mut served_units) = (self.demands.home.lock(), HashMap::default());
        home.retain(|_, segment| {
            let unit = segment.task.placement.unit;
            let idle_duration = now - segment.demand.update_time;
            // The root may have learned of a change before this node.
            idle_duration < 4 * ROUND_INTERVAL
                || idle_duration < HOME_RETENTION
                    && *served_units.entry(unit).or_insert_with(|| {
                        let mut loading =
                            topology.list_replicas(unit, |state| state == ReplicaState::Loading);
                        topology.is_serving(unit, self.local_member.id)
                            || loading.any(|member| self.peers.is_local(member))
                    })
        });
        let wall_time = self.environment.get_wall_time();
        let has_disk = self.reads.loader.cache.get_disk_capacity() > 0;
        let compute_priority = |segment: &HomeSegment, counts_age: bool| {
            let age = if counts_age { compute_eviction_age(&segment.task, wall_time) } else { 0 };
            segment.demand.get_value(now)
                * segment.load.start_time.map_or(1.0, |_| LOADED_DEMAND_FACTOR)
                * (age as f32 / DEMAND_DOUBLING_AGE as f32).exp2()
        };
        let mut segments: Vec<_> =
            home.values_mut().map(|segment| (compute_priority(segment, true), segment)).collect();
        segments.sort_by(|first, second| second.0.total_cmp(&first.0));
        let cache = &self.reads.loader.cache;
        let mut memory_bytes = (cache.get_memory_capacity() / 100 * self.config.warm_cache_percent)
            .min(self.count_whole_bytes(segments.iter().map(|(_, segment)| &segment.task)));
        let mut total_bytes = memory_bytes + cache.get_disk_capacity() / 100 * WARM_DISK_PERCENT;
        let take_bytes = |free_bytes: &mut u64, segment: &HomeSegment| {
            let remainder = free_bytes.checked_sub(segment.task.entry.summary.byte_count);
            remainder.map(|remainder| *free_bytes = remainder).is_some()
        };
        segments.retain_mut(|(_, segment)| {
            let has_room = take_bytes(&mut total_bytes, segment);
            segment.load.is_settled |= !has_room;
            has_room
        });
        // Age decides which segments are loaded, and demand alone which of those stay in memory.
        segments.sort_by_cached_key(|(_, segment)| Reverse(compute_priority(segment, false).to_bits()));
        let mut due_segments = Vec::new();
        for (priority, segment) in segments {
            let (is_for_disk, load) = (!take_bytes(&mut memory_bytes, segment), &mut segment.load);
            if load.start_time.is_none_or(|time| segment.demand.update_time - time >= DEMAND_WINDOW) {
                due_segments.push(DueSegment { task: segment.task.clone(), is_for_disk, priority });
            } else if now - load.renewal_time >= RENEWAL_INTERVAL && is_aged(&segment.task, wall_time) {
                load.renewal_time = now;
                let id = segment.task.entry.summary.id;
                match has_disk {
                    true => cache.renew_on_disk(id),
                    false => load.chunks.iter().for_each(|chunk| _ = cache.get_from_memory(id, *chunk)),
                }
            }
        }
        due_segments.sort_by(|first, second| first.priority.total_cmp(&second.priority));
        due_segments
    }

    /// The bytes of the first of `tasks` that fit in memory whole, beside the searched columns of the others.
    fn count_whole_bytes<'a>(&self, tasks: impl Iterator<Item = &'a SegmentTask> + Clone) -> u64 {
        let get_searched_bytes = |task: &SegmentTask| match task.placement.unit.is_shard_unit() {
            // `count_spare_bytes` excludes them already.
            true => 0,
            false => self.reads.working_set.get_searched_segment_bytes(task.entry.summary.id),
        };
        let mut spare_bytes =
            self.reads.count_spare_bytes().saturating_sub(tasks.clone().map(get_searched_bytes).sum());
        let take_bytes = |task: &SegmentTask| {
            let byte_count = task.entry.summary.byte_count;
            spare_bytes = spare_bytes.checked_sub(byte_count.saturating_sub(get_searched_bytes(task)))?;
            Some(byte_count)
        };
        tasks.filter_map(take_bytes).sum()
    }

    async fn load_home_segments(&self) {
        let core_count = self.environment.get_core_count();
        let pending_kib = Semaphore::new(PENDING_KIB_PER_CORE * core_count);
        let (mut loads, mut due_segments, mut plan_time) =
            (FuturesUnordered::new(), Vec::new(), MonotonicTime::default());
        loop {
            let wait_for_report = async move {
                self.environment.sleep_until(plan_time + ROUND_INTERVAL).await;
                // Without a report, the plan still renews segments and removes expired ones.
                let report = self.demands.report_received.notified();
                self.environment.run_with_timeout(RENEWAL_INTERVAL, report).await;
            };
            tokio::select! {
                biased;
                () = wait_for_report => {
                    (due_segments, plan_time) = (self.list_due_segments(), self.environment.get_monotonic_time());
                }
                Some(_) = loads.next() => {}
            }
            while loads.len() < PENDING_SEGMENTS_PER_CORE * core_count
                && let Some(due) = due_segments.pop()
            {
                let (id, pending_kib) = (due.task.entry.summary.id, &pending_kib);
                if let Some(segment) = self.demands.home.lock().get_mut(&id) {
                    segment.load.start_time = Some(self.environment.get_monotonic_time());
                }
                loads.push(async move {
                    let chunks = self.warm_segment(due, pending_kib).await.unwrap_or_default();
                    if let Some(HomeSegment { load, .. }) = self.demands.home.lock().get_mut(&id) {
                        (load.chunks, load.is_settled) = (chunks, true);
                    }
                });
            }
        }
    }

    /// Returns the chunks of the segment. One that fails is loaded by the next search that needs it.
    async fn warm_segment(&self, due: DueSegment, pending_kib: &Semaphore) -> Option<Vec<ChunkRange>> {
        let DueSegment { task, is_for_disk, .. } = due;
        let (loader, summary) = (&self.reads.loader, &task.entry.summary);
        let source = SegmentJob::new(0, &task, self.environment.get_wall_time()).source;
        let source = SegmentSource { is_in_large_scan: true, ..source };
        let wait_for_capacity = async || {
            while self.scheduler.get_queue_delay() > MAX_QUEUE_DELAY
                || loader.has_awaited_backlog()
                || loader.is_store_saturated(&source)
                || loader.cache.is_disk_backlogged()
            {
                self.environment.sleep(self.environment.apply_jitter(MIN_BATCH_DURATION)).await;
            }
        };
        wait_for_capacity().await;
        let footer = loader.load_chunks(&[ChunkRead::new(source, summary.footer)], FillCause::Warming).await;
        let reader = dunlin_segment::SegmentReader::open(summary, footer.into_iter().next()?.ok()?).ok()?;
        let chunks = reader.list_chunks();
        let reads: Vec<_> = (chunks.iter().copied())
            .filter(|chunk| {
                !loader.cache.is_on_disk(summary.id, *chunk) && !loader.cache.is_in_memory(summary.id, *chunk)
            })
            .map(|chunk| ChunkRead { store_access: StoreAccess::Preferred, ..ChunkRead::new(source, chunk) })
            .collect();
        let load_batch = async |batch: &[ChunkRead]| {
            let kib = batch.iter().map(|read| read.chunk.length as usize >> 10).sum::<usize>();
            let _permits = pending_kib.acquire_many(kib.min(PENDING_KIB_PER_CORE) as u32).await;
            wait_for_capacity().await;
            let duration = MIN_BATCH_DURATION.mul_f64((kib << 10) as f64 / BATCH_BYTES as f64);
            let load = async {
                loader.load_chunks(batch, FillCause::Warming).await;
                // A hit protects a chunk from early eviction. Without one, a full memory tier passes it on to the disk.
                for read in batch.iter().filter(|_| !is_for_disk) {
                    loader.cache.get_from_memory(summary.id, read.chunk);
                }
            };
            futures::join!(load, self.environment.sleep(duration));
        };
        let mut batches = Vec::new();
        for batch in split_reads(&reads, BATCH_BYTES) {
            batches.push(load_batch(batch));
        }
        join_all(batches).await;
        Some(chunks)
    }
}
