//! Evaluates a condition. As in Painless, a null receiver or an operand of the wrong type is an error.

use std::borrow::Cow;
use std::cmp::Ordering;

use bumpalo::Bump;
use dunlin_core::{Result, format_error};
use dunlin_pattern::{Captures, WorkBudget};

use super::{Comparison, Expression, Method, TypeName};
use crate::document::Document;
use crate::value::{Value, store_text, trim_text};

const STEPS_PER_EXPRESSION: usize = 8;

struct Evaluator<'a, 'b> {
    roots: &'b [Value<'a>; 3],
    arena: &'a Bump,
    budget: &'b mut WorkBudget,
    captures: &'b mut Captures,
    assumed_keys: &'b [&'a str],
    has_read_missing_field: bool,
}

pub(super) fn evaluate_condition<'a>(
    expression: &'a Expression,
    document: &mut Document<'a>,
) -> Result<bool> {
    let Document { roots, arena, budget, captures, is_partial, is_condition_assumed, assumed_keys, .. } =
        document;
    let mut evaluator =
        Evaluator { roots, arena, budget, captures, assumed_keys, has_read_missing_field: false };
    match evaluator.evaluate_boolean(expression) {
        Err(error) if error.kind != dunlin_core::ErrorKind::InvalidArgument => Err(error),
        // The stored document may have the field, so a redaction must not be skipped.
        _ if *is_partial && evaluator.has_read_missing_field => {
            *is_condition_assumed = true;
            Ok(true)
        }
        result => result,
    }
}

fn compare_numbers(left: &str, right: &str) -> Option<Ordering> {
    match (left.parse::<i128>(), right.parse::<i128>()) {
        (Ok(left), Ok(right)) => Some(left.cmp(&right)),
        _ => left.parse::<f64>().ok()?.partial_cmp(&right.parse().ok()?),
    }
}

fn has_type(value: &Value, type_name: TypeName) -> bool {
    match (value, type_name) {
        (Value::String(_), TypeName::String)
        | (Value::Array(_), TypeName::List)
        | (Value::Object(_), TypeName::Map)
        | (Value::Boolean(_), TypeName::Boolean)
        | (Value::Number(_), TypeName::Number) => true,
        (Value::Number(text), TypeName::Integer) => text.parse::<i32>().is_ok(),
        (Value::Number(text), TypeName::Long) => text.parse::<i32>().is_err() && text.parse::<i64>().is_ok(),
        (Value::Number(text), TypeName::Double) => text.contains(['.', 'e', 'E']),
        _ => false,
    }
}

impl<'a, 'b> Evaluator<'a, 'b> {
    fn evaluate_boolean(&mut self, expression: &'a Expression) -> Result<bool> {
        match *self.evaluate_expression(expression)? {
            Value::Boolean(value) => Ok(value),
            _ => Err(format_error!(InvalidArgument, "a value is not a boolean")),
        }
    }

    /// Stops at the first of `operands` that is `expected`.
    fn has_operand(&mut self, operands: &'a [Expression], expected: bool) -> Result<bool> {
        let mut results = operands.iter().map(|operand| self.evaluate_boolean(operand));
        results.find(|result| *result != Ok(!expected)).transpose().map(|found| found.is_some())
    }

    /// Also charges for a pass over the value.
    fn evaluate_operand(&mut self, expression: &'a Expression) -> Result<Cow<'b, Value<'a>>> {
        let value = self.evaluate_expression(expression)?;
        self.budget.charge_steps(value.measure_size().0).map(|()| value)
    }

    /// The stored document may have more members in any object of a partial one.
    fn record_whole_read(&mut self, value: &Value) {
        self.has_read_missing_field |= matches!(value, Value::Object(_));
    }

    fn evaluate_expression(&mut self, expression: &'a Expression) -> Result<Cow<'b, Value<'a>>> {
        self.budget.charge_steps(STEPS_PER_EXPRESSION)?;
        Ok(Cow::Owned(match expression {
            Expression::Null => Value::Null,
            Expression::Boolean(value) => Value::Boolean(*value),
            Expression::Number(text) => Value::Number(text),
            Expression::String(text) => Value::String(text),
            Expression::List(elements) => Value::Array(
                elements
                    .iter()
                    .map(|element| self.evaluate_operand(element).map(Cow::into_owned))
                    .collect::<Result<_>>()?,
            ),
            Expression::Context(root) => return Ok(Cow::Borrowed(&self.roots[*root as usize])),
            Expression::Not(operand) => Value::Boolean(!self.evaluate_boolean(operand)?),
            Expression::All(operands) => Value::Boolean(!self.has_operand(operands, false)?),
            Expression::Any(operands) => Value::Boolean(self.has_operand(operands, true)?),
            Expression::Fallback(operands) => {
                let value = self.evaluate_expression(&operands[0])?;
                return if *value == Value::Null {
                    self.evaluate_expression(&operands[1])
                } else {
                    Ok(value)
                };
            }
            Expression::Conditional(operands) => {
                let is_true = self.evaluate_boolean(&operands[0])?;
                return self.evaluate_expression(&operands[if is_true { 1 } else { 2 }]);
            }
            Expression::Comparison(comparison, operands) => {
                let (left, right) =
                    (self.evaluate_expression(&operands[0])?, self.evaluate_operand(&operands[1])?);
                if matches!(*left, Value::Object(_)) {
                    self.record_whole_read(&right);
                }
                let ordering = match (&*left, &*right) {
                    (Value::Number(left), Value::Number(right)) => compare_numbers(left, right),
                    _ => None,
                };
                Value::Boolean(match (comparison, ordering) {
                    (Comparison::Equal, _) => ordering.map_or_else(|| left == right, Ordering::is_eq),
                    (Comparison::NotEqual, _) => ordering.map_or_else(|| left != right, Ordering::is_ne),
                    (_, None) => {
                        return Err(format_error!(InvalidArgument, "a compared value is not a number"));
                    }
                    (Comparison::Less, Some(ordering)) => ordering.is_lt(),
                    (Comparison::LessOrEqual, Some(ordering)) => ordering.is_le(),
                    (Comparison::Greater, Some(ordering)) => ordering.is_gt(),
                    (Comparison::GreaterOrEqual, Some(ordering)) => ordering.is_ge(),
                })
            }
            Expression::InstanceOf(operand, type_name) => {
                Value::Boolean(has_type(&*self.evaluate_expression(operand)?, *type_name))
            }
            Expression::Match(operand, pattern) => match *self.evaluate_expression(operand)? {
                Value::String(text) => {
                    Value::Boolean(pattern.find_match(text, 0, self.captures, self.budget)?.is_some())
                }
                _ => return Err(format_error!(InvalidArgument, "a matched value is not a string")),
            },
            Expression::Call { receiver, is_null_safe, method, argument } => {
                let receiver = self.evaluate_expression(receiver)?;
                if *receiver == Value::Null {
                    return if *is_null_safe {
                        Ok(receiver)
                    } else {
                        Err(format_error!(
                            InvalidArgument,
                            "a field is null or missing; use [?.] to allow that"
                        ))
                    };
                }
                let argument = argument
                    .as_ref()
                    .map(|argument| self.evaluate_operand(argument))
                    .transpose()?
                    .unwrap_or_default();
                match (method, receiver) {
                    (Method::Get, Cow::Borrowed(receiver)) => return self.find_child(receiver, &argument),
                    (Method::Get, receiver) => self.find_child(&receiver, &argument)?.into_owned(),
                    (_, receiver) => self.call_method(*method, &receiver, &argument)?,
                }
            }
        }))
    }

    fn find_member<'c>(
        &mut self,
        members: &'c [(&'a str, Value<'a>)],
        key: &Value,
    ) -> Result<Option<&'c Value<'a>>> {
        self.budget.charge_steps(members.len())?;
        let member = members.iter().find(|member| Value::String(member.0) == *key);
        self.has_read_missing_field |= member.is_none_or(|member| self.assumed_keys.contains(&member.0));
        Ok(member.map(|member| &member.1))
    }

    fn find_child<'c>(&mut self, parent: &'c Value<'a>, key: &Value) -> Result<Cow<'c, Value<'a>>> {
        let child = match (parent, key) {
            (_, Value::String("empty")) => {
                Some(Cow::Owned(self.call_method(Method::IsEmpty, parent, key)?))
            }
            (Value::Object(members), _) => {
                Some(self.find_member(members, key)?.map(Cow::Borrowed).unwrap_or_default())
            }
            (Value::Array(elements), Value::Number(index) | Value::String(index))
                if let Ok(index) = index.parse::<isize>() =>
            {
                let start = if index < 0 { elements.len() } else { 0 };
                start.checked_add_signed(index).and_then(|index| elements.get(index)).map(Cow::Borrowed)
            }
            (Value::Array(_), Value::String("length")) => {
                Some(Cow::Owned(self.call_method(Method::Size, parent, key)?))
            }
            _ => None,
        };
        child.ok_or_else(|| {
            format_error!(InvalidArgument, "a value is not an object, or an array lacks the element")
        })
    }

    fn call_method(&mut self, method: Method, receiver: &Value<'a>, argument: &Value) -> Result<Value<'a>> {
        if !matches!(method, Method::ContainsKey | Method::IsEmpty | Method::Size) {
            // The result may stay in the arena.
            self.budget.charge_steps(2 * receiver.measure_size().0)?;
        }
        if method != Method::ContainsKey {
            self.record_whole_read(receiver);
            self.record_whole_read(argument);
        }
        let arena = self.arena;
        let create_number = |number: Option<usize>| {
            Value::Number(number.map_or("-1", |number| store_text(arena, number.to_string())))
        };
        let count_units = |text: &str| text.encode_utf16().count();
        Ok(match (method, receiver, argument) {
            (Method::Contains, Value::String(text), Value::String(part)) => {
                Value::Boolean(text.contains(part))
            }
            (Method::Contains, Value::Array(elements), _) => {
                Value::Boolean(elements.iter().any(|element| element == argument))
            }
            (Method::ContainsKey, Value::Object(members), _) => {
                Value::Boolean(self.find_member(members, argument)?.is_some())
            }
            (Method::StartsWith, Value::String(text), Value::String(part)) => {
                Value::Boolean(text.starts_with(part))
            }
            (Method::EndsWith, Value::String(text), Value::String(part)) => {
                Value::Boolean(text.ends_with(part))
            }
            (Method::IndexOf, Value::String(text), Value::String(part)) => {
                create_number(text.split_once(part).map(|(before, _)| count_units(before)))
            }
            (Method::IndexOf, Value::Array(elements), _) => {
                create_number(elements.iter().position(|element| element == argument))
            }
            (Method::Equals, ..) => Value::Boolean(receiver == argument),
            (Method::EqualsIgnoreCase, Value::String(text), Value::String(other)) => {
                Value::Boolean(text.to_lowercase() == other.to_lowercase())
            }
            (Method::EqualsIgnoreCase, Value::String(_), Value::Null) => Value::Boolean(false),
            (Method::IsEmpty, Value::String(text), _) => Value::Boolean(text.is_empty()),
            (Method::IsEmpty, Value::Array(_) | Value::Object(_), _) => {
                Value::Boolean(receiver.count_children() == 0)
            }
            (Method::Size, Value::Array(_) | Value::Object(_), _) => {
                create_number(Some(receiver.count_children()))
            }
            (Method::Length, Value::String(text), _) => create_number(Some(count_units(text))),
            (Method::ToLowerCase, Value::String(text), _) => {
                Value::String(store_text(arena, text.to_lowercase()))
            }
            (Method::ToUpperCase, Value::String(text), _) => {
                Value::String(store_text(arena, text.to_uppercase()))
            }
            (Method::Trim, Value::String(text), _) => Value::String(trim_text(text)),
            (Method::ToString, ..) => Value::String(store_text(arena, receiver.to_string())),
            _ => {
                return Err(format_error!(
                    InvalidArgument,
                    "a value has the wrong type for the method [{method:?}]"
                ));
            }
        })
    }
}
