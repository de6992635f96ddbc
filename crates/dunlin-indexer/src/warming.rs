//! Loads what a shard's previous owner had in memory and on disk. A failure here costs only time: whoever
//! needs the bytes reads them on demand.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use dunlin_core::{IndexUuid, MonotonicTime, Timestamp};
use futures::{StreamExt, stream};

use crate::format::entry::{IndexSettings, Segment};
use crate::format::manifest::Manifest;
use crate::node::Node;
use crate::shard::Shard;
use crate::shard::id_hashes::IdPrefetch;
use crate::state::id_window::IdWindow;
use crate::state::index::Index;

/// Segments with rows of this age are recent. In nanoseconds.
const WARM_PERIOD: i64 = 3_600 * 1_000_000_000;
/// An index's latest writes are those within this time of its last one. In nanoseconds.
const LATEST_WRITES_PERIOD: i64 = 60 * 1_000_000_000;
const CONCURRENT_INDEX_COUNT: usize = 128;
const CONCURRENT_SEGMENT_READ_COUNT: usize = 16;
/// After a failover, the backlog of writes and the first commits need the network first.
const FAILOVER_DELAY: Duration = Duration::from_secs(10);
const CONGESTION_POLL_INTERVAL: Duration = Duration::from_secs(2);
/// After this long warming proceeds anyway, since the store may simply be slow.
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(180);

impl Shard {
    /// Whether the shard replaced a failed owner so recently that its backlog needs the network.
    pub(crate) fn is_recovering(&self) -> bool {
        self.acknowledgement_time != MonotonicTime::default()
            && self.node.get_time() < self.acknowledgement_time + FAILOVER_DELAY
    }
}

async fn wait_for_spare_bandwidth(shard: &Shard, deadline: MonotonicTime) {
    let node = &shard.node;
    while shard.log.is_congested() && node.get_time() < deadline {
        node.environment.sleep(CONGESTION_POLL_INTERVAL).await;
    }
}

fn get_start_time(node: &Node) -> Timestamp {
    node.clock.get_arrival_time().saturating_sub(WARM_PERIOD)
}

/// Those of one index's `segments` whose hashes its next writes probably need: none unless its latest writes had ids.
pub(crate) fn select_id_segments<'a>(
    node: &Node,
    settings: &IndexSettings,
    segments: &'a [&'a Segment],
) -> impl Iterator<Item = &'a Segment> + use<'a> {
    let now = node.clock.get_arrival_time();
    let count_ids = |segment: &Segment| u64::from(segment.entry.summary.client_id_count);
    let last_time = segments.iter().map(|segment| segment.retention_start.min(now)).max().unwrap_or(now);
    let start_time = get_start_time(node).max(last_time.saturating_sub(LATEST_WRITES_PERIOD));
    let receives_ids =
        segments.iter().any(|segment| count_ids(segment) > 0 && segment.retention_start >= start_time);
    let id_count = segments.iter().map(|segment| count_ids(segment)).sum();
    let window = IdWindow::create(&node.config, settings, id_count, now);
    segments.iter().copied().filter(move |segment| {
        receives_ids
            && count_ids(segment) > 0
            && window.as_ref().is_none_or(|window| window.includes_segment(segment))
    })
}

pub(crate) fn prefetch_id_hashes(
    node: &Arc<Node>,
    manifest: &Manifest,
    previous: Option<IdPrefetch>,
) -> IdPrefetch {
    let mut segments_by_index = BTreeMap::<IndexUuid, Vec<&Segment>>::new();
    for segment in manifest.list_segments() {
        segments_by_index.entry(segment.index).or_default().push(segment);
    }
    let mut entries = Vec::new();
    for (&uuid, segments) in &segments_by_index {
        if let Some(settings) = manifest.get_index_settings(uuid) {
            entries.extend(select_id_segments(node, settings, segments).map(|segment| segment.entry.clone()));
        }
    }
    IdPrefetch::start(node, entries, previous)
}

/// The indexes of which [`select_id_segments`] selects a segment.
fn list_id_indexes(shard: &Shard) -> BTreeSet<IndexUuid> {
    let needs_hashes = |index: &Index| {
        let segments: Vec<_> = index.segments.iter().map(|live| &live.segment).collect();
        select_id_segments(&shard.node, &index.settings, &segments).next().is_some()
    };
    let state = shard.state.lock();
    let indexes = state.indexes.values().filter(|index| index.count_client_ids() > 0);
    indexes.filter(|index| needs_hashes(index)).map(|index| index.uuid).collect()
}

/// Loads id hashes for writes, then copies recent segments into the cache for searchers, the newest first.
pub(crate) async fn warm_shard(shard: &Arc<Shard>, is_failover: bool) {
    let node = &shard.node;
    let mut segments = shard.list_committed_segments(|_| true);
    let load_id_hashes = |uuid| async move {
        let window = shard.state.lock().indexes.get(&uuid).and_then(|index| node.find_id_window(index));
        drop(shard.scan_index(uuid, Vec::new(), window, None, None).await)
    };
    stream::iter(list_id_indexes(shard)).for_each_concurrent(CONCURRENT_INDEX_COUNT, load_id_hashes).await;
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
