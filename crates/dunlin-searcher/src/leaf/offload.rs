//! Sends a search's expensive and blocked jobs to the homes of their segments. See `journal/offloading.md`.
//!
//! A shard unit is on one searcher, so that a cheap search costs one call. Its large segments also have homes all over the
//! tier, which hold every column. A search that proves expensive here, or lacks columns here, continues on those.
//!
//! Invariants: a job runs either here or on its home, and a home passes no job on. Only CPU time and missing bytes cause
//! an offload, never a wait. A search offloads before its first round, so it pins no chunks while it waits for a home.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::Member;
use dunlin_core::{NodeId, Result, TimeRange, format_error};
use dunlin_query::RequestKind;
use dunlin_scheduler::{InlineSlot, Phase};
use dunlin_segment::Shortcut;
use futures::future::{BoxFuture, try_join_all};

use super::{Execution, estimate_row_count};
use crate::fill::FillCause;
use crate::messages::SegmentTask;
use crate::peers::Hedging;
use crate::reading::SegmentJob;
use crate::topology::Topology;

/// A search stays here unless its remaining jobs would take this many times `SearcherConfig::offload_delay`.
const MIN_REMAINING_FACTOR: u32 = 2;
/// A call must carry this fraction of `SearcherConfig::offload_delay`, which is a few times what it costs.
const MIN_CALL_DIVISOR: u32 = 3;
/// A home at which requests have lately waited longer gets no job.
const MAX_HOME_DELAY: Duration = Duration::from_millis(15);
/// A busier home gets only blocked jobs.
const MAX_HOME_LOAD_PERCENT: u8 = 80;
/// Of the searches that lack chunks of a segment, one in this many also loads them, in the background.
const MISS_COUNT_PER_LOAD: u32 = 3;

type JobsByHome = BTreeMap<NodeId, (Arc<Member>, Vec<SegmentJob>)>;

fn add_job(jobs_by_home: &mut JobsByHome, home: Arc<Member>, job: SegmentJob) {
    jobs_by_home.entry(home.id).or_insert((home, Vec::new())).1.push(job);
}

impl Execution<'_> {
    /// Runs `jobs` here or on their homes, and returns those that must load their chunks.
    pub(super) async fn execute_or_offload_jobs(
        &self,
        jobs: Vec<SegmentJob>,
        slot: &mut InlineSlot<'_>,
    ) -> Result<Vec<SegmentJob>> {
        let (node, topology) = (self.node, self.node.peers.topology.get_topology());
        if topology.searchers.len() < 2 || !jobs.iter().any(|job| self.may_offload(job)) {
            return self.execute_jobs(jobs, slot).await;
        }
        let find_home = |job: &SegmentJob| self.find_offload_target(&topology, job);
        let (mut local_jobs, mut jobs_by_home) = (jobs, JobsByHome::new());
        let (mut blocked, row_duration) = self.execute_first_jobs(&mut local_jobs, slot).await?;
        for job in std::mem::take(&mut local_jobs) {
            match find_home(&job).filter(|home| home.load_percent <= MAX_HOME_LOAD_PERCENT) {
                Some(home) => add_job(&mut jobs_by_home, home, job),
                None => local_jobs.push(job),
            }
        }
        jobs_by_home.retain(|_, (_, jobs)| {
            let duration = row_duration.mul_f64(self.count_job_rows(jobs) as f64 / 1e6);
            if duration < node.config.offload_delay / MIN_CALL_DIVISOR {
                local_jobs.append(jobs);
            }
            !jobs.is_empty()
        });
        local_jobs.sort_by_key(|job| job.task_index);
        let offload_blocked_jobs = |blocked: &mut Vec<SegmentJob>, jobs_by_home: &mut JobsByHome| {
            // In a full cache a load would evict columns that other searches read.
            let (mut reads, has_room) = (Vec::new(), node.reads.count_spare_bytes() > 0);
            for job in std::mem::take(blocked) {
                match self.lacks_many_bytes(&job).then(|| find_home(&job)).flatten() {
                    Some(home) => {
                        let is_small = job.count_missing_bytes() < node.config.min_offloaded_bytes;
                        if is_small || has_room && node.record_miss(job.source.segment, MISS_COUNT_PER_LOAD) {
                            reads.extend(job.list_missing_reads());
                        }
                        add_job(jobs_by_home, home, job);
                    }
                    None => blocked.push(job),
                }
            }
            node.start_background_load(reads, FillCause::RepeatedSearch);
        };
        offload_blocked_jobs(&mut blocked, &mut jobs_by_home);
        if jobs_by_home.is_empty() && local_jobs.is_empty() {
            return Ok(blocked);
        }
        let run_local_jobs = async {
            // Lets the requests be sent before these jobs occupy the thread.
            tokio::task::yield_now().await;
            let (mut blocked, mut jobs_by_home) =
                (self.execute_jobs(local_jobs, slot).await?, JobsByHome::new());
            offload_blocked_jobs(&mut blocked, &mut jobs_by_home);
            slot.release();
            self.call_homes(jobs_by_home).await.map(|()| blocked)
        };
        let ((), late_blocked) =
            Box::pin(async { futures::try_join!(self.call_homes(jobs_by_home), run_local_jobs) }).await?;
        blocked.extend(late_blocked);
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

    fn may_offload(&self, job: &SegmentJob) -> bool {
        job.source.placement.fetch_unit.is_some()
            && !job.was_offloaded
            && !job.run_role.is_counted()
            && job.is_recent()
            && self.request.kind == RequestKind::Search
    }

    fn find_offload_target(&self, topology: &Topology, job: &SegmentJob) -> Option<Arc<Member>> {
        let (peers, placement) = (&self.node.peers, job.source.placement);
        let home = peers.find_home(topology, placement).filter(|_| self.may_offload(job))?;
        // A searcher that is no replica gets the job only because the replicas do not answer.
        let has_failed = !topology.is_serving(placement.unit, self.node.local_member.id)
            && topology.is_serving(placement.unit, home.id);
        (!has_failed && peers.get_delay(home.id) < MAX_HOME_DELAY).then_some(home)
    }

    /// A job that lacks its footer will lack its columns next. A search that may end early loads little.
    fn lacks_many_bytes(&self, job: &SegmentJob) -> bool {
        let is_lookup = self.plans[self.tasks[job.task_index].index as usize].is_identifier_lookup();
        job.count_missing_bytes() >= self.node.config.min_offloaded_bytes
            && (is_lookup || !self.may_end_early())
            || !is_lookup && !self.may_end_early() && self.node.reads.find_open_reader(job).is_none()
    }

    fn count_job_rows(&self, jobs: &[SegmentJob]) -> u64 {
        let count_rows = |job: &SegmentJob| {
            let plan = &self.plans[self.tasks[job.task_index].index as usize];
            estimate_row_count(&job.entry, plan.get_time_range().intersect(job.time_range))
        };
        jobs.iter().map(count_rows).sum()
    }

    /// Executes `jobs` from the front, in steps, until none is left or the rest is worth offloading. Returns the blocked
    /// jobs, and what a million rows took in the last step.
    async fn execute_first_jobs(
        &self,
        jobs: &mut Vec<SegmentJob>,
        slot: &mut InlineSlot<'_>,
    ) -> Result<(Vec<SegmentJob>, Duration)> {
        let (core_count, delay) = (self.node.environment.get_core_count(), self.node.config.offload_delay);
        let get_duration = || self.progress.lock().cost.0 / core_count as u32;
        let (mut blocked, mut remaining_rows, start_duration) =
            (Vec::new(), self.count_job_rows(jobs), get_duration());
        while !jobs.is_empty() {
            let last_index =
                (0..jobs.len()).filter(|index| self.may_offload(&jobs[*index])).nth(core_count - 1);
            let step: Vec<_> = jobs.drain(..last_index.map_or(jobs.len(), |index| index + 1)).collect();
            let (row_count, step_start_duration) = (self.count_job_rows(&step), get_duration());
            blocked.extend(self.execute_jobs(step, slot).await?);
            remaining_rows -= row_count;
            let row_duration = (get_duration() - step_start_duration).mul_f64(1e6 / row_count.max(1) as f64);
            if get_duration() - start_duration >= delay
                && row_duration.mul_f64(remaining_rows as f64 / 1e6) >= delay * MIN_REMAINING_FACTOR
            {
                return Ok((blocked, row_duration));
            }
        }
        Ok((blocked, Duration::ZERO))
    }

    fn call_homes(&self, jobs_by_home: JobsByHome) -> BoxFuture<'_, Result<()>> {
        let calls = try_join_all(jobs_by_home.into_values().map(|(home, jobs)| self.call_home(home, jobs)));
        Box::pin(async { self.ticket.measure_phase(Phase::Leaves, calls).await.map(drop) })
    }

    /// If `home` refuses or is late, this node serves the request too.
    async fn call_home(&self, home: Arc<Member>, mut jobs: Vec<SegmentJob>) -> Result<()> {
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
        let (candidates, send_time) =
            ([home, node.local_member.clone()], node.environment.get_monotonic_time());
        let serve = || node.run_leaf_request(&request);
        let response =
            node.call_leaf(self.ticket, (&candidates, Hedging::IfLate), &home_request, serve).await;
        node.peers.probe_if_silent(&candidates[0], send_time);
        self.merge_leaf_response(&task_indexes, response).map(drop)
    }
}
