//! Metric aggregations.

use dunlin_core::Result;
use dunlin_query::{AggregationKind, Metric, SortField, SortKey, SortOrder};

use super::buckets::read_calendar_unit;
use super::{AggregationReader, Layout, ParsedAggregation};
use crate::hit_options::HitOptions;
use crate::json::Node;
use crate::search::take_window;
use crate::sort::take_sort;
use crate::value_format::ValueFormat;

/// `from + size` of `top_hits` and `top_metrics`.
const MAX_INNER_RESULT_WINDOW: usize = 100;

impl AggregationReader<'_, '_> {
    /// `None` unless `type_name` is one of the simple metrics.
    pub(super) fn take_metric(&mut self, type_name: &str) -> Result<Option<(Metric, Layout)>> {
        Ok(Some(match type_name {
            "min" => (Metric::Min, Layout::Plain),
            "max" => (Metric::Max, Layout::Plain),
            "sum" => (Metric::Sum, Layout::Plain),
            "avg" => (Metric::Avg, Layout::Plain),
            "stats" => (Metric::Stats, Layout::Plain),
            "value_count" => (Metric::ValueCount, Layout::Count),
            "extended_stats" => {
                let sigma = self
                    .object
                    .take_value("sigma", |node| read_non_negative(node, "sigma", self.name))?
                    .unwrap_or(2.0);
                (Metric::ExtendedStats { sigma }, Layout::ExtendedStats { sigma })
            }
            _ => return Ok(None),
        }))
    }

    pub(super) fn read_cardinality(&mut self) -> Result<ParsedAggregation> {
        // The precision is fixed, and docs/search.md states it.
        self.object.take_value("precision_threshold", |node| {
            read_non_negative(node, "precisionThreshold", self.name)
        })?;
        self.object.ignore_keys(&["execution_hint", "rehash"]);
        Ok((AggregationKind::Cardinality(self.take_source()?), Layout::Count))
    }

    pub(super) fn read_percentiles(&mut self) -> Result<ParsedAggregation> {
        let (percents, layout) = self.take_percents()?;
        self.check_sketch_options()?;
        Ok((AggregationKind::Percentiles { source: self.take_scripted_source()?, percents }, layout))
    }

    pub(super) fn read_percentile_ranks(&mut self) -> Result<ParsedAggregation> {
        let values = self.object.require_node("values")?.read_list(Node::read_float)?;
        let (values, layout) = self.take_percentile_layout(values)?;
        self.check_sketch_options()?;
        Ok((AggregationKind::PercentileRanks { source: self.take_scripted_source()?, values }, layout))
    }

    /// There is one sketch, with a fixed error that docs/search.md states, so these options are only checked.
    fn check_sketch_options(&mut self) -> Result<()> {
        if let Some(node) = self.object.take_node("tdigest") {
            node.read_object_with(|object| {
                object.ignore_keys(&["execution_hint"]);
                object.take_value("compression", |node| read_non_negative(node, "compression", self.name))
            })?;
        }
        if let Some(node) = self.object.take_node("hdr") {
            let digit_count = node.read_object_with(|object| {
                object.take_integer::<i64>("number_of_significant_value_digits")
            })?;
            if digit_count.is_some_and(|count| !(0..=5).contains(&count)) {
                return Err(
                    node.create_invalid_error("[numberOfSignificantValueDigits] must be between 0 and 5")
                );
            }
        }
        Ok(())
    }

    pub(super) fn take_percents(&mut self) -> Result<(Vec<f64>, Layout)> {
        let read_percent = |node: Node| match node.read_float()? {
            percent @ 0.0..=100.0 => Ok(percent),
            percent => {
                Err(node.create_invalid_error(format_args!("percent must be in [0,100], got [{percent}]")))
            }
        };
        let percents = self.object.take_value("percents", |node| node.read_list(read_percent))?;
        self.take_percentile_layout(percents.unwrap_or_else(|| vec![1.0, 5.0, 25.0, 50.0, 75.0, 95.0, 99.0]))
    }

    fn take_percentile_layout(&mut self, mut keys: Vec<f64>) -> Result<(Vec<f64>, Layout)> {
        if keys.is_empty() {
            return Err(self.object.node.create_invalid_error("[percents] and [values] must not be empty"));
        }
        self.parser.count_clauses(keys.len())?;
        keys.sort_by(f64::total_cmp);
        keys.dedup();
        let is_keyed = self.object.take_value("keyed", Node::read_boolean)?.unwrap_or(true);
        Ok((keys.clone(), Layout::Percentiles { is_keyed, is_hdr: self.object.has_key("hdr"), keys }))
    }

    pub(super) fn read_top_hits(&mut self) -> Result<ParsedAggregation> {
        self.object.refuse_enabled(&["script_fields", "explain", "track_scores"])?;
        let (from, size) = take_window(self.object, 3, MAX_INNER_RESULT_WINDOW)?;
        let (sort, sort_formats) = take_sort(self.parser, self.object, false)?;
        let sort_keys = sort.iter().map(|field| field.key.clone()).collect();
        let options =
            HitOptions { sort_formats, sort_keys, ..HitOptions::take_from(self.parser, self.object, None)? };
        Ok((
            AggregationKind::TopHits { sort, from, size, metric_fields: Vec::new() },
            Layout::TopHits(Box::new(options)),
        ))
    }

    pub(super) fn read_top_metrics(&mut self) -> Result<ParsedAggregation> {
        let (from, size) = take_window(self.object, 1, MAX_INNER_RESULT_WINDOW)?;
        let (mut sort, date_formats) = take_sort(self.parser, self.object, true)?;
        if sort.is_empty() {
            sort.push(SortField::new(SortKey::Score, SortOrder::Descending));
        }
        let mut date_formats = date_formats.into_iter();
        let build_format = |field: &SortField| {
            let name = if let SortKey::Field(name) = &field.key { name } else { "" };
            ValueFormat { date_format: date_formats.next().flatten(), ..ValueFormat::new(name) }
        };
        let sort_formats = sort.iter().map(build_format).collect();
        let read_metric =
            |node: Node| node.read_object_with(|object| object.require_node("field")?.read_string());
        let metric_fields = self.object.require_node("metrics")?.read_list(read_metric)?;
        self.parser.count_clauses(metric_fields.len())?;
        let metric_formats = metric_fields.iter().map(|field| ValueFormat::new(field)).collect();
        Ok((
            AggregationKind::TopHits { sort, from, size, metric_fields },
            Layout::TopMetrics { sort_formats, metric_formats },
        ))
    }

    pub(super) fn read_rate(&mut self) -> Result<ParsedAggregation> {
        let unit = self.object.take_value("unit", read_calendar_unit)?;
        let counts_values =
            self.object.take_choice("mode", &[("sum", false), ("value_count", true)])?.unwrap_or(false);
        let source = if self.object.has_key("field") {
            Some(self.take_source()?)
        } else {
            self.value_format = ValueFormat::new("").take_pattern(self.object)?;
            None
        };
        Ok((AggregationKind::Rate { source, unit, counts_values }, Layout::Plain))
    }
}

fn read_non_negative(node: Node, parameter: &str, aggregation: &str) -> Result<f64> {
    match node.read_float()? {
        value @ 0.0.. => Ok(value),
        _ => Err(node.create_invalid_error(format_args!(
            "[{parameter}] must be greater than or equal to 0. Found [{}] in [{aggregation}]",
            node.read_text()?
        ))),
    }
}
