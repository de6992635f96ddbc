//! The operations of a date math expression: `+1h`, `-2d` and `/w`.

use jiff::Span;
use jiff::tz::TimeZone;

use crate::NANOSECONDS_PER_MILLISECOND;
use crate::rounding::{CalendarUnit, Interval, Rounding};
use crate::zone::{CYCLE_NANOSECONDS, clamp_instant, needs_earlier_cycle, read_digits};

const MAX_OPERATION_BYTES: usize = 128;

pub(crate) fn apply_operations(
    anchor: i128,
    operations: &str,
    zone: &TimeZone,
    round_up: bool,
) -> Result<i128, String> {
    const MILLISECOND: i128 = NANOSECONDS_PER_MILLISECOND as i128;
    if operations.len() > MAX_OPERATION_BYTES {
        return Err(format!("its operations are longer than {MAX_OPERATION_BYTES} bytes"));
    }
    let shift = if needs_earlier_cycle(anchor) { CYCLE_NANOSECONDS } else { 0 };
    let mut instant = clamp_instant(anchor - shift);
    let mut rest = operations;
    while let Some(operator) = rest.chars().next() {
        rest = &rest[operator.len_utf8()..];
        let (count, after_count) = read_digits(rest, 1, 18).unwrap_or((1, rest));
        let (unit, count_span) = read_unit(after_count, count)?;
        rest = &after_count[1..];
        instant = match operator {
            '/' if count == 1 => {
                let rounding = Rounding::new(Interval::Calendar(unit), zone.clone(), 0);
                let start = rounding.round_down(instant.as_nanosecond().div_euclid(MILLISECOND) as i64);
                clamp_instant(if round_up {
                    i128::from(rounding.next_bucket(start)) * MILLISECOND - 1
                } else {
                    i128::from(start) * MILLISECOND
                })
            }
            '/' => return Err("rounding with [/] takes a single unit".into()),
            '+' | '-' => {
                let span = if operator == '+' { count_span } else { count_span.negate() };
                add_span(instant, span, zone)
            }
            _ => return Err(format!("the operator [{operator}] is not supported")),
        };
    }
    // A saturated result must follow every date of the year 9999.
    Ok(instant.as_nanosecond() + if instant == jiff::Timestamp::MAX { CYCLE_NANOSECONDS } else { shift })
}

/// As in Java, adding days or longer units keeps the offset of `instant` if the result is in a repeated hour.
fn add_span(instant: jiff::Timestamp, span: Span, zone: &TimeZone) -> jiff::Timestamp {
    let result = instant.to_zoned_datetime(zone.clone()).saturating_add(span);
    let is_calendar_span = span.get_hours() == 0 && span.get_minutes() == 0 && span.get_seconds() == 0;
    let offset = zone.to_offset(instant);
    let with_same_offset = offset.to_timestamp(result.datetime()).ok();
    with_same_offset
        .filter(|&time| is_calendar_span && zone.to_offset(time) == offset)
        .unwrap_or(result.timestamp())
}

fn read_unit(text: &str, count: i64) -> Result<(CalendarUnit, Span), String> {
    let (unit, span) = match text.chars().next().ok_or("the unit is missing")? {
        'y' => (CalendarUnit::Year, Span::new().try_years(count)),
        'M' => (CalendarUnit::Month, Span::new().try_months(count)),
        'w' => (CalendarUnit::Week, Span::new().try_weeks(count)),
        'd' => (CalendarUnit::Day, Span::new().try_days(count)),
        'h' | 'H' => (CalendarUnit::Hour, Span::new().try_hours(count)),
        'm' => (CalendarUnit::Minute, Span::new().try_minutes(count)),
        's' => (CalendarUnit::Second, Span::new().try_seconds(count)),
        other => return Err(format!("the unit [{other}] is not supported")),
    };
    Ok((unit, span.map_err(|error| error.to_string())?))
}
