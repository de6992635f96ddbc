//! Sends the jobs that lack columns on a shard unit's replica to the homes of their segments. See `journal/offloading.md`.
//!
//! A replica has only the columns that searches often read. The homes of its large segments hold every column.
//!
//! Invariants: a job runs either here or on its home, and a home passes no job on. Only missing bytes cause an offload,
//! and no delay causes a load. A search offloads before its first round, so it pins no chunks while it waits for a home.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_cluster::{Member, UnitKey};
use dunlin_core::{Result, TimeRange, format_error};
use dunlin_query::RequestKind;
use dunlin_scheduler::{InlineSlot, Phase};
use dunlin_segment::Shortcut;
use futures::future::{BoxFuture, try_join_all};

use super::Execution;
use crate::fill::FillCause;
use crate::messages::SegmentTask;
use crate::peers::Hedging;
use crate::reading::SegmentJob;
use crate::routing::needs_only_hits;
use crate::topology::{Ranking, Topology};

/// Of the searches that lack a chunk, one in this many also loads it, in the background.
const MISS_COUNT_PER_LOAD: u32 = 2;

/// The replicas to call, which is not empty, and their jobs.
type HomeJobs = (Vec<Arc<Member>>, Vec<SegmentJob>);

/// For a job that has a home. A partition repeats what homes hold, so it never waits for a large segment's chunks, and copies
/// them only into spare memory.
fn is_on_partition(job: &SegmentJob) -> bool {
    !job.source.placement.unit.is_shard_unit()
}

impl Execution<'_> {
    /// Runs `jobs` here or on their homes, and returns those that must load their chunks.
    pub(super) async fn execute_or_offload_jobs(
        &self,
        jobs: Vec<SegmentJob>,
        slot: &mut InlineSlot<'_>,
    ) -> Result<Vec<SegmentJob>> {
        let (node, mut blocked) = (self.node, self.execute_jobs(jobs, slot).await?);
        if !blocked.iter().any(|job| self.find_offload_unit(job).is_some()) {
            return Ok(blocked);
        }
        let (topology, mut homes) = (node.peers.topology.get_topology(), BTreeMap::<_, HomeJobs>::new());
        for job in std::mem::take(&mut blocked) {
            let home = self.find_offload_unit(&job).map(|unit| {
                homes
                    .entry(unit)
                    .or_insert_with(|| (self.list_home_replicas(&topology, &job, unit), Vec::new()))
            });
            let Some((_, home_jobs)) = home.filter(|(replicas, _)| !replicas.is_empty()) else {
                blocked.push(job);
                continue;
            };
            home_jobs.push(job);
        }
        // A partition copies filters, and the footers behind them, at once, and no column for a look-up, whose segments differ each time.
        let (mut filter_reads, mut column_reads) = (Vec::new(), Vec::new());
        for job in homes.values().flat_map(|(_, jobs)| jobs) {
            for read in job.list_missing_reads() {
                if is_on_partition(job) && read.chunk.offset >= job.source.filter.offset {
                    filter_reads.push(read);
                } else if !(is_on_partition(job) && needs_only_hits(self.request) && self.is_lookup(job)) {
                    column_reads.push(read);
                }
            }
        }
        slot.release();
        self.call_homes(homes.into_values().filter(|(_, jobs)| !jobs.is_empty()).collect()).await?;
        // The homes now have the chunks. An earlier copy could read the store a second time.
        node.record_misses(filter_reads.into_iter(), 1, FillCause::RepeatedSearch);
        node.record_misses(column_reads.into_iter(), MISS_COUNT_PER_LOAD, FillCause::RepeatedSearch);
        Ok(blocked)
    }

    /// Runs each task in its entry of `time_ranges`.
    pub(super) async fn run_offloaded_jobs(
        &self,
        time_ranges: &[TimeRange],
        slot: &mut InlineSlot<'_>,
    ) -> Result<()> {
        if time_ranges.len() != self.tasks.len() {
            let (range_count, task_count) = (time_ranges.len(), self.tasks.len());
            return Err(format_error!(
                Internal,
                "a request has {range_count} time ranges for {task_count} tasks"
            ));
        }
        let wall_time = self.node.environment.get_wall_time();
        let create_job = |(task_index, (task, time_range)): (_, (_, &TimeRange))| {
            let mut job = SegmentJob::new(task_index, task, wall_time);
            (job.time_range, job.was_offloaded) = (*time_range, true);
            job
        };
        let jobs = self.tasks.iter().zip(time_ranges).enumerate().map(create_job).collect();
        self.node.run_jobs(self, jobs, slot).await
    }

    /// The home that should run the blocked `job`.
    fn find_offload_unit(&self, job: &SegmentJob) -> Option<UnitKey> {
        job.source.placement.fetch_unit.filter(|_| {
            !job.was_offloaded
                && !job.run_role.is_counted()
                && job.is_recent()
                && self.request.kind == RequestKind::Search
                && (is_on_partition(job) || self.lacks_many_bytes(job))
        })
    }

    fn is_lookup(&self, job: &SegmentJob) -> bool {
        self.plans[self.tasks[job.task_index].index as usize].is_identifier_lookup()
    }

    /// The other searchers that serve `home` and answer, best first.
    fn list_home_replicas(&self, topology: &Topology, job: &SegmentJob, home: UnitKey) -> Vec<Arc<Member>> {
        let (node, shard_unit) = (self.node, job.source.placement.unit);
        let Ranking { mut members, warm_count } =
            topology.rank_searchers(home, &node.create_preference(self.get_search_hash()));
        members.truncate(warm_count);
        // A searcher that is no replica gets the job only because the replicas do not answer.
        let is_substitute = !topology.is_serving(shard_unit, node.local_member.id);
        members.retain(|member| {
            !(node.peers.is_local(member)
                || node.peers.is_suspect(member.id)
                || is_substitute && topology.is_serving(shard_unit, member.id))
        });
        let warm_count = members.len();
        node.peers.order_candidates(members, warm_count, Default::default())
    }

    /// A job that lacks its footer will lack its columns next. A search that may end early loads little.
    fn lacks_many_bytes(&self, job: &SegmentJob) -> bool {
        let is_lookup = self.is_lookup(job);
        job.count_missing_bytes() >= self.node.config.min_offloaded_bytes
            && (is_lookup || !self.may_end_early())
            || !is_lookup && !self.may_end_early() && self.node.reads.find_open_reader(job).is_none()
    }

    fn call_homes(&self, homes: Vec<HomeJobs>) -> BoxFuture<'_, Result<()>> {
        let calls = try_join_all(homes.into_iter().map(|home| self.call_home(home)));
        Box::pin(async { self.ticket.measure_phase(Phase::Leaves, calls).await.map(drop) })
    }

    /// If the `replicas` do not answer, this node serves the request. A shard unit also does so if they refuse.
    async fn call_home(&self, (mut replicas, mut jobs): HomeJobs) -> Result<()> {
        jobs.sort_by_key(|job| job.task_index);
        let (mut request, task_indexes) =
            self.create_leaf_request(&Vec::from_iter(jobs.iter().map(|job| job.task_index)));
        if task_indexes.is_empty() {
            return Ok(());
        }
        // The jobs of one task are sent or ruled out together.
        jobs.retain(|job| task_indexes.binary_search(&job.task_index).is_ok());
        request.time_ranges = jobs.iter().map(|job| job.time_range).collect();
        // Here the tasks keep their placement, so that the home remains a source of their chunks.
        let mut home_request = request.clone();
        home_request.tasks.iter_mut().for_each(SegmentTask::move_to_home);
        let node = self.node;
        node.metrics.offloaded_segments.inc_by(task_indexes.len() as u64);
        Shortcut::Offloading.record_use();
        let hedging = match replicas.len() {
            1 if is_on_partition(&jobs[0]) => Hedging::NotEvenIfRefused,
            count => Hedging::IfLate.enable_if(count > 1),
        };
        replicas.push(node.local_member.clone());
        let serve = || node.run_leaf_request(&request);
        let response = node.call_leaf(self.ticket, (&replicas, hedging), &home_request, serve).await;
        self.merge_leaf_response(&task_indexes, response).map(drop)
    }
}
