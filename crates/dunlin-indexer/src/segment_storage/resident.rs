//! The segments that are in memory.
//!
//! Invariant: a fresh segment is here for as long as its [`PendingUpload`] exists. A small one then stays for a
//! while: most are replaced within a minute, and a file for each would cost more CPU than building them.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use dunlin_cache::ByteCache;
use dunlin_core::{ChunkRange, Environment, HashMap, MonotonicTime, SegmentId};
use dunlin_protocol::{SegmentEntry, SegmentLocation};
use dunlin_segment::ChunkSource;
use parking_lot::Mutex;

use crate::accounting::{ByteCounter, Reservation};

const MAX_SMALL_SEGMENT_BYTES: usize = 1 << 20;
/// A small segment that is still live after this long moves to the disk cache.
const MAX_RESIDENCE: Duration = Duration::from_secs(120);
/// A replaced segment stays readable for the searches that began before it was replaced.
const RETIREMENT_DELAY: Duration = Duration::from_secs(10);
/// A searcher asks for a segment in every check until one is answered, so a late response would otherwise cause more.
const MAX_ATTACHMENT_COUNT: u8 = 3;
/// Per pass, so that a burst does not overflow the disk cache's queue.
const MAX_SPILL_COUNT: usize = 512;

struct ResidentSegment {
    bytes: Bytes,
    /// The view responses that have carried it.
    attachment_count: u8,
    /// `None` while an upload holds the segment.
    reservation: Option<Reservation>,
}

#[derive(Default)]
struct State {
    segments: HashMap<SegmentId, ResidentSegment>,
    /// Built, and not published yet.
    announced: HashMap<SegmentId, Bytes>,
    /// The segments that no upload holds, and when each moves to disk. Some have been removed already.
    spill_queue: VecDeque<(MonotonicTime, SegmentId)>,
    retirement_queue: VecDeque<(MonotonicTime, SegmentId)>,
}

pub(crate) struct ResidentSegments {
    environment: Environment,
    cache: ByteCache,
    max_idle_bytes: usize,
    state: Mutex<State>,
    /// Of the segments that no upload holds.
    pub idle_bytes: ByteCounter,
    pub upload_bytes: ByteCounter,
}

/// The bytes of a segment that waits for an upload: a new one, or one that leaves a sparse bundle.
pub(crate) struct PendingUpload {
    id: SegmentId,
    pub bytes: Bytes,
    /// Set once a confirmed head lists the object that holds the bytes.
    pub location: OnceLock<SegmentLocation>,
    /// Set for a fresh segment.
    owner: Option<Arc<ResidentSegments>>,
    is_on_disk: bool,
    _reservation: Reservation,
}

impl Drop for PendingUpload {
    fn drop(&mut self) {
        let Some(owner) = &self.owner else { return };
        let mut state = owner.state.lock();
        if self.is_on_disk {
            state.segments.remove(&self.id);
        } else if let Some(segment) = state.segments.get_mut(&self.id) {
            segment.reservation = Some(owner.idle_bytes.reserve_bytes(self.bytes.len()));
            let spill_time = owner.environment.get_monotonic_time() + MAX_RESIDENCE;
            state.spill_queue.push_back((spill_time, self.id));
            while owner.idle_bytes.get_bytes() > owner.max_idle_bytes
                && owner.spill_oldest_segment(&mut state)
            {}
        }
    }
}

impl ResidentSegments {
    pub(crate) fn new(environment: Environment, cache: ByteCache, max_idle_bytes: usize) -> Self {
        let (idle_bytes, upload_bytes) = Default::default();
        Self { environment, cache, max_idle_bytes, state: Mutex::default(), idle_bytes, upload_bytes }
    }

    pub(crate) fn create_upload(self: &Arc<Self>, entry: &SegmentEntry, bytes: Bytes) -> Arc<PendingUpload> {
        let (id, is_fresh) = (entry.summary.id, entry.location == SegmentLocation::Fresh);
        let is_small = bytes.len() <= MAX_SMALL_SEGMENT_BYTES;
        if is_fresh {
            let segment = ResidentSegment { bytes: bytes.clone(), attachment_count: 0, reservation: None };
            self.state.lock().segments.insert(id, segment);
        }
        Arc::new(PendingUpload {
            id,
            location: OnceLock::new(),
            owner: is_fresh.then(|| self.clone()),
            is_on_disk: is_fresh && !is_small && self.cache.insert_on_disk(id, 0, bytes.clone()),
            _reservation: self.upload_bytes.reserve_bytes(bytes.len()),
            bytes,
        })
    }

    pub(crate) fn get_chunk(&self, id: SegmentId, chunk: ChunkRange) -> Option<Bytes> {
        let state = self.state.lock();
        let bytes =
            state.segments.get(&id).map(|segment| &segment.bytes).or_else(|| state.announced.get(&id))?;
        Some(bytes.slice_ref(bytes.get_chunk(chunk)?))
    }

    /// As [`Self::get_chunk`], for a view response. `None` once `MAX_ATTACHMENT_COUNT` of those have had the segment.
    pub(crate) fn take_attachment(&self, id: SegmentId, chunk: ChunkRange) -> Option<Bytes> {
        let mut state = self.state.lock();
        let segment =
            state.segments.get_mut(&id).filter(|segment| segment.attachment_count < MAX_ATTACHMENT_COUNT)?;
        segment.attachment_count += 1;
        Some(segment.bytes.slice_ref(segment.bytes.get_chunk(chunk)?))
    }

    pub(crate) fn set_announced_bytes(&self, id: SegmentId, bytes: Option<Bytes>) {
        let announced = &mut self.state.lock().announced;
        announced.remove(&id);
        announced.extend(bytes.map(|bytes| (id, bytes)));
    }

    /// Lets a full disk cache evict the segment before those of the last hour.
    pub(crate) fn demote_segment(&self, id: SegmentId) {
        self.cache.demote_segment(id);
    }

    /// Schedules the removal, from memory and disk, of a segment that new views no longer list.
    pub(crate) fn retire_segment(&self, id: SegmentId) {
        self.demote_segment(id);
        let removal_time = self.environment.get_monotonic_time() + RETIREMENT_DELAY;
        self.state.lock().retirement_queue.push_back((removal_time, id));
    }

    /// Returns false if there is none.
    fn spill_oldest_segment(&self, state: &mut State) -> bool {
        let Some((_, id)) = state.spill_queue.pop_front() else { return false };
        if let Some(segment) = state.segments.remove(&id) {
            self.cache.insert_on_disk(id, 0, segment.bytes);
        }
        true
    }

    /// Removes retired segments and moves old ones to disk.
    pub(crate) fn evict_segments(&self) {
        let now = self.environment.get_monotonic_time();
        let mut state = self.state.lock();
        while let Some((_, id)) = state.retirement_queue.pop_front_if(|(time, _)| *time <= now) {
            match state.segments.get(&id) {
                Some(segment) if segment.reservation.is_some() => drop(state.segments.remove(&id)),
                _ => self.cache.remove_segment(id),
            }
        }
        let final_count = state.segments.len().saturating_sub(MAX_SPILL_COUNT);
        // At the limit a segment must leave even if the disk's queue drops it, so spilling starts earlier.
        let is_nearly_full = || self.idle_bytes.get_bytes() > self.max_idle_bytes / 4 * 3;
        while state.spill_queue.front().is_some_and(|(time, _)| *time <= now || is_nearly_full())
            && !self.cache.is_disk_backlogged()
            && state.segments.len() > final_count
        {
            self.spill_oldest_segment(&mut state);
        }
        let State { segments, spill_queue, retirement_queue, .. } = &mut *state;
        segments.shrink_to(4 * segments.len());
        [spill_queue, retirement_queue].into_iter().for_each(|queue| {
            if queue.capacity() > 8 * queue.len() {
                queue.shrink_to(2 * queue.len());
            }
        });
    }
}
