//! The syntax tree of a pattern. Its flags and its dialect are resolved, so no later stage knows them.

use std::sync::Arc;

use super::assertion::Assertion;
use super::class::CharacterClass;
use super::folding::CaseFolding;

#[derive(Debug)]
pub(super) enum Expression {
    Literal(char),
    Class(Arc<CharacterClass>),
    Assertion(Assertion),
    Sequence(Vec<Expression>),
    Alternatives(Vec<Expression>),
    Group(usize, Box<Expression>),
    Repetition(Box<Expression>, Repetition),
    Atomic(Box<Expression>),
    Lookaround { child: Box<Expression>, is_behind: bool, is_negated: bool },
    Backreference { group: usize, folding: CaseFolding },
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Repetition {
    pub min_count: usize,
    /// `usize::MAX` if there is no bound.
    pub max_count: usize,
    pub is_greedy: bool,
    /// An iteration that matches nothing is the last one, even below `min_count`.
    pub ends_at_empty_iteration: bool,
}

impl Expression {
    /// The least and the most characters that it matches.
    pub fn measure_width(&self) -> (usize, usize) {
        match self {
            Self::Literal(_) | Self::Class(_) => (1, 1),
            Self::Assertion(_) | Self::Lookaround { .. } => (0, 0),
            Self::Backreference { .. } => (0, usize::MAX),
            Self::Group(_, child) | Self::Atomic(child) => child.measure_width(),
            Self::Alternatives(children) => (children.iter().map(Self::measure_width))
                .reduce(|left, right| (left.0.min(right.0), left.1.max(right.1)))
                .unwrap_or_default(),
            Self::Sequence(children) => children
                .iter()
                .map(Self::measure_width)
                .fold((0, 0), |sum, width| (sum.0.saturating_add(width.0), sum.1.saturating_add(width.1))),
            Self::Repetition(child, Repetition { min_count, max_count, .. }) => {
                let (min_width, max_width) = child.measure_width();
                (min_width.saturating_mul(*min_count), max_width.saturating_mul(*max_count))
            }
        }
    }
}
