//! Checks a new document against the fields that are declared with `ignore_malformed: false`.

use std::collections::BTreeMap;

use dunlin_core::{Mapping, Result, format_error};
use dunlin_query::ValueCheck;

use crate::response::source_walk::visit_scalars;

pub struct StrictFields {
    /// By the path that the fields read.
    checks: BTreeMap<String, Vec<ValueCheck>>,
}

impl StrictFields {
    pub fn new(mapping: &Mapping) -> Result<Self> {
        let mut checks = BTreeMap::<_, Vec<_>>::new();
        for (name, field) in
            mapping.get_strict_fields().iter().filter_map(|name| mapping.fields.get_key_value(name))
        {
            checks
                .entry(field.source_path.as_ref().unwrap_or(name).clone())
                .or_default()
                .push(ValueCheck::new(field)?);
        }
        Ok(Self { checks })
    }

    /// `source` is a valid document.
    pub fn check_document(&self, source: &[u8]) -> Result<()> {
        let mut result = Ok(());
        if !self.checks.is_empty() {
            visit_scalars(source, |path, value| {
                let mut checks = self.checks.get(path).into_iter().flatten();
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
