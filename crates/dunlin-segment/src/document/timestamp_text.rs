//! Parsing `@timestamp`, and writing it again in the form that the source had.

use dunlin_core::{Timestamp, convert_from_nanoseconds};

const NANOS_PER_SECOND: i64 = 1_000_000_000;
/// A common value for "never". As microseconds, this range would be 9 hours of 1978.
const YEAR_9999_MILLISECONDS: std::ops::Range<i64> = 253_370_764_800_000..253_402_387_200_000;

/// Parses an ISO 8601 date with optional time and offset (UTC if absent), or an epoch number.
///
/// The date may use `/`, the time may follow a space, and the fraction may follow a comma. An epoch number
/// is in seconds from 10^8 to below 10^10, in microseconds from 10^13, in nanoseconds from 10^16, and
/// otherwise in milliseconds, as are the milliseconds of the year 9999. Returns `None` outside the range of
/// [`Timestamp`].
pub fn parse_timestamp(text: &str) -> Option<Timestamp> {
    parse_timestamp_bytes(text.as_bytes().trim_ascii())
}

/// Whether `text` has the separators of `yyyy-mm-dd` or `yyyy/mm/dd`, by which a date is detected in any field.
#[inline]
pub fn starts_like_date(text: &[u8]) -> bool {
    matches!(text, [b'0'..=b'9', _, _, _, first @ (b'-' | b'/'), _, _, second, _, _, ..] if first == second)
}

/// Whether `text` has the form of `2026-01-02-13` or `2026-01-02-0007`. Except in `@timestamp`, that suffix is no UTC
/// offset, and `text` is no date.
pub fn has_day_suffix(text: &[u8]) -> bool {
    starts_like_date(text) && matches!(text[10..], [b'-', _, _] | [b'-', _, _, _, _])
}

pub(crate) fn parse_timestamp_bytes(text: &[u8]) -> Option<Timestamp> {
    match text {
        [b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', b'0'..=b'9'] | [_, _, _, b'0'..=b'9', b'-' | b'/', ..] => {
            parse_calendar_time(text).map(|(timestamp, _)| timestamp)
        }
        _ => parse_epoch_number(text),
    }
}

pub(crate) fn parse_epoch_number(text: &[u8]) -> Option<Timestamp> {
    let (is_negative, text) = text.strip_prefix(b"-").map_or((false, text), |rest| (true, rest));
    let (digits, exponent) = match text.iter().position(|byte| matches!(byte, b'e' | b'E')) {
        Some(index) => (&text[..index], str::from_utf8(&text[index + 1..]).ok()?.parse::<i8>().ok()?),
        None => (text, 0),
    };
    let point = digits.iter().position(|&byte| byte == b'.').unwrap_or(digits.len());
    let (integer, fraction) = (&digits[..point], digits.get(point + 1..).unwrap_or_default());
    if integer.is_empty() || !integer.iter().chain(fraction).all(u8::is_ascii_digit) {
        return None;
    }
    // The number times 10^decimal_shift, truncated.
    let shift_decimal_point = |decimal_shift: isize| {
        let digit_count = (point as isize + isize::from(exponent) + decimal_shift).max(0) as usize;
        let mut digits = integer.iter().chain(fraction).chain(std::iter::repeat(&b'0')).take(digit_count);
        digits.try_fold(0_i64, |value, digit| value.checked_mul(10)?.checked_add(i64::from(digit - b'0')))
    };
    let whole_units = shift_decimal_point(0)?;
    let unit_digits = match whole_units {
        _ if is_negative || YEAR_9999_MILLISECONDS.contains(&whole_units) => 6,
        100_000_000..10_000_000_000 => 9,
        ..10_000_000_000_000 => 6,
        10_000_000_000_000..10_000_000_000_000_000 => 3,
        _ => 0,
    };
    let nanoseconds = shift_decimal_point(unit_digits)
        .map_or_else(|| i128::from(whole_units) * 10_i128.pow(unit_digits as u32), i128::from);
    Some(convert_from_nanoseconds(if is_negative { -nanoseconds } else { nanoseconds }))
        .filter(|&timestamp| timestamp > Timestamp::MIN)
}

#[inline(always)]
fn take_two_digits(text: &mut &[u8]) -> Option<i64> {
    let [tens @ b'0'..=b'9', ones @ b'0'..=b'9', rest @ ..] = *text else { return None };
    *text = rest;
    Some(i64::from((tens - b'0') * 10 + (ones - b'0')))
}

#[inline(always)]
fn take_byte<const N: usize>(text: &mut &[u8], choices: &[u8; N]) -> Option<u8> {
    let first = *text.first().filter(|first| choices.contains(first))?;
    *text = &text[1..];
    Some(first)
}

/// Also returns the only style that can reproduce `text`.
fn parse_calendar_time(mut text: &[u8]) -> Option<(Timestamp, TimestampStyle)> {
    let text = &mut text;
    let year = take_two_digits(text)? * 100 + take_two_digits(text)?;
    let (mut month, mut day, mut hour, mut minute, mut second, mut nanos) = (1, 1, 0, 0, 0, 0);
    let mut style = 0;
    'fields: {
        let Some(separator) = take_byte(text, b"-/") else { break 'fields };
        month = take_two_digits(text)?;
        let Some(_) = take_byte(text, &[separator]) else { break 'fields };
        day = take_two_digits(text)?;
        let [separator @ (b'T' | b't' | b' '), b'0'..=b'9', ..] = **text else { break 'fields };
        style |= if separator == b' ' { TimestampStyle::USES_SPACE } else { 0 };
        *text = &text[1..];
        hour = take_two_digits(text)?;
        let Some(_) = take_byte(text, b":") else { break 'fields };
        minute = take_two_digits(text)?;
        let Some(_) = take_byte(text, b":") else { break 'fields };
        second = take_two_digits(text)?;
        let Some(point) = take_byte(text, b".,") else { break 'fields };
        let digit_count = text.iter().take_while(|byte| byte.is_ascii_digit()).count();
        let digits = text.split_off(..digit_count).filter(|digits| !digits.is_empty())?;
        let digits = &digits[..digit_count.min(9)];
        nanos = digits.iter().fold(0, |value, digit| value * 10 + i64::from(digit - b'0'))
            * 10_i64.pow(9 - digits.len() as u32);
        style |= digits.len() as u32 | if point == b',' { TimestampStyle::USES_COMMA } else { 0 };
    }
    let (zone_form, offset_minutes) = parse_zone(text.strip_prefix(b" ").unwrap_or(text))?;
    let is_leap_year = year % 4 == 0 && (year % 100 != 0 || year % 400 == 0);
    let month_length = match month {
        2 => 28 + i64::from(is_leap_year),
        4 | 6 | 9 | 11 => 30,
        1..=12 => 31,
        _ => return None,
    };
    if !(1..=month_length).contains(&day) || hour > 23 || minute > 59 || second > 59 {
        return None;
    }
    let seconds = count_days_since_epoch(year, month, day) * 86_400
        + hour * 3_600
        + (minute - offset_minutes) * 60
        + second;
    let timestamp =
        convert_from_nanoseconds(i128::from(seconds) * i128::from(NANOS_PER_SECOND) + i128::from(nanos));
    Some((timestamp, TimestampStyle(style | zone_form << 6 | ((offset_minutes + 2_048) as u32) << 8)))
}

/// Returns the form (0 none, 1 `Z`, 2 `+hh:mm`, 3 `+hhmm`) and the offset in minutes.
fn parse_zone(mut text: &[u8]) -> Option<(u32, i64)> {
    match text {
        b"" => return Some((0, 0)),
        b"Z" | b"z" | b"UTC" | b"GMT" => return Some((1, 0)),
        _ => {}
    }
    text = text.strip_prefix(b"UTC").or(text.strip_prefix(b"GMT")).unwrap_or(text);
    let sign = if take_byte(&mut text, b"+-")? == b'-' { -1 } else { 1 };
    let hours = take_two_digits(&mut text)?;
    let has_colon = take_byte(&mut text, b":").is_some();
    let minutes = if has_colon || !text.is_empty() { take_two_digits(&mut text)? } else { 0 };
    // Python's `isoformat() + "Z"` gives `+00:00Z`. After any other offset, `Z` is a contradiction.
    let is_complete = text.is_empty() || (text == b"Z" && hours + minutes == 0);
    (is_complete && hours <= 18 && minutes <= 59)
        .then_some((if has_colon { 2 } else { 3 }, sign * (hours * 60 + minutes)))
}

/// Counts in years that start in March, so that the leap day is last.
fn count_days_since_epoch(year: i64, month: i64, day: i64) -> i64 {
    // One more cycle of 400 years, or 146,097 days, keeps the dividends positive in the year 0.
    let (year, month) = if month > 2 { (year + 400, month - 3) } else { (year + 399, month + 9) };
    year * 365 + year / 4 - year / 100 + year / 400 + (153 * month + 2) / 5 + day - 719_469 - 146_097
}

/// The inverse of [`count_days_since_epoch`], for the years 1677 to 2262.
fn convert_to_date(days_since_epoch: i64) -> (u32, u32, u32) {
    let quarter_days = 4 * (days_since_epoch + 719_468) as u32 + 3;
    let (century, quarter_days) = (quarter_days / 146_097, (quarter_days % 146_097) | 3);
    let (year, day_of_year) = (100 * century + quarter_days / 1_461, quarter_days % 1_461 / 4);
    let month = (5 * day_of_year + 2) / 153;
    let day = day_of_year - (153 * month + 2) / 5 + 1;
    if month < 10 { (year, month + 3, day) } else { (year + 1, month - 9, day) }
}

/// Stored bits: 0-3 fraction digits, or the unit's power of ten for an epoch integer; 4 space; 5 comma;
/// 6-7 zone form; 8-19 offset minutes plus 2,048; 20 epoch integer.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct TimestampStyle(pub u32);

impl TimestampStyle {
    const USES_SPACE: u32 = 1 << 4;
    const USES_COMMA: u32 = 1 << 5;
    const IS_EPOCH_INTEGER: u32 = 1 << 20;

    /// The style that writes `timestamp` as `text`. `self` is tried first.
    #[inline]
    pub fn find_matching_style(
        self,
        timestamp: Timestamp,
        text: &[u8],
        buffer: &mut Vec<u8>,
    ) -> Option<Self> {
        let mut is_exact = |style: &Self| {
            buffer.clear();
            style.write_timestamp(timestamp, buffer);
            crate::interner::are_equal(buffer, text)
        };
        if is_exact(&self) {
            return Some(self);
        }
        match parse_calendar_time(text) {
            Some((_, style)) => Some(style).filter(is_exact),
            None => [6, 9, 3, 0]
                .map(|exponent| Self(Self::IS_EPOCH_INTEGER | exponent))
                .into_iter()
                .find(is_exact),
        }
    }

    /// Reads `timestamp` as nanoseconds. A more distant date therefore matches no style, and its text is stored.
    pub fn write_timestamp(self, timestamp: Timestamp, output: &mut Vec<u8>) {
        let digit_count = (self.0 & 15).min(9);
        if self.0 & Self::IS_EPOCH_INTEGER != 0 {
            return output.extend_from_slice(
                itoa::Buffer::new().format(timestamp / 10_i64.pow(digit_count)).as_bytes(),
            );
        }
        const DIGIT_PAIRS: [[u8; 2]; 128] = {
            let (mut pairs, mut value) = ([[b'0'; 2]; 128], 0);
            while value < 100 {
                pairs[value as usize] = [b'0' + value / 10, b'0' + value % 10];
                value += 1;
            }
            pairs
        };
        let to_digits = |value: u32| DIGIT_PAIRS[value as usize % 128];
        let offset_minutes = i64::from(self.0 >> 8 & 4_095) - 2_048;
        let seconds = timestamp.div_euclid(NANOS_PER_SECOND) + offset_minutes * 60;
        let (nanos, second_of_day) =
            (timestamp.rem_euclid(NANOS_PER_SECOND) as u32, seconds.rem_euclid(86_400) as u32);
        let (year, month, day) = convert_to_date(seconds.div_euclid(86_400));
        let start = output.len();
        output.extend_from_slice(b"0000-00-00T00:00:00.000000000000");
        let text = &mut output[start..start + 32];
        let mut put_digits =
            |position: usize, value: u32| text[position..position + 2].copy_from_slice(&to_digits(value));
        put_digits(0, year / 100);
        put_digits(2, year % 100);
        put_digits(5, month);
        put_digits(8, day);
        put_digits(11, second_of_day / 3_600);
        put_digits(14, second_of_day / 60 % 60);
        put_digits(17, second_of_day % 60);
        put_digits(20, nanos / 10_000_000);
        put_digits(22, nanos / 100_000 % 100);
        if digit_count > 4 {
            put_digits(24, nanos / 1_000 % 100);
            put_digits(26, nanos / 10 % 100);
            put_digits(28, nanos % 10 * 10);
        }
        text[10] = if self.0 & Self::USES_SPACE != 0 { b' ' } else { b'T' };
        text[19] = if self.0 & Self::USES_COMMA != 0 { b',' } else { b'.' };
        output.truncate(start + 19 + usize::from(digit_count > 0) + digit_count as usize);
        match self.0 >> 6 & 3 {
            0 => {}
            1 => output.push(b'Z'),
            form => {
                let minutes = offset_minutes.unsigned_abs() as u32;
                output.push(if offset_minutes < 0 { b'-' } else { b'+' });
                output.extend(to_digits(minutes / 60));
                output.extend((form == 2).then_some(b':'));
                output.extend(to_digits(minutes % 60));
            }
        }
    }
}
