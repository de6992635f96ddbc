//! Splits a write into one batch per shard and assembles the outcomes.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_catalog::AutoCreate;
use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{
    CpuPriority, DocumentId, Error, ErrorKind, GeneratedId, HashMap, HashSet, IndexUuid, MonotonicTime,
    Result, SessionToken, ShardId, Timestamp, format_error,
};
use dunlin_protocol::IndexMetadata;
use futures::future::{join_all, try_join_all};

use crate::admission::has_many_deletes;
use crate::batch::{BatchPlan, MAX_BATCH_OPERATION_COUNT, PlanOutcome, PlannedItem};
use crate::delivery::Delivery;
use crate::item::{ItemValidator, UNPROCESSED, WITHHELD_KIND};
use crate::linked_targets::LinkedTargets;
use crate::shard_choice::choose_shard;
use crate::{BulkOutcome, BulkWrite, Router, WriteItem, WrittenDocument};

/// Larger writes are validated on the CPU pool, so that they do not delay the I/O thread by over about 0.3 ms.
const MAX_INLINE_VALIDATION_BYTES: usize = 512 << 10;
/// A write that has waited this long for its validation is refused.
const VALIDATION_TIMEOUT: Duration = Duration::from_secs(2);
/// A write that has waited for a shard until this close to its deadline is refused with nothing sent.
const MIN_SEND_TIME: Duration = Duration::from_millis(1_500);
/// An item is routed again when its index was deleted, has grown or has a new mapping, and at most once to be grouped by document.
pub(crate) const MAX_ROUTING_ROUNDS: usize = 4;

/// An item that has no outcome yet: its index in the write, and its timestamp.
type UnroutedItem = (usize, Timestamp);

/// The progress of one write.
struct WriteProgress<'a> {
    write: &'a Arc<BulkWrite>,
    arrival_time: Timestamp,
    deadline: MonotonicTime,
    indexes: Vec<Option<Arc<IndexMetadata>>>,
    /// The permanent error of each target that could not be resolved.
    target_errors: HashMap<usize, Error>,
    linked_targets: LinkedTargets,
    /// The entries that a shard reported as outdated in this round.
    stale_indexes: BTreeMap<IndexUuid, Arc<IndexMetadata>>,
    outcomes: Vec<Option<Result<WrittenDocument>>>,
    unrouted_items: Vec<UnroutedItem>,
    session: SessionToken,
    /// Chooses among the shards of each index, identically for admission and for sending.
    random_number: u64,
    slow_shards: HashSet<ShardId>,
    may_have_written: bool,
    /// How many of `unrouted_items` a shard has returned in this round to have them grouped by document.
    returned_item_count: usize,
}

impl WriteProgress<'_> {
    /// Restarts the timeout after a step that has waited for the store.
    fn record_progress(&mut self, now: MonotonicTime) {
        self.deadline = self.deadline.max(now + WRITE_TIMEOUT);
    }

    /// Whether a pass over the items takes several milliseconds.
    fn is_large(&self) -> bool {
        self.write.items.len() > 4 * MAX_BATCH_OPERATION_COUNT
    }

    /// The distinct targets of the items, ascending.
    fn list_targets(&self, items: impl Iterator<Item = usize>) -> Vec<usize> {
        let mut is_listed = vec![false; self.write.targets.len()];
        items.for_each(|item_index| is_listed[self.write.items[item_index].target] = true);
        (0..is_listed.len()).filter(|&target| is_listed[target]).collect()
    }

    fn list_unrouted_items(&self) -> impl Iterator<Item = usize> {
        self.unrouted_items.iter().map(|&(item_index, _)| item_index)
    }

    /// Adds to `outdated_targets` those that must be resolved with them: the `pending_targets` with the same names,
    /// and for a linked target all other linked ones. A target without a pending item must not create its index.
    fn select_lookups(
        &self,
        outdated_targets: &[usize],
        pending_targets: &[usize],
    ) -> BTreeMap<usize, AutoCreate> {
        let (targets, linked_targets) = (&self.write.targets, &self.linked_targets);
        let names: HashSet<&str> =
            outdated_targets.iter().map(|&target| targets[target].name.as_str()).collect();
        let has_linked_target = outdated_targets.iter().any(|&target| linked_targets.contains(target));
        let decided_targets = self.list_targets(linked_targets.list_decided_items());
        let mut lookups: BTreeMap<_, _> =
            decided_targets.into_iter().map(|target| (target, AutoCreate::Never)).collect();
        lookups.extend(pending_targets.iter().map(|&target| (target, targets[target].auto_create)));
        lookups.retain(|&target, _| {
            names.contains(targets[target].name.as_str())
                || (has_linked_target && linked_targets.contains(target))
        });
        lookups
    }

    /// If an unsent item has not passed the pipelines of its index, gives all unsent items the outcome `UNPROCESSED`,
    /// which keeps their order. Returns whether it did.
    fn return_unprocessed_items(&mut self) -> Result<bool> {
        let is_unprocessed = |target: usize| {
            let applied_hash = self.write.applied_pipelines.get(target).copied().unwrap_or(0);
            self.indexes[target].as_ref().is_some_and(|index| index.mapping.hash_pipelines() != applied_hash)
        };
        if !(0..self.write.targets.len()).any(is_unprocessed) {
            return Ok(false);
        }
        // A pipeline may repair an item that validation has refused.
        let is_unsent = |&item_index: &usize| !self.may_have_written || self.outcomes[item_index].is_none();
        let unsent_items = Vec::from_iter((0..self.outcomes.len()).filter(is_unsent));
        let mut items = unsent_items.iter().map(|&item_index| &self.write.items[item_index]);
        if !items.any(|item| !matches!(item.action, crate::ItemAction::Delete) && is_unprocessed(item.target))
        {
            return Ok(false);
        }
        self.check_order()?;
        unsent_items.into_iter().for_each(|item_index| self.outcomes[item_index] = Some(UNPROCESSED));
        Ok(true)
    }

    /// Applies `BulkWrite::stops_at_refusal`. Returns whether every item has an outcome.
    fn withhold_valid_items(&mut self) -> bool {
        let must_stop = self.write.stops_at_refusal
            && !self.may_have_written
            && self.outcomes.iter().any(Option::is_some);
        for outcome in self.outcomes.iter_mut().take_while(|_| must_stop) {
            outcome.get_or_insert_with(|| Err(Error::new(WITHHELD_KIND, "")));
        }
        must_stop
    }

    fn check_order(&self) -> Result<()> {
        let get_index = |target: usize| self.indexes[target].as_ref().map(|index| index.uuid);
        self.linked_targets.check_order(self.write, self.list_unrouted_items(), get_index)
    }

    /// Gives all targets of one index the newest of their entries, so that their items are validated and placed alike.
    fn unify_versions(&mut self) {
        let mut newest_indexes = HashMap::<IndexUuid, Arc<IndexMetadata>>::default();
        for index in self.indexes.iter().flatten() {
            if newest_indexes.get(&index.uuid).is_none_or(|newest| newest.version < index.version) {
                newest_indexes.insert(index.uuid, index.clone());
            }
        }
        self.indexes.iter_mut().flatten().for_each(|index| *index = newest_indexes[&index.uuid].clone());
    }

    /// Documents that were already written keep referring to the index that holds them.
    fn replace_indexes(&mut self, resolutions: Vec<(usize, Result<Arc<IndexMetadata>>)>) {
        let mut moved_positions = HashMap::default();
        for (target, resolution) in resolutions {
            self.target_errors.remove(&target);
            let index = resolution.map_err(|error| self.target_errors.insert(target, error)).ok();
            if let Some(previous) = std::mem::replace(&mut self.indexes[target], index)
                && self.may_have_written
            {
                moved_positions.insert(target, self.indexes.len());
                self.indexes.push(Some(previous));
            }
        }
        if !moved_positions.is_empty() {
            for document in self.outcomes.iter_mut().flatten().flatten() {
                document.index = moved_positions.get(&document.index).copied().unwrap_or(document.index);
            }
        }
        self.unify_versions();
    }
}

impl Router {
    /// Returns once every valid item is durable. Fails after `limits::WRITE_TIMEOUT` without progress: with `OutcomeUnknown`
    /// if any item may have been written, and otherwise with `Overloaded`. After `Corrupt`, too, nothing was written.
    pub async fn write_documents(&self, write: Arc<BulkWrite>) -> Result<BulkOutcome> {
        let arrival_time = self.environment.get_wall_time();
        let mut progress = WriteProgress {
            write: &write,
            arrival_time,
            deadline: self.environment.get_monotonic_time() + WRITE_TIMEOUT.max(write.min_timeout),
            indexes: vec![None; write.targets.len()],
            target_errors: HashMap::default(),
            linked_targets: LinkedTargets::default(),
            stale_indexes: BTreeMap::new(),
            outcomes: vec![None; write.items.len()],
            unrouted_items: (0..write.items.len()).map(|item_index| (item_index, arrival_time)).collect(),
            session: SessionToken::default(),
            random_number: self.environment.generate_random_u64(),
            slow_shards: self.slow_shards.list_shards(self.environment.get_monotonic_time()),
            may_have_written: false,
            returned_item_count: 0,
        };
        progress.linked_targets =
            self.environment.run_blocking(progress.is_large(), || LinkedTargets::new(&write));
        match self.route_items(&mut progress).await {
            Ok(()) => Ok(BulkOutcome {
                indexes: progress.indexes,
                items: progress.outcomes.into_iter().flatten().collect(),
                session: progress.session,
            }),
            Err(error) if progress.may_have_written => {
                Err(format_error!(OutcomeUnknown, "some items may have been written: {error}"))
            }
            Err(error) if error.kind.is_transient() => Err(Error { kind: ErrorKind::Overloaded, ..error }),
            Err(error) => Err(error),
        }
    }

    /// Gives each unrouted item its own timestamp, which depends on the mapping of its index, or an error.
    /// Returns the items that it refused.
    async fn validate_items(&self, progress: &mut WriteProgress<'_>) -> Result<Vec<UnroutedItem>> {
        let create_validator =
            |index: &Option<Arc<IndexMetadata>>| index.as_deref().map(ItemValidator::new).unwrap_or_default();
        let validators: Vec<_> = progress.indexes.iter().map(create_validator).collect();
        let has_strict_templates = validators.iter().any(ItemValidator::has_strict_templates);
        let (write, items) = (progress.write.clone(), std::mem::take(&mut progress.unrouted_items));
        let byte_count: usize =
            items.iter().map(|&(item_index, _)| write.items[item_index].source.len()).sum();
        let validate = move || {
            let validate_item = |(item_index, default_timestamp): UnroutedItem| {
                let item = &write.items[item_index];
                (item_index, validators[item.target].validate_item(item, default_timestamp))
            };
            items.into_iter().map(validate_item).collect::<Vec<_>>()
        };
        let validations =
            if byte_count <= MAX_INLINE_VALIDATION_BYTES && !progress.is_large() && !has_strict_templates {
                validate()
            } else {
                let permit =
                    self.environment.run_with_timeout(VALIDATION_TIMEOUT, self.validation_permits.acquire());
                let _permit = permit
                    .await
                    .ok_or_else(|| format_error!(Overloaded, "too many writes wait for validation"))?;
                self.environment.run_on_cpu_pool(CpuPriority::Foreground, validate).await?
            };
        progress.unrouted_items.reserve(validations.len());
        let mut refused_items = Vec::new();
        for (item_index, validation) in validations {
            match validation {
                Ok(timestamp) => progress.unrouted_items.push((item_index, timestamp)),
                Err(error) => {
                    // Without its index's mapping, a document cannot be called invalid.
                    let item = &progress.write.items[item_index];
                    let target_error =
                        progress.target_errors.get(&item.target).filter(|_| !item.source.is_empty());
                    progress.outcomes[item_index] = Some(Err(target_error.cloned().unwrap_or(error)));
                    refused_items.push((item_index, progress.arrival_time));
                }
            }
        }
        Ok(refused_items)
    }

    /// No shard sees a refused item, so the catalog is asked for its target. If an entry was outdated, all items
    /// are validated again. Nothing has been sent yet, which keeps the items of one id in order.
    async fn confirm_refusals(
        &self,
        progress: &mut WriteProgress<'_>,
        refused_items: Vec<UnroutedItem>,
    ) -> Result<()> {
        let list_refused_items = || refused_items.iter().map(|&(item_index, _)| item_index);
        let mut targets = progress.list_targets(list_refused_items());
        targets.retain(|&target| progress.indexes[target].is_some());
        let pending_targets =
            progress.list_targets(progress.list_unrouted_items().chain(list_refused_items()));
        let list_versions = |progress: &WriteProgress| -> Vec<_> {
            progress
                .indexes
                .iter()
                .map(|index| index.as_ref().map(|index| (index.uuid, index.version)))
                .collect()
        };
        let cached_versions = list_versions(progress);
        self.fetch_targets(progress, &targets, &pending_targets, true).await?;
        if list_versions(progress) != cached_versions {
            progress.unrouted_items.extend(refused_items);
            progress.unrouted_items.sort_unstable();
            self.validate_items(progress).await?;
        }
        Ok(())
    }

    /// Shards log a new version before the catalog resolves it, and until then would refuse every repeat.
    async fn wait_for_newer_entries(&self, progress: &mut WriteProgress<'_>) -> Result<()> {
        let refresh_index = |index: Arc<IndexMetadata>| async move {
            match self.catalog.refresh_index(&index, index.version + 1).await {
                Err(error) if error.kind != ErrorKind::StaleCatalog => Err(error),
                _ => Ok(()),
            }
        };
        try_join_all(std::mem::take(&mut progress.stale_indexes).into_values().map(refresh_index)).await?;
        progress.record_progress(self.environment.get_monotonic_time());
        Ok(())
    }

    /// On success every item has an outcome. Only the first round reads the catalog cache.
    async fn route_items(&self, progress: &mut WriteProgress<'_>) -> Result<()> {
        let (mut is_admitted, mut needs_grouping) = (false, false);
        for round in 0..MAX_ROUTING_ROUNDS {
            let returned_item_count = std::mem::take(&mut progress.returned_item_count);
            let targets = progress.list_targets(progress.list_unrouted_items());
            let outdated_targets = match round {
                0 => self.resolve_cached_targets(progress, &targets).await,
                _ if returned_item_count == progress.unrouted_items.len() => Vec::new(),
                _ => targets.clone(),
            };
            self.fetch_targets(progress, &outdated_targets, &targets, round > 0).await?;
            if progress.return_unprocessed_items()? {
                return Ok(());
            }
            let gate_deadline = progress.deadline - MIN_SEND_TIME;
            if round == 0 && !self.has_ample_headroom(progress) {
                Box::pin(self.admit_write(progress, gate_deadline)).await?;
                is_admitted = true;
            }
            let refused_items = self.validate_items(progress).await?;
            if round == 0 && !refused_items.is_empty() {
                Box::pin(self.confirm_refusals(progress, refused_items)).await?;
                if progress.return_unprocessed_items()? {
                    return Ok(());
                }
            }
            let plans = self.environment.run_blocking(progress.is_large(), || -> Result<_> {
                progress.check_order()?;
                let mut plans = self.plan_batches(progress, round > 0);
                if needs_grouping {
                    plans.values_mut().for_each(|plan| plan.group_by_document(&progress.write.items));
                }
                Ok(plans)
            })?;
            if progress.withhold_valid_items() {
                return Ok(());
            }
            is_admitted |= plans.len() > 1 || progress.may_have_written;
            try_join_all(plans.keys().map(|&shard| self.wait_for_gate(shard, gate_deadline))).await?;

            // Consecutive batches for one owner share a system call and its packets.
            let (mut plans, cluster) = (Vec::from_iter(plans), self.membership.get_state());
            plans.sort_by_cached_key(|(shard, _)| cluster.get_shard_owner(*shard).map(|owner| owner.id));
            if !progress.may_have_written && progress.write.items.iter().any(|item| item.id.is_some()) {
                Box::pin(self.look_up_ids(&plans, progress.write, progress.deadline)).await?;
                let now = self.environment.get_monotonic_time();
                if now > gate_deadline {
                    // The look-ups were progress.
                    progress.deadline = now + WRITE_TIMEOUT;
                }
            }
            let results = self.send_plans(progress, &plans, is_admitted).await;
            // The wait for the log has evicted them from the CPU cache, and the response names each.
            progress.indexes.iter().flatten().for_each(|index| index.prefetch());
            for (&(shard, ref plan), result) in plans.iter().zip(results) {
                match result {
                    Ok(outcome) => self.environment.run_blocking(progress.is_large(), || {
                        self.record_outcomes(progress, shard, plan, outcome)
                    }),
                    // A retry of the write would fail here again, and repeat the items of the other shards.
                    Err(error) if progress.may_have_written && !may_succeed_later(&error) => {
                        for planned in &plan.items {
                            progress.outcomes[planned.item_index] = Some(Err(error.clone()));
                        }
                    }
                    Err(error) => return Err(error),
                }
            }
            if progress.unrouted_items.is_empty() {
                return Ok(());
            }
            needs_grouping |= progress.returned_item_count > 0;
            progress.unrouted_items.sort_unstable();
            Box::pin(self.wait_for_newer_entries(progress)).await?;
        }
        Err(format_error!(Unavailable, "an index changed {MAX_ROUTING_ROUNDS} times during the write"))
    }

    /// Sends each plan to its shard. If only some shards refuse theirs, those are repeated, since a retry by the client
    /// would duplicate the lines of the others.
    async fn send_plans(
        &self,
        progress: &mut WriteProgress<'_>,
        plans: &[(ShardId, BatchPlan)],
        is_admitted: bool,
    ) -> Vec<Result<PlanOutcome>> {
        let write = progress.write;
        let send_plan = |plan_index: usize, deadline, is_partly_written| {
            let delivery = Delivery::new(self.environment.get_monotonic_time(), deadline, is_partly_written);
            self.send_batch(plans[plan_index].0, &plans[plan_index].1, write, is_admitted, delivery)
        };
        let mut results =
            join_all((0..plans.len()).map(|plan_index| send_plan(plan_index, progress.deadline, false)))
                .await;
        let now = self.environment.get_monotonic_time();
        if now >= progress.deadline {
            // Either the write fails below, or a batch was applied after its deadline had been extended.
            progress.deadline = now + WRITE_TIMEOUT;
        }
        let (mut refused_plans, mut has_failed) = (Vec::new(), false);
        for (plan_index, result) in results.iter().enumerate() {
            let kind = result.as_ref().err().map(|error| error.kind);
            progress.may_have_written |= matches!(kind, None | Some(ErrorKind::OutcomeUnknown));
            match kind {
                Some(ErrorKind::Overloaded) => refused_plans.push(plan_index),
                _ => has_failed |= kind.is_some_and(ErrorKind::is_transient),
            }
        }
        if progress.may_have_written && !has_failed {
            let repeats =
                refused_plans.iter().map(|&plan_index| send_plan(plan_index, progress.deadline, true));
            for (result, &plan_index) in join_all(repeats).await.into_iter().zip(&refused_plans) {
                results[plan_index] = result;
                progress.deadline = self.environment.get_monotonic_time() + WRITE_TIMEOUT;
            }
        }
        results
    }

    fn has_ample_headroom(&self, progress: &WriteProgress<'_>) -> bool {
        let shards = progress.indexes.iter().flatten().flat_map(|index| index.shards.iter().copied());
        self.headroom.is_ample(shards, self.environment.get_monotonic_time())
            && !has_many_deletes(progress.write)
    }

    /// Asks the shards that the items will go to if they are valid.
    async fn admit_write(&self, progress: &mut WriteProgress<'_>, deadline: MonotonicTime) -> Result<()> {
        let items = progress.unrouted_items.clone();
        let plans = self.environment.run_blocking(progress.is_large(), || self.plan_batches(progress, false));
        progress.unrouted_items = items;
        self.admit_batches(&plans, progress.write, deadline).await
    }

    /// Returns the `targets` that must be fetched. A future for each of hundreds of targets would cost more than their lines.
    async fn resolve_cached_targets(
        &self,
        progress: &mut WriteProgress<'_>,
        targets: &[usize],
    ) -> Vec<usize> {
        let names = targets.iter().map(|&target| &progress.write.targets[target]);
        let names: Vec<_> = names.map(|target| (target.name.as_str(), target.auto_create)).collect();
        let mut outdated_targets = Vec::new();
        for (&target, index) in targets.iter().zip(self.catalog.get_cached_indexes(&names)) {
            outdated_targets.extend(index.is_none().then_some(target));
            progress.indexes[target] = index;
        }
        let WriteProgress { linked_targets, indexes, .. } = &*progress;
        // The name of a deleted index may now be an alias of another linked target. If shard 0 does not answer, the
        // write goes ahead, and `LinkedTargets::check_order` fails it in that case.
        if !linked_targets.is_empty()
            && !outdated_targets.iter().any(|&target| linked_targets.contains(target))
        {
            let check_target = |&target: &usize| async move {
                self.catalog.is_index_known_deleted(indexes[target].as_ref()?).await.then_some(target)
            };
            let checks = targets.iter().filter(|&&target| linked_targets.contains(target)).map(check_target);
            outdated_targets.extend(join_all(checks).await.into_iter().flatten());
        }
        outdated_targets
    }

    /// Resolves `outdated_targets` at shard 0, and those of `pending_targets` that must agree with them. With `may_refuse`,
    /// the router may refuse items by the result, which no shard checks.
    async fn fetch_targets(
        &self,
        progress: &mut WriteProgress<'_>,
        outdated_targets: &[usize],
        pending_targets: &[usize],
        may_refuse: bool,
    ) -> Result<()> {
        if outdated_targets.is_empty() {
            return Ok(());
        }
        let BulkWrite { targets, index_quota, tenant, .. } = &**progress.write;
        let catalog = self.catalog.with_quota(index_quota.clone()).with_tenant(tenant.unwrap_or_default());
        let catalog = catalog.with_confirmed_reads(may_refuse);
        let lookups = progress.select_lookups(outdated_targets, pending_targets);
        let names: Vec<_> = lookups
            .iter()
            .map(|(&target, &auto_create)| (targets[target].name.as_str(), auto_create))
            .collect();
        let results = Box::pin(catalog.resolve_write_targets_until(&names, progress.deadline)).await;
        let indexes = results.into_iter().map(|result| result.map(|target| target.metadata));
        let resolutions: Vec<_> = lookups.into_keys().zip(indexes).collect();
        let mut errors = resolutions.iter().filter_map(|(_, resolution)| resolution.as_ref().err());
        match errors.find(|error| may_succeed_later(error)).cloned() {
            Some(error) if error.kind == ErrorKind::Overloaded => return Err(error),
            // An index may have been created, but no item was written.
            Some(error) => return Err(Error { kind: ErrorKind::Unavailable, ..error }),
            None => progress.replace_indexes(resolutions),
        }
        progress.record_progress(self.environment.get_monotonic_time());
        Ok(())
    }

    /// All of one index's items with generated ids go to one of its shards, drawn per write.
    fn plan_batches(
        &self,
        progress: &mut WriteProgress<'_>,
        is_catalog_refreshed: bool,
    ) -> BTreeMap<ShardId, BatchPlan> {
        let mut plans = BTreeMap::<ShardId, BatchPlan>::new();
        let mut batch_indexes = HashMap::<(ShardId, IndexUuid), u32>::with_capacity_and_hasher(
            progress.indexes.len(),
            Default::default(),
        );
        let (random_number, cluster) = (progress.random_number, self.membership.get_state());
        let local_zone = cluster.get_member(self.membership.get_node_id()).map(|member| &member.zone);
        let draw_shard = |index: &Option<Arc<IndexMetadata>>| {
            choose_shard(&index.as_ref()?.shards, &progress.slow_shards, random_number, &cluster, local_zone)
        };
        let drawn_shards: Vec<_> = progress.indexes.iter().map(draw_shard).collect();
        for (item_index, timestamp) in std::mem::take(&mut progress.unrouted_items) {
            let item = &progress.write.items[item_index];
            let Some(index) = &progress.indexes[item.target] else {
                progress.outcomes[item_index] = progress.target_errors.get(&item.target).cloned().map(Err);
                continue;
            };
            let shard = match &item.id {
                Some(id) => find_shard(index, id),
                None => drawn_shards[item.target],
            };
            match shard {
                Some(shard) => {
                    let plan = plans.entry(shard).or_default();
                    let batch_index = *batch_indexes.entry((shard, index.uuid)).or_insert_with(|| {
                        plan.indexes.push(index.clone());
                        plan.indexes.len() as u32 - 1
                    });
                    plan.items.push(PlannedItem { item_index, batch_index, timestamp });
                }
                None if is_catalog_refreshed => {
                    let error = format_error!(
                        InvalidArgument,
                        "_id names a shard that index [{}] does not use",
                        index.name
                    );
                    progress.outcomes[item_index] = Some(Err(error));
                }
                None => progress.unrouted_items.push((item_index, timestamp)),
            }
        }
        plans
    }

    fn record_outcomes(
        &self,
        progress: &mut WriteProgress<'_>,
        shard: ShardId,
        plan: &BatchPlan,
        batches: PlanOutcome,
    ) {
        batches.iter().for_each(|(batch, _)| progress.session.advance_shard(shard, batch.last_sequence));
        let outcomes =
            batches.iter().flat_map(|(batch, operation_count)| batch.expand_outcomes(*operation_count));
        for (planned, outcome) in plan.items.iter().zip(outcomes) {
            let index = &plan.indexes[planned.batch_index as usize];
            if outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::StaleCatalog) {
                if progress.stale_indexes.insert(index.uuid, index.clone()).is_none() {
                    self.catalog.invalidate_index(index);
                }
                progress.unrouted_items.push((planned.item_index, planned.timestamp));
                continue;
            }
            if outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Overloaded) {
                progress.returned_item_count += 1;
                progress.unrouted_items.push((planned.item_index, planned.timestamp));
                continue;
            }
            progress.linked_targets.record_decision(progress.write, planned.item_index, index.uuid);
            let WriteItem { id, target, .. } = &progress.write.items[planned.item_index];
            progress.outcomes[planned.item_index] = Some(outcome.map(|receipt| {
                let generated_id = GeneratedId {
                    shard,
                    epoch: receipt.epoch,
                    sequence: receipt.sequence,
                    timestamp: planned.timestamp,
                };
                WrittenDocument {
                    index: *target,
                    id: id.clone().map_or(DocumentId::Generated(generated_id), DocumentId::Client),
                    receipt,
                }
            }));
        }
    }
}

/// Such an error is never that of an item. Restoring an object ends a `Corrupt` one.
fn may_succeed_later(error: &Error) -> bool {
    error.kind.is_transient() || error.kind == ErrorKind::Corrupt
}

/// `None` if `id` is a generated id whose shard is not in this, possibly stale, placement.
pub(crate) fn find_shard(index: &IndexMetadata, id: &str) -> Option<ShardId> {
    index.route_id(id).filter(|shard| index.shards.contains(shard))
}
