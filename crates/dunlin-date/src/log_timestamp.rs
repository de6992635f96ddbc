//! The unambiguous timestamp spellings of common loggers that the fast parser of `dunlin-segment` does not read.

use dunlin_core::{Timestamp, convert_from_nanoseconds};
use jiff::fmt::rfc2822;
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::Offset;

use crate::zone::parse_time_zone;

/// A space matches any amount of whitespace. A format without `%z` or `%Q` is in UTC.
const STRPTIME_FORMATS: [&str; 22] = [
    "%d/%b/%Y:%H:%M:%S%.f %z",     // nginx, Apache's access log
    "%Y-%m-%d %H:%M:%S%.f %z",     // Go's `Time.String`
    "%d/%b/%Y:%H:%M:%S%.f",        // HAProxy
    "%d/%b/%Y %H:%M:%S%.f",        // Django, Werkzeug
    "%d-%b-%Y %H:%M:%S%.f",        // Tomcat, BIND
    "%d-%b-%Y %H:%M:%S%.f UTC",    // PHP
    "%d-%b-%Y %H:%M:%S%.f %Q",     // PHP with `date.timezone`
    "%d %b %Y %H:%M:%S%.f",        // Redis
    "%Y.%m.%d %H:%M:%S%.f",        // ClickHouse
    "%Y-%m-%d %H:%M:%S%.f",        // No leading zeros
    "%Y/%m/%d %H:%M:%S%.f",        // No leading zeros
    "%a %b %d %H:%M:%S%.f %Y",     // `ctime`, Apache's error log
    "%a %b %d %H:%M:%S%.f UTC %Y", // `date`, Java's `Date.toString`
    "%a %b %d %H:%M:%S%.f GMT %Y", // The same
    "%a %b %d %H:%M:%S%.f %z %Y",  // Go's `RubyDate`
    "%a %b %d %I:%M:%S %p UTC %Y", // `date` in the en_US locale
    "%a %b %d %I:%M:%S %p GMT %Y", // The same
    "%a %d %b %Y %I:%M:%S %p UTC", // The same, in other versions of glibc
    "%a %d %b %Y %I:%M:%S %p GMT", // The same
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
    match time.iana_time_zone() {
        // The database also has abbreviations, such as `EST`, which are ambiguous.
        Some(name) if name.contains('/') => parse_time_zone(name).ok()?.to_timestamp(local_time).ok(),
        Some(_) => None,
        None => time.offset().unwrap_or(Offset::UTC).to_timestamp(local_time).ok(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_12_hour_clocks_and_named_zones() {
        let expected = parse_log_timestamp("2020-01-02T15:04:05Z").unwrap();
        for text in [
            "Thu Jan  2 03:04:05 PM UTC 2020",
            "Thu 02 Jan 2020 03:04:05 PM GMT",
            "03-Jan-2020 00:04:05 Asia/Tokyo",
            "02-Jan-2020 12:04:05 America/Argentina/Buenos_Aires",
        ] {
            assert_eq!(parse_log_timestamp(text), Some(expected), "{text}");
        }
        for text in [
            "Thu Jan  2 03:04:05 PM CST 2020",
            "02-Jan-2020 03:04:05 EST",
            "02-Jan-2020 03:04:05 Mars/Olympus",
        ] {
            assert_eq!(parse_log_timestamp(text), None, "{text}");
        }
    }
}
