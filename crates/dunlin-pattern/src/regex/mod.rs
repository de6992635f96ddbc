//! A backtracking matcher that counts every step. The limits of the libraries
//! that support lookaround do not bound a search. See `journal/regex-engine.md`.

mod assertion;
mod class;
mod compile;
mod folding;
mod literals;
mod named_classes;
mod parse;
mod search;
mod syntax;

use std::ops::Range;

use dunlin_core::{HashMap, Result, format_error};
use memchr::memmem::Finder;

use self::compile::{Program, compile_program};
use self::parse::parse_pattern;
pub use self::search::Captures;
use crate::WorkBudget;

pub(crate) const MAX_PATTERN_BYTES: usize = 256 << 10;
const MAX_PROGRAM_BYTES: usize = 8 << 20;

fn charge_memory(total_bytes: &mut usize, byte_count: usize) -> Result<()> {
    *total_bytes += byte_count;
    if *total_bytes > MAX_PROGRAM_BYTES {
        return Err(format_error!(
            LimitExceeded,
            "the compiled pattern exceeds the limit of {MAX_PROGRAM_BYTES} bytes"
        ));
    }
    Ok(())
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Dialect {
    Java,
    /// Oniguruma's Ruby syntax.
    Grok,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Strictness {
    Exact,
    /// Also accepts the forms of other dialects with which 0.5.0 stored pipelines. What `Exact` accepts keeps its meaning.
    Stored,
}

#[derive(Debug)]
pub struct Regex {
    program: Program,
    group_numbers: HashMap<String, usize>,
}

impl Regex {
    /// Compiles a pattern in the syntax of Java.
    pub fn compile(pattern: &str) -> Result<Self> {
        Self::compile_with(pattern, Strictness::Exact)
    }

    pub fn compile_with(pattern: &str, strictness: Strictness) -> Result<Self> {
        Self::compile_dialect(pattern, Dialect::Java, strictness)
    }

    pub(crate) fn compile_dialect(pattern: &str, dialect: Dialect, strictness: Strictness) -> Result<Self> {
        if pattern.len() > MAX_PATTERN_BYTES {
            return Err(format_error!(
                LimitExceeded,
                "the pattern exceeds the limit of {MAX_PATTERN_BYTES} bytes"
            ));
        }
        let pattern = parse_pattern(pattern, dialect, strictness)?;
        Ok(Self { program: compile_program(&pattern)?, group_numbers: pattern.group_numbers })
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
