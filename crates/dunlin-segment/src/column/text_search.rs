//! Term and phrase search in text entries.
//!
//! The phrase is aligned with the templates. An alignment that covers only words matches every entry of its
//! template, so one scan of the template ids finds them. An alignment that covers placeholders also needs a
//! check of each entry's variables. If a rare variable leaves few entries, they are checked without alignments.

use std::ops::Range;

use dunlin_core::is_step_interrupted;

use super::substring::search_substring;
use super::text::TextEntries;
use crate::analyzer::convert_to_lowercase_bytes;
use crate::{Bitmap, TokenMatcher};

/// A phrase scans the variable ids for at most this many of its tokens, to find the rarest.
const MAX_VARIABLE_SCANS: usize = 4;

/// The pieces and variables that one matcher accepts.
struct AcceptedIds {
    words: Bitmap,
    variables: Bitmap,
    has_words: bool,
    has_variables: bool,
}

/// The phrase placed at an element of a template.
struct Alignment {
    template: u32,
    /// Indexes in `CompiledPhrase::variable_matchers`: the matchers that fall on placeholders.
    checks: Range<usize>,
    /// The number of placeholders in the template before the phrase.
    first_variable: u32,
}

/// Every entry of `templates` matches, and so do `entries`.
pub(super) struct TextMatches {
    pub templates: Bitmap,
    pub entries: Option<Bitmap>,
}

impl TextMatches {
    pub fn into_entries(self, text: &TextEntries<'_>) -> Bitmap {
        let mut entries = text.template_ids.match_set(&self.templates);
        self.entries.iter().for_each(|others| entries.union_with(others));
        entries
    }
}

pub(super) struct CompiledPhrase<'a> {
    text: &'a TextEntries<'a>,
    accepted: Vec<AcceptedIds>,
    /// Ascending by template.
    alignments: Vec<Alignment>,
    variable_matchers: Vec<u32>,
    /// For each template, its first alignment or `u32::MAX`. Empty if entries are checked without alignments.
    first_alignments: Vec<u32>,
}

fn find_accepted_ids(text: &TextEntries<'_>, matcher: &TokenMatcher<'_>) -> Option<AcceptedIds> {
    let (mut words, mut variables) = (Bitmap::default(), Bitmap::default());
    if let Some(fragment) = matcher.get_open_fragment().filter(|_| matcher.may_match_word()) {
        let mut buffer = String::new();
        words = search_substring(&text.pieces, fragment.text.as_bytes(), false).1;
        words.retain(|piece| {
            piece < text.get_word_count()
                && matcher.accepts(convert_to_lowercase_bytes(text.split_word(piece).1, &mut buffer))
        });
    } else if matcher.may_match_word() {
        words = Bitmap::new_empty(text.pieces.len());
        matcher.find_sorted_tokens(text.get_word_count(), |piece| text.split_word(piece).1, &mut words);
    }
    if matcher.may_match_variable() {
        variables = matcher.find_table_tokens(&text.variables);
    }
    let (has_words, has_variables) = (words.has_ones(), variables.has_ones());
    (has_words || has_variables).then_some(AcceptedIds { words, variables, has_words, has_variables })
}

impl<'a> CompiledPhrase<'a> {
    pub fn compile(text: &'a TextEntries<'a>, phrase: &[TokenMatcher<'_>]) -> Self {
        text.prefetch_pieces();
        // The first matcher may scan the dictionaries, which is needless if another accepts nothing.
        let mut accepted: Vec<_> = phrase
            .iter()
            .rev()
            .map(|matcher| find_accepted_ids(text, matcher))
            .collect::<Option<_>>()
            .unwrap_or_default();
        accepted.reverse();
        Self {
            text,
            accepted,
            alignments: Vec::new(),
            variable_matchers: Vec::new(),
            first_alignments: Vec::new(),
        }
    }

    fn get_template_count(&self) -> u32 {
        self.text.template_offsets.get_range_count()
    }

    fn find_alignments(&mut self) {
        let Self { text, accepted, alignments, variable_matchers, .. } = self;
        let Some((anchor_index, anchor)) = (0_u32..).zip(&*accepted).min_by_key(|(_, ids)| ids.has_variables)
        else {
            return;
        };
        let anchor_elements = if anchor.has_variables {
            let placeholders =
                text.get_word_count()..text.get_word_count().saturating_add(text.placeholder_count);
            let mut pieces = Bitmap::from_range(placeholders, text.pieces.len());
            pieces.union_with(&anchor.words);
            text.elements.match_set(&pieces)
        } else {
            text.elements.match_set(&anchor.words)
        };
        let has_variables = accepted.iter().any(|ids| ids.has_variables);
        let is_placeholder = |element: u32| text.is_placeholder(text.elements.get_u32(element));
        let may_accept = |(element, ids): (u32, &AcceptedIds)| {
            ids.words.contains(text.elements.get_u32(element)) || ids.has_variables && is_placeholder(element)
        };
        let (mut template, mut counted_end, mut placeholder_count) = (0, 0, 0);
        anchor_elements.visit_ones(|anchor_element| {
            let Some(start) = anchor_element.checked_sub(anchor_index) else { return };
            let elements = start..start.saturating_add(accepted.len() as u32);
            if is_step_interrupted(accepted.len()) || !elements.clone().zip(&*accepted).all(may_accept) {
                return;
            }
            template = text.template_offsets.find_range(template, start);
            let template_elements = text.get_element_range(template);
            if elements.end > template_elements.end {
                return;
            }
            let first_check = variable_matchers.len();
            if has_variables {
                if counted_end <= template_elements.start {
                    (counted_end, placeholder_count) = (template_elements.start, 0);
                }
                placeholder_count +=
                    (counted_end..start).filter(|&element| is_placeholder(element)).count() as u32;
                counted_end = start;
                variable_matchers.extend(
                    elements.filter(|&element| is_placeholder(element)).map(|element| element - start),
                );
            }
            alignments.push(Alignment {
                template,
                checks: first_check..variable_matchers.len(),
                first_variable: placeholder_count,
            });
        });
    }

    /// For a phrase that accepts no variable: each template that has it, with the number of occurrences.
    pub fn count_by_template(mut self) -> Vec<(u32, u32)> {
        self.find_alignments();
        let runs = self.alignments.chunk_by(|left, right| left.template == right.template);
        runs.map(|run| (run[0].template, run.len() as u32)).collect()
    }

    fn index_alignments(&mut self) {
        self.first_alignments = vec![u32::MAX; self.get_template_count() as usize + 1];
        for (index, alignment) in self.alignments.iter().enumerate().rev() {
            self.first_alignments[alignment.template as usize] = index as u32;
        }
    }

    /// Chooses how [`Self::count_occurrences`] works, given the number of entries that it will check.
    pub fn prepare_checks(&mut self, entry_count: u32) {
        if entry_count > self.get_template_count() / 2 {
            self.find_alignments();
            self.index_alignments();
        }
    }

    /// Returns the number of tokens in `entry` and of occurrences of the phrase.
    #[inline]
    pub fn count_occurrences(&self, entry: u32) -> (u32, u32) {
        let template = self.text.template_ids.get_u32(entry);
        let occurrence_count = if self.first_alignments.is_empty() {
            self.count_without_alignments(entry, template)
        } else {
            self.count_matching_alignments(entry, template)
        };
        (self.text.count_tokens(template), occurrence_count)
    }

    fn count_without_alignments(&self, entry: u32, template: u32) -> u32 {
        let text = self.text;
        let elements = text.get_element_range(template);
        let (mut first_variable, mut count) = (text.variable_offsets.get_start(entry), 0);
        for start in elements.start..elements.end.saturating_sub((self.accepted.len() as u32).wrapping_sub(1))
        {
            if is_step_interrupted(self.accepted.len()) {
                break;
            }
            let mut variable = first_variable;
            count += u32::from(self.accepted.iter().zip(start..).all(|(ids, element)| {
                let piece = text.elements.get_u32(element);
                if !text.is_placeholder(piece) {
                    return ids.words.contains(piece);
                }
                variable = variable.wrapping_add(1);
                ids.variables.contains(text.variable_ids.get_u32(variable.wrapping_sub(1)))
            }));
            first_variable =
                first_variable.wrapping_add(text.is_placeholder(text.elements.get_u32(start)).into());
        }
        count
    }

    #[inline(always)]
    fn count_matching_alignments(&self, entry: u32, template: u32) -> u32 {
        let mut index =
            self.first_alignments.get(template as usize).map_or(usize::MAX, |&first| first as usize);
        let (entry_start, mut count) = (self.text.variable_offsets.get_start(entry), 0);
        while let Some(alignment) =
            self.alignments.get(index).filter(|alignment| alignment.template == template)
        {
            let mut variable = entry_start.wrapping_add(alignment.first_variable);
            let mut is_match = true;
            for &matcher in &self.variable_matchers[alignment.checks.clone()] {
                is_match &= self.accepted[matcher as usize]
                    .variables
                    .contains(self.text.variable_ids.get_u32(variable));
                variable = variable.wrapping_add(1);
            }
            count += u32::from(is_match);
            index += 1;
            if is_step_interrupted(alignment.checks.len()) {
                break;
            }
        }
        count
    }

    /// The entries that have any of the variables at `positions`.
    fn find_entries_at(&self, positions: &Bitmap) -> Bitmap {
        self.text.variable_offsets.find_ranges(positions).resize(self.text.template_ids.len())
    }

    fn find_token(&self, ids: &AcceptedIds) -> TextMatches {
        let text = self.text;
        let templates = if ids.has_words {
            text.template_offsets.find_ranges(&text.elements.match_set(&ids.words))
        } else {
            Bitmap::default()
        };
        let entries =
            ids.has_variables.then(|| self.find_entries_at(&text.variable_ids.match_set(&ids.variables)));
        TextMatches { templates, entries }
    }

    pub fn find_matches(mut self) -> TextMatches {
        let text = self.text;
        match &self.accepted[..] {
            [] => return TextMatches { templates: Bitmap::default(), entries: None },
            [ids] => return self.find_token(ids),
            _ => {}
        }
        let required_variables = self.accepted.iter().filter(|ids| !ids.has_words).take(MAX_VARIABLE_SCANS);
        let rarest = required_variables
            .map(|ids| text.variable_ids.match_set(&ids.variables))
            .min_by_key(Bitmap::count_ones);
        let rarest_count = rarest.as_ref().map_or(u32::MAX, Bitmap::count_ones);
        if let Some(positions) = rarest.as_ref().filter(|_| rarest_count <= self.get_template_count() / 4) {
            let mut candidates = self.find_entries_at(positions);
            candidates
                .retain(|entry| self.count_without_alignments(entry, text.template_ids.get_u32(entry)) > 0);
            return TextMatches { templates: Bitmap::default(), entries: Some(candidates) };
        }

        self.find_alignments();
        let mut matching_templates = Bitmap::new_empty(self.get_template_count());
        let mut candidate_templates = matching_templates.clone();
        for alignment in &self.alignments {
            let templates =
                if alignment.checks.is_empty() { &mut matching_templates } else { &mut candidate_templates };
            templates.insert(alignment.template);
        }
        let mut entries = None;
        candidate_templates.subtract(&matching_templates);
        if candidate_templates.has_ones() {
            let mut candidates = text.template_ids.match_set(&candidate_templates);
            if let Some(positions) = rarest.filter(|_| rarest_count < candidates.count_ones() / 4) {
                candidates.intersect_with(&self.find_entries_at(&positions));
            }
            self.index_alignments();
            candidates
                .retain(|entry| self.count_matching_alignments(entry, text.template_ids.get_u32(entry)) > 0);
            entries = Some(candidates);
        }
        TextMatches { templates: matching_templates, entries }
    }
}
