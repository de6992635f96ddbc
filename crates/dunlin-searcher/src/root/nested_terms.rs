//! Chooses between one pass and a pass for each level of nested `terms` aggregations.
//!
//! Invariant: all passes search the same segments, so the choice does not change a complete result.

use std::sync::Arc;

use dunlin_core::{Error, ErrorKind, Result, ShardId};
use dunlin_query::{SearchRequest, SearchResult};
use dunlin_scheduler::InlineSlot;

use super::{Outcome, RootSearch};
use crate::placement::Placement;
use crate::routing::starts_breadth_first;

impl RootSearch<'_> {
    /// As [`Self::run_pass`], but nested `terms` that exceed a memory limit are run breadth first.
    pub(super) async fn run_search_passes(
        &self,
        placement: &Placement<'_>,
        request: &Arc<SearchRequest>,
        slot: &mut InlineSlot<'_>,
        outcome: &mut Outcome,
        needs_restart: &impl Fn(u32, ShardId, &Error) -> bool,
    ) -> Result<SearchResult> {
        let level_count = request.count_terms_levels();
        if !starts_breadth_first(request) {
            match self.run_pass(placement, request, slot, outcome, needs_restart).await {
                Err(error) if error.kind == ErrorKind::LimitExceeded && level_count > 1 => {}
                result => return result,
            }
        }
        slot.acquire().await;
        let mut request = SearchRequest::clone(request);
        for level in 0..level_count - 1 {
            let selection = Arc::new(request.create_selection_request(level));
            let result = self.run_pass(placement, &selection, slot, outcome, needs_restart).await?;
            request.apply_selection(level, &result);
        }
        self.run_pass(placement, &Arc::new(request), slot, outcome, needs_restart).await
    }
}
