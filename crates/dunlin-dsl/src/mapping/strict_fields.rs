//! Checks a new document against the fields and dynamic templates that have `ignore_malformed: false`.

use std::collections::BTreeMap;
use std::sync::Arc;

use dunlin_core::{HashSet, Mapping, Result, format_error};
use dunlin_query::ValueCheck;

use crate::response::source_walk::visit_scalars;

pub struct StrictFields {
    /// By the path that the fields read.
    checks: BTreeMap<String, Vec<ValueCheck>>,
    /// By index in `mapping.rules`.
    template_checks: BTreeMap<usize, ValueCheck>,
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
                template_checks.insert(index, ValueCheck::new(&template.field)?);
            }
        }
        Ok(Self { checks, template_checks, mapping: mapping.clone() })
    }

    /// If so, the cost of a check grows with the mapping's patterns.
    pub fn has_templates(&self) -> bool {
        !self.template_checks.is_empty()
    }

    fn find_template_check(&self, path: &str) -> Option<&ValueCheck> {
        let mapping = &self.mapping;
        if !self.has_templates() || mapping.fields.contains_key(path) {
            return None;
        }
        let check = self.template_checks.get(&mapping.find_template_index(path)?)?;
        (mapping.find_field(path).is_some() && mapping.find_excluding_option(path, false).is_none())
            .then_some(check)
    }

    /// `source` is a valid document.
    pub fn check_document(&self, source: &[u8]) -> Result<()> {
        let mut result = Ok(());
        if !self.checks.is_empty() || self.has_templates() {
            visit_scalars(source, |path, value| {
                let mut checks =
                    self.checks.get(path).into_iter().flatten().chain(self.find_template_check(path));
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
