//! The syntax tree of a query, with its parameters substituted.

use std::fmt::Display;

use dunlin_core::{Error, ErrorKind};
use dunlin_query::table::{Cell, PatternSyntax};
use dunlin_query::{BinaryOperator, SortOrder};

/// Both count from 1.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Position {
    pub line: u32,
    pub column: u32,
}

/// Trees compare by their structure alone.
impl PartialEq for Position {
    fn eq(&self, _: &Self) -> bool {
        true
    }
}

impl Position {
    pub fn locate_error(self, error: Error) -> Error {
        Error::new(error.kind, format!("line {}:{}: {error}", self.line, self.column))
    }

    pub fn create_error(self, message: impl Display) -> Error {
        self.locate_error(Error::new(ErrorKind::InvalidArgument, format!("{:.1000}", message.to_string())))
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Name {
    pub text: String,
    pub position: Position,
    /// It has a `*` outside backticks.
    pub is_pattern: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct TimeSpan {
    pub months: i64,
    pub milliseconds: i64,
    /// It is exactly `1 week`, whose buckets start on Mondays.
    pub is_week: bool,
}

impl TimeSpan {
    pub fn from_unit(count: i64, unit: &str) -> Option<Self> {
        let (months, milliseconds) = match &*unit.to_ascii_lowercase() {
            "millisecond" | "milliseconds" | "ms" => (0, 1),
            "second" | "seconds" | "sec" | "s" => (0, 1_000),
            "minute" | "minutes" | "min" | "m" => (0, 60_000),
            "hour" | "hours" | "h" => (0, 3_600_000),
            "day" | "days" | "d" => (0, 86_400_000),
            "week" | "weeks" | "w" => (0, 604_800_000),
            "month" | "months" | "mo" => (1, 0),
            "quarter" | "quarters" | "q" => (3, 0),
            "year" | "years" | "yr" | "y" => (12, 0),
            _ => return None,
        };
        let is_week = count == 1 && milliseconds == 604_800_000;
        Some(Self {
            months: count.checked_mul(months)?,
            milliseconds: count.checked_mul(milliseconds)?,
            is_week,
        })
    }

    /// Parses `5 minutes` or `5m`.
    pub fn parse_text(text: &str) -> Option<Self> {
        let (count, unit) = text.split_at(text.find(char::is_alphabetic)?);
        Self::from_unit(count.trim().parse().ok()?, unit.trim())
    }
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Term {
    pub kind: TermKind,
    pub arguments: Vec<Term>,
    pub position: Position,
    /// The height of the tree.
    pub depth: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum TermKind {
    Literal(Cell),
    Span(TimeSpan),
    Column(String),
    /// The argument of `COUNT(*)`.
    Star,
    /// The JSON text of a function's named parameters.
    Options(String),
    /// The name is in upper case.
    Call(String),
    /// `And` and `Or` have any number of arguments.
    Binary(BinaryOperator),
    Not,
    IsNull,
    /// The first argument is among the others.
    In,
    Matches(PatternSyntax, String),
}

#[derive(Clone, Debug)]
pub(crate) struct Assignment {
    /// By default the text of the expression.
    pub name: String,
    pub value: Term,
    /// The `WHERE` of an aggregate.
    pub filter: Option<Term>,
}

#[derive(Clone, Debug)]
pub(crate) enum Command {
    Where(Term),
    Eval(Vec<Assignment>),
    Keep(Vec<Name>),
    Drop(Vec<Name>),
    /// Old and new names.
    Rename(Vec<(Name, Name)>),
    Stats {
        aggregates: Vec<Assignment>,
        keys: Vec<Assignment>,
        is_inline: bool,
    },
    /// The flag is `NULLS FIRST`.
    Sort(Vec<(Term, SortOrder, bool)>),
    Limit(Term),
    Extract {
        input: Term,
        syntax: PatternSyntax,
        pattern: String,
    },
    Expand(Name),
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Statement {
    /// The index expression, or `None` for `ROW`.
    pub source: Option<String>,
    pub metadata: Vec<Name>,
    pub commands: Vec<(Command, Position)>,
}
