//! Adds the values of buffered rows to an index's first values, and makes views wait until those can be served.
//! See `journal/one-type-per-field.md`.
//!
//! Invariant: recording begins with the oldest buffered row that the table does not cover, so refreshes and scans find the
//! same first values, and may overlap.

use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{CpuPriority, IndexUuid, Result, SequenceNumber, Timestamp};
use dunlin_protocol::IndexChange;
use dunlin_schema::{FirstValues, Mapping};
use dunlin_segment::record_first_values;
use futures::{StreamExt, TryStreamExt, stream};

use super::Shard;
use crate::migration::Seeding;
use crate::state::first_values::{TableStatus, has_same_date_rules};
use crate::state::index::{BufferedWrites, Index};
use crate::state::views::ListChange;
use crate::state::{IndexQueue, ShardState};

/// How long a view waits for the other shards of its index. Their own views then include the earlier values.
const EXCHANGE_WAIT_TIMEOUT: Duration = Duration::from_secs(1);

/// What a refresh or a scan needs of its index to add first values.
pub(super) struct ValueRecorder {
    pub tenant: u64,
    known: FirstValues,
    mapping: Arc<Mapping>,
    /// See [`crate::state::index::Buffer::earlier_mappings`].
    earlier_mappings: Vec<(SequenceNumber, Arc<Mapping>)>,
    has_one_shard: bool,
    max_bytes: usize,
}

pub(super) struct RecordedValues {
    known: FirstValues,
    values: FirstValues,
    /// Whether a path may be only in rows that no segment will have.
    has_superseded_rows: bool,
}

impl ValueRecorder {
    pub(super) fn new(state: &ShardState, index: &Index) -> Self {
        Self {
            tenant: index.tenant,
            known: index.first_values.clone(),
            mapping: index.settings.mapping.clone(),
            earlier_mappings: index.buffer.earlier_mappings.clone(),
            has_one_shard: index.settings.shards.len() == 1 && index.table.seeding == Seeding::Complete,
            max_bytes: state.table_work.compute_limit(index),
        }
    }

    /// Adds the values of those rows of `records` that have one of `sequences`. `None` if that changes nothing.
    pub(super) fn record_rows(
        self,
        records: &[BufferedWrites],
        mut sequences: Vec<SequenceNumber>,
    ) -> Result<Option<RecordedValues>> {
        sequences.sort_unstable();
        sequences.dedup();
        let find_row = |sequence| {
            let record = records.get(records.partition_point(|record| record.last_sequence < sequence))?;
            let row = record.find_row(sequence)?;
            Some((record.get_bytes(&row.source), record.get_arrival_time(row)))
        };
        let (mut values, mut sequences) = (self.known.clone(), &sequences[..]);
        for (last_sequence, mapping) in
            self.earlier_mappings.into_iter().chain([(SequenceNumber(u64::MAX), self.mapping)])
        {
            let earlier_sequences;
            (earlier_sequences, sequences) =
                sequences.split_at(sequences.partition_point(|&sequence| sequence <= last_sequence));
            values = record_first_values(
                &values,
                &mapping,
                earlier_sequences.iter().copied().filter_map(find_row),
            )?;
        }
        let values = values.limit_bytes(self.known.get_kinds(), self.max_bytes);
        let has_deletes = |record: &BufferedWrites| !record.get_writes().superseded_rows.is_empty();
        Ok((values != self.known).then(|| RecordedValues {
            values: if self.has_one_shard { values.decide_values() } else { values },
            known: self.known,
            has_superseded_rows: records.iter().any(has_deletes),
        }))
    }
}

impl RecordedValues {
    /// See [`ShardState::set_first_values`].
    pub(super) fn apply_to(
        &self,
        state: &mut ShardState,
        uuid: IndexUuid,
        now: Timestamp,
    ) -> Option<ListChange> {
        let values = state.indexes.get(&uuid)?.first_values.record_changes(&self.known, &self.values);
        if self.has_superseded_rows {
            state.request_path_review(uuid);
        }
        state.set_first_values(uuid, &values, now)
    }
}

impl Shard {
    /// Makes the tables of `uuids` cover every write that has been applied. It builds no segment.
    pub(super) async fn scan_buffers(&self, uuids: Vec<IndexUuid>) -> Result<()> {
        if uuids.is_empty() {
            return Ok(());
        }
        let (sequence, position) = {
            let state = self.state.lock();
            (state.applied_sequence, state.get_last_position())
        };
        self.wait_until_durable(position).await?;
        let scans = stream::iter(uuids).map(|uuid| self.scan_buffer(uuid, sequence));
        scans.buffer_unordered(self.node.environment.get_core_count()).try_collect().await
    }

    async fn scan_buffer(&self, uuid: IndexUuid, sequence: SequenceNumber) -> Result<()> {
        let (recorder, mut records, scanned_sequence) = {
            let state = self.lock_served_state()?;
            let Some(index) = state.get_writable_index(uuid) else { return Ok(()) };
            let records = index.buffer.list_records_through(sequence);
            (ValueRecorder::new(&state, index), records, index.table.scanned_sequence)
        };
        records.retain(|record| record.last_sequence > scanned_sequence);
        if records.is_empty() {
            return Ok(());
        }
        let tenant = recorder.tenant;
        let record_all = move || {
            let rows = records.iter().flat_map(|record| &record.get_writes().rows);
            recorder.record_rows(&records, rows.map(|row| row.sequence).collect())
        };
        let recorded =
            self.node.environment.run_tenant_job(CpuPriority::Foreground, tenant, record_all).await??;
        let mut state = self.lock_served_state()?;
        let now = self.node.clock.get_arrival_time();
        if let Some(change) = recorded.and_then(|recorded| recorded.apply_to(&mut state, uuid, now)) {
            self.views.lock().apply_change(change);
            state.indexes.entry(uuid).and_modify(|index| {
                index.table.unbuilt_path_sequence = sequence.max(index.table.unbuilt_path_sequence)
            });
        }
        // Otherwise a review has changed the table since, and needs these rows again.
        if let Some(index) =
            state.indexes.get_mut(&uuid).filter(|index| index.table.scanned_sequence == scanned_sequence)
        {
            index.table.scanned_sequence = sequence;
        }
        Ok(())
    }

    /// Waits until the queue that `get_queue` selects has an index, and takes it.
    pub(crate) async fn take_queued_index(
        &self,
        get_queue: fn(&mut ShardState) -> &mut IndexQueue,
    ) -> IndexUuid {
        let signal = self.state.lock().table_work.signal.clone();
        loop {
            let notified = signal.notified();
            if let Some(uuid) = get_queue(&mut self.state.lock()).take_next() {
                return uuid;
            }
            notified.await;
        }
    }

    fn has_table_status(&self, uuids: &[IndexUuid], is_match: fn(&TableStatus) -> bool) -> bool {
        let state = self.state.lock();
        uuids.iter().filter_map(|uuid| state.indexes.get(uuid)).any(|index| is_match(&index.table))
    }

    /// Returns once a head has the present tables of `uuids`.
    pub(super) async fn commit_tables(&self, uuids: &[IndexUuid]) -> Result<()> {
        let number = {
            let mut state = self.state.lock();
            let indexes = uuids.iter().filter_map(|uuid| state.indexes.get(uuid));
            let number = indexes.map(|index| index.table.commit_number).max().unwrap_or_default();
            state.table_work.awaited_commit_number = number.max(state.table_work.awaited_commit_number);
            number
        };
        self.request_commit();
        self.wait_until(|| self.state.lock().table_work.confirmed_commit_count >= number).await
    }

    /// Call it before `changes` are logged. If they alter which strings are dates, it records the kinds of the earlier rows,
    /// so that a head with the new mapping has them, even if it does not have those rows.
    pub(crate) async fn record_detected_dates(&self, changes: &[IndexChange]) -> Result<()> {
        let uuids = {
            let state = self.state.lock();
            let select_index = |change: &IndexChange| {
                let IndexChange::Update(metadata) = change else { return None };
                let settings = &state.get_writable_index(metadata.uuid)?.settings;
                let is_affected = settings.version < metadata.version
                    && !has_same_date_rules(&settings.mapping, &metadata.mapping);
                is_affected.then_some(metadata.uuid)
            };
            Vec::from_iter(changes.iter().filter_map(select_index))
        };
        self.scan_buffers(uuids).await
    }

    /// Waits for what `TableStatus::blocks_views` of `uuids` stands for. A refresh may make it true again.
    pub(crate) async fn seed_for_view(self: &Arc<Self>, uuids: &[IndexUuid]) -> Result<()> {
        if !self.has_table_status(uuids, TableStatus::blocks_views) {
            return Ok(());
        }
        {
            let work = &mut self.state.lock().table_work;
            let queued_indexes = uuids.iter().filter_map(|uuid| work.background_samples.indexes.take(uuid));
            work.requested_samples.indexes.extend(queued_indexes);
            work.signal.notify_waiters();
        }
        self.wait_until(|| !self.has_table_status(uuids, |status| status.seeding != Seeding::Complete))
            .await?;
        if self.has_table_status(uuids, |status| status.awaits_commit) {
            self.commit_tables(uuids).await?;
        }
        let exchange = self.wait_until(|| !self.has_table_status(uuids, |status| status.awaits_exchange));
        self.node.environment.run_with_timeout(EXCHANGE_WAIT_TIMEOUT, exchange).await.unwrap_or_else(|| {
            let mut state = self.state.lock();
            uuids.iter().for_each(|&uuid| state.end_exchange_wait(uuid));
            self.progress_signal.notify_waiters();
            Ok(())
        })
    }
}
