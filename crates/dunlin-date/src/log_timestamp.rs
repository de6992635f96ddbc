//! The unambiguous timestamp spellings of common loggers that the fast parser of `dunlin-segment` does not read.

use dunlin_core::{Timestamp, convert_from_nanoseconds};
use jiff::fmt::rfc2822;
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::Offset;

/// A space matches any amount of whitespace. A format without `%z` is in UTC.
const STRPTIME_FORMATS: [&str; 17] = [
    "%d/%b/%Y:%H:%M:%S%.f %z",     // nginx, Apache's access log
    "%Y-%m-%d %H:%M:%S%.f %z",     // Go's `Time.String`
    "%d/%b/%Y:%H:%M:%S%.f",        // HAProxy
    "%d/%b/%Y %H:%M:%S%.f",        // Django, Werkzeug
    "%d-%b-%Y %H:%M:%S%.f",        // Tomcat, BIND
    "%d-%b-%Y %H:%M:%S%.f UTC",    // PHP
    "%d %b %Y %H:%M:%S%.f",        // Redis
    "%Y.%m.%d %H:%M:%S%.f",        // ClickHouse
    "%Y-%m-%d %H:%M:%S%.f",        // No leading zeros
    "%Y/%m/%d %H:%M:%S%.f",        // No leading zeros
    "%a %b %d %H:%M:%S%.f %Y",     // `ctime`, Apache's error log
    "%a %b %d %H:%M:%S%.f UTC %Y", // `date`, Java's `Date.toString`
    "%a %b %d %H:%M:%S%.f GMT %Y", // The same
    "%a %b %d %H:%M:%S%.f %z %Y",  // Go's `RubyDate`
    "%a %b %d %Y %H:%M:%S GMT%z",  // JavaScript's `Date.toString`
    "%b %d, %Y %I:%M:%S%.f %p",    // `java.util.logging`
    "%b %d %Y %H:%M:%S%.f",        // Syslog with a year
];

/// Reads RFC 9557 (ISO 8601's basic format, a leap second, a `[zone]` suffix), RFC 2822 and `STRPTIME_FORMATS`.
pub fn parse_log_timestamp(text: &str) -> Option<Timestamp> {
    let timestamp = (text.parse::<jiff::Timestamp>().ok())
        .or_else(|| rfc2822::DateTimeParser::new().parse_timestamp(text).ok())
        .or_else(|| STRPTIME_FORMATS.iter().find_map(|format| parse_with_format(format, text)))?;
    Some(convert_from_nanoseconds(timestamp.as_nanosecond()))
}

fn parse_with_format(format: &str, text: &str) -> Option<jiff::Timestamp> {
    let (time, length) = BrokenDownTime::parse_prefix(format, text).ok()?;
    // Go and JavaScript append the zone's name to the offset. Without an offset, such a name is ambiguous.
    let is_complete = length == text.len() || (time.offset().is_some() && text.as_bytes()[length] == b' ');
    // `%Y` also reads the ambiguous year of `02/01/26`.
    let has_century = time.year()? >= 1_000
        || (time.year()? == 1 && text.split([' ', '-', '/', ':']).any(|part| part == "0001"));
    let local_time = time.to_datetime().ok().filter(|_| is_complete && has_century)?;
    time.offset().unwrap_or(Offset::UTC).to_timestamp(local_time).ok()
}
