//! Rebuilds many entries of a text column in order to count them.
//!
//! Each template is rendered once, as the literals between its placeholders. Entries without variables are counted by
//! template and never rebuilt.

use dunlin_core::is_step_interrupted;
use dunlin_core::limits::MAX_DOCUMENT_BYTES;

use super::StringColumn;
use super::strings::Entries;
use super::text::TextEntries;
use crate::packed::append_range;

/// The entries whose cache misses overlap.
const BATCH_LENGTH: usize = 64;
/// Past this, the entries of further templates are rebuilt piece by piece.
const MAX_LITERAL_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Default)]
struct RenderedTemplate {
    /// The index of the start of its first literal in `TemplateCache::bounds`.
    first_bound: u32,
    /// One more than its placeholders, or 0 if it is not rendered.
    literal_count: u32,
    /// Without placeholders: the sum of its entries' counts.
    value_count: u32,
}

struct TemplateCache {
    /// By template id.
    templates: Vec<RenderedTemplate>,
    bounds: Vec<usize>,
    literals: Vec<u8>,
}

impl TemplateCache {
    #[cold]
    fn render_template(&mut self, text: &TextEntries, template: u32) {
        let first_bound = self.bounds.len();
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
            RenderedTemplate { first_bound: first_bound as u32, literal_count, value_count: 0 };
        // Lets `append_range` copy the last literal as a block.
        self.literals.extend_from_slice(&[0; 32]);
    }

    #[inline(always)]
    fn append_entry(&self, text: &TextEntries, template: RenderedTemplate, entry: u32, output: &mut Vec<u8>) {
        let bounds = &self.bounds[template.first_bound as usize..][..=template.literal_count as usize];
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

impl StringColumn<'_> {
    /// For a column that is not sorted: calls `visit(text, count)` so that the counts of each text add up to those of its
    /// `entries`, which are pairs of an ordinal and a count. An interrupted step omits some.
    #[inline]
    pub fn count_texts(&self, entries: &[(u32, u32)], mut visit: impl FnMut(&[u8], u32)) {
        let (Entries::Text(text) | Entries::StaleText(text)) = &self.entries else { return };
        let templates = vec![RenderedTemplate::default(); text.template_offsets.get_range_count() as usize];
        let (mut cache, mut buffer) =
            (TemplateCache { templates, bounds: Vec::new(), literals: Vec::new() }, Vec::new());
        for batch in entries.chunks(BATCH_LENGTH) {
            text.prefetch_variables(batch.iter().map(|entry| entry.0));
            let mut byte_count = 0;
            for &(entry, count) in batch {
                let id = text.template_ids.get_u32(entry);
                if cache.templates.get(id as usize).is_some_and(|template| template.literal_count == 0) {
                    cache.render_template(text, id);
                }
                buffer.clear();
                match cache.templates.get_mut(id as usize) {
                    Some(RenderedTemplate { literal_count: 1, value_count, .. }) => {
                        *value_count += count;
                        continue;
                    }
                    Some(&mut template) if template.literal_count > 1 => {
                        cache.append_entry(text, template, entry, &mut buffer)
                    }
                    _ => text.append_to(entry, &mut buffer),
                }
                byte_count += buffer.len();
                visit(&buffer, count);
            }
            if is_step_interrupted(batch.len() + byte_count / 16) {
                return;
            }
        }
        for template in cache.templates.iter().filter(|template| template.value_count > 0) {
            let bounds = &cache.bounds[template.first_bound as usize..];
            visit(&cache.literals[bounds[0]..bounds[1]], template.value_count);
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
