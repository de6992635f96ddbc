//! Runs `terms` aggregations breadth first: one pass selects the buckets of each level, and their children are
//! collected only inside those. The level of a `terms` aggregation is the number of `terms` aggregations around it.
//!
//! Invariant: on the same rows, the result equals that of a single pass. A bucket's count and rank never depend on a
//! `terms` aggregation inside it, and a hash collision only collects rows that finalization discards.

use super::{Aggregation, AggregationKind, SearchRequest, TermsAggregation};
use crate::partial::MAX_AGGREGATION_BYTES;
use crate::value::hash_integer;
use crate::{AggregationResult, BucketKey, SearchResult, Value};

/// The hash of an empty path of keys.
pub(crate) const ROOT_PATH_HASH: u64 = 0;

/// Past this, most of a single pass would build buckets that are not selected. See `journal/nested-terms.md`.
pub(crate) const MAX_SINGLE_PASS_BYTES: usize = 512 << 10;

/// With more keys, each segment's buckets cost more than two further passes over it, even if they merge into few bytes.
pub(crate) const MAX_SINGLE_PASS_KEY_COUNT: usize = 1_024;

/// Looking up more keys in each row group would cost about as much as hashing its dictionary.
const MAX_LISTED_KEY_COUNT: usize = 128;

pub(crate) fn extend_path_hash(path_hash: u64, key: &Value) -> u64 {
    extend_path_by_hash(path_hash, key.compute_hash())
}

/// For a constant `path_hash`, this is one addition.
#[inline(always)]
pub(crate) fn extend_path_by_hash(path_hash: u64, key_hash: u64) -> u64 {
    hash_integer(path_hash as i64).rotate_left(32).wrapping_add(key_hash)
}

impl TermsAggregation {
    /// With a `min_doc_count` of 0, a key that is not counted would become a candidate without rows.
    fn can_select_keys(&self) -> bool {
        self.min_doc_count > 0 && self.extra_sources.is_empty()
    }

    fn may_be_ordered_by(&self, child: &Aggregation) -> bool {
        self.order.iter().any(|order| order.path.contains(&child.name))
    }
}

impl Aggregation {
    /// For a top-level `terms` aggregation: the number of keys past which a pass that holds over
    /// [`MAX_SINGLE_PASS_BYTES`] fails, so that its children are collected only for the selected keys.
    pub(crate) fn get_single_pass_key_limit(&self) -> Option<usize> {
        let AggregationKind::Terms(terms) = &self.kind else { return None };
        // A sum or an average costs less than a second pass.
        let is_deferred = |child: &Aggregation| {
            !matches!(child.kind, AggregationKind::Metric { .. } | AggregationKind::Pipeline(_))
                && !terms.may_be_ordered_by(child)
        };
        (terms.parent_hashes.is_none() && terms.can_select_keys() && self.children.iter().any(is_deferred))
            .then_some((terms.size as usize).saturating_mul(4))
    }
}

impl SearchRequest {
    pub fn count_terms_levels(&self) -> usize {
        count_levels(&self.aggregations)
    }

    /// Whether this is a single pass, which the first segment with many keys ends.
    pub fn may_restart_breadth_first(&self) -> bool {
        self.get_max_aggregation_bytes() == MAX_SINGLE_PASS_BYTES
            || self.aggregations.iter().any(|aggregation| aggregation.get_single_pass_key_limit().is_some())
    }

    /// The aggregation memory past which the request fails. A single pass over several levels fails early, and is
    /// then run breadth first.
    pub(crate) fn get_max_aggregation_bytes(&self) -> usize {
        let is_single_pass = self.count_terms_levels() > 1 && !has_selection(&self.aggregations);
        if is_single_pass { MAX_SINGLE_PASS_BYTES } else { MAX_AGGREGATION_BYTES }
    }

    /// The request that selects the buckets of `level`, among the keys of `partition` if there is one. Earlier levels
    /// have had [`Self::apply_selection`].
    pub fn create_selection_request(&self, level: usize, partition: Option<(u32, u32)>) -> Self {
        let mut request = Self { from: 0, size: 0, ..self.clone() };
        truncate_levels(&mut request.aggregations, level + 1, partition);
        request
    }

    /// Restricts `level` and its children to the buckets of `results`, those of [`Self::create_selection_request`] for
    /// every partition.
    pub fn apply_selection(&mut self, level: usize, results: &[SearchResult]) {
        let roots: Vec<_> = results.iter().map(|result| (ROOT_PATH_HASH, &result.aggregations[..])).collect();
        assign_parent_hashes(&mut self.aggregations, &roots, level + 1);
    }

    pub(super) fn can_partition_level(&self, level: usize) -> bool {
        has_selectable_terms(&self.aggregations, level)
    }
}

fn has_selectable_terms(aggregations: &[Aggregation], level: usize) -> bool {
    aggregations.iter().any(|aggregation| match &aggregation.kind {
        AggregationKind::Terms(terms) if level == 0 => terms.can_select_keys(),
        _ => has_selectable_terms(&aggregation.children, level - usize::from(is_terms(aggregation))),
    })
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

/// Keeps only the children of the last of `level_count` levels that its order needs, and empties the later levels.
/// Removes pipelines, which could drop a bucket for being empty.
fn truncate_levels(aggregations: &mut Vec<Aggregation>, level_count: usize, partition: Option<(u32, u32)>) {
    aggregations.retain(|aggregation| !is_pipeline(aggregation));
    for aggregation in aggregations {
        match (&mut aggregation.kind, level_count) {
            (AggregationKind::Terms(terms), 0) => {
                (terms.parent_hashes, terms.min_doc_count) = (Some(Vec::new()), 1);
            }
            (AggregationKind::Terms(terms), 1) => {
                terms.key_partition = partition.filter(|_| terms.can_select_keys());
                aggregation.children.retain(|child| terms.may_be_ordered_by(child));
            }
            _ => {}
        }
        let remaining_count = level_count.saturating_sub(is_terms(aggregation).into());
        truncate_levels(&mut aggregation.children, remaining_count, partition);
    }
}

fn list_hashes(buckets: &[(u64, &[AggregationResult])]) -> Vec<u64> {
    let mut hashes: Vec<_> = buckets.iter().map(|bucket| bucket.0).collect();
    hashes.sort_unstable();
    hashes.dedup();
    hashes
}

/// `parents` has the path hash and the results, without pipelines, of each bucket that contains `aggregations`.
/// The results cover `level_count` levels.
fn assign_parent_hashes(
    aggregations: &mut [Aggregation],
    parents: &[(u64, &[AggregationResult])],
    level_count: usize,
) {
    for (index, aggregation) in
        aggregations.iter_mut().filter(|aggregation| !is_pipeline(aggregation)).enumerate()
    {
        if let AggregationKind::Terms(terms) = &mut aggregation.kind {
            terms.parent_hashes = Some(list_hashes(parents));
        }
        let (is_level, mut selected) = (is_terms(aggregation), Vec::new());
        let mut selected_keys = Vec::new();
        if level_count == 0 {
            if !is_level {
                assign_parent_hashes(&mut aggregation.children, parents, 0);
            }
            continue;
        }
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
                selected_keys.extend(keys);
                selected.push((keys.iter().fold(path_hash, extend_path_hash), &bucket.children[..]));
            }
        }
        if let AggregationKind::Terms(terms) = &mut aggregation.kind
            && terms.can_select_keys()
        {
            terms.selected_hashes = Some(list_hashes(&selected));
            selected_keys.sort_unstable();
            selected_keys.dedup();
            terms.selected_keys = (selected_keys.len() <= MAX_LISTED_KEY_COUNT)
                .then(|| selected_keys.into_iter().cloned().collect());
        }
        assign_parent_hashes(&mut aggregation.children, &selected, level_count - usize::from(is_level));
    }
}
