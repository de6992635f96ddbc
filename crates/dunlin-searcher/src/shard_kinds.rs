//! The stored kinds that a root knows of indexes whose views it does not take.
//!
//! Invariant: they are only a guess. Each shard's response says whether its view had others, and the search then binds again.

use std::collections::BTreeMap;
use std::hash::Hash;
use std::sync::Arc;

use dunlin_core::ShardId;
use dunlin_schema::{FieldKinds, FirstValues};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

/// Unlike the version of the kinds, this also covers the arrival times, which decide between shards.
pub(crate) fn hash_first_values(values: &FirstValues) -> u64 {
    let mut hasher = Xxh3Default::new();
    values.hash(&mut hasher);
    hasher.digest()
}

pub(crate) struct ShardKinds {
    /// Each with its [`hash_first_values`].
    shards: BTreeMap<ShardId, (u64, FirstValues)>,
    pub merged: Arc<FieldKinds>,
}

impl Default for ShardKinds {
    fn default() -> Self {
        Self { shards: BTreeMap::new(), merged: FieldKinds::get_empty() }
    }
}

impl ShardKinds {
    pub(crate) fn get_hash(&self, shard: ShardId) -> Option<u64> {
        self.shards.get(&shard).map(|(hash, _)| *hash)
    }

    pub(crate) fn apply_changes(&self, changes: impl IntoIterator<Item = (ShardId, FirstValues)>) -> Self {
        let mut shards = self.shards.clone();
        shards
            .extend(changes.into_iter().map(|(shard, values)| (shard, (hash_first_values(&values), values))));
        Self {
            merged: FirstValues::merge_shards(shards.iter().map(|(shard, (_, values))| (*shard, values))),
            shards,
        }
    }
}

/// The first values of a set's indexes on one shard, in the order of the set. On a root they are only a guess.
#[derive(Serialize, Deserialize)]
pub(crate) struct SetFirstValues {
    /// Of `values` and the UUIDs of their indexes.
    pub hash: u64,
    pub values: Vec<FirstValues>,
}

impl SetFirstValues {
    pub(crate) fn estimate_memory_bytes(&self) -> usize {
        // Equal tables of kinds are one allocation.
        let estimate_bytes = |values: &FirstValues| {
            let kinds = values.get_kinds();
            size_of::<FirstValues>()
                + values.estimate_unshared_bytes()
                + kinds.estimate_memory_bytes() / Arc::strong_count(kinds)
        };
        self.values.iter().map(estimate_bytes).sum()
    }
}
