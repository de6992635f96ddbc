//! Formats an instant with compiled pattern items.

use jiff::civil::DateTime;
use jiff::tz::{Offset, TimeZone};

use crate::pattern::{Component, Item, MONTH_NAMES, WEEKDAY_NAMES};
use crate::zone::{CYCLE_NANOSECONDS, CYCLE_YEARS, clamp_instant, needs_earlier_cycle};

struct LocalDate<'a> {
    time: DateTime,
    /// Added to the year of `time`.
    year_shift: i32,
    offset: Offset,
    zone: &'a TimeZone,
}

pub(crate) fn write_date(output: &mut String, items: &[Item], nanoseconds: i128, zone: &TimeZone) {
    // A sum of dates may be any number of 64-bit milliseconds.
    let cycle_count = match needs_earlier_cycle(nanoseconds.abs()) {
        true => nanoseconds / CYCLE_NANOSECONDS - 18 * nanoseconds.signum(),
        false => 0,
    };
    let (instant, year_shift) = (
        clamp_instant(nanoseconds - cycle_count * CYCLE_NANOSECONDS),
        cycle_count as i32 * i32::from(CYCLE_YEARS),
    );
    let offset = zone.to_offset(instant);
    LocalDate { time: offset.to_datetime(instant), year_shift, offset, zone }.write_items(output, items);
}

impl LocalDate<'_> {
    fn get_component(&self, component: Component) -> i32 {
        let time = self.time;
        match component {
            Component::Year => i32::from(time.year()) + self.year_shift,
            Component::WeekYear => i32::from(time.iso_week_date().year()) + self.year_shift,
            Component::Month => time.month().into(),
            Component::Week => time.iso_week_date().week().into(),
            Component::Day => time.day().into(),
            Component::DayOfYear => time.day_of_year().into(),
            Component::Weekday => time.weekday().to_monday_one_offset().into(),
            Component::Hour => time.hour().into(),
            Component::ClockHour => ((time.hour() + 23) % 24 + 1).into(),
            Component::HalfDayHour => (time.hour() % 12).into(),
            Component::HalfDayClockHour => ((time.hour() + 11) % 12 + 1).into(),
            Component::Minute => time.minute().into(),
            Component::Second => time.second().into(),
            Component::Nanosecond => time.subsec_nanosecond(),
        }
    }

    fn write_items(&self, output: &mut String, items: &[Item]) {
        for item in items {
            match *item {
                Item::Literal(literal) => output.push(literal),
                Item::DecimalSeparator => output.push('.'),
                Item::Number { component, width, .. } => {
                    let value = self.get_component(component);
                    // ISO 8601 gives a year of five digits a sign.
                    output.extend((value > 9_999 && component == Component::Year).then_some('+'));
                    write_padded(output, value, width)
                }
                Item::ShortYear(component) => {
                    write_padded(output, self.get_component(component).rem_euclid(100), 2)
                }
                Item::Fraction { width, min_written_width, .. } => {
                    let min_length = output.len() + min_written_width;
                    write_padded(output, self.time.subsec_nanosecond() / 10_i32.pow(9 - width as u32), width);
                    output.truncate(output.trim_end_matches('0').len().max(min_length));
                }
                Item::Name { component, is_abbreviated } => {
                    let names: &[&str] =
                        if component == Component::Month { &MONTH_NAMES } else { &WEEKDAY_NAMES };
                    let name = names[self.get_component(component) as usize - 1];
                    output.push_str(if is_abbreviated { &name[..3] } else { name });
                }
                Item::HalfDay => output.push_str(if self.time.hour() < 12 { "AM" } else { "PM" }),
                Item::Offset { writes_z: true, .. } if self.offset.is_zero() => output.push('Z'),
                Item::Offset { has_colon, omits_zero_minutes, .. } => {
                    self.write_offset(output, has_colon, omits_zero_minutes);
                }
                Item::ZoneName => match self.zone.iana_name() {
                    Some(name) => output.push_str(name),
                    None => self.write_offset(output, true, false),
                },
                Item::Optional(ref items) => self.write_items(output, items),
            }
        }
    }

    fn write_offset(&self, output: &mut String, has_colon: bool, omits_zero_minutes: bool) {
        let minutes = self.offset.seconds().abs() / 60;
        output.push(if self.offset.is_negative() { '-' } else { '+' });
        write_padded(output, minutes / 60, 2);
        if !(omits_zero_minutes && minutes % 60 == 0) {
            output.extend(has_colon.then_some(':'));
            write_padded(output, minutes % 60, 2);
        }
    }
}

fn write_padded(output: &mut String, value: i32, width: usize) {
    // Most components have two digits, and a histogram formats a date for each bucket.
    if let (0..100, 2) = (value, width) {
        output.push(char::from(b'0' + value as u8 / 10));
        output.push(char::from(b'0' + value as u8 % 10));
        return;
    }
    output.extend((value < 0).then_some('-'));
    let mut buffer = itoa::Buffer::new();
    let digits = buffer.format(value.unsigned_abs());
    output.extend(std::iter::repeat_n('0', width.saturating_sub(digits.len())));
    output.push_str(digits);
}

/// Writes a decimal count of units of `10^unit_digits` nanoseconds.
pub(crate) fn write_epoch(output: &mut String, nanoseconds: i128, unit_digits: u32) {
    let unit = 10_u128.pow(unit_digits);
    let magnitude = nanoseconds.unsigned_abs();
    output.extend((nanoseconds < 0).then_some('-'));
    output.push_str(itoa::Buffer::new().format(magnitude / unit));
    if !magnitude.is_multiple_of(unit) {
        output.push('.');
        write_padded(output, (magnitude % unit) as i32, unit_digits as usize);
        output.truncate(output.trim_end_matches('0').len());
    }
}
