//! Deletes the log objects of streams that no shard needs any more.
//!
//! Invariant: a stream is swept only if no head that was read after its fencing names it. A head that comes to
//! name it later, through a delayed claim, has no acknowledged write in it. A lost head may have named any stream,
//! so it stops every sweep. A head counts with its newest copy, since it may be an older version.

use std::collections::BTreeSet;
use std::convert::Infallible;

use dunlin_core::{Result, ShardId, StreamId};
use dunlin_log::{fence_stream, list_streams, sweep_stream};
use dunlin_store::ReadOptions;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use crate::format::head::{CONCURRENT_READ_COUNT, Head, read_all_heads};
use crate::head_copy::read_newer_copy;
use crate::missing_head::read_head_object;
use crate::node::Node;
use crate::retirement::collect_streams;
use crate::written_shards::record_written_shards;

async fn read_heads_and_copies(node: &Node) -> Result<Vec<Head>> {
    let mut unread_shards = node.store.list_claimed_shards().await?;
    unread_shards.extend((0..node.membership.get_state().get_shard_count() as u16).map(ShardId));
    let mut heads = read_all_heads(&node.store).await?;
    // A listed head that then reads as missing is decoded as one that was never swapped.
    heads.iter().filter(|head| head.swap_count > 0).for_each(|head| _ = unread_shards.remove(&head.shard));
    let reads = Vec::from_iter(heads.iter().map(|head| read_newer_copy(&node.store, head)));
    let copies: Vec<_> = stream::iter(reads).buffered(CONCURRENT_READ_COUNT).try_collect().await?;
    heads.extend(copies.into_iter().flatten());
    for shard in unread_shards {
        let stored = read_head_object(node, shard, ReadOptions::default()).await?;
        heads.push(Head::decode(shard, stored.as_ref().map(|stored| &stored.bytes))?);
    }
    Ok(heads)
}

/// Fences `streams`, and sweeps those that no head names.
pub(crate) async fn sweep_streams(node: &Node, streams: &[StreamId]) -> Result<()> {
    let fenced_streams =
        try_join_all(streams.iter().map(|&stream| fence_stream(&node.environment, &node.store, stream)))
            .await?;
    let heads = read_heads_and_copies(node).await?;
    record_written_shards(&node.store, &heads).await?;
    let named_streams = collect_streams(&heads);
    let unnamed_streams = fenced_streams.iter().filter(|fenced| !named_streams.contains(&fenced.stream));
    try_join_all(unnamed_streams.map(|fenced| sweep_stream(&node.store, fenced))).await.map(drop)
}

/// The owner of shard 0 sweeps for the cluster.
pub(crate) async fn run_stream_sweeps(node: &Node) -> Infallible {
    let mut unnamed_streams = BTreeSet::new();
    loop {
        node.environment.sleep(node.environment.apply_jitter(node.config.get_deletion_delay() / 2)).await;
        if node.get_served_shard(ShardId::CATALOG).is_err() {
            unnamed_streams.clear();
        } else if let Err(error) = sweep_unnamed_streams(node, &mut unnamed_streams).await {
            node.report_error("sweeping log streams", &error);
        }
    }
}

/// An unsealed stream may belong to a live node between two shards. It is fenced only if it was also unnamed in
/// the previous pass; such a node then starts another stream.
async fn sweep_unnamed_streams(node: &Node, unnamed_streams: &mut BTreeSet<StreamId>) -> Result<()> {
    let mut listings = list_streams(&node.store).await?;
    let named_streams = collect_streams(&read_heads_and_copies(node).await?);
    listings.retain(|listing| listing.data_object_count > 0 && !named_streams.contains(&listing.stream));
    let due_listings =
        listings.iter().filter(|listing| listing.is_sealed || unnamed_streams.contains(&listing.stream));
    let streams: Vec<StreamId> = due_listings.map(|listing| listing.stream).collect();
    *unnamed_streams = listings.iter().map(|listing| listing.stream).collect();
    if streams.is_empty() { Ok(()) } else { sweep_streams(node, &streams).await }
}
