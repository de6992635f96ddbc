//! The views of a set of indexes, and the row keys of buffered rows that spare them refreshes.
//!
//! Invariant: the `BufferKeys` of a list cover each buffered row up to their `sequence`. They are dropped when the first
//! values change, since whether a row would change those is part of what they record.

use dunlin_core::{HashMap, HashSet, IndexUuid, MonotonicTime, SequenceNumber};
use dunlin_protocol::{IndexViewRequest, KeyCondition, ShardSetRequest, ShardSetView, ViewVersion};
use dunlin_segment::{NumberBounds, RowKeys, extend_bounds};

use super::{SegmentList, Views};

/// An index with more distinct keys in its buffer is refreshed. Keys take at most a third of a full buffer's memory.
const MAX_KEY_COUNT: usize = 14_000;

pub(super) struct BufferKeys {
    pub sequence: SequenceNumber,
    /// `None` if the index must be refreshed whatever the search.
    keys: Option<KeySet>,
}

#[derive(Default)]
struct KeySet {
    /// Their low bits.
    keys: HashSet<u32>,
    bounds: HashMap<u32, NumberBounds>,
}

/// The keys of the buffered rows of one index above `start_sequence` and up to `sequence`.
pub(crate) struct KeyUpdate {
    index: IndexUuid,
    first_values_version: u64,
    pub start_sequence: SequenceNumber,
    pub sequence: SequenceNumber,
    /// `None` if the index must be refreshed whatever the search.
    pub keys: Option<RowKeys>,
}

/// What a set's view waits for.
#[derive(Default)]
pub(crate) struct PendingWork {
    /// They have visible buffered rows whose keys are not computed yet.
    pub unknown_indexes: Vec<IndexUuid>,
    /// They must be refreshed.
    pub stale_indexes: Vec<IndexUuid>,
}

impl SegmentList {
    /// Whether the buffered writes up to `sequence` can change a search with `condition`. `None` if it is unknown.
    fn affects_search(&self, sequence: SequenceNumber, condition: &KeyCondition) -> Option<bool> {
        match self.first_unrefreshed.filter(|first| *first <= sequence) {
            None => Some(false),
            // An index without its first values has this sequence number.
            Some(SequenceNumber(0)) => Some(true),
            Some(_) if condition.accepts_all() => Some(true),
            Some(_) => match self.buffer_keys.as_deref()? {
                BufferKeys { keys: None, .. } => Some(true),
                BufferKeys { keys: Some(KeySet { keys, bounds }), sequence: key_sequence } => {
                    (*key_sequence >= sequence).then(|| {
                        condition
                            .is_satisfied(|key| keys.contains(&(key as u32)), |id| bounds.get(&id).copied())
                    })
                }
            },
        }
    }
}

impl Views {
    pub(crate) fn create_set_view(
        &mut self,
        request: &ShardSetRequest,
        condition: &KeyCondition,
        now: MonotonicTime,
    ) -> Result<ShardSetView, PendingWork> {
        let known_numbers = request.known_versions.as_ref().filter(|(epoch, _)| *epoch == self.epoch);
        let (mut work, mut changed, mut omits_rows) = (PendingWork::default(), Vec::new(), false);
        for (position, &index) in request.indexes.iter().enumerate() {
            let known_number = known_numbers.and_then(|(_, numbers)| numbers.get(position)).copied();
            let list = self.lists.get(&index);
            omits_rows |=
                list.and_then(|list| list.first_unrefreshed).is_some_and(|first| first <= self.sequence);
            match list.map_or(Some(false), |list| list.affects_search(self.sequence, condition)) {
                None => work.unknown_indexes.push(index),
                Some(true) => work.stale_indexes.push(index),
                Some(false) if list.is_some_and(|list| Some(list.version) == known_number) => {}
                Some(false) => changed.push((position as u32, index, known_number)),
            }
        }
        if !work.unknown_indexes.is_empty() || !work.stale_indexes.is_empty() {
            return Err(work);
        }
        let create_change = |(position, index, known_number): (u32, IndexUuid, Option<u64>)| {
            // This starts the list's change log, but is no repeated search, so advances build no segment for it.
            if let Some(searches) = self.start_search_activity(index) {
                searches.set_check_time = Some(now);
            }
            let known_version = known_number.map(|number| ViewVersion { epoch: self.epoch, number });
            (
                position,
                self.create_index_view(&IndexViewRequest {
                    index,
                    start_time: request.start_time,
                    known_version,
                    known_segment_number: None,
                }),
            )
        };
        let changes = changed.into_iter().map(create_change).collect();
        Ok(ShardSetView { epoch: self.epoch, sequence: self.sequence, changes, omits_rows, stale_age: None })
    }

    /// Makes the advances of the next seconds build the segments of `indexes` before they publish their rows.
    pub(crate) fn request_prebuilds(&mut self, indexes: &[IndexUuid], now: MonotonicTime) {
        for &index in indexes {
            if let Some(searches) = self.start_search_activity(index) {
                searches.times = [Some(now); 2];
            }
        }
    }

    /// Returns an update without keys, for the visible rows that the known keys of `index` do not cover.
    pub(crate) fn create_key_update(&self, index: IndexUuid) -> Option<KeyUpdate> {
        let list = self.lists.get(&index)?;
        Some(KeyUpdate {
            index,
            first_values_version: list.first_values_version,
            start_sequence: list.get_key_sequence(),
            sequence: self.sequence,
            keys: Some(RowKeys::default()),
        })
    }

    pub(crate) fn add_buffer_keys(&mut self, updates: Vec<KeyUpdate>, now: MonotonicTime) {
        for update in updates {
            // Every check would wait for this build. As after one ordinary search, advances now build a large buffer first.
            if update.keys.is_none()
                && let Some(searches) = self.start_search_activity(update.index)
            {
                searches.times[0] = Some(now);
            }
            let Some(list) = self.lists.get_mut(&update.index) else { continue };
            // Otherwise a refresh has overtaken the update.
            if (list.first_values_version, list.get_key_sequence())
                == (update.first_values_version, update.start_sequence)
                && list.first_unrefreshed.is_some_and(|first| first <= update.sequence)
            {
                let known_keys =
                    list.buffer_keys.take().map_or_else(|| Some(KeySet::default()), |known| known.keys);
                let keys = known_keys.zip(update.keys).map(|(mut keys, added)| {
                    keys.keys.extend(added.keys.into_iter().map(|key| key as u32));
                    added
                        .bounds
                        .into_iter()
                        .for_each(|(id, bounds)| extend_bounds(&mut keys.bounds, id, bounds));
                    keys
                });
                let keys = keys.filter(|keys| keys.keys.len() + 4 * keys.bounds.len() <= MAX_KEY_COUNT);
                list.buffer_keys = Some(Box::new(BufferKeys { sequence: update.sequence, keys }));
            }
        }
    }
}

impl SegmentList {
    fn get_key_sequence(&self) -> SequenceNumber {
        self.buffer_keys.as_ref().map(|keys| keys.sequence).unwrap_or_default()
    }
}
