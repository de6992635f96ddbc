//! Changes of an index's first values outside a refresh, and the schedule of their reviews.
//!
//! Invariant: the commit that removes rows from an index's segments also holds its review, so a change of owner loses none.

use std::time::Duration;

use dunlin_core::{IndexUuid, Timestamp};
use dunlin_schema::FirstValues;

use super::ShardState;
use crate::format::entry::Key;
use crate::migration::Seeding;

/// The indexes that have `has_uncommitted_seed`.
#[derive(Default)]
pub(crate) struct UncommittedSeeds {
    uuids: Vec<IndexUuid>,
    /// The first this many are in the running commit.
    committing_count: usize,
    /// Whether a view waits for the next commit.
    pub is_awaited: bool,
}

impl UncommittedSeeds {
    pub(crate) fn start_commit(&mut self) {
        (self.committing_count, self.is_awaited) = (self.uuids.len(), false);
    }
}

impl ShardState {
    /// Call it when a commit is confirmed.
    pub(crate) fn publish_committed_seeds(&mut self) {
        let seeds = &mut self.uncommitted_seeds;
        for uuid in seeds.uuids.drain(..std::mem::take(&mut seeds.committing_count)) {
            let Some(index) = self.indexes.get_mut(&uuid) else { continue };
            index.has_uncommitted_seed = false;
            self.views.lock().apply_change(index.create_list_change());
        }
    }

    /// The caller holds the index's `publish_lock`.
    pub(crate) fn publish_first_values(&mut self, uuid: IndexUuid, values: FirstValues, seeding: Seeding) {
        let Some(index) = self.indexes.get_mut(&uuid) else { return };
        if index.seeding == Seeding::Pending {
            index.has_uncommitted_seed = true;
            self.uncommitted_seeds.uuids.push(uuid);
        }
        (index.first_values, index.seeding) = (values, seeding);
        self.changed_keys.insert(Key::FirstValues(uuid));
        self.views.lock().apply_change(index.create_first_values_change());
    }

    /// Call it when rows have left the segments of the index, or were deleted before they reached one.
    pub(crate) fn request_path_review(&mut self, uuid: IndexUuid) {
        let Some(index) = self.indexes.get_mut(&uuid) else { return };
        index.removal_count = index.removal_count.wrapping_add(1);
        if !self.path_reviews.contains_key(&uuid) {
            self.restart_path_review(uuid);
        }
    }

    pub(crate) fn restart_path_review(&mut self, uuid: IndexUuid) {
        if !self.deleted_indexes.contains(&uuid) {
            self.path_reviews.insert(uuid, None);
            self.changed_keys.insert(Key::PathReview(uuid));
        }
    }

    pub(crate) fn end_path_review(&mut self, uuid: IndexUuid) {
        self.changed_keys.extend(self.path_reviews.remove(&uuid).map(|_| Key::PathReview(uuid)));
    }

    /// Also schedules each new request for `delay` from `now`.
    pub(crate) fn list_due_path_reviews(&mut self, now: Timestamp, delay: Duration) -> Vec<IndexUuid> {
        let delay = i64::try_from(delay.as_nanos()).unwrap_or(i64::MAX);
        for (&uuid, time) in self.path_reviews.iter_mut().filter(|(_, time)| time.is_none()) {
            *time = Some(now.saturating_add(delay));
            self.changed_keys.insert(Key::PathReview(uuid));
        }
        self.path_reviews.iter().filter(|(_, time)| **time <= Some(now)).map(|(&uuid, _)| uuid).collect()
    }

    pub(crate) fn has_changed_first_values(&self) -> bool {
        let keys = Key::FirstValues(IndexUuid::default())..=Key::PathReview(IndexUuid(u64::MAX));
        self.changed_keys.range(keys).next().is_some()
    }
}
