//! Reads stored JSON values and request literals as the values of a field.
//!
//! A stored value that does not fit, such as a word in a `long` field, is treated as absent.

use dunlin_core::{
    Result, TimeRange, Timestamp, convert_from_milliseconds, convert_from_nanoseconds, find_millisecond_end,
    find_millisecond_start, format_error,
};
use dunlin_date::{DateFormat, NANOSECONDS_PER_MILLISECOND, TimeZone};
use dunlin_schema::{FieldType, ValueOptions, is_placeholder};
use dunlin_segment::{
    Number, ValueType, parse_iso_date, parse_template_date, parse_timestamp, starts_like_date,
};
use multiversion::multiversion;

use crate::category::create_category;
use crate::cursor::create_date_or_integer;
use crate::{Literal, Value, ValueTransform};

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Conversion {
    /// Every value keeps its JSON type.
    Raw,
    /// As `Raw`, but ISO 8601 strings are dates.
    RawWithDates {
        has_nanoseconds: bool,
    },
    /// As the `Raw` or `RawWithDates` inside, but a string that spells a number or a boolean is that value, and an
    /// empty string is absent. See [`crate::plan::inferred`].
    Mixed(Box<Self>),
    /// As the conversion inside, with the options of an undeclared field.
    Adjusted(Box<Self>, ValueOptions),
    /// As the conversion inside, but the strings that [`parse_template_date`] reads are dates.
    Formatted(Box<Self>, DateFormat),
    /// The results of the conversion inside, transformed. It reads no literal.
    Transformed(Box<Self>, ValueTransform),
    /// Numbers and booleans.
    Scalars,
    /// Numbers, without the strings that spell one.
    PlainNumbers,
    /// The text of numbers and booleans.
    ScalarText,
    /// Strings.
    Strings,
    /// Strings that are not ISO 8601 dates.
    NonDateStrings,
    /// Those of `NonDateStrings` that start like a date, such as `2026-01-02-13` and `2026-01-02.log`.
    DatePrefixedStrings {
        ignore_above: Option<u32>,
    },
    /// Strings that spell no number or boolean.
    NonScalarStrings,
    /// As `Raw`, for only the values that do not fit the conversion inside. An empty string is absent.
    Unconverted(Box<Self>),
    /// Numbers, and strings that spell one.
    Numbers,
    /// As `Numbers`, and also booleans and ISO 8601 strings.
    Metric,
    /// ISO 8601 strings.
    IsoDates,
    /// The time column.
    Timestamp {
        has_nanoseconds: bool,
    },
    Keyword {
        ignore_above: Option<u32>,
    },
    Long,
    /// The positive 32-bit integers.
    Weight,
    Double,
    Float,
    /// A `half_float` or a `scaled_float`. As in Lucene, a literal is rounded only in a test of equality.
    Rounded(FieldType),
    /// As the 32-bit conversion inside, but a number beyond its range is absent, not clamped. Only
    /// [`Self::exclude_overflows`] returns it, since it is neither total nor monotonic.
    Finite(&'static Self),
    /// Without a format: ISO 8601 strings, and numbers as milliseconds.
    Date {
        format: Option<DateFormat>,
        has_nanoseconds: bool,
    },
    Ip,
    Boolean,
}

/// `text` with every digit replaced by 1, which is valid in each part of a date.
pub(crate) fn replace_digits(text: &str) -> String {
    text.replace(|character: char| character.is_ascii_digit(), "1")
}

fn convert_raw_number(number: Number) -> Value {
    match number {
        Number::Integer(integer) => Value::Integer(integer),
        Number::Unsigned(integer) => Value::Unsigned(integer),
        Number::Float(float) => Value::from_float(float),
        Number::Boolean(boolean) => Value::Boolean(boolean),
    }
}

#[inline]
pub(crate) fn round_to_f32(float: f64) -> f64 {
    (float as f32).clamp(f32::MIN, f32::MAX).into()
}

#[multiversion(targets("x86_64+avx512f", "x86_64+avx2"))]
fn round_all_to_f32(floats: &mut [f64]) {
    floats.iter_mut().for_each(|float| *float = round_to_f32(*float));
}

fn format_number(number: Number) -> String {
    match number {
        Number::Integer(integer) => integer.to_string(),
        Number::Unsigned(integer) => integer.to_string(),
        Number::Float(float) if float.fract() == 0.0 => format!("{float}.0"),
        Number::Float(float) => float.to_string(),
        Number::Boolean(boolean) => boolean.to_string(),
    }
}

/// Rounds a number to the type that `options` gives it. As in Lucene, a bound of a range is at most rounded to `f32`.
pub(crate) fn round_number(value: Value, options: &ValueOptions, is_bound: bool) -> Value {
    let field_type = match value {
        Value::Integer(_) | Value::Unsigned(_) => options.integer_type,
        Value::Float(_) => options.float_type,
        _ => None,
    };
    // A number beyond the range of an inferred type keeps its value.
    let float = value.to_f64().filter(|&float| (float as f32).is_finite());
    let Some((field_type, float)) = field_type.zip(float) else { return value };
    Value::from_float(match (field_type, is_bound) {
        (FieldType::Float, _) | (FieldType::HalfFloat, true) => round_to_f32(float),
        (_, true) => float,
        (_, false) => field_type.round_float(float),
    })
}

impl ValueTransform {
    fn transform_value(&self, value: &Value) -> Value {
        let result = match self {
            Self::Script(script) => value
                .to_f64()
                .map(|number| script.evaluate(&[number]))
                .filter(|result| result.is_finite())
                .map(Value::Float),
            Self::Category => create_category(&crate::table::format_value(value)).map(Value::String),
        };
        result.unwrap_or_default()
    }
}

impl Conversion {
    /// Whether it yields the categories of whole strings.
    pub fn yields_categories(&self) -> bool {
        matches!(self, Self::Transformed(inner, ValueTransform::Category) if **inner == Self::Keyword { ignore_above: None })
    }

    pub fn apply_options(self, options: ValueOptions) -> Self {
        let options = ValueOptions { date_template: None, ..options };
        if options == ValueOptions::default() { self } else { Self::Adjusted(Box::new(self), options) }
    }

    /// `format` is that of the field's dynamic template for dates.
    pub fn apply_format(self, format: Option<&DateFormat>) -> Self {
        match format {
            Some(format) => Self::Formatted(Box::new(self), format.clone()),
            None => self,
        }
    }

    /// The conversion of a column that may hold a number beyond the range of `f32`.
    pub fn exclude_overflows(&self) -> &Self {
        match self {
            Self::Float => &Self::Finite(&Self::Float),
            Self::Rounded(FieldType::HalfFloat) => &Self::Finite(&Self::Rounded(FieldType::HalfFloat)),
            _ => self,
        }
    }

    /// This conversion without the options and the date format of an undeclared field.
    pub fn get_unadjusted(&self) -> &Self {
        match self {
            Self::Adjusted(inner, _) | Self::Formatted(inner, _) => inner.get_unadjusted(),
            _ => self,
        }
    }

    pub fn has_date_format(&self) -> bool {
        matches!(self, Self::Date { format: Some(_), .. })
    }

    /// Whether any value of `value_type` can be converted.
    pub fn accepts_some(&self, value_type: ValueType) -> bool {
        match (self, value_type) {
            (Self::Raw | Self::RawWithDates { .. } | Self::Metric | Self::Keyword { .. }, _) => true,
            (Self::Mixed(_), _) => true,
            (Self::Unconverted(inner), _) => !inner.accepts_all(value_type),
            (Self::Adjusted(inner, _) | Self::Formatted(inner, _) | Self::Transformed(inner, _), _) => {
                inner.accepts_some(value_type)
            }
            (_, ValueType::String) => !matches!(self, Self::Scalars | Self::PlainNumbers | Self::ScalarText),
            (_, ValueType::Boolean) => matches!(self, Self::Scalars | Self::ScalarText | Self::Boolean),
            _ => !matches!(
                self,
                Self::Strings
                    | Self::NonDateStrings
                    | Self::DatePrefixedStrings { .. }
                    | Self::NonScalarStrings
                    | Self::IsoDates
                    | Self::Ip
                    | Self::Boolean
            ),
        }
    }

    /// Whether every value of `value_type` can be converted.
    pub fn accepts_all(&self, value_type: ValueType) -> bool {
        match self {
            Self::Raw | Self::RawWithDates { .. } | Self::Keyword { ignore_above: None } => true,
            Self::Formatted(inner, _) => inner.accepts_all(value_type),
            Self::Adjusted(inner, options) => {
                inner.accepts_all(value_type)
                    && (value_type != ValueType::String && !options.has_text_scalars
                        || options.ignore_above.is_none())
            }
            Self::Strings => value_type == ValueType::String,
            _ => value_type != ValueType::String && self.preserves_order() && self.accepts_some(value_type),
        }
    }

    /// Whether [`Self::convert_number`] is monotonic and total on the types that it accepts.
    pub fn preserves_order(&self) -> bool {
        if let Self::Adjusted(inner, options) = self {
            return inner.preserves_order()
                && !options.has_text_scalars
                && options.integer_type.or(options.float_type).is_none();
        }
        !matches!(
            self,
            Self::Keyword { .. }
                | Self::ScalarText
                | Self::Weight
                | Self::Finite(_)
                | Self::Unconverted(_)
                | Self::Formatted(..)
                | Self::Transformed(..)
                | Self::Date { format: Some(_), .. }
        )
    }

    /// Whether [`Self::narrow_floats`] converts values of `value_type`.
    pub fn accepts_floats(&self, value_type: ValueType) -> bool {
        matches!(
            self,
            Self::Metric | Self::Long | Self::Double | Self::Float | Self::Rounded(_) | Self::Boolean
        ) && self.accepts_all(value_type)
    }

    /// As [`Self::convert_number`] and [`Value::to_f64`], for many stored values that were read as floats.
    pub fn narrow_floats(&self, value_type: ValueType, values: &mut [f64]) {
        match (self, value_type) {
            (Self::Float, _) => round_all_to_f32(values),
            (Self::Rounded(field_type), _) => {
                values.iter_mut().for_each(|value| *value = field_type.round_float(*value))
            }
            (Self::Long, ValueType::Float) => values.iter_mut().for_each(|value| *value = value.trunc()),
            _ => {}
        }
    }

    /// The same conversion, with dates in nanoseconds or truncated to milliseconds.
    pub fn with_precision(&self, keeps_nanoseconds: bool) -> Self {
        if let Self::Adjusted(inner, options) = self {
            return Self::Adjusted(Box::new(inner.with_precision(keeps_nanoseconds)), *options);
        }
        let mut conversion = self.clone();
        if let Self::RawWithDates { has_nanoseconds }
        | Self::Timestamp { has_nanoseconds }
        | Self::Date { has_nanoseconds, .. } = &mut conversion
        {
            *has_nanoseconds = keeps_nanoseconds;
        }
        conversion
    }

    /// If numbers are read as their source text, the conversion of that text.
    pub fn get_number_text_conversion(&self) -> Option<Self> {
        match *self {
            Self::Keyword { ignore_above }
            | Self::Adjusted(_, ValueOptions { has_text_scalars: true, ignore_above, .. }) => {
                Some(Self::Keyword { ignore_above })
            }
            Self::Formatted(ref inner, _) => inner.get_number_text_conversion(),
            Self::ScalarText => Some(Self::Strings),
            _ => None,
        }
    }

    pub fn is_date(&self) -> bool {
        matches!(self, Self::IsoDates | Self::Timestamp { .. } | Self::Date { .. })
    }

    /// Whether a stored value of `value_type` can become a boolean.
    pub fn may_yield_booleans(&self, value_type: ValueType) -> bool {
        match self {
            Self::Adjusted(inner, _) | Self::Formatted(inner, _) => inner.may_yield_booleans(value_type),
            Self::Boolean => true,
            Self::Mixed(_) if value_type == ValueType::String => true,
            _ => value_type == ValueType::Boolean,
        }
    }

    /// Returns `Missing` if `number` does not fit.
    #[inline]
    pub fn convert_number(&self, number: Number) -> Value {
        match (self, number) {
            (Self::Raw | Self::RawWithDates { .. } | Self::Scalars | Self::Metric, _)
            | (Self::Boolean, Number::Boolean(_)) => convert_raw_number(number),
            (Self::Timestamp { has_nanoseconds }, Number::Integer(timestamp)) => {
                Value::from_timestamp(timestamp, *has_nanoseconds)
            }
            (Self::Keyword { .. } | Self::Date { format: Some(_), .. }, _) => {
                let mut value = Value::Missing;
                self.convert_string(&format_number(number), &mut value);
                value
            }
            (Self::ScalarText, _) => Value::String(format_number(number)),
            (Self::Adjusted(inner, options), _) => inner.convert_rounded_number(number, options),
            (Self::Formatted(inner, _), _) => inner.convert_rounded_number(number, &ValueOptions::default()),
            (Self::Mixed(_), _) => convert_raw_number(number),
            (Self::Transformed(inner, transform), _) => inner.convert_transformed_number(number, transform),
            (Self::Unconverted(inner), _) => inner.read_unconverted_number(number),
            (_, Number::Boolean(_)) => Value::Missing,
            _ => self.narrow_number(convert_raw_number(number)),
        }
    }

    /// Not inlined, so that the recursion does not prevent the inlining of [`Self::convert_number`].
    #[inline(never)]
    fn convert_rounded_number(&self, number: Number, options: &ValueOptions) -> Value {
        if options.has_text_scalars {
            return Self::Keyword { ignore_above: options.ignore_above }.convert_number(number);
        }
        round_number(self.convert_number(number), options, false)
    }

    #[inline(never)]
    fn convert_transformed_number(&self, number: Number, transform: &ValueTransform) -> Value {
        transform.transform_value(&self.convert_number(number))
    }

    /// `number`, if it does not fit this conversion.
    #[inline(never)]
    fn read_unconverted_number(&self, number: Number) -> Value {
        if self.convert_number(number).is_missing() { convert_raw_number(number) } else { Value::Missing }
    }

    fn narrow_number(&self, number: Value) -> Value {
        let float = number.to_f64().unwrap_or(0.0);
        match (self, &number) {
            (Self::Long, Value::Float(float)) => Value::from_float(float.trunc()),
            (Self::Long | Self::Numbers | Self::PlainNumbers | Self::Metric, _) => number,
            (Self::Weight, Value::Integer(1..=0x7fff_ffff)) => number,
            (Self::Double, _) => Value::Float(float),
            (Self::Finite(inner), _) if (float as f32).is_finite() => inner.narrow_number(number),
            (Self::Rounded(field_type), _) => Value::Float(field_type.round_float(float)),
            (Self::Float, _) => Value::Float(round_to_f32(float)),
            (Self::Date { has_nanoseconds, .. }, _) => {
                let fraction = (float.fract() * NANOSECONDS_PER_MILLISECOND as f64) as i64;
                let nanoseconds = i128::from(float as i64) * i128::from(NANOSECONDS_PER_MILLISECOND);
                match convert_from_nanoseconds(nanoseconds + i128::from(fraction)) {
                    // An integer compares with dates as milliseconds.
                    Timestamp::MIN | Timestamp::MAX if !has_nanoseconds => Self::Long.narrow_number(number),
                    timestamp => Value::from_timestamp(timestamp, *has_nanoseconds),
                }
            }
            _ => Value::Missing,
        }
    }

    /// True only if [`Self::convert_string`] returns `text` unchanged.
    #[inline]
    pub fn keeps_string(&self, text: &[u8]) -> bool {
        match self {
            Self::Keyword { ignore_above } => ignore_above.is_none_or(|limit| text.len() <= limit as usize),
            Self::RawWithDates { .. } => !starts_like_date(text),
            _ => self.keeps_strings_up_to(text.len()),
        }
    }

    /// Whether [`Self::keeps_string`] holds for every text of at most `max_length` bytes.
    pub fn keeps_strings_up_to(&self, max_length: usize) -> bool {
        let admits_length =
            |ignore_above: Option<_>| ignore_above.is_none_or(|limit| max_length <= limit as usize);
        match self {
            Self::Raw | Self::Strings => true,
            Self::Keyword { ignore_above } => admits_length(*ignore_above),
            Self::Adjusted(inner, options) => {
                inner.keeps_strings_up_to(max_length) && admits_length(options.ignore_above)
            }
            _ => false,
        }
    }

    /// Sets `output` to `Missing` if `text` does not fit.
    pub fn convert_string(&self, text: &str, output: &mut Value) {
        let parse_date =
            |has_nanoseconds| Some(Value::from_timestamp(parse_iso_date(text)?, has_nanoseconds));
        let parse_number = |text| Some(self.narrow_number(Value::parse_number(text)?));
        let value = match self {
            Self::Keyword { ignore_above: Some(limit) }
                if text.encode_utf16().nth(*limit as usize).is_some() =>
            {
                None
            }
            Self::NonDateStrings if parse_iso_date(text).is_some() => None,
            Self::DatePrefixedStrings { .. }
                if !starts_like_date(text.as_bytes()) || parse_iso_date(text).is_some() =>
            {
                None
            }
            &Self::DatePrefixedStrings { ignore_above } => {
                return Self::Keyword { ignore_above }.convert_string(text, output);
            }
            Self::NonScalarStrings if Value::parse_scalar(text).is_some() => None,
            Self::Transformed(inner, transform) => {
                inner.convert_string(text, output);
                Some(transform.transform_value(output))
            }
            Self::Unconverted(inner) => {
                inner.convert_string(text, output);
                (output.is_missing() && !text.is_empty()).then(|| Value::String(text.to_owned()))
            }
            Self::Raw
            | Self::Strings
            | Self::NonDateStrings
            | Self::NonScalarStrings
            | Self::Keyword { .. } => {
                return output.assign_string(text);
            }
            Self::RawWithDates { has_nanoseconds } => match parse_date(*has_nanoseconds) {
                None => return output.assign_string(text),
                date => date,
            },
            Self::Mixed(inner) => match Value::parse_scalar(text) {
                // As a string, a placeholder would precede every number in a descending sort.
                None if text.is_empty() || **inner != Self::Raw && is_placeholder(text) => None,
                None => return inner.convert_string(text, output),
                scalar => scalar,
            },
            Self::Formatted(inner, format) => match parse_template_date(format, text) {
                Some(time) => {
                    Some(Value::from_timestamp(time, inner.has_nanoseconds() || **inner == Self::IsoDates))
                }
                None => return inner.convert_string(text, output),
            },
            Self::Adjusted(inner, options) => {
                inner.convert_string(text, output);
                let is_string = match parse_iso_date(text) {
                    Some(_) => options.has_text_dates,
                    None => matches!(output, Value::String(_)),
                };
                if is_string {
                    return Self::Keyword { ignore_above: options.ignore_above }.convert_string(text, output);
                }
                Some(round_number(std::mem::replace(output, Value::Missing), options, false))
            }
            Self::Scalars | Self::PlainNumbers | Self::ScalarText | Self::Timestamp { .. } => None,
            Self::Numbers | Self::Weight => parse_number(text),
            Self::Long | Self::Double | Self::Float | Self::Rounded(_) | Self::Finite(_) => {
                parse_number(text.trim_ascii())
            }
            Self::Metric => parse_date(false).or_else(|| Value::parse_scalar(text)),
            Self::IsoDates => parse_date(true),
            // `yyyy` and `yyyy-mm` are too short to be detected as dates, but are dates in a date field.
            Self::Date { format: None, has_nanoseconds }
                if matches!(
                    text.as_bytes(),
                    [b'0'..=b'9', b'0'..=b'9', b'0'..=b'9', b'0'..=b'9'] | [_, _, _, b'0'..=b'9', b'-', _, _]
                ) =>
            {
                parse_timestamp(text).map(|timestamp| Value::from_timestamp(timestamp, *has_nanoseconds))
            }
            Self::Date { format: None, has_nanoseconds } => parse_iso_date(text)
                .map(|timestamp| Value::from_timestamp(timestamp, *has_nanoseconds))
                .or_else(|| parse_number(text)),
            Self::Date { format: Some(format), has_nanoseconds } => format
                .parse_date(text, &TimeZone::UTC, false)
                .map(|timestamp| Value::from_timestamp(timestamp, *has_nanoseconds)),
            Self::Ip => Value::parse_ip_address(text),
            Self::Boolean => (if text.is_empty() { "false" } else { text }).parse().ok().map(Value::Boolean),
        };
        *output = value.unwrap_or(Value::Missing);
    }

    /// Reads a literal in which the user repeats or replaces a value of the field: `missing`, `search_after`,
    /// `after` or `include`. A number for a date with nanoseconds is in nanoseconds, as results show it.
    pub fn convert_literal(&self, literal: &Literal) -> Result<Value> {
        let text = literal.text.as_str();
        let mut value = Value::Missing;
        match self {
            Self::Timestamp { has_nanoseconds: false } if let Some(range) = literal.read_scaled_epoch() => {
                value = Value::from_timestamp(range.start, false)
            }
            Self::RawWithDates { has_nanoseconds }
                if let Some(timestamp) = literal.get_formatted_time().filter(|_| literal.is_string) =>
            {
                value = Value::from_timestamp(timestamp, *has_nanoseconds)
            }
            Self::Raw | Self::RawWithDates { .. } if !literal.is_string => {
                value = match (self, text.parse(), text.parse()) {
                    (_, Ok(boolean), _) => Value::Boolean(boolean),
                    (Self::RawWithDates { has_nanoseconds: true }, _, Ok(nanoseconds)) => {
                        create_date_or_integer(nanoseconds, true)
                    }
                    _ => Value::parse_number(text).unwrap_or(value),
                }
            }
            Self::Timestamp { has_nanoseconds } | Self::Date { has_nanoseconds, .. } => {
                let timestamp = match (text.parse(), text.parse()) {
                    (Ok(nanoseconds), _) if *has_nanoseconds && literal.get_formatted_time().is_none() => {
                        convert_from_nanoseconds(nanoseconds)
                    }
                    // Sort values are epoch milliseconds whatever the field's format.
                    (_, Ok(milliseconds)) if !literal.is_string && literal.default_format_zone.is_some() => {
                        convert_from_milliseconds(milliseconds)
                    }
                    _ => self.read_time_range(literal)?.start,
                };
                value = Value::from_timestamp(timestamp, *has_nanoseconds);
            }
            Self::Mixed(inner) => match Value::parse_scalar(text) {
                Some(scalar)
                    if literal.is_string
                        && (**inner == Self::Raw || literal.get_formatted_time().is_none()) =>
                {
                    value = scalar
                }
                _ => return inner.convert_literal(literal),
            },
            Self::Adjusted(_, options) if options.has_text_dates && parse_iso_date(text).is_some() => {
                value.assign_string(text)
            }
            Self::Adjusted(inner, options) => {
                value = round_number(inner.convert_literal(literal)?, options, true)
            }
            Self::Keyword { .. } => value.assign_string(text),
            Self::Scalars => value = text.parse().map_or(value, Value::Boolean),
            Self::Rounded(FieldType::HalfFloat) => Self::Float.convert_string(text, &mut value),
            Self::Rounded(_) => Self::Double.convert_string(text, &mut value),
            Self::Long => Self::Numbers.convert_string(text, &mut value),
            Self::Boolean if text == "0" || text == "1" => value = Value::Boolean(text == "1"),
            _ => self.convert_string(text, &mut value),
        }
        if value.is_missing() { Err(self.create_literal_error(literal)) } else { Ok(value) }
    }

    /// The instants that `literal` stands for. Except in a `date_nanos` field, those are whole milliseconds.
    pub fn read_time_range(&self, literal: &Literal) -> Result<TimeRange> {
        let range = self.parse_time_range(literal)?;
        Ok(match self {
            Self::Timestamp { has_nanoseconds: true } | Self::Date { has_nanoseconds: true, .. } => range,
            _ => {
                TimeRange { start: find_millisecond_start(range.start), end: find_millisecond_end(range.end) }
            }
        })
    }

    /// Reads `literal` as a date, in the field's declared format if that applies.
    fn parse_time_range(&self, literal: &Literal) -> Result<TimeRange> {
        if let (Self::Date { format: Some(format), .. }, Some(zone)) = (self, &literal.default_format_zone) {
            let zone = zone.load_zone()?;
            let bounds =
                [false, true].map(|round_up| format.evaluate_date_math(&literal.text, 0, &zone, round_up));
            if let [Ok(start), Ok(end)] = bounds {
                return Ok(TimeRange { start, end });
            }
            // Under `yyyyMMdd`, 20190231 is an invalid day, and not epoch milliseconds.
            if literal.text.bytes().all(|byte| byte.is_ascii_digit())
                && format.parse_date(&replace_digits(&literal.text), &zone, false).is_some()
            {
                return Err(self.create_literal_error(literal));
            }
        }
        literal.time_range.ok_or_else(|| self.create_literal_error(literal))
    }

    pub fn create_literal_error(&self, literal: &Literal) -> dunlin_core::Error {
        let expected = match self {
            _ if self.is_date() => "a date in the expected format",
            Self::Ip => "an IP address",
            Self::Boolean => "[true] or [false]",
            _ => "a number",
        };
        format_error!(InvalidArgument, "failed to parse [{}]: it is not {expected}", literal.text)
    }
}
