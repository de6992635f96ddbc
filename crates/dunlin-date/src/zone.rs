//! Time zone names and UTC offsets.

use dunlin_core::{Result, format_error};
use jiff::tz::{Offset, TimeZone, TimeZoneDatabase};

/// The abbreviations that name one offset, which is in hours.
pub const ZONE_OFFSETS: [(&str, i8); 14] = [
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

/// Further abbreviations of one offset, in minutes. Unlike [`ZONE_OFFSETS`], they are read only where a format expects a
/// zone. `AST`, `CST` and `IST` each name several offsets.
const RARE_ZONE_OFFSETS: [(&str, i32); 33] = [
    ("ACDT", 630),
    ("ACST", 570),
    ("ADT", -180),
    ("AEDT", 660),
    ("AEST", 600),
    ("AKDT", -480),
    ("AKST", -540),
    ("ART", -180),
    ("AWST", 480),
    ("BRT", -180),
    ("BST", 60),
    ("CAT", 120),
    ("CDT", -300),
    ("EAT", 180),
    ("HKT", 480),
    ("ICT", 420),
    ("IDT", 180),
    ("KST", 540),
    ("MEST", 120),
    ("MYT", 480),
    ("NDT", -150),
    ("NST", -210),
    ("NZDT", 780),
    ("NZST", 720),
    ("PHT", 480),
    ("PKT", 300),
    ("SAST", 120),
    ("SGT", 480),
    ("TRT", 180),
    ("WAT", 60),
    ("WEST", 60),
    ("WIB", 420),
    ("WITA", 480),
];

/// The names of the zone database that have daylight saving time, and also abbreviate its standard time.
pub(crate) const STANDARD_TIME_ZONES: [&str; 4] = ["CET", "EET", "MET", "WET"];

/// As [`parse_time_zone`], and also reads abbreviations.
pub(crate) fn parse_zone_name(name: &str) -> Option<TimeZone> {
    // Moscow's standard time was UTC+4 from 2011 to 2014.
    parse_time_zone(if name == "MSK" { "Europe/Moscow" } else { name }).ok().or_else(|| {
        let common_offsets = ZONE_OFFSETS.into_iter().map(|(name, hours)| (name, 60 * i32::from(hours)));
        let (_, minutes) = common_offsets.chain(RARE_ZONE_OFFSETS).find(|zone| zone.0 == name)?;
        Offset::from_seconds(60 * minutes).ok().map(TimeZone::fixed)
    })
}

/// Parses an IANA name, `Z`, or an offset such as `+01:00`, `-0530` or `UTC+8`.
pub fn parse_time_zone(name: &str) -> Result<TimeZone> {
    let unprefixed = ["UTC", "GMT", "UT"].iter().find_map(|prefix| name.strip_prefix(prefix));
    if unprefixed == Some("") || name.eq_ignore_ascii_case("utc") {
        return Ok(TimeZone::UTC);
    }
    if let Some((offset, "")) = read_offset(unprefixed.unwrap_or(name)) {
        return Ok(TimeZone::fixed(offset));
    }
    TimeZoneDatabase::bundled()
        .get(name)
        .map_err(|_| format_error!(InvalidArgument, "unknown time zone [{name}]"))
}

/// Reads `Z`, `±H`, `±HH`, `±HHmm` or `±HH:mm` from the start of `text`, and returns the rest too.
pub(crate) fn read_offset(text: &str) -> Option<(Offset, &str)> {
    let (sign, rest) = match text.as_bytes().first()? {
        b'Z' => return Some((Offset::UTC, &text[1..])),
        b'+' => (1, &text[1..]),
        b'-' => (-1, &text[1..]),
        _ => return None,
    };
    let (hours, rest) = read_digits(rest, 1, 2)?;
    let (minutes, rest) = read_digits(rest.strip_prefix(':').unwrap_or(rest), 2, 2).unwrap_or((0, rest));
    if hours > 18 || minutes > 59 {
        return None;
    }
    Some((Offset::from_seconds(sign * (hours * 3_600 + minutes * 60) as i32).ok()?, rest))
}

/// Reads `min_width` to `max_width` decimal digits from the start of `text`, and returns the rest too.
pub(crate) fn read_digits(text: &str, min_width: usize, max_width: usize) -> Option<(i64, &str)> {
    let width = text.bytes().take(max_width).take_while(u8::is_ascii_digit).count();
    if width < min_width {
        return None;
    }
    Some((text[..width].parse().ok()?, &text[width..]))
}

/// The instant nearest to `nanoseconds` that jiff can represent.
pub(crate) fn clamp_instant(nanoseconds: i128) -> jiff::Timestamp {
    // A 128-bit division is several times slower than a 64-bit one.
    if let Ok(nanoseconds) = i64::try_from(nanoseconds) {
        return jiff::Timestamp::from_duration(jiff::SignedDuration::from_nanos(nanoseconds))
            .unwrap_or_default();
    }
    let clamped =
        nanoseconds.clamp(jiff::Timestamp::MIN.as_nanosecond(), jiff::Timestamp::MAX.as_nanosecond());
    jiff::Timestamp::from_nanosecond(clamped).unwrap_or_default()
}

/// The Gregorian calendar, and so every zone's recurring rule, repeats after this many years.
pub(crate) const CYCLE_YEARS: i16 = 400;
pub(crate) const CYCLE_MILLISECONDS: i64 = 146_097 * 86_400_000;
pub(crate) const CYCLE_NANOSECONDS: i128 = CYCLE_MILLISECONDS as i128 * 1_000_000;

/// jiff's instants end on 9999-12-30, so those from the year 9570 on are computed one cycle earlier.
pub(crate) fn needs_earlier_cycle(nanoseconds: i128) -> bool {
    nanoseconds >= 19 * CYCLE_NANOSECONDS
}
