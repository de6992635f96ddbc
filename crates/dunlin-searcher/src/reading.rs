//! Reads of one segment that may lack chunks, and the rounds that load those chunks.
//!
//! Invariant: a loaded chunk stays pinned until its segment's job ends, so a job makes progress however
//! small the cache is.

use std::cell::RefCell;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use dunlin_cache::ByteCache;
use dunlin_core::{
    ChunkRange, Error, ErrorKind, HashMap, HashSet, Result, SegmentId, SegmentSummary, TimeRange, Timestamp,
    format_error,
};
use dunlin_protocol::{SegmentEntry, SegmentLocation};
use dunlin_query::{IndexedRows, PartialResult};
use dunlin_scheduler::{Phase, Ticket};
use dunlin_segment::{ChunkSource, ReadError, ReadResult, SegmentReader, SegmentVisitor};
use dunlin_store::layout::{format_data_key, parse_data_prefix};
use tokio::sync::{Semaphore, SemaphorePermit};
use typed_arena::Arena;

use crate::column_indexes::ColumnIndexCache;
use crate::config::SearcherConfig;
use crate::fill::{
    ChunkLoader, ChunkRead, FillCause, SATURATION_CHECK_INTERVAL, SegmentSource, StoreAccess, split_reads,
};
use crate::messages::SegmentTask;
use crate::peers::StoreSaturation;
use crate::working_set::WorkingSet;

/// The chunks that one search loads and pins in one round, unless a single segment needs more.
pub(crate) const MAX_ROUND_BYTES: u64 = 48 << 20;
/// A larger round of recent segments is queued apart, so that it delays no search that lacks only a few chunks.
const MAX_SMALL_ROUND_BYTES: u64 = 2 << 20;
/// A blocked job leaves a larger reader to the cache, since all segments of a search may be blocked at once.
const MAX_BLOCKED_READER_BYTES: usize = 1 << 20;
const PREFETCH_BATCH_BYTES: u64 = 768 << 10;
/// The rounds of all searches on a node, per core, for each class of rounds.
const PINNED_KIB_PER_CORE: usize = 64 << 10;

/// A search that allows partial results gives up on a round in which no chunk arrives for half of its remaining time,
/// within these bounds. After that it waits only the minimum.
const MIN_STALL_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const MAX_STALL_TIMEOUT: Duration = Duration::from_secs(8);
/// A search whose rounds take longer on a saturated store needs `Ticket::admit_store_wait`. It is longer than a stall of the store.
const MAX_UNADMITTED_LOAD_DURATION: Duration = Duration::from_secs(2);
/// Its limit on searches, and the lower one while `Store::are_reads_paced`.
const MAX_STORE_WAITER_COUNT: usize = 48;
const MAX_PACED_WAITER_COUNT: usize = 16;

/// The bit in `Ticket::failed_prefixes` for the object of `entry`, or 0 if it has none.
fn compute_prefix_bit(entry: &SegmentEntry) -> u64 {
    let SegmentLocation::Committed { object, .. } = entry.location else { return 0 };
    parse_data_prefix(&format_data_key(entry.summary.id.shard, object.epoch, object.number))
        .map_or(0, |index| 1 << index)
}

/// Makes a search that allows partial results read the prefix of `entry` only from caches and owners.
pub(crate) fn record_store_failure(ticket: &Ticket, entry: &SegmentEntry, error: &Error) {
    if let Some(prefixes) = ticket.failed_prefixes.as_ref().filter(|_| error.kind == ErrorKind::Unavailable) {
        prefixes.fetch_or(compute_prefix_bit(entry), Ordering::Relaxed);
    }
}

/// What a segment's run contributes to a search.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RunRole {
    None,
    /// The segment builds no index for the query in place of the run's.
    Uncounted,
    /// The run's result covers the segment's rows, so only its hits may be merged. If the run alone has enough of them, the
    /// search reads few segments, and those build no index.
    Counted {
        has_enough_hits: bool,
    },
    /// No row of the segment adds anything to the run's result.
    HasNoMatch,
}

impl RunRole {
    pub(crate) fn from_result(result: &PartialResult, hit_limit: usize) -> Self {
        match result.get_row_count() {
            0 => Self::HasNoMatch,
            row_count => Self::Counted { has_enough_hits: row_count >= hit_limit as u64 },
        }
    }

    pub(crate) fn is_counted(self) -> bool {
        matches!(self, Self::Counted { .. })
    }
}

/// The state of one segment's read between rounds.
#[derive(Clone)]
pub(crate) struct SegmentJob {
    /// An index into the caller's tasks.
    pub task_index: usize,
    pub entry: Arc<SegmentEntry>,
    /// The part of the segment to search.
    pub time_range: TimeRange,
    pub source: SegmentSource,
    pub was_sent_to_owner: bool,
    pub was_offloaded: bool,
    pub run_role: RunRole,
    /// From the run's indexes, for `time_range`.
    pub matching_rows: Option<IndexedRows>,
    /// Of the chunks that its successful read used.
    pub read_bytes: u64,
    reader: Option<Arc<SegmentReader>>,
    pinned: HashMap<ChunkRange, Bytes>,
    /// Empty unless the job waits for a round.
    missing: Vec<ChunkRange>,
    load_error: Option<Error>,
}

impl SegmentJob {
    pub(crate) fn new(task_index: usize, task: &SegmentTask, wall_time: Timestamp) -> Self {
        let (summary, source) =
            (&task.entry.summary, SegmentSource::new(&task.entry, task.placement, wall_time));
        let (pinned, missing) = Default::default();
        Self {
            task_index,
            entry: task.entry.clone(),
            time_range: summary.time_range,
            source,
            was_sent_to_owner: false,
            was_offloaded: false,
            run_role: RunRole::None,
            matching_rows: None,
            read_bytes: 0,
            reader: None,
            pinned,
            missing,
            load_error: None,
        }
    }

    pub(crate) fn is_recent(&self) -> bool {
        self.source.is_recent
    }

    pub(crate) fn count_missing_bytes(&self) -> u64 {
        self.missing.iter().map(|chunk| u64::from(chunk.length)).sum()
    }

    pub(crate) fn list_missing_reads(&self) -> impl Iterator<Item = ChunkRead> {
        self.missing.iter().map(|chunk| ChunkRead::new(self.source, *chunk))
    }

    /// Makes the job run again before it waits for a round.
    pub(crate) fn clear_missing_chunks(&mut self) {
        self.missing.clear();
    }

    pub(crate) fn is_blocked(&self) -> bool {
        !self.missing.is_empty()
    }
}

/// A job's pinned chunks, then the memory cache.
struct CachedChunks<'a> {
    segment: SegmentId,
    pinned: &'a HashMap<ChunkRange, Bytes>,
    cache: &'a ByteCache,
    /// Keeps what the cache returned alive during the read.
    borrowed: Arena<Bytes>,
    read_ranges: RefCell<Vec<ChunkRange>>,
}

impl ChunkSource for CachedChunks<'_> {
    fn get_chunk(&self, range: ChunkRange) -> Option<&[u8]> {
        let bytes = match self.pinned.get(&range) {
            Some(bytes) => bytes,
            None => self.borrowed.alloc(self.cache.get_from_memory(self.segment, range)?),
        };
        self.read_ranges.borrow_mut().push(range);
        Some(bytes)
    }
}

pub(crate) struct SegmentReads {
    pub loader: Arc<ChunkLoader>,
    pub working_set: WorkingSet,
    pub column_indexes: ColumnIndexCache,
    /// For older segments, which wait for the store, and for large and small rounds of recent ones.
    pinned_kib: [Semaphore; 3],
    /// The capacity of each of them.
    max_pinned_kib: usize,
}

impl SegmentReads {
    pub(crate) fn new(loader: Arc<ChunkLoader>, config: &SearcherConfig, core_count: usize) -> Arc<Self> {
        Arc::new(Self {
            loader,
            working_set: WorkingSet::default(),
            column_indexes: ColumnIndexCache::new(config),
            pinned_kib: [(); 3].map(|()| Semaphore::new(PINNED_KIB_PER_CORE * core_count)),
            max_pinned_kib: PINNED_KIB_PER_CORE * core_count,
        })
    }

    /// Runs `read` on the chunks in memory. Returns `None` if `job` must first go through a round.
    /// `list_first_chunks` names chunks to load together with a missing footer.
    pub(crate) fn read_segment<T>(
        &self,
        job: &mut SegmentJob,
        cause: FillCause,
        list_first_chunks: impl FnOnce() -> Vec<ChunkRange>,
        read: impl FnOnce(&SegmentReader, &dyn ChunkSource) -> ReadResult<T>,
    ) -> Result<Option<T>> {
        if let Some(error) = job.load_error.take() {
            return Err(error);
        }
        let result = match self.open_reader(job)? {
            Some(reader) => {
                let (segment, cache) = (job.source.segment, &self.loader.cache);
                let (borrowed, read_ranges) =
                    (Arena::with_capacity(16), RefCell::new(Vec::with_capacity(16)));
                let mut chunks = CachedChunks { segment, pinned: &job.pinned, cache, borrowed, read_ranges };
                chunks.read_ranges.get_mut().push(job.entry.summary.footer);
                let result = read(&reader, &chunks);
                if result.is_ok() {
                    job.read_bytes =
                        chunks.read_ranges.get_mut().iter().map(|chunk| u64::from(chunk.length)).sum();
                    self.working_set.record_reads(job.source, cause, chunks.read_ranges.into_inner());
                }
                result
            }
            None => {
                Err(ReadError::NeedChunks([list_first_chunks(), vec![job.entry.summary.footer]].concat()))
            }
        };
        match result {
            Ok(output) => Ok(Some(output)),
            Err(ReadError::Failed(error)) => Err(error),
            Err(ReadError::NeedChunks(mut chunks)) => {
                let mut distinct = HashSet::default();
                chunks.retain(|chunk| !job.pinned.contains_key(chunk) && distinct.insert(*chunk));
                job.missing = chunks;
                job.reader.take_if(|reader| reader.get_memory_size() > MAX_BLOCKED_READER_BYTES);
                match job.is_blocked() {
                    true => Ok(None),
                    false => Err(format_error!(
                        Internal,
                        "segment {} asks for chunks that it has",
                        job.source.segment
                    )),
                }
            }
        }
    }

    /// Whether the disk tier has every chunk that `job` lacks.
    pub(crate) fn is_on_disk(&self, job: &SegmentJob) -> bool {
        job.missing.iter().all(|chunk| self.loader.cache.is_on_disk(job.source.segment, *chunk))
    }

    /// Frees the caches' room for `segment`. Eviction alone would drop rarely searched live segments first.
    pub(crate) fn remove_segment(&self, segment: SegmentId) {
        self.loader.readers.remove(&segment);
        self.column_indexes.remove_segment(segment);
        self.working_set.remove_segment(segment);
        self.loader.cache.remove_segment(segment);
    }

    pub(crate) fn count_reader_bytes(&self) -> u64 {
        self.loader.readers.weight()
    }

    pub(crate) fn find_open_reader(&self, job: &SegmentJob) -> Option<Arc<SegmentReader>> {
        job.reader.clone().or_else(|| self.loader.readers.get(&job.entry.summary.id))
    }

    fn open_reader(&self, job: &mut SegmentJob) -> Result<Option<Arc<SegmentReader>>> {
        let summary = &job.entry.summary;
        job.reader = self.find_open_reader(job);
        if job.reader.is_none() {
            let footer = job.pinned.get(&summary.footer).cloned();
            let Some(footer) =
                footer.or_else(|| self.loader.cache.get_from_memory(summary.id, summary.footer))
            else {
                return Ok(None);
            };
            job.reader = Some(self.parse_footer(summary, footer)?);
        }
        Ok(job.reader.clone())
    }

    fn parse_footer(&self, summary: &SegmentSummary, footer: Bytes) -> Result<Arc<SegmentReader>> {
        let reader = Arc::new(SegmentReader::open(summary, footer)?);
        self.loader.readers.insert(summary.id, reader.clone());
        Ok(reader)
    }

    fn open_from_memory(&self, summary: &SegmentSummary) -> ReadResult<Arc<SegmentReader>> {
        if let Some(reader) = self.loader.readers.get(&summary.id) {
            return Ok(reader);
        }
        let footer = self.loader.cache.get_from_memory(summary.id, summary.footer);
        Ok(self.parse_footer(summary, footer.ok_or_else(|| ReadError::NeedChunks(vec![summary.footer]))?)?)
    }

    /// Returns the reader and the chunks that `require_chunks` names, if all are in memory.
    pub(crate) fn pin_chunks(
        &self,
        summary: &SegmentSummary,
        require_chunks: impl Fn(&SegmentReader, &dyn ChunkSource) -> ReadResult<()>,
    ) -> ReadResult<(Arc<SegmentReader>, HashMap<ChunkRange, Bytes>)> {
        let (reader, mut chunks) = (self.open_from_memory(summary)?, HashMap::default());
        if let Err(ReadError::NeedChunks(ranges)) = require_chunks(&reader, &chunks) {
            let find_chunk = |range| Some((range, self.loader.cache.get_from_memory(summary.id, range)?));
            chunks.extend(ranges.into_iter().filter_map(find_chunk));
            require_chunks(&reader, &chunks)?;
        }
        Ok((reader, chunks))
    }

    /// Runs `visit` on the chunks in memory, outside any job.
    pub(crate) fn read_from_memory(
        &self,
        summary: &SegmentSummary,
        visit: &mut SegmentVisitor,
    ) -> ReadResult<()> {
        let (segment, cache, reader) = (summary.id, &self.loader.cache, self.open_from_memory(summary)?);
        let (pinned, borrowed, read_ranges) =
            (&HashMap::default(), Arena::with_capacity(16), RefCell::default());
        visit(&reader, &CachedChunks { segment, pinned, cache, borrowed, read_ranges })
    }

    /// Loads the missing chunks of the first of `jobs` that fit in `max_bytes`, together. The other jobs
    /// stay blocked. The permit accounts for the pinned bytes: hold it while those jobs run. After a wait for it, a job
    /// that no longer `needs_chunks` gets none.
    pub(crate) async fn run_round(
        &self,
        ticket: &Ticket,
        jobs: &mut [SegmentJob],
        max_bytes: u64,
        cause: FillCause,
        needs_chunks: &(dyn Fn(&SegmentJob) -> bool + Sync),
    ) -> Option<SemaphorePermit<'_>> {
        let (mut byte_count, mut job_count) = (0, 0);
        while job_count < jobs.len() && byte_count < max_bytes {
            byte_count += jobs[job_count].count_missing_bytes();
            job_count += 1;
        }
        let jobs = &mut jobs[..job_count];
        if matches!(cause, FillCause::Search) {
            ticket.limits.read_counts.lock().loaded_bytes += byte_count;
        }
        let reads = Vec::from_iter(jobs.iter().flat_map(SegmentJob::list_missing_reads));
        let round = async {
            let lacks_committed_bytes =
                |job: &SegmentJob| job.source.location != SegmentLocation::Fresh && !self.is_on_disk(job);
            let error = if ticket.refuses_loads() && jobs.iter().any(lacks_committed_bytes) {
                format_error!(
                    Overloaded,
                    "the search needs uncached data, and too many like it are in progress after others timed out"
                )
            } else {
                tokio::select! {
                    biased;
                    permit = self.load_missing_chunks(ticket, jobs, byte_count, cause, needs_chunks) => return permit,
                    Err(error) = self.admit_long_round(ticket, &reads) => error,
                }
            };
            for job in jobs {
                job.clear_missing_chunks();
                job.load_error = Some(error.clone());
            }
            None
        };
        ticket.measure_phase(Phase::Load, Box::pin(round)).await
    }

    /// Admission on arrival cannot refuse a burst of cold searches, since it precedes their reads.
    async fn admit_long_round(&self, ticket: &Ticket, reads: &[ChunkRead]) -> Result<()> {
        let environment = &self.loader.peers.environment;
        let mut delay = MAX_UNADMITTED_LOAD_DURATION.saturating_sub(ticket.get_phase_time(Phase::Load));
        loop {
            environment.sleep(std::mem::take(&mut delay).max(SATURATION_CHECK_INTERVAL)).await;
            match self.loader.find_store_saturation(reads) {
                StoreSaturation::None => {}
                StoreSaturation::Queued => {
                    return self.loader.admit_reads(ticket, reads, MAX_STORE_WAITER_COUNT);
                }
                StoreSaturation::Paced => {
                    return self.loader.admit_reads(ticket, reads, MAX_PACED_WAITER_COUNT);
                }
            }
        }
    }

    async fn load_missing_chunks(
        &self,
        ticket: &Ticket,
        jobs: &mut [SegmentJob],
        byte_count: u64,
        cause: FillCause,
        needs_chunks: &(dyn Fn(&SegmentJob) -> bool + Sync),
    ) -> Option<SemaphorePermit<'_>> {
        let is_recent = jobs.iter().all(|job| job.source.is_recent);
        let kib = (byte_count >> 10).min(self.max_pinned_kib as u64) as u32;
        let class = if is_recent { 1 + usize::from(byte_count <= MAX_SMALL_ROUND_BYTES) } else { 0 };
        let _awaited = is_recent.then(|| self.loader.register_awaited_bytes(byte_count));
        let mut permit = self.pinned_kib[class].try_acquire_many(kib).ok();
        if permit.is_none() {
            permit = self.pinned_kib[class].acquire_many(kib).await.ok();
            jobs.iter_mut().filter(|job| !needs_chunks(job)).for_each(SegmentJob::clear_missing_chunks);
        }
        let (failed_prefixes, mut reads) = (ticket.get_failed_prefixes(), Vec::new());
        for job in &*jobs {
            let store_access = match failed_prefixes {
                Some(prefixes @ 1..) if prefixes & compute_prefix_bit(&job.entry) != 0 => {
                    StoreAccess::Skipped
                }
                _ if ticket.defers_store_reads() => StoreAccess::Deferred,
                _ => StoreAccess::Allowed,
            };
            reads.extend(job.list_missing_reads().map(|read| ChunkRead { store_access, ..read }));
        }
        let stall_timeout = failed_prefixes.map(|prefixes| match prefixes {
            0 => (ticket.limits.get_remaining_time() / 2).clamp(MIN_STALL_TIMEOUT, MAX_STALL_TIMEOUT),
            _ => MIN_STALL_TIMEOUT,
        });
        let mut results =
            self.loader.load_chunks_until_stall(&reads, cause, Some(ticket), stall_timeout).await.into_iter();
        for job in jobs {
            for (chunk, result) in std::mem::take(&mut job.missing).into_iter().zip(&mut results) {
                match result {
                    Ok(bytes) => _ = job.pinned.insert(chunk, bytes),
                    Err(error) => {
                        record_store_failure(ticket, &job.entry, &error);
                        job.load_error = Some(error);
                    }
                }
            }
        }
        permit
    }

    /// Loads all of the segment of `job`. It asks for one batch at a time, so searches go in between.
    pub(crate) async fn prefetch_segment(&self, job: &SegmentJob) {
        let (source, summary) = (job.source, &job.entry.summary);
        let footer = self
            .loader
            .load_chunks(&[ChunkRead::new(source, summary.footer)], FillCause::Prefetch)
            .await
            .pop();
        let Some(Ok(reader)) = footer.map(|footer| SegmentReader::open(summary, footer?)) else { return };
        let reads: Vec<_> =
            reader.list_chunks().into_iter().map(|chunk| ChunkRead::new(source, chunk)).collect();
        for batch in split_reads(&reads, PREFETCH_BATCH_BYTES) {
            if self.loader.load_chunks(batch, FillCause::Prefetch).await.iter().any(Result::is_err) {
                return;
            }
        }
    }
}
