//! The scripts of aggregations: arithmetic on variables, and one call of `MovingFunctions`.
//!
//! Invariant: an expression has at most `MAX_OPERAND_COUNT` operands, which bounds the depth of its tree.

use dunlin_core::{Error, Result};
use dunlin_query::{BinaryOperator, Expression, MovingFunction};

use crate::json::Node;

const MAX_OPERAND_COUNT: usize = 64;

/// Each with its precedence. An operator precedes any other that it starts with.
const OPERATORS: [(&str, BinaryOperator, u8); 13] = [
    ("||", BinaryOperator::Or, 1),
    ("&&", BinaryOperator::And, 2),
    ("==", BinaryOperator::Equal, 3),
    ("!=", BinaryOperator::NotEqual, 3),
    ("<=", BinaryOperator::LessOrEqual, 4),
    (">=", BinaryOperator::GreaterOrEqual, 4),
    ("<", BinaryOperator::Less, 4),
    (">", BinaryOperator::Greater, 4),
    ("+", BinaryOperator::Add, 5),
    ("-", BinaryOperator::Subtract, 5),
    ("*", BinaryOperator::Multiply, 6),
    ("/", BinaryOperator::Divide, 6),
    ("%", BinaryOperator::Remainder, 6),
];

pub(super) struct Script<'a> {
    node: Node<'a>,
    /// The source that has not been parsed yet.
    rest: &'a str,
    constants: Vec<(&'a str, Node<'a>)>,
    operand_count: usize,
    /// False for the language `expression`, which has only doubles.
    has_integers: bool,
}

/// An expression, and whether Painless would type it as an integer.
type TypedExpression = (Expression, bool);

impl<'a> Script<'a> {
    pub fn read_from(script: Node<'a>) -> Result<Self> {
        let mut has_integers = true;
        let (node, constants) = if script.is_object() {
            script.read_object_with(|object| {
                object.refuse_enabled(&["id"])?;
                has_integers =
                    object.take_choice("lang", &[("painless", true), ("expression", false)])?.unwrap_or(true);
                let source = object.take_node("inline").map_or_else(|| object.require_node("source"), Ok)?;
                Ok((source, object.take_value("params", Node::read_members)?.unwrap_or_default()))
            })?
        } else {
            (script, Vec::new())
        };
        let source = node.read_text()?.trim().trim_end_matches(';');
        Ok(Self {
            node,
            rest: source.strip_prefix("return ").unwrap_or(source),
            constants,
            operand_count: 0,
            has_integers,
        })
    }

    pub fn parse_moving_function(self) -> Result<MovingFunction> {
        let call: String = self.rest.split_whitespace().collect();
        let parse_call = || {
            let (name, arguments) =
                call.strip_prefix("MovingFunctions.")?.strip_suffix(')')?.split_once("(values")?;
            Some(match (name, arguments) {
                ("min", "") => MovingFunction::Min,
                ("max", "") => MovingFunction::Max,
                ("sum", "") => MovingFunction::Sum,
                ("unweightedAvg", "") => MovingFunction::UnweightedAverage,
                ("linearWeightedAvg", "") => MovingFunction::LinearWeightedAverage,
                ("stdDev", ",MovingFunctions.unweightedAvg(values)") => MovingFunction::StandardDeviation,
                ("ewma", _) => {
                    MovingFunction::ExponentialAverage { alpha: arguments.strip_prefix(',')?.parse().ok()? }
                }
                ("holt", _) => {
                    let (alpha, beta) = arguments.strip_prefix(',')?.split_once(',')?;
                    MovingFunction::Holt { alpha: alpha.parse().ok()?, beta: beta.parse().ok()? }
                }
                _ => return None,
            })
        };
        parse_call().ok_or_else(|| {
            self.node.create_unsupported_error(
                "a [script] other than one call of MovingFunctions.min, max, sum, unweightedAvg, linearWeightedAvg, stdDev, ewma or holt",
            )
        })
    }

    /// `variables` are the names of `buckets_path`, or `_value`.
    pub fn parse_expression(mut self, variables: &[String]) -> Result<Expression> {
        let (expression, _) = self.read_conditional(variables)?;
        if self.rest.trim().is_empty() { Ok(expression) } else { Err(self.create_syntax_error()) }
    }

    fn create_syntax_error(&self) -> Error {
        self.node.create_unsupported_error(format_args!(
            "[{:.40}] in a [script], which may only have numbers, [_value] of a [field], variables of [buckets_path] or [params], and operators,",
            self.rest.trim()
        ))
    }

    fn take_symbol(&mut self, symbol: &str) -> bool {
        self.rest.trim_start().strip_prefix(symbol).inspect(|rest| self.rest = rest).is_some()
    }

    fn require_symbol(&mut self, symbol: &str) -> Result<()> {
        if self.take_symbol(symbol) { Ok(()) } else { Err(self.create_syntax_error()) }
    }

    fn read_conditional(&mut self, variables: &[String]) -> Result<TypedExpression> {
        let condition = self.read_binary(variables, 0)?;
        if !self.take_symbol("?") {
            return Ok(condition);
        }
        let if_true = self.read_conditional(variables)?;
        self.require_symbol(":")?;
        let if_false = self.read_conditional(variables)?;
        Ok((Expression::Conditional(Box::new([condition.0, if_true.0, if_false.0])), if_true.1 && if_false.1))
    }

    fn read_binary(&mut self, variables: &[String], outer_precedence: u8) -> Result<TypedExpression> {
        let mut left = self.read_operand(variables)?;
        while let Some(&(symbol, operator, precedence)) =
            OPERATORS.iter().find(|(symbol, ..)| self.rest.trim_start().starts_with(symbol))
            && precedence > outer_precedence
        {
            self.take_symbol(symbol);
            let right = self.read_binary(variables, precedence)?;
            let is_integer = left.1 && right.1;
            left = match (combine_operands(operator, left.0, right.0), is_integer) {
                (quotient, true) if operator == BinaryOperator::Divide => {
                    (self.truncate_quotient(quotient)?, true)
                }
                expression => expression,
            };
        }
        Ok(left)
    }

    /// Painless rounds the quotient of two integers toward zero. A variable is never an integer.
    fn truncate_quotient(&self, quotient: Expression) -> Result<Expression> {
        match quotient {
            Expression::Constant(value) if value.is_finite() => Ok(Expression::Constant(value.trunc())),
            Expression::Constant(_) => {
                Err(self.node.create_invalid_error("the [script] divides an integer by zero"))
            }
            _ => Err(self.node.create_unsupported_error(
                "the division of two integers that depend on a condition in a [script] (write 1.0 for 1)",
            )),
        }
    }

    fn read_operand(&mut self, variables: &[String]) -> Result<TypedExpression> {
        self.operand_count += 1;
        if self.operand_count > MAX_OPERAND_COUNT {
            return Err(self.node.create_unsupported_error(format_args!(
                "a [script] with more than {MAX_OPERAND_COUNT} operands"
            )));
        }
        if self.take_symbol("(") {
            let expression = self.read_conditional(variables)?;
            return self.require_symbol(")").map(|()| expression);
        }
        for (symbol, operator) in [("-", BinaryOperator::Subtract), ("!", BinaryOperator::Equal)] {
            if self.take_symbol(symbol) {
                let (operand, is_integer) = self.read_operand(variables)?;
                return Ok((combine_operands(operator, Expression::Constant(0.0), operand), is_integer));
            }
        }
        let text = self.rest.trim_start();
        let is_number = text.starts_with(|character: char| character.is_ascii_digit() || character == '.');
        let is_word_end = |&(offset, character): &(usize, char)| {
            let is_exponent_sign =
                is_number && "+-".contains(character) && text[..offset].ends_with(['e', 'E']);
            !character.is_alphanumeric() && !"._".contains(character) && !is_exponent_sign
        };
        let length = text.char_indices().find(is_word_end).map(|(offset, _)| offset);
        let (word, rest) = text.split_at(length.unwrap_or(text.len()));
        let name = word.strip_prefix("params.").unwrap_or(word);
        let operand = if let Some(index) = variables.iter().position(|variable| variable == name) {
            (Expression::Variable(index as u32), false)
        } else {
            let constant = self.constants.iter().find(|(constant, _)| *constant == name);
            let digits = constant.map_or(Ok(word), |(_, value)| value.read_text())?;
            let value = digits
                .trim_end_matches(['d', 'f', 'L', 'l'])
                .parse()
                .map_err(|_| self.create_syntax_error())?;
            (Expression::Constant(value), self.has_integers && !digits.contains(['.', 'e', 'E', 'd', 'f']))
        };
        self.rest = rest;
        Ok(operand)
    }
}

fn combine_operands(operator: BinaryOperator, left: Expression, right: Expression) -> Expression {
    let is_constant = matches!((&left, &right), (Expression::Constant(_), Expression::Constant(_)));
    let expression = Expression::Binary(operator, Box::new(left), Box::new(right));
    if is_constant { Expression::Constant(expression.evaluate(&[])) } else { expression }
}
