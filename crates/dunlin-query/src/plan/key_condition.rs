//! Derives from a plan the row keys that every matching row has. See [`dunlin_segment::append_string_keys`].
//!
//! Invariant: the result of a search is the same without the rows that do not satisfy its condition.

use dunlin_protocol::KeyCondition;
use dunlin_segment::{append_string_keys, append_token_keys};

use super::SearchPlan;
use super::field::Source;
use super::node::{FieldSelector, Leaf, Node, SelectedFields};
use crate::conversion::Conversion;
use crate::phrase::{Phrase, TokenTest};
use crate::{RequestKind, Value};

fn derive_phrase_condition(phrase: &Phrase) -> KeyCondition {
    let mut keys = Vec::new();
    for test in &phrase.tests {
        match test {
            TokenTest::Exact(token) => append_token_keys(token, &mut keys),
            TokenTest::Fragment(fragment) => append_token_keys(fragment.get_text(), &mut keys),
            TokenTest::Pattern(_) => {}
        }
    }
    let unsplit = phrase.unsplit.as_deref().map(derive_phrase_condition);
    KeyCondition::create_union([KeyCondition::require_keys(keys)].into_iter().chain(unsplit))
}

/// For a value that equals `text`. Numbers and booleans have no keys.
fn derive_text_condition(text: &str) -> KeyCondition {
    let mut keys = Vec::new();
    if text.parse::<f64>().is_err() && text.parse::<bool>().is_err() {
        append_string_keys(text, &mut keys);
    }
    KeyCondition::require_keys(keys)
}

impl Leaf {
    fn derive_key_condition(&self) -> KeyCondition {
        let keeps_strings = |conversion: &Conversion| {
            matches!(
                conversion,
                Conversion::Keyword { .. } | Conversion::Strings | Conversion::NonScalarStrings
            )
        };
        match self {
            Self::Phrase(phrase) => derive_phrase_condition(phrase),
            Self::Keyword { text, .. } => derive_text_condition(text),
            Self::Pattern(conversion, matcher) if keeps_strings(conversion) => match matcher.get_term_set() {
                Some(terms) => {
                    KeyCondition::create_union(terms.iter().map(|term| derive_text_condition(term)))
                }
                None => KeyCondition::accept_all(),
            },
            Self::Values(conversion, values) if keeps_strings(conversion) && values.ranges.is_empty() => {
                KeyCondition::create_union(values.points.iter().map(|point| match point {
                    Value::String(text) => derive_text_condition(text),
                    _ => KeyCondition::accept_all(),
                }))
            }
            _ => KeyCondition::accept_all(),
        }
    }
}

impl FieldSelector {
    fn derive_key_condition(&self) -> KeyCondition {
        let scalar_keyword = match &self.fields {
            SelectedFields::One { source: Source::Columns(_), .. } => None,
            SelectedFields::One { .. } => return KeyCondition::accept_all(),
            SelectedFields::Pattern(fields) => fields.scalar_keyword.as_deref(),
        };
        KeyCondition::create_union(self.list_nodes().chain(scalar_keyword).map(Node::derive_key_condition))
    }
}

impl Node {
    fn derive_key_condition(&self) -> KeyCondition {
        match self {
            Self::Leaf(leaf) => leaf.derive_key_condition(),
            Self::Fields { selectors, .. } => {
                KeyCondition::create_union(selectors.iter().map(FieldSelector::derive_key_condition))
            }
            Self::Bool(node) => {
                let optional = match node.min_should_count {
                    0 => KeyCondition::accept_all(),
                    _ => KeyCondition::create_union(node.should.iter().map(Self::derive_key_condition)),
                };
                let required = node.must.iter().chain(&node.filter).map(Self::derive_key_condition);
                required.fold(optional, KeyCondition::intersect_with)
            }
            _ if self.is_union_of_children() => {
                KeyCondition::create_union(self.list_positive_children().map(Self::derive_key_condition))
            }
            _ => KeyCondition::accept_all(),
        }
    }
}

impl SearchPlan {
    /// It does not hold for the search's other passes over rows that do not match: scoring statistics and term listings.
    pub fn derive_key_condition(&self) -> KeyCondition {
        match self.kind == RequestKind::Search && self.term_lists.is_empty() {
            true => self.root.derive_key_condition(),
            false => KeyCondition::accept_all(),
        }
    }
}
