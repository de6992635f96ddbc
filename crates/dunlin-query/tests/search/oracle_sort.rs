//! Reads the keys, numbers and sort values of JSON documents, and sorts them.

use std::cmp::Ordering;

use dunlin_core::{SegmentId, SequenceNumber, ShardId};
use dunlin_query::*;

use crate::harness::*;
use crate::oracle_values::*;

pub fn apply_order(order: SortOrder, ordering: Ordering) -> Ordering {
    if order == SortOrder::Descending { ordering.reverse() } else { ordering }
}

pub fn compare_values(left: &Value, right: &Value, order: SortOrder, is_missing_first: bool) -> Ordering {
    let get_rank = |value: &Value| (*value == Value::Missing) != is_missing_first;
    get_rank(left).cmp(&get_rank(right)).then(apply_order(order, left.cmp(right)))
}

pub fn truncate_date(value: Value) -> Value {
    match value {
        Value::DateNanos(timestamp) => Value::Date(timestamp / MILLISECOND * MILLISECOND),
        value => value,
    }
}

pub fn convert_literal(literal: &Literal, field: &str) -> Value {
    let json = if literal.is_string { literal.text.as_str().into() } else { literal.text.parse().unwrap() };
    let keyword_field = if field == "host" { "host.keyword" } else { field };
    truncate_date(convert_json(&json, keyword_field).unwrap())
}

pub fn list_keys(document: &Document, source: &ValueSource) -> Vec<Value> {
    let values: Vec<Value> = list_values(document, &source.field).into_iter().map(truncate_date).collect();
    if values.is_empty() {
        source.missing.iter().map(|literal| convert_literal(literal, &source.field)).collect()
    } else {
        values
    }
}

/// In an undeclared field, a string may be a date.
pub fn detect_date(value: Value, field: &str) -> Value {
    match &value {
        Value::String(text) if get_field_type(field).is_none() => {
            parse_date(text).map_or(value, |date| truncate_date(Value::DateNanos(date)))
        }
        _ => value,
    }
}

/// The numbers of a document, each with whether it is a date.
pub fn list_numbers(document: &Document, source: &ValueSource) -> Vec<(f64, bool)> {
    let convert_value = |value| match detect_date(value, &source.field) {
        Value::String(text) => text.parse().ok().map(|number| (number, false)),
        value => Some((value.to_f64()?, matches!(value, Value::Date(_) | Value::DateNanos(_)))),
    };
    let numbers: Vec<_> =
        list_values(document, &source.field).into_iter().filter_map(convert_value).collect();
    let missing = source.missing.iter().map(|literal| convert_literal(literal, &source.field));
    if numbers.is_empty() { missing.filter_map(convert_value).collect() } else { numbers }
}

pub fn read_sort_value(document: &Document, field: &SortField) -> Value {
    read_hit_value(document, field, false)
}

fn read_hit_value(document: &Document, field: &SortField, keeps_booleans: bool) -> Value {
    let SortKey::Field(name) = &field.key else { return Value::Integer(document.get_doc_value()) };
    let convert_value = |value| match detect_date(value, name) {
        Value::Boolean(boolean) if !keeps_booleans => Value::Integer(boolean.into()),
        value if field.uses_nanoseconds() || name == "precise" => value,
        value => truncate_date(value),
    };
    let mut values: Vec<Value> = list_values(document, name).into_iter().map(convert_value).collect();
    values.sort();
    let numbers: Vec<f64> = values.iter().filter_map(Value::to_f64).collect();
    let (sum, count) = (numbers.iter().sum::<f64>(), values.len());
    match (field.mode, field.order, &field.missing) {
        (_, _, SortMissing::Value(literal)) if count == 0 => convert_value(convert_literal(literal, name)),
        _ if count == 0 => Value::Missing,
        (Some(SortMode::Min), ..) | (None, SortOrder::Ascending, _) => values[0].clone(),
        (Some(SortMode::Max) | None, ..) => values[count - 1].clone(),
        (Some(SortMode::Sum), ..) => convert_float(sum),
        (Some(SortMode::Avg), ..) => convert_float(sum / count as f64),
        (Some(SortMode::Median), ..) => convert_float((numbers[(count - 1) / 2] + numbers[count / 2]) / 2.0),
    }
}

pub fn compare_sort_values(sort: &[SortField], left: &[Value], right: &[Value]) -> Ordering {
    let compare_at = |(index, field): (usize, &SortField)| {
        compare_values(&left[index], &right[index], field.order, field.missing == SortMissing::First)
    };
    sort.iter().enumerate().map(compare_at).fold(Ordering::Equal, Ordering::then)
}

/// Hits have no segment number and no row.
pub fn sort_documents(
    documents: &[(&Document, Option<f32>)],
    sort: &[SortField],
    metric_fields: &[String],
) -> Vec<Hit> {
    let metric_keys: Vec<_> = metric_fields
        .iter()
        .map(|name| SortField::new(SortKey::Field(name.clone()), SortOrder::Ascending))
        .collect();
    let create_hit = |&(document, score): &(&Document, Option<f32>)| Hit {
        segment: SegmentId { shard: ShardId(document.shard), ..SegmentId::default() },
        row: 0,
        timestamp: document.timestamp,
        sequence: SequenceNumber(document.sequence),
        score,
        sort_values: sort
            .iter()
            .map(|field| read_sort_value(document, field))
            .chain(metric_keys.iter().map(|field| read_hit_value(document, field, true)))
            .collect(),
    };
    let mut hits: Vec<Hit> = documents.iter().map(create_hit).collect();
    let tie_order = sort
        .first()
        .filter(|field| field.key == SortKey::Field("@timestamp".into()))
        .map_or(SortOrder::Ascending, |field| field.order);
    let get_tie_key = |hit: &Hit| (hit.timestamp, hit.segment.shard, hit.sequence);
    hits.sort_by(|left, right| {
        let score_ordering = if sort.is_empty() {
            right.score.partial_cmp(&left.score).unwrap_or(Ordering::Equal)
        } else {
            Ordering::Equal
        };
        score_ordering
            .then(compare_sort_values(sort, &left.sort_values, &right.sort_values))
            .then(apply_order(tie_order, get_tie_key(left).cmp(&get_tie_key(right))))
    });
    hits
}
