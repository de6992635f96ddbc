//! Loads what a shard's previous owner had in memory and on disk. A failure here costs only time: whoever
//! needs the bytes reads them on demand.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{IndexUuid, MonotonicTime, Timestamp};
use futures::{StreamExt, stream};

use crate::format::entry::Segment;
use crate::format::manifest::Manifest;
use crate::node::Node;
use crate::shard::Shard;
use crate::shard::id_hashes::IdPrefetch;
use crate::state::id_window::IdWindow;

/// Segments with rows of this age are recent. In nanoseconds.
const WARM_PERIOD: i64 = 3_600 * 1_000_000_000;
const CONCURRENT_INDEX_COUNT: usize = 128;
const CONCURRENT_SEGMENT_READ_COUNT: usize = 16;
/// After a failover, the backlog of writes and the first commits need the network first.
const FAILOVER_DELAY: Duration = Duration::from_secs(10);
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// After this long warming proceeds anyway, since the store may simply be slow.
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(180);

async fn wait_for_spare_bandwidth(shard: &Shard, deadline: MonotonicTime) {
    let node = &shard.node;
    while shard.log.is_congested() && node.get_time() < deadline {
        node.environment.sleep(CONGESTION_POLL_INTERVAL).await;
    }
}

fn get_start_time(node: &Node) -> Timestamp {
    node.clock.get_arrival_time().saturating_sub(WARM_PERIOD)
}

/// The indexes that received client ids lately.
fn list_id_indexes<'a>(node: &Node, segments: impl Iterator<Item = &'a Segment>) -> BTreeSet<IndexUuid> {
    let start_time = get_start_time(node);
    segments
        .filter(|segment| segment.entry.summary.client_id_count > 0 && segment.retention_start >= start_time)
        .map(|segment| segment.index)
        .collect()
}

pub(crate) fn prefetch_id_hashes(
    node: &Arc<Node>,
    manifest: &Manifest,
    previous: Option<IdPrefetch>,
) -> IdPrefetch {
    let now = node.clock.get_arrival_time();
    let mut id_counts = BTreeMap::<IndexUuid, u64>::new();
    for segment in manifest.list_segments() {
        *id_counts.entry(segment.index).or_default() += u64::from(segment.entry.summary.client_id_count);
    }
    let find_window = |uuid| {
        let settings = manifest.get_index_settings(uuid);
        (uuid, settings.and_then(|settings| IdWindow::create(&node.config, settings, id_counts[&uuid], now)))
    };
    let windows: BTreeMap<_, _> =
        list_id_indexes(node, manifest.list_segments()).into_iter().map(find_window).collect();
    let segments = manifest.list_segments().filter(|segment| {
        segment.entry.summary.client_id_count > 0
            && windows
                .get(&segment.index)
                .is_some_and(|window| window.as_ref().is_none_or(|window| window.includes_segment(segment)))
    });
    IdPrefetch::start(node, segments.map(|segment| segment.entry.clone()).collect(), previous)
}

/// Loads id hashes for writes, then copies recent segments into the cache for searchers, the newest first.
pub(crate) async fn warm_shard(shard: &Arc<Shard>, is_failover: bool) {
    let node = &shard.node;
    let mut segments = shard.list_committed_segments(|_| true);
    let load_id_hashes = |uuid| async move {
        let window = shard.state.lock().indexes.get(&uuid).and_then(|index| node.find_id_window(index));
        drop(shard.scan_index(uuid, Vec::new(), window, None, None).await)
    };
    let id_indexes = list_id_indexes(node, segments.iter());
    stream::iter(id_indexes).for_each_concurrent(CONCURRENT_INDEX_COUNT, load_id_hashes).await;
    *shard.id_loader.prefetch.lock() = None;

    if is_failover {
        node.environment.sleep(FAILOVER_DELAY).await;
    }
    let start_time = get_start_time(node);
    segments.retain(|segment| segment.entry.summary.time_range.end >= start_time);
    segments.sort_by_key(|segment| std::cmp::Reverse(segment.entry.summary.time_range.end));
    let deadline = node.get_time() + CONGESTION_TIMEOUT;
    let warm_segment = |segment: Segment| async move {
        let permit_count = segment.entry.summary.byte_count.min(node.config.max_merge_bytes / 2);
        let _permit = node.warming_permits.acquire_many(permit_count as u32).await;
        wait_for_spare_bandwidth(shard, deadline).await;
        let is_live = shard
            .state
            .lock()
            .indexes
            .get(&segment.index)
            .is_some_and(|index| index.get_segment(segment.get_id()).is_some());
        if is_live {
            let _ = node.segments.warm_segment(&segment.entry).await;
        }
    };
    stream::iter(segments).for_each_concurrent(CONCURRENT_SEGMENT_READ_COUNT, warm_segment).await;
    node.segments.set_previous_owner(shard.id, None);
}
