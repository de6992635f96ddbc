//! The results of `auto_date_histogram` and `significant_terms`, whose requests a survey has completed.

use dunlin_core::{Result, check_step, convert_from_milliseconds};

use super::{Candidate, Finalizer, ParentBucket, check_bucket_count, list_histogram_keys, pipeline};
use crate::partial::{PartialBucket, WORK_PER_BUCKET, merge_lists};
use crate::*;

/// The JLH score: the absolute rise of the term's frequency, times its relative rise.
fn compute_score(term_counts: [u64; 2], row_counts: [u64; 2]) -> f64 {
    // A filtered background may lack the term.
    let [foreground, background] = [0, 1].map(|set| term_counts[set].max(1) as f64 / row_counts[set] as f64);
    let score = (foreground - background) * (foreground / background);
    if score.is_finite() { score } else { 0.0 }
}

impl Finalizer<'_> {
    fn finalize_candidates(
        &mut self,
        aggregation: &Aggregation,
        candidates: &[&PartialBucket],
        parent: Option<ParentBucket>,
    ) -> Result<Vec<Bucket>> {
        self.bucket_count += candidates.len();
        check_bucket_count(self.bucket_count)?;
        let candidates = candidates.iter().map(|bucket| Candidate::new(&bucket.key, Some(bucket)));
        let buckets = candidates.map(|candidate| self.finalize_bucket(aggregation, &candidate, parent));
        let mut buckets = buckets.collect::<Result<_>>()?;
        pipeline::apply_parent_pipelines(&aggregation.children, &mut buckets)?;
        Ok(buckets)
    }

    /// Merges consecutive `units`, from the first one with a row.
    pub(super) fn finalize_auto_histogram(
        &mut self,
        aggregation: &Aggregation,
        histogram: &AutoDateHistogramAggregation,
        units: &[PartialBucket],
        parent: Option<ParentBucket>,
    ) -> Result<AggregationResult> {
        let rounding = histogram.get_rounding().compile()?;
        let read_key = |value: &Value| if let Value::Integer(key) = *value { Some(key) } else { None };
        let starts = list_histogram_keys(units, 0, read_key, [None; 2], |start| rounding.next_bucket(start))?;
        let (_, symbol, multiples) =
            AUTO_UNITS.into_iter().find(|entry| entry.0 == histogram.unit).unwrap_or(AUTO_UNITS[0]);
        let min_multiple = starts.len().div_ceil(histogram.max_bucket_count as usize);
        let multiple =
            multiples.iter().copied().find(|&multiple| multiple >= min_multiple).unwrap_or(min_multiple);
        let (mut merged, mut units) = (Vec::new(), units.iter().peekable());
        for starts in starts.chunks(multiple) {
            let key = BucketKey::Value(Value::Date(convert_from_milliseconds(starts[0])));
            let mut bucket = PartialBucket { key, doc_count: 0, children: Vec::new() };
            let last_key = BucketKey::Value(Value::Integer(starts[starts.len() - 1]));
            while let Some(unit) = units.next_if(|unit| unit.key <= last_key) {
                bucket.doc_count += unit.doc_count;
                merge_lists(&mut bucket.children, &unit.children, &aggregation.children);
                check_step(WORK_PER_BUCKET)?;
            }
            merged.push(bucket);
        }
        let buckets = self.finalize_candidates(aggregation, &Vec::from_iter(&merged), parent)?;
        let details = Some(Box::new(BucketDetails::Interval(format!("{multiple}{symbol}"))));
        Ok(AggregationResult::Buckets { buckets, other_doc_count: 0, details })
    }

    pub(super) fn finalize_significant_terms(
        &mut self,
        aggregation: &Aggregation,
        SignificantTermsAggregation { terms, background, .. }: &SignificantTermsAggregation,
        buckets: &[PartialBucket],
        parent: Option<ParentBucket>,
    ) -> Result<AggregationResult> {
        let (foreground_count, background_count) =
            (parent.map_or(background.match_count, |parent| parent.doc_count), background.row_count);
        let score_term = |key: &BucketKey, count| {
            let term_count = background.count_term(key);
            (compute_score([count, term_count], [foreground_count, background_count]), term_count)
        };
        let mut scored = Vec::new();
        for bucket in buckets.iter().filter(|bucket| bucket.doc_count >= terms.min_doc_count) {
            check_step(WORK_PER_BUCKET)?;
            let score = score_term(&bucket.key, bucket.doc_count).0;
            scored.extend((score > 0.0).then_some((score, bucket)));
        }
        // The sort is stable, so ties stay ascending by key.
        scored.sort_by(|left, right| right.0.total_cmp(&left.0));
        let candidates = Vec::from_iter(scored.iter().take(terms.size as usize).map(|entry| entry.1));
        let buckets = self.finalize_candidates(aggregation, &candidates, parent)?;
        let scores = buckets.iter().map(|bucket| score_term(&bucket.key, bucket.doc_count)).collect();
        let details =
            Some(Box::new(BucketDetails::Significance { foreground_count, background_count, scores }));
        Ok(AggregationResult::Buckets { buckets, other_doc_count: 0, details })
    }
}
