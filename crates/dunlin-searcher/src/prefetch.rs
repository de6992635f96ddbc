//! Loads the segments that an owner has announced, on the nodes that will search them.
//!
//! The node that will serve a segment's fetches loads all of it. The replicas of its unit need only the
//! columns that searches read, so they run a few current searches on it and the results are dropped.
//!
//! Invariant: a root sends a bounded number of requests for each segment, and waits for none of them.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::Member;
use dunlin_protocol::Rpc;
use dunlin_views::AnnouncementHandler;

use crate::leaf::Execution;
use crate::messages::{LeafRequest, PrefetchRequest, SegmentTask};
use crate::node::SearcherNode;
use crate::peers::Reply;
use crate::placement::Placement;
use crate::units::{SegmentPlacement, compute_shard_unit};

/// The searches that a replica repeats on one announced segment.
const TRIAL_COUNT: u32 = 6;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

fn send_in_background<T: Send, R>(node: &SearcherNode, member: &Arc<Member>, request: R)
where
    R: Rpc<Response = Reply<T>> + Sync,
{
    let (peers, member) = (node.peers.clone(), member.clone());
    node.environment.spawn_task(async move {
        let _ = peers.membership.get_rpc_client().call(&member.rpc_address, &request, REQUEST_TIMEOUT).await;
    });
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
        node.prefetch_counts.insert(task.entry.summary.id, trial_count + 1);
        if trial_count == 0 {
            let segment = placement.place_fetch(task);
            let members = match task.placement.is_fetched_elsewhere {
                true => topology.list_serving_replicas(segment.placement.unit),
                false => vec![&node.local_member],
            };
            members.into_iter().for_each(|member| {
                send_in_background(node, member, PrefetchRequest { segment: segment.clone() })
            });
        }
        if task.placement.is_fetched_elsewhere {
            let request = LeafRequest {
                tasks: vec![SegmentTask { index: 0, skips_hits: true, ..task.clone() }],
                indexes: vec![placement.indexes[task.index as usize].clone()],
                ..execution.create_empty_request()
            };
            send_in_background(node, &node.local_member, request);
        }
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
            node.prefetch_counts.insert(summary.id, TRIAL_COUNT);
            let placement = SegmentPlacement { unit, is_fetched_elsewhere: false };
            let segment = SegmentTask {
                index: 0,
                entry: entry.clone(),
                placement,
                skips_hits: false,
                time_range: None,
            };
            send_in_background(&node, &node.local_member, PrefetchRequest { segment });
        }
    })
}
