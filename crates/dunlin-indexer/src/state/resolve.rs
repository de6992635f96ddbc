//! Turns a write batch into a log record: decides each operation's outcome, version and sequence number.
//! It changes no state, so an attempt that lacks a segment read or a merge is simply discarded.
//!
//! A batch that updates many large documents takes several records. The outcome in each lists every operation so far as an
//! exception. Except in the last record, it ends with an `OutcomeUnknown` at the operation where any owner resumes.
//!
//! Each record holds the whole of every document that it updates. If a request's records keep rewriting the same documents,
//! its remaining operations get `Overloaded`, and the sender groups them by document. A grouped request never gets that outcome.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use dunlin_core::{Error, ErrorKind, HashMap, IndexUuid, Result, SequenceNumber, Timestamp, format_error};
use dunlin_protocol::{
    Action, BatchOutcome, Operation, OperationOutcome, WriteBatch, WriteCondition, WriteEffect, WriteReceipt,
};
use dunlin_segment::hash_client_id;

use super::ShardState;
use super::lookup::{FoundRow, Lookups, select_current_row};
use super::update::{Update, UpdateMerger, read_timestamp};
use crate::format::record::{BatchRecord, IndexWrites, Record, Row, RowAddress, convert_range};

/// Once the stored documents that a record rewrites reach this length, it ends before the update of another.
const MAX_REWRITTEN_BYTES: usize = 8 << 20;
/// A record extends to the end of its batch if it then rewrites at most this length, and separate records would
/// rewrite over `MAX_REWRITE_FACTOR` times as much.
const MAX_EXTENDED_BYTES: usize = 64 << 20;
const MAX_REWRITE_FACTOR: usize = 4;
/// The limit on `RequestProgress::repeated_bytes`.
const MAX_REPEATED_BYTES: usize = 512 << 20;

/// An index and the hash of an id.
type DocumentKey = (IndexUuid, u64);

fn get_document_key(batch: &WriteBatch, operation: &Operation) -> DocumentKey {
    (batch.indexes[operation.index as usize].uuid, hash_client_id(get_operation_id(batch, operation)))
}

/// The first operation that is not logged yet, if any, and the outcomes of those before it.
pub(crate) fn find_resume_point(outcome: &BatchOutcome) -> Option<(u32, &[(u32, OperationOutcome)])> {
    let ((operation_index, result), earlier_outcomes) = outcome.exceptions.split_last()?;
    (result.as_ref().err()?.kind == ErrorKind::OutcomeUnknown).then_some((*operation_index, earlier_outcomes))
}

pub(crate) enum Resolution {
    Record(Record, Arc<BatchOutcome>),
    /// The batch has been applied before.
    Duplicate(Arc<BatchOutcome>),
    NeedMetadata(Vec<IndexUuid>),
    /// See [`Lookups::take_missing_reads`].
    NeedReads,
    /// See [`UpdateMerger::merge_pending_updates`].
    NeedMerges,
}

/// What the earlier batches of a request imply for its next one.
#[derive(Default)]
pub(crate) struct RequestProgress {
    /// Whether any of its operations is logged.
    pub has_effects: bool,
    /// The sender will route operations of these indexes again, so their later ones must not be applied first.
    stale_indexes: dunlin_core::HashSet<IndexUuid>,
    /// The stored documents that its records have updated.
    rewritten_documents: dunlin_core::HashSet<DocumentKey>,
    /// The document of the last record's last operation.
    last_document: Option<DocumentKey>,
    /// The length of the `rewritten_documents` that later records updated again, after an operation on another document.
    repeated_bytes: usize,
    /// Whether the remaining operations are returned to the sender.
    needs_grouping: bool,
}

impl RequestProgress {
    pub(crate) fn record_outcome(&mut self, batch: &WriteBatch, outcome: &BatchOutcome) {
        for (operation_index, result) in &outcome.exceptions {
            let error_kind = result.as_ref().err().map(|error| error.kind);
            self.needs_grouping |= error_kind == Some(ErrorKind::Overloaded);
            if error_kind == Some(ErrorKind::StaleCatalog)
                && let Some(operation) = batch.operations.get(*operation_index as usize)
            {
                self.stale_indexes.insert(batch.indexes[operation.index as usize].uuid);
            }
        }
    }

    fn record_rewrites(&mut self, rewrites: &[(DocumentKey, usize)], last_document: Option<DocumentKey>) {
        for &(document, byte_count) in rewrites {
            if !self.rewritten_documents.insert(document) && self.last_document != Some(document) {
                self.repeated_bytes += byte_count;
            }
        }
        self.last_document = last_document;
        self.needs_grouping |= self.repeated_bytes > MAX_REPEATED_BYTES;
    }
}

enum Source {
    Payload(Range<u32>),
    /// The merged document, and the range of the partial one.
    Updated(Bytes, Range<u32>),
}

#[derive(Clone)]
enum Document {
    Live(FoundRow),
    /// With the version of a recent delete.
    Absent(Option<u64>),
}

pub(crate) fn create_deleted_index_error(uuid: IndexUuid) -> Error {
    format_error!(StaleCatalog, "index {uuid} has been deleted")
}

/// Checks every range and index of `batch`, which the other functions then use unchecked.
pub(crate) fn validate_batch(batch: &WriteBatch) -> Result<()> {
    let get_bytes = |range: &Range<u32>| batch.payload.get(convert_range(range));
    let is_document =
        |range: &Range<u32>| get_bytes(range).is_some_and(|source| batch.is_dry_run || !source.is_empty());
    let is_valid = |operation: &&Operation| {
        let has_id = !operation.id.is_empty();
        (operation.index as usize) < batch.indexes.len()
            && get_bytes(&operation.id).is_some_and(|id| str::from_utf8(id).is_ok())
            && match &operation.action {
                Action::Delete => has_id,
                Action::Index | Action::Create => is_document(&operation.source),
                Action::Update { upsert, .. } => {
                    has_id && is_document(&operation.source) && upsert.as_ref().is_none_or(is_document)
                }
            }
    };
    let uuids: dunlin_core::HashSet<IndexUuid> = batch.indexes.iter().map(|index| index.uuid).collect();
    if uuids.len() != batch.indexes.len() || batch.payload.len() > u32::MAX as usize / 2 {
        return Err(format_error!(InvalidArgument, "a write batch repeats an index or exceeds 2 GiB"));
    }
    match batch.operations.iter().find(|operation| !is_valid(operation)) {
        Some(operation) => Err(format_error!(InvalidArgument, "malformed write operation {operation:?}")),
        None => Ok(()),
    }
}

pub(crate) fn get_operation_id<'a>(batch: &'a WriteBatch, operation: &Operation) -> &'a str {
    str::from_utf8(&batch.payload[convert_range(&operation.id)]).unwrap_or_default()
}

pub(crate) fn resolve_batch(
    state: &ShardState,
    batch: &WriteBatch,
    lookups: &mut Lookups,
    merger: &mut UpdateMerger,
    request: &mut RequestProgress,
    arrival_time: Timestamp,
    max_id_count: u64,
) -> Result<Resolution> {
    let (mut first_operation, mut earlier_outcomes) = (0, &[][..]);
    if let Some((sender, _)) = state.senders.get(&batch.id.sender) {
        if let Some(outcome) = sender.outcomes.get(&batch.id.number) {
            request.has_effects = true;
            let Some(resume_point) = find_resume_point(outcome) else {
                return Ok(Resolution::Duplicate(outcome.clone()));
            };
            (first_operation, earlier_outcomes) = resume_point;
            request.record_outcome(batch, outcome);
        }
        if batch.id.number < sender.lowest_pending_number {
            return Err(format_error!(OutcomeUnknown, "the sender has given up batch {}", batch.id.number));
        }
    }
    let mut record = Record { arrival_time, ..state.create_record() };
    state.prefetch_indexes(batch.indexes.iter().map(|index| &index.uuid));
    let mut outdated_indexes = Vec::new();
    let mut remapped_indexes = request.stale_indexes.clone();
    for index in batch.indexes.iter().filter(|index| !state.deleted_indexes.contains(&index.uuid)) {
        let settings = state.indexes.get(&index.uuid).map(|known| &known.settings);
        if settings.is_some_and(|known| known.version > index.version && !index.is_valid_for(&known.mapping))
        {
            remapped_indexes.insert(index.uuid);
        } else if settings.is_none_or(|known| known.version < index.version) {
            match &index.metadata {
                Some(metadata) => record.index_changes.push((index.uuid, Some((&**metadata).into()))),
                None => outdated_indexes.push(index.uuid),
            }
        }
    }
    if !outdated_indexes.is_empty() {
        return Ok(Resolution::NeedMetadata(outdated_indexes));
    }
    lookups.start_attempt();
    merger.start_attempt(first_operation);
    let mut resolver = Resolver {
        remapped_indexes,
        needs_grouping: request.needs_grouping,
        ..Resolver::new(state, batch, lookups, merger, &record)
    };
    let (exceptions, end_operation) = resolver.resolve_operations(first_operation, max_id_count)?;
    if !resolver.lookups.is_attempt_complete() {
        return Ok(Resolution::NeedReads);
    }
    if resolver.merger.is_attempt_void() {
        resolver.merger.end_operation = Some(end_operation);
        return Ok(Resolution::NeedMerges);
    }
    record.last_sequence = record.first_sequence.max(SequenceNumber(resolver.next_sequence - 1));
    let last_operation = batch.operations.iter().take(end_operation as usize).next_back();
    request.record_rewrites(
        &resolver.rewrites,
        last_operation.map(|operation| get_document_key(batch, operation)),
    );
    record.writes = resolver.finish_writes();
    let Record { first_sequence, last_sequence, .. } = record;
    let hot_indexes = Vec::new();
    let mut outcome =
        BatchOutcome { epoch: state.epoch, first_sequence, last_sequence, exceptions, hot_indexes };
    let is_unfinished = (end_operation as usize) < batch.operations.len();
    if first_operation > 0 || is_unfinished {
        let own_outcomes = outcome.expand_outcomes((end_operation - first_operation) as usize);
        let marker = is_unfinished.then(|| Err(format_error!(OutcomeUnknown, "the batch is unfinished")));
        let exceptions = (first_operation..).zip(own_outcomes.chain(marker));
        outcome.exceptions = earlier_outcomes.iter().cloned().chain(exceptions).collect();
    }
    let outcome = Arc::new(outcome);
    let lowest_pending_number = batch.lowest_pending_number.min(batch.id.number);
    record.batch = Some(BatchRecord { id: batch.id, lowest_pending_number, outcome: outcome.clone() });
    Ok(Resolution::Record(record, outcome))
}

struct Resolver<'a> {
    state: &'a ShardState,
    batch: &'a WriteBatch,
    lookups: &'a mut Lookups,
    merger: &'a mut UpdateMerger,
    arrival_time: Timestamp,
    next_sequence: u64,
    /// In the order of the batch's indexes.
    writes: Vec<IndexWrites>,
    /// The documents that earlier operations of the batch have written, with the range of their id.
    written_documents: HashMap<(u32, &'a str), (Document, Range<u32>)>,
    /// The documents that have a pending update, each with its row before the first.
    pending_documents: HashMap<(u32, &'a str), FoundRow>,
    /// `next_sequence` at the first pending update. Later numbers depend on which of those change anything.
    first_provisional_sequence: Option<u64>,
    /// The stored rows that this record updates, and the length of their sources.
    rewritten_rows: dunlin_core::HashSet<SequenceNumber>,
    rewritten_bytes: usize,
    /// The rows that this record's updates have written.
    updated_rows: dunlin_core::HashSet<SequenceNumber>,
    /// The document and the source length of each of `rewritten_rows`.
    rewrites: Vec<(DocumentKey, usize)>,
    /// See `RequestProgress::needs_grouping`.
    needs_grouping: bool,
    /// See `MAX_EXTENDED_BYTES`.
    is_extended: bool,
    /// The indexes whose documents the sender must validate again, with a newer mapping.
    remapped_indexes: dunlin_core::HashSet<IndexUuid>,
}

impl<'a> Resolver<'a> {
    fn new(
        state: &'a ShardState,
        batch: &'a WriteBatch,
        lookups: &'a mut Lookups,
        merger: &'a mut UpdateMerger,
        record: &Record,
    ) -> Self {
        let mut row_counts = vec![0; batch.indexes.len()];
        let mut id_count = 0;
        for operation in &batch.operations {
            row_counts[operation.index as usize] += 1;
            id_count += usize::from(!operation.id.is_empty());
        }
        let writes = batch.indexes.iter().zip(row_counts).map(|(index, row_count)| IndexWrites {
            index: index.uuid,
            rows: smallvec::SmallVec::with_capacity(row_count),
            ..IndexWrites::default()
        });
        Self {
            state,
            batch,
            lookups,
            merger,
            arrival_time: record.arrival_time,
            next_sequence: record.first_sequence.0,
            writes: writes.collect(),
            written_documents: HashMap::with_capacity_and_hasher(id_count, Default::default()),
            pending_documents: HashMap::default(),
            first_provisional_sequence: None,
            rewritten_rows: Default::default(),
            rewritten_bytes: 0,
            updated_rows: Default::default(),
            rewrites: Vec::new(),
            needs_grouping: false,
            is_extended: false,
            remapped_indexes: Default::default(),
        }
    }

    /// Returns the exceptions, indexed from `first_operation`, and the end of the record's operations.
    fn resolve_operations(
        &mut self,
        first_operation: u32,
        max_id_count: u64,
    ) -> Result<(Vec<(u32, OperationOutcome)>, u32)> {
        let mut full_indexes = vec![None; self.batch.indexes.len()];
        let mut exceptions = Vec::new();
        for (operation_index, operation) in
            (first_operation..).zip(self.batch.operations.iter().skip(first_operation as usize))
        {
            if self.merger.end_operation == Some(operation_index) {
                return Ok((exceptions, operation_index));
            }
            let uuid = self.batch.indexes[operation.index as usize].uuid;
            let outcome = if self.remapped_indexes.contains(&uuid) {
                Err(format_error!(StaleCatalog, "the mapping has changed"))
            } else if self.state.deleted_indexes.contains(&uuid) {
                Err(create_deleted_index_error(uuid))
            } else if self.needs_grouping {
                Err(format_error!(Overloaded, "the updates are interleaved"))
            } else if !operation.id.is_empty()
                && matches!((&operation.action, operation.condition), (Action::Index, WriteCondition::None))
                && *full_indexes[operation.index as usize].get_or_insert_with(|| {
                    self.state.indexes.get(&uuid).is_some_and(|index| {
                        index.settings.id_window_seconds.is_none() && index.count_client_ids() >= max_id_count
                    })
                })
            {
                Err(format_error!(
                    LimitExceeded,
                    "the index has reached the limit of {max_id_count} documents with an _id on one shard; \
                     use the create operation, omit _id, write to a new index, or raise the indexers' --id-memory-mb"
                ))
            } else {
                let id = get_operation_id(self.batch, operation);
                let document = self.find_document(operation.index, uuid, id)?;
                if self.depends_on_deferred_update(operation, id, &document) {
                    self.merger.shorten_record();
                    return Ok((exceptions, operation_index));
                }
                if operation_index > first_operation
                    && self.needs_next_record(operation, &document)
                    && !self.extend_record(operation_index)?
                {
                    return Ok((exceptions, operation_index));
                }
                self.resolve_operation(operation_index, operation, id, document)
            };
            if !matches!(outcome, Ok(WriteReceipt { effect: WriteEffect::Created, version: 1, .. })) {
                exceptions.push((operation_index - first_operation, outcome));
            }
        }
        Ok((exceptions, first_operation.max(self.batch.operations.len() as u32)))
    }

    /// Whether the condition of `operation` may hold, depending on an update that is merged without the lock. The record
    /// ends before it, so that the merger can join all updates of a document.
    fn depends_on_deferred_update(&self, operation: &Operation, id: &'a str, document: &Document) -> bool {
        let holds_for = |row: &FoundRow| decide_version(operation, Some(row), Some(row.version)).is_ok();
        let may_name_provisional_row = match (operation.condition, self.first_provisional_sequence) {
            (WriteCondition::None, _) => return false,
            (
                WriteCondition::LastWrite { sequence, .. } | WriteCondition::SearchHit { sequence, .. },
                Some(first),
            ) => {
                (first..self.next_sequence + self.merger.count_pending_updates() as u64).contains(&sequence.0)
            }
            _ => false,
        };
        may_name_provisional_row
            || self.pending_documents.get(&(operation.index, id)).is_some_and(holds_for)
            // A concurrent write has shifted the record's sequence numbers since its updates were merged.
            || matches!(document, Document::Live(row) if self.merger.is_deferred_result(&row.source) && holds_for(row))
    }

    /// A complete attempt also ends before a source that was not read, so that each read of sources is followed by a record.
    fn needs_next_record(&self, operation: &Operation, document: &Document) -> bool {
        let (Action::Update { .. }, Document::Live(row)) = (&operation.action, document) else {
            return false;
        };
        self.merger.end_operation.is_none()
            && !self.is_extended
            && row.address.sequence <= self.state.applied_sequence
            && !self.rewritten_rows.contains(&row.address.sequence)
            && decide_version(operation, Some(row), Some(row.version)).is_ok()
            && (self.rewritten_bytes >= MAX_REWRITTEN_BYTES
                || (row.source.is_empty() && self.lookups.is_attempt_complete()))
    }

    /// Returns whether the record, which would end before `next_operation`, extends to the end of the batch instead.
    fn extend_record(&mut self, next_operation: u32) -> Result<bool> {
        if self.merger.has_shortened_record {
            return Ok(false);
        }
        let (mut stored_rows, mut extended_bytes) = (self.rewritten_rows.clone(), self.rewritten_bytes);
        let (mut record_rows, mut record_bytes, mut split_bytes) = (dunlin_core::HashSet::default(), 0, 0);
        let operations = self.batch.operations.iter().skip(next_operation as usize);
        for operation in operations.filter(|operation| matches!(operation.action, Action::Update { .. })) {
            let uuid = self.batch.indexes[operation.index as usize].uuid;
            let id = get_operation_id(self.batch, operation);
            let Document::Live(row) = self.find_document(operation.index, uuid, id)? else { continue };
            let sequence = row.address.sequence;
            let source_bytes =
                if row.source.is_empty() { row.estimated_source_bytes } else { row.source.len() };
            if sequence <= self.state.applied_sequence && stored_rows.insert(sequence) {
                extended_bytes += source_bytes;
            }
            if extended_bytes > MAX_EXTENDED_BYTES {
                return Ok(false);
            }
            if record_bytes >= MAX_REWRITTEN_BYTES && !record_rows.contains(&sequence) {
                (record_rows, record_bytes) = Default::default();
            }
            if record_rows.insert(sequence) {
                record_bytes += source_bytes;
                split_bytes += source_bytes;
            }
        }
        self.is_extended = split_bytes > MAX_REWRITE_FACTOR * extended_bytes;
        self.merger.extra_result_bytes = if self.is_extended { extended_bytes } else { 0 };
        Ok(self.is_extended)
    }

    fn find_document(&mut self, batch_index: u32, uuid: IndexUuid, id: &'a str) -> Result<Document> {
        if id.is_empty() {
            return Ok(Document::Absent(None));
        }
        if let Some((document, _)) = self.written_documents.get(&(batch_index, id)) {
            return Ok(document.clone());
        }
        if let Some(version) = self.state.tombstones.get_version(uuid, id) {
            return Ok(Document::Absent(Some(version)));
        }
        let Some(index) = self.state.indexes.get(&uuid) else { return Ok(Document::Absent(None)) };
        let Some(mut row) = self.lookups.find_document(index, id, self.state.pre_upgrade_epoch)? else {
            return Ok(Document::Absent(None));
        };
        if self.lookups.needs_sources {
            self.merger.intern_source(row.address.sequence, &mut row.source);
        }
        Ok(Document::Live(row))
    }

    fn resolve_operation(
        &mut self,
        operation_index: u32,
        operation: &Operation,
        id: &'a str,
        document: Document,
    ) -> OperationOutcome {
        if let Some(receipt) = self.delete_duplicate_row(operation, id, &document) {
            return Ok(receipt);
        }
        let (stored_row, stored_version) = match document {
            Document::Live(row) => (Some(row.clone()), Some(row.version)),
            Document::Absent(version) => (None, version),
        };
        let stored_row = stored_row.as_ref();
        if let (Action::Update { upsert: None, .. }, None) = (&operation.action, stored_row) {
            return Err(format_error!(DocumentMissing, "[{id}]: document missing"));
        }
        let version = decide_version(operation, stored_row, stored_version)
            .map_err(|cause| format_error!(VersionConflict, "[{id}]: version conflict, {cause}"))?;
        let WriteBatch { indexes, payload, .. } = self.batch;
        let timestamp_format = &indexes[operation.index as usize].timestamp_format;
        let content = match (&operation.action, stored_row) {
            (Action::Delete, _) => None,
            (Action::Update { detect_noop, .. }, Some(row)) => {
                let is_in_record = row.address.sequence > self.state.applied_sequence;
                if !is_in_record && self.rewritten_rows.insert(row.address.sequence) {
                    self.rewritten_bytes += row.source.len();
                    self.rewrites.push((get_document_key(self.batch, operation), row.source.len()));
                    if row.source.is_empty()
                        && let Some(index) = self.state.indexes.get(&indexes[operation.index as usize].uuid)
                    {
                        self.rewritten_bytes += row.estimated_source_bytes;
                        self.lookups.request_source(index, row);
                    }
                }
                // In a void attempt `row` may be an upsert that will not happen, and its merge would replace a valid result.
                if !self.lookups.is_attempt_complete() {
                    return Err(format_error!(Internal, "[{id}]: the attempt lacks stored documents"));
                }
                let pending_count = self.merger.count_pending_updates();
                let merged = self.merger.merge_or_defer(Update {
                    operation_index,
                    stored: row.source.clone(),
                    partial: payload.slice(convert_range(&operation.source)),
                    timestamp_format: timestamp_format.clone(),
                })?;
                if self.merger.count_pending_updates() > pending_count {
                    self.pending_documents.entry((operation.index, id)).or_insert_with(|| row.clone());
                    self.first_provisional_sequence.get_or_insert(self.next_sequence);
                }
                if merged.is_none() && *detect_noop {
                    let (version, sequence, epoch) = (row.version, row.address.sequence, row.epoch);
                    return Ok(WriteReceipt { effect: WriteEffect::Noop, version, sequence, epoch });
                }
                let (source, timestamp) = merged.unwrap_or_else(|| (row.source.clone(), None));
                Some((
                    Source::Updated(source, operation.source.clone()),
                    timestamp.unwrap_or(row.address.timestamp),
                ))
            }
            (Action::Update { upsert: Some(upsert), .. }, None) => {
                let timestamp = read_timestamp(&payload[convert_range(upsert)], timestamp_format.as_deref())?;
                Some((Source::Payload(upsert.clone()), timestamp.unwrap_or(self.arrival_time)))
            }
            _ => Some((Source::Payload(operation.source.clone()), operation.timestamp)),
        };
        let effect = match (content.is_some(), stored_row.is_some()) {
            (true, true) => WriteEffect::Updated,
            (true, false) => WriteEffect::Created,
            (false, true) => WriteEffect::Deleted,
            (false, false) => WriteEffect::NotFound,
        };
        let receipt = WriteReceipt {
            effect,
            version,
            sequence: SequenceNumber(self.next_sequence),
            epoch: self.state.epoch,
        };
        self.next_sequence += 1;
        if let Some(row) = stored_row {
            self.writes[operation.index as usize]
                .superseded_rows
                .extend(row.older_rows.iter().chain([row]).map(|row| row.address));
        }
        self.record_write(operation, id, receipt, content);
        Ok(receipt)
    }

    /// If an id has several live rows, a conditional delete removes only the one that it names. A tombstone would hide the others.
    /// A `LastWrite` that names a current row up to `pre_upgrade_epoch` also removes the rows that it overwrote.
    fn delete_duplicate_row(
        &mut self,
        operation: &Operation,
        id: &'a str,
        document: &Document,
    ) -> Option<WriteReceipt> {
        let (
            Action::Delete,
            WriteCondition::LastWrite { sequence, epoch } | WriteCondition::SearchHit { sequence, epoch },
            Document::Live(current_row),
        ) = (&operation.action, operation.condition, document)
        else {
            return None;
        };
        let mut rows = Some(current_row.older_rows.clone()).filter(|rows| !rows.is_empty())?;
        rows.push(FoundRow { older_rows: Vec::new(), ..current_row.clone() });
        let deleted_row =
            rows.remove(rows.iter().position(|row| (row.address.sequence, row.epoch) == (sequence, epoch))?);
        let deletes_overwrite = matches!(operation.condition, WriteCondition::LastWrite { .. })
            && sequence == current_row.address.sequence
            && epoch <= self.state.pre_upgrade_epoch;
        let overwritten_rows: Vec<_> =
            rows.extract_if(.., |row| deletes_overwrite && row.address.sequence < sequence).collect();
        let mut remaining_row = select_current_row(rows, self.state.pre_upgrade_epoch)?;
        if self.lookups.needs_sources {
            self.merger.intern_source(remaining_row.address.sequence, &mut remaining_row.source);
        }
        self.written_documents
            .insert((operation.index, id), (Document::Live(remaining_row), operation.id.clone()));
        self.writes[operation.index as usize]
            .superseded_rows
            .extend(overwritten_rows.iter().chain([&deleted_row]).map(|row| row.address));
        let (version, sequence) = (deleted_row.version.saturating_add(1), SequenceNumber(self.next_sequence));
        self.next_sequence += 1;
        Some(WriteReceipt { effect: WriteEffect::Deleted, version, sequence, epoch: self.state.epoch })
    }

    fn record_write(
        &mut self,
        operation: &Operation,
        id: &'a str,
        WriteReceipt { version, sequence, epoch, .. }: WriteReceipt,
        content: Option<(Source, Timestamp)>,
    ) {
        let writes = &mut self.writes[operation.index as usize];
        let document = match content {
            None => Document::Absent(Some(version)),
            Some((source, timestamp)) => {
                let (source_bytes, source) = match source {
                    Source::Payload(range) if self.lookups.needs_sources => {
                        (self.batch.payload.slice(convert_range(&range)), range)
                    }
                    Source::Payload(range) => (Bytes::new(), range),
                    // `finish_writes` stores it, unless a later operation of the batch supersedes the row.
                    Source::Updated(bytes, partial_range) => {
                        self.updated_rows.insert(sequence);
                        (bytes, partial_range)
                    }
                };
                let address = RowAddress { timestamp, sequence, location: None };
                let row = FoundRow {
                    address,
                    epoch,
                    version,
                    source: source_bytes,
                    estimated_source_bytes: 0,
                    older_rows: Vec::new(),
                };
                writes.rows.push(Row { sequence, version, timestamp, id: operation.id.clone(), source });
                Document::Live(row)
            }
        };
        if !id.is_empty() {
            self.written_documents.insert((operation.index, id), (document, operation.id.clone()));
        }
    }

    fn finish_writes(mut self) -> Vec<IndexWrites> {
        for ((batch_index, _), (document, id)) in self.written_documents {
            let IndexWrites { rows, tombstones, updated_sources, .. } =
                &mut self.writes[batch_index as usize];
            match document {
                Document::Absent(Some(version)) => tombstones.push((id, version)),
                Document::Live(FoundRow { address, source, .. })
                    if self.updated_rows.contains(&address.sequence) =>
                {
                    let position = rows.partition_point(|row| row.sequence < address.sequence);
                    let start = self.batch.payload.len() + updated_sources.len();
                    updated_sources.extend_from_slice(&source);
                    rows[position].source = start as u32..(start + source.len()) as u32;
                }
                _ => {}
            }
        }
        self.writes.retain(|writes| {
            !writes.rows.is_empty() || !writes.tombstones.is_empty() || !writes.superseded_rows.is_empty()
        });
        self.writes
    }
}

/// Returns the version that `operation` writes, or the cause of its conflict.
fn decide_version(
    operation: &Operation,
    stored_row: Option<&FoundRow>,
    stored_version: Option<u64>,
) -> Result<u64, String> {
    if let (Action::Create, Some(row)) = (&operation.action, stored_row) {
        return Err(format!("document already exists (current version [{}])", row.version));
    }
    match (operation.condition, stored_version) {
        (WriteCondition::ExternalVersion(version), Some(stored)) if stored >= version => {
            return Err(format!(
                "current version [{stored}] is higher or equal to the one provided [{version}]"
            ));
        }
        (WriteCondition::ExternalVersionOrEqual(version), Some(stored)) if stored > version => {
            return Err(format!("current version [{stored}] is higher than the one provided [{version}]"));
        }
        (WriteCondition::ExternalVersion(version) | WriteCondition::ExternalVersionOrEqual(version), _) => {
            return Ok(version);
        }
        (
            WriteCondition::LastWrite { sequence, epoch } | WriteCondition::SearchHit { sequence, epoch },
            _,
        ) => {
            let required = format!("required seqNo [{sequence}], primary term [{epoch}].");
            let row = stored_row.ok_or_else(|| format!("{required} but no document was found"))?;
            if (row.address.sequence, row.epoch) != (sequence, epoch) {
                let (sequence, epoch) = (row.address.sequence, row.epoch);
                return Err(format!(
                    "{required} current document has seqNo [{sequence}] and primary term [{epoch}]"
                ));
            }
        }
        (WriteCondition::None, _) => {}
    }
    Ok(stored_version.unwrap_or(0).saturating_add(1))
}
