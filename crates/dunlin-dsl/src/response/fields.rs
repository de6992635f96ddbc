//! The `fields` of a hit, for `fields`, `docvalue_fields` and `stored_fields`. Values come from the source
//! and are converted to each field's type; one that does not fit a declared type is left out.

use std::cmp::Ordering;
use std::rc::Rc;

use dunlin_core::{
    Result, Timestamp, check_step, find_millisecond_start, format_error, is_step_interrupted,
    matches_wildcard,
};
use dunlin_date::{DateFormat, TimeZone};
use dunlin_protocol::IndexMetadata;
use dunlin_query::{HitRow, TIMESTAMP_FIELD, Value};
use dunlin_schema::FieldType;
use dunlin_segment::{has_day_suffix, parse_iso_date, parse_template_date, parse_timestamp};

use super::hits::write_value;
use super::source_walk::{FieldLister, PathCache, PathField};
use crate::hit_options::{FieldOrigin, FieldRequest, HitOptions};
use crate::json::{JsonWriter, Scalar, format_float, visit_scalars};
use crate::literal::EPOCH_MILLIS;
use crate::source_filter::SourceFilter;

/// One field as one request selects it.
struct Selection<'a> {
    field: PathField,
    request: &'a FieldRequest,
    request_index: usize,
    /// The field is a `.keyword` that holds the text of numbers, booleans and dates.
    has_scalar_texts: bool,
    /// `date_detection` is false.
    has_text_dates: bool,
    /// The declared format, which stored values are in.
    stored_format: Option<DateFormat>,
    date_format: DateFormat,
}

pub(super) struct FieldWriter<'a> {
    options: &'a HitOptions,
    fields: FieldLister<'a>,
    /// The mapping's filter of `_source`. It applies only to [`FieldOrigin::Fields`].
    source_filter: Option<SourceFilter>,
    timestamp_selections: Vec<Rc<Selection<'a>>>,
    /// False if the row's timestamp is the only value.
    reads_source: bool,
    selections: PathCache<Rc<Selection<'a>>>,
    values: Vec<(Rc<Selection<'a>>, Value)>,
    date_text: String,
}

impl<'a> FieldWriter<'a> {
    pub fn new(options: &'a HitOptions, fields: FieldLister<'a>) -> Result<Self> {
        let mapping = fields.mapping;
        for FieldRequest { format, .. } in &options.fields {
            let declared = mapping.fields.get(&format.field);
            if let Some(option) = declared
                .and_then(|field| field.unsupported_option.as_ref())
                .filter(|option| option.starts_with("type:"))
            {
                return Err(format_error!(
                    Unsupported,
                    "field [{}] is declared with [{option}], which is not supported",
                    format.field
                ));
            }
            let field_type = declared.map(|field| field.field_type);
            if (format.date_format.is_some() || format.number_format.is_some())
                && matches!(
                    field_type,
                    Some(FieldType::Keyword | FieldType::Text | FieldType::Ip | FieldType::Boolean)
                )
            {
                return Err(format_error!(
                    InvalidArgument,
                    "the field [{}] is no date or number, so it takes no [format]",
                    format.field
                ));
            }
        }
        let timestamp_selections = select_fields(options, &fields, TIMESTAMP_FIELD, true);
        Ok(Self {
            options,
            reads_source: options
                .fields
                .iter()
                .any(|request| request.format.field != TIMESTAMP_FIELD || timestamp_selections.is_empty()),
            timestamp_selections,
            fields,
            source_filter: SourceFilter::from_mapping(mapping),
            selections: PathCache::new(),
            values: Vec::new(),
            date_text: String::new(),
        })
    }

    pub fn write_fields(&mut self, json: &mut JsonWriter, index: &IndexMetadata, row: &HitRow) -> Result<()> {
        self.values.clear();
        self.values.extend(
            self.timestamp_selections
                .iter()
                .map(|selection| (selection.clone(), selection.convert_time(row.metadata.timestamp))),
        );
        if self.reads_source {
            self.collect_values(index, row)?;
        }
        if self.values.is_empty() {
            return Ok(());
        }
        self.values.sort_by(|(left, left_value), (right, right_value)| {
            let is_sorted = left.request.origin == FieldOrigin::DocValueFields;
            (&left.field.name, left.request_index).cmp(&(&right.field.name, right.request_index)).then_with(
                || if is_sorted { compare_values(left_value, right_value) } else { Ordering::Equal },
            )
        });
        self.values.dedup_by(|(left, left_value), (right, right_value)| {
            let is_set = left.request.origin == FieldOrigin::DocValueFields
                && matches!(left_value, Value::String(_) | Value::Ip(_));
            is_set && Rc::ptr_eq(left, right) && left_value == right_value
        });
        json.write_raw(r#","fields":{"#);
        for values in self.values.chunk_by(|(left, _), (right, _)| left.field.name == right.field.name) {
            json.write_key(&values[0].0.field.name).write_raw("[");
            for (selection, value) in values {
                check_step(1)?;
                selection.write_field_value(json.write_separator(), value, &mut self.date_text);
            }
            json.write_raw("]");
        }
        json.write_raw("}");
        Ok(())
    }

    fn collect_values(&mut self, index: &IndexMetadata, row: &HitRow) -> Result<()> {
        let options = self.options;
        let mut collect_scalar = |path: &str, scalar: Scalar| {
            let create_selections = || {
                let is_in_source = matches!(path, "_id" | "_index" | "_version")
                    || self.source_filter.as_ref().is_none_or(|filter| filter.keeps_path(path));
                if path == TIMESTAMP_FIELD {
                    Vec::new()
                } else {
                    select_fields(options, &self.fields, path, is_in_source)
                }
            };
            self.selections.visit_entries(path, create_selections, |selection| {
                if !is_step_interrupted(1) {
                    self.values
                        .extend(selection.convert_scalar(scalar).map(|value| (selection.clone(), value)));
                }
            });
        };
        for request in &options.fields {
            match request.format.field.as_str() {
                "_id" => collect_scalar(
                    "_id",
                    Scalar { text: &row.metadata.id.encode(index.uuid), is_string: true },
                ),
                "_index" => collect_scalar("_index", Scalar { text: &index.name, is_string: true }),
                "_version" => collect_scalar(
                    "_version",
                    Scalar { text: &row.metadata.version.to_string(), is_string: false },
                ),
                _ => {}
            }
        }
        visit_scalars(&row.source, collect_scalar)
    }
}

/// As in Elasticsearch, the last of `fields` that selects a field replaces every other request for it.
fn select_fields<'a>(
    options: &'a HitOptions,
    fields: &FieldLister<'a>,
    path: &str,
    is_in_source: bool,
) -> Vec<Rc<Selection<'a>>> {
    let mut selections: Vec<Rc<Selection>> = Vec::new();
    for (request_index, request) in options.fields.iter().enumerate() {
        for field in fields.list_fields(path) {
            let is_excluded = (field.is_dynamic_keyword
                && (path == TIMESTAMP_FIELD || matches!(path, "_id" | "_index" | "_version")))
                || (request.origin == FieldOrigin::Fields && !is_in_source)
                || (request.origin == FieldOrigin::StoredFields && !field.is_declared);
            if is_excluded || !matches_wildcard(&request.format.field, &field.name) {
                continue;
            }
            let mut has_scalar_texts = field.is_dynamic_keyword
                && (dunlin_query::selects_scalar_texts(&request.format.field, path)
                    || options.collapse_field.as_ref() == Some(&field.name));
            if request.origin == FieldOrigin::Fields {
                has_scalar_texts |= selections
                    .iter()
                    .any(|selection| selection.has_scalar_texts && selection.field.name == field.name);
                selections.retain(|selection| selection.field.name != field.name);
            }
            let declaration = field.conversion.as_ref().or(field.date_template.as_ref());
            selections.push(Rc::new(Selection {
                stored_format: declaration
                    .and_then(|field| DateFormat::parse(field.date_format.as_ref()?).ok()),
                date_format: request.format.select_date_format(declaration),
                field,
                request,
                request_index,
                has_scalar_texts,
                has_text_dates: fields.mapping.has_text_dates(),
            }));
        }
    }
    selections
}

fn compare_values(left: &Value, right: &Value) -> Ordering {
    // Values of different kinds are ordered by kind, so the order is total.
    let get_sort_key = |value: &Value| match *value {
        Value::Boolean(value) => (0, 0.0, i128::from(value)),
        Value::Integer(value) => (1, value as f64, value.into()),
        Value::Unsigned(value) => (1, value as f64, value.into()),
        Value::Float(value) => (1, value, value as i128),
        Value::Date(time) | Value::DateNanos(time) => (2, 0.0, time.into()),
        Value::Ip(_) => (3, 0.0, 0),
        Value::String(_) | Value::Missing => (4, 0.0, 0),
    };
    match (left, right) {
        (Value::String(left), Value::String(right)) => left.cmp(right),
        (Value::Ip(left), Value::Ip(right)) => left.cmp(right),
        _ => get_sort_key(left).partial_cmp(&get_sort_key(right)).unwrap_or(Ordering::Equal),
    }
}

fn parse_number(text: &str) -> Option<Value> {
    let integer = text.parse().map(Value::Integer).or_else(|_| text.parse().map(Value::Unsigned));
    integer.ok().or_else(|| text.parse().ok().filter(|value: &f64| value.is_finite()).map(Value::Float))
}

/// Whether dynamic mapping would take `text` for a date.
fn is_iso_date(text: &str) -> bool {
    matches!(
        text.as_bytes(),
        [_, _, _, _, b'-', _, _, b'-', _, _] | [_, _, _, _, b'-', _, _, b'-', _, _, b'T', ..]
    ) && parse_timestamp(text).is_some()
}

impl Selection<'_> {
    fn get_type(&self) -> Option<FieldType> {
        self.field.conversion.as_ref().map(|field| field.field_type)
    }

    /// Without a requested format, a date in another spelling than ISO 8601 is returned as it was sent.
    fn is_formatted_as_date(&self, text: &str) -> bool {
        let has_format = self.request.format.date_format.is_some() && !self.field.is_dynamic_keyword;
        (is_iso_date(text) && !self.has_text_dates) || (has_format && parse_iso_date(text).is_some())
    }

    fn convert_time(&self, time: Timestamp) -> Value {
        // A pattern writes only the digits that it names, while an epoch number would gain a fraction.
        let keeps_nanoseconds = match self.get_type() {
            None => !self.date_format.writes_epoch_number(),
            Some(field_type) => field_type == FieldType::DateNanos,
        };
        if keeps_nanoseconds {
            return Value::DateNanos(time);
        }
        Value::Date(find_millisecond_start(time))
    }

    fn convert_scalar(&self, scalar: Scalar) -> Option<Value> {
        if self.has_scalar_texts {
            return Some(Value::String(scalar.text.to_owned()));
        }
        if !self.field.accepts_value(scalar) {
            return None;
        }
        // A number that does not fit has overflowed a 32-bit float.
        let keeps_own_type =
            || !self.field.is_declared && !scalar.text.is_empty() && parse_number(scalar.text).is_none();
        self.convert_to_type(scalar, self.get_type())
            .or_else(|| self.convert_to_type(scalar, None).filter(|_| keeps_own_type()))
    }

    fn convert_to_type(&self, scalar: Scalar, field_type: Option<FieldType>) -> Option<Value> {
        let text = scalar.text;
        match field_type {
            None if scalar.is_string && self.is_formatted_as_date(text) => parse_timestamp(text)
                .filter(|_| !self.field.is_dynamic_keyword)
                .map(|time| self.convert_time(time)),
            None if let Some(time) =
                self.stored_format.as_ref().and_then(|format| parse_template_date(format, text)) =>
            {
                Some(self.convert_time(time))
            }
            None if self.field.has_scalars && text.is_empty() => None,
            None if (!scalar.is_string || self.field.has_scalars)
                && let Some(value) = text.parse().map(Value::Boolean).ok().or_else(|| parse_number(text)) =>
            {
                Some(value)
            }
            None | Some(FieldType::Text | FieldType::Keyword) => Some(Value::String(text.to_owned())),
            Some(FieldType::Long) => match Value::parse_number(text.trim_ascii())? {
                Value::Float(value) => Some(Value::Integer(value as i64)),
                integer => Some(integer),
            },
            Some(field_type @ (FieldType::Double | FieldType::HalfFloat | FieldType::ScaledFloat { .. })) => {
                let value = text.trim_ascii().parse().ok().filter(|value: &f64| value.is_finite())?;
                (field_type != FieldType::HalfFloat || (value as f32).is_finite())
                    .then(|| Value::Float(field_type.round_float(value)))
            }
            Some(FieldType::Float) => text
                .trim_ascii()
                .parse()
                .ok()
                .filter(|value: &f32| value.is_finite())
                .map(|value| Value::Float(value.into())),
            Some(FieldType::Boolean) => {
                text.parse().ok().or(text.is_empty().then_some(false)).map(Value::Boolean)
            }
            Some(FieldType::Ip) => Value::parse_ip_address(text),
            Some(FieldType::Date | FieldType::DateNanos) => {
                let format = match &self.stored_format {
                    None if !scalar.is_string => EPOCH_MILLIS.clone(),
                    format => format.clone().unwrap_or_default(),
                };
                let time = format
                    .parse_date(text, &TimeZone::UTC, false)
                    .or_else(|| parse_timestamp(text).filter(|_| !has_day_suffix(text.as_bytes())));
                time.map(|time| self.convert_time(time))
            }
        }
    }

    fn write_field_value(&self, json: &mut JsonWriter, value: &Value, date_text: &mut String) {
        // Grafana names its time field in `fields` with a date format, and a numeric one may hold epoch numbers.
        let number_format = match self.request.origin {
            FieldOrigin::DocValueFields => self.request.format.select_number_format(self.get_type()),
            _ => self.request.format.number_format.as_ref(),
        };
        match (value, number_format) {
            (Value::Date(time) | Value::DateNanos(time), _) => {
                date_text.clear();
                self.date_format.write_date(date_text, *time, &TimeZone::UTC);
                json.write_string(date_text)
            }
            (Value::Integer(value), Some(format)) => json.write_string(&format.format_integer(*value)),
            (Value::Float(value), Some(format)) => json.write_string(&format.format_number(*value)),
            (Value::Float(value), None)
                if matches!(self.get_type(), Some(FieldType::Float | FieldType::HalfFloat))
                    && self.request.origin != FieldOrigin::DocValueFields =>
            {
                json.write_raw(format_float(*value as f32))
            }
            (Value::Boolean(value), _) => json.write_boolean(*value),
            _ => {
                write_value(json, value, None, &TimeZone::UTC);
                json
            }
        };
    }
}
