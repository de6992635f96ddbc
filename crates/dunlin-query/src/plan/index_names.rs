//! Queries on `_index`. As in Elasticsearch, a value is an index expression: it may have wildcards, and may name an alias.

use std::collections::BTreeSet;

use dunlin_core::Result;

use super::Compiler;
use super::field::FieldClass;
use super::node::Node;
use super::predicate::list_equal_values;
use crate::*;

/// The names and patterns that `predicate` stands for on `_index`.
fn list_index_patterns(predicate: &Predicate) -> Vec<String> {
    let fold_case =
        |text: &str, ignores_case: bool| if ignores_case { text.to_lowercase() } else { text.to_owned() };
    match predicate {
        Predicate::Term { value, is_case_insensitive } => vec![fold_case(&value.text, *is_case_insensitive)],
        Predicate::Prefix { prefix, case_mode } => {
            vec![fold_case(prefix, *case_mode == CaseMode::Insensitive) + "*"]
        }
        Predicate::Wildcard { pattern, case_mode } => {
            vec![fold_case(pattern, *case_mode == CaseMode::Insensitive)]
        }
        _ => {
            list_equal_values(predicate).unwrap_or_default().iter().map(|value| value.text.clone()).collect()
        }
    }
}

/// The exact names that the first `filter` of `query` requires of `_index`. The filters of aliases are a union of such
/// clauses. Only one of several `should` clauses is removed, since a required one may hold the search's time range.
fn find_index_guard(query: &Query) -> Option<Vec<String>> {
    let Query::Bool(query) = query else { return None };
    let Query::Field(FieldQuery { fields, predicate, .. }) = query.filter.first()? else { return None };
    let is_guard = matches!(&fields[..], [field] if field.pattern == "_index")
        && matches!(predicate, Predicate::Term { is_case_insensitive: false, .. } | Predicate::Terms(_));
    is_guard
        .then(|| list_index_patterns(predicate))
        .filter(|names| !names.iter().any(|name| name.contains('*')))
}

/// The values of `query`, if it is a clause on `_index`.
fn find_index_clause(query: &FieldQuery) -> Option<Vec<String>> {
    query.fields.iter().any(|field| field.pattern == "_index").then(|| list_index_patterns(&query.predicate))
}

impl Query {
    /// The values of each clause on `_index`.
    pub fn list_index_clauses(&self) -> Vec<Vec<String>> {
        let mut clauses = Vec::new();
        self.visit_field_queries(&mut |query| clauses.extend(find_index_clause(query)));
        clauses
    }

    /// Replaces each clause that reaches `index_name` through an alias with one that matches every row. The names of
    /// `aliased_indexes` must be sorted.
    pub fn replace_index_clauses(&mut self, index_name: &String, aliased_indexes: &AliasedIndexes) {
        let replace = |query: &mut Self| query.replace_index_clauses(index_name, aliased_indexes);
        match self {
            Self::Field(query) => {
                if let Some(clause) = find_index_clause(query)
                    && let Some((_, names)) = aliased_indexes.iter().find(|(values, _)| *values == clause)
                    && names.binary_search(index_name).is_ok()
                {
                    *self = Self::MatchAll;
                }
            }
            Self::ConstantScore(query) | Self::Boost { query, .. } => replace(query),
            Self::Clauses(list) => list.clauses.iter_mut().for_each(|clause| replace(&mut clause.query)),
            Self::DisMax { queries, .. } => queries.iter_mut().for_each(replace),
            Self::Bool(BoolQuery { must, filter, should, must_not, .. }) => {
                [must, filter, should, must_not].into_iter().flatten().for_each(replace)
            }
            Self::MatchAll | Self::MatchNone | Self::Ids(_) | Self::Slice { .. } | Self::Computed(_) => {}
        }
    }

    /// Appends the names of each optional clause in filter context that has an index guard. A scoring clause stays in every
    /// plan, since its statistics cover all searched indexes.
    fn collect_index_guards(&self, is_filter: bool, output: &mut Vec<Vec<String>>) {
        let Self::Bool(query) = self else { return };
        query.must.iter().for_each(|clause| clause.collect_index_guards(is_filter, output));
        query.filter.iter().for_each(|clause| clause.collect_index_guards(true, output));
        if is_filter && query.should.len() > 1 {
            output.extend(query.should.iter().filter_map(find_index_guard));
        }
    }

    /// Removes the clauses of other indexes, which need not fit this group's mapping. `guard_results` is parallel to
    /// [`SearchRequest::list_index_guards`].
    pub(super) fn remove_guarded_clauses(
        &mut self,
        is_filter: bool,
        guard_results: &mut impl Iterator<Item = bool>,
    ) {
        let Self::Bool(query) = self else { return };
        query.must.iter_mut().for_each(|clause| clause.remove_guarded_clauses(is_filter, guard_results));
        query.filter.iter_mut().for_each(|clause| clause.remove_guarded_clauses(true, guard_results));
        if is_filter && query.should.len() > 1 {
            for clause in &mut query.should {
                if find_index_guard(clause).is_some() && guard_results.next() == Some(false) {
                    *clause = Self::MatchNone;
                }
            }
        }
    }
}

impl SearchRequest {
    /// For each filter clause of the query that is limited to some indexes, their names.
    pub(super) fn list_index_guards(&self) -> Vec<Vec<String>> {
        let mut guards = Vec::new();
        self.query.collect_index_guards(false, &mut guards);
        let add_aliased_indexes = |names: Vec<String>| {
            let aliased = self.aliased_indexes.iter().flatten().find(|(values, _)| *values == names);
            names.into_iter().chain(aliased.into_iter().flat_map(|(_, names)| names.clone())).collect()
        };
        guards.into_iter().map(add_aliased_indexes).collect()
    }

    /// The values of each clause on `_index`.
    pub fn list_index_clauses(&self) -> BTreeSet<Vec<String>> {
        let mut clauses = BTreeSet::new();
        self.visit_queries(&mut |query| clauses.extend(query.list_index_clauses()));
        clauses
    }
}

impl Compiler<'_> {
    /// `node` is `predicate`, compiled for `_index` as a keyword of `class`.
    pub(super) fn add_index_patterns(
        &mut self,
        predicate: &Predicate,
        class: &FieldClass,
        node: Node,
    ) -> Result<Node> {
        let (patterns, mut nodes) = (list_index_patterns(predicate), vec![node]);
        if let Some((_, names)) = self.aliased_indexes.iter().find(|(values, _)| *values == patterns) {
            let names = Predicate::Terms(names.iter().map(Literal::from_text).collect());
            nodes.push(self.compile_counted(&names, class, false)?);
        }
        if list_equal_values(predicate).is_some() {
            for pattern in patterns.into_iter().filter(|pattern| pattern.contains('*')) {
                let wildcard = Predicate::Wildcard { pattern, case_mode: CaseMode::Sensitive };
                nodes.push(self.compile_counted(&wildcard, class, false)?);
            }
        }
        Ok(Node::create_union(nodes))
    }
}
