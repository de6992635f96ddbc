//! One index on one shard: its buffered writes and its segments.
//!
//! Invariant: a document has at most one row that is neither in `superseded_sequences` nor in its segment's
//! deletes, except as `id_window` describes. Refreshes and merges change the segments only under `publish_lock`.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Epoch, HashMap, HashSet, IndexUuid, MonotonicTime, SegmentId, SequenceNumber, Timestamp};
use dunlin_protocol::{IndexStatistics, ObjectId};
use dunlin_schema::{FirstValues, Mapping};

use super::first_values::TableStatus;
use super::id_filter::{IdFilter, IdHashes, MAX_INLINE_BUILD_COUNT};
use super::views::ListChange;
use crate::accounting::{Reservation, WriteRate};
use crate::format::entry::{IndexSettings, Segment};
use crate::format::record::{IndexWrites, Row, RowAddress, convert_range};
use crate::segment_storage::{PendingUpload, PinnedSegment};

/// The writes of one log record or checkpoint, which the buffers of its indexes share.
pub(crate) struct AppliedRecord {
    pub epoch: Epoch,
    pub arrival_time: Timestamp,
    /// See [`crate::format::checkpoint::Checkpoint::record_arrivals`].
    pub record_arrivals: Vec<(SequenceNumber, Timestamp)>,
    pub payload: Bytes,
    pub writes: Vec<IndexWrites>,
    pub checkpoint: Option<(ObjectId, Reservation)>,
}

/// One record's writes to one index.
#[derive(Clone)]
pub(crate) struct BufferedWrites {
    /// The record's last sequence number. Views and commits end only at such numbers.
    pub last_sequence: SequenceNumber,
    pub byte_count: usize,
    pub applied: Arc<AppliedRecord>,
    /// An index into the writes of `applied`.
    pub position: usize,
}

impl BufferedWrites {
    pub(crate) fn new(last_sequence: SequenceNumber, applied: &Arc<AppliedRecord>, position: usize) -> Self {
        let byte_count =
            applied.writes[position].rows.iter().map(|row| row.source.len() + row.id.len()).sum();
        Self { last_sequence, byte_count, applied: applied.clone(), position }
    }

    pub(crate) fn get_checkpoint(&self) -> Option<ObjectId> {
        self.applied.checkpoint.as_ref().map(|(object, _)| *object)
    }

    pub(crate) fn find_row(&self, sequence: SequenceNumber) -> Option<&Row> {
        let rows = &self.get_writes().rows;
        Some(&rows[rows.binary_search_by_key(&sequence, |row| row.sequence).ok()?])
    }

    /// That of the log record of `row`, also in a checkpoint.
    pub(crate) fn get_arrival_time(&self, row: &Row) -> Timestamp {
        let arrivals = &self.applied.record_arrivals;
        let arrival = arrivals.get(arrivals.partition_point(|&(sequence, _)| sequence < row.sequence));
        arrival.map_or(self.applied.arrival_time, |&(_, time)| time)
    }

    pub(crate) fn get_writes(&self) -> &IndexWrites {
        &self.applied.writes[self.position]
    }

    pub(crate) fn get_bytes(&self, range: &std::ops::Range<u32>) -> &[u8] {
        self.get_writes().get_bytes(&self.applied.payload, range)
    }

    /// As [`Self::get_bytes`]. The result keeps the whole record in memory.
    pub(crate) fn share_bytes(&self, range: &std::ops::Range<u32>) -> Bytes {
        struct Owner(BufferedWrites, std::ops::Range<u32>);
        impl AsRef<[u8]> for Owner {
            fn as_ref(&self) -> &[u8] {
                self.0.get_bytes(&self.1)
            }
        }
        Bytes::from_owner(Owner(self.clone(), range.clone()))
    }
}

/// Loads the rows of `records`, and both ends of their sources, into the CPU cache. The misses overlap, which they
/// cannot between the longer steps that follow.
pub(crate) fn prefetch_sources(records: &[BufferedWrites]) {
    for record in records {
        for row in &record.get_writes().rows {
            let source = record.get_bytes(&row.source);
            std::hint::black_box((source.first().copied(), source.last().copied()));
        }
    }
}

pub(crate) struct LiveSegment {
    pub segment: Segment,
    pub upload: Option<Arc<PendingUpload>>,
    /// If set, the hashes are also in the index's filter.
    pub id_hashes: Option<Arc<IdHashes>>,
    pub is_merging: bool,
    /// Whether a refresh of this owner built it. It is not stored, and affects only the merge policy.
    pub is_refresh_output: bool,
    /// Its expiry has been logged. Look-ups and merges ignore it, and views drop it at that sequence number.
    pub is_expired: bool,
    /// This owner has logged the expiry of every row whose retention period starts before this.
    pub scanned_until: Timestamp,
}

impl LiveSegment {
    pub(crate) fn new(segment: Segment, upload: Option<Arc<PendingUpload>>) -> Self {
        Self {
            is_refresh_output: upload.is_some(),
            segment,
            upload,
            id_hashes: None,
            is_merging: false,
            is_expired: false,
            scanned_until: Timestamp::MIN,
        }
    }

    pub(crate) fn pin_segment(&self) -> PinnedSegment {
        PinnedSegment { entry: self.segment.entry.clone(), _upload: self.upload.clone() }
    }

    fn get_client_id_count(&self) -> u64 {
        self.segment.entry.summary.client_id_count.into()
    }

    pub(crate) fn lacks_id_hashes(&self) -> bool {
        self.id_hashes.is_none() && self.segment.entry.summary.client_id_count > 0
    }
}

/// The writes that are in no segment yet.
#[derive(Default)]
pub(crate) struct Buffer {
    pub records: VecDeque<BufferedWrites>,
    pub byte_count: usize,
    /// The newest buffered row of each client id.
    pub sequences_by_id: HashMap<Bytes, SequenceNumber>,
    /// The rows that buffered writes replace or delete.
    pub superseded_sequences: HashSet<SequenceNumber>,
    /// Ascending. The rows up to each sequence number were logged under that mapping, whose date templates decide their
    /// kinds, also in a replay.
    pub earlier_mappings: Vec<(SequenceNumber, Arc<Mapping>)>,
}

impl Buffer {
    pub(crate) fn append_writes(&mut self, record: BufferedWrites) {
        let (payload, writes) = (&record.applied.payload, record.get_writes());
        for row in writes.rows.iter().filter(|row| !row.id.is_empty()) {
            self.sequences_by_id.insert(payload.slice(convert_range(&row.id)), row.sequence);
        }
        self.superseded_sequences.extend(writes.superseded_rows.iter().map(|row| row.sequence));
        self.byte_count += record.byte_count;
        self.records.push_back(record);
    }

    /// `checkpointed` has exactly the rows of the log records up to its last sequence number.
    pub(crate) fn replace_log_records(&mut self, checkpointed: BufferedWrites) {
        // A key keeps its whole payload in memory.
        for row in checkpointed.get_writes().rows.iter().filter(|row| !row.id.is_empty()) {
            let id = checkpointed.applied.payload.slice(convert_range(&row.id));
            if let Some(sequence) = self.sequences_by_id.remove(&id) {
                self.sequences_by_id.insert(id, sequence);
            }
        }
        let start = self.records.iter().take_while(|record| record.get_checkpoint().is_some()).count();
        let end = self.records.partition_point(|record| record.last_sequence <= checkpointed.last_sequence);
        self.records.drain(start..end);
        self.records.insert(start, checkpointed);
    }

    pub(crate) fn list_records_through(&self, sequence: SequenceNumber) -> Vec<BufferedWrites> {
        let record_count = self.records.partition_point(|record| record.last_sequence <= sequence);
        self.records.range(..record_count).cloned().collect()
    }

    /// Returns what was removed, so that the caller can free it outside the shard's lock.
    pub(crate) fn remove_through(&mut self, sequence: SequenceNumber) -> Self {
        if self.records.back().is_none_or(|record| record.last_sequence <= sequence) {
            return std::mem::take(self);
        }
        let mut removed = Self::default();
        while let Some(record) = self.records.pop_front_if(|record| record.last_sequence <= sequence) {
            self.byte_count -= record.byte_count;
            for row in &record.get_writes().superseded_rows {
                self.superseded_sequences.remove(&row.sequence);
            }
            removed.records.push_back(record);
        }
        self.sequences_by_id.retain(|_, row_sequence| *row_sequence > sequence);
        self.earlier_mappings.retain(|(last_sequence, _)| *last_sequence > sequence);
        removed
    }

    pub(crate) fn find_row(&self, sequence: SequenceNumber) -> Option<(&BufferedWrites, &Row)> {
        let record =
            self.records.get(self.records.partition_point(|record| record.last_sequence < sequence))?;
        Some((record, record.find_row(sequence)?))
    }
}

pub(crate) struct Index {
    pub uuid: IndexUuid,
    pub settings: IndexSettings,
    pub buffer: Buffer,
    /// The segments hold the index's operations up to this one.
    pub refreshed_sequence: SequenceNumber,
    /// Ascending by id. Only the methods of `Index` add or remove one.
    pub segments: Vec<LiveSegment>,
    /// The sum over `segments`, which every batch with ids needs.
    client_id_count: u64,
    /// Superseded rows that may lie in a segment that cannot be read. They also form the buffer's first record, so
    /// no view of the index is served until a refresh has found them, while commits proceed.
    pub deferred_deletes: Vec<RowAddress>,
    /// Of the operations up to `refreshed_sequence`, and perhaps of later durable ones.
    pub first_values: FirstValues,
    pub table: TableStatus,
    pub id_filter: IdFilter,
    /// `id_filter` is correct, but too small or too large for its ids, and too large to build under the shard's lock.
    pub needs_id_filter_build: bool,
    pub is_building_id_filter: bool,
    pub last_lookup_time: MonotonicTime,
    /// When a batch last needed the ids outside the id window.
    pub last_exact_write_time: Option<MonotonicTime>,
    pub write_rate: WriteRate,
    /// Of the rows that a further shard could take. It forgets a burst before the index may grow again.
    pub generated_id_rate: WriteRate<2>,
    /// Whether this owner knows the catalog's retention and version to be at least those of `settings`. An added shard
    /// receives the catalog's, so the index is not reported as hot while this is false.
    pub is_retention_confirmed: bool,
    /// The tenant of the last write to this owner, or 0. It affects only the scheduling of builds.
    pub tenant: u64,
    /// Holds the number of its acquisitions, by which a batch of builds detects that it was overtaken.
    pub publish_lock: Arc<tokio::sync::Mutex<u64>>,
}

impl Index {
    pub(crate) fn new(uuid: IndexUuid, settings: IndexSettings) -> Self {
        Self {
            uuid,
            settings,
            buffer: Buffer::default(),
            refreshed_sequence: SequenceNumber::default(),
            segments: Vec::new(),
            client_id_count: 0,
            deferred_deletes: Vec::new(),
            first_values: FirstValues::default(),
            table: TableStatus::default(),
            id_filter: IdFilter::default(),
            needs_id_filter_build: false,
            is_building_id_filter: false,
            last_exact_write_time: None,
            last_lookup_time: MonotonicTime::default(),
            write_rate: WriteRate::default(),
            generated_id_rate: WriteRate::default(),
            is_retention_confirmed: true,
            tenant: 0,
            publish_lock: Arc::default(),
        }
    }

    /// Loads what a write changes into the CPU cache. In a short loop over many indexes, the misses overlap.
    #[inline]
    pub(crate) fn prefetch(&self) {
        let last_position = self.buffer.records.back().map(|record| record.position);
        let Self { uuid, refreshed_sequence, write_rate, .. } = *self;
        std::hint::black_box((uuid, refreshed_sequence, write_rate, self.settings.version, last_position));
    }

    /// `sequence` is below every buffered record's.
    pub(crate) fn buffer_deferred_deletes(&mut self, sequence: SequenceNumber) {
        if self.deferred_deletes.is_empty() {
            return;
        }
        let superseded_rows = self.deferred_deletes.clone();
        self.buffer.superseded_sequences.extend(superseded_rows.iter().map(|row| row.sequence));
        let applied = Arc::new(AppliedRecord {
            epoch: Epoch::default(),
            arrival_time: Timestamp::MIN,
            record_arrivals: Vec::new(),
            payload: Bytes::new(),
            writes: vec![IndexWrites { index: self.uuid, superseded_rows, ..IndexWrites::default() }],
            checkpoint: None,
        });
        self.buffer.records.push_front(BufferedWrites::new(sequence, &applied, 0));
    }

    fn find_position(&self, id: SegmentId) -> Result<usize, usize> {
        self.segments.binary_search_by_key(&id, |live| live.segment.get_id())
    }

    pub(crate) fn get_segment(&self, id: SegmentId) -> Option<&LiveSegment> {
        Some(&self.segments[self.find_position(id).ok()?])
    }

    pub(crate) fn get_segment_mut(&mut self, id: SegmentId) -> Option<&mut LiveSegment> {
        self.find_position(id).ok().map(|position| &mut self.segments[position])
    }

    pub(crate) fn insert_segment(&mut self, live: LiveSegment) {
        let (Ok(position) | Err(position)) = self.find_position(live.segment.get_id());
        self.segments.reserve_exact(usize::from(self.segments.len() < 4));
        self.client_id_count += live.get_client_id_count();
        self.segments.insert(position, live);
    }

    pub(crate) fn insert_segments(&mut self, mut segments: Vec<LiveSegment>) {
        segments.append(&mut self.segments);
        segments.sort_by_key(|live| live.segment.get_id());
        segments.shrink_to_fit();
        self.client_id_count = segments.iter().map(LiveSegment::get_client_id_count).sum();
        self.segments = segments;
    }

    pub(crate) fn remove_segment(&mut self, id: SegmentId) -> Option<LiveSegment> {
        let live = self.segments.remove(self.find_position(id).ok()?);
        self.client_id_count -= live.get_client_id_count();
        Some(live)
    }

    pub(crate) fn attach_id_hashes(&mut self, id: SegmentId, hashes: Arc<IdHashes>) {
        let Some(live) = self.get_segment_mut(id).filter(|live| live.id_hashes.is_none()) else { return };
        live.id_hashes = Some(hashes.clone());
        if !self.id_filter.add_hashes(&hashes) {
            self.request_id_filter_build();
        }
    }

    /// `filter` holds all of `hashes`. Segments may have been added or removed since it was built.
    pub(crate) fn replace_id_filter(
        &mut self,
        mut filter: IdFilter,
        mut hashes: HashMap<SegmentId, Arc<IdHashes>>,
    ) {
        let mut is_complete = true;
        for live in &mut self.segments {
            match (hashes.remove(&live.segment.get_id()), &live.id_hashes) {
                (Some(loaded), _) => live.id_hashes = Some(loaded),
                (None, Some(added)) => is_complete &= filter.add_hashes(added),
                (None, None) => {}
            }
        }
        (self.id_filter, self.needs_id_filter_build) = (filter, false);
        if !is_complete {
            self.request_id_filter_build();
        }
    }

    pub(crate) fn detach_id_hashes(&mut self, id: SegmentId) {
        self.get_segment_mut(id).into_iter().for_each(|live| live.id_hashes = None);
        if self.id_filter.get_id_count() as u64 > 2 * (self.count_client_ids() - self.count_unloaded_ids()) {
            self.request_id_filter_build();
        }
    }

    fn request_id_filter_build(&mut self) {
        let hashes = self.segments.iter().filter_map(|live| live.id_hashes.as_deref());
        self.needs_id_filter_build =
            hashes.clone().map(IdHashes::count_ids).sum::<usize>() > MAX_INLINE_BUILD_COUNT;
        if !self.needs_id_filter_build {
            self.id_filter = IdFilter::build(hashes);
        }
    }

    /// In segments, deleted rows included.
    pub(crate) fn count_client_ids(&self) -> u64 {
        debug_assert_eq!(
            self.client_id_count,
            self.segments.iter().map(LiveSegment::get_client_id_count).sum::<u64>()
        );
        self.client_id_count
    }

    pub(crate) fn count_unloaded_ids(&self) -> u64 {
        self.segments.iter().filter(|live| live.lacks_id_hashes()).map(LiveSegment::get_client_id_count).sum()
    }

    pub(crate) fn unload_id_hashes(&mut self) {
        (self.id_filter, self.needs_id_filter_build) = (IdFilter::default(), false);
        self.segments.iter_mut().for_each(|live| live.id_hashes = None);
    }

    /// A change that lists no segment yet.
    pub(crate) fn create_list_change(&self) -> ListChange {
        let first_unrefreshed = self.buffer.records.front().map(|record| record.last_sequence);
        // An index without its first values lags behind every view.
        let first_unrefreshed = self.table.blocks_views().then(SequenceNumber::default).or(first_unrefreshed);
        ListChange { index: self.uuid, first_unrefreshed, ..ListChange::default() }
    }

    /// As [`Self::create_list_change`], with the first values.
    pub(crate) fn create_first_values_change(&self) -> ListChange {
        ListChange { first_values: Some(self.first_values.clone()), ..self.create_list_change() }
    }

    /// Buffered writes count as if they had been refreshed.
    pub(crate) fn add_statistics(&self, durable_sequence: SequenceNumber, statistics: &mut IndexStatistics) {
        let (mut row_count, mut deleted_count) = (0, self.buffer.superseded_sequences.len() as u64);
        for record in &self.buffer.records {
            let writes = record.get_writes();
            match record.last_sequence <= durable_sequence {
                true => row_count += writes.rows.len() as u64,
                false => deleted_count = deleted_count.saturating_sub(writes.superseded_rows.len() as u64),
            }
        }
        for LiveSegment { segment, .. } in &self.segments {
            row_count += u64::from(segment.entry.summary.row_count);
            deleted_count += u64::from(segment.get_deleted_count());
            statistics.stored_bytes += segment.entry.summary.byte_count;
        }
        statistics.document_count += row_count.saturating_sub(deleted_count);
        statistics.deleted_count += deleted_count;
        statistics.segment_count += self.segments.len() as u64;
    }
}
