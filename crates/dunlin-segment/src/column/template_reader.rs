//! Reads many entries of a text column. Each template is rendered once, as the literals between its placeholders.

use std::cell::Cell;

use dunlin_core::is_step_interrupted;
use dunlin_core::limits::MAX_DOCUMENT_BYTES;

use super::StringColumn;
use super::strings::Entries;
use super::text::TextEntries;
use crate::Bitmap;
use crate::analyzer::has_digit;
use crate::packed::append_range;

/// The entries whose cache misses overlap.
const BATCH_LENGTH: usize = 64;
/// Past this, the entries of further templates are rebuilt piece by piece.
const MAX_LITERAL_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Default)]
struct RenderedTemplate {
    /// The index of the start of its first literal in `TemplateReader::bounds`.
    first_bound: u32,
    /// One more than its placeholders, or 0 if it is not rendered.
    literal_count: u32,
}

pub struct TemplateReader<'a> {
    text: TextEntries<'a>,
    /// By template id.
    templates: Vec<RenderedTemplate>,
    bounds: Vec<usize>,
    literals: Vec<u8>,
    /// By byte, once it is known: whether any variable has it.
    variable_bytes: [Cell<Option<bool>>; 256],
    /// Bytes, each with the variables that have it.
    variable_sets: Vec<(u8, Bitmap)>,
}

impl<'a> TemplateReader<'a> {
    fn new(text: TextEntries<'a>) -> Self {
        let templates = vec![RenderedTemplate::default(); text.template_offsets.get_range_count() as usize];
        Self {
            text,
            templates,
            bounds: Vec::new(),
            literals: Vec::new(),
            variable_sets: Vec::new(),
            variable_bytes: [const { Cell::new(None) }; _],
        }
    }

    pub fn count_templates(&self) -> usize {
        self.templates.len()
    }

    /// Replaces `output` with the template of each of `entries`.
    pub fn gather_templates(&self, entries: &[u32], output: &mut Vec<u32>) {
        output.clear();
        self.text.template_ids.gather_u32(entries, output);
    }

    /// Returns the number of variables of `template`, or `None` if it is too large to be rendered.
    #[inline(always)]
    pub fn render_template(&mut self, template: u32) -> Option<usize> {
        if self.templates.get(template as usize)?.literal_count == 0 {
            self.append_literals(template);
        }
        (self.templates[template as usize].literal_count as usize).checked_sub(1)
    }

    #[cold]
    fn append_literals(&mut self, template: u32) {
        let (text, first_bound) = (&self.text, self.bounds.len());
        self.bounds.push(self.literals.len());
        for element in text.get_element_range(template) {
            if self.literals.len() > MAX_LITERAL_BYTES {
                return self.bounds.truncate(first_bound);
            }
            let piece = text.elements.get_u32(element);
            text.pieces.append_to(piece, &mut self.literals);
            self.bounds.extend(text.is_placeholder(piece).then_some(self.literals.len()));
        }
        let literal_count = (self.bounds.len() - first_bound) as u32;
        self.bounds.push(self.literals.len());
        self.templates[template as usize] =
            RenderedTemplate { first_bound: first_bound as u32, literal_count };
        // Lets `append_range` copy the last literal as a block.
        self.literals.extend_from_slice(&[0; 32]);
    }

    #[inline(always)]
    fn get_bounds(&self, template: u32) -> &[usize] {
        let RenderedTemplate { first_bound, literal_count } = self.templates[template as usize];
        &self.bounds[first_bound as usize..][..=literal_count as usize]
    }

    /// For a rendered `template`: the texts before, between and after its variables.
    pub fn list_literals(&self, template: u32) -> impl Iterator<Item = &[u8]> + Clone {
        self.get_bounds(template).windows(2).map(|bounds| &self.literals[bounds[0]..bounds[1]])
    }

    /// For a rendered `template`: false guarantees that in each of its entries, every occurrence of `needle` lies within
    /// a literal. `needle` is not empty.
    pub fn may_overlap_variable(&self, template: u32, needle: &[u8]) -> bool {
        let is_in_variable = |&&byte: &&u8| {
            let cell = &self.variable_bytes[usize::from(byte)];
            let is_found =
                cell.get().unwrap_or_else(|| memchr::memchr(byte, self.text.variables.as_bytes()).is_some());
            cell.set(Some(is_found));
            is_found
        };
        // A variable has a digit, so a needle without one can only start or end within it.
        let max_prefix_length = needle.iter().take_while(is_in_variable).count();
        let max_suffix_length = needle.iter().rev().take_while(is_in_variable).count();
        let literals = self.list_literals(template);
        literals.clone().zip(literals.skip(1)).any(|(before, after)| {
            let may_start =
                |length: usize| needle[length..].iter().zip(after).all(|(left, right)| left == right);
            let may_end = |length: usize| {
                needle[..needle.len() - length]
                    .iter()
                    .rev()
                    .zip(before.iter().rev())
                    .all(|(left, right)| left == right)
            };
            has_digit(needle)
                || (1..=max_prefix_length).any(may_start)
                || (1..=max_suffix_length).any(may_end)
        })
    }

    #[inline]
    pub fn has_variable_with_byte(&mut self, entry: u32, byte: u8) -> bool {
        let position = self.variable_sets.iter().position(|set| set.0 == byte).unwrap_or_else(|| {
            let (variables, mut variable) = (&self.text.variables, 0);
            let mut set = Bitmap::new_empty(variables.len() + 1);
            for offset in memchr::memchr_iter(byte, variables.as_bytes()) {
                variable = variables.offsets.find_range(variable, offset as u32);
                set.insert(variable);
            }
            self.variable_sets.push((byte, set));
            self.variable_sets.len() - 1
        });
        let set = &self.variable_sets[position].1;
        self.text.list_variables(entry).fold(false, |is_found, variable| is_found | set.contains(variable))
    }

    pub fn count_variables(&self) -> u32 {
        self.text.variables.len()
    }

    /// The id of the variable at `position` among those of `entry`.
    #[inline(always)]
    pub fn get_variable_id(&self, entry: u32, position: u32) -> u32 {
        self.text.variable_ids.get_u32(self.text.variable_offsets.get_start(entry).wrapping_add(position))
    }

    #[inline(always)]
    pub fn append_variable(&self, id: u32, output: &mut Vec<u8>) {
        self.text.variables.append_to(id, output);
    }

    /// Starts the cache misses of the first [`Self::BATCH_LENGTH`] of `entries`.
    #[inline]
    pub fn prefetch_entries(&self, entries: impl Iterator<Item = u32> + Clone) {
        self.text.prefetch_variables(entries.take(BATCH_LENGTH));
    }

    pub const BATCH_LENGTH: usize = BATCH_LENGTH;

    /// Replaces `output` with the text of `entry`, which has `template`.
    #[inline(always)]
    pub fn read_entry(&mut self, entry: u32, template: u32, output: &mut Vec<u8>) {
        output.clear();
        if self.render_template(template).is_none() {
            return self.text.append_to(entry, output);
        }
        let (text, bounds) = (&self.text, self.get_bounds(template));
        append_range(&self.literals, bounds[0]..bounds[1], output);
        let mut variable_index = text.variable_offsets.get_start(entry);
        for bounds in bounds[1..].windows(2) {
            text.variables.append_to(text.variable_ids.get_u32(variable_index), output);
            append_range(&self.literals, bounds[0]..bounds[1], output);
            variable_index = variable_index.wrapping_add(1);
            if output.len() > MAX_DOCUMENT_BYTES {
                return;
            }
        }
    }
}

impl<'a> StringColumn<'a> {
    /// `None` unless the column is text.
    pub fn open_templates(&self) -> Option<TemplateReader<'a>> {
        if let Entries::Text(text) = self.entries { Some(TemplateReader::new(text)) } else { None }
    }

    /// For a column that is not sorted: calls `visit(text, count)` so that the counts of each text add up to those of its
    /// `entries`, which are pairs of an ordinal and a count. An interrupted step omits some.
    #[inline]
    pub fn count_texts(&self, entries: &[(u32, u32)], mut visit: impl FnMut(&[u8], u32)) {
        let (Entries::Text(text) | Entries::StaleText(text)) = self.entries else { return };
        let (mut reader, mut buffer) = (TemplateReader::new(text), Vec::new());
        // By template without variables, whose entries are never rebuilt.
        let mut value_counts = vec![0; reader.count_templates()];
        for batch in entries.chunks(BATCH_LENGTH) {
            reader.prefetch_entries(batch.iter().map(|entry| entry.0));
            let mut byte_count = 0;
            for &(entry, count) in batch {
                let template = text.template_ids.get_u32(entry);
                if reader.render_template(template) == Some(0) {
                    value_counts[template as usize] += count;
                } else {
                    reader.read_entry(entry, template, &mut buffer);
                    byte_count += buffer.len();
                    visit(&buffer, count);
                }
            }
            if is_step_interrupted(batch.len() + byte_count / 16) {
                return;
            }
        }
        for (template, &count) in (0..).zip(&value_counts).filter(|entry| *entry.1 > 0) {
            reader.list_literals(template).for_each(|literal| visit(literal, count));
        }
    }
}

impl TextEntries<'_> {
    /// Prefetches the chain of loads from each of `entries` to its first variables, one link at a time.
    #[inline(always)]
    fn prefetch_variables(&self, entries: impl Iterator<Item = u32> + Clone) {
        entries.clone().for_each(|entry| self.prefetch_entry(entry, 0));
        let mut indexes = [0; BATCH_LENGTH];
        for (index, entry) in indexes.iter_mut().zip(entries) {
            *index = self.variable_offsets.get_start(entry);
            self.variable_ids.prefetch(*index);
        }
        // A fixed number per entry needs no branch. An excess one belongs to the next entry.
        let variables =
            indexes.map(|index| [0, 1].map(|offset| self.variable_ids.get_u32(index.wrapping_add(offset))));
        let variables = variables.as_flattened();
        variables.iter().for_each(|&variable| self.variables.offsets.0.prefetch(variable));
        variables.iter().for_each(|&variable| self.variables.prefetch_string(variable));
    }
}
