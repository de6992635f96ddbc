//! The `aggregations` object, and the results that have buckets.

use dunlin_core::{Result, convert_to_milliseconds};
use dunlin_date::DateFormat;
use dunlin_query::{
    AggregationResult, Bucket, BucketDetails, BucketKey, CompositeSource, CursorKey, Value,
    list_category_words,
};
use dunlin_schema::FieldType;

use super::hits::write_value;
use super::{ResponseWriter, check_response_size, create_mismatch_error};
use crate::aggregation::{AggregationFormat, Layout};
use crate::cursor::{CursorKeyWriter, EXACT_MEMBER, create_exact_element};
use crate::json::format_double;
use crate::value_format::ValueFormat;

impl ResponseWriter<'_> {
    /// Writes one member for each aggregation into the open object.
    pub(super) fn write_aggregations(
        &mut self,
        formats: &[AggregationFormat],
        results: &[AggregationResult],
    ) -> Result<()> {
        check_response_size(self.json.output, self.memory)?;
        if formats.len() != results.len() {
            return Err(create_mismatch_error("aggregations"));
        }
        for (format, result) in
            formats.iter().zip(results).filter(|(_, result)| !matches!(result, AggregationResult::Absent))
        {
            if self.search.has_typed_keys {
                let field_type =
                    self.find_declaration(&format.value_format.field).map(|field| field.field_type);
                self.json.write_key(&format!(
                    "{}#{}",
                    get_typed_name(format, result, field_type),
                    format.name
                ));
            } else {
                self.json.write_key(&format.name);
            }
            self.json.write_raw("{");
            if !format.metadata.is_empty() {
                self.json.write_key("meta").write_raw(&format.metadata);
            }
            match result {
                AggregationResult::SingleBucket(bucket) => self.write_bucket_content(format, bucket)?,
                AggregationResult::Buckets { buckets, other_doc_count, details } => {
                    self.write_buckets(format, buckets, *other_doc_count, details.as_deref())?
                }
                _ => self.write_metric(format, result, formats)?,
            }
            self.json.write_raw("}");
        }
        Ok(())
    }

    fn write_bucket_content(&mut self, format: &AggregationFormat, bucket: &Bucket) -> Result<()> {
        self.json.write_separator().write_raw(r#""doc_count":"#).write_integer(bucket.doc_count);
        if let Layout::Terms { shows_count_error: true }
        | Layout::MultiTerms { shows_count_error: true, .. } = format.layout
        {
            self.json.write_raw(r#","doc_count_error_upper_bound":0"#);
        }
        self.write_aggregations(&format.children, &bucket.children)
    }

    fn write_buckets(
        &mut self,
        format: &AggregationFormat,
        buckets: &[Bucket],
        other_doc_count: u64,
        details: Option<&BucketDetails>,
    ) -> Result<()> {
        let mut scores = [].iter();
        if let Some(BucketDetails::Significance { foreground_count, background_count, scores: all_scores }) =
            details
        {
            self.json.write_key("doc_count").write_integer(*foreground_count);
            self.json.write_key("bg_count").write_integer(*background_count);
            scores = all_scores.iter();
        }
        let is_keyed = match &format.layout {
            Layout::Histogram { is_keyed }
            | Layout::Ranges { is_keyed, .. }
            | Layout::Filters { is_keyed, .. } => *is_keyed,
            Layout::Terms { .. } | Layout::MultiTerms { .. } => {
                self.json.write_key("doc_count_error_upper_bound").write_raw("0");
                self.json.write_key("sum_other_doc_count").write_integer(other_doc_count);
                false
            }
            Layout::Composite { sources, definitions } => {
                if let Some(Bucket { key: BucketKey::Composite(values), .. }) = buckets.last() {
                    let exact_element = self.create_exact_after(sources, definitions, values);
                    self.write_composite_key("after_key", sources, values, exact_element);
                }
                false
            }
            _ => false,
        };
        let date_format = match format.layout {
            Layout::Ranges { .. } => self.select_bound_format(&format.value_format),
            _ => self.select_date_format(&format.value_format),
        };
        let field_type = self.find_field_type(&format.value_format.field);
        let mut key_text = String::new();
        self.json.write_key("buckets").write_raw(if is_keyed { "{" } else { "[" });
        for bucket in buckets {
            let is_formatted =
                format_bucket_key(format, &bucket.key, &date_format, field_type, &mut key_text);
            if is_keyed {
                self.json.write_key(&key_text).write_raw("{");
            } else {
                self.json.write_separator().write_raw("{");
            }
            match (&format.layout, &bucket.key) {
                (Layout::Composite { sources, .. }, BucketKey::Composite(values)) => {
                    self.write_composite_key("key", sources, values, None)
                }
                (Layout::MultiTerms { sources, .. }, BucketKey::Composite(values)) => {
                    self.write_multi_terms_key(sources, values)
                }
                (Layout::Categories, BucketKey::Value(Value::String(category))) => {
                    let words = Vec::from_iter(list_category_words(category));
                    self.json.write_key("key").write_string(&words.join(" "));
                    self.json.write_key("regex").write_string(category);
                }
                (layout, BucketKey::Value(value)) => {
                    let is_text_first = matches!(layout, Layout::Histogram { .. });
                    if is_formatted && is_text_first {
                        self.json.write_raw(r#""key_as_string":"#).write_string(&key_text);
                    }
                    self.json.write_separator().write_raw(r#""key":"#);
                    self.write_key_value(value, None, &format.value_format);
                    if is_formatted && !is_text_first {
                        self.json.write_raw(r#","key_as_string":"#).write_string(&key_text);
                    }
                }
                (layout, BucketKey::Index(index)) => {
                    if !is_keyed && !matches!(layout, Layout::Filters { names, .. } if names.is_empty()) {
                        self.json.write_key("key").write_string(&key_text);
                    }
                    super::ranges::write_bounds(&mut self.json, format, *index, &date_format, field_type);
                }
                _ => return Err(create_mismatch_error(&format.name)),
            }
            if let Some(&(score, background_count)) = scores.next() {
                self.json.write_key("score").write_double(score);
                self.json.write_key("bg_count").write_integer(background_count);
            }
            self.write_bucket_content(format, bucket)?;
            self.json.write_raw("}");
        }
        self.json.write_raw(if is_keyed { "}" } else { "]" });
        if let Some(BucketDetails::Interval(interval)) = details {
            self.json.write_key("interval").write_string(interval);
        }
        Ok(())
    }

    /// Keys of `date_nanos` fields are in milliseconds too.
    fn write_key_value(&mut self, value: &Value, date_format: Option<&DateFormat>, format: &ValueFormat) {
        match (value, date_format) {
            (Value::DateNanos(time), None) => {
                self.json.write_integer(convert_to_milliseconds(*time));
            }
            _ => write_value(&mut self.json, value, date_format, &format.zone),
        }
    }

    fn write_multi_terms_key(&mut self, sources: &[ValueFormat], values: &[Value]) {
        self.json.write_key("key").write_raw("[");
        for (format, value) in sources.iter().zip(values) {
            let mut text = String::new();
            let is_formatted = format_key_value(
                format,
                value,
                &self.select_date_format(format),
                self.find_field_type(&format.field),
                &mut text,
            );
            self.json.write_separator();
            match value {
                Value::Boolean(value) => _ = self.json.write_boolean(*value),
                _ if is_formatted => _ = self.json.write_string(&text),
                _ => self.write_key_value(value, None, format),
            }
        }
        let text = self.format_multi_terms_key(sources, values);
        self.json.write_raw(r#"],"key_as_string":"#).write_string(&text);
    }

    pub(super) fn format_multi_terms_key(&self, sources: &[ValueFormat], values: &[Value]) -> String {
        let format_part = |(format, value)| {
            let mut text = String::new();
            format_key_value(
                format,
                value,
                &self.select_date_format(format),
                self.find_field_type(&format.field),
                &mut text,
            );
            text
        };
        sources.iter().zip(values).map(format_part).collect::<Vec<_>>().join("|")
    }

    fn create_exact_after(
        &self,
        sources: &[(String, ValueFormat)],
        definitions: &[CompositeSource],
        values: &[Value],
    ) -> Option<String> {
        let schemas = self.list_schemas();
        let create_writer = |((_, format), definition): (&(String, ValueFormat), _)| {
            let key = CursorKey::from_composite_source(definition, &schemas);
            CursorKeyWriter::new(key, format.date_format.clone(), format.zone.clone())
        };
        let writers: Vec<_> = sources.iter().zip(definitions).map(create_writer).collect();
        create_exact_element(&writers, values)
            .filter(|_| sources.iter().all(|(name, _)| name != EXACT_MEMBER))
    }

    fn write_composite_key(
        &mut self,
        key: &str,
        sources: &[(String, ValueFormat)],
        values: &[Value],
        exact_element: Option<String>,
    ) {
        self.json.write_key(key).write_raw("{");
        for ((name, format), value) in sources.iter().zip(values) {
            self.json.write_key(name);
            match value {
                Value::Boolean(value) => {
                    self.json.write_boolean(*value);
                }
                _ => self.write_key_value(value, format.date_format.as_ref(), format),
            }
        }
        if let Some(text) = exact_element {
            self.json.write_key(EXACT_MEMBER).write_string(&text);
        }
        self.json.write_raw("}");
    }
}

/// Replaces `text` with the key's text. Returns whether a bucket shows that as `key_as_string`.
pub(super) fn format_bucket_key(
    format: &AggregationFormat,
    key: &BucketKey,
    date_format: &DateFormat,
    field_type: Option<FieldType>,
    text: &mut String,
) -> bool {
    text.clear();
    let value = match (key, &format.layout) {
        (BucketKey::Value(value), _) => value,
        (BucketKey::Index(index), Layout::Filters { names, .. }) => {
            text.push_str(names.get(*index as usize).unwrap_or(&index.to_string()));
            return false;
        }
        (BucketKey::Index(index), _) => {
            super::ranges::format_key(text, format, *index, date_format, field_type);
            return false;
        }
        (BucketKey::Composite(_), _) => return false,
    };
    format_key_value(&format.value_format, value, date_format, field_type, text)
}

/// As [`format_bucket_key`], for one value. `text` is empty.
fn format_key_value(
    format: &ValueFormat,
    value: &Value,
    date_format: &DateFormat,
    field_type: Option<FieldType>,
    text: &mut String,
) -> bool {
    let (number_format, zone) = (format.select_number_format(field_type), &format.zone);
    match (value, number_format) {
        (Value::Date(time) | Value::DateNanos(time), _) => date_format.write_date(text, *time, zone),
        (Value::Boolean(value), _) => text.push_str(if *value { "true" } else { "false" }),
        (Value::Integer(value), Some(format)) => *text = format.format_integer(*value),
        (Value::Float(value), Some(format)) => *text = format.format_number(*value),
        _ => {
            match value {
                Value::String(value) => text.push_str(value),
                Value::Integer(value) => text.push_str(itoa::Buffer::new().format(*value)),
                Value::Unsigned(value) => text.push_str(itoa::Buffer::new().format(*value)),
                Value::Float(value) => *text = format_double(*value),
                Value::Ip(address) => *text = address.to_canonical().to_string(),
                _ => {}
            }
            return false;
        }
    }
    true
}

/// The prefix of a name under `typed_keys`, which tells typed clients how to read the result.
fn get_typed_name<'a>(
    format: &'a AggregationFormat,
    result: &AggregationResult,
    field_type: Option<FieldType>,
) -> &'a str {
    match (format.type_name.as_str(), result) {
        (
            type_name @ ("terms" | "rare_terms" | "significant_terms"),
            AggregationResult::Buckets { buckets, .. },
        ) => {
            let has_key = |test: fn(&Value) -> bool| {
                buckets.iter().any(|bucket| matches!(&bucket.key, BucketKey::Value(value) if test(value)))
            };
            let terms_name = match field_type {
                _ if has_key(|value| matches!(value, Value::String(_) | Value::Ip(_))) => "sterms",
                _ if has_key(|value| matches!(value, Value::Float(_))) => "dterms",
                Some(
                    FieldType::Double
                    | FieldType::Float
                    | FieldType::HalfFloat
                    | FieldType::ScaledFloat { .. },
                ) => "dterms",
                None | Some(FieldType::Text | FieldType::Keyword | FieldType::Ip) if buckets.is_empty() => {
                    "sterms"
                }
                _ => "lterms",
            };
            match (type_name, terms_name) {
                ("terms", _) => terms_name,
                ("significant_terms", "lterms") => "siglterms",
                ("significant_terms", _) => "sigsterms",
                (_, "lterms") => "lrareterms",
                _ => "srareterms",
            }
        }
        ("percentiles", _) if matches!(format.layout, Layout::Percentiles { is_hdr: true, .. }) => {
            "hdr_percentiles"
        }
        ("percentile_ranks", _) if matches!(format.layout, Layout::Percentiles { is_hdr: true, .. }) => {
            "hdr_percentile_ranks"
        }
        ("percentiles", _) => "tdigest_percentiles",
        ("percentile_ranks", _) => "tdigest_percentile_ranks",
        ("min_bucket" | "max_bucket", _) => "bucket_metric_value",
        (
            "avg_bucket" | "sum_bucket" | "cumulative_sum" | "serial_diff" | "moving_fn" | "bucket_script",
            _,
        ) => "simple_value",
        (type_name, _) => type_name,
    }
}
