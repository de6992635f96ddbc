//! Reads tokens: keywords, symbols, names, strings and parameters.

use dunlin_core::{Error, Result, check_step, format_error};

use super::{MAX_QUERY_BYTES, Parameter, Parser};
use crate::syntax::{Name, Position};

fn is_word_character(character: char) -> bool {
    character.is_alphanumeric() || matches!(character, '_' | '@')
}

impl<'a> Parser<'a> {
    /// Returns the next `length` bytes, and skips the whitespace and comments after them.
    pub fn take_token(&mut self, length: usize) -> &'a str {
        let (token, after) = self.rest.split_at(length);
        let mut rest = after.trim_start();
        loop {
            if rest.starts_with("//") {
                rest = rest.split_once('\n').map_or("", |parts| parts.1).trim_start();
            } else if let Some((_, after)) =
                rest.strip_prefix("/*").and_then(|comment| comment.split_once("*/"))
            {
                rest = after.trim_start();
            } else {
                break;
            }
        }
        for character in self.rest[..self.rest.len() - rest.len()].chars() {
            let Position { line, column } = self.position;
            self.position = if character == '\n' {
                Position { line: line + 1, column: 1 }
            } else {
                Position { line, column: column + 1 }
            };
        }
        (self.rest, self.skipped_length) = (rest, after.len() - rest.len());
        token
    }

    pub fn measure_prefix(&self, accepts: impl Fn(char) -> bool) -> usize {
        self.rest.find(|character| !accepts(character)).unwrap_or(self.rest.len())
    }

    pub fn peek_word(&self) -> &'a str {
        &self.rest[..self.measure_prefix(|character| is_word_character(character) || character == '.')]
    }

    pub fn create_mismatch(&self, expected: &str) -> Error {
        let found = self
            .rest
            .split_whitespace()
            .next()
            .map_or("the end of the query".to_owned(), |token| format!("[{token:.40}]"));
        self.position.locate_error(format_error!(Parsing, "expected {expected}, found {found}"))
    }

    pub fn accept_symbol(&mut self, symbol: &str) -> bool {
        self.rest.starts_with(symbol) && !self.take_token(symbol.len()).is_empty()
    }

    pub fn accept_keyword(&mut self, keyword: &str) -> bool {
        self.peek_word().eq_ignore_ascii_case(keyword) && !self.take_token(keyword.len()).is_empty()
    }

    pub fn expect_symbol(&mut self, symbol: &str) -> Result<()> {
        if self.accept_symbol(symbol) { Ok(()) } else { Err(self.create_mismatch(&format!("[{symbol}]"))) }
    }

    pub fn expect_keyword(&mut self, keyword: &str) -> Result<()> {
        if self.accept_keyword(keyword) { Ok(()) } else { Err(self.create_mismatch(&format!("[{keyword}]"))) }
    }

    /// Reads `?`, `?1` or `?name`. With a second question mark, a string is a name.
    pub fn parse_parameter(&mut self) -> Result<Parameter> {
        let (position, mark_count) = (self.position, 1 + usize::from(self.rest.starts_with("??")));
        let key = self.rest[mark_count..]
            .split(|character| !is_word_character(character))
            .next()
            .unwrap_or_default();
        let token = self.take_token(mark_count + key.len());
        self.anonymous_parameter_count += usize::from(key.is_empty());
        let index = match key.parse::<usize>() {
            _ if key.is_empty() => Some(self.anonymous_parameter_count - 1),
            Ok(number) => number.checked_sub(1),
            Err(_) => self.parameters.indexes_by_name.get(key).copied(),
        };
        let parameter = index.and_then(|index| self.parameters.values.get(index));
        let parameter = parameter
            .ok_or_else(|| position.create_error(format_args!("[params] has no value for [{token}]")))?;
        self.substituted_bytes += match parameter {
            Parameter::Value(cell) => 8 * cell.estimate_work(),
            Parameter::Name { text, .. } => text.len(),
        };
        if self.substituted_bytes > 4 * MAX_QUERY_BYTES {
            return Err(position.create_error(format_args!(
                "the substituted [params] exceed {} bytes",
                4 * MAX_QUERY_BYTES
            )));
        }
        match parameter {
            Parameter::Value(cell) if mark_count == 2 => match cell.get_string() {
                Some(text) => Ok(Parameter::Name { text: text.to_owned(), is_pattern: false }),
                None => Err(position.create_error(format_args!("[{token}] must be a string"))),
            },
            _ => Ok(parameter.clone()),
        }
    }

    /// Reads a dotted name, any part of which may be in backticks.
    pub fn parse_name(&mut self, allows_pattern: bool) -> Result<Name> {
        let (start, mut rest) = (*self, self.rest);
        let mut name = Name { text: String::new(), position: self.position, is_pattern: false };
        if rest.starts_with('?') {
            return match self.parse_parameter()? {
                Parameter::Name { text, is_pattern } if allows_pattern || !is_pattern => {
                    Ok(Name { text, is_pattern, ..name })
                }
                _ => Err(start.create_mismatch("a column name")),
            };
        }
        while let Some(character) = rest.chars().next() {
            rest = match character {
                '`' => {
                    let (text, after) = rest[1..]
                        .split_once('`')
                        .ok_or_else(|| start.create_mismatch("a name with a closing backtick"))?;
                    name.text.extend([text, if after.starts_with('`') { "`" } else { "" }]);
                    after
                }
                _ if is_word_character(character)
                    || character == '.'
                    || character == '*' && allows_pattern =>
                {
                    name.is_pattern |= character == '*';
                    name.text.push(character);
                    &rest[character.len_utf8()..]
                }
                _ => break,
            };
        }
        if name.text.is_empty() || self.rest.starts_with(|first: char| first.is_ascii_digit() || first == '.')
        {
            return Err(start.create_mismatch("a column name"));
        }
        check_step(name.text.len())?;
        self.take_token(self.rest.len() - rest.len());
        Ok(name)
    }

    /// Reads a string in one or three double quotes, or a parameter that is a string.
    pub fn parse_string(&mut self) -> Result<String> {
        let start = *self;
        let create_error = || start.create_mismatch("a string in double quotes");
        if self.rest.starts_with('?') {
            let Parameter::Value(cell) = self.parse_parameter()? else { return Err(create_error()) };
            return cell.get_string().map(str::to_owned).ok_or_else(create_error);
        }
        if let Some(body) = self.rest.strip_prefix(r#"""""#) {
            let end = body.find(r#"""""#).ok_or_else(create_error)?;
            let end = end + body[end + 3..].bytes().take(2).take_while(|&byte| byte == b'"').count();
            self.take_token(end + 6);
            return Ok(body[..end].to_owned());
        }
        let (mut characters, mut text) =
            (self.rest.strip_prefix('"').ok_or_else(create_error)?.chars(), String::new());
        loop {
            text.push(
                match characters
                    .next()
                    .ok_or_else(|| start.create_mismatch("a string with a closing quote"))?
                {
                    '"' => break,
                    '\\' => match characters.next() {
                        Some('n') => '\n',
                        Some('r') => '\r',
                        Some('t') => '\t',
                        Some(character @ ('"' | '\\')) => character,
                        _ => {
                            return Err(
                                start.create_mismatch(r#"a string whose escapes are \n, \r, \t, \" or \\"#)
                            );
                        }
                    },
                    character => character,
                },
            );
        }
        self.take_token(self.rest.len() - characters.as_str().len());
        Ok(text)
    }
}
