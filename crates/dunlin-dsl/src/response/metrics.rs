//! The results of metric and pipeline aggregations.

use dunlin_core::Result;
use dunlin_date::NANOSECONDS_PER_MILLISECOND;
use dunlin_query::{AggregationResult, BucketKey, Hit, Stats, TotalHits, Value};
use dunlin_schema::FieldType;

use super::aggregations::format_bucket_key;
use super::hits::{HitList, write_value};
use super::{ResponseWriter, create_mismatch_error};
use crate::aggregation::{AggregationFormat, Layout};
use crate::json::format_double;
use crate::value_format::ValueFormat;

impl ResponseWriter<'_> {
    pub(super) fn write_metric(
        &mut self,
        format: &AggregationFormat,
        result: &AggregationResult,
        siblings: &[AggregationFormat],
    ) -> Result<()> {
        let value_format = &format.value_format;
        match (result, &format.layout) {
            (AggregationResult::Metric { value, .. }, Layout::Count) => {
                self.json.write_key("value").write_integer(value.unwrap_or(0.0) as u64);
            }
            (AggregationResult::Metric { value, is_date }, _) => {
                self.write_numbers(&[("value", *value)], value_format, *is_date)
            }
            (AggregationResult::Derivative { value, normalized_value }, _) => {
                self.write_numbers(&[("value", *value)], value_format, false);
                if normalized_value.is_some() {
                    self.write_numbers(&[("normalized_value", *normalized_value)], value_format, false);
                }
            }
            (AggregationResult::BucketMetric { value, keys }, Layout::BucketKeys { path }) => {
                self.write_numbers(&[("value", *value)], value_format, false);
                let source =
                    find_bucket_source(siblings, path).ok_or_else(|| create_mismatch_error(&format.name))?;
                let date_format = self.select_date_format(&source.value_format);
                let format_key = |key: &BucketKey| {
                    if let (Layout::MultiTerms { sources, .. }, BucketKey::Composite(values)) =
                        (&source.layout, key)
                    {
                        return self.format_multi_terms_key(sources, values);
                    }
                    let mut text = String::new();
                    format_bucket_key(
                        source,
                        key,
                        &date_format,
                        self.find_field_type(&source.value_format.field),
                        &mut text,
                    );
                    text
                };
                let texts: Vec<String> = keys.iter().map(format_key).collect();
                self.json.write_key("keys").write_strings(texts.iter());
            }
            (AggregationResult::Stats(stats), _) => self.write_stats(format, stats),
            (
                AggregationResult::Percentiles { values, is_date },
                Layout::Percentiles { is_keyed, keys, .. },
            ) => {
                self.json.write_key("values").write_raw(if *is_keyed { "{" } else { "[" });
                for (&key, &value) in keys.iter().zip(values) {
                    if *is_keyed {
                        self.write_numbers(&[(&format_double(key), value)], value_format, *is_date);
                    } else {
                        self.json.write_separator().write_raw(r#"{"key":"#).write_double(key);
                        self.write_numbers(&[("value", value)], value_format, *is_date);
                        self.json.write_raw("}");
                    }
                }
                self.json.write_raw(if *is_keyed { "}" } else { "]" });
            }
            (AggregationResult::TopHits { total, max_score, hits }, Layout::TopHits(options)) => {
                let total = Some(TotalHits { value: *total, is_lower_bound: false });
                self.write_hits(HitList { total, max_score: *max_score, hits }, options)?;
            }
            (
                AggregationResult::TopHits { hits, .. },
                Layout::TopMetrics { sort_formats, metric_formats },
            ) => {
                self.write_top_metrics(hits, sort_formats, metric_formats);
            }
            _ => return Err(create_mismatch_error(&format.name)),
        }
        Ok(())
    }

    /// Writes each number, then `NAME_as_string` for each one that has a format.
    fn write_numbers(&mut self, numbers: &[(&str, Option<f64>)], format: &ValueFormat, is_date: bool) {
        for &(name, value) in numbers {
            self.json.write_key(name).write_double(value);
        }
        for (name, value) in numbers.iter().filter_map(|&(name, value)| Some((name, value?))) {
            let text = if is_date {
                let nanoseconds = i128::from(value as i64) * i128::from(NANOSECONDS_PER_MILLISECOND);
                let mut text = String::new();
                self.select_date_format(format).write_nanoseconds(&mut text, nanoseconds, &format.zone);
                text
            } else if let Some(number_format) =
                format.select_number_format(self.find_field_type(&format.field))
            {
                number_format.format_number(value)
            } else {
                return;
            };
            self.json.write_key(&format!("{name}_as_string")).write_string(&text);
        }
    }

    fn write_stats(&mut self, format: &AggregationFormat, stats: &Stats) {
        let (average, has_values) = (stats.get_average(), stats.count > 0);
        self.json.write_key("count").write_integer(stats.count);
        let numbers = [("min", stats.min), ("max", stats.max), ("avg", average), ("sum", Some(stats.sum))];
        let no_format = ValueFormat::new("");
        self.write_numbers(
            &numbers,
            if has_values { &format.value_format } else { &no_format },
            stats.is_date && has_values,
        );
        let Layout::ExtendedStats { sigma } = format.layout else { return };
        let variance = stats.get_population_variance();
        let sampling_variance = stats.get_sampling_variance().or(has_values.then_some(f64::NAN));
        let (deviation, sampling_deviation) = (variance.map(f64::sqrt), sampling_variance.map(f64::sqrt));
        let numbers = [
            ("sum_of_squares", has_values.then_some(stats.sum_of_squares)),
            ("variance", variance),
            ("variance_population", variance),
            ("variance_sampling", sampling_variance),
            ("std_deviation", deviation),
            ("std_deviation_population", deviation),
            ("std_deviation_sampling", sampling_deviation),
        ];
        self.write_numbers(&numbers, &format.value_format, false);
        let compute_bound = |deviation: Option<f64>, sign: f64| Some(average? + sign * sigma * deviation?);
        let bounds = [
            ("upper", compute_bound(deviation, 1.0)),
            ("lower", compute_bound(deviation, -1.0)),
            ("upper_population", compute_bound(deviation, 1.0)),
            ("lower_population", compute_bound(deviation, -1.0)),
            ("upper_sampling", compute_bound(sampling_deviation, 1.0)),
            ("lower_sampling", compute_bound(sampling_deviation, -1.0)),
        ];
        self.json.write_key("std_deviation_bounds").write_raw("{");
        self.write_numbers(&bounds, &no_format, false);
        self.json.write_raw("}");
    }

    fn write_top_metrics(
        &mut self,
        hits: &[Hit],
        sort_formats: &[ValueFormat],
        metric_formats: &[ValueFormat],
    ) {
        self.json.write_key("top").write_raw("[");
        for hit in hits {
            let mut values = hit.sort_values.iter();
            self.json.write_separator().write_raw(r#"{"sort":["#);
            for (format, value) in sort_formats.iter().zip(&mut values) {
                self.json.write_separator();
                self.write_field_value(value, format);
            }
            self.json.write_raw(r#"],"metrics":{"#);
            for (format, value) in metric_formats.iter().zip(values) {
                self.json.write_key(&format.field);
                self.write_field_value(value, format);
            }
            self.json.write_raw("}}");
        }
        self.json.write_raw("]");
    }

    fn write_field_value(&mut self, value: &Value, format: &ValueFormat) {
        let is_boolean =
            self.find_declaration(&format.field).is_some_and(|field| field.field_type == FieldType::Boolean);
        if let (Value::Boolean(_), _) | (Value::Integer(_), true) = (value, is_boolean) {
            self.json.write_boolean(matches!(value, Value::Boolean(true) | Value::Integer(1)));
        } else {
            let date_format = self.select_date_format(format);
            write_value(&mut self.json, value, Some(&date_format), &format.zone);
        }
    }
}

/// The first aggregation with several buckets on `path`.
fn find_bucket_source<'a>(mut formats: &'a [AggregationFormat], path: &str) -> Option<&'a AggregationFormat> {
    path.split('>').find_map(|step| {
        let is_named = |format: &&AggregationFormat| {
            step.strip_prefix(&format.name)
                .is_some_and(|rest| rest.is_empty() || rest.starts_with(['.', '[']))
        };
        let format = formats.iter().filter(is_named).max_by_key(|format| format.name.len())?;
        formats = &format.children;
        (!matches!(format.layout, Layout::Plain)).then_some(format)
    })
}
