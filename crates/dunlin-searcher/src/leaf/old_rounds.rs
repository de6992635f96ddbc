//! How a search loads segments older than the last hour, for which each round waits for the store.
//!
//! A search that fits one round spends bytes to save rounds: it reads its likely hits early. A larger one is bound
//! by bytes: it reads as few as it can, in concurrent batches. See `journal/cold-search.md`.

use std::sync::atomic::Ordering;

use dunlin_core::TimeRange;
use dunlin_protocol::SegmentLocation;
use dunlin_query::ReadStrategy;

use super::{Execution, estimate_row_count};
use crate::messages::SegmentTask;
use crate::read_path::RoundPlan;
use crate::reading::SegmentJob;

/// A search for the first hits in time expects them among this many rows for each, up to the maximum.
const LIKELY_ROWS_PER_HIT: u64 = 400;
const MAX_LIKELY_HIT_ROWS: u64 = 65_536;
/// A look-up of up to this many segments takes each through its rounds apart, so that the segment with the
/// hits does not wait for the slowest read of the others. More segments would need too many requests to peers.
const MAX_INDEPENDENT_JOB_COUNT: usize = 32;
/// A batch of a large scan ends with the segment that reaches the bytes per core divided by this.
const BATCHES_PER_CORE: u64 = 12;

impl Execution<'_> {
    pub(super) fn select_read_strategy(&self, job: &SegmentJob) -> ReadStrategy {
        match self.likely_hit_times.get().filter(|_| !job.is_recent()) {
            Some(&likely_hit_times) => ReadStrategy {
                likely_hit_times,
                defers_hit_columns: self.is_large_scan.load(Ordering::Relaxed),
                skips_missing_postings: self.is_large_scan.load(Ordering::Relaxed),
                ..ReadStrategy::default()
            },
            None => ReadStrategy { is_fetched_elsewhere: job.is_recent(), ..ReadStrategy::default() },
        }
    }

    /// `blocked` has a job that is not recent. Returns `None` if the jobs load together.
    pub(super) fn plan_old_round(
        &self,
        blocked: &mut Vec<SegmentJob>,
        may_end_early: bool,
    ) -> Option<RoundPlan> {
        if !self.plans.iter().any(|plan| plan.has_hits_in_time_order()) {
            // Neighbours in a bundle share a request only within one round or batch.
            blocked.sort_by_key(|job| match job.source.location {
                SegmentLocation::Committed { object, offset } => {
                    Some((job.source.segment.shard, object, offset))
                }
                SegmentLocation::Fresh => None,
            });
        }
        if self.plans.iter().all(|plan| plan.is_identifier_lookup()) {
            return match blocked.len() {
                concurrency @ 2..=MAX_INDEPENDENT_JOB_COUNT => {
                    let batches = blocked.drain(..).map(|job| vec![job]).collect();
                    Some(RoundPlan::Split { batches, concurrency, waits_for_first_batch: false })
                }
                _ => None,
            };
        }
        self.likely_hit_times.get_or_init(|| self.find_likely_hit_times());
        let byte_count: u64 = blocked.iter().map(SegmentJob::count_missing_bytes).sum();
        let bytes_per_core = self.node.config.old_round_bytes_per_core;
        if may_end_early || byte_count <= bytes_per_core {
            return None;
        }
        if !self.is_large_scan.swap(true, Ordering::Relaxed) {
            return Some(RoundPlan::Restart);
        }
        let min_batch_bytes = bytes_per_core / BATCHES_PER_CORE;
        let (mut batches, mut batch_bytes) = (Vec::<Vec<_>>::new(), min_batch_bytes);
        for mut job in blocked.drain(..) {
            if batch_bytes >= min_batch_bytes {
                batches.push(Vec::new());
                batch_bytes = 0;
            }
            job.source.is_in_large_scan = batches.len() > 1;
            batch_bytes += job.count_missing_bytes();
            batches.last_mut().expect("the first job starts a batch").push(job);
        }
        let max_bytes = bytes_per_core * self.node.environment.get_core_count() as u64;
        let concurrency = (batches.len() as u64 * max_bytes / byte_count).max(1);
        let waits_for_first_batch = self.plans.iter().all(|plan| plan.has_hits_in_time_order());
        Some(RoundPlan::Split { batches, concurrency: concurrency as usize, waits_for_first_batch })
    }

    /// The end of the time range from which hits are taken, with about `LIKELY_ROWS_PER_HIT` rows for each.
    fn find_likely_hit_times(&self) -> TimeRange {
        let tasks = self.tasks.iter().filter(|task| !task.skips_hits);
        let get_range = |task: &SegmentTask| {
            self.plans[task.index as usize].get_time_range().intersect(task.entry.summary.time_range)
        };
        let searched = tasks.clone().fold(TimeRange::EMPTY, |range, task| range.extend(get_range(task)));
        if !self.plans.iter().all(|plan| plan.has_hits_in_time_order()) || searched.is_empty() {
            return TimeRange::EMPTY;
        }
        let row_count = (self.request.get_hit_limit() as u64 * LIKELY_ROWS_PER_HIT).min(MAX_LIKELY_HIT_ROWS);
        let create_range = |length: u64| match self.request.prefers_oldest_first() {
            true => TimeRange { end: searched.start.saturating_add_unsigned(length), ..searched },
            false => TimeRange { start: searched.end.saturating_sub_unsigned(length), ..searched },
        };
        let is_too_long = |length| {
            let range = create_range(length);
            let parts = tasks.clone().map(|task| (task, get_range(task).intersect(range)));
            let counts = parts
                .filter(|part| !part.1.is_empty())
                .map(|(task, part)| estimate_row_count(&task.entry, part));
            counts.sum::<u64>() > row_count
        };
        // The greatest length that is not too long, bit by bit, to about a millisecond.
        let length = (20..63)
            .rev()
            .fold(0, |length, bit| if is_too_long(length | 1 << bit) { length } else { length | 1 << bit });
        create_range(length)
    }
}
