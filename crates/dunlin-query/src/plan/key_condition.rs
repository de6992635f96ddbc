//! Derives from a plan the row keys that every matching row has. See [`dunlin_segment::RowKeys`].
//!
//! Invariant: the result of a search is the same without the rows that do not satisfy its condition.

use std::ops::Bound;

use dunlin_protocol::{KeyCondition, KeyTest};
use dunlin_segment::{PathHash, ValueType, append_string_keys, append_token_keys};

use super::SearchPlan;
use super::field::Source;
use super::node::{FieldSelector, Leaf, Node, SelectedFields, ValueRanges};
use crate::conversion::Conversion;
use crate::phrase::{Phrase, TokenTest};
use crate::{RequestKind, Value};

fn require_keys(keys: Vec<u64>) -> KeyCondition {
    KeyCondition::require_all(keys.into_iter().map(KeyTest::Key))
}

/// Includes every number that is in `values` after it is truncated or rounded to 32 bits.
fn find_number_range(values: &ValueRanges) -> [i64; 2] {
    let widen_bound = |bound: Bound<&Value>, sign: f64| {
        let number = match bound {
            Bound::Included(value) | Bound::Excluded(value) => value
                .to_f64()
                .filter(|_| matches!(value, Value::Integer(_) | Value::Unsigned(_) | Value::Float(_))),
            Bound::Unbounded => None,
        };
        let number = number.map(|number| number + sign * (2.0 + number.abs() / 1e6));
        number.filter(|number| !number.is_nan()).unwrap_or(sign * f64::INFINITY) as i64
    };
    values.list_ranges().fold([i64::MAX, i64::MIN], |[start, end], (lower, upper)| {
        [start.min(widen_bound(lower, -1.0)), end.max(widen_bound(upper, 1.0))]
    })
}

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
    KeyCondition::create_union([require_keys(keys)].into_iter().chain(unsplit))
}

/// For a value that equals `text`. Numbers and booleans have no keys.
fn derive_text_condition(text: &str) -> KeyCondition {
    let mut keys = Vec::new();
    if text.parse::<f64>().is_err() && text.parse::<bool>().is_err() {
        append_string_keys(text, &mut keys);
    }
    require_keys(keys)
}

impl Leaf {
    /// `path` is the field's, unless a pattern selects it.
    fn derive_key_condition(&self, path: Option<PathHash>) -> KeyCondition {
        match (self.derive_token_condition(), path) {
            (condition, Some(path)) if condition.accepts_all() => self.derive_path_condition(path),
            (condition, _) => condition,
        }
    }

    /// The row has a value at `path` that the leaf reads.
    fn derive_path_condition(&self, path: PathHash) -> KeyCondition {
        use Conversion::*;
        let conversion = self.get_conversion();
        let unquotes_numbers = matches!(conversion, Numbers | Metric | Long | Double | Float | Mixed(_));
        let range = match self {
            Self::Values(_, values)
                if unquotes_numbers
                    || matches!(conversion, Raw | RawWithDates { .. } | Scalars | PlainNumbers) =>
            {
                find_number_range(values)
            }
            _ => [i64::MIN, i64::MAX],
        };
        let reads_strings = self.reads_type(ValueType::String);
        let reads_numbers = [ValueType::Integer, ValueType::Unsigned, ValueType::Float]
            .iter()
            .any(|value_type| self.reads_type(*value_type));
        let tests = [
            reads_numbers.then(|| KeyTest::Bounds(path.get_bounds_id(), range)),
            (reads_strings && !(unquotes_numbers && reads_numbers))
                .then(|| KeyTest::Key(path.get_quoted_number_key())),
            (reads_strings || self.reads_type(ValueType::Boolean)).then(|| KeyTest::Key(path.get_text_key())),
        ];
        KeyCondition::create_union(tests.into_iter().flatten().map(|test| KeyCondition::require_all([test])))
    }

    fn derive_token_condition(&self) -> KeyCondition {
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
        match &self.fields {
            SelectedFields::One { source: Source::Columns(path), node, .. } => {
                node.derive_key_condition(Some(PathHash::new(path)))
            }
            SelectedFields::One { .. } => KeyCondition::accept_all(),
            SelectedFields::Pattern(fields) => {
                let nodes = self.list_nodes().chain(fields.scalar_keyword.as_deref());
                KeyCondition::create_union(nodes.map(|node| node.derive_key_condition(None)))
            }
        }
    }
}

impl Node {
    fn derive_key_condition(&self, path: Option<PathHash>) -> KeyCondition {
        let derive_condition = |node: &Self| node.derive_key_condition(path);
        match self {
            Self::Leaf(leaf) => leaf.derive_key_condition(path),
            Self::Fields { selectors, .. } => {
                KeyCondition::create_union(selectors.iter().map(FieldSelector::derive_key_condition))
            }
            Self::Bool(node) => {
                let optional = match node.min_should_count {
                    0 => KeyCondition::accept_all(),
                    _ => KeyCondition::create_union(node.should.iter().map(derive_condition)),
                };
                node.must
                    .iter()
                    .chain(&node.filter)
                    .map(derive_condition)
                    .fold(optional, KeyCondition::intersect_with)
            }
            _ if self.is_union_of_children() => {
                KeyCondition::create_union(self.list_positive_children().map(derive_condition))
            }
            _ => KeyCondition::accept_all(),
        }
    }
}

impl SearchPlan {
    /// It does not hold for the search's other passes over rows that do not match: scoring statistics and term listings.
    pub fn derive_key_condition(&self) -> KeyCondition {
        match self.kind == RequestKind::Search && self.term_lists.is_empty() && self.may_use_caches() {
            true => self.root.derive_key_condition(None),
            false => KeyCondition::accept_all(),
        }
    }
}
