//! The versions of recently deleted documents. See `journal/large-bulks.md`.
//!
//! Invariants: applying `changes` in order to the last manifest gives the live entries, and a document has at most one.
//! Except in `load`, no method's time grows with more than one group, so the shard's lock is never held for long.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{IndexUuid, MemoryReservation, MonotonicTime};
use dunlin_segment::hash_client_id;

use crate::format::record::IndexWrites;
use crate::format::tombstone_group::TombstoneGroup;

/// How long the version of a deleted document is remembered, as Elasticsearch's `index.gc_deletes`.
const LIFETIME: Duration = dunlin_core::limits::DELETED_VERSION_LIFETIME;
/// The memory of a tombstone, apart from its id in a group and in a manifest page.
const TOMBSTONE_BYTES: usize = 96;
/// The tombstones of a deleted index are removed in groups of this many.
const REMOVAL_GROUP_LENGTH: usize = 8_192;

pub(crate) fn estimate_tombstone_bytes(id_length: usize) -> usize {
    TOMBSTONE_BYTES + 2 * id_length
}

/// The index, the hash of the id, the group's number and the position in that group.
type EntryKey = (IndexUuid, u64, u32, u32);

fn hash_id(id: &[u8]) -> u64 {
    hash_client_id(str::from_utf8(id).unwrap_or_default())
}

/// Each with its id.
fn list_keys(group: &TombstoneGroup, number: u32) -> impl Iterator<Item = (EntryKey, &[u8])> {
    (0..group.count_entries()).map(move |position| {
        let ((index, id), _) = group.get_entry(position);
        ((index, hash_id(id), number, position as u32), id)
    })
}

#[derive(Default)]
pub(crate) struct Tombstones {
    /// A hash table would rehash millions of entries under the lock.
    live_entries: BTreeSet<EntryKey>,
    /// Both ascend by time.
    groups: VecDeque<(MonotonicTime, Arc<TombstoneGroup>)>,
    reservations: VecDeque<(MonotonicTime, [MemoryReservation; 2])>,
    /// The number of the first of `groups`. Numbers wrap.
    first_group_number: u32,
    /// The deleted indexes that may still have live entries.
    deleted_indexes: Vec<IndexUuid>,
    /// What the next commit writes.
    pub changes: Vec<Arc<TombstoneGroup>>,
}

impl Tombstones {
    pub(crate) fn load(groups: &[Arc<TombstoneGroup>], now: MonotonicTime) -> Self {
        let keys = groups.iter().zip(0..).flat_map(|(group, number)| list_keys(group, number));
        Self {
            live_entries: keys.map(|(key, _)| key).collect(),
            groups: groups.iter().map(|group| (now, group.clone())).collect(),
            ..Self::default()
        }
    }

    pub(crate) fn get_version(&self, index: IndexUuid, id: &str) -> Option<u64> {
        self.live_entries.first()?;
        self.find_entry(index, id.as_bytes()).map(|(_, version)| version)
    }

    /// Holds `memory` until the tombstones that were added by `now` have expired.
    pub(crate) fn keep_reservation(&mut self, memory: [MemoryReservation; 2], now: MonotonicTime) {
        self.reservations.push_back((now, memory));
    }

    pub(crate) fn apply_writes(&mut self, writes: &IndexWrites, payload: &[u8], now: MonotonicTime) {
        let index = writes.index;
        if self.list_index_keys(index).next().is_some() {
            let written_ids = writes.rows.iter().map(|row| writes.get_bytes(payload, &row.id));
            let keys = Vec::from_iter(written_ids.filter_map(|id| Some((self.find_entry(index, id)?.0, id))));
            self.remove_entries(index, keys.into_iter());
        }
        if writes.tombstones.is_empty() {
            return;
        }
        let entries = writes.tombstones.iter().map(|(id, version)| (writes.get_bytes(payload, id), *version));
        let group = Arc::new(TombstoneGroup::new(index, false, entries));
        let number = self.first_group_number.wrapping_add(self.groups.len() as u32);
        self.groups.push_back((now, group.clone()));
        for (key, id) in list_keys(&group, number) {
            if let Some((earlier_key, _)) = self.find_entry(index, id) {
                self.live_entries.remove(&earlier_key);
            }
            self.live_entries.insert(key);
        }
        self.changes.push(group);
    }

    fn list_index_keys(&self, index: IndexUuid) -> impl Iterator<Item = EntryKey> {
        self.live_entries.range((index, 0, 0, 0)..).copied().take_while(move |key| key.0 == index)
    }

    /// Lets all tombstones of the deleted `index` count as expired.
    pub(crate) fn expire_index(&mut self, index: IndexUuid) {
        if self.list_index_keys(index).next().is_some() {
            self.deleted_indexes.push(index);
        }
    }

    /// Returns false if no group has expired.
    pub(crate) fn remove_expired_group(&mut self, now: MonotonicTime) -> bool {
        while self.reservations.pop_front_if(|(time, _)| now - *time > LIFETIME).is_some() {}
        if let Some(index) = self.deleted_indexes.pop() {
            let keys = self.list_index_keys(index).take(REMOVAL_GROUP_LENGTH);
            let entries =
                Vec::from_iter(keys.map(|key| (key, self.get_entry(key).unwrap_or_default().0.to_vec())));
            self.remove_entries(index, entries.iter().map(|(key, id)| (*key, &id[..])));
            self.expire_index(index);
            return true;
        }
        let Some((_, group)) = self.groups.pop_front_if(|(time, _)| now - *time > LIFETIME) else {
            return false;
        };
        self.remove_entries(group.index, list_keys(&group, self.first_group_number));
        self.first_group_number = self.first_group_number.wrapping_add(1);
        true
    }

    /// With its version.
    fn find_entry(&self, index: IndexUuid, id: &[u8]) -> Option<(EntryKey, u64)> {
        let hash = hash_id(id);
        let mut keys =
            self.live_entries.range((index, hash, 0, 0)..).take_while(|key| (key.0, key.1) == (index, hash));
        keys.find_map(|&key| {
            let (stored_id, version) = self.get_entry(key)?;
            (stored_id == id).then_some((key, version))
        })
    }

    /// The id and the version.
    fn get_entry(&self, (.., number, position): EntryKey) -> Option<(&[u8], u64)> {
        let (_, group) = self.groups.get(number.wrapping_sub(self.first_group_number) as usize)?;
        let ((_, id), version) = group.get_entry(position as usize);
        Some((id, version?))
    }

    /// Skips the keys that are not live.
    fn remove_entries<'a>(&mut self, index: IndexUuid, keys: impl Iterator<Item = (EntryKey, &'a [u8])>) {
        let removed_ids = keys.filter(|(key, _)| self.live_entries.remove(key)).map(|(_, id)| (id, 0));
        let group = TombstoneGroup::new(index, true, removed_ids);
        if group.count_entries() > 0 {
            self.changes.push(Arc::new(group));
        }
    }
}
