//! Arithmetic and mathematical functions. An overflow or a result that is not finite is `None`.

use serde::{Deserialize, Serialize};

use super::cell::{create_float, create_integer};
use super::{Cell, DataType};
use crate::{BinaryOperator, Value};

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

pub(super) fn get_wide_integer(value: &Value) -> Option<i128> {
    match *value {
        Value::Integer(integer) => Some(integer.into()),
        Value::Unsigned(integer) => Some(integer.into()),
        _ => None,
    }
}

pub(super) fn compute_arithmetic(
    operator: BinaryOperator,
    data_type: DataType,
    left: &Value,
    right: &Value,
) -> Option<Value> {
    if data_type == DataType::Double {
        let (left, right) = (left.to_f64()?, right.to_f64()?);
        return create_float(match operator {
            BinaryOperator::Add => left + right,
            BinaryOperator::Subtract => left - right,
            BinaryOperator::Multiply => left * right,
            BinaryOperator::Divide => left / right,
            _ => left % right,
        });
    }
    let (left, right) = (get_wide_integer(left)?, get_wide_integer(right)?);
    let result = match operator {
        BinaryOperator::Add => left.checked_add(right),
        BinaryOperator::Subtract => left.checked_sub(right),
        BinaryOperator::Multiply => left.checked_mul(right),
        BinaryOperator::Divide => left.checked_div(right),
        _ => left.checked_rem(right),
    };
    create_integer(result?, data_type)
}

impl MathFunction {
    pub(super) fn compute_value(self, data_type: DataType, value: &Value, others: &[&Cell]) -> Option<Value> {
        let second = match others.first() {
            Some(cell) => Some(cell.get_single_value()?.to_f64()?),
            None => None,
        };
        let digit_count = second.unwrap_or(0.0).clamp(-308.0, 308.0) as i32;
        if data_type != DataType::Double {
            let integer = get_wide_integer(value)?;
            let step = 10_i128.pow((-digit_count).clamp(0, 30) as u32);
            let sign = if self == Self::Absolute { 1 } else { integer.signum() };
            return create_integer(sign * ((integer.abs() + step / 2) / step * step), data_type);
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
                scale if (float * scale).is_finite() => (float * scale).round() / scale,
                _ => float,
            },
        })
    }
}
