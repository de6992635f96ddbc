//! A takeover needs manifest pages and checkpoints, so each has a mirror: the same bytes in another data prefix.
//!
//! Invariant: a mirror is durable before a head names its original, and is garbage once the original is. No record names
//! it, and the objects of earlier releases have none.

use bytes::Bytes;
use dunlin_core::codec::strip_checksum;
use dunlin_core::{Result, ShardId, format_error};
use dunlin_protocol::ObjectId;
use dunlin_store::Store;
use dunlin_store::layout::{FIRST_SPLIT_NUMBER, parse_data_prefix};

use super::format_object_key;
use super::redundancy::select_record;

const FIRST_MIRROR_NUMBER: u64 = FIRST_SPLIT_NUMBER / 2;
/// A wide stride makes a mirror's prefix independent of its original's.
const MIRROR_STRIDE: u64 = 16;

pub(crate) fn compute_mirror_id(shard: ShardId, original: ObjectId) -> ObjectId {
    let get_prefix = |object| parse_data_prefix(&format_object_key(shard, object));
    let number = FIRST_MIRROR_NUMBER | original.number.wrapping_mul(MIRROR_STRIDE);
    // Consecutive numbers never share a prefix.
    let is_same_prefix = get_prefix(ObjectId { number, ..original }) == get_prefix(original);
    ObjectId { number: number + u64::from(is_same_prefix), ..original }
}

/// `object` itself, unless it is a mirror.
pub(crate) fn compute_original_id(object: ObjectId) -> ObjectId {
    match object.number {
        FIRST_MIRROR_NUMBER..FIRST_SPLIT_NUMBER => {
            ObjectId { number: (object.number - FIRST_MIRROR_NUMBER) / MIRROR_STRIDE, ..object }
        }
        _ => object,
    }
}

/// Reads `object` alone, and verifies its checksum. `None` if it is missing.
pub(crate) async fn fetch_intact_object(
    store: &Store,
    shard: ShardId,
    object: ObjectId,
) -> Result<Option<Bytes>> {
    let key = format_object_key(shard, object);
    let Some(stored) = store.get_object(&key).await? else { return Ok(None) };
    strip_checksum(select_record(shard, &stored.bytes).0)
        // Four zero bytes are the checksum of no content.
        .and_then(|content| content.first().ok_or("is empty"))
        .map_err(|cause| format_error!(Corrupt, "{key} {cause}"))?;
    Ok(Some(stored.bytes))
}

pub(crate) async fn fetch_required_object(store: &Store, shard: ShardId, object: ObjectId) -> Result<Bytes> {
    let content = fetch_intact_object(store, shard, object).await?;
    content.ok_or_else(|| format_error!(Corrupt, "{} is missing", format_object_key(shard, object)))
}

pub(super) async fn fetch_mirrored_object(
    store: &Store,
    shard: ShardId,
    original: ObjectId,
) -> Result<Bytes> {
    let [read, fallback] = [original, compute_mirror_id(shard, original)]
        .map(|object| Box::pin(fetch_required_object(store, shard, object)));
    store.read_with_fallback(read, fallback).await
}
