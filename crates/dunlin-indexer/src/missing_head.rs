//! Tells a new shard from one whose head has been lost.
//!
//! Invariant: a shard without a head counts as new only if the bucket has no other trace of it. A head is never
//! deleted, and is written before any such trace. Its claim marker is written before its first write is acknowledged,
//! so it also covers data that is only in the log or in the head.
//!
//! A bucket of 0.3.0, or a copy without `meta/`, has no markers. The log is therefore searched too until the catalog's
//! shard has its marker, which is written only after those of all shards in the log. Afterwards a node searches it once,
//! for shards that have lost their marker too. The cluster state shows any ownership that starts later.
//! Only a shard that the leader has just added is claimed if that search fails, so that it needs no particular log prefix.
//! It also skips a data prefix that does not answer probes.

use std::collections::BTreeSet;
use std::time::Duration;

use dunlin_core::{Error, Result, ShardId, format_error};
use dunlin_log::list_logged_shards;
use dunlin_store::layout::{self, ParsedKey};
use dunlin_store::{ReadOptions, Store, StoredObject};
use futures::future::{try_join, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::OnceCell;

use crate::node::Node;
use crate::written_shards::{describe_list_trace, read_written_shards};

const CLAIM_MARKER: &str = "claimed";
/// An operator overwrites a claim marker with this to give up the shard's log records.
const DISCARD_MARKER: &str = "discard";
const CONCURRENT_PUT_COUNT: usize = 64;
const NEW_SHARD_SEARCH_TIMEOUT: Duration = Duration::from_millis(500);

/// The shards that the log had when this node first found a shard without a head.
pub(crate) type LoggedShardCache = OnceCell<BTreeSet<ShardId>>;

/// The head of `shard` must exist.
pub(crate) async fn write_claim_marker(node: &Node, shard: ShardId) {
    let store = &node.store;
    let put_marker = |shard| async move {
        store.put_object(&layout::format_claim_key(shard), vec![CLAIM_MARKER.into()]).await
    };
    let put_markers = || async {
        if shard == ShardId::CATALOG && !has_claim_marker(store, shard).await? {
            let other_shards = list_logged_shards(store).await?.into_iter().filter(|&other| other != shard);
            stream::iter(other_shards)
                .map(put_marker)
                .buffer_unordered(CONCURRENT_PUT_COUNT)
                .try_collect::<()>()
                .await?;
        }
        put_marker(shard).await
    };
    node.retry_until_success("writing a claim marker", put_markers).await
}

async fn has_claim_marker(store: &Store, shard: ShardId) -> Result<bool> {
    Ok(store.get_object(&layout::format_claim_key(shard)).await?.is_some())
}

/// `trace` describes what shows that `shard` had a head.
pub(crate) fn create_missing_head_error(shard: ShardId, trace: &str) -> Error {
    format_error!(Corrupt, "{} is missing, although {trace} exists", layout::format_head_key(shard))
}

/// Returns `None` for a new shard, and fails with `Corrupt` if the head has been lost.
pub(crate) async fn read_head_object(
    node: &Node,
    shard: ShardId,
    options: ReadOptions,
) -> Result<Option<StoredObject>> {
    let (store, key) = (&node.store, layout::format_head_key(shard));
    if let Some(object) = store.get_object_with_options(&key, options).await? {
        return Ok(Some(object));
    }
    let Some(trace) = find_trace(node, shard).await? else { return Ok(None) };
    // Another node may have claimed the shard since the first read.
    store.get_object(&key).await?.map(Some).ok_or_else(|| create_missing_head_error(shard, &trace))
}

/// Nothing is written to any shard before the catalog has an index, so all data is a trace of the catalog's shard.
async fn find_trace(node: &Node, shard: ShardId) -> Result<Option<String>> {
    let (store, is_catalog) = (&node.store, shard == ShardId::CATALOG);
    let list_data = |prefix: String| async move {
        let prefix = if is_catalog { format!("{}/", layout::get_rate_prefix(&prefix)) } else { prefix };
        let listing = async { Ok(store.list_page(&prefix, None).await?.objects) };
        if !node.membership.get_state().is_new_shard(shard) {
            return listing.await;
        }
        match store.run_unless_slow(&prefix, listing).await {
            Err(_) if store.is_prefix_avoided(&prefix) => Ok(Vec::new()),
            result => result,
        }
    };
    let listings = try_join_all(layout::list_data_prefixes(shard).into_iter().map(list_data));
    let find_marker_or_record = async {
        // Read first: if it exists, so does the marker of every shard in the log.
        let are_markers_complete = has_claim_marker(store, ShardId::CATALOG).await?;
        let key = layout::format_claim_key(shard);
        let (marker, written_shards) = try_join(store.get_object(&key), read_written_shards(store)).await?;
        if let Some(marker) = marker {
            return Ok((marker.bytes.trim_ascii() != DISCARD_MARKER.as_bytes()).then_some(key));
        }
        if written_shards.contains(&shard) {
            return Ok(Some(describe_list_trace(shard)));
        }
        if are_markers_complete && !was_shard_logged(node, shard).await? {
            return Ok(None);
        }
        let mut logged_shards = list_logged_shards(store).await?.into_iter();
        Ok(logged_shards.find(|&logged| is_catalog || logged == shard).map(describe_log_trace))
    };
    let (trace, pages) = try_join(find_marker_or_record, listings).await?;
    let mut keys = pages.into_iter().flatten().map(|object| object.key);
    Ok(trace.or_else(|| keys.find(|key| matches!(layout::parse_key(key), Some(ParsedKey::Data { .. })))))
}

/// An added shard is searched for too, since a leader without a record can underestimate the number of shards.
async fn was_shard_logged(node: &Node, shard: ShardId) -> Result<bool> {
    let mut search = std::pin::pin!(node.logged_shards.get_or_try_init(|| list_logged_shards(&node.store)));
    // A new leader confirms its predecessor's added shards only after every indexer has reconnected.
    tokio::select! {
        biased;
        _ = node.membership.wait_until(|state| state.is_new_shard(shard)) => {}
        result = &mut search => return Ok(result?.contains(&shard)),
    }
    let result = node.environment.run_with_timeout(NEW_SHARD_SEARCH_TIMEOUT, search).await;
    Ok(matches!(result, Some(Ok(shards)) if shards.contains(&shard)))
}

pub(crate) fn describe_log_trace(shard: ShardId) -> String {
    format!("a log record of shard {shard}")
}
