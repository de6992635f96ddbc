//! What an indexer stores. `docs/storage.md` describes these formats; a change to a type needs a new version.

pub(crate) mod arrival_history;
pub(crate) mod bundle;
pub(crate) mod checkpoint;
pub(crate) mod entry;
pub(crate) mod head;
pub(crate) mod manifest;
pub(crate) mod manifest_writer;
mod mapping_table;
pub(crate) mod mirror;
mod page;
pub(crate) mod record;
pub(crate) mod redundancy;
pub(crate) mod tombstone_group;

use dunlin_core::ShardId;
use dunlin_protocol::ObjectId;
use dunlin_store::layout;

pub(crate) fn format_object_key(shard: ShardId, object: ObjectId) -> String {
    layout::format_data_key(shard, object.epoch, object.number)
}

/// The split object that holds the merged segment or the id directory `id`.
pub(crate) fn compute_split_object(id: dunlin_core::SegmentId) -> ObjectId {
    ObjectId { epoch: id.epoch, number: dunlin_store::layout::FIRST_SPLIT_NUMBER + id.number }
}
