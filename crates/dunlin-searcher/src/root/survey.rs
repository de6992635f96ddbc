//! Runs the passes that `auto_date_histogram` and `significant_terms` need before the search.

use std::sync::Arc;

use dunlin_core::{Error, Result, SegmentId, ShardId};
use dunlin_query::SearchRequest;
use dunlin_scheduler::InlineSlot;
use dunlin_views::Snapshot;

use super::{Outcome, RootSearch};
use crate::routing::compute_time_range;

impl RootSearch<'_> {
    /// Completes the aggregations of `request`. If it [`SearchRequest::reads_all_times`], so does `snapshot`.
    pub(super) async fn run_survey(
        &self,
        (snapshot, is_excluded): (&Snapshot, impl Fn(SegmentId) -> bool),
        request: &mut SearchRequest,
        slot: &mut InlineSlot<'_>,
        outcome: &mut Outcome,
        needs_restart: &impl Fn(u32, ShardId, &Error) -> bool,
    ) -> Result<()> {
        let mut results = Vec::new();
        for pass in request.create_survey_requests().map(Arc::new) {
            let time_range = compute_time_range(&pass, self.indexes, self.kinds);
            let mut placement = self.node.create_placement(self.unit, self.indexes, time_range);
            placement.add_snapshot(snapshot, &pass, &is_excluded);
            results.push(self.run_search_passes(&placement, &pass, slot, outcome, needs_restart).await?);
        }
        let options = crate::leaf::create_step_options(self.ticket, self.options.allow_partial_results);
        self.ticket.limits.run_step(options, || request.apply_survey(results))
    }
}
