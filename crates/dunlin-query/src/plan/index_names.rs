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

impl SearchRequest {
    /// The values of each clause on `_index`.
    pub fn list_index_clauses(&self) -> BTreeSet<Vec<String>> {
        let mut clauses = BTreeSet::new();
        self.visit_queries(&mut |query| {
            query.visit_field_queries(&mut |query| {
                if query.fields.iter().any(|field| field.pattern == "_index") {
                    clauses.insert(list_index_patterns(&query.predicate));
                }
            })
        });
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
