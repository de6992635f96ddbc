//! Reads the values of an undeclared field by the type that its first value gave it.
//!
//! Invariant: a value that does not fit that type is read by its own. It still exists, matches text queries and has a
//! bucket key.

use std::hash::Hash;
use std::ops::Bound;
use std::sync::Arc;

use dunlin_core::{HashMap, Result, check_step, matches_wildcard};
use dunlin_schema::{FieldMapping, FieldTemplate, FieldType, PathRule, TypeOrigin, ValueOptions};
use dunlin_segment::tokenize;

use super::Compiler;
use super::field::{FieldClass, Source, ValueField};
use super::node::{BoolNode, InferredNode, Leaf, Node, PatternFields, ValueRanges};
use super::predicate::{
    DateTokens, check_template_literals, compares_numbers_as_text, list_bounds, list_equal_dates,
    list_equal_values, may_be_scalar_token, may_match_scalar,
};
use crate::conversion::Conversion;
use crate::matcher::TermMatcher;
use crate::{BoundSchema, Literal, MatchOptions, Predicate, Value};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum InferredType {
    /// Text or a keyword. A number or a boolean is its source text.
    Text,
    /// A number or a boolean. A string that spells one is that value.
    Scalar,
    Date,
    /// The type of a dynamic template that converts its values, as a declaration does.
    Template,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct InferredField {
    pub inferred_type: InferredType,
    /// The position in `Mapping::rules` of the dynamic template that the first value chose.
    pub template_index: Option<usize>,
    pub has_keyword_strings: bool,
    pub options: ValueOptions,
}

impl InferredField {
    /// The class that reads each value by its own type.
    pub fn create_value_class(self, is_named: bool) -> FieldClass {
        FieldClass::Undeclared {
            has_keyword_strings: self.has_keyword_strings,
            is_named,
            options: self.options,
        }
    }
}

/// The template of `rule`, if it is dynamic and gives its type to every value of a field.
pub(crate) fn get_typing_template(rule: &PathRule) -> Option<&FieldTemplate> {
    rule.get_template().filter(|template| !template.is_for_strings_only && rule.is_dynamic_template())
}

pub(crate) fn is_scalar_type(field_type: FieldType) -> bool {
    use FieldType::{Date, DateNanos, Ip, Keyword, Text};
    !matches!(field_type, Text | Keyword | Date | DateNanos | Ip)
}

impl<'a> BoundSchema<'a> {
    /// `None` unless the first value of `path` decides its type.
    pub(crate) fn find_inferred_field(self, path: &str) -> Option<InferredField> {
        let mapping = self.mapping;
        let field = Some(mapping.infer_field(path, self.find_kind(path)?))
            .filter(|field| field.origin == TypeOrigin::Inferred)?;
        let (field_type, template_index) = (field.mapping.field_type, field.template_index);
        let inferred_type = match field_type {
            _ if template_index.is_some_and(|index| get_typing_template(&mapping.rules[index]).is_some()) => {
                InferredType::Template
            }
            FieldType::Date | FieldType::DateNanos => InferredType::Date,
            _ if is_scalar_type(field_type) => InferredType::Scalar,
            _ => InferredType::Text,
        };
        let rounds_numbers = inferred_type == InferredType::Scalar
            && !field.has_exact_numbers
            && field_type != FieldType::Boolean;
        let options = ValueOptions {
            has_text_scalars: false,
            integer_type: rounds_numbers.then_some(field_type),
            float_type: (rounds_numbers && field_type != FieldType::Double).then_some(field_type),
            has_text_dates: mapping.has_text_dates(),
            ..mapping.find_value_options(path)
        };
        let has_keyword_strings = match inferred_type {
            InferredType::Text => field_type == FieldType::Keyword,
            _ => mapping.has_keyword_strings(path),
        };
        Some(InferredField { inferred_type, template_index, has_keyword_strings, options })
    }

    /// The dynamic template of the undeclared `path`, which has its multi-fields.
    pub(crate) fn find_template(self, path: &str) -> Option<&'a FieldTemplate> {
        match self.find_inferred_field(path) {
            Some(InferredField {
                inferred_type: InferredType::Text | InferredType::Template,
                template_index,
                ..
            }) => self.mapping.rules[template_index?].get_template(),
            Some(_) => self.mapping.find_template(path).filter(|template| template.is_for_strings_only),
            None => self.mapping.find_template(path),
        }
    }

    /// The declaration of `path`, or else the dynamic template that converts its values.
    pub fn find_declaration(self, path: &str) -> Option<&'a FieldMapping> {
        match self.find_inferred_field(path) {
            Some(field) => Some(&get_typing_template(&self.mapping.rules[field.template_index?])?.field),
            None => self.mapping.find_field(path),
        }
    }
}

fn is_scalar(literal: &Literal) -> bool {
    Value::parse_scalar(&literal.text).is_some()
}

/// Whether `predicate` can tell a number or a boolean from its text.
fn distinguishes_scalars(predicate: &Predicate) -> bool {
    let has_digit = |text: &str| text.contains(|character: char| character.is_ascii_digit());
    let may_match = |pattern: &str| {
        let is_in_word = |word: &str| pattern.split(['*', '?']).all(|part| word.contains(part));
        has_digit(pattern) && pattern.chars().all(|character| "0123456789+-.eE*?\\".contains(character))
            || is_in_word("true")
            || is_in_word("false")
    };
    match predicate {
        Predicate::Exists
        | Predicate::Range { .. }
        | Predicate::Match(MatchOptions { comparison: Some(_), .. }) => true,
        Predicate::Prefix { prefix: pattern, .. } | Predicate::Wildcard { pattern, .. } => may_match(pattern),
        Predicate::Regexp { .. } | Predicate::Fuzzy { .. } => true,
        Predicate::Term { value, .. } | Predicate::Phrase { value, fragment: Some(_), .. } => {
            is_scalar(value)
        }
        Predicate::Terms(values) => values.iter().any(is_scalar),
        Predicate::Phrase { value, is_prefix, .. }
        | Predicate::Match(MatchOptions { value, is_prefix, .. }) => {
            // A phrase matches within one value, so all its tokens but a final prefix must be those of a scalar.
            let max_word_count = if matches!(predicate, Predicate::Phrase { slop: 0, .. }) {
                usize::from(*is_prefix)
            } else {
                usize::MAX
            };
            let (mut scalar_count, mut word_count) = (0, 0);
            tokenize(&value.text, |token, _| {
                *if may_be_scalar_token(token) { &mut scalar_count } else { &mut word_count } += 1
            });
            scalar_count > 0 && word_count <= max_word_count
                || is_scalar(value)
                || *is_prefix && may_match(&value.text)
        }
    }
}

/// False if `predicate` reads each value by its own type, whatever the inferred types of its fields. A search of all fields
/// for one number does: it finds it quoted and plain.
pub(crate) fn depends_on_types(predicate: &Predicate, date_tokens: &DateTokens, selects_all: bool) -> bool {
    let is_lookup = *predicate == Predicate::Exists
        || list_equal_values(predicate).is_some_and(|values| values.iter().all(is_scalar));
    date_tokens.is_longer_than_date()
        || !(selects_all && is_lookup)
            && (distinguishes_scalars(predicate) || list_equal_dates(predicate, true).next().is_some())
}

/// Makes `leaf` read a string that spells a number or a boolean as that value.
fn unquote_scalars(leaf: Leaf) -> Node {
    let create_mixed = |conversion: &Conversion| {
        let options =
            if let Conversion::Adjusted(_, options) = conversion { *options } else { Default::default() };
        Conversion::Mixed(Box::new(Conversion::Raw)).apply_options(options)
    };
    match leaf {
        Leaf::Phrase(phrase) if may_match_scalar(&phrase, true) => {
            Leaf::Pattern(Conversion::NonScalarStrings, TermMatcher::from_phrase(phrase))
        }
        Leaf::Pattern(Conversion::Keyword { .. }, matcher) => {
            Leaf::Pattern(Conversion::NonScalarStrings, matcher)
        }
        Leaf::Exists(conversion) if *conversion.get_unadjusted() == Conversion::Raw => {
            Leaf::Exists(create_mixed(&conversion))
        }
        Leaf::Values(conversion, values) if *conversion.get_unadjusted() == Conversion::Scalars => {
            // A range of scalars is one of booleans.
            let booleans =
                [false, true].map(Value::Boolean).into_iter().filter(|value| values.contains(value));
            let points = booleans.chain(values.points.iter().cloned());
            let ranges = points.map(|point| (Bound::Included(point.clone()), Bound::Included(point)));
            Leaf::Values(create_mixed(&conversion), ValueRanges::new(ranges.collect()))
        }
        leaf => leaf,
    }
    .into()
}

impl Compiler<'_> {
    /// Compiles `predicate` for `field`, whose name is `name`.
    pub(super) fn compile_inferred(
        &mut self,
        predicate: &Predicate,
        (name, field): (&str, InferredField),
        is_named: bool,
        is_lenient: bool,
    ) -> Result<Node> {
        let own_class = field.create_value_class(is_named);
        // Only a field of keywords compares a range of numbers as text.
        let compares_numbers =
            field.inferred_type != InferredType::Text && compares_numbers_as_text(predicate, &own_class);
        let field =
            InferredField { has_keyword_strings: field.has_keyword_strings && !compares_numbers, ..field };
        let class = field.create_value_class(is_named);
        match field.inferred_type {
            InferredType::Template => {
                self.compile_template_field(predicate, (name, field), is_named, is_lenient)
            }
            _ if self.reads_own_types
                || !depends_on_types(predicate, &self.find_date_tokens(predicate), false) =>
            {
                self.compile_counted(predicate, &own_class, is_lenient)
            }
            InferredType::Date => self.compile_counted(predicate, &class, is_lenient),
            InferredType::Scalar => {
                Ok(self.compile_counted(predicate, &class, is_lenient)?.map_leaves(&unquote_scalars))
            }
            InferredType::Text => {
                let mut options = field.options;
                // In text, a range of numbers compares the plain and the quoted ones by value.
                options.has_text_scalars = match list_bounds(predicate).next() {
                    Some(_) => {
                        matches!(predicate, Predicate::Range { .. })
                            && compares_numbers_as_text(predicate, &class)
                    }
                    None => distinguishes_scalars(predicate),
                };
                if self.reads_dates_as_text(predicate, field, is_named)? {
                    (options.has_text_dates, options.date_template) = (true, None);
                }
                let class = InferredField { options, ..field }.create_value_class(is_named);
                self.compile_counted(predicate, &class, is_lenient)
            }
        }
    }

    /// Fails if the date field `field` cannot read a literal of `predicate` that must be a date.
    pub(super) fn check_date_literals(&mut self, predicate: &Predicate, field: InferredField) -> Result<()> {
        let template = self.resolver.resolve_date_template(&field.options)?;
        check_template_literals(predicate, template.as_ref())?;
        let dates = template.unwrap_or(Conversion::IsoDates);
        let mut bounds = list_bounds(predicate).filter(|_| matches!(predicate, Predicate::Range { .. }));
        bounds.try_for_each(|bound| dates.read_time_range(bound).map(drop))
    }

    /// Whether `predicate` compares the dates in the text or keyword field `field` as strings.
    fn reads_dates_as_text(
        &mut self,
        predicate: &Predicate,
        field: InferredField,
        is_named: bool,
    ) -> Result<bool> {
        if field.has_keyword_strings {
            return Ok(list_equal_dates(predicate, is_named).next().is_some());
        }
        let template = self.resolver.resolve_date_template(&field.options)?;
        Ok(self.find_date_tokens(predicate).may_have_date_among_words(template.as_ref()))
    }

    fn compile_template_field(
        &mut self,
        predicate: &Predicate,
        (name, field): (&str, InferredField),
        is_named: bool,
        is_lenient: bool,
    ) -> Result<Node> {
        let Some(declaration) = self.resolver.schema.find_declaration(name) else { return Ok(Node::None) };
        let class = match is_named {
            true => Some(self.resolver.resolve_declared(name, declaration)?.1),
            false => self.resolve_pattern_class(name, declaration, predicate)?,
        };
        let Some(class) = class else { return Ok(Node::None) };
        let Some(unconverted) = class.create_unconverted() else {
            return self.compile_counted(predicate, &class, is_lenient);
        };
        if *predicate == Predicate::Exists {
            return Ok(Leaf::Exists(Conversion::Mixed(Box::new(Conversion::Raw))).into());
        }
        // Another literal may still equal a value that does not fit.
        let is_lenient = is_lenient || !matches!(predicate, Predicate::Range { .. });
        let converted = self.compile_counted(predicate, &class, is_lenient)?;
        let must = vec![self.compile_counted(predicate, &field.create_value_class(is_named), true)?];
        let filter = vec![Leaf::Exists(unconverted).into()];
        let unconverted = BoolNode { must, filter, ..BoolNode::default() }.simplify();
        Ok(Node::create_union(vec![converted, unconverted.apply_constant_score()]))
    }

    /// Gives each path of `fields` whose type matters to `predicate` the node of that type. `rule_indexes` has the position
    /// in the mapping of each of `fields.rules`.
    pub(super) fn add_inferred_nodes(
        &mut self,
        fields: &mut PatternFields,
        rule_indexes: &[usize],
        predicate: &Predicate,
    ) -> Result<()> {
        let schema = self.resolver.schema;
        if fields.pattern.is_empty() || schema.list_kinds().next().is_none() {
            return Ok(());
        }
        let selects_all = fields.pattern.bytes().all(|byte| byte == b'*');
        let needs_types = depends_on_types(predicate, &self.find_date_tokens(predicate), selects_all);
        let prefix = fields.pattern.split('*').next().unwrap_or_default();
        let prefix = prefix.rsplit_once('.').map_or(prefix, |(parent, _)| parent);
        let mut nodes = HashMap::<_, Arc<Node>>::default();
        for (path, _) in schema.list_kinds() {
            check_step(1 + schema.mapping.rules.len())?;
            let is_typing_rule =
                |rule: &PathRule| get_typing_template(rule).is_some() && rule.selects_path(path);
            if !path.starts_with(prefix) || !needs_types && !schema.mapping.rules.iter().any(is_typing_rule) {
                continue;
            }
            let Some(field) = schema.find_inferred_field(path) else { continue };
            if let Some(declaration) =
                schema.find_declaration(path).filter(|_| matches_wildcard(&fields.pattern, path))
            {
                self.check_pattern_option(&fields.pattern, path, declaration, predicate)?;
            }
            (path, field).hash(&mut self.resolver.hasher);
            let node = match nodes.get(&field) {
                Some(node) => node.clone(),
                None => {
                    let node = Arc::new(self.compile_inferred(predicate, (path, field), false, true)?);
                    fields.declared_nodes.push(node.clone());
                    nodes.entry(field).or_insert(node).clone()
                }
            };
            let template_index = match field.inferred_type {
                InferredType::Text | InferredType::Template => {
                    field.template_index.and_then(|index| rule_indexes.binary_search(&index).ok())
                }
                // The template for strings applies to the values that do not fit.
                _ => (fields.rules.find_template_index(path))
                    .filter(|&index| !is_typing_rule(&fields.rules.rules[index])),
            };
            // As text, 200 precedes 5, so a range skips the subfields of a number. So does a pattern that selects the number.
            let conditions =
                [list_bounds(predicate).next().is_some(), matches_wildcard(&fields.pattern, path)];
            let skips_subfields = field.inferred_type == InferredType::Scalar
                && if self.reads_own_types {
                    !conditions.contains(&false)
                } else {
                    conditions.contains(&true)
                };
            let template_index = template_index.filter(|&index| !fields.template_nodes[index].is_empty());
            let node = InferredNode { node, template_index, has_subfields: !skips_subfields };
            fields.inferred_nodes.insert(path.to_owned(), node);
        }
        Ok(())
    }

    /// The date that the quoted number `literal` is in the `format` of the dynamic template of the date field `field`.
    pub fn read_numeric_date(&self, field: &ValueField, literal: &Literal) -> Option<Value> {
        let (Source::Columns(path), Conversion::Formatted(inner, format)) = &field.parts[0] else {
            return None;
        };
        Value::parse_number(&literal.text).filter(|_| literal.is_string)?;
        let is_date = match self.resolver.schema.find_inferred_field(path) {
            Some(field) => field.inferred_type == InferredType::Date,
            None => self.partial_fields.get(path).is_some_and(|field| !field.is_scalar),
        };
        let zone = literal.default_format_zone.as_ref().filter(|_| is_date)?.load_zone().ok()?;
        Some(Value::from_timestamp(format.parse_date(&literal.text, &zone, false)?, inner.has_nanoseconds()))
    }

    /// The values that an aggregation or a sort reads from the field `name`.
    pub fn resolve_values(&mut self, name: &str, usage: super::field::Usage) -> Result<ValueField> {
        let mut field = self.resolver.resolve_values(name, usage)?;
        // An index without the field reads a quoted `missing` or cursor as the other indexes do.
        if let [(_, conversion)] = &mut field.parts[..]
            && matches!(conversion.get_unadjusted(), Conversion::Raw | Conversion::RawWithDates { .. })
            && self.partial_fields.get(name).is_some_and(|field| field.is_scalar)
            && self.resolver.is_absent(name)
        {
            *conversion = Conversion::Mixed(Box::new(conversion.get_unadjusted().clone()));
        }
        Ok(field)
    }
}
