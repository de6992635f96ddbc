//! The in-memory state of one ownership of a shard. Nothing here waits or does I/O.
//!
//! Invariants: `committed_sequence <= Views::sequence <= durable sequence <= applied_sequence`. Live writes
//! and replay change the state through the same [`ShardState::apply_record`], in log order. Applying a record
//! again changes nothing but the buffer, which `Index::refreshed_sequence` guards.

pub(crate) mod checkpoint;
pub(crate) mod deletion_intents;
pub(crate) mod first_values;
pub(crate) mod get_memory;
pub(crate) mod id_filter;
pub(crate) mod id_window;
pub(crate) mod index;
pub(crate) mod lookup;
pub(crate) mod objects;
pub(crate) mod resolve;
pub(crate) mod tombstones;
pub(crate) mod update;
pub(crate) mod views;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_catalog::is_obsolete_entry;
use dunlin_core::limits::{MAX_WRITE_DURATION, WRITE_TIMEOUT};
use dunlin_core::{
    Epoch, HashMap, HashSet, IndexUuid, MemoryBudget, MemoryReservation, MonotonicTime, NodeId, SegmentId,
    SequenceNumber, Timestamp,
};
use dunlin_log::LogPosition;
use dunlin_protocol::{ObjectId, SegmentEntry};
use parking_lot::Mutex;
use tokio::sync::Notify;

use self::deletion_intents::{DeletionIntent, parse_intent_key};
use self::first_values::TableWork;
use self::index::{AppliedRecord, BufferedWrites, Index, LiveSegment};
use self::tombstones::Tombstones;
use self::views::{ListChange, Views};
use crate::accounting::{Reservation, WriteRate};
use crate::format::arrival_history::ArrivalHistory;
use crate::format::entry::{IndexSettings, Key, SenderState, StoredDirectory, Value};
use crate::format::head::Head;
use crate::format::manifest::Manifest;
use crate::format::record::{BatchRecord, Record};
use crate::migration::Seeding;
use crate::table_budget::TableBudget;

/// How long the batches of a silent sender are remembered. A sender gives a batch up within `MAX_WRITE_DURATION`.
const SENDER_LIFETIME: Duration = Duration::from_secs(3_600);
/// Larger outcomes are forgotten soon after `MAX_WRITE_DURATION`. A repeat is then refused, and not applied.
const MAX_IDLE_EXCEPTION_COUNT: usize = 256;

/// An index with this much in its buffer is refreshed even if nobody searches it.
pub(crate) const LARGE_BUFFER_BYTES: usize = 8 << 20;

pub(crate) struct UncommittedRecord {
    pub last_sequence: SequenceNumber,
    /// `None` for a record that was replayed from an earlier owner's stream.
    pub position: Option<LogPosition>,
    pub reservation: Reservation,
    tenant: u64,
    _memory: MemoryReservation,
}

impl UncommittedRecord {
    /// Admission has bounded `reservation`. In `budget` it reduces what new requests may take.
    pub(crate) fn new(
        record: &Record,
        position: Option<LogPosition>,
        reservation: Reservation,
        tenant: u64,
        budget: &Arc<MemoryBudget>,
    ) -> Self {
        let memory = budget.create_reservation(tenant).detach_from_request();
        memory.force_resize(reservation.get_bytes());
        Self { last_sequence: record.last_sequence, position, reservation, tenant, _memory: memory }
    }
}

/// A set of indexes that are taken in rotation, so that a busy one starves no other.
#[derive(Default)]
pub(crate) struct IndexQueue {
    pub indexes: BTreeSet<IndexUuid>,
    last_taken: IndexUuid,
}

impl IndexQueue {
    pub(crate) fn add_index(&mut self, uuid: IndexUuid) {
        self.indexes.insert(uuid);
    }

    pub(crate) fn take_next(&mut self) -> Option<IndexUuid> {
        let mut later_indexes = self.indexes.range((Bound::Excluded(self.last_taken), Bound::Unbounded));
        self.last_taken = *later_indexes.next().or(self.indexes.first())?;
        self.indexes.take(&self.last_taken)
    }
}

pub(crate) struct ShardState {
    pub epoch: Epoch,
    /// See [`Head::pre_upgrade_epoch`].
    pub pre_upgrade_epoch: Epoch,
    pub applied_sequence: SequenceNumber,
    pub committed_sequence: SequenceNumber,
    pub uncommitted_records: VecDeque<UncommittedRecord>,
    pub uncommitted_bytes: usize,
    pub write_rate: WriteRate,
    pub indexes: HashMap<IndexUuid, Box<Index>>,
    /// The indexes whose buffer is not empty.
    pub buffered_indexes: BTreeSet<IndexUuid>,
    /// Includes those with at least `LARGE_BUFFER_BYTES` in it.
    pub large_buffer_indexes: BTreeSet<IndexUuid>,
    /// The indexes whose segments changed since a merge was last considered.
    pub merge_candidates: IndexQueue,
    pub deleted_indexes: HashSet<IndexUuid>,
    deletion_intents: HashMap<IndexUuid, DeletionIntent>,
    /// Deletions of indexes, and expiries of segments, that take effect in views at these sequence numbers.
    invisible_deletions: Vec<(SequenceNumber, IndexUuid)>,
    invisible_expiries: VecDeque<(SequenceNumber, IndexUuid, SegmentId)>,
    /// Replayed expiries of segments that were not in memory, since they are history or were already removed.
    unmatched_expiries: HashSet<SegmentId>,
    /// With the time of the sender's last batch.
    pub senders: HashMap<NodeId, (SenderState, MonotonicTime)>,
    pub tombstones: Tombstones,
    pub arrival_history: ArrivalHistory,
    /// Notified when an index's retention period changes.
    pub retention_signal: Arc<Notify>,
    /// The hot indexes without `is_retention_confirmed` whose redelivery has yet to be requested.
    pub unconfirmed_hot_indexes: BTreeSet<IndexUuid>,
    /// Once `is_catalog_loaded`, it may lack the entries that are not among `changed_keys`.
    pub catalog: BTreeMap<Box<str>, Bytes>,
    /// Whether the catalog service has read the entries, and so keeps them itself.
    pub is_catalog_loaded: bool,
    /// When each segment with deleted rows is rewritten without them.
    pub expunge_times: BTreeMap<(IndexUuid, SegmentId), Timestamp>,
    pub table_work: TableWork,
    pub id_directories: BTreeMap<SegmentId, StoredDirectory>,
    /// The keys, other than those of segments and tombstones, that the next commit writes.
    pub changed_keys: BTreeSet<Key>,
    /// The segments that the next commit writes or removes.
    pub changed_segments: BTreeMap<SegmentId, IndexUuid>,
    /// The split objects that the next commit adds, each with the length of its segment.
    pub uploaded_objects: Vec<(ObjectId, u64)>,
    /// The checkpoints that buffers may refer to.
    pub checkpoints: Vec<ObjectId>,
    /// Locked after this state, never before.
    pub views: Arc<Mutex<Views>>,
}

impl ShardState {
    /// The state that `head` and its `manifest` hold, for a new owner in `epoch`.
    pub(crate) fn load(
        head: &Head,
        manifest: &Manifest,
        epoch: Epoch,
        table_budget: Arc<TableBudget>,
        now: MonotonicTime,
    ) -> Self {
        let mut state = Self {
            epoch,
            pre_upgrade_epoch: head.pre_upgrade_epoch,
            applied_sequence: head.sequence,
            committed_sequence: head.sequence,
            uncommitted_records: VecDeque::new(),
            uncommitted_bytes: 0,
            write_rate: WriteRate::default(),
            indexes: HashMap::default(),
            buffered_indexes: BTreeSet::new(),
            large_buffer_indexes: BTreeSet::new(),
            merge_candidates: IndexQueue::default(),
            deleted_indexes: HashSet::default(),
            deletion_intents: HashMap::default(),
            invisible_deletions: Vec::new(),
            invisible_expiries: VecDeque::new(),
            unmatched_expiries: HashSet::default(),
            senders: HashMap::default(),
            tombstones: Tombstones::load(&manifest.tombstones, now),
            arrival_history: head.arrival_history.clone(),
            retention_signal: Arc::default(),
            unconfirmed_hot_indexes: BTreeSet::new(),
            catalog: BTreeMap::new(),
            is_catalog_loaded: false,
            expunge_times: BTreeMap::new(),
            table_work: TableWork::new(table_budget),
            id_directories: BTreeMap::new(),
            changed_keys: BTreeSet::new(),
            changed_segments: BTreeMap::new(),
            uploaded_objects: Vec::new(),
            checkpoints: manifest.list_checkpoints().map(|(object, _)| object).collect(),
            views: Arc::new(Mutex::new(Views::new(epoch))),
        };
        for (key, value) in manifest.list_entries() {
            state.load_entry(key, value, now);
        }
        state.changed_keys.clear();
        state.arrival_history.truncate_after(head.sequence);
        for &(uuid, sequence) in &head.refreshed_sequences {
            state.indexes.entry(uuid).and_modify(|index| index.refreshed_sequence = sequence);
        }
        for index in state.indexes.values_mut() {
            index.buffer_deferred_deletes(index.refreshed_sequence.max(head.sequence));
            state.buffered_indexes.extend(index.buffer.records.front().map(|_| index.uuid));
            let upserted = index.segments.iter().map(|live| live.segment.entry.clone()).collect();
            state.views.lock().apply_change(ListChange { upserted, ..index.create_first_values_change() });
            state.table_work.resume_work(index);
        }
        state
    }

    /// Adds the segments that `load` was not given. Every replayed record is visible, and no other has needed them.
    pub(crate) fn add_history(&mut self, segments_by_index: HashMap<IndexUuid, Vec<LiveSegment>>) {
        let expired_ids = std::mem::take(&mut self.unmatched_expiries);
        for (uuid, mut segments) in segments_by_index {
            if segments.iter().any(|live| expired_ids.contains(&live.segment.get_id())) {
                self.request_path_review(uuid);
            }
            let index = self.indexes.get_mut(&uuid);
            let is_removed =
                |live: &mut LiveSegment| index.is_none() || expired_ids.contains(&live.segment.get_id());
            let removed_segments = segments.extract_if(.., is_removed);
            self.changed_segments.extend(removed_segments.map(|live| (live.segment.get_id(), uuid)));
            let Some(index) = index else { continue };
            let entries = segments.iter().map(|live| live.segment.entry.clone()).collect();
            self.views.lock().add_history(uuid, entries);
            index.insert_segments(segments);
        }
        self.views.lock().history_end = None;
    }

    /// Index keys sort before segment keys.
    fn load_entry(&mut self, key: &Key, value: &Value, now: MonotonicTime) {
        match (key, value) {
            (Key::Index(uuid), Value::Index(settings)) => {
                self.change_index(*uuid, settings.clone(), self.applied_sequence);
                self.indexes.entry(*uuid).and_modify(|index| index.table.seeding = Seeding::Pending);
            }
            (Key::FirstValues(uuid), Value::FirstValues(stored)) => {
                if let Some(index) = self.indexes.get_mut(uuid) {
                    self.table_work.load_table(index, stored);
                }
            }
            (&Key::PathReview(uuid), &Value::PathReview(time)) => {
                self.table_work.path_reviews.insert(uuid, time);
            }
            (&Key::IdDirectory(id), Value::IdDirectory(stored)) => {
                drop(self.id_directories.insert(id, stored.clone()))
            }
            (_, Value::Segment(segment)) => match self.indexes.get_mut(&segment.index) {
                Some(index) => {
                    index.insert_segment(LiveSegment::new(segment.clone(), None));
                }
                None => drop(self.changed_segments.insert(segment.get_id(), segment.index)),
            },
            (Key::Sender(sender), Value::Sender(batches)) => {
                drop(self.senders.insert(*sender, (batches.clone(), now)))
            }
            (Key::Catalog(key), Value::Catalog(bytes)) => match parse_intent_key(key) {
                Some(uuid) => self.apply_deletion_intent(uuid, now),
                None => drop(self.catalog.insert(key.clone(), bytes.clone())),
            },
            (&Key::ExpungeTime(uuid, id), &Value::ExpungeTime(time)) => {
                self.expunge_times.insert((uuid, id), time);
            }
            (Key::DeferredDeletes(uuid), Value::DeferredDeletes(rows)) => {
                self.indexes.entry(*uuid).and_modify(|index| index.deferred_deletes.clone_from(rows));
            }
            _ => {}
        }
    }

    /// The current value of one of `changed_keys`.
    pub(crate) fn get_manifest_value(&self, key: &Key) -> Option<Value> {
        match key {
            Key::Index(uuid) => {
                Some(Value::Index(self.get_writable_index(*uuid).map(|index| index.settings.clone())))
            }
            Key::Sender(sender) => Some(Value::Sender(self.senders.get(sender)?.0.clone())),
            Key::Catalog(key) => match parse_intent_key(key) {
                Some(uuid) => self.deletion_intents.get(&uuid).map(|_| Value::Catalog(Bytes::new())),
                None => self.catalog.get(key).cloned().map(Value::Catalog),
            },
            Key::DeferredDeletes(uuid) => {
                let rows = &self.get_writable_index(*uuid)?.deferred_deletes;
                (!rows.is_empty()).then(|| Value::DeferredDeletes(rows.clone()))
            }
            &Key::ExpungeTime(uuid, id) => {
                self.expunge_times.get(&(uuid, id)).copied().map(Value::ExpungeTime)
            }
            Key::FirstValues(uuid) => {
                Some(Value::FirstValues(self.get_writable_index(*uuid)?.create_stored_values()))
            }
            Key::PathReview(uuid) => self.table_work.path_reviews.get(uuid).copied().map(Value::PathReview),
            Key::IdDirectory(id) => self.id_directories.get(id).cloned().map(Value::IdDirectory),
            Key::Segment(_) | Key::Object(_) | Key::Checkpoint(_) | Key::Tombstone(..) | Key::Mapping(_) => {
                None
            }
        }
    }

    /// `None` if the index is unknown or its deletion has been logged.
    pub(crate) fn get_writable_index(&self, uuid: IndexUuid) -> Option<&Index> {
        self.indexes.get(&uuid).filter(|_| !self.deleted_indexes.contains(&uuid)).map(|index| &**index)
    }

    pub(crate) fn prefetch_indexes<'a>(&self, uuids: impl Iterator<Item = &'a IndexUuid>) {
        let indexes: Vec<&Index> = uuids.filter_map(|uuid| Some(&**self.indexes.get(uuid)?)).collect();
        indexes.into_iter().for_each(Index::prefetch);
    }

    /// A record that takes the next sequence number and changes nothing yet.
    pub(crate) fn create_record(&self) -> Record {
        let sequence = SequenceNumber(self.applied_sequence.0 + 1);
        Record { first_sequence: sequence, last_sequence: sequence, ..Record::default() }
    }

    /// `log_end` is the log's durable position.
    pub(crate) fn get_durable_sequence(&self, log_end: LogPosition) -> SequenceNumber {
        let durable_count =
            self.uncommitted_records.partition_point(|record| record.position < Some(log_end));
        match durable_count.checked_sub(1) {
            Some(last_index) => self.uncommitted_records[last_index].last_sequence,
            None => self.committed_sequence,
        }
    }

    /// The position whose durability makes `applied_sequence` durable, unless it is already.
    pub(crate) fn get_last_position(&self) -> Option<LogPosition> {
        self.uncommitted_records.back()?.position
    }

    pub(crate) fn apply_record(
        &mut self,
        record: Record,
        payload: &Bytes,
        epoch: Epoch,
        uncommitted: UncommittedRecord,
        now: MonotonicTime,
    ) {
        let Record { last_sequence, arrival_time, .. } = record;
        let tenant = uncommitted.tenant;
        self.applied_sequence = last_sequence;
        self.uncommitted_bytes += uncommitted.reservation.get_bytes();
        self.uncommitted_records.push_back(uncommitted);
        self.write_rate.add_bytes(payload.len(), now);
        for (uuid, settings) in record.index_changes {
            self.change_index(uuid, settings, last_sequence);
        }
        if record.writes.iter().any(|writes| !writes.rows.is_empty()) {
            self.arrival_history.record_arrival(last_sequence, arrival_time);
        }
        let applied = Arc::new(AppliedRecord {
            epoch,
            arrival_time,
            record_arrivals: Vec::new(),
            payload: payload.clone(),
            writes: record.writes,
            checkpoint: None,
        });
        for (position, writes) in applied.writes.iter().enumerate() {
            self.tombstones.apply_writes(writes, payload, now);
            self.buffer_writes(BufferedWrites::new(last_sequence, &applied, position), tenant, now);
        }
        for (uuid, id) in record.expired_segments {
            if let Some(live) = self.indexes.get_mut(&uuid).and_then(|index| index.get_segment_mut(id)) {
                live.is_expired = true;
                self.invisible_expiries.push_back((last_sequence, uuid, id));
            } else {
                self.unmatched_expiries.insert(id);
            }
        }
        if let Some(batch) = record.batch {
            self.remember_batch(batch, now);
        }
        for (key, value) in record.catalog_changes {
            self.changed_keys.insert(Key::Catalog(key.as_str().into()));
            if let Some(uuid) = parse_intent_key(&key) {
                self.apply_deletion_intent(uuid, now);
                continue;
            }
            match value {
                Some(_) if is_obsolete_entry(&key) => self.catalog.insert(key.into(), Bytes::new()),
                Some(value) => self.catalog.insert(key.into(), value),
                None => self.catalog.remove(key.as_str()),
            };
        }
    }

    fn change_index(&mut self, uuid: IndexUuid, settings: Option<IndexSettings>, sequence: SequenceNumber) {
        if self.deleted_indexes.contains(&uuid) {
            return;
        }
        self.changed_keys.insert(Key::Index(uuid));
        let Some(settings) = settings else {
            self.deleted_indexes.insert(uuid);
            self.remove_deletion_intent(uuid);
            self.tombstones.expire_index(uuid);
            self.changed_keys.extend([Key::DeferredDeletes(uuid), Key::FirstValues(uuid)]);
            self.end_path_review(uuid);
            self.invisible_deletions.push((sequence, uuid));
            return;
        };
        let index = self.indexes.entry(uuid).or_insert_with(|| {
            self.changed_keys.insert(Key::FirstValues(uuid));
            Box::new(Index::new(uuid, settings.clone()))
        });
        if settings.version > index.settings.version {
            if settings.retention_seconds != index.settings.retention_seconds {
                self.retention_signal.notify_one();
            }
            index.retain_date_rules(&settings.mapping);
            index.settings = settings;
        }
        self.views.lock().lists.entry(uuid).or_default().set_metadata_version(index.settings.version);
    }

    fn buffer_writes(&mut self, record: BufferedWrites, tenant: u64, now: MonotonicTime) {
        let writes = record.get_writes();
        let Some(index) = self.indexes.get_mut(&writes.index) else { return };
        let is_empty = writes.rows.is_empty() && writes.superseded_rows.is_empty();
        if is_empty || record.last_sequence <= index.refreshed_sequence {
            return;
        }
        index.tenant = tenant;
        index.write_rate.add_bytes(record.byte_count, now);
        let generated_count = writes.rows.iter().filter(|row| row.id.is_empty()).count();
        index
            .generated_id_rate
            .add_bytes(record.byte_count * generated_count / writes.rows.len().max(1), now);
        if generated_count < writes.rows.len() {
            index.last_lookup_time = now;
        }
        index.buffer.append_writes(record);
        if index.buffer.byte_count >= LARGE_BUFFER_BYTES {
            self.large_buffer_indexes.insert(index.uuid);
        }
        if index.buffer.records.len() == 1 {
            self.buffered_indexes.insert(index.uuid);
            if index.settings.shards.len() > 1 && index.first_values.get_kinds().count_paths() == 0 {
                self.table_work.request_exchange(index);
            }
            self.views.lock().apply_change(index.create_list_change());
        }
    }

    fn remember_batch(&mut self, batch: BatchRecord, now: MonotonicTime) {
        let (sender, last_batch_time) = self.senders.entry(batch.id.sender).or_default();
        *last_batch_time = now;
        sender.lowest_pending_number = sender.lowest_pending_number.max(batch.lowest_pending_number);
        sender.outcomes.insert(batch.id.number, batch.outcome);
        sender.outcomes = sender.outcomes.split_off(&sender.lowest_pending_number);
        self.changed_keys.insert(Key::Sender(batch.id.sender));
    }

    /// Publishes `changes`, which hold no operation above `sequence`, together with that sequence number.
    pub(crate) fn advance_views(
        &mut self,
        sequence: SequenceNumber,
        complete_time: MonotonicTime,
        mut changes: Vec<ListChange>,
    ) {
        while let Some((_, uuid, id)) = self.invisible_expiries.pop_front_if(|expiry| expiry.0 <= sequence) {
            let Some(index) = self.indexes.get_mut(&uuid) else { continue };
            let removed = Vec::from_iter(index.remove_segment(id).map(|live| live.segment.entry));
            changes.push(ListChange { removed, ..index.create_list_change() });
            self.changed_segments.insert(id, uuid);
            self.request_path_review(uuid);
        }
        let mut views = self.views.lock();
        changes.into_iter().for_each(|change| views.apply_change(change));
        (views.sequence, views.complete_time) = (sequence, complete_time);
        let deletions: Vec<_> =
            self.invisible_deletions.extract_if(.., |deletion| deletion.0 <= sequence).collect();
        deletions.iter().for_each(|&(_, uuid)| views.delete_index(uuid));
        drop(views);
        for (_, uuid) in deletions {
            self.buffered_indexes.remove(&uuid);
            let segments = self.indexes.remove(&uuid).map(|index| index.segments).unwrap_or_default();
            self.changed_segments.extend(segments.iter().map(|live| (live.segment.get_id(), uuid)));
        }
    }

    /// Records for the next commit that the segments of `change` have changed.
    pub(crate) fn record_list_change(&mut self, change: &ListChange) {
        let get_key = |entry: &Arc<SegmentEntry>| (entry.summary.id, change.index);
        self.changed_segments.extend(change.upserted.iter().chain(&change.removed).map(get_key));
        self.merge_candidates.add_index(change.index);
    }

    pub(crate) fn publish_list_change(&mut self, change: ListChange) {
        self.record_list_change(&change);
        self.views.lock().apply_change(change);
    }

    pub(crate) fn has_changed_directories(&self) -> bool {
        self.changed_keys.range(Key::IdDirectory(SegmentId::default())..).next().is_some()
    }

    /// Whether the next commit may remove a document's id from the manifest.
    pub(crate) fn has_forgotten_ids(&self) -> bool {
        !self.tombstones.changes.is_empty()
            || self.changed_keys.iter().any(|key| matches!(key, Key::Sender(_)))
    }

    /// Forgets old senders. The manifest follows with the next commit. `running_senders` have a batch in progress.
    pub(crate) fn forget_expired_entries(&mut self, now: MonotonicTime, running_senders: &HashSet<NodeId>) {
        let senders = self.senders.extract_if(|_, (_, time)| now - *time > SENDER_LIFETIME);
        self.changed_keys.extend(senders.map(|(sender, _)| Key::Sender(sender)));
        for (&id, (sender, last_batch_time)) in &mut self.senders {
            let idle_duration = now - *last_batch_time;
            if idle_duration <= 2 * WRITE_TIMEOUT || running_senders.contains(&id) {
                continue;
            }
            let exception_count: usize =
                sender.outcomes.values().map(|outcome| outcome.exceptions.len()).sum();
            // Until then the sender may be between two attempts, which need the outcome or its resume point.
            if idle_duration > MAX_WRITE_DURATION + 2 * WRITE_TIMEOUT
                && exception_count > MAX_IDLE_EXCEPTION_COUNT
                && let Some((last_number, _)) = std::mem::take(&mut sender.outcomes).pop_last()
            {
                sender.lowest_pending_number = last_number + 1;
                self.changed_keys.insert(Key::Sender(id));
            }
            if sender.redact_errors() {
                self.changed_keys.insert(Key::Sender(id));
            }
        }
        if self.is_catalog_loaded {
            self.catalog.retain(|key, _| self.changed_keys.contains(&Key::Catalog(key.clone())));
        }
        self.views.lock().forget_old_searches(now);
    }
}
