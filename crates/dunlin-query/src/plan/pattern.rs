//! Selects the fields of a pattern, and the default fields of an index.

use std::hash::Hash;
use std::sync::Arc;

use dunlin_core::{
    FieldMapping, HashMap, HashSet, Mapping, PathRule, Result, RuleEffect, ValueOptions, matches_wildcard,
};

use super::Compiler;
use super::field::{FieldClass, KEYWORD_SUFFIX, Source, create_option_error};
use super::node::{Node, PatternFields, SelectedFields};
use super::predicate::compares_numbers_as_text;
use crate::conversion::Conversion;
use crate::*;

/// One predicate, compiled once for each class of field.
type ClassNodes = Vec<(FieldClass, Arc<Node>)>;

/// Whether a pattern reads `field`. Fails on an unsupported option that changes which words or terms match.
fn check_pattern_field(name: &str, field: &FieldMapping, predicate: &Predicate) -> Result<bool> {
    let Some(option) = &field.unsupported_option else { return Ok(true) };
    match option.split(':').next().unwrap_or_default() {
        "index" => Ok(false),
        "type" | "path" | "dynamic_templates" | "value" => Ok(true),
        _ if *predicate == Predicate::Exists => Ok(true),
        _ => Err(create_option_error(name, option)),
    }
}

/// False only if no path matches both `pattern` and `rule`.
fn may_overlap(pattern: &str, rule: &PathRule) -> bool {
    let has_same_prefix = |other: &String| {
        let mut pairs =
            pattern.bytes().zip(other.bytes()).take_while(|pair| pair.0 != b'*' && pair.1 != b'*');
        pairs.all(|(left, right)| left == right)
    };
    !pattern.is_empty() && (rule.paths.is_empty() || rule.paths.iter().any(has_same_prefix))
}

/// Splits a default field such as `message^2` into its pattern and boost.
pub(super) fn split_boost(text: &str) -> (&str, f32) {
    text.rsplit_once('^').and_then(|(name, boost)| Some((name, boost.parse().ok()?))).unwrap_or((text, 1.0))
}

impl Compiler<'_> {
    /// The fields of each pattern of `query`, with its boost.
    pub(super) fn select_boosted_fields(
        &mut self,
        query: &FieldQuery,
    ) -> Result<Vec<(f32, Vec<SelectedFields>)>> {
        let mapping = self.resolver.get_mapping();
        let mut patterns: Vec<_> =
            query.fields.iter().map(|field| (field.pattern.as_str(), field.boost)).collect();
        let mut selected = Vec::new();
        if let ([(DEFAULT_FIELDS_PATTERN, _)], Some(defaults)) = (&patterns[..], mapping.get_default_fields())
        {
            defaults.hash(&mut self.resolver.hasher);
            // Filebeat lists about 1,000 declared fields, which share a few compiled predicates.
            let is_plain = |name: &&str| *name != TIMESTAMP_FIELD && mapping.fields.contains_key(*name);
            let (names, others): (Vec<_>, Vec<_>) = defaults.iter().map(String::as_str).partition(is_plain);
            selected
                .push((1.0, vec![self.select_names("", &names.into_iter().collect(), &query.predicate)?]));
            patterns = Vec::from_iter(others.into_iter().map(split_boost));
        }
        for (pattern, boost) in patterns {
            let fields = self.select_fields(pattern, query);
            selected
                .push((boost, fields.map_err(|error| error.add_context(format_args!("field [{pattern}]")))?));
        }
        Ok(selected)
    }

    pub(super) fn select_pattern(&mut self, pattern: &str, predicate: &Predicate) -> Result<SelectedFields> {
        self.select_names(pattern, &HashSet::default(), predicate)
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

    /// The suffix and class of each field that `rule` gives to a path.
    fn list_template_classes<'r>(
        &mut self,
        rule: &'r PathRule,
        pattern: &str,
        options: ValueOptions,
        predicate: &Predicate,
    ) -> Result<Vec<(&'r str, FieldClass)>> {
        let options = ValueOptions { ignore_above: rule.get_ignore_above(), ..options };
        let undeclared = (
            "",
            FieldClass::Undeclared {
                has_keyword_strings: rule.has_keyword_strings(),
                is_named: false,
                options,
            },
        );
        let template = match &rule.effect {
            RuleEffect::Template(template) => template,
            RuleEffect::TextStrings => {
                return Ok(vec![undeclared, (KEYWORD_SUFFIX, FieldClass::Typed(Conversion::Strings))]);
            }
            RuleEffect::KeywordStrings => return Ok(vec![undeclared]),
            _ => return Ok(Vec::new()),
        };
        let is_for_strings_only = self.resolver.get_mapping().is_for_strings_only(rule, pattern);
        let mut classes = Vec::from_iter(is_for_strings_only.then_some(undeclared));
        let main_field = (!is_for_strings_only).then_some(("", &template.field));
        let multi_fields = template.multi_fields.iter().map(|(suffix, field)| (suffix.as_str(), field));
        for (suffix, field) in main_field.into_iter().chain(multi_fields) {
            if check_pattern_field(&rule.name, field, predicate)? {
                classes.push((suffix, self.resolver.resolve_declared("", field)?.1));
            }
        }
        Ok(classes)
    }

    /// Selects the fields that match `pattern`, and the declared fields in `names`.
    fn select_names(
        &mut self,
        pattern: &str,
        names: &HashSet<&str>,
        predicate: &Predicate,
    ) -> Result<SelectedFields> {
        let mapping = self.resolver.get_mapping();
        let mut nodes = ClassNodes::new();
        let mut declared: HashMap<String, Vec<_>> = HashMap::default();
        let mut declared_names = HashSet::default();
        for (name, field) in &mapping.fields {
            let is_selected = matches_wildcard(pattern, name) || names.contains(name.as_str());
            if !is_selected && !matches_wildcard(pattern, &[name, KEYWORD_SUFFIX].concat()) {
                continue;
            }
            declared_names.insert(name.clone());
            if let (Source::Columns(path), class) = self.resolver.resolve_declared(name, field)?
                && is_selected
                && mapping.find_excluding_option(name, true).is_none()
                && check_pattern_field(name, field, predicate)?
            {
                declared
                    .entry(path)
                    .or_default()
                    .push((name.clone(), self.compile_shared(predicate, class, &mut nodes)?));
            }
        }
        let is_relevant =
            |rule: &&PathRule| rule.effect != RuleEffect::DefaultFields && may_overlap(pattern, rule);
        let rules: Vec<_> = mapping.rules.iter().filter(is_relevant).cloned().collect();
        rules.hash(&mut self.resolver.hasher);
        // A template for numbers applies if it selects the pattern itself, as `a.*` selects `a.b*`.
        let options = ValueOptions { ignore_above: None, ..mapping.find_value_options(pattern) };
        options.hash(&mut self.resolver.hasher);
        let mut template_nodes: Vec<Vec<(String, Arc<Node>)>> = Vec::new();
        for rule in &rules {
            let classes = self.list_template_classes(rule, pattern, options, predicate)?;
            let compile_class = |(suffix, class): (&str, _)| {
                Ok((suffix.to_owned(), self.compile_shared(predicate, class, &mut nodes)?))
            };
            template_nodes.push(classes.into_iter().map(compile_class).collect::<Result<_>>()?);
        }
        let rules = Mapping { rules, ..Mapping::default() };
        let mixed_ranges = match nodes.iter().any(|(class, _)| compares_numbers_as_text(predicate, class)) {
            true => self.select_mixed_ranges(pattern, predicate)?,
            false => Vec::new(),
        };
        let mut declared_nodes: Vec<_> = nodes.into_iter().map(|entry| entry.1).collect();
        // A mixed path is listed as if it were declared: `node` replaces its template's, and its multi-fields stay.
        for (path, node) in mixed_ranges {
            let Some(index) = rules.find_template_index(&path) else { continue };
            for (suffix, template_node) in &template_nodes[index] {
                let name = [&path[..], suffix].concat();
                if matches_wildcard(pattern, &name) && !mapping.fields.contains_key(&name) {
                    let node = if suffix.is_empty() { &node } else { template_node };
                    declared.entry(path.clone()).or_default().push((name, node.clone()));
                }
            }
            declared_names.insert(path);
            declared_nodes.push(node);
        }
        if let Some((paths, node)) = self.select_mixed_paths(pattern, predicate, options)? {
            for path in paths {
                declared.entry(path.clone()).or_default().push((path, node.clone()));
            }
            declared_nodes.push(node);
        }
        Ok(SelectedFields::Pattern(Box::new(PatternFields {
            matching_paths: None,
            pattern: pattern.to_owned(),
            undeclared: self.compile_counted(
                predicate,
                &FieldClass::Undeclared { has_keyword_strings: false, is_named: false, options },
                false,
            )?,
            keyword: self.compile_counted(predicate, &FieldClass::Typed(Conversion::Strings), false)?,
            is_keyword_redundant: super::predicate::is_implied_by_tokens(predicate)?,
            declared,
            rules,
            template_nodes,
            declared_nodes,
            declared_names,
        })))
    }
}
