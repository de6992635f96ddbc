//! Chooses between one pass and a pass for each level of `terms` aggregations.
//!
//! Invariant: all passes search the same segments, so the choice does not change a complete result.

use std::sync::Arc;

use dunlin_core::{Error, ErrorKind, Result, ShardId};
use dunlin_query::{SearchRequest, SearchResult, TermsPasses};
use dunlin_scheduler::InlineSlot;
use dunlin_segment::Shortcut;

use super::{Outcome, RootSearch};
use crate::leaf::Execution;
use crate::placement::Placement;
use crate::routing::starts_breadth_first;

impl RootSearch<'_> {
    /// As [`Self::run_pass`], but `terms` that exceed a memory limit are run breadth first.
    pub(super) async fn run_search_passes(
        &self,
        placement: &Placement<'_>,
        request: &Arc<SearchRequest>,
        slot: &mut InlineSlot<'_>,
        outcome: &mut Outcome,
        needs_restart: &impl Fn(u32, ShardId, &Error) -> bool,
    ) -> Result<SearchResult> {
        let level_count = request.count_terms_levels();
        if starts_breadth_first(request) {
            // No pass compiles the aggregations below a level without buckets, and their errors must not depend on the data.
            let schemas = (self.indexes, self.kinds);
            match Execution::new(self.node, self.ticket, self.deadline, request, schemas, &[], false) {
                // The first pass reports it.
                Err(error) if error.kind == ErrorKind::TimedOut => {}
                compiled => drop(compiled?),
            }
        } else {
            match self.run_pass(placement, request, slot, outcome, needs_restart).await {
                Err(error) if error.kind == ErrorKind::LimitExceeded && level_count > 0 => {}
                result => return result,
            }
        }
        Shortcut::TermsPasses.record_use();
        let mut passes = TermsPasses::new(request);
        loop {
            slot.acquire().await;
            let request = Arc::new(passes.create_next_request());
            let result = self.run_pass(placement, &request, slot, outcome, needs_restart).await;
            if let Some(result) = passes.record_outcome(result)? {
                return Ok(result);
            }
        }
    }
}
