//! A summary of the parts of a column's compound tokens, which tells when a fragment can only match a whole token.
//!
//! A part is a maximal run of ASCII letters and digits in a lowercased token. A unit is a part or any other byte.
//! A compound token has a digit and several units, as `blk_123` and `10.0.0.1` do.
//!
//! Invariant: if a fragment matches inside a longer token, each of its parts is a part of that token, and the token
//! has more units. The sketch maps the class of each part to the most units of any compound token with such a part.
//! A fragment across the split of a long word is in no token, so a column that may have one has the greatest count in every class.
//! Segments store sketches, so a change to the classes is a format change.

use wide::u8x16;
use xxhash_rust::xxh3::xxh3_64;

use super::strings::Entries;
use crate::StringColumn;
use crate::analyzer::{MAX_TOKEN_CHARACTERS, convert_to_lowercase_bytes, visit_token_spans};
use crate::packed::StringTable;

/// Parts with a digit are too many to hash, so their class is their length, up to this, and whether they have a letter.
const LENGTH_CLASS_COUNT: usize = 48;
const CLASS_COUNT: usize = 256;

pub(crate) fn list_parts(token: &[u8]) -> impl Iterator<Item = &[u8]> {
    token.split(|byte| !byte.is_ascii_alphanumeric()).filter(|part| !part.is_empty())
}

/// Saturates at 255.
fn count_units(token: &[u8]) -> u8 {
    let pairs = token.iter().zip(token.iter().skip(1));
    let joined_count =
        pairs.filter(|(left, right)| left.is_ascii_alphanumeric() & right.is_ascii_alphanumeric()).count();
    u8::try_from(token.len() - joined_count).unwrap_or(u8::MAX)
}

/// A part without a digit has two hashed classes, as in a Bloom filter. Any other has one, twice.
fn classify_part(part: &[u8]) -> [u8; 2] {
    let digit_count = part.iter().filter(|byte| byte.is_ascii_digit()).count();
    if digit_count > 0 {
        let length_class = part.len().min(LENGTH_CLASS_COUNT) - 1;
        return [(2 * length_class + usize::from(digit_count < part.len())) as u8; 2];
    }
    let (hash, first_class) = (xxh3_64(part), 2 * LENGTH_CLASS_COUNT as u32);
    [hash as u32, (hash >> 32) as u32]
        .map(|half| (first_class + half % (CLASS_COUNT as u32 - first_class)) as u8)
}

/// Calls `visit` with each entry that has punctuation which a token can contain, or a byte that is not ASCII.
fn visit_joined_entries<'a>(table: &StringTable<'a>, mut visit: impl FnMut(&'a [u8])) {
    let (bytes, mut position, mut ordinal) = (table.as_bytes(), 0, 0);
    while let Some(rest) = bytes.get(position..).filter(|rest| !rest.is_empty()) {
        let pad_block = || std::array::from_fn(|index| *rest.get(index).unwrap_or(&0));
        let block = u8x16::from_array(rest.first_chunk().copied().unwrap_or_else(pad_block));
        let joiners = crate::analyzer::JOINERS.iter();
        let mask =
            joiners.fold(block, |flags, &joiner| flags | block.simd_eq(u8x16::splat(joiner))).to_bitmask();
        if mask == 0 {
            position += 16;
            continue;
        }
        position += mask.trailing_zeros() as usize;
        ordinal = table.offsets.find_range(ordinal, position as u32);
        visit(table.get(ordinal));
        position = (table.offsets.get_range(ordinal, bytes.len() as u32).end as usize).max(position + 1);
    }
}

impl StringColumn<'_> {
    /// False if no fragment can start inside a token and continue after that token's split. `self` has its variables.
    pub(crate) fn may_have_split_fragments(&self) -> bool {
        let is_split = |token: &[u8]| {
            token.len() >= MAX_TOKEN_CHARACTERS && !token.iter().all(u8::is_ascii_alphanumeric)
        };
        let has_split_token = |text: &[u8]| {
            let mut is_found = false;
            if text.len() > MAX_TOKEN_CHARACTERS {
                visit_token_spans(text, |span, _| is_found |= is_split(&text[span]));
            }
            is_found
        };
        match &self.entries {
            Entries::Hex(_) => false,
            Entries::Plain(table) => (0..table.len()).any(|ordinal| has_split_token(table.get(ordinal))),
            Entries::Text(text) => {
                (0..text.get_word_count()).any(|piece| is_split(text.split_word(piece).1))
                    || (0..text.variables.len()).any(|variable| is_split(text.variables.get(variable)))
            }
            Entries::StaleText(_) => {
                let entry = &mut Vec::new();
                (0..self.get_entry_count())
                    .any(|ordinal| has_split_token(self.get_entry_bytes(ordinal, entry)))
            }
        }
    }
}

/// Pairs of a class and a unit count, ascending by class.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct PartSketch(pub Box<[[u8; 2]]>);

impl PartSketch {
    /// Also calls `visit_part` with every part of the compound tokens. `column` has its variables.
    pub fn from_column(column: &StringColumn<'_>, mut visit_part: impl FnMut(&[u8])) -> Self {
        let (mut unit_counts, mut buffer) = ([0; CLASS_COUNT], String::new());
        let mut add_token = |token: &[u8]| {
            let token = convert_to_lowercase_bytes(token, &mut buffer);
            let unit_count = count_units(token);
            if unit_count > 1 {
                for class in list_parts(token).inspect(|part| visit_part(part)).flat_map(classify_part) {
                    unit_counts[usize::from(class)] = unit_count.max(unit_counts[usize::from(class)]);
                }
            }
        };
        let mut add_text = |text: &[u8]| {
            visit_token_spans(text, |span, has_digit| {
                if has_digit {
                    add_token(&text[span]);
                }
            })
        };
        match &column.entries {
            Entries::Hex(_) => {}
            Entries::Plain(table) => visit_joined_entries(table, add_text),
            Entries::Text(text) => visit_joined_entries(&text.variables, add_token),
            Entries::StaleText(_) => {
                let entry = &mut Vec::new();
                (0..column.get_entry_count())
                    .for_each(|ordinal| add_text(column.get_entry_bytes(ordinal, entry)));
            }
        }
        if column.may_have_split_fragments() {
            unit_counts.fill(u8::MAX);
        }
        Self((0..=u8::MAX).zip(unit_counts).filter(|pair| pair.1 > 0).map(Into::into).collect())
    }

    /// True if [`StringColumn::may_have_split_fragments`] is.
    pub fn is_saturated(&self) -> bool {
        self.0.len() == CLASS_COUNT && self.0.iter().all(|pair| pair[1] == u8::MAX)
    }

    /// The least sketch of a column in which `token` matches inside a longer one.
    pub fn from_fragment(token: &[u8]) -> Self {
        let unit_count = count_units(token).saturating_add(1);
        let mut pairs: Vec<_> =
            list_parts(token).flat_map(classify_part).map(|class| [class, unit_count]).collect();
        pairs.sort_unstable();
        pairs.dedup();
        Self(pairs.into())
    }

    /// False if `fragment`, a result of [`Self::from_fragment`], matches inside no longer token that has a digit.
    #[inline]
    pub fn may_contain(&self, fragment: &Self) -> bool {
        fragment.0.iter().all(|&[class, unit_count]| {
            self.0
                .binary_search_by_key(&class, |pair| pair[0])
                .is_ok_and(|index| self.0[index][1] >= unit_count)
        })
    }
}
