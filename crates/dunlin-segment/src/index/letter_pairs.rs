//! Which pairs of adjacent letters occur in each string column of a segment or a run.
//!
//! Most columns hold identifiers or a few names, so this rules them out for a word that names no field.
//!
//! Invariant: if a column has a token without a digit, every pair of adjacent ASCII letters of that token is listed.

use dunlin_core::check_step;

use super::{ColumnList, HeapSize, IndexSource};
use crate::analyzer::has_digit;
use crate::{ColumnId, ReadResult, RowGroup, ValueType};

const LETTER_COUNT: usize = 26;
/// A segment with more columns has no letter pairs.
const MAX_COLUMN_COUNT: usize = 4_096;
/// The only other characters whose lowercase form has an ASCII letter.
const ASCII_FOLDING_CHARACTERS: [&str; 2] = ["\u{130}", "\u{212a}"];

/// By byte: its position in the alphabet, or `LETTER_COUNT`.
const LETTER_INDEXES: [u8; 256] = {
    let (mut indexes, mut index) = ([LETTER_COUNT as u8; 256], 0);
    while index < LETTER_COUNT as u8 {
        (indexes[(b'a' + index) as usize], indexes[(b'A' + index) as usize]) = (index, index);
        index += 1;
    }
    indexes
};

/// By the first letter: a bit for each second letter.
type PairSet = [u32; LETTER_COUNT];

/// By column id.
pub struct LetterPairs(Vec<PairSet>);

fn add_pairs(text: &[u8], pairs: &mut PairSet) {
    let has_character = |character: &str| memchr::memmem::find(text, character.as_bytes()).is_some();
    if !text.is_ascii() && ASCII_FOLDING_CHARACTERS.into_iter().any(has_character) {
        return pairs.fill(u32::MAX);
    }
    // A store of a flag, unlike an update of a bit, does not wait for the previous one.
    let (mut flags, mut previous) = ([[false; 32]; 32], LETTER_COUNT);
    for &byte in text {
        let index = usize::from(LETTER_INDEXES[usize::from(byte)]) % 32;
        flags[std::mem::replace(&mut previous, index)][index] = true;
    }
    for (bits, flags) in pairs.iter_mut().zip(flags) {
        *bits |= flags.iter().rev().fold(0, |bits, &flag| bits << 1 | u32::from(flag));
    }
}

impl LetterPairs {
    pub(super) fn build(source: IndexSource) -> ReadResult<Option<Self>> {
        let mut sets = Vec::new();
        for column in source.find_columns_with_prefix("") {
            let column_index = column.id.0 as usize;
            if column_index >= MAX_COLUMN_COUNT {
                return Ok(None);
            }
            // The ids of the listed columns ascend with gaps. An unlisted column excludes no token.
            sets.resize(column_index, [u32::MAX; LETTER_COUNT]);
            let mut pairs = PairSet::default();
            let add_group = |group: RowGroup<'_>, _, id| {
                let strings = group.read_strings_without_variables(id)?;
                match strings.as_ref().map(|strings| strings.get_word_text()) {
                    Some(Some(text)) => check_step(text.len()).map(|()| add_pairs(text, &mut pairs))?,
                    Some(None) => pairs.fill(u32::MAX),
                    None => {}
                }
                Ok(true)
            };
            if column.value_type == ValueType::String {
                source.visit_groups(column, |_| true, add_group)?;
            }
            sets.push(pairs);
        }
        Ok(Some(Self(sets)))
    }

    /// Whether [`Self::may_have_token`] can be false for `token`.
    pub fn can_exclude_token(token: &str) -> bool {
        token.len() > 1 && !has_digit(token.as_bytes())
    }

    /// False guarantees that no value of the string `column` has the analyzed `token`.
    pub fn may_have_token(&self, column: ColumnId, token: &str) -> bool {
        let Some(pairs) = self.0.get(column.0 as usize).filter(|_| Self::can_exclude_token(token)) else {
            return true;
        };
        token.as_bytes().windows(2).all(|bytes| {
            let [first, second] = [0, 1].map(|index| usize::from(LETTER_INDEXES[usize::from(bytes[index])]));
            second == LETTER_COUNT || pairs.get(first).is_none_or(|bits| bits >> second & 1 != 0)
        })
    }
}

impl HeapSize for LetterPairs {
    fn get_heap_size(&self) -> usize {
        size_of_val(&self.0[..])
    }
}
