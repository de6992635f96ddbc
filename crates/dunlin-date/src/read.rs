//! Parses text with compiled pattern items.

use jiff::civil::{Date, ISOWeekDate, Time, Weekday};
use jiff::tz::TimeZone;

use crate::pattern::{COMPONENT_COUNT, Component, Item, MONTH_NAMES, WEEKDAY_NAMES};
use crate::zone::{
    CYCLE_NANOSECONDS, CYCLE_YEARS, STANDARD_TIME_ZONES, parse_zone_name, read_digits, read_offset,
};

#[derive(Clone, Default)]
struct ParsedDate {
    components: [Option<i32>; COMPONENT_COUNT],
    is_afternoon: Option<bool>,
    zone: Option<TimeZone>,
    /// `zone` is an offset, which no name replaces.
    has_offset: bool,
    /// `zone` was named by its standard time, which is the later of two equal local times.
    is_standard_time: bool,
}

/// Nanoseconds since the epoch. With `round_up`, a missing time component takes its highest value.
pub(crate) fn read_date(items: &[Item], text: &str, zone: &TimeZone, round_up: bool) -> Option<i128> {
    read_date_in_year(items, text, zone, round_up, 1_970)
}

/// As [`read_date`]. `default_year` applies if `text` has no year.
pub(crate) fn read_date_in_year(
    items: &[Item],
    text: &str,
    zone: &TimeZone,
    round_up: bool,
    default_year: i16,
) -> Option<i128> {
    let mut parsed = ParsedDate::default();
    if !parsed.read_items(items, text)?.is_empty() {
        return None;
    }
    let local_time = parsed.build_date(default_year)?.to_datetime(parsed.build_time(round_up)?);
    let zone = parsed.zone.as_ref().unwrap_or(zone);
    if parsed.is_standard_time
        && let Ok(instant) = zone.to_ambiguous_timestamp(local_time).later()
    {
        return Some(instant.as_nanosecond());
    }
    if let Ok(instant) = zone.to_timestamp(local_time) {
        return Some(instant.as_nanosecond());
    }
    // jiff's instants end on 9999-12-30.
    let earlier_time = local_time.with().year(local_time.year() - CYCLE_YEARS).build().ok()?;
    Some(zone.to_timestamp(earlier_time).ok()?.as_nanosecond() + CYCLE_NANOSECONDS)
}

impl ParsedDate {
    fn get_component(&self, component: Component) -> Option<i32> {
        self.components[component as usize]
    }

    fn read_items<'a>(&mut self, items: &[Item], text: &'a str) -> Option<&'a str> {
        items.iter().try_fold(text, |rest, item| self.read_item(item, rest))
    }

    fn read_item<'a>(&mut self, item: &Item, text: &'a str) -> Option<&'a str> {
        let (component, (value, rest)) = match *item {
            Item::Literal(literal) => return text.strip_prefix(literal),
            Item::DecimalSeparator => return text.strip_prefix(['.', ',']),
            Item::Number { component, min_width, max_width, .. } => {
                (component, read_digits(text, min_width, max_width)?)
            }
            Item::ShortYear(component) => {
                (component, read_digits(text, 2, 2).map(|(year, rest)| (2_000 + year, rest))?)
            }
            Item::Fraction { min_width, max_width, .. } => {
                let (digits, rest) = read_digits(text, min_width, max_width)?;
                (Component::Nanosecond, (digits * 10_i64.pow((9 + rest.len() - text.len()) as u32), rest))
            }
            Item::Name { component, is_abbreviated } => {
                let names: &[&str] =
                    if component == Component::Month { &MONTH_NAMES } else { &WEEKDAY_NAMES };
                let found = names.iter().zip(1..).find_map(|(name, number)| {
                    Some((number, strip_name(text, if is_abbreviated { &name[..3] } else { name })?))
                });
                (component, found?)
            }
            Item::HalfDay => {
                let is_afternoon = strip_name(text, "PM").is_some();
                self.is_afternoon = Some(is_afternoon);
                return strip_name(text, if is_afternoon { "PM" } else { "AM" });
            }
            Item::Offset { .. } | Item::ZoneName => return self.read_zone(text),
            Item::Optional(ref items) => {
                let mut attempt = self.clone();
                return Some(attempt.read_items(items, text).inspect(|_| *self = attempt).unwrap_or(text));
            }
        };
        let value = value.try_into().ok()?;
        (*self.components[component as usize].get_or_insert(value) == value).then_some(rest)
    }

    fn read_zone<'a>(&mut self, text: &'a str) -> Option<&'a str> {
        if let Some((offset, rest)) = read_offset(text) {
            (self.zone, self.has_offset) = (Some(TimeZone::fixed(offset)), true);
            return Some(rest);
        }
        let length =
            text.bytes().take_while(|byte| byte.is_ascii_alphanumeric() || b"/_+-:".contains(byte)).count();
        if length == 0 {
            return None;
        }
        let name = &text[..length];
        let zone = parse_zone_name(name)?;
        if !self.has_offset {
            (self.zone, self.is_standard_time) = (Some(zone), STANDARD_TIME_ZONES.contains(&name));
        }
        Some(&text[length..])
    }

    /// Whether `component` is absent or has `expected`.
    fn agrees_with(&self, component: Component, expected: impl Into<i32>) -> bool {
        self.get_component(component).is_none_or(|value| value == expected.into())
    }

    /// `None` if a component conflicts with those that determine the date.
    fn build_date(&self, default_year: i16) -> Option<Date> {
        let date = self.resolve_date(default_year)?;
        let has_day = [Component::Day, Component::DayOfYear].map(|day| self.get_component(day).is_some());
        let is_complete = self.get_component(Component::Year).is_some()
            && (has_day[0] && self.get_component(Component::Month).is_some() || has_day[1]);
        let is_consistent = !is_complete
            || self.agrees_with(Component::Month, date.month())
                && self.agrees_with(Component::Day, date.day())
                && (self.get_component(Component::Weekday))
                    .is_none_or(|weekday| weekday == i32::from(date.weekday().to_monday_one_offset()));
        is_consistent.then_some(date)
    }

    fn resolve_date(&self, default_year: i16) -> Option<Date> {
        let get_or_first = |component| i8::try_from(self.get_component(component).unwrap_or(1)).ok();
        let week_year = self.get_component(Component::WeekYear);
        let year = self
            .get_component(Component::Year)
            .or(week_year)
            .unwrap_or(default_year.into())
            .try_into()
            .ok()?;
        if let Some(day) = self.get_component(Component::DayOfYear) {
            return Date::new(year, 1, 1).ok()?.with().day_of_year(day.try_into().ok()?).build().ok();
        }
        // `YYYY-MM-dd` is a common spelling of `yyyy-MM-dd`, so a month takes precedence over weeks.
        if week_year.is_some() && self.get_component(Component::Month).is_none() {
            let weekday = Weekday::from_monday_one_offset(get_or_first(Component::Weekday)?).ok()?;
            return Some(ISOWeekDate::new(year, get_or_first(Component::Week)?, weekday).ok()?.date());
        }
        Date::new(year, get_or_first(Component::Month)?, get_or_first(Component::Day)?).ok()
    }

    fn build_time(&self, round_up: bool) -> Option<Time> {
        let default = if round_up { Time::MAX } else { Time::MIN };
        let half_day_hour =
            self.get_component(Component::HalfDayHour).or(self.get_component(Component::HalfDayClockHour));
        let hour = self
            .get_component(Component::Hour)
            .or(self.get_component(Component::ClockHour).map(|hour| if hour == 24 { 0 } else { hour }))
            .or(half_day_hour.map(|hour| {
                if hour > 12 { 24 } else { hour % 12 + 12 * i32::from(self.is_afternoon == Some(true)) }
            }));
        let conflicts_with = |hour: i32| {
            let differs = |component, period: i32| {
                self.get_component(component).is_some_and(|value| value % period != hour % period)
            };
            self.is_afternoon.is_some_and(|is_afternoon| is_afternoon != (hour >= 12))
                || differs(Component::ClockHour, 24)
                || differs(Component::HalfDayHour, 12)
                || differs(Component::HalfDayClockHour, 12)
        };
        if hour.is_some_and(conflicts_with) {
            return None;
        }
        let narrow =
            |value: Option<i32>, default: i8| value.map_or(Some(default), |value| value.try_into().ok());
        Time::new(
            narrow(hour, default.hour())?,
            narrow(self.get_component(Component::Minute), default.minute())?,
            narrow(self.get_component(Component::Second), default.second())?,
            self.get_component(Component::Nanosecond).unwrap_or(default.subsec_nanosecond()),
        )
        .ok()
    }
}

fn strip_name<'a>(text: &'a str, name: &str) -> Option<&'a str> {
    let (prefix, rest) = text.split_at_checked(name.len())?;
    prefix.eq_ignore_ascii_case(name).then_some(rest)
}

/// Reads a decimal count of units of `10^unit_digits` nanoseconds.
pub(crate) fn read_epoch(text: &str, unit_digits: u32, round_up: bool) -> Option<i128> {
    let unit = 10_i128.pow(unit_digits);
    let Some((whole, fraction)) = text.split_once('.') else {
        return Some(i128::from(text.parse::<i64>().ok()?) * unit + if round_up { unit - 1 } else { 0 });
    };
    if !fraction.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let digits = fraction.bytes().chain(std::iter::repeat(b'0')).take(unit_digits as usize);
    let nanoseconds = digits.fold(0, |value, digit| value * 10 + i128::from(digit - b'0'));
    let sign = if whole.starts_with('-') { -1 } else { 1 };
    Some(i128::from(whole.parse::<i64>().ok()?) * unit + sign * nanoseconds)
}

/// As [`read_epoch`], for a count with an exponent. A query does not read one, since `12e4` may be an identifier.
pub(crate) fn read_scientific_epoch(text: &str, unit_digits: u32) -> Option<i128> {
    const MAX_UNIT_DIGITS: u32 = 19;
    let (mantissa, exponent) = text.split_once(['e', 'E'])?;
    let scaled_digits = unit_digits.checked_add_signed(exponent.parse().ok()?)?;
    let nanoseconds = read_epoch(mantissa, scaled_digits.min(MAX_UNIT_DIGITS), false)?;
    // A double has at most 17 significant digits, so none is lost.
    nanoseconds.checked_mul(10_i128.checked_pow(scaled_digits.saturating_sub(MAX_UNIT_DIGITS))?)
}
