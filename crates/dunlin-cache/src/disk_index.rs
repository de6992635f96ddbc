//! The disk tier's index, which lives in memory and does no I/O.
//!
//! Invariants: a file holds entries of one segment and is only appended to. It is the unit of eviction,
//! least recently used first. No entry of a segment contains another, so only the last entry that starts at
//! or before a range can contain it. A file is charged from before its first write until after its deletion.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{HashMap, SegmentId};

use crate::FileId;

/// Smaller files follow the access pattern more closely; larger ones cost fewer system calls.
const TARGET_FILE_BYTES: u64 = 1 << 20;
const FILE_SYSTEM_BLOCK_BYTES: u64 = 4096;
/// Puts every other file after the demoted ones in the order of eviction.
const UNDEMOTED_BIT: u64 = 1 << 63;
/// A miss delays a request whatever its size. So a file of up to this size outlasts a larger one that was used at the
/// same time, until the tier's capacity has been written twice more.
const MAX_SMALL_FILE_BYTES: u64 = 2 << 20;
/// Bounds the memory of the index.
const MAX_ENTRY_COUNT: usize = 500_000;

#[derive(Clone)]
pub(crate) enum Location {
    Queued(Bytes),
    Written { file: FileId, position: u64, checksums: Arc<[u32]> },
}

#[derive(Clone)]
pub(crate) struct Entry {
    /// Within the segment.
    pub(crate) range: Range<u64>,
    pub(crate) location: Location,
}

#[derive(Default)]
struct Segment {
    /// Ascending by start. Most segments have one, for which a B-tree would allocate a node of eleven.
    entries: Vec<Entry>,
    /// The last one is appended to.
    files: Vec<FileId>,
}

impl Segment {
    /// The position of the first entry that starts at or after `start`.
    fn find_position(&self, start: u64) -> usize {
        self.entries.partition_point(|entry| entry.range.start < start)
    }
}

struct File {
    segment: SegmentId,
    byte_count: u64,
    last_use: u64,
    /// Added to the clock for `last_use`.
    clock_offset: u64,
}

#[derive(Default)]
pub(crate) struct DiskIndex {
    segments: HashMap<SegmentId, Segment>,
    files: HashMap<FileId, File>,
    files_by_last_use: BTreeSet<(u64, FileId)>,
    /// Files that left the index, with their charge.
    evicted_files: Vec<(FileId, u64)>,
    file_count: u64,
    /// Advances by the bytes of each write, and by one for each use.
    clock: u64,
    entry_count: usize,
    /// The charge of `files`.
    live_bytes: u64,
    /// The charge of files that are evicted and not yet deleted.
    evicted_bytes: u64,
}

pub(crate) fn compute_charge(byte_count: u64) -> u64 {
    byte_count.next_multiple_of(FILE_SYSTEM_BLOCK_BYTES)
}

impl DiskIndex {
    pub(crate) fn get_charged_bytes(&self) -> u64 {
        self.live_bytes + self.evicted_bytes
    }

    /// Returns the entry that contains `range`, and marks its file as used.
    pub(crate) fn find_entry(&mut self, segment: SegmentId, range: &Range<u64>) -> Option<Entry> {
        let segment = self.segments.get(&segment)?;
        let entry = segment.entries[..segment.find_position(range.start.saturating_add(1))].last()?;
        let entry = (range.end <= entry.range.end).then(|| entry.clone())?;
        if let Location::Written { file, .. } = entry.location {
            self.mark_used(file, None);
        }
        Some(entry)
    }

    /// `is_demoted` is `None` to leave that unchanged.
    fn mark_used(&mut self, id: FileId, is_demoted: Option<bool>) {
        let Some(file) = self.files.get_mut(&id) else { return };
        self.files_by_last_use.remove(&(file.last_use, id));
        self.clock += 1;
        let is_demoted = is_demoted.unwrap_or(file.last_use < UNDEMOTED_BIT);
        file.last_use = (self.clock + file.clock_offset) | if is_demoted { 0 } else { UNDEMOTED_BIT };
        self.files_by_last_use.insert((file.last_use, id));
    }

    /// Demoted files are evicted before all others.
    pub(crate) fn set_demotion(&mut self, segment: SegmentId, is_demoted: bool) {
        for id in self.segments.get(&segment).map(|segment| segment.files.clone()).unwrap_or_default() {
            self.mark_used(id, Some(is_demoted));
        }
    }

    pub(crate) fn list_segments(&self) -> Vec<SegmentId> {
        self.segments.keys().copied().collect()
    }

    /// Adds an entry that no other contains, and drops those that it contains.
    pub(crate) fn add_queued_entry(&mut self, segment: SegmentId, range: Range<u64>, bytes: Bytes) {
        let segment = self.segments.entry(segment).or_default();
        let position = segment.find_position(range.start);
        let entries = &mut segment.entries;
        let contained_count = entries[position..].partition_point(|entry| entry.range.end <= range.end);
        self.entry_count = self.entry_count - contained_count + 1;
        entries.reserve_exact(usize::from(entries.is_empty()));
        entries.splice(
            position..position + contained_count,
            [Entry { range, location: Location::Queued(bytes) }],
        );
    }

    pub(crate) fn get_queued_entry(&mut self, segment: SegmentId, range: &Range<u64>) -> Option<&mut Entry> {
        let segment = self.segments.get_mut(&segment)?;
        let position = segment.find_position(range.start);
        let entry = segment.entries.get_mut(position)?;
        (entry.range == *range && matches!(entry.location, Location::Queued(_))).then_some(entry)
    }

    /// Ends the queued state of an entry: it moves to `location`, or is dropped if that is `None` or evicted.
    pub(crate) fn finish_entry(
        &mut self,
        segment: SegmentId,
        range: &Range<u64>,
        location: Option<Location>,
    ) {
        let location = location.filter(
            |location| matches!(location, Location::Written { file, .. } if self.files.contains_key(file)),
        );
        match (self.get_queued_entry(segment, range), location) {
            (Some(entry), Some(location)) => entry.location = location,
            (Some(_), None) => {
                self.update_segment(segment, |segment| segment.entries.retain(|entry| entry.range != *range))
            }
            (None, _) => {}
        }
    }

    /// Applies an `update` that only removes, and drops the segment if nothing is left.
    fn update_segment(&mut self, id: SegmentId, update: impl FnOnce(&mut Segment)) {
        let Some(segment) = self.segments.get_mut(&id) else { return };
        self.entry_count -= segment.entries.len();
        update(segment);
        self.entry_count += segment.entries.len();
        if segment.entries.is_empty() && segment.files.is_empty() {
            self.segments.remove(&id);
        }
    }

    /// Evicts files until an entry of `byte_count` would fit in `capacity` once they are deleted.
    pub(crate) fn evict_for_entry(&mut self, byte_count: u64, capacity: u64) {
        while (self.live_bytes + compute_charge(byte_count) > capacity || self.entry_count > MAX_ENTRY_COUNT)
            && let Some(&(_, file)) = self.files_by_last_use.first()
        {
            self.evict_file(file);
        }
    }

    /// Evicts about `byte_count` bytes, to make room on a disk that is smaller than the configured bound.
    pub(crate) fn evict_bytes(&mut self, byte_count: u64) {
        self.evict_for_entry(byte_count, self.live_bytes);
    }

    /// Reserves a file and a position for an entry, or returns `None` if `capacity` would be exceeded.
    pub(crate) fn allocate_space(
        &mut self,
        id: SegmentId,
        byte_count: u64,
        capacity: u64,
    ) -> Option<(FileId, u64)> {
        if self.get_charged_bytes() + compute_charge(byte_count) > capacity {
            return None;
        }
        let segment = self.segments.get_mut(&id)?;
        let has_room = |file: &&FileId| self.files[*file].byte_count + byte_count <= TARGET_FILE_BYTES;
        let file_id = segment.files.last().filter(has_room).copied().unwrap_or_else(|| {
            self.file_count += 1;
            segment.files.push(FileId(self.file_count));
            FileId(self.file_count)
        });
        let file = self.files.entry(file_id).or_insert(File {
            segment: id,
            byte_count: 0,
            clock_offset: if byte_count <= MAX_SMALL_FILE_BYTES { 2 * capacity.min(1 << 60) } else { 0 },
            last_use: UNDEMOTED_BIT,
        });
        let position = file.byte_count;
        file.byte_count += byte_count;
        self.live_bytes += compute_charge(file.byte_count) - compute_charge(position);
        self.clock += byte_count;
        self.mark_used(file_id, None);
        Some((file_id, position))
    }

    /// Returns whether the file was in the index.
    pub(crate) fn evict_file(&mut self, id: FileId) -> bool {
        let Some(file) = self.files.remove(&id) else { return false };
        self.files_by_last_use.remove(&(file.last_use, id));
        let charge = compute_charge(file.byte_count);
        self.live_bytes -= charge;
        self.evicted_bytes += charge;
        self.evicted_files.push((id, charge));
        self.update_segment(file.segment, |segment| {
            segment.files.retain(|file| *file != id);
            segment
                .entries
                .retain(|entry| !matches!(entry.location, Location::Written { file, .. } if file == id));
        });
        true
    }

    pub(crate) fn remove_segment(&mut self, id: SegmentId) {
        let Some(segment) = self.segments.remove(&id) else { return };
        self.entry_count -= segment.entries.len();
        for file in segment.files {
            self.evict_file(file);
        }
    }

    pub(crate) fn has_evicted_files(&self) -> bool {
        !self.evicted_files.is_empty()
    }

    /// The caller passes each to [`Self::finish_deletion`].
    pub(crate) fn take_evicted_files(&mut self) -> Vec<(FileId, u64)> {
        std::mem::take(&mut self.evicted_files)
    }

    pub(crate) fn finish_deletion(&mut self, file: FileId, charge: u64, is_deleted: bool) {
        if is_deleted {
            self.evicted_bytes -= charge;
        } else {
            self.evicted_files.push((file, charge));
        }
    }
}
