//! A phrase whose slop spans the values of an array, and that has a token of a number or a boolean among them.
//!
//! Each JSON type has its own column, and the indexes of a phrase assume one string column. So a computed filter tests
//! the rows that have such a value, and reads their values in the order of the source.

use std::collections::BTreeSet;

use dunlin_core::{Result, check_step, matches_wildcard};

use super::Compiler;
use super::deletion::list_patterns;
use super::node::{BoolNode, Leaf, Node};
use super::predicate::{analyze_text, may_match_scalar};
use super::table_filter::select_sources;
use super::tokenless::is_text_field;
use crate::conversion::Conversion;
use crate::phrase::{Phrase, may_span_values};
use crate::table::{DataType, Expression, Function, InputField, Scan, Stage};
use crate::{FieldQuery, Predicate};

impl Compiler<'_> {
    /// One node for each text field of `query`. Its score is 0, so that it changes that of no other match.
    pub(super) fn compile_mixed_phrases(&mut self, query: &FieldQuery) -> Result<Vec<Node>> {
        let &Predicate::Phrase { ref value, slop: slop @ 1.., is_prefix, fragment: None } = &query.predicate
        else {
            return Ok(Vec::new());
        };
        let tokens = analyze_text(&value.text)?;
        let may_be_scalar = |(index, token): (usize, &String)| {
            let phrase =
                Phrase::from_tokens(std::slice::from_ref(token), is_prefix && index + 1 == tokens.len(), 0);
            may_match_scalar(&phrase, false)
        };
        if tokens.len() < 2
            || !may_span_values(slop, tokens.len())
            || !tokens.iter().enumerate().any(may_be_scalar)
        {
            return Ok(Vec::new());
        }
        let (schema, mut names) = (self.resolver.schema, BTreeSet::new());
        for field in list_patterns(&query.fields, &mut self.resolver) {
            if !field.has_wildcard() {
                names.insert(field.pattern);
                continue;
            }
            for name in schema
                .mapping
                .fields
                .keys()
                .map(String::as_str)
                .chain(schema.list_kinds().map(|(path, _)| path))
            {
                check_step(name.len())?;
                names.extend(matches_wildcard(&field.pattern, name).then(|| name.to_owned()));
            }
        }
        let mut nodes = Vec::new();
        for name in names {
            if !is_text_field(&name, &mut self.resolver) {
                continue;
            }
            check_step(value.text.len())?;
            let sources = self.resolver.resolve_name(&name)?.into_iter();
            let candidates = select_sources(
                &name,
                sources.map(|(source, _)| (source, Leaf::Exists(Conversion::Scalars).into())),
            );
            let function = Function::MatchesPhrase { tokens: tokens.clone(), is_prefix, slop };
            let scan = Scan {
                fields: vec![InputField::new(&name, DataType::Text, 0)],
                stages: vec![Stage::Filter(Expression::Call(function, vec![Expression::Column(0)]))],
            };
            let filter = vec![candidates, self.compile_query(&scan.into())?];
            nodes.push(BoolNode { filter, ..BoolNode::default() }.simplify());
        }
        Ok(nodes)
    }
}
