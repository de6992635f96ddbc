//! Declared field types.
//!
//! Invariant: a mapping is applied when a query runs. Segments store every value with its JSON type, and
//! take from the mapping only which strings need no tokens. A declared field never changes type, so a
//! segment built with an outdated mapping gives the same results.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::PathRule;

/// The top-level key that holds a row's timestamp.
pub const TIMESTAMP_FIELD: &str = "@timestamp";

/// Variants are stored by position: append new ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FieldType {
    Text,
    Keyword,
    Long,
    Double,
    /// A 32-bit float: values and query bounds are rounded to it before they are compared.
    Float,
    Date,
    DateNanos,
    Ip,
    Boolean,
    /// A float with 11 significant bits.
    HalfFloat,
    /// A multiple of 1 / `scaling_factor`, which is a positive `f64`.
    ScaledFloat {
        factor_bits: u64,
    },
}

impl FieldType {
    /// `value` at the precision of a `half_float` or a `scaled_float`. It is monotonic and keeps finite values finite.
    pub fn round_float(self, value: f64) -> f64 {
        let rounded = match self {
            Self::HalfFloat => {
                let exponent = ((value as f32).to_bits() >> 23 & 0xff) as i32 - 127;
                let step = 2_f64.powi(exponent.max(-14) - 10);
                // A cursor is read as a 32-bit float.
                ((f64::from(value as f32) / step).round_ties_even() * step)
                    .clamp(f32::MIN.into(), f32::MAX.into())
            }
            // Java rounds a tie up, also below zero.
            Self::ScaledFloat { factor_bits } => {
                let factor = f64::from_bits(factor_bits);
                (value * factor + 0.5).floor() / factor
            }
            _ => value,
        };
        rounded.clamp(f64::MIN, f64::MAX)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FieldMapping {
    pub field_type: FieldType,
    /// False for `"index": false`.
    pub is_indexed: bool,
    /// A keyword longer than this many UTF-16 units is treated as absent.
    pub ignore_above: Option<u32>,
    /// The `format` of a date field.
    pub date_format: Option<String>,
    /// For a multi-field or a field alias, the path whose values it reads.
    pub source_path: Option<String>,
    /// An option that Dunlin lacks and that would change results, such as `analyzer: english`. A search
    /// that reads the field is refused, unless [`Self::get_constant_value`] returns a value.
    pub unsupported_option: Option<String>,
}

impl FieldMapping {
    /// An indexed field with no options.
    pub fn new(field_type: FieldType) -> Self {
        Self {
            field_type,
            is_indexed: true,
            ignore_above: None,
            date_format: None,
            source_path: None,
            unsupported_option: None,
        }
    }

    /// `date_format`, unless it is one of Elasticsearch's defaults. The default parser reads those, and is faster.
    pub fn get_custom_date_format(&self) -> Option<&str> {
        let is_iso_format = |name: &str| name.trim_end_matches("_nanos").ends_with("date_optional_time");
        self.date_format
            .as_deref()
            .filter(|format| !format.trim_end_matches("||epoch_millis").split("||").all(is_iso_format))
    }

    /// The target of a field alias whose own JSON did not declare it.
    fn get_unresolved_target(&self) -> Option<&String> {
        self.source_path
            .as_ref()
            .filter(|_| self.unsupported_option.as_ref().is_some_and(|option| option.starts_with("path: ")))
    }

    /// The `value` of a `constant_keyword`. It is stored in `unsupported_option`, so that the record keeps its layout.
    pub fn get_constant_value(&self) -> Option<&str> {
        self.unsupported_option
            .as_deref()?
            .strip_prefix("value: ")
            .filter(|_| self.field_type == FieldType::Keyword)
    }
}

/// Fields by dotted path. An undeclared string is `text` with a `.keyword` subfield.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Mapping {
    pub fields: BTreeMap<String, FieldMapping>,
    /// What applies to paths by pattern. Of the dynamic templates, the first that selects a path decides.
    pub rules: Vec<PathRule>,
}

impl Mapping {
    /// If `field` is an unresolved alias and this mapping declares its target, the field that reads that target.
    pub fn resolve_alias(&self, field: &FieldMapping) -> Option<FieldMapping> {
        let path = field.get_unresolved_target()?;
        let mut target =
            self.fields.get(path).filter(|target| target.get_unresolved_target().is_none())?.clone();
        target.source_path.get_or_insert_with(|| path.clone());
        Some(target)
    }

    /// An alias and its target may come from different templates or updates.
    pub fn resolve_aliases(&mut self) {
        let resolve_field =
            |(name, field): (&String, _)| self.resolve_alias(field).map(|field| (name.clone(), field));
        let aliases: Vec<_> = self.fields.iter().filter_map(resolve_field).collect();
        self.fields.extend(aliases);
    }

    /// An alias is stored as a copy of its target. Gives the alias `name` the `ignore_above` that `target_name` has now.
    pub fn refresh_alias(&mut self, name: &str, target_name: &str) {
        let Some(target) = self.fields.get(target_name).cloned() else { return };
        let path = target.source_path.as_deref().unwrap_or(target_name);
        // A later template may have replaced the alias with a field.
        if let Some(alias) =
            self.fields.get_mut(name).filter(|alias| alias.source_path.as_deref() == Some(path))
        {
            alias.ignore_above = target.ignore_above;
        }
    }

    /// The custom `format` declared for `@timestamp`.
    pub fn get_timestamp_format(&self) -> Option<&str> {
        self.fields.get(TIMESTAMP_FIELD)?.get_custom_date_format()
    }

    /// Whether the strings at `path` can be searched as text, directly or through a multi-field.
    pub fn needs_tokens(&self, path: &str) -> bool {
        let is_searchable_text =
            |field: &FieldMapping| field.field_type == FieldType::Text && field.is_indexed;
        self.fields.get(path).is_none_or(is_searchable_text)
            || self
                .fields
                .range(format!("{path}.")..format!("{path}/"))
                .any(|(_, field)| field.source_path.as_deref() == Some(path) && is_searchable_text(field))
    }
}
