//! Derives from a query which keys of an id directory a segment needs to have a match.
//!
//! Invariant: the condition holds for every segment with a matching row, whatever that segment's columns.

use dunlin_segment::{DirectoryKey, FilterProbe, ValueType};

use super::SearchPlan;
use super::field::Source;
use super::node::{Leaf, Node, SelectedFields};
use crate::RequestKind;
use crate::conversion::Conversion;

/// Of one clause. Each key costs a request for each directory.
const MAX_KEY_COUNT: usize = 16;
const MAX_CLAUSE_COUNT: usize = 3;
/// In nanoseconds. A longer range of dates is no look-up.
const MAX_DATE_SPAN: u64 = 1_000_000;

/// A segment can match only if it has a key of every clause.
#[derive(Clone, Debug, PartialEq)]
pub struct DirectoryCondition {
    /// Not empty, and ascending by length. The keys of a clause are distinct.
    pub clauses: Vec<Vec<DirectoryKey>>,
}

impl DirectoryCondition {
    fn from_key(key: Option<DirectoryKey>) -> Option<Self> {
        Some(Self { clauses: vec![vec![key?]] })
    }

    fn from_text(text: &str) -> Option<Self> {
        Self::from_key(FilterProbe::from_text(text).select_directory_key())
    }

    /// `None` stands for a condition that every segment meets, here and below.
    fn create_union(conditions: impl IntoIterator<Item = Option<Self>>) -> Option<Self> {
        let mut conditions: Vec<_> = conditions.into_iter().collect::<Option<_>>()?;
        if conditions.len() == 1 {
            return conditions.pop();
        }
        let mut keys = Vec::from_iter(conditions.iter().flat_map(|condition| &condition.clauses[0]).copied());
        keys.sort_unstable();
        keys.dedup();
        (keys.len() <= MAX_KEY_COUNT).then(|| Self { clauses: vec![keys] })
    }

    fn create_intersection(conditions: impl Iterator<Item = Option<Self>>) -> Option<Self> {
        let mut clauses = Vec::from_iter(conditions.flatten().flat_map(|condition| condition.clauses));
        clauses.sort_by_key(Vec::len);
        clauses.truncate(MAX_CLAUSE_COUNT);
        (!clauses.is_empty()).then_some(Self { clauses })
    }
}

impl Leaf {
    fn derive_magnitude_condition(&self) -> Option<DirectoryCondition> {
        let numbers = self.create_number_probes().filter(|numbers| {
            // A `double` field rounds as the keys do. The exponent of a float has the key of its token.
            numbers.covers_all_numbers()
                || matches!(self, Self::Values(Conversion::Double, _) | Self::Pattern(..))
        })?;
        let keys = numbers.magnitudes.into_iter().map(DirectoryKey::from_magnitude);
        DirectoryCondition::create_union(keys.map(DirectoryCondition::from_key))
    }

    /// For the values that the leaf compares as text.
    fn derive_identifier_condition(&self) -> Option<DirectoryCondition> {
        match self {
            Self::Pattern(
                Conversion::Strings
                | Conversion::NonScalarStrings
                | Conversion::NonDateStrings
                | Conversion::ScalarText
                | Conversion::Keyword { .. },
                matcher,
            ) => match matcher.get_term_set() {
                Some(terms) => DirectoryCondition::create_union(
                    terms.iter().map(|term| DirectoryCondition::from_text(term)),
                ),
                None => DirectoryCondition::from_key(matcher.get_phrase()?.probe.select_directory_key()),
            },
            _ => DirectoryCondition::from_key(self.get_probe()?.select_directory_key()),
        }
    }

    fn derive_directory_condition(&self) -> Option<DirectoryCondition> {
        // A number of 12 to 15 digits is also compared, as epoch milliseconds, with the dates of an undeclared field.
        if let Self::Values(Conversion::IsoDates, values) = self {
            let derive_condition = |range: dunlin_core::TimeRange| {
                let keys = [range.start, range.end].map(|time| Some(DirectoryKey::from_date(time)));
                (range.end.abs_diff(range.start) < MAX_DATE_SPAN)
                    .then(|| DirectoryCondition::create_union(keys.map(DirectoryCondition::from_key)))?
            };
            return DirectoryCondition::create_union(values.list_time_ranges().map(derive_condition));
        }
        if let Self::Values(..) = self {
            return self.derive_magnitude_condition();
        }
        // The text of a boolean has no digit, so it has no identifier.
        let text_condition = self.derive_identifier_condition()?;
        let may_spell_number = |text: &str| text.parse::<f64>().is_ok();
        let reads_numbers = match self {
            Self::Pattern(_, matcher) if let Some(terms) = matcher.get_term_set() => {
                terms.iter().any(|term| may_spell_number(term))
            }
            _ => true,
        } && self.reads_type(ValueType::Integer);
        match reads_numbers {
            true => {
                DirectoryCondition::create_union([Some(text_condition), self.derive_magnitude_condition()])
            }
            false => Some(text_condition),
        }
    }
}

impl Node {
    /// `reads_columns` is whether the nearest [`Node::Fields`] above selects stored columns.
    fn derive_directory_condition(&self, reads_columns: bool) -> Option<DirectoryCondition> {
        let derive_union = |nodes: &mut dyn Iterator<Item = &Node>, reads_columns| {
            DirectoryCondition::create_union(nodes.map(|node| node.derive_directory_condition(reads_columns)))
        };
        match self {
            Self::None => DirectoryCondition::create_union([]),
            Self::All(_) | Self::Slice { .. } | Self::Computed(_) | Self::Ids(_) => None,
            Self::Leaf(leaf) => reads_columns.then(|| leaf.derive_directory_condition())?,
            Self::Bool(node) => {
                let required = node.must.iter().chain(&node.filter);
                let optional =
                    (node.min_should_count > 0).then(|| derive_union(&mut node.should.iter(), reads_columns));
                DirectoryCondition::create_intersection(
                    required.map(|node| node.derive_directory_condition(reads_columns)).chain(optional),
                )
            }
            Self::Fields { selectors, .. } => {
                DirectoryCondition::create_union(selectors.iter().map(|selector| {
                    let reads_columns = matches!(
                        selector.fields,
                        SelectedFields::Pattern(_) | SelectedFields::One { source: Source::Columns(_), .. }
                    );
                    derive_union(&mut selector.list_nodes(), reads_columns)
                }))
            }
            Self::ConstantScore(_) | Self::Boost(..) | Self::DisMax { .. } => {
                derive_union(&mut self.list_positive_children(), reads_columns)
            }
        }
    }
}

impl SearchPlan {
    /// A segment that fails the condition adds nothing to the result. `None` if no directory can rule one out.
    pub fn derive_directory_condition(&self) -> Option<DirectoryCondition> {
        (self.kind == RequestKind::Search && self.term_lists.is_empty() && !self.scans_rows)
            .then(|| self.root.derive_directory_condition(false))?
    }
}
