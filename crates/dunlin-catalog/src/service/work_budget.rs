//! Bounds the work and the response of one index expression.
//!
//! Invariant: an iteration that a budget has cut short is never used, because [`WorkBudget::check_steps`] fails first.

use std::cell::Cell;

use dunlin_core::{Result, format_error};

use crate::limits::{MAX_ALIAS_COMPARISON_COUNT, MAX_EXPRESSION_STEP_COUNT};

/// Scanning one name is one step, plus its [`SubstringSearchCost`]. Selecting an index takes this many more.
pub(super) const STEPS_PER_MATCH: usize = 8;
/// Hashing this many bytes of an alias filter is one step.
pub(super) const FILTER_BYTES_PER_STEP: usize = 128;
/// A substring search over this many bytes of pattern and name is one step.
const SEARCH_BYTES_PER_STEP: usize = 32;
/// What the expressions of one request may use together on an I/O thread.
const SHARED_STEP_COUNT: usize = 1 << 20;
const SHARED_RESPONSE_BYTES: usize = 16 << 20;
/// The minimum share of an expression is this fraction of the above.
const MAX_SHARE_COUNT: usize = 1_024;

/// The cost of finding the parts between a pattern's wildcards in a name. Its prefix and suffix need no search.
#[derive(Clone, Copy)]
pub(super) struct SubstringSearchCost {
    part_count: usize,
    pattern_bytes: usize,
}

impl SubstringSearchCost {
    pub fn new(pattern: &str) -> Self {
        Self { part_count: pattern.matches('*').count().saturating_sub(1), pattern_bytes: pattern.len() }
    }

    pub fn count_steps(self, name: &str) -> usize {
        match self.part_count {
            0 => 0,
            part_count => part_count + (self.pattern_bytes + name.len()) / SEARCH_BYTES_PER_STEP,
        }
    }
}

pub(super) struct WorkBudget {
    max_step_count: usize,
    max_response_bytes: usize,
    step_count: Cell<usize>,
    response_bytes: Cell<usize>,
}

impl WorkBudget {
    fn new(max_step_count: usize, max_response_bytes: usize) -> Self {
        Self { max_step_count, max_response_bytes, step_count: Cell::new(0), response_bytes: Cell::new(0) }
    }

    /// For one of the `expression_count` expressions that a request evaluates on an I/O thread.
    pub fn create_shared(expression_count: usize) -> Self {
        let share_count = expression_count.clamp(1, MAX_SHARE_COUNT);
        Self::new(SHARED_STEP_COUNT / share_count, SHARED_RESPONSE_BYTES / share_count)
    }

    /// For an expression that has its own request, and runs on the CPU pool.
    pub fn create_exclusive() -> Self {
        Self::new(MAX_EXPRESSION_STEP_COUNT, usize::MAX)
    }

    /// For the wildcards of one transaction's alias removals, which already list `match_count` indexes.
    pub fn create_for_removals(match_count: usize) -> Self {
        Self::new(MAX_ALIAS_COMPARISON_COUNT + match_count * (1 + STEPS_PER_MATCH), usize::MAX)
    }

    /// For work that no request's input determines.
    pub fn create_unlimited() -> Self {
        Self::new(usize::MAX, usize::MAX)
    }

    /// Returns whether the total is still within the budget.
    pub fn charge_steps(&self, step_count: usize) -> bool {
        self.step_count.update(|total| total + step_count);
        self.step_count.get() <= self.max_step_count
    }

    pub fn check_steps(&self) -> Result<()> {
        self.charge_steps(0).then_some(()).ok_or_else(|| {
            format_error!(
                LimitExceeded,
                "the index expression exceeds the limit of {} steps (1 for each name that a term scans, \
                 more if the term has several wildcards, and {STEPS_PER_MATCH} for each index that it selects); \
                 use fewer terms, fewer wildcards or longer prefixes",
                self.max_step_count
            )
        })
    }

    /// For matching each of the comma-separated `patterns` with each of `names`.
    pub fn charge_pattern_list<'a>(
        &self,
        patterns: &str,
        mut names: impl Iterator<Item = &'a str>,
    ) -> Result<()> {
        let costs: Vec<_> = patterns.split(',').map(SubstringSearchCost::new).collect();
        names.all(|name| self.charge_steps(costs.iter().map(|cost| 1 + cost.count_steps(name)).sum()));
        self.check_steps()
    }

    pub fn charge_response_bytes(&self, byte_count: usize) -> Result<()> {
        self.response_bytes.update(|total| total + byte_count);
        (self.response_bytes.get() <= self.max_response_bytes).then_some(()).ok_or_else(|| {
            format_error!(
                LimitExceeded,
                "the result of the index expression exceeds the limit of {} bytes",
                self.max_response_bytes
            )
        })
    }
}
