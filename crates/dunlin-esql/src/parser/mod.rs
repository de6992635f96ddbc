//! Parses the commands of a query.

mod scanner;
mod terms;

use dunlin_core::{HashMap, Result, format_error};
use dunlin_query::SortOrder;
use dunlin_query::table::{Cell, PatternSyntax};

use crate::syntax::*;

const MAX_QUERY_BYTES: usize = 1 << 20;
const MAX_COMMAND_COUNT: usize = 500;
/// Of the names, assignments or sort keys of one command.
const MAX_ITEM_COUNT: usize = 1_024;

#[derive(Clone)]
pub(crate) enum Parameter {
    Value(Cell),
    Name { text: String, is_pattern: bool },
}

#[derive(Default)]
pub(crate) struct Parameters {
    pub values: Vec<Parameter>,
    pub indexes_by_name: HashMap<String, usize>,
}

/// Invariant: `rest` starts with neither whitespace nor a complete comment.
#[derive(Clone, Copy)]
struct Parser<'a> {
    rest: &'a str,
    position: Position,
    /// The whitespace and comments before `rest`.
    skipped_length: usize,
    parameters: &'a Parameters,
    anonymous_parameter_count: usize,
    substituted_bytes: usize,
    depth: usize,
}

pub(crate) fn parse_statement(text: &str, parameters: &Parameters) -> Result<Statement> {
    if text.len() > MAX_QUERY_BYTES {
        return Err(format_error!(LimitExceeded, "[query] exceeds the limit of {MAX_QUERY_BYTES} bytes"));
    }
    let position = Position { line: 1, column: 1 };
    let mut parser = Parser {
        rest: text,
        position,
        skipped_length: 0,
        parameters,
        anonymous_parameter_count: 0,
        substituted_bytes: 0,
        depth: 0,
    };
    parser.take_token(0);
    let mut statement = Statement::default();
    if parser.accept_keyword("ROW") {
        statement.commands.push((Command::Eval(parser.parse_assignments(false)?), position));
    } else if parser.accept_keyword("FROM") {
        statement.source = Some(parser.parse_list(Parser::parse_index_pattern)?.join(","));
        if parser.accept_keyword("METADATA") {
            statement.metadata = parser.parse_list(|parser| parser.parse_name(false))?;
        }
    } else {
        return Err(parser.create_mismatch("[FROM] or [ROW]"));
    }
    while !parser.rest.is_empty() {
        parser.expect_symbol("|")?;
        let position = parser.position;
        if statement.commands.len() == MAX_COMMAND_COUNT {
            return Err(
                position.create_error(format_args!("the query has more than {MAX_COMMAND_COUNT} commands"))
            );
        }
        statement.commands.push((parser.parse_command()?, position));
    }
    Ok(statement)
}

impl Parser<'_> {
    fn parse_list<T>(&mut self, mut parse_item: impl FnMut(&mut Self) -> Result<T>) -> Result<Vec<T>> {
        let mut items = vec![parse_item(self)?];
        while self.accept_symbol(",") {
            if items.len() == MAX_ITEM_COUNT {
                return Err(self
                    .position
                    .create_error(format_args!("the list has more than {MAX_ITEM_COUNT} items")));
            }
            items.push(parse_item(self)?);
        }
        Ok(items)
    }

    fn parse_index_pattern(&mut self) -> Result<String> {
        let start = *self;
        let pattern = match self.rest.starts_with('"') {
            true => self.parse_string()?,
            false => self
                .take_token(self.measure_prefix(|character| {
                    !character.is_whitespace() && !",|/\"()[]`".contains(character)
                }))
                .to_owned(),
        };
        if pattern.split(',').any(|name| name.trim().is_empty()) {
            Err(start.create_mismatch("an index name"))
        } else {
            Ok(pattern)
        }
    }

    fn parse_command(&mut self) -> Result<Command> {
        let start = *self;
        Ok(match &*self.take_token(self.peek_word().len()).to_ascii_uppercase() {
            "WHERE" => Command::Where(self.parse_term()?),
            "EVAL" => Command::Eval(self.parse_assignments(false)?),
            "KEEP" => Command::Keep(self.parse_list(|parser| parser.parse_name(true))?),
            "DROP" => Command::Drop(self.parse_list(|parser| parser.parse_name(true))?),
            "RENAME" => Command::Rename(self.parse_list(|parser| {
                let first = parser.parse_name(false)?;
                if parser.accept_symbol("=") {
                    return Ok((parser.parse_name(false)?, first));
                }
                parser.expect_keyword("AS")?;
                Ok((first, parser.parse_name(false)?))
            })?),
            "STATS" => self.parse_stats(false)?,
            "INLINESTATS" => self.parse_stats(true)?,
            "INLINE" => self.expect_keyword("STATS").and_then(|()| self.parse_stats(true))?,
            "SORT" => Command::Sort(self.parse_list(|parser| {
                let term = parser.parse_term()?;
                let is_descending = !parser.accept_keyword("ASC") && parser.accept_keyword("DESC");
                let is_null_first = match parser.accept_keyword("NULLS") {
                    true if parser.accept_keyword("FIRST") => true,
                    true => parser.expect_keyword("LAST").map(|()| false)?,
                    false => is_descending,
                };
                Ok((
                    term,
                    if is_descending { SortOrder::Descending } else { SortOrder::Ascending },
                    is_null_first,
                ))
            })?),
            "LIMIT" => Command::Limit(self.parse_term()?),
            "MV_EXPAND" => Command::Expand(self.parse_name(false)?),
            "GROK" => Command::Extract {
                input: self.parse_term()?,
                pattern: self.parse_string()?,
                syntax: PatternSyntax::Grok,
            },
            "DISSECT" => {
                let (input, pattern, mut append_separator) =
                    (self.parse_term()?, self.parse_string()?, String::new());
                if self.accept_keyword("APPEND_SEPARATOR") {
                    self.expect_symbol("=")?;
                    append_separator = self.parse_string()?;
                }
                Command::Extract { input, pattern, syntax: PatternSyntax::Dissect { append_separator } }
            }
            _ => {
                return Err(start.create_mismatch("a supported command (WHERE, EVAL, STATS, INLINE STATS, SORT, LIMIT, KEEP, DROP, RENAME, GROK, DISSECT or MV_EXPAND)"));
            }
        })
    }

    fn parse_stats(&mut self, is_inline: bool) -> Result<Command> {
        let aggregates = if self.peek_word().eq_ignore_ascii_case("BY") {
            Vec::new()
        } else {
            self.parse_assignments(true)?
        };
        let keys = if self.accept_keyword("BY") { self.parse_assignments(false)? } else { Vec::new() };
        Ok(Command::Stats { aggregates, keys, is_inline })
    }

    fn parse_assignments(&mut self, allows_filter: bool) -> Result<Vec<Assignment>> {
        self.parse_list(|parser| {
            let start = *parser;
            let name = parser
                .parse_name(false)
                .ok()
                .filter(|_| !parser.rest.starts_with("==") && parser.accept_symbol("="));
            if name.is_none() {
                *parser = start;
            }
            let value = parser.parse_term()?;
            let filter =
                (allows_filter && parser.accept_keyword("WHERE")).then(|| parser.parse_term()).transpose()?;
            let name = match (name, &value.kind) {
                (Some(name), _) => name.text,
                (None, TermKind::Column(name)) => name.clone(),
                _ => start.rest[..start.rest.len() - parser.rest.len() - parser.skipped_length].to_owned(),
            };
            Ok(Assignment { name, value, filter })
        })
    }
}
