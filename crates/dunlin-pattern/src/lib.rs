//! Extracts parts of a text with a regular expression, a grok pattern or a dissect pattern. No I/O.
//!
//! Invariants: a match charges every step to a [`WorkBudget`], so its outcome depends only on its inputs. The error of
//! a match never quotes the text.

mod dissect;
mod grok;
mod regex;

pub use dissect::Dissect;
use dunlin_core::{Result, check_step, format_error};

pub use crate::grok::{CaptureType, Grok, GrokField};
pub use crate::regex::{Captures, Regex, Strictness};

const BASE_STEP_COUNT: usize = 2_000_000;
const STEPS_PER_BYTE: usize = 256;
const MAX_STEP_COUNT: usize = 256_000_000;

/// The steps that one document or row may still take. A step takes a few nanoseconds at most.
#[derive(Clone, Debug)]
pub struct WorkBudget {
    step_limit: usize,
    step_count: usize,
}

impl WorkBudget {
    pub fn from_input_length(byte_count: usize) -> Self {
        let step_limit = byte_count.saturating_mul(STEPS_PER_BYTE).saturating_add(BASE_STEP_COUNT);
        Self { step_limit: step_limit.min(MAX_STEP_COUNT), step_count: 0 }
    }

    /// The steps that were charged.
    pub fn get_step_count(&self) -> usize {
        self.step_count
    }

    fn count_remaining_steps(&self) -> usize {
        self.step_limit.saturating_sub(self.step_count)
    }

    /// Fails with `LimitExceeded` once the budget is spent, or with the error of [`check_step`].
    #[inline]
    pub fn charge_steps(&mut self, step_count: usize) -> Result<()> {
        self.step_count = self.step_count.saturating_add(step_count);
        if self.step_count > self.step_limit {
            return Err(format_error!(
                LimitExceeded,
                "processing exceeds the limit of {} steps for one document",
                self.step_limit
            ));
        }
        check_step(step_count / 4)
    }
}
