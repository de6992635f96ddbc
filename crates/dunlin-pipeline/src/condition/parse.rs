//! Parses a condition, and refuses all of Painless that `Expression` lacks.

use dunlin_core::{Error, Result, format_error};

use super::{Comparison, Expression, Method, TypeName};
use crate::path::Root;
use crate::processors::Compiler;

const MAX_DEPTH: usize = 64;
/// An operator precedes its prefixes.
const COMPARISONS: [(&str, Comparison); 6] = [
    ("==", Comparison::Equal),
    ("!=", Comparison::NotEqual),
    ("<=", Comparison::LessOrEqual),
    ("<", Comparison::Less),
    (">=", Comparison::GreaterOrEqual),
    (">", Comparison::Greater),
];

struct Parser<'a> {
    rest: &'a str,
    compiler: &'a mut Compiler,
}

pub(super) fn parse_condition(source: &str, compiler: &mut Compiler) -> Result<Expression> {
    let mut parser = Parser { rest: source, compiler };
    parser.take_token("return ");
    let expression = parser.parse_expression(0)?;
    parser.take_token(";");
    if parser.rest.trim().is_empty() { Ok(expression) } else { Err(parser.create_error()) }
}

impl<'a> Parser<'a> {
    fn create_error(&self) -> Error {
        format_error!(
            Unsupported,
            "the condition is invalid or not supported at [{:.40}]; it must be one expression that reads [ctx]",
            self.rest
        )
    }

    fn take_token(&mut self, token: &str) -> bool {
        self.rest = self.rest.trim_start();
        self.rest.strip_prefix(token).inspect(|rest| self.rest = rest).is_some()
    }

    fn require_token(&mut self, token: &str) -> Result<()> {
        if self.take_token(token) { Ok(()) } else { Err(self.create_error()) }
    }

    fn take_while(&mut self, is_included: impl Fn(char) -> bool) -> &'a str {
        let start = self.rest;
        self.rest = start.trim_start_matches(is_included);
        &start[..start.len() - self.rest.len()]
    }

    fn take_word(&mut self) -> &'a str {
        self.rest = self.rest.trim_start();
        self.take_while(|character| character.is_ascii_alphanumeric() || character == '_')
    }

    fn increment_depth(depth: usize) -> Result<usize> {
        match depth < MAX_DEPTH {
            true => Ok(depth + 1),
            false => Err(format_error!(LimitExceeded, "the condition is nested more than {MAX_DEPTH} deep")),
        }
    }

    fn parse_expression(&mut self, depth: usize) -> Result<Expression> {
        let depth = Self::increment_depth(depth)?;
        let first = self.parse_operands("||", Expression::Any, |parser| {
            parser.parse_operands("&&", Expression::All, |parser| parser.parse_comparison(depth))
        })?;
        if self.take_token("?:") {
            return Ok(Expression::Fallback(Box::new([first, self.parse_expression(depth)?])));
        }
        if !self.take_token("?") {
            return Ok(first);
        }
        let second = self.parse_expression(depth)?;
        self.require_token(":")?;
        Ok(Expression::Conditional(Box::new([first, second, self.parse_expression(depth)?])))
    }

    fn parse_operands(
        &mut self,
        operator: &str,
        combine: fn(Vec<Expression>) -> Expression,
        parse_operand: impl Fn(&mut Self) -> Result<Expression>,
    ) -> Result<Expression> {
        let mut operands = vec![parse_operand(self)?];
        while self.take_token(operator) {
            operands.push(parse_operand(self)?);
        }
        Ok(if operands.len() == 1 { operands.remove(0) } else { combine(operands) })
    }

    fn parse_comparison(&mut self, depth: usize) -> Result<Expression> {
        let left = self.parse_unary(depth)?;
        for (operator, prefix, suffix) in [("==~", r"\A", r"\z"), ("=~", "", "")] {
            if self.take_token(operator) {
                self.require_token("/")?;
                let (pattern, flags) =
                    (self.take_quoted('/')?, self.take_while(|flag| "imsx".contains(flag)));
                return Ok(Expression::Match(
                    Box::new(left),
                    self.compiler.compile_regex(&format!("{prefix}(?{flags}:{pattern}){suffix}"))?,
                ));
            }
        }
        if self.take_token("instanceof ") {
            let type_name = match self.take_word() {
                "String" => TypeName::String,
                "List" | "Collection" => TypeName::List,
                "Map" => TypeName::Map,
                "Boolean" => TypeName::Boolean,
                "Number" => TypeName::Number,
                "Integer" => TypeName::Integer,
                "Long" => TypeName::Long,
                "Double" => TypeName::Double,
                name => {
                    return Err(format_error!(
                        Unsupported,
                        "the type [{name:.100}] is not supported in a condition"
                    ));
                }
            };
            return Ok(Expression::InstanceOf(Box::new(left), type_name));
        }
        match COMPARISONS.into_iter().find(|(operator, _)| self.take_token(operator)) {
            Some((_, comparison)) => {
                Ok(Expression::Comparison(comparison, Box::new([left, self.parse_unary(depth)?])))
            }
            None => Ok(left),
        }
    }

    fn parse_unary(&mut self, mut depth: usize) -> Result<Expression> {
        if self.take_token("!") {
            return Ok(Expression::Not(Box::new(self.parse_unary(Self::increment_depth(depth)?)?)));
        }
        let mut receiver = self.parse_primary(depth)?;
        loop {
            let is_null_safe = self.take_token("?.");
            let (method, argument) = if is_null_safe || self.take_token(".") {
                self.parse_member(depth)?
            } else if self.take_token("[") {
                let key = self.parse_expression(depth)?;
                self.require_token("]")?;
                (Method::Get, Some(key))
            } else {
                return Ok(receiver);
            };
            if let (Expression::Context(root), Some(Expression::String(key))) = (&mut receiver, &argument)
                && matches!(key.as_str(), "_index" | "_id")
            {
                *root = Root::Metadata;
            }
            depth = Self::increment_depth(depth)?;
            receiver = Expression::Call {
                receiver: Box::new(receiver),
                is_null_safe,
                method,
                argument: argument.map(Box::new),
            };
        }
    }

    fn parse_member(&mut self, depth: usize) -> Result<(Method, Option<Expression>)> {
        let name =
            Some(self.take_word()).filter(|name| !name.is_empty()).ok_or_else(|| self.create_error())?;
        if !self.take_token("(") {
            return Ok((Method::Get, Some(Expression::String(name.to_owned()))));
        }
        let (method, has_argument) = match name {
            "get" => (Method::Get, true),
            "contains" => (Method::Contains, true),
            "containsKey" => (Method::ContainsKey, true),
            "startsWith" => (Method::StartsWith, true),
            "endsWith" => (Method::EndsWith, true),
            "indexOf" => (Method::IndexOf, true),
            "equals" => (Method::Equals, true),
            "equalsIgnoreCase" => (Method::EqualsIgnoreCase, true),
            "isEmpty" => (Method::IsEmpty, false),
            "size" => (Method::Size, false),
            "length" => (Method::Length, false),
            "toLowerCase" => (Method::ToLowerCase, false),
            "toUpperCase" => (Method::ToUpperCase, false),
            "trim" => (Method::Trim, false),
            "toString" => (Method::ToString, false),
            _ => {
                return Err(format_error!(
                    Unsupported,
                    "the method [{name:.100}] is not supported in a condition"
                ));
            }
        };
        let argument = has_argument.then(|| self.parse_expression(depth)).transpose()?;
        self.require_token(")").map(|()| (method, argument))
    }

    fn parse_primary(&mut self, depth: usize) -> Result<Expression> {
        if self.take_token("(") {
            let expression = self.parse_expression(depth)?;
            return self.require_token(")").map(|()| expression);
        }
        if self.take_token("[") {
            let mut elements = Vec::new();
            while !self.take_token("]") {
                self.require_token(if elements.is_empty() { "" } else { "," })?;
                elements.push(self.parse_expression(depth)?);
            }
            return Ok(Expression::List(elements));
        }
        for (token, quote) in [("'", '\''), ("\"", '"')] {
            if self.take_token(token) {
                let parts = Vec::from_iter(
                    self.take_quoted(quote)?
                        .split(r"\\")
                        .map(|part| part.replace(&format!(r"\{quote}"), token)),
                );
                if parts.iter().any(|part| part.contains('\\')) {
                    return Err(format_error!(
                        InvalidArgument,
                        "a backslash in a string must precede a backslash or the string's quote"
                    ));
                }
                return Ok(Expression::String(parts.join(r"\")));
            }
        }
        let start = self.rest;
        match (
            self.take_while(|character| matches!(character, '0'..='9' | '.' | '-')),
            self.take_while(|character| character.is_ascii_alphabetic()),
        ) {
            ("", "ctx") => Ok(Expression::Context(Root::Source)),
            ("", "null") => Ok(Expression::Null),
            ("", "true") => Ok(Expression::Boolean(true)),
            ("", "false") => Ok(Expression::Boolean(false)),
            (number, "" | "L" | "l") if number.parse::<f64>().is_ok() => {
                Ok(Expression::Number(number.to_owned()))
            }
            _ => {
                self.rest = start;
                Err(self.create_error())
            }
        }
    }

    /// Takes the text up to the first `delimiter` that no backslash escapes, and that delimiter.
    fn take_quoted(&mut self, delimiter: char) -> Result<&'a str> {
        let mut is_escaped = false;
        let is_end = |character| {
            let was_escaped = is_escaped;
            is_escaped = !was_escaped && character == '\\';
            !was_escaped && character == delimiter
        };
        let (text, rest) = self.rest.split_once(is_end).ok_or_else(|| self.create_error())?;
        self.rest = rest;
        Ok(text)
    }
}
