//! The options of a mapping that only the validation of documents reads.
//!
//! Each option is one [`RuleEffect::StrictFields`] rule. Its `name` is the option, its `paths` are the declared fields
//! that have it, and its `names` are such dynamic templates and their multi-fields.

use std::collections::BTreeMap;
use std::hash::Hash;

use dunlin_core::HashSet;

use crate::{Mapping, PathRule, RuleEffect};

/// `ignore_malformed: false`.
pub const STRICT_OPTION: &str = "";
pub const LENIENT_OPTION: &str = "ignore_malformed: true";
/// Its `paths` are prefixes: an object's path and a period, or nothing for the root.
pub const NO_SUBOBJECTS_OPTION: &str = "subobjects: false";
/// Precedes the name of a declared type that `FieldType` does not identify.
pub const TYPE_OPTION_PREFIX: &str = "type: ";
pub const JSON_TYPES: [&str; 6] = ["string", "long", "double", "boolean", "date", "object"];
/// Precedes the comma-separated JSON types of a dynamic template, if its `RuleEffect` does not imply them.
pub const JSON_TYPES_OPTION_PREFIX: &str = "match_mapping_type: ";
/// The name of the index setting that is the default of `ignore_malformed`.
pub const IGNORE_MALFORMED_SETTING: &str = "mapping.ignore_malformed";
/// Separates a dynamic template's name from the suffix of its multi-field.
const SUFFIX_SEPARATOR: char = '\0';

/// The entry of `PathRule::names` for the multi-field `suffix` of a dynamic template, or its main field if `suffix` is empty.
pub fn format_template_key(template_name: &str, suffix: &str) -> String {
    match suffix {
        "" => template_name.to_owned(),
        _ => format!("{template_name}{SUFFIX_SEPARATOR}{suffix}"),
    }
}

/// The JSON types that a template with `effect` selects, unless it has a `JSON_TYPES_OPTION_PREFIX` option.
pub fn list_implied_types(effect: &RuleEffect) -> &'static [&'static str] {
    match effect {
        RuleEffect::Template(template) if !template.is_for_strings_only => &JSON_TYPES,
        RuleEffect::Numbers { selects_integers: true, selects_floats: false, .. } => &["long"],
        RuleEffect::Numbers { selects_integers: false, selects_floats: true, .. } => &["double"],
        RuleEffect::Numbers { .. } => &["long", "double"],
        RuleEffect::Dates(_) => &["date"],
        _ => &["string"],
    }
}

impl PathRule {
    pub fn from_write_option(option: &str) -> Self {
        Self { name: option.to_owned(), effect: RuleEffect::StrictFields, ..Self::default() }
    }

    pub fn is_write_option(&self) -> bool {
        self.effect == RuleEffect::StrictFields
    }

    /// The other write options only refine the checks that these enable.
    fn enables_checks(&self) -> bool {
        self.is_write_option() && matches!(&*self.name, STRICT_OPTION | IGNORE_MALFORMED_SETTING)
    }
}

impl Mapping {
    pub fn list_write_options(&self) -> impl Iterator<Item = &PathRule> {
        self.rules.iter().filter(|rule| rule.is_write_option())
    }

    fn find_write_option(&self, option: &str) -> Option<&PathRule> {
        self.list_write_options().find(|rule| rule.name == option)
    }

    /// The results of [`format_template_key`] that have `ignore_malformed: false`.
    pub fn get_strict_templates(&self) -> &[String] {
        self.find_write_option(STRICT_OPTION).map_or(&[], |rule| &rule.names)
    }

    pub fn has_strict_fields(&self) -> bool {
        self.rules.iter().any(PathRule::enables_checks)
    }

    /// Whether [`IGNORE_MALFORMED_SETTING`] is false.
    pub fn is_strict_by_default(&self) -> bool {
        self.find_write_option(IGNORE_MALFORMED_SETTING).is_some()
    }

    pub fn set_strict_default(&mut self, is_strict: bool) {
        if !is_strict {
            self.rules.retain(|rule| !rule.is_write_option() || rule.name != IGNORE_MALFORMED_SETTING);
        } else if !self.is_strict_by_default() {
            self.rules.push(PathRule::from_write_option(IGNORE_MALFORMED_SETTING));
        }
    }

    /// A field or a dynamic template that `other` defines loses its earlier options.
    pub(crate) fn merge_write_options(&mut self, other: &Self) {
        let templates = other.rules.iter().filter(|rule| rule.is_dynamic_template());
        let template_names = HashSet::from_iter(templates.map(|rule| rule.name.as_str()));
        for addition in other.list_write_options() {
            if self.find_write_option(&addition.name).is_none() {
                self.rules.push(PathRule::from_write_option(&addition.name));
            }
        }
        self.rules.retain_mut(|rule| {
            if !rule.is_write_option() || rule.name == IGNORE_MALFORMED_SETTING {
                return true;
            }
            rule.paths.retain(|path| !other.fields.contains_key(path));
            rule.names
                .retain(|key| !template_names.contains(key.split(SUFFIX_SEPARATOR).next().unwrap_or(key)));
            if let Some(addition) = other.find_write_option(&rule.name) {
                for (entries, added) in
                    [(&mut rule.paths, &addition.paths), (&mut rule.names, &addition.names)]
                {
                    entries.extend_from_slice(added);
                    entries.sort_unstable();
                    entries.dedup();
                }
            }
            !rule.paths.is_empty() || !rule.names.is_empty()
        });
    }

    /// Makes exactly those fields strict that `other` does, and keeps the other write options.
    pub fn copy_strict_rule(&mut self, other: &Self) {
        self.rules.retain(|rule| !rule.enables_checks());
        self.rules.extend(other.rules.iter().filter(|rule| rule.enables_checks()).cloned());
    }

    /// Changes with every update after which a strict field may refuse more documents. `None` if no field is strict.
    pub fn hash_strict_fields(&self) -> Option<u64> {
        if !self.has_strict_fields() {
            return None;
        }
        let mut hasher = xxhash_rust::xxh3::Xxh3Default::new();
        let paths = self.find_write_option(STRICT_OPTION).into_iter().flat_map(|rule| &rule.paths);
        let strict_fields = BTreeMap::from_iter(paths.map(|path| (path, self.fields.get(path))));
        strict_fields.hash(&mut hasher);
        for rule in self.list_write_options() {
            let paths = rule.paths.iter().filter(|path| strict_fields.contains_key(path));
            paths.for_each(|path| (&rule.name, path).hash(&mut hasher));
        }
        self.is_strict_by_default().then_some(&self.fields).hash(&mut hasher);
        // The rules decide which paths reach a strict template.
        if self.is_strict_by_default() || !self.get_strict_templates().is_empty() {
            self.rules.hash(&mut hasher);
        }
        Some(hasher.digest())
    }
}
