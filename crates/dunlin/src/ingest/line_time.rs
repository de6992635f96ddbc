//! Finds the time that a line states for itself.
//!
//! Invariant: without `--time-format`, a time is read only where loggers put it, never from the prose of a message.

use clap::Args;
use jiff::civil::{DateTime, Time};
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::{Offset, TimeZone};
use jiff::{SignedDuration, Timestamp};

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
/// A fraction and a zone may follow each. A space matches any amount of whitespace.
const TIME_FORMATS: [&str; 14] = [
    "%Y-%m-%dT%H:%M:%S",
    "%Y-%m-%d %H:%M:%S",
    "%b %d %H:%M:%S",        // Syslog, journalctl
    "%d/%b/%Y:%H:%M:%S",     // Access logs
    "%Y/%m/%d %H:%M:%S",     // nginx's error log, Go
    CTIME_FORMAT,            // Apache's error log
    "%a %Y-%m-%d %H:%M:%S",  // journalctl -o short-full
    "%b %d %Y %H:%M:%S",     // Syslog with a year
    "%d/%b/%Y %H:%M:%S",     // Django
    "%d-%b-%Y %H:%M:%S",     // Tomcat, PHP
    "%d %b %Y %H:%M:%S",     // Redis
    "%Y.%m.%d %H:%M:%S",     // ClickHouse
    "%a, %d %b %Y %H:%M:%S", // RFC 2822
    "%b %d, %Y %I:%M:%S %p", // java.util.logging
];
/// The year follows the fraction and the zone.
const CTIME_FORMAT: &str = "%a %b %d %H:%M:%S";
/// After the level's initial, in Kubernetes' own logs.
const KLOG_FORMAT: &str = "%m%d %H:%M:%S";
/// In hours. `CST`, `IST` and `BST` each name several zones, so `--time-zone` decides.
const ZONE_OFFSETS: [(&str, i8); 14] = [
    ("Z", 0),
    ("UTC", 0),
    ("GMT", 0),
    ("CET", 1),
    ("CEST", 2),
    ("EET", 2),
    ("EEST", 3),
    ("JST", 9),
    ("EST", -5),
    ("EDT", -4),
    ("MST", -7),
    ("MDT", -6),
    ("PST", -8),
    ("PDT", -7),
];
const LEVEL_NAMES: [&str; 8] = ["trace", "debug", "info", "notice", "warn", "warning", "error", "fatal"];
/// The years 2001 to 2099. Another number in a field such as `time` is more likely a duration.
const PLAUSIBLE_EPOCH_SECONDS: std::ops::Range<i64> = 1_000_000_000..4_102_444_800;
const MAX_PREFIX_WORD_COUNT: usize = 3;
const MAX_TIME_OFFSET_BYTES: usize = 256;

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
    /// `None` for a pipe.
    modification_time: Option<Timestamp>,
    /// Of the last time without a year.
    previous_month: Option<i8>,
    /// The index in `TIME_FORMATS` of the last match, which is tried first.
    format_index: usize,
}

impl TimeParser {
    pub fn new(arguments: TimeArguments, modification_time: Option<Timestamp>) -> Self {
        Self { arguments, modification_time, previous_month: None, format_index: 0 }
    }

    pub fn find_text_time(&mut self, line: &str) -> Option<Timestamp> {
        if let Some(key) = &self.arguments.time_field {
            return self.parse_value(find_logfmt_value(line, &[key])?);
        }
        let head = &line[..line.floor_char_boundary(MAX_TIME_OFFSET_BYTES)];
        if self.arguments.time_format.is_some() {
            let offsets = head.char_indices().map(|(offset, _)| offset);
            let mut offsets = offsets.filter(|&offset| !line[..offset].ends_with(char::is_alphanumeric));
            return offsets.find_map(|offset| self.parse_value(&line[offset..]));
        }
        self.find_leading_time(line)
            .or_else(|| {
                // The Common Log Format.
                let (offset, _) = head
                    .match_indices('[')
                    .find(|(offset, _)| head.as_bytes().get(offset + 3) == Some(&b'/'))?;
                self.parse_prefix(&line[offset + 1..])
            })
            .or_else(|| self.parse_value(find_logfmt_value(line, &TIME_FIELDS)?))
    }

    /// Reads a time at the start of `line`, or after a priority, a level, a process id or a bracketed name.
    fn find_leading_time(&mut self, line: &str) -> Option<Timestamp> {
        match line.as_bytes() {
            [b'I' | b'W' | b'E' | b'F', b'0' | b'1', _, _, _, b' ', ..] => {
                return self.parse_with_format(KLOG_FORMAT, &line[1..]);
            }
            // `journalctl -o short-unix` and Squid.
            bytes if bytes.get(10) == Some(&b'.') && bytes[..10].iter().all(u8::is_ascii_digit) => {
                return self.parse_value(line.split(' ').next()?);
            }
            _ => {}
        }
        let mut rest = line.trim_start();
        for _ in 0..=MAX_PREFIX_WORD_COUNT {
            if let Some(time) = self.parse_prefix(rest.trim_start_matches(['[', '(', '"'])) {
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
        if let Some(format) = &self.arguments.time_format {
            let (fields, _) = BrokenDownTime::parse_prefix(format, text).ok()?;
            return fields.to_timestamp().ok().or_else(|| self.resolve_fields(&fields));
        }
        if text.parse::<f64>().is_err() {
            return self.parse_prefix(text).or_else(|| text.parse().ok());
        }
        let nanoseconds = dunlin_core::convert_to_nanoseconds(dunlin_segment::parse_timestamp(text)?);
        let time = Timestamp::from_nanosecond(nanoseconds).ok()?;
        (self.arguments.time_field.is_some() || PLAUSIBLE_EPOCH_SECONDS.contains(&time.as_second()))
            .then_some(time)
    }

    /// Reads one of `TIME_FORMATS` at the start of `text`.
    pub fn parse_prefix(&mut self, text: &str) -> Option<Timestamp> {
        // Every format has `H:MM:` in its first 24 bytes.
        text.as_bytes().windows(5).take(20).find(|bytes| matches!(bytes, [b'0'..=b'9', b':', _, _, b':']))?;
        // A failed parse allocates its error, so the separator after the first field selects the formats to try.
        let separator = text.bytes().find(|byte| !byte.is_ascii_alphanumeric())?;
        let may_match = |&index: &usize| match TIME_FORMATS[index].as_bytes() {
            [_, b'a' | b'b', expected, ..] => {
                *expected == separator && text.as_bytes()[0].is_ascii_alphabetic()
            }
            format => format[2] == separator && text.as_bytes()[0].is_ascii_digit(),
        };
        [self.format_index].into_iter().chain(0..TIME_FORMATS.len()).filter(may_match).find_map(|index| {
            self.parse_with_format(TIME_FORMATS[index], text).inspect(|_| self.format_index = index)
        })
    }

    fn parse_with_format(&mut self, format: &str, text: &str) -> Option<Timestamp> {
        let (mut fields, length) = BrokenDownTime::parse_prefix(format, text).ok()?;
        let mut rest = text.get(length..)?;
        if let Some((digits, tail)) = rest.strip_prefix(['.', ',']).map(split_digits) {
            let digits = digits.bytes().chain(std::iter::repeat(b'0')).take(9);
            fields
                .set_subsec_nanosecond(Some(
                    digits.fold(0, |value, digit| value * 10 + i32::from(digit - b'0')),
                ))
                .ok()?;
            rest = tail;
        }
        // After a time without a year comes the host name.
        if (fields.year().is_some() || format == CTIME_FORMAT)
            && let Some((offset, tail)) = read_zone(rest)
        {
            fields.set_offset(Some(offset));
            rest = tail;
        }
        if format == CTIME_FORMAT {
            let (digits, _) =
                split_digits(rest.trim_start_matches(|letter| matches!(letter, ' ' | 'A'..='Z')));
            fields.set_year(digits.parse().ok().filter(|_| digits.len() == 4)).ok()?;
        }
        // `%Y` also reads the ambiguous year of `02/01/26`.
        fields.year().is_none_or(|year| year >= 1_000).then(|| self.resolve_fields(&fields))?
    }

    /// Supplies a missing year and zone.
    fn resolve_fields(&mut self, fields: &BrokenDownTime) -> Option<Timestamp> {
        let (month, day) = (fields.month()?, fields.day()?);
        let time = if fields.hour().is_some() { fields.to_time().ok()? } else { Time::midnight() };
        let convert_in_year = |year| {
            let local_time = DateTime::from_parts(jiff::civil::Date::new(year, month, day).ok()?, time);
            match fields.offset() {
                Some(offset) => offset.to_timestamp(local_time).ok(),
                None => self.arguments.time_zone.to_timestamp(local_time).ok(),
            }
        };
        if let Some(year) = fields.year() {
            return convert_in_year(year);
        }
        if let Some(year) = &mut self.arguments.year {
            // Lines can be slightly out of order at the end of a year.
            *year = year.saturating_add(match month - self.previous_month.replace(month).unwrap_or(month) {
                ..-6 => 1,
                11 if day == 31 => -1,
                _ => 0,
            });
            return convert_in_year(*year);
        }
        // The margin covers a wrong `--time-zone`.
        let max_time = self
            .modification_time
            .unwrap_or_else(Timestamp::now)
            .checked_add(SignedDuration::from_hours(24))
            .ok()?;
        let max_year = Offset::UTC.to_datetime(max_time).year();
        (max_year - 8..=max_year).rev().filter_map(convert_in_year).find(|time| *time <= max_time)
    }
}

fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}

/// Reads an abbreviation or an offset after an optional space, and returns the rest too.
fn read_zone(text: &str) -> Option<(Offset, &str)> {
    let trimmed = text.strip_prefix(' ').unwrap_or(text);
    let (name, rest) = trimmed.split_at(trimmed.bytes().take_while(u8::is_ascii_alphanumeric).count());
    let read_offset = || {
        let (digits, tail) = split_digits(rest.strip_prefix(['+', '-'])?);
        let (hours, (minutes, tail)) = match (digits.len(), tail.strip_prefix(':').map(split_digits)) {
            (4, _) => (&digits[..2], (&digits[2..], tail)),
            (2, Some(minutes)) if !minutes.0.is_empty() => (digits, minutes),
            (2, _) => (digits, ("00", tail)),
            _ => return None,
        };
        let (hours, minutes): (i32, i32) = (hours.parse().ok()?, minutes.parse().ok()?);
        let seconds =
            (hours <= 14 && matches!(minutes, 0 | 30 | 45)).then(|| hours * 3_600 + minutes * 60)?;
        Some((Offset::from_seconds(if rest.starts_with('-') { -seconds } else { seconds }).ok()?, tail))
    };
    matches!(name, "" | "UTC" | "GMT").then(read_offset).flatten().or_else(|| {
        let (_, hours) = ZONE_OFFSETS.iter().find(|zone| zone.0 == name)?;
        Some((jiff::tz::offset(*hours), rest))
    })
}

/// The value of the first of `keys` among the `key=value` pairs that `line` starts with.
fn find_logfmt_value<'a>(mut line: &'a str, keys: &[&str]) -> Option<&'a str> {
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
    let ranked_values =
        pairs.filter_map(|(key, value)| Some((keys.iter().position(|name| *name == key)?, value)));
    ranked_values.min_by_key(|(rank, _)| *rank).map(|(_, value)| value)
}
