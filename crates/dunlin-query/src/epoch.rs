//! Epoch numbers as literals of `@timestamp`.
//!
//! Invariant: a number that no `format` reads has the unit that it has in a document, where its magnitude decides.

use std::borrow::Cow;

use dunlin_core::{
    Result, TimeRange, Timestamp, convert_from_milliseconds, convert_to_milliseconds, format_error,
};
use dunlin_date::{DateFormat, TimeZone};
use dunlin_schema::Mapping;
use dunlin_segment::parse_timestamp;

use crate::{Literal, MatchOptions, Predicate};

/// A smaller number is always in milliseconds, and is no `yyyyMMdd` date.
const MIN_AMBIGUOUS_NUMBER: f64 = 1e7;
const YEAR_1980_MILLISECONDS: i64 = 315_532_800_000;

/// The `@timestamp` of a document with the number `text`, unless that is in milliseconds.
pub(crate) fn parse_scaled_epoch(text: &str) -> Option<Timestamp> {
    let number = text.parse().ok().filter(|number: &f64| *number >= MIN_AMBIGUOUS_NUMBER)?;
    parse_timestamp(text).filter(|&time| (convert_to_milliseconds(time) as f64 - number).abs() > 1.0)
}

impl Literal {
    /// `text` without its date math.
    fn get_anchor(&self) -> &str {
        self.text.split_once("||").map_or(&self.text, |(anchor, _)| anchor)
    }

    /// The instants that this stands for in `@timestamp`, if it has no `format` and starts with an epoch number in seconds,
    /// microseconds or nanoseconds.
    pub fn read_scaled_epoch(&self) -> Option<TimeRange> {
        let (zone, anchor) = (self.default_format_zone.as_ref()?, self.get_anchor());
        let time = parse_scaled_epoch(anchor)?;
        if anchor == self.text {
            return Some(TimeRange { start: time, end: time });
        }
        let text = format!("{}{}", convert_to_milliseconds(time), &self.text[anchor.len()..]);
        let zone = zone.load_zone().ok()?;
        let evaluate = |rounds_up| DateFormat::default().evaluate_date_math(&text, 0, &zone, rounds_up).ok();
        Some(TimeRange { start: evaluate(false)?, end: evaluate(true)? })
    }

    /// This literal as a bound of an aggregation on `field`.
    pub fn into_bound_of(self, field: &str) -> Self {
        let scaled_range = self.read_scaled_epoch().filter(|_| field == crate::TIMESTAMP_FIELD);
        Self { time_range: scaled_range.or(self.time_range), ..self }
    }

    /// As [`Self::read_scaled_epoch`], but `None` if the `format` that `mapping` declares for `@timestamp` reads the number.
    pub(crate) fn read_scaled_epoch_in(&self, mapping: &Mapping) -> Option<TimeRange> {
        let range = self.read_scaled_epoch()?;
        let format = mapping.get_timestamp_format().and_then(|format| DateFormat::parse(format).ok());
        let declared_time =
            format.and_then(|format| format.parse_date(self.get_anchor(), &TimeZone::UTC, false));
        declared_time.is_none().then_some(range)
    }

    /// Fails if this is a large number that was read as `time`, and that is so early that another unit or a date such as
    /// `20260105` was probably meant.
    pub(crate) fn check_epoch_unit(&self, time: Timestamp) -> Result<()> {
        let is_large = self.get_anchor().parse().is_ok_and(|number: f64| number >= MIN_AMBIGUOUS_NUMBER);
        if is_large && time < convert_from_milliseconds(YEAR_1980_MILLISECONDS) {
            return Err(format_error!(
                InvalidArgument,
                "the number [{}] is read as a time before 1980, so its unit is ambiguous; in a deletion, write it as an ISO 8601 date",
                self.text
            ));
        }
        Ok(())
    }
}

/// `predicate` as it applies to the `@timestamp` of an index with `mapping`.
pub(crate) fn resolve_epoch_units<'a>(predicate: &'a Predicate, mapping: &Mapping) -> Cow<'a, Predicate> {
    if predicate.list_literals().all(|literal| literal.read_scaled_epoch().is_none()) {
        return Cow::Borrowed(predicate);
    }
    let resolve_literal = |literal: &mut Literal| {
        if let Some(range) = literal.read_scaled_epoch_in(mapping) {
            (literal.time_range, literal.default_format_zone) = (Some(range), None);
        }
    };
    let mut predicate = predicate.clone();
    match &mut predicate {
        Predicate::Match(MatchOptions { comparison: Some(range), .. }) => {
            **range = resolve_epoch_units(range, mapping).into_owned()
        }
        Predicate::Range { lower, upper } => {
            lower.iter_mut().chain(upper).for_each(|bound| resolve_literal(&mut bound.value))
        }
        Predicate::Terms(values) => values.iter_mut().for_each(resolve_literal),
        Predicate::Term { value, .. }
        | Predicate::Phrase { value, .. }
        | Predicate::Match(MatchOptions { value, .. }) => resolve_literal(value),
        _ => {}
    }
    Cow::Owned(predicate)
}
