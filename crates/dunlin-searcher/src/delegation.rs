//! Passes work to a node that has its bytes, while this node loads them in the background.
//!
//! A request costs about as much as 100 KB of chunks, and a cold search lacks up to tens of megabytes. So a job that
//! lacks much runs on the node from which it would load, unless that node has lately been slow. See
//! `journal/delegation.md`.
//!
//! Invariants: a node delegates a job at most once, and runs it itself if that fails. The parent does not
//! delegate it again.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use dunlin_cluster::Member;
use dunlin_scheduler::{SearchClass, Ticket};

use crate::node::SearcherNode;
use crate::reading::{MAX_ROUND_BYTES, SegmentJob};

/// A job waits for a busy parent as long as its bytes would take from there, at 10 MB/s.
const DELAY_PER_MISSING_BYTE: Duration = Duration::from_nanos(100);
const MAX_PARENT_DELAY: Duration = Duration::from_millis(400);

pub(crate) struct DelegatedJobs {
    pub parent: Arc<Member>,
    pub jobs: Vec<SegmentJob>,
}

impl SearcherNode {
    /// Removes from `blocked` the jobs that other nodes should run, and queues the loads that are due.
    pub(crate) fn take_delegated_jobs(
        &self,
        ticket: &Ticket,
        blocked: &mut Vec<SegmentJob>,
    ) -> Vec<DelegatedJobs> {
        let request_bytes = self.config.delegation_cost_bytes;
        let missing_bytes: u64 = blocked.iter().map(SegmentJob::count_missing_bytes).sum();
        if missing_bytes < request_bytes || ticket.get_class() == SearchClass::Heavy {
            return Vec::new();
        }
        let (loader, mut tree) = (&self.reads.loader, self.reads.loader.create_tree());
        let mut by_parent = BTreeMap::<_, (Arc<Member>, Vec<_>)>::new();
        for job in std::mem::take(blocked) {
            let is_eligible = job.is_recent() && !job.was_delegated && !self.reads.is_on_disk(&job);
            match is_eligible.then(|| tree.find_position(&job.source)).flatten() {
                Some(position) => {
                    by_parent.entry(position.parent.id).or_insert((position.parent, Vec::new())).1.push(job)
                }
                None => blocked.push(job),
            }
        }
        let (mut groups, mut max_bytes) = (Vec::new(), MAX_ROUND_BYTES);
        for (parent, mut jobs) in by_parent.into_values() {
            let missing_bytes: u64 = jobs.iter().map(SegmentJob::count_missing_bytes).sum();
            let max_delay = DELAY_PER_MISSING_BYTE.mul_f64(missing_bytes as f64).min(MAX_PARENT_DELAY);
            if missing_bytes < request_bytes || self.peers.get_delay(parent.id) > max_delay {
                blocked.extend(jobs);
                continue;
            }
            for job in &mut jobs {
                job.was_delegated = true;
                let (segment, byte_count) = (job.source.segment, job.count_missing_bytes());
                let cost = self.delegation_costs.get(&segment).unwrap_or(0) + request_bytes;
                // A draining parent will soon be gone.
                let is_due = max_bytes > 0 && (cost >= byte_count || !parent.is_ready());
                if is_due {
                    loader.load_in_background(job.list_missing_reads());
                    max_bytes = max_bytes.saturating_sub(byte_count);
                }
                self.delegation_costs.insert(segment, if is_due { 0 } else { cost });
            }
            self.metrics.delegations.inc();
            groups.push(DelegatedJobs { parent, jobs });
        }
        groups
    }
}
