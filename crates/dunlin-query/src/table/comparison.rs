//! The computed filters that compare one field with constants, for which an index can select the candidate rows.

use std::ops::Bound;

use super::{ComputedFilter, Expression, Function, InputField, Pattern, Stage};
use crate::BinaryOperator::*;
use crate::Value;

/// What the only value of a row must be for the filter to keep it.
pub(crate) enum ValueTest<'a> {
    /// They are ascending.
    Among(&'a [Value]),
    /// Exactly one side is unbounded.
    Within(Bound<&'a Value>, Bound<&'a Value>),
    Matches(&'a Pattern),
    StartsWith(&'a str),
    /// Unlike the others, it also holds for a row with several values.
    Exists,
}

impl ComputedFilter {
    /// `None` for a negated equality or pattern, which no index answers faster than the column.
    pub(crate) fn find_value_test(&self) -> Option<(&InputField, ValueTest<'_>)> {
        use Expression::*;
        let ([field], [Stage::Filter(condition)]) = (&self.scan.fields[..], &self.scan.stages[..]) else {
            return None;
        };
        let (condition, expected) = match condition {
            Call(Function::Not, operands) => (operands.first()?, false),
            _ => (condition, true),
        };
        let Call(function, operands) = condition else { return None };
        let (constant, is_reversed) = match &operands[..] {
            [Column(_)] => (None, false),
            [Column(_), Constant(cell)] => (Some(cell), false),
            [Constant(cell), Column(_)] => (Some(cell), true),
            _ => return None,
        };
        let test = match function {
            Function::Compare(operator) => {
                let value = constant?.get_single_value()?;
                let mut outcomes = [
                    matches!(operator, Less | LessOrEqual | NotEqual),
                    matches!(operator, LessOrEqual | Equal | GreaterOrEqual),
                    matches!(operator, Greater | GreaterOrEqual | NotEqual),
                ]
                .map(|outcome| outcome == expected);
                if is_reversed {
                    outcomes.reverse();
                }
                let bound = if outcomes[1] { Bound::Included(value) } else { Bound::Excluded(value) };
                match outcomes {
                    [true, _, true] => return None,
                    [true, _, false] => ValueTest::Within(Bound::Unbounded, bound),
                    [false, _, true] => ValueTest::Within(bound, Bound::Unbounded),
                    [false, _, false] => ValueTest::Among(std::slice::from_ref(value)),
                }
            }
            Function::IsNull if !expected => ValueTest::Exists,
            _ if !expected || is_reversed => return None,
            Function::In(values) => ValueTest::Among(values),
            Function::Matches(pattern) => ValueTest::Matches(pattern),
            Function::StartsWith => ValueTest::StartsWith(constant?.get_string()?),
            _ => return None,
        };
        Some((field, test))
    }

    /// The name of the field, if the filter compares it with one bound.
    pub fn find_range_field(&self) -> Option<&str> {
        let (field, test) = self.find_value_test()?;
        matches!(test, ValueTest::Within(..)).then_some(&field.name)
    }
}
