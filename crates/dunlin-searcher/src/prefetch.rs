//! Loads the segments that an owner has announced, on the nodes that will search them.
//!
//! A replica that will serve a segment's fetches loads all of it. Otherwise it needs only the columns that searches
//! read, so it runs a few current searches on the segment and drops the results.
//!
//! Invariant: a replica starts a bounded number of tasks for each segment, and no search waits for them.

use std::sync::Arc;
use std::time::Duration;

use dunlin_views::AnnouncementHandler;

use crate::leaf::Execution;
use crate::messages::{LeafRequest, SegmentTask};
use crate::node::SearcherNode;
use crate::placement::Placement;
use crate::reading::SegmentJob;
use crate::units::{SegmentPlacement, compute_shard_unit};

/// The searches that a replica repeats on one announced segment.
const TRIAL_COUNT: u32 = 6;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

fn load_whole_segment(node: &SearcherNode, task: &SegmentTask) {
    node.prefetch_counts.insert(task.entry.summary.id, TRIAL_COUNT);
    let (reads, job) = (node.reads.clone(), SegmentJob::new(0, task, node.environment.get_wall_time()));
    node.environment.spawn_task(async move { reads.prefetch_segment(&job).await });
}

/// Starts to load those announced segments of `placement` whose unit this node serves.
pub(crate) fn prefetch_announced_segments(execution: &Execution<'_>, placement: &Placement<'_>) {
    let (node, topology) = (execution.node, &placement.topology);
    for task in placement
        .announced
        .iter()
        .filter(|task| topology.is_serving(task.placement.unit, node.local_member.id))
    {
        let trial_count = node.prefetch_counts.get(&task.entry.summary.id).unwrap_or(0);
        if trial_count >= TRIAL_COUNT {
            continue;
        }
        if task.placement.fetch_unit.is_none() {
            load_whole_segment(node, task);
            continue;
        }
        node.prefetch_counts.insert(task.entry.summary.id, trial_count + 1);
        let request = LeafRequest {
            tasks: vec![SegmentTask { index: 0, skips_hits: true, ..task.clone() }],
            indexes: vec![placement.indexes[task.index as usize].clone()],
            ..execution.create_empty_request()
        };
        let (client, member) = (node.peers.membership.get_rpc_client().clone(), node.local_member.clone());
        node.environment.spawn_task(async move {
            drop(client.call(&member.rpc_address, &request, REQUEST_TIMEOUT).await)
        });
    }
}

/// The handler loads the small segments of this node's shard units, without waiting for a search to see them.
pub(crate) fn create_announcement_handler(node: &Arc<SearcherNode>) -> AnnouncementHandler {
    let node = Arc::downgrade(node);
    Box::new(move |index, entry| {
        let (summary, unit) = (&entry.summary, compute_shard_unit(index, entry.summary.id.shard));
        if let Some(node) = node.upgrade()
            && summary.row_count < node.config.min_distributed_segment_rows
            && node.peers.topology.get_topology().is_serving(unit, node.local_member.id)
            && node.prefetch_counts.get(&summary.id).is_none()
        {
            let placement = SegmentPlacement { unit, fetch_unit: None };
            load_whole_segment(
                &node,
                &SegmentTask { index: 0, entry: entry.clone(), placement, skips_hits: false },
            );
        }
    })
}
