//! The disk tier's reads, and its one writer task, which exists only while it has work.
//!
//! Invariants: only the writer writes and deletes files, and it deletes evicted files before it writes, so
//! the files never exceed the bound. Every byte read from disk is checked against a checksum kept in memory.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{CpuPriority, Environment, MonotonicTime, SegmentId, ShardId};
use futures::future::join_all;
use parking_lot::Mutex;

use crate::disk_index::{DiskIndex, Location, compute_charge};
use crate::metrics::Metrics;
use crate::{CacheDisk, FileId, FileWrite};

/// The unit of checksums, counted from the start of an entry.
const BLOCK_BYTES: u64 = 16 << 10;
/// The most that is checksummed on an I/O thread at once: under 1 ms.
const MAX_INLINE_CHECKSUM_BYTES: usize = 8 << 20;
/// Entries are written in batches of up to this many, so that a busy event loop does not limit the write rate.
const MAX_BATCH_ENTRY_COUNT: usize = 1_024;
/// What a queued entry costs beyond its bytes.
const QUEUE_OVERHEAD_BYTES: u64 = 256;
/// After a failed write or deletion the writer pauses, and inserts are dropped, for this long.
const FAILURE_PAUSE: Duration = Duration::from_secs(1);
/// A read slower than this, plus its transfer time at `MIN_READ_RATE`, is a miss.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_READ_RATE: f64 = 20e6;

pub(crate) struct DiskTier {
    environment: Environment,
    disk: Arc<dyn CacheDisk>,
    pub capacity: u64,
    queue_capacity: u64,
    metrics: Metrics,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    index: DiskIndex,
    queue: VecDeque<QueuedWrite>,
    /// The cost of queued and running writes, apart from the one that is oversized.
    queued_bytes: u64,
    has_oversized_write: bool,
    is_writer_running: bool,
    paused_until: MonotonicTime,
}

struct QueuedWrite {
    segment: SegmentId,
    range: Range<u64>,
    bytes: Bytes,
    /// `None` for the one entry that may exceed the queue's capacity.
    queue_cost: Option<u64>,
}

fn compute_checksums(bytes: &[u8]) -> impl Iterator<Item = u32> {
    bytes.chunks(BLOCK_BYTES as usize).map(crc32fast::hash)
}

impl DiskTier {
    pub(crate) fn new(
        environment: Environment,
        disk: Arc<dyn CacheDisk>,
        capacity: u64,
        queue_capacity: u64,
        metrics: Metrics,
    ) -> Self {
        Self { environment, disk, capacity, queue_capacity, metrics, state: Mutex::default() }
    }

    pub(crate) fn is_queue_half_full(&self) -> bool {
        self.state.lock().queued_bytes > self.queue_capacity / 2
    }

    pub(crate) fn contains_range(&self, segment: SegmentId, range: &Range<u64>) -> bool {
        self.state.lock().index.find_entry(segment, range).is_some()
    }

    pub(crate) async fn read_range(self: &Arc<Self>, segment: SegmentId, range: Range<u64>) -> Option<Bytes> {
        let bytes = self.find_and_read_range(segment, range).await;
        if bytes.is_some() { &self.metrics.disk_hits } else { &self.metrics.disk_misses }.inc();
        bytes
    }

    async fn find_and_read_range(self: &Arc<Self>, segment: SegmentId, range: Range<u64>) -> Option<Bytes> {
        let entry = self.state.lock().index.find_entry(segment, &range)?;
        let (start, end) = (range.start - entry.range.start, range.end - entry.range.start);
        let (file, position, checksums) = match entry.location {
            Location::Queued(bytes) => return Some(bytes.slice(start as usize..end as usize)),
            Location::Written { file, position, checksums } => (file, position, checksums),
        };
        let first_block = start / BLOCK_BYTES;
        let read_start = first_block * BLOCK_BYTES;
        let length = (end.next_multiple_of(BLOCK_BYTES).min(entry.range.end - entry.range.start) - read_start)
            as usize;
        let timeout = READ_TIMEOUT + Duration::from_secs_f64(length as f64 / MIN_READ_RATE);
        let read = self.disk.read_file(file, position + read_start, length);
        let blocks = match self.environment.run_with_timeout(timeout, read).await? {
            Ok(blocks) => blocks,
            Err(error) => return self.discard_file(file, &error),
        };
        let verify_blocks = move || {
            let expected = checksums[first_block as usize..].iter();
            let is_intact =
                blocks.len() == length && compute_checksums(&blocks).zip(expected).all(|(a, b)| a == *b);
            is_intact.then(|| blocks.slice((start - read_start) as usize..(end - read_start) as usize))
        };
        let bytes = match length > MAX_INLINE_CHECKSUM_BYTES {
            true => self.environment.run_on_cpu_pool(CpuPriority::Foreground, verify_blocks).await.ok()?,
            false => verify_blocks(),
        };
        bytes.or_else(|| self.discard_file(file, &io::Error::other("checksum mismatch")))
    }

    /// Evicts a file that cannot be read. Always returns `None`.
    fn discard_file(self: &Arc<Self>, file: FileId, error: &io::Error) -> Option<Bytes> {
        let mut state = self.state.lock();
        // A read that lost a race with eviction is no fault of the disk.
        if state.index.evict_file(file) {
            self.report_error(error);
            self.start_writer(&mut state);
        }
        None
    }

    fn report_error(&self, error: &io::Error) {
        let error_count = self.metrics.disk_errors.inc() + 1;
        if error_count.is_power_of_two() {
            tracing::warn!(%error, error_count, "the cache disk failed; its entries will be fetched again");
        }
    }

    pub(crate) fn insert_entry(self: &Arc<Self>, segment: SegmentId, offset: u64, bytes: Bytes) -> bool {
        let byte_count = bytes.len() as u64;
        let Some(end) = offset.checked_add(byte_count).filter(|_| byte_count > 0) else { return false };
        let range = offset..end;
        let mut state = self.state.lock();
        if state.index.find_entry(segment, &range).is_some() {
            return true;
        }
        let cost = byte_count + QUEUE_OVERHEAD_BYTES;
        let queue_cost = (state.queued_bytes + cost <= self.queue_capacity).then_some(cost);
        // One entry must not flush the whole tier.
        if byte_count > self.capacity / 2
            || (queue_cost.is_none() && state.has_oversized_write)
            || self.environment.get_monotonic_time() < state.paused_until
        {
            self.metrics.dropped_inserts.inc();
            return false;
        }
        match queue_cost {
            Some(cost) => state.queued_bytes += cost,
            None => state.has_oversized_write = true,
        }
        self.metrics.queued_bytes.inc_by(byte_count as i64);
        state.index.add_queued_entry(segment, range.clone(), bytes.clone());
        state.queue.push_back(QueuedWrite { segment, range, bytes, queue_cost });
        self.start_writer(&mut state);
        true
    }

    pub(crate) fn remove_segment(self: &Arc<Self>, segment: SegmentId) {
        let mut state = self.state.lock();
        state.index.remove_segment(segment);
        if state.index.has_evicted_files() {
            self.start_writer(&mut state);
        }
    }

    pub(crate) fn set_demotion(&self, segment: SegmentId, is_demoted: bool) {
        self.state.lock().index.set_demotion(segment, is_demoted);
    }

    pub(crate) fn set_shard_demotion(&self, shard: ShardId, is_demoted: bool) {
        let index = &mut self.state.lock().index;
        for segment in index.list_segments().into_iter().filter(|segment| segment.shard == shard) {
            index.set_demotion(segment, is_demoted);
        }
    }

    fn start_writer(self: &Arc<Self>, state: &mut State) {
        if !std::mem::replace(&mut state.is_writer_running, true) {
            self.environment.spawn_task(Arc::clone(self).run_writer());
        }
    }

    async fn run_writer(self: Arc<Self>) {
        loop {
            let writes = {
                let mut state = self.state.lock();
                self.metrics.disk_bytes.set(state.index.get_charged_bytes() as i64);
                if state.queue.is_empty() && !state.index.has_evicted_files() {
                    state.is_writer_running = false;
                    return;
                }
                self.take_batch(&mut state)
            };
            if let Err(error) = self.write_batch(writes).await {
                self.report_error(&error);
                self.drop_queued_writes();
                self.environment.sleep(FAILURE_PAUSE).await;
            }
        }
    }

    fn drop_queued_writes(&self) {
        let mut state = self.state.lock();
        state.paused_until = self.environment.get_monotonic_time() + FAILURE_PAUSE;
        while let Some(write) = state.queue.pop_front() {
            self.metrics.dropped_inserts.inc();
            self.finish_write(&mut state, write, None);
        }
    }

    fn finish_write(&self, state: &mut State, write: QueuedWrite, location: Option<Location>) {
        state.index.finish_entry(write.segment, &write.range, location);
        match write.queue_cost {
            Some(cost) => state.queued_bytes -= cost,
            None => state.has_oversized_write = false,
        }
        self.metrics.queued_bytes.dec_by(write.bytes.len() as i64);
    }

    /// Takes the next entries that were not removed while they were queued, and evicts files to make room.
    fn take_batch(&self, state: &mut State) -> Vec<QueuedWrite> {
        let (mut writes, mut charge) = (Vec::new(), 0);
        let get_charge = |write: &QueuedWrite| compute_charge(write.bytes.len() as u64);
        while writes.len() < MAX_BATCH_ENTRY_COUNT
            && let Some(write) = state
                .queue
                .pop_front_if(|write| charge == 0 || charge + get_charge(write) <= self.capacity / 8)
        {
            if state.index.get_queued_entry(write.segment, &write.range).is_some() {
                charge += get_charge(&write);
                writes.push(write);
            } else {
                self.finish_write(state, write, None);
            }
        }
        if charge > 0 {
            state.index.evict_for_entry(charge, self.capacity);
        }
        writes
    }

    async fn write_batch(&self, writes: Vec<QueuedWrite>) -> io::Result<()> {
        let mut locations = vec![None; writes.len()];
        let result = self.write_entries(&writes, &mut locations).await;
        let mut state = self.state.lock();
        for (write, location) in writes.into_iter().zip(locations) {
            self.finish_write(&mut state, write, location);
        }
        result
    }

    /// Sets the location of each entry that it writes.
    async fn write_entries(
        &self,
        writes: &[QueuedWrite],
        locations: &mut [Option<Location>],
    ) -> io::Result<()> {
        self.delete_evicted_files().await?;
        let contents: Vec<Bytes> = writes.iter().map(|write| write.bytes.clone()).collect();
        let byte_count: usize = contents.iter().map(Bytes::len).sum();
        let compute_all =
            move || contents.iter().map(|bytes| compute_checksums(bytes).collect()).collect::<Vec<_>>();
        let checksums = match byte_count > MAX_INLINE_CHECKSUM_BYTES {
            true => self
                .environment
                .run_on_cpu_pool(CpuPriority::Foreground, compute_all)
                .await
                .map_err(io::Error::other)?,
            false => compute_all(),
        };
        let (mut allocations, mut file_writes) = (Vec::new(), Vec::new());
        for ((write, checksums), location) in writes.iter().zip(checksums).zip(locations) {
            let space = self.state.lock().index.allocate_space(
                write.segment,
                write.bytes.len() as u64,
                self.capacity,
            );
            if let Some((file, position)) = space {
                allocations.push((location, file, Location::Written { file, position, checksums }));
                file_writes.push(FileWrite { file, position, bytes: write.bytes.clone() });
            }
        }
        let results = self.disk.write_files(file_writes).await;
        let index = &mut self.state.lock().index;
        let mut first_error = None;
        for ((location, file, written), result) in allocations.into_iter().zip(results) {
            match result {
                Ok(()) => *location = Some(written),
                Err(error) => {
                    index.evict_file(file);
                    first_error.get_or_insert(error);
                }
            }
        }
        let Some(error) = first_error else { return Ok(()) };
        if matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded) {
            // Frees enough that writes continue for a while before the next pause.
            index.evict_bytes((byte_count as u64).max(index.get_charged_bytes() / 8));
        }
        Err(error)
    }

    /// A file that cannot be deleted stays charged, and is tried again.
    async fn delete_evicted_files(&self) -> io::Result<()> {
        let files = self.state.lock().index.take_evicted_files();
        let mut last_result = Ok(());
        let results = join_all(files.iter().map(|&(file, _)| self.disk.delete_file(file))).await;
        for ((file, charge), result) in files.into_iter().zip(results) {
            self.state.lock().index.finish_deletion(file, charge, result.is_ok());
            last_result = result.and(last_result);
        }
        last_result
    }
}
