//! Mixed fields: undeclared fields that hold strings beside plain numbers or booleans. In them, a string that spells
//! a number or a boolean is that value. In a field of strings only, `"1.10"` and `"1.1"` stay different.
//!
//! Invariant: no segment decides by itself whether a field is mixed. Each reports the kinds of its values at the paths
//! for which that matters. If [`crate::FieldInspection`] finds a path mixed, the search runs again with it in `mixed_paths`.

use std::ops::Bound;
use std::sync::Arc;

use dunlin_core::{Result, ValueOptions, matches_wildcard};

use super::Compiler;
use super::field::{FieldClass, KEYWORD, Source, Usage, ValueField};
use super::node::{BoolNode, Leaf, Node};
use super::predicate::{
    analyze_text, compares_numbers_as_text, compile_mixed_range, count_required_tokens,
    create_phrase_values_node, create_values_node, list_equal_values,
};
use crate::conversion::Conversion;
use crate::{FragmentScope, InspectedPath, Literal, MatchOptions, Operator, Predicate, Value};

fn create_mixed_conversion() -> Conversion {
    Conversion::Mixed(Box::new(Conversion::Raw))
}

/// Equality with those of `texts` that spell a number or a boolean.
fn create_equality_node(texts: impl Iterator<Item = String>) -> Node {
    let values = texts.filter_map(|text| Value::parse_scalar(&text));
    let ranges = values.map(|value| (Bound::Included(value.clone()), Bound::Included(value)));
    create_values_node(&create_mixed_conversion(), ranges.collect())
}

/// `node` matches the tokens of `literals`. The result treats a value that spells a number or a boolean as that value.
fn adapt_equality_node(node: Node, literals: &[Literal], matches_scalars: bool) -> Node {
    let texts = literals.iter().map(|literal| literal.text.clone());
    // A sign is not part of a token, so `node` matches both "5" and "-5".
    let negate_text = |text: String| text.strip_prefix('-').map_or(format!("-{text}"), str::to_owned);
    let either_sign = create_equality_node(texts.clone().chain(texts.clone().map(negate_text)));
    let excluded = either_sign.subtract_node(create_phrase_values_node(&node, &create_mixed_conversion()));
    let text = node.subtract_node(excluded);
    if matches_scalars { Node::create_union(vec![text, create_equality_node(texts)]) } else { text }
}

/// The options and tokens of a text such as `GET 404`, of which one word spells a number or a boolean.
fn find_scalar_words(predicate: &Predicate) -> Result<Option<(&MatchOptions, Vec<String>)>> {
    let Predicate::Match(
        options @ MatchOptions { value, fuzziness: None, is_prefix: false, comparison: None, .. },
    ) = predicate
    else {
        return Ok(None);
    };
    if options.operator == Operator::AndAcrossFields
        || value.time_range.is_some()
        || Value::parse_scalar(&value.text).is_some()
    {
        return Ok(None);
    }
    let tokens = analyze_text(&value.text)?;
    Ok(tokens.iter().any(|token| Value::parse_scalar(token).is_some()).then_some((options, tokens)))
}

impl Compiler<'_> {
    /// Makes segments report the kinds of values at `path`.
    fn inspect_path(&mut self, path: &str) -> &mut InspectedPath {
        self.inspected_paths.entry(path.to_owned()).or_default()
    }

    /// Records that the request reads the strings at `path` differently if it is mixed. Returns whether it is known to be.
    fn inspect_strings(&mut self, path: &String) -> bool {
        self.inspect_path(path).affects_strings = true;
        self.mixed_paths.contains(path)
    }

    /// As [`Self::inspect_strings`], for a request that also reads plain values differently.
    fn inspect_scalars(&mut self, path: &String) -> bool {
        self.inspect_path(path).affects_scalars = true;
        self.inspect_strings(path)
    }

    pub(super) fn is_undeclared(&mut self, path: &str) -> bool {
        self.find_undeclared_class(path).is_some()
    }

    fn find_undeclared_class(&mut self, path: &str) -> Option<FieldClass> {
        let (_, class) = self.resolver.resolve_name(path).ok()?.pop()?;
        matches!(class, FieldClass::Undeclared { .. }).then_some(class)
    }

    /// Whether `path` is an undeclared text field that `pattern` selects.
    fn is_selected_text(&mut self, pattern: &str, path: &str) -> bool {
        matches_wildcard(pattern, path)
            && matches!(
                self.find_undeclared_class(path),
                Some(FieldClass::Undeclared { has_keyword_strings: false, .. })
            )
    }

    /// The class of `path`, if `pattern` selects it and it is an undeclared field whose strings are keywords.
    fn find_selected_keyword_class(&mut self, pattern: &str, path: &str) -> Option<FieldClass> {
        let is_selected = matches_wildcard(pattern, path)
            && self.resolver.get_mapping().find_excluding_option(path, false).is_none();
        let class = is_selected.then(|| self.find_undeclared_class(path))??;
        matches!(class, FieldClass::Undeclared { has_keyword_strings: true, .. }).then_some(class)
    }

    /// Replaces the inspected paths and patterns with those of `candidate_paths` that they select.
    pub(super) fn retain_candidate_paths(&mut self, candidate_paths: &[String]) {
        let inspected_paths = std::mem::take(&mut self.inspected_paths);
        let patterns: Vec<_> = inspected_paths.iter().filter(|(_, usage)| usage.is_pattern).collect();
        for path in candidate_paths {
            if let Some(usage) = inspected_paths.get(path) {
                *self.inspect_path(path) = *usage;
            }
            for (pattern, usage) in &patterns {
                if usage.affects_scalars && self.is_selected_text(pattern, path) {
                    self.inspect_path(path).affects_scalars = true;
                }
                if usage.affects_strings && self.find_selected_keyword_class(pattern, path).is_some() {
                    self.inspect_path(path).affects_strings = true;
                }
            }
        }
    }

    /// Matches each of `tokens` as a word, or as the number or boolean that it spells.
    fn compile_scalar_words(
        &mut self,
        options: &MatchOptions,
        tokens: &[String],
        class: &FieldClass,
    ) -> Result<Node> {
        let compile_token = |token: &String| {
            let literal = Literal::from_text(token);
            let predicate = Predicate::Match(MatchOptions::new(literal.clone(), Operator::Or));
            let node = self.compile_counted(&predicate, class, false)?;
            Ok(match Value::parse_scalar(token) {
                Some(_) => adapt_equality_node(node, &[literal], true),
                None => node,
            })
        };
        let should = tokens.iter().map(compile_token).collect::<Result<_>>()?;
        let min_should_count = count_required_tokens(options, tokens.len());
        Ok(BoolNode { should, min_should_count, ..BoolNode::default() }.simplify())
    }

    /// The mixed paths in which `pattern` also finds plain values by the words of `predicate`, and the node that does.
    pub(super) fn select_mixed_paths(
        &mut self,
        pattern: &str,
        predicate: &Predicate,
        options: ValueOptions,
    ) -> Result<Option<(Vec<String>, Arc<Node>)>> {
        let Some((match_options, tokens)) = find_scalar_words(predicate)?.filter(|_| !pattern.is_empty())
        else {
            return Ok(None);
        };
        let usage = self.inspect_path(pattern);
        (usage.is_pattern, usage.affects_scalars) = (true, true);
        let paths: Vec<_> =
            self.mixed_paths.iter().filter(|path| self.is_selected_text(pattern, path)).cloned().collect();
        if paths.is_empty() {
            return Ok(None);
        }
        let class = FieldClass::Undeclared { has_keyword_strings: false, is_named: false, options };
        let must = vec![self.compile_scalar_words(match_options, &tokens, &class)?];
        let filter = vec![Leaf::Exists(Conversion::Scalars).into()];
        Ok(Some((paths, Arc::new(BoolNode { must, filter, ..BoolNode::default() }.simplify()))))
    }

    /// The mixed paths of `pattern` whose keywords `predicate` would compare as text, each with its node for numbers.
    pub(super) fn select_mixed_ranges(
        &mut self,
        pattern: &str,
        predicate: &Predicate,
    ) -> Result<Vec<(String, Arc<Node>)>> {
        let usage = self.inspect_path(pattern);
        (usage.is_pattern, usage.affects_strings) = (true, true);
        let mut ranges = Vec::new();
        for path in self.mixed_paths.iter() {
            if let Some(class) = self.find_selected_keyword_class(pattern, path) {
                ranges.push((path.clone(), Arc::new(compile_mixed_range(predicate, &class)?)));
            }
        }
        Ok(ranges)
    }

    /// `literal` stands for a value of `field`, as `missing` and `search_after` do. A quoted number there makes a field
    /// of plain numbers mixed.
    pub fn inspect_literal(&mut self, field: &ValueField, literal: Option<&Literal>) {
        if let (Source::Columns(path), Some(literal)) = (&field.parts[0].0, literal)
            && let Some(usage) = self.inspected_paths.get_mut(path)
            && matches!(field.get_conversion(), Conversion::Raw | Conversion::RawWithDates { .. })
        {
            usage.has_quoted_literal |= literal.is_string && Value::parse_scalar(&literal.text).is_some();
        }
    }

    /// The values that an aggregation or a sort reads from the field `name`.
    pub fn resolve_values(&mut self, name: &str, usage: Usage) -> Result<ValueField> {
        let mut field = self.resolver.resolve_values(name, usage)?;
        if let [(Source::Columns(path), conversion @ (Conversion::Raw | Conversion::RawWithDates { .. }))] =
            &mut field.parts[..]
            && self.inspect_strings(path)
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
    pub fn adapt_to_mixed_field(
        &mut self,
        path: &String,
        predicate: &Predicate,
        class: &FieldClass,
        node: Node,
    ) -> Result<Node> {
        if let Predicate::Phrase { fragment: Some(FragmentScope::TextOrClause(_)), .. } = predicate {
            self.inspect_path(path).is_ambiguous = true;
        }
        if let FieldClass::Undeclared { has_keyword_strings: false, .. } = class
            && let Some((options, tokens)) = find_scalar_words(predicate)?
            && self.inspect_scalars(path)
        {
            return self.compile_scalar_words(options, &tokens, class);
        }
        if compares_numbers_as_text(predicate, class) && self.inspect_strings(path) {
            return compile_mixed_range(predicate, class);
        }
        let literals = list_equal_values(predicate).unwrap_or_default();
        let has_scalars = literals.iter().any(|literal| Value::parse_scalar(&literal.text).is_some());
        Ok(match predicate {
            Predicate::Exists | Predicate::Range { lower: None, upper: None }
                if self.inspect_strings(path) =>
            {
                let options = self.resolver.get_mapping().find_value_options(path);
                Leaf::Exists(create_mixed_conversion().apply_options(options)).into()
            }
            Predicate::Prefix { prefix: pattern, .. }
            | Predicate::Wildcard { pattern, .. }
            | Predicate::Regexp { pattern, .. }
                if pattern.contains(|character: char| character.is_ascii_digit())
                    && self.inspect_scalars(path) =>
            {
                let must = vec![self.compile_counted(predicate, &FieldClass::Typed(KEYWORD), false)?];
                let filter = vec![Leaf::Exists(Conversion::Numbers).into()];
                Node::create_union(vec![node, BoolNode { must, filter, ..BoolNode::default() }.simplify()])
            }
            _ if has_scalars && self.inspect_strings(path) => {
                // One token of a longer text equals no number.
                let is_token = matches!(predicate, Predicate::Match(options) if options.operator == Operator::AndAcrossFields);
                adapt_equality_node(node, literals, !is_token)
            }
            _ => node,
        })
    }
}
