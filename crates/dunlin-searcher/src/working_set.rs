//! The chunks that searches on this node have read recently. A new replica loads those of its unit before it serves.
//! Fetches from recent segments read several times the bytes, and owners can serve some. So those count only briefly,
//! and not for a shard unit, which has many replicas.
//!
//! Invariant: at most `MAX_CHUNK_COUNT` chunks, and those of one more read, are tracked.

use std::cmp::Reverse;
use std::time::Duration;

use dunlin_cache::MAX_SMALL_CHUNK_BYTES;
use dunlin_cluster::UnitKey;
use dunlin_core::{ChunkRange, HashMap, MonotonicTime, SegmentId};
use parking_lot::Mutex;

use crate::fill::{FillCause, SegmentSource};

const EXPIRY_INTERVAL: Duration = Duration::from_secs(10);
/// A chunk is forgotten after this many intervals without a read.
const RETAINED_INTERVAL_COUNT: u8 = 30;
const RETAINED_FETCH_INTERVAL_COUNT: u8 = 2;
const MAX_CHUNK_COUNT: usize = 500_000;
/// A new replica leaves a chunk that was read less often to the segment's home, if that is another unit.
const MIN_COPIED_READ_COUNT: u16 = 3;

#[derive(Default)]
struct ChunkUse {
    read_count: u16,
    remaining_interval_count: u8,
    /// Whether a search has read it, and not only a fetch.
    is_searched: bool,
}

impl ChunkUse {
    /// `read_count` decays to `MIN_COPIED_READ_COUNT`, by a quarter in each interval.
    fn is_read_continually(&self) -> bool {
        self.read_count > MIN_COPIED_READ_COUNT
    }

    /// Whether a new replica loads the chunk before it serves. A large one holds identifiers or texts, which few searches read.
    fn is_copied(&self, range: &ChunkRange, source: &SegmentSource) -> bool {
        self.is_searched
            && match range.length > MAX_SMALL_CHUNK_BYTES {
                true => self.is_read_continually(),
                false => source.placement.fetch_unit.is_none() || self.read_count >= MIN_COPIED_READ_COUNT,
            }
    }
}

struct SegmentUse {
    /// Of the latest read.
    source: SegmentSource,
    chunks: HashMap<ChunkRange, ChunkUse>,
    byte_count: u64,
    /// Of the chunks that a new replica loads.
    searched_bytes: u64,
}

#[derive(Default)]
struct State {
    segments: HashMap<SegmentId, SegmentUse>,
    chunk_count: usize,
    expiry_time: MonotonicTime,
}

#[derive(Default)]
pub(crate) struct WorkingSet(Mutex<State>);

impl WorkingSet {
    pub(crate) fn record_reads(&self, source: SegmentSource, cause: FillCause, mut chunks: Vec<ChunkRange>) {
        let interval_count = match matches!(cause, FillCause::Fetch) && source.is_recent {
            true if source.placement.unit.is_shard_unit() => return,
            true => RETAINED_FETCH_INTERVAL_COUNT,
            false => RETAINED_INTERVAL_COUNT,
        };
        chunks.sort_unstable_by_key(|range| range.offset);
        chunks.dedup();
        let State { segments, chunk_count, .. } = &mut *self.0.lock();
        if *chunk_count >= MAX_CHUNK_COUNT {
            return;
        }
        let create_segment =
            || SegmentUse { source, chunks: HashMap::default(), byte_count: 0, searched_bytes: 0 };
        let segment = segments.entry(source.segment).or_insert_with(create_segment);
        segment.source = source;
        for range in chunks {
            let chunk = segment.chunks.entry(range).or_insert_with(|| {
                *chunk_count += 1;
                segment.byte_count += u64::from(range.length);
                ChunkUse::default()
            });
            let was_copied = chunk.is_copied(&range, &source);
            chunk.is_searched |= interval_count == RETAINED_INTERVAL_COUNT;
            chunk.read_count = chunk.read_count.saturating_add(1);
            if !was_copied && chunk.is_copied(&range, &source) {
                segment.searched_bytes += u64::from(range.length);
            }
            chunk.remaining_interval_count = chunk.remaining_interval_count.max(interval_count);
        }
    }

    /// Keeps the searched chunks of `segments`, in place of which searches may read in-memory indexes.
    pub(crate) fn renew_segments(&self, segments: &[SegmentId]) {
        let state = &mut *self.0.lock();
        for id in segments {
            let chunks =
                state.segments.get_mut(id).into_iter().flat_map(|segment| segment.chunks.values_mut());
            chunks
                .filter(|chunk| {
                    chunk.read_count > 1 && chunk.remaining_interval_count > RETAINED_FETCH_INTERVAL_COUNT
                })
                .for_each(|chunk| chunk.remaining_interval_count = RETAINED_INTERVAL_COUNT);
        }
    }

    pub(crate) fn remove_segment(&self, segment: SegmentId) {
        let state = &mut *self.0.lock();
        state.chunk_count -= state.segments.remove(&segment).map_or(0, |segment| segment.chunks.len());
    }

    /// Forgets the segments of the units for which `has_left`, so that they stop counting against this node's memory.
    pub(crate) fn remove_units(&self, has_left: impl Fn(UnitKey) -> bool) {
        let State { segments, chunk_count, .. } = &mut *self.0.lock();
        for (_, segment) in segments.extract_if(|_, segment| has_left(segment.source.placement.unit)) {
            *chunk_count -= segment.chunks.len();
        }
    }

    /// Forgets idle chunks if that is due, and returns the bytes of each unit, and the searched ones among them.
    pub(crate) fn measure_units(&self, now: MonotonicTime) -> HashMap<UnitKey, (u64, u64)> {
        let state = &mut *self.0.lock();
        if now - state.expiry_time >= EXPIRY_INTERVAL {
            state.expiry_time = now;
            state.segments.retain(|_, segment| {
                segment.chunks.retain(|_, chunk| {
                    chunk.read_count -= chunk.read_count / 4;
                    chunk.remaining_interval_count -= 1;
                    chunk.remaining_interval_count > 0
                });
                segment.byte_count = segment.chunks.keys().map(|range| u64::from(range.length)).sum();
                let searched =
                    segment.chunks.iter().filter(|(range, chunk)| chunk.is_copied(range, &segment.source));
                segment.searched_bytes = searched.map(|(range, _)| u64::from(range.length)).sum();
                !segment.chunks.is_empty()
            });
            state.chunk_count = state.segments.values().map(|segment| segment.chunks.len()).sum();
        }
        let mut units = HashMap::<UnitKey, (u64, u64)>::default();
        for segment in state.segments.values() {
            let (byte_count, searched_bytes) = units.entry(segment.source.placement.unit).or_default();
            *byte_count += segment.byte_count;
            *searched_bytes += segment.searched_bytes;
        }
        units
    }

    /// The most often searched chunks of `unit`, up to `max_bytes`, by segment and in offset order. Each has whether its
    /// reads continue.
    pub(crate) fn list_chunks(
        &self,
        unit: UnitKey,
        max_bytes: u64,
    ) -> Vec<(SegmentSource, Vec<(ChunkRange, bool)>)> {
        let state = self.0.lock();
        let mut chunks = Vec::new();
        for segment in state.segments.values().filter(|segment| segment.source.placement.unit == unit) {
            let copied_chunks =
                segment.chunks.iter().filter(|(range, chunk)| chunk.is_copied(range, &segment.source));
            chunks.extend(copied_chunks.map(|(range, chunk)| (&segment.source, *range, chunk)));
        }
        chunks.sort_by_key(|(_, _, chunk)| Reverse((chunk.read_count, chunk.remaining_interval_count)));
        let mut byte_count = 0;
        chunks.retain(|(_, range, _)| {
            byte_count += u64::from(range.length);
            byte_count <= max_bytes
        });
        chunks.sort_unstable_by_key(|(source, range, _)| (Reverse(source.segment), range.offset));
        let segments = chunks.chunk_by(|first, second| first.0.segment == second.0.segment);
        segments
            .map(|chunks| {
                (
                    *chunks[0].0,
                    chunks.iter().map(|(_, range, chunk)| (*range, chunk.is_read_continually())).collect(),
                )
            })
            .collect()
    }
}
