//! Combines the values of a multi-valued row to one sort value.
//!
//! Invariant: the result is a value that a cursor can hold, so that `search_after` finds the same row again.

use crate::conversion::{Conversion, round_to_f32};
use crate::cursor::{create_date_or_integer, get_displayed_integer};
use crate::{SortMode, Value};

/// From this magnitude on, a 64-bit float holds no fraction.
const MIN_WHOLE_FLOAT: i128 = 1 << 52;

/// Sums, averages and medians need numbers; with any other value the least one is used.
pub(crate) fn combine_values(
    mut sorted_values: Vec<Value>,
    mode: SortMode,
    conversion: &Conversion,
) -> Value {
    let count = sorted_values.len();
    let operands = match mode {
        _ if count == 0 => return Value::Missing,
        SortMode::Min => return sorted_values.swap_remove(0),
        SortMode::Max => return sorted_values.swap_remove(count - 1),
        SortMode::Median => &sorted_values[(count - 1) / 2..=count / 2],
        SortMode::Sum | SortMode::Avg => &sorted_values[..],
    };
    let divisor = if mode == SortMode::Sum { 1 } else { operands.len() as i128 };
    if let Some(sum) = operands.iter().map(get_displayed_integer).sum::<Option<i128>>() {
        let (quotient, remainder) = (sum.div_euclid(divisor), sum.rem_euclid(divisor));
        let rounded = quotient + i128::from(2 * remainder >= divisor);
        return if operands.iter().all(Value::is_date) {
            create_date_or_integer(rounded, conversion.has_nanoseconds())
        } else if remainder == 0 || quotient.abs() >= MIN_WHOLE_FLOAT {
            Value::from_integer(rounded)
        } else {
            Value::from_float(sum as f64 / divisor as f64)
        };
    }
    let read_float =
        |value| get_displayed_integer(value).map(|integer| integer as f64).or(Value::to_f64(value));
    let Some(sum) = operands.iter().map(read_float).sum::<Option<f64>>() else {
        return sorted_values.swap_remove(0);
    };
    let float = (sum / divisor as f64).clamp(f64::MIN, f64::MAX);
    match conversion {
        _ if conversion.has_32_bit_floats() => Value::Float(round_to_f32(float)),
        Conversion::Double | Conversion::Rounded(_) => Value::Float(float),
        _ => Value::from_float(float),
    }
}
