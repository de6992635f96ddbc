//! Reads what follows the seconds of a time: a fraction, `AM` or `PM`, a zone and a year.

use dunlin_date::ZONE_OFFSETS;
use jiff::fmt::strtime::BrokenDownTime;
use jiff::tz::Offset;

/// The other abbreviations of the IANA database, and Java's most common. Some name several zones or are also words,
/// so `--time-zone` decides.
const OTHER_ABBREVIATIONS: [&str; 38] = [
    "ACDT", "ACST", "ADT", "AEDT", "AEST", "AKDT", "AKST", "AST", "AWST", "BRT", "BST", "CAT", "CDT", "CST",
    "EAT", "HDT", "HKT", "HST", "ICT", "IDT", "IST", "KST", "MEST", "MET", "MSK", "NDT", "NST", "NZDT",
    "NZST", "PKT", "SAST", "SGT", "WAT", "WEST", "WET", "WIB", "WIT", "WITA",
];
/// Another number after a syslog time is more likely a process id.
const PLAUSIBLE_YEARS: std::ops::Range<i16> = 1_970..2_100;
/// A number before one of these is a quantity. `continues_word` covers units that start with a letter.
const UNIT_SYMBOLS: [char; 10] = ['%', '‰', '°', '℃', '℉', '×', '$', '€', '£', '¥'];
/// Those of `UNIT_SYMBOLS` that can also precede an amount.
const CURRENCY_SYMBOLS: [char; 3] = ['€', '£', '¥'];

const POSTGRESQL_SEVERITIES: [&str; 14] = [
    "CONTEXT",
    "DEBUG",
    "DETAIL",
    "ERROR",
    "FATAL",
    "HINT",
    "INFO",
    "LOCATION",
    "LOG",
    "NOTICE",
    "PANIC",
    "QUERY",
    "STATEMENT",
    "WARNING",
];

enum Zone<'a> {
    Offset(Offset),
    IanaName(&'a str),
    Abbreviation(&'a str),
}

fn split_digits(text: &str) -> (&str, &str) {
    text.split_at(text.bytes().take_while(u8::is_ascii_digit).count())
}

/// Whether `rest` continues the preceding word, as in `PM2` or `2021-node`.
fn continues_word(rest: &str) -> bool {
    rest.strip_prefix(['-', '.'])
        .unwrap_or(rest)
        .starts_with(|next: char| next.is_alphanumeric() || next == '_')
}

/// Whether `rest` is the end of PostgreSQL's `log_line_prefix`, as in `-512` or `-postgres-LOG: `.
fn is_postgresql_prefix(rest: &str) -> bool {
    let Some(rest) = rest.strip_prefix('-') else { return false };
    rest.starts_with(|first: char| first.is_ascii_digit())
        || rest.split_once(": ").is_some_and(|(prefix, message)| {
            // PostgreSQL itself writes two spaces after the severity.
            let has_pattern =
                |start: &str| message.starts_with(' ') || !start.contains(' ') && !start.ends_with(':');
            POSTGRESQL_SEVERITIES
                .iter()
                .any(|severity| prefix.strip_suffix(severity).is_some_and(has_pattern))
        })
}

/// Returns the text after the fraction, if there is one. A number between two commas is a column of CSV.
pub fn read_fraction<'a>(fields: &mut BrokenDownTime, text: &'a str) -> Option<&'a str> {
    // After a colon, only the milliseconds of `HH:mm:ss:SSS` are a fraction.
    let milliseconds = text
        .strip_prefix(':')
        .map(split_digits)
        .filter(|(digits, rest)| digits.len() == 3 && !rest.starts_with([':', '.']));
    let Some((digits, rest)) = text.strip_prefix(['.', ',']).map(split_digits).or(milliseconds) else {
        return Some(text);
    };
    if text.starts_with(',') && rest.starts_with([',', '.']) {
        return Some(text);
    }
    let digits = digits.bytes().chain(std::iter::repeat(b'0')).take(9);
    fields
        .set_subsec_nanosecond(Some(digits.fold(0, |value, digit| value * 10 + i32::from(digit - b'0'))))
        .ok()?;
    Some(rest)
}

/// Completes `fields` from the text after the fraction. Returns a zone abbreviation whose offset is unknown, and the length of the meridiem and the zone.
pub fn read_time_suffix<'a>(
    fields: &mut BrokenDownTime,
    text: &'a str,
    is_iso_8601: bool,
) -> (Option<&'a str>, usize) {
    let text_length = text.len();
    // Syslog has neither a year nor a weekday, and a host name follows its time.
    let may_have_host = fields.year().is_none() && fields.weekday().is_none();
    let text = read_meridiem(fields, text, may_have_host, is_iso_8601).unwrap_or(text);
    // After a space, `EST-web01` and `-1200.50` start the message.
    let is_whole_word = |(_, rest): &(Zone, &str)| {
        let is_offset_before_hyphen = text.trim_start().starts_with(['+', '-']) && rest.starts_with('-');
        !text.starts_with(' ')
            || !continues_word(rest)
            || is_offset_before_hyphen
            || is_postgresql_prefix(rest)
    };
    let zone = read_zone_unless_quantity(text).filter(is_whole_word).or_else(|| {
        // `date` prints any abbreviation before the year.
        let (name, rest) =
            text.strip_prefix(' ').filter(|_| fields.year().is_none() && !may_have_host)?.split_once(' ')?;
        let is_abbreviation = !name.is_empty() && name.bytes().all(|byte| byte.is_ascii_uppercase());
        (is_abbreviation && read_year(rest).is_some()).then_some((Zone::Abbreviation(name), rest))
    });
    // An abbreviation before any other hyphen is ambiguous, so `--time-zone` decides and a note counts the line.
    let zone = zone.or_else(|| {
        let (_, rest) = read_zone(text).filter(|(_, rest)| rest.starts_with('-'))?;
        Some((Zone::Abbreviation(text[..text.len() - rest.len()].trim_start()), rest))
    });
    let rest = zone.as_ref().map_or(text, |(_, rest)| rest);
    if fields.year().is_none() {
        // `read_year` returns only valid years.
        let _ = fields.set_year(read_year(rest));
    }
    let is_host = may_have_host
        && fields.year().is_none()
        && !rest.starts_with(':')
        && text[..text.len() - rest.len()].trim_start().bytes().all(|byte| byte.is_ascii_alphabetic());
    let Some((zone, _)) = zone.filter(|_| !is_host) else { return (None, text_length - text.len()) };
    let suffix_length = text_length - rest.len();
    match zone {
        Zone::Offset(offset) => fields.set_offset(Some(offset)),
        Zone::IanaName(name) => fields.set_iana_time_zone(Some(name.to_owned())),
        Zone::Abbreviation(name) => return (Some(name), suffix_length),
    }
    (None, suffix_length)
}

/// Whether `range`, which ends what `read_time_suffix` has read of `text`, can also be the first word of a message.
pub fn may_start_message(text: &str, range: std::ops::Range<usize>) -> bool {
    let precedes_word = matches!(text.as_bytes()[range.end..], [b' ', b'a'..=b'z', ..]);
    match text.as_bytes().get(range.clone()).unwrap_or_default() {
        [b' ', b'+' | b'-', b'1', _] => precedes_word,
        // Directly after a time, four digits are the usual spelling of an offset.
        [b' ', b'+' | b'-', b'1', _, _, _] => precedes_word && range.start > 0,
        word => matches!(word, b" AM" | b" PM" | b" am" | b" pm" | b" A.M." | b" P.M." | b" a.m." | b" p.m."),
    }
}

fn read_meridiem<'a>(
    fields: &mut BrokenDownTime,
    text: &'a str,
    may_have_host: bool,
    is_iso_8601: bool,
) -> Option<&'a str> {
    // Java 20 and later write a narrow no-break space.
    let trimmed = text.strip_prefix([' ', '\u{202f}']).unwrap_or(text);
    let (name, rest) =
        trimmed.split_at_checked(if trimmed.as_bytes().get(1) == Some(&b'.') { 4 } else { 2 })?;
    let added_hours = match (name, may_have_host) {
        ("AM", _) | ("am" | "a.m." | "A.M.", false) => 0,
        ("PM", _) | ("pm" | "p.m." | "P.M.", false) => 12,
        _ => return None,
    };
    // ISO 8601 has a 24-hour clock, so `pm[812]:`, `am/worker` and `PM:` after it name a program.
    let is_program_name = is_iso_8601 && text.starts_with(' ') && rest.starts_with(['[', '/', ':']);
    let hour = fields.hour().filter(|_| !continues_word(rest) && !is_program_name)?;
    if (1..=12).contains(&hour) {
        fields.set_hour(Some(hour % 12 + added_hours)).ok()?;
    }
    Some(rest)
}

fn read_year(text: &str) -> Option<i16> {
    let (digits, rest) = split_digits(text.trim_start_matches(' '));
    let is_ipv6_group = rest
        .strip_prefix(':')
        .is_some_and(|rest| rest.starts_with(|next: char| next == ':' || next.is_ascii_hexdigit()));
    let is_whole_word = !continues_word(rest) && !starts_with_unit(rest) && !is_ipv6_group;
    digits.parse().ok().filter(|year| PLAUSIBLE_YEARS.contains(year) && is_whole_word)
}

/// `%SYS-5` and `%app` are names.
fn starts_with_unit(text: &str) -> bool {
    text.starts_with(UNIT_SYMBOLS)
        && !text.strip_prefix('%').is_some_and(|name| name.starts_with(char::is_alphabetic))
}

/// As `read_zone`, but a signed number after a space can start the message, as in `+10% load`. One that is
/// ambiguous, as in `+1000/s`, is returned as an abbreviation, so `--time-zone` decides and a note counts the line.
fn read_zone_unless_quantity(text: &str) -> Option<(Zone<'_>, &str)> {
    let (zone, rest) = read_zone(text)?;
    let zone_text = &text[..text.len() - rest.len()];
    let (has_leading_zero, has_two_digits) = match zone_text.as_bytes() {
        [b' ', b'+' | b'-', first_digit, _] => (*first_digit == b'0', true),
        [b' ', b'+' | b'-', b'1', _, b'0'..=b'9', _] => (false, false),
        _ => return Some((zone, rest)),
    };
    // A decimal comma or the end of a range may precede the unit.
    let unit_text = match rest.as_bytes() {
        [b',' | b'-', b'0'..=b'9', ..] => rest[1..].trim_start_matches(|next: char| next.is_ascii_digit()),
        _ => rest,
    };
    let has_unit = match unit_text.strip_prefix(char::is_whitespace) {
        // A message can also start with an amount such as `€25`, a shell's prompt, a status mark or a key such as `°C=`.
        Some(tail) => match tail.split('\t').next()?.split_whitespace().next().unwrap_or_default() {
            word if word.starts_with(['$', '×']) => false,
            word if word.starts_with('%') => has_two_digits && starts_with_unit(word),
            word if has_leading_zero && word.starts_with(CURRENCY_SYMBOLS) => false,
            // A digit belongs to another value in `°C;55%`, and to the unit in `°C/24h`.
            word => {
                word.starts_with(UNIT_SYMBOLS)
                    && word
                        .split_once(|next: char| next.is_ascii_digit())
                        .is_none_or(|(start, _)| start.contains([',', ';']) || start.ends_with('/'))
            }
        },
        None if has_leading_zero => starts_with_unit(unit_text) && !unit_text.starts_with('$'),
        None => unit_text.starts_with(UNIT_SYMBOLS),
    };
    // A tab separates columns, so a unit after it need not belong to the number.
    if has_unit && !unit_text.starts_with('\t') {
        return None;
    }
    // `-03/postgres` is an offset and a name.
    let is_ambiguous = rest
        .strip_prefix('/')
        .is_some_and(|tail| !has_leading_zero || !tail.starts_with(char::is_alphabetic))
        || has_unit && !has_leading_zero;
    Some((if is_ambiguous { Zone::Abbreviation(zone_text.trim_start()) } else { zone }, rest))
}

/// Reads a zone after an optional space, and returns the rest too.
fn read_zone(text: &str) -> Option<(Zone<'_>, &str)> {
    // RFC 3339 allows a lowercase `z`.
    if let Some(rest) = text.strip_prefix('z').filter(|rest| !rest.starts_with(char::is_alphanumeric)) {
        return Some((Zone::Offset(Offset::UTC), rest));
    }
    let trimmed = text.strip_prefix(' ').unwrap_or(text);
    let (name, rest) = trimmed.split_at(trimmed.bytes().take_while(u8::is_ascii_alphanumeric).count());
    if rest.starts_with('/') && name.starts_with(|first: char| first.is_ascii_uppercase()) {
        let length =
            trimmed.bytes().take_while(|byte| byte.is_ascii_alphanumeric() || b"/_+-".contains(byte));
        let (name, rest) = trimmed.split_at(length.count());
        if dunlin_date::parse_time_zone(name).is_ok() {
            return Some((Zone::IanaName(name), rest));
        }
    }
    // After `GMT` and a space, an offset has minutes.
    let offset_text = match rest.as_bytes() {
        [b' ', b'+' | b'-', b'0' | b'1', _, b'0'..=b'9', _, ..]
        | [b' ', b'+' | b'-', _, _, b':', _, _, ..]
            if !name.is_empty() =>
        {
            &rest[1..]
        }
        _ => rest,
    };
    let read_offset = || {
        let (digits, tail) = split_digits(offset_text.strip_prefix(['+', '-'])?);
        let (hours, (minutes, tail)) = match (digits.len(), tail.strip_prefix(':').map(split_digits)) {
            (4, _) => (&digits[..2], (&digits[2..], tail)),
            (1 | 2, Some(minutes)) if !minutes.0.is_empty() => (digits, minutes),
            (1, _) if name.is_empty() => return None,
            (1 | 2, _) => (digits, ("00", tail)),
            _ => return None,
        };
        // `UTC +00:30:12` and `UTC +0200ms` are durations.
        let has_seconds = matches!(tail.as_bytes(), [b':', b'0'..=b'9', ..]);
        if offset_text != rest && (has_seconds || continues_word(tail)) {
            return None;
        }
        let (hours, minutes): (i32, i32) = (hours.parse().ok()?, minutes.parse().ok()?);
        let seconds =
            (hours <= 14 && matches!(minutes, 0 | 30 | 45)).then(|| hours * 3_600 + minutes * 60)?;
        let offset =
            Offset::from_seconds(if offset_text.starts_with('-') { -seconds } else { seconds }).ok()?;
        Some((Zone::Offset(offset), tail))
    };
    matches!(name, "" | "UTC" | "GMT").then(read_offset).flatten().or_else(|| {
        match ZONE_OFFSETS.iter().find(|zone| zone.0 == name) {
            Some((_, hours)) => Some((Zone::Offset(jiff::tz::offset(*hours)), rest)),
            None => OTHER_ABBREVIATIONS.contains(&name).then_some((Zone::Abbreviation(name), rest)),
        }
    })
}
