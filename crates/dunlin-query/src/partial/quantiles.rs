//! Percentiles: the values themselves while they are few, then counts per bin.
//!
//! A bin is a float without its lowest `shift` bits, so binning needs no logarithm. The shift is the least
//! that fits the values' range into [`TARGET_BIN_COUNT`] bins, and at most [`MAX_SHIFT`].
//!
//! Invariant: the state is a function of the multiset of values, not of the order of additions and merges.

use multiversion::multiversion;
use serde::{Deserialize, Serialize};

use super::normalize_counts;
use super::sum::find_extremes;

const MAX_EXACT_COUNT: usize = 500;
const TARGET_BIN_COUNT: u64 = 1_024;
/// Keeps 6 mantissa bits: the middle of a bin is within 2^-7 (0.8%) of each of its values.
const MAX_SHIFT: u32 = 46;
/// 48 powers of two at the coarsest shift.
const MAX_WINDOW_LENGTH: i64 = 3_072;
/// The window grows in steps of this many keys.
const WINDOW_ALIGNMENT: i64 = 64;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct QuantileSketch {
    count: u64,
    min: f64,
    max: f64,
    /// The bitwise OR of all values. Bits that no value has need no rounding, so small integers stay exact.
    used_bits: u64,
    /// Unsorted. Empty once `count` exceeds [`MAX_EXACT_COUNT`].
    values: Vec<f64>,
    /// The counts of consecutive positive keys from `first_key`, which is where most values fall.
    window: Vec<u64>,
    first_key: i64,
    /// Further counts, of any keys, in ascending order.
    other_bins: Vec<(i64, u64)>,
    pub is_date: bool,
}

/// Keys ascend with values. Zero has the key 0, and the keys of negative values are negative.
#[inline(always)]
fn compute_key(value: f64, shift: u32) -> i64 {
    let magnitude = (value.abs().to_bits() >> shift) as i64;
    if value < 0.0 { !magnitude } else { magnitude }
}

/// The extremes and the bitwise OR of `values`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn summarize_values(values: &[f64]) -> ((f64, f64), u64) {
    (find_extremes(values), values.iter().fold(0, |bits, value| bits | value.to_bits()))
}

/// At most `limit`.
#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn find_least_positive(values: &[f64], limit: f64) -> f64 {
    // The bits of a negative value are above those of every positive one, and those of 0 wrap around.
    let least = values.iter().map(|value| value.to_bits().wrapping_sub(1)).min();
    least
        .map(|bits| f64::from_bits(bits.wrapping_add(1)))
        .filter(|&least| least > 0.0)
        .map_or(limit, |least| least.min(limit))
}

/// Counts the values whose key is in `first_key..first_key + counts.len()`, and returns the others. It is a
/// function of its own so that the loop keeps its variables in registers.
#[multiversion(targets("x86_64+bmi2"))]
fn count_dense_keys(values: &[f64], shift: u32, first_key: i64, counts: &mut [u64]) -> Vec<f64> {
    // The sign bit puts a negative value far above the dense keys.
    let get_index = |value: &f64| (value.to_bits() >> shift).wrapping_sub(first_key as u64) as usize;
    let mut has_others = false;
    for value in values {
        match counts.get_mut(get_index(value)) {
            Some(count) => *count += 1,
            None => has_others = true,
        }
    }
    if has_others {
        values.iter().copied().filter(|value| get_index(value) >= counts.len()).collect()
    } else {
        Vec::new()
    }
}

impl QuantileSketch {
    fn get_shift(&self) -> u32 {
        if self.min <= 0.0 && self.max >= 0.0 {
            return MAX_SHIFT;
        }
        let span = self.min.abs().to_bits().abs_diff(self.max.abs().to_bits());
        (u64::BITS - (span / TARGET_BIN_COUNT).leading_zeros()).min(MAX_SHIFT)
    }

    fn has_bins(&self) -> bool {
        !self.window.is_empty() || !self.other_bins.is_empty()
    }

    /// The keys with a count, ascending. A key may occur twice.
    fn list_bins(&self) -> Vec<(i64, u64)> {
        let mut bins = Vec::with_capacity(self.other_bins.len() + self.window.len());
        bins.extend_from_slice(&self.other_bins);
        let mut length = bins.len();
        bins.resize(length + self.window.len(), (0, 0));
        for bin in (self.first_key..).zip(self.window.iter().copied()) {
            bins[length] = bin;
            length += usize::from(bin.1 > 0);
        }
        bins.truncate(length);
        if self.other_bins.last().is_some_and(|bin| bin.0 > self.first_key) {
            bins.sort_by_key(|bin| bin.0);
        }
        bins
    }

    /// Extends the window to the positive keys from `low` to `high`, unless it would become too long.
    fn extend_window(&mut self, low: i64, high: i64) {
        let old_end = self.first_key + self.window.len() as i64;
        if low > high || low < 1 || !self.window.is_empty() && self.first_key <= low && high < old_end {
            return;
        }
        let (start, end) =
            ((low & -WINDOW_ALIGNMENT).max(1), (high | (WINDOW_ALIGNMENT - 1)).saturating_add(1));
        if self.window.is_empty() {
            self.first_key = start.max(end - MAX_WINDOW_LENGTH);
            return self.window = vec![0; (end - self.first_key) as usize];
        }
        let (start, end) = (start.min(self.first_key), end.max(old_end));
        if end - start <= MAX_WINDOW_LENGTH {
            let mut window = vec![0; (end - start) as usize];
            window[(self.first_key - start) as usize..][..self.window.len()].copy_from_slice(&self.window);
            (self.first_key, self.window) = (start, window);
        }
    }

    /// Accounts for `count` more values, and makes the bins as coarse as the new range requires.
    fn extend_range(&mut self, count: u64, (min, max): (f64, f64), used_bits: u64) {
        let old_shift = self.get_shift();
        (self.min, self.max) =
            if self.count == 0 { (min, max) } else { (self.min.min(min), self.max.max(max)) };
        self.count += count;
        self.used_bits |= used_bits;
        if self.has_bins() && self.get_shift() > old_shift {
            let bins = self.list_bins();
            (self.window, self.other_bins) = Default::default();
            self.add_bins(bins, self.get_shift() - old_shift);
        }
        if self.count > MAX_EXACT_COUNT as u64 {
            let values = std::mem::take(&mut self.values);
            self.count_values(&values);
        }
    }

    pub fn add_values(&mut self, values: &[f64]) {
        if values.is_empty() {
            return;
        }
        let (extremes, used_bits) = summarize_values(values);
        self.extend_range(values.len() as u64, extremes, used_bits);
        if self.count <= MAX_EXACT_COUNT as u64 {
            self.values.extend_from_slice(values);
        } else {
            self.count_values(values);
        }
    }

    fn count_values(&mut self, values: &[f64]) {
        if values.is_empty() {
            return;
        }
        let shift = self.get_shift();
        // Zero and negative values lie far from the positive ones in key space, so they are counted apart.
        let least_positive = if self.min > 0.0 { self.min } else { find_least_positive(values, self.max) };
        self.extend_window(compute_key(least_positive, shift), compute_key(self.max, shift));
        let other_values = count_dense_keys(values, shift, self.first_key, &mut self.window);
        self.add_other_bins(other_values.into_iter().map(|value| (compute_key(value, shift), 1)).collect());
    }

    /// Adds sorted `bins` after dropping the lowest `extra_shift` bits of their keys.
    fn add_bins(&mut self, mut bins: Vec<(i64, u64)>, extra_shift: u32) {
        bins.iter_mut().for_each(|bin| bin.0 >>= extra_shift);
        if let (Some(first), Some(last)) = (bins.iter().find(|bin| bin.0 > 0), bins.last()) {
            self.extend_window(first.0, last.0);
        }
        bins.retain(|&(key, count)| {
            let total = self.window.get_mut(key.wrapping_sub(self.first_key) as usize);
            total.map(|total| *total += count).is_none()
        });
        self.add_other_bins(bins);
    }

    /// `bins` are in any order.
    fn add_other_bins(&mut self, mut bins: Vec<(i64, u64)>) {
        if !bins.is_empty() {
            self.other_bins.append(&mut bins);
            normalize_counts(&mut self.other_bins);
            self.other_bins.shrink_to(2 * self.other_bins.len());
        }
    }

    pub fn merge(&mut self, other: &Self) {
        self.is_date |= other.is_date;
        if !other.has_bins() {
            return self.add_values(&other.values);
        }
        self.extend_range(other.count, (other.min, other.max), other.used_bits);
        let extra_shift = self.get_shift().saturating_sub(other.get_shift());
        if extra_shift == 0 {
            self.extend_window(other.first_key, other.first_key + other.window.len() as i64 - 1);
            let start = other.first_key.wrapping_sub(self.first_key) as usize;
            if let Some(totals) =
                self.window.get_mut(start..).and_then(|rest| rest.get_mut(..other.window.len()))
            {
                totals.iter_mut().zip(&other.window).for_each(|(total, count)| *total += count);
                return self.add_other_bins(other.other_bins.clone());
            }
        }
        self.add_bins(other.list_bins(), extra_shift);
    }

    /// The keys in ascending order, each with the number of values up to and including it, and their shift.
    fn list_cumulative_counts(&self) -> (Vec<(i64, u64)>, u32) {
        if !self.has_bins() {
            // Integers sort faster than floats.
            let mut keys: Vec<i64> = self.values.iter().map(|&value| compute_key(value, 0)).collect();
            keys.sort_unstable();
            return (keys.into_iter().zip(1..).collect(), 0);
        }
        let mut bins = self.list_bins();
        bins.iter_mut().fold(0, |total, bin| {
            bin.1 += total;
            bin.1
        });
        (bins, self.get_shift())
    }

    /// The value that represents the bin of `key`.
    fn convert_key(&self, key: i64, shift: u32) -> f64 {
        let half_width = (self.used_bits & ((1 << shift) - 1)) / 2;
        let magnitude = f64::from_bits((key.max(!key) as u64) << shift | half_width);
        let value = if key == 0 { 0.0 } else { magnitude.copysign(key as f64) };
        value.max(self.min).min(self.max)
    }

    /// Interpolates linearly between the two values around the rank `percent / 100 * (count - 1)`.
    pub fn compute_percentiles(&self, percents: &[f64]) -> Vec<Option<f64>> {
        let (counts, shift) = self.list_cumulative_counts();
        let get_value = |rank: u64| match rank {
            0 => self.min,
            _ if rank + 1 >= self.count => self.max,
            _ => counts
                .get(counts.partition_point(|entry| entry.1 <= rank))
                .map_or(self.max, |entry| self.convert_key(entry.0, shift)),
        };
        let compute_percentile = |percent: &f64| {
            let rank = percent / 100.0 * self.count.checked_sub(1)? as f64;
            let (lower, upper) = (get_value(rank as u64), get_value(rank as u64 + 1));
            Some(lower + (upper - lower) * rank.fract())
        };
        percents.iter().map(compute_percentile).collect()
    }

    pub fn get_heap_size(&self) -> usize {
        size_of::<Self>()
            + (self.values.capacity() + self.window.capacity()) * 8
            + self.other_bins.capacity() * 16
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_is_bounded_and_independent_of_the_split() {
        let mut random = fastrand::Rng::with_seed(1);
        type Generator = fn(f64) -> f64;
        let cases: [(Generator, f64); 7] = [
            (|unit| (unit * 1_200.0 - 600.0).exp(), 0.008),
            (|unit| (unit - 0.4).powi(3), 0.008),
            (|unit| (unit * 20.0 - 5.0).exp(), 0.008),
            (|unit| (unit * 1e4).floor().max(2_000.0) - 2_000.0, 0.008),
            (|unit| -(unit * 30.0).exp(), 0.008),
            (|unit| (200.0 + unit * 304.0).floor(), 0.0),
            (|unit| 1.7e12 + (unit * 3.6e6).floor(), 3e-9),
        ];
        for (generate, tolerance) in cases {
            let mut values: Vec<f64> = (0..10_001).map(|_| generate(random.f64())).collect();
            let (mut whole, mut merged) = (QuantileSketch::default(), QuantileSketch::default());
            whole.add_values(&values);
            values.sort_by(f64::total_cmp);
            for block in values[..3_000].chunks(130).chain(values[3_000..].chunks(900)) {
                let mut part = QuantileSketch::default();
                part.add_values(block);
                merged.merge(&part);
            }
            let percents = [0.0, 1.0, 25.0, 50.0, 75.0, 100.0];
            assert_eq!(whole.compute_percentiles(&percents), merged.compute_percentiles(&percents));
            for (percent, actual) in percents.into_iter().zip(whole.compute_percentiles(&percents)) {
                let expected = values[percent as usize * 100];
                assert!(
                    (actual.unwrap() - expected).abs() <= tolerance * expected.abs(),
                    "{actual:?} {expected}"
                );
            }
        }
    }
}
