//! Holds the combined segments of a searcher, and builds them in the background. See `journal/combined-segments.md`.
//!
//! Invariants: a segment is a member of at most one combined segment here. A node has one round of builds in progress,
//! and no search waits for it. Only the tenant that holds the most bytes loses a combined segment for lack of memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_cache::{BoundedCache, create_cache};
use dunlin_core::{ChunkRange, CpuPriority, Environment, HashMap, MonotonicTime, SegmentId, TimeRange};
use dunlin_protocol::IndexMetadata;
use dunlin_segment::{ColumnPaths, CombinedInput, CombinedSegment, ReadError, SegmentReader};
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::SearcherConfig;
use crate::fill::{ChunkRead, FillCause};
use crate::messages::SegmentTask;
use crate::reading::{SegmentJob, SegmentReads};

/// Scanning a larger segment costs more than opening it.
const MAX_MEMBER_ROW_COUNT: u32 = 16_384;
/// Every member saves the same time, so small ones get the memory first: one of up to this many rows is combined only
/// while under this percentage of the capacity is used.
const MEMBER_CLASSES: [(u32, u64); 3] = [(MAX_MEMBER_ROW_COUNT, 30), (4_095, 75), (255, 95)];
const MAX_MEMBER_BYTES: u64 = 2 << 20;
/// The limits of one combined segment. The last two bound the memory of its build, as they do for a stored row group.
const MAX_ROW_COUNT: u64 = 65_536;
const MAX_MEMBER_COUNT: usize = 1_024;
const MAX_SOURCE_BYTES: u64 = 48 << 20;
const MAX_COLUMN_COUNT: u64 = 65_536;
/// Combining this many rows costs about as much as one more search of their segment: some of their columns, and all.
const ROWS_PER_SEARCH: [u32; 2] = [1_024, 256];
/// Builds combine the paths that their tenant has searched this recently, and their results are dropped at this age.
const RETENTION: Duration = Duration::from_secs(600);
const MAX_PATH_COUNT: usize = 64;
/// After each this many searches, a combined segment is dropped if they used little of it.
const REVIEW_INTERVAL: u32 = 32;
/// A round of builds is followed by a pause of this much, or of its own duration.
const MIN_BUILD_PAUSE: Duration = Duration::from_millis(250);
const MEMBER_OVERHEAD_BYTES: usize = 128;

pub(crate) struct Combination {
    pub combined: CombinedSegment,
    /// Parallel to the inputs of `combined`.
    pub members: Vec<(SegmentId, TimeRange)>,
    paths: ColumnPaths,
}

struct Entry {
    combination: Arc<Combination>,
    tenant: u64,
    byte_count: u64,
    build_time: MonotonicTime,
    /// Since the last review: the searches, and whether each member was in one.
    search_count: u32,
    was_searched: Vec<bool>,
}

#[derive(Default)]
struct State {
    /// By a number that ascends with the time of the build.
    entries: BTreeMap<u64, Entry>,
    next_number: u64,
    /// The number of each member's entry, and its position there.
    members: HashMap<SegmentId, (u64, u16)>,
    tenant_bytes: BTreeMap<u64, u64>,
    /// By tenant, when each path was last searched.
    path_times: HashMap<u64, BTreeMap<String, MonotonicTime>>,
}

/// The tasks of one search that have one plan, and whose segments one combined segment has.
pub(crate) struct CombinedTasks {
    pub combination: Arc<Combination>,
    /// Each has the position of its member and its task index.
    pub members: Vec<(usize, usize)>,
}

/// Segments with one plan that are due to be combined, each with its index.
pub(crate) struct BuildRequest {
    pub reads_all_paths: bool,
    pub tasks: Vec<(SegmentTask, Arc<IndexMetadata>)>,
}

pub(crate) struct CombinedCache {
    capacity_bytes: u64,
    builds_eagerly: bool,
    state: Mutex<State>,
    /// How often each segment was searched by itself.
    search_counts: BoundedCache<SegmentId, u32>,
    builds: Arc<Semaphore>,
    /// Its one permit is held while the chunks that a round lacked are loaded.
    loads: Arc<Semaphore>,
}

/// A segment with deleted rows is searched by itself.
pub(crate) fn may_combine_segment(task: &SegmentTask) -> bool {
    let summary = &task.entry.summary;
    (1..=MAX_MEMBER_ROW_COUNT).contains(&summary.row_count)
        && summary.byte_count <= MAX_MEMBER_BYTES
        && task.entry.deletes.is_none()
}

impl Entry {
    /// Whether most of its rows are no longer searched, as when indexers have merged them, or it is better merged with others.
    fn is_wasteful(&self) -> bool {
        let combined = &self.combination.combined;
        let positions = (0..self.was_searched.len()).filter(|&position| self.was_searched[position]);
        let (member_count, row_count) = positions.fold((0, 0), |(member_count, row_count), position| {
            (member_count + 1, row_count + combined.get_member_rows(position).len() as u64)
        });
        2 * row_count < combined.segment.summary.row_count.into()
            || member_count < MAX_MEMBER_COUNT / 8 && row_count < MAX_ROW_COUNT / 8
    }
}

impl State {
    fn count_bytes(&self) -> u64 {
        self.tenant_bytes.values().sum()
    }

    fn find_largest_tenant(&self) -> Option<(u64, u64)> {
        self.tenant_bytes.iter().map(|(tenant, bytes)| (*tenant, *bytes)).max_by_key(|tenant| tenant.1)
    }

    fn remove_entry(&mut self, number: u64) {
        let Some(entry) = self.entries.remove(&number) else { return };
        for (id, _) in &entry.combination.members {
            if self.members.get(id).is_some_and(|member| member.0 == number) {
                self.members.remove(id);
            }
        }
        self.tenant_bytes.entry(entry.tenant).and_modify(|bytes| *bytes -= entry.byte_count);
        self.tenant_bytes.retain(|_, bytes| *bytes > 0);
    }
}

impl CombinedCache {
    pub(crate) fn new(config: &SearcherConfig) -> Arc<Self> {
        Arc::new(Self {
            capacity_bytes: config.combined_cache_bytes,
            builds_eagerly: config.builds_indexes_eagerly,
            state: Mutex::default(),
            search_counts: create_cache(8 << 20, |_| 0),
            builds: Arc::new(Semaphore::new(1)),
            loads: Arc::new(Semaphore::new(1)),
        })
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.state.lock().count_bytes()
    }

    pub(crate) fn expire_entries(&self, now: MonotonicTime) {
        let state = &mut *self.state.lock();
        while let Some((&number, entry)) = state.entries.first_key_value()
            && now - entry.build_time > RETENTION
        {
            state.remove_entry(number);
        }
        state.path_times.retain(|_, times| {
            times.retain(|_, time| now - *time <= RETENTION);
            !times.is_empty()
        });
    }

    /// Groups `segments`, each with its task index, by the combined segments that have them with `paths`. Appends the
    /// task indexes of the others to `uncombined`.
    pub(crate) fn group_tasks(
        &self,
        (tenant, now): (u64, MonotonicTime),
        paths: &ColumnPaths,
        segments: &[(SegmentId, usize)],
        uncombined: &mut Vec<usize>,
    ) -> Vec<CombinedTasks> {
        let state = &mut *self.state.lock();
        if let ColumnPaths::Listed(paths) = paths {
            let times = state.path_times.entry(tenant).or_default();
            times.extend(paths.iter().take(MAX_PATH_COUNT).map(|path| (path.clone(), now)));
            while times.len() > MAX_PATH_COUNT
                && let Some((path, _)) = times.iter().min_by_key(|entry| entry.1)
            {
                times.remove(&path.clone());
            }
        }
        let mut found = Vec::with_capacity(segments.len());
        for (id, task_index) in segments {
            match state.members.get(id) {
                Some(&(number, position)) => found.push((number, usize::from(position), *task_index)),
                None => uncombined.push(*task_index),
            }
        }
        found.sort_by_key(|member| member.0);
        let mut groups = Vec::new();
        for members in found.chunk_by(|left, right| left.0 == right.0) {
            let number = members[0].0;
            let Some(entry) = state.entries.get_mut(&number) else {
                uncombined.extend(members.iter().map(|member| member.2));
                continue;
            };
            members.iter().for_each(|member| entry.was_searched[member.1] = true);
            if entry.combination.paths.covers_paths(paths) {
                let members = members.iter().map(|member| (member.1, member.2)).collect();
                groups.push(CombinedTasks { combination: entry.combination.clone(), members });
            } else {
                uncombined.extend(members.iter().map(|member| member.2));
            }
            entry.search_count += 1;
            if entry.search_count.is_multiple_of(REVIEW_INTERVAL) {
                match entry.is_wasteful() {
                    true => state.remove_entry(number),
                    false => entry.was_searched.fill(false),
                }
            }
        }
        groups
    }

    /// Records a search of the segment by itself. Returns whether such searches have cost as much as combining it would.
    pub(crate) fn record_search(&self, task: &SegmentTask, reads_all_paths: bool) -> bool {
        let summary = &task.entry.summary;
        let (count, max_count) = (self.search_counts.get(&summary.id).unwrap_or(0), 1 + MAX_MEMBER_ROW_COUNT);
        if count < max_count {
            self.search_counts.insert(summary.id, count + 1);
        }
        self.builds_eagerly || count > summary.row_count / ROWS_PER_SEARCH[usize::from(reads_all_paths)]
    }

    /// `None` during a round of builds and the pause after it.
    pub(crate) fn try_start_round(&self) -> Option<OwnedSemaphorePermit> {
        self.builds.clone().try_acquire_owned().ok()
    }

    fn list_recent_paths(&self, tenant: u64) -> ColumnPaths {
        let state = self.state.lock();
        ColumnPaths::Listed(
            state.path_times.get(&tenant).into_iter().flat_map(BTreeMap::keys).cloned().collect(),
        )
    }

    /// The most rows of a new member, or 0 if none fits. A much larger tenant leaves room for small ones, since it loses its own.
    pub(crate) fn find_max_member_rows(&self, tenant: u64) -> u32 {
        let (state, margin) = (self.state.lock(), self.capacity_bytes / 8);
        let (used_bytes, own_bytes) =
            (state.count_bytes(), state.tenant_bytes.get(&tenant).copied().unwrap_or(0));
        let has_larger_tenant =
            state.find_largest_tenant().is_some_and(|(_, bytes)| bytes > own_bytes + margin);
        let used_bytes = if has_larger_tenant { used_bytes.min(self.capacity_bytes / 2) } else { used_bytes };
        let fitting =
            MEMBER_CLASSES.iter().find(|(_, percent)| used_bytes < self.capacity_bytes / 100 * percent);
        fitting.map_or(0, |(row_count, _)| *row_count)
    }

    fn insert_combination(&self, tenant: u64, combination: Combination, build_time: MonotonicTime) {
        let (state, member_count) = (&mut *self.state.lock(), combination.members.len());
        let (number, mut old_numbers) = (state.next_number, Vec::new());
        state.next_number += 1;
        for (position, (id, _)) in (0..).zip(&combination.members) {
            old_numbers.extend(state.members.insert(*id, (number, position)).map(|member| member.0));
        }
        let byte_count =
            (combination.combined.get_memory_size() + member_count * MEMBER_OVERHEAD_BYTES) as u64;
        *state.tenant_bytes.entry(tenant).or_default() += byte_count;
        let (combination, was_searched) = (Arc::new(combination), vec![false; member_count]);
        let entry = Entry { combination, tenant, byte_count, build_time, search_count: 0, was_searched };
        state.entries.insert(number, entry);
        // No search would find an entry that has lost all its members, so none would review it.
        old_numbers.dedup();
        for old_number in old_numbers {
            let has_member =
                |(id, _): &(SegmentId, _)| state.members.get(id).is_some_and(|member| member.0 == old_number);
            if state
                .entries
                .get(&old_number)
                .is_some_and(|entry| !entry.combination.members.iter().any(has_member))
            {
                state.remove_entry(old_number);
            }
        }
        while state.count_bytes() > self.capacity_bytes
            && let Some((tenant, _)) = state.find_largest_tenant()
            && let Some((&number, _)) = state.entries.iter().find(|(_, entry)| entry.tenant == tenant)
        {
            state.remove_entry(number);
        }
    }

    /// Combines as many of the first of `tasks` as fit together, and removes them. Those that lack chunks are omitted, and
    /// their reads are appended to `missing`.
    fn combine_first_tasks(
        reads: &SegmentReads,
        paths: ColumnPaths,
        tasks: &mut std::collections::VecDeque<(SegmentJob, Arc<IndexMetadata>)>,
        missing: &mut Vec<ChunkRead>,
    ) -> Option<Combination> {
        type Member = (Arc<SegmentReader>, HashMap<ChunkRange, Bytes>, Arc<IndexMetadata>);
        let (mut members, mut totals) = (Vec::<Member>::new(), [0; 3]);
        while members.len() < MAX_MEMBER_COUNT
            && let Some((job, index)) = tasks.pop_front()
        {
            let pinned = reads.pin_chunks(&job.entry.summary, |reader, chunks| {
                reader.require_combined_chunks(chunks, &paths)
            });
            let (reader, chunks) = match pinned {
                Ok(pinned) => pinned,
                Err(ReadError::NeedChunks(chunks)) => {
                    missing.extend(chunks.into_iter().map(|chunk| ChunkRead::new(job.source, chunk)));
                    continue;
                }
                // The segment's own job reports it.
                Err(ReadError::Failed(_)) => continue,
            };
            let sizes = [
                reader.get_summary().row_count.into(),
                reader.get_source_byte_count(),
                reader.get_column_count() as u64,
            ];
            let limits = [MAX_ROW_COUNT, MAX_SOURCE_BYTES, MAX_COLUMN_COUNT];
            if (0..3).all(|kind| totals[kind] + sizes[kind] <= limits[kind]) {
                (0..3).for_each(|kind| totals[kind] += sizes[kind]);
                members.push((reader, chunks, index));
            } else if !members.is_empty() {
                tasks.push_front((job, index));
                break;
            }
        }
        let inputs = Vec::from_iter(members.iter().map(|(reader, source, index)| CombinedInput {
            index_name: &index.name,
            reader,
            source,
        }));
        let combined = CombinedSegment::build(&inputs, &paths).ok()?;
        let summaries = inputs.iter().map(|input| input.reader.get_summary());
        Some(Combination {
            combined,
            members: summaries.map(|summary| (summary.id, summary.time_range)).collect(),
            paths,
        })
    }

    /// Runs one round of builds. A failed build costs only time.
    pub(crate) async fn run_builds(
        self: Arc<Self>,
        environment: Environment,
        reads: Arc<SegmentReads>,
        (tenant, _permit): (u64, OwnedSemaphorePermit),
        requests: Vec<BuildRequest>,
    ) {
        let (mut missing, mut build_duration) = (Vec::new(), Duration::ZERO);
        for BuildRequest { reads_all_paths, tasks } in requests {
            let wall_time = environment.get_wall_time();
            let jobs = tasks.into_iter().map(|(task, index)| (SegmentJob::new(0, &task, wall_time), index));
            let mut tasks = std::collections::VecDeque::from_iter(jobs);
            loop {
                let max_row_count = self.find_max_member_rows(tenant);
                tasks.retain(|(job, _)| job.entry.summary.row_count <= max_row_count);
                if tasks.is_empty() {
                    break;
                }
                let paths = if reads_all_paths { ColumnPaths::All } else { self.list_recent_paths(tenant) };
                let (reads, clock) = (reads.clone(), environment.clone());
                let build = move || {
                    let (start_time, mut missing) = (clock.get_monotonic_time(), Vec::new());
                    let combination = Self::combine_first_tasks(&reads, paths, &mut tasks, &mut missing);
                    (combination, tasks, missing, clock.get_monotonic_time() - start_time)
                };
                let Ok(built) = environment.run_tenant_job(CpuPriority::Background, tenant, build).await
                else {
                    return;
                };
                if let Some(combination) = built.0 {
                    self.insert_combination(tenant, combination, environment.get_monotonic_time());
                }
                (tasks, build_duration) = (built.1, build_duration + built.3);
                missing.extend(built.2);
            }
        }
        tracing::debug!(
            ?build_duration,
            missing_chunk_count = missing.len(),
            byte_count = self.count_bytes(),
            "combined small segments"
        );
        if let Ok(permit) = self.loads.clone().try_acquire_owned() {
            environment.spawn_task(async move {
                reads.loader.load_paced(&missing, FillCause::Prefetch).await;
                drop(permit);
            });
        }
        environment.sleep(build_duration.max(MIN_BUILD_PAUSE)).await;
    }
}
