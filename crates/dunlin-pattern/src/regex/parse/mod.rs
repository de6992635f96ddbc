//! Reads a pattern as `java.util.regex` does, or for grok as Oniguruma does in its Ruby syntax.
//!
//! Invariant: what is accepted has the meaning that it has there. Anything else is refused, except for a few forms that
//! are errors there and have only one reading. `docs/pipelines.md` lists them.

mod brackets;
mod escapes;

use std::fmt::Display;
use std::sync::Arc;

use dunlin_core::{Error, HashMap, Result, format_error};
use regex_syntax::hir::{ClassUnicode, ClassUnicodeRange};

use self::escapes::{Escape, expand_quotations};
use super::assertion::{Assertion, JAVA_LINE_TERMINATORS, LineEnds};
use super::class::CharacterClass;
use super::folding::CaseFolding;
use super::syntax::{Expression, Repetition};
use super::{Dialect, Strictness, charge_memory};

/// Of groups, classes and quantifiers within each other.
const MAX_DEPTH: usize = 100;
const WHITESPACE: [char; 6] = [' ', '\t', '\n', '\x0b', '\x0c', '\r'];

#[derive(Clone, Copy, Default)]
pub(super) struct Flags {
    pub ignores_case: bool,
    pub has_unicode_classes: bool,
    has_unicode_case: bool,
    has_comments: bool,
    has_unix_lines: bool,
    is_multiline: bool,
    period_matches_all: bool,
}

pub(super) struct ParsedPattern {
    pub root: Expression,
    pub group_count: usize,
    pub group_numbers: HashMap<String, usize>,
    pub has_backreference: bool,
    pub class_bytes: usize,
}

struct Parser<'a> {
    rest: &'a str,
    dialect: Dialect,
    /// See `Strictness::Stored`.
    is_stored: bool,
    flags: Flags,
    depth: usize,
    /// By group number, from 1.
    are_groups_closed: Vec<bool>,
    group_numbers: HashMap<String, usize>,
    has_backreference: bool,
    /// The members of the present class, without those of escapes such as `\w`, which are defined for ASCII.
    unicode_members: Vec<ClassUnicodeRange>,
    /// By their ranges.
    classes: HashMap<Vec<(char, char)>, Arc<CharacterClass>>,
    class_bytes: usize,
    /// Of every set that was built, which bounds the time to parse.
    set_bytes: usize,
}

pub(super) fn parse_pattern(
    pattern: &str,
    dialect: Dialect,
    strictness: Strictness,
) -> Result<ParsedPattern> {
    let (is_grok, is_stored) = (dialect == Dialect::Grok, strictness == Strictness::Stored);
    let pattern = if is_grok && !is_stored { pattern.to_owned() } else { expand_quotations(pattern) };
    let mut parser = Parser {
        rest: &pattern,
        dialect,
        is_stored,
        flags: Flags { has_unix_lines: is_grok, is_multiline: is_grok, ..Flags::default() },
        depth: 0,
        are_groups_closed: Vec::new(),
        group_numbers: HashMap::default(),
        has_backreference: false,
        unicode_members: Vec::new(),
        classes: HashMap::default(),
        class_bytes: 0,
        set_bytes: 0,
    };
    let root = parser.parse_alternatives()?;
    if !parser.rest.is_empty() {
        return Err(parser.create_error("[)] closes no group"));
    }
    let Parser { are_groups_closed, group_numbers, has_backreference, class_bytes, .. } = parser;
    Ok(ParsedPattern {
        root,
        group_count: are_groups_closed.len(),
        group_numbers,
        has_backreference,
        class_bytes,
    })
}

fn create_range(first: char, last: char) -> ClassUnicode {
    ClassUnicode::new([ClassUnicodeRange::new(first, last)])
}

impl<'a> Parser<'a> {
    fn create_error(&self, cause: impl Display) -> Error {
        format_error!(InvalidArgument, "invalid regular expression: {cause}, before [{:.20}]", self.rest)
    }

    fn create_unsupported_error(&self, feature: impl Display) -> Error {
        format_error!(Unsupported, "a regular expression cannot have {feature}, before [{:.20}]", self.rest)
    }

    fn take_prefix(&mut self, prefix: &str) -> bool {
        self.rest.strip_prefix(prefix).map(|rest| self.rest = rest).is_some()
    }

    fn take_character(&mut self) -> Result<char> {
        let character =
            self.rest.chars().next().ok_or_else(|| self.create_error("the pattern is incomplete"))?;
        self.rest = &self.rest[character.len_utf8()..];
        Ok(character)
    }

    /// Also takes `terminator`.
    fn take_until(&mut self, terminator: char) -> Result<&'a str> {
        let parts = self.rest.split_once(terminator);
        let (text, rest) =
            parts.ok_or_else(|| self.create_error(format_args!("[{terminator}] is missing")))?;
        self.rest = rest;
        Ok(text)
    }

    fn get_line_ends(&self) -> LineEnds {
        if self.flags.has_unix_lines { LineEnds::LineFeed } else { LineEnds::Java }
    }

    fn list_line_terminators(&self) -> &'static [char] {
        if self.flags.has_unix_lines { &['\n'] } else { &JAVA_LINE_TERMINATORS }
    }

    fn get_folding(&self) -> CaseFolding {
        match self.dialect {
            _ if !self.flags.ignores_case => CaseFolding::None,
            Dialect::Grok => CaseFolding::Unicode,
            Dialect::Java if self.flags.has_unicode_case => CaseFolding::JavaUnicode,
            Dialect::Java => CaseFolding::Ascii,
        }
    }

    /// Without the flag `u`, Java would match only one case of a letter beyond ASCII, which no pattern intends.
    fn choose_folding(&self, character: char) -> Result<CaseFolding> {
        let has_other_case = || {
            !character.is_ascii() && CaseFolding::JavaUnicode.expand_character(character).literal().is_none()
        };
        match self.get_folding() {
            CaseFolding::Ascii if has_other_case() && self.is_stored => Ok(CaseFolding::JavaUnicode),
            CaseFolding::Ascii if has_other_case() => Err(self.create_unsupported_error(format_args!(
                "the letter [{character}] under the flag [i] without [u]"
            ))),
            folding => Ok(folding),
        }
    }

    fn skip_comments(&mut self) -> Result<()> {
        loop {
            if self.flags.has_comments {
                let is_ignored = |character| {
                    WHITESPACE.contains(&character) && (character != '\x0b' || self.dialect == Dialect::Java)
                };
                self.rest = self.rest.trim_start_matches(is_ignored);
            }
            if self.flags.has_comments && self.take_prefix("#") {
                self.rest =
                    &self.rest[self.rest.find(self.list_line_terminators()).unwrap_or(self.rest.len())..];
            } else if (self.dialect == Dialect::Grok || self.is_stored) && self.take_prefix("(?#") {
                self.take_until(')')?;
            } else {
                return Ok(());
            }
        }
    }

    fn run_nested<T>(&mut self, parse: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        if self.depth == MAX_DEPTH {
            return Err(self.create_unsupported_error(format_args!("over {MAX_DEPTH} levels of nesting")));
        }
        self.depth += 1;
        let result = parse(self);
        self.depth -= 1;
        result
    }

    fn charge_set(&mut self, set: ClassUnicode) -> Result<ClassUnicode> {
        charge_memory(&mut self.set_bytes, size_of_val(set.ranges())).map(|()| set)
    }

    fn create_class(&mut self, set: ClassUnicode) -> Result<Expression> {
        let ranges = Vec::from_iter(self.charge_set(set)?.iter().map(|range| (range.start(), range.end())));
        if let Some(class) = self.classes.get(&ranges) {
            return Ok(Expression::Class(class.clone()));
        }
        let class = Arc::new(CharacterClass::new(ranges.clone()));
        charge_memory(&mut self.class_bytes, class.estimate_memory_bytes())?;
        self.classes.insert(ranges, class.clone());
        Ok(Expression::Class(class))
    }

    fn create_literal(&mut self, character: char) -> Result<Expression> {
        match self.choose_folding(character)?.expand_character(character) {
            set if set.literal().is_some() => Ok(Expression::Literal(character)),
            set => self.create_class(set),
        }
    }

    /// Stops at the end of the pattern or before a closing parenthesis.
    fn parse_alternatives(&mut self) -> Result<Expression> {
        let mut alternatives = vec![self.parse_sequence()?];
        while self.take_prefix("|") {
            alternatives.push(self.parse_sequence()?);
        }
        Ok(if alternatives.len() == 1 {
            alternatives.remove(0)
        } else {
            Expression::Alternatives(alternatives)
        })
    }

    fn parse_sequence(&mut self) -> Result<Expression> {
        let mut terms = Vec::new();
        loop {
            self.skip_comments()?;
            if self.rest.is_empty() || self.rest.starts_with(['|', ')']) {
                return Ok(if terms.len() == 1 { terms.remove(0) } else { Expression::Sequence(terms) });
            }
            match self.parse_atom()? {
                Some(atom) => terms.push(self.parse_quantifiers(atom)?),
                // In grok, flags such as `(?i)` open a group that ends with the enclosing one: `a(?i)b|c` is `a(?i:b|c)`.
                None if self.dialect == Dialect::Grok => {
                    terms.push(self.run_nested(Self::parse_alternatives)?)
                }
                None => {}
            }
        }
    }

    /// `None` for flags such as `(?i)`.
    fn parse_atom(&mut self) -> Result<Option<Expression>> {
        if self.take_counts()?.is_some() {
            return Err(self.create_error("a quantifier has nothing to repeat"));
        }
        let line_ends = self.get_line_ends();
        Ok(Some(match self.take_character()? {
            '(' => return self.run_nested(Self::parse_group),
            '[' => {
                let set = self.parse_brackets()?;
                self.create_class(set)?
            }
            '.' => {
                let terminators =
                    self.list_line_terminators().iter().filter(|_| !self.flags.period_matches_all);
                let mut set = ClassUnicode::new(terminators.map(|&end| ClassUnicodeRange::new(end, end)));
                set.negate();
                self.create_class(set)?
            }
            '^' if self.flags.is_multiline => {
                let matches_empty_text = self.dialect == Dialect::Grok;
                Expression::Assertion(Assertion::LineStart { line_ends, matches_empty_text })
            }
            '^' => Expression::Assertion(Assertion::TextStart),
            '$' if self.flags.is_multiline => Expression::Assertion(Assertion::LineEnd(line_ends)),
            '$' => Expression::Assertion(Assertion::LastLineEnd(line_ends)),
            '\\' if let Some(assertion) = self.take_assertion()? => Expression::Assertion(assertion),
            '\\' if let Some(group) = self.take_backreference()? => {
                self.has_backreference = true;
                Expression::Backreference { group, folding: self.get_folding() }
            }
            '\\' => match self.parse_escape(false)? {
                Escape::Character(character) => self.create_literal(character)?,
                Escape::Set(set) => self.create_class(set)?,
            },
            character => self.create_literal(character)?,
        }))
    }

    /// Follows the opening parenthesis.
    fn parse_group(&mut self) -> Result<Option<Expression>> {
        let outer_flags = self.flags;
        let parse_body = |parser: &mut Self| {
            let child = parser.parse_alternatives()?;
            parser.flags = outer_flags;
            parser.take_until(')').map(|_| Box::new(child))
        };
        for (opening, is_behind, is_negated) in
            [("?=", false, false), ("?!", false, true), ("?<=", true, false), ("?<!", true, true)]
        {
            if self.take_prefix(opening) {
                return Ok(Some(Expression::Lookaround { child: parse_body(self)?, is_behind, is_negated }));
            }
        }
        if self.take_prefix("?>") {
            return Ok(Some(Expression::Atomic(parse_body(self)?)));
        }
        let number = self.are_groups_closed.len() + 1;
        let is_quoted = self.is_stored && self.take_prefix("?'");
        if is_quoted || self.take_prefix("?<") || self.is_stored && self.take_prefix("?P<") {
            let name = self.take_until(if is_quoted { '\'' } else { '>' })?;
            let is_valid = name.starts_with(|character: char| character.is_ascii_alphabetic())
                && name.chars().all(|character| character.is_ascii_alphanumeric() || character == '_');
            let is_new = *self.group_numbers.entry(name.to_owned()).or_insert(number) == number;
            if !(is_valid && is_new || self.is_stored) {
                return Err(
                    self.create_error(format_args!("the group name [{name:.100}] is invalid or repeated"))
                );
            }
        } else if self.take_prefix("?") {
            return if self.parse_flags()? == ':' { Ok(Some(*parse_body(self)?)) } else { Ok(None) };
        }
        self.are_groups_closed.push(false);
        let child = parse_body(self)?;
        self.are_groups_closed[number - 1] = true;
        Ok(Some(Expression::Group(number, child)))
    }

    /// Returns the colon or the parenthesis that ends them.
    fn parse_flags(&mut self) -> Result<char> {
        let mut is_set = true;
        loop {
            match (self.take_character()?, self.dialect) {
                (end @ (':' | ')'), _) => return Ok(end),
                ('-', _) if is_set => is_set = false,
                ('i', _) => self.flags.ignores_case = is_set,
                ('x', _) => self.flags.has_comments = is_set,
                ('s', _) | ('m', Dialect::Grok) => self.flags.period_matches_all = is_set,
                ('m', Dialect::Java) => self.flags.is_multiline = is_set,
                ('d', Dialect::Java) => self.flags.has_unix_lines = is_set,
                ('u', Dialect::Java) => self.flags.has_unicode_case = is_set,
                ('U', Dialect::Java) => {
                    (self.flags.has_unicode_classes, self.flags.has_unicode_case) = (is_set, is_set)
                }
                (flag, _) => {
                    return Err(self.create_unsupported_error(format_args!("the flag or group [(?{flag}]")));
                }
            }
        }
    }

    /// The least and the most repetitions of a quantifier. A brace that starts none is a literal.
    fn take_counts(&mut self) -> Result<Option<(usize, usize)>> {
        for (symbol, counts) in [("?", (0, 1)), ("*", (0, usize::MAX)), ("+", (1, usize::MAX))] {
            if self.take_prefix(symbol) {
                return Ok(Some(counts));
            }
        }
        let Some(inner) = self.rest.strip_prefix('{') else { return Ok(None) };
        let is_in_quantifier = |character: char| character.is_ascii_digit() || character == ',';
        let (text, rest) =
            inner.split_at(inner.find(|character| !is_in_quantifier(character)).unwrap_or(inner.len()));
        let parse_count = |text: &str| text.parse::<u32>().ok().map(|count| count as usize);
        let counts = match text.split_once(',') {
            _ if !rest.starts_with('}') => None,
            None => parse_count(text).map(|count| (count, count)),
            Some((min_text, "")) => parse_count(min_text).map(|count| (count, usize::MAX)),
            Some(("", max_text)) if self.dialect == Dialect::Grok || self.is_stored => {
                parse_count(max_text).map(|count| (0, count))
            }
            Some((min_text, max_text)) => parse_count(min_text).zip(parse_count(max_text)),
        };
        match counts {
            Some((min_count, max_count)) if min_count <= max_count => self.rest = &rest[1..],
            None if text.is_empty()
                || self.is_stored
                || self.dialect == Dialect::Grok && !rest.starts_with('}') => {}
            _ => return Err(self.create_error("the repetition is invalid")),
        }
        Ok(counts)
    }

    fn parse_quantifiers(&mut self, atom: Expression) -> Result<Expression> {
        self.skip_comments()?;
        let (start, is_java) = (self.rest, self.dialect == Dialect::Java);
        let Some((min_count, max_count)) = self.take_counts()? else { return Ok(atom) };
        let quantifier = &start[..start.len() - self.rest.len()];
        if is_java {
            self.skip_comments()?;
        }
        // In grok, `a{2}?` and `a{2,3}+` each have two quantifiers.
        let has_braces = quantifier.starts_with('{');
        let is_greedy = !((is_java || !has_braces || quantifier.contains(',')) && self.take_prefix("?"));
        let is_possessive = is_greedy && (is_java || !has_braces) && self.take_prefix("+");
        let repetition = Repetition { min_count, max_count, is_greedy, ends_at_empty_iteration: is_java };
        let mut term = Expression::Repetition(Box::new(atom), repetition);
        if is_possessive {
            term = Expression::Atomic(Box::new(term));
        }
        if is_java { Ok(term) } else { self.run_nested(|parser| parser.parse_quantifiers(term)) }
    }
}
