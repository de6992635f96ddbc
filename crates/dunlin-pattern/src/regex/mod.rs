//! A backtracking matcher that counts every step, for the syntax trees of `fancy-regex`. The limits of the libraries
//! that support lookaround do not bound a search. See `journal/regex-engine.md`.

mod class;
mod compile;
mod literals;
mod search;

use std::ops::Range;

use dunlin_core::{HashMap, Result, format_error};
use fancy_regex::Expr;
use memchr::memmem::Finder;

use self::compile::{Program, compile_program};
pub use self::search::Captures;
use crate::WorkBudget;

pub(crate) const MAX_PATTERN_BYTES: usize = 256 << 10;

/// In both, `\d`, `\s` and `\w` match only ASCII.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Dialect {
    Java,
    /// `^` and `$` match at every line, and `\b` treats every letter as part of a word.
    Grok,
}

#[derive(Debug)]
pub struct Regex {
    program: Program,
    group_numbers: HashMap<String, usize>,
}

impl Regex {
    /// Compiles a pattern in the syntax of Java.
    pub fn compile(pattern: &str) -> Result<Self> {
        Self::compile_dialect(pattern, Dialect::Java)
    }

    pub(crate) fn compile_dialect(pattern: &str, dialect: Dialect) -> Result<Self> {
        if pattern.len() > MAX_PATTERN_BYTES {
            return Err(format_error!(
                LimitExceeded,
                "the pattern exceeds the limit of {MAX_PATTERN_BYTES} bytes"
            ));
        }
        let flags = if dialect == Dialect::Grok { "(?m)" } else { "" };
        let tree = Expr::parse_tree(&format!("{flags}{}", expand_quotations(pattern)))
            .map_err(|error| format_error!(InvalidArgument, "invalid regular expression: {error}"))?;
        let group_numbers = tree
            .named_groups
            .into_iter()
            .filter_map(|(name, groups)| Some((name, *groups.first()?)))
            .collect();
        Ok(Self { program: compile_program(&tree.expr, dialect)?, group_numbers })
    }

    /// Without group 0, the whole match.
    pub fn count_groups(&self) -> usize {
        self.program.group_count
    }

    pub fn find_group_number(&self, name: &str) -> Option<usize> {
        self.group_numbers.get(name).copied()
    }

    pub fn estimate_memory_bytes(&self) -> usize {
        self.program.memory_bytes
    }

    /// Texts that every match contains.
    pub(crate) fn list_required_literals(&self) -> impl Iterator<Item = &Finder<'static>> {
        self.program.required_literals.iter().map(|literal| &literal.finder)
    }

    /// Finds the first match that starts at the byte offset `start` or later, and stores its groups in `captures`.
    pub fn find_match(
        &self,
        text: &str,
        start: usize,
        captures: &mut Captures,
        budget: &mut WorkBudget,
    ) -> Result<Option<Range<usize>>> {
        search::find_match(&self.program, text, start, captures, budget)
    }

    /// Calls `visit` with each match that overlaps no earlier one.
    pub fn visit_matches(
        &self,
        text: &str,
        captures: &mut Captures,
        budget: &mut WorkBudget,
        mut visit: impl FnMut(Range<usize>, &Captures, &mut WorkBudget) -> Result<()>,
    ) -> Result<()> {
        let mut start = 0;
        while let Some(range) = self.find_match(text, start, captures, budget)? {
            start = range.end + usize::from(range.is_empty());
            visit(range, captures, budget)?;
        }
        Ok(())
    }
}

/// Replaces each `\Q...\E`, which the parser lacks, by its escaped text.
fn expand_quotations(mut pattern: &str) -> String {
    let mut output = String::new();
    while let Some((before, escaped)) = pattern.split_once('\\') {
        output += before;
        pattern = match escaped.strip_prefix('Q') {
            Some(quotation) => {
                let (text, rest) = quotation.split_once(r"\E").unwrap_or((quotation, ""));
                regex_syntax::escape_into(text, &mut output);
                rest
            }
            None => {
                let (character, rest) = escaped.split_at(escaped.ceil_char_boundary(1));
                output.extend(["\\", character]);
                rest
            }
        };
    }
    output + pattern
}
