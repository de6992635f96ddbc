//! An answer in a form that does not depend on the engine.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use serde_json::Value;

pub const HIT_COUNT: usize = 100;
/// Each engine has its own approximation and its own definition of a percentile's rank.
const METRIC_TOLERANCE: f64 = 0.05;
/// In smaller buckets, one rank of difference can exceed the tolerance.
const MIN_METRIC_BUCKET_SIZE: u64 = 10_000;

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Hit {
    timestamp_ms: i64,
    trace_id: String,
    message: String,
}

#[derive(Clone, Debug, Default)]
pub struct Answer {
    pub hits: Vec<Hit>,
    /// The non-empty buckets by key. A plain count has the key "count".
    pub counts: BTreeMap<String, u64>,
    /// Of each bucket: its percentiles or its distinct count.
    pub metrics: BTreeMap<String, Vec<f64>>,
}

impl Answer {
    pub fn add_hit(&mut self, source: &Value) -> Result<()> {
        let get_text =
            |field: &str| source[field].as_str().with_context(|| format!("hit has no {field}: {source}"));
        self.hits.push(Hit {
            timestamp_ms: get_text("@timestamp")?.parse::<jiff::Timestamp>()?.as_millisecond(),
            trace_id: get_text("trace_id")?.to_owned(),
            message: get_text("message")?.to_owned(),
        });
        Ok(())
    }

    pub fn add_bucket(&mut self, key: &Value, count: &Value, metrics: Vec<f64>) -> Result<()> {
        let count = count.as_u64().with_context(|| format!("bucket {key} has no count"))?;
        if count > 0 {
            self.counts.insert(key.to_string(), count);
            self.metrics.insert(key.to_string(), metrics);
        }
        Ok(())
    }

    /// The hits without those that tie with the last of a full page, among which an engine may choose.
    fn list_determined_hits(&self) -> Vec<&Hit> {
        let cutoff_ms = self.hits.get(HIT_COUNT - 1).map(|hit| hit.timestamp_ms);
        let mut hits: Vec<&Hit> =
            self.hits.iter().filter(|hit| Some(hit.timestamp_ms) != cutoff_ms).collect();
        hits.sort();
        hits
    }

    pub fn check_agreement(&self, other: &Self) -> Result<()> {
        let [left, right] = [self, other].map(|answer| answer.hits.iter().map(|hit| hit.timestamp_ms));
        ensure!(
            left.eq(right),
            "hit timestamps differ, in {} and {} hits",
            self.hits.len(),
            other.hits.len()
        );
        ensure!(self.list_determined_hits() == other.list_determined_hits(), "hit contents differ");
        for key in self.counts.keys().chain(other.counts.keys()) {
            let (left, right) = (self.counts.get(key), other.counts.get(key));
            ensure!(left == right, "bucket {key} has the counts {left:?} and {right:?}");
        }
        for (key, _) in self.counts.iter().filter(|(_, count)| **count >= MIN_METRIC_BUCKET_SIZE) {
            let (left, right) = (&self.metrics[key], &other.metrics[key]);
            let is_close = |(left, right): (&f64, &f64)| (left / right - 1.0).abs() <= METRIC_TOLERANCE;
            let is_equal = left.len() == right.len() && left.iter().zip(right).all(is_close);
            ensure!(is_equal, "bucket {key} has the metrics {left:?} and {right:?}");
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_ties_and_approximation_may_differ() {
        let create_hit =
            |index: i64| Hit { timestamp_ms: -index, trace_id: index.to_string(), message: String::new() };
        let mut answer = Answer { hits: (0..100).map(create_hit).collect(), ..Answer::default() };
        answer.add_bucket(&json!(0), &json!(20_000), vec![10.0, 20.0]).unwrap();
        let agrees_after = |mutate_answer: fn(&mut Answer)| {
            let mut other = answer.clone();
            mutate_answer(&mut other);
            answer.check_agreement(&other).is_ok()
        };
        assert!(agrees_after(|other| other.hits[99].trace_id.clear()));
        assert!(agrees_after(|other| other.add_bucket(&json!(0), &json!(20_000), vec![10.2, 19.8]).unwrap()));
        assert!(!agrees_after(|other| other.hits[98].trace_id.clear()));
        assert!(!agrees_after(|other| other.hits.swap(0, 1)));
        assert!(!agrees_after(|other| other.add_bucket(&json!(1), &json!(1), Vec::new()).unwrap()));
        assert!(!agrees_after(|other| other
            .add_bucket(&json!(0), &json!(20_000), vec![10.0, 22.0])
            .unwrap()));
    }
}
