//! The tokens of a string column that have no digit. Reading them needs no variables.

use super::StringColumn;
use super::strings::Entries;
use crate::PackedArray;
use crate::analyzer::{convert_to_lowercase_bytes, has_digit};
use crate::packed::append_range;

/// No UTF-8 text has these bytes.
pub(crate) const TOKEN_SEPARATOR: u8 = 0xff;
const TOKEN_WITH_DIGIT: u8 = 0xfe;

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
        let template_ids = self
            .get_ordinals()
            .map_or(text.template_ids, |ordinals| text.template_ids.look_up_all(ordinals, buffer));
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
}

/// Writes the analyzed tokens of entries, each between two [`TOKEN_SEPARATOR`]s. All tokens with a digit are equal.
pub(crate) struct WordEncoder<'a> {
    column: &'a StringColumn<'a>,
    /// For text: the token and the separator of each piece, back to back.
    tokens: Vec<u8>,
    token_bounds: Vec<usize>,
    buffer: Vec<u8>,
    output: Vec<u8>,
}

fn append_token(token: Option<&[u8]>, output: &mut Vec<u8>) {
    output.extend_from_slice(token.unwrap_or(&[TOKEN_WITH_DIGIT]));
    output.push(TOKEN_SEPARATOR);
}

impl<'a> WordEncoder<'a> {
    pub fn new(column: &'a StringColumn<'a>) -> Self {
        let (mut tokens, mut token_bounds, mut lowercase) = (Vec::new(), vec![0], String::new());
        if let Entries::Text(text) = &column.entries {
            for piece in 0..text.pieces.len() {
                if piece < text.get_word_count() {
                    append_token(
                        Some(convert_to_lowercase_bytes(text.split_word(piece).1, &mut lowercase)),
                        &mut tokens,
                    );
                } else if text.is_placeholder(piece) {
                    append_token(None, &mut tokens);
                }
                token_bounds.push(tokens.len());
            }
        }
        Self { column, tokens, token_bounds, buffer: Vec::new(), output: Vec::new() }
    }

    /// `code` is one of [`StringColumn::compute_word_codes`], or without those a value index.
    pub fn encode_words(&mut self, code: u32) -> &[u8] {
        let output = &mut self.output;
        output.clear();
        output.push(TOKEN_SEPARATOR);
        let Entries::Text(text) = &self.column.entries else {
            crate::tokenize(self.column.get_entry(code, &mut self.buffer), |token, _| {
                append_token(Some(token.as_bytes()).filter(|token| !has_digit(token)), output)
            });
            return output;
        };
        for element in text.get_element_range(code) {
            let piece = text.elements.get_u32(element) as usize;
            if let Some(&[start, end]) = self.token_bounds.get(piece..).and_then(<[usize]>::first_chunk) {
                append_range(&self.tokens, start..end, output);
            }
        }
        output
    }
}
