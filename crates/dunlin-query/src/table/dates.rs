//! Functions on dates, all in UTC.

use std::cell::RefCell;

use dunlin_core::{Timestamp, convert_from_nanoseconds, convert_to_milliseconds, convert_to_nanoseconds};
use dunlin_date::{DateFormat, Interval, NANOSECONDS_PER_MILLISECOND, Rounding, TimeZone};
use jiff::SignedDuration;
use jiff::civil::DateTime;
use serde::{Deserialize, Serialize};

use super::{Cell, Function};
use crate::Value;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum DatePart {
    Year,
    MonthOfYear,
    DayOfYear,
    DayOfMonth,
    /// Monday is 1.
    DayOfWeek,
    HourOfDay,
    MinuteOfHour,
    SecondOfMinute,
    MillisecondOfSecond,
}

thread_local! {
    /// A format is almost always a constant, so this spares each row its compilation.
    static LAST_FORMAT: RefCell<DateFormat> = RefCell::default();
}

fn apply_format<T>(text: &str, apply: impl FnOnce(&DateFormat) -> T) -> Option<T> {
    LAST_FORMAT.with_borrow_mut(|format| {
        if format.as_str() != text {
            *format = DateFormat::parse(text).ok()?;
        }
        Some(apply(format))
    })
}

fn get_timestamp(cell: &Cell) -> Option<Timestamp> {
    if let Cell::Single(Value::Date(timestamp) | Value::DateNanos(timestamp)) = cell {
        Some(*timestamp)
    } else {
        None
    }
}

/// Civil times reach the end of 9999, and jiff's instants do not.
const EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

fn convert_to_civil(timestamp: Timestamp) -> Option<DateTime> {
    let nanoseconds = convert_to_nanoseconds(timestamp);
    let duration = i64::try_from(nanoseconds)
        .map_or_else(|_| SignedDuration::from_nanos_i128(nanoseconds), SignedDuration::from_nanos);
    EPOCH.checked_add(duration).ok()
}

fn count_nanoseconds(time: DateTime) -> i128 {
    time.duration_since(EPOCH).as_nanos()
}

fn count_months(time: DateTime) -> i64 {
    i64::from(time.year()) * 12 + i64::from(time.month()) - 1
}

pub(super) fn compute_date_function(function: &Function, arguments: &[&Cell]) -> Option<Value> {
    let (first, last) = (arguments.first()?, arguments.last()?);
    if matches!(function, Function::DateParse) {
        let text = last.get_string()?;
        let timestamp =
            apply_format(first.get_string()?, |format| format.parse_date(text, &TimeZone::UTC, false))??;
        return Some(Value::from_timestamp(timestamp, false));
    }
    let timestamp = get_timestamp(last)?;
    let scale_milliseconds =
        |milliseconds: i64| i128::from(milliseconds) * i128::from(NANOSECONDS_PER_MILLISECOND);
    let nanoseconds = match *function {
        Function::DateAdd { months: 0, milliseconds } => {
            convert_to_nanoseconds(timestamp) + scale_milliseconds(milliseconds)
        }
        Function::DateAdd { months, milliseconds } => {
            let time =
                convert_to_civil(timestamp)?.checked_add(jiff::Span::new().try_months(months).ok()?).ok()?;
            count_nanoseconds(time) + scale_milliseconds(milliseconds)
        }
        Function::DateTruncate(Interval::Fixed(milliseconds)) => {
            let time = convert_to_milliseconds(timestamp);
            scale_milliseconds(time.checked_sub(time.checked_rem_euclid(milliseconds)?)?)
        }
        Function::DateTruncate(interval) => scale_milliseconds(
            Rounding::new(interval, TimeZone::UTC, 0).round_down(convert_to_milliseconds(timestamp)),
        ),
        Function::DateTruncateMonths(month_count) => {
            let months = count_months(convert_to_civil(timestamp)?);
            let start = months - (months - 12).checked_rem_euclid(month_count)?;
            count_nanoseconds(
                DateTime::new((start / 12).try_into().ok()?, (start % 12) as i8 + 1, 1, 0, 0, 0, 0).ok()?,
            )
        }
        Function::DateDifference { months: 0, nanoseconds } => {
            let difference =
                convert_to_nanoseconds(timestamp) - convert_to_nanoseconds(get_timestamp(first)?);
            return super::cell::create_integer(
                difference.checked_div(nanoseconds.into())?,
                super::DataType::Integer,
            );
        }
        Function::DateDifference { months, .. } => {
            let (start, end) = (convert_to_civil(get_timestamp(first)?)?, convert_to_civil(timestamp)?);
            let difference = count_months(end) - count_months(start);
            let remainder_sign = (end.day(), end.time()).cmp(&(start.day(), start.time())) as i64;
            let whole_months =
                difference + if remainder_sign == -difference.signum() { remainder_sign } else { 0 };
            return Some(Value::Integer(whole_months / months));
        }
        Function::DateExtract(part) => {
            let time = convert_to_civil(timestamp)?;
            return Some(Value::Integer(match part {
                DatePart::Year => time.year().into(),
                DatePart::MonthOfYear => time.month().into(),
                DatePart::DayOfYear => time.day_of_year().into(),
                DatePart::DayOfMonth => time.day().into(),
                DatePart::DayOfWeek => time.weekday().to_monday_one_offset().into(),
                DatePart::HourOfDay => time.hour().into(),
                DatePart::MinuteOfHour => time.minute().into(),
                DatePart::SecondOfMinute => time.second().into(),
                DatePart::MillisecondOfSecond => time.millisecond().into(),
            }));
        }
        _ => {
            let mut text = String::new();
            apply_format(first.get_string()?, |format| {
                format.write_date(&mut text, timestamp, &TimeZone::UTC)
            })?;
            return Some(Value::String(text));
        }
    };
    let result = convert_from_nanoseconds(nanoseconds);
    let create_value =
        if matches!(last, Cell::Single(Value::DateNanos(_))) { Value::DateNanos } else { Value::Date };
    (convert_to_nanoseconds(result) == nanoseconds).then(|| create_value(result))
}
