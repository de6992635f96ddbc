//! Values in requests. Field types are unknown here, so every value is also read as a date.

use std::borrow::Cow;
use std::sync::LazyLock;

use dunlin_core::{Result, TimeRange, Timestamp};
use dunlin_date::{DateFormat, NANOSECONDS_PER_MILLISECOND, TimeZone, parse_time_zone};
pub(crate) use dunlin_json::{parse_duration, read_duration};
use dunlin_query::{Literal, TimeZoneId};
use dunlin_segment::starts_like_date;

use crate::json::{Json, Node, ObjectReader};

pub(crate) static EPOCH_MILLIS: LazyLock<DateFormat> =
    LazyLock::new(|| DateFormat::parse("epoch_millis").expect("the format is built in"));

/// How the dates of one query or aggregation are read.
#[derive(Clone, Debug)]
pub(crate) struct DateOptions {
    now: Timestamp,
    pub format: Option<DateFormat>,
    pub zone: TimeZone,
}

impl DateOptions {
    pub fn new(now: Timestamp) -> Self {
        Self { now: now - now.rem_euclid(NANOSECONDS_PER_MILLISECOND), format: None, zone: TimeZone::UTC }
    }

    pub fn take_time_zone(mut self, object: &mut ObjectReader) -> Result<Self> {
        if let Some(node) = object.take_node("time_zone") {
            self.zone = node.locate_error(parse_time_zone(node.read_text()?))?;
        }
        Ok(self)
    }

    /// The member `now`, in milliseconds since the epoch, replaces the time of the request.
    pub fn take_now(mut self, object: &mut ObjectReader) -> Result<Self> {
        self.now = object.take_integer("now")?.map_or(self.now, dunlin_core::convert_from_milliseconds);
        Ok(self)
    }

    pub fn take_format(mut self, object: &mut ObjectReader) -> Result<Self> {
        self.format =
            object.take_value("format", |node| node.locate_error(DateFormat::parse(node.read_text()?)))?;
        Ok(self)
    }

    pub fn get_zone_id(&self) -> TimeZoneId {
        match (self.zone.to_fixed_offset(), self.zone.iana_name()) {
            (Ok(offset), _) => TimeZoneId::Fixed { offset_seconds: offset.seconds() },
            (_, name) => TimeZoneId::Named(name.unwrap_or("UTC").to_owned()),
        }
    }

    pub fn read_literal(&self, node: Node) -> Result<Literal> {
        Ok(self.build_literal(node.read_text()?, node.is_string()))
    }

    pub fn build_literal(&self, text: &str, is_string: bool) -> Literal {
        // Formats other than the default may start with any character.
        let may_be_date = self.format.is_some()
            || text.starts_with("now")
            || text.starts_with(|first: char| first.is_ascii_digit() || first == '-');
        let time_range = may_be_date.then(|| self.evaluate_range(text, is_string).ok()).flatten();
        let default_format_zone =
            (self.format.is_none() && !text.starts_with("now")).then(|| self.get_zone_id());
        Literal { text: text.to_owned(), is_string, time_range, default_format_zone }
    }

    /// Reads a value that must be a date. A JSON number that does not fit the format is in milliseconds.
    pub fn read_time_range(&self, node: Node) -> Result<TimeRange> {
        node.locate_error(self.evaluate_range(node.read_text()?, !matches!(node.value, Json::Number(_))))
    }

    fn evaluate_range(&self, text: &str, is_string: bool) -> Result<TimeRange> {
        let evaluate = |format: &DateFormat, text: &str| {
            let start = format.evaluate_date_math(text, self.now, &self.zone, false)?;
            let end = format.evaluate_date_math(text, self.now, &self.zone, true)?;
            Ok(TimeRange { start, end })
        };
        if is_string {
            return match &self.format {
                Some(format) => evaluate(format, text),
                None => evaluate(&DateFormat::default(), &normalize_iso_date(text)),
            };
        }
        // Clients that keep times in floating point send `1.767323045E12`.
        let expanded = text
            .contains(['e', 'E'])
            .then(|| text.parse::<f64>().ok())
            .flatten()
            .map(|number| number.to_string());
        let text = expanded.as_deref().unwrap_or(text);
        match &self.format {
            Some(format) => evaluate(format, text).or_else(|_| evaluate(&EPOCH_MILLIS, text)),
            None => evaluate(&EPOCH_MILLIS, text),
        }
    }
}

/// Rewrites the other spellings that are detected in documents: `yyyy/mm/dd`, a space or a `t` before the time, and
/// after it a space, a `z` or `+00:00Z`.
fn normalize_iso_date(text: &str) -> Cow<'_, str> {
    let Some((date, rest)) = text.split_at_checked(10).filter(|_| starts_like_date(text.as_bytes())) else {
        return text.into();
    };
    if !date.contains('/') && !rest.contains([' ', 't', 'z']) && !rest.contains("+00:00Z") {
        return text.into();
    }
    let date = date.replace('/', "-");
    match rest.as_bytes() {
        // A zone name such as `Europe/Vaduz` keeps its letters.
        [b' ' | b't' | b'T', b'0'..=b'9', .., b'0'..=b'9', b'z'] => {
            format!("{date}T{}Z", &rest[1..rest.len() - 1])
        }
        [b' ' | b't' | b'T', b'0'..=b'9', ..] => {
            let time = rest[1..].replace("+00:00Z", "Z");
            match time.split_once(' ') {
                Some((time, zone)) if zone.starts_with(['+', '-', 'Z', 'U', 'G']) => {
                    format!("{date}T{time}{zone}")
                }
                _ => format!("{date}T{time}"),
            }
        }
        _ => date + rest,
    }
    .into()
}
