//! Parses expressions, by recursive descent.

use dunlin_core::{Error, Result, check_step};
use dunlin_query::BinaryOperator::{self, *};
use dunlin_query::Value;
use dunlin_query::table::{Cell, PatternSyntax};

use super::{Parameter, Parser};
use crate::syntax::*;

const MAX_DEPTH: usize = 50;
const COMPARISONS: [(&str, BinaryOperator); 6] = [
    ("==", Equal),
    ("!=", NotEqual),
    ("<=", LessOrEqual),
    (">=", GreaterOrEqual),
    ("<", Less),
    (">", Greater),
];
/// By ascending precedence.
const ARITHMETIC: [&[(&str, BinaryOperator)]; 2] =
    [&[("+", Add), ("-", Subtract)], &[("*", Multiply), ("/", Divide), ("%", Remainder)]];

fn create_depth_error(position: Position) -> Error {
    position.create_error(format_args!("the expression is nested more than {MAX_DEPTH} levels deep"))
}

fn create_term(kind: TermKind, arguments: Vec<Term>, position: Position) -> Result<Term> {
    check_step(64)?;
    let depth = 1 + arguments.iter().map(|argument| argument.depth).max().unwrap_or(0);
    if depth > MAX_DEPTH {
        Err(create_depth_error(position))
    } else {
        Ok(Term { kind, arguments, position, depth })
    }
}

fn create_literal(value: Value, position: Position) -> Result<Term> {
    create_term(TermKind::Literal(value.into()), Vec::new(), position)
}

impl Parser<'_> {
    fn parse_nested(&mut self, parse: fn(&mut Self) -> Result<Term>) -> Result<Term> {
        if self.depth == MAX_DEPTH {
            return Err(create_depth_error(self.position));
        }
        self.depth += 1;
        parse(self).inspect(|_| self.depth -= 1)
    }

    pub fn parse_term(&mut self) -> Result<Term> {
        self.parse_nested(|parser| {
            parser.parse_chain("OR", Or, |parser| parser.parse_chain("AND", And, Self::parse_predicate))
        })
    }

    fn parse_chain(
        &mut self,
        keyword: &str,
        operator: BinaryOperator,
        parse_operand: fn(&mut Self) -> Result<Term>,
    ) -> Result<Term> {
        let (position, mut operands) = (self.position, vec![parse_operand(self)?]);
        while self.accept_keyword(keyword) {
            operands.push(parse_operand(self)?);
        }
        if operands.len() == 1 {
            Ok(operands.remove(0))
        } else {
            create_term(TermKind::Binary(operator), operands, position)
        }
    }

    fn accept_operator(&mut self, operators: &[(&str, BinaryOperator)]) -> Option<TermKind> {
        operators
            .iter()
            .find(|(symbol, _)| self.accept_symbol(symbol))
            .map(|(_, operator)| TermKind::Binary(*operator))
    }

    /// Reads terms that are separated by commas, and the `closing` symbol.
    fn parse_arguments(&mut self, closing: &str) -> Result<Vec<Term>> {
        let mut arguments = vec![self.parse_term()?];
        while self.accept_symbol(",") {
            arguments.push(self.parse_term()?);
        }
        self.expect_symbol(closing).map(|()| arguments)
    }

    fn parse_predicate(&mut self) -> Result<Term> {
        let (position, start_length) = (self.position, self.rest.len());
        if self.accept_keyword("NOT") {
            return create_term(TermKind::Not, vec![self.parse_nested(Self::parse_predicate)?], position);
        }
        let old_substituted_bytes = self.substituted_bytes;
        let left = self.parse_arithmetic(0)?;
        let left_bytes = start_length - self.rest.len() + self.substituted_bytes - old_substituted_bytes;
        if let Some(kind) = self
            .accept_operator(&COMPARISONS)
            .or_else(|| self.accept_symbol(":").then(|| TermKind::Call("MATCH".into())))
        {
            return create_term(kind, vec![left, self.parse_arithmetic(0)?], position);
        }
        if self.rest.starts_with('=') {
            return Err(self.create_mismatch("[==] for a comparison"));
        }
        let (is_null_test, is_negated) = (self.accept_keyword("IS"), self.accept_keyword("NOT"));
        let syntaxes = [("LIKE", PatternSyntax::Wildcard), ("RLIKE", PatternSyntax::LuceneRegex)];
        let term = if is_null_test {
            self.expect_keyword("NULL")?;
            create_term(TermKind::IsNull, vec![left], position)?
        } else if self.accept_keyword("IN") {
            self.expect_symbol("(")?;
            create_term(
                TermKind::In,
                [left].into_iter().chain(self.parse_arguments(")")?).collect(),
                position,
            )?
        } else if let Some((_, syntax)) =
            syntaxes.into_iter().find(|(keyword, _)| self.accept_keyword(keyword))
        {
            let patterns = match self.accept_symbol("(") {
                true => self
                    .parse_list(Self::parse_string)
                    .and_then(|patterns| self.expect_symbol(")").map(|()| patterns))?,
                false => vec![self.parse_string()?],
            };
            self.substituted_bytes += left_bytes * (patterns.len() - 1);
            if self.substituted_bytes > super::MAX_QUERY_BYTES && patterns.len() > 1 {
                return Err(position.create_error(
                    "the operand is too long for this many patterns; assign it with EVAL first",
                ));
            }
            let create_test = |pattern| {
                create_term(TermKind::Matches(syntax.clone(), pattern), vec![left.clone()], position)
            };
            create_term(
                TermKind::Binary(Or),
                patterns.into_iter().map(create_test).collect::<Result<_>>()?,
                position,
            )?
        } else if is_negated {
            return Err(self.create_mismatch("[IN], [LIKE] or [RLIKE]"));
        } else {
            left
        };
        if is_negated { create_term(TermKind::Not, vec![term], position) } else { Ok(term) }
    }

    fn parse_arithmetic(&mut self, precedence: usize) -> Result<Term> {
        let Some(operators) = ARITHMETIC.get(precedence) else { return self.parse_unary() };
        let (position, mut term) = (self.position, self.parse_arithmetic(precedence + 1)?);
        while !self.rest.starts_with("/*")
            && let Some(kind) = self.accept_operator(operators)
        {
            term = create_term(kind, vec![term, self.parse_arithmetic(precedence + 1)?], position)?;
        }
        Ok(term)
    }

    fn is_at_number(&self) -> bool {
        matches!(
            self.rest.strip_prefix('-').unwrap_or(self.rest).as_bytes(),
            [b'0'..=b'9', ..] | [b'.', b'0'..=b'9', ..]
        )
    }

    fn parse_unary(&mut self) -> Result<Term> {
        let position = self.position;
        if !self.is_at_number() && self.accept_symbol("-") {
            let arguments =
                vec![create_literal(Value::Integer(-1), position)?, self.parse_nested(Self::parse_unary)?];
            return create_term(TermKind::Binary(Multiply), arguments, position);
        }
        self.accept_symbol("+");
        let mut term = self.parse_primary()?;
        while self.accept_symbol("::") {
            let function = format!("TO_{}", self.parse_name(false)?.text.to_ascii_uppercase());
            term = create_term(TermKind::Call(function), vec![term], position)?;
        }
        Ok(term)
    }

    fn parse_number(&mut self) -> Result<TermKind> {
        let (start, bytes) = (*self, self.rest.as_bytes());
        let is_number_byte = |&index: &usize| match bytes[index] {
            b'0'..=b'9' | b'.' | b'e' | b'E' => true,
            b'+' | b'-' => index == 0 || bytes[index - 1].eq_ignore_ascii_case(&b'e'),
            _ => false,
        };
        let text = self.take_token((0..bytes.len()).take_while(is_number_byte).count());
        let Ok(integer) = text.parse() else {
            if let Ok(integer) = text.parse() {
                return Ok(TermKind::Literal(Value::Unsigned(integer).into()));
            }
            let float = text.parse().ok().filter(|float: &f64| float.is_finite());
            return Ok(TermKind::Literal(
                Value::Float(float.ok_or_else(|| start.create_mismatch("a finite number"))?).into(),
            ));
        };
        let Some(span) = TimeSpan::from_unit(integer, self.peek_word()) else {
            return Ok(TermKind::Literal(Value::Integer(integer).into()));
        };
        self.take_token(self.peek_word().len());
        Ok(TermKind::Span(span))
    }

    fn parse_primary(&mut self) -> Result<Term> {
        let (start, position) = (*self, self.position);
        let constants =
            [("NULL", Value::Missing), ("TRUE", Value::Boolean(true)), ("FALSE", Value::Boolean(false))];
        let mut arguments = Vec::new();
        let kind = if self.accept_symbol("(") {
            return self.parse_term().and_then(|term| self.expect_symbol(")").map(|()| term));
        } else if self.accept_symbol("[") {
            let read_element = |term: Term| match term.kind {
                TermKind::Literal(Cell::Single(value)) => Ok(value),
                _ => Err(term.position.create_error("an element of a list must be a literal")),
            };
            TermKind::Literal(
                self.parse_arguments("]")?.into_iter().map(read_element).collect::<Result<_>>()?,
            )
        } else if self.accept_symbol("*") {
            TermKind::Star
        } else if self.rest.starts_with('{') {
            TermKind::Options(
                self.take_token(self.rest.find('}').map_or(self.rest.len(), |end| end + 1)).to_owned(),
            )
        } else if self.rest.starts_with(['"', '\'']) {
            TermKind::Literal(Value::String(self.parse_string()?).into())
        } else if self.is_at_number() {
            self.parse_number()?
        } else if let Some((_, value)) =
            constants.into_iter().find(|(keyword, _)| self.accept_keyword(keyword))
        {
            TermKind::Literal(value.into())
        } else if self.rest.starts_with('?')
            && let Parameter::Value(cell) = self.parse_parameter()?
        {
            TermKind::Literal(cell)
        } else {
            *self = start;
            let name = self.parse_name(false).map_err(|_| start.create_mismatch("an expression"))?.text;
            if !self.accept_symbol("(") {
                return create_term(TermKind::Column(name), arguments, position);
            }
            if !self.accept_symbol(")") {
                arguments = self.parse_arguments(")")?;
            }
            TermKind::Call(name.to_ascii_uppercase())
        };
        create_term(kind, arguments, position)
    }
}
