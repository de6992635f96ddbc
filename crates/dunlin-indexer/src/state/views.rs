//! The segment lists that view checks read. They have a lock of their own, which no slow operation holds.
//!
//! Invariant: the list of an index holds no operation above `sequence`. It holds all up to `sequence`
//! unless `first_unrefreshed` is at or below it, and then it is not served.

pub(crate) mod sets;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{Epoch, HashMap, HashSet, IndexUuid, MonotonicTime, SegmentId, SequenceNumber, Timestamp};
use dunlin_protocol::{IndexView, IndexViewRequest, SegmentEntry, SegmentListUpdate, ShardView, ViewVersion};
use dunlin_schema::FirstValues;

/// A caller that is further behind gets a full list.
const MAX_CHANGE_COUNT: usize = 512;
/// An index keeps a change log, and is merged eagerly, for this long after a search.
const SEARCH_MEMORY: Duration = Duration::from_secs(300);

/// An index is busy if its view is checked at least this often.
const BUSY_CHECK_INTERVAL: Duration = Duration::from_millis(60);
/// It is also busy for this long after a request for a read lease, which replaces those checks.
const LEASED_PERIOD: Duration = Duration::from_secs(2);

/// The end of a segment's time range, and its id.
type EntryKey = (Timestamp, SegmentId);

fn get_entry_key(entry: &SegmentEntry) -> EntryKey {
    (entry.summary.time_range.end, entry.summary.id)
}

/// One atomic change to the segment list of an index.
#[derive(Default)]
pub(crate) struct ListChange {
    pub index: IndexUuid,
    pub upserted: Vec<Arc<SegmentEntry>>,
    pub removed: Vec<Arc<SegmentEntry>>,
    /// `None` if they are unchanged.
    pub first_values: Option<FirstValues>,
    pub first_unrefreshed: Option<SequenceNumber>,
}

#[derive(Default)]
pub(crate) struct SegmentList {
    metadata_version: u64,
    /// The last sequence number of the oldest record that is still buffered.
    pub first_unrefreshed: Option<SequenceNumber>,
    /// Set within `SEARCH_MEMORY` of a search.
    searches: Option<Box<SearchActivity>>,
    /// Segments that `entries` will soon hold.
    pub announced: Vec<Arc<SegmentEntry>>,
    /// Ascending by key.
    entries: Vec<Arc<SegmentEntry>>,
    /// The number of changes so far.
    version: u64,
    first_values: FirstValues,
    /// `version` after the last change of `first_values`.
    first_values_version: u64,
    buffer_keys: Option<Box<sets::BufferKeys>>,
}

#[derive(Default)]
struct SearchActivity {
    /// The last two searches, the later one first.
    times: [Option<MonotonicTime>; 2],
    /// The mean time between view checks.
    check_interval: Duration,
    lease_time: Option<MonotonicTime>,
    /// The last check of a set of indexes that found this one changed.
    set_check_time: Option<MonotonicTime>,
    /// The list's most recent changes, oldest first. `None` is one of the first values or of `metadata_version`.
    changed_keys: VecDeque<Option<EntryKey>>,
}

impl SegmentList {
    /// Whether the index had `search_count` searches, 1 or 2, within `period`.
    pub(crate) fn was_searched(&self, search_count: usize, period: Duration, now: MonotonicTime) -> bool {
        let time = self.searches.as_ref().and_then(|searches| searches.times[search_count - 1]);
        time.is_some_and(|time| now - time <= period)
    }

    pub(crate) fn set_metadata_version(&mut self, version: u64) {
        if std::mem::replace(&mut self.metadata_version, version) != version {
            self.record_change(None);
        }
    }

    pub(crate) fn is_being_searched(&self) -> bool {
        self.searches.is_some()
    }

    pub(crate) fn is_leased(&self, now: MonotonicTime) -> bool {
        let lease_time = self.searches.as_ref().and_then(|searches| searches.lease_time);
        lease_time.is_some_and(|time| now - time <= LEASED_PERIOD)
    }

    pub(crate) fn is_busy(&self, now: MonotonicTime) -> bool {
        self.is_leased(now)
            || self.searches.as_ref().is_some_and(|searches| searches.check_interval <= BUSY_CHECK_INTERVAL)
                && self.was_searched(2, BUSY_CHECK_INTERVAL * 8, now)
    }

    fn find_entry(&self, key: EntryKey) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&key, |entry| get_entry_key(entry))
    }

    fn record_change(&mut self, key: Option<EntryKey>) {
        self.version += 1;
        let Some(SearchActivity { changed_keys, .. }) = self.searches.as_deref_mut() else { return };
        if changed_keys.len() == MAX_CHANGE_COUNT {
            changed_keys.pop_front();
        }
        changed_keys.push_back(key);
    }

    fn create_update(&self, start_time: Timestamp, known_version: Option<u64>) -> SegmentListUpdate {
        let change_count = known_version.and_then(|known_version| self.version.checked_sub(known_version));
        let no_keys = VecDeque::new();
        let changed_keys = self.searches.as_ref().map_or(&no_keys, |searches| &searches.changed_keys);
        let first_change = change_count.and_then(|count| (changed_keys.len() as u64).checked_sub(count));
        let Some(first_change) = first_change else {
            let start = self.entries.partition_point(|entry| entry.summary.time_range.end < start_time);
            return SegmentListUpdate::Full(self.entries[start..].to_vec());
        };
        let changed_keys = changed_keys.range(first_change as usize..).flatten();
        let mut keys: Vec<EntryKey> = changed_keys.filter(|key| key.0 >= start_time).copied().collect();
        if keys.is_empty() {
            return SegmentListUpdate::Unchanged;
        }
        keys.sort_unstable();
        keys.dedup();
        let (mut upserted, mut removed) = (Vec::new(), Vec::new());
        for key in keys {
            match self.find_entry(key) {
                Ok(position) => upserted.push(self.entries[position].clone()),
                Err(_) => removed.push(key.1),
            }
        }
        SegmentListUpdate::Delta { upserted, removed }
    }
}

pub(crate) struct Views {
    epoch: Epoch,
    /// The visible sequence number.
    pub sequence: SequenceNumber,
    /// Every write that was acknowledged before this time is at or below `sequence`.
    pub complete_time: MonotonicTime,
    /// While set, the lists may lack segments that end at or before this time.
    pub history_end: Option<Timestamp>,
    pub lists: HashMap<IndexUuid, Box<SegmentList>>,
    /// Includes every index that is being searched.
    pub searched_indexes: BTreeSet<IndexUuid>,
    deleted_indexes: HashSet<IndexUuid>,
}

impl Views {
    pub(crate) fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            sequence: SequenceNumber::default(),
            complete_time: MonotonicTime::default(),
            history_end: Some(Timestamp::MAX),
            lists: HashMap::default(),
            searched_indexes: BTreeSet::new(),
            deleted_indexes: HashSet::default(),
        }
    }

    pub(crate) fn apply_change(&mut self, mut change: ListChange) {
        let Some(list) = self.lists.get_mut(&change.index) else { return };
        list.first_unrefreshed = change.first_unrefreshed;
        let is_buffered =
            |keys: &sets::BufferKeys| change.first_unrefreshed.is_some_and(|first| first <= keys.sequence);
        list.buffer_keys.take_if(|keys| change.first_values.is_some() || !is_buffered(keys));
        if let Some(first_values) = change.first_values {
            list.record_change(None);
            (list.first_values, list.first_values_version) = (first_values, list.version);
        }
        for key in change.removed.iter().map(|entry| get_entry_key(entry)) {
            if let Ok(position) = list.find_entry(key) {
                list.entries.remove(position);
                list.record_change(Some(key));
            }
        }
        // In this order, loading a manifest only appends.
        change.upserted.sort_unstable_by_key(|entry| get_entry_key(entry));
        if list.entries.is_empty() {
            // An idle index has one segment, and a vector starts with capacity for four.
            list.entries.reserve_exact(change.upserted.len());
        }
        for entry in change.upserted {
            let key = get_entry_key(&entry);
            match list.find_entry(key) {
                Ok(position) => list.entries[position] = entry,
                Err(position) => list.entries.insert(position, entry),
            }
            list.record_change(Some(key));
        }
    }

    /// No served view has covered `entries`, so the list's version stays.
    pub(crate) fn add_history(&mut self, index: IndexUuid, mut entries: Vec<Arc<SegmentEntry>>) {
        let Some(list) = self.lists.get_mut(&index) else { return };
        entries.append(&mut list.entries);
        entries.sort_by_key(|entry| get_entry_key(entry));
        list.entries = entries;
    }

    /// Whether one of `requests` may cover a segment that is not loaded yet.
    pub(crate) fn needs_history(&self, requests: &[IndexViewRequest]) -> bool {
        self.history_end.is_some_and(|end| requests.iter().any(|request| request.start_time <= end))
    }

    pub(crate) fn delete_index(&mut self, index: IndexUuid) {
        self.lists.remove(&index);
        self.deleted_indexes.insert(index);
    }

    /// Frees the change logs of indexes that nobody searches any more.
    pub(crate) fn forget_old_searches(&mut self, now: MonotonicTime) {
        self.searched_indexes.retain(|index| {
            let Some(list) = self.lists.get_mut(index) else { return false };
            let set_check_time = list.searches.as_ref().and_then(|searches| searches.set_check_time);
            if !list.was_searched(1, SEARCH_MEMORY, now)
                && set_check_time.is_none_or(|time| now - time > SEARCH_MEMORY)
            {
                list.searches = None;
            }
            list.is_being_searched()
        });
    }

    fn start_search_activity(&mut self, index: IndexUuid) -> Option<&mut SearchActivity> {
        Some(self.lists.get_mut(&index)?.searches.get_or_insert_with(|| {
            self.searched_indexes.insert(index);
            Box::default()
        }))
    }

    pub(crate) fn record_searches(&mut self, requests: &[IndexViewRequest], now: MonotonicTime) {
        for request in requests {
            let Some(searches) = self.start_search_activity(request.index) else { continue };
            let longest = BUSY_CHECK_INTERVAL * 8;
            searches.check_interval = searches.times[0]
                .map_or(longest, |time| (searches.check_interval * 15 + (now - time).min(longest)) / 16);
            searches.times = [Some(now), searches.times[0]];
        }
    }

    pub(crate) fn record_leases(&mut self, requests: &[IndexViewRequest], now: MonotonicTime) {
        for request in requests {
            if let Some(searches) = self.lists.get_mut(&request.index).and_then(|list| list.searches.as_mut())
            {
                searches.lease_time = Some(now);
            }
        }
    }

    pub(crate) fn needs_refresh(&self, index: IndexUuid) -> bool {
        let first_unrefreshed = self.lists.get(&index).and_then(|list| list.first_unrefreshed);
        first_unrefreshed.is_some_and(|sequence| sequence <= self.sequence)
    }

    /// Fails with the indexes that have to be refreshed first.
    pub(crate) fn create_view(&self, requests: &[IndexViewRequest]) -> Result<ShardView, Vec<IndexUuid>> {
        let stale_indexes: Vec<IndexUuid> =
            requests.iter().map(|request| request.index).filter(|&index| self.needs_refresh(index)).collect();
        if !stale_indexes.is_empty() {
            return Err(stale_indexes);
        }
        let indexes = requests.iter().map(|request| self.create_index_view(request)).collect();
        Ok(ShardView { sequence: self.sequence, indexes, stale_age: None })
    }

    fn create_index_view(&self, request: &IndexViewRequest) -> IndexView {
        let list = match self.lists.get(&request.index) {
            Some(list) => list,
            None => &SegmentList::default(),
        };
        let known_version = request.known_version.filter(|version| version.epoch == self.epoch);
        let segments = if self.deleted_indexes.contains(&request.index) {
            SegmentListUpdate::IndexDeleted
        } else {
            list.create_update(request.start_time, known_version.map(|version| version.number))
        };
        let has_first_values =
            known_version.is_some_and(|version| version.number >= list.first_values_version);
        let version = ViewVersion { epoch: self.epoch, number: list.version };
        IndexView {
            metadata_version: list.metadata_version,
            version,
            segments,
            first_values: (!has_first_values).then(|| list.first_values.clone()),
            announced: list.announced.clone(),
        }
    }
}
