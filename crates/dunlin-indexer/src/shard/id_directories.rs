//! Builds, merges and removes a shard's id directories, as `directory_policy` chooses.
//!
//! Invariants: a directory is complete in the store before it is listed. It holds the keys of a dropped segment for at
//! most `get_removal_delay`, whatever fails. Removing a directory changes no result.

use std::sync::Arc;

use dunlin_core::{ChunkRange, CpuPriority, ErrorKind, HashSet, IdDirectory, Result, SegmentId, Timestamp};
use dunlin_protocol::ListDirectoriesResponse;
use dunlin_segment::{DirectoryWriter, decode_directory_buckets};
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::Shard;
use super::history::History;
use super::streaming_merge::SplitUpload;
use crate::directory_policy::{
    get_removal_delay, has_elapsed, list_settled_segments, plan_directory_merge, take_build_inputs,
};
use crate::format::compute_split_object;
use crate::format::entry::{Key, Segment, StoredDirectory};
use crate::state::ShardState;

/// Of the segments of one build.
const CONCURRENT_READ_COUNT: usize = 16;
/// A merge reads about this much of all its inputs at a time.
const MERGE_STEP_BYTES: u64 = 4 << 20;

fn collect_live_segments(state: &ShardState) -> HashSet<SegmentId> {
    state.indexes.values().flat_map(|index| &index.segments).map(|live| live.segment.get_id()).collect()
}

fn remove_directory(shard: &Shard, state: &mut ShardState, id: SegmentId) {
    if state.id_directories.remove(&id).is_some() {
        state.changed_keys.insert(Key::IdDirectory(id));
        shard.node.segments.resident.retire_segment(id);
    }
}

impl Shard {
    /// Removes the directory `id` if the store lacks its `chunk`. Its segments then enter a new directory.
    pub(crate) async fn check_directory(&self, id: SegmentId, chunk: ChunkRange) -> Result<()> {
        if !self.state.lock().id_directories.contains_key(&id) {
            return Ok(());
        }
        match self.node.segments.verify_directory_chunk(id, chunk).await {
            Err(error) if error.kind == ErrorKind::Corrupt => {
                self.node.report_error(format_args!("reading an id directory of shard {}", self.id), &error);
                remove_directory(self, &mut *self.lock_served_state()?, id);
                Ok(())
            }
            result => result,
        }
    }

    pub(crate) fn list_directories(&self, known_ids: &[SegmentId]) -> ListDirectoriesResponse {
        let directories = &self.state.lock().id_directories;
        let added = directories.iter().filter(|(id, _)| known_ids.binary_search(id).is_err());
        ListDirectoriesResponse {
            removed_ids: known_ids.iter().copied().filter(|id| !directories.contains_key(id)).collect(),
            added: added.map(|(&id, stored)| (compute_split_object(id), stored.directory.clone())).collect(),
        }
    }
}

enum DirectoryJob {
    Build(Vec<Segment>),
    /// The inputs, and the segments that the output keeps.
    Merge(Vec<Arc<IdDirectory>>, HashSet<SegmentId>),
}

/// What an owner remembers between its jobs.
#[derive(Default)]
struct BuildState {
    /// They are damaged, or have keys that no directory takes.
    refused_segments: HashSet<SegmentId>,
    /// Whether the last build left settled segments for the next.
    has_backlog: bool,
}

/// Counts a shard in `Metrics::pending_directory_jobs`.
struct PendingJobGuard<'a>(&'a Shard);

impl Drop for PendingJobGuard<'_> {
    fn drop(&mut self) {
        self.0.node.metrics.pending_directory_jobs.dec();
    }
}

pub(super) struct DirectoryBuilder<'a> {
    pub shard: &'a Shard,
    pub history: &'a History,
}

impl DirectoryBuilder<'_> {
    pub(super) async fn run_directories(&self) {
        let node = &self.shard.node;
        let wait_for_round =
            || node.environment.sleep(node.environment.apply_jitter(node.config.maintenance_interval));
        let reviews = async {
            loop {
                wait_for_round().await;
                self.review_directories();
            }
        };
        let jobs = async {
            let mut build_state = BuildState::default();
            loop {
                wait_for_round().await;
                if let Err(error) = Box::pin(self.run_jobs(&mut build_state)).await {
                    node.report_error(
                        format_args!("writing an id directory of shard {}", self.shard.id),
                        &error,
                    );
                }
            }
        };
        futures::join!(reviews, jobs);
    }

    /// Records which directories have a dropped segment, and removes those that have no other or are overdue.
    fn review_directories(&self) {
        let (node, state) = (&self.shard.node, &mut *self.shard.state.lock());
        if state.id_directories.is_empty() || !self.shard.is_serving() {
            return;
        }
        let (live_segments, now) = (collect_live_segments(state), node.clock.get_arrival_time());
        let mut removed_ids = Vec::new();
        for (&id, StoredDirectory { directory, first_drop_time }) in &mut state.id_directories {
            let live_count =
                directory.segments.iter().filter(|segment| live_segments.contains(&segment.id)).count();
            // A later time comes from a clock that was ahead.
            if live_count < directory.segments.len() && first_drop_time.is_none_or(|time| time > now) {
                *first_drop_time = Some(now);
                state.changed_keys.insert(Key::IdDirectory(id));
            }
            if live_count == 0
                || first_drop_time.is_some_and(|time| has_elapsed(time, get_removal_delay(&node.config), now))
            {
                removed_ids.push(id);
            }
        }
        removed_ids.into_iter().for_each(|id| remove_directory(self.shard, state, id));
    }

    /// Returns when no job is left.
    async fn run_jobs(&self, build_state: &mut BuildState) -> Result<()> {
        let node = &self.shard.node;
        if self.plan_job(build_state).is_none() {
            return Ok(());
        }
        node.metrics.pending_directory_jobs.inc();
        let _guard = PendingJobGuard(self.shard);
        loop {
            let _permit = node.directory_permits.acquire().await;
            let start_time = node.clock.get_arrival_time();
            match self.plan_job(build_state) {
                Some(DirectoryJob::Build(segments)) => {
                    self.build_directory(segments, build_state, start_time).await?
                }
                Some(DirectoryJob::Merge(inputs, live_segments)) => {
                    self.merge_directories(inputs, &live_segments, start_time).await?
                }
                None => return Ok(()),
            }
        }
    }

    fn plan_job(&self, build_state: &mut BuildState) -> Option<DirectoryJob> {
        let (config, now) = (&self.shard.node.config, self.shard.node.clock.get_arrival_time());
        let state = self.shard.lock_served_state().ok()?;
        let (directories, live_segments) = (&state.id_directories, collect_live_segments(&state));
        if let Some(ids) = plan_directory_merge(directories.values(), &live_segments, config, now) {
            let inputs = ids.iter().map(|id| directories[id].directory.clone()).collect();
            return Some(DirectoryJob::Merge(inputs, live_segments));
        }
        build_state.refused_segments.retain(|id| live_segments.contains(id));
        let covered_segments = directories.values().flat_map(|stored| &stored.directory.segments);
        let skipped_segments: HashSet<_> = covered_segments
            .map(|segment| segment.id)
            .chain(build_state.refused_segments.iter().copied())
            .collect();
        let mut segments = Vec::new();
        for index in state.indexes.values() {
            let is_available = |segment: &&Segment| {
                let is_stable = |live: &crate::state::index::LiveSegment| {
                    live.upload.is_none() && !live.is_merging && !live.is_expired
                };
                !skipped_segments.contains(&segment.get_id())
                    && index.get_segment(segment.get_id()).is_some_and(is_stable)
            };
            let settled = list_settled_segments(
                index.segments.iter().map(|live| &live.segment),
                index.settings.retention_seconds,
                config,
                now,
            );
            segments.extend(settled.filter(is_available).cloned());
        }
        drop(state);
        build_state.has_backlog =
            segments.len() >= if build_state.has_backlog { 1 } else { config.min_directory_segment_count };
        // The newest come first, and a directory's segments expire at similar times.
        segments.sort_unstable_by_key(|segment| (segment.entry.summary.time_range.end, segment.get_id()));
        build_state.has_backlog.then(|| DirectoryJob::Build(take_build_inputs(&mut segments, config)))
    }

    async fn build_directory(
        &self,
        segments: Vec<Segment>,
        build_state: &mut BuildState,
        start_time: Timestamp,
    ) -> Result<()> {
        let node = &self.shard.node;
        let read_keys = |segment: Segment| async move {
            (segment.get_id(), node.segments.read_directory_keys(&segment.entry).await)
        };
        let mut reads = stream::iter(segments).map(read_keys).buffered(CONCURRENT_READ_COUNT);
        let (mut inputs, mut last_error) = (Vec::new(), None);
        while let Some((id, result)) = reads.next().await {
            match result {
                Ok(Some(input)) => inputs.push(input),
                Err(error) if error.kind.is_transient() => last_error = Some(error),
                // Searches report a damaged segment.
                Ok(None) | Err(_) => _ = build_state.refused_segments.insert(id),
            }
        }
        if !inputs.is_empty() {
            let (upload, id) = SplitUpload::start(self.shard, self.history);
            self.publish_directory(DirectoryWriter::from_segments(id, inputs), upload, &[], start_time)
                .await?;
        }
        last_error.map_or(Ok(()), Err)
    }

    async fn merge_directories(
        &self,
        inputs: Vec<Arc<IdDirectory>>,
        live_segments: &HashSet<SegmentId>,
        start_time: Timestamp,
    ) -> Result<()> {
        let (node, mut segments) = (&self.shard.node, Vec::new());
        let mut add_segment = |segment: &dunlin_core::DirectorySegment| {
            live_segments.contains(&segment.id).then(|| {
                segments.push(*segment);
                segments.len() - 1
            })
        };
        // For each input, the index of each of its segments in the output.
        let output_indexes: Vec<Arc<[_]>> =
            inputs.iter().map(|input| input.segments.iter().map(&mut add_segment).collect()).collect();
        let (mut upload, id) = SplitUpload::start(self.shard, self.history);
        let mut writer = DirectoryWriter::new(id, segments);
        let step_count =
            inputs.iter().map(|input| input.get_byte_count()).sum::<u64>().div_ceil(MERGE_STEP_BYTES);
        for step in 0..step_count {
            let keys = (step << 32) / step_count..((step + 1) << 32) / step_count;
            let read_buckets = |input: &Arc<IdDirectory>| {
                let (buckets, input) = (
                    input.count_buckets_below(keys.start)..input.count_buckets_below(keys.end),
                    input.clone(),
                );
                async move {
                    let bytes = match buckets.is_empty() {
                        true => Ok(Default::default()),
                        false => {
                            node.segments
                                .read_directory_range(input.id, input.locate_buckets(buckets.clone()))
                                .await
                        }
                    };
                    (input, buckets, bytes)
                }
            };
            let reads =
                join_all(inputs.iter().map(read_buckets)).await.into_iter().zip(output_indexes.clone());
            let write_buckets = move || {
                for ((input, buckets, bytes), output_indexes) in reads {
                    let append_keys = |index: usize, keys: &[u32]| {
                        output_indexes[index].into_iter().for_each(|index| writer.append_keys(index, keys))
                    };
                    let result = bytes
                        .and_then(|bytes| decode_directory_buckets(&input, buckets, &bytes, append_keys));
                    result.map_err(|error| (input.id, error))?;
                }
                Ok((writer.write_buckets(keys.end), writer))
            };
            let bytes;
            (bytes, writer) =
                node.environment.run_on_cpu_pool(CpuPriority::Background, write_buckets).await?.map_err(
                    |(input, error): (SegmentId, dunlin_core::Error)| {
                        // Its segments enter a new directory.
                        if error.kind == ErrorKind::Corrupt {
                            remove_directory(self.shard, &mut self.shard.state.lock(), input);
                        }
                        error
                    },
                )?;
            upload.append_bytes(id, bytes).await?;
        }
        self.publish_directory(writer, upload, &inputs, start_time).await
    }

    /// Uploads the rest of `writer`, whose segments were all live at `start_time`, and replaces `inputs` by the result.
    async fn publish_directory(
        &self,
        writer: DirectoryWriter,
        mut upload: SplitUpload<'_>,
        inputs: &[Arc<IdDirectory>],
        start_time: Timestamp,
    ) -> Result<()> {
        let node = &self.shard.node;
        let (directory, bytes) =
            node.environment.run_on_cpu_pool(CpuPriority::Background, || writer.finish()).await?;
        let id = directory.id;
        upload.append_bytes(id, bytes).await?;
        upload.upload_part().await?;
        let state = &mut *self.shard.state.lock();
        let live_segments = collect_live_segments(state);
        let has_dropped_segment =
            directory.segments.iter().any(|segment| !live_segments.contains(&segment.id));
        inputs.iter().for_each(|input| remove_directory(self.shard, state, input.id));
        state.uploaded_objects.push((upload.mark_published(), directory.get_byte_count()));
        let stored = StoredDirectory {
            directory: Arc::new(directory),
            first_drop_time: has_dropped_segment.then_some(start_time),
        };
        state.id_directories.insert(id, stored);
        state.changed_keys.insert(Key::IdDirectory(id));
        self.shard.request_commit();
        node.metrics.written_directories.inc();
        Ok(())
    }
}
