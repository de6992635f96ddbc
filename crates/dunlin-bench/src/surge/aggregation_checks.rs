//! The oracle's checks of terms, histograms, percentiles and distinct counts.
//!
//! A first scan counts every key of a `terms` aggregation. If that has nested aggregations, a second scan evaluates
//! them for the returned keys only, so memory does not grow with keys times buckets.

use std::cmp::Reverse;
use std::ops::Range;

use anyhow::{Context, Result, ensure};
use foldhash::HashMap;
use serde_json::Value;

use super::fields::Field;
use super::oracle::{Bounds, Match, Oracle};
use super::query::{Metric, PERCENTS};

/// A distinct count must be exact up to Elasticsearch's default `precision_threshold`.
const MAX_EXACT_DISTINCT_COUNT: u64 = 3_000;
/// Five times the standard error that docs/search.md states for larger counts.
const DISTINCT_COUNT_TOLERANCE: f64 = 0.04;

/// A reported percentile, and how many lines lie outside its tolerance on each side.
struct PercentileCheck {
    percent: f64,
    /// In hundredths of the measure's unit.
    tolerated: Range<f64>,
    below: Bounds,
    above: Bounds,
}

impl PercentileCheck {
    /// Allows one rank of slack, since definitions of a percentile differ in how they interpolate.
    fn check_rank(&self, cell: Bounds) -> Result<()> {
        let quantile = self.percent / 100.0;
        for (outside, share) in [(self.below, quantile), (self.above, 1.0 - quantile)] {
            // The most favourable case includes only those doubtful lines that are not on this side.
            let line_count = cell.possible - (outside.possible - outside.required);
            let max_count = ((share * line_count as f64) as u64 + 1).min(line_count.saturating_sub(1));
            ensure!(
                line_count > 0 && outside.required <= max_count,
                "percentile {} is near {:.2}, but {} of {line_count} values are beyond it on one side",
                self.percent,
                self.tolerated.start.midpoint(self.tolerated.end) / 100.0,
                outside.required
            );
        }
        Ok(())
    }
}

/// An innermost bucket: what the answer reports, and the lines that belong in it.
#[derive(Default)]
struct Cell {
    reported_count: u64,
    bounds: Bounds,
    percentiles: Vec<PercentileCheck>,
    reported_distinct_count: Option<u64>,
    /// Whether a required line has the key.
    distinct_keys: HashMap<u64, bool>,
}

impl Cell {
    fn parse_bucket(oracle: &Oracle, bucket: &Value, reported_count: u64) -> Result<Self> {
        let mut cell = Self { reported_count, ..Self::default() };
        match oracle.search.metric {
            None => {}
            Some(Metric::DistinctCount(_)) => {
                cell.reported_distinct_count =
                    Some(bucket["distinct"]["value"].as_u64().context("no distinct count")?);
            }
            Some(Metric::Percentiles(_)) => {
                for percent in PERCENTS {
                    let value = bucket["percentiles"]["values"][format!("{percent:.1}")].as_f64();
                    ensure!(
                        value.is_none() == (reported_count == 0),
                        "percentile {percent} has the wrong presence in {bucket}"
                    );
                    let tolerance = oracle.percentile_tolerance;
                    cell.percentiles.extend(value.map(|value| PercentileCheck {
                        percent,
                        tolerated: value * 100.0 / (1.0 + tolerance)..value * 100.0 / (1.0 - tolerance),
                        below: Bounds::default(),
                        above: Bounds::default(),
                    }));
                }
            }
        }
        Ok(cell)
    }

    #[inline]
    fn add_match(&mut self, metric: Option<Metric>, Match { service, line, copies, .. }: Match) {
        self.bounds.add_bounds(copies);
        match metric {
            None => {}
            Some(Metric::DistinctCount(_)) if copies.possible == 0 => {}
            Some(Metric::DistinctCount(field)) => {
                *self.distinct_keys.entry(service.get_key(field, line)).or_default() |= copies.required > 0;
            }
            Some(Metric::Percentiles(measure)) => {
                let value = measure.get_hundredths(line) as f64;
                for check in &mut self.percentiles {
                    if value < check.tolerated.start {
                        check.below.add_bounds(copies);
                    } else if value > check.tolerated.end {
                        check.above.add_bounds(copies);
                    }
                }
            }
        }
    }

    fn check_metric(&self) -> Result<()> {
        if let Some(count) = self.reported_distinct_count {
            let get_margin = |count: u64| {
                if count > MAX_EXACT_DISTINCT_COUNT {
                    (count as f64 * DISTINCT_COUNT_TOLERANCE) as u64
                } else {
                    0
                }
            };
            let required = self.distinct_keys.values().filter(|is_required| **is_required).count() as u64;
            let possible = self.distinct_keys.len() as u64;
            let expected = required - get_margin(required)..=possible + get_margin(possible);
            ensure!(expected.contains(&count), "distinct count is {count}, expected {expected:?}");
        }
        self.percentiles.iter().try_for_each(|check| check.check_rank(self.bounds))
    }
}

/// The buckets of a histogram, or one cell that covers all time if the search has no histogram.
struct TimeCells {
    first_bucket_ms: i64,
    interval_ms: Option<i64>,
    metric: Option<Metric>,
    cells: Vec<Cell>,
}

impl TimeCells {
    fn parse_parent(oracle: &Oracle, parent: &Value, parent_count: u64) -> Result<Self> {
        let search = oracle.search;
        let Some(interval_ms) = search.histogram_interval_ms else {
            let cells = vec![Cell::parse_bucket(oracle, parent, parent_count)?];
            return Ok(Self { first_bucket_ms: 0, interval_ms: None, metric: search.metric, cells });
        };
        let first_bucket_ms = search.time_range_ms.start / interval_ms * interval_ms;
        let bucket_count = ((search.time_range_ms.end - 1 - first_bucket_ms) / interval_ms + 1) as usize;
        let buckets = get_buckets(&parent["histogram"]).context("histogram")?;
        ensure!(buckets.len() == bucket_count, "histogram has {} buckets, not {bucket_count}", buckets.len());
        let mut cells = Vec::new();
        for (bucket, key) in buckets.iter().zip((first_bucket_ms..).step_by(interval_ms as usize)) {
            ensure!(bucket["key"] == key, "histogram key is {}, expected {key}", bucket["key"]);
            cells.push(Cell::parse_bucket(oracle, bucket, get_document_count(bucket)?)?);
        }
        Ok(Self { first_bucket_ms, interval_ms: Some(interval_ms), metric: search.metric, cells })
    }

    #[inline]
    fn add_match(&mut self, matched: Match) {
        let offset_ms = matched.timestamp_ms - self.first_bucket_ms;
        let cell_index = self.interval_ms.map_or(0, |interval_ms| offset_ms / interval_ms);
        self.cells[cell_index as usize].add_match(self.metric, matched);
    }

    fn check_cells(&self, parent_count: u64) -> Result<()> {
        let Some(interval_ms) = self.interval_ms else { return self.cells[0].check_metric() };
        for (cell, key) in self.cells.iter().zip((self.first_bucket_ms..).step_by(interval_ms as usize)) {
            let verdict = cell.bounds.check_count(cell.reported_count).and_then(|()| cell.check_metric());
            verdict.with_context(|| format!("histogram bucket {key}"))?;
        }
        let sum: u64 = self.cells.iter().map(|cell| cell.reported_count).sum();
        ensure!(sum == parent_count, "histogram buckets sum to {sum}, expected {parent_count}");
        Ok(())
    }
}

enum Buckets<'a> {
    Time(TimeCells),
    /// By key: one of its lines, with the copies of all of them.
    Terms {
        field: Field,
        size: usize,
        groups: HashMap<u64, Match<'a>>,
    },
}

pub struct AggregationCheck<'a> {
    oracle: &'a Oracle<'a>,
    aggregations: &'a Value,
    total: u64,
    buckets: Buckets<'a>,
}

impl<'a> AggregationCheck<'a> {
    pub fn new(oracle: &'a Oracle<'a>, aggregations: &'a Value, total: u64) -> Result<Self> {
        let buckets = match oracle.search.terms {
            Some((field, size)) => Buckets::Terms { field, size, groups: HashMap::default() },
            None => Buckets::Time(TimeCells::parse_parent(oracle, aggregations, total)?),
        };
        Ok(Self { oracle, aggregations, total, buckets })
    }

    #[inline]
    pub fn add_match(&mut self, matched: Match<'a>) {
        match &mut self.buckets {
            Buckets::Time(cells) => cells.add_match(matched),
            Buckets::Terms { field, groups, .. } => {
                let group = groups.entry(matched.service.get_key(*field, matched.line));
                group.and_modify(|group| group.copies.add_bounds(matched.copies)).or_insert(matched);
            }
        }
    }

    /// Call this after `add_match` has had every match.
    pub fn check_buckets(&self) -> Result<()> {
        match &self.buckets {
            Buckets::Time(cells) => cells.check_cells(self.total),
            Buckets::Terms { field, size, groups } => {
                self.check_terms(*field, *size, groups).context("terms")
            }
        }
    }

    fn check_terms(&self, field: Field, size: usize, groups: &HashMap<u64, Match>) -> Result<()> {
        let (oracle, terms) = (self.oracle, &self.aggregations["terms"]);
        let buckets = get_buckets(terms)?;
        ensure!(buckets.len() <= size, "{} buckets, above the size of {size}", buckets.len());
        let counts = buckets.iter().map(get_document_count).collect::<Result<Vec<_>>>()?;
        // A key with fewer lines than this can neither be returned nor be missing, so it is not rendered.
        let min_count = counts.iter().copied().min().filter(|_| buckets.len() == size).unwrap_or(0);
        let mut omitted: HashMap<Value, (u64, Bounds)> = groups
            .iter()
            .filter(|(_, group)| group.copies.possible >= min_count)
            .map(|(key, group)| (group.service.render_value(field, group.line), (*key, group.copies)))
            .collect();
        let mut returned = HashMap::default();
        let mut last_rank = None;
        for (bucket, &count) in buckets.iter().zip(&counts) {
            let value = &bucket["key"];
            ensure!(count > 0, "bucket {value} is empty");
            if !(field == Field::Index && value.as_str().is_some_and(|name| oracle.is_unknown_index(name))) {
                let (key, bounds) = omitted.remove(value).with_context(|| {
                    format!("unknown or repeated key {value}, or one with under {min_count} lines sent")
                })?;
                bounds.check_count(count).with_context(|| format!("bucket {value}"))?;
                returned.insert(key, (value, count, TimeCells::parse_parent(oracle, bucket, count)?));
            }
            let rank = Some(get_rank(count, value));
            ensure!(last_rank < rank, "bucket {value} is out of order");
            last_rank = rank;
        }
        let other_count = terms["sum_other_doc_count"].as_u64().context("no sum_other_doc_count")?;
        let sum = other_count + counts.iter().sum::<u64>();
        ensure!(sum == self.total, "buckets and sum_other_doc_count sum to {sum}, expected {}", self.total);
        for (value, (_, Bounds { required, .. })) in &omitted {
            let is_outranked = buckets.len() == size && last_rank < Some(get_rank(*required, value));
            ensure!(*required == 0 || is_outranked, "bucket {value} with {required} lines is missing");
        }
        if oracle.search.histogram_interval_ms.is_some() || oracle.search.metric.is_some() {
            oracle.scan_matches(|matched| {
                if let Some((_, _, cells)) = returned.get_mut(&matched.service.get_key(field, matched.line)) {
                    cells.add_match(matched);
                }
            });
        }
        returned.values().try_for_each(|(value, count, cells)| {
            cells.check_cells(*count).with_context(|| format!("bucket {value}"))
        })
    }
}

/// Buckets are in order of descending count, then ascending key.
fn get_rank(count: u64, key: &Value) -> (Reverse<u64>, Option<u64>, Option<&str>) {
    (Reverse(count), key.as_u64(), key.as_str())
}

fn get_buckets(aggregation: &Value) -> Result<&Vec<Value>> {
    aggregation["buckets"].as_array().context("aggregation has no buckets")
}

fn get_document_count(bucket: &Value) -> Result<u64> {
    bucket["doc_count"].as_u64().context("bucket has no doc_count")
}
