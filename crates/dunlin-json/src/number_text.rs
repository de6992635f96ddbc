//! The text of JSON numbers.

/// The exact integer part of the decimal number `text`, and whether it has a fraction. `nearest_float` is `text` as a
/// float. `None` unless its magnitude is from 2^52, where floats have no fraction, to 2^64.
pub fn parse_large_integer_part(text: &str, nearest_float: f64) -> Option<(i128, bool)> {
    if !((1_u64 << 52) as f64..=u64::MAX as f64).contains(&nearest_float.abs()) {
        return None;
    }
    let (mantissa, exponent) = text.split_once(['e', 'E']).unwrap_or((text, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let length = whole.len().checked_add_signed(exponent.parse().ok()?)?;
    // With fewer digits, as in `1.2e18`, the text is a rounded float and not an exact integer.
    let digits = [whole, fraction].concat();
    let (whole, fraction) = digits.split_at_checked(length)?;
    Some((whole.parse().ok()?, fraction.bytes().any(|digit| digit != b'0')))
}
