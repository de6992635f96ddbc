//! The values of `search_after` and of a composite aggregation's `after`, as responses show them and requests repeat them.
//!
//! Invariant: a returned cursor identifies its position exactly. A shown value may not: a `format` can drop a part of a
//! date, and a string can be a keyword in one index and an address in another. The cursor then has one more element,
//! `exact:` followed by one token for each key, separated by commas. A token is empty if the shown value is enough, the
//! nanoseconds since the epoch or the milliseconds and `ms` for a date, and otherwise the value's type. A further token,
//! `missing`, marks the collapsed group without a value if the sort gives it one.

use dunlin_core::{
    Result, convert_from_milliseconds, convert_from_nanoseconds, convert_to_milliseconds,
    convert_to_nanoseconds,
};
use dunlin_date::{DateFormat, TimeZone};
use dunlin_query::{CursorKey, Literal, Value};

use crate::json::{Json, Node, format_double};
use crate::literal::DateOptions;
use crate::value_format::format_date;

const EXACT_PREFIX: &str = "exact:";
const MILLISECOND_SUFFIX: &str = "ms";
const MISSING_GROUP_SUFFIX: &str = ",missing";
/// The name of the extra element in `after_key` and `after`.
pub(crate) const EXACT_MEMBER: &str = "_exact";

pub(crate) fn is_exact_element(node: Node) -> bool {
    node.find_text().is_some_and(|text| text.starts_with(EXACT_PREFIX))
}

pub(crate) fn marks_missing_group(exact_element: Node) -> bool {
    exact_element.find_text().is_some_and(|text| text.ends_with(MISSING_GROUP_SUFFIX))
}

pub(crate) fn mark_missing_group(exact_element: Option<String>) -> String {
    exact_element.unwrap_or_else(|| EXACT_PREFIX.to_owned()) + MISSING_GROUP_SUFFIX
}

/// The values that `node`, the extra element of a cursor, puts in place of `literals`.
pub(crate) fn read_exact_values(node: Node, literals: &[Option<Literal>]) -> Result<Vec<Option<Value>>> {
    let text = node.read_text()?;
    let read_token = |(token, literal): (&str, &Option<Literal>)| match (token, literal) {
        ("", _) | ("missing", None) => Some(None),
        ("string", Some(literal)) => Some(Some(Value::String(literal.text.clone()))),
        ("ip", Some(literal)) => Value::parse_ip_address(&literal.text).map(Some),
        ("boolean", Some(literal)) => literal.text.parse().ok().map(|boolean| Some(Value::Boolean(boolean))),
        ("float", Some(literal)) => literal
            .text
            .parse()
            .ok()
            .filter(|float: &f64| float.is_finite())
            .map(|float| Some(Value::Float(float))),
        ("integer", Some(literal)) => Value::parse_number(&literal.text).map(Some),
        _ if let Some(count) = token.strip_suffix(MILLISECOND_SUFFIX) => {
            count.parse().ok().map(|count| Some(Value::Date(convert_from_milliseconds(count))))
        }
        _ => token
            .parse()
            .ok()
            .map(|nanoseconds| Some(Value::DateNanos(convert_from_nanoseconds(nanoseconds)))),
    };
    text.strip_prefix(EXACT_PREFIX)
        .filter(|tokens| tokens.split(',').count() == literals.len())
        .and_then(|tokens| tokens.split(',').zip(literals).map(read_token).collect())
        .ok_or_else(|| {
            node.create_invalid_error(format_args!("[{text:.200}] was not returned with these values"))
        })
}

impl DateOptions {
    /// Reads a value of a cursor, or a sort's `missing`. A JSON number that is no date in `format` is in the key's unit.
    pub fn read_key_literal(&self, node: Node) -> Result<Literal> {
        Ok(self
            .build_key_literal(node.read_text()?, !matches!(node.value, Json::Number(_) | Json::Boolean(_))))
    }

    /// `null` is `None`.
    pub fn read_cursor_literal(&self, node: Node) -> Result<Option<Literal>> {
        (!node.is_null()).then(|| self.read_key_literal(node)).transpose()
    }

    fn build_key_literal(&self, text: &str, is_string: bool) -> Literal {
        let mut dates = self.clone();
        dates.format.take_if(|format| {
            !is_string
                && !format.writes_epoch_number()
                && format.parse_date(text, &self.zone, false).is_none()
        });
        dates.build_literal(text, is_string)
    }
}

/// Finds the values of one key that a request would not read back as they are shown.
pub(crate) struct CursorKeyWriter {
    pub key: CursorKey,
    dates: DateOptions,
}

impl CursorKeyWriter {
    pub fn new(key: CursorKey, format: Option<DateFormat>, zone: TimeZone) -> Self {
        let mut dates = DateOptions::new(0);
        (dates.format, dates.zone) = (format, zone);
        Self { key, dates }
    }

    /// `None` if the shown `value` is enough.
    fn create_token(&self, value: &Value) -> Option<String> {
        if self.dates.format.is_none() && self.key.has_exact_type(value) {
            return None;
        }
        let (text, is_string, token) = match (value, &self.dates.format) {
            (Value::Missing, _) => return None,
            (Value::Date(time) | Value::DateNanos(time), format) => {
                let token = match value {
                    Value::Date(_) => format!("{}{MILLISECOND_SUFFIX}", convert_to_milliseconds(*time)),
                    _ => convert_to_nanoseconds(*time).to_string(),
                };
                // Without a format, only a field of strings gets here, which reads no number as a date.
                let Some(format) = format else { return Some(token) };
                (format_date(format, *time, &self.dates.zone), true, token)
            }
            (Value::String(text), _) => (text.clone(), true, "string".into()),
            (Value::Ip(address), _) => (address.to_canonical().to_string(), true, "ip".into()),
            (Value::Boolean(boolean), _) => (boolean.to_string(), false, "boolean".into()),
            (Value::Float(float), _) => (format_double(*float), false, "float".into()),
            (Value::Integer(integer), _) => (integer.to_string(), false, "integer".into()),
            (Value::Unsigned(integer), _) => (integer.to_string(), false, "integer".into()),
        };
        (!self.key.restores_value(&self.dates.build_key_literal(&text, is_string), value)).then_some(token)
    }
}

/// The extra element of the cursor with `values`, if it needs one.
pub(crate) fn create_exact_element(writers: &[CursorKeyWriter], values: &[Value]) -> Option<String> {
    let mut tokens = writers.iter().zip(values).map(|(writer, value)| writer.create_token(value));
    let (index, first_token) =
        tokens.by_ref().enumerate().find_map(|(index, token)| Some((index, token?)))?;
    let later_tokens: String = tokens.map(|token| format!(",{}", token.unwrap_or_default())).collect();
    Some(format!("{EXACT_PREFIX}{}{first_token}{later_tokens}", ",".repeat(index)))
}
