//! The head and the pages of the catalog's shard hold their record twice, since every index needs them.

use dunlin_core::ShardId;
use dunlin_core::codec::strip_checksum;

/// The content of the object that stores `record`.
pub(super) fn add_redundancy(shard: ShardId, record: Vec<u8>) -> Vec<u8> {
    if shard == ShardId::CATALOG { record.repeat(2) } else { record }
}

/// Returns an intact copy in `content`, and whether the other one is damaged. Without one, as in an object of an
/// earlier version, it returns all of `content`.
pub(crate) fn select_record(shard: ShardId, content: &[u8]) -> (&[u8], bool) {
    let (first, second) = content.split_at(content.len() / 2);
    let is_intact = |copy: &&[u8]| shard == ShardId::CATALOG && strip_checksum(copy).is_ok();
    [first, second].into_iter().find(is_intact).map_or((content, false), |copy| (copy, first != second))
}
