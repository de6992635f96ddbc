//! Lists a shard's id directories. A list of any age is correct, and a deleted directory only fails to load.

use std::sync::Arc;

use dunlin_core::{ChunkRange, IdDirectory, SegmentId, ShardId};
use serde::{Deserialize, Serialize};

use crate::{ObjectId, declare_rpc};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDirectoriesRequest {
    pub shard: ShardId,
    /// The directories that the caller has, ascending.
    pub known_ids: Vec<SegmentId>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ListDirectoriesResponse {
    /// Those of `known_ids` that the shard no longer has.
    pub removed_ids: Vec<SegmentId>,
    pub added: Vec<(ObjectId, Arc<IdDirectory>)>,
}

declare_rpc!(140, ListDirectoriesRequest => ListDirectoriesResponse);

/// Reports a chunk that failed to load. The owner reads it, and replaces the directory if it is damaged or missing.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CheckDirectoryRequest {
    pub id: SegmentId,
    pub chunk: ChunkRange,
}

declare_rpc!(141, CheckDirectoryRequest => ());
