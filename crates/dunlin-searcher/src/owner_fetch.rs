//! Gets the rows of hits from their shard's owner, when this node lacks their row groups.
//!
//! A row needs its whole group, about 2 MB, and most groups are fetched from only a few times. So a group is loaded,
//! in the background, only once its fetches have repeated. See `journal/owner-fetches.md`.
//!
//! Invariant: a job that the owner does not answer stays blocked, and loads its chunks as any other.

use std::time::Duration;

use dunlin_core::FetchedRow;
use dunlin_protocol::ReadRowsRequest;

use crate::HitContent;
use crate::fill::FillCause;
use crate::messages::FetchRequest;
use crate::node::SearcherNode;
use crate::reading::SegmentJob;

/// Reading a group costs its owner about a sixteenth of sending it.
const FETCH_COUNT_PER_LOAD: u32 = 16;
/// The store would have answered by then.
const OWNER_TIMEOUT: Duration = Duration::from_millis(500);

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
