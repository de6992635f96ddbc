//! Arithmetic and mathematical functions. An overflow or a result that is not finite is `None`.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use super::cell::{create_float, create_integer};
use super::{Cell, DataType};
use crate::partial::PartialStats;
use crate::{BinaryOperator, Value};

/// From this magnitude on, a double does not hold every integer.
pub const MAX_EXACT_INTEGER: f64 = (1_u64 << 53) as f64;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum MathFunction {
    Absolute,
    Ceiling,
    Exponential,
    Floor,
    /// The natural one, or with two arguments that of the second to the base of the first.
    Logarithm,
    Logarithm10,
    Power,
    /// To the number of decimal digits in the optional second argument. A tie is rounded away from zero.
    Round,
    SquareRoot,
}

fn get_wide_integer(value: &Value) -> Option<i128> {
    match *value {
        Value::Integer(integer) => Some(integer.into()),
        Value::Unsigned(integer) => Some(integer.into()),
        _ => None,
    }
}

#[inline]
pub(super) fn exceeds_exact_integers(value: &Value) -> bool {
    !value.is_date() && value.to_f64().is_some_and(|float| float.abs() >= MAX_EXACT_INTEGER)
}

/// Two integers compare exactly. An integer beside a double is rounded, as a declared `double` field has rounded its values.
#[inline]
pub(super) fn compare_operands(left: &Value, right: &Value) -> Ordering {
    match (left, right) {
        (Value::Float(_), Value::Integer(_) | Value::Unsigned(_))
        | (Value::Integer(_) | Value::Unsigned(_), Value::Float(_)) => {
            left.to_f64().partial_cmp(&right.to_f64()).unwrap_or(Ordering::Equal)
        }
        _ => left.cmp(right),
    }
}

/// Whether one of the ascending `candidates` equals `value` by [`compare_operands`].
#[inline]
pub(super) fn contains_operand(candidates: &[Value], value: &Value) -> bool {
    if !exceeds_exact_integers(value) {
        return candidates.binary_search(value).is_ok();
    }
    let start = candidates.partition_point(|candidate| candidate.to_f64() < value.to_f64());
    let mut nearest = candidates[start..].iter().take_while(|candidate| candidate.to_f64() == value.to_f64());
    nearest.any(|candidate| compare_operands(candidate, value).is_eq())
}

/// As [`create_integer`], but the result of an operand of 2^63 or more may be as large.
fn create_result(integer: i128, data_type: DataType, has_unsigned: bool) -> Option<Value> {
    create_integer(integer, data_type)
        .or(u64::try_from(integer).ok().filter(|_| has_unsigned).map(Value::Unsigned))
}

/// A column of integers may hold a double: see [`DataType::coerce_value`].
pub(super) fn compute_arithmetic(
    operator: BinaryOperator,
    data_type: DataType,
    left: &Value,
    right: &Value,
) -> Option<Value> {
    if data_type == DataType::Double || matches!(left, Value::Float(_)) || matches!(right, Value::Float(_)) {
        let (left, right) = (left.to_f64()?, right.to_f64()?);
        return create_float(match operator {
            BinaryOperator::Add => left + right,
            BinaryOperator::Subtract => left - right,
            BinaryOperator::Multiply => left * right,
            BinaryOperator::Divide => left / right,
            _ => left % right,
        });
    }
    let has_unsigned = matches!(left, Value::Unsigned(_)) || matches!(right, Value::Unsigned(_));
    let (left, right) = (get_wide_integer(left)?, get_wide_integer(right)?);
    let result = match operator {
        BinaryOperator::Add => left.checked_add(right),
        BinaryOperator::Subtract => left.checked_sub(right),
        BinaryOperator::Multiply => left.checked_mul(right),
        BinaryOperator::Divide => left.checked_div(right),
        _ => left.checked_rem(right),
    };
    create_result(result?, data_type, has_unsigned)
}

/// The sum of integers, which is exact unless one of them is a double.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(super) struct IntegerSum {
    integers: Option<i128>,
    floats: Option<f64>,
    has_unsigned: bool,
}

impl IntegerSum {
    #[inline]
    pub fn add_value(&mut self, value: &Value) {
        self.has_unsigned |= matches!(value, Value::Unsigned(_));
        match get_wide_integer(value) {
            Some(integer) => *self.integers.get_or_insert(0) += integer,
            None => *self.floats.get_or_insert(0.0) += value.to_f64().unwrap_or_default(),
        }
    }

    pub fn merge_sum(&mut self, other: &Self) {
        self.integers = self.integers.into_iter().chain(other.integers).reduce(i128::saturating_add);
        self.floats = self.floats.into_iter().chain(other.floats).reduce(|left, right| left + right);
        self.has_unsigned |= other.has_unsigned;
    }

    /// `None` without values, or if the sum overflows `data_type`.
    pub fn compute_value(&self, data_type: DataType) -> Option<Value> {
        match self.floats {
            Some(floats) => {
                let sum = floats + self.integers.unwrap_or_default() as f64;
                (sum.abs() < i64::MAX as f64).then_some(Value::Float(sum))
            }
            None => create_result(self.integers?, data_type, self.has_unsigned),
        }
    }
}

pub(super) fn sum_values(values: &[Value], data_type: DataType) -> Option<Value> {
    if data_type == DataType::Double {
        let mut statistics = PartialStats::default();
        statistics.add_values(&Vec::from_iter(values.iter().filter_map(Value::to_f64)), false);
        return create_float(statistics.finalize().sum).filter(|_| !values.is_empty());
    }
    let mut sum = IntegerSum::default();
    values.iter().for_each(|value| sum.add_value(value));
    sum.compute_value(data_type)
}

impl MathFunction {
    pub(super) fn compute_value(self, data_type: DataType, value: &Value, others: &[&Cell]) -> Option<Value> {
        let second = match others.first() {
            Some(cell) => Some(cell.get_single_value()?.to_f64()?),
            None => None,
        };
        let digit_count = second.unwrap_or(0.0).clamp(-308.0, 308.0) as i32;
        let keeps_integers = matches!(self, Self::Absolute | Self::Ceiling | Self::Floor | Self::Round);
        if keeps_integers && let Some(integer) = get_wide_integer(value) {
            let step = 10_i128.pow((-digit_count).clamp(0, 30) as u32);
            let sign = if self == Self::Absolute { 1 } else { integer.signum() };
            return create_result(
                sign * ((integer.abs() + step / 2) / step * step),
                data_type,
                matches!(value, Value::Unsigned(_)),
            );
        }
        let float = value.to_f64()?;
        create_float(match self {
            Self::Absolute => float.abs(),
            Self::Ceiling => float.ceil(),
            Self::Exponential => float.exp(),
            Self::Floor => float.floor(),
            Self::Logarithm if float <= 0.0 => return None,
            Self::Logarithm => second.map_or(float.ln(), |number| number.log10() / float.log10()),
            Self::Logarithm10 => float.log10(),
            Self::Power => float.powf(second?),
            Self::SquareRoot => float.sqrt(),
            Self::Round => match 10_f64.powi(digit_count.abs()) {
                scale if digit_count < 0 => (float / scale).round() * scale,
                scale if (float * scale).abs() < MAX_EXACT_INTEGER => (float * scale).round() / scale,
                _ => float,
            },
        })
    }
}
