//! Runs a program on a text.
//!
//! Invariants: every position is a character boundary. Every instruction, and every byte that one reads, is a step.

use std::ops::Range;

use dunlin_core::{Result, format_error};

use super::assertion::Assertion;
use super::compile::{Instruction, Operation, Program, SubprogramKind};
use super::folding::CaseFolding;
use super::literals::RequiredLiteral;
use crate::WorkBudget;

const UNSET: u32 = u32::MAX;
const MAX_FRAME_COUNT: usize = 1 << 20;

/// The groups of the latest match. Reusing one for many searches, of any patterns, avoids allocations.
#[derive(Debug, Default)]
pub struct Captures {
    slots: Vec<u32>,
    stack: Vec<Frame>,
}

impl Captures {
    /// The byte range of a group that took part in the match. Group 0 is the whole match.
    pub fn get_range(&self, group: usize) -> Option<Range<usize>> {
        let (&start, &end) = self.slots.get(2 * group).zip(self.slots.get(2 * group + 1))?;
        (start <= end && end != UNSET).then_some(start as usize..end as usize)
    }
}

/// What to do after a failure. `index` is that of an instruction.
#[derive(Clone, Copy, Debug)]
enum Frame {
    Resume {
        index: u32,
        position: u32,
    },
    /// Resumes at each position from `position - 1` down to `min_position`.
    Shorten {
        index: u32,
        min_position: u32,
        position: u32,
    },
    /// Lets the lazy `Star` at `index` match up to `position` or further.
    Lengthen {
        index: u32,
        position: u32,
    },
    Restore {
        slot: u32,
        value: u32,
    },
}

struct Search<'a> {
    instructions: &'a [Instruction],
    text: &'a str,
    captures: &'a mut Captures,
    step_count: usize,
    step_limit: usize,
}

struct LimitReached;

pub(super) fn find_match(
    program: &Program,
    text: &str,
    start: usize,
    captures: &mut Captures,
    budget: &mut WorkBudget,
) -> Result<Option<Range<usize>>> {
    let Program { ref instructions, slot_count, .. } = *program;
    if text.len() >= UNSET as usize {
        return Err(format_error!(LimitExceeded, "a searched text must be shorter than 4 GiB"));
    }
    captures.stack.clear();
    captures.slots.clear();
    captures.slots.resize(slot_count, UNSET);
    let step_limit = budget.count_remaining_steps();
    let mut search = Search { instructions, text, captures, step_count: slot_count / 8, step_limit };
    let result = search.find_first_match(start, program.required_literals.first());
    budget.charge_steps(search.step_count)?;
    result.map_err(|LimitReached| {
        format_error!(LimitExceeded, "a match exceeds the limit of {MAX_FRAME_COUNT} pending alternatives")
    })
}

impl Search<'_> {
    fn find_first_match(
        &mut self,
        mut first_start: usize,
        literal: Option<&RequiredLiteral>,
    ) -> Result<Option<Range<usize>>, LimitReached> {
        let is_anchored =
            matches!(self.instructions[0].operation, Operation::Assertion(Assertion::TextStart));
        let Some(RequiredLiteral { finder, max_offset }) = literal.filter(|_| !is_anchored) else {
            return self.try_starts(first_start..if is_anchored { 1 } else { self.text.len() + 1 });
        };
        while let Some(rest) = self.text.as_bytes().get(first_start..) {
            let distance = finder.find(rest);
            self.step_count += distance.map_or(rest.len(), |distance| distance + finder.needle().len());
            let Some(position) = distance.map(|distance| first_start + distance) else { break };
            if self.step_count > self.step_limit {
                return Err(LimitReached);
            } else if let Some(range) =
                self.try_starts(first_start.max(position.saturating_sub(*max_offset))..position + 1)?
            {
                return Ok(Some(range));
            }
            first_start = position + 1;
        }
        Ok(None)
    }

    fn try_starts(&mut self, starts: Range<usize>) -> Result<Option<Range<usize>>, LimitReached> {
        let first_bytes = &self.instructions[0].first_bytes;
        for start in starts {
            self.step_count += 1;
            if first_bytes.matches_at(self.text, start)
                && self.text.is_char_boundary(start)
                && let Some(end) = self.run_program(0, start, None)?
            {
                self.captures.slots[..2].copy_from_slice(&[start as u32, end as u32]);
                return Ok(Some(start..end));
            }
        }
        Ok(None)
    }

    /// Returns the position at the first `Match` that is reached, at `required_end` if that is given.
    fn run_program(
        &mut self,
        mut index: usize,
        mut position: usize,
        required_end: Option<usize>,
    ) -> Result<Option<usize>, LimitReached> {
        let (instructions, text, stack_base) = (self.instructions, self.text, self.captures.stack.len());
        loop {
            self.step_count += 1;
            if self.step_count > self.step_limit {
                return Err(LimitReached);
            }
            let operation = &instructions[index].operation;
            index += 1;
            let next_position = match *operation {
                Operation::Literal(ref bytes) => {
                    let rest = &text.as_bytes()[position..];
                    let length = bytes.iter().zip(rest).take_while(|(left, right)| left == right).count();
                    self.step_count += length;
                    (length == bytes.len()).then_some(position + length)
                }
                Operation::Characters { ref class, min_count, max_count } => {
                    let (mut count, mut min_end, mut end) = (0, position, position);
                    while count < max_count
                        && let Some(next_end) = class.skip_character(text, end)
                    {
                        (count, end) = (count + 1, next_end);
                        min_end = if count <= min_count { end } else { min_end };
                    }
                    self.step_count += count;
                    if end > min_end && class.first_bytes.intersects(instructions[index].first_bytes) {
                        self.push_shorter_matches(index, min_end, end);
                    }
                    (count >= min_count).then_some(end)
                }
                Operation::Star { memo_slot: Some(slot), .. }
                    if (self.captures.slots[slot]..=self.captures.slots[slot + 1])
                        .contains(&(position as u32)) =>
                {
                    None
                }
                Operation::Star { ref class, is_greedy: true, memo_slot } => {
                    let tried_start = memo_slot.map(|slot| self.captures.slots[slot] as usize);
                    let limit = tried_start.filter(|&start| start > position).unwrap_or(usize::MAX);
                    let end = class.skip_run(text, position, limit);
                    self.step_count += end - position;
                    if let Some(slot) = memo_slot {
                        self.captures.slots[slot] = position as u32;
                        if end < limit {
                            self.captures.slots[slot + 1] = end as u32;
                        }
                    }
                    if end > position && class.first_bytes.intersects(instructions[index].first_bytes) {
                        self.push_shorter_matches(index, position, end);
                    }
                    (end < limit).then_some(end)
                }
                Operation::Star { memo_slot, .. } => {
                    memo_slot.into_iter().for_each(|slot| self.captures.slots[slot] = position as u32);
                    self.advance_lazy_star(index - 1, position)
                }
                Operation::Split(first, second) => {
                    let is_viable = |index: usize| instructions[index].first_bytes.matches_at(text, position);
                    index = if is_viable(first) { first } else { second };
                    if index == first && is_viable(second) {
                        self.captures
                            .stack
                            .push(Frame::Resume { index: second as u32, position: position as u32 });
                    }
                    (index == first || is_viable(second)).then_some(position)
                }
                // Only a loop, which ends with a jump, can make the stack longer than the program.
                Operation::Jump(_) if self.captures.stack.len() > MAX_FRAME_COUNT => {
                    return Err(LimitReached);
                }
                Operation::Jump(target) => {
                    index = target;
                    continue;
                }
                Operation::Save { slot } => {
                    let value = std::mem::replace(&mut self.captures.slots[slot], position as u32);
                    self.captures.stack.push(Frame::Restore { slot: slot as u32, value });
                    continue;
                }
                Operation::ExitIfEmpty { slot, exit } => {
                    index = if self.captures.slots[slot] == position as u32 { exit } else { index };
                    continue;
                }
                Operation::Assertion(assertion) => {
                    assertion.is_satisfied(text, position, &mut self.step_count).then_some(position)
                }
                Operation::Backreference { group, folding } => self.skip_group_text(group, folding, position),
                Operation::Peek { ref class, is_behind, is_negated } => {
                    let start = position.checked_sub(usize::from(is_behind));
                    let end =
                        start.and_then(|start| class.skip_character(text, text.floor_char_boundary(start)));
                    (end.is_some() != is_negated).then_some(position)
                }
                Operation::Subprogram { kind, is_negated, exit } => {
                    let end = self.run_subprogram(kind, std::mem::replace(&mut index, exit), position)?;
                    match kind {
                        SubprogramKind::Atomic => end,
                        _ => (end.is_some() != is_negated).then_some(position),
                    }
                }
                Operation::Match if required_end.is_none_or(|end| end == position) => {
                    return Ok(Some(position));
                }
                Operation::Match => None,
            };
            match next_position.map(|position| (index, position)).or_else(|| self.pop_alternative(stack_base))
            {
                Some(state) => (index, position) = state,
                None => return Ok(None),
            }
        }
    }

    #[inline(always)]
    fn push_shorter_matches(&mut self, index: usize, min_position: usize, position: usize) {
        let [index, min_position, position] = [index, min_position, position].map(|value| value as u32);
        self.captures.stack.push(Frame::Shorten { index, min_position, position });
    }

    /// Returns the first position from `start` on at which the instruction after the `Star` at `index` may match.
    fn advance_lazy_star(&mut self, index: usize, start: usize) -> Option<usize> {
        let Operation::Star { class, memo_slot, .. } = &self.instructions[index].operation else {
            return None;
        };
        let (next_bytes, mut position) = (self.instructions[index + 1].first_bytes, start);
        while !next_bytes.matches_at(self.text, position)
            && let Some(next_position) = class.skip_character(self.text, position)
        {
            position = next_position;
        }
        self.step_count += position - start;
        memo_slot.iter().for_each(|slot| self.captures.slots[slot + 1] = position as u32);
        if let Some(next_position) = class.skip_character(self.text, position) {
            self.captures.stack.push(Frame::Lengthen { index: index as u32, position: next_position as u32 });
        }
        next_bytes.matches_at(self.text, position).then_some(position)
    }

    /// Returns the instruction and the position of the latest alternative above `stack_base`.
    #[inline(always)]
    fn pop_alternative(&mut self, stack_base: usize) -> Option<(usize, usize)> {
        while self.captures.stack.len() > stack_base {
            match self.captures.stack.pop()? {
                Frame::Resume { index, position } => return Some((index as usize, position as usize)),
                Frame::Restore { slot, value } => self.captures.slots[slot as usize] = value,
                Frame::Shorten { index, min_position, position } => {
                    let [index, min_position, position] =
                        [index, min_position, position].map(|value| value as usize);
                    let (first_bytes, text) = (self.instructions[index].first_bytes, self.text);
                    let end = (min_position..position)
                        .rfind(|&end| first_bytes.matches_at(text, end) && text.is_char_boundary(end));
                    self.step_count += position - end.unwrap_or(min_position);
                    if let Some(end) = end {
                        self.push_shorter_matches(index, min_position, end);
                        return Some((index, end));
                    }
                }
                Frame::Lengthen { index, position } => {
                    if let Some(end) = self.advance_lazy_star(index as usize, position as usize) {
                        return Some((index as usize + 1, end));
                    }
                }
            }
        }
        None
    }

    fn run_subprogram(
        &mut self,
        kind: SubprogramKind,
        index: usize,
        position: usize,
    ) -> Result<Option<usize>, LimitReached> {
        let (max_width, required_end) = match kind {
            SubprogramKind::Lookbehind(max_width) => (max_width, Some(position)),
            _ => (0, None),
        };
        let (stack_base, mut start) = (self.captures.stack.len(), position);
        for _ in 0..=max_width {
            if let Some(end) = self.run_program(index, start, required_end)? {
                self.step_count += self.captures.stack.len() - stack_base;
                let is_alternative = |frame: &mut Frame| !matches!(frame, Frame::Restore { .. });
                self.captures.stack.extract_if(stack_base.., is_alternative).for_each(drop);
                return Ok(Some(end));
            }
            let Some(previous_byte) = start.checked_sub(1) else { break };
            start = self.text.floor_char_boundary(previous_byte);
        }
        Ok(None)
    }

    fn skip_group_text(&mut self, group: usize, folding: CaseFolding, position: usize) -> Option<usize> {
        let (expected, mut rest) =
            (&self.text[self.captures.get_range(group)?], self.text[position..].chars());
        self.step_count += expected.len();
        let is_next = |expected: char| {
            rest.next()
                .is_some_and(|actual| folding.fold_character(actual) == folding.fold_character(expected))
        };
        expected.chars().all(is_next).then(|| self.text.len() - rest.as_str().len())
    }
}
