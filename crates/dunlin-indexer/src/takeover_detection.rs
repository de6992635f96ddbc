//! Finds in the heads that this node was deposed, in case the fences of its stream have been deleted or overwritten.
//!
//! Invariant: a later epoch counts only before the shard's release has made its offer. Until then, a successor must have
//! sealed the stream.

use std::sync::Arc;

use dunlin_core::StreamId;
use dunlin_log::TakeoverDetector;
use dunlin_store::{ReadOptions, layout};
use futures::stream::{FuturesUnordered, StreamExt};

use crate::format::head::Head;
use crate::node::Node;
use crate::shard::Shard;

pub(crate) fn create_takeover_detector(node: &Arc<Node>) -> TakeoverDetector {
    // The node's shards hold the log, which holds the detector.
    let node = Arc::downgrade(node);
    Arc::new(move |stream: StreamId| {
        let shards = node.upgrade().map(|node| node.list_shards()).unwrap_or_default();
        let own_shards = shards.into_iter().filter(|shard| shard.log.get_stream_id() == stream);
        let reads: FuturesUnordered<_> = own_shards.map(is_taken_over).collect();
        Box::pin(reads.any(std::future::ready))
    })
}

/// False if the head cannot be read.
async fn is_taken_over(shard: Arc<Shard>) -> bool {
    let key = layout::format_head_key(shard.id);
    let options = ReadOptions { is_duplicated: true, ..ReadOptions::default() };
    let Ok(Some(stored)) = shard.node.store.get_object_with_options(&key, options).await else {
        return false;
    };
    Head::decode(shard.id, Some(&stored.bytes)).is_ok_and(|head| head.epoch > shard.epoch)
        && !shard.has_offer()
}
