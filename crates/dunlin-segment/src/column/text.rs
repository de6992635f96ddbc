//! Text entries: a template id and a list of variables each.
//!
//! A variable is a token with a digit. A template is a sequence of pieces, one per token plus an optional
//! last one for trailing punctuation, so a piece's position in its template is its token's position. Pieces
//! are numbered in three ranges:
//!
//! - words: a separator and a token without a digit, in the order of the lowercased tokens;
//! - placeholders: the separator before a variable;
//! - suffixes: the separator after the last token.

use std::ops::Range;

use dunlin_core::Result;
use dunlin_core::limits::MAX_DOCUMENT_BYTES;

use crate::PackedArray;
use crate::kernels::prefetch_elements;
use crate::packed::{Offsets, StringTable};
use crate::section::{Section, SectionReader};

#[derive(Clone, Copy, Default)]
pub(super) struct TextEntries<'a> {
    /// In all values of the column.
    pub token_count: u64,
    pub template_ids: PackedArray<'a>,
    pub template_offsets: Offsets<'a>,
    /// The piece ids of all templates.
    pub elements: PackedArray<'a>,
    pub pieces: StringTable<'a>,
    /// One for each word.
    pub separator_lengths: PackedArray<'a>,
    pub placeholder_count: u32,
    pub variable_offsets: Offsets<'a>,
    /// The variable ids of all entries.
    pub variable_ids: PackedArray<'a>,
    /// In the order of the lowercased tokens.
    pub variables: StringTable<'a>,
}

impl<'a> TextEntries<'a> {
    #[inline]
    pub fn read(reader: &mut SectionReader<'a>, variables_section: Section<'a>) -> Result<Self> {
        let mut text = Self {
            token_count: reader.trailer.read_u64()?,
            template_ids: reader.read_array()?,
            placeholder_count: reader.trailer.read_u32()?,
            separator_lengths: reader.read_array()?,
            pieces: reader.read_string_table()?,
            template_offsets: reader.read_offsets()?,
            elements: reader.read_array()?,
            ..Self::default()
        };
        if !variables_section.is_absent() {
            let mut reader = variables_section.open_reader()?;
            text.variable_offsets = reader.read_offsets()?;
            text.variable_ids = reader.read_array()?;
            text.variables = reader.read_string_table()?;
        }
        Ok(text)
    }

    #[inline]
    pub fn get_word_count(&self) -> u32 {
        self.separator_lengths.len()
    }

    /// The separator and the token of a word.
    #[inline]
    pub fn split_word(&self, piece: u32) -> (&'a [u8], &'a [u8]) {
        self.pieces
            .get(piece)
            .split_at_checked(self.separator_lengths.get(piece) as usize)
            .unwrap_or_default()
    }

    #[inline(always)]
    pub fn is_placeholder(&self, piece: u32) -> bool {
        piece.wrapping_sub(self.get_word_count()) < self.placeholder_count
    }

    #[inline(always)]
    pub fn get_element_range(&self, template: u32) -> Range<u32> {
        self.template_offsets.get_range(template, self.elements.len())
    }

    #[inline]
    pub fn count_tokens(&self, template: u32) -> u32 {
        let range = self.get_element_range(template);
        let is_suffix = |piece: u32| piece >= self.get_word_count() && !self.is_placeholder(piece);
        range.len() as u32 - u32::from(!range.is_empty() && is_suffix(self.elements.get_u32(range.end - 1)))
    }

    /// See [`super::StringColumn::prefetch_values`].
    #[inline]
    pub fn prefetch_entry(&self, entry: u32, depth: u32) {
        match depth {
            0 => {
                self.template_ids.prefetch(entry);
                self.variable_offsets.0.prefetch(entry);
            }
            1 => {
                self.template_offsets.0.prefetch(self.template_ids.get_u32(entry));
                self.variable_ids.prefetch(self.variable_offsets.get_start(entry));
            }
            2 => {
                self.elements.prefetch(self.template_offsets.get_start(self.template_ids.get_u32(entry)));
                self.list_variables(entry).for_each(|variable| self.variables.offsets.0.prefetch(variable));
            }
            _ => self.list_variables(entry).for_each(|variable| self.variables.prefetch_string(variable)),
        }
    }

    /// The variable ids of `entry`.
    #[inline(always)]
    pub fn list_variables(&self, entry: u32) -> impl Iterator<Item = u32> {
        self.variable_offsets
            .get_range(entry, self.variable_ids.len())
            .map(|index| self.variable_ids.get_u32(index))
    }

    /// Small dictionaries are read nearly whole by any search or fetch.
    pub fn prefetch_pieces(&self) {
        [
            self.pieces.offsets.0.as_bytes(),
            self.pieces.as_bytes(),
            self.separator_lengths.as_bytes(),
            self.template_offsets.0.as_bytes(),
            self.elements.as_bytes(),
        ]
        .into_iter()
        .for_each(prefetch_elements);
    }

    pub fn append_to(&self, entry: u32, output: &mut Vec<u8>) {
        let max_length = output.len() + MAX_DOCUMENT_BYTES;
        let mut variable_index = self.variable_offsets.get_start(entry);
        for element in self.get_element_range(self.template_ids.get_u32(entry)) {
            let piece = self.elements.get_u32(element);
            self.pieces.append_to(piece, output);
            if self.is_placeholder(piece) {
                self.variables.append_to(self.variable_ids.get_u32(variable_index), output);
                variable_index = variable_index.wrapping_add(1);
            }
            if output.len() > max_length {
                return;
            }
        }
    }
}
