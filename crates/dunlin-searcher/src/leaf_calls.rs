//! Hedged calls to leaves, and the record of where their time went. See `journal/where-time-goes.md`.

use std::sync::Arc;

use dunlin_cluster::Member;
use dunlin_core::{MonotonicTime, NodeId, Result};
use dunlin_protocol::Rpc;
use dunlin_scheduler::{LeafTimes, Phase, Ticket};

use crate::messages::{LeafRequest, LeafResponse, RequestHeader, ShardSearchRequest, ShardSearchResponse};
use crate::node::SearcherNode;
use crate::peers::{AttemptError, Hedging, Reply};

pub(crate) trait LeafCall: Clone {
    fn get_header_mut(&mut self) -> &mut RequestHeader;
}

impl LeafCall for LeafRequest {
    fn get_header_mut(&mut self) -> &mut RequestHeader {
        &mut self.header
    }
}

impl LeafCall for ShardSearchRequest {
    fn get_header_mut(&mut self) -> &mut RequestHeader {
        &mut self.header
    }
}

pub(crate) trait TimedResponse {
    fn get_times(&self) -> LeafTimes;
}

impl TimedResponse for LeafResponse {
    fn get_times(&self) -> LeafTimes {
        self.times
    }
}

impl TimedResponse for ShardSearchResponse {
    fn get_times(&self) -> LeafTimes {
        self.times
    }
}

/// Records a call in its ticket when it is dropped, so also if the call is cancelled.
struct CallTimer<'a> {
    node: &'a SearcherNode,
    ticket: &'a Ticket,
    start_time: MonotonicTime,
    leaf: Option<NodeId>,
    /// Of the attempt that was answered.
    times: Option<LeafTimes>,
}

impl Drop for CallTimer<'_> {
    fn drop(&mut self) {
        let phase = if self.times.is_some() { Phase::Hedge } else { Phase::Unanswered };
        let mut times = self.times.unwrap_or_default();
        times.extend_total_time(phase, self.node.environment.get_monotonic_time() - self.start_time);
        self.ticket.record_leaf_call(self.leaf, times);
    }
}

impl SearcherNode {
    /// Sends `request` to `candidates`, as [`crate::peers::Peers::run_hedged`] does. This node's attempt awaits `serve`.
    pub(crate) async fn call_leaf<
        'a,
        T: TimedResponse,
        R: Rpc<Response = Reply<T>> + LeafCall,
        F: Future<Output = Result<T>>,
    >(
        &self,
        ticket: &Ticket,
        (candidates, hedging): (&'a [Arc<Member>], Hedging),
        request: &R,
        serve: impl Fn() -> F,
    ) -> Result<T> {
        let (environment, serve) = (&self.environment, &serve);
        let mut timer = CallTimer {
            node: self,
            ticket,
            start_time: environment.get_monotonic_time(),
            leaf: candidates.first().map(|member| member.id),
            times: None,
        };
        let first_node = timer.leaf;
        let attempt = |member: &'a Arc<Member>| async move {
            let start_time = environment.get_monotonic_time();
            let hedge = (Some(member.id) != first_node).then(|| {
                let mut hedge = Box::new(request.clone());
                hedge.get_header_mut().is_hedge = true;
                hedge
            });
            let response = self.call_or_serve(member, hedge.as_deref().unwrap_or(request), serve()).await?;
            let mut times = response.get_times();
            times.extend_total_time(Phase::Transit, environment.get_monotonic_time() - start_time);
            Ok((member.id, times, response))
        };
        let (leaf, times, response) = self
            .peers
            .run_hedged(candidates, (R::METHOD, hedging), attempt)
            .await
            .map_err(AttemptError::into_error)?;
        (timer.leaf, timer.times) = (Some(leaf), Some(times));
        Ok(response)
    }
}
