//! Selects the fields of a pattern, and the default fields of an index.

use std::collections::hash_map::Entry;
use std::hash::Hash;
use std::sync::Arc;

use dunlin_core::{ErrorKind, HashMap, HashSet, Result, matches_wildcard};
use dunlin_schema::{FieldMapping, Mapping, PathRule, RuleEffect, ValueOptions};

use super::Compiler;
use super::field::{
    FieldClass, KEYWORD, KEYWORD_SUFFIX, Source, UNSUPPORTED_METADATA_FIELDS, create_option_error,
};
use super::node::{Node, PatternFields, SelectedFields};
use crate::conversion::Conversion;
use crate::*;

/// In a query string, the field whose term names another field.
pub const EXISTS_FIELD: &str = "_exists_";

/// A pattern is compiled for each pair of a template for dates and another template.
const MAX_DATE_TEMPLATE_COUNT: usize = 64;

/// One predicate, compiled once for each class of field.
type ClassNodes = Vec<(FieldClass, Arc<Node>)>;

/// Whether the bytes of two patterns are equal up to the first `*` or the end of either.
fn have_equal_literals(left: impl Iterator<Item = u8>, right: impl Iterator<Item = u8>) -> bool {
    left.zip(right).take_while(|pair| pair.0 != b'*' && pair.1 != b'*').all(|(left, right)| left == right)
}

/// False only if no path matches both `pattern` and `rule`.
fn may_overlap(pattern: &str, rule: &PathRule) -> bool {
    let has_same_prefix = |other: &String| have_equal_literals(pattern.bytes(), other.bytes());
    !pattern.is_empty() && (rule.paths.is_empty() || rule.paths.iter().any(has_same_prefix))
}

/// Splits a default field such as `message^2` into its pattern and boost.
pub(super) fn split_boost(text: &str) -> (&str, f32) {
    text.rsplit_once('^').and_then(|(name, boost)| Some((name, boost.parse().ok()?))).unwrap_or((text, 1.0))
}

impl Compiler<'_> {
    /// Fails if `pattern`, which selects the field `name`, would miss matches for lack of its option, as that name does. A
    /// search of all or the default fields does not, since one field would then fail every search without a field.
    pub(super) fn check_pattern_option(
        &self,
        pattern: &str,
        name: &str,
        field: &FieldMapping,
        predicate: &Predicate,
    ) -> Result<()> {
        let changes_matches = |option: &&String| {
            ["analyzer:", "search_analyzer:", "search_quote_analyzer:", "null_value:", "copy_to"]
                .iter()
                .any(|name| option.starts_with(name))
        };
        let Some(option) = field.unsupported_option.as_ref().filter(changes_matches) else { return Ok(()) };
        let mut default_fields = self.resolver.get_mapping().get_default_fields().into_iter().flatten();
        let is_exempt = *predicate == Predicate::Exists
            || pattern.bytes().all(|byte| byte == b'*')
            || !self.is_deletion && default_fields.any(|text| split_boost(text).0 == pattern);
        if is_exempt { Ok(()) } else { Err(create_option_error(name, option)) }
    }

    /// The fields of each pattern of `query`, with its boost.
    pub(super) fn select_boosted_fields(
        &mut self,
        query: &FieldQuery,
    ) -> Result<Vec<(f32, Vec<SelectedFields>)>> {
        let mapping = self.resolver.get_mapping();
        let mut patterns = query.fields.clone();
        let mut selected = Vec::new();
        if let ([field], Some(defaults)) = (&patterns[..], mapping.get_default_fields())
            && field.selects_default_fields()
        {
            defaults.hash(&mut self.resolver.hasher);
            // Filebeat lists about 1,000 declared fields, which share a few compiled predicates.
            let is_plain = |name: &&str| *name != TIMESTAMP_FIELD && mapping.fields.contains_key(*name);
            let (names, others): (Vec<_>, Vec<_>) = defaults.iter().map(String::as_str).partition(is_plain);
            selected
                .push((1.0, self.select_pattern_fields("", &names.into_iter().collect(), &query.predicate)?));
            patterns.clear();
            for (name, boost) in others.into_iter().map(split_boost) {
                // A name fails for an unsupported option, which a pattern approximates.
                let has_unsupported_option = !self.is_deletion
                    && !name.contains('*')
                    && !UNSUPPORTED_METADATA_FIELDS.contains(&name)
                    && self
                        .resolver
                        .resolve_name(name)
                        .is_err_and(|error| error.kind == ErrorKind::Unsupported);
                if has_unsupported_option {
                    selected.push((
                        boost,
                        self.select_pattern_fields(name, &HashSet::default(), &query.predicate)?,
                    ));
                } else {
                    patterns.push(FieldPattern::new(name, boost));
                }
            }
        }
        for field in patterns {
            let add_name =
                |error: dunlin_core::Error| error.add_context(format_args!("field [{}]", field.pattern));
            selected.push((field.boost, self.select_fields(&field, query).map_err(add_name)?));
        }
        Ok(selected)
    }

    /// As [`Self::select_names`]. A segment visits only its own paths of a pattern, so a predicate that matches the rows
    /// without a value is decided here, from the fields of the whole index.
    pub(super) fn select_pattern_fields(
        &mut self,
        pattern: &str,
        names: &HashSet<&str>,
        predicate: &Predicate,
    ) -> Result<Vec<SelectedFields>> {
        let selected = self.select_names(pattern, names, predicate)?;
        let (
            Predicate::Match(options @ MatchOptions { matches_all_without_tokens: true, .. }),
            SelectedFields::Pattern(fields),
        ) = (predicate, &selected)
        else {
            return Ok(vec![selected]);
        };
        let (schema, mut nodes) = (self.resolver.schema, Vec::new());
        let paths =
            fields.declared.keys().map(String::as_str).chain(schema.list_kinds().map(|(path, _)| path));
        paths.for_each(|path| fields.collect_fields(path, &mut nodes));
        let has_unknown_paths = !schema.has_all_kinds() && !pattern.is_empty();
        let mut nodes =
            nodes.iter().map(|(_, node)| *node).chain(has_unknown_paths.then_some(&fields.undeclared));
        let matches_all = nodes.any(Node::matches_all_rows);
        matches_all.hash(&mut self.resolver.hasher);
        let all_rows =
            SelectedFields::One { name: pattern.to_owned(), source: Source::IndexName, node: Node::All(1.0) };
        let predicate =
            Predicate::Match(MatchOptions { matches_all_without_tokens: false, ..options.clone() });
        Ok([self.select_names(pattern, names, &predicate)?]
            .into_iter()
            .chain(matches_all.then_some(all_rows))
            .collect())
    }

    /// The class with which a pattern reads `field`, if it does. An unsupported option that [`Self::check_pattern_option`]
    /// lets pass is approximated. A deletion refuses that.
    pub(super) fn resolve_pattern_class(
        &mut self,
        name: &str,
        field: &FieldMapping,
        predicate: &Predicate,
    ) -> Result<Option<FieldClass>> {
        let (_, class) = self.resolver.resolve_declared("", field)?;
        let Some(option) = &field.unsupported_option else { return Ok(Some(class)) };
        Ok(match (option.split(':').next().unwrap_or_default(), class) {
            ("index", _) => None,
            ("type" | "path" | "dynamic_templates" | "value", class) => Some(class),
            _ if self.is_deletion && *predicate != Predicate::Exists => {
                return Err(create_option_error(name, option));
            }
            ("normalizer", FieldClass::Typed(Conversion::Keyword { ignore_above })) => {
                Some(FieldClass::CaselessKeyword { ignore_above })
            }
            (_, class) => Some(class),
        })
    }

    fn compile_shared(
        &mut self,
        predicate: &Predicate,
        class: FieldClass,
        nodes: &mut ClassNodes,
    ) -> Result<Arc<Node>> {
        if let Some((_, node)) = nodes.iter().find(|entry| entry.0 == class) {
            return Ok(node.clone());
        }
        let node = Arc::new(self.compile_counted(predicate, &class, true)?);
        nodes.push((class, node.clone()));
        Ok(node)
    }

    /// The suffix and class of each field that `rule` gives to a path. `options` is `None` if it types every value.
    fn list_template_classes<'r>(
        &mut self,
        pattern: &str,
        rule: &'r PathRule,
        options: Option<ValueOptions>,
        predicate: &Predicate,
    ) -> Result<Vec<(&'r str, FieldClass)>> {
        let undeclared = (
            "",
            FieldClass::Undeclared {
                has_keyword_strings: rule.has_keyword_strings(),
                is_named: false,
                options: options.unwrap_or_default(),
            },
        );
        let template = match &rule.effect {
            RuleEffect::Template(template) => template,
            RuleEffect::TextStrings => {
                return Ok(vec![undeclared, (KEYWORD_SUFFIX, select_keyword_class(pattern))]);
            }
            RuleEffect::KeywordStrings => return Ok(vec![undeclared]),
            _ => return Ok(Vec::new()),
        };
        let is_for_strings_only = options.is_some();
        let mut classes = Vec::from_iter(is_for_strings_only.then_some(undeclared));
        let main_field = (!is_for_strings_only).then_some(("", &template.field));
        let multi_fields = template.multi_fields.iter().map(|(suffix, field)| (suffix.as_str(), field));
        for (suffix, field) in main_field.into_iter().chain(multi_fields) {
            classes.extend(
                self.resolve_pattern_class(&rule.name, field, predicate)?.map(|class| (suffix, class)),
            );
        }
        Ok(classes)
    }

    /// Selects the fields that match `pattern`, and the declared fields in `names`.
    pub(super) fn select_names(
        &mut self,
        pattern: &str,
        names: &HashSet<&str>,
        predicate: &Predicate,
    ) -> Result<SelectedFields> {
        let mapping = self.resolver.get_mapping();
        let mut nodes = ClassNodes::new();
        let mut declared: HashMap<String, Vec<_>> = HashMap::default();
        let mut declared_names = HashSet::default();
        let has_multi_fields = mapping.rules.iter().any(|rule| {
            rule.get_template().is_some_and(|template| !template.multi_fields.is_empty())
                && may_overlap(pattern, rule)
        });
        for (name, field) in &mapping.fields {
            let is_selected = matches_wildcard(pattern, name) || names.contains(name.as_str());
            if !is_selected && !matches_wildcard(pattern, &[name, KEYWORD_SUFFIX].concat()) {
                // A declared field has no multi-field of a dynamic template.
                if has_multi_fields && have_equal_literals(pattern.bytes(), name.bytes()) {
                    name.hash(&mut self.resolver.hasher);
                    declared_names.insert(name.clone());
                }
                continue;
            }
            declared_names.insert(name.clone());
            let path = field.source_path.as_ref().unwrap_or(name);
            name.hash(&mut self.resolver.hasher);
            if is_selected
                && path != TIMESTAMP_FIELD
                && mapping.find_excluding_option(name, true).is_none()
                && let Some(class) = self.resolve_pattern_class(name, field, predicate)?
            {
                self.check_pattern_option(pattern, name, field, predicate)?;
                declared
                    .entry(path.clone())
                    .or_default()
                    .push((name.clone(), self.compile_shared(predicate, class, &mut nodes)?));
            }
        }
        // `ValueOptions::date_template` counts all templates for dates.
        let is_relevant = |index: &usize| {
            let rule = &mapping.rules[*index];
            matches!(rule.effect, RuleEffect::Dates(_))
                || !matches!(rule.effect, RuleEffect::DefaultFields | RuleEffect::Pipelines)
                    && may_overlap(pattern, rule)
        };
        let rule_indexes = Vec::from_iter((0..mapping.rules.len()).filter(is_relevant));
        let rules = Vec::from_iter(rule_indexes.iter().map(|&index| mapping.rules[index].clone()));
        rules.hash(&mut self.resolver.hasher);
        let rules = Mapping { rules, ..Mapping::default() };
        if rules.list_date_templates().count() > MAX_DATE_TEMPLATE_COUNT {
            return Err(dunlin_core::format_error!(
                LimitExceeded,
                "a field pattern supports at most {MAX_DATE_TEMPLATE_COUNT} dynamic templates for dates"
            ));
        }
        let mut template_nodes: Vec<Vec<(String, Arc<Node>)>> = Vec::new();
        let mut option_nodes = HashMap::default();
        let (options, other_options) = rules.list_template_options(None);
        let options = options.unwrap_or_default();
        let mut option_keys = Vec::from_iter(other_options.into_iter().map(|options| (false, options)));
        for (index, rule) in rules.rules.iter().enumerate() {
            dunlin_core::check_job_cancellation()?;
            let (options, other_options) = rules.list_template_options(Some(index));
            option_keys
                .extend(other_options.into_iter().map(|options| (rule.has_keyword_strings(), options)));
            let classes = self.list_template_classes(pattern, rule, options, predicate)?;
            let compile_class = |(suffix, class): (&str, _)| {
                Ok((suffix.to_owned(), self.compile_shared(predicate, class, &mut nodes)?))
            };
            template_nodes.push(classes.into_iter().map(compile_class).collect::<Result<_>>()?);
        }
        // The templates for dates that read no date in `predicate` share the nodes of the paths without a template.
        let mut applied_positions = HashSet::default();
        for position in 0..rules.list_date_templates().count() {
            let options = ValueOptions { date_template: Some(position), ..ValueOptions::default() };
            let Some(template) = self.resolver.resolve_date_template(&options)? else { continue };
            if super::predicate::is_changed_by_template(predicate, &template) {
                applied_positions.extend([(false, position), (true, position)]);
            } else if template.has_date_format()
                && self.find_date_tokens(predicate).may_contain_date(Some(&template))
            {
                // Keywords have no tokens.
                applied_positions.insert((false, position));
            }
        }
        // `compile_shared` searches `nodes` linearly, and there may be tens of thousands of keys.
        let mut date_nodes = Vec::new();
        for key @ (has_keyword_strings, mut options) in option_keys {
            options
                .date_template
                .take_if(|position| !applied_positions.contains(&(has_keyword_strings, *position)));
            let class = FieldClass::Undeclared { has_keyword_strings, is_named: false, options };
            if options.date_template.is_none() {
                option_nodes.insert(key, self.compile_shared(predicate, class, &mut nodes)?);
            } else if let Entry::Vacant(entry) = option_nodes.entry(key) {
                date_nodes
                    .push(entry.insert(Arc::new(self.compile_counted(predicate, &class, true)?)).clone());
            }
        }
        let mut fields = PatternFields {
            matching_paths: None,
            pattern: pattern.to_owned(),
            undeclared: self.compile_counted(
                predicate,
                &FieldClass::Undeclared { has_keyword_strings: false, is_named: false, options },
                false,
            )?,
            keyword: self.compile_counted(predicate, &select_keyword_class(pattern), false)?,
            scalar_keyword: may_end_in_keyword_suffix(pattern)
                .then(|| self.compile_shared(predicate, FieldClass::Typed(KEYWORD), &mut nodes))
                .transpose()?,
            is_keyword_redundant: super::predicate::is_implied_by_tokens(predicate)?,
            declared,
            rules,
            template_nodes,
            option_nodes,
            inferred_nodes: HashMap::default(),
            declared_nodes: nodes.iter().map(|entry| entry.1.clone()).chain(date_nodes).collect(),
            declared_names,
        };
        self.add_inferred_nodes(&mut fields, &rule_indexes, predicate)?;
        Ok(SelectedFields::Pattern(Box::new(fields)))
    }
}

/// Whether the `.keyword` of `path`, which `pattern` selects, holds the text of values that are no strings. A pattern that
/// ends with `*` and matches `path` selects those values under the path's own name.
pub fn selects_scalar_texts(pattern: &str, path: &str) -> bool {
    !pattern.ends_with('*') || !matches_wildcard(pattern, path)
}

/// Whether `pattern` ends with `*`, and may match the `.keyword` of a path that it does not match.
fn may_end_in_keyword_suffix(pattern: &str) -> bool {
    let literal = pattern.trim_end_matches('*').rsplit('*').next().unwrap_or_default();
    let last_part = &literal[literal.rfind('.').unwrap_or(0)..];
    pattern.ends_with('*') && !last_part.is_empty() && KEYWORD_SUFFIX.contains(last_part)
}

fn select_keyword_class(pattern: &str) -> FieldClass {
    FieldClass::Typed(if pattern.ends_with('*') { Conversion::Strings } else { KEYWORD })
}
