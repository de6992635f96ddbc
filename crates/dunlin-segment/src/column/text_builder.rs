//! Builds the text entries that [`super::text`] describes, from strings or from other text entries.

use std::ops::Range;

use super::text::TextEntries;
use crate::analyzer::{
    MAX_TOKEN_CHARACTERS, convert_to_lowercase_bytes, is_lowercase_ascii, visit_token_spans,
};
use crate::filter::{hash_identifier, hash_word};
use crate::interner::{BATCH_LENGTH, Interner, StringList, invert_permutation, translate_ids};
use crate::packed::append_range;
use crate::section::{SectionWriter, WrittenArray};

/// In the order of their id ranges.
#[derive(Clone, Copy, PartialEq)]
enum PieceKind {
    Word,
    Placeholder,
    Suffix,
}

/// A piece is interned as its kind, the 4-byte length of its separator, its separator and its token.
const PIECE_HEADER_BYTES: usize = 5;
/// Stands for a variable in a pattern. UTF-8 never has this byte.
const VARIABLE_MARKER: u8 = 0xff;
const UNMAPPED: u32 = u32::MAX;
/// Prose has more templates, and no order would group its matches.
const MAX_SORTED_TEMPLATE_COUNT: u32 = 4_096;
/// Most entries have at most this many variables.
const ID_BLOCK_LENGTH: usize = 8;

#[derive(Default)]
struct Templates {
    pieces: Interner,
    /// Little-endian piece ids.
    sequences: Interner,
    token_counts: Vec<u32>,
    piece_buffer: Vec<u8>,
    sequence_buffer: Vec<u8>,
}

impl Templates {
    fn intern_piece(&mut self, kind: PieceKind, separator_length: usize, bytes: &[u8]) -> u32 {
        self.piece_buffer.clear();
        self.piece_buffer.push(kind as u8);
        self.piece_buffer.extend((separator_length as u32).to_le_bytes());
        self.piece_buffer.extend_from_slice(bytes);
        self.pieces.intern(&self.piece_buffer)
    }

    /// Interns the pieces in `sequence_buffer` as a template and clears it.
    fn end_template(&mut self, token_count: u32) -> u32 {
        let template = self.sequences.intern(&self.sequence_buffer);
        self.sequence_buffer.clear();
        if template as usize == self.token_counts.len() {
            self.token_counts.push(token_count);
        }
        template
    }

    #[inline(never)]
    fn intern_text(&mut self, text: &[u8]) -> u32 {
        let (mut position, mut token_count) = (0, 0);
        visit_token_spans(text, |span, has_digit| {
            let (kind, end) =
                if has_digit { (PieceKind::Placeholder, span.start) } else { (PieceKind::Word, span.end) };
            let piece = self.intern_piece(kind, span.start - position, &text[position..end]);
            self.sequence_buffer.extend(piece.to_le_bytes());
            (position, token_count) = (span.end, token_count + 1);
        });
        if position < text.len() {
            let piece = self.intern_piece(PieceKind::Suffix, text.len() - position, &text[position..]);
            self.sequence_buffer.extend(piece.to_le_bytes());
        }
        self.end_template(token_count)
    }

    /// `piece_map` has the id of each piece of `source` that was already copied, and one spare element.
    fn copy_template(&mut self, source: &TextEntries<'_>, template: u32, piece_map: &mut [u32]) -> u32 {
        for piece in source.get_element_range(template).map(|element| source.elements.get_u32(element)) {
            let mapped = &mut piece_map[piece.min(source.pieces.len()) as usize];
            if *mapped == UNMAPPED {
                let bytes = source.pieces.get(piece);
                *mapped = if piece < source.get_word_count() {
                    self.intern_piece(PieceKind::Word, source.split_word(piece).0.len(), bytes)
                } else {
                    let kind =
                        if source.is_placeholder(piece) { PieceKind::Placeholder } else { PieceKind::Suffix };
                    self.intern_piece(kind, bytes.len(), bytes)
                };
            }
            self.sequence_buffer.extend(mapped.to_le_bytes());
        }
        self.end_template(source.count_tokens(template))
    }

    fn get_piece(&self, piece: u32) -> (u8, usize, &[u8]) {
        let ([kind, length @ ..], bytes) = self
            .pieces
            .strings
            .get(piece)
            .split_first_chunk::<PIECE_HEADER_BYTES>()
            .expect("a piece has a header");
        (*kind, u32::from_le_bytes(*length) as usize, bytes)
    }

    /// The templates in stored order. Those that start alike are adjacent, so a phrase selects few runs of ids.
    fn sort_templates(&self) -> Vec<u32> {
        let sequences = &self.sequences.strings;
        if sequences.len() <= MAX_SORTED_TEMPLATE_COUNT {
            sequences.sort_ids()
        } else {
            (0..sequences.len()).collect()
        }
    }

    /// Appends the filter keys of the words to `hashes`.
    fn encode(&self, template_order: &[u32], hashes: Option<&mut Vec<u64>>, output: &mut SectionWriter) {
        let (mut sort_keys, mut buffer) = (StringList::default(), String::new());
        let mut kind_counts = [0; 3];
        for (kind, separator_length, bytes) in (0..self.pieces.len()).map(|piece| self.get_piece(piece)) {
            kind_counts[usize::from(kind)] += 1;
            sort_keys.bytes.push(kind);
            sort_keys
                .bytes
                .extend_from_slice(convert_to_lowercase_bytes(&bytes[separator_length..], &mut buffer));
            sort_keys.end_string();
        }
        let order = sort_keys.sort_ids();
        if let Some(hashes) = hashes {
            let words = order[..kind_counts[PieceKind::Word as usize]].iter();
            let word_hashes = words.filter_map(|&piece| hash_word(&sort_keys.get(piece)[1..]));
            let mut previous_hash = None;
            hashes.extend(word_hashes.filter(|&hash| previous_hash.replace(hash) != Some(hash)));
        }
        let piece_ids = invert_permutation(&order);
        output.write_varint(kind_counts[PieceKind::Placeholder as usize] as u64);
        let separator_lengths = order[..kind_counts[PieceKind::Word as usize]]
            .iter()
            .map(|&piece| self.get_piece(piece).1 as u32);
        output.write_array(separator_lengths.clone().max().unwrap_or(0) as usize, separator_lengths);
        output.write_string_table(order.iter().map(|&piece| self.get_piece(piece).2));
        self.sequences.strings.write_id_sequences(
            template_order.iter().copied(),
            self.pieces.len(),
            |piece| piece_ids[piece as usize],
            output,
        );
    }
}

#[derive(Default)]
pub(super) struct TextBuilder {
    templates: Templates,
    /// A pattern is a text with a marker for each variable. It finds a known template with one look-up.
    patterns: Interner,
    pattern_templates: Vec<u32>,
    pattern_buffer: Vec<u8>,
    variables: Interner,
    /// For each entry, its template and the end of its range of `variable_ids`.
    entries: Vec<(u32, u32)>,
    variable_ids: Vec<u32>,
    /// The variables of the last entries, which are not yet in `variable_ids`.
    pending_variables: StringList,
}

impl TextBuilder {
    pub fn get_entry_count(&self) -> u32 {
        self.entries.len() as u32
    }

    #[inline]
    fn end_entry(&mut self, template: u32) -> u32 {
        self.entries.push((template, self.variable_ids.len() as u32 + self.pending_variables.len()));
        self.get_entry_count() - 1
    }

    /// Returns the id of a new entry for `text`.
    pub fn add_entry(&mut self, text: &[u8]) -> u32 {
        let (mut position, mut has_split_word) = (0, false);
        self.pattern_buffer.clear();
        visit_token_spans(text, |span, has_digit| {
            has_split_word |= span.len() >= MAX_TOKEN_CHARACTERS;
            if has_digit {
                append_range(text, position..span.start, &mut self.pattern_buffer);
                self.pattern_buffer.push(VARIABLE_MARKER);
                position = span.end;
                self.pending_variables.push_to_batch(text, span);
            }
        });
        // The parts of a split word do not start at word boundaries, so their pattern is ambiguous.
        let template = if has_split_word {
            self.templates.intern_text(text)
        } else {
            self.pattern_buffer.extend_from_slice(&text[position..]);
            let pattern = self.patterns.intern(&self.pattern_buffer) as usize;
            if pattern == self.pattern_templates.len() {
                self.pattern_templates.push(self.templates.intern_text(text));
            }
            self.pattern_templates[pattern]
        };
        if self.pending_variables.len() as usize >= BATCH_LENGTH {
            self.flush_variables();
        }
        self.end_entry(template)
    }

    fn flush_variables(&mut self) {
        self.variables.intern_batch(&mut self.pending_variables, |id| self.variable_ids.push(id));
    }

    /// Copies the entries of `source` with these `ordinals`, and replaces each ordinal with the id of its copy.
    /// Each template, piece and variable is interned once.
    pub fn copy_entries(&mut self, source: &TextEntries<'_>, ordinals: &mut [u64]) {
        self.flush_variables();
        let (first_entry, first_variable) = (self.entries.len(), self.variable_ids.len());
        let mut source_variables = Vec::with_capacity(source.variable_ids.len() as usize + ID_BLOCK_LENGTH);
        source.variable_ids.decode_u32(0..u32::MAX, &mut source_variables);
        let mut templates = Vec::with_capacity(ordinals.len());
        self.variable_ids.reserve(source_variables.len().min(ordinals.len() * ID_BLOCK_LENGTH));
        translate_ids(ordinals, source.template_ids.len(), |entry| {
            let range = source.variable_offsets.get_range(entry, source.variable_ids.len());
            append_ids(&source_variables, range.start as usize..range.end as usize, &mut self.variable_ids);
            templates.push(source.template_ids.get_u32(entry));
            self.end_entry(0)
        });
        translate_ids(&mut self.variable_ids[first_variable..], source.variables.len(), |variable| {
            self.variables.intern(source.variables.get(variable))
        });
        let mut piece_map = vec![UNMAPPED; source.pieces.len() as usize + 1];
        translate_ids(&mut templates, source.template_offsets.get_range_count(), |template| {
            self.templates.copy_template(source, template, &mut piece_map)
        });
        self.entries[first_entry..]
            .iter_mut()
            .zip(templates)
            .for_each(|(entry, template)| entry.0 = template);
    }

    #[inline]
    fn get_variable_range(&self, entry: usize) -> Range<usize> {
        self.entries.get(entry.wrapping_sub(1)).map_or(0, |previous| previous.1 as usize)
            ..self.entries[entry].1 as usize
    }

    /// Appends the rest of the main section, then the variables section, and returns their ranges and the
    /// template ids. `values` has the entry of each value. If `is_per_value`, one entry is written for each of them.
    pub fn encode(
        &mut self,
        values: &[u64],
        is_per_value: bool,
        mut identifier_hashes: Option<&mut Vec<u64>>,
        output: &mut SectionWriter,
    ) -> ([Range<usize>; 2], WrittenArray) {
        self.flush_variables();
        let all_entries: Vec<u64> =
            if is_per_value { Vec::new() } else { (0..self.entries.len() as u64).collect() };
        let entries = if is_per_value { values } else { &all_entries }.iter().map(|&entry| entry as usize);
        let token_counts =
            values.iter().map(|&entry| self.templates.token_counts[self.entries[entry as usize].0 as usize]);
        output.write_varint(token_counts.map(u64::from).sum());
        let template_order = self.templates.sort_templates();
        let stored_templates = invert_permutation(&template_order);
        let template_ids = output.write_array(
            self.templates.token_counts.len() - 1,
            entries.clone().map(|entry| stored_templates[self.entries[entry].0 as usize]),
        );
        self.templates.encode(&template_order, identifier_hashes.as_deref_mut(), output);
        let main_section = output.end_section();
        if self.variable_ids.is_empty() {
            return ([main_section, 0..0], template_ids);
        }

        let variables = &self.variables.strings;
        let mut lowercased = StringList::default();
        let lowercased = if is_lowercase_ascii(&variables.bytes) {
            variables
        } else {
            let mut buffer = String::new();
            for variable in variables.iter() {
                lowercased.bytes.extend_from_slice(convert_to_lowercase_bytes(variable, &mut buffer));
                lowercased.end_string();
            }
            &lowercased
        };
        if let Some(hashes) = identifier_hashes {
            hashes.extend(lowercased.iter().filter_map(hash_identifier));
        }
        let order = lowercased.sort_ids();
        let sorted_ids = invert_permutation(&order);
        let mut ids = Vec::with_capacity(self.variable_ids.len() + ID_BLOCK_LENGTH);
        entries
            .clone()
            .for_each(|entry| append_ids(&self.variable_ids, self.get_variable_range(entry), &mut ids));
        output.write_offsets(ids.len(), entries.map(|entry| self.get_variable_range(entry).len()));
        output.write_array(order.len() - 1, ids.iter().map(|&id| sorted_ids[id as usize]));
        variables.write_in_order(&order, output);
        ([main_section, output.end_section()], template_ids)
    }
}

/// Appends `ids[range]`, or nothing if the range is invalid. A copy of fixed size avoids a mispredicted branch.
#[inline(always)]
fn append_ids(ids: &[u32], range: Range<usize>, output: &mut Vec<u32>) {
    match ids.get(range.start..).and_then(<[u32]>::first_chunk::<ID_BLOCK_LENGTH>) {
        Some(block) if range.len() <= ID_BLOCK_LENGTH => {
            output.extend_from_slice(block);
            output.truncate(output.len() - ID_BLOCK_LENGTH + range.len());
        }
        _ => output.extend_from_slice(ids.get(range).unwrap_or_default()),
    }
}
