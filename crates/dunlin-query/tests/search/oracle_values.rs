//! Reads the values and terms of a field from a JSON document.

use dunlin_query::Value;
use dunlin_schema::FieldType;
use serde_json::Value as Json;

use crate::generate_data::{DECLARED_FIELDS, MAX_HOST_LENGTH};
use crate::harness::*;

/// Marks a `.keyword` field that a pattern selected, which has only the strings of its path.
pub const STRINGS_SUFFIX: &str = "#strings";

/// `None` for an undeclared field.
pub fn get_field_type(field: &str) -> Option<FieldType> {
    match field {
        "@timestamp" => Some(FieldType::Date),
        _ if field == "_index" || field.contains(".keyword") => Some(FieldType::Keyword),
        _ => DECLARED_FIELDS.iter().find(|entry| entry.0 == field).map(|entry| entry.1),
    }
}

pub fn list_json_values(document: &Document, field: &str) -> Vec<Json> {
    match field {
        "@timestamp" => vec![format_date(document.timestamp).into()],
        "_index" => vec![INDEX_NAME.into()],
        _ if field.ends_with(STRINGS_SUFFIX) => {
            list_json_values(document, field.trim_end_matches(STRINGS_SUFFIX))
                .into_iter()
                .filter(Json::is_string)
                .collect()
        }
        _ => document
            .fields
            .get(field.trim_end_matches(".keyword").trim_end_matches(".raw"))
            .cloned()
            .unwrap_or_default(),
    }
}

pub fn convert_float(float: f64) -> Value {
    if float.fract() == 0.0 && float.abs() < 9e18 {
        Value::Integer(float as i64)
    } else {
        Value::Float(float)
    }
}

pub fn parse_number(text: &str) -> Option<Value> {
    let integer = text.parse().map(Value::Integer).or_else(|_| text.parse().map(Value::Unsigned));
    integer.ok().or_else(|| text.parse().ok().map(convert_float))
}

pub fn parse_date(text: &str) -> Option<i64> {
    text.parse::<jiff::Timestamp>().ok().map(|date| date.as_nanosecond() as i64)
}

/// Dates keep their nanoseconds.
pub fn convert_json(json: &Json, field: &str) -> Option<Value> {
    let text = json.as_str().map_or_else(|| json.to_string(), str::to_owned);
    match get_field_type(field) {
        None if json.is_number() => parse_number(&text),
        None if json.is_string() => Some(Value::String(text)),
        None | Some(FieldType::Boolean) => {
            (text.is_empty() || text == "false" || text == "true").then(|| Value::Boolean(text == "true"))
        }
        Some(FieldType::Keyword | FieldType::Text) => (field != "host"
            || text.chars().count() <= MAX_HOST_LENGTH as usize)
            .then_some(Value::String(text)),
        Some(FieldType::Long) => text.parse::<f64>().ok().map(|float| Value::Integer(float as i64)),
        Some(FieldType::Double) => text.parse().ok().map(Value::Float),
        Some(FieldType::Float) => text.parse::<f32>().ok().map(|float| Value::Float(float.into())),
        Some(FieldType::Date | FieldType::DateNanos) => parse_date(&text).map(Value::DateNanos),
        Some(FieldType::Ip) => text.parse().ok().map(Value::Ip),
        Some(field_type) => panic!("no generated field has the type {field_type:?}"),
    }
}

pub fn list_values(document: &Document, field: &str) -> Vec<Value> {
    if field == "@timestamp" {
        return vec![Value::DateNanos(document.timestamp)];
    }
    list_json_values(document, field).iter().filter_map(|json| convert_json(json, field)).collect()
}

pub fn list_strings(document: &Document, field: &str) -> Vec<String> {
    let values = if get_field_type(field) == Some(FieldType::Keyword) {
        list_values(document, field)
    } else {
        list_json_values(document, field)
            .iter()
            .filter_map(|json| Some(Value::String(json.as_str()?.to_owned())))
            .collect()
    };
    values
        .into_iter()
        .filter_map(|value| if let Value::String(text) = value { Some(text) } else { None })
        .collect()
}

pub fn split_tokens(text: &str) -> Vec<String> {
    let mut tokens = Vec::new();
    dunlin_segment::tokenize(text, |token, _| tokens.push(token.to_owned()));
    tokens
}

/// The terms of each value: its tokens, or for a keyword the value itself.
pub fn list_terms(document: &Document, field: &str) -> Vec<Vec<String>> {
    let is_keyword = get_field_type(field) == Some(FieldType::Keyword);
    list_strings(document, field)
        .into_iter()
        .map(|text| if is_keyword { vec![text] } else { split_tokens(&text) })
        .collect()
}
