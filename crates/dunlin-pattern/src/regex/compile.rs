//! Compiles a syntax tree to instructions.

use std::sync::Arc;

use dunlin_core::{HashMap, Result, format_error};

use super::assertion::Assertion;
use super::charge_memory;
use super::class::{ByteSet, CharacterClass};
use super::folding::CaseFolding;
use super::literals::{RequiredLiteral, list_required_literals};
use super::parse::ParsedPattern;
use super::syntax::{Expression, Repetition};

const MAX_LOOKBEHIND_CHARACTERS: usize = 1_024;

#[derive(Debug)]
pub(super) struct Program {
    pub instructions: Vec<Instruction>,
    pub required_literals: Vec<RequiredLiteral>,
    pub group_count: usize,
    /// Two for each group, then those of loops.
    pub slot_count: usize,
    pub memory_bytes: usize,
}

#[derive(Debug)]
pub(super) struct Instruction {
    pub operation: Operation,
    pub first_bytes: ByteSet,
}

/// A `usize` without a name is the index of an instruction.
#[derive(Debug)]
#[repr(u8)]
pub(super) enum Operation {
    Literal(Vec<u8>),
    /// `min_count` characters, and then greedily up to `max_count`.
    Characters {
        class: Arc<CharacterClass>,
        min_count: usize,
        max_count: usize,
    },
    /// Any number of characters. `memo_slot` and the next slot hold the positions at which the following instruction was
    /// already tried, which keeps a failing search linear.
    Star {
        class: Arc<CharacterClass>,
        is_greedy: bool,
        memo_slot: Option<usize>,
    },
    /// Tries the first, then the second.
    Split(usize, usize),
    Jump(usize),
    Save {
        slot: usize,
    },
    /// Leaves a loop whose iteration started at the position in `slot` and matched nothing.
    ExitIfEmpty {
        slot: usize,
        exit: usize,
    },
    Assertion(Assertion),
    Backreference {
        group: usize,
        folding: CaseFolding,
    },
    /// A lookaround for one character.
    Peek {
        class: Arc<CharacterClass>,
        is_behind: bool,
        is_negated: bool,
    },
    /// Runs the following instructions up to their `Match`, and never backtracks into them.
    Subprogram {
        kind: SubprogramKind,
        is_negated: bool,
        exit: usize,
    },
    Match,
}

#[derive(Clone, Copy, Debug)]
pub(super) enum SubprogramKind {
    Atomic,
    Lookahead,
    /// With the longest match in characters.
    Lookbehind(u32),
}

/// Whether a `Star` may skip the positions that an earlier visit of it covers. For a greedy one, those have failed if
/// the search has advanced since. For a lazy one, they have failed if no loop contains it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Memoization {
    None,
    Greedy,
    All,
}

struct Compiler {
    program: Program,
    /// The classes of repeated literals.
    classes: HashMap<char, Arc<CharacterClass>>,
}

pub(super) fn compile_program(pattern: &ParsedPattern) -> Result<Program> {
    let program = Program {
        instructions: Vec::new(),
        required_literals: Vec::new(),
        group_count: pattern.group_count,
        slot_count: 2 * pattern.group_count + 2,
        memory_bytes: pattern.class_bytes,
    };
    let mut compiler = Compiler { program, classes: HashMap::default() };
    let memoization = if pattern.has_backreference { Memoization::None } else { Memoization::All };
    compiler.compile_expression(&pattern.root, memoization)?;
    compiler.add_operation(Operation::Match);
    compute_first_bytes(&mut compiler.program.instructions);
    compiler.program.required_literals = list_required_literals(&compiler.program.instructions);
    compiler.program.memory_bytes += size_of_val(&compiler.program.required_literals[..]);
    Ok(compiler.program)
}

impl Compiler {
    fn add_operation(&mut self, operation: Operation) -> usize {
        self.program.instructions.push(Instruction { operation, first_bytes: ByteSet::ALL });
        self.program.memory_bytes += size_of::<Instruction>();
        self.program.instructions.len() - 1
    }

    fn get_next_index(&self) -> usize {
        self.program.instructions.len()
    }

    fn replace_operation(&mut self, index: usize, operation: Operation) {
        self.program.instructions[index].operation = operation;
    }

    fn allocate_slots(&mut self, count: usize) -> usize {
        self.program.slot_count += count;
        self.program.slot_count - count
    }

    /// `None` unless `expression` matches exactly one character.
    fn find_class(&mut self, expression: &Expression) -> Option<Arc<CharacterClass>> {
        match *expression {
            Expression::Class(ref class) => Some(class.clone()),
            Expression::Literal(character) => {
                let create_class = || {
                    let class = CharacterClass::new(vec![(character, character)]);
                    self.program.memory_bytes += class.estimate_memory_bytes();
                    Arc::new(class)
                };
                Some(self.classes.entry(character).or_insert_with(create_class).clone())
            }
            _ => None,
        }
    }

    fn compile_expression(&mut self, expression: &Expression, memoization: Memoization) -> Result<()> {
        // The addition also bounds the repetitions of an expression without instructions.
        charge_memory(&mut self.program.memory_bytes, 8)?;
        let operation = match *expression {
            Expression::Literal(character) => Operation::Literal(character.to_string().into_bytes()),
            Expression::Class(ref class) => {
                Operation::Characters { class: class.clone(), min_count: 1, max_count: 1 }
            }
            Expression::Assertion(assertion) => Operation::Assertion(assertion),
            Expression::Sequence(ref children) => return self.compile_sequence(children, memoization),
            Expression::Alternatives(ref children) => {
                return self.compile_alternatives(children, memoization);
            }
            Expression::Group(number, ref child) => {
                self.add_operation(Operation::Save { slot: 2 * number });
                self.compile_expression(child, memoization)?;
                Operation::Save { slot: 2 * number + 1 }
            }
            Expression::Repetition(ref child, repetition) => {
                return self.compile_repetition(child, repetition, memoization);
            }
            Expression::Lookaround { ref child, is_behind, is_negated } => {
                return self.compile_lookaround(child, is_behind, is_negated);
            }
            Expression::Atomic(ref child) => {
                return self.compile_subprogram(child, SubprogramKind::Atomic, false);
            }
            Expression::Backreference { group, folding } => Operation::Backreference { group, folding },
        };
        self.add_operation(operation);
        Ok(())
    }

    fn compile_sequence(&mut self, children: &[Expression], memoization: Memoization) -> Result<()> {
        fn get_literal(expression: &Expression) -> Option<char> {
            if let Expression::Literal(character) = expression { Some(*character) } else { None }
        }
        for run in children.chunk_by(|left, right| get_literal(left).and(get_literal(right)).is_some()) {
            if let [only] = run {
                self.compile_expression(only, memoization)?;
            } else {
                let text: String = run.iter().filter_map(get_literal).collect();
                charge_memory(&mut self.program.memory_bytes, text.len())?;
                self.add_operation(Operation::Literal(text.into_bytes()));
            }
        }
        Ok(())
    }

    fn compile_alternatives(&mut self, children: &[Expression], memoization: Memoization) -> Result<()> {
        let Some((last, others)) = children.split_last() else { return Ok(()) };
        let mut jumps = Vec::new();
        for child in others {
            let split = self.add_operation(Operation::Match);
            self.compile_expression(child, memoization)?;
            jumps.push(self.add_operation(Operation::Match));
            self.replace_operation(split, Operation::Split(split + 1, self.get_next_index()));
        }
        self.compile_expression(last, memoization)?;
        jumps
            .into_iter()
            .for_each(|jump| self.replace_operation(jump, Operation::Jump(self.get_next_index())));
        Ok(())
    }

    fn compile_repetition(
        &mut self,
        child: &Expression,
        repetition: Repetition,
        memoization: Memoization,
    ) -> Result<()> {
        let Repetition { min_count, max_count, is_greedy, ends_at_empty_iteration } = repetition;
        let is_unbounded = max_count == usize::MAX;
        if let Some(class) = self.find_class(child).filter(|_| is_greedy || is_unbounded) {
            let max_count = if is_unbounded { min_count } else { max_count };
            if max_count > 0 {
                self.add_operation(Operation::Characters { class: class.clone(), min_count, max_count });
            }
            if is_unbounded {
                let is_memoized =
                    memoization >= if is_greedy { Memoization::Greedy } else { Memoization::All };
                let memo_slot = is_memoized.then(|| self.allocate_slots(2));
                self.add_operation(Operation::Star { class, is_greedy, memo_slot });
            }
            return Ok(());
        }
        let (mut splits, mut empty_checks) = (Vec::new(), Vec::new());
        let may_be_empty = max_count > 1 && child.measure_width().0 == 0;
        for iteration in 0..if is_unbounded { min_count + 1 } else { max_count } {
            let is_loop = is_unbounded && iteration == min_count;
            if iteration >= min_count {
                splits.push(self.add_operation(Operation::Match));
            }
            if may_be_empty && (is_loop || ends_at_empty_iteration) {
                let slot = self.allocate_slots(1);
                self.add_operation(Operation::Save { slot });
                self.compile_expression(child, Memoization::None)?;
                empty_checks.push((self.add_operation(Operation::Match), slot));
            } else {
                self.compile_expression(
                    child,
                    if is_loop { memoization.min(Memoization::Greedy) } else { memoization },
                )?;
            }
            if is_loop {
                self.add_operation(Operation::Jump(splits[0]));
            }
        }
        let exit = self.get_next_index();
        for (index, slot) in empty_checks {
            self.replace_operation(index, Operation::ExitIfEmpty { slot, exit });
        }
        for split in splits {
            let (first, second) = if is_greedy { (split + 1, exit) } else { (exit, split + 1) };
            self.replace_operation(split, Operation::Split(first, second));
        }
        Ok(())
    }

    fn compile_lookaround(&mut self, child: &Expression, is_behind: bool, is_negated: bool) -> Result<()> {
        if let Some(class) = self.find_class(child) {
            self.add_operation(Operation::Peek { class, is_behind, is_negated });
            return Ok(());
        }
        let kind = match child.measure_width().1 {
            _ if !is_behind => SubprogramKind::Lookahead,
            width @ ..=MAX_LOOKBEHIND_CHARACTERS => SubprogramKind::Lookbehind(width as u32),
            _ => {
                return Err(format_error!(
                    Unsupported,
                    "a lookbehind may match at most {MAX_LOOKBEHIND_CHARACTERS} characters"
                ));
            }
        };
        self.compile_subprogram(child, kind, is_negated)
    }

    fn compile_subprogram(
        &mut self,
        child: &Expression,
        kind: SubprogramKind,
        is_negated: bool,
    ) -> Result<()> {
        let start = self.add_operation(Operation::Match);
        self.compile_expression(child, Memoization::None)?;
        let exit = self.add_operation(Operation::Match) + 1;
        self.replace_operation(start, Operation::Subprogram { kind, is_negated, exit });
        Ok(())
    }
}

/// The sets start full and only shrink, so they are supersets after each pass. The second pass refines those of loops.
fn compute_first_bytes(instructions: &mut [Instruction]) {
    for index in (0..2).flat_map({
        let count = instructions.len();
        move |_| (0..count).rev()
    }) {
        let get_bytes = |index: usize| instructions[index].first_bytes;
        instructions[index].first_bytes = match &instructions[index].operation {
            Operation::Literal(bytes) if let Some(&byte) = bytes.first() => ByteSet::from_bytes([byte]),
            Operation::Characters { class, min_count: 1.., .. } => class.first_bytes,
            Operation::Characters { class, .. } | Operation::Star { class, .. } => {
                class.first_bytes.merge_with(get_bytes(index + 1))
            }
            Operation::Split(first, second) => get_bytes(*first).merge_with(get_bytes(*second)),
            Operation::ExitIfEmpty { exit, .. } => get_bytes(*exit).merge_with(get_bytes(index + 1)),
            Operation::Subprogram { kind: SubprogramKind::Atomic, .. } => get_bytes(index + 1),
            Operation::Jump(exit) | Operation::Subprogram { exit, .. } => get_bytes(*exit),
            Operation::Backreference { .. } | Operation::Match => ByteSet::ALL,
            _ => get_bytes(index + 1),
        };
    }
}
