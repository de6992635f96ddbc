//! Bucket boundaries of a date histogram, in milliseconds since the epoch.
//!
//! Invariant: within the years -9999 to 9999, `round_down(time) <= time < find_span(time).end`. Where a zone's date
//! runs backward a bucket has two intervals, so only [`Rounding::find_span`] may divide times into buckets.

use jiff::ToSpan;
use jiff::civil::Date;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};

use crate::NANOSECONDS_PER_MILLISECOND;
use crate::zone::{CYCLE_MILLISECONDS, clamp_instant, needs_earlier_cycle};

/// The start of the year 9999, in which the next date may saturate.
const MAX_CALENDAR_MILLISECONDS: i64 = 253_370_764_800_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CalendarUnit {
    Second,
    Minute,
    Hour,
    Day,
    /// Starts on Monday.
    Week,
    Month,
    Quarter,
    Year,
}

impl CalendarUnit {
    pub fn is_month_based(self) -> bool {
        matches!(self, Self::Month | Self::Quarter | Self::Year)
    }

    /// In milliseconds. A month is a twelfth of the Gregorian year, as in Java.
    pub fn get_length(self) -> i64 {
        1_000 * [1, 60, 3_600, 86_400, 604_800, 2_629_746, 7_889_238, 31_556_952][self as usize]
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Interval {
    /// Buckets start at the local times that are a multiple of this many milliseconds.
    Fixed(i64),
    Calendar(CalendarUnit),
}

#[derive(Clone, Debug)]
pub struct Rounding {
    interval: Interval,
    zone: TimeZone,
    offset_milliseconds: i64,
}

/// Consecutive times in one bucket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BucketSpan {
    /// The start of the bucket.
    pub key: i64,
    /// Exclusive. Later spans may have the same or an earlier key.
    pub end: i64,
}

impl Rounding {
    /// Every boundary is shifted by `offset_milliseconds`.
    pub fn new(interval: Interval, zone: TimeZone, offset_milliseconds: i64) -> Self {
        let interval = match interval {
            Interval::Fixed(width) => Interval::Fixed(width.max(1)),
            Interval::Calendar(CalendarUnit::Second) => Interval::Fixed(1_000),
            Interval::Calendar(CalendarUnit::Minute) => Interval::Fixed(60_000),
            Interval::Calendar(CalendarUnit::Hour) => Interval::Fixed(3_600_000),
            calendar_interval => calendar_interval,
        };
        Self { interval, zone, offset_milliseconds }
    }

    /// The start of the bucket that contains `time`.
    pub fn round_down(&self, time: i64) -> i64 {
        let time = time.saturating_sub(self.offset_milliseconds);
        let start = match self.interval {
            Interval::Fixed(width) => self.round_down_fixed(time, width),
            Interval::Calendar(unit) => self.find_calendar_boundary(time, unit, |date| date),
        };
        start.saturating_add(self.offset_milliseconds)
    }

    /// The span that starts at `time`.
    pub fn find_span(&self, time: i64) -> BucketSpan {
        let (key, mut end) = (self.round_down(time), self.next_bucket(time));
        if matches!(self.interval, Interval::Calendar(_)) {
            let [start, next] = [time, end].map(|time| time.saturating_sub(self.offset_milliseconds));
            if next <= start {
                // The next date has begun once already, and begins again with the present offset.
                end = end.saturating_add(self.get_zone_offset(next) - self.get_zone_offset(start));
            }
            if let Some(transition) = self.zone.following(convert_milliseconds(start)).next() {
                let transition = transition.timestamp().as_millisecond();
                end = end.min(if transition > start {
                    transition.saturating_add(self.offset_milliseconds)
                } else {
                    end
                });
            }
        }
        BucketSpan { key, end: end.max(time.saturating_add(1)) }
    }

    /// The spans that have an item of a sequence which ascends in time, each with its first item. `find_first` returns the
    /// first item at or after a time, and that item's time.
    pub fn list_spans<Item>(
        &self,
        mut find_first: impl FnMut(i64) -> Option<(Item, i64)>,
    ) -> impl Iterator<Item = (Item, BucketSpan)> {
        let mut min_time = Some(i64::MIN);
        std::iter::from_fn(move || {
            let (item, time) = find_first(min_time.take()?)?;
            let span = self.find_span(time);
            min_time = (span.end < i64::MAX).then_some(span.end);
            Some((item, span))
        })
    }

    /// The start of the bucket after the one that contains `time`, or `i64::MAX` if there is none. It precedes a `time` whose
    /// date has run backward.
    pub fn next_bucket(&self, time: i64) -> i64 {
        let bucket_start = || self.round_down(time).saturating_sub(self.offset_milliseconds);
        let time = time.saturating_sub(self.offset_milliseconds);
        let start = match self.interval {
            Interval::Fixed(width) => self.find_next_fixed(time, width),
            Interval::Calendar(unit) => {
                let span = match unit {
                    CalendarUnit::Year => 1.year(),
                    CalendarUnit::Quarter => 3.months(),
                    CalendarUnit::Month => 1.month(),
                    CalendarUnit::Week => 1.week(),
                    _ => 1.day(),
                };
                self.find_calendar_boundary(time, unit, |date| date.saturating_add(span))
            }
        };
        let has_next = start > time || start > bucket_start() && time < MAX_CALENDAR_MILLISECONDS;
        if has_next { start.saturating_add(self.offset_milliseconds) } else { i64::MAX }
    }

    fn get_zone_offset(&self, time: i64) -> i64 {
        i64::from(self.zone.to_offset(convert_milliseconds(time)).seconds()) * 1_000
    }

    /// Walks back over the zone's transitions until one period of constant offset holds a boundary. A
    /// boundary in the local times that a transition skips lies at that transition.
    fn round_down_fixed(&self, mut time: i64, width: i64) -> i64 {
        loop {
            let zone_offset = self.get_zone_offset(time);
            let start = time.saturating_sub(time.saturating_add(zone_offset).rem_euclid(width));
            let transition = self.zone.preceding(convert_milliseconds(time.saturating_add(1))).next();
            match transition.map(|transition| transition.timestamp().as_millisecond()) {
                Some(transition) if start < transition && transition <= time => {
                    if start.saturating_add(zone_offset) >= transition + self.get_zone_offset(transition - 1)
                    {
                        return transition;
                    }
                    time = transition - 1;
                }
                _ => return start,
            }
        }
    }

    /// The mirror image of [`Self::round_down_fixed`].
    fn find_next_fixed(&self, mut time: i64, width: i64) -> i64 {
        loop {
            let zone_offset = self.get_zone_offset(time);
            let next = time.saturating_add(width - time.saturating_add(zone_offset).rem_euclid(width));
            let transition = self.zone.following(convert_milliseconds(time)).next();
            match transition.map(|transition| transition.timestamp().as_millisecond()) {
                Some(transition) if time < transition && transition <= next => {
                    if self.round_down_fixed(transition, width) == transition {
                        return transition;
                    }
                    time = transition;
                }
                _ => return next,
            }
        }
    }

    /// The first instant of the date that `select_date` returns for the first date of the `unit` that contains `time`.
    fn find_calendar_boundary(
        &self,
        time: i64,
        unit: CalendarUnit,
        select_date: impl FnOnce(Date) -> Date,
    ) -> i64 {
        let nanoseconds = i128::from(time) * i128::from(NANOSECONDS_PER_MILLISECOND);
        let shift = if needs_earlier_cycle(nanoseconds) { CYCLE_MILLISECONDS } else { 0 };
        self.convert_date(select_date(self.find_first_date(time - shift, unit))).saturating_add(shift)
    }

    fn find_first_date(&self, time: i64, unit: CalendarUnit) -> Date {
        let date = self.zone.to_datetime(convert_milliseconds(time)).date();
        match unit {
            CalendarUnit::Year => date.first_of_year(),
            CalendarUnit::Quarter => date.first_of_month().saturating_sub(((date.month() - 1) % 3).months()),
            CalendarUnit::Month => date.first_of_month(),
            CalendarUnit::Week => date.saturating_sub(date.weekday().to_monday_zero_offset().days()),
            _ => date,
        }
    }

    /// The first instant of `date`.
    fn convert_date(&self, date: Date) -> i64 {
        let saturated = if date.year() < 0 { i64::MIN } else { i64::MAX };
        self.zone.to_timestamp(date.into()).map_or(saturated, jiff::Timestamp::as_millisecond)
    }
}

fn convert_milliseconds(time: i64) -> jiff::Timestamp {
    jiff::Timestamp::from_millisecond(time)
        .unwrap_or_else(|_| clamp_instant(i128::from(time) * i128::from(NANOSECONDS_PER_MILLISECOND)))
}
