//! Rules out the segments of a look-up that lack its identifiers, with one chunk of each id directory.
//!
//! Invariant: only a verified chunk excludes a segment. Any failure of a read leaves the directory's segments to be searched.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_cluster::UnitKey;
use dunlin_core::{CpuPriority, ErrorKind, HashMap, HashSet, IdDirectory, Result, SegmentId, ShardId};
use dunlin_protocol::{ObjectId, SegmentLocation};
use dunlin_query::{DirectoryCondition, SearchPlan};
use dunlin_scheduler::{InlineSlot, Phase};
use dunlin_segment::{DirectoryKey, Shortcut};
use futures::{StreamExt, stream};

use super::Execution;
use crate::fill::{ChunkRead, FillCause, SegmentSource};
use crate::messages::SegmentTask;
use crate::units::{SegmentPlacement, hash_segment};

/// Bounds the reads in flight, and the memory of their chunks to about 64 MiB.
const CONCURRENT_CHUNK_COUNT: usize = 2_048;
/// A segment without a directory costs two requests.
const READS_PER_SEGMENT: usize = 2;

/// The searched segments of one directory, each with its index in the directory.
type Candidates = Vec<(usize, Arc<DirectoryCondition>)>;

/// Those of `candidates` that fail their condition. `chunks` has the chunk of each of the conditions' keys.
fn list_excluded_segments(
    directory: &IdDirectory,
    candidates: &Candidates,
    chunks: Vec<(DirectoryKey, Result<Bytes>)>,
) -> Result<Vec<SegmentId>> {
    let find_segments =
        |(key, chunk): (DirectoryKey, Result<Bytes>)| Ok((key, key.find_segments(directory, &chunk?)?));
    let matches: BTreeMap<_, _> = chunks.into_iter().map(find_segments).collect::<Result<_>>()?;
    let is_excluded = |(index, condition): &&(usize, Arc<DirectoryCondition>)| {
        condition.clauses.iter().any(|keys| !keys.iter().any(|key| matches[key][*index]))
    };
    Ok(candidates.iter().filter(is_excluded).map(|(index, _)| directory.segments[*index].id).collect())
}

impl Execution<'_> {
    /// Whether the first round of `task` would load anything, if it ran on this node.
    fn lacks_first_chunks(&self, task: &SegmentTask) -> bool {
        let (summary, cache) = (&task.entry.summary, &self.node.reads.loader.cache);
        let chunks = self.plans[task.index as usize].list_first_chunks(summary);
        chunks
            .into_iter()
            .chain([summary.footer])
            .any(|chunk| cache.get_from_memory(summary.id, chunk).is_none())
    }

    /// The condition of each segment that has one, by shard. Empty unless directories are worth their round.
    fn list_lookup_segments(&self) -> BTreeMap<ShardId, HashMap<SegmentId, Arc<DirectoryCondition>>> {
        let config = &self.node.config;
        let mut shards = BTreeMap::<_, HashMap<_, _>>::new();
        let recent_start = self.node.environment.get_wall_time().saturating_sub(config.directory_row_age);
        let is_old = |task: &SegmentTask| task.entry.summary.time_range.end < recent_start;
        if self.tasks.iter().filter(|task| is_old(task)).nth(config.max_direct_lookup_segment_count).is_none()
        {
            return shards;
        }
        let (mut conditions, mut uncached_count) = (HashMap::<*const SearchPlan, _>::default(), 0);
        for task in self.tasks {
            let (plan, id) = (&self.plans[task.index as usize], task.entry.summary.id);
            let condition = conditions
                .entry(Arc::as_ptr(plan))
                .or_insert_with(|| plan.derive_directory_condition().map(Arc::new));
            if let Some(condition) = condition {
                shards.entry(id.shard).or_default().insert(id, condition.clone());
                if is_old(task) && uncached_count <= config.max_direct_lookup_segment_count {
                    uncached_count += usize::from(self.lacks_first_chunks(task));
                }
            }
        }
        if uncached_count > config.max_direct_lookup_segment_count { shards } else { BTreeMap::new() }
    }

    async fn search_directory(
        &self,
        (object, directory): (ObjectId, Arc<IdDirectory>),
        candidates: Candidates,
        keys: Vec<DirectoryKey>,
    ) -> Result<Vec<SegmentId>> {
        let source = SegmentSource {
            segment: directory.id,
            location: SegmentLocation::Committed { object, offset: 0 },
            // Each identifier has another chunk, so no replica is likely to have it.
            placement: SegmentPlacement {
                unit: UnitKey::new(hash_segment(directory.id), false),
                fetch_unit: None,
            },
            byte_count: directory.get_byte_count(),
            is_recent: false,
            filter: dunlin_core::ChunkRange { offset: 0, length: 0 },
            is_in_large_scan: false,
        };
        let reads =
            Vec::from_iter(keys.iter().map(|key| ChunkRead::new(source, key.locate_chunk(&directory))));
        // The directory's prefix may be slow while those of its segments are not.
        let stall_timeout =
            Some((self.ticket.limits.get_remaining_time() / 3).min(crate::reading::MAX_STALL_TIMEOUT));
        let loader = &self.node.reads.loader;
        let chunks =
            loader.load_chunks_until_stall(&reads, FillCause::Search, Some(self.ticket), stall_timeout).await;
        let is_damaged = |result: &Result<Bytes>| {
            result
                .as_ref()
                .is_err_and(|error| matches!(error.kind, ErrorKind::Corrupt | ErrorKind::SegmentUnavailable))
        };
        if let Some(index) = chunks.iter().position(is_damaged) {
            self.node.directories.report_directory_failure(directory.id, reads[index].chunk);
        }
        let search_chunks =
            move || list_excluded_segments(&directory, &candidates, keys.into_iter().zip(chunks).collect());
        self.node.environment.run_on_cpu_pool(CpuPriority::Foreground, search_chunks).await?
    }

    async fn find_excluded_segments(
        &self,
        shards: BTreeMap<ShardId, HashMap<SegmentId, Arc<DirectoryCondition>>>,
        excluded: &mut HashSet<SegmentId>,
    ) -> Result<()> {
        let lists = shards.keys().map(|&shard| self.node.directories.list_directories(shard, self.deadline));
        let (mut searches, mut byte_counts, mut max_key_count) = (Vec::new(), Vec::new(), 1);
        for (list, conditions) in futures::future::join_all(lists).await.iter().zip(shards.values()) {
            for stored in list.values() {
                let segments = stored.1.segments.iter().enumerate();
                let candidates: Candidates = segments
                    .filter_map(|(index, segment)| Some((index, conditions.get(&segment.id)?.clone())))
                    .collect();
                let mut keys = Vec::from_iter(
                    candidates.iter().flat_map(|(_, condition)| condition.clauses.iter().flatten()).copied(),
                );
                keys.sort_unstable();
                keys.dedup();
                if keys.len() < READS_PER_SEGMENT * candidates.len() {
                    max_key_count = max_key_count.max(keys.len());
                    byte_counts.push(
                        keys.iter().map(|key| key.locate_chunk(&stored.1).length as usize).sum::<usize>(),
                    );
                    searches.push(self.search_directory(stored.clone(), candidates, keys));
                }
            }
        }
        let concurrency = (CONCURRENT_CHUNK_COUNT / max_key_count).max(1);
        byte_counts.sort_unstable();
        let mut memory = self.ticket.limits.memory.create_part();
        match memory.grow_to(byte_counts.iter().rev().take(concurrency).sum()) {
            // No wait would help, and the segments can be searched without their directories.
            Err(error) if error.kind == ErrorKind::LimitExceeded => return Ok(()),
            result => result?,
        }
        let mut results = stream::iter(searches).buffer_unordered(concurrency);
        while let Some(result) = results.next().await {
            excluded.extend(result.unwrap_or_default());
        }
        Ok(())
    }

    /// Makes [`Self::select_hit_mode`] skip the segments that id directories rule out. Call it where all of a shard's
    /// tasks are known, so that one node reads its directories. `slot` may be released.
    pub(crate) async fn exclude_by_directories(&self, slot: &mut InlineSlot<'_>) -> Result<()> {
        let shards = self.list_lookup_segments();
        if shards.is_empty() {
            return Ok(());
        }
        slot.release();
        let mut excluded = HashSet::default();
        let search = self
            .node
            .environment
            .run_until(self.deadline, Box::pin(self.find_excluded_segments(shards, &mut excluded)));
        self.ticket.measure_phase(Phase::Load, search).await.transpose()?;
        self.node.metrics.excluded_segments.inc_by(excluded.len() as u64);
        Shortcut::IdDirectory.record_use_if(!excluded.is_empty());
        let _ = self.excluded_segments.set(excluded);
        Ok(())
    }
}
