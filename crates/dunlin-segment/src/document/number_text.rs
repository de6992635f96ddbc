//! Parsing and writing JSON numbers.
//!
//! Invariant: the text that a fraction digit count gives for a value is defined by exact decimal rounding, so
//! it does not depend on a library's choice among shortest representations.

use std::io::Write;

use crate::Number;
use crate::analyzer::convert_to_str;

pub(crate) const MAX_DECIMAL_SCALE: usize = 18;

/// Each is exact.
pub(crate) const POWERS_OF_TEN: [f64; MAX_DECIMAL_SCALE + 1] =
    [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18];

/// Decimals with smaller mantissas convert to distinct floats and back.
const MANTISSA_LIMIT: u64 = 1_000_000_000_000_000;

/// How to write a number so that it equals the source.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum NumberStyle {
    /// An integer, or a decimal of up to 15 digits with the fewest fraction digits, at least one.
    Shortest,
    FractionDigits(u8),
    /// No style reproduces the text.
    Irregular,
}

/// The end of the number at `start`, or `None` if there is no valid one.
#[inline(always)]
pub(crate) fn scan_number(source: &[u8], start: usize) -> Option<usize> {
    let skip_digits = |start: usize| {
        let count = source.get(start..)?.iter().take_while(|byte| byte.is_ascii_digit()).count();
        (count > 0).then_some(start + count)
    };
    let digits_start = start + usize::from(source.get(start) == Some(&b'-'));
    let mut end =
        if source.get(digits_start) == Some(&b'0') { digits_start + 1 } else { skip_digits(digits_start)? };
    if source.get(end) == Some(&b'.') {
        end = skip_digits(end + 1)?;
    }
    if let Some(b'e' | b'E') = source.get(end) {
        end = skip_digits(end + 1 + usize::from(matches!(source.get(end + 1), Some(b'+' | b'-'))))?;
    }
    Some(end)
}

/// Parses the number at `start` of a validated document and returns its end too.
#[inline(always)]
pub(crate) fn parse_number(source: &[u8], start: usize) -> Option<(Number, NumberStyle, usize)> {
    let is_negative = source.get(start) == Some(&b'-');
    let digits_start = start + usize::from(is_negative);
    let mut mantissa = 0_u64;
    let mut read_digits = |mut position: usize| {
        while let Some(digit @ b'0'..=b'9') = source.get(position) {
            mantissa = mantissa.wrapping_mul(10).wrapping_add(u64::from(digit - b'0'));
            position += 1;
        }
        position
    };
    let integer_end = read_digits(digits_start);
    let end = if source.get(integer_end) == Some(&b'.') { read_digits(integer_end + 1) } else { integer_end };
    if !(1..=18).contains(&(end - digits_start))
        || matches!(source.get(end), Some(b'e' | b'E'))
        || is_negative && mantissa == 0
    {
        return parse_uncommon_number(source, start);
    }
    let signed = if is_negative { -(mantissa as i64) } else { mantissa as i64 };
    if end == integer_end {
        return Some((Number::Integer(signed), NumberStyle::Shortest, end));
    }
    if mantissa >= MANTISSA_LIMIT {
        return parse_uncommon_number(source, start);
    }
    let scale = end - integer_end - 1;
    let has_trailing_zero = scale > 1 && source[end - 1] == b'0';
    let style =
        if has_trailing_zero { NumberStyle::FractionDigits(scale as u8) } else { NumberStyle::Shortest };
    Some((Number::Float(signed as f64 / POWERS_OF_TEN[scale]), style, end))
}

#[inline(never)]
fn parse_uncommon_number(source: &[u8], start: usize) -> Option<(Number, NumberStyle, usize)> {
    let end = scan_number(source, start)?;
    let text = convert_to_str(&source[start..end]);
    let number = text.parse().map(Number::Integer).or_else(|_| text.parse().map(Number::Unsigned));
    // Adding 0 turns -0.0 into 0.0.
    let number = number
        .or_else(|_| text.parse().map(|value: f64| Number::Float(value.clamp(f64::MIN, f64::MAX) + 0.0)))
        .ok()?;
    // A float would change the integer part, by which an integer field finds the value.
    if let Number::Float(float) = number
        && let Some((integer, _)) =
            crate::parse_large_integer_part(text, float).filter(|part| part.0 != float as i128)
        && let Ok(integer) =
            integer.try_into().map(Number::Integer).or_else(|_| integer.try_into().map(Number::Unsigned))
    {
        return Some((integer, NumberStyle::Irregular, end));
    }
    let style = match number {
        Number::Float(_) => {
            NumberStyle::FractionDigits(text.find('.').map_or(0, |point| text.len() - point - 1) as u8)
        }
        _ => NumberStyle::Shortest,
    };
    let mut written = Vec::with_capacity(32);
    if !text.contains(['e', 'E']) {
        write_number(number, style, &mut written);
    }
    Some((number, if written == text.as_bytes() { style } else { NumberStyle::Irregular }, end))
}

/// The mantissa of at most 15 digits for which `value == mantissa / 10^scale`.
#[inline(always)]
pub(crate) fn convert_to_mantissa(value: f64, scale: usize) -> Option<i64> {
    let power = *POWERS_OF_TEN.get(scale)?;
    let mantissa = (value * power + 0.5_f64.copysign(value)) as i64;
    (mantissa.unsigned_abs() < MANTISSA_LIMIT && mantissa as f64 / power == value).then_some(mantissa)
}

#[inline]
pub(crate) fn write_number(number: Number, style: NumberStyle, output: &mut Vec<u8>) {
    match number {
        Number::Integer(value) => {
            if value < 0 {
                output.push(b'-');
            }
            append_digits(value.unsigned_abs(), output);
        }
        Number::Unsigned(value) => append_digits(value, output),
        Number::Boolean(value) => output.extend_from_slice(if value { b"true" } else { b"false" }),
        Number::Float(value) => write_float(value, style, output),
    }
}

/// `|value| * 10^scale`, rounded exactly with ties to even, if 128-bit arithmetic can compute it.
fn round_to_decimal(value: f64, scale: usize) -> Option<u64> {
    let significand = value.to_bits() & ((1 << 52) - 1) | 1 << 52;
    let shift @ 1..128 = 1_075 - (value.to_bits() >> 52 & 0x7ff) as i32 else { return None };
    let product = u128::from(significand).checked_mul(10_u128.checked_pow(scale as u32)?)?;
    let rounded = product.checked_add((1 << (shift - 1)) - 1 + (product >> shift & 1))? >> shift;
    rounded.try_into().ok()
}

fn write_float(value: f64, style: NumberStyle, output: &mut Vec<u8>) {
    let (mantissa, scale) = match style {
        NumberStyle::FractionDigits(count) => (round_to_decimal(value, count.into()), count.into()),
        _ => (1..=MAX_DECIMAL_SCALE)
            .find_map(|scale| Some((Some(convert_to_mantissa(value, scale)?.unsigned_abs()), scale)))
            .unwrap_or((None, 1)),
    };
    let (Some(mantissa), 1..) = (mantissa, scale) else {
        return write!(output, "{value:.scale$}").expect("writing to a Vec cannot fail");
    };
    if value < 0.0 {
        output.push(b'-');
    }
    let start = output.len();
    append_digits(mantissa, output);
    while output.len() - start <= scale {
        output.insert(start, b'0');
    }
    // Shifts the fraction by one byte.
    let point = output.len() - scale;
    let last = output[point..].iter_mut().fold(b'.', |previous, digit| std::mem::replace(digit, previous));
    output.push(last);
}

#[inline]
fn append_digits(value: u64, output: &mut Vec<u8>) {
    if value >= 100_000_000 {
        return output.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
    }
    // Splits the value into 8 digits in parallel, with no branch on its length: 2 x 4, 4 x 2, then 8 x 1.
    let halves = (value / 10_000) | (value % 10_000) << 32;
    let hundreds = (halves * 10_486) >> 20 & 0x7f_0000_007f;
    let pairs = hundreds | (halves - hundreds * 100) << 16;
    let tens = (pairs * 103) >> 10 & 0xf_000f_000f_000f;
    let digits = tens | (pairs - tens * 10) << 8;
    let zero_count = (digits | 1 << 56).trailing_zeros() / 8;
    let end = output.len() + 8 - zero_count as usize;
    output.extend_from_slice(&((digits | 0x3030_3030_3030_3030) >> (zero_count * 8)).to_le_bytes());
    output.truncate(end);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_number(number: Number, style: NumberStyle) -> String {
        let mut output = Vec::new();
        write_number(number, style, &mut output);
        String::from_utf8(output).unwrap()
    }

    #[test]
    fn agrees_with_standard_formatting() {
        let mut rng = fastrand::Rng::with_seed(1);
        for integer in (-10..20_000).map(|value| value * 10_001).chain([i64::MIN, 99_999_999, 100_000_000]) {
            assert_eq!(format_number(Number::Integer(integer), NumberStyle::Shortest), integer.to_string());
            // Short binary fractions are exact ties at some scale.
            let value = (rng.i64(..) >> rng.u32(..64)) as f64 / 2_f64.powi(rng.i32(0..90));
            let scale = rng.usize(..25);
            assert_eq!(
                format_number(Number::Float(value), NumberStyle::FractionDigits(scale as u8)),
                format!("{value:.scale$}")
            );
        }
    }
}
