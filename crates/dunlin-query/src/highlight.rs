//! Finds the parts of a text that a query matches.

use std::ops::Range;

use dunlin_core::{HashSet, is_step_interrupted};

use crate::SearchPlan;
use crate::conversion::Conversion;
use crate::phrase::{Phrase, TokenTest};
use crate::plan::field::Source;
use crate::plan::node::{Leaf, Node, SelectedFields};

/// The clauses outside `must_not` that apply to one field.
pub struct Highlighter<'a> {
    leaves: Vec<&'a Leaf>,
}

impl SearchPlan {
    /// `field` reads the values at `path`. Without `requires_field_match`, the clauses on other fields count too.
    pub fn create_highlighter(&self, path: &str, field: &str, requires_field_match: bool) -> Highlighter<'_> {
        let mut leaves = Vec::new();
        self.root.visit_positive_leaves(&mut |leaf| leaves.push(leaf));
        if requires_field_match {
            let mut field_leaves = HashSet::default();
            visit_field_leaves(&self.root, path, field, &mut |leaf| {
                _ = field_leaves.insert(std::ptr::from_ref(leaf))
            });
            leaves.retain(|leaf| field_leaves.contains(&std::ptr::from_ref(*leaf)));
        }
        Highlighter { leaves }
    }
}

impl Highlighter<'_> {
    /// The byte ranges in `text`, one value of the field, that a clause matches: tokens for a text field, and
    /// all of `text` for a keyword. They are sorted and disjoint.
    pub fn find_matches(&self, text: &str) -> Vec<Range<usize>> {
        let mut ranges = Vec::new();
        for leaf in self.leaves.iter().take_while(|_| !is_step_interrupted(text.len())) {
            match leaf {
                Leaf::Phrase(phrase) => {
                    let phrases = [phrase].into_iter().chain(phrase.unsplit.as_deref());
                    for phrase in phrases.filter(|phrase| may_contain_phrase(text, phrase)) {
                        phrase.visit_occurrences(text, |tokens, _| ranges.extend_from_slice(tokens));
                    }
                }
                Leaf::Keyword { text: keyword, .. } if keyword == text => ranges.push(0..text.len()),
                Leaf::Pattern(Conversion::ScalarText, _) => {}
                Leaf::Pattern(_, matcher) if matcher.matches_term(text) => ranges.push(0..text.len()),
                _ => {}
            }
        }
        if is_step_interrupted(0) {
            return Vec::new();
        }
        ranges.sort_unstable_by_key(|range| (range.start, std::cmp::Reverse(range.end)));
        ranges.dedup_by(|later, earlier| later.start < earlier.end);
        ranges
    }
}

/// Rules out most ASCII values without tokenizing them, since `"fields": {"*": {}}` visits every value.
fn may_contain_phrase(text: &str, phrase: &Phrase) -> bool {
    let token = phrase.tests.iter().find_map(TokenTest::get_exact_token).filter(|token| !token.is_empty());
    token.is_none_or(|token| {
        !text.is_ascii()
            || text
                .as_bytes()
                .windows(token.len())
                .any(|window| window.eq_ignore_ascii_case(token.as_bytes()))
    })
}

fn visit_field_leaves<'a>(node: &'a Node, path: &'a str, field: &str, visit: &mut impl FnMut(&'a Leaf)) {
    let Node::Fields { selectors, .. } = node else {
        return node.list_positive_children().for_each(|child| visit_field_leaves(child, path, field, visit));
    };
    for selector in selectors {
        match &selector.fields {
            // The name `tags.keyword` also selects the text at that path, which is another value than `tags`.
            SelectedFields::One { source: Source::Columns(source_path), .. } if source_path != path => {}
            SelectedFields::One { name, node, .. } if name == field => node.visit_positive_leaves(visit),
            SelectedFields::One { .. } => {}
            SelectedFields::Pattern(pattern) => {
                let mut fields = Vec::new();
                // A range on a pattern does not compare the `.keyword` as text.
                let is_range = matches!(&pattern.keyword, Node::Leaf(leaf) if matches!(&**leaf, Leaf::Pattern(_, matcher) if matcher.is_range()));
                pattern.collect_selected_fields(path, is_range, &mut fields);
                let selected =
                    fields.iter().filter(|entry| field.strip_prefix(entry.0.name.0) == Some(entry.0.name.1));
                selected.for_each(|entry| entry.1.visit_positive_leaves(visit));
            }
        }
    }
}
