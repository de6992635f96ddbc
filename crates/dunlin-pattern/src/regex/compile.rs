//! Compiles a syntax tree to instructions.

use std::sync::Arc;

use dunlin_core::{HashMap, Result, format_error};
use fancy_regex::{Assertion, Expr, LookAround};

use super::Dialect;
use super::class::{ByteSet, CharacterClass};
use super::literals::{RequiredLiteral, list_required_literals};

const MAX_PROGRAM_BYTES: usize = 8 << 20;
const MAX_LOOKBEHIND_CHARACTERS: usize = 1_024;

#[derive(Debug)]
pub(super) struct Program {
    pub instructions: Vec<Instruction>,
    pub required_literals: Vec<RequiredLiteral>,
    pub group_count: usize,
    /// Two for each group, then those of loops.
    pub slot_count: usize,
    pub dialect: Dialect,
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
        ignores_case: bool,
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
    classes: HashMap<(String, bool), Arc<CharacterClass>>,
    /// By the address of the group's expression, which a repetition compiles several times.
    group_numbers: HashMap<*const Expr, usize>,
}

pub(super) fn compile_program(root: &Expr, dialect: Dialect) -> Result<Program> {
    let (mut group_numbers, mut memoization, mut pending) =
        (HashMap::default(), Memoization::All, vec![root]);
    while let Some(expression) = pending.pop() {
        match expression {
            Expr::Group(_) => drop(group_numbers.insert(&raw const *expression, group_numbers.len() + 1)),
            Expr::Backref { .. } => memoization = Memoization::None,
            _ => {}
        }
        let first_child = pending.len();
        pending.extend(expression.children_iter());
        pending[first_child..].reverse();
    }
    let group_count = group_numbers.len();
    let program = Program {
        instructions: Vec::new(),
        required_literals: Vec::new(),
        group_count,
        slot_count: 2 * group_count + 2,
        dialect,
        memory_bytes: 0,
    };
    let mut compiler = Compiler { program, classes: HashMap::default(), group_numbers };
    compiler.compile_expression(root, memoization)?;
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
    fn find_class(&mut self, expression: &Expr) -> Result<Option<Arc<CharacterClass>>> {
        let key = match expression {
            Expr::Any { newline: true, .. } => ("(?s:.)".to_owned(), false),
            Expr::Any { .. } if self.program.dialect == Dialect::Java => {
                (r"[^\n\r\x{85}\x{2028}\x{2029}]".to_owned(), false)
            }
            Expr::Any { .. } => (".".to_owned(), false),
            Expr::Delegate { inner, casei } => (inner.clone(), *casei),
            Expr::Literal { val, casei } if val.chars().count() == 1 => (regex_syntax::escape(val), *casei),
            // The parser reads `\<` and `\>` as assertions, which neither dialect does.
            Expr::Assertion(Assertion::LeftWordBoundary) => ("<".to_owned(), false),
            Expr::Assertion(Assertion::RightWordBoundary) => (">".to_owned(), false),
            _ => return Ok(None),
        };
        if !self.classes.contains_key(&key) {
            let class = CharacterClass::parse(&key.0, key.1)?;
            self.program.memory_bytes += class.estimate_memory_bytes();
            self.classes.insert(key.clone(), Arc::new(class));
        }
        Ok(self.classes.get(&key).cloned())
    }

    fn compile_expression(&mut self, expression: &Expr, memoization: Memoization) -> Result<()> {
        // The addition also bounds the repetitions of an expression without instructions.
        self.program.memory_bytes += 8;
        if self.program.memory_bytes > MAX_PROGRAM_BYTES {
            return Err(format_error!(
                LimitExceeded,
                "the compiled pattern exceeds the limit of {MAX_PROGRAM_BYTES} bytes"
            ));
        }
        let operation = match expression {
            Expr::Literal { val, casei: false } => Operation::Literal(val.clone().into_bytes()),
            _ if let Some(class) = self.find_class(expression)? => {
                Operation::Characters { class, min_count: 1, max_count: 1 }
            }
            Expr::Literal { val, casei } => {
                let mut literals =
                    val.chars().map(|character| Expr::Literal { val: character.into(), casei: *casei });
                return literals.try_for_each(|literal| self.compile_expression(&literal, memoization));
            }
            Expr::Empty => return Ok(()),
            Expr::Assertion(assertion) => Operation::Assertion(*assertion),
            Expr::Concat(children) => return self.compile_sequence(children, memoization),
            Expr::Alt(children) => return self.compile_alternatives(children, memoization),
            Expr::Group(child) => {
                let slot = 2 * self.group_numbers[&&raw const *expression];
                self.add_operation(Operation::Save { slot });
                self.compile_expression(child, memoization)?;
                Operation::Save { slot: slot + 1 }
            }
            Expr::Repeat { child, lo, hi, greedy } => {
                return self.compile_repetition(child, (*lo, *hi), *greedy, memoization);
            }
            Expr::LookAround(child, kind) => return self.compile_lookaround(child, *kind),
            Expr::AtomicGroup(child) => return self.compile_subprogram(child, SubprogramKind::Atomic, false),
            Expr::Backref { group, casei } if (1..=self.program.group_count).contains(group) => {
                Operation::Backreference { group: *group, ignores_case: *casei }
            }
            _ => {
                return Err(format_error!(
                    Unsupported,
                    r"a regular expression cannot have \G, \K, \R, a conditional, recursion or a reference to a missing group"
                ));
            }
        };
        self.add_operation(operation);
        Ok(())
    }

    fn compile_sequence(&mut self, children: &[Expr], memoization: Memoization) -> Result<()> {
        fn get_literal(expression: &Expr) -> Option<&str> {
            if let Expr::Literal { val, casei: false } = expression { Some(val) } else { None }
        }
        for run in children.chunk_by(|left, right| get_literal(left).and(get_literal(right)).is_some()) {
            let val: String = run.iter().filter_map(get_literal).collect();
            self.program.memory_bytes += val.len();
            let literal = Expr::Literal { val, casei: false };
            self.compile_expression(if let [only] = run { only } else { &literal }, memoization)?;
        }
        Ok(())
    }

    fn compile_alternatives(&mut self, children: &[Expr], memoization: Memoization) -> Result<()> {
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
        child: &Expr,
        (min_count, max_count): (usize, usize),
        is_greedy: bool,
        memoization: Memoization,
    ) -> Result<()> {
        if min_count > max_count {
            return Err(format_error!(
                InvalidArgument,
                "the repetition {{{min_count},{max_count}}} is invalid"
            ));
        }
        let is_unbounded = max_count == usize::MAX;
        if let Some(class) = self.find_class(child)?.filter(|_| is_greedy || is_unbounded) {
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
        (0..min_count).try_for_each(|_| self.compile_expression(child, memoization))?;
        let mut splits = Vec::new();
        if is_unbounded {
            splits.push(self.add_operation(Operation::Match));
            if measure_width(child).0 > 0 {
                self.compile_expression(child, memoization.min(Memoization::Greedy))?;
            } else {
                let slot = self.allocate_slots(1);
                self.add_operation(Operation::Save { slot });
                self.compile_expression(child, Memoization::None)?;
                self.add_operation(Operation::ExitIfEmpty { slot, exit: self.get_next_index() + 2 });
            }
            self.add_operation(Operation::Jump(splits[0]));
        } else {
            for _ in min_count..max_count {
                splits.push(self.add_operation(Operation::Match));
                self.compile_expression(child, memoization)?;
            }
        }
        let exit = self.get_next_index();
        for split in splits {
            let (first, second) = if is_greedy { (split + 1, exit) } else { (exit, split + 1) };
            self.replace_operation(split, Operation::Split(first, second));
        }
        Ok(())
    }

    fn compile_lookaround(&mut self, child: &Expr, kind: LookAround) -> Result<()> {
        let is_behind = matches!(kind, LookAround::LookBehind | LookAround::LookBehindNeg);
        let is_negated = matches!(kind, LookAround::LookAheadNeg | LookAround::LookBehindNeg);
        if let Some(class) = self.find_class(child)? {
            self.add_operation(Operation::Peek { class, is_behind, is_negated });
            return Ok(());
        }
        let kind = match measure_width(child).1 {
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

    fn compile_subprogram(&mut self, child: &Expr, kind: SubprogramKind, is_negated: bool) -> Result<()> {
        let start = self.add_operation(Operation::Match);
        self.compile_expression(child, Memoization::None)?;
        let exit = self.add_operation(Operation::Match) + 1;
        self.replace_operation(start, Operation::Subprogram { kind, is_negated, exit });
        Ok(())
    }
}

/// The least and the most characters that `expression` matches.
fn measure_width(expression: &Expr) -> (usize, usize) {
    let widths = expression.children_iter().map(measure_width);
    match expression {
        Expr::Any { .. }
        | Expr::Delegate { .. }
        | Expr::Assertion(Assertion::LeftWordBoundary | Assertion::RightWordBoundary) => (1, 1),
        Expr::Literal { val, .. } => (val.chars().count(), val.chars().count()),
        Expr::LookAround(..) => (0, 0),
        Expr::Backref { .. } => (0, usize::MAX),
        Expr::Alt(_) => {
            widths.reduce(|left, right| (left.0.min(right.0), left.1.max(right.1))).unwrap_or_default()
        }
        Expr::Repeat { child, lo, hi, .. } => {
            let (min_width, max_width) = measure_width(child);
            (min_width.saturating_mul(*lo), max_width.saturating_mul(*hi))
        }
        _ => widths.fold((0, 0), |sum, width| (sum.0.saturating_add(width.0), sum.1.saturating_add(width.1))),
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
