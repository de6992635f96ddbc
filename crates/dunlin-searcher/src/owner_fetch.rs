//! Gets the rows of hits from their shard's owner, when this node lacks their row groups, and the small new segments
//! that come with views.
//!
//! A row needs its whole group, about 2 MB, and most groups are fetched from only a few times. So a group is loaded,
//! in the background, only once its fetches have repeated. See `journal/owner-fetches.md`.
//!
//! Invariant: a job that the owner does not answer stays blocked, and loads its chunks as any other.

use std::sync::Weak;
use std::time::Duration;

use bytes::Bytes;
use dunlin_core::{ChunkRange, FetchedRow, SegmentId, ShardId};
use dunlin_protocol::{Compressed, IndexMetadata, ReadRowsRequest};
use dunlin_segment::verify_chunk;
use dunlin_views::SegmentReceiver;

use crate::HitContent;
use crate::fill::FillCause;
use crate::messages::FetchRequest;
use crate::node::SearcherNode;
use crate::reading::SegmentJob;
use crate::units::find_unit;

/// Reading a group costs its owner about a sixteenth of sending it.
const FETCH_COUNT_PER_LOAD: u32 = 16;
/// The store would have answered by then.
const OWNER_TIMEOUT: Duration = Duration::from_millis(500);

pub(crate) struct NewSegmentReceiver(pub Weak<SearcherNode>);

impl SegmentReceiver for NewSegmentReceiver {
    fn is_replica(&self, index: &IndexMetadata, shard: ShardId) -> bool {
        self.0.upgrade().is_some_and(|node| {
            let topology = node.peers.topology.get_topology();
            topology.is_serving(find_unit(&topology.state.assignment, index, shard), node.local_member.id)
        })
    }

    fn accept_segments(&self, segments: &Compressed<Vec<(SegmentId, Bytes)>>) {
        let Some(node) = self.0.upgrade().filter(|_| !segments.value.is_empty()) else { return };
        let loader = &node.reads.loader;
        loader.metrics.owner_bytes.inc_by(segments.received_bytes);
        for (id, bytes) in &segments.value {
            loader.metrics.transferred_bytes.inc_by(bytes.len() as u64);
            match verify_chunk(*id, ChunkRange { offset: 0, length: bytes.len() as u32 }, bytes) {
                Ok(()) => drop(loader.cache.insert_in_memory(*id, 0, bytes.clone())),
                Err(_) => drop(loader.metrics.corrupt_count.inc()),
            }
        }
    }
}

impl SearcherNode {
    /// `jobs` are blocked, of one shard, and not empty. The result has an entry for each, unless the call fails.
    pub(crate) async fn fetch_from_owner(
        &self,
        request: &FetchRequest,
        jobs: &[SegmentJob],
    ) -> Vec<Option<Vec<FetchedRow>>> {
        let list_rows =
            |job: &SegmentJob| (job.entry.summary.clone(), request.tasks[job.task_index].rows.clone());
        let request = ReadRowsRequest {
            segments: jobs.iter().map(list_rows).collect(),
            includes_sources: !matches!(request.content, HitContent::Metadata),
        };
        let membership = &self.peers.membership;
        let Some(owner) = membership.get_state().get_shard_owner(jobs[0].source.segment.shard).cloned()
        else {
            return Vec::new();
        };
        let reads = jobs.iter().flat_map(SegmentJob::list_missing_reads);
        self.record_misses(reads, FETCH_COUNT_PER_LOAD, FillCause::RepeatedFetch);
        membership
            .get_rpc_client()
            .call(&owner.rpc_address, &request, OWNER_TIMEOUT)
            .await
            .map(|rows| rows.value)
            .unwrap_or_default()
    }
}
