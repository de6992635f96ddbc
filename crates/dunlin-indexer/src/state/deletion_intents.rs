//! The indexes whose deletion the catalog may have decided, although the shard has not logged it.
//!
//! An intent is stored as an empty catalog entry of the shard, which the catalog service never sees.

use std::time::Duration;

use bytes::Bytes;
use dunlin_core::limits::WRITE_TIMEOUT;
use dunlin_core::{IndexUuid, MonotonicTime};

use super::ShardState;
use crate::format::entry::Key;

const KEY_PREFIX: &str = "deletion-intent/";
/// The catalog decides a deletion within `WRITE_TIMEOUT` of sending its intent, or not at all.
const INTENT_LIFETIME: Duration = WRITE_TIMEOUT.saturating_mul(3);

pub(crate) struct DeletionIntent {
    /// The deletion's client gets no error before this time. It is 0 for an intent that an earlier owner logged.
    check_time: MonotonicTime,
    expiry_time: MonotonicTime,
}

fn format_intent_key(uuid: IndexUuid) -> String {
    format!("{KEY_PREFIX}{uuid}")
}

/// `None` for the key of any other catalog entry.
pub(crate) fn parse_intent_key(key: &str) -> Option<IndexUuid> {
    u64::from_str_radix(key.strip_prefix(KEY_PREFIX)?, 16).ok().map(IndexUuid)
}

/// For `Record::catalog_changes`.
pub(crate) fn encode_intent(uuid: IndexUuid) -> (String, Option<Bytes>) {
    (format_intent_key(uuid), Some(Bytes::new()))
}

impl ShardState {
    /// A repeat keeps the earliest `check_time`, and extends the lifetime.
    pub(crate) fn add_deletion_intent(
        &mut self,
        uuid: IndexUuid,
        check_time: MonotonicTime,
        now: MonotonicTime,
    ) {
        if !self.deleted_indexes.contains(&uuid) {
            let expiry_time = now + INTENT_LIFETIME;
            let intent =
                self.deletion_intents.entry(uuid).or_insert(DeletionIntent { check_time, expiry_time });
            *intent = DeletionIntent { check_time: intent.check_time.min(check_time), expiry_time };
        }
    }

    /// For an intent in a record or a head. Keeps the `check_time` that this owner has set before logging it.
    pub(super) fn apply_deletion_intent(&mut self, uuid: IndexUuid, now: MonotonicTime) {
        let check_time = self.deletion_intents.get(&uuid).map(|intent| intent.check_time);
        self.add_deletion_intent(uuid, check_time.unwrap_or_default(), now);
    }

    pub(super) fn remove_deletion_intent(&mut self, uuid: IndexUuid) {
        if self.deletion_intents.remove(&uuid).is_some() {
            self.changed_keys.insert(Key::Catalog(format_intent_key(uuid).into()));
        }
    }

    /// The catalog had not decided the deletion of `uuid` by `query_time`.
    pub(crate) fn remove_expired_intent(&mut self, uuid: IndexUuid, query_time: MonotonicTime) {
        if self.deletion_intents.get(&uuid).is_some_and(|intent| intent.expiry_time < query_time) {
            self.remove_deletion_intent(uuid);
        }
    }

    /// Whether a write to `uuid` at `now` may have been sent after a deletion's error response.
    pub(crate) fn has_overdue_intent(&self, uuid: IndexUuid, now: MonotonicTime) -> bool {
        self.deletion_intents.get(&uuid).is_some_and(|intent| intent.check_time <= now)
    }
}
