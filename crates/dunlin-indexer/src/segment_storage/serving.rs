//! Sends chunks to searchers, from the CPU and bandwidth that the node's writes leave. See `journal/owner-capacity.md`.
//!
//! Invariants: no request is delayed. Chunks without another source are always sent. Those that the store has are sent
//! from the remainder of a byte budget, small reads first, and are otherwise declined.

use std::convert::Infallible;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{ChunkRange, MonotonicTime, SegmentId};
use dunlin_protocol::{IndexView, ReadChunksRequest, SegmentListUpdate};
use futures::future::join_all;

use super::{SegmentStorage, rows};

/// Bytes that are being read from disk. It bounds memory when the disk is slow.
const MAX_PENDING_BYTES: usize = 64 << 20;
/// What a disk read costs beyond its bytes.
const OVERHEAD_BYTES: u64 = 8 << 10;
/// Chunks at most this far apart share a disk read.
const MAX_GAP_BYTES: u64 = 16 << 10;
/// The segments that accompany one response's views. They are compressed in about a millisecond.
const MAX_NEW_SEGMENT_BYTES: u64 = 256 << 10;
const MAX_SMALL_SEGMENT_BYTES: u32 = 256 << 10;
/// The budget holds the bytes of this period.
const BURST_PERIOD: Duration = Duration::from_millis(250);
/// A read needs this multiple of its bytes in the budget, or half of a full one. Large reads therefore leave a reserve
/// to small ones, each of which saves the same latency, and the same share of the store's request limit.
const RESERVE_FACTOR: f64 = 8.0;
const ADJUSTMENT_INTERVAL: Duration = Duration::from_millis(100);
const MAX_EVENT_LOOP_LAG: Duration = Duration::from_millis(50);
/// In each interval, the rate's share of the configured one is multiplied by the first or raised by the second.
const SHARE_DECREASE_FACTOR: f64 = 0.9;
const SHARE_INCREMENT: f64 = 0.03;
const MIN_SHARE: f64 = 0.25;
/// Replaces `MIN_SHARE` while the node delays writes.
const MIN_OVERLOADED_SHARE: f64 = 0.05;

#[derive(Clone, Copy, PartialEq)]
enum ReadClass {
    Fresh,
    /// One chunk at offset 0, which is nearly always a whole small segment. No other read would share its store request.
    StoredSegment,
    StoredPart,
}

/// A token bucket.
pub(super) struct ServingBudget {
    bytes_per_second: f64,
    available_bytes: f64,
    refill_time: MonotonicTime,
}

impl ServingBudget {
    pub(super) fn new(bytes_per_second: f64) -> Self {
        Self { bytes_per_second, available_bytes: f64::INFINITY, refill_time: MonotonicTime::default() }
    }

    /// Returns false, and takes nothing, if the budget is too low for `class`.
    fn take_bytes(&mut self, byte_count: u64, class: ReadClass, now: MonotonicTime) -> bool {
        let capacity = self.bytes_per_second * BURST_PERIOD.as_secs_f64();
        let elapsed = now - std::mem::replace(&mut self.refill_time, now);
        self.available_bytes =
            capacity.min(self.available_bytes + self.bytes_per_second * elapsed.as_secs_f64());
        let byte_count = byte_count as f64;
        let required_bytes = match class {
            ReadClass::Fresh => f64::NEG_INFINITY,
            ReadClass::StoredSegment => byte_count.min(capacity / 2.0),
            ReadClass::StoredPart => (byte_count * RESERVE_FACTOR).clamp(capacity / 16.0, capacity / 2.0),
        };
        if self.available_bytes < required_bytes {
            return false;
        }
        // A burst of fresh bytes leaves no debt, which would decline small reads long after it has been sent.
        let min_bytes =
            if class == ReadClass::Fresh { self.available_bytes.min(0.0) } else { f64::NEG_INFINITY };
        self.available_bytes = min_bytes.max(self.available_bytes - byte_count);
        true
    }
}

/// Splits `chunks` into runs that ascend within one segment, and that one disk read can cover.
fn group_adjacent_chunks(
    chunks: &[(SegmentId, ChunkRange)],
) -> impl Iterator<Item = &[(SegmentId, ChunkRange)]> {
    chunks.chunk_by(|(segment, chunk), (next_segment, next_chunk)| {
        let gap = next_chunk.offset.checked_sub(chunk.offset.saturating_add(chunk.length.into()));
        segment == next_segment && gap.is_some_and(|gap| gap <= MAX_GAP_BYTES)
    })
}

impl SegmentStorage {
    /// Never reads the store.
    pub(crate) async fn serve_chunks(&self, request: &ReadChunksRequest) -> Vec<Option<Bytes>> {
        let &ReadChunksRequest { ref chunks, is_stored } = request;
        let has_disk_capacity = self.pending_bytes.get_bytes() <= MAX_PENDING_BYTES;
        if !has_disk_capacity && !is_stored {
            return chunks.iter().map(|&(segment, chunk)| self.resident.get_chunk(segment, chunk)).collect();
        }
        let now = self.environment.get_monotonic_time();
        // Each group that is declined costs its caller a request to the store.
        let (mut reads, mut reserved_bytes) = (Vec::new(), 0);
        for group in group_adjacent_chunks(chunks) {
            let byte_count: u64 = group.iter().map(|(_, chunk)| u64::from(chunk.length)).sum();
            let cost = (byte_count + OVERHEAD_BYTES).min(MAX_PENDING_BYTES as u64);
            let class = match group {
                _ if !is_stored => ReadClass::Fresh,
                [(_, ChunkRange { offset: 0, length })] if *length <= MAX_SMALL_SEGMENT_BYTES => {
                    ReadClass::StoredSegment
                }
                _ => ReadClass::StoredPart,
            };
            let is_accepted = has_disk_capacity && self.serving_budget.lock().take_bytes(cost, class, now);
            reserved_bytes += if is_accepted { cost as usize } else { 0 };
            reads.push(async move {
                match is_accepted {
                    true => self.read_served_chunks(group, is_stored).await,
                    false => vec![None; group.len()],
                }
            });
        }
        let _reservation = self.pending_bytes.reserve_bytes(reserved_bytes);
        join_all(reads).await.into_iter().flatten().collect()
    }

    async fn read_served_chunks(
        &self,
        chunks: &[(SegmentId, ChunkRange)],
        is_stored: bool,
    ) -> Vec<Option<Bytes>> {
        let read_remaining_chunk = |(bytes, &(segment, chunk)): (Option<Bytes>, &_)| async move {
            match bytes {
                None => self.read_from_previous_owner(segment, chunk, is_stored).await,
                bytes => bytes,
            }
        };
        join_all(self.read_local_chunks(chunks).await.into_iter().zip(chunks).map(read_remaining_chunk)).await
    }

    /// Returns the small segments that `views` add to the caller's, as far as they are in memory. Each view has the
    /// `known_segment_number` of its request.
    pub(crate) fn collect_new_segments<'a>(
        &self,
        views: impl Iterator<Item = (Option<u64>, &'a IndexView)>,
    ) -> Vec<(SegmentId, Bytes)> {
        let (mut segments, mut byte_count) = (Vec::<(SegmentId, Bytes)>::new(), 0);
        // On a full link, the views would wait for these bytes.
        for (known_number, view) in views.filter(|_| !self.is_congested.load(Ordering::Relaxed)) {
            let (Some(known_number), SegmentListUpdate::Delta { upserted, .. }) =
                (known_number, &view.segments)
            else {
                continue;
            };
            for summary in upserted.iter().map(|entry| &entry.summary) {
                if summary.id.epoch == view.version.epoch
                    && summary.id.number > known_number
                    && summary.footer.offset == 0
                    && byte_count + summary.byte_count <= MAX_NEW_SEGMENT_BYTES
                    && segments.iter().all(|(id, _)| *id != summary.id)
                    && let Some(bytes) = self.resident.take_attachment(summary.id, summary.footer)
                {
                    byte_count += summary.byte_count;
                    segments.push((summary.id, bytes));
                }
            }
        }
        if byte_count > 0 {
            self.serving_budget.lock().take_bytes(
                byte_count,
                ReadClass::Fresh,
                self.environment.get_monotonic_time(),
            );
        }
        segments
    }

    /// Reads from memory or the disk cache. Each disk read takes a thread and a file descriptor, so neighbours share one.
    pub(super) async fn read_local_chunks(&self, chunks: &[(SegmentId, ChunkRange)]) -> Vec<Option<Bytes>> {
        let read_range = async |segment, range| match self.resident.get_chunk(segment, range) {
            None => self.cache.get_from_disk(segment, range).await,
            bytes => bytes,
        };
        let read_group = async |group: &[(SegmentId, ChunkRange)]| {
            if let [(segment, first), .., (_, last)] = *group
                && let Ok(length) =
                    u32::try_from((last.offset - first.offset).saturating_add(last.length.into()))
                && let Some(bytes) = read_range(segment, ChunkRange { offset: first.offset, length }).await
            {
                let slice_chunk = |(_, chunk): &(_, ChunkRange)| {
                    let start = (chunk.offset - first.offset) as usize;
                    Some(bytes.slice(start..start + chunk.length as usize))
                };
                return Vec::from_iter(group.iter().map(slice_chunk));
            }
            join_all(group.iter().map(|&(segment, chunk)| read_range(segment, chunk))).await
        };
        let mut reads = Vec::new();
        for group in group_adjacent_chunks(chunks) {
            reads.push(read_group(group));
        }
        join_all(reads).await.into_iter().flatten().collect()
    }

    /// The rates follow the cores that the process may use now. That of chunks also falls while the log or the event
    /// loop is late, which shows a saturated link or CPU of any capacity.
    pub(crate) async fn adjust_rates(
        &self,
        config: &crate::IndexerConfig,
        delayed_bytes: &crate::accounting::ByteCounter,
    ) -> Infallible {
        let mut share: f64 = 1.0;
        loop {
            let expected_time = self.environment.get_monotonic_time() + ADJUSTMENT_INTERVAL;
            self.environment.sleep_until(expected_time).await;
            let lag = self.environment.get_monotonic_time() - expected_time;
            share = match lag > MAX_EVENT_LOOP_LAG || self.is_congested.load(Ordering::Relaxed) {
                true if delayed_bytes.get_bytes() > 0 => {
                    MIN_OVERLOADED_SHARE.max(share * SHARE_DECREASE_FACTOR)
                }
                true => MIN_SHARE.min(share + SHARE_INCREMENT).max(share * SHARE_DECREASE_FACTOR),
                false => (share + SHARE_INCREMENT).min(1.0),
            };
            let compute_rate = |core_rate| super::compute_node_rate(&self.environment, core_rate);
            self.serving_budget.lock().bytes_per_second =
                compute_rate(config.served_bytes_per_core_second) * share;
            self.row_pacer.lock().bytes_per_second = compute_rate(rows::READ_BYTES_PER_CORE_SECOND);
            self.background_pacer.lock().bytes_per_second =
                compute_rate(config.background_bytes_per_core_second);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_requests_leave_a_reserve_for_small_ones() {
        let (mut budget, mut now) = (ServingBudget::new(64e6), MonotonicTime::default());
        let (mut large_count, mut small_count) = (0, 0);
        for _ in 0..10_000 {
            now = now + Duration::from_millis(1);
            large_count += u32::from(budget.take_bytes(1_000_000, ReadClass::StoredPart, now));
            small_count += u32::from(budget.take_bytes(20_000, ReadClass::StoredPart, now));
            assert!(budget.take_bytes(10_000, ReadClass::Fresh, now));
        }
        assert_eq!(small_count, 10_000);
        assert!((340..=350).contains(&large_count), "{large_count}");
    }

    #[test]
    fn small_segments_precede_smaller_parts() {
        let (mut budget, mut now) = (ServingBudget::new(64e6), MonotonicTime::default());
        for _ in 0..10_000 {
            now = now + Duration::from_millis(1);
            (0..10).for_each(|_| _ = budget.take_bytes(5_000, ReadClass::StoredPart, now));
            assert!(budget.take_bytes(50_000, ReadClass::StoredSegment, now));
        }
    }
}
