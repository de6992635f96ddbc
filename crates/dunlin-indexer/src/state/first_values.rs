//! Changes of an index's first values, and the work that they leave: samples, exchanges, commits and reviews.
//!
//! Invariants: every change passes `ShardState::set_first_values`. An index with a provisional path is in a queue of
//! exchanges, or in a running one, or still gives no view. The commit that removes rows from an index's segments also holds its
//! review, so a change of owner loses none.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{IndexUuid, SegmentId, SequenceNumber, Timestamp};
use dunlin_schema::{FirstValues, Mapping, PathRule, RuleEffect};
use tokio::sync::Notify;

use super::index::Index;
use super::views::ListChange;
use super::{IndexQueue, ShardState};
use crate::format::entry::{Key, StoredFirstValues};
use crate::migration::Seeding;
use crate::table_budget::{TableBudget, TableCharge};

/// Every shard's views include the writes that arrived this long ago, so their merge has the right kind without an exchange.
const VISIBILITY_DELAY: Timestamp = 2_000_000_000;

/// What an index knows about its first values.
#[derive(Default)]
pub(crate) struct TableStatus {
    pub seeding: Seeding,
    /// The damaged or missing segments that the table does not cover.
    pub unread_segments: Vec<SegmentId>,
    /// Whose share the table uses.
    tenant: u64,
    charge: Option<Box<TableCharge>>,
    /// The first commit that has the present table.
    pub commit_number: u64,
    /// The first commit that has the last sample or removal, neither of which a replay repeats.
    unlogged_commit_number: u64,
    /// A successor might give a path another kind, so no view is served.
    pub awaits_commit: bool,
    /// Another shard may have an earlier value that its views lack, so no view is served.
    pub awaits_exchange: bool,
    /// The index is left to the retries, for which no view waits.
    pub has_failed_exchange: bool,
    /// The table also covers the buffered rows up to this one.
    pub scanned_sequence: SequenceNumber,
    /// A scan has added a path that may be only in buffered rows up to this one.
    pub unbuilt_path_sequence: SequenceNumber,
    /// Counts the requests for a review.
    pub removal_count: u32,
    /// At or after the last of them. `None` until reviews are next scheduled.
    pub removal_time: Option<Timestamp>,
}

impl TableStatus {
    pub(crate) fn blocks_views(&self) -> bool {
        self.seeding != Seeding::Complete || self.awaits_commit || self.awaits_exchange
    }
}

/// The shard's pending work on first values.
pub(crate) struct TableWork {
    budget: Arc<TableBudget>,
    started_commit_count: u64,
    pub confirmed_commit_count: u64,
    /// A request waits for the commit with this number.
    pub awaited_commit_number: u64,
    /// The indexes that have `awaits_commit`.
    uncommitted_indexes: Vec<IndexUuid>,
    pub background_samples: IndexQueue,
    /// Those that a view waits for.
    pub requested_samples: IndexQueue,
    /// Those with `unread_segments`.
    pub damaged_samples: IndexQueue,
    pub new_exchanges: IndexQueue,
    pub failed_exchanges: IndexQueue,
    /// Wakes all waiters when one of the queues gains an index.
    pub signal: Arc<Notify>,
    /// See [`crate::format::entry::Value::PathReview`].
    pub(super) path_reviews: BTreeMap<IndexUuid, Option<Timestamp>>,
}

impl TableWork {
    pub(super) fn new(budget: Arc<TableBudget>) -> Self {
        Self {
            budget,
            started_commit_count: 0,
            confirmed_commit_count: 0,
            awaited_commit_number: 0,
            uncommitted_indexes: Vec::new(),
            background_samples: IndexQueue::default(),
            requested_samples: IndexQueue::default(),
            damaged_samples: IndexQueue::default(),
            new_exchanges: IndexQueue::default(),
            failed_exchanges: IndexQueue::default(),
            signal: Arc::default(),
            path_reviews: BTreeMap::new(),
        }
    }

    pub(crate) fn start_commit(&mut self) {
        self.started_commit_count += 1;
    }

    pub(crate) fn is_commit_awaited(&self) -> bool {
        self.awaited_commit_number > self.started_commit_count
    }

    pub(crate) fn compute_limit(&self, index: &Index) -> usize {
        self.budget.compute_limit(index.get_table_tenant(), index.first_values.get_kinds())
    }

    pub(crate) fn allows_removal(&self, index: &Index) -> bool {
        index
            .table
            .charge
            .as_ref()
            .is_none_or(|charge| self.budget.allows_removal(index.get_table_tenant(), charge))
    }

    pub(crate) fn request_exchange(&mut self, index: &Index) {
        if !index.table.has_failed_exchange && index.table.seeding == Seeding::Complete {
            self.new_exchanges.add_index(index.uuid);
            self.signal.notify_waiters();
        }
    }

    pub(super) fn load_table(&self, index: &mut Index, stored: &StoredFirstValues) {
        let tenant = stored.tenant.unwrap_or_default();
        index.first_values = stored.values.clone();
        index.table = TableStatus {
            // The objects may have been restored while no node ran.
            seeding: if stored.unread_segments.is_empty() { stored.seeding } else { Seeding::Partial },
            unread_segments: stored.unread_segments.clone(),
            tenant,
            charge: self.budget.charge_table(tenant, stored.values.get_kinds()),
            ..TableStatus::default()
        };
    }

    /// Queues what the previous owner left of `index`.
    pub(super) fn resume_work(&mut self, index: &mut Index) {
        if index.table.seeding != Seeding::Complete {
            self.background_samples.add_index(index.uuid);
        } else if index.first_values.get_kinds().has_provisional_paths() {
            index.table.has_failed_exchange = true;
            self.failed_exchanges.add_index(index.uuid);
        }
    }
}

/// Compares all that [`Mapping::find_detection_format`] reads.
pub(crate) fn has_same_date_rules(left: &Mapping, right: &Mapping) -> bool {
    let is_date_rule =
        |rule: &&PathRule| matches!(rule.effect, RuleEffect::Dates(_) | RuleEffect::DateDetection(_));
    left.rules.iter().filter(is_date_rule).eq(right.rules.iter().filter(is_date_rule))
}

impl Index {
    /// Call it before `mapping` replaces the present one. See [`super::index::Buffer::earlier_mappings`].
    pub(super) fn retain_date_rules(&mut self, mapping: &Mapping) {
        let (buffer, scanned_sequence) = (&mut self.buffer, self.table.scanned_sequence);
        buffer.earlier_mappings.retain(|(sequence, _)| *sequence > scanned_sequence);
        let covered_sequence =
            buffer.earlier_mappings.last().map_or(scanned_sequence, |(sequence, _)| *sequence);
        if let Some(record) = buffer.records.back().filter(|record| record.last_sequence > covered_sequence)
            && !has_same_date_rules(&self.settings.mapping, mapping)
        {
            buffer.earlier_mappings.push((record.last_sequence, self.settings.mapping.clone()));
        }
    }

    /// A replayed write names no tenant.
    fn get_table_tenant(&self) -> u64 {
        if self.tenant == 0 { self.table.tenant } else { self.tenant }
    }

    pub(super) fn create_stored_values(&self) -> StoredFirstValues {
        StoredFirstValues {
            values: self.first_values.clone(),
            seeding: self.table.seeding,
            unread_segments: self.table.unread_segments.clone(),
            tenant: Some(self.table.tenant),
        }
    }
}

impl ShardState {
    /// Replaces the table by as much of `values` as its limit allows. `now` is an arrival time. If that is a change, the caller
    /// must publish the result.
    pub(crate) fn set_first_values(
        &mut self,
        uuid: IndexUuid,
        values: &FirstValues,
        now: Timestamp,
    ) -> Option<ListChange> {
        let (index, work) = (self.indexes.get_mut(&uuid)?, &mut self.table_work);
        let values = values.limit_bytes(index.first_values.get_kinds(), work.compute_limit(index));
        if values == index.first_values {
            return None;
        }
        let (previous, tenant) =
            (std::mem::replace(&mut index.first_values, values), index.get_table_tenant());
        let (values, status) = (&index.first_values, &mut index.table);
        (status.tenant, status.charge) = (tenant, work.budget.charge_table(tenant, values.get_kinds()));
        status.commit_number = work.started_commit_count + 1;
        if status.unlogged_commit_number > work.confirmed_commit_count
            && !std::mem::replace(&mut status.awaits_commit, true)
        {
            work.uncommitted_indexes.push(uuid);
        }
        let recent_time = previous.find_last_arrival_time().max(Some(now.saturating_sub(VISIBILITY_DELAY)));
        status.awaits_exchange |=
            values.find_last_arrival_time() > recent_time && !status.has_failed_exchange;
        status.awaits_exchange &= values.get_kinds().has_provisional_paths();
        if values.get_kinds().has_provisional_paths() {
            work.request_exchange(index);
        }
        self.changed_keys.insert(Key::FirstValues(uuid));
        Some(index.create_first_values_change())
    }

    pub(crate) fn publish_first_values(&mut self, uuid: IndexUuid, values: &FirstValues, now: Timestamp) {
        if let Some(change) = self.set_first_values(uuid, values, now) {
            self.views.lock().apply_change(change);
        }
    }

    /// Call it after a change that a replay would not repeat. Until that is committed, the next change of the table blocks
    /// views, and with `blocks_views` this one does.
    pub(crate) fn record_unlogged_change(&mut self, uuid: IndexUuid, blocks_views: bool) {
        let (Some(index), work) = (self.indexes.get_mut(&uuid), &mut self.table_work) else { return };
        let (status, number) = (&mut index.table, work.started_commit_count + 1);
        (status.commit_number, status.unlogged_commit_number) = (number, number);
        status.scanned_sequence = SequenceNumber::default();
        if blocks_views && !std::mem::replace(&mut status.awaits_commit, true) {
            work.uncommitted_indexes.push(uuid);
        }
        self.changed_keys.insert(Key::FirstValues(uuid));
        self.views.lock().apply_change(index.create_list_change());
    }

    /// For the indexes that the log of a release without first values has created.
    pub(crate) fn request_all_samples(&mut self) {
        for index in self.indexes.values_mut() {
            index.table.seeding = Seeding::Pending;
            self.table_work.background_samples.add_index(index.uuid);
            self.views.lock().apply_change(index.create_list_change());
        }
    }

    /// Lets the views of the index have its provisional paths.
    pub(crate) fn end_exchange_wait(&mut self, uuid: IndexUuid) {
        if let Some(index) = self.indexes.get_mut(&uuid).filter(|index| index.table.awaits_exchange) {
            index.table.awaits_exchange = false;
            self.views.lock().apply_change(index.create_list_change());
        }
    }

    /// Call it when a commit is confirmed.
    pub(crate) fn publish_committed_tables(&mut self) {
        let work = &mut self.table_work;
        work.confirmed_commit_count = work.started_commit_count;
        for uuid in std::mem::take(&mut work.uncommitted_indexes) {
            let Some(index) = self.indexes.get_mut(&uuid) else { continue };
            if index.table.unlogged_commit_number > work.confirmed_commit_count {
                work.uncommitted_indexes.push(uuid);
                continue;
            }
            index.table.awaits_commit = false;
            if index.first_values.get_kinds().has_provisional_paths() {
                work.request_exchange(index);
            }
            self.views.lock().apply_change(index.create_list_change());
        }
    }

    /// Call it when rows have left the segments of the index, or were deleted before they reached one.
    pub(crate) fn request_path_review(&mut self, uuid: IndexUuid) {
        let Some(index) = self.indexes.get_mut(&uuid) else { return };
        (index.table.removal_count, index.table.removal_time) =
            (index.table.removal_count.wrapping_add(1), None);
        if !self.table_work.path_reviews.contains_key(&uuid) {
            self.schedule_path_review(uuid, None);
        }
    }

    /// `None` stands for a whole delay from now.
    pub(crate) fn schedule_path_review(&mut self, uuid: IndexUuid, time: Option<Timestamp>) {
        if !self.deleted_indexes.contains(&uuid) {
            self.table_work.path_reviews.insert(uuid, time);
            self.changed_keys.insert(Key::PathReview(uuid));
        }
    }

    pub(crate) fn end_path_review(&mut self, uuid: IndexUuid) {
        self.changed_keys.extend(self.table_work.path_reviews.remove(&uuid).map(|_| Key::PathReview(uuid)));
    }

    /// Also schedules each new request for `delay` from `now`.
    pub(crate) fn list_due_path_reviews(&mut self, now: Timestamp, delay: Duration) -> Vec<IndexUuid> {
        let mut due_indexes = Vec::new();
        for (&uuid, time) in &mut self.table_work.path_reviews {
            let Some(index) = self.indexes.get_mut(&uuid) else { continue };
            index.table.removal_time.get_or_insert(now);
            self.changed_keys.extend(time.is_none().then_some(Key::PathReview(uuid)));
            if *time.get_or_insert(add_delay(now, delay)) <= now && index.table.seeding == Seeding::Complete {
                due_indexes.push(uuid);
            }
        }
        due_indexes
    }

    pub(crate) fn has_changed_first_values(&self) -> bool {
        let keys = Key::FirstValues(IndexUuid::default())..=Key::PathReview(IndexUuid(u64::MAX));
        self.changed_keys.range(keys).next().is_some()
    }
}

pub(crate) fn add_delay(time: Timestamp, delay: Duration) -> Timestamp {
    time.saturating_add(i64::try_from(delay.as_nanos()).unwrap_or(i64::MAX))
}
