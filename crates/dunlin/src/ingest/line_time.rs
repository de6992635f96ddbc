//! Finds the time that a line states for itself.
//!
//! Invariant: without `--time-format`, a time is read only where loggers put it, never from the prose of a message.

use std::borrow::Cow;
use std::ops::{Range, RangeBounds};

use clap::Args;
use dunlin_date::DateFormat;
use jiff::civil::{DateTime, Time};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::fmt::temporal::Pieces;
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};

use super::line_format::{ISO_8601_FORMAT, KLOG_FORMAT, LineFormat, TIME_FORMATS};
use super::time_suffix::{may_start_message, read_fraction, read_time_suffix};

/// The JSON and logfmt keys of a line's time, by priority.
pub const TIME_FIELDS: [&str; 19] = [
    "__REALTIME_TIMESTAMP",
    "timestamp",
    "Timestamp",
    "time",
    "Time",
    "ts",
    "@t",
    "_time",
    "datetime",
    "asctime",
    "eventTime",
    "timeMillis",
    "time_iso8601",
    "time_local",
    "StartUTC",
    "start_time",
    "date",
    "t.$date",
    "t",
];
/// Other spellings of a UTC time that a server reads: ISO 8601's basic format, and that of access logs.
const FALLBACK_FORMATS: [&str; 2] = ["%Y%m%dT%H%M%S%.fZ", "%d/%b/%Y:%H:%M:%S%.f +0000"];
const LEVEL_NAMES: [&str; 8] = ["trace", "debug", "info", "notice", "warn", "warning", "error", "fatal"];
/// The years 2001 to 2099. Another number in a field such as `time` is more likely a duration.
const PLAUSIBLE_EPOCH_SECONDS: Range<i64> = 1_000_000_000..4_102_444_800;
/// Also nine digits, from 1973 on, for `%s` at a position where a time is expected.
const EXTENDED_EPOCH_SECONDS: Range<i64> = 100_000_000..PLAUSIBLE_EPOCH_SECONDS.end;
/// How much earlier a number inside a line can be than the last time at the start of one, and still be a time.
const MAX_INNER_EPOCH_AGE_SECONDS: i64 = 365 * 86_400;
/// An ambiguous suffix moves a time by at least 10 hours, so at most one reading is this close to the previous time.
const MAX_SEQUENCE_GAP: SignedDuration = SignedDuration::from_hours(1);
const MAX_PREFIX_WORD_COUNT: usize = 3;
const MAX_TIME_OFFSET_BYTES: usize = 256;
/// How much earlier than its predecessor a line of a chronological log can be.
const MAX_REORDERING: SignedDuration = SignedDuration::from_mins(5);

#[derive(Args, Clone, Debug)]
#[command(next_help_heading = "Time")]
pub struct TimeArguments {
    /// The JSON path or logfmt key that holds the time. It overrides `@timestamp`.
    #[arg(long, env = "DUNLIN_TIME_FIELD")]
    pub time_field: Option<String>,
    /// The strptime format of the time, such as '%y%m%d %H%M%S'.
    #[arg(long, env = "DUNLIN_TIME_FORMAT")]
    pub time_format: Option<String>,
    /// The zone of times without an offset: an IANA name, or an offset such as +02:00.
    #[arg(long, env = "DUNLIN_TIME_ZONE", default_value = "UTC", allow_hyphen_values = true, value_parser = dunlin_date::parse_time_zone)]
    time_zone: TimeZone,
    /// The year of the first time that has none. By default, the latest that is not after the file's last change.
    #[arg(long, env = "DUNLIN_YEAR", value_parser = clap::value_parser!(i16).range(1_000..9_999))]
    year: Option<i16>,
    /// Read no time other than `@timestamp`. Other lines get the current time.
    #[arg(long, env = "DUNLIN_NO_PARSE_TIME", conflicts_with_all = ["time_field", "time_format", "year"])]
    pub no_parse_time: bool,
}

pub struct TimeParser {
    pub arguments: TimeArguments,
    /// The index's `format` of `@timestamp`, which a server tries before the built-in formats.
    pub declared_format: Option<DateFormat>,
    /// That of `--format`. No other is read then.
    pub required_format: Option<LineFormat>,
    /// That of the last text line with a time, unless a flag describes the time.
    pub matched_format: Option<LineFormat>,
    /// `None` for a pipe.
    modification_time: Option<Timestamp>,
    pub history: TimeHistory,
    /// The index in `TIME_FORMATS` of the last match, which is tried first.
    format_index: usize,
}

/// The state that parsing a time changes.
#[derive(Clone, Copy, Default)]
pub struct TimeHistory {
    previous_time: Option<Timestamp>,
    /// The last time that `--time-format` matched at the start of a line. A match elsewhere may be any number.
    previous_leading_time: Option<Timestamp>,
    /// That of the last time in a built-in format, and the bytes of its meridiem and zone.
    previous_format: &'static str,
    previous_suffix_length: usize,
    /// With `--year`, the year and month of the last time without a year.
    previous_month: Option<(i16, i8)>,
    /// The same for the last such time that cannot be from an unset clock.
    reliable_month: Option<(i16, i8)>,
    /// The times with a zone abbreviation that has no known offset and is not that of `--time-zone`.
    pub unknown_zone_count: u64,
    /// The unreadable `@timestamp` values, if `--time-zone` is not UTC.
    pub unconverted_count: u64,
    /// The written times that `declared_format` reads as another instant.
    pub misread_count: u64,
}

impl TimeHistory {
    /// The year of the next time without one, given the year of the first.
    fn infer_year(&mut self, first_year: i16, month: i8, day: i8) -> i16 {
        // A clock that is not yet set starts on January 1 in UTC.
        let is_reliable = !matches!((month, day), (1, ..=7) | (12, 31));
        let (previous_year, previous_month) = self.previous_month.unwrap_or((first_year, month));
        let year = match (self.reliable_month, month - previous_month) {
            // A late line from before the latest change of year.
            (_, 11) if previous_year > first_year => previous_year - 1,
            (Some((year, reliable_month)), _) if is_reliable && month >= reliable_month => year,
            (_, ..-6) => previous_year.saturating_add(1),
            // Lines can be slightly out of order at the end of a year.
            (_, 11) if day == 31 => previous_year.saturating_sub(1),
            _ => previous_year,
        };
        self.previous_month = Some((year, month));
        if is_reliable {
            self.reliable_month = self.previous_month;
        }
        year
    }
}

impl TimeParser {
    pub fn new(arguments: TimeArguments, modification_time: Option<Timestamp>) -> Self {
        Self {
            arguments,
            declared_format: None,
            required_format: None,
            matched_format: None,
            modification_time,
            history: TimeHistory::default(),
            format_index: 0,
        }
    }

    pub fn allows_format(&self, format: LineFormat) -> bool {
        self.required_format.is_none_or(|required_format| required_format == format)
    }

    /// Reads the time of a text line, which starts `text`.
    fn parse_line_prefix(&mut self, text: &str) -> Option<Timestamp> {
        let time = self.parse_prefix_in(text, self.required_format)?;
        self.matched_format = Some(TIME_FORMATS[self.format_index].0);
        Some(time)
    }

    pub fn find_text_time(&mut self, line: &str) -> Option<Timestamp> {
        if let Some(key) = self.arguments.time_field.clone() {
            return self.find_logfmt_time(line, &[&key]);
        }
        let head = &line[..line.floor_char_boundary(MAX_TIME_OFFSET_BYTES)];
        if self.arguments.time_format.is_some() {
            let offsets = head.char_indices().map(|(offset, _)| offset);
            let mut offsets = offsets.filter(|&offset| !line[..offset].ends_with(char::is_alphanumeric));
            let min_plausible_time = Timestamp::from_second(PLAUSIBLE_EPOCH_SECONDS.start).ok()?;
            let may_be_older = follows_time(
                min_plausible_time,
                self.history.previous_leading_time.or(self.history.previous_time),
            );
            return offsets.find_map(|offset| {
                let epoch_range = match self.history.previous_leading_time.map(Timestamp::as_second) {
                    _ if offset == 0 && may_be_older => EXTENDED_EPOCH_SECONDS,
                    Some(seconds) if offset > 0 => {
                        PLAUSIBLE_EPOCH_SECONDS.start.max(seconds - MAX_INNER_EPOCH_AGE_SECONDS)
                            ..self.get_max_time()?.as_second().max(seconds + MAX_INNER_EPOCH_AGE_SECONDS)
                    }
                    _ => PLAUSIBLE_EPOCH_SECONDS,
                };
                let time = self.parse_custom_format(&line[offset..], epoch_range)?;
                if offset == 0 {
                    self.history.previous_leading_time = Some(time);
                }
                Some(time)
            });
        }
        // In a line that starts with `key=`, a bracketed time is part of a value.
        let is_logfmt = head.split(' ').next().is_some_and(|word| word.contains('='));
        self.find_leading_time(line)
            .or_else(|| is_logfmt.then(|| self.find_usual_key_time(line))?)
            .or_else(|| {
                // The Common Log Format.
                let (offset, _) = head
                    .match_indices('[')
                    .find(|(offset, _)| head.as_bytes().get(offset + 3) == Some(&b'/'))?;
                self.parse_line_prefix(&line[offset + 1..])
            })
            .or_else(|| (!is_logfmt).then(|| self.find_usual_key_time(line))?)
    }

    /// As `find_text_time`, for a line that is indented or looks like part of a stack trace. A date in it is data,
    /// unless it is unquoted, at the start, and either aligned by one space or in sequence with the previous time.
    pub fn find_continuation_time(&mut self, line: &str) -> Option<Timestamp> {
        let history = self.history;
        let time = if self.arguments.time_field.is_some() || self.arguments.time_format.is_some() {
            self.find_text_time(line)
        } else {
            let prefix = line.split(|character: char| character.is_ascii_digit()).next()?;
            let leading_time = if prefix.contains(['(', '"']) { None } else { self.find_leading_time(line) };
            leading_time.or_else(|| self.find_usual_key_time(line))
        }?;
        let is_aligned = line.strip_prefix(' ').is_some_and(|rest| !rest.starts_with([' ', '\t']));
        if is_aligned || (follows_time(time, history.previous_time) && Some(time) <= self.get_max_time()) {
            return Some(time);
        }
        self.history = history;
        None
    }

    fn find_usual_key_time(&mut self, line: &str) -> Option<Timestamp> {
        self.allows_format(LineFormat::Logfmt).then_some(())?;
        self.find_logfmt_time(line, &TIME_FIELDS).inspect(|_| self.matched_format = Some(LineFormat::Logfmt))
    }

    fn find_logfmt_time(&mut self, line: &str, keys: &[&str]) -> Option<Timestamp> {
        list_logfmt_values(line, keys).into_iter().find_map(|(_, value)| self.parse_value(value))
    }

    /// Writes `time` as JSON that the index reads as that instant. That is RFC 3339 with the offset of `old_value`,
    /// unless `declared_format` misreads it.
    pub fn format_timestamp_value(&mut self, time: Timestamp, old_value: Option<&str>) -> String {
        let value = match old_value
            .and_then(|value| Pieces::parse(value.trim_matches('"')).ok()?.to_numeric_offset())
        {
            Some(offset) if !offset.is_zero() => format!("\"{}\"", time.display_with_offset(offset)),
            _ => format!("\"{time}\""),
        };
        let Some(format) = &self.declared_format else { return value };
        let is_read_correctly = |value: &String| {
            let declared_time = format.parse_date(value.trim_matches('"'), &TimeZone::UTC, false);
            declared_time
                .is_none_or(|actual| actual == dunlin_core::convert_from_nanoseconds(time.as_nanosecond()))
        };
        if is_read_correctly(&value) {
            return value;
        }
        let mut fallbacks = FALLBACK_FORMATS.iter().map(|format| format!("\"{}\"", time.strftime(format)));
        let fallback = fallbacks.find(is_read_correctly);
        self.history.misread_count += u64::from(fallback.is_none());
        fallback.unwrap_or(value)
    }

    /// As `parse_timestamp_value`, for a value that `declared_format` reads differently from the built-in formats.
    pub fn parse_declared_value(&mut self, text: &str) -> Option<(Timestamp, Timestamp)> {
        let (format, text) = (self.declared_format.as_ref()?, trim_timestamp_value(text));
        let parse_in_zone = |zone| convert_server_time(format.parse_date(text, &zone, false)?);
        let server_time =
            parse_in_zone(TimeZone::UTC).filter(|time| Some(*time) != parse_built_in_time(text))?;
        let local_time = Offset::UTC.to_datetime(server_time);
        // `--time-field` infers a missing year and the unit of an epoch number, for which a format gives 1970.
        if self.arguments.time_field.is_some() && local_time.year() == 1970 && !text.starts_with("1970") {
            return None;
        }
        // A format can also have the zone as a literal.
        let has_zone = parse_in_zone(TimeZone::fixed(jiff::tz::offset(1))) == Some(server_time)
            || text.ends_with('Z')
            || ["UTC", "GMT", "+00"].iter().any(|name| text.contains(name));
        let own_time = if has_zone {
            server_time
        } else {
            self.convert_local_time(local_time, &self.arguments.time_zone)?
        };
        self.history.previous_time = Some(own_time);
        Some((server_time, own_time))
    }

    /// Reads the value of `@timestamp` in a built-in format. Returns the instant that a server reads, and the instant
    /// in `--time-zone`.
    pub fn parse_timestamp_value(&mut self, text: &str) -> Option<(Timestamp, Timestamp)> {
        let text = trim_timestamp_value(text);
        let is_utc = self.arguments.time_zone == TimeZone::UTC;
        let server_time = parse_built_in_time(text);
        // With `--time-field`, the line is refused instead.
        self.history.unconverted_count +=
            u64::from(server_time.is_none() && !is_utc && self.arguments.time_field.is_none());
        let server_time = server_time?;
        let own_time = if is_utc || text.parse::<f64>().is_ok() {
            server_time
        } else if let Ok(pieces) = Pieces::parse(&text.replacen('/', "-", 2))
            && pieces.offset().is_none()
        {
            self.convert_local_time(Offset::UTC.to_datetime(server_time), &self.arguments.time_zone)?
        } else {
            text.parse().ok().or_else(|| self.parse_prefix(text)).unwrap_or(server_time)
        };
        self.history.previous_time = Some(own_time);
        Some((server_time, own_time))
    }

    /// Reads a JSON member. That of `--time-field` may also have any form that a server accepts as `@timestamp`.
    pub fn parse_member_value(&mut self, path: &str, text: &str) -> Option<Timestamp> {
        if path == dunlin_schema::TIMESTAMP_FIELD {
            if self.arguments.time_format.is_some() {
                return self.parse_custom_format(text.trim_start_matches('['), ..);
            }
            if let Some((_, own_time)) = self.parse_declared_value(text) {
                return Some(own_time);
            }
        }
        let accepts_server_forms =
            self.arguments.time_field.is_some() && self.arguments.time_format.is_none();
        match self.parse_value(text.trim_start_matches('[')) {
            None if accepts_server_forms => self.parse_timestamp_value(text).map(|(_, own_time)| own_time),
            time => time,
        }
    }

    /// Reads a time at the start of `line`, or after a priority, a level, a process id or a bracketed name.
    fn find_leading_time(&mut self, line: &str) -> Option<Timestamp> {
        match line.as_bytes() {
            [b'I' | b'W' | b'E' | b'F', b'0' | b'1', _, _, _, b' ', ..]
                if self.allows_format(LineFormat::Klog) =>
            {
                return self
                    .parse_with_format(KLOG_FORMAT, &line[1..])
                    .inspect(|_| self.matched_format = Some(LineFormat::Klog));
            }
            bytes
                if self.allows_format(LineFormat::Epoch)
                    && bytes.get(10) == Some(&b'.')
                    && bytes[..10].iter().all(u8::is_ascii_digit) =>
            {
                return self
                    .parse_value(line.split(' ').next()?)
                    .inspect(|_| self.matched_format = Some(LineFormat::Epoch));
            }
            _ => {}
        }
        let mut rest = line.trim_start();
        for _ in 0..=MAX_PREFIX_WORD_COUNT {
            if let Some(time) = self.parse_line_prefix(rest.trim_start_matches(['[', '(', '"'])) {
                return Some(time);
            }
            let (word, tail) = rest.split_once([' ', '\t', '>', ']', '|'])?;
            let is_level =
                LEVEL_NAMES.iter().any(|name| name.eq_ignore_ascii_case(word.trim_end_matches(':')));
            if !is_level
                && !word.starts_with('[')
                && word.contains(|letter: char| letter.is_alphabetic() && !letter.is_ascii_uppercase())
            {
                break;
            }
            rest = tail.trim_start();
        }
        None
    }

    /// Reads the value of a time field.
    pub fn parse_value(&mut self, text: &str) -> Option<Timestamp> {
        if self.arguments.time_format.is_some() {
            return match self.arguments.time_field {
                Some(_) => self.parse_custom_format(text, ..),
                None => self.parse_custom_format(text, EXTENDED_EPOCH_SECONDS),
            };
        }
        if text.parse::<f64>().is_err() {
            // A tab separates the columns of a line, but not within one value.
            let text = if text.contains('\t') { Cow::from(text.replace('\t', " ")) } else { text.into() };
            return self.parse_prefix(&text).or_else(|| text.parse().ok());
        }
        let time = convert_server_time(dunlin_segment::parse_timestamp(text)?)?;
        (self.arguments.time_field.is_some() || PLAUSIBLE_EPOCH_SECONDS.contains(&time.as_second()))
            .then_some(time)
    }

    /// Reads `--time-format` at the start of `text`. `%s` matches only a number of seconds in `epoch_range`.
    fn parse_custom_format(&mut self, text: &str, epoch_range: impl RangeBounds<i64>) -> Option<Timestamp> {
        let (fields, _) = BrokenDownTime::parse_prefix(self.arguments.time_format.as_ref()?, text).ok()?;
        if fields.timestamp().is_some_and(|time| !epoch_range.contains(&time.as_second())) {
            return None;
        }
        let time = fields.to_timestamp().ok().or_else(|| self.resolve_fields(&fields))?;
        self.history.previous_time = Some(time);
        Some(time)
    }

    /// Reads one of `TIME_FORMATS` at the start of `text`.
    pub fn parse_prefix(&mut self, text: &str) -> Option<Timestamp> {
        self.parse_prefix_in(text, None)
    }

    fn parse_prefix_in(&mut self, text: &str, required_format: Option<LineFormat>) -> Option<Timestamp> {
        // Every format has `H:MM:` in its first 24 bytes.
        text.as_bytes().windows(5).take(20).find(|bytes| matches!(bytes, [b'0'..=b'9', b':', _, _, b':']))?;
        // A failed parse allocates its error, so the separator after the first field selects the formats to try.
        let separator = text.bytes().find(|byte| !byte.is_ascii_alphanumeric())?;
        let may_match = |&index: &usize| match TIME_FORMATS[index].1.as_bytes() {
            _ if required_format.is_some_and(|format| format != TIME_FORMATS[index].0) => false,
            [_, b'a' | b'b', expected, ..] => {
                *expected == separator && text.as_bytes()[0].is_ascii_alphabetic()
            }
            format => format[2] == separator && text.as_bytes()[0].is_ascii_digit(),
        };
        [self.format_index].into_iter().chain(0..TIME_FORMATS.len()).filter(may_match).find_map(|index| {
            self.parse_with_format(TIME_FORMATS[index].1, text).inspect(|_| self.format_index = index)
        })
    }

    fn parse_with_format(&mut self, format: &'static str, text: &str) -> Option<Timestamp> {
        let (mut fields, length) = BrokenDownTime::parse_prefix(format, text).ok()?;
        let rest = read_fraction(&mut fields, text.get(length..)?)?;
        // `%Y` also reads the ambiguous year of `02/01/26`.
        fields.year().is_none_or(|year| year >= 1_000).then_some(())?;
        // klog's time is followed by a thread id.
        let rest = if format == KLOG_FORMAT { "" } else { rest };
        let (abbreviation, suffix_length) = read_time_suffix(&mut fields, rest, format == ISO_8601_FORMAT);
        let history = self.history;
        let time = self.resolve_fields(&fields)?;
        (self.history.previous_format, self.history.previous_suffix_length) = (format, suffix_length);
        let is_in_sequence = |time: Timestamp| {
            history
                .previous_time
                .is_some_and(|previous| previous.duration_since(time).abs() <= MAX_SEQUENCE_GAP)
        };
        // A logger's suffix has a fixed length, so more text may start the message, as in `+10 users`.
        if history.previous_time.is_some()
            && !is_in_sequence(time)
            && history.previous_format == format
            && may_start_message(rest, history.previous_suffix_length..suffix_length)
        {
            let own_history = std::mem::replace(&mut self.history, history);
            let end = text.len() - rest.len() + history.previous_suffix_length;
            match self.parse_with_format(format, &text[..end]) {
                Some(shorter_time) if is_in_sequence(shorter_time) => return Some(shorter_time),
                _ => self.history = own_history,
            }
        }
        let is_unknown_zone = abbreviation
            .is_some_and(|name| self.arguments.time_zone.to_offset_info(time).abbreviation() != name);
        self.history.unknown_zone_count += u64::from(is_unknown_zone);
        Some(time)
    }

    /// Supplies a missing year and zone.
    fn resolve_fields(&mut self, fields: &BrokenDownTime) -> Option<Timestamp> {
        let (month, day) = (fields.month()?, fields.day()?);
        let time = if fields.hour().is_some() { fields.to_time().ok()? } else { Time::midnight() };
        let zone = match (fields.offset(), fields.iana_time_zone()) {
            (Some(offset), _) => TimeZone::fixed(offset),
            (None, Some(name)) => dunlin_date::parse_time_zone(name).ok()?,
            (None, None) => self.arguments.time_zone.clone(),
        };
        let year = fields.year().or_else(|| Some(self.history.infer_year(self.arguments.year?, month, day)));
        let convert_in_year = |year| {
            self.convert_local_time(
                DateTime::from_parts(jiff::civil::Date::new(year, month, day).ok()?, time),
                &zone,
            )
        };
        let time = match year {
            Some(year) => convert_in_year(year)?,
            None => {
                let max_time = self.get_max_time()?;
                let max_year = Offset::UTC.to_datetime(max_time).year();
                (max_year - 8..=max_year).rev().filter_map(convert_in_year).find(|time| *time <= max_time)?
            }
        };
        self.history.previous_time = Some(time);
        Some(time)
    }

    /// In the hour that the end of daylight saving repeats, selects the first instant that keeps the lines in order.
    fn convert_local_time(&self, local_time: DateTime, zone: &TimeZone) -> Option<Timestamp> {
        let candidates = zone.to_ambiguous_timestamp(local_time);
        let time = candidates.compatible().ok()?;
        if follows_time(time, self.history.previous_time) { Some(time) } else { candidates.later().ok() }
    }

    /// The latest plausible time of a line. The margin covers a wrong `--time-zone`.
    fn get_max_time(&self) -> Option<Timestamp> {
        self.modification_time.unwrap_or_else(Timestamp::now).checked_add(SignedDuration::from_hours(24)).ok()
    }
}

fn follows_time(time: Timestamp, previous_time: Option<Timestamp>) -> bool {
    previous_time.is_none_or(|previous_time| previous_time.duration_since(time) <= MAX_REORDERING)
}

/// Whether `line` starts with a right-aligned level, such as ` INFO`, which is no indentation. Four spaces are
/// indentation, and so are two before a label such as `ERROR:`, unless they pad the level to the width of `CRITICAL`.
pub fn has_padded_level(line: &str) -> bool {
    let text = line.trim_start_matches(' ');
    let (word, rest) = text.split_at(text.find([' ', ':']).unwrap_or(text.len()));
    let is_padding = match line.len() - text.len() {
        1 => true,
        2..=3 if !rest.starts_with(':') => true,
        space_count => space_count + word.len() == "CRITICAL".len(),
    };
    is_padding
        && !rest.starts_with(" = ")
        && !word.contains(char::is_lowercase)
        && LEVEL_NAMES.iter().any(|name| name.eq_ignore_ascii_case(word))
}

/// Removes the brackets of an array of one value, or those of an access log.
fn trim_timestamp_value(text: &str) -> &str {
    let content = text.strip_prefix('[').and_then(|rest| rest.strip_suffix(']'));
    content.unwrap_or(text).trim_matches([' ', '"'])
}

/// The instant that a server reads from `text` without a declared format.
fn parse_built_in_time(text: &str) -> Option<Timestamp> {
    convert_server_time(
        dunlin_segment::parse_timestamp(text).or_else(|| dunlin_date::parse_log_timestamp(text))?,
    )
}

fn convert_server_time(time: dunlin_core::Timestamp) -> Option<Timestamp> {
    Timestamp::from_nanosecond(dunlin_core::convert_to_nanoseconds(time)).ok()
}

/// The values of `keys` among the `key=value` pairs that `line` starts with, sorted by the index in `keys`.
fn list_logfmt_values<'a>(mut line: &'a str, keys: &[&str]) -> Vec<(usize, &'a str)> {
    let pairs = std::iter::from_fn(|| {
        let (key, rest) = line.trim_start().split_once('=').filter(|(key, _)| !key.contains(' '))?;
        let mut is_escaped = false;
        let is_closing_quote = |character| {
            let is_closing = character == '"' && !is_escaped;
            is_escaped = character == '\\' && !is_escaped;
            is_closing
        };
        let value;
        (value, line) = match rest.strip_prefix('"') {
            Some(quoted) => quoted.split_once(is_closing_quote)?,
            None => rest.split_once([' ', '\t']).unwrap_or((rest, "")),
        };
        Some((key, value))
    });
    let mut ranked_values: Vec<_> =
        pairs.filter_map(|(key, value)| Some((keys.iter().position(|name| *name == key)?, value))).collect();
    ranked_values.sort_by_key(|(rank, _)| *rank);
    ranked_values
}
