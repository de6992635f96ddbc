//! Runs the pass that lists the keys of `terms` aggregations with a `min_doc_count` of 0.
//!
//! Invariant: it reads the same snapshot as the search, with the segments of all times.

use std::sync::Arc;

use dunlin_core::{Error, Result, ShardId, TimeRange, format_error};
use dunlin_query::SearchRequest;
use dunlin_scheduler::InlineSlot;
use dunlin_segment::Shortcut;

use super::{Outcome, RootSearch};
use crate::placement::Placement;

/// See `journal/zero-count-terms.md`.
const MAX_LISTED_ROW_COUNT: u64 = 1_000_000_000;

fn check_row_count(row_count: u64) -> Result<()> {
    if row_count <= MAX_LISTED_ROW_COUNT {
        return Ok(());
    }
    Err(format_error!(
        LimitExceeded,
        "[terms] with a [min_doc_count] of 0 reads every document of the searched indexes, which have \
         {row_count}; the limit is {MAX_LISTED_ROW_COUNT}. Search fewer indexes, or set [min_doc_count] to 1, \
         widen the query's time range and count the recent documents in a [filter] sub-aggregation"
    ))
}

impl RootSearch<'_> {
    /// Whether the search has such aggregations, and its own pass omits times of any index.
    pub(super) fn needs_listing_pass(&self) -> bool {
        self.request.needs_term_listing()
            && (self.request.group_indexes(self.indexes, self.kinds))
                .any(|(request, schema, _)| request.get_time_range(schema) != TimeRange::ALL)
    }

    /// Sets the listed keys of `request`. `placement` has no time bound.
    pub(super) async fn list_zero_count_terms(
        &self,
        placement: &Placement<'_>,
        request: &mut SearchRequest,
        slot: &mut InlineSlot<'_>,
        outcome: &mut Outcome,
        needs_restart: &impl Fn(u32, ShardId, &Error) -> bool,
    ) -> Result<()> {
        check_row_count(placement.tasks.iter().map(|task| u64::from(task.entry.summary.row_count)).sum())?;
        Shortcut::TermListing.record_use();
        let listing = Arc::new(request.create_term_listing_request());
        request.apply_term_listing(self.run_pass(placement, &listing, slot, outcome, needs_restart).await?);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use dunlin_core::ErrorKind;

    use super::*;

    #[test]
    fn refuses_more_than_a_billion_rows() {
        assert!(check_row_count(1_000_000_000).is_ok());
        assert_eq!(check_row_count(1_000_000_001).unwrap_err().kind, ErrorKind::LimitExceeded);
    }
}
