//! Collects one shard's operations and delivers them to its owner.
//!
//! Invariant: every attempt carries the same batch id to the same shard, so at most one is applied. A large plan
//! becomes several batches in one message, so that no step of the owner is long. See `journal/large-bulks.md`.

use std::borrow::Cow;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use dunlin_cluster::{Member, run_change};
use dunlin_core::codec::encode_message;
use dunlin_core::limits::{MAX_WRITE_DURATION, WRITE_RESPONSE_TIME};
use dunlin_core::{
    CpuPriority, Error, ErrorKind, HashMap, HashSet, IndexUuid, Result, ShardId, Timestamp, format_error,
};
use dunlin_protocol::{
    Action, BatchId, BatchIndex, BatchOutcome, BatchOutcomesRequest, BatchPayload, BatchResponse,
    IndexMetadata, Operation, WriteBatch,
};

use crate::delivery::Delivery;
use crate::metering::BatchMeter;
use crate::{BulkWrite, ItemAction, Router, WriteItem};

/// After an owner first refused a batch. It doubles each time.
const OVERLOAD_BACKOFF: Duration = Duration::from_millis(250);
const MAX_OVERLOAD_BACKOFF: Duration = Duration::from_secs(2);
/// A refused batch is not repeated this close to its deadline.
const MIN_RETRY_TIME: Duration = Duration::from_secs(3);
/// A batch is not copied to change its `admission_timeout` by less.
const TIMEOUT_PRECISION: Duration = Duration::from_millis(100);

/// Compressing this takes about 2 ms, less than waiting for a pool thread that builds a segment.
const MAX_INLINE_COMPRESSION_BYTES: usize = 1 << 20;

/// The owner holds its shard's lock for a few milliseconds for this many operations.
pub(crate) const MAX_BATCH_OPERATION_COUNT: usize = 8_192;
/// A batch ends with the item that reaches this length.
const MAX_BATCH_BYTES: usize = 8 << 20;

/// The items of a write that go to one shard.
#[derive(Default)]
pub(crate) struct BatchPlan {
    pub indexes: Vec<Arc<IndexMetadata>>,
    pub items: Vec<PlannedItem>,
    /// See [`WriteBatch::is_dry_run`].
    pub is_dry_run: bool,
}

#[derive(Clone, Copy)]
pub(crate) struct PlannedItem {
    /// An index into the write's items.
    pub item_index: usize,
    /// An index into [`BatchPlan::indexes`].
    pub batch_index: u32,
    pub timestamp: Timestamp,
}

/// The items of a plan that form one batch.
struct BatchExtent {
    item_range: Range<usize>,
    byte_count: usize,
}

/// The outcome and the operation count of each batch of a plan, in order.
pub(crate) type PlanOutcome = Vec<(BatchOutcome, usize)>;

/// Returns the indexes that `operations` use, and makes those refer to that list.
fn select_indexes(indexes: &[BatchIndex], operations: &mut [Operation]) -> Vec<BatchIndex> {
    let (mut selected_indexes, mut positions) = (Vec::new(), HashMap::default());
    for Operation { index, .. } in operations {
        *index = *positions.entry(*index).or_insert_with(|| {
            selected_indexes.push(indexes[*index as usize].clone());
            selected_indexes.len() as u32 - 1
        });
    }
    selected_indexes
}

impl BatchPlan {
    /// Moves the items of each document, in order, to the position of its last one. The last items of all documents
    /// thus keep their order, which breaks ties among search hits.
    pub(crate) fn group_by_document(&mut self, items: &[WriteItem]) {
        let get_document =
            |planned: &PlannedItem| Some((planned.batch_index, items[planned.item_index].id.as_deref()?));
        let last_items: HashMap<_, _> = self
            .items
            .iter()
            .filter_map(|planned| Some((get_document(planned)?, planned.item_index)))
            .collect();
        self.items.sort_by_cached_key(|planned| {
            get_document(planned).map_or(planned.item_index, |document| last_items[&document])
        });
    }

    /// Whether the owner may log some of the items before it has looked up the others.
    pub(crate) fn has_continuations(&self, items: &[WriteItem]) -> bool {
        self.list_extents(items).len() > 1
    }

    fn list_extents(&self, items: &[WriteItem]) -> Vec<BatchExtent> {
        let (mut extents, mut start, mut byte_count) = (Vec::with_capacity(1), 0, 0);
        for (end, planned) in (1..).zip(&self.items) {
            byte_count += items[planned.item_index].count_bytes();
            if end == self.items.len()
                || end - start == MAX_BATCH_OPERATION_COUNT
                || byte_count >= MAX_BATCH_BYTES
            {
                extents.push(BatchExtent { item_range: start..end, byte_count });
                (start, byte_count) = (end, 0);
            }
        }
        extents
    }

    fn encode_operations(&self, items: &[WriteItem], extent: &BatchExtent) -> (Vec<Operation>, Vec<u8>) {
        let mut payload = Vec::with_capacity(if self.is_dry_run { 0 } else { extent.byte_count });
        let mut append_bytes = |bytes: &[u8]| -> Range<u32> {
            payload.extend_from_slice(bytes);
            (payload.len() - bytes.len()) as u32..payload.len() as u32
        };
        let operations = self.items[extent.item_range.clone()].iter().map(|planned| {
            let item = &items[planned.item_index];
            let action = match &item.action {
                ItemAction::Index => Action::Index,
                ItemAction::Create => Action::Create,
                ItemAction::Delete => Action::Delete,
                ItemAction::Update { upsert, detect_noop } => Action::Update {
                    upsert: upsert.as_deref().filter(|_| !self.is_dry_run).map(&mut append_bytes),
                    detect_noop: *detect_noop,
                },
            };
            Operation {
                index: planned.batch_index,
                condition: item.condition,
                id: append_bytes(item.id.as_deref().unwrap_or_default().as_bytes()),
                source: append_bytes(if action == Action::Delete || self.is_dry_run {
                    &[]
                } else {
                    &item.source
                }),
                action,
                timestamp: planned.timestamp,
            }
        });
        (operations.collect(), payload)
    }
}

impl Router {
    async fn compress_payload(&self, payload: Vec<u8>) -> Result<BatchPayload> {
        if payload.len() <= MAX_INLINE_COMPRESSION_BYTES {
            return BatchPayload::compress(payload);
        }
        self.environment.run_on_cpu_pool(CpuPriority::Foreground, || BatchPayload::compress(payload)).await?
    }

    /// Fails with `OutcomeUnknown` if the batch may have been applied, and with another kind if it was not.
    pub(crate) async fn send_batch(
        &self,
        shard: ShardId,
        plan: &BatchPlan,
        write: &BulkWrite,
        is_admitted: bool,
        delivery: Delivery,
    ) -> Result<PlanOutcome> {
        let extents = plan.list_extents(&write.items);
        let Some((first_extent, later_extents)) = extents.split_first() else { return Ok(Vec::new()) };
        let pending = self.pending_batches.register_batch(shard);
        let (operations, payload) = plan.encode_operations(&write.items, first_extent);
        let payload = self.compress_payload(payload).await?;
        let describe_index = |index: &Arc<IndexMetadata>| BatchIndex {
            timestamp_format: index.mapping.get_timestamp_format().map(str::to_owned),
            strict_fields_hash: index.mapping.hash_strict_fields(),
            pipelines_hash: index.mapping.hash_pipelines(),
            uuid: index.uuid,
            version: index.version,
            metadata: None,
        };
        let mut batch = WriteBatch {
            id: BatchId { sender: self.membership.get_node_id(), number: pending.number },
            lowest_pending_number: pending.lowest_pending_number,
            shard,
            wait_until_visible: write.wait_until_visible,
            is_admitted,
            accepts_id_window: write.accepts_id_window,
            is_dry_run: plan.is_dry_run,
            tenant: write.tenant,
            indexes: plan.indexes.iter().map(describe_index).collect(),
            operations,
            payload,
            continuations: Vec::new(),
            admission_timeout: None,
        };
        let mut numbers = vec![pending.number];
        for extent in later_extents {
            tokio::task::yield_now().await;
            let (mut operations, payload) = plan.encode_operations(&write.items, extent);
            // While `pending` exists, the owner forgets no batch with a higher number.
            let number = self.pending_batches.register_batch(shard).number;
            numbers.push(number);
            let continuation = WriteBatch {
                id: BatchId { number, ..batch.id },
                is_admitted: true,
                indexes: select_indexes(&batch.indexes, &mut operations),
                operations,
                payload: Box::pin(self.compress_payload(payload)).await?,
                continuations: Vec::new(),
                admission_timeout: None,
                ..batch
            };
            batch.continuations.push(encode_message(&continuation)?.into());
        }
        let operation_counts = extents.iter().map(|extent| extent.item_range.len());
        let mut meter = BatchMeter {
            router: self,
            write,
            plan,
            delivery: &delivery,
            request: BatchOutcomesRequest { shard, sender: batch.id.sender, numbers },
            operation_counts: operation_counts.clone().collect(),
            pending: Some(pending),
            is_cancelled: true,
        };
        let start_time = self.environment.get_monotonic_time();
        batch.admission_timeout = Some(delivery.get_deadline() - WRITE_RESPONSE_TIME - start_time);
        let attempts = Box::pin(async {
            let result = self
                .membership
                .run_at_shard_owner_until(shard, self.wait_for_expiry(&batch, &delivery), |owner| {
                    self.deliver_batch(owner, &batch, plan, &delivery)
                })
                .await;
            meter.is_cancelled = false;
            let now = self.environment.get_monotonic_time();
            if !write.wait_until_visible && !plan.is_dry_run {
                self.slow_shards.record_batch(shard, result.is_ok().then(|| now - start_time), now);
            }
            if let Err(error @ Error { kind: ErrorKind::OutcomeUnknown, .. }) = &result {
                self.record_failure(shard, error);
            }
            result
        });
        let result =
            if plan.is_dry_run { attempts.await } else { run_change(&self.environment, attempts).await };
        let (outcome, later_outcomes) =
            result.map_err(|error| match delivery.is_in_doubt.load(Ordering::Relaxed) {
                true => Error { kind: ErrorKind::OutcomeUnknown, ..error },
                false if matches!(error.kind, ErrorKind::OutcomeUnknown | ErrorKind::TimedOut) => {
                    Error { kind: ErrorKind::Unavailable, ..error }
                }
                false => error,
            })?;
        if plan.is_dry_run {
            return Ok(Vec::new());
        }
        for index in plan.indexes.iter().filter(|index| outcome.hot_indexes.contains(&index.uuid)) {
            self.catalog.request_growth(index, shard);
        }
        let outcomes = Vec::from_iter([outcome].into_iter().chain(later_outcomes));
        meter.count_outcomes(&outcomes);
        if outcomes[1..].iter().map(|outcome| outcome.exceptions.len()).sum::<usize>()
            >= MAX_BATCH_OPERATION_COUNT
        {
            self.release_outcomes(&batch)?;
        }
        Ok(outcomes.into_iter().zip(operation_counts).collect())
    }

    /// An owner keeps outcomes until their sender's next batch, so this sends an empty one in the background.
    fn release_outcomes(&self, finished_batch: &WriteBatch) -> Result<()> {
        let pending = self.pending_batches.register_batch(finished_batch.shard);
        let batch = WriteBatch {
            id: BatchId { number: pending.number, ..finished_batch.id },
            lowest_pending_number: pending.lowest_pending_number,
            wait_until_visible: false,
            is_admitted: true,
            indexes: Vec::new(),
            operations: Vec::new(),
            payload: BatchPayload::compress(Vec::new())?,
            continuations: Vec::new(),
            admission_timeout: None,
            ..*finished_batch
        };
        let (membership, deadline) =
            (self.membership.clone(), self.environment.get_monotonic_time() + MIN_RETRY_TIME);
        self.environment.spawn_task(async move {
            drop(membership.call_shard_owner(batch.shard, &batch, deadline).await)
        });
        Ok(())
    }

    /// Repeats the batch at one owner until it is applied.
    async fn deliver_batch(
        &self,
        owner: Arc<Member>,
        batch: &WriteBatch,
        plan: &BatchPlan,
        delivery: &Delivery,
    ) -> Result<(BatchOutcome, Vec<BatchOutcome>)> {
        let mut batch = Cow::Borrowed(batch);
        let (mut backoff, is_in_doubt) = (OVERLOAD_BACKOFF, &delivery.is_in_doubt);
        loop {
            self.wait_for_gate(batch.shard, delivery.get_deadline()).await?;
            let send_time = self.environment.get_monotonic_time();
            let timeout = delivery.get_deadline() - WRITE_RESPONSE_TIME - send_time;
            if batch.admission_timeout.is_none_or(|previous| previous.abs_diff(timeout) > TIMEOUT_PRECISION) {
                batch.to_mut().admission_timeout = Some(timeout);
            }
            let was_in_doubt = is_in_doubt.swap(!plan.is_dry_run, Ordering::Relaxed);
            let result = self
                .membership
                .get_rpc_client()
                .call_with_clone(
                    &owner.rpc_address,
                    &*batch,
                    delivery.get_deadline() - send_time,
                    MAX_WRITE_DURATION,
                )
                .await;
            let is_unanswered = result.as_ref().is_err_and(|error| error.kind == ErrorKind::OutcomeUnknown);
            is_in_doubt.store(was_in_doubt || is_unanswered && !plan.is_dry_run, Ordering::Relaxed);
            if let Err(error) = &result {
                self.record_failure(batch.shard, error);
            }
            let now = self.environment.get_monotonic_time();
            let remaining_time = delivery.get_deadline() - now;
            match result {
                Ok(BatchResponse::Applied(outcome, headroom, later_outcomes)) => {
                    self.headroom.record_headroom(batch.shard, headroom, send_time);
                    return Ok((outcome, later_outcomes));
                }
                Ok(BatchResponse::NeedMetadata(uuids)) => attach_metadata(batch.to_mut(), plan, uuids)?,
                Err(error) if error.kind == ErrorKind::Overloaded => {
                    if !delivery.record_refusal(now)
                        && (!batch.is_admitted || remaining_time < MIN_RETRY_TIME + backoff)
                    {
                        return Err(error);
                    }
                    self.environment.sleep(self.environment.apply_jitter(backoff)).await;
                    backoff = MAX_OVERLOAD_BACKOFF.min(2 * backoff);
                }
                // Another attempt would still be running at the deadline, and so turn this refusal into an unknown outcome.
                Err(error)
                    if error.kind == ErrorKind::Unavailable
                        && remaining_time <= WRITE_RESPONSE_TIME + TIMEOUT_PRECISION =>
                {
                    return Err(Error { kind: ErrorKind::TimedOut, ..error });
                }
                Err(error) => return Err(error),
            }
        }
    }
}

fn attach_metadata(batch: &mut WriteBatch, plan: &BatchPlan, uuids: Vec<IndexUuid>) -> Result<()> {
    let uuids: HashSet<IndexUuid> = uuids.into_iter().collect();
    let mut attached_count = 0;
    for (entry, index) in batch.indexes.iter_mut().zip(&plan.indexes) {
        if entry.metadata.is_none() && uuids.contains(&entry.uuid) {
            entry.metadata = Some(index.clone());
            attached_count += 1;
        }
    }
    if attached_count == 0 {
        return Err(format_error!(
            Internal,
            "shard {} asked for index metadata that it was sent",
            batch.shard
        ));
    }
    Ok(())
}
