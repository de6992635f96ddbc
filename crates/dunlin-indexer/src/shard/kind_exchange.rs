//! Makes the shards of an index agree on the kind of each path. See `journal/one-type-per-field.md`.
//!
//! A shard with a provisional path asks every other shard for its value, and keeps the winner as decided. Each answer covers
//! all earlier writes, and comes from durable ones only. So every shard finds the same winner, also after a crash, and nothing
//! is logged. A shard has only the paths of its own rows.

use std::collections::BTreeMap;
use std::time::Duration;

use dunlin_catalog::ListShardsRequest;
use dunlin_core::limits::{ACKNOWLEDGEMENT_LEASE, OWNERSHIP_LEASE};
use dunlin_core::{HashMap, IndexUuid, MonotonicTime, Result, ShardId, format_error};
use dunlin_protocol::ExchangeKindsRequest;
use dunlin_schema::{Evidence, FieldKinds, FirstValue, FirstValues, ValueKind};
use futures::future::join_all;

use super::Shard;
use crate::migration::Seeding;
use crate::state::index::Index;
use crate::state::{IndexQueue, ShardState};

/// Views wait for these, and for the round before.
const NEW_EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
/// It allows for a failover, or for a commit on a slow store.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(500);
/// A round takes no further index once their tables have this size.
const MAX_ROUND_BYTES: usize = 2 << 20;

type Tables = Vec<(IndexUuid, FirstValues)>;

/// What the other shards of one index have of the paths that they were sent.
#[derive(Default)]
struct Answers {
    values: Vec<(ShardId, FirstValues)>,
    is_complete: bool,
}

fn select_values(values: &FirstValues, is_selected: impl Fn(&str, &FirstValue) -> bool) -> FirstValues {
    values.convert_values(|path, value| is_selected(path, &value).then_some(value))
}

/// Whether a buffered row of `index` may be the first with a path of `table`.
fn needs_scan(index: &Index, table: &FieldKinds, includes_decided: bool) -> bool {
    let mut paths = table.list_paths().filter(|(_, kind)| includes_decided || kind.is_provisional);
    let own_kinds = index.first_values.get_kinds();
    paths.any(|(path, _)| own_kinds.find_kind(path).is_none_or(|kind| kind.first == ValueKind::Placeholder))
}

impl Shard {
    pub(crate) async fn answer_exchange(
        &self,
        request: &ExchangeKindsRequest,
    ) -> Result<Vec<Option<FirstValues>>> {
        let arrival_time = self.node.get_time();
        let scanned_indexes = {
            let state = self.lock_served_state()?;
            let is_scanned = |(uuid, table): &&(IndexUuid, FirstValues)| {
                let index =
                    state.get_writable_index(*uuid).filter(|index| index.table.seeding == Seeding::Complete);
                index.is_some_and(|index| needs_scan(index, table.get_kinds(), request.must_commit))
            };
            request.tables.iter().filter(is_scanned).map(|(uuid, _)| *uuid).collect()
        };
        self.scan_buffers(scanned_indexes).await?;
        // As for a view of all acknowledged writes.
        self.confirm_lease_at(arrival_time + (OWNERSHIP_LEASE - ACKNOWLEDGEMENT_LEASE)).await?;
        let mut answers = Vec::new();
        for (uuid, table) in &request.tables {
            let values = self.adopt_decisions(*uuid, table.get_kinds())?;
            answers.push(
                values.map(|values| {
                    select_values(&values, |path, _| table.get_kinds().find_kind(path).is_some())
                }),
            );
            tokio::task::yield_now().await;
        }
        if request.must_commit {
            self.commit_tables(&Vec::from_iter(request.tables.iter().map(|(uuid, _)| *uuid))).await?;
        }
        Ok(answers)
    }

    /// Returns the resulting table, or `None` if a successor might have another.
    fn adopt_decisions(&self, uuid: IndexUuid, decisions: &FieldKinds) -> Result<Option<FirstValues>> {
        let mut state = self.lock_served_state()?;
        let Some(index) = state.get_writable_index(uuid) else { return Ok(Some(FirstValues::default())) };
        if index.table.seeding != Seeding::Complete || index.table.awaits_commit {
            return Ok(None);
        }
        let values = index.first_values.adopt_decisions(decisions);
        if values != index.first_values {
            state.publish_first_values(uuid, &values, self.node.clock.get_arrival_time());
            self.progress_signal.notify_waiters();
        }
        Ok(Some(values))
    }

    /// The other shards of each of `tables`. It lacks those for which the catalog is needed and does not answer.
    async fn list_peers(&self, tables: &Tables, deadline: MonotonicTime) -> HashMap<IndexUuid, Vec<ShardId>> {
        let (mut shards_by_index, mut unknown_indexes) = (HashMap::default(), Vec::new());
        for &(uuid, _) in tables {
            let shards = self.state.lock().indexes.get(&uuid).map(|index| index.settings.shards.to_vec());
            match shards.filter(|shards| !shards.is_empty()) {
                Some(shards) => drop(shards_by_index.insert(uuid, shards)),
                None => unknown_indexes.push(uuid),
            }
        }
        let request = ListShardsRequest(unknown_indexes);
        if !request.0.is_empty()
            && let Ok(placements) =
                self.node.membership.call_shard_owner(ShardId::CATALOG, &request, deadline).await
        {
            let mut state = self.state.lock();
            for (uuid, placement) in request.0.into_iter().zip(placements) {
                let (version, shards) = placement.unwrap_or_default();
                // Every shard logs a version before any node can write with it, so the list holds until the next.
                if let Some(index) =
                    state.indexes.get_mut(&uuid).filter(|index| index.settings.version <= version)
                {
                    index.settings.shards = shards.as_slice().into();
                }
                shards_by_index.insert(uuid, shards);
            }
        }
        shards_by_index.values_mut().for_each(|shards| shards.retain(|&shard| shard != self.id));
        shards_by_index
    }

    /// Sends each of `tables` to its `peers`, with one request per shard. The result is parallel to `tables`.
    async fn send_tables(
        &self,
        tables: &Tables,
        peers: &HashMap<IndexUuid, Vec<ShardId>>,
        must_commit: bool,
        deadline: MonotonicTime,
    ) -> Vec<Answers> {
        let mut positions_by_shard = BTreeMap::<ShardId, Vec<usize>>::new();
        for (position, (uuid, _)) in tables.iter().enumerate() {
            for &shard in peers.get(uuid).into_iter().flatten() {
                positions_by_shard.entry(shard).or_default().push(position);
            }
        }
        let call_shard = |(shard, positions): (ShardId, Vec<usize>)| async move {
            let tables = positions.iter().map(|&position| tables[position].clone()).collect();
            let request = ExchangeKindsRequest { shard, tables, must_commit };
            let response = self.node.membership.call_shard_owner(shard, &request, deadline).await;
            (shard, positions, response.unwrap_or_default())
        };
        let mut answers = Vec::from_iter(tables.iter().map(|_| Answers::default()));
        for (shard, positions, response) in join_all(positions_by_shard.into_iter().map(call_shard)).await {
            for (position, values) in positions.into_iter().zip(response) {
                answers[position].values.extend(values.map(|values| (shard, values)));
            }
        }
        for ((uuid, _), answers) in tables.iter().zip(&mut answers) {
            answers.is_complete = peers.get(uuid).is_some_and(|shards| shards.len() == answers.values.len());
        }
        answers
    }

    /// Returns once every other shard of the index has committed the kinds of `decisions` for its own rows.
    pub(super) async fn replicate_decisions(&self, uuid: IndexUuid, decisions: FirstValues) -> Result<()> {
        let (tables, deadline) = (vec![(uuid, decisions)], self.node.get_time() + RETRY_TIMEOUT);
        let peers = self.list_peers(&tables, deadline).await;
        match self
            .send_tables(&tables, &peers, true, deadline)
            .await
            .iter()
            .all(|answers| answers.is_complete)
        {
            true => Ok(()),
            false => Err(format_error!(
                Unavailable,
                "another shard of the index did not answer within {RETRY_TIMEOUT:?}"
            )),
        }
    }

    /// Decides the provisional paths of `uuids`, or leaves an index to the retries.
    async fn run_round(&self, uuids: Vec<IndexUuid>, timeout: Duration) -> Result<()> {
        let deadline = self.node.get_time() + timeout;
        let get_values = |uuid: &IndexUuid| {
            let state = self.state.lock();
            let index = state.get_writable_index(*uuid).filter(|index| !index.table.awaits_commit)?;
            Some(index.first_values.clone())
        };
        // A new index does not wait for its first build, so that the loss of a shard leaves its fields decided.
        let is_new =
            |uuid: &IndexUuid| get_values(uuid).is_some_and(|values| values.get_kinds().count_paths() == 0);
        let scan = self.scan_buffers(uuids.iter().copied().filter(is_new).collect());
        self.node.environment.run_until(deadline, scan).await.transpose()?;
        let mut tables = Tables::new();
        for uuid in uuids {
            match get_values(&uuid).filter(|values| values.get_kinds().has_provisional_paths()) {
                Some(values) => {
                    tables.push((uuid, select_values(&values, |_, value| value.kind.is_provisional)))
                }
                None => self.record_outcome(uuid, true),
            }
        }
        let peers = self.list_peers(&tables, deadline).await;
        let answers = self.send_tables(&tables, &peers, false, deadline).await;
        let (mut decided_tables, mut outdated_peers) = (Tables::new(), HashMap::default());
        for ((uuid, table), Answers { values, is_complete }) in tables.into_iter().zip(answers) {
            let shards = values.iter().map(|(shard, values)| (*shard, values)).chain([(self.id, &table)]);
            let winners = FirstValues::merge_shards(shards);
            // A placeholder that one shard has decided says nothing about a shard that did not answer.
            let decisions = (winners.list_paths())
                .filter(|(_, kind)| {
                    is_complete || !kind.is_provisional && kind.first != ValueKind::Placeholder
                })
                .map(|(path, kind)| (path, FirstValue { kind, evidence: Evidence::Decided }));
            let decisions = FirstValues::from_sorted(decisions, Default::default());
            self.adopt_decisions(uuid, decisions.get_kinds())?;
            self.record_outcome(
                uuid,
                is_complete || decisions.get_kinds().count_paths() == winners.count_paths(),
            );
            let is_outdated = |(_, values): &&(ShardId, FirstValues)| {
                values.adopt_decisions(decisions.get_kinds()) != *values
            };
            outdated_peers.insert(uuid, values.iter().filter(is_outdated).map(|(shard, _)| *shard).collect());
            decided_tables.push((uuid, decisions));
            tokio::task::yield_now().await;
        }
        // A shard that misses this finds the same winners in a round of its own.
        self.send_tables(&decided_tables, &outdated_peers, false, self.node.get_time() + timeout).await;
        Ok(())
    }

    fn record_outcome(&self, uuid: IndexUuid, has_succeeded: bool) {
        let state = &mut *self.state.lock();
        let Some(index) = state.indexes.get_mut(&uuid) else { return };
        index.table.has_failed_exchange = !has_succeeded;
        if !has_succeeded {
            state.table_work.failed_exchanges.add_index(uuid);
            state.table_work.signal.notify_waiters();
            state.end_exchange_wait(uuid);
            self.progress_signal.notify_waiters();
        } else if index.first_values.get_kinds().has_provisional_paths() && !index.table.awaits_commit {
            state.table_work.request_exchange(index);
        }
    }

    async fn run_rounds(
        &self,
        get_queue: fn(&mut ShardState) -> &mut IndexQueue,
        timeout: Duration,
        delay: Duration,
    ) {
        loop {
            let mut uuids = vec![self.take_queued_index(get_queue).await];
            {
                let (mut state, mut byte_count) = (self.state.lock(), 0);
                while byte_count < MAX_ROUND_BYTES
                    && let Some(uuid) = get_queue(&mut state).take_next()
                {
                    byte_count += state
                        .indexes
                        .get(&uuid)
                        .map_or(0, |index| index.first_values.get_kinds().estimate_memory_bytes());
                    uuids.push(uuid);
                }
            }
            if self.run_round(uuids.clone(), timeout).await.is_err() {
                uuids.into_iter().for_each(|uuid| self.record_outcome(uuid, false));
            }
            self.node.environment.sleep(delay).await;
        }
    }

    /// The retries have their own rounds, so that an unavailable shard delays the views of no other index for long.
    pub(super) async fn run_exchanges(&self) {
        if self.wait_until_served().await.is_err() {
            return;
        }
        futures::join!(
            self.run_rounds(
                |state| &mut state.table_work.new_exchanges,
                NEW_EXCHANGE_TIMEOUT,
                Duration::ZERO
            ),
            self.run_rounds(|state| &mut state.table_work.failed_exchanges, RETRY_TIMEOUT, RETRY_DELAY)
        );
    }
}
