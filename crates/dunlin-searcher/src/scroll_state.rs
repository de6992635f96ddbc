//! The state of a scroll that does not fit into its id. The holders of its point in time keep it in memory, so it is
//! handed over and expires with the snapshot.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The position in the client's newest id, and the one in the response to it, which may have been lost.
const MAX_POSITION_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ScrollValueKey {
    Search,
    /// The position after the page with this number.
    Position(u64),
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ScrollState {
    pub tenant: Option<String>,
    pub values: BTreeMap<ScrollValueKey, Bytes>,
    pub first_id_use_count: u32,
}

impl ScrollState {
    pub fn count_bytes(&self) -> usize {
        self.values.values().map(Bytes::len).sum()
    }

    pub fn is_replaced(&self, key: ScrollValueKey) -> bool {
        key != ScrollValueKey::Search
            && self.values.keys().filter(|other| **other > key).count() >= MAX_POSITION_COUNT
    }

    /// A handover may arrive after a later write to the receiver.
    pub fn merge_state(&mut self, other: Self) {
        self.tenant = self.tenant.take().or(other.tenant);
        self.first_id_use_count = self.first_id_use_count.max(other.first_id_use_count);
        other.values.into_iter().for_each(|(key, value)| self.insert_value(key, value));
    }

    pub fn insert_value(&mut self, key: ScrollValueKey, value: Bytes) {
        self.values.insert(key, value);
        let positions = self.values.range(ScrollValueKey::Position(0)..);
        if let Some((&oldest_key, _)) = positions.rev().nth(MAX_POSITION_COUNT) {
            self.values.remove(&oldest_key);
        }
    }
}
