//! Logs writes.
//!
//! Invariants: a record is resolved, appended and applied under one hold of the shard's lock. Every response
//! that reveals the shard's state waits for a log slot that started after the response was decided, and for
//! the end of the previous owner's `ACKNOWLEDGEMENT_LEASE`, within which it vouches for every acknowledged write.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::codec::decode_message;
use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{
    CpuPriority, Error, ErrorKind, IndexUuid, MemoryReservation, MonotonicTime, Result, SequenceNumber,
    format_error,
};
use dunlin_log::{LogPayload, LogPosition};
use dunlin_protocol::{
    Action, BatchId, BatchOutcome, BatchOutcomesRequest, BatchResponse, ChangeIndexesRequest, Headroom,
    IndexChange, WriteBatch,
};
use dunlin_segment::hash_client_id;
use tokio::sync::SemaphorePermit;

use super::Shard;
use super::log_payload::create_log_payload;
use super::progress::BatchDeadline;
use crate::accounting::Reservation;
use crate::admission::{
    MAX_UNCHECKED_BYTES, MAX_UNCHECKED_REWRITE_BYTES, admit_batch, admit_rewrite, count_buffered_bytes,
    get_headroom, is_store_unreachable,
};
use crate::format::entry::IndexSettings;
use crate::format::record::Record;
use crate::node::{LOOKUP_IDS_PER_CORE, MAX_DECODED_CONTINUATION_COUNT, MAX_REWRITE_MIB, Node};
use crate::state::lookup::Lookups;
use crate::state::resolve::{
    RequestProgress, Resolution, find_resume_point, get_operation_id, resolve_batch, validate_batch,
};
use crate::state::tombstones::estimate_tombstone_bytes;
use crate::state::update::UpdateMerger;
use crate::state::{ShardState, UncommittedRecord};

/// Between checks of the log's progress, and between attempts of a partly logged batch that found no capacity.
const POLL_INTERVAL: Duration = Duration::from_millis(400);
/// An upload reports no progress, so one that has not failed is assumed to advance at this rate.
const MIN_UPLOAD_BYTES_PER_SECOND: u64 = 32 << 10;
/// A slow upload shares that rate among at most this many attempts.
const MAX_CONCURRENT_UPLOAD_COUNT: u32 = 6;

type LookupPermit<'a> = Result<SemaphorePermit<'a>, tokio::sync::AcquireError>;

enum LoggedBatch {
    Applied(Arc<BatchOutcome>, LogPosition),
    NeedMetadata(Vec<IndexUuid>),
}

/// What follows an attempt that did not finish its batch, once the shard's lock is released.
enum NextStep {
    ReadSegments,
    MergeUpdates,
    /// The record at this position holds a part of the batch.
    Continue(LogPosition),
}

/// Admission sees a batch only once it is decoded, so the permit bounds the memory until then.
async fn decode_continuations<'a>(
    node: &'a Node,
    batch: &mut WriteBatch,
) -> Result<(Vec<WriteBatch>, Option<SemaphorePermit<'a>>)> {
    if batch.continuations.is_empty() {
        return Ok((Vec::new(), None));
    }
    let permit_count = batch.continuations.len().min(MAX_DECODED_CONTINUATION_COUNT / 2) as u32;
    let permit = Box::pin(node.continuation_permits.acquire_many(permit_count));
    let permit = node.environment.run_with_timeout(node.config.admission_timeout / 2, permit).await;
    let permit = permit.ok_or_else(|| {
        format_error!(
            Overloaded,
            "shard {} refuses writes: too many large bulks are in progress",
            batch.shard
        )
    })?;
    let mut continuations = Vec::new();
    for bytes in std::mem::take(&mut batch.continuations) {
        tokio::task::yield_now().await;
        let continuation = decode_message(&bytes)?;
        validate_batch(&continuation)?;
        continuations.push(continuation);
    }
    Ok((continuations, permit.ok()))
}

fn count_tombstone_bytes(batch: &WriteBatch, continuations: &[WriteBatch]) -> usize {
    let operations = [batch].into_iter().chain(continuations).flat_map(|batch| &batch.operations);
    let deletes = operations.filter(|operation| matches!(operation.action, Action::Delete));
    deletes.map(|operation| estimate_tombstone_bytes(operation.id.len())).sum()
}

/// The index and id of each operation that has an id.
fn list_documents(batch: &WriteBatch) -> Vec<(IndexUuid, &str)> {
    let operations = batch.operations.iter().filter(|operation| !operation.id.is_empty());
    operations
        .map(|operation| (batch.indexes[operation.index as usize].uuid, get_operation_id(batch, operation)))
        .collect()
}

impl Shard {
    pub(crate) async fn write_batch(
        self: &Arc<Self>,
        mut batch: WriteBatch,
        sender_deadline: MonotonicTime,
    ) -> Result<BatchResponse> {
        let running_batch =
            self.running_batches.register_batch(&self.node.environment, &batch, sender_deadline);
        let deadline = &running_batch.deadline;
        validate_batch(&batch)?;
        let (continuations, permit) = decode_continuations(&self.node, &mut batch).await?;
        if batch.is_dry_run {
            let look_up_all = async {
                for batch in [&batch].into_iter().chain(&continuations) {
                    self.look_up_ids(batch, deadline).await?;
                    deadline.record_progress();
                    tokio::task::yield_now().await;
                }
                Ok(BatchResponse::Applied(BatchOutcome::default(), get_headroom(self), Vec::new()))
            };
            let result = Box::pin(deadline.run_logging(look_up_all)).await;
            return result.unwrap_or_else(|| Err(self.create_logging_timeout_error()));
        }
        let mut request = RequestProgress::default();
        let (mut headroom, mut later_outcomes) = (Headroom::Low, Vec::new());
        let log_all = async {
            let mut reservation;
            (reservation, headroom) = admit_batch(self, &batch, &continuations).await?;
            self.resolve_deletion_intents(&batch, deadline).await?;
            let tombstone_memory =
                self.reserve_tombstone_memory(batch.tenant, count_tombstone_bytes(&batch, &continuations))?;
            let remainder = reservation.split_off(continuations.iter().map(count_buffered_bytes).sum());
            let mut logged_batch = self.log_batch(&batch, reservation, &mut request, deadline).await?;
            let LoggedBatch::Applied(outcome, position) = &mut logged_batch else { return Ok(logged_batch) };
            if let Some(memory) = tombstone_memory {
                self.state.lock().tombstones.keep_reservation(memory, self.node.get_time());
            }
            if !continuations.is_empty() {
                request.record_outcome(&batch, outcome);
                later_outcomes = Box::pin(self.log_continuations(
                    continuations,
                    remainder,
                    &mut request,
                    position,
                    deadline,
                ))
                .await?;
            }
            Ok(logged_batch)
        };
        let result = deadline.run_logging(log_all).await;
        let (outcome, position) = match result.unwrap_or_else(|| Err(self.create_logging_timeout_error())) {
            Ok(LoggedBatch::Applied(outcome, position)) => (outcome, position),
            Ok(LoggedBatch::NeedMetadata(indexes)) => return Ok(BatchResponse::NeedMetadata(indexes)),
            // The sender repeats the message, and its logged operations are then duplicates.
            Err(error) if request.has_effects => {
                return Err(Error { kind: ErrorKind::OutcomeUnknown, ..error });
            }
            Err(error) => return Err(error),
        };
        let hot_indexes = self.list_hot_indexes(&batch);
        let (must_be_visible, tenant) = (batch.wait_until_visible, batch.tenant.unwrap_or_default());
        drop((batch, permit));
        self.confirm_record(position, deadline).await?;
        self.wait_for_time(self.acknowledgement_time).await;
        if must_be_visible {
            self.reveal_record(Some(tenant), later_outcomes.last().unwrap_or(&outcome).last_sequence).await;
        }
        let outcome = BatchOutcome { hot_indexes, ..Arc::unwrap_or_clone(outcome) };
        Ok(BatchResponse::Applied(outcome, headroom, later_outcomes))
    }

    pub(crate) async fn read_outcomes(
        &self,
        request: &BatchOutcomesRequest,
    ) -> Result<Option<Vec<BatchOutcome>>> {
        let BatchOutcomesRequest { sender, ref numbers, .. } = *request;
        self.confirm_lease_at(self.node.get_time()).await?;
        if numbers
            .first()
            .is_some_and(|&number| self.running_batches.contains_batch(BatchId { sender, number }))
        {
            return Ok(None);
        }
        let outcomes: Vec<_> = {
            let state = self.lock_writable_state()?;
            let find_outcome = |number| state.senders.get(&sender)?.0.outcomes.get(number).cloned();
            numbers.iter().map_while(find_outcome).collect()
        };
        let confirmation = self.log.wait_until_durable(self.log.create_barrier());
        let result = self.node.environment.run_with_timeout(WRITE_TIMEOUT, confirmation).await;
        result.ok_or_else(|| self.create_unconfirmed_error())??;
        Ok(Some(outcomes.into_iter().map(Arc::unwrap_or_clone).collect()))
    }

    /// Tombstones outlive the commit, so the limit on uncommitted bytes does not bound them. Only their own budget
    /// refuses them: in the node's, the bulk that carries them may hold its tenant's whole share.
    pub(crate) fn reserve_tombstone_memory(
        &self,
        tenant: Option<u64>,
        byte_count: usize,
    ) -> Result<Option<[MemoryReservation; 2]>> {
        if byte_count == 0 {
            return Ok(None);
        }
        let tenant = tenant.unwrap_or_default();
        let limited_memory =
            self.node.tombstone_budget.reserve_for_write(tenant, byte_count).map_err(|_| {
                format_error!(
                    Overloaded,
                    "shard {} refuses deletes: those of the last minute fill the tenant's share of memory",
                    self.id
                )
            })?;
        let counted_memory = self.node.environment.get_memory_budget().create_reservation(tenant);
        counted_memory.force_resize(byte_count);
        Ok(Some([limited_memory, counted_memory].map(MemoryReservation::detach_from_request)))
    }

    /// Sets `last_position` to that of the last record.
    async fn log_continuations(
        self: &Arc<Self>,
        continuations: Vec<WriteBatch>,
        mut reservation: Reservation,
        request: &mut RequestProgress,
        last_position: &mut LogPosition,
        deadline: &Arc<BatchDeadline>,
    ) -> Result<Vec<BatchOutcome>> {
        let mut outcomes = Vec::new();
        for batch in continuations {
            tokio::task::yield_now().await;
            let reservation = reservation.split_off(count_buffered_bytes(&batch));
            let LoggedBatch::Applied(outcome, position) =
                self.log_batch(&batch, reservation, request, deadline).await?
            else {
                return Err(format_error!(
                    Internal,
                    "a continuation has an index that its first batch lacks"
                ));
            };
            request.record_outcome(&batch, &outcome);
            outcomes.push(Arc::unwrap_or_clone(outcome));
            *last_position = position;
        }
        Ok(outcomes)
    }

    /// A request that is partly logged can no longer be refused, so it waits for capacity.
    async fn log_batch(
        self: &Arc<Self>,
        batch: &WriteBatch,
        reservation: Reservation,
        request: &mut RequestProgress,
        deadline: &Arc<BatchDeadline>,
    ) -> Result<LoggedBatch> {
        let mut result = self.log_records(batch, reservation, request, deadline).await;
        while request.has_effects && result.as_ref().is_err_and(|error| error.kind == ErrorKind::Overloaded) {
            deadline.record_progress();
            self.node.environment.sleep(POLL_INTERVAL).await;
            let retry = async {
                let (reservation, _) = admit_batch(self, batch, &[]).await?;
                self.log_records(batch, reservation, request, deadline).await
            };
            result = Box::pin(retry).await;
        }
        result
    }

    /// Refuses a batch that would have too little time left after `wait`.
    async fn wait_in_queue<T>(&self, deadline: &BatchDeadline, wait: impl Future<Output = T>) -> Result<T> {
        let timeout = self.node.config.admission_timeout.min(deadline.get_logging_timeout() / 2);
        self.node.environment.run_with_timeout(timeout, wait).await.ok_or_else(|| {
            self.node.metrics.refused_batches.inc();
            format_error!(
                Overloaded,
                "shard {} refuses writes: too many wait to change stored documents",
                self.id
            )
        })
    }

    /// Also returns the index of the batch's first update.
    async fn prepare_lookups(self: &Arc<Self>, batch: &WriteBatch) -> Result<(Lookups, Option<IndexUuid>)> {
        if batch.operations.iter().any(|operation| !operation.id.is_empty()) {
            self.wait_for_history().await?;
        }
        let mut updates = batch
            .operations
            .iter()
            .filter(|operation| matches!(operation.action, Action::Update { .. }))
            .peekable();
        let updated_index = updates.peek().map(|operation| batch.indexes[operation.index as usize].uuid);
        let mut lookups = Lookups::new(updated_index.is_some());
        lookups.updated_hashes =
            updates.map(|operation| hash_client_id(get_operation_id(batch, operation))).collect();
        lookups.windows = self.list_id_windows(batch);
        let (budget, tenant) = (&self.node.source_budget, batch.tenant.unwrap_or_default());
        lookups.source_memory =
            updated_index.map(|_| Arc::new([(); 2].map(|()| budget.create_reservation(tenant))));
        Ok((lookups, updated_index))
    }

    async fn read_for_batch<'a>(
        self: &'a Arc<Self>,
        documents: &[(IndexUuid, &str)],
        lookups: &mut Lookups,
        permit: &mut Option<LookupPermit<'a>>,
        deadline: &Arc<BatchDeadline>,
    ) -> Result<()> {
        if let Some(uuid) = lookups.find_unread_index().filter(|_| permit.is_none()) {
            let permits = &self.node.lookup_permits[uuid.0 as usize % self.node.lookup_permits.len()];
            let id_count = documents.iter().filter(|document| document.0 == uuid).count();
            let acquisition = permits.acquire_many(id_count.min(LOOKUP_IDS_PER_CORE / 2) as u32);
            *permit = Some(self.wait_in_queue(deadline, acquisition).await?);
        }
        self.read_missing_segments(lookups, documents, Some(deadline)).await
    }

    /// Reads the segments that logging `batch` would read.
    async fn look_up_ids(self: &Arc<Self>, batch: &WriteBatch, deadline: &Arc<BatchDeadline>) -> Result<()> {
        let (mut lookups, _) = self.prepare_lookups(batch).await?;
        let (documents, mut permit) = (list_documents(batch), None);
        loop {
            {
                let state = self.lock_writable_state()?;
                for &(uuid, id) in &documents {
                    if let Some(index) = state.indexes.get(&uuid)
                        && state.tombstones.get_version(uuid, id).is_none()
                    {
                        lookups.find_document(index, id, state.pre_upgrade_epoch)?;
                    }
                }
            }
            if lookups.is_attempt_complete() {
                return Ok(());
            }
            self.read_for_batch(&documents, &mut lookups, &mut permit, deadline).await?;
        }
    }

    async fn log_records(
        self: &Arc<Self>,
        batch: &WriteBatch,
        mut reservation: Reservation,
        request: &mut RequestProgress,
        deadline: &Arc<BatchDeadline>,
    ) -> Result<LoggedBatch> {
        let (mut lookups, updated_index) = self.prepare_lookups(batch).await?;
        let (mut merger, mut update_guard, mut update_memory) = (UpdateMerger::default(), None, None);
        let (node, tenant, mut previous_position) = (&self.node, batch.tenant.unwrap_or_default(), None);
        let (mut lookup_permit, mut rewrite_permit) = (None, None);
        loop {
            let step = {
                let mut state = self.lock_writable_state()?;
                if deadline.get_sender_timeout().is_zero() {
                    return Err(self.create_logging_timeout_error());
                }
                let (arrival_time, max_id_count) =
                    (node.clock.get_arrival_time(), node.config.get_max_id_count());
                match resolve_batch(
                    &state,
                    batch,
                    &mut lookups,
                    &mut merger,
                    request,
                    arrival_time,
                    max_id_count,
                )? {
                    Resolution::Record(record, outcome) => {
                        let payload = create_log_payload(&state, batch);
                        let reservation = reservation.split_off(usize::MAX);
                        let overdue_bytes = self.commits.overdue_bytes.load(Ordering::Relaxed);
                        let position = self.append_record(
                            &mut state,
                            record,
                            &batch.payload,
                            payload,
                            reservation,
                            tenant,
                        )?;
                        if std::mem::replace(&mut request.has_effects, true) {
                            deadline.record_progress();
                            // An idle shard looks overdue, and its first large bulk would otherwise delay every writer.
                            self.commits.overdue_bytes.fetch_min(overdue_bytes, Ordering::Relaxed);
                        }
                        if find_resume_point(&outcome).is_none() {
                            node.metrics.operations.inc_by(batch.operations.len() as u64);
                            return Ok(LoggedBatch::Applied(outcome, position));
                        }
                        NextStep::Continue(position)
                    }
                    Resolution::Duplicate(outcome) => {
                        return Ok(LoggedBatch::Applied(outcome, self.log.create_barrier()));
                    }
                    Resolution::NeedMetadata(indexes) => return Ok(LoggedBatch::NeedMetadata(indexes)),
                    Resolution::NeedReads => NextStep::ReadSegments,
                    Resolution::NeedMerges => NextStep::MergeUpdates,
                }
            };
            match step {
                NextStep::Continue(position) => {
                    (update_guard, lookup_permit, rewrite_permit) = (None, None, None);
                    merger.release_record();
                    // Other writes queue in the log behind at most two of these records.
                    if let Some(previous_position) = previous_position.replace(position) {
                        self.confirm_record(previous_position, deadline).await?;
                    }
                    (reservation, _) = admit_batch(self, batch, &[]).await?;
                }
                NextStep::MergeUpdates if update_guard.is_none() => {
                    let lock_index = updated_index.unwrap_or_default().0 as usize % node.update_locks.len();
                    update_guard =
                        Some(self.wait_in_queue(deadline, node.update_locks[lock_index].lock()).await?);
                    // The preceding holders may have logged far more than the bytes that they were admitted with.
                    drop(reservation);
                    admit_rewrite(self, merger.count_pending_bytes()).await?;
                    (reservation, _) = admit_batch(self, batch, &[]).await?;
                }
                NextStep::MergeUpdates => {
                    let memory = update_memory
                        .unwrap_or_else(|| node.environment.get_memory_budget().create_reservation(tenant));
                    let job = move || merger.merge_pending_updates(&memory).map(|()| (merger, Some(memory)));
                    (merger, update_memory) =
                        node.environment.run_tenant_job(CpuPriority::Foreground, tenant, job).await??;
                    deadline.record_progress();
                }
                NextStep::ReadSegments => {
                    self.read_for_batch(&list_documents(batch), &mut lookups, &mut lookup_permit, deadline)
                        .await?;
                    let source_bytes = std::mem::take(&mut lookups.missing_source_bytes);
                    if source_bytes > MAX_UNCHECKED_REWRITE_BYTES
                        && rewrite_permit.is_none()
                        && update_guard.is_none()
                    {
                        let permit_count = (source_bytes >> 20).min(MAX_REWRITE_MIB / 2) as u32;
                        let acquisition = node.rewrite_permits.acquire_many(permit_count);
                        rewrite_permit = Some(self.wait_in_queue(deadline, acquisition).await?);
                    }
                    for mut row in Box::pin(self.read_missing_sources(&mut lookups)).await? {
                        merger.intern_source(row.metadata.sequence, &mut row.source);
                    }
                }
            }
        }
    }

    fn append_record(
        &self,
        state: &mut ShardState,
        mut record: Record,
        payload: &Bytes,
        log_payload: LogPayload,
        mut reservation: Reservation,
        tenant: u64,
    ) -> Result<LogPosition> {
        let node = &self.node;
        let metadata = record.encode()?;
        reservation.add_bytes(metadata.len());
        self.count_overdue_bytes(state, reservation.get_bytes().min(MAX_UNCHECKED_BYTES));
        let position = self.log.append(self.id, self.epoch, metadata, log_payload);
        let uncommitted = UncommittedRecord::new(
            &record,
            Some(position),
            reservation,
            tenant,
            node.environment.get_memory_budget(),
        );
        let now = node.get_time();
        state.apply_record(record, payload, self.epoch, uncommitted, now);
        if self.is_busy(state) || self.needs_early_commit(state) {
            self.request_commit();
        }
        Ok(position)
    }

    /// The confirmation of earlier records counts as progress, and so does the answer to a small upload during a wait that
    /// the unconfirmed bytes explain.
    async fn confirm_record(&self, position: LogPosition, deadline: &BatchDeadline) -> Result<()> {
        let mut confirmation = std::pin::pin!(self.log.wait_until_durable(position));
        let start_time = self.node.get_time();
        let may_be_uploading = || {
            let max_duration =
                Duration::from_secs(self.log.get_unconfirmed_bytes() as u64 / MIN_UPLOAD_BYTES_PER_SECOND);
            let upload_count = if self.log.has_slow_upload() { MAX_CONCURRENT_UPLOAD_COUNT } else { 1 };
            self.node.get_time() + WRITE_TIMEOUT < start_time + max_duration * upload_count
                && (!self.log.has_failing_uploads() || self.log.has_overdue_upload())
        };
        loop {
            let (durable_position, response_time) =
                (self.log.get_durable_position(), self.log.get_upload_response_time());
            let timeout = deadline.get_confirmation_timeout();
            match self.node.environment.run_with_timeout(timeout.min(POLL_INTERVAL), &mut confirmation).await
            {
                Some(result) => return result,
                // The sender repeats the batch at the next owner, whose head may hold it.
                None if timeout.is_zero() || self.log.is_blocked() && !self.is_writable() => {
                    return Err(self.create_unconfirmed_error());
                }
                None if self.log.get_durable_position() > durable_position
                    || self.log.get_upload_response_time() > response_time && may_be_uploading() =>
                {
                    deadline.record_progress()
                }
                None => {}
            }
        }
    }

    fn create_logging_timeout_error(&self) -> Error {
        format_error!(Unavailable, "shard {} could not log the batch in time", self.id)
    }

    fn create_unconfirmed_error(&self) -> Error {
        format_error!(OutcomeUnknown, "the object store has not confirmed a write to shard {}", self.id)
    }

    /// Returns once every later view includes the durable `sequence`.
    async fn reveal_record(&self, tenant: Option<u64>, sequence: SequenceNumber) {
        self.wait_for_time(self.serving_time).await;
        // If the ownership ends first, later views come from a successor, whose first view includes the record.
        let result = match tenant {
            Some(tenant) => self.wait_for_tenant_advance(tenant, sequence).await,
            None => self.wait_until_visible(sequence).await,
        };
        if result.is_err() {
            self.end_read_leases(SequenceNumber(u64::MAX)).await;
        }
    }

    /// Logs a record without documents, and returns its sequence number once it is durable.
    /// Nothing is awaited before the append, since the catalog relies on the order of overlapping calls.
    pub(crate) async fn write_metadata(
        &self,
        fill_record: impl FnOnce(&ShardState, &mut Record),
    ) -> Result<SequenceNumber> {
        let deadline = self.node.get_time() + WRITE_TIMEOUT;
        // These records bypass admission, so an outage must not let retries pile up.
        if !self.is_serving() || is_store_unreachable(self) {
            self.check_lease(self.node.get_time())?;
        }
        let (sequence, position) = self.append_metadata(&mut *self.lock_writable_state()?, fill_record)?;
        let result = self.node.environment.run_until(deadline, self.log.wait_until_durable(position)).await;
        result.ok_or_else(|| self.create_unconfirmed_error())?.map(|()| sequence)
    }

    pub(super) fn append_metadata(
        &self,
        state: &mut ShardState,
        fill_record: impl FnOnce(&ShardState, &mut Record),
    ) -> Result<(SequenceNumber, LogPosition)> {
        let mut record = state.create_record();
        fill_record(state, &mut record);
        let (sequence, reservation) = (record.last_sequence, self.node.uncommitted_bytes.reserve_bytes(0));
        Ok((
            sequence,
            self.append_record(state, record, &Bytes::new(), LogPayload::default(), reservation, 0)?,
        ))
    }

    pub(crate) async fn change_indexes(&self, request: ChangeIndexesRequest) -> Result<()> {
        if request.changes.is_empty() {
            return self.check_retentions(&request);
        }
        let resolve_change = |state: &ShardState, change: &IndexChange| match change {
            IndexChange::Update(metadata) => {
                let mut settings = IndexSettings::from(&**metadata);
                let get_length = |settings: &IndexSettings| settings.retention_seconds.unwrap_or(u64::MAX);
                if let Some(index) = state.indexes.get(&metadata.uuid)
                    && let Some(&max_seconds) = request.max_replaced_retentions.get(&metadata.uuid)
                    && get_length(&index.settings) > max_seconds.max(get_length(&settings))
                {
                    settings.retention_seconds = index.settings.retention_seconds;
                }
                (metadata.uuid, Some(settings))
            }
            IndexChange::Delete(uuid) => (*uuid, None),
        };
        let fill_record = |state: &ShardState, record: &mut Record| {
            record.index_changes =
                request.changes.iter().map(|change| resolve_change(state, change)).collect();
        };
        let sequence = self.write_metadata(fill_record).await?;
        self.compare_retentions(&request.changes);
        self.reveal_record(None, sequence).await;
        Ok(())
    }

    /// Fails if an index has a longer retention than its entry in `max_replaced_retentions`.
    fn check_retentions(&self, request: &ChangeIndexesRequest) -> Result<()> {
        let state = self.lock_writable_state()?;
        for (uuid, &max_seconds) in &request.max_replaced_retentions {
            if let Some(index) = state.indexes.get(uuid)
                && index.settings.retention_seconds.is_none_or(|seconds| seconds > max_seconds)
            {
                return Err(format_error!(
                    Corrupt,
                    "shard {} has a longer retention of index {uuid} than the catalog's {max_seconds}s; set it again",
                    self.id
                ));
            }
        }
        Ok(())
    }

    /// Sets `is_retention_confirmed` for each index that the catalog's logged `changes` update.
    fn compare_retentions(&self, changes: &[IndexChange]) {
        let mut state = self.state.lock();
        for change in changes {
            if let IndexChange::Update(metadata) = change
                && let Some(index) = state.indexes.get_mut(&metadata.uuid)
            {
                index.is_retention_confirmed = metadata.version >= index.settings.version
                    && metadata.retention_seconds.unwrap_or(u64::MAX)
                        >= index.settings.retention_seconds.unwrap_or(u64::MAX);
            }
        }
    }

    /// Only generated ids can move to other shards.
    fn list_hot_indexes(&self, batch: &WriteBatch) -> Vec<IndexUuid> {
        let (now, threshold) = (self.node.get_time(), self.node.config.hot_index_bytes_per_second as f64);
        let mut state = self.state.lock();
        if state.write_rate.get_bytes_per_second(now) <= threshold {
            return Vec::new();
        }
        let is_hot = |uuid: &IndexUuid| {
            state.indexes.get(uuid).is_some_and(|index| {
                index
                    .write_rate
                    .get_bytes_per_second(now)
                    .min(index.generated_id_rate.get_bytes_per_second(now))
                    > threshold
            })
        };
        let (confirmed_indexes, unconfirmed_indexes): (Vec<_>, Vec<_>) = batch
            .indexes
            .iter()
            .map(|index| index.uuid)
            .filter(is_hot)
            .partition(|uuid| state.indexes.get(uuid).is_some_and(|index| index.is_retention_confirmed));
        if !unconfirmed_indexes.is_empty() {
            state.unconfirmed_hot_indexes.extend(unconfirmed_indexes);
            self.retention_check_signal.notify_one();
        }
        confirmed_indexes
    }
}
