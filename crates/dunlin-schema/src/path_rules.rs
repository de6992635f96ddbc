//! The parts of a mapping that apply to many paths: dynamic templates, object options and default fields.
//!
//! Invariant: no rule changes how a document is stored, so a change of them needs no change of a segment.

use std::collections::BTreeMap;

use dunlin_core::{HashSet, matches_wildcard};
use serde::{Deserialize, Serialize};

use crate::{FieldMapping, FieldType, Mapping};

/// An empty list of patterns sets no condition.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PathRule {
    /// A dynamic template's name. For an object's option, the object's path and a period, or nothing for the root.
    pub name: String,
    /// Patterns for the last part of a path.
    pub names: Vec<String>,
    pub excluded_names: Vec<String>,
    pub paths: Vec<String>,
    pub excluded_paths: Vec<String>,
    pub effect: RuleEffect,
}

/// Variants are stored by position: append new ones. Release 0.1.0 stored a boolean, which encodes as the first two.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum RuleEffect {
    #[default]
    TextStrings,
    KeywordStrings,
    Template(Box<FieldTemplate>),
    /// An object's `enabled`.
    Enabled(bool),
    /// An object's `dynamic`.
    Dynamic(bool),
    /// The object has the type `nested`.
    Nested,
    /// `paths` is the setting `index.query.default_field`.
    DefaultFields,
    /// The root's `date_detection`.
    DateDetection(bool),
    /// A dynamic template that selects numbers and no string, and keeps the kind of its values. The flags say which it rounds.
    Numbers {
        field_type: FieldType,
        selects_integers: bool,
        selects_floats: bool,
    },
    /// A dynamic template that selects dates and no string or number, and keeps them dates.
    Dates(Box<FieldMapping>),
    /// One of the [`crate::write_options`].
    StrictFields,
    /// `paths` and `excluded_paths` are `_source.includes` and `_source.excludes`, which only release 0.1.0 accepted.
    SourceFilter,
    /// `paths` are the values of [`crate::PIPELINE_SETTINGS`].
    Pipelines,
    /// The root's `numeric_detection`.
    NumericDetection(bool),
}

impl RuleEffect {
    /// A dynamic template that changes no search. The values that it selects reach no later strict template.
    pub const INERT_TEMPLATE: Self =
        Self::Numbers { field_type: FieldType::Boolean, selects_integers: false, selects_floats: false };
}

/// How a mapping changes the values of an undeclared field, each of which keeps its JSON type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct ValueOptions {
    /// `date_detection` is false.
    pub has_text_dates: bool,
    /// Numbers and booleans are read as their text.
    pub has_text_scalars: bool,
    pub ignore_above: Option<u32>,
    /// The type to whose precision integers are rounded.
    pub integer_type: Option<FieldType>,
    /// The type to whose precision other numbers are rounded.
    pub float_type: Option<FieldType>,
    /// The position in [`Mapping::list_date_templates`] of the template for dates, if it has a `format` or is `date_nanos`.
    /// Templates with equal mappings share the position of the first.
    pub date_template: Option<usize>,
}

/// The `mapping` of a dynamic template.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FieldTemplate {
    pub field: FieldMapping,
    /// By suffix, such as `.raw`.
    pub multi_fields: BTreeMap<String, FieldMapping>,
    /// `field` only makes strings text or keywords. Other values keep their JSON types.
    pub is_for_strings_only: bool,
}

impl PathRule {
    /// Sorts `items` like the `rules` with their names. An item without a rule stays behind its predecessor.
    pub fn sort_by_rule_order<T>(items: &mut Vec<T>, rules: &[Self], get_name: impl Fn(&T) -> &str) {
        let positions = BTreeMap::from_iter(
            rules.iter().enumerate().map(|(position, rule)| (rule.name.as_str(), position)),
        );
        let mut position = 0;
        let mut keyed_items = Vec::from_iter(items.drain(..).map(|item| {
            position = positions.get(get_name(&item)).copied().unwrap_or(position);
            (position, item)
        }));
        keyed_items.sort_by_key(|&(position, _)| position);
        items.extend(keyed_items.into_iter().map(|(_, item)| item));
    }

    fn is_template(&self) -> bool {
        matches!(self.effect, RuleEffect::TextStrings | RuleEffect::KeywordStrings | RuleEffect::Template(_))
    }

    /// The rule of a `flattened` field is named after its pattern, and makes every value a keyword.
    pub(crate) fn is_flattened_field(&self) -> bool {
        self.name.ends_with(".*")
            && self.paths == std::slice::from_ref(&self.name)
            && self.has_keyword_strings()
            && self.get_template().is_some_and(|template| !template.is_for_strings_only)
    }

    /// Whether this is one of `dynamic_templates`.
    pub fn is_dynamic_template(&self) -> bool {
        self.is_any_template() && !self.is_flattened_field()
    }

    fn is_any_template(&self) -> bool {
        self.is_template() || self.is_scalar_template() || self.effect == RuleEffect::INERT_TEMPLATE
    }

    fn is_scalar_template(&self) -> bool {
        matches!(self.effect, RuleEffect::Numbers { .. } | RuleEffect::Dates(_))
            && self.effect != RuleEffect::INERT_TEMPLATE
    }

    fn selects_every_path(&self) -> bool {
        let selects_all =
            |patterns: &[String]| patterns.is_empty() || patterns.iter().any(|text| text == "*");
        selects_all(&self.names)
            && selects_all(&self.paths)
            && self.excluded_names.is_empty()
            && self.excluded_paths.is_empty()
    }

    /// The type that this rule gives to integers, or to other numbers.
    pub fn get_number_type(&self, is_integer: bool) -> Option<FieldType> {
        let RuleEffect::Numbers { field_type, selects_integers, selects_floats } = self.effect else {
            return None;
        };
        (if is_integer { selects_integers } else { selects_floats }).then_some(field_type)
    }

    pub fn selects_path(&self, path: &str) -> bool {
        let is_selected = |text, included: &[String], excluded: &[String]| {
            let matches_any =
                |patterns: &[String]| patterns.iter().any(|pattern| matches_wildcard(pattern, text));
            (included.is_empty() || matches_any(included)) && !matches_any(excluded)
        };
        is_selected(path, &self.paths, &self.excluded_paths)
            && is_selected(path.rsplit('.').next().unwrap_or(path), &self.names, &self.excluded_names)
    }

    pub fn get_template(&self) -> Option<&FieldTemplate> {
        if let RuleEffect::Template(template) = &self.effect { Some(template) } else { None }
    }

    pub fn get_ignore_above(&self) -> Option<u32> {
        self.get_template()?.field.ignore_above.filter(|_| self.has_keyword_strings())
    }

    pub fn has_keyword_strings(&self) -> bool {
        self.effect == RuleEffect::KeywordStrings
            || self.get_template().is_some_and(|template| template.field.field_type == FieldType::Keyword)
    }
}

/// Whether a dynamic template for dates whose `mapping` is `field` differs from the default for detected dates.
fn changes_dates(field: &FieldMapping) -> bool {
    field.date_format.is_some() || field.field_type == FieldType::DateNanos
}

impl Mapping {
    /// The index in `rules` of the dynamic template that applies to the undeclared `path`. The rule of a `flattened` field
    /// takes precedence at any index.
    pub fn find_template_index(&self, path: &str) -> Option<usize> {
        let find_index = |has_kind: fn(&PathRule) -> bool| {
            self.rules.iter().position(|rule| has_kind(rule) && rule.selects_path(path))
        };
        find_index(PathRule::is_flattened_field).or_else(|| find_index(PathRule::is_template))
    }

    pub fn find_template(&self, path: &str) -> Option<&FieldTemplate> {
        self.rules[self.find_template_index(path)?].get_template()
    }

    /// The declaration of `path`, or else the type that a dynamic template gives to all its values.
    pub fn find_field(&self, path: &str) -> Option<&FieldMapping> {
        self.fields.get(path).or_else(|| {
            let index = self.find_template_index(path).filter(|_| path != crate::TIMESTAMP_FIELD)?;
            let options = self.find_template_options(Some(index), |rule| rule.selects_path(path));
            options.is_none().then_some(&self.rules[index].get_template()?.field)
        })
    }

    /// The options of a path that has the template at `template_index`, and the templates for numbers and dates that
    /// `is_selected` accepts. `None` if the template gives its type to every value. One that makes every value text or a
    /// keyword leaves the numbers, or only the dates, to an earlier template for them.
    fn find_template_options(
        &self,
        template_index: Option<usize>,
        is_selected: impl Fn(&PathRule) -> bool,
    ) -> Option<ValueOptions> {
        let mut has_text_scalars = false;
        if let Some(index) = template_index
            && let Some(FieldTemplate { field, is_for_strings_only: false, .. }) =
                self.rules[index].get_template()
        {
            if !matches!(field.field_type, FieldType::Text | FieldType::Keyword)
                || field.unsupported_option.is_some()
                || !self.rules[index].is_dynamic_template()
            {
                return None;
            }
            let mut earlier_rules = self.rules[..index]
                .iter()
                .filter(|rule| rule.is_scalar_template() && is_selected(rule))
                .peekable();
            earlier_rules.peek()?;
            has_text_scalars = earlier_rules.all(|rule| matches!(rule.effect, RuleEffect::Dates(_)));
            if has_text_scalars && self.has_text_dates() {
                return None;
            }
        }
        let find_number_type = |is_integer| {
            let read_type = |rule: &PathRule| rule.get_number_type(is_integer).filter(|_| is_selected(rule));
            self.rules.iter().find_map(read_type).filter(|_| !has_text_scalars)
        };
        let date_template = self
            .list_date_templates()
            .find(|(index, _)| is_selected(&self.rules[*index]))
            .filter(|(_, field)| changes_dates(field) && !self.has_text_dates())
            .and_then(|(_, field)| self.list_date_templates().position(|(_, other)| other == field));
        Some(ValueOptions {
            date_template,
            has_text_dates: self.has_text_dates(),
            has_text_scalars,
            ignore_above: template_index.and_then(|index| self.rules[index].get_ignore_above()),
            integer_type: find_number_type(true).filter(|field_type| *field_type != FieldType::Long),
            float_type: find_number_type(false).filter(|field_type| *field_type != FieldType::Double),
        })
    }

    /// For the paths that have the template at `template_index`: the options of those that no other template selects by a
    /// pattern, which are `None` as in [`Self::find_template_options`], and a superset of the options of the others.
    pub fn list_template_options(
        &self,
        template_index: Option<usize>,
    ) -> (Option<ValueOptions>, Vec<ValueOptions>) {
        if template_index.is_some_and(|index| !self.rules[index].is_template()) {
            return (None, Vec::new());
        }
        let default = self.find_template_options(template_index, PathRule::selects_every_path);
        let is_conditional = |rule: &&PathRule| rule.is_scalar_template() && !rule.selects_every_path();
        let conditional_rules = self.rules.iter().filter(is_conditional);
        let base = conditional_rules
            .clone()
            .next()
            .and_then(|_| self.find_template_options(template_index, |_| true));
        let Some(base) = base else { return (default, Vec::new()) };
        let list_number_types = |is_integer, exact_type| {
            let mut types = vec![None];
            for field_type in self.rules.iter().map(|rule| rule.get_number_type(is_integer)) {
                if field_type != Some(exact_type) && !types.contains(&field_type) {
                    types.push(field_type);
                }
            }
            types
        };
        let selects_dates =
            |rule: &PathRule| matches!(rule.effect, RuleEffect::Dates(_)) || rule.selects_every_path();
        let mut others = Vec::from_iter(self.find_template_options(template_index, selects_dates));
        let float_types = list_number_types(false, FieldType::Double);
        for integer_type in list_number_types(true, FieldType::Long) {
            others.extend(float_types.iter().map(|&float_type| ValueOptions {
                integer_type,
                float_type,
                ..base
            }));
        }
        let mut distinct_fields = HashSet::default();
        let date_templates = self
            .list_date_templates()
            .enumerate()
            .filter(|(_, (_, field))| changes_dates(field) && distinct_fields.insert(*field));
        let positions = Vec::from_iter(date_templates.map(|(position, _)| Some(position)).chain([None]));
        let mut others = Vec::from_iter(others.into_iter().flat_map(|options| {
            positions.iter().map(move |&date_template| ValueOptions { date_template, ..options })
        }));
        others.retain(|options| Some(*options) != default);
        (default, others)
    }

    /// Whether a dynamic template makes the strings at the undeclared `path` keywords.
    pub fn has_keyword_strings(&self, path: &str) -> bool {
        self.find_template_index(path).is_some_and(|index| self.rules[index].has_keyword_strings())
    }

    /// The index in `rules` and the type of the dynamic template for the integers, or the other numbers, at `path`.
    pub fn find_number_template(&self, path: &str, is_integer: bool) -> Option<(usize, FieldType)> {
        self.rules.iter().enumerate().find_map(|(index, rule)| {
            Some((index, rule.get_number_type(is_integer).filter(|_| rule.selects_path(path))?))
        })
    }

    /// The options of `path`, for which [`Self::find_field`] returns nothing.
    pub fn find_value_options(&self, path: &str) -> ValueOptions {
        self.find_template_options(self.find_template_index(path), |rule| rule.selects_path(path))
            .unwrap_or_default()
    }

    /// The index in `rules` and the `mapping` of each dynamic template for dates.
    pub fn list_date_templates(&self) -> impl Iterator<Item = (usize, &FieldMapping)> {
        self.rules.iter().enumerate().filter_map(|(index, rule)| match &rule.effect {
            RuleEffect::Dates(field) => Some((index, &**field)),
            _ => None,
        })
    }

    /// The element of [`Self::list_date_templates`] that gives a format or nanoseconds to the dates at the undeclared `path`.
    pub fn find_date_template(&self, path: &str) -> Option<(usize, &FieldMapping)> {
        self.list_date_templates().nth(self.find_value_options(path).date_template?)
    }

    pub fn has_nanosecond_dates(&self, path: &str) -> bool {
        self.find_date_template(path).is_some_and(|(_, field)| field.field_type == FieldType::DateNanos)
    }

    /// Whether `date_detection` is false.
    pub fn has_text_dates(&self) -> bool {
        self.rules.iter().any(|rule| rule.effect == RuleEffect::DateDetection(false))
    }

    pub fn has_numeric_detection(&self) -> bool {
        self.rules.iter().any(|rule| rule.effect == RuleEffect::NumericDetection(true))
    }

    /// The option of an enclosing object because of which `path` is only in `_source`.
    pub fn find_excluding_option(&self, path: &str, is_declared: bool) -> Option<&'static str> {
        // The name's length and the value of the innermost `dynamic`.
        let mut innermost = None;
        // The path of a disabled object or of a geo field may itself hold a scalar.
        let contains_path =
            |rule: &&PathRule| path.starts_with(&rule.name) || rule.name.strip_suffix('.') == Some(path);
        for rule in self.rules.iter().filter(contains_path) {
            match rule.effect {
                RuleEffect::Enabled(false) => return Some("enabled: false"),
                RuleEffect::Nested => return Some("type: nested"),
                RuleEffect::Dynamic(is_dynamic) => {
                    innermost = innermost.max(Some((rule.name.len(), is_dynamic)))
                }
                _ => {}
            }
        }
        (!is_declared && matches!(innermost, Some((_, false)))).then_some("dynamic: false")
    }

    /// Each of `other`'s rules replaces the one of the same kind and name, or else comes last.
    pub fn merge_rules(&mut self, other: &Self) {
        let get_kind =
            |rule: &PathRule| (!rule.is_any_template()).then(|| std::mem::discriminant(&rule.effect));
        self.merge_write_options(other);
        for rule in other.rules.iter().filter(|rule| !rule.is_write_option()) {
            let is_replaced =
                |earlier: &&mut PathRule| earlier.name == rule.name && get_kind(earlier) == get_kind(rule);
            match self.rules.iter_mut().find(is_replaced) {
                Some(earlier) => earlier.clone_from(rule),
                None => self.rules.push(rule.clone()),
            }
        }
    }

    pub fn remove_dynamic_templates(&mut self) {
        let rules = self.rules.extract_if(.., |rule| rule.is_dynamic_template()).collect();
        self.merge_write_options(&Self { rules, ..Self::default() });
    }

    /// The fields of a query that names none, each with an optional `^boost`. `None` is every field.
    pub fn get_default_fields(&self) -> Option<&[String]> {
        self.rules.iter().find(|rule| rule.effect == RuleEffect::DefaultFields).map(|rule| &rule.paths[..])
    }

    /// An empty list selects every field.
    pub fn set_default_fields(&mut self, paths: Vec<String>) {
        self.set_path_list(RuleEffect::DefaultFields, paths);
    }

    /// Replaces the only rule with `effect`, or removes it if `paths` is empty.
    pub(crate) fn set_path_list(&mut self, effect: RuleEffect, paths: Vec<String>) {
        self.rules.retain(|rule| rule.effect != effect);
        if !paths.is_empty() {
            self.rules.push(PathRule { paths, effect, ..PathRule::default() });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use dunlin_core::codec::{decode_message, encode_message};

    #[test]
    fn decodes_the_templates_of_release_0_1_0() {
        let no_patterns = Vec::<String>::new();
        let create_template =
            |path, is_keyword| ("name", &no_patterns, &no_patterns, vec![path], &no_patterns, is_keyword);
        let stored =
            (Mapping::default().fields, vec![create_template("message", false), create_template("*", true)]);
        let mapping: Mapping = decode_message(&encode_message(&stored).unwrap()).unwrap();
        assert_eq!(["message", "host"].map(|path| mapping.has_keyword_strings(path)), [false, true]);
    }
}
