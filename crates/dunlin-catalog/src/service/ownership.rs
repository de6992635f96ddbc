//! The catalog during one ownership of shard 0: group commit, reads, and delivery of changes to shard owners.
//!
//! Invariants: reads see only durable state, and only while the lease holds, unless they report its age. Every reply to a mutation, a
//! refusal too, waits until all that it was decided on is durable. Only durable changes are sent to shards, so a
//! version number never denotes two contents, and a successor resumes from the same records.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::Duration;

use dunlin_cluster::Membership;
use dunlin_core::limits::VIEW_TIMEOUT;
use dunlin_core::{
    CpuPriority, Environment, Error, HashSet, IndexUuid, MonotonicTime, Result, ShardId, format_error,
};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::{Mutex, RwLock};
use tokio::sync::Notify;

use super::CatalogShard;
use super::delivery::{ChangeSender, DeliveryPlan, group_changes, plan_retention_checks};
use super::name_ranges::list_range_starts;
use super::staging::{Change, StagedNames, StoredChange, split_changes};
use super::state::CatalogState;
use super::transaction::{Transaction, WorkingState};
use super::work_budget::WorkBudget;
use crate::limits::{EXPRESSION_QUEUE_TIMEOUT, create_expression_queue_error};
use crate::messages::*;
use crate::records::{EntryKey, IndexRecord};

pub(super) const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A write waits at most this long for the preceding one. It exceeds the store's usual latency.
const OVERLAP_DELAY: Duration = Duration::from_millis(500);
const MAX_OVERLAPPING_BATCH_COUNT: usize = 16;
/// Larger batches are not repeated in an overlapping write.
const MAX_REPEATED_BYTES: usize = 256 << 10;
const NAME_RANGE_INTERVAL: Duration = Duration::from_secs(2);
const MAX_QUEUED_CHANGE_COUNT: usize = 100_000;
/// A delivery sends a mapping once to each shard, so larger ones send fewer copies.
const MAX_DELIVERY_INDEX_COUNT: usize = 4_096;
/// No delivery starts while this many indexes are in one.
const MAX_DELIVERED_INDEX_COUNT: usize = 4 * MAX_DELIVERY_INDEX_COUNT;
/// Settling rewrites a record, so each this many bytes of its definitions count as one more index in those limits.
const INDEX_EQUIVALENT_BYTES: usize = 512;
const MAX_CONCURRENT_DELIVERY_COUNT: usize = 32;

pub(super) struct Ownership {
    environment: Environment,
    membership: Membership,
    shard: Arc<dyn CatalogShard>,
    change_sender: ChangeSender,
    id: u64,
    /// 1 if the first batch upgrades entries of an earlier release, and otherwise 0.
    upgrade_batch_count: u64,
    writer: Mutex<Writer>,
    /// A running read on the CPU pool holds a snapshot, so a change then applies to a copy.
    durable_state: RwLock<Arc<CatalogState>>,
    /// No read on the CPU pool starts while this is alive, so at most one copy exists.
    outdated_snapshot: Mutex<Weak<CatalogState>>,
    snapshot_released: Notify,
    changes_queued: Notify,
    /// Signalled after every durable batch, and when the ownership ends.
    batch_written: Notify,
}

struct Writer {
    working: WorkingState,
    started_batch_count: u64,
    durable_batch_count: u64,
    /// By the number of a batch that is not durable, the earliest deadline of the requests that it decides.
    decision_deadlines: BTreeMap<u64, MonotonicTime>,
    is_ended: bool,
}

struct Batch {
    changes: Vec<Change>,
    /// The write that applies `changes`.
    entries: Vec<StoredChange>,
    byte_count: usize,
}

impl Ownership {
    pub fn new(
        environment: Environment,
        membership: Membership,
        shard: Arc<dyn CatalogShard>,
        mut state: CatalogState,
    ) -> Self {
        let upgraded_entries = state.upgrade_schemas();
        let (mut working, changes_queued) = (
            WorkingState::new(state.clone(), shard.get_epoch(), environment.get_monotonic_time()),
            Notify::new(),
        );
        working.queued_changes.extend(upgraded_entries.into_iter().map(|(key, entry)| (key, Some(entry))));
        let _ = working.run_transaction(&environment, &membership.get_state(), |transaction| {
            transaction.lengthen_retentions();
            Ok(())
        });
        changes_queued.notify_one();
        Self {
            id: environment.generate_random_u64(),
            upgrade_batch_count: u64::from(!working.queued_changes.is_empty()),
            change_sender: ChangeSender::new(environment.clone(), membership.clone()),
            environment,
            membership,
            shard,
            writer: Mutex::new(Writer {
                working,
                started_batch_count: 0,
                durable_batch_count: 0,
                decision_deadlines: BTreeMap::new(),
                is_ended: false,
            }),
            durable_state: RwLock::new(Arc::new(state)),
            outdated_snapshot: Mutex::default(),
            snapshot_released: Notify::new(),
            changes_queued,
            batch_written: Notify::new(),
        }
    }

    /// Fails the requests that are waiting.
    pub fn end_ownership(&self) {
        self.writer.lock().is_ended = true;
        self.batch_written.notify_waiters();
    }

    /// Also waits until each decision whose deadline has passed is durable. Its sender may have reported a failure, so it
    /// is ordered before the caller's request.
    pub async fn confirm_ownership(&self) -> Result<()> {
        let batch_count = {
            let (writer, now) = (self.writer.lock(), self.environment.get_monotonic_time());
            let expired_batch = writer.decision_deadlines.iter().rfind(|(_, deadline)| **deadline <= now);
            expired_batch.map(|(number, _)| *number)
        };
        self.shard.confirm_ownership().await.map_err(create_ownership_error)?;
        let Some(batch_count) = batch_count else { return Ok(()) };
        let write = self.wait_until(|| self.writer.lock().durable_batch_count >= batch_count);
        let result = self.environment.run_with_timeout(VIEW_TIMEOUT, write).await;
        result.and_then(Result::ok).ok_or_else(|| {
            format_error!(Unavailable, "the object store has not confirmed an earlier change of the catalog")
        })
    }

    pub async fn confirm_lease(&self) -> Result<()> {
        self.shard.confirm_lease().await.map_err(create_ownership_error)
    }

    pub fn get_unconfirmed_age(&self) -> Option<Duration> {
        self.shard.get_unconfirmed_age()
    }

    pub async fn read_state<T>(&self, read: impl FnOnce(&CatalogState) -> Result<T>) -> Result<T> {
        self.confirm_lease().await?;
        self.read_unconfirmed_state(read)
    }

    pub fn read_unconfirmed_state<T>(&self, read: impl FnOnce(&CatalogState) -> Result<T>) -> Result<T> {
        read(&self.durable_state.read())
    }

    /// As [`Self::read_unconfirmed_state`], for a long `read`. It takes turns with the jobs of other tenants, and fails with
    /// `Overloaded` if it cannot start within `EXPRESSION_QUEUE_TIMEOUT`.
    pub async fn read_state_on_cpu_pool<T: Send + 'static>(
        self: Arc<Self>,
        tenant: u64,
        mut read: impl FnOnce(&CatalogState) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let queue_deadline = self.environment.get_monotonic_time() + EXPRESSION_QUEUE_TIMEOUT;
        loop {
            let snapshot_released = self.snapshot_released.notified();
            if self.has_outdated_snapshot() {
                snapshot_released.await;
                continue;
            }
            let ownership = self.clone();
            let job = move || {
                if ownership.environment.get_monotonic_time() > queue_deadline {
                    return Ok(Err(create_expression_queue_error()));
                }
                let Some(snapshot) = ownership.acquire_snapshot() else { return Err(read) };
                let result = read(&snapshot);
                ownership.release_snapshot(snapshot);
                Ok(result)
            };
            read = match self.environment.run_tenant_job(CpuPriority::Foreground, tenant, job).await? {
                Ok(result) => return result,
                Err(read) => read,
            };
        }
    }

    fn has_outdated_snapshot(&self) -> bool {
        self.outdated_snapshot.lock().strong_count() > 0
    }

    fn acquire_snapshot(&self) -> Option<Arc<CatalogState>> {
        let state = self.durable_state.read();
        (!self.has_outdated_snapshot()).then(|| state.clone())
    }

    fn release_snapshot(&self, snapshot: Arc<CatalogState>) {
        drop(snapshot);
        self.snapshot_released.notify_waiters();
    }

    /// Calls must not overlap.
    fn update_durable_state(&self, update: impl FnOnce(&mut CatalogState)) {
        let mut state = self.durable_state.write();
        if let Some(state) = Arc::get_mut(&mut state) {
            return update(state);
        }
        let snapshot = state.clone();
        *self.outdated_snapshot.lock() = Arc::downgrade(&snapshot);
        drop(state);
        self.environment.run_blocking(true, || {
            let mut copy = CatalogState::clone(&snapshot);
            update(&mut copy);
            *self.durable_state.write() = Arc::new(copy);
            self.release_snapshot(snapshot);
        });
    }

    /// Keeps the name ranges of the assignment table current. Never returns.
    pub async fn report_name_ranges(&self) {
        let (mut change_count, mut starts) = (None, Vec::new());
        loop {
            self.environment.sleep(NAME_RANGE_INTERVAL).await;
            {
                let state = self.durable_state.read();
                if change_count.replace(state.index_change_count) != Some(state.index_change_count) {
                    starts = list_range_starts(&state.indexes.keys().collect::<Vec<_>>());
                }
            }
            self.membership.report_range_starts(&starts).await;
        }
    }

    /// `is_done` is evaluated now and after every durable batch.
    async fn wait_until(&self, mut is_done: impl FnMut() -> bool) -> Result<()> {
        loop {
            let batch_written = self.batch_written.notified();
            if is_done() {
                return Ok(());
            }
            if self.writer.lock().is_ended {
                return Err(format_error!(OutcomeUnknown, "the catalog's shard changed its owner"));
            }
            batch_written.await;
        }
    }

    /// Runs `action`, and returns once the state that it saw and left is durable.
    async fn change_state<T>(&self, action: impl FnOnce(&mut Writer) -> T) -> Result<T> {
        let (output, batch_count) = {
            let mut writer = self.writer.lock();
            if writer.working.queued_changes.len() >= MAX_QUEUED_CHANGE_COUNT {
                return Err(format_error!(
                    Overloaded,
                    "over {MAX_QUEUED_CHANGE_COUNT} catalog changes are waiting to be written"
                ));
            }
            let output = action(&mut writer);
            (output, writer.started_batch_count + u64::from(!writer.working.queued_changes.is_empty()))
        };
        self.changes_queued.notify_one();
        self.wait_until(|| self.writer.lock().durable_batch_count >= batch_count).await?;
        Ok(output)
    }

    fn run_transaction<T>(
        &self,
        working: &mut WorkingState,
        action: impl FnOnce(&mut Transaction) -> Result<T>,
    ) -> Result<T> {
        working.run_transaction(&self.environment, &self.membership.get_state(), action)
    }

    /// Runs `decide` unless `deadline` has passed, and returns after a write that started later.
    async fn decide_request<T>(
        &self,
        deadline: MonotonicTime,
        decide: impl FnOnce(&mut WorkingState, MonotonicTime) -> Result<T>,
    ) -> Result<T> {
        let change = |Writer { working, started_batch_count, decision_deadlines, .. }: &mut Writer| {
            let now = self.environment.get_monotonic_time();
            if now >= deadline {
                return Err(format_error!(Unavailable, "the catalog could not apply the change in time"));
            }
            let result = decide(working, now);
            // No reply may rest on the lease, since a deposed owner could decide it on outdated
            // state. Removing a key that never exists makes the reply wait for a write.
            working.queued_changes.insert(EntryKey::Request(u64::MAX), None);
            let earliest_deadline = decision_deadlines.entry(*started_batch_count + 1).or_insert(deadline);
            *earliest_deadline = deadline.min(*earliest_deadline);
            result
        };
        self.change_state(change).await?
    }

    pub async fn handle_creations(
        &self,
        CreationRequest { id, tenant, lookups }: CreationRequest,
        deadline: MonotonicTime,
    ) -> Result<LookupResponse> {
        let create_indexes = |working: &mut WorkingState| {
            let mut errors = BTreeMap::new();
            if working.state.request_outcomes.contains_key(&id) {
                return Ok(errors);
            }
            working.placer.start_group();
            for (index, (lookup, _)) in lookups.0.iter().enumerate() {
                let Lookup::Creation(name, auto_create, quota) = lookup else { continue };
                let result = self.run_transaction(working, |transaction| {
                    transaction.create_missing_index(name, *auto_create, quota.as_ref())
                });
                errors.extend(result.err().map(|error| (index, error)));
            }
            working.placer.end_group();
            Ok(errors)
        };
        let decision = self.decide_request(deadline, |working, now| {
            working.record_decision(id, tenant, now, create_indexes)
        });
        // On a slow store both wait for it. The lease need only hold at some time during the request.
        let (errors, lease) = futures::future::join(decision, self.confirm_lease()).await;
        let errors = errors?;
        lease.map(|()| self.run_lookups(&lookups, errors))
    }

    /// The caller confirms the lease. `errors` replace the results of the look-ups at those indexes.
    pub fn run_lookups(
        &self,
        LookupRequest(lookups): &LookupRequest,
        mut errors: BTreeMap<usize, Error>,
    ) -> LookupResponse {
        let state = self.durable_state.read();
        let mut response = LookupResponse::default();
        let generation = state.get_generation(self.id);
        let is_evaluated = |(lookup, known_tag): &&(Lookup, Option<ResultTag>)| {
            matches!(lookup, Lookup::Expression(..))
                && known_tag.is_none_or(|tag| tag.generation != generation)
        };
        let expression_count = lookups.iter().filter(is_evaluated).count();
        for (index, (lookup, known_tag)) in lookups.iter().enumerate() {
            let budget = WorkBudget::create_shared(expression_count);
            let result = errors
                .remove(&index)
                .map_or_else(|| state.run_lookup(lookup, *known_tag, self.id, &budget, &mut response), Err);
            response.results.push(result);
        }
        response
    }

    /// The caller confirms the lease, or reports its age.
    pub async fn handle_exclusive_lookup(
        self: Arc<Self>,
        ExclusiveLookupRequest { lookup, known_tag, tenant }: ExclusiveLookupRequest,
    ) -> Result<LookupResponse> {
        let ownership_id = self.id;
        self.read_state_on_cpu_pool(tenant, move |state| {
            let (mut response, budget) = (LookupResponse::default(), WorkBudget::create_exclusive());
            let result = state.run_lookup(&lookup, known_tag, ownership_id, &budget, &mut response);
            response.results.push(result);
            Ok(response)
        })
        .await
    }

    pub async fn handle_mutation(
        &self,
        MutationRequest { id, tenant, mut mutation, quota }: MutationRequest,
        deadline: MonotonicTime,
    ) -> Result<()> {
        let placements = list_deleted_placements(&self.writer.lock().working.state, &mutation);
        // The lease keeps changes from queueing while the store is down.
        let intents = self.change_sender.send_deletion_intents(&placements, deadline);
        futures::future::try_join(self.confirm_lease(), intents).await?;
        self.check_growth(&mut mutation).await?;
        let apply_request = |transaction: &mut Transaction| {
            if !list_deleted_placements(transaction.get_state(), &mutation).is_subset(&placements) {
                return Err(format_error!(
                    Unavailable,
                    "an index was placed on another shard during its deletion"
                ));
            }
            transaction.apply_request(id, &mutation, quota.as_ref())?;
            Ok(list_awaited_versions(transaction.get_state(), &mutation))
        };
        let change = |working: &mut WorkingState, now| {
            let decide = |working: &mut WorkingState| self.run_transaction(working, apply_request);
            match mutation {
                // Every router may send one, and `known_shard_count` already makes a repeat harmless.
                Mutation::GrowIndex { .. } => decide(working),
                _ => working.record_decision(id, tenant, now, decide),
            }
        };
        let mut awaited_versions = self.decide_request(deadline, change).await?;
        self.wait_until(|| {
            let state = self.durable_state.read();
            let is_settled = |(uuid, number): &mut (IndexUuid, u64)| {
                state
                    .find_record(*uuid)
                    .is_none_or(|record| !record.is_deleting && record.current.number >= *number)
            };
            while awaited_versions.pop_if(is_settled).is_some() {}
            awaited_versions.is_empty()
        })
        .await
    }

    /// Fails a `Mutation::GrowIndex` unless every shard of its index confirms the catalog's retention, which the added
    /// shards receive.
    async fn check_growth(&self, mutation: &mut Mutation) -> Result<()> {
        let Mutation::GrowIndex { index, known_shard_count, is_newest_shard_hot } = mutation else {
            return Ok(());
        };
        let growing_record = {
            let cluster = self.membership.get_state();
            let (working, now) = (&self.writer.lock().working, self.environment.get_monotonic_time());
            let record = working.state.find_record(*index).cloned();
            record.filter(|record| {
                working.count_added_shards(record, *known_shard_count, *is_newest_shard_hot, &cluster, now)
                    > 0
            })
        };
        let Some(record) = growing_record else {
            // The mutation then only waits for a pending version, even if `GROWTH_INTERVAL` ends before it is applied.
            *known_shard_count = 0;
            return Ok(());
        };
        self.change_sender.send_changes(plan_retention_checks(&record)).await.1.map_or(Ok(()), Err)
    }

    /// Every write holds all batches that are not yet durable, so whichever writes take effect, the shard has a prefix of
    /// the batches. A write overlaps only a slow one. A failed write is repeated, since it may have taken effect.
    pub async fn write_batches(&self, mut staged_names: StagedNames) -> Result<()> {
        let (mut batches, mut writes) = (VecDeque::<Batch>::new(), FuturesUnordered::new());
        let mut overlap_time = self.environment.get_monotonic_time();
        loop {
            let is_idle = writes.is_empty();
            let may_overlap = batches.len() < MAX_OVERLAPPING_BATCH_COUNT
                && batches.iter().map(|batch| batch.byte_count).sum::<usize>() <= MAX_REPEATED_BYTES;
            let wait_for_changes = async move {
                if !is_idle {
                    self.environment.sleep_until(overlap_time).await;
                }
                self.changes_queued.notified().await;
            };
            if is_idle && !batches.is_empty() {
                self.environment.sleep(RETRY_DELAY).await;
            } else {
                tokio::select! {
                    biased;
                    Some(result) = writes.next() => {
                        self.finish_write(&mut batches, result);
                        continue;
                    }
                    () = wait_for_changes, if may_overlap => {}
                }
                let Some(changes) = self.take_changes() else { continue };
                let parts = split_changes(&changes)?;
                let entries = if parts.len() == 1 {
                    staged_names.encode_batch(&changes)?
                } else {
                    while let Some(result) = writes.next().await {
                        self.finish_write(&mut batches, result);
                    }
                    staged_names.stage_batch(&self.environment, &*self.shard, &parts).await?
                };
                let count_bytes =
                    |(name, value): &StoredChange| name.len() + value.as_ref().map_or(0, |value| value.len());
                batches.push_back(Batch {
                    changes,
                    byte_count: entries.iter().map(count_bytes).sum(),
                    entries,
                });
            }
            let mut entries = BTreeMap::new();
            batches.iter().for_each(|batch| entries.extend(batch.entries.iter().cloned()));
            let batch_count = self.writer.lock().started_batch_count;
            writes.push(async move {
                self.shard.write_entries(Vec::from_iter(entries)).await.map(|()| batch_count)
            });
            overlap_time = self.environment.get_monotonic_time() + OVERLAP_DELAY;
        }
    }

    /// Starts a batch, unless no change is queued.
    fn take_changes(&self) -> Option<Vec<Change>> {
        let mut writer = self.writer.lock();
        let changes =
            Some(std::mem::take(&mut writer.working.queued_changes)).filter(|changes| !changes.is_empty())?;
        writer.started_batch_count += 1;
        Some(Vec::from_iter(changes))
    }

    /// Applies the oldest of `batches` until the count in `result` are durable in all.
    fn finish_write(&self, batches: &mut VecDeque<Batch>, result: Result<u64>) {
        let batch_count = match result {
            Ok(batch_count) => batch_count,
            Err(error) => return tracing::warn!(%error, "cannot write to the catalog"),
        };
        let applied_count = batch_count.saturating_sub(self.writer.lock().durable_batch_count);
        for Batch { changes, .. } in batches.drain(..applied_count as usize) {
            self.update_durable_state(|state| {
                changes.into_iter().for_each(|(key, entry)| drop(state.apply_change(key, entry)))
            });
            let writer = &mut *self.writer.lock();
            writer.durable_batch_count += 1;
            writer.decision_deadlines.remove(&writer.durable_batch_count);
        }
        self.batch_written.notify_waiters();
    }

    /// Keeps a delivery running for every index with a durable pending version or deletion.
    pub async fn deliver_changes(&self) {
        let mut deliveries = FuturesUnordered::new();
        let (mut indexes_in_delivery, mut total_weight) = (HashSet::default(), 0);
        let get_weight = |record: &IndexRecord| 1 + record.count_definition_bytes() / INDEX_EQUIVALENT_BYTES;
        loop {
            let batch_written = self.batch_written.notified();
            {
                let state = self.durable_state.read();
                let mut uuids =
                    state.unsettled_indexes.iter().filter(|uuid| indexes_in_delivery.insert(**uuid));
                while deliveries.len() < MAX_CONCURRENT_DELIVERY_COUNT
                    && total_weight < MAX_DELIVERED_INDEX_COUNT
                {
                    let (mut records, mut weight) = (Vec::new(), 0);
                    while weight < MAX_DELIVERY_INDEX_COUNT
                        && let Some(record) = uuids.find_map(|uuid| state.find_record(*uuid))
                    {
                        weight += get_weight(record);
                        records.push(record.clone());
                    }
                    if records.is_empty() {
                        break;
                    }
                    total_weight += weight;
                    deliveries.push(self.run_delivery(group_changes(&state, &records), records));
                }
            }
            tokio::select! {
                biased;
                Some(records) = deliveries.next() => {
                    for record in records {
                        indexes_in_delivery.remove(&record.identity.uuid);
                        total_weight -= get_weight(&record);
                    }
                }
                () = batch_written => {}
            }
        }
    }

    /// Returns once `shard` has logged the changes that came after its `versions`, including pending ones.
    /// The shard then starts to expire lines, so it must have every retention that an upgrade lengthens.
    pub async fn redeliver_changes(
        &self,
        RedeliveryRequest { shard, versions }: RedeliveryRequest,
    ) -> Result<()> {
        let comparison = self.writer.lock().working.record_lost_versions(shard, &versions);
        self.wait_until(|| self.writer.lock().durable_batch_count >= self.upgrade_batch_count).await?;
        let create_plan = |state: &CatalogState| {
            let find_newer_record = |&(uuid, version): &(IndexUuid, u64)| {
                state.find_record(uuid).filter(|record| record.get_latest_version().number > version).cloned()
            };
            group_changes(state, &Vec::from_iter(versions.iter().filter_map(find_newer_record)))
        };
        let mut plan = self.read_state(create_plan).await?;
        plan.retain(|id, _| *id == shard);
        self.change_sender.send_changes(plan).await.1.map_or(comparison, Err)
    }

    /// Settles each of `records` whose shards all log its change, and returns them all.
    async fn run_delivery(
        &self,
        plan: Result<DeliveryPlan>,
        records: Vec<Arc<IndexRecord>>,
    ) -> Vec<Arc<IndexRecord>> {
        let delivery = async {
            let (unconfirmed_indexes, error) = self.change_sender.send_changes(plan?).await;
            let is_logged = |record: &&Arc<IndexRecord>| !unconfirmed_indexes.contains(&record.identity.uuid);
            let settle_indexes = |transaction: &mut Transaction| {
                for record in records.iter().filter(is_logged) {
                    transaction.settle_index(
                        record.identity.uuid,
                        (!record.is_deleting).then(|| record.get_latest_version().clone()),
                    );
                }
                Ok(())
            };
            self.change_state(|writer| self.run_transaction(&mut writer.working, settle_indexes)).await??;
            error.map_or(Ok(()), Err)
        };
        if let Err(error) = delivery.await {
            tracing::warn!(%error, "cannot deliver an index change to its shards");
            self.environment.sleep(RETRY_DELAY).await;
        }
        records
    }
}

fn create_ownership_error(cause: Error) -> Error {
    format_error!(Unavailable, "cannot confirm ownership of the catalog: {cause}")
}

/// Each shard of each index whose deletion `mutation` would begin. They must log its intent before it is decided.
fn list_deleted_placements(state: &CatalogState, mutation: &Mutation) -> BTreeSet<(ShardId, IndexUuid)> {
    let Mutation::DeleteIndexes(indexes) = mutation else { return BTreeSet::new() };
    let records = indexes.iter().filter_map(|uuid| state.find_record(*uuid));
    records
        .filter(|record| !record.is_deleting)
        .flat_map(|record| {
            record.get_latest_version().shards.iter().map(|&shard| (shard, record.identity.uuid))
        })
        .collect()
}

/// The indexes whose shards must log `mutation` before it is answered, each with the version that includes it.
fn list_awaited_versions(state: &CatalogState, mutation: &Mutation) -> Vec<(IndexUuid, u64)> {
    let records: Vec<_> = match mutation {
        Mutation::DeleteIndexes(indexes)
        | Mutation::UpdateMapping { indexes, .. }
        | Mutation::UpdateSettings { indexes, .. } => {
            indexes.iter().filter_map(|uuid| state.find_record(*uuid)).collect()
        }
        Mutation::GrowIndex { index, .. } => state.find_record(*index).into_iter().collect(),
        Mutation::PutPolicy(policy) => state.list_policy_indexes(&policy.name).collect(),
        _ => Vec::new(),
    };
    records.into_iter().map(|record| (record.identity.uuid, record.get_latest_version().number)).collect()
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use bytes::Bytes;
    use dunlin_cluster::MemoryNetwork;
    use dunlin_core::NodeId;
    use futures::FutureExt;

    use super::*;

    struct DiscardingShard;

    #[async_trait::async_trait]
    impl CatalogShard for DiscardingShard {
        fn get_epoch(&self) -> u64 {
            1
        }

        async fn load_entries(&self) -> Result<Vec<(String, Bytes)>> {
            Ok(Vec::new())
        }

        async fn write_entries(&self, _: Vec<(String, Option<Bytes>)>) -> Result<()> {
            Ok(())
        }

        fn get_unconfirmed_age(&self) -> Option<std::time::Duration> {
            None
        }

        async fn confirm_lease(&self) -> Result<()> {
            Ok(())
        }

        async fn confirm_ownership(&self) -> Result<()> {
            Ok(())
        }
    }

    async fn create_ownership() -> Arc<Ownership> {
        let environment = Environment::create_production();
        let server = MemoryNetwork::new().start_server(&environment, "node:1").await.unwrap();
        let membership = Membership::create_static(&environment, server.get_client(), NodeId(0));
        Arc::new(Ownership::new(environment, membership, Arc::new(DiscardingShard), CatalogState::default()))
    }

    #[tokio::test]
    async fn applies_a_change_while_a_long_read_is_queued() {
        let ownership = create_ownership().await;
        let pool_lock = Arc::new(tokio::sync::RwLock::new(()));
        let pool_guard = pool_lock.write().await;
        let create_blocked_job = |_| {
            let pool_lock = pool_lock.clone();
            let job = move || drop(pool_lock.blocking_read());
            ownership.environment.run_tenant_job(CpuPriority::Foreground, 1, job)
        };
        let job_count = 4 * ownership.environment.get_core_count();
        let mut blocked_jobs = Vec::from_iter((0..job_count).map(create_blocked_job).map(Box::pin));
        assert!(blocked_jobs.iter_mut().all(|job| job.now_or_never().is_none()));
        let mut long_read = pin!(ownership.clone().read_state_on_cpu_pool(1, |_| Ok(())));
        assert!(long_read.as_mut().now_or_never().is_none());

        let mut change = pin!(
            ownership.change_state(|writer| writer.working.queued_changes.insert(EntryKey::Request(0), None))
        );
        assert!(change.as_mut().now_or_never().is_none());
        assert!(ownership.write_batches(StagedNames::default()).now_or_never().is_none());
        assert!(matches!(change.now_or_never(), Some(Ok(_))));

        drop(pool_guard);
        long_read.await.unwrap();
    }

    #[tokio::test]
    async fn applies_a_change_and_answers_reads_during_a_long_read() {
        let ownership = create_ownership().await;
        let (start_sender, start_receiver) = tokio::sync::oneshot::channel();
        let (end_sender, end_receiver) = std::sync::mpsc::channel();
        let mut long_read = pin!(ownership.clone().read_state_on_cpu_pool(1, move |_| {
            start_sender.send(()).unwrap();
            // The timeout turns a deadlock into a failure.
            Ok(end_receiver.recv_timeout(Duration::from_secs(60)))
        }));
        assert!(long_read.as_mut().now_or_never().is_none());
        start_receiver.await.unwrap();

        let mut change = pin!(
            ownership.change_state(|writer| writer.working.queued_changes.insert(EntryKey::Request(0), None))
        );
        let mut batch_writer = pin!(ownership.write_batches(StagedNames::default()));
        assert!(change.as_mut().now_or_never().is_none());
        assert!(batch_writer.as_mut().now_or_never().is_none());
        ownership.read_state(|_| Ok(())).await.unwrap();
        assert!(matches!(change.now_or_never(), Some(Ok(_))));
        assert!(ownership.acquire_snapshot().is_none());
        let mut next_long_read = pin!(ownership.clone().read_state_on_cpu_pool(2, |_| Ok(())));
        assert!(next_long_read.as_mut().now_or_never().is_none());

        end_sender.send(()).unwrap();
        long_read.await.unwrap().unwrap();
        next_long_read.await.unwrap();
    }
}
