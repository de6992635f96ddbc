//! Many tombstones in two allocations. A shard may have millions, which as manifest entries would take ten times the memory.

use dunlin_core::IndexUuid;

use super::entry::{Key, Value};
use super::record::convert_range;

/// Tombstones of one index that were all added, or all removed, at once.
pub(crate) struct TombstoneGroup {
    pub index: IndexUuid,
    is_removal: bool,
    ids: Vec<u8>,
    /// The range in `ids` and the version.
    entries: Vec<(std::ops::Range<u32>, u64)>,
}

impl TombstoneGroup {
    pub(crate) fn new<'a>(
        index: IndexUuid,
        is_removal: bool,
        entries: impl Iterator<Item = (&'a [u8], u64)>,
    ) -> Self {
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
}

/// The tombstones among `entries`, in one group for each run of an index.
pub(super) fn group_tombstones<'a>(
    entries: impl Iterator<Item = (&'a Key, &'a Value)>,
) -> Vec<TombstoneGroup> {
    let tombstones = Vec::from_iter(entries.filter_map(|entry| match entry {
        (Key::Tombstone(uuid, id), Value::Tombstone { version }) => Some((*uuid, (&**id, *version))),
        _ => None,
    }));
    let runs = tombstones.chunk_by(|left, right| left.0 == right.0);
    runs.map(|run| TombstoneGroup::new(run[0].0, false, run.iter().map(|&(_, entry)| entry))).collect()
}
