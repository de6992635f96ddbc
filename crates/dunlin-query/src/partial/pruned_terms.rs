//! Lets a row group or a node's response omit the rare keys of a `terms` aggregation, and the root prove that none of them
//! belongs to the result. Without that proof the root repeats the pass. See `journal/term-pruning.md`.
//!
//! Invariant: the true count of a key is at least its listed count, or 0 if it is not listed, and exceeds that by at most
//! `error_bound` minus its `resolved_error`.

use std::hash::{Hash, Hasher};

use dunlin_core::{Result, check_step, format_error};
use dunlin_segment::{Shortcut, StringColumn};
use serde::{Deserialize, Serialize};

use super::{
    PartialAggregation, PartialBucket, PartialResult, TermOrder, WORK_PER_BUCKET, get_list_heap_size,
    merge_lists, select_terms,
};
use crate::{
    Aggregation, AggregationKind, BucketKey, SearchRequest, SortOrder, TermPruning, TermsAggregation, Value,
};

/// An omitted key has at most this fraction of the count of the node's last selected key.
const MIN_COUNT_RATIO: u64 = 8;
/// For a larger `size`, the listed keys would be most of the keys.
const MAX_PRUNED_SIZE: u32 = 1_024;
/// A row group omits the keys that have up to a quarter of the count at [`GroupPruning::rank`], if that is at least this. A key
/// with that mean count is then omitted by chance from under one group in 2,000.
const MIN_GROUP_RANK_COUNT: u32 = 16;
const MIN_GROUP_RANK: usize = 16;
/// Fewer keys are cheaper to copy and merge as a run than to select.
const MIN_GROUP_KEY_COUNT: usize = 768;
const BY_DESCENDING_COUNT: TermOrder = (Some(SortOrder::Descending), SortOrder::Ascending);

#[derive(Clone, Debug, Serialize, Deserialize)]
struct ListedTerm {
    /// Its count is 0 for a required key without rows.
    bucket: PartialBucket,
    /// The sum of the bounds of the parts that have listed this key.
    resolved_error: u64,
}

/// The merged counts of the parts, which are row groups or responses, that have omitted keys.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct PrunedTerms {
    /// In ascending order of distinct keys.
    terms: Vec<ListedTerm>,
    /// The sum over the parts of the largest count that each may have omitted.
    error_bound: u64,
    /// The sum of all omitted counts.
    omitted_count: u64,
}

impl TermsAggregation {
    /// Past this, the counts are too even for pruning to save much or to select the keys.
    fn get_listed_key_limit(&self) -> usize {
        64 * self.size as usize + 256
    }

    fn is_prunable(&self) -> bool {
        (1..=MAX_PRUNED_SIZE).contains(&self.size)
            && self.max_doc_count.is_none()
            && self.extra_sources.is_empty()
            && self.selected_hashes.is_none()
            && self.find_term_order().is_some_and(|order| order.0 == Some(SortOrder::Descending))
    }
}

impl Aggregation {
    fn find_prunable_terms(&self) -> Option<&TermsAggregation> {
        let AggregationKind::Terms(terms) = &self.kind else { return None };
        // Any other child is collected only for the selected keys, if there are many.
        let has_only_statistics =
            self.children.iter().all(|child| matches!(child.kind, AggregationKind::Metric { .. }));
        (terms.pruning != TermPruning::Disabled && terms.is_prunable() && has_only_statistics)
            .then_some(terms)
    }

    /// For a top-level aggregation.
    pub(crate) fn find_group_pruning(&self) -> Option<GroupPruning> {
        let terms = self.find_prunable_terms().filter(|_| self.children.is_empty())?;
        Some(GroupPruning {
            rank: (terms.size as usize * 5 / 4).next_power_of_two().max(MIN_GROUP_RANK),
            required_keys: match &terms.pruning {
                TermPruning::Guided { required_keys } => required_keys.clone(),
                _ => Vec::new(),
            },
        })
    }
}

impl SearchRequest {
    /// This request, with permission to omit rare keys. `None` if no aggregation could. Its caller must use
    /// [`PartialResult::resolve_pruned_terms`], and afford a second search of the same rows.
    pub fn create_pruning_request(&self) -> Option<Self> {
        let is_prunable = |aggregation: &Aggregation| matches!(&aggregation.kind, AggregationKind::Terms(terms) if terms.is_prunable());
        let mut request =
            (!self.scans_rows && self.aggregations.iter().any(is_prunable)).then(|| self.clone())?;
        for aggregation in &mut request.aggregations {
            if let AggregationKind::Terms(terms) = &mut aggregation.kind
                && terms.is_prunable()
            {
                terms.pruning = TermPruning::Unguided;
            }
        }
        Some(request)
    }

    /// Adds what [`PartialResult::prune_terms`] depends on, and the plan's cache key omits.
    pub fn hash_term_pruning(&self, hasher: &mut impl Hasher) {
        for terms in self.aggregations.iter().map(Aggregation::find_prunable_terms) {
            terms.map(|terms| (terms.size, &terms.pruning)).hash(hasher);
        }
    }
}

/// What a segment's result depends on if its row groups omit keys.
#[derive(Hash)]
pub(crate) struct GroupPruning {
    /// Above `size`. Similar sizes have the same, so that they share cached results.
    rank: usize,
    required_keys: Vec<Value>,
}

impl GroupPruning {
    /// The frequent and the required entries of the sorted dictionary `strings`, each of whose entries is a key. `counts` is
    /// by ordinal. `None` if listing them would not be much cheaper than listing all.
    pub fn select_entries(&self, strings: &StringColumn, counts: &[u32]) -> Option<PrunedTerms> {
        let key_count = counts.iter().filter(|&&count| count > 0).count();
        if key_count < MIN_GROUP_KEY_COUNT {
            return None;
        }
        let mut large_counts =
            Vec::from_iter(counts.iter().copied().filter(|&count| count >= MIN_GROUP_RANK_COUNT));
        if large_counts.len() < self.rank {
            return None;
        }
        let error_bound =
            *large_counts.select_nth_unstable_by(self.rank - 1, |left, right| right.cmp(left)).1 / 4;
        let mut ordinals =
            Vec::from_iter((0..).zip(counts).filter(|entry| *entry.1 > error_bound).map(|entry| entry.0));
        if 4 * (ordinals.len() + self.required_keys.len()) > key_count {
            return None;
        }
        let (mut buffer, mut absent_keys) = (Vec::new(), Vec::new());
        for key in &self.required_keys {
            let Value::String(text) = key else { continue };
            match strings.find_sorted_entry(text.as_bytes(), &mut buffer) {
                Some(ordinal) => ordinals.push(ordinal),
                None => absent_keys.push((key.clone(), 0)),
            }
        }
        ordinals.sort();
        ordinals.dedup();
        let read_entry = |ordinal: u32| {
            let count = counts.get(ordinal as usize).copied().unwrap_or(0);
            (Value::String(strings.get_entry(ordinal, &mut buffer).to_owned()), u64::from(count))
        };
        let create_bucket =
            |(key, doc_count)| PartialBucket { key: BucketKey::Value(key), doc_count, children: Vec::new() };
        let mut buckets =
            Vec::from_iter(ordinals.into_iter().map(read_entry).chain(absent_keys).map(create_bucket));
        if !self.required_keys.is_empty() {
            buckets.sort_by(|left, right| left.key.cmp(&right.key));
        }
        let listed_count: u64 = buckets.iter().map(|bucket| bucket.doc_count).sum();
        let omitted_count = counts.iter().map(|&count| u64::from(count)).sum::<u64>() - listed_count;
        Shortcut::TermPruning.record_use();
        Some(PrunedTerms::from_buckets(buckets, error_bound.into(), omitted_count))
    }
}

impl PartialAggregation {
    /// See [`select_terms`]. `None` unless this is a result of `terms` that has rows.
    fn select_frequent_buckets(
        &self,
        size: usize,
        min_count: u64,
    ) -> Result<Option<(Vec<PartialBucket>, u64)>> {
        let Self::Buckets(buckets) = self else {
            return self.select_counted_buckets(size, min_count, BY_DESCENDING_COUNT);
        };
        check_step(buckets.len())?;
        let counts = buckets.iter().map(|bucket| bucket.doc_count).enumerate();
        let (selected, other_count) = select_terms(counts, size, min_count, BY_DESCENDING_COUNT, usize::cmp);
        Ok(Some((selected.into_iter().map(|(index, _)| buckets[index].clone()).collect(), other_count)))
    }

    /// For a result of `terms`: one bucket for each of the distinct `keys` that has rows, in no order.
    fn find_buckets(&self, keys: &[BucketKey]) -> Vec<PartialBucket> {
        match self {
            _ if keys.is_empty() => Vec::new(),
            Self::TermCounts(counts) => counts.find_buckets(keys),
            Self::IntegerCounts(counts) => counts.find_buckets(keys),
            Self::Buckets(buckets) => {
                let indexes =
                    keys.iter().flat_map(|key| buckets.binary_search_by(|bucket| bucket.key.cmp(key)));
                indexes.map(|index| buckets[index].clone()).collect()
            }
            _ => Vec::new(),
        }
    }
}

impl PrunedTerms {
    /// The frequent keys of `partial`, and each of `required_keys`. `None` if no keys stand out.
    fn from_frequent_keys(
        partial: &PartialAggregation,
        terms: &TermsAggregation,
        required_keys: &[&Value],
    ) -> Result<Option<Self>> {
        let size = terms.size as usize;
        let sample_length = 2 * size + 16;
        let Some((sample, _)) = partial.select_frequent_buckets(sample_length, 1)? else {
            return Ok(None);
        };
        let mut counts = Vec::from_iter(sample.iter().map(|bucket| bucket.doc_count));
        counts.sort_unstable_by(|left, right| right.cmp(left));
        let (Some(last_selected_count), Some(last_sampled_count)) =
            (counts.get(size - 1), counts.get(sample_length - 1))
        else {
            return Ok(None);
        };
        // The second term keeps the bound low where a few keys are frequent on this node only.
        let error_bound = (last_selected_count / MIN_COUNT_RATIO).min((last_sampled_count / 4).max(1));
        if error_bound == 0 {
            return Ok(None);
        }
        let limit = terms.get_listed_key_limit();
        let frequent = partial.select_frequent_buckets(limit, error_bound + 1)?;
        let Some((mut buckets, mut omitted_count)) =
            frequent.filter(|(buckets, omitted_count)| buckets.len() < limit && *omitted_count > 0)
        else {
            return Ok(None);
        };
        // A float or a date may equal an integer of `partial`, so its absence there is not reported.
        let keys = required_keys.iter().filter(|key| matches!(key, Value::String(_) | Value::Integer(_)));
        let mut rare_keys = Vec::from_iter(keys.map(|&key| BucketKey::Value(key.clone())));
        rare_keys.retain(|key| buckets.binary_search_by(|bucket| bucket.key.cmp(key)).is_err());
        rare_keys.sort();
        rare_keys.dedup();
        let rare_buckets = partial.find_buckets(&rare_keys);
        omitted_count =
            omitted_count.saturating_sub(rare_buckets.iter().map(|bucket| bucket.doc_count).sum());
        buckets.extend(rare_buckets);
        buckets.extend(rare_keys.into_iter().map(|key| PartialBucket {
            key,
            doc_count: 0,
            children: Vec::new(),
        }));
        // The sort is stable, so a key's bucket with rows precedes its empty one.
        buckets.sort_by(|left, right| left.key.cmp(&right.key));
        buckets.dedup_by(|later, earlier| later.key == earlier.key);
        Ok(Some(Self::from_buckets(buckets, error_bound, omitted_count)))
    }

    fn from_buckets(buckets: Vec<PartialBucket>, error_bound: u64, omitted_count: u64) -> Self {
        let terms = buckets.into_iter().map(|bucket| ListedTerm { bucket, resolved_error: error_bound });
        Self { terms: terms.collect(), error_bound, omitted_count }
    }

    pub fn is_empty(&self) -> bool {
        self.error_bound == 0
    }

    pub fn merge(&mut self, other: &Self) {
        self.error_bound = self.error_bound.saturating_add(other.error_bound);
        self.omitted_count = self.omitted_count.saturating_add(other.omitted_count);
        let mut own_terms = std::mem::take(&mut self.terms).into_iter().peekable();
        self.terms.reserve(own_terms.len().max(other.terms.len()));
        for term in &other.terms {
            let key = &term.bucket.key;
            self.terms.extend(std::iter::from_fn(|| own_terms.next_if(|own| own.bucket.key < *key)));
            let Some(mut own) = own_terms.next_if(|own| own.bucket.key == *key) else {
                self.terms.push(term.clone());
                continue;
            };
            if let (BucketKey::Value(own_key), BucketKey::Value(key)) = (&mut own.bucket.key, key) {
                own_key.unify_type(key);
            }
            own.bucket.doc_count += term.bucket.doc_count;
            own.resolved_error = own.resolved_error.saturating_add(term.resolved_error);
            merge_lists(&mut own.bucket.children, &term.bucket.children, &[]);
            self.terms.push(own);
        }
        self.terms.extend(own_terms);
    }

    /// Moves the frequent keys of `partial` here, and discards the others. Returns false, having changed nothing, if no keys
    /// stand out.
    fn add_frequent_keys(
        &mut self,
        partial: &mut PartialAggregation,
        terms: &TermsAggregation,
    ) -> Result<bool> {
        let mut required_keys = Vec::from_iter(self.terms.iter().filter_map(ListedTerm::get_key));
        if let TermPruning::Guided { required_keys: keys } = &terms.pruning {
            required_keys.extend(keys);
        }
        let Some(pruned) = Self::from_frequent_keys(partial, terms, &required_keys)? else {
            return Ok(false);
        };
        self.merge(&pruned);
        *partial = PartialAggregation::Empty;
        Ok(true)
    }

    /// The listed terms that may be selected, or `None` if an unlisted key may be.
    fn list_candidates(&self, terms: &TermsAggregation) -> Option<Vec<&ListedTerm>> {
        let mut counts = Vec::from_iter(self.terms.iter().map(|term| term.bucket.doc_count));
        counts.sort_unstable_by(|left, right| right.cmp(left));
        let last_count = counts.get((terms.size as usize).wrapping_sub(1)).copied();
        let min_count = last_count.unwrap_or(0).max(terms.min_doc_count);
        let may_be_selected =
            |term: &&ListedTerm| term.bucket.doc_count.saturating_add(self.get_error(term)) >= min_count;
        (self.error_bound < min_count).then(|| self.terms.iter().filter(may_be_selected).collect())
    }

    fn get_error(&self, term: &ListedTerm) -> u64 {
        self.error_bound.saturating_sub(term.resolved_error)
    }

    /// The omitted counts get the key `Value::Missing`, which finalization only adds to the count of the other keys.
    fn into_buckets(self) -> Vec<PartialBucket> {
        let mut buckets = Vec::from_iter(self.terms.into_iter().map(|term| term.bucket));
        buckets.retain(|bucket| bucket.doc_count > 0);
        let key = BucketKey::Value(Value::Missing);
        let index = buckets.partition_point(|bucket| bucket.key < key);
        buckets.insert(index, PartialBucket { key, doc_count: self.omitted_count, children: Vec::new() });
        buckets
    }

    pub fn get_heap_size(&self) -> usize {
        self.terms.iter().map(|term| term.bucket.get_memory_size() + size_of::<u64>()).sum()
    }
}

impl ListedTerm {
    fn get_key(&self) -> Option<&Value> {
        if let BucketKey::Value(key) = &self.bucket.key { Some(key) } else { None }
    }
}

impl PartialResult {
    /// Before this result is sent to another node: omits the rare keys of each top-level `terms` aggregation that takes at
    /// least `min_bytes`.
    pub fn prune_terms(&mut self, request: &SearchRequest, min_bytes: usize) -> Result<()> {
        if self.aggregation_bytes < min_bytes {
            return Ok(());
        }
        for (index, (partial, aggregation)) in
            (0..).zip(self.aggregations.iter_mut().zip(&request.aggregations))
        {
            let terms = aggregation.find_prunable_terms().filter(|_| partial.get_heap_size() >= min_bytes);
            let Some(terms) = terms else { continue };
            let mut pruned = self.pruned_terms.remove(&index).unwrap_or_default();
            Shortcut::TermPruning.record_use_if(pruned.add_frequent_keys(partial, terms)?);
            self.pruned_terms.extend((!pruned.is_empty()).then_some((index, pruned)));
        }
        self.update_aggregation_bytes();
        Ok(())
    }

    /// Returns `None` if the omitted keys cannot change the result. Otherwise its counts are lower bounds, and the returned request
    /// replaces `request`. The second replacement omits no key.
    pub fn resolve_pruned_terms(&mut self, request: &SearchRequest) -> Result<Option<SearchRequest>> {
        if self.pruned_terms.is_empty() {
            return Ok(None);
        }
        let (mut is_exact, mut guided_prunings) = (true, vec![None; request.aggregations.len()]);
        for (index, mut pruned) in std::mem::take(&mut self.pruned_terms) {
            let terms = request.aggregations.get(index as usize).and_then(Aggregation::find_prunable_terms);
            let (Some(terms), Some(partial)) = (terms, self.aggregations.get_mut(index as usize)) else {
                return Err(format_error!(
                    Internal,
                    "a node has omitted keys of aggregation {index}, which needs all"
                ));
            };
            if !pruned.add_frequent_keys(partial, terms)? {
                pruned.merge(&PrunedTerms::from_buckets(partial.list_buckets().into_owned(), 0, 0));
            }
            check_step(WORK_PER_BUCKET * pruned.terms.len())?;
            let candidates = pruned.list_candidates(terms);
            is_exact &=
                candidates.as_ref().is_some_and(|terms| terms.iter().all(|term| pruned.get_error(term) == 0));
            guided_prunings[index as usize] = candidates
                .filter(|candidates| candidates.len() < terms.get_listed_key_limit())
                .map(|candidates| {
                    let required_keys =
                        candidates.into_iter().filter_map(ListedTerm::get_key).cloned().collect();
                    TermPruning::Guided { required_keys }
                });
            *partial = PartialAggregation::Buckets(pruned.into_buckets());
        }
        self.update_aggregation_bytes();
        if is_exact {
            return Ok(None);
        }
        let mut request = request.clone();
        for (aggregation, guided) in request.aggregations.iter_mut().zip(guided_prunings) {
            if let AggregationKind::Terms(terms) = &mut aggregation.kind {
                terms.pruning = guided
                    .filter(|_| terms.pruning == TermPruning::Unguided)
                    .unwrap_or(TermPruning::Disabled);
            }
        }
        Ok(Some(request))
    }

    pub(crate) fn update_aggregation_bytes(&mut self) {
        self.aggregation_bytes = get_list_heap_size(&self.aggregations)
            + get_list_heap_size(&self.term_lists)
            + self.pruned_terms.values().map(PrunedTerms::get_heap_size).sum::<usize>();
    }
}
