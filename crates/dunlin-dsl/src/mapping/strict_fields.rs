//! Checks a new document against the fields and dynamic templates that have `ignore_malformed: false`.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{HashSet, Mapping, Result, RuleEffect, format_error};
use dunlin_query::ValueCheck;

use crate::response::fields::is_detected_date;
use crate::response::source_walk::{Scalar, visit_scalars};

pub struct StrictFields {
    /// By the path that the fields read.
    checks: BTreeMap<String, Vec<ValueCheck>>,
    /// By index in `mapping.rules`: the check, and whether it applies only to strings.
    template_checks: BTreeMap<usize, (ValueCheck, bool)>,
    mapping: Arc<Mapping>,
}

impl StrictFields {
    pub fn new(mapping: &Arc<Mapping>) -> Result<Self> {
        let mut checks = BTreeMap::<_, Vec<_>>::new();
        for (name, field) in
            mapping.get_strict_fields().iter().filter_map(|name| mapping.fields.get_key_value(name))
        {
            checks
                .entry(field.source_path.as_ref().unwrap_or(name).clone())
                .or_default()
                .push(ValueCheck::new(field)?);
        }
        let (names, mut template_checks) =
            (HashSet::from_iter(mapping.get_strict_templates()), BTreeMap::new());
        for (index, rule) in mapping.rules.iter().enumerate() {
            if let Some(template) = rule.get_template().filter(|_| names.contains(&rule.name)) {
                let is_for_strings_only = mapping.get_strict_string_templates().contains(&rule.name);
                template_checks.insert(index, (ValueCheck::new(&template.field)?, is_for_strings_only));
            }
        }
        Ok(Self { checks, template_checks, mapping: mapping.clone() })
    }

    /// If so, the cost of a check grows with the mapping's patterns.
    pub fn has_templates(&self) -> bool {
        !self.template_checks.is_empty()
    }

    fn find_template_check(&self, path: &str, value: Scalar) -> Option<&ValueCheck> {
        let mapping = &self.mapping;
        if !self.has_templates() || mapping.fields.contains_key(path) {
            return None;
        }
        let index = mapping.find_template_index(path)?;
        let (check, is_for_strings_only) = self.template_checks.get(&index)?;
        let is_number = !value.is_string && !matches!(value.text, "true" | "false");
        let is_date = value.is_string && !mapping.has_text_dates() && is_detected_date(value.text);
        let selects_value = |effect: &RuleEffect| match *effect {
            // A template without a `type` has neither flag.
            RuleEffect::Numbers { selects_integers, selects_floats, .. } => {
                is_number
                    && (selects_integers == selects_floats
                        || selects_floats == value.text.contains(['.', 'e', 'E']))
            }
            RuleEffect::Dates(_) => is_date,
            _ => false,
        };
        let is_selected = (!is_for_strings_only || value.is_string && !is_date)
            && !mapping.rules[..index]
                .iter()
                .any(|rule| selects_value(&rule.effect) && rule.selects_path(path));
        (is_selected
            && mapping.find_field(path).is_some()
            && mapping.find_excluding_option(path, false).is_none())
        .then_some(check)
    }

    /// `source` is a valid document.
    pub fn check_document(&self, source: &[u8]) -> Result<()> {
        let mut result = Ok(());
        if !self.checks.is_empty() || self.has_templates() {
            visit_scalars(source, |path, value| {
                let mut checks =
                    self.checks.get(path).into_iter().flatten().chain(self.find_template_check(path, value));
                if result.is_ok() && !checks.all(|check| check.accepts_value(value.text)) {
                    result = Err(format_error!(
                        InvalidDocument,
                        "failed to parse field [{path}]: [{:.100}] does not fit its type, and [ignore_malformed] is false",
                        value.text
                    ));
                }
            })?;
        }
        result
    }
}
