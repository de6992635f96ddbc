//! The figures of a measurement at several sizes, and what is derived from them.

use crate::table::{Figure, Target, format_number};

/// Pairs of a size and a figure, in ascending order of size.
pub type Series = Vec<(f64, f64)>;

/// The figure at `size`, on the line through the two largest sizes. Its slope is at least 0 and at most that of a
/// proportional figure, which is also assumed of a single size. `series` must not be empty.
pub fn extrapolate_series(series: &[(f64, f64)], size: f64) -> f64 {
    let (last_size, last_value) = series[series.len() - 1];
    let (previous_size, previous_value) = series.iter().rev().nth(1).copied().unwrap_or_default();
    let slope = (last_value - previous_value) / (last_size - previous_size);
    last_value + slope.min(last_value / last_size).max(0.0) * (size - last_size)
}

pub fn format_row_count(row_count: u64) -> String {
    format!("{} M rows", format_number(row_count as f64 / 1e6))
}

#[derive(Default)]
pub struct FigureList {
    pub figures: Vec<Figure>,
    /// The size of the figures that are added next, and the start of their names.
    size: u64,
    prefix: String,
    /// The failed requests of the measurement that gave them.
    failure_count: u64,
}

impl FigureList {
    pub fn start_size(&mut self, size: u64, prefix: impl Into<String>) {
        (self.size, self.prefix, self.failure_count) = (size, prefix.into(), 0);
    }

    /// Derived figures keep the size and the failures of the last measurement.
    pub fn start_derived_figures(&mut self) {
        self.prefix = "Curlew, derived".to_owned();
    }

    /// Call this before adding a measurement's figures. None of them meets its target if a request failed.
    pub fn record_failures(&mut self, measurement: &str, failure_count: u64) {
        self.failure_count = failure_count;
        if failure_count > 0 {
            let name = format!("{measurement}, failed requests");
            self.add_with_target(name, failure_count as f64, "", Target::AtMost(0.0), 0);
        }
    }

    pub fn add_figure(&mut self, name: impl AsRef<str>, value: f64, unit: &str) {
        self.add_with_target(name, value, unit, Target::None, 0);
    }

    /// Below `min_size` the target is printed without a verdict.
    pub fn add_with_target(
        &mut self,
        name: impl AsRef<str>,
        value: f64,
        unit: &str,
        target: Target,
        min_size: u64,
    ) {
        let mut figure =
            Figure::new(format!("{}: {}", self.prefix, name.as_ref()), Some(value), unit, target);
        figure.is_met = figure.is_met.map(|is_met| is_met && self.failure_count == 0);
        if self.size < min_size && figure.is_met.take().is_some() {
            figure.target += " at a larger size";
        }
        eprintln!("{} = {}", figure.name, figure.measured);
        self.figures.push(figure);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn extrapolation_lies_between_constant_and_proportional() {
        assert_eq!(extrapolate_series(&[(1.0, 9.0), (2.0, 5.0), (4.0, 6.0)], 8.0), 8.0);
        assert_eq!(extrapolate_series(&[(4.0, 6.0)], 8.0), 12.0);
        assert_eq!(extrapolate_series(&[(2.0, 7.0), (4.0, 6.0)], 8.0), 6.0);
        assert_eq!(extrapolate_series(&[(2.0, 1.0), (4.0, 6.0)], 8.0), 12.0);
    }

    #[test]
    fn target_is_met_only_at_its_size_and_without_failures() {
        for (size, failure_count, expected) in [(10, 0, Some(true)), (9, 0, None), (10, 1, Some(false))] {
            let mut list = FigureList::default();
            list.start_size(size, "");
            list.record_failures("searches", failure_count);
            list.add_with_target("cost", 1.0, "ms", Target::AtMost(2.0), 10);
            assert_eq!(list.figures.last().unwrap().is_met, expected);
        }
    }
}
