//! Tells a new shard from one whose head has been lost.
//!
//! Invariant: a shard without a head counts as new only if the bucket has no other trace of it. A head is never
//! deleted, and is written before any such trace. Its claim marker is written before its first write is acknowledged,
//! so it also covers data that is only in the log or in the head. Buckets of 0.3.0 have no markers until they are claimed.

use dunlin_core::{Error, Result, ShardId, format_error};
use dunlin_log::list_logged_shards;
use dunlin_store::layout::{self, ParsedKey};
use dunlin_store::{ReadOptions, Store, StoredObject};
use futures::future::{try_join, try_join_all};

use crate::node::Node;

const CLAIM_MARKER: &str = "claimed";

/// The head of `shard` must exist.
pub(crate) async fn write_claim_marker(node: &Node, shard: ShardId) {
    let key = layout::format_claim_key(shard);
    let put_marker = || node.store.put_object(&key, vec![CLAIM_MARKER.into()]);
    node.retry_until_success("writing a claim marker", put_marker).await
}

/// `trace` describes what shows that `shard` had a head.
pub(crate) fn create_missing_head_error(shard: ShardId, trace: &str) -> Error {
    format_error!(Corrupt, "{} is missing, although {trace} exists", layout::format_head_key(shard))
}

/// Returns `None` for a new shard, and fails with `Corrupt` if the head has been lost.
pub(crate) async fn read_head_object(
    store: &Store,
    shard: ShardId,
    options: ReadOptions,
) -> Result<Option<StoredObject>> {
    let key = layout::format_head_key(shard);
    if let Some(object) = store.get_object_with_options(&key, options).await? {
        return Ok(Some(object));
    }
    let Some(trace) = find_trace(store, shard).await? else { return Ok(None) };
    // Another node may have claimed the shard since the first read.
    store.get_object(&key).await?.map(Some).ok_or_else(|| create_missing_head_error(shard, &trace))
}

/// Nothing is written to any shard before the catalog has an index, so all data is a trace of the catalog's shard.
async fn find_trace(store: &Store, shard: ShardId) -> Result<Option<String>> {
    let (claim_key, is_catalog) = (layout::format_claim_key(shard), shard == ShardId::CATALOG);
    let list_data = |prefix: String| async move {
        let prefix = if is_catalog { format!("{}/", layout::get_rate_prefix(&prefix)) } else { prefix };
        store.list_page(&prefix, None).await
    };
    let listings = try_join_all(layout::list_data_prefixes(shard).into_iter().map(list_data));
    let list_log =
        async { if is_catalog { list_logged_shards(store).await } else { Ok(Default::default()) } };
    let (marker, (pages, logged_shards)) =
        try_join(store.get_object(&claim_key), try_join(listings, list_log)).await?;
    let mut keys = pages.into_iter().flat_map(|page| page.objects).map(|object| object.key);
    let data_key = keys.find(|key| matches!(layout::parse_key(key), Some(ParsedKey::Data { .. })));
    let log_trace = logged_shards.first().map(|&shard| describe_log_trace(shard));
    Ok(marker.map(|_| claim_key).or(data_key).or(log_trace))
}

pub(crate) fn describe_log_trace(shard: ShardId) -> String {
    format!("a log record of shard {shard}")
}
