//! Runs nested `terms` aggregations breadth first: one pass selects the buckets of each level, and the next level is
//! collected only inside those. The level of a `terms` aggregation is the number of `terms` aggregations around it.
//!
//! Invariant: on the same rows, the result equals that of a single pass. A bucket's count and rank never depend on a
//! `terms` aggregation inside it, and a hash collision only collects rows that finalization discards.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Aggregation, AggregationKind, SearchRequest};
use crate::partial::MAX_AGGREGATION_BYTES;
use crate::{AggregationResult, BucketKey, SearchResult, Value};

/// The hash of an empty path of keys.
pub(crate) const ROOT_PATH_HASH: u64 = 0;

/// Past this, most of a single pass would build buckets that are not selected. See `journal/nested-terms.md`.
const MAX_SINGLE_PASS_BYTES: usize = 512 << 10;

pub(crate) fn extend_path_hash(path_hash: u64, key: &Value) -> u64 {
    xxh3_64_with_seed(&key.compute_hash().to_le_bytes(), path_hash)
}

impl SearchRequest {
    pub fn count_terms_levels(&self) -> usize {
        count_levels(&self.aggregations)
    }

    /// The aggregation memory past which the request fails. A single pass over several levels fails early, and is
    /// then run breadth first.
    pub(crate) fn get_max_aggregation_bytes(&self) -> usize {
        let is_single_pass = self.count_terms_levels() > 1 && !has_selection(&self.aggregations);
        if is_single_pass { MAX_SINGLE_PASS_BYTES } else { MAX_AGGREGATION_BYTES }
    }

    /// The request that selects the buckets of `level`. Earlier levels have had [`Self::apply_selection`].
    pub fn create_selection_request(&self, level: usize) -> Self {
        let mut request = Self { from: 0, size: 0, ..self.clone() };
        truncate_levels(&mut request.aggregations, level + 1);
        request
    }

    /// Restricts the level after `level` to the buckets of `result`, the result of [`Self::create_selection_request`].
    pub fn apply_selection(&mut self, level: usize, result: &SearchResult) {
        assign_parent_hashes(&mut self.aggregations, &[(ROOT_PATH_HASH, &result.aggregations)], level + 2);
    }
}

fn is_terms(aggregation: &Aggregation) -> bool {
    matches!(aggregation.kind, AggregationKind::Terms(_))
}

fn is_pipeline(aggregation: &Aggregation) -> bool {
    matches!(aggregation.kind, AggregationKind::Pipeline(_))
}

fn has_selection(aggregations: &[Aggregation]) -> bool {
    aggregations.iter().any(|aggregation| {
        matches!(&aggregation.kind, AggregationKind::Terms(terms) if terms.parent_hashes.is_some())
            || has_selection(&aggregation.children)
    })
}

fn count_levels(aggregations: &[Aggregation]) -> usize {
    let counts = aggregations
        .iter()
        .map(|aggregation| usize::from(is_terms(aggregation)) + count_levels(&aggregation.children));
    counts.max().unwrap_or(0)
}

/// Empties the levels after the first `level_count`. Removes pipelines, which could drop a bucket for being empty.
fn truncate_levels(aggregations: &mut Vec<Aggregation>, level_count: usize) {
    aggregations.retain(|aggregation| !is_pipeline(aggregation));
    for aggregation in aggregations {
        if let (AggregationKind::Terms(terms), 0) = (&mut aggregation.kind, level_count) {
            (terms.parent_hashes, terms.min_doc_count) = (Some(Vec::new()), 1);
        }
        let remaining_count = level_count.saturating_sub(is_terms(aggregation).into());
        truncate_levels(&mut aggregation.children, remaining_count);
    }
}

fn list_hashes(buckets: &[(u64, &[AggregationResult])]) -> Vec<u64> {
    let mut hashes: Vec<_> = buckets.iter().map(|bucket| bucket.0).collect();
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}

/// `parents` has the path hash and the results, without pipelines, of each bucket that contains `aggregations`.
fn assign_parent_hashes(
    aggregations: &mut [Aggregation],
    parents: &[(u64, &[AggregationResult])],
    level_count: usize,
) {
    if level_count == 0 {
        return;
    }
    for (index, aggregation) in
        aggregations.iter_mut().filter(|aggregation| !is_pipeline(aggregation)).enumerate()
    {
        if let AggregationKind::Terms(terms) = &mut aggregation.kind {
            terms.parent_hashes = Some(list_hashes(parents));
        }
        let (is_level, mut selected) = (is_terms(aggregation), Vec::new());
        for &(path_hash, results) in parents {
            let buckets = match results.get(index) {
                Some(AggregationResult::Buckets { buckets, .. }) => &buckets[..],
                Some(AggregationResult::SingleBucket(bucket)) => std::slice::from_ref(bucket),
                _ => &[],
            };
            for bucket in buckets {
                let keys = match &bucket.key {
                    BucketKey::Value(key) if is_level => std::slice::from_ref(key),
                    BucketKey::Composite(keys) if is_level => &keys[..],
                    _ => &[],
                };
                selected.push((keys.iter().fold(path_hash, extend_path_hash), &bucket.children[..]));
            }
        }
        // With a `min_doc_count` of 0, a key that is not counted would become a candidate without rows.
        if let (AggregationKind::Terms(terms), 2..) = (&mut aggregation.kind, level_count)
            && terms.min_doc_count > 0
            && terms.extra_sources.is_empty()
        {
            terms.selected_hashes = Some(list_hashes(&selected));
        }
        assign_parent_hashes(&mut aggregation.children, &selected, level_count - usize::from(is_level));
    }
}
