//! The literals that every match of a program contains. A search tries only the starts that are near one.

use memchr::memmem::Finder;

use super::compile::{Instruction, Operation, SubprogramKind};

/// Further literals would rarely rule out another text.
const MAX_LITERAL_COUNT: usize = 16;

#[derive(Debug)]
pub(super) struct RequiredLiteral {
    pub finder: Finder<'static>,
    /// The most bytes between the start of a match and this literal, or `usize::MAX`.
    pub max_offset: usize,
}

/// The one that narrows a search most is the first.
pub(super) fn list_required_literals(instructions: &[Instruction]) -> Vec<RequiredLiteral> {
    // By instruction: the most bytes that a match has consumed before it.
    let mut max_offsets = vec![0_usize; instructions.len() + 1];
    // Some path skips each instruction before `skipped_end`.
    let (mut literals, mut skipped_end, mut has_passed_loop) = (Vec::new(), 0, false);
    for (index, Instruction { operation, .. }) in instructions.iter().enumerate() {
        let (max_offset, next) = (if has_passed_loop { usize::MAX } else { max_offsets[index] }, index + 1);
        let literal = match operation {
            Operation::Literal(bytes) => Some(bytes.clone()),
            Operation::Characters { class, min_count: 1.., .. } => {
                class.find_only_character().map(|character| character.to_string().into_bytes())
            }
            _ => None,
        };
        literals.extend(
            literal
                .filter(|bytes| skipped_end <= index && !bytes.is_empty())
                .map(|bytes| (bytes, max_offset)),
        );
        let (targets, byte_count) = match *operation {
            Operation::Literal(ref bytes) => ([next; 2], bytes.len()),
            Operation::Characters { ref class, max_count, .. } => {
                ([next; 2], max_count.saturating_mul(class.get_max_length()))
            }
            Operation::Star { .. } | Operation::Backreference { .. } => ([next; 2], usize::MAX),
            Operation::Split(first, second) => ([first, second], 0),
            Operation::Jump(target) => ([target; 2], 0),
            Operation::Subprogram { kind: SubprogramKind::Atomic, .. } => ([next; 2], 0),
            Operation::ExitIfEmpty { exit, .. } | Operation::Subprogram { exit, .. } => ([next, exit], 0),
            Operation::Save { .. } | Operation::Assertion(_) | Operation::Peek { .. } | Operation::Match => {
                ([next; 2], 0)
            }
        };
        for target in targets {
            (skipped_end, has_passed_loop) = (skipped_end.max(target), has_passed_loop || target <= index);
            max_offsets[target] = max_offsets[target].max(max_offset.saturating_add(byte_count));
        }
    }
    literals.sort_by_key(|(bytes, max_offset)| (std::cmp::Reverse(bytes.len().min(4)), *max_offset));
    literals.dedup_by(|later, earlier| later.0 == earlier.0);
    let create_literal = |(bytes, max_offset): (Vec<u8>, usize)| RequiredLiteral {
        finder: Finder::new(&bytes).into_owned(),
        max_offset,
    };
    literals.into_iter().take(MAX_LITERAL_COUNT).map(create_literal).collect()
}
