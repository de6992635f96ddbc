//! The tokens of a string column that have no digit. Reading them needs no variables.

use super::StringColumn;
use super::strings::Entries;
use crate::PackedArray;
use crate::analyzer::{convert_to_lowercase_bytes, has_digit};

impl<'a> StringColumn<'a> {
    /// A code by value index, and the number of codes. Values with equal codes have equal words. The codes of text are its
    /// templates, which are far fewer than its entries.
    pub(crate) fn compute_word_codes<'b>(
        &'b self,
        buffer: &'b mut Vec<u8>,
    ) -> Option<(PackedArray<'b>, u32)> {
        let Entries::Text(text) = &self.entries else {
            return Some((self.get_ordinals()?, self.get_entry_count()));
        };
        let template_ids = self.get_ordinals().map_or(text.template_ids, |ordinals| {
            buffer.clear();
            buffer.resize(4 * ordinals.len() as usize, 0);
            for (index, bytes) in (0..).zip(buffer.as_chunks_mut().0) {
                *bytes = text.template_ids.get_u32(self.get_ordinal(index)).to_le_bytes();
            }
            PackedArray::new(buffer, ordinals.len(), 4)
        });
        Some((template_ids, text.template_offsets.get_range_count()))
    }

    /// Bytes in which each pair of adjacent ASCII letters of the tokens without a digit occurs, in any case. `None` if
    /// they are not stored.
    pub(crate) fn get_word_text(&self) -> Option<&'a [u8]> {
        match &self.entries {
            Entries::Plain(table) => Some(table.as_bytes()),
            Entries::Hex(_) => Some(b"aabacadaeafbbcbdbebfccdcecfddedfeeffa"),
            Entries::Text(text) => Some(text.pieces.as_bytes()),
            Entries::StaleText(_) => None,
        }
    }

    /// Calls `visit` with each analyzed token of an entry, or with `None` if it has a digit.
    pub(crate) fn visit_words(
        &self,
        ordinal: u32,
        buffer: &mut Vec<u8>,
        mut visit: impl FnMut(Option<&[u8]>),
    ) {
        let Entries::Text(text) = &self.entries else {
            return crate::tokenize(self.get_entry(ordinal, buffer), |token, _| {
                visit(Some(token.as_bytes()).filter(|token| !has_digit(token)))
            });
        };
        let mut lowercase = String::new();
        for element in text.get_element_range(text.template_ids.get_u32(ordinal)) {
            let piece = text.elements.get_u32(element);
            if piece < text.get_word_count() {
                visit(Some(convert_to_lowercase_bytes(text.split_word(piece).1, &mut lowercase)));
            } else if text.is_placeholder(piece) {
                visit(None);
            }
        }
    }
}
