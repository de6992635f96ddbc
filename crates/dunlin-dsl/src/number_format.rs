//! Patterns of Java's `DecimalFormat`, such as `#,##0.00`, `0.0%` and `0.##E0`, without engineering notation.

use crate::json::format_double;

const MAX_PATTERN_BYTES: usize = 256;

/// The positive or the negative part of a pattern, without its quotes.
#[derive(Clone, Debug, Default)]
struct Subpattern {
    prefix: String,
    digits: String,
    suffix: String,
    /// 100 for `%`, and 1,000 for `‰`.
    multiplier: Option<f64>,
}

/// `None` if `pattern` has an unmatched quote, a currency sign, two multipliers, or digits or separators in a suffix.
fn split_subpatterns(pattern: &str) -> Option<Vec<Subpattern>> {
    let (mut parts, mut is_quoted) = (vec![Subpattern::default()], false);
    let mut characters = pattern.chars().peekable();
    while let Some(character) = characters.next() {
        let part = parts.last_mut()?;
        let mut is_literal = true;
        match character {
            '\'' if characters.next_if_eq(&'\'').is_none() => (is_quoted, is_literal) = (!is_quoted, false),
            _ if is_quoted => {}
            ';' => {
                parts.push(Subpattern::default());
                continue;
            }
            '#' | '0' | ',' | '.' if !part.suffix.is_empty() => return None,
            '%' | '‰' if part.multiplier.is_some() => return None,
            '¤' => return None,
            'E' if part.digits.is_empty() => {}
            '#' | '0' | ',' | '.' | 'E' if part.suffix.is_empty() => {
                part.digits.push(character);
                is_literal = false;
            }
            '%' => part.multiplier = Some(100.0),
            '‰' => part.multiplier = Some(1_000.0),
            _ => {}
        }
        let affix = if part.digits.is_empty() { &mut part.prefix } else { &mut part.suffix };
        affix.extend(is_literal.then_some(character));
    }
    (!is_quoted).then_some(parts)
}

fn count_fraction_digits(number: &str) -> usize {
    number.split_once('.').map_or(0, |(_, rest)| rest.bytes().take_while(u8::is_ascii_digit).count())
}

fn fits_long(magnitude: f64) -> bool {
    magnitude.fract() == 0.0 && magnitude < i64::MAX as f64
}

/// Reads Rust's `{:e}` as a significand and its power of ten.
fn parse_scientific(text: &str) -> (u64, i32) {
    let (mantissa, exponent) = text.split_once('e').unwrap_or((text, "0"));
    let scale = exponent.parse().unwrap_or(0) - count_fraction_digits(mantissa) as i32;
    (mantissa.replace('.', "").parse().unwrap_or(0), scale)
}

/// The significand and the power of ten that `DecimalFormat` reads from `magnitude`. Below 2^53, those are the shortest.
fn convert_to_decimal(magnitude: f64) -> (u64, i32) {
    let (mut significand, mut scale) = parse_scientific(&format!("{magnitude:e}"));
    if fits_long(magnitude) {
        // Java rounds off the digits that are worth at most a quarter of the last bit.
        let unit = 10_u64.pow((((magnitude.next_up() - magnitude) / 4.0) as u64).max(1).ilog10());
        (significand, scale) = ((magnitude as u64 + unit / 2) / unit * unit, 0);
    } else if magnitude.fract() == 0.0 {
        // Java takes no decimal that is halfway to the next `double`, as 1e23 is.
        let is_interior = |&(significand, scale): &(u64, i32)| {
            [format!("{significand}.{:020}e{scale}", 1), format!("{}.{:9<20}e{scale}", significand - 1, "")]
                .iter()
                .all(|neighbor| neighbor.parse() == Ok(magnitude))
        };
        let mut decimals = (significand.ilog10() as usize..=16)
            .map(|precision| parse_scientific(&format!("{magnitude:.precision$e}")));
        (significand, scale) = decimals.find(is_interior).unwrap_or((significand, scale));
    }
    while significand > 0 && significand % 10 == 0 {
        (significand, scale) = (significand / 10, scale + 1);
    }
    (significand, scale)
}

#[derive(Clone, Debug)]
pub(crate) struct NumberFormat {
    /// The positive subpattern, and the negative one if it differs.
    subpatterns: Vec<Subpattern>,
    min_exponent_digits: Option<usize>,
    min_integer_digits: usize,
    min_fraction_digits: usize,
    max_fraction_digits: usize,
    group_size: Option<usize>,
    /// The pattern's digits end with the decimal point.
    always_writes_point: bool,
}

impl NumberFormat {
    pub fn parse(pattern: &str) -> Option<Self> {
        let mut subpatterns =
            split_subpatterns(Some(pattern).filter(|text| text.len() <= MAX_PATTERN_BYTES)?)?;
        if subpatterns.len() > 2 {
            return None;
        }
        subpatterns.dedup_by(|negative, positive| {
            negative.digits.is_empty() && negative.prefix.is_empty()
                || (&negative.prefix, &negative.suffix) == (&positive.prefix, &positive.suffix)
        });
        let number = &subpatterns[0].digits;
        let (digits, exponent) = number.split_once('E').unwrap_or((number, ""));
        let (integer, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        if !digits.contains(['#', '0'])
            || number.ends_with('E')
            || integer.ends_with(',')
            || integer.trim_start_matches(['#', ',']).contains('#')
            || fraction.contains("#0")
            || fraction.contains(['.', ','])
            || !exponent.is_empty()
                && (integer.is_empty() || integer.chars().chain(exponent.chars()).any(|digit| digit != '0'))
        {
            return None;
        }
        let min_fraction_digits = fraction.matches('0').count().max(usize::from(integer.is_empty()));
        Some(Self {
            min_exponent_digits: Some(exponent.len()).filter(|&count| count > 0),
            min_integer_digits: integer.matches('0').count().max(usize::from(min_fraction_digits == 0)),
            min_fraction_digits,
            max_fraction_digits: fraction.len(),
            group_size: integer.rsplit_once(',').map(|(_, group)| group.len()),
            always_writes_point: digits.ends_with('.'),
            subpatterns,
        })
    }

    /// Java reads a `pattern` without a digit or a separator, such as `epoch_millis`, as the prefix of an integer.
    pub fn parse_prefix(pattern: &str) -> Option<Self> {
        Self::parse(&format!("{pattern:.MAX_PATTERN_BYTES$}0"))
            .filter(|format| format.subpatterns[0].digits == "0")
    }

    /// The digits of `magnitude` with their decimal point, and the text of the exponent. As in Java, no digit follows
    /// those of `convert_to_decimal`.
    fn round_magnitude(&self, magnitude: f64, is_long: bool) -> (String, String) {
        let (significand, scale) = convert_to_decimal(magnitude);
        let Some(width) = self.min_exponent_digits else {
            let digits = match usize::try_from(scale) {
                Ok(zero_count) => format!("{significand}{}", "0".repeat(zero_count)),
                _ if scale.unsigned_abs() as usize <= self.max_fraction_digits => magnitude.to_string(),
                _ => format!("{magnitude:.*}", self.max_fraction_digits),
            };
            return (digits, String::new());
        };
        let shift = self.min_integer_digits - 1;
        let (precision, max_precision) =
            (significand.max(1).ilog10() as usize, self.max_fraction_digits + shift);
        // Java rounds the tie of a whole `double` up, and any other tie to even.
        let rounds_up =
            !is_long && fits_long(magnitude) && precision == max_precision + 1 && significand % 10 == 5;
        let scientific = if rounds_up {
            format!("{}e{}", significand + 5, scale + (significand + 5).ilog10() as i32)
        } else if precision > max_precision {
            format!("{magnitude:.max_precision$e}")
        } else {
            format!("{significand}e{}", scale + precision as i32)
        };
        let (mantissa, exponent) = scientific.split_once('e').unwrap_or((&scientific, "0"));
        let exponent = if magnitude == 0.0 { 0 } else { exponent.parse().unwrap_or(0) - shift as i32 };
        let mut digits = format!("{:0<1$}", mantissa.replace('.', ""), self.min_integer_digits);
        digits.insert(self.min_integer_digits, '.');
        (digits, format!("E{}{:0width$}", if exponent < 0 { "-" } else { "" }, i32::abs(exponent)))
    }

    pub fn format_number(&self, value: f64) -> String {
        self.format_rounded(value, false)
    }

    fn format_rounded(&self, value: f64, is_long: bool) -> String {
        let magnitude = value.abs() * self.subpatterns[0].multiplier.unwrap_or(1.0);
        if !magnitude.is_finite() {
            return format_double(value);
        }
        let (rounded, exponent) = self.round_magnitude(magnitude, is_long);
        self.format_digits(value.is_sign_negative(), &rounded, &exponent)
    }

    /// Without an exponent, it keeps the digits that a conversion of `value` to `f64` would lose.
    pub fn format_integer(&self, value: i64) -> String {
        if self.min_exponent_digits.is_some() {
            return self.format_rounded(value as f64, true);
        }
        let magnitude =
            u128::from(value.unsigned_abs()) * self.subpatterns[0].multiplier.unwrap_or(1.0) as u128;
        self.format_digits(value < 0, &magnitude.to_string(), "")
    }

    fn format_digits(&self, is_negative: bool, digits: &str, exponent: &str) -> String {
        let (integer, fraction) = digits.split_once('.').unwrap_or((digits, ""));
        let integer = format!("{:0>1$}", integer.trim_start_matches('0'), self.min_integer_digits);
        let fraction = format!("{:0<1$}", fraction.trim_end_matches('0'), self.min_fraction_digits);
        let (sign, subpattern) = match self.subpatterns.get(usize::from(is_negative)) {
            Some(subpattern) => ("", subpattern),
            None => ("-", &self.subpatterns[0]),
        };
        let mut text = format!("{sign}{}", subpattern.prefix);
        for (index, digit) in integer.chars().enumerate() {
            let starts_group =
                index > 0 && self.group_size.is_some_and(|size| (integer.len() - index) % size == 0);
            text.extend(starts_group.then_some(','));
            text.push(digit);
        }
        text.extend((self.always_writes_point || !fraction.is_empty()).then_some('.'));
        text + &fraction + exponent + &subpattern.suffix
    }
}
