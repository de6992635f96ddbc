//! View checks for a set of many indexes. The response lists only those that have changed, and the owner builds no
//! segment of buffered rows that cannot match. See `journal/wide-searches.md`.
//!
//! Invariant: for a search whose rows satisfy the request's `condition`, the views give the same result as complete
//! views at their sequence number. Their deletes and first values are complete.

use std::sync::Arc;

use dunlin_core::{Epoch, Error, IndexUuid, SequenceNumber, ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::{IndexView, ViewRequirement, declare_rpc};

/// Past this, a condition is weakened.
const MAX_ALTERNATIVE_COUNT: usize = 64;
const MAX_ALTERNATIVE_KEY_COUNT: usize = 8;

/// Every row that matches a search has all the row keys of one of these alternatives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyCondition(Vec<Vec<u64>>);

impl KeyCondition {
    /// With no `keys`, every row satisfies it.
    pub fn require_keys(mut keys: Vec<u64>) -> Self {
        keys.sort_unstable();
        keys.dedup();
        keys.truncate(MAX_ALTERNATIVE_KEY_COUNT);
        Self(vec![keys])
    }

    pub fn accept_all() -> Self {
        Self(vec![Vec::new()])
    }

    pub fn accepts_all(&self) -> bool {
        self.0.iter().any(Vec::is_empty)
    }

    #[inline]
    pub fn is_satisfied(&self, has_key: impl Fn(u64) -> bool) -> bool {
        self.0.iter().any(|keys| keys.iter().all(|key| has_key(*key)))
    }

    /// Whether every row that satisfies `other` satisfies `self`. It may be false although that is so.
    pub fn covers_condition(&self, other: &Self) -> bool {
        other.0.iter().all(|keys| self.is_satisfied(|key| keys.contains(&key)))
    }

    /// With no `conditions`, no row satisfies it.
    pub fn create_union(conditions: impl IntoIterator<Item = Self>) -> Self {
        let mut union = Self(Vec::new());
        for keys in conditions.into_iter().flat_map(|condition| condition.0) {
            if !union.is_satisfied(|key| keys.contains(&key)) {
                union.0.retain(|other| !keys.iter().all(|key| other.contains(key)));
                union.0.push(keys);
            }
            if union.accepts_all() || union.0.len() > MAX_ALTERNATIVE_COUNT {
                return Self::accept_all();
            }
        }
        union
    }

    pub fn intersect_with(self, other: Self) -> Self {
        if self.0.len() * other.0.len() > MAX_ALTERNATIVE_COUNT {
            return if self.0.len() <= other.0.len() { self } else { other };
        }
        let pairs =
            self.0.iter().flat_map(|left| other.0.iter().map(move |right| [&left[..], right].concat()));
        Self::create_union(pairs.map(Self::require_keys))
    }
}

/// For the shards of one owner. Each succeeds or fails by itself, as in a `ViewRequest`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SetViewRequest {
    /// The owner's work counts against this tenant's share.
    pub tenant: u64,
    /// Not `Committed`.
    pub requirement: ViewRequirement,
    pub condition: KeyCondition,
    pub shards: Vec<ShardSetRequest>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardSetRequest {
    pub shard: ShardId,
    pub minimum_sequence: SequenceNumber,
    /// See `IndexViewRequest::start_time`.
    pub start_time: Timestamp,
    pub indexes: Arc<[IndexUuid]>,
    /// The epoch of the caller's cached views, and the number of each one's version.
    pub known_versions: Option<(Epoch, Arc<[u64]>)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardSetView {
    pub epoch: Epoch,
    pub sequence: SequenceNumber,
    /// Those that differ from `known_versions`, each with its position in the request.
    pub changes: Vec<(u32, IndexView)>,
}

declare_rpc!(125, SetViewRequest => Vec<Result<ShardSetView, Error>>, max_inline_response_bytes = 256 << 10);
