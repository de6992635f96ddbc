//! Compiles a query into nodes, and separates its time range from it.

use std::borrow::Cow;

use dunlin_core::limits::MAX_QUERY_CLAUSES;
use dunlin_core::{ErrorKind, HashSet, Result, TimeRange, format_error, matches_wildcard};

use super::Compiler;
use super::field::{FieldClass, FieldResolver, KEYWORD_SUFFIX, Source};
use super::inferred::InferredType;
use super::node::{BoolNode, FieldSelector, Node, SelectedFields, ValueRanges};
use super::predicate::{
    DateTokens, analyze_text, check_template_bounds, compile_predicate, exclude_template_dates, read_range,
};
use super::tokenless::resolve_clauses;
use crate::conversion::Conversion;
use crate::epoch::resolve_epoch_units;
use crate::*;

/// Replaces the required ranges on `@timestamp` with `MatchAll`, and returns their intersection.
pub(crate) fn extract_time_range(query: &mut Query, resolver: &mut FieldResolver) -> TimeRange {
    match query {
        Query::Clauses(_) => {
            *query = resolve_clauses(std::mem::take(query), resolver);
            extract_time_range(query, resolver)
        }
        Query::ConstantScore(query) | Query::Boost { query, .. } => extract_time_range(query, resolver),
        Query::Bool(BoolQuery { must, filter, should, minimum_should_match, .. }) => {
            let is_should_required =
                should.len() == 1 && must.is_empty() && filter.is_empty() && minimum_should_match.is_none();
            let required =
                must.iter_mut().chain(filter).chain(should.iter_mut().filter(|_| is_should_required));
            required
                .fold(TimeRange::ALL, |range, clause| range.intersect(extract_time_range(clause, resolver)))
        }
        Query::Field(FieldQuery { fields, predicate: predicate @ Predicate::Range { .. }, .. })
            if fields.len() == 1 =>
        {
            let parts = resolver.resolve_name(&fields[0].pattern);
            let Ok([(Source::Timestamp, FieldClass::Typed(conversion))]) = parts.as_deref() else {
                return TimeRange::ALL;
            };
            let predicate = resolve_epoch_units(predicate, resolver.get_mapping());
            let Predicate::Range { lower, upper } = &*predicate else { return TimeRange::ALL };
            // An invalid bound stays in the query, whose compilation reports it.
            let Ok(range) = read_range(conversion, lower, upper) else { return TimeRange::ALL };
            *query = Query::Boost { query: Box::new(Query::MatchAll), boost: fields[0].boost };
            ValueRanges::new(vec![range]).list_time_ranges().fold(TimeRange::ALL, TimeRange::intersect)
        }
        Query::Computed(filter) => {
            let range = super::table_filter::find_time_range(filter, resolver);
            range.inspect(|_| *query = Query::MatchAll).unwrap_or(TimeRange::ALL)
        }
        _ => TimeRange::ALL,
    }
}

impl Compiler<'_> {
    fn compile_queries(&mut self, queries: &[Query]) -> Result<Vec<Node>> {
        queries.iter().map(|query| self.compile_query(query)).collect()
    }

    pub fn compile_query(&mut self, query: &Query) -> Result<Node> {
        Ok(match query {
            Query::MatchAll => Node::All(1.0),
            Query::MatchNone => Node::None,
            Query::Clauses(_) => {
                let resolved = resolve_clauses(query.clone(), &mut self.resolver);
                self.compile_query(&resolved)?
            }
            Query::ConstantScore(query) => self.compile_query(query)?.apply_constant_score(),
            Query::Boost { query, boost } => self.compile_query(query)?.apply_boost(*boost),
            Query::DisMax { queries, tie_breaker } => {
                Node::DisMax { nodes: self.compile_queries(queries)?, tie_breaker: *tie_breaker }
            }
            Query::Ids(ids) => self.compile_ids(ids.clone()),
            Query::Computed(filter) => self.compile_computed_filter(filter)?,
            Query::Slice { index, count } => Node::Slice { index: *index, count: *count },
            Query::Field(query) => self.compile_field_query(query)?,
            Query::Bool(BoolQuery { must, filter, should, must_not, minimum_should_match }) => {
                if [must, filter, should, must_not].iter().all(|clauses| clauses.is_empty()) {
                    return Ok(Node::All(1.0));
                }
                let needs_should = must.is_empty() && filter.is_empty() && !should.is_empty();
                let minimum =
                    minimum_should_match.as_ref().map_or(0, |minimum| minimum.count_required(should.len()));
                BoolNode {
                    must: self.compile_queries(must)?,
                    filter: self.compile_filters(filter)?,
                    should: self.compile_queries(should)?,
                    must_not: self.compile_queries(must_not)?,
                    min_should_count: minimum.max(needs_should.into()),
                }
                .simplify()
            }
        })
    }

    fn compile_ids(&mut self, mut ids: Vec<String>) -> Node {
        ids.sort_unstable();
        self.id_lists.push(ids);
        Node::Ids(self.id_lists.len() - 1)
    }

    /// Describes the text of `predicate`, or the longer text of which it is one token.
    pub(super) fn find_date_tokens(&self, predicate: &Predicate) -> DateTokens {
        self.split_text_tokens.clone().unwrap_or_else(|| DateTokens::from_predicate(predicate))
    }

    /// Calls `compile_token` for each of the `tokens` of `predicate`.
    pub(super) fn compile_tokens(
        &mut self,
        predicate: &Predicate,
        tokens: &[String],
        compile_token: impl Fn(&mut Self, &String) -> Result<Node>,
    ) -> Result<Vec<Node>> {
        let outer_tokens = self.split_text_tokens.replace(self.find_date_tokens(predicate));
        let nodes = tokens.iter().map(|token| compile_token(self, token)).collect();
        self.split_text_tokens = outer_tokens;
        nodes
    }

    /// With `is_lenient`, a predicate that does not fit `class` matches nothing.
    pub(super) fn compile_counted(
        &mut self,
        predicate: &Predicate,
        class: &FieldClass,
        is_lenient: bool,
    ) -> Result<Node> {
        if let FieldClass::Typed(conversion) = class
            && conversion.has_32_bit_floats()
            && self.reads_own_types
        {
            // This conversion clamps a number beyond its range. If that were absent, it would widen a negated clause.
            let clamped = Conversion::Adjusted(Box::new(conversion.clone()), Default::default());
            return self.compile_counted(predicate, &FieldClass::Typed(clamped), is_lenient);
        }
        let template = self.resolver.resolve_class_template(class)?;
        let resolved_predicate = super::predicate::resolve_template_bounds(predicate, template.as_ref());
        let result = match check_template_bounds(predicate, template.as_ref()) {
            Ok(()) => compile_predicate(&resolved_predicate, class),
            Err(_) if matches!(class, FieldClass::Undeclared { is_named: false, .. }) => Ok(Node::None),
            Err(error) => Err(error),
        };
        let mut node = match result {
            Err(error) if is_lenient && error.kind == ErrorKind::InvalidArgument => Node::None,
            result => result?,
        };
        if let FieldClass::Undeclared { options, .. } = class
            && !options.has_text_dates
            && self.find_date_tokens(predicate).may_contain_date(template.as_ref())
        {
            node = node.map_phrases(&|phrase| exclude_template_dates(phrase, template.as_ref()));
        }
        if let Some(template) = template {
            node = super::predicate::apply_date_template(node, predicate, template);
        }
        // Several leaves of one clause test the different types of an undeclared field.
        let mut automaton_bytes = 0;
        node.visit_positive_leaves(&mut |leaf| {
            self.leaf_count += 1;
            automaton_bytes += leaf.get_automaton_size();
        });
        self.account_automaton(automaton_bytes)?;
        if self.leaf_count > 16 * MAX_QUERY_CLAUSES {
            return Err(format_error!(
                LimitExceeded,
                "the query expands to more than {MAX_QUERY_CLAUSES} clauses"
            ));
        }
        Ok(node)
    }

    /// Whether this index's mapping, or the stored kinds of any searched index, have the field `name`.
    fn has_field(&mut self, name: &str) -> bool {
        let is_stored = |path: &str| {
            self.resolver.schema.find_kind(path).is_some() || self.partial_fields.contains_key(path)
        };
        is_stored(name)
            || name.strip_suffix(KEYWORD_SUFFIX).is_some_and(is_stored)
            || !matches!(
                self.resolver.resolve_name(name).as_deref(),
                Ok([.., (_, FieldClass::Undeclared { .. })])
            )
    }

    /// Whether another searched index, in which the field `name` is no date, can read the bounds of `predicate`. A deletion
    /// must read them in every index.
    fn fits_other_index(&self, name: &str, predicate: &Predicate) -> bool {
        let are_scalars =
            || predicate.list_literals().all(|bound| Value::parse_scalar(&bound.text).is_some());
        let field = self.partial_fields.get(name).filter(|_| !self.is_deletion);
        field.is_some_and(|field| field.is_string_beside_date || field.is_scalar && are_scalars())
    }

    fn compile_field_query(&mut self, query: &FieldQuery) -> Result<Node> {
        if let Some(text_query) = query.create_text_query()
            && let name = &query.fields[0].pattern
            && !self.has_field(name)
        {
            if self.is_deletion {
                return Err(format_error!(
                    InvalidArgument,
                    "no document has the field [{name}]; to delete by the text of its clause, put that in double quotes"
                ));
            }
            self.resolver.hasher.update(name.as_bytes());
            // A path past the limit of the stored kinds may still have values.
            return Ok(Node::create_union(vec![
                self.compile_selectors(query)?,
                self.compile_selectors(&text_query)?,
            ]));
        }
        if let Predicate::Match(options) = &query.predicate
            && let Some(operator) = match options.operator {
                Operator::AndAcrossFields => Some(Operator::And),
                Operator::OrAcrossFields => Some(Operator::Or),
                Operator::And | Operator::Or => None,
            }
        {
            let compile_token = |compiler: &mut Self, token: &String| {
                let options = MatchOptions::new(Literal::from_text(token), Operator::AndAcrossFields);
                let fields = query.fields.clone();
                compiler.compile_selectors(&FieldQuery {
                    fields,
                    predicate: Predicate::Match(options),
                    is_lenient: true,
                    ..*query
                })
            };
            let tokens = analyze_text(&options.value.text)?;
            let min_should_count = super::predicate::count_required_tokens(options, tokens.len());
            let counts_across_fields = (2..=tokens.len()).contains(&min_should_count);
            let all_tokens = match counts_across_fields {
                true => {
                    let should = self.compile_tokens(&query.predicate, &tokens, compile_token)?;
                    BoolNode { should, min_should_count, ..BoolNode::default() }.simplify()
                }
                false => Node::None,
            };
            // A field that is not analyzed compares the whole text.
            let predicate = Predicate::Match(MatchOptions { operator, ..options.clone() });
            let is_lenient = query.is_lenient || min_should_count > 1;
            let whole_text =
                self.compile_selectors(&FieldQuery { predicate, is_lenient, ..query.clone() })?;
            return Ok(Node::create_union(vec![all_tokens, whole_text]));
        }
        let (node, mut nodes) = (self.compile_selectors(query)?, self.compile_mixed_phrases(query)?);
        if nodes.is_empty() {
            return Ok(node);
        }
        nodes.insert(0, node);
        Ok(Node::create_union(nodes))
    }

    fn compile_selectors(&mut self, query: &FieldQuery) -> Result<Node> {
        let mut selectors = Vec::new();
        for (boost, fields) in self.select_boosted_fields(query)? {
            let can_match =
                |fields: &SelectedFields| !matches!(fields, SelectedFields::One { node: Node::None, .. });
            selectors
                .extend(fields.into_iter().filter(can_match).map(|fields| FieldSelector { boost, fields }));
        }
        Ok(if selectors.is_empty() {
            Node::None
        } else {
            Node::Fields { selectors, tie_breaker: query.tie_breaker }
        })
    }

    pub(super) fn select_fields(
        &mut self,
        field: &FieldPattern,
        query: &FieldQuery,
    ) -> Result<Vec<SelectedFields>> {
        let (pattern, predicate) = (field.pattern.as_str(), &query.predicate);
        let select_one =
            |name: &str, source, node| SelectedFields::One { name: name.to_owned(), source, node };
        if pattern == "_id" {
            let node = match predicate {
                Predicate::Exists => Node::All(1.0),
                Predicate::Match(MatchOptions { operator: Operator::AndAcrossFields, .. }) => Node::None,
                Predicate::Terms(values) => {
                    self.compile_ids(values.iter().map(|value| value.text.clone()).collect())
                }
                Predicate::Term { value, is_case_insensitive: false }
                | Predicate::Phrase { value, is_prefix: false, .. }
                | Predicate::Match(MatchOptions { value, is_prefix: false, fuzziness: None, .. }) => {
                    self.compile_ids(vec![value.text.clone()])
                }
                _ => return Err(format_error!(Unsupported, "only exact values can be searched")),
            };
            return Ok(vec![select_one(pattern, Source::IndexName, node)]);
        }
        let mut selected = Vec::new();
        let has_wildcard = field.has_wildcard();
        let name = if has_wildcard { TIMESTAMP_FIELD } else { pattern };
        if matches_wildcard(pattern, name) {
            for (position, (source, class)) in self.resolver.resolve_name(name)?.into_iter().enumerate() {
                // The second reading of `a.keyword`, as a path of its own, must not refuse what fits the first.
                let is_second_reading = position > 0 && matches!(class, FieldClass::Undeclared { .. });
                let inferred = self
                    .resolver
                    .schema
                    .find_inferred_field(name)
                    .filter(|_| source.borrow_path() == Source::Columns(name));
                let is_date = matches!(&class, FieldClass::Typed(conversion) if conversion.is_date())
                    || inferred.is_some_and(|field| field.inferred_type == InferredType::Date);
                let is_lenient = query.is_lenient
                    && !(query.checks_date_bounds && is_date && !self.fits_other_index(name, predicate))
                    || has_wildcard
                    || is_second_reading;
                let predicate = &*match source {
                    Source::Timestamp => resolve_epoch_units(predicate, self.resolver.get_mapping()),
                    _ => Cow::Borrowed(predicate),
                };
                let mut node = match inferred {
                    Some(field) => {
                        if field.inferred_type == InferredType::Date && !is_lenient {
                            self.check_date_literals(predicate, field)?;
                        }
                        self.compile_inferred(predicate, (name, field), true, is_lenient)?
                    }
                    None => self.compile_counted(predicate, &class, is_lenient)?,
                };
                if source == Source::IndexName {
                    node = self.add_index_patterns(predicate, &class, node)?;
                }
                selected.push(select_one(name, source, node));
            }
        }
        if has_wildcard {
            selected.extend(self.select_pattern_fields(pattern, &HashSet::default(), predicate)?);
        } else if *predicate == Predicate::Exists && !field.is_literal {
            let mut children = self.select_names(&format!("{pattern}.*"), &HashSet::default(), predicate)?;
            // The field's own `.keyword` and multi-fields would add values that the field ignores.
            if let SelectedFields::Pattern(fields) = &mut children {
                (fields.keyword, fields.scalar_keyword) = (Node::None, None);
                fields.declared.remove(pattern);
                fields.declared_names.insert(pattern.to_owned());
            }
            selected.push(children);
        }
        Ok(selected)
    }
}
