//! Builds the key filters of small segments on the nodes that cache them, for the node that has the views of an index set.
//!
//! Invariants: a node has one round of builds in progress, with one request for each node at a time. No search waits for
//! them, and they run at the priority of heavy searches.

use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::{Member, UnitKey};
use dunlin_core::{Result, TimeRange};
use dunlin_protocol::{IndexMetadata, declare_rpc};
use dunlin_query::SearchRequest;
use dunlin_scheduler::{InlineSlot, SearchClass, Ticket};
use dunlin_segment::KeyFilter;
use dunlin_views::Snapshot;
use futures::future::join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::fill::FillCause;
use crate::messages::{RequestHeader, SegmentTask};
use crate::node::SearcherNode;
use crate::peers::Reply;
use crate::read_path::SegmentOperation;
use crate::reading::SegmentJob;

/// A segment without an identifier filter has at most 1 MiB of source, so a request takes well under a second.
const BATCH_SEGMENT_COUNT: usize = 128;
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Serialize, Deserialize)]
pub(crate) struct KeyFilterRequest {
    header: RequestHeader,
    tasks: Vec<SegmentTask>,
}

// For each task, `None` if its segment cannot be read.
declare_rpc!(330, KeyFilterRequest => Reply<Vec<Option<KeyFilter>>>);

struct FilterBuild<'a> {
    node: &'a SearcherNode,
    filters: Mutex<Vec<Option<KeyFilter>>>,
}

impl SegmentOperation for FilterBuild<'_> {
    const FILL_CAUSE: FillCause = FillCause::Prefetch;

    async fn run_cached_jobs(
        &self,
        jobs: Vec<SegmentJob>,
        slot: &mut InlineSlot<'_>,
    ) -> Result<Vec<SegmentJob>> {
        let mut blocked = Vec::new();
        for mut job in jobs {
            slot.acquire().await;
            slot.ticket.limits.check_interruption()?;
            let reads = &self.node.reads;
            match reads.read_segment(&mut job, Self::FILL_CAUSE, Vec::new, |reader, chunks| {
                reader.build_key_filter(chunks)
            }) {
                Ok(None) => blocked.push(job),
                result => self.filters.lock()[job.task_index] = result.ok().flatten(),
            }
        }
        Ok(blocked)
    }
}

impl SearcherNode {
    pub(crate) async fn serve_key_filter_request(
        self: Arc<Self>,
        request: KeyFilterRequest,
    ) -> Result<Vec<Option<KeyFilter>>> {
        let shared_ticket = Arc::new(self.admit_from_header(&request.header)?);
        let (node, ticket) = (self.clone(), shared_ticket.clone());
        let build_filters = async move {
            let build = FilterBuild { node: &node, filters: Mutex::new(vec![None; request.tasks.len()]) };
            let wall_time = node.environment.get_wall_time();
            let jobs =
                request.tasks.iter().enumerate().map(|(index, task)| SegmentJob::new(index, task, wall_time));
            node.run_jobs(&build, jobs.collect(), &mut InlineSlot::new(&ticket)).await?;
            Ok(build.filters.into_inner())
        };
        self.isolation.run_heavy_search(&shared_ticket, Box::pin(build_filters)).await
    }

    /// Starts to build the filters of the segments of `snapshot` from `min_start_time` on, on the replicas of their units.
    pub(crate) fn start_filter_builds(
        &self,
        ticket: &Ticket,
        (root_unit, indexes): (Option<UnitKey>, &[Arc<IndexMetadata>]),
        snapshot: &Snapshot,
        request: &SearchRequest,
        min_start_time: dunlin_core::Timestamp,
    ) {
        self.start_filter_round(ticket, snapshot, || {
            let mut placement = self.create_placement(root_unit, indexes, TimeRange::ALL);
            placement.add_snapshot(snapshot, request, |_| false);
            placement.tasks.retain(|task| task.entry.summary.time_range.start >= min_start_time);
            let (local_tasks, mut groups) = self.group_tasks(&placement, None, false);
            // The other units of a small set are large indexes, which each search calls whatever its filters.
            groups.retain(|_| indexes.len() >= self.config.min_set_index_count);
            let mut tasks_by_node = std::collections::BTreeMap::new();
            let remote_tasks =
                groups.into_iter().map(|group| (group.candidates[0].clone(), group.task_indexes));
            for (member, task_indexes) in remote_tasks.chain([(self.local_member.clone(), local_tasks)]) {
                let (_, tasks) = tasks_by_node.entry(member.id).or_insert_with(|| (member, Vec::new()));
                tasks.extend(task_indexes.into_iter().map(|index| placement.tasks[index].clone()));
            }
            tasks_by_node.into_values().collect()
        });
    }

    /// Starts to build the filters of `unfiltered`, unless builds are in progress. `assign_tasks` gives each builder its segments.
    pub(crate) fn start_filter_round(
        &self,
        ticket: &Ticket,
        unfiltered: &Snapshot,
        assign_tasks: impl FnOnce() -> Vec<(Arc<Member>, Vec<SegmentTask>)>,
    ) {
        if unfiltered.parts.is_empty() || !self.views.accepts_key_filters() {
            return;
        }
        let (Ok(permit), Some(node)) =
            (self.filter_builds.clone().try_acquire_owned(), self.weak_self.upgrade())
        else {
            return;
        };
        let (assignments, deadline) =
            (assign_tasks(), self.environment.get_monotonic_time() + REQUEST_TIMEOUT);
        let header = RequestHeader { class: SearchClass::Heavy, ..self.create_header(ticket, deadline) };
        self.environment.spawn_task(async move {
            let (node, header) = (&node, &header);
            let builds = assignments.into_iter().map(|(member, tasks)| async move {
                for tasks in
                    tasks.chunks(BATCH_SEGMENT_COUNT).take_while(|_| node.views.accepts_key_filters())
                {
                    let request = KeyFilterRequest { header: header.clone(), tasks: tasks.to_vec() };
                    let Some(filters) = node.clone().request_key_filters(&member, request).await else {
                        return;
                    };
                    for (task, filter) in tasks.iter().zip(filters) {
                        filter
                            .into_iter()
                            .for_each(|filter| node.views.insert_key_filter(task.entry.summary.id, filter));
                    }
                }
            });
            join_all(builds).await;
            drop(permit);
        });
    }

    async fn request_key_filters(
        self: Arc<Self>,
        member: &Member,
        request: KeyFilterRequest,
    ) -> Option<Vec<Option<KeyFilter>>> {
        if self.peers.is_local(member) {
            let environment = self.environment.clone();
            return environment
                .run_with_timeout(REQUEST_TIMEOUT, self.serve_key_filter_request(request))
                .await?
                .ok();
        }
        let client = self.peers.membership.get_rpc_client();
        client.call(&member.rpc_address, &request, REQUEST_TIMEOUT).await.ok()?.body.ok()
    }
}
