//! Ends all writes to a cluster's stores before they are copied, without reaching any node.
//!
//! Invariant: an indexer reads the retirement marker after its stream's first slot, and before any head names that stream.
//! A retirement writes the marker, and then fences every stream. So each stream is either fenced or never used.
//!
//! If only some stores move, the old and the new `--store` share the marker, and an activation deletes it for both. So
//! it first restarts the history: every node that has run before it restarts, and its start-up checks refuse the old list.

use std::collections::BTreeSet;

use dunlin_cluster::restart_all_nodes;
use dunlin_core::{Environment, ErrorKind, NodeId, Result, ShardId, StreamId, format_error};
use dunlin_log::{fence_stream, is_stream_fenced, list_streams};
use dunlin_store::layout::{self, RETIREMENT_KEY};
use dunlin_store::{ReadOptions, Store, StoreGenerations, SwapOutcome};
use futures::{StreamExt, TryStreamExt, stream};

use crate::format::head::{CONCURRENT_READ_COUNT, Head, has_current_format, read_each_head};
use crate::node::Node;

const CONCURRENT_STREAM_COUNT: usize = 16;

/// Fails with `InvalidArgument` if `store` is retired.
pub async fn check_not_retired(store: &Store) -> Result<()> {
    let options = ReadOptions { is_duplicated: true, ..ReadOptions::default() };
    match store.get_object_with_options(RETIREMENT_KEY, options).await? {
        None => Ok(()),
        Some(_) => Err(format_error!(
            InvalidArgument,
            "--store is retired, since it has [{RETIREMENT_KEY}]. Run `dunlin activate` on the one copy that the \
             cluster should use, and start the nodes with its URL"
        )),
    }
}

/// `stream` must have confirmed a slot. A head may name it only after this has succeeded. On a retired store the
/// process restarts, and then exits.
pub(crate) async fn approve_stream(node: &Node, stream: StreamId) -> Result<()> {
    let mut approved_stream = node.approved_stream.lock().await;
    if *approved_stream != Some(stream) {
        check_not_retired(&node.store).await.inspect_err(|error| {
            if error.kind == ErrorKind::InvalidArgument {
                node.membership.get_lineage().record_divergence(error.clone());
            }
        })?;
        // The marker may have been deleted by the activation of another list of stores.
        if node.store.list_store_backends().len() > 1 {
            node.membership.get_lineage().check_history(&node.store).await?;
        }
        *approved_stream = Some(stream);
    }
    Ok(())
}

/// A damaged head is omitted: `verify_store` reports it, and it blocks its shard.
async fn read_intact_heads(store: &Store) -> Result<Vec<Head>> {
    Ok(read_each_head(store).await?.into_iter().flatten().collect())
}

pub(crate) fn collect_streams(heads: &[Head]) -> BTreeSet<StreamId> {
    heads.iter().flat_map(|head| &head.streams).map(|reference| reference.stream).collect()
}

/// Once it returns, `store` holds every write that any node has acknowledged or will. It may be repeated.
pub async fn retire_store(environment: &Environment, store: &Store) -> Result<()> {
    store.put_object(RETIREMENT_KEY, vec!["retired".into()]).await?;
    let mut fenced_streams = BTreeSet::new();
    // The listings of a stream's two stripes are not atomic, so a pass can miss one that is being truncated.
    loop {
        let listings = list_streams(store).await?.into_iter();
        let mut streams = collect_streams(&read_intact_heads(store).await?);
        streams
            .extend(listings.filter(|listing| listing.data_object_count > 0).map(|listing| listing.stream));
        streams.retain(|&stream| fenced_streams.insert(stream));
        if streams.is_empty() {
            break;
        }
        let fences = stream::iter(streams).map(|stream| fence_stream(environment, store, stream));
        fences.buffer_unordered(CONCURRENT_STREAM_COUNT).try_collect::<Vec<_>>().await?;
    }
    // Nodes that start no stream would not read the marker.
    restart_all_nodes(store).await?;
    let swaps = stream::iter(read_intact_heads(store).await?)
        .map(|head| cancel_pending_swaps(environment, store, head.shard));
    swaps.buffer_unordered(CONCURRENT_READ_COUNT).try_collect().await
}

/// Changes the ETag of a head that has an owner. Its delayed commit could otherwise reach a store that is not moved, and
/// reference a bundle that it has uploaded to another after the copy. A head of an earlier format is not upgraded.
async fn cancel_pending_swaps(environment: &Environment, store: &Store, shard: ShardId) -> Result<()> {
    let key = layout::format_head_key(shard);
    let mut current = store.get_object(&key).await?;
    while let Some(stored) = current
        && has_current_format(shard, &stored.bytes)
        && let Ok(mut head) = Head::decode(shard, Some(&stored.bytes))
        && !head.streams.is_empty()
    {
        // `swap_count` stays, since it tells a restored head from its newer copy.
        head.writer = NodeId(environment.generate_random_u64());
        current = match store.compare_and_swap(&key, Some(stored.etag), vec![head.encode()?]).await? {
            SwapOutcome::Swapped(_) => None,
            SwapOutcome::Conflict(current) => current,
        };
    }
    Ok(())
}

/// The shards whose head names a stream that does not end in fences. A copy can lack the newest slots of such a stream
/// without any trace. There are none after every indexer has drained, or after [`retire_store`].
pub async fn list_open_shards(store: &Store) -> Result<Vec<ShardId>> {
    let mut heads = read_intact_heads(store).await?;
    let checks = stream::iter(collect_streams(&heads)).map(|stream| async move {
        is_stream_fenced(store, stream).await.map(|is_fenced| (!is_fenced).then_some(stream))
    });
    let open_streams: BTreeSet<_> = checks.buffer_unordered(CONCURRENT_STREAM_COUNT).try_collect().await?;
    heads.retain(|head| head.streams.iter().any(|reference| open_streams.contains(&Some(reference.stream))));
    Ok(heads.iter().map(|head| head.shard).collect())
}

/// Lets nodes use a retired `store`. Fails if it lacks the end of a stream.
pub async fn activate_store(environment: &Environment, store: &Store) -> Result<()> {
    if let Some(shard) = list_open_shards(store).await?.first() {
        return Err(format_error!(
            InvalidArgument,
            "the log of shard {shard} does not end in fences, so --store may lack acknowledged writes; run \
             `dunlin retire` on the original until it succeeds, and then repeat the copy"
        ));
    }
    // If the store of `meta/` was not moved, this keeps nodes from starting with the original of another.
    let generations = StoreGenerations::new(environment, &**store.get_backend());
    for index in generations.list_identified_indexes().await? {
        generations.advance_generation(index).await?;
    }
    restart_all_nodes(store).await?;
    store.record_activation().await?;
    store.delete_objects(&[RETIREMENT_KEY.to_owned()]).await
}
