//! The values of one row in one column, their types, and the conversions between those.

use std::borrow::Cow;
use std::sync::LazyLock;

use dunlin_core::{convert_from_milliseconds, convert_to_milliseconds};
use dunlin_date::{DateFormat, TimeZone};
use serde::{Deserialize, Serialize};

use crate::{SortOrder, Value};

static MILLISECOND_FORMAT: LazyLock<DateFormat> = LazyLock::new(DateFormat::default);
static NANOSECOND_FORMAT: LazyLock<DateFormat> =
    LazyLock::new(|| DateFormat::parse("strict_date_optional_time_nanos").unwrap_or_default());

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum DataType {
    Null,
    Boolean,
    Integer,
    Long,
    Double,
    Keyword,
    Text,
    Date,
    DateNanos,
    Ip,
    /// Each value has the type of its field in its own index, or its JSON type if it does not fit that.
    Mixed,
}

impl DataType {
    pub fn get_name(self) -> &'static str {
        [
            "null",
            "boolean",
            "integer",
            "long",
            "double",
            "keyword",
            "text",
            "date",
            "date_nanos",
            "ip",
            "unsupported",
        ][self as usize]
    }

    pub fn is_number(self) -> bool {
        matches!(self, Self::Integer | Self::Long | Self::Double)
    }

    pub fn is_string(self) -> bool {
        matches!(self, Self::Keyword | Self::Text)
    }

    pub fn is_date(self) -> bool {
        matches!(self, Self::Date | Self::DateNanos)
    }

    /// The type to which both convert implicitly.
    pub fn find_common_type(self, other: Self) -> Option<Self> {
        Some(match (self, other) {
            _ if self == other => self,
            (Self::Null, common) | (common, Self::Null) => common,
            (Self::Double, number) | (number, Self::Double) if number.is_number() => Self::Double,
            _ if self.is_number() && other.is_number() => Self::Long,
            _ if self.is_string() && other.is_string() => Self::Keyword,
            _ if self.is_date() && other.is_date() => Self::DateNanos,
            _ => return None,
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Cell {
    /// `Value::Missing` is null.
    Single(Value),
    /// At least two values, none of which is missing.
    Multiple(Box<[Value]>),
}

impl Cell {
    pub const NULL: Self = Self::Single(Value::Missing);

    pub fn get_values(&self) -> &[Value] {
        match self {
            Self::Single(Value::Missing) => &[],
            Self::Single(value) => std::slice::from_ref(value),
            Self::Multiple(values) => values,
        }
    }

    /// `None` for null and for several values.
    pub fn get_single_value(&self) -> Option<&Value> {
        if let [value] = self.get_values() { Some(value) } else { None }
    }

    pub fn get_string(&self) -> Option<&str> {
        if let Self::Single(Value::String(text)) = self { Some(text) } else { None }
    }

    pub fn get_integer(&self) -> Option<i64> {
        if let Self::Single(Value::Integer(integer)) = self { Some(*integer) } else { None }
    }

    pub fn get_boolean(&self) -> Option<bool> {
        if let Self::Single(Value::Boolean(boolean)) = self { Some(*boolean) } else { None }
    }

    pub(super) fn get_sort_value(&self, order: SortOrder) -> &Value {
        let values = self.get_values().iter();
        if order == SortOrder::Ascending { values.min() } else { values.max() }.unwrap_or(&Value::Missing)
    }

    /// The cost of reading or copying the cell, in the units of `check_step`.
    pub fn estimate_work(&self) -> usize {
        1 + self.get_values().iter().map(estimate_value_work).sum::<usize>()
    }
}

pub(super) fn estimate_value_work(value: &Value) -> usize {
    4 + value.get_heap_size() / 8
}

impl From<Value> for Cell {
    fn from(value: Value) -> Self {
        Self::Single(value)
    }
}

/// Leaves out missing values.
impl FromIterator<Value> for Cell {
    fn from_iter<Values: IntoIterator<Item = Value>>(values: Values) -> Self {
        let mut values = values.into_iter().filter(|value| !value.is_missing()).fuse();
        match (values.next(), values.next()) {
            (Some(first), Some(second)) => {
                Self::Multiple([first, second].into_iter().chain(values).collect())
            }
            (first, _) => Self::Single(first.unwrap_or_default()),
        }
    }
}

/// The text of `value`, which is empty if it is missing.
pub fn format_value(value: &Value) -> Cow<'_, str> {
    let format_date = |format: &DateFormat, timestamp| {
        let mut text = String::new();
        format.write_date(&mut text, timestamp, &TimeZone::UTC);
        text
    };
    Cow::Owned(match value {
        Value::Missing => String::new(),
        Value::String(text) => return Cow::Borrowed(text),
        Value::Boolean(boolean) => boolean.to_string(),
        Value::Integer(integer) => integer.to_string(),
        Value::Unsigned(integer) => integer.to_string(),
        Value::Float(float) => format!("{float:?}"),
        Value::Ip(address) => address.to_string(),
        Value::Date(timestamp) => format_date(&MILLISECOND_FORMAT, *timestamp),
        Value::DateNanos(timestamp) => format_date(&NANOSECOND_FORMAT, *timestamp),
    })
}

/// `None` if `milliseconds` is outside the range of a timestamp.
pub(super) fn create_date(milliseconds: i64) -> Option<Value> {
    let timestamp = convert_from_milliseconds(milliseconds);
    (convert_to_milliseconds(timestamp) == milliseconds).then_some(Value::Date(timestamp))
}

/// `None` if `integer` overflows `data_type`.
pub(super) fn create_integer(integer: i128, data_type: DataType) -> Option<Value> {
    let is_in_range = data_type != DataType::Integer || i32::try_from(integer).is_ok();
    i64::try_from(integer).ok().filter(|_| is_in_range).map(Value::Integer)
}

pub(super) fn create_float(float: f64) -> Option<Value> {
    float.is_finite().then_some(Value::Float(float))
}

/// An explicit conversion. A fraction is rounded to the nearest integer.
pub fn convert_value(value: &Value, target: DataType) -> Option<Value> {
    match (target, value) {
        (DataType::Null | DataType::Mixed, _) | (_, Value::Missing) => None,
        (DataType::Keyword | DataType::Text, _) => Some(Value::String(format_value(value).into_owned())),
        (DataType::Boolean, Value::String(text)) => Some(Value::Boolean(text.eq_ignore_ascii_case("true"))),
        (DataType::Boolean, _) => Some(Value::Boolean(value.to_f64()? != 0.0)),
        (DataType::Ip, Value::String(text)) => Value::parse_ip_address(text),
        (DataType::Ip, _) => matches!(value, Value::Ip(_)).then(|| value.clone()),
        (DataType::Date | DataType::DateNanos, Value::String(text)) => {
            let timestamp = NANOSECOND_FORMAT.parse_date(text, &TimeZone::UTC, false)?;
            Some(Value::from_timestamp(timestamp, target == DataType::DateNanos))
        }
        (DataType::Date | DataType::DateNanos, Value::Date(timestamp) | Value::DateNanos(timestamp)) => {
            Some(Value::from_timestamp(*timestamp, target == DataType::DateNanos))
        }
        (DataType::Date, _) => create_date(value.to_f64()?.round() as i64),
        (DataType::DateNanos, Value::Integer(nanoseconds)) => {
            Some(Value::DateNanos(dunlin_core::convert_from_nanoseconds((*nanoseconds).into())))
        }
        (DataType::DateNanos, Value::Float(_)) => {
            convert_value(&convert_value(value, DataType::Long)?, target)
        }
        (DataType::DateNanos, _) => None,
        (DataType::Double, Value::String(text)) => create_float(text.trim().parse().ok()?),
        (DataType::Double, _) => create_float(value.to_f64()?),
        (_, Value::String(text)) if let Ok(integer) = text.parse::<i64>() => {
            create_integer(integer.into(), target)
        }
        (_, Value::String(text)) => convert_value(&Value::parse_number(text)?, target),
        (DataType::Long, Value::Unsigned(_)) => Some(value.clone()),
        (_, Value::Integer(integer)) => create_integer((*integer).into(), target),
        (_, Value::DateNanos(timestamp)) => {
            create_integer(dunlin_core::convert_to_nanoseconds(*timestamp), target)
        }
        // As in Java, a tie is rounded up.
        _ => {
            let float = value.to_f64()?;
            create_integer(float.floor() as i128 + i128::from(float - float.floor() >= 0.5), target)
        }
    }
}
