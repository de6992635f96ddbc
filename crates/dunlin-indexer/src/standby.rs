//! Copies the id hashes of the shards that this node would take over, from their owners' memory to its disk cache.
//! `journal/failover-with-ids.md` has the measurements.
//!
//! Invariant: the copies are a cache. A segment's hashes never change, and a takeover reads those that it lacks from
//! the store.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use dunlin_cluster::Member;
use dunlin_core::{HashSet, MonotonicTime, Result, SegmentId, ShardId};
use dunlin_protocol::declare_rpc;
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::segment_storage::{HASHES_PER_PART, locate_hash_part};
use crate::shard::Shard;
use crate::state::id_filter::IdHashes;
use crate::warming::select_id_segments;

const POLL_INTERVAL: Duration = Duration::from_secs(2);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// A response ends with the part that reaches this size.
const MAX_RESPONSE_BYTES: usize = 1 << 20;
const MAX_BYTES_PER_SECOND: f64 = 32e6;
/// Divides that rate while the log of either node is congested.
const CONGESTION_SLOWDOWN: f64 = 8.0;
/// A part that the disk cache has evicted is copied again at most this often.
const RECOPY_INTERVAL: Duration = Duration::from_secs(300);

/// A segment, and the number of a part of its sorted hashes.
type PartKey = (SegmentId, u32);

#[derive(Serialize, Deserialize)]
pub(crate) struct IdHashPartsRequest {
    pub shard: ShardId,
    known_parts: Vec<PartKey>,
    /// Without it, the response has only `obsolete_parts`.
    has_capacity: bool,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct IdHashPartsResponse {
    /// Little-endian hashes.
    parts: Vec<(PartKey, Bytes)>,
    /// Those of `known_parts` that a takeover would not load.
    obsolete_parts: Vec<PartKey>,
    is_congested: bool,
}

declare_rpc!(131, IdHashPartsRequest => IdHashPartsResponse);

/// The length of each copied part of one shard, and the time of its copy.
type CopiedParts = BTreeMap<PartKey, (usize, MonotonicTime)>;

/// The committed segments whose hashes are in memory, and which a takeover would load.
fn list_standby_hashes(shard: &Shard) -> Vec<(SegmentId, Arc<IdHashes>)> {
    let (state, mut hashes) = (shard.state.lock(), Vec::new());
    for index in state.indexes.values().filter(|index| index.id_filter.get_id_count() > 0) {
        let segments: Vec<_> = index.segments.iter().map(|live| &live.segment).collect();
        hashes.extend(select_id_segments(&shard.node, &index.settings, &segments).filter_map(|segment| {
            let live = index.get_segment(segment.get_id()).filter(|live| live.upload.is_none())?;
            Some((segment.get_id(), live.id_hashes.clone()?))
        }));
    }
    hashes
}

pub(crate) fn serve_hash_parts(shard: &Shard, request: IdHashPartsRequest) -> IdHashPartsResponse {
    let mut obsolete_parts = HashSet::from_iter(request.known_parts);
    let (mut parts, mut byte_count) = (Vec::new(), 0);
    let may_send = request.has_capacity && !shard.is_recovering();
    let mut hashes = list_standby_hashes(shard);
    // A takeover needs two store reads for a segment of any size, so the small ones save most per byte.
    hashes.sort_unstable_by_key(|(id, hashes)| (hashes.count_ids(), *id));
    for (id, hashes) in &hashes {
        for (number, part) in (0..).zip(hashes.get_sorted_hashes().chunks(HASHES_PER_PART)) {
            if !obsolete_parts.remove(&(*id, number)) && may_send && byte_count < MAX_RESPONSE_BYTES {
                let bytes: Vec<_> = part.iter().map(|hash| hash.to_le_bytes()).collect();
                byte_count += size_of_val(part);
                parts.push(((*id, number), Bytes::from(bytes.into_flattened())));
            }
        }
    }
    let mut obsolete_parts = Vec::from_iter(obsolete_parts);
    obsolete_parts.sort_unstable();
    IdHashPartsResponse { parts, obsolete_parts, is_congested: shard.log.is_congested() }
}

/// Returns whether `owner` may have further parts.
async fn copy_parts(
    node: &Node,
    owner: &Member,
    shard: ShardId,
    copied_parts: &mut CopiedParts,
    has_capacity: bool,
) -> Result<bool> {
    let (cache, now) = (&node.segments.cache, node.get_time());
    copied_parts.retain(|&(segment, number), &mut (byte_count, time)| {
        now - time < RECOPY_INTERVAL || cache.is_on_disk(segment, locate_hash_part(number, byte_count))
    });
    let request =
        IdHashPartsRequest { shard, known_parts: copied_parts.keys().copied().collect(), has_capacity };
    let response = node.membership.get_rpc_client().call(&owner.rpc_address, &request, CALL_TIMEOUT).await?;
    response.obsolete_parts.iter().for_each(|key| _ = copied_parts.remove(key));
    let (mut byte_count, mut is_stored) = (0, true);
    for ((segment, number), bytes) in response.parts {
        let part_bytes = bytes.len();
        byte_count += part_bytes;
        is_stored &= cache.insert_on_disk(segment, locate_hash_part(number, part_bytes).offset, bytes);
        if is_stored {
            copied_parts.insert((segment, number), (part_bytes, now));
        }
    }
    node.metrics.standby_id_bytes.inc_by(byte_count as u64);
    let slowdown =
        if response.is_congested || node.segments.is_congested() { CONGESTION_SLOWDOWN } else { 1.0 };
    node.environment
        .sleep(Duration::from_secs_f64(byte_count as f64 * slowdown / MAX_BYTES_PER_SECOND))
        .await;
    Ok(is_stored && byte_count >= MAX_RESPONSE_BYTES)
}

pub(crate) async fn run_standby(node: &Node) -> Infallible {
    let (node_id, cache) = (node.membership.get_node_id(), &node.segments.cache);
    let max_bytes = cache.get_disk_capacity() / 4 * 3;
    let mut copies = BTreeMap::<ShardId, CopiedParts>::new();
    loop {
        let cluster = node.membership.get_state();
        let shards = cluster.shard_standbys.iter().filter(|(_, id)| **id == node_id && max_bytes > 0);
        let mut owners: BTreeMap<_, _> =
            shards.filter_map(|(&shard, _)| Some((shard, cluster.get_shard_owner(shard)?))).collect();
        owners.retain(|_, owner| owner.id != node_id && !node.is_draining());
        copies.retain(|shard, _| owners.contains_key(shard));
        // The shards take turns until the next poll, which also sees a changed assignment.
        let deadline = node.get_time() + POLL_INTERVAL;
        let mut pending_owners = Vec::from_iter(owners);
        while !pending_owners.is_empty() && node.get_time() < deadline {
            for (shard, owner) in std::mem::take(&mut pending_owners) {
                let parts = copies.values().flat_map(|parts| parts.values());
                let byte_count: usize = parts.map(|(byte_count, _)| byte_count).sum();
                let has_capacity = (byte_count as u64) < max_bytes && !cache.is_disk_backlogged();
                let copy = copy_parts(node, owner, shard, copies.entry(shard).or_default(), has_capacity);
                pending_owners.extend((copy.await == Ok(true)).then_some((shard, owner)));
            }
        }
        node.environment.sleep_until(deadline).await;
    }
}
