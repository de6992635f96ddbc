//! Binds operators and literals, and folds constants.

use dunlin_core::{Result, check_step};
use dunlin_query::BinaryOperator::{self, *};
use dunlin_query::Value;
use dunlin_query::table::*;

use super::Binder;
use crate::syntax::*;

pub(super) type TypedExpression = (Expression, DataType);

/// A constant if all `arguments` are.
pub(super) fn create_call(function: Function, arguments: Vec<Expression>) -> Result<Expression> {
    let is_constant = arguments.iter().all(|argument| matches!(argument, Expression::Constant(_)));
    let call = Expression::Call(function, arguments);
    if is_constant { evaluate_constant(&call).map(Expression::Constant) } else { Ok(call) }
}

fn get_literal_type(value: &Value) -> DataType {
    match value {
        Value::Boolean(_) => DataType::Boolean,
        Value::Integer(integer) if i32::try_from(*integer).is_ok() => DataType::Integer,
        Value::Integer(_) | Value::Unsigned(_) => DataType::Long,
        Value::Float(_) => DataType::Double,
        _ => DataType::Keyword,
    }
}

/// Widens a number or a date, and reads a constant string as a date, an address or a boolean.
pub(super) fn cast_implicitly(
    (expression, data_type): TypedExpression,
    target: DataType,
    position: Position,
) -> Result<Expression> {
    let create_error = || {
        position.create_error(format_args!(
            "expected a value of type [{}], found type [{}]",
            target.get_name(),
            data_type.get_name()
        ))
    };
    match (&expression, data_type.find_common_type(target)) {
        (_, Some(DataType::Double | DataType::DateNanos)) if data_type != target => {
            create_call(Function::Convert(target), vec![expression])
        }
        (_, Some(_)) => Ok(expression),
        (Expression::Constant(cell), None) if data_type.is_string() && !target.is_number() => {
            let convert = |value| {
                let text = format_value(value);
                convert_value(value, target)
                    .filter(|converted| {
                        target != DataType::Boolean || format_value(converted).eq_ignore_ascii_case(&text)
                    })
                    .ok_or_else(|| {
                        position.create_error(format_args!(
                            "cannot convert [{text}] to type [{}]",
                            target.get_name()
                        ))
                    })
            };
            cell.get_values().iter().map(convert).collect::<Result<_>>().map(Expression::Constant)
        }
        _ => Err(create_error()),
    }
}

/// The span that `term` spells, as in `1 hour`, `"1 hour"` or `-(1 day + 1 hour)`.
pub(super) fn find_time_span(term: &Term) -> Option<TimeSpan> {
    let add_multiple = |span: TimeSpan, factor: i64, other: TimeSpan| {
        Some(TimeSpan {
            months: span.months.checked_add(other.months.checked_mul(factor)?)?,
            milliseconds: span.milliseconds.checked_add(other.milliseconds.checked_mul(factor)?)?,
            is_week: false,
        })
    };
    match (&term.kind, &term.arguments[..]) {
        (TermKind::Span(span), _) => Some(*span),
        (TermKind::Literal(cell), _) => TimeSpan::parse_text(cell.get_string()?),
        (TermKind::Call(name), [span])
            if matches!(&*name.replace('_', ""), "TOTIMEDURATION" | "TODATEPERIOD") =>
        {
            find_time_span(span)
        }
        (TermKind::Binary(Add), [left, right]) => {
            add_multiple(find_time_span(left)?, 1, find_time_span(right)?)
        }
        (TermKind::Binary(Subtract), [left, right]) => {
            add_multiple(find_time_span(left)?, -1, find_time_span(right)?)
        }
        (TermKind::Binary(Multiply), [Term { kind: TermKind::Literal(factor), .. }, span]) => {
            add_multiple(TimeSpan::from_unit(0, "ms")?, factor.get_integer()?, find_time_span(span)?)
        }
        _ => None,
    }
}

impl Binder<'_> {
    pub(super) fn bind_condition(&mut self, term: &Term) -> Result<Expression> {
        Ok(self.bind_argument(term, DataType::Boolean)?.0)
    }

    pub(super) fn bind_constant(&mut self, term: &Term) -> Result<Cell> {
        match self.bind_term(term)?.0 {
            Expression::Constant(cell) => Ok(cell),
            _ => Err(term.position.create_error("this argument must be a constant")),
        }
    }

    pub(super) fn bind_constant_string(&mut self, term: &Term) -> Result<String> {
        self.bind_constant(term)?
            .get_string()
            .map(str::to_owned)
            .ok_or_else(|| term.position.create_error("this argument must be a string"))
    }

    /// Accepts any type of the family of `expected`, except a fraction for an integer.
    pub(super) fn bind_argument(&mut self, term: &Term, expected: DataType) -> Result<TypedExpression> {
        let bound = self.bind_term(term)?;
        match bound.1.find_common_type(expected) {
            Some(DataType::Double) if expected == DataType::Integer => {
                Err(term.position.create_error("expected an integer, found type [double]"))
            }
            Some(_) => Ok(bound),
            None => Ok((cast_implicitly(bound, expected, term.position)?, expected)),
        }
    }

    /// Converts `terms` to their common type. A comparison needs no widening.
    pub(super) fn bind_unified(
        &mut self,
        terms: &[&Term],
        widens_values: bool,
    ) -> Result<(Vec<Expression>, DataType)> {
        let bound = terms.iter().map(|term| self.bind_term(term)).collect::<Result<Vec<_>>>()?;
        let mut types = Vec::from_iter(bound.iter().map(|(expression, data_type)| {
            (matches!(expression, Expression::Constant(_)), data_type.is_string(), *data_type)
        }));
        types.sort_by_key(|&(is_constant, is_string, _)| (is_constant, is_string));
        let common_type = types
            .iter()
            .fold(DataType::Null, |common, entry| common.find_common_type(entry.2).unwrap_or(common));
        let cast_operand =
            |(operand, term): (TypedExpression, &&Term)| match operand.1.find_common_type(common_type) {
                Some(_) if !widens_values => Ok(operand.0),
                _ => cast_implicitly(operand, common_type, term.position),
            };
        Ok((bound.into_iter().zip(terms).map(cast_operand).collect::<Result<_>>()?, common_type))
    }

    pub(super) fn bind_term(&mut self, term: &Term) -> Result<TypedExpression> {
        check_step(64)?;
        if let Some(bound) = self.bind_grouped_term(term)? {
            return Ok(bound);
        }
        let (arguments, position) = (Vec::from_iter(&term.arguments), term.position);
        let condition = match &term.kind {
            TermKind::Literal(cell) => {
                let data_type = cell
                    .get_values()
                    .iter()
                    .map(get_literal_type)
                    .try_fold(DataType::Null, DataType::find_common_type);
                let data_type = data_type
                    .ok_or_else(|| position.create_error("the elements of a list must have one type"))?;
                return Ok((
                    Expression::Constant(
                        cell.get_values().iter().map(|value| data_type.coerce_value(value.clone())).collect(),
                    ),
                    data_type,
                ));
            }
            TermKind::Column(name) => {
                let column = self.resolve_column(name, position)?;
                if column.data_type == DataType::Mixed {
                    let types = self.describe_conflict(&column)?;
                    return Err(position.create_error(format_args!("column [{name}] has no single supported type ({types}); convert it, as in [{name}::keyword]")));
                }
                return Ok((Expression::Column(column.slot), column.data_type));
            }
            TermKind::Span(_) => {
                return Err(position.create_error(
                    "a time span can only be added to a date, subtracted from one, or round one",
                ));
            }
            TermKind::Star => return Err(position.create_error("[*] is valid only in COUNT(*)")),
            TermKind::Options(_) => {
                return Err(position.create_error("only full-text functions support named parameters"));
            }
            TermKind::Call(name) => return self.bind_function(name, &term.arguments, position),
            TermKind::Binary(operator @ (Add | Subtract | Multiply | Divide | Remainder)) => {
                return self.bind_arithmetic(*operator, arguments[0], arguments[1]);
            }
            TermKind::Binary(And | Or) if arguments.len() == 1 => self.bind_condition(arguments[0])?,
            TermKind::Binary(operator @ (And | Or)) => {
                let conditions =
                    arguments.iter().map(|term| self.bind_condition(term)).collect::<Result<_>>()?;
                create_call(if *operator == And { Function::And } else { Function::Or }, conditions)?
            }
            TermKind::Binary(operator) => {
                create_call(Function::Compare(*operator), self.bind_unified(&arguments, false)?.0)?
            }
            TermKind::Not => create_call(Function::Not, vec![self.bind_condition(arguments[0])?])?,
            TermKind::IsNull => create_call(Function::IsNull, vec![self.bind_term(arguments[0])?.0])?,
            TermKind::Matches(syntax, text) => {
                let function = Function::Matches(self.compile_pattern(syntax, text, position)?);
                create_call(function, vec![self.bind_argument(arguments[0], DataType::Keyword)?.0])?
            }
            TermKind::In => self.bind_membership(&arguments)?,
        };
        Ok((condition, DataType::Boolean))
    }

    fn bind_membership(&mut self, arguments: &[&Term]) -> Result<Expression> {
        let (mut candidates, mut values) = (self.bind_unified(arguments, false)?.0, Vec::new());
        let mut operand = candidates.remove(0);
        candidates.retain(|candidate| {
            let Expression::Constant(cell) = candidate else { return true };
            // A parameter may be a list.
            values.extend_from_slice(cell.get_values());
            cell.get_values().is_empty()
        });
        values.sort_unstable();
        values.dedup();
        if candidates.is_empty() {
            return create_call(Function::In(values), vec![operand]);
        }
        // Each comparison gets a copy of the operand, which therefore must be a column.
        if self.stats.is_none() {
            operand = Expression::Column(self.store_expression(operand)?);
        } else if !matches!(operand, Expression::Column(_)) {
            return Err(arguments[0]
                .position
                .create_error("in STATS, IN after an expression takes only constants"));
        }
        let compare_candidate =
            |candidate| Expression::Call(Function::Compare(Equal), vec![operand.clone(), candidate]);
        let mut tests = Vec::from_iter(candidates.into_iter().map(compare_candidate));
        tests.push(Expression::Call(Function::In(values), vec![operand]));
        Ok(Expression::Call(Function::Or, tests))
    }

    fn bind_arithmetic(
        &mut self,
        operator: BinaryOperator,
        left: &Term,
        right: &Term,
    ) -> Result<TypedExpression> {
        let date_arithmetic = match operator {
            Add => find_time_span(right)
                .map(|span| (left, span, 1))
                .or_else(|| Some((right, find_time_span(left)?, 1))),
            Subtract => find_time_span(right).map(|span| (left, span, -1)),
            _ => None,
        };
        if let Some((date, span, sign)) = date_arithmetic {
            let (date, data_type) = self.bind_argument(date, DataType::Date)?;
            let function = Function::DateAdd {
                months: span.months.saturating_mul(sign),
                milliseconds: span.milliseconds.saturating_mul(sign),
            };
            return Ok((create_call(function, vec![date])?, data_type));
        }
        let (left, right) =
            (self.bind_argument(left, DataType::Double)?, self.bind_argument(right, DataType::Double)?);
        let data_type = left.1.find_common_type(right.1).unwrap_or(DataType::Double);
        Ok((create_call(Function::Arithmetic(operator, data_type), vec![left.0, right.0])?, data_type))
    }
}
