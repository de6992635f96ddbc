//! Evaluates the scripts of `_search`. Unlike the expressions of [`crate::table`], they have no null: a gap is NaN, and
//! compares as in Java.

use crate::{BinaryOperator, Expression};

impl Expression {
    pub fn evaluate(&self, variables: &[f64]) -> f64 {
        let evaluate_operand = |operand: &Self| operand.evaluate(variables);
        match self {
            Self::Constant(value) => *value,
            Self::Variable(index) => variables.get(*index as usize).copied().unwrap_or(f64::NAN),
            Self::Conditional(operands) => {
                evaluate_operand(&operands[if evaluate_operand(&operands[0]) != 0.0 { 1 } else { 2 }])
            }
            Self::Binary(operator, left, right) => {
                let (left, right) = (evaluate_operand(left), evaluate_operand(right));
                match operator {
                    BinaryOperator::Add => left + right,
                    BinaryOperator::Subtract => left - right,
                    BinaryOperator::Multiply => left * right,
                    BinaryOperator::Divide => left / right,
                    BinaryOperator::Remainder => left % right,
                    BinaryOperator::Less => f64::from(left < right),
                    BinaryOperator::LessOrEqual => f64::from(left <= right),
                    BinaryOperator::Greater => f64::from(left > right),
                    BinaryOperator::GreaterOrEqual => f64::from(left >= right),
                    BinaryOperator::Equal => f64::from(left == right),
                    BinaryOperator::NotEqual => f64::from(left != right),
                    BinaryOperator::And => f64::from(left != 0.0 && right != 0.0),
                    BinaryOperator::Or => f64::from(left != 0.0 || right != 0.0),
                }
            }
        }
    }
}
