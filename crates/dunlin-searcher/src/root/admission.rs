//! Passes the searches of one index with several shards through their [`FanOut`], and tells it what they cost.

use std::sync::Arc;

use dunlin_core::{ErrorKind, MonotonicTime, Result};
use dunlin_protocol::ViewRequirement;
use dunlin_query::RequestKind;
use dunlin_scheduler::Phase;
use dunlin_segment::Shortcut;
use dunlin_views::{Resolved, SnapshotRequest};

use super::RootSearch;
use super::by_shard::SHARD_VIEW_TIMEOUT;
use crate::SearchResponse;
use crate::config::RECENT_SPAN;
use crate::fan_out::{CostClass, FanOut, FanOutRequest, Usage};
use crate::routing::can_search_by_shard;

/// Records the cost of an admitted search when it ends, also if it is cancelled.
struct CostRecorder<'a> {
    search: &'a RootSearch<'a>,
    fan_out: &'a FanOut,
    class: CostClass,
    start_time: MonotonicTime,
    is_answered: bool,
}

impl Drop for CostRecorder<'_> {
    fn drop(&mut self) {
        let (ticket, now) = (self.search.ticket, self.search.node.environment.get_monotonic_time());
        let leaf_times = ticket.get_leaf_calls().slowest_times;
        // A saturated event loop shows as time in transit.
        let core_wait = [Phase::Queue, Phase::PoolQueue, Phase::Transit]
            .into_iter()
            .map(|phase| ticket.get_phase_time(phase) + leaf_times.get_phase_time(phase))
            .sum();
        let usage = Usage {
            cost: ticket.get_total_cpu_time(),
            duration: ticket.measure_duration_without_views(self.start_time),
        };
        self.fan_out.record_usage(self.class, usage, self.is_answered);
        match self.is_answered {
            true => self.fan_out.record_answer(core_wait, now),
            false => self.fan_out.record_failure(core_wait),
        }
    }
}

impl RootSearch<'_> {
    /// Returns `None` unless one index with several shards is searched.
    fn find_fan_out(&self) -> Option<Arc<FanOut>> {
        let [index] = self.indexes else { return None };
        if index.shards.len() < 2 || self.request.kind != RequestKind::Search {
            return None;
        }
        let create_fan_out = || Result::<_>::Ok(Arc::new(FanOut::new(&self.node.environment)));
        self.node.fan_outs.get_or_insert_with(&(index.uuid, self.ticket.get_tenant()), create_fan_out).ok()
    }

    /// The share of the searchers that serve the root's unit.
    fn compute_root_share(&self) -> f64 {
        let topology = self.node.peers.topology.get_topology();
        let root_count = self.unit.map_or(1, |unit| topology.list_serving_replicas(unit).len());
        root_count as f64 / topology.searchers.len().max(root_count).max(1) as f64
    }

    /// Whether an owner of the index gives no view.
    async fn lacks_views(&self) -> bool {
        let request = SnapshotRequest {
            indexes: self.indexes,
            start_time: self.time_range.start,
            session: &self.options.session,
            requirement: ViewRequirement::Recent,
            may_use_lease: true,
            timeout: SHARD_VIEW_TIMEOUT.min(self.compute_view_timeout() / 2),
        };
        match self.ticket.measure_phase(Phase::View, self.node.views.acquire_snapshot(request)).await {
            Resolved::Current(snapshot) => snapshot.parts.iter().any(|part| part.failure.is_some()),
            Resolved::Stale(_) => false,
        }
    }

    /// Returns the response and the number of its leaf requests.
    pub(super) async fn search_current_views(&self) -> Result<Resolved<(SearchResponse, u32)>> {
        let RootSearch { node, ticket, indexes, request, options, time_range, .. } = *self;
        let (environment, start_time) = (&node.environment, node.environment.get_monotonic_time());
        let is_recent = time_range.start >= environment.get_wall_time().saturating_sub(RECENT_SPAN);
        let is_by_shard = can_search_by_shard(indexes, request, options, is_recent);
        // An async search may run for minutes.
        let fan_out = self.find_fan_out().filter(|_| is_by_shard || options.progress_receiver.is_none());
        let Some(fan_out) = fan_out.as_deref() else { return self.search_own_views(None, start_time).await };
        let class = CostClass::new(request, ticket.priority, time_range);
        let is_congested = node.scheduler.is_congested() || node.peers.has_delayed_peer();
        let fan_out_request = FanOutRequest {
            class,
            priority: ticket.priority,
            shard_count: indexes[0].shards.len(),
            root_share: (!is_by_shard).then(|| self.compute_root_share()),
            is_congested,
        };
        let admission =
            fan_out.admit_search(environment, fan_out_request, (self.deadline - start_time) / 2, || {
                Box::pin(self.lacks_views())
            });
        // The permit also covers the fallback below, so that failures let no more searches in.
        let permit = ticket.measure_phase(Phase::Leaves, admission).await?;
        ticket.set_bounded(permit.is_some());
        let mut recorder = CostRecorder {
            search: self,
            fan_out,
            class,
            start_time: environment.get_monotonic_time(),
            is_answered: false,
        };
        let record_refusal = |error: &dunlin_core::Error| {
            if error.kind == ErrorKind::Overloaded && !ticket.refuses_loads() {
                fan_out.record_replica_refusal(fan_out_request, environment.get_monotonic_time());
            }
        };
        let searched = match is_by_shard && permit.is_some() {
            true => Box::pin(self.search_by_shard(fan_out)).await.inspect_err(record_refusal)?,
            false => None,
        };
        Shortcut::SearchByShard.record_use_if(searched.is_some());
        let resolved = match searched {
            Some(searched) => Resolved::Current(searched),
            None => Box::pin(self.search_own_views(Some(fan_out).filter(|_| is_by_shard), start_time))
                .await
                .inspect_err(record_refusal)?,
        };
        recorder.is_answered = matches!(resolved, Resolved::Current(_));
        Ok(resolved)
    }
}
