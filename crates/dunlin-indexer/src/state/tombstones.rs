//! The versions of recently deleted documents. See `journal/large-bulks.md`.
//!
//! Invariants: applying `changes` in order to the last manifest gives `versions`. No method's time grows with more than
//! one group, so a million deletes never hold the shard's lock for long.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{HashMap, IndexUuid, MemoryReservation, MonotonicTime};

use crate::format::record::{IndexWrites, convert_range};

/// How long the version of a deleted document is remembered, as Elasticsearch's `index.gc_deletes`.
const LIFETIME: Duration = Duration::from_secs(60);
const MAX_LOADED_GROUP_LENGTH: usize = 8_192;
/// The memory of a tombstone, apart from two copies of its id.
const TOMBSTONE_BYTES: usize = 96;

pub(crate) fn estimate_tombstone_bytes(id_length: usize) -> usize {
    TOMBSTONE_BYTES + 2 * id_length
}

/// Tombstones of one index that were all added, or all removed, at once.
pub(crate) struct TombstoneGroup {
    index: IndexUuid,
    is_removal: bool,
    ids: Vec<u8>,
    /// The range in `ids` and the version.
    entries: Vec<(std::ops::Range<u32>, u64)>,
}

impl TombstoneGroup {
    fn new<'a>(index: IndexUuid, is_removal: bool, entries: impl Iterator<Item = (&'a [u8], u64)>) -> Self {
        let mut ids = Vec::new();
        let add_entry = |(id, version): (&[u8], u64)| {
            ids.extend_from_slice(id);
            ((ids.len() - id.len()) as u32..ids.len() as u32, version)
        };
        Self { index, is_removal, entries: entries.map(add_entry).collect(), ids }
    }

    pub(crate) fn count_entries(&self) -> usize {
        self.entries.len()
    }

    /// The index, the id and, unless it is removed, the version of the entry at `position`.
    pub(crate) fn get_entry(&self, position: usize) -> ((IndexUuid, &[u8]), Option<u64>) {
        let (id, version) = &self.entries[position];
        ((self.index, &self.ids[convert_range(id)]), (!self.is_removal).then_some(*version))
    }

    fn list_entries(&self) -> impl Iterator<Item = (&[u8], u64)> {
        self.entries.iter().map(|(id, version)| (&self.ids[convert_range(id)], *version))
    }
}

/// By document id, the version and the time of its delete.
type Versions = HashMap<Box<[u8]>, (u64, MonotonicTime)>;

#[derive(Default)]
pub(crate) struct Tombstones {
    /// No inner map is empty.
    versions: HashMap<IndexUuid, Versions>,
    /// Both ascend by time.
    added_groups: VecDeque<(MonotonicTime, Arc<TombstoneGroup>)>,
    reservations: VecDeque<(MonotonicTime, [MemoryReservation; 2])>,
    /// What the next commit writes.
    pub changes: Vec<Arc<TombstoneGroup>>,
}

impl Tombstones {
    /// `entries` are those of a manifest, ascending by index.
    pub(crate) fn load<'a>(
        entries: impl Iterator<Item = (IndexUuid, &'a [u8], u64)>,
        now: MonotonicTime,
    ) -> Self {
        let (mut tombstones, mut entries) = (Self::default(), entries.peekable());
        while let Some(&(index, ..)) = entries.peek() {
            let group = std::iter::from_fn(|| entries.next_if(|entry| entry.0 == index));
            let group = group.take(MAX_LOADED_GROUP_LENGTH).map(|(_, id, version)| (id, version));
            tombstones.add_group(TombstoneGroup::new(index, false, group), now);
        }
        tombstones.changes.clear();
        tombstones
    }

    pub(crate) fn get_version(&self, index: IndexUuid, id: &str) -> Option<u64> {
        Some(self.versions.get(&index)?.get(id.as_bytes())?.0)
    }

    /// Holds `memory` until the tombstones that were added by `now` have expired.
    pub(crate) fn keep_reservation(&mut self, memory: [MemoryReservation; 2], now: MonotonicTime) {
        self.reservations.push_back((now, memory));
    }

    pub(crate) fn apply_writes(&mut self, writes: &IndexWrites, payload: &[u8], now: MonotonicTime) {
        let written_ids = writes.rows.iter().map(|row| writes.get_bytes(payload, &row.id));
        self.remove_ids(writes.index, written_ids, None);
        if !writes.tombstones.is_empty() {
            let entries =
                writes.tombstones.iter().map(|(id, version)| (writes.get_bytes(payload, id), *version));
            self.add_group(TombstoneGroup::new(writes.index, false, entries), now);
        }
    }

    /// Returns false if no group has expired.
    pub(crate) fn remove_expired_group(&mut self, now: MonotonicTime) -> bool {
        let Some((time, group)) = self.added_groups.pop_front_if(|(time, _)| now - *time > LIFETIME) else {
            while self.reservations.pop_front_if(|(time, _)| now - *time > LIFETIME).is_some() {}
            return false;
        };
        self.remove_ids(group.index, group.list_entries().map(|(id, _)| id), Some(time));
        true
    }

    fn add_group(&mut self, group: TombstoneGroup, now: MonotonicTime) {
        let entries = group.list_entries().map(|(id, version)| (id.into(), (version, now)));
        self.versions.entry(group.index).or_default().extend(entries);
        let group = Arc::new(group);
        self.added_groups.push_back((now, group.clone()));
        self.changes.push(group);
    }

    /// With `delete_time`, it keeps the ids that were deleted again later.
    fn remove_ids<'a>(
        &mut self,
        index: IndexUuid,
        ids: impl Iterator<Item = &'a [u8]>,
        delete_time: Option<MonotonicTime>,
    ) {
        let Some(versions) = self.versions.get_mut(&index) else { return };
        let remove_id = |id: &'a [u8]| {
            versions.get(id).filter(|(_, time)| delete_time.is_none_or(|expected| *time == expected))?;
            Some((id, versions.remove(id)?.0))
        };
        let group = TombstoneGroup::new(index, true, ids.filter_map(remove_id));
        if versions.is_empty() {
            self.versions.remove(&index);
        }
        if group.count_entries() > 0 {
            self.changes.push(Arc::new(group));
        }
    }
}
