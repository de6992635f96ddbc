//! Finds the empty buckets of `terms` aggregations with a `min_doc_count` of 0, in a pass over all rows of the
//! searched indexes. That pass does not depend on the query, so its results are cached across time ranges.
//!
//! Invariant: the listed keys include every key without matches that the aggregation's order can select.

use dunlin_core::limits::MAX_BUCKETS;
use serde::{Deserialize, Serialize};

use super::{
    Aggregation, AggregationKind, BucketOrder, SearchRequest, SortOrder, TermsAggregation, TrackTotalHits,
};
use crate::{AggregationResult, BucketKey, SearchResult};

/// Only the root reads the keys, so they are in no message and no cache key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ListedKeys(#[serde(skip)] pub(crate) Vec<BucketKey>);

impl SearchRequest {
    pub fn needs_term_listing(&self) -> bool {
        !self.collect_zero_count_terms().is_empty()
    }

    pub fn create_term_listing_request(&self) -> Self {
        let create_aggregation = |(index, terms): (usize, &TermsAggregation)| Aggregation {
            name: index.to_string(),
            kind: AggregationKind::Terms(create_listing(terms)),
            children: Vec::new(),
        };
        let aggregations = self.collect_zero_count_terms().into_iter().enumerate().map(create_aggregation);
        Self {
            size: 0,
            track_total_hits: TrackTotalHits::Disabled,
            aggregations: aggregations.collect(),
            partial_fields: self.partial_fields.clone(),
            scans_rows: self.scans_rows,
            ..Self::default()
        }
    }

    /// `result` is that of [`Self::create_term_listing_request`].
    pub fn apply_term_listing(&mut self, result: SearchResult) {
        assign_keys(&mut self.aggregations, &mut result.aggregations.into_iter());
    }
}

/// If no empty bucket precedes a non-empty one with an earlier key, the first `terms.size` keys suffice.
fn create_listing(terms: &TermsAggregation) -> TermsAggregation {
    let is_descending_count =
        |entry: &&BucketOrder| entry.path == "_count" && entry.order == SortOrder::Descending;
    let (size, order) = match terms.order.iter().find(|entry| !is_descending_count(entry)) {
        None => (terms.size, SortOrder::Ascending),
        Some(entry) if entry.path == "_key" => (terms.size, entry.order),
        Some(_) => (MAX_BUCKETS as u32 + 1, SortOrder::Ascending),
    };
    let order = vec![BucketOrder { path: "_key".to_owned(), order }];
    TermsAggregation { size, order, min_doc_count: 1, ..terms.clone() }
}

/// Visits `aggregations` in the order of [`SearchRequest::collect_zero_count_terms`].
fn assign_keys(aggregations: &mut [Aggregation], results: &mut impl Iterator<Item = AggregationResult>) {
    for aggregation in aggregations {
        if let AggregationKind::Terms(terms) = &mut aggregation.kind
            && terms.min_doc_count == 0
            && let Some(AggregationResult::Buckets { buckets, .. }) = results.next()
        {
            terms.listed_keys = Some(ListedKeys(buckets.into_iter().map(|bucket| bucket.key).collect()));
        }
        assign_keys(&mut aggregation.children, results);
    }
}
