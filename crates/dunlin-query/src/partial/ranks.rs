//! `percentile_ranks`: exact counts of the values around the requested thresholds.

use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RankCounts {
    /// Empty without values. Entry `2 * i` counts the values between the thresholds `i - 1` and `i`, and entry
    /// `2 * i + 1` those equal to the threshold `i`.
    counts: Vec<u64>,
}

/// The distinct `values` in ascending order.
pub(crate) fn sort_thresholds(values: &[f64]) -> Vec<f64> {
    let mut thresholds = values.to_vec();
    thresholds.sort_unstable_by(f64::total_cmp);
    thresholds.dedup();
    thresholds
}

fn find_count_index(thresholds: &[f64], value: f64) -> usize {
    let index = thresholds.partition_point(|&threshold| threshold < value);
    2 * index + usize::from(thresholds.get(index) == Some(&value))
}

impl RankCounts {
    /// `thresholds` is the result of [`sort_thresholds`], and is the same in every call.
    pub fn add_values(&mut self, thresholds: &[f64], values: &[f64]) {
        if !values.is_empty() {
            self.counts.resize(2 * thresholds.len() + 1, 0);
        }
        values.iter().for_each(|&value| self.counts[find_count_index(thresholds, value)] += 1);
    }

    pub fn merge(&mut self, other: &Self) {
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        self.counts.iter_mut().zip(&other.counts).for_each(|(total, count)| *total += count);
    }

    /// The percentage of values below each of the requested `values`, with equal ones counted as half below.
    pub fn compute_ranks(&self, values: &[f64]) -> Vec<Option<f64>> {
        let thresholds = sort_thresholds(values);
        let (mut total, mut doubled_ranks) = (0, Vec::with_capacity(self.counts.len()));
        for count in &self.counts {
            doubled_ranks.push(2 * total + count);
            total += count;
        }
        let compute_rank = |&value: &f64| {
            Some(50.0 * *doubled_ranks.get(find_count_index(&thresholds, value))? as f64 / total as f64)
        };
        values.iter().map(compute_rank).collect()
    }

    pub fn get_heap_size(&self) -> usize {
        size_of_val(&self.counts[..])
    }
}
