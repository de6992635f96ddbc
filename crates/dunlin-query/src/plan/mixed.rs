//! Mixed fields: undeclared fields that hold strings beside plain numbers or booleans. In them, a string that spells
//! a number or a boolean is that value. In a field of strings only, `"1.10"` and `"1.1"` stay different.
//!
//! Invariant: no segment decides by itself whether a field is mixed. Each reports the kinds of its values at the paths
//! for which that matters. If a path is mixed in the merged result, the search runs again with it in `mixed_paths`.

use std::ops::Bound;

use dunlin_core::Result;

use super::Compiler;
use super::field::{FieldClass, KEYWORD, Source, Usage, ValueField};
use super::node::{BoolNode, Leaf, Node};
use super::predicate::{create_values_node, list_equal_values};
use crate::conversion::Conversion;
use crate::matcher::TermMatcher;
use crate::{
    FragmentScope, Literal, Operator, Predicate, RequestKind, SearchRequest, SearchResult, Value, ValueKinds,
};

impl SearchRequest {
    /// The request whose result replaces `result`, if that has found mixed fields or [`Self::absent_paths`].
    pub fn create_mixed_request(&self, result: &SearchResult) -> Option<Self> {
        let is_mixed = |(_, kinds): &(_, &ValueKinds)| {
            kinds.has_strings && (kinds.has_integers || kinds.has_floats || kinds.has_booleans)
        };
        let mixed_paths: Vec<String> =
            result.fields.iter().filter(is_mixed).map(|(path, _)| String::clone(path)).collect();
        let mut absent_paths = Vec::new();
        self.visit_queries(&mut |query| {
            query.visit_field_queries(&mut |query| {
                let path = query.get_ambiguous_clause().map(|(path, _)| path);
                absent_paths.extend(
                    path.filter(|&path| result.fields.get(path) == Some(&ValueKinds::default())).cloned(),
                );
            })
        });
        (self.kind == RequestKind::Search && !(mixed_paths.is_empty() && absent_paths.is_empty()))
            .then(|| Self { mixed_paths, absent_paths, ..self.clone() })
    }
}

fn create_mixed_conversion() -> Conversion {
    Conversion::Mixed(Box::new(Conversion::Raw))
}

/// Equality with those of `texts` that spell a number or a boolean.
fn create_equality_node(texts: impl Iterator<Item = String>) -> Node {
    let values = texts.filter_map(|text| Value::parse_scalar(&text));
    let ranges = values.map(|value| (Bound::Included(value.clone()), Bound::Included(value)));
    create_values_node(&create_mixed_conversion(), ranges.collect())
}

/// Matches the rows that have a phrase of `node` in a string that spells neither a number nor a boolean.
fn create_text_node(node: &Node) -> Node {
    let mut nodes = Vec::new();
    node.visit_positive_leaves(&mut |leaf| {
        if let Leaf::Phrase(phrase) = leaf {
            nodes.push(
                Leaf::Pattern(create_mixed_conversion(), TermMatcher::from_phrase(phrase.clone())).into(),
            );
        }
    });
    Node::create_union(nodes)
}

impl Compiler<'_> {
    /// Makes segments report the kinds of values at `path`, and returns whether it is known to be mixed.
    fn inspect_path(&mut self, path: &String) -> bool {
        self.inspected_paths.entry(path.clone()).or_default();
        self.mixed_paths.contains(path)
    }

    /// `literal` stands for a value of `field`, as `missing` and `search_after` do. A quoted number there makes a field
    /// of plain numbers mixed.
    pub fn inspect_literal(&mut self, field: &ValueField, literal: Option<&Literal>) {
        if let (Source::Columns(path), Some(literal)) = (&field.parts[0].0, literal)
            && let Some(kinds) = self.inspected_paths.get_mut(path)
            && matches!(field.get_conversion(), Conversion::Raw | Conversion::RawWithDates { .. })
        {
            kinds.has_strings |= literal.is_string && Value::parse_scalar(&literal.text).is_some();
        }
    }

    /// The values that an aggregation or a sort reads from the field `name`.
    pub fn resolve_values(&mut self, name: &str, usage: Usage) -> Result<ValueField> {
        let mut field = self.resolver.resolve_values(name, usage)?;
        if let [(Source::Columns(path), conversion @ (Conversion::Raw | Conversion::RawWithDates { .. }))] =
            &mut field.parts[..]
            && self.inspect_path(path)
        {
            *conversion = Conversion::Mixed(Box::new(conversion.clone()));
        }
        let mapping = self.resolver.get_mapping();
        if let [(Source::Columns(path), conversion)] = &mut field.parts[..]
            && usage != Usage::Dates
            && mapping.find_field(name).is_none()
        {
            // The resolver has already applied `has_text_dates`.
            let mut options = mapping.find_value_options(path);
            options.has_text_dates = false;
            options.ignore_above.take_if(|_| usage == Usage::Numbers);
            *conversion = conversion.clone().apply_options(options);
        }
        Ok(field)
    }

    /// `node` is `predicate`, compiled for the undeclared field at `path`. It is returned as it is unless the field is mixed.
    pub fn adapt_to_mixed_field(&mut self, path: &String, predicate: &Predicate, node: Node) -> Result<Node> {
        if let Predicate::Phrase { fragment: Some(FragmentScope::TextOrClause(_)), .. } = predicate {
            self.inspect_path(path);
        }
        let literals = list_equal_values(predicate).unwrap_or_default();
        let has_scalars = literals.iter().any(|literal| Value::parse_scalar(&literal.text).is_some());
        Ok(match predicate {
            Predicate::Exists | Predicate::Range { lower: None, upper: None } if self.inspect_path(path) => {
                let options = self.resolver.get_mapping().find_value_options(path);
                Leaf::Exists(create_mixed_conversion().apply_options(options)).into()
            }
            Predicate::Prefix { prefix: pattern, .. }
            | Predicate::Wildcard { pattern, .. }
            | Predicate::Regexp { pattern, .. }
                if pattern.contains(|character: char| character.is_ascii_digit())
                    && self.inspect_path(path) =>
            {
                let must = vec![self.compile_counted(predicate, &FieldClass::Typed(KEYWORD), false)?];
                let filter = vec![Leaf::Exists(Conversion::Numbers).into()];
                Node::create_union(vec![node, BoolNode { must, filter, ..BoolNode::default() }.simplify()])
            }
            _ if has_scalars && self.inspect_path(path) => {
                let texts = literals.iter().map(|literal| literal.text.clone());
                // A sign is not part of a token, so `node` matches both "5" and "-5".
                let negate_text =
                    |text: String| text.strip_prefix('-').map_or(format!("-{text}"), str::to_owned);
                let either_sign = create_equality_node(texts.clone().chain(texts.clone().map(negate_text)));
                let excluded = either_sign.subtract_node(create_text_node(&node));
                let text = node.subtract_node(excluded);
                match predicate {
                    // One token of a longer text equals no number.
                    Predicate::Match(options) if options.operator == Operator::AndAcrossFields => text,
                    _ => Node::create_union(vec![text, create_equality_node(texts)]),
                }
            }
            _ => node,
        })
    }
}
