//! The compiled query. A leaf names no field: it applies to the field of the nearest [`Node::Fields`] above
//! it, so one compiled predicate serves every field that a pattern selects.

use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use dunlin_core::{HashMap, HashSet, TimeRange, matches_wildcard};
use dunlin_schema::{Mapping, ValueOptions};
use dunlin_segment::FilterProbe;

use super::field::{KEYWORD_SUFFIX, Source};
use crate::Value;
use crate::conversion::Conversion;
use crate::matcher::{EMPTY_PREFIX, TermMatcher};
use crate::phrase::{Phrase, TokenTest};

#[derive(Debug)]
pub(crate) enum Node {
    Computed(Box<super::table::ScanPlan<crate::table::ComputedFilter>>),
    /// Every row, with this score.
    All(f32),
    None,
    Bool(Box<BoolNode>),
    ConstantScore(Box<Node>),
    Boost(Box<Node>, f32),
    DisMax {
        nodes: Vec<Node>,
        tie_breaker: f32,
    },
    /// An index into `SearchPlan::id_lists`.
    Ids(usize),
    Slice {
        index: u32,
        count: u32,
    },
    Fields {
        selectors: Vec<FieldSelector>,
        tie_breaker: f32,
    },
    Leaf(Box<Leaf>),
}

#[derive(Debug, Default)]
pub(crate) struct BoolNode {
    pub must: Vec<Node>,
    pub filter: Vec<Node>,
    pub should: Vec<Node>,
    pub must_not: Vec<Node>,
    pub min_should_count: usize,
}

#[derive(Debug)]
pub(crate) enum Leaf {
    Exists(Conversion),
    /// Scored by BM25 if any token is exact.
    Phrase(Phrase),
    /// A whole keyword, scored by its inverse document frequency.
    Keyword {
        conversion: Conversion,
        text: String,
        probe: FilterProbe,
    },
    /// A test on whole keywords.
    Pattern(Conversion, TermMatcher),
    Values(Conversion, ValueRanges),
}

#[derive(Debug)]
pub(crate) struct FieldSelector {
    pub boost: f32,
    pub fields: SelectedFields,
}

#[derive(Debug)]
pub(crate) enum SelectedFields {
    One { name: String, source: Source, node: Node },
    Pattern(Box<PatternFields>),
}

#[derive(Debug)]
pub(crate) struct PatternFields {
    pub pattern: String,
    /// For an undeclared path that matches the pattern.
    pub undeclared: Node,
    /// For an undeclared path whose `.keyword` name matches the pattern.
    pub keyword: Node,
    /// Replaces `keyword` if the pattern ends with `*` and does not match the path itself.
    pub scalar_keyword: Option<Arc<Node>>,
    /// `keyword` matches nothing that `undeclared` does not.
    pub is_keyword_redundant: bool,
    /// The selected declared fields by the path that they read, each with its name.
    pub declared: HashMap<String, Vec<(String, Arc<Node>)>>,
    /// The mapping's rules, without its fields.
    pub rules: Mapping,
    /// Parallel to the rules: the fields that a dynamic template gives to a path, by suffix. The first has no suffix.
    pub template_nodes: Vec<Vec<(String, Arc<Node>)>>,
    /// For the paths that a template for numbers or dates selects by a pattern: by whether their strings are keywords, and
    /// by their options. Such a node replaces `undeclared`, or that of the path's template.
    pub option_nodes: HashMap<(bool, ValueOptions), Arc<Node>>,
    /// For the paths whose inferred type matters to the predicate. Such a node replaces any of those.
    pub inferred_nodes: HashMap<String, InferredNode>,
    /// The distinct nodes of `declared`, `template_nodes`, `option_nodes` and `inferred_nodes`.
    pub declared_nodes: Vec<Arc<Node>>,
    /// The declared names that match the pattern, with or without `.keyword`.
    pub declared_names: HashSet<String>,
    /// If it is known, the ascending paths outside which no row matches.
    pub matching_paths: Option<Vec<String>>,
}

#[derive(Debug)]
pub(crate) struct InferredNode {
    pub node: Arc<Node>,
    /// The element of [`PatternFields::template_nodes`] that has the path's multi-fields.
    pub template_index: Option<usize>,
    /// Whether the pattern can select those, or else the path's `.keyword`.
    pub has_subfields: bool,
}

/// A field's name in two pieces, so that `.keyword` is appended only if the name is needed.
#[derive(Clone, Copy)]
pub(crate) struct BoundField<'a> {
    pub name: (&'a str, &'a str),
    pub source: Source<&'a str>,
}

impl Copy for Source<&str> {}

impl BoundField<'_> {
    /// The context of nodes above any [`Node::Fields`].
    pub const NONE: Self = Self { name: ("", ""), source: Source::Columns("") };

    pub fn format_name(&self) -> String {
        [self.name.0, self.name.1].concat()
    }
}

impl PatternFields {
    pub fn get_path_prefix(&self) -> &str {
        // A declared alias may read any path.
        if self.declared.is_empty() {
            self.pattern.split(['*', '.']).next().unwrap_or(EMPTY_PREFIX)
        } else {
            EMPTY_PREFIX
        }
    }

    /// Appends the selected fields that read `path`, except a `.keyword` that can add no match.
    pub fn collect_fields<'a>(&'a self, path: &'a str, output: &mut Vec<(BoundField<'a>, &'a Node)>) {
        self.collect_selected_fields(path, self.is_keyword_redundant, output)
    }

    /// With `skips_keyword`, the `.keyword` of an undeclared path is omitted if the path itself is selected.
    pub fn collect_selected_fields<'a>(
        &'a self,
        path: &'a str,
        skips_keyword: bool,
        output: &mut Vec<(BoundField<'a>, &'a Node)>,
    ) {
        let source = Source::Columns(path);
        for (name, node) in self.declared.get(path).into_iter().flatten() {
            output.push((BoundField { name: (name, ""), source }, node));
        }
        if self.declared_names.contains(path) || self.rules.find_excluding_option(path, false).is_some() {
            return;
        }
        let find_option_node = || {
            let nodes = Some(&self.option_nodes)
                .filter(|nodes| !nodes.is_empty() && self.rules.find_field(path).is_none())?;
            nodes.get(&(self.rules.has_keyword_strings(path), self.rules.find_value_options(path)))
        };
        let scalar_keyword = self
            .scalar_keyword
            .as_ref()
            .filter(|_| super::pattern::selects_scalar_texts(&self.pattern, path));
        let inferred = self.inferred_nodes.get(path);
        let has_subfields = inferred.is_none_or(|inferred| inferred.has_subfields);
        let path_node = inferred.map(|inferred| &inferred.node).or_else(find_option_node);
        if let Some(index) =
            inferred.map_or_else(|| self.rules.find_template_index(path), |inferred| inferred.template_index)
        {
            for (suffix, node) in
                self.template_nodes[index].iter().filter(|(suffix, _)| has_subfields || suffix.is_empty())
            {
                let name = [path, suffix].concat();
                if matches_wildcard(&self.pattern, &name) && !self.declared_names.contains(&name) {
                    let has_default_keyword =
                        self.rules.rules[index].effect == dunlin_schema::RuleEffect::TextStrings;
                    let node = if suffix.is_empty() {
                        path_node
                    } else {
                        scalar_keyword.filter(|_| has_default_keyword)
                    }
                    .unwrap_or(node);
                    output.push((BoundField { name: (path, suffix), source }, node));
                }
            }
            return;
        }
        let is_selected = matches_wildcard(&self.pattern, path);
        if is_selected {
            output.push((
                BoundField { name: (path, ""), source },
                path_node.map_or(&self.undeclared, Arc::as_ref),
            ));
        }
        if !(is_selected && skips_keyword) && has_subfields {
            let name = [path, KEYWORD_SUFFIX].concat();
            if matches_wildcard(&self.pattern, &name) && !self.declared_names.contains(&name) {
                output.push((
                    BoundField { name: (path, KEYWORD_SUFFIX), source },
                    scalar_keyword.map_or(&self.keyword, Arc::as_ref),
                ));
            }
        }
    }
}

pub(crate) type ValueRange = (Bound<Value>, Bound<Value>);

#[derive(Debug)]
pub(crate) struct ValueRanges {
    /// Sorted and distinct.
    pub points: Vec<Value>,
    /// Ascending by both bounds: none contains another.
    pub ranges: Vec<ValueRange>,
}

/// Orders lower bounds, the one that admits more values first.
fn rank_lower_bound(bound: &Bound<Value>) -> Option<(&Value, bool)> {
    match bound {
        Bound::Unbounded => None,
        Bound::Included(value) => Some((value, false)),
        Bound::Excluded(value) => Some((value, true)),
    }
}

/// Orders upper bounds, the one that admits more values last.
fn rank_upper_bound(bound: &Bound<Value>) -> (bool, Option<(&Value, bool)>) {
    let rank = rank_lower_bound(bound).map(|(value, is_excluded)| (value, !is_excluded));
    (rank.is_none(), rank)
}

impl ValueRanges {
    pub fn new(mut ranges: Vec<ValueRange>) -> Self {
        let is_point = |range: &mut ValueRange| matches!(range, (Bound::Included(lower), Bound::Included(upper)) if lower == upper);
        let mut points: Vec<Value> = ranges
            .extract_if(.., is_point)
            .filter_map(|range| if let Bound::Included(value) = range.0 { Some(value) } else { None })
            .collect();
        points.sort_unstable();
        points.dedup();
        ranges.sort_unstable_by(|left, right| {
            let compare_uppers = || rank_upper_bound(&right.1).cmp(&rank_upper_bound(&left.1));
            rank_lower_bound(&left.0).cmp(&rank_lower_bound(&right.0)).then_with(compare_uppers)
        });
        ranges.dedup_by(|later, earlier| rank_upper_bound(&later.1) <= rank_upper_bound(&earlier.1));
        Self { points, ranges }
    }

    pub fn contains(&self, value: &Value) -> bool {
        let started_count =
            self.ranges.partition_point(|range| (range.0.as_ref(), Bound::Unbounded).contains(value));
        !value.is_missing()
            && (self.points.binary_search(value).is_ok()
                || self.ranges[..started_count].last().is_some_and(|range| range.contains(value)))
    }

    pub fn list_ranges(&self) -> impl Iterator<Item = (Bound<&Value>, Bound<&Value>)> {
        let points = self.points.iter().map(|point| (Bound::Included(point), Bound::Included(point)));
        points.chain(self.ranges.iter().map(|(lower, upper)| (lower.as_ref(), upper.as_ref())))
    }

    /// For ranges of dates.
    pub fn list_time_ranges(&self) -> impl Iterator<Item = TimeRange> {
        self.list_ranges().map(|bounds| {
            let convert_bound = |bound, step, unbounded| match bound {
                Bound::Included(&Value::DateNanos(timestamp)) => Some(timestamp),
                Bound::Excluded(&Value::DateNanos(timestamp)) => timestamp.checked_add(step),
                _ => Some(unbounded),
            };
            let start_and_end =
                convert_bound(bounds.0, 1, i64::MIN).zip(convert_bound(bounds.1, -1, i64::MAX));
            start_and_end.map_or(TimeRange::EMPTY, |(start, end)| TimeRange { start, end })
        })
    }
}

impl From<Leaf> for Node {
    fn from(leaf: Leaf) -> Self {
        Self::Leaf(Box::new(leaf))
    }
}

impl Node {
    /// Matches if any of `nodes` does, with the best score.
    pub fn create_union(mut nodes: Vec<Node>) -> Self {
        nodes.retain(|node| !matches!(node, Self::None));
        if nodes.len() > 1 {
            Self::DisMax { nodes, tie_breaker: 0.0 }
        } else {
            nodes.pop().unwrap_or(Self::None)
        }
    }

    /// Matches the rows that `self` matches and `excluded` does not.
    pub fn subtract_node(self, excluded: Node) -> Self {
        BoolNode { must: vec![self], must_not: vec![excluded], ..BoolNode::default() }.simplify()
    }

    /// Replaces each phrase of a compiled predicate that is not negated.
    pub fn map_phrases(self, map: &impl Fn(Phrase) -> Self) -> Self {
        self.map_leaves(&|leaf| match leaf {
            Leaf::Phrase(phrase) => map(phrase),
            leaf => leaf.into(),
        })
    }

    /// Replaces each leaf of a compiled predicate that is not negated.
    pub fn map_leaves(self, map: &impl Fn(Leaf) -> Self) -> Self {
        let map_all = |nodes: Vec<Self>| nodes.into_iter().map(|node| node.map_leaves(map)).collect();
        match self {
            Self::Leaf(leaf) => map(*leaf),
            Self::Bool(node) => {
                let node = *node;
                let (must, filter, should) = (map_all(node.must), map_all(node.filter), map_all(node.should));
                Self::Bool(Box::new(BoolNode { must, filter, should, ..node }))
            }
            Self::ConstantScore(node) => node.map_leaves(map).apply_constant_score(),
            Self::DisMax { nodes, tie_breaker } => Self::DisMax { nodes: map_all(nodes), tie_breaker },
            node => node,
        }
    }

    pub fn apply_constant_score(self) -> Self {
        match self {
            Self::All(_) => Self::All(1.0),
            Self::None => Self::None,
            node => Self::ConstantScore(Box::new(node)),
        }
    }

    pub fn apply_boost(self, boost: f32) -> Self {
        match self {
            Self::All(score) => Self::All(score * boost),
            Self::None => Self::None,
            node => Self::Boost(Box::new(node), boost),
        }
    }

    /// The score of every matching row, if they all have the same. Without `uses_bm25`, leaves score 1.
    pub fn find_constant_score(&self, uses_bm25: bool) -> Option<f32> {
        let find_common_score = |scores: &mut dyn Iterator<Item = Option<f32>>, tie_breaker: f32| {
            let first = scores.next()??;
            std::iter::from_fn(|| scores.next())
                .all(|score| tie_breaker == 0.0 && score == Some(first))
                .then_some(first)
        };
        match self {
            Self::All(score) => Some(*score),
            Self::None | Self::ConstantScore(_) | Self::Ids(_) | Self::Slice { .. } | Self::Computed(_) => {
                Some(1.0)
            }
            Self::Boost(node, boost) => Some(node.find_constant_score(uses_bm25)? * boost),
            Self::Leaf(leaf) => (!uses_bm25 || !leaf.uses_statistics()).then_some(1.0),
            Self::Bool(node) if node.should.is_empty() => {
                node.must.iter().try_fold(0.0, |sum, node| Some(sum + node.find_constant_score(uses_bm25)?))
            }
            Self::Bool(_) => None,
            Self::DisMax { nodes, tie_breaker } => find_common_score(
                &mut nodes.iter().map(|node| node.find_constant_score(uses_bm25)),
                *tie_breaker,
            ),
            Self::Fields { selectors, tie_breaker } => {
                let mut scores = selectors.iter().flat_map(|selector| {
                    selector
                        .list_nodes()
                        .map(|node| Some(node.find_constant_score(uses_bm25)? * selector.boost))
                });
                find_common_score(&mut scores, *tie_breaker)
            }
        }
    }

    /// Calls `visit` for each leaf that can add rows to the result.
    pub fn visit_positive_leaves<'a>(&'a self, visit: &mut impl FnMut(&'a Leaf)) {
        match self {
            Self::Leaf(leaf) => visit(leaf),
            Self::Fields { selectors, .. } => {
                selectors
                    .iter()
                    .flat_map(FieldSelector::list_nodes)
                    .for_each(|node| node.visit_positive_leaves(visit));
            }
            _ => self.list_positive_children().for_each(|node| node.visit_positive_leaves(visit)),
        }
    }

    /// Whether this is a union with [`Node::All`].
    pub fn matches_all_rows(&self) -> bool {
        matches!(self, Self::All(_))
            || self.is_union_of_children() && self.list_positive_children().any(Self::matches_all_rows)
    }

    /// Whether a row matches exactly if it matches one of [`Self::list_positive_children`].
    pub fn is_union_of_children(&self) -> bool {
        match self {
            Self::None | Self::DisMax { .. } | Self::ConstantScore(_) | Self::Boost(..) => true,
            Self::Bool(node) => {
                let required_count = node.must.len() + node.filter.len();
                node.must_not.is_empty()
                    && if node.should.is_empty() {
                        required_count == 1
                    } else {
                        required_count == 0 && node.min_should_count == 1
                    }
            }
            _ => false,
        }
    }

    /// The children that are not negated, except those of [`Node::Fields`].
    pub fn list_positive_children(&self) -> impl Iterator<Item = &Node> {
        let lists: [&[Node]; 3] = match self {
            Self::Bool(node) => [&node.must, &node.should, &node.filter],
            Self::DisMax { nodes, .. } => [nodes, &[], &[]],
            Self::ConstantScore(node) | Self::Boost(node, _) => [std::slice::from_ref(node), &[], &[]],
            _ => [&[], &[], &[]],
        };
        lists.into_iter().flatten()
    }
}

impl FieldSelector {
    pub fn list_nodes(&self) -> impl Iterator<Item = &Node> {
        let (first, second, declared) = match &self.fields {
            SelectedFields::One { node, .. } => (node, None, &[][..]),
            SelectedFields::Pattern(fields) => {
                (&fields.undeclared, Some(&fields.keyword), &fields.declared_nodes[..])
            }
        };
        [first].into_iter().chain(second).chain(declared.iter().map(Arc::as_ref))
    }
}

impl Leaf {
    pub fn uses_statistics(&self) -> bool {
        match self {
            Self::Phrase(phrase) => phrase.tests.iter().any(|test| test.get_exact_token().is_some()),
            _ => matches!(self, Self::Keyword { .. }),
        }
    }

    pub fn get_automaton_size(&self) -> usize {
        match self {
            Self::Pattern(_, matcher) => matcher.get_automaton_size(),
            Self::Phrase(Phrase { tests, .. }) => {
                if let [TokenTest::Pattern(matcher)] = &tests[..] {
                    matcher.get_automaton_size()
                } else {
                    0
                }
            }
            _ => 0,
        }
    }

    /// Whether this is for the numbers of a text field or the strings of a numeric one, which most segments lack.
    pub fn reads_only_other_types(&self) -> bool {
        matches!(self, Self::Pattern(Conversion::ScalarText | Conversion::NonScalarStrings, _))
    }

    pub fn get_probe(&self) -> Option<&FilterProbe> {
        match self {
            Self::Phrase(Phrase { probe, .. }) | Self::Keyword { probe, .. } if !probe.is_empty() => {
                Some(probe)
            }
            _ => None,
        }
    }
}

impl BoolNode {
    /// Removes constant clauses and needless levels without changing matches or scores.
    pub fn simplify(mut self) -> Node {
        self.filter.retain(|node| !matches!(node, Node::All(_)));
        self.should.retain(|node| !matches!(node, Node::None));
        self.must_not.retain(|node| !matches!(node, Node::None));
        if self.should.len() < self.min_should_count
            || self.must.iter().chain(&self.filter).any(|node| matches!(node, Node::None))
            || self.must_not.iter().any(|node| matches!(node, Node::All(_)))
        {
            return Node::None;
        }
        if self.should.len() == self.min_should_count {
            self.must.append(&mut self.should);
            self.min_should_count = 0;
        }
        if self.filter.is_empty() && self.should.is_empty() && self.must_not.is_empty() {
            let add_score =
                |sum, node: &Node| if let Node::All(score) = node { Some(sum + score) } else { None };
            if let Some(score) = self.must.iter().try_fold(0.0, add_score) {
                return Node::All(score);
            }
            if self.must.len() == 1 {
                return self.must.remove(0);
            }
        }
        Node::Bool(Box::new(self))
    }
}
